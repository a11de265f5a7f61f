//! Summarises what one client has received as a [`Claim`], which the oracle can check.

use foldhash::HashMap;

use super::message::Message;
use crate::model::oracle::Claim;
use crate::model::task::{Cells, Digest, Operation};

#[derive(Clone, Copy, Default)]
struct Tally {
    rows: Digest,
    /// A position at which `rows` was the query's answer. The protocol does not name the first sync's own,
    /// but any from there to just before the first change will do.
    from: Option<u64>,
    changes: Digest,
    last_change: u64,
    /// The last position that the client was told that it had everything up to.
    told: u64,
}

/// The rows of a client that keeps them, as an application would.
#[derive(Default)]
struct Replica {
    rows: HashMap<u64, Cells>,
    pending: Vec<(Operation, Cells)>,
}

/// One client's record. Messages are first received, and count only once they are kept, because a real client
/// discards the messages of a response that breaks off.
#[derive(Default)]
pub struct Ledger {
    received: Tally,
    kept: Tally,
    current: Option<Tally>,
    replica: Option<Box<Replica>>,
    /// The transactions that have been received and not kept.
    transactions: Vec<u64>,
}

impl Ledger {
    pub fn new(keeps_rows: bool) -> Ledger {
        Ledger { replica: keeps_rows.then(Box::default), ..Ledger::default() }
    }

    pub fn keeps_rows(&self) -> bool {
        self.replica.is_some()
    }

    /// Takes one message. An error names the rule of the protocol that it breaks.
    pub fn receive(&mut self, message: &Message) -> Result<(), &'static str> {
        let tally = &mut self.received;
        if message.up_to_date {
            let position = message.position.ok_or("an up-to-date without a position")?;
            let went_back = position < tally.told.max(tally.last_change);
            tally.from.get_or_insert(position);
            tally.told = position.max(tally.told);
            return if went_back { Err("an up-to-date behind what was sent") } else { Ok(()) };
        }
        let Some(operation) = message.operation else { return Ok(()) };
        self.replica.iter_mut().for_each(|replica| replica.pending.push((operation, message.cells)));
        match message.position {
            _ if message.malformed => Err("a malformed row"),
            None if operation != Operation::Insert || tally.from.is_some() => {
                Err("a change without a position")
            }
            None => {
                tally.rows.add(message.cells.row_hash());
                Ok(())
            }
            Some(position) => {
                let out_of_order = position <= tally.told || position < tally.last_change;
                tally.from.get_or_insert(position.saturating_sub(1));
                tally.changes.add(message.cells.change_hash(operation, position));
                if std::mem::replace(&mut tally.last_change, position) != position {
                    self.transactions.push(position);
                }
                if out_of_order { Err("a change out of order") } else { Ok(()) }
            }
        }
    }

    /// Keeps what has been received, and calls `delivered` with each of its transactions.
    pub fn keep(&mut self, up_to_date: bool, delivered: impl FnMut(u64)) -> Result<(), &'static str> {
        self.kept = self.received;
        if up_to_date {
            self.current = Some(self.kept);
        }
        self.transactions.drain(..).for_each(delivered);
        let Some(replica) = &mut self.replica else { return Ok(()) };
        let mut outcome = Ok(());
        for (operation, cells) in std::mem::take(&mut replica.pending) {
            let possible = match operation {
                Operation::Insert => replica.rows.insert(cells.key(), cells).is_none(),
                Operation::Update => {
                    replica.rows.get_mut(&cells.key()).map(|row| row.update(&cells)).is_some()
                }
                Operation::Delete => replica.rows.remove(&cells.key()).is_some(),
            };
            if !possible {
                outcome = Err("an insert of a row that is held, or a change to one that is not");
            }
        }
        outcome
    }

    pub fn drop_unkept(&mut self) {
        self.received = self.kept;
        self.transactions.clear();
        self.replica.iter_mut().for_each(|replica| replica.pending.clear());
    }

    /// The position up to which the client has been shown everything, if it has had an up-to-date.
    pub fn shown(&self) -> Option<u64> {
        self.current.map(|_| self.kept.told.max(self.kept.last_change))
    }

    /// What the client had received by its last up-to-date, if it has had one.
    pub fn claim<Shape>(&self, subscription: Shape, complete: bool) -> Option<Claim<Shape>> {
        let Tally { rows, from, changes, told, .. } = self.current?;
        Some(Claim { subscription, from: from?, rows, to: told, changes, complete })
    }

    /// A digest of the client's current rows, if it is one that keeps them. Call this just after an up-to-date.
    pub fn sample<Shape>(&self, subscription: Shape) -> Option<Claim<Shape>> {
        let rows = Digest::of_rows(self.replica.as_ref()?.rows.values().copied());
        Some(Claim::state(subscription, self.current?.told, rows))
    }
}
