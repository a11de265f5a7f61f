//! Groups that a page of a catch-up reads once, and then rolls forwards with the changes that it has anyway.
//!
//! The store finds a group's old rows by undoing all that has happened to it since. If each move asked for
//! that, a client that had missed many would go the slower the further behind it was, and never arrive.

use std::collections::BTreeMap;

use sv_engine::{Map, Reach, SharedPlan};
use sv_model::{Group, Key, Position, Row};
use sv_ports::Item;

pub(crate) struct Rolled<'a> {
    plan: &'a SharedPlan,
    /// The groups whose changes the page has.
    followed: &'a Reach,
    /// By primary key, and each with the last position at which it is known to have been written.
    rows: Map<Group, BTreeMap<Key, (Position, Row)>>,
    pub bytes: usize,
}

impl<'a> Rolled<'a> {
    pub fn new(plan: &'a SharedPlan, followed: &'a Reach) -> Rolled<'a> {
        Rolled { plan, followed, rows: Map::default(), bytes: 0 }
    }

    /// Those of the groups that it has yet to be given, or `None` if it could not keep one of them current.
    pub fn lacks(&self, groups: &Reach) -> Option<Reach> {
        let lacking = || groups.iter().filter(|group| !self.rows.contains_key(group)).cloned().collect();
        groups.iter().all(|group| self.followed.binary_search(group).is_ok()).then(|| Reach::new(lacking()))
    }

    /// The rows are those at the end of the changes that are to be applied next, which leaves them as they are.
    pub fn add(&mut self, groups: &Reach, rows: Vec<Item>) {
        self.rows.extend(groups.iter().map(|group| (group.clone(), BTreeMap::new())));
        for (group, row) in rows.into_iter().filter_map(|item| Some((item.group, item.new?))) {
            self.bytes += row.encoded().len();
            let rows = self.rows.get_mut(&groups[group as usize]).expect("just added");
            rows.insert(self.plan.plan.table.primary_key_of(&row), (Position::default(), row));
        }
    }

    pub fn apply(&mut self, changes: &[Item]) {
        let table = &self.plan.plan.table;
        for Item { position, group, old, new, .. } in changes {
            let group = &self.followed[*group as usize];
            let Some(rows) = self.rows.get_mut(group) else { continue };
            old.iter().for_each(|old| _ = rows.remove(&table.primary_key_of(old)));
            if let Some(new) = new.as_ref().filter(|new| self.plan.groups_of(new).any(|it| it == *group)) {
                rows.insert(table.primary_key_of(new), (*position, new.clone()));
            }
        }
    }

    /// What the store would give for [`sv_ports::Want::Untouched`], once the changes through `at` are applied.
    pub fn untouched(&self, groups: &Reach, at: Position) -> Vec<Item> {
        let rows = (0..).zip(groups.iter()).flat_map(|(index, group)| {
            let untouched = self.rows[group].values().filter(|(written, _)| *written < at);
            untouched.map(move |(_, row)| (index, row.clone()))
        });
        rows.map(|(group, row)| Item { position: at, group, xid: 0, old: None, new: Some(row) }).collect()
    }
}
