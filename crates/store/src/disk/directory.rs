//! A real disk: the map is an LSM tree in `rows/`, and the files are in `history/`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::ops::{ControlFlow, Range};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use fjall::compaction::Leveled;
use fjall::config::FilterPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::{Mutex, RwLock};
use sv_model::DecodeError;

use super::verify::verify_tree;
use super::write_behind::WriteBehind;
use super::{Disk, DiskError, Visit, Volume, WriteBatch};

/// It changes only with the layout of the directory. The records in it grow by the rules in `CONTRIBUTING.md`.
const FORMAT: u32 = 5;
const FORMAT_PREFIX: &str = "sharedview store format ";
/// A second file with the marker's text. The marker itself can have no checksum, since earlier builds must read it.
const MARKER_COPY: &str = "format-copy";
const DEFAULT_CACHE_BYTES: u64 = 64 << 20;
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;
const JOURNAL_BYTES: u64 = 128 << 20;
/// The LSM tree's first worker never compacts. It spins while it has no idle worker to hand a compaction to.
const WORKER_THREADS: usize = 4;
const DEFAULT_OPEN_FILES: usize = 2048;
/// The tree takes no lower limit than this.
const FEWEST_OPEN_FILES: usize = 10;
/// The first byte of the keys that count writes. All the store's own keys sort after them.
const COUNT: u8 = 0;
const NONCE_BITS: u32 = 40;

pub struct DirectoryDisk {
    path: PathBuf,
    cache_bytes: u64,
    open_files: usize,
    /// It is set when the tree has stopped without giving a reason. If that was damage, the tree would stop again
    /// after every opening, so the next opening reads all of it to find out.
    suspect: Arc<AtomicBool>,
}

impl DirectoryDisk {
    /// The directory is made when it is first opened. Other files in it are left alone.
    pub fn new(path: impl Into<PathBuf>) -> DirectoryDisk {
        DirectoryDisk {
            path: path.into(),
            cache_bytes: DEFAULT_CACHE_BYTES,
            open_files: DEFAULT_OPEN_FILES,
            suspect: Arc::default(),
        }
    }

    /// Sets the memory for recently read rows.
    pub fn with_cache(self, cache_bytes: u64) -> DirectoryDisk {
        DirectoryDisk { cache_bytes, ..self }
    }

    /// Sets how many files the tree and the history together keep open.
    pub fn with_open_files(self, open_files: usize) -> DirectoryDisk {
        DirectoryDisk { open_files, ..self }
    }

    fn check_format(&self) -> Result<(), DiskError> {
        let (marker, own) = (self.path.join("format"), format!("{FORMAT_PREFIX}{FORMAT}\n"));
        let text = match fs::read(&marker) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.wipe()?;
                fs::create_dir_all(self.path.join("history"))?;
                fs::write(&marker, &own)?;
                sync(&marker)?;
                sync_with_ancestors(&self.path)?;
                own.clone().into_bytes()
            }
            other => other?,
        };
        let copy = self.path.join(MARKER_COPY);
        let is_copy_intact = fs::read(&copy).is_ok_and(|copy| copy == own.as_bytes());
        match String::from_utf8_lossy(&text).trim().strip_prefix(FORMAT_PREFIX).map(str::parse) {
            Some(Ok(FORMAT)) if is_copy_intact => Ok(()),
            Some(Ok(FORMAT)) => {
                // A disk that is full must still open, so that room can be made.
                if let Err(error) = fs::write(&copy, own).map_err(DiskError::from).and_then(|()| sync(&copy))
                {
                    tracing::debug!(%error, "the format marker could not be copied");
                }
                Ok(())
            }
            // A build that changes the format changes both files. Damage changes one, and keeps its length.
            Some(Ok(found)) if !is_copy_intact || text.len() != own.len() => {
                Err(DecodeError::version::<u32>(found, FORMAT).into())
            }
            _ => Err(DiskError::Corrupt("the format marker is unreadable".into())),
        }
    }
}

impl Disk for DirectoryDisk {
    fn open(&self) -> Result<Arc<dyn Volume>, DiskError> {
        self.check_format()?;
        verify_tree(&self.path.join("rows"))?;
        let max_open_files = (self.open_files / 2).max(FEWEST_OPEN_FILES);
        let database = Database::builder(self.path.join("rows"))
            .cache_size(self.cache_bytes)
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(max_open_files))
            .manual_journal_persist(true)
            .worker_threads(WORKER_THREADS)
            .open()
            .map_err(failed_read_of_tree)?;
        let memtable_bytes = MAX_MEMTABLE_BYTES.min(self.cache_bytes / 4);
        // Every compaction into the first level rewrites that level, and its size is a multiple of a table's, so
        // tables are kept small. Bloom filters are off, because every read is a range scan.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(memtable_bytes)
                .compaction_strategy(Arc::new(Leveled::default().with_table_target_size(memtable_bytes / 2)))
                .filter_policy(FilterPolicy::disabled())
        };
        let directory = DirectoryVolume {
            map: database.keyspace("map", options)?,
            database,
            count: Mutex::default(),
            nonce: RandomState::new().hash_one(()) >> (u64::BITS - NONCE_BITS),
            history: self.path.join("history"),
            open_files: RwLock::default(),
            max_open_files,
            new_file: AtomicBool::new(false),
            scratch: OnceLock::new(),
            suspect: self.suspect.clone(),
        };
        // The tree may just have made its own directory, and that of its keyspace, and it syncs the parent of neither.
        sync(&self.path.join("rows/keyspaces"))?;
        sync(&self.path)?;
        let next = 2 + (directory.nonce << (u64::BITS - 1 - NONCE_BITS));
        *directory.count.lock() = WriteCount { last: directory.recover_count()?, next };
        if self.suspect.swap(false, Relaxed) {
            directory.scan(&[0][..]..&[u8::MAX], &mut |_, _| ControlFlow::Continue(()))?;
        }
        Ok(Arc::new(WriteBehind::wrap(directory)?))
    }

    fn wipe(&self) -> Result<(), DiskError> {
        // The marker goes first. If the wipe is interrupted, the next opening finds no marker and finishes it.
        if self.path.exists() {
            unless_missing(fs::remove_file(self.path.join("format")))?;
            sync(&self.path)?;
        }
        unless_missing(fs::remove_file(self.path.join(MARKER_COPY)))?;
        unless_missing(fs::remove_dir_all(self.path.join("rows")))?;
        unless_missing(fs::remove_dir_all(self.path.join("history")))
    }

    fn blocks(&self) -> bool {
        true
    }
}

struct DirectoryVolume {
    map: Keyspace,
    database: Database,
    count: Mutex<WriteCount>,
    nonce: u64,
    history: PathBuf,
    open_files: RwLock<BTreeMap<u64, Arc<File>>>,
    max_open_files: usize,
    new_file: AtomicBool,
    /// It has no name, so a crash leaves nothing of it.
    scratch: OnceLock<File>,
    suspect: Arc<AtomicBool>,
}

/// The numbers of the last write and of the next. The first write ever is number 1, and each opening goes on from
/// a random number.
#[derive(Default)]
struct WriteCount {
    last: u64,
    next: u64,
}

impl DirectoryVolume {
    /// Detects lost writes, which the tree itself does not: it treats damage in a journal as a torn tail and goes on
    /// to the next journal, and it treats a lost manifest as an empty tree. So every write adds a key with its
    /// number, and removes that of the write before, except the first. If any keys but the first and the last are
    /// found, or the first is missing, writes were lost, or a journal is not the one that continues the tables.
    fn recover_count(&self) -> Result<u64, DiskError> {
        let mut counts = Vec::new();
        self.scan(&[COUNT][..]..&[COUNT + 1], &mut |key, _| {
            counts.extend(key.last_chunk().map(|count| u64::from_be_bytes(*count)));
            ControlFlow::Continue(())
        })?;
        match counts[..] {
            [] => Ok(0),
            [1] => Ok(1),
            [1, count] => Ok(count),
            _ => Err(DiskError::Corrupt("some writes are missing".into())),
        }
    }

    fn file(&self, number: u64, create: bool) -> Result<Arc<File>, DiskError> {
        if let Some(file) = self.open_files.read().get(&number) {
            return Ok(file.clone());
        }
        let mut open_files = self.open_files.write();
        let path = self.history.join(number.to_string());
        let file = Arc::new(File::options().read(true).write(true).create(create).open(path)?);
        self.new_file.fetch_or(create, Relaxed);
        if open_files.len() >= self.max_open_files {
            open_files.pop_first();
        }
        open_files.insert(number, file.clone());
        Ok(file)
    }

    fn scratch(&self) -> Result<&File, DiskError> {
        if let Some(file) = self.scratch.get() {
            return Ok(file);
        }
        let file = tempfile::tempfile_in(&self.history)?;
        Ok(self.scratch.get_or_init(|| file))
    }

    fn failed(&self, error: fjall::Error) -> DiskError {
        self.suspect.fetch_or(matches!(error, fjall::Error::Poisoned), Relaxed);
        error.into()
    }
}

impl Volume for DirectoryVolume {
    fn cached_bytes(&self) -> usize {
        (self.database.cache_size() + self.database.write_buffer_size()) as usize
    }

    fn scan(&self, keys: Range<&[u8]>, visit: Visit<'_>) -> Result<(), DiskError> {
        for entry in self.map.range(keys) {
            let (key, value) = entry.into_inner().map_err(failed_read_of_tree)?;
            if visit(&key, &value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write(&self, writes: WriteBatch) -> Result<(), DiskError> {
        let count_key = |count: u64| [&[COUNT][..], &count.to_be_bytes()].concat();
        let mut batch = self.database.batch();
        for (key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.map, key, &value[..]),
                None => batch.remove(&self.map, key),
            }
        }
        let mut count = self.count.lock();
        if count.last > 1 {
            batch.remove_weak(&self.map, count_key(count.last));
        }
        *count = WriteCount { last: if count.last == 0 { 1 } else { count.next }, next: count.next + 1 };
        batch.insert(&self.map, count_key(count.last), []);
        batch.commit().map_err(|error| self.failed(error))
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.database.persist(PersistMode::SyncData).map_err(|error| self.failed(error))
    }

    fn nonce(&self) -> u64 {
        self.nonce
    }

    fn files(&self) -> Result<Vec<u64>, DiskError> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.history)? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        Ok(numbers)
    }

    fn write_file(&self, file: u64, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        Ok(self.file(file, offset == 0)?.write_all_at(bytes, offset)?)
    }

    fn read_file(&self, file: u64, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        read(&*self.file(file, false)?, range)
    }

    fn sync_file(&self, file: u64) -> Result<(), DiskError> {
        self.file(file, false)?.sync_data()?;
        if self.new_file.swap(false, Relaxed) { sync(&self.history) } else { Ok(()) }
    }

    fn remove_file(&self, file: u64) -> Result<(), DiskError> {
        self.open_files.write().remove(&file);
        unless_missing(fs::remove_file(self.history.join(file.to_string())))
    }

    fn write_scratch(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        Ok(self.scratch()?.write_all_at(bytes, offset)?)
    }

    fn read_scratch(&self, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        read(self.scratch()?, range)
    }
}

fn read(file: &File, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map_err(failed_read)?;
    Ok(bytes)
}

fn sync(path: &Path) -> Result<(), DiskError> {
    #[cfg(test)]
    tests::SYNCED.with_borrow_mut(|synced| synced.push(path.into()));
    Ok(File::open(path)?.sync_all()?)
}

/// A new directory survives a power cut only once its parent has been synced, and any of its ancestors may be new too.
/// Those that this process could not have made may be unreadable, or on a file system that cannot sync.
fn sync_with_ancestors(path: &Path) -> Result<(), DiskError> {
    sync(path)?;
    for ancestor in path.canonicalize()?.ancestors().skip(1) {
        if let Err(error) = sync(ancestor) {
            tracing::debug!(%error, ?ancestor, "a directory above the store's could not be synced");
        }
    }
    Ok(())
}

fn unless_missing(result: io::Result<()>) -> Result<(), DiskError> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error.into()) })
}

/// The error for a failed read. A bad sector gives `EIO`, and so does any damage on a file system with checksums. Damage
/// to the file system's own records gives `EBADMSG` or `EUCLEAN`.
pub(super) fn failed_read(error: io::Error) -> DiskError {
    const DAMAGE: [i32; 3] = [5, 74, 117];
    match error.raw_os_error() {
        Some(code) if DAMAGE.contains(&code) => DiskError::Unreadable(error.to_string()),
        _ => error.into(),
    }
}

fn failed_read_of_tree(error: fjall::Error) -> DiskError {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => failed_read(error),
        other => other.into(),
    }
}

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> DiskError {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => DiskError::Full,
            // The tree reports files that are missing or cut short in all these ways.
            ErrorKind::NotFound
            | ErrorKind::AlreadyExists
            | ErrorKind::UnexpectedEof
            | ErrorKind::InvalidData
            | ErrorKind::InvalidInput => DiskError::Corrupt(error.to_string()),
            _ => DiskError::Io(error.to_string()),
        }
    }
}

impl From<fjall::Error> for DiskError {
    fn from(error: fjall::Error) -> DiskError {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error.into(),
            fjall::Error::Locked => DiskError::Io("another process is using the data directory".into()),
            fjall::Error::Poisoned => DiskError::Io("a write failed in the background".into()),
            other => DiskError::Corrupt(other.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    thread_local! {
        pub static SYNCED: RefCell<Vec<PathBuf>> = RefCell::default();
    }

    #[test]
    fn no_more_files_are_kept_open_than_were_allowed() {
        let folder = tempfile::tempdir().unwrap();
        let history = folder.path().canonicalize().unwrap().join("history");
        let volume = DirectoryDisk::new(folder.path()).with_open_files(40).open().unwrap();
        (0..100).for_each(|file| volume.write_file(file, 0, b"x").unwrap());
        let open = fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|it| fs::read_link(it.path()));
        assert_eq!(open.filter(|path| path.starts_with(&history)).count(), 20);
    }

    #[test]
    fn every_directory_that_gains_an_entry_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let store = folder.path().canonicalize().unwrap().join("data/store");
        DirectoryDisk::new(&store).open().unwrap();
        let synced = SYNCED.take();
        assert!(store.ancestors().take(3).all(|path| synced.iter().any(|it| it == path)), "{synced:?}");
        assert!(synced.contains(&store.join("rows/keyspaces")), "{synced:?}");
        assert_eq!(synced.last(), Some(&store), "the tree's directory is made last");
    }
}
