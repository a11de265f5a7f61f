//! A view that belongs to one reader, which puts in it only the rows that it may see.

use std::sync::Arc;

use sv_model::{Key, Position, Row, Xid};

use super::holders::Holders;
use super::view::{Delta, Support, View};
use crate::ids::{FamilyId, ViewId};

/// Each of its values is a primary key. It does not follow the log by itself.
pub struct PrivateView {
    pub view: View,
    holders: Holders,
}

impl PrivateView {
    pub fn new(family: FamilyId, key: Key, at: Position) -> PrivateView {
        PrivateView { view: View::new(family, key, at), holders: Holders::new(Vec::new()) }
    }

    /// Says whether it has a row from a position on, which is no earlier than any other. Returns the row as it keeps it.
    pub fn set(&mut self, support: Support, position: Position, is_present: bool) -> Option<Arc<Row>> {
        let PrivateView { view, holders } = self;
        let (rest, value) = (view.rest_of(&support), support.value);
        let known = view.values.get(value.encoded()).and_then(|supports| supports.get(&rest));
        if known.is_some_and(|(_, versions)| versions.present_at(position)) == is_present {
            return rest;
        } else if position == view.began {
            view.update(ViewId::default(), holders, (&value, &rest), |versions| versions.load());
        } else {
            let difference = if is_present { 1 } else { -1 };
            view.update(ViewId::default(), holders, (&value, &rest), |it| it.append(position, difference));
            view.deltas.push_back(Delta::new(position, Xid::default(), value, rest.clone()));
        }
        rest
    }

    pub fn trim(&mut self, through: Position) {
        while self.view.trim_one(ViewId::default(), &mut self.holders, through) {}
    }
}
