use futures::StreamExt;
use futures::future::join_all;
use sv_model::{Key, Position, Row, SourceHistory};
use sv_ports::*;
use tokio::time::{Instant, sleep};

use crate::database::*;
use crate::world::*;

fn request(reader: &Reader, keys: &[usize], priority: Priority) -> FillRequest {
    let keys = keys.iter().map(|key| Key::new([Some(key.to_string().as_bytes())])).collect();
    FillRequest {
        history: SourceHistory { epoch: reader.seen().place.unwrap().0, incarnation: Default::default() },
        arrangement: by(&[1]),
        keys,
        priority,
    }
}

async fn drain(mut fill: Fill) -> Result<(Vec<Row>, Position), IngestError> {
    let mut rows = Vec::new();
    loop {
        match fill.next().await.expect("a fill has a last part")? {
            FillPart::Rows(more) => rows.extend(more),
            FillPart::End { watermark, .. } => return Ok((rows, watermark)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fills_that_wait_are_read_together_and_each_gets_its_own_rows() {
    let (world, leader, reader) = World::running(config()).await;
    let rows = |keys: &[usize]| keys.iter().map(|key| row(&format!("id{key} {key}"))).collect::<Vec<_>>();
    world.database.set(|it| (it.rows, it.read_delay) = (rows(&Vec::from_iter(0..600)), millis(50)));
    let fill = async |key: usize| {
        sleep(millis(key as u64 / 5)).await;
        let fill = leader.fill(request(&reader, &[key, key + 1], Priority::FirstSync)).await.unwrap();
        let (read, watermark) = drain(fill).await.unwrap();
        assert_eq!(read, rows(&[key, key + 1]));
        let started = Instant::now();
        reader.reach(watermark).await;
        assert_eq!(started.elapsed(), millis(0), "the fill ended before its watermark was broadcast");
    };
    join_all((0..500).map(fill)).await;
    assert!(world.database.calls("read") <= 9, "{}", world.database.calls("read"));
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_neither_for_other_reads_nor_for_the_next_batch() {
    let (world, leader, reader) = World::running(config()).await;
    world.database.set(|state| state.read_delay = seconds(60));
    let mut others = Vec::new();
    for key in 0..20 {
        others.push(leader.fill(request(&reader, &[key], Priority::FirstSync)).await);
        others.push(
            leader.fill(FillRequest { arrangement: by(&[]), ..request(&reader, &[], Priority::Move) }).await,
        );
        sleep(millis(5)).await;
    }
    assert_eq!(world.database.calls("read"), 3 + 2);
    world.database.set(|state| state.read_delay = millis(0));
    reader.reach(world.database.commit([])).await;
    let started = Instant::now();
    drain(leader.fill(request(&reader, &[1], Priority::Move)).await.unwrap()).await.unwrap();
    assert!(started.elapsed() <= millis(10));
}

#[tokio::test(start_paused = true)]
async fn the_queue_is_bounded_and_a_stalled_reader_is_cut_loose() {
    let (world, leader, reader) = World::running(config()).await;
    world.database.set(|state| state.rows = (0..10).map(|id| row(&format!("{id} 7"))).collect());
    let fill = || leader.fill(request(&reader, &[7], Priority::FirstSync));
    let (stalled, healthy) = (fill().await.unwrap(), fill().await.unwrap());
    assert_eq!(drain(healthy).await.unwrap().0.len(), 10);
    assert!(drain(stalled).await.is_err());

    world.database.set(|state| state.read_delay = seconds(60));
    let (large, mut queued) = (request(&reader, &Vec::from_iter(0..10_000), Priority::FirstSync), Vec::new());
    while let Ok(fill) = leader.fill(large.clone()).await {
        queued.push(fill);
        assert!(queued.len() < 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fill_fails_if_its_table_its_leader_or_its_epoch_is_not_what_it_was() {
    let truncate = |world: &World| {
        _ = world.database.commit([SourceEvent::CatalogEvent(CatalogEvent::Truncated(TASKS))])
    };
    let disconnect = |world: &World| world.database.set(|state| state.holder = None);
    for fault in [truncate, disconnect] {
        let (world, leader, reader) = World::running(config()).await;
        let mut undone = request(&reader, &[1], Priority::Move);
        undone.history.incarnation = sv_model::Incarnation(7);
        assert!(matches!(leader.fill(undone).await, Err(IngestError::Unavailable(_))));
        let elsewhen = FillRequest { history: Default::default(), ..request(&reader, &[1], Priority::Move) };
        assert!(leader.fill(elsewhen).await.is_err());
        world.database.set(|state| state.read_delay = millis(50));
        let fill = leader.fill(request(&reader, &[1], Priority::Move)).await.unwrap();
        sleep(millis(10)).await;
        fault(&world);
        assert!(drain(fill).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_is_read_at_most_twice_however_long_a_new_column_takes_to_come_through_the_stream() {
    let (world, leader, reader) = World::running(config()).await;
    world.database.set(|state| state.stream_delay = seconds(2));
    reader.reach(world.database.commit([])).await;
    let wider = sv_model::Table { columns: (0..4).map(column).collect(), ..tasks() };
    world
        .database
        .commit([SourceEvent::CatalogEvent(CatalogEvent::Altered(wider, Rewritten::Columns(Vec::new())))]);
    while drain(leader.fill(request(&reader, &[1], Priority::Move)).await.unwrap()).await.is_err() {
        sleep(millis(20)).await;
    }
    assert_eq!(world.database.calls("read"), 2);
}

#[tokio::test(start_paused = true)]
async fn a_fill_hears_that_a_shared_read_is_advancing_though_none_of_the_rows_are_its_own() {
    let (world, leader, reader) = World::running(config()).await;
    world.database.set(|it| it.rows = vec![row("id1 1")]);
    let _other = leader.fill(request(&reader, &[1], Priority::FirstSync)).await.unwrap();
    let mut fill = leader.fill(request(&reader, &[2], Priority::FirstSync)).await.unwrap();
    assert!(matches!(fill.next().await, Some(Ok(FillPart::Rows(rows))) if rows.is_empty()));
    assert_eq!(world.database.calls("read"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_small_first_sync_overtakes_long_reads_and_shares_none_with_a_large_one() {
    let (world, leader, reader) = World::running(config()).await;
    let statistics = sv_model::ColumnStatistics { indexed: true, distinct: None, hints: Default::default() };
    let indexed = CatalogEvent::Revised(vec![(TASKS, 1, statistics)]);
    reader.reach(world.database.commit([SourceEvent::CatalogEvent(indexed)])).await;
    let large = (0..20).map(|id| row(&format!("{id} 7 {}", "x".repeat(100_000))));
    world.database.set(|it| (it.rows, it.read_delay) = (large.chain([row("id 1")]).collect(), seconds(60)));
    let fill = async |key| leader.fill(request(&reader, &[key], Priority::FirstSync)).await.unwrap();
    let mut others = Vec::new();
    for key in 100..103 {
        others.push(fill(key).await);
        sleep(millis(5)).await;
    }
    world.database.set(|it| it.read_delay = millis(0));
    let (large, small, began) = (fill(7).await, fill(1).await, Instant::now());
    assert_eq!(drain(small).await.unwrap().0, [row("id 1")]);
    assert!(began.elapsed() < millis(200), "{:?}", began.elapsed());

    // It has too many keys to overtake.
    let wide = leader.fill(request(&reader, &Vec::from_iter(200..300), Priority::FirstSync)).await.unwrap();
    let before = world.database.calls("read");
    assert_eq!(join_all([large, wide].map(drain)).await.remove(0).unwrap().0.len(), 20);
    assert_eq!(world.database.calls("read") - before, 2);
}
