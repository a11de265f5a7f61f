//! The engine's own catalog: the tables that it follows, and the arrangements that index them.
//!
//! It changes only at positions in the log, so every node has the same catalog at the same position.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ranks::Ranks;
use crate::{
    AccessStarts, Collation, Key, KeySpec, Lineage, Meanings, NameChanges, Policies, Position, Revision, Row,
    ShapesVersion, Skews, Slot, UnknownFields,
};

/// The catalog as of one position.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub tables: BTreeMap<TableId, Arc<Table>>,
    /// Each arrangement, with the position at which its history starts. The history starts again with each
    /// new schema version of its table or of a column in its key.
    pub arrangements: BTreeMap<ArrangementId, (Arrangement, Position)>,
    /// The incarnations that led up to this position. It changes with the first transaction of each.
    pub lineage: Arc<Lineage>,
    /// The database's time zone, unless that is UTC. The engine computes in UTC, so it then refuses what depends on the zone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// The files of named shapes that nodes have had. The latest change is first.
    #[serde(rename = "!named_shapes", default, skip_serializing_if = "Vec::is_empty")]
    pub named_shapes: Vec<Arc<ShapesVersion>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub policies: Arc<Policies>,
    #[serde(default, skip_serializing_if = "Meanings::is_empty")]
    pub meanings: Arc<Meanings>,
    #[serde(default, skip_serializing_if = "AccessStarts::is_empty")]
    pub access_starts: Arc<AccessStarts>,
    /// The tables that replication from another database can write, followed or not. Its commits have no time by this
    /// database's clock, so a query with `now()` may not read them.
    #[serde(rename = "!replicated", default, skip_serializing_if = "BTreeSet::is_empty")]
    pub replicated: BTreeSet<TableId>,
    #[serde(default, skip_serializing_if = "Skews::is_empty")]
    pub skews: Skews,
    /// A time, in seconds since 1970, after which no proxy was given a handle without a term. Earlier releases gave only those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms_since: Option<u32>,
    #[serde(flatten)]
    pub unknown: UnknownFields,
}

impl Catalog {
    /// Each arrangement costs the store a write for every change to the table.
    pub const MAX_ARRANGEMENTS_PER_TABLE: usize = 64;

    /// A table that would have more than `limit` arrangements if those that are wanted and new were to begin.
    pub fn table_over(&self, limit: usize, wanted: &[Arrangement]) -> Option<TableId> {
        let new = BTreeSet::from_iter(wanted.iter().filter(|it| self.start_of(it).is_none()));
        let all =
            || self.arrangements.values().map(|(arrangement, _)| arrangement).chain(new.iter().copied());
        new.iter().map(|it| it.table).find(|table| all().filter(|it| it.table == *table).count() > limit)
    }

    pub fn column(&self, (table, slot): ColumnId) -> Option<&Column> {
        self.tables.get(&table)?.column(slot)
    }

    /// The position from which the arrangement has history, or `None` if it has not begun. An id is short enough for
    /// somebody to find two arrangements that share one, so the definitions are compared.
    pub fn start_of(&self, wanted: &Arrangement) -> Option<Position> {
        self.arrangements.get(&wanted.id()).filter(|(found, _)| found == wanted).map(|(_, start)| *start)
    }

    /// The position from which all these arrangements have history, or `None` if one of them has not begun.
    pub fn start_of_all(&self, arrangements: &[Arrangement]) -> Option<Position> {
        let mut starts = arrangements.iter().map(|it| self.start_of(it));
        starts.try_fold(Position::default(), |latest, start| Some(latest.max(start?)))
    }

    /// Whether a node would serve the same named shapes under both.
    pub fn has_shapes_of(&self, other: &Catalog) -> bool {
        (&self.named_shapes, &self.policies, &self.meanings, &self.access_starts)
            == (&other.named_shapes, &other.policies, &other.meanings, &other.access_starts)
    }

    pub fn table_named(&self, name: &TableName) -> Option<&Arc<Table>> {
        self.tables.values().find(|table| table.name == *name)
    }
}

/// The table's oid in the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

pub type ColumnId = (TableId, Slot);

/// A table's schema and name exactly as in `pg_class`, without quotes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableName {
    pub schema: String,
    pub name: String,
}

impl fmt::Display for TableName {
    /// Prints the name as SQL, with both parts in double quotes.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\".\"{}\"", self.schema.replace('"', "\"\""), self.name.replace('"', "\"\""))
    }
}

/// The definition of a followed table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: TableName,
    /// The position at which the table joined, or at which its rows last changed without being streamed, as
    /// in a `TRUNCATE`. Every shape that reads the table refetches when this moves.
    pub schema_version: Position,
    /// The columns in ascending order of slot. Dropped columns are left out.
    pub columns: Vec<Column>,
    pub primary_key: Vec<Slot>,
    /// For each shape that was deleted through the API, the hash of its query and the position of the
    /// deletion. [`Table::EVERY_SHAPE`] stands for them all.
    pub deleted_shapes: BTreeMap<u64, Position>,
    #[serde(default)]
    pub name_changes: NameChanges,
    /// Whether Postgres has row-level security on for it. The engine applies no policy, but refuses a named shape that
    /// looks as if it had forgotten them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub row_security: bool,
    #[serde(flatten)]
    pub unknown: UnknownFields,
}

impl Table {
    pub fn column(&self, slot: Slot) -> Option<&Column> {
        self.columns.binary_search_by_key(&slot, |column| column.slot).ok().map(|place| &self.columns[place])
    }

    /// Those besides the primary key, as of the last statistics.
    pub fn unique_keys(&self) -> impl Iterator<Item = &Vec<Slot>> {
        self.columns.iter().flat_map(|column| &column.hints.unique_keys)
    }

    pub fn column_named(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name == name)
    }

    /// Whether no two rows can have the same key, because it has the whole primary key.
    pub fn is_identified_by(&self, by: &KeySpec) -> bool {
        self.primary_key.iter().all(|slot| by.0.iter().any(|(other, form)| other == slot && form.is_plain()))
    }

    /// Stands for every shape on the table, in place of a query's hash. Shapes that only read it are not among them.
    pub const EVERY_SHAPE: u64 = u64::MAX;

    /// When the shape on this table whose query has that hash was last deleted, or else zero.
    pub fn deleted_at(&self, query: u64) -> Position {
        let at = |query| self.deleted_shapes.get(&query).copied().unwrap_or_default();
        at(query).max(at(Table::EVERY_SHAPE))
    }

    /// Takes from an earlier definition of the table all that the engine decides, and Postgres does not: the schema
    /// versions, the deleted shapes, the history of names, the omitted columns and the planner's hints.
    ///
    /// A table with a new primary key keeps its own hints. They say whether the former key is still unique, and no
    /// client stays on the paths that the earlier ones chose.
    pub fn inherit(&mut self, earlier: &Table) {
        self.schema_version = earlier.schema_version;
        self.deleted_shapes.clone_from(&earlier.deleted_shapes);
        self.name_changes.clone_from(&earlier.name_changes);
        let has_same_key = self.primary_key == earlier.primary_key;
        for column in &mut self.columns {
            let Some(earlier) = earlier.column(column.slot) else {
                column.schema_version = earlier.schema_version;
                column.rank_afresh();
                continue;
            };
            (column.schema_version, column.altered_at) = (earlier.schema_version, earlier.altered_at);
            column.appended_labels = match (&column.ty.kind, &earlier.ty.kind) {
                (TypeKind::Enum(new), TypeKind::Enum(old)) if new.starts_with(old) => {
                    earlier.appended_labels + (new.len() - old.len())
                }
                _ => 0,
            };
            column.ranks = column.ranks_after(earlier);
            if has_same_key {
                column.revisions.clone_from(&earlier.revisions);
                (column.indexed, column.distinct) = (earlier.indexed, earlier.distinct);
                column.hints.clone_from(&earlier.hints);
            }
            column.is_omitted = earlier.is_omitted && !self.primary_key.contains(&column.slot);
        }
    }

    /// Whether the columns differ in nothing but their statistics.
    pub fn has_same_columns(&self, other: &Table) -> bool {
        let bare = |column: &Column| {
            let (revisions, indexed, distinct, hints) = Default::default();
            Column { revisions, indexed, distinct, hints, ..column.clone() }
        };
        self.columns == other.columns || self.columns.iter().map(bare).eq(other.columns.iter().map(bare))
    }

    /// Returns the row's primary key. Its text is not made canonical, because clients tell rows apart by that
    /// text.
    pub fn primary_key_of(&self, row: &Row) -> Key {
        Key::new(self.primary_key.iter().map(|slot| row.cell(*slot)))
    }

    /// The newest schema version of the table or any column. A whole row that was read before it must be read
    /// again.
    pub fn rewritten_at(&self) -> Position {
        self.columns.iter().map(|column| column.schema_version).fold(self.schema_version, Position::max)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub slot: Slot,
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
    pub collation: Collation,
    /// The position at which the column's values last changed without being streamed, as in `ALTER COLUMN …
    /// TYPE`. Only the shapes that use the column refetch when this moves.
    pub schema_version: Position,
    /// Where a migration last changed this column's values. A command such as `ALTER TYPE … RENAME VALUE` does
    /// not wait for the table's writers, so a change that was written before this position can still commit
    /// after it, and Postgres may then stream the column's old text.
    #[serde(default)]
    pub altered_at: Position,
    /// How many of its enum's labels have been added at the end since a label last moved, and so changed no other's rank.
    /// Zero is always safe, and is what a leader leaves that does not know of this.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub appended_labels: usize,
    /// The ranks that aggregates give its enum's labels. Without them, a label's rank is its place in the enum, as it was in
    /// earlier releases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ranks: Option<Box<Ranks>>,
    /// The latest changes of the column's [statistics](crate::ColumnStatistics), oldest first.
    #[serde(default)]
    pub revisions: Vec<Revision>,
    /// If the column's values cannot be had from Postgres, the reason: a generated column is not streamed,
    /// say.
    pub unavailable: Option<String>,
    /// Whether the log and fills have NULL in place of the column's values, because they are wide and no query uses
    /// them. A query that needs the column has it restored, which starts a new schema version.
    #[serde(rename = "!is_omitted", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_omitted: bool,
    /// Whether an index of the source starts with this column. Like `distinct`, it is a hint for the
    /// planner that changes only by a [`Revision`], so that every node makes the same plan at one position.
    pub indexed: bool,
    /// Postgres's estimate of the number of distinct values.
    pub distinct: Option<u64>,
    #[serde(default)]
    pub hints: Hints,
    #[serde(flatten)]
    pub unknown: UnknownFields,
}

impl Column {
    /// Call it only where all the column's clients refetch, or it has none.
    pub fn rank_afresh(&mut self) {
        self.ranks = self.fresh_ranks();
    }

    fn fresh_ranks(&self) -> Option<Box<Ranks>> {
        let TypeKind::Enum(labels) = &self.ty.kind else { return None };
        Some(Ranks::spaced(labels.len()).into())
    }

    fn ranks_after(&self, earlier: &Column) -> Option<Box<Ranks>> {
        match (&self.ty.kind, &earlier.ty.kind, &earlier.ranks) {
            (TypeKind::Enum(new), TypeKind::Enum(old), None) if new.starts_with(old) => None,
            (TypeKind::Enum(new), TypeKind::Enum(old), Some(ranks)) => {
                ranks.extended(old, new).map(Box::new).or_else(|| self.fresh_ranks())
            }
            _ => self.fresh_ranks(),
        }
    }
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// More of what the planner knows about a column. Like [`Column::indexed`], it affects cost and never an answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hints {
    /// The operators for which an index has the column as any of its keys, such as `=` or `@>`.
    pub operators: Vec<String>,
    /// The expressions of the source's indexes that read the column, as Postgres prints them.
    pub expressions: Vec<String>,
    /// Estimates of the least and the greatest value, for numbers and instants.
    pub bounds: Option<[String; 2]>,
    /// The columns of each unique index that starts with this one. They decide whether a subquery is accepted as
    /// one value.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unique_keys: Vec<Vec<Slot>>,
    /// Indexes start with this column, but none of them can find a range of its values. A hash index cannot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_ranges: bool,
}

impl Column {
    /// If the column can be neither synced nor filtered on, the reason to give the client.
    pub fn refusal(&self) -> Option<&str> {
        let names =
            "it prints the names of other objects, or by code that is not known, so it can change unseen";
        self.unavailable.as_deref().or((self.ty.kind == TypeKind::Reference).then_some(names))
    }
}

/// A column's type, with domains resolved to their base type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Type {
    /// `pg_type.typname` of the type, or of its element if it is an array: `int4`, `bpchar`, `mood`.
    pub name: String,
    /// For an enum, the schema that a cast must write before `name`. It is `None` if the name alone will do,
    /// because the enum is in `public` and no built-in type has that name.
    #[serde(default)]
    pub qualifier: Option<String>,
    /// The oid of the type that `name` names.
    pub oid: u32,
    pub kind: TypeKind,
    /// The declared number of array dimensions. It is zero if the column is not an array, or if its items are not
    /// separated by commas, in which case `name` is the array's own: `_box`.
    pub dimensions: u8,
    /// The `atttypmod`, such as the length of a `varchar`, or -1 if there is none.
    pub modifier: i32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TypeKind {
    /// A type of `pg_catalog`. Its name is enough to identify it.
    Builtin,
    /// An enum, with its labels in their sort order.
    Enum(Vec<String>),
    /// A range or an extension's type. It can be synced but not compared.
    Other,
    /// A composite. It can be synced but not filtered on at all, since even `IS NULL` looks at its fields.
    Composite,
    /// A type whose text can change unseen, or one that is made of it. `regclass` and the like print another object's name,
    /// and an unknown extension's type may print anything.
    Reference,
}

/// A table indexed by some of its columns, with its history.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Arrangement {
    pub table: TableId,
    pub by: KeySpec,
}

/// A hash of the [`Arrangement`], so that a plan can name one that has not begun yet. A catalog never has two with
/// one id, and a plan is used only once [`Catalog::start_of`] has found its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ArrangementId(pub u64);

impl Arrangement {
    /// Disks and plans depend on it, so a new field must be left out of the encoding while it has its default.
    pub fn id(&self) -> ArrangementId {
        let hash = blake3::hash(&postcard::to_stdvec(self).expect("plain data encodes"));
        ArrangementId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")))
    }
}
