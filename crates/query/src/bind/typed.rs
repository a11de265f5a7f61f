//! An expression with its type, and conversions to other types.

use std::cell::Cell;
use std::rc::Rc;

use sv_expr::{Evaluator, Expr, Function, ListPart, Op};
use sv_model::{Column, Key, Row, TypeKind};

use super::by_text::is_citext;
use super::collation::Derivation;
use super::zone::ZoneUse;
use crate::Origin;
use crate::examples::{NO_VALUE, UNGIVEN, example};
use crate::local_time::{NEEDS_ZONE, has_bare_now};
use crate::parse::Checked;
use crate::recipe::{Kept, Recorder};
use crate::value::{Allowance, Ty, Value, cast};

/// What all the expressions of one filter share.
pub struct Binding {
    /// What is left for working out the query's constants.
    pub allowance: Rc<Allowance>,
    pub recorder: Rc<Recorder>,
    /// Whether the filter is a client's, which has parameters of its own.
    pub is_clients: bool,
    pub zone_use: Cell<Option<ZoneUse>>,
    /// Whether an [example](crate::examples) stands for an interval, so that a constant's days may not be real.
    pub has_example_interval: Cell<bool>,
}

impl Binding {
    pub fn new(allowance: Rc<Allowance>) -> Rc<Binding> {
        Binding::recorded(allowance, Rc::default(), false)
    }

    pub fn recorded(allowance: Rc<Allowance>, recorder: Rc<Recorder>, is_clients: bool) -> Rc<Binding> {
        let (zone_use, has_example_interval) = Default::default();
        Rc::new(Binding { allowance, recorder, is_clients, zone_use, has_example_interval })
    }
}

#[derive(Clone)]
pub struct Typed {
    pub expr: Expr,
    pub ty: Ty,
    pub collation: Derivation,
    pub origin: Origin,
    /// It passes from operands to results. A constant that binding itself has made up has none, and is small.
    pub binding: Option<Rc<Binding>>,
}

impl Typed {
    pub fn new(expr: Expr, ty: Ty) -> Typed {
        Typed { expr, ty, collation: Derivation::default(), origin: Origin::Author, binding: None }
    }

    pub fn boolean(expr: Expr) -> Typed {
        Typed::new(expr, Ty::Bool)
    }

    pub fn constant(value: &Value<'_>, ty: Ty) -> Typed {
        Typed::new(Expr::new(Op::Literal(ty.clone(), value.print(&ty).map(String::from)), []), ty)
    }

    pub fn column(relation: usize, column: &Column) -> Checked<Typed> {
        if let Some(reason) = column.refusal() {
            return Err(format!("column \"{}\" cannot be used in a filter: {reason}", column.name));
        }
        if column.ty.kind == TypeKind::Composite && column.ty.dimensions == 0 {
            return Err(format!(
                "column \"{}\" is a composite, which cannot be used in a filter",
                column.name
            ));
        }
        let ty = Ty::of(&column.ty);
        let collation = if ty.element().is_text() || is_citext(&ty) {
            Derivation::of(&column.collation)
        } else {
            Derivation::default()
        };
        let typed = Typed {
            expr: Expr::new(Op::Column { relation, slot: column.slot, ty: ty.clone() }, []),
            ty,
            collation,
            origin: Origin::Author,
            binding: None,
        };
        // The source looks a key up in the column's own collation, whatever `COLLATE` the filter has.
        Ok(if column.collation.deterministic { typed } else { typed.computed() })
    }

    /// If it is a constant that planning will lift out, notes who chose it.
    pub fn chosen_by(mut self, origin: Origin) -> Typed {
        if self.text().is_some() && self.ty != Ty::Bool {
            self.expr.origin = origin;
        }
        self
    }

    /// Wraps the expression so that it no longer counts as a plain column, and no access path can use it.
    pub fn computed(self) -> Typed {
        Typed { expr: Expr::new(Op::Coalesce, [self.expr]), ..self }
    }

    /// Makes a node of type `ty`. If its arguments are all constants, it is evaluated now.
    pub fn apply(op: Op, arguments: impl IntoIterator<Item = Typed>, ty: Ty) -> Checked<Typed> {
        let arguments: Vec<Typed> = arguments.into_iter().collect();
        let collation =
            if ty.element().is_text() { Derivation::among(&arguments) } else { Derivation::default() };
        let is_constant = arguments.iter().all(Typed::is_constant);
        let origin = arguments.iter().map(|argument| argument.expr.origin).max().unwrap_or_default();
        let binding = arguments.iter().find_map(|argument| argument.binding.clone());
        let expr = Expr::new(op, arguments.into_iter().map(|argument| argument.expr));
        let typed = Typed { binding: binding.clone(), ..Typed::new(expr, ty) };
        let typed = if is_constant {
            let mut constant = typed.with_value(|value| Typed::constant(&value, typed.ty.clone()))?;
            binding.iter().for_each(|it| it.recorder.fold(&typed.expr, &mut constant.expr));
            constant
        } else {
            typed
        };
        Ok(Typed { collation, binding, ..typed }.chosen_by(origin))
    }

    pub fn call(function: Function, arguments: impl IntoIterator<Item = Typed>, ty: Ty) -> Checked<Typed> {
        Typed::apply(Op::Call(function), arguments, ty)
    }

    /// If the expression is a constant, returns its text, which is `None` for NULL. Only queries with this very text then share
    /// a [recipe](crate::recipe), so prefer the methods that follow.
    pub fn literal(&self) -> Option<Option<&str>> {
        self.recorder().inspect(|recorder| recorder.pin(&self.expr));
        self.is_constant().then(|| self.text())
    }

    pub fn is_constant(&self) -> bool {
        matches!(self.expr.op, Op::Literal(..))
    }

    pub fn is_null(&self) -> bool {
        matches!(self.expr.op, Op::Literal(_, None))
    }

    /// Whether it is a parameter that has no value.
    pub fn is_ungiven(&self) -> bool {
        self.text() == Some(UNGIVEN)
    }

    /// Whoever relies on this must [limit](Recorder::limit_texts) it for other values.
    pub fn constant_bytes(&self) -> usize {
        self.text().map_or(0, str::len)
    }

    /// Tests the text of a constant. It is `None` for NULL and for any other expression.
    pub fn test(&self, test: impl Fn(&str, &Allowance) -> bool + Kept) -> Option<bool> {
        let outcome = test(self.text()?, &self.allowance());
        if let Some(recorder) = self.recorder() {
            recorder.note(&self.expr, outcome, test);
        }
        Some(outcome)
    }

    /// Makes keys of a constant, and decides something by it.
    pub fn keys(&self, make: impl Fn(Value<'_>) -> (bool, Vec<Key>) + Kept) -> Checked<(bool, ListPart)> {
        let (decision, keys) = self.with_value(&make)?;
        Ok(match self.recorder() {
            Some(recorder) => (decision, recorder.list_of(&self.expr, (decision, keys), make)),
            None => (decision, ListPart { keys, place: None }),
        })
    }

    /// Replaces the text of a constant.
    pub fn rewritten(mut self, make: impl Fn(Value<'_>) -> Checked<Option<String>> + Kept) -> Checked<Typed> {
        let (text, ty) = (self.with_value(&make)??, self.ty.clone());
        let mut expr = Expr { op: Op::Literal(ty.clone(), text), ..self.expr.clone() };
        if let Some(recorder) = self.recorder() {
            recorder.convert(&self.expr, &mut expr, move |text, allowance| {
                let evaluator = Evaluator { row: &Row::default(), subscription: None, memo: None, allowance };
                make(evaluator.read(&ty, Some(text.as_bytes())).ok()?).ok()
            });
        }
        self.expr = expr;
        Ok(self)
    }

    /// The recorder does not see this, so nothing may be decided by it.
    fn text(&self) -> Option<&str> {
        if let Op::Literal(_, text) = &self.expr.op { text.as_deref() } else { None }
    }

    /// It has one if it is a constant that is derived from a parameter.
    fn recorder(&self) -> Option<&Recorder> {
        self.expr.place.map(|_| &*self.binding.as_ref().expect("a parameter passes its binding on").recorder)
    }

    /// Evaluates an expression that reads no column.
    fn with_value<T>(&self, then: impl FnOnce(Value<'_>) -> T) -> Checked<T> {
        let evaluator =
            Evaluator { row: &Row::default(), subscription: None, memo: None, allowance: &self.allowance() };
        evaluator.value(&self.expr).map(then).map_err(|error| format!("{NO_VALUE}: {error}"))
    }

    fn allowance(&self) -> Rc<Allowance> {
        self.binding.as_ref().map_or_else(|| Allowance::unlimited().into(), |it| it.allowance.clone())
    }

    /// Makes a quoted constant or a parameter text, as Postgres does where nothing else gives it a type.
    pub fn resolved(self) -> Checked<Typed> {
        if self.ty == Ty::Unknown { self.cast(&Ty::Text) } else { Ok(self) }
    }

    /// Prepares an operand of `what`, which sees the padding of a `char(n)`. Only a column still has that.
    pub fn with_padding(mut self, what: &str) -> Checked<Typed> {
        match (&self.ty, &mut self.expr.op) {
            (Ty::Char, Op::Column { ty, .. }) => (self.ty, *ty) = (Ty::Text, Ty::Text),
            (Ty::Char, _) => {
                return Err(format!("{what} on a char(n) expression is not supported: cast it to text"));
            }
            _ => {}
        }
        Ok(self)
    }

    pub fn condition(self) -> Checked<Expr> {
        match &self.ty {
            Ty::Bool | Ty::Unknown => Ok(self.cast(&Ty::Bool)?.expr),
            other => Err(format!("a condition must be boolean, not {other}")),
        }
    }

    /// Converts an operand to the type in which it is compared. Dates and timestamps share one scale here, so
    /// they need no cast, and a date that does not fit in a timestamp can still be compared with one.
    pub fn widen(self, to: &Ty) -> Checked<Typed> {
        self.note_conversion(to);
        if self.ty.element().is_instant() && to.element().is_instant() { Ok(self) } else { self.cast(to) }
    }

    pub fn cast(self, to: &Ty) -> Checked<Typed> {
        self.note_conversion(to);
        let from = self.ty.clone();
        if from == Ty::Unknown && self.is_constant() {
            let text = self.text();
            match (self.origin, to.is_array()) {
                _ if text == Some(UNGIVEN) => {}
                (Origin::Claim, true) => return Err(format!("a claim must be a list to be used as {to}")),
                (Origin::ClaimList, false) => return Err(format!("a claim that is a list cannot be {to}")),
                _ => {}
            }
            let example = (text == Some(UNGIVEN)).then(|| example(to));
            let value = example.as_deref().or(text).map_or(Ok(Value::Null), |text| {
                let shown: String = text.chars().take(100).collect();
                Value::input(to, text, &self.allowance())
                    .map_err(|error| format!("'{shown}' is not a valid {to}: {error}"))
            });
            let mut constant = Typed::constant(&value?, to.clone()).chosen_by(self.expr.origin);
            if let Some(recorder) = self.recorder() {
                let to = to.clone();
                recorder.convert(&self.expr, &mut constant.expr, move |text, allowance| {
                    Some(Value::input(&to, text, allowance).ok()?.print(&to).map(String::from))
                });
            }
            let collation = if to.element().is_text() { self.collation } else { Derivation::default() };
            return Ok(Typed { collation, binding: self.binding, ..constant });
        }
        // These change neither the value nor its key, so a column stays a plain column.
        let is_text = |ty: &Ty| matches!(ty, Ty::Text | Ty::Varchar);
        if from == *to
            || (is_text(&from) && is_text(to))
            || (to.is_integer() && from.is_integer() && from < *to)
        {
            return Ok(Typed { ty: to.clone(), ..self });
        }
        if !cast::is_supported(&from, to) {
            return Err(format!("a cast from {from} to {to} is not supported"));
        }
        if from == Ty::Timestamptz && to.is_instant() && has_bare_now(&self.expr) {
            return Err(NEEDS_ZONE.into());
        }
        Typed::call(Function::Cast { from, to: to.clone() }, [self], to.clone())
    }
}

/// Gives the items the one type that Postgres would choose for a list of them.
pub fn unify(items: Vec<Typed>) -> Checked<(Vec<Typed>, Ty)> {
    let ty = common_type(items.iter())?;
    Ok((items.into_iter().map(|item| item.cast(&ty)).collect::<Checked<_>>()?, ty))
}

pub fn common_type<'a>(mut items: impl Iterator<Item = &'a Typed>) -> Checked<Ty> {
    let common = items.try_fold(Ty::Unknown, |ty, item| {
        ty.common(&item.ty).ok_or_else(|| format!("{ty} and {} cannot be in one list: add a cast", item.ty))
    })?;
    Ok(if common == Ty::Unknown { Ty::Text } else { common })
}
