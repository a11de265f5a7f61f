//! Clients that stay connected move to better access paths at the node's pace, and miss nothing.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{ColumnStatistics, Position, TableId};
use sv_ports::Ingest;
use sv_serve::{Channel, Config, Feed, Handle, PathChange, Received, Resumption, Serve, Update, admit};
use tokio::time::{sleep, timeout};

use crate::channels::{synced, tasks};
use crate::stories::{MEMBERS, TASKS, kestrel, put};
use crate::world::{World, shape};

struct Stream {
    feed: Feed,
    handle: Handle,
    expired: Option<Handle>,
    change: PathChange,
    events: usize,
}

fn filter(user: i64) -> String {
    format!("assignee = {user} AND project IN (SELECT id FROM members WHERE team = 1 AND member = {user})")
}

async fn connect(serve: &Serve, user: i64) -> Stream {
    let (shape, client) = (
        shape("tasks", &filter(user)),
        Resumption { received: Received::Nothing, handle: None, expired_handle: None },
    );
    let respond = |subscription, handle| async move { Ok((subscription, handle)) };
    let (subscription, handle) = admit(serve, &shape, &client, respond).await.unwrap();
    subscription.keep_shape(&shape);
    let mut feed = subscription.follow(subscription.head());
    while !feed.next().await.unwrap().current {}
    Stream { feed, handle, expired: None, change: PathChange::default(), events: 0 }
}

async fn index(world: &World, slot: usize) {
    {
        let database = &mut world.0.lock().database;
        let table = Arc::make_mut(&mut database.catalog).tables.get_mut(&TableId(MEMBERS)).unwrap();
        let column = &mut Arc::make_mut(table).columns[slot];
        let statistics = ColumnStatistics {
            indexed: true,
            distinct: Some(1000 << (8 * slot)),
            ..ColumnStatistics::of(column)
        };
        statistics.revise(column, Position(database.position.0 + 1));
    }
    world.arrange(Vec::new()).await.unwrap();
}

/// Changes a task of every user, and gives each stream a heartbeat. Returns how many moved.
async fn heartbeat(world: &World, serve: &Serve, streams: &mut [Stream], round: i64) -> usize {
    world.commit((0..streams.len() as i64).map(|user| put(TASKS, 1000 * round + user, user, user)));
    sleep(Duration::from_millis(100)).await;
    let mut moved = 0;
    for stream in streams {
        stream.events += stream.feed.now().await.unwrap().events.len();
        moved +=
            usize::from(stream.change.advance(serve, &mut stream.feed, &mut stream.handle, stream.expired));
    }
    moved
}

#[tokio::test(start_paused = true)]
async fn streams_move_a_few_at_a_time_and_only_once_the_store_has_answered() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    world.commit((0..100).map(|user| put(MEMBERS, user, 1, user)));
    index(&world, 1).await;
    sleep(Duration::from_millis(10)).await;
    let mut streams = futures::future::join_all((0..100).map(|user| connect(&serve, user))).await;
    let old = streams[0].handle;

    index(&world, 2).await;
    world.0.lock().store_is_away = true;
    for round in 0..10 {
        assert_eq!(heartbeat(&world, &serve, &mut streams, round).await, 0);
    }
    world.0.lock().store_is_away = false;
    let mut moved = Vec::new();
    for round in 10..30 {
        moved.push(heartbeat(&world, &serve, &mut streams, round).await);
    }
    assert!(moved.iter().sum::<usize>() == 100 && moved.iter().all(|count| *count <= 24), "{moved:?}");
    assert!(streams.iter().all(|stream| stream.events == 30));
    assert!(streams[0].handle.identity == old.identity && streams[0].handle.paths != old.paths);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_moves_is_not_given_the_handle_that_it_named_as_expired() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    world.commit([put(MEMBERS, 0, 1, 0)]);
    index(&world, 1).await;
    sleep(Duration::from_millis(10)).await;
    let mut streams = [connect(&serve, 0).await];
    index(&world, 2).await;
    sleep(Duration::from_millis(10)).await;
    let expired = connect(&serve, 0).await.handle;
    streams[0].expired = Some(expired);
    for round in 0..10 {
        heartbeat(&world, &serve, &mut streams, round).await;
    }
    assert_eq!(streams[0].handle.paths, expired.paths);
    assert_ne!(streams[0].handle, expired);
}

/// The client resumes with that handle from the checkpoint, and the new paths have no history from before they began.
#[tokio::test(start_paused = true)]
async fn a_member_that_is_ahead_of_its_channel_keeps_its_handle_until_a_checkpoint_has_reached_it() {
    let world = kestrel();
    let first = world.serve(Config::default()).await;
    world.commit([put(MEMBERS, 0, 1, 0)]);
    index(&world, 1).await;
    sleep(Duration::from_millis(10)).await;
    let [quiet, busy] = [filter(0), "project = 7".into()];
    synced(&first, &busy).await;
    let clients = [synced(&first, &quiet).await, synced(&first, &busy).await];
    let backlog = (1..100).map(|id| world.commit([put(TASKS, id, 7, 7)])).max().unwrap();
    let serve = world.serve(Config { page_bytes: 1, ..Config::default() }).await;
    index(&world, 2).await;
    let mut channel = Channel::open(&serve).unwrap();
    channel.resume(0, tasks(&serve, &quiet), clients[0]);
    channel.resume(1, tasks(&serve, &busy), clients[1]);
    let has_moved = |(id, handle): &(_, Handle)| *id == 0 && handle.paths != clients[0].handle.unwrap().paths;
    for _ in 0..400 {
        let checkpoint = match timeout(Duration::from_secs(5), channel.next()).await.unwrap().unwrap() {
            Update::Changes(_, checkpoint) => checkpoint,
            Update::Ended(id, rejection) => panic!("shape {id} has ended: {}", rejection.refusal),
        };
        if let Some(checkpoint) = checkpoint.filter(|it| it.joined.iter().any(has_moved)) {
            return assert!(checkpoint.position > backlog, "at {}", checkpoint.position);
        }
        world.commit([]);
        sleep(Duration::from_millis(100)).await;
        channel.advance_path_changes();
    }
    panic!("it never moved");
}
