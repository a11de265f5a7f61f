//! The only way in which anything reaches a feed.
//!
//! Events are written before the frontier that covers them. A reader therefore loads the frontier first, and then reads
//! the tail, and needs no lock but the tail's own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotmap::SecondaryMap;
use sv_engine::{Ending, Event, Progress, SubscriptionId, TICK, prefetch};
use sv_model::{Catalog, Epoch, Position};
use sv_query::Digest;
use tokio::time::Instant;

use crate::front::Front;
use crate::lane::Lane;
use crate::named_shapes::{WITHDRAWN, has_other_shapes};
use crate::refusal::Refusal;
use crate::registry::Registry;
use crate::requests::CaughtUp;
use crate::shared::Shared;

/// Tails are long enough for a client to come back for its next long poll, even from a struggling node.
const TAIL_AGE: Duration = Duration::from_secs(15);
/// The memory of one delivery's place in a tail, apart from its events.
const DELIVERY_BYTES: usize = 96;
/// Every subscription is checked for having clients three times in the time for which it lingers, within these ticks.
const TICKS_PER_SWEEP: [usize; 2] = [20, 200];

struct Entry {
    name: Digest,
    shared: Arc<Shared>,
    idle_since: Option<Instant>,
}

/// Some deliveries, each with its size.
type Run = VecDeque<(SubscriptionId, usize)>;

/// What has been done to tails since they were last trimmed.
#[derive(Default)]
struct Filling {
    deliveries: Run,
    bytes: usize,
    /// The events that were last added to a tail. The next tail often shares them.
    last_events: Arc<[Event]>,
    to_wake: Vec<Arc<Shared>>,
}

impl Filling {
    fn deliver(&mut self, shared: &Arc<Shared>, through: Position, events: Arc<[Event]>) {
        let was_awaited = self.note_change(shared);
        let Some(events) = shared.change_tail(|tail| tail.push(through, events)) else { return };
        if !was_awaited {
            shared.channels.lock().pass(shared.changes(), through, &events);
        }
        self.count(shared.id, events);
    }

    /// Those who still wait for the subscription after the change will ask again. Returns whether any were waiting.
    fn note_change(&mut self, shared: &Arc<Shared>) -> bool {
        if !self.to_wake.last().is_some_and(|last| Arc::ptr_eq(last, shared)) {
            self.to_wake.push(shared.clone());
        }
        shared.forget_await()
    }

    /// Has all the lenses of a scope look at it again, though it may have no event.
    fn alert(&mut self, scope: &Arc<Shared>) {
        scope.alert();
        self.to_wake.push(scope.clone());
    }

    fn count(&mut self, id: SubscriptionId, events: Arc<[Event]>) {
        let is_shared = Arc::ptr_eq(&events, &self.last_events);
        let bytes = DELIVERY_BYTES + if is_shared { 0 } else { events.iter().map(Event::charge).sum() };
        self.deliveries.push_back((id, bytes));
        self.bytes += bytes;
        self.last_events = events;
    }
}

pub(crate) struct TailWriter {
    front: Arc<Front>,
    subscriptions: SecondaryMap<SubscriptionId, Entry>,
    /// All subscriptions, in the order in which they are next checked for having clients.
    to_check: VecDeque<SubscriptionId>,
    /// The deliveries in all tails, oldest first, but for those of `own`.
    runs: VecDeque<(Instant, Run, usize)>,
    bytes: usize,
    own: Filling,
}

impl TailWriter {
    pub fn new(front: Arc<Front>) -> TailWriter {
        let (subscriptions, to_check, runs, bytes, own) = Default::default();
        TailWriter { front, subscriptions, to_check, runs, bytes, own }
    }

    pub fn get(&self, id: SubscriptionId) -> Option<&Arc<Shared>> {
        self.subscriptions.get(id).map(|entry| &entry.shared)
    }

    pub fn name_of(&self, id: SubscriptionId) -> Digest {
        self.subscriptions[id].name
    }

    /// Some of them may have ended.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = SubscriptionId> {
        self.to_check.iter().copied()
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.own.bytes
    }

    /// Lets clients find a subscription, which is not live yet.
    pub fn add(&mut self, name: Digest, shared: Arc<Shared>) {
        self.front.registry.write().add(name, shared.clone());
        self.to_check.push_back(shared.id);
        self.subscriptions.insert(shared.id, Entry { name, shared, idle_since: None });
    }

    /// Every event after `since` will be delivered, and the subscription is from now on at least as far as the lane. One
    /// that only changes lanes keeps its tail, if that has come as far as `since`.
    pub fn go_live(&mut self, id: SubscriptionId, lane: Arc<Lane>, since: Position) {
        self.change(id, |shared| shared.change_tail(|tail| tail.go_live(lane, since)));
    }

    /// With these events, which may be none, the subscription is complete through the position.
    pub fn deliver(&mut self, id: SubscriptionId, through: Position, events: Arc<[Event]>) {
        self.own.deliver(&self.subscriptions[id].shared, through, events);
    }

    /// See [`prefetch`].
    pub fn prefetch(&self, ids: impl Iterator<Item = SubscriptionId> + Clone) {
        let all = ids.filter_map(|id| self.get(id));
        prefetch(all.clone());
        prefetch(all.map(|shared| (Arc::strong_count(shared), shared.glance())));
    }

    fn add_run(&mut self, Filling { deliveries, bytes, .. }: &mut Filling) {
        if !deliveries.is_empty() {
            self.bytes += *bytes;
            self.runs.push_back((Instant::now(), std::mem::take(deliveries), std::mem::take(bytes)));
        }
    }

    /// The first answer to an `Await`, which says how far the subscription is so far. Its clients go on waiting.
    pub fn report(&mut self, id: SubscriptionId, through: Position) {
        let shared = &self.subscriptions[id].shared;
        shared.change_tail(|tail| tail.push(through, Arc::default()));
        self.own.to_wake.push(shared.clone());
    }

    /// The subscription is complete through the position, and from now on at least as far as the lane.
    pub fn reach(&mut self, id: SubscriptionId, through: Position, lane: &Arc<Lane>) {
        self.change(id, |shared| {
            shared.change_tail(|tail| {
                tail.push(through, Arc::default());
                tail.go_live(lane.clone(), through);
            })
        });
    }

    /// Has a scope's clients look at it again, because some of their related rows may have changed.
    pub fn alert(&mut self, id: SubscriptionId) {
        if let Some(Entry { shared, .. }) = self.subscriptions.get(id) {
            self.own.alert(shared);
        }
    }

    /// The subscription is no longer live, so its clients must catch up.
    pub fn fall_behind(&mut self, id: SubscriptionId) {
        self.change(id, |shared| shared.change_tail(|tail| tail.stop()));
    }

    fn change<T>(&mut self, id: SubscriptionId, change: impl FnOnce(&Shared) -> T) -> T {
        let shared = &self.subscriptions[id].shared;
        self.own.note_change(shared);
        change(shared)
    }

    pub fn end(&mut self, id: SubscriptionId, refusal: Refusal) {
        self.end_in(&mut self.front.clone().registry.write(), id, refusal);
    }

    fn end_in(&mut self, registry: &mut Registry, id: SubscriptionId, refusal: Refusal) {
        let Entry { name, shared, .. } = self.subscriptions.remove(id).expect("it ends once");
        registry.remove(name, &shared);
        shared.end(refusal);
        self.own.to_wake.push(shared);
    }

    /// Publishes a catalog together with the end of the subscriptions that it ends, so that no client finds one of those
    /// under it. Call it before delivering any event from `since` on: a client must not be given a new incarnation's
    /// change under its old handle.
    pub fn change_catalog(
        &mut self,
        (epoch, catalog, since): (Epoch, &Arc<Catalog>, Position),
        ended: impl IntoIterator<Item = (SubscriptionId, Refusal)>,
    ) {
        let front = self.front.clone();
        let registry = &mut *front.registry.write();
        let is_new_incarnation = catalog.lineage.current() != registry.catalog.lineage.current();
        let has_new_shapes = has_other_shapes(&registry.catalog, catalog);
        if epoch == registry.epoch && (is_new_incarnation || has_new_shapes) {
            for Entry { name, shared, .. } in self.subscriptions.values_mut() {
                let reason = match shared.named.get() {
                    Some(named) if front.has_withdrawn(&named.name) => WITHDRAWN,
                    _ if is_new_incarnation => Ending::NewIncarnation.into(),
                    _ => continue,
                };
                let former = std::mem::replace(shared, shared.hand_over(catalog.lineage.clone(), reason));
                registry.add(*name, shared.clone());
                registry.remove(*name, &former);
                self.own.to_wake.push(former);
            }
        }
        if front.forms.end_changed([&registry.catalog, catalog], since) {
            registry.all().for_each(|shared| self.own.alert(shared));
        }
        ended.into_iter().for_each(|(id, refusal)| self.end_in(registry, id, refusal));
        (registry.epoch, registry.catalog, registry.catalog_since) = (epoch, catalog.clone(), since);
    }

    /// Adds what one client has caught up on, so that the subscription's other clients need not ask for it.
    pub fn keep_page(&mut self, id: SubscriptionId, from: &Progress, (events, reached): &CaughtUp) {
        if let (Progress::Through(after), Progress::Through(through), Some(shared)) =
            (from, reached, self.get(id))
        {
            let kept = shared.tail.lock().extend_back(*after, *through, events);
            kept.into_iter().for_each(|events| self.own.count(id, events));
        }
    }

    /// Wakes the clients of all the subscriptions that have changed. Call it once the frontiers are published, so that a
    /// channel finds its other shapes as far as the one that woke it.
    pub fn wake_clients(&mut self) {
        self.own.to_wake.drain(..).for_each(|shared| shared.wake_clients());
    }

    /// Trims the tails to their age and to a bound in bytes, oldest delivery first.
    pub fn trim(&mut self, limit_bytes: usize) {
        let (now, mut own, mut old) = (Instant::now(), std::mem::take(&mut self.own), Vec::<Run>::new());
        self.add_run(&mut own);
        self.own = own;
        while let Some((_, run, bytes)) = self
            .runs
            .pop_front_if(|(made, _, bytes)| now - *made > TAIL_AGE || self.bytes - *bytes >= limit_bytes)
        {
            self.bytes -= bytes;
            old.push(run);
        }
        let forget = |(id, _): (SubscriptionId, usize)| {
            self.subscriptions.get(id).into_iter().for_each(|it| it.shared.tail.lock().forget_oldest())
        };
        let forget_run = |run: Run| {
            prefetch(run.iter().filter_map(|(id, _)| Some(self.get(*id)?.tail.is_locked())));
            run.into_iter().for_each(forget)
        };
        old.into_iter().for_each(forget_run);
        while self.bytes > limit_bytes
            && let Some((_, run, bytes)) = self.runs.front_mut()
            && let Some(delivery) = run.pop_front()
        {
            (self.bytes, *bytes) = (self.bytes - delivery.1, *bytes - delivery.1);
            forget(delivery);
        }
        if self.bytes == 0 {
            self.own.last_events = Arc::default();
        }
    }

    /// Checks a tick's share of the subscriptions, and returns those that have had no client for `linger`. The caller
    /// must end them.
    pub fn take_idle(&mut self, linger: Duration, checks_all: bool) -> Vec<SubscriptionId> {
        let (now, mut idle) = (Instant::now(), Vec::new());
        let ticks =
            (linger.div_duration_f64(3 * TICK) as usize).clamp(TICKS_PER_SWEEP[0], TICKS_PER_SWEEP[1]);
        for _ in 0..self.to_check.len().div_ceil(if checks_all { 1 } else { ticks }) {
            let id = self.to_check.pop_front().expect("the share is no more than all");
            let Some(Entry { shared, idle_since, .. }) = self.subscriptions.get_mut(id) else { continue };
            if shared.was_used.swap(false, Relaxed) || shared.clients.load(Relaxed) > 0 {
                *idle_since = None;
            } else if now - *idle_since.get_or_insert(now) >= linger {
                idle.push(id);
                continue;
            }
            self.to_check.push_back(id);
        }
        idle
    }
}

impl std::ops::Index<SubscriptionId> for TailWriter {
    type Output = Arc<Shared>;

    fn index(&self, id: SubscriptionId) -> &Arc<Shared> {
        &self.subscriptions[id].shared
    }
}
