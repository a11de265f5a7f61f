//! A plan, which is all that the rest of the engine knows about a query.

use std::any::Any;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::Serialize;
use sv_expr::{Evaluator, Expr, Filter, Op, passes};
use sv_model::{
    Arrangement, ArrangementId, Catalog, ColumnId, Key, KeySpec, Order, Position, Row, Slot, Table, TableId,
    planted,
};

use crate::dependencies::Dependencies;
use crate::narrowing::{among, conjuncts};
use crate::value::Allowance;
use crate::{Aggregate, Charge, Digest, EvalError, Params, RelationPlan, ReplicaMode, SelectId, Subqueries};

/// A query with every constant lifted out into [`Params`], so that all users of one query share it
/// whether they write `$1` or a literal, and however long their `IN` lists are.
#[derive(Debug)]
pub struct Plan {
    /// Covers the filter, its access paths and routes, and the identity, schema version and type of everything that
    /// the query reads or returns. A harmless migration leaves it alone. Plans with equal digests are shared only if
    /// [`Plan::is_same_as`] confirms it.
    pub digest: Digest,
    /// Covers all that `digest` does except the labels of the enums that the plan orders. A new label changes neither
    /// which rows a query has nor their order.
    pub(crate) unlabelled_digest: Digest,
    /// Covers all that `unlabelled_digest` does except the access paths. For one query, equal versions mean equal rows.
    pub version: Digest,
    /// Covers all that decides how a row is sent: the table, the columns with their names, the replica mode, and a
    /// window's order with its enums' labels.
    pub format: Digest,
    /// The last position at which anything that the plan depends on changed. It cannot be evaluated at an
    /// earlier one.
    pub since: Position,
    /// The outer table.
    pub table: Arc<Table>,
    /// The columns that clients are sent, in ascending order.
    pub columns: Vec<Slot>,
    /// If only the first rows are sent, their order. How many is [`Plan::limit`].
    pub window: Option<Order>,
    /// If it is set, clients are sent folds of the rows, and `columns` has those that it reads.
    pub aggregate: Option<Box<Aggregate>>,
    pub replica: ReplicaMode,
    /// The outer query first, and then the subqueries, each after the select that contains it.
    pub selects: Vec<Select>,
    /// The table of each select, as it was when planned.
    pub tables: Vec<Arc<Table>>,
    /// Whether it relies on the source's report of a collation, which holds for only one incarnation.
    pub uses_collation_report: bool,
    /// What reading its rows costs the user of a named shape.
    pub charge: Charge,
    /// The related rows that it includes. The digests, `since` and all that is said of the catalog cover them too.
    pub relations: Vec<RelationPlan>,
    /// Whether [`Plan::has_clients_time`] holds without the relations.
    pub(crate) is_timed_by_client: bool,
    /// Which of the shape's conditions give the outer access paths their keys, and in which indexes. It is `None` for a scan,
    /// and if a list of the client's has taken their place. See [`Plan::has_paths_of`].
    pub(crate) found_by: Option<Digest>,
    /// Whether an earlier build may have [derived it wrongly](crate::paths::rivals). None did that to a relation.
    pub(crate) had_wrong_rows: bool,
    pub(crate) dependencies: Dependencies,
    pub(crate) memo: OnceLock<Box<dyn Any + Send + Sync>>,
}

impl Plan {
    /// A [replicated](Catalog::replicated) table that it or its relations read, if any of them uses `now()`.
    pub fn replicated_table_beside_clock<'c>(&self, catalog: &'c Catalog) -> Option<&'c Arc<Table>> {
        let selects = || self.with_relations().flat_map(|plan| &plan.selects);
        let replicated = selects().find(|it| catalog.replicated.contains(&it.table))?;
        catalog.tables.get(&replicated.table).filter(|_| selects().any(Select::is_clock))
    }

    pub const OUTER: SelectId = 0;

    /// What the protocol works out once from a plan, for all its clients. Every caller must ask for the same type.
    pub fn memo<T: Any + Send + Sync>(&self, make: impl FnOnce(&Plan) -> T) -> &T {
        self.memo.get_or_init(|| Box::new(make(self))).downcast_ref().expect("a plan has one memo")
    }

    /// Whether either plan can be run in place of the other, with the other's constants.
    pub fn is_same_as(&self, other: &Plan) -> bool {
        if std::ptr::eq(self, other) {
            return true;
        }
        // The digest stands for what the two took from the catalog. A new field must be compared, or be named here.
        let Plan {
            digest,
            version,
            since,
            columns,
            window,
            replica,
            selects,
            uses_collation_report,
            charge,
            relations,
            aggregate,
            found_by,
            unlabelled_digest: _,
            format: _,
            table: _,
            tables: _,
            is_timed_by_client: _,
            had_wrong_rows: _,
            dependencies: _,
            memo: _,
        } = self;
        (aggregate, found_by) == (&other.aggregate, &other.found_by)
            && (digest, version, since, columns, window, replica, selects, uses_collation_report, charge)
                == (
                    &other.digest,
                    &other.version,
                    &other.since,
                    &other.columns,
                    &other.window,
                    &other.replica,
                    &other.selects,
                    &other.uses_collation_report,
                    &other.charge,
                )
            && relations.len() == other.relations.len()
            && relations.iter().zip(&other.relations).all(|(ours, theirs)| ours.is_same_as(theirs))
    }

    /// A window's limit. It is the subscription's last constant, so that windows of all sizes share the plan.
    pub fn limit(&self, params: &Params) -> Option<usize> {
        self.window.as_ref()?;
        str::from_utf8(params.last()?).ok()?.parse().ok()
    }

    /// The constants that a subscription gives the subqueries. If two are given the same, their results are the same.
    pub fn subquery_constants<'p>(&self, params: &'p Params) -> Vec<&'p [Box<[Key]>]> {
        let is_outermost =
            |select: &&Select| select.term.as_ref().is_some_and(|term| term.parent == Plan::OUTER);
        self.selects
            .iter()
            .filter(is_outermost)
            .map(|select| params.lists_in(select.constants.clone()))
            .collect()
    }

    /// Those that a subquery's filter reads itself, and not through a subquery of its own.
    pub fn own_constants<'p>(&self, select: SelectId, params: &'p Params) -> Vec<&'p [Key]> {
        let children =
            self.selects.iter().filter(|it| it.term.as_ref().is_some_and(|term| term.parent == select));
        let is_own = |number: &usize| !children.clone().any(|child| child.constants.contains(number));
        self.selects[select].constants.clone().filter(is_own).map(|number| &*params.all()[number]).collect()
    }

    /// A subscription's constants, apart from those of some of the subqueries.
    pub fn constants_outside(&self, params: &Params, subqueries: &[SelectId]) -> Vec<Box<[Key]>> {
        let is_inside =
            |number: &usize| subqueries.iter().any(|it| self.selects[*it].constants.contains(number));
        let outside = params.all().iter().enumerate().filter(|(number, _)| !is_inside(number));
        outside.map(|(_, keys)| keys.clone()).collect()
    }

    /// The columns whose values it reads or returns. One may come twice.
    pub fn used_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.with_relations().flat_map(|plan| plan.dependencies.used_columns())
    }

    /// Whether it may mean something else to a session whose time zone is not UTC.
    pub fn may_use_zone(&self) -> bool {
        self.with_relations().any(|plan| plan.dependencies.zone_use().is_some())
    }

    /// Whether planning the query against `catalog` would give this plan again, and the log has all the columns that
    /// it uses. It does not plan, so it is cheap.
    pub fn holds_in(&self, catalog: &Catalog) -> bool {
        self.with_relations().all(|plan| plan.dependencies.hold_in(catalog))
    }

    /// Whether the plan holds, or lacks only new labels of an enum that it orders. Planning again then gives the same
    /// [`Plan::version`], unless it is an aggregate that sends the labels' ranks.
    pub fn holds_but_for_labels(&self, catalog: &Catalog) -> bool {
        self.with_relations().all(|plan| plan.dependencies.hold_but_for_labels(catalog))
    }

    /// Whether a migration may have changed the meaning of only some of the queries that share this plan, which
    /// [`Plan::holds_in`] cannot tell. Either a subquery's table has gained a name that the plan reads elsewhere,
    /// which matters if the name was unqualified, or an enum was renamed, which matters if a cast named it.
    pub fn may_lose_a_name(&self, before: &Catalog, after: &Catalog) -> bool {
        self.with_relations().any(|plan| plan.dependencies.may_lose_a_name(&plan.tables[1..], before, after))
    }

    /// Whether a unique key has gone on which a subquery may rely, if a second row of that subquery can go unnoticed. Only an
    /// uncorrelated one outside a relation is checked by itself, and not just for the rows that it admits.
    pub fn may_lose_a_key(&self, before: &Catalog, after: &Catalog) -> bool {
        let has_lost_key = |select: &Select| {
            let tables = before.tables.get(&select.table).zip(after.tables.get(&select.table));
            tables
                .is_some_and(|(old, new)| old.unique_keys().any(|key| new.unique_keys().all(|it| it != key)))
        };
        self.with_relations().any(|plan| {
            let is_partly_checked = |select: &&Select| {
                select.needs_two_rows && !(select.output.0.is_empty() && std::ptr::eq(plan, self))
            };
            plan.selects.iter().filter(is_partly_checked).any(has_lost_key)
        })
    }

    /// The positions at which statistics that may have chosen the access paths were revised, in no order.
    pub fn revisions<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = Position> {
        self.with_relations().flat_map(|plan| plan.dependencies.revisions(catalog))
    }

    /// The latest of [`Plan::revisions`], or zero.
    pub fn revised_at(&self, catalog: &Catalog) -> Position {
        self.revisions(catalog).max().unwrap_or_default()
    }

    /// A hash of one subscription's access paths and their keys, which decide the order of its rows. Handles
    /// carry it, so it must be the same on every node.
    pub fn paths_hash(&self, params: &Params) -> u64 {
        let keys = self.selects[Plan::OUTER].paths.iter().map(|path| match path.keys {
            Keys::Constant(constant) => params.keys(constant),
            Keys::Values(_) => &[],
        });
        let digest = crate::digest(&(self.unlabelled_digest, Vec::from_iter(keys)));
        u64::from_le_bytes(*digest.first_chunk().expect("16 bytes"))
    }

    /// The arrangements that the plan needs: those of its access paths, and those in which the outer table's
    /// rows can be looked up by a subquery's values or by their times.
    pub fn arrangements(&self) -> Vec<Arrangement> {
        let paths = self
            .selects
            .iter()
            .flat_map(|select| select.paths.iter().map(|path| (select.table, &path.index)));
        let terms = self.selects.iter().filter_map(|select| select.term.as_ref());
        let terms = terms.filter(|term| term.parent == Plan::OUTER).filter_map(|term| term.index.as_ref());
        let times = self.selects[Plan::OUTER].time_columns().map(|column| &column.index);
        let indexes = paths.chain(terms.chain(times).map(|index| (self.table.id, index)));
        let own = indexes.map(|(table, index)| Arrangement { table, by: index.by.clone() });
        let distinct =
            BTreeSet::from_iter(own.chain(self.relations.iter().flat_map(RelationPlan::arrangements)));
        distinct.into_iter().collect()
    }
}

/// The outer query or a subquery.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Select {
    pub table: TableId,
    /// The access paths, of which there is at least one. Together they reach every row that matches.
    pub paths: Vec<AccessPath>,
    /// Ways to find the subscriptions that a row of the outer table may concern. Each route is complete by itself, and
    /// may use keys that have no arrangement. One by constants alone comes first. A subquery has none.
    pub routes: Vec<Vec<AccessPath>>,
    /// Whether every row that an access path reaches and [`Select::admits`] accepts is a match. If not, each
    /// must also be tested with [`Select::matches`].
    pub keyed: bool,
    /// Whether it is a narrowed shape whose access paths may reach rows that its own filter rejects.
    #[serde(skip)]
    pub(crate) reaches_hidden_rows: bool,
    /// Whether it is part of a named shape's filter, which may fail on some rows. It is in a digest only if it is set.
    #[serde(skip)]
    pub(crate) hides_failing_rows: bool,
    /// Whether a value is in the subquery's result only if two rows have it. Such a select finds out that another,
    /// which is used as one value, has too many rows. It is never `keyed`, and `reads` has the primary key.
    pub needs_two_rows: bool,
    /// The columns that [`Select::matches`] reads, in ascending order.
    pub reads: Vec<Slot>,
    /// Those of them that a row still needs once an access path has reached it. An array that only the paths read is
    /// left out.
    pub reads_when_reached: Vec<Slot>,
    /// Those of them that are jsonb. Digests have the columns' types already.
    #[serde(skip)]
    pub(crate) outlined: Vec<Slot>,
    /// The columns that a subquery selects. It is empty for the outer query, and for an uncorrelated
    /// `EXISTS`.
    pub output: KeySpec,
    /// How the enclosing filter uses this subquery. It is `None` for the outer query.
    pub term: Option<Term>,
    /// Its conditions on `now()`. They are in a digest only if there are any.
    #[serde(skip)]
    pub timed: Vec<crate::TimeCondition>,
    /// The conjuncts of the filter that are the same for every subscriber and cannot fail.
    pub(crate) fixed: Expr,
    /// The other conjuncts, which have parameters or subqueries, or can fail.
    pub(crate) varying: Expr,
    /// The same without the conditions on arrays that the access paths have proved, if there are any.
    pub(crate) unproved: Option<Expr>,
    /// The numbers of the constants that it and its subqueries use.
    pub(crate) constants: Range<usize>,
}

impl Select {
    /// Whether the row passes the part of the filter that is the same for every subscriber. A row that fails
    /// it matches for nobody. The planner keeps that part small, so this takes time in proportion to the row's size.
    pub fn admits(&self, row: &Row) -> bool {
        Evaluator { row, subscription: None, memo: None, allowance: &Allowance::unlimited() }
            .is(&self.fixed, true)
            == Ok(true)
    }

    /// The conditions of one subscription's filter that a store can test, if there are any.
    pub fn store_filter(&self, params: &Params) -> Option<Filter> {
        Filter::of([self.fixed.clone(), self.varying.clone()], &self.reads, params)
    }

    /// What a view keeps of a subquery's row, for [`Select::matches_reached`].
    pub fn keep(&self, row: &Row) -> Row {
        sv_expr::with_outlines(row.keep(&self.reads_when_reached), &self.outlined)
    }

    /// How many operators and operands the filter has, as a measure of what it costs to evaluate.
    pub fn size(&self) -> usize {
        self.fixed.size() + self.varying.size()
    }

    /// Whether a guard, which is a conjunct that reads no column, keeps every row from the subscription. One that fails
    /// does not count, since only a row can report its error.
    pub fn is_shut(&self, params: &Params, views: &dyn Subqueries) -> bool {
        let varying = &self.varying;
        let conjuncts =
            if varying.op == Op::And { &varying.arguments } else { std::slice::from_ref(varying) };
        let mut guards = conjuncts.iter().filter(|it| !it.has(&|op| matches!(op, Op::Column { .. })));
        guards.any(|guard| passes(&[guard], (&Row::default(), &[]), params, views) == Ok(false))
    }

    /// Whether the whole filter is true of the row, for one subscription. It fails if that takes too much work.
    pub fn matches(&self, row: &Row, params: &Params, views: &dyn Subqueries) -> Result<bool, EvalError> {
        _ = planted!("narrowing-tests-hidden-rows") && self.passes_narrowing(row, params, views)?;
        Ok(passes(&[&self.fixed, &self.varying], (row, &self.reads), params, views)
            .or_else(|it| self.on_failure(it))?
            && self.passes_narrowing(row, params, views)?)
    }

    /// The same for a row that is in one of the groups that the subscription's access paths reach. It does not search
    /// an array again for the element by which the row was found, since each of 40,000 members would have to.
    pub fn matches_reached(
        &self,
        row: &Row,
        params: &Params,
        views: &dyn Subqueries,
    ) -> Result<bool, EvalError> {
        let varying = self.unproved.as_ref().unwrap_or(&self.varying);
        Ok(passes(&[&self.fixed, varying], (row, &self.reads_when_reached), params, views)
            .or_else(|it| self.on_failure(it))?
            && self.passes_narrowing(row, params, views)?)
    }

    /// A named shape permits only the rows of which its filter is true, and an error would show that another exists.
    /// Leaving a row out of a subquery could admit others, so that stays an error, which the outer select passes on.
    /// A client's subquery is a named shape too.
    fn on_failure(&self, error: EvalError) -> Result<bool, EvalError> {
        let is_shape = self.term.is_none() || among(conjuncts(&self.varying)).is_some();
        match (self.hides_failing_rows && error.is_certain(), is_shape) {
            (false, _) => Err(error),
            (true, true) => Ok(false),
            (true, false) => Err(EvalError("a cast or some arithmetic fails on a row of a subquery")),
        }
    }
}

/// An arrangement's id together with its key columns, so that a row's key can be made without the catalog.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Index {
    pub arrangement: ArrangementId,
    pub by: KeySpec,
}

impl Index {
    pub(crate) fn new(table: TableId, by: KeySpec) -> Index {
        Index { arrangement: Arrangement { table, by: by.clone() }.id(), by }
    }
}

/// A way to reach rows: an arrangement, and the keys to look up in it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AccessPath {
    pub index: Index,
    pub keys: Keys,
    /// If the keys are a subquery's values, and the outer filter also lists them, the number of that list. No other value
    /// has a row that matches.
    #[serde(skip)]
    pub only: Option<usize>,
    /// Identifies the view that stores a subquery's values along this path. Paths with equal digests share a
    /// view, even in different plans. The digest covers the table, the index, the output, the fixed part of
    /// the filter, `reads` unless the select is `keyed`, and the schema versions of all these.
    pub view: Digest,
}

impl AccessPath {
    /// Whether it reads the whole table for every subscriber.
    pub fn is_scan(&self) -> bool {
        self.index.by.is_whole_table() && matches!(self.keys, Keys::Constant(_))
    }
}

/// Where an access path gets its keys from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Keys {
    /// The list with this number in [`Params::keys`]. A scan has one key, the empty one. It has none if the
    /// filter is a constant false.
    Constant(usize),
    /// The values of this subquery. Its [`Term`] is positive, and has the same index as the path, except that
    /// an uncorrelated `EXISTS` that is only in a route has none.
    Values(SelectId),
}

/// A condition of the form `left IN (subquery)`. `EXISTS` and joins are rewritten into this form.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Term {
    /// The select whose filter has the condition.
    pub parent: SelectId,
    /// The index in which the subquery's values can be looked up. It exists only if the left side is plain
    /// columns whose keys are equal as bytes to the values that they equal in SQL.
    pub index: Option<Index>,
    /// Whether only `AND` and `OR` enclose the condition. SQL's unknown then has the same effect as false.
    pub positive: bool,
    /// How many of the columns follow the NULL rules of `IN`. An `EXISTS` has none, and is never unknown. The filter says
    /// so too, so a digest need not.
    #[serde(skip)]
    pub listed: usize,
}

impl Term {
    /// Whether a value of the subquery matters only to the rows whose left side equals it.
    pub fn ignores_nulls(&self) -> bool {
        self.positive || self.listed == 0
    }
}
