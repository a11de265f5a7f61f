//! The core: shared multi-version views, holds, routing and the exact decision. It has no I/O, clock or
//! runtime.
//!
//! No inner query's result is ever stored. What is stored is a `view` for each *key* that some inner
//! query reaches, in a `family` that all plans and parameters share. A [`Probe`] answers for an inner
//! query by following references between them:
//!
//! ```text
//! projects(user 7) = ⋃ projects_of_team[t]  for t in teams_of_user[7]
//! ```
//!
//! `cover` walks those references forwards, to find what a subscription needs loaded. [`Routing`] walks
//! them backwards, to find whom a change may concern. `moves` finds the groups whose rows a transaction
//! may have moved, and `decision` says what became of each row.

mod cover;
mod decision;
mod family;
mod holds;
mod key_map;
mod moves;
mod probe;
mod routing;
mod set;
mod versions;
mod view;
mod views;

pub use cover::{Cover, Missing};
pub use decision::{Operation, Reach};
pub use family::{SharedPlan, Support};
pub use holds::Hold;
pub use probe::{Probe, Reader, UNCOVERED};
pub use routing::{PathId, PlanId, Routing, SubscriptionId};
pub use view::ViewId;
pub use views::{Touch, ViewChange, Views};

/// Hashing has a fixed seed so that a simulation replays exactly.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
pub type Set<T> = std::collections::HashSet<T, foldhash::fast::FixedState>;
