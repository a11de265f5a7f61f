//! What one client holds. Both protocols parse their rows with this code and apply them here.

use std::hash::BuildHasher;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use foldhash::quality::FixedState;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::screen::Screen;
use crate::workload::{FIRST_SPARE_PROJECT, LIMIT, Query, TASKS_PER_PROJECT, TASKS_PER_TEAM};

pub const COLUMNS: [&str; 8] =
    ["id", "project_id", "assignee_id", "title", "status", "priority", "version", "updated_at"];

/// The hash of each cell's text.
pub type Row = [u64; COLUMNS.len()];

pub fn hash(text: &str) -> u64 {
    FixedState::default().hash_one(text)
}

/// A checksum of rows that does not depend on their order.
pub fn digest(rows: impl Iterator<Item = Row>) -> u64 {
    rows.fold(0, |sum, row| sum.wrapping_add(FixedState::default().hash_one(row)))
}

/// A row as JSON, whole or in part. Zero sends numbers where Electric's protocol sends their text.
#[derive(Default, Deserialize)]
pub struct Cells<'a> {
    #[serde(borrow)]
    pub id: Option<&'a RawValue>,
    project_id: Option<&'a RawValue>,
    assignee_id: Option<&'a RawValue>,
    title: Option<&'a RawValue>,
    pub status: Option<&'a RawValue>,
    priority: Option<&'a RawValue>,
    version: Option<&'a RawValue>,
    updated_at: Option<&'a RawValue>,
    pub name: Option<&'a RawValue>,
    pub task_id: Option<&'a RawValue>,
    pub label_id: Option<&'a RawValue>,
    /// Zero sends a count as a row.
    #[serde(rename = "_0_value")]
    pub count: Option<i64>,
}

pub fn text(cell: Option<&RawValue>) -> Option<&str> {
    cell.map(|cell| cell.get().trim_matches('"'))
}

/// A version of a task, and when it was committed or could be shown.
#[derive(Clone, Copy)]
pub struct Edit {
    pub task: u32,
    pub version: u32,
    pub at: i64,
}

/// Applies what arrived at a time.
type Parser = fn(&str, i64, &mut Replica) -> Result<()>;

#[derive(Default)]
pub struct Replica {
    pub query: Query,
    unparsed: Vec<(Vec<u8>, i64, Parser)>,
    rows: HashMap<u32, (u32, Row)>,
    pub screen: Screen,
    /// Tasks and their versions that have arrived, but that a client could not show yet.
    pending: Vec<(u32, u32)>,
    pub shown: Vec<Edit>,
    /// Once it has synced: how many storms it has been shown, and since when.
    pub storms: Option<(u32, i64)>,
}

impl Replica {
    pub fn new(query: Query) -> Replica {
        Replica { query, ..Replica::default() }
    }

    /// After the first sync this only notes the time, so that no client's parsing delays another's receipt.
    pub fn receive(&mut self, bytes: Vec<u8>, parser: Parser) -> Result<()> {
        self.unparsed.push((bytes, kestrel::now(), parser));
        if self.storms.is_none() { self.parse().map(drop) } else { Ok(()) }
    }

    pub fn parse(&mut self) -> Result<&Replica> {
        for (bytes, at, parser) in std::mem::take(&mut self.unparsed) {
            parser(str::from_utf8(&bytes)?, at, self)?;
        }
        Ok(self)
    }

    /// Inserts a row, or overwrites the cells that are given.
    pub fn put(&mut self, table: &str, cells: &Cells) -> Result<()> {
        if table != "tasks" {
            return self.screen.put(table, cells);
        }
        let task: u32 = text(cells.id).context("a row without an id")?.parse()?;
        let version: u32 = text(cells.version).context("a row without a version")?.parse()?;
        // An edit is what brings a row into a window.
        let before = version.saturating_sub(self.query.has_window().into());
        let (held, row) = self.rows.entry(task).or_insert((before, Row::default()));
        ensure!(version >= *held, "task {task} went back from version {held} to {version}");
        // Zero may merge the edits of a row. Each is then delivered by the one that covers it.
        self.pending.extend((*held + 1..=version).map(|covered| (task, covered)));
        *held = version;
        let Cells { id, project_id, assignee_id, title, status, priority, version, updated_at, .. } = *cells;
        let given = [id, project_id, assignee_id, title, status, priority, version, updated_at];
        for (cell, given) in row.iter_mut().zip(given) {
            *cell = text(given).map_or(*cell, hash);
        }
        Ok(())
    }

    pub fn delete(&mut self, table: &str, key: &Cells) -> Result<()> {
        if table != "tasks" {
            return self.screen.delete(table, key);
        }
        let task: u32 = text(key.id).context("a row without an id")?.parse()?;
        self.rows.remove(&task).map(drop).with_context(|| format!("task {task} was deleted, but is not held"))
    }

    /// The server has said that the rows are consistent.
    pub fn show(&mut self, at: i64) -> Result<()> {
        // Zero begins with an empty state, before it has run the query. A screen's queries may come one by one.
        let is_screen = self.query == Query::Screen;
        if (self.rows.is_empty() || is_screen && !self.screen.has_counts()) && self.storms.is_none() {
            return Ok(());
        }
        let storms = self.count_storms()?;
        if is_screen {
            self.screen.check_whole(TASKS_PER_TEAM + storms * TASKS_PER_PROJECT)?;
        }
        if self.storms.is_none_or(|(shown, _)| shown != storms) {
            self.storms = Some((storms, at));
        }
        self.shown.extend(self.pending.drain(..).map(|(task, version)| Edit { task, version, at }));
        Ok(())
    }

    /// Fails if the rows are not a whole state.
    fn count_storms(&self) -> Result<u32> {
        let size = self.rows.len() as u32;
        if self.query == Query::All {
            let is_whole = size >= TASKS_PER_TEAM && size.is_multiple_of(TASKS_PER_PROJECT);
            ensure!(is_whole, "{size} rows: part of a project is missing");
            return Ok((size - TASKS_PER_TEAM) / TASKS_PER_PROJECT);
        }
        ensure!(size as usize == LIMIT, "a window has {size} rows");
        let mut storms =
            self.rows.keys().map(|task| (task / TASKS_PER_PROJECT + 1).saturating_sub(FIRST_SPARE_PROJECT));
        let first = storms.next().unwrap_or(0);
        ensure!(storms.all(|other| other == first), "a storm has replaced only part of a window");
        Ok(first)
    }

    pub fn digest(&self) -> u64 {
        digest(self.rows.values().map(|(_, row)| *row).chain(self.screen.rows()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replica_of(rows: &[&str]) -> Result<Replica> {
        let mut replica = Replica::default();
        rows.iter().try_for_each(|row| replica.put("tasks", &serde_json::from_str(row)?))?;
        Ok(replica)
    }

    #[test]
    fn whole_rows_and_changed_cells_agree_only_if_every_cell_does() -> Result<()> {
        let first = r#"{"id":"7","title":"a","version":"0"}"#;
        let merged = replica_of(&[first, r#"{"id":"7","version":"2"}"#])?;
        assert_eq!(merged.pending, [(7, 1), (7, 2)]);
        assert_eq!(merged.digest(), replica_of(&[r#"{"id":7,"title":"a","version":2}"#])?.digest());
        assert_ne!(merged.digest(), replica_of(&[r#"{"id":7,"title":"b","version":2}"#])?.digest());
        Ok(())
    }

    #[test]
    fn an_older_version_or_part_of_a_project_is_refused() -> Result<()> {
        assert!(replica_of(&[r#"{"id":7,"version":2}"#, r#"{"id":7,"version":1}"#]).is_err());
        assert!(replica_of(&[r#"{"id":7,"version":2}"#])?.show(0).is_err());
        Ok(())
    }
}
