//! Reads of many groups, nearly all of them empty, as a large subquery makes them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use sv_model::{Edge, Group, Key, Order, OrderedRange, SortColumn, SortType};
use sv_ports::{Read, Store, Tab, Want};
use sv_store::Config;
use tokio::time::{sleep, timeout};

use crate::database::*;
use crate::scenarios::alone;

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn empty_groups_are_read_and_evicted_without_searching_the_disk_for_their_rows() {
    let (cluster, disk) = alone(Config { max_resident_groups: 6000, ..Config::default() }).await;
    cluster.database.put(0..10, 4321);
    assert_eq!(cluster.check_rows(0, &by_a(0..5000)).await, Ok(10));
    assert_eq!(cluster.check_rows(0, &by_a(5000..10_000)).await, Ok(0));
    sleep(5 * SECOND).await;
    assert!(cluster.status(0).resident_groups <= 6000);
    assert!(disk.scans() < 20, "{} scans", disk.scans());
    assert_eq!(cluster.source_reads(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_was_empty_has_the_right_rows_before_and_after_its_first_change_and_a_crash() {
    let (cluster, _) = alone(Config::default()).await;
    let (groups, early) = (by_a(0..3000), cluster.database.put(0..1, 2999));
    cluster.database.put(0..1, 5000);
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(0));
    assert_eq!(cluster.check(0, &groups, Want::Rows { at: early }).await, Ok(1));
    let before = cluster.database.head_now();
    cluster.database.put(1..4, 1500);
    for _ in 0..2 {
        assert_eq!(cluster.check_rows(0, &groups).await, Ok(3));
        assert_eq!(cluster.check(0, &groups, Want::Rows { at: before }).await, Ok(0));
        sleep(2 * SECOND).await;
        cluster.kill(0).await;
        cluster.start(0).await;
    }
    assert_eq!(cluster.source_reads(), 1);
}

#[tokio::test(start_paused = true)]
async fn rows_written_during_a_large_fill_reach_every_part_of_it() {
    let (cluster, _) = alone(Config::default()).await;
    cluster.database.state.lock().fill_delay = SECOND;
    let groups = by_a(0..3000);
    let write = async {
        sleep(SECOND / 2).await;
        (0..30).for_each(|id| _ = cluster.database.put(id..id + 1, id * 100));
    };
    assert_eq!(tokio::join!(cluster.check_rows(0, &groups), write).0, Ok(0));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(30));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_empty_groups_does_not_evict_those_that_are_in_use() {
    let (cluster, _) = alone(Config { max_resident_groups: 1000, ..Config::default() }).await;
    cluster.database.put(0..10, 0);
    for _ in 0..2 {
        assert_eq!(cluster.check_rows(0, &by_a(0..100)).await, Ok(10));
        sleep(3 * SECOND).await;
    }
    for first in (100..10_000).step_by(500) {
        assert_eq!(cluster.check_rows(0, &by_a(first..first + 500)).await, Ok(0));
        sleep(SECOND).await;
    }
    let fills = cluster.source_reads();
    assert_eq!((cluster.check_rows(0, &by_a(0..100)).await, cluster.source_reads()), (Ok(10), fills));
    assert!(cluster.status(0).resident_groups <= 1000);
}

#[tokio::test(start_paused = true)]
async fn a_wide_ordered_read_is_right_at_any_position_while_it_is_repeated_in_the_background() {
    let (cluster, _) = alone(Config::default()).await;
    let (groups, mut positions) = (by_a(0..3000), Vec::new());
    let order = Order {
        columns: vec![SortColumn { slot: 0, ty: SortType::Integer, descending: true, nulls_first: true }],
    };
    let [from, to] = Edge::outermost();
    let range = Arc::new(OrderedRange::new(order, [from, to], 5));
    for round in 0..6 {
        // Each round takes the last one's first rows to another group, and adds some before them.
        positions.push(cluster.database.put(10 * round..10 * round + 20, round * 400));
        sleep(5 * SECOND).await;
        for (at, rows) in positions.iter().copied().zip((20..).step_by(10)) {
            assert_eq!(cluster.check(0, &groups, Want::Ordered { at, range: range.clone() }).await, Ok(rows));
        }
    }

    let (tab, charges) = Tab::open();
    let want = Want::Ordered { at: cluster.database.head_now(), range };
    let read = Read { tab: Some(tab), ..cluster.request(&groups, want, 4096) };
    cluster.call(0, async |node| node.read(read).await).await.unwrap().unwrap();
    timeout(SECOND, charges.count()).await.expect("the repetitions keep the tab, and so its call, open");
}

#[tokio::test(start_paused = true)]
async fn the_long_keys_of_empty_groups_count_towards_both_bounds() {
    let by_bytes = Config { max_resident_bytes: 100 << 10, ..Config::default() };
    for config in [by_bytes, Config { max_resident_groups: 800, ..Config::default() }] {
        let (cluster, _) = alone(config).await;
        for number in 0..100 {
            let key = Key::new([Some(format!("{number:10000}").as_bytes())]);
            let groups = [Group { key, ..by_a(0..1).remove(0) }];
            let read = cluster.request(&groups, Want::Rows { at: cluster.database.head_now() }, 4096);
            let page = cluster.call(0, async |node| node.read(read).await).await.unwrap().unwrap();
            assert!(page.items.is_empty() && page.filled_bytes >= 10_000, "{page:?}");
        }
        sleep(3 * SECOND).await;
        assert!(cluster.status(0).resident_groups <= 10, "{:?}", cluster.status(0));
    }
}
