//! The one measure of how late a serve node is: the age of the oldest part of the log that somebody still lacks.
//!
//! A position's age counts from the tick at which the process first knew of a later one, so no two clocks are compared.
//! Health, admission and the intake of the log all read the resulting [`Lag`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sv_engine::{SubscriptionId, TICK};
use sv_model::{Position, TableName};
use tokio::time::Instant;

/// A change is promised within this long. A client that lacks an older one is not told that it is current.
pub const PROMISED_DELAY: Duration = Duration::from_secs(2);
/// A node that is this far behind is overloaded, and a subscription is stalled.
const LIMIT: Duration = Duration::from_secs(5);
/// A node that is this far behind takes on clients more slowly, and none that can stay where they are.
pub(crate) const EASY_LAG: Duration = Duration::from_millis(500);
/// A node that is this far behind puts live changes before all other work.
const LATE: Duration = Duration::from_secs(1);
/// So few late subscriptions are cheap to catch up, even if they are all that the node has.
const FEW: usize = 16;
/// Each tick looks at this many subscriptions, or at more if a sweep of them all would take over so many ticks.
const SAMPLE: usize = 256;
const TICKS_PER_SWEEP: usize = 30;
/// An hour's worth. Older positions all have the same age.
const MOST_TICKS: usize = 36_000;

/// Why a node is not keeping up. The text is for the operator.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Overload {
    #[error("this node is overloaded: it is {0} s behind the log, and is taking its backlog in order")]
    LogUnread(u64),
    #[error("this node is overloaded: {late} of {sampled} sampled subscriptions are over {LIMIT:?} behind")]
    DeliveriesLate { late: usize, sampled: usize },
}

/// It is a warning and not a failure. The usual cause, such as a locked table, is the same on every node, and one user's
/// query must not take them all out of the load balancer.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "changes are over {LIMIT:?} late for {subscriptions} of this node's subscriptions, such as one to {table}"
)]
pub struct Stall {
    pub subscriptions: usize,
    pub table: TableName,
}

/// How late a node was at its last tick.
#[derive(Clone, Debug, Default)]
pub struct Lag {
    /// The age of the engine's frontier. Every subscription is at least this late.
    pub log: Duration,
    /// The lags of a sample of the subscriptions, the greatest first.
    sample: Arc<[Duration]>,
    /// How many of them are short of the engine's frontier.
    behind_frontier: usize,
    /// For how long the engine has had work at every tick.
    pub(crate) busy_for: Duration,
    /// Whether more than a few clients have been waiting for a page of catch-up for [`EASY_LAG`].
    has_slow_catch_ups: bool,
    pub stall: Option<Stall>,
}

impl Lag {
    /// The lag that is due to the node's own load: that of the latest tenth of its subscriptions, for as long as the engine
    /// has been busy. A few slow subscriptions do not count, and nor does an idle wait for a locked table.
    pub fn of_node(&self) -> Duration {
        self.exceeded_by((self.sample.len() / 10).max(1)).max(self.log).min(self.busy_for)
    }

    /// The greatest lag that more than `count` of the sampled subscriptions have.
    fn exceeded_by(&self, count: usize) -> Duration {
        self.sample.get(count).copied().unwrap_or_default()
    }

    /// The lag of the latest quarter of the subscriptions, if they are many.
    fn of_many(&self) -> Duration {
        self.exceeded_by((self.sample.len() / 4).max(FEW))
    }

    /// The lag of most of the subscriptions, whatever they are waiting for. It is `None` if they are too few to go by.
    pub fn of_most(&self) -> Option<Duration> {
        self.sample.get((self.sample.len() / 2).max(FEW)).copied()
    }

    /// [`Lag::of_many`] if they have yet to be given what the engine has already taken in, and otherwise zero.
    pub(crate) fn of_many_in_engine(&self) -> Duration {
        if self.behind_frontier > (self.sample.len() / 4).max(FEW) { self.of_many() } else { Duration::ZERO }
    }

    /// Whether the node as a whole is late, through its own load or the store's.
    pub(crate) fn is_general(&self) -> bool {
        self.of_many().max(self.of_node()) > LATE
    }

    /// Whether the node or the stores are beginning to be late, so that more clients would be unwelcome.
    pub(crate) fn is_uneasy(&self) -> bool {
        self.of_many().max(self.of_node()).max(self.log) > EASY_LAG || self.has_slow_catch_ups
    }

    /// How far the latest hundredth of the subscriptions are behind what the engine has taken in.
    pub(crate) fn of_stragglers(&self) -> Duration {
        self.exceeded_by(self.sample.len() / 100).saturating_sub(self.log)
    }

    pub(crate) fn is_anybody_late(&self) -> bool {
        self.exceeded_by(0) > LATE || self.stall.is_some()
    }

    pub fn overload(&self) -> Option<Overload> {
        let (late, sampled) = (self.sample.partition_point(|lag| *lag > LIMIT), self.sample.len());
        (self.of_node() > LIMIT).then_some(match self.log > LIMIT / 2 {
            true => Overload::LogUnread(self.log.as_secs_f64().round() as u64),
            false => Overload::DeliveriesLate { late, sampled },
        })
    }

    /// The share of the subscriptions that are too late, from zero to one.
    pub(crate) fn late_share(&self) -> f64 {
        match self.overload() {
            Some(Overload::DeliveriesLate { late, sampled }) => late as f64 / sampled.max(1) as f64,
            Some(Overload::LogUnread(_)) => 1.0,
            None => 0.0,
        }
    }

    /// The lag of two workers together. Each has sampled its own subscriptions, and they have about as many.
    pub(crate) fn with(self, other: Lag) -> Lag {
        let mut sample = [&*self.sample, &*other.sample].concat();
        sample.sort_unstable_by(|a, b| b.cmp(a));
        let stall = self.stall.into_iter().chain(other.stall).reduce(|first, second| Stall {
            subscriptions: first.subscriptions + second.subscriptions,
            ..first
        });
        Lag {
            log: self.log.max(other.log),
            sample: sample.into(),
            behind_frontier: self.behind_frontier + other.behind_frontier,
            busy_for: self.busy_for.max(other.busy_for),
            has_slow_catch_ups: self.has_slow_catch_ups || other.has_slow_catch_ups,
            stall,
        }
    }

    /// The same, some time after a tick was due. The driver has been stuck in one step for that long.
    pub(crate) fn overdue_by(&self, time: Duration) -> Lag {
        Lag { log: self.log + time, busy_for: self.busy_for + time, ..self.clone() }
    }
}

/// What the meter needs to know of the engine's side.
pub(crate) trait Subscriptions {
    fn ids(&self) -> Vec<SubscriptionId>;
    /// How far its clients can have come, if it is live or has clients that were left to catch up.
    fn position_of(&self, id: SubscriptionId) -> Option<Position>;
    /// A position that all have reached, but for those that have fallen behind.
    fn least_live_position(&self) -> Position;
    fn has_fallen_behind(&self, id: SubscriptionId) -> bool;
    /// Those with a request for a page of catch-up that is older than `age`.
    fn waiting_for_catch_up(&self, age: Duration) -> impl Iterator<Item = SubscriptionId>;
    /// The table whose rows the subscription gives, if it has a client.
    fn table_in_use(&self, id: SubscriptionId) -> Option<&TableName>;
}

#[derive(Default)]
pub(crate) struct LagMeter {
    /// The newest position that the process had heard of, at each tick at which that had grown.
    heard: VecDeque<(Position, Instant)>,
    last_tick: Option<Instant>,
    busy_since: Option<Instant>,
    /// The subscriptions of this sweep, and how many of its ticks are left. Each tick takes every so-manyth.
    sweep: Vec<SubscriptionId>,
    ticks_left: usize,
    /// Those that had long been waiting for a page of catch-up when the sweep began. They are sorted.
    catching_up: Vec<SubscriptionId>,
    /// What this sweep has found, and the last. A stall is reported until a whole sweep has found none.
    stalls: [Option<Stall>; 2],
}

impl LagMeter {
    fn age_of(&self, position: Position, now: Instant) -> Duration {
        let later = self.heard.get(self.heard.partition_point(|(heard, _)| *heard <= position));
        later.map_or(Duration::ZERO, |(_, then)| now - *then)
    }

    fn hear(&mut self, newest: Position, now: Instant) {
        // A new leader may not repeat all that the old one broadcast.
        let undone = self.heard.split_off(self.heard.partition_point(|(heard, _)| *heard < newest));
        self.heard.push_back((newest, undone.front().map_or(now, |(_, then)| *then)));
        self.heard.drain(..self.heard.len().saturating_sub(MOST_TICKS));
    }

    /// `newest` is the end of the log, and `frontier` is how much of it the engine has taken in.
    pub fn tick(
        &mut self,
        all: &impl Subscriptions,
        [frontier, newest]: [Position; 2],
        is_busy: bool,
    ) -> Lag {
        let now = Instant::now();
        // What a late tick finds may have been so since the tick was due.
        let due = self.last_tick.replace(now).map_or(now, |last| now.min(last + TICK));
        self.hear(newest.max(frontier), due);
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(due));
        if self.ticks_left == 0 {
            (self.sweep, self.catching_up) = (all.ids(), all.waiting_for_catch_up(LIMIT).collect());
            self.catching_up.sort_unstable();
            self.stalls = [None, self.stalls[0].take()];
        }
        let stride = self.sweep.len().div_ceil(SAMPLE).clamp(1, TICKS_PER_SWEEP);
        self.ticks_left = self.ticks_left.checked_sub(1).unwrap_or(stride - 1);
        let (mut sample, mut behind_frontier) = (Vec::new(), 0);
        let share = self.sweep.iter().skip(self.ticks_left).step_by(stride);
        // Finding a position takes several waits for memory, and a sample is enough unless some may be stalled.
        let may_stall = self.age_of(all.least_live_position(), now) > LATE
            || !self.catching_up.is_empty()
            || share.clone().any(|id| all.has_fallen_behind(*id));
        let step = if may_stall { 1 } else { (share.len() / SAMPLE).max(1) };
        for id in share.step_by(step) {
            let position = all.position_of(*id);
            behind_frontier += usize::from(position.is_some_and(|position| position < frontier));
            let lag = position.map(|position| self.age_of(position, now));
            sample.extend(lag);
            if (lag > Some(LIMIT) || self.catching_up.binary_search(id).is_ok())
                && let Some(table) = all.table_in_use(*id)
            {
                let first = || Stall { subscriptions: 0, table: table.clone() };
                self.stalls[0].get_or_insert_with(first).subscriptions += 1;
            }
        }
        sample.sort_unstable_by(|a, b| b.cmp(a));
        Lag {
            log: self.age_of(frontier, now),
            sample: sample.into(),
            behind_frontier,
            busy_for: self.busy_since.map_or(Duration::ZERO, |since| now - since),
            has_slow_catch_ups: all.waiting_for_catch_up(EASY_LAG).nth(FEW).is_some(),
            stall: self.stalls.iter().flatten().max_by_key(|stall| stall.subscriptions).cloned(),
        }
    }
}
