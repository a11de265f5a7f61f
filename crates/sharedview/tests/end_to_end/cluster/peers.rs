//! Secrets, TLS and the status command.

use anyhow::{Result, ensure};
use sv_testbed::{Cluster, ClusterOptions, EngineOptions, NatsOptions, Postgres, Scratch, eventually};

use crate::scene::{PATIENCE, TEAMS};

const SECRET: &str = "between-the-nodes";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_with_every_role_join_over_tls_and_one_with_another_secret_does_not() -> Result<()> {
    let folder = Scratch::new("tls")?;
    let (certificate, key) = (folder.join("certificate"), folder.join("key"));
    let signed = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    std::fs::write(&certificate, signed.cert.pem())?;
    std::fs::write(&key, signed.signing_key.serialize_pem())?;
    let mut engine = EngineOptions::default();
    for prefix in ["NATS", "PEER"] {
        for (name, path) in [("CERTIFICATE", &certificate), ("KEY", &key), ("CA", &certificate)] {
            engine.environment.push((format!("SHAREDVIEW_{prefix}_TLS_{name}"), path.display().to_string()));
        }
    }
    let configuration = format!(
        "tls {{ cert_file: {certificate:?}, key_file: {key:?}, ca_file: {certificate:?}, verify: true }}"
    );
    let postgres = Postgres::start().await?;
    postgres.execute(TEAMS).await?;
    let nats = NatsOptions { configuration, ..Default::default() };
    let options = ClusterOptions {
        nats_servers: 1,
        ingest: 0,
        store: 0,
        serve: 0,
        edge: 0,
        nats,
        engine: engine.clone(),
        proxied: false,
    };
    let mut cluster = Cluster::start(&postgres.url(), options).await?;
    for _ in 0..3 {
        let node = cluster.spawn_with("ingest,store,serve", engine.clone().flag("--secret", SECRET))?;
        cluster.ingest.push(node);
    }
    cluster.wait_until_healthy().await?;
    cluster.wait_until_placed(3).await?;
    let path = format!("/v1/shape?table=tasks&offset=-1&secret={SECRET}");
    for node in &cluster.ingest {
        let (status, body) = node.get(&path).await?;
        assert_eq!((status, body.matches("insert").count()), (200, 30));
    }
    cluster.leader().await?;
    for node in cluster.status().await? {
        assert_eq!(node["roles"], serde_json::json!(["ingest", "store", "serve"]));
        assert!(
            node["position"].is_u64() && node["lag_bytes"].is_u64() && node["subscriptions"] == 1,
            "{node}"
        );
    }

    let mut edge = cluster
        .spawn_with("edge", engine.clone().flag("--secret", SECRET).flag("--database-url", postgres.url()))?;
    edge.wait_until_healthy().await?;
    let (status, body) = edge.get(&path).await?;
    assert_eq!((status, body.matches("insert").count()), (200, 30));
    assert_eq!(cluster.status().await?[3]["roles"], serde_json::json!(["edge"]));

    let stranger = cluster.spawn_with(
        "serve",
        engine.flag("--secret", SECRET).flag("--peer-secret", "a-guess-at-the-peer-secret"),
    )?;
    let told = || async {
        ensure!(stranger.log().contains("another peer secret"));
        ensure!(stranger.get(&format!("/v1/health?secret={SECRET}")).await?.1.contains("same --peer-secret"));
        Ok(())
    };
    eventually("a clear complaint", PATIENCE, told).await?;
    assert_eq!((stranger.get("/v1/health").await?.0, stranger.get(&path).await?.0), (503, 503));
    assert!(cluster.ingest.iter().chain([&stranger]).all(|node| !node.log().contains(SECRET)));
    Ok(())
}

/// With no `--peer-secret`, the peer secret is made from the database's URL.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "some nodes have another peer secret")]
async fn known_issue_a_node_with_a_new_database_password_joins_those_that_have_the_old() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute("CREATE ROLE rotated SUPERUSER LOGIN PASSWORD 'new'").await.unwrap();
    let engine = EngineOptions::default().flag("--secret", SECRET);
    let options = ClusterOptions { nats_servers: 1, ingest: 0, store: 0, serve: 0, ..Default::default() };
    let mut cluster = Cluster::start(&postgres.url(), options).await.unwrap();
    cluster.ingest.push(cluster.spawn_with("ingest,store,serve", engine.clone()).unwrap());
    cluster.wait_until_healthy().await.unwrap();

    let rotated = format!("postgres://rotated:new@127.0.0.1:{}/postgres", postgres.port());
    let node = cluster.spawn_with("serve", engine.flag("--database-url", rotated)).unwrap();
    let settled = async || {
        let (status, body) = node.get(&format!("/v1/health?secret={SECRET}")).await?;
        ensure!(status == 200 || body.contains("peer secret"));
        Ok((status, body))
    };
    let (status, body) = eventually("a verdict", PATIENCE, settled).await.unwrap();
    assert_eq!(status, 200, "{body}");
}
