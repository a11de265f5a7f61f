//! Which named shape each subscription was made from, and the metrics of each such shape.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::Map;
use sv_model::{Catalog, ShapeName};
use sv_query::{Digest, Plan};
use tokio::time::Instant;

use crate::refusal::Refusal;

/// The client's next request is judged by the new definition.
pub const WITHDRAWN: Refusal = Refusal::Unavailable("the shape's definition has just changed");
const PERIOD: Duration = Duration::from_secs(1);
/// A shape's first delivery in each period is timed, and then one in this many.
const DELIVERIES_PER_SAMPLE: u64 = 64;

/// Decides which named shapes a node serves. It is called under the locks that publish a catalog, so it must not call
/// the node.
pub trait ShapesJudge: Send + Sync {
    /// Takes each catalog that [differs](Catalog::has_shapes_of) from the last one, before any event under it is delivered.
    fn take_catalog(&self, catalog: &Arc<Catalog>);

    fn serves(&self, shape: &ShapeName) -> bool;
}

pub(crate) fn has_other_shapes(former: &Catalog, catalog: &Catalog) -> bool {
    !catalog.has_shapes_of(former)
}

/// What all the subscriptions of one named shape have done since the last report.
pub(crate) struct Named {
    pub name: ShapeName,
    deliveries: AtomicU64,
    changes: AtomicU64,
    lag_microseconds: AtomicU64,
}

impl Named {
    pub fn count_delivery(&self, changes: u64, lag_seconds: impl FnOnce() -> Option<f64>) {
        self.changes.fetch_add(changes, Relaxed);
        if self.deliveries.fetch_add(1, Relaxed).is_multiple_of(DELIVERIES_PER_SAMPLE) {
            self.lag_microseconds.fetch_max((lag_seconds().unwrap_or_default() * 1e6) as u64, Relaxed);
        }
    }
}

struct Entry {
    named: Arc<Named>,
    /// A shape has a plan for each way in which it is narrowed.
    plans: BTreeMap<Digest, Weak<Plan>>,
}

#[derive(Default)]
pub(crate) struct NamedShapes(Mutex<BTreeMap<Arc<ShapeName>, Entry>>);

impl NamedShapes {
    pub fn add(&self, name: &Arc<ShapeName>, plan: &Arc<Plan>) -> Arc<Named> {
        let mut all = self.0.lock();
        if !all.contains_key(name) {
            all.retain(|_, entry| Arc::strong_count(&entry.named) > 1);
        }
        let Entry { named, plans } = all.entry(name.clone()).or_insert_with(|| {
            let (deliveries, changes, lag_microseconds, plans) = Default::default();
            Entry {
                named: Arc::new(Named { name: (**name).clone(), deliveries, changes, lag_microseconds }),
                plans,
            }
        });
        if plans.insert(plan.digest, Arc::downgrade(plan)).is_none() {
            plans.retain(|_, plan| plan.strong_count() > 0);
        }
        named.clone()
    }
}

/// The time that the engine has spent on each plan since the last report.
#[derive(Default)]
pub(crate) struct PlanTimes {
    times: Map<Digest, Duration>,
    reported: Option<Instant>,
    /// By shape, the greatest delay of a delivery in the last whole period.
    pub lag_seconds: BTreeMap<String, f64>,
}

impl PlanTimes {
    pub fn charge(&mut self, plan: &Plan, time: Duration) {
        *self.times.entry(plan.digest).or_default() += time;
    }

    /// Shapes that differ only in constants share a plan, and each is charged an equal part of its time.
    pub fn report(&mut self, shapes: &NamedShapes, now: Instant) {
        if self.reported.is_some_and(|reported| now - reported < PERIOD) {
            return;
        }
        self.reported = Some(now);
        let (all, times) = (shapes.0.lock(), std::mem::take(&mut self.times));
        let mut sharers = BTreeMap::<_, u32>::new();
        self.lag_seconds.clear();
        all.values().flat_map(|it| it.plans.keys()).for_each(|plan| *sharers.entry(plan).or_default() += 1);
        for Entry { named, plans } in all.values() {
            let work: Duration =
                plans.keys().filter_map(|plan| Some(*times.get(plan)? / sharers[plan])).sum();
            let label = [("shape", named.name.name.clone())];
            metrics::counter!("sharedview_shape_work_microseconds_total", &label)
                .increment(work.as_micros() as u64);
            metrics::counter!("sharedview_shape_changes_total", &label)
                .increment(named.changes.swap(0, Relaxed));
            named.deliveries.store(0, Relaxed);
            // An earlier definition of the shape can still have subscriptions.
            let lag = self.lag_seconds.entry(named.name.name.clone()).or_default();
            *lag = lag.max(named.lag_microseconds.swap(0, Relaxed) as f64 / 1e6);
        }
    }
}
