//! The `electric-cursor`, which a client puts in its next URL.
//!
//! That URL must differ from the last, or a cache would repeat its response. Otherwise the cursor is the coarse time, so
//! that clients at one offset share a URL.
//!
//! It also carries the offset's [check value](sv_serve::Serve::check_value). A client keeps its cursor when its offset
//! moves on in some other way, so a hash says which handle and offset the value is for. The cursor is still a number
//! of 63 bits: 15 of the value, 32 of that hash, and 16 of the time.
//!
//! An event stream's client comes back with a later offset, and the cursor from when the stream opened. So that cursor
//! also has the value's position, in 64 higher bits.

use std::time::SystemTime;

use sv_model::Position;
use sv_serve::Handle;

use crate::stream::offset;

const SECONDS: u64 = 20;
const TIME_BITS: u32 = u16::BITS;
const CHECK_SHIFT: u32 = TIME_BITS + u32::BITS;

/// What a client brings back of a position's check value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Check(u16);

impl Check {
    pub fn of(value: u16) -> Check {
        Check(value & (u16::MAX >> 1))
    }
}

/// A cursor that a client has brought.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Brought {
    pub number: u64,
    /// Where its event stream opened, or zero if it is not an event stream's.
    opened_at: Position,
}

impl Brought {
    pub fn parse(text: &str) -> Option<Brought> {
        let cursor: u128 = text.parse().ok()?;
        Some(Brought { number: cursor as u64, opened_at: Position((cursor >> u64::BITS) as u64) })
    }

    /// The check value that it has for this client, if any, and the position that the value is of.
    pub fn check(self, handle: Handle, offset: Position) -> Option<(Position, Check)> {
        let position = if self.opened_at == Position::default() { offset } else { self.opened_at };
        (position <= offset && (self.number >> TIME_BITS) as u32 == place(handle, position))
            .then_some((position, Check((self.number >> CHECK_SHIFT) as u16)))
    }
}

/// Adds the position at which an event stream opens to its cursor.
pub fn of_events(number: u64, opened_at: Position) -> u128 {
    u128::from(opened_at.0) << u64::BITS | u128::from(number)
}

fn place(handle: Handle, position: Position) -> u32 {
    let place = [offset::hash(handle).to_le_bytes(), position.0.to_le_bytes()];
    u32::from_le_bytes(*blake3::hash(place.as_flattened()).as_bytes().first_chunk().expect("32 bytes"))
}

/// `repeated` is the client's cursor, if its offset has not moved.
pub fn next(checked: Option<(Handle, Position, Check)>, repeated: Option<u64>) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs() / SECONDS);
    let fresh = checked.map_or(now, |(handle, position, Check(value))| {
        u64::from(value) << CHECK_SHIFT
            | u64::from(place(handle, position)) << TIME_BITS
            | u64::from(now as u16)
    });
    let repeated = repeated.filter(|last| checked.is_none() || last >> TIME_BITS == fresh >> TIME_BITS);
    repeated.map_or(fresh, |last| fresh.max(last.wrapping_add(1)))
}
