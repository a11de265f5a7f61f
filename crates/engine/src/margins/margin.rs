//! One window's fence, and the rows near it.
//!
//! A window needs only to know where its fence is, and how many rows are before it. But in a feed every insert pushes
//! a row out, and the window must say which. So it also caches a *margin*: consecutive rows on both sides of the fence.
//!
//! ```text
//!  bounds.start      covers.start             fence             covers.end       bounds.end
//!       │ `uncached` rows  │   `inside` rows    │    other rows     │   not known     │
//!       └──────────────── the window ───────────┘
//!                          └───────────────── `rows` ───────────────┘
//! ```
//!
//! With no rows at all, `covers` is the fence itself.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use sv_model::{Key, Position, Row, SortKey};

use crate::meter::Charge;

/// A row with its keys. All the margins of a plan share it.
pub struct SortedRow {
    pub key: SortKey,
    pub primary_key: Key,
    pub row: Row,
    pub _charge: Option<Charge>,
}

/// The rows that entered and left a window in one transaction, in the order in which they did.
#[derive(Default)]
pub struct Crossings(Vec<(Arc<SortedRow>, Direction)>);

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    In,
    Out,
}

impl Crossings {
    fn note(&mut self, row: &Arc<SortedRow>, direction: Direction) {
        self.0.push((row.clone(), direction));
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The primary keys of the first and the last.
    pub fn ends(&self) -> Option<[Key; 2]> {
        Some([self.0.first()?, self.0.last()?].map(|(row, _)| row.primary_key.clone()))
    }

    pub fn are_same(&self, other: &Crossings) -> bool {
        let mut pairs = self.0.iter().zip(&other.0);
        self.count() == other.count()
            && pairs.all(|((a, to), (b, way))| to == way && (Arc::ptr_eq(a, b) || a.row == b.row))
    }

    /// For each row in the order of primary keys: what the window had of it before, and what it has now.
    pub fn net(&self) -> impl Iterator<Item = (&Key, Option<&Row>, Option<&Row>)> {
        // Nearly all keys differ in their first bytes, and numbers are sorted several times as fast as keys.
        let all = &self.0;
        let mut places =
            Vec::from_iter(all.iter().map(|(row, _)| first_bytes(&row.primary_key)).zip(0..all.len()));
        places.sort_unstable_by_key(|(first_bytes, _)| *first_bytes);
        for alike in places.chunk_by_mut(|a, b| a.0 == b.0) {
            alike.sort_unstable_by_key(|(_, place)| (&all[*place].0.primary_key, *place));
        }
        let mut places = places.into_iter().peekable();
        std::iter::from_fn(move || {
            let (bytes, mut place) = places.next()?;
            let (first, began) = &all[place];
            let key = &first.primary_key;
            while let Some((_, later)) = places.next_if(|it| it.0 == bytes && all[it.1].0.primary_key == *key)
            {
                place = later;
            }
            let (last, ended) = &all[place];
            Some((
                key,
                (*began == Direction::Out).then_some(&first.row),
                (*ended == Direction::In).then_some(&last.row),
            ))
        })
    }
}

/// If these differ for two keys, they are in the keys' order.
fn first_bytes(key: &Key) -> u128 {
    let (mut bytes, length) = ([0; 16], key.encoded().len().min(16));
    bytes[..length].copy_from_slice(&key.encoded()[..length]);
    u128::from_be_bytes(bytes)
}

/// The margin and the store, or the log, disagree about the window's rows. That is a bug in the engine.
pub struct Inconsistent;

/// Most filters do not bound the order, and their margins share this.
static UNBOUNDED: LazyLock<Arc<Range<SortKey>>> = LazyLock::new(|| SortKey::all().into());

#[derive(Clone)]
pub struct Margin {
    /// The last transaction that was applied, or the position at which the margin began.
    pub since: Position,
    limit: usize,
    /// Whether it has had to read more rows since it opened.
    pub has_run_out: bool,
    /// No row outside these keys can match the filter.
    bounds: Arc<Range<SortKey>>,
    /// `rows` has all the subscription's rows with these keys.
    covers: Range<SortKey>,
    rows: VecDeque<Arc<SortedRow>>,
    /// How many of the subscription's rows come before `covers`. They are all in the window.
    uncached: usize,
    /// How many of `rows` are in the window.
    inside: usize,
}

impl Margin {
    /// A margin that knows no rows yet. It must be [settled](Margin::settle).
    pub fn new(since: Position, limit: usize, bounds: Range<SortKey>) -> Margin {
        let covers = bounds.start.clone()..bounds.start.clone();
        let bounds = if bounds == **UNBOUNDED { UNBOUNDED.clone() } else { bounds.into() };
        Margin {
            since,
            limit,
            has_run_out: false,
            bounds,
            covers,
            rows: VecDeque::new(),
            uncached: 0,
            inside: 0,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn uncached(&self) -> usize {
        self.uncached
    }

    /// A change to a row with any other key does not concern the margin.
    pub fn watched(&self) -> Range<&SortKey> {
        &self.bounds.start..&self.covers.end
    }

    /// The window's rows, if they are all cached.
    pub fn window(&self) -> Option<impl ExactSizeIterator<Item = &Arc<SortedRow>>> {
        (self.uncached == 0).then(|| self.rows.range(..self.inside))
    }

    /// Its memory, apart from the rows themselves.
    pub fn bytes(&self) -> usize {
        let bytes = |keys: &Range<SortKey>| keys.start.bytes() + keys.end.bytes();
        size_of::<Margin>() - size_of::<Range<SortKey>>()
            + bytes(&self.covers)
            + if Arc::ptr_eq(&self.bounds, &UNBOUNDED) { 0 } else { bytes(&self.bounds) }
            + self.rows.capacity() * size_of::<Arc<SortedRow>>()
    }

    /// About how many comparisons it takes to insert or remove a row.
    pub fn comparisons(&self) -> usize {
        3 + (self.rows.len() + 1).ilog2() as usize
    }

    fn place_of(&self, key: &SortKey) -> usize {
        // A changed row is often the newest, and each step of a search waits for memory.
        let is_first = !key.is_collated() && self.rows.front().is_some_and(|first| *key <= first.key);
        if is_first { 0 } else { self.rows.partition_point(|row| row.key < *key) }
    }

    /// A row has left the subscription's result.
    pub fn remove(
        &mut self,
        key: &SortKey,
        uncached_row: impl FnOnce() -> Arc<SortedRow>,
        crossings: &mut Crossings,
    ) -> Result<(), Inconsistent> {
        if *key < self.covers.start {
            self.uncached = self.uncached.checked_sub(1).ok_or(Inconsistent)?;
            crossings.0.push((uncached_row(), Direction::Out));
        } else if *key < self.covers.end {
            let place = self.place_of(key);
            let row = self.rows.remove(place).filter(|removed| removed.key == *key).ok_or(Inconsistent)?;
            if place < self.inside {
                self.inside -= 1;
                crossings.0.push((row, Direction::Out));
            }
        }
        Ok(())
    }

    /// A row has entered the subscription's result. Its key must be [watched](Margin::watched).
    pub fn insert(&mut self, row: Arc<SortedRow>, crossings: &mut Crossings) {
        if row.key < self.covers.start {
            self.uncached += 1;
            return crossings.note(&row, Direction::In);
        }
        let place = self.place_of(&row.key);
        if place < self.inside {
            self.inside += 1;
            crossings.note(&row, Direction::In);
        }
        self.rows.insert(place, row);
    }

    /// Whether every row of the window from this key on is cached, as [`Margin::cut`] needs.
    pub fn can_cut(&self, key: &SortKey) -> bool {
        self.uncached == 0 || self.covers.start <= *key
    }

    /// Forgets all rows from this key on, because what a transaction did to them is not known. They leave the window.
    /// If one is read again and comes back, its two crossings cancel.
    pub fn cut(&mut self, key: &SortKey, crossings: &mut Crossings) {
        assert!(self.can_cut(key), "rows that are not cached cannot be told to leave");
        if self.uncached == 0 {
            self.covers.start = self.bounds.start.clone();
        }
        let place = self.place_of(key);
        let leaving = self.rows.drain(place..).take(self.inside.saturating_sub(place));
        crossings.0.extend(leaving.map(|row| (row, Direction::Out)));
        self.inside = self.inside.min(place);
        self.covers.end = key.clamp(&self.covers.start, &self.covers.end).clone();
    }

    /// Forgets the rows from this key on, unless the window has one of them or has room for one. It must be settled.
    pub fn end_at(&mut self, key: &SortKey) -> bool {
        if *key >= self.covers.end {
            return true;
        }
        let place = self.place_of(key);
        let can_end =
            self.uncached + self.inside == self.limit && place >= self.inside && self.covers.start <= *key;
        if can_end {
            self.rows.truncate(place);
            self.covers.end = key.clone();
        }
        can_end
    }

    /// Moves the fence until the window has its limit, or all the rows that there are. Returns false if the margin ran
    /// out first. It must then be [extended](Margin::extend), and settled again.
    pub fn settle(&mut self, crossings: &mut Crossings) -> bool {
        while self.uncached + self.inside > self.limit {
            let Some(inside) = self.inside.checked_sub(1) else { return false };
            self.inside = inside;
            crossings.note(&self.rows[inside], Direction::Out);
        }
        while self.uncached + self.inside < self.limit {
            let Some(next) = self.rows.get(self.inside) else { return self.covers.end >= self.bounds.end };
            crossings.note(next, Direction::In);
            self.inside += 1;
        }
        true
    }

    /// Takes in the subscription's first rows, of which there must be more than are [uncached](Margin::uncached)
    /// unless they are all that it has, or all that come before a row on which its filter fails.
    pub fn extend(&mut self, first: Vec<Arc<SortedRow>>, are_all: bool) -> Result<(), Inconsistent> {
        let [earlier, known] =
            [&self.covers.start, &self.covers.end].map(|end| first.partition_point(|row| row.key < *end));
        if earlier != self.uncached {
            return Err(Inconsistent);
        }
        first[..earlier].iter().rev().for_each(|row| self.rows.push_front(row.clone()));
        self.inside += std::mem::take(&mut self.uncached);
        let last = first.last().filter(|_| !are_all).map(|last| last.key.clone().just_after());
        self.rows.extend(first.into_iter().skip(known));
        let end = last.unwrap_or_else(|| self.bounds.end.clone());
        self.covers = self.bounds.start.clone()..end.max(self.covers.end.clone());
        Ok(())
    }

    /// Keeps at most so many rows inside the fence, and so many outside it. The margin must be settled.
    pub fn trim(&mut self, inside: usize, outside: usize) {
        if let Some(first_dropped) = self.rows.get(self.inside + outside) {
            self.covers.end = first_dropped.key.clone();
            self.rows.truncate(self.inside + outside);
        }
        // The room that a window has left keeps it from running out as well as any rows would.
        let room = if inside < self.limit { self.limit - self.uncached - self.inside } else { 0 };
        let dropped = self.inside.saturating_sub(inside.saturating_sub(room));
        if let Some(last_dropped) = self.rows.drain(..dropped).next_back() {
            self.covers.start = last_dropped.key.clone().just_after();
            (self.uncached, self.inside) = (self.uncached + dropped, self.inside - dropped);
        }
        // It leaves room for a few inserts, so that a feed does not allocate for each.
        if self.rows.is_empty() || self.rows.capacity() > self.rows.len() / 2 * 3 + 8 {
            self.rows.shrink_to(self.rows.len() + self.rows.len() / 8);
        }
    }
}
