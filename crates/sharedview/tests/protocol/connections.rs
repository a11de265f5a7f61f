//! Clients that stall, crowd or linger, nodes that leave, and the other transports.

mod records;
mod starvation;

use std::sync::Arc;

use anyhow::ensure;
use http_body_util::BodyExt;
use sv_testbed::eventually;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::client::{Client, PATIENCE};
use crate::{TASKS, World, ids, many_tasks};

const PATH: &str = "/v1/shape?table=tasks";

#[tokio::test]
async fn a_client_that_stops_reading_is_cut_off_and_never_sees_a_clean_end() {
    let world = World::new(TASKS, &["--lease", "3s"]).await;
    let first = world.client.get(&format!("{PATH}&offset=-1")).await;
    world.sql(&many_tasks(3..=100_000)).await;
    let mut stalled = Vec::new();
    for client in [world.client.clone(), Client { http2: true, ..world.client.clone() }] {
        for live in ["live=true", "live=true&live_sse=true"] {
            stalled.push(client.open("GET", &format!("{PATH}&{}&{live}", first.place()), "").await);
        }
    }
    let evicted = async || {
        let count = world.engine.metric(r#"sharedview_evictions_total{reason="stalled"}"#).await?;
        ensure!(count == 4.0, "{count} evictions");
        Ok(())
    };
    eventually("four evictions", PATIENCE, evicted).await.unwrap();
    for response in stalled {
        assert!(timeout(PATIENCE, response.into_body().collect()).await.unwrap().is_err());
    }
}

#[tokio::test]
async fn a_slow_request_is_dropped() {
    let world = World::new(TASKS, &["--request-timeout", "1s"]).await;
    for sent in ["", "GET /v1/shape?table=tasks HTTP/1.1\r\nhost", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"] {
        let mut socket = TcpStream::connect(("127.0.0.1", world.engine.port())).await.unwrap();
        socket.write_all(sent.as_bytes()).await.unwrap();
        _ = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap();
    }
}

#[tokio::test]
async fn a_full_node_tells_clients_to_retry_and_still_answers_health() {
    let world = World::new(TASKS, &["--max-connections", "8"]).await;
    let path = format!("{PATH}&offset=-1");
    let (mut crowd, request) = (Vec::new(), format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n"));
    for _ in 0..8 {
        let mut socket = TcpStream::connect(("127.0.0.1", world.engine.port())).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        crowd.push(socket);
    }
    let refused = world.client.get(&path).await;
    assert_eq!(
        (refused.status, refused.header("retry-after"), refused.header("connection")),
        (503, "1", "close")
    );
    assert_eq!(world.client.get("/v1/health").await.status, 200);
    drop(crowd);
    let served = async || {
        ensure!(world.client.get(&path).await.status == 200);
        Ok(())
    };
    eventually("room", PATIENCE, served).await.unwrap();
}

#[tokio::test]
async fn sigterm_fails_health_and_then_ends_streams_cleanly() {
    let World { mut engine, client, postgres: _postgres } =
        World::new(TASKS, &["--drain-notice", "3s", "--heartbeat", "1h"]).await;
    let first = client.get(&format!("{PATH}&offset=-1")).await;
    let mut events = client.events(PATH, &first).await;
    let mut multiplexed = Client { http2: true, ..client.clone() }.events(PATH, &first).await;
    let poll = format!("{PATH}&{}&live=true", first.place());
    let draining = async { while !client.get("/v1/health").await.text().contains("draining") {} };
    let (stopped, (), polled, streamed, multiplexed) =
        tokio::join!(engine.stop(), draining, client.get(&poll), events.rest(), multiplexed.rest());
    assert!(stopped.unwrap().success() && streamed.is_empty() && multiplexed.is_empty());
    assert_eq!(polled.messages().len(), 1);
    assert!(!engine.log().contains("cutting off"));
}

#[tokio::test]
async fn a_node_that_is_cut_off_lets_its_clients_go() {
    let mut world = World::new(TASKS, &["--heartbeat", "1h"]).await;
    let first = world.client.get(&format!("{PATH}&offset=-1")).await;
    let mut events = world.client.events(PATH, &first).await;
    world.postgres.crash();
    assert_eq!(world.poll("table=tasks", &first).await.status, 503);
    assert!(events.rest().await.is_empty());
    for path in ["/v1/health", &format!("{PATH}&offset=now"), &format!("{PATH}&{}", first.place())] {
        assert_eq!(world.client.get(path).await.status, 503, "{path}");
    }
}

#[tokio::test]
async fn tls_with_either_version_of_http() {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (certificate, key) = (folder.path().join("certificate"), folder.path().join("key"));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let mut world = World::new(&format!("{TASKS}; {}", many_tasks(3..=2000)), &[]).await;
    let options = world.engine.options.clone().flag("--tls-certificate", certificate.display());
    world.engine.options = options.flag("--tls-key", key.display());
    world.engine.respawn().unwrap();
    let listening = async || Ok(TcpStream::connect(("127.0.0.1", world.engine.port())).await?);
    eventually("the listener", PATIENCE, listening).await.unwrap();

    for protocol in ["h2", "http/1.1"] {
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
        let mut config = config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let client = Client { http2: protocol == "h2", tls: Some(Arc::new(config)), ..world.client.clone() };
        let healthy = async || {
            ensure!(client.get("/v1/health").await.status == 200);
            Ok(())
        };
        eventually("health", PATIENCE, healthy).await.unwrap();
        let first = client.get(&format!("{PATH}&offset=-1")).await;
        assert!(ids(&first.messages()).into_iter().eq(1..=2000));
        let mut events = client.events(PATH, &first).await;
        world.sql(&format!("UPDATE tasks SET title = '{protocol}' WHERE id = 7")).await;
        assert_eq!(ids(&events.changes().await), [7]);
    }
    assert!(world.engine.get("/v1/health").await.is_err());
}

#[tokio::test]
async fn one_connection_goes_live_and_back_and_pipelining_loses_nothing_silently() {
    let world = World::new(TASKS, &["--heartbeat", "100ms"]).await;
    let first = world.client.get(&format!("{PATH}&offset=-1")).await;
    let get = |query: &str| format!("GET {PATH}&{query} HTTP/1.1\r\nhost: localhost\r\n\r\n");
    let (sync, poll) = (get("offset=-1"), get(&format!("{}&live=true", first.place())));
    let mut socket = TcpStream::connect(("127.0.0.1", world.engine.port())).await.unwrap();
    let pipelined = format!("{poll}{sync}");
    for request in [&poll, &sync, &poll, &poll, &pipelined] {
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !response.ends_with(b"}}]") {
            assert_ne!(timeout(PATIENCE, socket.read_buf(&mut response)).await.unwrap().unwrap(), 0);
        }
        let (head, body) = str::from_utf8(&response).unwrap().split_once("\r\n\r\n").unwrap();
        assert!(
            head.starts_with("HTTP/1.1 200 OK") && head.contains(&format!("content-length: {}", body.len()))
        );
        assert_eq!(head.contains("connection: close"), *request == pipelined);
    }
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
}

/// nginx speaks HTTP/1.0 to its upstream unless it is told otherwise, and caches whatever ends cleanly.
#[tokio::test]
async fn on_http_1_0_a_response_that_is_cut_short_ends_in_a_reset() {
    let mut world = World::new(TASKS, &[]).await;
    let first = world.client.get(&format!("{PATH}&offset=-1")).await;
    world.sql(&many_tasks(3..=50_000)).await;
    let address = ("127.0.0.1", world.engine.port());
    let ask = async |live: &str| {
        let mut socket = TcpStream::connect(address).await.unwrap();
        let request = format!("GET {PATH}&{}{live} HTTP/1.0\r\n\r\n", first.place());
        socket.write_all(request.as_bytes()).await.unwrap();
        timeout(PATIENCE, socket.read_u8()).await.unwrap().unwrap();
        socket
    };
    let mut whole = String::new();
    ask("&live=true").await.read_to_string(&mut whole).await.unwrap();
    let messages: Vec<_> = serde_json::from_str(whole.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert!(ids(&messages).into_iter().eq(3..=50_000));

    let unfinished = [ask("&live=true").await, ask("").await];
    world.engine.kill();
    for mut socket in unfinished {
        let end = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap();
        assert_eq!(end.map_err(|error| error.kind()), Err(std::io::ErrorKind::ConnectionReset));
    }
}

#[tokio::test]
async fn on_http_2_head_has_no_body_and_a_large_row_may_take_longer_than_a_lease() {
    let world = World::new(TASKS, &["--lease", "3s"]).await;
    let client = Client { http2: true, ..world.client.clone() };
    let path = format!("{PATH}&offset=-1");
    for (path, status) in [("/v1/health", 200), (&path, 200), ("/nowhere", 404)] {
        let page = client.request("HEAD", path, "").await;
        assert_eq!((page.status, page.text()), (status, ""));
    }

    let first = client.get(&path).await;
    world.sql("UPDATE tasks SET title = repeat('x', 20000000) WHERE id = 1").await;
    let mut body = client.open("GET", &format!("{PATH}&{}&live=true", first.place()), "").await.into_body();
    let mut bytes = 0;
    while let Some(frame) = timeout(PATIENCE, body.frame()).await.unwrap() {
        let length = frame.unwrap().into_data().unwrap().len();
        bytes += length;
        // At most 4 MB a second.
        tokio::time::sleep(std::time::Duration::from_nanos(250 * length as u64)).await;
    }
    assert!(bytes > 20_000_000);
}
