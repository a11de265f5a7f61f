//! The `--zone` and `--copies` that each machine is started with.

use std::collections::BTreeMap;

use rand::prelude::*;

#[derive(Clone, Copy, Default)]
pub struct Flags {
    pub zone: Option<usize>,
    pub copies: Option<u8>,
}

/// In half of the seeds the machines are dealt to three zones in turn. In half of those, every start has other flags.
pub struct Zones {
    has_zones: bool,
    /// No other draw depends on these dice.
    dice: Option<StdRng>,
    given: BTreeMap<usize, Flags>,
}

impl Zones {
    pub fn new(seed: u64) -> Zones {
        let dice = (seed % 32 >= 24).then(|| StdRng::seed_from_u64(seed));
        Zones { has_zones: seed % 16 >= 8, dice, given: BTreeMap::new() }
    }

    pub fn start(&mut self, machine: usize) -> Flags {
        let flags = match &mut self.dice {
            Some(dice) => Flags {
                zone: Some(dice.random_range(0..4)).filter(|zone| *zone < 3),
                copies: dice.random_ratio(1, 4).then_some(3),
            },
            None => Flags { zone: self.has_zones.then_some(machine % 3), copies: None },
        };
        self.given.insert(machine, flags);
        flags
    }

    pub fn fail_together(&self, one: usize, other: usize) -> bool {
        let zone = |machine| self.given.get(&machine)?.zone;
        one == other || zone(one).is_some() && zone(one) == zone(other)
    }
}
