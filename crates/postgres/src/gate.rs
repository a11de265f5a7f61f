//! A migration that no event trigger announced can change values and leave nothing in the stream. So events
//! wait here until a look at the catalog, made after they were read, has found no such migration.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use sv_log::Xid;
use sv_ports::SourceEvent;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::{Connection, answered};
use crate::error::{Error, Result};
use crate::session::{Shared, Tenure};
use crate::visibility::Snapshot;

/// Whatever is read during a look shares the next one, up to this much. Then the walsender waits.
const HELD_BYTES: usize = 2 << 20;
/// Looks take at most one part in this many of a core of the source, however many tables they cover.
const SHARE: u32 = 10;
const LONGEST_REST: Duration = Duration::from_millis(100);
/// While a commit that may be a migration is not visible yet.
const RETRY: Duration = Duration::from_millis(2);
/// Another server's catalog would prove nothing, so it gives no row.
const LOOK: &str = "SELECT json_build_array(@name@.look(), date_part('epoch', clock_timestamp() - now())) \
    FROM pg_get_replication_slots() WHERE slot_name = $1 AND active_pid = $2";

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
    let mut connection = Connection::open(&session.target.address).await?;
    let mut queue = Queue { unchecked, held: Decoded::default() };
    loop {
        let events = queue.take().await?;
        let pass = async {
            let next_look = check(session, &mut connection, &events).await?;
            let _ = checked.send(events).await;
            // A timer takes a millisecond, however soon it is due.
            if next_look > Instant::now() + Duration::from_millis(1) {
                sleep_until(next_look).await;
            }
            Ok::<_, Error>(())
        };
        tokio::select! {
            biased;
            passed = pass => passed?,
            never = queue.gather() => match never {},
        }
    }
}

struct Queue {
    unchecked: mpsc::Receiver<Decoded>,
    held: Decoded,
}

impl Queue {
    async fn take(&mut self) -> Result<Vec<SourceEvent>> {
        if self.held.events.is_empty() {
            self.held = self.unchecked.recv().await.ok_or(Error::SlotTaken)?;
        }
        Ok(std::mem::take(&mut self.held).events)
    }

    async fn gather(&mut self) -> Infallible {
        while self.held.bytes < HELD_BYTES
            && let Some(more) = self.unchecked.recv().await
        {
            self.held.events.extend(more.events);
            self.held.bytes += more.bytes;
        }
        std::future::pending().await
    }
}

/// Returns when the next look may begin.
async fn check(session: &Shared, connection: &mut Connection, events: &[SourceEvent]) -> Result<Instant> {
    loop {
        let started = Instant::now();
        match answered(look(session, connection)).await {
            Ok((look, cost)) => {
                let next_look = started + (cost * SHARE).min(LONGEST_REST);
                let is_doubtful =
                    |event: &_| matches!(event, SourceEvent::Begin(it) if look.may_have_missed(it.xid));
                if !events.iter().any(is_doubtful) {
                    return Ok(next_look);
                }
                sleep_until(next_look.max(started + RETRY)).await;
            }
            // Such as a `VACUUM FULL` of the catalog.
            Err(error) if error.is_contention() => sleep(RETRY).await,
            Err(error) => return Err(error),
        }
    }
}

/// Also returns the time that it took the source.
async fn look(session: &Shared, connection: &mut Connection) -> Result<(Look, Duration)> {
    let Tenure { slot, walsender, installation, .. } = &session.tenure;
    let look: Option<(Look, f64)> = connection.json(&session.target.sql(LOOK), &[slot, walsender]).await?;
    let (mut look, seconds) = look.ok_or_else(|| Error::Unavailable("the walsender is gone".into()))?;
    if !look.is_judged {
        look.secret = connection.json(&session.target.sql("SELECT @name@.judge()"), &[]).await?;
    }
    if look.secret != installation.secret {
        return Err(Error::Unavailable(
            "a migration changed values, and with no event trigger to say where, every client must refetch"
                .into(),
        ));
    }
    Ok((look, Duration::try_from_secs_f64(seconds).unwrap_or_default()))
}
