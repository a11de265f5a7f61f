//! A light client of this engine: a first sync, and then server-sent events.

use anyhow::{Context, Result, bail, ensure};
use kestrel::client::http::{Connection, Head, Piece, escape};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::replica::{Cells, Replica};
use crate::workload::FILTER;

#[derive(Deserialize)]
struct Message<'a> {
    #[serde(borrow, default)]
    value: Cells<'a>,
    headers: Headers<'a>,
}

#[derive(Deserialize)]
struct Headers<'a> {
    operation: Option<&'a str>,
    control: Option<&'a str>,
}

/// Ends only if it fails.
pub async fn follow(port: u16, user: u32, replica: &Mutex<Replica>) -> Result<()> {
    let mut connection = Connection::open(([127, 0, 0, 1], port).into(), 1, None).await?;
    let shape = format!("/v1/shape?table=tasks&where={}&params%5B1%5D={user}", escape(FILTER));
    let mut place = "offset=-1".to_owned();
    loop {
        let live = replica.lock().size.0 > 0;
        let mode = if live { "&live=true&live_sse=true" } else { "" };
        let mut response = connection.get(&format!("{shape}&{place}{mode}")).await?;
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
            if live {
                apply_events(&mut body, &mut replica.lock())?;
            }
        }
        ensure!(!live, "the stream ended");
        let mut replica = replica.lock();
        serde_json::from_slice::<Vec<Message>>(&body)?
            .iter()
            .try_for_each(|each| apply(each, &mut replica))?;
    }
}

fn place_after(head: Head) -> Result<String> {
    ensure!(head.status == 200, "status {}", head.status);
    Ok(format!("handle={}&offset={}", head.handle.context("no handle")?, head.offset.context("no offset")?))
}

/// Leaves the last line if it is not all there.
fn apply_events(body: &mut Vec<u8>, replica: &mut Replica) -> Result<()> {
    let whole = memchr::memrchr(b'\n', body).unwrap_or(0);
    for event in str::from_utf8(&body[..whole])?.lines().filter_map(|line| line.strip_prefix("data:")) {
        apply(&serde_json::from_str(event)?, replica)?;
    }
    body.drain(..whole);
    Ok(())
}

fn apply(message: &Message, replica: &mut Replica) -> Result<()> {
    match message.headers.operation.or(message.headers.control) {
        Some("insert" | "update") => replica.put(&message.value),
        Some("up-to-date") => replica.show(kestrel::now()),
        Some("snapshot-end") => Ok(()),
        other => bail!("nothing in this workload calls for {other:?}"),
    }
}
