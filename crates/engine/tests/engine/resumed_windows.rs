//! Windows that catch up together across large moves, with summaries and without. The `random` tests have too few rows.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use rand::prelude::*;
use sv_engine::{Effect, Event, Input, Limits, Operation, Progress, SubscriptionId, TICK, Threshold, Tuning};
use sv_model::{ArrangementId, Cursor, Group, Key, Position, TableId};

use crate::database::{Database, Values, Write, values};
use crate::moves::{follow, node_with, row};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

const TASKS: i64 = 3000;
const PROJECTS: i64 = 40;
const TEAMS: i64 = 3;
const USERS: i64 = 6;

/// Project 0 has early tasks only. A window that has it is usually not reached by the others' moves.
fn task(rng: &mut StdRng, id: i64) -> Write {
    let project = if id < 100 { 0 } else { rng.random_range(1..PROJECTS) };
    row(0, id, [project, rng.random_range(0..if project == 0 { 100 } else { 10_000 })])
}

fn write(rng: &mut StdRng) -> Write {
    let (team, project) = (rng.random_range(0..TEAMS), rng.random_range(0..PROJECTS));
    let (user, id) = (rng.random_range(0..USERS), rng.random_range(0..TASKS) >> rng.random_range(0..6));
    let (table, id, cells) = match rng.random_range(0..20) {
        0 => row(2, user * TEAMS + team, [team, user]),
        1..12 => row(1, project * TEAMS + team, [team, project]),
        _ => task(rng, id),
    };
    (table, id, cells.filter(|_| rng.random_ratio(3, 5)))
}

fn first_rows(database: &Database, (user, limit): (i64, usize)) -> BTreeSet<Values> {
    let rows = |table| {
        let own = database.rows.iter().filter(move |((it, _), _)| it.0 == table);
        own.map(|(_, row)| values(row))
    };
    let teams = BTreeSet::from_iter(rows(2).filter(|it| it[2] == Some(user)).map(|it| it[1]));
    let projects = BTreeSet::from_iter(rows(1).filter(|it| teams.contains(&it[1])).map(|it| it[2]));
    let mut tasks = Vec::from_iter(rows(0).filter(|it| projects.contains(&it[1])));
    tasks.sort_by_key(|it| (it[2], it[0]));
    tasks.into_iter().take(limit).collect()
}

fn message(Event { operation, candidate, .. }: &Event) -> (Position, Option<Values>, Option<Values>) {
    let before = candidate.before.as_ref().filter(|_| *operation != Operation::Insert);
    let after = candidate.after.as_ref().filter(|_| *operation != Operation::Delete);
    (candidate.position, before.map(values), after.map(values))
}

fn just_after(database: &Database, Event { candidate, .. }: &Event) -> Progress {
    let row = candidate.after.as_ref().or(candidate.before.as_ref()).unwrap();
    let primary_key = database.catalog.tables[&TableId(0)].primary_key_of(row);
    let group = Group { arrangement: ArrangementId(0), key: Key::default() };
    Progress::Within(Cursor { position: candidate.position, group, primary_key }.into())
}

/// Returns what the windows are told as it happens, which is checked against their queries.
fn live_events(node: &mut Node, rng: &mut StdRng) -> BTreeMap<SubscriptionId, Vec<Event>> {
    let mut windows = BTreeMap::new();
    for user in 0..USERS {
        let (limit, filter) = (rng.random_range(1..30), VISIBLE.replace('?', &user.to_string()));
        let id = follow(node, &format!("{filter} ORDER BY assignee LIMIT {limit}"));
        windows.insert(id, ((user, limit), first_rows(&node.database, (user, limit)), Vec::new()));
    }
    for _ in 0..100 {
        let writes = Vec::from_iter((0..rng.random_range(1..4)).map(|_| write(rng)));
        node.log.extend(node.database.commit(writes, usize::MAX));
        node.follow_all();
        node.settle();
        node.fill_caches();
        for effect in std::mem::take(&mut node.effects) {
            let Effect::Deliver { subscription, events, .. } = effect else { continue };
            let (_, rows, all) = windows.get_mut(&subscription).unwrap();
            for (_, before, after) in events.iter().map(message) {
                assert!(before.is_none_or(|it| rows.remove(&it)) && after.is_none_or(|it| rows.insert(it)));
            }
            all.extend_from_slice(&events);
        }
        windows.values().for_each(|(query, rows, _)| assert_eq!(*rows, first_rows(&node.database, *query)));
    }
    windows.into_iter().map(|(id, (.., events))| (id, events)).collect()
}

fn resume_together(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let limits = Limits { page_bytes: 1 << rng.random_range(8..20), ..LIMITS };
    // From seed 8 on, every team has a summary.
    let many_readers = Threshold::new(if seed < 8 { 16 } else { 0 });
    let mut tuning = Tuning::default().with_limits(limits);
    tuning.many_readers = many_readers;
    let node = &mut Node::tuned(Database::new(&TABLES), tuning);
    let mut writes = Vec::from_iter((0..TASKS).map(|id| task(rng, id)));
    writes.extend((0..USERS).map(|user| row(2, user * TEAMS + user % TEAMS, [user % TEAMS, user])));
    writes.extend((0..TEAMS).map(|team| row(1, team, [team, team % 2])));
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.arrange("tasks", &format!("{} ORDER BY assignee LIMIT 1", VISIBLE.replace('?', "0")));
    let start = Progress::Through(node.database.position);
    let live = live_events(node, rng);

    // Each window has a client that has missed everything, and two that stopped at a message.
    let mut clients = Vec::new();
    for (id, events) in &live {
        let stops = events.choose_multiple(rng, 2).map(|it| just_after(&node.database, it));
        clients.extend(stops.chain([start.clone()]).map(|from| (*id, from)));
    }
    let (end, mut asked) = (Progress::Through(node.database.position), HashMap::new());
    for _ in 0..1000 {
        for (subscription, from) in clients.drain(..).filter(|(_, from)| *from != end) {
            let request = node.new_request();
            node.step(Input::CatchUp { request, subscription, from: from.clone() });
            asked.insert(request, (subscription, from));
        }
        if asked.is_empty() {
            return;
        }
        node.settle();
        node.now += TICK;
        node.step(Input::Tick);
        for effect in std::mem::take(&mut node.effects) {
            if let Effect::CaughtUp { request, events, reached } = effect {
                let (id, from) = asked.remove(&request).unwrap();
                let owed = live[&id].iter().filter(|it| !it.is_within(&from) && it.is_within(&reached));
                assert!(events.iter().map(message).eq(owed.map(message)), "seed {seed}, from {from:?}");
                clients.push((id, reached));
            }
        }
    }
    panic!("a client of seed {seed} never caught up");
}

#[test]
fn windows_that_resume_together_are_told_what_live_ones_were() {
    (0..16).for_each(resume_together);
}

/// They come back over 2 s, after 20 s away. Meanwhile the team's tasks and projects go on changing, and a read takes a tick.
#[test]
fn forty_windows_that_return_to_a_large_busy_team_are_each_current_in_two_seconds() {
    const LARGE: i64 = 5000;
    let own =
        |user: i64| [row(2, user, [0, user]), row(2, -user, [user, user]), row(1, -user, [user, -user])];
    let projects = (0..LARGE).flat_map(|id| [row(0, id, [id, id]), row(1, id, [0, id])]);
    let node = &mut node_with(projects.chain((1..=41).flat_map(own)));
    let window =
        |user: i64| format!("{} ORDER BY assignee LIMIT 50", VISIBLE.replace('?', &user.to_string()));
    let load = |node: &mut Node, n: i64| {
        let edits = (10 * n..10 * n + 10).map(|it| it * 7919 % LARGE).map(|id| row(0, id, [id, id + n]));
        let moves = [(1, n + 5, None), row(1, n, [0, n]), row(1, LARGE + n, [0, LARGE + n])];
        for write in edits.chain(moves).chain([row(0, -1 - n % 41, [-1 - n % 41, -n])]) {
            node.log.extend(node.database.commit([write], usize::MAX));
        }
        node.follow_all();
        node.now += TICK;
        node.step(Input::Tick);
    };
    follow(node, &window(41));
    node.fill_caches();
    let left = Progress::Through(node.database.position);
    let mut away = Vec::from_iter((1..=40).map(|user| (user, first_rows(&node.database, (user, 50)))));
    let (back, mut ticks) = (node.now + Duration::from_secs(20), 0..);
    while node.now < back {
        load(node, ticks.next().unwrap());
        node.settle();
        node.fill_caches();
    }
    node.effects.clear();

    let (mut clients, mut asked, mut right, mut groups_read) = (Vec::new(), HashMap::new(), Vec::new(), 0);
    while away.len() + clients.len() + asked.len() > 0 {
        load(node, ticks.next().unwrap());
        for (user, rows) in away.split_off(away.len().saturating_sub(2)) {
            clients.push((left.clone(), (user, node.subscribe("tasks", &window(user)), node.now, rows)));
        }
        for (from, client) in clients.drain(..) {
            let request = node.new_request();
            node.step(Input::CatchUp { request, subscription: client.1, from });
            asked.insert(request, client);
        }
        for (user, _, began, _) in asked.values() {
            assert!(node.now < *began + Duration::from_secs(2), "user {user} is not current");
            let at = Progress::Through(node.database.position);
            right.push((*user, at, first_rows(&node.database, (*user, 50))));
        }
        (0..node.reads.len()).for_each(|_| node.answer(0));
        node.work_until_idle();
        groups_read += node.reads.iter().map(|read| read.1.groups.len()).sum::<usize>();
        for effect in std::mem::take(&mut node.effects) {
            let Effect::CaughtUp { request, events, reached } = effect else { continue };
            let (user, id, began, mut rows) = asked.remove(&request).unwrap();
            for (_, before, after) in events.iter().map(message) {
                assert!(before.is_none_or(|it| rows.remove(&it)) && after.is_none_or(|it| rows.insert(it)));
            }
            match right.iter().find(|it| it.0 == user && it.1 == reached) {
                Some((.., expected)) => assert_eq!(rows, *expected),
                None => clients.push((reached, (user, id, began, rows))),
            }
        }
    }
    assert!(groups_read < LARGE as usize, "together they read {groups_read} groups");
}

/// A window that this node has never had asks for the one change that it missed.
fn cold_window() -> (Node, SubscriptionId) {
    let mut node = node_with((0..100).map(|id| row(0, id, [1, id])));
    let subscription = node.subscribe("tasks", "project = 1 ORDER BY assignee LIMIT 5");
    let (request, from) = (node.new_request(), Progress::Through(node.engine.mark().frontier()));
    put_first(&mut node, 50);
    node.step(Input::CatchUp { request, subscription, from });
    node.work_until_idle();
    (node, subscription)
}

fn put_first(node: &mut Node, id: i64) {
    node.log.extend(node.database.commit([row(0, id, [1, -id])], usize::MAX));
    node.follow_all();
}

fn count_delivered(node: &Node) -> usize {
    node.effects.iter().map(|it| if let Effect::Deliver { events, .. } = it { events.len() } else { 0 }).sum()
}

#[test]
fn a_window_that_resumes_reads_its_first_rows_once() {
    let (mut node, _) = cold_window();
    put_first(&mut node, 51);
    node.settle();
    assert!(node.effects.iter().any(|it| matches!(it, Effect::CaughtUp { events, .. } if events.len() == 2)));
    assert_eq!((count_delivered(&node), node.engine.statistics().counters.window_reads), (2, 1));
}

#[test]
fn a_slow_catch_up_does_not_keep_its_window_from_live_delivery() {
    let (mut node, id) = cold_window();
    node.reads.clear();
    put_first(&mut node, 51);
    while node.now <= Duration::from_secs(1) {
        node.now += TICK;
        node.step(Input::Tick);
        node.settle();
    }
    assert_eq!(count_delivered(&node), 2);
    assert_eq!(node.engine.position_of(id), Some(node.engine.mark().frontier()));
}
