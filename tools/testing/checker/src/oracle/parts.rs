//! Tables that no query joins are replayed apart. A write to one then costs nothing for the queries of the others.

use std::collections::BTreeSet;

use crate::Query;
use crate::history::{History, Table, Transaction};

/// Some queries, by their indexes, and every table that they read.
#[derive(Default)]
pub(super) struct Part<'a> {
    pub queries: Vec<usize>,
    tables: BTreeSet<&'a str>,
}

/// Leaves out the queries whose answers are in the notes.
pub(super) fn parts<'a>(histories: &'a [History], queries: &[&Query]) -> Vec<Part<'a>> {
    let names: BTreeSet<_> =
        histories.iter().flat_map(|it| &it.before).map(|table| &table.name[..]).collect();
    let mut parts = Vec::<Part>::new();
    for (index, query) in queries.iter().enumerate().filter(|(_, query)| !query.is_noted()) {
        let read: BTreeSet<_> = names.iter().copied().filter(|name| query.reads(name)).collect();
        let mut joined = Part { queries: vec![index], tables: read.clone() };
        for part in parts.extract_if(.., |part| !part.tables.is_disjoint(&read)) {
            joined.queries.extend(part.queries);
            joined.tables.extend(part.tables);
        }
        parts.push(joined);
    }
    parts
}

impl Part<'_> {
    /// What happened to its tables. Every migration is kept, since a later one may depend on it.
    pub fn of(&self, history: &History) -> History {
        let own =
            |tables: &[Table]| tables.iter().filter(|it| self.tables.contains(&*it.name)).cloned().collect();
        let transactions = history.transactions.iter().filter_map(|transaction| {
            let changes = transaction.changes.iter();
            let changes =
                changes.filter(|change| change.table().is_none_or(|name| self.tables.contains(name)));
            let changes: Vec<_> = changes.cloned().collect();
            (!changes.is_empty()).then_some(Transaction { changes, ..*transaction })
        });
        History {
            began_at: history.began_at,
            ended_at: history.ended_at,
            schema: history.schema.clone(),
            before: own(&history.before),
            transactions: transactions.collect(),
            after: own(&history.after),
            notes: Default::default(),
        }
    }
}
