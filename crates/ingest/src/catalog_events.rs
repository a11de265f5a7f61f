//! Folds catalog events into the catalog. Every ingester must reach the same result, so the bounds here are
//! constants and not settings.

use std::sync::Arc;

use sv_model::{Arrangement, Catalog, Column, Position, Table, TableId, TypeKind};
use sv_ports::{CatalogEvent, Rewritten};

/// Each costs the store a write for every change to the table.
pub const MAX_ARRANGEMENTS_PER_TABLE: usize = 64;
/// One more deletion makes every shape on the table refetch, which clears the list.
const MAX_DELETED_SHAPES: usize = 1024;

/// `written` says whether the transaction has already changed rows of a table.
pub fn fold(
    catalog: &mut Catalog,
    catalog_event: CatalogEvent,
    at: Position,
    written: impl Fn(TableId) -> bool,
) {
    match catalog_event {
        CatalogEvent::Joined(table) if !catalog.tables.contains_key(&table.id) => {
            put(catalog, restarted(table, at))
        }
        CatalogEvent::Joined(table) => alter(catalog, table, &Rewritten::Columns(Vec::new()), at, written),
        CatalogEvent::Altered(table, rewritten) => alter(catalog, table, &rewritten, at, written),
        CatalogEvent::Truncated(id) | CatalogEvent::ShapeDeleted(id, None) => restart(catalog, id, at),
        CatalogEvent::Left(id) => _ = catalog.tables.remove(&id),
        CatalogEvent::Arranged(arrangements) => {
            arrangements.into_iter().for_each(|new| arrange(catalog, new, at))
        }
        CatalogEvent::Abandoned(ids) => catalog.arrangements.retain(|id, _| !ids.contains(id)),
        CatalogEvent::ShapeDeleted(id, Some(query)) => {
            let Some(table) = catalog.tables.get_mut(&id).map(Arc::make_mut) else { return };
            table.deleted_shapes.insert(query, at);
            if table.deleted_shapes.len() > MAX_DELETED_SHAPES {
                restart(catalog, id, at);
            }
        }
    }
    let Catalog { tables, arrangements, .. } = catalog;
    arrangements.retain(|_, (arrangement, start)| {
        let earliest = tables.get(&arrangement.table).and_then(|table| earliest_start(table, arrangement));
        earliest.inspect(|earliest| *start = *earliest.max(start)).is_some()
    });
}

/// The last position at which the arrangement's keys changed unseen, or `None` if it cannot be kept.
pub fn earliest_start(table: &Table, arrangement: &Arrangement) -> Option<Position> {
    arrangement.by.0.iter().try_fold(table.schema_version, |start, (slot, _)| {
        let column = table.column(*slot).filter(|column| column.unavailable.is_none())?;
        Some(start.max(column.schema_version))
    })
}

pub fn arrangement_count(catalog: &Catalog, table: TableId) -> usize {
    catalog.arrangements.values().filter(|(arrangement, _)| arrangement.table == table).count()
}

fn arrange(catalog: &mut Catalog, arrangement: Arrangement, at: Position) {
    if arrangement_count(catalog, arrangement.table) < MAX_ARRANGEMENTS_PER_TABLE {
        catalog.arrangements.entry(arrangement.id()).or_insert((arrangement, at));
    }
}

/// A name means one table, so another that had it must have gone unnoticed.
fn put(catalog: &mut Catalog, table: Table) {
    catalog.tables.retain(|_, other| other.name != table.name);
    catalog.tables.insert(table.id, Arc::new(table));
}

fn restart(catalog: &mut Catalog, id: TableId, at: Position) {
    if let Some(table) = catalog.tables.get_mut(&id) {
        *table = Arc::new(restarted(Table::clone(table), at));
    }
}

fn restarted(mut table: Table, at: Position) -> Table {
    table.schema_version = at;
    table.deleted_shapes.clear();
    table.columns.iter_mut().for_each(|column| column.schema_version = at);
    table
}

fn alter(
    catalog: &mut Catalog,
    mut table: Table,
    rewritten: &Rewritten,
    at: Position,
    written: impl Fn(TableId) -> bool,
) {
    let Some(old) = catalog.tables.get(&table.id) else { return };
    let slots = match rewritten {
        Rewritten::Columns(slots) if table.name == old.name && table.primary_key == old.primary_key => slots,
        _ => return put(catalog, restarted(table, at)),
    };
    let mut changed = Vec::new();
    for column in &mut table.columns {
        let before = old.column(column.slot);
        column.schema_version = before.map_or(old.schema_version, |before| before.schema_version);
        if let Some(before) = before {
            (column.indexed, column.distinct) = (before.indexed, before.distinct);
        }
        if slots.contains(&column.slot) || before.is_some_and(|before| !means_the_same(before, column)) {
            column.schema_version = at;
            changed.push(column.slot);
        }
    }
    (table.schema_version, table.deleted_shapes) = (old.schema_version, old.deleted_shapes.clone());
    // Rows that were streamed before the rewrite would not match their own later changes.
    let stale_rows = !changed.is_empty() && written(table.id);
    let new_keys = changed.iter().any(|slot| table.primary_key.contains(slot));
    put(catalog, if stale_rows || new_keys { restarted(table, at) } else { table });
}

/// Whether the values that a column had still print and compare as they did.
fn means_the_same(old: &Column, new: &Column) -> bool {
    let same_kind = match (&old.ty.kind, &new.ty.kind) {
        (TypeKind::Enum(old), TypeKind::Enum(new)) => new.iter().filter(|label| old.contains(label)).eq(old),
        (old, new) => old == new,
    };
    same_kind
        && old.ty.oid == new.ty.oid
        && (old.ty.dimensions == 0) == (new.ty.dimensions == 0)
        && old.collation == new.collation
        // Clients that were told of NOT NULL throw on a null.
        && (new.not_null || !old.not_null)
        && old.unavailable.is_some() == new.unavailable.is_some()
}
