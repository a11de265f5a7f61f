//! `count`, `sum`, `avg`, `min` and `max`, with `GROUP BY`.
//!
//! No node keeps an aggregate's result. Its stream is that of the plain shape, which a [`Fold`] turns into a [`Difference`]
//! for each group, and the client adds those up. A first sync is the difference from nothing. So any set of rows or
//! changes can be folded by itself, wherever a page or a frame happens to end.

mod fold;
mod formula;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_expr::Op;
use sv_model::{
    Cell, EvalError, Key, Order, Ranks, Row, Slot, SortKey, SortType, Table, TypeKind, write_cell,
};

pub use self::fold::{Difference, Fold, Part};
pub(crate) use self::formula::Formula;
use crate::narrowing::steps_for;
use crate::value::{Allowance, Evaluated, TextOrder, Ty};
use crate::{Plan, QueryError, Select, digest};

/// So few comparisons stay within a filter's allowance, however long their values are.
const MAX_CHEAP_NODES: usize = 32;
const MAX_INPUT_BYTES: usize = 16 << 10;
const TOO_LONG: EvalError =
    EvalError("its grouped and aggregated values take over 16 KiB: shorten them, as with left(text, 100)");
const NO_SORT_KEYS: EvalError =
    EvalError("min and max need a collation with exact sort keys: add COLLATE \"C\" or sharedview.unicode");

/// An aggregate as the client wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grouping {
    /// The text that would follow `GROUP BY`, except that an item may have an `AS`.
    pub group_by: Option<String>,
    /// The aggregates, as they would follow `SELECT`.
    pub select: Option<String>,
    /// How many values a first sync gives for each `min` and `max`, so that the client has others when the first goes. It
    /// changes no result, and so is no part of a handle.
    pub spare: usize,
}

impl Grouping {
    pub const USUAL_SPARE: usize = 8;
    pub const MAX_SPARE: usize = 8192;

    /// Makes the aggregate, if any, that a request's parameters describe.
    pub fn new(
        group_by: Option<&str>,
        select: Option<&str>,
        spare: Option<&str>,
    ) -> Result<Option<Box<Grouping>>, QueryError> {
        if group_by.is_none() && select.is_none() {
            return Ok(None);
        }
        let spare = spare.map_or(Some(Grouping::USUAL_SPARE), |text| text.parse().ok());
        let Some(spare @ 1..=Grouping::MAX_SPARE) = spare else {
            let message = format!("it must be a whole number from 1 to {}", Grouping::MAX_SPARE);
            return Err(QueryError { parameter: "spare_values", message });
        };
        let [group_by, select] = [group_by, select].map(|text| text.map(String::from));
        Ok(Some(Box::new(Grouping { group_by, select, spare })))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.group_by.iter().chain(&self.select).map(String::len).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    Sum,
    Avg,
    Min,
    Max,
}

impl AggregateFunction {
    pub(crate) const ALL: [Self; 5] = [Self::Count, Self::Sum, Self::Avg, Self::Min, Self::Max];

    pub fn name(self) -> &'static str {
        ["count", "sum", "avg", "min", "max"][self as usize]
    }
}

/// What a plan makes of its rows, if it does not send them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    /// Those that it groups by, and then one for each measure.
    pub columns: Vec<ResultColumn>,
    /// [`Grouping::spare`].
    pub spare: usize,
    pub(crate) by: Vec<Formula>,
    /// The order of groups. Its slots are places in `by`.
    pub(crate) order: Order,
    pub(crate) measures: Vec<Measure>,
    /// The table's columns that it reads, in ascending order.
    pub(crate) reads: Vec<Slot>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultColumn {
    pub name: String,
    /// The `typname` of the type that Postgres gives it.
    pub ty: String,
    pub is_enum: bool,
    /// It is `None` for a column that is grouped by.
    pub function: Option<AggregateFunction>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Measure {
    pub function: AggregateFunction,
    /// It must be true of a row for that to count.
    pub filter: Formula,
    /// `count` has none.
    pub argument: Option<Formula>,
    /// For `min` and `max`, the order of a row of one value, in which the result comes first.
    pub order: Option<Order>,
}

type Encoded = SmallVec<[u8; 128]>;

#[inline]
fn push_cell(out: &mut Encoded, cell: Cell<'_>) {
    write_cell(cell, |bytes| match bytes {
        [] => {}
        [header] => out.push(*header),
        text => out.extend_from_slice(text),
    });
}

impl Aggregate {
    /// All that a [`Fold`] needs of a row: its group, and then each measure's value, with the sort key of one that is ordered.
    /// It also returns the steps that this took.
    pub fn inputs(&self, row: &Row) -> Evaluated<(Key, usize)> {
        self.with_inputs(row, Key::from_encoded)
    }

    /// The same for a caller that does not keep them.
    fn with_inputs<T>(&self, row: &Row, take: impl FnOnce(&[u8]) -> T) -> Evaluated<(T, usize)> {
        // Only its own columns count, or running out of steps would tell how long a hidden one is.
        let bytes: usize = self.reads.iter().filter_map(|slot| row.cell(*slot)).map(<[u8]>::len).sum();
        let steps = steps_for(bytes);
        let allowance = &Allowance::new(steps);
        let (mut group, mut inputs) = (Encoded::new(), Encoded::new());
        for formula in &self.by {
            push_cell(&mut group, formula.text(row, allowance)?.as_deref());
        }
        push_cell(&mut inputs, Some(&group));
        for Measure { filter, argument, order, .. } in &self.measures {
            let value = match argument {
                _ if !filter.is_true(row, allowance)? => None,
                Some(argument) => argument.text(row, allowance)?,
                None => Some(Default::default()),
            };
            let sort_key = order.as_ref().zip(value.as_deref()).map(|(order, value)| {
                let key = (value.len() <= MAX_INPUT_BYTES).then(|| order.key(&Row::new([Some(value)])));
                key.ok_or(TOO_LONG)??.to_bytes().ok_or(NO_SORT_KEYS)
            });
            push_cell(&mut inputs, value.as_deref());
            sort_key.transpose()?.inspect(|key| push_cell(&mut inputs, Some(key)));
        }
        if inputs.len() > MAX_INPUT_BYTES {
            Err(TOO_LONG)
        } else {
            Ok((take(&inputs), steps - allowance.left()))
        }
    }

    /// Whether it has a `min` or a `max`.
    pub fn lists_values(&self) -> bool {
        self.measures.iter().any(|it| it.order.is_some())
    }

    /// Bytes by which a client can put the groups in order. A text that is too costly to order is placed by its start, so
    /// that it does not take away everybody's totals.
    pub fn sort_key(&self, group: &Key) -> Evaluated<Vec<u8>> {
        let cells =
            group.cells().zip(&self.order.columns).map(|(cell, column)| match str::from_utf8(cell?) {
                Ok(text) => Some(column.ty.text_order().orderable_start(text).as_bytes()),
                Err(_) => cell,
            });
        self.order.key(&Row::new(cells))?.to_bytes().ok_or(NO_SORT_KEYS)
    }

    /// The orders of text that came from another node, and must be opened before they can be used.
    pub fn unopened(&mut self) -> Vec<&mut TextOrder> {
        let (formulas, orders) = self.parts();
        let in_formulas = formulas.into_iter().flat_map(Formula::text_orders).filter(|it| !it.is_open());
        in_formulas.chain(orders.into_iter().flat_map(Order::unopened)).collect()
    }

    pub(crate) fn parts(&mut self) -> (Vec<&mut Formula>, Vec<&mut Order>) {
        let (mut formulas, mut orders) = (Vec::from_iter(&mut self.by), vec![&mut self.order]);
        for Measure { filter, argument, order, .. } in &mut self.measures {
            formulas.extend(argument.iter_mut().chain([filter]));
            orders.extend(order);
        }
        (formulas, orders)
    }

    /// The ranks that the catalog has for an enum which it reads.
    fn ranks_in<'t>(reads: &[Slot], table: &'t Table, labels: &[String]) -> Option<&'t Ranks> {
        let mut columns = reads.iter().filter_map(|slot| table.column(*slot));
        columns.find_map(|it| {
            it.ranks.as_deref().filter(|_| matches!(&it.ty.kind, TypeKind::Enum(own) if own == labels))
        })
    }

    /// Has it send the catalog's ranks of labels, where there are any.
    fn ranked(mut self, table: &Table) -> Aggregate {
        let reads = self.reads.clone();
        for column in self.parts().1.into_iter().flat_map(|order| &mut order.columns) {
            if let SortType::Enum(labels) = &column.ty
                && let Some(ranks) = Aggregate::ranks_in(&reads, table, labels)
            {
                column.ty = SortType::Ranked(ranks.of(labels));
            }
        }
        self
    }

    /// The aggregate as it goes into a format, before it has been [ranked](Aggregate::ranked). It lacks the new labels of an enum
    /// that have left every sort key as it was.
    fn as_in_format(&self, table: &Table) -> Aggregate {
        let columns = || self.reads.iter().filter_map(|slot| table.column(*slot));
        let forget_appended = |labels: &mut Vec<String>| {
            let alike = columns().filter(|it| matches!(&it.ty.kind, TypeKind::Enum(own) if own == labels));
            let appended = alike.map(|column| column.appended_labels).min().unwrap_or(0);
            labels.truncate(labels.len().saturating_sub(appended));
        };
        let mut aggregate = Aggregate { spare: 0, ..self.clone() };
        let (formulas, orders) = aggregate.parts();
        formulas.into_iter().flat_map(Formula::ranked_labels).for_each(forget_appended);
        for column in orders.into_iter().flat_map(|order| &mut order.columns) {
            let SortType::Enum(labels) = &mut column.ty else { continue };
            match Aggregate::ranks_in(&self.reads, table, labels) {
                Some(ranks) => {
                    let original = ranks.of(labels).into_iter().filter(|it| ranks.is_original(it.1));
                    column.ty = SortType::Ranked(original.collect());
                }
                None => forget_appended(labels),
            }
        }
        aggregate
    }

    /// The same for a handle. That changes when an enum's ranks move only if the enum is grouped by, or is in a `min` or a
    /// `max`. Clients keep the sort keys of those values, which are the labels' ranks.
    fn as_in_handle(&self, table: &Table) -> Aggregate {
        let mut aggregate = self.as_in_format(table);
        aggregate.parts().0.into_iter().for_each(Formula::forget_ranks);
        aggregate
    }
}

impl Select {
    /// Whether its filter does nothing but compare columns with constants and subqueries, which is cheap and cannot fail.
    pub fn only_compares(&self) -> bool {
        let computes = |op: &Op| match op {
            Op::Compare(_, order) => !order.is_bytewise(),
            Op::Column { .. } | Op::Literal(..) | Op::Constant(..) | Op::Member(..) | Op::In { .. } => false,
            _ => !matches!(op, Op::And | Op::Or | Op::Not | Op::IsNull | Op::IsDistinct | Op::Coalesce),
        };
        !self.needs_two_rows && !self.varying.has(&computes) && self.size() <= MAX_CHEAP_NODES
    }
}

impl Plan {
    /// Its `columns` must include those that the aggregate reads, since an update that changes none of them has no event.
    pub(crate) fn aggregated(mut self, aggregate: Option<Aggregate>) -> Plan {
        let Some(aggregate) = aggregate else { return self };
        let in_handle = aggregate.as_in_handle(&self.table);
        self.version = digest(&(self.version, &in_handle));
        // Earlier builds added an infinite interval up as a finite one, and the new version makes their clients refetch.
        let mut sums = aggregate.measures.iter().filter(|it| it.order.is_none()).flat_map(|it| &it.argument);
        if sums.any(|it| it.ty == Ty::Interval) {
            self.version = digest(&self.version);
        }
        self.unlabelled_digest = digest(&(self.unlabelled_digest, &in_handle));
        self.format = digest(&(self.format, aggregate.as_in_format(&self.table), SortKey::VERSION));
        let aggregate = aggregate.ranked(&self.table);
        self.digest = digest(&(self.digest, &aggregate));
        self.aggregate = Some(Box::new(aggregate));
        self
    }
}
