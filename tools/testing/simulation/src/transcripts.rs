//! Checks that a handle and an offset always give the same messages in the same order, on any node, and
//! whether they are delivered live or caught up on. Clients and caches rely on that: a message is named by its
//! transaction's position and its `op_position`, which is its index in that transaction.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use metrics::counter;
use sv_model::{Epoch, Incarnation, Position, Witness, Xid};
use sv_ports::Cursor;
use sv_serve::{Handle, Operation};

/// What happened, and to the row with which id.
pub type Message = (Operation, i64);

/// A handle, less its salt.
type Stream = (Epoch, u64, u64, Incarnation, u64);

type Page = (Stream, Position, Option<Witness>, Option<Cursor>);

/// The first delivery of each transaction, and of each page of a first sync, to any client. The transaction's id or the
/// page's witness says which future of a snapshot it is from.
#[derive(Default)]
pub struct Transcripts {
    transactions: HashMap<(Stream, Position, Xid), Vec<Message>>,
    pages: HashMap<Page, Vec<i64>>,
}

fn stream(Handle { identity, incarnation, paths, .. }: Handle) -> Stream {
    (identity.epoch, identity.query, identity.version, incarnation, paths)
}

impl Transcripts {
    pub fn transaction(
        &mut self,
        handle: Handle,
        (at, xid): (Position, Xid),
        sent: Vec<Message>,
    ) -> Result<(), String> {
        match self.transactions.entry((stream(handle), at, xid)) {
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
        (at, witness): (Position, Option<Witness>),
        after: Option<Cursor>,
        ids: Vec<i64>,
    ) -> Result<(), String> {
        let first = self.pages.entry((stream(handle), at, witness, after)).or_insert_with(|| ids.clone());
        if first.starts_with(&ids) || ids.starts_with(first) {
            return Ok(());
        }
        Err(format!("Unrepeatable: a page at {at} came as {first:?}, and now as {ids:?}"))
    }
}
