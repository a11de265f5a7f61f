//! The wire protocol and the process, seen from outside: the real binary on a real Postgres.

mod attacks;
mod channel;
mod channels;
mod client;
mod clock;
mod connections;
mod data_directory;
mod dev;
mod edges;
mod flag_values;
#[cfg(target_os = "linux")]
mod installed;
mod lifts;
mod lockdowns;
mod long_headers;
mod long_keys;
mod messages;
mod mistakes;
mod old_primary;
mod operations;
mod polls;
mod program;
mod proxies;
mod relays;
mod reused_names;
mod scans;
mod shape_changes;
mod shape_deploys;
mod shape_instructions;
mod shape_origins;
mod shape_tools;
mod snapshots;
mod streams;
mod subsets;
mod top;
mod unique_keys;
mod unusual_values;
mod witnesses;

use serde_json::Value;
use sv_testbed::{Engine, EngineOptions, Postgres};

use client::{Client, Page};

const TASKS: &str = "CREATE TABLE tasks (id int PRIMARY KEY, owner int, title text);
                     INSERT INTO tasks VALUES (1, 1, 'mine'), (2, 2, 'theirs')";

struct World {
    engine: Engine,
    postgres: Postgres,
    client: Client,
}

impl World {
    async fn new(schema: &str, flags: &[&str]) -> World {
        World::on_server(Postgres::start().await.unwrap(), schema, flags).await
    }

    async fn on_server(postgres: Postgres, schema: &str, flags: &[&str]) -> World {
        postgres.execute(schema).await.unwrap();
        let engine = edges::engine_or_edge(&postgres, options(flags)).await.unwrap();
        World { client: Client::new(engine.port()), engine, postgres }
    }

    async fn sql(&self, sql: &str) {
        self.postgres.execute(sql).await.unwrap();
    }

    async fn shape(&self, query: &str) -> Page {
        self.client.get(&format!("/v1/shape?{query}")).await
    }

    /// The long poll that follows a page.
    async fn poll(&self, shape: &str, after: &Page) -> Page {
        self.shape(&format!("{shape}&{}&live=true", after.place())).await
    }
}

fn options(flags: &[&str]) -> EngineOptions {
    EngineOptions {
        arguments: flags.iter().map(|flag| flag.to_string()).collect(),
        ..EngineOptions::default()
    }
}

fn many_tasks(ids: std::ops::RangeInclusive<u32>) -> String {
    let (first, last) = ids.into_inner();
    format!(
        "INSERT INTO tasks SELECT id, 1, repeat(md5(id::text), 4) FROM generate_series({first}, {last}) id"
    )
}

/// The sorted ids in the messages that are changes.
fn ids(messages: &[Value]) -> Vec<u32> {
    let mut ids: Vec<u32> =
        messages.iter().filter_map(|message| message["value"]["id"].as_str()?.parse().ok()).collect();
    ids.sort();
    ids
}

/// The position in the last message, if that is an `up-to-date`.
fn up_to_date(messages: &[Value]) -> Option<u64> {
    messages.last()?["headers"]["global_last_seen_lsn"].as_str()?.parse().ok()
}
