//! Whether a transaction that comes in blocks was replicated from another database.
//!
//! Postgres goes by such a transaction's first change, and a change to the catalog never has an origin. So a first block
//! that names no origin proves nothing, unless its first change is a row. If a replicated transaction could have written
//! to the same tables, this one is then in doubt, and the next session asks for it whole.

use std::collections::BTreeSet;

use foldhash::HashMap;
use sv_model::{Position, TableId, Xid};

use crate::catalog_check;
use crate::client::array;
use crate::error::Result;
use crate::session::SessionState;

/// What a transaction's blocks have shown of its origin.
pub enum Evidence {
    Local,
    Replicated,
    /// Only that it wrote rows to these tables.
    Wrote(BTreeSet<TableId>),
}

impl Default for Evidence {
    fn default() -> Evidence {
        Evidence::Wrote(BTreeSet::new())
    }
}

#[derive(Default)]
pub struct StreamedOrigins {
    open: HashMap<Xid, Evidence>,
    /// The transaction whose block is arriving.
    current: Xid,
    /// The position of its first change, if that is in this block.
    first_change: Option<Position>,
}

impl StreamedOrigins {
    pub fn note_block(&mut self, xid: Xid, first_change: Position) {
        (self.current, self.first_change) = (xid, (!self.open.contains_key(&xid)).then_some(first_change));
        self.open.entry(xid).or_default();
    }

    pub fn note_origin(&mut self) {
        self.open.insert(self.current, Evidence::Replicated);
    }

    /// `table` is `None` for the engine's own, to which its triggers write in any transaction.
    pub fn note_row(&mut self, table: Option<TableId>, written_at: Position) {
        let Some(evidence) = self.open.get_mut(&self.current) else { return };
        match evidence {
            Evidence::Wrote(_) if self.first_change == Some(written_at) => *evidence = Evidence::Local,
            Evidence::Wrote(tables) => tables.extend(table),
            Evidence::Local | Evidence::Replicated => {}
        }
    }

    pub fn remove(&mut self, xid: Xid) -> Evidence {
        self.open.remove(&xid).unwrap_or_default()
    }
}

/// Whether a replicated transaction can have written rows to all of the tables.
pub async fn can_write(session: &SessionState, tables: &BTreeSet<TableId>) -> Result<bool> {
    // A role that may not read the lists must assume so.
    let may_read = "SELECT to_json(has_table_privilege('pg_replication_origin', 'SELECT') \
        AND has_table_privilege('pg_subscription_rel', 'SELECT'))";
    let tables = array(tables.iter().map(|table| table.0.to_string()));
    Ok(!catalog_check::call::<bool>(session, may_read, &[]).await?
        || catalog_check::call(session, include_str!("../sql/origins.sql"), &[&tables]).await?)
}
