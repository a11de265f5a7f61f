//! Keeps one user's filters by related rows from taking the room for everybody's views.
//!
//! A client chooses the columns that its subquery tests, and each choice has views of its own. Their size is known only as they
//! load, so that is when a user is stopped. The bound is a part of what is still free, so no number of users can fill the node.

use std::collections::BTreeSet;

use crate::ids::{Set, SubscriptionId};
use crate::loads::Asker;
use crate::progress::Span;
use crate::reach::{Reach, roots};
use crate::shared::Shared;
use crate::subscriptions::{Subscription, Subscriptions};

/// The views of a user's filters may take one part in this many of the room that is left.
const SHARE: usize = 4;

/// Whether a load is only for users whose *other* such filters have more than their share. So none is too large to be served
/// alone, and a user pays once for a view that several of their filters reach.
pub fn is_exceeded(shared: &Shared, subscriptions: &Subscriptions, asker: Asker) -> bool {
    let Shared { views, plans, .. } = shared;
    let share = views.room().saturating_sub(views.bytes()) / SHARE;
    let has_subquery = |plan| plans.find(plan).is_some_and(|it| it.plan.has_clients_subquery());
    if views.bytes() <= share || !has_subquery(asker.task.plan) {
        return false;
    }
    let is_waiting = |(id, it): &(SubscriptionId, &Subscription)| {
        it.plan == asker.task.plan && asker.subscription.is_none_or(|only| only == *id)
    };
    let bytes_of = |user: u32| {
        let own = subscriptions.iter().filter(|(_, it)| it.user == user && has_subquery(it.plan));
        let (mut others, mut waiting) = (Set::default(), Set::default());
        for entry @ (_, Subscription { plan, params, .. }) in own {
            let (plan, now) = (plans.get(*plan), Span { after: views.frontier(), through: views.frontier() });
            let reach = Reach::walk(views, plan, roots(plan, params).collect(), now);
            let set =
                if is_waiting(&entry) && asker.subscription.is_some() { &mut waiting } else { &mut others };
            set.extend(reach.views().map(|(_, id)| id));
        }
        others.difference(&waiting).filter_map(|id| views.get(*id)).map(|view| view.bytes).sum::<usize>()
    };
    let users = BTreeSet::from_iter(subscriptions.iter().filter(is_waiting).map(|(_, it)| it.user));
    !users.is_empty() && users.into_iter().all(|user| user != 0 && bytes_of(user) > share)
}
