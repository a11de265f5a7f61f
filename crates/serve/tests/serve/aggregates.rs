//! An aggregate on a channel refetches, where that costs less than what it has missed.

use std::time::Duration;

use sv_query::{Grouping, Origin, Shape};
use sv_serve::{Admitted, Channel, Config, Received, Refusal, Resumption, Subscription, Update, admit};

use crate::channels::Tasks;
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, pass_time, put, visible_to};
use crate::world::shape;

const NEW: Resumption = Resumption { received: Received::Nothing, handle: None, expired_handle: None };

fn counted(filter: &str, select: &str) -> Shape {
    Shape { grouping: Grouping::new(None, Some(select), None).unwrap(), ..shape("tasks", filter) }
}

#[tokio::test(start_paused = true)]
async fn it_refetches_only_if_it_was_long_away_and_one_fold_will_not_do() {
    for (select, changes, seconds, is_refetched) in [
        ("sum(project)", 50, 40, false),
        ("sum(project)", 2000, 5, false),
        ("sum(project)", 2000, 40, true),
        ("max(project)", 2, 40, false),
        ("max(project)", 50, 40, true),
    ] {
        let (world, shape) = (kestrel(), &counted("assignee = 1", select));
        let serve = world.serve(Config { page_bytes: 4 << 10, ..Config::default() }).await;
        let offset = serve.subscribe(shape).await.unwrap().head();
        (1..=changes).for_each(|version| _ = world.commit([put(TASKS, 1, version, 1)]));
        pass_time(&world, seconds).await;
        let resume = |subscription, handle| async move {
            Ok(Admitted::new(subscription, shape, handle, offset).await?.unless_outweighed().await.is_err())
        };
        assert_eq!(admit(&serve, shape, &NEW, resume).await.unwrap(), is_refetched, "{changes} of {select}");
    }
}

#[tokio::test(start_paused = true)]
async fn it_is_not_sent_all_the_rows_of_a_large_team_that_its_user_joins() {
    assert_eq!(rows_before_refetch(5000).await, 0);
    assert!(rows_before_refetch(50).await > 0);
}

async fn rows_before_refetch(projects: i64) -> usize {
    let (world, shape) = (kestrel(), counted(&visible_to(1), "count(*)"));
    world.commit((0..projects).map(|project| put(TEAM_PROJECTS, project, 1, project)));
    world.commit((0..40_000).map(|id| put(TASKS, id, id % projects, 1)));
    let serve =
        world.serve(Config { page_bytes: 64 << 10, buffer_bytes: 1 << 20, ..Config::default() }).await;
    let sync = async |it: Subscription, handle| {
        Ok(Resumption { received: Received::Through(it.head()), handle: Some(handle), ..NEW })
    };
    let (client, mut channel) =
        (admit(&serve, &shape, &NEW, sync).await.unwrap(), Channel::open(&serve).unwrap());
    channel.resume(0, Tasks(serve.clone(), shape), client);
    channel.next().await.unwrap();
    world.commit([put(MEMBERS, 1, 1, 1)]);
    let mut rows = 0;
    loop {
        match channel.next().await.unwrap() {
            Update::Changes(changes, _) => rows += changes.iter().map(|it| it.events().len()).sum::<usize>(),
            Update::Ended(_, rejection) => {
                assert_eq!(rejection.refusal, Refusal::Refetch("too_far_behind"));
                return rows;
            }
        }
        assert!(rows < 30_000);
    }
}

/// It is outrun at another moment for each delay, and cannot refetch, since only changes can be read.
#[tokio::test(start_paused = true)]
async fn it_loses_no_page_of_a_large_transaction_while_hot_rows_outrun_it() {
    const ROWS: usize = 24_000;
    for delay in (1..=20).map(|step| step * Duration::from_millis(30)) {
        let (world, shape) = (kestrel(), counted("assignee = 1", "sum(project)"));
        let serve = world.serve(Config { page_bytes: 32 << 10, ..Config::default() }).await;
        let before = serve.subscribe(&counted("assignee = 2", "sum(project)")).await.unwrap().head();
        let large = world.commit((0..ROWS as i64).map(|id| put(TASKS, id, 1, 1)));
        pass_time(&world, 1).await;
        let sync = async |it: Subscription, handle| {
            Ok(Resumption { received: Received::Through(it.head()), handle: Some(handle), ..NEW })
        };
        let client = admit(&serve, &shape, &NEW, sync).await.unwrap();
        let [mut current, mut behind] = [(); 2].map(|()| Channel::open(&serve).unwrap());
        current.resume(0, Tasks(serve.clone(), shape.clone()), client);
        current.next().await.unwrap();
        let end = world.commit_each((2..600).map(|version| put(TASKS, 0, version, 1)));
        tokio::time::sleep(Duration::from_millis(200)).await;
        current.next().await.unwrap();

        world.0.lock().rows_are_away = Some(Duration::from_secs(60));
        world.0.lock().delay = Some(Box::new(move || delay));
        let client = Resumption { received: Received::Through(before), ..client };
        behind.resume(0, Tasks(serve.clone(), shape), client);
        let read = async {
            let mut rows = 0;
            loop {
                let Update::Changes(changes, checkpoint) = behind.next().await.unwrap() else {
                    panic!("it has ended")
                };
                let events = changes.iter().flat_map(|it| it.events());
                rows += events.filter(|it| it.candidate.position == large).count();
                if checkpoint.is_some_and(|it| it.position >= end) {
                    return rows;
                }
            }
        };
        tokio::select! {
            rows = read => assert_eq!(rows, ROWS, "with reads of {delay:?}"),
            () = pass_time(&world, 100) => panic!("it has not caught up"),
        }
    }
}

/// A user joins or leaves a team with so many tasks. Returns the pages that the channel waited for, and whether the
/// count then refetched.
async fn pages_of_a_move(
    shape: Shape,
    (tasks, change): (i64, i64),
    derives_narrowed_queries: bool,
) -> (usize, bool) {
    const PAGE_BYTES: usize = 1 << 20;
    let world = kestrel();
    world.commit((0..50).map(|project| put(TEAM_PROJECTS, project, 1, project)));
    world.commit((0..tasks).map(|id| put(TASKS, id, id % 50, i64::from(id % 1001 == 0))));
    world.commit([put(MEMBERS, 1, 1, -change)]);
    let config = Config { page_bytes: PAGE_BYTES, buffer_bytes: 1 << 20, ..Config::default() };
    let serve = world.serve(Config { derives_narrowed_queries, ..config }).await;
    let sync = async |it: Subscription, handle| {
        Ok(Resumption { received: Received::Through(it.head()), handle: Some(handle), ..NEW })
    };
    let (client, mut channel) =
        (admit(&serve, &shape, &NEW, sync).await.unwrap(), Channel::open(&serve).unwrap());
    channel.resume(0, Tasks(serve.clone(), shape), client);
    channel.next().await.unwrap();
    let (moved, mut pages) = (world.commit([put(MEMBERS, 1, 1, change)]), 0);
    let is_refetched = loop {
        match channel.next().await.unwrap() {
            Update::Changes(_, Some(checkpoint)) if checkpoint.position >= moved => break false,
            Update::Changes(changes, _) => pages += changes.len(),
            Update::Ended(_, end) => break end.refusal == Refusal::Refetch("too_far_behind"),
        }
    };
    (pages, is_refetched)
}

/// It has no tallies, since nobody else has its filter, and hardly any of the team's rows give it an event.
#[tokio::test(start_paused = true)]
async fn one_with_a_search_holds_up_its_channel_for_only_some_pages_of_a_large_move() {
    for (tasks, change) in [(10_000, 1), (150_000, 1), (150_000, -1)] {
        for is_derived in [false, true] {
            // A lens reads the count's rows twice, and so needs no refetch.
            let filter = format!("{} NARROWED BY assignee > 0", visible_to(1));
            let (pages, is_refetched) =
                pages_of_a_move(counted(&filter, "count(*)"), (tasks, change), is_derived).await;
            assert!(pages <= 4, "{pages} pages of {tasks} tasks");
            assert_eq!(is_refetched, tasks > 10_000 && !is_derived);
        }
    }
}

/// A value that the client chose has its user charged for the bytes that are read.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the channel waited for")]
async fn known_issue_so_does_one_whose_user_is_charged_for_bytes() {
    let mut shape = counted(&format!("{} AND assignee > $1", visible_to(1)), "count(*)");
    (shape.params, shape.origins) = ([(1, "0".into())].into(), [(1, Origin::Client)].into());
    let (pages, _) = pages_of_a_move(shape, (150_000, 1), false).await;
    assert!(pages <= 4, "the channel waited for {pages} pages");
}
