//! Chooses where a client's stream starts, if the client asks for subsets before it has an offset.
//!
//! It may send several such requests at once, and any request or reply may be delayed for any time. It keeps the rows
//! of every reply, and the offset of the last to arrive. So **every start that it can be given must have been chosen
//! before any of its subsets is read.** A node cannot tell which requests are one client's, but the client can tell it
//! that reading may have begun: when a request that had a handle gets a 409, Electric's client names that handle as
//! `expired_handle` in all its later requests. A 409 to a request without a handle leaves that parameter alone.
//!
//! 1. A request without a handle gets a 409 that *offers* a start, and records the `expired_handle` that it had.
//! 2. If the offer comes back with that parameter unchanged, no subset has been asked for under rule 3 yet. A second
//!    409 *confirms* the start, and so changes the parameter.
//! 3. Once the parameter has changed, the subset is read at the end of the source's log. Its reply has a confirmed
//!    start: the one in the handle, or the one in `expired_handle` if the handle is an offer that came too late.
//!
//! Any other client is given [`NO_START`], which makes its stream refetch. There is only one stream, so the start that
//! its 409 names needs no agreement. That would do for all clients, but after a refetch TanStack DB loads every row for
//! an ordered query.

use std::fmt;

use sv_model::Position;
use sv_serve::Handle;

use crate::handle;

/// A handle that no node accepts for a stream.
pub const NO_START: &str = "no-start";

/// The note on the handle in a 409 to a client that wants only changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    Offered(Position, Round),
    Confirmed(Position, Round),
    OfStream(Position),
}

/// A hash of the `expired_handle` that a client had before its first subset. Its offers all have the same one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Round(u64);

/// What to do with a request for a subset that has no offset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Offer {
        round: Round,
        /// Another stream of the shape has had a 409. Streams in one page share the parameter, so that one may still
        /// change it and mislead rule 2. The start is then put some seconds back, as a second defence.
        follows_another: bool,
    },
    Confirm(Handle, Start),
    /// Read at the end of the source's log, and start the stream here.
    ReadAhead(Handle, Position),
    /// Read here, and start the stream here too.
    ReadAt(Handle, Position),
    /// Read at the end of the source's log, and answer with [`NO_START`].
    ReadWithoutStart,
}

impl Step {
    /// Takes the request's `handle` and `expired_handle`.
    pub fn of(given: Option<&str>, expired: Option<&str>) -> Step {
        let hash = blake3::hash(expired.unwrap_or_default().as_bytes());
        let now = Round(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")));
        match (given.and_then(Start::parse), expired.and_then(Start::parse)) {
            (None, _) => Step::Offer { round: now, follows_another: expired.is_some() },
            (Some((handle, Start::OfStream(at))), _) => Step::ReadAt(handle, at),
            (Some((handle, Start::Offered(at, round))), _) if round == now => {
                Step::Confirm(handle, Start::Confirmed(at, round))
            }
            (Some((handle, Start::Confirmed(at, round))), _) if round != now => Step::ReadAhead(handle, at),
            // Only the 409 that confirms an offer makes it the expired handle.
            (Some((_, Start::Offered(_, round))), Some((handle, Start::Offered(at, its))))
                if its == round =>
            {
                Step::ReadAhead(handle, at)
            }
            _ => Step::ReadWithoutStart,
        }
    }
}

impl Start {
    /// Reads a handle that has a start.
    pub fn parse(text: &str) -> Option<(Handle, Start)> {
        let mut parts = handle::note(text)?.split('-');
        let at = Position(parts.next()?.parse().ok()?);
        let start = match (parts.next(), parts.next().and_then(|round| round.parse().ok()).map(Round)) {
            (None, _) => Start::OfStream(at),
            (Some("offered"), Some(round)) => Start::Offered(at, round),
            (Some("confirmed"), Some(round)) => Start::Confirmed(at, round),
            _ => return None,
        };
        Some((handle::parse(text)?, start))
    }
}

impl fmt::Display for Start {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Start::Offered(at, Round(round)) => write!(f, "{at}-offered-{round}"),
            Start::Confirmed(at, Round(round)) => write!(f, "{at}-confirmed-{round}"),
            Start::OfStream(at) => write!(f, "{at}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use sv_model::TableId;
    use sv_serve::Identity;

    use super::*;

    enum Message {
        /// With its `handle` and `expired_handle`.
        Request(Option<String>, Option<String>),
        /// With the request's handle and the next.
        Conflict(Option<String>, String),
    }

    /// Some streams of one shape share their `expired_handle`, as in one page. Their messages arrive in any order, and
    /// the log moves at every step. Returns whether no start is later than any rows of its stream.
    fn run(seed: u64, streams: usize, rewind: u64) -> bool {
        let identity = Identity { epoch: Default::default(), query: 1, version: 1, since: Position(0) };
        let handle = Handle {
            identity,
            incarnation: Default::default(),
            table: TableId(1),
            salt: 0,
            paths: 0,
            takes_upserts: false,
        };
        let random = &mut StdRng::seed_from_u64(seed);
        let is_remembered = random.random_bool(0.9);
        let (mut handles, mut expired) = (vec![None::<String>; streams], None);
        let (mut starts, mut reads) = (vec![Vec::new(); streams], vec![Vec::new(); streams]);
        let mut flying = Vec::new();
        for head in (1..60).map(Position) {
            if flying.is_empty() || random.random_bool(0.2) {
                let stream = random.random_range(0..streams);
                flying.push((stream, 0, Message::Request(handles[stream].clone(), expired.clone())));
            }
            let (stream, conflicts, message) = flying.swap_remove(random.random_range(0..flying.len()));
            let (given, named) = match message {
                Message::Request(given, named) => (given, named),
                Message::Conflict(used, next) => {
                    assert!(conflicts < 2, "seed {seed}");
                    expired = used.filter(|_| is_remembered).or(expired);
                    handles[stream] = Some(next.clone());
                    flying.push((stream, conflicts + 1, Message::Request(Some(next), expired.clone())));
                    continue;
                }
            };
            let start = match Step::of(given.as_deref(), named.as_deref()) {
                Step::Offer { round, follows_another } => Start::Offered(
                    Position(head.0.saturating_sub(rewind * u64::from(follows_another))),
                    round,
                ),
                Step::Confirm(_, start) => start,
                step => {
                    reads[stream].push(head);
                    match step {
                        Step::ReadAhead(_, start) => starts[stream].push(start),
                        _ => assert!(streams > 1 || !is_remembered, "a needless refetch, seed {seed}"),
                    }
                    continue;
                }
            };
            flying.push((stream, conflicts, Message::Conflict(given, handle::text_with_note(handle, start))));
        }
        starts.iter().zip(&reads).all(|(starts, reads)| starts.iter().max() <= reads.iter().min())
    }

    #[test]
    fn no_start_is_later_than_any_rows_whatever_the_delays() {
        (0..10_000).for_each(|seed| assert!(run(seed, 1, 0), "seed {seed}"));
    }

    #[test]
    fn nor_beside_other_streams_of_the_shape_within_the_rewind() {
        (0..10_000).for_each(|seed| assert!(run(seed, 3, 60), "seed {seed}"));
    }

    #[test]
    #[should_panic(expected = "a start is later than some rows")]
    fn known_issue_another_stream_of_the_shape_can_hide_that_reading_has_begun() {
        assert!((0..10_000).all(|seed| run(seed, 2, 0)), "a start is later than some rows");
    }
}
