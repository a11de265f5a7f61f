use std::time::Duration;

use sv_ingest::Config;
use sv_model::Position;
use sv_ports::{CatalogEvent, SourceEvent};
use tokio::time::{Instant, sleep};

use crate::database::*;
use crate::world::*;

fn filler(world: &World, count: usize) {
    (0..count).for_each(|key| _ = world.database.commit([write("", &format!("other{key} a"))]));
}

/// The reader must be told to start again soon, and must see nothing of the new history before that.
async fn assert_new_epoch(world: &World, reader: &Reader) {
    let (started, first) = (Instant::now(), reader.seen().starts[0].epoch);
    let before = reader.seen().batches.len();
    reader.until(|seen| seen.starts.len() == 2).await;
    assert!(started.elapsed() < seconds(3), "{:?}", started.elapsed());
    let seen = reader.seen();
    let mut late = seen.batches[before..].iter().filter(|(_, batch)| batch.epoch == first);
    assert!(late.all(|(_, batch)| batch.transactions.is_empty()));
    assert!(seen.starts[1].epoch.number > first.number && seen.starts[1].catalog.tables.is_empty());
    drop(seen);
    reader.transaction(world.database.commit([])).await;
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_moment_keeps_the_epoch_and_loses_nothing() {
    for crash_after in 0..40 {
        let world = World::new(config());
        world.database.set(|state| state.stream_delay = millis(1));
        let (first, reader) = (world.ingester(), world.reader());
        sleep(millis(crash_after)).await;
        drop(first);
        let second = world.ingester();
        until_leading(&second).await;
        reader.reach(Position(0)).await;
        drop(second);
        let position = world.database.commit([]);
        let _third = world.ingester();
        reader.transaction(position).await;
        assert_eq!((reader.epochs(), reader.seen().starts[0].epoch.number), (1, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_that_cuts_differently_continues_inside_a_transaction() {
    for saved in [false, true] {
        let (world, first, reader) = World::running(Config { backlog_bytes: 2000, ..tiny() }).await;
        sleep(millis(100)).await;
        world.memory.medium().electing = true;
        let keys = 1000..1500;
        let position = world.database.commit(keys.clone().rev().map(|key| write("", &format!("{key} a"))));
        reader.until(|seen| !seen.place.unwrap().1.is_whole()).await;
        if saved {
            world.memory.medium().electing = false;
            reader.until(|seen| seen.place.unwrap().1.changes > 200).await;
        }
        drop(first);
        sleep(millis(100)).await;
        assert!(!reader.seen().place.unwrap().1.is_whole());
        world.memory.medium().electing = false;
        let _second = world.ingester_with(Config { batch_bytes: 1777, ..config() });
        let expected: Vec<_> = keys.map(|key| change("", &format!("{key} a"))).collect();
        assert_eq!(reader.transaction(position).await.changes[..], expected);
        assert_eq!(reader.epochs(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_source_starts_an_epoch_however_far_it_has_run_since() {
    for commits_since in 0..8 {
        let (world, _leader, reader) = World::running(config()).await;
        let backup = world.database.state().clone();
        world.database.commit([write("", "1 lost")]);
        reader.reach(world.database.commit([write("", "2 lost")])).await;
        world.database.restore(backup);
        filler(&world, commits_since);
        assert_new_epoch(&world, &reader).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_noticed_even_if_it_undid_only_what_was_broadcast_and_not_saved() {
    let (world, leader, reader) = World::running(tiny()).await;
    let _standby = world.ingester();
    sleep(seconds(1)).await;
    world.memory.medium().electing = true;
    let backup = world.database.state().clone();
    let lost = (0..100).map(|key| world.database.commit([write("", &format!("{key} lost"))])).max();
    reader.reach(lost.unwrap()).await;
    drop(leader);
    // This reader is where the saved log ends, so it would take whatever came next.
    world.memory.medium().electing = false;
    world.database.restore(backup);
    filler(&world, 200);
    let behind = world.reader();
    behind.reach(Position(0)).await;
    tokio::join!(assert_new_epoch(&world, &behind), assert_new_epoch(&world, &reader));
}

#[tokio::test(start_paused = true)]
async fn a_commit_where_readers_were_promised_none_starts_an_epoch() {
    let (world, _leader, reader) = World::running(config()).await;
    let backup = world.database.state().clone();
    world.database.set(|state| state.head.0 += 1000);
    reader.reach(Position(1000)).await;
    world.database.restore(backup);
    filler(&world, 1);
    world.database.set(|state| state.head.0 += 2000);
    assert_new_epoch(&world, &reader).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_everything_keeps_the_epoch_though_its_slot_is_behind() {
    let (world, _leader, reader) = World::running(config()).await;
    reader.reach(world.database.commit([write("", "1 a")])).await;
    let replica = State { slot: Position(0), ..world.database.state().clone() };
    world.database.restore(replica);
    reader.transaction(world.database.commit([write("", "2 a")])).await;
    assert_eq!(reader.seen().transactions.iter().flat_map(|it| &it.changes).count(), 2);
    assert_eq!(reader.epochs(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_recreated_slot_or_another_database_starts_an_epoch() {
    for fault in [(|it| it.slot = it.head) as fn(&mut State), |it| it.identity = "other".into()] {
        let (world, _leader, reader) = World::running(config()).await;
        world.database.set(|state| state.holder = None);
        world.database.set(fault);
        assert_new_epoch(&world, &reader).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_log_starts_an_epoch_even_while_idle() {
    let (world, _leader, reader) = World::running(config()).await;
    sleep(seconds(1)).await;
    world.memory.medium().records.clear();
    assert_new_epoch(&world, &reader).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_end_is_refilled_from_the_slot_if_the_slot_still_has_it() {
    for slot_has_it in [true, false] {
        let (world, leader, reader) = World::running(config()).await;
        sleep(seconds(1)).await;
        let (records, slot) = (world.memory.medium().records.clone(), world.database.state().slot);
        let first = world.database.commit([write("", "1 a")]);
        reader.reach(world.database.commit([write("", "2 a")])).await;
        sleep(seconds(1)).await;
        drop(leader);
        world.memory.medium().records = records;
        if slot_has_it {
            world.database.set(|state| state.slot = slot);
        }
        let behind = world.reader();
        behind.reach(Position(0)).await;
        let _leader = world.ingester();
        if slot_has_it {
            assert_eq!(behind.transaction(first).await.changes[..], [change("", "1 a")]);
            assert_eq!((behind.epochs(), reader.epochs()), (1, 1));
        } else {
            assert_new_epoch(&world, &reader).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_ends_the_epoch_if_it_alone_heard_what_a_restore_undid() {
    for commits_since in 0..5 {
        let (world, leader, reader) = World::running(config()).await;
        sleep(seconds(1)).await;
        world.memory.medium().electing = true;
        let backup = world.database.state().clone();
        world.database.commit([write("", "1 lost")]);
        reader.reach(world.database.commit([write("", "2 lost")])).await;
        drop(leader);
        sleep(millis(10)).await;
        world.memory.medium().electing = false;
        world.database.restore(backup);
        filler(&world, commits_since);
        world.database.set(|state| state.head.0 += 100);
        let _newcomer = world.ingester();
        assert_new_epoch(&world, &reader).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_starts_inside_a_transaction_gets_all_of_it_and_the_catalog_before_it() {
    let (world, leader, reader) = World::running(Config { backlog_bytes: 2000, ..tiny() }).await;
    let arrange = SourceEvent::CatalogEvent(CatalogEvent::Arranged(vec![by(&[1])]));
    let position =
        world.database.commit((0..2000).map(|key| write("", &format!("{key} a"))).chain([arrange]));
    reader.until(|seen| (500..2000).contains(&seen.place.unwrap().1.changes)).await;
    drop(leader);
    let late = world.reader();
    late.reach(Position(0)).await;
    assert_eq!(late.seen().starts[0].position, position.before());
    assert!(late.seen().starts[0].catalog.arrangements.is_empty());
    let _leader = world.ingester();
    assert_eq!(late.transaction(position).await, reader.transaction(position).await);
    assert_eq!(late.seen().catalog.arrangements.len(), 1);
}

/// If the saved log passed a restart with no transaction to note it, the next leader would never find it.
#[tokio::test(start_paused = true)]
async fn the_log_waits_at_a_restart_until_a_transaction_names_the_new_incarnation() {
    let (world, first, reader) = World::running(config()).await;
    world.database.set(|state| state.refuses_commits = true);
    let last = world.database.restart();
    sleep(seconds(3)).await;
    assert_eq!(reader.seen().place.unwrap().1.frontier(), last);
    drop(first);
    let (_second, old) = (world.ingester(), reader.seen().catalog.lineage.current());
    let lineage = reader.transaction(world.database.commit([])).await.catalog.unwrap().lineage.clone();
    assert!(lineage.includes(old, last) && !lineage.includes(old, Position(last.0 + 1)));
    assert_eq!(reader.epochs(), 1);
}

/// It would otherwise wait for the log to come back up to it, which after a long way back takes as long again.
#[tokio::test(start_paused = true)]
async fn a_reader_that_is_far_ahead_of_a_restored_log_ends_the_epoch_at_once() {
    let (world, first, reader) = World::running(config()).await;
    sleep(seconds(1)).await;
    let (database, records) = (world.database.state().clone(), world.memory.medium().records.clone());
    filler(&world, 100);
    reader.reach(world.database.commit([])).await;
    drop(first);
    world.database.restore(database);
    world.database.restart();
    world.memory.medium().records = records;
    let _second = world.ingester();
    assert_new_epoch(&world, &reader).await;
}

/// A new incarnation sends every client for a new handle, which an ordinary failover must not.
#[tokio::test(start_paused = true)]
async fn an_incarnation_ends_unless_the_new_leader_heard_the_last() {
    let (world, first, reader) = World::running(config()).await;
    let (second, incarnation) = (world.ingester(), reader.seen().catalog.lineage.current());
    sleep(seconds(1)).await;
    drop(first);
    let broadcast = world.database.commit([]);
    reader.reach(broadcast).await;
    assert_eq!(reader.seen().catalog.lineage.current(), incarnation);
    drop(second);
    sleep(seconds(1)).await;
    let (unheard, _third) = (world.database.commit([]), world.ingester());
    let lineage = reader.transaction(unheard).await.catalog.unwrap().lineage.clone();
    assert!(lineage.includes(incarnation, broadcast) && !lineage.includes(incarnation, unheard));
    assert_eq!(reader.epochs(), 1);
}

/// The source will not say where it crashed, so the incarnation ends where the saved log does.
#[tokio::test(start_paused = true)]
async fn a_reader_past_the_end_of_its_incarnation_keeps_the_epoch_if_nothing_was_undone() {
    for (transactions, rows) in [(0, 0), (1, 1), (30, 1), (1, 2000)] {
        let (world, leader, reader) = World::running(Config { backlog_bytes: 20_000, ..tiny() }).await;
        sleep(seconds(1)).await;
        let (old, saved) = (reader.seen().catalog.lineage.current(), reader.seen().place.unwrap().1);
        world.memory.medium().electing = true;
        for transaction in 0..transactions {
            world.database.commit((0..rows).map(|row| write("", &format!("{transaction}.{row} a"))));
        }
        world.database.set(|state| state.head.0 += 100);
        sleep(seconds(1)).await;
        let ahead = reader.seen().place.unwrap().1;
        assert!(ahead > saved && ahead.is_whole() == (rows < 2000));
        drop(leader);
        sleep(millis(10)).await;
        world.memory.medium().electing = false;
        world.database.restart();
        world
            .database
            .set(|state| (state.broadcast_limit, state.head.0) = (saved.position, state.head.0 + 100));
        let _newcomer = world.ingester();
        sleep(seconds(3)).await;
        reader.transaction(world.database.commit([])).await;

        let seen = reader.seen();
        assert_eq!(seen.starts.len(), 1);
        assert_eq!(seen.transactions.iter().flat_map(|it| &it.changes).count(), transactions * rows);
        assert!(seen.catalog.lineage.knows(old) && !seen.catalog.lineage.includes(old, ahead.position));
        // Nothing beyond what the reader proved reached it before the new incarnation did.
        let (_, beyond) = seen.batches.iter().find(|(_, batch)| batch.to.position > ahead.position).unwrap();
        let first = beyond.transactions.iter().find(|it| it.position > ahead.position).unwrap();
        assert_ne!(first.catalog.as_ref().unwrap().lineage.current(), old);
    }
}

/// Postgres is restored with its memory, the saved log goes back too, and the only ingester left was paused throughout.
/// Returns whether a client that saw what was undone may resume.
async fn is_restore_with_memory_missed(clock_moves_by: Duration) -> bool {
    let (world, leader, reader) = World::running(config()).await;
    let _standby = world.ingester();
    sleep(seconds(1)).await;
    world.pause(3);
    let (database, records) = (world.database.state().clone(), world.memory.medium().records.clone());
    let kept = reader.seen().place.unwrap().1.frontier();
    let lost = world.database.commit([write("", "1 lost")]);
    reader.reach(lost).await;
    let (epoch, incarnation) = (reader.seen().starts[0].epoch, reader.seen().catalog.lineage.current());

    drop(leader);
    world.pause(2);
    world.database.restore(State { clock: clock_moves_by, ..database });
    world.memory.medium().records = records;
    filler(&world, 3);
    world.resume(3);
    let restored = world.reader();
    restored.reach(world.database.commit([])).await;
    let seen = restored.seen();
    assert!(seen.place.unwrap().0 == epoch && seen.catalog.lineage.includes(incarnation, kept));
    seen.catalog.lineage.includes(incarnation, lost)
}

#[tokio::test(start_paused = true)]
async fn a_restore_with_memory_is_noticed_by_the_time_that_it_undid() {
    assert!(!is_restore_with_memory_missed(seconds(61)).await);
}

/// No server has a trace of it, which is why a resume must bring a witness.
#[tokio::test(start_paused = true)]
async fn a_restore_with_memory_that_only_a_client_remembers_is_left_to_its_witness() {
    assert!(is_restore_with_memory_missed(Duration::ZERO).await);
}

/// Writes to tables that are not synced move the position on, and carry no time. Here the leader was restored too.
#[tokio::test(start_paused = true)]
async fn a_restore_with_memory_is_noticed_for_positions_that_are_reused_before_the_next_commit() {
    let (world, _leader, reader) = World::running(config()).await;
    let (first, lost) =
        (reader.seen().catalog.lineage.current(), Position(world.database.state().head.0 + 10));
    world.database.set(|state| (state.clock, state.head.0) = (seconds(3600), state.head.0 + 100));
    reader.reach(lost).await;
    reader.reach(world.database.commit([])).await;
    let lineage = reader.seen().catalog.lineage.clone();
    assert!(!lineage.includes(first, lost), "a client that saw the lost commit may resume");
}

/// That is all that a leader sees if it was restored with its memory too.
#[tokio::test(start_paused = true)]
async fn a_gap_in_the_commits_times_ends_the_incarnation_under_a_leader_and_for_the_next() {
    let (world, leader, reader) = World::running(config()).await;
    let (_standby, first) = (world.ingester(), reader.seen().catalog.lineage.current());
    // Neither a clock that goes back nor its return is a gap.
    for clock in [50, 100, 0, 100] {
        world.database.set(|state| state.clock = seconds(clock));
        reader.reach(world.database.commit([])).await;
    }
    sleep(seconds(1)).await;
    assert_eq!(reader.seen().catalog.lineage.current(), first);
    let kept = reader.seen().place.unwrap().1.frontier();

    world.memory.medium().electing = true;
    world.database.set(|state| state.clock = seconds(3600));
    let next = world.database.commit([write("", "1 a")]);
    let lineage = reader.transaction(next).await.catalog.unwrap().lineage.clone();
    assert!(lineage.includes(first, kept) && !lineage.includes(first, next));

    drop(leader);
    sleep(millis(10)).await;
    world.memory.medium().electing = false;
    let behind = world.reader();
    behind.reach(world.database.commit([])).await;
    assert_eq!((&behind.seen().catalog.lineage, reader.epochs()), (&lineage, 1));
}

/// Only 256 are remembered, so one for each gap would make everybody refetch.
#[tokio::test(start_paused = true)]
async fn the_gaps_of_one_long_outage_end_one_incarnation() {
    let (world, _leader, reader) = World::running(config()).await;
    let (first, kept) = (reader.seen().catalog.lineage.current(), reader.seen().place.unwrap().1.frontier());
    let after_a_gap = || {
        world.database.set(|state| state.clock += seconds(120));
        world.database.commit([])
    };
    reader.reach((0..300).map(|_| after_a_gap()).max().unwrap()).await;
    assert!(reader.seen().catalog.lineage.includes(first, kept), "every client refetches");
    assert_eq!(world.database.state().starts.len(), 1);

    let (second, later) = (reader.seen().catalog.lineage.current(), after_a_gap());
    reader.reach(later).await;
    assert!(!reader.seen().catalog.lineage.includes(second, later), "a later gap must count");
}

/// What a subscriber applies has its origin's times, so those commits cannot stand in for the leader's own.
#[tokio::test(start_paused = true)]
async fn a_busy_subscriber_that_is_behind_its_origin_has_no_gaps() {
    let (world, _leader, reader) = World::running(config()).await;
    let first = reader.seen().catalog.lineage.current();
    for second in 1..=120 {
        world.database.set(|state| state.clock = Duration::ZERO);
        world.database.commit([]);
        world.database.set(|state| state.clock = seconds(second));
        sleep(seconds(1)).await;
    }
    reader.reach(world.database.commit([])).await;
    assert_eq!(reader.seen().catalog.lineage.current(), first);
}

/// A leader and a reader of a source whose clock runs.
async fn with_running_clock() -> (World, std::sync::Arc<sv_ingest::Ingester>, Reader) {
    let world = World::new(config());
    world.database.set(|state| state.clock_runs_from = Some(Instant::now()));
    let (leader, reader) = (world.ingester(), world.reader());
    reader.reach(Position(0)).await;
    sleep(seconds(1)).await;
    (world, leader, reader)
}

/// The leader was restored too, so its own count of the time lacks what was undone.
#[tokio::test(start_paused = true)]
async fn a_restore_of_a_few_seconds_is_noticed_by_the_jump_of_the_clock() {
    for commits_at_once in [false, true] {
        let (world, _leader, reader) = with_running_clock().await;
        for _ in 0..2 {
            let (old, kept) = (reader.seen().catalog.lineage.current(), world.database.state().head);
            world
                .database
                .set(|state| (state.clock, state.head.0) = (state.clock + seconds(3), kept.0 + 100));
            if commits_at_once {
                world.database.commit([]);
            }
            sleep(seconds(2)).await;
            let (seen, head) = (reader.seen(), world.database.state().head);
            assert_eq!(seen.place.unwrap().1.frontier(), head, "the position waits for the next anchor");
            assert!(seen.catalog.lineage.includes(old, kept));
            assert!(!seen.catalog.lineage.includes(old, Position(kept.0 + 1)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_pause_nor_a_clock_that_drifts_or_comes_back_is_a_jump() {
    let (world, _leader, reader) = with_running_clock().await;
    let first = reader.seen().catalog.lineage.current();
    world.database.set(|state| _ = state.paused.insert(1));
    sleep(seconds(15)).await;
    world.resume(1);
    for clock in (1..=20).chain([0, 20]) {
        world.database.set(|state| state.clock = seconds(clock));
        sleep(seconds(1)).await;
    }
    reader.reach(world.database.commit([])).await;
    assert_eq!(reader.seen().catalog.lineage.current(), first);
}

/// The leader has heard the clock all along, so no time is missing.
#[tokio::test(start_paused = true)]
async fn the_position_moves_on_in_a_source_that_refuses_commits() {
    let (world, _leader, reader) = with_running_clock().await;
    world.database.set(|state| state.refuses_commits = true);
    sleep(seconds(300)).await;
    world.database.set(|state| state.head.0 += 100);
    let head = world.database.state().head;
    reader.reach(head).await;
}
