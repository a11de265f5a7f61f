//! What an edge knows of one serve node, and how far it trusts it with more conversations.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_model::Position;
use tokio::time::Instant;

use super::conversation::Link;
use super::messages::{Condition, Report};
use super::weight::Weight;

/// A node is behind if it has said nothing for this long, or has yet to reach where the others were then.
pub const LAG: Duration = Duration::from_millis(1200);
/// Its conversations begin to leave after this much more. With [`LAG`], that must stay well under the 5 s that it may cost.
pub const RESCUE: Duration = Duration::from_millis(1500);
/// A node keeps its standbys through a trouble that is shorter than this, and gets no new client while it is further behind.
pub const LONG: Duration = Duration::from_secs(10);
/// Conversations come back to a node once it has been on time for the first of these. That triples each time that they have
/// had to leave it, up to the second, until it has been on time for the third.
const PROBATION: [Duration; 3] = [Duration::from_secs(3), Duration::from_secs(60), Duration::from_secs(180)];
/// It gets standbys after one part in this many of that time.
const STANDBYS_AFTER: u32 = 3;

pub struct ServeNode {
    pub link: Arc<Link>,
    pub reached: Position,
    pub(super) report: Report,
    pub(super) is_near: bool,
    /// When it last sent anything, and when its frontier last advanced. Neither counts time in which the edge was held up.
    pub(super) heard: Instant,
    pub(super) advanced: Instant,
    /// Since when its messages have been waiting for the edge, if the last one had.
    pub(super) unread_since: Option<Instant>,
    /// When the verdict of its health check last changed.
    judged: Instant,
    pub(super) weight: Weight,
    pub(super) rating: Rating,
    /// When it last became fit, or ceased to be.
    turned: Instant,
    probation: Duration,
    /// Whether its present trouble has yet to lengthen that.
    may_relapse: bool,
}

/// All that decides where conversations go. They are looked at again only when some node's has changed.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Rating {
    /// Its condition in the edge's eyes.
    pub condition: Condition,
    /// Whether it is heard, and takes channels. That decides among nodes that are all stuck.
    pub may_answer: bool,
    pub is_far_behind: bool,
    /// Whether it has not been fit for [`RESCUE`], and for [`LONG`].
    pub needs_rescue: bool,
    pub is_given_up: bool,
    /// Each move costs its new node some work, so one to a node without room would only add to an overload.
    pub has_room: bool,
    pub takes_standbys: bool,
    /// Whether its probation is over.
    pub is_trusted: bool,
    pub is_shedding: bool,
    pub steps: u8,
}

impl ServeNode {
    pub fn new(link: Arc<Link>, report: Report, is_near: bool) -> ServeNode {
        let now = Instant::now();
        let rating = Rating {
            condition: Condition::Stuck,
            may_answer: false,
            is_far_behind: false,
            needs_rescue: false,
            is_given_up: false,
            has_room: false,
            takes_standbys: false,
            is_trusted: false,
            is_shedding: false,
            steps: 0,
        };
        ServeNode {
            link,
            reached: Position::default(),
            report,
            is_near,
            heard: now,
            advanced: now,
            unread_since: None,
            judged: now,
            weight: Weight::new(report.load),
            rating,
            turned: now,
            probation: PROBATION[0],
            may_relapse: false,
        }
    }

    /// A message has come. It `was_waiting` if the edge had been too busy to take it at once.
    pub fn note_message(&mut self, was_waiting: bool) {
        let former = std::mem::replace(&mut self.heard, Instant::now());
        self.unread_since = was_waiting.then(|| self.unread_since.unwrap_or(former));
    }

    pub fn take_report(&mut self, report: Report) {
        let former = std::mem::replace(&mut self.report, report);
        let is_on_time = self.rating.condition == Condition::Fit && former.history == report.history;
        self.link.delivered.store(if is_on_time { former.frontier.0 } else { 0 }, Relaxed);
        if former.frontier != report.frontier {
            self.advanced = Instant::now();
        }
        if former.is_failing != report.is_failing {
            self.judged = Instant::now();
        }
    }

    pub fn hears_log(&self) -> bool {
        self.report.hears_log
    }

    /// The verdict of the node's health check, unless its condition says more. A fault that all nodes share reaches them at
    /// slightly different times, so a verdict counts only once it has lasted.
    pub(super) fn is_healthy(&self) -> Option<bool> {
        (self.report.condition == Condition::Fit && self.judged.elapsed() > LAG)
            .then_some(!self.report.is_failing)
    }

    /// The edge has not been listening for so long, which says nothing of the node.
    pub(super) fn excuse(&mut self, time: Duration, now: Instant) {
        (self.heard, self.advanced) = (now.min(self.heard + time), now.min(self.advanced + time));
    }

    /// It has been in this condition for so long. `least` is as for [`Weight::revise`].
    pub(super) fn rate(&mut self, (condition, is_far_behind): (Condition, bool), time: Duration, least: f64) {
        let (now, is_fit) = (Instant::now(), condition == Condition::Fit);
        if is_fit != (self.rating.condition == Condition::Fit) {
            (self.turned, self.may_relapse) = (now, !is_fit);
        }
        let lasted = now - self.turned;
        if is_fit && lasted >= PROBATION[2] {
            self.probation = PROBATION[0];
        } else if self.may_relapse && (condition == Condition::Stuck || lasted >= RESCUE) {
            (self.probation, self.may_relapse) = (PROBATION[1].min(3 * self.probation), false);
        }
        // A node that is late counts as full, whatever it is waiting for. One that is catching up has already lost its clients.
        if condition <= Condition::Busy && !is_far_behind {
            self.weight.note(if is_fit { self.report.load } else { 100 }, time);
            self.weight.revise(least, now);
        }
        self.rating = Rating {
            condition,
            may_answer: self.report.takes_channels && now - self.heard <= LAG,
            is_far_behind,
            needs_rescue: !is_fit && lasted >= RESCUE,
            is_given_up: !is_fit && lasted >= LONG || condition == Condition::Leaving,
            has_room: is_fit && !self.weight.is_full(),
            takes_standbys: is_fit && lasted >= self.probation / STANDBYS_AFTER,
            is_trusted: is_fit && lasted >= self.probation,
            is_shedding: self.weight.is_shedding(),
            steps: self.weight.steps(),
        };
    }
}
