//! Finds a subset's rows inside large groups, through the store's ordered read, much as a B-tree index would.
//!
//! The order begins with a column that the filter narrows, so the rows lie in a few short stretches of it. Only a
//! column that Postgres has an index on is chosen for this, since each order costs the store memory.

use std::collections::BTreeMap;

use sv_expr::Op;
use sv_model::{Column, Edge, Key, Order, Row, Slot, SortColumn, SortType, Table};

use crate::bounds::Meter;
use crate::value::Ty;
use crate::{Params, Plan, Select};

#[derive(Debug)]
pub struct Seek {
    pub order: Order,
    /// Every matching row is between one of these pairs of edges. They are in order, and do not overlap.
    pub stretches: Vec<[Edge; 2]>,
}

impl Seek {
    /// Whether the filter rules out part of the order.
    pub fn is_bounded(&self) -> bool {
        self.stretches != [Edge::outermost()]
    }
}

pub struct SeekPlanner<'a> {
    table: &'a Table,
    select: &'a Select,
    params: &'a Params,
}

impl<'a> SeekPlanner<'a> {
    pub fn new(plan: &'a Plan, params: &'a Params) -> SeekPlanner<'a> {
        SeekPlanner { table: &plan.table, select: &plan.selects[Plan::OUTER], params }
    }

    /// Reads in exactly this order. Each value that the filter lists for its first column is a stretch of its own.
    pub fn along(&self, order: Order) -> Seek {
        let (slot, meter) = (order.columns[0].slot, Meter::default());
        let stretch = |key: &Key| {
            meter.pay(&order.columns[0], key.cells().next()?)?;
            let row = Row::new((0..slot).map(|_| None).chain(key.cells()));
            let edges = [false, true].map(|is_after| Edge { row: row.clone(), columns: 1, is_after });
            Some((edges[0].key(&order).ok()?, edges))
        };
        let listed = self.listed_values(slot).filter(|keys| keys.len() > 1);
        let stretches =
            match listed.and_then(|keys| keys.iter().map(stretch).collect::<Option<BTreeMap<_, _>>>()) {
                Some(stretches) => stretches.into_values().collect(),
                None => vec![self.select.bounds(&order, self.params)],
            };
        Seek { order, stretches }
    }

    /// Gives the rows in this order. A column that has one value in all of them can go in front without changing it.
    pub fn sorted_by(&self, mut order: Order) -> Seek {
        let is_constant = |it: &SortColumn| self.listed_values(it.slot).is_some_and(|keys| keys.len() == 1);
        let constant = self.indexed_columns().into_iter().find(is_constant);
        order.columns.splice(..0, constant.filter(|it| it.slot != order.columns[0].slot));
        self.along(order)
    }

    /// Gives the rows in whichever order finds them best. It is `None` if the filter narrows no indexed column.
    pub fn unsorted(&self) -> Option<Seek> {
        let seeks = self.indexed_columns().into_iter().map(|first| {
            let key = self.table.primary_key.iter().filter(|slot| **slot != first.slot);
            let key = key.filter_map(|slot| self.table.column(*slot)).map(ascending);
            self.along(Order { columns: [first.clone()].into_iter().chain(key).collect() })
        });
        seeks.into_iter().find(Seek::is_bounded)
    }

    /// The indexed columns that the filter reads. Those whose values it lists come first, the most selective in front.
    fn indexed_columns(&self) -> Vec<SortColumn> {
        let read = self.select.reads.iter().filter_map(|slot| self.table.column(*slot));
        let mut columns =
            Vec::from_iter(read.filter(|it| it.indexed && SortType::of(&Ty::of(&it.ty)).is_some()));
        columns.sort_by_key(|column| {
            let distinct =
                if self.table.primary_key == [column.slot] { u64::MAX } else { column.distinct.unwrap_or(1) };
            std::cmp::Reverse(self.listed_values(column.slot).map(|keys| distinct / keys.len().max(1) as u64))
        });
        columns.into_iter().map(ascending).collect()
    }

    /// The values to which one of the filter's conjuncts confines a column.
    pub fn listed_values(&self, slot: Slot) -> Option<&[Key]> {
        let varying = &self.select.varying;
        let conjuncts =
            if varying.op == Op::And { &varying.arguments } else { std::slice::from_ref(varying) };
        conjuncts.iter().find_map(|conjunct| match conjunct.op {
            Op::Member(_, list) if conjunct.arguments[0].key_column()?.0 == slot => {
                Some(self.params.keys(list))
            }
            _ => None,
        })
    }
}

/// Any total order will do for finding rows, so text is ordered by its bytes.
fn ascending(column: &Column) -> SortColumn {
    let ty = SortType::of(&Ty::of(&column.ty)).unwrap_or(SortType::Bytes);
    SortColumn { slot: column.slot, ty, descending: false, nulls_first: false }
}
