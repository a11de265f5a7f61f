//! The bounds on what a stranger may hold must leave room for the largest frames of an honest client.

use std::sync::Arc;

use anyhow::ensure;
use futures::future::join_all;
use serde_json::{Value, json};
use sv_testbed::eventually;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use super::{KEY, SECRET, read_status, send, world};
use crate::World;
use crate::channel::entry;
use crate::client::{Client, PATIENCE};

/// The body of a POST with three frames, each of nearly 72 KiB.
async fn largest_frames(world: &World) -> String {
    let url = format!("/v1/shape?table=tasks&secret={SECRET}&padding={}", "x".repeat(60));
    let page = world.client.get(&format!("{url}&offset=-1")).await;
    let count = (72 * 1024 - 100) / (entry(999, &url, &page).to_string().len() as u64 + 1);
    let frame = |number: u64| {
        let shapes: Vec<Value> = (0..count).map(|id| entry(count * number + id, &url, &page)).collect();
        json!({ "type": "open", "shapes": shapes, "more": number < 2 }).to_string()
    };
    (0..3).map(frame).collect::<Vec<_>>().join("\n")
}

#[tokio::test]
async fn the_largest_frames_are_not_cut_off_over_tls_while_their_secret_waits() {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (certificate, key) = (folder.path().join("certificate"), folder.path().join("key"));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let mut world = World::new(crate::TASKS, &["--secret", SECRET]).await;
    let body = largest_frames(&world).await;
    let options = world.engine.options.clone().flag("--tls-certificate", certificate.display());
    world.engine.options = options.flag("--tls-key", key.display());
    world.engine.respawn().unwrap();
    let listening = async || Ok(TcpStream::connect(("127.0.0.1", world.engine.port())).await?);
    eventually("the listener", PATIENCE, listening).await.unwrap();

    for protocol in ["http/1.1", "h2"] {
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap();
        let mut config = config.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let client = Client { http2: protocol == "h2", tls: Some(Arc::new(config)), ..world.client.clone() };
        let healthy = async || {
            ensure!(client.get("/v1/health").await.status == 200);
            Ok(())
        };
        eventually("health", PATIENCE, healthy).await.unwrap();
        join_all((0..30).map(|_| client.get("/v1/shape?table=tasks&offset=-1&secret=wrong"))).await;
        assert_eq!(client.open("POST", "/v1/channel", &body).await.status(), 200, "{protocol}");
    }
}

/// As a proxy's is, which hyper reads much more of at a time.
#[tokio::test]
async fn the_largest_frames_are_not_refused_on_a_connection_that_has_authenticated() {
    let world = world(&["--jwt-secret", KEY]).await;
    let body = largest_frames(&world).await;
    let head =
        format!("HEAD /v1/shape?table=tasks&offset=now&secret={SECRET} HTTP/1.1\r\nhost: localhost\r\n\r\n");
    let mut socket = send(world.engine.port(), head.as_bytes()).await;
    assert_eq!(read_status(&mut socket).await, 200);
    let mut rest = Vec::new();
    while !rest.ends_with(b"\r\n\r\n") {
        rest.push(socket.read_u8().await.unwrap());
    }
    let length = body.len();
    let post =
        format!("POST /v1/channel HTTP/1.1\r\nhost: localhost\r\ncontent-length: {length}\r\n\r\n{body}");
    _ = socket.write_all(post.as_bytes()).await;
    assert_eq!(read_status(&mut socket).await, 200);
}
