//! A migration that no event trigger announced can change values and leave nothing in the stream. So events
//! wait here until a look at the catalog, made after they were read, has found no such migration.
//!
//! They wait for a look just as long as ingest would have made them wait for a batch. Ingest then finds each
//! batch due as it arrives, so there is one look for each, and only the look itself is added to the latency.

use std::convert::Infallible;
use std::mem::{replace, take};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::Deserialize;
use sv_model::Xid;
use sv_ports::SourceEvent;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::{Connection, answered};
use crate::error::{Error, Result};
use crate::session::{Shared, Tenure};
use crate::visibility::Snapshot;

/// Whatever is read during a look shares the next one, up to this much. Then the walsender waits.
const HELD_BYTES: usize = 2 << 20;
/// The rest after a look is at least this many times what it cost the source, however many tables it covered.
const RESTS_PER_COST: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(100);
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
    let mut queue = Queue { unchecked, held: Decoded::default(), haste: Haste::Progress, is_written: false };
    let interval = session.target.batch_interval;
    let [mut rested, mut last_pass, mut last_batch] = [Instant::now(); 3];
    loop {
        let due = |haste| match haste {
            Haste::Progress => rested.max(last_pass + interval),
            Haste::Changes => rested.max(last_batch + interval),
            Haste::Awaited => rested,
        };
        let (events, haste) = queue.take(due).await?;
        let pass = async {
            let rested = looker.check(&events).await?;
            let _ = checked.send(events).await;
            Ok::<_, Error>(rested)
        };
        rested = queue.gathering(pass).await?;
        last_pass = Instant::now();
        if haste > Haste::Progress {
            last_batch = last_pass;
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Haste {
    Progress,
    Changes,
    /// There is a watermark or a catalog event, for which a request waits, or no room for more.
    Awaited,
}

struct Queue {
    unchecked: mpsc::Receiver<Decoded>,
    held: Decoded,
    haste: Haste,
    /// Whether the latest transaction has changed a row.
    is_written: bool,
}

impl Queue {
    async fn take(&mut self, due: impl Fn(Haste) -> Instant) -> Result<(Vec<SourceEvent>, Haste)> {
        while self.held.events.is_empty() || Instant::now() < due(self.haste) {
            let (due, has_events) = (due(self.haste), !self.held.events.is_empty());
            tokio::select! {
                biased;
                () = sleep_until(due), if has_events => {}
                received = self.receive() => received?,
            }
        }
        Ok((take(&mut self.held).events, replace(&mut self.haste, Haste::Progress)))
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
                SourceEvent::Commit if !self.is_written => self.haste = Haste::Awaited,
                SourceEvent::Commit => self.haste = self.haste.max(Haste::Changes),
                _ => {}
            }
        }
        self.held.events.extend(events);
        self.held.bytes += bytes;
        if self.held.bytes >= HELD_BYTES {
            self.haste = Haste::Awaited;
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
    /// Returns when the source has rested from it.
    async fn check(&mut self, events: &[SourceEvent]) -> Result<Instant> {
        loop {
            let earlier_cost = self.cost;
            match answered(self.look()).await {
                Ok(look) => {
                    // One slow look only shows that it had to wait for a core.
                    let rest = (self.cost.min(earlier_cost) * RESTS_PER_COST).min(LONGEST_REST);
                    let is_doubtful =
                        |event: &_| matches!(event, SourceEvent::Begin(it) if look.may_have_missed(it.xid));
                    if !events.iter().any(is_doubtful) {
                        self.session.symptoms.lock().gate = None;
                        return Ok(Instant::now() + rest);
                    }
                    self.session.symptoms.lock().gate = Some(COMMIT_INVISIBLE);
                    sleep(rest.max(RETRY)).await;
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
