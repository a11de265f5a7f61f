//! A list that never moves what it holds. A vector of a million records would stop a worker's clients while it doubled.

use serde::{Deserialize, Serialize};

const CHUNK: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct Pile<T>(Vec<Vec<T>>);

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Pile(Vec::new())
    }
}

impl<T> Pile<T> {
    /// Returns its index.
    pub fn push(&mut self, item: T) -> usize {
        if self.0.last().is_none_or(|chunk| chunk.len() == CHUNK) {
            self.0.push(Vec::with_capacity(CHUNK));
        }
        let full = self.0.len() - 1;
        self.0[full].push(item);
        full * CHUNK + self.0[full].len() - 1
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten()
    }

    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        self.0.drain(..).flatten()
    }
}

impl<T> Extend<T> for Pile<T> {
    fn extend<Items: IntoIterator<Item = T>>(&mut self, items: Items) {
        items.into_iter().for_each(|item| _ = self.push(item));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_order_and_their_indexes() {
        let (mut pile, indexes) = (Pile::default(), 0..3 * CHUNK + 1);
        indexes.clone().for_each(|index| assert_eq!(pile.push(index), index));
        assert!(pile.drain().eq(indexes));
    }
}
