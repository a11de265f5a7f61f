//! The edge role: the feeds' side of a node, whose tails are filled by serve nodes and not by an engine.
//!
//! An edge has a [link](link) to every serve node, and takes each subscription from one of them. Every link also brings
//! the log's commits and catalogs, without rows, and [`history`] merges those. So admission, witnesses and both protocols
//! are the same code as on a serve node, and a client of a subscription that the edge already has costs no call.
//!
//! A stream is a function of its query and the log, so any node can continue a tail. [`placement`] moves subscriptions
//! between nodes, and their feeds notice nothing.

mod awaiting;
mod crowds;
mod history;
mod link;
mod placement;
mod plans;
mod requests;
mod spares;
mod tails;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use slotmap::SlotMap;
use sv_engine::{Progress, SubscriptionId, TICK};
use sv_model::{Epoch, Position};
use sv_ports::{Ingest, NodeId, Priority, Relays, Store};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

use self::link::{Link, Upstream};
use self::placement::Placement;
pub use self::placement::Supply;
use self::plans::Plans;
use crate::config::Config;
use crate::front::Front;
use crate::lane::Lane;
use crate::outbox::Key;
use crate::refusal::Refusal;
use crate::requests::{CaughtUp, Reply};
use crate::shared::{Requests, Shared};
use crate::tail_writer::TailWriter;
use crate::wire::{Answer, Call, Condition};

const NO_NODE: Refusal = Refusal::Unavailable("no serve node is available");

pub(crate) struct Edge {
    pub front: Arc<Front>,
    relays: Arc<dyn Relays>,
    requests: Arc<Requests>,
    /// It is never held across an await. No feed or channel takes it.
    state: Mutex<State>,
    plans: Plans,
    resumes: Semaphore,
}

struct State {
    front: Arc<Front>,
    tails: TailWriter,
    crowds: Arc<crowds::Crowds<Arc<Shared>>>,
    subscriptions: SlotMap<SubscriptionId, Entry>,
    upstreams: BTreeMap<NodeId, Upstream>,
    placement: Placement,
    last_burst: Option<Instant>,
    /// Where the last stretch ends whose commits the edge never heard.
    skipped_to: Position,
    /// The lane of the tails that no node is filling. It never advances.
    no_lane: Arc<Lane>,
    /// The pages that have been asked for, by subscription, incarnation and start, each with all who wait for it.
    catch_ups: BTreeMap<(SubscriptionId, u64, Progress), Vec<Reply<CaughtUp>>>,
}

struct Entry {
    /// It decides the subscription's node.
    hash: u64,
    source: Option<Source>,
    /// No catalog up to this position has ended the subscription.
    checked_through: Position,
    is_moving: bool,
    spare: Option<spares::Spare>,
    /// How many sweeps in a row have found that it should have a spare.
    sweeps_lacking: u32,
}

impl Entry {
    fn spare_node(&self) -> Option<NodeId> {
        self.spare.as_ref().map(|it| it.link.node)
    }
}

#[derive(Clone)]
struct Source {
    link: Arc<Link>,
    key: Key,
    /// Whether the node has mentioned it in an update, and so would have said if it had ended.
    is_followed: bool,
}

impl Edge {
    pub fn new(
        config: Config,
        relays: Arc<dyn Relays>,
        store: Arc<dyn Store>,
        ingest: Arc<dyn Ingest>,
    ) -> Arc<Edge> {
        Arc::new_cyclic(|edge: &std::sync::Weak<Edge>| {
            let edge = edge.clone();
            let current_epoch = move || {
                let edge = edge.upgrade();
                async move { edge.ok_or(NO_NODE)?.current_epoch().await }.boxed()
            };
            let front = Arc::new(Front::new(crate::common::Common::new(
                config,
                Box::new(current_epoch),
                store,
                ingest,
            )));
            let (subscriptions, upstreams, placement, catch_ups, requests, plans) = Default::default();
            let (tails, no_lane) = (TailWriter::new(front.clone()), front.new_lane(&Arc::default()));
            let state = State {
                front: front.clone(),
                tails,
                crowds: Arc::default(),
                subscriptions,
                upstreams,
                placement,
                last_burst: None,
                skipped_to: Position::default(),
                no_lane,
                catch_ups,
            };
            let resumes = Semaphore::new(placement::CONCURRENT_RESUMES);
            Edge { front, relays, requests, state: Mutex::new(state), plans, resumes }
        })
    }

    /// Keeps a link to each node, and carries out the feeds' requests.
    pub async fn run(self: Arc<Edge>) -> Infallible {
        let (mut tasks, mut links, mut ticks) = (JoinSet::new(), BTreeMap::new(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        tasks.spawn(self.clone().keep_spares());
        tasks.spawn(self.state.lock().crowds.clone().run(|shared| shared.wake_clients()));
        loop {
            let is_tick = tokio::select! {
                biased;
                _ = ticks.tick() => true,
                () = self.requests.has_work.notified() => false,
            };
            while let Some(ended) = tasks.try_join_next() {
                ended.expect("an edge's task does not panic");
            }
            if is_tick {
                links.retain(|_, task: &mut tokio::task::AbortHandle| !task.is_finished());
                for node in self.relays.nodes() {
                    links.entry(node).or_insert_with(|| tasks.spawn(self.clone().follow(node)));
                }
                self.change(State::tick);
            }
            self.change(|state| {
                self.take_requests(state, &mut tasks);
                for id in state.move_misplaced(is_tick) {
                    tasks.spawn(self.clone().resume(id));
                }
            });
        }
    }

    /// Changes the state, and wakes the clients whom that concerns.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state);
        state.tails.wake_clients();
        outcome
    }

    pub fn supply(&self) -> Supply {
        self.state.lock().supply()
    }

    pub fn subscriptions(&self) -> usize {
        self.state.lock().subscriptions.len()
    }

    /// It asks the node that is furthest, since a node refuses to say if its own history may be a dead one.
    async fn current_epoch(&self) -> Result<Option<Epoch>, Refusal> {
        let furthest = {
            let state = self.state.lock();
            state
                .upstreams
                .values()
                .filter(|it| it.is_trusted())
                .max_by_key(|it| it.place.mark)
                .map(|it| it.link.clone())
        };
        match furthest.ok_or(NO_NODE)?.call(Priority::Move, Call::CurrentEpoch, None).await {
            Ok(Ok(Answer::Epoch(epoch))) => Ok(epoch),
            Ok(Err(refusal)) => Err(refusal),
            _ => Err(NO_NODE),
        }
    }
}

impl State {
    fn tick(&mut self) {
        // The serve node keeps a subscription for as long again, so a client that comes back later costs only a call.
        for id in self.tails.take_idle(self.front.config.linger / 4) {
            self.end(id, sv_engine::Ending::Unsubscribed.into());
        }
        self.trim_tails();
        self.upstreams.values_mut().for_each(Upstream::forget_unused_lanes);
        self.judge_nodes();
        for node in Vec::from_iter(self.upstreams.keys().copied()) {
            self.review_awaiting(node, Instant::now());
        }
        let trusted = || self.upstreams.values().filter(|it| it.is_trusted());
        // The edge knows the log only from its nodes, and a busy one does not say how far behind it is.
        let are_all_late = trusted().map(|it| it.condition).min() == Some(Condition::Busy);
        self.front
            .tick(self.placement.is_settled(), if are_all_late { Duration::MAX } else { Duration::ZERO });
        metrics::gauge!("sharedview_edge_links").set(trusted().count() as f64);
        metrics::gauge!("sharedview_edge_subscriptions").set(self.subscriptions.len() as f64);
        let keys = self.upstreams.values().map(|it| it.subscriptions.len()).sum::<usize>();
        metrics::gauge!("sharedview_edge_spares").set(keys.saturating_sub(self.subscriptions.len()) as f64);
        metrics::gauge!("sharedview_serve_position").set(self.front.frontier().0 as f64);
        metrics::gauge!("sharedview_tail_bytes").set(self.tails.bytes() as f64);
    }
}
