//! The commits' times, in a log that is long enough to have many blocks of them.

use std::sync::Arc;
use std::time::Duration;

use sv_fixtures::MemoryDisk;
use sv_model::Position;
use sv_ports::{CommitsRead, ShardSet, StoreError};
use sv_store::{Config, Disk};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;
use crate::scenarios::alone;

const SECOND: Duration = Duration::from_secs(1);

/// Makes commits that share blocks, and others with empty blocks between them. Returns positions at and between them.
fn commit_far_and_near(cluster: &Cluster) -> Vec<Position> {
    let commit = |id: u32| {
        cluster.database.state.lock().stride = [1, 100_000, 3_000_000][id as usize / 20 % 3];
        cluster.database.put(id..id + 1, 1)
    };
    let commits = Vec::from_iter((0..120).map(commit));
    commits.windows(2).flat_map(|it| [it[0], Position(it[0].0.midpoint(it[1].0)), it[1].before()]).collect()
}

async fn check_all(cluster: &Cluster, node: usize, positions: &[Position]) {
    for at in positions {
        assert_eq!(cluster.check_commit_times(node, *at).await, Ok(()), "at {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn they_outlast_a_power_cut_and_a_handover_to_an_empty_disk() {
    let (cluster, disk) = alone(Config { chunk_bytes: 100, ..Config::default() }).await;
    let positions = commit_far_and_near(&cluster);
    cluster.settle(0).await;
    check_all(&cluster, 0, &positions).await;
    sleep(2 * SECOND).await;
    cluster.kill(0).await;
    disk.lose_power(1);
    cluster.start(0).await;
    check_all(&cluster, 0, &positions).await;
    cluster.add(Arc::new(MemoryDisk::default()), ShardSet::ALL).await;
    cluster.settle(1).await;
    cluster.kill(0).await;
    check_all(&cluster, 1, &positions).await;
}

#[tokio::test(start_paused = true)]
async fn they_are_awaited_and_then_taken_from_the_saved_log_if_no_peer_has_them() {
    let (cluster, disk) = alone(Config { chunk_bytes: 100, ..Config::default() }).await;
    let positions = commit_far_and_near(&cluster);
    cluster.database.state.lock().salvage_from = None;
    cluster.kill(0).await;
    disk.wipe().unwrap();
    cluster.start(0).await;
    sleep(SECOND).await;
    assert_eq!(cluster.check_commit_times(0, positions[9]).await, Err(StoreError::Awaited));
    let optional = CommitsRead { is_optional: true, ..cluster.commits_read(positions[9]) };
    assert_eq!(cluster.commit_times(0, optional).await, Err(StoreError::Awaited));
    cluster.database.state.lock().salvage_from = Some(START);
    cluster.settle(0).await;
    check_all(&cluster, 0, &positions).await;
}

fn stored_bytes(disk: &MemoryDisk) -> usize {
    let mut bytes = 0;
    let mut count = |_: &[u8], record: &[u8]| {
        bytes += record.len();
        std::ops::ControlFlow::Continue(())
    };
    disk.copy().open().unwrap().scan(b"c".as_slice()..b"d", &mut count).unwrap();
    bytes
}

#[tokio::test(start_paused = true)]
async fn they_go_with_the_history_except_that_of_its_oldest_offset() {
    let (cluster, disk) = alone(Config { retention: 10 * SECOND, ..Config::default() }).await;
    let positions = commit_far_and_near(&cluster);
    sleep(5 * SECOND).await;
    let before = stored_bytes(&disk);
    sleep(30 * SECOND).await;
    assert!(stored_bytes(&disk) < before / 20);
    assert_eq!(cluster.check_commit_times(0, positions[positions.len() - 1]).await, Err(StoreError::TooOld));
    check_all(&cluster, 0, &[cluster.database.head_now()]).await;
}

#[tokio::test(start_paused = true)]
async fn commits_that_add_nothing_to_the_history_do_not_fill_the_disk() {
    let (cluster, disk) = alone(Config { max_history_bytes: 4000, ..Config::default() }).await;
    cluster.database.state.lock().stride = 100_000;
    for _ in 0..100 {
        (0..20).for_each(|_| _ = cluster.database.write([]));
        sleep(SECOND).await;
    }
    assert!((1500..2500).contains(&stored_bytes(&disk)), "{} bytes", stored_bytes(&disk));
    check_all(&cluster, 0, &[Position(cluster.database.head_now().0 - 20_000_000)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_they_were_kept_has_its_history_and_the_time_of_its_last_commit() {
    let (cluster, disk) = alone(Config::default()).await;
    let [older, last] = [0..1, 1..2].map(|ids| cluster.database.put(ids, 1));
    cluster.settle(0).await;
    cluster.stop(0).await;
    let volume = disk.open().unwrap();
    let mut writes = sv_store::WriteBatch::new();
    let mut strip = |key: &[u8], record: &[u8]| {
        if key == b"s" {
            // Under another name the field is skipped.
            let mut state = lz4_flex::decompress_size_prepended(record).unwrap();
            let name = state.windows(7).position(|bytes| bytes == b"commits").unwrap();
            state[name] = b'x';
            writes.insert(key.into(), Some(lz4_flex::compress_prepend_size(&state).into()));
        } else if key[0] == b'c' {
            writes.insert(key.into(), None);
        }
        std::ops::ControlFlow::Continue(())
    };
    volume.scan(b"c".as_slice()..b"t", &mut strip).unwrap();
    volume.write(writes).unwrap();
    drop(volume);
    cluster.start(0).await;
    let newer = cluster.database.put(2..3, 1);
    cluster.settle(0).await;
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(3));
    assert_eq!(cluster.check_commit_times(0, older).await, Err(StoreError::TooOld));
    check_all(&cluster, 0, &[last, newer]).await;
    // A refusal would have the reader wait for every other node.
    let optional = CommitsRead { is_optional: true, ..cluster.commits_read(older) };
    assert_eq!(cluster.commit_times(0, optional).await.map(|times| times.last_through(older)), Ok(None));
}
