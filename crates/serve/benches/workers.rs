//! How many pairs of a row and a subscription one process delivers in a second, by the number of its workers.
//!
//! Each commit reaches 16,000 users through two subqueries, and the next is made once all their tails have it. One
//! client in a hundred checks its events. There are no sockets. A row is decided once for all, unless the filter also has
//! a condition of each user's own.

#[path = "../tests/serve/world.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod world;

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use sv_serve::{Config, Feed};
use world::{World, shape};

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

const USERS: i64 = 16_000;
const TIME: Duration = Duration::from_secs(2);

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

async fn measure_with(config: Config, has_own_condition: bool) {
    let world = World::new(&[
        ("tasks", &["id", "project", "version"]),
        ("team_projects", &["id", "team", "project"]),
        ("members", &["id", "team", "person"]),
    ]);
    let (workers, put) = (config.tuning.workers, |table, id, a, b| (table, id, Some(vec![Some(a), Some(b)])));
    world.commit((0..10).map(|id| put(1, id, 0, id)).chain((0..USERS).map(|id| put(2, id, 0, id))));
    let serve = world.serve(config).await;
    let (mut feeds, mut version) = (Vec::new(), 0);
    for user in 0..USERS {
        let teams = format!("SELECT team FROM members WHERE person = {user}");
        let own = if has_own_condition { format!(" AND version <> {}", -1 - user) } else { String::new() };
        let filter = format!("project IN (SELECT project FROM team_projects WHERE team IN ({teams})){own}");
        let subscription = serve.subscribe(&shape("tasks", &filter)).await.unwrap();
        let feed: &mut Feed = feeds.push_mut(subscription.follow(subscription.head()));
        while !feed.next().await.unwrap().current {}
    }
    for rows in [1, 10, 100] {
        let (began, cpu_before, mut pairs) = (Instant::now(), cpu_time(), 0.0);
        while began.elapsed() < TIME {
            version += 1;
            let position = world.commit((0..rows).map(|id| put(0, id, id % 10, version)));
            for feed in feeds.iter_mut().step_by(100) {
                let chunk = feed.next().await.unwrap();
                assert_eq!((chunk.events.len() as i64, chunk.through), (rows, Some(position)));
            }
            pairs += (rows * USERS) as f64;
        }
        let (rate, each) = (pairs / began.elapsed().as_secs_f64(), (cpu_time() - cpu_before).div_f64(pairs));
        println!(
            "{workers} workers, {rows} rows a commit: {:.2} million pairs/s, {each:?} of CPU each",
            rate / 1e6
        );
    }
}

/// Any numbers among the arguments are the counts of workers.
fn main() {
    let counts = Vec::from_iter(std::env::args().filter_map(|argument| argument.parse().ok()));
    let counts = if counts.is_empty() { vec![1, 2, 4, 8] } else { counts };
    for (has_own_condition, title) in [(false, "decided once"), (true, "decided for each")] {
        println!("{title}");
        for &workers in &counts {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
            runtime.block_on(measure_with(
                Config { silence: Duration::MAX, ..Config::default().with_workers(workers) },
                has_own_condition,
            ));
        }
    }
}
