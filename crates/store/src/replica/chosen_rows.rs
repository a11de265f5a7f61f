//! Fetches the rows that an ordered read has chosen by their keys.
//!
//! Looking a row up costs about as much as scanning ten. A window's move often wants nearly all the rows of the projects
//! that moved, so a group is scanned if a good part of it is wanted.

use std::collections::BTreeMap;

use sv_model::{Key, Row};

use super::ReplicaError;
use super::resident::{Location, stored_bytes};
use super::space::{RowRange, read_row, row_key};
use crate::disk::Volume;

/// A group is scanned if at least this many of its rows are wanted, and they are at least one in this many.
const FEWEST_ROWS: u64 = 4;
const SPARSEST: u64 = 4;

pub struct ChosenRows<'a> {
    volume: &'a dyn Volume,
    locations: &'a [Location],
    /// How many rows are wanted of each group that has not been looked at.
    wanted: BTreeMap<usize, u64>,
    scanned: BTreeMap<usize, BTreeMap<Key, Option<Row>>>,
    /// What may yet be scanned. The page may be full long before all the rows have been fetched.
    room_bytes: u64,
}

impl<'a> ChosenRows<'a> {
    /// `groups` has the index of each chosen row's group.
    pub fn new(
        volume: &'a dyn Volume,
        locations: &'a [Location],
        groups: impl Iterator<Item = usize>,
        page_bytes: usize,
    ) -> ChosenRows<'a> {
        let mut wanted = BTreeMap::new();
        groups.for_each(|group| *wanted.entry(group).or_default() += 1);
        ChosenRows { volume, locations, wanted, scanned: BTreeMap::new(), room_bytes: 2 * page_bytes as u64 }
    }

    /// The row as it was at some moment since this was made. The caller must undo the later changes.
    pub fn fetch(&mut self, group: usize, primary_key: &Key) -> Result<Option<Row>, ReplicaError> {
        if let Some(row) = self.scanned.get_mut(&group).and_then(|rows| rows.remove(primary_key)) {
            return Ok(row);
        }
        let Location { space, bytes, .. } = self.locations[group];
        let row = read_row(self.volume, &row_key(space, primary_key)?)?;
        let is_dense = |count: u64| {
            count >= FEWEST_ROWS
                && bytes <= self.room_bytes.min(SPARSEST * count * stored_bytes(row.as_ref()))
        };
        if self.wanted.remove(&group).is_some_and(is_dense) {
            self.room_bytes -= bytes;
            let range = RowRange::read(self.volume, space, &Key::default(), bytes as usize, &[])?;
            self.scanned.insert(group, range.rows);
        }
        Ok(row)
    }
}
