//! Filling groups. One statement, in one round trip, reads the rows, reports its snapshot and commits the watermark.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures::StreamExt;
use serde::Deserialize;
use sv_model::{Column, Key, KeySpec, Position, Row, Table, TypeKind};
use sv_ports::{Fill, FillPart, IngestError, Priority};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, timeout};

use crate::client::{Connection, array, quote};
use crate::decoder::{Layout, available};
use crate::error::{Error, Result, code};
use crate::locks::QUEUEING_LOCK_TIMEOUT;
use crate::pgoutput::Tuple;
use crate::pool::{Lane, Lease};
use crate::session::Shared;
use crate::visibility::Snapshot;

const PART_BYTES: usize = 1 << 20;
/// A reader that stops must not keep a connection, and a lock on the table, for ever.
const READER_TIMEOUT: Duration = Duration::from_secs(30);
/// For Postgres to find the next part's rows. A scan with no index can be silent for long.
const PART_TIMEOUT: Duration = Duration::from_secs(300);

/// The statement's last row. Its snapshot was taken before the message was written, so it saw no later commit.
/// Rows are read by name, so it also says what those names meant: $1 is the table's, $2 the attribute numbers.
const RECEIPT: &str = "json_build_object(\
    'snapshot', pg_current_snapshot()::text, \
    'watermark', pg_logical_emit_message(true, '@name@', '') - '0/0', \
    'walsender', (SELECT active_pid::text FROM pg_get_replication_slots() WHERE slot_name = $3), \
    'money_locale', current_setting('lc_monetary'), \
    'table', $1::regclass::oid::int8, \
    'columns', ARRAY(SELECT attname FROM pg_attribute \
        WHERE attrelid = $1::regclass AND attnum = ANY ($2::int2[]) ORDER BY attnum))";

#[derive(Deserialize)]
struct Receipt {
    snapshot: Snapshot,
    watermark: Position,
    walsender: Option<String>,
    money_locale: String,
    table: u32,
    columns: Vec<String>,
}

pub async fn start(
    session: Arc<Shared>,
    table: Arc<Table>,
    by: KeySpec,
    keys: Vec<Key>,
    priority: Priority,
) -> Result<Fill> {
    let column = |(slot, _): &(_, _)| available(&table).find(|column| column.slot == *slot).cloned();
    let columns: Vec<Column> =
        by.0.iter().map(column).collect::<Option<_>>().ok_or_else(|| changed(&table))?;
    let lane = match priority {
        _ if columns.is_empty() => Lane::Scan,
        Priority::Move => Lane::Urgent,
        _ if columns.iter().any(|column| column.indexed) => Lane::Ordinary,
        _ => Lane::Scan,
    };
    if !session.locked.lock().admit(table.id, Instant::now()) {
        return Err(Error::TableLocked(table.name.clone()));
    }
    let lease = session.during(session.pool.lease(lane)).await?;
    metrics::counter!("sharedview_source_groups_read_total").increment(keys.len() as u64);

    let is_text =
        |cell: Option<&[u8]>| cell.is_some_and(|text| !text.contains(&0) && str::from_utf8(text).is_ok());
    let can_match = |key: &Key| key.cells().count() == columns.len() && key.cells().all(is_text);
    let keys = keys.into_iter().filter(can_match).collect();
    let queueing = session.locked.lock().allow_queueing(table.id, Instant::now());
    let (parts, mut receiver) = mpsc::channel(2);
    let mut read = Read { session: session.clone(), table, by, columns, keys, parts, queueing };
    // A task of its own, so that the connection is given back even if the fill is never polled.
    tokio::spawn(async move {
        let end = match session.during(read.run(lease)).await {
            Err(error) if error.is_contention() => {
                session.locked.lock().note_locked(read.table.id, Instant::now());
                Err(Error::TableLocked(read.table.name.clone()))
            }
            end => {
                session.locked.lock().note_free(read.table.id);
                end
            }
        };
        let end = end.map_err(IngestError::from);
        session.symptoms.lock().note_request(&read.table.name, end.as_ref().err());
        let _ = read.parts.send(end).await;
    });
    Ok(futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed())
}

fn changed(table: &Table) -> Error {
    Error::TableChanged(table.name.clone())
}

struct Read {
    session: Arc<Shared>,
    table: Arc<Table>,
    by: KeySpec,
    /// Those of the key.
    columns: Vec<Column>,
    keys: HashSet<Key>,
    /// Set if this is the one read that may wait for a lock.
    queueing: Option<OwnedSemaphorePermit>,
    parts: mpsc::Sender<Result<FillPart, IngestError>>,
}

impl Read {
    async fn run(&mut self, mut connection: Lease) -> Result<FillPart> {
        let types = self.key_types(&mut connection).await?;
        // Doubts that are settled after this may have been settled by a later snapshot than ours.
        let mut doubts = self.session.doubts.lock().clone();
        let receipt = match self.select(&mut connection, &types).await {
            // Keys are cast before any row is found.
            Err(error)
                if error.is(code::DATA_EXCEPTION)
                    && self.drop_invalid_keys(&mut connection, &types).await? =>
            {
                self.select(&mut connection, &types).await?
            }
            other => other?,
        };
        drop((connection, self.queueing.take()));

        if receipt.walsender.as_ref() != Some(&self.session.tenure.walsender) {
            return Err(Error::WrongServer);
        }
        if receipt.money_locale != self.session.tenure.money.name {
            self.session.end(Error::MoneyLocaleChanged);
            return Err(Error::MoneyLocaleChanged);
        }
        if receipt.table != self.table.id.0 || !available(&self.table).map(|it| &it.name).eq(&receipt.columns)
        {
            return Err(changed(&self.table));
        }
        doubts.settle(&receipt.snapshot);
        self.session.doubts.lock().settle(&receipt.snapshot);
        // Until the watermark comes through, a failover could still erase a commit that the read saw.
        let _ = self.session.decoded.subscribe().wait_for(|decoded| *decoded >= receipt.watermark).await;
        Ok(FillPart::End { visible_through: doubts.visible_through(), watermark: receipt.watermark })
    }

    /// Without modifiers, which would round or cut a key until it matched.
    async fn key_types(&self, connection: &mut Connection) -> Result<Vec<String>> {
        let mut types = Vec::new();
        for Column { ty, .. } in &self.columns {
            let name = match ty.kind {
                TypeKind::Builtin => quote(&ty.name),
                _ => connection.json("SELECT to_json(format_type($1, -1))", &[&ty.oid.to_string()]).await?,
            };
            types.push(if ty.dimensions == 0 { name } else { name + "[]" });
        }
        Ok(types)
    }

    fn key_column(&self, index: usize) -> impl Iterator<Item = &[u8]> {
        self.keys.iter().map(move |key| key.cells().nth(index).flatten().unwrap_or_default())
    }

    /// A key that is no value of its column's type equals nothing. Returns whether there were any.
    async fn drop_invalid_keys(&mut self, connection: &mut Connection, types: &[String]) -> Result<bool> {
        let hex = |cell: &[u8]| cell.iter().fold("\\x".to_owned(), |hex, byte| hex + &format!("{byte:02x}"));
        let sql = self.session.target.sql("SELECT @name@.invalid_keys($1, $2)");
        let mut invalid = HashSet::<usize>::default();
        for (index, name) in types.iter().enumerate() {
            let cells = array(self.key_column(index).map(hex));
            invalid.extend(connection.json::<Vec<usize>>(&sql, &[&cells, name]).await?);
        }
        let keys = self.keys.iter().enumerate().filter(|(place, _)| !invalid.contains(place));
        self.keys = keys.map(|(_, key)| key.clone()).collect();
        Ok(!invalid.is_empty())
    }

    /// The keys are arrays from $4 on, one for each column.
    fn condition(&self, types: &[String]) -> String {
        // The cast is free, and lets a domain over an enum be compared.
        let left = |(column, name): (&Column, &String)| match column.ty.kind {
            TypeKind::Builtin if column.ty.dimensions == 0 => format!("t.{}", quote(&column.name)),
            _ => format!("t.{}::{name}", quote(&column.name)),
        };
        let left = list(self.columns.iter().zip(types).map(left));
        match &self.columns[..] {
            [] => (!self.keys.is_empty()).to_string(),
            [column] if column.ty.dimensions == 0 => format!("{left} = ANY ($4::{}[])", types[0]),
            _ => {
                let right = list(types.iter().enumerate().map(|(index, name)| format!("k{index}::{name}")));
                let arrays = list((0..types.len()).map(|index| format!("${}::text[]", index + 4)));
                let names = list((0..types.len()).map(|index| format!("k{index}")));
                format!("({left}) IN (SELECT {right} FROM unnest({arrays}) k({names}))")
            }
        }
    }

    async fn select(&self, connection: &mut Connection, types: &[String]) -> Result<Receipt> {
        let name = self.table.name.to_string();
        let columns = list(available(&self.table).map(|column| quote(&column.name)));
        let mut sql = format!("SELECT NULL, {columns} FROM {name} t WHERE {}", self.condition(types));
        let nulls = ", NULL".repeat(available(&self.table).count());
        write!(sql, " UNION ALL SELECT {}{nulls}", self.session.target.sql(RECEIPT)).expect("a string grows");
        let numbers = array(available(&self.table).map(|column| (column.slot + 1).to_string()));
        let mut parameters = vec![name, numbers, self.session.tenure.slot.clone()];
        parameters
            .extend((0..types.len()).map(|index| array(self.key_column(index).map(String::from_utf8_lossy))));

        metrics::counter!("sharedview_source_reads_total").increment(1);
        if self.queueing.is_some() {
            connection.set_next_lock_timeout(QUEUEING_LOCK_TIMEOUT)?;
        }
        connection.send_statement(&sql, &parameters).await?;
        let mut receipt = None;
        loop {
            let part = timeout(PART_TIMEOUT, self.next_part(connection, &mut receipt)).await;
            let (rows, more) = part.map_err(|_| Error::Timeout)??;
            if !rows.is_empty() {
                let sent = self.parts.send_timeout(Ok(FillPart::Rows(rows)), READER_TIMEOUT).await;
                sent.map_err(|_| Error::Abandoned)?;
            }
            if !more {
                return receipt.ok_or_else(|| Error::Protocol("a read without its receipt".into()));
            }
        }
    }

    async fn next_part(
        &self,
        connection: &mut Connection,
        receipt: &mut Option<Receipt>,
    ) -> Result<(Vec<Row>, bool)> {
        let (layout, count) = (Layout::of(&self.table), available(&self.table).count());
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES {
            let Some(mut cells) = connection.next_row().await? else { return Ok((rows, false)) };
            if let Some(json) = cells.cell()? {
                *receipt =
                    serde_json::from_slice(json).map_err(|error| Error::Protocol(error.to_string()))?;
                continue;
            }
            let row = layout.row(&(0..count).map(|_| cells.cell()).collect::<Result<Tuple>>()?);
            // Postgres also takes `07` for 7, but that is another group's key.
            if self.keys.contains(&self.by.key(&row)) {
                bytes += size_of::<Row>() + row.encoded().len();
                rows.push(row);
            }
        }
        Ok((rows, true))
    }
}

fn list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}
