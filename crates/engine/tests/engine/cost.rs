//! The engine counts its work, so a test can see how that grows without a clock.

use std::sync::Arc;
use std::time::Duration;

use sv_engine::{Effect, Input, Limits, Reason};
use sv_model::value::TOO_MUCH_WORK;
use sv_model::{Change, Row, TableId};

use crate::database::{Database, Write};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

const USERS: i64 = 20;
const PROJECTS: i64 = 20;
const TASKS_EACH: i64 = 20;

/// Every pair of a number below `firsts` and one below `seconds`, as the rows of a table.
fn pairs(table: u32, firsts: i64, seconds: i64) -> impl Iterator<Item = Write> {
    (0..firsts * seconds).map(move |id| (table, id, Some(vec![Some(id / seconds), Some(id % seconds)])))
}

/// Every user is in every team. Returns the turns that it takes to give all the teams the same projects. If they
/// `differ`, each also gains an empty project of its own, so that their views cannot share one move.
fn turns_to_share_projects(teams: i64, tasks_each: i64, differ: bool) -> usize {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    let commit = |node: &mut Node, writes: Vec<Write>| {
        node.log.extend(node.database.commit(writes, usize::MAX));
        node.follow_all();
    };
    commit(&mut node, pairs(0, PROJECTS, tasks_each).chain(pairs(2, teams, USERS)).collect());
    for user in 0..USERS {
        let subscription = node.subscribe("tasks", &VISIBLE.replace('?', &user.to_string()));
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        node.settle();
    }
    (node.turns, node.effects) = Default::default();
    let own = |team| (1, teams * PROJECTS + team, Some(vec![Some(team), Some(PROJECTS + team)]));
    commit(&mut node, pairs(1, teams, PROJECTS).chain((0..teams).filter(|_| differ).map(own)).collect());
    node.settle();
    let delivered =
        |effect: &Effect| if let Effect::Deliver { events, .. } = effect { events.len() } else { 0 };
    assert_eq!(node.effects.iter().map(delivered).sum::<usize>() as i64, USERS * PROJECTS * tasks_each);
    node.turns
}

#[test]
fn a_row_that_many_views_move_together_is_not_decided_once_for_each() {
    let [few, many] = [16, 256].map(|teams| turns_to_share_projects(teams, TASKS_EACH, true));
    assert!(many <= 4 * few, "{few} turns with 16 teams, and {many} with 256");
}

#[test]
fn views_with_the_same_flips_share_one_move_whose_rows_cost_no_more_for_many() {
    let [few, many] = [16, 256].map(|teams| turns_to_share_projects(teams, TASKS_EACH, false));
    assert!(few <= 20 && many <= 120, "{few} turns with 16 teams, and {many} with 256");
    // Each changed view costs something however few rows it moves, so this compares what further rows add.
    let few = turns_to_share_projects(16, 2 * TASKS_EACH, false) - few;
    let many = turns_to_share_projects(256, 2 * TASKS_EACH, false) - many;
    assert!(few > 0 && many <= 2 * few, "the rows add {few} turns with 16 teams, and {many} with 256");
}

#[test]
fn a_costly_first_sync_does_not_keep_the_others_of_its_plan_waiting() {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    node.log.extend(node.database.commit(pairs(0, 2, 500), usize::MAX));
    node.follow_all();
    let long = Vec::from_iter((1000..11_000).map(|it| it.to_string())).join(",");
    let [_, cheap] = [(0, &*long), (1, "1")].map(|(project, list)| {
        let subscription =
            node.subscribe("tasks", &format!("project = {project} AND assignee > ANY ('{{{list}}}')"));
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        request
    });
    node.work_until_idle();
    while !node.reads.is_empty() {
        node.answer(0);
    }
    node.settle();
    let first = node.effects.iter().find(|effect| matches!(effect, Effect::Synced { .. }));
    assert!(matches!(first, Some(Effect::Synced { request, .. }) if *request == cheap));
}

/// The engine finishes a page even if its client has hung up.
#[test]
fn a_costly_page_ends_in_time_although_the_store_gave_all_its_rows_at_once() {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    node.log.extend(node.database.commit(pairs(0, 1, 500), usize::MAX));
    node.follow_all();
    let long = Vec::from_iter((1000..11_000).map(|it| it.to_string())).join(",");
    let subscription =
        node.subscribe("tasks", &format!("project = 0 AND assignee % 7 * 1000 < ALL ('{{{long}}}')"));
    let (at, mut next, mut found) = (node.engine.mark().frontier(), Some(None), Vec::new());
    while let Some(after) = next {
        let (request, began) = (node.new_request(), node.now);
        node.step(Input::FirstSync { request, subscription, at, after });
        next = loop {
            node.now += Duration::from_millis(100);
            if node.reads.is_empty() {
                node.step(Input::Work)
            } else {
                node.answer(0)
            }
            if let Some(Effect::Synced { rows, more, .. }) = node.effects.pop() {
                found.extend(rows.iter().map(|row| row.cell(0).unwrap().to_vec()));
                break more.map(Some);
            }
        };
        assert!(node.now - began < LIMITS.lease / 4, "a page took {:?}", node.now - began);
    }
    let mut expected = Vec::from_iter((0..500).step_by(7).map(|id| id.to_string().into_bytes()));
    found.sort();
    expected.sort();
    assert_eq!(found, expected);
}

#[test]
fn a_subquery_that_is_costly_on_each_of_many_rows_fails_and_does_not_stop_the_engine() {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    // All the rows are behind the value that the task asks about.
    let same_project = (0..3000).map(|id| (1, id, Some(vec![Some(0), Some(0)])));
    node.log.extend(node.database.commit(same_project.chain(pairs(0, 1, 1)), usize::MAX));
    node.follow_all();
    let long = Vec::from_iter((10_000..20_000).map(|it| it.to_string())).join(",");
    let projects = format!("SELECT project FROM team_projects WHERE team = 0 AND id > ANY ('{{{long}}}')");
    let subscription = node.subscribe("tasks", &format!("project IN ({projects})"));
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    let too_much = Reason::FilterFailed(TOO_MUCH_WORK);
    assert!(matches!(node.effects.pop(), Some(Effect::Refused { reason, .. }) if reason == too_much));
}

/// A user reaches projects through three levels. Returns the turns that it takes to give all of the user's teams the
/// same projects. Their rows are read several times over, since the changed views are divided among the reads.
fn turns_to_share_projects_under_three_levels(teams: i64) -> usize {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    let commit = |node: &mut Node, writes: Vec<Write>| {
        node.log.extend(node.database.commit(writes, usize::MAX));
        node.follow_all();
    };
    commit(&mut node, pairs(0, PROJECTS, 10 * TASKS_EACH).chain(pairs(2, teams, 1)).collect());
    let colleagues = VISIBLE.replace("= ?", "IN (SELECT member FROM members WHERE team = 0)");
    for user in 0..USERS {
        let subscription = node.subscribe("tasks", &format!("{colleagues} AND assignee <> {}", -1 - user));
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        node.settle();
    }
    node.turns = 0;
    commit(&mut node, pairs(1, teams, PROJECTS).collect());
    node.settle();
    node.turns
}

#[test]
fn nor_once_for_each_read_that_finds_it_under_a_deep_plan() {
    let [one, many] = [1, 8].map(turns_to_share_projects_under_three_levels);
    assert!(many <= 6 * one, "{one} turns with one team, and {many} with eight");
}

/// Syncs twenty tasks, under a team of 40,000 in which the members with even ids are admins. Returns how many it gets.
fn tasks_under_large_settings(filter: &str) -> Result<usize, Reason> {
    let mut database = Database::new(&[TABLES[0], ("members", &["id", "team", "settings"])]);
    let table = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(1)).unwrap());
    let column = &mut table.columns[2];
    (column.ty.name, column.ty.oid) = ("jsonb".into(), 3802);
    (column.indexed, column.hints) = Default::default();
    let mut node = Node::new(database, Limits { page_bytes: 64 << 20, ..LIMITS });
    let member = |id: i64| {
        let (role, notes) = (["admin", "guest"][id as usize % 2], "x".repeat(5500));
        let settings = format!(r#"{{"role": "{role}", "notes": "{notes}{id}"}}"#);
        let new = Row::new([&*id.to_string(), "0", &settings].map(|cell| Some(cell.as_bytes())));
        Change { table: TableId(1), old: None, new: Some(new) }
    };
    node.log.extend(node.database.publish((0..40_000).map(member).collect(), None, usize::MAX));
    node.log.extend(node.database.commit(pairs(0, 1, 20), usize::MAX));
    node.follow_all();
    let subscription = node.subscribe("tasks", filter);
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    match node.effects.pop() {
        Some(Effect::Refused { reason, .. }) => Err(reason),
        Some(Effect::Synced { rows, .. }) => Ok(rows.len()),
        _ => panic!("the first sync has no answer"),
    }
}

#[test]
fn a_subquery_may_read_a_field_of_a_large_team_s_jsonb() {
    let admins = "assignee IN (SELECT id FROM members WHERE team = 0 AND settings->>'role' = 'admin')";
    assert_eq!(tasks_under_large_settings(admins), Ok(10));
    assert_eq!(tasks_under_large_settings(&format!("{admins} ORDER BY id LIMIT 15")), Ok(10));
}

#[test]
fn even_if_all_those_rows_are_behind_one_value_and_none_passes() {
    let owned = "project IN (SELECT team FROM members WHERE team = 0 AND settings->>'role' = 'owner')";
    assert_eq!(tasks_under_large_settings(owned), Ok(0));
}

#[test]
fn other_operators_read_only_the_fields_that_they_name_too() {
    for test in [
        r#"settings @> '{"role": "owner"}'"#,
        "(settings ? 'owner' OR settings ?| '{a,b}' OR settings ?& '{role,c}')",
        "settings #>> '{role}' = 'owner'",
    ] {
        let owned = format!("project IN (SELECT team FROM members WHERE team = 0 AND {test})");
        assert_eq!(tasks_under_large_settings(&owned), Ok(0), "{test}");
    }
}

#[test]
#[should_panic(expected = "a team's settings are too much work")]
fn known_issue_it_is_refused_if_it_must_then_read_the_whole_of_each() {
    let owned = "project IN (SELECT team FROM members WHERE team = 0 AND settings->>'notes' LIKE '%owner%')";
    assert_eq!(tasks_under_large_settings(owned), Ok(0), "a team's settings are too much work");
}

/// Returns the turns that it takes to sync a task for each member of a team, who are found by a scalar subquery.
fn turns_to_look_for_second_rows(members: i64) -> usize {
    let mut database = Database::new(&TABLES);
    let table = Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(2)).unwrap();
    Arc::make_mut(table).columns[2].hints.unique_keys = vec![vec![2]];
    let mut node = Node::new(database, LIMITS);
    node.log.extend(node.database.commit(pairs(0, 1, members).chain(pairs(2, 1, members)), usize::MAX));
    node.follow_all();
    let subscription =
        node.subscribe("tasks", "(SELECT team FROM members WHERE member = tasks.assignee) = 0");
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.settle();
    assert!(matches!(node.effects.pop(), Some(Effect::Synced { rows, .. }) if rows.len() as i64 == members));
    node.turns
}

#[test]
fn the_search_for_a_second_row_does_not_walk_the_whole_team_for_each_task() {
    let [few, many] = [250, 2000].map(turns_to_look_for_second_rows);
    assert!(many <= 12 * few, "{few} turns for 250 members, and {many} for 2,000");
}
