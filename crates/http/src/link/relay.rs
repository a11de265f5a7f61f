//! A serve node's side of its edges.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_stream::stream;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use sv_model::format;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::batches::Batch;
use super::codec::{Encoder, News};
use super::messages::{Condition, Edition, Report};
use super::orders::{Order, Up};
use super::pace::interval_of_node;
use super::peer::Peer;
use super::placement::TICK;
use super::serve_node::LAG;
use crate::access::warrant::Bearer;
use crate::workers::Workers;

/// An edge takes a node for stuck once it has missed a few reports.
const REPORT_INTERVAL: Duration = LAG.checked_div(4).unwrap();
/// A node that is stopping waits this long at most for its edges to move their conversations, and stops waiting once
/// none has moved for [`HANDOVER_PAUSE`].
const HANDOVER_TIME: Duration = Duration::from_secs(30);
const HANDOVER_PAUSE: Duration = Duration::from_secs(2);
/// With more conversations than this it waits so many times as long. The next node takes none while it is late, and all of them
/// at once would make it later.
const FEW: usize = 256;
const PAUSES_IF_MANY: u32 = 3;

pub struct Relay {
    status: Arc<Status>,
    edges: Mutex<Vec<Weak<Peer>>>,
}

struct Status {
    workers: Arc<Workers>,
    edges: AtomicUsize,
    is_leaving: AtomicBool,
    has_begun_to_leave: Notify,
    /// When it was last worked out whether the node is overloaded, which is too much work to do for each edge.
    is_overloaded: Mutex<Option<(Instant, bool)>>,
}

impl Status {
    fn is_overloaded(&self) -> bool {
        let mut known = self.is_overloaded.lock();
        known.take_if(|(then, _)| then.elapsed() >= TICK);
        known.get_or_insert_with(|| (Instant::now(), self.workers.is_overloaded())).1
    }

    fn report(&self) -> Report {
        let (workers, edition) = (&self.workers, self.workers.edition().unwrap_or_default());
        let hears_log = workers.health().is_ok();
        let condition = match self.is_overloaded() {
            _ if self.is_leaving.load(Relaxed) => Condition::Leaving,
            true => Condition::Busy,
            false if !hears_log => Condition::Stuck,
            false => Condition::Fit,
        };
        let (history, frontier) = (edition.history(), workers.frontier());
        Report {
            condition,
            hears_log,
            takes_channels: workers.serve().takes_channels().is_ok(),
            takes_moves: workers.serve().takes_moves(),
            is_failing: workers.is_failing.load(Relaxed),
            load: workers.serve().load(),
            history,
            frontier,
        }
    }
}

impl Relay {
    pub fn start(workers: Arc<Workers>) -> Arc<Relay> {
        let (edges, is_leaving, has_begun_to_leave, is_overloaded) = Default::default();
        let status = Arc::new(Status { workers, edges, is_leaving, has_begun_to_leave, is_overloaded });
        let relay = Arc::new(Relay { status, edges: Mutex::default() });
        let watched = Arc::downgrade(&relay);
        tokio::spawn(async move {
            while let Some(edges) = watched.upgrade().map(|relay| relay.edges().len()) {
                metrics::gauge!("sharedview_edges").set(edges as f64);
                sleep(Duration::from_secs(1)).await;
            }
        });
        relay
    }

    fn edges(&self) -> Vec<Arc<Peer>> {
        let mut edges = self.edges.lock();
        edges.retain(|edge| edge.strong_count() > 0);
        self.status.edges.store(edges.len(), Relaxed);
        edges.iter().filter_map(Weak::upgrade).collect()
    }

    /// Asks the edges to move to other nodes.
    pub fn give_notice(&self) {
        self.status.is_leaving.store(true, Relaxed);
        self.status.has_begun_to_leave.notify_waiters();
    }

    /// The same, but returns only once they have moved, or seem to have nowhere to go.
    pub async fn leave(&self) {
        self.give_notice();
        let count = || self.edges().iter().map(|edge| edge.conversations()).sum::<usize>();
        let fewer_than = async |former| {
            while count() >= former {
                sleep(TICK).await;
            }
        };
        let pause = || HANDOVER_PAUSE * if count() > FEW { PAUSES_IF_MANY } else { 1 };
        let handover = async { while count() > 0 && timeout(pause(), fewer_than(count())).await.is_ok() {} };
        _ = timeout(HANDOVER_TIME, handover).await;
    }
}

impl sv_ports::Relay for Relay {
    fn link(&self, orders: BoxStream<'static, Bytes>) -> BoxStream<'static, Bytes> {
        let (status, edge) = (self.status.clone(), Arc::new(self.status.workers.peer()));
        self.edges.lock().push(Arc::downgrade(&edge));
        let mut receiving = AbortOnDropHandle::new(tokio::spawn(receive(edge.clone(), orders)));
        let sent_bytes = metrics::counter!("sharedview_relayed_bytes_total");
        let messages = stream! {
            let (mut encoder, mut sent, mut report_due) = (Encoder::default(), None::<Edition>, Instant::now());
            loop {
                tokio::select! {
                    biased;
                    _ = &mut receiving => break,
                    _ = timeout_at(report_due, edge.outbox.await_turn()) => {}
                    () = status.has_begun_to_leave.notified() => report_due = Instant::now(),
                }
                let (turn, now) = (edge.outbox.take_turn(), Instant::now());
                let report = (report_due <= now).then(|| status.report());
                report_due = if report.is_some() { now + REPORT_INTERVAL } else { report_due };
                report.iter().for_each(|it| edge.outbox.set_interval(interval_of_node(it.load, status.edges.load(Relaxed))));
                // It is read last, so that the edge has each catalog before anything from under it.
                let Some(edition) = status.workers.edition() else { break };
                let reached = status.workers.serve().furthest_in(edition.history());
                let edition = Some(edition).filter(|it| sent.as_ref().is_none_or(|sent| !it.precedes(sent)));
                sent = edition.clone().or(sent);
                let message = encoder.encode(News { report, edition, reached }, turn);
                sent_bytes.increment(message.len() as u64);
                yield message;
            }
        };
        messages.boxed()
    }
}

/// Returns once the edge has gone, or has sent what this node cannot read.
async fn receive(edge: Arc<Peer>, mut batches: BoxStream<'static, Bytes>) {
    let mut transit = Transit { latest: (Duration::ZERO, Instant::now()) };
    while let Some(batch) = batches.next().await {
        let Batch { age, messages } = match format::decode_trusted(&batch) {
            Ok(batch) => batch,
            Err(error) => return tracing::warn!(%error, "cannot read an edge's orders"),
        };
        let delay = transit.delay(age);
        for mut up in messages {
            if let Up::Order(_, order) = &mut up {
                adopt(order, delay);
            }
            edge.receive(up);
        }
    }
}

/// Finds out how long an edge's batches have been held up, without comparing the two clocks.
struct Transit {
    /// The edge's clock at the latest batch, and what this node's would have said if that had not been held up.
    latest: (Duration, Instant),
}

impl Transit {
    fn delay(&mut self, age: Duration) -> Duration {
        let (former_age, former_time) = self.latest;
        // The two clocks' rates differ by far less than this.
        let passed = age.saturating_sub(former_age).mul_f64(1.001);
        self.latest = (age, Instant::now().min(former_time + passed));
        self.latest.1.elapsed()
    }
}

/// Prepares an edge's order for a worker. A token's time has run while the order was on its way. And the edge decides
/// whether a named shape is in force, since this node may have another file of shapes.
fn adopt(order: &mut Order, delay: Duration) {
    let bring_forward = |at: &mut Instant| *at = at.checked_sub(delay).unwrap_or(*at);
    let adopt_bearer =
        |bearer: &mut Option<Bearer>| bearer.iter_mut().for_each(|it| bring_forward(&mut it.expiry));
    match order {
        Order::Renew(_, warrant) => adopt_bearer(&mut warrant.bearer),
        Order::Answer(question) => {
            question.warrant.shape.name.iter_mut().for_each(|it| Arc::make_mut(it).is_relayed = true);
            adopt_bearer(&mut question.warrant.bearer);
            let deadlines = question.continuation.expiry.iter_mut().chain(&mut question.deadline);
            deadlines.for_each(|deadline| bring_forward(&mut deadline.0));
        }
        Order::Open(start) => start.entries.iter_mut().for_each(|it| adopt_bearer(&mut it.warrant.bearer)),
        Order::Add(entry) => adopt_bearer(&mut entry.warrant.bearer),
        Order::Keep(..)
        | Order::Forget(_)
        | Order::Expect(_)
        | Order::Offer(_)
        | Order::Locate(..)
        | Order::Drain
        | Order::Remove(_)
        | Order::End(..) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_held_up_is_told_from_a_clock_that_drifts() {
    let (mut transit, hour) =
        (Transit { latest: (Duration::ZERO, Instant::now()) }, Duration::from_secs(3600));
    for hours in 1..100 {
        sleep(hour + Duration::from_secs(1)).await;
        assert_eq!(transit.delay(hours * hour), Duration::ZERO);
    }
    sleep(Duration::from_secs(5)).await;
    assert_eq!(transit.delay(99 * hour), Duration::from_secs(5));
}
