//! The store's tests include this file too.

use rand::Rng;
use rand::rngs::StdRng;

pub fn mutate(random: &mut StdRng, input: &mut Vec<u8>) {
    let at = random.random_range(0..=input.len());
    let end = (at + random.random_range(0..9)).min(input.len());
    match random.random_range(0..4) {
        0 => input[at..end].fill_with(|| random.random()),
        // The largest lengths that a varint can claim.
        1 => {
            drop(input.splice(at..end, [0xff; 8][..random.random_range(0..9)].iter().copied().chain([0x7f])))
        }
        2 => drop(input.drain(at..end)),
        _ => input.extend_from_within(at..end),
    }
}
