//! What the model cannot see: what the store costs the source and the disk.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use sv_fixtures::MemoryDisk;
use sv_model::{Position, Row};
use sv_ports::{CopyStatus, NodeId, Peers, Priority, Shard, ShardSet, StoreCopy, StoreError, Want};
use sv_store::{Config, StoreNode};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::database::*;

const SECOND: Duration = Duration::from_secs(1);

pub async fn alone(config: Config) -> (Arc<Cluster>, MemoryDisk) {
    let disk = MemoryDisk::default();
    (Cluster::on(&[Arc::new(disk.clone())], config).await, disk)
}

#[tokio::test(start_paused = true)]
async fn a_storm_reads_each_group_from_the_source_once_even_if_it_is_empty() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.put(0..10, 1);
    for _ in 0..2 {
        let reads =
            join_all((0..1000).map(async |n| cluster.check_rows(0, &by_a(n % 200..n % 200 + 1)).await)).await;
        assert_eq!(reads.into_iter().map(Result::unwrap).sum::<usize>(), 50);
        assert_eq!(cluster.database.state.lock().fills.concat().len(), 200);
        assert!(cluster.source_reads() <= 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fill_outlives_its_requester() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.state.lock().fill_delay = SECOND;
    assert!(timeout(SECOND / 2, cluster.check_rows(0, &by_a(0..1))).await.is_err());
    sleep(SECOND).await;
    assert_eq!((cluster.status(0).resident_groups, cluster.source_reads()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_move_does_not_queue_behind_first_syncs() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.state.lock().fill_delay = SECOND * 10;
    let first_syncs = join_all((0..30).map(async |a| {
        sleep(SECOND / 100 * a).await;
        cluster.check_rows(0, &by_a(a..a + 1)).await
    }));
    let urgent = async {
        sleep(SECOND).await;
        cluster.database.state.lock().fill_delay = Duration::ZERO;
        let mut read = cluster.request(&by_a(29..30), Want::Rows { at: cluster.database.write([]) }, 100);
        read.priority = Priority::Move;
        timeout(SECOND, cluster.read(&[0], read)).await
    };
    let (first_syncs, urgent) = tokio::join!(first_syncs, urgent);
    assert_eq!(urgent, Ok(Ok(Vec::new())));
    assert!(first_syncs.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_refused_group_harms_no_other_on_its_flight() {
    let (cluster, _) = alone(Config { max_group_bytes: 2000, ..Config::default() }).await;
    let database = &cluster.database;
    database.put(0..100, 0);
    database.write([((TABLES[0], 100), Some(row(100, 1, None, "small")))]);
    database.state.lock().bad_key = Some(by_a(2..3)[0].key.clone());
    cluster.settle(0).await;
    let reads = join_all((0..3).map(async |a| cluster.check_rows(0, &by_a(a..a + 1)).await)).await;
    assert!(
        matches!(reads[..], [Err(StoreError::Invalid(_)), Ok(1), Err(StoreError::Invalid(_))]),
        "{reads:?}"
    );
    let crowd = join_all((0..5).map(async |_| cluster.check_rows(0, &by_a(2..3)).await)).await;
    assert!(crowd.iter().all(|read| matches!(read, Err(StoreError::Invalid(_)))));
    let before = cluster.source_reads();
    assert!(matches!(cluster.check_rows(0, &by_a(0..1)).await, Err(StoreError::Invalid(_))));
    assert_eq!(cluster.source_reads(), before);
}

#[tokio::test(start_paused = true)]
async fn a_primary_key_too_long_for_the_disk_is_refused_not_skipped() {
    let (cluster, _) = alone(Config::default()).await;
    assert_eq!(cluster.check_rows(0, &by_a(1..2)).await, Ok(0));
    cluster.database.write([((TABLES[0], 1), Some(Row::new([Some(&[b'x'; 70_000][..]), Some(b"1")])))]);
    assert!(matches!(cluster.check_rows(0, &by_a(1..2)).await, Err(StoreError::Invalid(_))));
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn cold_groups_are_evicted_and_hot_ones_stay() {
    let (cluster, _) = alone(Config { max_resident_bytes: 15_000, ..Config::default() }).await;
    for a in 0..9 {
        cluster.database.put(a * 100..a * 100 + 100, a);
        assert_eq!(cluster.check_rows(0, &by_a(a..a + 1)).await, Ok(100));
        assert_eq!(cluster.check_rows(0, &by_a(0..1)).await, Ok(100));
        sleep(SECOND * 2).await;
        assert!(cluster.status(0).resident_bytes <= 15_000);
    }
    assert_eq!(cluster.source_reads(), 9);
    assert!(matches!(cluster.check_rows(0, &by_a(1..7)).await, Err(StoreError::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_refills_rows_and_keeps_history() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.put(0..10, 1);
    assert_eq!(cluster.check_rows(0, &by_a(1..2)).await, Ok(10));
    cluster.database.rewrite_payloads(TABLES[0]);
    assert_eq!(cluster.check_rows(0, &by_a(1..2)).await, Ok(10));
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(10));
    assert_eq!(cluster.source_reads(), 2);
}

#[tokio::test(start_paused = true)]
async fn dropped_arrangements_free_their_space() {
    let (cluster, disk) = alone(Config::default()).await;
    cluster.database.put(0..5000, 1);
    assert_eq!(cluster.check_rows(0, &by_a(1..2)).await, Ok(5000));
    assert!(disk.bytes() > 400_000);
    arrangements().into_iter().for_each(|arrangement| _ = cluster.database.toggle(arrangement));
    sleep(SECOND * 5).await;
    assert!(disk.bytes() < 2000, "{} bytes are left", disk.bytes());
}

#[tokio::test(start_paused = true)]
async fn history_ages_but_the_latest_state_does_not() {
    let (cluster, disk) = alone(Config { retention: SECOND * 60, ..Config::default() }).await;
    let latest = cluster.database.put(0..1000, 1);
    sleep(SECOND * 59).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(1000));
    for _ in 0..10 {
        cluster.database.write([]);
        sleep(SECOND * 60).await;
    }
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Err(StoreError::TooOld));
    assert!(disk.bytes() < 2000);
    cluster.database.put(0..1, 1);
    assert_eq!(cluster.check_changes(0, &by_a(1..2), latest).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn history_is_bounded_in_bytes() {
    let (cluster, disk) = alone(Config { max_history_bytes: 200_000, ..Config::default() }).await;
    for _ in 0..100 {
        let position = cluster.database.put(0..100, 1);
        sleep(SECOND).await;
        assert!(disk.bytes() < 250_000);
        assert_eq!(cluster.check_changes(0, &by_a(1..2), position.before()).await, Ok(100));
    }
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Err(StoreError::TooOld));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_costs_only_the_oldest_history() {
    let (cluster, disk) = alone(Config { retention: SECOND * 4000, ..Config::default() }).await;
    let mut positions = Vec::new();
    for _ in 0..6 {
        positions.push(cluster.database.put(0..100, 1));
        sleep(SECOND * 600).await;
    }
    let before = disk.bytes();
    disk.set_full(true);
    cluster.database.put(0..100, 1);
    sleep(SECOND * 60).await;
    assert!(matches!(cluster.check_rows(0, &by_a(1..2)).await, Err(StoreError::Unavailable(_))));
    assert!(disk.bytes() < before);
    disk.set_full(false);
    assert_eq!(cluster.check_changes(0, &by_a(1..2), positions[2]).await, Ok(400));
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Err(StoreError::TooOld));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_repeats_its_tail_costs_nothing_but_a_new_epoch_costs_all() {
    let (cluster, _) = alone(Config::default()).await;
    let positions = [1, 2, 1].map(|a| cluster.database.put(0..10, a));
    assert_eq!(cluster.check_rows(0, &by_a(1..2)).await, Ok(10));
    cluster.database.state.lock().rewind_to = Some(positions[0]);
    cluster.database.state.lock().hostile = true;
    cluster.database.put(0..5, 2);
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(35));
    assert_eq!((cluster.check_rows(0, &by_a(1..2)).await, cluster.source_reads()), (Ok(5), 1));

    let old = cluster.request(&by_a(1..2), Want::Rows { at: positions[2] }, 100);
    cluster.database.state.lock().epoch.number += 1;
    cluster.database.write([]);
    cluster.settle(0).await;
    assert!(matches!(cluster.read(&[0], old).await, Err(StoreError::Unavailable(_))));
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Err(StoreError::TooOld));
    assert_eq!(cluster.status(0).resident_groups, 0);
}

#[tokio::test(start_paused = true)]
async fn a_position_is_waited_for_but_not_for_ever() {
    let (cluster, _) = alone(Config::default()).await;
    let (began, groups) = (Instant::now(), by_a(1..2));
    let far = cluster.check(0, &groups, Want::Changes { after: START, through: Position(9999) }).await;
    assert!(
        matches!(far, Err(StoreError::Unavailable(_))) && began.elapsed() >= cluster.config.position_timeout
    );
}

/// The bytes read to page through a huge transaction, and through a group from before it.
async fn paging_costs(rows: u32) -> [usize; 2] {
    let (cluster, disk) = alone(Config { chunk_bytes: 64 << 10, ..crate::cluster::only_on_disk() }).await;
    let (before, groups) = (cluster.database.put(0..rows, 1), by_a(1..2));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(rows as usize));
    cluster.database.put(0..rows, 1);
    sleep(SECOND * 2).await;
    let start = disk.bytes_read();
    assert_eq!(cluster.check_changes(0, &groups, before).await, Ok(rows as usize));
    let middle = disk.bytes_read();
    assert_eq!(cluster.check(0, &groups, Want::Rows { at: before }).await, Ok(rows as usize));
    [middle - start, disk.bytes_read() - middle]
}

#[tokio::test(start_paused = true)]
async fn paging_is_not_quadratic() {
    for (small, large) in paging_costs(4000).await.into_iter().zip(paging_costs(32_000).await) {
        assert!(large < small * 16, "eight times the rows cost {large} bytes against {small}");
    }
}

/// The peers of a node that has only just started.
struct Unheard;

#[async_trait]
impl Peers for Unheard {
    fn holders(&self, _: Shard) -> Option<Vec<NodeId>> {
        None
    }

    async fn ask(&self, _: NodeId, _: Priority, _: Bytes) -> Result<Bytes, sv_ports::Outage> {
        Err(sv_ports::Outage::Peer("nobody is known".into()))
    }
}

#[tokio::test(start_paused = true)]
async fn shards_outlive_a_new_epoch_and_a_crash_just_after_it_with_nobody_to_assign_them() {
    let (cluster, disk) = alone(Config::default()).await;
    cluster.stop(0).await;
    cluster.database.state.lock().epoch.number += 1;
    for _ in 0..2 {
        let (config, database) =
            (Config { shards: None, ..Config::default() }, Arc::new(cluster.database.clone()));
        let node =
            StoreNode::start(config, Arc::new(disk.clone()), database.clone(), database, Arc::new(Unheard));
        let node = node.await.unwrap();
        sleep(SECOND / 10).await;
        let CopyStatus { frontier, kept, .. } = node.status();
        assert_eq!((frontier.unwrap().0, kept), (cluster.database.state.lock().epoch, ShardSet::ALL));
    }
}

#[tokio::test(start_paused = true)]
async fn rows_from_before_a_rewrite_go_only_to_a_reader_that_has_heard_of_it() {
    let (cluster, _) = alone(Config::default()).await;
    let at = cluster.database.put(0..10, 1);
    let rewritten = cluster.database.rewrite_payloads(TABLES[0]);
    cluster.settle(0).await;
    let read = cluster.request(&by_a(1..2), Want::Rows { at }, 4096);
    let having_heard = |heard| cluster.read(&[0], sv_ports::Read { heard, ..read.clone() });
    assert!(matches!(having_heard(at).await, Err(StoreError::Unavailable(_))));
    assert_eq!(having_heard(rewritten).await.unwrap().len(), 10);
}

/// A serve node that is draining a backlog could not hear of them until it had been given the rows.
#[tokio::test(start_paused = true)]
async fn new_statistics_keep_no_rows_from_a_reader_that_is_behind() {
    let (cluster, _) = alone(Config::default()).await;
    let at = cluster.database.put(0..10, 1);
    cluster.database.commit(Default::default(), |catalog, _, _| {
        Arc::make_mut(catalog.tables.get_mut(&TABLES[0]).unwrap()).columns[1].distinct = Some(12_345);
    });
    cluster.settle(0).await;
    let read = sv_ports::Read { heard: at, ..cluster.request(&by_a(1..2), Want::Rows { at }, 4096) };
    assert_eq!(cluster.read(&[0], read).await.unwrap().len(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_full_when_an_epoch_begins_still_gets_all_of_its_history() {
    let (cluster, disk) = alone(Config::default()).await;
    cluster.database.state.lock().epoch.number += 1;
    let start = cluster.database.write([]);
    disk.set_full(true);
    sleep(SECOND / 2).await;
    cluster.database.put(0..10, 1);
    sleep(3 * SECOND).await;
    disk.set_full(false);
    cluster.settle(0).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), start).await, Ok(10));
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn what_a_warm_read_of_a_thousand_rows_costs() {
    for cached_row_bytes in [0, Config::default().cached_row_bytes] {
        let (cluster, _) = alone(Config { cached_row_bytes, ..Config::default() }).await;
        (0..10).for_each(|a| _ = cluster.database.put(a * 100..(a + 1) * 100, a));
        cluster.check_rows(0, &by_a(0..10)).await.unwrap();
        let at = cluster.database.head_now();
        let mut times = Vec::new();
        for _ in 0..500 {
            let (read, began) =
                (cluster.request(&by_a(0..10), Want::Rows { at }, 1 << 20), std::time::Instant::now());
            let page = cluster.call(0, async |node| sv_ports::Store::read(&*node, read).await).await;
            assert_eq!(page.unwrap().unwrap().items.len(), 1000);
            times.push(began.elapsed());
        }
        times.sort();
        println!("with a cache of {cached_row_bytes} bytes, the median is {:?}", times[250]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_warm_group_is_read_from_memory_before_and_after_its_last_changes() {
    for cached_row_bytes in [0, Config::default().cached_row_bytes] {
        let ((cluster, disk), groups) =
            (alone(Config { cached_row_bytes, ..Config::default() }).await, by_a(1..2));
        cluster.database.put(0..50, 1);
        for _ in 0..2 {
            assert_eq!(cluster.check_rows(0, &groups).await, Ok(50));
        }
        let (at, scans) = (cluster.database.put(48..53, 1), disk.scans());
        cluster.database.put(0..5, 2);
        assert_eq!(cluster.check_rows(0, &groups).await, Ok(48));
        assert_eq!(cluster.check(0, &groups, Want::Rows { at }).await, Ok(53));
        assert_eq!(disk.scans() == scans, cached_row_bytes > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_ahead_of_the_history_are_kept_only_if_the_log_repeats_their_commit() {
    for is_undone in [false, true] {
        let config = Config { save_interval: 3600 * SECOND, ..crate::cluster::only_on_disk() };
        let (cluster, _) = alone(config).await;
        let (database, groups) = (&cluster.database, by_a(1..2));
        database.put(0..1, 1);
        assert_eq!(cluster.check_rows(0, &groups).await, Ok(1));
        cluster.stop(0).await;
        cluster.start(0).await;
        // The crash leaves this in the rows, and not in the history.
        let ahead = database.put(1..2, 1);
        cluster.settle(0).await;
        cluster.kill(0).await;

        // No new incarnation shows this restore.
        database.state.lock().commits.retain(|commit| !is_undone || commit.transaction.position != ahead);
        database.put(2..3, 1);
        cluster.start(0).await;
        cluster.settle(0).await;
        let expected = if is_undone { (Ok(2), 2) } else { (Ok(3), 1) };
        assert_eq!((cluster.check_rows(0, &groups).await, cluster.source_reads()), expected);
    }
}
