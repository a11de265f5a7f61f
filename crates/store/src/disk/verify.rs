//! Proves the LSM tree's files before the tree opens them.
//!
//! The tree records a checksum of each keyspace's manifest in the file `current`, and one of each table in the
//! manifest, but it compares neither. The checksums of a table's blocks do not help, since they also hold in a table of
//! the same name from a backup. A damaged manifest can make the tree panic, so this must come first.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::Path;

use xxhash_rust::xxh3::Xxh3Default;

use super::DiskError;
use super::directory::failed_read;

const READ_BYTES: usize = 1 << 20;

/// Reads every table in full. What is missing altogether is left for the tree and its count of writes to judge.
pub fn verify_tree(rows: &Path) -> Result<(), DiskError> {
    // A process that has the tree open replaces its files all the time, which must not be taken for damage.
    let Some(lock) = if_present(File::open(rows.join("lock")))? else { return Ok(()) };
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => DiskError::from(fjall::Error::Locked),
        TryLockError::Error(error) => error.into(),
    })?;
    let mut keyspaces = if_present(fs::read_dir(rows.join("keyspaces")))?.into_iter().flatten();
    let outcome = keyspaces.try_for_each(|keyspace| verify_keyspace(&keyspace?.path()));
    let outcome =
        outcome.and_then(|()| fs::read_dir(rows)?.try_for_each(|file| verify_journal(&file?.path())));
    // Closing the file would not release the lock while a child process that is being started still shares it.
    lock.unlock()?;
    outcome
}

fn verify_keyspace(keyspace: &Path) -> Result<(), DiskError> {
    if !keyspace.is_dir() {
        return Ok(());
    }
    let is_numbered = keyspace.file_name().and_then(|name| name.to_str()?.parse::<u64>().ok()).is_some();
    if !is_numbered {
        return Err(DiskError::Corrupt(format!("{} is not a keyspace", keyspace.display())));
    }
    let Some(mut current) = if_present(File::open(keyspace.join("current")))? else { return Ok(()) };
    let manifest = keyspace.join(format!("v{}", u64::from_le_bytes(take(&mut current)?)));
    verify_file(&manifest, take(&mut current)?)?;

    let unreadable = || DiskError::Corrupt(format!("{} lists no tables", manifest.display()));
    let sections = sfa::Reader::new(&manifest).map_err(|error| match error {
        sfa::Error::Io(error) => error.into(),
        _ => unreadable(),
    })?;
    let list = &mut sections.toc().section(b"tables").ok_or_else(unreadable)?.buf_reader(&manifest)?;
    // The manifest lists levels, each level's runs, and each run's tables.
    for _level in 0..u8::from_le_bytes(take(list)?) {
        for _run in 0..u8::from_le_bytes(take(list)?) {
            for _table in 0..u32::from_le_bytes(take(list)?) {
                let (id, _algorithm) = (u64::from_le_bytes(take(list)?), take::<1>(list)?);
                let (checksum, _sequence_offset) = (take(list)?, take::<8>(list)?);
                verify_file(&keyspace.join("tables").join(id.to_string()), checksum)?;
            }
        }
    }
    Ok(())
}

/// The checksum of a write in a journal leaves out its sequence number. The count of writes finds a number that is out
/// of order, but the tree panics before that on one whose highest bit is set. All other damage is left to the tree.
fn verify_journal(path: &Path) -> Result<(), DiskError> {
    if path.extension().is_none_or(|extension| extension != "jnl") {
        return Ok(());
    }
    match has_impossible_number(&mut BufReader::new(File::open(path)?)) {
        Ok(true) => Err(DiskError::Corrupt(format!("{} has an impossible sequence number", path.display()))),
        // The journal ends there, perhaps in the middle of a write.
        Ok(false) | Err(DiskError::Corrupt(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

fn has_impossible_number(journal: &mut BufReader<File>) -> Result<bool, DiskError> {
    const START: u8 = 1;
    const ITEM: u8 = 2;
    const END: u8 = 3;
    loop {
        let skipped = match take(journal)? {
            [START] => {
                let (_items, number) = (take::<4>(journal)?, u64::from_le_bytes(take(journal)?));
                if number.leading_zeros() == 0 {
                    return Ok(true);
                }
                0
            }
            [ITEM] => {
                let (_kinds_and_keyspace, key_bytes) =
                    (take::<10>(journal)?, u16::from_le_bytes(take(journal)?));
                let (_plain_bytes, value_bytes) = (take::<4>(journal)?, u32::from_le_bytes(take(journal)?));
                i64::from(key_bytes) + i64::from(value_bytes)
            }
            // A checksum, and a mark of four bytes.
            [END] => 12,
            _ => return Ok(false),
        };
        journal.seek_relative(skipped)?;
    }
}

fn verify_file(path: &Path, checksum: [u8; 16]) -> Result<(), DiskError> {
    let (mut file, mut hasher, mut buffer) = (File::open(path)?, Xxh3Default::new(), vec![0; READ_BYTES]);
    while let length @ 1.. = file.read(&mut buffer).map_err(failed_read)? {
        hasher.update(&buffer[..length]);
    }
    if hasher.digest128().to_le_bytes() == checksum {
        Ok(())
    } else {
        Err(DiskError::Corrupt(format!("{} is not the file that was written there", path.display())))
    }
}

fn take<const BYTES: usize>(reader: &mut impl Read) -> Result<[u8; BYTES], DiskError> {
    let mut bytes = [0; BYTES];
    reader.read_exact(&mut bytes).map(|()| bytes).map_err(failed_read)
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}
