//! The checker must accept a right record, and name what is wrong with each damaged one.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use sv_checker::{
    Capture, Disturbance, Event, History, Kind, Limits, NOTE, Query, Record, Refetches, judge, migrate,
    prepare_notes,
};
use sv_testbed::Postgres;

const SECOND: u64 = 1_000_000;

type Deliveries = Vec<Vec<Value>>;

async fn history(postgres: &Postgres) -> Result<History> {
    let source = postgres.connect().await?;
    let schema = "CREATE TABLE tasks (id int PRIMARY KEY, project int, title text);
        CREATE TABLE projects (id int PRIMARY KEY, open bool);
        INSERT INTO projects VALUES (1, true), (2, false); INSERT INTO tasks VALUES (1, 1, 'a'), (2, 2, NULL)";
    source.batch_execute(schema).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    // The first three are one run for the oracle's shortcut, and cancel out.
    source.batch_execute("UPDATE tasks SET title = 'b' WHERE id = 1").await?;
    source.batch_execute("UPDATE tasks SET title = 'c' WHERE id = 2").await?;
    source
        .batch_execute("UPDATE tasks SET title = 'x' WHERE id = 1; UPDATE tasks SET title = 'a' WHERE id = 1")
        .await?;
    source.batch_execute("UPDATE projects SET open = NOT open").await?;
    migrate(&source, "ALTER TABLE projects ADD note text DEFAULT 'harmless'").await?;
    capture.finish(&postgres.url()).await
}

fn right_answer(history: &History) -> Deliveries {
    let change = |transaction: Option<usize>, operation: &str, value: Value| {
        let mut headers = json!({ "operation": operation });
        if let Some(transaction) = transaction.map(|index| &history.transactions[index]) {
            headers["lsn"] = json!(transaction.position.to_string());
            headers["txids"] = json!([transaction.xid]);
        }
        json!({ "key": format!("\"public\".\"tasks\"/{}", value["id"]), "value": value, "headers": headers })
    };
    vec![
        vec![change(None, "insert", json!({"id": "1", "project": "1", "title": "a"})), up_to_date(1)],
        vec![change(Some(0), "update", json!({"id": "1", "title": "b"}))],
        vec![change(Some(2), "update", json!({"id": "1", "title": "a"}))],
        vec![
            change(Some(3), "delete", json!({"id": "1"})),
            change(Some(3), "insert", json!({"id": "2", "project": "2", "title": "c"})),
            up_to_date(history.end()),
        ],
    ]
}

fn up_to_date(position: u64) -> Value {
    json!({ "headers": { "control": "up-to-date", "global_last_seen_lsn": position.to_string() } })
}

fn record(history: &History, deliveries: &Deliveries) -> Record {
    let query = Query::new("tasks", "project IN (SELECT id FROM projects WHERE open = $1)").param(true);
    let mut events = vec![(history.began_at, Event::Start(query))];
    events.extend(
        deliveries.iter().map(|messages| (history.began_at, Event::Messages(json!(messages).to_string()))),
    );
    Record {
        clients: [("one".to_owned(), events)].into(),
        histories: vec![history.clone()],
        disturbances: vec![],
    }
}

async fn kinds(postgres: &Postgres, record: &Record) -> Result<Vec<Kind>> {
    let (latency, first_sync) = (Duration::from_secs(2), Some(Duration::from_secs(10)));
    let report =
        judge(record, &postgres.url(), Limits { latency, first_sync, allows_refusals: false }).await?;
    Ok(report.violations.iter().map(|violation| violation.kind).collect())
}

#[tokio::test]
async fn each_kind_of_damage_to_a_stream_is_named() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    assert_eq!(kinds(&postgres, &record(&history, &right_answer(&history))).await?, []);

    type Damage = fn(&mut Deliveries);
    let damages: [(Kind, Damage); 14] = [
        (Kind::WrongState, |all| drop(all[0].remove(0))),
        (Kind::WrongState, |all| all[1][0]["value"]["title"] = json!("wrong")),
        (Kind::WrongState, |all| all[3][1]["value"]["title"] = json!(null)),
        (Kind::WrongState, |all| {
            let second_half = all[3].split_off(1);
            all.push(second_half);
        }),
        (Kind::Gap, |all| drop(all.drain(1..3))),
        (Kind::Gap, |all| drop(all[3].drain(..2))),
        (Kind::OutOfOrder, |all| all.insert(2, all[1].clone())),
        (Kind::OutOfOrder, |all| all.push(vec![up_to_date(1)])),
        (Kind::Invented, |all| all[1][0]["headers"]["lsn"] = json!("2")),
        (Kind::InsertOfHeldKey, |all| all[1][0]["headers"]["operation"] = json!("insert")),
        (Kind::ChangeOfAbsentKey, |all| all[3][1]["headers"]["operation"] = json!("update")),
        (Kind::WrongTxid, |all| all[3][0]["headers"]["txids"] = json!([1])),
        (Kind::Protocol, |all| all[1][0]["headers"]["lsn"] = json!(null)),
        (Kind::NoRecovery, |all| drop(all.pop())),
    ];
    for (index, (kind, damage)) in damages.into_iter().enumerate() {
        let mut deliveries = right_answer(&history);
        damage(&mut deliveries);
        assert_eq!(kinds(&postgres, &record(&history, &deliveries)).await?, [kind], "damage {index}");
    }
    Ok(())
}

#[tokio::test]
async fn delays_and_refetches_need_a_disturbance_to_excuse_them() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let mut record = record(&history, &right_answer(&history));
    let committed_at = history.transactions[3].committed_at;
    let events = record.clients.get_mut("one").unwrap();
    events[4].0 = committed_at + 5 * SECOND;
    let again: Vec<_> =
        events[1..].iter().map(|(_, event)| (committed_at + 6 * SECOND, event.clone())).collect();
    events.push((committed_at + 6 * SECOND, Event::Refetch));
    events.extend(again);
    assert_eq!(kinds(&postgres, &record).await?, [Kind::Late, Kind::NeedlessRefetch]);

    let cases = [
        (1, Refetches::Reading("other".into()), &[Kind::Late, Kind::NeedlessRefetch][..]),
        (5, Refetches::None, &[Kind::NeedlessRefetch]),
        (5, Refetches::Reading("other".into()), &[Kind::NeedlessRefetch]),
        // It was served after this one ended.
        (4, Refetches::All, &[Kind::NeedlessRefetch]),
        (5, Refetches::Reading("projects".into()), &[]),
    ];
    for (seconds, refetches, expected) in cases {
        let until = committed_at + seconds * SECOND;
        record.disturbances = vec![Disturbance {
            what: "fault".into(),
            from: committed_at,
            until,
            refetches,
            ..Default::default()
        }];
        assert_eq!(kinds(&postgres, &record).await?, expected);
    }
    // It was last served 5 s after the commit, so a later restore undid nothing that it saw.
    for (after, expected) in
        [(5 * SECOND, &[Kind::Late][..]), (5 * SECOND + 1, &[Kind::Late, Kind::NeedlessRefetch])]
    {
        let (from, until) = (committed_at + after, committed_at + 6 * SECOND);
        record.disturbances = vec![Disturbance {
            what: "restore".into(),
            from,
            until,
            refetches: Refetches::Served,
            ..Default::default()
        }];
        assert_eq!(kinds(&postgres, &record).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_disturbance_with_an_allowance_excuses_only_that_much() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let mut record = record(&history, &right_answer(&history));
    let from = history.transactions[3].committed_at;
    record.clients.get_mut("one").unwrap()[4].0 = from + 5 * SECOND;
    for (allowance, expected) in
        [(None, &[][..]), (Some(3 * SECOND), &[]), (Some(3 * SECOND - 1), &[Kind::Late])]
    {
        let (until, refetches) = (from + 9 * SECOND, Refetches::None);
        record.disturbances = vec![Disturbance {
            what: "fault".into(),
            from,
            until,
            refetches,
            allowance,
            ..Default::default()
        }];
        assert_eq!(kinds(&postgres, &record).await?, expected);
    }
    Ok(())
}

/// The checker's own slot prints this write with the old label, so only a note can tell.
#[tokio::test]
async fn a_write_that_is_open_across_a_rename_is_judged_by_the_label_at_its_commit() -> Result<()> {
    let postgres = Postgres::start().await?;
    let (writer, migrator) = (postgres.connect().await?, postgres.connect().await?);
    let schema = "CREATE TABLE other (id int PRIMARY KEY);
        CREATE SCHEMA app; CREATE TYPE app.status AS ENUM ('todo', 'done');
        CREATE TABLE app.tickets (id int PRIMARY KEY, status app.status)";
    writer.batch_execute(schema).await?;
    let queries = [Query::all("app.tickets"), Query::new("app.tickets", "status = 'done'")];
    prepare_notes(&writer, &queries).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    writer.batch_execute("BEGIN; INSERT INTO app.tickets VALUES (1, 'done')").await?;
    migrator.batch_execute(&format!("ALTER TYPE app.status RENAME VALUE 'done' TO 'closed'; {NOTE}")).await?;
    writer.batch_execute(&format!("{NOTE}; COMMIT")).await?;
    let history = capture.finish(&postgres.url()).await?;

    let row = |label: &str| {
        let value = json!({"id": "1", "status": label});
        vec![json!({"key": r#""app"."tickets"/"1""#, "value": value, "headers": {"operation": "insert"}})]
    };
    let wrong = &[Kind::WrongState][..];
    for (query, rows, expected) in [(0, row("closed"), &[][..]), (0, row("done"), wrong), (1, vec![], wrong)]
    {
        let mut record = record(&history, &vec![rows, vec![up_to_date(history.end())]]);
        record.clients.get_mut("one").unwrap()[0].1 = Event::Start(queries[query].clone());
        assert_eq!(kinds(&postgres, &record).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn clients_are_compared_with_each_other() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let with_second_client = |deliveries: &Deliveries| {
        let mut both = record(&history, &right_answer(&history));
        both.clients.insert("two".to_owned(), record(&history, deliveries).clients["one"].clone());
        both
    };
    let mut deliveries = right_answer(&history);
    assert_eq!(kinds(&postgres, &with_second_client(&deliveries)).await?, []);
    deliveries[3].swap(0, 1);
    assert_eq!(kinds(&postgres, &with_second_client(&deliveries)).await?, [Kind::Unrepeatable]);

    // A channel names a new handle only after it has changed over to it, but then its order holds.
    for (renewed_at, expected) in [(3, &[Kind::Unrepeatable][..]), (4, &[])] {
        let mut both = with_second_client(&deliveries);
        for (name, index) in [("one", 2), ("two", renewed_at)] {
            both.clients
                .get_mut(name)
                .unwrap()
                .insert(index, (history.began_at, Event::Joined("new".into())));
        }
        assert_eq!(kinds(&postgres, &both).await?, expected);
    }

    // Signed clients have seals of their own, and one order if the rest of their handles is the same.
    for (paths, expected) in [("A", &[Kind::Unrepeatable][..]), ("Q", &[])] {
        let mut both = with_second_client(&deliveries);
        for (name, paths, seal) in [("one", "A", "B"), ("two", paths, "C")] {
            let handle = format!("Aw{}{paths}{}", "A".repeat(79), seal.repeat(32));
            both.clients.get_mut(name).unwrap().insert(2, (history.began_at, Event::Joined(handle)));
        }
        assert_eq!(kinds(&postgres, &both).await?, expected);
    }

    // The second client's first sync is at the start, though it asked after the first had reached the end.
    let mut both = with_second_client(&right_answer(&history));
    for (name, delay) in [("one", 0), ("two", 1)] {
        let (events, at) = (both.clients.get_mut(name).unwrap(), history.began_at + delay);
        let exchange = json!({
            "node": "a", "sent_at": at, "handle": null, "offset": "-1", "live": false, "sse": false, "gzip": false,
            "status": 200, "refusal": "",
            "headers": {"electric-handle": "h", "electric-offset": "1_0", "electric-schema": "{}"},
        });
        events.insert(1, (at, Event::Response(serde_json::from_value(exchange)?)));
        events.iter_mut().for_each(|event| event.0 = at);
    }
    assert_eq!(kinds(&postgres, &both).await?, [Kind::Stale]);
    Ok(())
}

#[tokio::test]
async fn a_client_may_outlive_a_restore_only_if_it_saw_nothing_that_was_undone() -> Result<()> {
    let postgres = Postgres::start().await?;
    let undone = history(&postgres).await?;
    let mut restored = undone.clone();
    restored.transactions.drain(1..3);
    restored.after = Vec::new();
    let mut deliveries = right_answer(&undone);
    deliveries[3][1]["value"]["title"] = json!(null);
    let record_of = |deliveries: &Deliveries| Record {
        histories: vec![undone.clone(), restored.clone()],
        ..record(&undone, deliveries)
    };
    assert_eq!(kinds(&postgres, &record_of(&deliveries)).await?, [Kind::Invented]);
    deliveries.remove(2);
    assert_eq!(kinds(&postgres, &record_of(&deliveries)).await?, []);
    Ok(())
}

#[tokio::test]
async fn a_history_with_a_hole_is_refused() -> Result<()> {
    let postgres = Postgres::start().await?;
    let mut history = history(&postgres).await?;
    let deliveries = right_answer(&history);
    history.transactions.remove(1);
    let error = kinds(&postgres, &record(&history, &deliveries)).await.unwrap_err();
    assert!(format!("{error:#}").contains("its copy of tasks is not the source's"), "{error:#}");
    Ok(())
}

/// In Postgres's order of these words the first two rows are 2 and 3, then 3 and 1, and then 3 and 4.
async fn ordered_history(postgres: &Postgres) -> Result<History> {
    let source = postgres.connect().await?;
    let schema = r#"CREATE TABLE tasks (id int PRIMARY KEY, title text COLLATE "und-x-icu");
        INSERT INTO tasks VALUES (1, 'Zebra'), (2, 'apple'), (3, 'apple'), (4, NULL)"#;
    source.batch_execute(schema).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    source.batch_execute("DELETE FROM tasks WHERE id = 2").await?;
    source.batch_execute("UPDATE tasks SET title = 'apple' WHERE id = 4").await?;
    capture.finish(&postgres.url()).await
}

fn task(history: &History, transaction: Option<usize>, operation: &str, id: u32) -> Value {
    let mut headers = json!({ "operation": operation });
    if let Some(transaction) = transaction.map(|index| &history.transactions[index]) {
        (headers["lsn"], headers["txids"]) =
            (json!(transaction.position.to_string()), json!([transaction.xid]));
    }
    let value = json!({ "id": id.to_string(), "title": if id == 1 { "Zebra" } else { "apple" } });
    json!({ "key": format!(r#""public"."tasks"/"{id}""#), "value": value, "headers": headers })
}

#[tokio::test]
async fn a_window_is_judged_in_the_order_of_postgres() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = ordered_history(&postgres).await?;
    let first_sync = |ids: &[u32]| {
        ids.iter().map(|&id| task(&history, None, "insert", id)).chain([up_to_date(1)]).collect::<Vec<_>>()
    };
    let swap =
        |at, old, new| vec![task(&history, Some(at), "delete", old), task(&history, Some(at), "insert", new)];
    let cases = [
        (vec![first_sync(&[2, 3]), swap(0, 2, 1), swap(1, 1, 4)], &[][..]),
        // The order is that of bytes.
        (vec![first_sync(&[1, 2])], &[Kind::WrongState]),
        // It is not filled up again.
        (vec![first_sync(&[2, 3]), swap(0, 2, 1)[..1].into()], &[Kind::WrongState]),
        // The row that was pushed out stays.
        (vec![first_sync(&[2, 3]), swap(0, 2, 1), swap(1, 1, 4)[1..].into()], &[Kind::WrongState]),
        // A tie is broken the wrong way.
        (vec![first_sync(&[2, 3]), swap(0, 2, 1), swap(1, 3, 4)], &[Kind::Invented]),
    ];
    for (deliveries, expected) in cases {
        let mut record = record(&history, &deliveries);
        record.clients.get_mut("one").unwrap()[0].1 = Event::Start(Query::all("tasks").first(2, "title"));
        assert_eq!(kinds(&postgres, &record).await?, expected, "{deliveries:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_response_may_not_leave_its_client_behind() -> Result<()> {
    let postgres = Postgres::start().await?;
    let history = history(&postgres).await?;
    let broken = &[Kind::Protocol][..];
    let cases = [("h", "h", broken), ("h", "other", broken)];
    for (handle, next, expected) in cases {
        let exchange = json!({
            "node": "a", "handle": handle, "offset": "1_0", "live": false, "sse": false, "gzip": false, "status": 200,
            "refusal": "", "headers": { "electric-handle": next, "electric-offset": "1_0", "electric-schema": "{}" },
        });
        let empty = [Event::Response(serde_json::from_value(exchange)?), Event::Messages("[]".to_owned())];
        let mut record = record(&history, &right_answer(&history));
        record.clients.get_mut("one").unwrap().splice(2..2, empty.map(|it| (history.began_at, it)));
        assert_eq!(kinds(&postgres, &record).await?, expected, "from {handle} to {next}");
    }
    Ok(())
}

#[tokio::test]
async fn a_migration_can_bring_rows_from_a_table_that_no_query_reads() -> Result<()> {
    let postgres = Postgres::start().await?;
    let source = postgres.connect().await?;
    let schema =
        "CREATE TABLE tasks (id int PRIMARY KEY, title text); CREATE TABLE drafts (LIKE tasks INCLUDING ALL)";
    source.batch_execute(schema).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    source.batch_execute("INSERT INTO drafts VALUES (1, 'Zebra')").await?;
    let swap = "ALTER TABLE tasks RENAME TO swap; ALTER TABLE drafts RENAME TO tasks; ALTER TABLE swap RENAME TO drafts";
    migrate(&source, swap).await?;
    let history = capture.finish(&postgres.url()).await?;
    let mut record =
        record(&history, &vec![vec![task(&history, None, "insert", 1), up_to_date(history.end())]]);
    record.clients.get_mut("one").unwrap()[0].1 = Event::Start(Query::all("tasks"));
    assert_eq!(kinds(&postgres, &record).await?, []);
    Ok(())
}
