//! Answering a read whose position has arrived.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use sv_model::{Group, Key, Position, Row};
use sv_ports::{Cursor, Item, Outage, Page, Read, StoreError, Want};

use super::resident::stored_bytes;
use super::space::{self, Space};
use super::undo::Rollback;
use super::{Failure, Replica};
use crate::history::Query;

/// Whatever is asked for, a page must fit in memory.
const MAX_PAGE_BYTES: usize = 16 << 20;

pub enum Answer {
    Page(Page),
    /// These must be filled first.
    Missing(Vec<Group>),
    /// It needs a long roll-back, which the caller did not allow.
    Slow,
}

/// A stretch of a group in primary key order, with `None` for a row that is known to be absent.
#[derive(Default)]
pub struct Stretch {
    pub rows: BTreeMap<Key, Option<Row>>,
    /// Where it stops, if that is short of the group's end.
    pub end: Option<Key>,
    bytes: usize,
}

impl Stretch {
    /// Takes the first word on each key after `after`, in key order, until it has passed `limit`.
    pub fn push(&mut self, key: &[u8], row: Option<&[u8]>, after: &Key, limit: usize) -> ControlFlow<()> {
        let last = self.rows.last_key_value().map_or(after, |(last, _)| last);
        if key <= last.encoded() {
            return ControlFlow::Continue(());
        }
        if self.bytes > limit {
            self.end = Some(last.clone());
            return ControlFlow::Break(());
        }
        self.bytes += row.map_or(key.len(), <[u8]>::len);
        let row = row.map(|row| Row::from_encoded(Bytes::copy_from_slice(row)));
        self.rows.insert(Key::from_encoded(key), row);
        ControlFlow::Continue(())
    }
}

struct PageBuilder {
    page: Page,
    bytes: usize,
    limit: usize,
}

impl PageBuilder {
    fn push(&mut self, item: Item, group: &Group, primary_key: Key) -> ControlFlow<()> {
        self.bytes += (stored_bytes(item.old.as_ref()) + stored_bytes(item.new.as_ref())) as usize;
        let position = item.position;
        self.page.items.push(item);
        if self.bytes <= self.limit {
            return ControlFlow::Continue(());
        }
        self.end(position, group, primary_key)
    }

    fn end(&mut self, position: Position, group: &Group, primary_key: Key) -> ControlFlow<()> {
        self.page.more = Some(Cursor { position, group: group.clone(), primary_key });
        ControlFlow::Break(())
    }
}

/// The history that a read depends on is all that came after this.
fn history_start(read: &Read) -> Position {
    match read.want {
        Want::Rows { at } => at,
        Want::Untouched { at } => at.before(),
        Want::Changes { after, .. } => {
            read.after.as_ref().map_or(after, |at| after.max(at.position.before()))
        }
    }
}

impl Replica {
    /// True if it is certain, without touching the disk, that the answer is empty.
    pub fn is_empty(&self, read: &Read) -> bool {
        let Want::Changes { after, .. } = read.want else { return false };
        let covered = || self.check_history(&read.groups, after).is_ok();
        covered() && self.history.is_quiet(&read.groups, after) && after >= self.history.floor()
    }

    pub fn read(&self, read: &Read, may_be_slow: bool) -> Result<Answer, Failure> {
        let after = history_start(read);
        let catalog = &self.check_history(&read.groups, after)?.catalog;
        let mut page =
            PageBuilder { page: Page::default(), bytes: 0, limit: read.limit_bytes.min(MAX_PAGE_BYTES) };
        match read.want {
            Want::Changes { through, .. } => {
                let query =
                    Query { catalog, groups: &read.groups, after, through, cursor: read.after.as_ref() };
                for change in self.history.changes(query) {
                    let (item, primary_key) = change?;
                    let group = &read.groups[item.group as usize];
                    if page.push(item, group, primary_key).is_break() {
                        break;
                    }
                }
            }
            Want::Rows { at } | Want::Untouched { at } => {
                let first = read.after.as_ref().map_or(0, |cursor| {
                    read.groups.partition_point(|group| (at, group) < (cursor.position, &cursor.group))
                });
                let groups = &read.groups[first..];
                let spaces = match self.spaces_of(groups) {
                    Ok(spaces) => spaces,
                    Err(missing) => return Ok(Answer::Missing(missing)),
                };
                for (index, space) in (first..).zip(&spaces) {
                    let rollback =
                        Rollback { catalog, group: &read.groups[index], at, after, may_spill: may_be_slow };
                    match self.read_group(read, index, *space, &rollback, &mut page)? {
                        None => return Ok(Answer::Slow),
                        Some(ControlFlow::Break(())) => break,
                        Some(ControlFlow::Continue(())) => {}
                    }
                }
                // A group that was released meanwhile may have lost rows to the sweep.
                if self.spaces_of(groups) != Ok(spaces) {
                    return Ok(Answer::Missing(Vec::new()));
                }
                if at.max(read.heard) < *self.migrated_at.lock() {
                    return Err(StoreError::Unavailable(Outage::Stale).into());
                }
            }
        }
        self.check_history(&read.groups, after)?;
        Ok(Answer::Page(page.page))
    }

    /// The space of each group, or else the groups that are not resident.
    fn spaces_of(&self, groups: &[Group]) -> Result<Vec<Space>, Vec<Group>> {
        let resident = self.resident.read();
        let spaces: Vec<_> = groups.iter().filter_map(|group| resident.read(group)).collect();
        if spaces.len() == groups.len() {
            return Ok(spaces);
        }
        Err(groups.iter().filter(|group| resident.get(group).is_none()).cloned().collect())
    }

    /// Adds to the page, and says whether that is full. `None` is [`Answer::Slow`].
    fn read_group(
        &self,
        read: &Read,
        index: usize,
        space: Space,
        rollback: &Rollback<'_>,
        page: &mut PageBuilder,
    ) -> Result<Option<ControlFlow<()>>, Failure> {
        let Rollback { group, at, .. } = *rollback;
        let cursor = read.after.as_ref().filter(|cursor| (cursor.position, &cursor.group) == (at, group));
        let from = cursor.map(|cursor| cursor.primary_key.clone()).unwrap_or_default();
        let limit = page.limit - page.bytes;
        let mut newest = Stretch::default();
        space::scan(&*self.volume, space, &from, &mut |key, row| newest.push(key, Some(row), &from, limit))?;
        let paged = cursor.is_some() || newest.end.is_some();
        let Some(undone) = self.undo(rollback, &from, limit, paged)? else { return Ok(None) };
        let end = newest.end.into_iter().chain(undone.end).min();
        newest.rows.extend(undone.rows);
        for (key, row) in
            newest.rows.into_iter().take_while(|(key, _)| end.as_ref().is_none_or(|end| key <= end))
        {
            let item = Item { position: at, group: index as u32, xid: 0, old: None, new: row };
            if item.new.is_some() && page.push(item, group, key).is_break() {
                return Ok(Some(ControlFlow::Break(())));
            }
        }
        Ok(Some(end.map_or(ControlFlow::Continue(()), |end| page.end(at, group, end))))
    }
}
