//! The store against a plain reference: at random in `model`, and case by case in `scenarios`.

mod cluster;
mod database;
mod model;
mod scenarios;
