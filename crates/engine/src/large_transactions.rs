//! Room for large transactions, beyond the buffer.
//!
//! A transaction is delivered only once all of it has come, and each key by which its rows are read adds a candidate for
//! each row. So one that is promised in time can take several times the buffer. It is given that room for some seconds.
//! A backlog of small transactions gets none, and nor does a transaction that is larger than promised.

use std::collections::VecDeque;
use std::time::Duration;

use sv_model::{Change, KeyedBatch};

use crate::tuning::Threshold;

/// The largest transaction has one row for this many bytes of the buffer. That is 262,144 rows by default.
const BYTES_PER_ROW: usize = 512;
/// Its rows have at most two fifths of the buffer's size, which is 51 MiB by default.
const FIFTHS_FOR_ROWS: usize = 2;
/// It is given this many more buffers, which is enough for about ten keys. Smaller ones get room in proportion, and all
/// together get no more.
const MORE_BUFFERS: usize = 7;
/// A transaction of less than one part in this many of the largest needs no more than half the buffer.
const SMALLEST_SHARE: usize = 16;

#[derive(Clone, Copy, Default)]
struct Size {
    rows: usize,
    bytes: usize,
}

impl Size {
    fn with(self, changes: &[Change]) -> Size {
        let longer_row = |change: &Change| change.rows().map(|row| row.encoded().len()).max().unwrap_or(0);
        let bytes: usize = changes.iter().map(longer_row).sum();
        Size { rows: self.rows + changes.len(), bytes: self.bytes + bytes }
    }

    /// The size of the buffer for which it would be the largest transaction, if it is to have room in this one.
    fn weight(self, buffer_bytes: usize) -> Option<usize> {
        let weight =
            self.rows.saturating_mul(BYTES_PER_ROW).max(self.bytes.saturating_mul(5) / FIFTHS_FOR_ROWS);
        Some(weight).filter(|weight| (buffer_bytes / SMALLEST_SHARE..=buffer_bytes).contains(weight))
    }
}

#[derive(Default)]
pub struct LargeTransactions {
    /// What has come of a transaction whose last part has not.
    arriving: Size,
    /// When each of the latest was committed, and its weight.
    committed: VecDeque<(Duration, usize)>,
}

impl LargeTransactions {
    pub fn follow(&mut self, batch: &KeyedBatch, now: Duration, buffer_bytes: usize) {
        if batch.from.is_whole() {
            self.arriving = Size::default();
        }
        for transaction in batch.transactions() {
            let size = std::mem::take(&mut self.arriving).with(&transaction.changes);
            if transaction.position > batch.to.frontier() {
                self.arriving = size;
            } else if let Some(weight) = size.weight(buffer_bytes) {
                self.committed.push_front((now, weight));
                self.committed.truncate(SMALLEST_SHARE);
            }
        }
    }

    pub fn tick(&mut self, now: Duration, lifetime: &Threshold<Duration>) {
        self.committed.retain(|(then, _)| !lifetime.is_reached_by(now - *then));
    }

    /// The buffer's size, with the room that they have been given.
    pub fn limit(&self, buffer_bytes: usize) -> usize {
        let weights =
            self.committed.iter().map(|(_, weight)| *weight).chain(self.arriving.weight(buffer_bytes));
        let weight = weights.fold(0, usize::saturating_add).min(buffer_bytes);
        buffer_bytes.saturating_add(weight.saturating_mul(MORE_BUFFERS))
    }
}
