//! Which subscriptions share a plan.

use sv_engine::{Effect, Input};
use sv_query::Query;

use crate::database::{Database, shape};
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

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
