//! What related rows cost, in reads and in work, and where they end.

use sv_engine::{Effect, Input, Limits, Progress, Reason, SubscriptionId};
use sv_query::{Link, Query, Related, Shape};

use crate::database::{Database, Write, shape};
use crate::moves::row;
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

const PROJECTS: i64 = 5000;
pub const COMMENTS: u32 = 3;

/// Users 0 to 199 are in team 0. Each project has one task, and each of the first hundred tasks has a comment.
fn team() -> Node {
    team_within(LIMITS)
}

pub fn team_within(limits: Limits) -> Node {
    let tables = [&TABLES[..], &[("comments", &["id", "task", "likes"])]].concat();
    let mut node = Node::new(Database::new(&tables), limits);
    let projects = (0..PROJECTS).flat_map(|id| [row(0, id, [id, id]), row(1, id, [0, id])]);
    let comments = (0..100).map(|id| row(COMMENTS, id, [id, 0]));
    commit(&mut node, projects.chain(comments).chain((0..200).map(|user| row(2, user, [0, user]))));
    node
}

/// Returns how much work the transaction took.
pub fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) -> u64 {
    let before = node.engine.work_done();
    node.effects.clear();
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
    node.settle();
    node.engine.work_done() - before
}

/// The user's first ten tasks, each with its three newest comments. A comment is visible if its task is.
fn open(node: &mut Node, user: i64) -> SubscriptionId {
    let visible = VISIBLE.replace('?', &user.to_string());
    let comments = format!("task IN (SELECT id FROM tasks WHERE {visible}) ORDER BY id DESC LIMIT 3");
    open_with(node, shape("tasks", &format!("{visible} ORDER BY assignee, id LIMIT 10")), &comments)
}

/// Some tasks, each with all its comments that somebody likes.
pub fn open_liked(node: &mut Node, tasks: &str) -> SubscriptionId {
    open_with(node, shape("tasks", tasks), "likes > 0")
}

pub fn with_comments(tasks: Shape, comments: &str) -> Shape {
    let on = vec![("id".into(), "task".into())];
    let link = Link { name: "comments".into(), shape: "comments".into(), parent: 0, on, is_one: false };
    let relations = vec![Related { link, shape: shape("comments", comments) }];
    Shape { relations, ..tasks }
}

pub fn open_with(node: &mut Node, tasks: Shape, comments: &str) -> SubscriptionId {
    let subscription = node.subscribe_to(&with_comments(tasks, comments));
    first_sync(node, subscription);
    subscription
}

pub fn refusal(node: &Node) -> Option<Reason> {
    node.effects
        .iter()
        .find_map(|it| if let Effect::Refused { reason, .. } = it { Some(*reason) } else { None })
}

pub fn first_sync(node: &mut Node, subscription: SubscriptionId) {
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.effects.clear();
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
}

/// How many groups have been read, and how many rows or events given.
pub fn read_and_given(node: &Node) -> (usize, usize) {
    let counts = node.effects.iter().map(|effect| match effect {
        Effect::Read { request, .. } => (request.groups.len(), 0),
        Effect::Deliver { events, .. } => (0, events.len()),
        Effect::Synced { rows, .. } => (0, rows.len()),
        _ => (0, 0),
    });
    counts.fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1))
}

#[test]
fn a_team_reads_each_related_group_once_and_keeps_none_that_it_has_left() {
    let node = &mut team();
    let mut all = vec![open(node, 0)];
    node.fill_caches();
    for user in 1..100 {
        all.push(open(node, user));
        assert_eq!(read_and_given(node), (1, 20), "it reads only the user's teams");
    }
    let views = node.engine.statistics().views;
    assert!(views < 100 + 25, "the comments' filter has loaded {views} views");

    commit(node, [row(COMMENTS, 3, [3, 1])]);
    assert_eq!(read_and_given(node), (0, 100));
    assert_eq!(commit(node, [row(COMMENTS, 50, [50, 1])]), 0, "a comment of another task visits nobody");
    commit(node, [row(0, 50, [50, -1])]);
    assert_eq!(read_and_given(node), (1, 400), "only the task's comments are read");

    all.into_iter().for_each(|id| node.step(Input::Unsubscribe(id)));
    (0..2 * views).for_each(|_| node.step(Input::Tick));
    assert_eq!(node.engine.statistics().views, 0);
}

#[test]
fn equal_lists_share_their_work_until_they_differ_and_then_again() {
    let node = &mut team();
    commit(node, (100..1000).map(|id| row(COMMENTS, id, [id % 100, 0])));
    (0..100).for_each(|user| _ = open(node, user));
    let mut likes = 0;
    // Alone, a follower would sort each of ten groups twice.
    let mut like_all = |node: &mut Node| {
        likes += 1;
        let work = commit(node, (901..911).map(|id| row(COMMENTS, id, [id % 100, likes])));
        (work, read_and_given(node).1)
    };
    let (shared, given) = like_all(node);
    assert!(given == 900 && shared < 100 * 25, "{given} events took {shared} units of work");

    // User 7 alone is given a task, which pushes task 9 out of their list.
    commit(node, [row(0, 9000, [9000, -1]), row(1, 9000, [1, 9000]), row(2, 9000, [1, 7])]);
    assert_eq!(read_and_given(node).1, 2 + 3);
    let (apart, given) = like_all(node);
    assert!(given == 899 && apart > shared, "{given} events took {apart} units of work");

    commit(node, [(2, 9000, None)]);
    (0..20).for_each(|_| _ = like_all(node));
    assert_eq!(like_all(node), (shared, 900));
}

#[test]
fn a_subquery_that_the_parent_has_passed_is_not_asked_again() {
    let node = &mut team();
    let visible = VISIBLE.replace('?', "0");
    for (column, is_implied) in [("project", true), ("assignee", false)] {
        let on = vec![(column.into(), "project".into())];
        let link = Link { name: "siblings".into(), shape: "tasks".into(), parent: 0, on, is_one: false };
        let relations = vec![Related { link, shape: shape("tasks", &visible) }];
        let query = Query::parse(&Shape { relations, ..shape("tasks", &visible) }).unwrap();
        let (plan, _) = query.plan(node.engine.catalog(), &Default::default()).unwrap();
        assert_eq!(plan.relations[0].implied.len(), usize::from(is_implied), "by {column}");
    }
}

#[test]
fn a_group_that_passes_from_one_relation_to_another_is_still_watched() {
    let node = &mut team();
    let relations = ["assignee", "project"].map(|column| {
        let on = vec![(column.into(), "task".into())];
        let link = Link { name: column.into(), shape: "comments".into(), parent: 0, on, is_one: false };
        Related { link, shape: shape("comments", "likes >= 0") }
    });
    commit(node, [row(0, 1, [1, 2])]);
    let subscription = node.subscribe_to(&Shape { relations: relations.into(), ..shape("tasks", "id = 1") });
    first_sync(node, subscription);
    commit(node, [row(0, 1, [2, 1])]);
    commit(node, [1, 2].map(|id| row(COMMENTS, id, [id, 5])));
    assert_eq!(read_and_given(node), (0, 2));
}

#[test]
fn a_change_to_a_large_group_costs_no_more_than_to_a_small_one() {
    let node = &mut team();
    commit(node, (1000..21_000).map(|id| row(COMMENTS, id, [1, 0])));
    open(node, 0);
    let work = commit(node, [row(COMMENTS, 30_000, [1, 0])]);
    assert!(read_and_given(node) == (0, 2) && work < 200, "it took {work} units of work");
}

#[test]
fn a_result_that_outgrows_the_limit_is_refused_until_it_fits_again() {
    let node = &mut team();
    let subscription = open_liked(node, "id = 1");
    commit(node, (1000..101_000).map(|id| row(COMMENTS, id, [1, 1])));
    assert!(matches!(node.effects[..], [Effect::FellBehind { .. }]));
    first_sync(node, subscription);
    assert_eq!(refusal(node), Some(Reason::TooManyRelatedRows));
    // Rows that the relation's shape hides do not count.
    commit(node, [row(COMMENTS, 1000, [1, 0])]);
    first_sync(node, subscription);
    assert!(read_and_given(node).1 > 0 && refusal(node).is_none());
}

#[test]
fn no_query_takes_the_memory_that_small_ones_need() {
    let node = &mut team_within(Limits { view_bytes: 2 << 20, ..LIMITS });
    commit(node, (1000..21_000).map(|id| row(COMMENTS, id, [4000, 1])));
    open_liked(node, "id = 4000");
    assert_eq!(refusal(node), Some(Reason::RelatedRowsTooLarge), "one group is too large");
    open_liked(node, "id < 2000");
    assert_eq!(refusal(node), Some(Reason::RelatedRowsTooLarge), "the groups are too many");

    // Their constants differ, so they share no references.
    let open =
        |node: &mut Node, likes| open_with(node, shape("tasks", "id < 800"), &format!("likes > {likes}"));
    let opened = (0..100).take_while(|number| (open(node, *number), refusal(node)).1.is_none()).count();
    assert!(opened > 30 && refusal(node) == Some(Reason::NoRoomForViews), "{opened} were opened");
    open_liked(node, "id < 50");
    assert_eq!(refusal(node), None);
}

/// Has the user resume so many lists at once, each of 800 tasks and with a search of its own. Returns the most memory that
/// related rows took, the most reads that were under way, and the subscriptions.
fn resume_lists(
    node: &mut Node,
    user: u32,
    lists: std::ops::Range<i64>,
) -> (usize, usize, Vec<SubscriptionId>) {
    let (mut bytes, mut asked) = (0, Vec::new());
    for likes in lists {
        let subscription =
            node.subscribe_to(&with_comments(shape("tasks", "id < 800"), &format!("likes > {likes}")));
        node.step(Input::ForUser(subscription, user));
        asked.push(subscription);
    }
    node.effects.clear();
    for subscription in asked.clone() {
        let (request, from) = (node.new_request(), Progress::Through(node.database.position));
        node.step(Input::CatchUp { request, subscription, from });
    }
    node.work_until_idle();
    let reads = node.reads.len();
    while !node.reads.is_empty() {
        node.answer(0);
        node.work_until_idle();
        bytes = bytes.max(node.engine.statistics().related_bytes);
    }
    (bytes, reads, asked)
}

#[test]
fn one_users_lists_take_only_a_share_of_the_memory_and_of_the_reads() {
    const SHARE: usize = 256 << 10;
    let node = &mut team_within(Limits { view_bytes: 8 * SHARE, ..LIMITS });
    let (bytes, reads, lists) = resume_lists(node, 7, 0..200);
    assert!(reads <= 16 && (SHARE..5 * SHARE).contains(&bytes), "{reads} reads, and {bytes} bytes");
    let (live, stopped): (Vec<_>, Vec<_>) =
        lists.iter().partition(|it| node.engine.position_of(**it).is_some());
    assert!((3..20).contains(&live.len()), "{} are live", live.len());

    // Its client is told, and does not catch up for ever. What the user has goes on, and so do other users.
    first_sync(node, stopped[0]);
    assert_eq!(refusal(node), Some(Reason::UserHasTooManyRelatedRows));
    first_sync(node, live[0]);
    assert_eq!(refusal(node), None);
    let (.., others) = resume_lists(node, 8, 200..202);
    assert!(refusal(node).is_none() && others.iter().all(|it| node.engine.position_of(*it).is_some()));

    live.into_iter().for_each(|it| node.step(Input::Unsubscribe(it)));
    first_sync(node, stopped[0]);
    assert_eq!(refusal(node), None);
}

#[test]
fn small_pages_of_related_changes_grow_for_a_client_that_stays_behind() {
    let node = &mut team_within(Limits { page_bytes: 64, buffer_bytes: 8 << 10, ..LIMITS });
    let subscription = open_liked(node, "id = 1");
    let (mut from, mut earlier_pages, mut given) = (Progress::Through(node.database.position), 0, 0);
    commit(node, (100..300).map(|id| row(COMMENTS, id, [1, 1])));
    while from != Progress::Through(node.database.position) {
        let request = node.new_request();
        node.step(Input::NextPage { request, subscription, from, earlier_pages });
        node.settle();
        let Some(Effect::CaughtUp { events, reached, .. }) = node.effects.pop() else {
            panic!("it has no page")
        };
        (from, earlier_pages, given) = (reached, earlier_pages + 1, given + events.len());
    }
    assert!(given == 200 && earlier_pages < 12, "{given} events in {earlier_pages} pages");
}

#[test]
fn a_query_is_not_opened_again_for_each_page_of_its_own_changes() {
    let node = &mut team_within(Limits { page_bytes: 32, ..LIMITS });
    let subscription = open_liked(node, "id = 1");
    let (mut from, mut openings, mut given) = (Progress::Through(node.database.position), 0, 0);
    (2..202).for_each(|assignee| _ = commit(node, [row(0, 1, [1, assignee])]));
    while from != Progress::Through(node.database.position) {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from });
        node.settle();
        let Some(Effect::CaughtUp { events, reached, .. }) = node.effects.pop() else {
            panic!("it has no page")
        };
        (from, openings, given) = (reached, openings + 1, given + events.len());
    }
    assert!(given == 200 && openings < 5, "{given} events took {openings} openings");
}
