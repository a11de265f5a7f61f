//! The copies of hot groups: rows at one position, and the changes since.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use sv_log::{
    ArrangementId, Catalog, Change, Epoch, Group, Key, Mark, Position, Row, Table, Transaction, Xid,
};
use sv_ports::{Cursor, Item, LogEvent, Page, Read, Want};
use tokio::time::Instant;

use super::Start;
use crate::merge::Part;

/// Changes older than this are folded into the rows, and an unread copy is dropped after as long.
const KEPT: Duration = Duration::from_secs(60);
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// One group may take this fraction of the bound.
const LARGEST_SHARE: usize = 4;
const ENTRY_OVERHEAD_BYTES: usize = 128;

pub(super) struct Copies {
    limit_bytes: usize,
    /// Never less than what the copies take, and exact after tidying.
    bytes: usize,
    log: Option<(Epoch, Mark, Arc<Catalog>)>,
    arrangements: BTreeMap<ArrangementId, BTreeMap<Key, Copy>>,
    loading: usize,
    tidied: Instant,
}

#[derive(PartialEq)]
enum Phase {
    Loading(Start),
    Ready,
    /// It is remembered for a while, so that it is not loaded again and again.
    TooLarge,
}

struct Copy {
    phase: Phase,
    table: Arc<Table>,
    since: Position,
    /// At `since`, by primary key.
    rows: BTreeMap<Key, Row>,
    changes: VecDeque<Noted>,
    bytes: usize,
    used: Instant,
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

impl Copies {
    pub fn new(limit_bytes: usize) -> Copies {
        let arrangements = BTreeMap::new();
        Copies { limit_bytes, bytes: 0, log: None, arrangements, loading: 0, tidied: Instant::now() }
    }

    fn get(&mut self, group: &Group) -> Option<&mut Copy> {
        self.arrangements.get_mut(&group.arrangement)?.get_mut(&group.key)
    }

    pub fn has_any(&mut self, groups: &[Group]) -> bool {
        groups.iter().any(|group| self.get(group).is_some_and(|copy| copy.phase == Phase::Ready))
    }

    /// Starts to note a group's changes. The caller must then `load` it until that returns false.
    pub fn begin(&mut self, group: &Group, concurrent_loads: usize) -> Option<Start> {
        if self.get(group).is_some() || self.loading >= concurrent_loads {
            return None;
        }
        // Inside a transaction, some of its changes have already gone by.
        let (epoch, mark, catalog) = self.log.as_ref().filter(|(_, mark, _)| mark.is_whole())?;
        let (arrangement, _) = catalog.arrangements.get(&group.arrangement)?;
        let start = Start { epoch: *epoch, at: mark.position };
        let copy = Copy {
            phase: Phase::Loading(start),
            table: catalog.tables.get(&arrangement.table)?.clone(),
            since: start.at,
            rows: BTreeMap::new(),
            changes: VecDeque::new(),
            bytes: size_of::<Copy>() + ENTRY_OVERHEAD_BYTES + group.key.encoded().len(),
            used: Instant::now(),
        };
        self.bytes += copy.bytes;
        self.loading += 1;
        self.arrangements.entry(group.arrangement).or_default().insert(group.key.clone(), copy);
        Some(start)
    }

    /// Takes the next page of a group's rows, or `None` if reading failed. True if it wants another.
    pub fn load(&mut self, group: &Group, start: Start, page: Option<Page>) -> bool {
        let largest = self.limit_bytes / LARGEST_SHARE;
        let mut wants_more = false;
        match (self.get(group).filter(|copy| copy.phase == Phase::Loading(start)), page) {
            (None, _) => {}
            (Some(_), None) => {
                drop(self.arrangements.entry(group.arrangement).or_default().remove(&group.key))
            }
            (Some(copy), Some(page)) => {
                let rows = page.items.iter().filter_map(|item| item.new.as_ref());
                let bytes: usize = rows.clone().map(row_bytes).sum();
                copy.rows.extend(rows.map(|row| (copy.table.primary_key_of(row), row.detached())));
                copy.bytes += bytes;
                if copy.bytes > largest {
                    (copy.phase, copy.rows, copy.changes) =
                        (Phase::TooLarge, BTreeMap::new(), VecDeque::new());
                    copy.bytes = size_of::<Copy>() + ENTRY_OVERHEAD_BYTES;
                } else if page.more.is_some() {
                    wants_more = true;
                } else {
                    copy.phase = Phase::Ready;
                }
                self.bytes += bytes;
            }
        }
        self.loading -= usize::from(!wants_more);
        self.tidy();
        wants_more
    }

    /// Returns the frontier.
    pub fn apply(&mut self, event: &LogEvent) -> Position {
        let mark = match event {
            LogEvent::Start(checkpoint) => {
                self.arrangements.clear();
                self.log =
                    Some((checkpoint.epoch, Mark::whole(checkpoint.position), checkpoint.catalog.clone()));
                Mark::whole(checkpoint.position)
            }
            LogEvent::Batch(batch) => {
                batch.transactions.iter().for_each(|transaction| self.note(transaction));
                batch.to
            }
        };
        if let Some((_, reached, _)) = &mut self.log {
            *reached = mark;
        }
        self.tidy();
        mark.frontier()
    }

    fn note(&mut self, transaction: &Transaction) {
        let Some((_, _, catalog)) = &mut self.log else { return };
        if let Some(new) = &transaction.catalog {
            // Rather than judge what a migration means for a copy, load it again.
            let facts = |catalog: &'_ Catalog, id: &ArrangementId| {
                let (arrangement, start) = catalog.arrangements.get(id)?;
                Some((catalog.tables.get(&arrangement.table)?.clone(), *start))
            };
            self.arrangements.retain(|id, _| facts(catalog, id) == facts(new, id));
            *catalog = new.clone();
        }
        for (id, copies) in &mut self.arrangements {
            let Some((arrangement, _)) = catalog.arrangements.get(id) else { continue };
            for change in transaction.changes.iter().filter(|change| change.table == arrangement.table) {
                let [old, new] =
                    [&change.old, &change.new].map(|row| Some(arrangement.by.key(row.as_ref()?)));
                let left = old.filter(|old| Some(old) != new.as_ref());
                for key in left.iter().chain(&new) {
                    if let Some(copy) = copies.get_mut(key).filter(|copy| copy.phase != Phase::TooLarge) {
                        self.bytes += copy.note(transaction, change);
                    }
                }
            }
        }
    }

    /// Folds old changes, and drops idle copies and then the least recently read until the rest fit.
    fn tidy(&mut self) {
        if self.bytes <= self.limit_bytes && self.tidied.elapsed() < TIDY_EVERY {
            return;
        }
        let (Some((_, mark, catalog)), now) = (&self.log, Instant::now()) else { return };
        let mut by_use = Vec::new();
        for (id, copies) in &mut self.arrangements {
            let Some((arrangement, _)) = catalog.arrangements.get(id) else { continue };
            copies.retain(|_, copy| now - copy.used < KEPT);
            for (key, copy) in copies {
                copy.fold(mark.frontier(), |row| arrangement.by.key(row) == *key);
                by_use.push((copy.used, *id, key.clone(), copy.bytes));
            }
        }
        self.bytes = by_use.iter().map(|(.., bytes)| bytes).sum();
        if self.bytes > self.limit_bytes {
            by_use.sort();
            // Leave some room, or the next change would bring us back here.
            for (_, id, key, bytes) in by_use {
                if self.bytes > self.limit_bytes / 8 * 7 {
                    self.arrangements.entry(id).or_default().remove(&key);
                    self.bytes -= bytes;
                }
            }
        }
        self.arrangements.retain(|_, copies| !copies.is_empty());
        self.tidied = now;
        metrics::gauge!("sharedview_hot_group_bytes").set(self.bytes as f64);
    }

    /// Answers for the groups whose copies cover the read, and lists the others.
    pub fn read(&mut self, read: &Read) -> (Part, Vec<u32>) {
        let (from, to) = read.want.span();
        let log = self.log.clone().filter(|(epoch, mark, _)| *epoch == read.epoch && to <= mark.frontier());
        let (mut near, mut far, mut found) = (Vec::new(), Vec::new(), Found::default());
        for (index, group) in (0..).zip(&read.groups) {
            let arrangement =
                log.as_ref().and_then(|(.., catalog)| catalog.arrangements.get(&group.arrangement));
            let copy = self.get(group).filter(|copy| copy.phase == Phase::Ready && copy.since <= from);
            let (Some((arrangement, _)), Some(copy)) = (arrangement, copy) else {
                far.push(index);
                continue;
            };
            copy.used = Instant::now();
            match read.want {
                Want::Changes { .. } => copy.changes(read, group, near.len() as u32, (from, to), &mut found),
                _ if found.bytes > read.limit_bytes => {}
                _ => {
                    let belongs = |row: &Row| arrangement.by.key(row) == group.key;
                    copy.rows(read, group, near.len() as u32, (from, to), belongs, &mut found);
                }
            }
            near.push(index);
        }
        let page = found.into_page(read, &near);
        (Part { groups: near, page }, far)
    }
}

#[derive(Default)]
struct Found {
    items: Vec<(Item, Key)>,
    bytes: usize,
}

fn item_bytes(item: &Item) -> usize {
    item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum()
}

impl Found {
    fn push(&mut self, item: Item, primary_key: &Key) {
        self.bytes += item_bytes(&item);
        self.items.push((item, primary_key.clone()));
    }

    fn into_page(mut self, read: &Read, groups: &[u32]) -> Page {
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

impl Copy {
    /// Returns the bytes added.
    fn note(&mut self, transaction: &Transaction, change: &Change) -> usize {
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
    fn fold(&mut self, frontier: Position, belongs: impl Fn(&Row) -> bool) {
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

    fn changes(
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

    /// The rows at `to` that nothing after `from` wrote, until the page is full.
    fn rows(
        &self,
        read: &Read,
        group: &Group,
        index: u32,
        (from, to): (Position, Position),
        belongs: impl Fn(&Row) -> bool,
        found: &mut Found,
    ) {
        let start = match &read.after {
            Some(after) if (to, group) < (after.position, &after.group) => return,
            Some(after) if (to, group) == (after.position, &after.group) => {
                Bound::Excluded(&after.primary_key)
            }
            _ => Bound::Unbounded,
        };
        let mut last_words = BTreeMap::new();
        for noted in self.changes.iter().take_while(|noted| noted.position <= to) {
            last_words
                .insert(&noted.primary_key, noted.change.new.as_ref().filter(|_| noted.position <= from));
        }
        let written = last_words.range::<Key, _>((start, Bound::Unbounded));
        let mut written =
            written.filter_map(|(key, row)| Some((*key, row.filter(|row| belongs(row))?))).peekable();
        let kept = self.rows.range::<Key, _>((start, Bound::Unbounded));
        let mut kept = kept.filter(|(key, _)| !last_words.contains_key(key)).peekable();
        while found.bytes <= read.limit_bytes {
            let earlier = written.next_if(|(key, _)| kept.peek().is_none_or(|(other, _)| key < other));
            let Some((key, row)) = earlier.or_else(|| kept.next()) else { return };
            found.push(Item { position: to, group: index, xid: 0, old: None, new: Some(row.clone()) }, key);
        }
    }
}
