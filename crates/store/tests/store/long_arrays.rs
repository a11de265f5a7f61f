//! Rows that are in many groups at once, as one that lists a team's members is in the group of each member.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use sv_fixtures::MemoryDisk;
use sv_model::*;
use sv_ports::{ShardSet, Store};
use sv_store::{Config, DirectoryDisk, Disk};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;
use crate::scenarios::alone;

const SECOND: Duration = Duration::from_secs(1);

/// A row with the members in its payload, and one more element that pads it to about so many bytes.
fn team(id: u32, members: impl IntoIterator<Item = u32>, bytes: usize) -> ((TableId, u32), Option<Row>) {
    let members: String = members.into_iter().map(|member| format!("{member},")).collect();
    let payload = format!("{{{members}x{}}}", "x".repeat(bytes.saturating_sub(members.len())));
    ((TABLES[0], id), Some(row(id, 0, None, &payload)))
}

fn groups_of(members: Range<u32>) -> Vec<Group> {
    let mut groups = Vec::from_iter(members.map(|member| group(&by_member(), &[member])));
    groups.sort();
    groups
}

async fn with_members(config: Config) -> (Arc<Cluster>, MemoryDisk) {
    let (cluster, disk) = alone(config).await;
    cluster.database.toggle(by_member());
    (cluster, disk)
}

#[tokio::test(start_paused = true)]
async fn a_row_that_enters_many_resident_groups_is_not_stored_for_each() {
    let ((cluster, disk), groups) = (with_members(Config::default()).await, groups_of(0..400));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(0));
    let (fills, mut positions) = (cluster.source_reads(), Vec::new());
    for (members, bytes) in [(0..400, 100 << 10), (0..300, 101 << 10), (0..400, 0), (100..400, 102 << 10)] {
        positions.push((cluster.database.write([team(1, members.clone(), bytes)]), members.len()));
        cluster.settle(0).await;
        sleep(2 * SECOND).await;
        assert!(disk.bytes() < 2 << 20, "{} bytes", disk.bytes());
    }
    for (at, rows) in positions {
        assert_eq!(cluster.check(0, &groups, Want::Rows { at }).await, Ok(rows));
    }
    cluster.database.write([((TABLES[0], 1), None)]);
    sleep(3 * SECOND).await;
    assert!(cluster.status(0).resident_bytes < 1000, "{:?}", cluster.status(0));
    assert!(disk.bytes() < cluster.status(0).history_bytes as usize + (50 << 10), "{} bytes", disk.bytes());
    // Once the row has left them, the groups survive a restart again.
    cluster.kill(0).await;
    cluster.start(0).await;
    assert_eq!((cluster.check_rows(0, &groups).await, cluster.source_reads()), (Ok(0), fills));
}

#[tokio::test(start_paused = true)]
async fn groups_that_are_filled_together_or_apart_or_from_a_peer_share_a_row() {
    let disks = [(); 2].map(|()| MemoryDisk::default());
    let config = Config { max_resident_bytes: 8 << 20, ..Config::default() };
    let cluster = Cluster::on(&disks.clone().map(|disk| Arc::new(disk) as Arc<dyn Disk>), config).await;
    cluster.database.toggle(by_member());
    cluster.database.write([team(1, 0..300, 100 << 10)]);
    for member in 0..100 {
        assert_eq!(cluster.check_rows(0, &groups_of(member..member + 1)).await, Ok(1));
    }
    assert_eq!(cluster.check_rows(0, &groups_of(100..300)).await, Ok(200));
    let fills = cluster.source_reads();
    sleep(3 * SECOND).await;
    for (node, disk) in disks.iter().enumerate() {
        assert_eq!(cluster.check_rows(node, &groups_of(0..300)).await, Ok(300));
        assert!(disk.bytes() < 2 << 20, "{} bytes", disk.bytes());
    }
    assert_eq!(cluster.source_reads(), fills);
}

#[tokio::test(start_paused = true)]
async fn shared_rows_count_towards_the_bound_on_resident_rows() {
    let (cluster, disk) = with_members(Config { max_resident_bytes: 8 << 20, ..Config::default() }).await;
    for id in 0..12 {
        let members = id * 20..id * 20 + 20;
        cluster.database.write([team(id, members.clone(), 300 << 10)]);
        assert_eq!(cluster.check_rows(0, &groups_of(members)).await, Ok(20));
        sleep(3 * SECOND).await;
        let (status, bytes) = (cluster.status(0), disk.bytes() as u64);
        assert!(bytes - status.history_bytes < 8 << 20 && status.resident_groups >= 20, "{status:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn copies_of_small_rows_reach_the_disk_in_chunks_and_the_history_in_one_file() {
    let ((cluster, disk), groups) = (with_members(Config::default()).await, groups_of(0..100));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(0));
    cluster.database.write((0..100).map(|id| team(id, 0..100, 3000)));
    assert_eq!(cluster.check_rows(0, &groups[..3]).await, Ok(300));
    assert!(disk.largest_write() < 10 << 20, "{} bytes", disk.largest_write());
    assert_eq!(sv_store::Volume::files(&disk).unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_ordered_page_has_only_some_copies_of_a_large_row_and_says_that_it_is_cut_short() {
    let ((cluster, _), groups) = (with_members(Config::default()).await, groups_of(0..200));
    let large = cluster.database.write([team(1, 0..200, 100 << 10)]);
    let small = cluster.database.write([team(1, 0..200, 0)]);
    let large_again = cluster.database.write([team(1, 0..200, 101 << 10)]);
    let deleted = cluster.database.write([((TABLES[0], 1), None)]);
    cluster.database.write([team(2, 0..200, 102 << 10)]);
    let column = SortColumn { slot: 0, ty: SortType::Integer, descending: false, nulls_first: false };
    let (order, [from, to]) = (Order { columns: vec![column] }, Edge::outermost());
    let range = Arc::new(OrderedRange::new(order, [from, to], 1000));
    let newest = cluster.database.head_now();
    for (at, is_cut) in [(large, true), (small, false), (large_again, true), (deleted, false), (newest, true)]
    {
        let want = Want::Ordered { at, range: range.clone() };
        let read = cluster.request(&groups, want.clone(), 16 << 20);
        let page = cluster.call(0, async |node| node.read(read).await).await.unwrap().unwrap();
        let all = cluster.database.state.lock().answer(&groups, &want);
        assert!(all.starts_with(&page.items) && page.more.is_some() == is_cut, "at {at}");
        let expected = if is_cut { 1..=12 } else { all.len()..=all.len() };
        assert!(expected.contains(&page.items.len()), "{} copies at {at}", page.items.len());
    }
}

/// Random writes, reads and restarts on two nodes, with chunks so small that most rows are shared. Returns how many
/// items it compared.
async fn run_at_random(
    seed: u64,
    disks: [Arc<dyn Disk>; 2],
    restart: impl AsyncFn(&Cluster, usize, u64),
) -> usize {
    const MEMBERS: u32 = 16;
    let config = Config {
        chunk_bytes: 2000,
        max_resident_groups: [12, 1000][seed as usize % 2],
        save_interval: Duration::from_millis(20),
        ..Config::default()
    };
    let (cluster, done) = (Cluster::new(Database::new(seed), config), AtomicBool::new(false));
    let start = cluster.database.toggle(by_member());
    for disk in disks {
        cluster.add(disk, ShardSet::ALL).await;
    }
    join_all([0, 1].map(|node| cluster.settle(node))).await;
    cluster.database.state.lock().hostile = true;
    let write = async {
        let random = &mut SmallRng::seed_from_u64(seed);
        for round in 1..=200 {
            sleep(Duration::from_millis(random.random_range(0..12))).await;
            cluster.database.write((0..random.random_range(1..4)).map(|_| {
                let members = Vec::from_iter((0..MEMBERS).filter(|member| *member < 6 || random.random()));
                let (id, row) =
                    team(random.random_range(0..6), members, *[0, 300, 900].choose(random).unwrap());
                (id, row.filter(|_| random.random_bool(0.8)))
            }));
            if round % 60 == 0 {
                restart(&cluster, round / 60 % 2, random.random()).await;
                cluster.start(round / 60 % 2).await;
            }
        }
        done.store(true, Relaxed);
    };
    let read = async |stream| {
        let (random, mut items) = (&mut SmallRng::seed_from_u64(seed * 10 + stream), 0);
        while !done.load(Relaxed) {
            sleep(Duration::from_millis(random.random_range(1..10))).await;
            let (first, head) = (random.random_range(0..MEMBERS), cluster.database.head_now());
            let at = Position(head.0.saturating_sub(random.random_range(0..12))).max(start);
            let want =
                [Want::Rows { at }, Want::Changes { after: at, through: head }].choose(random).cloned();
            let groups = groups_of(first..first + random.random_range(1..8));
            items += cluster.check(random.random_range(0..2), &groups, want.unwrap()).await.unwrap_or(0);
        }
        items
    };
    let items = tokio::join!(write, join_all((0..4).map(read))).1.into_iter().sum();
    join_all([0, 1].map(|node| cluster.stop(node))).await;
    items
}

#[tokio::test(start_paused = true)]
async fn shared_rows_are_right_at_any_position_through_evictions_and_power_cuts() {
    for seed in 0..8 {
        let disks = [(); 2].map(|()| MemoryDisk::default());
        let cut_power = async |cluster: &Cluster, node: usize, choice| {
            cluster.kill(node).await;
            disks[node].lose_power(choice);
        };
        assert!(run_at_random(seed, disks.clone().map(|disk| Arc::new(disk) as _), cut_power).await > 1000);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_of_shared_rows_race_the_writer_and_the_sweep_on_a_real_disk() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let disks = folders.each_ref().map(|folder| Arc::new(DirectoryDisk::new(folder.path())) as _);
    run_at_random(1, disks, async |cluster: &Cluster, node, _| cluster.stop(node).await).await;
}
