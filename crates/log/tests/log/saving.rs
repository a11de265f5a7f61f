use std::time::Duration;

use sv_fixtures::MemoryLog;
use sv_log::Config;
use sv_model::Position;
use sv_ports::{Conflict, Log, LogError, LogWriter, SourceServer};
use tokio::time::{advance, sleep};

use crate::repair::process;
use crate::script::*;

#[tokio::test(start_paused = true)]
async fn an_epoch_cannot_be_begun_on_stale_knowledge() {
    let memory = MemoryLog::new(0);
    let (sleeper, other) = (process(&memory, 1), process(&memory, 2));
    for _ in 0..2 {
        let stale = sleeper.tail().await.unwrap();
        let mut writer = Writer::take_over(&*other).await.unwrap();
        writer.save(1).await;
        let begun = sleeper.begin_epoch(stale.revision, "source".into(), Default::default(), anchor(5)).await;
        assert!(matches!(begun, Err(LogError::Superseded(_))));
        assert_eq!(sleeper.current_epoch().await.unwrap(), Some(writer.epoch));
    }
}

#[tokio::test(start_paused = true)]
async fn the_writer_of_an_old_epoch_is_stopped_and_cannot_take_readers_back() {
    let memory = MemoryLog::new(0);
    let (log, readers) = (process(&memory, 1), process(&memory, 3));
    let mut old = Writer::take_over(&*process(&memory, 2)).await.unwrap();
    let mut reader = Reader::new(&*readers, old.place());
    log.begin_epoch(log.tail().await.unwrap().revision, "source".into(), Default::default(), anchor(1))
        .await
        .unwrap();
    let mut new = Writer::take_over(&*log).await.unwrap();
    assert_eq!((reader.start().await.epoch, new.epoch.number), (new.epoch, 2));
    for _ in 0..30 {
        old.publish(2);
        sleep(Duration::from_millis(50)).await;
        new.publish(1);
        reader.reach(new.position).await;
    }
    assert!(matches!(old.saved().await, Err(LogError::Superseded(_))));
}

/// While a writer stands still, the log is emptied, and a new epoch fills it to the same length.
async fn wake_to_a_refilled_log(known_pause: Duration) {
    let (memory, refilled) = (MemoryLog::new(0), MemoryLog::new(0));
    let mut new = Writer::take_over(&*process(&refilled, 2)).await.unwrap();
    new.save(5).await;
    let mut old = Writer::take_over(&*process(&memory, 1)).await.unwrap();
    old.save(5).await;
    assert_eq!(memory.medium().records.len(), refilled.medium().records.len());
    sleep(Duration::from_millis(100)).await;
    memory.medium().records = refilled.medium().records.clone();
    old.publish(1);
    advance(known_pause).await;
    let outcome = old.saved().await;
    let epoch = process(&memory, 3).current_epoch().await.unwrap();
    assert_eq!(epoch, Some(new.epoch), "the old epoch is back");
    assert!(matches!(outcome, Err(LogError::Superseded(Conflict::NewEpoch))));
}

#[tokio::test(start_paused = true)]
async fn a_paused_writer_does_not_take_a_refilled_log_for_its_own() {
    wake_to_a_refilled_log(Duration::from_secs(3)).await;
}

/// A writer cannot know of a delay that begins after it has decided to append.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old epoch is back")]
async fn known_issue_an_append_that_is_held_up_on_its_way_can_match_a_refilled_log() {
    wake_to_a_refilled_log(Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn the_writer_on_an_old_primary_saves_nothing_once_the_server_has_been_changed() {
    let (memory, promoted) = (MemoryLog::new(0), SourceServer { timeline: 2, started_at: 0 });
    let log = process(&memory, 1);
    let mut old = Writer::take_over(&*process(&memory, 2)).await.unwrap();
    let stale = log.tail().await.unwrap().revision;
    old.save(2).await;
    assert!(matches!(log.change_server(stale, promoted).await, Err(LogError::Superseded(_))));
    log.change_server(log.tail().await.unwrap().revision, promoted).await.unwrap();
    old.publish(1);
    assert!(matches!(old.saved().await, Err(LogError::Superseded(Conflict::OtherServer))));
    let mut new = Writer::take_over(&*log).await.unwrap();
    assert_eq!((new.epoch, new.position), (old.epoch, 3));
    new.save(1).await;
    assert_eq!(log.tail().await.unwrap().saved.unwrap().server, promoted);
}

#[tokio::test(start_paused = true)]
async fn a_former_writer_goes_on_after_its_successor_only_if_they_have_one_history() {
    for (first_xid, goes_on) in [(0, true), (1000, false)] {
        let memory = MemoryLog::new(0);
        let mut old = Writer::take_over(&*process(&memory, 1)).await.unwrap();
        old.save(2).await;
        memory.medium().cut_off = vec![1];
        old.publish(5);
        let mut new = Writer { first_xid, ..Writer::take_over(&*process(&memory, 2)).await.unwrap() };
        new.save(2).await;
        memory.medium().cut_off.clear();
        assert_eq!(old.saved().await.is_ok(), goes_on);
        let saved = process(&memory, 3).tail().await.unwrap().saved.unwrap();
        assert_eq!(saved.checkpoint.position.0, if goes_on { old.position } else { new.position });
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_knows_what_was_broadcast_and_not_saved() {
    let memory = MemoryLog::new(0);
    let standby = process(&memory, 2);
    let mut writer = Writer::take_over(&*process(&memory, 1)).await.unwrap();
    writer.save(14).await;
    memory.medium().electing = true;
    writer.publish(10);
    drop(writer);
    sleep(Duration::from_millis(1)).await;
    memory.medium().electing = false;
    let saved = standby.tail().await.unwrap().saved.unwrap();
    assert_eq!((saved.checkpoint.position, saved.checkpoint.catalog), (Position(15), catalog(10)));
    assert_eq!((saved.anchor, saved.broadcast), (anchor(25), Position(25)));
}

#[tokio::test(start_paused = true)]
async fn a_lost_end_is_written_again_if_the_leader_still_has_it() {
    for (row_bytes, recovers) in [(100, true), (500_000, false)] {
        let memory = MemoryLog::new(0);
        let mut writer = Writer::take_over(&*process(&memory, 1)).await.unwrap();
        writer.save(3).await;
        let (place, records) = (writer.place(), memory.medium().records.clone());
        writer.row_bytes = row_bytes;
        writer.save(30).await;
        memory.medium().records = records;
        writer.publish(1);
        assert_eq!(writer.saved().await.is_ok(), recovers);
        if recovers {
            drop(writer);
            Reader::new(&*process(&memory, 2), place).reach(35).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_records_are_trimmed_but_the_end_outlives_any_stop() {
    let memory = MemoryLog::new(0);
    let config = |seed| Config { seed, max_age: Duration::from_secs(16), ..Config::default() };
    let mut writer = Writer::take_over(&*memory.connect(config(1))).await.unwrap();
    let mut places = Vec::new();
    for _ in 0..600 {
        places.push(writer.place());
        writer.save(1).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert!(memory.medium().records.len() < 240);
    let epoch = writer.epoch;
    drop(writer);
    sleep(Duration::from_secs(1_000_000)).await;
    Reader::new(&*process(&memory, 2), places[600 - 160]).reach(601).await;
    assert_eq!(Reader::new(&*process(&memory, 3), places[100]).start().await.position, Position(601));
    assert_eq!(Writer::take_over(&*process(&memory, 4)).await.unwrap().epoch, epoch);
}

#[tokio::test(start_paused = true)]
async fn a_log_without_its_catalog_cannot_be_continued() {
    let memory = MemoryLog::new(0);
    Writer::take_over(&*process(&memory, 1)).await.unwrap().save(15).await;
    let last = memory.medium().records.pop_last().unwrap();
    memory.medium().records = [last].into();
    assert_eq!(process(&memory, 2).tail().await.unwrap().saved, None);
}

#[tokio::test(start_paused = true)]
async fn a_process_that_follows_a_replaced_leader_cannot_confirm_its_epoch() {
    let (memory, promoted) = (MemoryLog::new(0), SourceServer { timeline: 2, started_at: 2 });
    let (log, readers) = (process(&memory, 1), process(&memory, 2));
    let primary = SourceServer { timeline: 1, started_at: 1 };
    log.begin_epoch(0, "source".into(), primary, anchor(1)).await.unwrap();
    let mut old = Writer::take_over(&*log).await.unwrap();
    let mut reader = Reader::new(&*readers, old.place());
    old.save(1).await;
    reader.reach(old.position).await;
    assert_eq!(readers.current_epoch().await.unwrap(), Some(old.epoch));

    log.change_server(log.tail().await.unwrap().revision, promoted).await.unwrap();
    assert!(readers.current_epoch().await.is_err());
    let mut new = Writer::take_over(&*log).await.unwrap();
    new.save(1).await;
    reader.reach(new.position).await;
    assert_eq!(readers.current_epoch().await.unwrap(), Some(old.epoch));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_trimmed_by_age_even_by_a_leader_that_has_saved_nothing() {
    for is_restarted in [false, true] {
        let memory = MemoryLog::new(0);
        let config = |seed| Config { seed, max_age: Duration::from_secs(16), ..Config::default() };
        let mut writer = Writer::take_over(&*memory.connect(config(1))).await.unwrap();
        writer.save(100).await;
        let held = memory.medium().records.len();
        memory.medium().max_records = held;
        if is_restarted {
            drop(writer);
            writer = Writer::take_over(&*memory.connect(config(2))).await.unwrap();
        }
        let (epoch, began) = (writer.epoch, tokio::time::Instant::now());
        writer.publish(1);
        tokio::time::timeout(Duration::from_secs(60), writer.saved())
            .await
            .expect("it is still full")
            .unwrap();
        assert!(began.elapsed() > Duration::from_secs(8), "it dropped records before their time");
        assert_eq!(Writer::take_over(&*process(&memory, 3)).await.unwrap().epoch, epoch);
    }
}

/// Trimming stops at the catalog, and a disk that is full has no room for another copy of that.
#[tokio::test(start_paused = true)]
async fn a_disk_that_one_burst_has_filled_is_trimmed() {
    let memory = MemoryLog::new(0);
    let config = Config { max_age: Duration::from_secs(32), ..Config::default() };
    let mut writer = Writer::take_over(&*memory.connect(config)).await.unwrap();
    // The burst ends before the catalog next changes.
    writer.row_bytes = 900_000;
    writer.save(8).await;
    writer.row_bytes = 100;
    let held = memory.medium().records.len();
    memory.medium().max_records = held;
    tokio::time::timeout(Duration::from_secs(80), writer.save(3)).await.expect("it is still full");
}
