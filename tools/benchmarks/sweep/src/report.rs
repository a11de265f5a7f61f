//! Prints each row as soon as it is measured, and the targets at the end.

use std::process::ExitCode;

use anyhow::Result;
use serde_json::{Map, Value, json};

use crate::options::{Options, Scenario, name};

#[derive(Default)]
pub struct Report {
    /// The names of the last row's columns.
    columns: Vec<&'static str>,
    rows: Vec<Value>,
    /// Each is a sentence with the figure in it, and whether the target was met.
    targets: Vec<(String, bool)>,
    /// The lines of the file that `plots.mjs` reads.
    points: String,
    clients_checked: usize,
    rows_checked: u64,
    flaws: Vec<String>,
}

/// A figure to about three digits, or null if it could not be measured.
pub fn figure(value: f64) -> Value {
    match value.abs() {
        f64::INFINITY => Value::Null,
        100.0.. => json!(value.round() as i64),
        10.0.. => json!((value * 10.0).round() / 10.0),
        _ => json!((value * 100.0).round() / 100.0),
    }
}

impl Report {
    pub fn row(&mut self, scenario: Scenario, cells: &[(&'static str, Value)]) {
        let print = |text: &dyn Fn(&str, &Value) -> String| {
            let cell = |(column, value): &(&str, Value)| {
                let width = column.len().max(if value.is_string() { 14 } else { 6 });
                format!("{:>width$}  ", text(column, value))
            };
            println!("{}", cells.iter().map(cell).collect::<String>().trim_end());
        };
        let columns: Vec<_> = cells.iter().map(|(column, _)| *column).collect();
        if columns != self.columns || self.rows.last().is_some_and(|row| row["scenario"] != name(scenario)) {
            println!("\n{}", name(scenario));
            print(&|column, _| column.to_owned());
            self.columns = columns;
        }
        print(&|_, value| value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        let mut row: Map<_, _> =
            cells.iter().map(|(column, value)| (column.to_string(), value.clone())).collect();
        row.insert("scenario".into(), name(scenario).into());
        self.rows.push(row.into());
    }

    pub fn target(&mut self, sentence: String, met: bool) {
        self.targets.push((sentence, met));
    }

    pub fn point(&mut self, plot: &str, series: &str, x: u32, y: f64) {
        self.points += &format!("{plot}\t{series}\t{x}\t{}\n", figure(y));
    }

    pub fn checked(&mut self, clients: usize, rows: u64, flaws: Vec<String>) {
        flaws.iter().take(10).for_each(|flaw| println!("WRONG: {flaw}"));
        self.clients_checked += clients;
        self.rows_checked += rows;
        self.flaws.extend(flaws);
    }

    pub fn finish(self, options: &Options) -> Result<ExitCode> {
        println!();
        for (sentence, met) in &self.targets {
            println!("{:<8}{sentence}", if *met { "met" } else { "MISSED" });
        }
        let Report { clients_checked, rows_checked, flaws, .. } = &self;
        println!("{} wrong answers in {rows_checked} rows of {clients_checked} clients", flaws.len());
        if let Some(path) = &options.json {
            let targets: Vec<_> =
                self.targets.iter().map(|(what, met)| json!({ "what": what, "met": met })).collect();
            let checked = json!({ "clients": clients_checked, "rows": rows_checked, "flaws": flaws });
            let all = json!({ "rows": self.rows, "targets": targets, "checked": checked });
            std::fs::write(path, format!("{all:#}\n"))?;
        }
        if let Some(path) = &options.points {
            std::fs::write(path, &self.points)?;
        }
        let all_met = self.targets.iter().all(|(_, met)| *met);
        Ok(ExitCode::from(match (flaws.is_empty(), all_met) {
            (false, _) => 1,
            (true, false) => 2,
            (true, true) => 0,
        }))
    }
}
