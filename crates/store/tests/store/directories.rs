//! Directories: that they lack no key, and what they save the source.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use sv_fixtures::MemoryDisk;
use sv_model::{Directory, DirectoryRead, KeyFilter, Position};
use sv_ports::Store;
use sv_store::Config;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;

async fn pair() -> Arc<Cluster> {
    Cluster::on(&[Arc::new(MemoryDisk::default()), Arc::new(MemoryDisk::default())], Config::default()).await
}

async fn ask(cluster: &Cluster, node: usize, through: Position) -> Option<Directory> {
    let (history, arrangement) = (cluster.commits_read(through).history, arrangement(0, &[1]).id());
    let read = DirectoryRead { history, arrangement, through, limit_bytes: 1 << 20 };
    cluster.call(node, async |node| node.directory(read).await).await?.ok()
}

#[tokio::test(start_paused = true)]
async fn after_one_scan_no_node_asks_the_source_about_an_empty_group() {
    let cluster = pair().await;
    let at = cluster.database.put(0..10, 11);
    assert_eq!(ask(&cluster, 0, at).await, None);
    sleep(Duration::from_secs(1)).await;
    assert!(ask(&cluster, 0, at).await.is_some());
    // The other node copies the directory once it has had a group to fill.
    assert_eq!(cluster.check_rows(1, &by_a(11..12)).await, Ok(10));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.check_rows(0, &by_a(20..50)).await, Ok(0));
    assert_eq!(cluster.check_rows(1, &by_a(50..80)).await, Ok(0));
    assert_eq!((cluster.source_reads(), cluster.database.state.lock().scans), (1, 1));
    cluster.database.put(10..13, 90);
    cluster.database.put(13..15, 60);
    assert_eq!(cluster.check_rows(1, &by_a(50..99)).await, Ok(5));
}

#[tokio::test(start_paused = true)]
async fn a_directory_lacks_no_key_under_writes_odd_snapshots_truncation_and_restarts() {
    let mut checked = 0;
    for seed in 0..20 {
        let (cluster, mut random) = (pair().await, SmallRng::seed_from_u64(seed));
        cluster.database.state.lock().hostile = true;
        cluster.database.state.lock().fill_delay = Duration::from_millis(300);
        for a in 0..200 {
            let (id, node) = (random.random_range(0..30), random.random_range(0..2));
            let through = cluster.database.put(id..id + 1, a);
            match random.random_range(0..60) {
                0 => _ = cluster.database.truncate(TABLES[0]),
                1 => {
                    cluster.kill(node).await;
                    cluster.start(node).await;
                }
                _ => sleep(Duration::from_millis(random.random_range(0..150))).await,
            }
            let Some(Directory { since, keys }) = ask(&cluster, node, through).await else { continue };
            let (state, by) = (cluster.database.state.lock(), arrangement(0, &[1]).by);
            for at in [since.0, random.random_range(since.0..=since.max(through).0), since.max(through).0] {
                let mut rows = state
                    .answer(&[group(&arrangement(0, &[]), &[])], &sv_ports::Want::Rows { at: Position(at) })
                    .into_iter()
                    .flat_map(|item| item.new);
                assert!(
                    rows.all(|row| keys.may_have(KeyFilter::hash(by.key(&row).encoded()))),
                    "seed {seed}"
                );
            }
            checked += 1;
        }
    }
    assert!(checked > 1000, "only {checked} directories were given");
}

#[tokio::test(start_paused = true)]
async fn a_small_arrangement_is_filled_whole_after_many_single_fills_and_a_large_one_is_not() {
    for (distinct, is_read_ahead) in [(100, true), (1_000_000, false)] {
        let cluster = Cluster::on(&[Arc::new(MemoryDisk::default())], Config::default()).await;
        cluster.database.commit(Default::default(), |catalog, _, _| {
            let table = Arc::make_mut(catalog.tables.get_mut(&TABLES[0]).unwrap());
            table.columns.iter_mut().for_each(|column| column.distinct = Some(distinct));
        });
        (0..100).for_each(|a| _ = cluster.database.put(2 * a..2 * a + 2, a));
        for a in 0..16 {
            assert_eq!(cluster.check_rows(0, &by_a(a..a + 1)).await, Ok(2));
        }
        sleep(Duration::from_secs(2)).await;
        cluster.database.put(40..41, 21);
        let earlier = cluster.source_reads();
        for a in 16..110 {
            cluster.check_rows(0, &by_a(a..a + 1)).await.unwrap();
        }
        assert_eq!(cluster.source_reads() - earlier, if is_read_ahead { 0 } else { 94 });
    }
}
