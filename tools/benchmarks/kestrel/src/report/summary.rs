//! The last lines of a report: its verdict, and the figures by which runs are compared.

use serde::Serialize;

use super::check::{Gate, figure};
use super::costs::Cost;
use super::details::stages;
use super::gates::GENERATOR;
use super::spent::{self, SHARES, Spent};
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

fn brief(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(value) if value.fract() != 0.0 && (10.0..99.0).contains(&value) => format!("{value:.1}"),
        value => figure(value),
    }
}

fn listed(items: impl IntoIterator<Item = String>, between: &str) -> String {
    Vec::from_iter(items).join(between)
}

/// It is short enough to be read at the end of a log. `gates` has the raised ones, and the first.
pub fn summary(results: &Results, gates: [&[Gate]; 2], costs: &[Cost], threads: &[Spent]) -> String {
    let check = |it: &super::check::Check| brief(it.value) + if it.pass { "" } else { "!" };
    let gate = |gate: &Gate| format!("{} {}", gate.name, listed(gate.checks.iter().map(check), " "));
    let pair = |times: &Times| listed([0.5, 0.99].map(|quantile| brief(times.whole.quantile(quantile))), "/");
    let times = [
        ("all", results.timings.during(0..i64::MAX)),
        ("ordinary", results.timings.ordinary.among(0..i64::MAX)),
        ("first_sync", first_syncs(results, |_| true)),
        ("failover", failovers(results)),
    ];
    let stages = stages(results).into_iter().take(2);
    let stages = stages.map(|(name, means)| format!("{name} {}", listed(means.map(Some).map(brief), "+")));
    let mut lines = vec![
        format!(
            "summary of seed {}. The checks are in the order above, and ! marks a miss.",
            results.load.world.seed
        ),
        listed(gates[0].iter().map(gate), "; "),
        format!(
            "p50/p99 ms: {}",
            listed(times.iter().map(|(name, it)| format!("{name} {}", pair(it))), ", ")
        ),
        format!("ms in source+to first client+to this one+generator: {}", listed(stages, ", ")),
    ];
    if let [first, .., last] = results.measured() {
        let role = |role: &String| format!("{role} {:.2}", last.cores_since(first, role));
        let roles = listed(last.usage.keys().map(role), ", ");
        lines.push(format!("cores: {} for the engine; {roles}", brief(engine_cores(first, last))));
    }
    let role = |it: spent::Role| {
        let shares = listed(it.shares.map(|share| format!("{share:.0}")), "/");
        format!("{} {} {shares} {:.0}", it.name, it.threads, it.busiest)
    };
    let roles = listed(spent::roles(threads).into_iter().map(role), ", ");
    lines.push(format!("threads, % {}, busiest: {roles}", SHARES.join("/")));
    if let Some(Cost { roles, .. }) = costs.last() {
        let cost = |it: &Cost| {
            let roles = listed(it.roles.values().map(|micros| brief(Some(*micros))), "+");
            format!("{} {} ({roles}) {}", it.unit, brief(Some(it.engine)), brief(Some(it.generator)))
        };
        let (roles, costs) = (listed(roles.keys().cloned(), "+"), listed(costs.iter().map(cost), ", "));
        lines.push(format!("CPU us of engine ({roles}) and generator: {costs}"));
    }
    let verdict = |(name, gates): (&str, &[Gate])| {
        let missed = gates.iter().filter(|gate| !gate.pass).map(|gate| gate.name.to_owned());
        format!("{name} gates: {:?}. Not passed: [{}]\n", Verdict::of(gates), listed(missed, ", "))
    };
    lines.join("\n  ") + "\n" + &[("first", gates[1]), ("raised", gates[0])].map(verdict).concat()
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
