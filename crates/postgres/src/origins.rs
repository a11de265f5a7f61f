//! Whether a transaction that comes in blocks was replicated from another database.
//!
//! Postgres goes by such a transaction's first change, and a change to the catalog never has an origin. So a first block
//! that names no origin proves nothing, unless its first change is a row. If the server has any replication origin, the
//! transaction is then in doubt, and the next session asks for it whole.

use foldhash::HashMap;
use sv_model::{Position, Xid};

use crate::catalog_check;
use crate::error::Result;
use crate::session::SessionState;

#[derive(Default)]
pub struct StreamedOrigins {
    /// Whether each open transaction is replicated, if that is known.
    open: HashMap<Xid, Option<bool>>,
    /// The transaction whose first block is arriving, and the position of its first change.
    first_block: Option<(Xid, Position)>,
}

impl StreamedOrigins {
    pub fn note_block(&mut self, xid: Xid, first_change: Position) {
        self.first_block = (!self.open.contains_key(&xid)).then_some((xid, first_change));
        self.open.entry(xid).or_default();
    }

    pub fn note_origin(&mut self) {
        self.open.extend(self.first_block.take().map(|(xid, _)| (xid, Some(true))));
    }

    pub fn note_row(&mut self, written_at: Position) {
        if let Some((xid, _)) = self.first_block.take_if(|(_, first_change)| *first_change == written_at) {
            self.open.insert(xid, Some(false));
        }
    }

    /// Forgets the transaction, and returns whether it was replicated, if its blocks have shown that.
    pub fn remove(&mut self, xid: Xid) -> Option<bool> {
        self.open.remove(&xid).flatten()
    }
}

pub async fn server_has_any(session: &SessionState) -> Result<bool> {
    // A role that may not read the list must assume that it is not empty.
    let may_read = "SELECT to_json(has_table_privilege('pg_replication_origin', 'SELECT'))";
    Ok(!catalog_check::call::<bool>(session, may_read, &[]).await?
        || catalog_check::call(session, "SELECT to_json(EXISTS (TABLE pg_replication_origin))", &[]).await?)
}
