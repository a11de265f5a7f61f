//! A source that applies another database's transactions, which keep their times.

use std::sync::Arc;

use sv_ingest::{Config, Ingester};
use sv_model::{Arrangement, Clock, CommitTime, Position};
use sv_ports::{CatalogEvent, Ingest, SourceEvent};
use tokio::time::{Instant, sleep};

use crate::database::*;
use crate::world::*;

#[tokio::test(start_paused = true)]
async fn a_restore_is_noticed_although_the_last_transactions_are_applied_again_alike() {
    for is_difference_local in [true, false] {
        let (world, _leader, reader) = World::running(config()).await;
        let backup = world.database.state().clone();
        let future = |row: &str, time| {
            match is_difference_local {
                true => world.database.commit([write("", row)]),
                false => world.database.apply(millis(time), [write("", row)]),
            };
            ["2 a", "3 a"].map(|row| world.database.apply(seconds(5), [write("", row)]))[1]
        };
        let last = future("1 undone", 1);
        reader.reach(last).await;
        world.database.restore(backup);
        assert_eq!(future("1 kept", 2), last);
        reader.until(|seen| seen.starts.len() == 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replicated_transactions_witness_depends_on_the_commits_before_it() {
    let witness_after_a_commit_at = async |time| {
        let (world, _leader, reader) = World::running(config()).await;
        world.database.set(|state| state.clock = millis(time));
        world.database.commit([write("", "1 a")]);
        let applied = reader.transaction(world.database.apply(seconds(5), [write("", "2 a")])).await;
        (applied.position, CommitTime::of(&applied).witness())
    };
    let (one, other) = (witness_after_a_commit_at(1).await, witness_after_a_commit_at(2).await);
    assert!(one.0 == other.0 && one.1 != other.1);
}

#[tokio::test(start_paused = true)]
async fn leaders_agree_on_replicated_transactions_and_take_no_time_from_them() {
    for publishers_time in [0, 20_000].map(seconds) {
        let (world, mut leader, reader) = World::running(tiny()).await;
        let mut standby = world.ingester();
        let (began, start) = (Instant::now(), seconds(10_000));
        world.database.set(|state| (state.clock, state.clock_runs_from) = (start, Some(began)));
        leader.join(Clock::name()).await.unwrap();
        let arranged = leader.arrange(vec![Arrangement { table: Clock::TABLE, ..by(&[Clock::ID]) }]).await;
        reader.reach(arranged.unwrap()).await;
        let incarnation = reader.seen().catalog.lineage.current();
        for round in 0..100 {
            let rows = (0..round % 7 * 10).map(|key| write("", &format!("{round}-{key} a")));
            reader.reach(world.database.apply(publishers_time + began.elapsed(), rows)).await;
            if round % 9 == 8 {
                drop(leader);
                until_leading(&standby).await;
                leader = std::mem::replace(&mut standby, world.ingester());
            }
            sleep(millis(170)).await;
        }
        let seen = reader.seen();
        assert_eq!((seen.starts.len(), seen.catalog.lineage.current()), (1, incarnation));
        let changes = seen.transactions.iter().flat_map(|it| &it.changes);
        let ticks = Vec::from_iter(changes.filter(|change| change.table == Clock::TABLE));
        assert!(ticks.len() >= 16);
        for (tick, second) in ticks.iter().zip(start.as_secs() as i64..) {
            let [old, new] = [second, second + 1].map(|it| Clock(Some(it * Clock::STEP_MICROS)).row());
            assert_eq!((&tick.old, &tick.new), (&old, &new));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_slot_keeps_up_with_a_source_that_commits_nothing_of_its_own() {
    let (world, _leader, _reader) = World::running(config()).await;
    let mut applied: Vec<Position> = Vec::new();
    for _ in 0..100 {
        applied.push(world.database.apply(seconds(5), []));
        sleep(millis(100)).await;
    }
    assert!(world.database.state().slot > applied[70]);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_an_earlier_release_ended_with_a_publishers_time_goes_on() {
    let (world, mut leader, reader) = World::running(config()).await;
    let slot = world.database.state().slot;
    // That release saw no marks, and in a cluster its slot was some way behind.
    let last = world.database.commit([write("", "1 a")]);
    reader.reach(last).await;
    sleep(seconds(1)).await;
    for round in 0..2 {
        drop(leader);
        if round == 0 {
            world.database.set(|state| {
                let begin = state.log.iter().position(|(position, _)| *position == last).unwrap();
                state.log.insert(begin, (last, SourceEvent::Replicated));
                state.slot = slot;
            });
        }
        leader = world.ingester();
        until_leading(&leader).await;
        reader.reach(world.database.apply(seconds(5), [])).await;
        assert_eq!(reader.epochs(), 1);
    }
}

/// Lets the source's time run from 10,000 s, and has a query use it.
async fn use_clock(world: &World, leader: &impl Ingest) -> Position {
    world
        .database
        .set(|state| (state.clock, state.clock_runs_from) = (seconds(10_000), Some(Instant::now())));
    leader.join(Clock::name()).await.unwrap();
    leader.arrange(vec![Arrangement { table: Clock::TABLE, ..by(&[Clock::ID]) }]).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_table_counts_as_replicated_from_the_first_replicated_write_with_or_without_a_leader() {
    for (is_leader_lost, crashes) in [(false, false), (true, false), (true, true)] {
        let (world, leader, reader) = World::running(config()).await;
        reader.reach(use_clock(&world, &*leader).await).await;
        reader.reach(world.database.commit([write("", "1 local")])).await;
        assert!(reader.seen().catalog.replicated.is_empty());
        let leader = (!is_leader_lost).then_some(leader);
        world.database.set(|state| state.refuses_commits = true);
        sleep(millis(1800)).await;
        let late = world.database.apply(millis(10_001_800), [write("", "2 late")]);
        world.database.set(|state| state.refuses_commits = false);
        if crashes {
            world.database.set(|state| (state.broadcast_limit, state.recorder) = (state.head, None));
        }
        let _leader = leader.unwrap_or_else(|| world.ingester());
        assert_marked(&reader, late).await;
        assert_eq!(reader.epochs(), 1);
    }
}

/// Fails unless the catalog under which the reader got the transaction has its table as replicated.
async fn assert_marked(reader: &Reader, position: Position) {
    let table = reader.transaction(position).await.changes[0].table;
    let seen = reader.seen();
    let earlier = seen.transactions.iter().filter(|it| it.position <= position);
    let catalog = earlier.filter_map(|it| it.catalog.as_ref()).next_back().unwrap();
    assert!(catalog.replicated.contains(&table), "the row goes by a stale clock");
}

#[tokio::test(start_paused = true)]
async fn the_clock_starts_again_when_a_table_is_no_longer_replicated() {
    let (world, leader, reader) = World::running(config()).await;
    reader.reach(use_clock(&world, &*leader).await).await;
    reader.reach(world.database.apply(seconds(5), [write("", "1 a")])).await;
    let end = world.database.commit([SourceEvent::CatalogEvent(CatalogEvent::ReplicatedChanged([].into()))]);
    let catalog = reader.transaction(end).await.catalog.unwrap();
    assert!(catalog.replicated.is_empty() && catalog.tables[&Clock::TABLE].schema_version == end);
}

#[tokio::test(start_paused = true)]
async fn the_clock_goes_on_under_a_leader_that_is_only_behind() {
    let (world, leader, reader) = World::running(config()).await;
    reader.reach(use_clock(&world, &*leader).await).await;
    for delay in [3000, 300, 0] {
        world.database.set(|state| state.stream_delay = millis(delay));
        for _ in 0..100 {
            world.database.apply(seconds(20_000), []);
            sleep(millis(100)).await;
        }
    }
    reader.reach(world.database.commit([])).await;
    assert!(reader.seen().catalog.tables.contains_key(&Clock::TABLE));
}

#[tokio::test(start_paused = true)]
async fn the_slot_moves_while_a_backlog_of_replicated_transactions_is_read() {
    let (world, leader, reader) = World::running(config()).await;
    drop(leader);
    let applied = Vec::from_iter((0..2000).map(|_| world.database.apply(seconds(5), [])));
    world.database.set(|state| state.stream_delay = millis(100));
    let _leader = world.ingester();
    for position in &applied[..1500] {
        reader.reach(*position).await;
    }
    assert!(world.database.state().slot > applied[0], "the slot has not moved");
}

#[tokio::test(start_paused = true)]
async fn leaders_that_take_turns_within_a_backlog_give_it_the_times_that_one_would() {
    let times_with = async |turn: usize| {
        let (world, leader, reader) = World::running(config()).await;
        reader.reach(use_clock(&world, &*leader).await).await;
        drop(leader);
        let applied = Vec::from_iter((0..6000).map(|_| world.database.apply(seconds(5), [])));
        world.database.set(|state| state.stream_delay = millis(100));
        for part in applied.chunks(turn) {
            let _leader = world.ingester();
            for position in part {
                reader.reach(*position).await;
            }
            assert!(world.database.state().slot > part[0], "the slot has not moved");
        }
        let seen = reader.seen();
        assert_eq!(seen.starts.len(), 1);
        let backlog = seen.transactions.iter().filter(|it| applied.binary_search(&it.position).is_ok());
        Vec::from_iter(backlog.map(|it| it.committed_at))
    };
    assert!(times_with(1500).await == times_with(6000).await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_noticed_although_the_slot_has_moved_into_a_backlog_that_is_applied_again_alike() {
    let (world, leader, reader) = World::running(config()).await;
    drop(leader);
    let backup = world.database.state().clone();
    let future = |time| {
        let first = world.database.apply(millis(time), []);
        (first, (0..2000).map(|_| world.database.apply(seconds(5), [])).collect::<Vec<_>>())
    };
    let (first, applied) = future(1);
    world.database.set(|state| state.stream_delay = millis(100));
    let leader = world.ingester();
    for position in &applied[..1500] {
        reader.reach(*position).await;
    }
    assert!(world.database.state().slot > first);
    drop(leader);
    world.database.restore(backup);
    assert_eq!(future(2).1, applied);
    let _leader = world.ingester();
    reader.until(|seen| seen.starts.len() == 2).await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_needs_no_incarnation_for_each_replicated_transaction() {
    let (world, leader, reader) = World::running(config()).await;
    reader.reach(use_clock(&world, &*leader).await).await;
    drop(leader);
    sleep(seconds(5)).await;
    let last = (0..20).map(|_| world.database.apply(seconds(10_005), [])).max().unwrap();
    let _leader = world.ingester();
    reader.reach(last).await;
    let catalogs = Vec::from_iter(reader.seen().transactions.iter().filter_map(|it| it.catalog.clone()));
    assert!(catalogs.windows(2).filter(|pair| pair[0].lineage != pair[1].lineage).count() <= 2);
}

/// Fails if the reader's catalog has a clock that no longer ticks.
async fn assert_no_frozen_clock(reader: &Reader) {
    sleep(seconds(3)).await;
    let before = reader.seen().transactions.len();
    sleep(seconds(3)).await;
    let seen = reader.seen();
    let mut changes = seen.transactions[before..].iter().flat_map(|it| &it.changes);
    let ticks = changes.any(|change| change.table == Clock::TABLE);
    assert_eq!((seen.starts.len(), ticks), (1, seen.catalog.tables.contains_key(&Clock::TABLE)));
}

#[tokio::test(start_paused = true)]
async fn the_clock_goes_on_after_a_failover_within_a_replicated_transaction() {
    let (world, leader, reader) = World::running(Config { backlog_bytes: 2000, ..tiny() }).await;
    reader.reach(use_clock(&world, &*leader).await).await;
    let (_standby, catalog) = (world.ingester(), reader.seen().catalog.clone());
    sleep(millis(1500)).await;
    world.memory.medium().electing = true;
    let import = world.database.apply(seconds(10_001), (0..2000).map(|key| write("", &format!("{key} a"))));
    sleep(seconds(3)).await;
    assert!(!reader.seen().place.unwrap().1.is_whole());
    drop(leader);
    world.memory.medium().electing = false;
    reader.reach(import).await;
    assert_no_frozen_clock(&reader).await;
    assert_eq!(reader.seen().catalog.tables[&Clock::TABLE], catalog.tables[&Clock::TABLE]);
}

/// The reader has heard more from the last leader than its successor has. Returns a row that came late in the outage too.
async fn fail_over_behind_the_reader(crashes: bool) -> (World, Arc<Ingester>, Reader, Position) {
    let (world, leader, reader) = World::running(config()).await;
    reader.reach(use_clock(&world, &*leader).await).await;
    let standby = world.ingester();
    sleep(millis(1500)).await;
    world.pause(3);
    world.memory.medium().electing = true;
    reader.reach(world.database.apply(seconds(10_001), [write("", "1 a")])).await;
    drop(leader);
    sleep(seconds(5)).await;
    let late = world.database.apply(seconds(10_006), [write("", "2 late")]);
    if crashes {
        world.database.set(|state| (state.broadcast_limit, state.recorder) = (state.head, None));
    }
    world.memory.medium().electing = false;
    world.resume(3);
    reader.reach(world.database.commit([])).await;
    (world, standby, reader, late)
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_heard_more_than_the_next_leader_knows_that_the_table_is_replicated() {
    for crashes in [false, true] {
        let (_world, _leader, reader, late) = fail_over_behind_the_reader(crashes).await;
        assert_marked(&reader, late).await;
        assert_no_frozen_clock(&reader).await;
    }
}
