//! Keeps the saved log from outrunning a reader that has nothing else to catch up from, as a single process's store.
//!
//! While that reader is far behind, nothing more is saved. The leader's backlog then fills, it stops reading the source,
//! and the slot keeps the rest.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::BoxStream;
use sv_model::{Batch, Epoch, Mark, Position};
use sv_ports::{Log, LogError, LogEvent, ResumePoint};
use tokio::time::Instant;

use crate::BatchLog;

/// The reader may be behind by this fraction of the saved log. It may already have been as far behind when the process
/// started, and after a crash it reads some of the log again.
const SHARE: u64 = 3;
/// A reader that takes nothing new for this long is broken and not slow, so the others no longer wait for it.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Pace {
    /// When the reader last took something new, or had nothing to take. It is `None` if there is no such reader.
    kept_up_at: Option<Instant>,
    /// The furthest that the reader has come.
    place: Option<(Epoch, Mark)>,
    /// The end and the size of each saved payload that the reader has yet to pass, oldest first.
    unread: VecDeque<(Epoch, Mark, u64)>,
    unread_bytes: u64,
}

impl Pace {
    /// Whether to save nothing more for now, in a log that keeps `max_bytes`.
    pub fn must_wait(&self, max_bytes: u64) -> bool {
        self.unread_bytes > max_bytes / SHARE && self.kept_up_at.is_some_and(|at| at.elapsed() < PATIENCE)
    }

    pub fn note_saved(&mut self, epoch: Epoch, end: Mark, bytes: u64, max_bytes: u64) {
        let Some(kept_up_at) = &mut self.kept_up_at else { return };
        if self.unread.is_empty() {
            *kept_up_at = Instant::now();
        }
        self.unread.push_back((epoch, end, bytes));
        self.unread_bytes += bytes;
        // Those of an epoch that has ended will not be read, nor will those that the log has dropped.
        self.forget(|pace, of, _| of != epoch || pace.unread_bytes > max_bytes);
        self.forget_read();
    }

    fn note_read(&mut self, event: &LogEvent) {
        let (epoch, mark) = match event {
            LogEvent::Start(start) => (start.epoch, Mark::whole(start.position)),
            LogEvent::Batch(batch) => (batch.epoch, batch.to),
        };
        // A reader that keeps failing takes the same batches again and again.
        if self.place.is_none_or(|(of, furthest)| of != epoch || furthest < mark) {
            (self.place, self.kept_up_at) = (Some((epoch, mark)), Some(Instant::now()));
            self.forget_read();
        }
    }

    fn forget_read(&mut self) {
        self.forget(|pace, of, end| pace.place.is_some_and(|(epoch, mark)| epoch == of && end <= mark));
    }

    fn forget(&mut self, is_needless: impl Fn(&Pace, Epoch, Mark) -> bool) {
        while let Some(&(epoch, end, bytes)) = self.unread.front()
            && is_needless(self, epoch, end)
        {
            self.unread.pop_front();
            self.unread_bytes -= bytes;
        }
    }
}

/// The log as that reader sees it.
pub struct PacedLog(pub Arc<BatchLog>);

#[async_trait]
impl Log for PacedLog {
    fn follow(&self, from: Option<ResumePoint>) -> BoxStream<'static, LogEvent> {
        let log = self.0.clone();
        log.pace().kept_up_at.get_or_insert_with(Instant::now);
        self.0.follow(from).inspect(move |event| log.pace().note_read(event)).boxed()
    }

    fn before(&self, place: ResumePoint) -> BoxStream<'static, Result<Batch, LogError>> {
        self.0.before(place)
    }

    fn newest(&self, epoch: Epoch) -> Option<Position> {
        self.0.newest(epoch)
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        self.0.current_epoch().await
    }
}
