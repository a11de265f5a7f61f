//! Zero's server, and a light client of its protocol.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use kestrel::client::http::escape;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use sv_testbed::{Process, Scratch, eventually, free_port, http_get, install};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};

use crate::machine::Cores;
use crate::replica::{COLUMNS, Cells, Replica};
use crate::screen::RELATED_TABLES;
use crate::workload::Query;

const FILES: [(&str, &str); 4] = [
    ("package.json", include_str!("../zero/package.json")),
    ("package-lock.json", include_str!("../zero/package-lock.json")),
    ("queries.mjs", include_str!("../zero/queries.mjs")),
    ("confine.mjs", include_str!("../zero/confine.mjs")),
];

/// `README.md` gives the reasons. Other `ZERO_*` variables are passed on.
const SETTINGS: [(&str, &str); 7] = [
    ("NODE_ENV", "production"),
    ("DO_NOT_TRACK", "1"),
    ("ZERO_ENABLE_TELEMETRY", "false"),
    ("ZERO_ADMIN_PASSWORD", "peer"),
    ("ZERO_LOG_LEVEL", "error"),
    ("ZERO_ENABLE_CRUD_MUTATIONS", "false"),
    ("ZERO_ENABLE_QUERY_COVERING", "false"),
];

pub struct Zero {
    pub cache: Process,
    pub port: u16,
    _queries: Process,
    _scratch: Scratch,
}

impl Zero {
    /// Returns once it has copied the database. The application's server runs on the clients' cores.
    pub async fn start(database_url: &str, cores: &Cores) -> Result<Zero> {
        let folder = install::built(&FILES, "npm ci --ignore-scripts --no-audit")?;
        let node = || {
            let mut node = Command::new(folder.join("node_modules/.bin/node"));
            node.current_dir(&folder);
            node
        };
        let (scratch, port, queries_port) = (Scratch::new("zero")?, free_port()?, free_port()?);
        let log = scratch.join("log");
        let queries = Process::spawn(node().args(["queries.mjs", &queries_port.to_string()]), &log)?;
        let mut cache = node();
        cache.args(["--import=./confine.mjs", "node_modules/.bin/zero-cache"]).envs(SETTINGS);
        cache.env("ZERO_UPSTREAM_DB", database_url).env("ZERO_REPLICA_FILE", scratch.join("replica.db"));
        cache.env("ZERO_QUERY_URL", format!("http://127.0.0.1:{queries_port}/query"));
        cache.env("ZERO_PORT", port.to_string()).env("ZERO_CHANGE_STREAMER_PORT", free_port()?.to_string());
        let cache = cores.on(&cores.server, async { Process::spawn(&mut cache, &log) }).await?;
        let ready = || async {
            let (status, _) = http_get(port, "/").await?;
            ensure!(status == 200, "status {status}");
            Ok(())
        };
        let started = eventually("Zero to start", Duration::from_secs(300), ready).await;
        started.with_context(|| std::fs::read_to_string(&log).unwrap_or_default())?;
        Ok(Zero { cache, port, _queries: queries, _scratch: scratch })
    }
}

/// Part of a poke, which is Zero's step from one consistent state to the next.
#[derive(Deserialize)]
struct Part<'a> {
    #[serde(borrow, default, rename = "rowsPatch")]
    rows: Vec<Patch<'a>>,
}

#[derive(Deserialize)]
struct Patch<'a> {
    op: &'a str,
    #[serde(rename = "tableName")]
    table: &'a str,
    #[serde(default)]
    value: Cells<'a>,
    #[serde(default)]
    id: Cells<'a>,
}

/// Ends only if it fails. Each user is a client group of their own, as in a browser.
pub async fn follow(port: u16, user: u32, replica: &Mutex<Replica>) -> Result<()> {
    let names = format!("clientID=c{user}&clientGroupID=g{user}&wsid=w{user}");
    let url = format!("ws://127.0.0.1:{port}/sync/v57/connect?{names}&baseCookie=&ts=0&lmid=0");
    let request =
        ClientRequestBuilder::new(url.parse()?).with_sub_protocol(greeting(replica.lock().query, user));
    let config = WebSocketConfig::default().read_buffer_size(16 << 10);
    let (mut socket, _) = tokio_tungstenite::connect_async_with_config(request, Some(config), true).await?;
    let (mut cookie, mut poke) = (Value::Null, Vec::new());
    loop {
        let (kind, body): (String, Value) = match socket.try_next().await?.context("closed")? {
            Message::Text(text) => serde_json::from_str(&text)?,
            // The first byte says that this is a piece of a poke.
            Message::Binary(piece) => {
                poke.extend(&piece[1..]);
                continue;
            }
            _ => continue,
        };
        match kind.as_str() {
            "connected" | "pong" => {}
            "pokeStart" => ensure!(body["baseCookie"] == cookie, "a gap after {cookie}: {body}"),
            "pokeEnd" if body["cancel"] == true => poke.clear(),
            "pokeEnd" => {
                replica.lock().receive(std::mem::take(&mut poke), apply)?;
                cookie = body["cookie"].clone();
            }
            _ => bail!("{kind}: {body}"),
        }
    }
}

fn apply(poke: &str, at: i64, replica: &mut Replica) -> Result<()> {
    let parts: Vec<Part> = serde_json::from_str(poke)?;
    for patch in parts.iter().flat_map(|part| &part.rows) {
        match patch.op {
            "put" if patch.table.starts_with("aggregate:") => {
                *replica.screen.count_of(&patch.value)? =
                    patch.value.count.context("a group without a count")?
            }
            // Zero also sends the projects and memberships, since its clients run the query again.
            _ if patch.table != "tasks" && !RELATED_TABLES.contains(&patch.table) => {}
            "put" => replica.put(patch.table, &patch.value)?,
            "del" => replica.delete(patch.table, &patch.id)?,
            other => bail!("nothing in this workload calls for {other}"),
        }
    }
    replica.show(at)
}

/// The client's schema and its queries, which travel in the handshake.
fn greeting(query: Query, user: u32) -> String {
    let table = |columns: &[&str], key: &[&str]| {
        let kind = |name: &str| if matches!(name, "title" | "status" | "name") { "string" } else { "number" };
        let columns = columns.iter().map(|name| (name.to_string(), json!({ "type": kind(name) })));
        json!({ "columns": Map::from_iter(columns), "primaryKey": key })
    };
    let mut tables = json!({
        "tasks": table(&COLUMNS, &["id"]),
        "projects": table(&["id", "team_id"], &["id"]),
        "memberships": table(&["team_id", "user_id"], &["team_id", "user_id"]),
    });
    let names: &[&str] = match query {
        Query::All => &["tasks"],
        Query::Window => &["window"],
        Query::Screen => {
            tables["users"] = table(&["id", "name"], &["id"]);
            tables["labels"] = table(&["id", "name"], &["id"]);
            tables["taggings"] = table(&["id", "task_id", "label_id"], &["id"]);
            &["list", "counts"]
        }
    };
    let queries = Vec::from_iter(names.iter().map(|name| {
        json!({ "op": "put", "hash": format!("{name}{user}"), "name": name, "args": [user], "ttl": 300_000 })
    }));
    let body = json!({ "desiredQueriesPatch": queries, "clientSchema": { "tables": tables } });
    let encoded =
        BASE64_STANDARD.encode(json!({ "initConnectionMessage": ["initConnection", body] }).to_string());
    escape(&encoded)
}
