//! The configurations of HAProxy and nginx that the documents give to operators.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use sv_testbed::{Balancer, free_port};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::client::{Client, PATIENCE};
use crate::{TASKS, World};

#[tokio::test]
async fn the_schema_of_the_widest_table_passes_both_proxies() {
    let columns: String = (1..1599).map(|number| format!(", c{number:062} varchar(255)")).collect();
    let schema = format!("CREATE TABLE wide (id int PRIMARY KEY {columns}); INSERT INTO wide VALUES (1)");
    let world = World::new(&schema, &["--insecure"]).await;
    let [nginx, haproxy] = [(); 2].map(|()| free_port().unwrap());
    let _nginx = Balancer::caching(nginx, [world.client.port]).await.unwrap();
    let _haproxy = Balancer::start(haproxy, [world.client.port]).await.unwrap();
    // The second request meets what the first left in the cache.
    for port in [nginx, nginx, haproxy] {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        let request =
            "GET /v1/shape?table=wide&offset=-1 HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        timeout(PATIENCE, socket.read_to_string(&mut response)).await.unwrap().unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(head.starts_with("HTTP/1.1 200") && head.contains("01598\""), "{head:.200}");
        assert!(body.contains("up-to-date") && !body.contains("pk_index"), "{body:.200}");

        let listed: String = (1..900).map(|number| format!(",c{number:062}")).collect();
        let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        socket.write_all(request.replace("-1", &format!("-1&columns=id{listed}")).as_bytes()).await.unwrap();
        let mut status = [0; 12];
        timeout(PATIENCE, socket.read_exact(&mut status)).await.unwrap().unwrap();
        assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 200"));
    }
}

async fn request_head(listener: &TcpListener) -> (BufReader<TcpStream>, String) {
    let (mut socket, mut head) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
    while socket.read_line(&mut head).await.unwrap() > 2 {}
    (socket, head)
}

/// Stands in for a node that answers 503 to some requests. Returns its port, which is any free one if it is given 0.
async fn node(port: u16, refuses: impl Fn(&str) -> bool + Send + 'static) -> u16 {
    let listener = TcpListener::bind(("127.0.0.1", port)).await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        loop {
            let (mut socket, head) = request_head(&listener).await;
            let status = if refuses(&head) { "503 Service Unavailable\r\nretry-after: 1" } else { "200 OK" };
            let response = format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
            _ = socket.write_all(response.as_bytes()).await;
        }
    });
    port
}

#[tokio::test]
async fn nginx_tries_another_node_after_a_503_and_shuns_none() {
    let unready = Arc::new(AtomicUsize::new(usize::MAX));
    let mut ports = Vec::new();
    for number in 0..2 {
        let unready = unready.clone();
        ports.push(node(0, move |head| head.contains("busy") || unready.load(Relaxed) == number).await);
    }
    let port = free_port().unwrap();
    let _nginx = Balancer::caching(port, ports).await.unwrap();
    let client = Client::new(port).with("host", "localhost");
    for (method, path) in [("GET", "/v1/shape"), ("POST", "/v1/shape"), ("POST", "/v1/channel")] {
        unready.store(usize::MAX, Relaxed);
        for _ in 0..4 {
            let refused = client.request(method, &format!("{path}?busy"), "").await;
            assert_eq!((refused.status, refused.header("retry-after")), (503, "1"));
        }
        for number in [usize::MAX, 0, 0, 1, 1] {
            unready.store(number, Relaxed);
            assert_eq!(client.request(method, path, "").await.status, 200, "{method} {path}");
        }
    }
}

/// Waits until so many requests have come, and then answers them all.
async fn answer_together(node: &TcpListener, count: usize, status: u16, caching: &str) {
    let mut sockets = Vec::new();
    for _ in 0..count {
        sockets.push(request_head(node).await.0);
    }
    let head = "connection: close\r\ncontent-length: 0\r\nelectric-handle: next";
    let response = format!("HTTP/1.1 {status} \r\ncache-control: {caching}\r\n{head}\r\n\r\n");
    for mut socket in sockets {
        socket.write_all(response.as_bytes()).await.unwrap();
    }
}

async fn nginx_before_a_listener() -> (Balancer, TcpListener, Client) {
    let (node, port) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), free_port().unwrap());
    let nginx = Balancer::caching(port, [node.local_addr().unwrap().port()]);
    let (nginx, ()) = join(nginx, answer_together(&node, 1, 200, "no-store")).await;
    (nginx.unwrap(), node, Client::new(port).with("host", "localhost"))
}

/// The node answers the first request alone, and the others only when all have come. So none may wait for another's turn.
#[tokio::test]
async fn nginx_lets_a_crowd_through_together_if_its_answer_cannot_be_kept() {
    const CROWD: usize = 40;
    let (_nginx, node, client) = nginx_before_a_listener().await;
    // The first long poll is sent on again.
    for (path, status, caching, others) in [
        ("/v1/shape?live=true", 409, "no-store", CROWD),
        ("/v1/shape?offset=1_0", 200, "public, no-cache", CROWD - 1),
    ] {
        let crowd = join_all((0..CROWD).map(|_| client.request("GET", path, "")));
        let answering = async {
            answer_together(&node, 1, status, caching).await;
            answer_together(&node, others, status, caching).await;
        };
        // A turn that is not given up lasts 30 s.
        let (answers, ()) = timeout(Duration::from_secs(25), join(crowd, answering)).await.expect(path);
        assert!(answers.iter().all(|it| (it.status, it.header("electric-handle")) == (status, "next")));
    }
}

#[tokio::test]
async fn nginx_keeps_a_long_poll_only_if_it_is_public() {
    let (_nginx, node, client) = nginx_before_a_listener().await;
    let poll = || client.request("GET", "/v1/shape?live=true", "");
    for caching in ["private, no-store", "no-store", "public, max-age=5"] {
        let answered = timeout(PATIENCE, join(poll(), answer_together(&node, 1, 200, caching))).await;
        assert_eq!(answered.expect(caching).0.header("x-cache"), "MISS");
    }
    assert_eq!(poll().await.header("x-cache"), "HIT");
}

#[tokio::test]
async fn nginx_uses_a_node_as_soon_as_it_is_back() {
    let (port, restarted) = (free_port().unwrap(), free_port().unwrap());
    let other = node(0, |head| head.contains("leaving")).await;
    let _nginx = Balancer::caching(port, [restarted, other]).await.unwrap();
    let client = Client::new(port).with("host", "localhost");
    for _ in 0..4 {
        assert_eq!(client.request("POST", "/v1/channel", "").await.status, 200);
    }
    node(restarted, |_| false).await;
    let mut statuses = Vec::new();
    for _ in 0..4 {
        statuses.push(client.request("POST", "/v1/channel?leaving", "").await.status);
    }
    assert!(statuses.contains(&200), "{statuses:?}");
}

#[tokio::test]
async fn with_a_secret_a_cache_keeps_only_what_the_proxy_says_that_anybody_may_have() {
    const SECRET: &str = "the-secret-of-the-engine";
    let world = World::new(TASKS, &["--secret", SECRET, "--page-bytes", "1"]).await;
    let port = free_port().unwrap();
    let _nginx = Balancer::caching(port, [world.client.port]).await.unwrap();
    let client = Client::new(port).with("host", "localhost");
    // A request that bypasses the cache does not wait there for an equal one, whose answer it could not be given.
    for (name, control, again) in [
        ("secret", "private, no-store", "BYPASS"),
        ("api_secret", "private, no-store", "BYPASS"),
        ("shared_cache_secret", "public, max-age=60", "HIT"),
    ] {
        let path = format!("/v1/shape?table=tasks&offset=-1&{name}={SECRET}");
        assert_eq!(client.get(&path).await.header("cache-control"), control);
        assert_eq!(client.get(&path).await.header("x-cache"), again);
    }
    let added_by_client = format!("table=tasks&offset=-1&shared_cache_secret=&secret={SECRET}");
    assert_eq!(world.shape(&added_by_client).await.status, 400);
}
