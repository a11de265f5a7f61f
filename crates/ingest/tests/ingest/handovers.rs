//! Taking over while JetStream holds an election, and from a leader that is slow.

use std::sync::Arc;

use sv_ingest::{Config, Ingester};
use sv_ports::{LogWriter, Majority};
use tokio::time::{Instant, sleep};

use crate::database::*;
use crate::world::*;

#[derive(Debug)]
struct Hears(bool);

impl Majority for Hears {
    fn is_heard(&self, _: Instant) -> bool {
        self.0
    }
}

/// A leader, and a standby as process 3, under 50 commits a second.
async fn under_load(hears_most: bool) -> (World, [Arc<Ingester>; 2], Reader) {
    let (world, leader, reader) =
        World::running(Config { majority: Some(Arc::new(Hears(hears_most))), ..config() }).await;
    let (standby, database) = (world.ingester(), world.database.clone());
    tokio::spawn(async move {
        for key in 0..u32::MAX {
            database.commit([write("", &format!("{key} a"))]);
            sleep(millis(20)).await;
        }
    });
    sleep(seconds(3)).await;
    (world, [leader, standby], reader)
}

async fn delay_of_a_commit(world: &World, reader: &Reader) -> std::time::Duration {
    let started = Instant::now();
    reader.transaction(world.database.commit([])).await;
    started.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_during_an_election_and_saves_everything_after_it() {
    for round in 0..12 {
        let (world, [leader, standby], reader) = under_load(true).await;
        sleep(millis(47 * round)).await;
        world.memory.medium().electing = true;
        let is_silent = round % 2 == 1;
        let _leader = is_silent.then_some(leader).inspect(|_| world.pause(1));
        let limit = if is_silent { millis(3400) + EVICTION_TIME } else { millis(300) };
        assert!(delay_of_a_commit(&world, &reader).await < limit);
        sleep(seconds(6)).await;
        assert!(delay_of_a_commit(&world, &reader).await < millis(100));

        world.memory.medium().electing = false;
        let (head, opened) = (world.database.state().head, world.database.calls("open"));
        sleep(seconds(1)).await;
        assert!(world.chain().tail().await.unwrap().saved.unwrap().checkpoint.position >= head);
        assert!(standby.is_leader() && world.database.calls("open") == opened);
        assert_eq!(reader.epochs(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_whose_stream_ends_during_the_election_starts_another() {
    let (world, [leader, _standby], reader) = under_load(true).await;
    world.memory.medium().electing = true;
    drop(leader);
    sleep(seconds(1)).await;
    world.database.set(|state| state.holder = None);
    assert!(delay_of_a_commit(&world, &reader).await < millis(500));
    assert_eq!(reader.epochs(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_hears_few_nodes_evicts_nobody_without_the_saved_log() {
    let (world, _ingesters, _reader) = under_load(false).await;
    world.memory.medium().cut_off.push(3);
    sleep(seconds(30)).await;
    assert_eq!(world.database.calls("evict"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_took_over_from_memory_has_only_the_rest_of_the_lease() {
    let (world, [leader, _standby], reader) = under_load(true).await;
    world.memory.medium().electing = true;
    let began = Instant::now();
    sleep(seconds(8)).await;
    drop(leader);
    sleep(seconds(30)).await;
    let lasted = reader.seen().batches.last().unwrap().0 - began;
    assert!((seconds(19)..=seconds(20)).contains(&lasted), "{lasted:?}");
}

#[tokio::test(start_paused = true)]
async fn a_standby_on_another_server_waits_for_the_saved_log() {
    let (world, [leader, standby], _reader) = under_load(true).await;
    world.memory.medium().electing = true;
    world.database.set(|state| state.server.timeline += 1);
    drop(leader);
    sleep(seconds(5)).await;
    assert!(!standby.is_leader());
    world.memory.medium().electing = false;
    until_leading(&standby).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_took_over_from_memory_does_not_append_to_another_history() {
    let (world, [leader, standby], _reader) = under_load(true).await;
    world.memory.medium().cut_off = vec![2, 3];
    let snapshot = world.database.state().clone();
    sleep(millis(300)).await;
    world.memory.medium().electing = true;
    drop(leader);
    world.database.restore(snapshot);
    until_leading(&standby).await;
    sleep(seconds(2)).await;

    // No reader has seen both histories, so only the saved log can show that there are two.
    world.memory.medium().cut_off = vec![2];
    world.memory.medium().electing = false;
    sleep(seconds(3)).await;
    assert_eq!(world.chain().tail().await.unwrap().saved.unwrap().checkpoint.epoch.number, 2);
}

/// At this delay a stream carries half of the load.
const HALF: u64 = 670;

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_slow_link_is_replaced_once() {
    for delay in [HALF * 2 / 3, HALF, 4 * HALF] {
        let (world, [_leader, standby], reader) = under_load(true).await;
        world.database.set(|state| _ = state.slow_links.insert(1, millis(delay)));
        sleep(seconds(20)).await;
        assert!(delay_of_a_commit(&world, &reader).await < millis(100), "{delay}");
        sleep(seconds(60)).await;
        assert!(standby.is_leader());
        assert_eq!((reader.epochs(), world.database.calls("evict")), (1, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn handovers_for_other_causes_do_not_prolong_a_slow_leaders_time() {
    let (world, ingesters, reader) = under_load(true).await;
    for (process, successor) in [(1, 1), (3, 0)].repeat(4) {
        world.memory.medium().cut_off = vec![process];
        until_leading(&ingesters[successor]).await;
        world.memory.medium().cut_off.clear();
        sleep(seconds(31)).await;
    }
    world.database.set(|state| _ = state.slow_links.insert(1, millis(HALF)));
    sleep(seconds(20)).await;
    let delay = delay_of_a_commit(&world, &reader).await;
    assert!(delay < millis(100), "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_former_leader_spares_a_slow_successor_for_half_a_minute() {
    let (world, ingesters, _reader) = under_load(true).await;
    world.memory.medium().cut_off = vec![1];
    until_leading(&ingesters[1]).await;
    world.memory.medium().cut_off.clear();
    world.database.set(|state| _ = state.slow_links.insert(3, millis(HALF)));
    let began = tokio::time::Instant::now();
    sleep(seconds(28)).await;
    until_leading(&ingesters[0]).await;
    assert!((29..36).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_leader_stays_if_postgres_is_slow_or_it_stands_still_or_it_is_catching_up() {
    let (world, _ingesters, reader) = under_load(true).await;
    for (of_postgres, of_link) in [(HALF, 0), (0, 30_000), (0, HALF / 3)] {
        world.database.set(|state| {
            (state.stream_delay, state.slow_links) = (millis(of_postgres), [(1, millis(of_link))].into())
        });
        sleep(seconds(30)).await;
    }
    assert!(delay_of_a_commit(&world, &reader).await > seconds(10));
    assert_eq!(world.database.calls("evict"), 0);
}

#[tokio::test(start_paused = true)]
async fn ingesters_that_are_all_slow_change_places_ever_more_rarely_however_many_they_are() {
    for more in [0, 1, 8] {
        let (world, _ingesters, _reader) = under_load(true).await;
        let _others = Vec::from_iter((0..more).map(|_| world.ingester()));
        world.database.set(|state| state.slow_links = (1..20).map(|it| (it, millis(HALF))).collect());
        sleep(seconds(150)).await;
        let handovers = world.database.calls("hold") - 1;
        assert!((2..=3).contains(&handovers), "{handovers} among {}", more + 2);
    }
}

/// Beside five small commits a second, `job` runs at this interval, and the leader's link takes `delay` over each 50
/// events. Returns the longest delay of the first 30 s, and the number of evictions.
async fn beside_a_job(every: u64, delay: u64, job: fn(&Database, u64)) -> (std::time::Duration, usize) {
    let (world, _leader, reader) = World::running(config()).await;
    let _standby = world.ingester();
    sleep(seconds(3)).await;
    world.database.set(|state| _ = state.slow_links.insert(1, millis(delay)));
    let step = async |step: u64| {
        sleep(millis(200 * step)).await;
        if step.is_multiple_of(5 * every) {
            job(&world.database, 1000 * step);
        }
        delay_of_a_commit(&world, &reader).await
    };
    let delays = futures::future::join_all((0..150).map(step)).await;
    (delays.into_iter().max().unwrap(), world.database.calls("evict"))
}

fn insert(database: &Database, keys: std::ops::Range<u64>) {
    database.commit(keys.map(|key| write("", &format!("{key} a"))));
}

#[tokio::test(start_paused = true)]
async fn a_slow_leader_is_replaced_although_each_commit_takes_seconds_to_cross_its_link() {
    let (delay, evictions) = beside_a_job(2, HALF, |database, key| insert(database, key..key + 280)).await;
    assert!(delay < seconds(12) && evictions == 1, "{delay:?}, {evictions}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_leader_is_replaced_although_writes_come_in_bursts() {
    let burst =
        |database: &Database, first| (first..first + 470).for_each(|key| insert(database, key..key + 1));
    let (delay, evictions) = beside_a_job(10, HALF, burst).await;
    assert!(delay < seconds(12) && evictions == 1, "{delay:?}, {evictions}");
}

#[tokio::test(start_paused = true)]
async fn one_large_transaction_costs_no_leader_its_place() {
    let (delay, evictions) = beside_a_job(60, 100, |database, _| insert(database, 0..8000)).await;
    assert!(delay > seconds(15) && evictions == 0, "{delay:?}, {evictions}");
}

#[tokio::test(start_paused = true)]
async fn a_new_standby_leaves_a_leader_to_catch_up() {
    let (world, [_leader, standby], _reader) = under_load(true).await;
    drop(standby);
    world.database.set(|state| _ = state.slow_links.insert(1, millis(4 * HALF)));
    sleep(seconds(40)).await;
    world.database.set(|state| _ = state.slow_links.insert(1, millis(HALF / 3)));
    sleep(seconds(3)).await;
    let _standby = world.ingester();
    sleep(seconds(60)).await;
    assert_eq!(world.database.calls("evict"), 0);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the slow leader stayed")]
async fn known_issue_a_slow_leader_is_replaced_in_time_however_long_a_commit_takes_to_cross_its_link() {
    let (delay, _) = beside_a_job(5, HALF, |database, key| insert(database, key..key + 700)).await;
    assert!(delay < seconds(12), "the slow leader stayed, and a change took {delay:?}");
}
