//! Chooses where a client's stream starts, if the client asks for subsets before it has an offset.
//!
//! It may send several such requests at once, and any request or reply may be delayed for any time. It keeps the rows
//! of every reply, and the offset of the last to arrive. So **every start that it can be given must have been chosen
//! before any of its subsets is read.** A node cannot tell which requests are one client's, but the client can tell it
//! that reading may have begun: when a request that had a handle gets a 409, Electric's client names that handle as
//! `expired_handle` in all its later requests. A 409 to a request without a handle leaves that parameter alone.
//!
//! 1. A request without a handle gets a 409 that *offers* a start, and records the `expired_handle` that it had.
//! 2. The offer comes back, and gets a second 409, which changes that parameter to a value that it has never had. If it
//!    was unchanged until then, no subset has been asked for under rule 3 yet, and this 409 *confirms* the start.
//!    Otherwise it says that the offer was *late*.
//! 3. Only after that 409 is the subset read, at the end of the source's log. Its reply has the start if that was
//!    confirmed. If not it has no offset, and the client keeps the one that another reply gives it.
//!
//! Streams of one shape in one page share the parameter. Another stream's 409 can make an offer late, but cannot have
//! one confirmed, unless it puts an earlier value back.
//!
//! A stream that has been given no start is told to refetch, and so is that of a client that never names an expired
//! handle. There is only one stream, so the start that its 409 names needs no agreement. That would do for all clients,
//! but after a refetch TanStack DB loads every row for an ordered query.

use std::fmt;

use sv_model::Position;
use sv_serve::Handle;

use crate::stream::handle;

/// A handle that no node accepts for a stream.
pub const NO_START: &str = "no-start";

/// The note on the handle in a 409 to a client that wants only changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    /// The number is random, so that no two offers are alike.
    Offered(Position, Round, u32),
    Confirmed(Position, Round),
    Late,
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
        /// Another stream of the shape has had a 409. If a second one for the same handle is still on its way, it will put
        /// the parameter back and mislead rule 2. The start is then put some seconds back, as a second defence.
        follows_another: bool,
    },
    /// Give the second 409.
    Settle(Handle, Start),
    /// Read at the end of the source's log, and start the stream here.
    ReadAhead(Handle, Position),
    /// Read here, and start the stream here too.
    ReadAt(Handle, Position),
    /// Read at the end of the source's log, and leave the start to another reply.
    ReadLate,
    /// Read at the end of the source's log, and answer with [`NO_START`].
    ReadWithoutStart,
}

impl Step {
    /// Takes the request's `handle` and `expired_handle`.
    pub fn of(given: Option<&str>, expired: Option<&str>) -> Step {
        let hash = blake3::hash(expired.unwrap_or_default().as_bytes());
        let now = Round(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes")));
        match given.and_then(Start::parse) {
            None => Step::Offer { round: now, follows_another: expired.is_some() },
            Some((handle, Start::OfStream(at))) => Step::ReadAt(handle, at),
            Some((handle, Start::Offered(at, round, _))) if round == now => {
                Step::Settle(handle, Start::Confirmed(at, round))
            }
            Some((handle, Start::Offered(..))) => Step::Settle(handle, Start::Late),
            Some((handle, Start::Confirmed(at, round))) if round != now => Step::ReadAhead(handle, at),
            Some((_, Start::Confirmed(..))) => Step::ReadWithoutStart,
            Some((_, Start::Late)) => Step::ReadLate,
        }
    }
}

impl Start {
    /// Reads a handle that has a start.
    pub fn parse(text: &str) -> Option<(Handle, Start)> {
        let number = |text: &str| text.parse().ok();
        let start = match handle::note(text)?.splitn(4, '-').collect::<Vec<_>>()[..] {
            ["late"] => Start::Late,
            [at] => Start::OfStream(Position(number(at)?)),
            [at, "offered", round, nonce] => {
                Start::Offered(Position(number(at)?), Round(number(round)?), nonce.parse().ok()?)
            }
            [at, "confirmed", round] => Start::Confirmed(Position(number(at)?), Round(number(round)?)),
            _ => return None,
        };
        Some((handle::parse(text)?, start))
    }

    /// Whether the handle came with a 409 to a first subset. Its client may hold rows although it has no offset.
    pub fn is_being_chosen(handle: &str) -> bool {
        Start::parse(handle).is_some_and(|(_, start)| !matches!(start, Start::OfStream(_)))
    }
}

impl fmt::Display for Start {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Start::Offered(at, Round(round), nonce) => write!(f, "{at}-offered-{round}-{nonce}"),
            Start::Confirmed(at, Round(round)) => write!(f, "{at}-confirmed-{round}"),
            Start::Late => f.write_str("late"),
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
    /// the log moves at every step. Returns whether no start is later than any rows of its stream. Unless `may_return`,
    /// the run ends when another stream would put the parameter back to an earlier value.
    fn run(seed: u64, streams: usize, rewind: u64, may_return: bool) -> bool {
        let identity = Identity { epoch: Default::default(), query: 1, version: 1, since: Position(0) };
        let handle = Handle {
            identity,
            incarnation: Default::default(),
            table: TableId(1),
            salt: 0,
            paths: 0,
            takes_upserts: false,
            seal: None,
        };
        let random = &mut StdRng::seed_from_u64(seed);
        let is_remembered = random.random_bool(0.9);
        let (mut handles, mut expired) = (vec![None::<String>; streams], None);
        let (mut starts, mut reads) = (vec![Vec::new(); streams], vec![Vec::new(); streams]);
        let (mut flying, mut former, mut is_confirmed) = (Vec::new(), Vec::new(), false);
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
                    let named = used.filter(|_| is_remembered).or(expired.clone());
                    if named != expired && former.contains(&named) && !may_return {
                        break;
                    }
                    former.push(std::mem::replace(&mut expired, named));
                    handles[stream] = Some(next.clone());
                    flying.push((stream, conflicts + 1, Message::Request(Some(next), expired.clone())));
                    continue;
                }
            };
            let start = match Step::of(given.as_deref(), named.as_deref()) {
                Step::Offer { round, follows_another } => Start::Offered(
                    Position(head.0.saturating_sub(rewind * u64::from(follows_another))),
                    round,
                    random.random(),
                ),
                Step::Settle(_, start) => {
                    is_confirmed |= start != Start::Late;
                    assert!(streams > 1 || is_confirmed, "a needless refetch, seed {seed}");
                    start
                }
                step => {
                    reads[stream].push(head);
                    match step {
                        Step::ReadAhead(_, start) => starts[stream].push(start),
                        Step::ReadLate => {}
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
        (0..10_000).for_each(|seed| assert!(run(seed, 1, 0, true), "seed {seed}"));
    }

    #[test]
    fn nor_beside_other_streams_of_the_shape() {
        (0..10_000).for_each(|seed| assert!(run(seed, 2, 0, false) && run(seed, 3, 0, false), "seed {seed}"));
    }

    #[test]
    fn nor_within_the_rewind_if_they_put_an_earlier_expired_handle_back() {
        (0..10_000).for_each(|seed| assert!(run(seed, 3, 60, true), "seed {seed}"));
    }

    #[test]
    #[should_panic(expected = "a start is later than some rows")]
    fn known_issue_another_stream_can_put_an_earlier_expired_handle_back() {
        assert!((0..100_000).all(|seed| run(seed, 2, 0, true)), "a start is later than some rows");
    }
}
