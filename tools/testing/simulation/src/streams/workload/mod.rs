//! The tables, the log and the queries of a seed.
//!
//! The recorded digests hold only while a seed gives the same workload. So this module uses nothing of the engine or of
//! the simulation, and has its own random numbers, since a library may change what its seeds give.

mod queries;
mod screens;
mod tables;

pub use queries::Query;
pub use screens::{Entry, Request, Screens};
pub use tables::{Change, Column, Migration, Row, Table};

use self::tables::Tables;

/// The log is cut into acts, with a migration before each but the first. Clients are current when one commits, since
/// it is a race how much of the old stream they would get before their refetch.
#[derive(Debug)]
pub struct Workload {
    pub tables: Vec<Table>,
    pub queries: Vec<Query>,
    pub acts: Vec<Act>,
}

#[derive(Debug)]
pub struct Act {
    pub migration: Option<(Migration, Table)>,
    pub steps: Vec<Step>,
}

#[derive(Debug)]
pub enum Step {
    Commit(Vec<Change>),
    /// These queries have their first syncs here.
    Open(Vec<usize>),
}

impl Workload {
    pub fn new(seed: u64) -> Workload {
        let dice = &mut Dice(seed);
        // A node spares windows the changes that are far beyond them only if many share a key that has many rows.
        let is_crowded = seed % 5 == 4;
        let mut tables = Tables::new(dice, is_crowded);
        let (first_tables, queries) = (
            tables.all.clone(),
            if is_crowded { queries::crowd(dice) } else { queries::draw(dice, tables.domain) },
        );
        let (act_count, mut acts) = (dice.pick(&[1, 1, 2, 3]), Vec::new());
        // Most queries begin together, and the others meet views and plans that have a past.
        let (early, mut late): (Vec<_>, Vec<_>) = (0..queries.len()).partition(|_| !dice.one_in(3));
        for act in 0..act_count {
            let migration = (act > 0).then(|| tables.migrate(dice));
            let mut steps = Vec::from_iter((act == 0).then(|| Step::Open(early.clone())));
            for _ in 0..(30 + dice.below(90)) / act_count {
                steps.push(Step::Commit(tables.transaction(dice)));
                if !late.is_empty() && dice.one_in(12) {
                    steps.push(Step::Open(late.split_off(dice.below(late.len()))));
                }
            }
            acts.push(Act { migration, steps });
        }
        Workload { tables: first_tables, queries, acts }
    }
}

/// SplitMix64.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((mixed ^ (mixed >> 31)) % bound as u64) as usize
    }

    fn one_in(&mut self, chances: usize) -> bool {
        self.below(chances) == 0
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }
}
