//! A transaction that is promised in time stays live. The sizes are a 128th of the promised ones, and of the default buffer.

use std::time::Duration;

use sv_engine::{Input, Limits, SubscriptionId};
use sv_model::{Change, Row, TableId};

use crate::bystanders::{commit, events_of, visible};
use crate::database::Database;
use crate::moves::{follow, row};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

const BUFFER_BYTES: usize = 1 << 20;
const ROWS: usize = 250_000 / 128;
const BYTES: usize = 50_000_000 / 128;

fn node() -> Node {
    Node::new(Database::new(&TABLES), Limits { buffer_bytes: BUFFER_BYTES, ..LIMITS })
}

/// Updates tasks of project 1 and assignee 1, and returns the most that the engine held before it did any work.
fn update(node: &mut Node, rows: usize, bytes: usize, part: usize) -> usize {
    let version = |id: usize, project: &str| {
        let (id, padding) = (id.to_string(), "x".repeat(bytes / rows));
        Some(Row::new([&id, project, "1", &padding].map(|cell| Some(cell.as_bytes()))))
    };
    let change = |id| Change { table: TableId(0), old: version(id, "2"), new: version(id, "1") };
    node.log.extend(node.database.publish((0..rows).map(change).collect(), None, part));
    let mut most = 0;
    while !node.log.is_empty() {
        node.follow(1);
        most = most.max(node.engine.buffered_bytes());
    }
    most
}

fn are_live(node: &Node, readers: &[SubscriptionId]) -> bool {
    readers.iter().all(|id| node.engine.position_of(*id).is_some())
}

#[test]
fn the_largest_transaction_stays_live_if_it_is_read_by_two_keys() {
    let mut node = node();
    let readers = ["project = 1", "assignee = 1"].map(|filter| follow(&mut node, filter));
    commit(&mut node, (0..1953).map(|id| row(0, id, [1, 1])));
    node.settle();
    assert_eq!(readers.map(|reader| events_of(&node, reader)), [1953; 2], "somebody has to catch up");
}

#[test]
fn any_transaction_up_to_the_largest_stays_live_under_several_keys() {
    let filters = ["project = 1", "assignee = 1", "project = 1 AND assignee = 1", "id >= 0", "id + 1 > 0"];
    for (rows, bytes) in [(ROWS, 0), (ROWS, BYTES), (20, BYTES), (ROWS / 3, BYTES / 3)] {
        for part in [7, usize::MAX] {
            let mut node = node();
            let readers = filters.map(|filter| follow(&mut node, filter));
            update(&mut node, rows, bytes, part);
            node.settle();
            assert_eq!(readers.map(|id| events_of(&node, id)), [rows; 5], "{rows} rows of {bytes} bytes");
        }
    }
}

#[test]
fn so_do_two_in_a_row_while_a_view_is_loading() {
    let mut node = node();
    commit(&mut node, [row(1, 0, [5, 1])]);
    let readers = ["assignee = 1".into(), visible(0)].map(|filter: String| follow(&mut node, &filter));
    commit(&mut node, [row(2, 0, [5, 0])]);
    (0..2).for_each(|_| _ = update(&mut node, ROWS, BYTES, 100));
    node.settle();
    assert_eq!(readers.map(|id| events_of(&node, id)), [2 * ROWS; 2]);
}

#[test]
fn a_larger_transaction_is_given_up_as_soon_as_it_is_known_to_be_larger() {
    for (rows, bytes) in [(4 * ROWS, 0), (ROWS, 4 * BYTES)] {
        let mut node = node();
        let readers = [follow(&mut node, "project = 1")];
        assert!(update(&mut node, rows, bytes, 10) < 2 * BUFFER_BYTES);
        assert!(!are_live(&node, &readers));
        assert_eq!(node.engine.buffer_limit(), BUFFER_BYTES);
    }
}

#[test]
fn the_room_is_bounded_and_ends_and_small_transactions_get_none() {
    let mut node = node();
    let readers = [follow(&mut node, "project = 1")];
    let most = (0..20).map(|_| update(&mut node, ROWS, BYTES, 100)).max();
    assert!(most <= Some(8 * BUFFER_BYTES) && !are_live(&node, &readers));
    node.now += Duration::from_secs(10);
    node.step(Input::Tick);
    follow(&mut node, "assignee = 1");
    assert!((0..100).all(|_| update(&mut node, ROWS / 20, 0, 100) <= BUFFER_BYTES));
    assert_eq!(node.engine.buffer_limit(), BUFFER_BYTES);
}

/// Each reader has an index of its own, on one more column. The rows have the promised bytes.
fn stays_live_under(keys: usize) -> bool {
    let columns = Vec::from_iter((0..=keys).map(|number| format!("c{number}")));
    let database = Database::new(&[("tasks", &Vec::from_iter(columns.iter().map(String::as_str)))]);
    let mut node = Node::new(database, Limits { buffer_bytes: BUFFER_BYTES, ..LIMITS });
    let readers = Vec::from_iter(columns[1..].iter().map(|it| follow(&mut node, &format!("{it} = 1"))));
    let padding = "x".repeat(BYTES / ROWS - 2 * keys);
    let insert = |id: usize| {
        let id = id.to_string();
        let cells = [id.as_str()].into_iter().chain(vec!["1"; keys]).chain([padding.as_str()]);
        Change { table: TableId(0), old: None, new: Some(Row::new(cells.map(|it| Some(it.as_bytes())))) }
    };
    node.log.extend(node.database.publish((0..ROWS).map(insert).collect(), None, 100));
    node.follow_all();
    node.settle();
    readers.iter().all(|id| events_of(&node, *id) == ROWS)
}

#[test]
fn there_is_room_for_ten_keys() {
    assert!(stays_live_under(10));
}

#[test]
#[should_panic(expected = "has to catch up")]
fn known_issue_the_largest_transaction_outgrows_its_room_if_it_is_read_by_sixteen_keys() {
    assert!(stays_live_under(16), "somebody has to catch up");
}
