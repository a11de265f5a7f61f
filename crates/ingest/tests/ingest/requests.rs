use futures::future::join_all;
use sv_ingest::Config;
use sv_ports::{Ingest, IngestError};
use tokio::time::{Instant, sleep};

use crate::database::*;
use crate::world::*;

#[tokio::test(start_paused = true)]
async fn a_crowd_joins_and_arranges_with_one_call_each() {
    let world = World::new(config());
    let (leader, reader) = (world.ingester(), world.reader());
    reader.reach(Default::default()).await;
    for position in join_all((0..1000).map(|_| leader.join(name("tasks")))).await {
        reader.reach(position.unwrap()).await;
        assert!(reader.seen().catalog.tables.contains_key(&TASKS));
    }
    for position in join_all((0..1000).map(|_| leader.arrange(vec![by(&[1]), by(&[2])]))).await {
        reader.reach(position.unwrap()).await;
        assert_eq!(reader.seen().catalog.arrangements.len(), 2);
    }
    leader.join(name("tasks")).await.unwrap();
    leader.arrange(vec![by(&[2])]).await.unwrap();
    assert_eq!((world.database.calls("join"), world.database.calls("catalog_event")), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn unknown_tables_cannot_load_the_source() {
    let (world, leader, _reader) = World::running(config()).await;
    let started = Instant::now();
    let outcomes = join_all((0..10_000).map(|index| leader.join(name(&format!("no{index}"))))).await;
    assert!(matches!(&outcomes[0], Err(IngestError::Invalid(message)) if message.contains("no0")));
    assert!(outcomes.iter().any(|outcome| matches!(outcome, Err(IngestError::Unavailable(_)))));
    assert!(world.database.calls("join") as f64 <= 1.0 + 200.0 * started.elapsed().as_secs_f64());
}

#[tokio::test(start_paused = true)]
async fn the_head_is_shared_but_never_older_than_the_call() {
    let (world, leader, _reader) = World::running(config()).await;
    let ask = async |index: u64| {
        sleep(millis(index / 10)).await;
        let committed = world.database.commit([]);
        assert!(leader.head().await.unwrap() >= committed);
    };
    join_all((0..1000).map(ask)).await;
    assert!(world.database.calls("head") <= 13, "{}", world.database.calls("head"));
}

#[tokio::test(start_paused = true)]
async fn a_table_has_only_so_many_arrangements() {
    let (_world, leader, reader) = World::running(config()).await;
    let outcomes = join_all((1..=80).map(|width| leader.arrange(vec![by(&vec![1; width])]))).await;
    assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, Err(IngestError::Invalid(_)))).count(), 16);
    reader.reach(outcomes.into_iter().flatten().max().unwrap()).await;
    assert_eq!(reader.seen().catalog.arrangements.len(), 64);
    assert!(matches!(leader.arrange(vec![by(&[9])]).await, Err(IngestError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn an_arrangement_ends_only_after_a_whole_retention_without_use() {
    let (_world, leader, reader) = World::running(Config { retention: seconds(80), ..config() }).await;
    let begun = leader.arrange(vec![by(&[1]), by(&[2])]).await.unwrap();
    let start = |slot| reader.seen().catalog.arrangements.get(&by(&[slot]).id()).map(|(_, start)| *start);
    for elapsed in (10..=300).step_by(10) {
        sleep(seconds(10)).await;
        leader.arrange(vec![by(&[1])]).await.unwrap();
        assert_eq!(start(1), Some(begun));
        assert!(if start(2).is_some() { elapsed < 120 } else { elapsed > 90 }, "after {elapsed} s");
    }
    let again = leader.arrange(vec![by(&[2])]).await.unwrap();
    reader.reach(again).await;
    assert_eq!(start(2), Some(again));
}

#[tokio::test(start_paused = true)]
async fn a_request_fails_when_its_leader_loses_the_slot() {
    let (world, leader, _reader) = World::running(config()).await;
    world.database.set(|state| state.stream_delay = seconds(1));
    sleep(seconds(1)).await;
    let evict = async {
        sleep(millis(5)).await;
        world.database.set(|state| state.holder = Some((9, 0)));
    };
    let (outcome, ()) = tokio::join!(leader.arrange(vec![by(&[1])]), evict);
    assert_eq!(outcome, Err(IngestError::NotLeader));
}
