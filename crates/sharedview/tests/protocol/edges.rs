//! The same protocol through an edge. With `SV_THROUGH_EDGE` set, every [`World`](crate::World)'s engine is one.

use anyhow::Result;
use serde_json::json;
use sv_testbed::{Cluster, Engine, EngineOptions, Postgres};

use crate::channel::entry;
use crate::client::{Client, Events};

const SWITCH: &str = "SV_THROUGH_EDGE";

pub async fn engine_or_edge(postgres: &Postgres, options: EngineOptions) -> Result<Engine> {
    match std::env::var_os(SWITCH) {
        Some(_) => Cluster::start_edge(&postgres.url(), options).await,
        None => Engine::start_with(options.flag("--database-url", postgres.url())).await,
    }
}

#[tokio::test]
async fn a_compressed_channel_has_heartbeats_while_its_node_is_paused_and_ends_with_its_checksum() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute("CREATE TABLE tasks (id int PRIMARY KEY)").await.unwrap();
    let options = crate::options(&["--insecure", "--channel-heartbeat", "200ms", "--drain-notice", "0s"]);
    let edge = Cluster::start_edge(&postgres.url(), options).await.unwrap();
    let (client, url) = (Client::new(edge.port()).with("accept-encoding", "gzip"), "/v1/shape?table=tasks");
    let shape = entry(0, url, &client.get(&format!("{url}&offset=-1")).await);
    let open = json!({ "type": "open", "shapes": [shape] }).to_string();
    let mut events = Events::of(client.open("POST", "/v1/channel", &open).await);
    let mut skip_to = async |kind: &str| while events.event().await.unwrap()["type"] != kind {};
    let node = &edge.behind.as_ref().unwrap().serve[0];
    for id in 0..2 {
        skip_to("checkpoint").await;
        node.pause();
        skip_to("heartbeat").await;
        node.resume();
        postgres.execute(&format!("INSERT INTO tasks VALUES ({id})")).await.unwrap();
        skip_to("changes").await;
    }
    edge.terminate();
    skip_to("closed").await;
    assert_eq!(events.event().await, None);
}

/// Runs this program again, for the tests that depend most on what is behind the protocol.
#[test]
fn clients_cannot_tell_an_edge_from_a_single_process() {
    let modules = [
        "messages",
        "streams",
        "polls",
        "channels",
        "snapshots",
        "newcomers",
        "tokens",
        "time_filters",
        "narrowing",
        "opening",
        "hoarding",
    ];
    // Each restarts its engine in order to make it forget something, which the serve node behind an edge keeps.
    let skipped = [
        "channels::a_long_resume_says_that_it_is_behind",
        "channels::known_issue_nor_does_it_stop_one_whose_rows_only_the_store_has",
        "tokens::known_issue_nor_does_a_restart_that_sets_it",
    ];
    let mut tests = std::process::Command::new(std::env::current_exe().unwrap());
    tests.env(SWITCH, "1").args(modules.map(|module| format!("{module}::")));
    tests.args(skipped.iter().flat_map(|name| ["--skip", name]));
    let output = tests.output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.matches("... ok").count() > 30, "{report}");
}
