//! Whether cost levels off: what each fifth of the measured run cost.

use serde::Serialize;

use super::{Results, Sample, engine_bytes, engine_cores, engine_total};

const MIB: f64 = (1 << 20) as f64;

/// The means of a stretch of the run. A figure is `None` if it was not measured.
#[derive(Clone, Copy, Serialize)]
pub struct Cost {
    pub cores: Option<f64>,
    pub memory_mib: Option<f64>,
    pub disk_mib: Option<f64>,
    pub p99_ms: Option<f64>,
    /// It shows whether the load itself was level.
    deliveries_per_second: f64,
}

pub fn fifths(results: &Results) -> [Cost; 5] {
    let samples = results.measured();
    let edge = |fifth: usize| (samples.len() - 1) * fifth / 5;
    std::array::from_fn(|fifth| {
        let (from, to) = (edge(fifth), edge(fifth + 1));
        let mean_mib = |bytes: fn(&Sample) -> Option<f64>| {
            Some(samples[from..to].iter().map(bytes).sum::<Option<f64>>()? / (to - from) as f64 / MIB)
        };
        let deliveries = results.timings.during(from as i64..to as i64).whole;
        Cost {
            cores: engine_cores(&samples[from], &samples[to]),
            memory_mib: mean_mib(engine_bytes),
            disk_mib: mean_mib(|sample| engine_total(sample, |usage| usage.disk_bytes as f64)),
            p99_ms: deliveries.quantile(0.99),
            deliveries_per_second: deliveries.count() as f64 / (to - from) as f64,
        }
    })
}
