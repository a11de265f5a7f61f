//! A wave of scans that resume on a node which has refused none.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use sv_model::Position;
use sv_serve::{Config, Refusal, Serve};
use tokio::task::unconstrained;
use tokio::time::{Instant, advance, sleep};

use crate::stories::{TASKS, kestrel, put};
use crate::unreadable::revise;
use crate::world::shape;

const PROMISED: Duration = Duration::from_secs(2);

/// Returns how many events it took to be current.
async fn resume(serve: &Serve, filter: &str, from: Position) -> Result<usize, Refusal> {
    let (mut feed, mut events) = (serve.subscribe(&shape("tasks", filter)).await?.follow(from), 0);
    loop {
        let chunk = feed.next().await?;
        events += chunk.events.len();
        if chunk.current {
            return Ok(events);
        }
    }
}

/// The scans have each missed 12,000 changes of a table of 4,000 rows, of which three concern them. Work takes no time
/// on a paused clock, so this moves it between the driver's slices. Returns the outcomes, and how long they all took.
async fn wave(scans: usize) -> (Vec<Result<usize, Refusal>>, Duration) {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    revise(&world, 0, |it| it.distinct = Some(4000)).await;
    let filter = |number| format!("project + assignee > {number}");
    serve.subscribe(&shape("tasks", &filter(0))).await.unwrap();
    let left_at = world.commit([]);
    for round in 1..=3 {
        world.commit((1..4000).map(|task| put(TASKS, task, -round, 0)).chain([put(TASKS, 0, 9999, round)]));
    }
    sleep(Duration::from_secs(1)).await;
    serve.subscribe(&shape("tasks", &filter(0))).await.unwrap();
    let (filters, began) = (Vec::from_iter((1..=scans).map(filter)), Instant::now());
    let mut clients = pin!(unconstrained(join_all(filters.iter().map(|it| resume(&serve, it, left_at)))));
    loop {
        if let Some(outcomes) = clients.as_mut().now_or_never() {
            return (outcomes, began.elapsed());
        }
        assert!(began.elapsed() < Duration::from_secs(60), "some are never answered");
        world.commit([]);
        advance(Duration::from_millis(80)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_wave_that_can_be_served_in_time_is_neither_refused_nor_made_to_refetch() {
    let (outcomes, took) = wave(400).await;
    assert!(outcomes.iter().all(|it| matches!(it, Ok(3))), "somebody was turned away");
    assert!(took < PROMISED, "{took:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "was told nothing")]
async fn known_issue_a_larger_wave_is_late_in_silence() {
    let (_, took) = wave(1000).await;
    assert!(took < PROMISED, "a client was told nothing for {took:?}");
}
