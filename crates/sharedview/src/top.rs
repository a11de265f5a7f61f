//! `sharedview top`: the costliest queries and users, or what one user is waiting for.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::Args;
use serde::Serialize;
use sv_http::{Inquiry, Insight, Users, Wait};
use sv_jetstream::Nats;
use sv_model::one_line;
use sv_serve::ledger::{Cost, costliest};

use crate::arguments::duration;
use crate::roles::Roles;
use crate::status::{Target, columns};

/// Replies are collected until none has come for this long after they were due.
const QUIET: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct TopArguments {
    #[command(flatten)]
    target: Target,
    /// How long to measure for, up to 30s.
    #[arg(long = "for", value_name = "TIME", default_value = "3s", value_parser = duration)]
    time: Duration,
    /// How many queries and users to list.
    #[arg(long, value_name = "N", default_value = "10", value_parser = clap::value_parser!(u8).range(1..))]
    rows: u8,
    /// Say what this user's channels and requests are waiting for. Give the `sub` of their token, or their `ticket_for`.
    #[arg(long, value_name = "NAME", conflicts_with_all = ["time", "rows"])]
    user: Option<String>,
    /// Print JSON instead of tables.
    #[arg(long)]
    json: bool,
}

/// The reply of a node of a cluster. It is `None` if the inquiry is of a kind that this build does not know.
pub async fn of_member(inquiry: Vec<u8>, roles: Roles, users: Users, address: String) -> Option<Insight> {
    let inquiry: Inquiry = serde_json::from_slice(&inquiry).ok()?;
    let mut insight = inquiry.answer(&users, roles.upstream()).await;
    insight.waits.iter_mut().for_each(|wait| wait.node.clone_from(&address));
    Some(insight)
}

struct Nodes<'a> {
    target: &'a Target,
    nats: Option<Nats>,
}

impl Nodes<'_> {
    async fn ask(&self, inquiry: Inquiry) -> Result<Vec<Insight>> {
        let Target { listen, secret, name, .. } = self.target;
        let insights: Vec<Insight> = match &self.nats {
            Some(nats) => {
                let (client, body) = (nats.client(), serde_json::to_vec(&inquiry)?);
                let replies = sv_cluster::net::inquire(&client, nats.prefix(), body, [inquiry.time(), QUIET]);
                replies.await.map_err(|error| anyhow!(error))?
            }
            None => {
                let reply = sv_http::fetch_insight(&self.target.url(), secret.as_deref(), &inquiry);
                let reply = reply.with_context(|| format!("cannot ask {listen}"))?;
                let mut insight: Insight = serde_json::from_str(&reply)?;
                ensure!(insight.has_workers, "{listen} has no workers: give --nats, to ask its cluster");
                insight.waits.iter_mut().for_each(|wait| wait.node = self.target.address().into());
                vec![insight]
            }
        };
        ensure!(
            insights.iter().any(|it| it.has_workers),
            "no serve node named {name:?} has answered in time"
        );
        ensure!(!insights.iter().any(|it| it.is_busy), "too many others are running this command: try again");
        Ok(insights)
    }
}

#[derive(Serialize)]
struct Lists {
    serve_nodes: usize,
    seconds: f64,
    queries: Vec<Entry>,
    users: Vec<Entry>,
}

#[derive(Serialize)]
struct Entry {
    name: String,
    #[serde(flatten)]
    cost: Cost,
}

async fn lists(nodes: &Nodes<'_>, time: Duration, rows: usize) -> Result<Lists> {
    ensure!(time <= Inquiry::LONGEST_RECORDING, "--for may be at most {:?}", Inquiry::LONGEST_RECORDING);
    let insights = nodes.ask(Inquiry::Costs(time)).await?;
    let queries = costliest(insights.iter().flat_map(|it| it.costs.queries.clone()), rows);
    let users = costliest(insights.iter().flat_map(|it| it.costs.users.clone()), rows);
    let named = nodes.ask(Inquiry::Names(users.iter().map(|(number, _)| *number).collect())).await?;
    let names = BTreeMap::from_iter(named.into_iter().flat_map(|it| it.names));
    let name = |number| names.get(&number).cloned().unwrap_or_else(|| format!("(unnamed {number:08x})"));
    Ok(Lists {
        serve_nodes: insights.iter().filter(|it| it.has_workers).count(),
        seconds: time.as_secs_f64(),
        queries: queries.into_iter().map(|(name, cost)| Entry { name, cost }).collect(),
        users: users.into_iter().map(|(number, cost)| Entry { name: name(number), cost }).collect(),
    })
}

async fn waits(nodes: &Nodes<'_>, user: &str) -> Result<Vec<Wait>> {
    // Nodes that take clients may have different secrets, and so different numbers for one name.
    let numbers = nodes.ask(Inquiry::Number(user.into())).await?;
    let numbers = BTreeSet::from_iter(numbers.iter().filter_map(|it| it.number));
    let insights = nodes.ask(Inquiry::Waits(numbers.into_iter().collect())).await?;
    Ok(insights.into_iter().flat_map(|it| it.waits).collect())
}

#[tokio::main(flavor = "current_thread")]
pub async fn print(TopArguments { target, time, rows, user, json }: &TopArguments) -> Result<()> {
    let nats = match target.nats.nats {
        Some(_) => Some(target.nats.connect(&target.name, false).await?),
        None => None,
    };
    let nodes = Nodes { target, nats };
    let text = match user {
        Some(user) if *json => serde_json::to_string_pretty(&waits(&nodes, user).await?)? + "\n",
        Some(user) => table_of_waits(&waits(&nodes, user).await?),
        None => {
            let lists = lists(&nodes, *time, (*rows).into()).await?;
            if *json { serde_json::to_string_pretty(&lists)? + "\n" } else { tables_of_costs(&lists) }
        }
    };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

fn milliseconds(seconds: f64) -> String {
    format!("{:.1} ms", 1e3 * seconds)
}

fn tables_of_costs(Lists { serve_nodes, seconds, queries, users }: &Lists) -> String {
    let row = |Entry { name, cost }: &Entry| {
        let [cpu, store] = [cost.cpu_micros, cost.store_micros].map(|it| milliseconds(it as f64 / 1e6));
        let bytes = ByteSize(cost.store_bytes).to_string();
        vec![cpu, store, cost.store_reads.to_string(), bytes, one_line(name)]
    };
    let [queries, users] = [("QUERY", queries), ("USER", users)]
        .map(|(title, all)| columns(&format!("CPU STORE READS BYTES {title}"), all.iter().map(row)));
    let plural = if *serve_nodes == 1 { "" } else { "s" };
    format!("The costs of {seconds} s on {serve_nodes} serve node{plural}:\n\n{queries}\n{users}")
}

fn table_of_waits(waits: &[Wait]) -> String {
    let row = |wait: &Wait| {
        let Wait { node, connection, worker, lag_seconds, queue_seconds, state, query } = wait.clone();
        let [lag, queue] = [lag_seconds, queue_seconds].map(milliseconds);
        let cells = [node, worker.to_string(), lag, queue, connection, state, query.unwrap_or("-".into())];
        cells.map(|cell| one_line(&cell)).to_vec()
    };
    match waits {
        [] => "No serve node that answered has a channel or a request of that user.\n".into(),
        _ => columns("NODE WORKER LAG QUEUE CONNECTION STATE QUERY", waits.iter().map(row)),
    }
}
