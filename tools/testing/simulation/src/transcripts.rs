//! Checks that a handle and an offset always give the same messages in the same order, on any node, and
//! whether they are delivered live or caught up on. Clients and caches rely on that: a message is named by its
//! transaction's position and its `op_position`, which is its index in that transaction.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use metrics::counter;
use sv_model::{Epoch, Incarnation, Position};
use sv_ports::Cursor;
use sv_serve::{Handle, Operation};

/// What happened, and to the row with which id.
pub type Message = (Operation, i64);

/// A handle, less its salt.
type Stream = (Epoch, u64, u64, Incarnation, u64);

/// The first delivery of each transaction, and of each page of a first sync, to any client.
#[derive(Default)]
pub struct Transcripts {
    transactions: HashMap<(Stream, Position), Vec<Message>>,
    pages: HashMap<(Stream, Position, Option<Cursor>), Vec<i64>>,
}

fn stream(Handle { identity, incarnation, paths, .. }: Handle) -> Stream {
    (identity.epoch, identity.query, identity.version, incarnation, paths)
}

impl Transcripts {
    pub fn transaction(&mut self, handle: Handle, at: Position, sent: Vec<Message>) -> Result<(), String> {
        match self.transactions.entry((stream(handle), at)) {
            Entry::Vacant(first) => _ = first.insert(sent),
            Entry::Occupied(first) if *first.get() == sent => {
                counter!("simulation_transactions_compared").increment((sent.len() > 1).into());
            }
            Entry::Occupied(first) => {
                return Err(format!("Unrepeatable: {at} came as {:?}, and now as {sent:?}", first.get()));
            }
        }
        Ok(())
    }

    /// Nodes may cut pages at different sizes, so one page need only be a prefix of the other.
    pub fn page(
        &mut self,
        handle: Handle,
        at: Position,
        after: Option<Cursor>,
        ids: Vec<i64>,
    ) -> Result<(), String> {
        let first = self.pages.entry((stream(handle), at, after)).or_insert_with(|| ids.clone());
        if first.starts_with(&ids) || ids.starts_with(first) {
            return Ok(());
        }
        Err(format!("Unrepeatable: a page at {at} came as {first:?}, and now as {ids:?}"))
    }
}
