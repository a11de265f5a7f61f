//! The rows that a client of subsets really holds: those of each reply, changed by its stream.
//!
//! [`super::Stream`] judges the stream as if the client had had every row. That says nothing of a reply whose rows are
//! from another position than the stream's, and so miss a change or are ahead of it.

use std::collections::{BTreeMap, BTreeSet};

use super::stream::{Message, Verdict, require};
use super::subsets::{Reply, position_after};
use super::{Events, Kind};
use crate::record::{Exchange, Values};
use crate::{Event, Position};

#[derive(Default)]
pub(super) struct Held {
    rows: BTreeMap<String, Values>,
    /// The keys that replies have written since the last up-to-date. The stream alone has changed the others.
    loaded: BTreeSet<String>,
    /// The earliest position of the replies since the stream last answered, and the offset of the last to arrive.
    unanswered: Option<(Position, Position)>,
}

impl Held {
    /// A reply that is malformed, or that is earlier than its own offset, is reported with the subset.
    pub fn load(&mut self, exchange: &Exchange, reply: &str) {
        let Ok(reply) = serde_json::from_str::<Reply>(reply) else { return };
        let (earliest, kept) = self.unanswered.unwrap_or((Position::MAX, 0));
        let offset = position_after(exchange);
        let read_at = reply.position().max(offset.unwrap_or(0));
        self.unanswered = Some((earliest.min(read_at), offset.unwrap_or(kept)));
        for row in reply.data {
            self.loaded.insert(row.key.clone());
            self.rows.insert(row.key, row.value);
        }
    }

    /// Takes in messages that arrived together. `expected` is the query's result after them.
    pub fn receive(&mut self, messages: &[Message], expected: &BTreeMap<String, Values>) -> Verdict {
        if let Some((read_at, offset)) = self.unanswered.take() {
            require!(
                offset <= read_at,
                Gap,
                "it holds rows of {read_at}, and its stream went on from {offset}"
            );
        }
        if self.loaded.is_empty() {
            return Ok(());
        }
        messages.iter().for_each(|message| message.apply_to(&mut self.rows));
        if messages.last().is_some_and(Message::is_up_to_date) {
            let rows = std::mem::take(&mut self.rows);
            for key in std::mem::take(&mut self.loaded) {
                let (held, right) = (rows.get(&key), expected.get(&key));
                require!(held == right, WrongState, "a subset has left {key} as {held:?}, and not {right:?}");
            }
        }
        Ok(())
    }
}

/// Where the stream begins, if the first of `events` is a client's first subset. It may have had several open, and
/// keeps the offset of the last reply.
pub(super) fn start(events: &Events) -> Option<Position> {
    let before = events.iter().take_while(|(_, event)| !matches!(event, Event::Messages(_)));
    let offsets = before.filter_map(|(_, event)| match event {
        Event::Subset { exchange, is_adopted: true, .. } if exchange.status == 200 => {
            position_after(exchange)
        }
        _ => None,
    });
    offsets.last()
}
