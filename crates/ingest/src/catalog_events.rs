//! Folds catalog events into the catalog. Every ingester must reach the same result, so the bounds here are
//! constants and not settings.

use std::sync::Arc;

use sv_model::{
    Arrangement, Catalog, Clock, Column, ColumnId, NameChanges, Position, Slot, Table, TableId, TypeKind,
    planted,
};
use sv_ports::{CatalogEvent, Rewritten};

use crate::omissions::can_omit;

/// Past this many deleted shapes, one more deletion makes every shape on the table refetch, which clears the list.
pub const MAX_DELETED_SHAPES: usize = 1024;
/// Past this many renames, the table's clients refetch, which clears the list. A table can have only 1,600 columns,
/// counting those that were dropped.
const MAX_NAME_CHANGES: usize = 4096;

/// Applies an event of the transaction that commits at `at`.
pub fn fold(catalog: &mut Catalog, catalog_event: CatalogEvent, at: Position) {
    match catalog_event {
        CatalogEvent::Joined(mut table) if !catalog.tables.contains_key(&table.id) => {
            restart(&mut table, at);
            table.columns.iter_mut().for_each(Column::rank_afresh);
            put(catalog, table);
        }
        CatalogEvent::Joined(table) => alter(catalog, table, &Rewritten::Columns(Vec::new()), at),
        CatalogEvent::Altered(table, rewritten) => alter(catalog, table, &rewritten, at),
        CatalogEvent::Truncated(id) | CatalogEvent::ShapeDeleted(id, None) => {
            let Some(table) = catalog.tables.get_mut(&id).map(Arc::make_mut) else { return };
            restart(table, at);
        }
        CatalogEvent::Left(id) => _ = catalog.tables.remove(&id),
        CatalogEvent::Arranged(arrangements) => {
            arrangements.into_iter().for_each(|new| arrange(catalog, new, at))
        }
        CatalogEvent::Abandoned(ids) => catalog.arrangements.retain(|id, _| !ids.contains(id)),
        CatalogEvent::Revised(columns) => {
            for (id, slot, statistics) in columns {
                if let Some(column) = column_mut(catalog, (id, slot)) {
                    statistics.revise(column, at);
                }
            }
        }
        CatalogEvent::Omitted(mut columns) => {
            columns.retain(|id| can_omit(catalog, *id));
            for id in columns {
                column_mut(catalog, id).expect("it can be omitted").is_omitted = true;
            }
        }
        CatalogEvent::Restored(columns) => {
            for id in columns {
                if let Some(column) = column_mut(catalog, id).filter(|column| column.is_omitted) {
                    column.is_omitted = false;
                    if !planted!("restored-column-not-reread") {
                        column.schema_version = at;
                    }
                }
            }
        }
        CatalogEvent::ShapesChanged(version) => {
            catalog.confirm_names(&version);
            let former = catalog.named_shapes.clone();
            catalog.change_shapes(version);
            catalog.note_shape_starts(&former, at);
        }
        CatalogEvent::ZoneChanged(zone) => catalog.zone = zone,
        CatalogEvent::PoliciesChanged(policies) => {
            catalog.policies = policies;
            catalog.note_premise_starts(at);
        }
        CatalogEvent::NamesSeen(seen) => catalog.note_names_seen(seen),
        CatalogEvent::SkewChanged { skew, now } => catalog.skews.set(skew, now),
        CatalogEvent::TermsBegan(time) => _ = catalog.terms_since.get_or_insert(time),
        CatalogEvent::ReplicatedChanged(tables) => {
            // No query with `now()` may resume across the time in which one of its tables was replicated.
            if !tables.is_superset(&catalog.replicated) {
                fold(catalog, CatalogEvent::Truncated(Clock::TABLE), at);
            }
            catalog.replicated = tables;
        }
        CatalogEvent::SigningBegan | CatalogEvent::PoliciesTouched(_) => {}
        CatalogEvent::ShapeDeleted(id, Some(query)) => {
            let Some(table) = catalog.tables.get_mut(&id).map(Arc::make_mut) else { return };
            if query == Table::EVERY_SHAPE {
                table.deleted_shapes.clear();
            }
            table.deleted_shapes.insert(query, at);
            if table.deleted_shapes.len() > MAX_DELETED_SHAPES {
                restart(table, at);
            }
        }
    }
    update_arrangements(catalog);
}

fn column_mut(catalog: &mut Catalog, (table, slot): ColumnId) -> Option<&mut Column> {
    Arc::make_mut(catalog.tables.get_mut(&table)?).columns.iter_mut().find(|column| column.slot == slot)
}

/// The columns whose text cannot be trusted in a change that was written at `written_at` and commits at `at`.
///
/// Postgres decodes a change with the catalog as it was when the change was written, or with whatever newer
/// entries its cache holds. So if a column's type has changed in between, the text may be the old or the new.
pub fn stale_columns(table: &Table, written_at: Position, at: Position) -> impl Iterator<Item = Slot> {
    let is_stale = move |column: &&Column| written_at < column.altered_at && column.schema_version != at;
    table.columns.iter().filter(is_stale).map(|column| column.slot)
}

/// Starts a new schema version for [stale](stale_columns) columns, so that whoever uses them reads them again.
///
/// It leaves `altered_at` alone. Otherwise each late writer would make the writers that overlap it late too,
/// and on a busy table that would never end.
pub fn invalidate(catalog: &mut Catalog, id: TableId, slots: &[Slot], at: Position) {
    if let Some(table) = catalog.tables.get_mut(&id) {
        restart_columns(Arc::make_mut(table), slots, at);
    }
    update_arrangements(catalog);
}

/// Drops the arrangements that have lost a column, and restarts those whose keys have changed.
fn update_arrangements(catalog: &mut Catalog) {
    let Catalog { tables, arrangements, .. } = catalog;
    arrangements.retain(|_, (arrangement, start)| {
        let earliest = tables.get(&arrangement.table).and_then(|table| earliest_start(table, arrangement));
        earliest.inspect(|earliest| *start = *earliest.max(start)).is_some()
    });
}

/// The earliest position that the arrangement can have history from: the newest schema version of its table or key
/// columns. It is `None` if a key column is gone or cannot be read.
pub fn earliest_start(table: &Table, arrangement: &Arrangement) -> Option<Position> {
    arrangement.by.0.iter().try_fold(table.schema_version, |start, (slot, _)| {
        let column = table.column(*slot).filter(|column| column.unavailable.is_none())?;
        Some(start.max(column.schema_version))
    })
}

fn arrange(catalog: &mut Catalog, arrangement: Arrangement, at: Position) {
    if catalog.table_over(Catalog::MAX_ARRANGEMENTS_PER_TABLE, std::slice::from_ref(&arrangement)).is_none() {
        catalog.arrangements.entry(arrangement.id()).or_insert((arrangement, at));
    }
}

/// Adds or replaces a table. Any other table of that name must have been dropped or renamed unnoticed, and is
/// removed.
fn put(catalog: &mut Catalog, table: Table) {
    catalog.tables.retain(|_, other| other.name != table.name);
    catalog.tables.insert(table.id, Arc::new(table));
}

/// Starts a new schema version for the whole table, so that every shape that reads it refetches.
fn restart(table: &mut Table, at: Position) {
    table.schema_version = at;
    table.deleted_shapes.clear();
    table.name_changes = NameChanges::default();
    table.columns.iter_mut().for_each(|column| column.schema_version = at);
}

fn restart_columns(table: &mut Table, slots: &[Slot], at: Position) {
    // Rows are told apart by the text of their primary key.
    if slots.iter().any(|slot| table.primary_key.contains(slot)) {
        return restart(table, at);
    }
    let columns = table.columns.iter_mut().filter(|column| slots.contains(&column.slot));
    columns.for_each(|column| column.schema_version = at);
}

fn alter(catalog: &mut Catalog, mut table: Table, rewritten: &Rewritten, at: Position) {
    let Some(old) = catalog.tables.get(&table.id) else { return };
    if old.row_security && !table.row_security {
        Arc::make_mut(&mut catalog.access_starts).note_unsecured(&table.name, at);
    }
    table.inherit(old);
    table.name_changes = NameChanges::after(old, &table, at);
    let mut changed = Vec::new();
    for column in &mut table.columns {
        if matches!(rewritten, Rewritten::Columns(slots) if slots.contains(&column.slot))
            || old.column(column.slot).is_some_and(|before| !means_the_same(before, column))
        {
            column.altered_at = at;
            changed.push(column.slot);
        }
    }
    if *rewritten == Rewritten::Everything
        || table.name != old.name
        || table.primary_key != old.primary_key
        || table.name_changes.count() > MAX_NAME_CHANGES
    {
        restart(&mut table, at);
    } else {
        restart_columns(&mut table, &changed, at);
    }
    put(catalog, table);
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
