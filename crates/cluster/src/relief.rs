//! A serve node or an edge that stays behind the log gives up its clients, but only to nodes that are on time.
//!
//! Each node that is on time offers to take clients. A late node asks for an offer before each share that it gives up, and
//! a node agrees to only one share at a time. So nobody moves while all are late, and many late nodes cannot swamp the few
//! that are not. Nodes that are on time send no messages.
//!
//! No node knows the load balancer. So one that has had no new client lately agrees only to a few shares, on trial.

use std::convert::Infallible;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const ON_TIME: Duration = Duration::from_secs(1);
const LATE: Duration = Duration::from_secs(5);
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
    /// Answers other nodes until it is dropped. `agrees` says whether this one takes a share now.
    async fn offer(&self, agrees: &mut (dyn FnMut() -> Consent + Send)) -> Infallible;

    /// Asks any one node that is offering. It is `None` if there is none.
    async fn ask(&self) -> Option<Consent>;
}

#[derive(Clone, Copy)]
pub struct Punctuality {
    /// How far the node is behind the leading ingester.
    pub lag: Duration,
    pub is_healthy: bool,
    /// When a client last asked it for a query.
    pub last_arrival: Option<Instant>,
}

impl Punctuality {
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
    shares_due: usize,
}

impl Relief {
    /// Whether this node is late while another is on time. The load balancer must then send it no clients.
    pub fn is_outdone(&self) -> bool {
        self.0.lock().is_outdone
    }

    /// How many more shares of its clients the node should now give up.
    pub fn take_shares_due(&self) -> usize {
        std::mem::take(&mut self.0.lock().shares_due)
    }

    pub async fn run(&self, offers: &dyn Offers, own: impl Fn() -> Punctuality) -> Infallible {
        let consents = Mutex::new(Consents::default());
        let can_help = || {
            let (Punctuality { lag, is_healthy, last_arrival }, mut consents) = (own(), consents.lock());
            consents.note(last_arrival);
            is_healthy && lag < ON_TIME && !consents.is_out_of_reach()
        };
        let mut agrees = || consents.lock().answer();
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
        let (mut since, mut lag) = (Instant::now(), own().lag);
        while lag > LATE {
            sleep(ROUND).await;
            let answer = timeout(ANSWER_TIMEOUT, offers.ask()).await.ok().flatten();
            let (before, elapsed) = (std::mem::replace(&mut lag, own().lag), since.elapsed());
            since = Instant::now();
            // A node that is quickly catching up, as after a pause, will soon serve its clients better than a move would.
            let is_stuck = lag > LATE && lag + elapsed / 2 > before;
            let rounds = (elapsed.div_duration_f32(ROUND) as u32).clamp(1, MOST_SHARES_AT_ONCE);
            let mut decision = self.0.lock();
            decision.is_outdone = answer.is_some();
            decision.shares_due += match answer.filter(|_| is_stuck) {
                Some(Consent::Given) => rounds as usize,
                Some(Consent::OnTrial) => 1,
                Some(Consent::Withheld) | None => 0,
            };
        }
        self.0.lock().is_outdone = false;
    }
}
