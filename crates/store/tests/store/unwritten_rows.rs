//! Groups that change faster than the node will write them to its disk.

use std::time::Duration;

use sv_fixtures::Metric;
use sv_ports::Store;
use sv_store::Config;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;
use crate::scenarios::alone;
use crate::sort_memory::by_payload;

const SECOND: Duration = Duration::from_secs(1);

fn rationed() -> Config {
    Config { row_writes_per_second: 5, ..Config::default() }
}

/// Leaves group 1 with 20 rows that are on disk, and group 2 with 90 that are not.
async fn use_up_the_allowance(cluster: &Cluster) {
    cluster.database.put(0..20, 1);
    cluster.database.put(100..200, 2);
    assert_eq!(cluster.check_rows(0, &by_a(1..3)).await, Ok(120));
    (0..10).for_each(|_| _ = cluster.database.put(100..200, 2));
    cluster.database.put(100..110, 3);
    (0..3).for_each(|_| _ = cluster.database.put(110..200, 2));
    sleep(2 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_crash_costs_a_fill_of_only_the_groups_that_had_not_been_written() {
    for (quiet_time, fills) in [(Duration::ZERO, 2), (120 * SECOND, 1)] {
        let (cluster, disk) = alone(rationed()).await;
        use_up_the_allowance(&cluster).await;
        sleep(quiet_time).await;
        cluster.kill(0).await;
        disk.lose_power(0);
        cluster.start(0).await;
        assert_eq!((cluster.check_rows(0, &by_a(1..2)).await, cluster.source_reads()), (Ok(20), 1));
        assert_eq!((cluster.check_rows(0, &by_a(2..3)).await, cluster.source_reads()), (Ok(90), fills));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_stopped_writes_them_first() {
    let (cluster, _) = alone(rationed()).await;
    use_up_the_allowance(&cluster).await;
    cluster.stop(0).await;
    cluster.start(0).await;
    assert_eq!((cluster.check_rows(0, &by_a(1..3)).await, cluster.source_reads()), (Ok(110), 1));
}

#[tokio::test(start_paused = true)]
async fn groups_that_outgrow_the_cache_or_are_pushed_out_are_read_from_disk() {
    let (cluster, disk) =
        alone(Config { cached_row_bytes: 64 << 10, row_writes_per_second: 0, ..rationed() }).await;
    (0..300).for_each(|a| _ = cluster.database.put(a * 20..(a + 1) * 20, a));
    for a in 0..300 {
        assert_eq!(cluster.check_rows(0, &by_a(a..a + 1)).await, Ok(20));
    }
    cluster.database.put(10..1010, 0);
    sleep(30 * SECOND).await;
    let scans = disk.scans();
    assert_eq!((cluster.check_rows(0, &by_a(0..300)).await, cluster.source_reads()), (Ok(6000), 300));
    assert!(disk.scans() > scans);
}

#[tokio::test(start_paused = true)]
async fn idle_groups_leave_memory_and_still_follow_the_log_without_the_tree() {
    let cached_bytes = Metric::named("sharedview_store_cached_row_bytes");
    let _recording = metrics::set_default_local_recorder(&cached_bytes);
    let (cluster, disk) =
        alone(Config { cached_row_bytes: 1 << 20, row_writes_per_second: 0, ..rationed() }).await;
    (0..50).for_each(|a| _ = cluster.database.put(a * 200..(a + 1) * 200, a));
    assert_eq!(cluster.check_rows(0, &by_a(0..50)).await, Ok(10_000));
    sleep(SECOND + SECOND / 2).await;
    let (before, scans) = (cached_bytes.gauge(), disk.scans());
    sleep(40 * SECOND).await;
    assert!(cached_bytes.gauge() < before * 0.7, "{} of {before}", cached_bytes.gauge());
    (0..50).for_each(|a| _ = cluster.database.put(a * 200..a * 200 + 150, 49 - a));
    assert_eq!((cluster.check_rows(0, &by_a(0..50)).await, cluster.source_reads()), (Ok(10_000), 1));
    assert_eq!(disk.scans(), scans);
}

#[tokio::test(start_paused = true)]
async fn the_first_rows_of_many_cached_groups_take_no_read_of_the_disk_or_the_history() {
    let ((cluster, disk), groups) = (alone(Config::default()).await, by_a(0..50));
    (0..50).for_each(|a| _ = cluster.database.put(a * 40..(a + 1) * 40, a));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(2000));
    for round in 0..40 {
        let at = (0..50).map(|a| cluster.database.put(a * 40 + round..a * 40 + round + 1, a)).max().unwrap();
        sleep(2 * SECOND).await;
        let (read, want) = (cluster.request(&groups, by_payload(at, 10), 1 << 20), by_payload(at, 10));
        let bytes_read = disk.bytes_read();
        let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
        assert!(page.items == cluster.database.state.lock().answer(&groups, &want)[..10]);
        assert_eq!(disk.bytes_read(), bytes_read);
    }
}

/// As in a list of what is due next, each group's first row is the one that goes.
#[tokio::test(start_paused = true)]
async fn a_group_whose_first_row_has_gone_is_opened_for_nothing_only_once() {
    let sorts = Metric::named("sharedview_store_sorts_total");
    let _recording = metrics::set_default_local_recorder(&sorts);
    let ((cluster, _), groups) = (alone(Config::default()).await, by_a(0..50));
    let task = |id| ((TABLES[0], id), Some(row(id, id % 50, None, &format!("{id:03}"))));
    let opened_at = async |at| {
        let (before, read) = (sorts.count(), cluster.request(&groups, by_payload(at, 2), 1 << 20));
        let page = cluster.call(0, async |node| node.read(read.clone()).await).await.unwrap().unwrap();
        assert!(page.items == cluster.database.state.lock().answer(&groups, &read.want)[..2]);
        sorts.count() - before
    };
    cluster.database.write((0..500).map(task));
    assert_eq!(cluster.check_rows(0, &groups).await, Ok(500));
    assert!(opened_at(cluster.database.put(1000..1001, 99)).await >= 50);
    let at = cluster.database.write((0..50).map(|id| ((TABLES[0], id), None)));
    opened_at(at).await;
    assert!(opened_at(at).await <= 6);
}
