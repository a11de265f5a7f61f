//! Ingest against a scripted database and a log in memory, on paused time.

mod acknowledgements;
mod batching;
mod catalog;
mod chaos;
mod claims;
mod clock;
mod continuity;
mod database;
mod election;
mod fills;
mod handovers;
mod health;
mod isolation;
mod netting;
mod omissions;
mod requests;
mod subscribers;
mod world;
