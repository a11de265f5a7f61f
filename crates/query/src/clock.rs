//! The conditions of a filter that use `now()`, and the rows that a tick of the clock can move by each.
//!
//! A filter is evaluated as it was written. This is only to find rows, and may find too many. A *moment* is `now()` with
//! some constant arithmetic, such as `now() - interval '1 month'`. If a column is compared with one, a tick
//! can move only the rows whose values lie between the old moment and the new. Moments need not advance: a month before 31 March begins 28 February again.

use std::ops::RangeInclusive;

use serde::Serialize;
use sv_expr::{Comparison, Evaluator, Expr, Function, Op};
use sv_model::{ArrangementId, Axis, Clock, Grid, Group, Key, KeyForm, KeySpec, Row, Slot, Table};

use crate::parse::Checked;
use crate::recipe::Recorder;
use crate::value::arithmetic::Arithmetic;
use crate::value::time::{self, DAY, Field, SECOND};
use crate::value::{Allowance, Ty, Value};
use crate::{Digest, Index, Origin, Plan, Select, SelectId};

const HOUR: i128 = 3600 * SECOND;
const MAX_CONDITIONS: usize = 16;
/// Each tick reads the bucket that its moment is in, and Postgres is asked once for each bucket. These are their widths, as
/// powers of two of microseconds: 17 s, or 18 minutes if asking takes a scan, or 19 hours if rows move only once a day.
const INDEXED: i32 = 24;
const UNINDEXED: i32 = 30;
const DAILY: i32 = 36;
const ADVICE: &str = "now() must be compared with one column, as in `due_at < now() + interval '1 hour'`, so that the engine \
    can find the rows that each second moves. Move any other arithmetic to the side of now(), or store its result in a column. \
    date_trunc('hour', now() AT TIME ZONE 'UTC') can be used anywhere";

/// Microseconds since 1970.
pub type TimeRange = RangeInclusive<i128>;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TimeCondition {
    /// It keeps its constants, so that a tick's work is done once for all the plan's subscriptions.
    moment: Expr,
    subject: Subject,
    /// How the moment is to be to the subject.
    comparison: Comparison,
    /// Whether the user of a named shape wrote it, or chose one of its constants.
    is_clients: bool,
}

/// What a moment is compared with.
#[derive(Clone, Debug, PartialEq, Serialize)]
enum Subject {
    Column(TimeColumn),
    Constant(i128),
    /// The moment changes at most once an hour.
    Anything,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TimeColumn {
    pub slot: Slot,
    ty: Ty,
    /// What is compared is the column's value plus `shift`, less anything up to `rounding`.
    shift: i128,
    rounding: i128,
    /// Whether its rows move at most once a day.
    pub is_daily: bool,
    /// Whether Postgres can find a bucket's rows without a scan.
    pub is_indexed: bool,
    grid: Grid,
    /// It finds the rows of the outer query by their buckets. A subquery's rows are in memory.
    pub index: Index,
}

/// The rows for which a tick may have changed a condition.
pub enum Crossed {
    None,
    /// Those with these values in its [column](TimeCondition::column).
    Between(TimeRange),
    Any,
}

impl TimeCondition {
    pub fn column(&self) -> Option<&TimeColumn> {
        if let Subject::Column(column) = &self.subject { Some(column) } else { None }
    }

    /// Is given the clock's readings before and after the tick.
    pub fn crossed(&self, readings: [i64; 2]) -> Crossed {
        let (low, high) = match readings.map(|reading| value_of(&at(&self.moment, reading))) {
            [before, after] if before == after => return Crossed::None,
            [Some(before), Some(after)] => (before.min(after), before.max(after)),
            _ => return Crossed::Any,
        };
        // A value that is a whole second is at an end of two ticks, and only one of them changes an inequality.
        let (low, high) = match self.comparison {
            Comparison::Less | Comparison::GreaterOrEqual => (low + 1, high),
            Comparison::Greater | Comparison::LessOrEqual => (low, high - 1),
            Comparison::Equal | Comparison::NotEqual => (low, high),
        };
        match &self.subject {
            Subject::Column(TimeColumn { ty, shift, rounding, .. }) => {
                let (low, high) = (low.saturating_sub(*shift), high.saturating_sub(shift - rounding));
                let has_no_value = *ty == Ty::Date && high.rem_euclid(DAY) > high.saturating_sub(low);
                if has_no_value { Crossed::None } else { Crossed::Between(low..=high) }
            }
            Subject::Constant(instant) if !(low..=high).contains(instant) => Crossed::None,
            _ => Crossed::Any,
        }
    }
}

impl TimeColumn {
    /// It is `None` if no tick can cross the row's value.
    pub fn value(&self, row: &Row) -> Option<i128> {
        match Value::read(&self.ty, str::from_utf8(row.cell(self.slot)?).ok()?) {
            Ok(Value::Micros(value)) if !time::is_infinite(value) => Some(value),
            _ => None,
        }
    }

    pub fn buckets(&self, values: &TimeRange) -> RangeInclusive<i64> {
        self.grid.bucket(*values.start() as f64)..=self.grid.bucket(*values.end() as f64)
    }

    pub fn group(&self, bucket: i64) -> Group {
        Group { arrangement: self.index.arrangement, key: Key::new([Some(bucket.to_string().as_bytes())]) }
    }
}

impl Select {
    pub fn is_clock(&self) -> bool {
        self.table == Clock::TABLE
    }

    pub fn time_columns(&self) -> impl Iterator<Item = &TimeColumn> {
        self.timed.iter().filter_map(TimeCondition::column)
    }
}

impl Plan {
    /// The select that gives `now()` to another's filter.
    pub fn clock_of(&self, select: SelectId) -> Option<SelectId> {
        clock_among(&self.selects, select)
    }

    /// The comparisons with `now()` that the user of a named shape has a part in, here and in the relations. Each is given as
    /// the arrangement in which its ticks read everybody's rows, and a digest. An edge's plan has none.
    pub fn clients_times(&self) -> Vec<(ArrangementId, Digest)> {
        let own = self.selects.get(Plan::OUTER).into_iter().flat_map(clients_times);
        own.chain(self.relations.iter().flat_map(|it| it.plan.clients_times())).collect()
    }

    /// Whether it has any of those, which an edge's plan knows too.
    pub fn has_clients_time(&self) -> bool {
        self.is_timed_by_client || self.relations.iter().any(|it| it.plan.has_clients_time())
    }

    /// A client can choose any number of moments, and the source must not scan the table for each.
    pub(crate) fn check_clients_times(&self) -> Checked<()> {
        let of_client = self.selects[Plan::OUTER].timed.iter().filter(|it| it.is_clients);
        let unindexed = of_client.filter_map(TimeCondition::column).find(|it| !it.is_indexed);
        match unindexed.and_then(|it| self.table.column(it.slot)) {
            Some(column) => Err(format!(
                "a client can compare now() only with a column that a B-tree index starts with: create one on \"{}\", and wait a minute",
                column.name
            )),
            None => Ok(()),
        }
    }
}

pub(crate) fn clients_times(select: &Select) -> impl Iterator<Item = (ArrangementId, Digest)> {
    let of_client = select.timed.iter().filter(|it| it.is_clients);
    of_client.filter_map(|it| Some((it.column()?.index.arrangement, crate::digest(it))))
}

pub(crate) fn clock_among(selects: &[Select], parent: SelectId) -> Option<SelectId> {
    selects.iter().position(|it| it.is_clock() && it.term.as_ref().is_some_and(|term| term.parent == parent))
}

/// A [`TimeCondition`] keeps the constants that are near `now()`, so the plan depends on them.
pub(crate) fn pin_constants(filter: &mut Expr, recorder: &Recorder) {
    if matches!(filter.op, Op::And | Op::Or | Op::Not | Op::Narrowing) {
        filter.arguments.iter_mut().for_each(|argument| pin_constants(argument, recorder));
    } else if filter.has(&|op| matches!(op, Op::Now(_))) {
        recorder.pin_all(filter);
    }
}

/// Those of a bound filter, outside its subqueries. It is refused if any tick might move any row.
pub(crate) fn conditions(filter: &Expr, table: &Table) -> Checked<Vec<TimeCondition>> {
    let (mut found, mut todo) = (Vec::new(), vec![(filter, false)]);
    while let Some((expr, is_narrowing)) = todo.pop() {
        let (moment, comparison, subjects) = match (comparison(expr, table), step_of(expr)) {
            (Some(compared), _) => compared,
            (_, Some(HOUR..)) => (expr, Comparison::Equal, vec![Subject::Anything]),
            (_, Some(_)) => return Err(ADVICE.into()),
            (_, None) => {
                todo.extend(expr.arguments.iter().map(|it| (it, is_narrowing || expr.op == Op::Narrowing)));
                continue;
            }
        };
        let is_clients = is_narrowing || has_clients_constant(expr);
        for condition in subjects.into_iter().map(|subject| TimeCondition {
            moment: moment.unnumbered(),
            comparison,
            subject,
            is_clients,
        }) {
            if !found.contains(&condition) {
                found.push(condition);
            }
            if found.len() > MAX_CONDITIONS {
                return Err(format!("a filter may compare the time in at most {MAX_CONDITIONS} ways"));
            }
        }
    }
    Ok(found)
}

fn has_clients_constant(expr: &Expr) -> bool {
    expr.origin == Origin::Client || expr.arguments.iter().any(has_clients_constant)
}

/// If the expression compares a moment with columns or instants, returns those.
fn comparison<'e>(expr: &'e Expr, table: &Table) -> Option<(&'e Expr, Comparison, Vec<Subject>)> {
    let (Op::Compare(..) | Op::IsDistinct, [a, b]) = (&expr.op, &expr.arguments[..]) else { return None };
    // `x - y` is to a length as `x` is to `y` plus that.
    let difference = |difference: &'e Expr, length| match (&difference.op, &difference.arguments[..]) {
        (Op::Call(Function::Arithmetic(Arithmetic::Subtract, _)), [x, y]) => {
            Some((x, y, length_of(length)?.0))
        }
        _ => None,
    };
    let written = if let Op::Compare(comparison, _) = expr.op { comparison } else { Comparison::Equal };
    let ((a, b, length), comparison) = match difference(b, a) {
        Some(sides) => (sides, written.flipped()),
        None => (difference(a, b).unwrap_or((a, b, 0)), written),
    };
    [(a, comparison, b, length), (b, comparison.flipped(), a, -length)].into_iter().find_map(
        |(moment, comparison, other, shift)| {
            Some((moment, comparison, subjects(other, table, step_of(moment)?, (shift, 0))?))
        },
    )
}

/// `step` is the moment's, and the last two are what has been done to the expression's value.
fn subjects(expr: &Expr, table: &Table, step: i128, (shift, rounding): (i128, i128)) -> Option<Vec<Subject>> {
    let inner = |inner, shift, rounding| subjects(inner, table, step, (shift, rounding));
    match (&expr.op, &expr.arguments[..]) {
        (Op::Column { slot, ty, .. }, _) if ty.is_instant() && (rounding == 0 || step >= DAY) => {
            let (axis, is_daily) = (Axis::of(ty)?, step >= DAY || *ty == Ty::Date);
            let is_indexed = table.column(*slot).map(|it| it.indexed && !it.hints.lacks_ranges)?;
            let grid = Grid::of_width(
                axis,
                if is_daily {
                    DAILY
                } else if is_indexed {
                    INDEXED
                } else {
                    UNINDEXED
                },
            );
            let index = Index::new(table.id, KeySpec(vec![(*slot, KeyForm::Bucket(grid))]));
            Some(vec![Subject::Column(TimeColumn {
                slot: *slot,
                ty: ty.clone(),
                shift,
                rounding,
                is_daily,
                is_indexed,
                grid,
                index,
            })])
        }
        (Op::Literal(_, None), _) => Some(Vec::new()),
        (Op::Literal(ty, _), _) if ty.is_instant() && rounding == 0 => {
            Some(vec![Subject::Constant(value_of(expr)?.saturating_add(shift))])
        }
        (Op::Coalesce | Op::Call(Function::Greatest(_) | Function::Least(_)), choices) => {
            Some(choices.iter().map(|it| inner(it, shift, rounding)).collect::<Option<Vec<_>>>()?.concat())
        }
        (_, [operand]) => inner(operand, shift, rounding + rounding_of(&expr.op)?),
        (_, [operand, length]) => {
            let (length, is_exact) = length_of(length)?;
            inner(operand, shift + sign_of(&expr.op).filter(|_| is_exact)? * length, rounding)
        }
        _ => None,
    }
}

/// If the expression is a moment, about how long it keeps each value.
fn step_of(expr: &Expr) -> Option<i128> {
    match (&expr.op, &expr.arguments[..]) {
        (Op::Now(_), _) => Some(0),
        (op, [operand]) => Some(rounding_of(op)?.max(step_of(operand)?)),
        (op, [operand, Expr { op: Op::Literal(..), .. }]) => sign_of(op).and_then(|_| step_of(operand)),
        _ => None,
    }
}

/// If the operator turns an instant into another, the most by which that can be earlier.
fn rounding_of(op: &Op) -> Option<i128> {
    Some(match op {
        Op::Call(Function::Cast { from, to }) if from.is_instant() && to.is_instant() => {
            DAY * i128::from(*to == Ty::Date)
        }
        Op::Call(Function::Truncate(field)) => match field {
            Field::Second => SECOND,
            Field::Minute => 60 * SECOND,
            Field::Hour => HOUR,
            Field::Day => DAY,
            Field::Week => 7 * DAY,
            Field::Month => 31 * DAY,
            Field::Quarter => 92 * DAY,
            _ => 366 * DAY,
        },
        _ => return None,
    })
}

/// 1 if the operator adds to an instant, and -1 if it takes from one.
fn sign_of(op: &Op) -> Option<i128> {
    match op {
        Op::Call(Function::Arithmetic(Arithmetic::Add, ty)) if ty.is_instant() => Some(1),
        Op::Call(Function::Arithmetic(Arithmetic::Subtract, ty)) if ty.is_instant() => Some(-1),
        _ => None,
    }
}

/// A constant interval or number of days, as Postgres compares it, and whether adding it always adds just that.
fn length_of(expr: &Expr) -> Option<(i128, bool)> {
    let Op::Literal(ty, Some(text)) = &expr.op else { return None };
    match Value::read(ty, text).ok()? {
        Value::Int(days) => Some((DAY * i128::from(days), true)),
        Value::Interval(interval) => Some((interval.span(), interval.months == 0)),
        _ => None,
    }
}

/// The moment with a reading in place of `now()`.
fn at(moment: &Expr, reading: i64) -> Expr {
    let op = match &moment.op {
        Op::Now(_) => Op::Literal(Ty::Timestamptz, Some(time::print(&Ty::Timestamptz, reading.into()))),
        other => other.clone(),
    };
    Expr::new(op, moment.arguments.iter().map(|it| at(it, reading)))
}

/// The instant that an expression of constants gives. It is `None` for NULL or an error.
fn value_of(expr: &Expr) -> Option<i128> {
    let (row, allowance) = (&Row::default(), &Allowance::unlimited());
    match (Evaluator { row, subscription: None, memo: None, allowance }).value(expr) {
        Ok(Value::Micros(value)) => Some(value),
        _ => None,
    }
}
