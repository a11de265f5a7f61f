//! Checks the environment's variables. Clap reads only those that it knows, so a misspelt one would drop its
//! restriction in silence.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use clap::CommandFactory;

use crate::arguments::Arguments;

const PREFIX: &str = "SHAREDVIEW_";

/// Refuses a variable that is nearly one of the program's, and one of the command's own that is empty. A template
/// leaves that behind, and taking it for unset could drop a restriction too.
pub fn check() -> Result<()> {
    let (known, program) = (known(), Arguments::command());
    let command = std::env::args_os().nth(1).and_then(|name| program.find_subcommand(name));
    for name in command.into_iter().flat_map(clap::Command::get_arguments).filter_map(clap::Arg::get_env) {
        let is_empty = std::env::var(name).is_ok_and(|value| value.trim().is_empty());
        ensure!(!is_empty, "{} is empty: give it a value, or unset it", name.display());
    }
    for name in names().filter(|name| !known.contains(name)) {
        if let Some(meant) = meant(&name, &known) {
            bail!("there is no variable {name}: did you mean {meant}? If it is one of your own, rename it");
        }
    }
    Ok(())
}

/// Logs the names of the variables that begin as the program's do, and that it does not read.
pub fn log_ignored() {
    let known = known();
    let ignored = Vec::from_iter(names().filter(|name| name.starts_with(PREFIX) && !known.contains(name)));
    if !ignored.is_empty() {
        tracing::info!(variables = %ignored.join(","), "ignoring variables that are not the engine's");
    }
}

fn names() -> impl Iterator<Item = String> {
    std::env::vars_os().map(|(name, _)| name.to_string_lossy().into_owned())
}

fn known() -> BTreeSet<String> {
    let program = Arguments::command();
    let flags = program.get_subcommands().flat_map(clap::Command::get_arguments);
    flags.filter_map(|flag| Some(flag.get_env()?.to_str()?.to_owned())).collect()
}

/// The variable that `name` was probably meant to be.
fn meant<'a>(name: &str, known: &'a BTreeSet<String>) -> Option<&'a str> {
    let name = name.to_ascii_uppercase();
    // Kubernetes sets these for each service, such as `sharedview` or `sharedview-store`.
    if name.ends_with("_SERVICE_HOST") || words(&name).contains(&"PORT") {
        return None;
    }
    let slips = |own: &str| strsim::osa_distance(&words(&name).concat(), &words(own).concat());
    let is_near = |own: &&str| {
        let rest = own.strip_prefix(PREFIX).unwrap_or(own);
        slips(own) <= if rest.len() < 8 { 1 } else { 2 }
            || name.strip_prefix(PREFIX).is_some_and(|given| has_words_of(given, rest))
    };
    known.iter().map(String::as_str).filter(is_near).min_by_key(|own| slips(own))
}

/// Whether `given` is made of two or more of the other's words, in any order or form: `ALLOWED_TABLES` of `ALLOW_TABLE`,
/// or `NAMED_SHAPES` of `NAMED_SHAPES_ONLY`.
fn has_words_of(given: &str, own: &str) -> bool {
    let (given, own) = (words(given), words(own));
    let is_own = |word: &&str| own.iter().any(|own| own.starts_with(word) || word.starts_with(own));
    given.len() >= 2 && given.iter().all(|word| word.len() > 1 && is_own(word))
}

fn words(name: &str) -> Vec<&str> {
    name.split(|it: char| !it.is_ascii_alphanumeric()).filter(|word| !word.is_empty()).collect()
}
