//! A recipe must give just what planning would, or give up. `SV_QUERY_RECIPES` is the number of random texts, and
//! `SV_QUERY_SEED` the seed.

use std::num::NonZeroU32;

use rand::prelude::*;
use sv_model::{Catalog, Clock};
use sv_query::{
    Collations, Grouping, KeyChoice, Link, Narrowing, Origin, Params, Plan, Query, QueryError, Recipe,
    Related, Shape, Window,
};

use crate::generate::Generator;
use crate::samples::{self, SAMPLES};
use crate::{schema, setting};

/// What a node keeps for one text.
struct Templates<'a> {
    catalog: &'a Catalog,
    keys: KeyChoice,
    known: Vec<(Plan, Recipe)>,
    text: Option<Shape>,
}

fn text_of(shape: &Shape) -> Shape {
    let mut text = shape.clone();
    let values = text.take_values();
    assert_eq!(text.with_values(&values), *shape);
    text
}

impl Templates<'_> {
    fn new(catalog: &Catalog, keys: KeyChoice) -> Templates<'_> {
        Templates { catalog, keys, known: Vec::new(), text: None }
    }

    /// Checks every recipe that accepts the shape against planning, and returns whether there is one.
    fn ask(&mut self, shape: &Shape) -> Result<bool, QueryError> {
        assert_eq!(*self.text.get_or_insert_with(|| text_of(shape)), text_of(shape));
        let collations = || Collations::new(schema::collations(self.catalog));
        let query = Query::parse(shape);
        let planned =
            query.clone().and_then(|it| it.plan_before(None, self.keys, self.catalog, &collations()));
        let is_planned = |plan: &Plan, params: &Params| {
            let (right_plan, right_params) =
                planned.as_ref().unwrap_or_else(|error| panic!("{error}: {shape:?}"));
            assert_eq!(params, right_params, "{shape:?}");
            // This compares what `is_same_as` leaves to the digest, too.
            assert!(
                plan.is_same_as(right_plan) && format!("{plan:?}") == format!("{right_plan:?}"),
                "{shape:?}"
            );
        };
        let mut is_known = false;
        for (plan, recipe) in &self.known {
            if let Some(params) = recipe.params(shape) {
                is_planned(plan, &params);
                assert_eq!(recipe.query_hash(shape), query.as_ref().unwrap().hash());
                is_known = true;
            }
        }
        if !is_known {
            let (plan, params, recipe) =
                query?.plan_with_recipe(None, self.keys, self.catalog, &collations())?;
            is_planned(&plan, &params);
            self.known.extend(recipe.map(|recipe| (plan, recipe)));
        }
        Ok(is_known)
    }
}

/// The random tables, with statistics on ranges, unique keys, a column of each type that is read as text, and the clock.
fn catalog(hints: u64) -> Catalog {
    let mut catalog = samples::catalog(hints);
    for id in 1..=3 {
        catalog = schema::altered(&catalog, id, |table| {
            let more = schema::table(0, "", &["email citext", "ip inet", "tags varchar[]"]).columns;
            for mut column in more {
                column.slot = table.columns.len() as u16;
                (column.indexed, column.ty.modifier) = (true, if column.name == "tags" { 4 + 2 } else { -1 });
                table.columns.push(column);
            }
            for column in &mut table.columns {
                column.hints.bounds = match &*column.name {
                    "i4" | "n" => Some(["0", "1000"].map(String::from)),
                    "tz" => Some(["2020-01-01 00:00:00+00", "2025-01-01 00:00:00+00"].map(String::from)),
                    _ => None,
                };
                if column.name == "i2" && hints & 1 == 0 {
                    column.hints.unique_keys = vec![vec![column.slot, column.slot + 1]];
                }
            }
        });
    }
    catalog.tables.insert(Clock::TABLE, Clock::table().into());
    catalog
}

/// Conditions as applications write them. Each `<column>` is a parameter with values of that column's type.
#[rustfmt::skip]
const CONDITIONS: &[&str] = &[
    "id = <i4>", "id = ANY(<ia>)", "id IN (<i4>, <i4>, <i4>)", "i2 = <i2>", "i4 = <i4>", "i4 = <n>::numeric", "i4 = 1", "i4 = ANY(<ia>)", "i2 = ANY(<ia>)",
    "i8 = ANY(<ia>)", "i4 <> ALL(<ia>)", "i4 IN (1, <i4>, NULL)", "(i4 = <i4> OR i4 = 7 OR i4 = <i4>)", "(i4 = <i4> OR t = <t>)", "t = <t>", "t = ANY(<ta>)", "u = <u>",
    "m = <m>", "m > <m>", "b = <b>", "d = <ts>::timestamp", "i4 BETWEEN <i4> AND <i4>", "n > <n>", "tz >= <tz>", "tz < <tz>", "tz BETWEEN <tz> AND <tz>",
    "(tz, id) < (<tz>, <i4>)", "(i4, id) > (<i4>, <i4>)", "t LIKE <t>", "t LIKE <t> || '%'", "t ILIKE '%' || <t> || '%'", "starts_with(t, <t>)",
    "lower(t) = lower(<t>)", "j @> <j>", "j ? <t>", "j ?| <ta>", "j ->> 'a' = <t>", "(j ->> <t> = 'a' OR j ->> <t> = 'b')", "ia @> <ia>", "ia && <ia>",
    "<i4> = ANY(ia)", "ta @> ARRAY[<t>]", "tags && <ta>", "email = <t>", "email = ANY(<ta>)", "ip = <ip>", "(<t> = '' OR i4 = <i4>)", "i4 = nullif(<i4>, '1')::int",
    "(CASE WHEN i4 = <i4> THEN t END = 'a' OR CASE WHEN i4 = <i4> THEN t END = 'b')", "tz > now() - <iv>::interval", "tz < now()", "tz + <iv>::interval > <tz>",
    "date_trunc(<field>, ts) = <ts>", "i4 = ANY(string_to_array(<csv>, ',')::int[])",
];
#[rustfmt::skip]
const SUBQUERIES: &[&str] = &[
    "i4 IN (SELECT x.id FROM x WHERE #)", "i4 IN (SELECT x.i4 FROM x WHERE x.i8 IN (SELECT y.i8 FROM y WHERE #))", "EXISTS (SELECT 1 FROM x WHERE #)",
    "i4 = (SELECT x.i4 FROM x WHERE x.id = ANY(<ia>))", "i4 = (SELECT x.i4 FROM x WHERE x.i2 = <i2> AND x.i4 = <i4>)", "(# OR #)", "NOT (#)",
];

/// Values that are near some bound, besides the samples.
fn values_of(column: &str, random: &mut StdRng) -> String {
    let count = *[2, 4, 5, 9, 16, 17, 33, 65, 1024, 1025].choose(random).unwrap();
    let numbers = |first: i32| Vec::from_iter((first..first + count).map(|it| it.to_string())).join(",");
    let pick = |values: &[&str], random: &mut StdRng| values.choose(random).unwrap().to_string();
    match (column, random.random_range(0..100)) {
        (_, 0) => pick(&["", "\0", "x", "NULL", "{"], random),
        ("ip", _) => pick(&["10.0.0.1", "10.0.0.1/32", "10.0.0.0/8", "::1"], random),
        ("field", _) => pick(&["day", "month"], random),
        ("csv", _) => numbers(0),
        ("ia" | "ta", ..40) => format!("{{{}}}", numbers(random.random_range(0..3))),
        ("i4" | "n", ..50) => random.random_range(0..1100).to_string(),
        ("i4", ..80) => random.random_range(0..3).to_string(),
        ("tz", ..70) => {
            format!("{}-0{}-01 00:00Z", random.random_range(2019..2026), random.random_range(1..4))
        }
        ("t", ..4) => "long ".repeat(1 << random.random_range(4..17)),
        ("t", ..40) => pick(&["ab%", "abc%", "a_c", "abc\\", "abcd", "b%"], random),
        _ => pick(SAMPLES.iter().find(|it| it.name == column).unwrap().values, random),
    }
}

/// A filter with `<column>` for each parameter.
fn filter(random: &mut StdRng, may_have_subqueries: bool) -> String {
    let condition = |random: &mut StdRng| {
        // The first ones have keys, and so affect each other.
        let among = if random.random() { 17 } else { CONDITIONS.len() };
        *CONDITIONS[..among].choose(random).unwrap()
    };
    let count = *[1, 1, 2, 2, 3, 4].choose(random).unwrap();
    let term = |_| {
        let is_subquery = may_have_subqueries && random.random_ratio(1, 3);
        let mut term = if is_subquery { SUBQUERIES.choose(random).unwrap() } else { "#" }.to_string();
        while term.contains('#') {
            term = term.replacen('#', condition(random), 1);
        }
        term
    };
    Vec::from_iter((0..count).map(term)).join(" AND ")
}

/// Numbers the parameters of such a filter, and returns the column of each.
fn numbered(filter: &str) -> (String, Vec<&'static str>) {
    let names = SAMPLES.iter().map(|it| it.name).chain(["ip", "field", "csv"]);
    let (mut filter, mut columns) = (filter.to_string(), Vec::new());
    for name in names {
        while filter.contains(&format!("<{name}>")) {
            columns.push(name);
            filter = filter.replacen(&format!("<{name}>"), &format!("${}", columns.len()), 1);
        }
    }
    (filter, columns)
}

/// A filter of the differential test's, with parameters for most of its constants.
fn generated(seed: u64) -> (String, Vec<&'static str>) {
    let mut generator = Generator::new(seed);
    generator.prefers_params = true;
    let filter = generator.filter();
    (filter, generator.param_columns)
}

/// A shape without values, and the columns of each of its filters' parameters in turn.
fn text(seed: u64) -> (Shape, Vec<&'static str>) {
    let random = &mut StdRng::seed_from_u64(seed);
    let draw = |random: &mut StdRng, has_subqueries| match random.random_ratio(1, 3) {
        true => generated(random.random()),
        false => numbered(&filter(random, has_subqueries)),
    };
    let blank = |columns: &[&str]| (1..=columns.len() as u32).map(|number| (number, String::new())).collect();
    let (own, mut columns) = draw(random, true);
    let mut shape =
        Shape { table: "a".into(), filter: Some(own), params: blank(&columns), ..Shape::default() };
    if random.random() {
        let origin = |column: &str, random: &mut StdRng| match random.random_range(0..3) {
            0 => Origin::Client,
            _ if ["ia", "ta", "na", "ma"].contains(&column) => Origin::ClaimList,
            _ => Origin::Claim,
        };
        shape.origins = (1..).zip(columns.iter().map(|column| origin(column, random))).collect();
        shape.lookup_columns = random.random_ratio(1, 4).then(|| "i4,t".into());
    }
    let unnarrowed = (shape.clone(), columns.clone());
    if random.random() {
        let (filter, more) = draw(random, false);
        shape.narrowing =
            Some(Narrowing { filter: Some(filter), params: blank(&more), ..Narrowing::default() }.into());
        columns.extend(more);
    }
    match random.random_range(0..6) {
        0 | 1 => {
            shape.window =
                Window::new(Some(["tz DESC", "i4"].choose(random).unwrap().to_string()), Some("1")).unwrap()
        }
        2 => {
            shape.grouping = Some(
                Grouping { group_by: Some("i4".into()), select: Some("count(*)".into()), spare: 8 }.into(),
            )
        }
        _ => {}
    }
    if shape.grouping.is_none() && random.random_ratio(1, 3) {
        // Whether the subquery is implied depends on whether its values are the parent's.
        let (mut related, more) = unnarrowed;
        related.filter = related.filter.map(|it| format!("i4 IN (SELECT a.id FROM a WHERE {it})"));
        (related.table, related.window) = ("y".into(), shape.window.clone());
        let on = vec![("id".into(), "i4".into())];
        let link = Link { name: "r".into(), shape: "r".into(), parent: 0, on, is_one: false };
        shape.relations.push(Related { link, shape: related });
        columns.extend(more);
    }
    (shape, columns)
}

/// Draws some of the values anew, or all of them.
fn change_values(shape: &mut Shape, columns: &[&str], is_first: bool, random: &mut StdRng) {
    let share = if is_first { 1.0 } else { *[0.2, 0.5, 1.0].choose(random).unwrap() };
    let of_client = shape.narrowing.iter_mut().flat_map(|it| it.params.values_mut());
    let related = shape.relations.iter_mut().flat_map(|it| it.shape.params.values_mut());
    for (value, column) in shape.params.values_mut().chain(of_client).chain(related).zip(columns) {
        if random.random_bool(share) {
            *value = values_of(column, random);
        }
    }
    if let Some(related) = shape.relations.first_mut().filter(|_| random.random()) {
        related.shape.params = shape.params.clone();
    }
    shape.window.iter_mut().for_each(|it| it.limit = NonZeroU32::new(random.random_range(1..100)).unwrap());
}

#[test]
fn a_recipe_agrees_with_planning_or_gives_up() {
    let (first, texts) = (setting("SV_QUERY_SEED", 0) << 32, setting("SV_QUERY_RECIPES", 1000));
    let (mut bound, mut planned) = (0, 0);
    for seed in first..first + texts {
        let ((mut shape, columns), random) = (text(seed), &mut StdRng::seed_from_u64(!seed));
        let mut catalog = catalog(random.random::<u64>() | if random.random() { u32::MAX.into() } else { 0 });
        catalog.zone = random.random_ratio(1, 8).then(|| "Asia/Tokyo".into());
        let keys = if random.random_ratio(1, 8) { KeyChoice::OneColumn } else { KeyChoice::Any };
        let mut templates = Templates::new(&catalog, keys);
        for round in 0..if columns.is_empty() { 2 } else { 16 } {
            change_values(&mut shape, &columns, round == 0, random);
            match templates.ask(&shape) {
                Ok(true) => bound += 1,
                Ok(false) => planned += 1,
                Err(_) => {}
            }
        }
    }
    println!("{bound} queries were bound and {planned} planned");
    assert!(bound > 3 * texts && planned > texts, "too few queries were tested");
}

#[test]
fn what_applications_write_is_planned_once() {
    let catalog = catalog(u32::MAX.into());
    let (may, june) = ("2024-05-01 00:00Z", "2024-06-01 00:00Z");
    let cases: &[(&str, [&[&str]; 2])] = &[
        ("i4 = $1 AND t = $2", [&["1", "a"], &["22", "another text"]]),
        ("i4 BETWEEN $1 AND $2", [&["100", "110"], &["500", "510"]]),
        ("tz >= $1 AND tz < $2", [&[may, june], &["2023-05-01 00:00Z", "2023-06-01 00:00Z"]]),
        ("i4 = ANY($1) AND m = $2", [&["{1}", "ok"], &["{5,4,3,2,1,1}", "sad"]]),
        ("id = ANY($1)", [&["{1,2,3,4,5}"], &["{1,2,3,4,5,6,7,8,9}"]]),
        ("i4 IN ($1, $2, $3) OR t = $4", [&["1", "2", "3", "a"], &["7", "7", "6", "b"]]),
        ("i4 = $1 AND (tz, id) < ($2, $3)", [&["1", may, "5"], &["2", june, "6"]]),
        ("i4 = $1 AND t ILIKE '%' || $2 || '%'", [&["1", "Login"], &["2", "a_b"]]),
        ("t LIKE $1", [&["abcd%"], &["wxyz1%"]]),
        ("j @> $1 AND j ->> 'a' = $2", [&[r#"{"b": 1}"#, "x"], &[r#"{"c": [2]}"#, "y"]]),
        ("ia && $1 AND $2 = ANY(ta) AND tags @> $3", [&["{1}", "a", "{a}"], &["{2,3}", "b", "{b}"]]),
        ("email = $1 OR ip = $2", [&["A@example.com", "10.0.0.1"], &["b@example.com", "10.0.0.2/32"]]),
        ("($1 = '' OR t = $1) AND b = $2", [&["a", "true"], &["b", "yes"]]),
        ("i4 = $1 AND tz > now() - $2::interval", [&["1", "1 hour"], &["2", "1 hour"]]),
    ];
    for (filter, values) in cases {
        let narrowed = |user: &str, values: &[&str]| {
            let Shape { filter, params, .. } = schema::shape("a", filter, values);
            let named = schema::shape("a", "i8 IN (SELECT x.i8 FROM x WHERE x.i4 = $1)", &[user]);
            let narrowing = Some(Narrowing { filter, params, ..Narrowing::default() }.into());
            Shape { narrowing, origins: [(1, Origin::Claim)].into(), ..named }
        };
        let plain = values.map(|values| schema::shape("a", filter, values));
        for shapes in [plain, [narrowed("1", values[0]), narrowed("2", values[1])]] {
            let mut templates = Templates::new(&catalog, KeyChoice::Any);
            assert_eq!(shapes.map(|shape| templates.ask(&shape)), [Ok(false), Ok(true)], "{filter}");
        }
    }
}

#[test]
fn values_that_are_too_large_together_are_left_to_planning() {
    let catalog = catalog(0);
    let nested = (0..5).fold("$1".to_string(), |inner, _| format!("CASE WHEN t = {inner} THEN b END::text"));
    for filter in
        [["t <> $1"; 40].join(" AND "), format!("{nested} = 't'"), "t = ANY(string_to_array($1, 'x'))".into()]
    {
        let mut templates = Templates::new(&catalog, KeyChoice::Any);
        let mut ask = |bytes: usize| {
            let (filter, params) = (Some(filter.clone()), [(1, "x".repeat(bytes))].into());
            let narrowing = Some(Narrowing { filter, params, ..Narrowing::default() }.into());
            templates.ask(&Shape { narrowing, ..schema::shape("a", "i4 = 1", &[]) })
        };
        assert!(Vec::from_iter((0..20).map(|power| ask(1 << power))).last().unwrap().is_err(), "{filter}");
    }
}

/// Random values seldom meet these bounds and coincidences. The first values of each text give a recipe.
#[test]
fn a_recipe_gives_up_just_where_planning_takes_another_course() {
    let catalog = catalog(u32::MAX.into());
    let list =
        |count: usize| format!("{{{}}}", Vec::from_iter((0..count).map(|it| it.to_string())).join(","));
    let (subquery, often) =
        ("i4 IN (SELECT x.id FROM x WHERE x.i8 = 1)", ["$1 IS NOT NULL"; 40].join(" AND "));
    let cases = [
        // A client's list is copied into the subquery only if it is short.
        (subquery, "i4 = ANY($1)", [list(1025), list(1024)]),
        ("i4 = 1", "tags && $1", ["{ab}".into(), "{\"ab \"}".into()]),
        ("i4 = 1", &often, ["x".into(), "x".repeat(8 << 10)]),
        ("i4 = 1", "t <> ALL(string_to_array($1, 'x'))", ["1x2".into(), list(1000).replace(',', "x")]),
    ];
    for (own, of_client, values) in cases {
        let mut templates = Templates::new(&catalog, KeyChoice::Any);
        let mut ask = |value: &String| {
            let (filter, params) = (Some(of_client.into()), [(1, value.clone())].into());
            let narrowing = Some(Narrowing { filter, params, ..Narrowing::default() }.into());
            templates.ask(&Shape { narrowing, ..schema::shape("a", own, &[]) })
        };
        assert_eq!(ask(&values[0]), Ok(false), "{of_client}");
        _ = ask(&values[1]);
    }
    // The access path has the claim's key and the route has the request's, which may be the same.
    let mut templates = Templates::new(&catalog, KeyChoice::Any);
    for requested in ["1", "2"] {
        let shape = schema::shape("a", "i4 = $1 AND i4 = $2 AND i8 = $2", &[requested, "1"]);
        let origins = [(1, Origin::Client), (2, Origin::Claim)].into();
        assert_eq!(templates.ask(&Shape { origins, ..shape }), Ok(false));
    }
}

#[test]
fn a_text_has_all_but_the_values() {
    let (shape, _) = (0..)
        .map(text)
        .find(|(it, _)| it.narrowing.is_some() && !it.relations.is_empty() && it.window.is_some())
        .unwrap();
    let changes: [fn(&mut Shape); 9] = [
        |it| _ = it.params.insert(99, String::new()),
        |it| _ = it.origins.insert(99, Origin::Client),
        |it| it.columns = Some("id".into()),
        |it| it.permission = sv_query::Permission::Named,
        |it| it.window = None,
        |it| it.narrowing.as_mut().unwrap().queryable_columns = Some("t".into()),
        |it| _ = it.narrowing.as_mut().unwrap().params.insert(99, String::new()),
        |it| it.relations[0].link.is_one = true,
        |it| it.relations[0].shape.window.as_mut().unwrap().limit = NonZeroU32::MAX,
    ];
    for (number, change) in changes.iter().enumerate() {
        let mut changed = shape.clone();
        change(&mut changed);
        assert_ne!(text_of(&changed), text_of(&shape), "{number}");
    }
}
