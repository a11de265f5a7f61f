//! The messages that protocols have made of one candidate, which all its clients share.
//!
//! Nearly every candidate is sent in one way only, so there is room for one message, and any others are chained to it. A
//! protocol that no client uses then costs no memory.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

/// One protocol's way of writing an event. Each protocol takes a number of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Encoding(pub u8);

#[derive(Debug, Default)]
pub struct Encodings {
    /// Which message this is the place of. It is zero until one is asked for, and then never changes.
    tag: AtomicU16,
    message: OnceLock<Box<[u8]>>,
    others: OnceLock<Box<Encodings>>,
}

impl Encodings {
    /// The place of a message. It is the same in every call and on every thread.
    #[inline]
    pub fn place(&self, Encoding(encoding): Encoding, operation: u8) -> &OnceLock<Box<[u8]>> {
        let (tag, mut place) = (u16::from_le_bytes([operation + 1, encoding]), self);
        while !place.claim(tag) {
            place = place.others.get_or_init(Box::default);
        }
        &place.message
    }

    /// Whether it has the tag, which it takes if it has none.
    #[inline]
    fn claim(&self, tag: u16) -> bool {
        match self.tag.load(Relaxed) {
            0 => self.tag.compare_exchange(0, tag, Relaxed, Relaxed).err().is_none_or(|other| other == tag),
            own => own == tag,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_encoding_of_each_operation_is_made_once_and_only_further_ones_take_more_memory() {
        let encodings = Encodings::default();
        encodings.place(Encoding(1), 2).get_or_init(|| [1, 2].into());
        assert!(encodings.others.get().is_none());
        let all = || (0..3).flat_map(|encoding| (0..3).map(move |operation| (encoding, operation)));
        for (encoding, operation) in all() {
            encodings.place(Encoding(encoding), operation).get_or_init(|| [encoding, operation].into());
        }
        for (encoding, operation) in all() {
            assert_eq!(
                **encodings.place(Encoding(encoding), operation).get().unwrap(),
                [encoding, operation]
            );
        }
    }
}
