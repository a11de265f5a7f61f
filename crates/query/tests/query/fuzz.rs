//! Damaged filters. None may panic, overflow a 2 MB stack or take much memory, and those that are accepted
//! must agree with Postgres. `SV_QUERY_FUZZ` is the number of inputs, and `SV_QUERY_SEED` the seed.

use std::time::{Duration, Instant};

use rand::prelude::*;

use crate::differential::{Findings, Oracle, Round};
use crate::generate::Generator;
use crate::model::Model;
use crate::{schema, setting};

#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "(", ")", "[", "]", "{", "}", ",", "'", "\"", "\\", "-", "+", "*", "/", "%", ".", ":", "::", ";", "--", "--1\n", "/*", "/**/", ">-", "<-", "*/", "\n", " ", "\0", "é", "$1", "$", "$$", "?",
    "0", "1", "9", "e", "E", "T", "_", "x", "99999999999999999999", "1e400", "<", ">", "=", "!", "~", "#", "@", "&", "|", "^", "->", "||", "[]", "[1]", "::text",
    " NOT ", " AND ", " OR ", " IS ", " NULL ", " IN ", " BETWEEN ", " LIKE ", " ESCAPE ", " COLLATE ", " ANY ", " ALL ", " SELECT ", " FROM ", " WHERE ", " AS ",
    " UNION SELECT 1, 2 ", " LIMIT 1 ", " GROUP BY ", " LEFT ", " JOIN ", " ON ", " DISTINCT ", " ONLY ", "CAST(", "CASE WHEN ", "ARRAY[", "INTERVAL ", "EXISTS (",
    "lower(", "(SELECT ", "a.", " day", " BC", "U&", "\\x41", "\\101", "\\u00e9",
];

/// A filter with a few random edits, and its parameters.
fn damaged(seed: u64) -> (String, Vec<String>) {
    let mut generator = Generator::new(seed);
    let (mut text, donor): (Vec<char>, Vec<char>) =
        (generator.filter().chars().collect(), generator.filter().chars().collect());
    let random = &mut generator.random;
    for _ in 0..*[1, 1, 1, 2, 2, 3, 8].choose(random).unwrap() {
        let start = random.random_range(0..=text.len());
        let end = text.len().min(start + [0, 1, 1, 2, 5, 20].choose(random).unwrap());
        let fragment = FRAGMENTS.choose(random).unwrap();
        let (end, new): (usize, Vec<char>) = match random.random_range(0..1000) {
            0..250 => (end, Vec::new()),
            250..550 => (start, fragment.chars().collect()),
            550..750 => (end, fragment.chars().collect()),
            750..850 => {
                (end, donor[random.random_range(0..donor.len())..].iter().take(20).copied().collect())
            }
            850..990 => (end, text[start..end].repeat(random.random_range(2..4))),
            990..995 => (end, text[start..end].repeat(1 << random.random_range(4..13))),
            _ => (start, fragment.repeat(1 << random.random_range(4..13)).chars().collect()),
        };
        text.splice(start..end, new);
    }
    (text.into_iter().collect(), generator.params)
}

fn peak_memory_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

/// Runs the calling test in a process of its own, where no other test's memory counts, unless this is that process.
pub fn has_run_alone() -> bool {
    sv_testbed::libraries::rerun_alone(|command| Ok(command)).unwrap()
}

/// Runs on a stack the size of a tokio worker's, and limits the memory of the whole process.
pub fn on_small_stack(work: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        std::thread::Builder::new().stack_size(2 << 20).spawn_scoped(scope, work).unwrap().join().unwrap();
    });
    let peak = peak_memory_bytes().unwrap_or(0);
    println!("the process has taken at most {} MiB", peak >> 20);
    assert!(peak < 400 << 20);
}

#[tokio::test]
async fn damaged_filters_are_refused_or_agree_with_postgres() {
    if has_run_alone() {
        return;
    }
    let (oracle, mut findings) = (Oracle::start().await, Findings::default());
    let (first, inputs) = (setting("SV_QUERY_SEED", 0) << 32, setting("SV_QUERY_FUZZ", 40_000));
    let mut round = Round::new(&oracle, first, &mut findings).await;
    let (mut accepted, mut slowest) = (Vec::new(), (Duration::ZERO, 0));
    on_small_stack(|| {
        for seed in first..first + inputs {
            let ((filter, params), start) = (damaged(seed), Instant::now());
            let shape = schema::shape("a", &filter, &params.iter().map(String::as_str).collect::<Vec<_>>());
            let run = std::panic::AssertUnwindSafe(|| {
                let planned = schema::plan(&round.catalog, &shape);
                slowest = slowest.max((start.elapsed(), seed));
                planned.map(|(plan, params)| Model::run(&plan, &params, &round.rows).answers).is_ok()
            });
            if std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("seed {seed}: {filter}")) {
                accepted.push(seed);
            }
        }
    });
    println!("{} of {inputs} were accepted; the slowest to plan, with its seed: {slowest:?}", accepted.len());
    // Postgres is given parameters by substitution, which damage could make wrong.
    for (filter, _) in accepted
        .into_iter()
        .map(damaged)
        .filter(|(filter, _)| !filter.contains('$') && !filter.trim().is_empty())
    {
        round.check(&filter, &[]).await;
    }
    // Such as `1AND`. With no answer from Postgres there is none to differ from.
    let lenient = std::mem::take(&mut findings.only_we_accept);
    println!("{} were accepted although Postgres refuses them", lenient.len());
    assert!(lenient.len() as u64 * 500 <= inputs, "too many were accepted that Postgres refuses");
    lenient.iter().filter(|_| setting("SV_QUERY_REFUSALS", 0) == 1).for_each(|filter| println!("{filter}"));
    findings.conclude(&["filters that split the rows"]);
}
