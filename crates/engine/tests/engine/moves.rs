//! How much is read and listed for a move.

use sv_engine::{Effect, Input};

use crate::database::{Database, Write};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

fn row(table: u32, id: i64, cells: [i64; 2]) -> Write {
    (table, id, Some(cells.map(Some).into()))
}

fn node_with(writes: impl Iterator<Item = Write>) -> Node {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
    node
}

fn follow(node: &mut Node, filter: &str) {
    let subscription = node.subscribe("tasks", filter);
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None, subset: None });
    node.settle();
    (node.turns, node.effects) = Default::default();
}

fn delivered(node: &Node) -> usize {
    let count = |effect: &Effect| if let Effect::Deliver { events, .. } = effect { events.len() } else { 0 };
    node.effects.iter().map(count).sum()
}

#[test]
fn not_exists_on_two_columns_reads_only_the_rows_that_it_hides() {
    let node = &mut node_with((0..2000).map(|id| row(0, id, [1, id])));
    let hidden = "SELECT 1 FROM members m WHERE m.team = tasks.project AND m.member = tasks.assignee";
    follow(node, &format!("project = 1 AND NOT EXISTS ({hidden} AND m.id IN (1, 2, 3))"));
    for id in 1..=3 {
        node.log.extend(node.database.commit([row(2, id, [1, id])], usize::MAX));
        node.follow_all();
        node.settle();
    }
    let rows = |effect: &Effect| match effect {
        Effect::Read { request, .. } => {
            node.database.read(&request.groups, request.want.clone(), None, usize::MAX).items.len()
        }
        _ => 0,
    };
    assert_eq!((delivered(node), node.effects.iter().map(rows).sum()), (3, 3));
}
