//! The times from commit to receipt, with one sample for each transaction and client.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::stages::Stages;
use crate::control::Drift;
use crate::histogram::Histogram;
use crate::model::oracle::Owed;
use crate::model::profile::SECOND;
use crate::model::subscribers::Kind;

/// Deliveries that take longer are listed by node and host.
pub const LATE: i64 = SECOND / 4;
/// Only one client in a thousand may ever wait this long.
pub const LONG_WAIT: i64 = SECOND;

/// A client could show a transaction, or gave up waiting for it.
pub struct Receipt {
    pub position: u64,
    pub at: i64,
    /// The load generator's own delay: for how many microseconds the client had left its bytes in the socket.
    pub own: u32,
    /// When the client made its request, and how long that was after the response before it. That too is the load
    /// generator's own delay, for a change that was committed earlier.
    pub asked_at: i64,
    pub asked_late: u32,
    pub client: u32,
    pub kind: Kind,
    pub node: u16,
    /// The node that the client had lost, if it was catching up after that.
    pub lost_node: Option<u16>,
}

impl Receipt {
    /// A transaction that never arrived counts with all the time for which its client waited.
    pub fn in_vain(position: u64, owed: &Owed) -> Receipt {
        let Owed { until, client, kind, node, lost_node, .. } = *owed;
        Receipt { position, at: until, own: 0, asked_at: 0, asked_late: 0, client, kind, node, lost_node }
    }
}

/// Which limit a commit's deliveries are held to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Class {
    Ordinary,
    Broadcast,
    Storm,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Committed {
    pub at: i64,
    /// When the source had sent it to the engine.
    pub sent_at: Option<i64>,
    /// When it reached the first socket of any client.
    pub first_at: i64,
    /// When the bare reader had it, if a backfill was holding that reader up.
    pub bare_read_at: Option<i64>,
    pub class: Class,
    /// Whether it takes a user out of a team, or a project away from one.
    pub revokes: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Timetable {
    pub start: i64,
    /// How long the measured run is. The seconds after it have the kills.
    pub seconds: i64,
    pub drift: Drift,
    /// By position, in order.
    pub commits: Vec<(u64, Committed)>,
    pub failovers: Failovers,
}

/// What is judged by the gates on failover, and not by `latency`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Failovers {
    /// The clients of these nodes, until they are current again.
    pub killed_nodes: Vec<u16>,
    /// The same for nodes that were silent for a time.
    pub silences: Vec<(u16, Range<i64>)>,
    /// The deliveries that are under way from the kill of a serve node behind edges, for as long as its failover may take.
    /// Clients keep their connections, so nothing shows which of them it had.
    pub handover: Option<Range<i64>>,
}

/// Durations, and the load generator's own delay in each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Times {
    pub whole: Histogram,
    pub own: Histogram,
}

impl Times {
    pub fn record(&mut self, whole: i64, own: i64) {
        self.whole.record(whole);
        self.own.record(own);
    }

    pub fn merge(&mut self, other: &Times) {
        self.whole.merge(&other.whole);
        self.own.merge(&other.own);
    }
}

#[derive(Serialize, Deserialize)]
pub struct TimesBy<Key: Ord>(pub BTreeMap<Key, Times>);

impl<Key: Ord> Default for TimesBy<Key> {
    fn default() -> Self {
        TimesBy(BTreeMap::new())
    }
}

impl<Key: Ord + Copy> TimesBy<Key> {
    pub fn at(&mut self, key: Key) -> &mut Times {
        self.0.entry(key).or_default()
    }

    fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(key, part)| self.at(*key).merge(part));
    }

    pub fn among(&self, keys: Range<Key>) -> Times {
        let mut all = Times::default();
        self.0.range(keys).for_each(|(_, part)| all.merge(part));
        all
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Timings {
    /// Each delivery is in one of these five. The first three are by the second of the run in which it was committed.
    pub ordinary: TimesBy<i64>,
    pub broadcasts: TimesBy<i64>,
    /// Those that have a [`Committed::bare_read_at`].
    pub beside_backfill: TimesBy<i64>,
    /// By the storm's position.
    pub storms: TimesBy<u64>,
    /// See [`Failovers::handover`].
    pub handed_over: Times,
    /// The first three, by the kind of query.
    pub kinds: TimesBy<Kind>,
    /// The same, split at the moment when the source sent the commit to the engine.
    pub in_source: Histogram,
    pub in_engine: Histogram,
    /// The ordinary changes and the broadcasts of the measured run.
    pub stages: [Stages; 2],
    /// Those that took over [`LATE`], by second and the serve node that sent them.
    pub late: BTreeMap<(i64, u16), Histogram>,
    pub behind_bare_reader: Histogram,
    /// Those that take access away, whatever their class.
    pub revocations: Times,
    /// The clients that waited [`LONG_WAIT`] for a delivery, each with the last second in which that was committed.
    pub kept_waiting: BTreeMap<u32, i64>,
}

impl Timings {
    pub fn new<'a>(receipts: impl IntoIterator<Item = &'a Receipt>, timetable: &Timetable) -> Timings {
        let mut timings = Timings::default();
        for receipt in receipts {
            let found = timetable.commits.binary_search_by_key(&receipt.position, |(position, _)| *position);
            let failed_over =
                receipt.lost_node.is_some_and(|node| timetable.failovers.killed_nodes.contains(&node));
            let commit = found.ok().map(|index| timetable.commits[index].1);
            if let Some(commit) = commit.filter(|commit| commit.at >= timetable.start && !failed_over) {
                let second = (commit.at - timetable.start) / SECOND;
                let received_at = timetable.drift.correct(receipt.at);
                let was_cut_off = |(node, time): &(u16, Range<i64>)| {
                    receipt.lost_node == Some(*node) && commit.at < time.end && time.start < received_at
                };
                match &timetable.failovers.handover {
                    _ if timetable.failovers.silences.iter().any(was_cut_off) => {}
                    Some(handover) if commit.at < handover.end && handover.start < received_at => {
                        timings.handed_over.record(received_at - commit.at, receipt.own.into())
                    }
                    _ => timings.record(receipt, commit, (second, second < timetable.seconds), received_at),
                }
            }
        }
        timings
    }

    fn record(
        &mut self,
        receipt: &Receipt,
        commit: Committed,
        (second, is_measured): (i64, bool),
        received_at: i64,
    ) {
        let (took, unasked) =
            (received_at - commit.at, (receipt.asked_at - commit.at).clamp(0, receipt.asked_late.into()));
        let own = took.min(i64::from(receipt.own) + unasked);
        if received_at - commit.bare_read_at.unwrap_or(commit.at) >= LONG_WAIT {
            self.kept_waiting.insert(receipt.client, second);
        }
        if commit.revokes {
            self.revocations.record(took, own);
        }
        let times = match (commit.class, commit.bare_read_at) {
            (Class::Storm, _) => return self.storms.at(receipt.position).record(took, own),
            (_, Some(read_at)) => {
                self.behind_bare_reader.record(received_at - read_at);
                &mut self.beside_backfill
            }
            (Class::Ordinary, None) => &mut self.ordinary,
            (Class::Broadcast, None) => &mut self.broadcasts,
        };
        times.at(second).record(took, own);
        self.kinds.at(receipt.kind).record(took, own);
        if took > LATE {
            self.late.entry((second, receipt.node)).or_default().record(took);
        }
        if let Some(sent_at) = commit.sent_at.map(|sent_at| sent_at.min(received_at)) {
            self.in_source.record(sent_at - commit.at);
            self.in_engine.record(received_at - sent_at);
        }
        if is_measured {
            let [sent, first] =
                [commit.sent_at.unwrap_or(commit.at), commit.first_at].map(|at| at - commit.at);
            self.stages[usize::from(commit.class == Class::Broadcast)].record([
                sent,
                first,
                took - own,
                took,
            ]);
        }
    }

    /// Adds another worker's timings, except for `late`, which the caller records together with that worker's
    /// host.
    pub fn merge(&mut self, other: &Timings) {
        self.ordinary.merge(&other.ordinary);
        self.broadcasts.merge(&other.broadcasts);
        self.beside_backfill.merge(&other.beside_backfill);
        self.storms.merge(&other.storms);
        self.handed_over.merge(&other.handed_over);
        self.revocations.merge(&other.revocations);
        self.kinds.merge(&other.kinds);
        self.in_source.merge(&other.in_source);
        self.in_engine.merge(&other.in_engine);
        self.stages.iter_mut().zip(&other.stages).for_each(|(stages, other)| stages.merge(other));
        self.behind_bare_reader.merge(&other.behind_bare_reader);
        for (client, second) in &other.kept_waiting {
            let latest = self.kept_waiting.entry(*client).or_default();
            *latest = (*latest).max(*second);
        }
    }

    /// The deliveries of all but the storms that were committed in some seconds of the run.
    pub fn during(&self, seconds: Range<i64>) -> Times {
        let mut all = self.outside_backfill(seconds.clone());
        all.merge(&self.beside_backfill.among(seconds));
        all
    }

    /// The same, less those that are timed against the bare reader.
    pub fn outside_backfill(&self, seconds: Range<i64>) -> Times {
        let mut both = self.ordinary.among(seconds.clone());
        both.merge(&self.broadcasts.among(seconds));
        both
    }
}
