//! Real directories.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use sv_fixtures::golden;
use sv_ports::{NoPeers, StoreCopy, StoreError};
use sv_store::{Config, DirectoryDisk, Disk, DiskError, StoreNode};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::database::*;

async fn on(path: &Path) -> Arc<Cluster> {
    let config = Config { save_interval: Duration::from_millis(50), ..Config::default() };
    Cluster::on(&[Arc::new(DirectoryDisk::new(path).with_cache(100_000))], config).await
}

async fn start_error(path: &Path) -> Option<DiskError> {
    let (disk, database) = (Arc::new(DirectoryDisk::new(path)), Arc::new(Database::new(0)));
    StoreNode::start(Config::default(), disk, database.clone(), database, Arc::new(NoPeers)).await.err()
}

pub fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else { return vec![path.into()] };
    entries.flat_map(|entry| files(&entry.unwrap().path())).collect()
}

pub async fn until_available<T>(read: impl AsyncFn() -> Result<T, StoreError>) -> Result<T, StoreError> {
    for _ in 0..100 {
        match read().await {
            Err(StoreError::Unavailable(_)) => sleep(Duration::from_millis(100)).await,
            other => return other,
        }
    }
    read().await
}

#[tokio::test]
async fn a_directory_in_use_or_in_another_format_is_a_clear_error() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = on(folder.path()).await;
    assert!(start_error(folder.path()).await.unwrap().to_string().contains("another process"));
    cluster.stop(0).await;
    fs::write(folder.path().join("format"), "sharedview store format 999\n").unwrap();
    assert!(
        matches!(start_error(folder.path()).await, Some(DiskError::Unsupported(what)) if what.contains("999"))
    );
    assert!(folder.path().join("rows").exists());
}

/// Gives the saved record a field, as a newer build would have.
fn grow_saved_record(path: &Path, field: &str) {
    let (volume, mut saved) = (DirectoryDisk::new(path).open().unwrap(), Vec::new());
    let mut take = |_: &[u8], value: &[u8]| {
        let grown = golden::with_field(&lz4_flex::decompress_size_prepended(value).unwrap(), field).pop();
        saved = lz4_flex::compress_prepend_size(&grown.unwrap());
        std::ops::ControlFlow::Break(())
    };
    volume.scan(&b"s"[..]..&b"t"[..], &mut take).unwrap();
    volume.write([(b"s".to_vec(), Some(saved.into()))].into()).and_then(|()| volume.sync()).unwrap();
}

#[tokio::test]
async fn a_newer_build_s_disk_is_used_unless_it_has_a_critical_field_and_is_never_wiped() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = on(folder.path()).await;
    cluster.check_rows(0, &by_a(0..2)).await.unwrap();
    cluster.stop(0).await;
    grow_saved_record(folder.path(), "from_the_future");
    cluster.start(0).await;
    cluster.settle(0).await;
    assert!(cluster.call(0, async |node| node.status()).await.unwrap().resident_groups > 0);
    cluster.stop(0).await;
    grow_saved_record(folder.path(), "!from_the_future");
    for _ in 0..2 {
        assert!(start_error(folder.path()).await.unwrap().to_string().contains("!from_the_future"));
    }
}

/// Damages the nth file, and says whether there was one and whether the node was rebuilt.
async fn survive_damage(nth: usize, damage: fn(&Path)) -> Option<bool> {
    let folder = tempfile::tempdir().unwrap();
    let (cluster, groups) = (on(folder.path()).await, by_a(0..4));
    for round in 0..8 {
        cluster.database.put(round * 50..round * 50 + 100, round % 4);
        until_available(async || cluster.check_rows(0, &groups).await).await.unwrap();
    }
    cluster.stop(0).await;
    let mut files = files(folder.path());
    files.sort();
    damage(files.get(nth)?);
    cluster.start(0).await;
    assert_eq!(
        until_available(async || cluster.check_rows(0, &groups).await).await,
        Ok(450),
        "{:?}",
        files[nth]
    );
    // A node that has emptied its disk first looks for the history elsewhere.
    cluster.settle(0).await;
    let history = until_available(async || cluster.check_changes(0, &groups, START).await).await;
    assert!(matches!(history, Ok(_) | Err(StoreError::TooOld)), "{:?}: {history:?}", files[nth]);
    cluster.stop(0).await;
    Some(history.is_err())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn damage_to_any_file_is_never_served() {
    let flip: fn(&Path) = |path| {
        let mut bytes = fs::read(path).unwrap();
        let middle = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) / 2;
        bytes.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 0x10);
        fs::write(path, bytes).unwrap();
    };
    for damage in [flip, |path| fs::write(path, []).unwrap(), |path| fs::remove_file(path).unwrap()] {
        let mut outcomes = Vec::new();
        while !outcomes.contains(&None) {
            let next = (outcomes.len()..).take(8).map(|nth| survive_damage(nth, damage));
            outcomes.extend(futures::future::join_all(next).await);
        }
        assert!(outcomes.contains(&Some(true)), "no damage was noticed");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs SMALL_DISK to name a small file system, such as a 200 MB tmpfs"]
async fn a_really_full_disk_recovers_when_space_returns() {
    let folder = tempfile::tempdir_in(std::env::var("SMALL_DISK").unwrap()).unwrap();
    let (cluster, groups) = (on(&folder.path().join("store")).await, by_a(0..2));
    for round in 0..4 {
        cluster.database.put(0..5000, round % 2);
        assert_eq!(until_available(async || cluster.check_rows(0, &groups).await).await, Ok(5000));
        let mut ballast = fs::File::create(folder.path().join("ballast")).unwrap();
        std::io::copy(&mut std::io::repeat(1), &mut ballast).unwrap_err();
        ballast.set_len(ballast.metadata().unwrap().len() - u64::from(round) * 200_000).unwrap();
        (0..5).for_each(|n| _ = cluster.database.put(0..5000, n % 2));
        assert!(matches!(cluster.check_rows(0, &groups).await, Err(StoreError::Unavailable(_))));
        ballast.set_len(0).unwrap();
        assert!(until_available(async || cluster.check_changes(0, &groups, START).await).await.is_ok());
    }
    assert_eq!(cluster.source_reads(), 1);
    cluster.stop(0).await;
}
