//! The run itself, second by second.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinHandle;

use super::Stage;
use super::cores::confine;
use super::faults::{Fault, Injected};
use super::health_checks::HealthChecks;
use crate::client::real::{RealClients, RealOutcome};
use crate::client::records::{Count, Progress, Request};
use crate::control::Peer;
use crate::histogram::Histogram;
use crate::meter::{GENERATOR, RemoteMeter};
use crate::model::overload::Overload;
use crate::model::phases::Phase;
use crate::model::profile::SECOND;
use crate::model::subscribers::Subscription;
use crate::postgres::Database;
use crate::report::{Counters, Sample, engine_bytes, engine_cores};
use crate::source::{Deadline, History, ProducerRequest};
use crate::{now, sleep_until};

/// How long the load goes on after the measured run, for each node that is killed then.
const FAILOVER_SECONDS: u32 = 8;
/// After the last write, the run ends once no client has received anything for this long, plus the longest delay
/// that was seen lately. A change that has not arrived by then is missing.
const QUIET: i64 = 5 * SECOND / 2;
const LONGEST_DRAIN: i64 = 60 * SECOND;
/// The phases begin once the engine uses only this share of the cores that it did while the clients arrived.
const QUIET_SHARE: f64 = 0.2;
const LONGEST_SETTLING: i64 = 120 * SECOND;

pub struct Conducted {
    pub start: i64,
    /// One for each second of the phases, and one at their end.
    pub phases: Vec<Sample>,
    pub samples: Vec<Sample>,
    pub injected: Vec<Injected>,
    /// See [`Failovers::silences`](crate::client::timings::Failovers::silences).
    pub silences: Vec<(u16, Range<i64>)>,
    pub history: History,
    pub last: Progress,
    pub counters: Counters,
    pub new_nodes_share: Option<f64>,
    pub source_connections: Option<i64>,
    pub real: RealOutcome,
}

/// The source, while it commits the load's writes.
struct Writing {
    task: JoinHandle<Result<(History, Option<Peer>)>>,
    until: Deadline,
    /// The most milliseconds by which the log producer has been late with a write, since this was last reset.
    lateness: Arc<AtomicU64>,
}

/// Ends when the process is first told to stop. The second time, the process ends.
fn stop_signal() -> Result<JoinHandle<()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(tokio::spawn(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        eprintln!("stopping, to report on the run so far: a second signal ends it at once");
        tokio::spawn(async move {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
            std::process::exit(1)
        });
    }))
}

impl Stage {
    pub(super) async fn tell_workers(&mut self, request: &Request) -> Progress {
        self.deployment.note_deaths();
        self.workers.tell(request).await
    }

    /// Makes a request of the workers, and reads the meters.
    pub(super) async fn sample(&mut self, request: &Request) -> Sample {
        let progress = self.tell_workers(request).await;
        self.read_meters(progress).await
    }

    pub(super) async fn read_meters(&mut self, progress: Progress) -> Sample {
        let mut processes = self.deployment.processes();
        processes.extend(self.database.iter().flat_map(|database| database.processes()));
        processes.extend(self.children.iter().map(|(role, child)| (role.to_string(), child.pid())));
        processes.push(("writers".into(), std::process::id()));
        let (at, here) = (now(), self.meter.read(&processes, &self.deployment.folders()));
        let remote = futures::future::join_all(self.meters.iter_mut().map(RemoteMeter::read)).await;
        Sample::new(at, [here].into_iter().chain(remote.into_iter().cloned()).collect(), progress)
    }

    /// Picks `count` subscriptions, taking each kind in turn.
    pub(super) fn some_subscriptions(&self, count: usize) -> Vec<Subscription> {
        let all = &self.load.subscribers.subscriptions;
        let kinds: Vec<_> = all.chunk_by(Subscription::is_same_kind).collect();
        let pick = |(index, kind): (usize, &&[Subscription])| kind[index * kind.len() / count];
        kinds.iter().cycle().take(count).enumerate().map(pick).collect()
    }

    fn start_writing(&mut self, from: i64, until: i64) -> Result<Writing> {
        let (until, lateness) = (Deadline::new(until), Arc::<AtomicU64>::default());
        if let Some(database) = &self.database {
            let writing = database.write(self.load.clone(), from, until.clone());
            return Ok(Writing { task: tokio::spawn(async { Ok((writing.await?, None)) }), until, lateness });
        }
        let mut producer = self.producer.take().context("no source")?;
        let (planned, deadline, latest) = (until.at(), until.clone(), lateness.clone());
        let task = tokio::spawn(async move {
            producer.send(&ProducerRequest::Write { from, until: planned }).await?;
            let mut history = History::default();
            while let Some(part) = producer.receive::<Option<History>>().await? {
                latest.fetch_max(part.lateness.quantile(1.0).unwrap_or(0.0) as u64, Relaxed);
                history.append(part);
                if deadline.at() < planned {
                    producer.send(&ProducerRequest::Stop).await?;
                }
            }
            Ok((history, Some(producer)))
        });
        Ok(Writing { task, until, lateness })
    }

    /// Waits until the engine has finished the work that the clients' arrival left it, which would count as its idle cost.
    pub(super) async fn await_quiet(&mut self, gathering: &[Sample]) {
        let [first, .., last] = gathering else { return };
        let (began, quiet) = (now(), engine_cores(first, last).map(|cores| cores * QUIET_SHARE));
        let mut earlier = self.sample(&Request::Progress).await;
        while now() - began < LONGEST_SETTLING {
            sleep_until(now() + 3 * SECOND).await;
            let later = self.sample(&Request::Progress).await;
            if engine_cores(&earlier, &later) <= quiet {
                return;
            }
            earlier = later;
        }
        self.say("the engine is still busy with no load, so the phases' costs will be too low".into());
    }

    /// Takes the clients through the phases, which begin with the first write.
    async fn conduct_phases(&mut self, from: i64, stop: &JoinHandle<()>) -> Result<Vec<Sample>> {
        let (profile, mut samples) = (self.load.profile.clone(), Vec::new());
        if !profile.has_phases {
            return Ok(samples);
        }
        self.tell_workers(&Request::Phase(Some(Phase::Idle))).await;
        self.tell_workers(&Request::Begin).await;
        for second in 0..=profile.phases().len() as u32 * Phase::SECONDS {
            sleep_until(from + i64::from(second) * SECOND).await;
            ensure!(!stop.is_finished(), "stopped before the measured run");
            let phase = profile.phase_at(second).unwrap_or(Phase::Idle);
            samples.push(self.sample(&Request::Phase(Some(phase))).await);
        }
        Ok(samples)
    }

    /// Gives each part its cores for a second of the run. The log producer stands for Postgres, and must keep its
    /// schedule, so it is not held with the engine.
    fn divide_cores(&self, second: u32) -> Result<()> {
        let cores = &self.cores;
        if second == 0 {
            let postgres = self.database.iter().flat_map(Database::processes).map(|(_, pid)| pid);
            confine(postgres.chain([std::process::id()]), &cores.source)?;
            // The workers come first.
            for (index, (role, child)) in self.children.iter().enumerate() {
                let is_worker = *role == GENERATOR;
                confine(
                    [child.pid()],
                    if is_worker { cores.of_worker(index, self.workers.all.len()) } else { &cores.source },
                )?;
            }
        }
        let engine = self.deployment.processes().into_iter().map(|(_, pid)| pid);
        match self.load.profile.overload_in(second) {
            Some(Overload::Cores) => {
                confine(engine, &cores.engine[..Overload::FEW_CORES.min(cores.engine.len())])
            }
            Some(Overload::SlowNode) => {
                let (few, rest) = cores.with_a_slow_node(self.deployment.serve.len());
                let slow = self.deployment.serve.last().and_then(|node| node.pid());
                confine(engine.filter(|pid| Some(*pid) != slow), rest)?;
                confine(slow, few)
            }
            _ => confine(engine, &cores.engine),
        }
    }

    /// Does what an overload needs done in this second. `relayed` keeps what each node had sent 5 s before
    /// a new one must have its share, and when that is due the share is returned.
    async fn conduct_overload(&mut self, second: u32, relayed: &mut Vec<f64>) -> Result<Option<f64>> {
        match self.load.profile.overload {
            Some(it @ Overload::Surge) if [it.seconds().start, it.seconds().end].contains(&second) => {
                self.tell_workers(&Request::Surge(second == it.seconds().start)).await;
            }
            Some(it @ (Overload::NewNode | Overload::NewEdge)) if second == it.seconds().end => {
                self.deployment.newcomer(it).context("there is no such node")?.respawn()?;
            }
            Some(it @ (Overload::NewNode | Overload::NewEdge)) if second + 5 == it.recovered_by() => {
                *relayed = self.deployment.sent_by_role_of(it).await;
            }
            Some(it @ (Overload::NewNode | Overload::NewEdge)) if second == it.recovered_by() => {
                let later = self.deployment.sent_by_role_of(it).await;
                let sent = Vec::from_iter(later.iter().zip(relayed).map(|(later, earlier)| later - *earlier));
                let mean = sent.iter().sum::<f64>() / sent.len() as f64;
                return Ok(sent.last().filter(|_| mean > 0.0).map(|last| last / mean));
            }
            Some(it @ Overload::Outage)
                if [it.seconds().start + 1, it.seconds().end - 1].contains(&second) =>
            {
                let database = self.database.as_mut().context("an outage needs Postgres")?;
                database.set_running(second > it.seconds().start + 1).await?;
            }
            _ => {}
        }
        Ok(None)
    }

    /// The seconds of the run at which faults strike, and how many seconds it has in all.
    fn plan_faults(&self) -> (Vec<(u32, Fault)>, u32) {
        let (seconds, faults) = (self.load.profile.seconds, self.options.faults());
        if self.load.profile.overload.is_some() {
            return (Vec::new(), seconds);
        }
        let roles = [(Fault::KillServe, &self.deployment.serve), (Fault::KillEdge, &self.deployment.edge)];
        let kills = roles.iter().filter(|(_, nodes)| nodes.len() > 1).map(|(kill, _)| *kill);
        let kills = Vec::from_iter((seconds..).step_by(FAILOVER_SECONDS as usize).zip(kills));
        if let Some(&(last, _)) = kills.last().filter(|_| faults.is_empty()) {
            return (kills, last + FAILOVER_SECONDS);
        }
        // When the nodes are on other machines, whoever started them must kill one.
        if faults.is_empty() && self.deployment.nodes.len() > 1 {
            return (Vec::new(), seconds + FAILOVER_SECONDS);
        }
        ((Fault::STRIKES_AT..).step_by(self.options.fault_seconds() as usize).zip(faults).collect(), seconds)
    }

    pub(super) async fn conduct(&mut self) -> Result<Conducted> {
        let subscriptions = self.some_subscriptions(self.options.real_clients);
        let secret = self.options.hosts.secret.as_deref();
        let columns = self.load.profile.listed_columns();
        let start_real = || RealClients::start(self.deployment.nodes[0], secret, columns, subscriptions);
        let real = (self.options.real_clients > 0).then(start_real).transpose()?;
        let (faults, seconds) = self.plan_faults();
        // If a meter is late at second 0, its last reading is used. Without this one, that would charge the
        // first syncs' CPU to the run.
        self.sample(&Request::Progress).await;
        self.divide_cores(0)?;
        let (from, stop) = (now() + SECOND / 2, stop_signal()?);
        let start = from + self.load.profile.lead_in();
        let end = start / SECOND + 1 + i64::from(self.load.profile.seconds);
        self.say(format!("the measured run is over by {end}, in seconds since 1970"));
        let mut checks = self.start_health_checks(start, &faults)?;
        let writing = self.start_writing(from, start + i64::from(seconds) * SECOND)?;
        let phases = self.conduct_phases(from, &stop).await?;
        let begin = if phases.is_empty() { Request::Begin } else { Request::Phase(None) };
        let (mut samples, mut injected) = (Vec::new(), Vec::<Injected>::new());
        let (mut counted, mut source_connections) = (Vec::new(), None);
        let (mut relayed, mut new_nodes_share) = (Vec::new(), None);
        for second in 0..=seconds {
            sleep_until(start + i64::from(second) * SECOND).await;
            samples.push(self.sample(if second == 0 { &begin } else { &Request::Progress }).await);
            new_nodes_share = new_nodes_share.or(self.conduct_overload(second, &mut relayed).await?);
            self.divide_cores(second)?;
            self.show(second, &samples, &writing);
            if let Some(unhealthy) = checks.take_unhealthy() {
                self.tell_workers(&Request::Unhealthy(unhealthy)).await;
            }
            if let Some(silent) = checks.take_change() {
                self.say(format!("{} nodes are silent", silent.len()));
                self.tell_workers(&Request::Silent(silent)).await;
            }
            if let Some(current) = injected.last_mut() {
                current.nodes_failed = checks.failed_since(current.at);
            }
            let is_stopped = second > 0 && stop.is_finished();
            if second == self.load.profile.seconds || is_stopped && counted.is_empty() {
                counted = self.deployment.counters().await;
                if let Some(database) = &self.database {
                    source_connections = database.engine_connections().await.ok();
                }
            }
            if is_stopped {
                writing.until.bring_forward(now());
                break;
            }
            if let Some((_, fault)) = faults.iter().find(|(at, _)| *at == second) {
                self.say(format!("{fault:?}"));
                injected.push(fault.inject(&mut self.deployment, self.database.as_mut()).await?);
            }
            if let Some(index) =
                faults.iter().position(|(at, _)| at + Fault::HEALS_AT - Fault::STRIKES_AT == second)
            {
                injected[index].heal(&mut self.deployment).await?;
            }
            // The writers can have ended this early only by failing.
            if second + 1 < seconds
                && writing.task.is_finished()
                && now() < start + i64::from(seconds) * SECOND
            {
                break;
            }
        }
        self.tell_workers(&Request::End).await;
        let (history, producer) = writing.task.await??;
        self.producer = producer;
        let lately = samples.iter().rev().take(10).filter_map(|sample| sample.progress.lag.quantile(1.0));
        let last = self.drain(QUIET + (lately.fold(0.0, f64::max) * 1e3) as i64).await?;
        // Checking the run takes every core.
        confine(
            self.children.iter().map(|(_, child)| child.pid()).chain([std::process::id()]),
            &self.cores.all,
        )?;
        // For a node that has since been killed, the counters from before the kill are used.
        let nodes = self.deployment.counters().await.into_iter().zip(counted);
        let mut counters = Counters::new();
        for (series, value) in nodes.filter_map(|(now, before)| now.or(before)).flatten() {
            *counters.entry(series).or_default() += value;
        }
        let real = match real {
            Some(real) => real.finish().await?,
            None => RealOutcome::default(),
        };
        // A deployment excuses nobody's wait.
        let is_planned = |time: i64| {
            injected.iter().rfind(|it| it.at <= time).is_none_or(|it| it.fault == Fault::RollingDeployment)
        };
        let silences = checks.silences.into_iter().filter(|(_, time)| !is_planned(time.start)).collect();
        Ok(Conducted {
            start,
            phases,
            samples,
            injected,
            silences,
            history,
            last,
            counters,
            new_nodes_share,
            source_connections,
            real,
        })
    }

    /// It also says when to cause each fault that is left to somebody else.
    fn start_health_checks(&self, start: i64, faults: &[(u32, Fault)]) -> Result<HealthChecks> {
        if self.options.hosts.nodes.is_empty() {
            return Ok(HealthChecks::default());
        }
        for (second, fault) in faults.iter().filter(|(_, fault)| fault.is_outside()) {
            let from = start / SECOND + i64::from(*second);
            let until = from + i64::from(self.options.fault_seconds() - Fault::STRIKES_AT);
            self.say(format!("cause {fault:?} after {} and have it over by {until}", from + 2));
        }
        HealthChecks::start(&self.deployment.nodes, self.deployment.certificate.as_deref())
    }

    async fn drain(&mut self, quiet: i64) -> Result<Progress> {
        let began = now();
        let mut changed = (0, began);
        loop {
            sleep_until(now() + SECOND / 10).await;
            let progress = self.tell_workers(&Request::Progress).await;
            if progress.behind + progress.opening() > 0 || progress.get(Count::Rows) != changed.0 {
                changed = (progress.get(Count::Rows), now());
            }
            if now() - changed.1 > quiet || now() - began > LONGEST_DRAIN {
                return Ok(progress);
            }
        }
    }

    fn show(&self, second: u32, samples: &[Sample], writing: &Writing) {
        let window = &samples[samples.len().saturating_sub(6)..];
        let ([first, .., last], 0) = (window, second % 5) else { return };
        let deliveries = last.progress.get(Count::Deliveries) - first.progress.get(Count::Deliveries);
        let p99 = |times: fn(&Progress) -> &Histogram| {
            Histogram::merged(window[1..].iter().map(|it| times(&it.progress)))
                .quantile(0.99)
                .unwrap_or(f64::NAN)
        };
        let lateness = writing.lateness.swap(0, Relaxed);
        let producer = if self.database.is_none() {
            format!(" (the producer was up to {lateness} ms late)")
        } else {
            String::new()
        };
        self.say(format!(
            "second {second}: {} current, {} behind, {:.0} deliveries/s, p99 {:.0} ms from due to socket{producer} \
             and {:.0} ms in the generator, {:.1} cores, {:.2} GiB",
            last.progress.current,
            last.progress.behind,
            deliveries as f64 * 1e6 / (last.at - first.at) as f64,
            p99(|it| &it.lag),
            p99(|it| &it.own),
            engine_cores(first, last).unwrap_or(f64::NAN),
            engine_bytes(last).unwrap_or(f64::NAN) / f64::from(1 << 30),
        ));
    }
}
