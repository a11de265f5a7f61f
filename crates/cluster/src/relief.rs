//! A serve node or an edge that stays behind the log gives up its clients, but only to nodes that are on time.
//!
//! Each node that is on time offers to take clients. A late node asks for an offer before each share that it gives up, and
//! a node agrees to only one share at a time. So nobody moves while all are late, and many late nodes cannot swamp the few
//! that are not. Nodes that are on time send no messages.
//!
//! A node that is stopping hands over its clients in the same way, and one that has just started asks for its share.
//!
//! No node knows the load balancer. So one that has had no new client lately agrees only to a few shares, on trial.

use std::convert::Infallible;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const ON_TIME: Duration = Duration::from_secs(1);
const LATE: Duration = Duration::from_secs(5);
/// An edge's clients find their subscriptions live on the same serve nodes, so they need not wait as long to be moved.
const LATE_EDGE: Duration = Duration::from_secs(2);
const ROUND: Duration = Duration::from_millis(500);
/// A node that is starved of CPU takes seconds to hear an answer, and gives up a share for each round that it has missed.
const MOST_SHARES_AT_ONCE: u32 = 8;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// The clients of a share have arrived within this long, if they can.
const ARRIVAL_TIME: Duration = Duration::from_secs(5);
const TRIAL_SHARES: u32 = 4;
/// The pause after a trial that brought nobody. It doubles with each.
const TRIAL_PAUSE: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 5;

/// Any node takes so many clients at once, and a difference of so many is not worth evening out.
const FEW: usize = 256;
/// A node that is stopping waits this long for an offer, and this long for all its shares to go.
const LEAVING_TIMES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(19)];
/// A new node asks for shares until so many answers in a row have brought none, and for this long at most.
const MOST_REFUSALS: u32 = 40;
const EVENING_TIME: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Consent {
    Withheld = 0,
    Given = 1,
    /// It is for one share, however many rounds the late node has missed.
    OnTrial = 2,
}

/// The way to the other nodes that have this one's role.
#[async_trait]
pub trait Offers: Send + Sync {
    /// Answers other nodes until it is dropped. `agrees` says whether a share is to move now, and is given the
    /// asker's number of clients.
    async fn offer(&self, agrees: &mut (dyn FnMut(usize) -> Consent + Send)) -> Infallible;

    /// Asks any one node that is offering. It is `None` if there is none.
    async fn ask(&self, clients: usize) -> Option<Consent>;
}

#[derive(Clone, Copy)]
pub struct Punctuality {
    /// How far the node is behind the leading ingester.
    pub lag: Duration,
    pub is_healthy: bool,
    /// Whether its workers, or an edge's serve nodes, have time for more clients. An empty edge is on time whatever they are.
    pub has_room: bool,
    /// How many clients it has, if it is an edge.
    pub edge_clients: usize,
    /// When a client last asked it for a query.
    pub last_arrival: Option<Instant>,
}

impl Punctuality {
    /// An edge that has few clients is not late for their number.
    fn is_late(&self) -> bool {
        self.lag > if self.edge_clients > FEW { LATE_EDGE } else { LATE }
    }

    /// The node as judged by how long most of its clients have waited, if it has enough to go by. One that has not shows
    /// nothing by being on time, and so offers nothing. One that is late itself is giving up clients already.
    pub fn of_clients(self, wait: Option<Duration>) -> Punctuality {
        match wait.filter(|_| self.lag <= LATE) {
            Some(wait) => Punctuality { lag: wait.max(self.lag), ..self },
            None => Punctuality { lag: Duration::ZERO, is_healthy: false, ..self },
        }
    }
}

/// What a node that is on time has agreed to.
#[derive(Default)]
struct Consents {
    last: Option<Instant>,
    last_arrival: Option<Instant>,
    /// How many have been on trial since then.
    trials: u32,
    /// Whether a consent has ever been followed by a client.
    is_proven: bool,
}

impl Consents {
    fn note(&mut self, arrival: Option<Instant>) {
        if std::mem::replace(&mut self.last_arrival, arrival) != arrival {
            self.is_proven |= self.is_within(ARRIVAL_TIME);
            self.trials = 0;
        }
    }

    fn is_within(&self, time: Duration) -> bool {
        self.last.is_some_and(|last| last.elapsed() < time)
    }

    fn is_pausing(&self) -> bool {
        self.trials > 0
            && self.trials.is_multiple_of(TRIAL_SHARES)
            && self.is_within(TRIAL_PAUSE * (1 << (self.trials / TRIAL_SHARES - 1).min(MOST_DOUBLINGS)))
    }

    /// Its very offer would take the late nodes out of the load balancer, for nothing.
    fn is_out_of_reach(&self) -> bool {
        !self.is_proven && self.is_pausing() && !self.is_within(ARRIVAL_TIME)
    }

    fn answer(&mut self) -> Consent {
        if self.is_within(ROUND * 4 / 5) || self.is_pausing() {
            return Consent::Withheld;
        }
        self.last = Some(Instant::now());
        if self.last_arrival.is_some_and(|at| at.elapsed() < ARRIVAL_TIME) {
            return Consent::Given;
        }
        self.trials += 1;
        Consent::OnTrial
    }
}

#[derive(Default)]
pub struct Relief(Mutex<Decision>);

#[derive(Default)]
struct Decision {
    is_outdone: bool,
    is_another_healthy: bool,
    shares_due: usize,
    leaving_since: Option<Instant>,
    /// Whether any node has offered to take clients since then. One that is busy with the last share stops offering for a moment.
    has_taker: bool,
}

impl Relief {
    /// Whether this node is late while another is on time. The load balancer must then send it no clients.
    pub fn is_outdone(&self) -> bool {
        self.0.lock().is_outdone
    }

    /// Whether another node passes its health check, while this one fails it.
    pub fn is_another_healthy(&self) -> bool {
        self.0.lock().is_another_healthy
    }

    /// Answers the other nodes while this one is healthy, and asks them while it is not.
    pub async fn compare_health(&self, offers: &dyn Offers, is_healthy: impl Fn() -> bool) -> Infallible {
        loop {
            let stays_healthy = async {
                while is_healthy() {
                    self.0.lock().is_another_healthy = false;
                    sleep(ROUND / 2).await;
                }
            };
            let mut answers = |_| Consent::Given;
            tokio::select! {
                biased;
                () = stays_healthy => {}
                never = offers.offer(&mut answers) => return never,
            }
            let answer = timeout(ANSWER_TIMEOUT, offers.ask(0)).await;
            self.0.lock().is_another_healthy = answer.is_ok_and(|it| it.is_some());
            sleep(ROUND).await;
        }
    }

    /// How many more shares of its clients the node should now give up.
    pub fn take_shares_due(&self) -> usize {
        std::mem::take(&mut self.0.lock().shares_due)
    }

    pub fn is_leaving(&self) -> bool {
        self.0.lock().leaving_since.is_some()
    }

    /// A node that is stopping calls it with the number of its clients, and gives them up a share at a time until it is false.
    pub fn hand_over(&self, clients: usize) -> bool {
        let mut decision = self.0.lock();
        let limit = LEAVING_TIMES[usize::from(decision.has_taker)];
        clients > FEW && decision.leaving_since.get_or_insert_with(Instant::now).elapsed() < limit
    }

    /// Takes this node's share of the others' clients, and gives shares to the nodes that start later.
    ///
    /// It asks only at first. A difference that arises later is the load balancer's choice, and closing connections would not
    /// change that.
    pub async fn even_out(
        &self,
        offers: &dyn Offers,
        own: impl Fn() -> Punctuality,
        clients: impl Fn() -> usize + Sync,
    ) -> Infallible {
        let mut gives = |theirs: usize| {
            // A node that is stopping gives its shares at the pace of their takers, which this would double.
            let has_more = !self.is_leaving() && clients() > theirs.saturating_add(theirs / 8 + FEW);
            self.0.lock().shares_due += usize::from(has_more);
            if has_more { Consent::Given } else { Consent::Withheld }
        };
        let take = async {
            let (mut began, mut refusals, mut counts) = (None, 0, Vec::new());
            while refusals < MOST_REFUSALS && began.is_none_or(|it: Instant| it.elapsed() < EVENING_TIME) {
                sleep(ROUND / 5).await;
                let Punctuality { lag, is_healthy, has_room, .. } = own();
                if !is_healthy || !has_room || lag >= ON_TIME || self.is_leaving() {
                    continue;
                }
                began.get_or_insert_with(Instant::now);
                if timeout(ANSWER_TIMEOUT, offers.ask(clients())).await != Ok(Some(Consent::Given)) {
                    refusals += 1;
                    continue;
                }
                refusals = 0;
                counts.push(clients());
                sleep(ROUND * 4 / 5).await;
                // The load balancer is sending them elsewhere.
                let earlier = counts.iter().nth_back(ARRIVAL_TIME.div_duration_f32(ROUND) as usize);
                if earlier.is_some_and(|earlier| clients() < earlier + FEW / 32) {
                    break;
                }
            }
        };
        tokio::join!(biased; offers.offer(&mut gives), take).0
    }

    pub async fn run(&self, offers: &dyn Offers, own: impl Fn() -> Punctuality + Sync) -> Infallible {
        let own = || match self.is_leaving() {
            true => Punctuality {
                lag: 2 * LATE,
                is_healthy: false,
                has_room: false,
                edge_clients: 0,
                last_arrival: None,
            },
            false => own(),
        };
        let consents = Mutex::new(Consents::default());
        let can_help = || {
            let (Punctuality { lag, is_healthy, last_arrival, .. }, mut consents) = (own(), consents.lock());
            consents.note(last_arrival);
            is_healthy && lag < ON_TIME && !consents.is_out_of_reach()
        };
        let mut agrees = |_| if own().has_room { consents.lock().answer() } else { Consent::Withheld };
        loop {
            let stays_able = async {
                while can_help() {
                    sleep(ROUND / 2).await;
                }
            };
            tokio::select! {
                biased;
                () = stays_able => {}
                never = offers.offer(&mut agrees) => return never,
            }
            sleep(ROUND).await;
            self.while_late(offers, &own).await;
        }
    }

    async fn while_late(&self, offers: &dyn Offers, own: &impl Fn() -> Punctuality) {
        let (mut since, mut now) = (Instant::now(), own());
        while now.is_late() {
            sleep(ROUND).await;
            let answer = timeout(ANSWER_TIMEOUT, offers.ask(0)).await.ok().flatten();
            let (before, elapsed) = (std::mem::replace(&mut now, own()).lag, since.elapsed());
            since = Instant::now();
            // A node that is quickly catching up, as after a pause, will soon serve its clients better than a move would.
            let is_stuck = now.is_late() && now.lag + elapsed / 2 > before;
            let rounds = (elapsed.div_duration_f32(ROUND) as u32).clamp(1, MOST_SHARES_AT_ONCE);
            let mut decision = self.0.lock();
            decision.is_outdone = answer.is_some();
            decision.has_taker |= answer.is_some() && decision.leaving_since.is_some();
            decision.shares_due += match answer.filter(|_| is_stuck) {
                Some(Consent::Given) => rounds as usize,
                Some(Consent::OnTrial) => 1,
                Some(Consent::Withheld) | None => 0,
            };
        }
        self.0.lock().is_outdone = false;
    }
}
