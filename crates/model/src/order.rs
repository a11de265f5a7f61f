//! The order of an `ORDER BY`, and the sort keys that put rows in it.
//!
//! A row's text is parsed once, into a [`SortKey`]. Keys are then compared as bytes, which is cheap enough to index a
//! table by them. Nodes send each other only the [`Order`] and a row, but a window's clients are sent
//! [each key's bytes](SortKey::to_bytes).

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::key::first_word;
use crate::value::{Evaluated, INVALID, LongText, MISTYPED, TOO_COSTLY, TOO_LONG, TextOrder, Ty, Value};
use crate::{EvalError, Row, Slot, planted};

/// A total order of one table's rows. Its columns include the primary key's, so no two rows of a table tie.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Order {
    pub columns: Vec<SortColumn>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortColumn {
    pub slot: Slot,
    pub ty: SortType,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The types that can be ordered, as far as they differ in how they are read and compared.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SortType {
    /// The bytes of the text. That is also the order of a boolean and of a uuid.
    Bytes,
    /// The same for `char(n)`, whose trailing spaces do not count.
    Padded,
    Integer,
    Numeric,
    Float4,
    Float8,
    Date,
    Timestamp,
    Timestamptz,
    Time,
    Interval,
    /// An enum, with its labels in their order.
    Enum(Vec<String>),
    /// Text in the order of a library.
    Collated {
        order: TextOrder,
        is_padded: bool,
    },
    /// An enum, with each label's [rank](crate::Ranks). Only aggregates use it.
    Ranked(Vec<(String, i64)>),
}

const UNKNOWN_LABEL: EvalError = EvalError("the enum has a label that the plan does not know");

impl SortType {
    /// The order of any text in the column.
    pub fn text_order(&self) -> TextOrder {
        if let SortType::Collated { order, .. } = self { order.clone() } else { TextOrder::default() }
    }

    /// Returns `None` for a type that cannot be ordered. Text is taken to be in a collation that orders by bytes.
    pub fn of(ty: &Ty) -> Option<SortType> {
        Some(match ty {
            Ty::Bool | Ty::Uuid | Ty::Text | Ty::Varchar => SortType::Bytes,
            Ty::Char => SortType::Padded,
            Ty::Int2 | Ty::Int4 | Ty::Int8 => SortType::Integer,
            Ty::Numeric => SortType::Numeric,
            Ty::Float4 => SortType::Float4,
            Ty::Float8 => SortType::Float8,
            Ty::Date => SortType::Date,
            Ty::Timestamp => SortType::Timestamp,
            Ty::Timestamptz => SortType::Timestamptz,
            Ty::Time => SortType::Time,
            Ty::Interval => SortType::Interval,
            Ty::Enum(ty) => SortType::Enum(ty.labels.clone()),
            Ty::Unknown | Ty::Jsonb | Ty::Array(_) | Ty::Opaque(_) => return None,
        })
    }

    /// Whether this orders values of the type as a filter compares them, given the same [order of text](Self::text_order).
    /// It does not if it stands in for an order that the engine lacks, as for a primary key that is an array.
    pub fn compares_as(&self, ty: &Ty) -> bool {
        match self {
            SortType::Collated { is_padded, .. } => ty.is_text() && *is_padded == (*ty == Ty::Char),
            _ => SortType::of(ty).as_ref() == Some(self),
        }
    }

    fn read<'a>(&self, text: &'a str) -> Evaluated<Value<'a>> {
        let ty = match self {
            SortType::Bytes | SortType::Collated { is_padded: false, .. } => &Ty::Text,
            SortType::Padded | SortType::Collated { is_padded: true, .. } => &Ty::Char,
            SortType::Integer => &Ty::Int8,
            SortType::Numeric => &Ty::Numeric,
            SortType::Float4 => &Ty::Float4,
            SortType::Float8 => &Ty::Float8,
            SortType::Date => &Ty::Date,
            SortType::Timestamp => &Ty::Timestamp,
            SortType::Timestamptz => &Ty::Timestamptz,
            SortType::Time => &Ty::Time,
            SortType::Interval => &Ty::Interval,
            SortType::Enum(labels) => {
                let rank = labels.iter().position(|label| label == text);
                return Ok(Value::Int(rank.ok_or(UNKNOWN_LABEL)? as i64));
            }
            SortType::Ranked(ranks) => {
                return Ok(Value::Int(ranks.iter().find(|it| it.0 == text).ok_or(UNKNOWN_LABEL)?.1));
            }
        };
        Value::read(ty, text)
    }
}

impl Order {
    pub fn key(&self, row: &Row) -> Evaluated<SortKey> {
        if self.is_too_long(row) { Err(TOO_LONG) } else { SortKey::of(&self.columns, row) }
    }

    /// Whether the row has a text that is too long for the engine to compare. A store still gives it its true place.
    pub fn is_too_long(&self, row: &Row) -> bool {
        self.columns.iter().any(|column| {
            let SortType::Collated { order, .. } = &column.ty else { return false };
            row.cell(column.slot).is_some_and(|text| LongText::is_too_long(order, text.len()))
        })
    }

    /// The row's key, or a reserved one if it has a text that is too costly to order. Reserved keys come before all
    /// others. A store cannot tell whose filter admits such a row, so it returns the row and leaves the error to the
    /// reader.
    ///
    /// Builds that run together must reserve keys for the same rows. One read takes pages from several nodes, and would skip a row
    /// that they put in different places.
    pub fn key_or_reserved(&self, row: &Row) -> Evaluated<SortKey> {
        match SortKey::of(&self.columns, row) {
            Err(error) if error == TOO_COSTLY => {
                let bytewise = |column: &SortColumn| SortColumn { ty: SortType::Bytes, ..column.clone() };
                Ok(SortKey::reserved(SortKey::of(&Vec::from_iter(self.columns.iter().map(bytewise)), row)?))
            }
            key => key,
        }
    }

    pub fn may_have_reserved_keys(&self) -> bool {
        self.columns.iter().any(|column| matches!(column.ty, SortType::Collated { .. }))
    }

    /// Fails if the row's key is a reserved one, since its true place is then unknown, or if it is too long.
    pub fn check(&self, row: &Row) -> Evaluated<()> {
        if self.may_have_reserved_keys() { self.key(row).map(drop) } else { Ok(()) }
    }

    /// A key that comes just before those of all rows that agree with this one in the first so many columns.
    pub(crate) fn prefix_key(&self, columns: usize, row: &Row) -> Evaluated<SortKey> {
        SortKey::of(&self.columns[..columns.min(self.columns.len())], row)
    }

    /// The orders of text that came from another node, and must be opened before they can be used.
    pub fn unopened(&mut self) -> impl Iterator<Item = &mut TextOrder> {
        self.columns.iter_mut().filter_map(|column| match &mut column.ty {
            SortType::Collated { order, .. } if !order.is_open() => Some(order),
            _ => None,
        })
    }

    /// The columns that the order reads, in ascending order.
    pub fn slots(&self) -> Vec<Slot> {
        let mut slots = Vec::from_iter(self.columns.iter().map(|column| column.slot));
        slots.sort_unstable();
        slots.dedup();
        slots
    }
}

/// A row's place in an [`Order`]. Only keys of the same order can be compared.
///
/// No value's encoding is a prefix of another's, so inverting its bits reverses the order. The least and the two
/// greatest bytes start none. They are kept for NULL, and for [`SortKey::just_after`].
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey(SmallVec<[u8; 24]>, Option<Box<CollatedText>>);

/// The end of a key from its first text that only a library can compare.
#[derive(Clone, Debug, PartialEq, Eq)]
struct CollatedText {
    order: TextOrder,
    descending: bool,
    text: Box<str>,
    long: Option<Arc<LongText>>,
    rest: SortKey,
}

impl Ord for CollatedText {
    fn cmp(&self, other: &CollatedText) -> Ordering {
        let (a, b) = if self.descending { (other, self) } else { (self, other) };
        let [a, b] = [a, b].map(|it| (&*it.text, it.long.as_deref()));
        LongText::sort(&self.order, a, b).then_with(|| self.rest.cmp(&other.rest))
    }
}

impl PartialOrd for CollatedText {
    fn partial_cmp(&self, other: &CollatedText) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The first byte of zero, and of a value that has no sign.
const MIDDLE: u8 = 0x80;

impl SortKey {
    /// Of the encoding in [`SortKey::to_bytes`].
    pub const VERSION: u8 = 1;

    /// A range that has the key of every row.
    pub fn all() -> std::ops::Range<SortKey> {
        SortKey::default()..SortKey::default().just_after()
    }

    /// A key that comes just after this one, and after all that it is a prefix of.
    pub fn just_after(mut self) -> SortKey {
        match &mut self.1 {
            Some(collated) => collated.rest = std::mem::take(&mut collated.rest).just_after(),
            None => self.0.push(u8::MAX),
        }
        self
    }

    /// Every other key of a row has a first byte, and this has none.
    pub(crate) fn reserved(rest: SortKey) -> SortKey {
        let text = CollatedText {
            order: TextOrder::default(),
            descending: false,
            text: "".into(),
            long: None,
            rest,
        };
        SortKey(SmallVec::new(), Some(text.into()))
    }

    fn of(columns: &[SortColumn], row: &Row) -> Evaluated<SortKey> {
        let mut key = SortKey::default();
        for (place, column) in columns.iter().enumerate() {
            let Some(text) = row.cell(column.slot) else {
                let is_first =
                    column.nulls_first != (planted!("window-nulls-misplaced") && column.descending);
                key.0.push(if is_first { u8::MIN } else { u8::MAX - 1 });
                continue;
            };
            let value = column.ty.read(str::from_utf8(text).map_err(|_| INVALID)?)?;
            if let (SortType::Collated { order, .. }, Value::Text(text)) = (&column.ty, &value) {
                order.check(text)?;
                let long = LongText::of(order, text).map(Arc::new);
                let (order, rest) = (order.clone(), SortKey::of(&columns[place + 1..], row)?);
                key.0.push(MIDDLE);
                key.1 = Some(
                    CollatedText { order, descending: column.descending, text: (**text).into(), long, rest }
                        .into(),
                );
                break;
            }
            let start = key.0.len();
            key.push(&value)?;
            if column.descending {
                key.invert_from(start);
            }
        }
        Ok(key)
    }

    /// Bytes that are in the same order as the keys, for a client that has no library. Returns `None` if a collation
    /// has no keys that agree with its comparisons.
    ///
    /// Clients save these. A change to any value's encoding must raise [`SortKey::VERSION`].
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        let mut bytes = self.0.to_vec();
        for collated in self.collated_texts() {
            let start = bytes.len();
            // A zero is followed by a one, so that two can end the library's key. The text itself breaks ties.
            for byte in collated.order.collator()?.sort_key(&collated.text)? {
                bytes.push(byte);
                bytes.extend((byte == 0).then_some(1));
            }
            bytes.extend([0, 0].iter().chain(collated.text.as_bytes()).chain(&[0]));
            if collated.descending {
                bytes[start..].iter_mut().for_each(|byte| *byte = !*byte);
            }
            bytes.extend_from_slice(&collated.rest.0);
        }
        Some(bytes)
    }

    /// A number that is never greater than that of a later key. Most keys that differ have different ones.
    pub fn abbreviation(&self) -> u64 {
        let collated = self.1.as_ref().filter(|_| self.0.len() < 8).and_then(|it| {
            let key = it.order.collator()?.sort_key(&it.text)?.into_iter().chain(std::iter::repeat(0));
            Some(key.map(|byte| if it.descending { !byte } else { byte }))
        });
        first_word(self.0.iter().copied().chain(collated.into_iter().flatten()))
    }

    fn collated_texts(&self) -> impl Iterator<Item = &CollatedText> {
        std::iter::successors(self.1.as_deref(), |collated| collated.rest.1.as_deref())
    }

    fn long_texts(&self) -> impl Iterator<Item = (&CollatedText, &LongText)> {
        self.collated_texts().filter_map(|collated| Some((collated, collated.long.as_deref()?)))
    }

    /// The whole key as bytes, unless it is collated.
    pub fn plain(&self) -> Option<&[u8]> {
        self.1.is_none().then_some(&self.0)
    }

    /// The inverse of [`SortKey::plain`].
    pub fn from_plain(bytes: &[u8]) -> SortKey {
        SortKey(SmallVec::from_slice(bytes), None)
    }

    /// Whether it has a text that only a library can compare.
    pub fn is_collated(&self) -> bool {
        self.1.is_some()
    }

    /// What a library may take in one comparison over the texts that have no keys, in units of about a hash lookup.
    pub fn comparison_work(&self) -> usize {
        let has_key = |it: &CollatedText| it.long.as_ref().is_some_and(|long| long.has_key(&it.order));
        self.collated_texts().filter(|it| !has_key(it)).map(|it| 1 + it.text.len() / 2).sum()
    }

    /// Whether it has a long text in a collation. A comparison with such a key may first have to [prepare](Self::prepare) it.
    pub fn is_costly(&self) -> bool {
        self.long_texts().next().is_some()
    }

    /// Does now what a comparison might have to do, so that all later ones take only the time of comparing bytes.
    pub fn prepare(&self) {
        self.long_texts().for_each(|(it, long)| long.prepare(&it.order, &it.text));
    }

    /// The work of using a costly key, in units of about a hash lookup. Only the first call includes that of preparing it.
    pub fn count_work(&self) -> usize {
        self.long_texts().map(|(it, long)| long.count_work(&it.text)).sum()
    }

    /// The memory that the key takes, once it has been prepared.
    pub fn bytes(&self) -> usize {
        let collated =
            self.1.as_ref().map_or(0, |it| size_of::<CollatedText>() + it.text.len() + it.rest.bytes());
        let long =
            self.1.iter().filter(|it| it.long.is_some()).map(|it| LongText::bytes(&it.text)).sum::<usize>();
        size_of::<SortKey>() + collated + long + if self.0.spilled() { self.0.capacity() } else { 0 }
    }

    fn push(&mut self, value: &Value<'_>) -> Evaluated<()> {
        match value {
            Value::Int(value) => self.push_integer((*value).into()),
            Value::Micros(micros) => self.push_integer(*micros),
            Value::Interval(interval) => self.push_integer(interval.span()),
            Value::Float(value) if value.is_nan() => self.push_integer(i128::MAX),
            Value::Float(value) => {
                let magnitude = i128::from(value.abs().to_bits());
                self.push_integer(if *value < 0.0 { -magnitude } else { magnitude });
            }
            Value::Numeric(text) => self.push_numeric(text),
            Value::Text(text) => self.push_text(text),
            Value::Null | Value::Bool(_) | Value::Array(_) => return Err(MISTYPED),
        }
        Ok(())
    }

    /// Writes the sign and the length in one byte, and then as many bytes as the number needs.
    fn push_integer(&mut self, value: i128) {
        let length = (i128::BITS - value.unsigned_abs().leading_zeros()).div_ceil(8) as u8;
        let start = self.0.len();
        self.0.push(MIDDLE + length);
        self.0.extend_from_slice(&value.unsigned_abs().to_be_bytes()[usize::from(16 - length)..]);
        if value < 0 {
            self.invert_from(start);
        }
    }

    /// Postgres's text has no zero byte, so that can end it.
    fn push_text(&mut self, text: &str) {
        self.0.push(MIDDLE);
        self.0.extend_from_slice(text.as_bytes());
        self.0.push(0);
    }

    /// Writes the number of digits before the point, and then the digits. The infinities and NaN have more than any.
    fn push_numeric(&mut self, text: &str) {
        let (start, unsigned) = (self.0.len(), text.trim_start_matches('-'));
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        self.push_integer(match unsigned {
            "NaN" => i128::MAX,
            "Infinity" => i128::MAX - 1,
            _ => whole.len() as i128,
        });
        self.0.extend_from_slice(whole.as_bytes());
        self.push_text(fraction.trim_end_matches('0'));
        if text.starts_with('-') {
            self.invert_from(start);
        }
    }

    fn invert_from(&mut self, start: usize) {
        self.0[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}
