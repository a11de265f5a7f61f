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
    /// The two handles are the same, except on a channel. That changes over to other access paths between any two
    /// transactions, and names the new handle only at a later checkpoint.
    pub fn transaction(
        &mut self,
        handles: [Handle; 2],
        (at, xid): (Position, Xid),
        sent: Vec<Message>,
    ) -> Result<(), String> {
        let [former, latest] = handles.map(|handle| (stream(handle), at, xid));
        if handles[0].paths != handles[1].paths {
            return match [former, latest].map(|key| self.transactions.get(&key)) {
                [Some(old), Some(new)] if sent != *old && sent != *new => {
                    Err(format!("Unrepeatable: {at} came as {old:?} and as {new:?}, and now as {sent:?}"))
                }
                _ => Ok(()),
            };
        }
        match self.transactions.entry(latest) {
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

#[test]
fn before_a_channel_names_a_new_handle_a_transaction_may_be_in_either_order() {
    let (epoch, incarnation, since) = Default::default();
    let (identity, table) = (sv_serve::Identity { epoch, query: 0, version: 0, since }, sv_model::TableId(1));
    let [old, new] = [1, 2].map(|paths| Handle { identity, incarnation, table, salt: 0, paths, seal: None });
    let mut transcripts = Transcripts::default();
    let mut fits = |handles, ids: [i64; 3]| {
        transcripts
            .transaction(handles, (Position(8), 1), ids.map(|id| (Operation::Insert, id)).into())
            .is_ok()
    };
    assert!(fits([old, old], [1, 2, 3]));
    assert!(fits([old, new], [1, 2, 3]));
    // That said nothing about the new handle's order.
    assert!(fits([new, new], [3, 2, 1]));
    assert!(fits([old, new], [1, 2, 3]) && fits([old, new], [3, 2, 1]));
    assert!(!fits([old, new], [2, 1, 3]));
    assert!(!fits([new, new], [1, 2, 3]) && !fits([old, old], [3, 2, 1]));
}
