//! The doctor's estimate of what `REPLICA IDENTITY FULL` costs each table in WAL.

use sv_model::one_line;

use crate::client::Connection;
use crate::doctor::{Finding, Severity};
use crate::error::Result;

/// Postgres writes about this much for an update of a narrow row, without the old row.
const PLAIN_UPDATE_BYTES: f64 = 200.0;
/// A table is warned of if its updates grow by this factor. The others are listed in one note, unless they have
/// only ever had inserts, which cost nothing more.
const WARNING_FACTOR: f64 = 50.0;
/// That note gives this many tables a line each.
const LISTED_TABLES: usize = 25;

pub async fn examine(connection: &mut Connection) -> Result<Vec<Finding>> {
    let tables: Vec<(String, f64, f64)> = connection.json(include_str!("../sql/doctor_wal.sql"), &[]).await?;
    let cost = |(table, each, a_second): &(String, f64, f64)| {
        format!(
            "{} for each update or delete of {}, or {} an hour at the rate so far",
            size(*each),
            one_line(table),
            size(a_second * 3600.0)
        )
    };
    let (wide, mut narrow): (Vec<_>, Vec<_>) =
        tables.iter().partition(|(_, each, _)| *each > WARNING_FACTOR * PLAIN_UPDATE_BYTES);
    narrow.retain(|(.., a_second)| *a_second > 0.0);
    let warning = |table| Finding {
        severity: Severity::Warning,
        problem: format!("the rows are wide, so syncing them adds to the WAL about {}", cost(table)),
        fix: "-- if small columns change often, move the wide ones to a table of their own".into(),
    };
    let mut findings: Vec<_> = wide.into_iter().map(warning).collect();
    if !narrow.is_empty() {
        let (listed, rest) = narrow.split_at(narrow.len().min(LISTED_TABLES));
        let mut lines: Vec<_> = listed.iter().map(|table| format!("-- {}", cost(table))).collect();
        if let Some(widest) = rest.iter().map(|(_, each, _)| *each).reduce(f64::max) {
            let (count, hourly) = (rest.len(), rest.iter().map(|(.., a_second)| a_second * 3600.0).sum());
            lines.push(format!(
                "-- up to {} in {count} more tables, or {} an hour together",
                size(widest),
                size(hourly)
            ));
        }
        let problem =
            "a synced table gets REPLICA IDENTITY FULL, which adds about this much to the WAL".into();
        findings.push(Finding { severity: Severity::Note, problem, fix: lines.join("\n") });
    }
    Ok(findings)
}

fn size(bytes: f64) -> String {
    let units = [("GB", 1e9), ("MB", 1e6), ("kB", 1e3)];
    let (unit, scale) = units.into_iter().find(|(_, scale)| bytes >= 10.0 * scale).unwrap_or(("bytes", 1.0));
    format!("{:.0} {unit}", bytes / scale)
}
