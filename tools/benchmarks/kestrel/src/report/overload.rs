//! What must hold while an overload lasts. From its end on, the usual gates apply.

use super::check::{Check, at_least, at_most};
use super::timed::SLOWEST;
use super::{Results, Sample};
use crate::client::records::{Cause, Count};
use crate::model::overload::Overload;
use crate::model::profile::SECOND;
use crate::people::crowd::NAVIGATES_EVERY;

/// A node has its share once it sends this much of the mean.
const FAIR_SHARE: f64 = 0.8;

pub fn meanwhile(results: &Results, overload: Overload) -> Vec<Check> {
    match overload {
        Overload::Surge => goodput(results),
        Overload::NewNode | Overload::NewEdge => {
            let mut times = results.timings.during(overload.seconds().end.into()..i64::MAX);
            results.timings.storms.0.values().for_each(|storm| times.merge(storm));
            vec![
                at_most("slowest delivery meanwhile, ms", times.whole.quantile(1.0), SLOWEST),
                at_least("its share of what its role sends", results.new_nodes_share, FAIR_SHARE),
            ]
        }
        Overload::Outage => {
            let lost = |sample: Option<&Sample>| sample.map(|it| it.progress.get(Count::LostChannels) as f64);
            let during = lost(results.samples.last()).zip(lost(results.samples.first()));
            vec![at_most("channels that were lost or refused", during.map(|(last, first)| last - first), 0.0)]
        }
        Overload::Commits | Overload::Cores | Overload::SlowNode => Vec::new(),
    }
}

/// The fewest deliveries, and the fewest queries that got their rows, in any second of a surge.
fn goodput(results: &Results) -> Vec<Check> {
    let profile = &results.load.profile;
    let mut opened = vec![0.0; results.samples.len()];
    for wait in results.waits.iter().filter(|it| it.was_served && matches!(it.cause, Cause::Open { .. })) {
        let second = usize::try_from((wait.ended - results.start).div_euclid(SECOND));
        second.ok().and_then(|second| opened.get_mut(second)).into_iter().for_each(|count| *count += 1.0);
    }
    let delivered = |second: usize| {
        let [from, to] = results.samples.get(second..second + 2)? else { return None };
        let count = to.progress.get(Count::Deliveries) - from.progress.get(Count::Deliveries);
        Some(count as f64 * 1e6 / (to.at - from.at) as f64)
    };
    let fewest = |count: &dyn Fn(usize) -> Option<f64>| {
        Overload::Surge.seconds().try_fold(f64::MAX, |least, second| Some(least.min(count(second as usize)?)))
    };
    vec![
        at_least("fewest deliveries in a second", fewest(&delivered), profile.deliveries_per_second()),
        at_least(
            "fewest queries opened in a second",
            fewest(&|second| opened.get(second).copied()),
            f64::from(profile.clients) / NAVIGATES_EVERY,
        ),
    ]
}
