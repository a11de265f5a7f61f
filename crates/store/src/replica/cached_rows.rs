//! The rows of a small group that was read lately, in memory. The log keeps them current, and the last few changes can be
//! undone, so a read at a recent position needs neither the disk nor the history.

use std::collections::VecDeque;

use sv_model::{Key, Position, Row};

use super::resident::stored_bytes;
use super::space::row_value;

/// A reader that is more changes behind than this reads the disk.
const MOST_UNDONE: usize = 16;

/// In the order of their primary keys.
pub type KeyedRows = Vec<(Key, Row)>;

pub struct CachedRows {
    rows: KeyedRows,
    /// The rows that the changes after `since` have replaced, the oldest first.
    replaced: VecDeque<(Position, Key, Option<Row>)>,
    since: Position,
    pub bytes: usize,
}

fn bytes_of(key: &Key, row: Option<&Row>) -> usize {
    2 * size_of::<(Key, Row)>() + key.encoded().len() + stored_bytes(row) as usize
}

fn put(rows: &mut KeyedRows, key: &Key, row: Option<Row>) -> Option<Row> {
    match (rows.binary_search_by(|(other, _)| other.cmp(key)), row) {
        (Ok(place), Some(row)) => return Some(std::mem::replace(&mut rows[place].1, row)),
        (Ok(place), None) => return Some(rows.remove(place).1),
        (Err(place), Some(row)) => rows.insert(place, (key.clone(), row)),
        (Err(_), None) => {}
    }
    None
}

impl CachedRows {
    /// The group must not have changed after `since`.
    pub fn new(rows: KeyedRows, since: Position) -> CachedRows {
        let bytes =
            size_of::<CachedRows>() + rows.iter().map(|(key, row)| bytes_of(key, Some(row))).sum::<usize>();
        CachedRows { rows, replaced: VecDeque::new(), since, bytes }
    }

    pub fn apply(&mut self, position: Position, key: &Key, new: Option<&Row>) {
        let old = put(&mut self.rows, key, new.map(|row| Row::from_encoded(row_value(row))));
        self.bytes +=
            new.map_or(0, |_| bytes_of(key, new)) + if old.is_none() { bytes_of(key, None) } else { 0 };
        if self.replaced.len() == MOST_UNDONE
            && let Some((position, key, row)) = self.replaced.pop_front()
        {
            self.since = position;
            self.bytes -= bytes_of(&key, row.as_ref());
        }
        self.replaced.push_back((position, key.clone(), old));
    }

    pub fn reaches(&self, at: Position) -> bool {
        self.since <= at
    }

    fn replaced_after(&self, at: Position) -> Option<impl DoubleEndedIterator<Item = (&Key, &Option<Row>)>> {
        let later = self.replaced.iter().filter(move |(position, ..)| *position > at);
        self.reaches(at).then_some(later.map(|(_, key, row)| (key, row)))
    }

    /// It is `None` if the position is too early.
    pub fn rows_at(&self, at: Position) -> Option<KeyedRows> {
        let (later, mut rows) = (self.replaced_after(at)?, self.rows.clone());
        later.rev().for_each(|(key, row)| _ = put(&mut rows, key, row.clone()));
        Some(rows)
    }

    /// It is also `None` if there was no such row.
    pub fn row_at(&self, at: Position, key: &Key) -> Option<Row> {
        match self.replaced_after(at)?.find(|(other, _)| *other == key) {
            Some((_, row)) => row.clone(),
            None => Some(self.rows[self.rows.binary_search_by(|(other, _)| other.cmp(key)).ok()?].1.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_gives_the_state_at_each_recent_position_and_counts_its_bytes() {
        let (mut cached, mut random) = (CachedRows::new(Vec::new(), Position(0)), SmallRng::seed_from_u64(1));
        let mut states = vec![BTreeMap::new()];
        for now in 1..200 {
            let mut state = states[now - 1].clone();
            for id in (0..8).filter(|_| random.random_bool(0.3)) {
                let key = Key::from_encoded(&[id]);
                let row = (now % 3 > 0).then(|| Row::new([Some(now.to_string().as_bytes())]));
                cached.apply(Position(now as u64), &key, row.as_ref());
                state.remove(&key);
                state.extend(row.map(|row| (key, row)));
            }
            states.push(state);
            for (at, state) in (0..).map(Position).zip(&states) {
                let Some(rows) = cached.rows_at(at) else {
                    assert!(at.0 + 2 < now as u64);
                    continue;
                };
                assert_eq!(rows, Vec::from_iter(state.clone()));
                assert!(rows.iter().all(|(key, row)| cached.row_at(at, key).as_ref() == Some(row)));
            }
            let replaced: usize =
                cached.replaced.iter().map(|(_, key, row)| bytes_of(key, row.as_ref())).sum();
            assert_eq!(cached.bytes, CachedRows::new(cached.rows.clone(), Position(0)).bytes + replaced);
        }
    }
}
