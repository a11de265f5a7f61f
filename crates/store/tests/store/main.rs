//! The store against a plain reference: at random in `model`, and case by case elsewhere.

mod cluster;
mod database;
mod disks;
mod fuzz;
mod model;
#[path = "../../../cluster/tests/cluster/mutate.rs"]
mod mutate;
mod peers;
mod salvage;
mod scenarios;
