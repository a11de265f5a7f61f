//! A node answers only once it has caught up with the source, and orders a refetch only from the current history.

use std::sync::Arc;
use std::time::Duration;

use sv_model::Incarnation;
use sv_serve::{Config, Refusal, Serve};
use tokio::time::sleep;

use crate::stories::{TASKS, kestrel, put};
use crate::world::{World, shape};

const SECOND: Duration = Duration::from_secs(1);

/// Commits a backlog, and lets the node have it a batch at a time.
async fn assert_waits_for_backlog(world: &Arc<World>, serve: &Serve) {
    world.0.lock().held_back = Some(Vec::new());
    (0..10).for_each(|task| _ = world.commit([put(TASKS, task, 7, 1)]));
    let backlog = world.0.lock().held_back.take().unwrap();
    for batch in backlog {
        assert!(serve.health().is_err(), "it is ready before it has caught up");
        let refusal = serve.subscribe(&shape("tasks", "assignee = 1")).await.err();
        assert!(matches!(refusal, Some(Refusal::Unavailable(_))));
        world.0.lock().held_back = Some(vec![batch]);
        world.0.lock().stop_lagging();
        sleep(SECOND).await;
    }
    assert_eq!(serve.health(), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_answers_nobody_until_it_has_what_was_committed_before() {
    let world = kestrel();
    let serve = Serve::start(Config::default(), world.clone(), world.clone(), world.clone());
    sleep(SECOND).await;
    assert_waits_for_backlog(&world, &serve).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_comes_out_of_a_silence_a_pause_or_an_epoch() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    sleep(30 * SECOND).await;
    assert_waits_for_backlog(&world, &serve).await;
    // No task runs meanwhile, as in a process that has been stopped.
    tokio::time::advance(30 * SECOND).await;
    assert_waits_for_backlog(&world, &serve).await;
    world.0.lock().begin_epoch();
    sleep(SECOND).await;
    assert_waits_for_backlog(&world, &serve).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_confirm_its_history_does_not_say_that_a_clients_was_undone() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    let (epoch, position) = (serve.status().epoch.unwrap(), serve.status().frontier);
    world.0.lock().saved_log_is_away = true;
    assert_eq!(serve.retrace(epoch, serve.catalog().lineage.current(), position).await, Ok(()));
    let from_new_primary = serve.retrace(epoch, Incarnation(77), position).await;
    assert!(matches!(from_new_primary, Err(Refusal::Unavailable(_))), "{from_new_primary:?}");
}
