//! Nodes agree on a position's witness, whatever they remember, and ask the store for it as seldom as they can.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use sv_model::{Position, Witness};
use sv_serve::{Channel, Config, Refusal, Serve, Subscription};
use tokio::time::{sleep, timeout};

use crate::channels::{checkpoint, synced, tasks};
use crate::stories::{MEMBERS, TASKS, TEAM_PROJECTS, kestrel, put, visible_to};
use crate::world::{World, shape};

const FILTER: &str = "project = 1";
const SECOND: Duration = Duration::from_secs(1);

async fn subscribe(serve: &Serve) -> Subscription {
    serve.subscribe(&shape("tasks", FILTER)).await.unwrap()
}

/// A node that has seen these commits, and the witness that it gives each of them.
async fn history(world: &Arc<World>, commits: usize, gap: u64) -> (Serve, Vec<(Position, Witness)>) {
    let serve = world.serve(Config::default()).await;
    let (subscription, mut witnesses) = (subscribe(&serve).await, Vec::new());
    for _ in 0..commits {
        let position = world.0.lock().commit_after(gap);
        serve.reach(subscription.identity().epoch, position).await.unwrap();
        witnesses.push((position, subscription.witness_in_memory(position).unwrap()));
    }
    (serve, witnesses)
}

#[tokio::test(start_paused = true)]
async fn nodes_agree_wherever_they_began_and_however_little_they_remember() {
    let (world, mut nodes) = (kestrel(), Vec::new());
    let first = subscribe(&world.serve(Config::default()).await).await.head();
    for (round, recent_commits) in [1 << 20, 1, 4, 1 << 20].into_iter().enumerate() {
        nodes.push(world.serve(Config { recent_commits, ..Config::default() }).await);
        for id in 0..5 {
            world.commit_in_parts((0..3).map(|row| put(TASKS, 10 * id + row, 1, round as _)), 1);
            world.0.lock().commit_after(400_000 * id as u64);
        }
    }
    sleep(SECOND).await;
    let commits = world.0.lock().commits.clone();
    for serve in &nodes {
        let subscription = subscribe(serve).await;
        let around = commits.0.iter().flat_map(|it| [it.position.before(), it.position]);
        for position in around.filter(|position| *position >= first) {
            let expected = commits.last_through(position).unwrap().witness();
            assert_eq!(subscription.witness(position).await, Ok(Some(expected)), "at {position}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_costs_one_read_for_each_block_of_the_log_and_none_on_a_node_that_was_up() {
    let world = kestrel();
    let (survivor, clients) = history(&world, 10_000, 500).await;
    let newcomer = world.serve(Config::default()).await;
    for (serve, reads) in [(survivor, 0), (newcomer, 5)] {
        let subscription = subscribe(&serve).await;
        let confirm =
            |&(position, witness): &(Position, Witness)| subscription.confirm(position, Some(witness));
        assert!(join_all(clients.iter().map(confirm)).await.iter().all(Result::is_ok));
        assert_eq!(world.0.lock().commit_reads, reads);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_witness_that_differs_or_is_gone_for_good_is_a_refetch() {
    let world = kestrel();
    let (_first, clients) = history(&world, 3, 10).await;
    let [(gone, of_gone), (at, witness), (_, other)] = clients[..] else { unreachable!() };
    let serve = world.serve(Config::default()).await;
    let subscription = subscribe(&serve).await;
    world.0.lock().commits.0.retain(|commit| commit.position > gone);
    world.0.lock().store_is_away = true;
    assert!(matches!(subscription.confirm(at, Some(witness)).await, Err(Refusal::Unavailable(_))));
    assert_eq!(subscription.confirm(at, None).await, Ok(()));
    world.0.lock().store_is_away = false;
    world.commit([]);
    sleep(SECOND).await;
    // All three share a read, which is made for the one that is too old.
    let brought = [(gone, of_gone), (at, witness), (at, other)];
    let outcomes = join_all(brought.map(|(at, witness)| subscription.confirm(at, Some(witness)))).await;
    assert_eq!(outcomes, [Err(Refusal::Refetch("retention")), Ok(()), Err(Refusal::Refetch("restored"))]);
    assert_eq!(subscription.witness(gone).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn history_from_before_the_times_were_kept_does_not_wait_for_a_store_that_is_away() {
    let world = kestrel();
    let client = synced(&world.serve(Config::default()).await, FILTER).await;
    let commits = Vec::from_iter((1..20).map(|id| world.commit([put(TASKS, id, 1, 1)])));
    let serve = world.serve(Config { page_bytes: 1, ..Config::default() }).await;
    let subscription = subscribe(&serve).await;
    let witness = world.0.lock().commits.last_through(commits[0]).unwrap().witness();
    world.0.lock().commits.0.retain(|commit| commit.position >= commits[18]);
    world.0.lock().one_store_is_away = true;
    assert_eq!(subscription.witness(commits[0]).await, Ok(None));
    let mut channel = Channel::open(&serve).unwrap();
    channel.resume(0, tasks(&serve, FILTER), client);
    assert_eq!(checkpoint(&mut channel).await.witness, None);
    // That store may have given this one.
    assert!(matches!(subscription.confirm(commits[0], Some(witness)).await, Err(Refusal::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_that_is_older_than_the_node_remembers_waits_for_its_witness() {
    let world = kestrel();
    let client = synced(&world.serve(Config::default()).await, FILTER).await;
    let commits = Vec::from_iter((1..20).map(|id| world.commit([put(TASKS, id, 1, 1)])));
    let serve = world.serve(Config { page_bytes: 1, ..Config::default() }).await;
    let mut channel = Channel::open(&serve).unwrap();
    channel.resume(0, tasks(&serve, FILTER), client);
    let first = checkpoint(&mut channel).await;
    assert!(first.position < commits[10] && first.is_behind);
    let commit = world.0.lock().commits.last_through(first.position).unwrap();
    assert_eq!(first.witness, Some(commit.witness()));
}

#[tokio::test(start_paused = true)]
async fn a_channel_that_waits_for_a_move_stays_open_once_the_node_has_forgotten_its_position() {
    let (world, filter) = (kestrel(), visible_to(0));
    world.commit([put(MEMBERS, 1, 1, 0), put(TASKS, 1, 7, 0)]);
    let serve = world.serve(Config { recent_commits: 10, ..Config::default() }).await;
    let mut channel = Channel::open(&serve).unwrap();
    channel.resume(0, tasks(&serve, &filter), synced(&serve, &filter).await);
    checkpoint(&mut channel).await;
    world.0.lock().store_is_away = true;
    let moved = world.commit([put(TEAM_PROJECTS, 1, 1, 7)]);
    for second in 0..85 {
        world.commit([]);
        channel.request_checkpoint();
        while let Ok(update) = timeout(SECOND, channel.next()).await {
            assert!(update.is_ok(), "it was closed after {second} s");
        }
    }
    world.0.lock().store_is_away = false;
    while checkpoint(&mut channel).await.position < moved {}
}

/// The log that follows may be of another future, and only the client has the witness that shows it.
#[tokio::test(start_paused = true)]
async fn a_channel_ends_when_its_node_starts_afresh() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let mut channel = Channel::open(&serve).unwrap();
    channel.resume(0, tasks(&serve, FILTER), synced(&serve, FILTER).await);
    checkpoint(&mut channel).await;
    world.0.lock().start_afresh();
    let (update, _) =
        join(timeout(5 * SECOND, channel.next()), async { world.commit([put(TASKS, 1, 1, 1)]) }).await;
    assert!(matches!(update, Ok(Err(Refusal::Unavailable(_)))));
}
