//! What it costs to catch up on a backlog, in work that the engine counts.

use sv_engine::{Effect, Input, Limits, Progress, SubscriptionId};
use sv_model::Position;

use crate::database::{Database, Write};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
}

fn put(table: u32, id: i64, first: i64, second: i64) -> Write {
    (table, id, Some(vec![Some(first), Some(second)]))
}

/// Asks for pages until the client is at the frontier. Returns how many events it got, and how many groups were read.
fn catch_up(node: &mut Node, subscription: SubscriptionId, from: Position) -> (usize, usize) {
    let (mut from, mut events, mut groups) = (Progress::Through(from), 0, 0);
    while from.complete() < node.engine.mark().frontier() {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.settle();
        for effect in std::mem::take(&mut node.effects) {
            match effect {
                Effect::Read { request, .. } => groups += request.groups.len(),
                Effect::CaughtUp { events: page, reached, .. } => {
                    (events, from) = (events + page.len(), reached)
                }
                Effect::Refused { reason, .. } => panic!("refused: {reason:?}"),
                _ => {}
            }
        }
    }
    (events, groups)
}

/// A user joins and leaves a team several times. Each of its projects has one task.
fn groups_read_for_each_event(projects: i64) -> usize {
    let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 200, ..LIMITS });
    commit(&mut node, (0..projects).flat_map(|id| [put(0, id, id, 0), put(1, id, 1, id)]));
    let subscription = node.subscribe("tasks", &VISIBLE.replace('?', "7"));
    let from = node.engine.mark().frontier();
    for member in [7, 8, 7, 8] {
        commit(&mut node, [put(2, 0, 1, member)]);
    }
    let (events, groups) = catch_up(&mut node, subscription, from);
    assert_eq!(events as i64, 4 * projects);
    groups / events
}

#[test]
fn small_pages_do_not_make_each_event_cost_more_under_a_larger_subquery() {
    let (few, many) = (groups_read_for_each_event(50), groups_read_for_each_event(400));
    assert!(many <= 2 * few, "each event took {few} groups under 50 projects, and {many} under 400");
}
