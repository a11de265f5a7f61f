//! Collects what one transaction did to a window's rows, and makes its events.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_engine::{Candidate, Event, Operation};
use sv_model::{Cursor, Group, Key, Position, Row, Xid};

use crate::fit::Lens;

/// By primary key.
#[derive(Default)]
pub(crate) struct Difference(BTreeMap<Key, Change>);

#[derive(Default)]
struct Change {
    /// The row as the result had it before a transaction and has it after, with the group under which it is sent.
    sides: [Option<(Group, Row)>; 2],
    /// One with those rows, which other queries send too.
    shared: Option<Arc<Candidate>>,
}

pub(crate) const BEFORE: usize = 0;
pub(crate) const AFTER: usize = 1;

impl Difference {
    /// The row is `None` if the result lacks it on that side.
    pub fn set(&mut self, side: usize, Cursor { group, primary_key, .. }: Cursor, row: Option<Row>) {
        self.0.entry(primary_key).or_default().sides[side] = row.map(|row| (group, row));
    }

    /// Notes that a row has left the result, unless the transaction wrote it and it has been set already.
    pub fn push_out(&mut self, Cursor { group, primary_key, .. }: Cursor, row: Row) {
        self.0.entry(primary_key).or_insert(Change { sides: [Some((group, row)), None], shared: None });
    }

    /// Has a row that the transaction wrote sent as this candidate.
    pub fn share(&mut self, candidate: Arc<Candidate>) {
        if let Some(change) = self.0.get_mut(&candidate.primary_key) {
            change.shared = Some(candidate);
        }
    }

    /// Adds the events, in the order of the stream.
    pub fn write(self, lens: &Lens, (position, xid): (Position, Xid), out: &mut Vec<Event>) {
        let first = out.len();
        for (primary_key, Change { sides: [before, after], shared }) in self.0 {
            let Some(group) = after.as_ref().or(before.as_ref()).map(|(group, _)| group.clone()) else {
                continue;
            };
            let [before, after] = [before, after].map(|side| side.map(|(_, row)| row));
            if let Some(operation) = lens.operation(before.as_ref(), after.as_ref()) {
                let own =
                    || Candidate::changed(Cursor { position, group, primary_key }, xid, before, after).into();
                out.push(Event::of_row(operation, &shared.unwrap_or_else(own)));
            }
        }
        out[first..].sort_by(|one, other| one.candidate.group.cmp(&other.candidate.group));
    }
}

impl Lens {
    /// What a client is told of a row, given each version of it that is in the result.
    pub(crate) fn operation(&self, before: Option<&Row>, after: Option<&Row>) -> Option<Operation> {
        match (before, after) {
            (Some(old), Some(new)) if old.agrees_with(new, self.plan.columns.iter().copied()) => None,
            (Some(_), Some(_)) => Some(Operation::Update),
            (None, Some(_)) => Some(Operation::Insert),
            (Some(_), None) => Some(Operation::Delete),
            (None, None) => None,
        }
    }
}
