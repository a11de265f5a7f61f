//! Finds where Postgres crashed, which logical decoding does not show. Every stop and every recovery
//! leaves a record in the WAL, so this walks the records' headers, over physical replication. A promotion counts
//! as a crash at the point where the new timeline branched off. The same walk can give the records themselves.

use std::num::NonZeroU64;
use std::ops::{Range, RangeInclusive};

use parking_lot::Mutex;
use sv_model::Position;
use sv_ports::SourceServer;

use crate::client::{Connection, Reader, answered};
use crate::error::{Error, Result};
use crate::hosts::Primary;
use crate::source::{first_row, number};

pub const RECORD_HEADER_BYTES: usize = 24;
const ALIGNMENT: usize = 8;
/// The flags in a WAL page's header: `XLP_FIRST_IS_CONTRECORD`, `XLP_LONG_HEADER` and
/// `XLP_FIRST_IS_OVERWRITE_CONTRECORD`. The last marks a page that should have continued a record which a crash cut
/// short. Postgres 19 gave it another value, so it goes by the page's magic number, which rises with each format.
const CONTINUES: u16 = 1;
const LONG_HEADER: u16 = 2;
const TORN_UNTIL_18: u16 = 8;
const TORN: u16 = 4;
const MAGIC_OF_18: u16 = 0xD118;
/// The WAL's own kinds of record that may be the first to be written after a stop or a crash: a shutdown
/// checkpoint, which also ends crash recovery; a change of `full_page_writes`; and the end of archive recovery.
const RESTART_KINDS: [u8; 3] = [0x00, 0x80, 0x90];

/// The part of a server's WAL in which the last search found no restart. Nobody reads the stream during a search, so a
/// long one outlasts its session, and the next session goes on from here.
#[derive(Default)]
pub struct Searched(Mutex<Option<(SourceServer, Range<u64>)>>);

impl Searched {
    /// Where a search from `first` has to go on.
    fn resume(&self, server: SourceServer, first: u64) -> u64 {
        match &*self.0.lock() {
            Some((searched, range)) if (*searched, range.start) == (server, first) => range.end.max(first),
            _ => first,
        }
    }

    pub fn forget(&self) {
        *self.0.lock() = None;
    }
}

/// The last position before the first restart or promotion that follows `after`.
pub async fn first(primary: &Primary, after: Position, searched: &Searched) -> Result<Option<Position>> {
    let first = after.0 + 1;
    let wal = Wal::open(primary, first).await?;
    let (from, fork) = (searched.resume(primary.server, first), wal.has_ended.then_some(wal.end));
    let mut found = None;
    let is_done = |walk: &mut Walk| {
        found = walk.first_from(from);
        if found.is_none() {
            *searched.0.lock() = Some((primary.server, first..walk.record.max(from)));
        }
        Ok(found.is_some())
    };
    wal.walk(from, 0, is_done).await?;
    Ok(found.or(fork).map(|record| Position(record).before()))
}

/// Gives `visit` each record that begins in the range, with its position, cut off after `kept_bytes`. It is an error unless
/// a record begins at each end of the range.
pub async fn visit_records(
    primary: &Primary,
    range: RangeInclusive<u64>,
    kept_bytes: usize,
    mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<()> {
    let (mut first, mut last) = (None, None);
    let is_done = |walk: &mut Walk| {
        for (at, record) in walk.records.drain(..).filter(|(at, _)| range.contains(at)) {
            (first, last) = (first.or(Some(at)), Some(at));
            visit(at, &record)?;
        }
        Ok(last == Some(*range.end()) || walk.record > *range.end())
    };
    Wal::open(primary, *range.end()).await?.walk(*range.start(), kept_bytes, is_done).await?;
    let is_whole = (first, last) == (Some(*range.start()), Some(*range.end()));
    is_whole.then_some(()).ok_or_else(|| Error::Protocol("WAL that lacks an expected record".into()))
}

/// A connection that is about to read one timeline.
struct Wal {
    connection: Connection,
    page_bytes: u64,
    timeline: u32,
    end: u64,
    /// Whether another timeline branched off at the end.
    has_ended: bool,
}

impl Wal {
    /// Each timeline has files of its own, so a walk is in the one that has `position`, and stops where that ended.
    async fn open(primary: &Primary, position: u64) -> Result<Wal> {
        let mut connection = Connection::open_for_wal(&primary.address).await?;
        primary.verify(&mut connection).await?;
        let about = "SELECT current_setting('wal_block_size'), pg_current_wal_flush_lsn() - '0/0'";
        let [page_bytes, flushed] = answered(first_row(&mut connection, about)).await?;
        let page_bytes = number::<NonZeroU64>(&page_bytes)?.get();
        let ended = ended_timelines(&mut connection, primary.server.timeline).await?;
        let fork = ended.into_iter().find(|(_, end)| *end >= position);
        let (timeline, end) = fork.unwrap_or((primary.server.timeline, number(&flushed)?));
        Ok(Wal { connection, page_bytes, timeline, end, has_ended: fork.is_some() })
    }

    /// Walks from the page that has `first`, until the end or until it `is_done`.
    async fn walk(
        self,
        first: u64,
        kept_bytes: usize,
        mut is_done: impl FnMut(&mut Walk) -> Result<bool>,
    ) -> Result<()> {
        let Wal { mut connection, page_bytes, timeline, end, .. } = self;
        if first >= end {
            return Ok(());
        }
        let mut walk = Walk { at: first - first % page_bytes, kept_bytes, ..Walk::default() };
        let command = format!(
            "START_REPLICATION PHYSICAL {:X}/{:X} TIMELINE {timeline}",
            walk.at >> 32,
            walk.at as u32
        );
        connection.send_command(&command).await?;
        answered(connection.finish()).await?;
        let mut unread = Vec::new();
        while !is_done(&mut walk)? && walk.at < end {
            answered(receive(&mut connection, &mut unread)).await?;
            let mut rest = &unread[..];
            while walk.at < end
                && let Some(page) = rest.split_off(..page_bytes.min(end - walk.at) as usize)
            {
                walk.page(page).ok_or_else(|| Error::Protocol("a WAL page in an unknown format".into()))?;
            }
            unread.drain(..unread.len() - rest.len());
        }
        Ok(())
    }
}

/// The ancestors of a timeline, oldest first, each with the position at which the next one branched off.
pub async fn ended_timelines(connection: &mut Connection, timeline: u32) -> Result<Vec<(u32, u64)>> {
    if timeline == 1 {
        return Ok(Vec::new());
    }
    let [_name, history] = answered(first_row(connection, &format!("TIMELINE_HISTORY {timeline}"))).await?;
    let entry = |line: &str| {
        let mut fields = line.split_whitespace();
        let (timeline, (high, low)) = (fields.next()?.parse().ok()?, fields.next()?.split_once('/')?);
        Some((timeline, u64::from_str_radix(high, 16).ok()? << 32 | u64::from_str_radix(low, 16).ok()?))
    };
    let lines = history.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
    lines.map(entry).collect::<Option<_>>().ok_or_else(|| Error::Protocol("a timeline's history".into()))
}

async fn receive(connection: &mut Connection, wal: &mut Vec<u8>) -> Result<()> {
    loop {
        match connection.receive().await? {
            (b'd', Reader([b'w', message @ ..])) => {
                wal.extend_from_slice(message.get(24..).unwrap_or_default());
                return Ok(());
            }
            // A status that claims no position, so that this is never taken for a synchronous standby.
            (b'd', _) => connection.send_copy_data(&[&b"r"[..], &[0; 33]].concat()).await?,
            (b'E', body) => return Err(body.into_error()),
            _ => {}
        }
    }
}

#[derive(Default)]
struct Walk {
    /// Where the next page begins.
    at: u64,
    /// Where the latest record began, and as much of it as has been seen, until that is `wanted_bytes`.
    record: u64,
    header: Vec<u8>,
    wanted_bytes: usize,
    /// Unless this is zero, so much of each record is put in `records`.
    kept_bytes: usize,
    records: Vec<(u64, Vec<u8>)>,
    /// The positions of the records that may be the first after a restart.
    restarts: Vec<u64>,
}

impl Walk {
    fn first_from(&self, start: u64) -> Option<u64> {
        self.restarts.iter().copied().find(|record| *record >= start)
    }

    /// Each page says where its first record begins, so the walk can start anywhere. The last may be partial.
    fn page(&mut self, page: &[u8]) -> Option<()> {
        let start = self.at;
        self.at += page.len() as u64;
        // The rest of a file that was switched away from is all zeros.
        let magic = u16::from_le_bytes(field(page, 0)?);
        if magic == 0 {
            return Some(());
        }
        (u64::from_le_bytes(field(page, 8)?) == start).then_some(())?;
        let flags = u16::from_le_bytes(field(page, 2)?);
        let mut offset = if flags & LONG_HEADER == 0 { 24 } else { 40 };
        if flags & if magic > MAGIC_OF_18 { TORN } else { TORN_UNTIL_18 } != 0 {
            self.restarts.push(self.record);
        }
        if flags & CONTINUES != 0 {
            if !self.header.is_empty() {
                self.take_header(page.get(offset..)?);
            }
            offset += (u32::from_le_bytes(field(page, 16)?) as usize).next_multiple_of(ALIGNMENT);
        }
        while let Some(length @ 1..) = field(page, offset).map(u32::from_le_bytes) {
            self.record = start + offset as u64;
            self.header.clear();
            self.wanted_bytes = self.kept_bytes.min(length as usize).max(RECORD_HEADER_BYTES);
            self.take_header(&page[offset..]);
            offset += (length as usize).next_multiple_of(ALIGNMENT);
        }
        Some(())
    }

    fn take_header(&mut self, bytes: &[u8]) {
        self.header.extend(bytes.iter().take(self.wanted_bytes - self.header.len()));
        if self.header.len() == self.wanted_bytes {
            let (kind, resource_manager) = (self.header[16] & 0xf0, self.header[17]);
            if resource_manager == 0 && RESTART_KINDS.contains(&kind) {
                self.restarts.push(self.record);
            }
            if self.kept_bytes > 0 {
                self.records.push((self.record, self.header.clone()));
            }
            self.header.clear();
        }
    }
}

pub fn field<const N: usize>(page: &[u8], offset: usize) -> Option<[u8; N]> {
    page.get(offset..)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_may_be_split_between_pages() {
        let page = |at: u64, flags: u16, rest: u32| {
            [&[1, 1][..], &flags.to_le_bytes(), &[0; 4], &at.to_le_bytes(), &rest.to_le_bytes(), &[0; 4]]
                .concat()
        };
        let record = |kind: u8, manager: u8| [&[24][..], &[0; 15], &[kind, manager], &[0; 6]].concat();
        for (kind, manager, expected) in [(0x00, 0, vec![48]), (0x10, 0, vec![]), (0x00, 1, vec![])] {
            let (mut walk, split) = (Walk::default(), record(kind, manager));
            walk.page(&[&page(0, 0, 0)[..], &record(0, 10), &split[..16]].concat()).unwrap();
            walk.page(&[&page(64, CONTINUES, 8)[..], &split[16..], &record(0, 10)].concat()).unwrap();
            assert_eq!(walk.restarts, expected);
            assert_eq!(walk.page(&page(0, 0, 0)), None);
        }
    }
}
