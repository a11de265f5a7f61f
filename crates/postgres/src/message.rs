//! What our SQL functions write into the log, and what a new definition means for rows already read.

use serde::{Deserialize, Deserializer};
use serde_json::Value;
use sv_model::{Column, Slot, Table, TableId, TypeKind};
use sv_ports::{CatalogEvent, Rewritten};

use crate::error::{Error, Result};
use crate::pgoutput::RawChange;

#[derive(Deserialize)]
pub enum Message {
    #[serde(rename = "Fact")]
    CatalogEvent(CatalogEvent),
    /// A rewrite is about to change these columns' values. The new definition follows.
    Rewriting(TableId, Vec<Slot>),
    Migrated(Migration),
    /// The definition as the monitor found it. If it differs from the decoder's, no trigger announced a migration.
    Checked(Table),
    /// A command's snapshot was too old to show any but these tables as they are, so all others must leave.
    Only(Vec<TableId>),
}

/// The table of `sql/catalog_events.sql`. Only the engine can write to it, so its rows need no signature.
pub struct EventTable {
    pub table: TableId,
    /// The secret of the current history. The slot can still hold events of an earlier one, which are ignored.
    pub history: String,
}

impl EventTable {
    /// Returns the message in a change to the table, if the change is an insert that belongs to this history. A
    /// watermark has none.
    pub fn read(&self, change: RawChange<'_>) -> Result<Option<Message>> {
        let Some([None, Some(row)]) = change.tuples()? else { return Ok(None) };
        // Skipping a real catalog event would make answers wrong.
        let unreadable = |why| {
            Error::Protocol(format!("a catalog event that this build cannot read, so upgrade it: {why}"))
        };
        match Vec::from_iter(row)[..] {
            [Some(history), _] if history != self.history.as_bytes() => Ok(None),
            [_, Some(text)] => match serde_json::from_slice(text) {
                Ok(message) => Ok(message),
                Err(error) => {
                    let departure =
                        departure_in_place_of(text).ok_or_else(|| unreadable(error.to_string()))?;
                    tracing::warn!(%error, "cannot read an event about a table, so its clients refetch");
                    Ok(Some(departure))
                }
            },
            _ => Err(unreadable("it has other columns".into())),
        }
    }
}

/// The stand-in for an unreadable event of a known kind that is about one table. The event is in the log for good, so
/// failing on it would stop every table for good. Its table leaves instead, or all do if it does not say which.
fn departure_in_place_of(text: &[u8]) -> Option<Message> {
    /// Each kind of event, and where it has its table's oid.
    const KINDS: [(&str, &str); 6] = [
        ("/Migrated", "/table/id"),
        ("/Checked", "/id"),
        ("/Rewriting", "/0"),
        ("/Fact/Joined", "/id"),
        ("/Fact/Truncated", ""),
        ("/Fact/Left", ""),
    ];
    let event: Value = serde_json::from_str(&String::from_utf8_lossy(text)).ok()?;
    let id = KINDS.iter().find_map(|(kind, id)| Some(event.pointer(kind)?.pointer(id)))?;
    Some(match id.and_then(|id| TableId::deserialize(id).ok()) {
        Some(table) => Message::CatalogEvent(CatalogEvent::Left(table)),
        None => Message::Only(Vec::new()),
    })
}

/// Reads a definition that Postgres keeps for every leader. One that cannot be read is as good as none.
pub fn definition_if_readable<'de, D: Deserializer<'de>>(saved: D) -> Result<Option<Table>, D::Error> {
    Ok(serde_json::from_value(Value::deserialize(saved)?).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read a table's definition, so its clients refetch");
        None
    }))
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
        if self.repartitioned || self.table.primary_key != before.primary_key {
            return Rewritten::Everything;
        }
        Rewritten::Columns(self.table.columns.iter().filter(is_rewritten).map(|column| column.slot).collect())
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
