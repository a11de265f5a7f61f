//! What the workers must know of the source's commits in order to time their deliveries.

use foldhash::HashMap;

use super::Load;
use crate::client::records::{Outcome, Reach};
use crate::client::timings::{Class, Committed, Failovers, Receipt, Timetable, Timings};
use crate::control::Drift;
use crate::model::state::{Change, Commit, Link};
use crate::model::traffic::Storm;
use crate::report::Backfill;
use crate::source::History;

pub struct Log<'a> {
    load: &'a Load,
    history: &'a History,
    start: i64,
    failovers: Failovers,
    reach: HashMap<u64, Reach>,
    /// The commits that reached anybody, by position and in order.
    commits: Vec<(u64, Committed)>,
}

impl<'a> Log<'a> {
    pub fn new(
        load: &'a Load,
        history: &'a History,
        start: i64,
        failovers: Failovers,
        (outcomes, drifts): (&[Outcome], &[Drift]),
    ) -> Self {
        let mut log = Log { load, history, start, failovers, reach: HashMap::default(), commits: Vec::new() };
        log.add(outcomes.iter().zip(drifts).flat_map(|(outcome, drift)| {
            outcome.positions.iter().map(|(position, it)| (*position, it.clients, drift.correct(it.first_at)))
        }));
        log
    }

    /// Takes positions, each with a number of clients and the time at which the first of those had it.
    fn add(&mut self, received: impl Iterator<Item = (u64, u32, i64)>) {
        for (position, clients, first_at) in received {
            self.reach.entry(position).or_insert(Reach::NOBODY).add(clients, first_at);
        }
        let backfill = Backfill::of(&self.load.world, self.history);
        let entry = |commit: &Commit| {
            Some((
                commit.position,
                self.committed(commit, *self.reach.get(&commit.position)?, backfill.as_ref()),
            ))
        };
        self.commits = self.history.commits.iter().filter_map(entry).collect();
    }

    /// The positions must be in order.
    pub fn timetable(&self, positions: impl Iterator<Item = u64>, drift: Drift) -> Timetable {
        // The two lists are merged. A binary search for each of a hundred million positions took a minute.
        let mut log = self.commits.iter().peekable();
        let find = |wanted: u64| {
            while log.next_if(|(position, _)| *position < wanted).is_some() {}
            log.next_if(|(position, _)| *position == wanted).copied()
        };
        let (commits, seconds) = (positions.filter_map(find).collect(), self.load.profile.seconds.into());
        Timetable { start: self.start, seconds, drift, commits, failovers: self.failovers.clone() }
    }

    /// Times the deliveries that the oracle has found were never made.
    pub fn time_in_vain(&mut self, receipts: &[Receipt]) -> Timings {
        self.add(receipts.iter().map(|receipt| (receipt.position, 1, receipt.at)));
        Timings::new(receipts, &self.timetable(self.commits.iter().map(|it| it.0), Drift::default()))
    }

    fn committed(&self, commit: &Commit, reach: Reach, backfill: Option<&Backfill>) -> Committed {
        // The commit was sent between two samples of the walsender. The earlier is used, so that any doubt is
        // charged to the engine.
        let sent = &self.history.sent;
        let first_after = sent.partition_point(|(_, sent)| *sent <= commit.position);
        let sent_at = sent.get(first_after).map(|_| sent[first_after.saturating_sub(1)].0.max(commit.at));
        let bare_read_at = backfill.and_then(|backfill| backfill.read_at(commit));
        let class = match Storm::of(commit) {
            Some(_) => Class::Storm,
            None if u64::from(reach.clients) > self.load.profile.broadcast_reach() => Class::Broadcast,
            None => Class::Ordinary,
        };
        let revokes =
            matches!(commit.changes[..], [Change::Set(Link::Member { .. } | Link::Shared { .. }, false), ..]);
        Committed { at: commit.at, sent_at, first_at: reach.first_at, bare_read_at, class, revokes }
    }
}
