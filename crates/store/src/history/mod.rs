//! Changes by group and position.
//!
//! Each change is stored once, in a compressed [`Segment`], and indexed under every group that it touches.
//! Nothing is ever rewritten, and retention removes whole files. The history does not know which of its
//! shards it is complete for: that is the replica's business.

mod files;
mod index;
mod merge;
mod record;
mod retention;
mod segment;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use files::Files;
pub use merge::{Changes, Query};
use parking_lot::{Mutex, RwLock};
use record::Order;
pub use record::{Filed, Record, each_group};
pub use retention::Manifest;
use segment::Segment;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Group, Position};
use sv_ports::group_hash;

use crate::Config;
use crate::disk::DiskError;

/// A segment is closed at either of these. The first bounds the memory of its index, to about 20 MB.
const SEGMENT_POSTINGS: usize = 900_000;
const SEGMENT_BYTES: u64 = 64 << 20;
/// Sealing is left to the next save, unless so many segments are waiting for it.
const MAX_CLOSED: usize = 2;

pub struct History {
    files: Files,
    config: Config,
    segments: RwLock<Segments>,
    /// By [`Origin`].
    appending: [Mutex<Option<Appending>>; 2],
    /// The node's uptime when it was last told. Whoever seals has this.
    sealing: Mutex<Duration>,
}

#[derive(Default)]
struct Segments {
    /// Changes at or before this position may be gone.
    floor: Position,
    next_file: u64,
    /// Ascending by last position, which is given.
    sealed: Vec<(Position, Arc<Segment>)>,
    unsealed: Vec<Arc<Segment>>,
    /// Those of the unsealed that take no more records.
    closed: Vec<Arc<Segment>>,
    /// Below the floor, but their files may still be in use.
    retired: Vec<Arc<Segment>>,
}

/// Each has a segment of its own to append to, since they are at different places in the log.
#[derive(Clone, Copy)]
pub enum Origin {
    Log,
    Peer,
}

struct Appending {
    segment: Arc<Segment>,
    last: Order,
    /// The uptime when retention first saw it.
    seen_at: Option<Duration>,
}

/// How far an export has come. It means nothing once the history has been closed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bookmark {
    file: u64,
    block: u32,
    /// Files begun since the export did are left out. Otherwise two nodes that copy from each other would
    /// each go on exporting what it had just imported.
    end: Option<u64>,
}

impl History {
    pub fn append(&self, origin: Origin, mut records: Vec<Filed>) -> Result<(), DiskError> {
        records.sort_by(|one, other| one.order.cmp(&other.order));
        let mut slot = self.appending[origin as usize].lock();
        for Filed { record, order, groups } in records {
            // The next part of a large transaction is sorted only within itself.
            if slot.as_ref().is_some_and(|appending| order <= appending.last) {
                self.close(&mut slot)?;
            }
            let appending = slot.get_or_insert_with(|| self.begin_segment(&order));
            appending.last = order;
            let (postings, bytes) = appending.segment.push(&self.files, &record, &groups)?;
            if postings >= SEGMENT_POSTINGS || bytes >= SEGMENT_BYTES.min(self.config.max_history_bytes / 8) {
                self.close(&mut slot)?;
            }
        }
        drop(slot);
        if self.segments.read().closed.len() > MAX_CLOSED {
            self.seal_closed(&self.sealing.lock())
        } else {
            Ok(())
        }
    }

    /// No more records are expected from there for now.
    pub fn finish(&self, origin: Origin) -> Result<(), DiskError> {
        self.close(&mut self.appending[origin as usize].lock())
    }

    fn begin_segment(&self, first: &Order) -> Appending {
        let mut segments = self.segments.write();
        let segment = Arc::new(Segment::new(segments.next_file, first.0));
        segments.next_file += 1;
        segments.unsealed.push(segment.clone());
        Appending { segment, last: first.clone(), seen_at: None }
    }

    fn close(&self, slot: &mut Option<Appending>) -> Result<(), DiskError> {
        let Some(Appending { segment, .. }) = slot.take() else { return Ok(()) };
        segment.flush(&self.files)?;
        self.segments.write().closed.push(segment);
        Ok(())
    }

    fn seal_closed(&self, now: &Duration) -> Result<(), DiskError> {
        let closed = std::mem::take(&mut self.segments.write().closed);
        for segment in closed {
            segment.seal(&self.files, *now)?;
            let last = segment.extent().last;
            let mut segments = self.segments.write();
            segments.unsealed.retain(|other| !Arc::ptr_eq(other, &segment));
            let place = segments.sealed.partition_point(|(other, _)| *other <= last);
            segments.sealed.insert(place, (last, segment));
        }
        Ok(())
    }

    pub fn floor(&self) -> Position {
        self.segments.read().floor
    }

    /// The segments that have anything after the position, and perhaps a few more.
    fn reaching_past(&self, position: Position) -> Vec<Arc<Segment>> {
        let segments = self.segments.read();
        let sealed = &segments.sealed[segments.sealed.partition_point(|(last, _)| *last <= position)..];
        sealed.iter().map(|(_, segment)| segment).chain(&segments.unsealed).cloned().collect()
    }

    /// True only if none of the groups has changed since the position. It reads no file.
    pub fn is_quiet(&self, groups: &[Group], after: Position) -> bool {
        let hashes: SmallVec<[u64; 16]> = groups.iter().map(group_hash).collect();
        let quiet = |segment: &Arc<Segment>| {
            // The segment's lock must be given back before it is taken again.
            let last = segment.extent().last;
            last <= after || segment.first_suspect(&hashes, merge::next(after)).is_none()
        };
        self.reaching_past(after).iter().rev().all(quiet)
    }

    pub fn changes<'a>(&'a self, query: Query<'a>) -> Changes<'a> {
        Changes::new(&self.files, self.reaching_past(query.after), query)
    }

    /// Visits the records in `(after, through]` a block at a time, starting at the bookmark. If the visitor
    /// breaks, it returns where to go on from.
    pub fn export(
        &self,
        (after, through): (Position, Position),
        from: Bookmark,
        mut visit: impl FnMut(Vec<Record>) -> ControlFlow<()>,
    ) -> Result<Option<Bookmark>, DiskError> {
        let mut segments: Vec<_> =
            self.reaching_past(after).into_iter().map(|s| (s.extent().file, s.clone())).collect();
        segments.sort_by_key(|(file, _)| *file);
        let end = from.end.unwrap_or_else(|| self.segments.read().next_file);
        for (file, segment) in segments.into_iter().filter(|(file, _)| (from.file..end).contains(file)) {
            for block in if file == from.file { from.block } else { 0 }..u32::MAX {
                let mut records = segment.read(&self.files, block)?;
                if records.first().is_none_or(|first| first.position > through) {
                    break;
                }
                records.retain(|record| after < record.position && record.position <= through);
                if visit(records).is_break() {
                    return Ok(Some(Bookmark { file, block: block + 1, end: Some(end) }));
                }
            }
        }
        Ok(None)
    }
}
