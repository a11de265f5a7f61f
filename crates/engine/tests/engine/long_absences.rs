//! What a client that has been away for long costs, beyond what it is then given.

use sv_engine::{Effect, Input, Progress, SubscriptionId};
use sv_model::{Change, Position, Row, TableId, Want};
use sv_query::{Query, Shape};

use crate::database::shape;
use crate::moves::{node_with, row};
use crate::node::Node;
use crate::stories::VISIBLE;

#[derive(Debug, Default)]
struct Cost {
    events: usize,
    /// Each is a round trip to the client, and at least one to the store.
    pages: usize,
    turns: usize,
    ordered_rows: usize,
}

fn resume(node: &mut Node, subscription: SubscriptionId, from: Position) -> Cost {
    node.follow_all();
    (node.turns, node.effects) = Default::default();
    let (mut from, mut cost) = (Progress::Through(from), Cost::default());
    while from.complete() < node.engine.mark().frontier() {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.settle();
        cost.pages += 1;
        for effect in std::mem::take(&mut node.effects) {
            match effect {
                Effect::Read { request: it, .. } if matches!(it.want, Want::Ordered { .. }) => {
                    let page = node.database.read(&it.groups, it.want, it.after.as_ref(), it.limit_bytes);
                    cost.ordered_rows += page.items.len();
                }
                Effect::CaughtUp { events, reached, .. } => {
                    (cost.events, from) = (cost.events + events.len(), reached)
                }
                Effect::Refused { reason, .. } => panic!("refused: {reason:?}"),
                _ => {}
            }
        }
    }
    Cost { turns: node.turns, ..cost }
}

/// A client that selects only `id` and `project` misses 1,000 new tasks, whose third column has so many bytes.
fn resume_beside(bytes: usize) -> Cost {
    let node = &mut node_with([].into_iter());
    node.arrange("tasks", "project = 1");
    let columns = Some("id,project".into());
    let query = Query::parse(&Shape { columns, ..shape("tasks", "project = 1") }).unwrap();
    let (plan, params) = query.plan(node.engine.catalog(), &Default::default()).unwrap();
    node.step(Input::Subscribe { query: query.hash(), plan: plan.into(), params });
    let Some(Effect::Subscribed { subscription, .. }) = node.effects.pop() else { unreachable!() };
    let from = node.engine.mark().frontier();
    for id in 0..1000 {
        let cells = [id.to_string(), "1".into(), "0".repeat(bytes)];
        let new = Some(Row::new(cells.iter().map(|cell| Some(cell.as_bytes()))));
        node.log.extend(node.database.publish(vec![Change { table: TableId(0), old: None, new }], None, 1));
    }
    resume(node, subscription, from)
}

#[test]
fn a_resume_reads_only_the_columns_that_its_query_uses() {
    let [narrow, wide] = [1, 9000].map(resume_beside);
    assert_eq!([narrow.events, wide.events], [1000; 2]);
    assert!(
        wide.pages <= 2 * narrow.pages,
        "its pages are full of a column that it does not select: {wide:?} against {narrow:?}"
    );
}

/// A window of the five tasks that were edited last misses so many edits.
fn resume_window_across(edits: i64) -> Cost {
    let node = &mut node_with((0..100).map(|id| row(0, id, [1, 0])));
    let subscription = node.subscribe("tasks", "project = 1 ORDER BY assignee DESC LIMIT 5");
    let from = node.engine.mark().frontier();
    for edit in 1..=edits {
        node.log.extend(node.database.commit([row(0, edit % 100, [1, edit])], 1));
    }
    resume(node, subscription, from)
}

/// A refetch of its five rows would end this too.
#[test]
#[should_panic(expected = "it is worked out for each transaction")]
fn known_issue_a_small_window_s_resume_takes_work_in_proportion_to_its_absence() {
    let [short, long] = [1000, 16_000].map(resume_window_across);
    assert!(
        long.turns <= 4 * short.turns,
        "it is worked out for each transaction: {long:?} against {short:?}"
    );
}

/// A window's team gains 100 projects, each in its own transaction and with so many tasks. The window begins with the
/// tasks from 0 on. `first_id` gives the first of a project's.
fn resume_window_across_projects_of(tasks: i64, first_id: fn(i64) -> i64) -> Cost {
    let own = (0..200).map(|id| row(0, id, [0, 0])).chain([row(1, 0, [1, 0]), row(2, 0, [1, 7])]);
    let tasks_of = |project| (0..tasks).map(move |id| row(0, first_id(project) + id, [project, 0]));
    let node = &mut node_with(own.chain((1..=100).flat_map(tasks_of)));
    let subscription =
        node.subscribe("tasks", &format!("{} ORDER BY id LIMIT 50", VISIBLE.replace('?', "7")));
    let from = node.engine.mark().frontier();
    for project in 1..=100 {
        node.log.extend(node.database.commit([row(1, project, [1, project])], 1));
    }
    resume(node, subscription, from)
}

#[test]
fn a_window_that_catches_up_reads_few_rows_of_the_projects_that_came_beyond_it() {
    let [few, many] = [1, 40].map(|tasks| resume_window_across_projects_of(tasks, |project| 1000 * project));
    assert_eq!([few.events, many.events], [0; 2]);
    assert!(
        many.ordered_rows <= 4 * few.ordered_rows,
        "it reads the moved rows that are beyond its fence: {many:?} against {few:?}"
    );
}

#[test]
fn a_window_that_each_of_those_projects_enters_is_not_read_again_for_each() {
    let cost = resume_window_across_projects_of(40, |project| -1000 * project);
    assert_eq!(cost.events, 100 * 2 * 40);
    assert!(cost.ordered_rows <= 5000, "4,000 rows have moved: {cost:?}");
}
