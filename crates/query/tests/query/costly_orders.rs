//! A client's constants must not make a node compare for long, whether in a filter or to find where a seek begins.

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rand::prelude::*;
use sv_collation::reproduce;
use sv_expr::NoSubqueries;
use sv_model::collation::CollationId;
use sv_model::value::{Collator, TextOrder};
use sv_model::{Catalog, Edge, Order, Row};
use sv_postgres::{Config, Describer};
use sv_query::{Collations, EvalError, Params, Plan, Query, Shape, Window};
use sv_testbed::libraries::{self, rerun_with_libraries};

use crate::differential::Oracle;
use crate::schema::{self, shape};

/// Sorts by bytes, and counts those that it is given. A run of digits is slow, as in glibc.
struct Counting(Arc<AtomicUsize>);

impl Collator for Counting {
    fn compare(&self, a: &str, b: &str) -> Ordering {
        self.0.fetch_add(a.len() + b.len(), Relaxed);
        a.cmp(b)
    }

    fn is_slow(&self, character: char) -> bool {
        character.is_ascii_digit()
    }
}

fn people() -> Catalog {
    schema::catalog([schema::table(1, "people", &["id int4", "name text"])])
}

/// A window that is ordered by name.
struct ByName(Plan, Params);

impl ByName {
    fn new(order: &TextOrder, filter: &str, params: &[String]) -> ByName {
        let (catalog, mut known) = (people(), schema::collations(&people()));
        Arc::make_mut(&mut known).values_mut().for_each(|it| it.order = Ok(order.clone()));
        let shape = Shape {
            params: (1..).zip(params.iter().cloned()).collect(),
            window: Window::new(Some("name".into()), Some("9")).unwrap(),
            ..shape("people", filter, &[])
        };
        let (plan, params) = Query::parse(&shape).unwrap().plan(&catalog, &Collations::new(known)).unwrap();
        ByName(plan, params)
    }

    fn order(&self) -> &Order {
        self.0.window.as_ref().unwrap()
    }

    /// Whether its ordered read leaves out part of the order.
    fn is_bounded(&self) -> bool {
        self.0.selects[0].bounds(self.order(), &self.1) != Edge::outermost()
    }

    fn matches(&self, row: &Row) -> Result<bool, EvalError> {
        self.0.selects[0].matches(row, &self.1, &NoSubqueries(&|_| {}))
    }
}

fn array(items: impl Iterator<Item = String>) -> String {
    format!("{{{}}}", Vec::from_iter(items).join(","))
}

fn person(name: &str) -> Row {
    Row::new(["1", name].map(|cell| Some(cell.as_bytes())))
}

#[test]
fn a_seek_does_without_constants_that_are_costly_to_compare_and_still_has_their_rows() {
    let compared = Arc::new(AtomicUsize::new(0));
    let order = TextOrder::new("counting", Counting(compared.clone()));
    let (run, long) = ("1".repeat(2000), "a".repeat(8000));
    let shorter = |number: usize| format!("{}{number}", &run[..300]);
    for (filter, params, name) in [
        ("name > $1 AND name > $2", vec![format!("{run}a"), format!("{run}b")], "z"),
        ("name = ANY ($1)", vec![array((0..100).map(|number| format!("{run}{number}")))], &format!("{run}7")),
        // Each of these is cheap enough by itself.
        ("name = ANY ($1)", vec![array((100..800).map(shorter))], &shorter(777)),
    ] {
        compared.store(0, Relaxed);
        let plan = ByName::new(&order, filter, &params);
        assert!(!plan.is_bounded(), "the store would compare rows with the edges of {filter}");
        assert!(compared.load(Relaxed) < 1 << 20, "{compared:?} bytes for {filter}");
        assert_eq!(plan.matches(&person(name)), Ok(true), "{filter}");
    }

    assert!(ByName::new(&order, "name > $1", &[long]).is_bounded());
}

/// One such comparison takes over a second, and a filter can ask for dozens on each row.
#[tokio::test]
async fn a_filter_pays_for_the_characters_that_glibc_is_slow_to_find() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let oracle = Oracle::with_locale(18, &["--locale=en_US.UTF-8"], libraries::environment().unwrap()).await;
    oracle.ask("CREATE COLLATION pg_catalog.english (locale = 'en_US.UTF-8')").await.unwrap();
    let mut describer = Describer::open(&Config::new(oracle.url())).await.unwrap();
    let report = describer.collation(&CollationId::Predefined("english".into())).await.unwrap();
    let order = reproduce(&report).unwrap();
    let test = |text: String| {
        let plan = ByName::new(&order, "name > $1", &[format!("a{text}b")]);
        plan.matches(&person(&format!("A{text}B"))).map(drop)
    };
    for text in ["\u{20000}".repeat(400), "\u{fff}".repeat(600), "a\u{20000}".repeat(40_000)] {
        assert!(test(text).is_err_and(|error| error.0.contains("too much work")));
    }
    for unit in
        ["Some words, 123. ", "漢字、ひらがな", "ภาษาไทย ", "हिन्दी ", "한국어 문장입니다. ", "😀", "a🥺🫠"]
    {
        assert_eq!(test(unit.repeat(1500 / unit.len())), Ok(()), "{unit}");
    }
}

/// A filter is stopped at 32 million steps. The comparisons that sort a window's rows are neither stopped nor counted.
#[test]
fn a_row_is_not_sorted_if_the_library_could_take_longer_over_it_than_a_filter_may() {
    let order = TextOrder::new("counting", Counting(Arc::default()));
    let name = format!("{}a", "1".repeat(2000)).repeat(100);
    let is_sorted = ByName::new(&order, "true", &[]).order().key(&person(&name)).is_ok();
    let steps = order.steps(&sv_model::value::Value::Text(name.into()));
    assert!(!is_sorted || steps < 32 << 20, "one comparison may take {steps} steps");
}

/// glibc would take minutes over each pair of the long texts, so Postgres is asked only about shorter ones.
#[tokio::test]
async fn texts_that_glibc_is_slow_over_are_sorted_without_it_and_as_postgres_sorts_them() {
    if rerun_with_libraries().unwrap() {
        return;
    }
    let oracle = Oracle::with_locale(18, &["--locale=en_US.UTF-8"], libraries::environment().unwrap()).await;
    let mut describer = Describer::open(&Config::new(oracle.url())).await.unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut pick = |items: &[&'static str]| items[random.random_range(..items.len())];
    for locale in ["en_US", "sv_SE", "cs_CZ"] {
        let name = locale.to_lowercase();
        oracle
            .ask(&format!("CREATE COLLATION pg_catalog.{name}_ (locale = '{locale}.UTF-8')"))
            .await
            .unwrap();
        let report = describer.collation(&CollationId::Predefined(format!("{name}_"))).await.unwrap();
        let order = reproduce(&report).unwrap();

        let long = |last| format!("{}{last}", format!("{}a", "\u{20000}".repeat(500)).repeat(100));
        let [plain, accented] = [long("e"), long("é")];
        assert_eq!((order.check(&plain), order.check(&accented)), (Ok(()), Ok(())));
        assert_eq!(order.sort(&plain, &accented), Ordering::Less);

        // The texts of a family differ only in accents, case and the like, and at only a few places.
        let mut texts = Vec::new();
        for _ in 0..20 {
            let units = ["e", "ch", "1", "1", "-", " ", "😀", "한", "\u{fff}", "\u{1}", "l·", "漢"];
            let family = Vec::from_iter((0..12).map(|_| pick(&units)));
            for _ in 0..40 {
                let marks = ["", "", "", "", "", "", "", "", "", "\u{300}", "\u{301}", "\u{1}"];
                let varied = family.iter().map(|unit| match *unit {
                    "e" => pick(&["e", "e", "é", "E"]).to_owned(),
                    "ch" => pick(&["ch", "Ch", "cH"]).to_owned(),
                    unit => format!("{unit}{}", pick(&marks)),
                });
                texts.push(format!("{}{}", "x".repeat(300), String::from_iter(varied)));
            }
        }
        texts.sort_by(|a, b| order.sort(a, b));
        let plan = ByName::new(&order, "true", &[]);
        assert!(texts.iter().map(|text| plan.order().key(&person(text)).unwrap()).is_sorted());
        let list = texts.join("','");
        let misplaced = format!(
            "SELECT 1 / (count(*) = 0)::int FROM generate_series(2, {}) n, (SELECT ARRAY['{list}'] texts) t
            WHERE texts[n] < texts[n - 1] COLLATE {name}_",
            texts.len()
        );
        oracle.ask(&misplaced).await.expect("Postgres sorts them otherwise");
    }
}

#[test]
fn a_text_that_is_too_long_for_one_turn_is_not_sorted() {
    let (order, name) = (TextOrder::new("counting", Counting(Arc::default())), "a".repeat(4 << 20));
    let is_sorted = ByName::new(&order, "true", &[]).order().key(&person(&name)).is_ok();
    let steps = order.steps(&sv_model::value::Value::Text(name.into()));
    assert!(!is_sorted || steps < 32 << 20, "one comparison may take {steps} steps");
}
