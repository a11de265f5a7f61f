//! Gathers commits into batches, at a [`Pace`]. Ingest broadcasts what it is given at once, so this is where Postgres
//! is asked once for each batch: to raise the broadcast limit and, in a session that polls, whether the catalog has changed.

use std::convert::Infallible;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use sv_ports::{Pace, SourceEvent};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::catalog_check::Detection;
use crate::catalog_poll::CatalogPoll;
use crate::error::{Error, Result};
use crate::incarnations::raise_broadcast_limit;
use crate::policy_watch::PolicyWatch;
use crate::session::SessionState;
use crate::unwatched::Unwatched;

/// The events that arrive during one check wait for the next, up to this many bytes. Beyond that the walsender
/// waits.
const HELD_BYTES: usize = 2 << 20;
/// The least time between checks while nothing is committed.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);

/// Events, and how much of the stream they came from.
#[derive(Default)]
pub struct Decoded {
    pub events: Vec<SourceEvent>,
    pub bytes: usize,
}

pub fn spawn(
    unchecked: mpsc::Receiver<Decoded>,
    session: Arc<SessionState>,
) -> mpsc::Receiver<Vec<SourceEvent>> {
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
    session: &SessionState,
    unchecked: mpsc::Receiver<Decoded>,
    checked: &mpsc::Sender<Vec<SourceEvent>>,
) -> Result<Infallible> {
    let mut catalog = (session.acquired.detection != Detection::Notices).then(|| CatalogPoll::new(session));
    let (mut policies, mut unwatched) = (PolicyWatch::default(), Unwatched::default());
    let mut queue = Queue { unchecked, held: Decoded::default(), urgency: Urgency::Progress };
    let [mut rested, mut last_pass] = [Instant::now(); 2];
    let mut pace = Pace::of_commits(session.target.batch_interval, last_pass);
    loop {
        let due = |urgency| match urgency {
            Urgency::Progress => rested.max(last_pass + PROGRESS_INTERVAL),
            Urgency::Commits => rested.max(pace.due()),
            Urgency::Full => rested,
        };
        let mut events = queue.take(due).await?.events;
        last_pass = Instant::now();
        pace.note_batch(
            last_pass,
            events.iter().filter(|event| matches!(event, SourceEvent::Commit)).count(),
        );
        let pass = async {
            let interval = match &mut catalog {
                Some(catalog) => catalog.poll(&mut events).await?,
                None => raise_broadcast_limit(session).await.map(|()| Duration::ZERO)?,
            };
            let findings = [policies.find(session, &events).await?, unwatched.find(session, &events).await?];
            events.splice(..0, findings.into_iter().flatten().map(SourceEvent::Found));
            let _ = checked.send(events).await;
            Ok::<_, Error>(interval)
        };
        rested = Pace::end_of_pause(rested, last_pass, queue.gathering(pass).await?);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Progress,
    /// A fill's watermark waits like any other commit. If it cut a batch, the batch's moves would start more fills, and
    /// the stream would break into ever smaller batches.
    Commits,
    /// There is no room for more events.
    Full,
}

struct Queue {
    unchecked: mpsc::Receiver<Decoded>,
    held: Decoded,
    urgency: Urgency,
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

    /// Does the work, and meanwhile goes on receiving events for the next batch.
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
        if events.iter().any(|event| matches!(event, SourceEvent::Commit)) {
            self.urgency = self.urgency.max(Urgency::Commits);
        }
        self.held.events.extend(events);
        self.held.bytes += bytes;
        if self.held.bytes >= HELD_BYTES {
            self.urgency = Urgency::Full;
        }
        Ok(())
    }
}
