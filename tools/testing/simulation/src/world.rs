//! What every simulated part shares.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::prelude::*;
use sv_fixtures::MemoryLog;
use sv_serve::{Pace, Tuning};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::database::Database;
use crate::network::Bus;
use crate::process::{Cancellations, Process};
use crate::short_log::Salvage;
use crate::zones::Zones;

/// How long each process runs before the next has its turn, and so about the least delay between two.
pub const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Node(usize),
    Nats,
    Source,
    Clients,
}

/// The network's current faults. Each entry belongs to one fault, so that faults can overlap.
#[derive(Default)]
pub struct Links {
    /// The links that are cut, each as its sender and its receiver.
    pub cuts: Vec<(Place, Place)>,
    /// Places that lose half of their messages through NATS.
    pub lossy: Vec<Place>,
    /// Places whose traffic is delayed by up to so long, which also reorders it.
    pub slow: Vec<(Place, Duration)>,
    /// Places that get only a few of the source's events in a second, and until when.
    pub narrow: Vec<(Place, Duration)>,
    /// Whether the sockets of the users' channels are full, so that a node can write no rows to them.
    pub are_sockets_full: bool,
}

pub struct World {
    elapsed_ms: AtomicU64,
    random: Mutex<StdRng>,
    digest: Mutex<(u64, String)>,
    pub violation: Mutex<Option<String>>,
    pub links: Mutex<Links>,
    pub processes: Mutex<BTreeMap<Place, Arc<Process>>>,
    pub cancellations: Cancellations,
    pub database: Mutex<Database>,
    pub bus: Mutex<Bus>,
    pub records: MemoryLog,
    pub member_list: MemoryLog,
    pub salvage: Mutex<Salvage>,
    /// How many more times a table's statistics may change. In half of the seeds they never do.
    pub revisions_left: Mutex<usize>,
    /// Whether a restore may be one that only the clients' witnesses can show.
    pub has_unseen_restores: bool,
    /// In a third of the seeds some clients include related rows.
    pub has_relations: bool,
    /// The file with which every node starts, if there is one, and the heartbeat of the channels that use it.
    pub named_shapes: OnceLock<(String, Duration)>,
    pub zones: Mutex<Zones>,
    /// Every tuning that an engine has been given, and the dice for the next. No other draw depends on those.
    tunings: Mutex<(Vec<Tuning>, StdRng)>,
}

impl World {
    pub fn new(seed: u64) -> Arc<World> {
        let mut random = StdRng::seed_from_u64(seed);
        Arc::new(World {
            database: Mutex::new(Database::new(
                StdRng::from_rng(&mut random),
                seed >= crate::run::FIRST_TIMED_SEED,
            )),
            records: MemoryLog::new(seed),
            member_list: MemoryLog::new(seed),
            random: Mutex::new(random),
            elapsed_ms: AtomicU64::new(0),
            digest: Mutex::default(),
            violation: Mutex::default(),
            links: Mutex::default(),
            processes: Mutex::default(),
            cancellations: Cancellations::default(),
            bus: Mutex::default(),
            salvage: Mutex::default(),
            revisions_left: Mutex::new(if seed % 2 == 1 { 14 } else { 0 }),
            has_unseen_restores: seed % 4 >= 2,
            has_relations: seed % 3 == 2,
            named_shapes: OnceLock::new(),
            zones: Mutex::new(Zones::new(seed)),
            tunings: Mutex::new((Vec::new(), StdRng::seed_from_u64(!seed))),
        })
    }

    /// The true time, whatever a process's own clock says.
    pub fn now(&self) -> Duration {
        Duration::from_millis(self.elapsed_ms.load(Ordering::Relaxed))
    }

    pub fn tick(&self) {
        self.elapsed_ms.fetch_add(TICK.as_millis() as u64, Ordering::Relaxed);
        self.database.lock().now = self.now();
        self.cancellations.carry_out();
        self.bus.lock().deliver(self.now());
    }

    /// Each boot has thresholds of its own, so a client resumes on a node that pages and cuts in other places.
    pub fn draw_tuning(&self) -> Tuning {
        let (drawn, dice) = &mut *self.tunings.lock();
        drawn.push_mut(Tuning::shrunk(Pace::Gaining, |bound| dice.random_range(0..bound))).clone()
    }

    /// How often the engines have reached each of their thresholds.
    pub fn thresholds_reached(&self) -> Vec<(&'static str, u64)> {
        self.tunings.lock().0.iter().flat_map(Tuning::times_reached).collect()
    }

    pub fn dice(&self) -> StdRng {
        StdRng::from_rng(&mut *self.random())
    }

    pub fn random(&self) -> MutexGuard<'_, StdRng> {
        self.random.lock()
    }

    pub fn process(&self, place: Place) -> Option<Arc<Process>> {
        self.processes.lock().get(&place).cloned()
    }

    pub fn passes(&self, from: Place, to: Place) -> bool {
        !self.links.lock().cuts.contains(&(from, to))
    }

    pub fn connected(&self, a: Place, b: Place) -> bool {
        self.passes(a, b) && self.passes(b, a)
    }

    pub fn delay(&self, from: Place, to: Place) -> Duration {
        let links = self.links.lock();
        let most = links.slow.iter().filter(|(place, _)| [from, to].contains(place)).map(|slow| slow.1).max();
        most.map_or(Duration::ZERO, |most| most.mul_f64(self.random().random::<f64>().powi(2)))
    }

    /// The delay of a message over TCP, which may be long but is never lost.
    pub async fn travel(&self, from: Place, to: Place) {
        let delay = self.delay(from, to);
        if !delay.is_zero() {
            sleep(delay).await;
        }
        while !self.passes(from, to) {
            sleep(5 * TICK).await;
        }
    }

    /// Adds to the digest by which two runs of a seed are compared.
    pub fn trace(&self, event: fmt::Arguments<'_>) {
        tracing::debug!("{event}");
        let (digest, line) = &mut *self.digest.lock();
        line.clear();
        line.write_fmt(event).expect("a string grows");
        *digest = xxh3_64_with_seed(line.as_bytes(), *digest ^ self.elapsed_ms.load(Ordering::Relaxed));
    }

    /// This includes the next random number, which depends on every delay and loss so far.
    pub fn digest(&self) -> u64 {
        self.digest.lock().0 ^ self.random().random::<u64>()
    }

    /// Records a violation. The first one ends the run.
    pub fn violate(&self, violation: String) {
        tracing::error!(violation);
        self.violation.lock().get_or_insert_with(|| format!("{violation} (after {:?})", self.now()));
    }
}
