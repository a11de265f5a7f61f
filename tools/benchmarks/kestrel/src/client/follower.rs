//! One client: the protocol's state machine, and a load balancer's choice of node.

mod channel;
mod waits;

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::sync::{Mutex, OwnedSemaphorePermit};

use self::waits::{Behind, OwnDelay};
use super::gunzip::Gunzip;
use super::http::{Connection, Head, Piece, Response, escape};
use super::ledger::Ledger;
use super::message::{Message, Splitter};
use super::pile::Pile;
use super::records::{Assignment, Cause, Count, Outcome, Progress};
use super::screen::Screen;
use super::timings::Receipt;
use crate::model::oracle::Owed;
use crate::model::phases::Phase;
use crate::model::profile::SECOND;
use crate::model::random::Random;
use crate::model::screens;
use crate::model::subscribers::{Habit, Subscription};
use crate::now;

const STALLED_BUFFER_BYTES: u32 = 4 << 10;
/// A client's number is its worker's, followed by so many bits.
const CLIENT_BITS: u32 = 22;
const SAMPLE_EVERY: i64 = 5 * SECOND;

/// What all of a worker's clients share.
pub struct Shared {
    pub assignment: Assignment,
    pub clock_offset: i64,
    pub random: RefCell<Random>,
    pub progress: RefCell<Progress>,
    pub outcome: RefCell<Outcome>,
    pub receipts: RefCell<Pile<Receipt>>,
    pub phase: Cell<Option<Phase>>,
    pub is_surging: Cell<bool>,
    /// The nodes that a load balancer would send no new connection to, in order.
    pub unhealthy: RefCell<Vec<u16>>,
    /// How many clients there have been that could have a screen.
    viewers: Cell<u32>,
    next_client: Cell<u32>,
    /// Clients that have lost their connection take turns to connect, or a thousand of them would hold up the others.
    turn: Mutex<()>,
}

impl Shared {
    pub fn new(assignment: Assignment, clock_offset: i64) -> Rc<Shared> {
        let random = Random::new(assignment.seed, 1_000 + assignment.index as u64).into();
        let (progress, outcome, receipts, phase, is_surging, unhealthy, viewers, turn) = Default::default();
        let next_client = Cell::new((assignment.index as u32) << CLIENT_BITS);
        Rc::new(Shared {
            assignment,
            clock_offset,
            random,
            progress,
            outcome,
            receipts,
            phase,
            is_surging,
            unhealthy,
            viewers,
            next_client,
            turn,
        })
    }

    /// Whether the part of the load that a phase measures is on.
    pub fn has(&self, part: Phase) -> bool {
        self.phase.get().is_none_or(|phase| phase == part)
    }

    /// The node that a load balancer gives a new connection. It is the wanted one, unless that is unhealthy and another is not.
    pub fn route(&self, mut wanted: usize) -> usize {
        let (unhealthy, nodes) = (self.unhealthy.borrow(), self.assignment.nodes.len());
        while unhealthy.len() < nodes && unhealthy.binary_search(&(wanted as u16)).is_ok() {
            wanted = self.random.borrow_mut().below(nodes);
        }
        wanted
    }

    pub fn number_client(&self) -> u32 {
        self.next_client.replace(self.next_client.get() + 1)
    }

    /// The sockets are polled before a task that yields goes on, so one client connects for each poll.
    pub async fn take_turn(&self) {
        let _turn = self.turn.lock().await;
        tokio::task::yield_now().await;
    }

    pub fn now(&self) -> i64 {
        now() + self.clock_offset
    }

    pub fn count(&self, count: Count) {
        self.progress.borrow_mut().add(count, 1);
    }

    fn screen_for(&self, subscription: Subscription, keeps_rows: bool) -> Option<Box<Screen>> {
        let (Subscription::Visible(user), true) = (subscription, self.assignment.channels) else {
            return None;
        };
        let number = self.viewers.replace(self.viewers.get() + 1);
        number.is_multiple_of(screens::ONE_IN).then(|| Box::new(Screen::new(user, keeps_rows)))
    }

    pub fn complain(&self, count: Count, mut complaint: String) {
        self.count(count);
        complaint.truncate(complaint.floor_char_boundary(160));
        let complaints = &mut self.progress.borrow_mut().complaints;
        if complaints.len() < 50 || complaints.contains_key(&complaint) {
            *complaints.entry(complaint).or_default() += 1;
        }
    }
}

pub struct Follower {
    shared: Rc<Shared>,
    number: u32,
    subscription: Subscription,
    habit: Habit,
    long_polls: bool,
    /// Decides the order in which the client tries the nodes.
    preference: Random,
    node: usize,
    handle: Option<String>,
    offset: String,
    cursor: String,
    ledger: Ledger,
    /// It is set for a client with a channel, and then takes the place of the four fields above.
    screen: Option<Box<Screen>>,
    behind: Option<Behind>,
    /// Where it was when it had to refetch, until it has.
    owed: Option<Owed>,
    own: OwnDelay,
    /// When the bytes that it read last reached the socket, by this machine's clock.
    arrived: i64,
    /// The same for the head of its last successful response.
    answered_at: i64,
    /// From the arrival of its last response until its next request, by the same clock.
    late_request: Range<i64>,
    next_sample: i64,
    /// Limits how many first syncs run at once. It is released at the first up-to-date.
    pub permit: Option<OwnedSemaphorePermit>,
}

/// What a response has brought so far.
#[derive(Default)]
struct Exchange {
    head: Head,
    gunzip: Gunzip,
    splitter: Splitter,
    ends_up_to_date: bool,
    must_refetch: bool,
    error: Vec<u8>,
}

impl Follower {
    pub fn new(shared: &Rc<Shared>, subscription: Subscription, habit: Habit) -> Follower {
        let mut random = shared.random.borrow_mut();
        let mut preference = if shared.assignment.affinity {
            shared_preference(subscription)
        } else {
            Random::new(random.bits(), 0)
        };
        let (long_polls, keeps_rows) = (habit != Habit::Stalls && random.chance(0.1), random.chance(0.01));
        Follower {
            shared: shared.clone(),
            number: shared.number_client(),
            subscription,
            habit,
            long_polls,
            node: preference.below(shared.assignment.nodes.len()),
            preference,
            handle: None,
            offset: "-1".into(),
            cursor: String::new(),
            ledger: Ledger::new(keeps_rows),
            screen: shared.screen_for(subscription, keeps_rows),
            behind: None,
            owed: None,
            own: OwnDelay::default(),
            arrived: 0,
            answered_at: 0,
            late_request: 0..0,
            next_sample: 0,
            permit: None,
        }
    }

    pub fn claim(&self, complete: bool) {
        let mut outcome = self.shared.outcome.borrow_mut();
        outcome.claims.extend(self.tasks().claim(self.subscription, complete));
        if let Some(screen) = &self.screen {
            outcome.companions.extend(screen.claims(|ledger, shape| ledger.claim(shape, complete)));
        }
    }

    fn tasks(&self) -> &Ledger {
        self.screen.as_ref().map_or(&self.ledger, |screen| screen.tasks())
    }

    /// Follows the subscription for ever. A failure is retried at once, then on other nodes, and then with a
    /// backoff.
    pub async fn follow(&mut self) {
        let mut failures = 0;
        loop {
            let Err(error) = self.converse(&mut failures).await else { continue };
            self.shared.complain(Count::Retries, format!("{error:#}"));
            self.ledger.drop_unkept();
            self.fall_behind(Cause::CutOff { node: self.node as u16 });
            failures += 1;
            let nodes = self.shared.assignment.nodes.len();
            if failures > 1 && nodes > 1 {
                self.node = (self.node + 1 + self.preference.below(nodes - 1)) % nodes;
            }
            if failures > 2 {
                let backoff = 0.1 * f64::from(failures.min(10)) * self.shared.random.borrow_mut().unit();
                tokio::time::sleep(Duration::from_secs_f64(backoff)).await;
            }
        }
    }

    async fn connect(&mut self, receive_buffer: Option<u32>) -> Result<Connection> {
        // A balancer that prefers no node deals each connection anew, so a client that a node has given up goes elsewhere.
        if !self.shared.assignment.affinity {
            self.node = self.preference.below(self.shared.assignment.nodes.len());
        }
        self.node = self.shared.route(self.node);
        let (began, node) = (now(), self.shared.assignment.nodes[self.node]);
        if self.lost_node().is_some() {
            self.shared.take_turn().await;
        }
        self.own.add(began, now());
        let source = 1 + self.shared.random.borrow_mut().below(64) as u8;
        let connection = Connection::open(node, source, receive_buffer).await;
        // On loopback the kernel connects at once, unless the node's backlog is full, and then a second later.
        if node.ip().is_loopback() && now() - self.own.counted_to < SECOND {
            self.own.add(began, now());
        }
        connection
    }

    /// Reads more of a response, and counts the time for which those bytes waited for this client.
    async fn read(
        &mut self,
        connection: &mut Connection,
        response: &mut Response,
        mut take: impl FnMut(&mut Self, Piece) -> Result<()>,
    ) -> Result<()> {
        let take = |piece: Piece, arrived| {
            self.arrived = arrived;
            take(self, piece)
        };
        connection.read_timed(response, take).await?;
        if self.behind.is_some() {
            self.own.add(self.arrived, now());
        }
        Ok(())
    }

    /// Opens an event stream with a small buffer, to be held and never read again.
    pub async fn open_and_stall(&mut self) -> Result<Connection> {
        self.behind = None;
        let mut connection = self.connect(Some(STALLED_BUFFER_BYTES)).await?;
        if self.screen.is_some() {
            self.open_channel(&mut connection).await?;
        } else {
            let mut response = connection.get(&self.target(), self.shared.assignment.gzip).await?;
            connection.expect(&mut response, 200).await?;
        }
        Ok(connection)
    }

    /// Makes requests on one connection, until the server says that it will close it.
    async fn converse(&mut self, failures: &mut u32) -> Result<()> {
        let mut connection = self.connect(None).await?;
        if self.screen.is_some() {
            return Box::pin(self.follow_channel(connection, failures)).await;
        }
        loop {
            let streams = self.behind.is_none() && !self.long_polls;
            let mut response = connection.get(&self.target(), self.shared.assignment.gzip).await?;
            self.late_request = self.arrived..now();
            let mut exchange = Exchange::default();
            while !response.is_complete() {
                let take = |this: &mut Self, piece: Piece| this.take(piece, streams, &mut exchange);
                self.read(&mut connection, &mut response, take).await?;
            }
            let closes = exchange.head.closes;
            self.conclude(exchange, streams)?;
            *failures = 0;
            if closes {
                return Ok(());
            }
        }
    }

    fn target(&self) -> String {
        let (clause, parameters) = self.subscription.query();
        let mut target = format!("/v1/shape?table=tasks&log=full&where={}", escape(&clause));
        (1..)
            .zip(parameters)
            .for_each(|(number, value)| target += &format!("&params%5B{number}%5D={}", escape(&value)));
        if let Some((order_by, limit)) = self.subscription.window() {
            target += &format!("&order_by={}&limit={limit}", escape(order_by));
        }
        target += &format!("&offset={}", escape(&self.offset));
        let Assignment { secret, columns, .. } = &self.shared.assignment;
        for (name, value) in [("handle", &self.handle), ("secret", secret), ("columns", columns)] {
            target.extend(value.iter().map(|value| format!("&{name}={}", escape(value))));
        }
        if self.behind.is_none() {
            target += &format!("&live=true&cursor={}", escape(&self.cursor));
            target += if self.long_polls { "" } else { "&live_sse=true&experimental_live_sse=true" };
        }
        target
    }

    fn take(&mut self, piece: Piece, streams: bool, exchange: &mut Exchange) -> Result<()> {
        match piece {
            Piece::Head(head) => {
                // The real client adopts this offset at once. Doing the same exposes an offset that is ahead of
                // the rows, which would skip some if the connection broke. It adopts the handle too, which records
                // that the proxy let this request through.
                if streams && head.status == 200 {
                    self.offset = head.offset.clone().context("no electric-offset")?;
                    self.handle = Some(head.handle.clone().context("no electric-handle")?);
                }
                if head.status == 200 {
                    self.answered_at = self.arrived;
                }
                exchange.head = head;
            }
            Piece::Body(bytes) if exchange.head.status != 200 => exchange.error.extend(bytes),
            Piece::Body(bytes) => {
                self.shared.progress.borrow_mut().add(Count::WireBytes, bytes.len() as u64);
                let mut read = |text: &[u8]| {
                    self.shared.progress.borrow_mut().add(Count::Bytes, text.len() as u64);
                    exchange.splitter.feed(text, |message| {
                        exchange.ends_up_to_date = message.up_to_date;
                        exchange.must_refetch |= message.must_refetch;
                        self.receive(&message, streams);
                    })
                };
                if !exchange.head.gzipped {
                    read(bytes);
                } else if let Err(rule) = exchange.gunzip.feed(bytes, read) {
                    self.check(Err(rule));
                    bail!(rule);
                }
                if exchange.must_refetch {
                    self.refetch(None, "in a stream");
                    bail!("must refetch");
                }
            }
        }
        Ok(())
    }

    fn receive(&mut self, message: &Message, streams: bool) {
        let received = self.ledger.receive(message);
        self.check(received);
        let mut progress = self.shared.progress.borrow_mut();
        progress.add(Count::Rows, message.operation.is_some().into());
        if let (Some(due), None) = (message.due, self.behind) {
            progress.note_change(due, self.arrived + self.shared.clock_offset, self.shared.now());
        }
        drop(progress);
        if let (true, Some(offset)) = (streams, message.resumes_from()) {
            self.offset = offset;
            self.keep(true);
        }
    }

    fn check(&self, outcome: Result<(), &str>) {
        if let Err(rule) = outcome {
            self.shared.complain(Count::Violations, rule.into());
        }
    }

    fn conclude(&mut self, exchange: Exchange, streams: bool) -> Result<()> {
        let Exchange { head, error, ends_up_to_date, gunzip, .. } = exchange;
        if head.gzipped {
            self.check(gunzip.finish());
        }
        match head.status {
            200 => {}
            409 => {
                let reason = head.refetch_reason.as_deref().unwrap_or("409");
                let minutes = (self.arrived - self.answered_at) / (60 * SECOND);
                self.refetch(head.handle, &format!("{reason}, {minutes} min after the last answer began"));
                return Ok(());
            }
            status => bail!("status {status}: {}", String::from_utf8_lossy(&error)),
        }
        self.handle = Some(head.handle.context("no electric-handle")?);
        self.cursor = head.cursor.unwrap_or_default();
        if streams {
            self.ledger.drop_unkept();
        } else {
            self.offset = head.offset.context("no electric-offset")?;
            self.keep(ends_up_to_date);
        }
        Ok(())
    }

    fn refetch(&mut self, handle: Option<String>, how: &str) {
        let count = match (self.habit, self.behind) {
            (Habit::Sleeps, _) => Count::SleeperRefetches,
            (_, Some(Behind { cause: Cause::CutOff { .. }, .. })) => Count::FailoverRefetches,
            _ => Count::Refetches,
        };
        self.shared.complain(count, format!("must refetch: {how}"));
        self.shared.outcome.borrow_mut().refetched_at.push(self.shared.now());
        self.claim(false);
        self.lose_place();
        (self.handle, self.offset) = (handle, "-1".into());
        self.ledger = Ledger::new(self.ledger.keeps_rows());
    }

    /// Keeps the messages received so far, and notes the time. A transaction counts as delivered when an
    /// application would be shown it.
    fn keep(&mut self, up_to_date: bool) {
        let (receive, at) = self.receiver();
        let kept = self.ledger.keep(up_to_date, receive);
        self.check(kept);
        if up_to_date {
            self.note_up_to_date(at);
        }
    }

    fn note_up_to_date(&mut self, at: i64) {
        if at >= self.next_sample {
            self.next_sample = at + SAMPLE_EVERY;
            let mut outcome = self.shared.outcome.borrow_mut();
            outcome.samples.extend(self.tasks().sample(self.subscription));
            outcome.companions.extend(self.screen.iter().flat_map(|screen| screen.claims(Ledger::sample)));
        }
        if self.behind.is_some() {
            self.catch_up(at);
        }
    }
}

/// A generator seeded by the subscription, so that all of its clients try the nodes in the same order.
pub fn shared_preference(subscription: Subscription) -> Random {
    Random::new(foldhash::quality::FixedState::default().hash_one(subscription), 0)
}

/// Syncs a subscription, and returns what opens one more idle event stream on it each time it is called.
pub async fn idle_connection(
    node: SocketAddr,
    secret: Option<String>,
    subscription: Subscription,
) -> Result<impl AsyncFnMut() -> Result<Box<dyn Send>>> {
    let shared =
        Shared::new(Assignment { nodes: vec![node], secret, gzip: true, ..Assignment::default() }, 0);
    let mut follower = Follower::new(&shared, subscription, Habit::Stalls);
    follower.arrive();
    let current = || {
        let progress = shared.progress.borrow();
        let is_current = (progress.current > 0).then_some(());
        std::future::ready(is_current.with_context(|| format!("{:?}", progress.complaints)))
    };
    let current = sv_testbed::eventually("the first client", Duration::from_secs(60), current);
    tokio::select! { () = follower.follow() => {}, current = current => current? }
    Ok(async move || Ok(Box::new(follower.open_and_stall().await?) as _))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_that_is_cut_off_resumes_with_the_handle_that_it_began_with() {
        let assignment = Assignment { nodes: vec![([127, 0, 0, 1], 1).into()], ..Assignment::default() };
        let mut follower =
            Follower::new(&Shared::new(assignment, 0), Subscription::Visible(1), Habit::Ordinary);
        follower.handle = Some("earlier".into());
        let (handle, offset) = (Some("renewed".into()), Some("7_0".into()));
        let head = Head { status: 200, handle, offset, ..Head::default() };
        follower.take(Piece::Head(head), true, &mut Exchange::default()).unwrap();
        assert!(follower.target().contains("&handle=renewed"), "{}", follower.target());
    }

    #[test]
    fn a_new_connection_avoids_unhealthy_nodes_unless_all_are() {
        let nodes = vec![([127, 0, 0, 1], 1).into(); 3];
        let shared = Shared::new(Assignment { nodes, ..Assignment::default() }, 0);
        for (unhealthy, expected) in [(vec![], [0, 1, 2]), (vec![0, 2], [1; 3]), (vec![0, 1, 2], [0, 1, 2])] {
            shared.unhealthy.replace(unhealthy);
            assert_eq!([0, 1, 2].map(|wanted| shared.route(wanted)), expected);
        }
    }
}
