//! The views of one inner query's path, for all keys, and a plan's references to them.

use std::sync::Arc;

use sv_model::{Group, Key, Row};
use sv_query::{AccessPath, Digest, Keys, Plan, Select, SelectId};

use crate::set::Index;
use crate::view::{TOUCH_BYTES, value_bytes};
use crate::{Map, PathId, ViewId};

slotmap::new_key_type! { pub struct FamilyId; }

/// Paths with one name share a family.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct FamilyName {
    view: Digest,
    /// Whether routing a row ends here. Every write walks the holders of such a family, so it must not
    /// also have the views of 100,000 users who are in the same team but are routed by assignee.
    ends_routing: bool,
}

impl FamilyName {
    pub fn of(plan: &Plan, id: PathId) -> FamilyName {
        let mut select = id.select;
        while let Some(term) = &plan.selects[select].term
            && plan.selects[term.parent].paths.iter().any(|path| path.keys == Keys::Values(select))
        {
            select = term.parent;
        }
        let path = &plan.selects[id.select].paths[id.path];
        FamilyName {
            view: path.view,
            ends_routing: select == Plan::OUTER && matches!(path.keys, Keys::Constant(_)),
        }
    }
}

pub(crate) struct Family {
    /// Any of the plans that use it will do to describe it.
    pub plan: Arc<Plan>,
    pub path: PathId,
    pub users: usize,
    pub views: Map<Key, ViewId>,
    /// From a value to the views that held it at any retained position.
    pub holders: Index<ViewId>,
}

/// What a view keeps of a row.
#[derive(Clone, Debug, PartialEq)]
pub struct Support {
    pub(crate) value: Key,
    /// The columns for the part of the filter that differs between subscriptions, if there is one. They
    /// are judged when the view is probed, which is what lets every inner query be shared.
    pub(crate) rest: Option<Row>,
}

impl Support {
    /// What one change to it costs a view to remember.
    pub fn bytes(&self) -> usize {
        TOUCH_BYTES + value_bytes(&self.value, self.rest.as_ref())
    }
}

impl Family {
    pub fn select(&self) -> &Select {
        &self.plan.selects[self.path.select]
    }

    pub fn path(&self) -> &AccessPath {
        &self.select().paths[self.path.path]
    }

    pub fn group(&self, key: &Key) -> Group {
        Group { arrangement: self.path().index.arrangement, key: key.clone() }
    }

    /// What the view of `key` would keep of the row, if anything.
    pub fn support(&self, key: &Key, row: Option<&Row>) -> Option<Support> {
        let select = self.select();
        let row = row.filter(|row| self.path().index.by.key(row) == *key && select.admits(row))?;
        Some(Support {
            value: select.output.key(row),
            rest: (!select.keyed).then(|| row.keep(&select.reads)),
        })
    }

    /// What a change takes from the view of `key`, and adds to it.
    pub fn deltas(
        &self,
        key: &Key,
        old: Option<&Row>,
        new: Option<&Row>,
    ) -> impl Iterator<Item = (Support, i32)> + use<> {
        let (old, new) = (self.support(key, old), self.support(key, new));
        let deltas = if old == new { [None, None] } else { [old.zip(Some(-1)), new.zip(Some(1))] };
        deltas.into_iter().flatten()
    }
}

/// A plan, attached to its families.
pub struct SharedPlan {
    pub plan: Arc<Plan>,
    /// By select and path. The outer query has none, since its rows stay in the store.
    pub(crate) families: Vec<Vec<FamilyId>>,
}

impl SharedPlan {
    pub(crate) fn family(&self, path: PathId) -> FamilyId {
        self.families[path.select][path.path]
    }

    pub(crate) fn paths(&self, select: SelectId) -> impl Iterator<Item = (PathId, &AccessPath)> {
        self.plan.selects[select].paths.iter().enumerate().map(move |(path, p)| (PathId { select, path }, p))
    }

    pub(crate) fn all_paths(&self) -> impl Iterator<Item = (PathId, &AccessPath)> {
        (0..self.plan.selects.len()).flat_map(|select| self.paths(select))
    }

    /// The subqueries that `select` uses directly.
    pub(crate) fn children(&self, select: SelectId) -> impl Iterator<Item = SelectId> {
        (select + 1..self.plan.selects.len()).filter(move |child| self.term(*child).parent == select)
    }

    pub(crate) fn term(&self, select: SelectId) -> &sv_query::Term {
        self.plan.selects[select].term.as_ref().expect("a subquery has a term")
    }

    /// The path of an enclosing subquery whose keys are the values of `select`.
    pub(crate) fn path_through(&self, select: SelectId) -> Option<PathId> {
        let parent = Some(self.term(select).parent).filter(|parent| *parent != Plan::OUTER)?;
        self.paths(parent).find(|(_, path)| path.keys == Keys::Values(select)).map(|(id, _)| id)
    }

    /// Whether the outer query has no key, so that every row of its table reaches every subscription.
    pub fn is_scan(&self) -> bool {
        matches!(&self.plan.selects[Plan::OUTER].paths[..], [path] if path.index.by.is_whole_table())
    }

    /// Whether each subscription's rows lie in a few groups of its own, as with `assignee_id = $1 AND …`.
    pub fn has_own_groups(&self) -> bool {
        self.paths(Plan::OUTER)
            .all(|(_, p)| matches!(p.keys, Keys::Constant(_)) && !p.index.by.is_whole_table())
    }
}
