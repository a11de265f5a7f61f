//! Evaluates an expression on one row, in SQL's three-valued logic, and within an [`Allowance`] of work.

use smallvec::SmallVec;
use sv_model::value::text::{Casing, UNSETTLED};
use sv_model::value::{Allowance, Evaluated, INVALID, MISTYPED, TextOrder, Ty, Value};
use sv_model::{Cell, EvalError, Key, KeyForm, Row, Slot};

use crate::expr::{Comparison, Expr, Op, SelectId};
use crate::function::Function;
use crate::narrowing::narrowed;
use crate::outline::Outline;
use crate::params::Params;
use crate::row_memo::RowMemo;
use crate::subqueries::Subqueries;

/// Up to this many columns, it is cheaper to probe for every pattern of NULLs than to walk a view.
const MAX_PROBED_COLUMNS: usize = 4;

/// A filter may take this many steps on any row, which is some tens of milliseconds.
const STEPS_PER_ROW: usize = 32 << 20;
/// It may take more for each byte of the columns that it reads: many up to [`LARGE_ROW_BYTES`], and then enough for an
/// operator or two.
const STEPS_PER_BYTE: [usize; 2] = [64, 8];
const LARGE_ROW_BYTES: usize = 2 << 20;
/// Smaller rows all count as this large, so that they need not be measured.
const SMALL_ROW_BYTES: usize = 4096;

/// Whether all the conditions are true of a row, of which they read only these columns. The work is charged to `views`.
pub fn passes(
    conditions: &[&Expr],
    (row, reads): (&Row, &[Slot]),
    params: &Params,
    views: &dyn Subqueries,
) -> Evaluated<bool> {
    let length = |slot: &Slot| row.cell(*slot).map_or(0, <[u8]>::len);
    let bytes = if row.encoded().len() > SMALL_ROW_BYTES { reads.iter().map(length).sum() } else { 0 };
    let bytes = bytes.max(SMALL_ROW_BYTES);
    let steps = STEPS_PER_ROW + STEPS_PER_BYTE[0] * bytes.min(LARGE_ROW_BYTES) + STEPS_PER_BYTE[1] * bytes;
    let allowance = Allowance::new(steps);
    let evaluator = Evaluator {
        row,
        subscription: Some((params, views)),
        memo: views.row_memo(row),
        allowance: &allowance,
    };
    let truth = evaluator.junction(conditions, false, |condition| evaluator.is(condition, true).map(Some));
    views.charge(steps - allowance.left());
    Ok(truth? == Some(true))
}

pub struct Evaluator<'a> {
    pub row: &'a Row,
    /// The subscription's constants and subquery results. An expression that uses neither needs none.
    pub subscription: Option<(&'a Params, &'a dyn Subqueries)>,
    /// It is set if many subscriptions test the row.
    pub memo: Option<&'a RowMemo>,
    pub allowance: &'a Allowance,
}

impl<'a> Evaluator<'a> {
    /// Whether a boolean expression evaluates to `wanted`, and so neither to its opposite nor to NULL.
    ///
    /// A filter never needs to tell those two apart. Not doing so skips the NULL rules of subqueries, and the
    /// errors of rows that another term rejects.
    pub fn is(&self, expr: &'a Expr, wanted: bool) -> Evaluated<bool> {
        match &expr.op {
            Op::Not => self.is(&expr.arguments[0], !wanted),
            Op::And | Op::Or => {
                let decisive = (expr.op == Op::Or) == wanted;
                let test = |argument| self.is(argument, wanted).map(Some);
                Ok(self.junction(&expr.arguments, decisive, test)? == Some(true))
            }
            Op::In { select, types, .. } if wanted => {
                let left = self.key(&expr.arguments, types)?;
                Ok(!left.has_null() && self.views()?.contains(*select, &left)?)
            }
            Op::Member(ty, constant) => Ok(self.member(&expr.arguments, ty, *constant)? == Some(wanted)),
            Op::Case => self.is(self.chosen(&expr.arguments)?, wanted),
            _ => Ok(self.value(expr)?.truth() == Some(wanted)),
        }
    }

    pub fn value(&self, expr: &'a Expr) -> Evaluated<Value<'a>> {
        let is_operation =
            || matches!(expr.op, Op::Call(_) | Op::Compare(..) | Op::IsDistinct | Op::Quantified { .. });
        let Some(memo) = self.memo.filter(|_| is_operation() && RowMemo::suits(expr, self.row)) else {
            return self.compute(expr, &|argument| self.value(argument));
        };
        if let Some(known) = memo.get(expr, self.params()?) {
            return Ok(if let Value::Text(text) = known {
                Value::Text((&**text).into())
            } else {
                known.clone()
            });
        }
        if let Some((array, items)) = narrowed(self, memo, expr)? {
            let value = |it: &'a Expr| {
                if std::ptr::eq(it, array) { Ok(Value::Array(items.clone())) } else { self.value(it) }
            };
            return self.compute(expr, &value);
        }
        let value = self.compute(expr, &|argument| self.value(argument))?;
        // Copying an array would take about as long as parsing it.
        if memo.has_room() && !matches!(value, Value::Array(_)) {
            memo.keep(expr, self.params()?, value.clone());
        }
        Ok(value)
    }

    fn compute(
        &self,
        expr: &'a Expr,
        value: &impl Fn(&'a Expr) -> Evaluated<Value<'a>>,
    ) -> Evaluated<Value<'a>> {
        let argument = |place: usize| value(&expr.arguments[place]);
        let mut arguments = expr.arguments.iter().map(value);
        Ok(match &expr.op {
            Op::Column { slot, ty, .. } => self.read(ty, self.row.cell(*slot))?,
            Op::Literal(ty, text) => self.read(ty, text.as_deref().map(str::as_bytes))?,
            Op::Constant(ty, constant) => self.read(ty, self.params()?.cell(*constant))?,
            Op::And | Op::Or => {
                self.junction(&expr.arguments, expr.op == Op::Or, |it| Ok(self.value(it)?.truth()))?.into()
            }
            Op::Not => argument(0)?.truth().map(|truth| !truth).into(),
            Op::IsNull => Value::Bool(match expr.arguments[0].op {
                Op::Column { slot, .. } => self.row.cell(slot).is_none(),
                _ => argument(0)?.is_null(),
            }),
            Op::IsDistinct => Value::Bool(argument(0)?.compare(&argument(1)?).is_ne()),
            Op::Compare(comparison, order) => {
                let (left, right) = (argument(0)?, argument(1)?);
                self.allowance.spend(order.steps(&left) + order.steps(&right))?;
                compare(*comparison, order, &left, &right)?.into()
            }
            Op::Quantified { comparison, all, order } => match (argument(0)?, argument(1)?) {
                (left, Value::Array(array)) => {
                    let each = order.steps(&left);
                    self.allowance.spend(array.items.iter().map(|item| each + order.steps(item)).sum())?;
                    junction(array.items.iter().map(|item| compare(*comparison, order, &left, item)), !all)?
                        .into()
                }
                _ => Value::Null,
            },
            Op::Member(ty, constant) => self.member(&expr.arguments, ty, *constant)?.into(),
            Op::In { select, types, listed } => {
                self.in_subquery(*select, &self.key(&expr.arguments, types)?, *listed)?.into()
            }
            Op::Coalesce => {
                arguments.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))?
            }
            Op::Call(function @ (Function::JsonGet | Function::JsonContains | Function::JsonHas { .. }))
                if let Op::Column { slot, .. } = expr.arguments[0].op
                    && let Some(outline) = Outline::of(self.row, slot) =>
            {
                outline.apply(function, argument(1)?, self.allowance)?
            }
            Op::Call(function) => {
                function.apply(&mut arguments.collect::<Evaluated<SmallVec<[_; 2]>>>()?, self.allowance)?
            }
            Op::Case => self.value(self.chosen(&expr.arguments)?)?,
            Op::Now(select) => Value::Micros(self.views()?.now(*select)?.into()),
            Op::Narrowing => Value::Bool(true),
            Op::List(..) | Op::Subquery(_) => return Err(MISTYPED),
        })
    }

    /// Evaluates `OR` or `AND`, as [`junction`] does. An eighth of the allowance is kept in equal shares for the later
    /// operands, so that a cheap one decides even if an earlier one has taken all that it could.
    fn junction<'o, T>(
        &self,
        operands: &'o [T],
        decisive: bool,
        test: impl Fn(&'o T) -> Evaluated<Option<bool>>,
    ) -> Evaluated<Option<bool>> {
        let share = self.allowance.left() / (8 * operands.len().max(1));
        let with_later = operands.iter().zip((0..operands.len()).rev());
        junction(
            with_later.map(|(operand, later)| self.allowance.keeping(share * later, || test(operand))),
            decisive,
        )
    }

    /// The value that a text stands for.
    pub fn read(&self, ty: &Ty, cell: Cell<'a>) -> Evaluated<Value<'a>> {
        let Some(text) = cell else { return Ok(Value::Null) };
        self.allowance.spend(text.len() / 4)?;
        if ty.is_array() {
            let commas = text.iter().filter(|byte| **byte == b',').count();
            self.allowance.spend(2 * text.len() + Allowance::ITEM * commas)?;
        }
        Value::read(ty, str::from_utf8(text).map_err(|_| INVALID)?)
    }

    /// A column's text as a part of a key.
    fn key_cell(&self, slot: Slot, form: &KeyForm) -> Evaluated<Cell<'a>> {
        let cell = self.row.cell(slot);
        self.allowance.spend(cell.map_or(0, <[u8]>::len) / 8)?;
        Ok(cell.map(|text| form.canonical(text)))
    }

    /// Returns the result that a `CASE` chooses. The conditions after it, and the other results, are not evaluated.
    fn chosen(&self, arguments: &'a [Expr]) -> Evaluated<&'a Expr> {
        let (otherwise, arms) = arguments.split_last().ok_or(MISTYPED)?;
        for [condition, result] in arms.as_chunks().0 {
            if self.is(condition, true)? {
                return Ok(result);
            }
        }
        Ok(otherwise)
    }

    fn params(&self) -> Evaluated<&'a Params> {
        Ok(self.subscription.ok_or(MISTYPED)?.0)
    }

    fn views(&self) -> Evaluated<&'a dyn Subqueries> {
        Ok(self.subscription.ok_or(MISTYPED)?.1)
    }

    /// Makes a key of some expressions. A plain column's text is used without being parsed.
    pub fn key(&self, parts: &'a [Expr], types: &[Ty]) -> Evaluated<Key> {
        let part = |(part, ty): (&'a Expr, &Ty)| match part.key_column() {
            Some((slot, form)) => Ok(Key::new([self.key_cell(slot, &form)?])),
            None => Ok(self.value(part)?.key(ty)),
        };
        if let ([only], [ty]) = (parts, types) {
            return part((only, ty));
        }
        let parts = parts.iter().zip(types).map(part).collect::<Evaluated<SmallVec<[Key; 4]>>>()?;
        Ok(Key::new(parts.iter().flat_map(Key::cells)))
    }

    fn member(&self, operand: &'a [Expr], ty: &Ty, constant: usize) -> Evaluated<Option<bool>> {
        let params = self.params()?;
        Ok(match operand[0].key_column() {
            Some((slot, form)) => params.is_in_list(constant, self.key_cell(slot, &form)?),
            None => match self.value(&operand[0]) {
                // No text has this byte.
                Err(UNSETTLED) if self.cannot_become(&operand[0], params.list(constant))? => {
                    params.is_in_list(constant, Some(&[0xff]))
                }
                value => params.is_in_list(constant, value?.key(ty).cells().next().flatten()),
            },
        })
    }

    /// Whether a change of case that has failed gives none of these texts, whatever the source's version of Unicode.
    fn cannot_become(&self, failed: &'a Expr, list: &[Key]) -> Evaluated<bool> {
        let Op::Call(Function::Lower(_) | Function::Upper(_)) = failed.op else { return Ok(false) };
        self.value(&failed.arguments[0])?;
        self.allowance.spend(list.iter().map(|it| it.encoded().len()).sum())?;
        Ok(Casing::are_settled(list))
    }

    /// Evaluates `left IN (subquery)`. It is true if some value equals `left`, and otherwise unknown if some
    /// value differs from `left` only where one of them is NULL. The parts after the first `listed` are
    /// correlations, which a NULL simply fails.
    fn in_subquery(&self, select: SelectId, left: &Key, listed: usize) -> Evaluated<Option<bool>> {
        let views = self.views()?;
        if left.cells().skip(listed).any(|cell| cell.is_none()) {
            return Ok(Some(false));
        }
        if !left.has_null() && views.contains(select, left)? {
            return Ok(Some(true));
        }
        if left.has_null() || listed > MAX_PROBED_COLUMNS {
            return Ok((!views.might_equal(select, left, listed)?).then_some(false));
        }
        for nulls in 1..1_usize << listed {
            let is_kept = |place: usize| place >= listed || nulls >> place & 1 == 0;
            let value =
                Key::new(left.cells().enumerate().map(|(place, cell)| cell.filter(|_| is_kept(place))));
            if views.contains(select, &value)? {
                return Ok(None);
            }
        }
        Ok(Some(false))
    }
}

fn compare(
    comparison: Comparison,
    order: &TextOrder,
    a: &Value<'_>,
    b: &Value<'_>,
) -> Evaluated<Option<bool>> {
    if a.is_null() || b.is_null() {
        return Ok(None);
    }
    order.check_value(a).and(order.check_value(b))?;
    Ok(Some(comparison.accepts(a.compare_in(b, order))))
}

/// Evaluates `OR` if `decisive` is true, and `AND` if it is false. A decisive result overrides an error in
/// any other operand. SQL promises no order of evaluation, and a row must get the same answer whichever
/// access path reaches it.
pub fn junction(
    results: impl Iterator<Item = Evaluated<Option<bool>>>,
    decisive: bool,
) -> Evaluated<Option<bool>> {
    let mut otherwise = Ok(Some(!decisive));
    for result in results {
        match result {
            Ok(Some(truth)) if truth == decisive => return result,
            Ok(Some(_)) => {}
            // An operand that the engine could not evaluate might have been decisive.
            Err(_) if otherwise.as_ref().is_err_and(EvalError::is_certain) => otherwise = result,
            Ok(None) | Err(_) => otherwise = otherwise.and(result),
        }
    }
    otherwise
}
