//! The last lines of a report: its verdict, and the figures by which runs are compared.

use serde::Serialize;

use super::check::{Gate, figure};
use super::gates::GENERATOR;
use super::timed::{failovers, first_syncs};
use super::{Results, engine_cores};
use crate::client::timings::Times;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Pass,
    Fail,
    /// The load generator's own delay was over a fifth of a limit, so the times are not the engine's alone.
    Void,
}

impl Verdict {
    pub fn of(gates: &[Gate]) -> Verdict {
        let failed = |name| gates.iter().any(|gate| gate.name == name && !gate.pass);
        // No delay in the generator excuses a wrong answer.
        if failed(GENERATOR) && !failed("exact") {
            Verdict::Void
        } else if gates.iter().all(|gate| gate.pass) {
            Verdict::Pass
        } else {
            Verdict::Fail
        }
    }
}

pub fn print(results: &Results, raised: &[Gate], first: &[Gate]) {
    let figures = |gates: &[Gate], names: &[&str]| {
        let checks = gates.iter().filter(|gate| names.contains(&gate.name)).flat_map(|gate| &gate.checks);
        Vec::from_iter(checks.map(|check| figure(check.value))).join(" ").replace("not measured", "-")
    };
    let pair = |times: &Times| {
        [0.5, 0.99]
            .map(|quantile| figure(times.whole.quantile(quantile)))
            .join("/")
            .replace("not measured", "-")
    };
    println!("\nsummary of seed {}, with each gate's checks in the order above", results.load.world.seed);
    let gates = raised.iter().map(|gate| format!("{} {}", gate.name, figures(raised, &[gate.name])));
    println!("  {}", Vec::from_iter(gates).join("; "));
    println!(
        "  first limits: {}; generator {}",
        figures(first, &["latency", "overload"]),
        figures(first, &[GENERATOR])
    );
    let timings = &results.timings;
    let all = [
        ("all", timings.during(0..i64::MAX)),
        ("ordinary", timings.ordinary.among(0..i64::MAX)),
        ("first_sync", first_syncs(results, |_| true)),
        ("failover", failovers(results)),
    ];
    let all = all.iter().map(|(name, times)| format!("{name} {}", pair(times)));
    let kinds = timings.kinds.0.iter().map(|(kind, times)| format!("{kind:?} {}", pair(times)));
    println!("  p50/p99 ms: {}", Vec::from_iter(all.chain(kinds)).join(", "));
    if let [first, .., last] = results.measured() {
        let role = |role: &String| format!("{role} {:.2}", last.cores_since(first, role));
        let roles = Vec::from_iter(last.usage.keys().map(role)).join(", ");
        println!("  cores: {} for the engine; {roles}", figure(engine_cores(first, last)));
    }
    for (name, gates) in [("first", first), ("raised", raised)] {
        let missed = Vec::from_iter(gates.iter().filter(|gate| !gate.pass).map(|gate| gate.name));
        println!("{name} gates: {:?}. Not passed: [{}]", Verdict::of(gates), missed.join(", "));
    }
}

#[cfg(test)]
mod tests {
    use super::super::check::at_most;
    use super::*;

    #[test]
    fn a_slow_generator_voids_a_run_unless_it_was_wrong() {
        let verdict = |values: [Option<f64>; 3]| {
            let gate = |(name, value)| Gate::new(name, vec![at_most("", value, 0.0)]);
            Verdict::of(&Vec::from_iter(["exact", "latency", GENERATOR].into_iter().zip(values).map(gate)))
        };
        let (met, missed) = (Some(0.0), Some(1.0));
        assert_eq!(verdict([met, met, met]), Verdict::Pass);
        assert_eq!(verdict([met, None, met]), Verdict::Fail);
        assert_eq!(verdict([met, met, missed]), Verdict::Void);
        assert_eq!(verdict([met, missed, missed]), Verdict::Void);
        assert_eq!(verdict([missed, met, missed]), Verdict::Fail);
    }
}
