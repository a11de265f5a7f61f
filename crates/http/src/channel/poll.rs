//! A channel as a long poll, for a client that cannot read a response before its end.
//!
//! A poll is a channel [by POST](super::post) that the node ends as soon as the client has something to act on. The next
//! poll resumes as any connection does, so no node keeps anything between two, and every rule on access is the same.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use serde::Deserialize;
use sv_serve::ShapeId;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::encoding::encode;
use super::frames::{Close, NodeFrame};
use crate::link::orders::Encoding;
use crate::transport::gzip::Gzip;
use crate::transport::problem::Problem;

/// How long a poll waits for shapes that are catching up. Proxies commonly give up after 30 s.
const PATIENCE: Duration = Duration::from_secs(20);
/// How the frames with rows begin. They may be of any length, so they are not parsed.
const WITH_ROWS: [&[u8]; 2] = [br#"data: {"type":"changes","#, br#"data: {"type":"page","#];

/// What a request's query string asks of a poll.
#[derive(Clone, Copy)]
pub struct Poll {
    /// Whether it waits for changes, or else ends once the client is current.
    waits: bool,
    /// It ends with the frame that takes it past this length, even within a transaction.
    most_bytes: usize,
}

impl Poll {
    /// Returns `None` if the request is for a stream.
    pub fn of(query: Option<&str>) -> Result<Option<Poll>, Problem> {
        let (mut waits, mut most_bytes) = (None, usize::MAX);
        for (name, value) in form_urlencoded::parse(query.unwrap_or_default().as_bytes()) {
            match (&*name, &*value) {
                ("poll", "now" | "news") => waits = Some(value == "news"),
                ("poll", _) => return Err(Problem::invalid("poll", "it must be `now` or `news`")),
                ("most_bytes", _) => {
                    most_bytes =
                        value.parse().map_err(|_| Problem::invalid("most_bytes", "it must be a number"))?
                }
                _ => {}
            }
        }
        Ok(waits.map(|waits| Poll { waits, most_bytes }))
    }

    /// Passes on the uncompressed `writes` of a channel that has so many shapes, until the poll is over.
    pub fn answer(
        self,
        mut writes: BoxStream<'static, Bytes>,
        shapes: usize,
        wants_gzip: bool,
    ) -> BoxStream<'static, Bytes> {
        let (sender, receiver) = mpsc::channel(1);
        // A link may write past a channel that runs in its connection's task, and the poll must see every frame.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let (mut progress, mut gzip) = (Progress::new(self, shapes), wants_gzip.then(Gzip::default));
            let mut compress = |text: Bytes| gzip.as_mut().map_or(text.clone(), |it| it.piece(&text).into());
            let mut last = Bytes::new();
            while let Some(text) = writes.next().await {
                if progress.read(&text) {
                    let closed = [NodeFrame::Closed(Close::Done("the poll has ended"))];
                    last = [text, encode(&closed, Encoding::Events, &mut None)].concat().into();
                    break;
                } else if sender.send(compress(text)).await.is_err() {
                    return;
                }
            }
            // The next poll must find this one's shapes gone from their user's limits.
            drop(writes);
            let last = [compress(last), gzip.map(Gzip::end).unwrap_or_default().into()].concat();
            _ = sender.send(last.into()).await;
        }));
        let next = |(mut receiver, task): (mpsc::Receiver<Bytes>, _)| async {
            Some((receiver.recv().await?, (receiver, task)))
        };
        stream::unfold((receiver, task), next).boxed()
    }
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Frame {
    Checkpoint {
        #[serde(default)]
        behind: bool,
        #[serde(default)]
        joined: Vec<Joined>,
    },
    Heartbeat,
    Ended,
    Closed,
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct Joined {
    id: ShapeId,
}

/// What the client has been sent so far.
struct Progress {
    poll: Poll,
    shapes: usize,
    deadline: Instant,
    bytes: usize,
    /// The line that has yet to end, or only its beginning if it has rows.
    line: Vec<u8>,
    joined: BTreeSet<ShapeId>,
    has_rows: bool,
    has_ended_shape: bool,
    has_checkpoint: bool,
    /// Whether rows have followed the last checkpoint.
    is_in_transaction: bool,
    /// Whether the poll is to end, once no transaction is under way.
    is_due: bool,
    is_closed: bool,
}

impl Progress {
    fn new(poll: Poll, shapes: usize) -> Progress {
        Progress {
            poll,
            shapes,
            deadline: Instant::now() + PATIENCE,
            bytes: 0,
            line: Vec::new(),
            joined: BTreeSet::new(),
            has_rows: false,
            has_ended_shape: false,
            has_checkpoint: false,
            is_in_transaction: false,
            is_due: false,
            is_closed: false,
        }
    }

    /// Returns whether the poll ends after this write. A channel is never silent for long, so it needs no timer.
    fn read(&mut self, write: &[u8]) -> bool {
        let has_rows = |line: &[u8]| WITH_ROWS.iter().any(|start| line.starts_with(start));
        for part in write.split_inclusive(|byte| *byte == b'\n') {
            if !has_rows(&self.line) {
                self.line.extend_from_slice(if has_rows(part) { &part[..part.len().min(32)] } else { part });
            }
            if !part.ends_with(b"\n") {
                continue;
            }
            let line = std::mem::take(&mut self.line);
            if has_rows(&line) {
                (self.has_rows, self.is_in_transaction) = (true, true);
            } else if let Some(Ok(frame)) = line.strip_prefix(b"data: ").map(serde_json::from_slice) {
                self.note(frame);
            }
        }
        self.bytes += write.len();
        let is_over = self.is_due && !self.is_in_transaction || self.bytes > self.poll.most_bytes;
        is_over && !self.is_closed && write.ends_with(b"\n\n")
    }

    /// A poll waits for all its shapes to join, or one that is slower than the others' changes never would.
    fn note(&mut self, frame: Frame) {
        let had_all = self.joined.len() >= self.shapes;
        match frame {
            Frame::Checkpoint { behind, joined } => {
                self.joined.extend(joined.iter().map(|it| it.id));
                (self.has_checkpoint, self.is_in_transaction) = (true, false);
                let has_news = self.has_rows || !self.poll.waits && !behind;
                self.is_due |= had_all || self.joined.len() >= self.shapes && has_news;
            }
            Frame::Heartbeat => {
                self.is_due |= had_all;
                // The checkpoint of the rows that have been sent may be held up for any time.
                self.is_in_transaction &= Instant::now() < self.deadline;
            }
            Frame::Ended => self.has_ended_shape = true,
            Frame::Closed => self.is_closed = true,
            Frame::Other => {}
        }
        self.is_due |= self.has_ended_shape && self.has_checkpoint || Instant::now() >= self.deadline;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROWS: &str = r#"{"type":"changes","id":1,"messages":[]}"#;
    const FIRST: &str = r#"{"type":"checkpoint","position":"1","joined":[{"id":1}]}"#;
    const BEHIND: &str = r#"{"type":"checkpoint","position":"1","behind":true,"joined":[{"id":1}]}"#;
    const SECOND: &str = r#"{"type":"checkpoint","position":"2","joined":[{"id":2}]}"#;
    const LATER: &str = r#"{"type":"checkpoint","position":"3"}"#;
    const HEARTBEAT: &str = r#"{"type":"heartbeat"}"#;
    const ENDED: &str = r#"{"id":2,"type":"ended"}"#;

    #[test]
    fn a_poll_ends_with_the_first_frame_that_its_client_can_act_on() {
        let polls: &[(&str, usize, &[&str])] = &[
            ("poll=now", 1, &[HEARTBEAT, FIRST]),
            ("poll=now", 1, &[BEHIND, LATER]),
            ("poll=news", 1, &[FIRST, LATER]),
            ("poll=news", 1, &[FIRST, HEARTBEAT]),
            ("poll=news", 1, &[ROWS, BEHIND]),
            ("poll=news", 1, &[FIRST, ROWS, HEARTBEAT, ROWS, LATER]),
            ("poll=now", 2, &[ROWS, FIRST, ROWS, LATER, HEARTBEAT, SECOND]),
            ("poll=news", 2, &[ENDED, FIRST]),
            ("poll=news", 2, &[FIRST, ENDED]),
            ("poll=now&most_bytes=60", 1, &[ROWS, ROWS]),
        ];
        for (query, shapes, frames) in polls {
            let mut progress = Progress::new(Poll::of(Some(query)).unwrap().unwrap(), *shapes);
            // A long frame comes in several writes.
            let mut read = |frame: &&str| {
                let text = format!("data: {frame}\n\n");
                assert!(!progress.read(&text.as_bytes()[..10]));
                progress.read(&text.as_bytes()[10..])
            };
            assert_eq!(frames.iter().position(&mut read), Some(frames.len() - 1), "{query} {frames:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_poll_waits_only_so_long_for_a_shape_to_join() {
        let mut progress = Progress::new(Poll { waits: false, most_bytes: usize::MAX }, 2);
        assert!(!progress.read(format!("data: {FIRST}\n\n").as_bytes()));
        tokio::time::advance(PATIENCE).await;
        assert!(progress.read(format!("data: {LATER}\n\n").as_bytes()));
    }
}
