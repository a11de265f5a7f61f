//! Puts the [followers](crate::related) between the rest of the engine and its driver.
//!
//! A request about a subscription with relations goes to a follower, and so does every effect about that subscription's
//! own rows. The followers' inputs go to the rest of the engine, and only their effects reach the driver.

use slotmap::SecondaryMap;
use sv_model::{Batch, Position};

use super::Engine;
use crate::ids::{Map, PlanId, RequestId, SubscriptionId, ViewId, WorkerId};
use crate::interface::{Effect, Input};
use crate::progress::{Progress, Span};
use crate::related::{Goal, Page};

#[derive(Default)]
pub struct Relations {
    /// The workers of the subscriptions that have relations.
    subscriptions: SecondaryMap<SubscriptionId, WorkerId>,
    /// The workers of the followers that wait for an answer.
    requests: Map<RequestId, WorkerId>,
    /// How many have gone live. They are numbered down from the greatest id, and the driver's requests up from zero.
    live_followers: u64,
    /// The views that a transaction may have changed, if its last part is still to come.
    changed: Vec<ViewId>,
}

impl Relations {
    /// Returns the worker whose followers are to have the effect in place of the driver.
    fn worker_for(&self, effect: &Effect) -> Option<WorkerId> {
        match effect {
            Effect::Live { subscription, .. }
            | Effect::Deliver { subscription, .. }
            | Effect::FellBehind { subscription, .. }
            | Effect::Ended { subscription, .. } => self.subscriptions.get(*subscription).copied(),
            Effect::Synced { request, .. }
            | Effect::CaughtUp { request, .. }
            | Effect::Refused { request, .. } => self.requests.get(request).copied(),
            _ => None,
        }
    }

    pub fn add(&mut self, subscription: SubscriptionId, worker: WorkerId) {
        self.subscriptions.insert(subscription, worker);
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
        let Some(&worker) = self.relations.subscriptions.get(subscription) else { return Some(input) };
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
        self.tasks[worker.number()].related.add(
            self.workers.get_mut(worker),
            (request, subscription),
            goal,
            at,
        );
        self.relations.requests.extend(is_catch_up.then_some((request, worker)));
        is_catch_up.then_some(input)
    }

    /// Ends a step, and returns the effects for the driver.
    pub(super) fn finish_step(&mut self) -> Vec<Effect> {
        self.exchange();
        let mut effects = std::mem::take(&mut self.workers.writer.effects);
        self.tasks.iter_mut().for_each(|tasks| effects.append(tasks.related.effects()));
        effects
    }

    /// Passes effects to the followers, and their inputs to the rest of the engine, until there are no more.
    fn exchange(&mut self) {
        self.settle();
        let mut may_have_more =
            !self.relations.subscriptions.is_empty() || !self.relations.requests.is_empty();
        while std::mem::take(&mut may_have_more) {
            let Engine { relations, workers, .. } = self;
            let taken =
                workers.writer.effects.extract_if(.., |effect| relations.worker_for(effect).is_some());
            for effect in Vec::from_iter(taken) {
                self.give_to_followers(effect);
                may_have_more = true;
            }
            for number in 0..self.tasks.len() {
                for input in self.tasks[number].related.take_inputs() {
                    if let Input::FirstSync { request, .. } | Input::NextPage { request, .. } = input {
                        self.relations.requests.insert(request, WorkerId::new(number));
                    }
                    self.take(input);
                    may_have_more = true;
                }
            }
            self.settle();
        }
    }

    fn give_to_followers(&mut self, effect: Effect) {
        let Engine { relations, workers, tasks, writer, .. } = self;
        let Some(id) = relations.worker_for(&effect) else { return };
        let ((worker, mut live), followers) = (workers.with_live(id), &mut tasks[id.number()].related);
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
                followers.take(writer.shared(), worker, &mut live, effect);
            }
            _ => followers.take(writer.shared(), worker, &mut live, effect),
        }
    }

    /// Tells the followers of the views that a batch has changed, once their transactions are whole.
    pub(super) fn follow_related(&mut self, batch: &Batch, views: Vec<ViewId>) {
        let changed = &mut self.relations.changed;
        changed.extend(views);
        changed.sort();
        changed.dedup();
        let span = Span { after: batch.from.frontier(), through: batch.to.frontier() };
        let changed = if batch.to.is_whole() { std::mem::take(changed) } else { changed.clone() };
        if self.relations.subscriptions.is_empty()
            || changed.is_empty() && !self.tasks.iter().any(|it| it.related.has_private())
        {
            return;
        }
        self.exchange();
        for ((worker, live), tasks) in self.workers.split().1.zip(&mut self.tasks) {
            tasks.related.follow(self.writer.shared(), (worker, &live), (batch, span), &changed);
        }
    }

    /// How far a live subscription has come, given how far its own rows have.
    pub(super) fn position_with_relations(&self, id: SubscriptionId, own: Position) -> Position {
        self.relations
            .subscriptions
            .get(id)
            .map_or(own, |it| self.tasks[it.number()].related.position_of(id, own))
    }

    pub(super) fn is_opening_relations(&self, id: SubscriptionId) -> bool {
        self.relations.subscriptions.get(id).is_some_and(|it| self.tasks[it.number()].related.is_opening(id))
    }

    pub(super) fn plans_held_by_relations(&self) -> impl Iterator<Item = (PlanId, Position)> {
        self.tasks.iter().flat_map(|tasks| tasks.related.held_back())
    }
}
