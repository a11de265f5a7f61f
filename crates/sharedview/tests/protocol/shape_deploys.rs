//! Deploys, canaries and rollbacks of named shapes, on nodes that keep their data directories and on nodes that do not.

use std::fs;

use anyhow::{Result, ensure};
use sv_testbed::{Cluster, ClusterOptions, Engine, Link, Node, Postgres, eventually};
use tempfile::NamedTempFile;

use crate::client::PATIENCE;
use crate::shape_changes::{LOOSE, change, file_of, logs, refuses, revised, rows, tight, user, warns};
use crate::{TASKS, options};

/// A cluster that has no node with shapes yet.
pub async fn cluster() -> Result<(Postgres, Cluster)> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let engine = options(&["--secret", "sixteen-bytes-long", "--peer-secret", "the-secret-of-the-peers"]);
    let size = ClusterOptions {
        nats_servers: 1,
        ingest: 1,
        store: 1,
        serve: 0,
        engine,
        proxied: true,
        ..Default::default()
    };
    let cluster = Cluster::start(&postgres.url(), size).await?;
    Ok((postgres, cluster))
}

/// A healthy serve node that began with an empty data directory.
pub async fn container(cluster: &Cluster, shapes: &str) -> Result<(NamedTempFile, Node)> {
    let (file, flags) = file_of(shapes)?;
    let mut node = cluster.spawn_with("serve", flags)?;
    node.wait_until_healthy().await?;
    Ok((file, node))
}

pub async fn serves(engine: &Engine, expected: &[u32]) -> Result<()> {
    eventually("the rows", PATIENCE, async || {
        let rows = rows(engine, "mine").await?;
        ensure!(rows == expected, "{rows:?}");
        Ok(())
    })
    .await
}

/// The first rows that the node gives, whatever it may give later.
pub async fn first_rows(engine: &Engine) -> Result<Vec<u32>> {
    eventually("rows", PATIENCE, || rows(engine, "mine")).await
}

pub async fn is_unhealthy(engine: &Engine, reason: &str) -> Result<()> {
    eventually(reason, PATIENCE, async || {
        let (status, body) = engine.get("/v1/health").await?;
        assert_ne!(status, 200, "{body}");
        ensure!(body.contains(reason), "{body}");
        Ok(())
    })
    .await
}

pub async fn stop_once_recorded(engine: &mut Engine) -> Result<()> {
    let record = engine.data_dir().join("shapes-in-force.json");
    eventually("the record", PATIENCE, async || Ok(fs::metadata(&record)?)).await?;
    engine.stop().await.map(drop)
}

pub async fn drop_slots(postgres: &Postgres) -> Result<()> {
    let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    eventually("no slot", PATIENCE, || postgres.execute(drop)).await
}

#[tokio::test]
async fn a_tightening_outlasts_the_log_the_slot_and_every_data_directory() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let loose = format!("revision = 1{LOOSE}");
    let (file, flags) = file_of(&loose)?;
    let mut engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    change(&engine, &file, &format!("revision = 2{}", tight()))?;
    serves(&engine, &[1]).await?;
    engine.wipe()?;
    drop_slots(&postgres).await?;
    fs::write(&file, loose)?;
    engine.restart().await?;
    refuses(&engine, "added, mine, retired").await?;
    fs::write(&file, format!("revision = 2{}", tight()))?;
    assert_eq!(first_rows(&engine).await?, [1]);
    Ok(())
}

/// An engine that is stopped, where another build has put in force a tight file with this line. Its own is still `LOOSE`.
async fn after_another_build(postgres: &Postgres, line: &str) -> Result<(NamedTempFile, Engine)> {
    postgres.execute(TASKS).await?;
    let (file, flags) = file_of(LOOSE)?;
    let mut engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    change(&engine, &file, &format!("revision = 7\n# the line\n{}", tight()))?;
    serves(&engine, &[1]).await?;
    engine.wipe()?;
    drop_slots(postgres).await?;
    let rewrite = format!(
        "UPDATE sharedview.facts SET message = replace(message::text, '# the line', $${line}$$)::json"
    );
    postgres.execute(&rewrite).await?;
    fs::write(&file, LOOSE)?;
    Ok((file, engine))
}

#[tokio::test]
async fn a_file_in_force_is_still_served_although_a_new_one_may_not_write_months_so() -> Result<()> {
    let postgres = Postgres::start().await?;
    let (file, mut engine) = after_another_build(&postgres, "limits.max_offset_age = '1M'").await?;
    engine.restart().await?;
    refuses(&engine, "added, mine, retired").await?;
    engine.stop().await?;
    fs::write(&file, tight())?;
    engine.restart().await?;
    warns(&engine, "a higher `revision`").await?;
    assert_eq!(first_rows(&engine).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn a_file_in_force_that_cannot_be_read_serves_nothing_until_it_is_replaced() -> Result<()> {
    for by_signal in [true, false] {
        let postgres = Postgres::start().await?;
        let (file, mut engine) = after_another_build(&postgres, "limits.of_a_later_build = 1").await?;
        engine.respawn()?;
        is_unhealthy(&engine, "of_a_later_build").await?;
        assert!(rows(&engine, "mine").await.is_err());
        let replacement = format!("revision = 8{LOOSE}");
        if by_signal {
            change(&engine, &file, &replacement)?;
        } else {
            stop_once_recorded(&mut engine).await?;
            fs::write(&file, replacement)?;
            engine.respawn()?;
        }
        engine.wait_until_healthy().await?;
        serves(&engine, &[1, 2]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_node_that_slept_through_a_change_and_a_restore_takes_the_change() -> Result<()> {
    let (postgres, mut cluster) = cluster().await?;
    let ((file, mut first), (_file, sleeper)) =
        (container(&cluster, LOOSE).await?, container(&cluster, LOOSE).await?);
    // This shows that the sleeper has finished its start, and that a file may be larger than a message of the log.
    change(
        &first,
        &file,
        &format!("revision = 1{}\n# {}", LOOSE.replace("retired", "early"), "x".repeat(3 << 20)),
    )?;
    eventually("the large file", PATIENCE, || rows(&sleeper, "early")).await?;
    sleeper.pause();
    change(&first, &file, &revised(2, &tight()))?;
    serves(&first, &[1]).await?;
    first.kill();
    cluster.ingest[0].stop().await?;
    drop_slots(&postgres).await?;
    postgres.execute("DELETE FROM sharedview.facts").await?;
    cluster.ingest[0].restart().await?;
    sleeper.resume();
    assert_eq!(first_rows(&sleeper).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn a_node_that_starts_with_a_bad_file_changes_nothing_and_waits_for_the_migration() -> Result<()> {
    let (postgres, cluster) = cluster().await?;
    let good = format!("revision = 1{LOOSE}");
    let ((file, mut first), (_file, second)) =
        (container(&cluster, &good).await?, container(&cluster, &good).await?);
    let early = format!("revision = 2{}", LOOSE.replace("owner >=", "author ="));

    let (_file, flags) = file_of(&early)?;
    is_unhealthy(&*cluster.spawn_with("serve", flags)?, "author").await?;
    stop_once_recorded(&mut first).await?;
    fs::write(&file, early)?;
    for _ in 0..2 {
        first.respawn()?;
        is_unhealthy(&first, "author").await?;
        assert_eq!(first_rows(&second).await?, [1, 2]);
    }
    postgres.execute("ALTER TABLE tasks ADD author int; UPDATE tasks SET author = 3 - id").await?;
    first.wait_until_healthy().await?;
    serves(&second, &[2]).await
}

#[tokio::test]
async fn a_start_that_may_be_a_rollback_refuses_the_shapes_that_differ_until_a_signal() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let ((canary_file, mut canary), (file, mut other)) =
        (container(&cluster, &tight()).await?, container(&cluster, &tight()).await?);
    stop_once_recorded(&mut canary).await?;
    fs::write(&canary_file, revised(1, LOOSE))?;
    canary.restart().await?;
    serves(&other, &[1, 2]).await?;
    canary.kill();

    stop_once_recorded(&mut other).await?;
    other.restart().await?;
    let (_file, empty) = container(&cluster, &tight()).await?;
    for node in [&other, &empty] {
        refuses(node, "added, mine, retired").await?;
        warns(node, "raise its `revision` to go back").await?;
    }
    change(&other, &file, &revised(2, &tight()))?;
    for node in [&other, &empty] {
        assert_eq!(first_rows(node).await?, [1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_lower_revision_is_not_served_where_no_directory_is_kept() -> Result<()> {
    let (postgres, cluster) = cluster().await?;
    let (old, new) = (format!("revision = 1{LOOSE}"), format!("revision = 2{}", tight()));
    let in_pool = |pool: &str, shapes: &str| format!("pool = '{pool}'\n{shapes}");
    let (_file, running) = container(&cluster, &old).await?;
    let (_file, staff) = container(&cluster, &in_pool("staff", &old)).await?;
    let (_file, customers) = container(&cluster, &in_pool("customers", &old)).await?;
    serves(&running, &[1, 2]).await?;
    let first = user(&running).get("/v1/shapes/mine?offset=-1").await;
    let mut events = user(&running).events("/v1/shapes/mine?", &first).await;

    for shapes in [new.clone(), in_pool("customers", &new)] {
        assert_eq!(first_rows(&container(&cluster, &shapes).await?.1).await?, [1]);
    }
    postgres.execute("INSERT INTO tasks VALUES (3, 2, 'theirs')").await?;
    assert_eq!(events.rest().await, [0; 0]);
    for node in [&running, &container(&cluster, &old).await?.1, &container(&cluster, LOOSE).await?.1] {
        refuses(node, "added, mine, retired").await?;
        warns(node, "give it a `pool`").await?;
    }
    assert_eq!(first_rows(&customers).await?, [1]);
    let (_file, late) = container(&cluster, &in_pool("customers", &old)).await?;
    refuses(&late, "added, mine, retired").await?;
    assert_eq!(first_rows(&customers).await?, [1]);
    serves(&staff, &[1, 2, 3]).await
}

#[tokio::test]
async fn the_limits_are_those_of_the_file_in_force() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let old = format!("revision = 1{LOOSE}");
    let ((file, first), (_file, second)) =
        (container(&cluster, &old).await?, container(&cluster, &old).await?);
    for shape in ["mine", "kept"] {
        eventually("rows", PATIENCE, || rows(&second, shape)).await?;
    }
    change(&first, &file, &format!("revision = 2\nlimits.max_offset_age = '1s'{LOOSE}"))?;
    warns(&first, "three times --heartbeat").await?;
    change(&first, &file, &format!("revision = 2\nlimits.shapes_per_user = 1{LOOSE}"))?;
    warns(&second, "is not in force").await?;
    for node in [&second, &container(&cluster, &old).await?.1] {
        first_rows(node).await?;
        assert_eq!(rows(node, "kept").await.unwrap_err().to_string(), "429");
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_waited_out_a_partition_does_not_undo_a_later_change() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let first = format!("# The first{LOOSE}");
    let (restarted_file, mut restarted) = container(&cluster, &first).await?;
    let (signalled_file, signalled) = container(&cluster, &first).await?;
    let (file, other) = container(&cluster, &first).await?;
    stop_once_recorded(&mut restarted).await?;
    [&restarted, &signalled].iter().for_each(|node| node.set_nats_link(Link::CUT));
    fs::write(&restarted_file, revised(1, LOOSE))?;
    restarted.respawn()?;
    logs(&restarted, "cannot reach NATS yet").await?;
    eventually("the partition", PATIENCE, async || {
        ensure!(signalled.get("/v1/health").await?.1.contains("cut off from the log"));
        Ok(())
    })
    .await?;
    change(&signalled, &signalled_file, &revised(1, LOOSE))?;
    logs(&signalled, "the new shapes are not in force yet").await?;
    change(&other, &file, &revised(2, &tight()))?;
    serves(&other, &[1]).await?;

    for node in [&restarted, &signalled] {
        node.set_nats_link(Link::default());
        warns(node, "has a higher `revision`").await?;
        assert_eq!(first_rows(&other).await?, [1]);
    }
    refuses(&restarted, "added, mine, retired").await?;
    assert_eq!(first_rows(&signalled).await?, [1]);
    change(&signalled, &signalled_file, &revised(3, LOOSE))?;
    serves(&restarted, &[1, 2]).await
}

#[tokio::test]
async fn a_standby_applies_the_file_of_its_start_unless_a_later_one_was_applied() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (file, flags) = file_of(&LOOSE.replace(">=", ">"))?;
    let mut engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    // The first owns the data directory.
    let mut stopped = Vec::new();
    for (later, expected) in [(Some(tight()), &[1][..]), (None, &[1, 2])] {
        fs::write(&file, LOOSE)?;
        let mut standby = engine.twin()?;
        logs(&standby, "standing by").await?;
        if let Some(later) = later {
            change(&engine, &file, &later)?;
            serves(&engine, expected).await?;
        }
        engine.stop().await?;
        standby.wait_until_healthy().await?;
        assert_eq!(first_rows(&standby).await?, expected);
        stopped.push(std::mem::replace(&mut engine, standby));
    }
    Ok(())
}

#[tokio::test]
async fn a_bad_file_with_the_first_revision_does_not_stop_the_nodes_that_have_none() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let (_file, running) = container(&cluster, LOOSE).await?;
    serves(&running, &[1, 2]).await?;
    let (_file, flags) = file_of(&format!("revision = 1{}", LOOSE.replace("owner", "ownr")))?;
    is_unhealthy(&*cluster.spawn_with("serve", flags)?, "ownr").await?;
    assert_eq!(first_rows(&running).await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn a_node_that_takes_no_clients_outlives_a_reload() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let (file, flags) = file_of(LOOSE)?;
    let mut node = cluster.spawn_with("ingest", flags)?;
    node.wait_until_healthy().await?;
    change(&node, &file, &tight())?;
    let status = node.stop().await?;
    ensure!(status.success(), "{status}");
    Ok(())
}

#[tokio::test]
async fn a_first_file_does_not_come_back_after_one_that_brought_a_pool() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let (_file, running) = container(&cluster, LOOSE).await?;
    serves(&running, &[1, 2]).await?;
    let (_file, new) = container(&cluster, &format!("pool = 'app'\nrevision = 1{}", tight())).await?;
    let (_file, late) = container(&cluster, LOOSE).await?;
    for node in [&late, &running] {
        refuses(node, "added, mine, retired").await?;
    }
    assert_eq!(first_rows(&new).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn a_late_deploy_does_not_bring_back_the_revision_before_the_pool() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let first = revised(1, LOOSE);
    let (_file, running) = container(&cluster, &first).await?;
    let (_file, new) = container(&cluster, &format!("pool = 'app'\nrevision = 2{}", tight())).await?;
    let (file, mut late) = container(&cluster, &first).await?;
    for _ in 0..2 {
        refuses(&late, "added, mine, retired").await?;
        late.restart().await?;
    }
    assert_eq!((first_rows(&running).await?, first_rows(&new).await?), (vec![1, 2], vec![1]));
    change(&late, &file, &format!("pool = 'staff'\n{}", revised(2, LOOSE)))?;
    serves(&late, &[1, 2]).await
}

#[tokio::test]
async fn a_single_process_with_no_revision_and_no_directory_goes_back_only_at_a_signal() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (file, flags) = file_of(LOOSE)?;
    let mut engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    for shapes in [&tight(), LOOSE] {
        engine.wipe()?;
        fs::write(&file, shapes)?;
        engine.restart().await?;
        if shapes != LOOSE {
            assert_eq!(first_rows(&engine).await?, [1]);
        }
    }
    refuses(&engine, "added, mine, retired").await?;
    change(&engine, &file, LOOSE)?;
    serves(&engine, &[1, 2]).await
}

#[tokio::test]
async fn a_changed_file_in_a_cluster_must_raise_its_revision() -> Result<()> {
    for heading in ["", "revision = 1", "pool = 'app'"] {
        let (_postgres, cluster) = cluster().await?;
        let (first, late) = (format!("{heading}{}", tight()), format!("{heading}{LOOSE}"));
        let ((file, mut node), (_file, other)) =
            (container(&cluster, &first).await?, container(&cluster, &first).await?);
        change(&node, &file, &late)?;
        warns(&node, "needs a higher `revision`").await?;
        assert_eq!(first_rows(&node).await?, [1]);

        stop_once_recorded(&mut node).await?;
        for keeps_directory in [true, false] {
            if !keeps_directory {
                node.wipe()?;
            }
            node.respawn()?;
            is_unhealthy(&node, "`revision`").await?;
            eventually("another shape", PATIENCE, || rows(&node, "kept")).await?;
            assert_eq!(rows(&node, "mine").await.unwrap_err().to_string(), "503");
            assert_eq!(first_rows(&other).await?, [1]);
        }
        change(&node, &file, &format!("revision = 2\n{}", late.replace("revision = 1", "")))?;
        node.wait_until_healthy().await?;
        assert_eq!(first_rows(&node).await?, [1, 2]);
    }
    Ok(())
}

#[tokio::test]
async fn first_files_with_different_shapes_need_no_revision_or_pool() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let (_file, customers) = container(&cluster, &tight()).await?;
    let (_file, staff) = container(&cluster, "shapes.everything.table = 'tasks'").await?;
    assert_eq!(eventually("rows", PATIENCE, || rows(&staff, "everything")).await?, [1, 2]);
    serves(&customers, &[1]).await
}
