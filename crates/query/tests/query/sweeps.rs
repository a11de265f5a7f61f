//! Many values through a few functions, where a random filter would seldom meet the rare case.

use sv_model::{Collation, Row, Table};

use crate::differential::Oracle;
use crate::model::Model;
use crate::samples::icu;
use crate::schema::{self, libc};

/// Requires the filter to hold for every row that it does not fail on, and returns how many those are.
pub fn sweep(table: Table, filter: &str, rows: &[Vec<Option<String>>]) -> usize {
    let shape = schema::shape(&table.name.name, filter, &[]);
    let (plan, params) = schema::plan(&schema::catalog([table]), &shape).unwrap();
    let encoded =
        rows.iter().map(|cells| Row::new(cells.iter().map(|cell| cell.as_deref().map(str::as_bytes))));
    let answers = Model::run(&plan, &params, &[(plan.table.id, encoded.collect())].into()).answers;
    let wrong: Vec<_> =
        rows.iter().zip(&answers).filter(|(_, answer)| **answer == Ok(false)).take(10).collect();
    assert!(wrong.is_empty() && !rows.is_empty(), "{filter}: {wrong:?}");
    answers.iter().filter(|answer| answer.is_err()).count()
}

#[tokio::test]
async fn arithmetic_gives_every_digit_that_postgres_does() {
    let oracle = Oracle::start().await;
    let number = "round(((random() - 0.3) * 10 ^ (random() * 24 - 10))::numeric, (random() * 22)::int)";
    let numbers = format!("SELECT {number} a, {number} b FROM generate_series(1, 20000)");
    let instants = "SELECT timestamptz '2000-01-01' + (random() - 0.5) ^ 3 * interval '30000 years' a,
                (random() - 0.5) * interval '50 months' + (random() - 0.5) * interval '2000 hours' b FROM generate_series(1, 20000)";
    for (columns, pairs, expressions) in [
        (
            ["a numeric", "b numeric"],
            format!("SELECT * FROM ({numbers}) n WHERE b <> 0"),
            &[
                "a / b",
                "b / b",
                "a % b",
                "a * b",
                "a - b",
                "a < b",
                "a::int8",
                "a::real::numeric",
                "(a::float8 / b)::numeric",
                "concat_ws(' ', floor(a), ceil(a), round(a), trunc(a), round(a::float8)::int8)",
                "concat_ws(' ', round(a, 2), trunc(a, 3), round(a, -2), trunc(a, -1), round(a, 30))",
            ][..],
        ),
        (
            ["a timestamptz", "b interval"],
            instants.into(),
            &[
                "a + b",
                "a::date - b",
                "a::time + b",
                "a + justify_days(b)",
                "a + justify_hours(b)",
                "a + justify_interval(b)",
                "a + (a - (a - b))",
                "concat_ws(' ', extract(year FROM a), extract(quarter FROM a), extract(month FROM a), extract(week FROM a))",
                "concat_ws(' ', extract(day FROM a), extract(dow FROM a), extract(isodow FROM a), extract(doy FROM a))",
                "concat_ws(' ', extract(hour FROM a), extract(minute FROM a), extract(second FROM a), extract(epoch FROM a))",
                "concat_ws(' ', date_trunc('year', a), date_trunc('quarter', a), date_trunc('month', a), date_trunc('week', a))",
                "concat_ws(' ', date_trunc('day', a), date_trunc('hour', a), date_trunc('minute', a), date_trunc('second', a))",
            ],
        ),
    ] {
        oracle
            .ask(&format!("SELECT setseed(0); DROP TABLE IF EXISTS pairs; CREATE TABLE pairs AS {pairs}"))
            .await
            .unwrap();
        for expression in expressions {
            let rows = oracle.ask(&format!("SELECT a, b, ({expression})::text FROM pairs")).await.unwrap();
            let table = schema::table(1, "pairs", &[columns[0], columns[1], "result text"]);
            assert_eq!(sweep(table, &format!("({expression})::text = result"), &rows), 0, "{expression}");
        }
    }
}

#[tokio::test]
async fn every_short_text_is_cut_and_searched_as_in_postgres() {
    let oracle = Oracle::start().await;
    let words = "WITH RECURSIVE words(word) AS (SELECT '' UNION ALL
        SELECT word || letter FROM words, unnest('{a,é,\" \"}'::text[]) letter WHERE length(word) < 4)";
    let cases = "words a(a), (SELECT word FROM words WHERE length(word) < 3 UNION ALL SELECT NULL) b(b), generate_series(-5, 5) n";
    for expression in [
        "concat_ws('|', substr(a, n), substr(a, n, length(b)), left(a, n), right(a, n))",
        "concat_ws('|', split_part(a, b, nullif(n, 0)), strpos(a, b), replace(a, b, 'aé'))",
        "concat_ws('|', btrim(a, b), ltrim(a, b), rtrim(a, b), trim(a), concat_ws(b, a, NULL, b, n > 0))",
        "concat_ws('|', cardinality(string_to_array(a, b)), (string_to_array(a, b))[n])",
    ] {
        let rows = oracle.ask(&format!("{words} SELECT a, b, n, {expression} FROM {cases}")).await.unwrap();
        let table = schema::table(1, "cases", &["a text", "b text", "n int4", "result text"]);
        assert_eq!(sweep(table, &format!("{expression} = result"), &rows), 0, "{expression}");
    }
}

/// The random tests allow either side to skip a part of a `CASE`, so they would not notice this.
#[test]
fn a_case_evaluates_only_what_it_needs() {
    let rows = [[Some("0".into())].into(), [Some("5".into())].into(), [None].into()];
    for filter in [
        "CASE WHEN n <> 0 THEN 10 / n = 2 ELSE true END",
        "CASE WHEN n = 0 THEN true WHEN 10 / n = 2 THEN true ELSE n IS NULL END",
        "CASE coalesce(n, 0) WHEN 0 THEN 2 ELSE 10 / n END = 2",
        "NOT CASE WHEN n > 0 THEN 10 / n <> 2 ELSE false END",
    ] {
        assert_eq!(sweep(schema::table(1, "numbers", &["n int4"]), filter, &rows), 0, "{filter}");
    }
}

#[tokio::test]
async fn every_letter_changes_case_as_in_postgres_or_is_refused() {
    let oracle = Oracle::start().await;
    // This works only where the system has the locale.
    let _ = oracle.ask("CREATE COLLATION IF NOT EXISTS en_us (locale = 'en_US.UTF-8')").await;
    let builtin = |locale| Collation { provider: 'b', ..libc(locale) };
    for (name, collation) in [
        ("C", libc("C")),
        ("default", libc("C.UTF-8")),
        ("en_us", libc("en_US.UTF-8")),
        ("english", icu("en-US", true)),
        ("pg_c_utf8", builtin("C.UTF-8")),
        ("pg_unicode_fast", builtin("PG_UNICODE_FAST")),
    ] {
        let sql = format!(
            "SELECT letter, lower(letter), upper(letter) FROM (SELECT chr(code) COLLATE \"{name}\" AS letter
             FROM generate_series(1, 131071) code WHERE code NOT BETWEEN 55296 AND 57343) letters"
        );
        let letters = match oracle.ask(&sql).await {
            Err(error) if error.starts_with("42704") && name.contains('_') => {
                println!("{name} is not in this Postgres");
                continue;
            }
            letters => letters.unwrap(),
        };
        let mut table = schema::table(1, "letters", &["letter text", "small text", "capital text"]);
        table.columns[0].collation = collation;
        let refused = sweep(table, "lower(letter) = small AND upper(letter) = capital", &letters);
        println!("{name}: {} letters, {refused} refused", letters.len());
        assert!(refused < 500);
    }
}
