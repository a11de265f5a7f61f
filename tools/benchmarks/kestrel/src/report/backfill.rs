//! The backfill of the `maintenance` part. From its first row until the bare reader has caught up again, deliveries are
//! timed against that reader, since no engine could have known of their commits sooner.

use std::ops::RangeInclusive;

use serde_json::{Value, json};

use crate::client::timings::Timings;
use crate::histogram::Histogram;
use crate::model::maintenance::is_backfill;
use crate::model::state::Commit;
use crate::model::world::World;
use crate::postgres::bare::ReadTimes;
use crate::source::History;

/// The bare reader has caught up at the first commit after the backfill that it reads within this time.
const CAUGHT_UP: i64 = 25_000;

pub struct Backfill<'a> {
    pub commit: &'a Commit,
    /// The times of the commits that are timed against the bare reader.
    during: RangeInclusive<i64>,
    history: &'a History,
    read_times: &'a ReadTimes,
}

impl<'a> Backfill<'a> {
    pub fn of(world: &World, history: &'a History) -> Option<Backfill<'a>> {
        let maintenance = history.maintenance.as_ref()?;
        let place = history.commits.iter().position(|commit| is_backfill(world, commit))?;
        let (commit, read_times) = (&history.commits[place], &maintenance.read_times);
        let delay = |later: &Commit| Some(read_times.of(later.position)? - later.at);
        let behind = history.commits[place + 1..].iter().take_while(|it| delay(it) > Some(CAUGHT_UP));
        let end = behind.last().unwrap_or(commit).at;
        Some(Backfill { commit, during: maintenance.began..=end, history, read_times })
    }

    /// When the bare reader had the commit, if it is one of those that are timed against that reader.
    pub fn read_at(&self, commit: &Commit) -> Option<i64> {
        self.during.contains(&commit.at).then(|| self.read_times.of(commit.position))?
    }

    pub fn details(&self, start: i64, timings: &Timings) -> Value {
        let mut bare_reader = Histogram::default();
        for commit in &self.history.commits {
            self.read_at(commit).inspect(|read_at| bare_reader.record(read_at - commit.at));
        }
        let second = |at: i64| (at - start) as f64 / 1e6;
        json!({
            "tasks": self.commit.changes.len(),
            "began_at_second": second(*self.during.start()),
            "committed_at_second": second(self.commit.at),
            "bare_reader_caught_up_at_second": second(*self.during.end()),
            "bare_reader_slowest_ms": bare_reader.quantile(1.0),
            "clients_slowest_ms": timings.beside_backfill.among(0..i64::MAX).whole.quantile(1.0),
            "clients_most_behind_bare_reader_ms": timings.behind_bare_reader.quantile(1.0),
        })
    }
}
