//! The operator's latest instruction about the named shapes wins, however long an earlier one takes to arrive.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use sv_testbed::{Engine, Link, Node, Postgres, eventually};
use tempfile::NamedTempFile;

use crate::client::PATIENCE;
use crate::shape_changes::{LOOSE, change, file_of, logs, refuses, tight, warns};
use crate::shape_deploys::{cluster, container, first_rows, is_unhealthy, serves, stop_once_recorded};
use crate::{TASKS, options};

const OVERTAKEN: &str = "a later change was made";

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
    change(node, file, LOOSE)?;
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
async fn a_signal_with_the_file_in_force_withdraws_a_change_that_is_on_its_way() -> Result<()> {
    let (_postgres, cluster) = cluster().await?;
    let ((cut_file, cut), (file, other)) =
        (container(&cluster, &tight()).await?, container(&cluster, &tight()).await?);
    loosen_while_cut_off(&cut, &cut_file).await?;
    change(&other, &file, &tight())?;
    recorded(&other, "is_repeated").await?;
    cut.set_nats_link(Link::default());
    warns(&cut, OVERTAKEN).await?;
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
    change(&other, &file, &tight())?;
    serves(&other, &[1]).await?;
    cut.kill();
    cut.set_nats_link(Link::default());
    // It crashes before it has heard of the later change, and again after.
    for reason in [OVERTAKEN, "it has been replaced"] {
        cut.restart().await?;
        refuses(&cut, "added, mine, retired").await?;
        warns(&cut, reason).await?;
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
    change(&paused, &paused_file, LOOSE)?;
    change(&other, &file, &tight())?;
    serves(&other, &[1]).await?;
    paused.resume();
    warns(&paused, OVERTAKEN).await?;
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
#[should_panic(expected = "a rollback keeps serving the higher revision")]
async fn known_issue_a_rollback_to_a_lower_revision_changes_nothing() {
    let files = [format!("revision = 1{}", tight()), format!("revision = 2{LOOSE}")];
    assert!(!is_loose_after(&files, 0).await.unwrap(), "a rollback keeps serving the higher revision");
}

#[tokio::test]
#[should_panic(expected = "a late deploy brought back a looser shape")]
async fn known_issue_a_late_deploy_with_no_revision_is_applied() {
    let files = [tight(), LOOSE.into(), tight()];
    assert!(!is_loose_after(&files, 1).await.unwrap(), "a late deploy brought back a looser shape");
}
