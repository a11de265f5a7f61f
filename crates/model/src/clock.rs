//! The time at each position of the log, which is what `now()` means.
//!
//! The clock reads the latest time at which a transaction has committed, rounded down to a second. So it is a function of the
//! log alone, and never goes back. It *ticks* with the first commit of each second, however late that is read.
//! A transaction that was replicated from another database has that one's time, and does not count. A query that uses
//! the clock is therefore refused the [tables that such transactions write](Catalog::replicated).
//! To all but the leader it is an ordinary table of one row, which has a history and is read as any other. Postgres has
//! no such table.

use serde::{Deserialize, Serialize};

use crate::{
    Catalog, Change, Collation, Column, Position, Row, Slot, Table, TableId, TableName, Transaction, Type,
    TypeKind,
};

/// Its reading, in microseconds since 1970. It has none unless its table is in the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clock(pub Option<i64>);

impl Clock {
    /// Postgres keeps so low an oid for itself.
    pub const TABLE: TableId = TableId(9999);
    pub const ID: Slot = 0;
    pub const READING: Slot = 1;
    /// The primary key of its row.
    pub const ONLY_ID: &[u8] = b"1";
    pub const STEP_MICROS: i64 = 1_000_000;

    /// No schema's name is empty.
    pub fn name() -> TableName {
        TableName { schema: String::new(), name: "now()".into() }
    }

    pub fn table() -> Table {
        let column = |slot, name: &str| Column {
            slot,
            name: name.into(),
            ty: Type {
                name: "int8".into(),
                qualifier: None,
                oid: 20,
                kind: TypeKind::Builtin,
                dimensions: 0,
                modifier: -1,
            },
            not_null: true,
            collation: Collation::libc("C"),
            schema_version: Position::default(),
            altered_at: Position::default(),
            appended_labels: 0,
            ranks: None,
            revisions: Vec::new(),
            unavailable: None,
            is_omitted: false,
            indexed: slot == Clock::ID,
            distinct: None,
            hints: Default::default(),
            unknown: Default::default(),
        };
        let (schema_version, deleted_shapes, name_changes, row_security, unknown) = Default::default();
        Table {
            id: Clock::TABLE,
            name: Clock::name(),
            columns: vec![column(Clock::ID, "id"), column(Clock::READING, "reading")],
            primary_key: vec![Clock::ID],
            schema_version,
            deleted_shapes,
            name_changes,
            row_security,
            unknown,
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.0.is_none()
    }

    /// The clock after the next transaction, given the catalog after that.
    fn after(self, catalog: &Catalog, position: Position, committed_at: i64) -> Clock {
        Clock(catalog.tables.get(&Clock::TABLE).map(|table| {
            let own = committed_at - committed_at.rem_euclid(Clock::STEP_MICROS);
            self.0.filter(|_| table.schema_version != position).map_or(own, |reading| reading.max(own))
        }))
    }

    /// The clock after a transaction, or a part of one, that has its tick already. `catalog` is the one after it.
    pub fn after_logged(self, catalog: &Catalog, transaction: &Transaction) -> Clock {
        let &Transaction { position, committed_at, .. } = transaction;
        let goes_on = catalog.tables.get(&Clock::TABLE).is_some_and(|table| table.schema_version != position);
        let ticks = transaction.changes.first().is_some_and(|change| change.table == Clock::TABLE);
        if goes_on && !ticks { self } else { self.after(catalog, position, committed_at) }
    }

    pub fn row(self) -> Option<Row> {
        self.0.map(|reading| Row::new([Some(Clock::ONLY_ID), Some(reading.to_string().as_bytes())]))
    }

    /// Goes on to the clock after a transaction. Returns the change that this adds to it, if it is a tick.
    pub fn advance(&mut self, catalog: &Catalog, position: Position, committed_at: i64) -> Option<Change> {
        let before = std::mem::replace(self, self.after(catalog, position, committed_at));
        (before != *self && catalog.tables.get(&Clock::TABLE)?.schema_version != position).then(|| Change {
            table: Clock::TABLE,
            old: before.row(),
            new: self.row(),
        })
    }
}
