//! What the rest of the engine knows about a query.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;
use sv_model::{Arrangement, ArrangementId, Catalog, Key, KeySpec, Position, Row, Slot, Table, TableId};

use crate::dependencies::Dependencies;
use crate::eval::Context;
use crate::expr::Expr;
use crate::{Digest, EvalError, Params, Replica};

/// An index into [`Plan::selects`].
pub type SelectId = usize;

/// A query with every constant lifted out into [`Params`], so that all users of one query share it
/// whether they write `$1` or a literal, and however long their `IN` lists are.
#[derive(Debug)]
pub struct Plan {
    /// Equal digests mean interchangeable plans. It covers the identity, schema version and type of all that
    /// the query reads or returns and nothing else, so a harmless migration leaves it alone.
    pub digest: Digest,
    /// The newest of those schema versions. The plan means nothing before it.
    pub since: Position,
    /// The outer table.
    pub table: Arc<Table>,
    /// The columns that clients are sent, ascending.
    pub columns: Vec<Slot>,
    pub replica: Replica,
    /// The outer query, then every subquery after its parent.
    pub selects: Vec<Select>,
    /// The table of each select, as it was when planned.
    pub tables: Vec<Arc<Table>>,
    pub(crate) dependencies: Dependencies,
}

impl Plan {
    pub const OUTER: SelectId = 0;

    /// Whether planning the query against `catalog` would give this plan again. It does not plan, so it is cheap.
    pub fn holds_in(&self, catalog: &Catalog) -> bool {
        self.dependencies.hold_in(catalog)
    }

    /// Whether a migration may have changed the meaning of only some of the queries that share this plan, which
    /// [`Plan::holds_in`] cannot tell. Either a subquery's table has gained a name that the plan reads elsewhere,
    /// which matters if the name was unqualified, or an enum was renamed, which matters if a cast named it.
    pub fn may_lose_a_name(&self, before: &Catalog, after: &Catalog) -> bool {
        self.dependencies.may_lose_a_name(&self.tables[1..], before, after)
    }

    /// All that its paths name, and the terms of the outer query.
    pub fn arrangements(&self) -> Vec<Arrangement> {
        let paths = self
            .selects
            .iter()
            .flat_map(|select| select.paths.iter().map(|path| (select.table, &path.index)));
        let terms = self.selects.iter().filter_map(|select| select.term.as_ref());
        let terms = terms.filter(|term| term.parent == Plan::OUTER).filter_map(|term| term.index.as_ref());
        let indexes = paths.chain(terms.map(|index| (self.table.id, index)));
        let distinct: BTreeSet<_> =
            indexes.map(|(table, index)| Arrangement { table, by: index.by.clone() }).collect();
        distinct.into_iter().collect()
    }
}

/// The outer query or a subquery.
#[derive(Debug)]
pub struct Select {
    pub table: TableId,
    /// Every row that matches is reached by at least one of these. There is always at least one.
    pub paths: Vec<AccessPath>,
    /// Whether matching is exactly [`Select::admits`] and being reached by a path. If not, it takes
    /// [`Select::matches`].
    pub keyed: bool,
    /// The columns that [`Select::matches`] reads, ascending.
    pub reads: Vec<Slot>,
    /// What a subquery selects. Empty for the outer query, and for an `EXISTS` with no correlation.
    pub output: KeySpec,
    /// Where a subquery is used. Each is used once.
    pub term: Option<Term>,
    /// The filter is this and `varying`.
    pub(crate) fixed: Expr,
    pub(crate) varying: Expr,
}

impl Select {
    /// The part of the filter that has no parameter or subquery and cannot fail. [`Select::matches`]
    /// implies it.
    pub fn admits(&self, row: &Row) -> bool {
        Context { row, subscription: None }.is(&self.fixed, true) == Ok(true)
    }

    /// How many operators and operands the filter has, as a measure of what it costs to evaluate.
    pub fn size(&self) -> usize {
        fn size(expr: &Expr) -> usize {
            1 + expr.arguments.iter().map(size).sum::<usize>()
        }
        size(&self.fixed) + size(&self.varying)
    }

    /// Whether the whole filter is true.
    pub fn matches(&self, row: &Row, params: &Params, views: &dyn Subqueries) -> Result<bool, EvalError> {
        Ok(self.admits(row)
            && Context { row, subscription: Some((params, views)) }.is(&self.varying, true)?)
    }
}

/// An arrangement, ready to take keys from rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Index {
    pub arrangement: ArrangementId,
    pub by: KeySpec,
}

impl Index {
    pub(crate) fn new(table: TableId, by: KeySpec) -> Index {
        Index { arrangement: Arrangement { table, by: by.clone() }.id(), by }
    }
}

/// A way to reach rows: some groups of an arrangement.
#[derive(Debug)]
pub struct AccessPath {
    pub index: Index,
    pub keys: Keys,
    /// For a subquery, paths with equal digests can share a view, in any plan. It covers the table, the
    /// index, the output, the filter of `admits`, `reads` unless `keyed`, and their schema versions.
    pub view: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Keys {
    /// Those in [`Params::keys`] under this number. A scan has one key, the empty one, or none if
    /// the filter is plainly false.
    Constant(usize),
    /// The values of a subquery whose term is positive and has this path's index.
    Values(SelectId),
}

/// `… IN (subquery)`, as the filter around it uses it.
#[derive(Debug)]
pub struct Term {
    pub parent: SelectId,
    /// Set if the left side is plain columns, whose key is equal as bytes to the value that it equals.
    pub index: Option<Index>,
    /// Whether it is under nothing but AND and OR, so that unknown is as good as false.
    pub positive: bool,
}

/// The results of a plan's subqueries, for one subscription at one position.
pub trait Subqueries {
    /// Whether the result has exactly this value, taking NULL to be a value like any other. It is cheap.
    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError>;

    /// Whether any value passes the test. It walks the result, so it is only for SQL's NULL rules.
    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError>;
}
