//! Somebody with no credentials at all wants a node's memory or its descriptors.

use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine as _};
use bytes::Bytes;
use futures::future::join_all;
use http_body_util::Empty;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use sv_testbed::{Cluster, ClusterOptions, Postgres};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::{KEY, MINE, SECRET, http1_get, read_status, send, signed, status, user, world};
use crate::client::{Client, PATIENCE};
use crate::{TASKS, options};

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// How an HTTP/2 connection begins, with the window that each response may fill.
pub fn preface(window: u32) -> Vec<u8> {
    let settings = frame(4, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &settings].concat()
}

/// A string in HPACK, uncompressed.
fn string(text: &str) -> Vec<u8> {
    let mut bytes = vec![text.len().min(127) as u8];
    let mut rest = text.len().checked_sub(127);
    while let Some(length) = rest {
        rest = Some(length >> 7).filter(|more| *more > 0);
        bytes.push(length as u8 & 127 | if rest.is_some() { 128 } else { 0 });
    }
    [&bytes, text.as_bytes()].concat()
}

/// The HPACK of a GET, and then whatever `more` holds.
fn header_block(path: &str, more: &[u8]) -> Vec<u8> {
    [&[0x82, 0x86, 1][..], &string("localhost"), &[4], &string(path), more].concat()
}

pub fn get(stream: u32, path: &str, more: &[u8]) -> Vec<u8> {
    frame(1, 5, stream, &header_block(path, more))
}

fn on_every_stream(request: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    (0..128).flat_map(|stream| request(2 * stream + 1)).collect()
}

/// Each way of making a connection hold memory, as all that is sent on it.
fn attacks() -> Vec<(&'static str, Vec<u8>)> {
    let header = BASE64_URL_SAFE_NO_PAD.encode(r#"{"alg":"ES256","kid":"unknown"}"#);
    let token = [&[0][..], &string("authorization"), &string(&format!("Bearer {header}.e30.AA"))].concat();
    // One byte each, for an entry of the static table.
    let many_headers = vec![0x80 | 21; 2300];
    let parked = |stream| get(stream, MINE, &[&token[..], &many_headers].concat());
    let params: String = (0..1000).map(|number| format!("&params[{number}]=")).collect();
    let unfinished_post = frame(1, 4, 1, &[&[0x83][..], &header_block(MINE, &token)[1..]].concat());
    // In HPACK's Huffman code, five zero bits are the digit 0.
    let mut zeros = string(&"\0".repeat(58_000));
    zeros[0] |= 0x80;
    let block = header_block(MINE, &[&token[..], &[0], &string("if-none-match"), &zeros].concat());
    let mut parts = block.chunks(16_384);
    let mut compressed = frame(1, 1, 1, parts.next().unwrap());
    compressed.extend(parts.flat_map(|part| frame(9, 0, 1, part)).chain(frame(9, 4, 1, &[])));
    let over_http2 = [
        ("a compressed header", compressed),
        ("unknown keys", on_every_stream(parked)),
        ("long URLs", on_every_stream(|stream| get(stream, &format!("{MINE}{params}"), &token))),
        ("unread metrics", on_every_stream(|stream| get(stream, "/metrics", &[]))),
        ("unfinished headers", frame(1, 0, 1, &header_block(MINE, &many_headers))),
        ("tiny frames of a body", [unfinished_post, frame(0, 0, 1, b"x").repeat(20_000)].concat()),
    ];
    let over_http2 = over_http2.map(|(name, frames)| (name, [preface(1), frames].concat()));
    let over_http1 = [
        ("an unfinished request", format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(90_000)).into()),
        ("pipelined metrics", http1_get("/metrics", "").repeat(1000)),
    ];
    over_http2.into_iter().chain(over_http1).collect()
}

#[tokio::test]
async fn a_connection_that_has_not_authenticated_holds_at_most_256_kib() {
    const CONNECTIONS: u64 = 60;
    // It never answers, so tokens with unknown keys wait for as long as they can.
    let issuer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", issuer.local_addr().unwrap());
    let (mut world, _file) = super::world_with(super::SHAPES, "", &["--jwks-url", &url]).await;
    let mut failed = Vec::new();
    for (name, bytes) in attacks() {
        world.engine.restart().await.unwrap();
        let before = world.engine.peak_memory_bytes().unwrap();
        // They take turns, so that the peak is what connections hold and not what the allocator has yet to reuse.
        let mut held = Vec::new();
        for _ in 0..CONNECTIONS {
            held.push(send(world.engine.port(), &bytes).await);
            world.engine.wait_until_idle().await.unwrap();
        }
        sleep(Duration::from_millis(700)).await;
        let each = world.engine.peak_growth_bytes(before).unwrap() / CONNECTIONS;
        println!("{name}: {} KiB a connection", each >> 10);
        failed.extend((each > 256 << 10).then_some((name, each)));
    }
    assert_eq!(failed, []);
}

#[tokio::test]
async fn all_such_connections_together_have_a_bound_and_the_oldest_go_first() {
    let world = world(&["--jwt-secret", KEY, "--anonymous-bytes", "4MiB"]).await;
    let me = user(&world, json!({}));
    let mut events = me.events(MINE, &me.get(&format!("{MINE}&offset=-1")).await).await;
    let before = world.engine.peak_memory_bytes().unwrap();
    let unfinished = format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(90_000));
    let mut held = Vec::new();
    for _ in 0..1000 {
        held.push(send(world.engine.port(), unfinished.as_bytes()).await);
    }
    _ = timeout(Duration::from_secs(20), held[0].read(&mut [0])).await.expect("the oldest is still open");
    assert_eq!(status(&me).await, 200);
    let grown = world.engine.peak_growth_bytes(before).unwrap();
    assert!(grown < 40 << 20, "the node grew by {grown} bytes");
    world.sql("UPDATE tasks SET title = 'still here'").await;
    assert_eq!(crate::ids(&events.changes().await), [1]);
}

#[tokio::test]
async fn a_request_that_is_refused_before_its_body_is_read_does_not_reset_the_connection() {
    let world = world(&["--jwt-secret", KEY]).await;
    // This is more than the sockets' buffers take, so it can be sent only if the node reads it.
    let body = vec![b'x'; 8 << 20];
    for (request, expected) in [
        ("POST /v1/shape?table=tasks&offset=-1 HTTP/1.1", 401),
        ("POST /v1/shape?table=tasks&offset=-1 HTTP/1.0", 401),
        ("POST /nowhere HTTP/1.1", 404),
        ("POST /v1/shape?< HTTP/1.1", 400),
        ("GET /v1/health HTTP/1.1", 200),
    ] {
        let head = format!("{request}\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n", body.len());
        let mut socket = send(world.engine.port(), head.as_bytes()).await;
        socket.write_all(&body).await.expect(request);
        assert_eq!(read_status(&mut socket).await, expected, "{request}");
    }
}

#[tokio::test]
#[should_panic(expected = "the connection was reset")]
async fn known_issue_nor_does_one_with_huge_headers() {
    let world = world(&["--jwt-secret", KEY]).await;
    let mut socket = send(world.engine.port(), b"GET /v1/health HTTP/1.1\r\nhost: localhost\r\nx: ").await;
    // This is more than the sockets' buffers take.
    let rest = [&vec![b'x'; 64 << 20][..], b"\r\n\r\n"].concat();
    timeout(PATIENCE, socket.write_all(&rest)).await.unwrap().expect("the connection was reset");
    assert_eq!(read_status(&mut socket).await, 431);
}

#[tokio::test]
async fn neither_preflights_nor_one_token_can_fill_a_node() {
    let world = world(&["--jwt-secret", KEY, "--max-connections", "120"]).await;
    let port = world.engine.port();
    let greedy = http1_get(&format!("{MINE}&offset=now"), &signed(KEY.as_bytes(), json!({ "sub": "2" })));
    let preflight = b"OPTIONS /v1/shape HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let mut held = Vec::new();
    for bytes in [&preflight[..], &preface(0), b""] {
        held.extend(join_all((0..300).map(|_| send(port, bytes))).await);
        assert_eq!(status(&user(&world, json!({}))).await, 200);
    }
    for _ in 0..150 {
        held.push(send(port, &greedy).await);
        assert_ne!(read_status(held.last_mut().unwrap()).await, 503);
    }
    assert_eq!(status(&user(&world, json!({}))).await, 200);
}

#[tokio::test]
async fn the_peer_port_gives_few_descriptors_to_strangers_and_still_admits_peers() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(TASKS).await.unwrap();
    let engine = options(&["--peer-secret", "what-only-the-nodes-know"]);
    let none =
        ClusterOptions { nats_servers: 1, ingest: 0, store: 0, serve: 0, engine, ..Default::default() };
    let cluster = Cluster::start(&postgres.url(), none).await.unwrap();
    let (source, mut peer) = (cluster.spawn("ingest,store").unwrap(), cluster.spawn("serve").unwrap());
    peer.wait_until_healthy().await.unwrap();
    let port = source.peer_address.rsplit_once(':').unwrap().1.parse().unwrap();
    let descriptors = || std::fs::read_dir(format!("/proc/{}/fd", source.pid().unwrap())).unwrap().count();
    let (before, mut most, mut held) = (descriptors(), 0, Vec::new());
    for _ in 0..10 {
        held.extend(join_all((0..100).map(|_| send(port, b""))).await);
        sleep(Duration::from_millis(50)).await;
        most = most.max(descriptors());
    }
    assert!(most < before + 400, "from {before} to {most} descriptors");
    assert_eq!(Client::new(peer.port()).get("/v1/shape?table=tasks&offset=-1").await.status, 200);
}

/// What load generators, proxies and browsers do must not be taken for any of the above.
#[tokio::test]
async fn ordinary_clients_are_not_mistaken_for_strangers() {
    let world = world(&["--jwt-secret", KEY, "--anonymous-bytes", "4MiB"]).await;
    let path = format!("/v1/shape?table=tasks&offset=now&secret={SECRET}");
    let mut sockets = Vec::new();
    for _ in 0..1000 {
        sockets.push(send(world.engine.port(), b"").await);
    }
    sleep(Duration::from_millis(500)).await;
    for socket in &mut sockets {
        socket.write_all(&http1_get(&path, "")).await.unwrap();
    }
    assert_eq!(join_all(sockets.iter_mut().map(read_status)).await, [200; 1000]);

    let long = format!("{path}&padding={}", "x".repeat(60_000));
    for http2 in [false, true] {
        assert_eq!(Client { http2, ..world.client.clone() }.get(&long).await.status, 200);
    }

    let socket = TokioIo::new(send(world.engine.port(), b"").await);
    let (sender, connection) =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), socket).await.unwrap();
    tokio::spawn(connection);
    for (method, status) in [("OPTIONS", 204), ("POST", 200)] {
        let request = |number| {
            let request =
                hyper::Request::builder().method(method).uri(format!("http://localhost{path}&n={number}"));
            sender.clone().send_request(request.body(Empty::<Bytes>::new()).unwrap())
        };
        let responses = timeout(PATIENCE, join_all((0..100).map(request))).await.unwrap();
        assert!(responses.into_iter().all(|response| response.unwrap().status() == status));
    }
}
