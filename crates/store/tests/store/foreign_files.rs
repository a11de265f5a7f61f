//! Directories in which one file is not what this node wrote for the state that the others have.

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sv_ports::StoreError;
use sv_store::{Config, DirectoryDisk, Disk, DiskError, WriteBatch};

use crate::cluster::Cluster;
use crate::database::*;
use crate::disks::{files, until_available};

const TREE: &str = "rows/keyspaces/1";

fn disk(path: &Path) -> DirectoryDisk {
    DirectoryDisk::new(path).with_cache(100_000)
}

/// Gives each of the keys a value of one letter, in a write of its own.
fn write(path: &Path, keys: std::ops::Range<u8>, letter: u8) {
    let volume = disk(path).open().unwrap();
    for key in keys {
        let value = vec![letter; 10].into();
        volume.write(WriteBatch::from([(vec![b'k', key], Some(value))])).unwrap();
    }
    volume.sync().unwrap();
}

/// The letter of each value.
fn read(path: &Path) -> Result<String, DiskError> {
    let mut letters = String::new();
    disk(path).open()?.scan(&b"k"[..]..&b"l"[..], &mut |_, value| {
        letters.push(value[0].into());
        ControlFlow::Continue(())
    })?;
    Ok(letters)
}

/// A directory with one write, which the tree has moved from its journal to a table.
fn with_table(letter: u8) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    write(folder.path(), 0..2, letter);
    let database = fjall::Database::builder(folder.path().join("rows")).open().unwrap();
    database.keyspace("map", Default::default).unwrap().rotate_memtable_and_wait().unwrap();
    folder
}

fn only_file(folder: PathBuf) -> PathBuf {
    let [file] = files(&folder).try_into().unwrap();
    file
}

fn assert_damaged(path: &Path, what: &str) {
    let outcome = read(path);
    assert!(matches!(outcome, Err(DiskError::Corrupt(_))), "{what}: {outcome:?}");
}

#[test]
fn a_flipped_bit_anywhere_in_a_manifest_is_damage() {
    let folder = with_table(b'a');
    for tree in ["rows/keyspaces/0", TREE].map(|tree| folder.path().join(tree)) {
        let version = u64::from_le_bytes(*fs::read(tree.join("current")).unwrap().first_chunk().unwrap());
        let manifest = tree.join(format!("v{version}"));
        let intact = fs::read(&manifest).unwrap();
        for at in 0..intact.len() {
            let mut bytes = intact.clone();
            bytes[at] ^= 1;
            fs::write(&manifest, bytes).unwrap();
            assert_damaged(folder.path(), &format!("byte {at} of {manifest:?}"));
        }
        fs::write(&manifest, intact).unwrap();
    }
    assert_eq!(read(folder.path()).unwrap(), "aa");
}

#[test]
fn a_table_from_another_directory_is_damage() {
    let [own, other] = [b'a', b'b'].map(with_table);
    let [to, from] = [&own, &other].map(|folder| only_file(folder.path().join(TREE).join("tables")));
    assert_eq!(read(own.path()).unwrap(), "aa");
    fs::copy(from, to).unwrap();
    assert_damaged(own.path(), "the table");
}

#[test]
fn a_journal_that_continues_other_tables_is_damage() {
    let [own, other] = [b'a', b'b'].map(with_table);
    write(other.path(), 2..5, b'b');
    let is_journal = |file: &PathBuf| file.extension().is_some_and(|it| it == "jnl");
    for journal in files(other.path()).into_iter().filter(is_journal) {
        fs::copy(&journal, own.path().join("rows").join(journal.file_name().unwrap())).unwrap();
    }
    assert_damaged(own.path(), "the journal");
}

/// One life of a directory, which ends with a history of one change.
async fn life(path: &Path, payload: &str) -> Arc<Cluster> {
    let cluster = Cluster::on(&[Arc::new(disk(path))], Config::default()).await;
    cluster.database.write([((TABLES[0], 0), Some(row(0, 0, None, payload)))]);
    cluster.settle(0).await;
    cluster.stop(0).await;
    cluster
}

#[tokio::test]
async fn a_file_of_history_from_another_directory_is_not_believed_under_either_name() {
    for is_renamed in [false, true] {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (cluster, _) = tokio::join!(life(own.path(), "own"), life(other.path(), "not"));
        let [to, from] = [&own, &other].map(|folder| only_file(folder.path().join("history")));
        fs::remove_file(&to).unwrap();
        fs::copy(&from, if is_renamed { to } else { to.with_file_name(from.file_name().unwrap()) }).unwrap();
        cluster.start(0).await;
        cluster.settle(0).await;
        let changes = until_available(async || cluster.check_changes(0, &by_a(0..1), START).await).await;
        assert!(matches!(changes, Ok(1) | Err(StoreError::TooOld)), "{changes:?}");
        cluster.stop(0).await;
    }
}

/// No checksum covers a write's sequence number, and the tree panics on one whose highest bit is set.
#[test]
fn an_impossible_sequence_number_in_a_journal_is_damage() {
    const END_OF_WRITE: &[u8] = b"FJL\x03";
    let folder = tempfile::tempdir().unwrap();
    write(folder.path(), 0..3, b'a');
    // An opening cuts off the journal's unused end.
    assert_eq!(read(folder.path()).unwrap(), "aaa");
    let journal = folder.path().join("rows/0.jnl");
    let mut bytes = fs::read(&journal).unwrap();
    let ends = Vec::from_iter((0..bytes.len()).filter(|at| bytes[..*at].ends_with(END_OF_WRITE)));
    // The last write begins with a tag, a count of four bytes, and its number.
    bytes[ends[1] + 12] ^= 0x80;
    fs::write(&journal, bytes).unwrap();
    assert_damaged(folder.path(), "the journal");
}

#[test]
fn a_flipped_digit_in_the_format_marker_is_damage() {
    let folder = with_table(b'a');
    let marker = folder.path().join("format");
    let mut bytes = fs::read(&marker).unwrap();
    *bytes.iter_mut().find(|byte| byte.is_ascii_digit()).unwrap() ^= 1;
    fs::write(&marker, &bytes).unwrap();
    assert_damaged(folder.path(), "the marker");

    // Another build would have written the same in the copy, or made no copy.
    let copy = folder.path().join("format-copy");
    fs::write(&copy, bytes).unwrap();
    assert!(matches!(read(folder.path()), Err(DiskError::Unsupported(_))));
    fs::remove_file(copy).unwrap();
    assert!(matches!(read(folder.path()), Err(DiskError::Unsupported(_))));
}
