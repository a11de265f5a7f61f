//! The verdicts on faults that somebody else caused, each in its own stretch of the run.

use serde_json::{Value, json};

use super::Results;
use crate::histogram::Histogram;
use crate::run::faults::{Fault, Injected};

/// The clients of a lost zone must be current elsewhere within these many milliseconds: 99% of them, and all.
const ZONE_LIMITS: [f64; 2] = [20e3, 30e3];

/// Returns the fault's own columns of the report, and whether it happened and its nodes' clients were back in time. Their
/// time counts from their node's last answer to a health check.
pub fn judge(results: &Results, injected: &Injected, during: &std::ops::Range<i64>) -> (Value, bool) {
    let silences = results.failovers.silences.iter().filter(|(_, time)| during.contains(&time.start));
    let (mut times, mut is_everybody_back) = (Histogram::default(), true);
    for (node, time) in silences {
        for wait in
            results.waits.iter().filter(|it| it.lost_node() == Some(*node) && time.contains(&it.began))
        {
            times.record(wait.ended - time.start);
            is_everybody_back &= wait.was_served || wait.ended < during.end;
        }
    }
    let (limits, has_happened) = match injected.fault {
        Fault::LoseZone => (ZONE_LIMITS, injected.nodes_failed > 0),
        Fault::RollingDeployment => ([0.0; 2], injected.nodes_failed == results.options.hosts.nodes.len()),
        // The machine may have had no clients, and then nothing shows its loss.
        fault => ([fault.limit().unwrap_or_default() * 1e3; 2], true),
    };
    let [p99, last] = [0.99, 1.0].map(|quantile| times.quantile(quantile));
    let columns =
        json!({ "nodes_failed": injected.nodes_failed, "p99_current_ms": p99, "last_current_ms": last });
    (columns, has_happened && is_everybody_back && p99 <= Some(limits[0]) && last <= Some(limits[1]))
}
