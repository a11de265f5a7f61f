//! The simulated faults. They overlap freely, except that each process has at most one at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::prelude::*;
use sv_fixtures::MemoryDisk;
use sv_model::Position;
use sv_ports::NodeId;

use crate::database::Database;
use crate::incarnations::Backup;
use crate::process::Running;
use crate::run::Run;
use crate::short_log::Salvage;
use crate::world::Place;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    KillEverything,
    Pause,
    SlowCore,
    EmptyDisk,
    OldDisk,
    RottenDisk,
    FullDisk,
    Join,
    Leave,
    Cut,
    Isolate,
    Loss,
    Delay,
    Election,
    LoseLog,
    SlowReads,
    SlowStream,
    SourceCrash,
    LoseSlot,
    Failover,
    Promotion,
    SplitBrain,
    Restore,
    PowerCut,
    PowerCutAndRestore,
    RestoreWithLog,
    RestoreMemory,
    Migration,
    UnheardMigration,
    LoseZone,
    NarrowStream,
}

const WEIGHTS: [(Fault, u32); 32] = [
    (Fault::Kill, 12),
    (Fault::KillEverything, 2),
    (Fault::Pause, 10),
    (Fault::SlowCore, 6),
    (Fault::EmptyDisk, 3),
    (Fault::OldDisk, 3),
    (Fault::RottenDisk, 2),
    (Fault::FullDisk, 3),
    (Fault::Join, 3),
    (Fault::Leave, 2),
    (Fault::Cut, 10),
    (Fault::Isolate, 4),
    (Fault::Loss, 6),
    (Fault::Delay, 6),
    (Fault::Election, 5),
    (Fault::LoseLog, 1),
    (Fault::SlowReads, 4),
    (Fault::SlowStream, 3),
    (Fault::SourceCrash, 3),
    (Fault::LoseSlot, 1),
    (Fault::Failover, 1),
    (Fault::Promotion, 5),
    (Fault::SplitBrain, 5),
    (Fault::Restore, 3),
    (Fault::PowerCut, 2),
    (Fault::PowerCutAndRestore, 2),
    (Fault::RestoreWithLog, 2),
    (Fault::RestoreMemory, 3),
    (Fault::Migration, 5),
    (Fault::UnheardMigration, 5),
    (Fault::LoseZone, 10),
    (Fault::NarrowStream, 3),
];

/// Other faults are over before a standby would call a leader slow.
const NARROW_FOR: Duration = Duration::from_secs(12);

/// A snapshot of the database, the saved log and every node's disk, all taken at one moment.
pub struct Snapshot {
    database: Backup,
    records: BTreeMap<u64, Bytes>,
    disks: Vec<Option<MemoryDisk>>,
}

pub type Heal = Box<dyn FnOnce(&mut Run)>;

fn heal(heal: impl FnOnce(&mut Run) + 'static) -> Option<Heal> {
    Some(Box::new(heal))
}

fn remove_one<T: PartialEq>(list: &mut Vec<T>, item: T) {
    list.swap_remove(list.iter().position(|other| *other == item).expect("its fault put it there"));
}

impl Run {
    /// Injects a random fault, and returns the function that heals it.
    pub fn harm(&mut self) -> Option<Heal> {
        let fault = WEIGHTS.choose_weighted(&mut self.random, |(_, weight)| *weight).expect("weights").0;
        let needs_disk = matches!(
            fault,
            Fault::EmptyDisk | Fault::OldDisk | Fault::RottenDisk | Fault::FullDisk | Fault::Leave
        );
        let candidates = self.running.keys().filter(|it| !self.suffering.contains(it));
        let node = *candidates
            .filter(|it| !needs_disk || self.machines[**it].disk.is_some())
            .choose(&mut self.random)?;
        self.world.trace(format_args!("fault: {fault:?}, on node {node} if on any"));
        metrics::counter!("simulation_faults", "kind" => format!("{fault:?}")).increment(1);
        match fault {
            Fault::Kill => self.kill([node]),
            Fault::KillEverything => self.kill_everything(),
            Fault::PowerCut => {
                self.world.database.lock().crash();
                self.kill_everything()
            }
            Fault::PowerCutAndRestore => {
                self.harm_source(Fault::Restore);
                self.kill_everything()
            }
            Fault::RestoreWithLog => self.restore_with_log(false),
            Fault::RestoreMemory
                if self.world.has_unseen_restores && self.suffering.is_empty() && self.random.random() =>
            {
                self.restore_unseen()
            }
            // An ingester that is paused across this restore cannot detect it, which is a documented limit.
            Fault::RestoreMemory if self.suffering.iter().any(|node| self.machines[*node].ingests) => None,
            Fault::RestoreMemory => self.restore_with_log(true),
            Fault::Promotion | Fault::SplitBrain => {
                let ingesters = self.machines.iter().filter(|it| it.ingests).map(|it| Place::Node(it.number));
                let left_behind = ingesters.filter(|_| self.random.random_ratio(2, 3)).collect();
                let is_synchronized = self.random.random_ratio(2, 3);
                let mut database = self.world.database.lock();
                database.promote(is_synchronized, matches!(fault, Fault::SplitBrain).then_some(left_behind));
                heal(|run| run.world.database.lock().stop_old_primary())
            }
            Fault::Pause => self.pause(node),
            Fault::LoseZone => self.lose_zone(node),
            Fault::NarrowStream => {
                let leader = Place::Node(self.leader()?);
                self.world.links.lock().narrow.push((leader, self.world.now() + NARROW_FOR));
                None
            }
            Fault::SlowCore => {
                self.suffering.insert(node);
                let slowness = 1 << self.random.random_range(7..12);
                let usual = std::mem::replace(&mut self.running.get_mut(&node)?.core.slowness, slowness);
                heal(move |run| {
                    run.suffering.remove(&node);
                    run.running.get_mut(&node).expect("it was spared").core.slowness = usual;
                })
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::RottenDisk | Fault::FullDisk => {
                self.harm_disk(fault, node)
            }
            Fault::Join => {
                self.add_machine(false, true, false);
                None
            }
            Fault::Leave => self.leave(node),
            Fault::Cut | Fault::Isolate | Fault::Loss | Fault::Delay => {
                self.harm_network(fault, Place::Node(node))
            }
            Fault::UnheardMigration => {
                let cut = (Place::Nats, Place::Node(node));
                self.world.links.lock().cuts.push(cut);
                self.world.database.lock().migrate(false);
                heal(move |run| remove_one(&mut run.world.links.lock().cuts, cut))
            }
            Fault::Election => {
                let is_leaderless = self.random.random();
                self.trouble_jetstream(is_leaderless)
            }
            Fault::LoseLog => {
                self.world.records.medium().records.clear();
                self.world.member_list.medium().records.clear();
                // An empty log does not know of a promotion, so the old primary may have an epoch first.
                self.audience.lock().breaks +=
                    1 + usize::from(self.world.database.lock().old_primary.is_some());
                None
            }
            _ => self.harm_source(fault),
        }
    }

    fn pause(&mut self, node: usize) -> Option<Heal> {
        self.suffering.insert(node);
        self.running.get_mut(&node)?.pause();
        heal(move |run| {
            run.suffering.remove(&node);
            run.running.get_mut(&node).expect("it was spared").resume(run.random.random());
        })
    }

    fn trouble_jetstream(&mut self, is_leaderless: bool) -> Option<Heal> {
        let mut medium = self.world.records.medium();
        (medium.electing, medium.replica_lag) = (is_leaderless, self.random.random_range(0..6));
        medium.loss = 0.3;
        let mut member_list = self.world.member_list.medium();
        (member_list.electing, member_list.loss) = (medium.electing, medium.loss);
        heal(|run| {
            for mut medium in [run.world.records.medium(), run.world.member_list.medium()] {
                (medium.electing, medium.replica_lag, medium.loss) = Default::default();
            }
        })
    }

    fn leader(&self) -> Option<usize> {
        let leads = |running: &Running| {
            let (roles, _clock) = (running.process.roles()?, running.enter());
            roles.node.announcement().leading
        };
        self.running.iter().find(|(_, running)| leads(running) == Some(true)).map(|(node, _)| *node)
    }

    /// A zone, or one machine if there are no zones, is killed or goes silent. It had JetStream's leader, and usually the
    /// leading ingester.
    fn lose_zone(&mut self, any: usize) -> Option<Heal> {
        let node = self.leader().filter(|_| self.random.random_ratio(3, 4)).unwrap_or(any);
        let is_lost =
            |it: &usize| self.world.zones.lock().fail_together(*it, node) && !self.suffering.contains(it);
        let (lost, is_silent) =
            (Vec::from_iter(self.running.keys().copied().filter(is_lost)), self.random.random());
        let mut heals = Vec::from_iter(self.trouble_jetstream(true));
        for node in lost {
            heals.extend(if is_silent { self.pause(node) } else { self.kill([node]) });
        }
        heal(|run| heals.into_iter().for_each(|heal| heal(run)))
    }

    /// Kills the nodes. Half of them lose power, and with it some of what they had not synced.
    fn kill(&mut self, nodes: impl IntoIterator<Item = usize> + Clone + 'static) -> Option<Heal> {
        for node in nodes.clone() {
            self.running.remove(&node);
            if let Some(disk) = self.machines[node].disk.as_ref().filter(|_| self.random.random()) {
                disk.lose_power(self.random.random());
            }
        }
        heal(|run| nodes.into_iter().for_each(|node| run.boot(node)))
    }

    fn kill_everything(&mut self) -> Option<Heal> {
        self.kill(self.running.keys().filter(|it| !self.suffering.contains(it)).copied().collect::<Vec<_>>())
    }

    pub fn take_snapshot(&mut self) {
        self.snapshot = Some(Snapshot {
            database: self.world.database.lock().backup(),
            records: self.world.records.medium().records.clone(),
            disks: self.machines.iter().map(|machine| machine.disk.as_ref().map(MemoryDisk::copy)).collect(),
        });
    }

    /// The source and the log go back to one moment. The nodes stay up, or restart with their disks as they are,
    /// or go back too, which leaves only the clients to remember. If the source has its memory, no ingester stays up.
    fn restore_with_log(&mut self, has_memory: bool) -> Option<Heal> {
        let Snapshot { database, records, disks } = self.snapshot.as_ref()?;
        let restore = if has_memory { Database::restore_memory } else { Database::restore_disk };
        restore(&mut self.world.database.lock(), database.clone());
        self.world.records.medium().records = records.clone();
        let mut audience = self.audience.lock();
        // The stores may have left the snapshot's epoch behind, or be put back to before they had all of it.
        (audience.breaks, audience.forgotten) = (audience.breaks + 1, Position(u64::MAX));
        drop(audience);
        match self.random.random_range(0..4) {
            0 => {
                let ingesters = self.running.keys().filter(|it| has_memory && self.machines[**it].ingests);
                return self.kill(ingesters.copied().collect::<Vec<_>>());
            }
            1 => {}
            _ => {
                for (machine, disk) in self.machines.iter_mut().zip(disks) {
                    machine.disk = disk.as_ref().map(MemoryDisk::copy);
                    machine.disk.iter().for_each(|disk| disk.set_full(false));
                }
            }
        }
        self.kill_everything()
    }

    /// Everything but the clients goes back to the snapshot, and no server can tell. Only a witness shows it.
    fn restore_unseen(&mut self) -> Option<Heal> {
        let Snapshot { database, records, disks } = self.snapshot.as_ref()?;
        metrics::counter!("simulation_unseen_restores").increment(1);
        self.world.database.lock().restore_unseen(database.clone());
        self.world.records.medium().records = records.clone();
        for (number, machine) in self.machines.iter_mut().enumerate().filter(|(_, it)| it.disk.is_some()) {
            let disk = disks.get(number).and_then(Option::as_ref).map(MemoryDisk::copy).unwrap_or_default();
            machine.disk.insert(disk).set_full(false);
        }
        let mut audience = self.audience.lock();
        (audience.breaks, audience.forgotten) = (audience.breaks + 1, Position(u64::MAX));
        drop(audience);
        self.kill_everything()
    }

    /// Every shard has two copies, so one lost disk is no excuse for a refetch.
    fn lose_a_copy(&mut self) {
        self.lost_copies += 1;
        if self.lost_copies > 1 {
            self.audience.lock().forgotten = Position(u64::MAX);
        }
    }

    fn harm_disk(&mut self, fault: Fault, node: usize) -> Option<Heal> {
        let disk = self.machines[node].disk.clone()?;
        match fault {
            Fault::FullDisk => {
                // The node may fail to save its copy of a shard. If the other copy is lost too, only the log has
                // it.
                *self.world.salvage.lock() = Salvage::Allowed;
                disk.set_full(true);
                return heal(move |_| disk.set_full(false));
            }
            Fault::RottenDisk => {
                self.lose_a_copy();
                disk.rot(self.random.random());
                return None;
            }
            Fault::EmptyDisk => {
                self.lose_a_copy();
                self.machines[node].disk = Some(MemoryDisk::default());
                // The node loses its id too, unless only the store's folder was emptied.
                if self.random.random() {
                    self.machines[node].id = NodeId(self.random.random());
                }
            }
            _ => {
                let backup = self.backups.get(&node)?.copy();
                self.lose_a_copy();
                backup.set_full(false);
                self.machines[node].disk = Some(backup);
            }
        }
        self.kill([node])
    }

    /// The node is stopped when the fault ends, whether or not it has handed its shards over.
    fn leave(&mut self, node: usize) -> Option<Heal> {
        let process = &self.running[&node].process;
        let leaving = process.roles()?.node.clone();
        process.handle.spawn(async move { leaving.leave().await });
        self.suffering.insert(node);
        heal(move |run| {
            run.suffering.remove(&node);
            run.running.remove(&node);
            run.boot(node);
        })
    }

    fn harm_network(&mut self, fault: Fault, node: Place) -> Option<Heal> {
        let random = &mut self.random;
        let peers = (0..self.machines.len()).map(Place::Node).filter(|peer| *peer != node);
        let mut others: Vec<_> = [Place::Nats, Place::Nats, Place::Source].into_iter().chain(peers).collect();
        let place = *[node, node, Place::Nats].choose(random)?;
        let mut links = self.world.links.lock();
        match fault {
            Fault::Loss => {
                links.lossy.push(place);
                heal(move |run| remove_one(&mut run.world.links.lock().lossy, place))
            }
            Fault::Delay => {
                let slow = (place, Duration::from_millis(1 << random.random_range(5..12)));
                links.slow.push(slow);
                heal(move |run| remove_one(&mut run.world.links.lock().slow, slow))
            }
            _ => {
                if let Fault::Cut = fault {
                    others = others.choose_multiple(random, 2).copied().collect();
                }
                // The cut blocks outgoing traffic, incoming traffic or both.
                let ways = [0..1, 1..2, 0..2].choose(random)?.clone();
                let cuts: Vec<_> = others
                    .iter()
                    .flat_map(|other| [(node, *other), (*other, node)][ways.clone()].to_vec())
                    .collect();
                self.world.trace(format_args!("cut: {cuts:?}"));
                links.cuts.extend(&cuts);
                heal(|run| cuts.into_iter().for_each(|cut| remove_one(&mut run.world.links.lock().cuts, cut)))
            }
        }
    }

    fn harm_source(&mut self, fault: Fault) -> Option<Heal> {
        let mut database = self.world.database.lock();
        let delay = Duration::from_millis(1 << self.random.random_range(6..12));
        match fault {
            Fault::SlowReads => database.read_delay = delay,
            Fault::SlowStream => database.stream_delay = delay / 2,
            Fault::SourceCrash => database.crash(),
            Fault::Migration => _ = database.migrate(false),
            Fault::LoseSlot => database.lose_slot(),
            Fault::Failover => {
                database.go_back(Position(u64::MAX));
                database.identity = database.fresh();
            }
            // A restored disk keeps its identity. It may lack what the log has saved, or only the last commits.
            _ => {
                let moments = [database.acknowledged, Position(u64::MAX), Position(u64::MAX)];
                database.go_back(*moments.choose(&mut self.random)?);
            }
        }
        self.audience.lock().breaks +=
            usize::from(matches!(fault, Fault::LoseSlot | Fault::Failover | Fault::Restore));
        heal(move |run| match fault {
            Fault::SlowReads => run.world.database.lock().read_delay = Duration::ZERO,
            Fault::SlowStream => run.world.database.lock().stream_delay = Duration::ZERO,
            _ => {}
        })
    }
}
