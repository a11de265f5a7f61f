//! What our SQL functions write into the log, and what a new definition means for rows already read.

use ring::digest::{Context, SHA256, SHA256_OUTPUT_LEN};
use serde::Deserialize;
use sv_log::{Column, Position, Slot, Table, TableId, TypeKind, Xid};
use sv_ports::{Fact, Rewritten};

#[derive(Deserialize)]
pub enum Message {
    Fact(Fact),
    /// A rewrite is about to change these columns' values. The new definition follows.
    Rewriting(TableId, Vec<Slot>),
    Migrated(Migration),
    /// The definition as the monitor found it. If it is news, a migration went unseen.
    Checked(Table),
    /// A command could see only these tables as they are, and may have changed any other.
    Only(Vec<TableId>),
}

/// Any role can write to the log, so a message counts only if it is signed for its own transaction.
pub struct Verifier {
    pub prefix: String,
    pub secret: String,
}

impl Verifier {
    /// The signed text, as `emit` in `sql/schema.sql` signs it.
    pub fn verify<'a>(&self, xid: Xid, prefix: &[u8], content: &'a [u8]) -> Option<&'a [u8]> {
        if prefix != self.prefix.as_bytes() {
            return None;
        }
        let (signature, text) = content.split_at_checked(SHA256_OUTPUT_LEN)?;
        let hash = |first: &[u8], second: &[u8]| {
            let mut context = Context::new(&SHA256);
            context.update(first);
            context.update(second);
            context.finish()
        };
        let expected = hash(format!("{}{xid}", self.secret).as_bytes(), hash(text, b"").as_ref());
        (expected.as_ref() == signature).then_some(text)
    }
}

#[derive(Deserialize)]
pub struct Migration {
    pub table: Table,
    /// Columns whose values have changed, whatever the definitions say.
    pub rewritten: Vec<Slot>,
    /// Columns that were added with a default, in this migration or an earlier one.
    pub defaulted: Vec<Slot>,
    /// A partition with rows came or went.
    pub repartitioned: bool,
}

impl Migration {
    pub fn rewritten_since(&self, before: &Table) -> Rewritten {
        let is_rewritten = |column: &&Column| {
            self.rewritten.contains(&column.slot)
                || match before.column(column.slot) {
                    Some(before) => !prints_alike(before, column),
                    None => self.defaulted.contains(&column.slot),
                }
        };
        let slots: Vec<Slot> =
            self.table.columns.iter().filter(is_rewritten).map(|column| column.slot).collect();
        let rekeyed = self.table.primary_key != before.primary_key
            || slots.iter().any(|slot| before.primary_key.contains(slot));
        if self.repartitioned || rekeyed { Rewritten::Everything } else { Rewritten::Columns(slots) }
    }
}

/// Whether the same stored bytes give the same text. `timestamp` to `timestamptz`, for one, needs no rewrite.
fn prints_alike(before: &Column, after: &Column) -> bool {
    let is_text = |column: &Column| matches!(&*column.ty.name, "text" | "varchar");
    let same_values = match (&before.ty.kind, &after.ty.kind) {
        (TypeKind::Enum(old), TypeKind::Enum(new)) => old.iter().all(|label| new.contains(label)),
        (TypeKind::Builtin, TypeKind::Builtin) if is_text(before) && is_text(after) => true,
        _ => before.ty.oid == after.ty.oid,
    };
    same_values && before.unavailable.is_some() == after.unavailable.is_some()
}

/// Carries over what the database does not decide: generations, deleted shapes and the planner's hints.
pub fn inherit(table: &mut Table, before: &Table) {
    table.generation = before.generation;
    table.deleted_shapes.clone_from(&before.deleted_shapes);
    for column in &mut table.columns {
        (column.generation, column.indexed, column.distinct) = match before.column(column.slot) {
            Some(before) => (before.generation, before.indexed, before.distinct),
            None => (Position::default(), column.indexed, column.distinct),
        };
    }
}
