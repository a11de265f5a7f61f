//! A gate passes if all of its checks do, and a check that was not measured has not passed.

use serde::Serialize;

#[derive(Serialize)]
pub struct Check {
    pub what: &'static str,
    pub value: Option<f64>,
    /// The limit, or `None` if this profile sets none.
    limit: Option<f64>,
    #[serde(skip)]
    sign: char,
    pub pass: bool,
}

/// A gate's value and limit are those of its first failing check, or of its first check if all pass.
#[derive(Serialize)]
pub struct Gate {
    pub name: &'static str,
    value: Option<f64>,
    limit: Option<f64>,
    pub pass: bool,
    pub checks: Vec<Check>,
}

pub fn at_most(what: &'static str, value: Option<f64>, limit: impl Into<Option<f64>>) -> Check {
    let limit = limit.into();
    let pass = value.is_some_and(|value| limit.is_none_or(|limit| value <= limit));
    Check { what, value, limit, sign: '≤', pass }
}

pub fn at_least(what: &'static str, value: Option<f64>, limit: f64) -> Check {
    Check { what, value, limit: Some(limit), sign: '≥', pass: value.is_some_and(|value| value >= limit) }
}

pub fn none(what: &'static str, count: u64) -> Check {
    at_most(what, Some(count as f64), 0.0)
}

/// The largest value. It is `None` if there are no values, or if any was not measured.
pub fn worst(values: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
    values.into_iter().reduce(|worst, value| Some(worst?.max(value?)))?
}

impl Gate {
    pub fn new(name: &'static str, checks: Vec<Check>) -> Gate {
        let &Check { value, limit, pass, .. } = checks.iter().find(|check| !check.pass).unwrap_or(&checks[0]);
        Gate { name, value, limit, pass, checks }
    }
}

pub fn figure(value: Option<f64>) -> String {
    match value {
        None => "not measured".into(),
        Some(value) if value.fract() == 0.0 || value.abs() >= 100.0 => format!("{:.0}", value + 0.0),
        Some(value) => format!("{value:.2}"),
    }
}

pub fn print(title: &str, gates: &[Gate]) {
    println!("\n{:<55}{:>14}{:>12}", title, "value", "limit");
    for gate in gates {
        for (index, check) in gate.checks.iter().enumerate() {
            let name = if index == 0 { gate.name } else { "" };
            let limit =
                check.limit.map_or("any".into(), |limit| format!("{} {}", check.sign, figure(Some(limit))));
            let verdict = if check.pass { "pass" } else { "FAIL" };
            println!("{name:<15}{:<40}{:>14}{limit:>12}  {verdict}", check.what, figure(check.value));
        }
    }
    println!("{} of {} gates passed", gates.iter().filter(|gate| gate.pass).count(), gates.len());
}
