//! What a narrowed query needs in order to be derived from the rows of its whole named shape, which is its *scope*.

use std::cell::Cell;

use sv_expr::{Expr, Filter, NoSubqueries, Op};
use sv_model::{Key, Row, Slot, planted};

use crate::narrowing::{among, conjuncts, simplest};
use crate::{AccessPath, Charge, EvalError, Keys, Params, Plan, Select, SelectId, Shape, estimates};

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

    /// Whether a narrowed query has its scope's access paths, less some keys that no row which passes its filter has. Both then
    /// send a row under the same group. A query with a filter has them unless that gives it a key of its own, or the two were
    /// planned with different statistics or room for arrangements.
    pub fn has_paths_of(&self, scope: &Plan) -> bool {
        if planted!("scope-has-rival-keys") {
            return self.outer().paths.iter().map(|it| &it.index).eq(scope
                .outer()
                .paths
                .iter()
                .map(|it| &it.index));
        }
        self.found_by.is_some() && self.found_by == scope.found_by
    }

    /// Whether a list of the client's has all the keys of its one access path, in place of any that the shape gives.
    pub fn has_clients_keys(&self) -> bool {
        self.found_by.is_none() && !self.outer().paths.iter().any(AccessPath::is_scan)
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

    /// What whoever reads the scope's groups can test of the client's filter, on the rows that the shape admits. It comes with
    /// whether that is all of it.
    pub fn everyday_narrowing(&self, params: &Params) -> (Option<Filter>, bool) {
        let (wanted, is_whole) = self.outer().simplest_narrowing(params);
        (Filter::of(wanted, &self.outer().reads, params), is_whole)
    }

    /// A scope's filter at one position, for the rows of the groups that it reaches there. A subquery that names those groups is
    /// true of them all, and any other is replaced by the list of its `values`. So the result needs nothing but a row.
    ///
    /// It is `None` if a subquery has too many values, or a condition is not [everyday](Expr::is_everyday). A plan that is
    /// [keyed](Select::keyed) uses neither the constants nor the values.
    pub fn permission(
        &self,
        params: &Params,
        values: &mut dyn FnMut(SelectId) -> Option<Vec<Key>>,
    ) -> Option<Filter> {
        let (outer, mut lists) =
            (self.outer(), Vec::from_iter(params.all().iter().map(|keys| keys.to_vec())));
        let is_proved = |condition: &&Expr| match (&outer.paths[..], &condition.op) {
            _ if outer.keyed => true,
            ([path], _) if path.index.by.is_multivalued() => false,
            ([path], Op::In { select, .. }) => path.keys == Keys::Values(*select),
            ([path], Op::Member(_, list)) => {
                matches!(path.keys, Keys::Constant(own) if params.keys(own) == params.keys(*list))
                    && path.index.by.0 == condition.arguments[0].key_column().as_slice()
            }
            _ => false,
        };
        let all = conjuncts(&outer.fixed)
            .iter()
            .chain(conjuncts(&outer.varying).iter().filter(|it| !is_proved(it)));
        let conditions = all.map(|it| self.with_lists(it, &mut lists, values)).collect::<Option<Vec<_>>>()?;
        let params = Params::new(lists);
        let (conditions, are_all) = simplest(conditions.iter(), &params);
        are_all.then(|| Filter::exactly(Expr::all(conditions), &outer.reads, &params))
    }

    fn with_lists(
        &self,
        expr: &Expr,
        lists: &mut Vec<Vec<Key>>,
        values: &mut dyn FnMut(SelectId) -> Option<Vec<Key>>,
    ) -> Option<Expr> {
        let Op::In { select, types, .. } = &expr.op else {
            let arguments = expr.arguments.iter().map(|it| self.with_lists(it, lists, values));
            return Some(Expr::new(expr.op.clone(), arguments.collect::<Option<Vec<_>>>()?));
        };
        let Select { term, needs_two_rows, .. } = &self.selects[*select];
        let term = term.as_ref().filter(|term| term.ignores_nulls() && !needs_two_rows)?;
        match &expr.arguments[..] {
            [] => Some(Expr::boolean(!values(*select)?.is_empty())),
            [column] if column.key_column().is_some() => {
                lists.push(values(*select)?);
                let member = Expr::new(Op::Member(types[0].clone(), lists.len() - 1), [column.clone()]);
                // An `EXISTS` is false of a NULL, which makes a difference under `NOT`.
                let is_known = Expr::new(Op::IsNull, [column.clone()]).negated();
                Some(if term.positive { member } else { Expr::new(Op::And, [is_known, member]) })
            }
            _ => None,
        }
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

    /// Whether its subqueries only choose the groups, and all that it asks besides is [everyday](Expr::is_everyday). Its
    /// [permission](Plan::permission) then needs no values, and is all that a row of those groups must pass.
    pub fn tests_only_rows(&self) -> bool {
        let mut conditions = conjuncts(&self.outer().fixed).iter().chain(conjuncts(&self.outer().varying));
        self.asks_only_for_keys(Plan::OUTER)
            && self.selects[Plan::OUTER + 1..].iter().all(|select| select.keyed)
            && conditions.all(|it| matches!(it.op, Op::In { .. }) || it.is_everyday())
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
