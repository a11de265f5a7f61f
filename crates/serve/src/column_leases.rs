//! The columns that ingest has promised to keep in the log.
//!
//! Ingest [omits](sv_model::Column::is_omitted) a wide column that nobody uses. This node's catalog cannot show that a
//! column is safe to use, since its omission may be in the part of the log that has yet to arrive. So a query is
//! admitted only on a lease: ingest has confirmed the use, and the worker has reached the position of that answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::{Catalog, ColumnId, Epoch, Position};
use sv_ports::{Ingest, IngestError, SingleFlight};
use tokio::time::Instant;

use crate::refusal::Refusal;

/// A lease lasts for the retention divided by this. That spans two renewals, and ingest keeps its promise for five
/// times as long.
pub(crate) const LEASES_PER_RETENTION: u32 = 4;

/// When ingest was asked, and the position in its answer.
type Confirmation = Result<(Instant, Position), IngestError>;

#[derive(Default)]
pub(crate) struct ColumnLeases {
    leases: Mutex<BTreeMap<ColumnId, Lease>>,
    /// By the nonce of the epoch, and the columns.
    requests: SingleFlight<(u64, BTreeSet<ColumnId>), Confirmation>,
}

struct Lease {
    epoch: Epoch,
    /// Ingest forgets a table that leaves the catalog. If it joins again, it has another schema version.
    table_version: Position,
    /// The position of the confirmation. Another worker may have yet to reach it.
    since: Position,
    expires: Instant,
}

impl ColumnLeases {
    pub fn cover(
        &self,
        (epoch, catalog): (Epoch, &Catalog),
        columns: &BTreeSet<ColumnId>,
        frontier: Position,
    ) -> bool {
        let (leases, now) = (self.leases.lock(), Instant::now());
        columns.iter().all(|id| {
            leases.get(id).is_some_and(|lease| {
                (lease.epoch, Some(lease.table_version)) == (epoch, table_version(catalog, *id))
                    && lease.since <= frontier
                    && now < lease.expires
            })
        })
    }

    /// When the first of these columns' leases ends.
    pub fn expiry(&self, columns: impl Iterator<Item = ColumnId>) -> Option<Instant> {
        let leases = self.leases.lock();
        columns.map(|id| leases.get(&id).map(|lease| lease.expires)).min()?
    }

    /// Asks ingest to keep the columns in the log, and to restore any that it has omitted.
    pub async fn confirm(
        &self,
        ingest: Arc<dyn Ingest>,
        epoch: Epoch,
        columns: &BTreeSet<ColumnId>,
    ) -> Result<(Instant, Position), Refusal> {
        let wanted = Vec::from_iter(columns.clone());
        let request = async move { Ok((Instant::now(), ingest.use_columns(wanted).await?)) };
        Ok(self.requests.share((epoch.nonce, columns.clone()), request).await??)
    }

    /// Records the leases, with the position of their confirmation.
    pub fn grant(
        &self,
        (epoch, catalog): (Epoch, &Catalog),
        columns: BTreeSet<ColumnId>,
        since: Position,
        expires: Instant,
    ) {
        let (mut leases, now) = (self.leases.lock(), Instant::now());
        leases.retain(|_, lease| now < lease.expires);
        leases.extend(columns.into_iter().filter_map(|id| {
            Some((id, Lease { epoch, table_version: table_version(catalog, id)?, since, expires }))
        }));
    }
}

fn table_version(catalog: &Catalog, (table, _): ColumnId) -> Option<Position> {
    catalog.tables.get(&table).map(|table| table.schema_version)
}
