//! Only those who need a thing wait for it.

use std::collections::BTreeSet;
use std::ptr;
use std::time::Duration;

use sv_engine::{
    Candidate, Effect, Encoding, Event, Input, Limits, Progress, ReadFailure, ReadRequest, RequestId,
    SubscriptionId,
};
use sv_model::{Group, Position, Priority, TableId, Want};
use sv_query::{Link, Related, Shape};

use crate::database::{Database, Write, shape};
use crate::moves::{follow, node_with, row};
use crate::node::{LIMITS, Node};
use crate::stories::{TABLES, VISIBLE};

/// Teams and projects from this number on are not in the store.
pub const UNREAD: i64 = 1000;

pub fn visible(user: i64) -> String {
    VISIBLE.replace('?', &user.to_string())
}

/// Each user is in the team of their own number, which has the project of that number, which has one task.
pub fn users(count: i64) -> (Node, Vec<SubscriptionId>) {
    let own = (0..count).flat_map(|id| (0..3).map(move |table| row(table, id, [id, id])));
    let spare = (500..550).chain(UNREAD..UNREAD + 300).flat_map(|id| [0, 1].map(|it| row(it, id, [id, id])));
    let mut node = node_with(own.chain(spare));
    let subscriptions = (0..count).map(|user| follow(&mut node, &visible(user))).collect();
    (node, subscriptions)
}

pub fn commit(node: &mut Node, writes: impl IntoIterator<Item = Write>) {
    node.log.extend(node.database.commit(writes, usize::MAX));
    node.follow_all();
}

pub fn key_of(group: &Group) -> i64 {
    str::from_utf8(group.key.cells().next().unwrap().unwrap()).unwrap().parse().unwrap()
}

/// Plays a store that cannot fill a table's groups, for some ticks.
fn run_under_lock(node: &mut Node, table: u32, ticks: usize) {
    for _ in 0..ticks {
        node.step(Input::Tick);
        let mut failed = Vec::new();
        loop {
            node.work_until_idle();
            let is_new = |(id, request): &(_, ReadRequest)| !failed.contains(&(*id, request.groups.len()));
            let Some(index) = node.reads.iter().position(is_new) else { break };
            let is_locked = |group: &Group| {
                node.database.catalog.arrangements[&group.arrangement].0.table == TableId(table)
                    && key_of(group) >= UNREAD
            };
            let ReadRequest { groups, want, .. } = &node.reads[index].1;
            if !matches!(want, Want::Changes { .. }) && groups.iter().any(is_locked) {
                let (read, request) = node.reads.remove(index);
                failed.push((read, request.groups.len()));
                node.step(Input::ReadFailed { read, failure: ReadFailure::Locked });
            } else {
                node.answer(index);
            }
        }
    }
}

pub fn events_of(node: &Node, id: SubscriptionId) -> usize {
    let count = |effect: &Effect| match effect {
        Effect::Deliver { subscription, events, .. } if *subscription == id => events.len(),
        _ => 0,
    };
    node.effects.iter().map(count).sum()
}

#[test]
fn a_view_that_does_not_load_does_not_hold_up_another_user_s_revocation() {
    let (mut node, users) = users(3);
    commit(&mut node, [row(2, 10, [UNREAD, 0])]);
    commit(&mut node, [row(2, 11, [UNREAD + 1, 1])]);
    commit(&mut node, [(2, 2, None)]);
    run_under_lock(&mut node, 1, 13);
    assert_eq!(events_of(&node, users[2]), 1);
    assert_eq!([0, 1].map(|user| node.engine.position_of(users[user])), [None, None]);
}

#[test]
fn a_user_who_holds_up_nobody_waits_for_a_locked_view_and_stays_live() {
    let (mut node, users) = users(2);
    commit(&mut node, [row(2, 10, [UNREAD, 0])]);
    run_under_lock(&mut node, 1, 20);
    node.settle();
    assert_eq!(events_of(&node, users[0]), 1);
}

#[test]
fn moves_that_wait_for_a_lock_leave_room_for_others() {
    let (mut node, users) = users(2);
    for project in UNREAD..UNREAD + 200 {
        commit(&mut node, [row(1, 2 * project, [0, project])]);
        run_under_lock(&mut node, 0, 1);
    }
    commit(&mut node, [(1, 1, None)]);
    run_under_lock(&mut node, 0, 1);
    assert_eq!(events_of(&node, users[1]), 1);
}

#[test]
fn rows_that_the_store_has_do_not_wait_for_locked_ones_of_the_same_transaction() {
    for locked in [0, 1] {
        let (mut node, users) = users(40);
        let team = |user: i64| if user % 2 == 0 { 500 + user } else { UNREAD + user };
        // Each user joins a team, or else their own is given a project.
        let write = |user| match locked {
            0 => row(1, 100 + user, [user, team(user)]),
            _ => row(2, 100 + user, [team(user), user]),
        };
        commit(&mut node, (0..39).map(write));
        run_under_lock(&mut node, locked, 7);
        let events = Vec::from_iter(users[..39].iter().map(|id| events_of(&node, *id)));
        assert_eq!(events, Vec::from_iter((0..39).map(|user| 1 - user % 2)), "table {locked} is locked");
    }
}

#[test]
fn a_view_is_read_at_a_move_s_priority_only_once_a_live_client_needs_it() {
    let (mut node, _) = users(1);
    commit(&mut node, [row(2, 10, [500, 7])]);
    let priorities = |node: &Node| {
        let of_rows = node.reads.iter().filter(|(_, it)| matches!(it.want, Want::Rows { .. }));
        Vec::from_iter(of_rows.map(|(_, it)| it.priority))
    };
    let subscription = node.subscribe("tasks", &visible(7));
    let (request, at) = (node.new_request(), node.engine.mark().frontier());
    node.step(Input::FirstSync { request, subscription, at, after: None });
    node.work_until_idle();
    assert_eq!(priorities(&node), [Priority::Resume]);
    node.answer(0);
    node.work_until_idle();
    assert_eq!(priorities(&node), [Priority::Resume]);
    commit(&mut node, [row(2, 11, [500, 0])]);
    assert_eq!(priorities(&node), [Priority::Move]);
}

/// Team 1 has 200 members with windows. Returns how many of them are served before a member of team 2, whose change
/// comes once theirs is under way.
fn served_before_a_neighbour(storm: Vec<Write>, change: Vec<Write>) -> usize {
    let tasks =
        (0..2000).map(|id| row(0, id, [id / 1000, id])).chain((0..100).map(|id| row(0, 5000 + id, [9, 0])));
    let members = (1..=200).map(|user| row(2, user, [1, user])).chain([row(2, 0, [2, 0])]);
    let node = &mut node_with(tasks.chain(members).chain([row(1, 0, [1, 0]), row(1, 1, [2, 9])]));
    let window = |user| format!("{} ORDER BY assignee DESC, id LIMIT {}", visible(user), 200 + user);
    let neighbour = Vec::from_iter((0..=200).map(|user| follow(node, &window(user))))[0];
    let step = |node: &mut Node| {
        while !node.reads.is_empty() {
            node.answer(0);
        }
        assert!(node.engine.has_work());
        node.step(Input::Work);
    };
    let served = |node: &Node| node.effects.iter().filter(|it| matches!(it, Effect::Deliver { .. })).count();
    commit(node, storm);
    while served(node) == 0 {
        step(node);
    }
    commit(node, change);
    while events_of(node, neighbour) == 0 {
        step(node);
    }
    served(node)
}

#[test]
fn a_storm_does_not_hold_up_another_team() {
    let storms = [vec![row(1, 2, [1, 1])], (0..1000).map(|id| row(0, id, [0, -id])).collect()];
    let changes =
        [vec![(1, 1, None)], (0..100).map(|id| row(0, 5000 + id, [9, 1])).collect(), vec![(0, 5000, None)]];
    for (number, storm) in storms.iter().enumerate() {
        for change in &changes {
            let served = served_before_a_neighbour(storm.clone(), change.clone());
            assert!(served < 20, "{served} were served first, in storm {number}");
        }
    }
}

#[test]
fn an_overflow_drops_only_those_who_are_behind_and_they_catch_up_like_resumes() {
    let mut node = Node::new(Database::new(&TABLES), Limits { buffer_bytes: 100_000, ..LIMITS });
    commit(&mut node, (0..2).flat_map(|id| (0..3).map(move |table| row(table, id, [id, id]))));
    let users = [0, 1].map(|user| follow(&mut node, &visible(user)));
    let from = node.engine.mark().frontier();
    // User 0 waits for a move, while rows pile up behind it.
    commit(&mut node, [row(1, 2, [0, 2])]);
    for id in 10.. {
        commit(&mut node, [row(0, 2 * id, [0, 0]), row(0, 2 * id + 1, [0, 0]), row(0, 1, [1, id])]);
        if node.engine.position_of(users[0]).is_none() {
            break;
        }
        node.work_until_idle();
    }
    assert!(node.engine.position_of(users[1]).is_some());
    let request = node.new_request();
    node.step(Input::CatchUp { request, subscription: users[0], from: Progress::Through(from) });
    node.work_until_idle();
    assert_eq!(Vec::from_iter(node.reads.iter().map(|(_, it)| it.priority)), [Priority::Resume]);
}

#[test]
fn a_shared_read_that_queues_for_a_lock_is_divided() {
    let (mut node, _) = users(40);
    commit(&mut node, [row(1, 99, [39, UNREAD])]);
    run_under_lock(&mut node, 0, 1);
    commit(&mut node, (0..32).map(|user| row(1, 100 + user, [user, UNREAD + 1 + user])));
    assert!(node.reads.iter().any(|(_, read)| read.groups.len() > 1));
    node.now += Duration::from_millis(400);
    node.step(Input::Tick);
    node.work_until_idle();
    assert_eq!(Vec::from_iter(node.reads.iter().map(|(_, read)| read.groups.len())), [1; 33]);
}

#[test]
fn a_load_of_many_locked_views_becomes_a_bounded_number_of_reads() {
    let (mut node, _) = users(1);
    commit(&mut node, (0..2000).map(|team| row(2, 10 + team, [UNREAD + team, 0])));
    run_under_lock(&mut node, 1, 3);
    assert!(node.reads.len() < 300, "{} reads keep trying the table", node.reads.len());
}

pub fn resume_all(node: &mut Node, users: &[SubscriptionId], from: Position) -> Vec<RequestId> {
    let resume = |&subscription| {
        let request = node.new_request();
        node.step(Input::CatchUp { request, subscription, from: Progress::Through(from) });
        request
    };
    users.iter().map(resume).collect()
}

/// How many events the request was answered with.
pub fn answer_to(node: &Node, id: RequestId) -> Option<usize> {
    node.effects.iter().find_map(|effect| match effect {
        Effect::CaughtUp { request, events, .. } if *request == id => Some(events.len()),
        _ => None,
    })
}

#[test]
fn a_resume_does_not_wait_for_a_lock_that_others_of_its_cohort_need() {
    for locked in [0, 1] {
        let (mut node, _) = users(50);
        let from = node.engine.mark().frontier();
        let team = |user: i64| if user % 2 == 0 { 500 + user } else { UNREAD + user };
        let write = |user| match locked {
            0 => row(1, 100 + user, [user, team(user)]),
            _ => row(2, 100 + user, [team(user), user]),
        };
        commit(&mut node, (0..50).map(write));
        // They come to a node that has never seen them.
        node.step(Input::Start(node.database.checkpoint()));
        node.reads.clear();
        let users = Vec::from_iter((0..50).map(|user| node.subscribe("tasks", &visible(user))));
        let requests = resume_all(&mut node, &users, from);
        run_under_lock(&mut node, locked, 7);
        let answers = |node: &Node| Vec::from_iter(requests.iter().map(|id| answer_to(node, *id)));
        let expected = Vec::from_iter((0..50).map(|user| (user % 2 == 0).then_some(1)));
        assert_eq!(answers(&node), expected, "table {locked} is locked");
        node.settle();
        assert_eq!(answers(&node), [Some(1); 50]);
    }
}

#[test]
fn resumes_that_wait_for_a_lock_leave_pages_for_others() {
    let (mut node, users) = users(2);
    let from = node.engine.mark().frontier();
    commit(&mut node, [row(1, 10, [0, UNREAD]), (1, 1, None)]);
    for _ in 0..150 {
        resume_all(&mut node, &users[..1], from);
        node.now += Duration::from_millis(60);
        run_under_lock(&mut node, 0, 1);
    }
    let requests = resume_all(&mut node, &users[1..], from);
    node.now += Duration::from_millis(60);
    run_under_lock(&mut node, 0, 2);
    assert_eq!(answer_to(&node, requests[0]), Some(1));
}

#[test]
fn windows_that_wait_for_a_lock_leave_pages_for_others() {
    let (mut node, users) = users(2);
    let window = node.subscribe("tasks", &format!("project = {UNREAD} ORDER BY assignee DESC, id LIMIT 1"));
    let from = node.engine.mark().frontier();
    commit(&mut node, [(1, 1, None)]);
    for _ in 0..150 {
        resume_all(&mut node, &[window], from);
        node.now += Duration::from_millis(60);
        run_under_lock(&mut node, 0, 1);
    }
    let requests = resume_all(&mut node, &users[1..], from);
    node.now += Duration::from_millis(60);
    run_under_lock(&mut node, 0, 2);
    assert_eq!(answer_to(&node, requests[0]), Some(1));
}

#[test]
fn a_resume_does_not_wait_for_a_lock_though_no_more_loads_may_be_divided() {
    let (mut node, _) = users(1);
    commit(&mut node, (0..2000).map(|team| row(2, 10 + team, [UNREAD + team, 0])));
    run_under_lock(&mut node, 1, 3);
    let from = node.engine.mark().frontier();
    commit(&mut node, [row(2, 5, [5 * UNREAD, 1]), row(2, 6, [500, 2])]);
    let users = [1, 2].map(|user| node.subscribe("tasks", &visible(user)));
    let requests = resume_all(&mut node, &users, from);
    run_under_lock(&mut node, 1, 30);
    assert!(answer_to(&node, requests[1]).is_some(), "the second user waits for the lock");
}

/// The resumes share a team that the store has, and for which a live user is waiting in a part with locked teams.
#[test]
fn a_resume_takes_its_views_out_of_a_load_that_is_stuck_and_the_reads_stay_bounded() {
    let (mut node, _) = users(1);
    commit(&mut node, (UNREAD..5000).chain([500]).map(|team| row(2, team, [team, 0])));
    run_under_lock(&mut node, 1, 3);
    let from = node.engine.mark().frontier();
    let teams = |user: i64| [500, if user % 2 == 0 { 501 } else { UNREAD + user }];
    let joins = |user: i64| teams(user).map(|team| row(2, 10_000 * user + team, [team, user]));
    commit(&mut node, (1..=600).flat_map(joins));
    let users = Vec::from_iter((1..=600).map(|user| node.subscribe("tasks", &visible(user))));
    let requests = resume_all(&mut node, &users, from);
    for _ in 0..5 {
        node.now += Duration::from_millis(60);
        run_under_lock(&mut node, 1, 1);
        assert!(node.reads.len() < 450, "{} reads keep trying the table", node.reads.len());
    }
    let answers = |node: &Node| Vec::from_iter(requests.iter().map(|id| answer_to(node, *id)));
    assert_eq!(answers(&node), Vec::from_iter((1..=600).map(|user| (user % 2 == 0).then_some(2))));
    node.settle();
    assert_eq!(
        answers(&node),
        Vec::from_iter((1..=600).map(|user| Some(if user % 2 == 0 || user < 300 { 2 } else { 1 })))
    );
}

#[test]
fn plans_are_charged_once_for_the_rows_that_they_share() {
    // Whether the readers of these filters are all still live after one transaction.
    let stay_live = |filters: &[&str]| {
        let mut node = Node::new(Database::new(&TABLES), Limits { buffer_bytes: 1 << 20, ..LIMITS });
        let readers = Vec::from_iter(filters.iter().map(|filter| follow(&mut node, filter)));
        commit(&mut node, (0..1000).map(|id| row(0, id, [1, 1])));
        node.settle();
        readers.iter().all(|reader| events_of(&node, *reader) == 1000)
    };
    let filters = ["", " AND id >= 0", " AND id > -1", " AND id < 1000", " AND id <= 999", " AND id <> -1"];
    let filters = filters.map(|more| format!("project = 1{more}"));
    assert!(stay_live(&[&filters[0]]), "the rows do not fit even once");
    assert!(stay_live(&filters.each_ref().map(String::as_str)), "somebody has to catch up");
}

#[test]
fn a_change_is_kept_and_encoded_once_for_all_plans_and_counts_until_the_last_has_it() {
    let mut node = node_with([row(1, 0, [0, 1]), row(2, 0, [0, 0])].into_iter());
    let filters = ["project = 1".into(), "assignee = 1".into(), "id >= 0".into(), visible(0)];
    let readers = filters.map(|filter: String| follow(&mut node, &filter));
    // The last reader waits for a move.
    commit(&mut node, (0..100).map(|id| row(0, id, [1, 1])).chain([row(1, 1, [0, 2])]));
    node.work_until_idle();
    assert_eq!(readers.map(|reader| events_of(&node, reader)), [100, 100, 100, 0]);
    assert!(node.engine.buffered_bytes() > 100 * size_of::<Candidate>());
    node.settle();
    assert_eq!(node.engine.buffered_bytes(), 0);
    let events = node.effects.iter().flat_map(|effect| match effect {
        Effect::Deliver { events, .. } => &events[..],
        _ => &[],
    });
    let places = |it: &Event| {
        (it.candidate.after.as_ref().unwrap().encoded().as_ptr(), ptr::from_ref(it.encoded(Encoding(0))))
    };
    assert_eq!((events.clone().count(), BTreeSet::from_iter(events.map(places)).len()), (400, 100));
}

/// To fill the buffer and empty it again and again would leave the allocator with several times as much.
#[test]
fn the_rest_of_a_transaction_is_kept_only_if_somebody_is_still_live() {
    for has_bystander in [false, true] {
        let mut node = Node::new(Database::new(&TABLES), Limits { buffer_bytes: 100_000, ..LIMITS });
        follow(&mut node, "project = 1");
        let bystander = has_bystander.then(|| follow(&mut node, "project = 2"));
        let rows = (0..1000).map(|id| row(0, id, [if id == 980 { 2 } else { 1 }, 1]));
        node.log.extend(node.database.commit(rows, 10));
        let mut held = Vec::new();
        while !node.log.is_empty() {
            node.follow(1);
            node.settle();
            held.push(node.engine.buffered_bytes());
        }
        match bystander {
            None => assert!(held[0] > 0 && held[50..].iter().all(|bytes| *bytes == 0), "{held:?}"),
            Some(bystander) => assert_eq!(events_of(&node, bystander), 1),
        }
    }
}

#[test]
fn whoever_comes_during_a_transaction_that_is_not_kept_has_all_of_it_and_of_the_next() {
    // The commit comes in a batch of its own, or with the next transaction's first part.
    for (last_batch, filter) in
        [1, 2].into_iter().flat_map(|it| ["project = 1".into(), visible(0)].map(|f| (it, f)))
    {
        let mut node = Node::new(Database::new(&TABLES), Limits { buffer_bytes: 100_000, ..LIMITS });
        commit(&mut node, [row(1, 0, [0, 1]), row(2, 0, [0, 0]), row(2, 1, [0, 2])]);
        let (first, from) = (follow(&mut node, &filter), node.engine.mark().frontier());
        node.log.extend(node.database.commit((0..1000).map(|id| row(0, id, [1, 1])), 10));
        (0..90).for_each(|_| node.follow(1));
        assert_eq!(node.engine.position_of(first), None);
        let readers = [first, node.subscribe("tasks", &filter)];
        let requests = resume_all(&mut node, &readers, from);
        while node.log.len() > 1 {
            node.follow(1);
            node.settle();
            node.step(Input::Tick);
            assert_eq!(readers.map(|id| node.engine.position_of(id)), [None; 2], "live in a transaction");
        }
        for ids in [1000..1030, 1030..1060] {
            node.log.extend(node.database.commit(ids.map(|id| row(0, id, [1, 1])), 10));
        }
        node.follow(last_batch);
        while !node.log.is_empty() {
            node.settle();
            node.follow(1);
        }
        node.settle();
        for (reader, request) in readers.into_iter().zip(requests) {
            let caught_up = answer_to(&node, request).unwrap();
            assert_eq!(caught_up + events_of(&node, reader), 1060, "{last_batch} {filter}");
            assert!(events_of(&node, reader) >= 30);
        }
    }
}

#[test]
fn a_later_change_does_not_wait_for_its_subscription_s_turn_in_a_bulk_update() {
    for later in [1, 200] {
        let mut node = node_with(std::iter::once(row(0, 5000, [0, 5000])));
        let users = Vec::from_iter((0..3000).map(|user| follow(&mut node, &format!("assignee = {user}"))));
        let tasks = |users: std::ops::Range<i64>, project| users.map(move |id| row(0, id, [project, id]));
        commit(&mut node, tasks(0..3000, 1));
        commit(&mut node, tasks(1000 - later..1000, 2));
        while events_of(&node, users[999]) < 2 {
            assert!(node.engine.has_work());
            node.step(Input::Work);
        }
        let served = users.iter().filter(|user| events_of(&node, **user) > 0).count();
        assert!(served < 900, "{served} were served first");
        node.settle();
        assert_eq!(users.iter().map(|user| events_of(&node, *user)).sum::<usize>(), 3000 + later as usize);
    }
}

#[test]
fn a_locked_table_of_related_rows_holds_up_only_the_lists_that_include_it() {
    let node = &mut node_with([row(2, UNREAD, [0, 0])].into_iter());
    let relation = |table: &str| {
        let on = vec![("assignee".into(), "id".into())];
        let link = Link { name: table.into(), shape: table.into(), parent: 0, on, is_one: false };
        Related { link, shape: shape(table, "team >= 0") }
    };
    let lists = [(1, &["members", "team_projects"][..]), (2, &["members"])].map(|(project, tables)| {
        let relations = tables.iter().copied().map(relation).collect();
        let subscription =
            node.subscribe_to(&Shape { relations, ..shape("tasks", &format!("project = {project}")) });
        let (request, at) = (node.new_request(), node.engine.mark().frontier());
        node.step(Input::FirstSync { request, subscription, at, after: None });
        node.settle();
        subscription
    });
    for project in [1, 2] {
        commit(node, [row(0, project, [project, UNREAD])]);
        run_under_lock(node, 1, 2);
    }
    assert_eq!(lists.map(|id| events_of(node, id)), [0, 2]);
}

#[test]
fn rows_that_came_while_a_view_was_loading_are_decided_again_only_if_they_are_its_own() {
    const TASKS: i64 = 500;
    let (mut node, users) = users(2);
    commit(&mut node, [row(2, 10, [UNREAD, 0])]);
    commit(&mut node, (0..TASKS).map(|task| row(0, 10_000 + task, [1, 1])));
    node.work_until_idle();
    commit(&mut node, [row(0, 20_000, [UNREAD, 0])]);
    assert_eq!([0, 1].map(|user| events_of(&node, users[user])), [0, TASKS as usize]);
    let before = node.engine.work_done();
    node.settle();
    assert_eq!([0, 1].map(|user| events_of(&node, users[user])), [2, TASKS as usize]);
    assert!(node.engine.work_done() - before < TASKS as u64 / 2, "{}", node.engine.work_done() - before);
}
