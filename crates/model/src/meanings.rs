//! Remembers which table or column each name in the named shapes has meant.
//!
//! A shape is text, so a migration that gives a hidden column the name of a visible one would open it. The catalog
//! notes a [`Reuse`] when a name passes to a table or column that was known by another, and nodes refuse the shapes that were
//! written before. A name that passes to something new is no reuse, since no shape was hiding that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, FileId, ShapesVersion, Slot, Table, TableId, TableName};

/// How many definitions of shapes a table remembers, besides those that are in force.
const MAX_FORMER_DEFINITIONS: usize = 64;

/// A shape's name, and a hash of its definition.
pub type Definition = (String, FileId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meanings {
    /// Each table that a named shape has read, under its name as SQL.
    pub tables: BTreeMap<String, TableMeaning>,
    /// The highest oid of any table at the last look. A table with a higher one is new.
    newest_table: u32,
    /// The highest [number](ShapesVersion::number) of a file so far. A version that is logged again confirms nothing.
    as_of: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableMeaning {
    pub name: TableName,
    /// The last table that had the name.
    id: Option<TableId>,
    /// The last of its columns that had each name.
    columns: BTreeMap<String, Slot>,
    /// Those of the names that no column has now.
    vacant: BTreeSet<String>,
    /// The definitions that have read it, the latest first.
    readers: Vec<Definition>,
    pub reuses: Vec<Reuse>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reuse {
    /// The reused name of a column, and the name that this column had before. With `None`, it is the table's name.
    pub column: Option<(String, String)>,
    /// The definitions that were written for the earlier meaning, and have not been confirmed since.
    pub readers: Vec<Definition>,
    /// That meaning. A migration that brings it back ends the reuse.
    meant: Option<(TableId, Option<Slot>)>,
}

/// What the leader has found in the database. The log alone says nothing of a table that no client has asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamesSeen {
    /// What earlier epochs knew.
    pub remembered: Option<Meanings>,
    pub tables: Vec<TableSeen>,
    pub newest_table: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSeen {
    pub name: TableName,
    /// It is `None` if no table has the name.
    pub id: Option<TableId>,
    pub columns: BTreeMap<String, Slot>,
    pub readers: BTreeSet<Definition>,
}

fn columns_of(table: &Table) -> BTreeMap<String, Slot> {
    table.columns.iter().map(|it| (it.name.clone(), it.slot)).collect()
}

impl TableMeaning {
    fn new(name: TableName) -> TableMeaning {
        let (id, columns, vacant, readers, reuses) = Default::default();
        TableMeaning { name, id, columns, vacant, readers, reuses }
    }

    fn observe(&mut self, id: TableId, columns: &BTreeMap<String, Slot>, newest_table: u32) {
        if self.id != Some(id) {
            if let Some(former) = self.id.filter(|_| id.0 <= newest_table) {
                self.reuse(None, (former, None), (id, None));
            }
            (self.id, self.columns) = (Some(id), BTreeMap::new());
        }
        let present = self.columns.iter().filter(|(name, _)| !self.vacant.contains(*name));
        // A column that has only borrowed its name is still known by the one before.
        let borrowed = BTreeMap::from_iter(self.reuses.iter().filter_map(|it| it.column.clone()));
        let former_names = BTreeMap::from_iter(
            present.map(|(name, slot)| (*slot, borrowed.get(name).unwrap_or(name).clone())),
        );
        for (name, slot) in columns {
            if let Some(former) = self.columns.insert(name.clone(), *slot).filter(|it| it != slot)
                && let Some(former_name) = former_names.get(slot)
            {
                self.reuse(Some((name.clone(), former_name.clone())), (id, Some(former)), (id, Some(*slot)));
            }
        }
        self.vacant = self.columns.keys().filter(|name| !columns.contains_key(*name)).cloned().collect();
    }

    fn reuse(
        &mut self,
        column: Option<(String, String)>,
        from: (TableId, Option<Slot>),
        to: (TableId, Option<Slot>),
    ) {
        let is_same_name = |it: &Reuse| it.column.as_ref().map(|it| &it.0) == column.as_ref().map(|it| &it.0);
        let mut readers = self.readers.clone();
        for earlier in self.reuses.iter_mut().filter(|it| is_same_name(it)) {
            readers.retain(|it| !earlier.readers.contains(it));
            earlier.column.clone_from(&column);
        }
        self.reuses.retain(|it| !is_same_name(it) || it.meant != Some(to));
        if !readers.is_empty() {
            self.reuses.push(Reuse { column, readers, meant: Some(from) });
        }
    }

    fn note_readers(&mut self, readers: &BTreeSet<Definition>) {
        self.readers.retain(|it| !readers.contains(it));
        self.readers.truncate(MAX_FORMER_DEFINITIONS);
        self.readers.splice(..0, readers.iter().cloned());
    }
}

impl Meanings {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// What still holds after a dump has been restored, which gives tables and columns other numbers.
    pub fn without_numbers(mut self) -> Meanings {
        self.newest_table = 0;
        for table in self.tables.values_mut() {
            (table.id, table.columns, table.vacant) = Default::default();
            table.reuses.iter_mut().for_each(|it| it.meant = None);
        }
        self
    }
}

impl Catalog {
    /// Call it as a transaction commits, with the catalog from before it. A name that was only had in between hid nothing.
    pub fn note_names_since(&mut self, before: &Catalog) {
        let is_changed = |it: &&Arc<Table>| before.tables.get(&it.id).is_none_or(|old| !Arc::ptr_eq(old, it));
        for table in self.tables.values().filter(is_changed) {
            let key = table.name.to_string();
            if self.meanings.tables.contains_key(&key) {
                let Meanings { tables, newest_table, .. } = Arc::make_mut(&mut self.meanings);
                tables.entry(key).and_modify(|it| it.observe(table.id, &columns_of(table), *newest_table));
            }
        }
    }

    pub fn note_names_seen(&mut self, NamesSeen { remembered, tables, mut newest_table }: NamesSeen) {
        let mut all =
            remembered.filter(|_| self.meanings.is_empty()).unwrap_or_else(|| (*self.meanings).clone());
        for TableSeen { name, id, columns, readers } in tables {
            // What the leader saw may be older than what the log has said since.
            let followed = self.table_named(&name).map(|it| (it.id, columns_of(it)));
            if followed.as_ref().is_some_and(|(own, _)| Some(*own) != id) {
                newest_table = newest_table.min(all.newest_table);
            }
            let table = all.tables.entry(name.to_string()).or_insert_with(|| TableMeaning::new(name));
            if let Some((id, columns)) = followed.or(id.map(|id| (id, columns))) {
                table.observe(id, &columns, all.newest_table);
            }
            table.note_readers(&readers);
        }
        all.newest_table = newest_table;
        all.as_of = self.named_shapes.iter().map(|it| it.number).fold(all.as_of, u64::max);
        self.meanings = Arc::new(all);
    }

    /// Call it before the catalog takes the version. The operator confirms a file's names by giving it again unchanged.
    pub fn confirm_names(&mut self, version: &ShapesVersion) {
        if self.meanings.is_empty() || version.number <= self.meanings.as_of {
            return;
        }
        let is_unchanged = self.shapes_for(version).is_some_and(|it| it.text == version.text);
        let all = Arc::make_mut(&mut self.meanings);
        all.as_of = version.number;
        for table in all.tables.values_mut().filter(|_| is_unchanged && version.is_deliberate) {
            table.reuses.retain_mut(|reuse| {
                reuse.readers.retain(|(shape, _)| !version.defined_in.contains_key(shape));
                !reuse.readers.is_empty()
            });
        }
    }
}
