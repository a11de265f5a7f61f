//! Which serve node each subscription is taken from.
//!
//! It is the one that scores highest for the subscription's hash, among the nodes that are in the best condition, and in
//! the edge's zone if any is. So a zone's edges choose alike, a user's queries share their views, and a node that comes or goes
//! moves only its own share.
//! A subscription leaves a node that still works only for its [spare](super::spares), so a needless move delays nobody.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_engine::{SubscriptionId, TICK};
use sv_model::Position;
use sv_ports::{NodeId, Priority};
use sv_query::{Digest, Shape};
use tokio::time::{Instant, sleep};

use super::link::{Link, RETRY, Unanswered, Upstream};
use super::plans::EdgePlan;
use super::spares::Spare;
use super::{Edge, Entry, NO_NODE, State};
use crate::front::PATIENCE;
use crate::refusal::Refusal;
use crate::shared::Shared;
use crate::wire::{Answer, Call, Condition, Note, Paths, Start, Subscribed};

/// They are read together, so more of them cost a serve node less for each.
pub(super) const CONCURRENT_RESUMES: usize = 2048;
/// A node is behind if it has said nothing for this long, or has yet to reach where the edge was then.
const LAG: Duration = Duration::from_millis(1200);
/// Subscriptions move between nodes that both work only once no node's condition has changed for this long, and then
/// only so many in a tick.
const CALM: Duration = Duration::from_secs(3);
const CALM_MOVES: usize = 128;
/// Those of a node that is behind wait only this long for a spare that is on time, and all move within as long again.
/// With [`LAG`], that must stay under the 5 s that a slow node may cost.
const RESCUE: Duration = Duration::from_millis(1500);

/// What the health checks of an edge's serve nodes say.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Supply {
    /// Some node passes.
    Sound,
    /// Every node fails, and none for its load.
    Failed,
    Uncertain,
}

impl Upstream {
    /// The verdict of the node's health check, unless its condition says more. A fault that all nodes share reaches them at
    /// slightly different times, so a verdict counts only once it has lasted.
    fn is_healthy(&self) -> Option<bool> {
        (self.condition == Condition::Fit && self.judged.elapsed() > LAG).then_some(!self.is_failing)
    }
}

#[derive(Default)]
pub(super) struct Placement {
    /// The trusted nodes that are in the best condition, and when that last changed.
    best: Vec<NodeId>,
    changed: Option<Instant>,
    /// Those in the edge's own zone.
    near: Vec<NodeId>,
    /// Those that may keep their subscriptions for now. Emptying a busy node at once would only overload the next.
    usable: Vec<NodeId>,
    /// Whether some subscription may be on none of those, and whether some may be on the wrong one.
    has_orphans: bool,
    is_uneven: bool,
    is_urgent: bool,
    /// The edge's frontier at recent moments.
    frontiers: VecDeque<(Instant, Position)>,
}

impl Placement {
    pub fn note_orphan(&mut self) {
        (self.has_orphans, self.is_urgent) = (true, true);
    }

    /// Whether clients that are behind have only themselves to blame.
    pub fn is_settled(&self) -> bool {
        !self.has_orphans
    }

    /// The first choice for the hash, apart from one node.
    pub fn next_for(&self, hash: u64, except: Option<NodeId>) -> Option<NodeId> {
        let others = self.best.iter().copied().filter(|node| Some(*node) != except);
        others.max_by_key(|node| (self.near.contains(node), node.score(hash)))
    }
}

/// A hash of the user, if the shape shows who that is, and otherwise of the query.
fn hash_of(shape: &Shape) -> u64 {
    let is_claim = |number| shape.origins.get(number).is_some_and(|origin| origin.is_claim());
    let values = shape.params.iter().filter(|(number, _)| !shape.has_claims() || is_claim(*number));
    let mut words = BTreeSet::from_iter(values.map(|(_, value)| value));
    if words.is_empty() {
        words.extend(shape.filter.iter().chain([&shape.table]));
    }
    let hash = blake3::hash(&postcard::to_stdvec(&words).expect("plain data encodes"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
}

impl State {
    pub(super) fn supply(&self) -> Supply {
        let verdicts = || self.upstreams.values().filter(|it| it.is_trusted()).map(Upstream::is_healthy);
        match (verdicts().min().flatten(), verdicts().max().flatten()) {
            (_, Some(true)) => Supply::Sound,
            (Some(false), _) => Supply::Failed,
            _ => Supply::Uncertain,
        }
    }

    pub(super) fn judge_nodes(&mut self) {
        let (now, Placement { frontiers, .. }) = (Instant::now(), &mut self.placement);
        frontiers.push_back((now, self.front.frontier()));
        let is_old = |(then, _): &(Instant, Position)| now - *then >= LAG;
        while frontiers.get(1).is_some_and(is_old) {
            frontiers.pop_front();
        }
        let due =
            frontiers.front().filter(|it| is_old(it)).map_or(Position::default(), |(_, frontier)| *frontier);
        let is_late = |it: &Upstream| it.frontier.get() < due;
        // An overloaded node holds the log for seconds at a time. All its work at once would bring down the next node too.
        let is_any_fit = (self.upstreams.values())
            .any(|it| it.is_trusted() && it.condition == Condition::Fit && !is_late(it));
        let has_stopped = |it: &Upstream| it.condition != Condition::Busy && now - it.advanced > LAG;
        let is_any_healthy = self.supply() == Supply::Sound;
        let condition = |it: &Upstream| match is_late(it) {
            _ if is_any_healthy && it.is_healthy() == Some(false) => Condition::Stuck,
            is_late if now - it.heard > LAG || is_late && is_any_fit && has_stopped(it) => {
                it.condition.max(Condition::Stuck)
            }
            true => it.condition.max(Condition::Busy),
            false => it.condition,
        };
        // Otherwise the first node to answer after a cut would be given all the subscriptions that the others still have.
        let is_joining = |it: &Upstream| {
            now - it.opened < LAG / 4 && (!it.is_trusted() || condition(it) != Condition::Fit)
        };
        if self.placement.best.is_empty() && self.upstreams.values().any(is_joining) {
            return;
        }
        let trusted = || self.upstreams.values().filter(|it| it.is_trusted());
        let least = trusted().map(condition).min();
        let best = Vec::from_iter(trusted().filter(|it| Some(condition(it)) == least).map(|it| it.link.node));
        let usable = Vec::from_iter(
            trusted()
                .filter(|it| Some(condition(it)) <= least.max(Some(Condition::Busy)))
                .map(|it| it.link.node),
        );
        if (&best, &usable) != (&self.placement.best, &self.placement.usable) {
            self.placement.usable = usable;
            self.placement.near = trusted().filter(|it| it.link.is_near).map(|it| it.link.node).collect();
            (self.placement.best, self.placement.changed, self.placement.is_uneven) = (best, Some(now), true);
            self.placement.note_orphan();
        }
    }

    /// Moves subscriptions to their spares, and returns those that must be moved and have none. One that has no client
    /// either is left until it gets one, or ends.
    pub(super) fn move_misplaced(&mut self, is_tick: bool) -> Vec<SubscriptionId> {
        let placement = &mut self.placement;
        let has_waited =
            |time| is_tick && placement.is_uneven && placement.changed.is_some_and(|at| at.elapsed() >= time);
        let (is_calm, is_rescue) =
            (has_waited(CALM), has_waited(RESCUE) && placement.usable != placement.best);
        let share = self.subscriptions.len() as f32 * TICK.div_duration_f32(RESCUE);
        let mut rescues = if is_rescue { CALM_MOVES.max(share.ceil() as usize) } else { 0 };
        if !(std::mem::take(&mut placement.is_urgent)
            || is_tick && placement.has_orphans
            || is_calm
            || is_rescue)
        {
            return Vec::new();
        }
        let (mut cold, mut warm, mut has_orphans, mut uneven) = (Vec::new(), Vec::new(), false, 0);
        let is_usable = |node: Option<NodeId>| node.is_some_and(|node| placement.usable.contains(&node));
        let is_best = |node: Option<NodeId>| node.is_some_and(|node| placement.best.contains(&node));
        for (id, entry) in &mut self.subscriptions {
            let (node, spare) = (entry.source.as_ref().map(|it| it.link.node), entry.spare_node());
            if rescues > 0 && is_usable(node) && !is_best(node) && is_best(spare) {
                rescues -= 1;
                warm.push(id);
            } else if is_usable(node) {
                let is_misplaced = is_calm && spare == placement.next_for(entry.hash, None);
                uneven += usize::from(is_misplaced);
                warm.extend((is_misplaced && uneven <= CALM_MOVES).then_some(id));
            } else if is_usable(spare) {
                warm.push(id);
            } else {
                has_orphans = true;
                let shared = &self.tails[id];
                let is_used =
                    node.is_some() || shared.clients.load(Relaxed) > 0 || shared.was_used.load(Relaxed);
                if is_used && !placement.best.is_empty() && !std::mem::replace(&mut entry.is_moving, true) {
                    cold.push(id);
                }
            }
        }
        placement.is_uneven &= !is_calm || uneven > CALM_MOVES;
        warm.into_iter().for_each(|id| self.promote(id));
        (self.placement.has_orphans, self.placement.is_urgent) = (has_orphans, false);
        cold
    }

    fn link_for(&self, hash: u64) -> Option<Arc<Link>> {
        Some(self.upstreams.get(&self.placement.next_for(hash, None)?)?.link.clone())
    }

    /// Whether the offer is of the same stream as the subscription. If so, it shows that no catalog has ended that.
    fn confirm(&mut self, id: SubscriptionId, offer: &Offer) -> bool {
        let (shared, subscribed) = (&self.tails[id], &offer.subscribed);
        let is_same = (shared.identity, shared.paths) == (subscribed.identity(), subscribed.paths)
            && (shared.plan.digest, shared.plan.format) == (offer.plan.plan.digest, offer.plan.plan.format);
        if is_same {
            shared.chosen_at.fetch_max(subscribed.chosen_at.0, Relaxed);
            shared.is_unproved.store(false, Relaxed);
            self.subscriptions[id].checked_through = self.subscriptions[id].checked_through.max(offer.seen);
        }
        is_same
    }
}

/// A subscription that a node has made for the edge. It is given back unless it is attached.
pub(super) struct Offer {
    link: Arc<Link>,
    subscribed: Subscribed,
    plan: EdgePlan,
    /// The node had come at least this far.
    seen: Position,
    is_attached: bool,
}

impl Offer {
    /// The edge's lock must be held from here until it is attached.
    fn is_valid(&self, state: &State) -> bool {
        self.link.is_open() && self.subscribed.history == state.front.registry.read().history()
    }

    pub fn keep_as_spare(mut self, state: &mut State, id: SubscriptionId) {
        let source = state.subscriptions.get(id).and_then(|it| it.source.as_ref());
        if source.is_some_and(|it| it.link.node != self.link.node)
            && self.is_valid(state)
            && state.confirm(id, &self)
        {
            state.keep_spare(id, Spare { link: self.link.clone(), key: self.subscribed.key });
            let first = state.placement.next_for(state.subscriptions[id].hash, None);
            state.placement.is_uneven |= first == Some(self.link.node);
            self.is_attached = true;
        }
    }

    fn attach(mut self, state: &mut State, id: SubscriptionId) {
        if state.subscriptions[id].spare_node() == Some(self.link.node) {
            state.drop_spare(id);
        }
        state.attach(id, &self.link, self.subscribed.key);
        state.placement.has_orphans |= !state.placement.usable.contains(&self.link.node);
        self.is_attached = true;
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        if !self.is_attached {
            self.link.note(self.subscribed.key, Note::Release);
        }
    }
}

impl Edge {
    /// Finds the subscription, or takes it from its node.
    pub async fn subscribe(
        &self,
        name: Digest,
        shape: &Shape,
        paths: Paths,
    ) -> Result<Option<Arc<Shared>>, Refusal> {
        let (hash, began) = (hash_of(shape), Instant::now());
        while began.elapsed() < PATIENCE {
            if let Ok(outcome) = self.ask_for(shape, hash, paths.clone(), Start::OnDemand).await {
                let Some(offer) = outcome? else { return Ok(None) };
                if let Some(shared) = self.change(|state| {
                    offer.is_valid(state).then(|| self.add(state, (name, hash), shape, offer))
                }) {
                    return Ok(Some(shared));
                }
            }
            sleep(RETRY).await;
        }
        Err(NO_NODE)
    }

    /// A subscription that the edge has, unless a catalog that its node has yet to reach may have ended it.
    pub fn known(&self, name: Digest, paths: &Paths) -> Option<Arc<Shared>> {
        let (shared, since) = {
            let registry = self.front.registry.read();
            (registry.find_on(name, paths)?, registry.catalog_since)
        };
        let state = self.state.lock();
        let is_checked = || state.checked_through(shared.id) >= since;
        (shared.is_open().is_ok() && is_checked()).then_some(shared)
    }

    async fn ask_for(
        &self,
        shape: &Shape,
        hash: u64,
        paths: Paths,
        start: Start,
    ) -> Result<Result<Option<Offer>, Refusal>, Unanswered> {
        let link = self.state.lock().link_for(hash).ok_or(Unanswered)?;
        self.ask_node(link, shape, paths, start).await
    }

    pub(super) async fn ask_node(
        &self,
        link: Arc<Link>,
        shape: &Shape,
        paths: Paths,
        start: Start,
    ) -> Result<Result<Option<Offer>, Refusal>, Unanswered> {
        let (epoch, mark) = self.front.progress.get().ok_or(Unanswered)?;
        let call =
            Call::Subscribe { shape: Box::new(shape.clone()), paths, seen: (epoch, mark.frontier()), start };
        let is_passed_over = async {
            sleep(LAG).await;
            while self.state.lock().placement.usable.contains(&link.node) {
                sleep(LAG / 4).await;
            }
        };
        let answer = tokio::select! {
            biased;
            answer = link.call(Priority::Resume, call, None) => answer?,
            () = is_passed_over => return Err(Unanswered),
        };
        Ok(match answer {
            Ok(Answer::Subscribed(subscribed)) => {
                let plan = self.plans.open(&subscribed.plan).await;
                plan.map(|plan| {
                    Some(Offer { link, subscribed, plan, seen: mark.frontier(), is_attached: false })
                })
            }
            other => other.map(|_| None),
        })
    }

    fn add(
        &self,
        state: &mut State,
        (name, hash): (Digest, u64),
        shape: &Shape,
        offer: Offer,
    ) -> Arc<Shared> {
        let (Subscribed { paths, chosen_at, .. }, identity) =
            (&offer.subscribed, offer.subscribed.identity());
        let named = self.front.registry.read().named(name).to_vec();
        for known in named {
            if state.confirm(known.id, &offer) {
                return known;
            } else if known.identity.since < identity.since {
                // Its own node would say so too, but may be far behind.
                state.end(known.id, Refusal::Refetch("schema"));
            }
        }
        let id = state.subscriptions.insert(Entry {
            hash,
            source: None,
            checked_through: offer.seen,
            is_moving: false,
            spare: None,
            sweeps_lacking: 0,
        });
        let (lineage, plan) = (self.front.catalog().lineage.clone(), offer.plan.plan.clone());
        let mut shared = Shared::new((id, self.requests.clone()), identity, lineage, plan, *paths);
        (*shared.chosen_at.get_mut(), *shared.was_used.get_mut()) = (chosen_at.0, true);
        shared.arrangements = Some(offer.plan.arrangements.clone());
        shared.shape = self.front.dictionaries.keep(shared.plan.digest, shape).into();
        let shared = Arc::new(shared);
        state.tails.add(name, shared.clone());
        offer.attach(state, id);
        shared
    }

    /// Has the subscription's best node continue its tail.
    pub(super) async fn resume(self: Arc<Edge>, id: SubscriptionId) {
        let _turn = self.resumes.acquire().await;
        let began = Instant::now();
        loop {
            let found =
                self.change(|state| Some((state.tails.get(id)?.clone(), state.subscriptions[id].hash)));
            let Some((shared, hash)) = found else { return };
            let (shape, end) =
                (shared.shape.get().expect("an edge keeps it").shape(), shared.tail.lock().position());
            let outcome = self
                .ask_for(
                    &shape,
                    hash,
                    Paths::Exactly(shared.paths),
                    end.map_or(Start::OnDemand, Start::After),
                )
                .await;
            let is_done = self.change(|state| {
                let Some(is_served) = state.subscriptions.get(id).map(|it| it.source.is_some()) else {
                    return true;
                };
                match outcome {
                    Ok(Ok(Some(offer))) if !offer.is_valid(state) => return false,
                    Ok(Ok(Some(offer))) if state.confirm(id, &offer) => {
                        metrics::counter!("sharedview_edge_resumes_total").increment(1);
                        offer.attach(state, id);
                    }
                    // While no node hears the log, clients would be no better off anywhere else.
                    Err(Unanswered) | Ok(Err(Refusal::Unavailable(_))) if began.elapsed() < PATIENCE => {
                        return false;
                    }
                    Err(Unanswered) | Ok(Err(Refusal::Unavailable(_)))
                        if is_served || self.front.health().is_err() => {}
                    // Each client asks again, and is told why.
                    _ => state.end(id, Refusal::overtaken()),
                }
                state.subscriptions.get_mut(id).into_iter().for_each(|entry| entry.is_moving = false);
                true
            });
            if is_done {
                return;
            }
            sleep(RETRY.max(began.elapsed() / 4)).await;
        }
    }
}
