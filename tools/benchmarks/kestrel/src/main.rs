//! `kestrel`: see `README.md`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::str::FromStr;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use kestrel::report::Verdict;
use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// On loopback the sender pays to wake a reader that waits for its sockets, which no real client makes it do. So a worker
/// with nothing to read first sleeps this long. The report counts it as the generator's own delay.
const NAP: Duration = Duration::from_micros(200);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Puts a sync engine under the Kestrel load, and holds it to the gates")]
enum Command {
    /// Conducts a run. It exits with 0 if every raised gate passes, 2 if one does not, 3 if the run is
    /// void, and 1 if it could not run.
    Run(Box<kestrel::run::options::Options>),
    /// Holds up to 15,000 of a run's clients.
    Worker {
        #[arg(long, value_name = "HOST:PORT")]
        coordinator: String,
    },
    /// Writes the shapes, the certificate and the key that nodes on other machines need for `--mix screens`.
    Credentials { folder: PathBuf },
    /// Reports the CPU, memory and disk of the engine's processes on this machine.
    Meter {
        #[arg(long, value_name = "HOST:PORT")]
        coordinator: String,
        /// The role is `edge`, `serve`, `store`, `ingest`, `nats` or `producer`, or `proxy`, which is not the engine's.
        #[arg(long, value_name = "ROLE=PID", value_parser = with_role::<u32>)]
        process: Vec<(String, u32)>,
        /// The same for a process that may be restarted, and whose id is then written to this file.
        #[arg(long, value_name = "ROLE=PATH", value_parser = with_role::<PathBuf>)]
        pid_file: Vec<(String, PathBuf)>,
        #[arg(long, value_name = "ROLE=PATH", value_parser = with_role::<PathBuf>)]
        folder: Vec<(String, PathBuf)>,
    },
}

fn with_role<T: FromStr>(text: &str) -> Result<(String, T), &'static str> {
    let parsed = text.split_once('=').and_then(|(role, value)| Some((role.to_owned(), value.parse().ok()?)));
    parsed.ok_or("expected ROLE=VALUE")
}

fn main() -> Result<ExitCode> {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    match Command::parse() {
        Command::Run(options) => {
            let runtime =
                tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
            match runtime.block_on(kestrel::run::run(*options))?.report()? {
                Verdict::Pass => {}
                Verdict::Fail => return Ok(ExitCode::from(2)),
                Verdict::Void => return Ok(ExitCode::from(3)),
            }
        }
        Command::Worker { coordinator } => {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.on_thread_park(|| std::thread::sleep(NAP)).enable_all().build()?;
            runtime.block_on(kestrel::client::worker::run(&coordinator))?
        }
        Command::Credentials { folder } => {
            drop(kestrel::people::credentials::Credentials::in_folder(&folder, "")?)
        }
        Command::Meter { coordinator, process, pid_file, folder } => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(kestrel::meter::serve(&coordinator, &process, &pid_file, &folder))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
