//! The part of a body that the node does not read must never be taken for a request. A proxy that shares its
//! connections would give the extra response, and then each later one, to the wrong client.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{KEY, SECRET, world};
use crate::client::PATIENCE;

const OPEN: &str = "{\"type\":\"open\"}\n";
const HIDDEN: &str = "GET /v1/health HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
/// It follows the body, and ends a connection that is rightly kept.
const LAST: &str = "GET /nowhere HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";

/// Returns all that the node sends before it closes or resets the connection.
async fn exchange(port: u16, requests: &str) -> String {
    let (mut input, mut output) = TcpStream::connect(("127.0.0.1", port)).await.unwrap().into_split();
    let mut responses = Vec::new();
    let both =
        async { tokio::join!(output.write_all(requests.as_bytes()), input.read_to_end(&mut responses)) };
    _ = timeout(PATIENCE, both).await.unwrap();
    String::from_utf8_lossy(&responses).into_owned()
}

#[tokio::test]
async fn a_request_inside_a_body_is_never_answered() {
    let world = world(&["--jwt-secret", KEY, "--heartbeat", "100ms"]).await;
    let shape = format!("/v1/shape?table=tasks&secret={SECRET}");
    let place = world.client.get(&format!("{shape}&offset=-1")).await.place();
    let lines = [
        "POST /v1/channel HTTP/1.1".to_owned(),
        "POST /v1/channel HTTP/1.1\r\nexpect: 100-continue".to_owned(),
        "POST /v1/channel HTTP/1.0\r\nconnection: keep-alive".to_owned(),
        "PUT /v1/channel HTTP/1.1".to_owned(),
        "OPTIONS /v1/channel HTTP/1.1".to_owned(),
        "POST /v1/shape?table=tasks HTTP/1.1".to_owned(),
        "GET /metrics HTTP/1.1".to_owned(),
        format!("GET {shape}&offset=-1 HTTP/1.1"),
        format!("GET {shape}&{place}&live=true HTTP/1.1"),
        format!("GET {shape}&{place}&live=true HTTP/1.0\r\nconnection: keep-alive"),
        format!("HEAD {shape}&offset=-1 HTTP/1.1"),
        format!("DELETE {shape} HTTP/1.1"),
    ];
    for line in &lines {
        for padding in [0, 30_000] {
            let body = format!("{OPEN}{}{HIDDEN}", "\n".repeat(padding));
            let length = body.len();
            let counted = format!("content-length: {length}\r\n\r\n{body}");
            let chunked = format!("transfer-encoding: chunked\r\n\r\n{length:x}\r\n{body}\r\n0\r\n\r\n");
            for rest in [counted, chunked] {
                let requests = format!("{line}\r\nhost: localhost\r\n{rest}{LAST}");
                let responses = exchange(world.engine.port(), &requests).await;
                assert!(!responses.contains(r#""status":"active""#), "{line}: {responses}");
            }
        }
    }

    // The proxy is told beforehand, so that it sends nobody else's request on that connection.
    let length = OPEN.len();
    let post =
        format!("POST /v1/channel HTTP/1.1\r\nhost: localhost\r\ncontent-length: {length}\r\n\r\n{OPEN}");
    let response = exchange(world.engine.port(), &post).await;
    assert!(response.starts_with("HTTP/1.1 200") && response.contains("connection: close"), "{response}");
}
