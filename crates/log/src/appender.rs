//! Saves the leader's backlog, one record at a time. Each append is a compare-and-swap on the record before.
//!
//! The saved log therefore has no gaps, whoever writes to it, and an append that times out needs no special care. A
//! slow disk makes the records larger, and does not make the saved log fall behind.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use metrics::{counter, histogram};
use parking_lot::Mutex;
use serde::Serialize;
use sv_model::{Catalog, Epoch, Mark, Position, format};
use sv_ports::{Conflict, LogError, Outage, SavedLog, SourceServer, watch};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::backlog::Backlog;
use crate::batch_log::LogContext;
use crate::format::{Envelope, Payload, Pointer, Record, Summary, Tip, piece_bytes, seal, split};
use crate::{Freshness, Records, replay};

const RETRY: Duration = Duration::from_millis(100);
/// While it [waits for a reader](crate::pace), the appender looks this often at how far that has come.
const PACE_CHECK: Duration = Duration::from_millis(10);
/// While the appender has nothing to save, it checks this often that the saved log is still there.
const IDLE_CHECK: Duration = Duration::from_secs(1);
/// An append compares only a sequence number, which a log that has been emptied and refilled can reach again. So after
/// a pause as long as this, the appender reads the last record first.
const END_MAX_AGE: Duration = Duration::from_secs(2);
/// The writer checks this often that the saved catalog is still there. An operator's purge, or a limit on the
/// stream, drops the oldest records without asking, and no reader can start without the catalog.
const CATALOG_CHECK: Duration = Duration::from_secs(2);
/// The appender gives up only after this many signs in a row that the log is lost, because a NATS server that has
/// just been elected can give an old answer for a moment.
const LOSS_SIGHTINGS: u32 = 3;
/// Trimming stops at the saved catalog, and a full disk has no room for another. So it is saved again after this many
/// bytes of batches, or after 32 times its own size if that is more.
const CATALOG_SPACING_BYTES: u64 = 4 << 20;

/// The last record of the saved log.
pub struct End {
    pub sequence: u64,
    pub summary: Summary,
}

impl End {
    /// Appends a payload, in as many records as it takes. `summary` describes the log once the whole payload is in
    /// it.
    pub async fn append(
        &mut self,
        records: &dyn Records,
        payload: Payload,
        content: &(impl Serialize + Sync),
        summary: Summary,
    ) -> Result<Pointer, LogError> {
        let mut pointer = Pointer { start: self.sequence + 1, checksum: 0 };
        for part in split(content, records.max_record_bytes()) {
            pointer.checksum = part.checksum;
            let summary = if part.last { summary.clone() } else { self.summary.clone() };
            let record = Record { summary, payload, start: pointer.start, part };
            self.sequence = records.append(self.sequence, seal(&record)).await?;
            self.summary = record.summary;
        }
        Ok(pointer)
    }

    /// Appends a record that has no batches.
    pub async fn append_summary(&mut self, records: &dyn Records, summary: Summary) -> Result<(), LogError> {
        self.append(records, Payload::Envelopes, &Vec::<Envelope>::new(), summary).await.map(drop)
    }
}

/// The copy of the catalog that new records point to. It is saved again before trimming can remove it.
struct SavedCatalog {
    catalog: Arc<Catalog>,
    pointer: Pointer,
    at: Instant,
    bytes_since: u64,
    /// How many bytes of batches may follow it.
    spacing_bytes: u64,
    checked: Instant,
}

pub struct Appender {
    shared: Arc<LogContext>,
    epoch: Epoch,
    server: SourceServer,
    /// When the last read or append began that found the saved log to be in this epoch and on this server.
    confirmed: Arc<Mutex<Instant>>,
    /// The furthest that the saved log has been seen to reach.
    saved: Mark,
    end: Option<End>,
    /// Where this writer last left the saved log.
    own_tip: Option<Tip>,
    catalog: Option<SavedCatalog>,
    next_append: Instant,
    /// When some records were written, and their sequence numbers, oldest first. The log is trimmed at these.
    milestones: VecDeque<(Instant, u64)>,
}

enum AppendOutcome {
    Appended,
    Early,
    Idle,
    Lost(Conflict),
}

impl Appender {
    pub fn new(shared: Arc<LogContext>, saved: &SavedLog, confirmed: Arc<Mutex<Instant>>) -> Appender {
        Appender {
            shared,
            epoch: saved.checkpoint.epoch,
            server: saved.server,
            confirmed,
            saved: Mark::whole(saved.checkpoint.position),
            end: None,
            own_tip: None,
            catalog: None,
            next_append: Instant::now(),
            milestones: VecDeque::new(),
        }
    }

    pub async fn run(
        mut self,
        backlog: &Mutex<Backlog>,
        published: &Notify,
        released: watch::Sender<Result<Position, LogError>>,
    ) {
        let (mut sightings, mut failures) = (0, 0u32);
        loop {
            match self.step(backlog, &released).await {
                Ok(AppendOutcome::Appended) => (sightings, failures) = (0, 0),
                Ok(AppendOutcome::Early) => sleep_until(self.next_append).await,
                Ok(AppendOutcome::Idle) => {
                    (sightings, failures) = (0, 0);
                    if timeout(IDLE_CHECK, published.notified()).await.is_err() {
                        self.end = None;
                    }
                }
                Ok(AppendOutcome::Lost(why)) if sightings + 1 == LOSS_SIGHTINGS => {
                    *self.shared.last_end.lock() = None;
                    released.send_modify(|released| *released = Err(LogError::Superseded(why)));
                    return;
                }
                Ok(AppendOutcome::Lost(_)) => {
                    sightings += 1;
                    sleep(RETRY).await;
                }
                Err(error) => {
                    counter!("sharedview_log_append_failures_total").increment(1);
                    if failures.is_multiple_of(32) {
                        tracing::warn!(%error, "cannot save the log yet, so the slot is not acknowledged");
                    }
                    self.shared.report_outage(Outage::Log(format!("cannot save the log: {error}")));
                    failures += 1;
                    sleep(RETRY).await;
                }
            }
        }
    }

    /// Saves one payload, if one is due. After any failure `self.end` is `None`, so the next step finds the end
    /// again.
    async fn step(
        &mut self,
        backlog: &Mutex<Backlog>,
        released: &watch::Sender<Result<Position, LogError>>,
    ) -> Result<AppendOutcome, LogError> {
        if self.shared.heard.borrow().forked == Some(self.epoch) {
            return Ok(AppendOutcome::Lost(Conflict::Forked));
        }
        let (records, began) = (self.shared.records.clone(), Instant::now());
        let is_recent = self.confirmed.lock().elapsed() < END_MAX_AGE;
        let mut end = match self.end.take().filter(|_| is_recent) {
            Some(end) => end,
            None => match replay::end(&*records, Freshness::Latest).await? {
                (_, Some(summary)) if summary.tip.epoch != self.epoch => {
                    return Ok(AppendOutcome::Lost(Conflict::NewEpoch));
                }
                (_, Some(summary)) if summary.server != self.server => {
                    return Ok(AppendOutcome::Lost(Conflict::OtherServer));
                }
                (sequence, Some(summary)) => {
                    *self.confirmed.lock() = began;
                    End { sequence, summary }
                }
                (_, None) => return Ok(AppendOutcome::Lost(Conflict::Emptied)),
            },
        };
        let (tip, limit_bytes) = (end.summary.tip, piece_bytes(records.max_record_bytes()));
        self.saved = self.saved.max(tip.to);
        let group = {
            let mut backlog = backlog.lock();
            backlog.settle(tip.to);
            backlog.after(tip.to, limit_bytes)
        };
        if group.as_ref().map_or(self.saved, |(envelopes, ..)| envelopes[0].from) > tip.to {
            return Ok(AppendOutcome::Lost(Conflict::Truncated));
        }
        if self.own_tip != Some(tip)
            && group.as_ref().is_some_and(|(envelopes, ..)| contradicts(&envelopes[0], tip))
        {
            // Stepping down is not enough, since the next leader would be proved against this one's broadcasts.
            self.shared.report_fork(self.epoch);
            return Ok(AppendOutcome::Lost(Conflict::OtherHistory));
        }
        released.send_modify(|released| *released = Ok(tip.releases()));
        // This comes before any append, which a full disk would refuse.
        self.trim(&end).await;
        self.restore_catalog(&mut end).await?;
        let Some((envelopes, catalog, clock)) = group else {
            self.end = Some(end);
            return Ok(AppendOutcome::Idle);
        };

        let max_bytes = self.shared.config.max_bytes;
        if self.shared.pace.lock().must_wait(max_bytes) {
            (self.end, self.next_append) = (Some(end), Instant::now() + PACE_CHECK);
            return Ok(AppendOutcome::Early);
        }
        if Instant::now() < self.next_append && backlog.lock().unsaved_bytes() < limit_bytes {
            self.end = Some(end);
            return Ok(AppendOutcome::Early);
        }

        let started = Instant::now();
        self.next_append = started + self.shared.config.save_interval;
        let bytes = envelopes.iter().map(|envelope| envelope.bytes() as u64).sum();
        let catalog = Some(self.save_catalog(&mut end, catalog, bytes).await?);
        let tip = envelopes.iter().fold(tip, |tip, envelope| tip.merge(envelope.tip));
        let summary =
            Summary { tip, catalog, clock, ..end.summary.clone() }.claimed_by(&self.shared.claimant.lock());
        let record_bytes = bytes + format::encode(&summary).len() as u64;
        end.append(&*records, Payload::Envelopes, &envelopes, summary).await?;
        self.shared.pace.lock().note_saved(tip.epoch, tip.to, record_bytes, max_bytes);
        *self.confirmed.lock() = started;
        histogram!("sharedview_log_append_seconds").record(started.elapsed());
        (self.end, self.own_tip) = (Some(end), Some(tip));
        Ok(AppendOutcome::Appended)
    }

    /// If the saved catalog has gone missing, saves it again, followed by an empty record that points to it.
    async fn restore_catalog(&mut self, end: &mut End) -> Result<(), LogError> {
        let is_due = |saved: &&mut SavedCatalog| {
            end.summary.catalog == Some(saved.pointer) && saved.checked.elapsed() >= CATALOG_CHECK
        };
        let Some(saved) = self.catalog.as_mut().filter(is_due) else { return Ok(()) };
        let records = &*self.shared.records;
        if replay::catalog(records, saved.pointer).await?.is_none() {
            tracing::warn!("the saved log has lost its catalog, perhaps to a purge: writing it again");
            let pointer = end.append(records, Payload::Catalog, &saved.catalog, end.summary.clone()).await?;
            let summary = Summary { catalog: Some(pointer), ..end.summary.clone() };
            end.append_summary(records, summary).await?;
            saved.pointer = pointer;
        }
        saved.checked = Instant::now();
        Ok(())
    }

    async fn save_catalog(
        &mut self,
        end: &mut End,
        catalog: Arc<Catalog>,
        coming_bytes: u64,
    ) -> Result<Pointer, LogError> {
        let config = &self.shared.config;
        if let Some(saved) = &mut self.catalog {
            saved.bytes_since += coming_bytes;
            let current = Arc::ptr_eq(&saved.catalog, &catalog) && end.summary.catalog == Some(saved.pointer);
            if current && saved.at.elapsed() < config.max_age / 16 && saved.bytes_since < saved.spacing_bytes
            {
                return Ok(saved.pointer);
            }
        }
        let unchanged = end.summary.clone();
        let pointer = end.append(&*self.shared.records, Payload::Catalog, &catalog, unchanged).await?;
        let spacing_bytes = CATALOG_SPACING_BYTES.max(32 * format::encode(&catalog).len() as u64);
        self.catalog = Some(SavedCatalog {
            catalog,
            pointer,
            at: Instant::now(),
            bytes_since: coming_bytes,
            spacing_bytes: spacing_bytes.min(config.max_bytes / 16),
            checked: Instant::now(),
        });
        if self.milestones.back().is_none_or(|(at, _)| at.elapsed() >= config.max_age / 16) {
            self.milestones.push_back((Instant::now(), pointer.start));
        }
        Ok(pointer)
    }

    /// The appender trims old records itself. If the storage did it by age, a long enough stop would remove the last
    /// record too, and with it the epoch.
    async fn trim(&mut self, end: &End) {
        let Some(&(at, sequence)) = self.milestones.front() else {
            return self.milestones.push_back((Instant::now(), end.sequence));
        };
        if at.elapsed() > self.shared.config.max_age {
            self.milestones.pop_front();
            let sequence = end.summary.catalog.map_or(0, |catalog| sequence.min(catalog.start));
            if let Err(error) = self.shared.records.trim(sequence).await {
                tracing::warn!(%error, "cannot trim the log");
            }
        }
    }
}

/// Whether the batch follows another transaction than the one that the saved log ends with. A leader has proved its
/// source only against the log as it last read it, and its predecessor or its successor may have saved more since.
fn contradicts(next: &Envelope, end: Tip) -> bool {
    let last = next.decode().ok().and_then(|batch| next.last_at(&batch, end.to));
    end.anchor.position <= end.to.position && last.is_some_and(|last| last != end.anchor)
}
