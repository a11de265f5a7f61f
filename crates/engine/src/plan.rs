//! A plan as the engine uses it: its access paths are numbered, and each subquery's is tied to its views.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use smallvec::SmallVec;
use sv_model::{Group, Key, Order, Row, Slot};
use sv_query::{AccessPath, Index, Keys, Plan, Select, SelectId, Term};

use crate::ids::{FamilyId, PathId};
use crate::tuning::Tuning;

/// All subscriptions whose queries differ only in their constants share one of these.
pub struct SharedPlan {
    pub plan: Arc<Plan>,
    /// Whether its subscriptions are scopes, which have gaps in their streams.
    pub is_scope: bool,
    pub tuning: Arc<Tuning>,
    /// By [`PathId`]: the access paths of every select, and then the paths of routes that are not among those.
    paths: Vec<PathEntry>,
    /// By select, the numbers of its access paths.
    ranges: Vec<Range<usize>>,
    routes: Vec<Vec<PathId>>,
    /// By relation, by select and by access path.
    pub related_families: Vec<Vec<Vec<FamilyId>>>,
    /// The columns of the outer table that it reads or returns, unless that is all of them.
    pub used_slots: Option<Arc<[Slot]>>,
    /// [`Plan::tests_only_rows`].
    pub tests_only_rows: bool,
    /// The work of deciding one narrow row.
    row_cost: usize,
    /// The greatest limit that any of its subscriptions has had.
    pub greatest_limit: usize,
    /// How many rows its live moves have read that were in no subscription's own group.
    pub unwanted_rows: AtomicUsize,
    /// Whether nearly all its own groups were in memory at the last tick. It only steers the choice of a cheaper way.
    pub has_own_rows: AtomicBool,
}

struct PathEntry {
    select: SelectId,
    path: AccessPath,
    /// The outer query has no family, since its rows stay in the store.
    family: Option<FamilyId>,
}

impl SharedPlan {
    /// `family_of` is asked once for each path of each subquery, by the select and the path's place in it.
    pub fn new(
        plan: Arc<Plan>,
        tuning: Arc<Tuning>,
        mut family_of: impl FnMut(SelectId, usize) -> FamilyId,
    ) -> SharedPlan {
        let (mut paths, mut ranges) = (Vec::new(), Vec::new());
        for (select, Select { paths: own, .. }) in plan.selects.iter().enumerate() {
            ranges.push(paths.len()..paths.len() + own.len());
            for (place, path) in own.iter().cloned().enumerate() {
                paths.push(PathEntry {
                    select,
                    path,
                    family: (select != Plan::OUTER).then(|| family_of(select, place)),
                });
            }
        }
        let mut number = |path: &AccessPath| {
            let is_same = |it: &PathEntry| {
                it.select == Plan::OUTER && (&it.path.index, it.path.keys) == (&path.index, path.keys)
            };
            PathId(paths.iter().position(is_same).unwrap_or_else(|| {
                paths.push(PathEntry { select: Plan::OUTER, path: path.clone(), family: None });
                paths.len() - 1
            }))
        };
        let routes = plan.selects[Plan::OUTER]
            .routes
            .iter()
            .map(|route| route.iter().map(&mut number).collect())
            .collect();
        let row_cost = 1 + plan.selects.iter().map(Select::size).sum::<usize>() / 8;
        let used = plan.used_columns().filter_map(|(table, slot)| (table == plan.table.id).then_some(slot));
        let used = BTreeSet::from_iter(used.chain(plan.table.primary_key.iter().copied()));
        SharedPlan {
            used_slots: (used.len() < plan.table.columns.len()).then(|| used.into_iter().collect()),
            tests_only_rows: plan.tests_only_rows(),
            plan,
            is_scope: false,
            tuning,
            paths,
            ranges,
            routes,
            related_families: Vec::new(),
            row_cost,
            greatest_limit: 0,
            unwanted_rows: 0.into(),
            has_own_rows: false.into(),
        }
    }

    /// Each of these is a complete way to route a row. The first is also used to sift the log.
    pub fn routes(&self) -> &[Vec<PathId>] {
        &self.routes
    }

    /// Whether subscriptions are indexed by their keys for this path. An access path's keys are needed only if a row
    /// has many, to tell which of them concern anybody and to route the row by them, or if it is the [own](Self::own_path) path.
    pub fn is_indexed(&self, path: PathId) -> bool {
        self.select_of(path) != Plan::OUTER
            || self.has_multivalued_path()
            || self.own_path() == Some(path)
            || self.routes.iter().flatten().any(|it| *it == path)
    }

    fn has_multivalued_path(&self) -> bool {
        self.outer().paths.iter().any(|path| path.index.by.is_multivalued())
    }

    /// Whether a row can be in any number of groups, and can also be routed by the access paths: their keys are
    /// constants, or they are the plan's route anyway.
    pub fn can_spread(&self) -> bool {
        self.has_multivalued_path() && (self.has_own_groups() || self.outer().keyed)
    }

    /// The plan must be a window's.
    pub fn order(&self) -> &Order {
        self.plan.window.as_ref().expect("the plan is a window's")
    }

    pub fn outer(&self) -> &Select {
        &self.plan.selects[Plan::OUTER]
    }

    pub fn all_paths(&self) -> impl Iterator<Item = PathId> + use<> {
        (0..self.paths.len()).map(PathId)
    }

    pub fn paths_of(&self, select: SelectId) -> impl Iterator<Item = PathId> + Clone + use<> {
        self.ranges[select].clone().map(PathId)
    }

    pub fn subquery_paths(&self) -> impl Iterator<Item = PathId> + use<> {
        (self.ranges[Plan::OUTER].end..self.ranges[self.ranges.len() - 1].end).map(PathId)
    }

    pub fn select_of(&self, path: PathId) -> SelectId {
        self.paths[path.0].select
    }

    pub fn path(&self, path: PathId) -> &AccessPath {
        &self.paths[path.0].path
    }

    pub fn family(&self, path: PathId) -> FamilyId {
        self.paths[path.0].family.expect("only a subquery's path has views")
    }

    /// The subqueries that `select` uses directly.
    pub fn children(&self, select: SelectId) -> impl Iterator<Item = SelectId> {
        (select + 1..self.plan.selects.len()).filter(move |child| self.term(*child).parent == select)
    }

    /// Where the enclosing query uses a subquery.
    pub fn term(&self, select: SelectId) -> &Term {
        self.plan.selects[select].term.as_ref().expect("a subquery has a term")
    }

    /// If the path reads the clock, the select whose filter uses that.
    pub fn timed_by(&self, path: PathId) -> Option<SelectId> {
        let select = self.select_of(path);
        self.plan.selects[select].is_clock().then(|| self.term(select).parent)
    }

    /// The path of an enclosing subquery whose keys are the values of `select`.
    pub fn path_through(&self, select: SelectId) -> Option<PathId> {
        let parent = Some(self.term(select).parent).filter(|parent| *parent != Plan::OUTER)?;
        self.paths_of(parent).find(|path| self.path(*path).keys == Keys::Values(select))
    }

    /// The subquery of the outer query that the values of `select` lead to, from view to view, and the index
    /// that finds the outer rows of its values. It is `None` if some step on the way is not by a key.
    pub fn outer_term(&self, mut select: SelectId) -> Option<(SelectId, &Index)> {
        while let Some(path) = self.path_through(select) {
            select = self.select_of(path);
        }
        let term = Some(self.term(select)).filter(|term| term.parent == Plan::OUTER)?;
        Some((select, term.index.as_ref()?))
    }

    /// The outer query's index, if every row is in just one of the groups that the query may read.
    pub fn only_index(&self) -> Option<&Index> {
        let [path] = &self.outer().paths[..] else { return None };
        Some(&path.index).filter(|index| !index.by.is_multivalued())
    }

    /// Whether each subscription's rows lie in groups that its constants name, as with `assignee_id = $1 AND …`.
    pub fn has_own_groups(&self) -> bool {
        self.paths_of(Plan::OUTER).all(|path| self.has_own_keys(path))
    }

    /// The access path, if it is one side of a join: its groups are the subscriptions' own, each row is in one of them, and
    /// a subquery's values name groups too.
    pub fn own_path(&self) -> Option<PathId> {
        let is_side = self.only_index().is_some() && self.has_own_groups();
        self.paths_of(Plan::OUTER).next().filter(|_| is_side && self.term_indexes().next().is_some())
    }

    /// The paths by which only subscriptions that have a row's key among their constants can have that row.
    pub fn constant_paths(&self) -> impl Iterator<Item = PathId> {
        let alone = self.routes.iter().filter(|route| route.len() == 1).map(|route| route[0]);
        self.own_path().into_iter().chain(alone.filter(|path| self.has_own_keys(*path)))
    }

    /// Whether a row that passes the fixed conditions is in the result of exactly the subscriptions that reach its group.
    pub fn is_decided_by_reach(&self) -> bool {
        self.plan.window.is_none()
            && self.only_index().is_some()
            && self.plan.selects.iter().all(|it| it.keyed)
    }

    /// The indexes of the outer table in which subqueries' values are looked up.
    pub fn term_indexes(&self) -> impl Iterator<Item = &Index> {
        self.children(Plan::OUTER).filter_map(|child| self.term(child).index.as_ref())
    }

    fn has_own_keys(&self, path: PathId) -> bool {
        matches!(self.path(path).keys, Keys::Constant(_)) && !self.path(path).is_scan()
    }

    /// Whether the views decide which of the log's changes are kept for it.
    pub fn sifts_through_views(&self) -> bool {
        self.routes[0].iter().any(|path| matches!(self.path(*path).keys, Keys::Values(_)))
    }

    /// The row's wanted groups in every arrangement that a move may read.
    pub fn movable_groups(&self, row: &Row, is_wanted: impl Fn(&Group) -> bool) -> SmallVec<[Group; 2]> {
        let indexes = self.outer().paths.iter().map(|path| &path.index).chain(self.term_indexes());
        let indexes = indexes.chain(self.outer().time_columns().map(|column| &column.index));
        let mut groups = SmallVec::<[Group; 2]>::new();
        for Index { arrangement, by, .. } in indexes {
            by.each_key(row, |key| {
                let group = Group { arrangement: *arrangement, key: Key::from_encoded(key) };
                if is_wanted(&group) {
                    groups.push(group);
                }
            });
        }
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// The work of deciding so many rows, with so many bytes in all. A filter can read every byte of a row.
    pub fn cost(&self, rows: usize, bytes: usize) -> usize {
        self.row_cost * (rows + bytes / 1024)
    }
}

pub fn groups_in(index: &Index, row: &Row) -> impl Iterator<Item = Group> + use<> {
    let arrangement = index.arrangement;
    index.by.keys(row).into_iter().map(move |key| Group { arrangement, key })
}
