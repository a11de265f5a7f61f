//! What a channel does while a shape's admission is pending, and after it has been refused.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use sv_model::{Position, Row, TableId};
use sv_ports::Ingest;
use sv_query::Shape;
use sv_serve::{
    Admitted, Changes, Channel, ChannelShape, Checkpoint, Config, Received, Refusal, Rejection, Resumption,
    Serve, Update, admit,
};
use tokio::time::{Instant, sleep, timeout};

use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, pass_time, put, visible_to};
use crate::world::{World, shape};

/// A shape of tasks whose admission takes a second.
pub struct Tasks(pub Serve, pub Shape);

impl ChannelShape for Tasks {
    type Error = Rejection;

    fn admit(&self, client: Resumption) -> BoxFuture<'static, Result<Admitted, Rejection>> {
        let (serve, shape, offset) =
            (self.0.clone(), self.1.clone(), client.received.position().unwrap_or_default());
        Box::pin(async move {
            sleep(Duration::from_secs(1)).await;
            let respond = |subscription, handle| Admitted::new(subscription, &shape, handle, offset);
            admit(&serve, &shape, &client, respond).await
        })
    }
}

pub fn tasks(serve: &Serve, filter: &str) -> Tasks {
    Tasks(serve.clone(), shape("tasks", filter))
}

/// Where a client is after its first sync.
pub async fn synced(serve: &Serve, filter: &str) -> Resumption {
    let client = Resumption { received: Received::Nothing, handle: None, expired_handle: None };
    let respond = async |subscription: sv_serve::Subscription, handle| {
        Ok(Resumption { received: Received::Through(subscription.head()), handle: Some(handle), ..client })
    };
    admit(serve, &shape("tasks", filter), &client, respond).await.unwrap()
}

async fn next(channel: &mut Channel<Tasks>) -> Update<Rejection> {
    timeout(Duration::from_secs(60), channel.next()).await.expect("the channel has stalled").unwrap()
}

pub async fn checkpoint(channel: &mut Channel<Tasks>) -> Checkpoint {
    let Update::Changes(_, Some(checkpoint)) = next(channel).await else { panic!("it is no checkpoint") };
    checkpoint
}

/// The checkpoint that an idle client gets within two heartbeats.
pub async fn idle_checkpoint(channel: &mut Channel<Tasks>) -> Checkpoint {
    channel.request_checkpoint();
    if let Ok(checkpoint) = timeout(Duration::from_millis(200), checkpoint(channel)).await {
        return checkpoint;
    }
    channel.request_checkpoint();
    checkpoint(channel).await
}

#[tokio::test(start_paused = true)]
async fn a_channel_is_behind_for_as_long_as_a_move_holds_it_up_and_its_neighbour_is_not() {
    let world = kestrel();
    world.commit([put(MEMBERS, 0, 1, 0), put(MEMBERS, 1, 2, 1), put(TASKS, 1, 7, 0)]);
    let serve = world.serve(Config::default()).await;
    let mut channels = [(); 2].map(|()| Channel::open(&serve).unwrap());
    for (channel, filter) in channels.iter_mut().zip([0, 1].map(visible_to)) {
        channel.resume(0, tasks(&serve, &filter), synced(&serve, &filter).await);
        assert!(!checkpoint(channel).await.is_behind);
    }
    let [held, neighbour] = &mut channels;
    world.0.lock().store_is_away = true;
    let moved = world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    pass_time(&world, 1).await;
    assert!(!idle_checkpoint(held).await.is_behind, "the change is not late yet");
    for _ in 0..3 {
        pass_time(&world, 3).await;
        assert!(idle_checkpoint(held).await.is_behind && !idle_checkpoint(neighbour).await.is_behind);
    }
    world.0.lock().store_is_away = false;
    pass_time(&world, 3).await;
    let Checkpoint { position, is_behind, .. } = checkpoint(held).await;
    assert!(position >= moved && !is_behind);
}

#[tokio::test(start_paused = true)]
async fn no_checkpoint_passes_a_replaced_member_before_it_has_ended() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let mut channel = Channel::open(&serve).unwrap();
    synced(&serve, "project = 1").await;
    for (id, filter) in [(0, "assignee = 1"), (1, "project = 1")] {
        channel.resume(id, tasks(&serve, filter), synced(&serve, filter).await);
    }
    assert_eq!(checkpoint(&mut channel).await.joined.len(), 2);

    channel.replace(0, tasks(&serve, "assignee = 2"));
    let position = world.commit([put(TASKS, 1, 1, 1)]);
    assert!(matches!(next(&mut channel).await, Update::Ended(0, _)), "the member's rows are stale");
    assert_eq!(checkpoint(&mut channel).await.position, position);
}

/// A channel that has resumed from beyond the log's end and been refused, and to which a fresh shape has been added.
async fn after_refused_cursor(begins_epoch: bool) -> Channel<Tasks> {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let client = synced(&serve, "project = 1").await;
    if begins_epoch {
        world.0.lock().begin_epoch();
    }
    pass_time(&world, 1).await;
    let (mut channel, received) = (Channel::open(&serve).unwrap(), Received::Through(Position(1_000_000)));
    channel.resume(0, tasks(&serve, "project = 1"), Resumption { received, ..client });
    tokio::spawn(async move { pass_time(&world, 600).await });
    assert!(matches!(next(&mut channel).await, Update::Ended(0, _)));
    channel.add(1, tasks(&serve, "project = 1"), synced(&serve, "project = 1").await);
    channel
}

#[tokio::test(start_paused = true)]
async fn a_refused_cursor_of_another_history_holds_no_checkpoint_back() {
    assert_eq!(checkpoint(&mut after_refused_cursor(true).await).await.joined.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_cursor_of_the_same_history_that_a_restore_has_undone() {
    assert_eq!(checkpoint(&mut after_refused_cursor(false).await).await.joined.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn no_checkpoint_precedes_a_cursor_that_the_source_has_even_if_its_shape_has_left() {
    for catches_up in [true, false] {
        let world = kestrel();
        let serve = world.serve(Config::default()).await;
        let (mut channel, client) = (Channel::open(&serve).unwrap(), synced(&serve, "project = 1").await);
        world.0.lock().held_back = Some(Vec::new());
        let cursor = world.commit([put(TASKS, 1, 2, 1)]);
        channel.resume(
            0,
            tasks(&serve, "project = 1"),
            Resumption { received: Received::Through(cursor), ..client },
        );
        channel.remove(0);
        channel.add(1, tasks(&serve, "project = 1"), client);
        assert!(timeout(Duration::from_secs(4), channel.next()).await.is_err());
        if catches_up {
            world.0.lock().stop_lagging();
            assert!(checkpoint(&mut channel).await.position >= cursor);
        } else {
            let outcome = timeout(Duration::from_secs(60), channel.next()).await;
            assert!(
                matches!(outcome, Ok(Err(Refusal::Unavailable(_)))),
                "its client should try another node"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_blocked_channel_keeps_no_other_client_from_planning_a_long_filter() {
    sv_model::planted::switch_on(std::env::var("BUG").ok().as_deref());
    let serve = kestrel().serve(Config::default()).await;
    let long = |id| format!("project = {id}{}", " OR project = 0".repeat(100));
    let client = Resumption { received: Received::Nothing, handle: None, expired_handle: None };
    let mut channel = Channel::open(&serve).unwrap();
    (1..32).for_each(|id| channel.add(id, tasks(&serve, &long(id)), client));
    // Two of its shapes are then being planned, and the others are in line.
    assert!(channel.next().now_or_never().is_none());
    sleep(Duration::from_secs(1)).await;
    assert!(channel.next().now_or_never().is_none());
    let other = async { drop(serve.subscribe(&shape("tasks", &long(32))).await.unwrap()) };
    channel.during(other).await.unwrap();
}

/// A channel whose shape has been sent only a part of a transaction of 1,000 rows, and the rows of that part.
async fn inside_a_transaction(world: &Arc<World>) -> (Channel<Tasks>, Vec<Row>) {
    let serve = world.serve(Config { page_bytes: 1000, ..Config::default() }).await;
    let mut channel = Channel::open(&serve).unwrap();
    let client = synced(&serve, "project = 1").await;
    world.commit_in_parts((1000..2000).map(|id| put(TASKS, id, 1, 1)), 100);
    pass_time(world, 1).await;
    channel.resume(0, tasks(&serve, "project = 1"), client);
    loop {
        if let Update::Changes(changes, None) = next(&mut channel).await {
            return (channel, rows_of(&changes));
        }
    }
}

fn rows_of(changes: &[Changes]) -> Vec<Row> {
    changes.iter().flat_map(Changes::events).map(|event| event.candidate.after.clone().unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_migration_does_not_end_a_shape_whose_changes_await_a_checkpoint() {
    let mut streams = Vec::new();
    for is_migrated in [false, true] {
        let world = kestrel();
        let (mut channel, mut rows) = inside_a_transaction(&world).await;
        if is_migrated {
            world.0.lock().rename_type_and_back((TableId(TASKS), 1));
        }
        pass_time(&world, 1).await;
        let began = Instant::now();
        loop {
            let Update::Changes(changes, checkpoint) = next(&mut channel).await else {
                panic!("it has ended")
            };
            rows.extend(rows_of(&changes));
            if checkpoint.is_some() {
                break streams.push(rows);
            }
        }
        assert_eq!(began.elapsed() >= Duration::from_secs(1), is_migrated, "whether it was admitted again");
    }
    assert!(streams[0].len() == 1000 && streams[0] == streams[1]);
}

#[tokio::test(start_paused = true)]
async fn a_migration_that_changes_its_rows_gives_such_a_shape_a_refetch() {
    let world = kestrel();
    let (mut channel, _) = inside_a_transaction(&world).await;
    world.0.lock().set_omitted((TableId(TASKS), 2), true);
    pass_time(&world, 1).await;
    loop {
        if let Update::Ended(_, Rejection { refusal, .. }) = next(&mut channel).await {
            return assert!(matches!(refusal, Refusal::Refetch(_)), "{refusal}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shape_whose_arrangement_is_dropped_and_begun_again_inside_a_transaction_gets_each_change_once() {
    let mut streams = Vec::new();
    for is_dropped in [false, true] {
        let world = kestrel();
        let (mut channel, mut rows) = inside_a_transaction(&world).await;
        if is_dropped {
            Arc::make_mut(&mut world.0.lock().database.catalog).arrangements.clear();
            world.arrange(Vec::new()).await.unwrap();
        }
        pass_time(&world, 1).await;
        loop {
            let Update::Changes(changes, checkpoint) = next(&mut channel).await else {
                panic!("it has ended")
            };
            rows.extend(rows_of(&changes));
            if checkpoint.is_some() {
                break streams.push(rows);
            }
        }
    }
    assert!(streams[0].len() == 1000 && streams[0] == streams[1]);
}

#[tokio::test(start_paused = true)]
async fn a_shape_whose_history_is_gone_inside_a_transaction_refetches() {
    let world = kestrel();
    let (mut channel, _) = inside_a_transaction(&world).await;
    world.0.lock().later_pages_are_too_old = true;
    loop {
        if let Update::Ended(_, Rejection { refusal, next_handle }) = next(&mut channel).await {
            return assert!(refusal == Refusal::Refetch("retention") && next_handle.is_some(), "{refusal}");
        }
    }
}

/// A new catalog ends a derived query although its scope goes on, and although no change may pass its filter.
#[tokio::test(start_paused = true)]
async fn a_derived_query_that_a_catalog_has_ended_is_sent_nothing_more() {
    for assignee in [1, 2] {
        let world = kestrel();
        world.commit([put(MEMBERS, 1, 1, 1), put(TEAM_PROJECTS, 1, 1, 7)]);
        let serve = world.serve(Config::default()).await;
        let (mut channel, mut handles) = (Channel::open(&serve).unwrap(), Vec::new());
        for id in [1, 2] {
            let filter = format!("{} NARROWED BY assignee + 0 = {id}", visible_to(1));
            let client = synced(&serve, &filter).await;
            handles.extend(client.handle);
            channel.resume(id, tasks(&serve, &filter), client);
        }
        assert_eq!((checkpoint(&mut channel).await.joined.len(), serve.status().subscriptions), (2, 1));
        world.commit([put(TASKS, 1, 7, 1)]);
        checkpoint(&mut channel).await;

        world.delete_shape(TableId(TASKS), Some(handles[0].identity.query)).await.unwrap();
        world.commit([put(TASKS, 2, 7, assignee)]);
        pass_time(&world, 1).await;
        let Update::Ended(1, Rejection { refusal, .. }) = next(&mut channel).await else {
            panic!("the deleted query goes on")
        };
        assert!(matches!(refusal, Refusal::Refetch(_)), "{refusal}");
        let position = world.commit([put(TASKS, 3, 7, 2)]);
        while checkpoint(&mut channel).await.position < position {}
    }
}
