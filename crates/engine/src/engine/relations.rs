//! Puts the [followers](crate::related) between the rest of the engine and its driver.
//!
//! A request about a subscription with relations goes to a follower, and so does every effect about that subscription's
//! own rows. The followers' inputs go to the rest of the engine, and only their effects reach the driver.

use slotmap::SecondaryMap;
use sv_model::{KeyedBatch, Position};

use super::Engine;
use crate::ids::{PlanId, RequestId, Set, SubscriptionId, ViewId};
use crate::interface::{Effect, Input};
use crate::progress::{Progress, Span};
use crate::related::{Goal, Page};

#[derive(Default)]
pub struct Relations {
    /// Those that have relations.
    subscriptions: SecondaryMap<SubscriptionId, ()>,
    /// Those whose answers followers wait for.
    requests: Set<RequestId>,
    /// How many have gone live. They are numbered down from the greatest id, and the driver's requests up from zero.
    live_followers: u64,
    /// The views that a transaction may have changed, if its last part is still to come.
    changed: Vec<ViewId>,
}

impl Relations {
    /// Whether the followers are to have the effect in place of the driver.
    fn wants(&self, effect: &Effect) -> bool {
        match effect {
            Effect::Live { subscription, .. }
            | Effect::Deliver { subscription, .. }
            | Effect::FellBehind { subscription, .. }
            | Effect::Ended { subscription, .. } => self.subscriptions.contains_key(*subscription),
            Effect::Synced { request, .. }
            | Effect::CaughtUp { request, .. }
            | Effect::Refused { request, .. } => self.requests.contains(request),
            _ => false,
        }
    }

    pub fn add(&mut self, subscription: SubscriptionId) {
        self.subscriptions.insert(subscription, ());
    }
}

impl Engine {
    /// Gives a request to a new follower if its subscription has relations. Returns what the rest of the engine is to get.
    pub(super) fn divert(&mut self, mut input: Input) -> Option<Input> {
        let (Input::FirstSync { request, subscription, .. }
        | Input::CatchUp { request, subscription, .. }
        | Input::NextPage { request, subscription, .. }) = input
        else {
            return Some(input);
        };
        if !self.relations.subscriptions.contains_key(subscription) {
            return Some(input);
        }
        if let Err(reason) = self.tasks.related.admit(self.writer.shared(), &self.worker, subscription) {
            self.tasks.related.effects().push(Effect::Refused { request, reason });
            return None;
        }
        let earlier_pages = if let Input::NextPage { earlier_pages, .. } = input { earlier_pages } else { 0 };
        let (goal, at) = match &mut input {
            Input::FirstSync { at, after, .. } => (Goal::Page(Page::after(after.as_ref()).into()), *at),
            Input::CatchUp { from, .. } | Input::NextPage { from, .. } => {
                let (at, frontier) = (from.complete(), self.shared().frontier());
                (
                    Goal::CatchUp {
                        from: std::mem::replace(from, Progress::Through(at)),
                        earlier_pages,
                        frontier,
                    },
                    at,
                )
            }
            _ => unreachable!("it is one of those"),
        };
        let is_catch_up = matches!(goal, Goal::CatchUp { .. });
        self.tasks.related.add(&mut self.worker, (request, subscription), goal, at);
        self.relations.requests.extend(is_catch_up.then_some(request));
        is_catch_up.then_some(input)
    }

    /// Ends a step, and returns the effects for the driver.
    pub(super) fn finish_step(&mut self) -> Vec<Effect> {
        self.exchange();
        let mut effects = std::mem::take(&mut self.worker.effects);
        effects.append(self.tasks.related.effects());
        effects
    }

    /// Passes effects to the followers, and their inputs to the rest of the engine, until there are no more.
    fn exchange(&mut self) {
        self.settle();
        let mut may_have_more =
            !self.relations.subscriptions.is_empty() || !self.relations.requests.is_empty();
        while std::mem::take(&mut may_have_more) {
            let taken = self.worker.effects.extract_if(.., |effect| self.relations.wants(effect));
            for effect in Vec::from_iter(taken) {
                self.give_to_followers(effect);
                may_have_more = true;
            }
            for input in self.tasks.related.take_inputs() {
                if let Input::FirstSync { request, .. } | Input::NextPage { request, .. } = input {
                    self.relations.requests.insert(request);
                }
                self.take(input);
                may_have_more = true;
            }
            self.settle();
        }
    }

    fn give_to_followers(&mut self, effect: Effect) {
        let Engine { relations, worker, live, tasks, writer, .. } = self;
        if !relations.wants(&effect) {
            return;
        }
        let followers = &mut tasks.related;
        match effect {
            Effect::Live { subscription, since } => {
                relations.live_followers += 1;
                let follower = RequestId(u64::MAX - relations.live_followers);
                followers.add(worker, (follower, subscription), Goal::Live, since);
            }
            Effect::Ended { subscription, .. } => {
                relations.subscriptions.remove(subscription);
                followers.stop_delivering(worker, subscription);
                followers.effects().push(effect);
            }
            Effect::Synced { request, .. }
            | Effect::CaughtUp { request, .. }
            | Effect::Refused { request, .. } => {
                relations.requests.remove(&request);
                followers.take(writer.shared(), worker, live, effect);
            }
            _ => followers.take(writer.shared(), worker, live, effect),
        }
    }

    /// Tells the followers of the views that a batch has changed, once their transactions are whole.
    pub(super) fn follow_related(&mut self, batch: &KeyedBatch, views: Vec<ViewId>) {
        let changed = &mut self.relations.changed;
        changed.extend(views);
        changed.sort();
        changed.dedup();
        let span = Span { after: batch.from.frontier(), through: batch.to.frontier() };
        let changed = if batch.to.is_whole() { std::mem::take(changed) } else { changed.clone() };
        if self.relations.subscriptions.is_empty() || changed.is_empty() && !self.tasks.related.has_private()
        {
            return;
        }
        self.exchange();
        self.tasks.related.follow(
            self.writer.shared(),
            (&mut self.worker, &self.live),
            (batch, span),
            &changed,
        );
    }

    /// How far a live subscription has come, given how far its own rows have.
    pub(super) fn position_with_relations(&self, id: SubscriptionId, own: Position) -> Position {
        self.relations.subscriptions.get(id).map_or(own, |_| self.tasks.related.position_of(id, own))
    }

    pub(super) fn is_opening_relations(&self, id: SubscriptionId) -> bool {
        self.relations.subscriptions.get(id).is_some_and(|_| self.tasks.related.is_opening(id))
    }

    pub(super) fn plans_held_by_relations(&self) -> impl Iterator<Item = (PlanId, Position)> {
        self.tasks.related.held_back()
    }
}
