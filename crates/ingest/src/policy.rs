//! What the operator lets anyone ask of the source.
//!
//! Serve nodes apply the same rules to their clients. They are enforced again here, because a node of the
//! cluster that was started with other flags must not be able to get round them.

use std::collections::BTreeSet;

use sv_model::{Catalog, Clock, TableId, TableName};
use sv_ports::IngestError;

#[derive(Clone, Debug)]
pub struct Policy {
    /// The only tables that may be followed or read. `None` allows every table.
    pub tables: Option<BTreeSet<TableName>>,
    pub allows_shape_deletion: bool,
}

impl Policy {
    pub const ALLOW_ALL: Policy = Policy { tables: None, allows_shape_deletion: true };

    pub(crate) fn check_name(&self, name: &TableName) -> Result<(), IngestError> {
        if self.tables.as_ref().is_some_and(|allowed| !allowed.contains(name) && *name != Clock::name()) {
            return Err(IngestError::Invalid(format!("{name} is not in the ingest node's --allow-table")));
        }
        Ok(())
    }

    /// A table can be in the catalog and not be allowed, if it joined under other flags or has been renamed.
    pub(crate) fn check_table(&self, catalog: &Catalog, id: TableId) -> Result<(), IngestError> {
        catalog.tables.get(&id).map_or(Ok(()), |table| self.check_name(&table.name))
    }

    pub(crate) fn check_shape_deletion(&self) -> Result<(), IngestError> {
        let advice = "deleting shapes is off: start the ingest nodes with --allow-shape-deletion";
        if self.allows_shape_deletion { Ok(()) } else { Err(IngestError::Invalid(advice.into())) }
    }
}
