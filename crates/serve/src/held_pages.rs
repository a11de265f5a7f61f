//! Bounds the pages of catch-up that clients hold.
//!
//! A client keeps its page for as long as it takes to read it, which a stalled one never does. Making others wait for
//! that memory would let a few such clients stop every resume. So when the memory is used up, a client is given only
//! the start of its page, and asks for the rest when it has read that.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sv_engine::{Event, Progress};

use crate::requests::CaughtUp;

/// Whole pages may take this many times `buffer_bytes`.
const BUFFERS: usize = 4;
/// Any client may have this much of a page, and at least one event.
const SLICE_BYTES: usize = 512 << 10;

pub(crate) struct HeldPages {
    limit_bytes: usize,
    /// The pages that are larger than a slice, with their sizes. Those that nobody holds any more are yet to be removed.
    pages: Mutex<Vec<(Weak<[Event]>, usize)>>,
}

/// Roughly the memory of an event: two rows, and an encoding that is larger than either.
fn bytes_of(event: &Event) -> usize {
    512 + 3 * event.candidate.row_bytes()
}

impl HeldPages {
    pub fn new(buffer_bytes: usize) -> HeldPages {
        HeldPages { limit_bytes: buffer_bytes.saturating_mul(BUFFERS), pages: Mutex::default() }
    }

    /// Returns the page, or as much of it as its client may hold.
    pub fn hand_over(&self, (events, reached): CaughtUp) -> CaughtUp {
        let (mut bytes, mut in_slice) = (0, 1);
        for (index, event) in events.iter().enumerate() {
            bytes += bytes_of(event);
            if bytes <= SLICE_BYTES {
                in_slice = index + 1;
            }
        }
        if in_slice >= events.len() || self.admit(&events, bytes) {
            return (events, reached);
        }
        metrics::counter!("sharedview_evictions_total", "reason" => "catch_up").increment(1);
        let (last, next) = (&events[in_slice - 1], &events[in_slice]);
        let reached = match last.candidate.position {
            position if position < next.candidate.position => Progress::Through(position),
            _ => last.progress(),
        };
        (events[..in_slice].into(), reached)
    }

    fn admit(&self, events: &Arc<[Event]>, bytes: usize) -> bool {
        let (pages, page) = (&mut *self.pages.lock(), Arc::downgrade(events));
        pages.retain(|(page, _)| page.strong_count() > 0);
        if pages.iter().any(|(held, _)| held.ptr_eq(&page)) {
            return true;
        }
        let has_room = pages.iter().map(|(_, bytes)| bytes).sum::<usize>() < self.limit_bytes;
        pages.extend(has_room.then_some((page, bytes)));
        has_room
    }
}
