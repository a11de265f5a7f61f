//! The checker must notice answers that are right at their own position, and still break a promise: they are too old,
//! or too late, or do not fit together, or are refusals.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use sv_checker::{
    Capture, Disturbance, Event, History, Kind, Limits, Micros, NOTE, Position, Query, Record, Refetches,
    judge, prepare_notes,
};
use sv_testbed::Postgres;

const SECOND: Micros = 1_000_000;
const COMMITS: usize = 110;

type Events = Vec<(Micros, Event)>;

/// Task 1 has the number of commits so far as its title. Task 2 never changes.
async fn history(postgres: &Postgres) -> Result<History> {
    let source = postgres.connect().await?;
    let schema =
        "CREATE TABLE tasks (id int PRIMARY KEY, title int); INSERT INTO tasks VALUES (1, 0), (2, 0)";
    source.batch_execute(schema).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    for _ in 0..COMMITS {
        source.batch_execute("UPDATE tasks SET title = title + 1 WHERE id = 1").await?;
    }
    capture.finish(&postgres.url()).await
}

fn position(history: &History, commits: usize) -> Position {
    history.transactions[commits - 1].position
}

fn row(id: usize, title: usize) -> Value {
    let value = json!({"id": id.to_string(), "title": title.to_string()});
    json!({"key": format!(r#""public"."tasks"/"{id}""#), "value": value, "headers": {"operation": "insert"}})
}

fn up_to_date(position: Position) -> Value {
    json!({"headers": {"control": "up-to-date", "global_last_seen_lsn": position.to_string()}})
}

fn exchange(sent_at: Micros, status: u16, offset: &str, next_offset: &str) -> Value {
    let headers = json!({"electric-handle": "h", "electric-offset": next_offset, "electric-schema": "{}", "retry-after": "1"});
    json!({
        "node": "a", "sent_at": sent_at, "handle": null, "offset": offset, "live": false, "sse": false,
        "gzip": false, "status": status, "refusal": "", "headers": headers,
    })
}

fn response(at: Micros, status: u16) -> (Micros, Event) {
    (at, Event::Response(serde_json::from_value(exchange(at, status, "-1", "1_0")).unwrap()))
}

/// A first sync, as it is after so many commits.
fn first_sync(at: Micros, history: &History, commits: usize) -> Events {
    let messages = json!([row(1, commits), row(2, 0), up_to_date(position(history, commits))]);
    vec![response(at, 200), (at, Event::Messages(messages.to_string()))]
}

fn record(histories: &[&History], mut events: Events, disturbances: Vec<Disturbance>) -> Record {
    let (first, last) = (events[0].0, events[events.len() - 1].0);
    events.insert(0, (first, Event::Start(Query { full_replica: true, ..Query::all("tasks") })));
    events.push((last, Event::Left));
    let histories = histories.iter().copied().cloned().collect();
    Record { clients: [("one".to_owned(), events)].into(), histories, disturbances }
}

async fn kinds(postgres: &Postgres, record: &Record) -> Result<Vec<Kind>> {
    let (latency, first_sync) = (Duration::from_secs(2), Some(Duration::from_secs(10)));
    let report =
        judge(record, &postgres.url(), Limits { latency, first_sync, allows_refusals: false }).await?;
    Ok(report.violations.iter().map(|violation| violation.kind).collect())
}

fn failure(from: Micros, until: Micros) -> Disturbance {
    Disturbance { from, until, ..Disturbance::default() }
}

fn start(node: &str, at: Micros) -> Disturbance {
    Disturbance { starts: vec![(node.to_owned(), at)], ..failure(at, at + 60 * SECOND) }
}

#[tokio::test]
async fn a_node_that_has_started_must_have_what_was_committed_before() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let at = history.ended_at;
    let cases = [
        (start("a", at), 1, &[Kind::Stale][..]),
        (start("a", at), COMMITS, &[]),
        (start("another", at), 1, &[]),
        (start("a", history.began_at), 1, &[]),
        // The process that it replaced was asked.
        (start("a", at + 2), 1, &[]),
    ];
    for (start, commits, expected) in cases {
        let record = record(&[&history], first_sync(at + 1, &history, commits), vec![start]);
        assert_eq!(kinds(&postgres, &record).await?, expected, "{:?}", record.disturbances);
    }
    Ok(())
}

#[tokio::test]
async fn a_client_may_not_begin_in_an_abandoned_history() -> Result<()> {
    let postgres = Postgres::start().await?;
    let old = history(&postgres).await?;
    // It lacks the old history's commits, but for the last, which it has at a later position.
    let mut new = old.clone();
    new.transactions.drain(..COMMITS - 1);
    new.transactions[0].position += 1000;
    let (at, in_old) = (old.ended_at, |at| first_sync(at, &old, COMMITS));
    let in_new = |at| {
        let messages = json!([row(1, COMMITS), row(2, 0), up_to_date(new.end())]);
        vec![response(at, 200), (at, Event::Messages(messages.to_string()))]
    };
    let mut shorter = old.clone();
    (shorter.after, _) = (Vec::new(), shorter.transactions.pop());
    let refetch = || vec![(at + 2, Event::Refetch)];
    let restore = Disturbance { refetches: Refetches::All, ..failure(at, at + 60 * SECOND) };
    let restarted = Disturbance { refetches: Refetches::All, ..start("a", at + 1) };
    let in_shorter = |at| first_sync(at, &shorter, COMMITS - 1);
    let cases = [
        (&old, in_old(at + 11 * SECOND), &restore, &[][..]),
        (&old, in_old(at + 13 * SECOND), &restore, &[Kind::Stale]),
        (&old, in_new(at + 13 * SECOND), &restore, &[]),
        (&old, in_old(at + 2), &restarted, &[Kind::Stale]),
        (&shorter, [in_shorter(at + 1), refetch(), in_new(at + 3)].concat(), &restore, &[]),
        (&shorter, [in_new(at + 1), refetch(), in_shorter(at + 3)].concat(), &restore, &[Kind::Stale]),
    ];
    for (index, (old, events, disturbance, expected)) in cases.into_iter().enumerate() {
        let record = record(&[old, &new], events, vec![disturbance.clone()]);
        assert_eq!(kinds(&postgres, &record).await?, expected, "case {index}");
    }
    Ok(())
}

#[tokio::test]
async fn only_a_failure_excuses_a_refusal_or_a_slow_first_sync() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let (at, later) = (history.ended_at, history.ended_at + 11 * SECOND);
    let synced = |at| first_sync(at, &history, COMMITS);
    let lost = |at| vec![(at, Event::Failure("no answer".to_owned()))];
    let migration = Disturbance { allowance: Some(0), is_routine: true, ..failure(at, later) };
    let cases = [
        ([vec![response(at, 503)], synced(at + 1)].concat(), None, &[Kind::Refused][..]),
        ([vec![response(at, 429)], synced(at + 1)].concat(), None, &[Kind::Refused]),
        ([vec![response(at, 503)], synced(at + 1)].concat(), Some(migration.clone()), &[Kind::Refused]),
        ([vec![response(at, 503)], synced(at + 1)].concat(), Some(failure(at - 2, at - 1)), &[Kind::Refused]),
        ([vec![response(at, 503)], synced(later)].concat(), Some(failure(at, at + SECOND)), &[]),
        ([vec![response(at, 500)], synced(at + 1)].concat(), Some(failure(at, later)), &[Kind::Refused]),
        ([lost(at), synced(later)].concat(), None, &[Kind::Late]),
        ([lost(at), synced(later)].concat(), Some(migration), &[Kind::Late]),
        ([lost(at), lost(later)].concat(), None, &[Kind::Late]),
        ([vec![(at, Event::Away { until: later })], synced(later)].concat(), None, &[]),
    ];
    for (index, (events, disturbance, expected)) in cases.into_iter().enumerate() {
        let record = record(&[&history], events, Vec::from_iter(disturbance));
        assert_eq!(kinds(&postgres, &record).await?, expected, "case {index}");
    }
    Ok(())
}

#[tokio::test]
async fn only_the_standby_of_the_moment_may_answer_503() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let at = history.ended_at;
    let leaves = |node: &str, at| Disturbance { standby: Some(node.to_owned()), ..failure(at, at + 1) };
    let cases = [
        (503, vec![leaves("a", at - 4)], &[][..]),
        (503, vec![leaves("b", at - 8), leaves("a", at - 4), leaves("b", at + 4)], &[]),
        (500, vec![leaves("a", at - 4)], &[Kind::Refused]),
        (503, vec![leaves("b", at - 4)], &[Kind::Refused]),
        (503, vec![leaves("a", at - 8), leaves("b", at - 4), leaves("a", at + 4)], &[Kind::Refused]),
    ];
    for (index, (status, disturbances, expected)) in cases.into_iter().enumerate() {
        let events = [vec![response(at, status)], first_sync(at + 1, &history, COMMITS)].concat();
        let record = record(&[&history], events, disturbances);
        assert_eq!(kinds(&postgres, &record).await?, expected, "case {index}");
    }
    Ok(())
}

fn refetch(at: Micros, reason: &str) -> Events {
    let mut refusal = exchange(at, 409, "1_0", "");
    refusal["refusal"] = json!(r#"[{"headers":{"control":"must-refetch"}}]"#);
    refusal["headers"]["content-type"] = json!("application/json");
    refusal["headers"]["sharedview-refetch-reason"] = json!(reason);
    vec![(at, Event::Response(serde_json::from_value(refusal).unwrap())), (at, Event::Refetch)]
}

#[tokio::test]
async fn a_disturbance_excuses_only_its_own_reasons_and_only_so_often() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let (at, needless) = (history.ended_at, &[Kind::NeedlessRefetch][..]);
    let migration = || Refetches::Reading("tasks".to_owned());
    let cases = [
        (vec![migration()], &["schema"][..], &[][..]),
        (vec![migration()], &["epoch"], needless),
        (vec![migration()], &["schema", "schema"], needless),
        (vec![migration(), migration()], &["schema", "schema"], &[]),
        (vec![Refetches::Epoch], &["restored", "epoch"], &[]),
        (vec![Refetches::Epoch], &["epoch", "epoch"], needless),
        (vec![Refetches::Epoch], &["retention"], needless),
        (vec![Refetches::Served], &["unknown_handle"], needless),
        (vec![Refetches::Retention], &["schema"], needless),
    ];
    for (causes, reasons, expected) in cases {
        let session = |reason: &&str| [first_sync(at, &history, COMMITS), refetch(at, reason)].concat();
        let once = |refetches| Disturbance { refetches, most_refetches: Some(1), ..failure(at, at + SECOND) };
        let disturbances = causes.into_iter().map(once).collect();
        let record = record(&[&history], reasons.iter().flat_map(session).collect(), disturbances);
        assert_eq!(kinds(&postgres, &record).await?, expected, "{reasons:?} after {:?}", record.disturbances);
    }
    Ok(())
}

#[tokio::test]
async fn a_refetch_is_judged_by_when_the_client_was_given_its_place() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let (at, later, needless) =
        (history.ended_at, history.ended_at + 2 * SECOND, &[Kind::NeedlessRefetch][..]);
    // It has been sent a page of its catch-up since the history was lost.
    let page = |messages: Value, reason| {
        let page = vec![(later, Event::Messages(messages.to_string()))];
        [first_sync(at, &history, COMMITS), page, refetch(later, reason)].concat()
    };
    let cases = [
        (page(json!([]), "retention"), Refetches::Retention, &[][..]),
        (page(json!([up_to_date(history.end())]), "retention"), Refetches::Retention, needless),
        (page(json!([]), "epoch"), Refetches::Epoch, needless),
    ];
    for (index, (events, refetches, expected)) in cases.into_iter().enumerate() {
        let record = record(&[&history], events, vec![Disturbance { refetches, ..failure(at, at + SECOND) }]);
        assert_eq!(kinds(&postgres, &record).await?, expected, "case {index}");
    }
    Ok(())
}

#[tokio::test]
async fn a_client_that_has_caught_up_past_a_lost_history_needs_none_of_it() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let (at, last) = (history.began_at, &history.transactions[COMMITS - 1]);
    let headers = json!({"operation": "update", "lsn": last.position.to_string(), "txids": [last.xid]});
    let mut update = row(1, COMMITS);
    (update["headers"], update["old_value"]) = (headers, json!({"title": (COMMITS - 1).to_string()}));
    let page = vec![(history.ended_at, Event::Messages(json!([update]).to_string()))];
    let events =
        [first_sync(at, &history, COMMITS - 1), page, refetch(history.ended_at, "retention")].concat();
    for (until, expected) in [(last.committed_at, &[][..]), (at, &[Kind::NeedlessRefetch])] {
        let loss = Disturbance { refetches: Refetches::Retention, ..failure(at, until) };
        assert_eq!(kinds(&postgres, &record(&[&history], events.clone(), vec![loss])).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_400_is_judged_in_the_history_of_its_moment() -> Result<()> {
    let (postgres, query) = (Postgres::start().await?, Query::new("app.tickets", "title = 'a'"));
    let source = postgres.connect().await?;
    let schema = "CREATE TABLE other (id int PRIMARY KEY);
        CREATE SCHEMA app; CREATE TABLE app.tickets (id int PRIMARY KEY, title text)";
    source.batch_execute(schema).await?;
    prepare_notes(&source, std::slice::from_ref(&query)).await?;
    let history_of = async |sql: &str| {
        let capture = Capture::begin(&postgres.url()).await?;
        source.batch_execute(&format!("{sql}; {NOTE}")).await?;
        capture.finish(&postgres.url()).await
    };
    let valid = history_of("SELECT 1").await?;
    let invalid = history_of("ALTER TABLE app.tickets RENAME title TO name").await?;
    let repaired = history_of("ALTER TABLE app.tickets RENAME name TO title");
    let repaired = repaired.await?;
    let later = repaired.ended_at + 60 * SECOND;
    let cases = [
        (vec![&valid, &invalid], later, &[][..]),
        (vec![&valid, &invalid, &repaired], invalid.ended_at, &[]),
        (vec![&valid, &invalid, &repaired], later, &[Kind::Protocol]),
        (vec![&valid], later, &[Kind::Protocol]),
    ];
    for (index, (histories, at, expected)) in cases.into_iter().enumerate() {
        // Only the first history has a result at this position, and it never had the migration.
        let synced = Event::Messages(json!([up_to_date(invalid.end())]).to_string());
        let events = vec![response(valid.began_at, 200), (valid.began_at, synced), response(at, 400)];
        let mut record = record(&histories, events, Vec::new());
        record.clients.get_mut("one").unwrap()[0].1 = Event::Start(query.clone());
        assert_eq!(kinds(&postgres, &record).await?, expected, "case {index}");
    }
    Ok(())
}

#[tokio::test]
async fn a_signed_stream_begins_after_what_any_node_had_sent() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let at = history.ended_at;
    for (is_signed, commits, expected) in
        [(true, COMMITS - 1, &[Kind::Stale][..]), (true, COMMITS, &[]), (false, COMMITS - 1, &[])]
    {
        let mut earlier = first_sync(at, &history, COMMITS);
        let Event::Response(exchange) = &mut earlier[0].1 else { unreachable!() };
        exchange.node = "another".to_owned();
        let mut later = first_sync(at + 1, &history, commits);
        later.extend(is_signed.then_some((at + 1, Event::Signed)));
        let mut both = record(&[&history], later, Vec::new());
        both.clients
            .insert("two".to_owned(), record(&[&history], earlier, Vec::new()).clients["one"].clone());
        assert_eq!(kinds(&postgres, &both).await?, expected, "{is_signed} {commits}");
    }
    Ok(())
}

/// The commit with this number, as the client of the whole table is sent it.
fn update(history: &History, commits: usize) -> Value {
    let (transaction, mut message) = (&history.transactions[commits - 1], row(1, commits));
    message["old_value"] = json!({"title": (commits - 1).to_string()});
    message["headers"] =
        json!({"operation": "update", "lsn": transaction.position.to_string(), "txids": [transaction.xid]});
    message
}

#[tokio::test]
async fn a_shape_that_has_been_changed_gives_nothing_more_under_its_old_rule() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let (from, until) = (history.transactions[0].committed_at, history.transactions[1].committed_at);
    let (before, after) = (from - 1, until + 1);
    let synced = |at, rows: &[Value]| {
        let messages = Value::from_iter(rows.iter().cloned().chain([up_to_date(position(&history, 1))]));
        vec![response(at, 200), (at, Event::Messages(messages.to_string()))]
    };
    let (old, new) = (|at| synced(at, &[row(1, 1)]), |at| synced(at, &[row(2, 0)]));
    let sent = |commits| vec![(until, Event::Messages(json!([update(&history, commits)]).to_string()))];
    let cases = [
        ([old(before), sent(2), refetch(after, "other_query"), new(after)].concat(), &[][..]),
        ([old(before), sent(2), sent(3)].concat(), &[Kind::Leak]),
        ([old(from), refetch(from, "other_query"), new(from)].concat(), &[]),
        ([old(before), refetch(after, "epoch"), new(after)].concat(), &[Kind::NeedlessRefetch]),
        (old(after), &[Kind::WrongState]),
        (new(before), &[Kind::WrongState]),
    ];
    for (index, (events, expected)) in cases.into_iter().enumerate() {
        let change = Disturbance { refetches: Refetches::Revised, ..failure(from, until) };
        let mut record = record(&[&history], events, vec![change]);
        let query = Query::new("tasks", &format!("id = 1 + {}", Query::REVISION));
        record.clients.get_mut("one").unwrap()[0].1 = Event::Start(Query { full_replica: true, ..query });
        assert_eq!(kinds(&postgres, &record).await?, expected, "case {index}");
    }
    Ok(())
}

#[tokio::test]
async fn a_row_moves_at_a_tick_between_the_commits_around_its_time() -> Result<()> {
    let postgres = Postgres::start().await?;
    let mut history = history(&postgres).await?;
    // Task 2 leaves at `due`, which falls between the second commit and the third.
    let due = (history.began_at / SECOND + 2) * SECOND;
    for (index, transaction) in history.transactions.iter_mut().enumerate() {
        transaction.committed_at = if index < 2 { due - SECOND / 2 } else { due + SECOND / 2 };
    }
    history.ended_at = due + SECOND;
    let query = Query::new("tasks", &format!("id = 1 OR now() < to_timestamp({})", due / SECOND));
    let leaves = |position: Position| {
        let mut message = row(2, 0);
        message["headers"] = json!({"operation": "delete", "lsn": position.to_string(), "txids": [1]});
        message
    };
    let (second, third) = (update(&history, 2), update(&history, 3));
    let (between, wrong) = (position(&history, 2) + 8, &[Kind::WrongState][..]);
    let cases = [
        (due, json!([second, leaves(between), third]), &[][..]),
        (due, json!([second, leaves(position(&history, 3)), third]), &[]),
        (due - 1, json!([second, leaves(between)]), wrong),
        (due, json!([leaves(position(&history, 1) + 8)]), wrong),
        (due, json!([second, third]), wrong),
        (due, json!([second, up_to_date(position(&history, 3))]), &[Kind::Gap]),
    ];
    for (index, (at, messages, expected)) in cases.into_iter().enumerate() {
        let events =
            [first_sync(history.began_at, &history, 1), vec![(at, Event::Messages(messages.to_string()))]];
        let mut record = record(&[&history], events.concat(), Vec::new());
        record.clients.get_mut("one").unwrap()[0].1 =
            Event::Start(Query { full_replica: true, ..query.clone() });
        assert_eq!(kinds(&postgres, &record).await?, expected, "case {index}");
    }
    Ok(())
}
