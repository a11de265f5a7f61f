//! All that goes into the engine and comes out of it.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{
    ArrangementId, Checkpoint, Cursor, Directory, Epoch, Group, KeyedBatch, Page, Position, Priority, Row,
    Want,
};
use sv_query::{EvalError, Filter, Params, Plan};

use crate::event::Event;
use crate::ids::{ReadId, RequestId, SubscriptionId};
use crate::probe::NOT_HYDRATED;
use crate::progress::Progress;
use crate::usage::Usage;

/// Leaves the position of a first sync to the engine. It is no earlier than the frontier at the request, and is where a new
/// subscription goes live, so its client has nothing to catch up on.
pub const LATEST: Position = Position(u64::MAX);

pub enum Input {
    /// Forget everything, and follow the log from here.
    Start(Checkpoint),
    /// It begins exactly where the last one ended.
    Batch(KeyedBatch),
    /// The plan must have been made against the engine's current catalog, and its arrangements must have begun.
    /// The answer is [`Effect::Subscribed`], unless the engine is full.
    Subscribe {
        query: u64,
        plan: Arc<Plan>,
        params: Params,
    },
    /// The same for a *scope*, from which the driver derives narrower queries. Its first sync has no rows, and its stream has
    /// a [gap](Event::is_gap) in place of each large transaction. So every page of it has whole transactions.
    SubscribeScope {
        query: u64,
        plan: Arc<Plan>,
        params: Params,
    },
    Unsubscribe(SubscriptionId),
    /// Asks for a page of the rows at a position that the engine has reached, or at [`LATEST`]. The cursor is not trusted.
    FirstSync {
        request: RequestId,
        subscription: SubscriptionId,
        at: Position,
        after: Option<Cursor>,
    },
    /// Asks for a page of the events that follow a place that the engine has reached.
    CatchUp {
        request: RequestId,
        subscription: SubscriptionId,
        from: Progress,
    },
    /// The same for a client that some earlier pages have left behind. Small pages then grow.
    NextPage {
        request: RequestId,
        subscription: SubscriptionId,
        from: Progress,
        earlier_pages: u32,
    },
    /// Makes the subscription live, and is answered by an empty catch-up that says nothing of its stream. It shares no read
    /// with another subscription's, so each read names the subscription as its [`ReadRequest::asker`].
    Hydrate {
        request: RequestId,
        subscription: SubscriptionId,
    },
    /// Asks for an [`Effect::Deliver`] once a live subscription has reached the present frontier, even if it has
    /// no events.
    Await(SubscriptionId),
    /// Makes a subscription that hot rows have outrun fall behind. It is live again at the head once it is asked for.
    GiveUp(SubscriptionId),
    /// Nobody wants these pages of catch-up any more, so they may be refused. It replaces the last such list.
    Abandoned(Vec<RequestId>),
    Page {
        read: ReadId,
        page: Page,
    },
    ReadFailed {
        read: ReadId,
        failure: ReadFailure,
    },
    /// The outcome of a fetch that `Engine::next_fetch` asked for.
    Fetched(FetchId, Fetched),
    Tick,
    /// Does a fraction of a millisecond's work, of whatever is waiting.
    Work,
    /// Says whether the node as a whole is late. While it is, live changes come before resumes, and those before first syncs.
    /// Leases also last longer, since to drop everybody from live delivery would only add to the work.
    Late(bool),
    /// What the node's other engines now take of its limits.
    Others(Box<Usage>),
    /// The subscription's next first syncs, and its views, count towards this user's share of the engine.
    /// Zero is nobody in particular.
    ForUser(SubscriptionId, u32),
}

pub enum Effect {
    Subscribed {
        subscription: SubscriptionId,
        identity: Identity,
        plan: Arc<Plan>,
        is_new_plan: bool,
    },
    /// Every event after this position will come in an [`Effect::Deliver`].
    Live {
        subscription: SubscriptionId,
        since: Position,
    },
    /// With these events the subscription is complete up to `through`.
    Deliver {
        subscription: SubscriptionId,
        through: Position,
        events: Arc<[Event]>,
    },
    /// The subscription is no longer live. Its clients must catch up, which makes it live again. The cause is a
    /// label for a metric.
    FellBehind {
        subscription: SubscriptionId,
        cause: &'static str,
    },
    Ended {
        subscription: SubscriptionId,
        ending: Ending,
    },
    /// The driver must answer with [`Input::Page`] or [`Input::ReadFailed`].
    Read {
        read: ReadId,
        request: ReadRequest,
        delay: Duration,
    },
    CancelRead(ReadId),
    /// A page of a first sync. It may be empty and still have `more`.
    Synced {
        request: RequestId,
        at: Position,
        rows: Vec<Row>,
        more: Option<Cursor>,
    },
    /// A page of a catch-up. It takes the client to `reached`.
    CaughtUp {
        request: RequestId,
        events: Arc<[Event]>,
        reached: Progress,
    },
    Refused {
        request: RequestId,
        reason: Reason,
    },
}

#[derive(Clone, Debug)]
pub struct ReadRequest {
    /// Ascending and distinct. There is at least one.
    pub groups: Arc<[Group]>,
    pub want: Want,
    pub after: Option<Cursor>,
    pub limit_bytes: usize,
    pub priority: Priority,
    /// The subscription whose first sync or catch-up alone caused the read, if there is one.
    pub asker: Option<SubscriptionId>,
    /// The store may leave out the rows that this rejects.
    pub filter: Option<Arc<Filter>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(pub(crate) u64);

/// A call to the store that fills a cache. No subscription waits for it.
#[derive(Debug)]
pub enum Fetch {
    /// A directory that is complete up to a position.
    Directory {
        arrangement: ArrangementId,
        through: Position,
        limit_bytes: usize,
    },
    Rows(ReadRequest),
}

pub enum Fetched {
    Directory(Result<Directory, ReadFailure>),
    Rows(Result<Page, ReadFailure>),
}

/// Why a read failed, as far as that changes what the engine does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFailure {
    /// The same read may succeed later.
    Unavailable,
    /// Likewise, but other nodes can probably reach the store, so clients should not be kept waiting here.
    Unreachable,
    /// Some of the groups must be read from a table that is locked. A read of the others may succeed now.
    Locked,
    /// The history is on a store node that is away. A read of less history may succeed now.
    HistoryAway,
    /// The history is gone for good.
    TooOld,
    /// One of the groups cannot be read, for example because it is too large.
    Invalid,
}

/// Why a request has no answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// The read failed that [`Input::ReadFailed`] has just reported. The driver knows the details.
    ReadFailed,
    /// The store no longer has the history at this node's frontier, which is no fault of the client's offset.
    StoreIsAhead,
    NoRoomForViews,
    /// The user's other filters by related rows have taken their share of the room for views.
    UserHasTooManyViews,
    /// The user's other queries with relations have taken their share of the memory for those.
    UserHasTooManyRelatedRows,
    /// The subqueries have changed so much since the client's offset that starting afresh is cheaper.
    TooFarBehind,
    /// The store took longer than a lease, several times over.
    TooSlow,
    TooManyRequests,
    FilterFailed(EvalError),
    /// The engine was about to read a view at a position that it cannot answer for. That is a bug in the engine.
    NotHydrated,
    WindowTooLarge,
    TooManyRelatedRows,
    /// The related rows that it may see, before any relation's limit, take too much memory.
    RelatedRowsTooLarge,
    /// A window's cached rows disagreed with the log or the store. That is a bug in the engine.
    InconsistentWindow,
    /// An earlier [`Effect::Ended`] said why.
    Ended,
}

impl Reason {
    pub(crate) fn of_filter(error: EvalError) -> Reason {
        if error == NOT_HYDRATED { Reason::NotHydrated } else { Reason::FilterFailed(error) }
    }

    /// The cause in the [`Effect::FellBehind`] of a live subscription that meets this. Its clients' catch-up will meet
    /// the same if it lasts, and report it to them.
    pub(crate) fn cause(self) -> &'static str {
        match self {
            Reason::NotHydrated => "not_hydrated",
            Reason::InconsistentWindow => "inconsistent_window",
            Reason::FilterFailed(_) | Reason::WindowTooLarge | Reason::TooManyRelatedRows => "filter_failed",
            Reason::RelatedRowsTooLarge | Reason::UserHasTooManyRelatedRows => "out_of_memory",
            _ => "read_failed",
        }
    }
}

/// Why a subscription has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Unsubscribed,
    /// The log did not continue what the engine had applied.
    Restarted,
    ViewsOutgrewMemory,
    /// Its clients keep their rows, and come back for a handle that names the new incarnation.
    NewIncarnation,
    /// A migration may have changed what an unqualified name means, a unique key has gone, or the database has left UTC. That
    /// concerns only some of the queries that share a plan, so each is planned again.
    NameMayHaveChanged,
    /// An enum that the plan orders has gained a label. Its clients keep their rows, and go on with a plan that knows it.
    LabelAdded,
    SchemaChanged,
    ArrangementDropped,
    ShapeDeleted,
}

/// What a handle must carry. If any of it differs from what a client brought, the client's rows are no good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub epoch: Epoch,
    /// [`sv_query::Query::hash`]. A handle with another belongs to another query.
    pub query: u64,
    /// It changes with a migration that matters to the query, a `TRUNCATE`, or the shape's deletion.
    pub version: u64,
    /// The position at which this version began.
    pub since: Position,
}

/// Figures for metrics and the status page.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub subscriptions: usize,
    pub plans: usize,
    pub views: usize,
    pub view_bytes: usize,
    /// What is kept about groups of related rows, beside their views.
    pub related_bytes: usize,
    /// Views that have been dropped, and that are being freed a part at a time.
    pub dropped_view_bytes: usize,
    pub view_history_bytes: usize,
    pub empty_group_bytes: usize,
    /// The subscriptions' own groups that are kept in memory for joins.
    pub own_row_bytes: usize,
    /// Whether subscriptions or views are close to their bounds.
    pub is_nearly_full: bool,
    /// The rows that live delivery has in hand.
    pub buffered_bytes: usize,
    /// What windows have cached, with their fences.
    pub window_bytes: usize,
    /// Requests for a page of catch-up that have not been answered.
    pub catching_up: usize,
    pub counters: Counters,
}

impl Statistics {
    /// The memory of all the parts together. That of the views includes their history.
    pub fn bytes(&self) -> usize {
        let views = self.view_bytes + self.related_bytes + self.dropped_view_bytes;
        views + self.empty_group_bytes + self.own_row_bytes + self.buffered_bytes + self.window_bytes
    }
}

/// How often things have happened since the engine started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// The work of all turns, in units of about a hash lookup.
    pub work: u64,
    pub views_extended: u64,
    pub holds_expired: u64,
    /// Live moves for which the store had to be read.
    pub moves_read: u64,
    /// The work of finding the groups of live moves, which cannot be interrupted.
    pub locating_work: u64,
    /// The work of keeping summaries and tallies current, which cannot be interrupted either.
    pub cache_work: u64,
    /// Pages of first rows that were read for windows.
    pub window_reads: u64,
    /// Transactions for which a window's margin was not enough, and those that cut one short.
    pub window_refills: u64,
    pub window_cuts: u64,
    /// Visits to windows that were saved, because a batch's rows were beyond their fences.
    pub windows_spared: u64,
    /// Deliveries to windows that were copied from another with the same rows.
    pub windows_copied: u64,
    /// Transactions that came in several batches.
    pub split_transactions: u64,
    /// Pages of catch-up that were asked for, and the cohorts in which they were read.
    pub catch_ups: u64,
    pub cohorts: u64,
}
