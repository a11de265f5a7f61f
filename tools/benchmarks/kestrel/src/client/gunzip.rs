//! Inflates a body as it arrives. A real client keeps an inflater of 40 KB for the whole response. These
//! borrow one until the next flush, so a server that referred back across a flush or a stored block would be called wrong.

use std::cell::RefCell;

use flate2::{Crc, Decompress, FlushDecompress, Status};

use super::memo::Memo;

const HEADER_BYTES: usize = 10;
/// Deflate, with no optional fields.
const HEADER_START: [u8; 4] = [0x1f, 0x8b, 8, 0];
const FLUSH: [u8; 5] = [0, 0, 0, 0xff, 0xff];
const LAST_BLOCK: [u8; 5] = [1, 0, 0, 0xff, 0xff];
const MOST_SPARE: usize = 64;

thread_local! {
    #[allow(clippy::vec_box, reason = "a response has room for a pointer, not for an inflater")]
    static SPARE: RefCell<Vec<Box<Decompress>>> = const { RefCell::new(Vec::new()) };
    static TEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
    static INFLATER: RefCell<(Decompress, Vec<u8>)> = RefCell::new((Decompress::new(false), Vec::new()));
    static INFLATED: RefCell<Memo<Option<Vec<u8>>>> = const { RefCell::new(Memo::new()) };
}

/// Gives `take` the text of some deflate blocks, which are given in parts and end in a flush. It is `None` if they are
/// anything else.
pub fn with_inflated<T>(parts: &[&[u8]], take: impl FnOnce(&[u8]) -> T) -> Option<T> {
    INFLATER.with_borrow_mut(|(inflater, text)| {
        inflater.reset(false);
        // A last block can follow only if the flush was one, and not the same bytes in the middle of a block.
        let (mut status, mut given) = (Status::Ok, 0);
        for part in parts.iter().copied().chain([&LAST_BLOCK[..]]) {
            given += part.len();
            while status != Status::StreamEnd {
                let (rest, written) = (given - inflater.total_in() as usize, inflater.total_out() as usize);
                if written == text.len() {
                    text.resize((2 * written).max(64 << 10), 0);
                } else if rest == 0 {
                    break;
                }
                let rest = &part[part.len() - rest..];
                status = inflater.decompress(rest, &mut text[written..], FlushDecompress::None).ok()?;
            }
        }
        let is_whole = status == Status::StreamEnd && inflater.total_in() as usize == given;
        is_whole.then(|| take(&text[..inflater.total_out() as usize]))
    })
}

/// Reads a stored block, or the blocks up to a flush, if all of that has arrived. Returns what follows.
fn whole_blocks(bytes: &[u8], take: impl FnOnce(&[u8])) -> Option<&[u8]> {
    if let &[0, low, high, not_low, not_high, ref rest @ ..] = bytes
        && [low, high] == [!not_low, !not_high]
    {
        let (text, rest) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        take(text);
        return Some(rest);
    }
    let (blocks, rest) = bytes.split_at(memchr::memmem::find(bytes, &FLUSH[1..])? + FLUSH[1..].len());
    // The block that ends a body looks like a flush.
    (blocks != LAST_BLOCK).then_some(())?;
    let inflate = || with_inflated(&[blocks], <[u8]>::to_vec);
    INFLATED.with_borrow_mut(|memo| memo.get(blocks, inflate).as_deref().map(take)).map(|()| rest)
}

#[derive(Default)]
pub struct Gunzip {
    header_bytes: u8,
    inflater: Option<Box<Decompress>>,
    checksum: Crc,
    /// What has followed the last block.
    trailer: Option<Vec<u8>>,
}

impl Gunzip {
    /// Inflates the next bytes of the body. An error says what is wrong with it.
    pub fn feed(&mut self, mut bytes: &[u8], mut take: impl FnMut(&[u8])) -> Result<(), &'static str> {
        while usize::from(self.header_bytes) < HEADER_BYTES {
            let Some(byte) = bytes.split_off_first() else { return Ok(()) };
            if HEADER_START.get(usize::from(self.header_bytes)).is_some_and(|expected| expected != byte) {
                return Err("a body that is not gzip");
            }
            self.header_bytes += 1;
        }
        while self.inflater.is_none()
            && self.trailer.is_none()
            && let Some(rest) = whole_blocks(bytes, |text| {
                self.checksum.update(text);
                take(text);
            })
        {
            bytes = rest;
        }
        if self.trailer.is_none() && !bytes.is_empty() {
            bytes = TEXT.with_borrow_mut(|text| self.inflate(bytes, text, take))?;
        }
        self.trailer.iter_mut().for_each(|trailer| trailer.extend(bytes));
        Ok(())
    }

    pub fn finish(self) -> Result<(), &'static str> {
        let expected = [self.checksum.sum(), self.checksum.amount()].map(u32::to_le_bytes).concat();
        if self.trailer == Some(expected) { Ok(()) } else { Err("gzip with a wrong checksum or none") }
    }

    /// Returns what follows the last block.
    fn inflate<'a>(
        &mut self,
        mut bytes: &'a [u8],
        text: &mut [u8],
        mut take: impl FnMut(&[u8]),
    ) -> Result<&'a [u8], &'static str> {
        let inflater = self.inflater.take().or_else(|| SPARE.with_borrow_mut(Vec::pop));
        let mut inflater = inflater.unwrap_or_else(|| Box::new(Decompress::new(false)));
        let flushed = bytes.ends_with(&FLUSH);
        loop {
            let (read, written) = (inflater.total_in(), inflater.total_out());
            let status = inflater.decompress(bytes, text, FlushDecompress::None).or(Err("corrupt gzip"))?;
            let written = (inflater.total_out() - written) as usize;
            bytes = &bytes[(inflater.total_in() - read) as usize..];
            self.checksum.update(&text[..written]);
            take(&text[..written]);
            self.trailer = (status == Status::StreamEnd).then(Vec::new);
            if self.trailer.is_some() || bytes.is_empty() && written < text.len() {
                break;
            }
        }
        if flushed || self.trailer.is_some() {
            inflater.reset(false);
            SPARE.with_borrow_mut(|spare| spare.extend((spare.len() < MOST_SPARE).then_some(inflater)));
        } else {
            self.inflater = Some(inflater);
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn read(wire: &[u8], size: usize) -> Result<Vec<u8>, &'static str> {
        let (mut gunzip, mut text) = (Gunzip::default(), Vec::new());
        wire.chunks(size).try_for_each(|bytes| gunzip.feed(bytes, |more| text.extend(more)))?;
        gunzip.finish().map(|()| text)
    }

    #[test]
    fn a_body_may_be_cut_anywhere_but_not_spoiled() {
        let text: Vec<u8> = (0..40_000).flat_map(|number| format!("{},", number % 30).into_bytes()).collect();
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        let mut wire = encoder.write_all(&text).and_then(|()| encoder.finish()).unwrap();
        (1..=wire.len()).for_each(|size| assert!(read(&wire, size).unwrap() == text));
        assert!(read(&wire[..wire.len() - 1], 7).is_err());
        wire[30] ^= 1;
        assert!(read(&wire, 7).is_err());
    }

    #[test]
    fn blocks_that_were_seen_before_are_checked_like_any_others() {
        let shared: Vec<u8> = (0..900).flat_map(|number| format!("{},", number % 30).into_bytes()).collect();
        let mut encoder = flate2::write::DeflateEncoder::new(Vec::new(), Default::default());
        encoder.write_all(&shared).and_then(|()| encoder.flush()).unwrap();
        let (blocks, stored) = (&encoder.get_ref()[..], b"\0\x04\0\xfb\xff\0\0\xff\xff");
        let (text, mut checksum) = ([&shared, &stored[5..], &shared].concat(), Crc::new());
        checksum.update(&text);
        let trailer = [checksum.sum(), checksum.amount()].map(u32::to_le_bytes).concat();
        let wire =
            [&HEADER_START[..], &[0; 6], blocks, stored, &FLUSH, blocks, &LAST_BLOCK, &trailer].concat();
        (1..=wire.len()).for_each(|size| assert!(read(&wire, size).unwrap() == text));
        assert!(read(&[&wire[..10], &wire[10 + blocks.len()..]].concat(), wire.len()).is_err());
        assert_eq!(with_inflated(&[&blocks[..blocks.len() / 2], &FLUSH[1..]], |_| ()), None);
        let parts = [blocks; 100];
        assert!(with_inflated(&parts, <[u8]>::to_vec) == Some(shared.repeat(parts.len())));
    }
}
