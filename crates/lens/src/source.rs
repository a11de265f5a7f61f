//! What a lens needs of the world, and how it says that it cannot go on.

use std::sync::Arc;

use sv_limits::Fuel;
use sv_model::{Cursor, EvalError, Group, Page, Position, Row, Want};
use sv_query::Filter;

/// The query must go on as a subscription of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GivesUp {
    /// Its events could not be put in the order that its own access paths give them.
    OtherPaths,
    /// Its scope hears of every change to the table.
    Scan,
    /// Its filter, its order or its aggregate fails on a row. The engine knows whether that row matters.
    RowFails,
    /// It would have to read or hold too many rows. The engine shares such work among the members of a team.
    TooManyRows,
    /// A window disagrees with its scope's events. That is a bug.
    Inconsistent,
}

impl From<EvalError> for GivesUp {
    fn from(_: EvalError) -> GivesUp {
        GivesUp::RowFails
    }
}

/// One scope's views, and the store. Every answer is exact at the position that is asked for.
pub trait Source: Sync {
    type Error: From<GivesUp> + Send;

    /// [`sv_engine::Engine::groups_at`].
    fn groups(&self, at: Position) -> impl Future<Output = Result<Vec<Group>, Self::Error>> + Send;

    /// [`sv_engine::Engine::admits`], for all of the rows.
    fn admits(
        &self,
        at: Position,
        rows: Vec<(Row, Option<Group>)>,
    ) -> impl Future<Output = Result<Vec<bool>, Self::Error>> + Send;

    /// A page of about [`Source::page_bytes`]. The groups are ascending and distinct, and there is at least one.
    fn read(
        &self,
        groups: &[Group],
        want: Want,
        after: Option<Cursor>,
        filter: Option<Arc<Filter>>,
    ) -> impl Future<Output = Result<Page, Self::Error>> + Send;

    fn page_bytes(&self) -> usize;

    fn fuel(&self) -> &Fuel;

    /// A window is about to read rows that a change has left it without.
    fn note_refill(&self);
}
