//! `sharedview status`: what each node says of itself, and the table that is made of it.

mod findings;

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::Args;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use sv_cluster::wire::Announcement;
use sv_http::{Health, Upstream};
use sv_ports::{Ingest, ShardSet, StoreCopy};
use tokio::time::{Instant, sleep_until, timeout};

use self::findings::Findings;
use crate::cluster::NatsArguments;
use crate::process::resident_bytes;
use crate::roles::Roles;

/// The period over which a node measures its CPU use.
const SAMPLE: Duration = Duration::from_millis(200);
/// The survey ends when no node has answered for this long.
const QUIET: Duration = Duration::from_millis(600);
/// The state of a node that is in the list of nodes, and does not answer.
const MISSING: &str = "missing";

// The process or the cluster that a command asks.
#[derive(Args)]
pub struct Target {
    /// Without --nats, the process to ask: its --listen, or a URL if it has TLS.
    #[arg(long, env = "SHAREDVIEW_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:3000")]
    #[arg(visible_alias = "url")]
    pub listen: String,
    /// That process's --secret.
    #[arg(long, env = "SHAREDVIEW_SECRET", hide_env_values = true)]
    pub secret: Option<String>,
    #[command(flatten)]
    pub nats: NatsArguments,
    /// The --name that the cluster runs under.
    #[arg(long, env = "SHAREDVIEW_NAME", default_value = "sharedview")]
    pub name: String,
}

impl Target {
    fn scheme_and_address(&self) -> (&str, &str) {
        self.listen.trim_end_matches('/').split_once("://").unwrap_or(("http", &self.listen))
    }

    pub fn address(&self) -> &str {
        self.scheme_and_address().1
    }

    pub fn url(&self) -> String {
        let (scheme, address) = self.scheme_and_address();
        format!("{scheme}://{address}")
    }
}

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    target: Target,
    /// Print JSON instead of a table.
    #[arg(long)]
    json: bool,
    /// Stop expecting the nodes that are missing now, as when they have been replaced.
    #[arg(long, requires = "nats")]
    forget_missing: bool,
}

/// One node's report. It is sent as JSON, so that nodes of any version can be listed.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    id: String,
    version: String,
    address: String,
    roles: Vec<String>,
    zone: Option<String>,
    /// `active`, `standby`, `leaving`, `missing`, or what is wrong.
    state: String,
    leading: bool,
    epoch: Option<String>,
    /// The position of the store or of serve, whichever is further behind.
    position: Option<u64>,
    /// The end of the source's log, if the node leads.
    head: Option<u64>,
    /// Why clients might have to refetch if a standby of the source were promoted now, if the node leads.
    promotion_obstacles: Option<Vec<String>>,
    /// The bytes of the source's log that the node has yet to apply. The `status` command computes it.
    lag_bytes: Option<u64>,
    subscriptions: Option<usize>,
    shards: Option<usize>,
    shards_complete: Option<usize>,
    /// It is not printed.
    #[serde(skip_serializing_if = "Option::is_none")]
    complete_shards: Option<ShardSet>,
    /// How many copies each shard should have.
    copies: Option<usize>,
    stored_bytes: Option<u64>,
    memory_bytes: Option<u64>,
    cores: f64,
}

/// The report of a node of a cluster, which is known by what it announces.
pub async fn of_member(
    roles: Roles,
    health: Result<Vec<String>, String>,
    own: Announcement,
    copies: usize,
) -> NodeStatus {
    let is_leaving = own.leaving && health.is_ok();
    let status = of(roles, health.map_or_else(Health::Waiting, Health::Active)).await;
    let state = if is_leaving { "leaving".into() } else { status.state };
    NodeStatus { state, copies: Some(copies), ..status }.named_as(own)
}

/// A node's key and entry in the list of nodes. The entry is the report that stands in for its own if it gives none.
pub fn list_entry(roles: &Roles, own: Announcement) -> (String, Vec<u8>) {
    let status = NodeStatus { state: MISSING.into(), ..NodeStatus::new(roles) }.named_as(own);
    (status.id.clone(), serde_json::to_vec(&status).expect("plain data encodes"))
}

impl NodeStatus {
    fn new(roles: &Roles) -> NodeStatus {
        let front = roles.upstream().map(|it| if it.edge().is_some() { "edge" } else { "serve" });
        let names = [roles.ingester.as_ref().map(|_| "ingest"), roles.store.as_ref().map(|_| "store"), front];
        let roles = names.into_iter().flatten().map(Into::into).collect();
        NodeStatus { version: env!("CARGO_PKG_VERSION").into(), roles, ..NodeStatus::default() }
    }

    fn named_as(self, Announcement { id, address, zone, .. }: Announcement) -> NodeStatus {
        NodeStatus { id: format!("{:016x}", id.0), address, zone, ..self }
    }
}

/// The report of any process, without an id or an address.
pub async fn of(roles: Roles, health: Health) -> NodeStatus {
    let (began, used) = (Instant::now(), processor_time());
    let store = roles.store.as_ref().map(|store| store.status());
    let served = roles.upstream().and_then(|it| Some((it.epoch()?, it.frontier())));
    let subscriptions = roles.upstream().map(|upstream| match upstream {
        Upstream::Workers(workers) => workers.serve().status().subscriptions,
        Upstream::Edge(edge) => edge.conversations(),
    });
    let frontier = store.iter().filter_map(|store| store.frontier).chain(served).min_by_key(|(_, at)| *at);
    let head = match &roles.ingester {
        Some(ingester) => timeout(SAMPLE, ingester.head()).await.ok().and_then(Result::ok),
        None => None,
    };
    sleep_until(began + SAMPLE).await;
    NodeStatus {
        state: match health {
            Health::Active(_) => "active".into(),
            Health::Standby(_) => "standby".into(),
            Health::Waiting(reason) => reason,
        },
        leading: roles.ingester.as_ref().is_some_and(|ingester| ingester.is_leader()),
        epoch: frontier.map(|(epoch, _)| epoch.to_string()),
        position: frontier.map(|(_, position)| position.0),
        head: head.map(|head| head.0),
        promotion_obstacles: roles.ingester.as_ref().and_then(|ingester| ingester.promotion_obstacles()),
        subscriptions,
        shards: store.as_ref().map(|store| store.kept.len()),
        shards_complete: store.as_ref().map(|store| store.complete.len()),
        complete_shards: store.as_ref().map(|store| store.complete),
        stored_bytes: store.map(|store| store.resident_bytes + store.history_bytes),
        memory_bytes: resident_bytes(),
        cores: (processor_time() - used) / began.elapsed().as_secs_f64(),
        ..NodeStatus::new(&roles)
    }
}

fn processor_time() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[tokio::main(flavor = "current_thread")]
async fn ask_cluster(
    StatusArguments { target: Target { nats, name, .. }, forget_missing, .. }: &StatusArguments,
) -> Result<(Vec<NodeStatus>, Findings)> {
    let nats = nats.connect(name, false).await?;
    let (client, list) = (nats.client(), nats.node_list());
    let (survey, listed, log) = tokio::join!(
        sv_cluster::net::survey(&client, nats.prefix(), QUIET),
        list.entries(),
        nats.log_replicas()
    );
    let mut nodes: Vec<NodeStatus> = survey.map_err(|error| anyhow!(error))?;
    for entry in listed.iter().flatten().filter_map(|entry| serde_json::from_slice::<NodeStatus>(entry).ok())
    {
        if nodes.iter().any(|node| node.id == entry.id) {
            continue;
        }
        // A node that comes back with an empty disk has a new id at the old address.
        let is_replaced =
            nodes.iter().any(|node| (&node.address, &node.roles) == (&entry.address, &entry.roles));
        if *forget_missing {
            list.remove(&entry.id).await?;
        } else if !is_replaced {
            nodes.push(entry);
        }
    }
    ensure!(!nodes.is_empty(), "NATS is up, but no node named {name:?} answers");
    let mut findings = Findings::of_cluster(&nodes, log);
    findings
        .problems
        .extend(listed.err().map(|error| format!("cannot tell which nodes are missing: {error}")));
    Ok((nodes, findings))
}

fn ask_process(target @ Target { listen, secret, .. }: &Target) -> Result<NodeStatus> {
    let report = sv_http::fetch_status(&target.url(), secret.as_deref());
    let report = report.with_context(|| format!("cannot get the status of {listen}"))?;
    Ok(NodeStatus { address: target.address().into(), ..serde_json::from_str(&report)? })
}

pub fn print(arguments: &StatusArguments) -> Result<()> {
    let (mut nodes, Findings { problems, risks }) = match arguments.target.nats.nats {
        Some(_) => ask_cluster(arguments)?,
        None => {
            let nodes = vec![ask_process(&arguments.target)?];
            let findings = Findings::of_nodes(&nodes);
            (nodes, findings)
        }
    };
    let head = nodes.iter().flat_map(|node| [node.head, node.position]).max().flatten();
    for node in &mut nodes {
        node.complete_shards = None;
        node.lag_bytes = head.zip(node.position).map(|(head, position)| head - position);
    }
    let order = |role: &String| ["ingest", "store", "serve", "edge"].iter().position(|name| name == role);
    nodes.sort_by_key(|node| (node.roles.first().map(order), node.address.clone()));
    let text = match arguments.json {
        true => serde_json::to_string_pretty(&nodes)? + "\n",
        false => table(&nodes) + &promotion(&nodes),
    };
    std::io::stdout().write_all(text.as_bytes())?;
    if !risks.is_empty() {
        eprintln!("\n{}", risks.join("\n"));
    }
    ensure!(problems.is_empty(), "{}", problems.join("\nerror: "));
    Ok(())
}

fn promotion(nodes: &[NodeStatus]) -> String {
    match nodes.iter().find_map(|node| node.promotion_obstacles.as_deref()) {
        None => String::new(),
        Some([]) => "\nA promotion of a Postgres standby would cost no refetch now.\n".into(),
        Some(obstacles) => {
            format!(
                "\nA promotion of a Postgres standby may make clients refetch: {}.\n",
                obstacles.join("; ")
            )
        }
    }
}

fn table(nodes: &[NodeStatus]) -> String {
    let size = |bytes: Option<u64>| bytes.map(|bytes| ByteSize(bytes).to_string());
    let row = |node: &NodeStatus| {
        let cells = [
            Some(node.address.clone()),
            Some(node.roles.join(",").replace("ingest", if node.leading { "ingest*" } else { "ingest" })),
            node.zone.clone(),
            // The position is written as Postgres writes an LSN.
            node.position.or(node.head).map(|lsn| format!("{:X}/{:X}", lsn >> 32, lsn as u32)),
            size(node.lag_bytes),
            node.subscriptions.map(|count| count.to_string()),
            node.shards.zip(node.shards_complete).map(|(kept, complete)| format!("{complete}/{kept}")),
            size(node.stored_bytes),
            size(node.memory_bytes),
            (node.state != MISSING).then(|| format!("{:.2}", node.cores)),
            Some(node.version.clone()),
            Some(node.state.clone()),
        ];
        cells.map(|cell| cell.unwrap_or("-".into())).to_vec()
    };
    let header = "ADDRESS ROLES ZONE POSITION LAG SUBSCRIPTIONS SHARDS STORED MEMORY CORES VERSION STATE";
    columns(header, nodes.iter().map(row))
}

/// The header has a word for each column.
pub fn columns(header: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<Vec<String>> =
        [header.split(' ').map(Into::into).collect()].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells: String = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
