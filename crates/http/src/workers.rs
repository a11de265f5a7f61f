//! A node's workers, as links see them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream;
use parking_lot::Mutex;
use sv_limits::Class;
use sv_model::Position;
use sv_ports::NodeId;
use sv_serve::{Refusal, Serve};
use tokio_util::task::AbortOnDropHandle;

use crate::access::newcomers::PrimaryConfirmed;
use crate::admission::{Admission, NodeMemory};
use crate::channel::queueing::take_turn;
use crate::channel::session::Session;
use crate::config::Config;
use crate::electric::answer::answer;
use crate::electric::shapes::ShapesMemory;
use crate::link::conversation::{Conversation, Link};
use crate::link::delivery::deliver;
use crate::link::line::{Line, Outbox};
use crate::link::messages::{Edition, Signal};
use crate::link::orders::Order;
use crate::link::peer::{Lines, Orders, Peer};
use crate::link::standby::Standby;

/// What a worker's part in a channel or a request takes, beside its queries.
const CONVERSATION_BYTES: usize = 4 << 10;

pub struct Workers {
    shared: Arc<Shared>,
    /// The link from this process's own sockets.
    link: Arc<Link>,
    _delivery: AbortOnDropHandle<()>,
    pub(crate) is_failing: AtomicBool,
}

struct Shared {
    serve: Serve,
    node: Arc<NodeMemory>,
    shapes: Arc<ShapesMemory>,
    primary_confirmed: Arc<PrimaryConfirmed>,
    /// Those of each link.
    lines: Mutex<Vec<Lines>>,
}

impl Workers {
    /// Call it on the runtime that has the sockets.
    pub fn start(serve: Serve, config: &Config) -> Arc<Workers> {
        let (node, (shapes, primary_confirmed)) = (NodeMemory::new(config), Default::default());
        let shared = Arc::new(Shared { serve, node, shapes, primary_confirmed, lines: Mutex::default() });
        let (link, _delivery) = local_link(peer(shared.clone()));
        Arc::new(Workers { shared, link, _delivery, is_failing: false.into() })
    }

    pub fn serve(&self) -> &Serve {
        &self.shared.serve
    }

    /// Takes the verdict of the process's health check, which is passed on to the edges.
    pub fn note_verdict(&self, is_healthy: bool) {
        self.is_failing.store(!is_healthy, Relaxed);
    }

    /// Keeps the record that `max_offset_age` needs. It never returns.
    pub(crate) async fn track_offset_ages(&self, own_bound: impl Fn() -> Option<Duration>) {
        self.shared.node.offset_ages.track(self.serve(), own_bound).await;
    }

    pub(crate) fn attach(&self, hash: u64) -> Conversation {
        self.link.attach(hash)
    }

    /// Those of this process's own sockets.
    pub(crate) fn conversations(&self) -> usize {
        self.link.conversations()
    }

    pub(crate) fn peer(&self) -> Peer {
        peer(self.shared.clone())
    }

    /// The conversations of all links that pass the test.
    pub(crate) fn lines(&self, test: impl Fn(&Line) -> bool) -> Vec<Line> {
        let links = self.shared.lines.lock().clone();
        links.iter().flat_map(|lines| lines.find(&test)).collect()
    }

    pub(crate) fn health(&self) -> Result<(), Refusal> {
        self.serve().health_of_node()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.serve().overload().is_some()
    }

    /// That of the worker that is furthest behind, or zero if it has yet to reach the latest epoch.
    pub(crate) fn frontier(&self) -> Position {
        let (status, latest) = (self.serve().status(), self.edition().map(|it| it.epoch));
        if status.epoch == latest { status.frontier } else { Position::default() }
    }

    /// The latest that any worker has, unless none has started.
    pub(crate) fn edition(&self) -> Option<Edition> {
        let all =
            self.serve().dated_catalogs().map(|(epoch, since, catalog)| Edition { epoch, since, catalog });
        all.reduce(|one, other| one.or_later(other, || self.serve().newest_history()))
    }
}

fn peer(shared: Arc<Shared>) -> Peer {
    let node = shared.clone();
    let peer = Peer::new(
        Outbox::new(node.serve.account(), node.serve.bursts()),
        Box::new(move |hash, line, orders| {
            let worker = shared.serve.place(hash);
            line.probe().note_worker(worker.worker());
            AbortOnDropHandle::new(worker.spawn(attend(shared.clone(), worker.clone(), line, orders)))
        }),
    );
    let mut lines = node.lines.lock();
    lines.retain(|it| !it.are_gone());
    lines.push(peer.lines());
    peer
}

fn local_link(peer: Peer) -> (Arc<Link>, AbortOnDropHandle<()>) {
    let outbox = peer.outbox.clone();
    let link = Link::new(NodeId(0), move |up| peer.receive(up));
    let delivering = link.clone();
    let turns = stream::unfold(outbox, |outbox| async {
        outbox.await_turn().await;
        Some((Ok(outbox.take_turn()), outbox))
    });
    (link, AbortOnDropHandle::new(tokio::spawn(async move { deliver(&delivering, turns).await })))
}

/// Runs one conversation. Each part is boxed, so that it takes memory only for the one that it is in.
async fn attend(shared: Arc<Shared>, serve: Serve, line: Line, mut orders: Orders) {
    let (mut standby, mut memory) = (Standby::default(), serve.account().open(Class::Work));
    memory.record(CONVERSATION_BYTES);
    let mut first = Box::pin(standby.run(&serve, &line, &mut orders)).await;
    let ticket = match (&mut first, standby.take_ticket()) {
        (Some(Order::Open(start)), ticket) => {
            line.probe().watch(Box::pin(take_turn(&serve, (start, ticket), &line))).await
        }
        (_, ticket) => ticket,
    };
    drop(standby);
    let admission = |serve, consent| {
        let (node, primary_confirmed) = (shared.node.clone(), shared.primary_confirmed.clone());
        Arc::new(Admission { serve, node, consent, primary_confirmed })
    };
    let last = match first {
        Some(Order::Answer(question)) => {
            let memory = (admission(serve, question.settings.consent), shared.shapes.clone());
            line.probe().watch(Box::pin(answer(memory, (question, ticket), &line, orders))).await
        }
        Some(Order::Open(start)) => {
            let admission = admission(serve.for_channel(), start.consent);
            line.probe().watch(Session::run(admission, (start, ticket), &line, orders)).await
        }
        Some(Order::Locate(user, shape, nodes)) => {
            Box::pin(serve.home_of(user, &shape, nodes)).await.map_or(Signal::End, Signal::Home)
        }
        _ => Signal::Abort,
    };
    line.signal(last);
}
