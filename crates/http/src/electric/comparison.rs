//! A first sync for a client that already has most of the rows. `docs/protocol.md` specifies it.
//!
//! The node reads the rows twice, at one position. It first sends an invertible Bloom lookup table of their hashes. From
//! that the client subtracts its own rows, which leaves the hashes of those that it must drop and of those that it lacks.
//! It then asks for the latter. So the bytes are in proportion to the difference, and no node remembers anything.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Cell, Row, Slot};
use sv_query::{Plan, Shape};
use sv_serve::Refusal;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::page_start::{FoundPage, KnownCursors, PageStart};
use crate::access::quota::Meter;
use crate::pages::PageReader;
use crate::stream::framer::{Format, Framer, PIECE_BYTES};
use crate::stream::layout::sent_columns;
use crate::stream::offset::Offset;
use crate::transport::body::Body;
use crate::transport::problem::Problem;

/// A hash is added to one cell in each of so many parts of the table. With three, two hashes share all their cells too often.
const PARTS: u32 = 4;
const MOST_CELLS: u32 = PARTS << 15;
/// The table itself and its text.
const BYTES_PER_CELL: u32 = 12 + 16;
/// What all comparisons may hold together. They never wait for it, since a plain first sync will do.
const MEMORY_BYTES: usize = 128 << 20;
const NO_MEMORY: Refusal = Refusal::Unavailable("too many comparisons are under way");
/// A response ends with the page that takes it past one of these.
const MOST_PAGES: u32 = 512;
const MOST_TIME: Duration = Duration::from_secs(3);
const MOST_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
struct Posted {
    compare: serde_json::Value,
}

#[derive(Deserialize)]
struct Request {
    seed: [u32; 2],
    cells: Option<u32>,
    wanted: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    seed: Hash,
    step: Step,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Step {
    Table { cells: u32 },
    Rows { wanted: BTreeSet<Hash> },
}

type Hash = [u32; 2];

pub struct ComparisonMemory(Arc<Semaphore>);

impl Default for ComparisonMemory {
    fn default() -> Self {
        ComparisonMemory(Arc::new(Semaphore::new(MEMORY_BYTES)))
    }
}

impl Comparison {
    /// Returns `None` if the body of a POST asks for something else.
    pub fn read(body: &[u8], shape: &Shape, offset: &Offset) -> Result<Option<Box<Self>>, Problem> {
        let posted = (!body.is_empty()).then(|| serde_json::from_slice(body).ok()).flatten();
        let Some(Posted { compare }) = posted else { return Ok(None) };
        let invalid = |advice: String| Problem::invalid("compare", advice);
        if shape.window.is_some() || shape.grouping.is_some() || !shape.relations.is_empty() {
            return Err(invalid("a window, an aggregate or related rows cannot be compared".into()));
        }
        if !matches!(offset, Offset::Start | Offset::Within(..)) {
            return Err(invalid("send it only during a first sync".into()));
        }
        let Request { seed, cells, wanted } =
            serde_json::from_value(compare).map_err(|error| invalid(error.to_string()))?;
        let step = match (cells, wanted.map(|text| STANDARD.decode(text))) {
            (Some(cells @ PARTS..=MOST_CELLS), None) if cells % PARTS == 0 => Step::Table { cells },
            (None, Some(Ok(bytes))) if bytes.len() % 8 == 0 => {
                let (hashes, _) = bytes.as_chunks::<4>().0.as_chunks::<2>();
                Step::Rows { wanted: hashes.iter().map(|hash| hash.map(u32::from_le_bytes)).collect() }
            }
            _ => {
                return Err(invalid(format!(
                    "give `cells`, a multiple of {PARTS} up to {MOST_CELLS}, or else `wanted`, hashes in base64"
                )));
            }
        };
        Ok(Some(Box::new(Comparison { seed, step })))
    }

    /// Returns where the next request starts, if the first sync needs one. After the table, that is its beginning.
    pub async fn answer(
        &self,
        (mut reader, start): (PageReader, PageStart),
        (cursors, ComparisonMemory(memory)): (&KnownCursors, &ComparisonMemory),
        meter: Option<Arc<Meter>>,
    ) -> Result<(Option<PageStart>, Body), Refusal> {
        let reserve = |bytes| memory.clone().try_acquire_many_owned(bytes).map_err(|_| NO_MEMORY);
        let (cells, mut wanted) = match &self.step {
            Step::Table { cells } => (*cells, BTreeSet::new()),
            Step::Rows { wanted } => (0, wanted.clone()),
        };
        let mut reserved = reserve(cells * BYTES_PER_CELL)?;
        let plan = reader.subscription.plan().clone();
        let (mut hasher, mut framer) = (RowHasher::new(&plan, self.seed), Framer::new(&plan, Format::Array));
        let (mut table, mut text) = (vec![[0; 3]; cells as usize], Vec::new());
        let (mut next, mut pages, began) = (Some(start), 0, Instant::now());
        while let Some(start) = next.take().filter(|_| cells > 0 || !wanted.is_empty()) {
            let FoundPage { mut rows, skip, next: following } =
                start.read(&mut reader, cursors, meter.clone()).await?;
            (next, pages) = (following, pages + 1);
            for row in rows.drain().skip(skip) {
                let hash = hasher.of(&row);
                if cells > 0 {
                    add(&mut table, hash);
                } else if wanted.remove(&hash) {
                    framer.row(&row);
                    let message = framer.take();
                    reserved.merge(reserve(message.len().try_into().unwrap_or(u32::MAX))?);
                    text.extend_from_slice(&message);
                }
            }
            drop(rows);
            let is_spent = meter.as_ref().is_some_and(|meter| meter.is_spent());
            if is_spent || pages >= MOST_PAGES || text.len() >= MOST_BYTES || began.elapsed() >= MOST_TIME {
                break;
            }
            reader.subscription.give_way().await;
        }
        if cells > 0 {
            let bytes = Vec::from_iter(table.as_flattened().iter().flat_map(|word| word.to_le_bytes()));
            text = format!(r#"{{"more":{},"table":"{}"}}"#, next.is_some(), STANDARD.encode(bytes)).into();
            next.get_or_insert_default();
        } else {
            text.extend_from_slice(&framer.finish(None));
            next.take_if(|_| wanted.is_empty());
        }
        let text = Bytes::from(text);
        let starts = (0..text.len()).step_by(PIECE_BYTES);
        let pieces = starts.map(move |start| Ok(text.slice(start..text.len().min(start + PIECE_BYTES))));
        Ok((next, Body::Pieces(stream::iter(pieces).boxed()).holding(reserved)))
    }
}

/// A cell has the exclusive or of its hashes, and of a check of each, which shows when only one is left.
fn add(table: &mut [[u32; 3]], [low, high]: Hash) {
    let derived = |number: u32| mix(low ^ mix(high.wrapping_add(number)));
    for (number, part) in (0..).zip(table.chunks_mut(table.len() / PARTS as usize)) {
        let cell = &mut part[derived(number) as usize % part.len()];
        *cell = [cell[0] ^ low, cell[1] ^ high, cell[2] ^ derived(PARTS)];
    }
}

/// MurmurHash3's finalizer.
fn mix(mut word: u32) -> u32 {
    word = (word ^ word >> 16).wrapping_mul(0x85eb_ca6b);
    word = (word ^ word >> 13).wrapping_mul(0xc2b2_ae35);
    word ^ word >> 16
}

struct RowHasher {
    /// It covers all that is in a row's message besides its values.
    key: Hash,
    slots: Vec<Slot>,
    buffer: Vec<u8>,
}

impl RowHasher {
    fn new(plan: &Plan, seed: Hash) -> RowHasher {
        let (table, mut columns) = (&plan.table, Vec::from_iter(sent_columns(plan)));
        columns.sort_by_key(|column| &column.name);
        let keys = table.primary_key.iter().flat_map(|slot| columns.iter().find(|it| it.slot == *slot));
        let names = keys.chain(&columns).map(|column| &column.name);
        let names = [&table.name.schema, &table.name.name].into_iter().chain(names);
        let mut buffer = Vec::new();
        let key = hash_of(seed, names.map(|name| Some(name.as_bytes())), &mut buffer);
        RowHasher { key, slots: columns.iter().map(|column| column.slot).collect(), buffer }
    }

    fn of(&mut self, row: &Row) -> Hash {
        let cells: SmallVec<[Cell; 32]> = row.cells().collect();
        let values = self.slots.iter().map(|slot| cells.get(usize::from(*slot)).copied().flatten());
        hash_of(self.key, values, &mut self.buffer)
    }
}

/// Postgres's text never has a zero byte.
fn hash_of<'a>(key: Hash, texts: impl Iterator<Item = Cell<'a>>, buffer: &mut Vec<u8>) -> Hash {
    buffer.clear();
    for text in texts {
        if let Some(text) = text {
            buffer.push(b'=');
            buffer.extend_from_slice(text);
        }
        buffer.push(0);
    }
    half_sip_hash(key, buffer)
}

/// HalfSipHash-1-3, with 64 bits of output. It is keyed, so nobody can write a row that passes for another, and it needs
/// only the 32-bit arithmetic that JavaScript has.
fn half_sip_hash([first, second]: Hash, bytes: &[u8]) -> Hash {
    fn round([mut a, mut b, mut c, mut d]: [u32; 4]) -> [u32; 4] {
        a = a.wrapping_add(b);
        b = b.rotate_left(5) ^ a;
        c = c.wrapping_add(d);
        d = d.rotate_left(8) ^ c;
        a = a.rotate_left(16).wrapping_add(d);
        c = c.wrapping_add(b);
        [a, b.rotate_left(13) ^ c, c.rotate_left(16), d.rotate_left(7) ^ a]
    }
    let mut state = [first, second ^ 0xee, first ^ 0x6c79_6765, second ^ 0x7465_6462];
    let (words, rest) = bytes.as_chunks::<4>();
    let mut last = [0, 0, 0, bytes.len() as u8];
    last[..rest.len()].copy_from_slice(rest);
    for word in words.iter().chain([&last]).map(|word| u32::from_le_bytes(*word)) {
        state[3] ^= word;
        state = round(state);
        state[0] ^= word;
    }
    [(2, 0xee), (1, 0xdd)].map(|(place, mark)| {
        state[place] ^= mark;
        state = round(round(round(state)));
        state[1] ^ state[3]
    })
}
