//! A leader that cannot read the saved log does not know whether one on a promoted standby has replaced it.

use futures::StreamExt;
use sv_ingest::Ingester;
use sv_ports::{Ingest, Log, LogEvent, LogWriter, SourceServer};
use tokio::time::{sleep, timeout};

use crate::database::*;
use crate::world::*;

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_confirm_its_place_falls_silent_until_it_can() {
    for (is_cut_off, patience) in [(true, 4), (false, 21)] {
        let world = World::new(config());
        let log = world.chain();
        let leader = Ingester::start(config(), world.database.connection(1), log.clone());
        until_leading(&leader).await;
        let (reader, mut own) = (world.reader(), log.follow(None));
        reader.reach(world.database.commit([])).await;
        while !matches!(own.next().await, Some(LogEvent::Batch(_))) {}

        world.memory.medium().electing = true;
        world.memory.medium().cut_off.extend(is_cut_off.then_some(1));
        if !is_cut_off {
            // An election in JetStream delays nobody.
            sleep(seconds(15)).await;
            timeout(millis(500), reader.reach(world.database.commit([]))).await.unwrap();
        }
        let rest = if is_cut_off { patience } else { patience - 15 };
        _ = timeout(seconds(rest), async { while own.next().await.is_some() {} }).await;
        let withheld = world.database.commit([write("", "1 a")]);
        let heard = timeout(seconds(60), own.next()).await;
        assert!(!matches!(heard, Ok(Some(LogEvent::Batch(_)))), "its own process still hears it");

        world.memory.medium().electing = false;
        world.memory.medium().cut_off.clear();
        reader.transaction(withheld).await;
        assert_eq!(reader.epochs(), 1);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a commit that the promotion lost is broadcast")]
async fn known_issue_a_leader_that_is_cut_off_broadcasts_nothing_once_a_standby_has_the_log() {
    let world = World::new(config());
    let log = world.chain();
    let leader = Ingester::start(config(), world.database.connection(1), log.clone());
    until_leading(&leader).await;
    let (reader, mut own) = (world.reader(), log.follow(None));
    reader.reach(world.database.commit([])).await;
    while !matches!(own.next().await, Some(LogEvent::Batch(_))) {}
    sleep(seconds(1)).await;

    world.memory.medium().cut_off.push(1);
    let (successor, promoted) = (world.chain(), SourceServer { timeline: 2, started_at: 2 });
    successor.change_server(successor.tail().await.unwrap().revision, promoted).await.unwrap();
    let lost = world.database.commit([]);
    let heard = async {
        while !matches!(own.next().await.unwrap(), LogEvent::Batch(it) if it.to.frontier() >= lost) {}
    };
    assert!(timeout(seconds(60), heard).await.is_err(), "a commit that the promotion lost is broadcast");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_been_replaced_does_not_confirm_its_head() {
    let (world, leader, _reader) = World::running(config()).await;
    sleep(seconds(1)).await;
    assert_eq!(leader.confirmed_head().await, Ok(world.database.state().head));
    let (successor, promoted) = (world.chain(), SourceServer { timeline: 2, started_at: 2 });
    successor.change_server(successor.tail().await.unwrap().revision, promoted).await.unwrap();
    assert!(leader.is_leader() && leader.confirmed_head().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_says_that_it_is_catching_up_until_it_has_broadcast_its_backlog() {
    let (world, first, reader) = World::running(config()).await;
    drop(first);
    let backlog = (0..1000).map(|key| world.database.commit([write("", &format!("{key} a"))])).max();
    world.database.set(|state| state.stream_delay = millis(100));
    let second = world.ingester();
    until_leading(&second).await;
    assert!(second.is_catching_up());
    reader.reach(backlog.unwrap()).await;
    sleep(seconds(1)).await;
    assert!(!second.is_catching_up());
}
