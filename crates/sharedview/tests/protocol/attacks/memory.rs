//! Clients fill a node's memory in each way that they can. It must refuse some of them, stay within its cap, and recover.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use serde_json::{Value, json};
use sv_testbed::{Cluster, Postgres, eventually};
use tempfile::NamedTempFile;

use super::{KEY, SECRET, bearer, read_status, send, signed, world_with};
use crate::channel::{Channel, Transport, entry};
use crate::client::{Client, PATIENCE};
use crate::{TASKS, World, options};

const MEMORY_MIB: f64 = 64.0;
/// The container that a process of `--memory` and 256 MiB is meant for.
const CAP_MIB: f64 = (MEMORY_MIB + 256.0) * 4.0 / 3.0;
const SHAPES: &str = r#"
    [shapes.tasks]
    table = "tasks"
    where = "owner = $1"
    params = [{ claim = "sub" }]
    relations.notes = { shape = "notes", on = { id = "task" } }
    [shapes.notes]
    table = "notes"
"#;
const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, task int, body text);
    CREATE INDEX ON notes (task); CREATE INDEX ON tasks (owner)";

struct Node {
    world: World,
    _shapes: NamedTempFile,
}

impl Node {
    async fn start(sql: &str) -> Node {
        let flags = ["--jwt-secret", KEY, "--memory", &format!("{MEMORY_MIB}MiB"), "--lease", "1h"];
        let (world, _shapes) = world_with(SHAPES, &format!("{NOTES}; {sql}; ANALYZE"), &flags).await;
        Node { world, _shapes }
    }

    fn peak_mib(&self) -> f64 {
        self.world.engine.peak_memory_bytes().unwrap() as f64 / f64::from(1 << 20)
    }

    async fn mib(&self, metric: &str) -> f64 {
        self.world.engine.metric(&format!("sharedview_{metric}_bytes")).await.unwrap() / f64::from(1 << 20)
    }

    /// What the process really has, and what its account says.
    async fn sizes(&self) -> [f64; 2] {
        [self.mib("memory").await, self.mib("accounted").await]
    }

    /// Fails as soon as the process has passed its cap, which ends it as the kernel would.
    async fn under_cap<T>(&self, load: impl Future<Output = T>) -> T {
        let mut load = std::pin::pin!(load);
        loop {
            let outcome = tokio::time::timeout(Duration::from_millis(20), &mut load).await;
            assert!(self.peak_mib() < CAP_MIB, "the process has reached {} MiB", self.peak_mib());
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
    }

    async fn await_warning(&self, is_expected: bool) {
        let has_it = async || {
            let (status, text) = self.world.engine.get("/v1/health").await?;
            ensure!(status == 200 && text.contains("raise --memory") == is_expected, "{text}");
            Ok(())
        };
        eventually("the health check", PATIENCE, has_it).await.unwrap();
    }

    /// Opens the queries on many channels, until one is refused for want of memory.
    async fn fill(&self, filter: impl Fn(usize) -> String) -> Vec<Channel> {
        const SHAPES_EACH: usize = 800;
        let (mut channels, open) =
            (Vec::new(), |id| [json!({ "type": "open", "shapes": [add(0, &filter(id))] })]);
        for first in (0..100).map(|number| number * SHAPES_EACH) {
            channels.push(Channel::open(&self.world.client, Transport::WebSocket, &open(first)).await);
        }
        // Every channel adds a few, and then waits for as many answers.
        for round in Vec::from_iter(1..SHAPES_EACH).chunks(4) {
            for (number, channel) in channels.iter_mut().enumerate() {
                for id in round {
                    channel.send(add(*id, &filter(number * SHAPES_EACH + id))).await;
                }
            }
            for number in (0..channels.len()).flat_map(|number| round.iter().map(move |_| number)) {
                let frame = next_of(&mut channels[number], &["page", "ended"]).await;
                if frame["type"] == "ended" {
                    assert!(frame["status"] == 503 && frame.to_string().contains("no memory"), "{frame}");
                    return channels;
                }
            }
        }
        panic!("no query was refused");
    }
}

async fn next_of(channel: &mut Channel, types: &[&str]) -> Value {
    let search = async {
        loop {
            let frame = channel.frame().await;
            if types.iter().any(|it| frame["type"] == *it) {
                return frame;
            }
        }
    };
    tokio::time::timeout(PATIENCE, search).await.expect("it never came")
}

fn add(id: usize, filter: &str) -> Value {
    json!({ "type": "add", "id": id, "offset": "-1", "url": format!("/v1/shape?table=tasks&where={filter}&secret={SECRET}") })
}

/// Each filter must let the first task through, once its title is `changed`.
async fn queries_fill_a_node_until_they_leave(filter: impl Fn(usize) -> String) {
    let node = Node::start("SELECT").await;
    let first_sync = async |filter: &str| {
        node.world.shape(&format!("table=tasks&where={filter}&secret={SECRET}&offset=-1")).await.status
    };
    assert_eq!(first_sync("owner=1").await, 200);
    let before = node.sizes().await;
    let mut channels = node.under_cap(node.fill(filter)).await;
    node.await_warning(true).await;
    let after = node.sizes().await;
    let [real, accounted] = [0, 1].map(|at| after[at] - before[at]);
    println!("the queries took {real:.0} MiB, and were charged {accounted:.0}");
    assert!((accounted / 3.0..accounted * 2.0).contains(&real), "{real} MiB were charged as {accounted}");

    channels.truncate(channels.len() / 2);
    node.await_warning(false).await;
    assert_eq!(first_sync("owner=2").await, 200);
    node.world.sql("UPDATE tasks SET title = 'changed' WHERE id = 1").await;
    let changes = node.under_cap(next_of(&mut channels[0], &["changes"])).await;
    assert_eq!(changes["messages"][0]["value"]["title"], "changed");
}

#[tokio::test]
async fn plain_queries_fill_a_node_until_they_leave() {
    queries_fill_a_node_until_they_leave(|n| format!("owner=1+AND+title+IN+('changed','{n}')")).await;
}

#[tokio::test]
async fn queries_with_plans_of_their_own_fill_a_node_until_they_leave() {
    let test = |bit: usize| ["+AND+id%3E0", "+AND+id%3C9", "+AND+owner%3C9", "+AND+title%3E''"][bit % 4];
    queries_fill_a_node_until_they_leave(|n| {
        format!("owner=1{}", String::from_iter((0..9).map(|place| test(n >> (2 * place)))))
    })
    .await;
}

#[tokio::test]
async fn clients_of_one_query_fill_a_node_until_they_leave() {
    queries_fill_a_node_until_they_leave(|_| "owner=1+AND+title='changed'".into()).await;
}

#[tokio::test]
async fn the_stores_caches_stay_within_the_limit_and_leave_room_for_queries() {
    const OWNERS: usize = 30;
    let title = "repeat(encode(sha512(n::text::bytea), 'base64'), 3)";
    let rows = format!("SELECT n, 10 + n % {OWNERS}, {title} FROM generate_series(10, {OWNERS} * 10000) n");
    let node = Node::start(&format!("INSERT INTO tasks {rows}")).await;
    let open_all = async {
        for (owner, order) in
            (10..10 + OWNERS).flat_map(|it| ["title", "title+DESC", "owner,title"].map(|by| (it, by)))
        {
            // The store keeps a group's keys once it has sorted it a few times.
            for limit in 20..24 {
                let window = format!("table=tasks&where=owner={owner}&order_by={order}&limit={limit}");
                let page = node.world.shape(&format!("{window}&secret={SECRET}&offset=-1")).await;
                assert_eq!(crate::ids(&page.messages()).len(), limit);
            }
        }
    };
    node.under_cap(open_all).await;
    let ([real, accounted], keys) = (node.sizes().await, node.mib("store_sorted_key").await);
    println!("it has {real:.0} MiB, accounts for {accounted:.0}, and has {keys:.0} of keys");
    assert!(
        keys <= MEMORY_MIB / 4.0 && accounted >= keys && real < MEMORY_MIB + 256.0,
        "{real}, {accounted}, {keys}"
    );
}

#[tokio::test]
async fn one_users_lists_with_related_rows_are_refused_and_another_users_are_not() {
    let tasks = "INSERT INTO tasks SELECT n, 1, repeat(md5(n::text), 8) FROM generate_series(10, 4000) n";
    let node = Node::start(&format!("{tasks}; INSERT INTO notes SELECT id, id, 'note' FROM tasks")).await;
    let url = |n: u64| {
        format!("/v1/shapes/tasks?include=%7B%22notes%22:%7B%22where%22:%22body%3C%3E'{n}'%22%7D%7D")
    };
    let [runaway, other] = ["1", "2"].map(|user| signed(KEY.as_bytes(), json!({ "sub": user })));
    let resume_all = async {
        let mut entries = Vec::new();
        for n in 0..500 {
            entries.push(entry(
                n,
                &url(n),
                &bearer(&node.world, &runaway).get(&format!("{}&offset=now", url(n))).await,
            ));
        }
        let open = [json!({ "type": "open", "token": runaway, "shapes": [entries.pop()] })];
        let mut channel =
            Channel::open(&node.world.client, Transport::WebSocket, &[&open, &entries[..]].concat()).await;
        // A node that is short of CPU may close the channel first.
        let mut frames: Vec<Value> = Vec::new();
        while frames.len() < 400 && frames.last().is_none_or(|last| last["type"] == "ended") {
            frames.push(next_of(&mut channel, &["ended", "closed"]).await);
        }
        (channel, frames)
    };
    let (_channel, frames) = node.under_cap(resume_all).await;
    assert!(frames.iter().any(|it| it.to_string().contains("this user's queries")), "{frames:?}");
    let bystander = async || {
        let page = bearer(&node.world, &other).get(&format!("{}&offset=-1", url(0))).await;
        ensure!(page.status == 200, "{page:?}");
        Ok(page)
    };
    let page = node.under_cap(eventually("the other user's list", PATIENCE, bystander)).await.unwrap();
    assert_eq!(crate::ids(&page.messages()), [2, 2]);
    let [real, accounted] = node.sizes().await;
    println!("it has {real:.0} MiB, accounts for {accounted:.0}, and had {:.0} at most", node.peak_mib());
    node.await_warning(false).await;
}

#[tokio::test]
async fn connections_fill_an_edge_until_they_leave() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(TASKS).await.unwrap();
    let flags = ["--insecure", "--memory", &format!("{MEMORY_MIB}MiB"), "--request-timeout", "1h"];
    let engine = Cluster::start_edge(&postgres.url(), options(&flags)).await.unwrap();
    let world = World { client: Client::new(engine.port()), engine, postgres };
    let edge = Node { world, _shapes: NamedTempFile::new().unwrap() };
    let connect = async || {
        let request = "GET /v1/shape?table=tasks&offset=now HTTP/1.1\r\nhost: localhost\r\n\r\n";
        let mut socket = send(edge.world.engine.port(), request.as_bytes()).await;
        (read_status(&mut socket).await, socket)
    };
    let (before, mut sockets) = (edge.peak_mib(), Vec::new());
    let fill = async {
        while sockets.iter().all(|(status, _)| *status == 200) {
            assert!(sockets.len() < 7000, "no connection was refused");
            sockets.extend(join_all((0..100).map(|_| connect())).await);
        }
    };
    edge.under_cap(fill).await;
    edge.await_warning(true).await;
    let real = edge.peak_mib() - before;
    println!("{} connections took {real:.0} MiB", sockets.len());
    assert!((MEMORY_MIB / 3.0..MEMORY_MIB * 2.0).contains(&real), "{real} MiB were charged as {MEMORY_MIB}");
    sockets.truncate(sockets.len() / 2);
    edge.await_warning(false).await;
    assert_eq!(connect().await.0, 200);
}
