//! Which serve node each of an edge's conversations is on.
//!
//! It is the one that scores highest for the conversation's hash, among the nodes that are in the best condition, and in
//! the edge's zone if any is. So a zone's edges choose alike, a user's queries share their views, and a node that comes or
//! goes moves only its own share. A node that is nearly full, while another has room, loses some [weight](super::weight).
//!
//! A conversation that lasts has a standby, if possible on the node that another zone's edges would choose for it. Its
//! subscriptions are often there already. Whatever the reason for a move, it is offered to a standby, and stays where it is
//! until the worker there has room. So a needless move delays nobody, and no node is filled faster than it can take.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use sv_model::{Position, SourceHistory};
use sv_ports::NodeId;
use tokio::time::Instant;

use super::conversation::{Heard, Inbox, Link, Role};
use super::messages::{Condition, Report};
use super::weight::{self, Weight};

pub const TICK: Duration = Duration::from_millis(100);
/// A node is behind if it has said nothing for this long, or has yet to reach where the others were then.
pub const LAG: Duration = Duration::from_millis(1200);
/// A conversation gets a standby once it has lasted this long, so one that is soon over costs none.
const STANDBY_DELAY: Duration = Duration::from_secs(1);
/// An edge begins at most this many standbys in a tick.
const NEW_STANDBYS: usize = 512;
/// It looks at this many conversations in a tick, or at more if a sweep of all that are unsettled would take over so many.
const LEAST_STEPS: usize = 2048;
const TICKS_PER_SWEEP: usize = 5;
/// One whose node is on time can wait this long for its next step.
const REVIEW: Duration = Duration::from_millis(500);
/// Conversations move between nodes that are both on time only once no node's condition has changed for this long.
const CALM: Duration = Duration::from_secs(3);
/// Those of a node that is behind wait only this long. With [`LAG`], that must stay well under the 5 s that it may cost.
const RESCUE: Duration = Duration::from_millis(1500);
/// An edge that has no node goes on taking clients for this long, as a serve node does that hears no log.
const GAP: Duration = Duration::from_secs(6);

/// What the health checks of an edge's serve nodes say.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Supply {
    /// Some node passes.
    Sound,
    /// Every node fails, and none for its load.
    Failed,
    Uncertain,
}

/// What an edge knows of one serve node.
pub struct ServeNode {
    pub link: Arc<Link>,
    pub heard: Instant,
    pub reached: Position,
    report: Report,
    is_near: bool,
    /// When its frontier last advanced, and when the verdict of its health check last changed.
    advanced: Instant,
    judged: Instant,
    /// Its condition in the edge's eyes.
    condition: Condition,
    /// Whether it is heard, and takes channels. That decides among nodes that are all stuck.
    may_answer: bool,
    weight: Weight,
    /// Whether it has been without room since the conversations were last looked at for that.
    was_full: bool,
}

impl ServeNode {
    pub fn new(link: Arc<Link>, report: Report, is_near: bool) -> ServeNode {
        let now = Instant::now();
        ServeNode {
            link,
            report,
            is_near,
            heard: now,
            reached: Position::default(),
            advanced: now,
            judged: now,
            condition: Condition::Stuck,
            may_answer: false,
            weight: Weight::default(),
            was_full: false,
        }
    }

    pub fn take_report(&mut self, report: Report) {
        let former = std::mem::replace(&mut self.report, report);
        let is_on_time = self.condition == Condition::Fit && former.history == report.history;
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

    /// A node that is late counts as full, whatever it is waiting for.
    fn load(&self) -> Option<u8> {
        match self.condition {
            Condition::Fit => Some(self.report.load),
            Condition::Busy => Some(100),
            Condition::Stuck | Condition::Leaving => None,
        }
    }

    /// Each move costs a catch-up, so one to a node without room would only add to an overload.
    fn has_room(&self) -> bool {
        self.load().is_some_and(|load| load < weight::FULL)
    }

    /// The verdict of the node's health check, unless its condition says more. A fault that all nodes share reaches them at
    /// slightly different times, so a verdict counts only once it has lasted.
    fn is_healthy(&self) -> Option<bool> {
        (self.report.condition == Condition::Fit && self.judged.elapsed() > LAG)
            .then_some(!self.report.is_failing)
    }
}

#[derive(Default)]
pub struct Placement {
    pub nodes: BTreeMap<NodeId, ServeNode>,
    /// The latest of which any node has told the edge.
    pub history: SourceHistory,
    pub has_standbys: bool,
    /// The nodes of other regions.
    pub remote: Vec<NodeId>,
    /// The nodes that are in the best condition, and when that last changed.
    best: Vec<NodeId>,
    changed: Option<Instant>,
    /// Those that may keep their conversations for now. Emptying a busy node at once would only overload the next.
    usable: Vec<NodeId>,
    /// When the nodes' weights were last revised.
    weighed: Option<Instant>,
    /// Whether the best are fit.
    has_fit_node: bool,
    /// The furthest frontier at recent moments.
    frontiers: VecDeque<(Instant, SourceHistory, Position)>,
    /// The conversations that may be on the wrong node or lack their standby, each with when it is next looked at.
    unsettled: VecDeque<(Instant, Weak<Inbox>)>,
}

impl Placement {
    /// The first choice for the hash, apart from one node.
    pub fn next_for(&self, hash: u64, except: Option<NodeId>) -> Option<&ServeNode> {
        self.choose(hash, except, true)
    }

    /// `is_near` says whether it should be in the edge's zone, or in another one of the region.
    fn choose(&self, hash: u64, except: Option<NodeId>, is_near: bool) -> Option<&ServeNode> {
        let others =
            self.best.iter().filter(|node| Some(**node) != except).filter_map(|node| self.nodes.get(node));
        others.max_by_key(|it| {
            let is_in_region = it.is_near || !self.remote.contains(&it.link.node);
            (
                it.may_answer,
                is_in_region,
                it.is_near == is_near,
                it.weight.apply(it.link.node.score(hash >> 32)),
            )
        })
    }

    /// How many nodes the zone has, if colleagues should share one. A standby in another zone then has their rows too. One in
    /// the same zone would have none, and a takeover would have to read them all.
    pub fn nodes_for_homes(&self) -> Option<usize> {
        let near = self.nodes.values().filter(|it| it.is_near).count();
        let has_other_zone = self.nodes.iter().any(|(id, it)| !it.is_near && !self.remote.contains(id));
        (near > 1 && has_other_zone).then_some(near)
    }

    pub fn is_usable(&self, link: &Link) -> bool {
        self.usable.contains(&link.node) && !link.is_closed()
    }

    pub fn hears_log(&self) -> bool {
        self.best.iter().any(|node| self.nodes.get(node).is_some_and(|it| it.report.hears_log))
    }

    pub fn takes_channels(&self) -> bool {
        self.best.iter().any(|node| self.nodes.get(node).is_some_and(|it| it.report.takes_channels))
    }

    /// Whether it has only just lost its last node, so that clients should wait for the next link.
    pub fn is_between_nodes(&self) -> bool {
        self.best.is_empty() && self.changed.is_some_and(|at| at.elapsed() < GAP)
    }

    pub fn frontier(&self) -> Position {
        let reports = self.nodes.values().map(|it| it.report).filter(|it| it.history == self.history);
        reports.map(|it| it.frontier).max().unwrap_or_default()
    }

    pub fn reached(&self) -> (SourceHistory, Position) {
        let current = self.nodes.values().filter(|it| it.report.history == self.history);
        (self.history, current.map(|it| it.reached).max().unwrap_or_default())
    }

    pub fn supply(&self) -> Supply {
        let verdicts = || self.nodes.values().map(ServeNode::is_healthy);
        match (verdicts().min().flatten(), verdicts().max().flatten()) {
            (_, Some(true)) => Supply::Sound,
            (Some(false), _) => Supply::Failed,
            _ => Supply::Uncertain,
        }
    }

    /// Has a conversation that has just become lasting looked at in due course.
    pub fn watch(&mut self, inbox: &Arc<Inbox>) {
        self.unsettled.push_back((Instant::now() + STANDBY_DELAY, Arc::downgrade(inbox)));
    }

    /// Where the furthest node was [`LAG`] ago.
    fn due(&mut self, now: Instant) -> Position {
        self.frontiers.push_back((now, self.history, self.frontier()));
        let is_old = |(then, ..): &(Instant, _, _)| now - *then >= LAG;
        while self.frontiers.get(1).is_some_and(is_old) {
            self.frontiers.pop_front();
        }
        let oldest = self.frontiers.front().filter(|it| is_old(it));
        oldest.filter(|(_, history, _)| *history == self.history).map_or(Position::default(), |it| it.2)
    }

    /// Returns whether any has changed, or a node has room again.
    fn revise_weights(&mut self, now: Instant) -> bool {
        if self.weighed.is_some_and(|at| now - at < weight::PERIOD) {
            return false;
        }
        self.weighed = Some(now);
        let least = self.nodes.values().filter_map(ServeNode::load).min().unwrap_or_default();
        let revise = |node: &mut ServeNode| {
            let has_new_room = node.has_room() && std::mem::take(&mut node.was_full);
            node.load().is_some_and(|load| node.weight.revise(load, least)) || has_new_room
        };
        self.nodes.values_mut().map(revise).filter(|has_changed| *has_changed).count() > 0
    }

    pub fn judge_nodes(&mut self) {
        let (now, history) = (Instant::now(), self.history);
        let due = self.due(now);
        let is_late = |it: &ServeNode| {
            due > Position::default() && (it.report.frontier < due || it.report.history != history)
        };
        // An overloaded node holds the log for seconds at a time. All its work at once would bring down the next node too.
        let fit = self.nodes.values().filter(|it| it.report.condition == Condition::Fit && !is_late(it));
        let (count, load) =
            fit.fold((0, 0), |(count, load), it| (count + 1, load + usize::from(it.report.load)));
        // Nodes that are all full are late in turns. That is no reason to prefer any.
        let (is_any_fit, have_room) = (count > 0, load < count * usize::from(weight::FULL));
        let is_any_healthy = self.supply() == Supply::Sound;
        for node in self.nodes.values_mut() {
            node.may_answer = node.report.takes_channels && now - node.heard <= LAG;
            let is_working =
                node.report.condition == Condition::Busy || !have_room && node.report.load >= weight::FULL;
            let has_stopped = !is_working && now - node.advanced > LAG;
            node.condition = node.report.condition.max(match is_late(node) {
                _ if is_any_healthy && node.is_healthy() == Some(false) => Condition::Stuck,
                is_late if now - node.heard > LAG || is_late && is_any_fit && has_stopped => Condition::Stuck,
                true => Condition::Busy,
                false => Condition::Fit,
            });
            node.was_full |= !node.has_room();
        }
        let least = self.nodes.values().map(|it| it.condition).min();
        let within = |most| {
            Vec::from_iter(self.nodes.values().filter(|it| Some(it.condition) <= most).map(|it| it.link.node))
        };
        let usable = within(least.max(Some(Condition::Busy)));
        let best = if have_room { within(least) } else { usable.clone() };
        let has_fit_node = least == Some(Condition::Fit);
        let has_news = self.revise_weights(now) | (has_fit_node && !self.has_fit_node);
        self.has_fit_node = has_fit_node;
        if (&best, &usable) != (&self.best, &self.usable) {
            (self.best, self.usable, self.changed) = (best, usable, Some(now));
        } else if !has_news {
            return;
        }
        self.unsettled.clear();
        for ServeNode { link, condition, may_answer, .. } in self.nodes.values() {
            // A node that is leaving finishes what it has begun, unless it has stopped too.
            let is_lost =
                !self.usable.contains(&link.node) && (*condition == Condition::Stuck || !may_answer);
            for inbox in link.inboxes() {
                match inbox.role() {
                    // If all nodes are overloaded, each is silent at times. That must not end all that it has.
                    // Nor must one slow worker end all at once, while the node can go on until the next has room.
                    Role::Lasting(_) if !is_lost || !has_fit_node || *may_answer && inbox.can_move() => {
                        self.unsettled.push_back((now, Arc::downgrade(&inbox)))
                    }
                    _ if is_lost => inbox.tell(Heard::Leave { is_lost }),
                    _ => {}
                }
            }
        }
    }

    /// Takes the next conversations that are due one step towards its place.
    pub fn settle(&mut self) {
        let now = Instant::now();
        let (count, mut new_standbys) = (self.unsettled.len(), NEW_STANDBYS);
        let calm = self.changed.map_or(Duration::ZERO, |at| now - at);
        for _ in 0..count.min(LEAST_STEPS.max(count / TICKS_PER_SWEEP)) {
            let (due, inbox) = self.unsettled.pop_front().expect("it has been counted");
            if due > now {
                self.unsettled.push_back((due, inbox));
            } else if let Some(it) = inbox.upgrade().filter(|it| self.step(it, calm, &mut new_standbys)) {
                let is_urgent = new_standbys == 0 || !self.best.contains(&it.link.node);
                self.unsettled.push_back((if is_urgent { now } else { now + REVIEW }, inbox));
            }
        }
    }

    /// Returns whether the conversation must be looked at again. No node's condition has changed for `calm`.
    fn step(&self, inbox: &Inbox, calm: Duration, new_standbys: &mut usize) -> bool {
        let (Role::Lasting(standby), node) = (inbox.role(), inbox.link.node) else { return false };
        let must_go = !self.is_usable(&inbox.link);
        let is_placed = self.next_for(inbox.hash, None).is_none_or(|first| first.link.node == node);
        // A node in trouble is left for the standby that there is, since that has the subscriptions.
        let ready = standby.as_ref().map(|it| it.link.node);
        let wanted = match ready.filter(|it| !self.best.contains(&node) && self.best.contains(it)) {
            Some(ready) => self.nodes.get(&ready),
            None => {
                self.choose(inbox.hash, Some(node), !is_placed).filter(|_| self.has_standbys || !is_placed)
            }
        };
        let is_leaving =
            |it: &Inbox| self.nodes.get(&it.link.node).is_none_or(|it| it.condition == Condition::Leaving);
        match (wanted, standby) {
            (_, Some(standby)) if standby.link.is_closed() || is_leaving(&standby) => {
                inbox.tell(Heard::Standby(None))
            }
            (None, None) => return false,
            // It is kept through a brief trouble of its node.
            (None, Some(standby)) if self.has_standbys => {
                standby.offer(false, None);
                return false;
            }
            (None, Some(_)) => inbox.tell(Heard::Standby(None)),
            (Some(wanted), Some(standby)) if standby.link.node == wanted.link.node => {
                let is_late = !self.best.contains(&node) && !is_leaving(inbox);
                let may_go = !is_placed && (must_go || wanted.has_room());
                // A slow node may be late and on time in turns, and must shed all the same.
                let is_shedding = self.nodes.get(&node).is_some_and(|it| it.weight.is_reduced());
                let is_due = must_go || is_shedding || calm >= if is_late { RESCUE } else { CALM };
                if !may_go || inbox.can_move() {
                    standby.offer(may_go && is_due, is_late.then(|| inbox.mark().position));
                } else if must_go && is_late && self.has_fit_node {
                    inbox.tell(Heard::Leave { is_lost: true });
                }
                return may_go;
            }
            // Nodes report a common trouble at slightly different times, which must not fill the last of them with standbys.
            (Some(wanted), _) => {
                if *new_standbys > 0
                    && (must_go || calm >= STANDBY_DELAY && wanted.condition == Condition::Fit)
                {
                    *new_standbys -= 1;
                    inbox.tell(Heard::Standby(Some(wanted.link.clone())));
                }
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::super::orders::{Order, Up};
    use super::*;

    /// Two nodes with these loads are late in turns, for 2 s each. Returns how many conversations are offered or told to leave.
    async fn moves(loads: [u8; 2]) -> usize {
        let (mut placement, offers) = (Placement::default(), Arc::new(AtomicUsize::new(0)));
        let report = |node: usize, tick: u64| {
            let is_late = tick > 50 && (tick / 20) % 2 == node as u64;
            let frontier = Position(100 + if is_late { tick - tick % 20 - 1 } else { tick });
            let (condition, history, load) = (Condition::Fit, SourceHistory::default(), loads[node]);
            Report {
                condition,
                hears_log: true,
                takes_channels: true,
                is_failing: false,
                load,
                history,
                frontier,
            }
        };
        let links = [0, 1].map(|node| {
            let offers = offers.clone();
            Link::new(NodeId(node), move |up| {
                offers.fetch_add(usize::from(matches!(up, Up::Order(_, Order::Offer(Some(_))))), Relaxed);
            })
        });
        placement.nodes.extend(
            (0..2).map(|it| (links[it].node, ServeNode::new(links[it].clone(), report(it, 0), true))),
        );
        placement.has_standbys = true;
        placement.judge_nodes();
        let conversations = Vec::from_iter((0..100).map(|hash| {
            let home = placement.next_for(hash, None).unwrap().link.node.0 as usize;
            let [own, standby] = [home, 1 - home].map(|node| links[node].attach(hash));
            own.0.set_role(Role::Lasting(Some(standby.0.clone())));
            standby.0.set_role(Role::Standby { of: Arc::downgrade(&own.0), queries: 1, offer: None });
            (own, standby)
        }));
        for tick in 0..300 {
            for (number, node) in placement.nodes.values_mut().enumerate() {
                node.heard = Instant::now();
                node.take_report(report(number, tick));
            }
            placement.judge_nodes();
            placement.settle();
            tokio::time::sleep(TICK).await;
        }
        offers.load(Relaxed) + conversations.iter().filter(|(own, _)| !own.0.can_move()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_moves_between_nodes_that_are_all_full() {
        assert_eq!(moves([100, 90]).await, 0);
        assert!(moves([100, 40]).await > 0);
    }
}
