//! What reads of 1 to 100,000 groups cost: `cargo bench -p sv-cluster -- [stores] [sustained]`.
//!
//! The stores and the log are real. The source answers a fill at once, so Postgres's own time is not included.
//! Every answer's size is checked. The CPU is that of the whole process, and is read from Linux's `/proc`.
//!
//! With `sustained`, it reads 20,000 new groups a second until the stores have been evicting for a while.

mod source;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use source::{FULL, Source, groups, task_count};
use sv_model::{Position, SourceHistory};
use sv_ports::{Priority, Read, Store, Want};
use tokio::time::sleep;

/// As in the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SIZES: [u64; 8] = [1, 100, 1000, 6250, 12_500, 25_000, 50_000, 100_000];

struct Bench {
    source: Arc<Source>,
    store: Arc<dyn Store>,
}

/// Of the threads that are alive, which is all of them while the benchmark keeps them busy.
fn cpu() -> Duration {
    let of = |thread: std::fs::DirEntry| {
        std::fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()
    };
    Duration::from_nanos(std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(of).sum())
}

async fn time(work: impl Future<Output = ()>) {
    let (before, began) = (cpu(), Instant::now());
    work.await;
    let (wall, cpu) = (began.elapsed().as_secs_f64(), cpu().saturating_sub(before).as_secs_f64());
    print!(" {:>8.1} {:>7.1} |", wall * 1e3, cpu * 1e3);
    sleep(Duration::from_secs_f64(0.2 + wall.min(2.0))).await;
}

impl Bench {
    /// Reads every page. Like the engine, it sends the whole list of groups for each.
    async fn read(&self, projects: Range<u64>, want: Want, expected: u64) {
        let mut read = Read {
            history: SourceHistory { epoch: self.source.epoch, incarnation: Default::default() },
            groups: groups(projects),
            heard: want.span().1,
            want,
            after: None,
            limit_bytes: 1 << 20,
            priority: Priority::Move,
            tab: None,
            filter: None,
            columns: None,
        };
        let mut items = 0;
        loop {
            let page = self.store.read(read.clone()).await.unwrap();
            items += page.items.len() as u64;
            read.after = page.more;
            if read.after.is_none() {
                return assert_eq!(items, expected);
            }
        }
    }

    async fn rows(&self, projects: Range<u64>) {
        let expected = projects.clone().map(task_count).sum();
        self.read(projects, Want::Rows { at: self.source.position() }, expected).await;
    }

    async fn changes(&self, projects: Range<u64>, after: Position, expected: u64) {
        self.read(projects, Want::Changes { after, through: self.source.position() }, expected).await;
    }

    async fn sweep(&self) {
        let cases = "sparse cold,sparse resident,no changes,full cold,full resident,a change each,\
                     one transaction,its changes,rolled back";
        println!("milliseconds of wall time, and of CPU");
        println!(
            "{:>7} |{}",
            "groups",
            cases.split(',').map(|it| format!(" {it:>16} |")).collect::<String>()
        );
        let start = self.source.position();
        for (nth, size) in (1..).zip(SIZES) {
            let [sparse, full] = [0, FULL].map(|base| base + nth * 1_000_000..base + nth * 1_000_000 + size);
            print!("{size:>7} |");
            time(self.rows(sparse.clone())).await;
            time(self.rows(sparse.clone())).await;
            time(self.changes(sparse, start, 0)).await;
            time(self.rows(full.clone())).await;
            time(self.rows(full.clone())).await;

            let before = self.source.position();
            self.source.publish(None, Source::updates(full.clone(), 1));
            self.changes(0..1, before, 0).await;
            sleep(Duration::from_secs(1)).await;
            time(self.changes(full.clone(), before, size)).await;

            let (before, transaction) = (self.source.position(), Source::updates(full.clone(), usize::MAX));
            time(async {
                self.source.publish(None, transaction);
                self.changes(0..1000, before, 0).await;
            })
            .await;
            time(self.changes(full.clone(), before, size)).await;
            time(self.read(full, Want::Rows { at: before }, 10 * size)).await;
            println!();
        }
    }

    /// Each step is what a transaction of 2,000 new subquery values asks for.
    async fn sustained(&self, stores: u64) {
        const STEP: u64 = 2000;
        let (warm, fill) = (FULL..FULL + 10_000, 1_900_000 * stores.max(2) / 2);
        self.rows(warm.clone()).await;
        for first in (0..fill).step_by(20_000) {
            self.rows(first..first + 20_000).await;
            sleep(Duration::from_millis(100)).await;
        }
        sleep(Duration::from_secs(5)).await;
        let (before, began, mut delays) = (cpu(), tokio::time::Instant::now(), Vec::new());
        for step in 0..600 {
            let due = began + Duration::from_millis(100 * step);
            tokio::time::sleep_until(due).await;
            let (projects, after) =
                (fill + step * STEP..fill + (step + 1) * STEP, self.source.position().before());
            tokio::join!(self.rows(projects.clone()), self.changes(projects, after, 0));
            delays.push(due.elapsed());
        }
        delays.sort();
        let [p50, p99, worst] = [50, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
        let cores = cpu().saturating_sub(before).as_secs_f64() / began.elapsed().as_secs_f64();
        println!(
            "20,000 new groups a second: p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}, {cores:.2} cores"
        );
        let before = self.source.filled();
        self.rows(warm).await;
        println!(
            "of 10,000 groups with rows from before, {} had to be filled again",
            self.source.filled() - before
        );
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let stores = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(1);
    let source = Source::start().await;
    let (store, _folders) = source.stores(stores).await;
    let bench = Bench { source, store };
    if std::env::args().any(|argument| argument == "sustained") {
        bench.sustained(stores).await;
    } else {
        bench.sweep().await;
    }
}
