//! Processes, and calls between them.
//!
//! A runtime drops its tasks in an order that differs from run to run. So nothing that is dropped may wake
//! another process: callers find out about a death by looking, and cancellations wait for the next tick.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use rand::Rng;
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, advance, sleep_until, timeout};

use crate::cpu::Core;
use crate::node::Roles;
use crate::world::{Place, TICK, World};

/// A process as the others see it.
pub struct Process {
    pub place: Place,
    pub handle: Handle,
    /// The process's tasks own its roles, so that a kill drops them.
    pub roles: OnceLock<Weak<Roles>>,
    paused: AtomicBool,
    dead: AtomicBool,
}

impl Process {
    pub fn roles(&self) -> Option<Arc<Roles>> {
        self.roles.get()?.upgrade()
    }
}

/// A running process. Dropping this value is like `kill -9`.
pub struct Running {
    pub process: Arc<Process>,
    runtime: Runtime,
    pub core: Core,
    /// What its clock should say at the end of its latest turn.
    due: Instant,
    /// How long the process has been paused.
    missed: Duration,
}

impl Running {
    pub fn start(world: &World, place: Place) -> Running {
        // A turn can end only when the runtime looks at its timers.
        let runtime =
            Builder::new_current_thread().enable_time().start_paused(true).event_interval(8).build();
        let runtime = runtime.expect("it needs nothing of the system");
        let (roles, paused, dead) = Default::default();
        let process = Arc::new(Process { place, handle: runtime.handle().clone(), roles, paused, dead });
        world.processes.lock().insert(place, process.clone());
        let due = runtime.block_on(async { Instant::now() });
        Running { process, runtime, core: Core::default(), due, missed: Duration::ZERO }
    }

    pub fn step(&mut self, now: Duration) {
        if self.process.paused.load(Relaxed) {
            self.missed += TICK;
            return;
        }
        let _span = tracing::error_span!("", ?now, at = ?self.process.place).entered();
        let missed = std::mem::take(&mut self.missed);
        self.due += missed + TICK;
        let turn = async {
            if !missed.is_zero() {
                advance(missed).await;
            }
            if Instant::now() < self.due {
                sleep_until(self.due).await;
            }
        };
        self.core.take_turn(|| self.runtime.block_on(turn));
    }

    /// Until the guard is dropped, the time is this process's, and not the machine's.
    pub fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    pub fn slow_down(&mut self, factor: u32, time: Duration) {
        self.core.slow_spell = Some((factor, self.due + time));
    }

    pub fn pause(&mut self) {
        self.process.paused.store(true, Relaxed);
    }

    /// After `SIGSTOP` the clock has moved on, and after a frozen machine it has not.
    pub fn resume(&mut self, clock_stood_still: bool) {
        self.process.paused.store(false, Relaxed);
        if clock_stood_still {
            self.missed = Duration::ZERO;
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.process.dead.store(true, Relaxed);
    }
}

#[derive(Default)]
pub struct Cancellations {
    calls: AtomicU64,
    pending: Mutex<BTreeMap<u64, AbortHandle>>,
}

impl Cancellations {
    pub fn carry_out(&self) {
        std::mem::take(&mut *self.pending.lock()).values().for_each(AbortHandle::abort);
    }
}

struct Call<T> {
    world: Arc<World>,
    number: u64,
    from: Place,
    to: Arc<Process>,
    patience: Duration,
    /// A reply of `None` is the end. The sender keeps the callee's death from closing the channel.
    replies: (mpsc::UnboundedSender<Option<T>>, mpsc::UnboundedReceiver<Option<T>>),
    task: Option<AbortHandle>,
}

/// Runs `work` in another process. It fails once that has been dead, paused or out of reach for `patience`.
pub fn call<T: Send + 'static>(
    world: &Arc<World>,
    (from, to): (Place, Arc<Process>),
    patience: Duration,
    work: impl Stream<Item = T> + Send + 'static,
) -> BoxStream<'static, Result<T, String>> {
    let replies = mpsc::unbounded_channel();
    let (sender, there, place) = (replies.0.clone(), world.clone(), to.place);
    let task = to.handle.spawn(async move {
        there.travel(from, place).await;
        let mut work = std::pin::pin!(work.map(Some).chain(stream::iter([None])));
        while let Some(reply) = work.next().await {
            there.travel(place, from).await;
            _ = sender.send(reply);
        }
    });
    // Sometimes the callee never hears that the caller has given up.
    let task = world.random().random_ratio(4, 5).then(|| task.abort_handle());
    let number = world.cancellations.calls.fetch_add(1, Relaxed);
    let call = Call { world: world.clone(), number, from, to, patience, replies, task };
    let next = |call: Option<Call<T>>| async {
        let mut call = call?;
        let reply = call.next().await?;
        let more = reply.is_ok().then_some(call);
        Some((reply, more))
    };
    stream::unfold(Some(call), next).boxed()
}

impl<T> Call<T> {
    async fn next(&mut self) -> Option<Result<T, String>> {
        let mut silent_looks = 0;
        while silent_looks < 3 {
            if let Ok(reply) = timeout(self.patience / 3, self.replies.1.recv()).await {
                return reply.flatten().map(Ok);
            }
            let reachable = self.world.connected(self.from, self.to.place);
            if reachable && self.to.dead.load(Relaxed) {
                break;
            }
            silent_looks = if reachable && !self.to.paused.load(Relaxed) { 0 } else { silent_looks + 1 };
        }
        Some(Err(format!("{:?} does not answer", self.to.place)))
    }
}

impl<T> Drop for Call<T> {
    fn drop(&mut self) {
        self.world.cancellations.pending.lock().extend(self.task.take().map(|task| (self.number, task)));
    }
}
