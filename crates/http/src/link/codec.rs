//! A turn as it crosses from a serve node to an edge.
//!
//! A message is the length of an [`Envelope`], that envelope, and then the bytes of its writes. The bytes that go to many
//! clients cross once: short ones once in each message, and long ones for as long as both ends remember them.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use sv_model::{DecodeError, Position, format};

use super::line::Turn;
use super::messages::{ConversationId, Down, Edition, Mark, Note, Report, Signal, Write};

/// Both ends must agree on these three, so a change needs a new version of the calls between nodes.
const MEMORY_BYTES: usize = 1 << 20;
const MOST_TEXTS: usize = 1024;
/// To remember a shorter text would cost more than to send it again.
const LONG_BYTES: usize = 1024;

/// What a node says of itself in a message. It holds for all of that message's writes.
#[derive(Default, Serialize, Deserialize)]
pub struct News {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub report: Option<Report>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edition: Option<Edition>,
    /// How far its furthest worker has come, which no write so far has passed.
    pub reached: Position,
}

/// The items are packed, so a later build says more about them in a further list.
#[derive(Serialize, Deserialize)]
struct Envelope {
    news: News,
    #[serde(with = "format::packed")]
    items: Vec<(ConversationId, Item)>,
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    notes: VecDeque<Vec<Note>>,
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    signals: VecDeque<Signal>,
}

#[derive(Serialize, Deserialize)]
enum Item {
    Write { text: Text, mark: Mark, has_notes: bool },
    Signal,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Text {
    /// The next so many bytes of the message.
    New(usize),
    /// The same as the long text of this number, which counts from the start of the link.
    Repeated(u64),
    /// The same as the short text of this number, which counts from the start of the message.
    Again(usize),
}

/// The latest long texts.
#[derive(Default)]
struct Memory {
    texts: VecDeque<Bytes>,
    forgotten: u64,
    bytes: usize,
}

impl Memory {
    fn add(&mut self, text: Bytes, mut forget: impl FnMut(Bytes)) {
        self.bytes += text.len();
        self.texts.push_back(text);
        while self.bytes > MEMORY_BYTES || self.texts.len() > MOST_TEXTS {
            let oldest = self.texts.pop_front().expect("it is over a bound");
            (self.bytes, self.forgotten) = (self.bytes - oldest.len(), self.forgotten + 1);
            forget(oldest);
        }
    }
}

#[derive(Default)]
pub struct Encoder {
    memory: Memory,
    numbers: HashMap<Bytes, u64>,
    /// The short texts of the message that is being made.
    short: HashMap<Bytes, usize>,
}

impl Encoder {
    pub fn encode(&mut self, news: News, turn: Turn) -> Bytes {
        let (notes, signals) = Default::default();
        let mut envelope = Envelope { news, items: Vec::with_capacity(turn.len()), notes, signals };
        let mut texts = Vec::with_capacity(turn.len());
        // A crowd's writes follow one another and share their bytes, which then need not be hashed.
        let mut last = None::<(Bytes, Text)>;
        for (id, down) in turn {
            let item = match down {
                Down::Signal(signal) => {
                    envelope.signals.push_back(signal);
                    Item::Signal
                }
                Down::Write(Write { bytes, mark, notes }) => {
                    let has_notes = !notes.is_empty();
                    envelope.notes.extend(has_notes.then_some(notes));
                    let text = match &last {
                        Some((same, again)) if std::ptr::eq(&same[..], &bytes[..]) => *again,
                        _ => {
                            let text = self.name(&bytes, &mut texts);
                            last = (!matches!(text, Text::New(_))).then_some((bytes, text));
                            text
                        }
                    };
                    Item::Write { text, mark, has_notes }
                }
            };
            envelope.items.push((id, item));
        }
        self.short.clear();
        self.short.shrink_to(2 * texts.len().max(32));
        let text_bytes: usize = texts.iter().map(Bytes::len).sum();
        let mut message = Vec::with_capacity(128 + 48 * envelope.items.len() + text_bytes);
        message.extend([0; 4]);
        let mut message = format::append(message, &envelope);
        let length = message.len() as u32 - 4;
        message[..4].copy_from_slice(&length.to_be_bytes());
        texts.iter().for_each(|text| message.extend_from_slice(text));
        message.into()
    }

    fn name(&mut self, text: &Bytes, new: &mut Vec<Bytes>) -> Text {
        if text.len() < LONG_BYTES {
            let next = self.short.len();
            match self.short.entry(text.clone()) {
                Entry::Occupied(earlier) => return Text::Again(*earlier.get()),
                Entry::Vacant(place) => new.push(place.insert_entry(next).key().clone()),
            }
        } else if let Some(number) = self.numbers.get(text) {
            return Text::Repeated(*number);
        } else {
            // The write's own bytes may be a part of something much larger, or hold memory that others wait for.
            let copy = Bytes::copy_from_slice(text);
            self.numbers.insert(copy.clone(), self.memory.forgotten + self.memory.texts.len() as u64);
            self.memory.add(copy, |oldest| _ = self.numbers.remove(&oldest));
            new.push(text.clone());
        }
        Text::New(new[new.len() - 1].len())
    }
}

#[derive(Default)]
pub struct Decoder(Memory);

impl Decoder {
    pub fn decode(&mut self, message: Bytes) -> Result<(News, Turn), DecodeError> {
        let (length, rest) = message.split_first_chunk().ok_or(DecodeError::Damaged)?;
        let (envelope, mut texts) =
            rest.split_at_checked(u32::from_be_bytes(*length) as usize).ok_or(DecodeError::Damaged)?;
        let Envelope { news, items, mut notes, mut signals } = format::decode_trusted(envelope)?;
        let (Decoder(memory), mut short) = (self, Vec::<Bytes>::with_capacity(items.len()));
        let mut read = |item| {
            let Item::Write { text, mark, has_notes } = item else {
                return signals.pop_front().map(Down::Signal);
            };
            let bytes = match text {
                Text::Repeated(number) => {
                    memory.texts.get(number.checked_sub(memory.forgotten)? as usize)?.clone()
                }
                Text::Again(number) => short.get(number)?.clone(),
                Text::New(length) => {
                    // A blocked client would otherwise keep the whole message.
                    let text = Bytes::copy_from_slice(texts.split_off(..length)?);
                    if length < LONG_BYTES {
                        short.push(text.clone())
                    } else {
                        memory.add(text.clone(), drop)
                    }
                    text
                }
            };
            Some(Down::Write(Write {
                bytes,
                mark,
                notes: if has_notes { notes.pop_front()? } else { Vec::new() },
            }))
        };
        let turn: Option<Turn> = items.into_iter().map(|(id, item)| Some((id, read(item)?))).collect();
        Ok((news, turn.ok_or(DecodeError::Damaged)?))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn turn_of(texts: &[Bytes]) -> Turn {
        let write = |text: &Bytes| Down::Write(Write { bytes: text.clone(), ..Write::default() });
        (0..).zip(texts.iter().map(write)).collect()
    }

    #[test]
    fn every_write_arrives_whatever_both_ends_have_forgotten() {
        let (mut random, mut encoder, mut decoder) =
            (StdRng::seed_from_u64(1), Encoder::default(), Decoder::default());
        let length =
            |number: usize| [0, 3, 400, 400, 400, 9000, 70_000][number % 7] * (1 + number / 2990 * 20);
        let all = Vec::from_iter((0..3000).map(|it| Bytes::from(format!("{it:04}").repeat(length(it) / 4))));
        for _ in 0..300 {
            let texts =
                Vec::from_iter(all.choose_multiple(&mut random, 20).flat_map(|it| [it.clone(), it.clone()]));
            let (_, turn) = decoder.decode(encoder.encode(News::default(), turn_of(&texts))).unwrap();
            assert_eq!(turn.len(), texts.len());
            for ((_, down), text) in turn.iter().zip(&texts) {
                assert!(matches!(down, Down::Write(write) if write.bytes == text));
            }
            assert!(encoder.numbers.len() <= MOST_TEXTS);
        }
    }

    #[test]
    fn a_write_for_many_clients_crosses_once() {
        let (mut encoder, texts) = (Encoder::default(), vec![Bytes::from(vec![7; 50_000]); 100]);
        let bytes = [(); 3].map(|()| encoder.encode(News::default(), turn_of(&texts)).len());
        assert!(bytes.iter().sum::<usize>() < 55_000, "{bytes:?}");
    }
}
