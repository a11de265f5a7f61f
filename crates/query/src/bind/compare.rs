//! Binds comparisons. Every test for equality with constants becomes a list of keys, which an access path can
//! use.

use sv_expr::{Comparison, Expr, Function, Op};
use sv_model::Key;

use super::collation::Derivation;
use super::typed::common_type;
use super::{Binder, Context, Typed, calls};
use crate::Origin;
use crate::parse::{Checked, Node};
use crate::value::{Allowance, TextOrder, Ty, Value, cast};

/// Each item nests the expression two levels deeper.
const MAX_ORDERED_COLUMNS: usize = 8;

pub fn named(operator: &str) -> Option<Comparison> {
    Some(match operator {
        "=" => Comparison::Equal,
        "<>" => Comparison::NotEqual,
        "<" => Comparison::Less,
        "<=" => Comparison::LessOrEqual,
        ">" => Comparison::Greater,
        ">=" => Comparison::GreaterOrEqual,
        _ => return None,
    })
}

pub fn operand_type(left: &Ty, right: &Ty) -> Checked<Ty> {
    left.operand(right).ok_or_else(|| format!("{left} cannot be compared with {right}: add a cast"))
}

impl<'a> Binder<'a> {
    pub fn compare_nodes(
        &mut self,
        comparison: Comparison,
        left: &'a Node,
        right: &'a Node,
        context: Context,
    ) -> Checked<Expr> {
        match (left, right) {
            (_, Node::Scalar(subquery)) => self.compare_with_scalar(comparison, left, subquery, context),
            (Node::Scalar(subquery), _) if !matches!(right, Node::Row(_)) => {
                self.compare_with_scalar(comparison.flipped(), right, subquery, context)
            }
            (Node::Row(left), Node::Row(right)) if left.len() == right.len() && comparison.orders() => {
                self.order_rows(comparison, left, right)
            }
            (Node::Row(left), Node::Row(right)) if left.len() == right.len() => {
                let pairs = left.iter().zip(right).map(|(left, right)| {
                    let (left, right) = (self.bind(left)?, self.bind(right)?);
                    self.compare(Comparison::Equal, left, right)
                });
                let equal = Expr::all(pairs.collect::<Checked<Vec<_>>>()?);
                Ok(if comparison == Comparison::Equal { equal } else { equal.negated() })
            }
            _ => {
                let (left, right) = (self.bind(left)?, self.bind(right)?);
                self.compare(comparison, left, right)
            }
        }
    }

    /// Binds `(a, b) < (x, y)` as `a <= x AND (a < x OR b < y)`, which agrees with Postgres about NULLs too. Its
    /// first term is a range, and so can be an access path.
    fn order_rows(&mut self, comparison: Comparison, left: &'a [Node], right: &'a [Node]) -> Checked<Expr> {
        if left.len() > MAX_ORDERED_COLUMNS {
            return Err(format!(
                "rows that are compared by order can have at most {MAX_ORDERED_COLUMNS} items"
            ));
        }
        let (loose, strict) = match comparison {
            Comparison::Less | Comparison::LessOrEqual => (Comparison::LessOrEqual, Comparison::Less),
            _ => (Comparison::GreaterOrEqual, Comparison::Greater),
        };
        let mut first = |comparison| {
            let (left, right) = (self.bind(&left[0])?, self.bind(&right[0])?);
            self.compare(comparison, left, right)
        };
        if left.len() == 1 {
            return first(comparison);
        }
        let (loose, strict) = (first(loose)?, first(strict)?);
        Ok(Expr::all([loose, Expr::any([strict, self.order_rows(comparison, &left[1..], &right[1..])?])]))
    }

    pub fn compare(&self, comparison: Comparison, left: Typed, right: Typed) -> Checked<Expr> {
        self.check_modifiers([&left, &right])?;
        let [left, right] =
            if comparison.orders() { [left, right] } else { self.equal_as_text([left, right], false)? };
        let ty = operand_type(&left.ty, &right.ty)?;
        if comparison.orders() || left.is_constant() == right.is_constant() || !ty.prints_exactly() {
            let (operands, order) = self.comparable([left, right], &ty, comparison.orders())?;
            return Ok(Typed::apply(Op::Compare(comparison, order), operands, Ty::Bool)?.expr);
        }
        self.check_comparable(&ty, &Derivation::among([&left, &right]), false)?;
        let (operand, constant) = if left.is_constant() { (right, left) } else { (left, right) };
        let (origin, constant) = (constant.origin, constant.cast(&ty)?);
        let equal = match (ty == Ty::Bool).then(|| constant.literal()).flatten() {
            // A boolean constant stays in the plan. That makes at most two plans, and lets their views be
            // shared.
            Some(Some("t")) => operand.expr,
            Some(Some(_)) => operand.expr.negated(),
            _ => self.list(operand, &ty, (&constant, false), origin)?,
        };
        Ok(if comparison == Comparison::Equal { equal } else { equal.negated() })
    }

    /// Refuses a comparison that we cannot make exactly, and otherwise returns the order of any text in it.
    pub fn check_comparable(&self, ty: &Ty, collation: &Derivation, orders: bool) -> Checked<TextOrder> {
        match ty.element() {
            _ if super::by_text::kind(ty).is_some() => {
                Err(format!("{ty} cannot be ordered: cast it to text"))
            }
            Ty::Opaque(_) => Err(format!("a value of type {ty} can only be tested with IS NULL")),
            Ty::Jsonb if ty.is_array() => Err(format!("comparing {ty} is not supported")),
            Ty::Jsonb | Ty::Enum(_) if orders => Err(format!("ordering {ty} is not supported here")),
            text if text.is_text() && orders => self.text_order(collation),
            _ => collation.check_deterministic().map(|()| TextOrder::default()),
        }
    }

    /// Converts both operands to `ty`, in a form for which [`Value::compare_in`] the returned order agrees with
    /// Postgres.
    pub fn comparable(
        &self,
        operands: [Typed; 2],
        ty: &Ty,
        orders: bool,
    ) -> Checked<(Vec<Typed>, TextOrder)> {
        let is_ranked = orders && matches!(ty, Ty::Enum(_));
        let order = self.check_comparable(ty, &Derivation::among(&operands), orders && !is_ranked)?;
        let convert = |operand: Typed| match ty {
            Ty::Enum(it) if orders => {
                Typed::call(Function::Rank(it.labels.clone()), [operand.cast(ty)?], Ty::Int4)
            }
            Ty::Jsonb => Typed::call(Function::JsonKey, [operand.cast(ty)?], Ty::Text),
            _ => operand.widen(ty),
        };
        Ok((operands.into_iter().map(convert).collect::<Checked<_>>()?, order))
    }

    /// Postgres gives the items that read no column one type, if there are several, and compares the
    /// others one by one. It shows: a `real` of 0.1 is `IN (0.1, 0.2)` but not `IN (0.1)`.
    pub fn in_list(&mut self, left: &'a Node, items: &'a [Node]) -> Checked<Expr> {
        let mut terms = Vec::new();
        if matches!(left, Node::Row(_)) {
            for item in items {
                terms.push(self.compare_nodes(Comparison::Equal, left, item, Context::Value)?);
            }
            return Ok(Expr::any(terms));
        }
        let scope = self.scopes.last().cloned().unwrap_or_default();
        let is_fixed =
            |item: &Typed| !item.expr.columns().iter().any(|(relation, _)| scope.contains(relation));
        let (mut fixed, mut others): (Vec<_>, Vec<_>) = self.bind_all(items)?.into_iter().partition(is_fixed);
        let operand = self.bind(left)?;
        if let Ty::Opaque(name) = &operand.ty {
            if fixed.len() > 1 && fixed.iter().any(|item| item.ty != Ty::Unknown) {
                return Err(format!("a list that is compared with {name} must have no casts"));
            }
        } else if let Ok(ty) = common_type([&operand].into_iter().chain(&fixed))
            && fixed.len() > 1
            && !ty.is_array()
        {
            let origin = fixed.iter().map(|item| item.origin).max().unwrap_or_default();
            fixed = fixed.into_iter().map(|item| item.cast(&ty)).collect::<Checked<_>>()?;
            if ty != Ty::Jsonb {
                let array = Typed { origin, ..calls::make_array(std::mem::take(&mut fixed), ty)? };
                terms.push(self.quantified(Comparison::Equal, false, operand, array)?);
            }
        }
        for item in fixed.into_iter().chain(others.drain(..)) {
            let operand = self.bind(left)?;
            terms.push(self.compare(Comparison::Equal, operand, item)?);
        }
        Ok(Expr::any(terms))
    }

    pub fn quantified(&self, comparison: Comparison, all: bool, left: Typed, array: Typed) -> Checked<Expr> {
        if left.ty.is_array() || !(array.ty.is_array() || array.ty == Ty::Unknown) {
            return Err("ANY and ALL need a value on the left and an array on the right".into());
        }
        let [left, array] =
            if comparison.orders() { [left, array] } else { self.equal_as_text([left, array], true)? };
        let ty = operand_type(&left.ty, array.ty.element())?;
        let order = self.check_comparable(
            &ty.clone().array(),
            &Derivation::among([&left, &array]),
            comparison.orders(),
        )?;
        let origin = array.origin;
        let array = if array.is_constant() {
            array.cast(&ty.clone().array())
        } else {
            array.widen(&ty.clone().array())
        }?;
        let is_membership = comparison == if all { Comparison::NotEqual } else { Comparison::Equal };
        if !is_membership || !array.is_constant() || left.is_constant() || !ty.prints_exactly() {
            return Ok(Typed::apply(
                Op::Quantified { comparison, all, order },
                [left.widen(&ty)?, array],
                Ty::Bool,
            )?
            .expr);
        }
        let member = self.list(left, &ty, (&array, true), origin)?;
        Ok(if all { member.negated() } else { member })
    }

    /// Makes `operand IN (constant)`, or `operand = ANY (constant)` if `is_any`, compared as `ty`. Where widening the
    /// operand would lose nothing, the values are narrowed instead. The operand then stays a plain column, and the keys are
    /// valid input for its type.
    fn list(
        &self,
        operand: Typed,
        ty: &Ty,
        (constant, is_any): (&Typed, bool),
        origin: Origin,
    ) -> Checked<Expr> {
        operand.note_conversion(ty);
        let narrows = (operand.ty.is_integer() && ty.is_exact()) || operand.ty.is_instant();
        let mut operand = if narrows { operand } else { operand.cast(ty)? };
        // `OR` joins the lists of equal operands.
        self.binding.recorder.pin_all(&mut operand.expr);
        let own = match &operand.expr.op {
            Op::Column { ty, .. } => ty.clone(),
            _ => operand.ty.clone(),
        };
        let (ty, narrow_ty) = (ty.clone(), narrows.then(|| own.clone()));
        let key = move |value: &Value<'_>| -> Option<Key> {
            let Some(own) = narrow_ty.as_ref() else { return Some(value.key(&ty)) };
            // An error here means that no value of the operand can be equal, so it must not come from the allowance.
            let free = Allowance::unlimited();
            let narrow = cast::apply(value.clone(), &ty, own, &free).ok()?;
            cast::apply(narrow.clone(), own, &ty, &free).ok()?.compare(value).is_eq().then(|| narrow.key(own))
        };
        let (is_empty, keys) = constant.keys(move |value| match value {
            Value::Array(array) if is_any => {
                (array.items.is_empty(), array.items.iter().filter_map(&key).collect())
            }
            value => (false, key(&value).into_iter().collect()),
        })?;
        let list = Expr::new(Op::List(own, vec![keys], origin), [operand.expr]);
        // Nothing is in an empty array, not even NULL. The empty list is kept, so that the access path reads no rows.
        Ok(if is_empty { Expr::all([list, Expr::boolean(false)]) } else { list })
    }
}
