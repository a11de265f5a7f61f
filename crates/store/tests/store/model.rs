//! Random writes, migrations, reads and faults. Every answer must equal the reference's, every `TooOld`
//! must have a reason, and once the faults stop everything must be readable.
//! `SEED=7` runs one seed, and `SEEDS=10000` many.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sv_fixtures::MemoryDisk;
use sv_model::{Group, Position, Row};
use sv_ports::{Item, Priority, Shard, ShardSet, StoreError, Want};
use sv_store::{Config, DirectoryDisk, Disk};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    /// Crashes and full disks, which must cost no history.
    Alone,
    /// Shards move and disks are wiped, but one copy always survives, so again no history may be lost.
    Replicated,
    /// The only copy is wiped and loses shards, but the log keeps everything, so no history may be lost.
    Salvaged,
    Aging,
    /// Anything goes, and any history may be lost.
    Lossy,
    /// A real directory, with readers racing the writer.
    Threads,
}

const RETENTION: Duration = Duration::from_secs(2);
const VALUES: u32 = 5;

struct Run {
    mode: Mode,
    seed: u64,
    cluster: Arc<Cluster>,
    disks: Vec<MemoryDisk>,
    done: AtomicBool,
    items: AtomicU64,
    too_old: AtomicU64,
}

fn pause(random: &mut SmallRng, millis: u64) -> tokio::time::Sleep {
    sleep(Duration::from_millis(random.random_range(0..millis)))
}

fn some_shards(random: &mut SmallRng) -> ShardSet {
    Shard::all().filter(|_| random.random_bool(0.7)).collect()
}

impl Run {
    fn random(&self, stream: u64) -> SmallRng {
        SmallRng::seed_from_u64(self.seed * 100 + stream)
    }

    async fn write(&self) {
        let (mut random, database) = (self.random(0), &self.cluster.database);
        for _ in 0..600 {
            pause(&mut random, if self.mode == Mode::Threads { 3 } else { 40 }).await;
            let table = *TABLES.choose(&mut random).unwrap();
            let count = match random.random_range(0..400) {
                0 => (database.truncate(table), 0).1,
                1 => (database.rewrite_payloads(table), 0).1,
                2 | 3 => (database.toggle(arrangements()[1].clone()), 0).1,
                4..40 => 60,
                _ => random.random_range(1..4),
            };
            database.write((0..count).map(|_| {
                let (id, a, b) = (
                    random.random_range(0..40),
                    random.random_range(0..VALUES - 1),
                    random.random_range(0..VALUES),
                );
                let row = row(id, a, b.checked_sub(1), &random.random::<u32>().to_string());
                ((*TABLES.choose(&mut random).unwrap(), id), random.random_bool(0.8).then_some(row))
            }));
        }
        self.done.store(true, Relaxed);
    }

    async fn disturb(&self) {
        let (mut random, cluster) = (self.random(1), &self.cluster);
        while !self.done.load(Relaxed) {
            pause(&mut random, 1000).await;
            let node = random.random_range(0..self.disks.len());
            let disk = &self.disks[node];
            match (self.mode, random.random_range(0..7)) {
                (Mode::Threads, _) => {
                    cluster.stop(node).await;
                    cluster.start(node).await;
                }
                (_, 0 | 1) => {
                    cluster.kill(node).await;
                    disk.lose_power(random.random());
                    pause(&mut random, 200).await;
                    cluster.start(node).await;
                }
                (_, 2) => {
                    disk.set_full(true);
                    pause(&mut random, 300).await;
                    disk.set_full(false);
                }
                (Mode::Replicated, 3..6) => self.replace(node, &mut random).await,
                (Mode::Salvaged, 3) => {
                    cluster.kill(node).await;
                    disk.wipe().unwrap();
                    cluster.start(node).await;
                }
                (Mode::Salvaged, 4 | 5) | (Mode::Lossy, 3 | 4) => {
                    cluster.assign(node, some_shards(&mut random))
                }
                (Mode::Lossy, 5) => disk.rot(random.random()),
                (Mode::Lossy, _) => {
                    let mut state = cluster.database.state.lock();
                    state.replay_from = state.head();
                }
                _ => {}
            }
        }
    }

    /// Takes shards or the whole disk from a node, once the other has everything for good.
    async fn replace(&self, node: usize, random: &mut SmallRng) {
        let cluster = &self.cluster;
        cluster.assign(1 - node, ShardSet::ALL);
        cluster.settle(1 - node).await;
        if random.random() {
            cluster.kill(node).await;
            self.disks[node].wipe().unwrap();
            cluster.start(node).await;
        }
        cluster.assign(node, some_shards(random));
    }

    async fn read(&self, stream: u64) {
        let mut random = self.random(stream);
        while !self.done.load(Relaxed) {
            pause(&mut random, if self.mode == Mode::Threads { 2 } else { 60 }).await;
            let mut nodes: Vec<_> = (0..self.disks.len()).collect();
            nodes.shuffle(&mut random);
            let _ = self.check_read(&nodes, &mut random).await;
        }
    }

    async fn check_read(&self, nodes: &[usize], random: &mut SmallRng) -> Result<(), StoreError> {
        let mut groups: Vec<_> = (0..*[1, 1, 2, 12].choose(random).unwrap())
            .map(|_| {
                group(arrangements().choose(random).unwrap(), &[0; 2].map(|_| random.random_range(0..VALUES)))
            })
            .collect();
        groups.sort();
        groups.dedup();
        let head = self.cluster.database.head_now().0;
        let back = *[1, 5, 50, 1000].choose(random).unwrap();
        let at = Position(head.saturating_sub(random.random_range(0..back)).max(START.0));
        let changes = Want::Changes { after: at, through: Position(random.random_range(at.0..=head)) };
        let ordered = Want::Ordered { at, range: sv_fixtures::ordered::random_range(random, 3, VALUES) };
        let want = &[Want::Rows { at }, Want::Rows { at }, changes, ordered][random.random_range(0..4)];
        if let Want::Ordered { .. } = want {
            let table =
                |it: &Group| arrangements().iter().find(|known| known.id() == it.arrangement).unwrap().table;
            let first = table(&groups[0]);
            groups.retain(|group| table(group) == first);
        }
        let mut read =
            self.cluster.request(&groups, want.clone(), *[0, 100, 2000, 1 << 20].choose(random).unwrap());
        read.priority = if random.random() { Priority::Move } else { Priority::FirstSync };
        match self.cluster.read(nodes, read).await {
            Ok(items) => self.check_items(&groups, want, items),
            Err(StoreError::TooOld) => self.check_too_old(&groups, want),
            Err(error) => return Err(error),
        }
        // No batch has the first commit.
        let is_logged = self.cluster.database.state.lock().at(at).transaction.position > START;
        if self.cluster.check_commit_times(nodes[0], at).await == Err(StoreError::TooOld) && is_logged {
            self.check_too_old(&groups, want);
        }
        Ok(())
    }

    fn check_items(&self, groups: &[Group], want: &Want, mut items: Vec<Item>) {
        self.items.fetch_add(items.len() as u64, Relaxed);
        let state = self.cluster.database.state.lock();
        let mut expected = state.answer(groups, want);
        if let Want::Rows { at } | Want::Ordered { at, .. } = *want
            && state
                .catalog()
                .tables
                .values()
                .any(|table| table.columns[PAYLOAD as usize].schema_version > at)
        {
            // Nobody may rely on a column from before it was rewritten.
            for item in items.iter_mut().chain(&mut expected) {
                item.new = item.new.as_ref().map(|row| Row::keep(row, &[0, 1, 2]));
            }
        }
        assert_eq!(items, expected, "{:?}, seed {}: {want:?} of {groups:?}", self.mode, self.seed);
    }

    fn check_too_old(&self, groups: &[Group], want: &Want) {
        self.too_old.fetch_add(1, Relaxed);
        let (after, _) = want.span();
        let state = self.cluster.database.state.lock();
        let younger =
            |group: &Group| state.catalog().arrangements.get(&group.arrangement).is_none_or(|a| a.1 > after);
        let next = state
            .commits
            .iter()
            .find(|c| c.transaction.position > after && !c.transaction.changes.is_empty());
        let aged = self.mode == Mode::Aging && next.is_some_and(|commit| commit.at.elapsed() >= RETENTION);
        let excused = self.mode == Mode::Lossy || aged || groups.iter().any(younger);
        assert!(excused, "{:?}, seed {}: {want:?} of {groups:?} is not too old", self.mode, self.seed);
    }

    async fn finish(&self) {
        self.cluster.database.state.lock().hostile = false;
        let nodes = 0..self.disks.len();
        nodes.clone().for_each(|node| self.cluster.assign(node, ShardSet::ALL));
        let mut random = self.random(2);
        for node in nodes {
            // Each bit of rot that a read meets costs one rebuild.
            let mut failures = 0;
            self.cluster.settle(node).await;
            for _ in 0..30 {
                if let Err(error) = self.check_read(&[node], &mut random).await {
                    failures += 1;
                    assert!(
                        self.mode == Mode::Lossy && failures < 3,
                        "{:?}, seed {}: {error}",
                        self.mode,
                        self.seed
                    );
                    self.cluster.settle(node).await;
                }
            }
        }
    }
}

/// Returns how many items were checked, and how many reads were too old.
async fn run(mode: Mode, seed: u64) -> (u64, u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut config = Config {
        chunk_bytes: *[30, 300, 1 << 20].choose(&mut random).unwrap(),
        max_resident_groups: *[14, 1000].choose(&mut random).unwrap(),
        sorted_key_bytes: *[10_000, 100_000, 1 << 20].choose(&mut random).unwrap(),
        cached_row_bytes: [0, 8 << 10, 1 << 26][seed as usize % 3],
        cached_group_bytes: [400, 1 << 14, 1 << 19][seed as usize / 3 % 3],
        row_writes_per_second: [0, 10, 100, 4000][seed as usize % 4],
        save_interval: Duration::from_millis(100),
        ..Config::default()
    };
    match mode {
        Mode::Aging => config.retention = RETENTION,
        Mode::Lossy => config.max_history_bytes = 60_000,
        _ => {}
    }
    let cluster = Cluster::new(Database::new(seed), config);
    cluster.database.state.lock().hostile = true;
    if mode == Mode::Salvaged {
        cluster.database.state.lock().salvage_from = Some(START);
    }
    let count = if matches!(mode, Mode::Replicated | Mode::Lossy) { 2 } else { 1 };
    let disks: Vec<_> = (0..count).map(|_| MemoryDisk::default()).collect();
    let folder = (mode == Mode::Threads).then(|| tempfile::tempdir().unwrap());
    for disk in &disks {
        let real = folder
            .as_ref()
            .map(|folder| Arc::new(DirectoryDisk::new(folder.path()).with_cache(200_000)) as Arc<dyn Disk>);
        cluster.add(real.unwrap_or(Arc::new(disk.clone())), ShardSet::ALL).await;
    }
    join_all((0..count).map(|node| cluster.settle(node))).await;
    let run = Run { mode, seed, cluster, disks, done: false.into(), items: 0.into(), too_old: 0.into() };
    tokio::join!(biased; run.write(), run.disturb(), join_all((3..8).map(|stream| run.read(stream))));
    run.finish().await;
    (run.items.into_inner(), run.too_old.into_inner())
}

fn run_paused(mode: Mode, seed: u64) -> (u64, u64) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(run(mode, seed))
}

fn simulate(mode: Mode) {
    let variable = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let seeds = variable("SEED").map_or(0..variable("SEEDS").unwrap_or(24), |seed| seed..seed + 1);
    let (mut items, mut too_old) = (0, 0);
    for seed in seeds.clone() {
        let counts = run_paused(mode, seed);
        (items, too_old) = (items + counts.0, too_old + counts.1);
    }
    println!("{mode:?}: {items} items checked, {too_old} reads too old");
    assert!(items > 1000 * seeds.count() as u64 && too_old > 0);
}

#[test]
fn a_seed_repeats_itself() {
    for seed in [1, 628] {
        assert_eq!(run_paused(Mode::Lossy, seed), run_paused(Mode::Lossy, seed));
    }
}

#[test]
fn one_node_loses_nothing_to_crashes_or_a_full_disk() {
    simulate(Mode::Alone);
}

#[test]
fn two_nodes_lose_nothing_while_one_copy_survives() {
    simulate(Mode::Replicated);
}

#[test]
fn one_node_loses_nothing_while_the_log_keeps_it() {
    simulate(Mode::Salvaged);
}

#[test]
fn history_lasts_as_long_as_the_retention() {
    simulate(Mode::Aging);
}

#[test]
fn lost_history_never_looks_like_no_changes() {
    simulate(Mode::Lossy);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_race_the_writer_on_a_real_disk() {
    let counts = join_all((0..4).map(|seed| run(Mode::Threads, seed))).await;
    assert!(counts.iter().all(|(items, _)| *items > 0));
}
