//! The text for one client, which refers to the middle of a long message and does not copy it.
//!
//! A row can have a gigabyte and thousands of readers. Each of them is sent the one encoding, a piece at a time.

use bytes::Bytes;

/// The size of a piece. It bounds the encoded text that a stalled client keeps in memory, and the work that is
/// done without yielding to other tasks.
pub const PIECE_BYTES: usize = 64 << 10;

pub struct Text {
    pub own: Bytes,
    /// The shared parts in their order, each with its place in the client's own text.
    pub shared: Vec<(usize, Bytes)>,
}

impl Text {
    pub fn bytes(&self) -> usize {
        self.own.len() + self.shared.iter().map(|(_, part)| part.len()).sum::<usize>()
    }

    /// None is empty. A shared part is cut at the same places for every client.
    pub fn into_pieces(mut self) -> impl Iterator<Item = Bytes> {
        let mut taken = 0;
        std::iter::from_fn(move || {
            self.shared.retain(|(_, part)| !part.is_empty());
            match self.shared.first_mut() {
                Some((place, part)) if *place == taken => Some(part.split_to(PIECE_BYTES.min(part.len()))),
                Some((place, _)) => Some(self.own.split_to(*place - std::mem::replace(&mut taken, *place))),
                None => Some(std::mem::take(&mut self.own)).filter(|rest| !rest.is_empty()),
            }
        })
    }
}
