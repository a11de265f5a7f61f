use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use sv_log::{BatchLog, Config};
use sv_model::Position;
use sv_ports::{LogEvent, LogWriter};

use crate::script::*;

/// The last handle on the directory may still be closing.
async fn open(directory: &Path) -> Arc<BatchLog> {
    for _ in 0..3000 {
        match BatchLog::on_disk(directory, Config { max_bytes: 1 << 20, ..Config::default() }) {
            Ok(chain) => return chain,
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
    panic!("the directory stayed locked");
}

fn segments(directory: &Path) -> Vec<PathBuf> {
    let mut segments: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    segments.retain(|path| path.extension().is_some());
    segments.sort();
    segments
}

#[tokio::test]
async fn a_restart_keeps_the_epoch_and_replays_and_an_emptied_directory_does_neither() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::take_over(&*open(directory.path()).await).await.unwrap();
    assert!(
        BatchLog::on_disk(directory.path(), Config::default()).is_err(),
        "two processes share a directory"
    );
    let (place, epoch) = (writer.place(), writer.epoch);
    writer.save(12).await;
    writer.row_bytes = 100_000;
    writer.save(2).await;
    drop(writer);

    let log = open(directory.path()).await;
    Reader::new(&*log, place).reach(15).await;
    assert_eq!(Reader::new(&*log, None).start().await.position, Position(15));
    assert_eq!(Writer::take_over(&*log).await.unwrap().epoch, epoch);
    drop(log);

    segments(directory.path()).into_iter().for_each(|segment| fs::remove_file(segment).unwrap());
    let log = open(directory.path()).await;
    let writer = Writer::take_over(&*log).await.unwrap();
    assert_ne!(writer.epoch, epoch);
    assert_eq!(Reader::new(&*log, place).start().await.epoch, writer.epoch);
}

#[tokio::test]
async fn a_torn_write_costs_only_itself() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::take_over(&*open(directory.path()).await).await.unwrap();
    let (place, epoch) = (writer.place(), writer.epoch);
    writer.save(3).await;
    let path = segments(directory.path()).pop().unwrap();
    let intact = fs::read(&path).unwrap().len();
    writer.save(1).await;
    drop(writer);
    let whole = fs::read(&path).unwrap();
    for (written, zero_filled) in (intact..whole.len() - 8).step_by(37).zip([false, true].into_iter().cycle())
    {
        drop(open(directory.path()).await);
        let mut torn = whole[..written].to_vec();
        torn.resize(if zero_filled { whole.len() } else { written }, 0);
        fs::write(&path, torn).unwrap();
        let mut writer = Writer::take_over(&*open(directory.path()).await).await.unwrap();
        assert_eq!((writer.epoch, writer.position), (epoch, 4));
        writer.save(2).await;
        drop(writer);
        Reader::new(&*open(directory.path()).await, place).reach(6).await;
    }
}

#[tokio::test]
async fn a_restart_remembers_what_was_broadcast_and_not_saved() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::take_over(&*open(directory.path()).await).await.unwrap();
    writer.save(3).await;
    // The appender never gets to run.
    writer.publish(2);
    drop(writer);
    // Nor may a leader that has yet to get as far again make it forget.
    for saved_through in [4, 5] {
        let log = open(directory.path()).await;
        let saved = log.tail().await.unwrap().saved.unwrap();
        assert_eq!(saved.checkpoint.position, Position(saved_through));
        assert_eq!((saved.anchor, saved.broadcast), (anchor(6), Position(6)));
        Writer::take_over(&*log).await.unwrap().save(1).await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn what_was_heard_counts_after_a_restart_unless_it_has_been_copied_back() {
    let directory = tempfile::tempdir().unwrap();
    let (path, copy) = (directory.path().join("broadcast"), directory.path().join("copy"));
    let was_heard = async || open(directory.path()).await.tail().await.unwrap().saved.unwrap().was_heard;
    for in_place in [true, false] {
        Writer::take_over(&*open(directory.path()).await).await.unwrap().save(1).await;
        assert!(was_heard().await && was_heard().await);
        if in_place {
            let file = fs::File::options().write(true).open(&path).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        } else {
            fs::copy(&path, &copy).and_then(|_| fs::rename(&copy, &path)).unwrap();
        }
        assert!(!was_heard().await && !was_heard().await);
    }
}

#[tokio::test]
async fn a_crash_just_after_a_segment_is_made_is_harmless() {
    let directory = tempfile::tempdir().unwrap();
    let place = Writer::take_over(&*open(directory.path()).await).await.unwrap().place();
    drop(open(directory.path()).await);
    fs::write(directory.path().join(format!("{:020}.log", 2)), "").unwrap();
    Writer::take_over(&*open(directory.path()).await).await.unwrap().save(2).await;
    Reader::new(&*open(directory.path()).await, place).reach(3).await;
}

#[tokio::test]
async fn the_directory_stays_within_its_bound() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::take_over(&*open(directory.path()).await).await.unwrap();
    let place = writer.place();
    writer.row_bytes = 30_000;
    writer.save(100).await;
    drop(writer);
    let bytes: u64 = segments(directory.path()).iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((900_000..1_150_000).contains(&bytes), "{bytes}");
    assert_eq!(Reader::new(&*open(directory.path()).await, place).start().await.position, Position(101));
}

/// A disk may be full long before the log has reached its bound.
#[tokio::test]
async fn old_records_are_dropped_from_a_log_that_is_far_below_its_bound() {
    let directory = tempfile::tempdir().unwrap();
    let log =
        BatchLog::on_disk(directory.path(), Config { max_age: Duration::ZERO, ..Config::default() }).unwrap();
    let mut writer = Writer::take_over(&*log).await.unwrap();
    writer.row_bytes = 500_000;
    writer.save(40).await;
    let sizes = segments(directory.path()).into_iter().filter_map(|path| Some(path.metadata().ok()?.len()));
    let bytes: u64 = sizes.sum();
    assert!(bytes < 10_000_000, "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_stalls_for_a_moment_among_wide_values_does_not_wait_for_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path()).await;
    let mut writer = Writer::take_over(&*log).await.unwrap();
    let mut reader = Reader::new(&*log, writer.place());
    writer.publish(1);
    reader.reach(writer.position).await;
    // Nothing yields from here on, so none of these 60 MB is saved.
    writer.row_bytes = 100_000;
    (0..120).for_each(|_| writer.publish(5));
    assert!(reader.reach(writer.position).now_or_never().is_some(), "the reader turned to the saved log");
}

/// Publishes three times as much as the log keeps, past a reader that sets its pace.
async fn outrun(log: &Arc<BatchLog>) -> (Writer, Reader) {
    let mut writer = Writer::take_over(&**log).await.unwrap();
    let reader = Reader::new(&*log.paced(), writer.place());
    writer.row_bytes = 20_000;
    (0..150).for_each(|_| writer.publish(1));
    (writer, reader)
}

#[tokio::test(start_paused = true)]
async fn nothing_is_dropped_that_the_pacing_reader_has_yet_to_read() {
    let directory = tempfile::tempdir().unwrap();
    let log = open(directory.path()).await;
    let (mut writer, mut reader) = outrun(&log).await;
    for position in (1..=writer.position).step_by(10) {
        reader.reach(position).await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        let saved = log.tail().await.unwrap().saved.unwrap().checkpoint.position.0;
        assert!((position..position + 25).contains(&saved), "read {position}, saved {saved}");
    }
    writer.saved().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_pacing_reader_that_has_stopped_is_not_waited_for() {
    let directory = tempfile::tempdir().unwrap();
    let (mut writer, _reader) = outrun(&open(directory.path()).await).await;
    writer.saved().await.unwrap();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reader was told to start again")]
async fn known_issue_a_pacing_reader_that_begins_far_behind_is_waited_for() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::take_over(&*open(directory.path()).await).await.unwrap();
    let place = writer.place();
    writer.row_bytes = 20_000;
    (0..38).for_each(|_| writer.publish(1));
    writer.saved().await.unwrap();
    drop(writer);

    let log = open(directory.path()).await;
    let mut writer = Writer::take_over(&*log).await.unwrap();
    assert!(matches!(Reader::new(&*log, place).next().await, LogEvent::Batch(_)));
    let mut reader = Reader::new(&*log.paced(), place);
    writer.row_bytes = 20_000;
    (0..150).for_each(|_| writer.publish(1));
    tokio::time::sleep(Duration::from_secs(10)).await;
    reader.reach(writer.position).await;
}
