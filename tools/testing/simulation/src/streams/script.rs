//! A workload's tables and log, in the simulated database.
//!
//! The engine commits to the log too, as often as it likes. So the workload's transactions have positions and ids that are
//! multiples of [`STRIDE`], and the engine's fall between them.

use std::time::Duration;

use sv_model::{Clock, Position, TableId};
use sv_ports::{CatalogEvent, Rewritten, SourceEvent};

use super::workload::{Change, Migration, Row, Table};
use crate::database::{Database, describe};

pub const STRIDE: u64 = 100_000;
/// How many transactions [`Database::join_all`] takes.
pub const FIRST_STEPS: u64 = 4;

fn row(values: &Row) -> sv_model::Row {
    sv_model::Row::new(values.iter().map(|text| text.as_ref().map(String::as_bytes)))
}

impl Database {
    pub fn define(&mut self, table: &Table) -> sv_model::Table {
        let mut definition = describe(table.number, &self.timeline().last().state);
        let model = definition.columns[0].clone();
        definition.primary_key = table.primary_key.iter().map(|place| *place as u16).collect();
        definition.columns.clear();
        for (slot, column) in (0..).zip(&table.columns) {
            let (mut made, element) = (model.clone(), column.ty.trim_end_matches("[]"));
            (made.slot, made.name, made.not_null) = (slot, column.name.clone(), slot < 2);
            (made.ty.name, made.ty.oid, made.ty.dimensions) =
                (element.into(), 0, (element != column.ty).into());
            (made.indexed, made.distinct) = (column.is_indexed, Some(column.distinct.into()));
            let operators = ["=", ">=", "~>=~", "@>", "&&", "?"].map(String::from);
            let expressions = ["lower(s)", "(doc ->> 'o'::text)"].map(String::from);
            made.hints.operators = operators.into_iter().filter(|_| column.is_indexed).collect();
            made.hints.expressions = expressions.into_iter().filter(|_| column.is_indexed).collect();
            made.hints.bounds = Some(["0".into(), if element == "numeric" { "200" } else { "20" }.into()]);
            made.hints.bounds.take_if(|_| element == "timestamptz");
            definition.columns.push(made);
        }
        self.scripted.insert(definition.id, (definition.clone(), table.rows.values().map(row).collect()));
        definition
    }

    /// Has the tables and the clock join the log. If the engine did that, handles would depend on when it did.
    pub fn join_all(&mut self) -> Position {
        self.scripted_time = Some(Duration::ZERO);
        for table in Vec::from_iter(self.scripted.values().map(|(it, _)| it.clone()).chain([Clock::table()]))
        {
            self.commit_at_multiple(STRIDE, vec![SourceEvent::CatalogEvent(CatalogEvent::Joined(table))]);
        }
        self.timeline().head
    }

    pub fn apply(&mut self, changes: &[Change]) -> Position {
        let mut events = Vec::new();
        for Change { table, old, new } in changes {
            let (table, old, new) = (TableId(*table as u32), old.as_ref().map(row), new.as_ref().map(row));
            let (_, rows) = self.scripted.get_mut(&table).expect("it has been defined");
            rows.retain(|row| Some(row) != old.as_ref());
            rows.extend(new.clone());
            events.push(SourceEvent::Change(sv_model::Change { table, old, new }, Position::MAX));
        }
        let commit = self.commit_at_multiple(STRIDE, events);
        self.delay_visibility(&commit);
        commit.anchor.position
    }

    pub fn apply_migration(&mut self, migration: Migration, table: &Table) -> Position {
        self.invisible.clear();
        let table = self.define(table);
        let event = match migration {
            Migration::Truncate => CatalogEvent::Truncated(table.id),
            Migration::DeleteShapes => CatalogEvent::ShapeDeleted(table.id, None),
            Migration::RewriteTable => CatalogEvent::Altered(table, Rewritten::Everything),
            Migration::RewriteColumn(slot) => {
                CatalogEvent::Altered(table, Rewritten::Columns(vec![slot as u16]))
            }
            Migration::Alter => CatalogEvent::Altered(table, Rewritten::Columns(Vec::new())),
        };
        self.commit_at_multiple(STRIDE, vec![SourceEvent::CatalogEvent(event)]).anchor.position
    }
}
