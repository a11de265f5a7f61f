//! A node's workers, as links see them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream;
use sv_model::Position;
use sv_ports::NodeId;
use sv_serve::{Refusal, Serve};
use tokio::runtime;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::{Admission, NodeMemory};
use crate::channel::session::Session;
use crate::config::Config;
use crate::electric::answer::answer;
use crate::electric::shapes::ShapesMemory;
use crate::link::conversation::{Conversation, Link};
use crate::link::delivery::deliver;
use crate::link::line::Line;
use crate::link::messages::{Edition, Signal};
use crate::link::orders::Order;
use crate::link::peer::{Orders, Peer};
use crate::link::standby::Standby;

pub struct Workers {
    all: Arc<[Worker]>,
    /// The links from this process's own sockets. There is one for each thread that can write to them.
    links: Vec<(Arc<Link>, AbortOnDropHandle<()>)>,
    pub(crate) is_failing: AtomicBool,
}

struct Worker {
    admission: Arc<Admission>,
    shapes: Arc<ShapesMemory>,
    runtime: runtime::Handle,
}

impl Workers {
    /// Call it on the runtime that has the sockets.
    pub fn start(serve: Serve, config: &Config) -> Arc<Workers> {
        let (admission, runtime) =
            (Admission::new(serve, NodeMemory::new(config)), runtime::Handle::current());
        let threads = runtime.metrics().num_workers();
        let all: Arc<[Worker]> =
            [Worker { admission: admission.into(), shapes: Arc::default(), runtime }].into();
        let links = (0..threads).map(|_| local_link(peer(&all))).collect();
        Arc::new(Workers { all, links, is_failing: false.into() })
    }

    pub fn serve(&self) -> &Serve {
        &self.all[0].admission.serve
    }

    /// Takes the verdict of the process's health check, which is passed on to the edges.
    pub fn note_verdict(&self, is_healthy: bool) {
        self.is_failing.store(!is_healthy, Relaxed);
    }

    /// Keeps the record that `max_offset_age` needs. It never returns.
    pub(crate) async fn track_offset_ages(&self, own_bound: impl Fn() -> Option<Duration>) {
        self.all[0].admission.node.offset_ages.track(self.serve(), own_bound).await;
    }

    pub(crate) fn attach(&self, hash: u64) -> Conversation {
        self.links[(hash >> 32) as usize % self.links.len()].0.attach(hash)
    }

    pub(crate) fn peer(&self) -> Peer {
        peer(&self.all)
    }

    pub(crate) fn health(&self) -> Result<(), Refusal> {
        self.serve().health()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.serve().overload().is_some()
    }

    pub(crate) fn frontier(&self) -> Position {
        self.serve().frontier()
    }

    /// The latest that any worker has, unless none has started.
    pub(crate) fn edition(&self) -> Option<Edition> {
        let of_worker = |it: &Worker| {
            let (epoch, since, catalog) = it.admission.serve.dated_catalog()?;
            Some(Edition { epoch, since, catalog })
        };
        self.all
            .iter()
            .filter_map(of_worker)
            .reduce(|one, other| if other.precedes(&one) { one } else { other })
    }
}

fn peer(workers: &Arc<[Worker]>) -> Peer {
    let workers = workers.clone();
    Peer::new(Box::new(move |hash, line, orders| {
        let Worker { admission, shapes, runtime } = &workers[hash as usize % workers.len()];
        AbortOnDropHandle::new(runtime.spawn(attend(admission.clone(), shapes.clone(), line, orders)))
    }))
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
async fn attend(admission: Arc<Admission>, shapes: Arc<ShapesMemory>, line: Line, mut orders: Orders) {
    let mut standby = Standby::default();
    let first = Box::pin(standby.run(&admission.serve, &line, &mut orders)).await;
    let last = match first {
        Some(Order::Answer(question)) => {
            drop(standby);
            Box::pin(answer((admission, shapes), question, &line, orders)).await
        }
        Some(Order::Open(start)) => Session::run(admission, (start, standby), &line, orders).await,
        _ => Signal::Abort,
    };
    line.signal(last);
}
