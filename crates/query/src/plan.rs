//! What the rest of the engine knows about a query.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_log::{
    Arrangement, ArrangementId, Catalog, Key, KeySpec, Position, Row, Slot, Table, TableId, TableName,
};

/// A subset of a table, in the client's own words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shape {
    pub table: String,
    pub filter: Option<String>,
    /// The values of `$1`, `$2` and so on.
    pub params: BTreeMap<u32, String>,
    /// The comma list as it was sent.
    pub columns: Option<String>,
    pub replica: Replica,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Replica {
    /// Updates carry the key and the changed columns, and deletes the key.
    #[default]
    Default,
    Full,
}

/// A shape that cannot be served. The message says what to change.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{message}")]
pub struct QueryError {
    /// The request parameter at fault: `table`, `where`, `params` or `columns`.
    pub parameter: &'static str,
    pub message: String,
}

/// An error that Postgres would raise too, such as a division by zero.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct EvalError(pub &'static str);

/// A shape that has been parsed, but not yet checked against the catalog.
pub struct Query {}

impl Query {
    pub fn parse(_shape: &Shape) -> Result<Query, QueryError> {
        todo!()
    }

    /// Every table that it names, the outer one first. They must join before it can be planned.
    pub fn tables(&self) -> Vec<TableName> {
        todo!()
    }

    /// Names the shape, parameters included, whatever the catalog says. It is the same on every node and
    /// in every build, since handles carry it.
    pub fn hash(&self) -> u64 {
        todo!()
    }

    /// A pure function of the query and the catalog's tables.
    pub fn plan(&self, _catalog: &Catalog) -> Result<(Plan, Params), QueryError> {
        todo!()
    }
}

/// A collision-resistant hash, the same on every node and in every build.
pub type Digest = [u8; 16];

/// An index into [`Plan::selects`].
pub type SelectId = usize;

/// A query with every constant lifted out into [`Params`], so that all users of one query share it
/// whether they write `$1` or a literal, and however long their `IN` lists are.
#[derive(Debug)]
pub struct Plan {
    /// Equal digests mean interchangeable plans. It covers the identity, generation and type of all that
    /// the query reads or returns and nothing else, so a harmless migration leaves it alone.
    pub digest: Digest,
    /// The newest of those generations. The plan means nothing before it.
    pub since: Position,
    /// The outer table.
    pub table: Arc<Table>,
    /// The columns that clients are sent, ascending.
    pub columns: Vec<Slot>,
    pub replica: Replica,
    /// The outer query, then every subquery after its parent.
    pub selects: Vec<Select>,
}

impl Plan {
    pub const OUTER: SelectId = 0;

    /// Whether the plan is still what planning against `catalog` would give.
    pub fn holds_in(&self, _catalog: &Catalog) -> bool {
        todo!()
    }

    /// All that its paths name, and the terms of the outer query.
    pub fn arrangements(&self) -> Vec<Arrangement> {
        todo!()
    }
}

/// The outer query or a subquery.
#[derive(Debug)]
pub struct Select {
    pub table: TableId,
    /// Every row that matches is reached by at least one of these. There is always at least one.
    pub paths: Vec<Path>,
    /// Whether matching is exactly [`Select::admits`] and being reached by a path. If not, it takes
    /// [`Select::matches`].
    pub keyed: bool,
    /// The columns that [`Select::matches`] reads, ascending.
    pub reads: Vec<Slot>,
    /// What a subquery selects. Empty for the outer query.
    pub output: KeySpec,
    /// Where a subquery is used. Each is used once.
    pub term: Option<Term>,
}

impl Select {
    /// The part of the filter that has no parameter or subquery and cannot fail. [`Select::matches`]
    /// implies it.
    pub fn admits(&self, _row: &Row) -> bool {
        todo!()
    }

    /// Whether the whole filter is true.
    pub fn matches(&self, _row: &Row, _params: &Params, _views: &dyn Subqueries) -> Result<bool, EvalError> {
        todo!()
    }
}

/// An arrangement, ready to take keys from rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Index {
    pub arrangement: ArrangementId,
    pub by: KeySpec,
}

/// A way to reach rows: some groups of an arrangement.
#[derive(Debug)]
pub struct Path {
    pub index: Index,
    pub keys: Keys,
    /// For a subquery, paths with equal digests can share a view, in any plan. It covers the table, the
    /// index, the output, the filter of `admits`, `reads` unless `keyed`, and their generations.
    pub view: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Keys {
    /// Those in [`Params::keys`] under this number. A scan has one key, the empty one.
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

/// One subscription's constants. It is small, since there is one for each.
#[derive(Debug)]
pub struct Params {}

impl Params {
    /// Ascending and distinct, and none has a NULL.
    pub fn keys(&self, _constant: usize) -> &[Key] {
        todo!()
    }

    /// With [`Plan::digest`], it names a subscription.
    pub fn digest(&self) -> Digest {
        todo!()
    }
}

/// The results of a plan's subqueries, for one subscription at one position.
pub trait Subqueries {
    /// Whether the result has exactly this value, taking NULL to be a value like any other. It is cheap.
    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError>;

    /// Whether any value passes the test. It walks the result, so it is only for SQL's NULL rules.
    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError>;
}
