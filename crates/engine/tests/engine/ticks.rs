//! What a tick of the clock costs.

use sv_engine::{Effect, Input, Limits, Progress, ReadFailure, SubscriptionId};
use sv_model::{Clock, Want};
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
        node.step(Input::FirstSync { request, subscription, at, after: None });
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
        node.step(Input::FirstSync { request, subscription, at, after: None });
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

/// Answers every read as a store would that refuses the rows of a group with more than `most`.
fn settle_refusing(node: &mut Node, most: usize) {
    node.work_until_idle();
    while let Some((read, request)) = node.reads.first().cloned() {
        let now = Want::Rows { at: node.database.position };
        let is_too_large =
            |group| node.database.read(group, now.clone(), None, usize::MAX).items.len() > most;
        if !matches!(request.want, Want::Changes { .. }) && request.groups.chunks(1).any(is_too_large) {
            node.reads.remove(0);
            node.step(Input::ReadFailed { read, failure: ReadFailure::Invalid });
        } else {
            node.answer(0);
        }
        node.work_until_idle();
    }
}

/// Returns how many events there were, or `None` if a page was refused.
fn resume(node: &mut Node, subscription: SubscriptionId, mut from: Progress, most: usize) -> Option<usize> {
    let mut events = 0;
    while from != Progress::Through(node.database.position) {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from });
        settle_refusing(node, most);
        let Some(Effect::CaughtUp { events: page, reached, .. }) = node.effects.pop() else { return None };
        (from, events) = (reached, events + page.len());
    }
    Some(events)
}

#[test]
fn the_work_of_a_resume_is_in_proportion_to_the_rows_that_came_due() {
    let [short, long] = [5, 20].map(|seconds| {
        let limits = Limits { page_bytes: 64 << 10, ..LIMITS };
        let node = &mut Node::new(Database::new(&TABLES).with_times(SECOND), limits);
        let rows = (0..500 * seconds).map(|id| row(0, id, [0, 2 + id % seconds]));
        node.log.extend(node.database.commit(rows, usize::MAX));
        let filter = "project = 0 AND at <= now()";
        node.arrange("tasks", filter);
        tick(node, 1);
        let from = Progress::Through(node.database.position);
        (2..2 + seconds).for_each(|second| _ = tick(node, second));
        let (subscription, before) =
            (node.subscribe("tasks", filter), node.engine.statistics().counters.work);
        assert_eq!(resume(node, subscription, from, usize::MAX), Some(500 * seconds as usize));
        node.engine.statistics().counters.work - before
    });
    assert!(long < 6 * short, "{short} units for 5 s, and {long} for 20 s");
}

/// Twenty users each have a task that is due at second 3, and so do 2,000 strangers.
fn among_strangers() -> Node {
    let mut node = Node::new(Database::new(&TABLES).with_times(SECOND), LIMITS);
    node.log.extend(node.database.commit((0..2020).map(|id| row(0, id, [id, 3])), usize::MAX));
    node.follow_all();
    node
}

#[test]
fn ticks_go_round_a_bucket_that_the_store_refuses() {
    let node = &mut among_strangers();
    let filters = (0..20).map(|user| format!("project = {user} AND at > now()"));
    let users = Vec::from_iter(filters.map(|filter| crate::moves::follow(node, &filter)));
    let from = Progress::Through(node.database.position);
    let mut failures = 0;
    for second in 1..=5 {
        let before = Progress::Through(node.database.position);
        let clock = [(Clock::TABLE.0, 1, Some(vec![Some(second * SECOND)]))];
        node.log.extend(node.database.commit(clock, usize::MAX));
        node.effects.clear();
        node.follow_all();
        settle_refusing(node, 1000);
        failures += usize::from(node.effects.iter().any(|it| matches!(it, Effect::FellBehind { .. })));
        for user in &users {
            assert_eq!(resume(node, *user, before.clone(), 1000), Some(usize::from(second == 3)));
        }
    }
    assert_eq!((failures, resume(node, users[0], from, 1000)), (1, Some(1)));
}

#[test]
fn so_does_a_resume_that_is_the_first_to_meet_it() {
    // With this many groups of its own, the bucket looks cheaper.
    let projects = Vec::from_iter((0..100).map(|project| project.to_string())).join(", ");
    let (node, filter) = (&mut among_strangers(), format!("project IN ({projects}) AND at > now()"));
    node.arrange("tasks", &filter);
    let from = Progress::Through(node.database.position);
    (1..=5).for_each(|second| _ = tick(node, second));
    let subscription = node.subscribe("tasks", &filter);
    assert_eq!(resume(node, subscription, from.clone(), 1000), Some(100));
    assert_eq!(resume(node, subscription, from, 0), None);
}
