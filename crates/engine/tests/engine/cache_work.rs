//! What a batch of the log spends on summaries and tallies, while all clients wait.

use sv_query::Grouping;

use crate::database::Write;
use crate::moves::{follow, node_with, row};
use crate::node::Node;

const MEMBERS: i64 = 300;
const TASKS: i64 = 1000;

fn cache_work(node: &mut Node, writes: impl Iterator<Item = Write>) -> i64 {
    let before = node.engine.statistics().counters.cache_work;
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
    (node.engine.statistics().counters.cache_work - before) as i64
}

/// Project 0 has many members. Only user 0, who is not one of them, has enough projects for a cache. Returns the work of
/// updating all the tasks of project 0.
fn update_beside_a_large_view(select: Option<&str>, rest: &str) -> i64 {
    let own = (TASKS..TASKS + 5000).flat_map(|id| [row(0, id, [id, 0]), row(2, id, [id, 0])]);
    let members = (1..=MEMBERS).map(|user| row(2, user, [0, user]));
    let node = &mut node_with((0..TASKS).map(|id| row(0, id, [0, 0])).chain(members).chain(own));
    node.grouping = Grouping::new(None, select, None).unwrap();
    for user in 0..=MEMBERS {
        follow(node, &format!("project IN (SELECT team FROM members WHERE member = {user}) {rest}"));
    }
    node.fill_caches();
    assert!(cache_work(node, [row(0, TASKS, [TASKS, 1])].into_iter()) > 2, "user 0 has no cache");
    cache_work(node, (0..TASKS).map(|id| row(0, id, [0, 1])))
}

#[test]
fn a_changed_row_does_not_visit_the_views_that_have_no_summary() {
    let work = update_beside_a_large_view(None, "ORDER BY id LIMIT 5");
    assert!(work < MEMBERS, "it took {work} units of work");
}

#[test]
fn a_changed_row_does_not_visit_the_views_that_have_no_tally() {
    let work = update_beside_a_large_view(Some("sum(assignee) AS total"), "");
    // The project's own group has a tally.
    assert!(work < 10 * TASKS, "it took {work} units of work");
}

#[test]
fn the_tallies_of_all_plans_have_one_budget() {
    let [some, twice_as_many] = [250, 500].map(|plans| {
        let node = &mut node_with((0..TASKS).map(|id| row(0, id, [0, 0])));
        for plan in 0..plans {
            let select = format!("sum(assignee + {plan}) AS total");
            node.grouping = Grouping::new(None, Some(&select), None).unwrap();
            follow(node, "project = 0");
        }
        node.fill_caches();
        cache_work(node, (0..TASKS).map(|id| row(0, id, [0, 1])))
    });
    assert!(some > 100 * TASKS && twice_as_many < some + TASKS, "{some} and {twice_as_many} units of work");
}
