//! Disks that stay full or unreadable.

use std::time::Duration;

use sv_ports::StoreError;
use sv_store::Config;
use tokio::time::sleep;

use crate::database::*;
use crate::peers::pair;
use crate::scenarios::alone;

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_on_a_full_disk_gives_up_its_oldest_history_once() {
    let (cluster, disk) = alone(Config { retention: SECOND * 4000, ..Config::default() }).await;
    let mut positions = Vec::new();
    for _ in 0..6 {
        positions.push(cluster.database.put(0..100, 1));
        sleep(SECOND * 600).await;
    }
    cluster.kill(0).await;
    let before = disk.bytes();
    disk.set_full(true);
    cluster.start(0).await;
    sleep(SECOND * 60).await;
    assert!(disk.bytes() < before && cluster.status(0).has_failed);
    disk.set_full(false);
    cluster.settle(0).await;
    assert!(!cluster.status(0).has_failed);
    assert_eq!(cluster.check_changes(0, &by_a(1..2), positions[2]).await, Ok(300));
    assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Err(StoreError::TooOld));
}

#[tokio::test(start_paused = true)]
async fn history_that_stays_unreadable_is_replaced_from_the_peer() {
    for is_restarted in [false, true] {
        let (cluster, disk) = pair().await;
        sleep(2 * SECOND).await;
        disk.set_unreadable(true);
        if is_restarted {
            cluster.kill(1).await;
            cluster.start(1).await;
        }
        for _ in 0..20 {
            let _ = cluster.check_changes(1, &by_a(0..8), START).await;
            sleep(SECOND).await;
        }
        assert_eq!(cluster.check_changes(1, &by_a(0..8), START).await, Ok(80));
    }
}

#[tokio::test(start_paused = true)]
async fn history_that_is_unreadable_for_a_moment_now_and_then_is_kept() {
    let (cluster, disk) = alone(Config::default()).await;
    for round in 1..=3 {
        cluster.database.put(0..10, 1);
        sleep(2 * SECOND).await;
        disk.set_unreadable(true);
        assert!(cluster.check_changes(0, &by_a(1..2), START).await.is_err());
        sleep(3 * SECOND).await;
        disk.set_unreadable(false);
        sleep(3600 * SECOND).await;
        assert_eq!(cluster.check_changes(0, &by_a(1..2), START).await, Ok(10 * round));
    }
}
