//! The order of text in one collation.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Evaluated, Value};
use crate::EvalError;

/// A text is refused if a whole block of this many bytes has only characters that are slow.
const BLOCK_BYTES: usize = 2048;
/// Shorter runs add up. Unless the collator is linear, a text's lookups may take this many steps, and so many a byte.
const MOST_LOOKUPS: usize = 4 << 20;
const MOST_LOOKUPS_PER_BYTE: usize = 64;
/// It is not worth looking for slow characters in an ASCII text that has no more bytes than this.
const SHORT_TEXT_BYTES: usize = 64;
pub(crate) const TOO_COSTLY: EvalError = EvalError(
    "a text has over 2 KiB of symbols or marks in a row, which is too costly to order in its collation",
);
const UNOPENED: EvalError = EvalError("this node has not opened the collation's library");

/// A library's comparison of strings, in one collation.
pub trait Collator: Send + Sync + 'static {
    fn compare(&self, a: &str, b: &str) -> Ordering;

    /// Whether [`Collator::compare`] is transitive. If it is not, [`Collator::sort`] must be.
    fn is_transitive(&self) -> bool {
        true
    }

    /// A total order that agrees with [`Collator::compare`] except where that goes wrong.
    fn sort(&self, a: &str, b: &str) -> Ordering {
        self.compare(a, b)
    }

    /// Bytes that are in the order of [`Collator::sort`]. A collator has them for every text, or for none.
    fn sort_key(&self, _: &str) -> Option<Vec<u8>> {
        None
    }

    /// The first few bytes of such a key, if they can be had without reading all the text. Where those of two texts
    /// differ, they decide the order.
    fn sort_key_start(&self, _: &str) -> Option<Vec<u8>> {
        None
    }

    /// Whether a comparison can take time in proportion to the square of the length of a run of such characters.
    fn is_slow(&self, character: char) -> bool;

    /// The steps that it may take to find a character's weights once.
    fn lookup_steps(&self, _: char) -> usize {
        2
    }

    /// The steps that the library may take to find the weights of a text, in one comparison.
    fn lookups(&self, text: &str) -> usize {
        let mut run = 0;
        let lookups = text.chars().map(|character| {
            run = if self.is_slow(character) { (run + 1).min(2 * BLOCK_BYTES) } else { 0 };
            self.lookup_steps(character) * (1 + 2 * run)
        });
        lookups.sum()
    }

    /// Whether it has a way round those slow lookups, so that no text takes much longer than another of its length.
    fn is_linear(&self) -> bool {
        false
    }
}

/// An order of strings, in which only equal bytes are equal. The default is the order of the bytes.
#[derive(Clone, Default)]
pub struct TextOrder(Option<Arc<LibraryOrder>>);

struct LibraryOrder {
    identity: Box<str>,
    /// Only the identity crosses the network, and the receiver opens a library of its own.
    collator: Option<Box<dyn Collator>>,
}

impl TextOrder {
    /// `identity` goes into plans' digests, and so into handles. Two orders may share one only if they sort alike,
    /// and it must be the same on every node.
    pub fn new(identity: &str, collator: impl Collator) -> TextOrder {
        TextOrder(Some(Arc::new(LibraryOrder {
            identity: identity.into(),
            collator: Some(Box::new(collator)),
        })))
    }

    pub fn is_bytewise(&self) -> bool {
        self.0.is_none()
    }

    /// Whether a client can be sent bytes that are in this order.
    pub fn has_sort_keys(&self) -> bool {
        self.collator().is_none_or(|collator| collator.sort_key("").is_some())
    }

    pub fn is_open(&self) -> bool {
        self.0.as_ref().is_none_or(|library| library.collator.is_some())
    }

    /// It is `None` for the order of the bytes.
    pub fn identity(&self) -> Option<&str> {
        self.0.as_ref().map(|library| &*library.identity)
    }

    /// Fails unless the text can be compared in time that is in proportion to its length. One row could otherwise stop
    /// a node for hours.
    pub fn check(&self, mut text: &str) -> Evaluated<()> {
        let Some(library) = &self.0 else { return Ok(()) };
        let collator = library.collator.as_ref().ok_or(UNOPENED)?;
        if text.len() >= BLOCK_BYTES
            && !collator.is_linear()
            && collator.lookups(text) > MOST_LOOKUPS + MOST_LOOKUPS_PER_BYTE * text.len()
        {
            return Err(TOO_COSTLY);
        }
        while text.len() >= BLOCK_BYTES {
            let (block, rest) = text.split_at(text.floor_char_boundary(BLOCK_BYTES));
            if block.chars().all(|character| collator.is_slow(character)) {
                return Err(TOO_COSTLY);
            }
            text = rest;
        }
        Ok(())
    }

    /// The text if it passes [`TextOrder::check`], and otherwise a start of it that does.
    pub fn orderable_start<'t>(&self, text: &'t str) -> &'t str {
        if self.check(text).is_ok() { text } else { &text[..text.floor_char_boundary(BLOCK_BYTES - 1)] }
    }

    /// Checks a value's text, or that of its items.
    pub fn check_value(&self, value: &Value<'_>) -> Evaluated<()> {
        match value {
            _ if self.is_bytewise() => Ok(()),
            Value::Text(text) => self.check(text),
            Value::Array(array) => array.items.iter().try_for_each(|item| self.check_value(item)),
            _ => Ok(()),
        }
    }

    /// The steps that one comparison with the value may take, beyond those of reading it once.
    pub fn steps(&self, value: &Value<'_>) -> usize {
        match (value, self.0.as_ref().and_then(|library| library.collator.as_ref())) {
            (Value::Text(text), Some(_)) if text.len() <= SHORT_TEXT_BYTES && text.is_ascii() => {
                16 * text.len()
            }
            (Value::Text(text), Some(collator)) => 16 * text.len() + collator.lookups(text),
            (Value::Array(array), Some(_)) => array.items.iter().map(|item| self.steps(item)).sum(),
            (Value::Numeric(text), _) => text.len(),
            _ => 0,
        }
    }

    /// Compares texts that have passed [`TextOrder::check`]. As in a deterministic collation of Postgres, the bytes
    /// decide between those that the library finds equal.
    #[inline]
    pub fn compare(&self, a: &str, b: &str) -> Ordering {
        self.collator_for(a, b)
            .map_or(Ordering::Equal, |collator| collator.compare(a, b))
            .then_with(|| a.cmp(b))
    }

    /// The same as a total order, for sorting.
    #[inline]
    pub fn sort(&self, a: &str, b: &str) -> Ordering {
        self.collator_for(a, b).map_or(Ordering::Equal, |collator| collator.sort(a, b)).then_with(|| a.cmp(b))
    }

    /// Whether [`TextOrder::sort`] always agrees with [`TextOrder::compare`].
    pub fn is_transitive(&self) -> bool {
        self.0.as_ref().is_none_or(|library| library.collator.as_ref().is_some_and(|it| it.is_transitive()))
    }

    pub(crate) fn collator(&self) -> Option<&dyn Collator> {
        self.0.as_ref()?.collator.as_deref()
    }

    #[inline]
    fn collator_for(&self, a: &str, b: &str) -> Option<&dyn Collator> {
        let library = self.0.as_ref().filter(|_| a != b)?;
        Some(library.collator.as_deref().expect("the check has passed"))
    }
}

impl<'de> Deserialize<'de> for TextOrder {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<TextOrder, D::Error> {
        Ok(TextOrder(
            Option::deserialize(input)?.map(|identity| Arc::new(LibraryOrder { identity, collator: None })),
        ))
    }
}

impl Serialize for TextOrder {
    /// The order of bytes adds nothing to a digest, so that a plan which needs no library keeps its handles.
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        match self.identity() {
            Some(identity) => output.serialize_str(identity),
            None => output.serialize_unit(),
        }
    }
}

impl fmt::Debug for TextOrder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.identity().unwrap_or("bytes"))
    }
}

impl Ord for TextOrder {
    fn cmp(&self, other: &TextOrder) -> Ordering {
        self.identity().cmp(&other.identity())
    }
}

impl PartialOrd for TextOrder {
    fn partial_cmp(&self, other: &TextOrder) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for TextOrder {
    fn eq(&self, other: &TextOrder) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for TextOrder {}

impl Hash for TextOrder {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.identity().hash(state);
    }
}
