//! What a narrowed query needs in order to be derived from the rows of its whole named shape, which is its *scope*.

use std::cell::Cell;

use sv_expr::{Expr, Filter, NoSubqueries, Op};
use sv_model::{Row, Slot};

use crate::narrowing::{among, conjuncts, simplest};
use crate::{Charge, EvalError, Keys, Params, Plan, Select, SelectId, Shape, estimates};

impl Shape {
    /// The named shape that this one narrows, with every column that a client's filter may read. It is `None` unless a
    /// client has added a filter, a window or an aggregate.
    pub fn scope(&self) -> Option<Shape> {
        let columns = match (&self.columns, &self.narrowing.as_ref()?.queryable_columns) {
            (Some(returned), Some(queryable)) if returned != queryable => {
                Some(format!("{returned},{queryable}"))
            }
            (returned, _) => returned.clone(),
        };
        Some(Shape {
            table: self.table.clone(),
            filter: self.filter.clone(),
            params: self.params.clone(),
            origins: self.origins.clone(),
            columns,
            replica: self.replica,
            permission: self.permission,
            lookup_columns: self.lookup_columns.clone(),
            name: self.name.clone(),
            window: None,
            grouping: None,
            narrowing: None,
            relations: Vec::new(),
            is_scope: true,
        })
    }

    /// Whether its plan finds rows by a key in the client's filter, and so hears of far fewer changes than its scope does.
    pub fn has_own_key(&self, plan: &Plan) -> bool {
        match plan.charge {
            Charge::Nothing => false,
            Charge::Lookups(_) => true,
            Charge::Bytes => self.origins.values().all(|origin| *origin != crate::Origin::Client),
        }
    }

    /// Whether [`Plan::narrowing_passes`] is the whole difference between its plan's filter and its scope's. It is not if the
    /// client's filter uses `now()` or a subquery, or was found to be false and has taken the place of the shape's.
    pub fn narrows_by_row(&self, plan: &Plan) -> bool {
        match among(conjuncts(&plan.outer().varying)) {
            Some(filter) => !filter.has(&Op::reads_views),
            None => self.narrowing.as_ref().is_some_and(|it| it.filter.is_none()),
        }
    }
}

impl Plan {
    pub fn outer(&self) -> &Select {
        &self.selects[Plan::OUTER]
    }

    /// Whether the client's filter, if there is one, is true of a row that the scope has admitted. It adds the steps that
    /// this took to `steps`.
    pub fn narrowing_passes(
        &self,
        row: &Row,
        params: &Params,
        steps: &Cell<usize>,
    ) -> Result<bool, EvalError> {
        let views = NoSubqueries(&|taken| steps.update(|steps| steps + taken));
        self.outer().passes_narrowing(row, params, &views)
    }

    /// [`Expr::lists`](sv_expr::Expr::lists) of the client's filter.
    pub fn narrowing_lists<'a>(
        &'a self,
        params: &'a Params,
    ) -> impl Iterator<Item = (Slot, impl Iterator<Item = &'a [u8]>)> {
        among(conjuncts(&self.outer().varying)).into_iter().flat_map(|filter| filter.lists(params))
    }

    /// [`Select::narrowing_filter`] for a read of the scope's groups, in place of its own. It comes with whether a row of those
    /// groups is in the result if it passes.
    ///
    /// If the shape hides some of those rows, its own conditions come first, and the client's are inside a `CASE`. So they are
    /// neither tested on a hidden row nor looked up in an index, and the time of the read does not depend on what such a row holds.
    pub fn narrowing_filter_in(&self, scope: &Plan, params: &Params) -> Option<(Filter, bool)> {
        let (own, (wanted, is_whole)) = (self.outer(), self.outer().simplest_narrowing(params));
        if scope.admits_whole_groups() {
            return Filter::of(wanted, &own.reads, params).zip(Some(is_whole));
        }
        let (permitted, is_exact) = match scope.outer().keyed {
            true => simplest(conjuncts(&scope.outer().fixed).iter(), params),
            false if scope.asks_only_for_keys(Plan::OUTER) => {
                let all = conjuncts(&own.fixed).iter().chain(conjuncts(&own.varying));
                simplest(all.filter(|it| !matches!(it.op, Op::In { .. } | Op::Narrowing)), params)
            }
            false => return None,
        };
        let choice = Expr::new(Op::Case, [Expr::all(permitted), Expr::all(wanted), Expr::boolean(false)]);
        is_exact.then(|| Filter::of([choice], &own.reads, params))?.zip(Some(is_whole))
    }

    /// Whether each of a select's rows is in one group, and its only subquery is the one that names the groups. That subquery
    /// is true of every row which is reached, so the rest of the filter needs nothing but the row.
    pub fn asks_only_for_keys(&self, select: SelectId) -> bool {
        let [path] = &self.selects[select].paths[..] else { return false };
        let is_child =
            |id: &SelectId| self.selects[*id].term.as_ref().is_some_and(|term| term.parent == select);
        let mut children = (0..self.selects.len()).filter(is_child);
        !path.index.by.is_multivalued() && children.all(|child| path.keys == Keys::Values(child))
    }

    /// Whether every row that its access paths reach is in its result.
    pub fn admits_whole_groups(&self) -> bool {
        self.outer().keyed && conjuncts(&self.outer().fixed).is_empty()
    }

    /// How many rows the largest kind of its groups is expected to have. It is `None` for a derived key or a whole table.
    pub fn expected_group_rows(&self) -> Option<u64> {
        let keys = self.outer().paths.iter().map(|path| &path.index.by);
        let mut rows = keys.map(|by| {
            (by.is_plain() && !by.is_whole_table()).then(|| estimates::rows_per_key(&self.table, by))
        });
        rows.try_fold(0, |most, rows| Some(rows?.max(most)))
    }
}
