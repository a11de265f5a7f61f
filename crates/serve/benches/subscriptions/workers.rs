//! How many pairs of a row and a subscription one process delivers in a second, by the number of its workers.
//!
//! Each commit reaches 16,000 users through two subqueries, and the next is made once all their tails have it. One
//! client in a hundred checks its events. There are no sockets.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use sv_serve::Config;

use crate::{TASKS, config, kestrel, live, put, visible};

const USERS: i64 = 16_000;
const TIME: Duration = Duration::from_secs(2);

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

async fn measure_with(config: Config) {
    let (world, workers) = (kestrel(USERS, 10), config.tuning.workers);
    let serve = world.serve(config).await;
    let (mut feeds, mut version) = (Vec::new(), 0);
    for user in 0..USERS {
        feeds.push(live(&serve, visible(user)).await);
    }
    for rows in [1, 10] {
        let (began, cpu_before, mut pairs) = (Instant::now(), cpu_time(), 0.0);
        while began.elapsed() < TIME {
            version += 1;
            let position = world.commit((0..rows).map(|id| put(TASKS, id, id, version)));
            for feed in feeds.iter_mut().step_by(100) {
                let chunk = feed.next().await.unwrap();
                assert_eq!((chunk.events.len() as i64, chunk.through), (rows, Some(position)));
            }
            pairs += (rows * USERS) as f64;
        }
        let (rate, each) = (pairs / began.elapsed().as_secs_f64(), (cpu_time() - cpu_before).div_f64(pairs));
        println!("{workers} workers, {rows} rows a commit: {:.2} million pairs/s, {each:?} of CPU each", rate / 1e6);
    }
}

/// Any numbers among the arguments are the counts of workers.
pub fn measure() {
    let counts = Vec::from_iter(std::env::args().filter_map(|argument| argument.parse().ok()));
    for workers in if counts.is_empty() { vec![1, 2, 4, 8] } else { counts } {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(measure_with(config().with_workers(workers)));
    }
}
