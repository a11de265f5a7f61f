//! Turns a client's SQL filter into a plan. There is no I/O here.
//!
//! `parse` turns a [`Shape`] into a [`Query`]. `bind` resolves its names and types against the catalog.
//! `planner` lifts its constants out into [`Params`], and `paths` chooses how its rows are reached. That
//! leaves a [`Plan`], which everyone with the same query shares. [`sv_expr`] runs a plan's filter on a row, and
//! `dependencies` says whether a migration has invalidated it. A [`Recipe`] gives a plan's constants for other values,
//! without any of those steps.

mod aggregate;
mod bind;
mod bounds;
mod clock;
mod collations;
mod common;
mod dependencies;
mod estimates;
mod examples;
mod explain;
mod footprint;
mod joins;
mod local_time;
mod lookups;
mod narrowing;
mod null_sides;
mod order_by;
mod parse;
mod paths;
mod permission;
mod plan;
mod planner;
mod query;
mod recipe;
mod relations;
mod scans;
mod scope;
mod screen;
mod sent_rows;
mod targets;
mod values;

pub use aggregate::{Aggregate, AggregateFunction, Difference, Fold, Grouping, Part, ResultColumn};
pub use clock::{Crossed, TimeColumn, TimeCondition, TimeRange};
pub use collations::{CollationChoice, Collations, KnownCollation, KnownCollations};
pub use common::CommonConditions;
pub use explain::Partitions;
pub use joins::{Joined, Joins};
pub use narrowing::Narrowing;
pub use null_sides::NullSides;
pub use order_by::OrderBy;
pub use parse::Lexeme;
pub use paths::client_keys::Charge;
pub use permission::Permission;
pub use plan::{AccessPath, Index, Keys, Plan, Select, Term};
pub use query::{HOW_TO_PAGE, KeyChoice, Query, QueryError, ReplicaMode, Shape, Window};
pub use recipe::Recipe;
pub use relations::{Link, MAX_RELATIONS, Related, RelationPlan, RowsPassed};
pub use screen::Screen;
pub use sv_expr::{Filter, Origin, Params, RowMemo, SECOND_ROW, SelectId, Subqueries, junction, might_equal};
pub use sv_model::EvalError;
use sv_model::value;
pub use values::Values;

/// A collision-resistant hash, the same on every node and in every build.
pub type Digest = [u8; 16];

fn digest(value: &impl serde::Serialize) -> Digest {
    let hash =
        blake3::hash(&postcard::to_extend(value, Vec::with_capacity(1024)).expect("plain data encodes"));
    *hash.as_bytes().first_chunk().expect("32 bytes")
}
