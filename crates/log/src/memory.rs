//! A transport in memory, with the faults of a real one, for tests and simulations.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sv_ports::{Conflict, LogError, Outage};
use tokio::sync::mpsc;

use crate::{Answerer, Chain, Config, Freshness, Network, Records, Stored};

/// What the processes share. A test changes it as it likes.
pub struct Medium {
    pub records: BTreeMap<u64, Bytes>,
    /// As in an election: nothing can be saved, and only replicas can be read.
    pub electing: bool,
    /// How many of the newest records a replica lacks.
    pub replica_lag: usize,
    /// The chance that a message is lost, and that an append's outcome is.
    pub loss: f64,
    /// The seeds of the processes that can reach nothing.
    pub cut_off: Vec<u64>,
    pub max_message_bytes: usize,
    /// The bytes of all answers from the leader, and of all records that were read.
    pub fetched_bytes: usize,
    /// How long each of those takes.
    pub delay: Duration,
    random: StdRng,
    listeners: Vec<(u64, mpsc::Sender<Bytes>)>,
    answerers: Vec<(u64, Weak<Answerer>)>,
}

impl Medium {
    fn lost(&mut self) -> bool {
        self.random.random_bool(self.loss)
    }

    fn passes(&mut self, from: u64, to: u64) -> bool {
        !self.cut_off.contains(&from) && !self.cut_off.contains(&to) && !self.lost()
    }
}

#[derive(Clone)]
pub struct Memory(Arc<Mutex<Medium>>);

impl Memory {
    pub fn new(seed: u64) -> Memory {
        Memory(Arc::new(Mutex::new(Medium {
            records: BTreeMap::new(),
            electing: false,
            replica_lag: 0,
            loss: 0.0,
            cut_off: Vec::new(),
            max_message_bytes: 1 << 20,
            fetched_bytes: 0,
            delay: Duration::ZERO,
            random: StdRng::seed_from_u64(seed),
            listeners: Vec::new(),
            answerers: Vec::new(),
        })))
    }

    pub fn medium(&self) -> MutexGuard<'_, Medium> {
        self.0.lock()
    }

    /// The log as one more process sees it. Each needs a seed of its own.
    pub fn chain(&self, config: Config) -> Arc<Chain> {
        let port = Arc::new(Port { memory: self.clone(), process: config.seed });
        Chain::new(port.clone(), Some(port), config)
    }

    /// The records alone, for a caller that has a network of its own.
    pub fn records(&self, process: u64) -> Arc<dyn Records> {
        Arc::new(Port { memory: self.clone(), process })
    }
}

struct Port {
    memory: Memory,
    process: u64,
}

impl Port {
    async fn travel(&self) {
        let delay = self.memory.medium().delay;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }

    fn reach(&self, freshness: Freshness) -> Result<MutexGuard<'_, Medium>, LogError> {
        let medium = self.memory.medium();
        if medium.cut_off.contains(&self.process) || (medium.electing && freshness == Freshness::Latest) {
            return Err(LogError::Unavailable(Outage::Log("no answer".into())));
        }
        Ok(medium)
    }

    fn read(&self, from: Option<u64>, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        let mut medium = self.reach(freshness)?;
        let lag = if freshness == Freshness::Any { medium.replica_lag } else { 0 };
        let Some(&last) = medium.records.keys().nth_back(lag) else { return Ok(None) };
        let found = medium.records.range(from.unwrap_or(last)..).next().filter(|(at, _)| **at <= last);
        let found = found.map(|(&sequence, bytes)| Stored { sequence, bytes: bytes.clone() });
        medium.fetched_bytes += found.as_ref().map_or(0, |stored| stored.bytes.len());
        Ok(found)
    }
}

#[async_trait]
impl Records for Port {
    fn max_record_bytes(&self) -> usize {
        self.max_message_bytes()
    }

    async fn append(&self, after: u64, record: Bytes) -> Result<u64, LogError> {
        let mut medium = self.reach(Freshness::Latest)?;
        assert!(record.len() <= medium.max_message_bytes);
        if medium.records.keys().last().copied().unwrap_or(0) != after {
            return Err(LogError::Superseded(Conflict::LostRace));
        }
        medium.records.insert(after + 1, record);
        if medium.lost() {
            Err(LogError::Unavailable(Outage::Log("no answer".into())))
        } else {
            Ok(after + 1)
        }
    }

    async fn last(&self, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        self.travel().await;
        self.read(None, freshness)
    }

    async fn first_from(&self, sequence: u64, freshness: Freshness) -> Result<Option<Stored>, LogError> {
        self.travel().await;
        self.read(Some(sequence), freshness)
    }

    async fn trim(&self, sequence: u64) -> Result<(), LogError> {
        self.reach(Freshness::Latest)?.records.retain(|at, _| *at >= sequence);
        Ok(())
    }
}

#[async_trait]
impl Network for Port {
    fn max_message_bytes(&self) -> usize {
        self.memory.medium().max_message_bytes
    }

    fn broadcast(&self, message: Bytes) {
        let mut medium = self.memory.medium();
        assert!(message.len() <= medium.max_message_bytes);
        for (process, listener) in medium.listeners.clone() {
            if medium.passes(self.process, process) {
                _ = listener.try_send(message.clone());
            }
        }
    }

    fn listen(&self) -> BoxStream<'static, Bytes> {
        let (listener, mut messages) = mpsc::channel(1024);
        let mut medium = self.memory.medium();
        medium.listeners.retain(|(_, listener)| !listener.is_closed());
        medium.listeners.push((self.process, listener));
        stream::poll_fn(move |context| messages.poll_recv(context)).boxed()
    }

    async fn ask(&self, question: Bytes) -> Option<Bytes> {
        self.travel().await;
        let answerer = {
            let mut medium = self.memory.medium();
            medium.answerers.retain(|(_, answerer)| answerer.strong_count() > 0);
            let (process, answerer) = medium.answerers.last()?.clone();
            answerer.upgrade().filter(|_| medium.passes(self.process, process))
        };
        match answerer {
            Some(answerer) => {
                Some(answerer(&question)).inspect(|it| self.memory.medium().fetched_bytes += it.len())
            }
            None => std::future::pending().await,
        }
    }

    fn answer(&self, answerer: Answerer) -> BoxFuture<'static, ()> {
        let answerer = Arc::new(answerer);
        self.memory.medium().answerers.push((self.process, Arc::downgrade(&answerer)));
        std::future::pending().map(move |()| drop(answerer)).boxed()
    }
}
