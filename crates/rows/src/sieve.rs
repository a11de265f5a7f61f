//! Applies a read's filter, with as few looks at rows as it can.

use std::sync::Arc;

use smallvec::SmallVec;
use sv_expr::Filter;
use sv_model::{Key, Row, Slot, Table, TableId};

use crate::rows::{Hashed, hash};
use crate::sorted::Place;

/// Once a read's filter has taken this many steps, it rejects no more rows. Its reader shares the time among users.
const MOST_STEPS: usize = 4 << 20;
/// So many of a filter's steps take as long as one unit of work.
pub(crate) const STEPS_PER_UNIT: usize = 16;
pub(crate) const MOST_LISTS: usize = 3;
const MOST_KEYS: usize = 16_384;
/// One search takes about as long as passing over this many rows by their hashes.
const ROWS_PER_SEARCH: usize = 64;
/// With more keys than this, their hashes pass most rows, and one search takes as long as testing a few.
const FEW_KEYS: usize = 128;
const TESTS_PER_SEARCH: usize = 4;

type Lists = SmallVec<[(Hashed, Box<[bool; 256]>); MOST_LISTS]>;

#[derive(Default)]
pub(crate) struct Sieve<'a> {
    filter: Option<&'a Filter>,
    /// Some columns, each with the hashes that a row can have there and pass.
    pub lists: Lists,
    /// The only primary keys that a row of this table can have and pass.
    keys: Option<(TableId, Vec<Place>)>,
}

impl<'a> Sieve<'a> {
    pub fn new(filter: &'a Filter, table: &Table) -> Sieve<'a> {
        let lists = match filter.lists_behind() {
            Some((condition, lists)) => hashes_of(lists, Some(Arc::new(condition))),
            None => hashes_of(filter.lists(), None),
        };
        let keys = primary_keys(filter, table).map(|keys| (table.id, keys));
        Sieve { filter: Some(filter), lists, keys }
    }

    /// The primary keys to look for, if that is the quicker way to read a group of so many rows.
    pub fn keys(&self, table: TableId, rows: usize) -> Option<&[Place]> {
        let (_, keys) = self.keys.as_ref().filter(|(id, _)| *id == table)?;
        let rows_per_search = if keys.len() <= FEW_KEYS { ROWS_PER_SEARCH } else { TESTS_PER_SEARCH };
        (keys.len() <= 1 + rows / rows_per_search).then_some(keys)
    }

    pub fn is_empty(&self) -> bool {
        self.filter.is_none()
    }

    /// It is false only if the filter rejects a [narrow row](crate::slab::Slab::narrow_row), which is not copied to find that out.
    #[inline]
    pub fn may_pass(&self, row: &[u8], steps: &mut usize) -> bool {
        row.is_empty() || self.filter.is_none_or(|filter| filter.verdict(row, steps) != Some(false))
    }

    /// `steps` is what the filter has taken in this read.
    #[inline]
    pub fn passes(&self, row: &Row, steps: &mut usize) -> bool {
        let (filter, steps) = (self.filter.filter(|_| *steps < MOST_STEPS), std::cell::Cell::from_mut(steps));
        filter.is_none_or(|filter| !filter.rejects(row, &|more| steps.update(|steps| steps + more)))
    }
}

fn hashes_of<'a>(
    lists: impl Iterator<Item = (Slot, impl Iterator<Item = &'a [u8]>)>,
    condition: Option<Arc<Filter>>,
) -> Lists {
    let lists = lists.take(MOST_LISTS).map(|(slot, texts)| {
        let mut hashes = Box::new([false; 256]);
        texts.for_each(|text| hashes[usize::from(hash(Some(text)))] = true);
        (Hashed(slot, condition.clone()), hashes)
    });
    lists.collect()
}

/// It is `None` unless the filter lists the values of every column of the key, and they make few keys.
fn primary_keys(filter: &Filter, table: &Table) -> Option<Vec<Place>> {
    let mut keys = vec![Key::default()];
    for slot in &table.primary_key {
        let (_, texts) = filter.lists().find(|(listed, _)| listed == slot)?;
        let longer =
            texts.flat_map(|text| keys.iter().map(move |key| Key::new(key.cells().chain([Some(text)]))));
        keys = Some(Vec::from_iter(longer.take(MOST_KEYS + 1))).filter(|keys| keys.len() <= MOST_KEYS)?;
    }
    Some(keys.into_iter().map(Place::of_primary_key).collect())
}
