//! The serve role's public face.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sv_engine::{Part, TICK, Usage};
use sv_model::{Catalog, Epoch, Incarnation, Position, SourceHistory};
use sv_ports::{Ingest, Log, Store};
use sv_query::{Digest, Shape};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::arrivals::Arrivals;
use crate::client::Client;
use crate::config::Config;
use crate::front::{Front, PATIENCE};
use crate::kept_shape::KeptShape;
use crate::lag::{Lag, Overload, Stall};
use crate::named_shapes::{ShapesJudge, WITHDRAWN};
use crate::narrowed::{Host, Parked};
use crate::node::Node;
use crate::refusal::Refusal;
use crate::registry::Paths;
use crate::shared::Shared;
use crate::subscription::Subscription;
use crate::workers::{Seat, Worker, Workers};

#[derive(Clone, Debug)]
pub struct Status {
    pub epoch: Option<Epoch>,
    pub frontier: Position,
    pub subscriptions: usize,
    pub view_bytes: usize,
}

/// One worker of a serve node. Workers are at different positions, so all of one client's calls must go to the
/// same `Serve`. [`Serve::place`] finds it. The methods that say so describe the whole node, whichever worker is asked.
#[derive(Clone)]
pub struct Serve {
    front: Arc<Front>,
    workers: Arc<Workers>,
    seat: Seat,
    is_for_channel: bool,
}

impl Front {
    pub(crate) fn has_withdrawn(&self, name: &sv_model::ShapeName) -> bool {
        !name.is_relayed && self.shapes_judge.get().is_some_and(|judge| !judge.serves(name))
    }

    pub(crate) fn refuse_withdrawn(&self, shape: &Shape) -> Result<(), Refusal> {
        if shape.name.as_ref().is_some_and(|name| self.has_withdrawn(name)) { Err(WITHDRAWN) } else { Ok(()) }
    }

    /// Call it before a client is given the subscription. The name is set before the catalog is read, so a catalog that
    /// withdraws the shape is either seen here, or sends the client away when it is published.
    pub(crate) fn note_name(&self, shared: &Shared, shape: &KeptShape) -> Result<(), Refusal> {
        shared.tag.note_shape(shape);
        let shape = shape.text();
        if let Some(name) = &shape.name {
            shared.named.get_or_init(|| self.named_shapes.add(name, &shared.plan));
        }
        self.refuse_withdrawn(shape)
    }
}

impl Serve {
    /// Starts a node, and returns its first worker. The node stops when the last `Serve` of any worker is dropped.
    pub fn start(config: Config, log: Arc<dyn Log>, store: Arc<dyn Store>, ingest: Arc<dyn Ingest>) -> Serve {
        Serve::at(&Workers::start(config, log, store, ingest), Seat::new(0))
    }

    fn at(workers: &Arc<Workers>, seat: Seat) -> Serve {
        Serve {
            front: workers.get(*seat).host.node.front.clone(),
            workers: workers.clone(),
            seat,
            is_for_channel: false,
        }
    }

    fn own(&self) -> &Worker {
        self.workers.get(*self.seat)
    }

    /// The worker for a user, or for whatever else the hash is of. It is the same one for as long as any clone of the answer
    /// lives, and for longer than subscriptions linger after that.
    pub fn place(&self, hash: u64) -> Serve {
        Serve::at(&self.workers, self.workers.place(hash))
    }

    /// A hash that the user's colleagues probably share, if the user is to be on one of so many nodes.
    pub async fn home_of(&self, user: u64, shape: &KeptShape, nodes: usize) -> Option<u64> {
        crate::narrowed::home_of(&self.own().host, user, shape, nodes).await
    }

    /// Runs a task on this worker's thread, where its calls to the worker meet no contended lock. Any thread may call a
    /// worker, but then each change wakes a second thread.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.own().runtime.spawn(task)
    }

    pub(crate) fn parked(&self) -> &Parked {
        &self.own().parked
    }

    pub fn arrivals(&self) -> &Arrivals {
        &self.front.arrivals
    }

    /// This worker's number, from zero.
    pub fn worker(&self) -> usize {
        *self.seat
    }

    /// Those of all the node's workers.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.workers.iter().map(|worker| &*worker.host.node)
    }

    fn fronts(&self) -> impl Iterator<Item = &Front> {
        self.nodes().map(|node| &*node.front)
    }

    /// Fails with the reason while this worker is starting, is cut off from the log, or is catching up after either.
    pub fn health(&self) -> Result<(), Refusal> {
        if self.is_for_channel { self.front.health_for_channels() } else { self.front.health() }
    }

    /// The same worker, but one that also admits clients while no node hears the log. A checkpoint says that they are behind.
    pub fn for_channel(self) -> Serve {
        Serve { is_for_channel: true, ..self }
    }

    /// Makes attempts until one has not failed for want of the log. It makes none while the node does not hear that.
    pub async fn through_outages<T, E: From<Refusal>, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn() -> F,
        is_unavailable: fn(&E) -> bool,
    ) -> Result<T, E> {
        let hearing = &self.front.hearing;
        loop {
            if self.front.health().is_ok() {
                match attempt().await {
                    Err(error) if is_unavailable(&error) && hearing.is_log_away() => {}
                    outcome => return outcome,
                }
            }
            Box::pin(hearing.await_log()).await?;
        }
    }

    /// Fails unless every worker of the node would take a channel.
    pub fn takes_channels(&self) -> Result<(), Refusal> {
        self.fronts().try_for_each(Front::health_for_channels)
    }

    /// Fails if the [health](Serve::health) of any of the node's workers does.
    pub fn health_of_node(&self) -> Result<(), Refusal> {
        self.fronts().try_for_each(Front::health)
    }

    /// How late the node is.
    pub fn lag(&self) -> Lag {
        self.nodes().map(Node::lag).reduce(Lag::with).expect("there is a worker")
    }

    /// For how many percent of the last second the node's workers have been at work, on average.
    pub fn load(&self) -> u8 {
        (100.0 * self.workers.load()) as u8
    }

    /// Whether most of the node's workers have time for clients that another node is still serving.
    pub fn takes_moves(&self) -> bool {
        2 * self.fronts().filter(|front| front.arrivals.takes_moves()).count() > self.fronts().count()
    }

    /// How long the clients that are in the queue will have to wait, on the worst of the node's workers.
    pub fn queue_time(&self) -> std::time::Duration {
        self.fronts().map(|front| front.arrivals.backlog()).max().unwrap_or_default()
    }

    /// Says why, if live delivery on the node as a whole is far behind. Unlike [`Serve::health`] it refuses nobody,
    /// since the other nodes may be just as busy.
    pub fn overload(&self) -> Option<Overload> {
        self.lag().overload()
    }

    /// Says so, if the clients of even one subscription have been waiting for their changes for several seconds.
    pub fn stall(&self) -> Option<Stall> {
        self.lag().stall
    }

    /// Whether a client has asked the node for a query since the last call.
    pub fn take_arrival(&self) -> bool {
        self.fronts().filter(|front| front.has_arrival.swap(false, Relaxed)).count() > 0
    }

    /// Takes a position that the source has, for as long as the log reaches this node late, and then `None`. The node cannot
    /// see that for itself. Until it gets there its clients are late.
    pub fn await_source(&self, position: Option<Position>) {
        let was_late = self.front.awaited.get() != Position::default();
        self.front.awaited.set(position.unwrap_or_default());
        if was_late && position.is_none() {
            for front in self.fronts() {
                let all = Vec::from_iter(front.registry.read().all().cloned());
                all.iter().for_each(|shared| shared.wake_all_clients());
            }
        }
    }

    /// Whether the log reaches this node late, and the source is known to be past the position.
    pub fn is_source_past(&self, position: Position) -> bool {
        position < self.front.awaited.get()
    }

    /// While the log reaches this node late, waits for as much of it as the source is known to have now. That goal does not
    /// move, so a steady lag only delays the caller. Returns false if the node has not got there after some seconds.
    pub async fn await_backlog(&self) -> Result<bool, Refusal> {
        let goal = self.front.awaited.get();
        // The goal may lie inside a record of the WAL, and the node then just stops being late.
        let arrival = async {
            while self.front.frontier() < goal.min(self.front.awaited.get()) {
                sleep(TICK).await;
            }
        };
        self.front.hearing.unless_let_go(async { Ok(timeout(PATIENCE, arrival).await.is_ok()) }).await
    }

    /// Sends all the node's clients away, and takes no more until the log is heard again. It is for a process that knows that
    /// another has taken its place.
    pub fn let_clients_go(&self) {
        self.fronts().filter(|front| front.hearing.give_up()).for_each(Front::wake_all_clients);
    }

    pub(crate) fn front(&self) -> &Arc<Front> {
        &self.front
    }

    pub fn account(&self) -> &sv_limits::Account {
        &self.front.config.account
    }

    pub fn bursts(&self) -> Arc<crate::bursts::Bursts> {
        self.front.bursts.clone()
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.front.catalog()
    }

    /// The latest catalog that the node has received. The judge of named shapes has it, and this worker may not yet.
    pub fn newest_catalog(&self) -> Arc<Catalog> {
        self.workers.log.newest_catalog()
    }

    /// That of [`Serve::newest_catalog`].
    pub fn newest_history(&self) -> Option<sv_model::SourceHistory> {
        self.workers.log.newest_history()
    }

    /// Each worker's, with its epoch and the position from which it holds. There is none until the node has started.
    pub fn dated_catalogs(&self) -> impl Iterator<Item = (Epoch, Position, Arc<Catalog>)> {
        self.fronts().filter(|front| front.epoch().is_some()).map(|front| {
            let registry = front.registry.read();
            (registry.epoch, registry.catalog_since, registry.catalog.clone())
        })
    }

    pub fn frontier(&self) -> Position {
        self.front.frontier()
    }

    /// Call it once, before any named shape is served.
    pub fn judge_shapes_by(&self, judge: Arc<dyn ShapesJudge>) {
        self.workers.log.judge_shapes_by(judge);
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.front.epoch()
    }

    /// How many turns at the store and at gaps the node's workers are using. An idle node uses none, even if its clients do not read.
    pub fn turns_taken(&self) -> usize {
        self.workers
            .iter()
            .map(|it| it.host.node.gateway.turns_taken() + it.host.crossings.turns_taken())
            .sum()
    }

    /// Of the whole node. Its position is that of the worker that is furthest behind.
    pub fn status(&self) -> Status {
        let usage: Usage = self.nodes().map(Node::usage).sum();
        let (subscriptions, view_bytes) =
            (usage[Part::Subscriptions], usage[Part::Views] + usage[Part::PrivateViews]);
        let places = self.fronts().map(|front| front.progress.get());
        let (epoch, mark) =
            places.min_by_key(|place| place.map(|(epoch, mark)| (epoch.number, mark))).flatten().unzip();
        Status {
            epoch,
            frontier: mark.map_or(Position::default(), |mark| mark.frontier()),
            subscriptions,
            view_bytes,
        }
    }

    /// Waits until this node has reached a position that a client brought. Call it before `subscribe`,
    /// so that a lagging node does not judge a handle by an older catalog. A dead epoch is a refetch, a
    /// position beyond the source's log is invalid, and a node that stays behind is unavailable.
    pub async fn reach(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        self.health()?;
        if self
            .front
            .progress
            .borrow()
            .is_some_and(|(ours, mark)| ours == epoch && mark.frontier() >= position)
        {
            return Ok(());
        }
        Box::pin(self.front.hearing.unless_let_go(self.front.reach(epoch, position))).await
    }

    /// [`Serve::reach`], and then as far as it takes for [`Subscription::continues`] to judge the client: it may
    /// come from an incarnation of the source that this node has yet to hear of. Or this node may be following an old
    /// primary, so it confirms its own history before it takes the client's to have been undone.
    pub async fn retrace(
        &self,
        epoch: Epoch,
        incarnation: Incarnation,
        position: Position,
    ) -> Result<(), Refusal> {
        let reached = self.reach(epoch, position).await;
        match reached {
            Ok(()) if !self.catalog().lineage.includes(incarnation, position) => {
                Box::pin(self.front.pass_head(epoch)).await
            }
            Err(Refusal::Invalid(_)) => {
                Box::pin(self.front.pass_head(epoch)).await?;
                if self.catalog().lineage.current() == incarnation {
                    reached
                } else {
                    Err(Refusal::Refetch("restored"))
                }
            }
            _ => reached,
        }
    }

    /// How far any worker has come that is in this history.
    pub fn furthest_in(&self, history: SourceHistory) -> Position {
        let frontiers = self.fronts().filter(|front| front.registry.read().history() == history);
        frontiers.map(Front::frontier).max().unwrap_or_default()
    }

    /// Waits until this worker has all that the node's others had at the call, and so all that the node has sent to anybody.
    /// An edge says how far its other nodes have `reached`.
    pub async fn overtake_others(&self, reached: Option<(SourceHistory, Position)>) -> Result<(), Refusal> {
        let own = self.front.frontier();
        if self.fronts().all(|other| other.frontier() <= own) && reached.is_none_or(|(_, at)| at <= own) {
            return Ok(());
        }
        self.health()?;
        let history = self.front.registry.read().history();
        let reached = reached.filter(|(other, _)| *other == history).map(|(_, at)| at);
        let pass = self.front.pass(history.epoch, self.furthest_in(history).max(reached.unwrap_or_default()));
        Box::pin(self.front.hearing.unless_let_go(pass)).await
    }

    /// Waits until this node has passed every position that any node had reached at the call. It asks the source where
    /// its log ends, and so fails while the source is down.
    pub async fn overtake_all_nodes(&self) -> Result<(), Refusal> {
        self.health()?;
        let epoch = self.front.epoch().ok_or(Refusal::Unavailable("this node is behind the log"))?;
        self.front.pass_head(epoch).await
    }

    /// [`Serve::overtake_all_nodes`] for a client whose history is checked separately. It does not read the saved log,
    /// so it needs only what new commits need.
    pub async fn pass_source(&self, epoch: Epoch) -> Result<(), Refusal> {
        let ingest = self.front.ingest.clone();
        let head = self.front.source_head.get(async move { ingest.head().await });
        // Another worker may know of a promotion, after which the source's head says nothing of this one's history.
        let pass = async {
            self.front.pass(epoch, head.await?).await?;
            let is_newest =
                || self.workers.log.newest_history() == Some(self.front.registry.read().history());
            if is_newest() { Ok(()) } else { Err(Refusal::overtaken()) }
        };
        self.front.hearing.unless_let_go(pass).await
    }

    /// [`sv_ports::Ingest::clock_range`].
    pub async fn source_clock_range(&self, age: std::time::Duration) -> Result<Option<[i64; 2]>, Refusal> {
        self.front.hearing.unless_let_go(async { Ok(self.front.ingest.clock_range(age).await?) }).await
    }

    /// [`Serve::pass_source`] that also fails if the source has just been replaced by a promoted standby.
    pub async fn pass_primary(&self, epoch: Epoch) -> Result<(), Refusal> {
        let ingest = self.front.ingest.clone();
        let head = self.front.head_of_primary.get(async move { ingest.head_of_primary().await });
        let pass = async {
            let (head, history) = head.await?;
            self.front.pass(epoch, head).await?;
            // A node that has yet to hear of the promotion is past that position in the old primary's log.
            let is_same = history
                .is_none_or(|it| it.epoch == epoch && self.catalog().lineage.includes(it.incarnation, head));
            is_same.then_some(()).ok_or_else(Refusal::overtaken)
        };
        self.front.hearing.unless_let_go(pass).await
    }

    /// Call it before choosing the position of a client's first rows, so that their snapshot can include the writes from
    /// before the node started or the tables joined. It seldom waits, and gives up after a few seconds.
    pub async fn await_snapshot(&self, subscription: &Subscription) {
        let joined = subscription.plan().tables.iter().map(|table| table.schema_version).max();
        self.own()
            .snapshots
            .await_needed(&self.front, subscription.identity().epoch, joined.unwrap_or_default())
            .await;
    }

    /// It never waits, so the ids are unknown until the source has given its first snapshot.
    pub fn full_xids(&self) -> sv_ports::FullXids {
        self.own().snapshots.begin();
        self.front.commits.lock().full_xids.clone()
    }

    /// A transaction's catalog comes with its first part, and only after its last does the frontier follow.
    pub async fn between_transactions(&self) -> Result<(), Refusal> {
        self.front.between_transactions().await
    }

    /// Finds or makes the subscription on the best access paths, joining tables and beginning arrangements as needed.
    pub async fn subscribe(&self, shape: &Shape) -> Result<Subscription, Refusal> {
        self.subscribe_kept(shape, &KeptShape::new(shape.clone())).await
    }

    pub(crate) async fn subscribe_kept(
        &self,
        shape: &Shape,
        kept: &KeptShape,
    ) -> Result<Subscription, Refusal> {
        // The judge can be ahead of this worker. A definition must not be planned against the catalog from before it.
        let (front, judged_at) = (&self.front, self.front.judged_at.get());
        if let Some(epoch) =
            (shape.name.is_some() && front.frontier() < judged_at).then(|| front.epoch()).flatten()
        {
            self.health()?;
            Box::pin(front.hearing.unless_let_go(front.pass(epoch, judged_at))).await?;
        }
        if shape.narrowing.is_some()
            && self.front.config.derives_narrowed_queries
            && let Some(derived) = Box::pin(self.narrow(&self.own().host, shape, kept)).await?
        {
            return Ok(derived);
        }
        self.find((kept, kept.name()), Paths::Best).await?.ok_or_else(Refusal::overtaken)
    }

    pub(crate) async fn find(
        &self,
        (shape, name): (&KeptShape, Digest),
        paths: Paths,
    ) -> Result<Option<Subscription>, Refusal> {
        if let Paths::Best = paths {
            self.health()?;
        }
        self.front.has_arrival.store(true, Relaxed);
        self.front.refuse_withdrawn(shape.text())?;
        let known = self.front.registry.read().find_on(name, &paths);
        let shared = match known {
            None => Box::pin(self.front.hearing.unless_let_go(self.make(shape, paths))).await?,
            known => known,
        };
        shared.iter().try_for_each(|shared| self.front.note_name(shared, shape))?;
        Ok(shared.map(|shared| Subscription::new(Client::new(self.front.clone(), shared))))
    }

    async fn make(&self, shape: &KeptShape, paths: Paths) -> Result<Option<Arc<Shared>>, Refusal> {
        let (Host { node, planner, .. }, name) = (&*self.own().host, shape.name());
        match paths {
            Paths::Best => {
                if node.has_ended_scans.load(Relaxed) {
                    node.with_state(move |state| state.check_room_for(name)).await?;
                }
                planner.subscribe(shape, &[]).await.map(Some)
            }
            Paths::Except(paths) => planner.subscribe(shape, &paths).await.map(Some),
            Paths::Exactly(paths) => planner.subscribe_on(paths, shape).await,
        }
    }

    /// Finds or makes the shape's subscription on other access paths than these, which have a group that is too large.
    pub(crate) async fn subscribe_except(
        &self,
        paths: &[u64],
        shape: &Shape,
    ) -> Result<Subscription, Refusal> {
        let shape = KeptShape::new(shape.clone());
        self.find((&shape, shape.name()), Paths::Except(paths.to_vec())).await?.ok_or_else(Refusal::overtaken)
    }

    /// Finds or makes the shape's subscription on access paths that earlier statistics chose. It is `None` if those
    /// statistics have been forgotten, or the paths' arrangements abandoned.
    pub(crate) async fn subscribe_on(
        &self,
        paths: u64,
        shape: &Shape,
    ) -> Result<Option<Subscription>, Refusal> {
        let shape = KeptShape::new(shape.clone());
        self.find((&shape, shape.name()), Paths::Exactly(paths)).await
    }
}
