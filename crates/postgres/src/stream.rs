//! The replication connection: reads the log, and tells Postgres how far it may forget.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::BoxStream;
use metrics::counter;
use sv_model::{Position, TableId, Xid};
use sv_ports::{Anchor, IngestError, SourceEvent};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::catalog_check::{self, Beginning};
use crate::catalog_notices::{CatalogNotices, CatalogWriter};
use crate::client::{Connection, Reader, answered};
use crate::cut_blocks::CutBlocks;
use crate::decoder::Decoder;
use crate::error::{Error, Result};
use crate::gate::{self, Decoded};
use crate::message::EventTable;
use crate::origins::{self, Evidence, StreamedOrigins};
use crate::pgoutput::{Announcement, Frame, Output, POSTGRES_EPOCH_MICROS};
use crate::replay::{Outline, Replay, RolledBackWrites};
use crate::savepoints::Savepoints;
use crate::session::SessionState;
use crate::skipping::{self, Holder};
use crate::spool::{Origin, Spools};
use crate::stuck::{self, Stuck};
use crate::unsent;

/// How often a status update is sent. Each asks for a reply, which is how an idle source shows that it is alive.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// How long a session that has lost its slot waits to hear why, before it ends.
const LAST_MESSAGE_PATIENCE: Duration = Duration::from_millis(100);
/// The connection counts as lost after this many unanswered status updates, which is five seconds. It is a count
/// and not a time, so that a pause of this process is not blamed on Postgres.
const MAX_UNANSWERED: u32 = 25;
/// The same for a copy of the slot, which the monitor does not watch, and which has huge values to print.
const MAX_UNANSWERED_BY_COPY: u32 = 300;
/// The source's clock is passed on once it has moved this far.
const CLOCK_TICK_MICROS: u64 = 100_000;
/// How many reads of the socket may be queued for the gate. When the queue is full, the walsender waits.
const QUEUED_READS: usize = 16;
/// How much of the stream is read while the catalog is checked. Beyond that, the walsender waits.
const READ_AHEAD_BYTES: usize = 1 << 20;
/// This many take 16 MB. The limit is reached only if the monitor is not answered, and reading then stops until it
/// is.
const MAX_PENDING_COMMITS: usize = 1 << 20;

pub fn spawn(
    (connection, holder): (Connection, Option<Holder>),
    session: Arc<SessionState>,
    stuck: Stuck,
    spools: Spools,
    has_spool_failed: Arc<AtomicBool>,
) -> BoxStream<'static, Result<Vec<SourceEvent>, IngestError>> {
    let (sender, decoded) = mpsc::channel(QUEUED_READS);
    let (shared, started_at) = (session.clone(), session.acquired.primary.server.started_at);
    tokio::spawn(async move {
        let mut status = interval(STATUS_INTERVAL);
        status.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stream = Stream {
            connection,
            holder,
            session: &shared,
            sender: &sender,
            status,
            position: shared.acquired.start,
            sent_micros: None,
            unsent_micros: 0,
            told_micros: 0,
            spools,
            cut_blocks: CutBlocks::default(),
            origins: StreamedOrigins::default(),
            replay_turn: Arc::new(Semaphore::new(1)),
            announced: HashMap::default(),
            decoded: Decoded::default(),
            commits: Vec::new(),
        };
        let error = tokio::select! {
            Err(error) = shared.during(stream.run()) => error,
            () = sender.closed() => Error::SlotTaken,
        };
        stuck.note(&error, started_at, stream.position);
        has_spool_failed.store(matches!(error, Error::Spool(_)), Ordering::Relaxed);
        let is_explained = matches!(error, Error::Server { .. });
        shared.end(error);
        // The session may have failed only because the walsender had, with an error that it will meet again.
        if !is_explained && let Ok(Some(error)) = answered(stream.unread_error()).await {
            tracing::warn!(%error, "the walsender had failed");
            stuck.note(&error, started_at, stream.position);
        }
    });
    let mut receiver = gate::spawn(decoded, session.clone());
    let events = futures::stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok);
    events.chain(futures::stream::once(async move { Err(session.reason_ended()) })).boxed()
}

struct Stream<'a> {
    connection: Connection,
    /// It is set if `connection` has only a copy of the slot.
    holder: Option<Holder>,
    session: &'a SessionState,
    sender: &'a mpsc::Sender<Decoded>,
    status: Interval,
    /// Everything up to here has been decoded.
    position: Position,
    /// When the newest message was sent, by the source's clock.
    sent_micros: Option<i64>,
    /// The last such time that was passed on.
    told_micros: i64,
    /// How long after its commit the newest transaction of this read was sent.
    unsent_micros: i64,
    spools: Spools,
    cut_blocks: CutBlocks,
    origins: StreamedOrigins,
    replay_turn: Arc<Semaphore>,
    /// The last announcement of each table to arrive, in a block or not. It is the one that Postgres thinks we have.
    announced: HashMap<TableId, Announcement>,
    /// What has been decoded and not yet handed on, and the commits in it.
    decoded: Decoded,
    commits: Vec<(Position, Xid)>,
}

/// Why decoding has stopped before the end of what has arrived.
enum Stop {
    /// A transaction that came in blocks has committed.
    StreamedCommit(Anchor),
    /// The next commit may be a migration.
    CatalogWriter(CatalogWriter),
    /// A copy of the slot has failed on the change that is at this position.
    Unprintable(Position),
}

impl Stream<'_> {
    async fn run(&mut self) -> Result<Infallible> {
        let session = self.session;
        let mut catalog = session.catalog.subscribe();
        self.keeping_alive(async { catalog.wait_for(Option::is_some).await.is_ok() }).await?;
        let installation = &session.acquired.installation;
        let event_table =
            EventTable { table: installation.catalog_events, history: installation.secret.clone() };
        let (catalog, catalog_at) = session.first_catalog.get().expect("it has been followed");
        let mut decoder = Decoder::new(event_table, catalog, *catalog_at, self.position);
        let Beginning { probe, inferred, is_check_due, passed, .. } =
            self.checking(catalog_check::begin(session)).await?;
        session.passed_before.get_or_init(|| passed);
        let mut notices = CatalogNotices::new(session, probe);
        decoder.expect(inferred);
        if is_check_due {
            decoder.expect(self.checking(notices.check_first(self.position)).await?);
        }
        let mut last_read = 0;
        loop {
            let stop = self.decode(&mut decoder, &mut notices)?;
            notices.verify(self.commits.iter().map(|(_, xid)| *xid))?;
            self.connection.note_commit(std::mem::take(&mut self.unsent_micros));
            self.sent_micros.into_iter().for_each(|sent| self.connection.note_read(last_read, sent));
            self.hand_on(&mut decoder).await?;
            last_read = match stop {
                Some(Stop::StreamedCommit(anchor)) => self.replay(anchor, &mut decoder).await.map(|()| 0)?,
                Some(Stop::CatalogWriter(writer)) => {
                    decoder.expect(self.checking(notices.check(&writer, self.position)).await?);
                    0
                }
                Some(Stop::Unprintable(change)) => self.skip(change, &mut decoder).await.map(|()| 0)?,
                // A check has read ahead, and a copy that has failed will send nothing more.
                None if self.connection.has_message() => 0,
                None => self.read().await?,
            };
            self.decoded.bytes += last_read;
        }
    }

    /// Ends the open transaction as if it had truncated every table that it wrote to from this change on.
    async fn skip(&mut self, change: Position, decoder: &mut Decoder) -> Result<()> {
        let anchor = decoder.transaction().ok_or_else(|| Error::CannotSkip("it had not begun".into()))?;
        if let Err(too_many) =
            self.holder.as_mut().expect("only a copy is skipped in").count_skip(anchor.position)
        {
            // If Postgres does not hear of it, this ingester's own verdict still stands.
            _ = self.keeping_alive(stuck::give_up(self.session, anchor.position)).await;
            return Err(too_many);
        }
        if !decoder.is_in_catalog(anchor) {
            let tables = unsent::tables(self.session, anchor, change, decoder.followed());
            let tables = Vec::from_iter(self.keeping_alive(tables).await?.map_err(skipping::obstacle)?);
            tracing::warn!(?tables, "Postgres cannot stream a change, so these tables' clients refetch");
            decoder.decode(Output::Truncate(tables), change, &mut self.decoded.events)?;
        }
        decoder.decode(Output::Commit, anchor.position, &mut self.decoded.events)?;
        self.commits.push((anchor.position, anchor.xid));
        self.position = anchor.position;
        let holder = self.holder.as_ref().expect("only a copy is skipped in");
        self.connection = holder.open_copy(&self.session.acquired, self.position).await?;
        Ok(())
    }

    /// Waits for a check of the catalog. One that fails ends the session, but is not held against the slot as an error
    /// of the stream is.
    async fn checking<T>(&mut self, check: impl Future<Output = Result<T>>) -> Result<T> {
        let session = self.session;
        let outcome = tokio::select! {
            biased;
            outcome = check => outcome,
            Err(error) = self.read_ahead() => return Err(error),
        };
        // A check finds only that the walsender has gone. What it sent last says why.
        if outcome.is_err()
            && self.holder.is_none()
            && session.has_lost_slot.load(Ordering::SeqCst)
            && let Ok(Ok(Some(cause))) =
                tokio::time::timeout(LAST_MESSAGE_PATIENCE, self.unread_error()).await
        {
            return Err(cause);
        }
        outcome.map_err(|error| {
            session.end(error);
            Error::SessionEnded(session.reason_ended())
        })
    }

    /// Skips to the error that ended the walsender, if there is one. It reads on only if the slot is known to be lost,
    /// since a walsender that still has it must be closed at once.
    async fn unread_error(&mut self) -> Result<Option<Error>> {
        if self.holder.take().is_some() {
            return Ok(None);
        }
        loop {
            while let Some((tag, body)) = self.connection.buffered() {
                if tag == b'E' {
                    return Ok(Some(body.into_error()));
                }
            }
            if !self.session.has_lost_slot.load(Ordering::SeqCst) {
                return Ok(None);
            }
            self.connection.read_more().await?;
        }
    }

    /// Reads without decoding, so that a connection that has gone silent is noticed meanwhile.
    async fn read_ahead(&mut self) -> Result<Infallible> {
        while self.connection.buffered_bytes() < READ_AHEAD_BYTES {
            match self.read().await {
                Ok(count) => self.decoded.bytes += count,
                Err(Error::StreamSilent) => return Err(Error::StreamSilent),
                // What has been read may say why the connection ended.
                Err(_) => break,
            }
        }
        self.keeping_alive(std::future::pending()).await
    }

    async fn hand_on(&mut self, decoder: &mut Decoder) -> Result<()> {
        let (session, sender) = (self.session, self.sender);
        while let Some(holder) = self.holder.as_mut().filter(|holder| holder.position < self.position) {
            tokio::select! {
                biased;
                _ = self.status.tick() => self.ask_for_answer().await?,
                heard = holder.hear() => heard.map(|()| self.session.unanswered.store(0, Ordering::Relaxed))?,
            }
        }
        let partition_writes = decoder.take_partition_writes();
        if !partition_writes.is_empty() {
            self.checking(catalog_check::check_partitions(session, &partition_writes)).await?;
        }
        session.carried.lock().extend(decoder.take_carried());
        session.pending_commits.lock().advance(self.position, self.commits.drain(..));
        session.decoded.send_replace(self.position);
        if !self.decoded.events.is_empty() {
            let decoded = std::mem::take(&mut self.decoded);
            let _ = self.keeping_alive(sender.send(decoded)).await?;
        }
        while session.pending_commits.lock().len() > MAX_PENDING_COMMITS {
            self.keeping_alive(tokio::time::sleep(STATUS_INTERVAL)).await?;
        }
        Ok(())
    }

    /// Decodes all that has arrived, unless it must stop sooner.
    fn decode(&mut self, decoder: &mut Decoder, notices: &mut CatalogNotices<'_>) -> Result<Option<Stop>> {
        let events = &mut self.decoded.events;
        let mut tell_time = |sent: i64, events: &mut Vec<SourceEvent>| {
            if sent.abs_diff(self.told_micros) >= CLOCK_TICK_MICROS {
                self.told_micros = sent;
                events.push(SourceEvent::Clock(sent.saturating_add(POSTGRES_EPOCH_MICROS)));
            }
        };
        while let Some((tag, mut body)) = self.connection.buffered() {
            match tag {
                b'd' => {}
                b'N' => {
                    // Every commit brings a notice, which must not make the load seem greater.
                    self.decoded.bytes = self.decoded.bytes.saturating_sub(body.0.len());
                    match notices.read(body.field(b'M')) {
                        Some(writer) => return Ok(Some(Stop::CatalogWriter(writer))),
                        None => continue,
                    }
                }
                b'E' => {
                    let error = body.into_error();
                    let change = skipping::unprintable_change(&error).filter(|_| self.holder.is_some());
                    return change.map(|change| Some(Stop::Unprintable(change))).ok_or(error);
                }
                b'c' | b'C' => return Err(Error::StreamEnded),
                _ => continue,
            }
            match body.u8()? {
                b'w' => {
                    let (lsn, _end_of_log) = (Position(body.u64()?), body.u64()?);
                    let sent = *self.sent_micros.insert(body.u64()? as i64);
                    let frame = Frame::parse(body, self.spools.is_in_block())?;
                    if let Frame::Whole(Output::Begin(anchor)) | Frame::StreamCommit(anchor) = &frame {
                        self.unsent_micros =
                            sent.saturating_add(POSTGRES_EPOCH_MICROS).saturating_sub(anchor.committed_at);
                        tell_time(sent, events);
                    }
                    match frame {
                        Frame::Whole(Output::Origin) if self.spools.is_in_block() => {
                            self.origins.note_origin()
                        }
                        Frame::Whole(output) => {
                            if let (Output::Commit, Some(begun)) = (&output, decoder.transaction()) {
                                self.commits.push((begun.position, begun.xid));
                                self.position = begun.position;
                            } else if let Output::Relation(announcement) = &output {
                                self.announced.insert(announcement.table, announcement.clone());
                            }
                            decoder.decode(output, lsn, events)?;
                        }
                        Frame::BlockStart(xid) => {
                            self.origins.note_block(xid, lsn);
                            self.spools.start_block(xid);
                        }
                        Frame::InBlock { writer, kind, rest } => {
                            let origin = Origin { lsn, writer };
                            let output = Output::parse_body(kind, Reader(rest))?;
                            if let Output::Change(table, _) = output {
                                self.origins.note_row((!decoder.is_event_table(table)).then_some(table), lsn);
                            }
                            match output {
                                Output::Change(table, change)
                                    if !decoder.is_event_table(table)
                                        && let Some(tuples) = change.tuples()? =>
                                {
                                    let guess = |announcement| decoder.guess_key_columns(announcement);
                                    let key_columns =
                                        || self.announced.get(&table).map(guess).unwrap_or_default();
                                    self.spools.push_change(origin, (table, change, tuples), key_columns)?;
                                }
                                output => {
                                    if let Output::Relation(announcement) = output {
                                        self.announced.insert(announcement.table, announcement);
                                    }
                                    self.spools.push_message(origin, kind, rest)?;
                                }
                            }
                        }
                        Frame::BlockEnd => self.cut_blocks.note_end(self.spools.end_block()?, lsn),
                        Frame::SavepointAbort(xid) => {
                            self.cut_blocks.note_rollback(xid, decoder.definitions())
                        }
                        Frame::StreamAbort(xid) => {
                            self.cut_blocks.remove(xid);
                            self.origins.remove(xid);
                            self.spools.abort(xid);
                        }
                        Frame::StreamCommit(anchor) => return Ok(Some(Stop::StreamedCommit(anchor))),
                    }
                }
                b'k' => {
                    // A keepalive gives the position at which the next record starts, and that record may be a
                    // commit.
                    let complete = Position(body.u64()?).before();
                    let sent = *self.sent_micros.insert(body.u64()? as i64);
                    if decoder.transaction().is_none() {
                        tell_time(sent, events);
                        self.position = self.position.max(decoder.limit_progress(complete));
                        events.push(SourceEvent::Progress(self.position));
                    }
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// Makes the events that this transaction would have made if Postgres had sent it whole, but with its changes
    /// sorted. One that has nothing left but what was rolled back would not have been sent at all.
    async fn replay(&mut self, anchor: Anchor, decoder: &mut Decoder) -> Result<()> {
        let evidence = self.origins.remove(anchor.xid);
        let Some(blocks) = self.cut_blocks.remove(anchor.xid) else { return Ok(()) };
        // The changes of a transaction that is in the catalog are not used.
        if !decoder.is_in_catalog(anchor) {
            self.keeping_alive(blocks.check(self.session, anchor.xid, decoder.definitions())).await??;
        }
        let Some(spooled) = self.spools.commit(anchor.xid) else { return Ok(()) };
        let is_replicated = matches!(evidence, Evidence::Replicated);
        if let Evidence::Wrote(tables) = evidence
            && self.checking(origins::can_write(self.session, &tables)).await?
        {
            return Err(Error::BlocksInDoubt("it may have been replicated from another database"));
        }
        counter!("sharedview_source_streamed_transactions_total").increment(1);
        let turn =
            self.keeping_alive(self.replay_turn.clone().acquire_owned()).await?.expect("it is never closed");
        let mut outline = Outline::of(&spooled)?;
        let mut replay = Replay::new(anchor, is_replicated, spooled, self.spools.directory.clone(), turn);
        let (mut savepoints, mut tables, session) = (Savepoints::default(), BTreeSet::new(), self.session);
        while let Some(records) = outline.next_part()? {
            self.hand_on(decoder).await?;
            let writers = records.iter().map(|record| record.origin.writer);
            let subtransactions = writers.filter(|xid| *xid != anchor.xid).collect();
            self.keeping_alive(savepoints.look_up(session, subtransactions)).await??;
            for record in records {
                tables.extend(replay.take(record, &savepoints, decoder, &mut self.decoded.events)?);
            }
            // The queue may never be full, and Postgres must still hear from us.
            self.keeping_alive(tokio::task::yield_now()).await?;
        }
        // Postgres may not announce these partitions again, so it is not known which later changes are to them.
        let RolledBackWrites { writes, has_unprepared } = replay.take_rolled_back_writes();
        let writes = Vec::from_iter(writes.into_values());
        if has_unprepared || !self.checking(catalog_check::are_known(session, &writes)).await? {
            let problem = "a savepoint that was rolled back wrote to a partition that is not known";
            return Err(Error::Spool(std::io::Error::other(problem)));
        }
        // A rolled-back write gives up its lock, so the table may have been altered and announced again since.
        for table in tables {
            decoder.decode(
                Output::Relation(self.announced[&table].clone()),
                anchor.position,
                &mut Vec::new(),
            )?;
        }
        decoder.skip_change();
        if decoder.transaction().is_some() {
            let events = &mut self.decoded.events;
            decoder.decode(Output::Commit, anchor.position, events)?;
            if replay.has_changes() {
                events.insert(events.len() - 1, SourceEvent::Sorted(Arc::new(replay)));
            }
            self.commits.push((anchor.position, anchor.xid));
            self.position = anchor.position;
        }
        Ok(())
    }

    async fn read(&mut self) -> Result<usize> {
        self.session.unanswered.store(0, Ordering::Relaxed);
        loop {
            tokio::select! {
                biased;
                _ = self.status.tick() => self.ask_for_answer().await?,
                count = self.connection.read_more() => return count,
            }
        }
    }

    async fn ask_for_answer(&mut self) -> Result<()> {
        self.send_status().await?;
        let limit = if self.holder.is_some() { MAX_UNANSWERED_BY_COPY } else { MAX_UNANSWERED };
        match self.session.unanswered.fetch_add(1, Ordering::Relaxed) >= limit {
            true => Err(Error::StreamSilent),
            false => Ok(()),
        }
    }

    /// Postgres ends a walsender that it does not hear from, even if that is only because ingest is busy.
    async fn keeping_alive<T>(&mut self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = std::pin::pin!(wait);
        loop {
            tokio::select! {
                biased;
                outcome = &mut wait => return Ok(outcome),
                _ = self.status.tick() => self.send_status().await?,
            }
        }
    }

    async fn send_status(&mut self) -> Result<()> {
        let acknowledged = Position(self.session.acknowledged.load(Ordering::Relaxed));
        let forgettable = acknowledged.min(self.session.pending_commits.lock().visible_through());
        let forgettable = {
            let mut carried = self.session.carried.lock();
            carried.retain(|span| forgettable < span.end);
            carried.iter().map(|span| span.start).fold(forgettable, Position::min)
        };
        // Postgres expects the position of the first byte that is still wanted.
        let [written, flushed] = [self.position, forgettable].map(|position| (position.0 + 1).to_be_bytes());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        let (time, reply) = ((now - POSTGRES_EPOCH_MICROS).to_be_bytes(), [1]);
        let status = [b"r", &written[..], &flushed, &flushed, &time, &reply].concat();
        if let Some(holder) = &mut self.holder {
            holder.send_status(&status).await?;
        }
        self.connection.send_copy_data(&status).await
    }
}
