//! Collects what one transaction did to a window's rows, and makes its events.

use std::borrow::Cow;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_engine::{Candidate, Event, Operation};
use sv_model::{Key, Position, Row, Xid};

use crate::fit::{Lens, window_group};
use crate::source::Commons;

/// A row may be in it twice: once as the transaction wrote it, and once as it was read afterwards.
#[derive(Default)]
pub(crate) struct Difference<'r>(SmallVec<[Change<'r>; 4]>);

struct Change<'r> {
    primary_key: Cow<'r, Key>,
    /// The row as the result had it before the transaction, and has it after.
    sides: [Option<Cow<'r, Row>>; 2],
    /// It is set if the transaction wrote the row.
    of_scope: Option<&'r Arc<Candidate>>,
}

pub(crate) const BEFORE: usize = 0;
pub(crate) const AFTER: usize = 1;

impl<'r> Difference<'r> {
    /// A row is `None` if the result lacks it on that side.
    pub fn add_written(&mut self, of_scope: &'r Arc<Candidate>, sides: [Option<&'r Row>; 2]) {
        let (primary_key, sides) =
            (Cow::Borrowed(&of_scope.primary_key), sides.map(|row| row.map(Cow::Borrowed)));
        self.0.push(Change { primary_key, sides, of_scope: Some(of_scope) });
    }

    /// Notes a row that the result has only on one side, because of what was done to others. Call it after the written rows.
    pub fn add_displaced(&mut self, lens: &Lens, side: usize, row: Cow<'r, Row>) {
        let (primary_key, mut sides) = (Cow::Owned(lens.plan.table.primary_key_of(&row)), [None, None]);
        sides[side] = Some(row);
        self.0.push(Change { primary_key, sides, of_scope: None });
    }

    /// Adds the events, in the order of the stream.
    pub fn write(&mut self, lens: &Lens, at: (Position, Xid), commons: &dyn Commons, out: &mut Vec<Event>) {
        self.0.sort_by(|one, other| one.primary_key.cmp(&other.primary_key));
        for same in self.0.chunk_by(|one, other| one.primary_key == other.primary_key) {
            let rows = [BEFORE, AFTER].map(|side| same.iter().find_map(|it| it.sides[side].as_deref()));
            let Some(operation) = lens.operation(rows[BEFORE], rows[AFTER]) else { continue };
            let candidate = match same[0].of_scope {
                Some(of_scope) => commons.copy(of_scope, &lens.plan, window_group()),
                None => commons.displaced(&lens.plan, at, (window_group(), &same[0].primary_key), rows),
            };
            out.push(Event::of_row(operation, &candidate));
        }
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
