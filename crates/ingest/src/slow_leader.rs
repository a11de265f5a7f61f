//! A standby's judgement of whether the leader is too slow to keep its place.
//!
//! Taking the slot over makes Postgres decode its recent WAL again. So a standby does that only if another ingester could
//! do better, which takes all of these:
//!
//! - The log is late, and is getting no less so. A leader that is catching up is left to do so.
//! - No one standstill accounts for that. It may be a large transaction or a lock, which the next leader would start on
//!   afresh. So a period ends only when the log advances, however long that takes.
//! - The walsender has time to spare, so Postgres is not what limits the stream.

use std::time::Duration;

use sv_model::Position;
use sv_ports::{HeadAges, HeldStream};
use tokio::time::Instant;

/// Changes are promised within this long.
const LATE: Duration = Duration::from_secs(2);
/// The leader must lose ground in this many periods in a row, so that one large transaction cannot account for it.
const STRIKES: u32 = 2;
/// A slow leader's successor is left alone for this long, doubled for each other that has lately been replaced. Every
/// standby keeps that count, whoever evicted them. If all are equally slow, the slot therefore changes hands ever more rarely.
const RESTRAINT: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 5;
const EVICTION_MEMORY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct SlowLeaderWatch {
    leader: Option<Watched>,
    /// How many slow leaders this ingester has lately seen go, and when it last did.
    evictions: Option<(u32, Instant)>,
    not_before: Option<Instant>,
    /// When a leader last lost ground. Handovers add up only if that was lately, since they have many other causes.
    last_strike: Option<Instant>,
    /// A leader is not told why it lost the slot. If it finds a successor, it takes itself to have been slow.
    has_led: bool,
}

struct Watched {
    walsender: u64,
    heads: HeadAges,
    /// The age of what came before this is unknown.
    first_head: Position,
    frontier: Position,
    period: Option<Period>,
}

/// A stretch of time throughout which the log has been late.
struct Period {
    began: Instant,
    backlog_bytes: u64,
    /// How late the log was, if that is known. Between bursts of writes it grows while the backlog shrinks.
    lag: Option<Duration>,
    polls: u32,
    idle_polls: u32,
    /// In how many periods before this one the leader lost ground.
    strikes: u32,
}

impl SlowLeaderWatch {
    /// Takes one poll's findings, and returns whether to evict the leader now. The log was at `frontier` or before it at
    /// the time `known_at`, and the leader is judged over periods of `period`.
    pub fn condemns(
        &mut self,
        stream: HeldStream,
        (frontier, known_at): (Position, Instant),
        period: Duration,
    ) -> bool {
        let (now, HeldStream { walsender, head, is_idle }) = (Instant::now(), stream);
        let replaced = self.leader.take_if(|leader| leader.walsender != walsender);
        if replaced.and_then(|leader| leader.period).is_some_and(|period| period.strikes > 0) {
            self.note_eviction();
        }
        if std::mem::take(&mut self.has_led) {
            self.evictions.take_if(|_| self.last_strike.is_none_or(|last| now - last >= EVICTION_MEMORY));
            self.note_eviction();
        }
        let new =
            || Watched { walsender, heads: HeadAges::default(), first_head: head, frontier, period: None };
        let leader = self.leader.get_or_insert_with(new);
        leader.heads.note(head);
        let has_advanced = std::mem::replace(&mut leader.frontier, frontier) != frontier;
        let lag = leader.heads.lag(frontier, known_at);
        if lag < LATE {
            leader.period = None;
            return false;
        }
        let backlog_bytes = head.0.saturating_sub(frontier.0);
        let known_lag = (frontier >= leader.first_head).then_some(lag);
        let next =
            |strikes| Period { began: now, backlog_bytes, lag: known_lag, polls: 0, idle_polls: 0, strikes };
        let current = leader.period.get_or_insert(next(0));
        (current.polls, current.idle_polls) = (current.polls + 1, current.idle_polls + u32::from(is_idle));
        if now - current.began < period || !has_advanced {
            return false;
        }
        let has_lost_ground =
            current.lag.map_or(backlog_bytes >= current.backlog_bytes, |before| lag >= before);
        let is_to_blame = has_lost_ground && 3 * current.idle_polls >= current.polls;
        *current = next(if is_to_blame { current.strikes + 1 } else { 0 });
        self.last_strike = is_to_blame.then_some(now).or(self.last_strike);
        current.strikes >= STRIKES && self.not_before.is_none_or(|time| now >= time)
    }

    pub fn note_eviction(&mut self) {
        let now = Instant::now();
        let earlier =
            self.evictions.filter(|(_, last)| now - *last < EVICTION_MEMORY).map_or(0, |(count, _)| count);
        self.not_before = Some(now + RESTRAINT * (1 << earlier.min(MOST_DOUBLINGS)));
        (self.evictions, self.leader) = (Some((earlier + 1, now)), None);
    }

    pub fn note_end_of_leading(&mut self) {
        self.has_led = true;
    }
}
