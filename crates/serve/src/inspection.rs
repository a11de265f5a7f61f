//! A node's answers to `sharedview top`.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_engine::Map;
use sv_query::Digest;

use crate::kept_shape::KeptShape;
use crate::ledger::{Cost, Phase, Query, Recording, costliest};
use crate::node::Node;
use crate::serve::Serve;

/// Each list has the costliest first.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Costs {
    pub queries: Vec<(String, Cost)>,
    pub users: Vec<(u32, Cost)>,
}

impl Serve {
    /// Ends the recording, and returns so many queries and users of the whole node.
    pub fn costs(&self, recording: Recording, most: usize) -> Costs {
        let totals = recording.take_totals();
        drop(recording);
        let mut labels = Map::<Digest, Arc<str>>::default();
        for node in self.nodes() {
            for shared in node.registry.read().all() {
                if let Some(text) = shared.tag.text.get() {
                    labels.entry(shared.plan.digest).or_insert_with(|| text.label());
                }
            }
        }
        let label = |query: &Query| match query {
            Query::Labelled(label) => label.to_string(),
            Query::Planned(plan) => labels.get(plan).map_or("(ended subscriptions)", |it| it).to_owned(),
        };
        let queries = totals.iter().flat_map(|it| &it.queries).map(|(query, cost)| (label(query), *cost));
        let users = totals.iter().flat_map(|it| &it.users).map(|(user, cost)| (*user, *cost));
        Costs { queries: costliest(queries, most), users: costliest(users, most) }
    }

    fn node_of(&self, worker: usize) -> &Node {
        self.nodes().nth(worker).expect("the worker has been started")
    }

    /// How late a worker's changes are, and how long its queue of arrivals is.
    pub fn delays_of(&self, worker: usize) -> [Duration; 2] {
        let node = self.node_of(worker);
        let lag = node.lag();
        [lag.of_node().max(lag.log), node.arrivals.backlog()]
    }

    /// What a client's query is waiting for. The narrowed queries of one scope have their reads of the store in common.
    pub fn state_of(&self, worker: usize, shape: &KeptShape, phase: Phase) -> &'static str {
        let node = self.node_of(worker);
        let find = |shape: &KeptShape| node.registry.read().named(shape.name()).last().cloned();
        let shared = find(shape).or_else(|| find(&shape.scope()?));
        let position = shared.as_ref().and_then(|it| it.tail.lock().position());
        let is_late = position.is_some_and(|position| node.is_late(position));
        let (is_reading, has_failed) =
            shared.map(|it| (it.tag.is_reading(), it.tag.has_failed_read())).unwrap_or_default();
        match phase {
            _ if node.health().is_err() => "waiting for the log",
            Phase::Following if !is_late => "current",
            Phase::Polling if !is_late && !is_reading && position.is_some() => "current",
            _ if is_reading || has_failed => "waiting for the store or Postgres",
            Phase::Following | Phase::Polling if is_late => "late",
            Phase::Opening => "opening",
            _ => "catching up",
        }
    }
}
