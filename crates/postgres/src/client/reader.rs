use sv_model::{Cell, one_line};

use crate::error::{Error, Result};

/// Takes fields off the front of a protocol message. A truncated message gives an error, never a panic.
#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

#[cold]
fn cut_short() -> Error {
    Error::Protocol("a message that is cut short".into())
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(cut_short)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.bytes(N)?.try_into().expect("N bytes"))
    }

    pub fn u8(&mut self) -> Result<u8> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_be_bytes)
    }

    /// Reads a string that ends in a zero byte.
    pub fn string(&mut self) -> Result<&'a [u8]> {
        let length = self.0.iter().position(|byte| *byte == 0).ok_or_else(cut_short)?;
        Ok(&self.bytes(length + 1)?[..length])
    }

    /// Reads a column value: its length, which is -1 for NULL, and then its bytes.
    #[inline]
    pub fn cell(&mut self) -> Result<Cell<'a>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.bytes(length as usize).map(Some),
        }
    }

    /// A field of an ErrorResponse or a NoticeResponse, or nothing if it has none with this tag.
    pub fn field(mut self, tag: u8) -> &'a [u8] {
        std::iter::from_fn(|| self.string().ok())
            .find_map(|field| field.strip_prefix(&[tag]))
            .unwrap_or_default()
    }

    /// Reads an ErrorResponse. A table's owner can choose the names in its message, and even raise one.
    pub fn into_error(self) -> Error {
        let [code, message, context] =
            [b'C', b'M', b'W'].map(|tag| one_line(&String::from_utf8_lossy(self.field(tag))));
        crate::others_triggers::attribute(Error::Server { code, message, context })
    }
}
