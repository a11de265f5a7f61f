//! Judges whether each node's health check tells the truth.
//!
//! Every serve node has one client of its own, whose query changes many times a second. A node may not call itself
//! healthy for [`ALARM`] on end while Postgres has changes for that client and it gets none. And no node may call
//! itself unhealthy without giving a reason, or while nothing is wrong.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use sv_checker::{Clients, Kind, Query, Transport};
use sv_testbed::http_get;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::access;
use crate::plan::{NODES, Node};
use crate::violations::Violations;
use crate::world::World;

/// A node that has stopped delivering must say so within this time.
pub const ALARM: Duration = Duration::from_secs(10);
const EVERY: Duration = Duration::from_millis(200);
/// About one commit on tasks in 30 concerns a probe, so the chance that none of this many does is under one in ten million.
const ENOUGH_COMMITS: u64 = 500;

/// What the campaign is doing to the cluster just now.
#[derive(Default)]
pub struct Conditions {
    pub is_calm: AtomicBool,
    /// With two store nodes away, some first syncs and resumes get a 503 from a healthy node, as
    /// docs/operations.md says.
    pub lacks_stores: AtomicBool,
    /// A store node finds damage to its disk only when it reads there, which may be in a calm. Each damaged disk
    /// therefore allows its node one alarm.
    pub damaged: Mutex<Vec<Node>>,
}

/// Polls and judges every node's health until it is dropped.
pub struct HealthWatch {
    pub conditions: Arc<Conditions>,
    pub probes: Clients,
    _tasks: JoinSet<()>,
}

impl HealthWatch {
    pub fn start(world: &mut World) -> Result<Self> {
        let (conditions, mut probes, mut tasks) = (Arc::default(), Clients::default(), JoinSet::new());
        for node in NODES {
            let mut position = None;
            if let Node::Serve(_) = node {
                let only_this = access::nodes(vec![world.node(node).url()], world.recorder.clone())?;
                let query = Query::new("tasks", "id % 20 = 0 AND id < 1000000").columns(&["id", "title"]);
                let probe = only_this.client(&query, Transport::Sse).untimed();
                position = Some(probe.position_gauge());
                probes.add(probe);
            }
            let watcher = Watcher {
                node,
                port: world.node(node).port(),
                conditions: Arc::clone(&conditions),
                commits: world.writers.task_commits.clone(),
                violations: world.violations.clone(),
            };
            tasks.spawn(watcher.run(position));
        }
        Ok(Self { conditions, probes, _tasks: tasks })
    }
}

struct Watcher {
    node: Node,
    port: u16,
    conditions: Arc<Conditions>,
    commits: Arc<AtomicU64>,
    violations: Violations,
}

impl Watcher {
    fn may_have_found_damage(&self, found_at: &mut Option<Instant>) -> bool {
        if found_at.is_some_and(|at| at.elapsed() < ALARM) {
            return true;
        }
        let mut damaged = self.conditions.damaged.lock();
        let index = damaged.iter().position(|node| *node == self.node);
        *found_at = index.map(|index| damaged.remove(index)).map(|_| Instant::now());
        found_at.is_some()
    }

    /// Ends at the first violation. `position` is that of the node's probe, if it serves.
    async fn run(self, position: Option<impl Fn() -> u64>) {
        let (mut last_position, mut commits_by_then, mut healthy_and_stalled_since) = (0, 0, None);
        let mut found_damage_at = None;
        let lie = loop {
            sleep(EVERY).await;
            let (was_calm, asked_at) = (self.conditions.is_calm.load(Relaxed), Instant::now());
            let answer =
                timeout(ALARM / 5, http_get(self.port, "/v1/health")).await.ok().and_then(Result::ok);
            if let Some((status, body)) = answer.as_ref().filter(|(status, _)| *status != 200) {
                let said: serde_json::Value = serde_json::from_str(body).unwrap_or_default();
                if *status != 503 || said["reason"].as_str().is_none_or(str::is_empty) {
                    break format!("answers {status} with no reason: {body}");
                }
                let is_calm = was_calm && self.conditions.is_calm.load(Relaxed);
                if is_calm && !self.may_have_found_damage(&mut found_damage_at) {
                    break format!("is unhealthy while nothing is wrong: {body}");
                }
            }

            let Some(position) = position.as_ref().map(|read| read()) else { continue };
            let commits = self.commits.load(Relaxed);
            if position != last_position {
                (last_position, commits_by_then) = (position, commits);
            }
            let is_stalled =
                commits >= commits_by_then + ENOUGH_COMMITS && !self.conditions.lacks_stores.load(Relaxed);
            if !is_stalled || !matches!(answer, Some((200, _))) {
                healthy_and_stalled_since = None;
            } else if asked_at - *healthy_and_stalled_since.get_or_insert(asked_at) > ALARM {
                break format!(
                    "has called itself healthy for {ALARM:?}, and delivered nothing after {position}"
                );
            }
        };
        self.violations.add(Kind::FalseHealth, format!("{:?} {lie}", self.node));
    }
}
