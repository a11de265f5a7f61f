//! Many values through a few functions, where a random filter would seldom meet the rare case.

use sv_model::{Collation, Row, Table};

use crate::differential::Oracle;
use crate::model::Model;
use crate::samples::icu;
use crate::schema::{self, libc};

/// Requires the filter to hold for every row that it does not fail on, and returns how many those are.
fn sweep(table: Table, filter: &str, rows: &[Vec<Option<String>>]) -> usize {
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
