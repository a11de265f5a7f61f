//! A serve node or an edge that stays behind the log gives up its clients, but only to nodes that are on time.
//!
//! Each node that is on time offers to take clients. A late node asks for an offer before each share that it gives up, and
//! a node agrees to only one share at a time. So nobody moves while all are late, and many late nodes cannot swamp the few
//! that are not. Nodes that are on time send no messages.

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

/// The way to the other nodes that have this one's role.
#[async_trait]
pub trait Offers: Send + Sync {
    /// Answers other nodes until it is dropped. `agrees` says whether this one takes a share now.
    async fn offer(&self, agrees: &mut (dyn FnMut() -> bool + Send)) -> Infallible;

    /// Asks any one node that is offering. It is `None` if there is none.
    async fn ask(&self) -> Option<bool>;
}

#[derive(Clone, Copy)]
pub struct Punctuality {
    /// How far the node is behind the leading ingester.
    pub lag: Duration,
    pub is_healthy: bool,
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
        let can_help = || matches!(own(), Punctuality { lag, is_healthy: true } if lag < ON_TIME);
        let mut next_share = Instant::now();
        let mut agrees = move || {
            let agrees = Instant::now() >= next_share;
            next_share = if agrees { Instant::now() + ROUND * 4 / 5 } else { next_share };
            agrees
        };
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
            decision.shares_due += if is_stuck && answer == Some(true) { rounds as usize } else { 0 };
        }
        self.0.lock().is_outdone = false;
    }
}
