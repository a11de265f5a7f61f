//! `lower` and `upper` of every character that Unicode has, against Postgres.

use sv_log::{Collation, Row, TableId};

use crate::differential::Oracle;
use crate::model::Model;
use crate::samples::icu;
use crate::schema::{self, libc};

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
        let shape = schema::shape("letters", "lower(letter) = small AND upper(letter) = capital", &[]);
        let (plan, params) = schema::plan(&schema::catalog([table]), &shape).unwrap();
        let rows =
            letters.iter().map(|cells| Row::new(cells.iter().map(|cell| cell.as_deref().map(str::as_bytes))));
        let answers = Model::run(&plan, &params, &[(TableId(1), rows.collect())].into()).answers;
        let wrong: Vec<_> =
            letters.iter().zip(&answers).filter(|(_, answer)| **answer == Ok(false)).collect();
        let refused = answers.iter().filter(|answer| answer.is_err()).count();
        println!("{name}: {} letters, {refused} refused", letters.len());
        assert!(wrong.is_empty() && refused < 500, "{name}: {wrong:?}");
    }
}
