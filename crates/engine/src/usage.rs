//! The limits are a node's, and its engines share them.
//!
//! Each engine is told now and then what the others take, and may have the rest. So one engine can
//! have all of a limit, if it is the only one that needs it. What an engine can give back, it gives back until each of the
//! others could have an equal share. While the process is short of memory, an engine is also told [the most](Usage::with_most)
//! that it may have of a part.

use std::ops::Index;

/// Something that has a limit. All but the first two are in bytes.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Part {
    Engines,
    Subscriptions,
    Constants,
    Views,
    PrivateViews,
    Watches,
    /// This one and all that follow can be given back.
    History,
    Buffer,
    Orders,
    Shortcuts,
    EmptyGroups,
    OwnRows,
    Windows,
    Summaries,
    Tallies,
    /// The driver's, which the engine does not know.
    Tails,
}

/// How much some engines take of each limit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Usage {
    amounts: [usize; PARTS],
    most: [usize; PARTS],
}

const PARTS: usize = Part::Tails as usize + 1;

impl Default for Usage {
    fn default() -> Usage {
        Usage { amounts: [0; PARTS], most: [usize::MAX; PARTS] }
    }
}

impl Usage {
    pub fn with(mut self, part: Part, amount: usize) -> Usage {
        self.amounts[part as usize] = amount;
        self
    }

    /// Has these engines [leave](Usage::leaves) no more than this of a part, whatever its limit.
    pub fn with_most(mut self, part: Part, amount: usize) -> Usage {
        self.most[part as usize] = amount;
        self
    }

    /// How much of a limit these engines leave for one more.
    pub fn leaves(&self, part: Part, limit: usize) -> usize {
        let own_share = if part >= Part::History { limit / (self[Part::Engines] + 1) } else { 0 };
        limit.saturating_sub(self[part]).max(own_share).min(self.most[part as usize])
    }
}

impl Index<Part> for Usage {
    type Output = usize;

    fn index(&self, part: Part) -> &usize {
        &self.amounts[part as usize]
    }
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(all: I) -> Usage {
        all.fold(Usage::default(), |sum, one| Usage {
            amounts: std::array::from_fn(|at| sum.amounts[at] + one.amounts[at]),
            ..sum
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn others_leave_what_they_do_not_use_and_a_share_of_what_they_can_give_back() {
        let left = |part, used| Usage::default().with(Part::Engines, 3).with(part, used).leaves(part, 100);
        assert_eq!([0, 60, 90, 120].map(|used| left(Part::Views, used)), [100, 40, 10, 0]);
        assert_eq!([0, 60, 90, 120].map(|used| left(Part::Windows, used)), [100, 40, 25, 25]);
    }
}
