//! Compares what the engine counts with what it has allocated. The allocator counts for the whole process, so there is one test.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/database.rs"]
mod database;
#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/node.rs"]
mod node;

use database::{Database, shape};
use node::{LIMITS, Node};
use peak_alloc::PeakAlloc;
use sv_engine::{Effect, Input, Limits, SubscriptionId};
use sv_query::{Link, Related, Shape};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const SMALL: Limits = Limits { view_bytes: 16 << 20, window_bytes: 4 << 20, ..LIMITS };
const ROUNDS: usize = 48;

/// Task 1 has 6,000 comments. Task 2 has 12,000, which are too many to share.
fn node() -> Node {
    let tables: [(&str, &[&str]); 2] =
        [("tasks", &["id", "owner"]), ("comments", &["id", "task", "a", "b", "c"])];
    let mut node = Node::new(Database::new(&tables), SMALL);
    let tasks = [1, 2].map(|id| (0, id, Some(vec![Some(id)])));
    node.log.extend(node.database.commit((0..18_000).map(|id| comment(id, 0)).chain(tasks), usize::MAX));
    node.follow_all();
    node
}

fn comment(id: i64, c: i64) -> database::Write {
    (1, id, Some([1 + i64::from(id >= 6000), id % 97, id, c].map(Some).into()))
}

fn order(round: usize) -> String {
    let way = |place: usize| ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"][round >> (2 * place) & 3];
    format!("ORDER BY a {}, b {}, c {}", way(0), way(1), way(2))
}

fn with_comments(task: i64, comments: &str) -> Shape {
    let on = vec![("id".into(), "task".into())];
    let link = Link { name: "comments".into(), shape: "comments".into(), parent: 0, on, is_one: false };
    let relations = vec![Related { link, shape: shape("comments", comments) }];
    Shape { relations, ..shape("tasks", &format!("id = {task}")) }
}

fn open(node: &mut Node, shape: &Shape) -> SubscriptionId {
    let subscription = node.subscribe_to(shape);
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    assert!(node.effects.drain(..).any(|it| matches!(it, Effect::Synced { .. })));
    subscription
}

/// The first query stays, and each of the others goes after a change.
fn check(name: &str, shape_of: impl Fn(usize) -> Shape) {
    let mut node = node();
    open(&mut node, &shape_of(0));
    for round in 1..ROUNDS {
        let subscription = open(&mut node, &shape_of(round));
        node.log.extend(node.database.commit((0..20).map(|id| comment(id, round as i64)), usize::MAX));
        node.follow_all();
        node.settle();
        node.step(Input::Unsubscribe(subscription));
    }
    node.effects.clear();
    let (it, before) = (node.engine.statistics(), ALLOCATOR.current_usage());
    let counted = it.view_bytes
        + it.related_bytes
        + it.dropped_view_bytes
        + it.window_bytes
        + it.buffered_bytes
        + it.own_row_bytes
        + it.empty_group_bytes;
    drop(node.engine);
    let allocated = before - ALLOCATOR.current_usage();
    let most = (counted * 3 / 2 + (1 << 20)).min(SMALL.view_bytes);
    assert!(allocated <= most, "{name}: {allocated} bytes are allocated, and {counted} counted");
}

#[test]
fn what_is_allocated_under_churn_is_counted_and_bounded() {
    check("windows", |round| shape("comments", &format!("task = 1 {} LIMIT 500", order(round))));
    check("subqueries", |round| {
        shape("tasks", &format!("owner = 1 AND id IN (SELECT b FROM comments WHERE a = {round} AND c >= 0)"))
    });
    check("orders", |round| with_comments(1, &format!("b >= 0 {} LIMIT 1", order(round))));
    check("rare matches", |round| with_comments(1, &format!("b < 0 {} LIMIT 1", order(round))));
    check("hidden rows", |round| with_comments(2, &format!("b < {round}")));
}
