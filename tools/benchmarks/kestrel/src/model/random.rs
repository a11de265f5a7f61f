//! Seeded choices that are the same in every build and on every machine.

/// SplitMix64's finaliser.
pub fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

#[derive(Clone)]
pub struct Random(u64);

impl Random {
    /// Starts one of the many independent sequences that a seed gives.
    pub fn new(seed: u64, sequence: u64) -> Random {
        Random(mix(mix(seed).wrapping_add(sequence)))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    /// A number in `[0, 1)`.
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    pub fn below(&mut self, count: usize) -> usize {
        (self.unit() * count as f64) as usize
    }

    pub fn within(&mut self, range: &std::ops::Range<u32>) -> u32 {
        range.start + self.below(range.len()) as u32
    }

    /// A rank below `count`, drawn in proportion to `rank^-exponent`. The exponent is below one.
    pub fn zipf(&mut self, count: usize, exponent: f64) -> usize {
        (self.unit().powf(1.0 / (1.0 - exponent)) * count as f64) as usize
    }

    /// Like [`Random::zipf`], with the popular ones scattered over the range.
    pub fn popular(&mut self, range: &std::ops::Range<u32>, exponent: f64) -> u32 {
        const PRIME: u64 = 2_654_435_761;
        let rank = self.zipf(range.len(), exponent) as u64 + 1;
        range.start + (rank * PRIME % range.len() as u64) as u32
    }

    /// A size from a population in which the size falls with `rank^-exponent`.
    pub fn size(&mut self, least: f64, most: f64, exponent: f64) -> f64 {
        (least * (1.0 - self.unit()).powf(-exponent)).min(most)
    }
}
