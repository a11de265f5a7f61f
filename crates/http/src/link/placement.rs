//! Which serve node each of an edge's conversations is on.
//!
//! It is the one that scores highest for the conversation's hash, among the nodes that are in the best condition, and in
//! the edge's zone if any is. So a zone's edges choose alike, a user's queries share their views, and a node that comes or
//! goes moves only its own share. A node that is nearly full, while another has room, loses some [weight](super::weight).
//!
//! A conversation that lasts has a standby, if possible on the node that another zone's edges would choose for it. Its
//! subscriptions are often there already. Whatever the reason for a move, it is offered to a standby, and stays where it is
//! until the worker there has room. So a needless move delays nobody, and no node is filled faster than it can take.
//!
//! Conversations leave a late node within seconds, and come back only after its [probation](super::serve_node). See
//! `journal/stable-balancing.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use sv_model::{Position, SourceHistory};
use sv_ports::NodeId;
use tokio::time::Instant;

use super::conversation::{Heard, Inbox, Link, Role};
use super::messages::Condition;
use super::orders::Cause;
use super::serve_node::{LAG, LONG, Rating, ServeNode};
use super::weight;

pub const TICK: Duration = Duration::from_millis(100);
/// An edge whose tick takes longer than this has been held up, and has not been listening to its nodes either.
const LONGEST_TICK: Duration = Duration::from_millis(250);
/// A conversation gets a standby once it has lasted this long, so one that is soon over costs none.
const STANDBY_DELAY: Duration = Duration::from_secs(1);
/// An edge begins at most this many standbys in a tick.
const NEW_STANDBYS: usize = 512;
/// It looks at this many conversations in a tick, or at more if a sweep of all that are unsettled would take over so many.
const LEAST_STEPS: usize = 2048;
const TICKS_PER_SWEEP: usize = 5;
/// One whose node is on time can wait this long for its next step.
const REVIEW: Duration = Duration::from_millis(500);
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
    /// The same in the order of preference, for a place in another zone and for one in the edge's own.
    candidates: [Vec<Candidate>; 2],
    /// Those that may keep their conversations for now. Emptying a busy node at once would only overload the next.
    usable: Vec<NodeId>,
    /// Whether the best are fit.
    has_fit_node: bool,
    /// Whether a node of the zone may soon be fit again. What has left it should then not move on, only to move back.
    awaits_node: bool,
    /// The furthest frontier at recent moments.
    frontiers: VecDeque<(Instant, SourceHistory, Position)>,
    /// The conversations that may be on the wrong node or lack their standby, each with when it is next looked at.
    unsettled: VecDeque<(Instant, Weak<Inbox>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// Whether it may answer, is in the region, and is in the wanted zone. Only those of the first class are scored.
    class: Reverse<[bool; 3]>,
    steps: u8,
    node: NodeId,
}

impl Placement {
    /// The first choice for the hash.
    pub fn next_for(&self, hash: u64) -> Option<&ServeNode> {
        self.choose(hash, None, true)
    }

    /// `is_near` says whether it should be in the edge's zone, or in another one of the region.
    fn choose(&self, hash: u64, except: Option<NodeId>, is_near: bool) -> Option<&ServeNode> {
        let (all, is_other) =
            (&self.candidates[usize::from(is_near)], |it: &&Candidate| Some(it.node) != except);
        let class =
            all.chunk_by(|a, b| a.class == b.class).find(|class| class.iter().any(|it| is_other(&it)))?;
        let winners = class.chunk_by(|a, b| a.steps == b.steps).filter_map(|equals| {
            equals.iter().filter(is_other).map(|it| (it.node.score(hash >> 32), it)).max_by_key(|it| it.0)
        });
        let weighed = |(score, it): &(u64, &Candidate)| weight::weigh(*score, it.steps);
        self.nodes.get(&winners.max_by(|a, b| weighed(a).cmp(&weighed(b)))?.1.node)
    }

    fn rank(&self, is_near: bool) -> Vec<Candidate> {
        let mut all = Vec::from_iter(self.best.iter().map(|&node| {
            let it = &self.nodes[&node];
            let class =
                [it.rating.may_answer, it.is_near || !self.remote.contains(&node), it.is_near == is_near];
            Candidate { class: Reverse(class), steps: it.rating.steps, node }
        }));
        all.sort_unstable();
        all
    }

    /// Whether most of the nodes that new clients would go to have time for some that another edge is still serving.
    pub fn takes_moves(&self) -> bool {
        let first = self.candidates[1].chunk_by(|a, b| a.class == b.class).next().unwrap_or_default();
        let is_open = |it: &&ServeNode| it.rating.condition == Condition::Fit && it.report.takes_moves;
        2 * first.iter().filter_map(|it| self.nodes.get(&it.node)).filter(is_open).count() > first.len()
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

    /// Returns how long it has been since the last call.
    fn note_frontier(&mut self, now: Instant) -> Duration {
        let elapsed = self.frontiers.back().map_or(Duration::ZERO, |(then, ..)| now - *then);
        self.frontiers.push_back((now, self.history, self.frontier()));
        while self.frontiers.get(1).is_some_and(|(then, ..)| now - *then >= LONG) {
            self.frontiers.pop_front();
        }
        elapsed
    }

    /// Whether a node has yet to reach where the furthest was so long before. Time that its reports have spent waiting for the
    /// edge does not count, or a starved edge would take whichever nodes it uses most for late.
    fn is_behind(&self, node: &ServeNode, lag: Duration, now: Instant) -> bool {
        let seen = node.unread_since.unwrap_or(now);
        let earlier = self.frontiers.partition_point(|(then, ..)| *then + lag <= seen).checked_sub(1);
        earlier.map(|index| self.frontiers[index]).is_some_and(|(_, history, due)| {
            history == self.history
                && due > Position::default()
                && (node.report.frontier < due || node.report.history != history)
        })
    }

    /// Returns whether any node's rating has changed, and whether those that are on time have room.
    fn rate_nodes(&mut self, now: Instant) -> (bool, bool) {
        let elapsed = self.note_frontier(now);
        self.nodes.values_mut().for_each(|it| it.excuse(elapsed.saturating_sub(LONGEST_TICK), now));
        // An overloaded node holds the log for seconds at a time. All its work at once would bring down the next node too.
        let is_fit = |it: &&ServeNode| it.report.condition == Condition::Fit && !self.is_behind(it, LAG, now);
        let loads = Vec::from_iter(self.nodes.values().filter(is_fit).map(|it| usize::from(it.report.load)));
        // Nodes that are all full are late in turns. That is no reason to prefer any.
        let have_room = loads.iter().sum::<usize>() < loads.len() * usize::from(weight::FULL);
        let is_any_healthy = self.supply() == Supply::Sound;
        let conditions = Vec::from_iter(self.nodes.values().map(|node| {
            let is_working =
                node.report.condition == Condition::Busy || !have_room && node.report.load >= weight::FULL;
            let has_stopped = !is_working && !loads.is_empty() && now - node.advanced > LAG;
            let seen = match self.is_behind(node, LAG, now) {
                _ if is_any_healthy && node.is_healthy() == Some(false) => Condition::Stuck,
                is_late if now - node.heard > LAG || is_late && has_stopped => Condition::Stuck,
                true => Condition::Busy,
                false => Condition::Fit,
            };
            (node.report.condition.max(seen), self.is_behind(node, LONG, now))
        }));
        // What a node sheds stays in its zone.
        let least = [false, true].map(|is_near| {
            let takers = self.nodes.values().filter(|it| it.is_near == is_near && it.rating.has_room);
            takers.map(|it| it.weight.load()).fold(f64::MAX, f64::min)
        });
        let mut has_changed = false;
        for (node, condition) in self.nodes.values_mut().zip(conditions) {
            let former = node.rating;
            node.rate(condition, elapsed.min(LONGEST_TICK), least[usize::from(node.is_near)]);
            has_changed |= node.rating != former;
        }
        (has_changed, have_room)
    }

    pub fn judge_nodes(&mut self) {
        let now = Instant::now();
        let (has_news, have_room) = self.rate_nodes(now);
        let least = self.nodes.values().map(|it| it.rating.condition).min();
        let within = |most| self.nodes.values().filter(move |it| Some(it.rating.condition) <= most);
        let most_usable = least.max(Some(Condition::Busy));
        let good = within(if have_room { least } else { most_usable });
        let are_all_far = good.clone().all(|it| it.rating.is_far_behind);
        let best = good.filter(|it| are_all_far || !it.rating.is_far_behind).map(|it| it.link.node).collect();
        let usable = within(most_usable).map(|it| it.link.node).collect();
        self.has_fit_node = least == Some(Condition::Fit);
        self.awaits_node = (self.nodes.values())
            .any(|it| it.is_near && it.rating.condition != Condition::Fit && !it.rating.is_given_up);
        let has_others = (&best, &usable) != (&self.best, &self.usable);
        if has_others {
            (self.best, self.usable, self.changed) = (best, usable, Some(now));
        }
        self.candidates = [false, true].map(|is_near| self.rank(is_near));
        if has_others || has_news {
            self.unsettle_all(now);
        }
    }

    fn unsettle_all(&mut self, now: Instant) {
        self.unsettled.clear();
        for ServeNode { link, rating: Rating { condition, may_answer, .. }, .. } in self.nodes.values() {
            // A node that is leaving finishes what it has begun, unless it has stopped too.
            let is_lost =
                !self.usable.contains(&link.node) && (*condition == Condition::Stuck || !may_answer);
            for inbox in link.inboxes() {
                match inbox.role() {
                    // If all nodes are overloaded, each is silent at times. That must not end all that it has.
                    // Nor must one slow worker end all at once, while the node can go on until the next has room.
                    Role::Lasting(_) if !is_lost || !self.has_fit_node || *may_answer && inbox.can_move() => {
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
        for _ in 0..count.min(LEAST_STEPS.max(count / TICKS_PER_SWEEP)) {
            let (due, inbox) = self.unsettled.pop_front().expect("it has been counted");
            if due > now {
                self.unsettled.push_back((due, inbox));
            } else if let Some(it) = inbox.upgrade().filter(|it| self.step(it, &mut new_standbys)) {
                let is_urgent = new_standbys == 0 || !self.best.contains(&it.link.node);
                self.unsettled.push_back((if is_urgent { now } else { now + REVIEW }, inbox));
            }
        }
    }

    /// Returns whether the conversation must be looked at again, even if no node's rating changes.
    fn step(&self, inbox: &Inbox, new_standbys: &mut usize) -> bool {
        let node = inbox.link.node;
        let (Role::Lasting(standby), Some(own)) = (inbox.role(), self.nodes.get(&node)) else { return false };
        let (own, must_go, is_best) = (own.rating, !self.is_usable(&inbox.link), self.best.contains(&node));
        let is_placed = self.next_for(inbox.hash).is_none_or(|first| first.link.node == node);
        let is_pressed = !is_placed && (!is_best || own.is_shedding);
        // The standby's node, unless that is of no more use.
        let ready =
            standby.as_ref().filter(|it| !it.link.is_closed()).and_then(|it| self.nodes.get(&it.link.node));
        let ready = ready.filter(|it| !it.rating.is_given_up || self.best.contains(&it.link.node));
        let ready = ready.filter(|it| it.rating.condition != Condition::Leaving);
        // A node in trouble is left for the standby that there is, since that has the subscriptions.
        let wanted = ready.filter(|it| !is_best && self.best.contains(&it.link.node)).or_else(|| {
            (self.has_standbys || !is_placed).then(|| self.choose(inbox.hash, Some(node), !is_placed))?
        });
        let has_standby = standby.is_some();
        match (wanted, standby.zip(ready), has_standby) {
            (_, None, true) => inbox.tell(Heard::Standby(None)),
            (None, None, false) => return false,
            (None, Some(_), _) if !self.has_standbys => inbox.tell(Heard::Standby(None)),
            (Some(wanted), Some((standby, _)), _) if standby.link.node == wanted.link.node => {
                let is_late = !is_best && own.condition != Condition::Leaving;
                let is_due = own.is_shedding
                    || if is_best { wanted.rating.is_trusted && !self.awaits_node } else { own.needs_rescue };
                let may_go = !is_placed && (must_go || is_due && wanted.rating.has_room);
                if !may_go || inbox.can_move() {
                    let cause = if is_best { Cause::Balance } else { Cause::Relief };
                    standby.offer(may_go.then_some(cause), is_late.then(|| inbox.mark().position));
                } else if must_go && is_late && self.has_fit_node {
                    inbox.tell(Heard::Leave { is_lost: true });
                }
                return may_go;
            }
            (wanted, standby, _) => {
                // Another standby would load the same views again. So one is kept through a brief trouble of its node.
                let is_worth_it = |wanted: &&ServeNode| match &standby {
                    Some((_, it)) if !is_pressed => {
                        wanted.rating.is_trusted && it.rating.condition == Condition::Fit
                    }
                    _ => must_go || wanted.rating.takes_standbys,
                };
                let Some(wanted) = wanted.filter(is_worth_it) else {
                    standby.into_iter().for_each(|(it, _)| it.offer(None, None));
                    return false;
                };
                if *new_standbys > 0 {
                    *new_standbys -= 1;
                    inbox.tell(Heard::Standby(Some(wanted.link.clone())));
                }
            }
        }
        true
    }
}

#[cfg(test)]
mod tests;
