//! The messages between the coordinator and a worker: its instructions, and its measurements.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::pile::Pile;
use super::timings::Timetable;
use crate::histogram::Histogram;
use crate::model::oracle::{Claim, Owed};
use crate::model::phases::Phase;
use crate::model::screens::Companion;
use crate::model::subscribers::{Habit, Kind, Subscription};
use crate::people::crowd::Setting;
use crate::people::oracle::Account;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Assignment {
    pub index: usize,
    pub seed: u64,
    pub nodes: Vec<SocketAddr>,
    /// Whether all clients of a subscription prefer one node.
    pub affinity: bool,
    /// Whether clients send `Accept-Encoding: gzip`, as real ones do.
    pub gzip: bool,
    pub secret: Option<String>,
    /// The columns that every shape lists, if any.
    pub columns: Option<String>,
    /// Whether the mix has `channels`.
    pub channels: bool,
    /// It is set in the `screens` mix. Each client's subscription is then the named shape that its queries narrow.
    pub screens: Option<Setting>,
    pub clients: Vec<(Subscription, Habit)>,
    pub unread: Vec<Subscription>,
    pub churn_per_second: f64,
    /// A client that has been away for longer does not come back, since the engine need not let it resume.
    pub longest_absence: Duration,
    /// How far into the run the sleepers leave. It is zero unless they would be away for too long.
    pub sleepers_leave_after: Duration,
    /// How many first syncs are in flight at once while the clients connect, before the run.
    pub arrivals_at_once: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered with [`Progress`], as are the next six.
    Progress,
    /// These nodes, and no others, have stopped answering their health checks.
    Silent(Vec<u16>),
    /// These nodes, and no others, fail their health checks or do not answer them.
    Unhealthy(Vec<u16>),
    /// Clients do only what belongs to this phase, or with `None` everything.
    Phase(Option<Phase>),
    /// A [surge](crate::model::overload::Overload::Surge) is on, or is not.
    Surge(bool),
    /// Stalled readers stop, and clients begin to leave and to arrive.
    Begin,
    /// Churn stops, and sleepers come back.
    End,
    /// Answered with an [`Outcome`].
    Finish,
    /// The coordinator compares the clocks again.
    Clock,
    /// Answered with [`Timings`](super::timings::Timings).
    Time(Timetable),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Count {
    /// The bytes of response bodies, after decompression.
    Bytes,
    WireBytes,
    Rows,
    Deliveries,
    /// The clients that have had four shapes on a channel, and the checkpoints that they have taken.
    Screens,
    Checkpoints,
    /// The queries that people have opened, and how many of those they no longer wait for.
    Opened,
    Settled,
    /// Queries that a channel left to HTTP.
    Fetched,
    Left,
    FellSilent,
    Resumed,
    Arrived,
    ArrivedOnUnread,
    Stalled,
    Slept,
    Woke,
    Refetches,
    SleeperRefetches,
    FailoverRefetches,
    Retries,
    /// Those that followed the loss or the refusal of a channel that had a member.
    LostChannels,
    Violations,
}

const COUNTS: usize = Count::Violations as usize + 1;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    counts: [u64; COUNTS],
    /// Clients that have been told that they are up to date, and still have their connection.
    pub current: u64,
    /// Clients that are syncing, resuming or reconnecting.
    pub behind: u64,
    /// Delays since the last report, counted from when each write was due. They are shown as progress, and no
    /// gate uses them.
    pub lag: Histogram,
    /// For how long those changes then lay in their sockets.
    pub own: Histogram,
    /// Errors and broken rules, and how often each was seen.
    pub complaints: BTreeMap<String, u64>,
}

impl Progress {
    pub fn add(&mut self, count: Count, amount: u64) {
        self.counts[count as usize] += amount;
    }

    pub fn get(&self, count: Count) -> u64 {
        self.counts[count as usize]
    }

    /// The queries that are waiting for their first rows.
    pub fn opening(&self) -> u64 {
        self.get(Count::Opened) - self.get(Count::Settled)
    }

    /// What is left of a worker that has been lost.
    pub fn without_clients(&self) -> Progress {
        let mut left =
            Progress { counts: self.counts, complaints: self.complaints.clone(), ..Progress::default() };
        left.add(Count::Settled, self.opening());
        left
    }

    /// Records a change that was due, reached its socket and was read at these times.
    pub fn note_change(&mut self, due: i64, arrived: i64, read: i64) {
        self.lag.record(arrived - due);
        self.own.record(read - arrived);
    }

    pub fn merged<'a>(parts: impl IntoIterator<Item = &'a Progress>) -> Progress {
        let mut whole = Progress::default();
        for part in parts {
            whole.counts.iter_mut().zip(part.counts).for_each(|(sum, count)| *sum += count);
            whole.current += part.current;
            whole.behind += part.behind;
            whole.lag.merge(&part.lag);
            whole.own.merge(&part.own);
            for (complaint, count) in &part.complaints {
                *whole.complaints.entry(complaint.clone()).or_default() += count;
            }
        }
        whole
    }
}

/// Why a client waited to be told that it was up to date.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// A first sync that never ended has no rows.
    FirstSync {
        rows: u64,
    },
    /// It had chosen to leave, so the changes that it missed are not timed.
    Resume,
    Refetch,
    /// A person opened one more query.
    Open {
        is_unread: bool,
    },
    /// It lost its connection to this node.
    CutOff {
        node: u16,
    },
}

/// A time during which a client was not current, with every refusal and retry in it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub client: u32,
    pub kind: Kind,
    pub cause: Cause,
    pub began: i64,
    /// When the client was current, or else when it left or the run ended.
    pub ended: i64,
    pub was_served: bool,
    /// How much of it was the load generator's own delay.
    pub own: i64,
}

impl Wait {
    pub fn took(&self) -> i64 {
        self.ended - self.began
    }

    pub fn lost_node(&self) -> Option<u16> {
        if let Cause::CutOff { node } = self.cause { Some(node) } else { None }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub claims: Pile<Claim>,
    pub samples: Pile<Claim>,
    /// The claims and samples of the shapes that share a channel with the tasks.
    pub companions: Pile<Claim<Companion>>,
    pub accounts: Pile<Account>,
    pub waits: Pile<Wait>,
    pub owed: Pile<Owed>,
    pub refetched_at: Vec<i64>,
    /// The positions of the transactions that this worker's clients received, in order. The coordinator answers with a
    /// [`Timetable`] of them.
    pub positions: Vec<(u64, Reach)>,
}

/// How many clients received a transaction, and when it reached the first one's socket.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reach {
    pub clients: u32,
    pub first_at: i64,
}

impl Reach {
    pub const NOBODY: Reach = Reach { clients: 0, first_at: i64::MAX };

    pub fn add(&mut self, clients: u32, first_at: i64) {
        *self = Reach { clients: self.clients + clients, first_at: self.first_at.min(first_at) };
    }
}
