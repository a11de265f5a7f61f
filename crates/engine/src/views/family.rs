//! The views of one subquery's access path, for all keys: the projects of every team.

use std::collections::BTreeSet;
use std::sync::Arc;

use sv_model::{Group, Key, KeySpec, Row, Slot};
use sv_query::{AccessPath, Digest, Keys, Plan, Select, SelectId};

use super::holders::Holders;
use super::view::Support;
use crate::ids::{Map, ViewId};

/// Access paths with the same name share a family, even if they are in different plans.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct FamilyName {
    view: Digest,
    /// Whether these views are the last step in routing a row to its subscriptions. Every write to a team's
    /// project visits the team's members in such a family, so it must not also contain the 100,000 members
    /// whose subscriptions are routed by assignee instead.
    ends_routing: bool,
}

impl FamilyName {
    pub fn of(plan: &Plan, select: SelectId, place: usize) -> FamilyName {
        let mut outermost = select;
        while let Some(term) = &plan.selects[outermost].term
            && plan.selects[term.parent].paths.iter().any(|path| path.keys == Keys::Values(outermost))
        {
            outermost = term.parent;
        }
        let path = &plan.selects[select].paths[place];
        let ends_routing = outermost == Plan::OUTER && matches!(path.keys, Keys::Constant(_));
        FamilyName { view: path.view, ends_routing }
    }
}

pub struct Family {
    /// One of the plans that use the family, with the select and the place of the path that describes it.
    definition: (Arc<Plan>, SelectId, usize),
    /// If the select is the outer query: the columns that make a row's value, and those that are kept of the row.
    outer: Option<(KeySpec, Vec<Slot>)>,
    /// How many paths of current plans use it.
    pub users: usize,
    pub views: Map<Key, ViewId>,
    pub holders: Holders,
}

impl Family {
    pub fn new(plan: Arc<Plan>, select: SelectId, place: usize) -> Family {
        let times = plan.selects[select].time_columns().filter(|_| select != Plan::OUTER);
        let holders = Holders::new(times.cloned().collect());
        Family { definition: (plan, select, place), outer: None, users: 0, views: Map::default(), holders }
    }

    /// The family that keeps the outer query's rows, under their keys in `by`. It keeps only the columns that the plan
    /// uses, since a migration can change the others without the log showing it.
    pub fn of_rows(plan: &Arc<Plan>, by: &KeySpec) -> Family {
        let used = plan.used_columns().filter(|(table, _)| *table == plan.table.id).map(|(_, slot)| slot);
        let slots = BTreeSet::from_iter(used.chain(plan.table.primary_key.iter().copied()));
        let outer = Some((by.clone(), slots.into_iter().collect()));
        Family { outer, users: 1, ..Family::new(plan.clone(), Plan::OUTER, 0) }
    }

    pub fn name(&self) -> FamilyName {
        FamilyName::of(&self.definition.0, self.definition.1, self.definition.2)
    }

    pub fn select(&self) -> &Select {
        &self.definition.0.selects[self.definition.1]
    }

    pub fn path(&self) -> &AccessPath {
        &self.select().paths[self.definition.2]
    }

    /// The group from which the view of `key` is loaded.
    pub fn group(&self, key: &Key) -> Group {
        Group { arrangement: self.path().index.arrangement, key: key.clone() }
    }

    /// What the view of `key` keeps of the row, if anything.
    pub fn support(&self, key: &Key, row: Option<&Row>) -> Option<Support> {
        self.support_of(row.filter(|row| self.path().index.by.has_key(row, key))?)
    }

    /// What the view of any of the row's keys keeps of it.
    pub fn support_of(&self, row: &Row) -> Option<Support> {
        let select = self.select();
        select.admits(row).then(|| match &self.outer {
            Some((by, slots)) => Support { value: by.key(row), rest: Some(row.keep(slots)) },
            None => {
                Support { value: select.output.key(row), rest: (!select.keyed).then(|| select.keep(row)) }
            }
        })
    }

    /// What a change takes from the view of `key`, with -1, and what it adds, with 1.
    pub fn differences(
        &self,
        key: &Key,
        old: Option<&Row>,
        new: Option<&Row>,
    ) -> impl Iterator<Item = (Support, i32)> + use<> {
        differences([self.support(key, old), self.support(key, new)])
    }
}

/// What is taken from a view, with -1, and what is added, with 1, when one support takes the place of another.
pub fn differences([old, new]: [Option<Support>; 2]) -> impl Iterator<Item = (Support, i32)> {
    let differences = if old == new { [None, None] } else { [old.zip(Some(-1)), new.zip(Some(1))] };
    differences.into_iter().flatten()
}
