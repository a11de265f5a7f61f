//! Before a table with a deferrable primary key joins, it is scanned for duplicates. `sql/keys.sql` says why.
//!
//! A large table takes longer to scan than a join may last. So a scan has a task of its own, for which a later join
//! waits in turn. One that has found nothing stands for as long as the table's `key_version` stays the same.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sv_model::TableId;
use sv_ports::{Outage, Priority};
use tokio::sync::{mpsc, watch};

use crate::client::answered;
use crate::error::{Error, Result};
use crate::session::SessionState;
use crate::silence::Watch;

/// The latest scan of each table.
#[derive(Default)]
pub struct Scans(Mutex<HashMap<TableId, Scan>>);

#[derive(Clone)]
struct Scan {
    /// The table's `key_version` before the scan began.
    version: String,
    outcome: watch::Receiver<Option<Result<()>>>,
}

impl Scan {
    fn start(session: Arc<SessionState>, table: TableId, version: String) -> Scan {
        let (sender, outcome) = watch::channel(None);
        tokio::spawn(async move { sender.send(Some(session.during(scan(&session, table)).await)).is_ok() });
        Scan { version, outcome }
    }

    /// A scan that is still running is not replaced, so that a table has only one at a time.
    fn is_spent(&self, version: &str) -> bool {
        self.outcome.borrow().as_ref().is_some_and(|outcome| outcome.is_err() || self.version != version)
    }
}

/// Fails if the table has two rows with one key. Returns false if its `key_version` is no longer `version`.
///
/// The caller read `version` and then waited for the table's writers. A scan before that would prove nothing: a write
/// that was open beside an unchecked one can still commit a duplicate, and changes no version.
pub async fn is_unique(session: &Arc<SessionState>, table: TableId, version: String) -> Result<bool> {
    loop {
        let sql = "SELECT json_build_array(@name@.key_version($1))";
        let [current]: [Option<String>; 1] =
            session.call(Priority::FirstSync, sql, &[&table.0.to_string()]).await?;
        if current.as_ref() != Some(&version) {
            return Ok(false);
        }
        let mut scan = {
            let mut scans = session.key_scans.0.lock();
            scans.retain(|id, scan| *id != table || !scan.is_spent(&version));
            let start = || Scan::start(session.clone(), table, version.clone());
            scans.entry(table).or_insert_with(start).clone()
        };
        match scan.outcome.wait_for(Option::is_some).await.as_deref() {
            _ if scan.version != version => {}
            Ok(Some(Ok(()))) => return Ok(true),
            Ok(Some(Err(error))) => return Err(copy(error)),
            _ => return Err(Error::SessionEnded(session.reason_ended())),
        }
    }
}

async fn scan(session: &SessionState, table: TableId) -> Result<()> {
    let oid = &*table.0.to_string();
    let mut connection = session.pool.lease_for_rows(Priority::Scan).await?;
    let open = session.target.sql("SELECT @name@.open_reader($1) FROM @name@.skip_check()");
    let (_, reader): (bool, String) = answered(connection.json(&open, &[oid])).await?;
    let needs = session.lock_budget.needs(&mut connection, table).await?;
    let column = "SELECT to_json(coalesce(min(attname::text), '')) FROM pg_attribute WHERE attrelid = $1 AND attnum = $2::int + 1";
    let column: String =
        answered(connection.json(column, &[oid, &needs.column().unwrap_or(0).to_string()])).await?;
    let sql = session.target.sql("SELECT @name@.refuse_duplicates($1, $2, $3)");
    // Rows with one key are in one slice.
    for slice in &needs.slices {
        let _allowance = session.lock_budget.admit(&needs, slice.locks, Priority::Scan).await?;
        let parameters = [oid, &reader, &slice.narrow("true", &column)];
        // Nobody takes the parts by which a read shows that it is advancing.
        let (watch, (parts, _)) = (Watch::of(&connection, (table, false), 0), mpsc::channel(1));
        tokio::select! {
            biased;
            outcome = connection.execute(&sql, &parameters) => outcome?,
            error = watch.lost(session, &parts) => return Err(error),
        }
    }
    Ok(())
}

/// Several joins can wait for one scan.
fn copy(error: &Error) -> Error {
    match error {
        Error::Server { code, message, context } => {
            Error::Server { code: code.clone(), message: message.clone(), context: context.clone() }
        }
        Error::Outage(outage) => Error::Outage(outage.clone()),
        Error::Misconfigured(message) => Error::Misconfigured(message.clone()),
        other => Error::Outage(Outage::Source(other.to_string())),
    }
}
