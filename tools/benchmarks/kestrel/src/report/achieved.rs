//! The load that a run achieved, beside the load that was asked for.

use super::storms::{MEMBER, StormReport};
use super::{Results, Sample};
use crate::client::records::Count;
use crate::model::maintenance::BACKFILLED_TASKS;
use crate::model::profile::SECOND;
use crate::model::screens;
use crate::model::state::{Change, Commit};
use crate::model::subscribers::Subscription;
use crate::model::traffic::{ROUGH_LINK_SHARE, Storm};
use crate::people::crowd::{NAVIGATES_EVERY, QUERIES, UNREAD_ONE_IN};

/// A name, what was achieved, and what was asked for.
pub type Achieved = (&'static str, f64, f64);

pub fn achieved(results: &Results, storms: &[StormReport]) -> Vec<Achieved> {
    let (profile, samples) = (&results.load.profile, results.measured());
    // A run that was stopped has fewer than its profile.
    let whole_seconds = samples.len() as u32 - 1;
    let seconds = f64::from(whole_seconds);
    let during = results.start..results.start + i64::from(whole_seconds) * SECOND;
    let commits = results.history.commits.iter().filter(|commit| during.contains(&commit.at));
    let links = commits.clone().filter(|commit| matches!(commit.changes[..], [Change::Set(..)])).count();
    // In `screens`, a storm of one old task may change nobody's rows.
    let is_storm = |commit: &&Commit| Storm::of(commit).is_some();
    let storms_made = if profile.mix.screens {
        commits.clone().filter(is_storm).count()
    } else {
        storms.iter().filter(|storm| storm.second < seconds).count()
    };
    let commits = commits.count();
    let connected = |sample: &Sample| sample.progress.current + sample.progress.get(Count::Stalled);
    let clients = samples[1..].iter().map(connected).sum::<u64>() as f64 / (samples.len() - 1) as f64;
    let end = &samples[samples.len() - 1].progress;
    let in_phases = |count| results.phases.last().map_or(0, |sample| sample.progress.get(count));
    let each_second = |count| (end.get(count) - in_phases(count)) as f64 / seconds;
    let deliveries = results.timings.during(0..whole_seconds.into()).whole.count();
    let member_storms = storms.iter().filter(|storm| storm.kind == MEMBER);
    let moved = member_storms.map(|storm| storm.subscriptions).min().unwrap_or(0);
    let with_writes = (0..whole_seconds).filter(|second| profile.commits_in(*second) > 0);
    let storms_due = with_writes.filter_map(|second| Storm::due(second, profile, &results.load.world));
    let rate = (0..whole_seconds).map(|second| f64::from(profile.commits_in(second))).sum::<f64>() / seconds;
    // Only in a surge do people keep pace with the commits.
    let pace = if profile.highest_pace() > 1 { rate / f64::from(profile.commits_per_second) } else { 1.0 };
    let (churn, openings) =
        (profile.churn_per_second() * pace, f64::from(profile.clients) / NAVIGATES_EVERY * pace);
    let mut load = vec![
        ("seconds", seconds, profile.seconds.into()),
        ("rows", results.load.world.row_count() as f64, profile.rows as f64),
        ("subscriptions", results.subscriptions as f64, profile.subscriptions.into()),
        ("clients", clients, profile.clients.into()),
        ("stalled_clients", end.get(Count::Stalled) as f64, f64::from(profile.clients) / 100.0),
        ("commits_per_second", commits as f64 / seconds, rate),
        (
            "deliveries_per_second",
            deliveries as f64 / seconds,
            profile.deliveries_per_second() * rate / f64::from(profile.commits_per_second),
        ),
        ("departures_per_second", each_second(Count::Left), churn),
        ("arrivals_per_second", each_second(Count::Arrived) + each_second(Count::Resumed), churn),
        ("storms", storms_made as f64, storms_due.count() as f64),
        ("subscriptions_per_member_storm", moved as f64, profile.subscribed(3_000).into()),
    ];
    if profile.mix.dependencies {
        let asked = rate * ROUGH_LINK_SHARE;
        load.push(("dependency_commits_per_second", links as f64 / seconds, asked));
    }
    if profile.mix.maintenance {
        // A backfill that commits after the run has not been tested.
        let backfilled = results
            .backfill()
            .filter(|it| during.contains(&it.commit.at))
            .map_or(0, |backfill| backfill.commit.changes.len());
        load.push(("backfilled_tasks", backfilled as f64, profile.viewed(BACKFILLED_TASKS).into()));
    }
    if profile.mix.channels {
        let clients = results.load.subscribers.clients.iter();
        let viewers = clients.filter(|client| matches!(client.0, Subscription::Visible(_))).count();
        let screens = samples[0].progress.get(Count::Screens);
        load.push(("channels", screens as f64, viewers as f64 / f64::from(screens::ONE_IN)));
    }
    if profile.mix.screens {
        let (clients, rate) = (f64::from(profile.clients), each_second);
        load.retain(|(name, ..)| !["subscriptions", "stalled_clients"].contains(name));
        load.extend([
            ("queries", results.queries as f64, clients * QUERIES as f64),
            ("distinct_queries", results.subscriptions as f64, clients * QUERIES as f64 * 0.6),
            ("queries_opened_per_second", rate(Count::Opened), openings),
            ("of_those_on_unread_data", rate(Count::ArrivedOnUnread), openings / UNREAD_ONE_IN as f64),
            ("silent_departures_per_second", rate(Count::FellSilent), churn / 2.0),
        ]);
    }
    load
}
