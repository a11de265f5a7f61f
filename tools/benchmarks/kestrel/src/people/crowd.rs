//! One worker's people: how they gather, and how they come and go.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinHandle, spawn_local};

use super::person::Person;
use super::query::{PLACES, Query};
use crate::client::Shared;
use crate::client::http::Connection;
use crate::client::records::Count;
use crate::client::tls::{ClientConfig, Tls, trusting};
use crate::model::phases::Phase;
use crate::model::profile::{Profile, SECOND};
use crate::model::subscribers::{Kind, Subscription};
use crate::model::world::World;

/// How many queries most people hold.
pub const QUERIES: usize = 12;
/// The mean seconds from one query that a person opens to the next.
pub const NAVIGATES_EVERY: f64 = 20.0;
/// One in so many of those queries is on data that nobody has read.
pub const UNREAD_ONE_IN: usize = 50;
/// Of every twenty people who connect, so many have been away for so many seconds. The last one is new.
const ABSENCES: [(usize, u32); 2] = [(16, 60), (3, 900)];
const ARRIVALS: usize = 20;
/// People go on arriving after the measured run, while nodes are killed.
const AFTER_THE_RUN: u32 = 17;
/// The socket of a person who left in silence is closed after this long, when the node has given it up.
const SILENT_FOR: Duration = Duration::from_secs(60);
/// See [`Crowd::prepare_handshakes`].
const PREPARED_IN: Duration = Duration::from_secs(5);

/// What a worker needs for this mix, beside the rest of its assignment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Setting {
    pub profile: Profile,
    /// The nodes' certificate, in PEM.
    pub certificate: String,
}

/// What all of a worker's people share.
pub struct Crowd {
    pub shared: Rc<Shared>,
    /// Whether people open queries.
    pub is_active: Cell<bool>,
    pub(super) world: World,
    /// For how long they come and go, before any node is killed.
    seconds: u32,
    /// Navigations and arrivals are drawn at so many times their usual rate. Outside a surge the excess is dropped.
    pub(super) pace: u32,
    tls: Arc<ClientConfig>,
    #[allow(clippy::vec_box, reason = "a connection takes the box")]
    handshakes: RefCell<Vec<Box<Tls>>>,
}

impl Crowd {
    pub fn new(shared: Rc<Shared>, Setting { profile, certificate }: &Setting) -> Result<Rc<Crowd>> {
        let (world, tls) = (World::new(profile, shared.assignment.seed), trusting(certificate)?);
        let seconds = profile.seconds + if profile.has_phases { Phase::SECONDS } else { 0 };
        Ok(Rc::new(Crowd {
            shared,
            is_active: Cell::new(false),
            world,
            seconds,
            pace: profile.highest_pace(),
            tls,
            handshakes: RefCell::default(),
        }))
    }

    /// Making the keys is a quarter of the work of reconnecting. So this keeps enough handshakes begun for all the clients
    /// of a node that is killed, and makes them slowly.
    async fn prepare_handshakes(self: Rc<Self>) -> Result<()> {
        let assignment = &self.shared.assignment;
        let enough = 1 + assignment.clients.len() * 5 / 4 / assignment.nodes.len();
        loop {
            tokio::time::sleep(PREPARED_IN / enough as u32).await;
            if self.handshakes.borrow().len() < enough {
                self.handshakes.borrow_mut().push(Tls::new(&self.tls)?);
            }
        }
    }

    pub(super) async fn connect(&self, node: usize) -> Result<Connection> {
        let (began, node) = (crate::now(), self.shared.assignment.nodes[node]);
        let source = 1 + self.shared.random.borrow_mut().below(64) as u8;
        let mut connection = Connection::open(node, source, None).await?;
        let connected = crate::now();
        let tls = self.handshakes.borrow_mut().pop().map_or_else(|| Tls::new(&self.tls), Ok)?;
        // On loopback the kernel connects at once, unless the node's backlog is full, and then a second later.
        let is_own = node.ip().is_loopback() && connected - began < SECOND;
        connection.own_delay = crate::now() - if is_own { began } else { connected };
        connection.secure(tls).await
    }

    /// Whether to drop a navigation that was drawn at the pace of a surge.
    pub(super) fn drops_navigation(&self) -> bool {
        self.pace > 1
            && !self.shared.is_surging.get()
            && self.shared.random.borrow_mut().below(self.pace as usize) > 0
    }

    /// One of the [`PLACES`] in which a person opens queries.
    pub(super) fn some_place(&self, home: Subscription) -> usize {
        let pinned = Query::pinned(home).len();
        pinned + self.shared.random.borrow_mut().below(PLACES.len() - pinned)
    }

    /// A query that a person does not hold yet, unless they hold most of that kind.
    pub(super) fn draw(&self, home: Subscription, kind: Kind, is_held: impl Fn(&Query) -> bool) -> Query {
        let draw = || Query::draw(home, kind, &self.world, &mut self.shared.random.borrow_mut());
        std::iter::repeat_with(draw).take(8).find(|query| !is_held(query)).unwrap_or_else(draw)
    }

    /// Counts a query that is being opened, and returns its shape if it is to be on unread data.
    pub(super) fn open(&self) -> Option<Subscription> {
        self.shared.count(Count::Opened);
        let opened = self.shared.progress.borrow().get(Count::Opened) as usize;
        let next =
            self.shared.assignment.unread.get(opened / UNREAD_ONE_IN).filter(|_| opened % UNREAD_ONE_IN == 1);
        next.copied().inspect(|_| self.shared.count(Count::ArrivedOnUnread))
    }

    /// Another device of one of the users.
    fn newcomer(self: &Rc<Self>) -> Person {
        let clients = &self.shared.assignment.clients;
        let (home, _) = clients[self.shared.random.borrow_mut().below(clients.len())];
        Person::new(self, home)
    }
}

struct Present {
    /// Says whether the writes are over.
    stop: oneshot::Sender<bool>,
    task: JoinHandle<(Person, Option<Connection>)>,
}

impl Present {
    fn start(mut person: Person) -> Present {
        let (stop, stopped) = oneshot::channel();
        person.arrive();
        let task = spawn_local(async move {
            let mut socket = None;
            let is_last = tokio::select! { biased; it = stopped => it == Ok(true), () = person.follow(&mut socket) => false };
            person.leave(is_last);
            (person, socket)
        });
        Present { stop, task }
    }

    async fn stop(self, is_last: bool) -> (Person, Option<Connection>) {
        _ = self.stop.send(is_last);
        self.task.await.expect("clients do not panic")
    }
}

pub struct People {
    crowd: Rc<Crowd>,
    present: Vec<Present>,
    /// A queue for each of [`ABSENCES`], which is so long that passing through it takes that time.
    away: [VecDeque<Person>; 2],
}

impl People {
    /// Those who are to wake during the run come first, and each leaves as soon as their screen is current.
    pub async fn gather(crowd: Rc<Crowd>) -> People {
        spawn_local(crowd.clone().prepare_handshakes());
        let assignment = &crowd.shared.assignment;
        let admit = async |mut person: Person, permits: &Arc<Semaphore>| {
            person.permit = permits.clone().acquire_owned().await.ok();
            Present::start(person)
        };
        let visit = async |_| {
            let permits = Arc::new(Semaphore::new(1));
            let present = admit(crowd.newcomer(), &permits).await;
            drop(permits.acquire().await);
            crowd.shared.count(Count::Slept);
            present.stop(false).await.0
        };
        let mut away = [VecDeque::new(), VecDeque::new()];
        for (queue, (share, seconds)) in away.iter_mut().zip(ABSENCES) {
            let rate = assignment.churn_per_second * share as f64 / ARRIVALS as f64;
            let count = (rate * f64::from(seconds.min(crowd.seconds + AFTER_THE_RUN))).ceil() as usize;
            *queue = stream::iter(0..count)
                .map(visit)
                .buffer_unordered(assignment.arrivals_at_once)
                .collect()
                .await;
        }
        let (permits, mut present) = (Arc::new(Semaphore::new(assignment.arrivals_at_once)), Vec::new());
        for (home, _) in &assignment.clients {
            present.push(admit(Person::new(&crowd, *home), &permits).await);
        }
        People { crowd, present, away }
    }

    pub async fn churn(mut self, mut ended: oneshot::Receiver<()>) -> People {
        let (crowd, shared) = (&self.crowd, &self.crowd.shared);
        let mut ticks = tokio::time::interval(
            Duration::from_secs_f64(1.0 / shared.assignment.churn_per_second) / crowd.pace,
        );
        let mut silent = VecDeque::<(Instant, Connection)>::new();
        crowd.is_active.set(true);
        // The step is prime to the number of arrivals, so that their kinds are mixed.
        for turn in (shared.assignment.index..).step_by(7) {
            let due = async {
                for _ in 0..if shared.is_surging.get() { 1 } else { crowd.pace } {
                    ticks.tick().await;
                }
            };
            tokio::select! { () = due => {}, _ = &mut ended => break }
            if !shared.has(Phase::Reconnections) {
                continue;
            }
            let index = shared.random.borrow_mut().below(self.present.len());
            let (leaving, socket) = self.present.swap_remove(index).stop(false).await;
            shared.count(Count::Left);
            if let Some(socket) = socket.filter(|socket| turn % 2 == 0 && socket.fall_silent().is_ok()) {
                silent.pop_front_if(|(since, _)| since.elapsed() > SILENT_FOR);
                silent.push_back((Instant::now(), socket));
                shared.count(Count::FellSilent);
            }
            let [(short, _), (long, _)] = ABSENCES;
            let arriving = match [short, short + long].iter().position(|end| turn % ARRIVALS < *end) {
                Some(queue) => {
                    shared.count(Count::Resumed);
                    self.away[queue].push_back(leaving);
                    self.away[queue].pop_front().expect("somebody has just left")
                }
                None => {
                    shared.count(Count::Arrived);
                    crowd.newcomer()
                }
            };
            self.present.push(Present::start(arriving));
        }
        crowd.is_active.set(false);
        self
    }

    pub async fn finish(self) {
        for present in self.present {
            present.stop(true).await;
        }
    }
}
