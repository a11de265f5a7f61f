//! Store nodes die, pause, lose their disks, join and leave.

use std::time::Duration;

use anyhow::{Result, ensure};
use sv_checker::{Capture, Refetches, Transport, now};
use sv_testbed::{Cluster, ClusterOptions, Postgres, eventually};
use tokio::time::{sleep, timeout};

use super::{Stage, small, total};
use crate::scene::{PATIENCE, Scene, TEAMS, catch_up, header, visible_to};

const READ_FROM_SOURCE: &str = "sharedview_source_groups_read_total";

/// Leaves the history so far to the stores alone, by way of a leader that keeps very little of the log.
async fn trim_the_log(stage: &mut Stage) -> Result<()> {
    let from = now();
    let forgetful = stage.cluster().spawn_with("ingest", small().engine.flag("--replay-age", "1s"))?;
    stage.cluster().ingest[0].kill();
    stage.flows().await?;
    sleep(Duration::from_secs(2)).await;
    stage.flows().await?;
    drop(forgetful);
    stage.cluster().ingest[0].restart().await?;
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_other_copy_answers_for_a_node_that_is_killed_paused_or_wiped() -> Result<()> {
    let mut stage = Stage::start(small()).await?;
    stage.flows().await?;
    assert!(total(&stage.cluster().ingest, READ_FROM_SOURCE).await? > 100.0);
    trim_the_log(&mut stage).await?;
    let read = total(&stage.cluster().ingest, READ_FROM_SOURCE).await?;

    stage.cluster().store[0].kill();
    stage.flows().await?;
    stage.cluster().store[0].restart().await?;
    stage.cluster().wait_until_placed(3).await?;

    stage.cluster().store[1].pause();
    stage.flows().await?;
    stage.cluster().store[1].resume();

    // In turn, until no disk that saw the start is left.
    for index in 0..3 {
        stage.cluster().store[index].wipe()?;
        stage.cluster().store[index].restart().await?;
        stage.flows().await?;
        stage.cluster().wait_until_placed(3).await?;
    }
    assert_eq!(total(&stage.cluster().ingest, READ_FROM_SOURCE).await?, read);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_are_all_stopped_at_once_hand_their_history_to_a_new_one() -> Result<()> {
    let mut stage = Stage::start(small()).await?;
    stage.flows().await?;
    trim_the_log(&mut stage).await?;
    let newcomer = stage.cluster().spawn("store")?;
    stage.cluster().store.push(newcomer);
    stage.flows().await?;
    stage.cluster().wait_until_placed(4).await?;

    let stopped = stage.cluster().store[..3].iter_mut().map(|node| node.stop());
    assert!(futures::future::try_join_all(stopped).await?.iter().all(|status| status.success()));
    stage.flows().await?;
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_the_last_copy_of_a_history_is_down_its_clients_wait() -> Result<()> {
    let engine = small().engine.flag("--peer-patience", "10m");
    let mut stage = Stage::start(ClusterOptions { store: 2, engine, ..small() }).await?;
    let mut early = stage.scene.synced(&visible_to(6), Transport::LongPoll).await?;
    stage.flows().await?;
    trim_the_log(&mut stage).await?;

    let from = now();
    stage.cluster().store[0].kill();
    stage.cluster().store[1].wipe()?;
    // Not even the serve nodes remember the one that is down.
    for node in &mut stage.cluster().serve {
        node.respawn()?;
    }
    stage.cluster().store[1].respawn()?;
    stage.cluster().wait_until_healthy().await?;
    let head = stage.scene.commit("").await?;
    assert!(timeout(Duration::from_secs(6), early.catch_up(head)).await.is_err(), "from what history?");

    stage.cluster().store[0].restart().await?;
    catch_up(&mut early, head).await?;
    early.leave();
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn when_both_copies_are_lost_clients_refetch_only_if_the_log_has_moved_on() -> Result<()> {
    for is_trimmed in [false, true] {
        let engine = small().engine.flag("--peer-patience", "5s");
        let mut stage = Stage::start(ClusterOptions { store: 2, engine, ..small() }).await?;
        stage.flows().await?;
        if is_trimmed {
            trim_the_log(&mut stage).await?;
        }
        let from = now();
        stage.cluster().store.iter_mut().try_for_each(|node| node.wipe())?;
        stage.cluster().store.iter_mut().try_for_each(|node| node.respawn())?;
        stage.flows().await?;
        stage.scene.excuse(from, if is_trimmed { Refetches::All } else { Refetches::None });
        assert_eq!(stage.judge().await?.refetches >= 1, is_trimmed);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_missed_more_than_the_log_keeps_rebuild_themselves() -> Result<()> {
    let engine = small().engine.flag("--replay-age", "2s");
    let mut stage = Stage::start(ClusterOptions { engine, proxied: true, ..small() }).await?;
    stage.flows().await?;
    let (from, cluster) = (now(), stage.cluster());
    let starts = cluster.serve[0].metric("sharedview_log_starts_total").await?;
    cluster.store[0].kill();
    cluster.serve[0].set_nats_link(sv_testbed::Link::CUT);
    cluster.serve[0].nats_proxies[0].reset();
    sleep(Duration::from_secs(8)).await;
    // The leader remembers more than JetStream does here, and would repair the gap.
    cluster.ingest[0].restart().await?;
    cluster.serve[0].set_nats_link(Default::default());
    cluster.store[0].restart().await?;
    let rebuilt = || async {
        ensure!(cluster.store[0].metric("sharedview_log_starts_total").await? > 0.0, "the store has not");
        ensure!(cluster.serve[0].metric("sharedview_log_starts_total").await? > starts, "serve has not");
        Ok(())
    };
    eventually("both to start afresh", PATIENCE, rebuilt).await?;
    cluster.wait_until_placed(3).await?;
    // What it copied is now all that there is of the shards that these two shared.
    cluster.store[1].kill();
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_nodes_with_copies_of_one_disk_one_stops_and_comes_back_under_a_new_id() -> Result<()> {
    let mut stage = Stage::start(ClusterOptions { ingest: 2, ..small() }).await?;
    stage.flows().await?;
    let (from, leader) = (now(), stage.cluster().leader().await?);
    let nodes = &mut stage.cluster().ingest;
    let [original, copy] = [leader, 1 - leader].map(|index| nodes[index].data_dir().join("node-id"));
    nodes[1 - leader].kill();
    std::fs::copy(&original, &copy)?;
    nodes[1 - leader].respawn()?;
    let one_stops = async {
        loop {
            if let Some(index) = nodes.iter_mut().position(|node| node.exit_status().is_some()) {
                return index;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    let stopped = timeout(PATIENCE, one_stops).await?;
    assert!(nodes[stopped].log().contains("one --data-dir is a copy of the other"));
    assert_ne!(std::fs::read(original)?, std::fs::read(copy)?);
    nodes[stopped].restart().await?;
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

/// A pause stands for a disk that is slower than the import.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the import has outrun the store")]
async fn known_issue_an_import_waits_for_the_only_copy_of_a_shard() {
    assert_eq!(resume_after_an_import().await.unwrap(), 200, "the import has outrun the store");
}

/// Returns 200 if a client that was away gets past the import, and 409 if it must refetch.
async fn resume_after_an_import() -> Result<u16> {
    let postgres = Postgres::start().await?;
    postgres.execute(TEAMS).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let engine = small().engine.flag("--replay-bytes", "4MiB").flag("--peer-patience", "10m");
    let cluster = Cluster::start(
        &postgres.url(),
        ClusterOptions { store: 1, serve: 1, engine, proxied: true, ..small() },
    )
    .await?;
    cluster.wait_until_placed(1).await?;
    let mut scene = Scene::around(cluster.serve_urls(), cluster, postgres, capture)?;
    let (handle, offset) = scene.place(&visible_to(1)).await?;
    let is_dropped = || async {
        ensure!(scene.engine.serve[0].metric("sharedview_subscriptions").await? == 0.0);
        Ok(())
    };
    eventually("the subscription's end", PATIENCE, is_dropped).await?;

    scene.engine.store[0].pause();
    // The log cannot compress this text.
    let rows =
        "SELECT 1000 + n, 99, (SELECT string_agg(md5(n || ' ' || k), '') FROM generate_series(1, 32) k)";
    let mut head = 0;
    for from in (0..48_000).step_by(1000) {
        head = scene
            .commit(&format!("INSERT INTO tasks {rows} FROM generate_series({from}, {from} + 999) n"))
            .await?;
    }
    let source = scene.postgres.connect().await?;
    let is_saved = || async {
        let slots = format!(
            "SELECT FROM pg_replication_slots WHERE slot_name ^@ 'sharedview' AND confirmed_flush_lsn - '0/0' < {head} - 100000"
        );
        ensure!(source.query(&slots, &[]).await?.is_empty());
        Ok(())
    };
    // A leader that waited for the store would not get there.
    _ = eventually("the import to be saved", PATIENCE, is_saved).await;
    // A larger import would also overflow what NATS queues for the store, and what the leader remembers.
    scene.engine.store[0].nats_proxies[0].reset();
    scene.engine.ingest[0].restart().await?;
    scene.engine.store[0].resume();
    let answered = || async {
        let mut offset = offset.clone();
        while offset.split('_').next().unwrap().parse::<u64>()? < head {
            let page = scene.ask("GET", &visible_to(1), &[("handle", &handle), ("offset", &offset)]).await?;
            if page.status() == 409 {
                return Ok(409);
            }
            let next = header(&page, "electric-offset")?;
            ensure!(next != offset, "the node is at {offset}");
            offset = next;
        }
        Ok(200)
    };
    eventually("an answer", PATIENCE, answered).await
}
