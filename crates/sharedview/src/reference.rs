//! Generates the lists in `docs/configuration.md`: the commands and flags from clap, and the metrics from `metrics.txt`.

use std::fs;

use clap::{Arg, Command, CommandFactory};

use crate::arguments::Arguments;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/configuration.md");
/// The page is written by hand as far as this line.
const MARKER: &str =
    "<!-- The rest is generated. To change it, see crates/sharedview/src/reference.rs. -->\n";

/// Clap drops the last full stop of a description.
fn sentence(description: Option<impl ToString>) -> String {
    format!("{}.", description.expect("every command and flag has a description").to_string())
}

fn commands(program: &Command) -> String {
    let item = |command: &Command| format!("- `{}`: {}\n", command.get_name(), sentence(command.get_about()));
    program.get_subcommands().map(item).collect()
}

fn flag(flag: &Arg) -> String {
    let default = flag.get_default_values().first().map(|value| format!(" (`{}`)", value.display()));
    let name = flag.get_long().expect("`serve` has only long flags");
    format!("- `--{name}`{}: {}\n", default.unwrap_or_default(), sentence(flag.get_help()))
}

fn flags(command: &Command) -> String {
    let flags = Vec::from_iter(command.get_arguments().filter(|flag| !flag.is_hide_set()));
    let section = |flags: &[&Arg]| {
        let items: String = flags.iter().copied().map(flag).collect();
        format!("\n### {}\n\n{items}", flags[0].get_help_heading().unwrap_or("Node"))
    };
    flags.chunk_by(|a, b| a.get_help_heading() == b.get_help_heading()).map(section).collect()
}

fn metrics() -> String {
    let lines = include_str!("metrics.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let markdown = |line: &str| match line.split_once(": ") {
        Some((name, meaning)) => format!("- `{name}`: {meaning}\n"),
        None => format!("\n### {}\n\n", line.trim_matches(['[', ']'])),
    };
    lines.map(markdown).collect()
}

#[test]
fn the_page_is_current() {
    let program = Arguments::command();
    let (commands, flags) = (commands(&program), flags(program.find_subcommand("serve").unwrap()));
    let page = fs::read_to_string(PAGE).unwrap();
    let (introduction, _) = page.split_once(MARKER).expect("the page has lost its marker");
    let current = format!(
        "{introduction}{MARKER}\n## Commands\n\n{commands}\n## Flags\n{flags}\n## Metrics\n{}",
        metrics()
    );
    if std::env::var_os("REWRITE").is_some() {
        fs::write(PAGE, current).unwrap();
    } else {
        assert!(page == current, "docs/configuration.md is out of date: run `make reference`");
    }
}
