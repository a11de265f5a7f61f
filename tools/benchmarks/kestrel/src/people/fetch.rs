//! A first sync over HTTP, for a query that has too many rows for the channel. It has a connection of its own.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::crowd::Crowd;
use super::query::Query;
use super::screen::{Event, Synced};
use super::totals::last_message;
use crate::client::gunzip::Gunzip;
use crate::client::http::{Head, Piece, escape};
use crate::client::records::Count;

/// Tries until it has all the rows. The last value is the load generator's own delay in that.
pub async fn fetch(crowd: &Crowd, node: usize, token: &str, query: Query) -> (Synced, Vec<Event>, i64) {
    crowd.shared.count(Count::Fetched);
    let mut events = Vec::new();
    loop {
        match attempt(crowd, node, token, query, &mut events).await {
            Ok((synced, own_delay)) => return (synced, events, own_delay),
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
) -> Result<(Synced, i64)> {
    let (mut connection, mut synced) = (crowd.connect(node).await?, Synced::default());
    let accept = if crowd.shared.assignment.gzip { "accept-encoding: gzip\r\n" } else { "" };
    let (headers, mut place) = (format!("authorization: Bearer {token}\r\n{accept}"), "offset=-1".to_owned());
    loop {
        let mut response = connection.request(&(query.url() + &place), &headers).await?;
        let (mut head, mut gunzip, mut body, mut inflated) =
            (Head::default(), Gunzip::default(), Vec::new(), Ok(()));
        while !response.is_complete() {
            let take = |piece: Piece| {
                let mut keep = |text: &[u8]| body.extend_from_slice(text);
                match piece {
                    Piece::Head(whole) => head = whole,
                    Piece::Body(bytes) if head.gzipped => {
                        inflated = inflated.and_then(|()| gunzip.feed(bytes, keep))
                    }
                    Piece::Body(bytes) => keep(bytes),
                }
                Ok(())
            };
            connection.read(&mut response, take).await?;
            // A page may have megabytes. It is read as it arrives, so that the other clients do not wait for all of it.
            if let Some(unfinished) = last_message(&body).filter(|_| head.status == 200) {
                synced.receive(query.form, body.drain(..unfinished).as_slice(), events);
            }
        }
        if head.gzipped {
            events.extend(inflated.and(gunzip.finish()).err().map(Event::Broken));
        }
        ensure!(head.status == 200, "status {}: {}", head.status, String::from_utf8_lossy(&body));
        (synced.handle, synced.offset) = head.handle.zip(head.offset).context("a page with no place")?;
        let is_up_to_date = synced.receive(query.form, &body, events);
        synced.totals.keep(None);
        events.extend(synced.ledger.keep(is_up_to_date, drop).err().map(Event::Broken));
        if is_up_to_date {
            return Ok((synced, connection.own_delay));
        }
        place = format!("offset={}&handle={}", escape(&synced.offset), escape(&synced.handle));
    }
}
