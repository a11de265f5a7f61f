//! Packs netted transactions into batches of a bounded size.

use std::sync::Arc;

use sv_model::{Batch, Catalog, Change, Epoch, Mark, Position, Transaction};
use sv_ports::Anchor;

pub struct Batcher {
    batch: Batch,
    bytes: usize,
    /// The part of `bytes` that belongs to the open transaction.
    open_bytes: usize,
    limit_bytes: usize,
}

impl Batcher {
    pub fn new(epoch: Epoch, from: Position, limit_bytes: usize) -> Batcher {
        let from = Mark::whole(from);
        Batcher {
            batch: Batch { epoch, from, to: from, transactions: Vec::new() },
            bytes: 0,
            open_bytes: 0,
            limit_bytes,
        }
    }

    /// The position of the last transaction that has been added completely, or of later progress.
    pub fn frontier(&self) -> Position {
        self.batch.to.frontier()
    }

    pub fn has_transactions(&self) -> bool {
        !self.batch.transactions.is_empty()
    }

    pub fn has_progress(&self) -> bool {
        self.batch.from < self.batch.to
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= self.limit_bytes
    }

    /// Records that the source has no further commit up to this position.
    pub fn progress(&mut self, position: Position) {
        self.batch.to = self.batch.to.max(Mark::whole(position));
    }

    /// Opens a transaction, which [`Batcher::progress`] to its position closes.
    pub fn begin(&mut self, Anchor { position, xid, committed_at }: Anchor, catalog: Option<Arc<Catalog>>) {
        // A catalog can be large, so each counts as a quarter of a batch.
        self.bytes += size_of::<Transaction>() + catalog.as_ref().map_or(0, |_| self.limit_bytes / 4);
        self.open_bytes = 0;
        self.batch.to = Mark { position, changes: 0 };
        self.batch.transactions.push(Transaction {
            position,
            xid,
            committed_at,
            catalog,
            changes: Default::default(),
        });
    }

    /// Adds a change to the open transaction. If that transaction alone has filled a batch, it returns the batch. A
    /// split transaction costs readers more, so a small one is never split.
    pub fn push(&mut self, change: Change) -> Option<Batch> {
        let full = (self.open_bytes > self.limit_bytes).then(|| self.cut());
        self.open_bytes += change.bytes();
        self.bytes += change.bytes();
        self.batch.to.changes += 1;
        self.batch.transactions.last_mut().expect("a transaction is open").changes.push(change);
        full
    }

    /// Takes the batch so far. An open transaction goes on in the next one.
    pub fn cut(&mut self) -> Batch {
        let open = self.batch.transactions.last().filter(|_| !self.batch.to.is_whole());
        let rest = open.map(|open| Transaction { catalog: None, changes: Default::default(), ..*open });
        let next = Batch { from: self.batch.to, transactions: rest.into_iter().collect(), ..self.batch };
        (self.bytes, self.open_bytes) = (0, 0);
        std::mem::replace(&mut self.batch, next)
    }
}
