//! A light client of this engine: a first sync, and then server-sent events.

use anyhow::{Context, Result, bail, ensure};
use kestrel::client::http::{Connection, Head, Piece, escape};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::replica::{Cells, Replica};
use crate::workload::{FILTER, LIMIT, ORDER_BY, Query};

#[derive(Deserialize)]
pub struct Message<'a> {
    #[serde(borrow, default)]
    value: Cells<'a>,
    /// What it adds to a count.
    #[serde(default)]
    rows: i64,
    headers: Headers<'a>,
}

#[derive(Deserialize)]
struct Headers<'a> {
    operation: Option<&'a str>,
    control: Option<&'a str>,
    #[serde(default)]
    relation: [&'a str; 2],
}

/// Ends only if it fails.
pub async fn follow(port: u16, user: u32, replica: &Mutex<Replica>) -> Result<()> {
    let mut connection = Connection::open(([127, 0, 0, 1], port).into(), 1, None).await?;
    let mut shape = format!("/v1/shape?table=tasks&where={}&params%5B1%5D={user}", escape(FILTER));
    if replica.lock().query == Query::Window {
        shape += &format!("&order_by={}&limit={LIMIT}", escape(ORDER_BY));
    }
    let mut place = "offset=-1".to_owned();
    loop {
        let live = replica.lock().storms.is_some();
        let mode = if live { "&live=true&live_sse=true" } else { "" };
        let mut response = connection.get(&format!("{shape}&{place}{mode}"), false).await?;
        let mut body = Vec::new();
        while !response.is_complete() {
            let take = |piece: Piece| {
                match piece {
                    Piece::Head(head) => place = place_after(head)?,
                    Piece::Body(bytes) => body.extend(bytes),
                }
                Ok(())
            };
            connection.read(&mut response, take).await?;
            if live && let Some(end) = memchr::memrchr(b'\n', &body) {
                let unfinished = body.split_off(end + 1);
                replica.lock().receive(std::mem::replace(&mut body, unfinished), apply_events)?;
            }
        }
        ensure!(!live, "the stream ended");
        replica.lock().receive(body, apply_page)?;
    }
}

fn place_after(head: Head) -> Result<String> {
    ensure!(head.status == 200, "status {}", head.status);
    Ok(format!("handle={}&offset={}", head.handle.context("no handle")?, head.offset.context("no offset")?))
}

fn apply_page(page: &str, at: i64, replica: &mut Replica) -> Result<()> {
    serde_json::from_str::<Vec<Message>>(page)?.iter().try_for_each(|message| apply(message, at, replica))
}

fn apply_events(lines: &str, at: i64, replica: &mut Replica) -> Result<()> {
    let mut events = lines.lines().filter_map(|line| line.strip_prefix("data:"));
    events.try_for_each(|event| apply(&serde_json::from_str(event)?, at, replica))
}

pub fn apply(message: &Message, at: i64, replica: &mut Replica) -> Result<()> {
    let [_, table] = message.headers.relation;
    match message.headers.operation.or(message.headers.control) {
        Some("insert" | "update") => replica.put(table, &message.value),
        Some("delete") => replica.delete(table, &message.value),
        Some("add") => replica.screen.count_of(&message.value).map(|count| *count += message.rows),
        Some("up-to-date") => replica.show(at),
        Some("snapshot-end" | "relations") => Ok(()),
        other => bail!("nothing in this workload calls for {other:?}"),
    }
}
