//! Keeps a locked table from holding up reads of the others.
//!
//! A read that waited for a lock would keep one of a few connections, and a turn in every queue on its way here. So
//! it fails almost at once, and its caller tries again later. While the lock lasts, only one attempt in a while
//! reaches Postgres, which logs each as an error.

use std::collections::HashMap;
use std::time::Duration;

use sv_model::TableId;
use tokio::time::Instant;

/// For every pooled connection, so that a read stays one statement. Zero would mean no limit.
pub const DO_NOT_WAIT_FOR_LOCKS: &str = "SET lock_timeout = '2ms'";
/// Between these bounds, the pause is a quarter of the time that the table has been locked.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A table that nobody has tried to read for this long is taken to be free.
const MEMORY: Duration = Duration::from_secs(10);

struct Lock {
    since: Instant,
    next_attempt: Instant,
}

#[derive(Default)]
pub struct LockedTables(HashMap<TableId, Lock>);

impl LockedTables {
    /// Whether a read of the table may go to Postgres now.
    pub fn admit(&mut self, table: TableId, now: Instant) -> bool {
        let Some(lock) = self.0.get_mut(&table) else { return true };
        let is_due = lock.next_attempt <= now;
        if is_due {
            lock.next_attempt = now + ((now - lock.since) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        }
        is_due
    }

    pub fn note_locked(&mut self, table: TableId, now: Instant) {
        self.0.retain(|_, lock| now < lock.next_attempt + MEMORY);
        self.0.entry(table).or_insert(Lock { since: now, next_attempt: now + SHORTEST_PAUSE });
    }

    pub fn note_free(&mut self, table: TableId) {
        self.0.remove(&table);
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
