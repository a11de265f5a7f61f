//! Channels, as `docs/protocol.md` describes them. `attacks/channels.rs` is about who may have what.

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use sv_testbed::{Balancer, Engine, Link, Postgres, Proxy, eventually, free_port};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::channel::{Channel, Checkpoint, Transport, entry};
use crate::client::{Client, Events, PATIENCE};
use crate::{World, ids, options};

const SCHEMA: &str = "CREATE TABLE projects (id int PRIMARY KEY, owner int);
                      CREATE TABLE tasks (id int PRIMARY KEY, project int, title text);
                      INSERT INTO projects VALUES (1, 1), (2, 2);
                      INSERT INTO tasks VALUES (1, 1, 'mine'), (2, 2, 'theirs')";
const PROJECTS: &str = "/v1/shape?table=projects&where=owner=1";
const TASKS: &str = "/v1/shape?table=tasks&where=project+IN+(SELECT+id+FROM+projects+WHERE+owner=1)";

fn new_project(id: u32) -> String {
    format!("INSERT INTO projects VALUES ({id}, 1); INSERT INTO tasks VALUES ({id}, {id}, 'new')")
}

#[tokio::test]
async fn a_browser_cannot_send_a_resume_on_the_connection_that_has_its_channel() {
    let world = World::new(SCHEMA, &["--insecure"]).await;
    let page = world.client.get(&format!("{PROJECTS}&offset=-1")).await;
    let open = json!({ "type": "open", "shapes": [entry(0, PROJECTS, &page)] }).to_string();
    for (id, agent, is_retired) in [(3, "Mozilla/5.0", true), (4, "node", false)] {
        let socket = TokioIo::new(TcpStream::connect(("127.0.0.1", world.client.port)).await.unwrap());
        let (mut sender, connection) = http2::handshake(TokioExecutor::new(), socket).await.unwrap();
        tokio::spawn(connection);
        let mut post = async || {
            let request = hyper::Request::post("http://localhost/v1/channel").header("user-agent", agent);
            sender.send_request(request.body(Full::new(Bytes::from(open.clone()))).unwrap()).await
        };
        let (mut events, mut text) = (post().await.unwrap().into_body(), String::new());
        world.sql(&new_project(id)).await;
        while !text.contains(&format!(r#""id":"{id}""#)) {
            let frame = timeout(PATIENCE, events.frame()).await.unwrap().unwrap().unwrap();
            text += &String::from_utf8_lossy(frame.data_ref().unwrap());
        }
        assert_eq!(post().await.is_err(), is_retired, "{agent}");
    }
}

#[tokio::test]
async fn a_transaction_reaches_every_shape_at_one_checkpoint() {
    let world = World::new(SCHEMA, &["--insecure"]).await;
    let gzip = world.client.with("accept-encoding", "gzip");
    let nginx_port = free_port().unwrap();
    let _nginx = Balancer::caching(nginx_port, [world.client.port]).await.unwrap();
    let ways = [
        (Client::new(nginx_port).with("host", "localhost"), Transport::WebSocket),
        (Client::new(nginx_port).with("host", "localhost"), Transport::Post),
        (world.client.clone(), Transport::WebSocket),
        (world.client.clone(), Transport::Post),
        (gzip.clone(), Transport::Post),
        (Client { http2: true, ..gzip }, Transport::Post),
    ];
    let mut channels = Vec::new();
    for (client, transport) in &ways {
        channels.push(Channel::of(client, *transport, None, &[PROJECTS, TASKS]).await);
    }
    // The projects have this at once, while the tasks must wait for a read.
    world.sql("UPDATE projects SET owner = 1 WHERE id = 2").await;
    for channel in &mut channels {
        assert_eq!(channel.changes().await.rows(), [(0, vec![2]), (1, vec![2])]);
    }
    // Both shapes get far more than one chunk of this.
    let large = "INSERT INTO projects SELECT id, 1 FROM generate_series(10, 9009) id;
                 INSERT INTO tasks SELECT id, id, md5(id::text) FROM generate_series(10, 9009) id";
    world.sql(large).await;
    for channel in &mut channels {
        let checkpoint = channel.changes().await;
        assert_eq!(checkpoint.rows(), [0, 1].map(|id| (id, (10..=9009).collect())));
        for (index, message) in checkpoint.changes.values().flat_map(|it| it.iter().enumerate()) {
            let Value::Object(headers) = &message["headers"] else { panic!() };
            assert!(headers["op_position"] == index && headers.contains_key("last") == (index == 8999));
        }
    }
}

#[tokio::test]
async fn a_transaction_of_several_shapes_is_one_write() {
    let world = World::new(SCHEMA, &["--insecure", "--channel-heartbeat", "1h"]).await;
    let mut shapes = Vec::new();
    for (id, url) in (0..).zip([PROJECTS, TASKS]) {
        shapes.push(entry(id, url, &world.client.get(&format!("{url}&offset=-1")).await));
    }
    let body = json!({ "type": "open", "shapes": shapes }).to_string();
    let mut socket = TcpStream::connect(("127.0.0.1", world.client.port)).await.unwrap();
    let head =
        format!("POST /v1/channel HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all((head + &body).as_bytes()).await.unwrap();
    let mut text = String::new();
    let mut read_until = async |is_done: fn(&str) -> bool| {
        text.clear();
        while !is_done(&text) {
            let mut bytes = [0; 4096];
            let count = socket.read(&mut bytes).await.unwrap();
            assert!(count > 0);
            text += str::from_utf8(&bytes[..count]).unwrap();
        }
        text.clone()
    };
    read_until(|text| text.matches("\"handle\"").count() == 2 && text.ends_with("\r\n")).await;
    for id in 10..20 {
        world.sql(&new_project(id)).await;
        // Each write is one chunk of the body, which is a line with its length and a line with its events.
        let text = read_until(|text| text.contains("checkpoint") && text.ends_with("\r\n")).await;
        assert_eq!((text.matches("\r\n").count(), text.matches("\"changes\"").count()), (2, 2), "{text}");
    }
}

#[tokio::test]
async fn shapes_come_and_go_and_one_that_ends_leaves_the_others_running() {
    let world = World::new(SCHEMA, &["--insecure"]).await;
    let early = world.client.get(&format!("{TASKS}&offset=-1")).await;
    let mut channel = Channel::of(&world.client, Transport::WebSocket, None, &[PROJECTS]).await;
    world.sql(&new_project(3)).await;
    assert_eq!(channel.changes().await.rows(), [(0, vec![3])]);

    // A shape that is behind is sent what it lacks.
    channel.send(entry(1, TASKS, &early)).await;
    assert_eq!(channel.changes().await.rows(), [(1, vec![3])]);

    channel.send(entry(2, "/v1/shape?table=absent", &early)).await;
    assert_eq!(channel.end_of(2).await["status"], 400);
    channel.send(entry(3, PROJECTS, &early)).await;
    assert_eq!(channel.end_of(3).await["headers"]["sharedview-refetch-reason"], "other_query");

    world.sql("TRUNCATE tasks").await;
    let ended = channel.end_of(1).await;
    let by_http = world.client.get(&format!("{TASKS}&{}&live=true", early.place())).await;
    assert_eq!((&ended["status"], &ended["body"].to_string()[..]), (&json!(409), by_http.text()));
    assert_eq!(ended["headers"]["electric-handle"], by_http.header("electric-handle"));
    world.sql(&new_project(4)).await;
    assert_eq!(channel.changes().await.rows(), [(0, vec![4])]);

    channel.send(json!({ "type": "remove", "id": 0 })).await;
    channel.send(entry(4, TASKS, &world.client.get(&format!("{TASKS}&offset=-1")).await)).await;
    channel.until(|channel, _| channel.members.contains(&4).then_some(())).await;
    world.sql(&new_project(5)).await;
    assert_eq!(channel.changes().await.rows(), [(4, vec![5])]);
}

#[tokio::test]
async fn one_cursor_resumes_every_shape_after_a_restart() {
    let mut world = World::new(SCHEMA, &["--insecure", "--channel-heartbeat", "100ms"]).await;
    let mut opens = Vec::new();
    for (id, url) in (0..).zip([PROJECTS, TASKS]) {
        let handle = world.client.get(&format!("{url}&offset=-1")).await.header("electric-handle").to_owned();
        opens.push(json!({ "type": "open", "shapes": [{ "id": id, "url": url, "handle": handle }], "more": id == 0 }));
    }
    let mut channel = Channel::of(&world.client, Transport::WebSocket, None, &[PROJECTS, TASKS]).await;
    world.sql(&new_project(3)).await;
    let changed = channel.changes().await.position;
    // An idle channel's cursor moves on too.
    world.sql("CREATE TABLE other (id int); INSERT INTO other VALUES (1)").await;
    let Checkpoint { position: cursor, check, .. } =
        channel.until(|_, it| it.filter(|it| it.position > changed)).await;
    for open in &mut opens {
        (open["cursor"], open["cursor_check"]) = (cursor.to_string().into(), check.into());
    }

    let (stopped, code) = tokio::join!(world.engine.stop(), channel.close_code());
    assert_eq!((stopped.is_ok(), code), (true, 1013));
    world.sql(&new_project(4)).await;
    world.engine.restart().await.unwrap();
    for transport in [Transport::WebSocket, Transport::Post] {
        let mut channel = Channel::open(&world.client, transport, &opens).await;
        let checkpoint = channel
            .until(|channel, checkpoint| {
                assert!(checkpoint.is_none() || channel.members.len() == 2, "a checkpoint lacks a member");
                checkpoint.filter(|it| !it.changes.is_empty())
            })
            .await;
        assert_eq!(checkpoint.changes.values().map(|it| ids(it)).collect::<Vec<_>>(), [[4], [4]]);
    }
}

#[tokio::test]
async fn polls_bring_each_transaction_whole_and_end_by_themselves() {
    let world = World::new(SCHEMA, &["--insecure", "--channel-heartbeat", "200ms"]).await;
    let mut open = json!({ "type": "open", "shapes": [] });
    for (id, url) in (0..).zip([PROJECTS, TASKS]) {
        let shape = entry(id, url, &world.client.get(&format!("{url}&offset=-1")).await);
        open["shapes"].as_array_mut().unwrap().push(shape);
    }
    // Returns the ids of the rows that have come for each shape, and whether a checkpoint has followed them.
    let mut poll = async |client: &Client, query: &str| {
        let response = client.open("POST", &format!("/v1/channel?{query}"), &open.to_string()).await;
        let (mut events, mut frames) = (Events::of(response), Vec::new());
        while let Some(frame) = events.event().await {
            frames.push(frame);
        }
        assert_eq!(frames.pop().unwrap()["code"], 1000);
        let (mut rows, mut is_whole) = ([Vec::new(), Vec::new()], false);
        for frame in frames {
            if let Some(messages) = frame["messages"].as_array() {
                rows[frame["id"].as_u64().unwrap() as usize].extend(ids(messages));
                is_whole = false;
            } else if frame["type"] == "checkpoint" {
                (open["cursor"], open["cursor_check"]) = (frame["position"].clone(), frame["check"].clone());
                for joined in frame["joined"].as_array().into_iter().flatten() {
                    let shape = &mut open["shapes"][joined["id"].as_u64().unwrap() as usize];
                    (shape["handle"], shape["offset"]) = (joined["handle"].clone(), Value::Null);
                    open["cursor_handle"] = joined["handle"].clone();
                }
                is_whole = true;
            }
        }
        (rows, is_whole)
    };
    let gzip = world.client.with("accept-encoding", "gzip");
    for (id, client) in (3..).zip([&world.client, &gzip, &Client { http2: true, ..gzip.clone() }]) {
        assert_eq!(poll(client, "poll=now").await, ([vec![], vec![]], true));
        assert_eq!(poll(client, "poll=news").await, ([vec![], vec![]], true));
        let insert = new_project(id);
        let changes = async {
            loop {
                if let (rows, true) = poll(client, "poll=news").await
                    && rows.iter().any(|it| !it.is_empty())
                {
                    return rows;
                }
            }
        };
        assert_eq!(tokio::join!(changes, world.sql(&insert)).0, [vec![id], vec![id]]);
    }

    world.sql("INSERT INTO projects SELECT id, 1 FROM generate_series(10, 9009) id").await;
    let ([projects, _], is_whole) = loop {
        match poll(&gzip, "poll=news&most_bytes=100000").await {
            ([projects, _], _) if projects.is_empty() => {}
            answer => break answer,
        }
    };
    assert!(projects.len() < 9000 && !is_whole);
    assert_eq!(poll(&gzip, "poll=now").await, ([(10..=9009).collect(), vec![]], true));

    let refusal = world.client.request("POST", "/v1/channel?poll=yes", "").await;
    assert_eq!((refusal.status, refusal.header("sharedview-refusal")), (400, "true"));
}

#[tokio::test]
async fn a_long_resume_says_that_it_is_behind_until_it_has_every_change() {
    let flags = ["--insecure", "--channel-heartbeat", "1h", "--page-bytes", "200"];
    let mut world = World::new(SCHEMA, &flags).await;
    let (mut shapes, mut offset) = (Vec::new(), Value::Null);
    for (id, url) in (0..).zip([PROJECTS, TASKS]) {
        shapes.push(entry(id, url, &world.client.get(&format!("{url}&offset=-1")).await));
        offset = shapes[id as usize]["offset"].take();
    }
    let mut witness = Channel::of(&world.client, Transport::WebSocket, None, &[PROJECTS]).await;
    for id in 10..110 {
        world.sql(&new_project(id)).await;
        witness.changes().await;
    }
    // No tail has the changes after this.
    drop(witness);
    world.engine.stop().await.unwrap();
    world.engine.restart().await.unwrap();
    let (cursor, check) = offset.as_str().unwrap().split_once('_').unwrap();
    let check: u64 = check.parse().unwrap();
    let open = json!({ "type": "open", "cursor": cursor, "cursor_check": check, "shapes": shapes });
    let (mut channel, mut rows, mut behind) =
        (Channel::open(&world.client, Transport::Post, &[open]).await, 0, 0);
    let count = |_: &mut Channel, checkpoint: Option<Checkpoint>| {
        let Checkpoint { changes, is_behind, .. } = checkpoint?;
        (rows, behind) = (rows + changes.values().flatten().count(), behind + u32::from(is_behind));
        (!is_behind).then_some(())
    };
    channel.until(count).await;
    assert!(rows == 200 && behind > 0, "{rows} rows after {behind} checkpoints");
}

#[tokio::test]
async fn a_window_is_refilled_at_the_checkpoint_of_the_move_that_emptied_it() {
    let world = World::new(SCHEMA, &["--insecure"]).await;
    world.sql(&new_project(3)).await;
    let newest = format!("{TASKS}&order_by=id+DESC&limit=1");
    let mut channel = Channel::of(&world.client, Transport::WebSocket, None, &[PROJECTS, &newest]).await;
    world.sql("UPDATE projects SET owner = 2 WHERE id = 3").await;
    assert_eq!(channel.changes().await.rows(), [(0, vec![3]), (1, vec![1, 3])]);
}

#[tokio::test]
async fn a_channel_that_stops_reading_is_cut_off_and_holds_up_no_other() {
    let world = World::new(SCHEMA, &["--insecure", "--lease", "3s"]).await;
    let mut channels = Vec::new();
    for transport in [Transport::WebSocket, Transport::Post, Transport::WebSocket] {
        channels.push(Channel::of(&world.client, transport, None, &[PROJECTS, TASKS]).await);
    }
    world.sql("INSERT INTO tasks SELECT id, 1, repeat('x', 2000) FROM generate_series(10, 10009) id").await;
    assert_eq!(channels[2].changes().await.changes[&1].len(), 10_000);
    let are_gone = async || {
        let evicted = world.engine.metric(r#"sharedview_evictions_total{reason="stalled"}"#).await?;
        let open = world.engine.metric("sharedview_channels").await?;
        anyhow::ensure!((evicted, open) == (2.0, 1.0), "{evicted} evictions, and {open} channels");
        Ok(())
    };
    eventually("two evictions", PATIENCE, are_gone).await.unwrap();
}

#[tokio::test]
async fn a_shape_in_a_channel_moves_to_better_access_paths_under_a_new_handle() {
    const SHAPE: &str = "/v1/shape?table=tasks&where=project=1+AND+title='new'";
    let flags = ["--insecure", "--statistics-interval", "1s", "--channel-heartbeat", "300ms"];
    let world = World::new(&format!("{SCHEMA}; CREATE INDEX old ON tasks (title)"), &flags).await;
    let first = world.client.get(&format!("{SHAPE}&offset=-1")).await;
    let mut channel = Channel::of(&world.client, Transport::WebSocket, None, &[SHAPE]).await;
    world.sql("DROP INDEX old; CREATE INDEX ON tasks (project)").await;
    let new_handle = async {
        loop {
            let frame = channel.frame().await;
            assert!(frame["type"] == "checkpoint" || frame["type"] == "heartbeat", "{frame}");
            if let Some(handle) = frame["joined"][0]["handle"].as_str() {
                return handle.to_owned();
            }
        }
    };
    assert_ne!(timeout(PATIENCE, new_handle).await.unwrap(), first.header("electric-handle"));
    world.sql("INSERT INTO tasks VALUES (3, 1, 'new')").await;
    assert_eq!(channel.changes().await.rows(), [(0, vec![3])]);
}

#[tokio::test]
async fn no_checkpoint_is_before_the_cursor_although_no_shape_resumes_from_it() {
    let world = World::new(SCHEMA, &["--insecure"]).await;
    let page = world.client.get(&format!("{PROJECTS}&offset=-1")).await;
    let first_checkpoint = async |cursor: u64| {
        let handle = page.header("electric-handle");
        let open = json!({ "type": "open", "cursor": cursor.to_string(), "cursor_handle": handle });
        let frames = [open, entry(0, PROJECTS, &page)];
        let mut channel = Channel::open(&world.client, Transport::WebSocket, &frames).await;
        channel.until(|_, checkpoint| checkpoint).await.position
    };
    let source = world.postgres.connect().await.unwrap();
    for _ in 0..5 {
        // The node is slower to read this than Postgres is to write it, so it lags as if another had sent the cursor.
        let burst = "BEGIN; INSERT INTO projects SELECT id, 2 FROM generate_series(10, 5000) id;
                     DELETE FROM projects WHERE id >= 10";
        source.batch_execute(burst).await.unwrap();
        let written = source.query_one("SELECT (pg_current_wal_insert_lsn() - '0/0')::int8", &[]).await;
        let cursor = written.unwrap().get::<_, i64>(0) as u64;
        source.batch_execute("COMMIT").await.unwrap();
        assert!(first_checkpoint(cursor).await >= cursor);
    }
    // A position that the database does not have, as after a restore, is not waited for.
    assert!(first_checkpoint(1 << 60).await < 1 << 60);
}

/// The middle of each is shared among clients, and is written in parts.
#[tokio::test]
async fn long_changes_arrive_whole_by_every_transport() {
    let world = World::new(SCHEMA, &["--insecure"]).await;
    let (first, mut followers) = (world.client.get(&format!("{TASKS}&offset=-1")).await, Vec::new());
    for client in [world.client.clone(), world.client.with("accept-encoding", "gzip")] {
        let socket = Channel::of(&client, Transport::WebSocket, None, &[TASKS]).await;
        let post = Channel::of(&client, Transport::Post, None, &[TASKS]).await;
        followers.push(([socket, post], client));
    }
    let counts = [40_000, 40_001, 1, 40_002];
    world.sql(&format!("INSERT INTO tasks SELECT 2 + n, 1, repeat('é😀z', c) FROM unnest(ARRAY{counts:?}) WITH ORDINALITY t (c, n)")).await;
    for (channels, client) in &mut followers {
        let mut all = vec![client.get(&format!("{TASKS}&{}&live=true", first.place())).await.messages()];
        let (mut events, mut streamed) = (client.events(TASKS, &first).await, Vec::new());
        while streamed.len() < counts.len() {
            streamed.extend(events.event().await.filter(|it| it["value"].is_object()));
        }
        all.push(streamed);
        for channel in channels {
            all.extend(channel.changes().await.changes.into_values());
        }
        for messages in all {
            let titles = messages.iter().filter_map(|it| it["value"]["title"].as_str());
            assert!(
                titles.eq(counts.map(|count| "é😀z".repeat(count))) && messages[3]["headers"]["last"] == true
            );
        }
    }
}

#[tokio::test]
async fn a_channel_is_behind_for_as_long_as_the_stream_from_postgres_is() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(SCHEMA).await.unwrap();
    let proxy = Proxy::start(postgres.port()).unwrap();
    let url = postgres.url().replace(&format!(":{}/", postgres.port()), &format!(":{}/", proxy.port()));
    let flags = ["--database-url", &url, "--channel-heartbeat", "300ms"];
    let engine = Engine::start_with(options(&flags)).await.unwrap();
    let mut channel = Channel::of(&Client::new(engine.port()), Transport::WebSocket, None, &[TASKS]).await;
    // Either would take over three minutes. The log advances during the first, and stands still during the second.
    for ending in ["COMMIT;", ""] {
        proxy.set(Link { bytes_per_second: Some(50_000), ..Link::default() });
        let write = "UPDATE tasks SET title = repeat(md5(n::text), 30) WHERE id = 2";
        let backlog = format!("DO $$ BEGIN FOR n IN 1..5000 LOOP {write}; {ending} END LOOP; END $$");
        postgres.execute(&backlog).await.unwrap();
        postgres.execute("UPDATE tasks SET title = title || '!' WHERE id = 1").await.unwrap();
        channel.until(|_, checkpoint| checkpoint.filter(|it| it.is_behind)).await;
        // What the proxy has already taken would stay slow.
        proxy.set(Link::default());
        proxy.reset();
        assert_eq!(channel.changes().await.rows(), [(0, vec![1])]);
        channel.until(|_, checkpoint| checkpoint.filter(|it| !it.is_behind)).await;
    }
}
