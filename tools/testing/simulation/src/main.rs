use std::ops::Range;
use std::process::ExitCode;

use clap::builder::PossibleValuesParser;
use clap::{Parser, Subcommand, ValueEnum};
use sv_simulation::overload::Overload;
use sv_simulation::planted::{Bug, bugs, switch_on};
use sv_simulation::{Round, round, run, streams};
use tracing_subscriber::EnvFilter;

/// Simulates a cluster under faults. RUST_LOG=sv_=debug tells the story of a seed.
#[derive(Parser)]
struct Arguments {
    /// The first seed to run.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// By default it is faults, or for a planted bug the one that catches it soonest.
    #[arg(long, value_enum)]
    scenario: Option<Scenario>,
    /// In an overload, lifts the bounds past which a late subscription is left to catch up.
    #[arg(long)]
    unbounded: bool,
    /// Switches a planted bug on.
    #[arg(long, hide_possible_values = true, value_parser = bug_names())]
    bug: Option<String>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Scenario {
    /// Every state of every client is its query's result, whatever fails.
    Faults,
    /// The same for queries that use `now()`.
    Times,
    /// The same with users who narrow named shapes, over HTTP and on channels.
    Users,
    /// Every stream is the one that was recorded.
    Streams,
    /// The same for narrowed queries, over HTTP and on channels.
    Screens,
    /// The lag returns to zero after five times the commits.
    Burst,
    /// The same after the serve node has had a tenth of its core.
    SlowServe,
    /// The same after the stores have all but stopped.
    SlowStores,
}

#[derive(Subcommand)]
enum Command {
    /// Runs the seeds with each planted bug, or each that is named, and fails unless some seed catches it.
    Planted {
        #[arg(hide_possible_values = true, value_parser = bug_names())]
        names: Vec<String>,
    },
    /// Prints the streams of the seed's workload.
    Transcript,
    /// Prints the lines of streams.txt or screens.txt, as this build would have them.
    Record,
}

fn bug_names() -> PossibleValuesParser {
    PossibleValuesParser::new(bugs().map(|bug| bug.name))
}

/// Fewer seeds than this cannot be expected to take every rare path.
const WHOLE_ROUND: u64 = 100;

fn main() -> ExitCode {
    let Arguments { seed, seeds, threads, failures, scenario, unbounded, bug, command } = Arguments::parse();
    if bug.is_some() {
        switch_on(bug.as_deref());
    }
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let overload = |it: Overload, seed| if unbounded { it.unbounded() } else { it }.run(seed);
    let run = |seed| match scenario.unwrap_or(Scenario::Faults) {
        Scenario::Faults => run(seed),
        Scenario::Streams => streams::check(seed),
        Scenario::Screens => streams::screens::check(seed),
        Scenario::Users => sv_simulation::run_with_users(seed),
        Scenario::Times => sv_simulation::run_with_times(seed),
        Scenario::Burst => overload(Overload::BURST, seed),
        Scenario::SlowServe => overload(Overload::SLOW_SERVE, seed),
        Scenario::SlowStores => overload(Overload::SLOW_STORES, seed),
    };
    let (range, is_screens) = (seed..seed + seeds, scenario == Some(Scenario::Screens));
    let has_passed = match command {
        None => {
            let is_whole = scenario.is_none_or(|it| it == Scenario::Faults) && seeds >= WHOLE_ROUND;
            report(&round(run, range, threads, failures), is_whole)
        }
        Some(Command::Planted { names }) => hunt(&names, range, |bug, seeds| match scenario {
            Some(_) => round(run, seeds, threads, failures),
            None => round(bug.scenario, seeds, threads, failures),
        }),
        Some(Command::Transcript) if is_screens => print(streams::screens::transcript(seed)),
        Some(Command::Transcript) => print(streams::transcript(seed)),
        Some(Command::Record) if is_screens => {
            print(record(streams::screens::WORKLOADS, streams::screens::line, threads))
        }
        Some(Command::Record) => print(record(streams::WORKLOADS, streams::line, threads)),
    };
    ExitCode::from(u8::from(!has_passed))
}

fn print(text: Result<String, String>) -> bool {
    text.map(|text| print!("{text}")).map_err(|violation| eprintln!("{violation}")).is_ok()
}

fn record(workloads: u64, line: fn(u64) -> Result<String, String>, threads: usize) -> Result<String, String> {
    let line = |seed: &u64| match line(*seed) {
        Ok(line) => Ok(line + "\n"),
        Err(violation) => Err(format!("seed {seed}: {violation}")),
    };
    let seeds = Vec::from_iter(0..workloads);
    std::thread::scope(|scope| {
        let shares = seeds.chunks(seeds.len().div_ceil(threads));
        let work =
            shares.map(|share| scope.spawn(move || share.iter().map(line).collect::<Result<String, _>>()));
        Vec::from_iter(work)
            .into_iter()
            .map(|thread| thread.join().expect("a seed catches its panics"))
            .collect()
    })
}

fn report(round: &Round, is_whole: bool) -> bool {
    for (name, (sum, seeds)) in &round.counts {
        println!("{sum:>12} in {seeds:>6} seeds  {name}");
    }
    for (seed, violation) in &round.violations {
        println!("seed {seed}: {violation}");
    }
    let untaken =
        if is_whole && round.violations.is_empty() { round.paths_never_taken() } else { Vec::new() };
    untaken.iter().for_each(|path| println!("never happened: {path}"));
    round.violations.is_empty() && untaken.is_empty()
}

fn hunt(names: &[String], seeds: Range<u64>, round: impl Fn(&Bug, Range<u64>) -> Round) -> bool {
    let mut survivors = 0;
    for bug in bugs().filter(|bug| names.is_empty() || names.iter().any(|name| name == bug.name)) {
        let catches = Vec::from_iter(bug.hunt(seeds.clone(), |seeds| round(&bug, seeds)));
        let Some(((first, violation), (last, _))) = catches.first().zip(catches.last()) else {
            println!("{:<34} survives", bug.name);
            survivors += 1;
            continue;
        };
        let (kind, rarity) = (violation.split(':').next(), (last + 1 - seeds.start) / catches.len() as u64);
        println!("{:<34} one seed in {rarity:<5} seed {first}: {}", bug.name, kind.unwrap_or_default());
    }
    survivors == 0
}
