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

/// The candidates that were made lately. Each keeps its rows, so that their addresses are not used again.
#[derive(Default)]
pub struct Candidates(Map<Name, (Arc<Candidate>, Rows)>);

impl Candidates {
    pub fn event(&mut self, plan: &Plan, (position, xid): (Position, Xid), change: &Change<'_>) -> Event {
        let &Change { index, primary_key, rows } = change;
        let addresses = rows.map(|row| row.map_or(0, |it| Arc::as_ptr(it).addr()));
        let name = (plan.relations[usize::from(index)].plan.format, index, position, addresses);
        let (candidate, _) = self.0.entry(name).or_insert_with(|| {
            let group =
                Group { arrangement: ArrangementId(FIRST_GROUP + u64::from(index)), key: Key::default() };
            let at = Cursor { position, group, primary_key: primary_key.clone() };
            let [before, after] = rows.map(|row| row.map(|it| Row::clone(it)));
            (Arc::new(Candidate::changed(at, xid, before, after)), rows.map(Option::<&_>::cloned))
        });
        let operation = match rows {
            [None, _] => Operation::Insert,
            [_, None] => Operation::Delete,
            _ => Operation::Update,
        };
        Event { relation: Relation(u16::from(index) + 1), ..Event::of_row(operation, candidate) }
    }
}
