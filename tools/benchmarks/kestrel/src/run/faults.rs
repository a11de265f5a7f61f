//! Failures that a run can inject into a cluster that it started, and those that it leaves to whoever started one.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::time::sleep;

use super::deployment::Deployment;
use crate::postgres::Database;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    KillServe,
    /// It needs --edges, and is not part of `all`.
    KillEdge,
    KillStore,
    PauseStore,
    WipeStore,
    KillJetstreamLeader,
    KillIngest,
    PauseIngest,
    /// Every engine process and NATS server at once. They are restarted straight away.
    KillEverything,
    /// Every store node at once. They come back a second apart, from 3 s later. It is not part of `all`.
    KillStores,
    /// Postgres crashes, and its standby is promoted. It is not part of `all`, and can happen only once.
    Promote,
    /// You cause this and the next two yourself, to the --nodes, when the run says so. A machine goes silent, and returns.
    LoseMachine,
    /// A whole zone does, but not Postgres.
    LoseZone,
    /// Every node is stopped with SIGTERM and started again, a few at a time.
    RollingDeployment,
    All,
}

/// A fault that has happened.
#[derive(Clone, Copy)]
pub struct Injected {
    pub fault: Fault,
    pub at: i64,
    /// The number of the process among those of its role.
    pub victim: usize,
    /// How many of the nodes with clients failed a health check meanwhile, if the fault [is caused outside](Fault::is_outside).
    pub nodes_failed: usize,
}

impl Fault {
    pub const EVERY: [Fault; 8] = [
        Fault::KillServe,
        Fault::KillStore,
        Fault::PauseStore,
        Fault::WipeStore,
        Fault::KillJetstreamLeader,
        Fault::KillIngest,
        Fault::PauseIngest,
        Fault::KillEverything,
    ];
    /// Each fault has this many seconds of the run to itself.
    pub const SECONDS: u32 = 30;
    /// The same for one that is caused outside, unless the run's length is given.
    pub const OUTSIDE_SECONDS: u32 = 180;
    pub const STRIKES_AT: u32 = 3;
    pub const HEALS_AT: u32 = 15;

    pub fn is_outside(self) -> bool {
        matches!(self, Fault::LoseMachine | Fault::LoseZone | Fault::RollingDeployment)
    }

    /// The kill that takes clients' connections with it.
    pub fn cutting_clients_off(edges: usize) -> Fault {
        if edges > 0 { Fault::KillEdge } else { Fault::KillServe }
    }

    /// The longest, in seconds, that a delivery may take during this fault. For a killed node with clients, it is the
    /// time that they have to be current again.
    pub fn limit(self) -> Option<f64> {
        match self {
            Fault::KillEverything | Fault::KillStores | Fault::All => None,
            Fault::KillServe | Fault::KillEdge | Fault::PauseIngest | Fault::LoseZone => Some(5.0),
            Fault::LoseMachine => Some(8.0),
            _ => Some(2.0),
        }
    }

    pub async fn inject(
        self,
        deployment: &mut Deployment,
        database: Option<&mut Database>,
    ) -> Result<Injected> {
        if self.is_outside() {
            return Ok(Injected { fault: self, at: crate::now(), victim: 0, nodes_failed: 0 });
        }
        // This one needs no process of the engine's, so it works with nodes on other machines too.
        if self == Fault::Promote {
            let at = crate::now();
            database.context("a producer has no standby")?.promote_standby().await?;
            eprintln!("the standby accepts writes, {} ms after the crash", (crate::now() - at) / 1000);
            return Ok(Injected { fault: self, at, victim: 0, nodes_failed: 0 });
        }
        let nats = deployment.nats.as_mut().context("faults need a cluster that the run started")?;
        let victim = match self {
            Fault::KillServe => deployment.serve.len() - 1,
            Fault::KillEdge => {
                deployment.edge.len().checked_sub(1).context("there is no edge: give --edges")?
            }
            Fault::KillJetstreamLeader => nats.stream_leader().await?,
            Fault::KillIngest | Fault::PauseIngest => {
                database.context("a producer has no standby")?.leading_ingester().await?
            }
            // This is not the store that was paused, so that each store in turn has to carry the load alone.
            Fault::WipeStore => deployment.store.len() - 1,
            _ => 0,
        };
        let at = crate::now();
        tokio::task::block_in_place(|| {
            match self {
                Fault::KillServe => deployment.serve[victim].kill(),
                Fault::KillEdge => deployment.edge[victim].kill(),
                Fault::KillStore => deployment.store[victim].kill(),
                Fault::PauseStore => deployment.store[victim].pause(),
                Fault::WipeStore => deployment.store[victim].wipe()?,
                Fault::KillJetstreamLeader => nats.kill(victim),
                Fault::KillIngest => deployment.ingest[victim].kill(),
                Fault::PauseIngest => deployment.ingest[victim].pause(),
                Fault::KillStores => deployment.store.iter_mut().for_each(|store| store.kill()),
                _ => {}
            }
            anyhow::Ok(())
        })?;
        if self == Fault::KillEverything {
            kill_and_restart_everything(deployment).await?;
        }
        if self == Fault::KillStores {
            sleep(Duration::from_secs(2)).await;
            for store in &mut deployment.store {
                sleep(Duration::from_secs(1)).await;
                store.respawn()?;
            }
        }
        Ok(Injected { fault: self, at, victim, nodes_failed: 0 })
    }
}

async fn kill_and_restart_everything(deployment: &mut Deployment) -> Result<()> {
    let Deployment { edge, serve, store, ingest, nats: Some(nats), .. } = deployment else { return Ok(()) };
    let mut engines: Vec<_> = ingest.iter_mut().chain(store).chain(serve).chain(edge).collect();
    // Killing a process waits for it to end, so all are paused first, to make them stop together.
    engines.iter().for_each(|engine| engine.pause());
    (0..nats.server_count()).filter_map(|index| nats.process(index)).for_each(sv_testbed::Process::pause);
    (0..nats.server_count()).for_each(|index| nats.kill(index));
    engines.iter_mut().for_each(|engine| engine.kill());
    for index in 0..nats.server_count() {
        nats.restart(index).await?;
    }
    engines.iter_mut().try_for_each(|engine| engine.respawn())
}

impl Injected {
    pub async fn heal(self, deployment: &mut Deployment) -> Result<()> {
        match (self.fault, &mut deployment.nats) {
            (Fault::KillServe, _) => deployment.serve[self.victim].respawn()?,
            (Fault::KillEdge, _) => deployment.edge[self.victim].respawn()?,
            (Fault::KillStore | Fault::WipeStore, _) => deployment.store[self.victim].respawn()?,
            (Fault::PauseStore, _) => deployment.store[self.victim].resume(),
            (Fault::KillJetstreamLeader, Some(nats)) => nats.restart(self.victim).await?,
            (Fault::KillIngest, _) => deployment.ingest[self.victim].respawn()?,
            (Fault::PauseIngest, _) => deployment.ingest[self.victim].resume(),
            _ => {}
        }
        Ok(())
    }
}
