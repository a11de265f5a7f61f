//! A cluster under writes is upgraded one node at a time from real earlier builds, and is then rolled back.
//!
//! If a change makes these tests fail, it has broken a rule of `docs/formats.md`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sv_checker::{Capture, Client, Query, Refetches, Transport, now};
use sv_testbed::{Cluster, ClusterOptions, EngineOptions, Node, Postgres, earlier_engine, engine_binary};

use super::{MORE_TEAMS, Stage, small};
use crate::scene::{Scene, TEAMS, catch_up, visible_to};

/// The oldest build that may run beside this one. `docs/upgrading.md` says how their formats differ.
const OLDEST: &str = "869e205";
/// An ingester must be newer, because the SQL that it installs in Postgres was last broken by this commit.
const OLDEST_INGESTER: &str = "6c16b74";

/// A filter that earlier builds accept may not come to need an arrangement that they cannot read.
const NOT_IN: &str =
    "(project_id, priority) NOT IN (SELECT project_id, team_id FROM team_projects WHERE team_id = 1)";

/// Each node's role, and its index among those of that role.
const NODES: [(&str, usize); 7] =
    [("ingest", 0), ("ingest", 1), ("store", 0), ("store", 1), ("store", 2), ("serve", 0), ("serve", 1)];

/// `$SV_EARLIER` names another commit, for every role.
async fn earlier(role: &str) -> Result<PathBuf> {
    let oldest = if role == "ingest" { OLDEST_INGESTER } else { OLDEST };
    let commit = std::env::var("SV_EARLIER").unwrap_or(oldest.into());
    tokio::task::spawn_blocking(move || earlier_engine(&commit)).await?
}

/// After `--resume-grace`, the earlier builds count a client's missed history again for every page that they send it,
/// which takes minutes with pages as small as these. That history is far too light for the count to end in a refetch.
fn choose_build(options: &mut EngineOptions, binary: &Path) -> Result<()> {
    let grace = (binary != engine_binary()?).then(|| ("SHAREDVIEW_RESUME_GRACE".into(), "1h".into()));
    options.environment = Vec::from_iter(grace);
    options.binary = Some(binary.to_owned());
    Ok(())
}

fn nodes<'a>(cluster: &'a mut Cluster, role: &str) -> &'a mut Vec<Node> {
    match role {
        "ingest" => &mut cluster.ingest,
        "store" => &mut cluster.store,
        _ => &mut cluster.serve,
    }
}

async fn start_earlier(postgres: Postgres, url: &str) -> Result<Stage> {
    let capture = Capture::begin(&postgres.url()).await?;
    let mut cluster =
        Cluster::start(url, ClusterOptions { ingest: 0, store: 0, serve: 0, ..small() }).await?;
    for (role, _) in NODES {
        let mut options = small().engine;
        choose_build(&mut options, &earlier(role).await?)?;
        let node = cluster.spawn_with(role, options)?;
        nodes(&mut cluster, role).push(node);
    }
    cluster.wait_until_healthy().await?;
    cluster.wait_until_placed(3).await?;
    let mut stage = Stage::around(Scene::around(cluster.serve_urls(), cluster, postgres, capture)?).await?;
    stage.scene.follow(&Query::new("tasks", NOT_IN)).await?;
    stage.flows().await?;
    Ok(stage)
}

/// Replaces a node as `docs/upgrading.md` says to. The mixed cluster must then deliver changes, moves and a first
/// sync, and resume a client that was away meanwhile.
async fn replace(stage: &mut Stage, (role, index): (&str, usize), binary: &Path) -> Result<()> {
    println!("{role} {index} becomes {}", binary.display());
    let absent = stage.scene.synced(&visible_to(6), Transport::LongPoll).await?;
    let from = now();
    let node = &mut nodes(stage.cluster(), role)[index];
    ensure!(node.stop().await?.success(), "{role} {index} did not stop cleanly");
    choose_build(&mut node.options, binary)?;
    node.restart().await?;
    stage.cluster().wait_until_placed(3).await?;
    stage.scene.excuse(from, Refetches::None);

    stage.flows().await.with_context(|| format!("after {role} {index}"))?;
    resume(stage, absent, from).await
}

/// Upgrades in this order. A client that synced on the earlier build then resumes on this one.
async fn upgrade(stage: &mut Stage, order: impl Iterator<Item = (&str, usize)>) -> Result<()> {
    let (absent, from) = (stage.scene.synced(&visible_to(5), Transport::LongPoll).await?, now());
    for node in order {
        replace(stage, node, &engine_binary()?).await?;
    }
    resume(stage, absent, from).await
}

/// The limit on delays applies from the client's return.
async fn resume(stage: &Stage, mut client: Client, left_at: u64) -> Result<()> {
    let last = stage.scene.commit("UPDATE tasks SET priority = priority + 1 WHERE id = 10").await?;
    client.was_away_since(left_at);
    catch_up(&mut client, last).await.map(|()| client.leave())
}

/// Rolls back in this order. A client that synced before the upgrade then resumes, from history that both builds wrote.
async fn roll_back_and_judge(mut stage: Stage, order: impl Iterator<Item = (&str, usize)>) -> Result<()> {
    for node in order {
        replace(&mut stage, node, &earlier(node.0).await?).await?;
    }
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

async fn database() -> Result<Postgres> {
    // Nothing runs until both are built, since that can take minutes.
    tokio::try_join!(earlier("ingest"), earlier("store"))?;
    let postgres = Postgres::start().await?;
    postgres.execute(&format!("{TEAMS};{MORE_TEAMS}")).await?;
    Ok(postgres)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_is_upgraded_with_its_ingesters_first_and_rolled_back() -> Result<()> {
    let postgres = database().await?;
    let url = postgres.url();
    let mut stage = start_earlier(postgres, &url).await?;
    upgrade(&mut stage, NODES.into_iter()).await?;
    roll_back_and_judge(stage, NODES.into_iter()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_whose_role_owns_nothing_is_upgraded_with_its_ingesters_last_and_rolled_back() -> Result<()>
{
    let postgres = database().await?;
    let url = postgres.create_role("sync").await?;
    postgres.follow_doctor(&earlier("ingest").await?, &url).await?;
    let mut stage = start_earlier(postgres, &url).await?;
    stage.scene.postgres.follow_doctor(&engine_binary()?, &url).await?;
    upgrade(&mut stage, NODES.into_iter().rev()).await?;
    roll_back_and_judge(stage, NODES.into_iter().rev()).await
}
