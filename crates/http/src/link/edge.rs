//! The edge role: a link to each serve node, and the catalog that they bring.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::future::poll_immediate;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sv_model::{Catalog, Epoch, Position, SourceHistory};
use sv_ports::{Ingest, NodeId, Outage, Relays};
use sv_serve::{Refusal, ShapesJudge};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::batches::batches;
use super::codec::{Decoder, News};
use super::conversation::{Heard, Link};
use super::delivery::deliver;
use super::line::Turn;
use super::messages::Edition;
use super::placement::{Placement, TICK};
use super::serve_node::ServeNode;

const NO_NODE: Refusal = Refusal::Unavailable("no serve node is available");
/// How long a client waits for a node, or for the log to reach one.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The connection notices a dead node much sooner. This is for one that answers pings, and nothing else.
const SILENCE: Duration = Duration::from_secs(30);
/// A client waits half as long again as a heartbeat should take, which by default leaves two seconds.
const SILENCE_INTERVAL: Duration = Duration::from_millis(250);

pub struct Edge {
    relays: Arc<dyn Relays>,
    ingest: Arc<dyn Ingest>,
    /// It is never held across an await, and is taken before `shapes`.
    pub(super) placement: Mutex<Placement>,
    shapes: Mutex<Shapes>,
    pub(crate) has_arrival: AtomicBool,
}

#[derive(Default)]
struct Shapes {
    edition: Option<Edition>,
    judge: Option<Arc<dyn ShapesJudge>>,
    /// The latest edition that each node has sent.
    sent: BTreeMap<NodeId, Edition>,
    former_epoch: Option<Epoch>,
}

impl Shapes {
    /// The edition that a node has sent, if the edge should now go by it. Two epochs have no order, so the nodes that hear
    /// the log decide between them. One that was cut off may bring an epoch that has ended, with its looser policies.
    fn news_from(&self, node: NodeId, has_just_come: bool, placement: &Placement) -> Option<&Edition> {
        let edition = self.sent.get(&node)?;
        let Some(known) = &self.edition else { return Some(edition) };
        if edition.epoch == known.epoch {
            return (has_just_come && !edition.precedes(known)).then_some(edition);
        }
        let hears = |node: &NodeId| placement.nodes.get(node).is_some_and(ServeNode::hears_log);
        let is_upheld = self.sent.iter().any(|(node, it)| it.epoch == known.epoch && hears(node));
        let is_new = self.former_epoch != Some(edition.epoch);
        if hears(&node) { is_new || !is_upheld } else { has_just_come && is_new && !is_upheld }
            .then_some(edition)
    }
}

impl Edge {
    /// With `has_standbys`, each channel and live request is kept ready on a second node. The edge runs as long as its
    /// runtime does.
    pub fn start(relays: Arc<dyn Relays>, ingest: Arc<dyn Ingest>, has_standbys: bool) -> Arc<Edge> {
        let (placement, shapes, has_arrival) = Default::default();
        let edge = Arc::new(Edge { relays, ingest, placement, shapes, has_arrival });
        edge.placement.lock().has_standbys = has_standbys;
        tokio::spawn(edge.clone().run());
        tokio::spawn(edge.clone().watch_silences());
        edge
    }

    async fn run(self: Arc<Edge>) -> Infallible {
        let (mut tasks, mut links) = (JoinSet::new(), BTreeMap::<NodeId, AbortHandle>::new());
        loop {
            while let Some(ended) = tasks.try_join_next() {
                ended.expect("a link does not panic");
            }
            links.retain(|_, task| !task.is_finished());
            for node in self.relays.nodes() {
                links.entry(node).or_insert_with(|| tasks.spawn(self.clone().keep_link(node)));
            }
            self.tick();
            sleep(TICK).await;
        }
    }

    /// A timer for each connection would wake its task at every heartbeat.
    async fn watch_silences(self: Arc<Edge>) -> Infallible {
        let mut now = Instant::now();
        loop {
            sleep(SILENCE_INTERVAL).await;
            let former = std::mem::replace(&mut now, Instant::now());
            let links = Vec::from_iter(self.placement.lock().nodes.values().map(|it| it.link.clone()));
            links.iter().for_each(|link| link.check_silences(former, now));
        }
    }

    fn tick(&self) {
        let (remote, mut placement) = (self.relays.remote_nodes(), self.placement.lock());
        placement.remote = remote;
        placement.judge_nodes();
        placement.settle();
        let standbys: usize = placement.nodes.values().map(|it| it.link.standbys.load(Relaxed)).sum();
        metrics::gauge!("sharedview_edge_links").set(placement.nodes.len() as f64);
        metrics::gauge!("sharedview_edge_subscriptions").set(conversations(&placement) as f64);
        metrics::gauge!("sharedview_edge_spares").set(standbys as f64);
        metrics::gauge!("sharedview_serve_position").set(placement.frontier().0 as f64);
    }

    /// Runs one link to its end.
    async fn keep_link(self: Arc<Edge>, node: NodeId) {
        // The link's age begins once the node has answered, so that the node never takes a delay for less than it was.
        let (answered, began) = oneshot::channel();
        let (sender, orders) = mpsc::unbounded();
        let batches =
            async { batches(orders, began.await.unwrap_or_else(|_| Instant::now())) }.flatten_stream();
        let mut messages = Messages(self.relays.link(node, batches.boxed()), Decoder::default());
        let (report, edition) = match messages.next().await {
            Ok((News { report: Some(report), edition, .. }, _)) => (report, edition),
            outcome => return tracing::debug!(reason = outcome.err(), "cannot open a link to a serve node"),
        };
        _ = answered.send(Instant::now());
        let sending = sender.clone();
        let link = Link::new(node, move |up| _ = sending.unbounded_send(up));
        let new = ServeNode::new(link.clone(), report, self.relays.is_near(node));
        self.placement.lock().nodes.insert(node, new);
        self.take_news(node, News { edition, ..News::default() }, false);
        let turns = stream::unfold(messages, |mut messages| async {
            let (next, was_waiting) = {
                let mut next = pin!(messages.next());
                match poll_immediate(&mut next).await {
                    Some(next) => (next, true),
                    None => (next.await, false),
                }
            };
            let turn = next.map(|(news, turn)| {
                self.take_news(node, news, was_waiting);
                turn
            });
            Some((turn, messages))
        });
        let reason = deliver(&link, turns).await;
        // The call lasts as long as its orders, and a blocked client may keep the link for much longer.
        sender.close_channel();
        tracing::warn!(node = %format_args!("{:016x}", node.0), reason, "lost a serve node");
        metrics::counter!("sharedview_edge_links_lost_total").increment(1);
        let mut placement = self.placement.lock();
        placement.nodes.remove(&node);
        self.shapes.lock().sent.remove(&node);
        placement.judge_nodes();
        drop(placement);
        link.close();
    }

    fn take_news(&self, node: NodeId, News { report, edition, reached }: News, was_waiting: bool) {
        let mut placement = self.placement.lock();
        let sender = placement.nodes.get_mut(&node).expect("its link is open");
        sender.note_message(was_waiting);
        sender.reached = reached;
        report.into_iter().for_each(|report| sender.take_report(report));
        if report.is_none() && edition.is_none() {
            return;
        }
        let (shapes, has_just_come) = (&mut *self.shapes.lock(), edition.is_some());
        shapes.sent.extend(edition.map(|edition| (node, edition)));
        let Some(edition) = shapes.news_from(node, has_just_come, &placement).cloned() else { return };
        let Shapes { edition: known, judge, former_epoch, .. } = shapes;
        *former_epoch = known.as_ref().map(|it| it.epoch).filter(|it| *it != edition.epoch).or(*former_epoch);
        let (new, former) = (&edition.catalog, known.take().unwrap_or_default().catalog);
        if let Some(judge) = judge
            && !new.has_shapes_of(&former)
        {
            judge.take_catalog(new);
            let inboxes = placement.nodes.values().flat_map(|it| it.link.inboxes());
            inboxes.for_each(|inbox| inbox.tell(Heard::Review));
        }
        (placement.history, *known) = (edition.history(), Some(edition));
    }

    /// The link for a hash. It waits while no node can take a client.
    pub(super) async fn link_for(&self, hash: u64) -> Result<Arc<Link>, Refusal> {
        let choose = |it: &Placement| Some(it.next_for(hash).filter(|_| it.takes_channels())?.link.clone());
        self.wait_for(choose).await.ok_or(NO_NODE)
    }

    async fn wait_for<T>(&self, find: impl Fn(&Placement) -> Option<T>) -> Option<T> {
        let began = Instant::now();
        loop {
            let found = find(&self.placement.lock());
            if found.is_some() || began.elapsed() > PATIENCE {
                return found;
            }
            Box::pin(sleep(POLL_INTERVAL)).await;
        }
    }

    pub fn health(&self) -> Result<(), Refusal> {
        match &*self.placement.lock() {
            placement if placement.hears_log() || placement.is_between_nodes() => Ok(()),
            placement if placement.nodes.is_empty() => Err(NO_NODE),
            _ => Err(Refusal::Unavailable("no serve node hears the log")),
        }
    }

    pub fn takes_channels(&self) -> bool {
        self.placement.lock().takes_channels()
    }

    pub fn takes_moves(&self) -> bool {
        self.placement.lock().takes_moves()
    }

    pub fn supply(&self) -> super::placement::Supply {
        self.placement.lock().supply()
    }

    /// How far the furthest node has come.
    pub fn frontier(&self) -> Position {
        self.placement.lock().frontier()
    }

    /// The edge has sent no client anything later, from a node that it still has.
    pub fn reached(&self) -> (SourceHistory, Position) {
        self.placement.lock().reached()
    }

    /// How many channels and requests it has.
    pub fn conversations(&self) -> usize {
        conversations(&self.placement.lock())
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.shapes.lock().edition.as_ref().map(|it| it.epoch)
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.shapes.lock().edition.as_ref().map(|it| it.catalog.clone()).unwrap_or_default()
    }

    pub fn judge_shapes_by(&self, judge: Arc<dyn ShapesJudge>) {
        let mut shapes = self.shapes.lock();
        judge.take_catalog(&shapes.edition.clone().unwrap_or_default().catalog);
        shapes.judge = Some(judge);
    }

    pub fn serves(&self, name: &sv_model::ShapeName) -> bool {
        self.shapes.lock().judge.as_ref().is_none_or(|judge| judge.serves(name))
    }

    /// Returns once some node has reached the position, and has sent its catalog, or the epoch has ended.
    pub async fn pass(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        let has_passed =
            |it: &Placement| (it.history.epoch != epoch || it.frontier() >= position).then_some(());
        self.wait_for(has_passed).await.ok_or(Refusal::Unavailable("this node is behind the log"))
    }

    pub async fn pass_source(&self, epoch: Epoch) -> Result<(), Refusal> {
        self.pass(epoch, self.ingest.head().await?).await
    }
}

fn conversations(placement: &Placement) -> usize {
    let of_link = |link: &Link| link.conversations().saturating_sub(link.standbys.load(Relaxed));
    placement.nodes.values().map(|it| of_link(&it.link)).sum()
}

struct Messages(BoxStream<'static, Result<Bytes, Outage>>, Decoder);

impl Messages {
    async fn next(&mut self) -> Result<(News, Turn), String> {
        let message = timeout(SILENCE, self.0.next()).await.map_err(|_| "it has gone silent")?;
        let message = message.ok_or("it has ended the link")?.map_err(|outage| outage.to_string())?;
        self.1.decode(message).map_err(|error| error.to_string())
    }
}
