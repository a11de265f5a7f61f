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

#[derive(Debug, Default)]
struct Outcome {
    /// The longest that the client waited to be current or refused.
    longest_silence: Duration,
    refusals: usize,
    has_refetched: bool,
    events: usize,
}

/// Asks again after each refusal, from where it has come to.
async fn resume(serve: &Serve, filter: &str, mut from: Position) -> Outcome {
    let mut outcome = Outcome::default();
    loop {
        let asked = Instant::now();
        let attempt = async {
            let mut feed = serve.subscribe(&shape("tasks", filter)).await?.follow(from);
            let mut events = 0;
            loop {
                let chunk = feed.next().await?;
                events += chunk.events.len();
                if let Some(through) = chunk.through {
                    (from, outcome.events) = (through, outcome.events + std::mem::take(&mut events));
                }
                if chunk.current {
                    return Ok(());
                }
            }
        };
        let end = attempt.await;
        outcome.longest_silence = outcome.longest_silence.max(asked.elapsed());
        match end {
            Ok(()) => return outcome,
            Err(Refusal::Refetch(_)) => return Outcome { has_refetched: true, ..outcome },
            Err(Refusal::Unavailable(why)) if why.contains("scan") => outcome.refusals += 1,
            Err(other) => panic!("{other:?}"),
        }
        sleep(Duration::from_millis(500)).await;
    }
}

/// The scans have each missed 12,000 changes of a table of so many rows, of which three concern them. Work takes no time
/// on a paused clock, so this moves it between the driver's slices. Returns the outcomes, and how long they all took.
async fn wave(scans: usize, rows: u64, is_node_new: bool) -> (Vec<Outcome>, Duration) {
    let world = kestrel();
    let mut serve = world.serve(Config::default()).await;
    revise(&world, 0, |it| it.distinct = Some(rows)).await;
    let filter = |number| format!("project + assignee > {number}");
    serve.subscribe(&shape("tasks", &filter(0))).await.unwrap();
    let left_at = world.commit([]);
    for round in 1..=3 {
        world.commit((1..4000).map(|task| put(TASKS, task, -round, 0)).chain([put(TASKS, 0, 9999, round)]));
    }
    if is_node_new {
        serve = world.serve(Config::default()).await;
    }
    sleep(Duration::from_secs(1)).await;
    serve.subscribe(&shape("tasks", &filter(0))).await.unwrap();
    let (filters, began) = (Vec::from_iter((1..=scans).map(filter)), Instant::now());
    let mut clients = pin!(unconstrained(join_all(filters.iter().map(|it| resume(&serve, it, left_at)))));
    loop {
        if let Some(outcomes) = clients.as_mut().now_or_never() {
            return (outcomes, began.elapsed());
        }
        assert!(began.elapsed() < Duration::from_secs(60), "some are never let in");
        world.commit([]);
        advance(Duration::from_millis(80)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_is_current_or_refused_in_time_and_in_the_end_has_all_that_it_missed() {
    for is_node_new in [false, true] {
        let (outcomes, _) = wave(1000, 100_000, is_node_new).await;
        let longest = outcomes.iter().map(|it| it.longest_silence).max().unwrap();
        assert!(longest < Duration::from_secs(2), "a client was told nothing for {longest:?}");
        assert!(outcomes.iter().all(|it| it.events == 3 && !it.has_refetched));
    }
}

#[tokio::test(start_paused = true)]
async fn they_refetch_if_they_have_missed_far_more_changes_than_the_table_has_rows() {
    let (outcomes, took) = wave(1000, 4000, false).await;
    assert!(outcomes.iter().filter(|it| it.has_refetched).count() > 400);
    assert!(took < Duration::from_secs(5), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_few_are_never_refused() {
    let (outcomes, _) = wave(64, 4000, false).await;
    assert!(outcomes.iter().all(|it| (it.refusals, it.has_refetched, it.events) == (0, false, 3)));
}
