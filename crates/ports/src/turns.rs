//! The one way in which work is limited by [`Priority`]: on a serve node, on a store node, and at the source.

use std::sync::Arc;

use sv_model::Priority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each priority has turns of its own, so that no kind of work can crowd out another. Those who wait for one
/// priority's turns get them in the order in which they asked.
pub struct Turns {
    /// The priorities that have any turns, the most urgent first.
    turns: Vec<(Priority, Arc<Semaphore>)>,
    total: usize,
}

/// The turn ends when this is dropped.
pub type Turn = OwnedSemaphorePermit;

impl Turns {
    /// A priority that is given no turns shares those of the next less urgent one, or else of the last.
    pub fn new(count: impl Fn(Priority) -> usize) -> Turns {
        let with_turns = Priority::ALL.into_iter().filter(|priority| count(*priority) > 0);
        let turns =
            Vec::from_iter(with_turns.map(|priority| (priority, Semaphore::new(count(priority)).into())));
        assert!(!turns.is_empty(), "some priority has a turn");
        Turns {
            total: turns.iter().map(|(_, turns): &(_, Arc<Semaphore>)| turns.available_permits()).sum(),
            turns,
        }
    }

    /// How many turns of all priorities are in use.
    pub fn taken(&self) -> usize {
        self.total - self.turns.iter().map(|(_, turns)| turns.available_permits()).sum::<usize>()
    }

    /// The turns that the priority waits for, followed by those that are less urgent.
    fn starting_at(&self, priority: Priority) -> &[(Priority, Arc<Semaphore>)] {
        let own = self.turns.partition_point(|(other, _)| *other < priority);
        &self.turns[own.min(self.turns.len() - 1)..]
    }

    pub async fn take(&self, priority: Priority) -> Turn {
        let (_, own) = &self.starting_at(priority)[0];
        own.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Like [`Turns::take`], but rather than wait it uses an idle turn of a less urgent priority. That suits brief
    /// work, which should not wait behind long work of its own priority.
    pub async fn take_or_borrow(&self, priority: Priority) -> Turn {
        let idle =
            self.starting_at(priority).iter().find_map(|(_, turns)| turns.clone().try_acquire_owned().ok());
        match idle {
            Some(turn) => turn,
            None => self.take(priority).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_priority_keeps_to_its_own_turns_and_borrows_only_from_the_less_urgent() {
        let turns = Turns::new(|priority| {
            matches!(priority, Priority::Move | Priority::FirstSync | Priority::Scan).into()
        });
        let take = |priority| turns.take(priority).now_or_never();
        let borrow = |priority| turns.take_or_borrow(priority).now_or_never();
        let _resume = take(Priority::Resume).unwrap();
        assert!(take(Priority::FirstSync).is_none());
        let borrowed = borrow(Priority::FirstSync).unwrap();
        assert!(borrow(Priority::FirstSync).is_none() && take(Priority::Background).is_none());
        drop(borrowed);
        assert!(take(Priority::Background).is_some() && take(Priority::Move).is_some());
    }
}
