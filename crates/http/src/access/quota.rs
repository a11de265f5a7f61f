//! What one user may ask of one node.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use parking_lot::Mutex;
use sv_query::Shape;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::problem::Problem;

/// About as long as a subscription outlives its last client.
const WINDOW: Duration = Duration::from_secs(60);
/// Users seen within the window. At the bound, new ones are told to try again.
const MAX_USERS: usize = 1 << 20;

#[derive(serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open at once.
    requests_per_user: u32,
    /// Different shapes or values in a minute, since each leaves a subscription behind.
    shapes_per_user: u32,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { requests_per_user: 100, shapes_per_user: 100 }
    }
}

struct User {
    requests: Arc<Semaphore>,
    shapes: Vec<(u64, Instant)>,
}

impl User {
    fn forget_old_shapes(&mut self, now: Instant) {
        self.shapes.retain(|(_, seen)| *seen + WINDOW > now);
    }
}

pub struct Quotas {
    limits: Limits,
    hasher: RandomState,
    /// By a keyed hash of their names, and when those who have left were last swept out.
    users: Mutex<(HashMap<u64, User>, Instant)>,
}

pub fn too_many(what: &str) -> Problem {
    Problem::other(StatusCode::TOO_MANY_REQUESTS, format!("there are too many {what}"))
}

impl Quotas {
    pub fn new(limits: Limits) -> Quotas {
        Quotas { limits, hasher: RandomState::new(), users: Mutex::new((HashMap::new(), Instant::now())) }
    }

    pub fn enter(&self, user: &str, shape: &Shape) -> Result<OwnedSemaphorePermit, Problem> {
        let (user, shape, now) = (self.hasher.hash_one(user), self.hasher.hash_one(shape), Instant::now());
        let (users, swept) = &mut *self.users.lock();
        if *swept + WINDOW < now {
            *swept = now;
            users.retain(|_, user| {
                user.forget_old_shapes(now);
                !user.shapes.is_empty() || Arc::strong_count(&user.requests) > 1
            });
        }
        if users.len() >= MAX_USERS && !users.contains_key(&user) {
            return Err(Problem::Unavailable("this node has as many users as it can take"));
        }
        let user = users.entry(user).or_insert_with(|| User {
            requests: Arc::new(Semaphore::new(self.limits.requests_per_user as usize)),
            shapes: Vec::new(),
        });
        user.forget_old_shapes(now);
        user.shapes.retain(|(other, _)| *other != shape);
        if user.shapes.len() >= self.limits.shapes_per_user as usize {
            return Err(too_many("different shapes from this user"));
        }
        user.shapes.push((shape, now));
        user.requests.clone().try_acquire_owned().map_err(|_| too_many("open requests from this user"))
    }
}
