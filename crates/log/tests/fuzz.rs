//! Feeds the decoders mutated input with correct checksums, which is what a faulty peer would send.
//! `make fuzz` runs more.
//!
//! It is a program of its own because it watches the allocator.

#[allow(dead_code)]
#[path = "log/script.rs"]
mod script;

use std::time::Duration;

use futures::StreamExt;
use peak_alloc::PeakAlloc;
use rand::prelude::*;
use script::Writer;
use sv_fixtures::fuzz::mutate_value;
use sv_fixtures::{MemoryLog, golden, sample};
use sv_log::Config;
use sv_model::*;
use sv_ports::{Log, LogEvent, LogWriter};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// No input here is over 4 KB.
const MAX_GROWTH_BYTES: usize = 4 << 20;

fn mutate(random: &mut SmallRng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..4) {
        // Headers come first, and have the most structure.
        let reach = if random.random() { bytes.len() } else { bytes.len().min(96) };
        let at = random.random_range(0..=reach);
        let end = (at + random.random_range(0..4)).min(bytes.len());
        let patch = match random.random_range(0..5) {
            0 if random.random() => vec![0xff, 0xff, 0xff, 0xff, 0x0f],
            0 => vec![*[0xc6, 0xdb, 0xdd, 0xdf].choose(random).unwrap(), 0xff, 0xff, 0xff, 0xff],
            1 => [vec![0xff; 9], vec![1]].concat(),
            2 => vec![random.random_range(0..3); end - at],
            3 => (at..end).map(|_| random.random()).collect(),
            _ => Vec::new(),
        };
        bytes.splice(at..end, patch);
    }
    bytes
}

fn batches(random: &mut SmallRng, inputs: usize) {
    let plain = golden::open_batch(&sample::batch().encode());
    let envelope = |body: &[u8]| [&[3], &xxh3_64(body).to_le_bytes()[..], body].concat();
    let compressed = lz4_flex::compress_prepend_size(&plain);
    assert_eq!(envelope(&compressed), sample::batch().encode());
    let (mut accepted, mut worst) = (0, 0);
    for index in 0..inputs {
        let input = match index % 3 {
            2 => golden::seal_batch(&mutate_value(random, &plain)),
            0 => envelope(&lz4_flex::compress_prepend_size(&mutate(random, &plain))),
            _ => envelope(&mutate(random, &compressed)),
        };
        ALLOCATOR.reset_peak_usage();
        let before = ALLOCATOR.current_usage();
        if let Ok(batch) = Batch::decode(&input) {
            accepted += 1;
            let inside = batch.transactions.iter().map(|it| Mark { position: it.position, changes: 3 });
            for mark in inside.chain([batch.from, batch.to]).filter(|it| (batch.from..=batch.to).contains(it))
            {
                let rest = batch.after(mark);
                let rows = rest.transactions.iter().flat_map(|it| &it.changes).flat_map(Change::rows);
                rows.for_each(|row| _ = KeySpec(vec![(2, KeyForm::Numeric)]).key(row));
            }
        }
        worst = worst.max(ALLOCATOR.peak_usage().saturating_sub(before));
    }
    println!("{inputs} batches, {accepted} accepted, at most {worst} bytes allocated");
    assert!(worst < MAX_GROWTH_BYTES && accepted > inputs / 50 && accepted < inputs / 2);
}

/// A list of one small item over and over compresses 250 times, and each item takes many times its size once decoded.
fn repetitions() {
    let change = |new| Change { table: TableId(1), old: None, new };
    let transaction =
        Transaction { changes: Default::default(), catalog: None, ..sample::batch().transactions[0] };
    let with =
        |change: Change| Transaction { changes: vec![change; 1_000_000].into(), ..transaction.clone() };
    for transactions in [
        vec![with(change(None))],
        vec![with(change(Some(Row::default())))],
        vec![transaction.clone(); 300_000],
    ] {
        let input = Batch { transactions, ..sample::batch() }.encode();
        ALLOCATOR.reset_peak_usage();
        let before = ALLOCATOR.current_usage();
        assert!(Batch::decode(&input).is_err());
        assert!(ALLOCATOR.peak_usage() - before < 300 * input.len() + MAX_GROWTH_BYTES);
    }
}

/// Whatever the saved log holds, a reader's stream is a chain, and looking at it ends.
async fn records(random: &mut SmallRng, inputs: usize) {
    let memory = MemoryLog::new(0);
    memory.medium().max_message_bytes = 2048;
    let mut writer =
        Writer::take_over(&*memory.connect(Config { seed: 0, ..Config::default() })).await.unwrap();
    let start = writer.place();
    writer.save(11).await;
    drop(writer);
    let (intact, mut delivered) = (memory.medium().records.clone(), 0);
    for _ in 0..inputs {
        let mut records = intact.clone();
        let record = records.values_mut().choose(random).unwrap();
        let mut body = match random.random() {
            true => mutate(random, &record[..record.len() - 8]),
            false => [&record[..1], &mutate_value(random, &record[1..])].concat(),
        };
        body.extend(xxh3_64(&body).to_le_bytes());
        *record = body.into();
        memory.medium().records = records;
        ALLOCATOR.reset_peak_usage();
        let (before, mut place) = (ALLOCATOR.current_usage(), start);
        let log = memory.connect(Config { seed: 1, ..Config::default() });
        _ = log.tail().await;
        let mut events =
            log.follow(start.map(|(epoch, mark)| sv_ports::ResumePoint::new(epoch, mark))).take(50);
        while let Ok(Some(event)) = tokio::time::timeout(Duration::from_millis(1500), events.next()).await {
            place = Some(match event {
                LogEvent::Start(start) => (start.epoch, Mark::whole(start.position)),
                LogEvent::Batch(batch) => {
                    assert_eq!(place, Some((batch.epoch, batch.from)));
                    delivered += 1;
                    (batch.epoch, batch.to)
                }
            });
        }
        assert!(ALLOCATOR.peak_usage().saturating_sub(before) < MAX_GROWTH_BYTES);
    }
    println!("{inputs} saved logs, {delivered} batches delivered");
    assert!(delivered > inputs);
}

#[tokio::test(start_paused = true)]
async fn no_fuzzed_input_makes_a_decoder_panic_or_allocate_without_bound() {
    let inputs = std::env::var("FUZZ_INPUTS").map_or(200_000, |inputs| inputs.parse().unwrap());
    let mut random = SmallRng::seed_from_u64(inputs as u64);
    batches(&mut random, inputs);
    repetitions();
    records(&mut random, inputs / 50).await;
}
