//! Live delivery keeps no change that fails a condition for all of a plan's subscriptions.

use sv_engine::{Effect, Input, Limits, SubscriptionId};
use sv_query::Shape;

use crate::database::{Database, Write, shape};
use crate::moves::{follow, row};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

fn small_node() -> Node {
    Node::new(Database::new(&TABLES), Limits { buffer_bytes: 1 << 20, ..LIMITS })
}

/// Commits in parts, and returns how many events each of the readers is given live.
fn commit(
    node: &mut Node,
    writes: impl IntoIterator<Item = Write>,
    readers: &[SubscriptionId],
) -> Vec<usize> {
    node.effects.clear();
    node.log.extend(node.database.commit(writes, 1000));
    while !node.log.is_empty() {
        node.follow(1);
    }
    node.settle();
    let count = |reader: &SubscriptionId, effect: &Effect| match effect {
        Effect::FellBehind { .. } => panic!("a subscription has to catch up"),
        Effect::Deliver { subscription, events, .. } if subscription == reader => events.len(),
        _ => 0,
    };
    readers.iter().map(|reader| node.effects.iter().map(|effect| count(reader, effect)).sum()).collect()
}

#[test]
fn a_backfill_that_matches_nobody_leaves_everybody_live() {
    let scan = |number: i64| format!("assignee % 10 > {} AND id % 50 <> {}", 7 + number % 2, number + 1);
    let keyed = |number: i64| format!("project = 1 AND assignee % 10 = 9 AND id % 50 <> {}", number + 1);
    let node = &mut small_node();
    let readers = Vec::from_iter((0..20).flat_map(|it| [scan(it), keyed(it)]).map(|it| follow(node, &it)));
    let backfill = (1..20_000).map(|id| row(0, id, [1, 1]));
    assert_eq!(commit(node, backfill.chain([row(0, 0, [1, 9])]), &readers), [1; 40]);
    assert_eq!(commit(node, (0..20_000).map(|id| (0, id, None)), &readers), [1; 40]);
}

#[test]
fn so_does_one_of_everybody_s_rows_in_a_column_that_they_do_not_select() {
    let node = &mut small_node();
    commit(node, (0..20_000).map(|id| row(0, id, [1, 0])), &[]);
    let subscription =
        node.subscribe_to(&Shape { columns: Some("id".into()), ..shape("tasks", "project = 1") });
    let request = node.new_request();
    node.step(Input::Hydrate { request, subscription });
    node.settle();
    let backfill = (1..20_000).map(|id| row(0, id, [1, 1]));
    assert_eq!(commit(node, backfill.chain([row(0, 0, [2, 0])]), &[subscription]), [1]);
}

#[test]
fn it_does_if_each_compares_an_expression_with_a_constant_of_its_own() {
    for filter in
        ["assignee % 100 = ?", "assignee % 100 IN (?, 5?)", "assignee + 1 <= ?", "10? < assignee + 1"]
    {
        backfill_past_eight_readers(filter);
    }
}

#[test]
#[should_panic(expected = "a subscription has to catch up")]
fn known_issue_it_does_not_if_they_have_many_constants_elsewhere_in_the_condition_that_it_fails() {
    backfill_past_eight_readers("assignee % 10? = 0");
}

fn backfill_past_eight_readers(filter: &str) {
    let node = &mut small_node();
    let readers = Vec::from_iter((0..8).map(|it| follow(node, &filter.replace('?', &it.to_string()))));
    assert_eq!(commit(node, (0..20_000).map(|id| row(0, id, [1, 99])), &readers), [0; 8]);
}

#[test]
fn a_row_is_kept_if_it_passes_for_any_subscription_while_they_come_and_go() {
    type Test = fn(i64, i64) -> bool;
    let filters: [(&str, Test); 5] = [
        ("assignee + 0 < ?", |assignee, it| assignee < it),
        ("assignee + 0 >= ?", |assignee, it| assignee >= it),
        ("? >= assignee + 0", |assignee, it| it >= assignee),
        ("assignee % (? % 3 + 9) = ?", |assignee, it| assignee % (it % 3 + 9) == it),
        ("assignee + ? = 12", |assignee, it| assignee + it == 12),
    ];
    for (filter, passes) in filters {
        let (node, mut readers) = (&mut small_node(), Vec::new());
        for (round, it) in (0..).zip([5, 5, 9, 2, 7, 0, 11, 3, 3, 8, 4, 6, 6, 6, 6, 6, 6, 1]) {
            readers.push((follow(node, &filter.replace('?', &it.to_string())), it));
            if readers.len() > 6 {
                node.step(Input::Unsubscribe(readers.remove(0).0));
            }
            let rows = (0..20).map(|assignee| row(0, 100 * round + assignee, [1, assignee]));
            let count = |it| (0..20).filter(|assignee| passes(*assignee, it)).count();
            let (ids, counts): (Vec<_>, Vec<_>) = readers.iter().map(|(id, it)| (*id, count(*it))).unzip();
            assert_eq!(commit(node, rows, &ids), counts, "{filter}");
        }
    }
}

#[test]
fn every_subscription_s_constants_count_for_as_long_as_it_lasts() {
    let node = &mut small_node();
    let mut readers = Vec::from_iter((0..8).map(|it| follow(node, &format!("assignee % 100 = {it}"))));
    // The first to come leave first, so those that are left were once too many to tell apart.
    for round in 0..8 {
        let rows = (0..20).map(|assignee| row(0, 100 * round + assignee, [1, assignee]));
        assert_eq!(commit(node, rows, &readers), [1; 8]);
        node.step(Input::Unsubscribe(readers.remove(0)));
        readers.push(follow(node, &format!("assignee % 100 = {}", (5 + round) % 9)));
    }
}

#[test]
fn a_row_that_starts_and_stops_passing_is_moved_only_while_it_passes() {
    let node = &mut small_node();
    commit(node, [row(0, 0, [1, 1]), row(1, 0, [1, 1])], &[]);
    let reader = follow(node, &format!("assignee % 10 > 8 AND {}", VISIBLE.replace('?', "7")));
    let (join, leave) = (row(2, 0, [1, 7]), (2, 0, None));
    let task = |assignee| row(0, 0, [1, assignee]);
    for write in [join.clone(), task(2), task(9), leave.clone(), task(3), join, task(4), task(9), leave] {
        node.log.extend(node.database.commit([write], usize::MAX));
    }
    node.follow_all();
    node.settle();
    let events = node.effects.iter().flat_map(|effect| match effect {
        Effect::Deliver { subscription, events, .. } if *subscription == reader => &events[..],
        _ => &[],
    });
    let operations = Vec::from_iter(events.map(|event| format!("{:?}", event.operation)));
    assert_eq!(operations, ["Insert", "Delete", "Insert", "Delete"]);
}
