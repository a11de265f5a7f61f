//! Electric's HTTP shape protocol. `docs/protocol.md` describes it from outside.
//!
//! On the side with the socket, `endpoint` and `request` parse the query string, and an `exchange` sends it to a worker. A
//! client that `polls` again and again keeps one exchange.
//! For its `answer`, `shapes` asks the serve role for a page of rows (`page_start`, `pages`), for the changes since an offset,
//! or for a stream of them (`events`, `relay`), and `reply` adds the headers.

pub mod answer;
mod comparison;
pub mod endpoint;
pub mod events;
mod exchange;
#[cfg(test)]
mod fuzz;
mod growth;
pub mod page_start;
pub mod polls;
pub mod relay;
pub mod reply;
pub mod request;
pub mod shapes;
mod silence;
