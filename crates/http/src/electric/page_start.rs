//! Where a page of a first sync starts, in few enough bytes for a header and a URL.
//!
//! A cursor holds a primary key and a lookup value, and either can be of any length. So an offset holds the latest
//! cursor that was short, and counts the rows that have been sent since. The rows at a position are the same on every
//! node, and in the same order. Any node can therefore read from that cursor, and pass over as many.
//!
//! To do all of that for every page would take quadratic time, so a node remembers the long cursors that it has reached.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sv_model::{Cursor, Position, SourceHistory};
use sv_query::RowsPassed;
use sv_serve::{Identity, Refusal};

use crate::access::cipher::{Cipher, Purpose};
use crate::access::quota::Meter;
use crate::pages::{BufferedRows, PageReader};

/// The most that the keys of an offset's cursor may take. By default nginx accepts 4 KiB of headers in all.
const SHORT_BYTES: usize = 1024;
/// A request gives an empty page if this many reads have found no new row. The next may make twice as many, so a first
/// sync ends even if no node remembers anything.
const FIRST_READS: u64 = 8;
const MOST_REMEMBERED: usize = 1024;
const REMEMBERED_BYTES: usize = 16 << 20;

/// The default is the start of the first page.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PageStart {
    after: Option<Cursor>,
    /// How many of the rows after that cursor the client has.
    sent: u64,
    /// How many requests in a row have got no further.
    tries: u32,
    /// Whether there may be fewer rows than `sent`.
    may_be_short: bool,
}

impl PageStart {
    fn after(cursor: Cursor) -> PageStart {
        PageStart { after: Some(cursor), ..PageStart::default() }
    }

    /// For a client that has the first so many rows, or all if there are fewer.
    pub fn after_first(rows: u32, reader: &PageReader) -> PageStart {
        if !reader.subscription.plan().relations.is_empty() {
            return PageStart::after(RowsPassed { own: rows as usize, further: 0 }.cursor(reader.at));
        }
        PageStart { sent: rows.into(), may_be_short: true, ..PageStart::default() }
    }

    /// An earlier build reads only the form that is a cursor alone, and answers the other with a refetch.
    pub fn encrypt(&self, cipher: &Cipher) -> Vec<u8> {
        match self {
            PageStart { after: Some(cursor), sent: 0, tries: 0, .. } => {
                cipher.encrypt(Purpose::Cursor, cursor)
            }
            _ => cipher.encrypt(Purpose::PageStart, self),
        }
    }

    pub fn decrypt(cipher: &Cipher, encrypted: &[u8]) -> Option<PageStart> {
        let cursor = cipher.decrypt(Purpose::Cursor, encrypted);
        cursor.map(PageStart::after).or_else(|| cipher.decrypt(Purpose::PageStart, encrypted))
    }

    /// Reads the page, and leaves the reader at the cursor from which it did.
    pub async fn read(
        self,
        reader: &mut PageReader,
        known: &KnownCursors,
        meter: Option<Arc<Meter>>,
    ) -> Result<FoundPage, Refusal> {
        let PageStart { after, sent, tries, may_be_short } = self;
        let subscription = &reader.subscription;
        let (identity, history, paths) =
            (subscription.identity(), subscription.history(), subscription.paths());
        let origin = Origin { identity, history, paths, at: reader.at, after };
        // Its pages are folds, which depend on where they end, and so cannot be counted.
        let is_aggregate = subscription.plan().aggregate.is_some();
        let mut passed;
        (passed, reader.after) = known.nearest(&origin, sent);
        let mut reads = 0;
        loop {
            let (rows, more) = reader.read(meter.clone()).await?;
            let reached = passed + rows.count() as u64;
            let skip = (sent.min(reached) - passed) as usize;
            let next = match more {
                // The offset was issued for other rows.
                None if reached < sent && !may_be_short => return Err(Refusal::Refetch("unknown_handle")),
                None => None,
                Some(more) if reached >= sent && key_bytes(&more) <= SHORT_BYTES || is_aggregate => {
                    Some(PageStart::after(more))
                }
                Some(more) => {
                    known.remember(&origin, reached, &more, reader.after.as_ref().filter(|_| reads > 0));
                    reads += 1;
                    let is_spent = meter.as_ref().is_some_and(|meter| meter.is_spent());
                    if reached > sent {
                        Some(PageStart { after: origin.after, sent: reached, tries: 0, may_be_short })
                    } else if reads >= FIRST_READS << tries.min(32) || is_spent {
                        Some(PageStart {
                            after: origin.after,
                            sent,
                            tries: tries.saturating_add(1),
                            may_be_short,
                        })
                    } else {
                        (passed, reader.after) = (reached, Some(more));
                        continue;
                    }
                }
            };
            return Ok(FoundPage { rows, skip, next });
        }
    }
}

pub struct FoundPage {
    pub rows: BufferedRows,
    /// How many of them the client already has.
    pub skip: usize,
    pub next: Option<PageStart>,
}

fn key_bytes(cursor: &Cursor) -> usize {
    cursor.group.key.encoded().len() + cursor.primary_key.encoded().len()
}

/// All that decides which rows are counted.
#[derive(Clone, PartialEq)]
struct Origin {
    identity: Identity,
    history: SourceHistory,
    paths: u64,
    at: Position,
    after: Option<Cursor>,
}

struct KnownCursor {
    origin: Origin,
    /// The number of rows from the origin through the cursor.
    rows: u64,
    cursor: Cursor,
}

/// The cursors that this node has lately reached, oldest first. It has counted their rows itself, so no offset can put
/// anything false here.
#[derive(Default)]
pub struct KnownCursors(Mutex<VecDeque<KnownCursor>>);

impl KnownCursors {
    /// The furthest cursor that passes at most so many rows, and how many it passes.
    fn nearest(&self, origin: &Origin, rows: u64) -> (u64, Option<Cursor>) {
        let known = self.0.lock();
        let nearest =
            known.iter().filter(|it| it.rows <= rows && it.origin == *origin).max_by_key(|it| it.rows);
        nearest.map_or_else(|| (0, origin.after.clone()), |it| (it.rows, Some(it.cursor.clone())))
    }

    /// A request that passes over many pages `replaces` its own last cursor, so that it does not push out everybody's.
    fn remember(&self, origin: &Origin, rows: u64, cursor: &Cursor, replaces: Option<&Cursor>) {
        if key_bytes(cursor) > REMEMBERED_BYTES {
            return;
        }
        let mut known = self.0.lock();
        known.retain(|it| it.origin != *origin || (it.cursor != *cursor && Some(&it.cursor) != replaces));
        known.push_back(KnownCursor { origin: origin.clone(), rows, cursor: cursor.clone() });
        let mut bytes: usize = known.iter().map(|it| key_bytes(&it.cursor)).sum();
        while bytes > REMEMBERED_BYTES || known.len() > MOST_REMEMBERED {
            bytes -= known.pop_front().map_or(0, |oldest| key_bytes(&oldest.cursor));
        }
    }
}
