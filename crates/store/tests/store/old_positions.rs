//! Reads at one old position after another, as a client that is catching up makes them.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use sv_fixtures::MemoryDisk;
use sv_model::{Edge, Group, Order, OrderedRange, Position, SortColumn, SortType};
use sv_ports::{Store, Want};
use sv_store::Config;

use crate::cluster::Cluster;
use crate::database::*;
use crate::scenarios::alone;

const ROWS: u32 = 200;

fn first_rows(at: Position) -> Want {
    let column = |slot| SortColumn { slot, ty: SortType::Bytes, descending: false, nulls_first: false };
    let (order, [from, to]) = (Order { columns: vec![column(PAYLOAD), column(0)] }, Edge::outermost());
    Want::Ordered { at, range: Arc::new(OrderedRange::new(order, [from, to], 10)) }
}

/// Each commit rewrites a tenth of the group, but a few rows that sort first never change. Returns the bytes that the
/// disk gives for reading the first rows at every fourth commit.
async fn bytes_read(commits: u32) -> usize {
    let (cluster, disk) = alone(Config { chunk_bytes: 2 << 10, cache_bytes: 0, ..Config::default() }).await;
    let (database, groups) = (&cluster.database, by_a(1..2));
    database.put(0..ROWS, 1);
    database.write((ROWS..ROWS + 3).map(|id| ((TABLES[0], id), Some(row(id, 1, None, "")))));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(ROWS as usize + 3));
    let tenth = |commit: u32| commit % 10 * ROWS / 10..(commit % 10 + 1) * ROWS / 10;
    let positions = Vec::from_iter((0..commits).map(|commit| database.put(tenth(commit), 1)));
    cluster.settle(0).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let before = disk.bytes_read();
    for at in positions.into_iter().step_by(4) {
        let read = cluster.request(&groups, first_rows(at), 1 << 20);
        let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
        assert!(page.items == database.state.lock().answer(&groups, &first_rows(at))[..10]);
    }
    disk.bytes_read() - before
}

#[tokio::test(start_paused = true)]
async fn ordered_reads_along_a_history_do_not_each_read_all_the_rest_of_it() {
    let (short, long) = (bytes_read(100).await, bytes_read(800).await);
    assert!(long < 16 * short, "eight times the history cost {long} bytes against {short}");
}

#[tokio::test(start_paused = true)]
async fn nor_do_reads_of_all_the_rows() {
    let (cluster, disk) = alone(Config { chunk_bytes: 2 << 10, ..Config::default() }).await;
    let (database, groups) = (&cluster.database, by_a(1..2));
    let positions = Vec::from_iter((0..16).map(|commit| database.put(commit * 20..commit * 20 + ROWS, 1)));
    cluster.check_rows(0, &groups).await.unwrap();
    let mut sizes = vec![disk.bytes()];
    for at in &positions[..8] {
        cluster.check(0, &groups, Want::Rows { at: *at }).await.unwrap();
        sizes.push(disk.bytes());
    }
    assert!(sizes[8] - sizes[0] < 2 * (sizes[1] - sizes[0]), "each read sorted the history again: {sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_few_large_transactions_are_undone_without_being_sorted_on_disk() {
    let (cluster, disk) = alone(Config { chunk_bytes: 2 << 10, ..Config::default() }).await;
    let (database, groups) = (&cluster.database, by_a(1..2));
    let delete = |ids: std::ops::Range<u32>| database.write(ids.map(|id| ((TABLES[0], id), None)));
    // Rows come and go, change in small and in large transactions, leave for another group, and come back.
    let positions = [
        database.put(0..1000, 1),
        database.put(998..1002, 1),
        database.put(1000..4000, 1),
        database.put(500..503, 2),
        database.put(400..1500, 1),
        delete(2000..4000),
        database.put(2999..3001, 1),
        database.put(0..700, 2),
        delete(1000..1002),
        database.put(100..600, 1),
    ];
    cluster.check_rows(0, &groups).await.unwrap();
    let before = disk.bytes();
    for at in positions {
        cluster.check(0, &groups, Want::Rows { at }).await.unwrap();
    }
    assert!(disk.bytes() < before + 2000, "the disk grew from {before} bytes to {}", disk.bytes());
}

#[tokio::test(start_paused = true)]
async fn rows_that_have_come_and_gone_since_take_no_room_in_a_page() {
    let (cluster, _) = alone(Config { chunk_bytes: 2 << 10, ..Config::default() }).await;
    let (database, groups) = (&cluster.database, by_a(1..2));
    let want = Want::Rows { at: database.put(0..10, 1) };
    cluster.check_rows(0, &groups).await.unwrap();
    database.put(10..5000, 1);
    database.write((10..5000).map(|id| ((TABLES[0], id), None)));
    cluster.settle(0).await;
    let read = cluster.request(&groups, want, 4096);
    let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
    assert_eq!((page.items.len(), page.more), (10, None));
}

#[tokio::test(start_paused = true)]
async fn only_the_first_reader_of_a_small_group_pays_for_the_large_transactions_since() {
    let (cluster, disk) = alone(Config { chunk_bytes: 2 << 10, cache_bytes: 0, ..Config::default() }).await;
    let (database, groups) = (&cluster.database, by_a(1..2));
    let positions = [database.put(0..10, 1), database.put(8..12, 1)];
    cluster.check_rows(0, &groups).await.unwrap();
    database.put(5..5000, 1);
    database.write((7..5000).map(|id| ((TABLES[0], id), None)));
    tokio::time::sleep(Duration::from_secs(2)).await;
    for at in positions {
        let mut costs = Vec::new();
        for limit_bytes in [4096, 4096, 1] {
            database.put(3..4, 1);
            let (before, want) = (disk.bytes_read(), Want::Rows { at });
            let items =
                cluster.read(&[0], cluster.request(&groups, want.clone(), limit_bytes)).await.unwrap();
            assert!(items == database.state.lock().answer(&groups, &want));
            costs.push(disk.bytes_read() - before);
        }
        assert!(10 * (costs[1] + costs[2]) < costs[0], "the readers cost {costs:?} bytes");
    }
}

/// Makes 3,000 groups of one row resident, and then rewrites each of the rows three times, in small commits. With no
/// cache, each search of the history shows in the bytes that the disk gives. Returns the position before the rewrites.
async fn busy_team() -> (Arc<Cluster>, MemoryDisk, Vec<Group>, Position) {
    let retention = Duration::from_secs(800);
    let (cluster, disk) = alone(Config { cache_bytes: 0, retention, ..Config::default() }).await;
    let rewrite = |round: u32| {
        for first in (0..3000).step_by(30) {
            let task = |id| {
                ((TABLES[0], id), Some(row(id, id, None, &format!("{}", (id + 1) * (round + 7) % 3001))))
            };
            cluster.database.write((first..first + 30).map(task));
        }
    };
    rewrite(0);
    let (groups, before) = (by_a(0..3000), cluster.database.head_now());
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(3000));
    (1..4).for_each(rewrite);
    tokio::time::sleep(retention / 4).await;
    (cluster, disk, groups, before)
}

/// The bytes that the disk gives for the first page of a read, which must be right.
async fn bytes_of_page(cluster: &Cluster, disk: &MemoryDisk, groups: &[Group], want: Want) -> usize {
    let (read, before) = (cluster.request(groups, want.clone(), 16 << 10), disk.bytes_read());
    let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
    assert!(
        page.items.len() >= 10
            && cluster.database.state.lock().answer(groups, &want).starts_with(&page.items)
    );
    disk.bytes_read() - before
}

#[tokio::test(start_paused = true)]
async fn a_page_of_many_groups_changes_does_not_search_the_history_for_each_group() {
    let (cluster, disk, groups, after) = busy_team().await;
    let want = Want::Changes { after, through: cluster.database.head_now() };
    let bytes = bytes_of_page(&cluster, &disk, &groups, want).await;
    assert!(bytes < 100_000, "{bytes} bytes were read");
    assert_eq!(cluster.check_changes(0, &groups, after).await, Ok(9000));
}

#[tokio::test(start_paused = true)]
async fn nor_do_their_first_rows_at_an_old_position() {
    let (cluster, disk, groups, before) = busy_team().await;
    bytes_of_page(&cluster, &disk, &groups, first_rows(cluster.database.head_now())).await;
    let bytes = bytes_of_page(&cluster, &disk, &groups, first_rows(before)).await;
    assert!(bytes < 1_000_000, "{bytes} bytes were read");
}

#[tokio::test(start_paused = true)]
async fn many_groups_changes_are_right_across_a_large_transaction_and_a_stretch_of_other_groups() {
    let (cluster, _, groups, after) = busy_team().await;
    let payload = "x".repeat(100);
    cluster.database.write((0..9000).map(|id| ((TABLES[0], id), Some(row(id, id % 3000, None, &payload)))));
    (0..100).for_each(|part| _ = cluster.database.put(10_000 + 100 * part..10_100 + 100 * part, 5000));
    cluster.database.put(0..5, 7);
    cluster.check_changes(0, &groups, after).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_page_of_many_groups_changes_does_not_read_all_the_large_rows_of_a_transaction() {
    let (cluster, disk, groups, _) = busy_team().await;
    let (after, mut random) = (cluster.database.head_now(), SmallRng::seed_from_u64(0));
    let payload = String::from_iter((0..300_000).map(|_| random.random_range('a'..='z')));
    let through =
        cluster.database.write((0..50).map(|id| ((TABLES[0], id), Some(row(id, id, None, &payload)))));
    cluster.settle(0).await;
    let (read, before) =
        (cluster.request(&groups, Want::Changes { after, through }, 16 << 10), disk.bytes_read());
    cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
    let bytes = disk.bytes_read() - before;
    assert!(bytes < 20 * payload.len(), "{bytes} bytes were read");
    assert_eq!(cluster.check_changes(0, &groups, after).await, Ok(50));
}

/// The first rows are all in one group that never changes, so only the choice of rows can need the history.
#[tokio::test(start_paused = true)]
async fn windows_that_read_small_groups_at_a_few_old_positions_undo_the_later_changes_once() {
    let ((cluster, disk), groups) = (alone(Config { cache_bytes: 0, ..Config::default() }).await, by_a(0..6));
    let database = &cluster.database;
    database.write((1000..1020).map(|id| ((TABLES[0], id), Some(row(id, 5, None, "")))));
    let rewrite = |_| (0..5).map(|a| database.put(a * 40..(a + 1) * 40, a)).max().unwrap();
    let positions = Vec::from_iter((0..20).map(rewrite));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(220));
    tokio::time::sleep(Duration::from_secs(2)).await;
    let round = async |places: &[usize]| {
        let before = disk.bytes_read();
        for want in places.iter().map(|place| first_rows(positions[*place])) {
            let read = cluster.request(&groups, want.clone(), 1 << 20);
            let page = cluster.call(0, async |node| node.read(read).await).await.unwrap().unwrap();
            assert!(page.items == database.state.lock().answer(&groups, &want)[..10]);
        }
        disk.bytes_read() - before
    };
    round(&[19; 5]).await;
    assert!(round(&[12, 6, 0]).await > 0);
    assert_eq!(round(&[0, 19, 6, 12, 0]).await, 0);
}

/// A reader who is on time has passed each position. The first rows are in a group that never changes, so only the choice of
/// groups could need the history, which the late readers would each search from their position to its end.
#[tokio::test(start_paused = true)]
async fn late_readers_of_many_groups_first_rows_read_no_history() {
    let retention = Duration::from_secs(800);
    let (cluster, disk) = alone(Config { cache_bytes: 0, retention, ..Config::default() }).await;
    let (database, groups) = (&cluster.database, by_a(0..3001));
    database.write((5000..5020).map(|id| ((TABLES[0], id), Some(row(id, 3000, None, "")))));
    let mut positions = Vec::new();
    for round in 0..6 {
        let task = |id| ((TABLES[0], id), Some(row(id, id, None, &format!("{}", 9 - round))));
        positions.extend((0..3).map(|part| database.write((part * 1000..part * 1000 + 1000).map(task))));
        bytes_of_page(&cluster, &disk, &groups, first_rows(database.head_now())).await;
    }
    tokio::time::sleep(retention / 4).await;
    for at in positions.into_iter().skip(3).rev() {
        assert_eq!(bytes_of_page(&cluster, &disk, &groups, first_rows(at)).await, 0);
    }
}

/// With small chunks a few groups count as many, so their first keys are extended through the history in both directions.
#[tokio::test(start_paused = true)]
async fn first_rows_are_right_for_readers_at_any_positions_in_any_sequence() {
    for (seed, cached_row_bytes) in (0..12).zip([0, 1 << 20].into_iter().cycle()) {
        let (cluster, disk) =
            alone(Config { chunk_bytes: 4 << 10, cached_row_bytes, ..Config::default() }).await;
        let (database, groups, mut random) = (&cluster.database, by_a(0..40), SmallRng::seed_from_u64(seed));
        let mut positions = vec![database.put(1000..1010, 0)];
        for _ in 0..300 {
            for _ in 0..random.random_range(0..5) {
                let (id, payload) = (random.random_range(0..100), random.random_range(100..1000).to_string());
                let new =
                    random.random_bool(0.8).then(|| row(id, random.random_range(0..40), None, &payload));
                positions.push(database.write([((TABLES[0], id), new)]));
            }
            let lateness = random.random_range(0..positions.len()) >> random.random_range(0..10);
            bytes_of_page(&cluster, &disk, &groups, first_rows(positions[positions.len() - 1 - lateness]))
                .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cached_group_that_is_seldom_read_in_order_is_sorted_afresh_without_its_history() {
    let retention = Duration::from_secs(800);
    let (cluster, disk) = alone(Config { cache_bytes: 0, retention, ..Config::default() }).await;
    let (database, groups) = (&cluster.database, by_a(1..2));
    let at = database.put(0..20, 1);
    for _ in 0..5 {
        bytes_of_page(&cluster, &disk, &groups, first_rows(at)).await;
    }
    for id in 0..4 {
        database.put(id..id + 1, 1);
        tokio::time::sleep(retention / 6).await;
    }
    assert_eq!(bytes_of_page(&cluster, &disk, &groups, first_rows(database.head_now())).await, 0);
}
