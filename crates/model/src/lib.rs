//! The data types that every role shares. There is no I/O here.
//!
//! Start with [`Position`], which is a commit LSN and the engine's only notion of time. A [`Batch`] is a
//! stretch of Postgres's log, made of [`Change`]s to [`Row`]s. The [`Catalog`] says which tables are followed
//! and how they are indexed. A [`Key`] names a [`Group`] of rows in such an index.
//! [`value`] has Postgres's data types, and can be skipped on a first reading.

mod access_starts;
mod batch;
mod catalog;
mod clock;
pub mod collation;
mod directory;
pub mod format;
mod grid;
mod key;
mod key_spec;
mod keyed_batch;
mod lineage;
mod meanings;
mod named_shapes;
mod names;
mod order;
mod ordered_range;
pub mod planted;
mod policies;
mod position;
mod printing;
mod ranks;
mod read;
mod row;
mod skews;
mod statistics;
pub mod value;
mod witness;

pub use access_starts::AccessStarts;
pub use batch::{Batch, Change, Checkpoint, Transaction};
pub use catalog::{
    Arrangement, ArrangementId, Catalog, Column, ColumnId, Hints, Table, TableId, TableName, Type, TypeKind,
};
pub use clock::Clock;
pub use collation::Collation;
pub use directory::{Directory, DirectoryRead, KeyFilter, KeyScan, ScannedKeys};
pub use format::{DecodeError, UnknownFields};
pub use grid::{Axis, Grid};
pub use key::{Group, Key};
pub use key_spec::{JsonStep, KeyForm, KeySpec};
pub use keyed_batch::{ChangeNumber, ChangedKey, KeyMaker, KeyedBatch};
pub use lineage::{Incarnation, Lineage, SourceHistory};
pub use meanings::{Definition, Meanings, NamesSeen, Reuse, TableMeaning, TableSeen};
pub use named_shapes::{FileId, ShapeName, ShapesVersion};
pub use names::NameChanges;
pub use order::{Order, SortColumn, SortKey, SortType};
pub use ordered_range::{Edge, OrderedRange};
pub use policies::{Check, Policies, PolicyStamps, Premise, PremiseState};
pub use position::{Epoch, Mark, Position, Xid};
pub use printing::one_line;
pub use ranks::Ranks;
pub use read::{Cursor, Item, Page, Priority, Want};
pub use row::{Cell, Cells, Row, Slot, WIDE_VALUE_BYTES, write_cell};
pub use skews::{LEAST_SKEW_SECONDS, Skews, UnwatchedCommits};
pub use statistics::{ColumnStatistics, Revision};
pub use witness::{CommitTime, CommitTimes, Witness};

/// An error that Postgres would raise too, such as a division by zero, or a row that we cannot judge exactly.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct EvalError(pub &'static str);
