//! What a lens needs of the world, and how it says that it cannot go on.

use std::sync::Arc;

use sv_engine::Candidate;
use sv_limits::{Account, Fuel};
use sv_model::{Cursor, EvalError, Group, Key, Page, Position, Row, Want, Xid};
use sv_query::{Filter, Fold, Plan};

use crate::fit::Lens;
use crate::scan::Reach;

/// The query must go on as a subscription of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GivesUp {
    /// Its events could not be put in the order that its own access paths give them.
    OtherPaths,
    /// Its scope hears of every change to the table.
    Scan,
    /// A relation's filter uses `now()`.
    Time,
    /// Its filter, its order or its aggregate fails on a row. The engine knows whether that row matters.
    RowFails,
    /// It would have to read too many groups. The engine shares such work among the members of a team.
    TooManyGroups,
    /// It would have to read or hold too many rows.
    TooManyRows,
    /// A window disagrees with its scope's events. That is a bug.
    Inconsistent,
}

impl From<EvalError> for GivesUp {
    fn from(_: EvalError) -> GivesUp {
        GivesUp::RowFails
    }
}

/// What all the lenses of a worker share.
pub trait Commons: Send + Sync {
    fn account(&self) -> &Account;

    /// The part of that in which windows keep the rows that the row cache lacks.
    fn whole_rows(&self) -> &Account;

    /// A scope's change as a query sends it. All the queries of one format should get the same copy, so that it is encoded once.
    fn copy(&self, of_scope: &Arc<Candidate>, plan: &Plan, group: Group) -> Arc<Candidate>;

    /// The same for a row that a transaction has not written, but has pushed out of a window or let into one.
    fn displaced(
        &self,
        plan: &Plan,
        transaction: (Position, Xid),
        place: (Group, &Key),
        rows: [Option<&Row>; 2],
    ) -> Arc<Candidate>;
}

/// Gives the row of a group that has a primary key at a position, if that needs no read.
pub type LookUp<'a> = &'a dyn Fn(&Group, &Key, Position) -> Option<Row>;

/// One scope's views, and the store. Every answer is exact at the position that is asked for.
pub trait Source: Sync {
    type Error: From<GivesUp> + Send;

    /// [`sv_engine::Engine::groups_at`]. It is `None` if there are more than so many, or than any lens may read.
    fn groups(
        &self,
        at: Position,
        most: usize,
    ) -> impl Future<Output = Result<Option<Vec<Group>>, Self::Error>> + Send;

    /// [`sv_engine::Engine::groups_among`].
    fn groups_among(
        &self,
        at: Position,
        groups: Vec<Group>,
    ) -> impl Future<Output = Result<Vec<Group>, Self::Error>> + Send;

    /// [`sv_engine::Engine::permission_at`].
    fn permission(&self, at: Position) -> impl Future<Output = Result<Option<Filter>, Self::Error>> + Send;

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

    /// The same for related rows. Nobody is charged for it, since a user's budget would tell of the rows that they may not see.
    fn read_unpaid(
        &self,
        groups: &[Group],
        want: Want,
        after: Option<Cursor>,
    ) -> impl Future<Output = Result<Page, Self::Error>> + Send;

    /// See [`LookUp`].
    fn look_up(&self, group: &Group, primary_key: &Key, at: Position) -> Option<Row>;

    /// One that has no groups yet.
    fn watch(&self) -> Box<dyn Watch>;

    /// The part of the account that the reader's user may have for related rows.
    fn share(&self) -> Account;

    /// The sum of the [tallies](Lens::tally) of any parts that the groups are divided into.
    fn fold(&self, lens: &Lens, reach: &Reach) -> impl Future<Output = Result<Fold, Self::Error>> + Send;

    /// Whether a read of so many groups costs enough for a window to follow more rows.
    fn are_many(&self, groups: usize) -> bool;

    fn page_bytes(&self) -> usize;

    fn fuel(&self) -> &Fuel;

    /// A window is about to read rows that a change has left it without.
    fn note_refill(&self);
}

/// Hears of the changes to the groups on which a lens's related rows depend, and wakes its reader. It may give false alarms.
pub trait Watch: Send + Sync {
    /// The last position at which one of the groups may have changed.
    fn changed_through(&self) -> Position;

    /// Whether that may concern this group, since the lens last had all the changes.
    fn may_have_changed(&self, group: &Group) -> bool;

    /// The lens has taken the changes up to a position.
    fn pass(&mut self, after: Position);

    /// Watches these groups, whose changes the lens has taken up to a position. The log may be further already.
    fn set(&mut self, groups: &mut dyn Iterator<Item = Group>, after: Position);

    fn bytes(&self) -> usize;
}
