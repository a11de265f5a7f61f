//! In a storm, thousands of a worker's clients receive the same bytes, which need to be inflated and parsed only once.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;

/// Anything shorter is about as quick to work out again.
pub const WORTH_REMEMBERING: usize = 512;
const SLOTS: usize = 64;

/// The latest results of a pure function of some bytes. It compares the bytes themselves, and not a hash of them, so a
/// client is only ever credited with what it received.
pub struct Memo<T>([Option<(Box<[u8]>, T)>; SLOTS]);

impl<T> Memo<T> {
    pub const fn new() -> Self {
        Memo([const { None }; SLOTS])
    }

    pub fn get(&mut self, input: &[u8], work_out: impl FnOnce() -> T) -> &T {
        let slot = &mut self.0[FixedState::default().hash_one(input) as usize % SLOTS];
        slot.take_if(|(known, _)| **known != *input);
        &slot.get_or_insert_with(|| (input.into(), work_out())).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_bytes_share_a_result() {
        let (mut memo, mut worked_out) = (Memo::new(), 0);
        for number in (0..10 * SLOTS as u32).flat_map(|number| [number; 3]) {
            let work_out = || {
                worked_out += 1;
                number
            };
            assert_eq!(*memo.get(&number.to_le_bytes(), work_out), number);
        }
        assert_eq!(worked_out, 10 * SLOTS);
    }
}
