mod allowances;
mod casing;
#[cfg(target_os = "linux")]
mod collations;
mod costly_orders;
mod differential;
mod fuzz;
mod generate;
mod migrations;
mod model;
mod odd_texts;
mod orders;
mod permissions;
mod plans;
mod recipes;
mod refusals;
mod row_memos;
mod samples;
mod schema;
mod scopes;
mod seeks;
mod sharing;
mod spellings;
mod sweeps;
mod zones;

/// A number from the environment, for longer rounds than `make test` has time for.
fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}
