//! A round without a cluster: two single processes share a data directory, and replace each other under load, as
//! `docs/deployment.md` describes. No client may refetch.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::{Capture, Clients, Disturbance, Entry, Limits, Recorder, now};
use sv_testbed::{Engine, EngineOptions, Postgres, eventually, libraries};
use tokio::time::sleep;

use crate::access::{self, Shapes};
use crate::disk::Disk;
use crate::power::empty_starts;
use crate::role::Role;
use crate::round::{CALM, Outcome, RECOVERY, ensure_current, judge_folder, take_starts};
use crate::workload::Workload;
use crate::world::postgres_options;

#[derive(Clone, Copy, Debug)]
enum Handover {
    Stop,
    Kill,
    /// A supervisor kills the process after it has hung for a while.
    PauseAndKill,
    /// The standby is killed as it takes over, and the first process is started again.
    KillBoth,
    /// Their machine loses power, and with it all that was not synced.
    PowerCut,
}

struct Pair {
    active: Engine,
    standby: Engine,
    postgres: Postgres,
    clients: Clients,
    recorder: Recorder,
    disk: Option<Disk>,
}

/// Leaves the record and every log in `folder`. With `cuts_power`, every handover is a power cut.
pub async fn run(
    workload: Workload,
    role: Role,
    (count, cuts_power): (usize, bool),
    seed: u64,
    limits: Limits,
    folder: &Path,
) -> Result<Outcome> {
    let (recorder, postgres) = (Recorder::create(folder)?, Postgres::start_with(postgres_options()?).await?);
    workload.populate(&postgres.url()).await?;
    role.create(&postgres).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let options = EngineOptions { environment: libraries::environment()?, ..EngineOptions::default() };
    let shapes = Shapes::new()?;
    let mut options = shapes.given_to(options).flag("--database-url", Role::url(&[postgres.port()]));
    let disk = cuts_power.then(|| Disk::attach(&mut options)).transpose()?;
    let active = Engine::start_with(options.flag("--drain-notice", "0s")).await?;
    let standby =
        Engine::spawn(EngineOptions { data_dir: Some(active.data_dir()), ..active.options.clone() })?;
    let nodes = access::nodes(vec![active.url(), standby.url()], recorder.clone())?;
    let (writers, started, from) = (workload.write(&postgres.url(), seed), Instant::now(), now());
    let clients = workload.subscribe(&nodes, CALM * 2 * count as u32);
    let mut pair = Pair { active, standby, postgres, clients, recorder: recorder.clone(), disk };

    let mut random = StdRng::seed_from_u64(seed);
    let mut kinds = [Handover::Stop, Handover::Kill, Handover::PauseAndKill, Handover::KillBoth];
    kinds.shuffle(&mut random);
    let kinds = if cuts_power { &[Handover::PowerCut][..] } else { &kinds };
    let handovers: Vec<_> = kinds.iter().copied().cycle().take(count).collect();
    let played = async {
        pair.recover("the start".into(), from).await?;
        for &handover in &handovers {
            workload.add_sleepers(&nodes, &mut pair.clients).await;
            let from = now();
            pair.hand_over(handover, &mut random).await.with_context(|| format!("{handover:?}"))?;
            pair.recover(format!("Handover {handover:?} at {from}"), from).await?;
        }
        let empty_starts = empty_starts([&pair.active, &pair.standby]);
        ensure!(!cuts_power || empty_starts == 1, "the store has started empty {empty_starts} times");
        let (_paused, loaded_for) = (writers.pause().await, started.elapsed());
        let history = capture.finish(&pair.postgres.url()).await?;
        let end = history.end();
        recorder.write(&Entry::History(history));
        std::mem::take(&mut pair.clients).finish(end, RECOVERY).await?;
        anyhow::Ok(loaded_for)
    }
    .await;
    for engine in [&pair.active, &pair.standby] {
        fs::copy(engine.log_path(), folder.join(format!("port-{}.log", engine.port())))?;
    }
    fs::write(folder.join("postgres.log"), pair.postgres.log())?;
    drop((writers, pair));
    recorder.flush()?;
    let loaded_for = played?;
    let report = judge_folder(folder, limits).await?;
    let faults = handovers.iter().map(|handover| format!("Handover {handover:?}")).collect();
    Ok(Outcome { commits_per_second: report.transactions as f64 / loaded_for.as_secs_f64(), report, faults })
}

impl Pair {
    async fn hand_over(&mut self, handover: Handover, random: &mut StdRng) -> Result<()> {
        match handover {
            Handover::Stop => ensure!(self.active.stop().await?.success(), "SIGTERM did not end it cleanly"),
            Handover::Kill => self.active.kill(),
            Handover::PauseAndKill => {
                self.active.pause();
                sleep(Duration::from_millis(random.random_range(300..5000))).await;
                self.active.kill();
            }
            Handover::PowerCut => {
                self.active.kill();
                self.standby.kill();
                println!("it has lost {} writes", self.disk.as_ref().context("no disk")?.cut_power()?);
                self.standby.respawn()?;
            }
            Handover::KillBoth => {
                self.active.kill();
                sleep(Duration::from_millis(random.random_range(0..300))).await;
                self.standby.kill();
                self.active.respawn()?;
                std::mem::swap(&mut self.active, &mut self.standby);
            }
        }
        self.standby.wait_until_healthy().await?;
        self.active.respawn()?;
        std::mem::swap(&mut self.active, &mut self.standby);
        Ok(())
    }

    /// Waits until one process serves and the other stands by, and leaves a calm after that.
    async fn recover(&mut self, what: String, from: u64) -> Result<()> {
        let is_recovered = async || {
            let (active, standby) =
                (self.active.get("/v1/health").await?, self.standby.get("/v1/health").await?);
            ensure!((active.0, standby.0) == (200, 202), "{active:?} and {standby:?}");
            ensure_current(&self.clients, self.postgres.end_of_log().await?).await
        };
        eventually(&format!("recovery from {what}"), RECOVERY, is_recovered).await?;
        let starts = [take_starts(&mut self.active), take_starts(&mut self.standby)].concat();
        let standby = Some(self.standby.url());
        let disturbance = Disturbance { what, from, until: now(), starts, standby, ..Disturbance::default() };
        self.recorder.write(&Entry::Disturbance(disturbance));
        sleep(CALM).await;
        Ok(())
    }
}
