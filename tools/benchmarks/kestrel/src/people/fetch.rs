//! A first sync over HTTP, for a query that has too many rows for the channel. It has a connection of its own.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::crowd::Crowd;
use super::query::Query;
use super::screen::{Event, Synced};
use crate::client::gunzip::Gunzip;
use crate::client::http::escape;
use crate::client::records::Count;

/// Tries until it has all the rows.
pub async fn fetch(crowd: &Crowd, node: usize, token: &str, query: Query) -> (Synced, Vec<Event>) {
    crowd.shared.count(Count::Fetched);
    let mut events = Vec::new();
    loop {
        match attempt(crowd, node, token, query, &mut events).await {
            Ok(synced) => return (synced, events),
            Err(error) => crowd.shared.complain(Count::Retries, format!("{error:#}")),
        }
        let pause = crowd.shared.random.borrow_mut().unit();
        tokio::time::sleep(Duration::from_secs_f64(pause)).await;
    }
}

async fn attempt(
    crowd: &Crowd,
    node: usize,
    token: &str,
    query: Query,
    events: &mut Vec<Event>,
) -> Result<Synced> {
    let (mut connection, mut synced) = (crowd.connect(node).await?, Synced::default());
    let accept = if crowd.shared.assignment.gzip { "accept-encoding: gzip\r\n" } else { "" };
    let (headers, mut place) = (format!("authorization: Bearer {token}\r\n{accept}"), "offset=-1".to_owned());
    loop {
        let (head, mut body) = connection.exchange(&(query.url() + &place), &headers).await?;
        if head.gzipped {
            let (mut gunzip, gzipped) = (Gunzip::default(), std::mem::take(&mut body));
            let inflated = gunzip.feed(&gzipped, |text| body.extend_from_slice(text));
            events.extend(inflated.and(gunzip.finish()).err().map(Event::Broken));
        }
        ensure!(head.status == 200, "status {}: {}", head.status, String::from_utf8_lossy(&body));
        (synced.handle, synced.offset) = head.handle.zip(head.offset).context("a page with no place")?;
        let is_up_to_date = synced.receive(query.form, &body, events);
        synced.totals.keep(None);
        events.extend(synced.ledger.keep(is_up_to_date, drop).err().map(Event::Broken));
        if is_up_to_date {
            return Ok(synced);
        }
        place = format!("offset={}&handle={}", escape(&synced.offset), escape(&synced.handle));
    }
}
