//! What all the workers of a node have in common, because it is the node's own or does not depend on a worker's position.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::Usage;
use sv_model::{Position, SourceHistory};
use sv_ports::{Ingest, IngestError, Log, Room, SharedReading, SourceSnapshot, Store};
use tokio::sync::Semaphore;

use crate::bursts::Bursts;
use crate::collations::CollationCache;
use crate::column_leases::ColumnLeases;
use crate::config::Config;
use crate::held_pages::HeldPages;
use crate::homes::Homes;
use crate::lane::Frontier;
use crate::named_shapes::ShapesJudge;
use crate::reports::Reports;

/// Nobody is waiting for these, and each may have the source fill new groups.
const CONCURRENT_PATH_CHANGES: usize = 4;
const CONCURRENT_LONG_FILTERS: usize = 2;
/// Every new stream waits for a reading of the source's head, which costs several processes more than the stream's first
/// rows do. So a node that has this many waiting for each reading leaves this long between two.
const HEAD_CROWD: u32 = 6;
const HEAD_INTERVAL: Duration = Duration::from_millis(8);
/// The memory for the large rows that have been read for first syncs, and that an engine has not finished with.
pub(crate) const LARGE_ROWS_BYTES: usize = 256 << 20;

pub(crate) struct Common {
    pub config: Config,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub ingest: Arc<dyn Ingest>,
    pub source_head: SharedReading<Result<Position, IngestError>>,
    pub head_of_primary: SharedReading<Result<(Position, Option<SourceHistory>), IngestError>>,
    pub source_snapshot: SharedReading<Option<SourceSnapshot>>,
    pub collations: Arc<CollationCache>,
    pub column_leases: ColumnLeases,
    pub shapes_judge: OnceLock<Arc<dyn ShapesJudge>>,
    /// A position by which the log had brought the named shapes that the judge has, here or on an edge.
    pub judged_at: Frontier,
    /// While the log reaches the node late, a position that the source is known to have. Otherwise it is zero.
    pub awaited: Frontier,
    /// For the rows that lenses' windows keep because the row cache lacks them.
    pub whole_rows: sv_limits::Account,
    pub held_pages: HeldPages,
    pub bursts: Arc<Bursts>,
    pub homes: Mutex<Homes>,
    pub large_rows: Arc<Room>,
    /// The turns of clients that stay connected, and are being moved to better access paths.
    pub path_changes: Semaphore,
    pub long_filters: Arc<Semaphore>,
    pub reports: Reports,
    /// By worker, what it took of the node's limits at the end of its last slice.
    pub usages: Box<[Mutex<Usage>]>,
}

impl Common {
    pub fn new(
        config: Config,
        log: Arc<dyn Log>,
        store: Arc<dyn Store>,
        ingest: Arc<dyn Ingest>,
    ) -> Arc<Common> {
        Arc::new(Common {
            collations: CollationCache::new(ingest.clone(), config.text_order),
            whole_rows: config.account.child(config.window_bytes),
            held_pages: HeldPages::new(config.buffer_bytes),
            usages: (0..config.workers).map(|_| Mutex::default()).collect(),
            bursts: Arc::default(),
            homes: Mutex::default(),
            config,
            log,
            store,
            ingest,
            source_head: SharedReading::once_shared(HEAD_INTERVAL, HEAD_CROWD),
            head_of_primary: SharedReading::in_front_of(sv_ports::PRIMARY_CHECK_INTERVAL),
            source_snapshot: SharedReading::new(Duration::ZERO),
            column_leases: ColumnLeases::default(),
            shapes_judge: OnceLock::new(),
            judged_at: Frontier::default(),
            awaited: Frontier::default(),
            large_rows: Arc::new(Room::new(LARGE_ROWS_BYTES)),
            path_changes: Semaphore::new(CONCURRENT_PATH_CHANGES),
            long_filters: Arc::new(Semaphore::new(CONCURRENT_LONG_FILTERS)),
            reports: Reports::default(),
        })
    }
}
