//! Windows that have the same rows share the work of a storm, and those that only nearly do are still exact.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use sv_engine::{Effect, Input, Operation, SubscriptionId};
use sv_model::TableId;

use crate::database::{Write, values};
use crate::moves::{follow, node_with, row};
use crate::node::Node;
use crate::stories::VISIBLE;

const USERS: i64 = 60;
const TASKS: i64 = 1200;

/// A third of the users hide other tasks, and a third have another limit.
fn hidden_and_limit(user: i64, limit: usize) -> (i64, usize) {
    [(0, limit), (1, limit), (0, limit + 1)][user as usize % 3]
}

fn window(user: i64, limit: usize) -> String {
    let (visible, (hidden, limit)) = (VISIBLE.replace('?', &user.to_string()), hidden_and_limit(user, limit));
    format!("{visible} AND assignee <> {hidden} ORDER BY assignee, id LIMIT {limit}")
}

fn expected(node: &Node, user: i64, limit: usize) -> BTreeSet<i64> {
    let rows = |table| {
        let own = node.database.rows.iter().filter(move |((of, _), _)| *of == TableId(table));
        own.map(|(_, row)| Vec::from_iter(values(row).into_iter().flatten()))
    };
    let teams = BTreeSet::from_iter(rows(2).filter(|it| it[2] == user).map(|it| it[1]));
    let projects = BTreeSet::from_iter(rows(1).filter(|it| teams.contains(&it[1])).map(|it| it[2]));
    let (hidden, limit) = hidden_and_limit(user, limit);
    let tasks = rows(0).filter(|it| projects.contains(&it[1]) && it[2] != hidden);
    BTreeSet::from_iter(tasks.map(|it| (it[2], it[0]))).into_iter().take(limit).map(|(_, id)| id).collect()
}

fn any_transaction(random: &mut StdRng) -> Vec<Write> {
    let kinds = Vec::from_iter((0..random.random_range(1..3)).map(|_| random.random_range(0..4)));
    let mut any = |end: i64| random.random_range(0..end);
    let writes = |kind| match kind {
        0 => (0..1 + any(2) * 300).map(|_| row(0, any(TASKS), [any(4), any(30)])).collect(),
        1 => (0..3).map(|_| row(2, any(USERS + 10), [any(2), any(USERS)])).collect(),
        _ => vec![row(1, any(4), [any(2), any(4)])],
    };
    kinds.into_iter().flat_map(writes).collect()
}

/// The number of each user's own team, of its project, and of that project's task is this much more than the user's.
const OWN: i64 = 2000;

/// Some own teams have a task in the window or near it, and some have one of the projects that the storms change.
fn own_teams() -> impl Iterator<Item = Write> {
    (0..USERS).flat_map(|user| {
        let (own, assignee) = (OWN + user, if user % 4 == 0 { user / 3 } else { 100 + user });
        let project = if user % 7 == 0 { user % 4 } else { own };
        [row(2, own, [own, user]), row(1, own, [own, project]), row(0, own, [own, assignee])]
    })
}

fn any_changes_to_own_teams(random: &mut StdRng) -> Vec<Write> {
    let mut any = |end: i64| random.random_range(0..end);
    let write = |_| match (OWN + any(USERS), any(4)) {
        (own, 0) => row(1, own, [own, OWN + any(USERS)]),
        (own, _) => row(0, own, [own, [any(20), 100][any(2) as usize]]),
    };
    (0..4).map(write).collect()
}

#[test]
fn windows_with_the_same_rows_share_a_storm_and_all_are_exact() {
    let copied = copies_in_storms(40, false);
    assert!(copied > 1000, "only {copied} deliveries were copied");
}

#[test]
fn so_do_those_whose_other_teams_have_no_rows_near_the_window() {
    let copied = copies_in_storms(130, true);
    assert!(copied > 500, "only {copied} deliveries were copied");
}

fn copies_in_storms(limit: usize, have_own_teams: bool) -> u64 {
    let mut copied = 0;
    for seed in 0..std::env::var("SEEDS").map_or(12, |it| it.parse().unwrap()) {
        let random = &mut StdRng::seed_from_u64(seed);
        let members = (0..USERS).map(|user| row(2, user, [i64::from(user % 10 == 0), user]));
        let tasks = (0..TASKS).map(|id| row(0, id, [id % 4, id % 30]));
        let tasks = tasks.chain(own_teams().filter(|_| have_own_teams));
        let node = &mut node_with(members.chain(tasks).chain([row(1, 0, [0, 0]), row(1, 1, [1, 1])]));
        let mut clients: BTreeMap<SubscriptionId, _> = (0..USERS)
            .map(|user| (follow(node, &window(user, limit)), (user, expected(node, user, limit))))
            .collect();
        for round in 0..12 {
            // The storms overlap, and a window goes away in the middle of them.
            for _ in 0..3 {
                node.log.extend(node.database.commit(any_transaction(random), usize::MAX));
                if have_own_teams {
                    node.log.extend(node.database.commit(any_changes_to_own_teams(random), usize::MAX));
                }
                node.follow_all();
                for _ in 0..random.random_range(0..20) {
                    match random.random_range(0..8) {
                        0 => node.step(Input::Tick),
                        1 if !node.reads.is_empty() => node.answer(random.random_range(0..node.reads.len())),
                        _ => node.step(Input::Work),
                    }
                }
            }
            node.step(Input::Unsubscribe(clients.pop_first().unwrap().0));
            node.settle();
            for effect in std::mem::take(&mut node.effects) {
                let Effect::Deliver { subscription, events, .. } = effect else { continue };
                let Some((_, ids)) = clients.get_mut(&subscription) else { continue };
                for event in events.iter() {
                    let id =
                        values(event.candidate.after.iter().chain(&event.candidate.before).next().unwrap())
                            [0]
                        .unwrap();
                    assert!(match event.operation {
                        Operation::Insert => ids.insert(id),
                        Operation::Update => ids.contains(&id),
                        Operation::Delete => ids.remove(&id),
                    });
                }
            }
            for (user, ids) in clients.values() {
                assert_eq!(
                    *ids,
                    expected(node, *user, limit),
                    "user {user}, in round {round} of the seed {seed}"
                );
            }
        }
        copied += node.engine.statistics().counters.windows_copied;
    }
    copied
}

/// What became of a hundred windows in a storm.
#[derive(Debug)]
struct Storm {
    served: usize,
    copied: u64,
    /// The units of work for each hundred rows of the windows.
    work: u64,
}

/// A hundred members of team 0 have windows, and each has a team of their own with one task, at a `place` in the order.
/// Team 0's tasks then change places. If there are `ticks`, the store is away.
fn storm_beside_own_teams((filter, limit): (&str, i64), place: i64, ticks: usize) -> Storm {
    let own = |own| [row(2, own, [own, own - OWN]), row(1, own, [own, own]), row(0, -own, [own, place])];
    let members = (0..100).flat_map(|user| own(OWN + user).into_iter().chain([row(2, user, [0, user])]));
    let tasks = (0..3 * limit).map(|id| row(0, id, [0, id]));
    let node = &mut node_with(members.chain(tasks).chain([row(1, 0, [0, 0])]));
    let window = |user: i64| {
        format!("{} {filter} ORDER BY assignee, id LIMIT {limit}", VISIBLE.replace('?', &user.to_string()))
    };
    (0..100).for_each(|user| _ = follow(node, &window(user)));
    let before = node.engine.work_done();
    node.log.extend(node.database.commit((0..limit).map(|id| row(0, id, [0, -id])), usize::MAX));
    node.follow_all();
    for _ in 0..ticks {
        node.work_until_idle();
        node.step(Input::Tick);
    }
    if ticks == 0 {
        node.settle()
    } else {
        node.work_until_idle()
    }
    let is_served =
        |it: &&Effect| matches!(it, Effect::Deliver { events, .. } if events.len() as i64 >= limit - 1);
    Storm {
        served: node.effects.iter().filter(is_served).count(),
        copied: node.engine.statistics().counters.windows_copied,
        work: (node.engine.work_done() - before) / limit as u64,
    }
}

#[test]
fn one_stage_serves_a_team_whose_members_are_each_in_another_team_too() {
    for window in [("", 200), ("", 1000), ("AND id <> -5", 1000)] {
        let storm = storm_beside_own_teams(window, 5000, 0);
        assert!(matches!(storm, Storm { served: 100, copied: 99, work: ..=100 }), "{window:?}: {storm:?}");
    }
}

#[test]
fn the_members_of_a_team_do_not_each_decide_the_rows_of_a_storm() {
    let storm = storm_beside_own_teams(("", 1000), -5000, 0);
    assert!(matches!(storm, Storm { served: 100, copied: 0, work: ..360 }), "{storm:?}");
}

#[test]
fn nor_do_they_if_their_windows_have_a_condition() {
    let storm = storm_beside_own_teams(("AND id <> -5", 1000), -5000, 0);
    assert!(matches!(storm, Storm { served: 100, copied: 0, work: ..360 }), "{storm:?}");
}

#[test]
fn windows_do_not_wait_long_for_the_store_to_show_that_they_are_twins() {
    let storm = storm_beside_own_teams(("", 200), 5000, 10);
    assert_eq!((storm.served, storm.copied), (100, 0));
}
