//! The peer workload, on this engine and on Zero in turn. See `README.md`.

mod channel;
mod electric;
mod machine;
mod replica;
mod run;
mod screen;
mod workload;
mod zero;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use crate::machine::Cores;
use crate::run::{Busy, Run, Step, Synced};
use crate::workload::{Query, SPARE_PROJECTS, USERS, USERS_PER_TEAM};

/// Kestrel's gate, and the looser bound at which the rates stop rising. Both are on the p99, in milliseconds.
const BOUNDS: [f64; 2] = [250.0, 2_000.0];
const WARM_UP_SECONDS: u32 = 5;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Contender {
    Zero,
    Sharedview,
}

#[derive(Parser)]
struct Options {
    #[arg(long, value_delimiter = ',', default_value = "zero,sharedview")]
    engines: Vec<Contender>,
    #[arg(long, value_delimiter = ',', default_value = "200,1000,5000")]
    subscriptions: Vec<u32>,
    #[arg(long, value_enum, default_value = "screen")]
    query: Query,
    /// How often each engine is run at each size.
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Commits a second, tried in this order until one is not sustained. The default suits the engine and size.
    #[arg(long, value_delimiter = ',')]
    rates: Vec<u32>,
    /// How long each rate lasts.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    storms: u32,
}

fn default_rates(contender: Contender, subscriptions: u32) -> Vec<u32> {
    match contender {
        Contender::Sharedview => (0..7).map(|doublings| 500 << doublings).collect(),
        Contender::Zero => (0..12).map(|doublings| (10_000 / subscriptions) << doublings).collect(),
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let whole_teams = |users: &u32| (1..=USERS).contains(users) && users.is_multiple_of(USERS_PER_TEAM);
    ensure!(options.subscriptions.iter().all(whole_teams), "subscriptions come in fives, up to {USERS}");
    ensure!(options.storms <= SPARE_PROJECTS, "there are projects for {SPARE_PROJECTS} storms");
    // Before the runtime, whose threads inherit the clients' cores.
    let cores = Cores::divide()?;
    tokio::runtime::Runtime::new()?.block_on(sv_testbed::until_stopped(compare(&options, &cores)))
}

async fn compare(options: &Options, cores: &Cores) -> Result<()> {
    let [server, postgres, clients] = [&cores.server, &cores.postgres, &cores.clients].map(Vec::len);
    println!("Cores: server/Postgres/clients {server}/{postgres}/{clients}");
    let mut table = Vec::new();
    for &subscriptions in &options.subscriptions {
        for &contender in (0..options.rounds).flat_map(|_| &options.engines) {
            println!("{contender:?}, {subscriptions} subscriptions");
            let figures = measure(options, cores, contender, subscriptions).await?;
            table.push(format!("| {contender:?} | {subscriptions} | {figures} |"));
        }
    }
    println!("\nEvery answer was right.\n");
    println!("| engine | subscriptions | sync, s | commits/s, p99 ≤ 250 ms | p99 ≤ 2 s | MiB | storms, s |");
    println!("|---|--:|--:|--:|--:|--:|--:|\n{}", table.join("\n"));
    Ok(())
}

/// Prints each phase as it ends, and returns the cells of the table.
async fn measure(options: &Options, cores: &Cores, contender: Contender, users: u32) -> Result<String> {
    let mut run = Run::start(contender, options.query, cores).await?;
    let Synced { seconds: sync, busy, alone } = run.sync(users).await?;
    println!("  sync {sync:.2} s, {}", in_use(busy));
    let [first, others] =
        alone.map(|it| [0.5, 1.0].map(|quantile| it.quantile(quantile).unwrap_or(f64::NAN)));
    println!(
        "  first rows alone, p50 and max: {first:.1?} ms for a team's first user, {others:.1?} ms for others"
    );

    let rates =
        if options.rates.is_empty() { default_rates(contender, users) } else { options.rates.clone() };
    // Zero's first commits are slower than its later ones.
    run.write(rates[0], WARM_UP_SECONDS).await?;
    let (mut sustained, mut memory) = ([0; 2], 0);
    for rate in rates {
        let Step { achieved, latency, peak_resident_mib, proportional_mib, busy } =
            run.write(rate, options.seconds).await?;
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| latency.quantile(quantile).unwrap_or(f64::NAN));
        let sizes = format!("RSS/PSS {peak_resident_mib}/{proportional_mib} MiB");
        println!(
            "  {achieved:.0} of {rate}/s: p50/p99/max {p50:.0}/{p99:.0}/{max:.0} ms, {sizes}, {}",
            in_use(busy)
        );
        let within = BOUNDS.map(|bound| p99 <= bound && achieved >= 0.95 * f64::from(rate));
        if within[1] || memory == 0 {
            memory = peak_resident_mib;
        }
        if !within[1] {
            break;
        }
        sustained = [if within[0] { rate } else { sustained[0] }, rate];
    }

    let mut storms = Vec::new();
    for number in 0..options.storms {
        let seconds = run.storm(number).await?;
        println!("  storm {seconds:.3} s");
        storms.push(format!("{seconds:.3}"));
    }
    Ok(format!("{sync:.2} | {} | {} | {memory} | {}", sustained[0], sustained[1], storms.join(", ")))
}

fn in_use([server, postgres, clients]: Busy) -> String {
    format!("cores {server:.1}/{postgres:.1}/{clients:.1}")
}
