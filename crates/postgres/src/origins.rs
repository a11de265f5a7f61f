//! Which tables replication from another database can write, and whether a transaction that comes in blocks was replicated.
//!
//! Postgres goes by such a transaction's first change, and a change to the catalog never has an origin. So a first block
//! that names no origin proves nothing, unless its first change is a row. If a replicated transaction could have written
//! to the same tables, this one is then in doubt, and the next session asks for it whole.

use std::collections::BTreeSet;

use foldhash::HashMap;
use sv_model::{Position, TableId, Xid};
use sv_ports::CatalogEvent;

use crate::catalog_check;
use crate::client::{Connection, array};
use crate::config::Target;
use crate::error::Result;
use crate::session::SessionState;

/// A role that may not read the lists must assume that replication can write to any table.
const MAY_READ: &str = "SELECT to_json(has_table_privilege('pg_replication_origin', 'SELECT') \
    AND has_table_privilege('pg_subscription_rel', 'SELECT'))";
const CAN_WRITE: &str = include_str!("../sql/origins.sql");
/// No subscription has it, so it can be written only if every table can.
const NO_TABLE: &str = "{0}";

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
    let tables = array(tables.iter().map(|table| table.0.to_string()));
    Ok(!catalog_check::call::<bool>(session, MAY_READ, &[]).await?
        || catalog_check::call(session, CAN_WRITE, &[&tables]).await?)
}

/// The tables that subscriptions write to, if the role may read that.
pub async fn subscribed(connection: &mut Connection) -> Result<Option<BTreeSet<TableId>>> {
    match connection.json(MAY_READ, &[]).await? {
        true => connection.json(include_str!("../sql/subscribed.sql"), &[]).await,
        false => Ok(None),
    }
}

/// The [`subscribed`] tables. Another tool or a trigger can write to any table, so while there is one, the
/// result keeps those that are `known`. The leader adds a table to them when a replicated transaction writes to it.
async fn replicated(
    connection: &mut Connection,
    target: &Target,
    known: &BTreeSet<TableId>,
) -> Result<BTreeSet<TableId>> {
    let Some(mut tables) = subscribed(connection).await? else { return Ok(known.clone()) };
    if !tables.is_superset(known) && connection.json(&target.sql(CAN_WRITE), &[NO_TABLE]).await? {
        tables.extend(known);
    }
    Ok(tables)
}

/// Brings [`sv_model::Catalog::replicated`] up to date.
pub async fn check(connection: &mut Connection, session: &SessionState) -> Result<()> {
    let catalog = session.catalog.borrow().clone().unwrap_or_default();
    let tables = replicated(connection, &session.target, &catalog.replicated).await?;
    if tables == catalog.replicated {
        return Ok(());
    }
    session.announce(connection, CatalogEvent::ReplicatedChanged(tables)).await
}
