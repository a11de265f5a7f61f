//! Version 1 of Postgres's logical replication messages.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use bytes::{Buf, Bytes};

use crate::history::{Cells, Change, MIGRATION_PREFIX, Transaction};
use crate::notes::{self, Note};

/// From 1970 to 2000, where Postgres counts from.
const POSTGRES_EPOCH_MICROS: u64 = 946_684_800_000_000;

#[derive(Default)]
pub(crate) struct Decoder {
    tables: HashMap<u32, String>,
    pub transactions: Vec<Transaction>,
    pub notes: Vec<Note>,
}

impl Decoder {
    pub fn feed(&mut self, mut message: Bytes) -> Result<()> {
        let message = &mut message;
        match message.try_get_u8()? {
            b'B' => self.transactions.push(Transaction {
                position: message.try_get_u64()?,
                committed_at: message.try_get_u64()? + POSTGRES_EPOCH_MICROS,
                xid: message.try_get_u32()?,
                changes: Vec::new(),
            }),
            b'R' => {
                let (id, _schema) = (message.try_get_u32()?, name(message)?);
                self.tables.insert(id, name(message)?);
            }
            b'I' | b'U' | b'D' => {
                let change = self.row_change(message)?;
                self.push(change)?;
            }
            b'T' => {
                let (count, _options) = (message.try_get_u32()?, message.try_get_u8()?);
                for _ in 0..count {
                    self.push(Change::Truncate { table: self.table(message)? })?;
                }
            }
            b'M' => {
                let (_flags, _position) = (message.try_get_u8()?, message.try_get_u64()?);
                match &name(message)?[..] {
                    MIGRATION_PREFIX => self.push(Change::Migration(counted_text(message)?))?,
                    notes::PREFIX => {
                        let &Transaction { position, committed_at, xid, .. } =
                            self.transactions.last().context("a note outside a transaction")?;
                        self.notes.push(Note { position, committed_at, xid, text: counted_text(message)? });
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn push(&mut self, change: Change) -> Result<()> {
        self.transactions.last_mut().context("a change outside a transaction")?.changes.push(change);
        Ok(())
    }

    fn table(&self, message: &mut Bytes) -> Result<String> {
        self.tables.get(&message.try_get_u32()?).cloned().context("a table that was never described")
    }

    fn row_change(&self, message: &mut Bytes) -> Result<Change> {
        let table = self.table(message)?;
        let (mut old, mut new, mut unchanged) = (None, None, Vec::new());
        while let Ok(which) = message.try_get_u8() {
            match which {
                b'N' => new = Some(cells(message, &mut unchanged)?),
                _ => old = Some(cells(message, &mut Vec::new())?),
            }
        }
        Ok(Change::Row { table, old, new, unchanged })
    }
}

fn cells(message: &mut Bytes, unchanged: &mut Vec<usize>) -> Result<Cells> {
    let count = message.try_get_u16()?.into();
    let cell = |index| match message.try_get_u8()? {
        b't' => Ok(Some(counted_text(message)?)),
        b'n' => Ok(None),
        b'u' => {
            unchanged.push(index);
            Ok(None)
        }
        other => bail!("a cell of kind {other}"),
    };
    (0..count).map(cell).collect()
}

fn counted_text(message: &mut Bytes) -> Result<String> {
    let length = message.try_get_u32()? as usize;
    Ok(String::from_utf8(message.split_to(length).into())?)
}

fn name(message: &mut Bytes) -> Result<String> {
    let end = message.iter().position(|&byte| byte == 0).context("a name without an end")?;
    Ok(std::str::from_utf8(&message.split_to(end + 1)[..end])?.to_owned())
}
