//! What it costs to plan a query, and to bind an earlier plan to its values instead: `cargo bench -p sv-query --bench recipes`.

#[allow(dead_code)]
#[path = "../tests/query/schema.rs"]
mod schema;

use std::hint::black_box;
use std::time::Instant;

use sv_query::{Collations, KeyChoice, Link, Narrowing, Origin, Query, Recipe, Related, Shape, Window};

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The best of many short rounds, since noise only ever adds.
fn micros<T>(work: impl Fn() -> T) -> f64 {
    let round = |_| {
        let start = Instant::now();
        (0..10).for_each(|_| drop(black_box(work())));
        start.elapsed().as_secs_f64() * 1e6 / 10.0
    };
    (0..200).map(round).fold(f64::MAX, f64::min)
}

/// All that a node does with a shape whose text it knows, apart from a search of its map.
#[inline(never)]
fn bind(recipe: &Recipe, shape: &Shape) -> impl Sized + use<> {
    (recipe.params(shape).expect("they are its own values"), recipe.query_hash(shape))
}

fn main() {
    let projects = "SELECT p.project_id FROM team_projects p WHERE p.team_id IN \
                    (SELECT m.team_id FROM team_members m WHERE m.user_id = $1)";
    let named = |table, column, columns: &str| Shape {
        origins: [(1, Origin::Claim)].into(),
        columns: Some(columns.into()),
        ..schema::shape(table, &format!("{column} IN ({projects})"), &["98765"])
    };
    let whole = named("tasks", "project_id", "id, project_id, assignee_id, label_id, title, status, done");
    let narrowed = |filter, values: &[&str]| {
        let Shape { filter, params, .. } = schema::shape("", filter, values);
        Shape {
            narrowing: Some(Narrowing { filter, params, ..Narrowing::default() }.into()),
            ..whole.clone()
        }
    };
    let (on, window) =
        (vec![("project_id".into(), "id".into())], Window::new(Some("label_id".into()), Some("50")));
    let link = Link { name: "project".into(), shape: "projects".into(), parent: 0, on, is_one: true };
    let relations = vec![Related { link, shape: named("projects", "id", "id, org_id") }];
    let ids = format!("{{{}}}", Vec::from_iter((1000..1100).map(|it| it.to_string())).join(","));
    let shapes = [
        ("a whole named shape", whole.clone()),
        ("two equalities", narrowed("assignee_id = $1 AND status = $2", &["17", "open"])),
        (
            "a later page",
            Shape { window: window.unwrap(), ..narrowed("(label_id, id) > ($1, $2)", &["7", "123"]) },
        ),
        ("a search", narrowed("title ILIKE '%' || $1 || '%'", &["Login"])),
        ("one row and its relation", Shape { relations, ..narrowed("id = $1", &["123"]) }),
        ("100 ids", narrowed("id = ANY($1)", &[&ids])),
        (
            "a range, with no name",
            Shape {
                columns: whole.columns.clone(),
                ..schema::shape("tasks", "label_id BETWEEN $1 AND $2", &["7", "19"])
            },
        ),
    ];
    let (catalog, collations) = (schema::kestrel(), Collations::default());
    println!(
        "{:>8} {:>12} {:>8} {:>13} {:>7}",
        "plan µs", "with recipe", "bind µs", "paths hash µs", "bytes"
    );
    for (name, shape) in &shapes {
        let record = || Query::parse(shape)?.plan_with_recipe(None, KeyChoice::Any, &catalog, &collations);
        let (plan, params, Some(recipe)) = record().expect("a valid shape") else {
            panic!("{name} has no recipe")
        };
        let planning = micros(|| Query::parse(shape)?.plan(&catalog, &collations));
        let (recording, binding) = (micros(record), micros(|| bind(&recipe, shape)));
        let (hashing, bytes) = (micros(|| plan.paths_hash(&params)), plan.bytes() + recipe.bytes());
        println!("{planning:8.1} {recording:12.1} {binding:8.2} {hashing:13.2} {bytes:7}  {name}");
    }
}
