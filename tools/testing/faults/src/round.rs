//! One round: a fresh cluster, load, episodes of faults with calm between them, and the judgement.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use sv_checker::{
    Clients, Disturbance, Entry, Event, Kind, Limits, Micros, Position, Query, Record, Recorder, Report,
    Violation, judge, now,
};
use sv_testbed::{Engine, Postgres};
use tokio::time::{sleep, timeout};

use crate::access::guards::{Guards, present_offset};
use crate::health::HealthWatch;
use crate::plan::{Episode, Fault, NODES, Node};
use crate::role::{ROLE, Role};
use crate::timetable::Timetable;
use crate::workload::Workload;
use crate::world::{World, postgres_options};
use crate::{access, crashes, everyday};

/// The time allowed from the healing of the faults until every node is healthy, every shard has its copies, and the
/// clients are current.
pub const RECOVERY: Duration = Duration::from_secs(60);
/// Longer than the 2 s in which a change must arrive, so that a client left behind is noticed.
pub const CALM: Duration = Duration::from_secs(3);
const SHORTEST_STORM: Duration = Duration::from_secs(5);
/// In this time nearly every busy subscription has a change.
const PULSE: Duration = Duration::from_millis(1500);

pub struct Outcome {
    pub report: Report,
    /// The kinds of those that were done: a round ends early if the cluster does not recover.
    pub faults: Vec<String>,
    pub commits_per_second: f64,
}

struct Round {
    world: World,
    health: HealthWatch,
    excused_for: Option<Duration>,
    has_edges: bool,
}

/// Leaves the record and every log in `folder`.
pub async fn run(
    workload: Workload,
    role: Role,
    timetable: &Timetable,
    seed: u64,
    limits: Limits,
    folder: &Path,
) -> Result<Outcome> {
    let recorder = Recorder::create(folder)?;
    let mut world = World::start(workload, role, recorder.clone(), seed, timetable).await?;
    world.writers = workload.write(&world.postgres.url(), seed);
    let health = HealthWatch::start(&mut world)?;
    let mut round = Round { health, world, excused_for: timetable.excused_for, has_edges: workload.edges };
    let played = round.play(workload, timetable).await;
    round.keep_logs(folder)?;
    let violations = round.world.violations.take();
    drop(round);
    recorder.flush()?;
    let (faults, loaded_for) = played?;

    let judging = Instant::now();
    let mut report = judge_folder(folder, limits).await?;
    println!("judged in {:.0?}", judging.elapsed());
    report.violations.extend(violations);
    let commits_per_second = report.transactions as f64 / loaded_for.as_secs_f64();
    Ok(Outcome { report, faults: faults.into_iter().map(Fault::kind).collect(), commits_per_second })
}

pub async fn judge_folder(folder: &Path, limits: Limits) -> Result<Report> {
    let (oracle, record) = (Postgres::start_with(postgres_options()?).await?, Record::read(folder)?);
    let mut report = judge(&record, &oracle.url(), limits).await?;
    report.violations.extend(crashes::panics_in(folder)?);
    for (at, event) in record.clients.values().flatten() {
        if let Event::Response(exchange) = event
            && exchange.refusal.contains(ROLE)
        {
            report.violations.push(Violation { kind: Kind::Leak, at: *at, detail: exchange.refusal.clone() });
        }
    }
    Ok(report)
}

/// Fails unless nearly all the busy clients soon reach `head`.
pub async fn ensure_current(clients: &Clients, head: Position) -> Result<()> {
    sleep(PULSE).await;
    let share = clients.share_at(head, Workload::is_busy);
    ensure!(share >= 0.97, "only {:.0}% of the busy clients are current", share * 100.0);
    Ok(())
}

/// The node's starts since this was last called.
pub fn take_starts(node: &mut Engine) -> Vec<(String, Micros)> {
    let (url, starts) = (node.url(), std::mem::take(&mut node.starts));
    let times = starts.into_iter().filter_map(|at| at.duration_since(UNIX_EPOCH).ok());
    times.map(|at| (url.clone(), at.as_micros() as Micros)).collect()
}

impl Round {
    async fn play(&mut self, workload: Workload, timetable: &Timetable) -> Result<(Vec<Fault>, Duration)> {
        let (started, from) = (Instant::now(), now());
        let Timetable { episodes, period, .. } = timetable;
        let until_period = |number: usize| sleep((*period * number as u32).saturating_sub(started.elapsed()));
        let mut urls = self.world.cluster.serve_urls();
        urls.extend(workload.edges.then(|| self.world.cluster.serve[2].url()));
        urls.extend(self.world.cluster.ingest.iter().filter(|_| workload.is_awkward).map(|node| node.url()));
        let nodes = access::nodes(urls.clone(), self.world.recorder.clone())?;
        let span =
            episodes.iter().map(|episode| (episode.duration + CALM * 2).max(*period)).sum::<Duration>()
                + CALM;
        self.world.clients = workload.subscribe(&nodes, span);
        let past = present_offset(&urls[0]).await?;
        let mut recovered =
            self.recover(&Episode { faults: Vec::new(), duration: Duration::ZERO }, from).await;
        let _guards = Guards::watch(urls, past, self.world.violations.clone());
        let mut done = Vec::new();
        for (number, episode) in (1..).zip(episodes) {
            if recovered {
                until_period(number).await;
                workload.add_sleepers(&nodes, &mut self.world.clients).await;
                recovered = self.disturb(episode).await.with_context(|| format!("{episode:?}"))?;
                done.extend(&episode.faults);
            }
        }
        if recovered {
            until_period(episodes.len() + 1).await;
        }
        let (_paused, loaded_for) = (self.world.writers.pause().await, started.elapsed());
        self.print_what_was_exercised().await;
        let end = self.world.finish_history().await?;
        sleep(CALM).await;
        for clients in [&mut self.world.clients, &mut self.health.probes] {
            std::mem::take(clients).finish(end, if recovered { RECOVERY } else { CALM }).await?;
        }
        self.restart_the_dead(&[])?;
        Ok((done, loaded_for))
    }

    async fn disturb(&mut self, episode: &Episode) -> Result<bool> {
        self.restart_the_dead(&[])?;
        if let Some(promotion) = episode.promotion() {
            self.world.prepare_standby(promotion).await?;
        }
        self.health.conditions.is_calm.store(false, Relaxed);
        self.health.conditions.lacks_stores.store(episode.lacks_stores(), Relaxed);
        let cuts_power = episode.faults.iter().any(|fault| matches!(fault, Fault::PowerCut(_)));
        let empty_starts = cuts_power.then(|| self.world.empty_starts());
        ensure!(empty_starts != Some(0), "no store has logged its first start");
        let (from, ended_before) = (now(), self.world.clients.streams_ended());
        for &fault in &episode.faults {
            self.world.inject(fault, episode.duration).await.with_context(|| format!("doing {fault:?}"))?;
            if let Fault::CorruptDisk(node) = fault {
                self.health.conditions.damaged.lock().push(node);
            }
            sleep(episode.duration / 10).await;
        }
        if episode.faults.contains(&Fault::MigrationStorm) {
            everyday::storm(&mut self.world, episode.duration + SHORTEST_STORM).await?;
        } else {
            sleep(episode.duration).await;
        }
        let ended = self.world.clients.streams_ended() - ended_before;
        if episode.keeps_streams() && ended > 0 {
            let detail = format!("{ended} streams ended during {episode:?}");
            self.world.violations.add(Kind::Disconnected, detail);
        }
        // A store node that is told to stop waits while it has the only copy, so that comes last. The other
        // roles must stop whatever else is wrong, so they come first.
        let mut order: Vec<_> = episode.faults.iter().rev().copied().collect();
        order.sort_by_key(|fault| match fault {
            Fault::Restart(Node::Store(_)) => 2,
            Fault::Restart(_) => 0,
            _ => 1,
        });
        for fault in order {
            self.world.heal(fault).await.with_context(|| format!("healing {fault:?}"))?;
        }
        let recovered = self.recover(episode, from).await;
        if empty_starts.is_some_and(|before| self.world.empty_starts() > before) {
            self.world
                .violations
                .add(Kind::NoRecovery, format!("a store lost what it had saved in {episode:?}"));
        }
        Ok(recovered)
    }

    /// Waits for recovery, records the disturbance as lasting until then, and leaves a calm after it.
    async fn recover(&mut self, episode: &Episode, from: u64) -> bool {
        let (healed, mut reason) = (Instant::now(), None);
        let healed_at = self.world.postgres.end_of_log().await.unwrap_or_default();
        // Another failure may have cost the signal, or the node that had it.
        let mut owes_signal = episode.faults.contains(&Fault::Reshape) && !episode.is_routine();
        let waiting = async {
            while let Err(error) = self.ensure_recovered(&episode.faults, healed_at, &mut owes_signal).await {
                reason = Some(error);
                sleep(Duration::from_millis(200)).await;
            }
        };
        let recovered = timeout(RECOVERY, waiting).await.is_ok();
        // The first episode has no faults, and is the cluster's cold start.
        let allowance = episode.allowance(self.has_edges).filter(|_| recovered && !episode.faults.is_empty());
        let only_channels_are_timed = episode.times_only_channels(self.has_edges);
        let whom = if only_channels_are_timed { " for channels" } else { "" };
        let judged = allowance.map_or("any".to_owned(), |allowance| format!("{allowance:?}{whom}"));
        let what = format!("{:?} for {:?}, delay allowed: {judged}", episode.faults, episode.duration);
        println!("at {from}: {what}, recovered: {recovered} after {:.1?}", healed.elapsed());
        if !recovered {
            let reason = reason.map(|error| format!("{error:#}")).unwrap_or_default();
            self.world.violations.add(Kind::NoRecovery, format!("{what}: {reason}"));
        }
        let excused_for = self.excused_for.filter(|_| !episode.faults.is_empty()).unwrap_or(Duration::MAX);
        let overrun = healed.elapsed().saturating_sub(excused_for).as_micros() as u64;
        let until = if recovered { now() - overrun } else { u64::MAX };
        let disturbance = Disturbance {
            what,
            from,
            until,
            allowance: allowance.map(|allowance| allowance.as_micros() as u64),
            only_channels_are_timed,
            is_routine: allowance.is_some() && episode.is_routine(),
            moves_a_clock: episode.faults.iter().any(|fault| matches!(fault, Fault::ClockJump(..))),
            starts: self.world.cluster.nodes().flat_map(|node| take_starts(node)).collect(),
            ..Disturbance::default()
        };
        for (refetches, most_refetches) in episode.refetches(self.world.role) {
            let excuse = Disturbance { refetches, most_refetches, ..disturbance.clone() };
            self.world.recorder.write(&Entry::Disturbance(excuse));
        }
        self.world.recorder.write(&Entry::Disturbance(disturbance));
        self.health.conditions.is_calm.store(recovered, Relaxed);
        self.health.conditions.lacks_stores.store(false, Relaxed);
        sleep(CALM).await;
        recovered
    }

    async fn ensure_recovered(
        &mut self,
        faults: &[Fault],
        healed_at: u64,
        owes_signal: &mut bool,
    ) -> Result<()> {
        self.restart_the_dead(faults)?;
        for node in NODES {
            let (status, body) =
                self.world.node(node).get("/v1/health").await.with_context(|| format!("{node:?}"))?;
            ensure!(status == 200, "{node:?}: {body}");
        }
        timeout(RECOVERY / 6, self.world.cluster.nats.wait_until_ready())
            .await
            .context("JetStream is not healthy")??;
        timeout(RECOVERY / 6, self.world.cluster.wait_until_placed(3))
            .await
            .context("shards lack copies")??;
        if std::mem::take(owes_signal) {
            self.world.announce_shapes().await;
        }
        for node in self.world.cluster.serve.iter().chain(&self.world.cluster.edge) {
            self.world.shapes.ensure_in_force(&node.url()).await?;
        }
        ensure_current(&self.world.clients, self.world.postgres.end_of_log().await?).await?;
        let share = self.world.clients.share_at(healed_at, Query::is_noted);
        ensure!(share == 1.0, "only {:.0}% of the migrated tables' clients are current", share * 100.0);
        Ok(())
    }

    /// Restarts the nodes that have exited, as a supervisor would. An exit is a violation unless the node's disk
    /// had failed, and the node chose to exit.
    fn restart_the_dead(&mut self, faults: &[Fault]) -> Result<()> {
        for node in NODES {
            let Some(status) = self.world.node(node).exit_status() else { continue };
            let has_bad_disk =
                faults.contains(&Fault::FullDisk(node)) || faults.contains(&Fault::CorruptDisk(node));
            if !has_bad_disk || !crashes::is_orderly(status) {
                let log = self.world.node(node).log();
                let detail = format!(
                    "{node:?} ended with {status}: {:?}",
                    log.lines().rev().take(4).collect::<Vec<_>>()
                );
                self.world.violations.add(Kind::Crash, detail);
            }
            self.world.node(node).respawn()?;
        }
        Ok(())
    }

    /// A check of a path that never ran would prove nothing. The counts start again when an ingester restarts.
    async fn print_what_was_exercised(&self) {
        for name in ["source_streamed_transactions", "ingest_omitted_columns"] {
            let mut count = 0.0;
            for ingester in &self.world.cluster.ingest {
                count += ingester.metric(&format!("sharedview_{name}_total")).await.unwrap_or_default();
            }
            println!("{name}, since the ingesters last started: {count}");
        }
    }

    fn keep_logs(&mut self, folder: &Path) -> Result<()> {
        for node in NODES {
            let name = format!("{node:?}").to_lowercase().replace('(', "-").replace(')', "");
            let node = self.world.node(node);
            fs::copy(node.log_path(), folder.join(format!("{name}-port-{}.log", node.port())))?;
        }
        for edge in &self.world.cluster.edge {
            fs::copy(edge.log_path(), folder.join(format!("edge-port-{}.log", edge.port())))?;
        }
        for server in 0..3 {
            fs::copy(self.world.cluster.nats.log_path(server), folder.join(format!("nats-{server}.log")))?;
        }
        let logs = [self.world.former_postgres_logs.join("\n"), self.world.postgres.log()];
        Ok(fs::write(folder.join("postgres.log"), logs.join("\n"))?)
    }
}
