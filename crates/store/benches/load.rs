//! One store node on a real disk under Kestrel's writes: `cargo bench -p sv-store -- [seconds]`.
//!
//! 25,000 single-row updates a second fall on 100,000 Zipf-skewed projects of 100 tasks, in a table with four
//! arrangements. Every tenth project and assignee is resident. It measures the cost of following the log, then
//! reads beside those writes, then paging through a transaction of a million rows. It needs Linux's `/proc`.
//!
//! With `steady` after the seconds, every other one is resident, and it shows how those costs change over a long run.
//! With `late`, it shows what reads cost whose readers are behind the log.

#[path = "load/late.rs"]
mod late;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rand::Rng;
use sv_model::*;
use sv_ports::*;
use sv_store::{Config, DirectoryDisk, StoreNode};
use tokio::sync::mpsc;

/// As in the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RATE: u64 = 25_000;
const BATCHES_PER_SECOND: u64 = 100;
const PROJECTS: u64 = 100_000;
const TASKS: TableId = TableId(1);
/// Slots.
const PROJECT: Slot = 1;
const ASSIGNEE: Slot = 2;

fn arrangement(slot: Slot) -> Arrangement {
    Arrangement { table: TASKS, by: KeySpec(vec![(slot, KeyForm::Verbatim)]) }
}

fn groups(slot: Slot, values: impl Iterator<Item = u64>) -> Vec<Group> {
    let arrangement = arrangement(slot).id();
    let group = |value: u64| Group { arrangement, key: Key::new([Some(value.to_string().as_bytes())]) };
    values.map(group).collect::<std::collections::BTreeSet<_>>().into_iter().collect()
}

/// About 190 bytes, half of them incompressible.
fn task(id: u64, version: u64) -> Row {
    let noise = |salt: u64| xxhash_rust::xxh3::xxh3_64(&(id * 8 + salt).to_le_bytes());
    let cells = [
        id.to_string(),
        (id / 100).to_string(),
        (id % PROJECTS).to_string(),
        (noise(0) % 1000).to_string(),
        format!("Follow up on {:x} with {:x} before the review of {:x}", noise(1), noise(2), noise(3)),
        ["open", "in progress", "done"][version as usize % 3].into(),
        format!("2027-01-01 {version:08}.{:06}+00", noise(4) % 1_000_000),
        format!("Notes are in document {:x}", noise(5)),
    ];
    Row::new(cells.iter().map(|cell| Some(cell.as_bytes())))
}

fn update(id: u64, version: u64) -> Change {
    Change { table: TASKS, old: Some(task(id, version / 2)), new: Some(task(id, version)) }
}

struct Source {
    events: Mutex<Option<mpsc::Receiver<LogEvent>>>,
    sender: mpsc::Sender<LogEvent>,
    head: AtomicU64,
    /// Picks the project of a write, given a uniform number below one.
    project: fn(f64) -> u64,
}

#[async_trait]
impl Log for Source {
    fn follow(&self, _: Option<sv_ports::ResumePoint>) -> BoxStream<'static, LogEvent> {
        let mut events = self.events.lock().unwrap().take().expect("the node follows once");
        stream::poll_fn(move |context| events.poll_recv(context)).boxed()
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        Ok(Some(Epoch::default()))
    }
}

#[async_trait]
impl Ingest for Source {
    async fn fill(&self, request: FillRequest) -> Result<Fill, IngestError> {
        let rows = move |key: Key| {
            let value: u64 = str::from_utf8(key.cells().next().flatten().unwrap()).unwrap().parse().unwrap();
            let id = |n| {
                if request.arrangement.by.0[0].0 == PROJECT { value * 100 + n } else { n * PROJECTS + value }
            };
            Ok(FillPart::Rows((0..100).map(|n| task(id(n), 0)).collect()))
        };
        let end = FillPart::End { visible_through: self.position(), watermark: self.position() };
        Ok(stream::iter(request.keys).map(rows).chain(stream::iter([Ok(end)])).boxed())
    }

    async fn join(&self, _: TableName) -> Result<Position, IngestError> {
        Err(IngestError::NotLeader)
    }

    async fn arrange(&self, _: Vec<Arrangement>) -> Result<Position, IngestError> {
        Err(IngestError::NotLeader)
    }

    async fn delete_shape(&self, _: TableId, _: Option<u64>) -> Result<Position, IngestError> {
        Err(IngestError::NotLeader)
    }

    async fn head(&self) -> Result<Position, IngestError> {
        Ok(self.position())
    }
}

impl Source {
    fn new(steady: bool) -> Arc<Source> {
        // Zipf's law with Kestrel's exponent of two thirds, or with one.
        let project: fn(f64) -> u64 = match steady {
            true => |unit| (PROJECTS as f64 * unit.powi(3)) as u64,
            false => |unit| (PROJECTS as f64).powf(unit) as u64,
        };
        let name = TableName { schema: "public".into(), name: "tasks".into() };
        let (schema_version, deleted_shapes) = (Position(0), BTreeMap::new());
        let table = Table {
            id: TASKS,
            name,
            schema_version,
            columns: vec![],
            primary_key: vec![0],
            deleted_shapes,
            name_changes: Default::default(),
            row_security: false,
            unknown: Default::default(),
        };
        let arrangements = (0..4).map(arrangement).map(|by| (by.id(), (by, Position(0)))).collect();
        let catalog = Arc::new(Catalog {
            tables: [(TASKS, Arc::new(table))].into(),
            arrangements,
            ..Catalog::default()
        });
        let (sender, events) = mpsc::channel(16);
        sender
            .try_send(LogEvent::Start(Checkpoint { epoch: Epoch::default(), position: Position(1), catalog }))
            .unwrap();
        Arc::new(Source { events: Mutex::new(Some(events)), sender, head: AtomicU64::new(1), project })
    }

    fn position(&self) -> Position {
        Position(self.head.load(Relaxed))
    }

    fn publish(&self, from: Mark, to: Mark, transactions: impl Iterator<Item = (u64, Vec<Change>)>) {
        let transaction = |(position, changes)| Transaction {
            position: Position(position),
            xid: position as u32,
            committed_at: 0,
            catalog: None,
            changes: Vec::into(changes),
        };
        let batch = Batch {
            epoch: Epoch::default(),
            from,
            to,
            transactions: transactions.map(transaction).collect(),
        };
        self.sender.blocking_send(LogEvent::Batch(batch.into())).unwrap();
        self.head.store(to.frontier().0, Relaxed);
    }

    /// Writes at the full rate for as long as it is told to. Returns the thread's own CPU seconds.
    fn write(&self, go_on: impl Fn(Duration) -> bool) -> f64 {
        let (began, mut due, mut random) = (Instant::now(), Duration::ZERO, rand::rng());
        while go_on(due) {
            std::thread::sleep(due.saturating_sub(began.elapsed()));
            due += Duration::from_secs(1) / BATCHES_PER_SECOND as u32;
            let (from, to) = (self.position().0, self.position().0 + RATE / BATCHES_PER_SECOND);
            let transactions = (from + 1..=to).map(|position| {
                (
                    position,
                    vec![update(
                        (self.project)(random.random()) * 100 + random.random_range(0..100),
                        position,
                    )],
                )
            });
            self.publish(Mark::whole(Position(from)), Mark::whole(Position(to)), transactions);
        }
        cpu_seconds("thread-self")
    }

    /// Updates the first million tasks, in scattered order, in one transaction.
    fn write_million(&self) {
        let (mut from, position) = (Mark::whole(self.position()), self.position().0 + 1);
        for part in 1..=400 {
            let to = Mark {
                position: Position(position),
                changes: if part < 400 { part * 2500 } else { u32::MAX },
            };
            let ids = (u64::from(part - 1) * 2500..u64::from(part) * 2500).map(|n| n * 7919 % 1_000_000);
            self.publish(from, to, [(position, ids.map(|id| update(id, position)).collect())].into_iter());
            from = to;
        }
    }
}

fn cpu_seconds(of: &str) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{of}/stat")).unwrap();
    stat.rsplit(')')
        .next()
        .unwrap()
        .split(' ')
        .skip(12)
        .take(2)
        .map(|ticks| ticks.parse::<f64>().unwrap())
        .sum::<f64>()
        / 100.0
}

fn proc_number(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    let line = text.lines().find_map(|line| line.strip_prefix(name));
    line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(f64::NAN)
}

fn read_of(groups: Vec<Group>, want: Want) -> Read {
    let epoch = Epoch::default();
    Read {
        history: SourceHistory { incarnation: Default::default(), epoch },
        groups,
        want,
        heard: sv_model::Position(u64::MAX),
        after: None,
        limit_bytes: 1 << 20,
        priority: Priority::Move,
        tab: None,
        filter: None,
        columns: None,
    }
}

/// Reads every page, and counts the items.
async fn read(node: &StoreNode, groups: Vec<Group>, want: Want) -> usize {
    let (mut read, mut items) = (read_of(groups, want), 0);
    loop {
        let page = node.read(read.clone()).await.unwrap();
        items += page.items.len();
        read.after = page.more;
        if read.after.is_none() {
            return items;
        }
    }
}

async fn time(
    node: &StoreNode,
    name: &str,
    repeats: usize,
    request: impl Fn(Position) -> (Vec<Group>, Want),
) {
    let (mut times, mut items) = (Vec::new(), 0);
    for _ in 0..repeats {
        let (groups, want) = request(node.status().frontier.unwrap().1);
        let began = Instant::now();
        items += read(node, groups, want).await;
        times.push(began.elapsed());
    }
    times.sort();
    let (p50, p99) = (times[repeats / 2], times[repeats * 99 / 100]);
    println!("{name:<48} p50 {p50:>9.1?}  p99 {p99:>9.1?}  {:>8} items", items / repeats);
}

/// Moves as a serve node makes them, the moment that their batch is out, so the wait for the log counts.
async fn time_fresh_moves(node: &StoreNode, source: &Source, name: &str, seconds: u64) {
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed().as_secs() < seconds {
        let last = source.position();
        while source.position() == last {
            std::thread::sleep(Duration::from_micros(50));
        }
        let (asked, want) = (Instant::now(), Want::Rows { at: source.position() });
        read(node, groups(PROJECT, [rand::random_range(1..PROJECTS / 10) * 10].into_iter()), want).await;
        times.push(asked.elapsed());
    }
    times.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{name:<48} p50 {p50:>9.1?}  p99 {p99:>9.1?}  worst {worst:.1?}");
}

async fn time_reads(node: &StoreNode, seconds: u64) {
    let any = |count, step| (0..count).map(move |_| rand::random_range(1..PROJECTS / step) * step);
    let quiet = |count| any(count, 1).map(|project| project + 2 * PROJECTS);
    let since =
        |at: Position, seconds: u64| Want::Changes { after: Position(at.0 - seconds * RATE), through: at };
    time(node, "move: 1 group", 5000, |at| (groups(PROJECT, any(1, 10)), Want::Rows { at })).await;
    time(node, "move: the hottest resident group", 500, |at| (groups(PROJECT, 10..11), Want::Rows { at }))
        .await;
    time(node, "first sync: 10 groups", 1000, |at| (groups(PROJECT, any(10, 10)), Want::Rows { at })).await;
    for back in [5, seconds] {
        let earlier = |at: Position| Want::Rows { at: Position(at.0 - back * RATE) };
        for (count, repeats) in [(1, 2000), (100, 100), (5000, 3)] {
            let name = format!("rows of {back} s ago: {count} groups");
            time(node, &name, repeats, |at| (groups(PROJECT, any(count, 10)), earlier(at))).await;
        }
        let name = format!("rows of {back} s ago: the hottest resident group");
        time(node, &name, 20, |at| (groups(PROJECT, 10..11), earlier(at))).await;
        let name = format!("catch-up over {back} s: the 20 hottest groups");
        time(node, &name, 3, |at| (groups(PROJECT, 0..20), since(at, back))).await;
        for (count, repeats) in [(1, 5000), (100, 500), (50_000, 3)] {
            let name = |kind| format!("catch-up over {back} s: {count} {kind} groups");
            time(node, &name("quiet"), repeats, |at| (groups(PROJECT, quiet(count)), since(at, back))).await;
            let lukewarm = || any(count, 1).filter(|project| *project > 1000);
            time(node, &name("random"), repeats, |at| (groups(PROJECT, lukewarm()), since(at, back))).await;
        }
    }
}

/// The CPU seconds of the tree's own threads, which flush and compact.
fn tree_seconds() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let is_tree = |thread: &std::fs::DirEntry| {
        std::fs::read_to_string(thread.path().join("comm")).is_ok_and(|name| name.starts_with("fjall"))
    };
    threads.filter(is_tree).map(|it| cpu_seconds(&format!("self/task/{}", it.file_name().display()))).sum()
}

async fn watch_steady(node: &StoreNode, source: &Arc<Source>, seconds: u64) {
    const PERIOD: u64 = 20;
    let measure = || [cpu_seconds("self"), tree_seconds(), proc_number("io", "wchar:")];
    for second in (PERIOD..=seconds).step_by(PERIOD as usize) {
        let (before, writer) = (measure(), source.clone());
        let own = std::thread::spawn(move || writer.write(|due| due.as_secs() < PERIOD)).join().unwrap();
        let after = measure();
        let [all, tree, bytes] = [0, 1, 2].map(|index| (after[index] - before[index]) / PERIOD as f64);
        let (cores, megabytes) = (all - own / PERIOD as f64, bytes / 1e6);
        let name =
            format!("{second:>4} s: {cores:.2} cores, {tree:.2} the tree's, {megabytes:>3.0} MB/s; a move:");
        let project = || (source.project)(rand::random()) / 2 * 2;
        time(node, &name, 2000, |at| (groups(PROJECT, [project()].into_iter()), Want::Rows { at })).await;
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let seconds: u64 = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(60);
    let [steady, is_late] = ["steady", "late"].map(|mode| std::env::args().any(|argument| argument == mode));
    let (folder, source) = (tempfile::tempdir().unwrap(), Source::new(steady || is_late));
    let disk = Arc::new(DirectoryDisk::new(folder.path()));
    let config = Config { fill_timeout: Duration::from_secs(600), ..Config::default() };
    let node =
        StoreNode::start(config, disk, source.clone(), source.clone(), Arc::new(NoPeers)).await.unwrap();
    let node = Arc::new(node);
    if is_late {
        return late::run(&node, &source, seconds).await;
    }
    for slot in [PROJECT, ASSIGNEE] {
        let resident =
            |at| (groups(slot, (0..PROJECTS).step_by(if steady { 2 } else { 10 })), Want::Rows { at });
        read(&node, vec![], Want::Rows { at: Position(1) }).await;
        time(&node, "fill and read the resident groups", 1, resident).await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    if steady {
        return watch_steady(&node, &source, seconds).await;
    }

    let measure = || [cpu_seconds("self"), proc_number("io", "wchar:"), node.status().history_bytes as f64];
    let (before, began, writer) = (measure(), Instant::now(), source.clone());
    let own = std::thread::spawn(move || writer.write(|due| due.as_secs() < seconds)).join().unwrap();
    let (after, elapsed, changes) = (measure(), began.elapsed().as_secs_f64(), (seconds * RATE) as f64);
    println!(
        "following {:.0} changes/s: {:.3} cores, {:.0} bytes written and {:.0} of history per change, {:.0} MB resident",
        changes / elapsed,
        (after[0] - before[0] - own) / elapsed,
        (after[1] - before[1]) / changes,
        (after[2] - before[2]) / changes,
        proc_number("status", "VmRSS:") / 1024.0,
    );

    let (done, writer) = (Arc::new(AtomicBool::new(false)), source.clone());
    let (stop, reader) = (done.clone(), node.clone());
    let writing = std::thread::spawn(move || writer.write(|_| !stop.load(Relaxed)));
    tokio::spawn(async move { time_reads(&reader, seconds).await }).await.unwrap();
    time_fresh_moves(&node, &source, "move, with the wait for its batch", 20).await;
    let reader = node.clone();
    let cold = |at| (groups(PROJECT, (1..PROJECTS).step_by(10)), Want::Rows { at });
    let filling =
        tokio::spawn(async move { time(&reader, "fill and read 10,000 groups under load", 1, cold).await });
    time_fresh_moves(&node, &source, "the same, beside that fill", 4).await;
    filling.await.unwrap();
    done.store(true, Relaxed);
    writing.join().unwrap();

    let (after, began, writer) = (source.position(), Instant::now(), source.clone());
    std::thread::spawn(move || writer.write_million()).join().unwrap();
    let whole = Want::Changes { after, through: source.position() };
    read(&node, vec![], whole.clone()).await;
    println!("a million-row transaction is applied in {:.1?}", began.elapsed());
    time(&node, "paging through it in 10,000 groups", 1, |_| (groups(PROJECT, 0..10_000), whole.clone()))
        .await;
    println!("peak memory {:.0} MB", proc_number("status", "VmHWM:") / 1024.0);
    node.shutdown().await;
}
