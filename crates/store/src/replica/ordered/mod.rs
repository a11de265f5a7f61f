//! Answers a read of some groups' first rows in an order.
//!
//! The rows are chosen by their [sort keys](super::sorted_keys), and only those that are chosen are read from disk.
//! Each group's first key is looked up, and the groups are then opened in that order until the next cannot have a row
//! that is early enough. For a position in the past, the later changes are undone before the limit is applied.

mod first_keys;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Group, Key, OrderedRange, Position, Row, SortKey, Table, planted};
use sv_ports::{Cursor, Item, Outage, Page, Read, StoreError, Want};

use super::cached_rows::Versions;
use super::chosen_rows::ChosenRows;
use super::coverage::Footprint;
use super::read::{MAX_PAGE_BYTES, PageBuilder, QUICK_CHUNKS, ReadOutcome};
use super::resident::{Location, stored_bytes};
use super::rollback::Rollback;
use super::sorted_keys::{GroupKeys, OrderIndex, Runs, SortedRun, entry_bytes};
use super::{Replica, ReplicaError};
use crate::history::HistoryQuery;

/// The keys of a page must fit in memory, however many rows are asked for.
const MAX_ROWS: usize = 1 << 16;
/// A small group's run is copied to an earlier position if so many of its rows have changed since. Windows that catch up
/// together read at the same positions, and each read would otherwise net all the later history again.
const CHANGES_TO_COPY: usize = 4;
/// The copy then takes the place of the run that was read longest ago, if the group has this many.
const MOST_RUNS: usize = 4;
/// A page also ends once its keys take this many chunks, since a key can be as large as its row.
const KEY_CHUNKS: usize = 16;
/// However large the keys are, a page needs one for its row and one that tells whether the answer goes on.
const FEWEST_KEYS: usize = 2;
/// A read that may not be slow waits no longer than this for another reader of the same group, which may be sorting it.
const QUICK_WAIT: Duration = Duration::from_millis(20);
/// The changes between a run and a read are netted in memory up to this many chunks. Beyond that the group is scanned.
const NETTED_CHUNKS: usize = 64;
/// Searching one segment of history for a group costs about as much as sorting so many bytes of its rows.
const SEARCH_BYTES: u64 = 8 << 10;
/// A cached group is sorted afresh this often before it is given a run, which takes more memory than its rows.
const SORTS_WITHOUT_A_RUN: u8 = 3;
/// The page ends among the copies of a row, which each of its groups has, once they come to this size.
const MAX_COPIES_BYTES: u64 = 1 << 20;

/// Why there is no page yet.
enum Stop {
    Outcome(Box<ReadOutcome>),
    Failed(ReplicaError),
}

impl<E: Into<ReplicaError>> From<E> for Stop {
    fn from(error: E) -> Stop {
        Stop::Failed(error.into())
    }
}

/// A row that the read may return: its sort key, the index of its group, and its primary key.
type Choice = (SortKey, usize, Key);
/// For each row that changed in a span, by primary key: its sort keys at both ends, or `None` where it was absent.
type NetChanges = BTreeMap<Key, [Option<SortKey>; 2]>;

pub struct OrderedRead<'a> {
    replica: &'a Replica,
    read: &'a Read,
    at: Position,
    range: &'a OrderedRange,
    index: Arc<OrderIndex>,
    catalog: Arc<Catalog>,
    /// The last position at which the values of one of the order's columns changed without being streamed. Keys from
    /// before it mix migrated rows with unmigrated history, and no later change would put that right. Whoever asked
    /// for such keys discards the answer, on hearing of the migration.
    migrated_at: Position,
    may_be_slow: bool,
    scanned_bytes: usize,
}

impl<'a> OrderedRead<'a> {
    pub fn run(
        replica: &'a Replica,
        read: &'a Read,
        (at, range): (Position, &'a OrderedRange),
        may_be_slow: bool,
    ) -> Result<ReadOutcome, ReplicaError> {
        let footprint = Footprint::of(&read.groups);
        let catalog = replica.check_history(&footprint, at)?.catalog.clone();
        let index = replica.sorted_keys.index(&range.order);
        let migrated_at = read.groups.first().map_or(Position(0), |group| {
            let table = table_of(&catalog, group);
            let columns = range.order.columns.iter().filter_map(|it| table.column(it.slot));
            columns.map(|column| column.schema_version).fold(table.schema_version, Position::max)
        });
        let page = OrderedRead {
            replica,
            read,
            at,
            range,
            index,
            catalog,
            migrated_at,
            may_be_slow,
            scanned_bytes: 0,
        }
        .page();
        replica.check_history(&footprint, at)?;
        replica.check_migrations(read)?;
        match page {
            Ok(page) => Ok(ReadOutcome::Page(page)),
            Err(Stop::Outcome(outcome)) => Ok(*outcome),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    fn page(&mut self) -> Result<Page, Stop> {
        let (groups, resident) = (&self.read.groups, &self.replica.resident);
        let Some(locations) = groups.iter().map(|group| resident.read(group)).collect::<Option<Vec<_>>>()
        else {
            let missing = groups.iter().filter(|group| !resident.contains(group)).cloned();
            return Err(Stop::Outcome(ReadOutcome::Missing(missing.collect()).into()));
        };
        let keys = self.range.keys().map_err(unsortable)?;
        // One row more tells whether the answer goes on.
        let (choices, count) = self.choose(&locations, keys, self.range.rows.clamp(1, MAX_ROWS) + 1)?;
        let (wanted, mut items) = (count - 1, Vec::new());
        let (of, page_bytes) =
            (choices.iter().map(|it| (it.1, &it.2)), self.read.limit_bytes.min(MAX_PAGE_BYTES));
        let mut rows = ChosenRows::new((self.replica, self.at), of, page_bytes);
        let fetch = |(_, group, primary_key): &Choice| {
            let new = rows.fetch((*group, &groups[*group], locations[*group]), primary_key)?;
            let bytes = stored_bytes(new.as_ref());
            items.push(Item { position: self.at, group: *group as u32, xid: 0, old: None, new });
            Ok(bytes)
        };
        self.fill_page(&choices, wanted, fetch)?;
        self.roll_back(&mut items, &choices, &locations, &rows.inexact)?;
        // The rows may have been larger at the position than they are now.
        let mut sizes = items.iter().map(|item| stored_bytes(item.new.as_ref()));
        let count = self.fill_page(&choices[..items.len()], wanted, |_| Ok(sizes.next().unwrap_or(0)))?;
        items.truncate(count);
        let more = choices[..count].last().filter(|_| count < choices.len()).cloned();
        let cursor = |(_, group, primary_key): Choice| Cursor {
            position: self.at,
            group: groups[group].clone(),
            primary_key,
        };
        Ok(Page { items, more: more.map(cursor), ..Page::default() })
    }

    /// Returns how many of the rows fit in the page. `size` is called for each of those in turn.
    fn fill_page(
        &self,
        choices: &[Choice],
        wanted: usize,
        mut size: impl FnMut(&Choice) -> Result<u64, Stop>,
    ) -> Result<usize, Stop> {
        let (mut count, mut bytes) = (0, 0);
        for copies in choices.chunk_by(|a, b| a.0 == b.0) {
            if count >= wanted || bytes as usize > self.read.limit_bytes.min(MAX_PAGE_BYTES) {
                break;
            }
            let before = bytes;
            for copy in copies {
                if bytes - before > MAX_COPIES_BYTES {
                    return Ok(count);
                }
                bytes += size(copy)?;
                count += 1;
            }
        }
        Ok(count)
    }

    /// The first `count` rows, and then any further copies of the last, which other groups may have. The count is
    /// lowered if the keys of so many do not fit, and is returned too.
    fn choose(
        &mut self,
        locations: &[Location],
        mut keys: Range<SortKey>,
        mut count: usize,
    ) -> Result<(Vec<Choice>, usize), Stop> {
        let firsts = match locations {
            [_] => vec![(keys.start.clone(), 0)],
            _ => self.first_keys(locations, &keys.start)?,
        };
        let (mut firsts, mut chosen) = (BinaryHeap::from_iter(firsts.into_iter().map(Reverse)), Vec::new());
        let (room, mut added_bytes) = (self.room_for_keys(), 0);
        while let Some(Reverse((expected, group))) = firsts.pop().filter(|first| first.0.0 < keys.end) {
            let known = chosen.len();
            count = self.visit(group, &locations[group], &keys, count, |key, primary_key| {
                added_bytes += entry_bytes(key, primary_key);
                chosen.push((key.clone(), group, primary_key.clone()))
            })?;
            // Its first row has gone. Every later read would otherwise open the group for nothing.
            let first = chosen.get(known).map_or(&keys.end, |(key, ..)| key);
            if expected < *first && locations.len() > 1 {
                self.remember(&locations[group], keys.start.clone()..first.clone());
            }
            if chosen.len() >= 2 * count || (known + 1..=chosen.len()).contains(&count) || added_bytes > room
            {
                keys.end = keep_first(&mut chosen, &mut count, room).unwrap_or(keys.end);
                added_bytes = 0;
            }
        }
        keep_first(&mut chosen, &mut count, room);
        Ok((chosen, count))
    }

    fn room_for_keys(&self) -> usize {
        KEY_CHUNKS * self.replica.config.chunk_bytes
    }

    /// Visits the first `count` of a group's rows that are among the keys. Returns that count, or the lower one at
    /// which it stopped because their keys did not fit.
    fn visit(
        &mut self,
        group: usize,
        location: &Location,
        keys: &Range<SortKey>,
        mut count: usize,
        mut visit: impl FnMut(&SortKey, &Key),
    ) -> Result<usize, Stop> {
        if self.is_seldom_sorted(location, count)
            && let Some(mut found) = self.cached_keys(group, keys)?
        {
            found.sort_unstable();
            found.iter().take(count).for_each(|(key, primary_key)| visit(key, primary_key));
            return Ok(count);
        }
        let (mut visited, mut visited_bytes, room) = (0, 0, self.room_for_keys());
        let shared = self.index.lock().entry(location.space).or_default().runs.clone();
        let runs = if self.may_be_slow { Some(shared.lock()) } else { shared.try_lock_for(QUICK_WAIT) };
        let mut runs = runs.ok_or(Stop::Outcome(ReadOutcome::Slow.into()))?;
        let (group, bytes, mut from) = (&self.read.groups[group], runs.bytes(), keys.start.clone());
        while count > 0 && from < keys.end {
            let (run, later) = self.run_from(&mut runs, (group, location), (&from, count))?;
            let stretch = from..run.covers.end.clone().min(keys.end.clone());
            let unchanged = run.keys.range(stretch.clone()).filter(|(_, it)| !later.contains_key(*it));
            let earlier =
                later.iter().filter_map(|(primary_key, [old, _])| Some((old.as_ref()?, primary_key)));
            let mut found = Vec::from_iter(unchanged.take(count));
            found.extend(
                earlier.filter(|(key, _)| stretch.contains(key) && !planted!("ordered-read-not-undone")),
            );
            if !later.is_empty() {
                found = BTreeSet::from_iter(found).into_iter().take(count).collect();
            }
            count -= found.len();
            for (key, primary_key) in found {
                visit(key, primary_key);
                visited += 1;
                visited_bytes += entry_bytes(key, primary_key);
                if visited_bytes > room && visited >= FEWEST_KEYS {
                    count = 0;
                    break;
                }
            }
            from = stretch.end;
        }
        let run_bytes = runs.bytes();
        drop(runs);
        if run_bytes > bytes {
            self.index.lock().entry(location.space).and_modify(|keys| keys.run_bytes = run_bytes);
            self.replica.sorted_keys.grow(run_bytes - bytes);
        }
        Ok(visited + count)
    }

    /// Counts a visit to a group, unless it is only for the first key of one among very many.
    fn is_seldom_sorted(&self, location: &Location, count: usize) -> bool {
        let is_counted = count > 1 || !self.replica.config.are_many(self.read.groups.len());
        let (mut index, mut growth) = (self.index.lock(), 0);
        let keys = index.entry(location.space).or_insert_with(|| {
            growth = size_of::<GroupKeys>();
            GroupKeys::default()
        });
        keys.sorts = keys.sorts.saturating_add(is_counted.into());
        let is_seldom = keys.sorts <= SORTS_WITHOUT_A_RUN;
        drop(index);
        self.replica.sorted_keys.grow(growth);
        is_seldom
    }

    /// The group's keys that are in a range, each with its primary key, if its rows are cached.
    fn cached_keys(
        &mut self,
        group: usize,
        keys: &Range<SortKey>,
    ) -> Result<Option<Vec<(SortKey, Key)>>, Stop> {
        let group = &self.read.groups[group];
        let Some(cached) = self.replica.resident.cached(group, Versions::clone) else { return Ok(None) };
        let (mut found, table) = (Vec::new(), table_of(&self.catalog, group).clone());
        metrics::counter!("sharedview_store_sorts_total").increment(1);
        let rows = match cached.reaches(self.at) {
            true => Vec::from_iter(cached.rows_at(self.at)?.into_iter().map(|(_, row)| row)),
            false => match PageBuilder::new(self.replica, &self.scan_of(group), self.may_be_slow).run()? {
                ReadOutcome::Page(Page { items, more: None, .. }) => {
                    items.into_iter().flat_map(|it| it.new).collect()
                }
                _ => return Ok(None),
            },
        };
        for row in rows {
            self.count_scanned(row.encoded().len())?;
            let key = self.range.order.key_or_reserved(&row).map_err(unsortable)?;
            found.extend(keys.contains(&key).then(|| (key, table.primary_key_of(&row))));
        }
        Ok(Some(found))
    }

    /// A run that covers a key. If it is of a later position than the read, the changes in between come with it.
    fn run_from<'r>(
        &mut self,
        Runs(runs): &'r mut Runs,
        (group, location): (&Group, &Location),
        (from, count): (&SortKey, usize),
    ) -> Result<(&'r SortedRun, NetChanges), Stop> {
        runs.retain(|run| run.at >= self.migrated_at);
        let covering = runs.iter().enumerate().filter(|(_, run)| run.covers.contains(from));
        let nearest = covering.min_by_key(|(_, run)| run.at.0.abs_diff(self.at.0)).map(|(place, _)| place);
        let changes = match nearest {
            Some(place) => self.changes_between(runs[place].at, group, location)?,
            None => None,
        };
        let (place, mut changes) = match nearest.zip(changes) {
            Some(found) => found,
            None => {
                let sorted = self.sort(group, from, count)?;
                // A later run stays, for the readers that are not so far behind.
                nearest.filter(|place| runs[*place].at < self.at).map(|place| runs.swap_remove(place));
                runs.push(sorted);
                (runs.len() - 1, NetChanges::new())
            }
        };
        let is_copied = runs[place].at > self.at
            && changes.len() >= CHANGES_TO_COPY
            && location.bytes as usize <= self.replica.config.chunk_bytes;
        runs[place..].rotate_left(1);
        if is_copied {
            runs.extend_from_within(runs.len() - 1..);
            runs.drain(..runs.len().saturating_sub(MOST_RUNS));
            changes.values_mut().for_each(|ends| ends.reverse());
        }
        let run = runs.last_mut().expect("it was just put there");
        if run.at < self.at || is_copied {
            changes.values().flat_map(|[old, _]| old).for_each(|old| run.remove(old));
            for (primary_key, [_, new]) in std::mem::take(&mut changes) {
                new.into_iter().for_each(|new| run.insert(new, primary_key.clone()));
            }
            run.at = self.at;
        }
        run.read_at = self.replica.sorted_keys.now();
        Ok((run, changes))
    }

    /// The group's changes between a run's position and the read's. It is `None` if they are gone or too many, or if
    /// sorting the rows that memory has is quicker than finding them.
    fn changes_between(
        &mut self,
        run_at: Position,
        group: &Group,
        location: &Location,
    ) -> Result<Option<NetChanges>, Stop> {
        let (after, through, mut net) = (run_at.min(self.at), run_at.max(self.at), NetChanges::new());
        // Another reader may have taken the run past a change that came after this one looked the group up.
        let now = if run_at > self.at { self.replica.resident.get(group) } else { Some(*location) };
        if after == through || now.is_some_and(|now| now.space == location.space && now.changed_at <= after) {
            return Ok(Some(net));
        }
        let (replica, catalog, groups) = (self.replica, self.catalog.clone(), std::slice::from_ref(group));
        let has_history = || replica.check_history(&Footprint::of(groups), after).is_ok();
        let is_far =
            replica.history.sealed_between(after, through) as u64 > 1 + location.bytes / SEARCH_BYTES;
        if is_far && replica.resident.cached(group, |cached| cached.reaches(self.at)) == Some(true)
            || !has_history()
        {
            return Ok(None);
        }
        // To go forwards, it is never worth reading more history than the group has rows.
        let mut allowance = NETTED_CHUNKS * replica.config.chunk_bytes;
        if run_at < self.at {
            allowance = allowance.min(location.bytes as usize + replica.config.chunk_bytes);
        }
        let by = &catalog.arrangements[&group.arrangement].0.by;
        for change in
            replica.history.changes(HistoryQuery { catalog: &catalog, groups, after, through, cursor: None })
        {
            let (Item { old, new, .. }, primary_key) = change?;
            let bytes = size_of::<(Key, [Option<SortKey>; 2])>() + stored_bytes(new.as_ref()) as usize;
            self.count_scanned(bytes)?;
            let key = |row: Option<Row>| {
                row.filter(|row| by.has_key(row, &group.key))
                    .map(|row| self.range.order.key_or_reserved(&row))
                    .transpose()
            };
            // A later row may have an enum's label that this order does not know.
            let (Ok(old), Ok(new), Some(left)) = (key(old), key(new), allowance.checked_sub(bytes)) else {
                return Ok(None);
            };
            net.entry(primary_key).or_insert([old, None])[1] = new;
            allowance = left;
        }
        Ok(has_history().then_some(net))
    }

    /// Scans the group as it was at the read's position, and keeps as many keys from `from` on as a run may have.
    /// It keeps the `count` that the read needs even if the cache is short of memory, or the read would scan it again.
    fn sort(&mut self, group: &Group, from: &SortKey, count: usize) -> Result<SortedRun, Stop> {
        let (replica, mut run) = (self.replica, SortedRun::new(self.at));
        let (table, mut sorting) = (table_of(&self.catalog, group).clone(), replica.sorted_keys.begin_sort());
        let mut scan = self.scan_of(group);
        metrics::counter!("sharedview_store_sorts_total").increment(1);
        loop {
            let page = match PageBuilder::new(replica, &scan, self.may_be_slow).run()? {
                ReadOutcome::Page(page) => page,
                other => return Err(Stop::Outcome(other.into())),
            };
            for row in page.items.iter().flat_map(|item| &item.new) {
                self.count_scanned(row.encoded().len())?;
                run.insert(
                    self.range.order.key_or_reserved(row).map_err(unsortable)?,
                    table.primary_key_of(row),
                );
            }
            run.shrink_to(sorting.limit(&run), from, (count, self.room_for_keys()));
            scan.after = page.more;
            if scan.after.is_none() {
                return Ok(run);
            }
        }
    }

    fn scan_of(&self, group: &Group) -> Read {
        Read {
            groups: vec![group.clone()],
            want: Want::Rows { at: self.at },
            after: None,
            limit_bytes: self.replica.config.chunk_bytes,
            tab: None,
            filter: None,
            columns: None,
            ..*self.read
        }
    }

    fn count_scanned(&mut self, bytes: usize) -> Result<(), Stop> {
        self.scanned_bytes += bytes;
        let is_slow = self.scanned_bytes > QUICK_CHUNKS * self.replica.config.chunk_bytes;
        if is_slow && !self.may_be_slow { Err(Stop::Outcome(ReadOutcome::Slow.into())) } else { Ok(()) }
    }

    /// The items of some groups may be of later positions. Replaces those that have changed since the read's.
    fn roll_back(
        &mut self,
        items: &mut [Item],
        choices: &[Choice],
        locations: &[Location],
        inexact: &BTreeSet<usize>,
    ) -> Result<(), Stop> {
        let mut by_group = BTreeMap::<usize, BTreeMap<&Key, &mut Item>>::new();
        for (item, (_, group, primary_key)) in items.iter_mut().zip(choices) {
            by_group.entry(*group).or_default().insert(primary_key, item);
        }
        let (replica, catalog) = (self.replica, self.catalog.clone());
        // The copies of a row share their bytes.
        let mut earlier = BTreeMap::new();
        for (index, mut items) in by_group.into_iter().filter(|(index, _)| inexact.contains(index)) {
            let groups = &self.read.groups[index..=index];
            // If the group was released meanwhile, the sweep may have deleted some of its rows.
            let now = replica.resident.get(&groups[0]).filter(|now| now.space == locations[index].space);
            let now = now.ok_or_else(|| Stop::Outcome(ReadOutcome::Missing(groups.to_vec()).into()))?;
            if now.changed_at <= self.at {
                continue;
            }
            let rollback = Rollback {
                replica,
                catalog: &catalog,
                group: &groups[0],
                at: self.at,
                may_be_slow: self.may_be_slow,
            };
            let (rows, searched_bytes) = rollback.earlier_rows_of(items.keys().copied().collect())?;
            self.count_scanned(searched_bytes)?;
            for (primary_key, row) in rows.ok_or(Stop::Outcome(ReadOutcome::Slow.into()))? {
                if let Some(item) = items.remove(&primary_key) {
                    item.new = earlier.entry(primary_key).or_insert(row).clone();
                }
            }
        }
        // Only a migration, or history that has just been removed, can leave a key without its row.
        if items.iter().all(|item| item.new.is_some()) {
            Ok(())
        } else {
            Err(StoreError::from(Outage::Stale).into())
        }
    }
}

/// Sorts the rows, and keeps the first `count` with the copies of the last. If there were as many, returns a key that
/// comes after these and before any that can no longer be among them. It lowers the count if their keys exceed `room`.
fn keep_first(chosen: &mut Vec<Choice>, count: &mut usize, room: usize) -> Option<SortKey> {
    *chosen = BTreeSet::from_iter(chosen.drain(..)).into_iter().collect();
    let mut bytes = 0;
    let (last, kept) = chosen.chunk_by(|a, b| a.0 == b.0).zip(1..).find(|(copies, kept)| {
        bytes += copies.iter().map(|(key, _, primary_key)| entry_bytes(key, primary_key)).sum::<usize>();
        kept == count || bytes > room && *kept >= FEWEST_KEYS
    })?;
    let end = last[0].0.clone().just_after();
    *count = kept;
    chosen.retain(|(key, ..)| *key < end);
    Some(end)
}

fn table_of<'a>(catalog: &'a Catalog, group: &Group) -> &'a Arc<Table> {
    &catalog.tables[&catalog.arrangements[&group.arrangement].0.table]
}

fn unsortable(error: sv_model::EvalError) -> StoreError {
    StoreError::Invalid(format!("a row cannot be ordered: {error}"))
}
