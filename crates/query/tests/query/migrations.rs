//! Random migrations, many of which undo each other. The slow and obvious judge is to plan the query again.

use rand::prelude::*;
use sv_model::{Catalog, Column, NameChanges, Position, Table, TypeKind};
use sv_query::{Plan, Shape, Window};

use crate::schema::{self, altered, shape};

const NAMES: [&str; 5] = ["a", "b", "c", "m", "n"];
const FILTERS: [&str; 11] = [
    "true",
    "a = 1",
    "m > 'ok'",
    "m = 'ok'",
    "m = 'ok'::mood",
    "'ok'::mood < 'sad' OR a = 1",
    "a IN (SELECT c FROM u)",
    "EXISTS (SELECT FROM u WHERE c = t.a)",
    "EXISTS (SELECT FROM u WHERE c = a)",
    "EXISTS (SELECT FROM u WHERE u.c = t.a AND n > 'ok')",
    "id IN (SELECT u.id FROM u JOIN t x ON x.id = u.id WHERE b = 1)",
];

fn first_catalog() -> Catalog {
    schema::catalog([
        schema::table(1, "t", &["id int4", "a int4", "b int4", "m mood"]),
        schema::table(2, "u", &["id int4", "c int4", "n mood"]),
    ])
}

/// Changes one table, or the enum in both, as ingest would at `at`.
fn migrate(catalog: &Catalog, random: &mut StdRng, at: Position) -> Catalog {
    let (kind, name) = (random.random_range(0..8), NAMES.choose(random).unwrap().to_string());
    let place = random.random_range(1..4);
    let change = |table: &mut Table| {
        let before = table.clone();
        let is_free = table.column_named(&name).is_none();
        let enums = table.columns.iter_mut().filter(|column| column.ty.kind != TypeKind::Builtin);
        match kind {
            0 => enums.for_each(|it| it.ty.name = if it.ty.name == "mood" { "other" } else { "mood" }.into()),
            1 => enums.for_each(|column| {
                let TypeKind::Enum(labels) = &mut column.ty.kind else { unreachable!() };
                labels.insert(0, at.to_string());
            }),
            2 if is_free => table.columns.push(Column {
                slot: at.0 as u16,
                name: name.clone(),
                ..before.columns[0].clone()
            }),
            _ if place >= table.columns.len() => {}
            3 if table.columns[place].ty.kind == TypeKind::Builtin => _ = table.columns.remove(place),
            4 => table.columns[place].schema_version = at,
            5 => table.columns[place].ty.modifier += 1,
            _ if is_free => table.columns[place].name.clone_from(&name),
            _ => {}
        }
        table.name_changes = NameChanges::after(&before, table, at);
    };
    match kind {
        0 | 1 => altered(&altered(catalog, 1, change), 2, change),
        _ => altered(catalog, random.random_range(1..=2), change),
    }
}

fn shapes() -> Vec<Shape> {
    let lists = [None, Some("id"), Some("id,b")];
    let each =
        |filter| lists.map(|list| Shape { columns: list.map(String::from), ..shape("t", filter, &[]) });
    FILTERS.into_iter().flat_map(each).collect()
}

fn returns_renamed_type(shape: &Shape, before: &Catalog, after: &Catalog) -> bool {
    let Some(plan) = schema::plan(after, shape).ok().map(|(plan, _)| plan) else { return false };
    let type_name =
        |catalog: &Catalog, slot| Some(catalog.tables[&plan.table.id].column(slot)?.ty.name.clone());
    plan.columns
        .iter()
        .any(|slot| type_name(before, *slot).is_some_and(|old| Some(old) != type_name(after, *slot)))
}

#[test]
fn a_plan_holds_exactly_when_planning_again_would_give_it() {
    let (shapes, mut counts) = (shapes(), [0; 4]);
    let plans = |catalog: &Catalog| -> Vec<Option<Plan>> {
        shapes.iter().map(|shape| schema::plan(catalog, shape).ok().map(|(plan, _)| plan)).collect()
    };
    for seed in 0..500 {
        let (mut random, mut catalog) = (StdRng::seed_from_u64(seed), first_catalog());
        let mut history = vec![plans(&catalog)];
        for at in (10..18).map(Position) {
            let next = migrate(&catalog, &mut random, at);
            let (now, last) = (plans(&next), history.last().unwrap());
            let digest = |plans: &[Option<Plan>], query: usize| plans[query].as_ref().map(|plan| plan.digest);
            for (query, shape) in shapes.iter().enumerate() {
                let is_same = digest(&now, query) == digest(last, query);
                // A node keeps one plan for all the queries that share it, and it may be another query's.
                for shared in last.iter().flatten().filter(|plan| Some(plan.digest) == digest(last, query)) {
                    let is_asked_again = shared.may_lose_a_name(&catalog, &next);
                    assert!(
                        is_asked_again || shared.holds_in(&next) == is_same,
                        "seed {seed} at {at}: {shape:?}"
                    );
                    counts[if is_asked_again { 2 } else { usize::from(is_same) }] += 1;
                }
                for older in history.iter().filter(|older| older[query].is_some()) {
                    let holds = older[query].as_ref().unwrap().holds_in(&next);
                    assert_eq!(
                        holds,
                        digest(older, query) == digest(&now, query),
                        "seed {seed} at {at}: {shape:?}"
                    );
                    // A plan that has ended never comes back, so a client that was away cannot miss its end.
                    // The exception is the name of a returned column's type, which no row shows.
                    assert!(
                        !holds || is_same || returns_renamed_type(shape, &catalog, &next),
                        "seed {seed} at {at}: {shape:?}"
                    );
                }
                if let (Some(plan), false) = (&now[query], is_same) {
                    counts[3] += usize::from(last[query].is_none());
                    assert!(last[query].is_some() || plan.since == at, "seed {seed} at {at}: {shape:?}");
                }
            }
            history.push(now);
            catalog = next;
        }
    }
    assert!(counts.iter().all(|count| *count > 100), "{counts:?}");
}

/// A handle has the version and the paths. A node shares a plan by its digest, and a view by that of its path.
#[test]
fn a_new_label_needs_a_new_plan_but_no_new_handle() {
    let before = first_catalog();
    let window = Some(Window { order_by: "m DESC".into(), limit: 2.try_into().unwrap() });
    let filters = [
        "m > 'ok'",
        "(m, id) > ('ok', 5)",
        "a = 1 OR EXISTS (SELECT FROM u WHERE u.c = t.a AND n > 'ok')",
        "a IN (SELECT c FROM u WHERE n <= n)",
    ];
    let shapes = filters.map(|filter| shape("t", filter, &[]));
    for shape in shapes.into_iter().chain([Shape { window, ..shape("t", "true", &[]) }]) {
        for (place, schema_version) in [(0, None), (1, None), (schema::MOODS.len(), None), (0, Some(9))] {
            let label = |table: &mut Table| {
                let column = table.columns.last_mut().unwrap();
                let TypeKind::Enum(labels) = &mut column.ty.kind else { unreachable!() };
                labels.insert(place, "new".into());
                column.schema_version = schema_version.map_or(column.schema_version, Position);
            };
            let after = altered(&altered(&before, 1, label), 2, label);
            let [(old, old_params), (new, new_params)] =
                [&before, &after].map(|catalog| schema::plan(catalog, &shape).unwrap());
            assert!(!old.holds_in(&after) && !old.is_same_as(&new), "{shape:?}");
            let kept = [
                old.holds_but_for_labels(&after),
                old.version == new.version,
                old.paths_hash(&old_params) == new.paths_hash(&new_params),
            ];
            assert_eq!(kept, [schema_version.is_none(); 3], "{shape:?}");
        }
    }
}
