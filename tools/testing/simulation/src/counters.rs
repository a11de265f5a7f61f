//! Collects the engine's metrics and panics during a run.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use metrics::{Counter, CounterFn, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};

use crate::cpu;

/// By name and label values, as in `sharedview_log_repairs_total leader`.
pub type Counts = BTreeMap<String, u64>;

thread_local! {
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// The first panic on this thread since the last call. Tokio would otherwise swallow the panics of tasks.
pub fn take_panic() -> Option<String> {
    PANIC.take()
}

#[derive(Default)]
pub struct Counters(RefCell<HashMap<Key, Arc<AtomicU64>>>);

impl Counters {
    /// This also installs the hook that records panics.
    pub fn start() -> Counters {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let print = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                PANIC.with_borrow_mut(|first| _ = first.get_or_insert(format!("Crash: {panic}")));
                print(panic);
            }));
        });
        Counters::default()
    }

    pub fn counts(&self) -> Counts {
        let name =
            |key: &Key| key.labels().fold(key.name().to_owned(), |name, label| name + " " + label.value());
        self.0.borrow().iter().map(|(key, count)| (name(key), count.load(Ordering::Relaxed))).collect()
    }
}

/// A count of work, which takes the time of the process that does it.
struct Priced(Arc<AtomicU64>, Duration);

impl CounterFn for Priced {
    fn increment(&self, count: u64) {
        self.0.increment(count);
        cpu::charge(self.1, count as usize);
    }

    fn absolute(&self, _: u64) {
        unreachable!("work is counted as it is done")
    }
}

impl Recorder for Counters {
    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        let count = self.0.borrow_mut().entry(key.clone()).or_default().clone();
        match cpu::METRICS.iter().find(|(name, _)| *name == key.name()) {
            Some((_, price)) => Counter::from_arc(Arc::new(Priced(count, *price))),
            None => Counter::from_arc(count),
        }
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }

    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}
