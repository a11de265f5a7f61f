//! The events of related rows. Subscriptions that are sent the same change share its candidate, and so its encoding.

use std::sync::Arc;

use sv_model::{ArrangementId, Cursor, Group, Key, Position, Row, Xid};
use sv_query::{Digest, MAX_RELATIONS, Plan};

use super::references::Change;
use crate::event::{Candidate, Event, Operation, Relation};
use crate::ids::Map;

/// In the order of a stream each relation is one group, with one of these last ids. So a transaction's related rows follow
/// the query's own, and a cursor can name any of them.
const FIRST_GROUP: u64 = u64::MAX - MAX_RELATIONS as u64;

/// A relation's format and index, a position, and the addresses of the rows before and after.
type Name = (Digest, u8, Position, [usize; 2]);
type Rows = [Option<Arc<Row>>; 2];

/// The events that were made lately. Each keeps its rows, so that their addresses are not used again.
#[derive(Default)]
pub struct Candidates(Map<Name, (Event, Rows)>);

impl Candidates {
    pub fn event(&mut self, plan: &Plan, (position, xid): (Position, Xid), change: &Change<'_>) -> Event {
        let &Change { index, primary_key, rows } = change;
        let addresses = rows.map(|row| row.map_or(0, |it| Arc::as_ptr(it).addr()));
        let name = (plan.relations[usize::from(index)].plan.format, index, position, addresses);
        let (event, _) = self.0.entry(name).or_insert_with(|| {
            let row = (primary_key.clone(), rows.map(|row| row.map(|it| Row::clone(it))));
            (Event::of_related(index, (position, xid), row), rows.map(Option::<&_>::cloned))
        });
        event.clone()
    }
}

impl Event {
    /// The event of the relation with this index in its plan, for a primary key and its row before and after.
    pub fn of_related(
        index: u8,
        (position, xid): (Position, Xid),
        (primary_key, [before, after]): (Key, [Option<Row>; 2]),
    ) -> Event {
        let operation = match (&before, &after) {
            (None, _) => Operation::Insert,
            (_, None) => Operation::Delete,
            _ => Operation::Update,
        };
        let group = Group { arrangement: ArrangementId(FIRST_GROUP + u64::from(index)), key: Key::default() };
        let candidate =
            Arc::new(Candidate::changed(Cursor { position, group, primary_key }, xid, before, after));
        Event { relation: Relation(u16::from(index) + 1), ..Event::of_row(operation, &candidate) }
    }
}
