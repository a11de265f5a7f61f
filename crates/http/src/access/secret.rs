//! Checks the engine's secret, and slows down whoever guesses at it.
//!
//! Delaying only the refusals would achieve nothing, since a guesser need not wait for them. Refusing an address
//! would let one guesser lock out everybody behind its load balancer. So once an address has guessed wrong too
//! often, each of its connections waits *before* it is checked, unless the last secret that it sent was right.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hyper::StatusCode;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};

use crate::transport::callers::Caller;
use crate::transport::problem::Problem;

/// An address is forgiven one wrong guess a second, and is delayed while it owes more than this many.
const FREE_GUESSES: u64 = 10;
const MAX_OWED_GUESSES: u64 = 60;
const DELAY: Duration = Duration::from_secs(1);
/// Addresses are hashed into this many counters, so that memory does not grow with their number.
const BUCKETS: usize = 4096;
pub const LINE_ENDS: [char; 2] = ['\r', '\n'];

pub struct HttpSecret {
    /// The hashes of the secret's [`spellings`], which compare in constant time and hide its length. There are none if
    /// anyone is let in.
    hashes: Vec<blake3::Hash>,
    /// For each bucket, the time at which its wrong guesses will all be forgiven, in seconds since `started`.
    forgiven_at: Box<[AtomicU64]>,
    hasher: RandomState,
    started: Instant,
}

/// The right to have one secret checked.
pub struct Attempt<'a> {
    secret: &'a HttpSecret,
    caller: &'a Caller,
    _turn: Option<MutexGuard<'a, ()>>,
}

/// A secret without the line end that a file adds, and also with it, since the other side may have read the same file.
pub fn spellings(secret: &str) -> impl Iterator<Item = &str> {
    let bare = secret.trim_end_matches(LINE_ENDS);
    std::iter::once(bare).chain((bare != secret).then_some(secret))
}

impl HttpSecret {
    pub fn new(secret: Option<&str>) -> HttpSecret {
        HttpSecret {
            hashes: secret.into_iter().flat_map(spellings).map(|it| blake3::hash(it.as_bytes())).collect(),
            forgiven_at: (0..BUCKETS).map(|_| AtomicU64::new(0)).collect(),
            hasher: RandomState::new(),
            started: Instant::now(),
        }
    }

    pub fn is_set(&self) -> bool {
        !self.hashes.is_empty()
    }

    /// Waits until the caller may have a secret checked. Call it before parsing the request, so that a waiting
    /// request holds little memory.
    pub async fn attempt<'a>(&'a self, caller: &'a Caller) -> Attempt<'a> {
        let must_wait = || {
            self.is_set()
                && !caller.secret.was_right.load(Relaxed)
                && self.bucket(caller.address).load(Relaxed) > self.now() + FREE_GUESSES
        };
        let wait = async {
            let turn = caller.secret.turn.lock().await;
            if must_wait() {
                sleep(DELAY).await;
            }
            turn
        };
        let turn = if must_wait() { Some(Box::pin(wait).await) } else { None };
        Attempt { secret: self, caller, _turn: turn }
    }

    fn now(&self) -> u64 {
        self.started.elapsed().as_secs()
    }

    fn bucket(&self, address: IpAddr) -> &AtomicU64 {
        // One IPv6 subscriber has at least a /64.
        let network = match address.to_canonical() {
            IpAddr::V4(address) => u64::from(address.to_bits()),
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
        };
        &self.forgiven_at[self.hasher.hash_one(network) as usize % BUCKETS]
    }
}

impl Attempt<'_> {
    pub fn check(self, given: Option<&str>) -> Result<(), Problem> {
        let Attempt { secret, caller, .. } = self;
        let is_right = !secret.is_set()
            || given.is_some_and(|given| secret.hashes.contains(&blake3::hash(given.as_bytes())));
        if is_right {
            caller.secret.was_right.store(true, Relaxed);
            return Ok(());
        }
        if given.is_some() {
            caller.secret.was_right.store(false, Relaxed);
            let now = secret.now();
            let owe_one_more = |at: u64| Some((at.max(now) + 1).min(now + MAX_OWED_GUESSES));
            _ = secret.bucket(caller.address).fetch_update(Relaxed, Relaxed, owe_one_more);
            metrics::counter!("sharedview_wrong_secrets_total").increment(1);
        }
        Err(Problem::other(StatusCode::UNAUTHORIZED, "send the engine's secret as `secret`"))
    }
}
