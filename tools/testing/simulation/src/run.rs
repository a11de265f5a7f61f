//! One seed: writes and faults, then recovery, then a calm in which changes must arrive in time.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::prelude::*;
use sv_fixtures::MemoryDisk;
use sv_model::Position;
use sv_ports::{NodeId, Shard, StoreCopy};

use crate::channel::ChannelClient;
use crate::client::{Audience, Client};
use crate::counters::{Counters, Counts, take_panic};
use crate::faults::{Heal, Snapshot};
use crate::node::Machine;
use crate::process::Running;
use crate::query::{Query, queries, with_relations};
use crate::short_log::Salvage;
use crate::world::{Place, World};

pub const SECOND: Duration = Duration::from_secs(1);
/// Faults begin after this time, because until then some shards have only one copy.
const FIRST_FAULT: Duration = Duration::from_secs(2);
/// These two limits are promised in `docs/guarantees.md`.
pub const RECOVERY: Duration = Duration::from_secs(60);
pub const DELIVERY: Duration = Duration::from_secs(2);
const CHANNELS: usize = 2;

#[derive(Debug, PartialEq)]
pub struct Outcome {
    pub violation: Option<String>,
    /// A hash of every broadcast, call, fault and response, with its time.
    pub digest: u64,
    pub counts: Counts,
}

pub fn run(seed: u64) -> Outcome {
    observe(seed, |world| _ = Run::new(world.clone()).play(false))
}

/// The same with users who narrow named shapes. In a quarter of the seeds queries use `now()`.
pub fn run_with_users(seed: u64) -> Outcome {
    let seed = if seed % 16 < 4 { FIRST_TIMED_SEED + seed } else { seed };
    observe(seed, |world| _ = Run::new(world.clone()).play(true))
}

/// From this seed on, queries use `now()`.
pub const FIRST_TIMED_SEED: u64 = 1 << 40;

pub fn run_with_times(seed: u64) -> Outcome {
    run(FIRST_TIMED_SEED + seed)
}

/// Plays a scenario in the seed's world.
pub fn observe(seed: u64, play: impl FnOnce(&Arc<World>)) -> Outcome {
    let (counters, world) = (Counters::start(), World::new(seed));
    metrics::with_local_recorder(&counters, || {
        _ = catch_unwind(AssertUnwindSafe(|| play(&world)));
        world.tick();
        for (name, times) in world.thresholds_reached() {
            metrics::counter!("simulation_thresholds_reached", "name" => name).increment(times);
        }
    });
    let violation = take_panic().or(world.violation.lock().take());
    Outcome { violation, digest: world.digest(), counts: counters.counts() }
}

pub struct Run {
    pub world: Arc<World>,
    pub random: StdRng,
    pub audience: Arc<Mutex<Audience>>,
    pub machines: Vec<Machine>,
    pub running: BTreeMap<usize, Running>,
    /// Nodes that are paused or leaving.
    pub suffering: BTreeSet<usize>,
    pub backups: BTreeMap<usize, MemoryDisk>,
    pub snapshot: Option<Snapshot>,
    pub lost_copies: usize,
    retention: Option<Duration>,
    pub clients: Running,
    queries: Vec<Arc<Query>>,
    /// How many clients there were before any channel. Only they may narrow their shapes.
    first_clients: usize,
}

impl Run {
    fn new(world: Arc<World>) -> Run {
        let mut random = world.dice();
        let retention = random.random_ratio(1, 8).then(|| random.random_range(3..8) * SECOND);
        world.records.medium().max_message_bytes = 1 << random.random_range(11..16);
        let has_revisions = *world.revisions_left.lock() > 0;
        let has_times = world.database.lock().timeline().last().state.now.is_some();
        let (clients, queries) =
            (Running::start(&world, Place::Clients), queries(&mut random, has_revisions, has_times));
        let (audience, machines, running, suffering, backups, snapshot, lost_copies) = Default::default();
        Run {
            first_clients: 0,
            world,
            random,
            audience,
            machines,
            running,
            suffering,
            backups,
            snapshot,
            lost_copies,
            retention,
            clients,
            queries,
        }
    }

    pub fn add_machine(&mut self, ingests: bool, stores: bool, serves: bool) {
        let (number, id, disk) =
            (self.machines.len(), NodeId(self.random.random()), stores.then(MemoryDisk::default));
        let (retention, serve_config) = (self.retention, None);
        self.machines.push(Machine { number, id, ingests, disk, serves, retention, serve_config });
        self.audience.lock().balancer.extend(serves.then_some(Place::Node(number)));
        self.audience.lock().serve_nodes.extend(serves.then_some(Place::Node(number)));
        self.boot(number);
    }

    /// Clients reach only the edges, or the serve nodes as well.
    fn add_edges(&mut self) {
        if self.random.random_ratio(2, 3) {
            self.audience.lock().balancer.clear();
        }
        for _ in 0..2 {
            self.audience.lock().balancer.push(Place::Node(self.machines.len()));
            self.add_machine(false, false, false);
        }
    }

    pub fn boot(&mut self, node: usize) {
        self.running.insert(node, self.machines[node].boot(&self.world));
    }

    /// Plays the whole seed. It returns `None` at the first violation.
    fn play(mut self, has_users: bool) -> Option<()> {
        let layouts: [&[&str]; 3] =
            [&["ist", "ist", "ist"], &["i", "i", "s", "s", "s", "t", "t"], &["is", "s", "it"]];
        for roles in *layouts.choose(&mut self.random)? {
            self.add_machine(roles.contains('i'), roles.contains('s'), roles.contains('t'));
        }
        if self.random.random_ratio(1, 3) {
            self.add_edges();
        }
        self.expect_forgetting();
        if self.random.random() {
            *self.world.salvage.lock() = Salvage::UntilCopied;
        }
        self.start_clients();
        if has_users {
            self.start_users(self.world.dice());
        }
        self.storm()?;
        self.recover()?;
        self.calm()?;
        self.repeat()?;
        if has_users && self.world.dice().random() {
            return self.block_users();
        }
        if self.random.random_ratio(1, 4) {
            self.crowd()
        } else if self.random.random_ratio(1, 4) {
            self.count()
        } else {
            Some(())
        }
    }

    fn client(&self, number: usize) -> Client {
        let (world, audience, query) =
            (self.world.clone(), self.audience.clone(), self.queries[number].clone());
        let narrows = number < self.first_clients && number % 3 == 1 && !query.has_two_keys();
        let shape = if narrows { query.narrowed_shape(number) } else { query.shape(number) };
        let (shape, random) = (shape.into(), world.dice());
        let (offset, refetched, rows, sums) = Default::default();
        Client { world, audience, number, query, shape, random, offset, refetched, rows, sums }
    }

    fn start_clients(&mut self) {
        self.first_clients = self.queries.len();
        for number in 0..self.queries.len() {
            self.audience.lock().places.push(None);
            let client = self.client(number);
            let arrival = (8 * SECOND).mul_f64(self.random.random::<f64>().powi(3));
            self.clients.process.handle.spawn(async move {
                tokio::time::sleep(arrival).await;
                client.run().await;
            });
        }
        (0..CHANNELS).for_each(|_| self.start_channel());
        // A channel's shapes cannot have relations here, since those need named shapes.
        if self.world.has_relations {
            with_relations(&mut self.world.dice(), &self.queries)
                .into_iter()
                .for_each(|it| self.add_client(it));
        }
    }

    pub fn add_client(&mut self, query: Arc<Query>) {
        let client = self.new_client(query);
        self.clients.process.handle.spawn(client.run());
    }

    pub fn new_client(&mut self, query: Arc<Query>) -> Client {
        self.queries.push(query);
        self.audience.lock().places.push(None);
        self.client(self.queries.len() - 1)
    }

    /// Excuses any refetch that a short retention may cause, until the next recovery.
    pub fn expect_forgetting(&mut self) {
        if self.retention.is_some() {
            self.audience.lock().forgotten = Position(u64::MAX);
        }
    }

    /// Its shapes have the queries of other clients, and arrive at different times.
    fn start_channel(&mut self) {
        let mut clients = Vec::new();
        for _ in 0..self.random.random_range(2..5) {
            self.queries.push(self.queries.choose(&mut self.random).expect("there are some").clone());
            self.audience.lock().places.push(None);
            let arrival = (8 * SECOND).mul_f64(self.random.random::<f64>().powi(3));
            clients.push((self.client(self.queries.len() - 1), arrival));
        }
        self.clients.process.handle.spawn(ChannelClient::new(clients).run());
    }

    pub fn step(&mut self) -> Option<()> {
        self.world.tick();
        let mut order: Vec<_> = self.running.values_mut().chain([&mut self.clients]).collect();
        order.shuffle(&mut self.random);
        order.into_iter().for_each(|process| process.step(self.world.now()));
        // Rot is found only when it is read, so both copies of a shard can be lost long after the faults have healed.
        if self.lost_copies > 1 && self.shard_with_fewer_copies(1).is_some() {
            let head = self.world.database.lock().timeline().head;
            let mut audience = self.audience.lock();
            audience.forgotten = audience.forgotten.max(head);
        }
        self.world.violation.lock().is_none().then_some(())
    }

    /// A few transactions a second, of which some are too large for a batch.
    fn write(&mut self, chance: f64) {
        let mut database = self.world.database.lock();
        while self.random.random_bool(chance) {
            match *[0, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 8, 40].choose(&mut self.random).expect("sizes")
            {
                0 if self.random.random_ratio(1, 8) => _ = database.migrate(true),
                statements => database.write(statements),
            }
            if let Some(old) = &mut database.old_primary {
                old.database.write(self.random.random_range(1..4));
            }
        }
    }

    /// While nothing else is wrong the next leader has heard every broadcast, so even a restore that undoes only
    /// unsaved commits must be noticed.
    fn restore_in_calm(&mut self) -> Option<()> {
        self.write_for(FIRST_FAULT)?;
        self.world.trace(format_args!("fault: a restore of the last commits"));
        self.world.database.lock().go_back(Position(u64::MAX));
        self.audience.lock().breaks += 1;
        self.write_for(FIRST_FAULT)
    }

    pub fn write_for(&mut self, duration: Duration) -> Option<()> {
        let end = self.world.now() + duration;
        while self.world.now() < end {
            self.write(0.5);
            self.step()?;
        }
        Some(())
    }

    pub fn storm(&mut self) -> Option<()> {
        if self.random.random_ratio(1, 8) {
            self.restore_in_calm()?;
        }
        let end = self.world.now().max(FIRST_FAULT) + self.random.random_range(4..14) * SECOND;
        let (writes, faults) = (self.random.random_range(0.03..0.15), self.random.random_range(0.002..0.015));
        let mut heals = Vec::<(Duration, Heal)>::new();
        let is_narrow =
            |world: &World| world.links.lock().narrow.iter().any(|(_, until)| world.now() < *until);
        while self.world.now() < end || !heals.is_empty() || is_narrow(&self.world) {
            let now = self.world.now();
            if *self.world.salvage.lock() == Salvage::UntilCopied && self.shard_with_fewer_copies(2).is_none()
            {
                *self.world.salvage.lock() = Salvage::Withheld;
            }
            if (FIRST_FAULT..end).contains(&now) && self.random.random_bool(faults) {
                let until = now + (8 * SECOND).mul_f64(self.random.random::<f64>().powi(2));
                heals.extend(self.harm().map(|heal| (until, heal)));
            }
            for (_, heal) in heals.extract_if(.., |(until, _)| *until <= now).collect::<Vec<_>>() {
                self.world.trace(format_args!("a fault heals"));
                heal(self);
            }
            if self.random.random_ratio(1, 50) {
                let Machine { number, disk, .. } = self.machines.choose(&mut self.random)?;
                self.backups.extend(disk.as_ref().map(|disk| (*number, disk.copy())));
            }
            if self.random.random_ratio(1, 200) {
                self.take_snapshot();
            }
            self.write(writes);
            self.step()?;
        }
        Some(())
    }

    pub fn recover(&mut self) -> Option<()> {
        self.world.trace(format_args!("every fault has healed"));
        self.audience.lock().attentive = true;
        let healed = self.mark_healing();
        self.within(RECOVERY, 0.005, "NoRecovery", |run| run.unwell(healed))?;
        let mut audience = self.audience.lock();
        audience.forgotten = audience.forgotten.min(self.world.database.lock().timeline().head);
        Some(())
    }

    /// A restore reuses positions, so a node or client has recovered only once it is past all earlier timelines.
    fn mark_healing(&self) -> Position {
        let mut database = self.world.database.lock();
        let reached = database.timelines.iter().rev().skip(1).map(|it| it.head).max().unwrap_or_default();
        std::iter::repeat_with(|| database.emit(None)).find(|mark| *mark > reached).expect("positions grow")
    }

    pub fn calm(&mut self) -> Option<()> {
        for _ in 0..4 {
            self.world.database.lock().write(self.random.random_range(1..4));
            let written = self.world.database.lock().timeline().commits.len() - 1;
            self.within(DELIVERY, 0.0, "Late", |run| {
                // The later commits are ticks. One may undo the change, so it counts only for a client that has reached it.
                let commits = run.world.database.lock().timeline().commits[written..].to_vec();
                let places = &run.audience.lock().places;
                let current = |number: &usize| {
                    places[*number].as_ref().is_some_and(|(_, position, _, rows)| {
                        let reached = commits.iter().rfind(|it| it.anchor.position <= *position);
                        *rows == *run.queries[*number].answer(&reached.unwrap_or(&commits[0]).state)
                    })
                };
                (0..places.len())
                    .find(|number| !current(number))
                    .map(|number| format!("client {number} lacks a change"))
            })?;
        }
        Some(())
    }

    /// Every client's stream is read again from its first sync, and must be the same.
    fn repeat(&mut self) -> Option<()> {
        let through = self.world.database.lock().timeline().last().anchor.position;
        self.expect_forgetting();
        let origins = self.audience.lock().origins.clone();
        for (number, origins) in origins {
            for (origin, (offset, rows)) in origins.into_iter().enumerate() {
                self.audience.lock().repeating.insert((number, origin));
                let client = Client { offset: Some(offset), rows, ..self.client(number) };
                self.clients.process.handle.spawn(client.repeat(origin, through));
            }
        }
        self.within(RECOVERY, 0.005, "NoRecovery", |run| {
            run.audience
                .lock()
                .repeating
                .first()
                .map(|(number, _)| format!("client {number} cannot catch up again"))
        })
    }

    /// Runs until the given check finds nothing wrong, or records a violation at the time limit.
    pub fn within(
        &mut self,
        limit: Duration,
        writes: f64,
        violation: &str,
        complaint: impl Fn(&Run) -> Option<String>,
    ) -> Option<()> {
        let deadline = self.world.now() + limit;
        while let Some(complaint) = complaint(self) {
            if self.world.now() >= deadline {
                self.world.violate(format!("{violation}: {complaint}"));
            }
            for _ in 0..10 {
                self.write(writes);
                self.step()?;
            }
        }
        Some(())
    }

    fn shard_with_fewer_copies(&self, than: usize) -> Option<Shard> {
        let status = |running: &Running| Some(running.process.roles()?.store.as_ref()?.status());
        let copies: Vec<_> = self.running.values().filter_map(status).collect();
        Shard::all().find(|shard| copies.iter().filter(|it| it.complete.contains(*shard)).count() < than)
    }

    /// What keeps the cluster from having recovered, if anything.
    fn unwell(&self, healed: Position) -> Option<String> {
        let Some(roles) = self.running.values().map(|it| it.process.roles()).collect::<Option<Vec<_>>>()
        else {
            return Some("a node has not started".into());
        };
        let copies: Vec<_> = roles.iter().filter_map(|roles| Some(roles.store.as_ref()?.status())).collect();
        let serves: Vec<_> = roles.iter().filter_map(|roles| roles.serve.as_ref()).collect();
        let epoch = serves[0].status().epoch;
        let is_current =
            |place: Option<_>| place.is_some_and(|(its, position)| Some(its) == epoch && position >= healed);
        let places = &self.audience.lock().places;
        let behind = |running: &Running| {
            let (roles, _clock) = (running.process.roles()?, running.enter());
            let upstream = roles.upstream.as_ref()?;
            let place = upstream.epoch().zip(Some(upstream.frontier()));
            (upstream.health().is_err() || !is_current(place)).then_some(place)
        };
        if let Some(status) = self.running.values().find_map(behind) {
            Some(format!("a serve node or an edge is behind: {status:?}"))
        } else if let Some(copy) = copies.iter().find(|copy| !is_current(copy.frontier)) {
            Some(format!("a store node is behind, at {:?}", copy.frontier))
        } else if let Some(shard) = self.shard_with_fewer_copies(2) {
            Some(format!("{shard:?} lacks a second copy"))
        } else {
            // A position that a restore has undone is not current, however far on it is.
            let incarnation = serves[0].catalog().lineage.current();
            let behind = places.iter().position(|place| {
                !is_current(place.as_ref().filter(|it| it.2 == incarnation).map(|it| (it.0, it.1)))
            })?;
            Some(format!(
                "client {behind} of {:?} is at {:?}",
                self.queries[behind].shape(behind),
                places[behind]
            ))
        }
    }
}
