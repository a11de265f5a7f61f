//! Heartbeats do not make an ingester healthy while commits are waiting in the source.

use std::sync::Arc;

use async_trait::async_trait;
use futures::StreamExt;
use parking_lot::Mutex;
use sv_ingest::Ingester;
use sv_model::Position;
use sv_ports::*;
use tokio::time::{Instant, sleep};

use crate::database::write;
use crate::world::{World, config, millis, seconds, until_leading};

/// It cannot get past `limit`. It goes on sending keepalives, and each attempt fails after three seconds.
struct Stalling {
    source: Arc<dyn Source>,
    limit: Arc<Mutex<Option<Position>>>,
}

#[async_trait]
impl Source for Stalling {
    async fn open(&self, evict: bool) -> Result<OpenedSource, IngestError> {
        let (opened, limit) = (self.source.open(evict).await?, self.limit.clone());
        let mut stalled_since = None::<(Instant, Position)>;
        let events = opened.events.map(move |events| {
            let mut events = events?;
            if let (None, Some(limit)) = (stalled_since, *limit.lock()) {
                let is_past = |event: &_| matches!(event, SourceEvent::Begin(it) if it.position > limit);
                let Some(first_past) = events.iter().position(is_past) else { return Ok(events) };
                events.truncate(first_past);
                stalled_since = Some((Instant::now(), limit));
            } else if stalled_since.is_some() {
                events.clear();
            }
            match stalled_since {
                Some((since, _)) if since.elapsed() > seconds(3) => {
                    Err(Outage::Source("it was ended".into()).into())
                }
                Some((_, limit)) => Ok([events, vec![SourceEvent::Progress(limit)]].concat()),
                None => Ok(events),
            }
        });
        Ok(OpenedSource { events: events.boxed(), ..opened })
    }

    fn health(&self) -> SourceHealth {
        let delay = self.limit.lock().map(|_| Outage::Source("a large transaction".into()));
        SourceHealth { delay, ..SourceHealth::default() }
    }
}

/// It says that a standby has kept its stream back for the last hour.
struct HeldBack(Arc<dyn Source>);

#[async_trait]
impl Source for HeldBack {
    async fn open(&self, evict: bool) -> Result<OpenedSource, IngestError> {
        self.0.open(evict).await
    }

    fn health(&self) -> SourceHealth {
        let delay = Some(Outage::Delayed("a standby".into()));
        SourceHealth { delay, held_back_for: seconds(3600), ..SourceHealth::default() }
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_for_a_standby_is_as_old_as_the_last_delivery() {
    let world = World::new(config());
    let leader = Ingester::start(config(), Arc::new(HeldBack(world.database.connection(1))), world.chain());
    until_leading(&leader).await;
    world.reader().reach(world.database.commit([])).await;
    world.database.set(|state| state.refuses_commits = true);
    world.database.commit([]);
    // The last progress comes within half a second.
    sleep(millis(5500)).await;
    let health = leader.health().await;
    assert!(health.outage.is_some() && (seconds(5)..=millis(5500)).contains(&health.lasted), "{health:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_fails_at_the_same_transaction_is_an_unbroken_outage() {
    let (world, limit) = (World::new(config()), Arc::<Mutex<Option<Position>>>::default());
    let source = Arc::new(Stalling { source: world.database.connection(1), limit: limit.clone() });
    let (leader, reader) = (Ingester::start(config(), source, world.chain()), world.reader());
    until_leading(&leader).await;
    sleep(seconds(5)).await;
    assert_eq!(leader.health().await, Health::default(), "an idle source is no outage");

    *limit.lock() = Some(world.database.commit([]));
    let stuck = world.database.commit([write("", "1 a")]);
    sleep(seconds(4)).await;
    let heartbeats = reader.seen().batches.len();
    for _ in 0..300 {
        let outage = leader.health().await.outage.expect("it said that it was well");
        assert!(outage.to_string().contains("it was ended"), "{outage}");
        sleep(millis(100)).await;
    }
    assert!(reader.seen().batches.len() > heartbeats + 30, "the log's silence would have shown this");

    *limit.lock() = None;
    reader.reach(stuck).await;
    assert_eq!(leader.health().await, Health::default());
}
