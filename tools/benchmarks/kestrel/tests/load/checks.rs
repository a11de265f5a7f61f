//! A stream made by comparing whole answers passes, and each way of spoiling it is caught.

use std::collections::BTreeMap;

use kestrel::client::ledger::Ledger;
use kestrel::client::message::Splitter;
use kestrel::model::oracle::{Flaw, judge};
use kestrel::model::state::{Commit, Index, State};
use kestrel::model::subscribers::Subscription;
use kestrel::model::task::{COLUMNS, Task};
use kestrel::model::traffic::Storm;
use kestrel::run::Load;
use serde_json::{Map, Value, json};

use crate::{play, rough, smoke};

fn row(task: &Task) -> Map<String, Value> {
    let mut row = Map::new();
    task.print(|column, text| _ = row.insert(COLUMNS[column].into(), str::from_utf8(text).unwrap().into()));
    row
}

fn message(old: Option<&Task>, new: Option<&Task>, position: Option<u64>) -> Value {
    let id = old.or(new).unwrap().id;
    let (operation, mut value) = match (old, new) {
        (None, Some(new)) => ("insert", row(new)),
        (Some(old), Some(new)) => {
            ("update", row(new).into_iter().filter(|(name, new)| row(old)[name] != *new).collect())
        }
        _ => ("delete", Map::new()),
    };
    value.insert("id".into(), id.to_string().into());
    let headers = json!({ "operation": operation, "lsn": position.map(|position| position.to_string()) });
    json!({ "key": format!(r#""public"."tasks"/"{id}""#), "value": value, "headers": headers })
}

fn up_to_date(position: u64) -> Value {
    json!({ "headers": { "control": "up-to-date", "global_last_seen_lsn": position.to_string() } })
}

/// What an engine that evaluated each query afresh after every commit would send.
fn streams(load: &Load, subscriptions: &[Subscription], seconds: i64) -> (Vec<Commit>, Vec<Vec<Value>>) {
    let answer = |state: &State, subscription| -> BTreeMap<_, _> {
        state.evaluate(subscription).into_iter().map(|task| (task.id, task)).collect()
    };
    let index = Index::new(&load.world);
    let initial = State::new(&load.world, &index);
    let mut held: Vec<_> = subscriptions.iter().map(|subscription| answer(&initial, *subscription)).collect();
    let first_sync = |rows: &BTreeMap<_, _>| -> Vec<_> {
        rows.values().map(|task| message(None, Some(task), None)).chain([up_to_date(1)]).collect()
    };
    let mut streams: Vec<_> = held.iter().map(first_sync).collect();
    let commits = play(load, seconds, |commit, state| {
        for ((subscription, old), stream) in subscriptions.iter().zip(&mut held).zip(&mut streams) {
            let new = answer(state, *subscription);
            if new != *old {
                let ids = new.keys().chain(old.keys().filter(|id| !new.contains_key(id)));
                let changed = ids.filter(|id| old.get(id) != new.get(id));
                stream.extend(changed.map(|id| message(old.get(id), new.get(id), Some(commit.position))));
                stream.push(up_to_date(commit.position));
            }
            *old = new;
        }
    });
    (commits, streams)
}

/// The oracle's findings, and the number of rules that the client itself saw broken.
fn check(load: &Load, commits: &[Commit], clients: &[(Subscription, &[Value])]) -> (Vec<Flaw>, usize) {
    let (mut claims, mut broken) = (Vec::new(), 0);
    for (subscription, stream) in clients {
        let mut ledger = Ledger::new(true);
        Splitter::default().feed(json!(stream).to_string().as_bytes(), |message| {
            broken += usize::from(ledger.receive(&message).is_err());
            if message.up_to_date {
                broken += usize::from(ledger.keep(true, drop).is_err());
            }
        });
        claims.extend([ledger.claim(*subscription, true), ledger.sample(*subscription)].map(Option::unwrap));
    }
    let mut flaws: Vec<_> =
        judge(&load.world, commits, &claims, &[]).flaws.into_iter().map(|flaw| flaw.0).collect();
    flaws.sort();
    flaws.dedup();
    (flaws, broken)
}

#[test]
fn the_oracle_agrees_with_evaluating_every_query_after_every_commit() {
    let load = smoke(4);
    let all = &load.subscribers.subscriptions;
    let subscriptions = all.iter().step_by(20).chain(&all[all.len() - 2..]).copied().collect();
    compare_with_evaluation(load, subscriptions, 18);
}

#[test]
fn the_oracle_agrees_on_the_rough_mix_too() {
    let load = rough(4);
    let block = load.world.tasks_in(load.world.projects.blocks[0].clone());
    let gain_rows = block.map(|task| Subscription::Assigned(task.assignee)).take(3);
    let subscriptions = load.subscribers.subscriptions.iter().step_by(15).copied().chain(gain_rows).collect();
    let (commits, streams) = compare_with_evaluation(load, subscriptions, 20);
    let is_rough = |commit: &&Commit| matches!(Storm::of(commit), Some(Storm::Block(_) | Storm::Batch));
    let is_delivered =
        |commit: &&Commit| streams.iter().flatten().any(|one| *one == up_to_date(commit.position));
    assert_eq!(commits.iter().filter(is_rough).filter(is_delivered).count(), 3);
}

pub fn compare_with_evaluation(
    mut load: Load,
    subscriptions: Vec<Subscription>,
    seconds: i64,
) -> (Vec<Commit>, Vec<Vec<Value>>) {
    (load.profile.commits_per_second, load.profile.concerned) = (150, 1.0);
    let (commits, streams) = streams(&load, &subscriptions, seconds);
    let clients: Vec<_> = subscriptions.iter().copied().zip(streams.iter().map(Vec::as_slice)).collect();
    assert_eq!(check(&load, &commits, &clients), (vec![], 0));
    for operation in ["insert", "update", "delete"] {
        let headers = streams.iter().flatten().map(|message| &message["headers"]);
        assert!(
            headers.filter(|headers| headers["operation"] == operation && headers["lsn"].is_string()).count()
                > 50
        );
    }
    (commits, streams)
}

#[test]
fn every_way_of_spoiling_a_stream_is_caught() {
    let load = smoke(5);
    let subscription = load.subscribers.subscriptions[0];
    let (commits, streams) = streams(&load, &[subscription], 6);
    let is_update = |message: &Value| message["headers"]["operation"] == "update";
    let first = streams[0].iter().position(is_update).unwrap();
    let last = streams[0].iter().rposition(is_update).unwrap();
    let spoiled = |spoil: &dyn Fn(&mut Vec<Value>)| {
        let mut stream = streams[0].clone();
        spoil(&mut stream);
        check(&load, &commits, &[(subscription, &stream)])
    };
    assert_eq!(spoiled(&|_| {}), (vec![], 0));
    assert_eq!(spoiled(&|stream| drop(stream.remove(0))).0, [Flaw::WrongState]);
    assert_eq!(spoiled(&|stream| stream[0]["value"]["status"] = json!("lost")).0, [Flaw::WrongState]);
    assert!(spoiled(&|stream| drop(stream.remove(first))).0.contains(&Flaw::Gap));
    assert_eq!(spoiled(&|stream| stream.insert(first, stream[first].clone())).0, [Flaw::Duplicate]);
    assert!(spoiled(&|stream| stream[first]["value"]["title"] = json!("x")).0.contains(&Flaw::WrongChange));
    assert_eq!(spoiled(&|stream| stream.truncate(last)).0, [Flaw::MissingDelivery]);
    assert_eq!(spoiled(&|stream| stream[first]["headers"]["lsn"] = json!("2")).0, [Flaw::WrongChange]);
    assert!(spoiled(&|stream| stream.swap(first, last)).1 > 0);
    assert!(spoiled(&|stream| stream[first]["key"] = json!("another")).1 > 0);
}
