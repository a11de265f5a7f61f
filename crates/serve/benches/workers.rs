//! What a node's workers cost, and how much more several of them carry. There are no sockets, and the store is in memory.
//!
//! Users are in teams, and follow the tasks of their team's projects through two subqueries. Each client is a task on its
//! worker's thread, and counts its events. The arguments choose the parts, and any numbers are the counts of workers:
//!
//! - `following`: a worker's CPU while the log is idle, and at 25,000 commits a second that concern nobody.
//! - `scaling`: a fixed load of openings, and then one of changes and moves, as fast as they can be served. The busiest
//!   thread's CPU time limits what a node can carry, and unlike the elapsed time it means something on a busy machine.
//! - `storm`: the delay of a bystander's changes while one worker delivers a storm, on that worker and on another.

#[path = "../tests/serve/world.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod world;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use sv_serve::{Config, Feed, Serve};
use tokio::time::{interval, sleep};
use world::{Values, World, shape};

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

const USERS: i64 = 32_000;
/// Each has one task. They are dealt to the teams in turn.
const PROJECTS: i64 = 16_000;
/// The log sends 25,000 commits a second in batches of this many.
const BATCH: i64 = 312;
const BATCH_INTERVAL: Duration = Duration::from_micros(12_500);

fn put(table: u32, id: i64, a: i64, b: i64) -> (u32, i64, Option<Values>) {
    (table, id, Some(vec![Some(a), Some(b)]))
}

fn visible_to(user: i64) -> String {
    let teams = format!("SELECT team FROM members WHERE person = {user}");
    format!("project IN (SELECT project FROM team_projects WHERE team IN ({teams}))")
}

async fn live(serve: &Serve, filter: &str) -> Feed {
    let subscription = serve.subscribe(&shape("tasks", filter)).await.unwrap();
    let mut feed = subscription.follow(subscription.head());
    while !feed.next().await.unwrap().current {}
    feed
}

/// It has a cache line to itself.
#[derive(Default)]
#[repr(align(128))]
struct Count(AtomicUsize);

struct Node {
    world: Arc<World>,
    /// Each worker, and how many events its clients have had.
    workers: Vec<(Serve, Arc<Count>)>,
}

impl Node {
    async fn start(count: usize, team: i64) -> Node {
        let world = World::new(&[
            ("tasks", &["id", "project", "version"]),
            ("team_projects", &["id", "team", "project"]),
            ("members", &["id", "team", "person"]),
        ]);
        world.commit((0..PROJECTS).flat_map(|id| [put(0, id, id, 0), put(1, id, id % (USERS / team), id)]));
        world.commit((0..USERS).map(|id| put(2, id, id / team, id)));
        let config = Config::default().with_workers(count);
        let node = world.serve(Config { silence: Duration::MAX, worker_queries: 0, ..config }).await;
        let workers = Vec::from_iter((0..count as u64).map(|hash| (node.place(hash), Arc::default())));
        assert!(workers.iter().map(|(worker, _)| worker.worker()).eq(0..count));
        Node { world, workers }
    }

    /// Gives each user a client, on the worker with the number that comes with them.
    async fn connect(&self, users: impl Iterator<Item = (i64, usize)>) {
        let connect = |(user, number): (i64, usize)| {
            let (serve, count) = self.workers[number].clone();
            self.workers[number].0.spawn(async move {
                let mut feed = live(&serve, &visible_to(user)).await;
                tokio::spawn(async move {
                    while let Ok(chunk) = feed.next().await {
                        count.0.fetch_add(chunk.events.len(), Relaxed);
                    }
                });
            })
        };
        for some in Vec::from_iter(users).chunks(256) {
            join_all(some.iter().copied().map(connect)).await.into_iter().for_each(Result::unwrap);
        }
    }

    fn events(&self) -> usize {
        self.workers.iter().map(|(_, count)| count.0.load(Relaxed)).sum()
    }

    /// Each worker's CPU time for the work, and the time that has passed.
    async fn measure(&self, work: impl Future<Output = ()>) -> (Vec<Duration>, Duration) {
        let own = || async { Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap() };
        let all =
            || join_all(self.workers.iter().map(async |(worker, _)| worker.spawn(own()).await.unwrap()));
        let (before, began) = (all().await, Instant::now());
        work.await;
        let elapsed = began.elapsed();
        (all().await.iter().zip(before).map(|(after, before)| *after - before).collect(), elapsed)
    }
}

/// A task of a project that no team has.
fn unwanted(number: i64) -> (u32, i64, Option<Values>) {
    let id = PROJECTS + number * 7919 % 100_000;
    put(0, id, id, number)
}

async fn following(count: usize) {
    let node = Node::start(count, 8).await;
    node.connect((0..USERS).map(|user| (user, user as usize % count))).await;
    node.world.0.lock().database.forgetful = true;
    for (name, size, pause) in
        [("idle", 0, Duration::from_millis(500)), ("25,000 commits/s", BATCH, BATCH_INTERVAL)]
    {
        let (batches, mut ticks) = ((5.0 / pause.as_secs_f64()) as i64, interval(pause));
        let commit = async {
            for batch in 0..batches {
                ticks.tick().await;
                match size {
                    0 => node.world.commit([]),
                    _ => node.world.commit_each((batch * size..(batch + 1) * size).map(unwanted)),
                };
            }
        };
        let each = node.measure(commit).await.0.iter().sum::<Duration>() / count as u32;
        println!("{count} workers, {name}: {:.4} core each", each.as_secs_f64() / 5.0);
    }
}

/// Of each batch's commits, one moves a project to another team, a fifth change a task, and the rest concern nobody.
/// So many users in a row share a worker.
async fn scaling(count: usize, team: i64, in_a_row: i64) {
    const CHANGES: i64 = BATCH / 5;
    let (node, batches) = (Node::start(count, team).await, 16_000 / team);
    let per_batch = ((CHANGES + 2) * team) as usize;
    let report = |what: &str, units: usize, (times, elapsed): (Vec<Duration>, Duration)| {
        let rates = [*times.iter().max().unwrap(), elapsed].map(|time| units as f64 / time.as_secs_f64());
        let each = times.iter().sum::<Duration>() / units as u32;
        print!("{count} workers, teams of {team}, {in_a_row} together: ");
        println!(
            "{:.0} {what}/s by the busiest thread, {:.0} by the clock, {each:.1?} each",
            rates[0], rates[1]
        );
    };
    let users = (0..USERS).map(|user| (user, (user / in_a_row) as usize % count));
    report("openings", USERS as usize, node.measure(node.connect(users)).await);
    node.world.0.lock().newest = Some(node.workers[0].0.status().frontier);
    node.world.0.lock().held_back = Some(Vec::new());
    for batch in 0..batches {
        let changes =
            (batch * CHANGES..).map(|it| put(0, it * 7919 % PROJECTS, it * 7919 % PROJECTS, it + 1));
        let others = (batch * BATCH..).map(unwanted).take((BATCH - CHANGES - 1) as usize);
        let moved = put(1, batch, (batch + 1) % (USERS / team), batch);
        node.world.commit_each(changes.take(CHANGES as usize).chain(others).chain([moved]));
    }
    let log = node.world.0.lock().held_back.take().unwrap();
    let events = log.len() * per_batch;
    // It keeps a few batches ahead of the clients, as a log does that the node can just follow.
    let deliver = async {
        for (number, batch) in log.into_iter().enumerate() {
            node.world.0.lock().send(batch);
            while node.events() + 8 * per_batch < number * per_batch {
                sleep(Duration::from_millis(1)).await;
            }
        }
        while node.events() < events {
            sleep(Duration::from_millis(1)).await;
        }
    };
    report("deliveries", events, node.measure(deliver).await);
    assert_eq!(node.events(), events);
}

/// A team of 1,000 on the first worker is given 1,000 tasks and loses them again, five times over. Its members each have a
/// condition of their own, so each decides every row.
async fn storm() {
    const MEMBERS: i64 = 1000;
    const TASKS: i64 = 1000;
    const TEAM: i64 = USERS;
    let node = Node::start(2, 8).await;
    node.world.commit((0..MEMBERS).map(|user| put(2, USERS + user, TEAM, USERS + user)));
    node.world.commit((0..TASKS).map(|task| put(0, 2 * PROJECTS + task, PROJECTS, 0)));
    let (serve, count) = &node.workers[0];
    for user in USERS..USERS + MEMBERS {
        let (mut feed, count) =
            (live(serve, &format!("{} AND version <> {}", visible_to(user), -user)).await, count.clone());
        serve.spawn(async move {
            loop {
                count.0.fetch_add(feed.next().await.unwrap().events.len(), Relaxed);
            }
        });
    }
    let (told, mut heard) = tokio::sync::mpsc::unbounded_channel();
    for (serve, _) in &node.workers {
        let (mut feed, told, number) = (live(serve, &visible_to(0)).await, told.clone(), serve.worker());
        serve.spawn(async move {
            while let Ok(chunk) = feed.next().await {
                chunk.events.iter().for_each(|_| _ = told.send((number, Instant::now())));
            }
        });
    }
    let mut version = 0;
    for (name, storms) in [("calm", 0), ("storm", 10)] {
        let (mut delays, mut begun) = ([Vec::new(), Vec::new()], 0);
        while storms == 0 && delays[0].len() < 500 || node.events() < storms * (MEMBERS * TASKS) as usize {
            if begun < storms && node.events() == begun * (MEMBERS * TASKS) as usize {
                node.world.commit([put(1, PROJECTS, TEAM + begun as i64 % 2, PROJECTS)]);
                begun += 1;
            }
            version += 1;
            let began = Instant::now();
            node.world.commit([put(0, 0, 0, version)]);
            for _ in 0..2 {
                let (number, at) = heard.recv().await.unwrap();
                delays[number].push(at - began);
            }
            sleep(Duration::from_millis(2)).await;
        }
        for (place, mut delays) in ["the team's worker", "another worker"].into_iter().zip(delays) {
            delays.sort();
            let [median, p99] = [50, 99].map(|share| delays[delays.len() * share / 100]);
            println!("{name}, a bystander on {place}: median {median:.2?}, p99 {p99:.2?}");
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with('-')));
    let counts = Vec::from_iter(arguments.iter().filter_map(|it| it.parse().ok()));
    let is_wanted = |part: &str| arguments.len() == counts.len() || arguments.iter().any(|it| it == part);
    for &count in if counts.is_empty() { &[1, 2, 4, 8][..] } else { &counts } {
        if is_wanted("following") {
            following(count).await;
        }
        for (team, in_a_row) in [(8, 8), (64, 1), (8, 1)].into_iter().filter(|_| is_wanted("scaling")) {
            scaling(count, team, in_a_row).await;
        }
    }
    if is_wanted("storm") {
        storm().await;
    }
}
