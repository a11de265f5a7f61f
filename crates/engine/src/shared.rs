//! The part of the engine's state that does not depend on who subscribes. Only the writer changes it.

use std::sync::Arc;

use sv_model::{Catalog, Epoch, Mark, Position};

use crate::caches::{Directories, OwnRows};
use crate::empty_groups::EmptyGroups;
use crate::group_sizes::GroupSizes;
use crate::ids::PlanId;
use crate::loads::Loads;
use crate::oversized::Oversized;
use crate::plans::Plans;
use crate::routing::Router;
use crate::summaries::Summaries;
use crate::tallies::Tallies;
use crate::tuning::Tuning;
use crate::usage::Part;
use crate::views::{Horizon, Views};

pub struct Shared {
    pub tuning: Arc<Tuning>,
    /// How many ticks there have been.
    pub tick: u64,
    pub horizon: Horizon,
    pub epoch: Epoch,
    pub catalog: Arc<Catalog>,
    /// How much of the log has been applied.
    pub mark: Mark,
    pub views: Views,
    pub empty: EmptyGroups,
    pub own_rows: OwnRows,
    pub summaries: Summaries,
    pub tallies: Tallies,
    pub sizes: GroupSizes,
    pub oversized: Oversized,
    pub plans: Plans,
    pub loads: Loads,
}

impl Shared {
    pub fn new(tuning: Arc<Tuning>) -> Shared {
        let (tick, horizon, epoch, catalog, summaries, sizes, plans, loads) = Default::default();
        let (mark, views) = (Mark::whole(Position::default()), Views::new(tuning.clone()));
        let (empty, own_rows) =
            (EmptyGroups::new(Directories::new(tuning.clone())), OwnRows::new(tuning.clone()));
        Shared {
            tuning,
            tick,
            horizon,
            epoch,
            catalog,
            mark,
            views,
            empty,
            own_rows,
            summaries,
            tallies: Tallies::default(),
            sizes,
            oversized: Oversized::default(),
            plans,
            loads,
        }
    }

    pub fn frontier(&self) -> Position {
        self.mark.frontier()
    }

    pub fn router(&self, plan: PlanId) -> Router<'_> {
        self.plans.router(&self.views, plan)
    }

    /// Whether the views' history is over its bound in bytes.
    pub fn is_history_full(&self) -> bool {
        self.views.history_bytes()
            > self.views.others.leaves(Part::History, self.tuning.limits.history_bytes())
    }
}
