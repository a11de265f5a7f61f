//! A read that queues for a lock is neither answered nor failed, if its store node has not lately seen the table locked.

use std::time::Duration;

use sv_engine::{Input, ReadRequest, RequestId};
use sv_model::{Group, TableId, Want};

use crate::bystanders::{UNREAD, answer_to, commit, key_of, resume_all, users, visible};
use crate::moves::{node_with, row};
use crate::node::Node;

/// Answers all reads but those of the table's unread groups, for some ticks. Returns the most that were left waiting.
fn run_while_reads_queue(node: &mut Node, table: u32, ticks: usize) -> usize {
    let mut most = 0;
    for _ in 0..ticks {
        node.now += Duration::from_millis(100);
        node.step(Input::Tick);
        loop {
            node.work_until_idle();
            let is_locked = |group: &Group| {
                node.database.catalog.arrangements[&group.arrangement].0.table == TableId(table)
                    && key_of(group) >= UNREAD
            };
            let is_free = |(_, read): &(_, ReadRequest)| {
                matches!(read.want, Want::Changes { .. }) || !read.groups.iter().any(is_locked)
            };
            let Some(index) = node.reads.iter().position(is_free) else { break };
            node.answer(index);
        }
        most = most.max(node.reads.len());
    }
    most
}

#[test]
fn a_resume_does_not_wait_while_its_cohort_s_read_queues_for_a_lock() {
    let (mut node, users) = users(2);
    let from = node.engine.mark().frontier();
    commit(&mut node, [row(1, 10, [0, UNREAD]), (1, 1, None)]);
    let requests = resume_all(&mut node, &users, from);
    run_while_reads_queue(&mut node, 0, 6);
    assert!(answer_to(&node, requests[1]).is_some(), "the second user waits for the lock");
}

/// Users of a plan come to a node that has never seen them. Each is in a team of its own, and has missed its gaining
/// a project, if the tasks are locked, or else has joined another. `gain` gives the number of that, if there is one.
fn resume(count: i64, locked: u32, order: &str, gain: impl Fn(i64) -> Option<i64>) -> (Node, Vec<RequestId>) {
    let gains = Vec::from_iter((0..count).filter_map(|user| Some((user, gain(user)?))));
    let spare = gains.iter().flat_map(|(_, id)| [0, 1].map(|table| row(table, *id, [*id, *id])));
    let mut node = node_with((0..count).map(|user| row(2, user, [-1 - user, user])).chain(spare));
    let from = node.engine.mark().frontier();
    let write = |&(user, id): &(i64, i64)| match locked {
        0 => row(1, 10_000 + user, [-1 - user, id]),
        _ => row(2, 10_000 + user, [id, user]),
    };
    commit(&mut node, gains.iter().map(write));
    let users = Vec::from_iter((0..count).map(|user| node.subscribe("tasks", &(visible(user) + order))));
    let requests = resume_all(&mut node, &users, from);
    (node, requests)
}

/// Checks that everybody who gains nothing unread is answered in 1.5 s, and the rest when the lock has gone.
fn check(count: i64, locked: u32, order: &str, gain: impl Fn(i64) -> Option<i64>) {
    let (mut node, requests) = resume(count, locked, order, &gain);
    let most_reads = run_while_reads_queue(&mut node, locked, 15);
    assert!(most_reads <= 100, "{most_reads} reads are waiting");
    let is_served = |user: &i64| answer_to(&node, requests[*user as usize]).is_some();
    let waiting = (0..count).filter(|user| gain(*user) < Some(UNREAD) && !is_served(user)).count();
    assert_eq!(waiting, 0, "somebody waits for the lock on table {locked}, among {count}{order}");
    node.settle();
    for (user, request) in (0..).zip(requests) {
        assert_eq!(answer_to(&node, request), Some(gain(user).iter().count()));
    }
}

#[test]
fn nor_does_it_in_a_large_cohort_whether_the_lock_stops_moves_or_views() {
    for (locked, order) in [0, 1].into_iter().flat_map(|it| [(it, ""), (it, " ORDER BY id LIMIT 5")]) {
        check(50, locked, order, |user| Some(user + user % 2 * UNREAD));
        check(400, locked, order, |user| Some(if user % 199 == 7 { UNREAD + user } else { user }));
    }
}

#[test]
fn those_who_need_no_moved_rows_go_on_however_many_do() {
    check(900, 0, "", |user| (user % 2 == 0).then_some(UNREAD + user));
}

#[test]
fn those_who_need_the_same_slow_rows_go_on_sharing_one_read() {
    for locked in [0, 1] {
        let (mut node, _) = resume(100, locked, "", |_| Some(UNREAD));
        assert_eq!(run_while_reads_queue(&mut node, locked, 50), 1);
        assert_eq!(node.engine.statistics().counters.cohorts, 1);
    }
}

#[test]
fn a_cohort_is_not_divided_if_the_store_was_as_slow_with_its_changes() {
    let (mut node, _) = resume(100, 0, "", Some);
    node.work_until_idle();
    while !node.reads.is_empty() {
        let is_of_moves = |node: &Node| node.engine.statistics().views == 200 && node.reads.len() == 1;
        for _ in 0..if is_of_moves(&node) { 10 } else { 0 } {
            node.now += Duration::from_millis(100);
            node.step(Input::Tick);
        }
        node.answer(0);
        node.work_until_idle();
    }
    assert!(node.now >= Duration::from_secs(2));
    assert_eq!(node.engine.statistics().counters.cohorts, 1);
}

#[test]
fn nor_is_a_load_begun_again_in_parts_if_every_read_is_slow() {
    for (count, ticks) in [(10, 5), (900, 5), (900, 12)] {
        let (mut node, _) = resume(count, 0, "", Some);
        node.work_until_idle();
        while !node.reads.is_empty() {
            let asked = Vec::from_iter(node.reads.iter().map(|(id, _)| *id));
            for _ in 0..ticks {
                node.now += Duration::from_millis(100);
                node.step(Input::Tick);
                node.work_until_idle();
            }
            assert!(node.reads.iter().map(|(id, _)| id).eq(&asked), "a read was begun again");
            asked.iter().for_each(|_| node.answer(0));
            node.work_until_idle();
        }
        assert_eq!(node.engine.statistics().counters.cohorts, 1);
    }
}

/// Whether a user is answered in 1.5 s, while another waits for a locked view and a client of another plan reads changes.
fn is_answered_beside_a_stranger(is_stranger_slow: bool) -> bool {
    let (mut node, requests) = resume(2, 1, "", |user| Some(user + user * UNREAD));
    let (stranger, from) = (node.subscribe("tasks", "project = 77"), node.engine.mark().frontier());
    commit(&mut node, [row(0, 77, [77, 77])]);
    resume_all(&mut node, &[stranger], from);
    node.work_until_idle();
    let is_strangers = |(_, read): &(_, ReadRequest)| read.groups.iter().any(|group| key_of(group) == 77);
    let slow = node.reads.iter().position(is_strangers).expect("the stranger reads its changes");
    if is_stranger_slow {
        node.reads.remove(slow);
    }
    run_while_reads_queue(&mut node, 1, 15);
    answer_to(&node, requests[0]).is_some()
}

#[test]
fn a_resume_does_not_wait_for_locked_views_because_another_plan_s_changes_are_slow() {
    assert!(is_answered_beside_a_stranger(false));
    assert!(is_answered_beside_a_stranger(true), "the first user waits for the lock");
}

#[test]
#[should_panic(expected = "waits for the lock")]
fn known_issue_a_resume_waits_if_hundreds_of_its_cohort_each_need_other_locked_rows() {
    check(900, 0, "", |user| Some(user + user % 2 * UNREAD));
}
