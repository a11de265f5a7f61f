//! Where the late deliveries were, which tells one slow node or machine from a slow cluster.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::IpAddr;

use serde_json::{Value, json};

use crate::histogram::Histogram;

/// Late deliveries, by the second of the run in which they were committed.
#[derive(Default)]
pub struct Late(BTreeMap<i64, Places>);

#[derive(Default)]
struct Places {
    nodes: BTreeMap<usize, Histogram>,
    client_hosts: BTreeMap<IpAddr, Histogram>,
}

impl Late {
    pub fn add(&mut self, second: i64, node: usize, client_host: IpAddr, deliveries: &Histogram) {
        let places = self.0.entry(second).or_default();
        places.nodes.entry(node).or_default().merge(deliveries);
        places.client_hosts.entry(client_host).or_default().merge(deliveries);
    }

    pub fn during(&self, second: i64) -> Option<Value> {
        let Places { nodes, client_hosts } = self.0.get(&second)?;
        Some(json!({
            "deliveries": nodes.values().map(Histogram::count).sum::<u64>(),
            "nodes": worst(nodes),
            "client_hosts": worst(client_hosts),
        }))
    }
}

fn worst(places: &BTreeMap<impl Display, Histogram>) -> Option<String> {
    let slowest = |deliveries: &Histogram| deliveries.quantile(1.0).unwrap_or(0.0) as u64;
    let (busiest, most) = places.iter().max_by_key(|(_, deliveries)| deliveries.count())?;
    let (latest, last) = places.iter().max_by_key(|(_, deliveries)| slowest(deliveries))?;
    let (count, most, last) = (places.len(), most.count(), slowest(last));
    Some(format!("{count} in all; most on {busiest} ({most}); slowest on {latest} ({last} ms)"))
}
