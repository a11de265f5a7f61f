//! Turns `pgoutput` into changes and catalog events, with no I/O.
//!
//! Every ingester must get the same events from the same log, so the decoder keeps its own definitions and
//! changes them only at messages in the log, or at positions that Postgres has a record of. It never asks the live
//! catalog, which may be far ahead.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use smallvec::SmallVec;
use sv_model::{Catalog, Cell, Change, Column, Position, Row, Slot, Table, TableId, TypeKind};
use sv_ports::{Anchor, CatalogEvent, Rewritten, SourceEvent};

use crate::cut_blocks::Definitions;
use crate::error::Result;
use crate::inference::{InferredMigration, PartitionWrite, Verdict};
use crate::message::{EventTable, Message};
use crate::pgoutput::{Announcement, Output, Tuples};

/// Past this size, a transaction makes the clients of the tables that it goes on to change refetch instead. It is a
/// constant because every ingester must decide alike. It bounds the disk that sorting takes, and keeps the count of a
/// transaction's changes within a `Mark`.
const MAX_TRANSACTION_BYTES: u64 = 16 << 30;

pub struct Decoder {
    event_table: EventTable,
    relations: HashMap<TableId, Relation>,
    transaction: Option<Anchor>,
    /// The same, until the next message has shown whether it is replicated. It has no event before that.
    opening: Option<Anchor>,
    /// The definitions that the decoder started with are the result of every transaction up to here.
    catalog_at: Position,
    definitions: Definitions,
    /// The position of the last transaction, or that at which the stream started.
    last_commit: Position,
    /// The migrations without an event trigger that may yet take effect, in the order in which they were found.
    inferred: Vec<InferredMigration>,
    carried: Vec<Range<Position>>,
    /// The columns that this transaction has altered without an event trigger, in tables that it has not written to.
    /// It is not known which of its rows came before the change.
    touched: BTreeMap<TableId, Vec<Slot>>,
    /// The columns that this transaction has rewritten, in tables whose new definition has yet to come.
    rewriting: BTreeMap<TableId, Vec<Slot>>,
    /// The size of this transaction's changes to followed tables.
    transaction_bytes: u64,
    /// The tables that have already left in this transaction, because a change to them could not be decoded.
    unreadable: Vec<TableId>,
    /// The tables that have already been given up in this transaction, because it is too large.
    overflowed: Vec<TableId>,
    /// Whether the next change is to a relation without `REPLICA IDENTITY FULL`. The engine sets that on every
    /// relation that it knows of, so this is a partition that no trigger announced.
    is_unprepared: bool,
    /// The relation that was announced just before the next change. If it is not that change's table, it is a partition.
    last_announced: Option<TableId>,
    partition_writes: Vec<PartitionWrite>,
}

#[derive(Default)]
struct Relation {
    /// The table's definition, or `None` if it is not followed.
    table: Option<Table>,
    /// The columns' names and types, from the stream's latest `Relation` message.
    streamed: Vec<(Vec<u8>, u32)>,
    /// How to decode rows, or `None` if the definition and the stream disagree on the columns.
    layout: Option<Arc<Layout>>,
}

impl Relation {
    fn compare(&mut self) {
        let agrees = |(column, (name, type_oid)): (&Column, &(Vec<u8>, u32))| {
            // A domain or an array is announced by an oid that the definition does not have.
            const FIRST_DOMAIN_OID: u32 = 10_000;
            let comparable = *type_oid < FIRST_DOMAIN_OID
                && column.ty.kind == TypeKind::Builtin
                && column.ty.dimensions == 0;
            column.name.as_bytes() == name && (!comparable || column.ty.oid == *type_oid)
        };
        self.layout = self
            .table
            .as_ref()
            .filter(|table| available(table).count() == self.streamed.len())
            .filter(|table| available(table).zip(&self.streamed).all(agrees))
            .map(|table| Arc::new(Layout::of(table)));
    }
}

/// The columns that the stream and reads both give, in the order that both give them.
pub fn available(table: &Table) -> impl Iterator<Item = &Column> {
    table.columns.iter().filter(|column| column.unavailable.is_none())
}

/// For each column of a primary key, the index of the available column that fills it.
pub type KeyColumns = SmallVec<[Option<usize>; 2]>;

#[derive(PartialEq)]
pub struct Layout {
    /// For each slot of a row, the index of the available column that fills it.
    slots: Vec<Option<usize>>,
    pub key_columns: KeyColumns,
}

impl Layout {
    pub fn of(table: &Table) -> Layout {
        let mut slots = Vec::new();
        for (index, column) in available(table).enumerate() {
            slots.resize(column.slot.into(), None);
            // A `regclass` or the like is left null. It prints another object's name, so one row could print in two
            // ways.
            slots.push((column.ty.kind != TypeKind::Reference).then_some(index));
        }
        let key_columns = table.primary_key.iter().map(|slot| *slots.get(usize::from(*slot))?).collect();
        Layout { slots, key_columns }
    }

    /// `cells` are those of the available columns.
    pub fn row<'a>(&self, cells: impl IntoIterator<Item = Cell<'a>>) -> Row {
        let mut cells = cells.into_iter().enumerate();
        let cell_at = |index: &Option<usize>| index.and_then(|index| cells.find(|(at, _)| *at == index)?.1);
        Row::new(self.slots.iter().map(cell_at))
    }

    pub fn change(&self, table: TableId, tuples: &Tuples<'_>) -> Change {
        let [old, new] = tuples.map(|tuple| tuple.map(|cells| self.row(cells)));
        Change { table, old, new }
    }
}

impl Decoder {
    /// The stream may start long before the catalog's position, where Postgres no longer has the records of inferred
    /// migrations. So the transactions up to that position give only their anchors, and change no definition.
    pub fn new(event_table: EventTable, catalog: &Catalog, catalog_at: Position, start: Position) -> Decoder {
        let relation = |table: &Table| Relation { table: Some(table.clone()), ..Relation::default() };
        let relations = catalog.tables.iter().map(|(id, table)| (*id, relation(table))).collect();
        Decoder {
            event_table,
            relations,
            transaction: None,
            opening: None,
            catalog_at,
            definitions: Definitions { altered_at: catalog_at, delayed_at: catalog_at },
            last_commit: start,
            inferred: Vec::new(),
            carried: Vec::new(),
            touched: BTreeMap::new(),
            rewriting: BTreeMap::new(),
            transaction_bytes: 0,
            unreadable: Vec::new(),
            overflowed: Vec::new(),
            is_unprepared: false,
            last_announced: None,
            partition_writes: Vec::new(),
        }
    }

    /// The transaction that has begun and not yet committed.
    pub fn transaction(&self) -> Option<Anchor> {
        self.transaction
    }

    /// Whether the catalog that the decoder started with already has the effects of this transaction.
    pub fn is_in_catalog(&self, anchor: Anchor) -> bool {
        anchor.position <= self.catalog_at
    }

    pub fn definitions(&self) -> Definitions {
        self.definitions
    }

    fn is_repeating(&self) -> bool {
        self.transaction.is_some_and(|anchor| self.is_in_catalog(anchor))
    }

    pub fn begin(&mut self, anchor: Anchor, is_replicated: bool, events: &mut Vec<SourceEvent>) {
        self.transaction = Some(anchor);
        events.extend(is_replicated.then_some(SourceEvent::Replicated));
        events.push(SourceEvent::Begin(anchor));
        let places = self.inferred.iter().map(|migration| migration.after);
        let first_due = places.filter(|after| (self.last_commit..anchor.position).contains(after)).min();
        self.carried.extend(first_due.map(|after| after..anchor.position));
        if !self.is_repeating() {
            self.apply_inferred(anchor, events);
        }
    }

    /// Must be told of each migration before any transaction that comes after it.
    pub fn expect(&mut self, inferred: Vec<InferredMigration>) {
        self.inferred.extend(inferred);
    }

    /// The stream must not be said to have passed a migration before a transaction has carried it. Otherwise the slot
    /// could move past it, and the next leader would take it to have been applied.
    pub fn limit_progress(&self, complete: Position) -> Position {
        let waiting = self.inferred.iter().map(|migration| migration.after);
        waiting.filter(|after| *after >= self.last_commit).fold(complete, Position::min)
    }

    /// The spans from a migration to the transaction that carries it, since the last call. The slot must not rest inside
    /// one, or the next leader would decode that transaction without the migration.
    pub fn take_carried(&mut self) -> Vec<Range<Position>> {
        std::mem::take(&mut self.carried)
    }

    fn apply_inferred(&mut self, anchor: Anchor, events: &mut Vec<SourceEvent>) {
        let inferred = std::mem::take(&mut self.inferred);
        for migration in &inferred {
            let is_due = (self.last_commit..anchor.position).contains(&migration.after);
            match is_due.then(|| migration.verdict()) {
                Some(Verdict::Leaves) => self.state(CatalogEvent::Left(migration.id), events),
                Some(Verdict::Migrated(migrated)) => {
                    self.definitions.delayed_at = anchor.position;
                    self.message(Message::Migrated(*migrated), events);
                    if migration.writer == anchor.xid {
                        self.touched.insert(migration.id, migration.touched_slots());
                    }
                }
                Some(Verdict::Unaffected) | None => {}
            }
        }
        self.inferred = inferred;
    }

    /// Whether this transaction may have described the table as it was before an inferred migration.
    fn is_definition_in_doubt(&self, id: TableId) -> bool {
        let Some(Anchor { position, .. }) = self.transaction else { return false };
        let spans = |it: &&InferredMigration| it.id == id && it.after < position && position <= it.noted;
        self.inferred.iter().filter(spans).any(|it| !matches!(it.verdict(), Verdict::Unaffected))
    }

    fn commit(&mut self, events: &mut Vec<SourceEvent>) {
        while let Some((table, _)) = self.rewriting.pop_first() {
            self.state(CatalogEvent::Left(table), events);
        }
        let Some(Anchor { position, .. }) = self.transaction.take() else { return };
        self.last_commit = position;
        self.inferred.retain(|migration| position <= migration.noted);
        self.touched.clear();
        self.transaction_bytes = 0;
        self.unreadable.clear();
        self.overflowed.clear();
        events.push(SourceEvent::Commit);
    }

    /// Notes that the change for which the last tables were announced is not coming.
    pub fn skip_change(&mut self) {
        self.is_unprepared = false;
        self.last_announced = None;
    }

    /// The partition that the next change to this followed table is to, if it has just been announced, and whether it
    /// lacks `REPLICA IDENTITY FULL`.
    pub fn announced_partition(&self, root: TableId) -> Option<(TableId, bool)> {
        let partition =
            self.last_announced.filter(|announced| *announced != root && self.table(root).is_some());
        partition.map(|partition| (partition, self.is_unprepared))
    }

    /// The partitions that have been announced and written to since the last call.
    pub fn take_partition_writes(&mut self) -> Vec<PartitionWrite> {
        std::mem::take(&mut self.partition_writes)
    }

    /// The tables whose changes are wanted now.
    pub fn followed(&self) -> Vec<TableId> {
        self.relations.keys().copied().filter(|id| self.table(*id).is_some()).collect()
    }

    pub fn is_event_table(&self, table: TableId) -> bool {
        table == self.event_table.table
    }

    /// Where the primary key will probably be in the rows of a transaction that has not committed yet. It goes by the
    /// columns' names, since that transaction may have added or dropped others.
    pub fn guess_key_columns(&self, announcement: &Announcement) -> KeyColumns {
        let Some(table) = self.table(announcement.table) else { return KeyColumns::new() };
        let index_of = |slot: &Slot| {
            let name = table.column(*slot)?.name.as_bytes();
            announcement.columns.iter().position(|(announced, _)| announced == name)
        };
        table.primary_key.iter().map(index_of).collect()
    }

    /// `lsn` is the place in the log of the record that the message came from.
    pub fn decode(&mut self, output: Output<'_>, lsn: Position, events: &mut Vec<SourceEvent>) -> Result<()> {
        if let Some(anchor) = self.opening.take() {
            self.begin(anchor, matches!(output, Output::Origin), events);
        }
        if matches!(output, Output::Other) {
            return Ok(());
        }
        let (is_unprepared, last_announced) =
            (std::mem::take(&mut self.is_unprepared), self.last_announced.take());
        match output {
            Output::Begin(anchor) => (self.transaction, self.opening) = (Some(anchor), Some(anchor)),
            Output::Commit => self.commit(events),
            Output::Relation(Announcement { table, columns, has_whole_old_rows }) => {
                self.is_unprepared = is_unprepared || !has_whole_old_rows;
                self.last_announced = Some(table);
                let relation = self.relations.entry(table).or_default();
                relation.streamed = columns;
                relation.compare();
            }
            Output::Change(..) | Output::Truncate(_) if self.is_repeating() => {}
            Output::Change(table, change) if self.is_event_table(table) => {
                self.event_table.read(change)?.into_iter().for_each(|message| self.message(message, events));
            }
            Output::Change(table, change) if self.table(table).is_some() => {
                let tuples = change.tuples()?;
                self.is_unprepared = is_unprepared || tuples.is_none();
                self.last_announced = last_announced;
                if let (Some(layout), Some(tuples)) =
                    (self.layout_for(table, change.bytes(), events), &tuples)
                {
                    events.push(SourceEvent::Change(layout.change(table, tuples), lsn));
                }
            }
            Output::Truncate(tables) => {
                tables.into_iter().for_each(|table| self.state(CatalogEvent::Truncated(table), events));
            }
            Output::Change(..) | Output::Origin | Output::Other => {}
        }
        Ok(())
    }

    /// How to decode the next changes, which are to one table and take `bytes`. It is `None` if they are not wanted.
    pub fn layout_for(
        &mut self,
        id: TableId,
        bytes: u64,
        events: &mut Vec<SourceEvent>,
    ) -> Option<&Arc<Layout>> {
        let is_unprepared = std::mem::take(&mut self.is_unprepared);
        let partition = self.last_announced.take().filter(|announced| *announced != id);
        if self.is_repeating() {
            return None;
        }
        let Relation { table: Some(table), layout, .. } = self.relations.get(&id)? else { return None };
        if let Some(slots) = self.touched.remove(&id) {
            events.push(SourceEvent::CatalogEvent(CatalogEvent::Altered(
                table.clone(),
                Rewritten::Columns(slots),
            )));
        }
        self.transaction_bytes += bytes;
        if layout.is_none() || is_unprepared {
            // The definition is kept, since a caller that gave no position may be reading what its catalog already has.
            if !self.unreadable.contains(&id) {
                self.unreadable.push(id);
                events.push(SourceEvent::CatalogEvent(CatalogEvent::Left(id)));
            }
            return None;
        }
        if let (Some(partition), Some(Anchor { position, xid, .. })) = (partition, self.transaction) {
            self.partition_writes.push(PartitionWrite { root: id, partition, position, writer: xid });
        }
        if self.transaction_bytes > MAX_TRANSACTION_BYTES && !self.overflowed.contains(&id) {
            tracing::warn!(table = %table.name, "a transaction is too large to follow, so clients will refetch");
            self.overflowed.push(id);
            events.push(SourceEvent::CatalogEvent(CatalogEvent::Truncated(id)));
        }
        layout.as_ref().filter(|_| !self.overflowed.contains(&id))
    }

    fn message(&mut self, message: Message, events: &mut Vec<SourceEvent>) {
        match message {
            Message::CatalogEvent(CatalogEvent::Joined(table)) if self.is_definition_in_doubt(table.id) => {
                self.state(CatalogEvent::Left(table.id), events)
            }
            Message::CatalogEvent(catalog_event) => self.state(catalog_event, events),
            Message::Rewriting(table, slots) => self.rewriting.entry(table).or_default().extend(slots),
            Message::Migrated(mut migration) => {
                migration.rewritten.extend(self.rewriting.remove(&migration.table.id).unwrap_or_default());
                if let Some(before) = self.table(migration.table.id) {
                    let rewritten = migration.rewritten_since(before);
                    migration.table.inherit(before);
                    self.state(CatalogEvent::Altered(migration.table, rewritten), events);
                }
            }
            Message::Only(seen) => {
                let mut others: Vec<_> =
                    self.relations.keys().filter(|id| !seen.contains(id)).copied().collect();
                others.sort_unstable();
                others.into_iter().for_each(|table| self.state(CatalogEvent::Left(table), events));
            }
            Message::Checked(table) if self.is_definition_in_doubt(table.id) => {}
            Message::Checked(mut table) => {
                if let Some(before) = self.table(table.id) {
                    table.inherit(before);
                    if (Table { row_security: before.row_security, ..table.clone() }) != *before {
                        events.push(SourceEvent::CatalogEvent(CatalogEvent::Left(table.id)));
                    } else if table.row_security != before.row_security {
                        // It changes no row, so it does no harm to hear of it late.
                        self.state(CatalogEvent::Altered(table, Rewritten::Columns(Vec::new())), events);
                    }
                }
            }
        }
    }

    fn table(&self, id: TableId) -> Option<&Table> {
        self.relations.get(&id)?.table.as_ref()
    }

    fn state(&mut self, catalog_event: CatalogEvent, events: &mut Vec<SourceEvent>) {
        match &catalog_event {
            CatalogEvent::Joined(table) | CatalogEvent::Altered(table, _) => {
                let position = self.transaction.map_or(self.last_commit, |anchor| anchor.position);
                match catalog_event {
                    CatalogEvent::Joined(_) => self.definitions.delayed_at = position,
                    _ => self.definitions.altered_at = position,
                }
                self.define(table.id, Some(table.clone()))
            }
            CatalogEvent::Left(id) | CatalogEvent::Truncated(id) if self.table(*id).is_none() => return,
            CatalogEvent::Left(id) => self.define(*id, None),
            _ => {}
        }
        events.push(SourceEvent::CatalogEvent(catalog_event));
    }

    fn define(&mut self, id: TableId, table: Option<Table>) {
        let relation = self.relations.entry(id).or_default();
        relation.table = table;
        relation.compare();
    }
}
