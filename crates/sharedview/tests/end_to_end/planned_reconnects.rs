//! An ingester that reconnects of its own accord steps down as it does after a failure.
//!
//! It reconnects here because the schema has become large. It does the same around a second decoding.

use std::time::Duration;

use anyhow::Result;
use sv_checker::Query;
use sv_testbed::{Cluster, ClusterOptions, EngineOptions, Link, Postgres, Proxy};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::scene::{PATIENCE, Scene};

const MANY: &str =
    "CREATE TABLE many (id int PRIMARY KEY) PARTITION BY LIST (id); DO $$ BEGIN FOR n IN 1..40 LOOP
    EXECUTE format('CREATE TABLE many_%s PARTITION OF many FOR VALUES IN (%1$s)', n); END LOOP; END $$";

fn polling() -> EngineOptions {
    EngineOptions::default().switch("--poll-catalog")
}

/// The join is passed on only by the next leader, so the request always meets the reconnect.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it was refused though nothing had failed")]
async fn known_issue_the_request_that_makes_the_schema_large_is_refused() {
    let scene = Scene::start_with(MANY, polling()).await.unwrap();
    let response = scene.ask("GET", &Query::all("many"), &[("offset", "-1")]).await.unwrap();
    assert!(response.status() != 503, "it was refused though nothing had failed");
}

/// Returns the ingester's health just after it has begun to open a new connection.
async fn health_during_a_planned_reconnect() -> Result<(u16, String)> {
    let postgres = Postgres::start().await?;
    postgres.execute(MANY).await?;
    let (proxy, slow_server) = (Proxy::start(postgres.port())?, TcpListener::bind("127.0.0.1:0").await?);
    let options = ClusterOptions {
        nats_servers: 1,
        ingest: 1,
        store: 1,
        serve: 1,
        engine: polling(),
        ..Default::default()
    };
    let cluster = Cluster::start(&Postgres::url_of_ports(&[proxy.port()]), options).await?;
    // The proxy runs on this thread, so the loop below has a turn during each round trip of the reconnect.
    let delay = Duration::from_millis(2);
    proxy.set(Link { delay, ..Link::default() });
    let stops = || cluster.ingest[0].log().matches("ingest stopped").count();
    let earlier_stops = stops();
    let reconnects = async {
        while stops() == earlier_stops {
            sleep(delay).await;
        }
        proxy.redirect(slow_server.local_addr()?.port());
        slow_server.accept().await
    };
    let first_use = async {
        loop {
            _ = cluster.serve[0].get("/v1/shape?table=many&offset=-1").await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let _unanswered = tokio::select! {
        accepted = timeout(PATIENCE, reconnects) => accepted??,
        never = first_use => never,
    };
    cluster.ingest[0].get("/v1/health").await
}

#[tokio::test]
#[should_panic(expected = "it is unhealthy though nothing has failed")]
async fn known_issue_a_planned_reconnect_fails_the_ingesters_health_check() {
    // If the redirect is late, the ingester can find its own old walsender, and stand by. A standby is healthy.
    for _ in 0..5 {
        let (status, body) = health_during_a_planned_reconnect().await.unwrap();
        assert!(status == 200, "it is unhealthy though nothing has failed: {body}");
    }
}
