//! The messages of `pgoutput`, protocol version 2. It sends a transaction whole at its commit, unless the
//! transaction is large. That one comes in blocks while it is in progress, between other transactions.

use sv_model::{Cell, Position, TableId, Xid};
use sv_ports::Anchor;

use crate::client::Reader;
use crate::error::{Error, Result};

/// Postgres counts microseconds from 2000.
pub const POSTGRES_EPOCH_MICROS: i64 = 946_684_800_000_000;

pub enum Output<'a> {
    Begin(Anchor),
    /// It follows the `Begin`, or the start of the first block, of a transaction that has a replication origin.
    Origin,
    Commit,
    /// A partition's follows its root's, just before the change that it is sent for.
    Relation(Announcement),
    Change(TableId, RawChange<'a>),
    Truncate(Vec<TableId>),
    Other,
}

/// What the walsender sends: a part of a whole transaction, or news of one that it streams in blocks.
pub enum Frame<'a> {
    Whole(Output<'a>),
    BlockStart(Xid),
    /// A message in a block. Without the id of the (sub)transaction that wrote it, it is an [`Output`].
    InBlock {
        writer: Xid,
        kind: u8,
        rest: &'a [u8],
    },
    BlockEnd,
    StreamCommit(Anchor),
    StreamAbort(Xid),
    /// This transaction has rolled a savepoint back. `savepoints.rs` says why that does not decide which changes count.
    SavepointAbort(Xid),
}

impl Frame<'_> {
    pub fn parse(message: Reader<'_>, is_in_block: bool) -> Result<Frame<'_>> {
        let mut reader = message;
        Ok(match (reader.u8()?, is_in_block) {
            (b'S', false) => Frame::BlockStart(reader.u32()?),
            (b'E', true) => Frame::BlockEnd,
            (kind @ (b'R' | b'I' | b'U' | b'D' | b'T' | b'M'), true) => {
                Frame::InBlock { writer: reader.u32()?, kind, rest: reader.0 }
            }
            (b'O', _) => Frame::Whole(Output::Origin),
            // A type's name.
            (b'Y', _) => Frame::Whole(Output::Other),
            (kind, true) => return Err(Error::Protocol(format!("a message of kind {kind} inside a block"))),
            (b'c', false) => {
                let (xid, _flags, position, _end) =
                    (reader.u32()?, reader.u8()?, reader.u64()?, reader.u64()?);
                Frame::StreamCommit(Anchor {
                    position: Position(position),
                    committed_at: time(&mut reader)?,
                    xid,
                })
            }
            (b'A', false) => match (reader.u32()?, reader.u32()?) {
                (xid, aborted) if xid == aborted => Frame::StreamAbort(xid),
                (xid, _) => Frame::SavepointAbort(xid),
            },
            (_, false) => Frame::Whole(Output::parse(message)?),
        })
    }
}

/// In microseconds since 1970.
fn time(reader: &mut Reader<'_>) -> Result<i64> {
    Ok((reader.u64()? as i64).saturating_add(POSTGRES_EPOCH_MICROS))
}

impl Output<'_> {
    pub fn parse(mut reader: Reader<'_>) -> Result<Output<'_>> {
        Output::parse_body(reader.u8()?, reader)
    }

    /// `reader` has what follows the message's first byte, which is `kind`.
    pub fn parse_body(kind: u8, mut reader: Reader<'_>) -> Result<Output<'_>> {
        Ok(match kind {
            b'B' => Output::Begin(Anchor {
                position: Position(reader.u64()?),
                committed_at: time(&mut reader)?,
                xid: reader.u32()?,
            }),
            b'C' => Output::Commit,
            b'R' => Output::Relation(Announcement::parse(reader)?),
            b'I' | b'U' | b'D' => Output::Change(TableId(reader.u32()?), RawChange { kind, body: reader.0 }),
            b'T' => {
                let (count, _options) = (reader.u32()?, reader.u8()?);
                Output::Truncate((0..count).map(|_| reader.u32().map(TableId)).collect::<Result<_>>()?)
            }
            _ => Output::Other,
        })
    }
}

/// What a table's changes look like from here on.
#[derive(Clone)]
pub struct Announcement {
    pub table: TableId,
    /// Their names and types.
    pub columns: Vec<(Vec<u8>, u32)>,
    pub has_whole_old_rows: bool,
}

impl Announcement {
    pub fn parse(mut reader: Reader<'_>) -> Result<Announcement> {
        let table = TableId(reader.u32()?);
        let (_schema, _name, identity) = (reader.string()?, reader.string()?, reader.u8()?);
        let columns = (0..reader.u16()?).map(|_| {
            let (_flags, name) = (reader.u8()?, reader.string()?);
            let (type_oid, _modifier) = (reader.u32()?, reader.u32()?);
            Ok((name.to_vec(), type_oid))
        });
        Ok(Announcement {
            table,
            columns: columns.collect::<Result<_>>()?,
            has_whole_old_rows: identity == b'f',
        })
    }
}

/// An insert, update or delete, whose tuples have yet to be parsed.
#[derive(Clone, Copy)]
pub struct RawChange<'a> {
    pub kind: u8,
    /// What follows the table's id.
    pub body: &'a [u8],
}

impl<'a> RawChange<'a> {
    /// The size of its message outside a block, where the kind and the table's id take five bytes.
    pub fn bytes(self) -> u64 {
        5 + self.body.len() as u64
    }

    /// The whole old and new rows, or `None` if the replica identity did not provide them.
    pub fn tuples(self) -> Result<Option<Tuples<'a>>> {
        let (mut tuples, mut reader) = ([None, None], Reader(self.body));
        for (index, (marker, absent_from)) in [(b'O', b'I'), (b'N', b'D')].into_iter().enumerate() {
            if self.kind != absent_from {
                if reader.u8()? != marker {
                    return Ok(None);
                }
                let Some(tuple) = Tuple::parse(&mut reader, tuples[0])? else { return Ok(None) };
                tuples[index] = Some(tuple);
            }
        }
        Ok(Some(tuples))
    }
}

/// A change's old row and its new one.
pub type Tuples<'a> = [Option<Tuple<'a>>; 2];

/// A row as it was sent, which has been checked. It iterates over its cells.
#[derive(Clone, Copy)]
pub struct Tuple<'a> {
    unread: Reader<'a>,
    next_index: usize,
    /// The cells of the old row, if this is the new one. An unchanged TOASTed value is sent only there.
    old: Reader<'a>,
}

impl<'a> Tuple<'a> {
    /// It is `None` if an unchanged value is not in the old row either.
    fn parse(reader: &mut Reader<'a>, old: Option<Tuple<'a>>) -> Result<Option<Tuple<'a>>> {
        let (count, start) = (reader.u16()?, reader.0);
        for index in 0..usize::from(count) {
            match reader.u8()? {
                b't' => _ = reader.cell()?,
                b'n' => {}
                b'u' if old.and_then(|old| old.cell(index)).is_some() => {}
                b'u' => return Ok(None),
                other => return Err(Error::Protocol(format!("a column of kind {other}"))),
            }
        }
        let unread = Reader(&start[..start.len() - reader.0.len()]);
        Ok(Some(Tuple { unread, next_index: 0, old: old.map_or(Reader(&[]), |old| old.unread) }))
    }

    pub fn cell(mut self, index: usize) -> Cell<'a> {
        self.nth(index).flatten()
    }
}

impl<'a> Iterator for Tuple<'a> {
    type Item = Cell<'a>;

    #[inline]
    fn next(&mut self) -> Option<Cell<'a>> {
        self.next_index += 1;
        Some(match self.unread.0.split_off_first()? {
            b't' => self.unread.cell().expect("it has been checked"),
            b'u' => Tuple { unread: self.old, next_index: 0, old: Reader(&[]) }.cell(self.next_index - 1),
            _ => None,
        })
    }
}
