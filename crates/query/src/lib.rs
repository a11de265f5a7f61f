//! SQL to a typed plan, and evaluation exactly as Postgres does it. There is no I/O here.
//!
//! A [`Shape`] is parsed into a [`Query`] (`parse`). Its names and types are resolved against the catalog
//! (`bind`). Then its constants are lifted out into [`Params`] and its paths are chosen (`planner`,
//! `paths`), which leaves a [`Plan`] that everyone with the same query shares. `eval` runs it on a row.

mod bind;
mod dependencies;
mod eval;
mod explain;
mod expr;
mod function;
mod params;
mod parse;
mod paths;
mod plan;
mod planner;
mod query;

pub use params::Params;
pub use plan::{AccessPath, Index, Keys, Plan, Select, SelectId, Subqueries, Term};
pub use query::{Origin, Query, QueryError, Replica, Shape};
pub use sv_model::EvalError;
use sv_model::value;

/// A collision-resistant hash, the same on every node and in every build.
pub type Digest = [u8; 16];

fn digest(value: &impl serde::Serialize) -> Digest {
    let hash = blake3::hash(&postcard::to_stdvec(value).expect("plain data encodes"));
    *hash.as_bytes().first_chunk().expect("32 bytes")
}
