//! How a query's own access paths relate to its scope's. They decide the order of its rows, and where it is cheapest to read.

use std::cell::Cell;
use std::sync::Arc;

use sv_engine::{Reached, filter_units};
use sv_model::{ArrangementId, Group, Key, Row};
use sv_query::{AccessPath, Index, Keys, Params, Plan};

use crate::source::GivesUp;

/// The work of testing one row, besides the steps of a costly filter.
const ROW_WORK: usize = 4;

/// A narrowed query that is bound to the plan of its scope.
pub struct Lens {
    pub(crate) plan: Arc<Plan>,
    pub(crate) params: Params,
    pub(crate) scope: Arc<Plan>,
    pub(crate) home: Home,
    /// It is zero unless the query is a window.
    pub(crate) limit: u32,
}

/// Under which group the query sends a row. A stream is ordered by that, within a transaction or a first sync.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Home {
    /// A window has one group, with no key.
    Window,
    /// The row alone tells its group. It has at most one key in the query's only index, or else the query is an aggregate,
    /// whose changes are added up in any order.
    OwnKey,
    /// A row can be in several groups. The query [has its scope's paths](Plan::has_paths_of), and so sends it under the same one.
    AsInScope,
}

impl Lens {
    /// It reads nothing. The plans must be those of a shape that [narrows by row](sv_query::Shape::narrows_by_row),
    /// and of [its scope](sv_query::Shape::scope), under one catalog.
    pub fn bind(plan: Arc<Plan>, params: Params, scope: Arc<Plan>) -> Result<Lens, GivesUp> {
        let mut related = plan.relations.iter().flat_map(|relation| &relation.plan.selects);
        if related.any(|select| select.is_clock() && !select.paths.is_empty()) {
            return Err(GivesUp::Time);
        }
        let has_scopes_paths = plan.has_paths_of(&scope);
        let home = match only_index(&plan) {
            _ if scope.outer().paths.iter().any(AccessPath::is_scan) => return Err(GivesUp::Scan),
            _ if plan.window.is_some() => Home::Window,
            _ if plan.aggregate.is_some() => Home::OwnKey,
            Some(_) if has_scopes_paths || Lens::lists_groups(&plan) => Home::OwnKey,
            None if has_scopes_paths => Home::AsInScope,
            _ => return Err(GivesUp::OtherPaths),
        };
        let limit = plan.limit(&params).map_or(0, |limit| limit.try_into().unwrap_or(u32::MAX));
        Ok(Lens { plan, params, scope, home, limit })
    }

    pub fn plan(&self) -> &Arc<Plan> {
        &self.plan
    }

    pub fn params(&self) -> &Params {
        &self.params
    }

    pub fn scope(&self) -> &Arc<Plan> {
        &self.scope
    }

    /// Whether a query's constants name all the groups that it needs, so that its scope may have any number.
    pub fn lists_groups(plan: &Plan) -> bool {
        matches!(&plan.outer().paths[..], [path] if !path.is_scan() && listed_keys(path).is_some())
    }

    /// Whether a row of one of the scope's groups is in the result, if the scope [asks only for keys](Plan::asks_only_for_keys).
    /// The client's filter is tested only if the rest of the shape's is true.
    pub(crate) fn matches(&self, row: &Row, work: &mut usize) -> Result<bool, GivesUp> {
        let reached = Reached::default();
        let matches = self.plan.outer().matches(row, &self.params, &reached);
        *work += 2 * ROW_WORK + reached.0.get();
        Ok(matches?)
    }

    /// Whether the client's filter is true of a row that the scope has admitted. It adds its cost to `work`.
    pub(crate) fn passes(&self, row: &Row, work: &mut usize) -> Result<bool, GivesUp> {
        let steps = Cell::new(0);
        let passes = self.plan.narrowing_passes(row, &self.params, &steps);
        *work += ROW_WORK + filter_units(steps.get());
        Ok(passes?)
    }

    /// The group of a row that is in the result. It is `None` if only the scope's views can say.
    pub(crate) fn home_of(&self, row: &Row) -> Option<Group> {
        match self.home {
            Home::Window => Some(window_group()),
            Home::OwnKey if self.plan.aggregate.is_some() => Some(window_group()),
            Home::OwnKey => groups_in(&self.plan.outer().paths[0].index, row).next(),
            Home::AsInScope => None,
        }
    }

    /// The only groups that can have its rows, if its constants list them.
    pub(crate) fn listed_groups(&self) -> Option<Vec<Group>> {
        let [path] = &self.plan.outer().paths[..] else { return None };
        let keys = self.params.keys(listed_keys(path).filter(|_| !path.is_scan())?);
        Some(keys.iter().map(|key| Group { arrangement: path.index.arrangement, key: key.clone() }).collect())
    }
}

/// The plan's index, if every row is in just one of the groups that it may read.
pub(crate) fn only_index(plan: &Plan) -> Option<&Index> {
    let [path] = &plan.outer().paths[..] else { return None };
    Some(&path.index).filter(|index| !index.by.is_multivalued())
}

/// The number of a constant that has all of the path's keys.
fn listed_keys(path: &AccessPath) -> Option<usize> {
    if let Keys::Constant(list) = path.keys { Some(list) } else { path.only }
}

pub(crate) fn groups_in(index: &Index, row: &Row) -> impl Iterator<Item = Group> + use<> {
    let arrangement = index.arrangement;
    index.by.keys(row).into_iter().map(move |key| Group { arrangement, key })
}

pub(crate) fn window_group() -> Group {
    Group { arrangement: ArrangementId(0), key: Key::default() }
}
