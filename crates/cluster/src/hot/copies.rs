//! All of a node's copies of hot groups: following the log, and staying within the bound.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use sv_model::{ArrangementId, Catalog, Epoch, Group, Key, Mark, Row, SourceHistory, Transaction};
use sv_ports::{LogEvent, Page, Read, Want};
use tokio::time::Instant;

use super::Start;
use super::group::{Found, GroupCopy, KEPT, Phase};
use crate::merge::PartialPage;

const TIDY_EVERY: Duration = Duration::from_secs(1);
/// One group may take this fraction of the bound.
const LARGEST_SHARE: usize = 4;

pub(super) struct Copies {
    limit_bytes: usize,
    /// Never less than what the copies take, and exact after tidying.
    bytes: usize,
    log: Option<(Epoch, Mark, Arc<Catalog>)>,
    arrangements: BTreeMap<ArrangementId, HashMap<Key, GroupCopy, FixedState>>,
    loading: usize,
    tidied: Instant,
}

impl Copies {
    pub fn new(limit_bytes: usize) -> Copies {
        let arrangements = BTreeMap::new();
        Copies { limit_bytes, bytes: 0, log: None, arrangements, loading: 0, tidied: Instant::now() }
    }

    fn get(&mut self, group: &Group) -> Option<&mut GroupCopy> {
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
        let start = Start {
            history: SourceHistory { epoch: *epoch, incarnation: catalog.lineage.current() },
            at: mark.position,
        };
        let copy = GroupCopy::new(catalog.tables.get(&arrangement.table)?.clone(), group, start);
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
                let bytes = copy.load(&page, largest);
                wants_more = matches!(copy.phase, Phase::Loading(_));
                self.bytes += bytes;
            }
        }
        self.loading -= usize::from(!wants_more);
        self.tidy();
        wants_more
    }

    pub fn apply(&mut self, event: &LogEvent) {
        let mark = match event {
            LogEvent::Start(checkpoint) => {
                self.arrangements.clear();
                self.log =
                    Some((checkpoint.epoch, Mark::whole(checkpoint.position), checkpoint.catalog.clone()));
                Mark::whole(checkpoint.position)
            }
            LogEvent::Batch(batch) => {
                batch.by_catalog().for_each(|transactions| self.note(transactions));
                batch.to
            }
        };
        if let Some((_, reached, _)) = &mut self.log {
            *reached = mark;
        }
        self.tidy();
    }

    fn note(&mut self, transactions: &[Transaction]) {
        let Some((_, _, catalog)) = &mut self.log else { return };
        if let Some(new) = &transactions[0].catalog {
            // Rather than judge what a migration means for a copy, load it again.
            let catalog_events = |catalog: &'_ Catalog, id: &ArrangementId| {
                let (arrangement, start) = catalog.arrangements.get(id)?;
                Some((catalog.tables.get(&arrangement.table)?.clone(), *start))
            };
            self.arrangements.retain(|id, _| catalog_events(catalog, id) == catalog_events(new, id));
            *catalog = new.clone();
        }
        for (id, copies) in &mut self.arrangements {
            let Some((arrangement, _)) = catalog.arrangements.get(id) else { continue };
            for transaction in transactions {
                for change in transaction.changes.iter().filter(|change| change.table == arrangement.table) {
                    for key in change.keys(&arrangement.by) {
                        if let Some(copy) = copies.get_mut(&*key).filter(|it| it.phase != Phase::TooLarge) {
                            self.bytes += copy.note(transaction, change);
                        }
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
    pub fn read(&mut self, read: &Read) -> (PartialPage, Vec<u32>) {
        let (from, to) = read.want.span();
        let log = self.log.clone().filter(|(epoch, mark, catalog)| {
            *epoch == read.history.epoch && to <= mark.frontier() && read.is_within(&catalog.lineage)
        });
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
                    copy.rows(read, group, near.len() as u32, to, belongs, &mut found);
                }
            }
            near.push(index);
        }
        let page = found.into_page(read, &near);
        (PartialPage { groups: near, page }, far)
    }
}
