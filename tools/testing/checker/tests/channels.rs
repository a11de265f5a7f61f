//! A scripted node sends a channel's frames, and the checker must name a checkpoint at which its shapes are torn.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use sv_checker::{
    Capture, Carrier, Channel, Entry, History, Kind, Limits, Nodes, Query, Record, Recorder, Transport, judge,
};
use sv_testbed::{Postgres, Scratch};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

const TABLES: [&str; 2] = ["projects", "tasks"];

/// Gives every first sync no rows, and the frames to a channel that opens with both shapes. In the frames, a table's
/// name in place of an id stands for the id of its shape.
async fn answer(socket: TcpStream, frames: &[Value]) -> Result<()> {
    let (mut socket, mut head) = (BufReader::new(socket), String::new());
    while !head.ends_with("\r\n\r\n") {
        anyhow::ensure!(socket.read_line(&mut head).await? > 0);
    }
    let mut body = r#"[{"headers":{"control":"up-to-date","global_last_seen_lsn":"1"}}]"#.to_owned();
    if let Some((_, rest)) = head.split_once("content-length: ") {
        let mut open = vec![0; rest.lines().next().context("no length")?.parse()?];
        socket.read_exact(&mut open).await?;
        let open: Value = serde_json::from_slice(&open)?;
        let shapes = open["shapes"].as_array().filter(|shapes| shapes.len() == 2).context("not both")?;
        body = frames.iter().map(|frame| format!("data: {frame}\n\n")).collect();
        for shape in shapes {
            let table = shape["url"].as_str().and_then(|url| url.split_once('=')).context("no table")?.1;
            body = body.replace(&format!(r#""id":"{table}""#), &format!(r#""id":{}"#, shape["id"]));
        }
    }
    let headers = "electric-handle: h\r\nelectric-offset: 1_0\r\nelectric-schema: {}\r\nconnection: close";
    Ok(socket.write_all(format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}").as_bytes()).await?)
}

async fn kinds(postgres: &Postgres, history: &History, frames: &[Value]) -> Result<Vec<Kind>> {
    let (folder, listener) = (Scratch::new("record")?, TcpListener::bind("127.0.0.1:0").await?);
    let recorder = Recorder::create(folder.path())?;
    let nodes = Nodes::new(vec![format!("http://{}", listener.local_addr()?)], recorder.clone())?;
    let mut channel = Channel::new(&nodes, Carrier::Post { gzip: false });
    for table in TABLES {
        channel.add(nodes.client(&Query::all(table), Transport::Sse), Duration::ZERO);
    }
    let serve = async {
        while let Ok((socket, _)) = listener.accept().await {
            let _ = answer(socket, frames).await;
        }
    };
    tokio::select! { () = serve => {}, () = channel.catch_up(history.end()) => {} }
    recorder.write(&Entry::History(history.clone()));
    recorder.flush()?;
    let limits = Limits { latency: Duration::from_secs(3600), first_sync: None, allows_refusals: false };
    let report = judge(&Record::read(folder.path())?, &postgres.url(), limits).await?;
    Ok(report.violations.iter().map(|violation| violation.kind).collect())
}

#[tokio::test]
async fn every_shape_must_be_at_the_position_of_each_checkpoint() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres
        .execute("CREATE TABLE projects (id int PRIMARY KEY); CREATE TABLE tasks (id int PRIMARY KEY)")
        .await?;
    let capture = Capture::begin(&postgres.url()).await?;
    postgres.execute("INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1)").await?;
    let history = capture.finish(&postgres.url()).await?;

    let end = history.end();
    let [project, task] = TABLES.map(|table| {
        let headers =
            json!({"operation": "insert", "lsn": end.to_string(), "txids": [history.transactions[0].xid]});
        let message =
            json!({"key": format!(r#""public"."{table}"/"1""#), "value": {"id": "1"}, "headers": headers});
        json!({"type": "changes", "id": table, "messages": [message]})
    });
    let joined = TABLES.map(|table| json!({"id": table, "handle": "h"}));
    let [first, early, last] = [1, end - 1, end]
        .map(|position| json!({"type": "checkpoint", "position": position.to_string(), "joined": joined}));
    let cases = [
        (vec![&first, &project, &task, &last], &[][..]),
        // The task is missing at the checkpoint, or is there before its project.
        (vec![&first, &project, &last, &task, &last], &[Kind::Gap]),
        (vec![&first, &task, &early, &project, &last], &[Kind::OutOfOrder]),
        (vec![&early, &first, &project, &task, &last], &[Kind::OutOfOrder; 2]),
    ];
    for (frames, expected) in cases {
        let frames: Vec<_> = frames.into_iter().cloned().collect();
        assert_eq!(kinds(&postgres, &history, &frames).await?, expected, "{frames:?}");
    }
    Ok(())
}
