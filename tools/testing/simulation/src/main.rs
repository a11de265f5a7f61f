use std::ops::Range;
use std::process::ExitCode;

use clap::builder::PossibleValuesParser;
use clap::{Parser, Subcommand};
use sv_simulation::planted::bugs;
use sv_simulation::{Round, round};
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
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Runs the seeds with each planted bug, or each that is named, and fails unless some seed catches it.
    Planted {
        #[arg(hide_possible_values = true, value_parser = PossibleValuesParser::new(bugs().map(|it| it.name)))]
        names: Vec<String>,
    },
}

/// Fewer seeds than this cannot be expected to take every rare path.
const WHOLE_ROUND: u64 = 100;

fn main() -> ExitCode {
    let Arguments { seed, seeds, threads, failures, command } = Arguments::parse();
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let (range, round) = (seed..seed + seeds, |seeds| round(seeds, threads, failures));
    let has_passed = match command {
        None => report(&round(range), seeds >= WHOLE_ROUND),
        Some(Command::Planted { names }) => hunt(&names, range, round),
    };
    ExitCode::from(u8::from(!has_passed))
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

fn hunt(names: &[String], seeds: Range<u64>, round: impl Fn(Range<u64>) -> Round) -> bool {
    let mut survivors = 0;
    for bug in bugs().filter(|bug| names.is_empty() || names.iter().any(|name| name == bug.name)) {
        let catches = bug.hunt(seeds.clone(), &round);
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
