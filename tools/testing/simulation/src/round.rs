//! Many seeds, and the proof that between them they took every rare path.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;

use crate::run::Outcome;

/// The rare paths that a round of seeds must take, each with the metric that counts it.
const RARE_PATHS: [(&str, &str); 38] = [
    ("a transaction of several messages delivered twice", "simulation_transactions_compared"),
    ("a lease cut", "sharedview_evictions_total lease"),
    ("a group evicted from the store", "sharedview_store_evictions_total"),
    ("a fill racing a write", "simulation_fills_raced"),
    ("a fill from a peer", "sharedview_store_filled_groups_total peer"),
    ("a view extended backwards", "sharedview_views_extended_total"),
    ("a gap repaired by the leader", "sharedview_log_repairs_total leader"),
    ("a gap repaired by replay", "sharedview_log_repairs_total replay"),
    ("a change of epoch", "simulation_refetches epoch"),
    ("a refetch that only a handle could bring about", "simulation_refetches restored"),
    ("a restore that only a witness could show", "simulation_unseen_restores"),
    ("a witness read from the store", "sharedview_witness_reads_total"),
    ("a refetch past the history", "simulation_refetches retention"),
    ("a refetch for a migration", "simulation_refetches shape_changed"),
    ("a first sync that kept its paths through a revision", "sharedview_revised_path_requests_total paging"),
    ("a catch-up on paths that were revised since", "sharedview_revised_path_requests_total behind"),
    ("a client moved to revised paths", "sharedview_revised_path_requests_total moved"),
    ("a split transaction", "sharedview_split_transactions_total"),
    ("live delivery out of memory", "sharedview_pulls_forced_total out_of_memory"),
    ("a shard copied", "sharedview_store_copied_changes_total"),
    ("history taken from the saved log", "sharedview_store_salvaged_changes_total"),
    ("a live move that read the store", "sharedview_moves_read_total"),
    ("a window that ran out of margin", "sharedview_window_refills_total"),
    ("a window cut short by a large move or transaction", "sharedview_window_cuts_total"),
    ("a window spared a change beyond its fence", "sharedview_windows_spared_total"),
    ("a window replaced whole by one transaction", "simulation_windows_replaced"),
    ("a change to a related row", "simulation_related_events"),
    ("an aggregate's first sync", "simulation_aggregates_checked"),
    ("a leader evicted", "sharedview_ingest_evictions_total"),
    ("a takeover during JetStream's election", "sharedview_ingest_takeovers_from_memory_total"),
    ("a promoted standby followed", "sharedview_ingest_promotions_total"),
    ("a commit streamed by an old primary", "simulation_old_primary_commits"),
    ("a disk failure", "sharedview_store_disk_failures_total"),
    ("a channel that waited for its slowest shape", "sharedview_channel_waits_total"),
    ("a shape that caught up with a channel and joined it", "simulation_channel_late_joins"),
    ("a refetch of one shape of a channel", "simulation_channel_refetches"),
    ("a transaction sent to a channel in parts", "simulation_channel_transactions_in_parts"),
    ("a hedge that won", "sharedview_hedges_won_total"),
];

#[derive(Default)]
pub struct Round {
    pub violations: BTreeMap<u64, String>,
    /// Each counter's sum, and the number of seeds in which it moved.
    pub counts: BTreeMap<String, (u64, u64)>,
}

impl Round {
    pub fn paths_never_taken(&self) -> Vec<&'static str> {
        let never = RARE_PATHS.iter().filter(|(_, name)| self.counts.get(*name).is_none_or(|it| it.0 == 0));
        never.map(|(path, _)| *path).collect()
    }
}

/// Runs the seeds, and begins no more once `enough` of them have failed.
pub fn round(run: impl Fn(u64) -> Outcome + Sync, seeds: Range<u64>, threads: usize, enough: usize) -> Round {
    let (seeds, round) = (Mutex::new(seeds), Mutex::new(Round::default()));
    let next = || seeds.lock().next().filter(|_| round.lock().violations.len() < enough);
    let work = || {
        while let Some(seed) = next() {
            let outcome = run(seed);
            let mut round = round.lock();
            round.violations.extend(outcome.violation.map(|violation| (seed, violation)));
            for (name, count) in outcome.counts {
                let (sum, seeds) = round.counts.entry(name).or_default();
                (*sum, *seeds) = (*sum + count, *seeds + u64::from(count > 0));
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    round.into_inner()
}
