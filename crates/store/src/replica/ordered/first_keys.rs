//! The first key of each group of an ordered read, which decides the order in which the groups are opened.
//!
//! Each group's is [kept for all recent positions](crate::replica::first_key_steps). A reader who is beyond those extends them
//! with the rows that were written in between, so each change is looked at once, however many readers pass it.

use std::ops::Range;

use sv_model::{Position, Row, SortKey, planted};
use sv_ports::Item;

use super::{OrderedRead, Stop};
use crate::history::HistoryQuery;
use crate::replica::coverage::Footprint;
use crate::replica::first_key_steps::FirstKeySteps;
use crate::replica::resident::{Location, stored_bytes};

/// A read looks up this many groups' first keys before it lets another have the lock.
const GROUPS_PER_LOCK: usize = 512;
/// Groups that have changed more often than this are opened instead. One in so many of the read's others adds its share.
const MOST_CHANGES_PER_GROUP: usize = 64;
const SHARING_FRACTION: usize = 16;
/// First keys that have not been read for so many ticks are too far back to extend from the history, and give way to those of
/// a later page.
const IDLE_TICKS: u32 = 60;

/// A group whose steps stop short of the read's position.
struct Short {
    group: usize,
    /// Where they stop, and their start and their key there.
    edge: Position,
    gap: Range<SortKey>,
    /// Whether they have been read lately.
    is_fresh: bool,
    /// The keys of the rows that the group has had between there and the read, if they are in the gap.
    keys: Vec<(Position, SortKey)>,
}

impl OrderedRead<'_> {
    /// Each group's first key from `from` on, or a key before that, with the group's index. A group that has none may
    /// give the end of the order.
    pub(super) fn first_keys(
        &mut self,
        locations: &[Location],
        from: &SortKey,
    ) -> Result<Vec<(SortKey, usize)>, Stop> {
        let (mut firsts, mut unknown) = (Vec::with_capacity(locations.len()), Vec::new());
        let (mut earlier, mut later, now) = (Vec::new(), Vec::new(), self.replica.sorted_keys.now());
        for (chunk, locations) in locations.chunks(GROUPS_PER_LOCK).enumerate() {
            let mut index = self.index.lock();
            for (group, location) in (chunk * GROUPS_PER_LOCK..).zip(locations) {
                if location.bytes == 0 && location.changed_at <= self.at {
                    continue;
                }
                let steps = index.get_mut(&location.space).and_then(|keys| keys.first.as_mut());
                let steps =
                    steps.filter(|it| self.migrated_at <= it.through.min(self.at) && it.start <= *from);
                let key =
                    steps.as_ref().and_then(|it| it.key_at(self.at)).filter(|key| from <= *key).cloned();
                let Some((steps, key)) = steps.zip(key) else {
                    unknown.push(group);
                    continue;
                };
                let is_fresh = now.saturating_sub(std::mem::replace(&mut steps.read_at, now)) < IDLE_TICKS;
                let short = |edge, key| Short {
                    group,
                    edge,
                    gap: steps.start.clone()..key,
                    is_fresh,
                    keys: Vec::new(),
                };
                if self.at < steps.since() {
                    later.push(short(steps.since(), key));
                } else if steps.through < self.at.min(location.changed_at) && !planted!("first-key-stale") {
                    earlier.push(short(steps.through, key));
                } else {
                    steps.through = steps.through.max(self.at);
                    firsts.push((key, group));
                }
            }
        }
        let mut known = Vec::from_iter(earlier.extract_if(.., |short| self.find_in_memory(short)));
        unknown.extend(earlier.extract_if(.., |short| !short.is_fresh).map(|short| short.group));
        for mut shorts in [earlier, later] {
            match self.find_in_history(&mut shorts)? {
                true => known.append(&mut shorts),
                false => unknown.extend(shorts.iter().map(|short| short.group)),
            }
        }
        for short in known {
            match (short.group, self.extend(&locations[short.group], short)) {
                (group, key) if *from <= key => firsts.push((key, group)),
                (group, _) => unknown.push(group),
            }
        }
        // So few groups are nearly all opened for their rows, which shows their first keys too.
        if 2 * locations.len() <= self.range.rows.min(GROUPS_PER_LOCK) {
            firsts.extend(unknown.drain(..).map(|group| (from.clone(), group)));
        }
        for group in unknown {
            let (location, mut gap) = (&locations[group], from.clone()..SortKey::all().end);
            self.visit(group, location, &gap.clone(), 1, |key, _| gap.end = key.clone())?;
            firsts.push((gap.end.clone(), group));
            self.remember(location, gap);
        }
        Ok(firsts)
    }

    fn note(&self, short: &mut Short, position: Position, row: &Row) {
        // If the row has no key, its group is opened, which tells whether that matters.
        let key = self.range.order.key_or_reserved(row).unwrap_or_else(|_| short.gap.start.clone());
        short.keys.extend(short.gap.contains(&key).then_some((position, key)));
    }

    /// Notes the rows that have been written since the steps end, and returns whether memory has them.
    fn find_in_memory(&self, short: &mut Short) -> bool {
        let group = &self.read.groups[short.group];
        let rows =
            self.replica.resident.cached(group, |cached| cached.written_in(short.edge, self.at)).flatten();
        rows.map(|rows| rows.iter().for_each(|(position, row)| self.note(short, *position, row))).is_some()
    }

    /// The same from one pass over the history, for groups whose steps are all on one side of the read. If they are later, a row
    /// that the group had at the read's position either was still there, or is the old row of a change in between. Returns false
    /// if there are too many changes, or if the read has so few groups that it will open most of them anyway.
    fn find_in_history(&mut self, shorts: &mut [Short]) -> Result<bool, Stop> {
        let (replica, catalog, at) = (self.replica, &self.catalog.clone(), self.at);
        if shorts.is_empty() || !replica.config.are_many(self.read.groups.len()) {
            return Ok(false);
        }
        let groups = &Vec::from_iter(shorts.iter().map(|short| self.read.groups[short.group].clone()));
        let (after, through) =
            shorts.iter().fold((at, at), |(low, high), it| (it.edge.min(low), it.edge.max(high)));
        let has_history = || replica.check_history(&Footprint::of(groups), after).is_ok();
        if !has_history() {
            return Ok(false);
        }
        let most = MOST_CHANGES_PER_GROUP * (groups.len() + self.read.groups.len() / SHARING_FRACTION);
        let query = HistoryQuery { catalog, groups, after, through, cursor: None };
        for (count, change) in replica.history.changes(query).enumerate() {
            if count > most {
                return Ok(false);
            }
            let (Item { group, position, old, new, .. }, _) = change?;
            self.count_scanned(stored_bytes(old.as_ref().or(new.as_ref())) as usize)?;
            let short = &mut shorts[group as usize];
            let row = if at < short.edge {
                old.filter(|_| position <= short.edge)
            } else {
                new.filter(|_| short.edge < position)
            };
            row.iter().for_each(|row| self.note(short, position, row));
        }
        Ok(has_history())
    }

    /// Extends a group's steps to the read's position, unless another reader has moved them. Returns the key there.
    fn extend(&self, location: &Location, Short { edge, gap, keys, .. }: Short) -> SortKey {
        let first = keys.iter().map(|(_, key)| key).min().unwrap_or(&gap.end).clone();
        self.update(location, |steps| match steps.as_mut().filter(|it| it.start == gap.start) {
            Some(steps) if self.at < edge && steps.since() == edge => {
                steps.set((self.at, edge.before()), first.clone())
            }
            // Another reader may have raised the key, and the rows that were left out of `keys` could lower that.
            Some(steps)
                if edge < self.at && steps.through == edge && steps.key_at(edge) == Some(&gap.end) =>
            {
                keys.into_iter().for_each(|(position, key)| steps.lower(position, key));
                steps.through = self.at;
            }
            _ => {}
        });
        first
    }

    /// Notes that the group has no key in a range at the read's position. A later page's first key does not take the place of
    /// an earlier page's, since that is read more often.
    pub(super) fn remember(&self, location: &Location, gap: Range<SortKey>) {
        let (span, now) = ((location.changed_at.min(self.at), self.at), self.replica.sorted_keys.now());
        self.update(location, |known| {
            known.take_if(|it| it.through < self.migrated_at);
            if self.at < self.migrated_at {
                return;
            }
            let is_current = |it: &FirstKeySteps| span.0 <= it.through;
            match known {
                Some(steps) if steps.start == gap.start => steps.set(span, gap.end),
                Some(steps)
                    if steps.start < gap.start
                        && is_current(steps)
                        && now.saturating_sub(steps.read_at) < IDLE_TICKS =>
                {
                    if steps.since() <= self.at && steps.key_at(self.at).is_some_and(|key| gap.start <= *key)
                    {
                        steps.set(span, gap.end);
                    }
                    return;
                }
                _ => *known = Some(FirstKeySteps::new(gap.start, span, gap.end)),
            }
            known.iter_mut().for_each(|steps| steps.read_at = now);
        });
    }

    fn update(&self, location: &Location, update: impl FnOnce(&mut Option<FirstKeySteps>)) {
        let mut index = self.index.lock();
        let keys = index.entry(location.space).or_default();
        let before = keys.first_bytes();
        update(&mut keys.first);
        let growth = keys.first_bytes().saturating_sub(before);
        drop(index);
        self.replica.sorted_keys.grow(growth);
    }
}
