use std::time::Duration;

use sv_ingest::{Ingester, Status};
use sv_ports::{Ingest, IngestError};
use tokio::time::{Instant, sleep};

use crate::database::*;
use crate::world::*;

#[tokio::test(start_paused = true)]
async fn a_standby_refuses_requests_and_takes_over_from_a_dead_leader() {
    let (world, leader, reader) = World::running(config()).await;
    let standby = world.ingester();
    sleep(seconds(30)).await;
    assert_eq!((standby.status(), standby.head().await), (Status::Standby, Err(IngestError::NotLeader)));
    drop(leader);
    let started = Instant::now();
    reader.transaction(world.database.commit([write("", "1 a")])).await;
    assert!(started.elapsed() < millis(200));
    assert_eq!((reader.epochs(), world.database.calls("evict")), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn one_of_several_standbys_evicts_a_paused_leader_who_wakes_as_a_standby() {
    let (world, leader, reader) = World::running(config()).await;
    let standbys = [world.ingester(), world.ingester(), world.ingester()];
    sleep(seconds(1)).await;
    world.pause(1);
    let started = Instant::now();
    reader.transaction(world.database.commit([write("", "1 a")])).await;
    let waited = started.elapsed() - EVICTION_TIME;
    assert!((seconds(2)..millis(3300)).contains(&waited), "{waited:?}");
    sleep(seconds(20)).await;
    world.resume(1);
    sleep(seconds(60)).await;
    reader.transaction(world.database.commit([write("", "2 a")])).await;
    assert_eq!(leader.status(), Status::Standby);
    assert_eq!(standbys.iter().filter(|standby| standby.is_leader()).count(), 1);
    assert_eq!((reader.epochs(), world.database.calls("evict")), (1, 1));
}

/// The leader's machine may take a NATS server with it, so the standbys cannot count on hearing each other at first.
#[tokio::test(start_paused = true)]
async fn standbys_that_cannot_hear_each_other_yet_do_not_evict_each_other() {
    let mut handovers = Vec::new();
    for round in 0..40 {
        let (world, _leader, reader) = World::running(config()).await;
        world.database.set(|state| state.evicts_at_once = true);
        let _first = world.ingester();
        sleep(seconds(1)).await;
        world.pause(1);
        world.memory.medium().loss = 1.0;
        // The second standby's wait ends this much later, as if it had been stalled.
        sleep(millis(13 * round)).await;
        let _second = world.ingester();
        sleep(millis(3500)).await;
        world.memory.medium().loss = 0.0;
        sleep(seconds(20)).await;
        reader.transaction(world.database.commit([write("", "1 a")])).await;
        handovers.push(world.database.calls("hold") - 1);
    }
    assert_eq!(handovers, [1; 40]);
}

/// The least and the most time for which a paused leader holds up a commit, over several draws of the standby's patience.
async fn delays_of_a_paused_leader(refusal_delay: Duration, start_delay: Duration) -> (Duration, Duration) {
    let mut delays = Vec::new();
    for round in 0..20 {
        let (world, _leader, reader) = World::running(config()).await;
        world.database.set(|state| (state.refusal_delay, state.start_delay) = (refusal_delay, start_delay));
        let _standby = world.ingester();
        sleep(millis(1000 + 260 * round)).await;
        world.pause(1);
        let started = Instant::now();
        reader.transaction(world.database.commit([write("", "1 a")])).await;
        delays.push(started.elapsed() - EVICTION_TIME);
    }
    delays.sort();
    (delays[0], delays[delays.len() - 1])
}

#[tokio::test(start_paused = true)]
async fn a_busy_database_does_not_stretch_the_wait_for_a_paused_leader() {
    for refusal_delay in [0, 30, 90].map(millis) {
        let (least, most) = delays_of_a_paused_leader(refusal_delay, Duration::ZERO).await;
        // The last keepalive may come a quarter of a second before the pause, and each end of the wait is late by a poll.
        assert!(least >= millis(2250) && most < millis(3400), "{refusal_delay:?}: {least:?} to {most:?}");
    }
}

/// A poll that takes this long may have been a pause of the standby itself.
#[tokio::test(start_paused = true)]
async fn a_few_polls_that_outlast_the_standbys_patience_evict_nobody() {
    let (world, leader, _reader) = World::running(config()).await;
    world.database.set(|state| state.refusal_delay = seconds(4));
    let _standby = world.ingester();
    sleep(seconds(10)).await;
    world.pause(1);
    sleep(seconds(10)).await;
    world.resume(1);
    sleep(seconds(10)).await;
    assert!(leader.is_leader());
    assert_eq!(world.database.calls("evict"), 0);
}

/// In the one run at 25,000 commits a second, the slowest change came 2 s after the new leader's first, and a walsender
/// takes 0.35 s to start. This puts that time into the stream's start, so it shows only that the wait leaves that much.
#[tokio::test(start_paused = true)]
async fn the_wait_for_a_paused_leader_leaves_time_for_a_large_backlog() {
    let (_, most) = delays_of_a_paused_leader(Duration::ZERO, millis(2350)).await;
    assert!(most <= seconds(5), "a paused leader cost over 5 s: {most:?}");
}

/// A process that is alone hears no keepalives, and its own walsender outlives each broken connection.
#[tokio::test(start_paused = true)]
async fn a_leader_evicts_what_is_left_of_its_own_stream_as_soon_the_fifth_time_as_the_first() {
    let (world, _leader, reader) = World::running(config()).await;
    for _ in 0..5 {
        world.database.set(|state| state.holder = Some((1, 0)));
        let started = Instant::now();
        reader.transaction(world.database.commit([])).await;
        assert!(started.elapsed() < seconds(5), "{:?}", started.elapsed());
    }
}

/// Each leader is paused before the one that it evicted is back to hear it as a standby.
#[tokio::test(start_paused = true)]
async fn ingesters_that_are_paused_in_turn_take_over_as_soon_the_tenth_time_as_the_first() {
    let (world, _first, reader) = World::running(config()).await;
    let _second = world.ingester();
    for (paused, resumed) in [(1, 3), (3, 1)].into_iter().cycle().take(10) {
        // The keepalives of the last second are waiting for it.
        world.memory.medium().cut_off.clear();
        sleep(seconds(1)).await;
        world.pause(paused);
        world.resume(resumed);
        let started = Instant::now();
        reader.transaction(world.database.commit([])).await;
        assert!(started.elapsed() < seconds(5), "{:?}", started.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_stream_is_slow_to_start_is_left_alone() {
    let (world, leader, reader) = World::running(config()).await;
    let _standbys = [world.ingester(), world.ingester()];
    world.database.set(|state| state.start_delay = seconds(40));
    drop(leader);
    reader.transaction(world.database.commit([write("", "1 a")])).await;
    assert_eq!(world.database.calls("evict"), 0);
}

#[tokio::test(start_paused = true)]
async fn neither_an_outage_of_the_log_nor_a_standby_in_trouble_evicts_anyone() {
    let (world, leader, reader) = World::running(config()).await;
    let _standby = world.ingester();
    for cut_off in [vec![1, 2, 3], vec![3]] {
        sleep(seconds(5)).await;
        world.memory.medium().cut_off = cut_off;
        sleep(seconds(60)).await;
        world.memory.medium().cut_off.clear();
    }
    world.database.set(|state| _ = state.paused.insert(3));
    sleep(seconds(60)).await;
    world.resume(3);
    sleep(seconds(10)).await;
    reader.transaction(world.database.commit([write("", "1 a")])).await;
    assert!(leader.is_leader());
    assert_eq!(world.database.calls("evict"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_the_log_is_evicted_and_stays_out() {
    let (world, leader, reader) = World::running(config()).await;
    let standby = world.ingester();
    world.memory.medium().cut_off.push(1);
    reader.transaction(world.database.commit([write("", "1 a")])).await;
    sleep(seconds(60)).await;
    assert!(standby.is_leader());
    assert!(
        matches!(leader.status(), Status::Failing(reason) if reason.to_string().contains("the log is unavailable"))
    );
    assert_eq!((reader.epochs(), world.database.calls("evict")), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_paused_while_beginning_an_epoch_cannot_begin_it_later() {
    for paused_after in 0..8 {
        let (world, first, reader) = World::running(config()).await;
        drop(first);
        world.database.set(|state| (state.identity, state.stream_delay) = ("other".into(), millis(1)));
        let _sleeper = world.ingester();
        sleep(millis(paused_after)).await;
        world.database.set(|state| _ = state.paused.insert(3));
        world.database.set(|state| (state.identity, state.holder) = ("a third".into(), None));
        let successor = world.ingester();
        until_leading(&successor).await;
        let status = successor.status();
        world.resume(3);
        sleep(seconds(30)).await;
        assert_eq!(successor.status(), status);
        assert_eq!(Status::Leading(reader.seen().place.unwrap().0), status);
    }
}

#[tokio::test(start_paused = true)]
async fn another_installation_on_the_same_slot_waits_its_turn() {
    let (world, leader, _reader) = World::running(config()).await;
    let log = sv_fixtures::MemoryLog::new(0).connect(Default::default());
    let stranger = Ingester::start(config(), world.database.connection(9), log);
    sleep(seconds(120)).await;
    assert!(leader.is_leader());
    assert_eq!(stranger.status(), Status::Standby);
}

#[tokio::test(start_paused = true)]
async fn another_database_does_not_take_a_log_that_is_in_use() {
    let (world, leader, reader) = World::running(config()).await;
    let other = crate::database::Database::default();
    other.set(|state| state.identity = "other".into());
    let log = world.memory.connect(sv_log::Config { seed: 9, ..Default::default() });
    let stranger = Ingester::start(config(), other.connection(9), log);
    sleep(seconds(30)).await;
    assert!(leader.is_leader());
    assert_eq!(reader.epochs(), 1);
    assert!(stranger.misplaced().await.contains("--name"));
    drop(leader);
    until_leading(&stranger).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_standby_that_takes_a_freed_slot_is_in_a_handover_and_not_for_long() {
    let (world, leader, reader) = World::running(config()).await;
    assert!(!leader.is_handing_over());
    let standby = world.ingester();
    sleep(seconds(1)).await;
    drop(leader);
    reader.transaction(world.database.commit([])).await;
    assert!(standby.is_leader() && standby.is_handing_over());
    sleep(seconds(3)).await;
    assert!(!standby.is_handing_over());
}

#[tokio::test(start_paused = true)]
async fn a_planned_reconnect_is_no_failure_and_the_heads_that_it_cuts_short_are_read_again() {
    let (world, leader, _reader) = World::running(config()).await;
    let reconnect = async {
        world.database.set(|state| state.reconnected = state.holder.take());
        while world.database.calls("hold") < 2 || !leader.is_leader() {
            assert!(leader.is_leader() || leader.status() == Status::Starting && leader.is_handing_over());
            sleep(millis(1)).await;
        }
    };
    let (head, confirmed, ()) = tokio::join!(biased; leader.head(), leader.confirmed_head(), reconnect);
    assert_eq!((head.err(), confirmed.err()), (None, None));
}
