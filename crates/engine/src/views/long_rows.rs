//! What subscriptions have lately worked out from rows with long arrays.
//!
//! The candidates of one change can share a [spread](crate::event::Spread). But the row of a subquery is in a view for each
//! member that it lists, and a moved row is read again for each move. So rows are recognised here by their bytes. This is
//! only a cache.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use sv_model::{Row, Slot};
use sv_query::{Plan, RowMemo, SelectId};

use crate::ids::Map;

/// A shorter array is read in a few tens of microseconds.
const LONG_ARRAY_BYTES: usize = 2048;
/// No row is added while the others take this much, and none that has over an eighth of it.
const MOST_BYTES: usize = 32 << 20;
/// A row is added when it is tested for this many times in one tick. One subscription alone tests a moved row twice.
const TESTS: u8 = 3;
const MOST_COUNTED: usize = 1 << 12;

/// Probes have only a shared reference to it. Nobody ever waits for the mutex, since one step runs at a time.
#[derive(Default)]
pub struct LongRows(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Both are by a hash of the plan and the row.
    entries: Map<u64, Entry>,
    tests: Map<u64, u8>,
    bytes: usize,
}

struct Entry {
    /// The memo refers to the plan's expressions by their addresses, so it must keep the plan alive.
    plan: Arc<Plan>,
    row: Row,
    memo: Arc<RowMemo>,
    bytes: usize,
    is_used: bool,
}

impl LongRows {
    /// Whether the row has a long array in one of the columns that a select `reads`.
    pub fn suit(plan: &Plan, select: SelectId, reads: &[Slot], row: &Row) -> bool {
        let is_long_array = |slot: &Slot| {
            row.cell(*slot).is_some_and(|cell| cell.len() >= LONG_ARRAY_BYTES)
                && plan.tables[select].column(*slot).is_some_and(|column| column.ty.dimensions > 0)
        };
        (LONG_ARRAY_BYTES..MOST_BYTES / 8).contains(&row.encoded().len()) && reads.iter().any(is_long_array)
    }

    /// Runs a test of the row, and gives it the row's memo if it has one.
    pub fn with_memo<T>(&self, plan: &Arc<Plan>, row: &Row, test: impl FnOnce(Option<&RowMemo>) -> T) -> T {
        let hash = foldhash::fast::FixedState::default().hash_one((plan.digest, row));
        let Some(memo) = self.known().find(hash, plan, row) else { return test(None) };
        let result = test(Some(&memo));
        let (known, bytes) = (&mut *self.known(), memo.take_new_bytes());
        known.entries.entry(hash).and_modify(|entry| entry.bytes += bytes);
        known.bytes += bytes;
        result
    }

    /// Forgets the rows that have not been tested since the last tick.
    pub fn tick(&mut self) {
        let Known { entries, tests, bytes } = &mut *self.known();
        entries.retain(|_, entry| std::mem::take(&mut entry.is_used));
        tests.clear();
        *bytes = entries.values().map(|entry| entry.bytes).sum();
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Known {
    fn find(&mut self, hash: u64, plan: &Arc<Plan>, row: &Row) -> Option<Arc<RowMemo>> {
        if !self.entries.contains_key(&hash) {
            if self.tests.len() == MOST_COUNTED {
                self.tests.clear();
            }
            let tests = self.tests.entry(hash).or_default();
            *tests = tests.saturating_add(1);
            if *tests < TESTS || self.bytes >= MOST_BYTES {
                return None;
            }
            let bytes = size_of::<RowMemo>() + row.encoded().len();
            let (plan, row, memo) = (plan.clone(), row.detached(), Arc::default());
            self.entries.insert(hash, Entry { plan, row, memo, bytes, is_used: true });
            self.bytes += bytes;
        }
        let entry = self.entries.get_mut(&hash).filter(|it| Arc::ptr_eq(&it.plan, plan) && it.row == *row)?;
        entry.is_used = true;
        Some(entry.memo.clone())
    }
}
