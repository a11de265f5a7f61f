//! The first key of each group of an ordered read, which decides the order in which the groups are opened.
//!
//! It is cached for the group's newest rows. For a position in the past, opening every group that has changed since
//! would take seconds if they are tens of thousands. One pass over their history gives keys that are early enough.

use std::ops::Range;

use sv_model::{Position, SortKey, planted};
use sv_ports::Item;

use super::{OrderedRead, Stop};
use crate::history::HistoryQuery;
use crate::replica::resident::{Location, stored_bytes};
use crate::replica::sorted_keys::FirstKey;

/// A read looks up this many groups' first keys before it lets another have the lock.
const GROUPS_PER_LOCK: usize = 512;
/// Groups that have changed more often than this are opened instead. Their sorted runs can follow a reader along a long
/// history, where each pass would read all the rest of it.
const MOST_CHANGES_PER_GROUP: usize = 64;

impl OrderedRead<'_> {
    /// Each group's first key from `from` on, or a key before that, with the group's index. A group that has none may
    /// give the end of the order.
    pub(super) fn first_keys(
        &mut self,
        locations: &[Location],
        from: &SortKey,
    ) -> Result<Vec<(SortKey, usize)>, Stop> {
        let (mut firsts, mut unknown, now) =
            (Vec::with_capacity(locations.len()), Vec::new(), self.replica.sorted_keys.now());
        let (mut later, mut through) = (Vec::new(), self.at);
        for (chunk, locations) in locations.chunks(GROUPS_PER_LOCK).enumerate() {
            let mut index = self.index.lock();
            for (group, location) in (chunk * GROUPS_PER_LOCK..).zip(locations) {
                if location.bytes == 0 && location.changed_at <= self.at {
                    continue;
                }
                let first = index.get_mut(&location.space).and_then(|keys| keys.first.as_mut());
                match first.filter(|it| it.gap.start <= *from && *from <= it.gap.end) {
                    Some(first) if first.changed_at > self.at => {
                        through = through.max(first.changed_at);
                        later.push((first.gap.end.clone(), group));
                    }
                    Some(first) if first.changed_at == location.changed_at || planted!("first-key-stale") => {
                        first.read_at = now;
                        firsts.push((first.gap.end.clone(), group));
                    }
                    first => unknown.push((group, first.map(|it| (it.changed_at, it.gap.end.clone())))),
                }
            }
        }
        if self.replica.config.are_many(later.len()) && self.lower_to_old_rows(&mut later, from, through)? {
            firsts.append(&mut later);
        }
        unknown.extend(later.into_iter().map(|(_, group)| (group, None)));
        for (group, earlier) in unknown {
            let (location, mut gap) = (&locations[group], from.clone()..SortKey::all().end);
            match earlier.and_then(|earlier| self.lower_to_new_rows(group, earlier, from)) {
                Some(key) => gap.end = key,
                None => _ = self.visit(group, location, &gap.clone(), 1, |key, _| gap.end = key.clone())?,
            }
            firsts.push((gap.end.clone(), group));
            self.remember(location, gap);
        }
        Ok(firsts)
    }

    /// Takes a group's first key at an earlier position, and lowers it to that of any row that has been written since.
    /// It is `None` unless memory has those rows.
    fn lower_to_new_rows(
        &self,
        group: usize,
        earlier: (Position, SortKey),
        from: &SortKey,
    ) -> Option<SortKey> {
        let (group, (after, first)) = (&self.read.groups[group], earlier);
        let rows = self.replica.resident.cached(group, |cached| cached.written_in(after, self.at))??;
        rows.iter().try_fold(first, |first, row| {
            let key = self.range.order.key_or_reserved(row).ok()?;
            Some(if *from <= key { first.min(key) } else { first })
        })
    }

    /// Takes groups' first keys at later positions, none after `through`, and lowers each so that no row came before it at
    /// the read's. Such a row either was still there, or is the old row of a change in between. Returns false if there
    /// are too many changes.
    fn lower_to_old_rows(
        &mut self,
        firsts: &mut [(SortKey, usize)],
        from: &SortKey,
        through: Position,
    ) -> Result<bool, Stop> {
        let groups = &Vec::from_iter(firsts.iter().map(|(_, group)| self.read.groups[*group].clone()));
        let (replica, catalog) = (self.replica, &self.catalog.clone());
        let query = HistoryQuery { catalog, groups, after: self.at, through, cursor: None };
        for (count, change) in replica.history.changes(query).enumerate() {
            if count > MOST_CHANGES_PER_GROUP * groups.len() {
                return Ok(false);
            }
            let (Item { group, old, new, .. }, _) = change?;
            self.count_scanned(stored_bytes(old.as_ref().or(new.as_ref())) as usize)?;
            let Some(old) = old else { continue };
            // If the row has no key, its group is opened, which tells whether that matters.
            let key = self.range.order.key_or_reserved(&old).unwrap_or_else(|_| from.clone());
            let (first, _) = &mut firsts[group as usize];
            if *from <= key && key < *first {
                *first = key;
            }
        }
        Ok(true)
    }

    /// A later page's first key does not take the place of an earlier page's, since that is read more often.
    pub(super) fn remember(&self, location: &Location, gap: Range<SortKey>) {
        if location.changed_at > self.at {
            return;
        }
        let first =
            FirstKey { changed_at: location.changed_at, gap, read_at: self.replica.sorted_keys.now() };
        let mut index = self.index.lock();
        let known = &mut index.entry(location.space).or_default().first;
        let growth = first.bytes().saturating_sub(known.as_ref().map_or(0, FirstKey::bytes));
        if known.as_ref().is_none_or(|it| it.changed_at < first.changed_at || first.gap.start <= it.gap.start)
        {
            *known = Some(first);
            drop(index);
            self.replica.sorted_keys.grow(growth);
        }
    }
}
