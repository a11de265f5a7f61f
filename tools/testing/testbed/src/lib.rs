//! Throwaway Postgres, NATS and engine processes for tests and benchmarks.
//!
//! Each listens on loopback, on a port of its own, and is stopped when dropped or when the process that
//! started it dies. Programs that the machine lacks are fetched once into a cache: see [`install`].

mod balancer;
mod cluster;
mod demo;
mod earlier;
mod engine;
mod http;
pub mod install;
pub mod libraries;
mod nats;
mod pgbouncer;
mod port;
mod postgres;
mod process;
mod proxy;
mod throttle;
mod wait;

pub use balancer::Balancer;
pub use cluster::{Cluster, ClusterOptions, Node};
pub use demo::Demo;
pub use earlier::earlier_engine;
pub use engine::{Engine, EngineOptions, engine_binary};
pub use http::http_get;
pub use nats::{Nats, NatsOptions};
pub use pgbouncer::PgBouncer;
pub use port::free_port;
pub use postgres::{Postgres, PostgresOptions, connect};
pub use process::{Process, Scratch, cpu_seconds, resident_bytes};
pub use proxy::{Link, Proxy};
pub use throttle::Throttle;
pub use wait::{eventually, until_stopped};
