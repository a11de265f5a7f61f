//! Somebody who knows the HTTP secret, or guesses at it, wants more than it gives.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::join_all;
use sv_testbed::{Cluster, ClusterOptions, Engine, Postgres, eventually};

use super::{KEY, SECRET, status, user, world};
use crate::client::{Client, PATIENCE};
use crate::{TASKS, options};

const PEER_SECRET: &str = "what-only-the-nodes-know";

async fn refusal_to_start(flags: &[&str]) -> String {
    let mut engine = Engine::spawn(options(flags)).unwrap();
    let ended = || std::future::ready(engine.exit_status().ok_or(anyhow::anyhow!("it runs")));
    assert!(!eventually("a refusal to start", PATIENCE, ended).await.unwrap().success());
    engine.log()
}

/// NATS, and no nodes yet.
async fn empty_cluster(postgres: &Postgres) -> Cluster {
    let none = ClusterOptions { nats_servers: 1, ingest: 0, store: 0, serve: 0, ..Default::default() };
    Cluster::start(&postgres.url(), none).await.unwrap()
}

#[tokio::test]
async fn short_and_reused_secrets_are_refused_without_being_printed() {
    let node = ["--nats", "nats://127.0.0.1:1", "--roles", "serve"];
    for (flags, advice) in [
        (&["--secret", "hunter2"][..], "--secret needs 16 bytes"),
        (&["--secret", SECRET, "--peer-secret", "hunter2"], "--peer-secret needs 16 bytes"),
        (&["--secret", SECRET, "--peer-secret", SECRET], "must differ"),
        (&["--secret", SECRET], "the same --peer-secret"),
    ] {
        let said = refusal_to_start(&[&node, flags].concat()).await;
        assert!(said.contains(advice) && !said.contains("hunter2") && !said.contains(SECRET), "{said}");
    }
}

#[tokio::test]
async fn the_http_secret_does_not_admit_a_peer() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(TASKS).await.unwrap();
    let cluster = empty_cluster(&postgres).await;
    let mut node = cluster.spawn_with("ingest,store,serve", options(&["--secret", SECRET])).unwrap();
    node.wait_until_healthy().await.unwrap();
    let intruder = cluster.spawn_with("serve", options(&["--insecure", "--peer-secret", SECRET])).unwrap();
    let settled = async || {
        ensure!(intruder.log().contains("another peer secret") || intruder.get("/v1/health").await?.0 == 200);
        Ok(())
    };
    eventually("an announcement", PATIENCE, settled).await.unwrap();
    assert_eq!(intruder.get("/v1/shape?table=tasks&offset=-1").await.unwrap().0, 503);
}

#[tokio::test]
async fn a_peer_is_held_to_the_ingest_nodes_tables_and_cannot_delete_shapes() {
    let postgres = Postgres::start().await.unwrap();
    let others = "CREATE TABLE salaries AS SELECT 1 id; ALTER TABLE salaries ADD PRIMARY KEY (id);
                  CREATE TABLE passwords (id int PRIMARY KEY)";
    postgres.execute(&format!("{TASKS}; {others}")).await.unwrap();
    let cluster = empty_cluster(&postgres).await;
    let flags = options(&["--peer-secret", PEER_SECRET]);
    let mut source = cluster.spawn_with("ingest,store", flags.clone()).unwrap();
    let lax = flags.switch("--allow-shape-deletion");
    let mut peer = cluster.spawn_with("serve", lax).unwrap();
    peer.wait_until_healthy().await.unwrap();
    let client = Client::new(peer.port());
    let answers = async |method: &str, query: &str, wanted: u16| {
        let path = format!("/v1/shape?{query}&offset=-1");
        let answered = async || {
            let page = client.request(method, &path, "").await;
            ensure!(page.status == wanted, "{page:?}");
            Ok(())
        };
        eventually(query, PATIENCE, answered).await.unwrap();
    };
    // The store has these rows before the operator thinks better of it.
    answers("GET", "table=salaries", 200).await;
    source.options = source.options.clone().flag("--allow-table", "tasks");
    source.stop().await.unwrap();
    source.restart().await.unwrap();

    answers("GET", "table=tasks", 200).await;
    for forbidden in
        ["table=passwords", "table=salaries", "table=tasks&where=id+IN+(SELECT+id+FROM+salaries)"]
    {
        answers("GET", forbidden, 400).await;
    }
    answers("DELETE", "table=tasks", 400).await;
}

#[tokio::test]
async fn beside_named_shapes_the_secret_can_be_made_to_open_nothing() {
    let world = world(&["--jwt-secret", KEY, "--named-shapes-only", "--allow-shape-deletion"]).await;
    assert_eq!(status(&user(&world, serde_json::json!({}))).await, 200);
    for method in ["GET", "HEAD", "POST", "DELETE"] {
        let path = format!("/v1/shape?table=tasks&offset=-1&secret={SECRET}");
        assert_eq!(world.client.request(method, &path, "").await.status, 404, "{method}");
    }
}

#[tokio::test]
async fn guessing_is_slowed_down_and_locks_nobody_out() {
    const GUESSERS: usize = 8;
    let world = world(&["--jwt-secret", KEY]).await;
    let (guesses, started) = (Cell::new(0), Instant::now());
    let guess = async |http2| {
        let client = Client { http2, ..world.client.clone() };
        loop {
            assert_eq!(client.get("/v1/shape?table=tasks&offset=-1&secret=guess").await.status, 401);
            guesses.set(guesses.get() + 1);
        }
    };
    let right = async {
        while guesses.get() < 25 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let asked = Instant::now();
        (world.shape(&format!("table=tasks&offset=now&secret={SECRET}")).await.status, asked.elapsed())
    };
    let (status, waited) = tokio::select! {
        _ = join_all((0..GUESSERS).map(|number| guess(number % 2 == 0))) => unreachable!(),
        answered = right => answered,
    };
    assert_eq!(status, 200);
    assert!(waited >= Duration::from_secs(1), "a guesser could tell the right secret without waiting");
    let allowed = 20 + (GUESSERS + 2) * (started.elapsed().as_secs() as usize + 1);
    assert!(guesses.get() <= allowed, "{} guesses in {:?}", guesses.get(), started.elapsed());
}

#[tokio::test]
async fn a_stranger_gets_no_metrics_and_no_reason_that_could_name_something() {
    let mut flags = options(&["--secret", SECRET, "--database-url", "postgres://127.0.0.1:1/none"]);
    flags.environment.push(("SHAREDVIEW_OPEN_METRICS".into(), "false".into()));
    let engine = Engine::spawn(flags).unwrap();
    let explained = async || {
        let (status, body) = engine.get(&format!("/v1/health?secret={SECRET}")).await?;
        ensure!(status == 503 && body.contains("refused"), "{body}");
        Ok(())
    };
    eventually("a reason", PATIENCE, explained).await.unwrap();
    let stranger = Client::new(engine.port());
    let password = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, format!("anyone:{SECRET}"));
    for (client, is_operator) in [
        (stranger.with("authorization", format!("Bearer {SECRET}")), true),
        (stranger.with("authorization", format!("Basic {password}")), true),
        (stranger.with("authorization", "Bearer a-guess"), false),
        (stranger, false),
    ] {
        let (metrics, health) = (client.get("/metrics").await, client.get("/v1/health").await);
        assert_eq!(metrics.text().contains("sharedview_build_info"), is_operator);
        assert_eq!((metrics.status, health.status), (if is_operator { 200 } else { 401 }, 503));
        assert!(health.text().contains(if is_operator { "refused" } else { "--open-metrics" }), "{health:?}");
        assert_eq!(health.text().contains("refused"), is_operator);
    }
}
