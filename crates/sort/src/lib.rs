//! An external merge sort of byte strings, for transactions that do not fit in memory.
//!
//! A [`Sorter`] gathers entries in memory, and its owner says when to spill them to disk as a sorted run. All the runs
//! are in one temporary file, which is deleted when it is closed. A [`Merge`] then reads the entries in order.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

/// An entry starts with the lengths of its key and its value.
const HEADER_BYTES: usize = 8;
/// A merge divides this much memory among its runs, unless that would make its reads too small to be efficient.
const MERGE_BYTES: usize = 8 << 20;
const READ_BYTES: Range<usize> = 16 << 10..256 << 10;

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl Entry<'_> {
    /// How many bytes the entry at the front of `bytes` takes, if its header is there.
    fn length(bytes: &[u8]) -> Option<usize> {
        lengths(bytes).map(|(key, value)| HEADER_BYTES + key + value)
    }

    /// The same without its value.
    fn length_through_key(bytes: &[u8]) -> Option<usize> {
        lengths(bytes).map(|(key, _)| HEADER_BYTES + key)
    }

    fn at_front(bytes: &[u8]) -> Entry<'_> {
        let (key, value) = lengths(bytes).expect("the entry is whole");
        Entry { key: &bytes[HEADER_BYTES..][..key], value: &bytes[HEADER_BYTES + key..][..value] }
    }
}

fn lengths(bytes: &[u8]) -> Option<(usize, usize)> {
    let header = u64::from_le_bytes(*bytes.first_chunk()?);
    Some(((header >> 32) as usize, header as u32 as usize))
}

/// Sorts entries by the bytes of their keys. Entries with equal keys stay in the order in which they were pushed.
#[derive(Default)]
pub struct Sorter {
    /// The entries that have not been spilled, and where each starts.
    entries: Vec<u8>,
    starts: Vec<usize>,
    file: Option<File>,
    /// Where each run is in the file.
    runs: Vec<Range<u64>>,
}

impl Sorter {
    /// The key and the value are each given in pieces, which are joined. Each must be under 4 GiB.
    pub fn push(&mut self, key: &[&[u8]], value: &[&[u8]]) {
        let length = |pieces: &[&[u8]]| {
            let bytes: usize = pieces.iter().map(|piece| piece.len()).sum();
            u64::from(u32::try_from(bytes).expect("it is under 4 GiB"))
        };
        self.starts.push(self.entries.len());
        self.entries.extend_from_slice(&(length(key) << 32 | length(value)).to_le_bytes());
        key.iter().chain(value).for_each(|piece| self.entries.extend_from_slice(piece));
    }

    pub fn is_empty(&self) -> bool {
        self.bytes() == 0
    }

    /// The size of the entries that have not been spilled.
    pub fn memory_bytes(&self) -> usize {
        self.entries.len()
    }

    /// The size of all the entries.
    pub fn bytes(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.end) + self.entries.len() as u64
    }

    /// Writes the entries that are in memory to disk. The first call makes the file, in `directory`.
    pub fn spill(&mut self, directory: &Path) -> io::Result<()> {
        let run = self.bytes() - self.entries.len() as u64..self.bytes();
        let file = match self.file.take() {
            Some(file) => file,
            None => std::fs::create_dir_all(directory).and_then(|()| tempfile::tempfile_in(directory))?,
        };
        self.write_run(BufWriter::with_capacity(READ_BYTES.end, &file))?;
        self.file = Some(file);
        self.runs.push(run);
        Ok(())
    }

    fn write_run(&mut self, mut output: impl Write) -> io::Result<()> {
        let (entries, mut starts) = (std::mem::take(&mut self.entries), std::mem::take(&mut self.starts));
        starts.sort_by_key(|start| Entry::at_front(&entries[*start..]).key);
        for entry in starts.into_iter().map(|start| &entries[start..]) {
            output.write_all(&entry[..Entry::length(entry).expect("the entry is whole")])?;
        }
        output.flush()
    }

    /// Sorts the last run, which stays in memory.
    pub fn finish(mut self) -> Sorted {
        let mut last_run = Vec::with_capacity(self.entries.len());
        self.write_run(&mut last_run).expect("a vector takes any write");
        Sorted { file: self.file.map(Arc::new), runs: self.runs, last_run: Arc::new(last_run) }
    }
}

/// Sorted runs, which can be merged any number of times.
pub struct Sorted {
    file: Option<Arc<File>>,
    runs: Vec<Range<u64>>,
    last_run: Arc<Vec<u8>>,
}

impl Sorted {
    pub fn merge(&self) -> io::Result<Merge> {
        let read_bytes = (MERGE_BYTES / (self.runs.len() + 1)).clamp(READ_BYTES.start, READ_BYTES.end);
        let on_disk = self
            .file
            .iter()
            .flat_map(|file| self.runs.iter().map(|run| (Medium::File(file.clone()), run.clone())));
        let in_memory = (Medium::Memory(self.last_run.clone()), 0..self.last_run.len() as u64);
        let mut runs = BinaryHeap::new();
        for (number, (medium, unread)) in on_disk.chain([in_memory]).enumerate() {
            let mut run = Box::new(Run { number, medium, unread, read_bytes, buffer: Vec::new(), start: 0 });
            if run.load(Entry::length_through_key)? {
                runs.push(run);
            }
        }
        Ok(Merge { runs, has_begun: false })
    }
}

pub struct Merge {
    /// Those that have entries left.
    runs: BinaryHeap<Box<Run>>,
    has_begun: bool,
}

impl Merge {
    pub fn next_entry(&mut self) -> io::Result<Option<Entry<'_>>> {
        if std::mem::replace(&mut self.has_begun, true)
            && let Some(mut run) = self.runs.peek_mut()
        {
            run.start += Entry::length(&run.buffer[run.start..]).expect("the entry is whole");
            run.release_wide_entry();
            match run.load(Entry::length_through_key) {
                Ok(true) => {}
                ended => {
                    PeekMut::pop(run);
                    ended?;
                }
            }
        }
        // Only this run holds a whole entry, since every run may begin with a wide one.
        if self.runs.peek().is_some_and(|run| !run.has(Entry::length))
            && let Some(mut run) = self.runs.peek_mut()
            && !run.load(Entry::length)?
        {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(self.runs.peek().map(|run| run.entry()))
    }
}

enum Medium {
    File(Arc<File>),
    Memory(Arc<Vec<u8>>),
}

/// A run that is being merged. Its current entry is at `start` in the buffer, at least as far as the end of its key.
struct Run {
    number: usize,
    medium: Medium,
    unread: Range<u64>,
    read_bytes: usize,
    buffer: Vec<u8>,
    start: usize,
}

impl Run {
    fn entry(&self) -> Entry<'_> {
        Entry::at_front(&self.buffer[self.start..])
    }

    fn key(&self) -> &[u8] {
        let entry = &self.buffer[self.start..];
        &entry[HEADER_BYTES..Entry::length_through_key(entry).expect("the key is whole")]
    }

    fn has(&self, wanted: fn(&[u8]) -> Option<usize>) -> bool {
        let entry = &self.buffer[self.start..];
        wanted(entry).is_some_and(|length| length <= entry.len())
    }

    /// Gives back the memory that an entry took which was wider than a read.
    fn release_wide_entry(&mut self) {
        if self.buffer.capacity() > 4 * self.read_bytes {
            self.buffer = self.buffer[std::mem::take(&mut self.start)..].to_vec();
        }
    }

    /// Reads until the wanted part of the current entry is in the buffer. It returns false at the end of the run.
    fn load(&mut self, wanted: fn(&[u8]) -> Option<usize>) -> io::Result<bool> {
        loop {
            let loaded = self.buffer.len() - self.start;
            let length = wanted(&self.buffer[self.start..]).unwrap_or(HEADER_BYTES);
            if loaded >= length || self.unread.is_empty() {
                return Ok(loaded >= length);
            }
            let count =
                (length - loaded).max(self.read_bytes).min((self.unread.end - self.unread.start) as usize);
            self.buffer.copy_within(std::mem::take(&mut self.start).., 0);
            self.buffer.resize(loaded + count, 0);
            let (room, offset) = (&mut self.buffer[loaded..], self.unread.start);
            match &self.medium {
                Medium::File(file) => file.read_exact_at(room, offset)?,
                Medium::Memory(bytes) => room.copy_from_slice(&bytes[offset as usize..][..count]),
            }
            self.unread.start += count as u64;
        }
    }
}

/// The run with the least key is the greatest, and so is at the top of the heap. Of equal keys, the earlier run's is.
impl Ord for Run {
    fn cmp(&self, other: &Run) -> Ordering {
        (other.key(), other.number).cmp(&(self.key(), self.number))
    }
}

impl PartialOrd for Run {
    fn partial_cmp(&self, other: &Run) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Run) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Run {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_holds_one_wide_entry_at_a_time() -> io::Result<()> {
        let (mut sorter, wide) = (Sorter::default(), vec![7; 4 << 20]);
        for _ in 0..12 {
            sorter.push(&[b"a"], &[&wide]);
            sorter.push(&[b"b"], &[b"narrow"]);
            sorter.spill(&std::env::temp_dir())?;
        }
        let mut merge = sorter.finish().merge()?;
        for value in [&wide[..], b"narrow"].into_iter().flat_map(|value| [value; 12]) {
            assert!(merge.next_entry()?.is_some_and(|entry| entry.value == value));
            let held: usize = merge.runs.iter().map(|run| run.buffer.capacity()).sum();
            assert!(held <= MERGE_BYTES + wide.len(), "it holds {held} bytes");
        }
        Ok(())
    }

    #[test]
    fn the_order_is_that_of_a_stable_sort_wherever_the_runs_end() -> io::Result<()> {
        let entry = |number: usize| {
            let value_bytes = if number % 500 == 7 { 2 * READ_BYTES.end } else { number % 300 };
            (vec![(number * 31 % 17) as u8; number % 3], vec![number as u8; value_bytes])
        };
        let mut expected: Vec<_> = (0..5_000).map(entry).collect();
        expected.sort_by(|one, other| one.0.cmp(&other.0));
        for run_length in [1, 7, 2_500, 4_999, usize::MAX] {
            let mut sorter = Sorter::default();
            for number in 0..5_000 {
                let (key, value) = entry(number);
                sorter.push(&[&key], &[&value]);
                if (number + 1) % run_length == 0 {
                    sorter.spill(&std::env::temp_dir())?;
                }
            }
            let (mut merge, mut merged) = (sorter.finish().merge()?, Vec::new());
            while let Some(Entry { key, value }) = merge.next_entry()? {
                merged.push((key.to_vec(), value.to_vec()));
            }
            assert!(merged == expected, "with runs of {run_length}");
        }
        Ok(())
    }
}
