//! The groups that are known to have no rows, which the engine need not read.
//!
//! A team may have 50,000 projects of which ten have tasks. The first reader finds out which, and the log keeps
//! that knowledge current for everybody else: any change to a group removes it from here. This is only a cache.
//! Forgetting a group costs a read, and changes no answer.

use sv_model::{Arrangement, ArrangementId, Catalog, Group, Key, KeyedBatch, Position, planted};

use crate::caches::Directories;
use crate::ids::Map;
use crate::key_map::KeyMap;
use crate::reads::PageSummary;

const ENTRY_BYTES: usize = 72;

struct Unchanged {
    /// No transaction after this position has changed the group.
    since: Position,
    /// It is false while a read is finding out.
    is_empty: bool,
}

pub struct EmptyGroups {
    pub directories: Directories,
    arrangements: Map<ArrangementId, (Arrangement, KeyMap<Unchanged>)>,
    bytes: usize,
}

fn entry_bytes(key: &[u8]) -> usize {
    ENTRY_BYTES + key.len()
}

impl EmptyGroups {
    pub fn new(directories: Directories) -> EmptyGroups {
        EmptyGroups { directories, arrangements: Map::default(), bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.directories.bytes()
    }

    /// Whether the group is known to be empty at this position and at every later one.
    pub fn is_empty_from(&self, group: &Group, position: Position) -> bool {
        let known =
            self.arrangements.get(&group.arrangement).and_then(|(_, keys)| keys.get(group.key.encoded()));
        known.is_some_and(|known| {
            known.is_empty && (known.since <= position || planted!("empty-group-backdated"))
        }) || self.directories.is_empty_from(group, position)
    }

    /// Starts to watch groups that are about to be read, so that a change during the read is not missed.
    pub fn watch(&mut self, catalog: &Catalog, groups: &[Group], since: Position) {
        for groups in groups.chunk_by(|a, b| a.arrangement == b.arrangement) {
            let id = groups[0].arrangement;
            let Some((arrangement, _)) = catalog.arrangements.get(&id) else { continue };
            let (_, keys) =
                self.arrangements.entry(id).or_insert_with(|| (arrangement.clone(), KeyMap::default()));
            for group in groups {
                keys.entry(group.key.clone()).or_insert_with(|| {
                    self.bytes += entry_bytes(group.key.encoded());
                    Unchanged { since, is_empty: false }
                });
            }
        }
    }

    /// Learns from a page of the groups' rows at a position. `resumed_in` is the group in which the page began,
    /// whose earlier rows it does not show.
    pub fn learn(&mut self, groups: &[Group], at: Position, resumed_in: Option<&Group>, page: &PageSummary) {
        for (group, rows) in groups.iter().zip(&page.items) {
            let is_whole = resumed_in.is_none_or(|first| first < group)
                && page.more.as_ref().is_none_or(|last| *group < last.group);
            let Some((_, keys)) = self.arrangements.get_mut(&group.arrangement) else { continue };
            if *rows > 0 {
                self.bytes -= forget(keys, group.key.encoded());
            } else if let Some(known) = keys.get_mut(&group.key).filter(|known| is_whole && known.since <= at)
            {
                known.is_empty = true;
            }
        }
    }

    /// Learns from the first page of the groups' changes in `(after, through]`. If it shows none up to where a group has
    /// been watched from, then what is known of the group holds from `after` on. So a client that is behind gains from it too.
    ///
    /// The page would not show a truncation, or a rewrite of the key's columns. But every plan that reads the group
    /// [begins](sv_query::Plan::since) at the last of those or later, and no client is caught up from before that.
    pub fn learn_unchanged(
        &mut self,
        groups: &[Group],
        (after, through): (Position, Position),
        page: &PageSummary,
    ) {
        let complete = page.more.as_ref().map_or(through, |last| last.position.before());
        for (group, _) in groups.iter().zip(&page.items).filter(|(_, changes)| **changes == 0) {
            let Some((_, keys)) = self.arrangements.get_mut(&group.arrangement) else { continue };
            if let Some(known) = keys.get_mut(&group.key).filter(|known| known.since <= complete) {
                known.since = known.since.min(after);
            }
        }
    }

    pub fn apply(&mut self, batch: &KeyedBatch) {
        self.directories.apply(batch);
        for (Arrangement { table, by }, keys) in
            self.arrangements.values_mut().filter(|(_, keys)| !keys.is_empty())
        {
            batch.each_key(*table, by, |key| {
                if !planted!("filled-group-thought-empty") || batch.change(key.of).1.old.is_some() {
                    self.bytes -= forget(keys, key.encoded);
                }
            });
        }
    }

    /// A migration can put rows into a group without any change in the log.
    pub fn migrate(&mut self, before: &Catalog, after: &Catalog) {
        self.directories.migrate(before, after);
        self.arrangements.retain(|id, (Arrangement { table, .. }, keys)| {
            let is_kept = after.arrangements.contains_key(id)
                && before.tables.get(table) == after.tables.get(table)
                && before.lineage.current() == after.lineage.current();
            if !is_kept {
                self.bytes -= keys.iter().map(|(key, _)| entry_bytes(key.encoded())).sum::<usize>();
            }
            is_kept
        });
    }

    /// Forgets every third group until the rest fit.
    pub fn shrink_to(&mut self, limit: usize) {
        let mut seen = 0;
        while self.bytes > limit {
            let mut keep = |key: &Key, _: &Unchanged| {
                seen += 1;
                if seen % 3 == 0 {
                    self.bytes -= entry_bytes(key.encoded());
                }
                seen % 3 != 0
            };
            self.arrangements.values_mut().for_each(|(_, keys)| keys.retain(&mut keep));
        }
    }
}

/// Returns the bytes that this frees.
fn forget(keys: &mut KeyMap<Unchanged>, key: &[u8]) -> usize {
    keys.remove(key).map_or(0, |_| entry_bytes(key))
}

#[cfg(test)]
mod tests {
    use sv_model::Cursor;

    use super::*;

    /// An empty group has been watched since 20. Returns whether it is known to be empty at 10, once a page of changes
    /// since then has shown none of its own. `ends_in` is the transaction in which that page was full.
    fn is_backdated(through: u64, ends_in: Option<u64>) -> bool {
        let catalog = sv_fixtures::sample::catalog();
        let arrangement = *catalog.arrangements.keys().next().unwrap();
        let [first, watched] = [1, 2].map(|key| Group { arrangement, key: Key::from_encoded(&[key]) });
        let (groups, mut empty) =
            ([first.clone(), watched.clone()], EmptyGroups::new(Directories::new(Default::default())));
        empty.watch(&catalog, &groups, Position(20));
        empty.learn(&groups, Position(20), None, &PageSummary { items: vec![0; 2], more: None });
        let more =
            ends_in.map(|at| Cursor { position: Position(at), group: first, primary_key: Key::default() });
        empty.learn_unchanged(
            &groups,
            (Position(10), Position(through)),
            &PageSummary { items: vec![0; 2], more },
        );
        empty.is_empty_from(&watched, Position(10))
    }

    #[test]
    fn a_page_of_changes_tells_nothing_unless_it_has_all_the_transaction_from_which_a_group_was_watched() {
        assert!(is_backdated(20, None) && is_backdated(30, Some(21)));
        assert!(!is_backdated(19, None) && !is_backdated(30, Some(20)));
    }
}
