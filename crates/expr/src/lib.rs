//! Typed expressions, evaluated on a row exactly as Postgres would. There is no I/O here, and no SQL text.
//!
//! The query crate makes an [`Expr`] from a client's SQL, and lifts its constants out into [`Params`]. Any role can then
//! test rows with [`passes`], without the parser or the planner. The caller answers for any [`Subqueries`].

mod eval;
mod expr;
mod filter;
mod function;
mod narrowing;
mod outline;
mod params;
mod prepared;
mod row_memo;
mod strings;
mod subqueries;

pub use eval::{Evaluator, junction, passes};
pub use expr::{Comparison, Expr, ListPart, Op, Origin, Place, SelectId, Subquery};
pub use filter::Filter;
pub use function::Function;
pub use outline::with_outlines;
pub use params::Params;
pub use row_memo::RowMemo;
pub use strings::StringFunction;
pub use subqueries::{NoSubqueries, SECOND_ROW, Subqueries, might_equal};
