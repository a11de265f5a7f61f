//! Keeps a locked table from holding up reads of the others.
//!
//! A read that waited for a lock would keep one of a few connections, and a turn in every queue on its way here. So
//! it fails almost at once, and its caller tries again later. While the lock lasts, only one attempt in a while
//! reaches Postgres, which logs each as an error.
//!
//! A table that transactions lock in turn is never free, and only a read that stays in Postgres's queue gets it.
//! So one read at a time, among all the tables, may wait. A table that it waits for in vain is tried ever more rarely.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use sv_model::TableId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Run on every pooled connection, so that a read needs no statement to set it. Zero would mean no limit.
pub const DO_NOT_WAIT_FOR_LOCKS: &str = "SET lock_timeout = '2ms'";
/// The `lock_timeout` of the one read that may wait.
pub const QUEUEING_LOCK_TIMEOUT: &str = "2s";
/// The least time between the starts of two such reads of a table, unless the first succeeds.
const SHORTEST_QUEUEING_PAUSE: Duration = Duration::from_secs(4);
/// Between these bounds, the pause is a quarter of the time that the table has been locked.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A table that nobody has tried to read for this long is taken to be free.
const MEMORY: Duration = Duration::from_secs(10);

struct Lock {
    since: Instant,
    next_attempt: Instant,
    next_queueing: Instant,
}

pub struct LockedTables {
    locks: HashMap<TableId, Lock>,
    /// Has one permit, for the read that may wait.
    queueing: Arc<Semaphore>,
}

impl Default for LockedTables {
    fn default() -> LockedTables {
        LockedTables { locks: HashMap::new(), queueing: Arc::new(Semaphore::new(1)) }
    }
}

impl LockedTables {
    /// Whether a read of the table may go to Postgres now.
    pub fn admit(&mut self, table: TableId, now: Instant) -> bool {
        let Some(lock) = self.locks.get_mut(&table) else { return true };
        let is_due = lock.next_attempt <= now;
        if is_due {
            lock.next_attempt = now + ((now - lock.since) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        }
        is_due
    }

    /// Gives a read that has been admitted the right to wait for the table's lock, if it is this table's turn.
    pub fn allow_queueing(&mut self, table: TableId, now: Instant) -> Option<OwnedSemaphorePermit> {
        let lock = self.locks.get_mut(&table).filter(|lock| lock.next_queueing <= now)?;
        let permit = self.queueing.clone().try_acquire_owned().ok()?;
        lock.next_queueing = now + (now - lock.since).max(SHORTEST_QUEUEING_PAUSE);
        Some(permit)
    }

    pub fn note_locked(&mut self, table: TableId, now: Instant) {
        self.locks.retain(|_, lock| now < lock.next_attempt + MEMORY);
        self.locks.entry(table).or_insert(Lock {
            since: now,
            next_attempt: now + SHORTEST_PAUSE,
            next_queueing: now,
        });
    }

    pub fn note_free(&mut self, table: TableId) {
        self.locks.remove(&table);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempts_on_a_locked_table_thin_out_and_never_stop() {
        let (mut tables, start, [locked, free]) =
            (LockedTables::default(), Instant::now(), [1, 2].map(TableId));
        tables.note_locked(locked, start);
        let mut attempts = |seconds: u64| {
            let times = (seconds * 1000..(seconds + 1) * 1000).map(|ms| start + Duration::from_millis(ms));
            times.filter(|now| tables.admit(free, *now) && tables.admit(locked, *now)).count()
        };
        assert_eq!([0, 1, 2, 3].map(&mut attempts).map(|count| count.min(10)), [10, 3, 2, 2]);
        tables.note_free(locked);
        assert!(tables.admit(locked, start));
    }
}
