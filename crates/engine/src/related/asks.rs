//! Has followers take turns to ask for the pages of their own rows.
//!
//! A page takes memory from the moment that it is read, and counts towards a [share](super::shares) only once its follower has
//! it. Clients that resume ask for no page themselves, so nothing else keeps all their followers from reading at once.

use std::collections::VecDeque;
use std::hash::Hash;

use sv_model::TableId;

use crate::ids::{Map, RequestId};
use crate::interface::Input;

/// The pages that are read for one user at once.
const USER_PAGES: usize = 8;

/// For each key, how many have been let in, and who waits.
struct Gate<K>(Map<K, (usize, VecDeque<RequestId>)>);

impl<K> Default for Gate<K> {
    fn default() -> Gate<K> {
        Gate(Map::default())
    }
}

impl<K: Eq + Hash + Copy> Gate<K> {
    /// Returns false if it must wait.
    fn enter(&mut self, key: K, id: RequestId, places: usize) -> bool {
        let (inside, waiting) = self.0.entry(key).or_default();
        let has_place = *inside < places;
        if has_place {
            *inside += 1
        } else {
            waiting.push_back(id)
        }
        has_place
    }

    /// Returns who takes the place.
    fn leave(&mut self, key: K) -> Option<RequestId> {
        let (inside, waiting) = self.0.get_mut(&key).expect("it has entered");
        let next = waiting.pop_front();
        *inside -= usize::from(next.is_none());
        if *inside == 0 {
            self.0.remove(&key);
        }
        next
    }
}

struct Ask {
    user: u32,
    /// Each table has places of its own, so that a lock on one holds up no other. This has their number.
    table: (TableId, usize),
    /// It is taken once the ask has both places.
    input: Option<Input>,
}

#[derive(Default)]
pub struct Asks {
    all: Map<RequestId, Ask>,
    users: Gate<u32>,
    tables: Gate<TableId>,
    /// Those that have both places, and have yet to be made.
    ready: VecDeque<RequestId>,
}

impl Asks {
    pub fn add(&mut self, id: RequestId, (user, table): (u32, (TableId, usize)), input: Input) {
        self.all.insert(id, Ask { user, table, input: Some(input) });
        if self.users.enter(user, id, if user == 0 { usize::MAX } else { USER_PAGES }) {
            self.go_to_table(id);
        }
    }

    fn go_to_table(&mut self, id: RequestId) {
        let (table, places) = self.all[&id].table;
        self.ready.extend(self.tables.enter(table, id, places).then_some(id));
    }

    /// The next input that the engine may have. It must be [finished](Asks::finish), whether it is answered or dropped.
    pub fn next(&mut self) -> Option<(RequestId, Input)> {
        let id = self.ready.pop_front()?;
        Some((id, self.all.get_mut(&id)?.input.take()?))
    }

    /// It does nothing if the follower's answer is to something else.
    pub fn finish(&mut self, id: RequestId) {
        let Some(Ask { user, table: (table, _), .. }) = self.all.remove(&id) else { return };
        self.ready.extend(self.tables.leave(table));
        self.users.leave(user).into_iter().for_each(|next| self.go_to_table(next));
    }
}
