//! The saved log of a process that runs alone. It is a directory of files, each named after its first sequence number
//! and holding records with their lengths in front. The records carry their own checksums.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sv_model::DecodeError;
use sv_ports::{Conflict, LogError, Outage};

use crate::format::{Record, unseal};
use crate::{Freshness, Records, Stored};

const MAX_RECORD_BYTES: usize = 4 << 20;
const PREFIX_BYTES: u64 = 4;
/// Old records are dropped a file at a time. This many files make up the bound on the log's size.
const SEGMENTS: u64 = 32;
/// The newest two files are never dropped, and a disk may be full long before the bound. So while the log is small, a
/// file is also full once it has this many bytes and an eighth of the log.
const SMALL_SEGMENT_BYTES: u64 = 2 << 20;

struct RecordFile {
    first: u64,
    path: PathBuf,
    file: Arc<File>,
    /// The offset of each record, followed by the end of the last one.
    offsets: Vec<u64>,
}

impl RecordFile {
    fn open(path: PathBuf, first: u64) -> io::Result<RecordFile> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        let (size, mut offsets, mut offset) = (file.metadata()?.len(), vec![0], 0);
        while offset + PREFIX_BYTES < size {
            let mut prefix = [0; PREFIX_BYTES as usize];
            file.read_exact_at(&mut prefix, offset)?;
            let length = u64::from(u32::from_le_bytes(prefix));
            offset += PREFIX_BYTES + length;
            if length == 0 || offset > size {
                break;
            }
            offsets.push(offset);
        }
        Ok(RecordFile { first, path, file: Arc::new(file), offsets })
    }

    fn next_sequence(&self) -> u64 {
        self.first + self.offsets.len() as u64 - 1
    }

    fn bytes(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    fn locate(&self, sequence: u64) -> RecordLocation {
        let index = (sequence - self.first) as usize;
        let start = self.offsets[index] + PREFIX_BYTES;
        RecordLocation { sequence, file: self.file.clone(), start, length: self.offsets[index + 1] - start }
    }

    /// Removes a torn record after a crash. Only the last can be torn, since each is synced before the next is
    /// written.
    fn recover(&mut self) -> io::Result<()> {
        if self.offsets.len() > 1 {
            let last = self.locate(self.next_sequence() - 1).read()?;
            if matches!(unseal::<Record>(&last.bytes), Err(DecodeError::Damaged)) {
                self.offsets.pop();
            }
        }
        self.file.set_len(self.bytes())?;
        // What a killed process wrote may still be only in the page cache.
        self.file.sync_all()
    }
}

struct RecordLocation {
    sequence: u64,
    file: Arc<File>,
    start: u64,
    length: u64,
}

impl RecordLocation {
    fn read(self) -> io::Result<Stored> {
        let mut bytes = vec![0; self.length as usize];
        self.file.read_exact_at(&mut bytes, self.start)?;
        Ok(Stored { sequence: self.sequence, bytes: bytes.into() })
    }
}

struct RecordDirectory {
    path: PathBuf,
    /// The directory itself, which is locked against other processes while this is open.
    handle: File,
    max_bytes: u64,
    segments: Mutex<VecDeque<RecordFile>>,
    /// An append holds this lock and not that of `segments`, so that readers never wait for its sync.
    writing: Mutex<()>,
}

impl RecordDirectory {
    fn last_sequence(&self) -> u64 {
        let segments = self.segments.lock();
        let last = segments.iter().rfind(|segment| segment.bytes() > 0);
        last.map_or(0, |segment| segment.next_sequence() - 1)
    }

    fn first_from(&self, sequence: u64) -> io::Result<Option<Stored>> {
        let location = {
            let segments = self.segments.lock();
            let segment = segments.iter().find(|it| it.bytes() > 0 && sequence < it.next_sequence());
            segment.map(|segment| segment.locate(sequence.max(segment.first)))
        };
        location.map(RecordLocation::read).transpose()
    }

    /// Returns the new record's sequence number, or `None` if the last record is not `after`.
    fn append(&self, after: u64, record: &[u8]) -> io::Result<Option<u64>> {
        let _writing = self.writing.lock();
        if self.last_sequence() != after {
            return Ok(None);
        }
        if self.needs_new_segment() {
            let segment = RecordFile::open(self.path.join(format!("{:020}.log", after + 1)), after + 1)?;
            self.handle.sync_all()?;
            self.segments.lock().push_back(segment);
            self.drop_oldest(|segments| {
                segments.iter().map(RecordFile::bytes).sum::<u64>() > self.max_bytes
            })?;
        }
        let (file, offset) = self.with_last(|last| (last.file.clone(), last.bytes()));
        let framed = [&(record.len() as u32).to_le_bytes(), record].concat();
        if let Err(error) = file.write_all_at(&framed, offset).and_then(|()| file.sync_data()) {
            file.set_len(offset)?;
            return Err(error);
        }
        Ok(Some(self.with_last(|last| {
            last.offsets.push(offset + framed.len() as u64);
            last.next_sequence() - 1
        })))
    }

    fn needs_new_segment(&self) -> bool {
        let segments = self.segments.lock();
        let share = segments.iter().map(RecordFile::bytes).sum::<u64>() / 8;
        let limit = share.max(SMALL_SEGMENT_BYTES).min(self.max_bytes / SEGMENTS);
        segments.back().is_none_or(|last| last.bytes() > limit)
    }

    fn with_last<T>(&self, action: impl FnOnce(&mut RecordFile) -> T) -> T {
        action(self.segments.lock().back_mut().expect("the last segment is never dropped"))
    }

    /// The newest two files always stay, because the newest may be empty and the last record must not be lost.
    fn drop_oldest(&self, unwanted: impl Fn(&VecDeque<RecordFile>) -> bool) -> io::Result<()> {
        loop {
            let mut segments = self.segments.lock();
            let oldest = if segments.len() > 2 && unwanted(&segments) { segments.pop_front() } else { None };
            drop(segments);
            let Some(oldest) = oldest else { return Ok(()) };
            fs::remove_file(&oldest.path)?;
        }
    }
}

pub struct DiskRecords(Arc<RecordDirectory>);

impl DiskRecords {
    pub fn open(path: &Path, max_bytes: u64) -> io::Result<DiskRecords> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        let handle = File::open(&path)?;
        handle.try_lock().map_err(|error| {
            io::Error::other(format!("{} is in use by another process: {error}", path.display()))
        })?;
        let mut segments = Vec::new();
        for entry in fs::read_dir(&path)? {
            let path = entry?.path();
            let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".log"));
            if let Some(first) = name.filter(|name| name.len() == 20).and_then(|name| name.parse().ok()) {
                segments.push(RecordFile::open(path, first)?);
            }
        }
        segments.sort_by_key(|segment| segment.first);
        segments.last_mut().map(RecordFile::recover).transpose()?;
        handle.sync_all()?;
        let segments = Mutex::new(segments.into());
        Ok(DiskRecords(Arc::new(RecordDirectory {
            path,
            handle,
            max_bytes,
            segments,
            writing: Mutex::new(()),
        })))
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&RecordDirectory) -> io::Result<T> + Send + 'static,
    ) -> Result<T, LogError> {
        let directory = self.0.clone();
        let outcome = tokio::task::spawn_blocking(move || work(&directory)).await;
        let outcome = outcome.unwrap_or_else(|error| Err(io::Error::other(error)));
        outcome.map_err(|error| Outage::Disk(format!("{}: {error}", self.0.path.display())).into())
    }
}

#[async_trait]
impl Records for DiskRecords {
    fn max_record_bytes(&self) -> usize {
        MAX_RECORD_BYTES.min((self.0.max_bytes / SEGMENTS) as usize)
    }

    async fn append(&self, after: u64, record: Bytes) -> Result<u64, LogError> {
        let sequence = self.run(move |directory| directory.append(after, &record)).await?;
        sequence.ok_or(LogError::Superseded(Conflict::LostRace))
    }

    async fn last(&self, _: Freshness) -> Result<Option<Stored>, LogError> {
        self.run(|directory| directory.first_from(directory.last_sequence())).await
    }

    async fn first_from(&self, sequence: u64, _: Freshness) -> Result<Option<Stored>, LogError> {
        self.run(move |directory| directory.first_from(sequence)).await
    }

    async fn trim(&self, sequence: u64) -> Result<(), LogError> {
        self.run(move |directory| directory.drop_oldest(|all| all[0].next_sequence() <= sequence)).await
    }
}
