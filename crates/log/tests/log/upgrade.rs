//! A node reads a saved log that a newer build has written.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use sv_fixtures::{MemoryLog, golden};
use sv_log::Config;
use sv_model::{Epoch, Mark};
use sv_ports::{Log, LogWriter, ResumePoint};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::script::{Reader, Writer};

/// Gives `field` to the outermost struct of every payload of this kind.
fn grow(memory: &MemoryLog, payload: &str, field: &str) {
    let mut checksums = Vec::new();
    for sealed in memory.medium().records.values_mut() {
        let mut record = golden::parse(&sealed[1..]);
        let piece = record["part"]["piece"].as_slice().unwrap().to_vec();
        let grown = golden::with_field(&piece, field).pop().filter(|_| record["payload"] == payload.into());
        checksums.extend(grown.iter().map(|grown| (xxh3_64(&piece), xxh3_64(grown))));
        golden::visit(&mut record, &mut |value| {
            if let Some((_, new)) = checksums.iter().find(|(old, _)| value.as_u64() == Some(*old)) {
                *value = (*new).into();
            } else if let Some(grown) = grown.as_ref().filter(|_| value.as_slice() == Some(&piece)) {
                *value = grown.clone().into();
            }
        });
        let body = [&sealed[..1], &golden::write(&record)].concat();
        *sealed = [&body[..], &xxh3_64(&body).to_le_bytes()].concat().into();
    }
    assert!(!checksums.is_empty());
}

/// A log that ends at position 12, where it began, and where it ends.
async fn saved_log() -> (MemoryLog, [(Epoch, Mark); 2]) {
    let memory = MemoryLog::new(0);
    let mut writer = Writer::take_over(&*memory.connect(Config::default())).await.unwrap();
    let start = writer.place().unwrap();
    writer.save(11).await;
    (memory, [start, writer.place().unwrap()])
}

#[tokio::test(start_paused = true)]
async fn optional_fields_are_skipped_and_a_successor_saves_those_of_the_catalog_again() {
    let (memory, [start, _]) = saved_log().await;
    grow(&memory, "Envelopes", "from_the_future");
    grow(&memory, "Catalog", "from_the_future");
    let log = memory.connect(Config::default());
    Reader::new(&*log, Some(start)).reach(12).await;

    let inherited = log.tail().await.unwrap();
    Writer::take_over(&*log).await.unwrap().save(1).await;
    memory.medium().records.retain(|sequence, _| *sequence > inherited.revision);
    let catalog = log.tail().await.unwrap().saved.unwrap().checkpoint.catalog;
    assert_ne!(catalog.unknown, Default::default());
}

#[tokio::test(start_paused = true)]
async fn a_critical_field_in_the_catalog_stops_an_ingester_from_beginning_an_epoch() {
    let (memory, _) = saved_log().await;
    grow(&memory, "Catalog", "!from_the_future");
    let error = memory.connect(Config::default()).tail().await.unwrap_err().to_string();
    assert!(error.contains("!from_the_future") && error.contains("upgrade"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_critical_field_in_the_envelopes_is_not_taken_for_a_hole() {
    let (memory, [start, end]) = saved_log().await;
    grow(&memory, "Envelopes", "!from_the_future");
    let log = memory.connect(Config::default());
    let mut events = log.follow(Some(ResumePoint::new(start.0, start.1)));
    assert!(timeout(Duration::from_secs(60), events.next()).await.is_err(), "the reader must wait");
    let earlier = log.before(ResumePoint::new(end.0, end.1)).try_collect::<Vec<_>>().await;
    assert!(earlier.unwrap_err().to_string().contains("!from_the_future"));
}
