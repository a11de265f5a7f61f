//! The engine's own work for each event, in each way of delivering it. The log and the store are the tests' stand-ins.
//!
//! The workload is fixed, so instructions can be counted in place of time, which a busy machine disturbs:
//! `valgrind --tool=callgrind --toggle-collect='*Engine*::step' --zero-before='*begin_phase' --dump-before='*end_phase'`.

#[path = "../tests/engine/database.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod database;
#[path = "../tests/engine/node.rs"]
mod node;

use std::hint::black_box;
use std::time::Instant;

use database::{Database, Write, shape};
use node::{LIMITS, Node};
use sv_engine::{Effect, Input, Progress, SubscriptionId};
use sv_query::{Link, Related, Shape};

const USERS: i64 = 2000;
const TEAMS: i64 = 100;
const PROJECTS: i64 = 5 * TEAMS;
const TASKS: i64 = 20 * PROJECTS;

fn put(table: u32, id: i64, a: i64, b: i64) -> Write {
    (table, id, Some(vec![Some(a), Some(b)]))
}

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
}

#[inline(never)]
fn begin_phase(node: &mut Node) {
    black_box(node).effects.clear();
}

#[inline(never)]
fn end_phase(name: &str, node: &Node) {
    let count = |effect: &Effect| match effect {
        Effect::Deliver { events, .. } | Effect::CaughtUp { events, .. } => events.len(),
        Effect::Synced { rows, .. } => rows.len(),
        _ => 0,
    };
    println!("{name}: {} rows or events", node.effects.iter().map(count).sum::<usize>());
}

fn phase(name: &str, node: &mut Node, run: impl FnOnce(&mut Node)) {
    node.fill_caches();
    begin_phase(node);
    let began = Instant::now();
    run(node);
    node.settle();
    end_phase(&format!("{name}, {:.1?}", began.elapsed()), node);
}

/// Twenty users share a team of five projects. `order` makes their shapes windows.
fn measure(kind: &str, order: &str) {
    let tables: [(&str, &[&str]); 3] = [
        ("tasks", &["id", "project", "rank"]),
        ("team_projects", &["id", "team", "project"]),
        ("members", &["id", "team", "person"]),
    ];
    let node = &mut Node::new(Database::new(&tables), LIMITS);
    commit(node, (0..TASKS).map(|id| put(0, id, id % PROJECTS, id)));
    commit(node, (0..PROJECTS).map(|id| put(1, id, id % TEAMS, id)));
    commit(node, (0..USERS).map(|id| put(2, id, id % TEAMS, id)));
    let filter = |user| {
        let teams = format!("SELECT team FROM members WHERE person = {user}");
        format!("project IN (SELECT project FROM team_projects WHERE team IN ({teams})){order}")
    };
    let ids: Vec<SubscriptionId> = (0..USERS).map(|user| node.subscribe("tasks", &filter(user))).collect();
    let at = node.engine.mark().frontier();
    phase(&format!("{kind}, first syncs"), node, |node| {
        for &subscription in &ids {
            let request = node.new_request();
            node.step(Input::FirstSync { request, subscription, at, after: None });
            node.settle();
        }
    });
    phase(&format!("{kind}, changes"), node, |node| {
        for write in 0..2000 {
            let id = write * 7919 % TASKS;
            commit(node, [put(0, id, id % PROJECTS, TASKS + write)]);
            node.follow_all();
            node.settle();
        }
    });
    phase(&format!("{kind}, moves"), node, |node| {
        for id in 0..200 {
            commit(node, [put(1, id, (id + 1) % TEAMS, id)]);
            commit(node, [put(2, id, (id + 2) % TEAMS, id)]);
            node.follow_all();
            node.settle();
        }
    });
    phase(&format!("{kind}, catch-ups"), node, |node| {
        for &subscription in &ids {
            let request = node.new_request();
            node.step(Input::CatchUp { request, subscription, from: Progress::Through(at) });
        }
    });
}

/// The writer's own work: 20,000 commits that concern nobody, in batches of 200, and then one of 5,000 rows, of which a
/// tenth concern somebody. So many plans reach tasks through the same subqueries, and as many by an assignee.
fn measure_writer(plans: usize) {
    let tables: [(&str, &[&str]); 2] =
        [("tasks", &["id", "project", "person"]), ("shares", &["id", "person", "project"])];
    let node = &mut Node::new(Database::new(&tables), LIMITS);
    commit(node, (0..PROJECTS).map(|id| put(1, id, id % TEAMS, id)));
    for (plan, person) in (0..plans).flat_map(|plan| (0..TEAMS).map(move |person| (plan, person))) {
        let other = " AND id <> -1".repeat(plan);
        let shared = format!("project IN (SELECT project FROM shares WHERE person = {person})");
        for filter in [shared, format!("person = {person}")] {
            let (subscription, request) = (node.subscribe("tasks", &(filter + &other)), node.new_request());
            node.step(Input::Hydrate { request, subscription });
        }
    }
    node.settle();
    node.database.forgetful = true;
    phase(&format!("{plans} plans of each kind, unwanted changes"), node, |node| {
        for write in 0..20_000 {
            commit(node, [put(0, write % 5000, PROJECTS + write % 5000, TEAMS + write)]);
            if write % 200 == 199 {
                node.follow_all();
            }
        }
    });
    phase(&format!("{plans} plans of each kind, a large transaction"), node, |node| {
        commit(node, (0..5000).map(|id| put(0, TASKS + id, id, TEAMS)));
        node.follow_all();
    });
}

/// All users are in one team, and have its newest 50 tasks. If `includes`, those have an assignee and two labels each.
fn measure_related(includes: bool) {
    let tables: [(&str, &[&str]); 6] = [
        ("tasks", &["id", "project", "assignee"]),
        ("team_projects", &["id", "team", "project"]),
        ("members", &["id", "team", "person"]),
        ("people", &["id", "name", "picture"]),
        ("taggings", &["id", "task", "label"]),
        ("labels", &["id", "name", "colour"]),
    ];
    let node = &mut Node::new(Database::new(&tables), LIMITS);
    let task = |id| {
        [
            put(0, id, id % PROJECTS, id % USERS),
            put(4, 2 * id, id, id % 7),
            put(4, 2 * id + 1, id, 7 + id % 13),
        ]
    };
    commit(node, (0..TASKS).flat_map(task).chain((0..20).map(|id| put(5, id, 0, 0))));
    commit(node, (0..PROJECTS).map(|id| put(1, id, 0, id)));
    commit(node, (0..USERS).flat_map(|id| [put(2, id, 0, id), put(3, id, 0, 0)]));
    let open = |node: &mut Node, user| {
        let teams = format!("team IN (SELECT team FROM members WHERE person = {user})");
        let visible = format!("project IN (SELECT project FROM team_projects WHERE {teams})");
        let relations = [
            ("people", 0, ("assignee", "id"), format!("id IN (SELECT person FROM members WHERE {teams})")),
            ("taggings", 0, ("id", "task"), format!("task IN (SELECT id FROM tasks WHERE {visible})")),
            ("labels", 2, ("label", "id"), "true".into()),
        ];
        let relations =
            relations.into_iter().filter(|_| includes).map(|(name, parent, (ours, theirs), filter)| {
                let on = vec![(ours.into(), theirs.into())];
                let link = Link { name: name.into(), shape: name.into(), parent, on, is_one: false };
                Related { link, shape: shape(name, &filter) }
            });
        let tasks = shape("tasks", &format!("{visible} ORDER BY id DESC LIMIT 50"));
        let subscription = node.subscribe_to(&Shape { relations: relations.collect(), ..tasks });
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        node.settle();
    };
    (0..100).for_each(|user| open(node, user));
    let kind = if includes { "with relations" } else { "without relations" };
    phase(&format!("{kind}, planning and first syncs"), node, |node| {
        (100..USERS).for_each(|user| open(node, user))
    });
    let mut commits = |name: &str, count, writes: &dyn Fn(i64) -> Vec<Write>| {
        phase(&format!("{kind}, {count} times {name}"), node, |node| {
            for number in 1..=count {
                commit(node, writes(number));
                node.follow_all();
                node.settle();
            }
        })
    };
    commits("a task changes", 50, &|n| vec![put(0, TASKS - n, n, (TASKS - n) % USERS)]);
    commits("an assignee changes", 50, &|n| vec![put(3, USERS - n, n, 0)]);
    commits("a label changes", 50, &|n| vec![put(5, n % 20, n, 0)]);
    commits("a task is added", 50, &|n| task(TASKS + n).into());
    commits("all are replaced", 2, &|n| (0..50).flat_map(|id| task(TASKS + 100 * n + id)).collect());
}

fn main() {
    [false, true].into_iter().for_each(measure_related);
    [1, 16].into_iter().for_each(measure_writer);
    measure("rows", "");
    measure("windows", " ORDER BY rank DESC LIMIT 20");
}
