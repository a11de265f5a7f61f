//! A row of `tasks`, its text, and the digests that clients and the oracle both keep.

use std::hash::BuildHasher;
use std::io::Write;

use chrono::{DateTime, Datelike, NaiveDate, Timelike};
use serde::{Deserialize, Serialize};

use super::filters::Details;
use super::random::mix;

/// Those from [`DETAILS`] on exist only when the mix has `filters` or `windows`.
#[rustfmt::skip]
pub const COLUMNS: [&str; 12] = [
    "id", "project_id", "assignee_id", "label_id", "title", "status", "priority", "updated_at",
    "org_id", "due_at", "watcher_ids", "attributes",
];
pub const UPDATED_AT: usize = 7;
pub const DETAILS: usize = 8;
pub const ATTRIBUTES: usize = 11;
pub const STATUSES: [&str; 4] = ["open", "in_progress", "in_review", "done"];

/// A row of `tasks`. Its title, status and priority are computed from `updated_at`, so that millions of writes
/// take little memory.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub id: u32,
    pub project: u32,
    pub assignee: u32,
    pub label: u32,
    /// Microseconds since 1970.
    pub updated_at: i64,
    pub details: Option<Details>,
}

/// A task's title, status and priority.
pub fn content(updated_at: i64) -> (String, &'static str, i16) {
    const VERBS: [&str; 8] = ["Review", "Fix", "Draft", "Migrate", "Test", "Ship", "Measure", "Document"];
    const KINDS: [&str; 8] =
        ["billing", "search", "mobile", "nightly", "onboarding", "legacy", "export", "admin"];
    const THINGS: [&str; 8] =
        ["report", "page", "pipeline", "dashboard", "contract", "job", "flow", "schema"];
    let bits = mix(updated_at as u64) as usize;
    let (verb, kind, thing) = (VERBS[bits & 7], KINDS[(bits >> 3) & 7], THINGS[(bits >> 6) & 7]);
    let title = format!("{verb} the {kind} {thing} {:06x}", (bits >> 32) & 0xff_ffff);
    let (status, priority) = status_and_priority(updated_at);
    (title, STATUSES[usize::from(status)], priority.into())
}

/// The status is an index of [`STATUSES`].
pub fn status_and_priority(updated_at: i64) -> (u8, u8) {
    let bits = mix(updated_at as u64);
    ((bits >> 9) as u8 & 3, (bits >> 11) as u8 & 3)
}

impl Task {
    /// Calls `cell` with each column's text, as Postgres prints it.
    pub fn print(&self, mut cell: impl FnMut(usize, &[u8])) {
        let (title, status, priority) = content(self.updated_at);
        let mut text = Vec::with_capacity(32);
        for (column, number) in [self.id, self.project, self.assignee, self.label].into_iter().enumerate() {
            text.clear();
            let _ = write!(text, "{number}");
            cell(column, &text);
        }
        cell(4, title.as_bytes());
        cell(5, status.as_bytes());
        cell(6, &[b'0' + priority as u8]);
        text.clear();
        print_time(self.updated_at, &mut text);
        cell(UPDATED_AT, &text);
        for (column, text) in (DETAILS..).zip(self.details.iter().flat_map(Details::print)) {
            cell(column, text.as_bytes());
        }
    }

    pub fn cells(&self) -> Cells {
        let mut cells = Cells::default();
        self.print(|column, text| cells.set(column, text));
        cells
    }
}

pub fn print_time(micros: i64, text: &mut Vec<u8>) {
    let time = DateTime::from_timestamp_micros(micros).unwrap_or_default().naive_utc();
    let _ = write!(text, "{}-{:02}-{:02} ", time.year(), time.month(), time.day());
    let _ = write!(text, "{:02}:{:02}:{:02}", time.hour(), time.minute(), time.second());
    let _ = write!(text, ".{:06}", micros % 1_000_000);
    while text.pop_if(|last| *last == b'0').is_some() {}
    text.pop_if(|last| *last == b'.');
    text.extend(b"+00");
}

/// Reads a `timestamptz` in UTC, as microseconds since 1970.
pub fn parse_time(text: &[u8]) -> Option<i64> {
    let number = |from: usize, to: usize| parse_number(text.get(from..to)?).map(|number| number as u32);
    let date = NaiveDate::from_ymd_opt(number(0, 4)? as i32, number(5, 7)?, number(8, 10)?)?;
    let time = date.and_hms_opt(number(11, 13)?, number(14, 16)?, number(17, 19)?)?;
    let fraction = text.get(19..)?.strip_prefix(b".").unwrap_or_default();
    let digits = fraction.iter().take_while(|byte| byte.is_ascii_digit()).map(|byte| i64::from(byte - b'0'));
    let micros = digits.chain([0; 6]).take(6).fold(0, |sum, digit| sum * 10 + digit);
    Some(time.and_utc().timestamp_micros() + micros)
}

pub fn parse_number(text: &[u8]) -> Option<u64> {
    text.first()?;
    text.iter().try_fold(0u64, |sum, byte| {
        byte.is_ascii_digit().then(|| sum.checked_mul(10)?.checked_add(u64::from(byte - b'0')))?
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Insert,
    Update,
    Delete,
}

/// A hash of each column's text, or zero for a column that a message leaves out.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cells([u64; COLUMNS.len()]);

impl Cells {
    pub fn set(&mut self, column: usize, text: &[u8]) {
        self.0[column] = foldhash::quality::FixedState::with_seed(column as u64).hash_one(text) | 1;
    }

    pub fn key(&self) -> u64 {
        self.0[0]
    }

    /// The cells that a delete message carries: only the primary key.
    pub fn key_only(&self) -> Cells {
        Cells(std::array::from_fn(|column| if column == 0 { self.0[0] } else { 0 }))
    }

    /// The cells that an update message carries: the primary key, and those that changed.
    pub fn changed_from(&self, old: &Cells) -> Cells {
        let kept = |column| column == 0 || self.0[column] != old.0[column];
        Cells(std::array::from_fn(|column| if kept(column) { self.0[column] } else { 0 }))
    }

    pub fn update(&mut self, update: &Cells) {
        self.0.iter_mut().zip(update.0).filter(|(_, new)| *new != 0).for_each(|(cell, new)| *cell = new);
    }

    pub fn row_hash(&self) -> u64 {
        mix(self.0.iter().fold(0, |sum, cell| sum.wrapping_add(*cell)))
    }

    /// The same change at another position hashes differently.
    pub fn change_hash(&self, operation: Operation, position: u64) -> u64 {
        mix(self.row_hash() ^ mix(position * 4 + operation as u64))
    }
}

/// The message that takes a client from one version of a row to another.
pub fn change_between(before: Option<Cells>, after: Option<Cells>) -> Option<(Operation, Cells)> {
    match (before, after) {
        (None, Some(after)) => Some((Operation::Insert, after)),
        (Some(before), None) => Some((Operation::Delete, before.key_only())),
        (Some(before), Some(after)) if before != after => {
            Some((Operation::Update, after.changed_from(&before)))
        }
        _ => None,
    }
}

/// A checksum of a multiset of rows or of changes. It does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub count: u64,
    sum: u64,
}

impl Digest {
    pub fn add(&mut self, hash: u64) {
        self.count += 1;
        self.sum = self.sum.wrapping_add(hash);
    }

    pub fn since(self, earlier: Digest) -> Digest {
        Digest { count: self.count - earlier.count, sum: self.sum.wrapping_sub(earlier.sum) }
    }

    pub fn of_rows(rows: impl IntoIterator<Item = Cells>) -> Digest {
        let mut digest = Digest::default();
        rows.into_iter().for_each(|row| digest.add(row.row_hash()));
        digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_printed_as_postgres_prints_them() {
        for (micros, expected) in [
            (1_700_000_000_000_000, "2023-11-14 22:13:20+00"),
            (1_700_000_000_120_000, "2023-11-14 22:13:20.12+00"),
            (1_700_000_000_000_001, "2023-11-14 22:13:20.000001+00"),
        ] {
            let mut text = Vec::new();
            print_time(micros, &mut text);
            assert_eq!(text, expected.as_bytes());
            assert_eq!(parse_time(&text), Some(micros));
        }
    }
}
