//! A plan as the engine uses it: its access paths are numbered, and each subquery's is tied to its views.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Group, Row};
use sv_query::{AccessPath, Index, Keys, Plan, Select, SelectId, Term};

use crate::ids::{FamilyId, PathId};

/// All subscriptions whose queries differ only in their constants share one of these.
pub struct SharedPlan {
    pub plan: Arc<Plan>,
    /// By [`PathId`].
    paths: Vec<PathEntry>,
    /// By select, the numbers of its paths.
    ranges: Vec<Range<usize>>,
    /// The work of deciding one narrow row.
    row_cost: usize,
}

struct PathEntry {
    select: SelectId,
    /// The outer query has no family, since its rows stay in the store.
    family: Option<FamilyId>,
}

impl SharedPlan {
    /// `family_of` is asked once for each path of each subquery, by the select and the path's place in it.
    pub fn new(plan: Arc<Plan>, mut family_of: impl FnMut(SelectId, usize) -> FamilyId) -> SharedPlan {
        let (mut paths, mut ranges) = (Vec::new(), Vec::new());
        for (select, Select { paths: own, .. }) in plan.selects.iter().enumerate() {
            ranges.push(paths.len()..paths.len() + own.len());
            for place in 0..own.len() {
                paths.push(PathEntry {
                    select,
                    family: (select != Plan::OUTER).then(|| family_of(select, place)),
                });
            }
        }
        let row_cost = 1 + plan.selects.iter().map(Select::size).sum::<usize>() / 8;
        SharedPlan { plan, paths, ranges, row_cost }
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
        (self.ranges[Plan::OUTER].end..self.paths.len()).map(PathId)
    }

    pub fn select_of(&self, path: PathId) -> SelectId {
        self.paths[path.0].select
    }

    pub fn path(&self, path: PathId) -> &AccessPath {
        let select = self.select_of(path);
        &self.plan.selects[select].paths[path.0 - self.ranges[select].start]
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

    /// The outer query's index, if it has a single access path.
    pub fn only_index(&self) -> Option<&Index> {
        if let [path] = &self.outer().paths[..] { Some(&path.index) } else { None }
    }

    /// Whether each subscription's rows lie in groups that its constants name, as with `assignee_id = $1 AND …`.
    pub fn has_own_groups(&self) -> bool {
        let is_own =
            |path: &AccessPath| matches!(path.keys, Keys::Constant(_)) && !path.index.by.is_whole_table();
        self.outer().paths.iter().all(is_own)
    }

    /// Whether the views decide which subscriptions a row is routed to.
    pub fn routes_through_views(&self) -> bool {
        self.outer().paths.iter().any(|path| matches!(path.keys, Keys::Values(_)))
    }

    /// The distinct groups through which a subscription can reach any of the rows.
    pub fn access_groups<'r>(&self, rows: impl Iterator<Item = &'r Row>) -> SmallVec<[Group; 2]> {
        groups_in(self.outer().paths.iter().map(|path| &path.index), rows)
    }

    /// The row's groups in every arrangement that a move may read.
    pub fn movable_groups(&self, row: &Row) -> SmallVec<[Group; 2]> {
        let terms = self.children(Plan::OUTER).filter_map(|child| self.term(child).index.as_ref());
        let indexes: SmallVec<[&Index; 4]> =
            self.outer().paths.iter().map(|path| &path.index).chain(terms).collect();
        groups_in(indexes.into_iter(), [row].into_iter())
    }

    /// The work of deciding so many rows, with so many bytes in all. A filter can read every byte of a row.
    pub fn cost(&self, rows: usize, bytes: usize) -> usize {
        self.row_cost * (rows + bytes / 1024)
    }
}

fn groups_in<'i, 'r>(
    indexes: impl Iterator<Item = &'i Index> + Clone,
    rows: impl Iterator<Item = &'r Row>,
) -> SmallVec<[Group; 2]> {
    let mut groups = SmallVec::new();
    for row in rows {
        for Index { arrangement, by } in indexes.clone() {
            let group = Group { arrangement: *arrangement, key: by.key(row) };
            // A NULL equals nothing in SQL, so a key that has one names no group.
            if !group.key.has_null() && !groups.contains(&group) {
                groups.push(group);
            }
        }
    }
    groups
}
