//! The same protocol through an edge. With `SV_THROUGH_EDGE` set, every [`World`](crate::World)'s engine is one.

use anyhow::Result;
use sv_testbed::{Cluster, Engine, EngineOptions, Postgres};

const SWITCH: &str = "SV_THROUGH_EDGE";

pub async fn engine_or_edge(postgres: &Postgres, options: EngineOptions) -> Result<Engine> {
    match std::env::var_os(SWITCH) {
        Some(_) => Cluster::start_edge(&postgres.url(), options).await,
        None => Engine::start_with(options.flag("--database-url", postgres.url())).await,
    }
}
