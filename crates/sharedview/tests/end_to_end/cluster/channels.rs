//! The package in `clients/typescript`, built as its users build it, under the libraries that apps use.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use serde_json::json;
use sv_testbed::{Balancer, Cluster, ClusterOptions, Node, Postgres, Scratch, free_port, install};

use super::small;
use crate::electric_client::{run_script, script};

const SECRET: &str = "the-secret-of-the-engine";
const KEY: &str = "the-key-that-signs-tokens-0123456789";
const SHAPES: &str = r#"
    [shapes.boards]
    table = "boards"
    where = "owner = $1"
    params = [{ claim = "sub" }]

    [shapes.cards]
    table = "cards"
    where = "board IN (SELECT id FROM boards WHERE owner = $1)"
    params = [{ claim = "sub" }]
"#;

/// Builds the package, and returns its entry.
fn package() -> Result<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/typescript");
    let mut names = ["package.json", "package-lock.json", "tsconfig.json"].map(String::from).to_vec();
    for source in fs::read_dir(root.join("src/legacy"))? {
        names.push(format!("src/legacy/{}", source?.file_name().display()));
    }
    names.sort();
    let texts =
        names.iter().map(|name| fs::read_to_string(root.join(name))).collect::<Result<Vec<_>, _>>()?;
    let files: Vec<_> = names.iter().zip(&texts).map(|(name, text)| (&name[..], &text[..])).collect();
    Ok(install::built(&files, "npm ci --no-audit && npm run build")?.join("dist/legacy/index.js"))
}

/// Runs a script with one argument: a JSON object that describes a cluster behind HAProxy.
async fn run(name: &str, browser: Option<Command>) -> Result<()> {
    let (postgres, folder) = (Postgres::start().await?, Scratch::new("channels")?);
    fs::write(folder.join("shapes.toml"), SHAPES)?;
    let engine = small()
        .engine
        .flag("--secret", SECRET)
        .flag("--peer-secret", "the-secret-of-the-nodes")
        .flag("--jwt-secret", KEY);
    let engine =
        engine.flag("--shapes", folder.join("shapes.toml").display()).flag("--ticket-lifetime", "5s");
    let cluster =
        Cluster::start(&postgres.url(), ClusterOptions { store: 2, serve: 3, engine, ..small() }).await?;
    cluster.wait_until_placed(2).await?;
    let balancer = Balancer::start(free_port()?, cluster.serve.iter().map(|node| node.port())).await?;

    let describe =
        |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|it| json!({ "url": it.url(), "pid": it.pid() })));
    let setting = json!({
        "package": package()?, "url": balancer.url(), "databaseUrl": postgres.url(), "secret": SECRET, "key": KEY,
        "serves": describe(&cluster.serve), "stores": describe(&cluster.store),
    });
    run_script(name, setting, browser).await
}

/// The script plays the node, so it needs no cluster.
#[tokio::test]
async fn a_checkpoint_is_announced_only_when_every_stream_is_at_it() -> Result<()> {
    run_script("package.mjs", json!({ "package": package()?, "way": "attached" }), None).await
}

#[tokio::test]
async fn so_it_is_if_each_stream_only_has_a_fetch_client() -> Result<()> {
    run_script("package.mjs", json!({ "package": package()?, "way": "own" }), None).await
}

#[tokio::test]
async fn so_it_is_if_the_streams_share_one() -> Result<()> {
    run_script("package.mjs", json!({ "package": package()?, "way": "shared" }), None).await
}

/// Runs the story of the known issue whose name begins like this.
fn tell_known_issue(name: &str) {
    let setting = json!({ "package": package().unwrap(), "knownIssue": name });
    let output =
        Command::new("node").arg(script("package.mjs").unwrap()).arg(setting.to_string()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
#[should_panic(expected = "an aborted stream is still absent")]
fn known_issue_a_stream_that_is_aborted_while_it_is_paused_silences_the_default_listener_unless_it_is_attached()
 {
    tell_known_issue("a stream that is aborted");
}

#[test]
#[should_panic(expected = "a stream that has started again is still absent")]
fn known_issue_a_stream_that_starts_again_after_a_refusal_silences_the_default_listener_unless_attached() {
    tell_known_issue("a stream that starts again");
}

#[test]
#[should_panic(expected = "a new stream was told to refetch")]
fn known_issue_the_second_stream_of_a_pglites_fetch_client_refetches_for_nothing() {
    tell_known_issue("a function's second stream");
}

#[test]
#[should_panic(expected = "the first stream was left behind")]
fn known_issue_a_second_stream_of_one_copy_of_attached_options_can_replace_one_that_is_in_its_sync() {
    tell_known_issue("a second stream of one copy replaces");
}

#[test]
#[should_panic(expected = "a PGlite that has stopped is still absent")]
fn known_issue_a_pglite_that_stops_syncing_in_a_hidden_page_silences_the_default_listener() {
    tell_known_issue("a PGlite that stops syncing");
}

#[test]
#[should_panic(expected = "a collection that has given up is still absent")]
fn known_issue_a_collection_that_shares_its_options_silences_the_default_listener_when_it_stops() {
    tell_known_issue("a collection that shares its options");
}

#[test]
#[should_panic(expected = "it was given a row twice")]
fn known_issue_a_stream_gets_rows_twice_if_the_apps_code_holds_up_two_of_its_requests() {
    tell_known_issue("a request that the app's code holds up");
}

#[test]
#[should_panic(expected = "a row from before the refetch was kept")]
fn known_issue_a_busy_pglite_keeps_a_row_from_before_a_refetch_unless_the_package_knows_of_it() {
    tell_known_issue("a busy PGlite keeps a row");
}

#[test]
#[should_panic(expected = "the refetch waits for the transaction")]
fn known_issue_a_transaction_of_a_pglite_that_waits_for_a_refetch_never_ends() {
    tell_known_issue("a transaction that waits for a refetch");
}

#[test]
#[should_panic(expected = "rows from before a refetch were kept")]
fn known_issue_without_the_package_a_subset_that_a_refetch_overtakes_is_kept() {
    tell_known_issue("a subset that a refetch overtakes");
}

#[test]
#[should_panic(expected = "a subset has undone a change")]
fn known_issue_a_subset_that_is_asked_for_as_its_stream_takes_a_409_brings_old_rows_if_it_is_held_up() {
    tell_known_issue("a subset that is asked for as its stream takes a 409");
}

#[test]
#[should_panic(expected = "a subset was refused for another stream's refetch")]
fn known_issue_one_streams_409_refuses_the_subset_of_another_that_shares_its_fetch_client() {
    tell_known_issue("one stream's 409 refuses");
}

#[test]
#[should_panic(expected = "it was given a change twice")]
fn known_issue_a_stream_that_is_not_attached_gets_a_change_twice_if_a_subsets_reply_takes_it_back() {
    tell_known_issue("a subset's reply takes a stream");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_library_is_at_one_position_at_each_checkpoint() -> Result<()> {
    run("channel.mjs", None).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_with_fifty_shapes_is_never_torn_while_nodes_are_killed() -> Result<()> {
    run("channel-browser.mjs", Some(install::chromium()?)).await
}
