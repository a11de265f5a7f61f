//! What it costs to move the same shards back and forth, as every rolling restart does.

use std::sync::Arc;
use std::time::Duration;

use sv_fixtures::MemoryDisk;
use sv_ports::{Shard, ShardSet};
use sv_store::{Config, Volume};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;

const SECOND: Duration = Duration::from_secs(1);

/// The shards that are one of three nodes' own, if each shard has two copies.
fn own_shards(node: usize) -> ShardSet {
    Shard::all().filter(|shard| shard.index() % 3 != node).collect()
}

/// Three nodes with a history of small transactions and of large ones, in which most changes are in three shards.
async fn three_nodes() -> (Arc<Cluster>, [MemoryDisk; 3]) {
    let cluster = Cluster::new(Database::new(0), Config { chunk_bytes: 4 << 10, ..Config::default() });
    let disks = [(); 3].map(|()| MemoryDisk::default());
    for (node, disk) in disks.iter().enumerate() {
        cluster.add(Arc::new(disk.clone()), own_shards(node)).await;
    }
    settle(&cluster, &[0, 1, 2]).await;
    (0..300).for_each(|id| _ = cluster.database.put(id..id + 1, id % 40));
    (0..2).for_each(|a| _ = cluster.database.put(1000..1600, a));
    settle(&cluster, &[0, 1, 2]).await;
    (cluster, disks)
}

async fn settle(cluster: &Cluster, nodes: &[usize]) {
    for node in nodes {
        cluster.settle(*node).await;
    }
    sleep(3 * SECOND).await;
}

/// The bytes and the files of each node's history.
fn sizes(cluster: &Cluster, disks: &[MemoryDisk; 3]) -> [(u64, usize); 3] {
    [0, 1, 2].map(|node| (cluster.status(node).history_bytes, disks[node].files().unwrap().len()))
}

async fn check_history(cluster: &Cluster, node: usize) {
    let mut groups = by_a(0..40);
    groups.retain(|group| cluster.shards(node).contains(Shard::of(group)));
    groups.sort();
    assert!(cluster.check_changes(node, &groups, START).await.unwrap() > 100);
}

#[tokio::test(start_paused = true)]
async fn rolling_restarts_after_the_first_add_nothing_to_the_history() {
    let ((cluster, disks), mut rounds) = (three_nodes().await, Vec::new());
    let before = sizes(&cluster, &disks);
    for _ in 0..3 {
        for node in 0..3 {
            let others = [(node + 1) % 3, (node + 2) % 3];
            cluster.stop(node).await;
            cluster.assign(node, ShardSet::default());
            others.iter().for_each(|other| cluster.assign(*other, ShardSet::ALL));
            settle(&cluster, &others).await;
            check_history(&cluster, others[0]).await;
            (0..3).for_each(|node| cluster.assign(node, own_shards(node)));
            cluster.start(node).await;
            settle(&cluster, &[0, 1, 2]).await;
            check_history(&cluster, node).await;
        }
        rounds.push(sizes(&cluster, &disks));
        let mut growth = before.iter().zip(&rounds[rounds.len() - 1]);
        assert!(growth.all(|(old, new)| new.0 < 3 * old.0 && new.1 < 30), "{before:?}, then {rounds:?}");
    }
    assert!(rounds[1] == rounds[0] && rounds[2] == rounds[0], "{rounds:?}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_begun_again_and_again_stores_each_change_once() {
    let (cluster, disks) = three_nodes().await;
    let before = sizes(&cluster, &disks)[0].0;
    // Every eighth page is lost, and the copy then starts from the beginning.
    let mut pages = 0;
    *cluster.tap.lock() = Some(Box::new(move |_, reply| {
        pages += usize::from(reply.len() > 4 << 10);
        if reply.len() > 4 << 10 && pages % 8 == 0 { Default::default() } else { reply }
    }));
    cluster.assign(0, ShardSet::ALL);
    sleep(20 * SECOND).await;
    assert_ne!(cluster.status(0).complete, ShardSet::ALL, "the copy was meant to fail");
    *cluster.tap.lock() = None;
    settle(&cluster, &[0]).await;
    check_history(&cluster, 0).await;
    let after = sizes(&cluster, &disks)[0].0;
    assert!(after < 3 * before, "{before} bytes became {after}");
}
