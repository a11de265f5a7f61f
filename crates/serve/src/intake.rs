//! When the driver takes in more of the log.
//!
//! The log comes before all other work, for as long as the engine has room for it. A node that cannot keep up then leaves
//! the rest where it is saved, delivers what it has, and takes the next part. That costs less for each change than keeping
//! up does. If it took everything, the engine would run out of memory and leave its subscriptions to catch up from the
//! store, which costs more.
//!
//! Holding the log delays every client. So it goes on only while the backlog is the whole node's, and is being delivered.
//! A locked table or one user's costly filter fails that test, and the engine sheds only those who wait for it.
//!
//! A node can also be late with room to spare. A prompt client is written to for each batch, and those writes can take
//! nearly all of a core, which leaves the engine no time for clients that are behind. The log is then *paced*: it is taken
//! a few times a second, so that each write carries more.

use std::time::Duration;

use tokio::time::Instant;

use crate::lag::Lag;

/// The log waits this long for any backlog, and this much longer without a delivery.
const GRACE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(1);
/// On starved cores that time can pass in reading a few moves. So it is stretched up to this many times, until the engine
/// has been idle for half of it, or has done about a tenth of a second's work.
const PATIENCE_WHILE_STARVED: u32 = 8;
const FAIR_WORK: u64 = 1 << 20;
/// While the log is paced, it is left alone for this long after each time that it has run out.
const PACE: Duration = Duration::from_millis(200);
/// While the engine has other work, the log is left alone for this many times as long as it took to take in, up to a limit.
/// Live delivery of each small batch would otherwise fill any amount of time, and leave none for resumes.
const REST_FACTOR: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(25);
/// A rest is stretched in proportion once subscriptions are further behind than this, until it can be as long as [`PACE`].
const LAG_PER_REST: Duration = Duration::from_millis(125);
/// A delivery counts only if each of its events took less than this much of the engine's work. Most take about ten.
const MOST_WORK_PER_EVENT: u64 = 4096;
/// If this many batches were ready one after another, the node is behind, though no tick has measured that yet.
const MANY_BATCHES: usize = 2;

/// What the engine has in hand.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backlog {
    /// The memory that is left before the log should wait. It is `None` past that point.
    pub room: Option<usize>,
    /// The likely size of the moved rows that have yet to be read.
    pub expected_bytes: usize,
    /// Whether it has work or reads that need no more of the log.
    pub can_drain: bool,
    pub has_work: bool,
    /// The events that it has delivered so far, and the work that it has done.
    pub events: u64,
    pub work: u64,
}

impl Backlog {
    fn has_delivered_since(&self, then: &Backlog) -> bool {
        (self.events - then.events) * MOST_WORK_PER_EVENT > self.work - then.work
    }
}

/// The time since a held log's last delivery.
struct Wait {
    began: (Instant, Backlog),
    idle: Duration,
    idle_since: Option<Instant>,
}

impl Wait {
    fn new(from: Instant, backlog: Backlog) -> Wait {
        Wait { began: (from, backlog), idle: Duration::ZERO, idle_since: None }
    }

    fn note(&mut self, now: Instant, backlog: Backlog) {
        if backlog.has_delivered_since(&self.began.1) {
            *self = Wait::new(now.max(self.began.0), backlog);
        }
        self.idle += self.idle_since.map_or(Duration::ZERO, |since| now - since);
        self.idle_since = (!backlog.has_work).then_some(now);
    }

    fn is_in_vain(&self, now: Instant, backlog: Backlog, patience: Duration) -> bool {
        let is_starved = self.idle < patience / 2 && backlog.work - self.began.1.work < FAIR_WORK;
        now > self.began.0 + if is_starved { PATIENCE_WHILE_STARVED * patience } else { patience }
    }
}

#[derive(Default)]
enum State {
    #[default]
    Open,
    Held {
        since: Instant,
        /// Whether the backlog has been found to be the whole node's.
        is_general: bool,
        wait: Wait,
    },
    /// The buffer is still full, but holding the log has not helped. It then waits only for what can be delivered at once.
    Futile { is_delivering: bool },
}

#[derive(Default)]
pub(crate) struct Intake {
    state: State,
    batches_in_a_row: usize,
    /// It is set while the log is paced.
    next_due: Option<Instant>,
    rests_until: Option<Instant>,
}

impl Intake {
    pub fn is_open(&self) -> bool {
        !self.is_held() && self.next_due.max(self.rests_until).is_none_or(|due| due <= Instant::now())
    }

    /// The driver has taken all that the log had, in so much time.
    pub fn rest_after(&mut self, time: Duration, least_stretch: u32, lag: &Lag) {
        let stretch = lag.of_stragglers().div_duration_f64(LAG_PER_REST).max(least_stretch.into());
        let rest =
            LONGEST_REST.min(REST_FACTOR * time).mul_f64(stretch.min(PACE.div_duration_f64(LONGEST_REST)));
        self.rests_until = Some(Instant::now() + rest);
    }

    pub fn note_idle(&mut self) {
        self.rests_until = None;
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Held { .. } | State::Futile { is_delivering: true })
    }

    /// Whether the buffer was full when it was last reviewed.
    pub fn is_full(&self) -> bool {
        !matches!(self.state, State::Open)
    }

    /// The engine has had a slice of work, while the buffer was full.
    pub fn note_slice(&mut self, [before, after]: [Backlog; 2], lag: &Lag) {
        if let State::Futile { is_delivering } = &mut self.state {
            *is_delivering = after.has_work && after.has_delivered_since(&before);
        }
        self.review(after, lag);
    }

    /// `share` is how much of the time since the last tick the driver has had, if it still has work.
    pub fn tick(&mut self, share: Option<f64>, lag: &Lag) {
        self.next_due = match share.filter(|_| lag.is_anybody_late()) {
            Some(share) if share < 0.5 && lag.busy_for > GRACE => self.next_due.or(Some(Instant::now())),
            Some(_) => self.next_due,
            None => None,
        };
    }

    /// The driver has asked the log for another batch.
    pub fn note_poll(&mut self, was_ready: bool) {
        self.batches_in_a_row = if was_ready { self.batches_in_a_row + 1 } else { 0 };
        if !was_ready && let Some(due) = &mut self.next_due {
            *due = Instant::now() + PACE;
        }
    }

    pub fn review(&mut self, backlog: Backlog, lag: &Lag) {
        // Moves take memory only once they are read, and a backlog of the log can bring thousands before the first is.
        let is_behind = !lag.log.is_zero() || self.batches_in_a_row >= MANY_BATCHES;
        let expected = if is_behind { backlog.expected_bytes } else { 0 };
        if backlog.room >= Some(expected) || !backlog.can_drain {
            return self.state = State::Open;
        }
        let now = Instant::now();
        match &mut self.state {
            State::Open => {
                metrics::counter!("sharedview_log_holds_total").increment(1);
                self.state =
                    State::Held { since: now, is_general: false, wait: Wait::new(now + GRACE, backlog) };
            }
            State::Held { since, is_general, wait } => {
                wait.note(now, backlog);
                *is_general |= lag.of_many_in_engine() >= GRACE / 2 || lag.log > GRACE + 2 * PATIENCE;
                let is_in_vain = match is_general {
                    true => wait.is_in_vain(now, backlog, PATIENCE.max(lag.log / 4)),
                    false => now > *since + GRACE,
                };
                if is_in_vain {
                    tracing::warn!(
                        is_general,
                        "holding the log has not emptied the buffer: taking it in again"
                    );
                    self.state = State::Futile { is_delivering: false };
                }
            }
            State::Futile { .. } => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_log_that_was_held_in_vain_still_waits_for_deliveries() {
        let (mut intake, lag) = (Intake::default(), Lag::default());
        let full = |events, work| Backlog { can_drain: true, events, work, ..Backlog::default() };
        intake.review(full(0, 0), &lag);
        tokio::time::advance(2 * GRACE).await;
        for (after, has_work, is_open) in [
            (full(0, 0), false, true),
            (full(100, 1000), true, false),
            (full(1, 100_000), true, true),
            (full(100, 1000), false, true),
        ] {
            intake.note_slice([full(0, 0), Backlog { has_work, ..after }], &lag);
            assert_eq!(intake.is_open(), is_open);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_log_waits_longer_for_an_engine_that_has_work_and_no_time_for_it() {
        for (has_work, work_per_tick, seconds) in [(false, 0, 1), (true, FAIR_WORK, 1), (true, 1000, 8)] {
            let (mut intake, lag, began) =
                (Intake::default(), Lag::default().overdue_by(3 * PATIENCE), Instant::now());
            let mut backlog = Backlog { can_drain: true, has_work, ..Backlog::default() };
            intake.review(backlog, &lag);
            while intake.is_held() {
                tokio::time::advance(sv_engine::TICK).await;
                backlog.work += work_per_tick;
                intake.review(backlog, &lag);
            }
            assert_eq!(began.elapsed().as_secs(), seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_log_rests_in_proportion_to_its_cost_and_only_while_there_is_other_work() {
        let mut intake = Intake::default();
        for (microseconds, stretch, expected) in [(0, 1, 0), (250, 1, 2), (9000, 1, 25), (9000, 4, 100)] {
            let began = Instant::now();
            intake.rest_after(Duration::from_micros(microseconds), stretch, &Lag::default());
            while !intake.is_open() {
                tokio::time::advance(Duration::from_millis(1)).await;
            }
            assert_eq!(began.elapsed().as_millis(), expected);
        }
        intake.rest_after(Duration::from_secs(1), 1, &Lag::default());
        intake.note_idle();
        assert!(intake.is_open());
    }
}
