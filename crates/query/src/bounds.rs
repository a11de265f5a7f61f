//! Where in an order a filter's rows begin and end, so that an ordered read can seek instead of scanning.
//!
//! The edge is found a column at a time. The filter gives the first value that the first column can have. Among the
//! rows with that value it gives the first value of the second, and so on. That finds the edge of `(a, b) < (x, y)`
//! however it is spelled. An edge may be wider than the filter, which is tested on each row anyway.

use std::cell::Cell;
use std::cmp::Ordering;

use sv_expr::{Comparison, Expr, Function, Op};
use sv_model::{Edge, Order, Row, Slot, SortColumn, SortKey, SortType};

use crate::narrowing::{among, conjuncts};
use crate::value::{Allowance, Value};
use crate::{Params, Select};

/// Comparing constants to find one edge, or to put a list in order, may take about this many steps.
const STEPS: usize = 16 << 20;
/// The store compares an edge with rows of every group, so a constant that takes more steps than this is never one.
const STEPS_PER_CONSTANT: usize = 1 << 18;

impl Select {
    /// Two edges that have all the matching rows between them.
    pub fn bounds(&self, order: &Order, params: &Params) -> [Edge; 2] {
        let reversed = |it: &SortColumn| SortColumn {
            descending: !it.descending,
            nulls_first: !it.nulls_first,
            ..it.clone()
        };
        let [start, end] =
            [order.columns.clone(), order.columns.iter().map(reversed).collect()].map(|columns| {
                Search { columns: &columns, params, prefix: Vec::new(), meter: Meter::default() }.start(self)
            });
        [start, Edge { is_after: !end.is_after, ..end }]
    }
}

/// Decides which constants are cheap enough to seek by. Doing without one only makes a read longer.
struct Meter {
    allowance: Allowance,
    /// Each later constant may be compared with the costliest so far.
    costliest: Cell<usize>,
}

impl Default for Meter {
    fn default() -> Meter {
        Meter { allowance: Allowance::new(STEPS), costliest: Cell::new(0) }
    }
}

impl Meter {
    /// Pays for sorting one value of the column, or returns `None` if it costs too much.
    fn pay(&self, column: &SortColumn, text: Option<&[u8]>) -> Option<()> {
        let text = str::from_utf8(text.unwrap_or_default()).ok()?;
        self.allowance.spend(4 * Allowance::ITEM + text.len()).ok()?;
        let steps = column.ty.text_order().steps(&Value::Text(text.into()));
        if steps > STEPS_PER_CONSTANT {
            return None;
        }
        self.costliest.update(|costliest| costliest.max(steps));
        self.allowance.spend(self.costliest.get()).ok()
    }
}

/// A value of one of the order's columns: its key in that column alone, and its text.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Point(SortKey, Option<Vec<u8>>);

/// The first value of a column for which a condition may be true. A stricter answer is greater.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum First {
    Any,
    At(Point),
    None,
}

/// What a simple condition says of one column's value.
enum Test {
    Compare(Comparison, Point),
    OneOf(Vec<Point>),
    NotNull,
}

struct Search<'a> {
    columns: &'a [SortColumn],
    params: &'a Params,
    /// The values of the first columns. Only the rows that have them are still being considered.
    prefix: Vec<Point>,
    meter: Meter,
}

impl Search<'_> {
    fn start(mut self, select: &Select) -> Edge {
        // The time that a seek takes would say where the hidden rows are in the order.
        let narrowing = among(conjuncts(&select.varying)).filter(|_| !select.reaches_hidden_rows);
        let is_after = loop {
            let next = self.columns.get(self.prefix.len());
            let is_new = |next: &&SortColumn| self.place_of(next.slot) == Some(self.prefix.len());
            let own = self.first(&select.fixed).max(self.first(&select.varying));
            match (own.max(narrowing.map_or(First::Any, |it| self.first(it))), next.filter(is_new)) {
                (First::None, _) => break true,
                (First::At(point), _) => self.prefix.push(point),
                // The filter may yet rule out the NULLs.
                (First::Any, Some(next)) if next.nulls_first => {
                    self.prefix.push(point(next, None).expect("NULL has a key"))
                }
                (First::Any, _) => break false,
            }
        };
        // A last NULL that was not ruled out says nothing.
        while !is_after && self.prefix.last().is_some_and(|it| it.1.is_none() && self.last_has_nulls_first())
        {
            self.prefix.pop();
        }
        let width = self.columns[..self.prefix.len()].iter().map(|it| it.slot + 1).max().unwrap_or(0);
        let cell = |slot| self.prefix.get(self.place_of(slot)?)?.1.as_deref();
        Edge { row: Row::new((0..width).map(cell)), columns: self.prefix.len(), is_after }
    }

    fn last_has_nulls_first(&self) -> bool {
        self.columns[self.prefix.len() - 1].nulls_first
    }

    fn place_of(&self, slot: Slot) -> Option<usize> {
        self.columns.iter().position(|column| column.slot == slot)
    }

    /// The answer is about the column that follows the prefix.
    fn first(&self, condition: &Expr) -> First {
        let parts = condition.arguments.iter().map(|part| self.first(part));
        match condition.op {
            Op::And => parts.max().unwrap_or(First::Any),
            Op::Or => parts.min().unwrap_or(First::None),
            _ => self.test(condition).map_or(First::Any, |(place, test)| self.first_to_pass(place, test)),
        }
    }

    fn first_to_pass(&self, place: usize, test: Test) -> First {
        let order = |order: Ordering| if self.columns[place].descending { order.reverse() } else { order };
        let Some(Point(key, text)) = self.prefix.get(place) else {
            return match test {
                Test::Compare(comparison, point) if !comparison.accepts(order(Ordering::Less)) => {
                    First::At(point)
                }
                Test::OneOf(points) => points.into_iter().min().map_or(First::None, First::At),
                Test::Compare(..) | Test::NotNull => First::Any,
            };
        };
        let passes = match test {
            Test::Compare(comparison, point) => {
                text.is_some() && comparison.accepts(order(key.cmp(&point.0)))
            }
            Test::OneOf(points) => points.iter().any(|point| point.0 == *key),
            Test::NotNull => text.is_some(),
        };
        if passes { First::Any } else { First::None }
    }

    /// Recognizes a test of a column of the prefix, or of the next one. Returns the column's place in the order.
    fn test(&self, condition: &Expr) -> Option<(usize, Test)> {
        match (&condition.op, &condition.arguments[..]) {
            (Op::Compare(comparison, order), [left, right]) => self
                .comparison(*comparison, left, right)
                .or_else(|| self.comparison(comparison.flipped(), right, left))
                // A range in one collation is scattered in another, and may be in its own if that is not transitive.
                .filter(|(place, _)| {
                    !comparison.orders()
                        || *order == self.columns[*place].ty.text_order() && order.is_transitive()
                }),
            (Op::Member(_, constant), [operand]) => {
                let place = self.column(operand)?;
                let points = self.params.keys(*constant).iter();
                let points = points.map(|key| self.constant(place, key.cells().next()?));
                Some((place, Test::OneOf(points.collect::<Option<_>>()?)))
            }
            (Op::IsNull, [operand]) => {
                let place = self.column(operand)?;
                Some((place, Test::OneOf(vec![point(&self.columns[place], None)?])))
            }
            (Op::Not, [Expr { op: Op::IsNull, arguments, .. }]) => {
                Some((self.column(&arguments[0])?, Test::NotNull))
            }
            _ => None,
        }
    }

    fn comparison(&self, comparison: Comparison, operand: &Expr, constant: &Expr) -> Option<(usize, Test)> {
        let (ty, text) = match &constant.op {
            Op::Constant(ty, constant) => (ty, self.params.cell(*constant)?),
            Op::Literal(ty, Some(text)) => (ty, text.as_bytes()),
            _ => return None,
        };
        // An enum is compared by its rank.
        let (place, text) = match &operand.op {
            Op::Call(Function::Rank(labels)) => {
                let rank: usize = str::from_utf8(text).ok()?.parse().ok()?;
                (self.column(&operand.arguments[0])?, labels.get(rank)?.as_bytes())
            }
            Op::Column { ty: own, .. } if SortType::of(own) == SortType::of(ty) => {
                (self.column(operand)?, text)
            }
            _ => return None,
        };
        Some((place, Test::Compare(comparison, self.constant(place, Some(text))?)))
    }

    fn constant(&self, place: usize, text: Option<&[u8]>) -> Option<Point> {
        self.meter.pay(&self.columns[place], text)?;
        point(&self.columns[place], text)
    }

    /// If a column is in the order only by the bytes of its text, equal values can be far apart, and a filter on it
    /// says nothing about where its rows are.
    fn column(&self, operand: &Expr) -> Option<usize> {
        let Op::Column { slot, ty, .. } = &operand.op else { return None };
        self.place_of(*slot)
            .filter(|place| *place <= self.prefix.len() && self.columns[*place].ty.compares_as(ty))
    }
}

fn point(column: &SortColumn, text: Option<&[u8]>) -> Option<Point> {
    let order = Order { columns: vec![SortColumn { slot: 0, ..column.clone() }] };
    Some(Point(order.key(&Row::new([text])).ok()?, text.map(<[u8]>::to_vec)))
}
