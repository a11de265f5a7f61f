//! Copies of hot groups must be invisible, except in the load that they take off the store.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sv_cluster::HotGroups;
use sv_model::*;
use sv_ports::*;
use tokio::time::sleep;

use crate::model::*;

struct Feed(Mutex<Option<UnboundedReceiver<LogEvent>>>);

#[async_trait]
impl Log for Feed {
    fn follow(&self, _: Option<sv_ports::ResumePoint>) -> BoxStream<'static, LogEvent> {
        self.0.lock().take().unwrap().boxed()
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        Ok(Some(Epoch::default()))
    }
}

struct Fixture {
    history: Arc<Mutex<History>>,
    store: Arc<ModelCopy>,
    hot: Arc<HotGroups>,
    followed: BoxStream<'static, LogEvent>,
    log: UnboundedSender<LogEvent>,
    mark: Mark,
}

impl Fixture {
    fn new(limit_bytes: usize) -> Fixture {
        let (history, (log, events), position) = (Arc::default(), unbounded(), Position(0));
        let store = ModelCopy::new(&history);
        store.state.lock().complete = ShardSet::ALL;
        let checkpoint = Checkpoint { epoch: Epoch::default(), position, catalog: catalog(position) };
        log.unbounded_send(LogEvent::Start(checkpoint)).unwrap();
        let hot = HotGroups::new(store.clone(), Arc::new(Feed(Mutex::new(Some(events)))), limit_bytes);
        Fixture { history, store, followed: hot.follow(None), hot, log, mark: Mark::whole(position) }
    }

    fn publish(&mut self, transaction: Transaction, changes: u32) {
        let to = Mark { position: transaction.position, changes };
        let from = std::mem::replace(&mut self.mark, to);
        let batch = Batch { epoch: Epoch::default(), from, to, transactions: vec![transaction] };
        self.log.unbounded_send(LogEvent::Batch(Arc::new(batch))).unwrap();
        while self.followed.next().now_or_never().is_some() {}
    }

    async fn check(&self, random: &mut StdRng, oldest: Position) {
        // Mostly near the head, and sometimes from before any copy begins.
        let reach = [0, 30, 3000][random.random_range(0..3)];
        let oldest = Position(self.history.lock().head().0.saturating_sub(reach)).max(oldest);
        let read = self.history.lock().random_read(random, oldest);
        History::check(&self.history, &*self.hot, read).await;
    }
}

#[tokio::test(start_paused = true)]
async fn answers_are_the_stores_own_through_splits_truncates_folding_and_eviction() {
    for (seed, limit_bytes) in [(1, 1 << 20), (2, 1 << 20), (3, 30_000), (4, 6_000)] {
        let (mut fixture, random) = (Fixture::new(limit_bytes), &mut StdRng::seed_from_u64(seed));
        let mut truncated = Position(0);
        for step in 0..300 {
            fixture.store.state.lock().delay = Duration::from_millis(random.random_range(0..8));
            let mut transaction = fixture.history.lock().commit(random);
            let rest = transaction.changes.drain(transaction.changes.len() / 2..).collect();
            fixture.publish(transaction.clone(), transaction.changes.len() as u32);
            fixture.check(random, truncated).await;
            fixture.publish(Transaction { changes: rest, ..transaction }, u32::MAX);
            if step == 200 {
                let truncate = fixture.history.lock().truncate();
                truncated = truncate.position;
                fixture.publish(truncate, u32::MAX);
            }
            fixture.check(random, truncated).await;
            sleep(Duration::from_millis(400)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_everyone_reads_stays_current_without_the_store() {
    for (limit_bytes, most_reads) in [(1 << 20, 9), (100, 1000)] {
        let (mut fixture, random) = (Fixture::new(limit_bytes), &mut StdRng::seed_from_u64(5));
        for _ in 0..500 {
            let transaction = fixture.history.lock().commit(random);
            let read = read_of(groups([0]), Want::Rows { at: transaction.position });
            fixture.publish(transaction, u32::MAX);
            History::check(&fixture.history, &*fixture.hot, read).await;
            sleep(Duration::from_millis(400)).await;
        }
        let reads = fixture.store.state.lock().reads;
        assert!(reads <= most_reads && reads >= most_reads / 2, "{reads} reads with {limit_bytes} bytes");
    }
}
