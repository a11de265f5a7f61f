//! The engine, with the bookkeeping that turns its effects into what clients see. All of it is behind one lock.

mod charges;
mod late_scans;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotmap::SecondaryMap;
use smallvec::SmallVec;
use sv_engine::{
    Effect, Engine, Event, Input, Map, Progress, ReadFailure, ReadId, Reason, RequestId, SubscriptionId,
    SubsetRead,
};
use sv_model::{Arrangement, Batch, Checkpoint, ColumnId, Cursor, Position, Row, TableName, Xid};
use sv_ports::{StoreError, Tab};
use sv_query::{Digest, Params, Plan};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::config::Config;
use crate::delays::Delays;
use crate::reads::Order;
use crate::refusal::Refusal;
use crate::scan_limit::{ScanLimits, TOO_MANY_SCANS};
use crate::scans::ScanCosts;
use crate::shared::Shared;
use crate::snapshot::Committed;
use crate::timeline::Timeline;

/// Tails are long enough for a client to come back for its next long poll, even from a struggling node.
const TAIL_AGE: Duration = Duration::from_secs(15);
/// The memory of one delivery's place in a tail, apart from its events.
const DELIVERY_BYTES: usize = 96;
/// A write to a socket costs about as much as encoding this many rows.
const WRITE_COST: usize = 16;

pub struct SyncPage {
    pub rows: Vec<Row>,
    pub more: Option<Cursor>,
}

/// A page of catch-up, and where it leads.
pub(crate) type CaughtUp = (Arc<[Event]>, Progress);
type Receiver<T> = oneshot::Receiver<Result<T, Refusal>>;

/// Where the answer to a request goes. The client may have gone by then.
enum Reply {
    FirstSync(oneshot::Sender<Result<SyncPage, Refusal>>),
    CatchUp(oneshot::Sender<Result<CaughtUp, Refusal>>, Progress, Instant),
}

struct Entry {
    name: Digest,
    shared: Arc<Shared>,
    idle_since: Option<Instant>,
    last_delivery: Option<Instant>,
    /// Whether live delivery has given up on it, and it has not caught up since.
    has_fallen_behind: bool,
    /// Whether it relies on how a former incarnation sorted text. No client finds it until its query is planned again.
    is_unproved: bool,
    scanned_tables: Box<[TableName]>,
}

/// How a sample of the subscriptions is keeping up.
#[derive(Default)]
pub(crate) struct Punctuality {
    pub sampled: usize,
    pub late: usize,
    /// Those that are not late, and have recently been given changes.
    pub served: usize,
}

pub(crate) struct State {
    pub engine: Engine,
    /// The engine's time counts from here.
    started: Instant,
    subscriptions: SecondaryMap<SubscriptionId, Entry>,
    /// A shape has several subscriptions while its clients move to new access paths.
    by_name: Map<Digest, SmallVec<[SubscriptionId; 2]>>,
    /// All subscriptions, in the order in which they are next checked for having clients.
    to_check: VecDeque<SubscriptionId>,
    requests: Map<RequestId, (Arc<Shared>, Reply)>,
    last_request: u64,
    /// Those of the requests that are charged for their reads.
    tabs: BTreeMap<(SubscriptionId, RequestId), Tab>,
    /// The deliveries in all tails, oldest first, each with its size.
    deliveries: VecDeque<(Instant, SubscriptionId, usize)>,
    pub tail_bytes: usize,
    /// The events that were last added to a tail. The next tail often shares them.
    last_events: Arc<[Event]>,
    pub committed: Committed,
    /// The commits that have come while a snapshot of the source is on its way, which that may be too old to show.
    pub commits_since_asking: Option<Vec<(Xid, Position)>>,
    pub timeline: Timeline,
    pub delays: Delays,
    pub scans: ScanCosts,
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
}

impl State {
    pub fn new(config: &Config) -> State {
        let (subscriptions, by_name, to_check, requests, last_request, deliveries, tail_bytes) =
            Default::default();
        let (last_events, committed, delays, orders, to_renew, woken) = Default::default();
        let (engine, started) = (Engine::new(config.engine_tuning()), Instant::now());
        State {
            engine,
            started,
            subscriptions,
            by_name,
            to_check,
            requests,
            last_request,
            tabs: BTreeMap::new(),
            deliveries,
            tail_bytes,
            last_events,
            committed,
            commits_since_asking: None,
            timeline: Timeline::new(config.subset_rewind.max(config.lease)),
            delays,
            scans: ScanCosts::default(),
            scan_limits: ScanLimits::default(),
            orders,
            to_renew,
            columns_to_renew: BTreeSet::new(),
            woken,
            work_done: metrics::counter!("sharedview_engine_work_total"),
        }
    }

    /// Gives the engine an input, and carries out the effects.
    pub fn step(&mut self, input: Input) {
        let now = Instant::now();
        for effect in self.engine.step(now - self.started, input) {
            self.carry_out(effect, now, None);
        }
    }

    /// Gives the engine one turn of work.
    pub fn work(&mut self) {
        let scan = self.engine.next_plan().filter(|plan| plan.scanned_tables().next().is_some());
        let scan = scan.map(|plan| (plan.clone(), Instant::now()));
        self.scan_limits.count_turn(scan.is_some());
        let before = self.engine.work_done();
        self.step(Input::Work);
        self.work_done.increment(self.engine.work_done() - before);
        if let Some((plan, began)) = scan {
            self.scans.charge(&plan, began.elapsed());
        }
    }

    pub fn start(&mut self, checkpoint: Checkpoint) {
        (self.committed, self.commits_since_asking, self.delays, self.scan_limits) = Default::default();
        self.timeline.clear();
        self.step(Input::Start(checkpoint));
    }

    pub fn follow(&mut self, batch: Arc<Batch>) {
        for transaction in batch.transactions.iter().filter(|it| it.position <= batch.to.frontier()) {
            self.committed.note(transaction.xid, transaction.position);
            if let Some(commits) = &mut self.commits_since_asking {
                commits.push((transaction.xid, transaction.position));
            }
        }
        self.delays.arrived(&batch);
        self.scan_limits.count_changes(&batch);
        let (now, former) = (Instant::now(), self.engine.catalog().lineage.current());
        let effects = self.engine.step(now - self.started, Input::Batch(batch));
        let lineage = &self.engine.catalog().lineage;
        // This comes before the effects, so that no client is given a new incarnation's change under its old handle.
        if lineage.current() != former {
            for entry in self.subscriptions.values_mut() {
                entry.shared = entry.shared.hand_over(lineage.clone());
                entry.is_unproved = entry.shared.plan.uses_collation_report;
            }
        }
        effects.into_iter().for_each(|effect| self.carry_out(effect, now, None));
    }

    pub fn shared(&self, id: SubscriptionId) -> Option<&Arc<Shared>> {
        self.subscriptions.get(id).map(|entry| &entry.shared)
    }

    pub fn read_failed(&mut self, read: ReadId, failure: ReadFailure, error: &StoreError) {
        let now = Instant::now();
        for effect in self.engine.step(now - self.started, Input::ReadFailed { read, failure }) {
            self.carry_out(effect, now, Some(error));
        }
    }

    pub fn find(&self, name: Digest, is_wanted: impl Fn(&Shared) -> bool) -> Option<Arc<Shared>> {
        let mut named = self.by_name.get(&name)?.iter().map(|id| &self.subscriptions[*id]);
        named.find(|it| !it.is_unproved && is_wanted(&it.shared)).map(|it| it.shared.clone())
    }

    pub fn subscribe(
        &mut self,
        name: Digest,
        query: u64,
        plan: Plan,
        params: Params,
    ) -> Result<Arc<Shared>, Refusal> {
        assert!(
            plan.holds_in(self.engine.catalog()),
            "the plan is of this catalog, and uses no omitted column"
        );
        for id in self.by_name.get(&name).into_iter().flatten() {
            let is_unproved = &mut self.subscriptions[*id].is_unproved;
            *is_unproved = *is_unproved && !self.engine.runs(*id, &plan, &params);
        }
        let paths = plan.paths_hash(&params);
        if let Some(shared) = self.find(name, |shared| shared.paths == paths) {
            return Ok(shared);
        }
        if plan
            .tables_scanned_for(&params)
            .any(|table| *table == plan.table.name && self.has_enough_scans(table))
        {
            return Err(TOO_MANY_SCANS);
        }
        let scanned_tables = self.scans.add(&plan, &params);
        let mut effects = self
            .engine
            .step(self.started.elapsed(), Input::Subscribe { query, plan: Box::new(plan), params });
        let Some(Effect::Subscribed { subscription, identity, plan, is_new_plan }) = effects.pop() else {
            self.scans.remove(&scanned_tables);
            return Err(Refusal::unavailable("this node has too many subscriptions"));
        };
        if is_new_plan {
            self.to_renew.extend(plan.arrangements());
            self.columns_to_renew.extend(plan.used_columns());
        }
        let shared =
            Arc::new(Shared::new(subscription, identity, self.engine.catalog().lineage.clone(), plan, paths));
        self.subscriptions.insert(
            subscription,
            Entry {
                name,
                shared: shared.clone(),
                idle_since: None,
                last_delivery: None,
                has_fallen_behind: false,
                is_unproved: false,
                scanned_tables,
            },
        );
        self.by_name.entry(name).or_default().push(subscription);
        self.to_check.push_back(subscription);
        Ok(shared)
    }

    pub fn first_sync(
        &mut self,
        shared: &Arc<Shared>,
        tab: Option<Tab>,
        at: Position,
        after: Option<Cursor>,
        subset: Option<SubsetRead>,
    ) -> Result<Receiver<SyncPage>, Refusal> {
        let (reply, answer) = oneshot::channel();
        let request = self.register(shared, tab, Reply::FirstSync(reply))?;
        self.step(Input::FirstSync { request, subscription: shared.id, at, after, subset });
        Ok(answer)
    }

    pub fn catch_up(
        &mut self,
        shared: &Arc<Shared>,
        from: Progress,
        earlier_pages: u32,
    ) -> Result<Receiver<CaughtUp>, Refusal> {
        self.check_scan_resumes(shared, &from)?;
        let (reply, answer) = oneshot::channel();
        let request = self.register(shared, None, Reply::CatchUp(reply, from.clone(), Instant::now()))?;
        self.step(match earlier_pages {
            0 => Input::CatchUp { request, subscription: shared.id, from },
            _ => Input::NextPage { request, subscription: shared.id, from, earlier_pages },
        });
        Ok(answer)
    }

    /// It is `None` if the subscription is live already.
    pub fn hydrate(
        &mut self,
        shared: &Arc<Shared>,
        tab: Option<Tab>,
    ) -> Result<Option<Receiver<CaughtUp>>, Refusal> {
        shared.is_open()?;
        if self.engine.position_of(shared.id).is_some() {
            return Ok(None);
        }
        let (reply, answer) = oneshot::channel();
        let from = Progress::Through(self.engine.mark().frontier());
        let request = self.register(shared, tab, Reply::CatchUp(reply, from, Instant::now()))?;
        self.step(Input::Hydrate { request, subscription: shared.id });
        Ok(Some(answer))
    }

    fn register(
        &mut self,
        shared: &Arc<Shared>,
        tab: Option<Tab>,
        reply: Reply,
    ) -> Result<RequestId, Refusal> {
        shared.is_open()?;
        self.last_request += 1;
        let request = RequestId(self.last_request);
        self.requests.insert(request, (shared.clone(), reply));
        self.tabs.extend(tab.map(|tab| ((shared.id, request), tab)));
        Ok(request)
    }

    /// `error` is that of the read whose failure caused the effect.
    fn carry_out(&mut self, effect: Effect, now: Instant, error: Option<&StoreError>) {
        match effect {
            Effect::Subscribed { .. } => unreachable!("only `subscribe` causes it"),
            Effect::Live { subscription, since } => {
                self.subscriptions[subscription].has_fallen_behind = false;
                self.subscriptions[subscription].shared.tail.lock().restart(Some(since))
            }
            Effect::Deliver { subscription, through, events } => {
                self.deliver(subscription, through, events, now)
            }
            Effect::FellBehind { subscription, cause } => {
                self.subscriptions[subscription].has_fallen_behind = true;
                let shared = &self.subscriptions[subscription].shared;
                shared.tail.lock().restart(None);
                shared.wake_clients();
                metrics::counter!("sharedview_pulls_forced_total", "reason" => cause).increment(1);
            }
            Effect::Ended { subscription, ending } => {
                let Entry { name, shared, scanned_tables, .. } =
                    self.subscriptions.remove(subscription).expect("it ends once");
                self.scans.remove(&scanned_tables);
                let mut others = self.by_name.remove(&name).expect("it has a name");
                others.retain(|other| *other != subscription);
                self.by_name.extend((!others.is_empty()).then_some((name, others)));
                shared.ended.get_or_init(|| Box::new(ending.into()));
                shared.tail.lock().restart(None);
                shared.wake_clients();
            }
            Effect::Read { read, request, delay } => {
                let tab = request.asker.and_then(|asker| self.tab_for(read, asker));
                self.orders.push(Order::Start { read, request, delay, tab })
            }
            Effect::CancelRead(read) => self.orders.push(Order::Cancel(read)),
            Effect::Synced { request, rows, more } => {
                let (shared, Reply::FirstSync(reply)) = self.take_request(request) else {
                    unreachable!("it asked for rows")
                };
                self.woken += rows.len();
                _ = reply.send(shared.is_open().map(|()| SyncPage { rows, more }));
            }
            Effect::CaughtUp { request, events, reached } => {
                let (shared, Reply::CatchUp(reply, from, _)) = self.take_request(request) else {
                    unreachable!("it asked for events")
                };
                if let (Progress::Through(after), Progress::Through(through)) = (from, &reached) {
                    let kept = shared.tail.lock().extend_back(after, *through, &events);
                    kept.into_iter().for_each(|events| self.count_in_tail(shared.id, events, now));
                }
                self.woken += WRITE_COST + events.len();
                _ = reply.send(shared.is_open().map(|()| (events, reached)));
            }
            Effect::Refused { request, reason } => {
                let (shared, reply) = self.take_request(request);
                if matches!(error, Some(StoreError::Invalid(_))) {
                    shared.has_unreadable_group.store(true, Relaxed);
                }
                let refusal = match (shared.is_open(), error) {
                    (Err(ended), _) => ended,
                    (Ok(()), Some(error)) if reason == Reason::ReadFailed => error.clone().into(),
                    (Ok(()), _) => reason.into(),
                };
                match reply {
                    Reply::FirstSync(reply) => _ = reply.send(Err(refusal)),
                    Reply::CatchUp(reply, ..) => _ = reply.send(Err(refusal)),
                }
            }
        }
    }

    fn take_request(&mut self, request: RequestId) -> (Arc<Shared>, Reply) {
        let (shared, reply) = self.requests.remove(&request).expect("a request is answered once");
        self.tabs.remove(&(shared.id, request));
        (shared, reply)
    }

    fn deliver(&mut self, id: SubscriptionId, through: Position, events: Arc<[Event]>, now: Instant) {
        if let Some(first) = events.first() {
            self.subscriptions[id].last_delivery = Some(now);
            self.delays.handed_over(first.candidate.position);
            self.subscriptions[id].shared.tail.lock().push(through, events.clone());
            self.woken += self.subscriptions[id].shared.clients.load(Relaxed) * (WRITE_COST + events.len());
            self.count_in_tail(id, events, now);
        }
        self.subscriptions[id].shared.wake_clients();
    }

    fn count_in_tail(&mut self, id: SubscriptionId, events: Arc<[Event]>, now: Instant) {
        let is_shared = Arc::ptr_eq(&events, &self.last_events);
        let bytes = DELIVERY_BYTES + if is_shared { 0 } else { events.iter().map(Event::charge).sum() };
        self.deliveries.push_back((now, id, bytes));
        self.tail_bytes += bytes;
        self.last_events = events;
    }

    /// Trims the tails to their age and to the same bound in bytes as live delivery, oldest delivery first.
    pub fn trim_tails(&mut self) {
        let (now, limit_bytes) = (Instant::now(), self.engine.buffer_limit());
        while let Some(&(made, id, bytes)) = self.deliveries.front()
            && (now - made > TAIL_AGE || self.tail_bytes > limit_bytes)
        {
            self.deliveries.pop_front();
            self.tail_bytes -= bytes;
            if let Some(entry) = self.subscriptions.get(id) {
                entry.shared.tail.lock().forget_oldest();
            }
        }
        if self.deliveries.is_empty() {
            self.last_events = Arc::default();
        }
    }

    /// Checks the next share of the subscriptions, and ends those that have had no client for `linger`.
    pub fn end_idle_subscriptions(&mut self, shares: usize, linger: Duration) {
        let now = Instant::now();
        for _ in 0..self.to_check.len().div_ceil(shares) {
            let id = self.to_check.pop_front().expect("the share is no more than all");
            let Some(Entry { shared, idle_since, .. }) = self.subscriptions.get_mut(id) else { continue };
            if shared.was_used.swap(false, Relaxed) || shared.clients.load(Relaxed) > 0 {
                *idle_since = None;
            } else if now - *idle_since.get_or_insert(now) >= linger {
                self.step(Input::Unsubscribe(id));
                continue;
            }
            self.to_check.push_back(id);
        }
    }

    /// Looks at up to `limit` subscriptions. One is late if it has yet to reach `due`, or if its clients were left
    /// to catch up.
    pub fn sample_punctuality(&self, limit: usize, due: Position, recently: Instant) -> Punctuality {
        let mut found = Punctuality::default();
        for &id in self.to_check.iter().step_by(self.to_check.len().div_ceil(limit).max(1)) {
            let Some(entry) = self.subscriptions.get(id) else { continue };
            let is_late = match self.engine.position_of(id) {
                Some(position) => position < due,
                None if entry.has_fallen_behind && entry.shared.clients.load(Relaxed) > 0 => true,
                None => continue,
            };
            found.sampled += 1;
            found.late += usize::from(is_late);
            found.served += usize::from(!is_late && entry.last_delivery.is_some_and(|at| at >= recently));
        }
        found
    }

    pub fn subscription_ids(&self) -> impl Iterator<Item = SubscriptionId> {
        self.to_check.iter().copied()
    }

    /// Whether live delivery has yet to bring the subscription to `due`, or has given up on it.
    pub fn is_behind(&self, id: SubscriptionId, due: Position) -> bool {
        let has_fallen_behind = || self.subscriptions.get(id).is_some_and(|entry| entry.has_fallen_behind);
        self.engine.position_of(id).map_or_else(has_fallen_behind, |position| position < due)
    }

    /// The subscription of each request for a page of catch-up that is older than `age`.
    pub fn waiting_for_catch_up(&self, age: Duration) -> impl Iterator<Item = SubscriptionId> {
        self.requests.values().filter_map(move |(shared, reply)| {
            matches!(reply, Reply::CatchUp(.., asked) if asked.elapsed() >= age).then_some(shared.id)
        })
    }

    /// The table whose rows the subscription gives, if it has a client.
    pub fn table_in_use(&self, id: SubscriptionId) -> Option<&TableName> {
        let Entry { shared, .. } = self.subscriptions.get(id)?;
        (shared.clients.load(Relaxed) > 0).then(|| &shared.plan.table.name)
    }

    /// Idle clients wait on their own subscriptions alone, so that a delivery takes no lock that all of them share.
    pub fn wake_all_clients(&self) {
        if !self.subscriptions.is_empty() {
            tracing::warn!("other nodes may hear the log: letting clients go");
        }
        self.subscriptions.values().for_each(|entry| entry.shared.wake_clients());
    }
}
