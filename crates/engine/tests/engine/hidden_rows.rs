//! Whether a query with relations is refused, and why, does not depend on the related rows that it may not see.

use std::ops::Range;

use sv_engine::{Effect, Input, Limits, Progress, Reason, SubscriptionId};
use sv_model::{Position, Priority, Want};

use crate::database::{Write, shape};
use crate::moves::row;
use crate::node::{LIMITS, Node};
use crate::related_rows::{
    COMMENTS, commit, open_liked, open_with, read_and_given, refusal, team_within, with_comments,
};

/// One query's groups may have about 1,000 rows, and all views together 8,000.
const SMALL: Limits = Limits { view_bytes: 2 << 20, page_bytes: 4 << 10, ..LIMITS };
const MANY: Range<i64> = 10_000..30_000;
/// A comment is visible if its number of likes is also that of one of the user's teams. At first only 0 is.
const OF_TEAMS: &str = "likes IN (SELECT team FROM members WHERE member = 7)";

fn comments(ids: Range<i64>, task: i64, likes: impl Fn(i64) -> i64) -> impl Iterator<Item = Write> {
    ids.map(move |id| row(COMMENTS, id, [task, likes(id)]))
}

/// The number of rows in a first page.
fn answer(node: &Node) -> Result<usize, Reason> {
    refusal(node).map_or(Ok(read_and_given(node).1), Err)
}

/// The number of events since a position.
fn catch_up(node: &mut Node, subscription: SubscriptionId, from: Position) -> Result<usize, Reason> {
    let (mut from, mut given) = (Progress::Through(from), 0);
    while from != Progress::Through(node.database.position) {
        let request = node.new_request();
        node.effects.clear();
        node.step(Input::CatchUp { request, subscription, from: from.clone() });
        node.settle();
        answer(node)?;
        for effect in &node.effects {
            if let Effect::CaughtUp { events, reached, .. } = effect {
                (from, given) = (reached.clone(), given + events.len());
            }
        }
    }
    Ok(given)
}

fn reads_of_rows(node: &Node) -> usize {
    let is_one = |it: &&Effect| matches!(it, Effect::Read { request, .. } if matches!(request.want, Want::Rows { .. }));
    node.effects.iter().filter(is_one).count()
}

#[test]
fn a_first_sync_has_one_answer_however_many_rows_are_hidden() {
    let sync = |visible: i64, hidden: i64| {
        let node = &mut team_within(SMALL);
        commit(node, comments(1000..1000 + visible, 200, |_| 1));
        commit(node, comments(MANY.start..MANY.start + hidden, 201, |_| 0));
        open_with(node, shape("tasks", "id IN (200, 201)"), "likes > 0 ORDER BY id LIMIT 3");
        assert!(node.engine.statistics().view_bytes < SMALL.view_bytes / 4);
        answer(node)
    };
    // A client can bring its query to the very edge of the limit.
    let fitting = Vec::from_iter(1..2000).partition_point(|visible| sync(*visible, 0).is_ok()) as i64;
    for hidden in [0, 1, 500, 20_000] {
        assert_eq!([sync(3, hidden), sync(fitting, hidden)], [Ok(5); 2], "{hidden} are hidden");
        assert_eq!(sync(fitting + 1, hidden), Err(Reason::RelatedRowsTooLarge), "{hidden} are hidden");
    }
}

#[test]
fn a_catch_up_passes_any_number_of_hidden_changes_and_goes_live() {
    let node = &mut team_within(SMALL);
    let (subscription, start) =
        (open_with(node, shape("tasks", "id = 200"), OF_TEAMS), node.database.position);
    commit(node, comments(1000..1002, 200, |id| id - 1000));
    commit(node, comments(MANY, 200, |_| 2));
    commit(node, comments(1002..1003, 200, |_| 0));
    assert_eq!(catch_up(node, subscription, start), Ok(2));

    commit(node, comments(1003..1005, 200, |id| id - 1003));
    assert_eq!((answer(node), reads_of_rows(node)), (Ok(1), 0), "a change does not read the group again");
    assert_eq!(commit(node, comments(1005..1006, 201, |_| 0)), 0, "another group's visits nobody");
    commit(node, [row(2, 9000, [1, 7])]);
    assert_eq!(answer(node), Ok(2), "a new team shows the rows that were dropped");
    commit(node, [(2, 9000, None)]);
    assert_eq!(answer(node), Ok(2));

    let before = node.database.position;
    commit(node, [row(2, 9000, [2, 7])]);
    assert_eq!(catch_up(node, subscription, before), Err(Reason::RelatedRowsTooLarge));
}

#[test]
fn visible_rows_that_outgrow_the_limit_end_a_live_query_with_or_without_hidden_ones() {
    for hidden in [0..0, MANY] {
        let node = &mut team_within(SMALL);
        commit(node, comments(hidden, 200, |_| 0));
        let (subscription, start) = (open_liked(node, "id = 200"), node.database.position);
        commit(node, comments(1000..2500, 200, |_| 1));
        assert_eq!(node.engine.position_of(subscription), None);
        assert_eq!(catch_up(node, subscription, start), Err(Reason::RelatedRowsTooLarge));
    }
}

/// Small groups are tested whole, and large ones only as far as the limit.
#[test]
fn a_filter_that_fails_on_a_visible_row_does_not_tell_the_size_of_its_group() {
    for (hidden, failing) in [0, 100].into_iter().flat_map(|it| [(it, 1000), (it, 1002), (it, 2000)]) {
        let node = &mut team_within(LIMITS);
        commit(node, comments(1000..1003, 200, |_| 1).chain(comments(2000..2000 + hidden, 200, |_| 0)));
        let filter = format!("likes > 0 NARROWED BY 1 / (id - {failing}) < 5 ORDER BY id LIMIT 1");
        open_with(node, shape("tasks", "id = 200"), &filter);
        assert_eq!(answer(node).ok(), (failing != 1000).then_some(2), "{hidden} hidden, {failing} fails");
    }
}

#[test]
fn hidden_rows_may_ask_a_subquery_about_any_number_of_values() {
    let node = &mut team_within(SMALL);
    commit(node, comments(MANY, 200, |id| id));
    open_with(node, shape("tasks", "id = 200"), OF_TEAMS);
    assert_eq!(answer(node), Ok(1));
    for team in [MANY.start, MANY.end - 1] {
        commit(node, [row(2, team, [team, 7])]);
        assert_eq!(answer(node), Ok(1));
    }
}

#[test]
fn the_later_pages_of_a_first_sync_do_not_read_the_hidden_rows_again() {
    let node = &mut team_within(SMALL);
    commit(node, comments(1000..1900, 200, |_| 1).chain(comments(MANY, 200, |_| 0)));
    let (subscription, at) = (open_liked(node, "id = 200"), node.database.position);
    let more = |it: Effect| if let Effect::Synced { more, .. } = it { more } else { None };
    let (request, after) = (node.new_request(), node.effects.drain(..).find_map(more));
    assert!(after.is_some());
    node.step(Input::FirstSync { request, subscription, at, after });
    node.settle();
    assert!(answer(node).is_ok_and(|rows| rows > 0) && reads_of_rows(node) == 1);
}

#[test]
fn all_the_copies_of_visible_rows_have_one_bound() {
    let node = &mut team_within(SMALL);
    commit(node, comments(1000..1900, 200, |_| 100).chain(comments(2000..4000, 200, |_| 0)));
    let open = |node: &mut Node, likes: i64| {
        let id = open_with(node, shape("tasks", "id = 200"), &format!("likes > {likes} ORDER BY id LIMIT 3"));
        answer(node).map(|_| id)
    };
    let opened = Vec::from_iter((0..10).map_while(|likes| open(node, likes).ok()));
    assert!(opened.len() >= 3 && refusal(node) == Some(Reason::NoRoomForViews), "{opened:?}");
    opened.into_iter().for_each(|id| node.step(Input::Unsubscribe(id)));
    assert!(open(node, 50).is_ok());
}

/// Its answer would be about a log that the engine no longer follows.
#[test]
fn a_restart_ends_a_read_of_hidden_rows() {
    let node = &mut team_within(SMALL);
    let subscription = open_liked(node, "id = 200");
    commit(node, comments(MANY, 200, |_| 0));
    let (request, at) = (node.new_request(), node.database.position);
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.work_until_idle();
    while node.reads[0].1.after.is_none() {
        node.answer(0);
        node.work_until_idle();
    }
    node.step(Input::Start(node.database.checkpoint()));
    node.work_until_idle();
    assert_eq!((node.reads.len(), refusal(node)), (0, Some(Reason::Ended)));
}

#[test]
fn a_row_on_which_the_filter_fails_is_not_sent_after_its_parent_has_left_and_come_back() {
    let node = &mut team_within(LIMITS);
    commit(node, comments(1000..1002, 200, |id| 1001 - id));
    let subscription = open_with(node, shape("tasks", "assignee = 200"), "1 / likes > 0 ORDER BY id LIMIT 1");
    for assignee in [201, 200] {
        commit(node, [row(0, 200, [200, assignee])]);
        assert_eq!(answer(node), Ok(2));
    }
    let before = node.database.position;
    commit(node, [(COMMENTS, 1000, None)]);
    assert_eq!((answer(node), node.engine.position_of(subscription)), (Ok(0), None));
    assert!(matches!(catch_up(node, subscription, before), Err(Reason::FilterFailed(_))));
}

#[test]
fn a_row_is_not_kept_once_a_lost_team_makes_the_filter_fail_on_it() {
    for (hidden, window) in [(0..0, ""), (MANY, ""), (MANY, " ORDER BY id LIMIT 1")] {
        let node = &mut team_within(SMALL);
        commit(node, comments(1000..1001, 200, |_| 0).chain(comments(hidden, 200, |_| 2)));
        let filter = format!("({OF_TEAMS} OR 1 / likes > 0){window}");
        let subscription = open_with(node, shape("tasks", "id = 200"), &filter);
        assert_eq!(answer(node), Ok(2));
        let before = node.database.position;
        commit(node, [(2, 7, None)]);
        assert_eq!(node.engine.position_of(subscription), None);
        assert!(matches!(catch_up(node, subscription, before), Err(Reason::FilterFailed(_))));
    }
}

#[test]
fn groups_that_are_too_large_to_share_are_not_loaded_again_for_each_user() {
    let node = &mut team_within(SMALL);
    commit(node, comments(1000..1001, 200, |_| 100).chain(comments(2000..4000, 200, |_| 0)));
    let mut loads = |likes: i64| {
        open_with(node, shape("tasks", "id = 200"), &format!("likes > {likes}"));
        assert_eq!(answer(node), Ok(2));
        let is_load =
            |it: &&Effect| matches!(it, Effect::Read { request, .. } if request.priority == Priority::Resume);
        node.effects.iter().filter(is_load).count()
    };
    assert!(loads(0) > 0);
    assert_eq!([1, 2, 3].map(loads), [0; 3]);
}

#[test]
fn a_live_query_may_take_longer_than_a_lease_to_pass_its_hidden_rows() {
    let node = &mut team_within(SMALL);
    commit(node, comments(MANY, 200, |_| 0));
    // This one finds out that the group cannot be shared.
    let earlier = open_with(node, shape("tasks", "id = 200"), "likes > 5");
    let subscription = node.subscribe_to(&with_comments(shape("tasks", "id = 200"), "likes > 0"));
    node.step(Input::Unsubscribe(earlier));
    let (request, at, began) = (node.new_request(), node.database.position, node.now);
    node.effects.clear();
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.work_until_idle();
    let mut written = 0;
    while !node.reads.is_empty() {
        if node.engine.is_opening(subscription) {
            written += 1;
            node.log.extend(node.database.commit([row(COMMENTS, 1000 + written, [200, 1])], usize::MAX));
            node.follow_all();
            node.now += SMALL.lease / 6;
            node.step(Input::Tick);
        }
        for effect in &node.effects {
            let Effect::FellBehind { cause, .. } = effect else { continue };
            panic!("it fell behind after {written} commits: {cause}");
        }
        node.answer(0);
        node.work_until_idle();
    }
    assert!(node.now - began > 2 * SMALL.lease);
    assert_eq!(answer(node), Ok(1 + written as usize));
    assert_eq!(node.engine.position_of(subscription), Some(node.database.position));
}

#[test]
fn the_orders_of_idle_private_followers_make_room_for_a_new_one() {
    let node = &mut team_within(SMALL);
    commit(node, comments(2000..4000, 200, |_| 0));
    commit(node, (200..220).map(|task| row(COMMENTS, 5000 + task, [task, 100])));
    for user in 0..50 {
        let comments = format!("likes > {user} ORDER BY id LIMIT 1");
        let subscription = open_with(node, shape("tasks", "id >= 200 AND id < 220"), &comments);
        assert_eq!(answer(node), Ok(40), "user {user}");
        assert_eq!(node.engine.position_of(subscription), Some(node.database.position), "user {user}");
        node.step(Input::Tick);
    }
}
