//! The serve role's public face.

use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use sv_model::{Catalog, Epoch, Incarnation, Position};
use sv_ports::{Ingest, Log, Store};
use sv_query::{Digest, Shape, Subset};
use tokio::task::JoinSet;

use crate::client::Client;
use crate::config::Config;
use crate::front::Front;
use crate::node::Node;
use crate::overload::Overload;
use crate::planner::Planner;
use crate::refusal::Refusal;
use crate::source_snapshots::SourceSnapshots;
use crate::stalls::Stall;
use crate::subscription::Subscription;
use crate::subset::SubsetReader;
use crate::{driver, hearing};

#[derive(Clone, Debug)]
pub struct Status {
    pub epoch: Option<Epoch>,
    pub frontier: Position,
    pub subscriptions: usize,
    pub view_bytes: usize,
}

#[derive(Clone)]
pub struct Serve {
    node: Arc<Node>,
    pub(crate) planner: Arc<Planner>,
    snapshots: Arc<SourceSnapshots>,
    _tasks: Arc<JoinSet<Infallible>>,
}

impl Serve {
    /// Spawns the tasks that follow the log. They end when the last clone is dropped.
    pub fn start(config: Config, log: Arc<dyn Log>, store: Arc<dyn Store>, ingest: Arc<dyn Ingest>) -> Serve {
        let node = Arc::new(Node::new(Arc::new(Front::new(config, log, store, ingest))));
        let (mut tasks, watched) = (JoinSet::new(), node.clone());
        tasks.spawn(driver::run(node.clone()));
        tasks.spawn(async move {
            let wake_clients = || watched.wake_all_clients();
            hearing::watch(&watched.hearing, &*watched.store, wake_clients).await
        });
        let returned = node.clone();
        tasks.spawn(
            async move { returned.hearing.after_each_return(|| returned.catch_up_with_source()).await },
        );
        let snapshots = Arc::<SourceSnapshots>::default();
        tasks.spawn(snapshots.clone().run(node.front.clone()));
        Serve { planner: Arc::new(Planner::new(node.clone())), node, snapshots, _tasks: Arc::new(tasks) }
    }

    /// Fails with the reason while the node is starting, is cut off from the log, or is catching up after either.
    pub fn health(&self) -> Result<(), Refusal> {
        self.node.health()
    }

    /// Says why, if live delivery on the node as a whole is far behind. Unlike [`Serve::health`] it refuses nobody,
    /// since the other nodes may be just as busy.
    pub fn overload(&self) -> Option<Overload> {
        self.node.overload.verdict()
    }

    /// Says so, if the clients of even one subscription have been waiting for their changes for several seconds.
    pub fn stall(&self) -> Option<Stall> {
        self.node.stalls.lock().verdict()
    }

    /// Sends the clients away, and takes no more until the log is heard again. It is for a process that knows that
    /// another has taken its place.
    pub fn let_clients_go(&self) {
        if self.node.hearing.give_up() {
            self.node.wake_all_clients();
        }
    }

    pub(crate) fn front(&self) -> &Arc<Front> {
        &self.node.front
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.node.catalog()
    }

    pub fn status(&self) -> Status {
        let engine = &self.node.state.read().engine;
        let (statistics, frontier) = (engine.statistics(), engine.mark().frontier());
        Status {
            epoch: self.node.epoch(),
            frontier,
            subscriptions: statistics.subscriptions,
            view_bytes: statistics.view_bytes,
        }
    }

    /// Waits until this node has reached a position that a client brought. Call it before `subscribe`,
    /// so that a lagging node does not judge a handle by an older catalog. A dead epoch is a refetch, a
    /// position beyond the source's log is invalid, and a node that stays behind is unavailable.
    pub async fn reach(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        self.health()?;
        if self
            .node
            .progress
            .borrow()
            .is_some_and(|(ours, mark)| ours == epoch && mark.frontier() >= position)
        {
            return Ok(());
        }
        Box::pin(self.node.hearing.unless_let_go(self.node.reach(epoch, position))).await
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
                Box::pin(self.node.pass_head(epoch)).await
            }
            Err(Refusal::Invalid(_)) => {
                Box::pin(self.node.pass_head(epoch)).await?;
                if self.catalog().lineage.current() == incarnation {
                    reached
                } else {
                    Err(Refusal::Refetch("restored"))
                }
            }
            _ => reached,
        }
    }

    /// Waits until this node has passed every position that any node had reached at the call. It asks the source where
    /// its log ends, and so fails while the source is down.
    pub async fn overtake_all_nodes(&self) -> Result<(), Refusal> {
        self.health()?;
        let epoch = self.node.epoch().ok_or(Refusal::Unavailable("this node is behind the log"))?;
        self.node.pass_head(epoch).await
    }

    /// [`Serve::overtake_all_nodes`] for a client whose history is checked separately. It does not read the saved log,
    /// so it needs only what new commits need.
    pub async fn pass_source(&self, epoch: Epoch) -> Result<(), Refusal> {
        let pass = async { self.node.pass(epoch, self.node.ingest.head().await?).await };
        self.node.hearing.unless_let_go(pass).await
    }

    /// Call it before choosing the position of a client's first rows, so that their snapshot can include the writes from
    /// before the node started or the tables joined. It seldom waits, and gives up after a few seconds.
    pub async fn await_snapshot(&self, subscription: &Subscription) {
        let joined = subscription.plan().tables.iter().map(|table| table.schema_version).max();
        self.snapshots
            .await_needed(&self.node, subscription.identity().epoch, joined.unwrap_or_default())
            .await;
    }

    /// A transaction's catalog comes with its first part, and only after its last does the frontier follow.
    pub async fn between_transactions(&self) -> Result<(), Refusal> {
        self.node.between_transactions().await
    }

    /// Finds or makes the subscription on the best access paths, joining tables and beginning arrangements as needed.
    pub async fn subscribe(&self, shape: &Shape) -> Result<Subscription, Refusal> {
        self.health()?;
        let name = name_of(shape);
        let known = {
            let registry = self.node.registry.read();
            registry.find(name, |shared| !shared.is_outdated(&registry.catalog))
        };
        let shared = match known {
            Some(shared) => shared,
            None => {
                self.node.state.read().check_room_for(name)?;
                Box::pin(self.node.hearing.unless_let_go(self.planner.subscribe(name, shape, &[]))).await?
            }
        };
        Ok(Subscription::new(Client::new(self.front().clone(), shared)))
    }

    /// Plans a subset of the shape, whose subscription this is. It may begin an arrangement. If the subset must be read
    /// `at` a position, it uses none that began later.
    pub async fn plan_subset(
        &self,
        shape: &Shape,
        subscription: &Subscription,
        subset: &Subset,
        at: Option<Position>,
    ) -> Result<SubsetReader, Refusal> {
        self.node.hearing.unless_let_go(self.planner.plan_subset(shape, &subscription.0, subset, at)).await
    }

    /// Finds or makes the shape's subscription on other access paths than these, which have a group that is too large.
    pub(crate) async fn subscribe_except(
        &self,
        paths: &[u64],
        shape: &Shape,
    ) -> Result<Subscription, Refusal> {
        let shared =
            self.node.hearing.unless_let_go(self.planner.subscribe(name_of(shape), shape, paths)).await?;
        Ok(Subscription::new(Client::new(self.front().clone(), shared)))
    }

    /// Finds or makes the shape's subscription on access paths that earlier statistics chose. It is `None` if those
    /// statistics have been forgotten, or the paths' arrangements abandoned.
    pub(crate) async fn subscribe_on(
        &self,
        paths: u64,
        shape: &Shape,
    ) -> Result<Option<Subscription>, Refusal> {
        let name = name_of(shape);
        let known = self.node.registry.read().find(name, |shared| shared.paths == paths);
        let shared = match known {
            None => self.node.hearing.unless_let_go(self.planner.subscribe_on(paths, name, shape)).await?,
            known => known,
        };
        Ok(shared.map(|shared| Subscription::new(Client::new(self.front().clone(), shared))))
    }
}

/// Subscriptions are found by their exact words, so that a returning client costs no parsing.
fn name_of(shape: &Shape) -> Digest {
    struct Words(Vec<u8>);
    impl Hasher for Words {
        fn write(&mut self, bytes: &[u8]) {
            self.0.extend_from_slice(bytes);
        }
        fn finish(&self) -> u64 {
            0
        }
    }
    let mut words = Words(Vec::with_capacity(512));
    shape.hash(&mut words);
    *blake3::hash(&words.0).as_bytes().first_chunk().expect("32 bytes")
}
