//! The part of a subscription that its clients can use without the engine's lock.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sv_engine::{Identity, SubscriptionId};
use sv_model::{Catalog, Lineage, Position};
use sv_query::Plan;
use tokio::sync::Notify;

use crate::heat::Heat;
use crate::kept_shape::KeptShape;
use crate::listeners::{Listeners, Wakeup};
use crate::named_shapes::Named;
use crate::refusal::Refusal;
use crate::requests::{Inbox, Request};
use crate::tag::Tag;
use crate::tail::Tail;

pub(crate) type Requests = Inbox<(Arc<Shared>, Request)>;

pub(crate) struct Shared {
    /// Its number with the writer of its tail.
    pub id: SubscriptionId,
    /// That writer's requests.
    requests: Arc<Requests>,
    /// The position of an [`Request::Await`] that is still in force, so that its clients ask only once.
    awaited: AtomicU64,
    /// Whether it relies on how a former incarnation sorted text. No client finds it until its query is planned again.
    pub is_unproved: AtomicBool,
    pub identity: Identity,
    /// For its clients it ends with the source's incarnation, so all that it gives is part of this history.
    pub lineage: Arc<Lineage>,
    pub plan: Arc<Plan>,
    /// [`Plan::paths_hash`].
    pub paths: u64,
    /// The latest revision of statistics under which planning is known to choose these paths.
    pub chosen_at: AtomicU64,
    /// Whether it was found able to take over the clients of former paths.
    pub is_usable: OnceLock<bool>,
    /// Whether the store has refused one of its reads for good, as it does if a group is too large.
    pub has_unreadable_group: AtomicBool,
    pub tail: Mutex<Tail>,
    /// Why the subscription has ended, once it has.
    pub ended: OnceLock<Box<Refusal>>,
    /// Wakes the feeds when the tail has changed or the subscription has ended.
    pub changed: Notify,
    /// How often the tail has changed. A channel reads this for all its shapes, since locking each tail would cost more.
    changes: AtomicU64,
    /// How often its lenses have had to look at it again for another reason than an event.
    alerts: AtomicU32,
    /// The channels to wake as well.
    pub channels: Mutex<Listeners>,
    /// How many requests and feeds refer to it.
    pub clients: AtomicUsize,
    /// Each client sets it, so that upkeep notices those who come and go between its visits.
    pub was_used: AtomicBool,
    /// How much the source has read on its behalf, since that was last taken.
    pub source_bytes: AtomicU64,
    /// Who pays for its ticks, as `Subscription::pay_for_ticks` has arranged.
    pub payer: Mutex<Option<sv_ports::Tab>>,
    pub weights: Weights,
    pub heat: Heat,
    pub team: TeamSize,
    /// It is set once a client has stayed connected.
    pub shape: OnceLock<KeptShape>,
    /// It is set by the first client of a named shape.
    pub named: OnceLock<Arc<Named>>,
    pub tag: Tag,
}

/// What is known of the users who hear of a scope's rows. See `narrowed/teams.rs`.
#[derive(Default)]
pub(crate) struct TeamSize {
    /// Once it is set, the scope gets no new lenses, and those that it has move to subscriptions of their own.
    pub is_large: AtomicBool,
    /// How many users the scope had when it was last weighed, or zero.
    pub weighed_with: AtomicU32,
}

impl TeamSize {
    pub fn is_large(&self) -> bool {
        self.is_large.load(Relaxed)
    }
}

/// What has been counted of a query, to see whether a resume is worth while.
#[derive(Default)]
pub(crate) struct Weights {
    pub rows: Mutex<RowsWeight>,
    /// It is boxed, since few queries have one.
    pub changes: Mutex<Option<Box<ChangesWeight>>>,
}

/// A lower bound on the weight of a subscription's rows at a position. It saves counting them for every page of a
/// long resume, and can only prevent a refetch.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowsWeight {
    pub at: Position,
    pub at_least: u64,
}

/// An upper bound on the weight of a subscription's changes in `(after, through]`. It saves counting them again for
/// every page of a long resume.
#[derive(Clone, Copy)]
pub(crate) struct ChangesWeight {
    pub after: Position,
    pub through: Position,
    pub at_most: u64,
}

impl Shared {
    pub fn new(
        (id, requests): (SubscriptionId, Arc<Requests>),
        identity: Identity,
        lineage: Arc<Lineage>,
        plan: Arc<Plan>,
        paths: u64,
    ) -> Shared {
        let (chosen_at, tail, ended, changed, channels, clients, was_used, source_bytes, weights) =
            Default::default();
        Shared {
            id,
            requests,
            awaited: AtomicU64::new(0),
            is_unproved: AtomicBool::new(false),
            identity,
            lineage,
            plan,
            paths,
            chosen_at,
            is_usable: OnceLock::new(),
            has_unreadable_group: AtomicBool::new(false),
            tail,
            ended,
            changed,
            changes: AtomicU64::new(0),
            alerts: AtomicU32::new(0),
            channels,
            clients,
            was_used,
            source_bytes,
            payer: Mutex::default(),
            weights,
            heat: Heat::default(),
            team: TeamSize::default(),
            shape: OnceLock::new(),
            named: OnceLock::new(),
            tag: Tag::default(),
        }
    }

    /// Sends the clients away for a new handle, and returns what they will find when they come back. The engine's
    /// subscription goes on, and so does the tail, which then has all that they have missed.
    pub fn hand_over(&self, lineage: Arc<Lineage>, reason: Refusal) -> Arc<Shared> {
        self.ended.get_or_init(|| Box::new(reason));
        let place = (self.id, self.requests.clone());
        let mut next = Shared::new(place, self.identity, lineage, self.plan.clone(), self.paths);
        *next.tail.get_mut() = self.change_tail(std::mem::take);
        *next.chosen_at.get_mut() = self.chosen_at.load(Relaxed);
        *next.is_unproved.get_mut() = self.plan.uses_collation_report;
        next.shape = self.shape.clone();
        *next.was_used.get_mut() = true;
        Arc::new(next)
    }

    /// Whether the statistics have been revised since these paths were chosen, so that others may be better.
    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        self.chosen_at.load(Relaxed) < self.plan.revised_at(catalog).0
    }

    pub fn request(self: &Arc<Self>, request: Request) {
        self.requests.push((self.clone(), request));
    }

    /// Has the clients woken when the subscription advances towards a position that the node has reached, even if that
    /// brings no events. Returns false if that has been asked for already.
    pub fn await_position(self: &Arc<Self>, position: Position) -> bool {
        let is_new = self.awaited.fetch_max(position.0, SeqCst) < position.0;
        if is_new {
            self.request(Request::Await(position));
        }
        is_new
    }

    /// The writer must wake the clients afterwards. Returns whether there was one.
    pub fn forget_await(&self) -> bool {
        self.awaited.swap(0, AcqRel) != 0
    }

    /// Reads a little of each part that a delivery touches, for [`sv_engine::prefetch`].
    pub fn glance(&self) -> impl Sized + use<> {
        let locks = [self.tail.is_locked(), self.channels.is_locked()];
        (locks, self.named.get().is_some(), self.id, self.clients.load(Relaxed), self.changes.load(Relaxed))
    }

    pub fn changes(&self) -> u64 {
        self.changes.load(Acquire)
    }

    pub fn alerts(&self) -> u32 {
        self.alerts.load(Acquire)
    }

    /// The writer must wake the clients afterwards.
    pub fn alert(&self) {
        self.change_tail(|_| self.alerts.fetch_add(1, Release));
    }

    /// For the writer, which must wake the clients afterwards.
    pub fn change_tail<T>(&self, change: impl FnOnce(&mut Tail) -> T) -> T {
        let mut tail = self.tail.lock();
        self.changes.fetch_add(1, Release);
        change(&mut tail)
    }

    /// The position from which all the arrangements that it reads have history.
    pub fn history_start(&self, catalog: &Catalog) -> Option<Position> {
        catalog.start_of_all(&self.plan.arrangements())
    }

    pub fn end(&self, refusal: Refusal) {
        self.ended.get_or_init(|| Box::new(refusal));
        self.change_tail(Tail::stop);
    }

    pub fn wake_clients(&self) {
        self.changed.notify_waiters();
        self.channels.lock().wake(Some(self.changes()));
    }

    /// The same although the tail has not changed, so that no channel sleeps on.
    pub fn wake_all_clients(&self) {
        self.changed.notify_waiters();
        self.channels.lock().wake(None);
    }

    pub fn listen(self: &Arc<Self>, wakeup: &Arc<Wakeup>) -> Listener {
        self.channels.lock().add(wakeup);
        Listener { shared: self.clone(), channel: wakeup.channel }
    }

    pub fn is_open(&self) -> Result<(), Refusal> {
        self.ended.get().map_or(Ok(()), |refusal| Err((**refusal).clone()))
    }
}

/// Keeps a channel listed with a subscription until it is dropped.
pub(crate) struct Listener {
    shared: Arc<Shared>,
    channel: u64,
}

impl Listener {
    pub fn is_on(&self, shared: &Arc<Shared>) -> bool {
        Arc::ptr_eq(&self.shared, shared)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.shared.channels.lock().remove(self.channel);
    }
}
