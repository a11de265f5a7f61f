//! Keeps the engine from filling Postgres's table of locks, which the whole server shares. While that is full, any
//! transaction that needs a lock fails with "out of shared memory".
//!
//! Statements that lock many relations share half of the table, and wait here for their part. One that needs more runs
//! alone, and one that would leave less than a quarter is refused. Only the leader reads, so this holds for a cluster.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use sv_model::{KeySpec, TableId};
use sv_ports::{Priority, Turn, Turns};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::client::{Connection, answered};
use crate::doctor::{Finding, Severity};
use crate::error::{Error, Result};
use crate::lock_needs::LockNeeds;

/// A table is counted again once this has passed and the catalog has been written. Few partitions are made that fast.
const SHORTEST_MEMORY: Duration = Duration::from_secs(1);
/// A session that polls the catalog does not hear of every new index.
const LONGEST_MEMORY: Duration = Duration::from_secs(30);
/// A table with no partitions and few indexes would have to gain hundreds to matter. Its reads should be one statement.
const ORDINARY_MEMORY: Duration = Duration::from_secs(600);

/// The tables that may need more locks than a session is meant to have.
const LARGE_TABLES: &str = "SELECT to_json(ARRAY(SELECT root::int8 FROM pg_index JOIN pg_class c ON c.oid = indrelid, \
    coalesce(pg_partition_root(indrelid)::oid, indrelid) root WHERE root >= 16384 AND relpersistence = 'p' \
    GROUP BY root HAVING 2 * count(*) > current_setting('max_locks_per_transaction')::int ORDER BY root))";

/// The size of the table of locks, which only a restart changes.
#[derive(Clone, Copy, Deserialize)]
pub struct Room {
    per_session: u32,
    sessions: u32,
}

impl Room {
    /// One of this many equal parts of the table.
    fn part(self, parts: u64) -> u32 {
        (u64::from(self.per_session) * u64::from(self.sessions) / parts).min(1 << 28) as u32
    }

    /// Three slices can be read at once, and one of those is kept for moves.
    pub fn for_a_slice(self) -> u32 {
        self.part(6)
    }

    fn for_one_statement(self) -> u32 {
        self.part(4) * 3
    }

    /// The setting under which this many locks are a slice.
    fn setting_for(self, locks: u32) -> String {
        let setting = (6 * u64::from(locks)).div_ceil(self.sessions.into()).next_multiple_of(64);
        format!(
            "ALTER SYSTEM SET max_locks_per_transaction = {setting}; -- on any standbys first, and restart Postgres"
        )
    }

    /// Why a statement that takes this many locks is refused, and the fix.
    fn refusal(self, table: &str, locks: u32) -> Option<(String, String)> {
        let most = self.for_one_statement();
        let problem = format!(
            "reading {table} can take {locks} locks at once, for its partitions and indexes. The engine refuses to take \
            over {most}, since the application's own transactions would fail if Postgres ran out"
        );
        (locks > most).then(|| (problem, self.setting_for(locks)))
    }
}

struct Shares {
    all: Semaphore,
    /// What is less urgent than a move needs these too.
    unreserved: Semaphore,
}

struct Counted {
    needs: Arc<LockNeeds>,
    at: Instant,
    catalog_checks: u64,
}

pub struct LockBudget {
    /// A read keeps its connection while it waits for room, so only a few that are likely to wait may have one.
    large_reads: Turns,
    shares: OnceLock<Shares>,
    counted: Mutex<HashMap<TableId, Counted>>,
    catalog_checks: AtomicU64,
}

/// The locks count as free again when this is dropped.
pub type Allowance<'a> = Vec<SemaphorePermit<'a>>;

impl Default for LockBudget {
    fn default() -> LockBudget {
        let large_reads = Turns::new(|priority| match priority {
            Priority::Move | Priority::FirstSync => 2,
            Priority::Scan => 1,
            Priority::Resume | Priority::Background => 0,
        });
        let (shares, counted, catalog_checks) = Default::default();
        LockBudget { large_reads, shares, counted, catalog_checks }
    }
}

impl LockBudget {
    /// Comes before a read takes a connection. It goes by the table's last count, however old that is.
    pub async fn turn_to_read(&self, table: TableId, by: &KeySpec, priority: Priority) -> Option<Turn> {
        let needs = self.counted.lock().get(&table)?.needs.clone();
        let locks: u32 = needs.slices_for(by, 1).iter().map(|slice| slice.locks).sum();
        if locks > needs.room.for_a_slice() { Some(self.large_reads.take(priority).await) } else { None }
    }

    pub fn note_catalog_check(&self) {
        self.catalog_checks.fetch_add(1, Ordering::SeqCst);
    }

    /// Uses the connection only if the table has to be counted again.
    pub async fn needs(&self, connection: &mut Connection, table: TableId) -> Result<Arc<LockNeeds>> {
        let (at, catalog_checks) = (Instant::now(), self.catalog_checks.load(Ordering::SeqCst));
        let is_fresh = |known: &Counted| {
            let LockNeeds { is_partitioned, whole, room, .. } = *known.needs;
            let memory = match known.catalog_checks == catalog_checks {
                _ if !is_partitioned && whole <= room.per_session => ORDINARY_MEMORY,
                true => LONGEST_MEMORY,
                false => SHORTEST_MEMORY,
            };
            known.at.elapsed() < memory
        };
        if let Some(known) = self.counted.lock().get(&table).filter(|known| is_fresh(known)) {
            return Ok(known.needs.clone());
        }
        let needs = Arc::new(answered(LockNeeds::count(connection, table)).await?);
        let mut counted = self.counted.lock();
        counted.retain(|_, known| is_fresh(known) || known.needs.whole > known.needs.room.for_a_slice());
        counted.insert(table, Counted { needs: needs.clone(), at, catalog_checks });
        Ok(needs)
    }

    /// Waits until a statement on the table may take this many locks, or refuses it.
    pub async fn admit(&self, needs: &LockNeeds, locks: u32, priority: Priority) -> Result<Allowance<'_>> {
        let room = needs.room;
        if let Some((problem, fix)) = room.refusal(&needs.table, locks) {
            return Err(Error::Misconfigured(format!("{problem}. Fix: {fix}")));
        }
        let mut allowance = Vec::new();
        // The table has that many for each connection, so ordinary tables never wait.
        if locks <= room.per_session {
            return Ok(allowance);
        }
        let (all, unreserved) = (room.part(2), room.part(3));
        let shares = self.shares.get_or_init(|| Shares {
            all: Semaphore::new(all as usize),
            unreserved: Semaphore::new(unreserved as usize),
        });
        if priority != Priority::Move {
            allowance.extend(shares.unreserved.acquire_many(locks.min(unreserved)).await);
        }
        allowance.extend(shares.all.acquire_many(locks.min(all)).await);
        Ok(allowance)
    }
}

/// The doctor's findings on the tables that are refused, or read more slowly, for want of locks.
pub async fn examine(connection: &mut Connection) -> Result<Vec<Finding>> {
    let mut findings = Vec::new();
    for table in connection.json::<Vec<TableId>>(LARGE_TABLES, &[]).await? {
        let LockNeeds { table, room, relations, whole, slices, .. } =
            LockNeeds::count(connection, table).await?;
        let at_once = slices.iter().map(|slice| slice.locks).fold(relations, u32::max);
        if let Some((problem, fix)) = room.refusal(&table, at_once) {
            findings.push(Finding { severity: Severity::Warning, problem, fix });
        } else if whole > room.part(2) {
            findings.push(Finding {
                severity: Severity::Note,
                problem: format!(
                    "{table} has {whole} partitions and indexes, and Postgres has little room to lock them, so reads of it take turns"
                ),
                fix: format!("-- for faster first syncs: {}", room.setting_for(whole)),
            });
        }
    }
    Ok(findings)
}
