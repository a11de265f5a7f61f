//! A family's reverse indexes, from what its views hold to the views.

use std::collections::BTreeMap;

use sv_model::{Key, Slot};
use sv_query::{TimeColumn, TimeRange};

use super::supports::Rest;
use crate::ids::ViewId;
use crate::index::Index;

/// What a row takes in [`Holders::by_time`], for each of its times.
const TIME_BYTES: usize = 128;

pub struct Holders {
    /// From a value to the views that had it at any retained position.
    pub by_value: Index<ViewId>,
    /// The columns that the subquery compares with `now()`.
    columns: Vec<TimeColumn>,
    /// For each time in one of those, how many kinds of row have it behind each value of each view.
    by_time: BTreeMap<(Slot, i128, Option<ViewId>, Key), usize>,
}

impl Holders {
    pub fn new(mut columns: Vec<TimeColumn>) -> Holders {
        columns.sort_by_key(|column| column.slot);
        columns.dedup_by_key(|column| column.slot);
        Holders { by_value: Index::default(), columns, by_time: BTreeMap::new() }
    }

    /// The most memory that the times of one kind of row take.
    pub fn time_bytes(&self) -> usize {
        TIME_BYTES * self.columns.len()
    }

    /// Notes that a view has gained a kind of row, with 1, or has forgotten one, with -1.
    pub fn count(&mut self, id: ViewId, (value, rest): (&Key, &Rest), change: isize) {
        for column in self.columns.iter().filter(|_| change != 0) {
            let Some(time) = rest.as_deref().and_then(|row| column.value(row)) else { continue };
            let key = (column.slot, time, Some(id), value.clone());
            let count = self.by_time.remove(&key).unwrap_or(0).strict_add_signed(change);
            self.by_time.extend((count > 0).then_some((key, count)));
        }
    }

    /// The values behind which some retained row has one of these times, each with its view.
    pub fn between(&self, slot: Slot, times: &TimeRange) -> impl Iterator<Item = (ViewId, &Key)> {
        let later = self.by_time.range((slot, *times.start(), None, Key::default())..).map(|(key, _)| key);
        later
            .take_while(move |key| (key.0, key.1) <= (slot, *times.end()))
            .filter_map(|(.., id, value)| Some(((*id)?, value)))
    }
}
