//! What it costs to plan a query, to test a row, and to judge a harmless migration: `cargo bench -p sv-query`.

#[allow(dead_code)]
#[path = "../tests/query/schema.rs"]
mod schema;

use std::hint::black_box;
use std::time::Instant;

use sv_model::{Key, Row};
use sv_query::{EvalError, SelectId, Subqueries};

/// Views that cost nothing and hold everything.
struct Everything;

impl Subqueries for Everything {
    fn contains(&self, _: SelectId, value: &Key) -> Result<bool, EvalError> {
        Ok(!black_box(value).encoded().is_empty())
    }

    fn any(&self, _: SelectId, _: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        Ok(true)
    }
}

/// The best of nine rounds, since noise only ever adds.
fn nanoseconds<T>(repeats: u32, work: impl Fn() -> T) -> f64 {
    let round = |_| {
        let start = Instant::now();
        (0..repeats).for_each(|_| drop(black_box(work())));
        start.elapsed().as_secs_f64() * 1e9 / f64::from(repeats)
    };
    (0..9).map(round).fold(f64::MAX, f64::min)
}

fn main() {
    let visible = "project_id IN (SELECT project_id FROM team_projects WHERE team_id IN \
                   (SELECT team_id FROM team_members WHERE user_id = $1))";
    let list = (0..5000).map(|id| id.to_string()).collect::<Vec<_>>().join(",");
    let catalog = schema::kestrel();
    let row = Row::new(
        ["123456789", "4321", "98765", "12", "Fix the Login page", "open", "f", "ok"]
            .map(|it| Some(it.as_bytes())),
    );
    let migrated = schema::altered(&catalog, 1, |tasks| tasks.columns[4].not_null = true);
    println!("{:>9} {:>7} {:>12} {:>7}  filter", "plan µs", "row ns", "migration ns", "bytes");
    for filter in [
        "assignee_id = $1",
        "assignee_id >= $1",
        visible,
        &format!("assignee_id = $1 AND {visible}"),
        "status IN ('open', 'blocked') AND NOT done",
        "title ILIKE '%login%'",
        &format!("project_id IN ({list})"),
    ] {
        let shape = schema::shape("tasks", filter, &["98765"]);
        let (plan, params) = schema::plan(&catalog, &shape).expect("a valid filter");
        let planning = nanoseconds(200, || schema::plan(&catalog, &shape)) / 1e3;
        let testing = nanoseconds(200_000, || plan.selects[0].matches(black_box(&row), &params, &Everything));
        let judging =
            nanoseconds(2000, || !plan.may_lose_a_name(&catalog, &migrated) && plan.holds_in(&migrated));
        println!("{planning:9.1} {testing:7.1} {judging:12.0} {:7}  {filter:.70}", params.bytes());
    }
}
