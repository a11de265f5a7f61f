//! The engine, with the bookkeeping that turns its effects into what clients see. All of it is behind one lock.
//!
//! Clients never look in here. They leave [requests](crate::requests), and read what the [`TailWriter`] has written.

mod answers;
mod charges;
mod excess;
mod frontiers;
mod late_scans;
mod slices;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotmap::SecondaryMap;
use sv_engine::{
    Effect, Engine, Event, Input, Map, Part, Progress, ReadFailure, ReadId, RequestId, SubscriptionId, Usage,
};
use sv_model::{Arrangement, Checkpoint, ColumnId, KeyedBatch, Position, TableName};
use sv_ports::{StoreError, Tab};
use sv_query::{Digest, Params, Plan};
use tokio::time::Instant;

use self::answers::{Asker, Awaits};
use self::frontiers::Frontiers;
use crate::capacity::{Capacity, OVER_CAPACITY};
use crate::config::TAILS_WHILE_LATE;
use crate::delays::Delays;
use crate::front::Front;
use crate::intake::Backlog;
use crate::lag;
use crate::named_shapes::PlanTimes;
use crate::reads::Order;
use crate::refusal::{NO_MEMORY, Refusal};
use crate::requests::SyncPage;
use crate::scan_limit::{ScanLimits, TOO_MANY_SCANS};
use crate::scans::ScanCosts;
use crate::shared::{Requests, Shared};
use crate::shared_log::{Heard, News};
use crate::tail_writer::TailWriter;
use crate::witnesses::KnownCommits;

/// A write to a socket costs about as much as encoding this many rows.
const WRITE_COST: usize = 16;

struct Entry {
    /// Whether live delivery has given up on it, and it has not caught up since.
    has_fallen_behind: bool,
    made: Instant,
}

pub(crate) struct State {
    pub engine: Engine,
    /// The engine's time counts from here.
    started: Instant,
    subscriptions: SecondaryMap<SubscriptionId, Entry>,
    /// It lists only the subscriptions that scan a table, which are few.
    scanned_tables: BTreeMap<SubscriptionId, Box<[TableName]>>,
    front: Arc<Front>,
    pub tails: TailWriter,
    frontiers: Frontiers,
    inbox: Arc<Requests>,
    /// The requests that the engine has yet to answer.
    requests: Map<RequestId, (Arc<Shared>, Asker)>,
    last_request: u64,
    /// Those of them that are for a page of catch-up, by where it begins.
    catch_ups: BTreeMap<(SubscriptionId, Progress), RequestId>,
    awaits: Awaits,
    /// Those of the requests that are charged for their reads.
    tabs: BTreeMap<(SubscriptionId, RequestId), Tab>,
    /// The subscriptions that pay for the ticks of each of the clients' comparisons with the time.
    payers: BTreeMap<Digest, std::collections::BTreeSet<SubscriptionId>>,
    pub delays: Delays,
    pub scans: ScanCosts,
    pub plan_times: PlanTimes,
    scan_limits: ScanLimits,
    /// Reads that the driver has yet to start or cancel.
    pub orders: Vec<Order>,
    /// The arrangements and columns of new plans, which ingest has yet to hear are in use.
    pub to_renew: Vec<Arrangement>,
    pub columns_to_renew: BTreeSet<ColumnId>,
    /// The work, in rows, that clients have been woken for since the driver last let them run.
    pub woken: usize,
    /// It is counted after every turn, since the simulation turns it into time.
    work_done: metrics::Counter,
    work_counted: u64,
    events_delivered: u64,
    capacity: Capacity,
    /// Whether a subscription has been outrun, and some request has been under way ever since.
    is_outrun: bool,
    /// Whether the node as a whole was late at the last tick.
    pub is_late: bool,
    /// What the node's other workers took of its limits at the last tick.
    others: Usage,
}

fn recipients(effects: &[Effect]) -> impl Iterator<Item = SubscriptionId> + Clone {
    effects.iter().filter_map(|it| {
        if let Effect::Deliver { subscription, .. } = it { Some(*subscription) } else { None }
    })
}

impl State {
    pub fn new(front: Arc<Front>, inbox: Arc<Requests>) -> State {
        let (subscriptions, frontiers, requests, last_request, delays, orders, to_renew, woken) =
            Default::default();
        State {
            engine: Engine::new(front.config.engine_tuning()),
            started: Instant::now(),
            subscriptions,
            scanned_tables: BTreeMap::new(),
            tails: TailWriter::new(front.clone()),
            front,
            frontiers,
            inbox,
            requests,
            last_request,
            catch_ups: BTreeMap::new(),
            awaits: Awaits::default(),
            tabs: BTreeMap::new(),
            payers: BTreeMap::new(),
            delays,
            scans: ScanCosts::default(),
            plan_times: PlanTimes::default(),
            scan_limits: ScanLimits::default(),
            orders,
            to_renew,
            columns_to_renew: BTreeSet::new(),
            woken,
            work_done: metrics::counter!("sharedview_engine_work_total"),
            work_counted: 0,
            events_delivered: 0,
            capacity: Capacity::default(),
            is_outrun: false,
            is_late: false,
            others: Usage::default(),
        }
    }

    /// Gives the engine an input, and carries out the effects.
    pub fn step(&mut self, input: Input) {
        let effects = self.engine.step(self.started.elapsed(), input);
        self.tails.prefetch(recipients(&effects));
        effects.into_iter().for_each(|effect| self.carry_out(effect, None));
    }

    pub fn note_others(&mut self, others: Usage) {
        self.others = others;
        self.step(Input::Others(others.into()));
    }

    /// The log should wait once only half a buffer is left, since moves that are under way can add to it.
    pub fn backlog(&self) -> Backlog {
        let engine = &self.engine;
        let own = self.others.leaves(Part::Buffer, engine.buffer_limit());
        let limit = own - own.min(self.front.config.buffer_bytes) / 2;
        Backlog {
            room: limit.checked_sub(engine.buffered_bytes()),
            expected_bytes: engine.expected_bytes(),
            can_drain: engine.has_work() || engine.mark().is_whole() && engine.is_reading(),
            has_work: engine.has_work(),
            events: self.events_delivered,
            work: self.work_counted,
        }
    }

    /// Shows clients how far the engine has come, and wakes those that have news. It must follow any run of steps.
    pub fn publish(&mut self) {
        self.frontiers.publish(&self.engine, &mut self.tails);
        let config = &self.front.config;
        let least = if self.is_late {
            config.buffer_bytes.saturating_mul(TAILS_WHILE_LATE)
        } else {
            config.tail_bytes
        };
        self.tails.trim(self.others.leaves(Part::Tails, self.engine.buffer_limit().max(least)));
        self.tails.wake_clients();
    }

    pub fn take(&mut self, Heard { news, commits, .. }: Heard) {
        match news {
            News::Start(checkpoint) => self.start(checkpoint, commits),
            News::Batch(batch) => self.follow(batch),
        }
    }

    fn start(&mut self, checkpoint: Checkpoint, commits: KnownCommits) {
        (self.delays, self.scan_limits, self.frontiers) = Default::default();
        let (now, Checkpoint { epoch, position, .. }) = (Instant::now(), checkpoint.clone());
        let mut effects = self.engine.step(now - self.started, Input::Start(checkpoint));
        self.publish_catalog(position, &mut effects);
        self.front.start(epoch, position, commits);
        effects.into_iter().for_each(|effect| self.carry_out(effect, None));
    }

    fn follow(&mut self, batch: KeyedBatch) {
        self.delays.arrived(&batch);
        self.scan_limits.count_changes(&batch);
        self.front.watches.hear(&batch).into_iter().for_each(|scope| self.tails.alert(scope));
        let now = Instant::now();
        let mut effects = self.engine.step(now - self.started, Input::Batch(batch.clone()));
        if let Some((last, _)) = batch.catalogs().next_back() {
            self.publish_catalog(last.position, &mut effects);
        }
        self.front.advance(&batch);
        effects.into_iter().for_each(|effect| self.carry_out(effect, None));
    }

    /// It takes the endings out of the effects, and carries them out.
    fn publish_catalog(&mut self, since: Position, effects: &mut Vec<Effect>) {
        let mut ended = Vec::new();
        effects.retain(|effect| {
            let &Effect::Ended { subscription, ending } = effect else { return true };
            ended.push((subscription, ending.into()));
            false
        });
        ended.iter().for_each(|(id, _)| self.forget(*id));
        self.tails.change_catalog((self.engine.epoch(), self.engine.catalog(), since), ended);
    }

    fn forget(&mut self, id: SubscriptionId) {
        self.forget_payer(id);
        self.subscriptions.remove(id).expect("it ends once");
        self.scans.remove(&self.scanned_tables.remove(&id).unwrap_or_default());
    }

    pub fn shared(&self, id: SubscriptionId) -> Option<&Arc<Shared>> {
        self.tails.get(id)
    }

    pub fn read_failed(&mut self, read: ReadId, failure: ReadFailure, error: &StoreError) {
        let now = Instant::now();
        for effect in self.engine.step(now - self.started, Input::ReadFailed { read, failure }) {
            self.carry_out(effect, Some(error));
        }
    }

    pub fn subscribe(
        &mut self,
        (name, is_scope): (Digest, bool),
        query: u64,
        plan: Arc<Plan>,
        params: Params,
    ) -> Result<Arc<Shared>, Refusal> {
        assert!(
            plan.holds_in(self.engine.catalog()),
            "the plan is of this catalog, and uses no omitted column"
        );
        for shared in self.front.registry.read().named(name) {
            if shared.is_unproved.load(Relaxed) && self.engine.runs(shared.id, &plan, &params) {
                shared.is_unproved.store(false, Relaxed);
            }
        }
        let paths = plan.paths_hash(&params);
        if let Some(shared) = self.front.registry.read().find(name, |shared| shared.paths == paths) {
            return Ok(shared);
        }
        if plan
            .tables_scanned_for(&params)
            .any(|table| *table == plan.table.name && self.has_enough_scans(table))
        {
            return Err(TOO_MANY_SCANS);
        }
        if !self.capacity.allows(self.subscriptions.len() + 1) {
            return Err(OVER_CAPACITY);
        }
        if self.front.config.account.is_full() {
            return Err(NO_MEMORY);
        }
        let scanned_tables = self.scans.add(&plan, &params);
        let input = match is_scope {
            true => Input::SubscribeScope { query, plan, params },
            false => Input::Subscribe { query, plan, params },
        };
        let mut effects = self.engine.step(self.started.elapsed(), input);
        let Some(Effect::Subscribed { subscription, identity, plan, is_new_plan }) = effects.pop() else {
            self.scans.remove(&scanned_tables);
            return Err(Refusal::unavailable("this node has too many subscriptions"));
        };
        if is_new_plan {
            self.to_renew.extend(plan.arrangements());
            self.columns_to_renew.extend(plan.used_columns());
        }
        let (place, lineage) = ((subscription, self.inbox.clone()), self.engine.catalog().lineage.clone());
        let shared = Arc::new(Shared::new(place, identity, lineage, plan, paths));
        shared.was_used.store(true, Relaxed);
        self.subscriptions.insert(subscription, Entry { has_fallen_behind: false, made: Instant::now() });
        if !scanned_tables.is_empty() {
            self.scanned_tables.insert(subscription, scanned_tables);
        }
        self.tails.add(name, shared.clone());
        Ok(shared)
    }

    /// `error` is that of the read whose failure caused the effect.
    fn carry_out(&mut self, effect: Effect, error: Option<&StoreError>) {
        match effect {
            Effect::Subscribed { .. } => unreachable!("only `subscribe` causes it"),
            // The batch's catalog has ended it.
            Effect::Live { subscription, .. }
            | Effect::Deliver { subscription, .. }
            | Effect::FellBehind { subscription, .. }
                if !self.subscriptions.contains_key(subscription) => {}
            Effect::Live { subscription, since } => {
                self.subscriptions[subscription].has_fallen_behind = false;
                if let Some(lane) = self.frontiers.lane_of(&self.engine, subscription) {
                    self.tails.go_live(subscription, lane, since);
                }
            }
            Effect::Deliver { subscription, through, events } => {
                self.count_delivery(subscription, &events);
                self.tails.deliver(subscription, through, events);
            }
            Effect::FellBehind { subscription, cause } => {
                self.subscriptions[subscription].has_fallen_behind = true;
                self.tails.fall_behind(subscription);
                metrics::counter!("sharedview_pulls_forced_total", "reason" => cause).increment(1);
            }
            Effect::Ended { subscription, ending } => {
                self.forget(subscription);
                self.tails.end(subscription, ending.into());
            }
            Effect::Read { read, request, delay } => {
                let tab = request.asker.and_then(|asker| self.tab_for(read, asker));
                self.orders.push(Order::Start { read, request, delay, tab })
            }
            Effect::CancelRead(read) => self.orders.push(Order::Cancel(read)),
            Effect::Synced { request, at, rows, more } => {
                self.send_rows(request, SyncPage { at, rows, more })
            }
            Effect::CaughtUp { request, events, reached } => self.send_events(request, (events, reached)),
            Effect::Refused { request, reason } => self.refuse(request, reason, error),
        }
    }

    fn count_delivery(&mut self, id: SubscriptionId, events: &[Event]) {
        let Some(position) = events.first().map(|first| first.candidate.position) else { return };
        let shared = &self.tails[id];
        self.events_delivered += events.len() as u64;
        self.woken += shared.clients.load(Relaxed) * (WRITE_COST + events.len());
        self.delays.count(position);
        if let Some(named) = shared.named.get() {
            named.count_delivery(events.len() as u64, || self.delays.age_of(position));
        }
    }

    /// Checks the next share of the subscriptions, or all, and ends those that have had no client for `linger`.
    pub fn end_idle_subscriptions(&mut self, linger: Duration, checks_all: bool) {
        self.tails.take_idle(linger, checks_all).into_iter().for_each(|id| self.step(Input::Unsubscribe(id)));
    }
}

impl lag::Subscriptions for State {
    fn ids(&self) -> Vec<SubscriptionId> {
        self.tails.ids().collect()
    }

    fn position_of(&self, id: SubscriptionId) -> Option<Position> {
        let is_catching_up = || self.has_fallen_behind(id) && self.table_in_use(id).is_some();
        self.engine.position_of(id).or_else(|| is_catching_up().then(Position::default))
    }

    fn least_live_position(&self) -> Position {
        self.engine
            .held_back()
            .map(|(_, position)| position)
            .chain(self.frontiers.opening().filter_map(|id| self.engine.position_of(id)))
            .fold(self.engine.mark().frontier(), Position::min)
    }

    fn has_fallen_behind(&self, id: SubscriptionId) -> bool {
        self.subscriptions.get(id).is_some_and(|it| it.has_fallen_behind)
    }

    fn waiting_for_catch_up(&self, age: Duration) -> impl Iterator<Item = SubscriptionId> {
        let now = Instant::now();
        let is_old = move |asker: &Asker| matches!(asker, Asker::CatchUp(.., asked) if now - *asked >= age);
        self.requests.values().filter(move |(_, asker)| is_old(asker)).map(|(shared, _)| shared.id)
    }

    fn table_in_use(&self, id: SubscriptionId) -> Option<&TableName> {
        let shared = self.tails.get(id)?;
        (shared.clients.load(Relaxed) > 0).then(|| &shared.plan.table.name)
    }
}
