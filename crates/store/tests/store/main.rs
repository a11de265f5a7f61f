//! The store against a plain reference: at random in `model`, and case by case in `scenarios` and `disks`.

mod cluster;
mod database;
mod disks;
mod model;
mod scenarios;
