//! What it costs to catch up on a backlog, in work that the engine counts.

use std::collections::BTreeMap;

use sv_engine::{Effect, Input, Limits, Progress, SubscriptionId, TICK, Threshold, Tuning};
use sv_model::{Mark, Position};

use crate::database::{Database, Write};
use crate::moves::follow;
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

/// User 7 joins a project in which only the last of many tasks passes the filter. The store takes a third of a lease for
/// each page, and the user's views change all the while. Returns the answer to the request.
fn slowly(suffix: &str, ask: impl Fn(&mut Node, SubscriptionId, Position) -> Input) -> Effect {
    let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 200, ..LIMITS });
    commit(
        &mut node,
        (1..=8000).map(|id| (0, id, Some(vec![Some(1), (id < 8000).then_some(1)]))).chain([put(1, 0, 1, 1)]),
    );
    let subscription =
        node.subscribe("tasks", &format!("assignee IS NULL AND {}{suffix}", VISIBLE.replace('?', "7")));
    let before = node.engine.mark().frontier();
    commit(&mut node, [put(2, 0, 1, 7)]);
    let input = ask(&mut node, subscription, before);
    node.step(input);
    node.work_until_idle();
    for page in 1.. {
        let is_answer = |it: &Effect| {
            matches!(it, Effect::Synced { .. } | Effect::CaughtUp { .. } | Effect::Refused { .. })
        };
        if let Some(place) = node.effects.iter().position(is_answer) {
            assert!(node.now > 2 * LIMITS.lease, "it took only {:?}", node.now);
            return node.effects.swap_remove(place);
        }
        commit(&mut node, [put(1, 1, 2, page), put(2, 1, 3 + page % 2, 7)]);
        for _ in 0..LIMITS.lease.div_duration_f32(3 * TICK) as usize {
            node.now += TICK;
            node.step(Input::Tick);
        }
        (0..node.reads.len()).for_each(|_| node.answer(0));
        node.work_until_idle();
    }
    unreachable!()
}

#[test]
fn a_catch_up_that_advances_may_take_longer_than_a_lease() {
    let answer = slowly("", |node, subscription, before| Input::CatchUp {
        request: node.new_request(),
        subscription,
        from: Progress::Through(before),
    });
    assert!(matches!(answer, Effect::CaughtUp { events, .. } if events.len() == 1));
}

#[test]
fn so_may_the_first_sync_of_a_window() {
    let answer = slowly(" ORDER BY id LIMIT 5", |node, subscription, _| Input::FirstSync {
        request: node.new_request(),
        subscription,
        at: node.engine.mark().frontier(),
        after: None,
    });
    assert!(matches!(answer, Effect::Synced { rows, .. } if rows.len() == 1));
}

#[test]
fn a_stalled_reader_begins_again_if_a_view_was_dropped_though_the_others_have_their_history_back() {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    commit(&mut node, [put(0, 0, 1, 0), put(1, 0, 1, 1), put(2, 0, 1, 7)]);
    let subscription = node.subscribe("tasks", &VISIBLE.replace('?', "7"));
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    for _ in 0..2 {
        node.work_until_idle();
        node.answer(0);
    }
    node.work_until_idle();
    let stalled = node.reads.pop().expect("the tasks are being read");
    // The user leaves the team, whose view is then dropped.
    commit(&mut node, [(2, 0, None)]);
    node.settle();
    for _ in 0..3 * LIMITS.lease.div_duration_f32(TICK) as usize {
        node.now += TICK;
        node.step(Input::Tick);
    }
    // Another client has the user's view extended, but the team's has yet to be loaded again.
    let request = node.new_request();
    node.step(Input::CatchUp { request, subscription, from: Progress::Through(at) });
    node.work_until_idle();
    node.answer(0);
    node.work_until_idle();
    node.reads.insert(0, stalled);
    node.settle();
    assert!(node.effects.iter().any(|it| matches!(it, Effect::Synced { rows, .. } if rows.len() == 1)));
}

#[test]
fn clients_that_are_far_behind_share_their_pages_even_if_those_are_slow() {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    let subscriptions = Vec::from_iter((0..10).map(|_| node.subscribe("tasks", "project = 1")));
    let from = Progress::Through(node.engine.mark().frontier());
    commit(&mut node, [put(0, 0, 1, 0)]);
    let (mut batches, far) = (node.database.commit([], 1), Position(1 << 30));
    (batches[0].to, batches[0].transactions[0].position) = (Mark::whole(far), far);
    node.log.extend(batches);
    node.follow_all();
    for subscription in subscriptions {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.now += TICK;
        node.step(Input::Tick);
        node.work_until_idle();
    }
    node.settle();
    assert_eq!(node.effects.iter().filter(|it| matches!(it, Effect::CaughtUp { .. })).count(), 10);
    assert_eq!(node.engine.statistics().counters.cohorts, 2);
}

/// Two windows catch up on the edits of one task, from places that are several pages apart. Every read of the store takes
/// so many ticks. Returns how many times a window's rows were read.
fn window_reads(ticks: usize) -> u64 {
    let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 100, ..LIMITS });
    let windows =
        [3, 4].map(|limit| node.subscribe("tasks", &format!("project = 1 ORDER BY id LIMIT {limit}")));
    let mut asked = BTreeMap::new();
    for subscription in windows {
        commit(&mut node, [put(0, 0, 1, -1)]);
        asked.insert(node.new_request(), (subscription, node.engine.mark().frontier()));
        (0..100).for_each(|edit| commit(&mut node, [put(0, 0, 1, edit)]));
    }
    for (&request, &(subscription, from)) in &asked {
        node.step(Input::CatchUp { request, subscription, from: Progress::Through(from) });
    }
    while !asked.is_empty() {
        node.work_until_idle();
        for _ in 0..ticks {
            node.now += TICK;
            node.step(Input::Tick);
        }
        (0..node.reads.len()).for_each(|_| node.answer(0));
        node.work_until_idle();
        for effect in std::mem::take(&mut node.effects) {
            let Effect::CaughtUp { request, reached: from, .. } = effect else { continue };
            match from.complete() < node.engine.mark().frontier() {
                true => node.step(Input::CatchUp { request, subscription: asked[&request].0, from }),
                false => _ = asked.remove(&request),
            }
        }
    }
    node.engine.statistics().counters.window_reads
}

#[test]
fn a_window_is_not_read_again_for_each_page_however_slow_the_pages_are() {
    // Each window is read where its client begins, and where it goes live.
    assert_eq!([window_reads(0), window_reads(50)], [4, 4]);
}

/// Moves the log on, so that every client is far behind. Returns its new end.
fn go_far_ahead(node: &mut Node) -> Position {
    let (mut batches, far) = (node.database.commit([], 1), Position(3 << 29));
    (batches[0].to, batches[0].transactions[0].position) = (Mark::whole(far), far);
    node.log.extend(batches);
    node.follow_all();
    far
}

#[test]
fn clients_that_are_far_behind_and_arrive_apart_do_not_take_turns_to_read_the_same_pages() {
    let cohorts_for = |clients: usize| {
        let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 100, ..LIMITS });
        let subscription = node.subscribe("tasks", "project = 1");
        let from = Progress::Through(node.engine.mark().frontier());
        (0..1000).for_each(|edit| commit(&mut node, [put(0, 0, 1, edit)]));
        let far = go_far_ahead(&mut node);
        // Each comes in a group of four, so that its pages are as large as they can be.
        for _ in 0..clients {
            for request in [(); 4].map(|()| node.new_request()) {
                node.step(Input::CatchUp { request, subscription, from: from.clone() });
            }
            node.work_until_idle();
        }
        while !node.reads.is_empty() {
            node.answer(0);
            node.work_until_idle();
            for effect in std::mem::take(&mut node.effects) {
                if let Effect::CaughtUp { request, reached: from, .. } = effect
                    && from.complete() < far
                {
                    node.step(Input::CatchUp { request, subscription, from });
                }
            }
            node.work_until_idle();
        }
        assert_eq!(node.engine.statistics().catching_up, 0);
        node.engine.statistics().counters.cohorts
    };
    let (alone, together) = (cohorts_for(1), cohorts_for(2));
    assert!(
        alone > 10 && together <= alone + 2,
        "{together} pages were read, where one client reads {alone}"
    );
}

#[test]
fn a_newcomer_does_not_take_the_place_of_a_member_who_is_about_to_ask_again() {
    let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 100, ..LIMITS });
    let subscription = node.subscribe("tasks", "project = 1");
    let start = Progress::Through(node.engine.mark().frontier());
    (0..100).for_each(|edit| commit(&mut node, [put(0, 0, 1, edit)]));
    go_far_ahead(&mut node);
    let ask = |node: &mut Node, from: &Progress| {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.settle();
        std::mem::take(&mut node.effects).into_iter().filter_map(|effect| match effect {
            Effect::CaughtUp { reached, .. } => Some(reached),
            _ => None,
        })
    };
    let reached = ask(&mut node, &start).next().expect("the first client has a page");
    assert_eq!(ask(&mut node, &start).count(), 0, "the newcomer did not wait");
    assert_eq!(ask(&mut node, &reached).count(), 2);
}

#[test]
fn the_first_page_of_a_large_transaction_is_not_thrown_away_if_nothing_came_before_it() {
    let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 100, ..LIMITS });
    let subscription = node.subscribe("tasks", "project = 1");
    let (request, from) = (node.new_request(), Progress::Through(node.engine.mark().frontier()));
    commit(&mut node, [put(0, 1000, 2, 0)]);
    commit(&mut node, (0..100).map(|id| put(0, id, 1, 0)));
    node.step(Input::CatchUp { request, subscription, from });
    node.settle();
    assert!(
        node.effects.iter().any(|it| matches!(it, Effect::CaughtUp { events, .. } if !events.is_empty()))
    );
}

fn pages_and_events(node: &mut Node, subscription: SubscriptionId, from: Position) -> (usize, usize) {
    node.effects.clear();
    let (mut from, mut pages, mut events) = (Progress::Through(from), 0, 0);
    while from.complete() < node.engine.mark().frontier() {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.settle();
        for effect in std::mem::take(&mut node.effects) {
            if let Effect::CaughtUp { events: page, reached, .. } = effect {
                (pages, events, from) = (pages + 1, events + page.len(), reached);
            }
        }
    }
    (pages, events)
}

/// A guard opens and closes over 200 tasks, in a shape that may also have another way to reach rows. Returns how many
/// pages a catch-up takes.
fn pages_behind_a_guard(other_way: &str) -> usize {
    let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 16 << 10, ..LIMITS });
    commit(&mut node, (0..200).map(|id| put(0, id, id, 1)));
    let filter = format!("{other_way}EXISTS (SELECT 1 FROM members WHERE member = 7)");
    let (subscription, from) = (node.subscribe("tasks", &filter), node.engine.mark().frontier());
    for member in [7, 8].repeat(8) {
        commit(&mut node, [put(2, 0, 1, member)]);
    }
    let (pages, events) = pages_and_events(&mut node, subscription, from);
    assert_eq!(events, 16 * 200);
    pages
}

#[test]
fn a_moved_row_takes_no_room_in_a_page_under_a_group_that_no_member_names() {
    let [alone, beside] = ["", "assignee = 0 OR "].map(pages_behind_a_guard);
    assert!(beside <= alone + 2, "it took {beside} pages, and {alone} with the guard alone");
}

#[test]
#[should_panic(expected = "it has read every change")]
fn known_issue_a_scan_that_resumes_pays_for_all_the_changes_that_match_nobody() {
    let [few, many] = [200, 20_000].map(|rows| {
        let mut node = Node::new(Database::new(&TABLES), Limits { page_bytes: 16 << 10, ..LIMITS });
        let (subscription, from) =
            (node.subscribe("tasks", "assignee + 0 > 8"), node.engine.mark().frontier());
        commit(&mut node, (0..rows).map(|id| put(0, id, 0, 0)));
        let (pages, events) = pages_and_events(&mut node, subscription, from);
        assert_eq!(events, 0);
        pages
    });
    assert!(many <= 2 * few, "it has read every change: {many} pages against {few}");
}

/// Twenty users are live under three levels of subqueries, and each commit changes every level. Those who fall behind
/// catch up one after another, before the next. Returns how many events they got, and how many reads that took.
fn reads_under_three_levels(buffer_bytes: usize) -> (usize, usize) {
    let mut node = Node::new(Database::new(&TABLES), Limits { buffer_bytes, ..LIMITS });
    commit(&mut node, (0..400).map(|id| put(0, id, id % 20, 0)));
    let colleagues = VISIBLE.replace("= ?", "IN (SELECT member FROM members WHERE team = ?)");
    for user in 0..20 {
        let subscription = node.subscribe("tasks", &colleagues.replace('?', &(100 + user).to_string()));
        let request = node.new_request();
        node.step(Input::Hydrate { request, subscription });
        node.settle();
    }
    let (mut events, mut reads) = (0, 0);
    node.effects.clear();
    for round in 0..10 {
        let before = node.engine.mark().frontier();
        let of_user = |user| {
            let (colleague, team) = (20 * round + user, (round + user) % 20);
            [
                put(2, user, 100 + user, colleague),
                put(2, 20 + user, team, colleague),
                put(1, user, user, user),
            ]
        };
        commit(&mut node, (0..20).flat_map(of_user));
        node.settle();
        while !node.effects.is_empty() {
            for effect in std::mem::take(&mut node.effects) {
                match effect {
                    Effect::Read { .. } => reads += 1,
                    Effect::Deliver { events: some, .. } | Effect::CaughtUp { events: some, .. } => {
                        events += some.len()
                    }
                    Effect::FellBehind { subscription, .. } => {
                        let request = node.new_request();
                        node.step(Input::CatchUp { request, subscription, from: Progress::Through(before) });
                        node.settle();
                    }
                    _ => {}
                }
            }
        }
    }
    (events, reads)
}

#[test]
#[should_panic(expected = "its clients must catch up")]
fn known_issue_a_tiny_buffer_multiplies_the_reads_of_a_deep_plan() {
    let [usual, tiny] = [LIMITS.buffer_bytes, 2048].map(reads_under_three_levels);
    assert_eq!(usual.0, tiny.0);
    assert!(tiny.1 <= 2 * usual.1, "its clients must catch up: {} reads against {}", tiny.1, usual.1);
}

#[test]
fn a_dropped_subscription_is_not_evaluated_twice_while_it_is_far_behind() {
    let limits = Limits { page_bytes: 4 << 10, buffer_bytes: 16 << 10, ..LIMITS };
    let mut tuning = Tuning::default().with_limits(limits);
    tuning.short_lag = Threshold::new(1);
    let mut node = Node::tuned(Database::new(&TABLES), tuning);
    let subscription = follow(&mut node, "project = 1");
    let mut from = Progress::Through(node.engine.mark().frontier());
    (0..1000).for_each(|id| commit(&mut node, [put(0, id, 1, 0)]));
    let (mut commits, mut events) = (1000, 0);
    while node.engine.position_of(subscription).is_none() {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.settle();
        commit(&mut node, [put(0, commits, 1, 0)]);
        commits += 1;
        node.settle();
        for effect in std::mem::take(&mut node.effects) {
            match effect {
                Effect::CaughtUp { events: page, reached, .. } => {
                    (events, from) = (events + page.len(), reached)
                }
                Effect::Deliver { events: live, .. } => events += live.len(),
                _ => {}
            }
        }
        assert!(commits < 1100, "it never goes live");
    }
    assert_eq!(events, commits as usize, "it went live before its client could use that");
}

#[test]
fn a_cohort_that_stays_behind_takes_longer_spans() {
    let [first, later] = [1, 16].map(|earlier_pages| {
        let mut tuning = Tuning::default().with_limits(Limits { page_bytes: 1 << 10, ..LIMITS });
        tuning.grown_page_bytes = Threshold::new(1);
        let mut node = Node::tuned(Database::new(&TABLES), tuning);
        let members = Vec::from_iter((0..16).map(|it| node.subscribe("tasks", &format!("project = {it}"))));
        let from = Progress::Through(node.engine.mark().frontier());
        (0..4000).for_each(|id| commit(&mut node, [put(0, id, id % 16, 0)]));
        for subscription in members {
            let request = node.new_request();
            node.step(Input::NextPage { request, subscription, from: from.clone(), earlier_pages });
        }
        node.settle();
        let events = |it: &Effect| if let Effect::CaughtUp { events, .. } = it { events.len() } else { 0 };
        node.effects.iter().map(events).sum::<usize>()
    });
    assert!(first > 0 && later > 3 * first, "{later} events against {first}");
}
