//! Inflates a body as it arrives. A real client keeps an inflater of 40 KB for the whole response. These
//! borrow one until the next flush, so a server that referred back across a flush would be called wrong.

use std::cell::RefCell;

use flate2::{Crc, Decompress, FlushDecompress, Status};

const HEADER_BYTES: usize = 10;
/// Deflate, with no optional fields.
const HEADER_START: [u8; 4] = [0x1f, 0x8b, 8, 0];
const FLUSH: [u8; 5] = [0, 0, 0, 0xff, 0xff];
const MOST_SPARE: usize = 64;

thread_local! {
    #[allow(clippy::vec_box, reason = "a response has room for a pointer, not for an inflater")]
    static SPARE: RefCell<Vec<Box<Decompress>>> = const { RefCell::new(Vec::new()) };
    static TEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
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
    pub fn feed(&mut self, mut bytes: &[u8], take: impl FnMut(&[u8])) -> Result<(), &'static str> {
        while usize::from(self.header_bytes) < HEADER_BYTES {
            let Some(byte) = bytes.split_off_first() else { return Ok(()) };
            if HEADER_START.get(usize::from(self.header_bytes)).is_some_and(|expected| expected != byte) {
                return Err("a body that is not gzip");
            }
            self.header_bytes += 1;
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
}
