//! Which subscriptions share a plan, and what different plans share.

use rand::prelude::*;
use sv_engine::{Effect, Encoding, Input};
use sv_query::{Query, ReplicaMode, Shape};

use crate::database::{Database, shape, values};
use crate::moves::{node_with, row};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

#[test]
fn plans_that_differ_are_not_shared_even_if_they_have_one_digest() {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    let are_new = ["project = 1", "assignee = 1", "assignee = 2", "project = 2"].map(|filter| {
        node.arrange("tasks", filter);
        let query = Query::parse(&shape("tasks", filter)).unwrap();
        let (mut plan, params) = query.plan(node.engine.catalog(), &Default::default()).unwrap();
        plan.digest = Default::default();
        node.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
        matches!(node.effects.pop(), Some(Effect::Subscribed { is_new_plan: true, .. }))
    });
    assert_eq!(are_new, [true, true, false, false]);
}

/// What each shape is told of some random transactions, if they are all on one node.
fn transcripts(shapes: &[Shape]) -> Vec<Vec<String>> {
    let node = &mut node_with([row(1, 0, [0, 1]), row(2, 0, [0, 0])].into_iter());
    for key in ["project = 1", "assignee = 1", "assignee % 2 = 0", &VISIBLE.replace('?', "0")] {
        node.arrange("tasks", key);
    }
    let subscriptions = Vec::from_iter(shapes.iter().map(|shape| {
        let query = Query::parse(shape).unwrap();
        let (plan, params) = query.plan(node.engine.catalog(), &Default::default()).unwrap();
        node.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
        let Some(Effect::Subscribed { subscription, .. }) = node.effects.pop() else { unreachable!() };
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        node.settle();
        subscription
    }));
    let random = &mut StdRng::seed_from_u64(1);
    for round in 0..120 {
        let mut any = |end: i64| random.random_range(0..end);
        let writes = (0..3).map(|_| match any(10) {
            0 => row(1, any(2), [0, any(3)]),
            1 => (0, any(12), None),
            _ => row(0, any(12), [any(3), any(3)]),
        });
        node.log.extend(node.database.commit(writes, 2));
        if round % 4 == 3 {
            node.follow_all();
            node.settle();
        }
    }
    let mut told = vec![Vec::new(); shapes.len()];
    for effect in &node.effects {
        let Effect::Deliver { subscription, events, .. } = effect else { continue };
        let place = subscriptions.iter().position(|it| it == subscription).unwrap();
        for event in events.iter() {
            let (Shape { columns, replica, .. }, it) = (&shapes[place], &event.candidate);
            let rows = [&it.before, &it.after].map(|row| row.as_ref().map(values));
            let message =
                format!("{:?} of {rows:?} at {}: {columns:?}, {replica:?}", event.operation, it.position);
            let encoded = event.encoded(Encoding(0)).get_or_init(|| message.into_bytes().into());
            told[place].push(String::from_utf8_lossy(encoded).into_owned());
        }
    }
    told
}

#[test]
fn plans_that_share_a_change_are_each_sent_what_they_would_be_alone() {
    let filters = [
        "project = 1",
        "project = 1 AND assignee <> 0",
        "assignee = 1",
        "assignee % 2 = 0",
        "project = 1 ORDER BY assignee LIMIT 2",
        "project = 1 ORDER BY assignee DESC LIMIT 2",
        &VISIBLE.replace('?', "0"),
    ];
    let mut shapes = Vec::new();
    for (filter, replica) in
        filters.iter().flat_map(|it| [(it, ReplicaMode::default()), (it, ReplicaMode::Full)])
    {
        for columns in [None, Some("id, assignee"), Some("id, project, assignee")] {
            shapes.push(Shape { columns: columns.map(String::from), replica, ..shape("tasks", filter) });
        }
    }
    for (shape, together) in shapes.iter().zip(transcripts(&shapes)) {
        assert!(together.len() > 50, "{shape:?}");
        assert_eq!(transcripts(std::slice::from_ref(shape)), [together], "{shape:?}");
    }
}
