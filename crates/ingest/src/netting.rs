//! Reduces a transaction to its net effect: one change for each primary key, in order of table and key.
//!
//! Each change removes an old row, adds a new one, or both. Under a deferred constraint a key can have several rows
//! for a while, so rows are matched by content and not by order. Removing a row that the same transaction added
//! cancels out, and any other removed row must have existed before the transaction.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_model::{Catalog, Change, Incarnation, Key, Position, Row, Slot, Table, TableId};
use sv_ports::CatalogEvent;

use crate::catalog_events;
use crate::spill::{Items, Spill};

/// A transaction that would spill more than this makes its tables' clients refetch instead. It is a
/// constant because every ingester must decide alike, and it keeps the count of changes within a `Mark`.
const MAX_TRANSACTION_BYTES: u64 = 16 << 30;

/// A change that stays within one primary key.
#[derive(Serialize, Deserialize)]
struct Step {
    key: Key,
    change: Change,
}

impl Step {
    fn order(&self) -> (TableId, &Key) {
        (self.change.table, &self.key)
    }
}

/// A transaction's net effect.
pub struct Netted {
    /// The new catalog, if the transaction changed it.
    pub catalog: Option<Arc<Catalog>>,
    pub changes: Changes,
}

/// Collects the changes of one transaction at a time. A large one is sorted on disk.
pub struct Netting {
    catalog: Arc<Catalog>,
    /// The catalog as it was before the open transaction. It is saved at the first catalog event.
    before: Option<Arc<Catalog>>,
    position: Position,
    /// The transaction's only change so far. Most have no other, and then need no sorting and no keys.
    only: Option<Change>,
    steps: Vec<Step>,
    resident_bytes: usize,
    total_bytes: u64,
    spill: Spill,
    memory_bytes: usize,
    spill_directory: PathBuf,
}

impl Netting {
    pub fn new(catalog: Arc<Catalog>, memory_bytes: usize, spill_directory: PathBuf) -> Netting {
        Netting {
            catalog,
            before: None,
            position: Position::default(),
            only: None,
            steps: Vec::new(),
            resident_bytes: 0,
            total_bytes: 0,
            spill: Spill::default(),
            memory_bytes,
            spill_directory,
        }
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

    fn catalog_mut(&mut self) -> &mut Catalog {
        if let Some(only) = self.only.take() {
            self.push(only);
        }
        self.before.get_or_insert_with(|| self.catalog.clone());
        Arc::make_mut(&mut self.catalog)
    }

    pub fn change(&mut self, change: Change, written_at: Position) -> io::Result<()> {
        let position = self.position;
        let Some(table) = followed(&self.catalog, change.table, position) else { return Ok(()) };
        let stale: Vec<Slot> = catalog_events::stale_columns(table, written_at, position).collect();
        if !stale.is_empty() {
            tracing::info!(table = %table.name, "a write was open across a change to a type, so clients will refetch");
            catalog_events::invalidate(self.catalog_mut(), change.table, &stale, position);
            return self.change(change, written_at);
        }
        let is_first = self.total_bytes == 0 && self.only.is_none() && self.before.is_none();
        if is_first && !moves_key(table, &change) {
            self.only = Some(change);
            return Ok(());
        }
        if self.total_bytes > MAX_TRANSACTION_BYTES {
            tracing::warn!(table = %table.name, "a transaction is too large to follow, so clients will refetch");
            self.catalog_event(CatalogEvent::Truncated(change.table));
            return Ok(());
        }
        self.only.take().into_iter().chain([change]).for_each(|change| self.push(change));
        if self.resident_bytes > self.memory_bytes { self.spill_steps() } else { Ok(()) }
    }

    fn spill_steps(&mut self) -> io::Result<()> {
        metrics::counter!("sharedview_ingest_spilled_bytes_total").increment(self.resident_bytes as u64);
        self.steps.sort_by(|a, b| a.order().cmp(&b.order()));
        self.spill.write_run(&self.spill_directory, &self.steps)?;
        self.steps.clear();
        self.resident_bytes = 0;
        Ok(())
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
            let bytes = change.bytes() + size_of::<Key>() + key.encoded().len();
            self.resident_bytes += bytes;
            self.total_bytes += bytes as u64;
            self.steps.push(Step { key, change });
        }
    }

    pub fn commit(&mut self) -> io::Result<Netted> {
        let catalog =
            self.before.take().filter(|before| *before != self.catalog).map(|_| self.catalog.clone());
        if self.total_bytes == 0 {
            let differs = |change: &Change| match (&change.old, &change.new) {
                (Some(old), Some(new)) => !same_row(&self.catalog.tables[&change.table], old, new),
                (old, new) => old != new,
            };
            return Ok(Netted { catalog, changes: Changes::One(self.only.take().filter(differs)) });
        }
        let steps: Items<Step> = if self.spill.is_empty() {
            let mut steps = std::mem::take(&mut self.steps);
            steps.sort_by(|a, b| a.order().cmp(&b.order()));
            Box::new(steps.into_iter().map(Ok))
        } else {
            // The last run goes to disk too, since the transaction's readers are about to need the memory.
            self.spill_steps()?;
            self.steps = Vec::new();
            Box::new(Merge::new(std::mem::take(&mut self.spill).into_runs().collect())?)
        };
        (self.resident_bytes, self.total_bytes) = (0, 0);
        let sorted =
            Sorted { steps: steps.peekable(), catalog: self.catalog.clone(), position: self.position };
        Ok(Netted { catalog, changes: Changes::Many(Box::new(sorted)) })
    }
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

/// Empties the columns whose schema version starts at `position`. Whoever uses one refetches from there, so
/// nobody reads these cells. They may be from before a rewrite, and two ingesters may have been sent different text.
fn without_rewritten(change: Change, table: &Table, position: Position) -> Change {
    if table.rewritten_at() != position {
        return change;
    }
    let kept = table.columns.iter().filter(|column| column.schema_version != position);
    let kept: Vec<Slot> = kept.map(|column| column.slot).collect();
    let [old, new] = [change.old, change.new].map(|row| row.map(|row| row.keep(&kept)));
    Change { table: change.table, old, new }
}

pub enum Changes {
    One(Option<Change>),
    Many(Box<Sorted>),
}

impl Iterator for Changes {
    type Item = io::Result<Change>;

    fn next(&mut self) -> Option<io::Result<Change>> {
        match self {
            Changes::One(change) => change.take().map(Ok),
            Changes::Many(sorted) => sorted.next_change().transpose(),
        }
    }
}

/// Steps in order of key, and within a key in the order that they happened.
pub struct Sorted {
    steps: std::iter::Peekable<Items<Step>>,
    catalog: Arc<Catalog>,
    position: Position,
}

impl Sorted {
    fn next_change(&mut self) -> io::Result<Option<Change>> {
        while let Some(Step { key, change: first }) = self.steps.next().transpose()? {
            let id = first.table;
            let Some(table) = followed(&self.catalog, id, self.position) else { continue };
            let first = without_rewritten(first, table, self.position);
            let (mut old, mut new, mut others) = (first.old, first.new, Vec::new());
            let same_key =
                |step: &io::Result<Step>| step.as_ref().map_or(true, |it| it.order() == (id, &key));
            while let Some(Step { change, .. }) = self.steps.next_if(same_key).transpose()? {
                let change = without_rewritten(change, table, self.position);
                others.extend(new.take());
                if let Some(taken) = change.old {
                    match others.iter().rposition(|put| same_row(table, put, &taken)) {
                        Some(index) => _ = others.remove(index),
                        None if old.is_none() => old = Some(taken),
                        // Only one row existed before, so this transaction added this one, and a migration has
                        // since changed how it prints.
                        None => _ = others.pop(),
                    }
                }
                new = change.new.or_else(|| others.pop());
            }
            match (&old, &new) {
                (None, None) => {}
                (Some(old), Some(new)) if same_row(table, old, new) => {}
                _ => return Ok(Some(Change { table: id, old, new })),
            }
        }
        Ok(None)
    }
}

/// Merges sorted runs. Of equal keys, the earlier run's come first.
struct Merge {
    runs: Vec<(Items<Step>, Option<Change>)>,
    heads: BinaryHeap<Reverse<(TableId, Key, usize)>>,
}

impl Merge {
    fn new(runs: Vec<Items<Step>>) -> io::Result<Merge> {
        let runs = runs.into_iter().map(|run| (run, None)).collect();
        let mut merge = Merge { runs, heads: BinaryHeap::new() };
        (0..merge.runs.len()).try_for_each(|index| merge.refill(index))?;
        Ok(merge)
    }

    fn refill(&mut self, index: usize) -> io::Result<()> {
        let (run, head) = &mut self.runs[index];
        if let Some(Step { key, change }) = run.next().transpose()? {
            self.heads.push(Reverse((change.table, key, index)));
            *head = Some(change);
        }
        Ok(())
    }
}

impl Iterator for Merge {
    type Item = io::Result<Step>;

    fn next(&mut self) -> Option<io::Result<Step>> {
        let Reverse((_, key, index)) = self.heads.pop()?;
        let change = self.runs[index].1.take()?;
        Some(self.refill(index).map(|()| Step { key, change }))
    }
}
