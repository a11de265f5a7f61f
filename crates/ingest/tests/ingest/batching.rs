use tokio::time::{Instant, sleep};

use crate::database::*;
use crate::world::*;

#[tokio::test(start_paused = true)]
async fn what_the_source_hands_over_is_broadcast_at_once() {
    let (world, _leader, reader) = World::running(config()).await;
    sleep(millis(1234)).await;
    let (started, before) = (Instant::now(), reader.seen().batches.len());
    reader.reach(world.database.commit([write("", "0 a")])).await;
    assert_eq!(started.elapsed(), millis(0));

    let mut commits = Vec::new();
    for key in 1..=1000 {
        sleep(millis(1)).await;
        commits.push((world.database.commit([write("", &format!("{key} a"))]), Instant::now()));
    }
    reader.reach(commits[999].0).await;
    let batches = &reader.seen().batches[before..];
    for (position, committed) in commits {
        let (arrived, _) = batches.iter().find(|(_, batch)| batch.to.frontier() >= position).unwrap();
        assert_eq!(*arrived, committed);
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_is_never_silent_while_the_source_is_alive() {
    let (world, _leader, reader) = World::running(tiny()).await;
    sleep(seconds(30)).await;
    world.database.set(|state| state.stream_delay = millis(100));
    reader.reach(world.database.commit((0..5000).map(|key| write("", &format!("{key} a"))))).await;
    let longest = reader.seen().batches.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap();
    assert!(longest <= millis(500), "{longest:?}");

    world.database.set(|state| _ = state.paused.insert(1));
    sleep(seconds(1)).await;
    let before = reader.seen().batches.len();
    sleep(seconds(5)).await;
    assert_eq!(reader.seen().batches.len(), before, "it sent heartbeats for a source that it cannot hear");
}

#[tokio::test(start_paused = true)]
async fn a_small_transaction_is_never_split() {
    let (world, _leader, reader) = World::running(tiny()).await;
    let commit = |index| world.database.commit((0..7).map(|key| write("", &format!("{index}.{key} a"))));
    reader.reach((0..100).map(commit).max().unwrap()).await;
    assert!(reader.seen().batches.len() > 30);
    assert!(reader.seen().batches.iter().all(|(_, batch)| batch.to.is_whole()));
}

#[tokio::test(start_paused = true)]
async fn the_slot_moves_on_while_idle_but_never_past_what_is_durable() {
    let (world, _leader, reader) = World::running(config()).await;
    world.database.set(|state| state.head.0 += 1_000_000);
    sleep(seconds(21)).await;
    assert!(world.database.state().slot.0 > 1_000_000);

    world.memory.medium().electing = true;
    let unsaved = world.database.commit([write("", "1 a")]);
    reader.reach(world.database.commit([write("", "2 a")])).await;
    sleep(seconds(60)).await;
    assert!(world.database.state().slot < unsaved);
    world.memory.medium().electing = false;
    sleep(seconds(1)).await;
    assert!(world.database.state().slot > unsaved);
}

#[tokio::test(start_paused = true)]
async fn a_full_backlog_stops_the_stream_until_the_log_is_back() {
    let (world, _leader, reader) = World::running(sv_ingest::Config { backlog_bytes: 5000, ..tiny() }).await;
    world.memory.medium().electing = true;
    let last = (0..1000).map(|key| world.database.commit([write("", &format!("{key} a"))])).max().unwrap();
    sleep(seconds(10)).await;
    assert!((10..300).contains(&reader.seen().transactions.len()));
    world.memory.medium().electing = false;
    reader.reach(last).await;
    assert_eq!(reader.seen().transactions.iter().flat_map(|it| &it.changes).count(), 1000);
}
