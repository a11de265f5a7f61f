//! The copy of one hot group, and the pages that are made from it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Change, Group, Key, Position, Row, Table, Transaction, Xid};
use sv_ports::{Cursor, Item, Page, Read};
use tokio::time::Instant;

use super::Start;

/// Changes older than this are folded into the rows, and an unread copy is dropped after as long.
pub const KEPT: Duration = Duration::from_secs(60);
const ENTRY_OVERHEAD_BYTES: usize = 128;

#[derive(PartialEq)]
pub enum Phase {
    Loading(Start),
    Ready,
    /// It is remembered for a while, so that it is not loaded again and again.
    TooLarge,
}

/// Its rows at one position, and the changes since.
pub struct GroupCopy {
    pub phase: Phase,
    table: Arc<Table>,
    pub since: Position,
    /// At `since`, by primary key.
    rows: BTreeMap<Key, Row>,
    changes: VecDeque<Noted>,
    pub bytes: usize,
    pub used: Instant,
}

struct Noted {
    position: Position,
    primary_key: Key,
    xid: Xid,
    change: Change,
    at: Instant,
}

fn row_bytes(row: &Row) -> usize {
    ENTRY_OVERHEAD_BYTES + row.encoded().len()
}

/// The items that several copies have for one read, in no order yet.
#[derive(Default)]
pub struct Found {
    items: Vec<(Item, Key)>,
    pub bytes: usize,
}

fn item_bytes(item: &Item) -> usize {
    item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum()
}

impl Found {
    fn push(&mut self, item: Item, primary_key: &Key) {
        self.bytes += item_bytes(&item);
        self.items.push((item, primary_key.clone()));
    }

    pub fn into_page(mut self, read: &Read, groups: &[u32]) -> Page {
        self.items.sort_by(|(a, a_key), (b, b_key)| {
            (a.position, a.group, a_key).cmp(&(b.position, b.group, b_key))
        });
        let (mut page, mut bytes) = (Page::default(), 0);
        for (item, primary_key) in self.items {
            bytes += item_bytes(&item);
            let (position, group) = (item.position, &read.groups[groups[item.group as usize] as usize]);
            page.items.push(item);
            if bytes > read.limit_bytes {
                page.more = Some(Cursor { position, group: group.clone(), primary_key });
                break;
            }
        }
        page
    }
}

impl GroupCopy {
    pub fn new(table: Arc<Table>, group: &Group, start: Start) -> GroupCopy {
        GroupCopy {
            phase: Phase::Loading(start),
            table,
            since: start.at,
            rows: BTreeMap::new(),
            changes: VecDeque::new(),
            bytes: size_of::<GroupCopy>() + ENTRY_OVERHEAD_BYTES + group.key.encoded().len(),
            used: Instant::now(),
        }
    }

    /// Takes the next page of its rows, and returns the bytes that the page had.
    pub fn load(&mut self, page: &Page, largest_bytes: usize) -> usize {
        let rows = page.items.iter().filter_map(|item| item.new.as_ref());
        let bytes: usize = rows.clone().map(row_bytes).sum();
        self.rows.extend(rows.map(|row| (self.table.primary_key_of(row), row.detached())));
        self.bytes += bytes;
        if self.bytes > largest_bytes {
            (self.phase, self.rows, self.changes) = (Phase::TooLarge, BTreeMap::new(), VecDeque::new());
            self.bytes = size_of::<GroupCopy>() + ENTRY_OVERHEAD_BYTES;
        } else if page.more.is_none() {
            self.phase = Phase::Ready;
        }
        bytes
    }

    /// Returns the bytes added.
    pub fn note(&mut self, transaction: &Transaction, change: &Change) -> usize {
        let Some(row) = change.rows().next() else { return 0 };
        let (old, new) = (change.old.as_ref().map(Row::detached), change.new.as_ref().map(Row::detached));
        self.changes.push_back(Noted {
            position: transaction.position,
            primary_key: self.table.primary_key_of(row),
            xid: transaction.xid,
            change: Change { table: change.table, old, new },
            at: Instant::now(),
        });
        let bytes = change.rows().map(row_bytes).sum();
        self.bytes += bytes;
        bytes
    }

    /// Moves `since` forward over the old changes, by whole transactions.
    pub fn fold(&mut self, frontier: Position, belongs: impl Fn(&Row) -> bool) {
        while self.phase == Phase::Ready
            && let Some(noted) = self.changes.pop_front_if(|noted| {
                noted.position == self.since || noted.position <= frontier && noted.at.elapsed() > KEPT
            })
        {
            self.since = noted.position;
            self.bytes -= noted.change.rows().map(row_bytes).sum::<usize>();
            self.bytes -= self.rows.remove(&noted.primary_key).as_ref().map_or(0, row_bytes);
            if let Some(row) = noted.change.new.filter(&belongs) {
                self.bytes += row_bytes(&row);
                self.rows.insert(noted.primary_key, row);
            }
        }
    }

    pub fn changes(
        &self,
        read: &Read,
        group: &Group,
        index: u32,
        (from, to): (Position, Position),
        found: &mut Found,
    ) {
        let first = self.changes.partition_point(|noted| noted.position <= from);
        for noted in self.changes.range(first..).take_while(|noted| noted.position <= to) {
            let place = (noted.position, group, &noted.primary_key);
            if read
                .after
                .as_ref()
                .is_none_or(|after| place > (after.position, &after.group, &after.primary_key))
            {
                let Change { old, new, .. } = noted.change.clone();
                let item = Item { position: noted.position, group: index, xid: noted.xid, old, new };
                found.push(item, &noted.primary_key);
            }
        }
    }

    /// Adds the rows at a position, until the page is full.
    pub fn rows(
        &self,
        read: &Read,
        group: &Group,
        index: u32,
        at: Position,
        belongs: impl Fn(&Row) -> bool,
        found: &mut Found,
    ) {
        let start = match &read.after {
            Some(after) if (at, group) < (after.position, &after.group) => return,
            Some(after) if (at, group) == (after.position, &after.group) => {
                Bound::Excluded(&after.primary_key)
            }
            _ => Bound::Unbounded,
        };
        let mut last_words = BTreeMap::new();
        for noted in self.changes.iter().take_while(|noted| noted.position <= at) {
            last_words.insert(&noted.primary_key, noted.change.new.as_ref());
        }
        let written = last_words.range::<Key, _>((start, Bound::Unbounded));
        let mut written =
            written.filter_map(|(key, row)| Some((*key, row.filter(|row| belongs(row))?))).peekable();
        let kept = self.rows.range::<Key, _>((start, Bound::Unbounded));
        let mut kept = kept.filter(|(key, _)| !last_words.contains_key(key)).peekable();
        while found.bytes <= read.limit_bytes {
            let earlier = written.next_if(|(key, _)| kept.peek().is_none_or(|(other, _)| key < other));
            let Some((key, row)) = earlier.or_else(|| kept.next()) else { return };
            found.push(Item { position: at, group: index, xid: 0, old: None, new: Some(row.clone()) }, key);
        }
    }
}
