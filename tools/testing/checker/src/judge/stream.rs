//! Follows one client's messages, from a first sync to a refetch, beside the oracle's steps.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use serde::Deserialize;

use super::Kind;
use super::timed::Expected;
use super::totals::{Added, Totals};
use crate::oracle::{AFTER_THE_END, Row, Step};
use crate::record::Values;
use crate::{Micros, Position, Query};

pub(super) type Verdict = Result<(), (Kind, String)>;

macro_rules! require {
    ($condition:expr, $kind:ident, $($detail:tt)*) => {
        if !$condition {
            return Err((Kind::$kind, format!($($detail)*)));
        }
    };
}
pub(super) use require;

#[derive(Debug, Deserialize)]
pub(super) struct Message {
    #[serde(default)]
    pub key: String,
    #[serde(default)]
    value: Values,
    old_value: Option<Values>,
    #[serde(default)]
    rows: i64,
    add: Option<Box<Added>>,
    headers: Headers,
}

#[derive(Debug, Deserialize)]
struct Headers {
    operation: Option<String>,
    control: Option<String>,
    lsn: Option<String>,
    global_last_seen_lsn: Option<String>,
    op_position: Option<u64>,
    #[serde(default)]
    txids: Vec<u64>,
    #[serde(default)]
    last: bool,
    #[serde(default)]
    related: u32,
}

impl Message {
    pub fn is_up_to_date(&self) -> bool {
        self.headers.control.as_deref() == Some("up-to-date")
    }

    /// Whether it is a control message, or is about the query's rows and not those of another relation.
    pub fn concerns(&self, query: &Query) -> bool {
        match (&query.related, &self.headers.control) {
            (None, _) => true,
            (Some(_), Some(control)) => control != "relations",
            (Some(related), None) => self.headers.related == related.number,
        }
    }
}

pub(super) struct Stream<'a> {
    pub query: &'a Query,
    /// The steps after `position`.
    pub ahead: &'a [Step],
    /// The position of the client's rows, which is unknown during the first sync.
    pub position: Option<Position>,
    pub rows: BTreeMap<String, Values>,
    /// It takes the place of `rows` if the query is an aggregate.
    totals: Totals<'a>,
    /// It is kept only if the query uses `now()`.
    pub expected: Expected<'a>,
    pub states: usize,
    pub changes: usize,
    /// The [`unsealed`] handle of the response that is being read.
    pub handle: Arc<str>,
    /// Whether the next messages may be partly in the order of an earlier handle.
    is_changing_over: bool,
    /// For each transaction received, its handle and a digest of its keys and their `op_position`s, in order.
    pub orders: Vec<(&'a Step, Arc<str>, u64)>,
}

impl<'a> Stream<'a> {
    pub fn new(query: &'a Query, steps: &'a [Step]) -> Self {
        let (rows, handle, orders) = Default::default();
        Self {
            query,
            ahead: steps,
            position: None,
            rows,
            totals: Totals::default(),
            expected: Expected::new(),
            states: 0,
            changes: 0,
            handle,
            is_changing_over: false,
            orders,
        }
    }

    /// A channel changes over to another handle between any two transactions, and says so at a later checkpoint.
    pub fn join(&mut self, handle: &str) {
        let handle = unsealed(handle);
        self.is_changing_over = self.handle != handle;
        self.handle = handle;
    }

    /// Checks messages that arrived together at the time `at`, and adds the transactions among them to `received`.
    pub fn receive(&mut self, messages: &[Message], at: Micros, received: &mut Vec<&'a Step>) -> Verdict {
        if self.query.grouped.is_some() {
            return messages.iter().try_for_each(|message| self.add_up(message, received));
        }
        let same_transaction =
            |one: &Message, next: &Message| one.headers.lsn.is_some() && one.headers.lsn == next.headers.lsn;
        for group in messages.chunk_by(same_transaction) {
            let Headers { control, lsn, global_last_seen_lsn, .. } = &group[0].headers;
            match (control.as_deref(), lsn) {
                (Some("up-to-date"), _) => self.up_to_date(parse(global_last_seen_lsn)?, at)?,
                (Some("snapshot-end"), _) => {}
                (Some(other), _) => return Err((Kind::Protocol, format!("{other} inside a 200"))),
                (None, Some(_)) if self.query.is_timed() => {
                    received.extend(self.transaction_in_time(parse(lsn)?, group, at)?);
                }
                (None, Some(_)) => received.push(self.transaction(parse(lsn)?, group)?),
                (None, None) => {
                    require!(
                        self.position.is_none(),
                        Protocol,
                        "no lsn after the first sync: {:?}",
                        group[0]
                    );
                    self.apply(&group[0])?;
                }
            }
        }
        self.is_changing_over = false;
        Ok(())
    }

    /// An aggregate's messages name no transaction, so it is judged at each `up-to-date`.
    fn add_up(&mut self, message: &Message, received: &mut Vec<&'a Step>) -> Verdict {
        if let Some(added) = &message.add {
            self.changes += 1;
            return self.totals.add(message.value.values().next().cloned().flatten(), message.rows, added);
        } else if !message.is_up_to_date() {
            require!(message.headers.control.as_deref() == Some("snapshot-end"), Protocol, "{message:?}");
            return Ok(());
        }
        let (position, passed);
        position = parse(&message.headers.global_last_seen_lsn)?;
        require!(
            Some(position) >= self.position,
            OutOfOrder,
            "up-to-date at {position} after {:?}",
            self.position
        );
        (passed, self.ahead) =
            self.ahead.split_at(self.ahead.partition_point(|step| step.position <= position));
        received.extend(self.position.replace(position).iter().flat_map(|_| passed));
        self.states += 1;
        self.totals.compare(self.query, passed, position)
    }

    fn up_to_date(&mut self, position: Position, at: Micros) -> Verdict {
        require!(
            Some(position) >= self.position,
            OutOfOrder,
            "up-to-date at {position} after {:?}",
            self.position
        );
        self.states += 1;
        if self.query.is_timed() { self.advance_in_time(position, at) } else { self.advance(position) }
    }

    /// The client has been told that nothing else happened up to `position`.
    fn advance(&mut self, position: Position) -> Verdict {
        let (passed, ahead) =
            self.ahead.split_at(self.ahead.partition_point(|step| step.position <= position));
        self.ahead = ahead;
        if let Some(previous) = self.position.replace(position) {
            require!(passed.is_empty(), Gap, "from {previous} to {position} without {:?}", passed[0]);
            return Ok(());
        }
        let is_refused = passed.last().is_some_and(|step| step.is_refused);
        require!(!is_refused, WrongState, "a first sync at {position}, where the query has no result");
        let expected: BTreeMap<_, _> = passed.iter().flat_map(|step| &step.changes).collect();
        for key in expected.keys().copied().chain(self.rows.keys()) {
            let row = expected.get(key).and_then(|row| row.as_deref());
            self.compare(key, row)
                .map_err(|(kind, detail)| (kind, format!("in the first sync, {detail}")))?;
        }
        Ok(())
    }

    fn transaction(&mut self, position: Position, messages: &[Message]) -> Result<&'a Step, (Kind, String)> {
        let first = &messages[0];
        require!(Some(position) > self.position, OutOfOrder, "after {:?} came {first:?}", self.position);
        self.advance(position.saturating_sub(1))?;
        self.position = Some(position);
        self.states += 1;
        let Some((step, ahead)) = self.ahead.split_first().filter(|(step, _)| step.position == position)
        else {
            return Err((Kind::Invented, format!("the result did not change at {position}: {first:?}")));
        };
        require!(!step.is_refused, Invented, "the query has no result at {position}: {first:?}");
        self.ahead = ahead;
        let mut keys = BTreeSet::new();
        for (index, message) in messages.iter().enumerate() {
            self.apply(message)?;
            require!(step.changes.contains_key(&message.key), Invented, "{message:?} is not in {step:?}");
            require!(keys.insert(&message.key), OutOfOrder, "a key twice in a transaction: {message:?}");
            let Headers { txids, last, .. } = &message.headers;
            require!(
                matches!(txids[..], [xid] | [_, xid] if txids[0] == u64::from(step.xid) && xid as u32 == step.xid),
                WrongTxid,
                "not {}: {message:?}",
                step.xid
            );
            require!(!last || index + 1 == messages.len(), Protocol, "`last` before the end: {message:?}");
        }
        step.changes.iter().try_for_each(|(key, row)| self.compare(key, row.as_deref()))?;
        let mut order = DefaultHasher::new();
        messages.iter().for_each(|message| (&message.key, message.headers.op_position).hash(&mut order));
        self.orders.extend((!self.is_changing_over).then(|| (step, self.handle.clone(), order.finish())));
        Ok(step)
    }

    pub fn apply(&mut self, message: &Message) -> Verdict {
        self.changes += 1;
        let Message { key, value, old_value, headers, .. } = message;
        let operation = headers.operation.as_deref().unwrap_or_default();
        if operation == "insert" {
            let was_held = self.rows.insert(key.clone(), value.clone()).is_some();
            require!(!was_held, InsertOfHeldKey, "{message:?}");
            return Ok(());
        }

        let Some(held) = self.rows.get_mut(key) else {
            return Err((Kind::ChangeOfAbsentKey, format!("{message:?}")));
        };
        let is_held = |(column, cell): (&String, &Option<String>)| held.get(column) == Some(cell);
        let whole = !self.query.full_replica || value.len() == held.len();
        require!(whole && !value.is_empty(), Protocol, "columns are missing: {message:?}");
        match operation {
            "delete" => {
                require!(value.iter().all(is_held), WrongOldValue, "{held:?} was held: {message:?}");
                self.rows.remove(key);
            }
            "update" => {
                let old = old_value.iter().flatten();
                let changed = value.iter().filter(|&cell| !is_held(cell)).map(|(column, _)| column);
                let complete = !self.query.full_replica || changed.eq(old.clone().map(|(column, _)| column));
                require!(
                    complete && old.clone().all(is_held),
                    WrongOldValue,
                    "{held:?} was held: {message:?}"
                );
                held.extend(value.clone());
            }
            _ => return Err((Kind::Protocol, format!("an unknown operation: {message:?}"))),
        }
        Ok(())
    }

    pub fn compare(&self, key: &str, expected: Option<&Row>) -> Verdict {
        let expected: Option<BTreeMap<_, _>> = expected.map(|row| row.returned_by(self.query).collect());
        let held = self.rows.get(key).map(|row| row.iter().collect());
        let position = self.position.unwrap_or_default();
        require!(held == expected, WrongState, "at {position}, {key} is {held:?} and should be {expected:?}");
        Ok(())
    }

    /// Requires that the client has the last state of this history.
    pub fn finish(&self) -> Verdict {
        require!(self.position.is_some(), NoRecovery, "it never finished its first sync");
        require!(
            self.ahead.first().is_none_or(|step| step.position == AFTER_THE_END),
            NoRecovery,
            "it ended at {:?}, without {:?}",
            self.position,
            self.ahead[0]
        );
        Ok(())
    }
}

/// A handle without its seal, which is each signed client's own and has no bearing on the order of its messages.
pub(super) fn unsealed(handle: &str) -> Arc<str> {
    const PLAIN_CHARACTERS: usize = 82;
    let sealed = handle.split('.').next().unwrap_or_default();
    [sealed.get(..PLAIN_CHARACTERS).unwrap_or(sealed), &handle[sealed.len()..]].concat().into()
}

fn parse(lsn: &Option<String>) -> Result<Position, (Kind, String)> {
    let position = lsn.as_ref().and_then(|text| text.trim_end().parse().ok());
    position.ok_or_else(|| (Kind::Protocol, format!("{lsn:?} is not a position")))
}
