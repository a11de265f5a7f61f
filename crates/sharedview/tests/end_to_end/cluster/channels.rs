//! The client in `clients/typescript`, against a cluster behind HAProxy. Its tests are in `test/live` there, and each
//! file of them has a cluster to itself.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use sv_testbed::{
    Balancer, Cluster, ClusterOptions, Engine, EngineOptions, Node, Postgres, PostgresOptions, Process,
    Scratch, eventually, free_port, install, libraries,
};

use super::small;
use crate::scene::PATIENCE;

const SECRET: &str = "the-secret-of-the-engine";
const KEY: &str = "the-key-that-signs-tokens-0123456789";

/// Copies the package into the folder, beside its dependencies. Those are installed once for each lock file.
pub fn copy_package(folder: &Path) -> Result<PathBuf> {
    let (root, copy) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/typescript"), folder.join("package"));
    let [manifest, lock] =
        ["package.json", "package-lock.json"].map(|name| fs::read_to_string(root.join(name)));
    let files = [("package.json", &manifest?[..]), ("package-lock.json", &lock?[..])];
    let installed = install::built(&files, "npm ci --ignore-scripts --no-audit")?;
    fs::create_dir(&copy)?;
    let parts = ["package.json", "tsconfig.json", "src", "test"].map(|name| root.join(name));
    ensure!(Command::new("cp").arg("-R").args(parts).arg(&copy).status()?.success());
    std::os::unix::fs::symlink(installed.join("node_modules"), copy.join("node_modules"))?;
    Ok(copy)
}

/// Runs `test/live/NAME.test.ts`. The variable `SETTING` describes the cluster to it.
async fn run(name: &str, browser: Option<Command>) -> Result<()> {
    // The nodes have Postgres's own libraries, so that windows can be ordered by text.
    let (initdb_arguments, environment) = (vec!["--locale=en_US.UTF-8".into()], libraries::environment()?);
    let options =
        PostgresOptions { initdb_arguments, environment: environment.clone(), ..Default::default() };
    let (postgres, folder) = (Postgres::start_with(options).await?, Scratch::new("client")?);
    let package = copy_package(folder.path())?;
    let engine = EngineOptions { environment, ..small().engine }
        .flag("--secret", SECRET)
        .flag("--peer-secret", "the-secret-of-the-nodes")
        .flag("--jwt-secret", KEY)
        .flag("--shapes", package.join("test/live/shapes.toml").display())
        .flag("--ticket-lifetime", "5s");
    let edge = usize::from(matches!(name, "aggregates" | "time"));
    let cluster =
        Cluster::start(&postgres.url(), ClusterOptions { store: 2, serve: 3, edge, engine, ..small() })
            .await?;
    cluster.wait_until_placed(2).await?;
    let balancer = Balancer::start(free_port()?, cluster.serve.iter().map(|node| node.port())).await?;

    let describe =
        |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|it| json!({ "url": it.url(), "pid": it.pid() })));
    let setting = json!({
        "url": balancer.url(), "databaseUrl": postgres.url(), "secret": SECRET, "key": KEY,
        "serves": describe(&cluster.serve), "stores": describe(&cluster.store), "edges": describe(&cluster.edge),
        "browser": browser.as_ref().and_then(|browser| browser.get_program().to_str()),
    });
    let mut node = node(&package, name, &setting);
    node.envs(browser.iter().flat_map(Command::get_envs).filter_map(|(name, value)| Some((name, value?))));
    finish(Process::spawn(&mut node, &folder.join("log"))?, &folder).await
}

fn node(package: &Path, name: &str, setting: &Value) -> Command {
    let mut node = Command::new("node");
    node.current_dir(package).env("SETTING", setting.to_string());
    node.args(["--import", "tsx", "--test-reporter", "spec", &format!("test/live/{name}.test.ts")]);
    node
}

async fn finish(mut tests: Process, folder: &Scratch) -> Result<()> {
    let ended = || std::future::ready(tests.exit_status().context("they have not ended"));
    let status = eventually("the tests", 4 * PATIENCE, ended).await;
    println!("{}", fs::read_to_string(folder.join("log"))?);
    ensure!(status?.success(), "the tests failed");
    Ok(())
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    _ = fs::remove_dir_all(to);
    ensure!(Command::new("cp").arg("-pR").arg(from).arg(to).status()?.success());
    Ok(())
}

/// The tests ask for a snapshot or a restore by making a file of that name. A restore with memory is imitated as in
/// `protocol/witnesses.rs`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_client_keeps_what_a_restore_has_undone() -> Result<()> {
    let (mut postgres, folder) = (Postgres::start().await?, Scratch::new("client")?);
    let package = copy_package(folder.path())?;
    let options = small().engine.flag("--secret", SECRET).flag("--database-url", postgres.url());
    let mut engine = Engine::start_with(options).await?;
    let setting = json!({ "url": engine.url(), "databaseUrl": postgres.url(), "secret": SECRET });
    let mut tests = Process::spawn(&mut node(&package, "restores", &setting), &folder.join("log"))?;
    let (saved_engine, saved_postgres) = (folder.join("engine"), folder.join("postgres"));
    while tests.exit_status().is_none() {
        let actions = ["snapshot", "restore", "restore-with-memory"];
        let Some(action) = actions.into_iter().find(|name| package.join(name).exists()) else {
            tokio::time::sleep(Duration::from_millis(20)).await;
            continue;
        };
        if action == "snapshot" {
            engine.stop().await?;
            postgres.pause();
            copy(&engine.data_dir(), &saved_engine)?;
            copy(postgres.data_dir(), &saved_postgres)?;
            postgres.resume();
        } else {
            engine.kill();
            postgres.crash();
            copy(&saved_engine, &engine.data_dir())?;
            copy(&saved_postgres, postgres.data_dir())?;
            postgres.restart().await?;
            postgres.execute(&fs::read_to_string(package.join(format!("{action}.sql")))?).await?;
        }
        if action == "restore-with-memory" {
            postgres.execute("SELECT setval('sharedview.vouched', sharedview.head())").await?;
        }
        engine.restart().await?;
        fs::remove_file(package.join(action))?;
    }
    finish(tests, &folder).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_has_just_the_rows_that_their_token_or_ticket_allows() -> Result<()> {
    run("access", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn values_and_orders_are_those_of_postgres() -> Result<()> {
    run("values", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_state_that_is_published_or_saved_is_exact_under_faults() -> Result<()> {
    run("faults", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn react_tanstack_db_and_pglite_each_do_what_their_users_expect() -> Result<()> {
    run("adapters", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_live_query_of_tanstack_db_that_is_ready_is_exact() -> Result<()> {
    run("collections", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_live_query_of_tanstack_db_is_exact_in_its_oldest_version() -> Result<()> {
    run("collections-oldest", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn react_has_lists_mutations_and_pages_from_a_server() -> Result<()> {
    run("react", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refetch_downloads_only_the_rows_that_differ() -> Result<()> {
    run("comparison", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_guess_is_what_postgres_then_has() -> Result<()> {
    run("guesses", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_api_refuses_only_by_a_verdict_and_stops_an_overtaken_write() -> Result<()> {
    run("delivery", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_are_shown_and_applied_once_while_tabs_and_nodes_die() -> Result<()> {
    run("writes", Some(install::chromium()?)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_engine_answers_as_the_transcripts_have_it() -> Result<()> {
    run("transcripts", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_adapter_shows_only_what_postgres_had_under_faults() -> Result<()> {
    run("adapters-under-faults", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_with_fifty_queries_is_never_torn_while_nodes_are_killed() -> Result<()> {
    run("browser", Some(install::chromium()?)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tabs_render_and_save_only_what_postgres_had_while_tabs_and_nodes_die() -> Result<()> {
    run("tabs", Some(install::chromium()?)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_narrows_its_shapes_and_grows_its_windows() -> Result<()> {
    run("narrowing", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_aggregate_is_that_of_postgres_to_the_digit() -> Result<()> {
    run("aggregates", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_query_that_uses_the_time_is_that_of_postgres_at_one_instant() -> Result<()> {
    run("time", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_includes_related_rows() -> Result<()> {
    run("related", None).await
}
