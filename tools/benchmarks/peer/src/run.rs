//! One engine at one size: sync, writes at rising rates, storms. Answers are checked after each.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use futures::future::try_join_all;
use kestrel::histogram::Histogram;
use kestrel::now;
use parking_lot::Mutex;
use sv_testbed::{Engine, EngineOptions, Postgres, Scratch};
use tokio::task::JoinSet;

use crate::machine::{Cores, busy_seconds, cpu_seconds, family, proportional_mib, resident_mib};
use crate::replica::{Edit, Replica};
use crate::workload::{self, Query, TASKS_PER_TEAM, USERS_PER_TEAM};
use crate::zero::Zero;
use crate::{Contender, channel, electric, zero};

/// More than this would overflow Node's queue of connections, and charge Zero for the retries.
const SYNCING_AT_ONCE: usize = 400;
/// So many of the users connect last, and one at a time, unless that is over half of them.
const SYNCING_ALONE: u32 = 100;
const PATIENCE: Duration = Duration::from_secs(300);
const LONGEST_REST_SECONDS: u32 = 60;

pub struct Run<'a> {
    contender: Contender,
    query: Query,
    cores: &'a Cores,
    replicas: Vec<Arc<Mutex<Replica>>>,
    clients: JoinSet<Result<()>>,
    port: u16,
    pids: Vec<u32>,
    _server: Box<dyn Any>,
    postgres: Postgres,
}

pub struct Synced {
    /// How long the users who connect together took, until all had their rows.
    pub seconds: f64,
    pub busy: Busy,
    /// How long each of the others took: the first user of each team, and the rest.
    pub alone: [Histogram; 2],
}

/// Writes at one rate.
pub struct Step {
    pub achieved: f64,
    pub latency: Histogram,
    pub peak_resident_mib: u64,
    pub proportional_mib: u64,
    pub busy: Busy,
}

/// Mean cores in use by the server, Postgres and the clients with the writers.
pub type Busy = [f64; 3];

impl<'a> Run<'a> {
    pub async fn start(contender: Contender, query: Query, cores: &'a Cores) -> Result<Self> {
        let postgres = cores.on(&cores.postgres, workload::load(query)).await?;
        let (port, pid, server): (_, _, Box<dyn Any>) = match contender {
            Contender::Zero => {
                let zero = Zero::start(&postgres.url(), cores).await?;
                (zero.port, zero.cache.pid(), Box::new(zero))
            }
            Contender::Sharedview => {
                let mut options = EngineOptions::default().flag("--database-url", postgres.url());
                let folder = Scratch::new("peer")?;
                if query == Query::Screen {
                    let shapes = folder.join("shapes.toml");
                    std::fs::write(&shapes, channel::SHAPES)?;
                    options = options.flag("--secret", "the-secret-of-the-engine");
                    options =
                        options.flag("--shapes", shapes.display()).flag("--jwt-secret", channel::TOKEN_KEY);
                }
                let engine = cores.on(&cores.server, Engine::start_with(options)).await?;
                (engine.port(), engine.pid().context("the engine has ended")?, Box::new((engine, folder)))
            }
        };
        let (replicas, clients, pids) = (Vec::new(), JoinSet::new(), family(pid));
        let run = Run { contender, query, cores, replicas, clients, port, pids, _server: server, postgres };
        run.rest().await;
        Ok(run)
    }

    pub async fn sync(&mut self, users: u32) -> Result<Synced> {
        let (started, busy, together) = (now(), self.watch_cores(), users - SYNCING_ALONE.min(users / 2));
        let synced = |replica: &Replica| replica.storms.is_some();
        for user in 0..together {
            if let Some(earlier) = (user as usize).checked_sub(SYNCING_AT_ONCE) {
                self.wait_for(earlier, synced).await?;
            }
            self.connect(user);
        }
        let (seconds, busy) = (self.time_until_shown(0, started).await?, busy());
        self.rest().await;
        let mut alone = [Histogram::default(), Histogram::default()];
        for user in together..users {
            let started = now();
            self.connect(user);
            self.wait_for(user as usize, synced).await?;
            let (_, at) = self.replicas[user as usize].lock().storms.expect("it has synced");
            alone[usize::from(!user.is_multiple_of(USERS_PER_TEAM))].record(at - started);
        }
        self.check().await?;
        Ok(Synced { seconds, busy, alone })
    }

    fn connect(&mut self, user: u32) {
        let Run { contender, query, port, .. } = *self;
        let replica = Arc::new(Mutex::new(Replica::new(query)));
        self.replicas.push(replica.clone());
        self.clients.spawn(async move {
            match (contender, query) {
                (Contender::Zero, _) => zero::follow(port, user, &replica).await,
                (Contender::Sharedview, Query::Screen) => channel::follow(port, user, &replica).await,
                (Contender::Sharedview, _) => electric::follow(port, user, &replica).await,
            }
        });
    }

    /// Seconds from the commit until the last client has the project. Earlier storms' projects stay.
    pub async fn storm(&mut self, number: u32) -> Result<f64> {
        if self.query.has_window() {
            workload::refresh(&self.postgres, number).await?;
            self.rest().await;
        }
        let committed = workload::storm(&self.postgres, number).await?;
        let seconds = self.time_until_shown(number + 1, committed).await?;
        self.check().await?;
        Ok(seconds)
    }

    async fn time_until_shown(&mut self, storms: u32, since: i64) -> Result<f64> {
        for user in 0..self.replicas.len() {
            self.wait_for(user, |replica| replica.storms.is_some_and(|(shown, _)| shown == storms)).await?;
        }
        let last =
            self.replicas.iter().filter_map(|replica| Some(replica.lock().storms?.1)).max().unwrap_or(since);
        Ok((last - since) as f64 / 1e6)
    }

    pub async fn write(&mut self, rate: u32, seconds: u32) -> Result<Step> {
        let teams = self.replicas.len() as u32 / USERS_PER_TEAM;
        let (url, busy) = (self.postgres.url(), self.watch_cores());
        let writing =
            tokio::spawn(async move { workload::write(&url, teams * TASKS_PER_TEAM, rate, seconds).await });
        let mut peak_resident_mib = 0;
        while !writing.is_finished() {
            peak_resident_mib = peak_resident_mib.max(resident_mib(&self.pids));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let (commits, busy) = (writing.await??, busy());
        let latency = self.latency_of(&commits).await?;
        let proportional_mib = proportional_mib(&self.pids);
        self.check().await?;
        let times = || commits.iter().map(|commit| commit.at);
        let span = times().max().zip(times().min()).map_or(0, |(last, first)| last - first);
        let achieved = commits.len() as f64 / (span as f64 / 1e6).max(seconds.into());
        Ok(Step { achieved, latency, peak_resident_mib, proportional_mib, busy })
    }

    /// Waits until every commit has reached each member of its team.
    async fn latency_of(&mut self, commits: &[Edit]) -> Result<Histogram> {
        let mut by_team: HashMap<u32, HashMap<(u32, u32), i64>> = HashMap::default();
        for Edit { task, version, at } in commits {
            by_team.entry(task / TASKS_PER_TEAM).or_default().insert((*task, *version), *at);
        }
        if self.query.has_window() {
            self.rest().await;
        }
        let mut latency = Histogram::default();
        for user in 0..self.replicas.len() {
            let due = by_team.entry(user as u32 / USERS_PER_TEAM).or_default();
            let newest = due.iter().max_by_key(|(_, at)| **at).map(|(edit, _)| *edit);
            let has_all = |replica: &Replica| match replica.query {
                Query::All => replica.shown.len() >= due.len(),
                // An edit that 50 later ones overtake is never in the window. The check that follows misses nothing.
                Query::Window | Query::Screen => {
                    newest.is_none_or(|newest| replica.shown.iter().any(|it| (it.task, it.version) == newest))
                }
            };
            self.wait_for(user, has_all).await?;
            for Edit { task, version, at } in std::mem::take(&mut self.replicas[user].lock().shown) {
                latency.record(at - due.get(&(task, version)).context("an edit that was not made")?);
            }
        }
        Ok(latency)
    }

    async fn wait_for(&mut self, user: usize, reached: impl Fn(&Replica) -> bool) -> Result<()> {
        let started = Instant::now();
        while !reached(self.replicas[user].lock().parse()?) {
            if let Some(ended) = self.clients.try_join_next() {
                bail!("a client has failed: {:?}", ended?);
            }
            ensure!(started.elapsed() < PATIENCE, "user {user} is still waiting after {PATIENCE:?}");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// Compares every cell of every client with Postgres, which is asked once for each team.
    async fn check(&self) -> Result<()> {
        let teams: Vec<_> = self.replicas.chunks(USERS_PER_TEAM as usize).zip(0..).collect();
        let checks = teams.chunks(teams.len().div_ceil(self.cores.postgres.len())).map(|teams| {
            let teams: Vec<_> = teams.iter().map(|(members, team)| (members.to_vec(), *team)).collect();
            tokio::spawn(check_teams(self.postgres.url(), self.query, teams))
        });
        try_join_all(checks).await?.into_iter().collect::<Result<()>>()?;
        self.rest().await;
        Ok(())
    }

    /// Lets deferred work finish, such as Zero's saving of what each client holds, so no phase pays for the last.
    async fn rest(&self) {
        let pids = [self.pids.clone(), self.postgres.pid().map(family).unwrap_or_default()].concat();
        for _ in 0..LONGEST_REST_SECONDS * 2 {
            let before = cpu_seconds(&pids);
            tokio::time::sleep(Duration::from_millis(500)).await;
            if cpu_seconds(&pids) - before < 0.4 {
                return;
            }
        }
        println!("  (still busy after {LONGEST_REST_SECONDS} s)");
    }

    fn watch_cores(&self) -> impl Fn() -> Busy + use<'a> {
        let (server, postgres) = (self.pids.clone(), &self.cores.postgres);
        // Postgres's backends come and go, so its cores are watched instead.
        let used = move || [cpu_seconds(&server), busy_seconds(postgres), cpu_seconds(&[std::process::id()])];
        let (started, before) = (Instant::now(), used());
        move || {
            let (seconds, after) = (started.elapsed().as_secs_f64(), used());
            std::array::from_fn(|part| (after[part] - before[part]) / seconds)
        }
    }
}

async fn check_teams(url: String, query: Query, teams: Vec<(Vec<Arc<Mutex<Replica>>>, u32)>) -> Result<()> {
    let client = sv_testbed::connect(&url).await?;
    for (members, team) in teams {
        let user = team * USERS_PER_TEAM;
        let truth = workload::answer(&client, query, user).await?;
        ensure!(
            members.iter().all(|member| member.lock().parse().is_ok_and(|held| held.digest() == truth)),
            "wrong rows in user {user}'s team"
        );
    }
    Ok(())
}
