//! What a channel costs, beside a client with one shape: CPU for the same deliveries, memory, and heartbeats.
//!
//! `cargo bench -p sharedview --bench channels -- [CLIENTS] [ROUNDS] [deliveries|sizes|neighbours|heartbeats]`
//!
//! In a round every client is sent the same number of rows, by one transaction, and the next round starts when all
//! have them. A client with one shape gets them all in that. The figures include all three roles of the engine. It
//! fails if four shapes cost over 1.5 times the CPU of one, or an idle channel of four takes over 8 KiB.

mod neighbours;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::SinkExt;
use futures::future::try_join_all;
use serde_json::{Value, json};
use sv_testbed::{Engine, EngineOptions, Postgres, cpu_seconds, resident_bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const MAX_CPU_RATIO: f64 = 1.5;
const MAX_IDLE_KIB: f64 = 8.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transport {
    /// An event stream with no channel.
    Plain,
    WebSocket,
    Post,
}

#[derive(Clone, Copy)]
struct Load {
    clients: u32,
    transport: Transport,
    shapes: u32,
    /// How many different clients' worth of subscriptions there are.
    owners: u32,
    /// The rows that each client is sent in a round.
    rows: u32,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let arguments: Vec<String> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let number =
        |index: usize, default| arguments.get(index).and_then(|it| it.parse().ok()).unwrap_or(default);
    let (clients, rounds, part) = (number(0, 5000), number(1, 100), arguments.get(2));
    let load = Load { clients, transport: Transport::WebSocket, shapes: 4, owners: 1, rows: 1 };
    if part.is_none_or(|part| part == "heartbeats") {
        heartbeats(load).await?;
    }
    if part.is_none_or(|part| part == "sizes") {
        sizes(load, rounds).await?;
    }
    if part.is_none_or(|part| part == "neighbours") {
        neighbours::measure().await?;
    }
    if part.is_none_or(|part| part == "deliveries") {
        deliveries(load, rounds).await?;
    }
    Ok(())
}

async fn deliveries(load: Load, rounds: u32) -> Result<()> {
    println!("| subscriptions | rows | client | shapes | KiB a client | µs a delivery | ratio |");
    println!("|---|--:|---|--:|--:|--:|--:|");
    let mut is_within_limits = true;
    for (owners, rows) in [(1, 1), (1, 4), (load.clients, 1)] {
        let mut plain = None;
        for (transport, shapes) in [(Transport::Plain, 1), (Transport::WebSocket, 4), (Transport::Post, 4)] {
            let mut run = Run::start(Load { transport, shapes, owners, rows, ..load }, "1h").await?;
            let (micros, kib) = (run.micros_a_delivery(rounds).await?, run.kib_a_client().await?);
            let (ratio, sharing) =
                (micros / *plain.get_or_insert(micros), if owners == 1 { "shared" } else { "own" });
            println!(
                "| {sharing} | {rows} | {transport:?} | {shapes} | {kib:.1} | {micros:.2} | {ratio:.2} |"
            );
            is_within_limits &= shapes != 4 || ratio <= MAX_CPU_RATIO && (owners > 1 || kib <= MAX_IDLE_KIB);
        }
    }
    ensure!(is_within_limits, "a channel of four shapes costs too much");
    Ok(())
}

/// One row changes at a time, in one of many shapes.
async fn sizes(load: Load, rounds: u32) -> Result<()> {
    println!("| shapes | KiB a client | µs a delivery |\n|--:|--:|--:|");
    for shapes in [1, 4, 20, 50, 200, 1000] {
        let clients = load.clients.min(20 * load.clients / shapes).min(1000);
        let mut run = Run::start(Load { shapes, clients, ..load }, "1h").await?;
        let kib = run.kib_a_client().await?;
        println!("| {shapes} | {kib:.1} | {:.2} |", run.micros_a_delivery(3 * rounds).await?);
    }
    Ok(())
}

/// One engine for each interval, all idle at the same time. The first shows what is not due to heartbeats.
async fn heartbeats(load: Load) -> Result<()> {
    const SPAN: Duration = Duration::from_secs(40);
    const INTERVALS: [&str; 6] = ["1h", "20s", "8s", "4s", "2s", "1s"];
    let load = Load { clients: load.clients.min(3000), ..load };
    let runs = try_join_all(INTERVALS.map(|heartbeat| Run::start(load, heartbeat))).await?;
    let client_seconds = f64::from(load.clients) * SPAN.as_secs_f64();
    let measure = async |run: &Run| {
        let (cpu, frames) = (cpu_seconds(run.pid)?, run.arrived.available_permits());
        sleep(SPAN).await;
        anyhow::Ok((cpu_seconds(run.pid)? - cpu, (run.arrived.available_permits() - frames) as f64))
    };
    let costs = try_join_all(runs.iter().map(measure)).await?;
    println!("| heartbeat | frames a client and minute | cores for a million idle clients |\n|---|--:|--:|");
    for (heartbeat, (cpu, frames)) in INTERVALS.iter().zip(&costs) {
        let cores = (cpu - costs[0].0) / client_seconds * 1e6;
        println!("| {heartbeat} | {:.1} | {cores:.1} |", frames / client_seconds * 60.0);
    }
    Ok(())
}

/// An engine whose clients are all live.
struct Run {
    load: Load,
    pid: u32,
    empty_bytes: f64,
    /// It gains a permit whenever a client is told that it is up to date.
    arrived: Arc<Semaphore>,
    /// How many rows all the clients have been sent.
    rows: Arc<AtomicU32>,
    _clients: JoinSet<Result<()>>,
    _engine: Engine,
    postgres: Postgres,
}

impl Run {
    async fn start(load: Load, heartbeat: &str) -> Result<Run> {
        let (postgres, Load { owners, shapes, .. }) = (Postgres::start().await?, load);
        let table = format!(
            "CREATE TABLE tasks (owner int, shape int, id int, version int, title text, PRIMARY KEY (shape, id, owner));
             INSERT INTO tasks SELECT owner, shape, id, 0, repeat('x', 100)
             FROM generate_series(0, {owners} - 1) owner, generate_series(0, {shapes} - 1) shape, generate_series(0, 3) id;
             CREATE INDEX ON tasks (owner, shape); ANALYZE tasks"
        );
        postgres.execute(&table).await?;
        let options = EngineOptions::default().flag("--database-url", postgres.url()).flag("--threads", 4);
        let engine =
            Engine::start_with(options.flag("--heartbeat", "1h").flag("--channel-heartbeat", heartbeat))
                .await?;
        let (pid, arrived) = (engine.pid().context("it has stopped")?, Arc::new(Semaphore::new(0)));
        // The first client has the table join, which is no part of a client's cost.
        let (mut clients, rows) = (JoinSet::new(), Arc::new(AtomicU32::new(0)));
        let mut empty_bytes = 0.0;
        for number in 0..load.clients {
            let client = client(engine.port(), load, number % owners, arrived.clone(), rows.clone());
            clients.spawn(async { client.await.inspect_err(|error| eprintln!("{error}")) });
            take(&arrived, 1).await?;
            if number == 0 {
                empty_bytes = resident_bytes(pid)?;
            }
        }
        Ok(Run { load, pid, empty_bytes, arrived, rows, _clients: clients, _engine: engine, postgres })
    }

    async fn micros_a_delivery(&mut self, rounds: u32) -> Result<f64> {
        let (database, Load { clients, shapes, rows, .. }) = (self.postgres.connect().await?, self.load);
        let before = cpu_seconds(self.pid)?;
        for round in 0..rounds {
            let changed = (0..rows).map(|row| format!("({}, {row})", (round + row) % shapes));
            let changed = changed.collect::<Vec<_>>().join(",");
            database
                .batch_execute(&format!(
                    "UPDATE tasks SET version = version + 1 WHERE (shape, id) IN ({changed})"
                ))
                .await?;
            take(&self.arrived, clients).await?;
            ensure!(self.rows.swap(0, Relaxed) == rows * clients, "rows are missing, or came twice");
        }
        Ok((cpu_seconds(self.pid)? - before) * 1e6 / f64::from(clients) / f64::from(rounds))
    }

    async fn kib_a_client(&self) -> Result<f64> {
        sleep(Duration::from_secs(2)).await;
        Ok((resident_bytes(self.pid)? - self.empty_bytes) / 1024.0 / f64::from(self.load.clients))
    }
}

async fn take(arrived: &Semaphore, count: u32) -> Result<()> {
    timeout(Duration::from_secs(60), arrived.acquire_many(count)).await??.forget();
    Ok(())
}

async fn client(
    port: u16,
    load: Load,
    owner: u32,
    arrived: Arc<Semaphore>,
    rows: Arc<AtomicU32>,
) -> Result<()> {
    let mut socket = TcpStream::connect(("127.0.0.1", port)).await?;
    socket.set_nodelay(true)?;
    let (mut shapes, mut cursor) = (Vec::new(), String::new());
    for id in 0..load.shapes {
        let url = format!(
            "/v1/shape?table=tasks&where=owner=$1+AND+shape=$2&params[1]={owner}&params[2]={id}&replica=full"
        );
        let mut shape = entry(&mut socket, id, &url).await?;
        cursor = shape["offset"].take().as_str().unwrap_or_default().to_owned();
        shapes.push(shape);
    }
    let (position, check) = cursor.split_once('_').unwrap_or_default();
    let check = check.parse::<u64>().ok();
    let open = |shapes: &[Value], more| json!({ "type": "open", "cursor": position, "cursor_check": check, "shapes": shapes, "more": more });
    let opens = shapes.chunks(100).map(|shapes| open(shapes, true)).chain([open(&[], false)]);
    let opens: Vec<_> = opens.map(|open| open.to_string()).collect();
    match load.transport {
        Transport::Plain => {
            let [url, handle] = ["url", "handle"].map(|name| shapes[0][name].as_str().unwrap_or_default());
            let line = format!("GET {url}&handle={handle}&offset={cursor}&live=true&live_sse=true");
            socket.write_all(request(&line, "").as_bytes()).await?;
        }
        Transport::Post => {
            socket.write_all(request("POST /v1/channel", &opens.join("\n")).as_bytes()).await?
        }
        Transport::WebSocket => {
            let (mut upgraded, _) =
                tokio_tungstenite::client_async("ws://localhost/v1/channel", &mut socket).await?;
            for open in opens {
                upgraded.send(open.into()).await?;
            }
        }
    }
    let end = if load.transport == Transport::Plain { "global_last_seen_lsn" } else { "checkpoint" };
    loop {
        let text = read_until(&mut socket, end).await?;
        rows.fetch_add(text.matches("\"operation\"").count() as u32, Relaxed);
        arrived.add_permits(1);
    }
}

fn request(line: &str, body: &str) -> String {
    format!("{line} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// Describes a shape to a channel, from its present position.
async fn entry(socket: &mut TcpStream, id: u32, url: &str) -> Result<Value> {
    socket.write_all(request(&format!("GET {url}&offset=now"), "").as_bytes()).await?;
    let response = read_until(socket, "global_last_seen_lsn").await?;
    let header =
        |name| response.lines().find_map(|line| line.strip_prefix(name)).context("a header is missing");
    Ok(
        json!({ "id": id, "url": url, "handle": header("electric-handle: ")?, "offset": header("electric-offset: ")? }),
    )
}

async fn read_until(socket: &mut TcpStream, word: &str) -> Result<String> {
    let mut bytes = Vec::with_capacity(8192);
    while !String::from_utf8_lossy(&bytes).contains(word) {
        ensure!(socket.read_buf(&mut bytes).await? > 0, "the engine hung up");
    }
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
