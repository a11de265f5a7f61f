//! A migration that no event trigger announced can change values and leave nothing in the stream. So events
//! wait here until a look at the catalog, made after they were read, has found no such migration.
//!
//! This is also where commits are gathered into batches, at a [`Pace`]. Ingest broadcasts what it is given at once, so
//! there is one look for each batch.

use std::convert::Infallible;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::Deserialize;
use sv_model::Xid;
use sv_ports::{Pace, SourceEvent};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::{Connection, answered};
use crate::error::{Error, Result};
use crate::session::{Shared, Tenure};
use crate::visibility::Snapshot;

/// Whatever is read during a look shares the next one, up to this much. Then the walsender waits.
const HELD_BYTES: usize = 2 << 20;
/// The time from one look to the next is at least this many times what a look costs the source, however many tables
/// it covers.
const INTERVAL_PER_COST: u32 = 4;
const LONGEST_REST: Duration = Duration::from_millis(100);
/// The least time between looks while nothing is committed.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);
/// While a commit that may be a migration is not visible yet.
const RETRY: Duration = Duration::from_millis(2);
const LOOK: &str = "SELECT @name@.pass($1, $2, $3)";

/// Why events are held, as health reports it.
const COMMIT_INVISIBLE: &str = "a commit that may be a migration is in the WAL but is not visible yet: \
    check that the synchronous standbys are up";
const CATALOG_LOCKED: &str = "a system catalog, or a table of the engine's own, is locked: see pg_locks";

/// Events, and how much of the stream they came from.
#[derive(Default)]
pub struct Decoded {
    pub events: Vec<SourceEvent>,
    pub bytes: usize,
}

/// The answer of `look` in `sql/look.sql`.
#[derive(Deserialize)]
struct Look {
    snapshot: Snapshot,
    secret: String,
    /// Whether the catalog is as it was when it was last found sound.
    is_judged: bool,
    /// A partition or a child can come without any row that is watched being replaced.
    has_parents: bool,
    /// Who has replaced such a row, out of the snapshot's sight.
    changing: Vec<Xid>,
}

impl Look {
    /// Whether the transaction may be a migration that the look missed. One that is neither visible nor among
    /// the events does not matter yet, since no other can have seen it. A subtransaction has a later id.
    fn may_have_missed(&self, xid: Xid) -> bool {
        let may_be_its_own = |changing: &Xid| changing.wrapping_sub(xid) as i32 >= 0;
        !self.snapshot.sees(xid)
            && (!self.is_judged || self.has_parents || self.changing.iter().any(may_be_its_own))
    }
}

pub fn spawn(unchecked: mpsc::Receiver<Decoded>, session: Arc<Shared>) -> mpsc::Receiver<Vec<SourceEvent>> {
    let (sender, checked) = mpsc::channel(1);
    tokio::spawn(async move {
        let error = tokio::select! {
            Err(error) = session.during(run(&session, unchecked, &sender)) => error,
            () = sender.closed() => Error::SlotTaken,
        };
        session.end(error);
    });
    checked
}

async fn run(
    session: &Shared,
    unchecked: mpsc::Receiver<Decoded>,
    checked: &mpsc::Sender<Vec<SourceEvent>>,
) -> Result<Infallible> {
    let connection = Connection::open(&session.target.address).await?;
    let mut looker = Looker { session, connection, cost: Duration::ZERO };
    let mut queue =
        Queue { unchecked, held: Decoded::default(), urgency: Urgency::Progress, is_written: false };
    let [mut rested, mut last_pass] = [Instant::now(); 2];
    let mut pace = Pace::new(session.target.batch_interval, last_pass);
    loop {
        let due = |urgency| match urgency {
            Urgency::Progress => rested.max(last_pass + PROGRESS_INTERVAL),
            Urgency::Changes => rested.max(pace.due()),
            Urgency::Awaited => rested,
        };
        let Decoded { events, bytes } = queue.take(due).await?;
        last_pass = Instant::now();
        pace.note_batch(last_pass, bytes);
        let pass = async {
            let interval = looker.check(&events).await?;
            let _ = checked.send(events).await;
            Ok::<_, Error>(interval)
        };
        rested = Pace::end_of_pause(rested, last_pass, queue.gathering(pass).await?);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Progress,
    Changes,
    /// There is a watermark or a catalog event, for which a request waits, or no room for more.
    Awaited,
}

struct Queue {
    unchecked: mpsc::Receiver<Decoded>,
    held: Decoded,
    urgency: Urgency,
    /// Whether the latest transaction has changed a row.
    is_written: bool,
}

impl Queue {
    async fn take(&mut self, due: impl Fn(Urgency) -> Instant) -> Result<Decoded> {
        while self.held.events.is_empty() || Instant::now() < due(self.urgency) {
            let (due, has_events) = (due(self.urgency), !self.held.events.is_empty());
            tokio::select! {
                biased;
                () = sleep_until(due), if has_events => {}
                received = self.receive() => received?,
            }
        }
        self.urgency = Urgency::Progress;
        Ok(take(&mut self.held))
    }

    /// Keeps the stream moving during the work.
    async fn gathering<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                received = self.receive() => received?,
            }
        }
    }

    async fn receive(&mut self) -> Result<()> {
        if self.held.bytes >= HELD_BYTES {
            std::future::pending::<()>().await;
        }
        let Decoded { events, bytes } = self.unchecked.recv().await.ok_or(Error::SlotTaken)?;
        for event in &events {
            match event {
                SourceEvent::Begin(_) => self.is_written = false,
                SourceEvent::Change(..) => self.is_written = true,
                SourceEvent::Commit if !self.is_written => self.urgency = Urgency::Awaited,
                SourceEvent::Commit => self.urgency = self.urgency.max(Urgency::Changes),
                _ => {}
            }
        }
        self.held.events.extend(events);
        self.held.bytes += bytes;
        if self.held.bytes >= HELD_BYTES {
            self.urgency = Urgency::Awaited;
        }
        Ok(())
    }
}

struct Looker<'a> {
    session: &'a Shared,
    connection: Connection,
    /// The time that the last look took the source.
    cost: Duration,
}

impl Looker<'_> {
    /// Returns the least time from the start of this check to the start of the next.
    async fn check(&mut self, events: &[SourceEvent]) -> Result<Duration> {
        loop {
            let earlier_cost = self.cost;
            match answered(self.look()).await {
                Ok(look) => {
                    // One slow look only shows that it had to wait for a core.
                    let cost = self.cost.min(earlier_cost);
                    let interval = (cost * INTERVAL_PER_COST).min(cost + LONGEST_REST);
                    let is_doubtful =
                        |event: &_| matches!(event, SourceEvent::Begin(it) if look.may_have_missed(it.xid));
                    if !events.iter().any(is_doubtful) {
                        self.session.symptoms.lock().gate = None;
                        return Ok(interval);
                    }
                    self.session.symptoms.lock().gate = Some(COMMIT_INVISIBLE);
                    sleep((interval - cost).max(RETRY)).await;
                }
                // Such as a `VACUUM FULL` of the catalog.
                Err(error) if error.is_contention() => {
                    self.session.symptoms.lock().gate = Some(CATALOG_LOCKED);
                    sleep(RETRY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn look(&mut self) -> Result<Look> {
        let Shared { target, tenure: Tenure { slot, walsender, installation, .. }, .. } = self.session;
        let records_limit = if self.session.records_limit.load(Ordering::SeqCst) { "t" } else { "f" };
        let look: Option<(Look, f64)> =
            self.connection.json(&target.sql(LOOK), &[slot, walsender, records_limit]).await?;
        let (mut look, seconds) = look.ok_or(Error::StreamEnded)?;
        self.cost = Duration::try_from_secs_f64(seconds).unwrap_or_default();
        if !look.is_judged {
            look.secret = self.connection.json(&target.sql("SELECT @name@.judge()"), &[]).await?;
        }
        if look.secret != installation.secret {
            return Err(Error::UnannouncedMigration);
        }
        Ok(look)
    }
}
