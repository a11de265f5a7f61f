//! Cuts netted transactions into batches.

use std::sync::Arc;

use sv_model::{Batch, Catalog, Change, Epoch, Mark, Position, Transaction};
use sv_ports::Anchor;

pub struct Cutter {
    batch: Batch,
    bytes: usize,
    /// How much of that is the open transaction's.
    open_bytes: usize,
    limit_bytes: usize,
}

impl Cutter {
    pub fn new(epoch: Epoch, from: Position, limit_bytes: usize) -> Cutter {
        let from = Mark::whole(from);
        Cutter {
            batch: Batch { epoch, from, to: from, transactions: Vec::new() },
            bytes: 0,
            open_bytes: 0,
            limit_bytes,
        }
    }

    /// The last position that has been taken in whole.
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

    /// Nothing commits after the last transaction, up to here.
    pub fn progress(&mut self, position: Position) {
        self.batch.to = self.batch.to.max(Mark::whole(position));
    }

    /// Opens a transaction, which [`Cutter::progress`] to its position closes.
    pub fn begin(&mut self, Anchor { position, xid, committed_at }: Anchor, catalog: Option<Arc<Catalog>>) {
        // A catalog is of no fixed size, so a batch carries only a few.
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

    /// Returns a batch that ends inside the open transaction, if that alone has filled one. A split
    /// transaction is dearer for readers, so a small one is never split.
    pub fn push(&mut self, change: Change) -> Option<Batch> {
        let full = (self.open_bytes > self.limit_bytes).then(|| self.cut());
        self.open_bytes += change.bytes();
        self.bytes += change.bytes();
        self.batch.to.changes += 1;
        self.batch.transactions.last_mut().expect("a transaction is open").changes.push(change);
        full
    }

    pub fn cut(&mut self) -> Batch {
        let open = self.batch.transactions.last().filter(|_| !self.batch.to.is_whole());
        let rest = open.map(|open| Transaction { catalog: None, changes: Default::default(), ..*open });
        let next = Batch { from: self.batch.to, transactions: rest.into_iter().collect(), ..self.batch };
        (self.bytes, self.open_bytes) = (0, 0);
        std::mem::replace(&mut self.batch, next)
    }
}
