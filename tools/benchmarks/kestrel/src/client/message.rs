//! Reads messages out of a JSON array or an event stream as it arrives, hashing cells instead of keeping them.

use std::cell::RefCell;

use super::memo::{Memo, WORTH_REMEMBERING};
use crate::model::task::{ATTRIBUTES, COLUMNS, Cells, Operation, UPDATED_AT, parse_number, parse_time};

const PUBLIC: &str = "public";

thread_local! {
    /// The whole messages in a text about [`PUBLIC`], and how many bytes follow them.
    static PARSED: RefCell<Memo<(Vec<Message>, usize)>> = const { RefCell::new(Memo::new()) };
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Message {
    pub operation: Option<Operation>,
    pub cells: Cells,
    /// `lsn` on a change, and `global_last_seen_lsn` on an up-to-date.
    pub position: Option<u64>,
    pub up_to_date: bool,
    /// The `offset` on an up-to-date, which older engines do not send.
    pub offset: Option<Box<str>>,
    pub must_refetch: bool,
    /// For an update, the time at which its write was due, which is the row's `updated_at`.
    pub due: Option<i64>,
    /// The message has a column that the table lacks, or a key that does not match its row.
    pub malformed: bool,
}

impl Message {
    /// The offset from which to resume an event stream, if this is an up-to-date.
    pub fn resumes_from(&self) -> Option<String> {
        let position = self.position.filter(|_| self.up_to_date)?;
        Some(self.offset.as_deref().map_or_else(|| format!("{position}_0"), String::from))
    }
}

pub struct Splitter {
    /// The schema of the `tasks` table that every row's key must name.
    schema: &'static str,
    unfinished: Vec<u8>,
}

impl Default for Splitter {
    fn default() -> Self {
        Splitter::in_schema(PUBLIC)
    }
}

impl Splitter {
    pub fn in_schema(schema: &'static str) -> Self {
        Splitter { schema, unfinished: Vec::new() }
    }

    pub fn feed(&mut self, bytes: &[u8], take: impl FnMut(Message)) {
        if self.unfinished.is_empty() {
            self.unfinished = split_once_for_all(bytes, self.schema, take).to_vec();
        } else {
            self.unfinished.extend(bytes);
            self.unfinished = split_once_for_all(&self.unfinished, self.schema, take).to_vec();
        }
    }
}

/// Passes each message of a whole array to `take`. It is for a text that few other clients receive.
pub fn split_array(bytes: &[u8], take: impl FnMut(Message)) {
    split(bytes, PUBLIC, take);
}

/// Does what [`split`] does, but parses a text only for the first of the clients that receive it.
fn split_once_for_all<'a>(bytes: &'a [u8], schema: &str, take: impl FnMut(Message)) -> &'a [u8] {
    if bytes.len() < WORTH_REMEMBERING || schema != PUBLIC {
        return split(bytes, schema, take);
    }
    let parse = || {
        let mut messages = Vec::new();
        let unfinished = split(bytes, schema, |message| messages.push(message)).len();
        (messages, unfinished)
    };
    PARSED.with_borrow_mut(|memo| {
        let (messages, unfinished) = memo.get(bytes, parse);
        messages.iter().cloned().for_each(take);
        &bytes[bytes.len() - unfinished..]
    })
}

/// Passes each whole message to `take`, skipping the punctuation between them, and returns the bytes of an
/// unfinished last one.
fn split<'a>(mut bytes: &'a [u8], schema: &str, mut take: impl FnMut(Message)) -> &'a [u8] {
    while let Some(start) = bytes.iter().position(|byte| *byte == b'{') {
        let mut reader = Reader(&bytes[start..]);
        let Some(message) = reader.message(schema) else { return &bytes[start..] };
        take(message);
        bytes = reader.0;
    }
    &[]
}

/// A minimal JSON reader. Every method returns `None` when the input runs out.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn message(&mut self, schema: &str) -> Option<Message> {
        let mut message = Message::default();
        let (mut key, mut id, mut updated_at): (&[u8], &[u8], &[u8]) = Default::default();
        let mut next_column = 0;
        self.object(|reader, name| match name {
            b"key" => reader.value().map(|text| key = text),
            b"headers" => {
                reader.object(|reader, name| reader.value().map(|text| header(&mut message, name, text)))
            }
            b"value" => reader.object(|reader, name| {
                let text = reader.value()?;
                // Columns usually come in the table's order.
                let column = (next_column..COLUMNS.len())
                    .chain(0..next_column)
                    .find(|it| COLUMNS[*it].as_bytes() == name);
                next_column = column.map_or(0, |column| column + 1);
                match column {
                    // Only this column has quotes in it, which JSON escapes.
                    Some(ATTRIBUTES) => {
                        let mut unescaped = text.to_vec();
                        unescaped.retain(|byte| *byte != b'\\');
                        message.cells.set(ATTRIBUTES, &unescaped)
                    }
                    Some(column) => message.cells.set(column, text),
                    None => {}
                }
                match column {
                    None => message.malformed = true,
                    Some(0) => id = text,
                    Some(UPDATED_AT) => updated_at = text,
                    Some(_) => {}
                }
                Some(())
            }),
            _ => reader.value().map(drop),
        })?;
        let keyed = [br#"\""#, schema.as_bytes(), br#"\".\"tasks\"/\""#]
            .into_iter()
            .try_fold(key, |rest, prefix| rest.strip_prefix(prefix))
            .and_then(|key| key.strip_suffix(br#"\""#));
        message.malformed |= message.operation.is_some() && keyed != Some(id);
        if message.operation == Some(Operation::Update) {
            message.due = parse_time(updated_at);
        }
        Some(message)
    }

    fn peek(&mut self) -> Option<u8> {
        while matches!(self.0.first()?, b' ' | b',' | b':' | b'\n' | b'\r' | b'\t') {
            self.0 = &self.0[1..];
        }
        self.0.first().copied()
    }

    fn object(&mut self, mut field: impl FnMut(&mut Self, &'a [u8]) -> Option<()>) -> Option<()> {
        self.peek()?;
        self.0 = &self.0[1..];
        while !matches!(self.peek()?, b'}' | b']') {
            let name = self.value()?;
            field(self, name)?;
        }
        self.0 = &self.0[1..];
        Some(())
    }

    fn skip(&mut self) -> Option<()> {
        self.object(|_, _| Some(()))
    }

    /// A string's text, still escaped, or a number or a word. Arrays and objects are skipped.
    #[inline(always)]
    fn value(&mut self) -> Option<&'a [u8]> {
        match self.peek()? {
            b'"' => {
                let mut end = 1;
                loop {
                    end += quote_or_backslash(self.0.get(end..)?)?;
                    if self.0[end] == b'"' {
                        return self.0.split_off(..=end).map(|quoted| &quoted[1..end]);
                    }
                    end += 2;
                }
            }
            b'{' | b'[' => self.skip().map(|()| &[][..]),
            _ => {
                let length = self.0.iter().position(|byte| matches!(byte, b',' | b'}' | b']' | b' '))?;
                self.0.split_off(..length.max(1))
            }
        }
    }
}

/// Looks at eight bytes at a time. Most strings are so short that calling `memchr` would take longer.
#[inline]
fn quote_or_backslash(bytes: &[u8]) -> Option<usize> {
    const ONES: u64 = u64::from_ne_bytes([1; 8]);
    let (words, rest) = bytes.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        // The lowest bit that this sets is the top one of the first byte that is equal.
        let equal = |byte: u8| {
            let differences = u64::from_le_bytes(*word) ^ (ONES * u64::from(byte));
            differences.wrapping_sub(ONES) & !differences & (ONES << 7)
        };
        let found = equal(b'"') | equal(b'\\');
        if found != 0 {
            return Some(8 * index + found.trailing_zeros() as usize / 8);
        }
    }
    Some(8 * words.len() + rest.iter().position(|byte| b"\"\\".contains(byte))?)
}

fn header(message: &mut Message, name: &[u8], text: &[u8]) {
    match (name, text) {
        (b"operation", b"insert") => message.operation = Some(Operation::Insert),
        (b"operation", b"update") => message.operation = Some(Operation::Update),
        (b"operation", b"delete") => message.operation = Some(Operation::Delete),
        (b"control", b"up-to-date") => message.up_to_date = true,
        (b"control", b"must-refetch") => message.must_refetch = true,
        (b"offset", _) => message.offset = Some(String::from_utf8_lossy(text).into()),
        (b"lsn" | b"global_last_seen_lsn", _) => {
            // On an event stream, white space follows the digits.
            message.position = text.split(|byte| b" \\".contains(byte)).next().and_then(parse_number)
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_resumes_from_the_offset_that_it_was_given() {
        let wire = br#"{"headers":{"control":"up-to-date","global_last_seen_lsn":"13"}}
            {"headers":{"control":"up-to-date","global_last_seen_lsn":"14","offset":"14_987"}}
            {"headers":{"operation":"delete","lsn":"15"}}"#;
        let mut offsets = Vec::new();
        Splitter::default().feed(wire, |message| offsets.push(message.resumes_from()));
        assert_eq!(offsets, [Some("13_0".into()), Some("14_987".into()), None]);
    }

    #[test]
    fn messages_may_be_cut_anywhere() {
        let wire = br#": ping
data: {"key":"\"public\".\"tasks\"/\"7\"","value":{"id":"7"},"headers":{"relation":["public","tasks"],"txids":[5],"last":true,"operation":"delete","lsn":"12"}}

data: {"headers": {"control": "up-to-date", "global_last_seen_lsn": "13"}}"#;
        let mut cells = Cells::default();
        cells.set(0, b"7");
        let expected = [
            Message { operation: Some(Operation::Delete), cells, position: Some(12), ..Message::default() },
            Message { up_to_date: true, position: Some(13), ..Message::default() },
        ];
        for size in 1..wire.len() {
            let (mut splitter, mut messages) = (Splitter::default(), Vec::new());
            wire.chunks(size).for_each(|bytes| splitter.feed(bytes, |message| messages.push(message)));
            assert_eq!(messages, expected);
            // Long pieces are remembered, and the second client gets them from there.
            for _ in 0..2 {
                let (mut splitter, mut messages) = (Splitter::default(), Vec::new());
                for bytes in wire.repeat(9).chunks(WORTH_REMEMBERING + size) {
                    splitter.feed(bytes, |message| messages.push(message));
                }
                assert_eq!(messages, [&expected[..]; 9].concat());
            }
        }
    }
}
