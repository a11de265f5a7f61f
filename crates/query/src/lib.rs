//! SQL to a typed plan, and evaluation exactly as Postgres does it. There is no I/O here.

mod plan;

pub use plan::*;
