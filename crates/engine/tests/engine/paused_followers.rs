//! A live query with related rows that pauses in its work must not claim to have passed a move that it still waits for.

use sv_engine::{Effect, Input, Threshold, Tuning};
use sv_model::{Position, TableId};

use crate::database::{Database, shape};
use crate::moves::row;
use crate::node::{LIMITS, Node};
use crate::related_rows::{commit, open_with};

const TASKS: u32 = 0;
const COMMENTS: u32 = 1;
const MEMBERS: u32 = 2;
const USERS: i64 = 4;

/// The members of a team share the step in which a task with a long thread enters. Each pauses while the thread is sorted, and all
/// but one then copy the step. By then a comment has changed too, after a move whose rows have yet to be read.
#[test]
fn a_follower_that_pauses_claims_no_more_than_its_own_rows_have_reached() {
    let tables: [(&str, &[&str]); 3] = [
        ("tasks", &["id", "team", "rank"]),
        ("comments", &["id", "task", "likes"]),
        ("members", &["id", "team", "member"]),
    ];
    let mut tuning = Tuning::default().with_limits(LIMITS);
    tuning.sorting_work = Threshold::new(1000);
    let node = &mut Node::tuned(Database::new(&tables), tuning);
    let members = (0..USERS).map(|user| row(MEMBERS, user, [0, user]));
    let thread = (1..2000).map(|id| row(COMMENTS, id, [1, id % 97]));
    let others = [row(TASKS, 0, [0, 0]), row(TASKS, 2, [1, 0]), row(COMMENTS, 0, [0, 0])];
    commit(node, members.chain(thread).chain(others));
    let subscriptions = Vec::from_iter((0..USERS).map(|user| {
        let tasks = shape("tasks", &format!("team IN (SELECT team FROM members WHERE member = {user})"));
        open_with(node, tasks, "true ORDER BY likes LIMIT 2")
    }));
    node.effects.clear();

    let mut write = |writes: Vec<_>| {
        node.log.extend(node.database.commit(writes, usize::MAX));
        node.follow_all();
        node.work_until_idle();
        node.database.position
    };
    let entered = write(vec![row(TASKS, 1, [0, 0])]);
    let moved = write((0..USERS).map(|user| row(MEMBERS, USERS + user, [1, user])).collect());
    let liked = write(vec![row(COMMENTS, 0, [0, 5])]);
    while let Some(index) = node.reads.iter().position(|(_, read)| {
        node.database.catalog.arrangements[&read.groups[0].arrangement].0.table == TableId(COMMENTS)
    }) {
        node.answer(index);
        node.work_until_idle();
    }
    assert!(!node.reads.is_empty(), "the move is still being read");
    node.settle();
    node.step(Input::Tick);
    node.settle();

    for id in subscriptions {
        let (mut claimed, mut positions) = (Position::default(), Vec::new());
        for effect in &node.effects {
            let Effect::Deliver { subscription, through, events } = effect else { continue };
            if *subscription == id {
                // A tail takes an event at or before an earlier claim for one that it has already.
                positions.extend(events.iter().map(|it| it.candidate.position).filter(|at| *at > claimed));
                claimed = claimed.max(*through);
            }
        }
        positions.dedup();
        assert_eq!(positions, [entered, moved, liked]);
    }
}
