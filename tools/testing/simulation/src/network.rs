//! NATS, JetStream and the connections between peers, as one node sees them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use rand::prelude::*;
use sv_cluster::wire::{Announcement, NodeReply, NodeRequest};
use sv_cluster::{ClusterNode, PeerTransport, Replies, Unreachable};
use sv_log::{Answerer, Freshness, Network, Records, Stored};
use sv_ports::{LogError, Outage, Priority, Register};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::cpu;
use crate::process::call;
use crate::world::{Place, World};

/// A reader that falls further behind than this is a slow consumer, and loses messages.
const MAILBOX: usize = 64;
const JETSTREAM_PATIENCE: Duration = Duration::from_secs(2);
const PEER_PATIENCE: Duration = Duration::from_millis(750);

type Listeners<T> = BTreeMap<Place, mpsc::Sender<T>>;

#[derive(Default)]
pub struct Bus {
    broadcasts: Listeners<Bytes>,
    announcements: Listeners<Announcement>,
    answerers: Vec<(Place, Weak<Answerer>)>,
    /// Messages in flight, ordered by their time of arrival.
    in_flight: BTreeMap<Duration, Vec<Box<dyn FnOnce() + Send>>>,
}

impl Bus {
    pub fn deliver(&mut self, now: Duration) {
        while let Some(due) = self.in_flight.first_entry().filter(|due| *due.key() <= now) {
            due.remove().into_iter().for_each(|arrive| arrive());
        }
    }
}

#[derive(Clone)]
pub struct Port {
    pub world: Arc<World>,
    pub place: Place,
}

impl Port {
    /// The time that a message takes through NATS, unless it is lost.
    fn through_nats(&self, from: Place, to: Place) -> Option<Duration> {
        let world = &self.world;
        let lossy = world.links.lock().lossy.iter().any(|place| [from, Place::Nats, to].contains(place));
        let lost = lossy && world.random().random();
        (!lost && world.passes(from, Place::Nats) && world.passes(Place::Nats, to))
            .then(|| world.delay(from, Place::Nats) + world.delay(Place::Nats, to))
    }

    fn publish<T: Clone + Send + 'static>(&self, message: T, listeners: impl Fn(&Bus) -> &Listeners<T>) {
        let mut bus = self.world.bus.lock();
        for (place, listener) in listeners(&bus).clone() {
            let Some(delay) = self.through_nats(self.place, place) else { continue };
            let message = message.clone();
            let arrive = Box::new(move || _ = listener.try_send(message));
            bus.in_flight.entry(self.world.now() + delay).or_default().push(arrive);
        }
    }

    pub fn announce(&self, announcement: &Announcement) {
        self.publish(announcement.clone(), |bus| &bus.announcements);
    }

    pub fn announcements(&self) -> mpsc::Receiver<Announcement> {
        let (listener, announcements) = mpsc::channel(MAILBOX);
        self.world.bus.lock().announcements.insert(self.place, listener);
        announcements
    }

    /// The request or its reply may be lost, so a failed write may have happened.
    async fn jetstream<T>(&self, request: impl Future<Output = Result<T, LogError>>) -> Result<T, LogError> {
        let hop = async |from, to| match self.world.passes(from, to) {
            true => sleep(Duration::from_millis(1) + self.world.delay(from, to)).await,
            false => pending().await,
        };
        let exchange = async {
            hop(self.place, Place::Nats).await;
            let reply = request.await;
            hop(Place::Nats, self.place).await;
            reply
        };
        timeout(JETSTREAM_PATIENCE, exchange)
            .await
            .map_err(|_| LogError::Unavailable(Outage::Log("no answer".into())))?
    }
}

#[async_trait]
impl Network for Port {
    fn max_message_bytes(&self) -> usize {
        self.world.records.medium().max_message_bytes
    }

    fn broadcast(&self, message: Bytes) {
        self.world.trace(format_args!("{:?} broadcasts {} bytes", self.place, message.len()));
        self.publish(message, |bus| &bus.broadcasts);
    }

    fn listen(&self) -> BoxStream<'static, Bytes> {
        let (listener, mut messages) = mpsc::channel(MAILBOX);
        self.world.bus.lock().broadcasts.insert(self.place, listener);
        let messages = stream::poll_fn(move |context| messages.poll_recv(context));
        messages.inspect(|message| cpu::charge(cpu::LOG_BYTE, message.len())).boxed()
    }

    async fn ask(&self, question: Bytes) -> Option<Bytes> {
        let (place, answerer) = {
            let answerers = &mut self.world.bus.lock().answerers;
            answerers.retain(|(_, answerer)| answerer.strong_count() > 0);
            answerers.choose(&mut *self.world.random())?.clone()
        };
        let delays = self.through_nats(self.place, place).zip(self.through_nats(place, self.place));
        let Some((there, back)) = delays else { return pending().await };
        sleep(there + back).await;
        let answer = stream::once(async move { Some(answerer.upgrade()?(&question)) });
        let ends = (Place::Nats, self.world.process(place)?);
        call(&self.world, ends, JETSTREAM_PATIENCE, answer).next().await?.ok()?
    }

    fn answer(&self, answerer: Answerer) -> BoxFuture<'static, ()> {
        let answerer = Arc::new(answerer);
        self.world.bus.lock().answerers.push((self.place, Arc::downgrade(&answerer)));
        pending().map(move |()| drop(answerer)).boxed()
    }
}

#[async_trait]
impl Records for Port {
    fn max_record_bytes(&self) -> usize {
        self.max_message_bytes()
    }

    async fn append(&self, after: u64, record: Bytes) -> Result<u64, LogError> {
        self.jetstream(self.world.records.records(0).append(after, record)).await
    }

    async fn last(&self, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        self.jetstream(self.world.records.records(0).last(freshness)).await
    }

    async fn first_from(&self, sequence: u64, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        self.jetstream(self.world.records.records(0).first_from(sequence, freshness)).await
    }

    async fn trim(&self, sequence: u64) -> Result<(), LogError> {
        self.jetstream(self.world.records.records(0).trim(sequence)).await
    }
}

#[async_trait]
impl Register for Port {
    async fn read(&self) -> Result<(u64, Bytes), LogError> {
        let last = self.jetstream(self.world.member_list.records(0).last(Freshness::Latest)).await?;
        Ok(last.map(|last| (last.sequence, last.bytes)).unwrap_or_default())
    }

    async fn swap(&self, revision: u64, value: Bytes) -> Result<(), LogError> {
        self.jetstream(self.world.member_list.records(0).append(revision, value)).await.map(drop)
    }
}

impl Port {
    fn reach(
        &self,
        to: &Announcement,
        (patience, groups): (Duration, usize),
        answer: impl FnOnce(Arc<ClusterNode>) -> BoxStream<'static, NodeReply> + Send + 'static,
    ) -> Replies {
        let place = place_of(to);
        self.world.trace(format_args!("{:?} calls {place:?}", self.place));
        // As in the real handshake, a node does not answer for the one that had its address before.
        let listening = self.world.process(place).and_then(|process| {
            let roles = process.roles().filter(|roles| roles.id == to.id)?;
            Some((process, Arc::downgrade(&roles.node)))
        });
        let Some((process, node)) = listening else {
            return sleep(Duration::from_millis(1))
                .map(|()| Err(Unreachable("refused".into())))
                .into_stream()
                .boxed();
        };
        let pay = move |reply: &NodeReply| {
            cpu::charge(cpu::CALL, 1);
            if let NodeReply::Page(page) = reply {
                cpu::charge(cpu::GROUP_OR_ROW, groups + page.items.len());
            }
        };
        let answer = stream::once(async move { answer(node.upgrade().expect("it is running")) });
        let replies = call(&self.world, (self.place, process), patience, answer.flatten().inspect(pay));
        replies.inspect_ok(pay).map_err(Unreachable).boxed()
    }
}

impl PeerTransport for Port {
    fn call(&self, to: &Announcement, request: NodeRequest) -> Replies {
        let patience =
            if request.priority() == Priority::FirstSync { 4 * PEER_PATIENCE } else { PEER_PATIENCE };
        let groups = match &request {
            NodeRequest::Read(read) | NodeRequest::ReadResident(read) => read.groups.len(),
            _ => 0,
        };
        self.reach(to, (patience, groups), |node| node.answer(request))
    }

    fn link(&self, to: &Announcement, mut orders: BoxStream<'static, Bytes>) -> Replies {
        let (Port { world, place: from }, place) = (self.clone(), place_of(to));
        let (sender, mut arrived) = mpsc::unbounded_channel();
        let carry = async move {
            while let Some(order) = orders.next().await {
                world.travel(from, place).await;
                _ = sender.send(order);
            }
        };
        // The node may never hear that the edge has gone.
        let arrived = stream::poll_fn(move |context| arrived.poll_recv(context)).chain(stream::pending());
        let orders = arrived.inspect(|_| cpu::charge(cpu::CALL, 1)).boxed();
        let mut carrying = JoinSet::new();
        carrying.spawn(carry);
        self.reach(to, (PEER_PATIENCE, 0), |node| node.link(orders))
            .inspect(move |_| _ = carrying.len())
            .boxed()
    }
}

fn place_of(node: &Announcement) -> Place {
    Place::Node(node.address.parse().expect("an address is a node's number"))
}
