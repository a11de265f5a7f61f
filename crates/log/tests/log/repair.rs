use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use sv_fixtures::MemoryLog;
use sv_log::{BatchLog, Config};
use sv_ports::{LogEvent, LogWriter};
use tokio::time::{Instant, sleep};

use crate::script::*;

pub fn process(memory: &MemoryLog, seed: u64) -> Arc<BatchLog> {
    memory.connect(Config { seed, ..Config::default() })
}

/// A writer in process 1 and a reader in process 2, both at position 20.
async fn pair() -> (MemoryLog, Writer, Reader) {
    let memory = MemoryLog::new(0);
    let mut writer = Writer::take_over(&*process(&memory, 1)).await.unwrap();
    let mut reader = Reader::new(&*process(&memory, 2), None);
    reader.start().await;
    writer.save(19).await;
    reader.reach(20).await;
    (memory, writer, reader)
}

#[tokio::test(start_paused = true)]
async fn the_followers_of_one_process_share_one_decoding() {
    let (memory, mut writer, _) = pair().await;
    let log = process(&memory, 3);
    let mut readers = [Reader::new(&*log, writer.place()), Reader::new(&*log, writer.place())];
    writer.publish(1);
    sleep(Duration::from_millis(1)).await;
    let events = (readers[0].next().await, readers[1].next().await);
    assert!(matches!(events, (LogEvent::Batch(a), LogEvent::Batch(b)) if Arc::ptr_eq(&a, &b)));
}

#[tokio::test(start_paused = true)]
async fn the_leader_repairs_a_gap_during_an_election() {
    let (memory, mut writer, mut reader) = pair().await;
    memory.medium().max_message_bytes = 4096;
    (memory.medium().electing, writer.row_bytes) = (true, 50_000);
    memory.medium().cut_off.push(2);
    (0..30).for_each(|_| writer.publish(1));
    memory.medium().cut_off.clear();
    writer.publish(0);
    let started = Instant::now();
    reader.reach(50).await;
    assert_eq!(started.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_replica_repairs_a_gap_during_an_election_while_the_leader_is_stalled() {
    let (memory, mut writer, mut reader) = pair().await;
    memory.medium().cut_off.push(2);
    writer.save(100).await;
    memory.medium().electing = true;
    memory.medium().cut_off.clear();
    writer.publish(1);
    memory.medium().cut_off.push(1);
    sleep(Duration::from_millis(1)).await;
    let started = Instant::now();
    reader.reach(121).await;
    assert!(started.elapsed() <= Duration::from_millis(400));
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_long_in_repairing_a_gap_needs_only_the_gap() {
    let (memory, mut writer, mut reader) = pair().await;
    memory.medium().cut_off.push(2);
    writer.save(1).await;
    memory.medium().cut_off.clear();
    // More than a process keeps once it has been read, and in the end nobody else has it.
    (memory.medium().electing, writer.row_bytes) = (true, 1 << 20);
    for _ in 0..40 {
        writer.publish(1);
        sleep(Duration::from_millis(1)).await;
    }
    memory.medium().cut_off.push(1);
    reader.reach(61).await;
}

#[tokio::test(start_paused = true)]
async fn a_reader_resumes_from_any_mark_with_no_leader_at_all() {
    let (memory, mut writer, _) = pair().await;
    memory.medium().max_message_bytes = 2048;
    for transactions in (1..9).chain([40]).chain(1..9) {
        writer.publish(transactions);
        writer.saved().await.unwrap();
    }
    let (epoch, end) = (writer.epoch, writer.position);
    drop(writer);
    for position in 1..end {
        let place = Some((epoch, sv_model::Mark::whole(sv_model::Position(position))));
        Reader::new(&*process(&memory, 100 + position), place).reach(end).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_ahead_of_the_saved_log_waits_for_it() {
    let (memory, mut writer, mut reader) = pair().await;
    memory.medium().electing = true;
    writer.publish(7);
    let mut restarted = Reader::new(&*process(&memory, 3), writer.place());
    drop(writer);
    sleep(Duration::from_millis(1)).await;
    memory.medium().electing = false;
    let mut writer = Writer::take_over(&*process(&memory, 4)).await.unwrap();
    assert_eq!(writer.position, 20);
    let publish = async {
        for _ in 0..5 {
            sleep(Duration::from_secs(2)).await;
            writer.publish(3);
        }
    };
    tokio::join!(publish, reader.reach(35), restarted.reach(35));
}

#[tokio::test(start_paused = true)]
async fn a_hole_or_damage_in_the_saved_log_makes_a_reader_start_afresh() {
    for damage in [false, true] {
        let (memory, mut writer, _) = pair().await;
        let place = writer.place();
        let hole = memory.medium().records.keys().last().unwrap() + 3;
        writer.save(25).await;
        drop(writer);
        let mut record = memory.medium().records.remove(&hole).unwrap().to_vec();
        if damage {
            record[40] ^= 1;
            memory.medium().records.insert(hole, record.into());
        }
        let mut reader = Reader::new(&*process(&memory, 3), place);
        while let LogEvent::Batch(batch) = reader.next().await {
            assert!(batch.to.position.0 < 23);
        }
        assert_eq!(reader.place.unwrap().1.position.0, 45);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_behind_is_never_taken_for_a_loss() {
    let (memory, mut writer, _) = pair().await;
    let place = writer.place();
    writer.save(50).await;
    drop(writer);
    for lag in [1, 30, 70, 1000] {
        memory.medium().replica_lag = lag;
        Reader::new(&*process(&memory, 10 + lag as u64), place).reach(70).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_loses_nothing_and_delays_nobody() {
    let (memory, mut writer, _) = pair().await;
    let log = process(&memory, 3);
    let (mut slow, mut fast) = (Reader::new(&*log, writer.place()), Reader::new(&*log, writer.place()));
    writer.row_bytes = 400_000;
    for _ in 0..120 {
        writer.save(1).await;
        fast.reach(writer.position).await;
    }
    slow.reach(writer.position).await;
}

#[tokio::test(start_paused = true)]
async fn two_writers_on_a_lossy_network_make_one_chain() {
    for seed in 0..20 {
        let (memory, first, mut reader) = pair().await;
        let second = Writer::take_over(&*process(&memory, 3)).await.unwrap();
        let (mut random, place, mut writers) = (StdRng::seed_from_u64(seed), first.place(), [first, second]);
        memory.medium().max_message_bytes = 2048;
        memory.medium().loss = 0.2;
        for _ in 0..100 {
            writers.choose_mut(&mut random).unwrap().publish(random.random_range(1..20));
            sleep(Duration::from_millis(random.random_range(0..100))).await;
        }
        for writer in &mut writers {
            writer.saved().await.unwrap();
        }
        let end = writers.map(|writer| writer.position).into_iter().max().unwrap();
        reader.reach(end).await;
        Reader::new(&*process(&memory, 4), place).reach(end).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_still_in_the_last_epoch_is_not_taken_for_a_loss_either() {
    let (memory, _, mut reader) = pair().await;
    let log = process(&memory, 3);
    log.begin_epoch(log.tail().await.unwrap().revision, "source".into(), Default::default(), anchor(1))
        .await
        .unwrap();
    let mut writer = Writer::take_over(&*log).await.unwrap();
    reader.start().await;
    writer.save(1).await;
    reader.reach(2).await;
    memory.medium().cut_off.push(2);
    writer.save(5).await;
    drop(writer);
    memory.medium().replica_lag = 12;
    memory.medium().cut_off.clear();
    reader.reach(7).await;
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_was_away_when_the_epoch_changed_gets_all_of_the_new_one() {
    let (memory, mut old, _) = pair().await;
    old.save(3).await;
    let log = process(&memory, 3);
    log.begin_epoch(log.tail().await.unwrap().revision, "source".into(), Default::default(), anchor(1))
        .await
        .unwrap();
    Writer::take_over(&*log).await.unwrap().save(9).await;
    let mut reader = Reader::new(&*process(&memory, 4), old.place());
    assert_eq!(reader.start().await.position, anchor(1).position);
    reader.reach(10).await;
}

#[tokio::test(start_paused = true)]
async fn a_gap_that_a_crowd_has_is_broadcast_again() {
    let (memory, mut writer, _) = pair().await;
    memory.medium().max_message_bytes = 150_000;
    let mut readers: Vec<_> =
        (10..110).map(|seed| Reader::new(&*process(&memory, seed), writer.place())).collect();
    memory.medium().cut_off.extend(10..110);
    writer.row_bytes = 100_000;
    writer.save(20).await;
    memory.medium().cut_off.clear();
    writer.publish(0);
    (memory.medium().fetched_bytes, memory.medium().delay) = (0, Duration::from_millis(5));
    sleep(Duration::from_millis(1)).await;
    let started = Instant::now();
    futures::future::join_all(readers.iter_mut().map(|reader| reader.reach(40))).await;
    // Less than one reader would have fetched for itself.
    assert!(memory.medium().fetched_bytes < 2_000_000 && started.elapsed() < Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn a_late_answer_from_the_leader_is_not_thrown_away() {
    let (memory, mut writer, mut reader) = pair().await;
    memory.medium().electing = true;
    memory.medium().cut_off.push(2);
    writer.publish(1);
    memory.medium().cut_off.clear();
    writer.publish(0);
    memory.medium().delay = Duration::from_millis(800);
    let started = Instant::now();
    reader.reach(21).await;
    assert!(started.elapsed() < Duration::from_secs(1));
}

/// A full serve node leaves the log unread for minutes, in which there are more batches than its process keeps.
#[tokio::test(start_paused = true)]
async fn a_reader_that_left_a_long_backlog_of_small_batches_gets_them_all_and_is_then_live() {
    let (memory, mut writer, mut reader) = pair().await;
    for _ in 0..700 {
        (0..100).for_each(|_| writer.publish(1));
        writer.saved().await.unwrap();
    }
    reader.reach(writer.position).await;
    // The saved log does not answer now, so this can come only by broadcast.
    memory.medium().electing = true;
    writer.publish(1);
    reader.reach(writer.position).await;
}
