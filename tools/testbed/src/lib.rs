//! Throwaway Postgres, NATS and engine processes for tests and benchmarks.
//!
//! Each listens on loopback, on a port of its own, and is stopped when dropped or when the process that
//! started it dies. Programs that the machine lacks are fetched once into a cache: see [`install`].

pub mod install;
mod port;
mod postgres;
mod process;
mod wait;

pub use port::free_port;
pub use postgres::{Postgres, PostgresOptions, connect};
pub use process::{Process, Scratch};
pub use wait::eventually;
