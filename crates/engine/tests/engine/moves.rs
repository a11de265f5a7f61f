//! How much is read and listed for a move.

use std::collections::HashMap;
use std::time::Duration;

use sv_engine::{Effect, Input, SubscriptionId, TICK};

use crate::database::{Database, Write};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

pub fn row(table: u32, id: i64, cells: [i64; 2]) -> Write {
    (table, id, Some(cells.map(Some).into()))
}

pub fn node_with(writes: impl Iterator<Item = Write>) -> Node {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
    node
}

pub fn follow(node: &mut Node, filter: &str) -> SubscriptionId {
    let subscription = node.subscribe("tasks", filter);
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    (node.turns, node.effects) = Default::default();
    subscription
}

fn delivered(node: &Node) -> usize {
    let count = |effect: &Effect| if let Effect::Deliver { events, .. } = effect { events.len() } else { 0 };
    node.effects.iter().map(count).sum()
}

/// Hides three of 2,000 rows, one at a time. Returns how many rows are delivered, and how many are read.
fn hide_three_rows(condition: &str) -> (usize, usize) {
    hide_rows(&format!("project = 1 AND {condition}"), &[], [1, 2, 3].map(|id| row(2, id, [1, id])))
}

/// The same for any commits, with some further tasks.
fn hide_rows(filter: &str, others: &[Write], commits: impl IntoIterator<Item = Write>) -> (usize, usize) {
    let node = &mut node_with((0..2000).map(|id| row(0, id, [1, id])).chain(others.iter().cloned()));
    follow(node, filter);
    for write in commits {
        node.log.extend(node.database.commit([write], usize::MAX));
        node.follow_all();
        node.settle();
    }
    let rows = |effect: &Effect| match effect {
        Effect::Read { request, .. } => {
            node.database.read(&request.groups, request.want.clone(), None, usize::MAX).items.len()
        }
        _ => 0,
    };
    (delivered(node), node.effects.iter().map(rows).sum())
}

#[test]
fn not_exists_on_two_columns_reads_only_the_rows_that_it_hides() {
    let hidden = "SELECT 1 FROM members m WHERE m.team = tasks.project AND m.member = tasks.assignee";
    assert_eq!(hide_three_rows(&format!("NOT EXISTS ({hidden} AND m.id IN (1, 2, 3))")), (3, 3));
}

#[test]
#[should_panic(expected = "the whole shape was read")]
fn known_issue_not_in_on_two_columns_reads_all_the_rows() {
    let hidden = "SELECT team, member FROM members WHERE id IN (1, 2, 3)";
    let (delivered, read) = hide_three_rows(&format!("(project, assignee) NOT IN ({hidden})"));
    assert_eq!(delivered, 3);
    assert!(read < 1000, "the whole shape was read: {read} rows");
}

const NOT_HIDDEN: &str = "(project, assignee) NOT IN (SELECT team, member FROM members)";

#[test]
fn not_in_reads_only_a_values_group_if_no_row_with_a_null_can_move() {
    let nulls = [[Some(1), None], [None, Some(2)], [None, None], [Some(2), None], [None, Some(9)]];
    let mut others = Vec::from_iter((5000..).zip(nulls).map(|(id, cells)| (0, id, Some(cells.into()))));
    let commits = || (1..=3).map(|id| row(2, id, [1, id])).chain((1..=3).map(|id| (2, id, None)));
    let by_key = "project = 1 AND (project, id) NOT IN (SELECT team, member FROM members)";
    assert_eq!(hide_rows(by_key, &others, commits()), (6, 6));
    // The first three tasks with a NULL leave and come back too.
    assert_eq!(hide_rows(NOT_HIDDEN, &others, commits()).0, 12);

    // This value keeps `(1, NULL)` unknown throughout.
    others.push(row(2, 9, [1, 9]));
    assert_eq!(hide_rows(&format!("project = 1 AND {NOT_HIDDEN}"), &others, commits()), (6, 6));
    let correlated = "assignee NOT IN (SELECT member FROM members m WHERE m.team = tasks.project)";
    assert_eq!(hide_rows(correlated, &others, commits()), (6, 6));
}

#[test]
#[should_panic(expected = "the whole shape was read")]
fn known_issue_it_reads_all_the_rows_for_a_value_that_has_a_null() {
    let (delivered, read) = hide_rows(NOT_HIDDEN, &[], [(2, 1, Some(vec![None, Some(7)]))]);
    assert_eq!(delivered, 1);
    assert!(read < 1000, "the whole shape was read: {read} rows");
}

const PROJECTS: i64 = 8000;
const USERS: i64 = 40;

/// Team 1 has many projects, with a task each, and user 0 is its member.
fn large_team() -> impl Iterator<Item = Write> {
    (0..PROJECTS).flat_map(|id| [row(0, id, [id, 0]), row(1, id, [1, id])]).chain([row(2, 0, [1, 0])])
}

#[test]
fn users_who_join_a_large_team_one_commit_at_a_time_share_its_list_of_groups() {
    let node = &mut node_with(large_team());
    for user in 0..=USERS {
        follow(node, &format!("{} ORDER BY id LIMIT 5", VISIBLE.replace('?', &user.to_string())));
    }
    for user in 1..=USERS {
        node.log.extend(node.database.commit([row(2, user, [1, user])], usize::MAX));
        node.follow_all();
    }
    node.settle();
    let groups = |it: &Effect| if let Effect::Read { request, .. } = it { request.groups.len() } else { 0 };
    let lists = node.effects.iter().map(groups).sum::<usize>() as i64 / PROJECTS;
    assert_eq!(delivered(node) as i64, 5 * USERS);
    assert!(lists <= 8, "the team's groups were listed {lists} times");
}

#[test]
fn a_guard_that_flips_lists_a_team_s_groups_once_for_all_its_members() {
    let members = (1..=USERS).map(|user| row(2, user, [1, user]));
    let node = &mut node_with(large_team().chain(members).chain([row(2, 1000, [2, 1000])]));
    for user in 1..=USERS {
        let (visible, guard) =
            (VISIBLE.replace('?', &user.to_string()), "SELECT 1 FROM members WHERE id = 1000");
        follow(node, &format!("{visible} AND EXISTS ({guard}) ORDER BY id LIMIT 5"));
    }
    node.log.extend(node.database.commit([(2, 1000, None)], usize::MAX));
    node.follow_all();
    node.settle();
    let work = node.engine.statistics().counters.locating_work as i64;
    assert_eq!(delivered(node) as i64, 5 * USERS);
    assert!(work < 10 * PROJECTS, "it took {work} units of work");
    assert!(node.turns < USERS as usize, "the windows took {} turns to find that they are empty", node.turns);
}

/// Users 1 and 2 join the team in one transaction, and user 3 in the next. One of the first two goes away while the
/// rows are being read, and that user's view is dropped. Returns how many events the other two are given.
fn joins_while_one_goes_away(filter: impl Fn(i64) -> String, gone: usize) -> usize {
    let tasks = (0..100).flat_map(|id| [row(0, id, [id, id % 20]), row(1, id, [1, id])]);
    let node = &mut node_with(tasks.chain([row(2, 0, [1, 0])]));
    let subscriptions = [0, 1, 2, 3].map(|user| follow(node, &filter(user)));
    node.log.extend(node.database.commit([1, 2].map(|user| row(2, user, [1, user])), usize::MAX));
    node.log.extend(node.database.commit([row(2, 3, [1, 3])], usize::MAX));
    node.follow_all();
    node.step(Input::Unsubscribe(subscriptions[gone]));
    (0..10).for_each(|_| node.step(Input::Tick));
    node.settle();
    delivered(node)
}

#[test]
fn a_window_is_filled_though_another_that_joined_with_it_goes_away() {
    let filter = |user: i64| format!("{} ORDER BY id LIMIT 5", VISIBLE.replace('?', &user.to_string()));
    assert_eq!([1, 2].map(|gone| joins_while_one_goes_away(filter, gone)), [10, 10]);
}

#[test]
fn a_user_s_own_rows_move_in_though_another_who_joined_with_them_goes_away() {
    let filter = |user: i64| format!("assignee = {user} AND {}", VISIBLE.replace('?', &user.to_string()));
    assert_eq!([1, 2].map(|gone| joins_while_one_goes_away(filter, gone)), [10, 10]);
}

/// Each read of the store takes 0.9 s. At every tick a team of 33,000 projects gains another, and a task in user 0's
/// window is edited. At every third, a user may join the team. Returns the longest that user 0 waited for an edit.
fn longest_wait_on_a_slow_store(users_join: bool) -> Duration {
    const LARGE: i64 = 33_000;
    const TICKS: i64 = 45;
    let tasks = (0..LARGE + TICKS).map(|id| row(0, id, [id, 0]));
    let node =
        &mut node_with(tasks.chain((0..LARGE).map(|id| row(1, id, [1, id]))).chain([row(2, 0, [1, 0])]));
    let window = |user: i64| format!("{} ORDER BY id LIMIT 5", VISIBLE.replace('?', &user.to_string()));
    let member = Vec::from_iter((0..=TICKS / 3).map(|user| follow(node, &window(user))))[0];
    let (mut asked, mut edited, mut longest) = (HashMap::new(), HashMap::new(), Duration::ZERO);
    for tick in 0..2 * TICKS {
        node.now += TICK;
        node.step(Input::Tick);
        if tick < TICKS {
            let (project, user) = (LARGE + tick, 1 + tick / 3);
            let join = Some(row(2, user, [1, user])).filter(|_| users_join && tick % 3 == 0);
            for write in join.into_iter().chain([row(1, project, [1, project]), row(0, 0, [0, 1 + tick])]) {
                node.log.extend(node.database.commit([write], usize::MAX));
            }
            edited.insert(node.database.position, node.now);
            node.follow_all();
        }
        loop {
            node.work_until_idle();
            let mut is_due = |read| node.now - *asked.entry(read).or_insert(node.now) >= 9 * TICK;
            let due = Vec::from_iter(node.reads.iter().map(|(read, _)| is_due(*read)));
            let Some(index) = due.iter().position(|it| *it) else { break };
            node.answer(index);
        }
        for effect in node.effects.drain(..) {
            if let Effect::Deliver { subscription, events, .. } = effect
                && subscription == member
            {
                let times = events.iter().filter_map(|event| edited.remove(&event.candidate.position));
                longest = times.map(|then| node.now - then).fold(longest, Duration::max);
            }
        }
    }
    assert!(edited.is_empty(), "{} edits never came", edited.len());
    longest
}

/// The team's small moves are merged with the joins, which wait for the reads of earlier joins.
#[test]
#[should_panic(expected = "a member waits for the joins of others")]
fn known_issue_joins_of_a_large_team_multiply_a_slow_store_s_delay_for_its_windows() {
    assert_eq!(longest_wait_on_a_slow_store(false), 9 * TICK);
    let wait = longest_wait_on_a_slow_store(true);
    assert!(wait <= Duration::from_secs(2), "a member waits for the joins of others: {wait:?}");
}
