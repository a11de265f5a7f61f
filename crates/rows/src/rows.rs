//! A group's rows at one point of its changes, with the indexes that readers have asked for.
//!
//! A change is made in place. If a reader still has a part, that part's list of blocks is copied first.

use std::sync::Arc;
use std::time::Duration;

use sv_expr::Filter;
use sv_model::{Cell, Order, Row, Slot, planted};
use tokio::time::Instant;

use crate::memory::ARC_BYTES;
use crate::slab::{BLOCK_ROWS, Slab};
use crate::sorted::{By, Entry, LEAF_ROWS, Sorted};
use crate::wide_rows::is_wide;

/// Each index makes every change cost more. One beyond these must wait until another has been idle for so long.
const MOST_INDEXES: usize = 16;
const LEAST_IDLE_TIME: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Base {
    pub slab: Slab,
    pub by_primary_key: Sorted,
}

impl Base {
    fn bytes(&self) -> usize {
        ARC_BYTES + size_of::<Base>() + self.slab.heap_bytes() + self.by_primary_key.heap_bytes()
    }
}

/// A byte for a cell, by which a filter can pass over most rows without looking at them.
pub(crate) fn hash(cell: Cell<'_>) -> u8 {
    let text = cell.unwrap_or_default();
    let ends = text.iter().take(16).chain(text.iter().skip(16).rev().take(16));
    ends.fold(text.len() as u8, |hash, byte| hash.wrapping_mul(31).wrapping_add(*byte)).max(1)
}

/// The column whose cells are hashed, and the condition without which a row is hidden from those who read by these hashes.
#[derive(Clone, PartialEq)]
pub(crate) struct Hashed(pub Slot, pub Option<Arc<Filter>>);

impl Hashed {
    /// A hidden row has a hash that no cell has. So the time of a read does not depend on what it holds.
    pub fn of(&self, row: &Row) -> u8 {
        if self.1.as_ref().is_some_and(|it| it.rejects(row, &drop)) { 0 } else { hash(row.cell(self.0)) }
    }
}

#[derive(Clone)]
pub(crate) enum Index {
    Order(Arc<Sorted>),
    /// Some row has had no place in this order. It is remembered, so that each read does not sort the group to find that out.
    Unsortable(Arc<By>),
    /// The [hash] of each row's cell in one column, by the row's number.
    Hashes(Hashed, Arc<Vec<u8>>),
}

/// Names an index.
#[derive(Clone, Copy)]
pub(crate) enum Need<'a> {
    Order(&'a Order),
    Hashes(&'a Hashed),
}

impl Index {
    fn meets(&self, need: Need<'_>) -> bool {
        let is = |by: &By, wanted| matches!(by, By::Order(order) if order == wanted);
        match (self, need) {
            (Index::Order(sorted), Need::Order(wanted)) => is(&sorted.by, wanted),
            (Index::Unsortable(by), Need::Order(wanted)) => is(by, wanted),
            (Index::Hashes(hashed, _), Need::Hashes(wanted)) => hashed == wanted,
            _ => false,
        }
    }

    fn heap_bytes(&self) -> usize {
        match self {
            Index::Order(sorted) => ARC_BYTES + size_of::<Sorted>() + sorted.by.bytes() + sorted.heap_bytes(),
            Index::Unsortable(by) => by.bytes(),
            Index::Hashes(Hashed(_, condition), hashes) => {
                ARC_BYTES
                    + size_of::<Vec<u8>>()
                    + hashes.capacity()
                    + condition.as_deref().map_or(0, Filter::bytes)
            }
        }
    }
}

pub(crate) struct Rows {
    pub base: Arc<Base>,
    /// Each has the time of its last use.
    indexes: Vec<(Index, Instant)>,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.base.slab.len()
    }

    pub fn is_being_read(&self) -> bool {
        Arc::strong_count(&self.base) > 1
    }

    pub fn index(&mut self, need: Need<'_>, now: Instant) -> Option<&Index> {
        let (index, used_at) = self.indexes.iter_mut().find(|(index, _)| index.meets(need))?;
        if !matches!(index, Index::Unsortable(_)) {
            *used_at = now;
        }
        Some(index)
    }

    /// Returns whether another index may be added.
    pub fn make_way(&mut self, now: Instant) -> bool {
        if self.indexes.len() >= MOST_INDEXES {
            self.forget_indexes(now, LEAST_IDLE_TIME);
        }
        self.indexes.len() < MOST_INDEXES
    }

    pub fn add(&mut self, index: Index, now: Instant) {
        self.indexes.push((index, now));
    }

    pub fn forget_indexes(&mut self, now: Instant, idle_for: Duration) {
        self.indexes.retain(|(_, used_at)| now - *used_at <= idle_for);
    }

    /// Puts `new` in the place of any row that has the primary key of `any`. Returns the work that it took.
    pub fn apply(&mut self, any: &Row, new: Option<&Row>) -> usize {
        let Base { slab, by_primary_key } = Arc::make_mut(&mut self.base);
        let place = by_primary_key.by.place(any).expect("every row has a primary key");
        let found = by_primary_key.find(slab, &place);
        let Some(id) = found.or_else(|| new.map(|_| slab.allot())) else { return 1 };
        let (old, mut work) = (found.map(|id| slab.row(id)), 16 + any.encoded().len() / 256);
        let both = [old.as_ref(), new];
        if both.contains(&None) {
            by_primary_key.replace(slab, id, both).expect("primary keys are in a total order");
        }
        for (index, _) in &mut self.indexes {
            match index {
                Index::Order(sorted)
                    if !sorted.by.is_same_in(both) && !planted!("cached-order-goes-stale") =>
                {
                    work += 8 * sorted.by.work();
                    if Arc::make_mut(sorted).replace(slab, id, both).is_none() {
                        *index = Index::Unsortable(sorted.by.clone());
                    }
                }
                Index::Hashes(hashed, hashes) if let Some(hash) = new.map(|new| hashed.of(new)) => {
                    match hashes.get(id as usize) {
                        Some(known) if *known == hash || planted!("cached-hash-goes-stale") => {}
                        Some(_) => Arc::make_mut(hashes)[id as usize] = hash,
                        None => Arc::make_mut(hashes).push(hash),
                    }
                }
                _ => {}
            }
        }
        slab.set(id, new);
        work
    }

    pub fn heap_bytes(&self) -> usize {
        let indexes = self.indexes.iter().map(|(index, _)| index.heap_bytes()).sum::<usize>();
        self.base.bytes() + self.indexes.capacity() * size_of::<(Index, Instant)>() + indexes
    }
}

/// Takes a group's rows in the order of their primary keys.
pub(crate) struct Builder {
    base: Base,
    /// The rows that are not in the base yet.
    waiting: Vec<Row>,
}

impl Builder {
    pub fn new(by_primary_key: Arc<By>) -> Builder {
        Builder {
            base: Base { slab: Slab::default(), by_primary_key: Sorted::new(by_primary_key) },
            waiting: Vec::new(),
        }
    }

    pub fn push(&mut self, row: Row) {
        self.waiting.push(row);
        if self.waiting.len() == LEAF_ROWS {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let Base { slab, by_primary_key } = &mut self.base;
        let ids = self.waiting.chunks(BLOCK_ROWS).flat_map(|rows| slab.push_block(rows));
        let prefix = |row| by_primary_key.by.place(row).expect("every row has a primary key").prefix;
        let entries =
            Vec::from_iter(self.waiting.iter().zip(ids).map(|(row, id)| Entry::new(prefix(row), id)));
        by_primary_key.push_leaf(&entries);
        self.waiting.clear();
    }

    pub fn bytes(&self) -> usize {
        self.base.bytes()
            + self.waiting.iter().filter(|row| !is_wide(row)).map(|row| row.encoded().len()).sum::<usize>()
    }

    pub fn finish(mut self) -> Rows {
        self.flush();
        self.base.slab.shrink();
        Rows { base: Arc::new(self.base), indexes: Vec::new() }
    }
}
