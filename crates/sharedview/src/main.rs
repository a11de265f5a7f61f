//! The `sharedview` program: configuration, and the wiring between roles.

mod arguments;
mod cluster;
mod data_directory;
mod database;
mod dev;
mod environment;
mod health;
mod memory;
mod process;
#[cfg(test)]
mod reference;
mod roles;
mod saturation;
mod serve;
mod shapes;
mod sizes;
mod standby;
mod status;
mod telemetry;
mod top;

use std::process::ExitCode;

use clap::Parser;
use rustix::fs::Mode;

use arguments::{Arguments, Command};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    process::abort_on_panic();
    process::allow_huge_pages(false);
    #[cfg(debug_assertions)]
    sv_model::planted::switch_on(std::env::var("SV_PLANTED_BUG").ok().as_deref());
    // The files that the engine writes hold rows, past all of Postgres's permissions.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    run().map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

fn run() -> anyhow::Result<()> {
    environment::check()?;
    match Arguments::parse().command {
        Command::Serve(arguments) => serve::run(&arguments),
        Command::Dev(arguments) => dev::run(*arguments),
        Command::Status(arguments) => status::print(&arguments),
        Command::Top(arguments) => top::print(&arguments),
        Command::Doctor(arguments) => database::doctor(&arguments),
        Command::Explain(arguments) => shapes::explain(&arguments),
        Command::Why(arguments) => shapes::why::why(&arguments),
        Command::Shapes(command) => shapes::run(&command),
        Command::Types(arguments) => shapes::types::print(&arguments),
        Command::Uninstall(source) => database::uninstall(&source),
    }
}
