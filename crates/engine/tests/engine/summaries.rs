//! Windows under a large team read none of its groups once the team has a summary.

use std::collections::BTreeSet;

use sv_engine::{Effect, Input, Operation, Progress, SubscriptionId};

use crate::database::{Write, values};
use crate::moves::{follow, node_with, row};
use crate::node::{LIMITS, Node};
use crate::stories::VISIBLE;

const PROJECTS: i64 = 5000;

fn window(user: i64) -> String {
    format!("{} ORDER BY assignee, id LIMIT 10", VISIBLE.replace('?', &user.to_string()))
}

/// Users 0 to 199 are in team 0. Each project has one task, whose id is also its place in the order.
fn warm_team() -> Node {
    let projects = (0..PROJECTS).flat_map(|id| [row(0, id, [id, id]), row(1, id, [0, id])]);
    let mut node = node_with(projects.chain((0..200).map(|user| row(2, user, [0, user]))));
    follow(&mut node, &window(0));
    node.fill_caches();
    node
}

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
}

/// The tasks that a client has, once the engine has done all that it can without the store.
fn with_no_read(node: &mut Node, id: SubscriptionId, had: impl IntoIterator<Item = i64>) -> Vec<i64> {
    node.work_until_idle();
    assert_eq!(node.reads.len(), 0);
    let mut tasks = BTreeSet::from_iter(had);
    for effect in std::mem::take(&mut node.effects) {
        match effect {
            Effect::Synced { rows, .. } => tasks.extend(rows.iter().filter_map(|row| values(row)[0])),
            Effect::Deliver { subscription, .. } if subscription != id => {}
            Effect::Deliver { events, .. } | Effect::CaughtUp { events, .. } => {
                for event in events.iter() {
                    let row = event.candidate.after.as_ref().or(event.candidate.before.as_ref());
                    let task = values(row.unwrap())[0].unwrap();
                    assert!(match event.operation {
                        Operation::Insert => tasks.insert(task),
                        Operation::Update => tasks.contains(&task),
                        Operation::Delete => tasks.remove(&task),
                    });
                }
            }
            _ => {}
        }
    }
    tasks.into_iter().collect()
}

fn first_sync(node: &mut Node, user: i64) -> Vec<i64> {
    let subscription = node.subscribe("tasks", &window(user));
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.work_until_idle();
    assert_eq!(node.reads[0].1.groups.len(), 1, "it reads the user's teams");
    node.answer(0);
    with_no_read(node, subscription, [])
}

#[test]
fn a_first_sync_reads_only_the_user_s_memberships() {
    let node = &mut warm_team();
    commit(node, [row(0, 4000, [4000, -1]), (0, 0, None), (1, 1, None)]);
    node.settle();
    assert_eq!(first_sync(node, 1), [2, 3, 4, 5, 6, 7, 8, 9, 10, 4000]);
}

#[test]
fn joining_the_team_reads_none_of_its_groups() {
    let node = &mut warm_team();
    let newcomer = follow(node, &window(1000));
    commit(node, [row(2, 1000, [0, 1000]), row(0, 3, [3, 9000])]);
    assert_eq!(with_no_read(node, newcomer, []), [0, 1, 2, 4, 5, 6, 7, 8, 9, 10]);
    commit(node, [(2, 1000, None)]);
    assert_eq!(with_no_read(node, newcomer, [0, 1, 2, 4, 5, 6, 7, 8, 9, 10]), [0; 0]);
}

#[test]
fn a_project_whose_rows_are_all_far_down_is_read_only_as_far_as_its_first() {
    let node = &mut warm_team();
    let member = follow(node, &window(1));
    commit(node, (0..100).flat_map(|id| [row(0, 7000 + id, [7000, 4000]), row(0, 8000 + id, [8000, -1])]));
    commit(node, [row(1, 7000, [0, 7000])]);
    node.work_until_idle();
    assert!(matches!(&node.reads[0].1.want, sv_model::Want::Ordered { range, .. } if range.rows == 1));
    node.answer(0);
    assert_eq!(with_no_read(node, member, 0..10), Vec::from_iter(0..10));

    commit(node, [row(1, 8000, [0, 8000])]);
    for _ in 0..2 {
        node.work_until_idle();
        node.answer(0);
    }
    assert_eq!(with_no_read(node, member, 0..10), Vec::from_iter(8000..8010));
}

#[test]
fn a_failover_reads_only_the_users_memberships() {
    let node = &mut warm_team();
    let from = Progress::Through(node.engine.mark().frontier());
    let new_project = [row(0, 7000, [7000, -2]), row(1, 7000, [0, 7000])];
    for write in [row(0, 4000, [4000, -1]), (0, 0, None), (1, 1, None)].into_iter().chain(new_project) {
        commit(node, [write]);
        node.settle();
    }
    node.fill_caches();
    for user in 1..200 {
        let (subscription, request) = (node.subscribe("tasks", &window(user)), node.new_request());
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        // One read has the user's teams, and the other their history.
        for _ in 0..2 {
            node.work_until_idle();
            assert_eq!(node.reads[0].1.groups.len(), 1);
            node.answer(0);
        }
        assert_eq!(with_no_read(node, subscription, 0..10), [2, 3, 4, 5, 6, 7, 8, 9, 4000, 7000]);
    }
}

#[test]
fn a_summary_that_runs_out_is_read_again() {
    let node = &mut warm_team();
    commit(node, (0..300).map(|id| (0, id, None)));
    node.settle();
    node.fill_caches();
    assert_eq!(first_sync(node, 1), Vec::from_iter(300..310));
}

#[test]
fn a_project_that_returns_after_a_lease_has_its_new_rows() {
    let node = &mut warm_team();
    commit(node, [(1, 1, None)]);
    node.settle();
    for _ in 0..3 {
        node.now += LIMITS.lease;
        node.fill_caches();
    }
    commit(node, [row(0, 1, [1, 9000])]);
    commit(node, [row(1, 1, [0, 1])]);
    node.settle();
    node.fill_caches();
    assert_eq!(first_sync(node, 1), [0, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
}

#[test]
fn a_window_whose_own_filter_passes_few_rows_gives_it_to_the_store() {
    let node = &mut warm_team();
    let subscription = node.subscribe("tasks", &window(1).replace(" ORDER", " AND id > 4990 ORDER"));
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    let is_filtered = |it: &Effect| matches!(it, Effect::Read { request, .. } if request.filter.is_some());
    assert!(node.effects.iter().any(is_filtered));
    assert_eq!(with_no_read(node, subscription, []), Vec::from_iter(4991..PROJECTS));
}

/// A project with all of a window's rows leaves its team and returns, 400 times in all. Returns how many events the first
/// page of a resume has.
fn first_page_after_flips(has_summary: bool) -> usize {
    let projects = (0..PROJECTS).map(|id| row(1, id, [0, id]));
    let tasks = (0..1000).map(|id| row(0, id, [0, id]));
    let node = &mut node_with(projects.chain(tasks).chain((0..2).map(|user| row(2, user, [0, user]))));
    let subscription = node.subscribe("tasks", &window(1).replace("LIMIT 10", "LIMIT 1000"));
    let first = follow(node, &window(0));
    if has_summary {
        node.fill_caches();
    }
    node.step(Input::Unsubscribe(first));
    let (request, from) = (node.new_request(), Progress::Through(node.engine.mark().frontier()));
    for write in [(1, 0, None), row(1, 0, [0, 0])].into_iter().cycle().take(400) {
        node.log.extend(node.database.commit([write], usize::MAX));
    }
    node.follow_all();
    node.step(Input::CatchUp { request, subscription, from });
    node.settle();
    let page = |it: &Effect| if let Effect::CaughtUp { events, .. } = it { Some(events.len()) } else { None };
    node.effects.iter().rev().find_map(page).unwrap()
}

#[test]
fn a_summary_does_not_lift_the_bound_on_a_page_of_moved_rows() {
    let [without, with] = [false, true].map(first_page_after_flips);
    assert!((1..=2 * without).contains(&with), "a page has {with} events, and {without} with no summary");
}
