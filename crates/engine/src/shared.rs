//! The part of the engine's state that does not depend on who subscribes. Only the writer changes it.

use std::sync::Arc;

use sv_model::{Catalog, Epoch, Mark, Position};

use crate::empty_groups::EmptyGroups;
use crate::group_sizes::GroupSizes;
use crate::ids::PlanId;
use crate::interface::Limits;
use crate::loads::Loads;
use crate::plans::Plans;
use crate::routing::Router;
use crate::views::{Horizon, Views};

pub struct Shared {
    pub limits: Limits,
    /// How many ticks there have been.
    pub tick: u64,
    pub horizon: Horizon,
    pub epoch: Epoch,
    pub catalog: Arc<Catalog>,
    /// How much of the log has been applied.
    pub mark: Mark,
    pub views: Views,
    pub empty: EmptyGroups,
    pub sizes: GroupSizes,
    pub plans: Plans,
    pub loads: Loads,
}

impl Shared {
    pub fn new(limits: Limits) -> Shared {
        let (tick, horizon, epoch, catalog, views, empty, sizes, plans, loads) = Default::default();
        let mark = Mark::whole(Position::default());
        Shared { limits, tick, horizon, epoch, catalog, mark, views, empty, sizes, plans, loads }
    }

    pub fn frontier(&self) -> Position {
        self.mark.frontier()
    }

    pub fn router(&self, plan: PlanId) -> Router<'_> {
        self.plans.router(&self.views, plan)
    }

    /// Whether the views' history is over its bound in bytes.
    pub fn is_history_full(&self) -> bool {
        self.views.history_bytes() > self.limits.view_bytes / 4
    }
}
