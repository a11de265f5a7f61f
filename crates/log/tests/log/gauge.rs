//! What `sharedview_log_unsaved_bytes` tells an operator.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use sv_fixtures::MemoryLog;
use tokio::time::sleep;

use crate::repair::process;
use crate::script::*;

#[derive(Default)]
struct Unsaved(Arc<AtomicU64>);

impl Unsaved {
    fn bytes(&self) -> f64 {
        f64::from_bits(self.0.load(Ordering::Acquire))
    }
}

impl Recorder for Unsaved {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, _: &Key, _: &Metadata<'_>) -> Counter {
        Counter::noop()
    }

    fn register_gauge(&self, key: &Key, _: &Metadata<'_>) -> Gauge {
        match key.name() {
            "sharedview_log_unsaved_bytes" => Gauge::from_arc(self.0.clone()),
            _ => Gauge::noop(),
        }
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}

#[tokio::test(start_paused = true)]
async fn unsaved_bytes_grow_while_nothing_can_be_saved_and_go_with_the_leadership() {
    let unsaved = Unsaved::default();
    let _recording = metrics::set_default_local_recorder(&unsaved);
    let memory = MemoryLog::new(0);
    let mut writer = Writer::take_over(&*process(&memory, 1)).await.unwrap();
    writer.save(1).await;
    memory.medium().electing = true;
    for _ in 0..3 {
        let before = unsaved.bytes();
        writer.publish(1);
        sleep(Duration::from_secs(1)).await;
        assert!(unsaved.bytes() > before, "it stays at {before}");
    }
    drop(writer);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(unsaved.bytes(), 0.0);
}
