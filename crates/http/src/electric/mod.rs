//! Electric's HTTP shape protocol. `docs/protocol.md` describes it from outside.
//!
//! `request` parses the query string. `shapes` then asks the serve role for a page of rows (`page_start`, `pages`),
//! for the changes since an offset, or for a stream of them (`events`, `relay`), and `reply` adds the headers.

mod comparison;
pub mod endpoint;
pub mod events;
#[cfg(test)]
mod fuzz;
mod growth;
pub mod page_start;
pub mod relay;
pub mod reply;
pub mod request;
pub mod shapes;
