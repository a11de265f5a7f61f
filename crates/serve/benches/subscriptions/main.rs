//! What a subscription costs to keep and to drop, and what a write costs those it does not concern. The serve
//! role is real, and the log and the store are the tests' stand-ins. The last line is JSON.

mod filters;
mod scaling;
#[path = "../../tests/serve/world.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod world;

use std::sync::Arc;
use std::time::{Duration, Instant};

use cap::Cap;
use mimalloc::MiMalloc;
use sv_query::Shape;
use sv_serve::{Config, Feed, Serve};
use world::{Values, World, shape};

/// The engine's own. Freeing a batch in a large glibc heap costs more than routing it.
#[global_allocator]
static HEAP: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

const USERS: i64 = 200_000;
const TASKS: u32 = 0;
const PROJECTS: u32 = 1;
const TEAM_PROJECTS: u32 = 2;
const MEMBERS: u32 = 3;

fn heap() -> f64 {
    HEAP.allocated() as f64
}

fn put(table: u32, id: i64, a: i64, b: i64) -> (u32, i64, Option<Values>) {
    (table, id, Some(vec![Some(a), Some(b)]))
}

/// Everyone is in three teams. Team 0 has all of organisation 1's projects.
fn kestrel(users: i64, projects: i64) -> Arc<World> {
    let world = World::new(&[
        ("tasks", &["id", "project_id", "assignee_id", "label_id"]),
        ("projects", &["id", "org_id", "archived"]),
        ("team_projects", &["id", "team_id", "project_id"]),
        ("team_members", &["id", "team_id", "user_id"]),
    ]);
    world.commit((0..projects).flat_map(|id| [put(PROJECTS, id, 1, 0), put(TEAM_PROJECTS, id, 0, id)]));
    let teams = |user: i64| [0, 1 + user % 100, 101 + user % 1000];
    world.commit(
        (0..users)
            .flat_map(|user| (3 * user..).zip(teams(user)).map(move |(id, t)| put(MEMBERS, id, t, user))),
    );
    world
}

fn identical(user: i64) -> String {
    format!("assignee_id = {user} AND project_id IN (SELECT id FROM projects WHERE org_id = 1)")
}

fn visible(user: i64) -> String {
    let teams = format!("SELECT team_id FROM team_members WHERE user_id = {user}");
    format!("project_id IN (SELECT project_id FROM team_projects WHERE team_id IN ({teams}))")
}

fn per_user(user: i64) -> String {
    format!("assignee_id = {user} AND {}", visible(user))
}

async fn live(serve: &Serve, filter: String) -> Feed {
    follow(serve, &shape("tasks", &filter)).await
}

/// As an event stream does.
async fn follow(serve: &Serve, shape: &Shape) -> Feed {
    let subscription = serve.subscribe(shape).await.unwrap();
    subscription.keep_shape(shape);
    let mut feed = subscription.follow(subscription.head());
    while !feed.next().await.unwrap().current {}
    feed
}

fn config() -> Config {
    Config { linger: Duration::ZERO, silence: Duration::MAX, page_bytes: usize::MAX, ..Config::default() }
}

async fn start(world: &Arc<World>) -> Serve {
    world.serve(config()).await
}

/// Heap bytes for each subscription after the first, with one client's feed.
async fn memory(name: &str, filter: fn(i64) -> String, users: i64) -> f64 {
    let world = kestrel(users, 50_000);
    let serve = start(&world).await;
    let mut feeds = vec![live(&serve, filter(0)).await];
    let (before, mut flat) = (heap(), Vec::new());
    for user in 1..users {
        feeds.push(live(&serve, filter(user)).await);
        if [1_000, 10_000, 100_000, USERS].contains(&(user + 1)) {
            flat.push((user + 1, unconcerned_write(&world, &serve).await.round()));
        }
    }
    let each = (heap() - before) / (users - 1) as f64;
    println!("{name}: {each:.0} bytes a subscription; ns a write that concerns none, by count: {flat:?}");
    each
}

/// Heap bytes for each window with one client's feed, when windows may cache no rows and keep only their fences.
/// With no limit they are plain shapes, for comparison.
async fn window_memory(limit: Option<usize>, count: i64) -> f64 {
    let world = kestrel(count, 50);
    world.commit((0..1500).map(|id| put(TASKS, id, id % 50, id % 7)));
    let serve = world.serve(Config { window_bytes: 0, page_bytes: 1 << 20, ..config() }).await;
    let first = limit.map_or(String::new(), |limit| format!(" ORDER BY assignee_id DESC LIMIT {limit}"));
    let window = |user| visible(user) + &first;
    let mut feeds = vec![live(&serve, window(0)).await];
    // The pages that windows share are forgotten within this time.
    let forget_pages = || tokio::time::sleep(Duration::from_secs(1));
    forget_pages().await;
    let before = heap();
    for user in 1..count {
        feeds.push(live(&serve, window(user)).await);
    }
    forget_pages().await;
    let each = (heap() - before) / (count - 1) as f64;
    println!("{count} shapes{first}: {each:.0} bytes each");
    each
}

async fn unconcerned_write(world: &World, serve: &Serve) -> f64 {
    const WRITES: i64 = 20_000;
    world.0.lock().database.forgetful = true;
    let mut last = Default::default();
    for batch in 0..WRITES / 200 {
        for rest in [Some(()), None] {
            let task = |id: i64| vec![Some(id), Some(USERS + batch * 100 + id), None];
            let write = |id: i64| (TASKS, id, rest.map(|()| task(id)));
            last = world.commit((0..100).map(write));
        }
    }
    let started = Instant::now();
    serve.reach(Default::default(), last).await.unwrap();
    started.elapsed().as_nanos() as f64 / WRITES as f64
}

/// Nanoseconds for each subscription that goes, with its own views, while one stays on the shared view.
async fn unsubscribe(values: i64) -> f64 {
    const LEAVING: i64 = 5_000;
    let world = kestrel(LEAVING + 1, values);
    let serve = start(&world).await;
    let _stays = live(&serve, per_user(LEAVING)).await;
    let mut feeds = Vec::new();
    for user in 0..LEAVING {
        feeds.push(live(&serve, per_user(user)).await);
    }
    let started = Instant::now();
    drop(feeds);
    let mut bytes = 0;
    // Time is paused, so only the work is measured.
    while serve.status().subscriptions > 1
        || std::mem::replace(&mut bytes, serve.status().view_bytes) != bytes
    {
        tokio::time::sleep(Duration::from_secs(20)).await;
    }
    let each = started.elapsed().as_nanos() as f64 / LEAVING as f64;
    println!("dropping a subscription on {values} values: {each:.0} ns");
    each
}

/// The heap each minute, while the views take 25,000 changes a second and a reader never gets its answer.
async fn stalled() {
    let world = kestrel(1, 50_000);
    let serve = start(&world).await;
    drop(live(&serve, identical(0)).await);
    let subscription = serve.subscribe(&shape("tasks", &identical(0))).await.unwrap();
    world.0.lock().database.forgetful = true;
    world.0.lock().delay = Some(Box::new(|| Duration::from_secs(86_400)));
    let reader =
        tokio::spawn(async move { subscription.first_sync(subscription.head(), None).await.is_ok() });
    let (before, mut sizes) = (heap(), Vec::new());
    for tick in 0..3000i64 {
        world.commit((0..2500).map(|n| put(PROJECTS, tick % 20 * 2500 + n, 2 - tick / 20 % 2, 0)));
        tokio::time::sleep(Duration::from_millis(100)).await;
        if tick % 300 == 299 {
            sizes.push(((heap() - before) / 1e6).round());
        }
    }
    assert!(!reader.is_finished());
    println!("MB above the start, every 30 s, with a stalled reader: {sizes:?}");
}

/// Each has a runtime of its own, so that its tasks and their memory are gone before the next.
fn alone<T>(measurement: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap()
        .block_on(measurement)
}

fn main() {
    if std::env::args().any(|argument| argument == "stalled") {
        return alone(stalled());
    }
    if std::env::args().any(|argument| argument == "scaling") {
        return alone(scaling::measure());
    }
    if std::env::args().any(|argument| argument == "windows") {
        // What a subscription takes depends on how full the hash tables happen to be.
        let sizes =
            |count| [None, Some(1), Some(50), Some(1000)].map(|limit| alone(window_memory(limit, count)));
        let bytes = [2000, 10_000].map(sizes).concat();
        return assert!(bytes.iter().all(|bytes| *bytes <= 2048.0), "a window takes over 2 KiB");
    }
    if std::env::args().any(|argument| argument == "filters") {
        return filters::measure();
    }
    // `quick` has the subscriptions of one serve node, which is all that Kestrel's gates need.
    let users = if std::env::args().any(|argument| argument == "quick") { 10_000 } else { USERS };
    let identical = alone(memory("identical inner queries", identical, users));
    let bytes = identical.max(alone(memory("one for each user", per_user, users)));
    // Each takes milliseconds, so one interruption could double it: alternate, and keep the least of three.
    let rounds = [(); 3].map(|()| [50, 50_000].map(|values| alone(unsubscribe(values))));
    let [small, large] = [0, 1].map(|size| rounds.iter().map(|round| round[size]).fold(f64::MAX, f64::min));
    println!(
        r#"{{"subscription_bytes":{bytes:.0},"unsubscribe_ns_50":{small:.0},"unsubscribe_ns_50000":{large:.0}}}"#
    );
}
