//! What a subscription's stream is made of.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use sv_engine::{Operation, Reader};
use sv_model::{Position, Row, Xid};
use sv_query::EvalError;

#[derive(Clone, Debug)]
pub struct Chunk {
    /// In log order.
    pub events: Arc<[Event]>,
    /// With these events the client has everything up to here. `None` means that the chunk ends inside a
    /// large transaction, so the response must go on. The chunk that finishes it may have no events.
    pub through: Option<Position>,
    /// Whether the client has caught up with the node. It implies `through`.
    pub current: bool,
}

/// An insert sends the candidate's `after`, a delete its `before`, and an update is made from both.
#[derive(Clone, Debug)]
pub struct Event {
    pub operation: Operation,
    pub candidate: Arc<Candidate>,
}

/// A row that a transaction changed or may have moved. The subscriptions of one plan share it.
#[derive(Debug)]
pub struct Candidate {
    pub position: Position,
    pub xid: Xid,
    pub before: Option<Row>,
    pub after: Option<Row>,
    /// For the protocol to encode the row once, indexed by `Operation as usize`.
    pub encoded: [OnceLock<Box<[u8]>>; 3],
    charged: AtomicBool,
}

impl Candidate {
    pub fn new(position: Position, xid: Xid, before: Option<Row>, after: Option<Row>) -> Arc<Candidate> {
        let (encoded, charged) = Default::default();
        Arc::new(Candidate { position, xid, before, after, encoded, charged })
    }

    pub(crate) fn decide(self: &Arc<Self>, reader: Reader<'_>) -> Result<Option<Event>, EvalError> {
        let operation = reader.decide(self.position, self.before.as_ref(), self.after.as_ref())?;
        Ok(operation.map(|operation| Event { operation, candidate: self.clone() }))
    }

    pub(crate) fn row_bytes(&self) -> usize {
        self.after.iter().chain(&self.before).next().map_or(0, |row| row.encoded().len())
    }

    /// Roughly its memory: two rows, and an encoding that is larger than either.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Candidate>() + 256 + 3 * self.row_bytes()
    }
}

impl Event {
    /// The memory that keeping it adds. Only the first event to be asked pays for the shared candidate.
    pub(crate) fn charge(&self) -> usize {
        let charged = &self.candidate.charged;
        let first = !charged.load(Ordering::Relaxed) && !charged.swap(true, Ordering::Relaxed);
        size_of::<Event>() + if first { self.candidate.bytes() } else { 0 }
    }
}
