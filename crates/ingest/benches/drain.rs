//! How fast ingest drains a source that costs nothing, onto a real disk and to one reader, and how much
//! memory a million-row transaction takes. `cargo bench -p sv-ingest`

#[allow(dead_code)]
#[path = "../tests/ingest/database.rs"]
mod database;
mod workload;

use std::time::Instant;

use futures::StreamExt;
use peak_alloc::PeakAlloc;
use rand::prelude::*;
use sv_ingest::{Config, Ingester};
use sv_log::BatchLog;
use sv_model::Table;
use sv_ports::{CatalogEvent, Log, LogEvent, SourceEvent};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const ROWS: u64 = 1_000_000;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    for rows_at_once in [1, 30, 1000, 10_000, 100_000, ROWS] {
        let (directory, database) = (tempfile::tempdir().unwrap(), database::Database::default());
        let log = BatchLog::on_disk(directory.path(), sv_log::Config::default()).unwrap();
        let _ingester = Ingester::start(Config::default(), database.connection(0), log.clone());
        let mut events = log.follow(None);
        events.next().await;

        let table = Table { columns: (0..8).map(database::column).collect(), ..database::tasks() };
        let mut last = database.commit([SourceEvent::CatalogEvent(CatalogEvent::Joined(table))]);
        let mut random = SmallRng::seed_from_u64(0);
        let mut ids: Vec<_> = (0..ROWS).collect();
        ids.shuffle(&mut random);
        for ids in ids.chunks(rows_at_once as usize) {
            last =
                database.commit(ids.iter().map(|id| {
                    SourceEvent::Change(workload::update(&mut random, *id), sv_model::Position::MAX)
                }));
        }
        // Sharing a row allocates the first time, and that is the source's memory.
        drop(database.state().log.clone());

        ALLOCATOR.reset_peak_usage();
        let (started, before, mut changes) = (Instant::now(), ALLOCATOR.current_usage(), 0);
        while let Some(LogEvent::Batch(batch)) = events.next().await {
            changes +=
                batch.transactions.iter().map(|transaction| transaction.changes.len() as u64).sum::<u64>();
            if batch.to.frontier() >= last {
                break;
            }
        }
        assert_eq!(changes, ROWS);
        let (seconds, megabytes) = (started.elapsed().as_secs_f64(), (ALLOCATOR.peak_usage() - before) >> 20);
        println!("{ROWS} rows, {rows_at_once} to a transaction: {seconds:.2} s, peak {megabytes} MiB");
    }
}
