//! Turns `pgoutput` into changes and catalog events, with no I/O.
//!
//! Every ingester must get the same events from the same log, so the decoder keeps its own definitions and
//! changes them only at messages in the log. It never asks the live catalog, which may be far ahead.

use std::collections::BTreeMap;

use foldhash::HashMap;
use sv_model::{Catalog, Cell, Change, Column, Position, Row, Slot, Table, TableId, TypeKind};
use sv_ports::{Anchor, CatalogEvent, SourceEvent};

use crate::error::Result;
use crate::message::{EventTable, Message};
use crate::pgoutput::{Announcement, Output, RawChange};

pub struct Decoder {
    event_table: EventTable,
    relations: HashMap<TableId, Relation>,
    transaction: Option<Anchor>,
    /// The columns that this transaction has rewritten, in tables whose new definition has yet to come.
    rewriting: BTreeMap<TableId, Vec<Slot>>,
    /// The tables that have already left in this transaction, because a change to them could not be decoded.
    unreadable: Vec<TableId>,
    /// Whether the next change is to a relation without `REPLICA IDENTITY FULL`. The engine sets that on every
    /// relation that it knows of, so this is a partition that no trigger announced.
    is_unprepared: bool,
}

#[derive(Default)]
struct Relation {
    /// The table's definition, or `None` if it is not followed.
    table: Option<Table>,
    /// The columns' names and types, from the stream's latest `Relation` message.
    streamed: Vec<(Vec<u8>, u32)>,
    /// How to decode rows, or `None` if the definition and the stream disagree on the columns.
    layout: Option<Layout>,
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
            .map(Layout::of);
    }
}

/// The columns that the stream and reads both give, in the order that both give them.
pub fn available(table: &Table) -> impl Iterator<Item = &Column> {
    table.columns.iter().filter(|column| column.unavailable.is_none())
}

/// For each slot of a row, the index of the available column that fills it.
pub struct Layout(Vec<Option<usize>>);

impl Layout {
    pub fn of(table: &Table) -> Layout {
        let mut layout = Vec::new();
        for (index, column) in available(table).enumerate() {
            layout.resize(column.slot.into(), None);
            // A `regclass` or the like is left null. It prints another object's name, so one row could print in two
            // ways.
            layout.push((column.ty.kind != TypeKind::Reference).then_some(index));
        }
        Layout(layout)
    }

    pub fn row(&self, cells: &[Cell<'_>]) -> Row {
        Row::new(self.0.iter().map(|index| *cells.get((*index)?)?))
    }
}

impl Decoder {
    /// The stream may start before the catalog's position. Changes up to that position may then be decoded with the
    /// wrong definition, but ingest drops them. The definitions are right from there on, because each message
    /// carries its table's whole definition.
    pub fn new(event_table: EventTable, catalog: &Catalog) -> Decoder {
        let relation = |table: &Table| Relation { table: Some(table.clone()), ..Relation::default() };
        let relations = catalog.tables.iter().map(|(id, table)| (*id, relation(table))).collect();
        Decoder {
            event_table,
            relations,
            transaction: None,
            rewriting: BTreeMap::new(),
            unreadable: Vec::new(),
            is_unprepared: false,
        }
    }

    /// The transaction that has begun and not yet committed.
    pub fn transaction(&self) -> Option<Anchor> {
        self.transaction
    }

    pub fn begin(&mut self, anchor: Anchor, events: &mut Vec<SourceEvent>) {
        self.transaction = Some(anchor);
        events.push(SourceEvent::Begin(anchor));
    }

    /// Notes that the change for which the last tables were announced is not coming.
    pub fn skip_change(&mut self) {
        self.is_unprepared = false;
    }

    /// `lsn` is the place in the log of the record that the message came from.
    pub fn decode(&mut self, output: Output<'_>, lsn: Position, events: &mut Vec<SourceEvent>) -> Result<()> {
        if matches!(output, Output::Message | Output::Other) {
            return Ok(());
        }
        let is_unprepared = std::mem::take(&mut self.is_unprepared);
        match output {
            Output::Begin(anchor) => self.begin(anchor, events),
            Output::Commit => {
                while let Some((table, _)) = self.rewriting.pop_first() {
                    self.state(CatalogEvent::Left(table), events);
                }
                self.transaction = None;
                self.unreadable.clear();
                events.push(SourceEvent::Commit);
            }
            Output::Relation(Announcement { table, columns, has_whole_old_rows }) => {
                self.is_unprepared = is_unprepared || !has_whole_old_rows;
                let relation = self.relations.entry(table).or_default();
                relation.streamed = columns;
                relation.compare();
            }
            Output::Change(table, change) if table == self.event_table.table => {
                self.event_table.read(change)?.into_iter().for_each(|message| self.message(message, events));
            }
            Output::Change(table, change) => self.change(table, change, lsn, is_unprepared, events)?,
            Output::Truncate(tables) => {
                tables.into_iter().for_each(|table| self.state(CatalogEvent::Truncated(table), events));
            }
            Output::Message | Output::Other => {}
        }
        Ok(())
    }

    fn change(
        &mut self,
        table: TableId,
        change: RawChange<'_>,
        written_at: Position,
        is_unprepared: bool,
        events: &mut Vec<SourceEvent>,
    ) -> Result<()> {
        let Some(relation) = self.relations.get(&table).filter(|relation| relation.table.is_some()) else {
            return Ok(());
        };
        if let (Some(layout), Some(tuples), false) = (&relation.layout, &change.tuples()?, is_unprepared) {
            let [old, new] = tuples.each_ref().map(|tuple| tuple.as_ref().map(|cells| layout.row(cells)));
            events.push(SourceEvent::Change(Change { table, old, new }, written_at));
        } else if !self.unreadable.contains(&table) {
            // The definition is kept, since this may be a replay from before the catalog's position, which ingest
            // drops.
            self.unreadable.push(table);
            events.push(SourceEvent::CatalogEvent(CatalogEvent::Left(table)));
        }
        Ok(())
    }

    fn message(&mut self, message: Message, events: &mut Vec<SourceEvent>) {
        match message {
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
            Message::Checked(mut table) => {
                if let Some(before) = self.table(table.id) {
                    table.inherit(before);
                    if table != *before {
                        events.push(SourceEvent::CatalogEvent(CatalogEvent::Left(table.id)));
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
