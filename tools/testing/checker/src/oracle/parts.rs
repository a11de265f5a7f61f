//! Tables that no query joins are replayed apart. A write to one then costs nothing for the queries of the others.

use std::collections::BTreeSet;

use crate::Query;
use crate::history::{Change, History, Table, Transaction};

/// Some queries, by their indexes, and every table that they read.
pub(super) struct Part<'a> {
    pub queries: Vec<usize>,
    tables: BTreeSet<&'a str>,
}

/// Leaves out the queries whose answers are in the notes.
pub(super) fn parts<'a>(histories: &'a [History], queries: &[&Query]) -> Vec<Part<'a>> {
    let names: BTreeSet<_> =
        histories.iter().flat_map(|it| &it.before).map(|table| &table.name[..]).collect();
    let such = |test: &dyn Fn(&str) -> bool| names.iter().copied().filter(|name| test(name)).collect();
    let replayed = queries.iter().enumerate().filter(|(_, query)| !query.is_noted());
    let of_queries =
        replayed.map(|(index, query)| Part { queries: vec![index], tables: such(&|name| query.reads(name)) });
    // A migration can move rows between the tables that it names.
    let changes = histories.iter().flat_map(|it| &it.transactions).flat_map(|it| &it.changes);
    let of_migrations = changes.filter_map(|change| {
        let Change::Migration(sql) = change else { return None };
        Some(Part { queries: Vec::new(), tables: such(&|name| sql.contains(name)) })
    });
    let mut parts = Vec::<Part>::new();
    for mut joined in of_queries.chain(of_migrations) {
        let own = joined.tables.clone();
        for part in parts.extract_if(.., |part| !part.tables.is_disjoint(&own)) {
            joined.queries.extend(part.queries);
            joined.tables.extend(part.tables);
        }
        parts.push(joined);
    }
    parts.retain(|part| !part.queries.is_empty());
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
