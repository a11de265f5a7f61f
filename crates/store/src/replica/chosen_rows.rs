//! Fetches the rows that an ordered read has chosen by their keys.
//!
//! Looking a row up costs about as much as scanning ten. A window's move often wants nearly all the rows of the projects
//! that moved, so a group is scanned if a good part of it is wanted.

use std::collections::{BTreeMap, BTreeSet};

use sv_model::{Group, Key, Position, Row};

use super::cached_rows::Versions;
use super::resident::{Location, stored_bytes};
use super::space::{RowRange, read_row, row_key};
use super::{Replica, ReplicaError};

/// A group is scanned if at least this many of its rows are wanted, and they are at least one in this many.
const FEWEST_ROWS: u64 = 4;
const SPARSEST: u64 = 4;

pub struct ChosenRows<'a> {
    replica: &'a Replica,
    at: Position,
    /// The primary keys that are wanted of each group that has not been looked at.
    wanted: BTreeMap<usize, Vec<&'a Key>>,
    scanned: BTreeMap<usize, BTreeMap<Key, Option<Row>>>,
    /// What may yet be scanned. The page may be full long before all the rows have been fetched.
    room_bytes: u64,
    /// The groups whose rows may be from after the position. The caller must undo their later changes.
    pub inexact: BTreeSet<usize>,
}

impl<'a> ChosenRows<'a> {
    /// `chosen` has the index of each row's group, and its primary key.
    pub fn new(
        (replica, at): (&'a Replica, Position),
        chosen: impl Iterator<Item = (usize, &'a Key)>,
        page_bytes: usize,
    ) -> ChosenRows<'a> {
        let (mut wanted, scanned, inexact) = <(BTreeMap<_, Vec<_>>, _, _)>::default();
        chosen.for_each(|(group, key)| wanted.entry(group).or_default().push(key));
        ChosenRows { replica, at, wanted, scanned, room_bytes: 2 * page_bytes as u64, inexact }
    }

    pub fn fetch(
        &mut self,
        (index, group, Location { space, bytes, .. }): (usize, &Group, Location),
        primary_key: &Key,
    ) -> Result<Option<Row>, ReplicaError> {
        let (wanted, volume) = (self.wanted.remove(&index).unwrap_or_default(), &*self.replica.volume);
        if !wanted.is_empty()
            && let Some(cached) = self.replica.resident.cached(group, Versions::clone)
        {
            self.inexact.extend((!cached.reaches(self.at)).then_some(index));
            self.scanned.insert(index, cached.rows_of(self.at, &wanted)?);
        }
        if let Some(row) = self.scanned.get_mut(&index).and_then(|rows| rows.remove(primary_key)) {
            return Ok(row);
        }
        self.inexact.insert(index);
        let (row, count) = (read_row(volume, &row_key(space, primary_key)?)?, wanted.len() as u64);
        if count >= FEWEST_ROWS && bytes <= self.room_bytes.min(SPARSEST * count * stored_bytes(row.as_ref()))
        {
            self.room_bytes -= bytes;
            let range = RowRange::read(volume, space, &Key::default(), bytes as usize, &[])?;
            self.scanned.insert(index, range.rows);
        }
        Ok(row)
    }
}
