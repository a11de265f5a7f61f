//! Transactions that Postgres streams while they are still in progress.
//!
//! The walsender sends a large transaction in blocks as it is written, so that other commits need not wait while all
//! of it is decoded at its end. Which transactions are sent that way differs from one connection to the next, but
//! every ingester must make the same log. So the blocks are only kept here, as they came, in a temporary file for each
//! transaction. At the commit they go through the decoder as if they had just been sent whole.
//!
//! Nothing here has to survive: on a new connection, Postgres sends an open transaction again from its start.

use std::collections::hash_map::Entry;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::PathBuf;

use foldhash::HashMap;
use metrics::gauge;
use sv_model::{Position, Xid};

use crate::client::Reader;
use crate::error::{Error, Result};

/// A file is written, and read back, about this much at a time.
const PART_BYTES: usize = 1 << 20;

/// One message of a transaction.
pub struct Record<'a> {
    /// Where in the WAL it came from.
    pub lsn: Position,
    /// The transaction, or the subtransaction, that wrote it.
    pub writer: Xid,
    /// The message as it would have been sent outside a block.
    pub message: Reader<'a>,
}

struct Spool {
    file: File,
    bytes: u64,
}

pub struct Spools {
    directory: PathBuf,
    limit_bytes: u64,
    bytes: u64,
    /// A transaction that has changed no published table has none.
    open: HashMap<Xid, Spool>,
    /// The transaction whose block is arriving.
    block: Option<Xid>,
    /// The end of that block, which is not in its file yet.
    unwritten: Vec<u8>,
}

impl Spools {
    pub fn new(directory: PathBuf, limit_bytes: u64) -> Spools {
        Spools {
            directory,
            limit_bytes,
            bytes: 0,
            open: HashMap::default(),
            block: None,
            unwritten: Vec::new(),
        }
    }

    pub fn is_in_block(&self) -> bool {
        self.block.is_some()
    }

    pub fn start_block(&mut self, xid: Xid) {
        self.block = Some(xid);
    }

    /// Adds a message to the block. `kind` is its first byte, and `rest` is what follows its writer's id.
    pub fn push(&mut self, lsn: Position, writer: Xid, kind: u8, rest: &[u8]) -> Result<()> {
        let length = (size_of::<u64>() + size_of::<Xid>() + 1 + rest.len()) as u32;
        for field in [&length.to_be_bytes()[..], &lsn.0.to_be_bytes(), &writer.to_be_bytes(), &[kind], rest] {
            self.unwritten.extend_from_slice(field);
        }
        if self.unwritten.len() >= PART_BYTES { self.write().map_err(Error::Spool) } else { Ok(()) }
    }

    pub fn end_block(&mut self) -> Result<()> {
        if !self.unwritten.is_empty() {
            self.write().map_err(Error::Spool)?;
        }
        self.block = None;
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        let bytes = self.unwritten.len() as u64;
        if self.bytes + bytes > self.limit_bytes {
            return Err(io::Error::other(format!("together they are over {} bytes", self.limit_bytes)));
        }
        let spool = match self.open.entry(self.block.expect("a block is open")) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(Spool { file: tempfile::tempfile_in(&self.directory)?, bytes: 0 })
            }
        };
        spool.file.write_all(&self.unwritten)?;
        spool.bytes += bytes;
        self.set_bytes(self.bytes + bytes);
        self.unwritten.clear();
        // One huge row must not keep its buffer for ever.
        self.unwritten.shrink_to(2 * PART_BYTES);
        Ok(())
    }

    /// Removes a transaction that has ended, and returns its messages if it has any.
    pub fn take(&mut self, xid: Xid) -> Result<Option<Replay>> {
        let Some(Spool { mut file, bytes }) = self.open.remove(&xid) else { return Ok(None) };
        self.set_bytes(self.bytes - bytes);
        file.rewind().map_err(Error::Spool)?;
        Ok(Some(Replay(BufReader::with_capacity(PART_BYTES, file))))
    }

    fn set_bytes(&mut self, bytes: u64) {
        self.bytes = bytes;
        gauge!("sharedview_source_spooled_bytes").set(bytes as f64);
    }
}

impl Drop for Spools {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

/// A transaction's messages, in the order that they came.
pub struct Replay(BufReader<File>);

impl Replay {
    /// The next stretch of whole records, if there is one.
    pub fn next_part(&mut self) -> Result<Option<Part>> {
        let mut part = Vec::new();
        while part.len() < PART_BYTES && self.read_record(&mut part).map_err(Error::Spool)? {}
        Ok((!part.is_empty()).then_some(Part(part)))
    }

    /// Appends one record, and returns false at the end of the file.
    fn read_record(&mut self, part: &mut Vec<u8>) -> io::Result<bool> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        part.extend(length);
        let start = part.len();
        part.resize(start + u32::from_be_bytes(length) as usize, 0);
        self.0.read_exact(&mut part[start..])?;
        Ok(true)
    }
}

pub struct Part(Vec<u8>);

impl Part {
    pub fn records(&self) -> Result<Vec<Record<'_>>> {
        let (mut unread, mut records) = (Reader(&self.0), Vec::new());
        while !unread.0.is_empty() {
            let length = unread.u32()? as usize;
            let mut record = Reader(unread.bytes(length)?);
            records.push(Record { lsn: Position(record.u64()?), writer: record.u32()?, message: record });
        }
        Ok(records)
    }
}
