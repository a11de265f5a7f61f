//! Runs a real cluster under load and seeded faults, and has the checker judge what its clients saw.

mod access;
mod articles;
mod cards;
mod crashes;
mod disk;
mod documents;
mod everyday;
mod handover;
mod health;
mod lookalikes;
mod losses;
mod machine;
mod plan;
mod power;
mod promotion;
mod restore;
mod role;
mod round;
mod screens;
mod timetable;
mod violations;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sv_checker::{Capture, Entry, Limits, Nodes, Recorder};
use sv_testbed::PostgresOptions;

use crate::plan::Fault;
use crate::role::Role;
use crate::round::{Outcome, RECOVERY};
use crate::timetable::Timetable;
use crate::workload::Workload;

/// How much longer than a change a first sync may take.
const FIRST_SYNC: Duration = Duration::from_secs(8);

/// `run` does it all on this machine. The other commands are its parts, for a cluster that runs elsewhere.
#[derive(Parser)]
enum Command {
    /// Rounds of faults, each on a fresh cluster.
    Run(Campaign),
    /// Creates the workload's tables.
    Populate {
        database_url: String,
        #[command(flatten)]
        workload: Workload,
    },
    /// Writes to the tables, and records their history. Start it before the clients.
    Write {
        database_url: String,
        #[command(flatten)]
        part: Part,
    },
    /// Runs the clients, and records what they see. Let it run for longer than the writes.
    Read {
        /// The URLs of the serve nodes, such as http://127.0.0.1:3000. Each request goes to one of them at random.
        #[arg(required = true)]
        nodes: Vec<String>,
        #[command(flatten)]
        part: Part,
    },
    /// Judges the record in a folder. README.md says how to note faults in it.
    Judge {
        record: PathBuf,
        #[command(flatten)]
        latency: Latency,
    },
}

#[derive(Args)]
struct Part {
    #[arg(long)]
    record: PathBuf,
    #[arg(long)]
    seconds: u64,
    #[command(flatten)]
    workload: Workload,
}

#[derive(Args)]
struct Latency {
    /// The longest that a change may take while nothing is wrong.
    #[arg(long, default_value_t = 2000)]
    latency_ms: u64,
    /// Counts a round even if the machine could not keep up its commits. Its nodes may then refuse requests, and
    /// take a minute over a first sync.
    #[arg(long)]
    any_load: bool,
}

impl Latency {
    fn limits(&self) -> Limits {
        let latency = Duration::from_millis(self.latency_ms);
        let first_sync = Some(if self.any_load { RECOVERY } else { latency + FIRST_SYNC });
        Limits { latency, first_sync, allows_refusals: self.any_load }
    }
}

#[derive(Args)]
struct Campaign {
    /// The seed of the first round. Each further round has the next one.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    rounds: u64,
    /// How many faults each round has.
    #[arg(long, default_value_t = 20)]
    faults: usize,
    /// How often a single process is replaced by its standby, in a round of its own after each seed's cluster. The
    /// kind of these faults is `Handover`.
    #[arg(long, default_value_t = 4)]
    handovers: usize,
    /// In place of a seed's rounds, cuts the power of a cluster's machines by a fixed timetable, and then that of a
    /// single process as often as `--handovers` says.
    #[arg(long)]
    power_cuts: bool,
    /// The most faults at one time.
    #[arg(long, default_value_t = 4)]
    overlap: usize,
    /// Only kinds of fault that contain one of these, such as `Disk,Kill Store` or `Everyday` or `rails_`. Each
    /// seed ends with a round of the requests and faults behind past bugs, whose kinds begin with `Awkward`.
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Leaves out these kinds. The other faults that a seed draws stay the same without `Everyday`.
    #[arg(long, value_delimiter = ',')]
    without: Vec<String>,
    /// The engine's database role. The default is `reader` for every third seed, `owner` for every fifth of
    /// the others, and otherwise `superuser`.
    #[arg(long)]
    role: Option<Role>,
    /// Where the record and logs of a failed round are kept.
    #[arg(long, default_value = "target/faults")]
    out: PathBuf,
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    latency: Latency,
}

impl Campaign {
    async fn run(&self) -> Result<()> {
        let (mut counts, mut failed) = (BTreeMap::<String, usize>::new(), Vec::new());
        for seed in self.seed..self.seed + self.rounds {
            println!("--- seed {seed}");
            match self.rounds_of(seed).await {
                Ok(faults) => faults.into_iter().for_each(|kind| *counts.entry(kind).or_default() += 1),
                Err(error) => {
                    println!("seed {seed} FAILED: {error:#}");
                    failed.push(seed);
                }
            }
        }
        println!("{} faults in rounds that passed: {counts:?}", counts.values().sum::<usize>());
        ensure!(failed.is_empty(), "seeds {failed:?} failed; see {}", self.out.display());
        Ok(())
    }

    fn is_chosen(&self, kind: &str) -> bool {
        let among = |words: &[String]| words.iter().any(|word| kind.contains(word));
        (self.only.is_empty() || among(&self.only)) && !among(&self.without)
    }

    /// Returns the kinds of the faults that were done.
    async fn rounds_of(&self, seed: u64) -> Result<Vec<String>> {
        let (role, version) = (self.role.unwrap_or(Role::of_seed(seed)), PostgresOptions::default().version);
        println!("Postgres {version}, as a {role:?}");
        let wanted = |fault: Fault| self.is_chosen(&fault.kind()) && fault.is_possible(role, version);
        let [mut first, mut awkward, mut machines]: [Timetable; 3] = Default::default();
        if self.power_cuts {
            first = timetable::power_cuts();
            first.episodes.retain(|episode| episode.faults.iter().copied().all(wanted));
            if self.latency.any_load {
                (first.period, first.excused_for) = Default::default();
            }
        } else {
            first.episodes = plan::draw(seed, self.faults, self.overlap, wanted);
            let if_chosen = |(name, episode): (&str, plan::Episode)| {
                let is_possible = episode.faults.iter().all(|fault| fault.is_possible(role, version));
                (is_possible && self.is_chosen(&format!("Awkward {name}"))).then_some(episode)
            };
            awkward.episodes = timetable::awkward().into_iter().filter_map(if_chosen).collect();
            machines.episodes =
                timetable::machines().into_iter().chain(timetable::links()).filter_map(if_chosen).collect();
        }
        let (has_handovers, limits) =
            (self.handovers > 0 && self.is_chosen("Handover"), self.latency.limits());
        let cluster_round = async |name: String, workload, timetable: &Timetable| {
            let timed = timetable
                .episodes
                .iter()
                .filter(|episode| episode.allowance(self.workload.edges).is_some())
                .count();
            println!("delays are judged in {timed} of {} episodes", timetable.episodes.len());
            self.round(&name, async |folder| {
                round::run(workload, role, timetable, seed, limits, folder).await
            })
            .await
        };
        let mut faults = Vec::new();
        if !first.episodes.is_empty()
            || !has_handovers && awkward.episodes.is_empty() && machines.episodes.is_empty()
        {
            faults.extend(cluster_round(format!("seed-{seed}"), self.workload, &first).await?);
        }
        if has_handovers {
            let round = async |folder: &Path| {
                handover::run(self.workload, role, (self.handovers, self.power_cuts), seed, limits, folder)
                    .await
            };
            faults.extend(self.round(&format!("seed-{seed}-handovers"), round).await?);
        }
        if !awkward.episodes.is_empty() {
            let workload = Workload { is_awkward: true, ..self.workload };
            faults.extend(cluster_round(format!("seed-{seed}-awkward"), workload, &awkward).await?);
        }
        if !machines.episodes.is_empty() {
            faults.extend(cluster_round(format!("seed-{seed}-machines"), self.workload, &machines).await?);
        }
        Ok(faults)
    }

    /// Plays a round in the folder of this name, which is kept only if the round fails.
    async fn round(
        &self,
        name: &str,
        play: impl AsyncFnOnce(&Path) -> Result<Outcome>,
    ) -> Result<Vec<String>> {
        let folder = self.out.join(name);
        let _ = std::fs::remove_dir_all(&folder);
        let Outcome { report, faults, commits_per_second } = play(&folder).await?;
        for (what, slowest) in &report.slowest_during {
            println!("slowest delivery {:>6} ms during {what}", slowest / 1000);
        }
        println!("{} faults at {commits_per_second:.0} commits/s\n{report}", faults.len());
        ensure!(report.violations.is_empty(), "a promise was broken");
        ensure!(
            self.latency.any_load || commits_per_second >= self.workload.commits.into(),
            "the load was too light"
        );
        std::fs::remove_dir_all(folder)?;
        Ok(faults)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    match Command::parse() {
        Command::Run(mut campaign) => {
            campaign.workload.has_named_shapes = true;
            campaign.run().await
        }
        Command::Populate { database_url, workload } => workload.populate(&database_url).await,
        Command::Write { database_url, part } => {
            let (recorder, capture) = (Recorder::create(&part.record)?, Capture::begin(&database_url).await?);
            let writers = part.workload.write(&database_url, rand::random());
            tokio::time::sleep(Duration::from_secs(part.seconds)).await;
            // They must not wake while the process ends, or clients would get commits that the history lacks.
            std::mem::forget(writers.pause().await);
            recorder.write(&Entry::History(capture.finish(&database_url).await?));
            recorder.flush()
        }
        Command::Read { nodes, part } => {
            let (recorder, span) = (Recorder::create(&part.record)?, Duration::from_secs(part.seconds));
            let nodes = Nodes::new(nodes, recorder.clone())?;
            let mut clients = part.workload.subscribe(&nodes, span);
            part.workload.add_sleepers(&nodes, &mut clients).await;
            tokio::time::sleep(span).await;
            clients.finish(0, Duration::from_secs(60)).await?;
            recorder.flush()
        }
        Command::Judge { record, latency } => {
            println!("{}", round::judge_folder(&record, latency.limits()).await?.into_result()?);
            Ok(())
        }
    }
}
