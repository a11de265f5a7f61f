//! The engine's CPU for each thing that the agents of [a support desk](crate::desk) do.

use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use kestrel::histogram::Histogram;
use kestrel::{now, sleep_until};
use nix::sys::signal::{Signal, kill};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;
use serde_json::Value;
use sv_testbed::{Engine, EngineOptions, Postgres, Scratch};
use tokio_postgres::Client;

use crate::desk::agent::{Agent, Screen};
use crate::desk::queries::{first_screen, further};
use crate::desk::writes::{COMMITS_PER_SECOND, write};
use crate::desk::{self, SHAPES, TOKEN_KEY, Tenant};
use crate::options::{Options, Scenario, or_default};
use crate::report::{Report, figure};

/// So many agents do the same thing at once, and so many are checked at once.
const AT_ONCE: usize = 4;
/// The engine counts as idle once it has used less than a tenth of a core for this long.
const IDLE_SAMPLE: i64 = 60_000;

struct Desk<'a> {
    options: &'a Options,
    tenants: Vec<Tenant>,
    agents: Vec<Arc<Agent>>,
    /// The first also writes.
    connections: Vec<Client>,
    cpu_clock: ClockId,
    engine: Engine,
    _postgres: (Postgres, Scratch),
}

/// What some of one unit of work cost together.
struct Cost {
    unit: String,
    tenants: &'static str,
    count: u64,
    cpu_ms: f64,
    /// How many statements read rows from Postgres.
    reads: f64,
    waits: Histogram,
}

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    let largest = or_default(&options.sizes, &[if options.quick { 50_000 } else { 500_000 }])[0];
    let desk = Desk::start(Tenant::all(largest), options).await?;
    let baseline = options.baseline.as_ref().map(std::fs::read).transpose()?;
    let baseline: Value = baseline.map_or(Ok(Value::Null), |json| serde_json::from_slice(&json))?;
    let show = |report: &mut Report, cost: Cost, share: Option<f64>| cost.show(report, &baseline, share);

    for class in Tenant::CLASSES {
        let (first, rest): (Vec<_>, Vec<_>) = desk.of(class).partition(|it| it.id == it.tenant.base());
        for (unit, agents, share) in [("tenant's first", first, None), ("first screen", rest, Some(0.25))] {
            let sign_in = |agent: &Arc<Agent>| {
                agent.connect();
                first_screen(agent.id).into_iter().for_each(|query| agent.screen.lock().open(query));
            };
            show(report, desk.each((unit, class), &agents, sign_in).await?, share);
        }
    }
    desk.check(&desk.agents, usize::MAX, report).await?;

    for class in Tenant::CLASSES {
        let (agents, mut all) = (Vec::from_iter(desk.of(class)), Cost::new("further query", class));
        for (kind, (name, _)) in further(&desk.tenants[0], 0).into_iter().enumerate() {
            let open =
                |it: &Arc<Agent>| it.screen.lock().open(further(&it.tenant, it.id).swap_remove(kind).1);
            let cost = desk.each((name, class), &agents, open).await?;
            (all.count, all.cpu_ms) = (all.count + cost.count, all.cpu_ms + cost.cpu_ms);
            all.reads += cost.reads;
            all.waits.merge(&cost.waits);
            show(report, cost, None);
            desk.check(&agents, 1, report).await?;
            agents
                .iter()
                .filter(|it| !(it.id as usize + kind).is_multiple_of(3))
                .for_each(|it| it.screen.lock().close_last());
        }
        show(report, all, Some(0.25));
    }

    // The first change to a window costs more than later ones.
    desk.deliver("warming up", &desk.tenants, 0).await?;
    show(report, desk.deliver("delivery", &desk.tenants, 1).await?, Some(0.5));
    desk.check(&desk.agents, usize::MAX, report).await?;

    desk.agents.iter().for_each(|agent| agent.screen.lock().disconnect());
    // An engine may work out what an agent misses while they are away, or only when they resume.
    let writes = write(&desk.connections[0], &desk.tenants, 3 * COMMITS_PER_SECOND, 2);
    let absence = async { writes.await.map(|()| vec![0; desk.agents.len()]) };
    show(report, desk.measure(("absence", "all"), absence).await?, None);
    for class in Tenant::CLASSES {
        show(
            report,
            desk.each(("resume", class), &Vec::from_iter(desk.of(class)), Agent::connect).await?,
            Some(1.0),
        );
    }
    desk.check(&desk.agents, usize::MAX, report).await?;

    for class in Tenant::CLASSES {
        let tenant = desk.tenants.iter().find(|tenant| tenant.class == class).context("no such tenant")?;
        let everybody = Vec::from_iter(desk.of(class).filter(|it| it.tenant.id == tenant.id));
        for (whom, agents) in [("one", &everybody[..1]), ("all", &everybody[..])] {
            for (verb, is_granted) in [("grant", true), ("revoke", false)] {
                let unit = format!("{verb} to {whom}");
                let cost = desk.measure((&unit, class), desk.change_access(agents, is_granted)).await?;
                show(report, cost, is_granted.then_some(0.25));
                desk.check(agents, usize::MAX, report).await?;
            }
        }
    }

    let largest = Vec::from_iter(desk.agents.iter().filter(|it| it.tenant.id == desk.tenants[0].id).cloned());
    let changes = async {
        for is_granted in [true, false, true, false] {
            sleep_until(now() + 300_000).await;
            desk.change_access(&largest, is_granted).await?;
        }
        Ok(())
    };
    let (others, ()) = tokio::try_join!(desk.deliver("beside grants", &desk.tenants[1..], 3), changes)?;
    let p99 = others.waits.quantile(0.99).unwrap_or(f64::INFINITY);
    report.target(
        format!("tenants: the others' p99 is {p99:.0} ms while the largest tenant's access changes"),
        p99 <= 100.0,
    );
    show(report, others, None);
    desk.check(&desk.agents, usize::MAX, report).await?;
    println!("the engine's peak memory was {} MiB", desk.engine.peak_memory_bytes()? >> 20);
    Ok(())
}

impl Cost {
    fn new(unit: &str, tenants: &'static str) -> Cost {
        Cost { unit: unit.into(), tenants, count: 0, cpu_ms: 0.0, reads: 0.0, waits: Histogram::default() }
    }

    /// `share` is how much of the baseline's CPU it may take.
    fn show(&self, report: &mut Report, baseline: &Value, share: Option<f64>) {
        let (Cost { unit, tenants, .. }, each) = (self, 1e3 * self.cpu_ms / self.count as f64);
        let mut rows = baseline["rows"].as_array().into_iter().flatten();
        let earlier = rows.find(|row| row["unit"] == **unit && row["tenants"] == *tenants);
        let ratio = earlier.and_then(|row| row["cpu_us_each"].as_f64()).map(|earlier| each / earlier);
        let wait = |quantile| figure(self.waits.quantile(quantile).unwrap_or(f64::INFINITY));
        let cells = [
            ("unit", unit.as_str().into()),
            ("tenants", (*tenants).into()),
            ("count", self.count.into()),
            ("cpu_us_each", figure(each)),
            ("reads_each", figure(self.reads / self.count as f64)),
            ("p50_ms", wait(0.5)),
            ("p99_ms", wait(0.99)),
            ("of_baseline", figure(ratio.unwrap_or(f64::INFINITY))),
        ];
        report.row(Scenario::Tenants, &cells);
        if let Some((ratio, share)) = ratio.zip(share) {
            report.target(
                format!(
                    "tenants: {unit} ({tenants}) takes {ratio:.2} of the baseline's CPU, and may take {share}"
                ),
                ratio <= share,
            );
        }
    }
}

impl<'a> Desk<'a> {
    async fn start(tenants: Vec<Tenant>, options: &'a Options) -> Result<Desk<'a>> {
        let (postgres, scratch) = (desk::load(&tenants).await?, Scratch::new("desk")?);
        std::fs::write(scratch.join("shapes.toml"), SHAPES)?;
        let (binary, arguments) = (options.engine.clone(), options.engine_argument.clone());
        let flags = EngineOptions { binary, arguments, ..Default::default() }
            .flag("--database-url", postgres.url())
            .flag("--secret", "a-secret-of-sixteen-bytes")
            .flag("--jwt-secret", TOKEN_KEY)
            .flag("--shapes", scratch.join("shapes.toml").display());
        let engine = Engine::start_with(flags).await?;
        let ids = tenants.iter().flat_map(|it| (it.base()..it.base() + it.agents).map(move |id| (*it, id)));
        Ok(Desk {
            options,
            agents: ids.map(|(tenant, id)| Agent::new(tenant, id, engine.port())).collect::<Result<_>>()?,
            tenants,
            connections: stream::iter(0..AT_ONCE).then(|_| postgres.connect()).try_collect().await?,
            cpu_clock: clock_getcpuclockid(Pid::from_raw(engine.pid().context("no engine")? as i32))?,
            engine,
            _postgres: (postgres, scratch),
        })
    }

    fn of(&self, class: &str) -> impl Iterator<Item = Arc<Agent>> {
        self.agents.iter().filter(move |agent| agent.tenant.class == class).cloned()
    }

    /// The engine's CPU so far in milliseconds, once it is idle.
    async fn cpu_when_idle(&self) -> Result<f64> {
        let cpu = || anyhow::Ok(std::time::Duration::from(self.cpu_clock.now()?).as_secs_f64() * 1e3);
        let deadline = now() + self.options.patience();
        loop {
            let before = cpu()?;
            sleep_until(now() + IDLE_SAMPLE).await;
            if (cpu()? - before) * 1e3 < IDLE_SAMPLE as f64 / 10.0 || now() > deadline {
                return cpu();
            }
        }
    }

    /// The work returns how long each of its units waited.
    async fn measure(
        &self,
        (unit, class): (&str, &'static str),
        work: impl Future<Output = Result<Vec<i64>>>,
    ) -> Result<Cost> {
        let mut cost = Cost::new(unit, class);
        let perf = self.options.profiles.as_ref().map(|folder| {
            let file = folder.join(format!("{unit}-{class}.perf").replace([' ', '\''], "-"));
            let pid = self.engine.pid().unwrap_or_default().to_string();
            Command::new("perf")
                .args(["record", "-F", "1999", "-g", "-p", &pid, "-o"])
                .arg(file)
                .stderr(Stdio::null())
                .spawn()
        });
        let perf = perf.transpose()?;
        sleep_until(now() + perf.as_ref().map_or(0, |_| 400_000)).await;
        let reads = || self.engine.metric("sharedview_source_reads_total");
        let (earlier_reads, before) = (reads().await?, self.cpu_when_idle().await?);
        work.await?.into_iter().for_each(|wait| cost.waits.record(wait));
        (cost.cpu_ms, cost.count) = (self.cpu_when_idle().await? - before, cost.waits.count());
        cost.reads = reads().await? - earlier_reads;
        if let Some(mut perf) = perf {
            kill(Pid::from_raw(perf.id() as i32), Signal::SIGINT)?;
            perf.wait()?;
        }
        Ok(cost)
    }

    async fn wait_for(&self, agent: &Agent, is_done: impl Fn(&Screen) -> bool) -> Result<()> {
        let deadline = now() + i64::from(self.options.sync_patience) * 1_000_000;
        while !is_done(&agent.screen.lock()) {
            if let Some(failure) = &agent.screen.lock().failure {
                bail!("agent {}: {failure}", agent.id);
            } else if now() > deadline {
                bail!("agent {} is still waiting", agent.id);
            }
            sleep_until(now() + 1_000).await;
        }
        Ok(())
    }

    /// Each agent does something, and waits for the rows.
    async fn each(
        &self,
        name: (&str, &'static str),
        agents: &[Arc<Agent>],
        act: impl Fn(&Arc<Agent>),
    ) -> Result<Cost> {
        let one = async |agent| {
            let began = now();
            act(agent);
            self.wait_for(agent, Screen::is_ready).await.map(|()| now() - began)
        };
        self.measure(name, stream::iter(agents).map(one).buffer_unordered(AT_ONCE).try_collect()).await
    }

    async fn deliver(&self, unit: &str, tenants: &[Tenant], seed: u64) -> Result<Cost> {
        let agents = || self.agents.iter().filter(|agent| tenants.iter().any(|it| it.id == agent.tenant.id));
        let take = || {
            let screens = agents().map(|agent| agent.screen.lock());
            screens
                .map(|mut it| (std::mem::take(&mut it.deliveries), std::mem::take(&mut it.latencies)))
                .collect()
        };
        let _: Vec<_> = take();
        let writes =
            write(&self.connections[0], tenants, self.options.seconds().min(8) * COMMITS_PER_SECOND, seed);
        let mut cost = self.measure((unit, "all"), async { writes.await.map(|()| Vec::new()) }).await?;
        for (deliveries, latencies) in take() {
            cost.count += deliveries;
            latencies.into_iter().for_each(|wait| cost.waits.record(wait));
        }
        Ok(cost)
    }

    /// In one commit, the agents join or leave their tenant's last team, which has a quarter of its conversations.
    async fn change_access(&self, agents: &[Arc<Agent>], is_granted: bool) -> Result<Vec<i64>> {
        let team = agents[0].tenant.base() + 3;
        let rows = Vec::from_iter(agents.iter().map(|agent| format!("({}, {team})", agent.id))).join(", ");
        let sql = match is_granted {
            true => format!("INSERT INTO members VALUES {rows}"),
            false => format!("DELETE FROM members WHERE team_id = {team}"),
        };
        let (began, mut waits) = (now(), Vec::new());
        self.connections[1].batch_execute(&sql).await?;
        for agent in agents {
            self.wait_for(agent, |screen| screen.changed_at > began && screen.is_ready()).await?;
            waits.push(agent.screen.lock().changed_at - began);
        }
        Ok(waits)
    }

    /// Holds so many of each agent's last queries against Postgres, while nothing is being written.
    async fn check(&self, agents: &[Arc<Agent>], last: usize, report: &mut Report) -> Result<()> {
        let share = async |(turn, postgres): (usize, &Client)| {
            let (mut rows, mut flaws, mut deadline) = (0, Vec::new(), None);
            for agent in agents.iter().skip(turn).step_by(AT_ONCE) {
                self.wait_for(agent, Screen::is_ready).await?;
                let queries = agent.screen.lock().queries();
                for query in queries.iter().rev().take(last) {
                    let answer = query.answer(postgres, &agent.tenant, agent.id).await?;
                    rows += answer.values().map(|rows| rows.len() as u64).sum::<u64>();
                    // The last changes may still be on their way.
                    while agent.screen.lock().shown(query) != answer {
                        if now() > *deadline.get_or_insert(now() + self.options.patience()) {
                            flaws.push(format!(
                                "agent {}: {} is not Postgres's answer",
                                agent.id,
                                query.url()
                            ));
                            break;
                        }
                        sleep_until(now() + 10_000).await;
                    }
                }
            }
            anyhow::Ok((rows, flaws))
        };
        let shares = futures::future::try_join_all(self.connections.iter().enumerate().map(share)).await?;
        let (rows, flaws): (Vec<u64>, Vec<Vec<String>>) = shares.into_iter().unzip();
        report.checked(agents.len(), rows.iter().sum(), flaws.concat());
        Ok(())
    }
}
