//! Each storm of a run, and what it cost the source.

use foldhash::{HashMap, HashSet};
use serde::Serialize;

use super::Results;
use crate::client::timings::Times;
use crate::model::maintenance::is_backfill;
use crate::model::profile::SECOND;
use crate::model::traffic::Storm;
use crate::model::world::{GIANT_TEAM, LARGE_TEAM};
use crate::source::{KeyKind, SourceRead};

#[derive(Serialize)]
pub struct StormReport {
    pub second: f64,
    pub kind: &'static str,
    /// Whether the engine should already have the rows, because an earlier storm moved them. It is also true of
    /// a batch, which moves none.
    pub resident: bool,
    pub subscriptions: usize,
    pub clients: u64,
    pub last_client_ms: Option<f64>,
    /// The load generator's longest delay with any one client.
    pub own_ms: Option<f64>,
    #[serde(skip)]
    pub times: Times,
    pub source_queries: Option<usize>,
}

pub const MEMBER: &str = "member";

pub fn storms(results: &Results) -> Vec<StormReport> {
    let mut moved = HashSet::default();
    let commits = results.history.commits.iter().filter(|commit| !is_backfill(&results.load.world, commit));
    let storms = commits.filter_map(|commit| Some((commit, Storm::of(commit)?)));
    let report = |(commit, storm): (&crate::model::state::Commit, Storm)| {
        let times = results.timings.storms.0.get(&commit.position).cloned().unwrap_or_default();
        let last_client_ms = times.whole.quantile(1.0);
        // The log's times are in milliseconds, rounded down.
        let during =
            commit.at - 1_000..commit.at + ((last_client_ms.unwrap_or(0.0) * 1e3) as i64).max(2 * SECOND);
        let caused = |read: &&SourceRead| during.contains(&read.at) && concerns(results, storm, read);
        StormReport {
            second: (commit.at - results.start) as f64 / 1e6,
            kind: match storm {
                Storm::Member(_) => MEMBER,
                Storm::Project(project) if results.load.world.projects.one_task.contains(&project) => {
                    "1 task"
                }
                Storm::Project(_) => "100 tasks",
                Storm::Block(_) => "many projects",
                Storm::Batch => "batch",
            },
            resident: !moved.insert(storm) || storm == Storm::Batch,
            subscriptions: results.verdict.storm_subscriptions.get(&commit.position).copied().unwrap_or(0),
            clients: times.whole.count(),
            last_client_ms,
            own_ms: times.own.quantile(1.0),
            times,
            source_queries: results.history.reads.as_ref().map(|reads| reads.iter().filter(caused).count()),
        }
    };
    // The gate on failover has judged a storm that was delivered wholly during one.
    let is_handed_over = |storm: &StormReport| {
        let at = results.start + (storm.second * 1e6) as i64;
        let mut handover = results.failovers.handover.iter();
        storm.clients == 0 && handover.any(|handover| (handover.start - SECOND..handover.end).contains(&at))
    };
    // A few old rows may be on nobody's screen. A delivery that was due and never came counts as a client.
    let is_unseen = |storm: &StormReport| storm.clients == 0 && results.load.profile.mix.screens;
    storms.map(report).filter(|storm| !is_handed_over(storm) && !is_unseen(storm)).collect()
}

/// New clients and ordinary moves read the source all the time. A read is put down to a storm if it is a
/// scan of rows, or names what the storm moved, the team concerned, one of its subscribed members, or a subscribed label.
fn concerns(results: &Results, storm: Storm, read: &SourceRead) -> bool {
    let world = &results.load.world;
    let names = |key: &u32| match (storm, KeyKind::of(&read.table, &read.column)) {
        (_, KeyKind::Other) => true,
        (Storm::Batch, _) => false,
        (Storm::Block(first), KeyKind::Project) => world.block(first).contains(key),
        (Storm::Block(_), KeyKind::User) => world.users.large_team.contains(key),
        (Storm::Block(_), KeyKind::Team) => *key == LARGE_TEAM,
        (Storm::Block(_), KeyKind::Label) => false,
        (_, KeyKind::Project) => storm == Storm::Project(*key) || world.projects.giant_team.contains(key),
        (_, KeyKind::User) => {
            storm == Storm::Member(*key)
                || world.users.viewers.contains(key) && world.teams_of_user.get(*key).contains(&GIANT_TEAM)
        }
        (_, KeyKind::Team) => *key == GIANT_TEAM,
        (_, KeyKind::Label) => world.subscribed_labels.binary_search(key).is_ok(),
    };
    !read.is_scan_of_keys() && (read.keys.is_empty() || read.keys.iter().any(names))
}

/// For every read of a group, when it was, and how many reads of that group there had then been.
pub fn group_reads(reads: &[SourceRead]) -> impl Iterator<Item = (i64, u32)> {
    let mut counts = HashMap::<_, u32>::default();
    let groups = reads.iter().flat_map(|read| {
        let keys = read.keys.iter().copied().map(Some).chain(read.keys.is_empty().then_some(None));
        keys.map(move |key| (read.at, (&read.table, &read.column, key)))
    });
    groups.map(move |(at, group)| {
        let count = counts.entry(group).or_default();
        *count += 1;
        (at, *count)
    })
}
