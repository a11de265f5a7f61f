//! Two copies, and shards that move between them.

use std::sync::Arc;
use std::time::Duration;

use sv_fixtures::MemoryDisk;
use sv_ports::{NoPeers, Priority, Read, Shard, ShardSet, Store, StoreCopy, StoreError, Want};
use sv_store::{Config, Disk, StoreNode};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::database::*;

const SECOND: Duration = Duration::from_secs(1);

/// Two nodes, and ten rows in each of the groups `by_a(0..8)`.
pub async fn pair() -> (Arc<Cluster>, MemoryDisk) {
    let config = Config { chunk_bytes: 100, ..Config::default() };
    let second = MemoryDisk::default();
    let cluster = Cluster::on(&[Arc::new(MemoryDisk::default()), Arc::new(second.clone())], config).await;
    (0..8).for_each(|a| _ = cluster.database.put(a * 10..a * 10 + 10, a));
    (cluster, second)
}

#[tokio::test(start_paused = true)]
async fn the_second_copy_comes_to_hold_what_the_first_filled() {
    let (cluster, _) = pair().await;
    assert_eq!(cluster.check_rows(0, &by_a(0..9)).await, Ok(80));
    sleep(SECOND).await;
    cluster.kill(0).await;
    cluster.database.put(0..1, 8);
    assert_eq!((cluster.check_rows(1, &by_a(0..9)).await, cluster.source_reads()), (Ok(80), 1));
}

#[tokio::test(start_paused = true)]
async fn a_copy_comes_to_hold_what_was_filled_while_it_was_down_or_out_of_reach() {
    let (cluster, _) = pair().await;
    cluster.stop(1).await;
    assert_eq!(cluster.check_rows(0, &by_a(0..4)).await, Ok(40));
    sleep(SECOND).await;
    cluster.start(1).await;
    sleep(2 * SECOND).await;
    // No reply from the other node can be read.
    *cluster.tap.lock() = Some(Box::new(|_, _| Default::default()));
    assert_eq!(cluster.check_rows(0, &by_a(4..8)).await, Ok(40));
    sleep(3 * SECOND).await;
    *cluster.tap.lock() = None;
    sleep(2 * SECOND).await;
    cluster.kill(0).await;
    assert_eq!((cluster.check_rows(1, &by_a(0..8)).await, cluster.source_reads()), (Ok(80), 2));
}

#[tokio::test(start_paused = true)]
async fn a_copy_waits_for_its_peers_fill_but_not_for_a_dead_peer() {
    let (cluster, _) = pair().await;
    cluster.database.state.lock().fill_delay = SECOND;
    let read = async |node, delay| {
        sleep(delay).await;
        cluster.check_rows(node, &by_a(0..4)).await
    };
    assert_eq!(tokio::join!(read(0, Duration::ZERO), read(1, SECOND / 2)), (Ok(40), Ok(40)));
    assert_eq!(cluster.source_reads(), 1);

    let hedge = cluster.request(&by_a(4..5), Want::Rows { at: cluster.database.head_now() }, 100);
    let hedged = cluster.call(1, async |node| node.read_resident(hedge).await).await.unwrap();
    assert!(matches!(hedged, Err(StoreError::Unavailable(_))) && cluster.source_reads() == 1);
    cluster.kill(0).await;
    assert_eq!(timeout(SECOND * 3 / 2, cluster.check_rows(1, &by_a(4..5))).await, Ok(Ok(10)));
}

#[tokio::test(start_paused = true)]
async fn copies_that_are_asked_for_overlapping_groups_read_each_once() {
    for delay in [0, 1, 2, 50].map(Duration::from_millis) {
        let (cluster, _) = pair().await;
        cluster.database.state.lock().fill_delay = SECOND / 10;
        cluster.settle(1).await;
        let read = async |node, groups, delay| {
            sleep(delay).await;
            timeout(SECOND, cluster.check_rows(node, &by_a(groups))).await
        };
        let both = tokio::join!(read(0, 0..5, Duration::ZERO), read(1, 3..8, delay));
        assert_eq!(both, (Ok(Ok(50)), Ok(Ok(50))));
        assert_eq!(cluster.database.state.lock().fills.concat().len(), 8, "{delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_does_not_wait_long_for_a_peers_fill() {
    let (cluster, _) = pair().await;
    cluster.database.state.lock().fill_delay = 20 * SECOND;
    let want = Want::Rows { at: cluster.database.head_now() };
    let moved = async {
        sleep(SECOND).await;
        cluster.database.state.lock().fill_delay = Duration::ZERO;
        let read = Read { priority: Priority::Move, ..cluster.request(&by_a(0..1), want, 4096) };
        timeout(SECOND * 3 / 2, cluster.read(&[1], read)).await.map(|items| items.unwrap().len())
    };
    let groups = by_a(0..1);
    assert_eq!(tokio::join!(cluster.check_rows(0, &groups), moved), (Ok(10), Ok(10)));
}

#[tokio::test(start_paused = true)]
async fn a_far_copy_is_asked_only_if_the_source_fails_or_is_silent() {
    for failure_after in [None, Some(Duration::ZERO), Some(100 * SECOND)] {
        let (cluster, _) = pair().await;
        *cluster.peers_are_far.lock() = true;
        // The second node cannot copy the rows in the background.
        *cluster.tap.lock() = Some(Box::new(|_, _| Default::default()));
        assert_eq!(cluster.check_rows(0, &by_a(0..4)).await, Ok(40));
        sleep(3 * SECOND + SECOND / 10).await;
        *cluster.tap.lock() = None;
        cluster.database.state.lock().lock_wait = failure_after;
        let rows = timeout(SECOND, cluster.check_rows(1, &by_a(0..4))).await;
        let reads = if failure_after.is_some() { 1 } else { 2 };
        assert_eq!((rows, cluster.source_reads()), (Ok(Ok(40)), reads), "{failure_after:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_old_or_damaged_disk_is_rebuilt_from_the_peer_and_not_the_source() {
    for harm in ["empty", "old", "damaged"] {
        let (cluster, disk) = pair().await;
        assert_eq!(cluster.check_rows(0, &by_a(0..9)).await, Ok(80));
        cluster.stop(1).await;
        let head = cluster.database.put(0..5, 8);
        cluster.settle(0).await;
        match harm {
            "empty" => disk.wipe().unwrap(),
            "old" => cluster.database.state.lock().replay_from = head,
            _ => disk.rot(100),
        }
        cluster.start(1).await;
        cluster.settle(1).await;
        cluster.kill(0).await;
        assert_eq!(cluster.check_changes(1, &by_a(0..9), START).await, Ok(90), "{harm}");
        assert_eq!((cluster.check_rows(1, &by_a(0..9)).await, cluster.source_reads()), (Ok(80), 1), "{harm}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_regained_shard_is_unavailable_until_a_peer_fills_its_gap_or_cannot() {
    let (cluster, _) = pair().await;
    cluster.assign(1, ShardSet::default());
    cluster.settle(1).await;
    cluster.database.put(0..5, 8);
    cluster.settle(1).await;
    cluster.kill(0).await;
    cluster.assign(1, ShardSet::ALL);
    sleep(SECOND * 10).await;
    assert_eq!(cluster.check_changes(1, &by_a(8..9), START).await, Err(StoreError::Awaited));
    cluster.assign(0, ShardSet::default());
    cluster.settle(1).await;
    assert_eq!(cluster.check_changes(1, &by_a(8..9), START).await, Err(StoreError::TooOld));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_owns_up_to_its_shards_before_its_disk_is_open() {
    for is_full in [false, true] {
        let (cluster, disk) = pair().await;
        cluster.stop(1).await;
        disk.set_full(is_full);
        let (config, log) =
            (Config { shards: None, ..Config::default() }, Arc::new(cluster.database.clone()));
        let node = StoreNode::start(config, Arc::new(disk), log.clone(), log, Arc::new(NoPeers)).await;
        assert_eq!(node.unwrap().status().kept, ShardSet::ALL, "{is_full}");
    }
}

async fn give(cluster: &Cluster, node: usize, shards: ShardSet) {
    cluster.assign(node, shards);
    sleep(Duration::from_millis(10)).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_gained_in_the_middle_of_a_transaction_gets_all_of_it() {
    let (cluster, _) = pair().await;
    give(&cluster, 1, ShardSet::default()).await;
    let position = cluster.database.put(0..500, 8);
    cluster.database.state.lock().stall_in = Some(position);
    sleep(SECOND).await;
    give(&cluster, 1, ShardSet::ALL).await;
    cluster.database.state.lock().stall_in = None;
    cluster.database.write([]);
    cluster.settle(1).await;
    assert_eq!(cluster.check_changes(1, &by_a(8..9), START).await, Ok(500));
}

#[tokio::test(start_paused = true)]
async fn a_shard_lost_and_regained_during_its_copy_has_no_gap() {
    let (cluster, _) = pair().await;
    give(&cluster, 1, ShardSet::default()).await;
    cluster.database.put(0..20_000, 7);
    cluster.settle(1).await;
    give(&cluster, 1, ShardSet::ALL).await;
    give(&cluster, 1, ShardSet::default()).await;
    cluster.database.put(0..5, 8);
    sleep(Duration::from_millis(10)).await;
    give(&cluster, 1, ShardSet::ALL).await;
    cluster.settle(1).await;
    assert_eq!(cluster.check_changes(1, &by_a(8..9), START).await, Ok(5));
}

#[tokio::test(start_paused = true)]
async fn a_group_filled_in_a_shard_that_was_never_saved_does_not_outlive_a_crash() {
    let (cluster, _) = pair().await;
    give(&cluster, 1, ShardSet::default()).await;
    sleep(SECOND).await;
    cluster.kill(0).await;
    give(&cluster, 1, ShardSet::ALL).await;
    assert_eq!(cluster.check_rows(1, &by_a(1..2)).await, Ok(10));
    cluster.kill(1).await;
    cluster.assign(1, ShardSet::default());
    cluster.start(1).await;
    cluster.database.put(0..5, 1);
    cluster.settle(1).await;
    give(&cluster, 1, ShardSet::ALL).await;
    assert_eq!(cluster.check_rows(1, &by_a(1..2)).await, Ok(15));
}

#[tokio::test(start_paused = true)]
async fn two_nodes_can_copy_from_each_other_at_once() {
    let (cluster, _) = pair().await;
    for node in 0..2 {
        give(&cluster, node, Shard::all().filter(|shard| shard.index() % 2 == node).collect()).await;
    }
    (0..8).for_each(|a| _ = cluster.database.put(0..2000, a));
    sleep(SECOND).await;
    (0..2).for_each(|node| cluster.assign(node, ShardSet::ALL));
    for node in 0..2 {
        cluster.settle(node).await;
        assert!(cluster.check_changes(node, &by_a(0..8), START).await.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_completed_without_a_peer_goes_back_for_its_history_before_that_is_discarded() {
    let (cluster, _) = pair().await;
    give(&cluster, 1, ShardSet::default()).await;
    cluster.database.put(0..5, 8);
    cluster.settle(0).await;
    cluster.stop(0).await;
    cluster.assign(0, ShardSet::default());
    cluster.assign(1, ShardSet::ALL);
    cluster.settle(1).await;
    assert_eq!(cluster.check_changes(1, &by_a(8..9), START).await, Err(StoreError::TooOld));
    cluster.start(0).await;
    sleep(5 * SECOND).await;
    assert!(cluster.status(0).kept.is_empty());
    assert_eq!(cluster.check_changes(1, &by_a(8..9), START).await, Ok(5));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_misses_the_log_is_not_complete_until_it_has_caught_up() {
    let (cluster, _) = pair().await;
    let complete = || [0, 1].map(|index| cluster.status(index).complete == ShardSet::ALL);
    cluster.settle(1).await;
    let cut = cluster.cut_off_from_log(1).await;
    sleep(3 * SECOND).await;
    assert_eq!(complete(), [true, true], "nobody is ahead");
    cluster.database.put(0..1, 8);
    sleep(SECOND).await;
    assert_eq!(complete(), [true, false]);
    drop(cut);
    sleep(SECOND).await;
    assert_eq!(complete(), [true, true]);
}
