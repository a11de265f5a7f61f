//! All that a task can change in what is shared.
//!
//! A task holds references into [`Shared`](crate::shared::Shared) while it runs, so it leaves a request for the writer.
//! The writer must take the requests in order, and before it makes any change of its own: a hold
//! must come before the next trim, and a load or a watch before the next batch.

use std::sync::Arc;

use sv_model::{Group, Key, Position};
use sv_query::Params;

use crate::ids::{FamilyId, LoadId, PlanId, ViewId};
use crate::interface::ReadRequest;
use crate::loads::Asker;
use crate::reach::ViewKey;
use crate::reads::PageSummary;
use crate::scheduler::Task;
use crate::tallies::Scope;
use crate::views::Hold;

pub enum Request {
    /// Keep these views' history.
    Hold(Vec<ViewId>, Hold),
    /// Hydrate these views from a position, and then wake the asker's task.
    Load { asker: Asker, views: Vec<ViewKey>, from: Position },
    /// The same for the views of related rows, which no access path of the plan names.
    LoadRelated { asker: Asker, views: Vec<(FamilyId, Key)>, from: Position },
    /// The task waits for no load any more.
    Leave(Task, Leaving),
    /// Divide a slow load, since the store may have the rows of some of its views.
    Divide(LoadId),
    /// These groups are about to be read. Notice any change to them, so that the answer can show which are empty.
    Watch(Arc<[Group]>),
    /// Keep the first rows of this view, for the plan's windows.
    Summarise(PlanId, ViewId),
    /// Keep these tallies, for the plan's aggregates that have such constants.
    Tally(PlanId, Box<(Params, Vec<Scope>)>),
    /// The store has given this answer to a read.
    Learn(Box<(ReadRequest, PageSummary)>),
}

pub enum Leaving {
    /// The loads that are then trying a locked table for nobody are ended.
    ForGood,
    /// It is about to ask again for the views that it still lacks, so the loads go on.
    ToAskAgain,
    /// As `ForGood`. When it asks again it reads its own views, if those who are reading them have met a lock.
    ToReadApart,
}
