//! Subscriptions that scan a whole table: whether they are allowed, and what they cost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sv_model::TableName;
use sv_query::{Params, Plan, QueryError};

/// Which tables a subscription may scan. It goes by name and not by size, so that no shape is refused just because
/// its table has grown.
#[derive(Clone, Debug)]
pub enum ScanPolicy {
    AllowAll,
    Only(BTreeSet<TableName>),
}

impl ScanPolicy {
    pub fn allows(&self, table: &TableName) -> bool {
        match self {
            ScanPolicy::AllowAll => true,
            ScanPolicy::Only(allowed) => allowed.contains(table),
        }
    }

    pub fn check(&self, plan: &Plan, params: &Params) -> Result<(), QueryError> {
        let ScanPolicy::Only(_) = self else { return Ok(()) };
        let mut scanned = plan.tables_scanned_for(params).chain(plan.table_scanned_by_time());
        let Some(table) = scanned.find(|table| !self.allows(table)) else {
            return Ok(());
        };
        let message = format!(
            "this shape would scan all of {table}, which this engine refuses. Filter that table by an \
            indexed condition: `sharedview explain` says what is missing"
        );
        Err(QueryError { parameter: "where", message })
    }
}

/// The figures for each table that is being scanned.
#[derive(Default)]
pub(crate) struct ScanCosts(BTreeMap<TableName, Cost>);

#[derive(Default)]
struct Cost {
    subscriptions: usize,
    /// How many of them the gauge has, which all workers add to.
    reported: usize,
    unreported_work: Duration,
}

impl ScanCosts {
    /// Counts a new subscription, and returns the tables that it scans.
    pub fn add(&mut self, plan: &Plan, params: &Params) -> Box<[TableName]> {
        let tables: BTreeSet<_> = plan.tables_scanned_for(params).cloned().collect();
        tables.iter().for_each(|table| self.0.entry(table.clone()).or_default().subscriptions += 1);
        tables.into_iter().collect()
    }

    pub fn count(&self, table: &TableName) -> usize {
        self.0.get(table).map_or(0, |cost| cost.subscriptions)
    }

    pub fn remove(&mut self, tables: &[TableName]) {
        for table in tables {
            self.0.get_mut(table).expect("the subscription was counted").subscriptions -= 1;
        }
    }

    /// Charges a turn of the engine's work. A plan that scans several tables is charged to the outermost.
    pub fn charge(&mut self, plan: &Plan, work: Duration) {
        if let Some(cost) = plan.scanned_tables().next().and_then(|table| self.0.get_mut(table)) {
            cost.unreported_work += work;
        }
    }

    pub fn report(&mut self) {
        self.0.retain(|table, Cost { subscriptions, reported, unreported_work }| {
            // The status page reads only labels of these characters.
            let is_plain = |letter: char| letter.is_ascii_alphanumeric() || letter == '.';
            let label = format!("{}.{}", table.schema, table.name).replace(|letter| !is_plain(letter), "_");
            metrics::gauge!("sharedview_scan_subscriptions", "table" => label.clone())
                .increment(*subscriptions as f64 - std::mem::replace(reported, *subscriptions) as f64);
            metrics::counter!("sharedview_scan_work_microseconds_total", "table" => label)
                .increment(std::mem::take(unreported_work).as_micros() as u64);
            *subscriptions > 0
        });
    }
}
