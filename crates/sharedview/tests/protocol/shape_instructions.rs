//! The operator's latest instruction about the named shapes wins, however long an earlier one takes to arrive.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use sv_testbed::{Engine, Link, Node, Postgres, eventually};
use tempfile::NamedTempFile;

use crate::client::PATIENCE;
use crate::shape_changes::{LOOSE, change, file_of, logs, refuses, revised, rows, tight, warns};
use crate::shape_deploys::{cluster, container, first_rows, is_unhealthy, serves, stop_once_recorded};
use crate::{TASKS, options};

const OVERTAKEN: &str = "a later change was made";
const OUTRANKED: &str = "has a higher `revision`";

pub async fn recorded(engine: &Engine, text: &str) -> Result<()> {
    eventually("the record", PATIENCE, async || {
        ensure!(fs::read_to_string(engine.data_dir().join("shapes-in-force.json"))?.contains(text));
        Ok(())
    })
    .await
}

async fn loosen_while_cut_off(node: &Node, file: &NamedTempFile) -> Result<()> {
    node.set_nats_link(Link::CUT);
    eventually("the partition", PATIENCE, async || {
        ensure!(node.get("/v1/health").await?.1.contains("cut off from the log"));
        Ok(())
    })
    .await?;
    change(node, file, &revised(1, LOOSE))?;
    logs(node, "the new shapes are not in force yet").await
}

pub async fn single(shapes: &str) -> Result<(Postgres, NamedTempFile, Engine)> {
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let (file, flags) = file_of(shapes)?;
    let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    Ok((postgres, file, engine))
}

/// A process with the other's data directory, and with a port and a file of its own.
pub fn successor(postgres: &Postgres, other: &Engine, shapes: &str) -> Result<(NamedTempFile, Engine)> {
    let (file, mut flags) = file_of(shapes)?;
    flags.data_dir = Some(other.data_dir());
    Ok((file, Engine::spawn(flags.flag("--database-url", postgres.url()))?))
}

#[tokio::test]
async fn a_signal_with_the_shapes_in_force_withdraws_a_change_that_is_on_its_way() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let ((cut_file, cut), (file, other)) =
        (container(&cluster, &tight()).await?, container(&cluster, &tight()).await?);
    loosen_while_cut_off(&cut, &cut_file).await?;
    change(&other, &file, &revised(2, &tight()))?;
    recorded(&other, "is_repeated").await?;
    cut.set_nats_link(Link::default());
    warns(&cut, OUTRANKED).await?;
    assert_eq!((first_rows(&cut).await?, first_rows(&other).await?), (vec![1], vec![1]));
    Ok(())
}

#[tokio::test]
async fn a_crash_does_not_give_a_file_a_later_date() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let first = format!("# The first{LOOSE}");
    let ((cut_file, mut cut), (file, other)) =
        (container(&cluster, &first).await?, container(&cluster, &first).await?);
    loosen_while_cut_off(&cut, &cut_file).await?;
    change(&other, &file, &revised(2, &tight()))?;
    serves(&other, &[1]).await?;
    cut.kill();
    cut.set_nats_link(Link::default());
    // It crashes before it has heard of the later change, and again after.
    for _ in 0..2 {
        cut.restart().await?;
        refuses(&cut, "added, mine, retired").await?;
        warns(&cut, OUTRANKED).await?;
        assert_eq!(first_rows(&other).await?, [1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_signal_that_waited_out_a_pause_does_not_undo_a_later_change() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let first = format!("# The first{LOOSE}");
    let ((paused_file, paused), (file, other)) =
        (container(&cluster, &first).await?, container(&cluster, &first).await?);
    paused.pause();
    tokio::time::sleep(Duration::from_secs(1)).await;
    change(&paused, &paused_file, &revised(1, LOOSE))?;
    change(&other, &file, &revised(2, &tight()))?;
    serves(&other, &[1]).await?;
    paused.resume();
    warns(&paused, OUTRANKED).await?;
    assert_eq!((first_rows(&paused).await?, first_rows(&other).await?), (vec![1], vec![1]));
    Ok(())
}

#[tokio::test]
async fn a_standby_applies_nothing_that_has_been_withdrawn() -> Result<()> {
    for by_signal in [true, false] {
        let (postgres, file, mut engine) = single(&tight()).await?;
        let (standbys_file, mut standby) =
            successor(&postgres, &engine, &if by_signal { tight() } else { LOOSE.into() })?;
        logs(&standby, "standing by").await?;
        if by_signal {
            change(&standby, &standbys_file, LOOSE)?;
            logs(&standby, "SIGHUP asks for").await?;
        }
        change(&engine, &file, &tight())?;
        recorded(&engine, "is_repeated").await?;
        engine.stop().await?;
        standby.wait_until_healthy().await?;
        warns(&standby, OVERTAKEN).await?;
        fs::write(&standbys_file, tight())?;
        assert_eq!(first_rows(&standby).await?, [1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_standby_is_ready_only_once_its_new_shapes_can_be_served() -> Result<()> {
    let (postgres, _file, engine) = single(LOOSE).await?;
    let (_file, standby) = successor(&postgres, &engine, &format!("{LOOSE}shapes.later.table = 'labels'"))?;
    is_unhealthy(&standby, "public.labels does not exist").await?;
    assert_eq!(standby.get("/v1/health").await?.0, 503);
    postgres.execute("CREATE TABLE labels (id int PRIMARY KEY)").await?;
    eventually("the standby", PATIENCE, async || {
        ensure!(standby.get("/v1/health").await?.0 == 202);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_standby_with_an_empty_directory_checks_the_shapes_that_it_would_change() -> Result<()> {
    let broken = "shapes.broken.table = 'missing'";
    let postgres = Postgres::start().await?;
    postgres.execute(TASKS).await?;
    let spawn = |shapes: &str| {
        let (file, flags) = file_of(&format!("pool = 'app'{shapes}{broken}"))?;
        anyhow::Ok((file, Engine::spawn(flags.flag("--database-url", postgres.url()).flag("--name", "app"))?))
    };
    let (_file, engine) = spawn(LOOSE)?;
    recorded(&engine, "database").await?;
    let (_file, standby) = spawn(&LOOSE.replace("owner", "author"))?;
    is_unhealthy(&standby, "author").await?;
    postgres.execute("ALTER TABLE tasks ADD author int").await?;
    eventually("the standby", PATIENCE, async || {
        ensure!(standby.get("/v1/health").await?.0 == 202);
        Ok(())
    })
    .await
}

/// Restarts the node with a file whose `mine` has this condition, and waits for a column `author`.
async fn start_early(node: &mut Node, file: &NamedTempFile, condition: &str) -> Result<()> {
    stop_once_recorded(node).await?;
    fs::write(file, revised(2, &LOOSE.replace("owner >=", condition)))?;
    node.respawn()?;
    is_unhealthy(node, "author").await
}

const MIGRATION: &str =
    "ALTER TABLE tasks ADD author int, ADD writer int; UPDATE tasks SET author = id, writer = id";

#[tokio::test]
async fn a_file_that_waits_for_its_migration_yields_to_the_next() -> Result<()> {
    let (postgres, cluster) = cluster().await?;
    let ((file, mut node), (_file, other)) =
        (container(&cluster, &tight()).await?, container(&cluster, &tight()).await?);
    start_early(&mut node, &file, "author >=").await?;
    let mended = revised(2, &LOOSE.replace("owner >=", "writer >"));
    fs::write(&file, &mended)?;
    is_unhealthy(&node, "send SIGHUP to apply it").await?;
    change(&node, &file, &mended)?;
    is_unhealthy(&node, "writer").await?;
    postgres.execute(MIGRATION).await?;
    node.wait_until_healthy().await?;
    assert_eq!(first_rows(&node).await?, [2]);
    serves(&other, &[2]).await
}

#[tokio::test]
async fn a_file_that_waits_for_its_migration_outlasts_an_earlier_change() -> Result<()> {
    let (postgres, cluster) = cluster().await?;
    let ((cut_file, cut), (file, mut node)) =
        (container(&cluster, &tight()).await?, container(&cluster, &tight()).await?);
    loosen_while_cut_off(&cut, &cut_file).await?;
    start_early(&mut node, &file, "author >").await?;
    cut.set_nats_link(Link::default());
    logs(&node, "a new file of shapes is in force").await?;
    assert_eq!(rows(&node, "mine").await.unwrap_err().to_string(), "503");
    postgres.execute(MIGRATION).await?;
    serves(&cut, &[2]).await
}

#[tokio::test]
async fn a_rollback_wins_over_an_earlier_change_that_arrives_after_it() -> Result<()> {
    for by_signal in [true, false] {
        let (postgres, cluster) = cluster().await?;
        postgres.execute(LOCKABLE).await?;
        let ((slow_file, slow), (file, mut other)) =
            (container(&cluster, &tight()).await?, container(&cluster, &tight()).await?);
        change(&other, &file, &revised(1, LOOSE))?;
        for node in [&slow, &other] {
            recorded(node, "retired").await?;
        }
        let locker = postgres.connect().await?;
        locker.batch_execute("BEGIN; LOCK audit").await?;
        change(&slow, &slow_file, &format!("revision = 2{LOOSE}{AUDIT}"))?;
        let is_checking = "SELECT FROM pg_locks WHERE relation = 'audit'::regclass AND NOT granted";
        eventually("the check", PATIENCE, async || Ok(locker.query_one(is_checking, &[]).await?)).await?;
        // It would otherwise hear of the rollback before it proposes its file.
        slow.pause();
        locker.batch_execute("COMMIT").await?;
        if by_signal {
            change(&other, &file, &revised(3, &tight()))?;
        } else {
            other.stop().await?;
            fs::write(&file, revised(3, &tight()))?;
            other.restart().await?;
        }
        serves(&other, &[1]).await?;
        slow.resume();
        warns(&slow, OUTRANKED).await?;
        assert_eq!((first_rows(&slow).await?, first_rows(&other).await?), (vec![1], vec![1]));
    }
    Ok(())
}

#[tokio::test]
async fn a_signal_to_any_node_settles_the_doubt_of_another() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let (file, node) = container(&cluster, LOOSE).await?;
    change(&node, &file, &revised(2, &tight()))?;
    serves(&node, &[1]).await?;
    let (_file, late) = container(&cluster, LOOSE).await?;
    refuses(&late, "added, mine, retired").await?;
    change(&node, &file, &revised(2, &tight()))?;
    assert_eq!(first_rows(&late).await?, [1]);
    Ok(())
}

/// Describing a table with such an index takes a lock on it.
const LOCKABLE: &str =
    "CREATE TABLE audit (id int PRIMARY KEY, owner text); CREATE INDEX ON audit (lower(owner))";
const AUDIT: &str = "shapes.audit.table = 'audit'\n";

#[tokio::test]
async fn a_locked_table_holds_up_only_a_change_to_its_own_shape_and_the_node_says_so() -> Result<()> {
    let (postgres, file, engine) = single(&format!("{LOOSE}{AUDIT}")).await?;
    postgres.execute(LOCKABLE).await?;
    let locker = postgres.connect().await?;
    locker.batch_execute("BEGIN; LOCK audit").await?;
    change(&engine, &file, &(tight() + AUDIT))?;
    serves(&engine, &[1]).await?;
    change(&engine, &file, &format!("{LOOSE}{AUDIT}shapes.audit.where = 'id = 1'"))?;
    warns(&engine, "a locked table").await?;
    locker.batch_execute("COMMIT").await?;
    serves(&engine, &[1, 2]).await
}

#[tokio::test]
async fn a_node_with_no_shapes_outlives_a_reload() -> Result<()> {
    let postgres = Postgres::start().await?;
    let mut engine = Engine::start_with(options(&[]).flag("--database-url", postgres.url())).await?;
    change(&engine, &NamedTempFile::new()?, "")?;
    let status = engine.stop().await?;
    ensure!(status.success(), "{status}");
    Ok(())
}

/// Signals each file but the first in turn, and then restarts with the one at `again`. Returns whether `LOOSE` is served.
async fn is_loose_after(files: &[String], again: usize) -> Result<bool> {
    let (_postgres, file, mut engine) = single(&files[0]).await?;
    for shapes in &files[1..] {
        change(&engine, &file, shapes)?;
        recorded(&engine, &serde_json::to_string(shapes)?).await?;
    }
    stop_once_recorded(&mut engine).await?;
    fs::write(&file, &files[again])?;
    engine.restart().await?;
    Ok(first_rows(&engine).await.is_ok_and(|rows| rows == [1, 2]))
}

#[tokio::test]
async fn a_rollback_to_a_lower_revision_refuses_the_shapes_that_differ_until_it_is_raised() -> Result<()> {
    let (_postgres, file, mut engine) = single(&format!("revision = 1{}", tight())).await?;
    change(&engine, &file, &format!("revision = 2{LOOSE}"))?;
    recorded(&engine, "revision = 2").await?;
    fs::write(&file, format!("revision = 1{}", tight()))?;
    for keeps_directory in [true, true, false] {
        engine.stop().await?;
        if !keeps_directory {
            engine.wipe()?;
        }
        engine.restart().await?;
        refuses(&engine, "added, mine, retired").await?;
        warns(&engine, "raise its `revision`").await?;
    }
    change(&engine, &file, &format!("revision = 3{}", tight()))?;
    assert_eq!(first_rows(&engine).await?, [1]);
    Ok(())
}

/// A single process has no fellows whose deploys could overtake its own.
#[tokio::test]
async fn a_single_process_goes_back_to_an_earlier_file_at_a_restart() -> Result<()> {
    assert!(is_loose_after(&[tight(), LOOSE.into(), tight()], 1).await?);
    Ok(())
}
