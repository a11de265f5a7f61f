//! A serve node's workers. Each is a whole engine with its own position, on a thread of its own, and none waits for another.
//!
//! They share [the log](crate::shared_log), the row cache, and [what does not depend on a position](crate::common). Each has
//! its own views and follows every commit, so a node starts with one, and adds another only when those that it has are full.

mod elsewhere;
mod placement;
mod rounds;

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::BoxStream;
use parking_lot::Mutex;
use sv_engine::{Part, TICK};
use sv_ports::{Ingest, Log, Store};
use sv_rows::RowCache;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::elsewhere::Elsewhere;
pub(crate) use self::placement::Seat;
use self::placement::{Load, Placement};
use crate::common::Common;
use crate::config::Config;
use crate::front::Front;
use crate::narrowed::{Audiences, Crossings, Host, Listings, Parked, Tallies, Teams, watch_teams};
use crate::node::Node;
use crate::planner::Planner;
use crate::shared_log::{Heard, SharedLog};
use crate::source_snapshots::SourceSnapshots;
use crate::{absences, driver};

/// A worker's share of busy time is an average over about this many ticks.
const TICKS_AVERAGED: f64 = 10.0;
/// So many narrowed queries need as much of a worker as one subscription, with the time to take them over from a lost node.
const NARROWED_PER_SUBSCRIPTION: usize = 3;
/// Idle subscriptions are found within about this long after they have lingered.
const SWEEP: Duration = Duration::from_secs(20);
/// After so long, a worker that had no room for a view may try again.
const SHORTAGE: Duration = Duration::from_secs(300);

pub(crate) struct Worker {
    pub host: Arc<Host>,
    pub snapshots: Arc<SourceSnapshots>,
    /// They refer to the host, which therefore cannot have them.
    pub parked: Arc<Parked>,
    pub runtime: Handle,
    _tasks: JoinSet<Infallible>,
    /// Its thread ends when this is dropped.
    thread: Option<oneshot::Sender<Infallible>>,
}

pub(crate) struct Workers {
    pub log: Arc<SharedLog>,
    common: Arc<Common>,
    rows: RowCache,
    /// The runtime of the node's own tasks.
    main: Handle,
    /// They are started in order, and never stopped.
    all: Box<[OnceLock<Arc<Worker>>]>,
    placement: Mutex<Placement>,
    tasks: Mutex<JoinSet<Infallible>>,
}

impl Workers {
    /// Starts the first worker. All tasks and threads end when the last reference is dropped.
    pub fn start(
        config: Config,
        log: Arc<dyn Log>,
        mut store: Arc<dyn Store>,
        mut ingest: Arc<dyn Ingest>,
    ) -> Arc<Workers> {
        let main = Handle::current();
        if config.has_threads {
            store = Arc::new(Elsewhere(store, main.clone()));
            ingest = Arc::new(Elsewhere(ingest, main.clone()));
        }
        let rows = config.row_cache(store.clone());
        let events = log.follow(None);
        let all = (0..config.workers).map(|_| OnceLock::new()).collect();
        let mut placement = Placement::new(config.worker_queries, config.max_subscriptions);
        placement.measure(0, Load::default());
        let common = Common::new(config, log, store, ingest);
        let (log, placement, tasks) =
            (SharedLog::new(common.clone()), Mutex::new(placement), Mutex::default());
        let workers = Arc::new(Workers { log: log.clone(), common, rows, main, all, placement, tasks });
        let thread = workers.start_thread(0).expect("the process has only just started");
        workers.run(workers.new_node(0), log.read_from_first(), thread);
        workers.tasks.lock().spawn(log.fill(events, workers.rows.clone()));
        workers.tasks.lock().spawn(workers.common.bursts.clone().watch());
        workers.tasks.lock().spawn(Workers::watch(Arc::downgrade(&workers)));
        workers
    }

    /// Those that have been started.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Worker>> {
        self.all.iter().map_while(OnceLock::get)
    }

    pub fn get(&self, number: usize) -> &Arc<Worker> {
        self.all[number].get().expect("the worker has been started")
    }

    /// Finds the user's worker, or chooses one.
    pub fn place(&self, user: u64) -> Seat {
        self.placement.lock().place(user, || self.add().is_some())
    }

    /// The mean of the workers' shares of busy time.
    pub fn load(&self) -> f64 {
        self.placement.lock().mean_busy()
    }

    /// Starts another worker, if it can take clients at once.
    fn add(&self) -> Option<()> {
        let number = self.iter().count();
        let sibling = &self.get(0).host.node;
        if number == self.all.len() || sibling.health().is_err() {
            return None;
        }
        let failed = |error: &io::Error| tracing::debug!(%error, "cannot start another worker");
        let thread = self.start_thread(number).inspect_err(failed).ok()?;
        let (start, events) = self.log.read_from_end(number)?;
        let node = self.new_node(number);
        node.state.write().take(start);
        node.hearing.join(&sibling.hearing);
        self.run(node, events, thread);
        Some(())
    }

    fn new_node(&self, number: usize) -> Arc<Node> {
        let front = Arc::new(Front::new(self.common.clone()));
        Arc::new(Node::new(number, front, self.rows.clone()))
    }

    /// It fails at a limit on processes. The node then goes on with the workers that it has.
    fn start_thread(&self, number: usize) -> io::Result<Thread> {
        if self.common.config.has_threads { start_thread(number) } else { Ok((self.main.clone(), None)) }
    }

    fn run(&self, node: Arc<Node>, events: BoxStream<'static, Heard>, (runtime, thread): Thread) {
        let (mut tasks, snapshots) = (JoinSet::new(), Arc::<SourceSnapshots>::default());
        tasks.spawn_on(driver::run(node.clone(), events), &runtime);
        tasks.spawn_on(rounds::run(node.scheduler.clone()), &runtime);
        tasks.spawn_on(node.front.clone().keep_hearing(), &runtime);
        tasks.spawn_on(snapshots.clone().run(node.front.clone()), &runtime);
        let parked = Arc::<Parked>::default();
        tasks.spawn_on(parked.clone().sweep(node.config.linger, node.config.account.clone()), &runtime);
        tasks.spawn_on(absences::follow(node.front.clone(), parked.clone()), &runtime);
        let (number, planner) = (node.number, Planner::new(node.clone()));
        let tallies = Tallies::new(&node.config.account, &node.config.tuning);
        let host = Arc::new(Host {
            crossings: Crossings::new(&node.config),
            teams: Teams::default(),
            node,
            planner,
            audiences: Audiences::default(),
            tallies,
            listings: Listings::default(),
        });
        tasks.spawn_on(watch_teams(Arc::downgrade(&host)), &runtime);
        let worker = Worker { host, snapshots, parked, runtime, _tasks: tasks, thread };
        self.all[number].get_or_init(|| Arc::new(worker));
    }

    /// Measures the workers' loads at each tick, and sets the node's gauges.
    async fn watch(this: std::sync::Weak<Workers>) -> Infallible {
        let (mut measured, mut swept, mut busy) = (Instant::now(), Instant::now(), Vec::new());
        loop {
            sleep(TICK).await;
            let Some(this) = this.upgrade() else { continue };
            let elapsed = std::mem::replace(&mut measured, Instant::now()).elapsed();
            this.common.reports.set_gauges();
            let placement = &mut *this.placement.lock();
            busy.resize(this.iter().count(), [Share::default(); 2]);
            for (worker, [busy, running]) in this.iter().zip(&mut busy) {
                let (node, usage) = (&worker.host.node, worker.host.node.usage());
                // Each narrowed query refers to the host.
                let narrowed = Arc::strong_count(&worker.host) - 1 + node.arrivals.expected();
                let load = Load {
                    queries: usage[Part::Subscriptions] + narrowed / NARROWED_PER_SUBSCRIPTION,
                    busy: busy.update(worker.busy_time(), elapsed),
                    running: running.update(*node.cpu_time.lock(), elapsed),
                    view_bytes: usage[Part::Views],
                    lacks_room: node.lacked_room.lock().is_some_and(|then| then.elapsed() < SHORTAGE),
                };
                placement.measure(node.number, load);
            }
            let is_busy = busy.iter().map(|[_, running]| running.average).sum::<f64>() > absences::MOST_LOAD;
            this.iter().for_each(|worker| worker.parked.is_node_busy.store(is_busy, Relaxed));
            placement.pass(elapsed);
            if swept.elapsed() >= this.common.config.linger + SWEEP {
                placement.sweep();
                swept = measured;
            }
        }
    }
}

/// The part of its recent time that a thread has spent in some way.
#[derive(Clone, Copy, Default)]
struct Share {
    total: Duration,
    average: f64,
}

impl Share {
    fn update(&mut self, total: Duration, elapsed: Duration) -> f64 {
        let latest = (total - std::mem::replace(&mut self.total, total)).div_duration_f64(elapsed);
        self.average += (latest - self.average) / TICKS_AVERAGED;
        self.average
    }
}

impl Worker {
    /// For how long its thread has been at work. It is zero if it has no thread, so that a simulation replays exactly.
    fn busy_time(&self) -> Duration {
        self.thread.as_ref().map_or(Duration::ZERO, |_| self.runtime.metrics().worker_total_busy_duration(0))
    }
}

/// A worker's runtime, and what keeps its thread alive if it has one.
type Thread = (Handle, Option<oneshot::Sender<Infallible>>);

fn start_thread(number: usize) -> io::Result<Thread> {
    // By default a task that another thread wakes, as the log does the driver, would wait for thirty of this one's.
    let runtime = Builder::new_current_thread().global_queue_interval(2).enable_time().build();
    // A worker opens no socket. With a driver for them, each of its yields would be a system call.
    let runtime = runtime?;
    let (handle, (alive, ended)) = (runtime.handle().clone(), oneshot::channel());
    let thread = std::thread::Builder::new().name(format!("worker-{number}"));
    // A runtime may not be dropped inside another, as it would be with a thread that fails to start.
    let (give, take) = std::sync::mpsc::channel::<Runtime>();
    if let Err(error) = thread.spawn(move || take.recv().map(|runtime| runtime.block_on(ended).ok())) {
        runtime.shutdown_background();
        return Err(error);
    }
    _ = give.send(runtime);
    Ok((handle, Some(alive)))
}
