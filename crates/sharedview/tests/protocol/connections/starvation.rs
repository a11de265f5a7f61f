//! A node that lacks CPU still answers its load balancer, which would otherwise cut off all its clients.

use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use sv_http::{Access, Config, Health, Node, Server};
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;

fn config() -> Config {
    let (time, size) = (Duration::from_secs(60), 1 << 20);
    Config {
        heartbeat: time,
        channel_heartbeat: time,
        lease: time,
        request_timeout: time,
        page_timeout: time,
        cache_max_age: time,
        max_connections: size,
        anonymous_bytes: size,
        account: sv_http::Account::new(8 << 30),
        first_sync_bytes: size,
        page_bytes: size,
        compress: false,
        allow_delete: false,
        named_shapes_only: false,
        local_sites_only: false,
        channel_origins: Vec::new(),
        ticket_lifetime: None,
        offset_ages_file: "unused".into(),
    }
}

struct Idle;

impl Node for Idle {
    fn serving(&self) -> Option<(sv_http::Upstream, Arc<dyn sv_ports::Ingest>)> {
        None
    }

    fn health(&self) -> Health {
        Health::Active(Vec::new())
    }

    fn status(&self) -> BoxFuture<'static, serde_json::Value> {
        async { serde_json::Value::Null }.boxed()
    }

    fn metrics(&self) -> String {
        String::new()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn health_checks_do_not_wait_for_all_the_deliveries_of_a_starved_node() {
    const DELIVERIES: usize = 30_000;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let server = Server::new(listener, None, config(), Access::new(None), Arc::new(Idle));
    let check = move || {
        let (mut socket, mut answer) = (std::net::TcpStream::connect(address).unwrap(), String::new());
        socket.write_all(b"GET /v1/health HTTP/1.0\r\n\r\n").unwrap();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.contains(" 200 "), "{answer}");
    };
    let engine_and_balancer = spawn_blocking(move || {
        // The listener pauses after 16 connections, and so between the last two.
        (1..16).for_each(|_| check());
        let delivered = Arc::new(AtomicUsize::new(0));
        for delivered in std::iter::repeat_n(delivered.clone(), DELIVERIES) {
            tokio::spawn(async move {
                std::thread::sleep(Duration::from_millis(1));
                delivered.fetch_add(1, Ordering::Relaxed);
            });
        }
        (0..2).for_each(|_| check());
        delivered.load(Ordering::Relaxed)
    });
    tokio::select! {
        () = server.run(std::future::pending()) => unreachable!(),
        delivered = engine_and_balancer => assert!(delivered.unwrap() < DELIVERIES / 2),
    }
}

/// Only a slower machine would take longer.
#[tokio::test]
async fn a_rush_of_connections_waits_in_the_backlog_while_the_first_have_yet_to_authenticate() {
    let listener = sv_http::listen(([127, 0, 0, 1], 0).into(), Duration::from_secs(60)).unwrap();
    let address = listener.local_addr().unwrap();
    let mut rush = Vec::from_iter((0..400).map(|_| std::net::TcpStream::connect(address).unwrap()));
    let began = std::time::Instant::now();
    let last_is_answered = spawn_blocking(move || {
        rush[399].write_all(b"GET /v1/health HTTP/1.0\r\n\r\n").unwrap();
        assert!(rush[399].read(&mut [0]).unwrap() > 0);
    });
    let server = Server::new(listener, None, config(), Access::new(None), Arc::new(Idle));
    tokio::select! {
        () = server.run(std::future::pending()) => unreachable!(),
        answered = last_is_answered => answered.unwrap(),
    }
    assert!(began.elapsed() > Duration::from_millis(300));
}
