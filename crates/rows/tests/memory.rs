//! Compares what the cache has charged with what the allocator gets back when the cache is dropped.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "rows/world.rs"]
mod world;

use std::alloc::System;
use std::time::Duration;

use cap::Cap;
use rand::prelude::*;
use sv_model::{SortType, Want};
use sv_ports::{Read, Store};
use world::*;

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// Reads and changes projects of so many rows for two minutes. Returns the bytes that are charged and those that are in use.
async fn churn(projects: u64, rows: u64, memory_bytes: usize, body_bytes: usize) -> [usize; 2] {
    let (mut world, random) =
        (World::new(memory_bytes, Duration::from_secs(100)), &mut StdRng::seed_from_u64(0));
    let task = |id, project, version| Task { body_bytes, ..Task::typical(id, project, version) };
    world.put((0..projects * rows).map(|id| task(id, id / rows, 0)));
    let orders = [(RANK, SortType::Integer), (TITLE, collation(true))].map(|column| order(&[column], true));
    for second in 1..120 {
        for _ in 0..40 {
            let (id, project) = (random.random_range(0..projects * rows), random.random_range(0..projects));
            let at = world.commit([(id, random.random_ratio(4, 5).then(|| task(id, project, second)))]);
            world.deliver(usize::MAX);
            let want = orders
                .get(random.random_range(0..3))
                .map_or(Want::Rows { at }, |it| first_rows(at, it.clone(), 5));
            let read = world.read(groups(0, [random.random_range(0..projects)]), want);
            world
                .narrowed
                .read(Read { filter: filter(&[(STATUS, vec![1])]), limit_bytes: 1000, ..read })
                .await
                .unwrap();
            assert!(world.account.used() <= memory_bytes);
        }
        world.pass(1).await;
    }
    let (charged, before) = (world.account.used(), HEAP.allocated());
    drop((world.cache, world.narrowed));
    assert_eq!(world.account.used(), 0);
    [charged, before - HEAP.allocated()]
}

#[tokio::test(start_paused = true)]
async fn the_account_is_within_a_tenth_of_the_memory_in_use() {
    for shape @ (projects, rows, memory_bytes, body_bytes) in [
        (200, 100, 1 << 30, 130),
        (200, 100, 4 << 20, 130),
        (2, 10_000, 1 << 30, 130),
        (5000, 1, 1 << 30, 0),
        (50, 20, 1 << 30, 5000),
    ] {
        let [charged, used] = churn(projects, rows, memory_bytes, body_bytes).await;
        assert!(
            charged.abs_diff(used) < used / 10,
            "{shape:?}: {charged} bytes are charged, and {used} in use"
        );
    }
}
