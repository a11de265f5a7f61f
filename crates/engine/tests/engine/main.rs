mod backlogs;
mod busy_rows;
mod bystanders;
mod cache_work;
mod caches;
mod cost;
mod costly_texts;
mod database;
mod failures;
mod hidden_rows;
mod joined;
mod large_transactions;
mod large_views;
mod long_absences;
mod long_arrays;
mod long_texts;
mod mass_moves;
mod moves;
mod node;
mod paused_followers;
#[expect(dead_code, reason = "the simulation uses the rest")]
#[path = "../../../../tools/testing/simulation/src/predicate.rs"]
mod predicate;
mod random;
mod related_rows;
mod related_work;
#[path = "../../../../tools/testing/simulation/src/relations.rs"]
mod relations;
mod resumed_windows;
mod screens;
mod shares;
mod sharing;
mod slow_reads;
mod stories;
mod storms;
mod summaries;
mod tallies;
mod ticks;
#[path = "../../../../tools/testing/simulation/src/totals.rs"]
mod totals;
mod touches;
