//! What a plan took from the catalog, so that a migration can be judged without planning again.
//!
//! Binding and planning note each name that they look up and each column that they use. A plan stays valid for
//! as long as those are unchanged. Checking that takes time in proportion to their number, and not to the size
//! of the filter.

mod outline;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sv_model::{Catalog, Column, ColumnId, Position, Slot, Table, TableId, TypeKind};

use crate::bind::ZoneUse;

/// One entry for each table that the query names.
#[derive(Debug)]
pub struct Dependencies(BTreeMap<TableId, Dependency>);

#[derive(Debug)]
pub struct Dependency {
    /// The definition that the plan was made with.
    table: Arc<Table>,
    /// The column names that were looked for here. One that was not found counts too, since a new column would
    /// capture it from an outer query.
    column_names: BTreeSet<String>,
    /// The enum types that casts name.
    enum_names: BTreeSet<String>,
    /// Whether the shape returns every column, whichever those are.
    pub returns_all: bool,
    /// The columns that clients are sent.
    pub returned: BTreeSet<Slot>,
    /// The columns that a filter reads or a subquery selects.
    pub read: BTreeSet<Slot>,
    /// The enum columns that a filter or a window orders. The plan holds a copy of their labels.
    pub ordered: BTreeSet<Slot>,
    /// The columns whose enum type a cast names.
    pub cast_to: BTreeSet<Slot>,
    /// How the query depends on the time zone. Only the entries of shapes' own tables say so.
    pub zone_use: Option<ZoneUse>,
}

impl Dependencies {
    pub fn new(tables: &[Arc<Table>]) -> Dependencies {
        Dependencies(tables.iter().map(|table| (table.id, Dependency::new(table.clone()))).collect())
    }

    /// What [`Dependencies::revisions`] depends on.
    pub fn read_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.0.iter().flat_map(|(id, it)| it.read.iter().map(|slot| (*id, *slot)))
    }

    pub fn on(&mut self, table: TableId) -> &mut Dependency {
        self.0.get_mut(&table).expect("a plan uses only the tables that its query names")
    }

    pub fn zone_use(&self) -> Option<ZoneUse> {
        self.0.values().filter_map(|it| it.zone_use).max()
    }

    pub fn note_enum_name(&mut self, name: &str) {
        self.0.values_mut().for_each(|dependency| _ = dependency.enum_names.insert(name.into()));
    }

    /// The last position at which a name in the query changed its meaning, or zero.
    pub fn names_changed_at(&self) -> Position {
        self.0.values().map(|it| it.names_changed_at(&it.table)).max().unwrap_or_default()
    }

    /// Drops the casts whose enum is the type of a column that is read anyway, and returns the columns that stand
    /// for the others. Only these show when a label in a constant such as `'a'::mood < 'b'` is renamed.
    pub fn settle_casts(&mut self) -> Vec<(TableId, Slot, Position)> {
        let read = self.0.values().flat_map(|it| it.columns(&it.read));
        let types: BTreeSet<u32> = read.map(|column| column.ty.oid).collect();
        let mut unread = Vec::new();
        for Dependency { table, cast_to, .. } in self.0.values_mut() {
            cast_to.retain(|slot| table.column(*slot).is_some_and(|column| !types.contains(&column.ty.oid)));
            let columns = cast_to.iter().filter_map(|slot| table.column(*slot));
            unread.extend(columns.map(|column| (table.id, column.slot, column.schema_version)));
        }
        unread
    }

    /// The positions at which the statistics of a column that planning may look at were revised, in no order.
    pub fn revisions<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = Position> {
        let tables = self.0.iter().filter_map(|(id, it)| Some((catalog.tables.get(id)?, &it.read)));
        let columns = tables.flat_map(|(table, read)| {
            read.iter().chain(&table.primary_key).filter_map(|slot| table.column(*slot))
        });
        columns.flat_map(|column| &column.revisions).map(|revision| revision.at)
    }

    /// The columns whose values are read or returned. One may come twice.
    pub fn used_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.0.iter().flat_map(|(id, it)| it.returned.iter().chain(&it.read).map(|slot| (*id, *slot)))
    }

    /// The plan's copies of the labels of the enums that it orders.
    pub fn ordered_labels(&self) -> Vec<&TypeKind> {
        self.0.values().flat_map(|it| it.columns(&it.ordered)).map(|column| &column.ty.kind).collect()
    }

    pub fn hold_in(&self, catalog: &Catalog) -> bool {
        let has_same_labels = |(id, it): (&TableId, &Dependency)| {
            it.columns(&it.ordered)
                .all(|old| catalog.column((*id, old.slot)).is_some_and(|new| old.ty.kind == new.ty.kind))
        };
        self.hold_but_for_labels(catalog) && self.0.iter().all(has_same_labels)
    }

    /// Renaming or reordering a label starts a schema version, so labels can only have been added.
    pub fn hold_but_for_labels(&self, catalog: &Catalog) -> bool {
        let holds = |it: &Dependency, now: &Arc<Table>| {
            let mut omitted =
                now.columns.iter().filter(|column| column.is_omitted).map(|column| &column.slot);
            it.holds_in(now) && !omitted.any(|slot| it.returned.contains(slot) || it.read.contains(slot))
        };
        self.0.iter().all(|(id, it)| catalog.tables.get(id).is_some_and(|now| holds(it, now)))
    }

    /// Whether a name that some spelling of the plan may use has changed, or a table has gained row-level security.
    /// Either concerns only some of the shapes that share the plan, so each must be planned again. `inner` are the tables of subqueries.
    pub fn may_lose_a_name(&self, inner: &[Arc<Table>], before: &Catalog, after: &Catalog) -> bool {
        let read = || self.0.values().flat_map(|it| it.columns(&it.read));
        self.0.keys().any(|id| {
            let (Some(old), Some(new)) = (before.tables.get(id), after.tables.get(id)) else { return false };
            let is_renamed_enum = |column: &Column| {
                new.name_changes.enums.get(&column.ty.name) > old.name_changes.enums.get(&column.ty.name)
            };
            let is_captured = |Column { name, .. }: &Column| {
                new.name_changes.columns.get(name) > old.name_changes.columns.get(name)
                    && old.column_named(name).is_none()
                    && inner.iter().any(|table| table.id == *id)
            };
            new.row_security && !old.row_security
                || !Arc::ptr_eq(old, new)
                    && read().any(|column| is_renamed_enum(column) || is_captured(column))
        })
    }
}

impl Dependency {
    fn new(table: Arc<Table>) -> Dependency {
        let [returned, read, ordered, cast_to] = Default::default();
        let [column_names, enum_names] = Default::default();
        Dependency {
            table,
            column_names,
            enum_names,
            returns_all: false,
            zone_use: None,
            returned,
            read,
            ordered,
            cast_to,
        }
    }

    pub fn note_column_name(&mut self, name: &str) {
        if !self.column_names.contains(name) {
            self.column_names.insert(name.into());
        }
    }

    fn columns<'a>(&'a self, slots: &'a BTreeSet<Slot>) -> impl Iterator<Item = &'a Column> {
        slots.iter().filter_map(|slot| self.table.column(*slot))
    }

    fn names_changed_at(&self, table: &Table) -> Position {
        let changes = &table.name_changes;
        let columns = self.column_names.iter().filter_map(|name| changes.columns.get(name));
        let enums = self.enum_names.iter().filter_map(|name| changes.enums.get(name));
        let all = self.returns_all.then(|| changes.columns.values()).into_iter().flatten();
        columns.chain(enums).chain(all).copied().max().unwrap_or_default()
    }

    fn holds_in(&self, now: &Arc<Table>) -> bool {
        let then = &self.table;
        if Arc::ptr_eq(then, now) {
            return true;
        }
        let keeps = |slots, is_same: fn(&Column, &Column) -> bool| {
            self.columns(slots).all(|old| now.column(old.slot).is_some_and(|new| is_same(old, new)))
        };
        let has_same_values = |old: &Column, new: &Column| old.schema_version == new.schema_version;
        (&then.name, then.schema_version, &then.primary_key)
            == (&now.name, now.schema_version, &now.primary_key)
            && self.names_changed_at(then) == self.names_changed_at(now)
            && (!self.returns_all || then.columns.len() == now.columns.len())
            && [&self.returned, &self.read, &self.cast_to]
                .into_iter()
                .all(|slots| keeps(slots, has_same_values))
            && keeps(&self.read, |old, new| old.name == new.name)
            && keeps(&self.returned, |old, new| description(old) == description(new))
    }
}

/// What the `electric-schema` header says of a column. Clients keep the first that they are sent, so it must stay
/// true. NOT NULL is left out because gaining it is harmless, and losing it starts a schema version.
pub fn description(column: &Column) -> (&str, &str, u8, i32) {
    (&column.name, &column.ty.name, column.ty.dimensions, column.ty.modifier)
}
