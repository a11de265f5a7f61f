//! What each query of [`Screens`](super::workload::Screens) is after every transaction, and what it is sent for that.
//!
//! A calm run fills it in, one transaction at a time. From then on it only judges, so clients may do anything at any time.

use std::fmt::Write;
use std::sync::Arc;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use parking_lot::Mutex;
use serde_json::Value;

use super::script::STRIDE;
use crate::screens::{Copy, Judge, Refusal, Rows};

/// A node may order this refetch whenever it is the cheaper way.
const CHEAPER: &str = "too_far_behind";

/// One query at one of the workload's transactions.
#[derive(Clone, Default)]
struct Moment {
    /// The transaction ends the query's stream in this way.
    end: Option<Refusal>,
    /// A first sync gets this 400.
    refusal: Option<Refusal>,
    handle: Option<String>,
    rows: Option<Arc<Rows>>,
    /// An aggregate has none of the following messages, since only their sum is fixed.
    changes: Option<Vec<Value>>,
    schema: Option<String>,
    first_sync: Option<Vec<Value>>,
    growth: Option<Vec<Value>>,
}

pub struct Record(Mutex<State>);

struct State {
    /// By the query, and by the position divided by [`STRIDE`].
    moments: Vec<Vec<Moment>>,
    titles: Vec<String>,
    /// The last transaction that has been committed.
    present: usize,
    is_complete: bool,
}

fn step(position: u64) -> usize {
    (position / STRIDE) as usize
}

/// The parts of a handle that follow from the query and the log: its query, version, start, table and access paths.
fn fixed_part(handle: &str) -> String {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(handle).unwrap_or_default();
    let hex =
        |range| String::from_iter(bytes.get(range).into_iter().flatten().map(|it: &u8| format!("{it:02x}")));
    [13..21, 21..29, 29..37, 45..49, 53..61].map(hex).join(" ")
}

/// A schema without the attributes that have been added since the release, which its clients ignore.
fn as_released(schema: &Value) -> Value {
    let mut schema = schema.clone();
    let columns = schema.as_object_mut().into_iter().flat_map(|columns| columns.values_mut());
    columns.filter_map(Value::as_object_mut).for_each(|column| drop(column.remove("rule")));
    schema
}

/// Notes the first that is seen, and holds all others to it.
fn agree<T: PartialEq + Clone>(known: &mut Option<T>, seen: &T) -> Result<(), T> {
    let known = known.get_or_insert_with(|| seen.clone());
    if known == seen { Ok(()) } else { Err(known.clone()) }
}

fn differing_rows(ours: &Rows, theirs: &Rows) -> String {
    let key = ours.keys().chain(theirs.keys()).find(|key| ours.get(key) != theirs.get(key));
    let [ours, theirs] = [ours, theirs].map(|rows| rows.get(key?).map(Value::to_string));
    format!("{key:?} is {ours:?}, and not {theirs:?}")
}

fn differing_messages(ours: &[Value], theirs: &[Value]) -> String {
    let same = ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
    let [ours, theirs] = [ours, theirs].map(|all| all.get(same).unwrap_or(&Value::Null));
    format!("message {same} is {ours}, and not {theirs}")
}

impl Record {
    /// Each query has a title for messages.
    pub fn new(titles: Vec<String>, last: u64) -> Record {
        let moments = vec![vec![Moment::default(); step(last) + 1]; titles.len()];
        Record(Mutex::new(State { moments, titles, present: 0, is_complete: false }))
    }

    pub fn note_commit(&self, position: u64) {
        self.0.lock().present = step(position);
    }

    /// Ends the calm run, and returns all that it has seen as text.
    pub fn complete(&self) -> String {
        let (state, mut text) = (&mut *self.0.lock(), String::new());
        state.is_complete = true;
        for (number, (title, moments)) in state.titles.iter().zip(&state.moments).enumerate() {
            _ = writeln!(text, "{number}: Query {title}");
            for (before, (step, moment)) in moments.iter().zip(moments.iter().enumerate().skip(1)) {
                moment.lines(before).iter().for_each(|line| _ = writeln!(text, "{number} at {step}: {line}"));
            }
        }
        text
    }

    fn judge(
        &self,
        query: usize,
        check: impl FnOnce(&mut State) -> Result<(), String>,
    ) -> Result<(), String> {
        let state = &mut *self.0.lock();
        check(state).map_err(|violation| format!("{violation}; in query {query}, {}", state.titles[query]))
    }
}

impl Moment {
    fn lines(&self, before: &Moment) -> Vec<String> {
        let mut lines = Vec::from_iter(self.end.iter().map(|end| format!("ends with {end:?}")));
        lines.extend(
            self.refusal.iter().filter(|_| self.refusal != before.refusal).map(|it| format!("{it:?}")),
        );
        lines.extend(
            self.handle.iter().filter(|_| self.handle != before.handle).map(|it| format!("handle {it}")),
        );
        lines.extend(
            self.schema.iter().filter(|_| self.handle != before.handle).map(|it| format!("schema {it}")),
        );
        for (kind, messages) in
            [("change", &self.changes), ("row", &self.first_sync), ("grown", &self.growth)]
        {
            lines.extend(messages.iter().flatten().map(|message| format!("{kind} {message}")));
        }
        if let (None, None, Some(rows)) = (&self.changes, &self.first_sync, &self.rows) {
            let earlier = before.rows.clone().unwrap_or_default();
            let gone = earlier.keys().filter(|key| !rows.contains_key(key));
            lines.extend(gone.map(|(_, key)| format!("no group {key}")));
            let changed = rows.iter().filter(|(key, row)| earlier.get(key) != Some(row));
            lines.extend(changed.map(|((_, key), row)| format!("group {key} {row}")));
        }
        lines
    }
}

impl State {
    fn check_copy(&mut self, copy: &Copy) -> Result<&mut Moment, String> {
        let (at, handle) = (copy.position, fixed_part(&copy.handle));
        let moment = &mut self.moments[copy.query][step(at)];
        if let Some(refusal) = &moment.refusal {
            return Err(format!("NotRefused: at {at} it should get {refusal:?}"));
        }
        agree(&mut moment.handle, &handle)
            .map_err(|it| format!("WrongHandle: {handle} at {at} is not {it}"))?;
        agree(&mut moment.rows, &copy.rows)
            .map_err(|known| format!("WrongState: at {at}, {}", differing_rows(&copy.rows, &known)))?;
        Ok(moment)
    }
}

impl Judge for Record {
    fn synced(&self, copy: &Copy, messages: &[Value], has_grown: bool) -> Result<(), String> {
        self.judge(copy.query, |state| {
            let (at, moment) = (copy.position, state.check_copy(copy)?);
            // The list of relations ends the first page. A first sync of several pages does not say `not_null`.
            let (relations, rows): (Vec<_>, _) = messages.iter().cloned().partition(|it| it["key"].is_null());
            let schema = format!("{} {}", as_released(&copy.schema), Value::Array(relations))
                .replace("\"not_null\":true,", "");
            if !has_grown {
                agree(&mut moment.schema, &schema)
                    .map_err(|known| format!("WrongSchema: at {at} it is {schema}, and not {known}"))?;
            }
            if copy.is_aggregate() {
                return Ok(());
            }
            agree(if has_grown { &mut moment.growth } else { &mut moment.first_sync }, &rows)
                .map_err(|known| format!("Unrepeatable: at {at}, {}", differing_messages(&rows, &known)))
        })
    }

    fn advanced(&self, before: &Copy, messages: &[Value], after: &Copy) -> Result<(), String> {
        self.judge(after.query, |state| {
            let (from, to) = (before.position, after.position);
            let passed = &mut state.moments[after.query][step(from) + 1..step(to) + 1];
            if let Some(end) = passed.iter().find_map(|moment| moment.end.as_ref()) {
                return Err(format!("NotRefused: from {from} to {to} it should get {end:?}"));
            }
            if !after.is_aggregate() {
                if let ([moment], false) = (&mut *passed, state.is_complete) {
                    moment.changes.get_or_insert_with(|| messages.to_vec());
                }
                let known = Vec::from_iter(passed.iter().flat_map(|it| it.changes.iter().flatten()).cloned());
                if known != messages {
                    let difference = differing_messages(messages, &known);
                    return Err(format!("Unrepeatable: from {from} to {to}, {difference}"));
                }
            }
            state.check_copy(after).map(drop)
        })
    }

    fn refused(&self, query: usize, from: Option<(&str, u64)>, refusal: &Refusal) -> Result<(), String> {
        self.judge(query, |state| {
            let (moments, from) = (&mut state.moments[query][..=state.present], from.map(|(_, at)| step(at)));
            let has_cause = match (refusal, from) {
                // A client that has no rows yet loses nothing.
                (Refusal::Refetch(reason), _) if reason == CHEAPER || from.is_none() => true,
                (_, None) if !state.is_complete => {
                    let present = &mut moments[state.present];
                    present.rows.is_none() && agree(&mut present.refusal, refusal).is_ok()
                }
                (_, Some(from)) if !state.is_complete => {
                    from < state.present && agree(&mut moments[state.present].end, refusal).is_ok()
                }
                (Refusal::Invalid(_), _) => moments[from.unwrap_or(0)..].iter().any(|moment| {
                    [&moment.end, &moment.refusal].iter().any(|it| it.as_ref() == Some(refusal))
                }),
                (Refusal::Refetch(_), _) => {
                    moments[from.unwrap_or(0) + 1..].iter().any(|it| it.end.is_some() || it.refusal.is_some())
                }
            };
            let violation = || format!("NeedlessRefusal: {refusal:?} from {from:?}, at {}", state.present);
            has_cause.then_some(()).ok_or_else(violation)
        })
    }
}
