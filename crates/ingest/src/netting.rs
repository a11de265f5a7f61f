//! Reduces a transaction to its net effect: one change for each primary key, in order of table and key.
//!
//! Each change removes an old row, adds a new one, or both. Under a deferred constraint a key can have several rows
//! for a while, so rows are matched by content and not by order. Removing a row that the same transaction added
//! cancels out, and any other removed row must have existed before the transaction.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt};
use smallvec::SmallVec;
use sv_model::{Catalog, Change, Column, Incarnation, Key, Position, Row, Slot, Table, TableId};
use sv_ports::{CatalogEvent, Finding, SortedChanges};
use sv_sort::{Merge, Sorter};

use crate::catalog_events;

/// A transaction that was sorted on disk is read back about this much at a time.
const PART_BYTES: usize = 256 << 10;

type Parts = BoxStream<'static, io::Result<Vec<Change>>>;

/// A transaction's net effect.
pub struct Netted {
    /// The new catalog, if the transaction changed it.
    pub catalog: Option<Arc<Catalog>>,
    pub changes: Changes,
}

pub enum Changes {
    Few(SmallVec<[Change; 1]>),
    Many(Parts),
}

/// Collects the changes of one transaction at a time. A large one is sorted on disk, unless the source has sorted it.
pub struct Netting {
    catalog: Arc<Catalog>,
    /// The catalog as it was before the open transaction. It is saved at the first catalog event.
    before: Option<Arc<Catalog>>,
    position: Position,
    /// The transaction's only change so far. Most have no other, and then need no sorting and no keys.
    only: Option<Change>,
    sorter: Sorter,
    sorted: Option<Arc<dyn SortedChanges>>,
    memory_bytes: usize,
    spill_directory: PathBuf,
}

impl Netting {
    pub fn new(catalog: Arc<Catalog>, memory_bytes: usize, spill_directory: PathBuf) -> Netting {
        let (before, position, only, sorter, sorted) = Default::default();
        Netting { catalog, before, position, only, sorter, sorted, memory_bytes, spill_directory }
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn begin(&mut self, position: Position) {
        self.position = position;
    }

    /// The open transaction is the first of `incarnation`, and the incarnation before ended at `last`.
    pub fn begin_incarnation(&mut self, last: Position, incarnation: Incarnation) {
        let lineage = &mut self.catalog_mut().lineage;
        *lineage = Arc::new(lineage.followed_by(last, incarnation));
    }

    pub fn catalog_event(&mut self, catalog_event: CatalogEvent) {
        let position = self.position;
        catalog_events::fold(self.catalog_mut(), catalog_event, position);
    }

    /// Folds a finding into the open transaction's catalog.
    pub fn note_finding(&mut self, finding: &Finding) {
        match finding {
            Finding::Policies(stamps) => self.catalog_mut().doubt_policies_unlike(stamps),
            Finding::Unwatched(commits) => self.catalog_mut().skews.note_unwatched(*commits),
        }
    }

    /// The open transaction is replicated, and writes to the table. The source may have yet to say that one could.
    pub fn note_replicated(&mut self, table: TableId) {
        if !self.catalog.replicated.contains(&table) {
            self.catalog_mut().replicated.insert(table);
        }
    }

    fn catalog_mut(&mut self) -> &mut Catalog {
        if let Some(only) = self.only.take() {
            self.push(only);
        }
        self.before.get_or_insert_with(|| self.catalog.clone());
        Arc::make_mut(&mut self.catalog)
    }

    pub fn change(&mut self, change: Change, written_at: Position) -> io::Result<()> {
        self.invalidate_stale_columns(change.table, written_at);
        let Some(table) = followed(&self.catalog, change.table, self.position) else { return Ok(()) };
        let change = without_unread(change, table, self.position);
        let is_first = self.sorter.is_empty() && self.only.is_none() && self.before.is_none();
        if is_first && !moves_key(table, &change) {
            self.only = Some(change);
            return Ok(());
        }
        self.only.take().into_iter().chain([change]).for_each(|change| self.push(change));
        if self.sorter.memory_bytes() > self.memory_bytes {
            let bytes = self.sorter.memory_bytes() as u64;
            metrics::counter!("sharedview_ingest_spilled_bytes_total").increment(bytes);
            self.sorter.spill(&self.spill_directory)?;
        }
        Ok(())
    }

    /// Takes all of the open transaction's changes at once.
    pub fn sorted(&mut self, changes: Arc<dyn SortedChanges>) {
        assert!(self.only.is_none() && self.sorter.is_empty(), "a sorted transaction has no other changes");
        for (table, written_at) in changes.first_writes() {
            self.invalidate_stale_columns(*table, *written_at);
        }
        self.sorted = Some(changes);
    }

    fn invalidate_stale_columns(&mut self, id: TableId, written_at: Position) {
        let position = self.position;
        let Some(table) = followed(&self.catalog, id, position) else { return };
        let stale: Vec<Slot> = catalog_events::stale_columns(table, written_at, position).collect();
        if !stale.is_empty() {
            tracing::info!(table = %table.name, "a write was open across a change to a type, so clients will refetch");
            catalog_events::invalidate(self.catalog_mut(), id, &stale, position);
        }
    }

    fn push(&mut self, Change { table: id, old, new }: Change) {
        let Some(table) = followed(&self.catalog, id, self.position) else { return };
        let [old_key, new_key] = [&old, &new].map(|row| row.as_ref().map(|row| table.primary_key_of(row)));
        let halves = if old_key == new_key {
            [(old_key, old, new), (None, None, None)]
        } else {
            [(old_key, old, None), (new_key, None, new)]
        };
        for (key, old, new) in halves {
            let Some(key) = key else { continue };
            let change = Change { table: id, old, new };
            let encoded = postcard::to_extend(&change, Vec::with_capacity(change.bytes()));
            self.sorter.push(&[&id.0.to_be_bytes(), key.encoded()], &[&encoded.expect("plain data encodes")]);
        }
    }

    pub fn commit(&mut self) -> io::Result<Netted> {
        if let Some(before) = &self.before {
            Arc::make_mut(&mut self.catalog).note_names_since(before);
        }
        let catalog =
            self.before.take().filter(|before| *before != self.catalog).map(|_| self.catalog.clone());
        let changes = if let Some(sorted) = self.sorted.take() {
            Changes::Many(self.reducer().reduce(sorted.read()))
        } else if self.sorter.is_empty() {
            let differs = |change: &Change| differs(&self.catalog.tables[&change.table], change);
            Changes::Few(self.only.take().filter(differs).into_iter().collect())
        } else {
            let is_small = self.sorter.bytes() < PART_BYTES as u64;
            let mut merge = std::mem::take(&mut self.sorter).finish().merge()?;
            if is_small {
                Changes::Few(self.reducer().take(read_part(&mut merge)?.unwrap_or_default(), true).into())
            } else {
                let parts = std::iter::from_fn(move || read_part(&mut merge).transpose());
                Changes::Many(self.reducer().reduce(stream::iter(parts).boxed()))
            }
        };
        Ok(Netted { catalog, changes })
    }

    fn reducer(&self) -> Reducer {
        Reducer { catalog: self.catalog.clone(), position: self.position, open: None }
    }
}

fn read_part(merge: &mut Merge) -> io::Result<Option<Vec<Change>>> {
    let (mut part, mut bytes) = (Vec::new(), 0);
    while bytes < PART_BYTES
        && let Some(entry) = merge.next_entry()?
    {
        bytes += entry.value.len();
        part.push(postcard::from_bytes(entry.value).map_err(io::Error::other)?);
    }
    Ok(Some(part).filter(|part| !part.is_empty()))
}

/// The table, if its changes at this position are wanted. They are not when its schema version starts there, since
/// every client then reads the table again.
fn followed(catalog: &Catalog, id: TableId, position: Position) -> Option<&Table> {
    catalog.tables.get(&id).map(Arc::as_ref).filter(|table| table.schema_version != position)
}

fn moves_key(table: &Table, change: &Change) -> bool {
    let (Some(old), Some(new)) = (&change.old, &change.new) else { return false };
    table.primary_key.iter().any(|slot| old.cell(*slot) != new.cell(*slot))
}

/// Columns can be added and dropped between two images of one row, so only those that remain count.
fn same_row(table: &Table, a: &Row, b: &Row) -> bool {
    a.agrees_with(b, table.columns.iter().map(|column| column.slot))
}

fn differs(table: &Table, change: &Change) -> bool {
    match (&change.old, &change.new) {
        (Some(old), Some(new)) => !same_row(table, old, new),
        (old, new) => old != new,
    }
}

/// Empties the columns that nobody reads at `position`. Those are the omitted ones, and those whose schema version
/// starts there, since whoever uses one refetches. Such a cell may be from before a rewrite, and two ingesters may have
/// been sent different text.
fn without_unread(change: Change, table: &Table, position: Position) -> Change {
    let is_read = |column: &&Column| column.schema_version != position && !column.is_omitted;
    if table.columns.iter().all(|column| is_read(&column)) {
        return change;
    }
    let kept: Vec<Slot> = table.columns.iter().filter(is_read).map(|column| column.slot).collect();
    let [old, new] = [change.old, change.new].map(|row| row.map(|row| row.keep(&kept)));
    Change { table: change.table, old, new }
}

/// Nets changes that are in order of key, and within a key in the order that they happened.
struct Reducer {
    catalog: Arc<Catalog>,
    position: Position,
    /// The last key so far, which may have more changes to come.
    open: Option<KeyEffect>,
}

impl Reducer {
    fn reduce(mut self, parts: Parts) -> Parts {
        let ended = parts.map(|part| (part, false)).chain(stream::iter([(Ok(Vec::new()), true)]));
        ended.map(move |(part, is_last)| Ok(self.take(part?, is_last))).boxed()
    }

    /// Returns the net changes of the keys that are complete.
    fn take(&mut self, part: Vec<Change>, is_last: bool) -> Vec<Change> {
        let mut netted = Vec::with_capacity(part.len());
        let mut close = |open: Option<KeyEffect>| {
            let changes = open.map(|open| open.change).into_iter();
            netted.extend(changes.filter(|change| differs(&self.catalog.tables[&change.table], change)));
        };
        for change in part {
            let Some(table) = followed(&self.catalog, change.table, self.position) else { continue };
            let change = without_unread(change, table, self.position);
            let key = table.primary_key_of(change.rows().next().expect("a change has a row"));
            match &mut self.open {
                Some(open) if (open.change.table, &open.key) >= (change.table, &key) => {
                    assert!((open.change.table, &open.key) == (change.table, &key), "the changes are sorted");
                    open.add(table, change);
                }
                open => close(open.replace(KeyEffect { key, change, others: Vec::new() })),
            }
        }
        close(self.open.take_if(|_| is_last));
        netted
    }
}

/// The net effect so far on one primary key.
struct KeyEffect {
    key: Key,
    change: Change,
    /// The key's rows beside `change.new`, under a deferred constraint.
    others: Vec<Row>,
}

impl KeyEffect {
    fn add(&mut self, table: &Table, change: Change) {
        let KeyEffect { change: Change { old, new, .. }, others, .. } = self;
        others.extend(new.take());
        if let Some(taken) = change.old {
            match others.iter().rposition(|put| same_row(table, put, &taken)) {
                Some(index) => _ = others.remove(index),
                None if old.is_none() => *old = Some(taken),
                // Only one row existed before, so this transaction added this one, and a migration has since changed
                // how it prints.
                None => _ = others.pop(),
            }
        }
        *new = change.new.or_else(|| others.pop());
    }
}
