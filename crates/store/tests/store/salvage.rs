//! History that no copy has, and that the saved log may.

use std::sync::Arc;
use std::time::Duration;

use sv_fixtures::MemoryDisk;
use sv_ports::{ShardSet, StoreError};
use sv_store::{Config, Disk};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;

const SECOND: Duration = Duration::from_secs(1);

/// Two nodes, beside a log that keeps everything, and 100 changes to the group `by_a(1..2)`.
async fn pair() -> (Arc<Cluster>, [Arc<dyn Disk>; 2]) {
    let disks = [(); 2].map(|()| Arc::new(MemoryDisk::default()) as Arc<dyn Disk>);
    let cluster = Cluster::on(&disks, Config::default()).await;
    cluster.database.state.lock().salvage_from = Some(START);
    (0..100).for_each(|id| _ = cluster.database.put(id..id + 1, 1));
    cluster.settle(0).await;
    (cluster, disks)
}

async fn wipe(cluster: &Arc<Cluster>, disks: &[Arc<dyn Disk>]) {
    for (node, disk) in disks.iter().enumerate() {
        cluster.kill(node).await;
        disk.wipe().unwrap();
    }
    for node in 0..disks.len() {
        cluster.start(node).await;
    }
    sleep(SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_clusters_history_begins_before_its_stores_were_given_their_shards() {
    let cluster = Cluster::new(Database::new(0), Config::default());
    cluster.database.state.lock().salvage_from = Some(START);
    cluster.add(Arc::new(MemoryDisk::default()), ShardSet::default()).await;
    cluster.database.put(0..10, 1);
    cluster.settle(0).await;
    cluster.assign(0, ShardSet::ALL);
    cluster.settle(0).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(10));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_both_copies_costs_only_what_the_log_has_dropped() {
    let (cluster, disks) = pair().await;
    wipe(&cluster, &disks).await;
    for node in 0..2 {
        assert_eq!(cluster.check_changes(node, &by_a(1..2), START).await, Ok(100));
    }
    let oldest = cluster.database.head_now();
    cluster.database.state.lock().salvage_from = Some(oldest);
    cluster.database.put(100..105, 1);
    wipe(&cluster, &disks).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), oldest).await, Ok(5));
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Err(StoreError::TooOld));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_cannot_be_read_is_waited_for_while_newer_reads_go_on() {
    let (cluster, disks) = pair().await;
    cluster.database.state.lock().salvage_from = None;
    wipe(&cluster, &disks).await;
    assert_eq!(cluster.check_rows(0, &by_a(1..2)).await, Ok(100));
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Err(StoreError::Awaited));
    cluster.database.state.lock().salvage_from = Some(START);
    cluster.settle(0).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(100));
}

#[tokio::test(start_paused = true)]
async fn the_log_is_left_alone_while_a_peer_has_a_complete_copy() {
    let (cluster, disks) = pair().await;
    wipe(&cluster, &disks[..1]).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(100));
    assert_eq!(cluster.database.state.lock().salvaged, 0);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_down_is_not_waited_for_if_the_log_will_do() {
    let (cluster, disks) = pair().await;
    cluster.kill(1).await;
    wipe(&cluster, &disks[..1]).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(100));
    assert_eq!(cluster.status(0).complete, ShardSet::ALL);
}
