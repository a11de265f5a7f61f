//! The backfill concerns nobody, and excuses only the deliveries that it should.

use std::collections::BTreeSet;

use kestrel::client::timings::{Class, Committed, Receipt, Timetable, Timings};
use kestrel::model::profile::SECOND;
use kestrel::model::state::{Change, Commit, Index, State};
use kestrel::model::subscribers::Kind;
use kestrel::postgres::bare::ReadTimes;
use kestrel::postgres::maintenance::Maintenance;
use kestrel::report::Backfill;
use kestrel::source::History;

use crate::{play, rough};

#[test]
fn nobody_reads_or_writes_the_backfilled_tasks() {
    let load = rough(4);
    let (world, subscribers) = (&load.world, &load.subscribers);
    assert_eq!(world.backfilled.len(), 10_000);
    let index = Index::new(world);
    let state = State::new(world, &index);
    let everybody = subscribers.subscriptions.iter().chain(&subscribers.unread);
    let mut ids = BTreeSet::from_iter(everybody.flat_map(|one| state.evaluate(*one)).map(|task| task.id));
    for change in play(&load, 60, |_, _| {}).into_iter().flat_map(|commit| commit.changes) {
        if let Change::Put(task) = change {
            ids.insert(task.id);
        }
    }
    assert_eq!(ids.range(world.backfilled.clone()).count(), 0);
}

#[test]
fn deliveries_are_timed_against_the_bare_reader_only_until_it_has_caught_up() {
    let world = rough(4).world;
    // There is a commit every second. The backfill begins after the first, and is the third.
    let bare_delays = [1, 900, 2_000, 1_200, 1, 700].map(|ms| ms * 1_000);
    let commit = |second: i64| {
        let task = world.task(if second == 2 { world.backfilled.start } else { 0 }).unwrap();
        Commit { position: second as u64, at: second * SECOND, changes: vec![Change::Put(task)] }
    };
    let commits = Vec::from_iter((0..6).map(commit));
    let read_times =
        ReadTimes(commits.iter().zip(bare_delays).map(|(it, delay)| (it.position, it.at + delay)).collect());
    let maintenance = Some(Maintenance { began: SECOND / 2, read_times });
    let history = History { commits, maintenance, ..History::default() };
    let backfill = Backfill::of(&world, &history).unwrap();

    let committed = |it: &Commit| Committed {
        first_at: it.at,
        revokes: false,
        at: it.at,
        sent_at: None,
        bare_read_at: backfill.read_at(it),
        class: Class::Ordinary,
    };
    let commits = history.commits.iter().map(|it| (it.position, committed(it))).collect();
    let timetable = Timetable {
        start: 0,
        seconds: 60,
        drift: Default::default(),
        commits,
        failovers: Default::default(),
    };
    let receipt = |(it, delay): (&Commit, i64)| Receipt {
        position: it.position,
        at: it.at + delay + 100_000,
        own: 0,
        asked_at: 0,
        asked_late: 0,
        client: 0,
        kind: Kind::Visible,
        node: 0,
        lost_node: None,
    };
    let receipts = Vec::from_iter(history.commits.iter().zip(bare_delays).map(receipt));
    let timings = Timings::new(&receipts, &timetable);
    let summary =
        |it: &kestrel::histogram::Histogram| (it.count(), (it.quantile(1.0).unwrap() / 100.0).round());
    assert_eq!(summary(&timings.behind_bare_reader), (3, 1.0));
    assert_eq!(summary(&timings.outside_backfill(0..6).whole), (3, 8.0));
}
