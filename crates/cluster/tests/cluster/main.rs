//! The cluster's logic against a model store, and its network against real sockets.

mod fuzz;
mod hot;
mod model;
mod mutate;
mod network;
mod placement;
