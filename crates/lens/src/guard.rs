//! A few bytes by which most changes are known not to concern a lens, so that its plan and its constants need not be read.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use sv_engine::Event;
use sv_model::{Row, Slot, planted};

use crate::fit::Lens;

/// Texts that begin with the same so many bytes are not told apart.
const HASHED_BYTES: usize = 64;
const ANY: u64 = u64::MAX;

/// Up to two columns that the client's filter compares with a list or a value. Each has one bit set for each text in the list.
#[derive(Clone, Copy)]
pub struct Guard {
    slots: [Slot; 2],
    texts: [u64; 2],
}

/// One version of a changed row, with the bits of the columns that guards have asked about.
pub struct Version<'e>(&'e Row, SmallVec<[(Slot, u64); 6]>);

fn bit_of(text: &[u8]) -> u64 {
    1 << (FixedState::default().hash_one(&text[..text.len().min(HASHED_BYTES)]) % 64)
}

impl Lens {
    pub fn guard(&self) -> Guard {
        let mut guard = Guard { slots: [0; 2], texts: [ANY; 2] };
        for (place, (slot, texts)) in (0..2).zip(self.plan.narrowing_lists(&self.params)) {
            (guard.slots[place], guard.texts[place]) = (slot, texts.fold(0, |all, text| all | bit_of(text)));
        }
        guard
    }
}

impl Guard {
    /// If this is false, the lens's filter is not true of any of the rows, and does not fail on one.
    pub fn may_pass_any(&self, rows: &mut [Version<'_>]) -> bool {
        let tests = || self.slots.into_iter().zip(self.texts);
        rows.iter_mut().any(|row| tests().all(|(slot, texts)| texts == ANY || texts & row.bit(slot) != 0))
    }

    pub fn passes_all(&self) -> bool {
        self.texts == [ANY; 2]
    }
}

impl Version<'_> {
    /// It is `None` if one of the events is a gap, which may concern any lens.
    pub fn all_in(events: &[Event]) -> Option<SmallVec<[Version<'_>; 4]>> {
        let mut all = SmallVec::new();
        for Event { candidate, .. } in events {
            let ignores_old = planted!("guard-ignores-old-row") && candidate.after.is_some();
            let rows = candidate.before.iter().filter(|_| !ignores_old).chain(&candidate.after);
            rows.for_each(|row| all.push(Version(row, SmallVec::new())));
        }
        (!events.iter().any(Event::is_gap)).then_some(all)
    }

    fn bit(&mut self, slot: Slot) -> u64 {
        let known = self.1.iter().find(|(other, _)| *other == slot).map(|(_, bit)| *bit);
        known.unwrap_or_else(|| {
            let bit = self.0.cell(slot).map_or(0, bit_of);
            self.1.push((slot, bit));
            bit
        })
    }
}
