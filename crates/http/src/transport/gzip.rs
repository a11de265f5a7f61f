//! Gzip without a compressor for each connection. A body is a run of deflate blocks that never refer to one
//! another. A large transaction can therefore be compressed once for all its clients, and a small one is stored
//! uncompressed. `journal/storms.md` has the measurements.

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use bytes::Bytes;
use crc32fast::Hasher;
use flate2::{Compress, Compression, FlushCompress};
use foldhash::HashMap;
use memchr::memmem::Finder;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::stream::framer::TRANSACTION_END;

/// Text that is shorter than this fits in a packet or two uncompressed.
pub const WORTH_COMPRESSING_BYTES: usize = 2048;
/// A text that has been sent this often is compressed again, thoroughly.
const RECOMPRESS_AFTER: usize = 32;
/// The size of the cache of compressed text. When it is full it is emptied, and fills again.
const RECENT_BYTES: usize = 4 << 20;

const HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// An empty block. Some inflaters, such as Go's, show nothing until they meet one.
const FLUSH: [u8; 5] = [0, 0, 0, 0xff, 0xff];
const LAST_BLOCK: [u8; 5] = [1, 0, 0, 0xff, 0xff];

/// The cache of compressed text. Its key is the whole text and not a hash, so no client can be given another's
/// rows.
static RECENT: LazyLock<RwLock<Recent>> = LazyLock::new(RwLock::default);

#[derive(Default)]
struct Recent {
    /// Maps a text to its compressed form, and the number of times that it has been sent.
    deflated: HashMap<Box<[u8]>, (Bytes, AtomicUsize)>,
    bytes: usize,
}

/// The compressed form and the checksum of each [`KeptText`], by its address and length.
static KEPT: LazyLock<RwLock<HashMap<(usize, usize), Compressed>>> = LazyLock::new(RwLock::default);

type Compressed = Arc<OnceLock<(Box<[u8]>, Hasher)>>;

/// A piece that is compressed at most once while this exists. No other text can have its address meanwhile.
pub struct KeptText(Bytes);

fn place_of(text: &[u8]) -> (usize, usize) {
    (text.as_ptr().addr(), text.len())
}

impl KeptText {
    pub fn new(text: &[u8]) -> KeptText {
        let text = Bytes::copy_from_slice(text);
        KEPT.write().insert(place_of(&text), Arc::default());
        KeptText(text)
    }

    pub fn bytes(&self) -> Bytes {
        self.0.clone()
    }
}

impl Drop for KeptText {
    fn drop(&mut self) {
        KEPT.write().remove(&place_of(&self.0));
    }
}

/// `Thorough` takes three times as long as `Fast`, and its output is an eighth smaller.
#[derive(Clone, Copy, PartialEq)]
enum Level {
    Fast = 2,
    Thorough = 6,
}

/// One response's encoder. Another node can go on from a copy.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Gzip {
    checksum: u32,
    length: u32,
    started: bool,
}

impl Gzip {
    /// Compresses the next piece and flushes, so that the client can decode all of `text` at once.
    pub fn piece(&mut self, text: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(text.len().min(8 << 10) + 64);
        self.write(&mut out, text);
        flush(&mut out);
        out
    }

    /// [`Gzip::piece`] for what may be a [`KeptText`].
    pub fn piece_of_body(&mut self, text: &[u8]) -> Vec<u8> {
        let find = || KEPT.read().get(&place_of(text)).cloned();
        let Some(kept) = (text.len() >= WORTH_COMPRESSING_BYTES).then(find).flatten() else {
            return self.piece(text);
        };
        let (deflated, checksum) = kept.get_or_init(|| {
            let mut checksum = Hasher::new();
            checksum.update(text);
            (deflate(text, Level::Fast).into(), checksum)
        });
        self.sum(text, |sum| sum.combine(checksum));
        let header = if std::mem::replace(&mut self.started, true) { &[][..] } else { &HEADER };
        [header, deflated].concat()
    }

    /// Compresses a part of the next piece. Only a whole part, or a whole transaction in it, is shared with others.
    pub fn write(&mut self, out: &mut Vec<u8>, text: &[u8]) {
        if !std::mem::replace(&mut self.started, true) {
            out.extend_from_slice(&HEADER);
        }
        self.sum(text, |sum| sum.update(text));
        write_blocks(out, text);
    }

    /// A piece for any response that has had one before. Each of them must [count](Gzip::count) the text.
    pub fn later_piece(text: &[u8]) -> Vec<u8> {
        Gzip { started: true, ..Gzip::default() }.piece(text)
    }

    pub fn count(&mut self, text: &[u8]) {
        assert!(self.started, "the first piece has the header");
        self.sum(text, |sum| sum.update(text));
    }

    fn sum(&mut self, text: &[u8], add: impl FnOnce(&mut Hasher)) {
        let mut sum = Hasher::new_with_initial(self.checksum);
        add(&mut sum);
        (self.checksum, self.length) = (sum.finalize(), self.length.wrapping_add(text.len() as u32));
    }

    /// What this would be after the text that took another encoder `from` one state `to` the next. A CRC is linear, so the
    /// text itself is not needed.
    pub fn following(self, from: Gzip, to: Gzip) -> Gzip {
        let length = to.length.wrapping_sub(from.length);
        let mut sum = Hasher::new_with_initial(self.checksum ^ from.checksum);
        sum.combine(&Hasher::new_with_initial_len(to.checksum, length.into()));
        let checksum = if length == 0 { self.checksum } else { sum.finalize() };
        Gzip { checksum, length: self.length.wrapping_add(length), ..self }
    }

    pub fn end(self) -> Vec<u8> {
        let header = if self.started { &[][..] } else { &HEADER };
        [header, &LAST_BLOCK, &self.checksum.to_le_bytes(), &self.length.to_le_bytes()].concat()
    }
}

/// Ends a piece, so that the client can decode all of it at once.
pub fn flush(out: &mut Vec<u8>) {
    out.extend_from_slice(&FLUSH);
}

/// Writes deflate blocks that refer to nothing before them, and end on a byte boundary.
pub fn write_blocks(out: &mut Vec<u8>, text: &[u8]) {
    let mut done = 0;
    for transaction in large_transactions(text) {
        write_unshared(out, &text[done..transaction.start]);
        done = transaction.end;
        write_shared(out, &text[transaction]);
    }
    write_unshared(out, &text[done..]);
}

/// Finds the transactions that are worth sharing. The text around them differs from client to client. The last
/// one may continue in the next piece.
fn large_transactions(text: &[u8]) -> impl Iterator<Item = std::ops::Range<usize>> {
    static END: LazyLock<Finder> = LazyLock::new(|| Finder::new(TRANSACTION_END));
    let text = if text.len() < WORTH_COMPRESSING_BYTES { &[] } else { text };
    let ends = END.find_iter(text).map(|found| found + TRANSACTION_END.len()).chain([text.len()]);
    ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end))
        .filter(|transaction| transaction.len() >= WORTH_COMPRESSING_BYTES)
}

/// The same for a text that no other client is sent.
pub fn write_unshared(out: &mut Vec<u8>, text: &[u8]) {
    if text.len() >= WORTH_COMPRESSING_BYTES {
        out.extend_from_slice(&deflate(text, Level::Fast));
    } else if !text.is_empty() {
        let length = text.len() as u16;
        for part in [&[0], &length.to_le_bytes()[..], &(!length).to_le_bytes(), text] {
            out.extend_from_slice(part);
        }
    }
}

fn write_shared(out: &mut Vec<u8>, text: &[u8]) {
    let (level, uses) = match RECENT.read().deflated.get(text) {
        None => (Level::Fast, 1),
        Some((_, uses)) if uses.fetch_add(1, Ordering::Relaxed) == RECOMPRESS_AFTER => {
            (Level::Thorough, RECOMPRESS_AFTER + 1)
        }
        Some((deflated, _)) => {
            metrics::counter!("sharedview_gzip_bytes_total", "how" => "shared").increment(text.len() as u64);
            return out.extend_from_slice(deflated);
        }
    };
    let deflated = deflate(text, level);
    out.extend_from_slice(&deflated);
    let bytes = text.len() + deflated.len();
    if bytes <= RECENT_BYTES {
        let (text, deflated) = (text.into(), deflated.into());
        let mut recent = RECENT.write();
        if recent.bytes + bytes > RECENT_BYTES {
            *recent = Recent::default();
        }
        recent.bytes += bytes;
        recent.deflated.insert(text, (deflated, AtomicUsize::new(uses)));
    }
}

/// Compresses to deflate blocks that end on a byte boundary and are not marked final, so that they can be
/// concatenated.
fn deflate(text: &[u8], level: Level) -> Vec<u8> {
    thread_local! {
        static COMPRESSORS: RefCell<[Option<Compress>; 2]> = const { RefCell::new([None, None]) };
    }
    metrics::counter!("sharedview_gzip_bytes_total", "how" => "compressed").increment(text.len() as u64);
    let mut deflated = Vec::new();
    COMPRESSORS.with_borrow_mut(|compressors| {
        let compressor = compressors[usize::from(level == Level::Thorough)]
            .get_or_insert_with(|| Compress::new(Compression::new(level as u32), false));
        compressor.reset();
        // It has finished once it leaves room unused.
        while deflated.len() == deflated.capacity() {
            deflated.reserve(text.len() / 4 + 64);
            let rest = &text[compressor.total_in() as usize..];
            compressor.compress_vec(rest, &mut deflated, FlushCompress::Sync).expect("any bytes compress");
        }
    });
    deflated
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_piece_can_be_read_at_once_and_the_whole_checks_out() {
        let mut random = StdRng::seed_from_u64(1);
        let mut parts = vec![TRANSACTION_END.to_vec(); 4];
        for length in [0, 1, 400, 2047, 2048, 9_000, 70_000] {
            parts.push((0..length).map(|_| random.random()).collect());
            parts.push((0..length).map(|_| random.random_range(b'a'..b'd')).collect());
        }
        for _ in 0..200 {
            let (mut gzip, mut reader) = (Gzip::default(), flate2::write::GzDecoder::new(Vec::new()));
            for _ in 0..random.random_range(0..5) {
                let count = random.random_range(0..6);
                let text: Vec<u8> =
                    (0..count).flat_map(|_| parts[random.random_range(..parts.len())].clone()).collect();
                reader.write_all(&gzip.piece(&text)).and_then(|()| reader.flush()).unwrap();
                assert!(std::mem::take(reader.get_mut()) == text);
            }
            reader.write_all(&gzip.end()).unwrap();
            assert!(reader.finish().unwrap().is_empty());
            assert!(RECENT.read().bytes <= RECENT_BYTES);
        }
    }

    #[test]
    fn text_that_is_sent_often_is_compressed_better() {
        let text: String = (0..2000).map(|number| format!("row {} of the table,", number * number)).collect();
        // Enough that it holds even if the other test has everything forgotten now and then.
        let mut sizes = (0..1000 * RECOMPRESS_AFTER).map(|_| Gzip::default().piece(text.as_bytes()).len());
        let first = sizes.next().unwrap();
        assert!(sizes.any(|size| size < first));
    }
}
