//! The link between the side of a node that has the sockets and the workers that answer.
//!
//! Each request for a shape, and each channel, is one *conversation*. The side with the socket has authorised it, and sends
//! `orders`. A worker answers with finished bytes, as `messages`. Between threads they pass as they are, and between an
//! edge and a serve node in `batches` and by the `codec`.
//!
//! ```text
//!  call ──► conversation ───── orders, credit ────► peer ──► a task on a worker
//!                ▲                                                  │
//!  sockets ◄── delivery ◄───── turns of writes ──── outbox ◄────── line
//! ```
//!
//! An `edge` has a link to the `relay` of each serve node, and its `placement` moves calls between them, by way of a
//! `standby`.

mod batches;
pub mod call;
mod codec;
pub mod conversation;
pub mod delivery;
pub mod edge;
pub mod line;
pub mod messages;
pub mod orders;
mod pace;
pub mod peer;
pub mod placement;
pub mod probe;
pub mod relay;
mod serve_node;
pub mod standby;
mod weight;
