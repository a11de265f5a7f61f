//! The one task that feeds the engine: with the log, with the store's answers, with ticks, and with turns to work.
//!
//! It works in slices, and between them the worker's other tasks run: the clients that it has woken, and their narrowed
//! queries. So a change becomes a finished frame without waking a second thread.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, Peekable};
use futures::{FutureExt, StreamExt};
use rustix::time::{ClockId, clock_gettime};
use sv_engine::{Input, Part, ReadFailure, TICK};
use sv_model::KeyedBatch;
use tokio::task::yield_now;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};

use crate::bursts::Burst;
use crate::fetches::Fetches;
use crate::intake::Intake;
use crate::lag::{Lag, LagMeter};
use crate::node::Node;
use crate::reads::{Finished, Reads};
use crate::shared_log::{Heard, News};
use crate::state::State;
use crate::upkeep::Upkeep;

const BACKLOG_SLICE: Duration = Duration::from_millis(20);
/// Batches that are waiting are joined, up to one part in this many of the buffer, and routed once.
const BACKLOG_SHARE: usize = 512;
const MOST_BATCHES: usize = 256;
/// A step enters at most this many subscriptions, which take about ten microseconds each.
const ERRANDS_PER_STEP: usize = 2048;
/// With so many clients waiting to catch up, as after another node's death, the driver trades a little delay for
/// throughput: its slices and the log's rests are this many times as long, and caches get one fetch in a tick.
const WAVE: usize = 64;
const STRETCH_IN_WAVE: u32 = 4;

struct Driver {
    node: Arc<Node>,
    log: Peekable<BoxStream<'static, Heard>>,
    reads: Reads,
    fetches: Fetches,
    upkeep: Upkeep,
    ticks: Interval,
    intake: Intake,
    meter: LagMeter,
    lag: Lag,
    /// That of the latest batch, until the clients that it has woken have run.
    burst: Option<Arc<Burst>>,
    has_work: bool,
    is_in_wave: bool,
    /// These two are since the last tick.
    worked_for: Duration,
    has_heard: bool,
}

pub(crate) async fn run(node: Arc<Node>, log: BoxStream<'static, Heard>) -> Infallible {
    let mut driver = Driver::new(node, log);
    loop {
        if driver.step().await {
            // This takes its waker back from the log, whose next batch would bring it round before the other tasks.
            Pin::new(&mut driver.log).peek().now_or_never();
            yield_now().await;
        }
        driver.burst = None;
    }
}

impl Driver {
    fn new(node: Arc<Node>, log: BoxStream<'static, Heard>) -> Driver {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Driver {
            log: log.peekable(),
            reads: Reads::new(node.gateway.clone()),
            fetches: Fetches::new(node.store.clone(), node.config.scans.clone()),
            upkeep: Upkeep::new(node.clone()),
            node,
            ticks,
            intake: Intake::default(),
            meter: LagMeter::default(),
            lag: Lag::default(),
            burst: None,
            has_work: false,
            is_in_wave: false,
            worked_for: Duration::ZERO,
            has_heard: false,
        }
    }

    /// Waits for something to do, and does a slice of it. Returns whether the other tasks should run before the next
    /// step, because there is more to do or clients have been woken.
    async fn step(&mut self) -> bool {
        let mut is_behind = false;
        tokio::select! {
            biased;
            _ = self.ticks.tick() => {
                self.tick();
                // On a slow node a tick is due at every step. If the log had no turn, the node would think itself cut off.
                if self.intake.is_open() && let Some(Some(event)) = self.log.next().now_or_never() {
                    is_behind = self.take_log(event);
                }
            }
            Some(event) = self.log.next(), if self.intake.is_open() => is_behind = self.take_log(event),
            finished = self.reads.next() => take_answer(&self.node, finished),
            fetched = self.fetches.next() => self.node.state.write().step(fetched),
            () = self.node.requests.has_work.notified() => {}
            () = self.node.errands.has_work.notified() => {}
            () = std::future::ready(()), if self.has_work => {}
        }
        while let Some(finished) = self.reads.next().now_or_never() {
            take_answer(&self.node, finished);
        }
        self.work();
        self.has_work || is_behind || self.node.state.read().woken > 0
    }

    /// A node that is behind takes as much of its backlog as it has room for in one go, so that each client is written to
    /// once for all of it. The busier the node is, the less each change costs. Returns whether there may be more.
    fn take_log(&mut self, first: Heard) -> bool {
        let (began, mut next) = (Instant::now(), Some(first));
        let is_behind = loop {
            let Some(mut heard) = next else { break false };
            self.burst = heard.burst.take();
            match &mut heard.news {
                News::Start(_) => (self.meter, self.lag, self.intake) = Default::default(),
                News::Batch(batch) => self.add_backlog(batch),
            }
            self.node.state.write().take(heard);
            self.intake.review(self.node.state.read().backlog(), &self.lag);
            if self.intake.is_held() || began.elapsed() > BACKLOG_SLICE {
                break true;
            }
            next = self.log.next().now_or_never().flatten();
            self.intake.note_poll(next.is_some());
        };
        if !is_behind {
            self.intake.rest_after(began.elapsed(), self.stretch(), &self.lag);
        }
        (self.worked_for, self.has_heard) = (self.worked_for + began.elapsed(), true);
        is_behind
    }

    /// Each batch has a cost of its own, so a worker that took its backlog one batch at a time might never gain on the log.
    fn add_backlog(&mut self, batch: &mut KeyedBatch) {
        while batch.bytes() < self.node.config.buffer_bytes / BACKLOG_SHARE
            && batch.batches().len() < MOST_BATCHES
        {
            let follows = |it: &Heard| matches!(&it.news, News::Batch(next) if batch.can_take(next));
            let next = Pin::new(&mut self.log).next_if(follows).now_or_never().flatten();
            let Some(Heard { news: News::Batch(next), burst, .. }) = next else { break };
            self.burst = burst;
            batch.take(next);
        }
    }

    /// Does one slice of the engine's work, and starts the reads that it wants.
    fn work(&mut self) {
        let (mut state, began) = (self.node.state.write(), Instant::now());
        let before = self.intake.is_full().then(|| state.backlog());
        state.woken = 0;
        self.fetches.next().now_or_never().into_iter().for_each(|fetched| state.step(fetched));
        self.node.errands.take_some(ERRANDS_PER_STEP).into_iter().for_each(|errand| errand(&mut state));
        state.take_requests();
        state.work_for_a_slice(self.stretch());
        state.publish();
        for order in std::mem::take(&mut state.orders) {
            self.reads.carry_out(order, &state.engine, |id| state.shared(id).map(Arc::downgrade));
        }
        if !self.is_in_wave {
            self.fetches.start(&mut state.engine);
        }
        if let Some(before) = before {
            self.intake.note_slice([before, state.backlog()], &self.lag);
        }
        *self.node.usages[self.node.number].lock() =
            state.engine.usage().with(Part::Tails, state.tails.bytes());
        (self.has_work, self.worked_for) = (state.engine.has_work(), self.worked_for + began.elapsed());
        if !self.has_work {
            self.intake.note_idle();
        }
    }

    fn stretch(&self) -> u32 {
        if self.is_in_wave { STRETCH_IN_WAVE } else { 1 }
    }

    fn tick(&mut self) {
        let node = self.node.clone();
        let share = self.worked_for.div_duration_f64(node.lag.lock().0.elapsed());
        self.intake.tick(self.has_work.then_some(share), &self.lag);
        self.measure_lag(&mut node.state.write());
        self.upkeep.tick(&self.lag);
        self.is_in_wave = node.state.read().engine.statistics().catching_up >= WAVE;
        self.fetches.start(&mut node.state.write().engine);
        if self.intake.is_held() {
            node.hearing.excuse();
        }
        if node.config.has_threads {
            *node.cpu_time.lock() = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        }
        self.worked_for = Duration::ZERO;
    }

    fn measure_lag(&mut self, state: &mut State) {
        let frontier = state.engine.mark().frontier();
        let newest = self.node.epoch().and_then(|epoch| self.node.log.newest(epoch)).unwrap_or(frontier);
        let is_draining = std::mem::take(&mut self.has_heard) && !self.lag.log.is_zero();
        let is_busy = state.engine.has_work() || self.intake.is_held() || is_draining;
        let lag = self.meter.tick(state, [frontier, newest], is_busy);
        if let (None, Some(stall)) = (&self.lag.stall, &lag.stall) {
            tracing::warn!("{stall}");
        }
        state.is_late = lag.is_general();
        state.step(Input::Late(state.is_late));
        *self.node.lag.lock() = (Instant::now(), lag.clone());
        self.lag = lag;
    }
}

fn take_answer(node: &Node, finished: Finished) {
    let Finished { read, asker, outcome, .. } = finished;
    match outcome {
        Ok(page) => node.state.write().take_page(read, asker, page),
        Err((failure, error)) => {
            if !matches!(failure, ReadFailure::TooOld | ReadFailure::Invalid) {
                node.note_failed_read();
            }
            node.state.write().read_failed(read, failure, &error);
        }
    }
}
