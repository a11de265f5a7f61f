//! The messages of `pgoutput`, protocol version 1, which sends each transaction whole and in commit order.

use smallvec::SmallVec;
use sv_model::{Cell, Position, TableId};
use sv_ports::Anchor;

use crate::client::Reader;
use crate::error::{Error, Result};

/// Postgres counts microseconds from 2000.
pub const POSTGRES_EPOCH_MICROS: i64 = 946_684_800_000_000;

pub type Tuple<'a> = SmallVec<[Cell<'a>; 24]>;

pub enum Output<'a> {
    Begin(Anchor),
    Commit,
    /// The names and types of the columns in this table's changes, from here on, and whether it logs whole old rows.
    /// A partition's follows its root's, just before the change that it is sent for.
    Relation(TableId, Vec<(Vec<u8>, u32)>, bool),
    Change(TableId, RawChange<'a>),
    Truncate(Vec<TableId>),
    /// Such as a message, which any role can write. Ours only make a transaction that would be empty appear.
    Other,
}

impl Output<'_> {
    pub fn parse(mut reader: Reader<'_>) -> Result<Output<'_>> {
        Ok(match reader.u8()? {
            b'B' => Output::Begin(Anchor {
                position: Position(reader.u64()?),
                committed_at: (reader.u64()? as i64).saturating_add(POSTGRES_EPOCH_MICROS),
                xid: reader.u32()?,
            }),
            b'C' => Output::Commit,
            b'R' => {
                let table = TableId(reader.u32()?);
                let (_schema, _name, identity) = (reader.string()?, reader.string()?, reader.u8()?);
                let columns = (0..reader.u16()?).map(|_| {
                    let (_flags, name) = (reader.u8()?, reader.string()?);
                    let (type_oid, _modifier) = (reader.u32()?, reader.u32()?);
                    Ok((name.to_vec(), type_oid))
                });
                Output::Relation(table, columns.collect::<Result<_>>()?, identity == b'f')
            }
            kind @ (b'I' | b'U' | b'D') => Output::Change(TableId(reader.u32()?), RawChange { kind, reader }),
            b'T' => {
                let (count, _options) = (reader.u32()?, reader.u8()?);
                Output::Truncate((0..count).map(|_| reader.u32().map(TableId)).collect::<Result<_>>()?)
            }
            _ => Output::Other,
        })
    }
}

/// An insert, update or delete, whose tuples are parsed only if its table is followed.
pub struct RawChange<'a> {
    kind: u8,
    reader: Reader<'a>,
}

impl<'a> RawChange<'a> {
    /// The whole old and new rows, or `None` if the replica identity did not provide them.
    pub fn tuples(mut self) -> Result<Option<[Option<Tuple<'a>>; 2]>> {
        let mut tuples = [None, None];
        for (index, (marker, absent_from)) in [(b'O', b'I'), (b'N', b'D')].into_iter().enumerate() {
            if self.kind != absent_from {
                if self.reader.u8()? != marker {
                    return Ok(None);
                }
                let Some(tuple) = self.tuple(tuples[0].as_ref())? else { return Ok(None) };
                tuples[index] = Some(tuple);
            }
        }
        Ok(Some(tuples))
    }

    fn tuple(&mut self, old: Option<&Tuple<'a>>) -> Result<Option<Tuple<'a>>> {
        let mut tuple = Tuple::new();
        for index in 0..usize::from(self.reader.u16()?) {
            tuple.push(match self.reader.u8()? {
                b't' => self.reader.cell()?,
                b'n' => None,
                // An unchanged TOASTed value is sent only in the old row.
                b'u' => match old.and_then(|old| old.get(index)) {
                    Some(Some(value)) => Some(value),
                    _ => return Ok(None),
                },
                other => return Err(Error::Protocol(format!("a column of kind {other}"))),
            });
        }
        Ok(Some(tuple))
    }
}
