//! A load balancer's health checks, for runs on nodes that somebody else has started.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::client::http::Connection;
use crate::client::tls::{Tls, trusting};
use crate::model::profile::SECOND;
use crate::now;

const INTERVAL: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
/// The HAProxy configuration that we ship gives a node up after about this long.
const SILENCE: i64 = 3 * SECOND;

#[derive(Default)]
pub struct HealthChecks {
    nodes: Vec<Arc<Answers>>,
    /// Each node that was given up, from its last answer until it answered again.
    pub silences: Vec<(u16, Range<i64>)>,
    unhealthy: Vec<u16>,
    _tasks: JoinSet<()>,
}

/// When a node last answered at all, and when it last did anything but answer with a 200.
struct Answers {
    any: AtomicI64,
    failure: AtomicI64,
    /// Whether its last answer was other than a 200.
    refuses: AtomicBool,
}

impl HealthChecks {
    pub fn start(addresses: &[SocketAddr], certificate: Option<&str>) -> Result<HealthChecks> {
        let (mut nodes, mut tasks) = (Vec::new(), JoinSet::new());
        for address in addresses.iter().copied() {
            let answers = Arc::new(Answers { any: now().into(), failure: 0.into(), refuses: false.into() });
            nodes.push(answers.clone());
            let tls = certificate.map(trusting).transpose()?;
            tasks.spawn(async move {
                loop {
                    let is_healthy = async {
                        let mut connection = Connection::open(address, 1, None).await?;
                        if let Some(tls) = &tls {
                            connection = connection.secure(Tls::new(tls)?).await?;
                        }
                        anyhow::Ok(connection.exchange("/v1/health?for=balancer", "").await?.0.status == 200)
                    };
                    let answer = timeout(TIMEOUT, is_healthy).await.ok().and_then(Result::ok);
                    answers.any.fetch_max(answer.map_or(0, |_| now()), Relaxed);
                    answers.failure.fetch_max(if answer == Some(true) { 0 } else { now() }, Relaxed);
                    answer.inspect(|is_healthy| answers.refuses.store(!is_healthy, Relaxed));
                    sleep(INTERVAL).await;
                }
            });
        }
        Ok(HealthChecks { nodes, silences: Vec::new(), unhealthy: Vec::new(), _tasks: tasks })
    }

    /// The nodes that are silent, if that has changed since the last call.
    pub fn take_change(&mut self) -> Option<Vec<u16>> {
        let (mut silent, mut has_changed) = (Vec::new(), false);
        for (node, answers) in (0..).zip(&self.nodes) {
            let answered = answers.any.load(Relaxed);
            let is_silent = now() - answered > SILENCE;
            let open = self.silences.iter_mut().find(|(which, time)| *which == node && time.end == i64::MAX);
            has_changed |= is_silent != open.is_some();
            match open {
                Some((_, time)) if !is_silent => time.end = now(),
                None if is_silent => self.silences.push((node, answered..i64::MAX)),
                _ => {}
            }
            silent.extend(is_silent.then_some(node));
        }
        has_changed.then_some(silent)
    }

    /// The nodes that are silent or refuse new clients, if that has changed since the last call.
    pub fn take_unhealthy(&mut self) -> Option<Vec<u16>> {
        let is_unhealthy = |it: &Answers| it.refuses.load(Relaxed) || now() - it.any.load(Relaxed) > SILENCE;
        let nodes = (0..).zip(&self.nodes).filter(|(_, answers)| is_unhealthy(answers));
        let earlier = std::mem::replace(&mut self.unhealthy, nodes.map(|(node, _)| node).collect());
        (earlier != self.unhealthy).then(|| self.unhealthy.clone())
    }

    pub fn failed_since(&self, time: i64) -> usize {
        self.nodes.iter().filter(|answers| answers.failure.load(Relaxed) >= time).count()
    }
}
