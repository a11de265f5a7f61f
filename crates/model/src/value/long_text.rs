//! The order of long texts in a collation.
//!
//! Two texts that differ only in accents or case are read to their ends at every level, and a sort compares each text
//! many times. So a long text is instead given the collation's sort key, once, and keys are compared as bytes. Most
//! texts differ near their beginnings, and need only the first bytes of their keys.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::{Collator, TextOrder};
use crate::EvalError;

const LONG_BYTES: usize = 256;
/// A longer text is given no whole key, since making one cannot be interrupted, and so no window may hold it. Without
/// keys the limit is lower, because every comparison may then take as long.
const MOST_BYTES: usize = 1 << 20;
const MOST_BYTES_WITHOUT_KEYS: usize = 32 << 10;
/// About the most that a key takes for each byte of its text.
const KEY_BYTES_PER_BYTE: usize = 8;
pub(crate) const TOO_LONG: EvalError = EvalError(
    "a text is too long to order in its collation: order by a shorter column, or add COLLATE \"C\"",
);

/// What has been worked out about one long text. The clones of a sort key share it.
#[derive(Debug, Default)]
pub(crate) struct LongText {
    start: OnceLock<Option<Vec<u8>>>,
    key: OnceLock<Option<Vec<u8>>>,
    is_counted: AtomicBool,
}

/// A text, and if it is long what is known about it.
pub(crate) type Sortable<'a> = (&'a str, Option<&'a LongText>);

impl LongText {
    /// It is `None` for a text that is short enough for the library to compare each time.
    pub fn of(order: &TextOrder, text: &str) -> Option<LongText> {
        order.collator().filter(|_| text.len() > LONG_BYTES)?;
        let key = if text.len() > MOST_BYTES { OnceLock::from(None) } else { OnceLock::new() };
        Some(LongText { key, ..LongText::default() })
    }

    /// Whether a text of so many bytes may take longer to compare than the engine can spare.
    pub fn is_too_long(order: &TextOrder, bytes: usize) -> bool {
        let Some(collator) = order.collator().filter(|_| bytes > MOST_BYTES_WITHOUT_KEYS) else {
            return false;
        };
        bytes > MOST_BYTES || collator.sort_key("").is_none()
    }

    /// The memory that it may come to take.
    pub fn bytes(text: &str) -> usize {
        size_of::<LongText>() + if text.len() > MOST_BYTES { 0 } else { KEY_BYTES_PER_BYTE * text.len() }
    }

    /// The first call counts the work of making the key, and later ones that of comparing it. A unit is about the time
    /// that a byte of the text takes to become part of the key.
    pub fn count_work(&self, text: &str) -> usize {
        if self.is_counted.swap(true, Relaxed) { text.len() / 256 } else { text.len() }
    }

    /// Whether it has a key, or will get one. Otherwise each comparison reads the text.
    pub fn has_key(&self, order: &TextOrder) -> bool {
        let makes_keys = || order.collator().is_some_and(|collator| collator.sort_key("").is_some());
        self.key.get().map_or_else(makes_keys, Option::is_some)
    }

    /// Makes the key now, so that no comparison has to.
    pub fn prepare(&self, order: &TextOrder, text: &str) {
        order
            .collator()
            .into_iter()
            .for_each(|collator| _ = self.key.get_or_init(|| collator.sort_key(text)));
    }

    /// The same as [`TextOrder::sort`].
    pub fn sort(order: &TextOrder, a: Sortable<'_>, b: Sortable<'_>) -> Ordering {
        let is_keyed = (a.1.is_some() || b.1.is_some()) && a.0 != b.0;
        let Some(collator) = order.collator().filter(|_| is_keyed) else { return order.sort(a.0, b.0) };
        let starts =
            [a, b].map(|(text, long)| cached(long.map(|it| &it.start), || collator.sort_key_start(text)));
        if starts[0] != starts[1] && starts.iter().all(|start| start.is_some()) {
            return starts[0].cmp(&starts[1]);
        }
        match [a, b].map(|text| key(collator, text)) {
            [ours, theirs] if ours.is_some() && theirs.is_some() => {
                ours.cmp(&theirs).then_with(|| a.0.cmp(b.0))
            }
            _ => order.sort(a.0, b.0),
        }
    }
}

fn key<'a>(collator: &dyn Collator, (text, long): Sortable<'a>) -> Cow<'a, Option<Vec<u8>>> {
    cached(long.map(|it| &it.key), || collator.sort_key(text))
}

fn cached<T: Clone>(cell: Option<&OnceLock<T>>, make: impl FnOnce() -> T) -> Cow<'_, T> {
    match cell {
        Some(cell) => Cow::Borrowed(cell.get_or_init(make)),
        None => Cow::Owned(make()),
    }
}

/// It follows from the text, so it never makes two keys differ.
impl PartialEq for LongText {
    fn eq(&self, _: &LongText) -> bool {
        true
    }
}

impl Eq for LongText {}
