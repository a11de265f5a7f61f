//! What happened in the source, according to a replication slot of the checker's own.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

use crate::notes::Notes;
use crate::pgoutput::Decoder;
use crate::query::literal;
use crate::{Micros, Position, now};

pub(crate) const MIGRATION_PREFIX: &str = "checker";

/// Each column's text, in the table's order.
pub type Cells = Vec<Option<String>>;

/// The tables of `public` and every transaction on them, over one unbroken stretch of the source's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub began_at: Micros,
    #[serde(default)]
    pub ended_at: Micros,
    /// Creates the types, tables and indexes, without constraints.
    pub schema: String,
    pub before: Vec<Table>,
    pub transactions: Vec<Transaction>,
    /// The tables at the end. The replay must arrive at the same rows, or the checker itself is wrong.
    pub after: Vec<Table>,
    #[serde(default)]
    pub notes: Notes,
}

impl History {
    /// The position of the last transaction.
    pub fn end(&self) -> Position {
        let last_note = self.notes.taken.last().map_or(0, |note| note.position);
        self.transactions.last().map_or(0, |transaction| transaction.position).max(last_note)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub key: Vec<String>,
    pub columns: Vec<String>,
    pub rows: Vec<Cells>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub position: Position,
    pub committed_at: Micros,
    pub xid: u32,
    pub changes: Vec<Change>,
}

impl Transaction {
    /// A restore uses positions and ids again, but not at the same instant.
    pub(crate) fn identity(&self) -> (Position, Micros) {
        (self.position, self.committed_at)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// An update need not have `old`. `unchanged` are the columns of `new` that Postgres left out.
    Row {
        table: String,
        old: Option<Cells>,
        new: Option<Cells>,
        unchanged: Vec<usize>,
    },
    Truncate {
        table: String,
    },
    Migration(String),
}

impl Change {
    pub(crate) fn table(&self) -> Option<&str> {
        match self {
            Self::Row { table, .. } | Self::Truncate { table } => Some(table),
            Self::Migration(_) => None,
        }
    }
}

/// Runs DDL and writes its text into the log in the same transaction, so that the replay runs it too.
pub async fn migrate(source: &Client, sql: &str) -> Result<()> {
    let message =
        format!("SELECT pg_logical_emit_message(true, '{MIGRATION_PREFIX}', {}::text)", literal(sql));
    source.batch_execute(&format!("{sql}; {message}")).await.with_context(|| sql.to_owned())
}

/// A history that has begun. Its slot holds the source's WAL until it is finished.
#[derive(Debug, Serialize, Deserialize)]
pub struct Capture(History);

impl Capture {
    /// The name of its slot and its publication.
    pub const SLOT: &str = "checker";

    /// Nobody may write to the tables meanwhile.
    pub async fn begin(url: &str) -> Result<Self> {
        let (source, slot) = (connect(&url.parse()?).await?, Self::SLOT);
        let before = read_tables(&source).await?;
        let tables = before.iter().map(|table| table.name.as_str()).collect::<Vec<_>>().join(", ");
        let publish =
            format!("DROP PUBLICATION IF EXISTS {slot}; CREATE PUBLICATION {slot} FOR TABLE {tables}");
        source.batch_execute(&publish).await?;
        source
            .batch_execute(&format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"))
            .await?;
        let statements = source.query(include_str!("schema.sql"), &[]).await?;
        let schema = statements.iter().map(|row| row.get(0)).collect::<Vec<String>>().join(";\n");
        let (began_at, transactions, after) = (now(), Vec::new(), Vec::new());
        let notes = Notes::begin(&source, began_at).await?;
        Ok(Self(History { began_at, ended_at: 0, schema, before, transactions, after, notes }))
    }

    /// The capture to go on with if a copy of the source's disk, made now, is put back. The copy has the slot,
    /// so that history too starts where this one did.
    pub fn fork(&self) -> Self {
        Self(History { began_at: now(), ..self.0.clone() })
    }

    /// Nobody may write to the tables meanwhile.
    pub async fn finish(mut self, url: &str) -> Result<History> {
        let (source, slot) = (connect(&url.parse()?).await?, Self::SLOT);
        let sql = format!(
            "SELECT data FROM pg_logical_slot_peek_binary_changes('{slot}', NULL, NULL, \
             'proto_version', '1', 'publication_names', '{slot}', 'messages', 'true')"
        );
        let mut messages = std::pin::pin!(source.query_raw(&sql, [0; 0]).await?);
        let mut decoder = Decoder::default();
        while let Some(message) = messages.try_next().await? {
            decoder.feed(message.get::<_, Vec<u8>>(0).into())?;
        }
        self.0.notes.taken.extend(decoder.notes);
        decoder.transactions.retain(|transaction| !transaction.changes.is_empty());
        source.batch_execute(&format!("SELECT pg_drop_replication_slot('{slot}')")).await?;
        let after = read_tables(&source).await?;
        Ok(History { transactions: decoder.transactions, after, ended_at: now(), ..self.0 })
    }
}

/// A session that prints values as the protocol requires.
pub(crate) async fn connect(config: &Config) -> Result<Client> {
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    let settings = "SET bytea_output = hex; SET DateStyle = 'ISO, DMY'; SET TimeZone = UTC; \
        SET extra_float_digits = 1; SET IntervalStyle = iso_8601; SET jit = off; \
        SET max_parallel_workers_per_gather = 0";
    client.batch_execute(settings).await?;
    Ok(client)
}

async fn read_tables(source: &Client) -> Result<Vec<Table>> {
    let keys = "SELECT relname::text, array_agg(attname::text ORDER BY array_position(conkey, attnum)) \
        FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid \
        JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) \
        WHERE contype = 'p' AND relnamespace = 'public'::regnamespace GROUP BY 1 ORDER BY 1";
    let mut tables = Vec::new();
    for row in source.query(keys, &[]).await? {
        let name: String = row.get(0);
        let (columns, rows) = read_text(source, &format!("SELECT * FROM {name}")).await?;
        tables.push(Table { name, key: row.get(1), columns, rows });
    }
    Ok(tables)
}

/// The names of a statement's columns, and its rows as Postgres prints them.
pub(crate) async fn read_text(database: &Client, sql: &str) -> Result<(Vec<String>, Vec<Cells>)> {
    let (mut names, mut rows) = (Vec::new(), Vec::new());
    for message in database.simple_query(sql).await? {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                names = columns.iter().map(|column| column.name().to_owned()).collect();
            }
            SimpleQueryMessage::Row(row) => {
                rows.push((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect());
            }
            _ => {}
        }
    }
    Ok((names, rows))
}
