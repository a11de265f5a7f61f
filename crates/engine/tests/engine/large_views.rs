//! The groups of a very large subquery are listed over many turns, while the log goes on.

use std::collections::BTreeMap;

use sv_engine::{Effect, Input, Progress, SubscriptionId};
use sv_model::{Position, TableId, Want};

use crate::database::{Database, Write};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

const PROJECTS: i64 = 110_000;

fn put(table: u32, id: i64, first: i64, second: i64) -> Write {
    (table, id, Some(vec![Some(first), Some(second)]))
}

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
}

#[test]
fn no_turn_lists_all_the_groups_and_they_are_those_of_the_position_that_is_read() {
    let mut fresh = Node::new(Database::new(&TABLES), LIMITS);
    commit(&mut fresh, (0..PROJECTS).map(|id| put(1, id, 0, id)));
    for (round, (condition, order, resumes)) in (0..).zip([
        ("", " ORDER BY id LIMIT 5", false),
        ("", " ORDER BY id LIMIT 5", true),
        ("", "", true),
        (" AND id + 0 >= 0", " ORDER BY id LIMIT 5", false),
        ("", "", false),
    ]) {
        fresh = Node::new(fresh.database, LIMITS);
        let node = &mut fresh;
        let projects = format!("SELECT project FROM team_projects WHERE team = 0{condition}");
        let subscription = node.subscribe("tasks", &format!("project IN ({projects}){order}"));
        let before = node.engine.mark().frontier();
        commit(node, [put(0, 0, 7, round), put(0, 1, PROJECTS - 1, round), put(0, 2, PROJECTS, round)]);
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.effects.clear();
        node.step(match resumes {
            true => Input::CatchUp { request, subscription, from: Progress::Through(before) },
            false => Input::FirstSync { request, subscription, at, after: None },
        });
        // The turns are counted from when the view is loaded. The team's projects then change in each.
        let mut turns = 0;
        while node.reads.first().is_none_or(|(_, read)| read.groups.len() < 100) {
            if let Some((_, read)) = node.reads.first() {
                let is_of_view =
                    node.database.catalog.arrangements[&read.groups[0].arrangement].0.table == TableId(1);
                turns = if is_of_view { 0 } else { turns };
                node.answer(0);
            } else if turns > 3 && turns < 30 {
                commit(node, [put(1, 7, 0, PROJECTS + turns % 2)]);
            }
            node.step(Input::Work);
            turns += 1;
        }
        assert!(turns > 10, "round {round} listed its groups in {turns} turns");
        assert!(node.reads[0].1.groups.is_sorted_by(|a, b| a < b));
        node.settle();
        let rows = node.effects.iter().find_map(|effect| match effect {
            Effect::Synced { rows, .. } => Some(rows.len()),
            Effect::CaughtUp { events, .. } => Some(events.len()),
            _ => None,
        });
        assert_eq!(rows, Some(2), "round {round}");
        commit(node, [put(1, 7, 0, 7)]);
    }
}

#[test]
fn windows_that_resume_together_from_different_positions_share_one_read_of_a_large_team() {
    let node = &mut Node::new(Database::new(&TABLES), LIMITS);
    let filter = |user: i64| format!("{} ORDER BY assignee LIMIT 3", VISIBLE.replace('?', &user.to_string()));
    node.arrange("tasks", &filter(0));
    commit(node, (0..2000).flat_map(|id| [put(0, id, id, 100 + id), put(1, id, 0, id)]));
    commit(node, (0..20).map(|user| put(2, user, 0, user)));
    // Each user leaves before a transaction that takes the first project from the team, and brings in one more task.
    let mut requests = Vec::new();
    for user in 0..20 {
        requests.push((user, node.new_request(), Progress::Through(node.engine.mark().frontier())));
        commit(node, [(1, user, None)]);
    }
    for (user, request, from) in requests.clone() {
        let subscription = node.subscribe("tasks", &filter(user));
        node.step(Input::CatchUp { request, subscription, from });
    }
    node.settle();
    for (user, asked, _) in requests {
        let events = node.effects.iter().find_map(|effect| match effect {
            Effect::CaughtUp { request, events, .. } if *request == asked => Some(events.len() as i64),
            _ => None,
        });
        assert_eq!(events, Some(2 * (20 - user)));
    }
    let is_of_team = |it: &&Effect| matches!(it, Effect::Read { request, .. } if request.groups.len() > 1000);
    let reads = node.effects.iter().filter(is_of_team).count();
    assert!(reads <= 6, "the team's groups were read {reads} times");
}

#[test]
fn a_window_is_not_refused_for_a_row_that_had_gone_before_its_own_position() {
    let node = &mut Node::new(Database::new(&TABLES), LIMITS);
    let filter = |user: i64| {
        format!(
            "{} AND 10 / (assignee - {user}) > -99 ORDER BY id LIMIT 3",
            VISIBLE.replace('?', &user.to_string())
        )
    };
    node.arrange("tasks", &filter(0));
    commit(node, (0..2000).flat_map(|id| [put(0, id + 1, id, 100), put(1, id, 0, id)]));
    commit(node, [put(2, 0, 0, 0), put(2, 1, 0, 1), put(0, 0, 0, 1)]);
    let first = node.engine.mark().frontier();
    commit(node, [(0, 0, None)]);
    let second = node.engine.mark().frontier();
    commit(node, [(0, 1, None)]);
    for (user, from) in [(0, first), (1, second)] {
        let (subscription, request) = (node.subscribe("tasks", &filter(user)), node.new_request());
        node.step(Input::CatchUp { request, subscription, from: Progress::Through(from) });
    }
    node.settle();
    let answered = node.effects.iter().filter(|it| matches!(it, Effect::CaughtUp { .. }));
    assert_eq!(answered.count(), 2);
}

/// Opens a guard over a team of so many projects, for a live client. Returns the node, the subscription, and the
/// positions before and at the opening.
fn open_guard(projects: i64, order: &str) -> (Node, SubscriptionId, [Position; 2]) {
    open_guard_over_tasks(projects, 9, order)
}

/// The first projects have a task each. Nine of those have the assignee 0.
fn open_guard_over_tasks(projects: i64, tasks: i64, order: &str) -> (Node, SubscriptionId, [Position; 2]) {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    let tasks = (0..tasks).map(|id| put(0, id, id, i64::from(id >= 9)));
    commit(&mut node, (0..projects).map(|id| put(1, id, 0, id)).chain(tasks));
    let team = "project IN (SELECT project FROM team_projects WHERE team = 0)";
    let guard = "EXISTS (SELECT 1 FROM members WHERE member = 7)";
    let subscription = node.subscribe("tasks", &format!("{team} AND {guard}{order}"));
    let (request, before) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::CatchUp { request, subscription, from: Progress::Through(before) });
    node.settle();
    node.effects.clear();
    commit(&mut node, [put(2, 0, 0, 7)]);
    node.settle();
    let opened = node.engine.mark().frontier();
    (node, subscription, [before, opened])
}

#[test]
fn a_window_is_read_afresh_if_a_guard_opens_over_too_many_groups_to_list_in_one_step() {
    let (mut node, subscription, [before, _]) = open_guard(40_000, " ORDER BY id LIMIT 5");
    let request = node.new_request();
    node.step(Input::CatchUp { request, subscription, from: Progress::Through(before) });
    node.settle();
    let counts = node.effects.iter().filter_map(|effect| match effect {
        Effect::Deliver { events, .. } | Effect::CaughtUp { events, .. } => Some(events.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(counts), [5, 5]);
    let work = node.engine.statistics().counters.locating_work;
    assert!(work < 1000, "locating the move took {work} steps");
}

/// Asks for pages until the client is at the frontier. Returns how many there were, and how many events they had.
fn catch_up(node: &mut Node, subscription: SubscriptionId, from: Position) -> (usize, usize) {
    let (mut from, mut pages, mut count) = (Progress::Through(from), 0, 0);
    while from != Progress::Through(node.engine.mark().frontier()) {
        let (request, seen) = (node.new_request(), node.effects.len());
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.settle();
        pages += 1;
        for effect in &node.effects[seen..] {
            match effect {
                Effect::CaughtUp { events, reached, .. } => {
                    (from, count) = (reached.clone(), count + events.len())
                }
                Effect::Refused { reason, .. } => panic!("page {pages} was refused: {reason:?}"),
                _ => {}
            }
        }
    }
    (pages, count)
}

/// How many groups each read of rows has asked for. One step has listed them.
fn groups_of_moves(node: &Node) -> impl Iterator<Item = usize> {
    node.effects.iter().filter_map(|effect| match effect {
        Effect::Read { request, .. } if matches!(request.want, Want::Rows { .. }) => {
            Some(request.groups.len())
        }
        _ => None,
    })
}

#[test]
fn any_other_client_is_given_such_a_move_a_part_of_its_groups_at_a_time() {
    let (mut node, subscription, [before, opened]) = open_guard(270_000, "");
    assert!(node.effects.iter().any(|it| matches!(it, Effect::FellBehind { .. })));
    commit(&mut node, [put(0, 0, 0, 1)]);
    assert_eq!(catch_up(&mut node, subscription, before).1, 10);
    assert_eq!(catch_up(&mut node, subscription, opened), (1, 1));
    assert!(groups_of_moves(&node).all(|groups| groups < 100_000));
}

/// Closes and opens the guard twice. Returns how many groups are read to catch up on all five moves, of nine rows each.
fn groups_of_five_moves(node: &mut Node, subscription: SubscriptionId, before: Position) -> usize {
    for _ in 0..2 {
        commit(node, [(2, 0, None)]);
        commit(node, [put(2, 0, 0, 7)]);
    }
    assert_eq!(catch_up(node, subscription, before).1, 5 * 9);
    groups_of_moves(node).sum()
}

#[test]
fn frequent_moves_through_too_many_groups_do_not_each_read_the_empty_ones() {
    let (mut node, subscription, [before, _]) = open_guard(270_000, "");
    let groups = groups_of_five_moves(&mut node, subscription, before);
    assert!(groups < 3 * 270_000, "each move has read all the groups again: {groups} in all");
}

/// A thousand more of the groups have a row, which fails the filter. A client falls behind if such commits come faster
/// than all those groups can be read.
#[test]
#[should_panic(expected = "each move has read all the groups again")]
fn known_issue_frequent_moves_through_too_many_groups_share_no_work() {
    let (mut node, subscription, [before, _]) = open_guard_over_tasks(270_000, 1009, " AND assignee + 0 = 0");
    groups_of_five_moves(&mut node, subscription, before);
    let mut reads = BTreeMap::<_, usize>::new();
    for effect in &node.effects {
        if let Effect::Read { request, .. } = effect
            && matches!(request.want, Want::Rows { .. })
        {
            request.groups.iter().for_each(|group| *reads.entry(group).or_default() += 1);
        }
    }
    let again = reads.values().filter(|reads| **reads >= 5).count();
    assert!(again < 1000, "each move has read all the groups again: {again} of them five times");
}

#[test]
fn so_is_a_user_who_joins_a_team_of_too_many_projects() {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    let tasks = (0..270).map(|id| put(0, id, 1000 * id, 1));
    commit(&mut node, (0..270_000).map(|id| put(1, id, 0, id)).chain(tasks));
    for (user, suffix, rows) in [(7, "", 270), (8, " OR assignee = 0", 270), (9, " ORDER BY id LIMIT 5", 5)] {
        node = Node::new(node.database, LIMITS);
        let subscription = node.subscribe("tasks", &(VISIBLE.replace('?', &user.to_string()) + suffix));
        let (request, before) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::CatchUp { request, subscription, from: Progress::Through(before) });
        node.settle();
        commit(&mut node, [put(2, user, 0, user)]);
        node.settle();
        let work = node.engine.statistics().counters.locating_work;
        assert!(work < 1000, "locating the move took {work} steps");
        assert_eq!(catch_up(&mut node, subscription, before).1, rows);
        assert!(groups_of_moves(&node).all(|groups| groups < 100_000));
    }
}

/// Resumes a shape of very many groups across a transaction that takes several pages, and in which another subquery
/// loses a value. Returns the node and how many events the pages had.
fn resume_across_large_transaction() -> (Node, usize) {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    commit(&mut node, (0..270_000).map(|id| put(1, id, 0, id)).chain([put(2, 0, 0, 1), put(2, 1, 0, 2)]));
    let from = node.engine.mark().frontier();
    commit(&mut node, (0..40_000).map(|id| put(0, id, id, 1)).chain([(2, 1, None)]));
    let team = "project IN (SELECT project FROM team_projects WHERE team = 0)";
    let subscription =
        node.subscribe("tasks", &format!("{team} OR assignee IN (SELECT member FROM members)"));
    let (pages, count) = catch_up(&mut node, subscription, from);
    assert!(pages > 1);
    (node, count)
}

/// Its response has begun, so it could not be told to refetch. It would come back, and be cut off there again.
#[test]
fn a_page_inside_a_transaction_is_not_refused_for_its_many_groups_and_does_not_list_them_in_one_step() {
    let (node, events) = resume_across_large_transaction();
    assert_eq!(events, 40_000);
    let groups = Vec::from_iter(groups_of_moves(&node));
    assert!(groups.iter().all(|it| *it < 100_000) && groups.iter().sum::<usize>() < 270_000, "{groups:?}");
}
