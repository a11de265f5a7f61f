//! A release runs under writes, all its nodes stop, and this build starts on the same data directories, log and
//! database. Nobody may refetch, and no stored row may be read from Postgres again.
//!
//! If a change makes these tests fail, it has broken a rule of `CONTRIBUTING.md`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use jsonwebtoken::{EncodingKey, Header};
use serde_json::json;
use sv_checker::{Capture, Client, Query, Refetches, Transport, now};
use sv_testbed::{Cluster, ClusterOptions, Engine, EngineOptions, Postgres, earlier_engine, engine_binary};

use super::{MORE_TEAMS, Stage, TAKE_TURN, small, total};
use crate::scene::{PATIENCE, Processes, Scene, TEAMS, TOUCH, catch_up, header, visible_to};

const FILLS: &str = r#"sharedview_store_filled_groups_total{from="source"}"#;
/// A move and some changes, which every query below notices.
const WRITES: &str = "
    UPDATE tasks SET priority = priority + 1;
    INSERT INTO team_projects VALUES (1, 4) ON CONFLICT DO NOTHING;
    UPDATE tasks SET project_id = 3 - project_id WHERE project_id IN (1, 2)";

/// Their handles depend on different parts of a plan.
fn queries() -> Vec<Query> {
    let others = "SELECT project_id, team_id FROM team_projects WHERE team_id = 1";
    vec![
        visible_to(6),
        visible_to(6).first(5, "priority DESC NULLS LAST, title"),
        Query { full_replica: true, ..Query::all("tasks") }.columns(&["id", "priority"]),
        Query::new("tasks", "project_id = $1 OR id < 30").param(2),
        Query::new("tasks", &format!("(project_id, priority) NOT IN ({others})")),
    ]
}

async fn database() -> Result<Postgres> {
    let postgres = Postgres::start().await?;
    postgres.execute(&format!("{TEAMS};{MORE_TEAMS}")).await?;
    Ok(postgres)
}

/// Clients that leave at the end of a first sync, and one that leaves after its first page. The release then records
/// changes that they miss.
async fn leave(scene: &mut Scene<impl Processes>) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    for query in queries() {
        clients.push(scene.synced(&query, Transport::LongPoll).await?);
        scene.follow(&query).await?;
    }
    let mut unfinished = scene.nodes.client(&visible_to(9), Transport::LongPoll).untimed();
    let first_page = async {
        while unfinished.handle().is_none() {
            unfinished.request().await;
        }
    };
    tokio::time::timeout(PATIENCE, first_page).await?;
    ensure!(unfinished.position() == 0, "its first sync has more pages");
    clients.push(unfinished);
    scene.commit_for_all(&format!("{TAKE_TURN};{WRITES}")).await?;
    Ok(clients)
}

async fn come_back(scene: &Scene<impl Processes>, clients: Vec<Client>, left_at: u64) -> Result<()> {
    let last = scene.commit(&format!("{TAKE_TURN};{TOUCH}")).await?;
    for mut client in clients {
        client.was_away_since(left_at);
        catch_up(&mut client, last).await.map(|()| client.leave())?;
    }
    Ok(())
}

/// Whom an upgrade from this node's build may make refetch. The event streams of `e2cbe868` gave offsets with no witness.
fn refetches_after(engine: &Engine) -> Refetches {
    let is_bare = engine.options.binary.as_ref().is_some_and(|it| it.to_string_lossy().contains("e2cbe868"));
    if is_bare { Refetches::BareOffset } else { Refetches::None }
}

async fn stop(engine: &mut Engine) -> Result<()> {
    ensure!(engine.stop().await?.success(), "a node did not stop cleanly");
    engine.options.binary = None;
    Ok(())
}

/// `prepare` runs while no node does.
async fn upgrade_a_cluster(
    release: &Path,
    postgres: Postgres,
    url: &str,
    prepare: impl AsyncFnOnce(&Postgres) -> Result<()>,
) -> Result<()> {
    let capture = Capture::begin(&postgres.url()).await?;
    let engine = EngineOptions { binary: Some(release.into()), ..small().engine };
    let cluster = Cluster::start(url, ClusterOptions { ingest: 2, engine, ..small() }).await?;
    cluster.wait_until_placed(3).await?;
    let mut stage = Stage::around(Scene::around(cluster.serve_urls(), cluster, postgres, capture)?).await?;
    stage.flows().await?;
    let (from, absent) = (now(), leave(&mut stage.scene).await?);
    assert!(total(&stage.cluster().store, FILLS).await? > 0.0);

    let refetches = refetches_after(&stage.cluster().serve[0]);
    for node in stage.cluster().nodes() {
        stop(node).await?;
    }
    stage.scene.commit(&format!("{TAKE_TURN};{WRITES}")).await?;
    prepare(&stage.scene.postgres).await?;
    // A store that is asked for rows while their other copy is still starting rightly reads them from Postgres.
    let cluster = stage.cluster();
    cluster.ingest.iter_mut().chain(&mut cluster.store).try_for_each(|node| node.respawn())?;
    cluster.wait_until_placed(3).await?;
    cluster.serve.iter_mut().try_for_each(|node| node.respawn())?;
    cluster.wait_until_healthy().await?;
    stage.scene.excuse(from, refetches.clone());

    come_back(&stage.scene, absent, from).await?;
    assert_eq!(total(&stage.cluster().store, FILLS).await?, 0.0, "the stores have lost rows");
    stage.flows().await?;
    assert!(stage.judge().await?.refetches == 0 || refetches == Refetches::BareOffset);
    Ok(())
}

async fn a_cluster_keeps_its_clients_and_its_rows(release: &Path) -> Result<()> {
    let postgres = database().await?;
    let url = postgres.url();
    upgrade_a_cluster(release, postgres, &url, async |_| Ok(())).await
}

async fn so_does_a_cluster_whose_role_owns_nothing(release: &Path) -> Result<()> {
    let postgres = database().await?;
    let url = postgres.create_role("sync").await?;
    postgres.follow_doctor(release, &url).await?;
    let follow_doctor = async |postgres: &Postgres| postgres.follow_doctor(&engine_binary()?, &url).await;
    upgrade_a_cluster(release, postgres, &url, follow_doctor).await
}

async fn so_does_a_single_process(release: &Path) -> Result<()> {
    let postgres = database().await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let options = EngineOptions { binary: Some(release.into()), ..small().engine };
    let engine = Engine::start_with(options.flag("--database-url", postgres.url())).await?;
    let mut scene = Scene::around(vec![engine.url()], engine, postgres, capture)?;
    scene.synced(&visible_to(9), Transport::LongPoll).await?.leave();
    let (from, absent) = (now(), leave(&mut scene).await?);
    assert!(scene.engine.metric(FILLS).await? > 0.0);

    let refetches = refetches_after(&scene.engine);
    stop(&mut scene.engine).await?;
    scene.commit(WRITES).await?;
    scene.engine.restart().await?;
    scene.excuse(from, refetches.clone());

    come_back(&scene, absent, from).await?;
    assert_eq!(scene.engine.metric(FILLS).await?, 0.0, "the store has lost rows");
    assert!(scene.judge().await?.refetches == 0 || refetches == Refetches::BareOffset);
    Ok(())
}

async fn signed_handles_stay_good_and_unsigned_ones_open_nothing_private(release: &Path) -> Result<()> {
    const SECRET: &str = "the-secret-of-the-engine-and-of-its-tokens";
    let (postgres, file) = (database().await?, tempfile::NamedTempFile::new()?);
    let mine = "shapes.mine = { table = 'tasks', where = 'id = $1', params = [{ claim = 'sub' }] }";
    std::fs::write(&file, mine)?;
    let options = EngineOptions { binary: Some(release.into()), ..EngineOptions::default() };
    let options =
        options.flag("--secret", SECRET).flag("--jwt-secret", SECRET).flag("--shapes", file.path().display());
    let mut engine = Engine::start_with(options.flag("--database-url", postgres.url())).await?;

    let (url, key) = (engine.url(), EncodingKey::from_secret(SECRET.as_bytes())?);
    let token = jsonwebtoken::encode(&Header::default(), &json!({ "sub": "1", "exp": u32::MAX }), &key)?;
    let get = async |shape: &str, place: &str| {
        let client = reqwest::Client::builder().no_proxy().build()?;
        let response = client.get(format!("{url}/v1/{shape}&{place}")).bearer_auth(&token).send().await?;
        let header = |name| response.headers().get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let [handle, offset] = ["electric-handle", "electric-offset"].map(|name| header(name).to_owned());
        anyhow::Ok((response.status().as_u16(), handle, offset))
    };
    let place = |handle: &str, offset: &str| format!("handle={handle}&offset={offset}");
    let (proxied, named) = (&*format!("shape?table=tasks&where=id=1&secret={SECRET}"), "shapes/mine?");
    let mut clients = Vec::new();
    let public = proxied.replace("&secret", "&shared_cache_secret");
    for (first, later, status) in [(proxied, proxied, 200), (named, named, 200), (&public, proxied, 409)] {
        let (_, handle, offset) = get(first, "offset=-1").await?;
        clients.push((later, place(&handle, &offset), status));
    }
    stop(&mut engine).await?;
    postgres.execute(WRITES).await?;
    engine.restart().await?;
    for (shape, place, status) in clients {
        assert_eq!(get(shape, &place).await?.0, status, "{shape}");
    }
    Ok(())
}

/// Earlier releases gave a proxy's handle no term, so its user could have kept it to return with.
async fn a_proxys_handle_vouches_for_one_term_from_the_upgrade(release: &Path) -> Result<()> {
    const SECRET: &str = "the-secret-of-the-engine";
    let postgres = database().await?;
    let options = EngineOptions { binary: Some(release.into()), ..EngineOptions::default() };
    let options = options.flag("--secret", SECRET).flag("--ticket-lifetime", "5s");
    let mut engine = Engine::start_with(options.flag("--database-url", postgres.url())).await?;
    let (client, shape) = (
        reqwest::Client::builder().no_proxy().build()?,
        format!("{}/v1/shape?table=tasks&where=id=10&secret={SECRET}", engine.url()),
    );
    let first = client.get(format!("{shape}&offset=-1")).send().await?;
    let (handle, offset) = (header(&first, "electric-handle")?, header(&first, "electric-offset")?);
    stop(&mut engine).await?;
    engine.restart().await?;
    tokio::time::sleep(Duration::from_secs(11)).await;
    for title in ["came", "went"] {
        postgres.execute(&format!("UPDATE tasks SET title = '{title}' WHERE id = 10")).await?;
    }
    // A later restart begins no new term.
    engine.restart().await?;
    let returned = client.get(format!("{shape}&handle={handle}&offset={offset}")).send().await?;
    assert_eq!(header(&returned, "sharedview-refetch-reason")?, "access_lapsed");
    Ok(())
}

/// Makes a module that runs each test from one release's commit. `$SV_EARLIER` names another commit.
macro_rules! upgrades {
    ($module:ident, $commit:literal) => {
        upgrades!($module, $commit:
            a_cluster_keeps_its_clients_and_its_rows,
            so_does_a_cluster_whose_role_owns_nothing,
            so_does_a_single_process,
            signed_handles_stay_good_and_unsigned_ones_open_nothing_private,
            a_proxys_handle_vouches_for_one_term_from_the_upgrade
        );
    };
    ($module:ident, $commit:literal: $($test:ident),*) => {
        mod $module {
            $(
                #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
                async fn $test() -> anyhow::Result<()> {
                    // Nothing runs until the release is built, since that can take minutes.
                    let commit = std::env::var("SV_EARLIER").unwrap_or($commit.into());
                    super::$test(&super::earlier_engine(&commit)?).await
                }
            )*
        }
    };
}

upgrades!(from_abec9e5b, "abec9e5b");
upgrades!(from_4bf6f264, "4bf6f264");
upgrades!(from_e2cbe868, "e2cbe868");
