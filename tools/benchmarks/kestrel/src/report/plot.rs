//! Latency and memory over a run, as SVG, with its storms and faults marked.

use super::storms::StormReport;
use super::{Results, engine_bytes};
use crate::meter::OUTSIDE_ENGINE;

const LEFT: f64 = 60.0;
const WIDTH: f64 = 780.0;
const HEIGHT: f64 = 220.0;
const COLOURS: [&str; 6] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"];

/// A name, and a value for each second.
type Series = (String, Vec<Option<f64>>);

struct Panel<'a> {
    top: f64,
    title: &'a str,
    series: Vec<Series>,
    ticks: Vec<f64>,
    /// From a value to a share of the height.
    scale: &'a dyn Fn(f64) -> f64,
}

pub fn plot(results: &Results, storms: &[StormReport]) -> String {
    let seconds = results.samples.len() as i64 - 1;
    let quantile = |(name, quantile): (&str, f64)| {
        (
            name.to_owned(),
            (0..seconds).map(|at| results.timings.during(at..at + 1).whole.quantile(quantile)).collect(),
        )
    };
    let latency = Panel {
        top: 40.0,
        title: "Commit to receipt in each second, ms",
        series: [("p50", 0.5), ("p99", 0.99), ("slowest", 1.0)].map(quantile).into(),
        ticks: vec![1.0, 10.0, 100.0, 250.0, 2_000.0, 10_000.0, 100_000.0],
        scale: &|ms| (ms.log10() / 5.0).clamp(0.0, 1.0),
    };

    let mib = |bytes: f64| bytes / f64::from(1 << 20);
    let total: Vec<_> = results.samples.iter().map(|sample| engine_bytes(sample).map(mib)).collect();
    let highest =
        (total.iter().flatten().fold(4.0, |a: f64, b| a.max(*b)) as u64 + 1).next_power_of_two() as f64;
    let roles = results.samples[0].usage.keys().filter(|role| !OUTSIDE_ENGINE.contains(&role.as_str()));
    let of_role = |role: &String| {
        let bytes = |sample: &super::Sample| Some(mib(sample.usage.get(role)?.resident_bytes as f64));
        (role.clone(), results.samples.iter().map(bytes).collect())
    };
    let memory = Panel {
        top: 330.0,
        title: "The engine's resident memory, MiB",
        series: std::iter::once(("all".to_owned(), total)).chain(roles.map(of_role)).collect(),
        ticks: (0..=4).map(|quarter| highest * f64::from(quarter) / 4.0).collect(),
        scale: &|mib| mib / highest,
    };

    let storms =
        storms.iter().map(|storm| (storm.second, if storm.kind == "100 tasks" { "#555" } else { "#ccc" }));
    let faults = results.injected.iter().map(|injected| ((injected.at - results.start) as f64 / 1e6, "#e00"));
    let marks: Vec<_> = storms.chain(faults).collect();
    let panels = [latency, memory].map(|panel| panel.draw(seconds, &marks)).concat();
    let key = "Seconds. Dashed lines are storms (dark for the 100-task project) and, in red, faults.";
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 920 600' font-family='sans-serif' font-size='12'>\n\
         <rect width='920' height='600' fill='white'/>\n{panels}{}</svg>\n",
        text(LEFT, 590.0, "", key)
    )
}

fn text(x: f64, y: f64, attributes: &str, text: &str) -> String {
    format!("<text x='{x:.0}' y='{y:.0}' {attributes}>{text}</text>\n")
}

impl Panel<'_> {
    fn draw(&self, seconds: i64, marks: &[(f64, &str)]) -> String {
        let x = |second: f64| LEFT + WIDTH * second / seconds.max(1) as f64;
        let y = |value: f64| self.top + HEIGHT * (1.0 - (self.scale)(value));
        let mut svg = text(LEFT, self.top - 14.0, "font-size='14' font-weight='bold'", self.title);
        for tick in &self.ticks {
            svg += &format!("<path d='M{LEFT} {:.1}h{WIDTH}' stroke='#e4e4e4'/>\n", y(*tick));
            svg += &text(LEFT - 6.0, y(*tick) + 4.0, "text-anchor='end'", &tick.to_string());
        }
        for second in (0..=seconds).step_by(if seconds > 60 { 20 } else { 5 }) {
            svg += &text(
                x(second as f64),
                self.top + HEIGHT + 16.0,
                "text-anchor='middle'",
                &second.to_string(),
            );
        }
        for (second, colour) in marks {
            let path = format!("M{:.1} {}v{HEIGHT}", x(*second), self.top);
            svg += &format!("<path d='{path}' stroke='{colour}' stroke-dasharray='3 3'/>\n");
        }
        for (index, ((name, values), colour)) in self.series.iter().zip(COLOURS.iter().cycle()).enumerate() {
            let point = |(second, value): (i32, &Option<f64>)| {
                Some(format!("{:.1},{:.1} ", x(second.into()), y((*value)?)))
            };
            let points: String = (0..).zip(values).filter_map(point).collect();
            svg +=
                &format!("<polyline points='{points}' fill='none' stroke='{colour}' stroke-width='1.5'/>\n");
            svg += &text(
                LEFT + WIDTH + 10.0,
                self.top + 12.0 + 16.0 * index as f64,
                &format!("fill='{colour}'"),
                name,
            );
        }
        svg
    }
}
