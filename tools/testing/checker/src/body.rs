//! A response's body, inflated if it is gzipped.

use std::io::{self, Write};

use flate2::write::GzDecoder;

pub(crate) struct Body(Option<GzDecoder<Vec<u8>>>);

impl Body {
    pub fn new(gzipped: bool) -> Self {
        Self(gzipped.then(|| GzDecoder::new(Vec::new())))
    }

    /// All the text that `bytes` complete.
    pub fn feed(&mut self, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let Some(decoder) = &mut self.0 else { return Ok(bytes.to_vec()) };
        decoder.write_all(bytes)?;
        decoder.flush()?;
        Ok(std::mem::take(decoder.get_mut()))
    }

    /// A body that was not cut off must end with the right length and checksum.
    pub fn finish(self) -> io::Result<()> {
        self.0.map_or(Ok(()), |decoder| decoder.finish().map(drop))
    }

    pub fn whole(mut self, bytes: &[u8]) -> io::Result<String> {
        let text = self.feed(bytes)?;
        self.finish()?;
        String::from_utf8(text).map_err(io::Error::other)
    }
}

#[test]
fn gzip_that_is_damaged_or_short_or_goes_on_is_refused() {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    encoder.write_all(b"some text").unwrap();
    let right = encoder.finish().unwrap();
    assert_eq!(Body::new(true).whole(&right).unwrap(), "some text");
    let mut damaged = right.clone();
    damaged[17] ^= 1;
    for wrong in [&damaged[..], &right[..right.len() - 1], &[&right[..], b"more"].concat()] {
        assert!(Body::new(true).whole(wrong).is_err());
    }
}
