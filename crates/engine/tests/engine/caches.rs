//! Once the caches are filled, a move reads the store only for rows that it will deliver.

use std::sync::Arc;

use sv_engine::{Effect, Input, Operation, SubscriptionId, TICK, Tuning};
use sv_model::{Catalog, Column, Incarnation, Position, TableId};

use crate::database::{Database, Write};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

const TEAM: i64 = 1;
const PROJECTS: i64 = 40;
/// Each has a task in every project, and the first `SUBSCRIBERS` are in the team.
const ASSIGNEES: i64 = 600;
const SUBSCRIBERS: i64 = 60;

fn put(table: u32, id: i64, a: i64, b: i64) -> Write {
    (table, id, Some(vec![Some(a), Some(b)]))
}

fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.effects.clear();
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
    node.work_until_idle();
}

fn share(node: &mut Node, projects: impl IntoIterator<Item = i64>) {
    commit(node, projects.into_iter().map(|project| put(1, project, TEAM, project)));
}

fn go_live(node: &mut Node, filter: &str) -> SubscriptionId {
    let (subscription, request) = (node.subscribe("tasks", filter), node.new_request());
    node.step(Input::Hydrate { request, subscription });
    node.settle();
    subscription
}

fn delivered(node: &Node) -> usize {
    let events = |effect: &Effect| if let Effect::Deliver { events, .. } = effect { events.len() } else { 0 };
    node.effects.iter().map(events).sum()
}

/// A member of the team is live, and the node has read enough empty projects to have a directory.
fn with_a_directory() -> Node {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    commit(&mut node, [put(0, 1, 5000, 0), put(2, 0, TEAM, 0)]);
    go_live(&mut node, &VISIBLE.replace('?', "0"));
    share(&mut node, 0..1000);
    node.settle();
    node.fill_caches();
    node
}

#[test]
fn a_project_that_nobody_has_read_is_known_to_be_empty_until_it_gets_a_task() {
    let node = &mut with_a_directory();
    share(node, [2000]);
    assert!(node.reads.is_empty());
    commit(node, [put(0, 2, 5001, 0)]);
    share(node, [2001, 5000, 5001]);
    assert_eq!(node.reads[0].1.groups.len(), 2);
    node.settle();
    assert_eq!(delivered(node), 2);
}

#[test]
fn a_directory_outlives_a_deleted_shape_but_not_a_rewrite_of_its_table() {
    let node = &mut with_a_directory();
    for (shape, project, reads) in [(Some(7), 2000, 0), (None, 2001, 1)] {
        node.log.extend(node.database.delete_shape(TableId(0), shape));
        node.follow_all();
        go_live(node, &VISIBLE.replace('?', "0"));
        share(node, [project]);
        assert_eq!(node.reads.len(), reads);
    }
}

#[test]
fn a_directory_goes_if_its_keys_can_have_changed_unseen() {
    fn column(catalog: &mut Catalog, slot: usize) -> &mut Column {
        &mut Arc::make_mut(catalog.tables.get_mut(&TableId(0)).unwrap()).columns[slot]
    }
    let reads_after = |migrate: fn(&mut Catalog, Position)| {
        let node = &mut with_a_directory();
        let database = &mut node.database;
        migrate(Arc::make_mut(&mut database.catalog), database.position);
        node.log.extend(database.publish(Vec::new(), Some(database.catalog.clone()), 1));
        node.follow_all();
        go_live(node, &VISIBLE.replace('?', "0"));
        share(node, [2000]);
        node.reads.len()
    };
    assert_eq!(reads_after(|it, at| column(it, 2).schema_version = at), 0);
    assert_eq!(reads_after(|it, at| column(it, 1).schema_version = at), 1);
    assert_eq!(reads_after(|it, at| column(it, 1).altered_at = at), 1);
    assert_eq!(reads_after(|it, at| it.arrangements.values_mut().for_each(|(_, start)| *start = at)), 1);
    assert_eq!(
        reads_after(|it, _| it.lineage = it.lineage.followed_by(Position(1), Incarnation(7)).into()),
        1
    );
}

fn assigned(user: i64) -> String {
    format!("assignee = ? AND {VISIBLE}").replace('?', &user.to_string())
}

/// The subscribers are live, and the node has read enough tasks of others to keep theirs in memory.
fn with_own_rows() -> (Node, Vec<SubscriptionId>) {
    let mut node = Node::new(Database::new(&TABLES), LIMITS);
    commit(&mut node, (0..PROJECTS * ASSIGNEES).map(|id| put(0, id, id / ASSIGNEES, id % ASSIGNEES)));
    commit(&mut node, (0..=SUBSCRIBERS).map(|user| put(2, user, TEAM, user)));
    let ids = Vec::from_iter((0..SUBSCRIBERS).map(|user| go_live(&mut node, &assigned(user))));
    for project in 0..2 {
        share(&mut node, [project]);
        node.settle();
    }
    node.fill_caches();
    (node, ids)
}

#[test]
fn a_flip_of_either_view_is_a_lookup_in_the_smaller_side() {
    let node = &mut with_own_rows().0;
    share(node, [2]);
    assert_eq!((node.reads.len(), delivered(node)), (0, SUBSCRIBERS as usize));
    commit(node, [(2, 0, None)]);
    assert_eq!((node.reads.len(), delivered(node)), (0, 3));
}

#[test]
fn only_a_newcomer_waits_for_the_store_while_its_rows_are_not_in_memory() {
    let node = &mut with_own_rows().0;
    go_live(node, &assigned(SUBSCRIBERS));
    share(node, [2]);
    assert_eq!((node.reads.len(), delivered(node)), (1, SUBSCRIBERS as usize));
    node.settle();
    assert_eq!(delivered(node), SUBSCRIBERS as usize + 1);
    node.fill_caches();
    share(node, [3]);
    assert_eq!((node.reads.len(), delivered(node)), (0, SUBSCRIBERS as usize + 1));
}

#[test]
fn the_rows_of_subscriptions_that_have_ended_are_freed() {
    let (mut node, ids) = with_own_rows();
    let all = node.engine.statistics().own_row_bytes;
    ids[1..].iter().for_each(|id| node.step(Input::Unsubscribe(*id)));
    for _ in 0..200 {
        node.now += TICK;
        node.step(Input::Tick);
    }
    assert!((1..all / 30).contains(&node.engine.statistics().own_row_bytes));
    node.step(Input::Unsubscribe(ids[0]));
    assert_eq!(node.engine.statistics().own_row_bytes, 0);
}

/// A user joins another team, and loses their task in it while the team's view is being loaded. They must be given the
/// task and then lose it, whatever has happened to the rows in memory `meanwhile`.
fn assert_a_late_move_has_its_old_row(user: i64, meanwhile: impl Fn(&mut Node)) {
    let (node, (team, project)) = (&mut with_own_rows().0, (TEAM + 1, 5));
    go_live(node, &assigned(SUBSCRIBERS));
    commit(node, [put(1, project, team, project)]);
    commit(node, [put(2, 1000, team, user)]);
    commit(node, [(0, project * ASSIGNEES + user, None)]);
    meanwhile(node);
    node.settle();
    let events = node.effects.iter().flat_map(|effect| match effect {
        Effect::Deliver { events, .. } => &events[..],
        _ => &[],
    });
    assert_eq!(Vec::from_iter(events.map(|it| it.operation)), [Operation::Insert, Operation::Delete]);
}

#[test]
fn a_move_does_not_use_rows_that_were_loaded_after_it() {
    assert_a_late_move_has_its_old_row(SUBSCRIBERS, Node::fill_caches);
}

#[test]
fn a_move_does_not_use_rows_whose_history_has_been_trimmed() {
    assert_a_late_move_has_its_old_row(0, |node| {
        for _ in 0..=Tuning::default().own_row_history.ticks() {
            node.now += TICK;
            node.step(Input::Tick);
        }
    });
}
