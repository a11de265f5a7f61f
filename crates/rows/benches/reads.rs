//! The CPU time of hits and of changes, and the memory for each row: `cargo bench -p sv-rows`.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/rows/world.rs"]
mod world;

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};
use sv_model::{OrderedRange, Position, SortType, Want};
use sv_ports::{Read, Store};
use world::*;

#[global_allocator]
static HEAP: MiMalloc = MiMalloc;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn report(name: &str, time: Duration, count: usize) {
    println!("  {name:<44}{:>10.2} µs", time.as_secs_f64() * 1e6 / count as f64);
}

/// The time of one read, in the best of five rounds.
async fn time(world: &World, reads: &[Read]) -> Duration {
    let mut best = Duration::MAX;
    for _ in 0..5 {
        let (mut count, mut took) = (0, Duration::ZERO);
        while took < Duration::from_millis(40) {
            let copies = Vec::from_iter(reads.iter().cycle().take(reads.len().max(20)).cloned());
            count += copies.len() as u32;
            let began = cpu_time();
            for read in copies {
                black_box(world.narrowed.read(read).await.unwrap());
            }
            took += cpu_time() - began;
        }
        best = best.min(took / count);
    }
    assert_eq!(world.store_reads(), 0);
    best
}

/// Each user has their own groups, so with many users the rows are not in the processor's caches.
async fn measure(users: u64, each: u64, rows: u64) {
    println!("{users} users with {each} groups of {rows} rows each");
    let (mut world, all) = (World::roomy(), users * each * rows);
    let task_at = |id: u64, version| Task::typical(id, id % (users * each), version);
    let at = world.put((0..all).map(|id| task_at(id, 0)));
    let reads = |world: &World, want: Want, lists: &[_]| {
        let of = |user| Read {
            filter: filter(lists),
            ..world.read(groups(0, user * each..(user + 1) * each), want.clone())
        };
        Vec::from_iter((0..users).map(|user| of(user * 7919 % users)))
    };
    for read in reads(&world, Want::Rows { at }, &[]) {
        world.narrowed.read(read).await.unwrap();
        while world.store_reads() > 0 {
            tokio::time::sleep(Duration::from_millis(if users > 1 { 0 } else { 500 })).await;
        }
    }
    let [by_rank, by_title, by_keyless] =
        [(RANK, SortType::Integer), (TITLE, collation(true)), (TITLE, collation(false))]
            .map(|it| order(&[it], true));
    let newest = |at: Position| first_rows(at, by_rank.clone(), 50);
    let row_bytes = task_at(all / 2, 0).row().encoded().len();
    for (name, order) in
        [("a number", &by_rank), ("collated text", &by_title), ("collated text without keys", &by_keyless)]
    {
        let (bytes, reads, began) = (
            world.cache.bytes() / all as usize,
            reads(&world, first_rows(at, order.clone(), 1), &[]),
            cpu_time(),
        );
        for read in reads {
            world.narrowed.read(read).await.unwrap();
        }
        report(&format!("a sort by {name}, each row"), cpu_time() - began, all as usize);
        println!(
            "    a row of {row_bytes} bytes took {bytes}, and takes {}",
            world.cache.bytes() / all as usize
        );
    }
    let middle =
        OrderedRange::new(by_rank.clone(), sv_model::Edge::outermost(), 1).after(&task_at(all / 3, 0).row());
    for (name, want, lists) in [
        ("the first 50", newest(at), vec![]),
        ("the first 50 by collated text", first_rows(at, by_title, 50), vec![]),
        ("the first 50 by collated text without keys", first_rows(at, by_keyless, 50), vec![]),
        ("4 after an edge", Want::Ordered { at, range: Arc::new(middle) }, vec![]),
        ("the first 50 of the 2% that a filter passes", newest(at), vec![(STATUS, vec![7])]),
        ("all rows, of which a filter passes none", Want::Rows { at }, vec![(STATUS, vec![77])]),
        ("one row by its primary key", Want::Rows { at }, vec![(ID, vec![all / 2])]),
        ("a page of all rows", Want::Rows { at }, vec![]),
    ] {
        report(name, time(&world, &reads(&world, want, &lists)).await, 1);
    }
    let (mut writing, changes) = (Duration::ZERO, (all / 10).min(5000));
    for version in 1..=changes {
        let id = version * 7919 % all;
        world.commit([(id, Some(task_at(id, version)))]);
        let (batch, began) = (world.cut(usize::MAX), cpu_time());
        world.cache.follow(&batch);
        writing += cpu_time() - began;
    }
    report("the writer, for a batch of one change", writing, changes as usize);
    let (through, began) = (world.mark.frontier(), cpu_time());
    for read in reads(&world, newest(through), &[]) {
        world.narrowed.read(read).await.unwrap();
    }
    report(
        &format!("the next first 50, after {} changes", changes / users),
        cpu_time() - began,
        users as usize,
    );
    report("the first 50 before those changes", time(&world, &reads(&world, newest(at), &[])).await, 1);
    report("those changes", time(&world, &reads(&world, Want::Changes { after: at, through }, &[])).await, 1);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let small = [(1, 10, 100), (1000, 10, 100), (500, 20, 100), (50, 200, 100)];
    for (users, each, rows) in small.into_iter().chain([(1, 4096, 100), (1, 1, 500_000)]) {
        measure(users, each, rows).await;
    }
}
