//! Clients that know only `docs/protocol.md`. They have tokens, narrow named shapes, and follow them over HTTP and on channels.
//!
//! ```text
//! door     the node's side, and the only file that names any of the engine's types
//! copy     what a client holds of one query       totals   the same for an aggregate
//! caller   first syncs, polls and growth, over HTTP
//! device   a channel, and what an application does with it
//! ```

mod caller;
mod copy;
mod device;
mod door;
mod totals;

use serde_json::Value;

pub use self::caller::{Caller, Refusal};
pub use self::copy::{Copy, Rows};
pub use self::device::Device;
pub use self::door::{Door, SECRET};

/// One of a user's queries.
#[derive(Clone, Debug)]
pub struct Query {
    /// The judge knows it by this.
    pub number: usize,
    /// The path and the query string.
    pub url: String,
    /// The number of the same window with a greater limit, and this one's limit.
    pub grows: Option<(usize, u32)>,
}

/// It is shown all that clients are told, and returns any violation.
pub trait Judge: Send + Sync {
    /// A first sync has brought these messages. A window that has grown has had only those that the smaller one lacked.
    fn synced(&self, copy: &Copy, messages: &[Value], has_grown: bool) -> Result<(), String>;

    /// The messages have taken a copy to an `up-to-date` or a checkpoint.
    fn advanced(&self, before: &Copy, messages: &[Value], after: &Copy) -> Result<(), String>;

    /// `from` is the handle and the position from which the client wanted to go on.
    fn refused(&self, query: usize, from: Option<(&str, u64)>, refusal: &Refusal) -> Result<(), String>;
}
