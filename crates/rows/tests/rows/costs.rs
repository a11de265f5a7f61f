//! What a read costs, counted in the steps between which it lets other tasks run.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::poll;
use sv_limits::Scheduler;
use sv_model::{Priority, SortType};
use sv_ports::{Read, Store};
use tokio::time::sleep;

use crate::world::*;

const ROWS: u64 = 40_000;

async fn with_a_large_group() -> World {
    let mut world = World::roomy();
    world.put((0..ROWS).map(|id| Task::typical(id, 0, 0)));
    let read = world.read(groups(0, [0]), sv_model::Want::Rows { at: world.mark.frontier() });
    world.narrowed.read(read).await.unwrap();
    world.pass(1).await;
    world.store_reads();
    world
}

fn newest(world: &World) -> Read {
    world.read(
        groups(0, [0]),
        first_rows(world.mark.frontier(), order(&[(RANK, SortType::Integer)], true), 50),
    )
}

/// How many times the read had to be polled. It must not need the store.
async fn steps(world: &World, read: Read) -> usize {
    let (mut answer, mut steps) = (world.cache.read(read), 1);
    while poll!(&mut answer).is_pending() {
        steps += 1;
    }
    assert_eq!(world.store_reads(), 0);
    steps
}

#[tokio::test(start_paused = true)]
async fn a_large_group_is_sorted_in_steps_and_is_then_read_in_one_however_much_it_has_changed() {
    let mut world = with_a_large_group().await;
    assert!(steps(&world, newest(&world)).await > 50);
    for version in 1..5000 {
        world.put([Task::typical(version * 7 % ROWS, 0, version)]);
    }
    assert_eq!(steps(&world, newest(&world)).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_filter_on_the_primary_key_needs_no_sort_or_scan() {
    let world = with_a_large_group().await;
    let read = Read { filter: filter(&[(ID, vec![7, 30_000, ROWS])]), ..newest(&world) };
    assert_eq!(steps(&world, read.clone()).await, 1);
    assert_eq!(world.cache.read(read).await.unwrap().items.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_long_read_waits_for_its_users_turns_and_holds_up_no_move() {
    let (world, scheduler) = (with_a_large_group().await, Scheduler::new(10_000, 10_000));
    let cache = world.cache.for_narrowed_queries(scheduler.fuel(7, Priority::FirstSync));
    let mut answer = cache.read(newest(&world));
    for _ in 0..1000 {
        assert!(poll!(&mut answer).is_pending());
    }
    world.cache.read(Read { priority: Priority::Move, ..newest(&world) }).await.unwrap();
    assert_eq!(world.store_reads(), 1);
    while poll!(&mut answer).is_pending() {
        scheduler.next_round(1);
    }
    assert_eq!(steps(&world, newest(&world)).await, 1);
}

#[tokio::test(start_paused = true)]
async fn windows_on_a_large_group_wait_for_one_slow_fill_and_one_slow_sort() {
    for priority in [Priority::Move, Priority::FirstSync] {
        let (mut world, scheduler) = (World::roomy(), Scheduler::new(0, 10_000));
        world.put((0..ROWS).map(|id| Task::typical(id, 0, 0)));
        world.database.slowness.store(1000, Relaxed);
        let read = async |user| {
            let cache = world.cache.for_narrowed_queries(scheduler.fuel(user, priority));
            cache.read(Read { priority, ..newest(&world) }).await.unwrap().items.len()
        };
        let give_turns = async {
            loop {
                sleep(Duration::from_millis(100)).await;
                scheduler.next_round(1);
            }
        };
        tokio::select! {
            rows = join_all((0..40).map(read)) => assert_eq!(rows, [50; 40]),
            _ = give_turns => {}
        }
        // The group has seven pages.
        assert_eq!(world.store_reads(), 7);
    }
}
