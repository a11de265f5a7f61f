//! The work for a change to related rows is in proportion to what it changes, however many rows there are.

use sv_engine::{Effect, Input, Progress, SubscriptionId};
use sv_model::Position;
use sv_query::{Link, Related, Shape};

use crate::database::{Database, Write, shape};
use crate::moves::row;
use crate::node::{LIMITS, Node};
use crate::related_rows::{commit, first_sync, read_and_given, with_comments};

const TASKS: u32 = 0;
const COMMENTS: u32 = 1;
const USERS: u32 = 2;
const REACTIONS: u32 = 3;
const MANY: i64 = 5000;
const CHANGES: i64 = 200;
/// The most for one transaction that changes a few rows. A visit to each of [`MANY`] rows takes over ten times as much.
const LITTLE_WORK: u64 = 600;

fn node_with(rows: impl IntoIterator<Item = Write>) -> Node {
    let tables: [(&str, &[&str]); 4] = [
        ("tasks", &["id", "owner", "locked"]),
        ("comments", &["id", "task", "author"]),
        ("users", &["id", "team", "banned"]),
        ("reactions", &["id", "comment", "author"]),
    ];
    let mut node = Node::new(Database::new(&tables), LIMITS);
    commit(&mut node, rows);
    node
}

fn open(node: &mut Node, query: &Shape) -> SubscriptionId {
    let subscription = node.subscribe_to(query);
    first_sync(node, subscription);
    subscription
}

/// Returns the number of events.
fn catch_up(node: &mut Node, subscription: SubscriptionId, from: Position) -> usize {
    let (mut from, mut earlier_pages, mut given) = (Progress::Through(from), 0, 0);
    while from != Progress::Through(node.database.position) {
        let request = node.new_request();
        node.step(Input::NextPage { request, subscription, from, earlier_pages });
        node.settle();
        let Some(Effect::CaughtUp { events, reached, .. }) = node.effects.pop() else {
            panic!("it has no page")
        };
        (from, earlier_pages, given) = (reached, earlier_pages + 1, given + events.len());
    }
    given
}

/// Makes the changes, each in a commit of its own, for a live client and then for one that catches up. That one may also
/// visit every row a few times, since it must open.
fn assert_little_work(node: &mut Node, comments: &str, changes: impl Iterator<Item = Write>, events: usize) {
    let subscription = open(node, &with_comments(shape("tasks", "owner = 0"), comments));
    let (from, mut work, mut given, mut count) = (node.database.position, 0, 0, 0);
    for change in changes {
        work += commit(node, [change]);
        (given, count) = (given + read_and_given(node).1, count + 1);
    }
    assert_eq!(given, events);
    assert!(work < count * LITTLE_WORK, "each live change took {} units of work", work / count);
    let before = node.engine.work_done();
    assert_eq!(catch_up(node, subscription, from), events);
    let work = node.engine.work_done() - before;
    assert!(work < count * LITTLE_WORK + 100 * MANY as u64, "catching up took {work} units of work");
}

/// One task, whose comments each have an author of their own.
fn long_thread() -> Node {
    let rows = (0..MANY).flat_map(|id| [row(COMMENTS, id, [0, id]), row(USERS, id, [0, 0])]);
    node_with(rows.chain([row(TASKS, 0, [0, 0])]))
}

#[test]
fn a_change_of_permission_looks_up_only_the_groups_that_asked_about_it() {
    for permitted in ["id FROM tasks WHERE owner = 0 AND locked = 0", "team FROM users WHERE banned = 0"] {
        let rows = |id| [row(TASKS, id, [0, 0]), row(COMMENTS, id, [id, 0]), row(USERS, id, [id, 0])];
        let node = &mut node_with((0..MANY).flat_map(rows));
        let by_task = permitted.starts_with("id");
        let revoke = |id| if by_task { row(TASKS, id, [0, 1]) } else { row(USERS, id, [id, 1]) };
        let events = CHANGES as usize * if by_task { 2 } else { 1 };
        assert_little_work(node, &format!("task IN (SELECT {permitted})"), (0..CHANGES).map(revoke), events);
    }
}

#[test]
fn a_change_of_permission_tests_only_the_rows_of_a_large_group_that_asked_about_it() {
    for (limit, events) in [("", 1), ("ORDER BY id LIMIT 300", 2)] {
        let comments = format!("author IN (SELECT id FROM users WHERE banned = 0) {limit}");
        let bans = (0..CHANGES).map(|id| row(USERS, id, [0, 1]));
        assert_little_work(&mut long_thread(), &comments, bans, events * CHANGES as usize);
    }
}

#[test]
fn a_permission_under_negation_costs_no_more() {
    for hidden in [
        "author NOT IN (SELECT team FROM users WHERE banned = 1)",
        "NOT EXISTS (SELECT 1 FROM users WHERE users.team = comments.author AND banned = 1)",
    ] {
        let bans = (0..CHANGES).map(|id| row(USERS, id, [id, 1]));
        assert_little_work(&mut long_thread(), hidden, bans, CHANGES as usize);
    }
}

#[test]
fn a_write_that_leaves_a_permission_as_it_was_tests_no_rows() {
    let touches = (1..=CHANGES).map(|time| row(USERS, 0, [0, -time]));
    assert_little_work(
        &mut long_thread(),
        "task IN (SELECT id FROM users WHERE banned - team < 1)",
        touches,
        0,
    );
}

#[test]
fn a_group_with_a_rare_match_is_not_scanned_for_a_row_that_does_not_match() {
    let posts = (MANY..MANY + CHANGES).map(|id| row(COMMENTS, id, [0, id]));
    assert_little_work(&mut long_thread(), "author < 1 ORDER BY id DESC LIMIT 1", posts, 0);
}

#[test]
fn a_group_with_a_rare_match_is_not_scanned_for_a_row_that_matches_for_a_while() {
    for (matches, events) in [("author < 0", 2), ("author < 1", 4)] {
        let posts = (MANY..MANY + CHANGES).flat_map(|id| [-1, id].map(|it| row(COMMENTS, id, [0, it])));
        let comments = format!("{matches} ORDER BY id DESC LIMIT 1");
        assert_little_work(&mut long_thread(), &comments, posts, events * CHANGES as usize);
    }
}

#[test]
fn a_client_that_is_behind_does_not_step_over_the_rows_of_its_future() {
    let posts = (MANY..MANY + 2000).map(|id| row(COMMENTS, id, [0, id % MANY]));
    let comments = "author IN (SELECT team FROM users WHERE banned = 0) ORDER BY id DESC LIMIT 1";
    let node = &mut long_thread();
    commit(node, (0..MANY).map(|id| row(USERS, id, [id, 0])));
    assert_little_work(node, comments, posts, 4000);
}

#[test]
fn an_import_under_nested_relations_takes_few_reads() {
    const ISSUES: i64 = 1000;
    for comments in ["author >= 0", "task IN (SELECT id FROM tasks WHERE locked = 0)"] {
        let mut query = with_comments(shape("tasks", "owner = 0 ORDER BY id DESC LIMIT 50"), comments);
        let on = vec![("id".into(), "comment".into())];
        let link = Link { name: "reactions".into(), shape: "reactions".into(), parent: 1, on, is_one: false };
        query.relations.push(Related { link, shape: shape("reactions", "author >= 0") });
        let node = &mut node_with([row(TASKS, -1, [0, 0])]);
        let (subscription, from) = (open(node, &query), node.database.position);
        node.effects.clear();
        // A task is unlocked only after it has its comment.
        let import = |id| {
            [
                row(TASKS, id, [0, 1]),
                row(COMMENTS, id, [id, 0]),
                row(TASKS, id, [0, 0]),
                row(REACTIONS, id, [id, 0]),
            ]
        };
        for write in (0..ISSUES).flat_map(import) {
            node.log.extend(node.database.commit([write], usize::MAX));
        }
        node.follow_all();
        node.settle();
        let reads = |node: &Node| node.effects.iter().filter(|it| matches!(it, Effect::Read { .. })).count();
        let events = (4 * ISSUES + 1 + 3 * (ISSUES - 50)) as usize;
        assert_eq!(read_and_given(node).1, events);
        assert!(reads(node) < ISSUES as usize / 3, "it took {} reads", reads(node));

        node.step(Input::Unsubscribe(subscription));
        while node.engine.statistics().views > 0 {
            node.step(Input::Tick);
        }
        let subscription = node.subscribe_to(&query);
        node.effects.clear();
        assert_eq!(catch_up(node, subscription, from), events);
        assert!(reads(node) < ISSUES as usize / 3, "a resume took {} reads", reads(node));
    }
}
