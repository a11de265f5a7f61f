//! Keeps a returning user from reading what came and went while they had no access.
//!
//! The log records when a table lets a user in or shuts them out, but not when a claim does. All that a node can know
//! is that a user had the claim during the [`Term`] of each token that their stream has shown. Between two terms lies a
//! [`Lapse`], in which they may have been offline or shut out. The stream resumes exactly across one, unless a version of
//! one of its rows existed only then.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::SystemTime;

use serde_json::Value;
use sv_model::Position;
use sv_serve::{Refusal, Serve, Subscription};

/// It covers the renewal of a token that has just expired, and small differences between clocks.
const GRACE_SECONDS: u32 = 5;
/// A client that has missed more changes than this refetches.
const MOST_CHANGES: usize = 50_000;
pub const LAPSED: Refusal = Refusal::Refetch("access_lapsed");

pub fn seconds_since_1970() -> u32 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs().try_into().unwrap_or(u32::MAX))
}

/// The time for which a token vouches, in seconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Term {
    since: u32,
    pub until: u32,
}

impl Term {
    /// A token with no `iat` may have been issued just now.
    pub fn of(claims: &Value) -> Term {
        let now = seconds_since_1970();
        let time = |name: &str| claims[name].as_f64().map_or(now, |seconds| seconds as u32);
        Term { since: time("iat").min(now), until: time("exp") }
    }

    pub fn lapse_after(self, earlier_end: u32) -> Option<Lapse> {
        let [from, to] = [earlier_end, self.since].map(|time| time.saturating_add(GRACE_SECONDS));
        (self.since > from).then_some(Lapse { from, to })
    }
}

/// A time for which none of a stream's tokens vouches, in seconds since 1970.
#[derive(Clone, Copy)]
pub struct Lapse {
    from: u32,
    to: u32,
}

impl Lapse {
    /// Orders a refetch if reading from the offset could show something that existed only during the lapse.
    pub async fn check(
        self,
        serve: &Serve,
        subscription: &Subscription,
        offset: Position,
    ) -> Result<(), Refusal> {
        let is_within = async |position| {
            let seconds = subscription.commit_time(position).await?.ok_or(LAPSED)? / 1_000_000;
            Ok::<_, Refusal>((i64::from(self.from)..i64::from(self.to)).contains(&seconds))
        };
        if is_within(offset).await? {
            return Err(LAPSED);
        }
        serve.pass_source(subscription.identity().epoch).await?;
        let (head, mut feed) = (subscription.head(), subscription.follow(offset));
        let (mut last_changes, mut count, mut through) = (HashMap::new(), 0, Some(offset));
        while through < Some(head) {
            let chunk = feed.next().await?;
            (count, through) = (count + chunk.events.len(), chunk.through);
            if count > MOST_CHANGES {
                return Err(LAPSED);
            }
            for event in chunk.events.iter() {
                let (plan, change) =
                    (subscription.plan().of_relation(event.relation.0.into()), &event.candidate);
                // Any change makes a new version of an aggregate.
                let row =
                    change.after.as_ref().or(change.before.as_ref()).filter(|_| plan.aggregate.is_none());
                // Keys can be long, and two that share a hash can only cause a refetch.
                let key = last_changes
                    .hasher()
                    .hash_one((event.relation, row.map(|it| plan.table.primary_key_of(it))));
                if let Some(earlier) = last_changes.insert(key, change.position)
                    && earlier != change.position
                    && is_within(earlier).await?
                    && is_within(change.position).await?
                {
                    return Err(LAPSED);
                }
            }
            subscription.give_way().await;
        }
        // The subscription of an epoch that has ended gives its beginning as its head.
        (serve.epoch() == Some(subscription.identity().epoch)).then_some(()).ok_or_else(Refusal::overtaken)
    }
}
