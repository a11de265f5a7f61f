//! What a query shows besides tasks: its counts by status, or the projects of its tasks.
//!
//! Either is kept as a sum of hashes, to which each message adds. A count's messages have no positions, so the oracle
//! checks the sum at the first and the last of each run of checkpoints at which it was the same.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use memchr::memmem::{Finder, FinderRev};
use serde::{Deserialize, Serialize};

use super::query::Form;
use super::screen::Event;
use crate::model::task::STATUSES;

/// What only a related row has in it, and what only a count has.
static MARKS: LazyLock<[Finder; 2]> =
    LazyLock::new(|| [r#""related":"#, r#""operation":"add""#].map(Finder::new));

/// Where the last message about a row begins. JSON escapes the quotes in a string, so no value looks like that.
pub fn last_message(array: &[u8]) -> Option<usize> {
    static START: LazyLock<FinderRev> = LazyLock::new(|| FinderRev::new(r#"{"key":"#));
    START.rfind(array)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spell {
    pub ends: [u64; 2],
    pub sum: u64,
}

#[derive(Default)]
pub struct Totals {
    received: u64,
    kept: u64,
    pub spells: Vec<Spell>,
}

/// What one task with this status, or the project with this id, adds to the sum.
pub fn term(number: u32) -> u64 {
    foldhash::quality::FixedState::default().hash_one(number) | 1
}

#[derive(Deserialize)]
struct Message<'a> {
    #[serde(borrow)]
    value: Value<'a>,
    rows: Option<i64>,
    add: Option<Add>,
    headers: Headers<'a>,
}

#[derive(Deserialize)]
struct Value<'a> {
    status: Option<&'a str>,
    id: Option<&'a str>,
    org_id: Option<&'a str>,
}

#[derive(Deserialize)]
struct Add {
    n: Option<i64>,
}

#[derive(Deserialize)]
struct Headers<'a> {
    operation: &'a str,
}

impl Totals {
    /// Takes its own messages out of an array, and returns the rest.
    pub fn receive(&mut self, form: Form, mut array: &[u8], events: &mut Vec<Event>) -> Vec<u8> {
        let mark = &MARKS[usize::from(form == Form::Counts)];
        let mut others = Vec::with_capacity(array.len());
        while let Some(start) = mark.find(array).and_then(|at| last_message(&array[..at])) {
            others.extend_from_slice(&array[..start]);
            let mut messages = serde_json::Deserializer::from_slice(&array[start..]).into_iter();
            if messages.next().and_then(|message| self.add(message.ok()?, events)).is_none() {
                events.push(Event::Broken("a malformed count or related row"));
                return others;
            }
            array = &array[start + messages.byte_offset()..];
        }
        others.extend_from_slice(array);
        others
    }

    fn add(&mut self, Message { value, rows, add, headers }: Message, events: &mut Vec<Event>) -> Option<()> {
        let (number, times) = match headers.operation {
            "add" => {
                let status = STATUSES.iter().position(|it| Some(*it) == value.status)?;
                (status as u32, Some(add?.n.unwrap_or(0)).filter(|n| Some(*n) == rows)?)
            }
            "insert" => {
                let id = value.id?.parse().ok()?;
                events.push(Event::Project(id, value.org_id?.parse().ok()?));
                (id, 1)
            }
            "delete" => (value.id?.parse().ok()?, -1),
            _ => return None,
        };
        self.received = self.received.wrapping_add(term(number).wrapping_mul(times as u64));
        Some(())
    }

    /// Keeps what has been received. With a position, that is what the query shows there.
    pub fn keep(&mut self, position: Option<u64>) {
        self.kept = self.received;
        let Some(position) = position else { return };
        match self.spells.last_mut().filter(|spell| spell.sum == self.kept) {
            Some(spell) => spell.ends[1] = position,
            None => self.spells.push(Spell { ends: [position; 2], sum: self.kept }),
        }
    }

    pub fn drop_unkept(&mut self) {
        self.received = self.kept;
    }
}
