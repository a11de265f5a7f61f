//! An aggregate's first sync reads only the rows that no tally has.

use sv_engine::{Effect, Input, Progress, SubscriptionId};
use sv_model::Want;
use sv_query::{Difference, Grouping};

use crate::database::Write;
use crate::moves::{node_with, row};
use crate::node::{LIMITS, Node};
use crate::stories::VISIBLE;

const PROJECTS: i64 = 5000;

/// Users 0 to 9 are in team 0, each of whose projects has one task. Project `PROJECTS` is in no team, and has 600.
fn team() -> Node {
    let projects = (0..PROJECTS).flat_map(|id| [row(0, id, [id, 1 + id % 2]), row(1, id, [0, id])]);
    let others = (PROJECTS..PROJECTS + 600).map(|id| row(0, id, [PROJECTS, 1]));
    let mut node = node_with(projects.chain(others).chain((0..10).map(|user| row(2, user, [0, user]))));
    node.grouping = Grouping::new(Some("2 / assignee AS share"), None, None).unwrap();
    node
}

fn subscribe(node: &mut Node, user: i64, rest: &str) -> SubscriptionId {
    node.subscribe("tasks", &(VISIBLE.replace('?', &user.to_string()) + rest))
}

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
    node.settle();
}

/// The count of each of the aggregate's groups, and how many of the store's were read for it.
fn count(node: &mut Node, subscription: SubscriptionId) -> (Vec<i64>, usize) {
    let (request, at, mut groups) = (node.new_request(), node.engine.mark().frontier(), 0);
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.work_until_idle();
    while !node.reads.is_empty() {
        groups += node.reads[0].1.groups.len();
        node.answer(0);
        node.work_until_idle();
    }
    let Some(Effect::Synced { rows, more: None, .. }) = node.effects.pop() else {
        panic!("it has no result")
    };
    (rows.iter().map(|row| Difference::from_row(row).unwrap().rows).collect(), groups)
}

#[test]
fn a_member_reads_only_their_own_teams_and_the_projects_that_have_just_moved() {
    let node = &mut team();
    let [first, second] = [0, 1].map(|user| subscribe(node, user, ""));
    assert_eq!(count(node, first), (vec![2500, 2500], 5002));
    node.fill_caches();
    assert_eq!(count(node, second), (vec![2500, 2500], 1));

    // Project 1 leaves, the large one comes, and a task changes its group.
    commit(node, [row(1, 1, [0, PROJECTS]), row(0, 3, [3, 1])]);
    assert_eq!(count(node, second), (vec![2498, 3101], 2));
    (0..12).for_each(|_| node.fill_caches());
    assert_eq!(count(node, second), (vec![2498, 3101], 0));

    // The user joins a team that has that project, and one which they have already.
    commit(node, [row(1, -1, [1, 1]), row(1, -2, [1, 2]), row(2, -1, [1, 1])]);
    assert_eq!(count(node, second), (vec![2499, 3101], 1));
}

#[test]
fn a_change_counts_once_if_two_paths_lead_to_its_team() {
    let node = &mut team();
    let teams =
        ["member", "id"].map(|it| format!("team IN (SELECT team FROM members WHERE {it} = 0)")).join(" OR ");
    let id =
        node.subscribe("tasks", &format!("project IN (SELECT project FROM team_projects WHERE {teams})"));
    count(node, id);
    node.fill_caches();
    commit(node, [(0, 0, None)]);
    assert_eq!(count(node, id), (vec![2500, 2499], 0));
}

#[test]
fn those_who_leave_out_the_same_projects_share_a_tally() {
    let node = &mut team();
    let [first, second, other] = [(0, 9), (1, 9), (2, 99)].map(|(user, last)| {
        node.subscribe("tasks", &VISIBLE.replace("?)", &format!("{user}) AND id NOT BETWEEN 0 AND {last}")))
    });
    count(node, first);
    node.fill_caches();
    commit(node, [(0, 0, None), (0, 10, None)]);
    assert_eq!(count(node, second), (vec![2495, 2494], 1));
    assert_eq!(count(node, other).0, [2450, 2450]);
}

#[test]
fn a_row_that_has_left_the_team_causes_no_error() {
    let node = &mut team();
    let id = subscribe(node, 0, "");
    count(node, id);
    node.fill_caches();
    commit(node, [(1, 0, None)]);
    commit(node, [row(0, 0, [0, 0])]);
    assert_eq!(count(node, id).0, [2500, 2499]);
}

#[test]
fn a_filter_has_a_tally_while_it_has_subscribers_if_they_were_several() {
    let (node, filter) = (&mut team(), " NARROWED BY assignee = 1");
    let [_other, first] = [" NARROWED BY assignee = 2", filter].map(|it| subscribe(node, 0, it));
    count(node, first);
    node.fill_caches();
    assert_eq!(count(node, first), (vec![2500], 5000));
    let second = subscribe(node, 1, filter);
    count(node, second);
    node.fill_caches();
    assert_eq!(count(node, first), (vec![2500], 0));

    // The log is not sifted for such rows meanwhile.
    [first, second].into_iter().for_each(|id| node.step(Input::Unsubscribe(id)));
    commit(node, [(0, 0, None)]);
    let again = subscribe(node, 0, filter);
    assert_eq!(count(node, again).0, [2499]);
}

#[test]
fn a_large_group_has_a_tally_while_somebody_reaches_it() {
    let (node, filter) = (&mut team(), format!("project = {PROJECTS}"));
    let [_other, id] = ["project = 0", &filter].map(|it| node.subscribe("tasks", it));
    count(node, id);
    node.fill_caches();
    commit(node, [(0, PROJECTS, None)]);
    assert_eq!(count(node, id), (vec![599], 0));
    node.step(Input::Unsubscribe(id));
    commit(node, [(0, PROJECTS + 1, None)]);
    let again = node.subscribe("tasks", &filter);
    assert_eq!(count(node, again).0, [598]);
}

#[test]
fn a_page_of_long_sums_is_no_larger_than_any_other() {
    let node = &mut team();
    node.grouping = Grouping::new(Some("id"), Some("sum(assignee * 1e400)"), None).unwrap();
    let (subscription, request) = (subscribe(node, 0, ""), node.new_request());
    let at = node.engine.mark().frontier();
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    let rows =
        node.effects.iter().flat_map(|it| if let Effect::Synced { rows, .. } = it { &rows[..] } else { &[] });
    let bytes: usize = rows.map(|row| row.encoded().len()).sum();
    assert!((1..LIMITS.page_bytes).contains(&bytes), "{bytes}");
}

#[test]
fn nothing_is_read_for_a_user_who_joins_a_large_team_until_the_client_could_have_refetched() {
    let node = &mut team();
    let [member, subscription] = [0, 50].map(|user| subscribe(node, user, ""));
    [member, subscription].into_iter().for_each(|id| _ = count(node, id));
    node.effects.clear();
    commit(node, [row(2, 50, [0, 50])]);
    let (request, from) = (node.new_request(), Progress::Through(node.database.position.before()));
    node.step(Input::CatchUp { request, subscription, from });
    node.settle();
    let Some(Effect::CaughtUp { reached, .. }) = node.effects.pop() else { panic!("it has no page") };
    let reads_rows =
        |it: &Effect| matches!(it, Effect::Read { request, .. } if matches!(request.want, Want::Rows { .. }));
    assert!(reached.is_before_large_move() && !node.effects.iter().any(reads_rows));
}
