//! An ingester that reconnects of its own accord refuses no request, and stays healthy.
//!
//! It reconnects here because the schema has become large. It does the same around a second decoding.

use std::time::Duration;

use anyhow::{Result, ensure};
use sv_checker::Query;
use sv_testbed::{Cluster, ClusterOptions, EngineOptions, Link, Postgres, Proxy, eventually};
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
async fn the_request_that_makes_the_schema_large_is_answered() {
    let scene = Scene::start_with(MANY, polling()).await.unwrap();
    let response = scene.ask("GET", &Query::all("many"), &[("offset", "-1")]).await.unwrap();
    assert_eq!(response.status(), 200, "it was refused though nothing had failed");
}

#[tokio::test]
async fn a_planned_reconnect_fails_the_ingesters_health_check_only_if_it_hangs() -> Result<()> {
    // If the redirect is late, an ingester can find its own old walsender, and stand by. That would hide a false alarm.
    for _ in 0..5 {
        check_health_during_a_reconnect_that_hangs().await?;
    }
    Ok(())
}

async fn check_health_during_a_reconnect_that_hangs() -> Result<()> {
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
    let (status, body) = cluster.ingest[0].get("/v1/health").await?;
    assert!(status == 200, "it is unhealthy though nothing has failed: {body}");
    let alarm = async || {
        ensure!(cluster.ingest[0].get("/v1/health").await?.0 == 503, "it is still healthy");
        Ok(())
    };
    eventually("the health check to fail", PATIENCE, alarm).await
}
