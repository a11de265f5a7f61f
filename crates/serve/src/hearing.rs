//! Whether the node hears the log, and so whether its clients would be better off on another.
//!
//! The log *returns* with the first batch after a start or a silence. That batch may be the oldest of a long backlog,
//! so the node counts as hearing only once it has caught up with what the source had committed by then.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sv_ports::{Store, watch};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::refusal::Refusal;

const CHECKS: Duration = Duration::from_millis(100);
/// After this much silence, and then as often, the node asks whether the store hears the log.
const ASK_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Hearing {
    /// The longest silence that is not an outage.
    limit: Duration,
    last: Mutex<Instant>,
    /// How often the log has returned, and the last of those returns after which the node caught up.
    returns: watch::Sender<u64>,
    caught_up: AtomicU64,
    /// Without it the node takes no new clients, and tells none that it is up to date.
    hears: AtomicBool,
    /// It has let its clients go, since other nodes may hear what it does not.
    alone: AtomicBool,
    /// The store has said that nobody hears the log, and the node has not caught up since.
    is_silence_shared: AtomicBool,
    let_go: Notify,
    /// It is told at each check at which the log is not [away](Hearing::is_log_away).
    is_back: Notify,
}

fn cut_off() -> Refusal {
    Refusal::unavailable("cut off from the log")
}

impl Hearing {
    pub fn new(limit: Duration) -> Hearing {
        let (returns, caught_up, hears, alone, is_silence_shared, let_go) = Default::default();
        Hearing {
            limit,
            last: Mutex::new(Instant::now()),
            returns,
            caught_up,
            hears,
            alone,
            is_silence_shared,
            let_go,
            is_back: Notify::new(),
        }
    }

    /// The log has said something. Only a batch shows that the source is there.
    pub fn note(&self, is_batch: bool) {
        let mut last = self.last.lock();
        if is_batch && !self.is_unbroken(*last) {
            self.returns.send_modify(|returns| *returns += 1);
        }
        if self.alone.load(Ordering::Relaxed) || self.has_caught_up() {
            self.is_silence_shared.store(false, Ordering::Relaxed);
        }
        *last = Instant::now();
        self.hears.store(is_batch, Ordering::Relaxed);
        self.alone.store(false, Ordering::Relaxed);
    }

    /// A new worker has started at the end of the log as this process has it, which the other worker is not ahead of.
    pub fn join(&self, other: &Hearing) {
        *self.last.lock() = *other.last.lock();
        self.hears.store(other.hears().is_ok(), Ordering::Relaxed);
    }

    /// The node is not asking the log for more just now, so its silence means nothing.
    pub fn excuse(&self) {
        let mut last = self.last.lock();
        if self.is_unbroken(*last) {
            *last = Instant::now();
        }
    }

    /// Stops keeping clients without waiting for a silence. Returns whether they have yet to be woken.
    pub fn give_up(&self) -> bool {
        let _no_batch_meanwhile = self.last.lock();
        self.hears.store(false, Ordering::Relaxed);
        let was_alone = self.alone.swap(true, Ordering::Relaxed);
        self.let_go.notify_waiters();
        !was_alone
    }

    pub fn hears(&self) -> Result<(), Refusal> {
        let last = self.last.lock();
        if !self.is_unbroken(*last) {
            Err(cut_off())
        } else if !self.has_caught_up() {
            Err(Refusal::unavailable("catching up with the database"))
        } else {
            Ok(())
        }
    }

    fn has_caught_up(&self) -> bool {
        self.caught_up.load(Ordering::Relaxed) == self.returns.get()
    }

    /// Whether no other node would do better for a client, although this one may not [hear](Hearing::hears) the log.
    pub fn is_silence_shared(&self) -> bool {
        self.is_silence_shared.load(Ordering::Relaxed) && self.keeps_clients().is_ok()
    }

    /// Whether the node does not hear the log, or has not for long enough to doubt that it does.
    pub fn is_log_away(&self) -> bool {
        self.hears().is_err() || self.silence() > ASK_AFTER
    }

    /// Returns once the log is no longer away, and fails if the node lets its clients go first.
    pub async fn await_log(&self) -> Result<(), Refusal> {
        self.unless_let_go(self.is_back.notified().map(Ok)).await
    }

    /// It goes by the clock too, since a process that has just been resumed has not judged the silence yet.
    fn is_unbroken(&self, last: Instant) -> bool {
        self.hears.load(Ordering::Relaxed) && last.elapsed() <= self.limit
    }

    /// Runs `catch_up` after each return of the log, and begins again if there is another meanwhile.
    pub async fn after_each_return<F: Future<Output = ()>>(&self, catch_up: impl Fn() -> F) -> Infallible {
        let return_after = |known: u64| self.returns.until(move |now| Some(*now).filter(|now| *now > known));
        loop {
            let number = return_after(self.caught_up.load(Ordering::Relaxed)).await;
            tokio::select! {
                biased;
                _ = return_after(number) => {}
                () = catch_up() => self.caught_up.store(number, Ordering::Relaxed),
            }
        }
    }

    pub fn keeps_clients(&self) -> Result<(), Refusal> {
        if self.alone.load(Ordering::Relaxed) { Err(cut_off()) } else { Ok(()) }
    }

    /// A node that lets its clients go must include those who are waiting for its peers.
    pub async fn unless_let_go<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let let_go = self.let_go.notified();
        self.keeps_clients()?;
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = let_go => Err(cut_off()),
        }
    }

    fn silence(&self) -> Duration {
        self.last.lock().elapsed()
    }
}

/// While nobody hears the log, clients stay. Sent away, they would all reconnect at once and bring their
/// subscriptions to nodes that lack them, which takes far longer to get over than the outage.
pub(crate) async fn watch(hearing: &Hearing, store: &dyn Store, wake_clients: impl Fn()) -> Infallible {
    let (limit, excused) = (hearing.limit, Mutex::new(Instant::now()));
    let ask = async {
        loop {
            sleep(ASK_AFTER).await;
            let is_in_doubt = hearing.silence() > ASK_AFTER && hearing.keeps_clients().is_ok();
            if is_in_doubt && timeout(2 * ASK_AFTER, store.is_log_silent()).await == Ok(true) {
                *excused.lock() = Instant::now();
                hearing.is_silence_shared.store(true, Ordering::Relaxed);
            }
        }
    };
    let judge = async {
        loop {
            let began = Instant::now();
            sleep(CHECKS).await;
            // A process that was itself stopped has not been listening, so the silence says nothing of the log.
            if began.elapsed() > ASK_AFTER {
                *excused.lock() = Instant::now();
            }
            if !hearing.is_log_away() {
                hearing.is_back.notify_waiters();
            }
            // Held so that a batch cannot come between the judgement and its effects.
            let last = hearing.last.lock();
            if last.elapsed() <= limit {
                continue;
            }
            if hearing.hears.swap(false, Ordering::Relaxed) {
                tracing::warn!(silence = ?limit, "cut off from the log");
            }
            // When the log comes back, the node has as long again to mend its gap.
            if excused.lock().elapsed() > limit && !hearing.alone.swap(true, Ordering::Relaxed) {
                drop(last);
                hearing.let_go.notify_waiters();
                wake_clients();
            }
        }
    };
    tokio::select! {
        biased;
        never = ask => never,
        never = judge => never,
    }
}
