//! Compares a record with the oracle's answers.

mod expiry;
mod far_behind;
mod protocol;
mod refetches;
mod refusals;
mod report;
mod revisions;
mod staleness;
mod stream;
mod timed;
mod timing;
mod totals;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use self::refetches::{Place, Spent};
pub use self::report::{Kind, Report, Violation};
use self::stream::{Message, Stream, Verdict, require, unsealed};
use self::timing::calm_time;
use crate::oracle::{self, Step};
use crate::{Disturbance, Event, Micros, Query, Record};

const THREADS: usize = 8;

type Events<'a> = [&'a (Micros, Event)];
/// The order in which some client got each step's messages, and that client's name. The key is the step's address
/// and the handle, since another handle of the same query may have other access paths and so another order.
type Orders<'a> = HashMap<(*const Step, Arc<str>), (u64, &'a str)>;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The longest that a change may take to arrive, not counting disturbances, first syncs or time away.
    pub latency: Duration,
    /// The same for a first sync, if those are timed.
    pub first_sync: Option<Duration>,
    /// Whether a node may answer 429 or 5xx though nothing has failed, as it should if its machine is overloaded.
    pub allows_refusals: bool,
}

/// Judges every client in the record. The oracle works in a new database on the server at `oracle_url`.
pub async fn judge(record: &Record, oracle_url: &str, limits: Limits) -> Result<Report> {
    ensure!(
        !record.histories.is_empty() && !record.clients.is_empty(),
        "the record lacks a history or clients"
    );
    let (mut queries, mut numbers, mut clients) = (Vec::new(), HashMap::new(), Vec::new());
    let changes = &revisions::changes(&record.disturbances)[..];
    let changes_of = |query: &Query| if query.is_revised() { changes } else { &[] };
    for name in record.clients.keys() {
        let events = record.events_of(name)?;
        let Some((_, Event::Start(query))) = events.first() else { bail!("client {name} has no start") };
        let number = *numbers.entry(query).or_insert_with(|| {
            let first = queries.len();
            queries.extend((0..=changes_of(query).len()).map(|revision| query.at_revision(revision)));
            first
        });
        clients.push((name, number, query, events));
    }
    // The clients of one query are judged on one thread, so that they can be compared.
    clients.sort_by_key(|(_, number, ..)| number % THREADS);
    let asked = Vec::from_iter(&queries);
    let answers =
        oracle::answers(oracle_url, &record.histories, &asked).await.context("the oracle failed")?;

    let abandoned_at = &staleness::abandoned_at(&record.histories)[..];

    let judge_share = |share: &[(&String, usize, &Query, Vec<_>)]| {
        let mut report = Report::default();
        let mut orders = Orders::new();
        for (name, number, query, events) in share {
            let changes = changes_of(query);
            let answers = answers.iter().map(|steps| &steps[*number..=number + changes.len()]).collect();
            let events: &Events = events;
            let has = |test: fn(&Event) -> bool| events.iter().any(|(_, event)| test(event));
            let in_channel = has(|event| matches!(event, Event::InChannel { .. }));
            let in_steady_channel = has(|event| matches!(event, Event::InChannel { is_restless: false }));
            let case = Case {
                name,
                query,
                in_channel,
                in_steady_channel,
                tokens: expiry::tokens_of(events),
                answers,
                abandoned_at,
                changes,
                disturbances: &record.disturbances,
                limits,
            };
            report.merge(case.judge(events, &mut orders));
        }
        report
    };
    // Histories that a restore parted have their beginning in common.
    let all = record.histories.iter().flat_map(|history| &history.transactions);
    let transactions = all.map(|one| one.identity()).collect::<HashSet<_>>().len();
    let mut report =
        Report { transactions, queries: queries.len(), clients: clients.len(), ..Report::default() };
    std::thread::scope(|scope| {
        let shares = clients.chunk_by(|one, next| one.1 % THREADS == next.1 % THREADS);
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| judge_share(share))).collect();
        threads.into_iter().for_each(|thread| report.merge(thread.join().expect("judging does not panic")));
    });
    report.violations.extend(staleness::check(record));
    report.violations.sort_by_key(|violation| violation.at);
    report.calm_latencies.sort_unstable();
    report.disturbances = record.disturbances.iter().map(|d| (d.from, d.what.clone())).collect();
    report.disturbances.sort();
    Ok(report)
}

/// What is needed to judge one client.
struct Case<'a> {
    name: &'a str,
    query: &'a Query,
    in_channel: bool,
    in_steady_channel: bool,
    /// See [`expiry::tokens_of`].
    tokens: Vec<(Micros, Micros)>,
    /// The query's steps in each history, under each of its revisions.
    answers: Vec<&'a [Vec<Step>]>,
    /// When its shape was changed.
    changes: &'a [(Micros, Micros)],
    /// When the source left each history but the last.
    abandoned_at: &'a [Micros],
    disturbances: &'a [Disturbance],
    limits: Limits,
}

/// The outcome of following one session in one history.
#[derive(Default)]
struct Reading<'a> {
    report: Report,
    received: Vec<(Micros, &'a Step)>,
    orders: Vec<(&'a Step, Arc<str>, u64)>,
    live_since: Option<Micros>,
    /// How many events came before its first violation.
    right_events: usize,
    /// Whether it ended with a refetch that is allowed because the client was too far behind.
    was_far_behind: bool,
}

impl<'a> Case<'a> {
    fn judge(&self, events: &Events, orders: &mut Orders<'a>) -> Report {
        let mut report = Report::default();
        let is_slow = events.iter().any(|(_, event)| matches!(event, Event::ReadsSlowly));
        let mut sessions = events.split_inclusive(|(_, event)| matches!(event, Event::Refetch)).peekable();
        let away = |(at, event): &&(Micros, Event)| match event {
            Event::Away { until } => Some((*at, *until)),
            _ => None,
        };
        let absences: Vec<_> = events.iter().filter_map(away).collect();
        let (mut began_at, mut history, mut spent) = (events[0].0, 0, Spent::default());
        report
            .violations
            .extend(self.needless_refusal(events).into_iter().chain(self.needless_expiry(events)));
        while let Some(session) = sessions.next() {
            let (ended_at, ending) = session[session.len() - 1];
            let is_last = sessions.peek().is_none() && !matches!(ending, Event::Left);
            // One that ends with a refetch has not recovered, but what it had may well have been right.
            let reading =
                self.best_reading(session, is_last && !matches!(ending, Event::Refetch), &mut history);
            let first_sync = self.judge_first_sync(session, (began_at, reading.live_since), &absences);
            report.violations.extend(self.violation(first_sync, session));
            self.judge_latency(&reading, session, &mut report);
            report.violations.extend(self.violation(self.judge_orders(&reading, orders), session));
            report.violations.extend(self.violation(self.judge_expiry(&reading), session));
            if matches!(ending, Event::Refetch) {
                report.refetches += 1;
                let reason = refetches::reason_of(session).unwrap_or("unknown");
                *report.refetches_by_reason.entry(reason.to_owned()).or_default() += 1;
                let mut verdict = match reading.was_far_behind {
                    true => Ok(()),
                    false => self.excuse_refetch(session, Place::of(session, &reading, is_slow), &mut spent),
                };
                if is_last {
                    verdict = verdict.and(Err((Kind::NoRecovery, "it ended with a refetch".to_owned())));
                }
                report.far_behind += usize::from(reading.was_far_behind);
                report.violations.extend(self.violation(verdict, session));
            }
            report.merge(reading.report);
            began_at = *ended_at;
        }
        report
    }

    /// A session must lie wholly in one history, and a client's last session in the last history. That history may not
    /// be one that was abandoned before the session began, nor earlier than `reached`, to which the client's earlier
    /// sessions have taken it.
    fn best_reading(&self, session: &Events, is_last: bool, reached: &mut usize) -> Reading<'a> {
        let candidates = if is_last { self.answers.len() - 1 } else { 0 }..self.answers.len();
        let revisions = self.possible_revisions(session, is_last);
        let pairs = candidates.flat_map(|history| revisions.iter().map(move |&revision| (history, revision)));
        let readings: Vec<_> = pairs.map(|pair| (pair.0, self.read(session, pair, is_last))).collect();
        let earliest = self.earliest_history(session).max(*reached);
        let is_right = |reading: &Reading| reading.report.violations.is_empty();
        let fitting = readings.iter().find(|(history, reading)| *history >= earliest && is_right(reading));
        *reached = fitting.filter(|(_, it)| it.report.states > 0).map_or(*reached, |(history, _)| *history);
        let merit = |(history, it): &(usize, Reading)| {
            (is_right(it), *history >= earliest, it.right_events, it.report.states)
        };
        let (history, mut reading) = readings.into_iter().max_by_key(merit).expect("there is a history");
        if history < earliest && is_right(&reading) {
            let detail = format!("it began again in history {history}, which the source had abandoned");
            reading.report.violations.extend(self.violation(Err((Kind::Stale, detail)), session));
        }
        reading
    }

    /// Stops at the first violation, since all that follows it would be wrong too.
    fn read(&self, session: &Events, (history, revision): (usize, usize), is_last: bool) -> Reading<'a> {
        let steps = &self.answers[history][revision][..];
        let (mut stream, mut reading) = (Stream::new(self.query, steps), Reading::default());
        for index in 0..session.len() {
            let mut verdict = reading.follow(&mut stream, &session[index..], |at| self.was_invalid(at));
            verdict =
                verdict.and_then(|()| self.judge_revision(revision, reading.received.last().map(|it| it.1)));
            if is_last && index + 1 == session.len() {
                verdict = verdict.and_then(|()| stream.finish());
            }
            if let Some(violation) = self.violation(verdict, &session[..=index]) {
                reading.report.violations.push(violation);
                break;
            }
            reading.right_events += 1;
        }
        (reading.report.states, reading.report.changes) = (stream.states, stream.changes);
        if let [.., (_, Event::Response(refusal)), (at, Event::Refetch)] = session {
            reading.was_far_behind =
                far_behind::allows(steps, steps.len() - stream.ahead.len(), refusal, *at);
        }
        reading.report.window_states = if self.query.window.is_some() { stream.states } else { 0 };
        let kinds = [
            ("named", self.query.named.is_some()),
            ("narrowed", self.query.named.as_ref().is_some_and(|it| !it.predicate.is_empty())),
            ("related", self.query.related.is_some()),
            ("revised", self.query.is_revised()),
            ("expiring", !self.tokens.is_empty()),
            ("timed", self.query.is_timed()),
        ];
        reading.report.states_of =
            kinds.into_iter().filter(|it| it.1).map(|it| (it.0, stream.states)).collect();
        reading.report.channel_states = if self.in_channel { stream.states } else { 0 };
        reading.orders = stream.orders;
        reading
    }

    fn judge_orders(&self, reading: &Reading<'a>, orders: &mut Orders<'a>) -> Verdict {
        for &(step, ref handle, order) in reading.orders.iter().filter(|(step, ..)| step.changes.len() > 1) {
            let (first, other) = *orders.entry((step, handle.clone())).or_insert((order, self.name));
            require!(first == order, Unrepeatable, "client {other} got {} in another order", step.position);
        }
        Ok(())
    }

    /// Whether the query had no result at some position that a node could have been at, at this time. That position is
    /// in the history of the moment, whichever history the client's rows are from.
    fn was_invalid(&self, at: Micros) -> bool {
        let mut excuses: Vec<_> = self.disturbances.iter().map(|d| (d.from, d.until)).collect();
        excuses.sort_unstable();
        let is_soon =
            |from, until| calm_time(from, until, &excuses) <= self.limits.latency.as_micros() as u64;
        self.answers.iter().enumerate().any(|(history, revisions)| {
            let steps = &revisions[0];
            let has_begun = self.abandoned_at[..history].last().is_none_or(|&began_at| is_soon(at, began_at));
            let last = steps.iter().rposition(|step| step.is_refused && step.committed_at <= at);
            last.filter(|_| has_begun).is_some_and(|index| {
                let next = steps.get(index + 1).map(|next| next.committed_at);
                is_soon(next.or(self.abandoned_at.get(history).copied()).unwrap_or(at), at)
            })
        })
    }

    fn allowance_of(&self, disturbance: &Disturbance) -> Option<Micros> {
        disturbance.allowance.filter(|_| self.in_steady_channel || !disturbance.only_channels_are_timed)
    }

    fn judge_latency(&self, reading: &Reading, session: &Events, report: &mut Report) {
        let mut absences = vec![(0, reading.live_since.unwrap_or(Micros::MAX))];
        for (at, event) in session {
            match event {
                Event::Away { until } => absences.push((*at, *until)),
                Event::Resume { .. } => return,
                _ => {}
            }
        }
        let allowance_of = |d: &Disturbance| self.allowance_of(d);
        let unlimited = self.disturbances.iter().filter(|d| allowance_of(d).is_none());
        let mut excuses: Vec<_> = unlimited.map(|d| (d.from, d.until)).collect();
        excuses.extend(&absences);
        excuses.sort_unstable();
        let mut verdict = None;
        for &(at, &Step { position, committed_at, .. }) in &reading.received {
            let (latency, calm) = (at.saturating_sub(committed_at), calm_time(committed_at, at, &excuses));
            let met = self.disturbances.iter().filter(|d| d.from < at && committed_at < d.until);
            let allowance = met.clone().filter_map(allowance_of).max().unwrap_or(0);
            let met = met.map(|d| &d.what).next();
            if calm_time(committed_at, at, &absences) == latency {
                match met {
                    None => report.calm_latencies.push(latency),
                    Some(what) => report.note_latency_during(what, latency),
                }
            }
            if calm > self.limits.latency.as_micros() as u64 + allowance && verdict.is_none() {
                let (latency, calm) = (latency / 1000, calm / 1000);
                let detail =
                    format!("{position} took {latency} ms, {calm} ms of it not excused, during {met:?}");
                verdict = self
                    .violation(Err((Kind::Late, detail)), &session[..session.partition_point(|e| e.0 <= at)]);
            }
        }
        report.violations.extend(verdict);
    }

    /// A violation by the last of `events`.
    fn violation(&self, verdict: Verdict, events: &Events) -> Option<Violation> {
        let (kind, detail) = verdict.err()?;
        let asked = events.iter().rev().find_map(|(_, event)| match event {
            Event::Response(exchange) => Some((&exchange.node, &exchange.offset, exchange.status)),
            _ => None,
        });
        let (name, table, condition) = (self.name, &self.query.table, self.query.condition());
        let window = self.query.window.iter().map(|(order, limit)| format!(", first {limit} by {order}"));
        let more: String = window.chain(self.in_channel.then(|| ", in a channel".to_owned())).collect();
        let detail =
            format!("client {name} of {table} where {condition}{more}, last response {asked:?}: {detail}");
        Some(Violation { kind, at: events.last()?.0, detail })
    }
}

impl<'a> Reading<'a> {
    /// Takes in the first of `events`.
    fn follow(
        &mut self,
        stream: &mut Stream<'a>,
        events: &Events,
        was_invalid: impl Fn(Micros) -> bool,
    ) -> Verdict {
        let (at, event) = events[0];
        match event {
            Event::Messages(json) => {
                let (mut messages, mut received) = (parse(json)?, Vec::new());
                messages.retain(|message| message.concerns(stream.query));
                stream.receive(&messages, *at, &mut received)?;
                self.received.extend(received.into_iter().map(|step| (*at, step)));
                if messages.last().is_some_and(Message::is_up_to_date) {
                    self.live_since.get_or_insert(*at);
                }
            }
            Event::Response(exchange) => {
                self.report.responses += 1;
                self.report.expiries += usize::from(exchange.status == 401);
                self.report.gzipped += usize::from(exchange.headers.contains_key("content-encoding"));
                let (old, new) = (exchange.handle.as_ref(), exchange.headers.get("electric-handle"));
                stream.handle = unsealed(new.map_or("", String::as_str));
                self.report.new_handles += usize::from(exchange.status == 200 && old.is_some() && old != new);
                let up_to_date = match events.get(1) {
                    Some((_, Event::Messages(json))) if !exchange.live => {
                        parse(json)?.last().is_some_and(Message::is_up_to_date)
                    }
                    _ => false,
                };
                protocol::check(exchange, up_to_date, exchange.status == 400 && was_invalid(*at))?;
            }
            Event::NewHandle(handle) => {
                self.report.new_handles += 1;
                stream.handle = unsealed(handle);
            }
            Event::Joined(handle) => stream.join(handle),
            Event::Shown(rows) => require!(*rows == stream.rows, WrongState, "the library shows {rows:?}"),
            Event::OpensOnChannel => self.report.channel_pages += 1,
            Event::Failure(_) => self.report.failed_requests += 1,
            Event::Garbled(error) => {
                return Err((Kind::Protocol, format!("a garbled body or frame: {error}")));
            }
            _ => {}
        }
        Ok(())
    }
}

fn parse(json: &str) -> Result<Vec<Message>, (Kind, String)> {
    serde_json::from_str(json).map_err(|error| (Kind::Protocol, format!("{error}: {json}")))
}
