//! Reads that keep a thread for long, on a disk whose scans the test can hold.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::RwLock;
use sv_fixtures::MemoryDisk;
use sv_ports::{Priority, Read, Want};
use sv_store::{Config, Disk, DiskError, Visit, Volume, WriteBatch};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, only_on_disk};
use crate::database::*;
use crate::sort_memory::by_payload;

#[derive(Default)]
struct Gate {
    is_catching: AtomicBool,
    caught: AtomicUsize,
    /// The scans that were caught go on once this is free.
    bar: RwLock<()>,
}

#[derive(Clone, Default)]
struct GatedDisk(MemoryDisk, Arc<Gate>);

impl Disk for GatedDisk {
    fn open(&self) -> Result<Arc<dyn Volume>, DiskError> {
        Ok(Arc::new(self.clone()))
    }

    fn wipe(&self) -> Result<(), DiskError> {
        self.0.wipe()
    }

    fn blocks(&self) -> bool {
        true
    }
}

impl Volume for GatedDisk {
    fn scan(&self, keys: Range<&[u8]>, visit: Visit<'_>) -> Result<(), DiskError> {
        if self.1.is_catching.load(SeqCst) {
            self.1.caught.fetch_add(1, SeqCst);
            drop(self.1.bar.read());
        }
        self.0.scan(keys, visit)
    }

    fn write(&self, writes: WriteBatch) -> Result<(), DiskError> {
        self.0.write(writes)
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.0.sync()
    }

    fn nonce(&self) -> u64 {
        self.0.nonce()
    }

    fn files(&self) -> Result<Vec<u64>, DiskError> {
        self.0.files()
    }

    fn write_file(&self, file: u64, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.0.write_file(file, offset, bytes)
    }

    fn read_file(&self, file: u64, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.0.read_file(file, range)
    }

    fn sync_file(&self, file: u64) -> Result<(), DiskError> {
        self.0.sync_file(file)
    }

    fn remove_file(&self, file: u64) -> Result<(), DiskError> {
        self.0.remove_file(file)
    }

    fn write_scratch(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.0.write_scratch(offset, bytes)
    }

    fn read_scratch(&self, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.0.read_scratch(range)
    }
}

#[tokio::test]
async fn a_move_that_needs_a_sort_does_not_queue_behind_the_long_reads_of_first_syncs() {
    let disk = GatedDisk::default();
    let config = Config { chunk_bytes: 1 << 10, position_timeout: Duration::from_secs(60), ..only_on_disk() };
    let cluster = Cluster::on(&[Arc::new(disk.clone())], config).await;
    let (gate, at) = (&disk.1, cluster.database.put(0..500, 1));
    let (project, table) = (by_a(1..2), [group(&arrangement(0, &[]), &[])]);
    for groups in [&project[..], &table] {
        assert_eq!(cluster.check_rows(0, groups).await, Ok(500));
    }

    let bar = gate.bar.write();
    gate.is_catching.store(true, SeqCst);
    let first_syncs = join_all((0..8).map(|_| cluster.check(0, &table, Want::Rows { at })));
    let urgent = async {
        while gate.caught.load(SeqCst) < 4 {
            sleep(Duration::from_millis(1)).await;
        }
        gate.is_catching.store(false, SeqCst);
        let read =
            Read { priority: Priority::Move, ..cluster.request(&project, by_payload(at, 500), 1 << 20) };
        let items = timeout(Duration::from_secs(60), cluster.read(&[0], read)).await;
        drop(bar);
        items.expect("it waited for the first syncs").unwrap()
    };
    let (first_syncs, items) = tokio::join!(first_syncs, urgent);
    assert!(items.len() == 500 && first_syncs.iter().all(|rows| *rows == Ok(500)));
}
