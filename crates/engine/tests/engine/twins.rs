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
fn hidden_and_limit(user: i64) -> (i64, usize) {
    [(0, 40), (1, 40), (0, 41)][user as usize % 3]
}

fn window(user: i64) -> String {
    let (visible, (hidden, limit)) = (VISIBLE.replace('?', &user.to_string()), hidden_and_limit(user));
    format!("{visible} AND assignee <> {hidden} ORDER BY assignee, id LIMIT {limit}")
}

fn expected(node: &Node, user: i64) -> BTreeSet<i64> {
    let rows = |table| {
        let own = node.database.rows.iter().filter(move |((of, _), _)| *of == TableId(table));
        own.map(|(_, row)| Vec::from_iter(values(row).into_iter().flatten()))
    };
    let teams = BTreeSet::from_iter(rows(2).filter(|it| it[2] == user).map(|it| it[1]));
    let projects = BTreeSet::from_iter(rows(1).filter(|it| teams.contains(&it[1])).map(|it| it[2]));
    let (hidden, limit) = hidden_and_limit(user);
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

#[test]
fn windows_with_the_same_rows_share_a_storm_and_all_are_exact() {
    let mut copied = 0;
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let members = (0..USERS).map(|user| row(2, user, [i64::from(user % 10 == 0), user]));
        let tasks = (0..TASKS).map(|id| row(0, id, [id % 4, id % 30]));
        let node = &mut node_with(members.chain(tasks).chain([row(1, 0, [0, 0]), row(1, 1, [1, 1])]));
        let mut clients: BTreeMap<SubscriptionId, _> =
            (0..USERS).map(|user| (follow(node, &window(user)), (user, expected(node, user)))).collect();
        for round in 0..12 {
            // The storms overlap, and a window goes away in the middle of them.
            for _ in 0..3 {
                node.log.extend(node.database.commit(any_transaction(random), usize::MAX));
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
                assert_eq!(*ids, expected(node, *user), "user {user}, in round {round} of the seed {seed}");
            }
        }
        copied += node.engine.statistics().counters.windows_copied;
    }
    assert!(copied > 1000, "only {copied} deliveries were copied");
}
