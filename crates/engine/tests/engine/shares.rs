//! How a busy engine is divided among plans, among users, and between live changes and new queries.

use sv_engine::{Effect, Input, RequestId, SubscriptionId};

use crate::moves::{follow, node_with, row};
use crate::node::Node;

/// Works until each of the readers has had a delivery, and returns how many turns that took.
fn turns_to_serve(node: &mut Node, readers: &[SubscriptionId]) -> usize {
    let is_theirs = |effect: &&Effect| matches!(effect, Effect::Deliver { subscription, .. } if readers.contains(subscription));
    let mut turns = 0;
    while node.effects.iter().filter(is_theirs).count() < readers.len() {
        assert!(node.engine.has_work());
        node.step(Input::Work);
        turns += 1;
    }
    turns
}

fn crowd(node: &mut Node) -> Vec<SubscriptionId> {
    (1..=256).map(|number| follow(node, &format!("project = 1 AND id <> -{number}"))).collect()
}

/// Each has a plan to itself.
fn loners(node: &mut Node, count: usize) -> Vec<SubscriptionId> {
    (0..count)
        .map(|length| follow(node, &format!("project = 2 AND id{} >= 0", " + id".repeat(length))))
        .collect()
}

fn commit(node: &mut Node, [for_crowd, for_loners]: [i64; 2]) {
    let project = |id| if id < for_crowd { 1 } else { 2 };
    let rows = (0..for_crowd + for_loners).map(|id| row(0, id, [project(id), 0]));
    node.log.extend(node.database.commit(rows, usize::MAX));
    node.follow_all();
}

#[test]
fn the_many_clients_of_one_plan_do_not_wait_for_a_few_who_each_have_their_own() {
    let turns_beside = |rows_for_loners| {
        let node = &mut node_with([].into_iter());
        let (crowd, _) = (crowd(node), loners(node, 20));
        commit(node, [100, rows_for_loners]);
        turns_to_serve(node, &crowd)
    };
    let (alone, in_company) = (turns_beside(0), turns_beside(10_000));
    assert!(in_company < 4 * alone, "it took {in_company} turns, and {alone} alone");
}

#[test]
fn a_change_does_not_wait_for_all_whom_a_bulk_update_before_it_concerns() {
    let node = &mut node_with([].into_iter());
    let readers = Vec::from_iter((0..=4000).map(|project| follow(node, &format!("project = {project}"))));
    for ids in [1..=4000, 0..=0] {
        node.log.extend(node.database.commit(ids.map(|id| row(0, id, [id, 0])), usize::MAX));
        node.follow_all();
    }
    let turns = turns_to_serve(node, &readers[..1]);
    assert!(4 * turns < turns_to_serve(node, &readers), "it took {turns} turns");
}

#[test]
fn a_storm_of_a_large_plan_leaves_turns_for_a_small_one() {
    let node = &mut node_with([].into_iter());
    let (crowd, loner) = (crowd(node), loners(node, 1));
    commit(node, [5000, 2000]);
    let turns = turns_to_serve(node, &loner);
    assert!(10 * turns < turns_to_serve(node, &crowd), "it took {turns} turns");
}

/// Asks for first syncs of project 9 for a user. They wait for the store.
fn begin_first_syncs(node: &mut Node, user: u32, count: u32) -> Vec<RequestId> {
    let begin = |number| {
        let subscription = node.subscribe("tasks", &format!("project = 9 AND id <> -{user}{number}"));
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::ForUser(subscription, user));
        node.step(Input::FirstSync { request, subscription, at, after: None });
        request
    };
    let requests = (0..count).map(begin).collect();
    node.work_until_idle();
    requests
}

fn answer_all(node: &mut Node) {
    (0..node.reads.len()).for_each(|_| node.answer(0));
}

fn node_with_project_9() -> Node {
    node_with((10_000..14_000).map(|id| row(0, id, [9, 0])))
}

#[test]
fn one_users_many_first_syncs_do_not_hold_up_anothers() {
    let node = &mut node_with_project_9();
    let (_, other) = (begin_first_syncs(node, 1, 20), begin_first_syncs(node, 2, 1));
    answer_all(node);
    node.settle();
    let request =
        |effect: &Effect| if let Effect::Synced { request, .. } = effect { Some(*request) } else { None };
    let place = node.effects.iter().filter_map(request).position(|request| request == other[0]);
    assert!(place.unwrap() <= 1, "it waited for {place:?} of the first user's");
}

#[test]
fn a_node_that_is_late_puts_live_changes_before_first_syncs() {
    let turns = |users: u32, is_late| {
        let node = &mut node_with_project_9();
        let loner = loners(node, 1);
        (1..=users).for_each(|user| _ = begin_first_syncs(node, user, 1));
        answer_all(node);
        node.step(Input::Late(is_late));
        commit(node, [0, 10_000]);
        turns_to_serve(node, &loner)
    };
    let (alone, prompt, late) = (turns(0, false), turns(20, false), turns(20, true));
    assert!(
        prompt > 2 * alone && late <= alone + 2,
        "{alone} turns alone, {prompt} if prompt, and {late} if late"
    );
}

#[test]
fn a_late_subscription_is_outrun_only_by_many_versions_of_few_rows() {
    for (changes, rows, is_outrun) in [(1000, 3, true), (1000, 500, false), (100, 1, false)] {
        let node = &mut node_with([].into_iter());
        let (reader, began) = (follow(node, "project = 1"), node.engine.mark().frontier());
        for version in 0..changes {
            node.log.extend(node.database.commit([row(0, version % rows, [1, version])], usize::MAX));
            node.follow_all();
        }
        assert!(node.engine.outrun(began).is_empty());
        let outrun = node.engine.outrun(node.engine.mark().frontier());
        assert_eq!(outrun.first().map(|(id, [count, _])| (*id, *count)), is_outrun.then_some((reader, 1000)));
        outrun.iter().for_each(|(id, _)| node.step(Input::GiveUp(*id)));
        assert_eq!(node.engine.position_of(reader).is_none(), is_outrun);
    }
}
