//! A database, a log, some ingesters, and readers that check the chain as they go.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use sv_fixtures::MemoryLog;
use sv_ingest::{Config, Ingester};
use sv_model::*;
use sv_ports::*;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::database::{Database, tasks};

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Default)]
pub struct Seen {
    pub starts: Vec<Checkpoint>,
    pub batches: Vec<(Instant, Arc<Batch>)>,
    /// Since the last start, with their parts joined.
    pub transactions: Vec<Transaction>,
    pub catalog: Arc<Catalog>,
    pub place: Option<(Epoch, Mark)>,
}

impl Seen {
    fn take(&mut self, event: LogEvent) {
        let batch = match event {
            LogEvent::Batch(batch) => batch,
            LogEvent::Start(start) => {
                self.place = Some((start.epoch, Mark::whole(start.position)));
                (self.catalog, self.transactions) = (start.catalog.clone(), Vec::new());
                return self.starts.push(start);
            }
        };
        assert_eq!(self.place, Some((batch.epoch, batch.from)), "the chain is broken");
        self.place = Some((batch.epoch, batch.to));
        for part in &batch.transactions {
            self.catalog = part.catalog.clone().unwrap_or(self.catalog.clone());
            match self.transactions.last_mut().filter(|last| last.position == part.position) {
                Some(last) => last.changes.extend(part.changes.iter().cloned()),
                None => self.transactions.push(part.clone()),
            }
        }
        self.batches.push((Instant::now(), batch));
    }
}

pub struct Reader(watch::Receiver<Seen>);

impl Reader {
    pub fn seen(&self) -> watch::Ref<'_, Seen> {
        self.0.borrow()
    }

    pub async fn until(&self, test: impl Fn(&Seen) -> bool) {
        let mut seen = self.0.clone();
        timeout(seconds(120), seen.wait_for(test)).await.expect("the reader waited in vain").unwrap();
    }

    pub async fn reach(&self, position: Position) {
        self.until(|seen| seen.place.is_some_and(|(_, mark)| mark.frontier() >= position)).await;
    }

    pub async fn transaction(&self, position: Position) -> Transaction {
        self.reach(position).await;
        self.seen().transactions.iter().find(|it| it.position == position).expect("it was lost").clone()
    }

    pub fn epochs(&self) -> usize {
        self.seen().starts.len()
    }
}

pub struct World {
    pub database: Database,
    pub memory: MemoryLog,
    pub config: Config,
    processes: std::cell::Cell<u64>,
}

impl World {
    pub fn new(config: Config) -> World {
        World {
            database: Database::default(),
            memory: MemoryLog::new(config.seed),
            config,
            processes: 0.into(),
        }
    }

    /// A leader (process 1) and a reader (process 2) that has seen `tasks` join.
    pub async fn running(config: Config) -> (World, Arc<Ingester>, Reader) {
        let world = World::new(config);
        let (leader, reader) = (world.ingester(), world.reader());
        reader.reach(Position(0)).await;
        reader.reach(leader.join(tasks().name).await.unwrap()).await;
        (world, leader, reader)
    }

    pub fn chain(&self) -> Arc<sv_log::BatchLog> {
        self.processes.set(self.processes.get() + 1);
        self.memory.connect(sv_log::Config { seed: self.processes.get(), ..Default::default() })
    }

    pub fn last_process(&self) -> u64 {
        self.processes.get()
    }

    pub fn ingester(&self) -> Arc<Ingester> {
        self.ingester_with(self.config.clone())
    }

    pub fn ingester_with(&self, config: Config) -> Arc<Ingester> {
        let (chain, seed) = (self.chain(), self.last_process());
        Ingester::start(Config { seed, ..config }, self.database.connection(seed), chain)
    }

    pub fn reader(&self) -> Reader {
        let (sender, seen) = watch::channel(Seen::default());
        let mut events = self.chain().follow(None);
        tokio::spawn(async move {
            while let Some(event) = events.next().await {
                sender.send_modify(|seen| seen.take(event));
            }
        });
        Reader(seen)
    }

    pub fn pause(&self, process: u64) {
        self.database.set(|state| _ = state.paused.insert(process));
        self.memory.medium().cut_off.push(process);
    }

    pub fn resume(&self, process: u64) {
        self.database.set(|state| _ = state.paused.remove(&process));
        self.memory.medium().cut_off.retain(|other| *other != process);
    }
}

pub fn config() -> Config {
    Config { seed: 0, ..Config::default() }
}

/// Sizes at which a few dozen rows spill to disk and are split.
pub fn tiny() -> Config {
    Config { batch_bytes: 1000, transaction_memory_bytes: 1500, ..config() }
}

pub async fn until_leading(ingester: &Ingester) {
    let started = Instant::now();
    while !ingester.is_leader() {
        assert!(started.elapsed() < seconds(120), "it never led: {:?}", ingester.status());
        sleep(millis(1)).await;
    }
}
