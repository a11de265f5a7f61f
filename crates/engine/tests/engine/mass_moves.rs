//! When many users gain the same rows, the work of finding those rows is not repeated for each of them.

use std::collections::{BTreeMap, BTreeSet};

use sv_engine::{Effect, Input, Operation, Progress, SubscriptionId, Threshold, Tuning};

use crate::database::{Database, Write, values};
use crate::moves::{follow, row};
use crate::node::{LIMITS, Node};
use crate::related_rows::read_and_given;
use crate::stories::{TABLES, VISIBLE};

const USERS: i64 = 200;
/// The large team, or project. Its projects, or tasks, are numbered from here too.
const LARGE: i64 = 1000;
const SIZE: i64 = 8000;
/// Here the table of members names projects.
const DIRECT: &str = "project IN (SELECT team FROM members WHERE member = ?)";
const WINDOW: &str = "ORDER BY id DESC LIMIT 5";

struct Crowd {
    node: Node,
    /// Each user's tasks.
    tasks: BTreeMap<SubscriptionId, BTreeSet<i64>>,
}

#[derive(Debug)]
struct Work {
    locating: i64,
    turns: i64,
    longest_turn: i64,
}

/// Each user has a team, a project and a task, which all have the user's number. User 0 is in the large team.
fn crowd(filter: &str, large: impl Iterator<Item = Write>) -> Crowd {
    tuned_crowd(Tuning::default(), filter, large)
}

fn tuned_crowd(tuning: Tuning, filter: &str, large: impl Iterator<Item = Write>) -> Crowd {
    let own = (1..=USERS).flat_map(|user| [0, 1, 2].map(|table| row(table, user, [user, user])));
    let mut node = Node::tuned(Database::new(&TABLES), tuning.with_limits(LIMITS));
    node.log.extend(node.database.commit(own.chain(large).chain([row(2, 0, [LARGE, 0])]), usize::MAX));
    node.follow_all();
    follow(&mut node, &filter.replace('?', "0"));
    let open = |user: i64| (follow(&mut node, &filter.replace('?', &user.to_string())), [user].into());
    Crowd { tasks: (1..=USERS).map(open).collect(), node }
}

fn large_project() -> impl Iterator<Item = Write> {
    (LARGE..LARGE + SIZE).map(|id| row(0, id, [LARGE, i64::from(id == LARGE)]))
}

fn large_team() -> impl Iterator<Item = Write> {
    (LARGE..LARGE + SIZE).flat_map(|id| [row(0, id, [id, 0]), row(1, id, [LARGE, id])])
}

fn joins(user: i64) -> Write {
    row(2, -user, [LARGE, user])
}

fn changes_teams(user: i64) -> Write {
    row(2, user, [LARGE, user])
}

fn last_five() -> BTreeSet<i64> {
    (LARGE + SIZE - 5..LARGE + SIZE).collect()
}

impl Crowd {
    /// Writes a row for each user, so many to a commit, after which each must have the `expected` tasks.
    fn work(mut self, write: fn(i64) -> Write, per_commit: i64, expected: BTreeSet<i64>) -> Work {
        let node = &mut self.node;
        let before = node.engine.statistics().counters;
        for users in Vec::from_iter(1..=USERS).chunks(per_commit as usize) {
            node.log.extend(node.database.commit(users.iter().copied().map(write), usize::MAX));
        }
        node.follow_all();
        let longest_turn = longest_turn(node);
        for effect in &node.effects {
            let Effect::Deliver { subscription, events, .. } = effect else { continue };
            let tasks = self.tasks.get_mut(subscription).unwrap();
            for event in events.iter() {
                let id = values(event.candidate.after.as_ref().or(event.candidate.before.as_ref()).unwrap())
                    [0]
                .unwrap();
                assert!(if event.operation == Operation::Insert {
                    tasks.insert(id)
                } else {
                    tasks.remove(&id)
                });
            }
        }
        self.tasks.values().for_each(|tasks| assert_eq!(*tasks, expected));
        let after = node.engine.statistics().counters;
        let locating = (after.locating_work - before.locating_work) as i64;
        Work { locating, turns: (after.work - before.work) as i64, longest_turn }
    }
}

#[test]
fn windows_that_gain_a_large_project_take_only_its_first_rows() {
    for (write, per_commit) in [joins, changes_teams].into_iter().flat_map(|it| [(it, USERS), (it, 1)]) {
        let work = crowd(&format!("{DIRECT} {WINDOW}"), large_project()).work(write, per_commit, last_five());
        assert!(
            work.turns < 2000 * USERS && work.longest_turn < SIZE,
            "with {per_commit} users to a commit: {work:?}"
        );
    }
}

#[test]
fn plain_shapes_that_gain_a_large_project_together_share_its_rows() {
    for per_commit in [USERS, USERS / 2] {
        let crowd = crowd(&format!("assignee > 0 AND {DIRECT}"), large_project());
        let work = crowd.work(changes_teams, per_commit, [LARGE].into());
        assert!(work.longest_turn < 8 * SIZE, "{work:?}");
    }
}

#[test]
fn a_page_whose_rows_many_moves_need_is_taken_in_several_turns() {
    let mut tuning = Tuning::default();
    tuning.values_per_step = Threshold::new(4000);
    tuning.values_before_cut = Threshold::new(4000);
    tuning.groups_per_page = Threshold::new(4000);
    let work = tuned_crowd(tuning, DIRECT, large_project().take(1000)).work(
        changes_teams,
        1,
        (LARGE..LARGE + 1000).collect(),
    );
    assert!(work.longest_turn < 8000, "{work:?}");
}

#[test]
fn users_who_come_from_different_teams_share_the_list_of_the_large_team_s_groups() {
    for per_commit in [USERS, 1] {
        let crowd = crowd(&format!("{VISIBLE} {WINDOW}"), large_team());
        let work = crowd.work(changes_teams, per_commit, last_five());
        assert!(work.locating < 10 * SIZE, "with {per_commit} users to a commit: {work:?}");
    }
}

/// Each user's guard is a view of its own, so they cannot share a list.
#[test]
fn the_lists_of_one_step_have_a_bound_together() {
    let filter = format!("{VISIBLE} AND EXISTS (SELECT 1 FROM members WHERE id = ?) {WINDOW}");
    let mut crowd = crowd(&filter, large_team().chain((1..=USERS).map(joins)));
    crowd.tasks.values_mut().for_each(|tasks| *tasks = last_five());
    let work = crowd.work(|user| (2, user, None), USERS, BTreeSet::new());
    assert!(work.locating < 8 * Tuning::default().values_per_step.get() as i64, "{work:?}");
}

#[test]
fn users_who_resume_after_changing_teams_share_the_list_too() {
    let Crowd { mut node, tasks } = crowd(&format!("{VISIBLE} {WINDOW}"), large_team());
    tasks.into_keys().for_each(|id| node.step(Input::Unsubscribe(id)));
    let from = Progress::Through(node.engine.mark().frontier());
    node.log.extend(node.database.commit((1..=USERS).map(changes_teams), usize::MAX));
    node.follow_all();
    for user in 1..=USERS {
        let subscription =
            node.subscribe("tasks", &format!("{VISIBLE} {WINDOW}").replace('?', &user.to_string()));
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
    }
    let longest = longest_turn(&mut node);
    let is_exact = |it: &&Effect| matches!(it, Effect::CaughtUp { events, .. } if events.len() == 1 + 5);
    assert_eq!(node.effects.iter().filter(is_exact).count() as i64, USERS);
    assert!(longest < 10 * SIZE, "a turn took {longest} units of work");
}

/// Settles the node.
fn longest_turn(node: &mut Node) -> i64 {
    let mut longest = 0;
    while node.engine.has_work() || !node.reads.is_empty() {
        let done = node.engine.work_done();
        if node.engine.has_work() {
            node.step(Input::Work)
        } else {
            node.answer(0)
        }
        longest = longest.max(node.engine.work_done() - done);
    }
    longest as i64
}

#[test]
fn a_large_project_is_not_routed_in_one_step_for_each_of_many_commits() {
    let node = &mut crowd(DIRECT, large_project()).node;
    (1..=USERS).for_each(|user| node.log.extend(node.database.commit([joins(user)], usize::MAX)));
    node.effects.clear();
    node.follow_all();
    node.settle();
    let behind = node.effects.iter().filter(|it| matches!(it, Effect::FellBehind { .. })).count();
    assert_eq!(behind, USERS as usize, "each read would route 200,000 rows at once");
}

/// The node holds the log while its live moves have, or are expected to have, more rows than its buffer.
#[test]
fn moves_that_repeat_a_large_project_leave_little_for_the_log_to_wait_for() {
    for commits_per_batch in [1, 40, USERS as usize] {
        let node = &mut crowd(DIRECT, large_project()).node;
        (1..=USERS).for_each(|user| node.log.extend(node.database.commit([joins(user)], usize::MAX)));
        node.effects.clear();
        let before = node.engine.work_done();
        while !node.log.is_empty() {
            node.follow(commits_per_batch);
        }
        node.settle();
        let work = (node.engine.work_done() - before) as i64;
        let behind = node.effects.iter().filter(|it| matches!(it, Effect::FellBehind { .. })).count() as i64;
        let given = read_and_given(node).1 as i64;
        assert_eq!(given, (USERS - behind) * SIZE);
        assert!(
            given < 50 * SIZE && work < 10 * given + SIZE,
            "with {commits_per_batch} commits to a batch, {given} rows took {work} units of work"
        );
    }
}

/// The team has twice `moved` tasks, and each window shows the latest five of the ten that pass its filter. Ten
/// commits each give the team a project with `moved` more, or take it away. Returns how often a window read again.
fn refills_under_filters(tuning: Tuning, moved: i64, is_backlog: bool) -> u64 {
    let node = &mut Node::tuned(Database::new(&TABLES), tuning.with_limits(LIMITS));
    let tasks = (0..3 * moved).map(|id| row(0, id, [i64::from(id % 3 == 0), id % (moved / 5)]));
    node.log.extend(node.database.commit(tasks.chain([row(1, 0, [0, 0]), row(2, 0, [0, 0])]), usize::MAX));
    node.follow_all();
    for wanted in 0..20 {
        follow(node, &format!("assignee + 0 = {wanted} AND {} {WINDOW}", VISIBLE.replace('?', "0")));
    }
    let before = node.engine.statistics().counters.window_refills;
    for commit in 0..10 {
        node.log.extend(node.database.commit([row(1, 1, [commit % 2, 1])], usize::MAX));
        if !is_backlog || commit == 9 {
            node.follow_all();
            node.settle();
        }
    }
    assert!(read_and_given(node).1 >= 20 * 10 * 2);
    node.engine.statistics().counters.window_refills - before
}

#[test]
fn filtered_windows_do_not_read_again_for_a_move_of_some_thousand_rows() {
    for is_backlog in [false, true] {
        assert_eq!(refills_under_filters(Tuning::default(), 2000, is_backlog), 0);
        let mut sparing_nothing = Tuning::default();
        sparing_nothing.local_rows = Threshold::new(1);
        assert!(refills_under_filters(sparing_nothing, 2000, is_backlog) >= 20);
    }
}

#[test]
#[should_panic(expected = "windows read again")]
fn known_issue_nor_do_they_for_a_move_of_twenty_thousand() {
    assert_eq!(refills_under_filters(Tuning::default(), 20_000, false), 0, "windows read again");
}
