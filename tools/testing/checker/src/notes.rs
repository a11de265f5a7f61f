//! The right answers for tables that undergo any kind of migration.
//!
//! Replaying a history cannot judge those. A logical slot prints a value by whichever catalog it had at hand, so
//! the checker's own slot would misread a write that is open across `ALTER TYPE`, just as an engine's may.
//!
//! So for the tables of the schema `app` the source itself answers. Every transaction that touches them ends by
//! calling [`NOTE`], which runs each query and writes the results into the log. Transactions take turns from there
//! to their commit, so a note is exactly the state at its transaction's position. The tables must be small.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

use crate::history::Table;
use crate::oracle::{Row, Step};
use crate::{Micros, Position, Query};

/// The last statement of every transaction that may change an answer. It needs `READ COMMITTED`.
pub const NOTE: &str = "SELECT checker.note()";
pub(crate) const PREFIX: &str = "checker.note";

/// Makes the source ready to answer these queries, which must be on tables of `app`.
pub async fn prepare_notes(source: &Client, queries: &[Query]) -> Result<()> {
    source.batch_execute(include_str!("notes.sql")).await?;
    for (number, query) in (0i32..).zip(queries) {
        let [table, condition, first_rows] = parts(query);
        let insert = "INSERT INTO checker.queries VALUES ($1, $2, $3, $4)";
        source.execute(insert, &[&number, &table, &condition, &first_rows]).await?;
    }
    Ok(())
}

/// A query as the table `checker.queries` has it.
fn parts(query: &Query) -> [String; 3] {
    [query.table.clone(), query.condition(), query.window_clause(&["{key}".to_owned()])]
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    /// The [`parts`] of each query, in the order of the answers.
    queries: Vec<[String; 3]>,
    /// The first is at position 0, and is the state in which the history began.
    pub(crate) taken: Vec<Note>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    pub position: Position,
    pub committed_at: Micros,
    pub xid: u32,
    /// A [`State`], as JSON.
    pub text: String,
}

#[derive(Deserialize)]
struct State {
    tables: Vec<Table>,
    answers: Vec<Option<Vec<usize>>>,
}

type Rows = BTreeMap<String, Arc<Row>>;

impl Notes {
    /// There are none unless [`prepare_notes`] was called. Nobody may write to the tables meanwhile.
    pub(crate) async fn begin(source: &Client, began_at: Micros) -> Result<Self> {
        if source.query_one("SELECT to_regclass('checker.queries') IS NULL", &[]).await?.get(0) {
            return Ok(Self::default());
        }
        let queries = source
            .query("SELECT source, condition, first_rows FROM checker.queries ORDER BY number", &[])
            .await?;
        let text = source.query_one("SELECT checker.answers()", &[]).await?.get(0);
        Ok(Self {
            queries: queries.iter().map(|row| [0, 1, 2].map(|index| row.get(index))).collect(),
            taken: vec![Note { position: 0, committed_at: began_at, xid: 0, text }],
        })
    }

    /// The steps of each query.
    pub(crate) fn steps(&self, queries: &[&Query]) -> Result<Vec<Vec<Step>>> {
        let number = |query: &&Query| {
            let wanted = parts(query);
            self.queries.iter().position(|noted| *noted == wanted).context("a query that was never prepared")
        };
        let numbers = queries.iter().map(number).collect::<Result<Vec<_>>>()?;
        let mut all = vec![Vec::new(); queries.len()];
        let mut results = vec![Some(Rows::new()); queries.len()];
        for &Note { position, committed_at, xid, ref text } in &self.taken {
            let state: State = serde_json::from_str(text)?;
            for (index, query) in queries.iter().enumerate() {
                let (old, new) = (&results[index], state.result(query, numbers[index]));
                let changes = difference(query, old, &new);
                if !changes.is_empty() || old.is_some() != new.is_some() {
                    all[index].push(Step {
                        position,
                        xid,
                        committed_at,
                        changes,
                        is_refused: new.is_none(),
                        tick_after: None,
                    });
                }
                results[index] = new;
            }
        }
        Ok(all)
    }
}

impl State {
    /// `None` if Postgres refuses the query, or if the protocol does: each table that it reads needs a key,
    /// and a list of columns must include that key.
    fn result(&self, query: &Query, number: usize) -> Option<Rows> {
        let Table { name, key, columns, rows } =
            self.tables.iter().find(|table| table.name == query.table)?;
        let is_valid = self.tables.iter().all(|table| !table.key.is_empty() || !query.reads(&table.name))
            && query.columns.iter().flatten().all(|column| columns.contains(column))
            && key.iter().all(|column| query.returns(column));
        let (places, columns) = (self.answers[number].as_ref().filter(|_| is_valid)?, columns[..].into());
        let rows = places.iter().map(|&place| Row::new(name, key, Arc::clone(&columns), rows[place].clone()));
        Some(rows.map(|row| (row.key.clone(), Arc::new(row))).collect())
    }
}

fn difference(query: &Query, old: &Option<Rows>, new: &Option<Rows>) -> BTreeMap<String, Option<Arc<Row>>> {
    let keys = old.iter().chain(new).flat_map(Rows::keys);
    let changed = keys.filter_map(|key| {
        let [before, after] = [old, new].map(|rows| rows.as_ref().and_then(|rows| rows.get(key)));
        let [was, is] =
            [before, after].map(|row| row.map(|row| row.returned_by(query).collect::<BTreeMap<_, _>>()));
        (was != is).then(|| (key.clone(), after.cloned()))
    });
    changed.collect()
}
