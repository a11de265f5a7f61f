use std::process::ExitCode;

use clap::Parser;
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
}

/// Fewer seeds than this cannot be expected to take every rare path.
const WHOLE_ROUND: u64 = 100;

fn main() -> ExitCode {
    let Arguments { seed, seeds, threads, failures } = Arguments::parse();
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let round = sv_simulation::round(seed..seed + seeds, threads, failures);
    for (name, (sum, seeds)) in &round.counts {
        println!("{sum:>12} in {seeds:>6} seeds  {name}");
    }
    for (seed, violation) in &round.violations {
        println!("seed {seed}: {violation}");
    }
    let untaken = if seeds >= WHOLE_ROUND && round.violations.is_empty() {
        round.paths_never_taken()
    } else {
        Vec::new()
    };
    untaken.iter().for_each(|path| println!("never happened: {path}"));
    ExitCode::from(u8::from(!round.violations.is_empty() || !untaken.is_empty()))
}
