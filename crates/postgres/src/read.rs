//! Filling groups. One statement, in one round trip, reads the rows, reports its snapshot and commits the watermark.
//! `read_sql` writes that statement, and `sql/reads.sql` explains with whose rights it runs. A table with very many
//! partitions takes one for each of its [slices](crate::lock_needs).

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures::StreamExt;
use serde::Deserialize;
use smallvec::SmallVec;
use sv_model::{Column, JsonStep, Key, KeyForm, KeySpec, Position, Row, Table, TypeKind};
use sv_ports::{Fill, FillPart, IngestError, KeysToRead, Priority, Turn};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Connection, answered, array, quote};
use crate::decoder::{Layout, available};
use crate::error::{Error, Result, code};
use crate::lock_budget::Allowance;
use crate::lock_needs::{LockNeeds, Slice};
use crate::locks::QUEUEING_LOCK_TIMEOUT;
use crate::pool::Lease;
use crate::read_sql::{self, KeyPart};
use crate::session::SessionState;
use crate::silence::Watch;
use crate::visibility::Snapshot;

const PART_BYTES: usize = 1 << 20;
/// How long the receiver may take to accept a part. If it stops, it must not keep a connection and a lock for ever.
const READER_TIMEOUT: Duration = Duration::from_secs(30);
const TEXT_OID: u32 = 25;
/// Postgres ends a scan of keys after this long. It holds a snapshot, which keeps vacuum from removing rows.
const KEY_SCAN_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a scan of keys looks for a session that is waiting for its lock.
const GIVE_WAY_INTERVAL: Duration = Duration::from_millis(100);
/// How often a read that waits for room for its locks says that it is advancing.
const WAITING_INTERVAL: Duration = Duration::from_secs(2);
const QUERY_CANCELED: &str = "57014";

/// The statement's last row. Rows are read by name, so it also says what those names meant.
#[derive(Deserialize)]
struct Receipt {
    snapshot: Snapshot,
    watermark: Position,
    walsender: Option<String>,
    money_locale: String,
    table: u32,
    columns: Vec<String>,
    has_unknown_member: bool,
    /// Whether the rows came through a view. Making it fires the application's event triggers, and the rows include what
    /// those wrote, which commits only after the watermark.
    #[serde(default)]
    is_lent: bool,
}

/// Without `keys`, it reads the table's distinct keys in place of rows.
pub async fn start(
    session: Arc<SessionState>,
    table: Arc<Table>,
    by: KeySpec,
    keys: Option<KeysToRead<'_>>,
    priority: Priority,
) -> Result<Fill> {
    let column = |(slot, _): &(_, _)| available(&table).find(|column| column.slot == *slot).cloned();
    let columns: Vec<Column> =
        by.0.iter().map(column).collect::<Option<_>>().ok_or_else(|| changed(&table))?;
    let is_indexed = columns.iter().zip(&by.0).any(|(column, (_, form))| form.is_indexed(column));
    // Live clients are waiting for a move, so it keeps its priority even where Postgres has to scan for its keys.
    let is_scan = columns.is_empty() || !is_indexed && priority != Priority::Move;
    let priority = if is_scan { Priority::Scan } else { priority };
    if !session.locked.lock().admit(table.id, Instant::now()) {
        return Err(Error::TableLocked(table.name.clone()));
    }
    let take_turns = async {
        let turn = session.lock_budget.turn_to_read(table.id, &by, priority).await;
        Ok((turn, session.pool.lease_for_rows(priority).await?))
    };
    let (turn, lease) = session.during(take_turns).await?;
    let is_of_keys = keys.is_none();
    let keys = keys.map_or(Ok(Vec::new()), |keys| keys()).map_err(Error::Outage)?;
    metrics::counter!("sharedview_source_groups_read_total").increment(keys.len() as u64);

    let is_text =
        |cell: Option<&[u8]>| cell.is_some_and(|text| !text.contains(&0) && str::from_utf8(text).is_ok());
    let can_match = |key: &Key| key.cells().count() == columns.len() && key.cells().all(is_text);
    let keys = keys.into_iter().filter(can_match).collect();
    let queueing =
        if is_of_keys { None } else { session.locked.lock().allow_queueing(table.id, Instant::now()) };
    let (parts, mut receiver) = mpsc::channel(2);
    let mut read = Read {
        session: session.clone(),
        table,
        by,
        columns,
        is_indexed,
        keys,
        is_of_keys,
        parts,
        queueing,
        priority,
        slice: None,
        scan_time_left: KEY_SCAN_TIMEOUT,
        has_sent_rows: false,
    };
    // The read has a task of its own, so that the connection is given back even if the fill is never polled.
    tokio::spawn(async move {
        let end = match session.during(read.run(lease, turn)).await {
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
        if !is_of_keys {
            session.symptoms.lock().note_request(&read.table.name, end.as_ref().err());
        }
        let _ = read.parts.send(end).await;
    });
    Ok(futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed())
}

/// Returns once a session waits for one of the backend's locks. Every query of the table queues behind a migration that does.
async fn until_in_the_way(session: &SessionState, backend: &str) {
    let is_awaited = "SELECT to_json(EXISTS (SELECT FROM pg_locks \
        WHERE CASE WHEN locktype = 'relation' AND NOT granted THEN $1::int = ANY (pg_blocking_pids(pid)) END))";
    loop {
        sleep(GIVE_WAY_INTERVAL).await;
        if let Ok(true) = session.call(Priority::Move, is_awaited, &[backend]).await {
            return;
        }
    }
}

fn changed(table: &Table) -> Error {
    Error::TableChanged(table.name.clone())
}

struct Read {
    session: Arc<SessionState>,
    table: Arc<Table>,
    by: KeySpec,
    /// The columns of the key.
    columns: Vec<Column>,
    is_indexed: bool,
    /// A scan of keys has none to look for. If it has several slices, these are the keys that it has sent.
    keys: HashSet<Key>,
    /// Whether it is a scan of all keys.
    is_of_keys: bool,
    /// Set if this is the one read that may wait for a lock.
    queueing: Option<OwnedSemaphorePermit>,
    parts: mpsc::Sender<Result<FillPart, IngestError>>,
    priority: Priority,
    /// The slice that is being read, and the name of its column, if there are several.
    slice: Option<(Slice, String)>,
    scan_time_left: Duration,
    /// Whether any of the slice's rows have been sent. It cannot then start again, since its parts would be from two
    /// snapshots.
    has_sent_rows: bool,
}

impl Read {
    async fn run(&mut self, mut connection: Lease, turn: Option<Turn>) -> Result<FillPart> {
        let session = self.session.clone();
        // A copy is taken now, since the shared list may later lose commits that only a newer snapshot than ours
        // sees.
        let mut pending_commits = session.pending_commits.lock().clone();
        let outcome = self.read_slices(&session, &mut connection).await;
        drop((connection, turn, self.queueing.take()));
        // The next attempt should not be given another connection that was lost with this one.
        if let Err(Error::Timeout) = outcome {
            session.pool.replace_idle().await;
        }
        let (first_snapshot, watermark) = outcome?;
        pending_commits.remove_visible(&first_snapshot);
        session.pending_commits.lock().remove_visible(&first_snapshot);
        // Until the watermark comes through, a failover could still erase a commit that the read saw.
        let _ = session.decoded.subscribe().wait_for(|decoded| *decoded >= watermark).await;
        Ok(FillPart::End { visible_through: pending_commits.visible_through(), watermark })
    }

    /// Returns the first slice's snapshot, and the last one's watermark.
    async fn read_slices(
        &mut self,
        session: &SessionState,
        connection: &mut Connection,
    ) -> Result<(Snapshot, Position)> {
        let needs = session.lock_budget.needs(connection, self.table.id).await?;
        let slices =
            if self.is_of_keys { needs.slices.clone() } else { needs.slices_for(&self.by, self.keys.len()) };
        let column = match needs.column().filter(|_| slices.len() > 1) {
            Some(slot) => Some(self.table.column(slot).ok_or_else(|| changed(&self.table))?.name.to_string()),
            None => None,
        };
        let (mut first_snapshot, mut watermark) = (None, Position::default());
        for slice in slices {
            let _allowance = self.wait_for_room(session, &needs, slice.locks).await?;
            (self.slice, self.has_sent_rows) = (Some(slice).zip(column.clone()), false);
            let began = Instant::now();
            let receipt = self.read_slice(connection).await?;
            self.scan_time_left = self.scan_time_left.saturating_sub(began.elapsed());
            first_snapshot.get_or_insert(receipt.snapshot);
            watermark = receipt.watermark;
            if self.slice.is_some() {
                self.say_it_advances()?;
            }
        }
        Ok((first_snapshot.expect("there is a slice"), watermark))
    }

    async fn wait_for_room<'a>(
        &self,
        session: &'a SessionState,
        needs: &LockNeeds,
        locks: u32,
    ) -> Result<Allowance<'a>> {
        let mut admission = std::pin::pin!(session.lock_budget.admit(needs, locks, self.priority));
        loop {
            match timeout(WAITING_INTERVAL, &mut admission).await {
                Ok(allowance) => return allowance,
                Err(_) => self.say_it_advances()?,
            }
        }
    }

    /// It fails if nobody wants the rows any more.
    fn say_it_advances(&self) -> Result<()> {
        _ = self.parts.try_send(Ok(FillPart::Rows(Vec::new())));
        if self.parts.is_closed() { Err(Error::Abandoned) } else { Ok(()) }
    }

    async fn read_slice(&mut self, connection: &mut Connection) -> Result<Receipt> {
        let key_bytes = self.keys.iter().filter(|_| !self.is_of_keys).map(|key| key.encoded().len()).sum();
        let watch = Watch::of(connection, (self.table.id, self.is_indexed), key_bytes);
        let (session, parts) = (self.session.clone(), self.parts.clone());
        let (backend, is_of_keys) = (connection.backend.to_string(), self.is_of_keys);
        let receipt = tokio::select! {
            biased;
            receipt = self.select_with_retries(connection) => receipt,
            error = watch.lost(&session, &parts) => Err(error),
            () = until_in_the_way(&session, &backend), if is_of_keys => Err(Error::GaveWay),
        };
        // The connection is still ours, so this cannot cancel another read. Closing it ends the statement too, but later.
        if let Err(Error::GaveWay) = receipt {
            _ = session
                .call::<bool>(Priority::Move, "SELECT to_json(pg_cancel_backend($1))", &[&backend])
                .await;
        }
        let receipt = receipt?;

        if receipt.walsender.as_ref() != Some(&self.session.acquired.walsender) {
            return Err(Error::WrongServer);
        }
        if receipt.money_locale != self.session.acquired.money.name {
            self.session.end(Error::MoneyLocaleChanged);
            return Err(Error::MoneyLocaleChanged);
        }
        let has_same_columns = available(&self.table).map(|it| &it.name).eq(&receipt.columns);
        if receipt.table != self.table.id.0 || !has_same_columns || receipt.has_unknown_member {
            return Err(changed(&self.table));
        }
        Ok(receipt)
    }

    /// Two failures can be put right. Postgres reports both before it has found any row.
    async fn select_with_retries(&mut self, connection: &mut Connection) -> Result<Receipt> {
        let key_parts = &self.key_parts(connection).await?;
        let mut is_reader_renewed = false;
        loop {
            let error = match self.select(connection, key_parts).await {
                Ok(receipt) => return Ok(receipt),
                Err(error) if self.has_sent_rows => return Err(error),
                Err(error) => error,
            };
            // Somebody has revoked the rights of the table's reader, or has dropped it.
            let lacks_reader = error.is(code::INSUFFICIENT_PRIVILEGE) || error.is(code::UNDEFINED_FUNCTION);
            if lacks_reader && !is_reader_renewed {
                connection.temporary_functions.remove(&self.table.id.0);
                is_reader_renewed = true;
            } else if error.is(code::DATATYPE_MISMATCH) || error.is(code::UNDEFINED_TABLE) {
                return Err(changed(&self.table));
            } else if self.is_of_keys && error.is(QUERY_CANCELED) {
                let message =
                    format!("the keys of {} take over {KEY_SCAN_TIMEOUT:?} to scan", self.table.name);
                return Err(Error::Server { code: code::REFUSED.into(), message, context: String::new() });
            } else if !(error.is(code::DATA_EXCEPTION) && self.drop_invalid_keys(connection).await?) {
                return Err(error);
            }
        }
    }

    async fn key_parts(&self, connection: &mut Connection) -> Result<Vec<KeyPart>> {
        let mut parts = Vec::new();
        for (column @ Column { ty, .. }, (_, form)) in self.columns.iter().zip(&self.by.0) {
            let name = match ty.kind {
                TypeKind::Builtin => quote(&ty.name),
                _ => connection.json("SELECT to_json(format_type($1, -1))", &[&ty.oid.to_string()]).await?,
            };
            let type_name = if ty.dimensions == 0 { name } else { name + "[]" };
            parts.push(KeyPart { column: column.clone(), form: form.clone(), type_name });
        }
        Ok(parts)
    }

    fn key_column(&self, index: usize) -> impl Iterator<Item = &[u8]> {
        self.keys.iter().map(move |key| key.cells().nth(index).flatten().unwrap_or_default())
    }

    /// Drops the keys that are not valid for their column's type, and so match no row. Returns whether there were
    /// any.
    async fn drop_invalid_keys(&mut self, connection: &mut Connection) -> Result<bool> {
        let hex = |cell: &[u8]| cell.iter().fold("\\x".to_owned(), |hex, byte| hex + &format!("{byte:02x}"));
        let sql = self.session.target.sql("SELECT @name@.invalid_keys($1, $2, $3)");
        let mut invalid = HashSet::<usize>::default();
        for (index, (Column { ty, .. }, (_, form))) in self.columns.iter().zip(&self.by.0).enumerate() {
            let (oid, is_array) = match form {
                _ if form.is_plain() => (ty.oid, ty.dimensions > 0),
                KeyForm::Elements(_) | KeyForm::JsonLeaves => (ty.oid, false),
                // Any text will do as the key, if the database's encoding has its characters.
                _ => (TEXT_OID, false),
            };
            // The same goes for the names in a jsonb path, which are sent with every key.
            let names = match form {
                KeyForm::JsonText(steps) => String::from_iter(steps.iter().filter_map(JsonStep::constant)),
                _ => String::new(),
            };
            let cells = array(self.key_column(index).map(|cell| hex(&[names.as_bytes(), cell].concat())));
            invalid.extend(
                connection
                    .json::<Vec<usize>>(&sql, &[&cells, &oid.to_string(), &is_array.to_string()])
                    .await?,
            );
        }
        let keys = self.keys.iter().enumerate().filter(|(place, _)| !invalid.contains(place));
        self.keys = keys.map(|(_, key)| key.clone()).collect();
        Ok(!invalid.is_empty())
    }

    /// The call that runs a query as the table's reader. The first read on a connection prepares it.
    async fn reader(&self, connection: &mut Connection) -> Result<String> {
        let oid = self.table.id.0;
        if let Some(call) = connection.temporary_functions.get(&oid) {
            return Ok(call.clone());
        }
        let open = self
            .session
            .target
            .sql("SELECT @name@.open_reader($1) FROM @name@.skip_check(), pg_class WHERE oid = $1");
        let opened: Option<(bool, String)> = answered(connection.json(&open, &[&oid.to_string()])).await?;
        let (_, call) = opened.ok_or_else(|| changed(&self.table))?;
        connection.temporary_functions.insert(oid, call.clone());
        Ok(call)
    }

    async fn select(&mut self, connection: &mut Connection, key_parts: &[KeyPart]) -> Result<Receipt> {
        let (condition, arrays) = match self.is_of_keys {
            true => ("true".into(), Vec::new()),
            false => read_sql::condition(key_parts, &Vec::from_iter(&self.keys)),
        };
        let condition = match &self.slice {
            Some((slice, column)) => slice.narrow(&condition, column),
            None => condition,
        };
        let only = self.is_of_keys.then_some(&self.columns[..]);
        let reader = self.reader(connection).await?;
        let sql = read_sql::statement(&self.session.target.name, &self.table, only, &condition, &reader);
        let mut parameters = vec![self.table.name.to_string(), self.session.acquired.slot.clone()];
        parameters.extend(arrays);

        metrics::counter!("sharedview_source_reads_total").increment(1);
        if self.queueing.is_some() {
            connection.set_next_lock_timeout(QUEUEING_LOCK_TIMEOUT)?;
        } else if self.is_of_keys {
            connection.set_next_statement_timeout(&self.scan_time_left.as_millis().max(1).to_string())?;
        }
        connection.send_statement(&sql, &parameters).await?;
        let mut receipt = None;
        loop {
            let (rows, more) = self.next_part(connection, &mut receipt).await?;
            if !rows.is_empty() {
                self.has_sent_rows = true;
                let sent = self.parts.send_timeout(Ok(FillPart::Rows(rows)), READER_TIMEOUT).await;
                sent.map_err(|_| Error::Abandoned)?;
            }
            if !more {
                break;
            }
        }
        let mut receipt = receipt.ok_or_else(|| Error::Protocol("a read without its receipt".into()))?;
        if receipt.is_lent {
            let later = self.session.target.sql("SELECT to_json(@name@.write_watermark())");
            receipt.watermark = connection.json(&later, &[]).await?;
        }
        Ok(receipt)
    }

    async fn next_part(
        &mut self,
        connection: &mut Connection,
        receipt: &mut Option<Receipt>,
    ) -> Result<(Vec<Row>, bool)> {
        let table = self.table.clone();
        let (layout, count) = (Layout::of(&table), available(&table).count());
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while bytes < PART_BYTES {
            let Some(mut cells) = connection.next_row().await? else { return Ok((rows, false)) };
            if let Some(json) = cells.cell()? {
                *receipt =
                    serde_json::from_slice(json).map_err(|error| Error::Protocol(error.to_string()))?;
                continue;
            }
            let row = layout.row((0..count).map(|_| cells.cell()).collect::<Result<SmallVec<[_; 24]>>>()?);
            let is_wanted = match self.is_of_keys {
                true => self.slice.is_none() || self.keys.insert(self.by.key(&row)),
                // Postgres also takes `07` for 7, but that is another group's key.
                false => self.by.keys(&row).iter().any(|key| self.keys.contains(key)),
            };
            if is_wanted {
                bytes += size_of::<Row>() + row.encoded().len();
                rows.push(row);
            }
        }
        Ok((rows, true))
    }
}
