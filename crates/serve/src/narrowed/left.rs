//! What a first sync or a feed leaves for the next feed of its query: what the lens remembers, and what its client has yet to be sent.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_engine::Event;
use sv_lens::Memory;
use sv_limits::{Account, Charge, Class};
use sv_model::Position;

/// A query is followed no further for its absent clients once it has so many events.
const MOST_EVENTS: usize = 1024;
/// What an event takes besides its two rows and its message, which is about as large as a row.
const EVENT_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct Left(Mutex<Option<Box<Stretch>>>);

/// A stretch of the query's stream.
pub(super) struct Stretch {
    after: Position,
    through: Position,
    /// All that the query has in the stretch.
    events: Vec<Event>,
    charge: Option<Charge>,
    /// It is that of the stretch's end.
    memory: Memory,
    /// How many clients have left the query and not asked for it again. Users with the same values share a stretch.
    absent: u32,
    /// Whether it may still be [extended](Left::extend).
    is_followed: bool,
}

/// What takes a feed from its client's position to the end of a stretch.
pub(crate) struct Missed {
    pub events: Arc<[Event]>,
    pub through: Position,
    pub memory: Memory,
}

impl Stretch {
    fn quiet([after, through]: [Position; 2], memory: Memory, absent: u32) -> Stretch {
        Stretch { after, through, events: Vec::new(), charge: None, memory, absent, is_followed: true }
    }
}

impl Left {
    /// A first sync has read the rows at a position.
    pub fn after_first_sync(&self, at: Position, memory: Option<Memory>) {
        let kept = &mut *self.0.lock();
        if kept.as_ref().is_none_or(|it| it.absent == 0) {
            *kept = memory.map(|memory| Stretch::quiet([at, at], memory, 0).into());
        }
    }

    /// A client has left a feed that has had no event between two positions. `former` is what others have left of the same stream.
    pub(super) fn after_feed(&self, span: [Position; 2], memory: Memory, former: Option<Box<Stretch>>) {
        let [after, through] = span;
        let stretch = match former.filter(|it| after <= it.through && it.after <= through) {
            Some(mut both) => {
                if through >= both.through {
                    (both.through, both.memory) = (through, memory);
                }
                (both.after, both.absent) = (both.after.min(after), both.absent.saturating_add(1));
                both.is_followed = both.events.len() < MOST_EVENTS;
                both
            }
            None => Stretch::quiet(span, memory, 1).into(),
        };
        *self.0.lock() = Some(stretch);
    }

    /// Takes the stretch that is being kept for absent clients.
    pub(super) fn withdraw(&self) -> Option<Box<Stretch>> {
        self.0.lock().take_if(|it| it.absent > 0)
    }

    /// Notes that a client has asked for the query, and returns whether others are still absent.
    pub(super) fn note_return(&self) -> bool {
        self.0.lock().as_mut().is_some_and(|it| {
            it.absent = it.absent.saturating_sub(1);
            it.absent > 0
        })
    }

    /// What follows a position, if that is in the stretch. Only the first to claim it is spared the lens's reads.
    pub fn claim(&self, after: Position) -> Option<Missed> {
        let kept = &mut *self.0.lock();
        let missed = kept.as_mut().filter(|it| (it.after..=it.through).contains(&after)).map(|it| {
            let events = &it.events[it.events.partition_point(|event| event.candidate.position <= after)..];
            let events = if events.is_empty() { Arc::default() } else { events.into() };
            Missed { events, through: it.through, memory: it.memory.take() }
        });
        kept.take_if(|it| it.absent == 0);
        missed
    }

    /// Gives the stretch's end and its memory to one who means to [extend](Left::extend) it. Nobody else is given them until it has.
    pub fn lend(&self) -> Option<(Position, Memory)> {
        let kept = &mut *self.0.lock();
        let stretch = kept.as_mut().filter(|it| it.absent > 0 && it.is_followed)?;
        stretch.is_followed = false;
        Some((stretch.through, stretch.memory.take()))
    }

    /// Adds what the query has after a position, if the stretch still ends there and the account has room.
    pub fn extend(&self, after: Position, Missed { events, through, memory }: Missed, account: &Account) {
        let kept = &mut *self.0.lock();
        let Some(stretch) = kept.as_mut().filter(|it| it.through == after) else { return };
        let bytes: usize = events.iter().map(|it| EVENT_BYTES + 3 * it.candidate.row_bytes()).sum();
        if bytes > 0 {
            let charge = stretch.charge.get_or_insert_with(|| account.open(Class::Cache));
            if charge.resize(charge.bytes() + bytes).is_err() {
                return;
            }
        }
        stretch.events.extend_from_slice(&events);
        (stretch.through, stretch.memory) = (through, memory);
        stretch.is_followed = stretch.events.len() < MOST_EVENTS;
    }
}
