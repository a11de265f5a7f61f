//! Somebody wants a node to hold memory or do work that counts towards none of their limits.

use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use flate2::Compression;
use flate2::write::DeflateEncoder;
use futures::future::join_all;
use futures::stream;
use http_body_util::{BodyExt, Empty, StreamBody};
use hyper::body::Frame;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use sv_testbed::eventually;
use tokio::time::timeout;

use super::{KEY, MINE, SECRET, http1_get, read_status, send, signed, status, user, world, world_with};
use crate::World;
use crate::channel::entry;
use crate::client::{Client, PATIENCE};

async fn evictions_reach(world: &World, least: f64) {
    let evicted = async || {
        let count = world.engine.metric(r#"sharedview_evictions_total{reason="anonymous"}"#).await?;
        ensure!(count >= least, "{count} evictions");
        Ok(())
    };
    eventually("the evictions", PATIENCE, evicted).await.unwrap();
}

fn open_with_bad_shapes(count: usize) -> String {
    json!({ "type": "open", "more": true, "shapes": vec![json!({ "id": 1, "handle": "" }); count] })
        .to_string()
}

#[tokio::test]
async fn a_stranger_is_charged_for_what_a_frame_inflates_to() {
    let world = world(&["--jwt-secret", KEY, "--request-timeout", "1h", "--anonymous-bytes", "1MiB"]).await;
    let handshake = "GET /v1/channel HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
                     sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\
                     sec-websocket-extensions: permessage-deflate\r\n\r\n";
    let send_compressed = async |text: &str| {
        let mut deflated = DeflateEncoder::new(Vec::new(), Compression::best());
        deflated.write_all(text.as_bytes()).and_then(|()| deflated.flush()).unwrap();
        let payload = deflated.get_ref().strip_suffix(&[0, 0, 0xff, 0xff]).unwrap();
        let mut socket = send(world.engine.port(), handshake.as_bytes()).await;
        assert_eq!(read_status(&mut socket).await, 101);
        let header = [&[0xc1, 0xfe][..], &(payload.len() as u16).to_be_bytes(), &[0; 4]].concat();
        tokio::io::AsyncWriteExt::write_all(&mut socket, &[&header, payload].concat()).await.unwrap();
        socket
    };
    // Each of these is a few hundred bytes, and they fill the allowance only as the node holds them.
    let long = json!({ "type": "open", "token": "x".repeat(70_000) }).to_string();
    let mut held = Vec::new();
    for _ in 0..8 {
        held.push(send_compressed(&long).await);
    }
    evictions_reach(&world, 1.0).await;
}

#[tokio::test]
async fn a_large_post_is_not_cut_off_while_its_secret_waits_to_be_checked() {
    let world = world(&["--jwt-secret", KEY]).await;
    let url = format!("/v1/shape?table=tasks&secret={SECRET}");
    let page = world.client.get(&format!("{url}&offset=-1")).await;
    let frame = |number: u64| {
        let shapes: Vec<Value> = (0..170).map(|id| entry(170 * number + id, &url, &page)).collect();
        json!({ "type": "open", "shapes": shapes, "more": number < 4 }).to_string()
    };
    let body = (0..5).map(frame).collect::<Vec<_>>().join("\n");
    for http2 in [false, true] {
        join_all((0..30).map(|_| world.shape("secret=wrong"))).await;
        let client = Client { http2, ..world.client.clone() };
        assert_eq!(client.open("POST", "/v1/channel", &body).await.status(), 200);
    }
}

#[tokio::test]
async fn a_channel_is_anonymous_until_it_has_a_shape_although_its_connection_is_not() {
    let world = world(&["--jwt-secret", KEY, "--request-timeout", "1h", "--anonymous-bytes", "1MiB"]).await;
    let socket = TokioIo::new(send(world.engine.port(), b"").await);
    let (sender, connection) =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), socket).await.unwrap();
    tokio::spawn(connection);
    let sync = || {
        let request = hyper::Request::get(format!("http://localhost{MINE}&offset=-1"));
        let token = format!("Bearer {}", signed(KEY.as_bytes(), json!({})));
        let body = BodyExt::boxed(Empty::<Bytes>::new());
        sender.clone().send_request(request.header("authorization", token).body(body).unwrap())
    };
    // The body never ends.
    let post = |start: String| {
        let start = stream::iter([Ok(Frame::data(Bytes::from(start)))]);
        let body = BodyExt::boxed(StreamBody::new(futures::StreamExt::chain(start, stream::pending())));
        sender.clone().send_request(hyper::Request::post("http://localhost/v1/channel").body(body).unwrap())
    };
    assert_eq!(sync().await.unwrap().status(), 200);

    // Refusals are not saved up.
    for (shapes, status) in [(10, 200), (500, 429)] {
        let response = timeout(PATIENCE, post(open_with_bad_shapes(shapes) + "\n")).await.unwrap();
        assert_eq!(response.unwrap().status(), status, "{shapes} shapes");
    }
    // The text of this would be within the limit, but not what it parses to.
    let response = timeout(PATIENCE, post(open_with_bad_shapes(3000) + "\n")).await.unwrap();
    assert!([429, 503].contains(&response.unwrap().status().as_u16()));
    evictions_reach(&world, 1.0).await;
    let _unfinished: Vec<_> = (0..20).map(|_| post(" ".repeat(60_000))).collect();
    evictions_reach(&world, 10.0).await;
    assert_eq!(sync().await.unwrap().status(), 200);
}

#[tokio::test]
async fn a_read_keeps_its_users_turn_after_its_client_has_hung_up() {
    let shapes = "shapes.mine = { table = 'tasks', where = 'owner = $1', params = [{ claim = 'sub' }] }";
    let flags = ["--jwt-secret", KEY, "--page-bytes", "1MiB", "--first-sync-bytes", "1MiB", "--lease", "1h"];
    let (world, _file) = world_with(shapes, "CREATE INDEX ON tasks (owner)", &flags).await;
    assert_eq!(status(&user(&world, json!({}))).await, 200);

    // User 2's rows must come from Postgres, so that read lasts for as long as the lock.
    let source = world.postgres.connect().await.unwrap();
    source.batch_execute("BEGIN; LOCK tasks").await.unwrap();
    let request = http1_get(&format!("{MINE}&offset=-1"), &signed(KEY.as_bytes(), json!({ "sub": "2" })));
    let socket = send(world.engine.port(), &request).await;
    let observer = world.postgres.connect().await.unwrap();
    let is_waiting = async || {
        // The check of the catalog waits for the lock too.
        let waiting = "SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE relation = 'tasks'::regclass AND NOT granted AND query LIKE '%begin_read%'";
        ensure!(!observer.query(waiting, &[]).await?.is_empty());
        Ok(())
    };
    eventually("the read", PATIENCE, is_waiting).await.unwrap();
    drop(socket);

    // It still has the only page of memory, so even rows that the node has must wait.
    assert!(timeout(Duration::from_secs(1), status(&user(&world, json!({})))).await != Ok(200));
    source.batch_execute("COMMIT").await.unwrap();
    timeout(PATIENCE, async { while status(&user(&world, json!({}))).await != 200 {} }).await.unwrap();
}
