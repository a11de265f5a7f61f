//! The `electric-cursor`, which a client puts in its next URL.
//!
//! That URL must differ from the last, or a cache would repeat its response. Otherwise the cursor is the coarse time, so
//! that clients at one offset share a URL.
//!
//! An event stream's client makes up an offset that has no [`Witness`], and brings the cursor from when the stream opened.
//! So that cursor also says where it opened, and has part of the witness there. It is a number of 128 bits:
//!
//! ```text
//! 64: the position │ 1: set │ 31: of the witness │ 16: of the handle's hash │ 16: of the time
//! ```

use std::time::SystemTime;

use sv_model::{Position, Witness};
use sv_serve::Handle;

use crate::stream::offset;

const SECONDS: u64 = 20;
/// Cursors with the former, sampled check value have a position too, but not this bit.
const HAS_WITNESS: u32 = 1 << 31;

/// A cursor that a client has brought.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Brought {
    number: u64,
    /// Where its event stream opened, or zero if it is not an event stream's.
    opened_at: Position,
}

impl Brought {
    pub fn parse(text: &str) -> Option<Brought> {
        let cursor: u128 = text.parse().ok()?;
        Some(Brought { number: cursor as u64, opened_at: Position((cursor >> u64::BITS) as u64) })
    }

    /// Where the client's stream opened, if the cursor has the witness there. A client may keep it through a refetch.
    pub fn opened_at(self, handle: Handle) -> Option<Position> {
        let has_witness = (self.number >> u32::BITS) as u32 & HAS_WITNESS != 0;
        let is_own = || (self.number >> u16::BITS) as u16 == offset::hash(handle) as u16;
        (self.opened_at != Position::default() && has_witness && is_own()).then_some(self.opened_at)
    }

    pub fn has(self, witness: Witness) -> bool {
        (self.number >> u32::BITS) as u32 == part_of(witness)
    }
}

fn part_of(witness: Witness) -> u32 {
    witness.number() as u32 | HAS_WITNESS
}

/// `repeated` is the client's cursor, if its offset has not moved.
pub fn next(repeated: Option<Brought>) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs() / SECONDS);
    repeated.map_or(now, |last| now.max(last.number.wrapping_add(1)))
}

/// Adds the place at which an event stream opens to its cursor.
pub fn of_events(next: u64, handle: Handle, opened_at: Position, witness: Witness) -> u128 {
    let high = u128::from(opened_at.0) << u32::BITS | u128::from(part_of(witness));
    high << u32::BITS | u128::from(offset::hash(handle) as u16) << u16::BITS | u128::from(next as u16)
}
