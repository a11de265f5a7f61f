//! What a tick of the clock costs.

use sv_engine::{Effect, Input, Progress};
use sv_model::Clock;
use sv_query::{Link, Related, Shape};

use crate::database::{Database, shape};
use crate::moves::row;
use crate::node::{LIMITS, Node};
use crate::stories::TABLES;

const SECOND: i64 = 1_000_000;
/// User `n` is in team 0 until second `n`.
const UNEXPIRED: &str = "project IN (SELECT project FROM team_projects WHERE team IN \
    (SELECT team FROM members WHERE member = ? AND at > now()))";

/// The users count from 100. Their team's one project has 200 tasks that are due at second 10.
fn team_of(users: i64, shape_of: impl Fn(&str) -> Shape) -> Node {
    let mut node = Node::new(Database::new(&TABLES).with_times(SECOND), LIMITS);
    let rows = (0..200).map(|id| row(0, id, [0, 10])).chain([row(1, 0, [0, 0])]);
    node.log.extend(
        node.database.commit(rows.chain((100..100 + users).map(|it| row(2, it, [0, it]))), usize::MAX),
    );
    node.follow_all();
    for user in 100..100 + users {
        let subscription = node.subscribe_to(&shape_of(&UNEXPIRED.replace('?', &user.to_string())));
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None, subset: None });
        node.settle();
    }
    node
}

/// Returns the work that it took, and how many subscriptions were sent something.
fn tick(node: &mut Node, second: i64) -> (u64, usize) {
    let before = node.engine.statistics().counters.work;
    node.effects.clear();
    node.log
        .extend(node.database.commit([(Clock::TABLE.0, 1, Some(vec![Some(second * SECOND)]))], usize::MAX));
    node.follow_all();
    node.settle();
    let has_events =
        |effect: &&Effect| matches!(effect, Effect::Deliver { events, .. } if !events.is_empty());
    (node.engine.statistics().counters.work - before, node.effects.iter().filter(has_events).count())
}

#[test]
fn a_tick_visits_only_the_subscriptions_whose_rows_it_moves() {
    let with_related = |filter: &str| {
        let link = Link {
            name: "due".into(),
            shape: "due".into(),
            parent: 0,
            on: vec![("id".into(), "id".into())],
            is_one: false,
        };
        let relations = vec![Related { link, shape: shape("tasks", "at <= now()") }];
        Shape { relations, ..shape("tasks", &format!("{filter} AND id = 1")) }
    };
    let shapes: [&dyn Fn(&str) -> Shape; 3] = [
        &|filter| shape("tasks", &format!("{filter} AND at <= now()")),
        &|filter| shape("tasks", &format!("{filter} NARROWED BY at <= now() ORDER BY id LIMIT 3")),
        &with_related,
    ];
    for shape_of in shapes {
        let [few, many] = &mut [20, 200].map(|users| team_of(users, shape_of));
        let idle = tick(few, 1);
        assert_eq!(tick(many, 1), (idle.0, 0));
        assert_eq!(tick(many, 10).1, 200);
        assert_eq!(tick(many, 99).1, 0);
        assert_eq!(tick(many, 101).1, 2);
    }
}

#[test]
fn a_resume_after_a_night_reads_its_own_rows_and_not_those_of_every_second() {
    let node = &mut team_of(0, |filter| shape("tasks", filter));
    let filter = "project = 0 AND at BETWEEN now() - interval '7 hours' AND now()";
    node.arrange("tasks", filter);
    let mut from = Progress::Through(node.database.position);
    (1..8 * 3600).for_each(|second| _ = tick(node, second));
    let (subscription, mut events) = (node.subscribe("tasks", filter), 0);
    while from != Progress::Through(node.database.position) {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from });
        node.settle();
        let Some(Effect::CaughtUp { events: page, reached, .. }) = node.effects.pop() else {
            panic!("it has no page")
        };
        (from, events) = (reached, events + page.len());
    }
    let groups =
        |effect: &Effect| if let Effect::Read { request, .. } = effect { request.groups.len() } else { 0 };
    let groups: usize = node.effects.iter().map(groups).sum();
    assert!(events == 400 && groups < 40, "{events} events from {groups} groups");
}

#[test]
fn memberships_that_end_together_are_located_once() {
    let work = [100, 400].map(|users| {
        let node = &mut team_of(users, |filter| shape("tasks", filter));
        node.log.extend(node.database.commit((1..2000).map(|id| row(1, id, [0, id])), usize::MAX));
        tick(node, 1);
        let before = node.engine.statistics().counters.locating_work;
        assert_eq!(tick(node, 1000).1, users as usize);
        node.engine.statistics().counters.locating_work - before
    });
    assert_eq!(work[0], work[1]);
}

#[test]
fn the_reads_of_many_time_filters_are_bounded_for_the_node_and_do_not_pile_up_with_the_ticks() {
    const FILTERS: usize = 300;
    let node = &mut team_of(0, |filter| shape("tasks", filter));
    for number in 0..FILTERS {
        let filter = format!("project = 0 AND at > now() - interval '{number} milliseconds'");
        let subscription = node.subscribe("tasks", &filter);
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None, subset: None });
        node.settle();
    }
    node.effects.clear();
    for second in 1..=15 {
        node.log.extend(
            node.database.commit([(Clock::TABLE.0, 1, Some(vec![Some(second * SECOND)]))], usize::MAX),
        );
        node.follow_all();
        node.work_until_idle();
    }
    assert!((1..=128).contains(&node.reads.len()), "{} reads are under way", node.reads.len());
    node.settle();
    let reads = node.effects.iter().filter(|it| matches!(it, Effect::Read { .. })).count();
    assert!(reads <= 3 * FILTERS, "{reads} reads");
    assert_eq!(crate::related_rows::read_and_given(node).1, 200 * FILTERS);
}
