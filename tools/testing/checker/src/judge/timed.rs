//! Follows a query that uses `now()`. The oracle knows where each tick comes only to within two commits.

use std::collections::BTreeMap;

use super::Kind;
use super::stream::{Message, Stream, Verdict, require};
use crate::oracle::{Row, Step};
use crate::{Micros, Position};

/// The result after the steps that the client has passed.
pub(super) type Expected<'a> = BTreeMap<&'a str, &'a Row>;

impl<'a> Stream<'a> {
    /// The client has been told, at the time `at`, that nothing else happened up to `position`.
    pub(super) fn advance_in_time(&mut self, position: Position, at: Micros) -> Verdict {
        let Some(previous) = self.position.replace(position) else {
            self.pass(position);
            return self.tick_until_right(position, at);
        };
        while let Some(step) = self.ahead.first().filter(|step| step.position <= position) {
            // A tick and a write can cancel each other out.
            self.pass(step.position);
            require!(self.difference().is_ok(), Gap, "from {previous} to {position} without {step:?}");
        }
        Ok(())
    }

    /// Returns the steps that the transaction has made.
    pub(super) fn transaction_in_time(
        &mut self,
        position: Position,
        messages: &[Message],
        at: Micros,
    ) -> Result<&'a [Step], (Kind, String)> {
        require!(
            Some(position) > self.position,
            OutOfOrder,
            "after {:?} came {:?}",
            self.position,
            messages[0]
        );
        self.advance_in_time(position.saturating_sub(1), at)?;
        (self.position, self.states) = (Some(position), self.states + 1);
        messages.iter().try_for_each(|message| self.apply(message))?;
        let before = self.ahead;
        self.pass(position);
        self.tick_until_right(position, at)?;
        let made = &before[..before.len() - self.ahead.len()];
        for message in messages {
            let is_made = made.iter().any(|step| step.changes.contains_key(&message.key));
            require!(is_made, Invented, "{message:?} is not in {made:?}");
        }
        Ok(made)
    }

    fn pass(&mut self, position: Position) {
        while self.ahead.first().is_some_and(|step| step.position <= position) {
            self.pass_one();
        }
    }

    fn pass_one(&mut self) {
        let ahead = self.ahead;
        for (key, row) in &ahead[0].changes {
            match row {
                Some(row) => self.expected.insert(key, row),
                None => self.expected.remove(&key[..]),
            };
        }
        self.ahead = &ahead[1..];
    }

    /// Takes as few ticks as will do, of those that can have come by this position and this time.
    fn tick_until_right(&mut self, position: Position, at: Micros) -> Verdict {
        let is_possible =
            |step: &Step| step.tick_after.is_some_and(|after| after < position) && step.committed_at <= at;
        while self.difference().is_err() && self.ahead.first().is_some_and(is_possible) {
            self.pass_one();
        }
        self.difference()
    }

    fn difference(&self) -> Verdict {
        let mut keys = self.expected.keys().copied().chain(self.rows.keys().map(String::as_str));
        keys.try_for_each(|key| self.compare(key, self.expected.get(key).copied()))
    }
}
