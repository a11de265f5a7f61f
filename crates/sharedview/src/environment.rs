//! Checks the environment's variables. Clap reads only those that it knows, so a misspelt one would drop its
//! restriction in silence.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use clap::CommandFactory;

use crate::arguments::Arguments;

const PREFIX: &str = "SHAREDVIEW_";
/// The variables that restrict, each after a word that is enough to tell that it was meant.
const RESTRICTIONS: [(&str, &str); 7] = [
    ("TABLE", "SHAREDVIEW_ALLOW_TABLE"),
    ("ALLOWLIST", "SHAREDVIEW_ALLOW_TABLE"),
    ("WHITELIST", "SHAREDVIEW_ALLOW_TABLE"),
    ("ORIGIN", "SHAREDVIEW_CHANNEL_ORIGIN"),
    ("ISSUER", "SHAREDVIEW_JWT_ISSUER"),
    ("AUDIENCE", "SHAREDVIEW_JWT_AUDIENCE"),
    ("SCAN", "SHAREDVIEW_REFUSE_SCANS"),
];

/// Refuses a variable that is nearly one of the program's, and one of the command's own that is empty. A template
/// leaves that behind, and taking it for unset could drop a restriction too.
pub fn check() -> Result<()> {
    let (known, program) = (known(), Arguments::command());
    let command = std::env::args_os().nth(1).and_then(|name| program.find_subcommand(name));
    let command = command.map(|outer| {
        std::env::args_os().nth(2).and_then(|name| outer.find_subcommand(name)).unwrap_or(outer)
    });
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
    let given = after_prefix(&name);
    let is_near = |own: &&str| {
        let rest = own.strip_prefix(PREFIX).unwrap_or(own);
        // A longer name, such as one that ends in `_FILE`, may be what a script makes the real variable from.
        let is_unset = || std::env::var_os(own).is_none();
        slips(own) <= if rest.len() < 8 { 1 } else { 2 }
            || is_made_of(&given, &words(rest))
            || is_made_of(&words(rest), &given) && is_unset()
    };
    let nearest = known.iter().map(String::as_str).filter(is_near).min_by_key(|own| slips(own));
    nearest.or_else(|| unset_restriction(&given))
}

fn unset_restriction(words: &[&str]) -> Option<&'static str> {
    let named =
        RESTRICTIONS.iter().filter(|(sign, _)| words.iter().any(|it| it.trim_end_matches('S') == *sign));
    named.map(|(_, own)| *own).find(|own| std::env::var_os(own).is_none())
}

/// The words after the program's name, which may have a slip or an underscore in it. There are none without that name.
fn after_prefix(name: &str) -> Vec<&str> {
    let mut words = words(name);
    let is_prefix = |count: &usize| strsim::osa_distance(&words[..*count].concat(), "SHAREDVIEW") <= 1;
    words.split_off((1..words.len()).find(is_prefix).unwrap_or(words.len()))
}

/// Whether `part` has two or more words, all among the others in some form: `ALLOWED_TABLES` is made of `ALLOW_TABLE`,
/// and `NAMED_SHAPES` of `NAMED_SHAPES_ONLY`.
fn is_made_of(part: &[&str], whole: &[&str]) -> bool {
    let is_alike = |a: &str, b: &str| a.len().min(b.len()) > 1 && (a.starts_with(b) || b.starts_with(a));
    part.len() >= 2 && part.iter().all(|word| whole.iter().any(|other| is_alike(word, other)))
}

fn words(name: &str) -> Vec<&str> {
    name.split(|it: char| !it.is_ascii_alphanumeric()).filter(|word| !word.is_empty()).collect()
}
