//! A request that is not live may end in `up-to-date` only at its node's own position. So that position can be no
//! older than any which the same node had given to any client before the request was sent. Nor can it be older
//! than what had been committed when the node's process started, since a node catches up before it answers.
//!
//! A signed stream begins after everything that had been committed, and so after what any node had sent. And a client may
//! not begin in a history that the source has abandoned.

use std::collections::BTreeMap;

use super::{Case, Events, Kind, Violation};
use crate::{Disturbance, Event, History, Micros, Position, Record};

/// A node that has stopped delivering must have noticed within this time.
const NOTICE: Micros = 10_000_000;
/// A commit is given its time before it is flushed. Each connection has at most one such, and there are fewer than this.
const UNFLUSHED: usize = 100;

/// An `up-to-date` that a node sent.
struct Claim<'a> {
    received_at: Micros,
    position: Position,
    /// When the request was sent, if it was not live.
    asked_at: Option<Micros>,
    /// Whether it ended the first response of a signed stream.
    is_signed_start: bool,
    client: &'a str,
}

pub(super) fn check(record: &Record) -> Vec<Violation> {
    let by_node = claims_by_node(record);
    let mut violations = stale_signed_starts(record, by_node.values().flatten().collect());
    let abandoned_at = abandoned_at(&record.histories);
    let history_at = |time| abandoned_at.iter().take_while(|&&abandoned| abandoned < time).count();
    for (node, mut claims) in by_node {
        claims.sort_by_key(|claim| claim.received_at);
        let mut committed = BTreeMap::new();
        for claim in &claims {
            let Some(asked_at) = claim.asked_at else { continue };
            let started_at = last_start(&record.disturbances, node, asked_at);
            if let Some(started_at) = started_at {
                // A history ends some time before the next is recorded as having begun.
                let last = record.histories.iter().take_while(|it| it.ended_at < claim.received_at).count();
                let possible =
                    record.histories.iter().enumerate().take(last + 1).skip(history_at(started_at));
                let due = possible.map(|(number, history)| {
                    *committed
                        .entry((number, started_at))
                        .or_insert_with(|| committed_before(history, started_at))
                });
                if let Some(due) = due.min().filter(|&due| due > claim.position) {
                    let Claim { client, position, received_at, .. } = claim;
                    let detail = format!(
                        "client {client} is up to date at {position}, but {due} was committed before {node} started"
                    );
                    violations.push(Violation { kind: Kind::Stale, at: *received_at, detail });
                    continue;
                }
            }
            let earlier = &claims[..claims.partition_point(|other| other.received_at < asked_at)];
            // A fault may have restarted the node, or taken positions back.
            let is_undisturbed = |since: Micros| {
                !record.disturbances.iter().any(|d| d.from <= claim.received_at && since <= d.until)
            };
            let recent = earlier.iter().rev().take(50).filter(|other| is_undisturbed(other.received_at));
            if let Some(newer) = recent.map(|other| other.position).max().filter(|&it| it > claim.position) {
                let Claim { client, position, received_at, .. } = claim;
                let detail =
                    format!("client {client} is up to date at {position}, after {node} had reached {newer}");
                violations.push(Violation { kind: Kind::Stale, at: *received_at, detail });
            }
        }
    }
    violations
}

fn stale_signed_starts(record: &Record, mut claims: Vec<&Claim>) -> Vec<Violation> {
    claims.sort_by_key(|claim| claim.received_at);
    let abandoned_at = abandoned_at(&record.histories);
    let judge = |&&Claim { client, position, received_at, asked_at, .. }: &&Claim| {
        let asked_at = asked_at?;
        let history = abandoned_at.partition_point(|&at| at < asked_at);
        // Around the end of a history, positions from two of them are abroad.
        let is_in_doubt = |since: Micros| {
            let mut met = record.disturbances.iter().filter(|d| d.from <= received_at && since <= d.until);
            met.any(|d| abandoned_at.iter().any(|at| (d.from..=d.until).contains(at)))
                || abandoned_at.iter().any(|at| (since..=received_at).contains(at))
        };
        let earlier = claims[..claims.partition_point(|other| other.received_at < asked_at)].iter().rev();
        // What a stream delivers may have been sent long before, and so in another history.
        let told = earlier.take(200).filter(|it| it.asked_at.is_some_and(|since| !is_in_doubt(since)));
        let (told, transactions) =
            (told.map(|it| it.position).max()?, &record.histories[history].transactions);
        let due = transactions[..transactions.partition_point(|it| it.position <= told)].last()?.position;
        let detail =
            format!("the signed stream of client {client} began at {position}, after {due} had been sent");
        (due > position).then_some(Violation { kind: Kind::Stale, at: received_at, detail })
    };
    claims.iter().filter(|claim| claim.is_signed_start).filter_map(judge).collect()
}

/// When the source left each history but the last, or a little later.
pub(super) fn abandoned_at(histories: &[History]) -> Vec<Micros> {
    histories.windows(2).map(|pair| pair[0].ended_at.max(pair[1].began_at)).collect()
}

fn last_start(disturbances: &[Disturbance], node: &str, before: Micros) -> Option<Micros> {
    let starts = disturbances.iter().flat_map(|disturbance| &disturbance.starts);
    starts.filter(|(url, at)| url == node && *at <= before).map(|(_, at)| *at).max()
}

fn committed_before(history: &History, time: Micros) -> Position {
    let mut earlier = history.transactions.iter().rev().filter(|it| it.committed_at < time);
    earlier.nth(UNFLUSHED).map_or(0, |transaction| transaction.position)
}

impl Case<'_> {
    /// The first history that the session may lie in. A node that was running when the source left one has some time
    /// to notice that, and a node that started later has none.
    pub(super) fn earliest_history(&self, session: &Events) -> usize {
        let first = session.iter().find_map(|(_, event)| match event {
            Event::Response(exchange) if exchange.status == 200 => Some((&exchange.node, exchange.sent_at?)),
            _ => None,
        });
        let Some((node, sent_at)) = first else { return 0 };
        let noticed = sent_at.saturating_sub(NOTICE + self.limits.latency.as_micros() as u64);
        let known = last_start(self.disturbances, node, sent_at).unwrap_or(0).max(noticed);
        self.abandoned_at.iter().take_while(|&&abandoned| abandoned < known).count()
    }
}

fn claims_by_node(record: &Record) -> BTreeMap<&str, Vec<Claim<'_>>> {
    let mut claims = BTreeMap::<_, Vec<_>>::new();
    for (client, events) in &record.clients {
        // What a slow reader receives may be from before the node's last restart.
        if events.iter().any(|(_, event)| matches!(event, Event::ReadsSlowly)) {
            continue;
        }
        let is_signed = events.iter().any(|(_, event)| match event {
            Event::Start(query) => query.named.is_some(),
            other => matches!(other, Event::Signed),
        });
        let mut response = None;
        for (at, event) in events {
            match (event, response) {
                (Event::Response(exchange), _) => response = Some(exchange),
                (Event::Joined(_), _) => response = None,
                (Event::Messages(json), Some(exchange)) => {
                    let Some(position) = last_position(json) else { continue };
                    let asked_at = exchange.sent_at.filter(|_| !exchange.live);
                    let is_signed_start = is_signed && exchange.offset == "-1";
                    let claim = Claim { received_at: *at, position, asked_at, is_signed_start, client };
                    claims.entry(&exchange.node[..]).or_default().push(claim);
                }
                _ => {}
            }
        }
    }
    claims
}

/// That of the `up-to-date` which ends these messages, if one does.
fn last_position(json: &str) -> Option<Position> {
    let last = &json[json.rfind(r#"{"headers":"#)?..];
    last.split_once(r#""global_last_seen_lsn":""#)?
        .1
        .split(|it: char| !it.is_ascii_digit())
        .next()?
        .parse()
        .ok()
}
