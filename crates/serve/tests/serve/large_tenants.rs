//! What narrowed queries cost when their users see many rows. The simulation's `screens` checks far more answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sv_engine::LATEST;
use sv_model::Position;
use sv_query::{Difference, Grouping, Shape};
use sv_serve::{Channel, Config, Feed, Operation, Refusal, Relation, Serve, Subscription, Update};

use crate::channels::{checkpoint, synced, tasks};
use crate::narrowed::{changes_through, open, screen};
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, pass_time, put, visible_to};
use crate::world::{World, shape, values};

const TASKS_PER_PROJECT: i64 = 3000;

/// Team N has the projects 2N and 2N + 1. Task N is in project N % 6, and its assignee is N % 5. No row is cached, so that
/// each read is counted, and a page has some hundreds of rows.
async fn three_teams() -> (Arc<World>, Serve) {
    #[cfg(debug_assertions)]
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let world = kestrel();
    world.commit((0..6).map(|project| put(TEAM_PROJECTS, project, project / 2, project)));
    world.commit((0..6 * TASKS_PER_PROJECT).map(|task| put(TASKS, task, task % 6, task % 5)));
    let serve = world.serve(Config { page_bytes: 4 << 10, cached_row_bytes: 0, ..Config::default() }).await;
    (world, serve)
}

fn join(user: i64, team: i64) -> (u32, i64, Option<crate::world::Values>) {
    put(MEMBERS, 10 * user + team, team, user)
}

fn take_reads(world: &World) -> usize {
    std::mem::take(&mut world.0.lock().reads)
}

async fn count(serve: &Serve, shapes_filter: &str, filter: &str) -> (i64, Feed) {
    count_at(serve, LATEST, shapes_filter, filter).await
}

/// How many of a user's tasks pass a filter, and the feed that follows.
async fn count_at(serve: &Serve, at: Position, shapes_filter: &str, filter: &str) -> (i64, Feed) {
    let grouping = Grouping::new(None, Some("count(*)"), None).unwrap();
    let shape = Shape { grouping, ..shape("tasks", &format!("{shapes_filter} NARROWED BY {filter}")) };
    let subscription: Subscription = serve.subscribe(&shape).await.unwrap();
    let page = subscription.first_sync(at, None).await.unwrap();
    assert!(page.more.is_none());
    let rows = page.rows.iter().map(|row| Difference::from_row(row).unwrap().rows).sum();
    (rows, subscription.follow_to_send(page.at))
}

/// What an aggregate's events add to its count, and how many they are.
async fn added_through(feed: &mut Feed, end: Position) -> (i64, usize) {
    let (mut added, mut events) = (0, 0);
    loop {
        let chunk = feed.next().await.unwrap();
        for event in chunk.events.iter() {
            let sum = event.candidate.after.as_ref().filter(|_| event.relation == Relation::TOTALS);
            added += sum.map_or(event.weight.into(), |row| Difference::from_row(row).unwrap().rows);
            events += 1;
        }
        if chunk.through.is_some_and(|through| through >= end) {
            return (added, events);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn colleagues_share_the_reading_of_a_count_whichever_teams_each_is_in() {
    let (world, serve) = three_teams().await;
    let teams: [&[i64]; 6] = [&[0, 1], &[1, 2], &[0], &[0, 1, 2], &[2], &[0, 2]];
    world.commit((0..).zip(teams).flat_map(|(user, teams)| teams.iter().map(move |team| join(user, *team))));
    let (mut feeds, mut reads) = (Vec::new(), Vec::new());
    for (user, teams) in (0..).zip(teams) {
        take_reads(&world);
        let (rows, feed) = count(&serve, &visible_to(user), "assignee + 0 > 0").await;
        assert_eq!(rows, 4800 * teams.len() as i64);
        feeds.push(feed);
        reads.push(take_reads(&world));
    }
    assert!(reads[0] > 20 && reads[3..].iter().all(|reads| *reads <= 5), "{reads:?}");

    // One task leaves the count, one changes teams, and one is new.
    world.commit([put(TASKS, 1, 1, 0), put(TASKS, 2, 4, 2), put(TASKS, -1, 5, 1), join(6, 0), join(6, 2)]);
    pass_time(&world, 1).await;
    take_reads(&world);
    assert_eq!(count(&serve, &visible_to(6), "assignee + 0 > 0").await.0, 9601);
    assert!(take_reads(&world) <= 5);
    assert_eq!(count(&serve, &visible_to(6), "assignee + 0 > 3").await.0, 2400);
    assert_eq!(serve.status().subscriptions, 7);
}

#[tokio::test(start_paused = true)]
async fn a_count_at_an_earlier_position_has_the_later_changes_taken_out() {
    let (world, serve) = three_teams().await;
    let earlier = world.commit([join(0, 0)]);
    let _open = count(&serve, &visible_to(0), "id + 0 >= 0").await;
    world.commit([(TASKS, 0, None)]);
    pass_time(&world, 1).await;
    assert_eq!(count(&serve, &visible_to(0), "id + 0 >= 0").await.0, 2 * TASKS_PER_PROJECT - 1);
    take_reads(&world);
    assert_eq!(count_at(&serve, earlier, &visible_to(0), "id + 0 >= 0").await.0, 2 * TASKS_PER_PROJECT);
    assert!(take_reads(&world) <= 5);
}

#[tokio::test(start_paused = true)]
async fn a_count_is_sent_one_sum_for_a_team_that_its_user_joins_or_leaves() {
    let (world, serve) = three_teams().await;
    world.commit([join(0, 0), join(1, 1)]);
    let (_colleague, (_, mut feed)) = (
        count(&serve, &visible_to(1), "id + 0 >= 0").await,
        count(&serve, &visible_to(0), "id + 0 >= 0").await,
    );
    take_reads(&world);
    let end = world.commit([join(0, 1), (TASKS, 0, None), (TASKS, 2, None)]);
    assert_eq!(added_through(&mut feed, end).await, (2 * TASKS_PER_PROJECT - 2, 1));
    let end = world.commit([(MEMBERS, 1, None)]);
    assert_eq!(added_through(&mut feed, end).await, (1 - 2 * TASKS_PER_PROJECT, 1));
    // The team's rows are over twenty pages.
    assert!(take_reads(&world) <= 15);
    assert_eq!(serve.status().subscriptions, 2);
}

#[tokio::test(start_paused = true)]
async fn a_shapes_other_conditions_keep_each_users_count_apart() {
    let (world, serve) = three_teams().await;
    world.commit([join(1, 0), join(2, 0)]);
    for (user, expected) in [(1, 1200), (2, 2400)] {
        let visible = format!("assignee + 0 < {user} AND {}", visible_to(user));
        assert_eq!(count(&serve, &visible, "id + 0 >= 0").await.0, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_is_not_full_reads_only_the_groups_that_a_grant_brings_or_writes() {
    let (world, serve) = three_teams().await;
    world.commit([join(0, 0), join(0, 1)]);
    take_reads(&world);
    let (ids, mut feed) = open(&screen(&serve, 0, "id % 9000 IN (3, 4) ORDER BY id LIMIT 9").await).await;
    let whole = take_reads(&world);
    assert_eq!(ids, [3, 9003]);
    let end = world.commit([join(0, 2)]);
    assert_eq!(
        changes_through(&mut feed, end).await.unwrap(),
        [(Operation::Insert, 4), (Operation::Insert, 9004)]
    );
    assert!(take_reads(&world) < whole);
    let end = world.commit([(MEMBERS, 2, None), (TASKS, 3, None)]);
    assert_eq!(
        changes_through(&mut feed, end).await.unwrap(),
        [3, 4, 9004].map(|id| (Operation::Delete, id))
    );
}

#[tokio::test(start_paused = true)]
async fn a_window_that_a_grant_fills_exactly_knows_that_more_rows_follow() {
    let (world, serve) = three_teams().await;
    let (_, mut feed) = open(&screen(&serve, 0, "id + 0 >= 0 ORDER BY id LIMIT 2").await).await;
    world.commit([join(0, 0)]);
    let end = world.commit([(TASKS, 0, None)]);
    let (gone, come) = (Operation::Delete, Operation::Insert);
    assert_eq!(changes_through(&mut feed, end).await.unwrap(), [(come, 0), (come, 1), (gone, 0), (come, 6)]);
}

#[tokio::test(start_paused = true)]
async fn a_query_of_one_group_is_derived_however_many_its_user_may_see() {
    let (world, serve) = three_teams().await;
    world.commit((6..20_000).map(|project| put(TEAM_PROJECTS, project, 1, project)));
    world.commit([put(TASKS, -1, 4321, 1), put(TASKS, -2, 20_001, 1)]);
    pass_time(&world, 1).await;
    let (ids, mut feed) = open(&screen(&serve, 1, "project IN (4321, 20001)").await).await;
    assert!(ids.is_empty());
    let end = world.commit([join(1, 1)]);
    assert_eq!(changes_through(&mut feed, end).await.unwrap(), [(Operation::Insert, -1)]);
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn a_window_over_many_groups_seldom_reads_and_has_its_first_rows_after_every_commit() {
    let (world, serve) = three_teams().await;
    world.commit((100..200).map(|project| put(TEAM_PROJECTS, project, 9, project)).chain([join(0, 9)]));
    let mut tasks = BTreeMap::from_iter((1..=200).map(|n| (-n, n)));
    world.commit(tasks.iter().map(|(id, rank)| put(TASKS, *id, 100 - id % 100, *rank)));
    pass_time(&world, 1).await;
    let (ids, mut feed) = open(&screen(&serve, 0, "id < 0 ORDER BY assignee, id LIMIT 10").await).await;
    let (mut held, mut dice, mut reading_commits) = (BTreeSet::from_iter(ids), StdRng::seed_from_u64(1), 0);
    for _ in 0..500 {
        let mut ids = Vec::from_iter(tasks.keys().copied());
        ids.sort_by_key(|id| (tasks[id], *id));
        // A few of the first rows go elsewhere among those, or to the end.
        let chosen = BTreeSet::from_iter((0..dice.random_range(1..4)).map(|_| ids[dice.random_range(0..30)]));
        for id in &chosen {
            let beside = if dice.random_bool(0.2) { 199 } else { dice.random_range(0..30) };
            tasks.insert(*id, tasks[&ids[beside]] + dice.random_range(-1..2));
        }
        take_reads(&world);
        let end = world.commit(chosen.iter().map(|id| put(TASKS, *id, 100 - id % 100, tasks[id])));
        serve.reach(serve.epoch().unwrap(), end).await.unwrap();
        loop {
            let chunk = feed.now().await.unwrap();
            for event in chunk.events.iter() {
                let id = values(event.candidate.after.as_ref().or(event.candidate.before.as_ref()).unwrap())
                    [0]
                .unwrap();
                assert!(match event.operation {
                    Operation::Insert => held.insert(id),
                    Operation::Update => held.contains(&id),
                    Operation::Delete => held.remove(&id),
                });
            }
            if chunk.through >= Some(end) {
                break;
            }
            tokio::task::yield_now().await;
        }
        ids.sort_by_key(|id| (tasks[id], *id));
        assert_eq!(held, BTreeSet::from_iter(ids[..10].iter().copied()));
        reading_commits += usize::from(take_reads(&world) > 0);
    }
    assert!(reading_commits < 30, "{reading_commits}");
}

#[tokio::test(start_paused = true)]
async fn a_window_over_thousands_of_groups_is_derived() {
    let (world, serve) = three_teams().await;
    world.commit((6..6000).map(|project| put(TEAM_PROJECTS, project, 9, project)).chain([join(1, 9)]));
    world.commit((6..6000).map(|project| put(TASKS, -project, project, 1)));
    pass_time(&world, 1).await;
    assert_eq!(open(&screen(&serve, 1, "id < 0 ORDER BY id LIMIT 2").await).await.0, [-5999, -5998]);
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn a_filter_that_is_tested_as_rows_are_read_sees_none_that_its_shape_hides() {
    let (world, _) = three_teams().await;
    let serve = world.serve(Config::default()).await;
    world.commit([join(0, 0)]);
    let filter = format!("(assignee < 2 OR id = 18) AND {} NARROWED BY id BETWEEN 12 AND 36", visible_to(0));
    let subscription = serve.subscribe(&shape("tasks", &filter)).await.unwrap();
    assert_eq!(BTreeSet::from_iter(open(&subscription).await.0), [18, 25, 30, 31, 36].into());
    assert_eq!(serve.status().subscriptions, 1);
}

#[tokio::test(start_paused = true)]
async fn a_channel_that_cannot_get_through_a_hot_rows_versions_refetches_and_one_that_can_gets_them_all() {
    for (page_time, refetches) in [(Duration::from_secs(1), true), (Duration::ZERO, false)] {
        let (world, serve) = three_teams().await;
        world.commit([join(0, 0)]);
        let filter = format!("{} NARROWED BY id < 7", visible_to(0));
        let mut channel = Channel::open(&serve).unwrap();
        channel.resume(0, tasks(&serve, &filter), synced(&serve, &filter).await);
        checkpoint(&mut channel).await;
        let end = world.commit_each((0..20_000).map(|version| put(TASKS, 0, 0, 10 + version)));
        pass_time(&world, 120).await;
        world.0.lock().resume_delay = page_time;
        let ticks = tokio::spawn(async move { pass_time(&world, 3600).await });
        let mut versions = 0;
        let ending = loop {
            match channel.next().await.unwrap() {
                Update::Ended(_, rejection) => break Some(rejection.refusal),
                Update::Changes(changes, checkpoint) => {
                    versions += changes.iter().map(|it| it.events().len()).sum::<usize>();
                    if checkpoint.is_some_and(|it| it.position >= end) {
                        break None;
                    }
                }
            }
        };
        assert_eq!(ending, refetches.then_some(Refusal::Refetch("too_far_behind")));
        assert_eq!(versions == 20_000, !refetches, "{versions}");
        ticks.abort();
    }
}

/// The channel is not read for some time, in which there are 3,000 commits a second.
#[tokio::test(start_paused = true)]
async fn a_channel_refetches_once_hot_rows_have_made_it_later_than_we_promise() {
    for (narrowing, rows, quiet_seconds, tenths, refetches) in [
        // The row has cooled, and the query's own subscription gets through its versions at once.
        ("NARROWED BY", 1, 0, 30, false),
        ("AND", 1, 0, 30, true),
        ("NARROWED BY", 1, 10, 15, false),
        ("NARROWED BY", TASKS_PER_PROJECT, 0, 30, false),
    ] {
        let (world, serve) = three_teams().await;
        world.commit([join(0, 0)]);
        let filter = format!("{} {narrowing} id < 7", visible_to(0));
        let mut channel = Channel::open(&serve).unwrap();
        channel.resume(0, tasks(&serve, &filter), synced(&serve, &filter).await);
        checkpoint(&mut channel).await;
        pass_time(&world, quiet_seconds).await;
        let mut end = Position::default();
        for tenth in 0..tenths {
            let versions = 300 * tenth..300 * (tenth + 1);
            end = world.commit_each(versions.map(|it| put(TASKS, it % rows * 6, 0, 10 + it)));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let ending = loop {
            match channel.next().await.unwrap() {
                Update::Ended(_, rejection) => break Some(rejection.refusal),
                Update::Changes(_, Some(checkpoint)) if checkpoint.position >= end => break None,
                Update::Changes(..) => channel.request_checkpoint(),
            }
        };
        assert_eq!(
            ending,
            refetches.then_some(Refusal::Refetch("too_far_behind")),
            "{narrowing} {rows} {tenths}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_count_behind_a_role_is_shared_by_all_who_have_it_and_follows_the_role() {
    let (world, serve) = three_teams().await;
    world.commit([join(0, 0), join(1, 0), join(2, 0), join(0, 7), join(1, 7)]);
    let visible = |user| {
        format!("{} AND EXISTS (SELECT FROM members WHERE member = {user} AND team = 7)", visible_to(user))
    };
    let _colleague = count(&serve, &visible(0), "id + 0 >= 0").await;
    take_reads(&world);
    assert_eq!(count(&serve, &visible(1), "id + 0 >= 0").await.0, 2 * TASKS_PER_PROJECT);
    let (rows, mut feed) = count(&serve, &visible(2), "id + 0 >= 0").await;
    assert_eq!(rows, 0);
    let end = world.commit([join(2, 7), (TASKS, 0, None)]);
    assert_eq!(added_through(&mut feed, end).await, (2 * TASKS_PER_PROJECT - 1, 1));
    let end = world.commit([(MEMBERS, 27, None)]);
    assert_eq!(added_through(&mut feed, end).await, (1 - 2 * TASKS_PER_PROJECT, 1));
    assert_eq!(serve.status().subscriptions, 3);
}

#[tokio::test(start_paused = true)]
async fn a_window_of_rows_that_are_own_or_shared_has_those_that_its_subquery_gives_at_each_position() {
    let (world, _) = three_teams().await;
    let serve = world.serve(Config::default()).await;
    world.commit([join(0, 0), put(MEMBERS, -1, 6, 50), put(MEMBERS, -2, 13, 50)]);
    for (not, first, changes) in [("", [1, 6, 13], (12, 13)), ("NOT", [0, 1, 7], (0, 0))] {
        let shared = format!("{not} EXISTS (SELECT FROM members m WHERE member = 50 AND m.team = tasks.id)");
        let filter = format!(
            "{} AND (assignee = 1 AND id < 5 OR {shared}) NARROWED BY id < 99 ORDER BY id LIMIT 3",
            visible_to(0)
        );
        let subscription = serve.subscribe(&shape("tasks", &filter)).await.unwrap();
        let (ids, mut feed) = open(&subscription).await;
        assert_eq!(ids, first);
        if not.is_empty() {
            let end = world.commit([put(MEMBERS, -3, changes.0, 50)]);
            let expected = [(Operation::Insert, changes.0), (Operation::Delete, changes.1)];
            assert_eq!(changes_through(&mut feed, end).await.unwrap(), expected);
        }
    }
}
