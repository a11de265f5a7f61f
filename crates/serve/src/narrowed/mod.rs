//! A narrowed query that is derived from its scope by a [`Lens`], and has no subscription of its own.
//!
//! To the protocols it is a subscription like any other. Its client refers to the scope's tail, and has
//! the query's own plan, identity and order of rows from here. If the lens gives up, the client goes on from the same place
//! with the query's own subscription, which gives the same stream.

mod audiences;
mod crossings;
mod home;
mod left;
mod listings;
mod parked;
mod tallies;
mod teams;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use sv_engine::{Ending, Identity, identity};
use sv_lens::{GivesUp, Lens};
use sv_limits::Charge;
use sv_model::{Group, Key, Position, Row, SourceHistory};
use sv_query::Digest;

pub(crate) use self::audiences::Audiences;
pub(crate) use self::crossings::Crossings;
pub(crate) use self::home::home_of;
pub(crate) use self::left::{Left, Missed};
pub(crate) use self::listings::Listings;
pub(crate) use self::parked::{Lingering, Parked};
pub(crate) use self::tallies::Tallies;
pub(crate) use self::teams::{LARGE_TEAM, Teams, watch_teams};
use crate::forms::Form;
use crate::kept_shape::KeptShape;
use crate::node::Node;
use crate::planner::Planner;
use crate::refusal::Refusal;
use crate::registry::Paths;
use crate::shared::{Shared, Weights};

/// What all of a worker's narrowed queries share.
pub(crate) struct Host {
    pub node: Arc<Node>,
    pub planner: Planner,
    pub audiences: Audiences,
    pub tallies: Tallies,
    pub listings: Listings,
    pub teams: Teams,
    pub crossings: Crossings,
}

pub(crate) struct Narrowed {
    pub host: Arc<Host>,
    pub lens: Lens,
    pub form: Arc<Form>,
    pub shape: KeptShape,
    pub name: Digest,
    pub scope_name: Digest,
    /// These four are as in a [`Shared`].
    pub identity: Identity,
    pub paths: u64,
    pub chosen_at: AtomicU64,
    pub weights: Weights,
    /// Where the catalog began under which it was last found to have the best access paths.
    pub paths_checked: AtomicU64,
    pub left: Left,
    /// Its own subscription, once the lens has given up.
    pub own: OnceLock<Arc<Shared>>,
    pub _seat: Option<Arc<()>>,
    pub _charge: Charge,
}

/// Why a lens has no answer.
pub(crate) enum Stop {
    Refused(Refusal),
    /// The query's own subscription must answer. The reason is a label for a metric.
    GivesUp(&'static str),
}

impl From<GivesUp> for Stop {
    fn from(reason: GivesUp) -> Stop {
        Stop::GivesUp(label(reason))
    }
}

/// Only the query's own subscription can tell whether its client must refetch, or is refused for good.
impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Stop {
        match refusal {
            Refusal::Unavailable(_) => Stop::Refused(refusal),
            _ => Stop::GivesUp("scope_failed"),
        }
    }
}

pub(crate) fn label(reason: GivesUp) -> &'static str {
    match reason {
        GivesUp::OtherPaths => "other_paths",
        GivesUp::Scan => "scan",
        GivesUp::Time => "time",
        GivesUp::RowFails => "row_failed",
        GivesUp::TooManyGroups => "many_groups",
        GivesUp::TooManyRows => "many_rows",
        GivesUp::Inconsistent => {
            debug_assert!(false, "a window disagrees with its scope's events");
            tracing::error!("a window disagrees with its scope's events, which is a bug");
            "inconsistent"
        }
    }
}

/// Counts how a narrowed query is served: "derived", or why it has a subscription of its own.
pub(crate) fn count(way: &'static str) {
    metrics::counter!("sharedview_narrowed_queries_total", "way" => way).increment(1);
}

impl Narrowed {
    /// Fails once the query must be admitted again. What has been read since the last success is then of no use.
    pub fn is_open(&self, scope: &Shared) -> Result<(), Refusal> {
        let Some(refusal) = self.form.ended.get() else {
            // A migration or a deletion may concern the scope alone.
            let only_of_scope =
                |ended| if let Refusal::Refetch(_) = ended { Refusal::overtaken() } else { ended };
            return scope.is_open().map_err(only_of_scope);
        };
        let (Identity { epoch, query, .. }, catalog) = (self.identity, self.host.node.catalog());
        let is_deleted = identity(epoch, &catalog, query, &self.form.plan) != self.identity;
        Err(if is_deleted && *refusal == Refusal::overtaken() {
            Ending::ShapeDeleted.into()
        } else {
            refusal.clone()
        })
    }

    /// Fails if so many hear of its scope's rows that deriving does not pay.
    pub fn avoid_large_team(&self, scope: &Arc<Shared>) -> Result<(), Stop> {
        if self.host.is_large_team(scope, self.scope_name) { Err(Stop::GivesUp(LARGE_TEAM)) } else { Ok(()) }
    }

    /// See [`sv_lens::LookUp`].
    pub fn look_up(&self, place: (&Group, &Key), at: (SourceHistory, Position)) -> Option<Row> {
        self.host.node.gateway.rows().look_up(place, at)
    }

    /// Finds or makes the query's own subscription, with the same handle.
    pub async fn give_up(&self, scope: &Shared, reason: &'static str) -> Result<Arc<Shared>, Refusal> {
        self.is_open(scope)?;
        if let Some(own) = self.own.get() {
            return Ok(own.clone());
        }
        if reason == label(GivesUp::TooManyGroups) {
            self.host.audiences.note_large(self.scope_name, reason);
        }
        let (Host { node, planner, .. }, shape) = (&*self.host, &self.shape);
        let name = self.name;
        let known = node.registry.read().find_on(name, &Paths::Exactly(self.paths));
        let own = match known {
            None => planner.subscribe_on(self.paths, shape).await?,
            known => known,
        };
        let is_alike = |own: &Arc<Shared>| {
            (own.identity, own.lineage.current()) == (self.identity, scope.lineage.current())
        };
        let own = own.filter(is_alike).ok_or_else(Refusal::overtaken)?;
        node.note_name(&own, shape)?;
        own.shape.get_or_init(|| self.shape.clone());
        own.chosen_at.fetch_max(self.chosen_at.load(Relaxed), Relaxed);
        count(reason);
        Ok(self.own.get_or_init(|| own).clone())
    }
}
