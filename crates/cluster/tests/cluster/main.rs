//! The cluster's logic against a model store, and its network against real sockets.

mod addresses;
mod commit_times;
mod failed_disks;
mod formats;
mod fuzz;
mod huge_rows;
mod links;
mod migrations;
mod model;
mod network;
mod placement;
mod relief;
mod silent_nodes;
mod zones;
