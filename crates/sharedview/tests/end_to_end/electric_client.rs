//! The main job, with `@electric-sql/client` as it is published.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use sv_checker::{Position, Refetches, now};
use sv_testbed::{Engine, EngineOptions, Postgres, Process, Scratch, eventually, install};

use crate::scene::{PATIENCE, Processes, Scene, TEAMS, tiny_pages, visible_to};

const FILES: [(&str, &str); 8] = [
    ("package.json", include_str!("../../../../tests/clients/package.json")),
    ("package-lock.json", include_str!("../../../../tests/clients/package-lock.json")),
    ("follow.mjs", include_str!("../../../../tests/clients/follow.mjs")),
    ("ecosystem.mjs", include_str!("../../../../tests/clients/ecosystem.mjs")),
    ("libraries.mjs", include_str!("../../../../tests/clients/libraries.mjs")),
    ("pglite-sync.mjs", include_str!("../../../../tests/clients/pglite-sync.mjs")),
    ("tutorial.mjs", include_str!("../../../../tests/clients/tutorial.mjs")),
    ("until.mjs", include_str!("../../../../tests/clients/until.mjs")),
];
const TRANSPORTS: [&str; 2] = ["long-poll", "sse"];

pub fn script(name: &str) -> Result<PathBuf> {
    Ok(install::built(&FILES, "npm ci --ignore-scripts --no-audit")?.join(name))
}

/// Runs a script to its end. Its one argument is the setting, with the browser's program added.
pub async fn run_script(name: &str, mut setting: Value, browser: Option<Command>) -> Result<()> {
    setting["browser"] = json!(browser.as_ref().and_then(|browser| browser.get_program().to_str()));
    let (folder, mut node) = (Scratch::new("script")?, Command::new("node"));
    node.arg(script(name)?).arg(setting.to_string());
    node.envs(browser.iter().flat_map(Command::get_envs).filter_map(|(name, value)| Some((name, value?))));
    let mut clients = Process::spawn(&mut node, &folder.join("log"))?;
    let ended = || std::future::ready(clients.exit_status().context("they have not ended"));
    let status = eventually("the clients", 4 * PATIENCE, ended).await;
    println!("{}", std::fs::read_to_string(folder.join("log"))?);
    ensure!(status?.success(), "the clients failed");
    Ok(())
}

pub async fn start_clients(scene: &Scene<impl Processes>) -> Result<Vec<Process>> {
    let script = script("follow.mjs")?;
    let (mut clients, log) = (Vec::new(), scene.folder.join("node.log"));
    for transport in TRANSPORTS {
        let mut node = Command::new("node");
        node.arg(&script).arg(scene.urls.join(",")).arg(scene.folder.path()).arg(transport);
        clients.push(Process::spawn(node.arg(serde_json::to_string(&visible_to(1))?), &log)?);
        let ready = || async {
            ensure!(scene.folder.join(format!("{transport}.ready")).exists(), std::fs::read_to_string(&log)?);
            Ok(())
        };
        eventually("the first sync", PATIENCE, ready).await?;
    }
    Ok(clients)
}

async fn change_rows_and_memberships(scene: &Scene, random: &mut StdRng) -> Result<()> {
    let source = scene.postgres.connect().await?;
    for _ in 0..150 {
        let (team, project) = (random.random_range(2..4), random.random_range(1..7));
        let task = random.random_range(1..7) * 10 + random.random_range(0..6);
        let statements = [
            format!("INSERT INTO team_members VALUES ({team}, 1) ON CONFLICT DO NOTHING"),
            format!("DELETE FROM team_members WHERE team_id = {team} AND user_id = 1"),
            format!("INSERT INTO team_projects VALUES ({team}, {project}) ON CONFLICT DO NOTHING"),
            format!("DELETE FROM team_projects WHERE team_id = {team} AND project_id = {project}"),
            format!(
                "INSERT INTO tasks VALUES ({task}, {project}, NULL) ON CONFLICT (id) DO UPDATE SET project_id = {project}"
            ),
            format!("UPDATE tasks SET title = md5(random()::text) WHERE id = {task}"),
            format!("DELETE FROM tasks WHERE id = {task}"),
        ];
        let transaction: Vec<_> = statements.into_iter().filter(|_| random.random_bool(0.3)).collect();
        source.batch_execute(&transaction.join(";")).await?;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

/// The last transaction concerns the clients, so they must reach its position with no prompting.
pub async fn finish(scene: &mut Scene<impl Processes>, clients: Vec<Process>) -> Result<Position> {
    scene.commit("INSERT INTO team_projects VALUES (1, 9); INSERT INTO tasks VALUES (90, 9)").await?;
    let end = scene.finish_history().await?;
    std::fs::write(scene.folder.join("finish"), end.to_string())?;
    for mut client in clients {
        let ended = || std::future::ready(client.exit_status().context("it has not reached the end"));
        let status = eventually("a client", PATIENCE, ended).await;
        let log = std::fs::read_to_string(scene.folder.join("node.log"))?;
        ensure!(status.as_ref().is_ok_and(|status| status.success()), "{status:?}: {log}");
    }
    Ok(end)
}

#[tokio::test]
async fn it_follows_the_nested_query_by_long_poll_and_by_sse() -> Result<()> {
    let mut scene = Scene::start_with(TEAMS, tiny_pages()).await?;
    let clients = start_clients(&scene).await?;
    change_rows_and_memberships(&scene, &mut StdRng::seed_from_u64(1)).await?;
    finish(&mut scene, clients).await?;
    assert!(scene.judge().await?.states > 150);
    Ok(())
}

#[tokio::test]
async fn it_resumes_after_a_kill_and_refetches_after_a_wipe() -> Result<()> {
    let (mut scene, random) = (Scene::start(TEAMS).await?, &mut StdRng::seed_from_u64(2));
    let clients = start_clients(&scene).await?;
    change_rows_and_memberships(&scene, random).await?;
    let killed_at = now();
    scene.engine.restart().await?;
    change_rows_and_memberships(&scene, random).await?;
    let wiped_at = now();
    scene.engine.wipe()?;
    scene.engine.restart().await?;
    scene.excuse(wiped_at, Refetches::All);
    change_rows_and_memberships(&scene, random).await?;
    finish(&mut scene, clients).await?;
    // The client's own back-off can reach 32 s.
    scene.excuse(killed_at, Refetches::None);
    assert_eq!(scene.judge().await?.refetches, TRANSPORTS.len());
    Ok(())
}

/// Each restart gives it a new handle on a 200. If it kept the old one, its later offsets would be refused.
#[tokio::test]
async fn it_takes_a_new_handle_and_keeps_its_rows_when_the_source_restarts() -> Result<()> {
    let (mut scene, random) = (Scene::start(TEAMS).await?, &mut StdRng::seed_from_u64(3));
    let (clients, from) = (start_clients(&scene).await?, now());
    for _ in 0..2 {
        scene.postgres.crash();
        scene.postgres.restart().await?;
        change_rows_and_memberships(&scene, random).await?;
        change_rows_and_memberships(&scene, random).await?;
    }
    finish(&mut scene, clients).await?;
    scene.excuse(from, Refetches::None);
    assert_eq!(scene.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test]
async fn pglite_sync_loses_nothing_under_the_guard() -> Result<()> {
    let postgres = Postgres::start().await?;
    let options =
        EngineOptions::default().flag("--database-url", postgres.url()).flag("--page-bytes", "4KiB");
    let engine = Engine::start_with(options).await?;
    let guard = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/typescript/src/pglite-sync.ts");
    let setting = json!({ "url": engine.url(), "databaseUrl": postgres.url(), "guard": guard });
    run_script("pglite-sync.mjs", setting, None).await
}
