//! Decides who must refetch after a migration in a database without event triggers, with no I/O.
//!
//! The stream stops at the first transaction that wrote to a catalog since the last check, and `sql/inference.sql` lists
//! how each table's catalog rows differ from then. If that very transaction wrote every row that differs, no other saw
//! the table in a state in between, and the migration is as well known as if a trigger had announced it. Otherwise
//! anything may have happened to the table and been undone, so it leaves.

use serde::{Deserialize, Serialize};
use sv_model::{Position, Slot, Table, TableId, Xid};

use crate::message::{Migration, definition_if_readable};

/// What a check found of one table. It is kept in Postgres, so that every leader applies it at the same position.
#[derive(Clone, Deserialize)]
pub struct InferredMigration {
    pub id: TableId,
    /// It takes effect in the first transaction that is streamed after this position.
    pub after: Position,
    /// Whatever was found committed before this position.
    pub noted: Position,
    /// The transaction at which the stream stopped.
    pub writer: Xid,
    /// It is `None` if the table was dropped or locked, or if it may have joined after the migration.
    #[serde(deserialize_with = "definition_if_readable")]
    definition: Option<Table>,
    defaulted: Vec<Slot>,
    differences: Vec<Difference>,
}

#[derive(Clone, Deserialize)]
struct Difference {
    kind: Kind,
    /// The column that it concerns, if any.
    slot: Option<Slot>,
    change: Change,
    /// Whether it was written by a later transaction than the one at which the stream stopped.
    is_by_others: bool,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Kind {
    /// The table's name, key, partitions, replica identity or place in the publication.
    Structure,
    /// The table's own row in `pg_type`, which has its name and its owner.
    RowType,
    /// It changes no row, but ends the shapes that rely on there being none.
    RowSecurity,
    Storage,
    PartitionStorage,
    Column,
    DroppedColumn,
    /// The name or the schema of an enum that the column's type is made of.
    EnumName,
    Label,
    /// An attribute of a composite that the column's type is made of, or what prints such a type of an extension.
    Attribute,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Change {
    Added,
    Removed,
    Changed,
    /// It was written again and says the same, so it may have been changed and changed back. For storage, it is a
    /// vacuum or a truncation.
    Reverted,
}

/// A transaction's write to a partition. If the engine had not prepared that partition, the rows can have left the table
/// again with no sign in the stream, as by a truncation.
#[derive(Serialize)]
pub struct PartitionWrite {
    pub root: TableId,
    pub partition: TableId,
    pub position: Position,
    pub writer: Xid,
}

pub enum Verdict {
    Unaffected,
    Migrated(Box<Migration>),
    Leaves,
}

impl InferredMigration {
    pub fn verdict(&self) -> Verdict {
        let is_storage = |it: &Difference| matches!(it.kind, Kind::Storage | Kind::PartitionStorage);
        if self.differences.iter().any(Difference::affects_all_rows) {
            return Verdict::Leaves;
        }
        // Changing values takes a change to a column too. A truncation is streamed.
        if self.differences.iter().all(is_storage) {
            return Verdict::Unaffected;
        }
        let is_exact = !self.differences.iter().any(|it| it.is_by_others);
        let Some(table) = self.definition.clone().filter(|_| is_exact) else { return Verdict::Leaves };
        let is_rewritten = self.differences.iter().any(|it| is_storage(it) && it.change == Change::Changed);
        let is_vacuumed = self.differences.iter().any(is_storage);
        let changes_values = |it: &&Difference| match (it.kind, it.change) {
            (Kind::Column | Kind::EnumName | Kind::Label, Change::Reverted) => true,
            // Postgres does not say which columns a rewrite changed.
            (Kind::Column, Change::Changed) => is_rewritten,
            // A vacuum hides that a column was added with a default.
            (Kind::Column, Change::Added) => is_vacuumed,
            (Kind::Label, change) => change == Change::Changed,
            (kind, _) => kind == Kind::Attribute,
        };
        let rewritten = self.differences.iter().filter(changes_values).filter_map(|it| it.slot).collect();
        let defaulted = self.defaulted.clone();
        Verdict::Migrated(Box::new(Migration { table, rewritten, defaulted, repartitioned: false }))
    }

    /// The columns that may have been in any state while the migration's own transaction wrote rows.
    pub fn touched_slots(&self) -> Vec<Slot> {
        self.differences.iter().filter_map(|it| it.slot).collect()
    }
}

impl Difference {
    fn affects_all_rows(&self) -> bool {
        match (self.kind, self.change) {
            (Kind::Structure, _) | (Kind::RowType, Change::Reverted) => true,
            // A partition can be made unlogged, written to, and made logged again.
            (Kind::PartitionStorage, change) => change != Change::Reverted,
            // The column came and went, and its name, which a subquery may have used, is lost.
            (Kind::DroppedColumn, Change::Added) => true,
            _ => false,
        }
    }
}
