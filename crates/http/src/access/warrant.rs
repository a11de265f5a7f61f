//! All that a worker is told of a client's right to a shape. The side with the socket has checked the credentials.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_query::Shape;
use sv_serve::KeptShape;
use tokio::time::Instant;

use super::holder::Holder;
use super::quota::{Budgets, FilterHold, Quotas, ShapeId, User};
use crate::transport::problem::Problem;

#[derive(Clone, Serialize, Deserialize)]
pub struct Warrant<S = Shape> {
    pub shape: S,
    /// It is `None` if anybody may have the shape.
    pub holder: Option<Holder>,
    /// It is `None` if the caller has the secret.
    pub bearer: Option<Bearer>,
}

/// The terms of a client that has shown a token or a ticket.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bearer {
    #[serde(with = "time_left")]
    pub expiry: Instant,
    pub budgets: Budgets,
    /// Whether the client chose a filter or one of the shape's values, so that its reads count against the user's budget.
    pub is_metered: bool,
}

impl<S> Warrant<S> {
    /// Finds the user's accounts on the worker's node.
    pub fn grant(&self, quotas: &Quotas) -> Result<Option<Grant>, Problem> {
        let Some((holder, Bearer { expiry, budgets, is_metered })) = self.holder.zip(self.bearer) else {
            return Ok(None);
        };
        let (user, shape) = (quotas.user_with(holder.user(), budgets)?, ShapeId(holder.shape()));
        let metered = is_metered.then_some(shape);
        let (max_offset_age, time_filter) = (budgets.max_offset_age, OnceLock::new());
        Ok(Some(Grant { expiry, user, metered, max_offset_age, time_filter }))
    }
}

impl Warrant {
    pub fn keep(self) -> Warrant<KeptShape> {
        Warrant { shape: KeptShape::new(self.shape), holder: self.holder, bearer: self.bearer }
    }

    /// It picks the node and the worker. A user's requests and channels meet, and so do the queries that share views.
    pub fn placement(&self) -> u64 {
        if let Some((holder, _)) = self.holder.zip(self.bearer) {
            // The lowest bit is the same for every user.
            return holder.user().rotate_right(1);
        }
        let Shape { params, filter, table, .. } = &self.shape;
        let mut words = BTreeSet::from_iter(params.values());
        if words.is_empty() {
            words.extend(filter.iter().chain([table]));
        }
        let hash = blake3::hash(&postcard::to_stdvec(&words).expect("plain data encodes"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }
}

/// A [`Bearer`] as its worker knows it.
pub struct Grant {
    pub expiry: Instant,
    pub user: Arc<User>,
    /// Set if its reads may count against the user's budget.
    pub metered: Option<ShapeId>,
    pub max_offset_age: Option<Duration>,
    /// It is set once the shape's plan has turned out to have a time filter of the client's.
    pub time_filter: OnceLock<Arc<FilterHold>>,
}

impl Grant {
    /// Fails if a stream that has begun must end, because its ticks cost too much.
    pub fn check_ticks(&self) -> Result<(), Problem> {
        if self.time_filter.get().is_some() { self.user.check_ticks() } else { Ok(()) }
    }
}

/// An instant crosses a link as the time that is left until it, so the nodes' clocks need not agree. One that has passed
/// crosses as the time since, or a worker would take a token that expired long ago for one that has only just done so.
pub mod time_left {
    use super::*;

    pub fn serialize<S: serde::Serializer>(at: &Instant, output: S) -> Result<S::Ok, S::Error> {
        let now = Instant::now();
        let nanos = |time: Duration| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
        (nanos(at.saturating_duration_since(now)) - nanos(now.saturating_duration_since(*at)))
            .serialize(output)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Instant, D::Error> {
        let (left, now) = (i64::deserialize(input)?, Instant::now());
        let time = Duration::from_nanos(left.unsigned_abs());
        let at = if left < 0 { now.checked_sub(time) } else { now.checked_add(time) };
        at.ok_or_else(|| serde::de::Error::custom("a time is too far away"))
    }
}

/// An [`Instant`] that can cross a link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deadline(#[serde(with = "time_left")] pub Instant);
