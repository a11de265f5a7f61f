//! What is wrong with a cluster now, and which further loss it would not survive.

use std::collections::BTreeMap;

use sv_jetstream::LogReplica;
use sv_ports::{LogError, Shard};

use super::{MISSING, NodeStatus};

#[derive(Debug, Default)]
pub struct Findings {
    /// Any of these makes the command fail.
    pub problems: Vec<String>,
    pub risks: Vec<String>,
}

impl NodeStatus {
    fn has(&self, role: &str) -> bool {
        self.roles.iter().any(|own| own == role)
    }

    fn has_copy_of(&self, shard: Shard) -> bool {
        self.complete_shards.is_some_and(|shards| shards.contains(shard))
    }

    fn name(&self) -> String {
        let zone = self.zone.as_ref().map(|zone| format!(", in zone {zone}")).unwrap_or_default();
        format!("{} ({}{zone})", self.address, self.roles.join(","))
    }
}

impl Findings {
    pub fn of_nodes(nodes: &[NodeStatus]) -> Findings {
        let problem = |node: &NodeStatus| match &*node.state {
            "active" | "standby" | "leaving" => None,
            MISSING => Some(format!("{} is missing", node.name())),
            reason => Some(format!("{} is not healthy: {reason}", node.name())),
        };
        Findings { problems: nodes.iter().filter_map(problem).collect(), risks: Vec::new() }
    }

    pub fn of_cluster(nodes: &[NodeStatus], log: Result<Vec<LogReplica>, LogError>) -> Findings {
        let mut findings = Findings::of_nodes(nodes);
        let running = Vec::from_iter(nodes.iter().filter(|node| node.state != MISSING));
        if !running.iter().any(|node| node.leading) {
            findings.problems.push("no ingest node leads".into());
        }
        if !running.iter().any(|node| node.has("serve")) {
            findings.problems.push("there is no serve node".into());
        }
        findings.check_copies(&running);
        findings.check_losses(&running);
        findings.check_log(log);
        findings
    }

    fn check_copies(&mut self, running: &[&NodeStatus]) {
        let stores = running.iter().filter(|node| node.has("store") && node.state != "leaving").count();
        let wanted = running.iter().filter_map(|node| node.copies).max().unwrap_or(1).min(stores);
        let copies = |shard| running.iter().filter(|node| node.has_copy_of(shard)).count();
        let with_fewer_than = |count| Shard::all().filter(|shard| copies(*shard) < count).count();
        match (with_fewer_than(1), with_fewer_than(wanted)) {
            (0, 0) => {}
            (0, short) => {
                self.problems.push(format!("{short} of the shards have fewer than {wanted} complete copies"))
            }
            (lost, _) => self.problems.push(format!("{lost} of the shards have no complete copy")),
        }
    }

    /// Tries the loss of each node, each host that has several, and each zone.
    fn check_losses(&mut self, running: &[&NodeStatus]) {
        let mut groups = BTreeMap::<(u8, String), Vec<&str>>::new();
        for node in running {
            let host = node.address.rsplit_once(':').map(|(host, _)| (1, format!("host {host}")));
            let zone = node.zone.as_ref().map(|zone| (2, format!("zone {zone}")));
            for group in [Some((0, node.name())), host, zone].into_iter().flatten() {
                groups.entry(group).or_default().push(&node.id);
            }
        }
        for ((_, name), ids) in groups.into_iter().filter(|((kind, _), ids)| *kind != 1 || ids.len() > 1) {
            let (lost, left): (Vec<&NodeStatus>, Vec<_>) =
                running.iter().partition(|node| ids.contains(&&*node.id));
            let takes_all =
                |has: &dyn Fn(&&NodeStatus) -> bool| lost.iter().any(has) && !left.iter().any(has);
            let roles =
                ["ingest", "serve", "edge"].into_iter().filter(|role| takes_all(&|node| node.has(role)));
            let mut lacks = Vec::from_iter(roles.map(|role| format!("no {role} node")));
            let shards = Shard::all().filter(|shard| takes_all(&|node| node.has_copy_of(*shard))).count();
            lacks.extend((shards > 0).then(|| format!("no copy of {shards} of the shards")));
            if !lacks.is_empty() {
                self.risks.push(format!("Losing {name} would leave {}.", lacks.join(", ")));
            }
        }
    }

    fn check_log(&mut self, log: Result<Vec<LogReplica>, LogError>) {
        let replicas = match log {
            Ok(replicas) => replicas,
            Err(error) => return self.problems.push(error.to_string()),
        };
        let (up, down): (Vec<_>, Vec<_>) = replicas.iter().partition(|replica| replica.is_reachable);
        self.problems
            .extend(down.iter().map(|replica| format!("the NATS server {} is missing", replica.server)));
        if up.len() <= replicas.len() / 2 + 1 {
            let servers = Vec::from_iter(up.iter().map(|replica| &*replica.server)).join(" or ");
            self.risks.push(format!("Losing the NATS server {servers} would stop the log."));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node is its address, its zone, its role, and the range of shards that it has.
    fn findings(nodes: &[(&str, &str, &str, std::ops::Range<usize>)], nats: &[bool]) -> Findings {
        let node = |(address, zone, role, shards): &(&str, &str, &str, std::ops::Range<usize>)| NodeStatus {
            id: address.to_string(),
            address: address.to_string(),
            zone: Some(zone.to_string()),
            roles: role.split(',').map(Into::into).collect(),
            state: "active".into(),
            leading: role.contains("ingest"),
            copies: Some(2),
            complete_shards: Some(Shard::all().filter(|shard| shards.contains(&shard.index())).collect()),
            ..NodeStatus::default()
        };
        let replica =
            |(server, is_up): (u8, &bool)| LogReplica { server: format!("n{server}"), is_reachable: *is_up };
        Findings::of_cluster(
            &Vec::from_iter(nodes.iter().map(node)),
            Ok((0..).zip(nats).map(replica).collect()),
        )
    }

    #[test]
    fn three_machines_with_every_role_have_no_weak_spot_until_one_is_lost() {
        let all = "ingest,store,serve";
        let nodes = [("a:1", "a", all, 0..256), ("b:1", "b", all, 0..100), ("c:1", "c", all, 100..256)];
        let whole = findings(&nodes, &[true; 3]);
        assert!(whole.problems.is_empty() && whole.risks.is_empty(), "{whole:?}");
        let Findings { problems, risks } = findings(&nodes[..2], &[true, true, false]);
        assert_eq!(
            problems,
            ["156 of the shards have fewer than 2 complete copies", "the NATS server n2 is missing"]
        );
        assert_eq!(
            risks,
            [
                "Losing a:1 (ingest,store,serve, in zone a) would leave no copy of 156 of the shards.",
                "Losing zone a would leave no copy of 156 of the shards.",
                "Losing the NATS server n0 or n1 would stop the log."
            ]
        );
    }

    #[test]
    fn spares_that_share_a_host_or_a_zone_are_named() {
        let nodes = [
            ("a:1", "x", "ingest", 0..0),
            ("a:2", "x", "ingest,serve", 0..0),
            ("b:1", "y", "store,serve", 0..256),
            ("c:1", "y", "store", 0..256),
        ];
        assert_eq!(
            findings(&nodes, &[true; 3]).risks,
            [
                "Losing host a would leave no ingest node.",
                "Losing zone x would leave no ingest node.",
                "Losing zone y would leave no copy of 256 of the shards."
            ]
        );
    }
}
