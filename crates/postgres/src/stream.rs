//! The replication connection: reads the log, and tells Postgres how far it may forget.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::stream::BoxStream;
use sv_model::{Position, Xid};
use sv_ports::{IngestError, SourceEvent};
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::client::Connection;
use crate::decoder::Decoder;
use crate::error::{Error, Result};
use crate::gate::{self, Decoded};
use crate::message::Channel;
use crate::pgoutput::{Output, POSTGRES_EPOCH_MICROS};
use crate::session::Shared;
use crate::stuck::Stuck;

/// Each status asks for a reply, which is how an idle source shows that it is alive.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// Five seconds' worth. It is a count, so that a pause of our own is not blamed on Postgres.
const MAX_UNANSWERED: u32 = 25;
/// Each is one read of the socket. When they are all waiting, the walsender waits too.
const QUEUED_READS: usize = 16;
/// 16 MB. It is reached only if the monitor is not answered, and reading then stops until it is.
const MAX_DOUBTS: usize = 1 << 20;

pub fn spawn(
    connection: Connection,
    session: Arc<Shared>,
    stuck: Stuck,
) -> BoxStream<'static, Result<Vec<SourceEvent>, IngestError>> {
    let (sender, unchecked) = mpsc::channel(QUEUED_READS);
    let shared = session.clone();
    tokio::spawn(async move {
        let mut status = interval(STATUS_INTERVAL);
        status.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stream =
            Stream { connection, session: &shared, status, position: shared.tenure.start, sent_micros: None };
        let error = tokio::select! {
            Err(error) = shared.during(stream.run(&sender)) => error,
            () = sender.closed() => Error::SlotTaken,
        };
        stuck.note(&error, stream.position);
        shared.end(error);
    });
    let mut receiver = gate::spawn(unchecked, session.clone());
    let events = futures::stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok);
    events.chain(futures::stream::once(async move { Err(session.reason_ended()) })).boxed()
}

struct Stream<'a> {
    connection: Connection,
    session: &'a Shared,
    status: Interval,
    /// Everything up to here has been decoded.
    position: Position,
    /// When the newest message was sent, by the source's clock.
    sent_micros: Option<i64>,
}

impl Stream<'_> {
    async fn run(&mut self, sender: &mpsc::Sender<Decoded>) -> Result<std::convert::Infallible> {
        let session = self.session;
        let mut catalog = session.catalog.subscribe();
        self.keeping_alive(async { catalog.wait_for(Option::is_some).await.is_ok() }).await?;
        let installation = &session.tenure.installation;
        let channel = Channel { table: installation.catalog_events, history: installation.secret.clone() };
        let mut decoder = Decoder::new(channel, session.first_catalog.get().expect("it has been followed"));
        let mut commits = Vec::new();
        let (mut bytes, mut last_read) = (0, 0);
        loop {
            let events = self.decode(&mut decoder, &mut commits)?;
            self.sent_micros.into_iter().for_each(|sent| self.connection.note_read(last_read, sent));
            session.doubts.lock().advance(self.position, commits.drain(..));
            session.decoded.send_replace(self.position);
            if !events.is_empty() {
                let _ = self
                    .keeping_alive(sender.send(Decoded { events, bytes: std::mem::take(&mut bytes) }))
                    .await?;
            }
            while session.doubts.lock().len() > MAX_DOUBTS {
                self.keeping_alive(tokio::time::sleep(STATUS_INTERVAL)).await?;
            }
            last_read = self.read().await?;
            bytes += last_read;
        }
    }

    /// Decodes all that has arrived.
    fn decode(
        &mut self,
        decoder: &mut Decoder,
        commits: &mut Vec<(Position, Xid)>,
    ) -> Result<Vec<SourceEvent>> {
        let mut events = Vec::new();
        while let Some((tag, mut body)) = self.connection.buffered() {
            match tag {
                b'd' => {}
                b'E' => return Err(body.into_error()),
                b'c' | b'C' => return Err(Error::StreamEnded),
                _ => continue,
            }
            match body.u8()? {
                b'w' => {
                    let (lsn, _end_of_log) = (Position(body.u64()?), body.u64()?);
                    self.sent_micros = Some(body.u64()? as i64);
                    let output = Output::parse(body)?;
                    if let (Output::Commit, Some(begun)) = (&output, decoder.transaction()) {
                        commits.push((begun.position, begun.xid));
                        self.position = begun.position;
                    }
                    decoder.decode(output, lsn, &mut events)?;
                }
                b'k' => {
                    // It names where the next record starts, and that record may be a commit.
                    let complete = Position(body.u64()?).before();
                    self.sent_micros = Some(body.u64()? as i64);
                    if decoder.transaction().is_none() {
                        self.position = self.position.max(complete);
                        events.push(SourceEvent::Progress(self.position));
                    }
                }
                _ => {}
            }
        }
        Ok(events)
    }

    async fn read(&mut self) -> Result<usize> {
        self.session.unanswered.store(0, Ordering::Relaxed);
        loop {
            tokio::select! {
                biased;
                _ = self.status.tick() => self.send_status().await?,
                count = self.connection.read_more() => return count,
            }
            if self.session.unanswered.fetch_add(1, Ordering::Relaxed) >= MAX_UNANSWERED {
                return Err(Error::StreamSilent);
            }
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
        let forgettable = acknowledged.min(self.session.doubts.lock().visible_through());
        // Postgres names the first byte that is still wanted.
        let [written, flushed] = [self.position, forgettable].map(|position| (position.0 + 1).to_be_bytes());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        let (time, reply) = ((now - POSTGRES_EPOCH_MICROS).to_be_bytes(), [1]);
        self.connection
            .send_copy_data(&[b"r", &written[..], &flushed, &flushed, &time, &reply].concat())
            .await
    }
}
