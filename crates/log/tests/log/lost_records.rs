//! Postgres and two NATS servers go back to backups. The third server keeps records of commits that were undone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use sv_fixtures::MemoryLog;
use sv_model::{Batch, Catalog, Epoch, Incarnation, Lineage, Mark, Position, Transaction};
use sv_ports::{Anchor, Conflict, Log, LogError, LogEvent, LogWriter, ResumePoint, SourceServer};
use tokio::time::{sleep, timeout};

use crate::repair::process;
use crate::script::*;

const BACKUP: u64 = 6;
const LOST_END: u64 = 26;
/// The time of every commit that the restore undid. All others have zero.
const UNDONE: i64 = 1;
const LONG: Duration = Duration::from_secs(60);

fn restored_catalog() -> Arc<Catalog> {
    let lineage = Arc::new(Lineage::default().followed_by(Position(BACKUP), Incarnation(1)));
    Arc::new(Catalog { lineage, ..Catalog::default() })
}

/// Saves a transaction at each position, up to `end`.
async fn save(writer: &mut Writer, end: u64, committed_at: i64, mut catalog: Option<Arc<Catalog>>) {
    while writer.position < end {
        let [from, to] = [writer.position, writer.position + 1].map(|it| Mark::whole(Position(it)));
        let Anchor { position, xid, .. } = anchor(to.position.0);
        let transaction =
            Transaction { position, xid, committed_at, catalog: catalog.take(), changes: Default::default() };
        writer.publisher.publish(Arc::new(Batch {
            epoch: writer.epoch,
            from,
            to,
            transactions: vec![transaction],
        }));
        writer.position += 1;
        writer.saved().await.unwrap();
    }
}

struct Restored {
    memory: MemoryLog,
    epoch: Epoch,
    /// The third server's records.
    kept: BTreeMap<u64, Bytes>,
}

impl Restored {
    async fn new() -> Restored {
        let memory = MemoryLog::new(0);
        let mut writer = Writer::take_over(&*process(&memory, 1)).await.unwrap();
        save(&mut writer, BACKUP, 0, None).await;
        let backup = memory.medium().records.clone();
        save(&mut writer, LOST_END, UNDONE, None).await;
        let kept = std::mem::replace(&mut memory.medium().records, backup);
        Restored { memory, epoch: writer.epoch, kept }
    }

    /// A new leader continues the epoch, in a new incarnation.
    async fn go_on(&self, end: u64) -> Writer {
        let log = process(&self.memory, 2);
        let server = SourceServer { timeline: 0, started_at: 1 };
        log.change_server(log.tail().await.unwrap().revision, server).await.unwrap();
        let mut writer = Writer::take_over(&*log).await.unwrap();
        save(&mut writer, end, 0, Some(restored_catalog())).await;
        writer
    }

    /// NATS gives the third server only the records after its own last one, and it is then elected.
    fn elect_the_third(&self) {
        self.memory.medium().records.extend(self.kept.clone());
    }

    fn place(&self, position: u64) -> ResumePoint {
        let catalog = if position > BACKUP { restored_catalog() } else { Arc::default() };
        let place = ResumePoint::new(self.epoch, Mark::whole(Position(position)));
        ResumePoint { catalog, last: Some(anchor(position)), ..place }
    }

    /// Follows the log until it is silent. Returns how far the reader came, and whether it had to start afresh.
    async fn follow(&self, log: &dyn Log, mut position: u64) -> (u64, bool) {
        let (mut events, mut has_started) = (log.follow(Some(self.place(position))), false);
        while let Ok(event) = timeout(LONG, events.next()).await {
            match event.unwrap() {
                LogEvent::Start(start) => (position, has_started) = (start.position.0, true),
                LogEvent::Batch(batch) => {
                    assert!(batch.transactions.iter().all(|it| it.committed_at != UNDONE), "{batch:?}");
                    position = batch.to.position.0;
                }
            }
        }
        (position, has_started)
    }
}

#[tokio::test(start_paused = true)]
async fn no_reader_takes_an_undone_commit_from_a_replica_or_ends_the_epoch_for_it() {
    for (position, end) in [(3, 60), (BACKUP, 60), (10, 60), (3, 15), (10, 15), (3, BACKUP)] {
        for hears_the_leader in [false, true] {
            let restored = Restored::new().await;
            let mut writer = restored.go_on(end).await;
            restored.memory.medium().replica_records = Some(restored.kept.clone());
            let log = process(&restored.memory, 3);
            if hears_the_leader {
                writer.publish(0);
            }
            drop(writer);
            assert_eq!(restored.follow(&*log, position).await, (end, false));
            assert!(log.tail().await.unwrap().saved.is_some(), "the epoch must end");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_while_the_stream_has_no_leader_to_ask() {
    let restored = Restored::new().await;
    let mut writer = restored.go_on(60).await;
    let log = process(&restored.memory, 3);
    writer.publish(0);
    drop(writer);
    restored.memory.medium().replica_records = Some(restored.kept.clone());
    restored.memory.medium().electing = true;
    assert!(restored.follow(&*log, 3).await.0 <= BACKUP);
}

#[tokio::test(start_paused = true)]
async fn nor_if_that_replica_leads_the_stream() {
    for position in [3, BACKUP, 10, 20, 40] {
        let restored = Restored::new().await;
        let mut writer = restored.go_on(60).await;
        restored.elect_the_third();
        // The catalog was among the records that this replica lacks, so the writer must save it again.
        sleep(LONG).await;
        save(&mut writer, 61, 0, None).await;
        drop(writer);
        let log = process(&restored.memory, 3);
        assert_eq!(restored.follow(&*log, position).await, (61, position < LOST_END));
        assert!(log.tail().await.unwrap().saved.is_some(), "the epoch must end");

        let earlier: Vec<_> = log.before(restored.place(30)).try_collect().await.unwrap();
        let transactions = Vec::from_iter(earlier.iter().flat_map(|batch| &batch.transactions));
        assert!(!transactions.is_empty() && transactions.iter().all(|it| it.committed_at != UNDONE));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_stops_asking_for_elections_once_they_cannot_help() {
    for (second, elections) in [("b", 1), ("a", 8)] {
        let restored = Restored::new().await;
        drop(restored.go_on(60).await);
        restored.memory.medium().records.retain(|sequence, _| !(30..40).contains(sequence));
        restored.memory.medium().leaders = ["a", second].repeat(10);
        assert_eq!(restored.follow(&*process(&restored.memory, 3), 10).await, (60, true));
        assert_eq!(20 - restored.memory.medium().leaders.len(), elections);
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_releases_nothing_on_the_word_of_a_lost_record_at_the_end() {
    let restored = Restored::new().await;
    let mut writer = restored.go_on(10).await;
    restored.elect_the_third();
    writer.publish(1);
    assert!(matches!(writer.saved().await, Err(LogError::Superseded(Conflict::OtherServer))));
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_no_broadcast_vouches_for_does_not_fetch_the_catalog_at_every_step() {
    let memory = MemoryLog::new(0);
    let mut writer = Writer::take_over(&*process(&memory, 1)).await.unwrap();
    let start = writer.place();
    save(&mut writer, 2000, 0, Some(catalog(2))).await;
    drop(writer);
    let saved_bytes: usize = memory.medium().records.values().map(Bytes::len).sum();
    let (log, mut position) = (process(&memory, 2), 1);
    let mut events = log.follow(start.map(|(epoch, mark)| ResumePoint::new(epoch, mark)));
    memory.medium().fetched_bytes = 0;
    while position < 2000 {
        let Some(LogEvent::Batch(batch)) = events.next().await else { panic!("the reader started afresh") };
        position = batch.to.position.0;
    }
    let fetched_bytes = memory.medium().fetched_bytes;
    assert!(fetched_bytes < saved_bytes * 11 / 10, "{fetched_bytes} bytes were read of {saved_bytes}");
}

#[tokio::test(start_paused = true)]
async fn what_the_last_record_showed_before_a_restore_vouches_for_nothing_after_it() {
    let restored = Restored::new().await;
    let backup = std::mem::replace(&mut restored.memory.medium().records, restored.kept.clone());
    let log = process(&restored.memory, 3);
    log.follow(Some(restored.place(3))).next().await;
    sleep(LONG).await;
    restored.memory.medium().records = backup;
    drop(restored.go_on(60).await);
    restored.memory.medium().replica_records = Some(restored.kept.clone());
    // The broadcasts show the reader a gap, so it turns to any replica.
    assert_eq!(restored.follow(&*log, 3).await, (60, false));
}
