//! Counts what followers hold, for each user and for the worker, so that one user's lists cannot take everybody's memory.
//!
//! A follower's size is known only as it opens, so that is when it is stopped. Only the user's *other* subscriptions count
//! against one, so none is too large to be served alone.

use std::hash::Hash;

use crate::ids::{Map, RequestId, SubscriptionId};
use crate::interface::Reason;
use crate::tuning::Limits;

/// A user, of whom zero is nobody in particular, and a subscription.
type Owner = (u32, SubscriptionId);

/// A follower's memory.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Weight {
    pub all: usize,
    /// The part that it holds only until it has opened or answered, and that nothing else counts.
    pub passing: usize,
}

/// How far a subscription has come. Its number is how many shares its user may have before it is stopped.
#[derive(Clone, Copy)]
pub enum Standing {
    /// A client asks for it.
    New = 1,
    /// It is going live. If that could fail while its requests succeed, its client would catch up for ever and never be told.
    Opening = 2,
    /// It is live. Only results that grow, or parties that split, take a user this far.
    Open = 3,
}

#[derive(Default)]
pub struct Shares {
    followers: Map<RequestId, (Owner, Weight)>,
    of_users: Map<u32, usize>,
    of_owners: Map<Owner, usize>,
    passing: usize,
}

fn replace<K: Eq + Hash + Copy>(sums: &mut Map<K, usize>, key: K, (before, after): (usize, usize)) {
    let sum = sums.entry(key).or_default();
    *sum = *sum - before + after;
    if *sum == 0 {
        sums.remove(&key);
    }
}

impl Shares {
    pub fn add(&mut self, follower: RequestId, owner: Owner) {
        self.followers.insert(follower, (owner, Weight::default()));
    }

    pub fn remove(&mut self, follower: RequestId) {
        self.set(follower, Weight::default());
        self.followers.remove(&follower);
    }

    pub fn set(&mut self, follower: RequestId, weight: Weight) {
        let (owner, known) = self.followers.get_mut(&follower).expect("it was added");
        let before = std::mem::replace(known, weight);
        self.passing = self.passing - before.passing + weight.passing;
        if owner.0 != 0 && before.all != weight.all {
            replace(&mut self.of_users, owner.0, (before.all, weight.all));
            replace(&mut self.of_owners, *owner, (before.all, weight.all));
        }
    }

    pub fn owner(&self, follower: RequestId) -> Owner {
        self.followers[&follower].0
    }

    pub fn passing(&self) -> usize {
        self.passing
    }

    pub fn passing_beside(&self, follower: RequestId) -> usize {
        self.passing - self.followers[&follower].1.passing
    }

    pub fn check(&self, limits: &Limits, owner: Owner, standing: Standing) -> Result<(), Reason> {
        let most = limits.related_bytes().saturating_mul(standing as usize);
        match self.of_users.get(&owner.0).filter(|all| **all > most) {
            Some(all) if all - self.of_owners.get(&owner).unwrap_or(&0) > most => {
                Err(Reason::UserHasTooManyRelatedRows)
            }
            _ => Ok(()),
        }
    }
}
