//! What cannot be served is refused with a message that says what to change, however hostile it is.

use sv_query::{Query, Shape};

use crate::fuzz::{has_run_alone, on_small_stack};
use crate::schema::{altered, catalog, kestrel, libc, plan, shape, table};

#[track_caller]
fn assert_refused(shape: &Shape, parameter: &str, words: &str) {
    let catalog = altered(&kestrel(), 1, |tasks| {
        tasks.columns[4].collation = libc("tr_TR.UTF-8");
        tasks.columns[3].unavailable = Some("it is not streamed".into());
    });
    let shape = Shape { columns: shape.columns.clone().or(Some("id".into())), ..shape.clone() };
    let error = plan(&catalog, &shape).map(drop).expect_err(words);
    assert!(error.parameter == parameter && error.message.contains(words), "{error:?} lacks {words:?}");
}

#[test]
fn a_bad_filter_is_told_what_to_change() {
    for (filter, words) in [
        ("id = 1; SELECT 1", "syntax error"),
        ("id = 1) OR (true", "syntax error"),
        ("nope = 1", "column \"nope\" does not exist"),
        ("label_id = 1", "not streamed"),
        ("id", "must be boolean"),
        ("id = 'x'", "'x' is not a valid int8"),
        ("id = title", "int8 cannot be compared with text"),
        ("id = 1 / 0", "division by zero"),
        ("mood = 'glum'", "no such label"),
        ("place = '(1,2)'", "type point"),
        ("title > 'a'", "add COLLATE \"C\""),
        ("title ILIKE 'i%'", "tr_TR.UTF-8"),
        ("title ~ 'a'", "regular expressions"),
        ("pg_sleep(10) IS NULL", "pg_sleep()"),
        ("random() IS NULL", "random() is not supported, since its value changes"),
        ("'today'::date IS NULL", "2024-12-31"),
        ("title = E'\\v'", "write \\x0B or v"),
        ("title = E'\\xc3\\xa9'", "\\uXXXX"),
        ("id!=-1", "!=- on"),
        (&format!("EXISTS (SELECT FROM projects {})", "p".repeat(64)), "63 bytes"),
        ("id = 1 = true", "add parentheses"),
        ("id = (SELECT 1)", "must have a FROM"),
        ("id = (SELECT id FROM projects WHERE org_id = 1)", "could return several rows"),
        ("id = (SELECT id FROM projects WHERE org_id = 1 LIMIT 1)", "could return several rows"),
        ("id = (SELECT id FROM projects WHERE id IN (1, 2))", "could return several rows"),
        ("5 = (SELECT id FROM projects)", "could return several rows"),
        (
            "id = (SELECT p.id FROM projects p JOIN tasks t ON t.project_id = p.id WHERE p.id = 1)",
            "several rows",
        ),
        ("id < (SELECT org_id FROM projects WHERE id = 1)", "only by = or <>"),
        ("id = 1 + (SELECT org_id FROM projects WHERE id = 1)", "one whole side of a comparison"),
        ("id = (SELECT max(id) FROM projects)", "max() is not supported, since it is an aggregate"),
        ("id > ALL (SELECT id FROM projects)", "= ANY (SELECT"),
        ("NOT done IN ((SELECT archived FROM projects WHERE id = 1))", "parentheses"),
        ("done ORDER BY id", "ORDER BY is not supported"),
        ("done LIMIT 10", "LIMIT is not supported"),
        ("done OFFSET $1", "OFFSET is not supported"),
        ("EXISTS (SELECT FROM projects LIMIT 0)", "LIMIT is not supported"),
        ("id IN (SELECT id FROM projects EXCEPT SELECT 1)", "NOT EXISTS"),
        ("id IN (WITH p AS (SELECT id FROM projects) SELECT id FROM p)", "WITH is not supported"),
        ("id IN (SELECT id FROM (SELECT id FROM projects) p)", "only tables"),
        ("id IN (SELECT id FROM projects FOR UPDATE)", "no locks"),
        ("EXISTS (SELECT FROM projects JOIN team_members USING (id))", "JOIN … ON"),
        ("order = 1", "put it in double quotes"),
        ("user IN (1)", "put it in double quotes"),
        ("end IS NULL", "put it in double quotes"),
        ("case = 1", "put it in double quotes"),
        ("CASE WHEN done THEN true", "CASE has no END"),
        ("current_time IS NULL", "compare a timestamp with now()"),
        ("title = current_user", "no session"),
        ("title SIMILAR TO 'a'", "use LIKE"),
        ("substring(title FROM 'a+') = 'a'", "with a pattern"),
        ("(id, id) < (1, 2, 3)", "same length"),
        ("id IN (SELECT oid FROM pg_authid)", "system schema"),
        ("id IN (SELECT id FROM nope)", "does not exist"),
        ("id IN (SELECT id FROM projects LIMIT 1)", "LIMIT is not supported"),
        ("id IN (SELECT id FROM projects GROUP BY id)", "GROUP BY is not supported"),
        ("id IN (SELECT DISTINCT ON (org_id) id FROM projects)", "DISTINCT ON"),
        ("id IN (SELECT id FROM projects TABLESAMPLE SYSTEM (1))", "TABLESAMPLE"),
        ("id IN (SELECT id FROM projects UNION SELECT 1)", "must have a FROM"),
        ("id = (SELECT id FROM projects UNION SELECT id FROM projects)", "UNION"),
        ("id IN (SELECT id + 1 FROM projects)", "plain columns"),
        ("id IN (SELECT project_id FROM projects)", "one of its tables"),
        ("EXISTS (SELECT count(*) FROM projects)", "not supported"),
        ("EXISTS (SELECT 1 FROM projects p WHERE p.id > tasks.id)", "must be one equality"),
        (
            "EXISTS (SELECT 1 FROM projects p LEFT JOIN team_members m ON m.id = p.id)",
            "LEFT JOIN is not supported",
        ),
        ("EXISTS (SELECT 1 FROM projects, team_members)", "by an equality"),
    ] {
        assert_refused(&shape("tasks", filter, &[]), "where", words);
    }
    assert_refused(&shape("tasks", "id = $2", &["1"]), "params", "give params[2]");
}

#[test]
fn tables_and_columns_are_names_and_nothing_more() {
    for table in
        ["pg_class", "PG_CATALOG.pg_authid", "information_schema.tables", "pg_temp_3.t", "sharedview.x"]
    {
        assert_refused(&shape(table, "", &[]), "table", "system schema");
    }
    assert_refused(&shape("tasks; DROP TABLE tasks", "", &[]), "table", "expected names");
    assert_refused(&shape("\"Tasks\"", "", &[]), "table", "does not exist");
    for (columns, words) in
        [("title", "add \"id\""), ("id,nope", "nope"), ("id,label_id", "not streamed"), ("", "expected")]
    {
        assert_refused(&Shape { columns: Some(columns.into()), ..shape("tasks", "", &[]) }, "columns", words);
    }
    let tables = Query::parse(&shape("App.\"My \"\"T\"\".x\"", "", &[])).unwrap().tables();
    assert_eq!((&*tables[0].schema, &*tables[0].name), ("app", "My \"T\".x"));
}

/// Each is tried at sizes on both sides of every limit.
#[test]
fn hostile_nesting_and_repetition_are_bounded() {
    if has_run_alone() {
        return;
    }
    let patterns = [
        ("(", "done", ")"),
        ("NOT ", "done", ""),
        ("- ", "id > 0", ""),
        ("", "0 < id", "+1"),
        ("", "done", "::bool"),
        ("", "done::bool", "[]"),
        ("", "done", " IS NULL"),
        ("", "done", " OR done"),
        ("", "done", " AND done OR done"),
        ("", "id = 0", " OR (id = 1 AND done)"),
        ("CAST(", "done", " AS bool)"),
        ("CAST(", "", ""),
        ("CASE WHEN ", "", ""),
        ("CASE WHEN ", "done", " THEN done END"),
        ("CASE WHEN ", "+", " THEN done END"),
        ("CASE WHEN done THEN ", "done", " END"),
        ("CASE ", "done", " WHEN true THEN done WHEN false THEN done END"),
        ("CASE ", "", " END"),
        ("nullif(", "done", ", done)"),
        ("substring(", "+", " FROM 1)"),
        ("substring(", "+", ", 1)"),
        ("trim(", "+", ")"),
        ("position(", "+", ")"),
        ("extract(day FROM ", "+", ")"),
        ("replace(", "'xx'", ", 'x', $1)"),
        ("concat_ws(", "$1", ", 1, 2, 3, 4)"),
        (
            "(done, done, done, done, done, done, done, ",
            "done",
            ") < (true, true, true, true, true, true, true, true)",
        ),
        ("(", "done", ", done) < (true, true)"),
        ("NOT (SELECT done FROM tasks WHERE id = 1 AND ", "done", ")"),
        ("ARRAY[", "1", "]"),
        ("coalesce(", "done", ")"),
        ("(", "done", " BETWEEN done AND true)"),
        ("(", "done", " IN (done, NOT done, true, false))"),
        ("((", "done", " AND done) IS NULL)"),
        ("id IN (SELECT id FROM tasks WHERE ", "done", ")"),
        ("(", "id IN (SELECT id FROM tasks)", " BETWEEN done AND true)"),
        ("id IN (SELECT 1, 2 ", "", "UNION SELECT 1, 2 "),
        ("EXISTS (SELECT FROM (", "tasks", "))"),
        ("", "EXISTS (SELECT 1 FROM tasks ", "JOIN tasks "),
        ("INTERVAL ", "", ""),
        ("+-", "id > 0", ""),
        ("/*", "", "*/"),
        ("$a ", "", ""),
        ("", "id = 0x", "f"),
        ("TIME ", "", ""),
        ("", "id::", "ARRAY<"),
        ("", "id", "[id"),
        ("", "0 < 9e400", "*9e400"),
        ("", "id IN (0", ",9e400"),
        ("", "(id, label_id) IN ((0,0)", ",(1,1)"),
        ("", "title = $1", "||$1"),
        ("", "title = $1", " OR title = $1"),
    ];
    on_small_stack(|| {
        for (before, middle, after) in patterns {
            for count in [1, 8, 15, 20, 30, 60, 63, 500, 1300, 1990, 3990, 20_000, 120_000] {
                let is_list = after.starts_with(',');
                let filter =
                    before.repeat(count) + middle + &after.repeat(count) + if is_list { ")" } else { "" };
                if let Ok((plan, params)) = plan(&kestrel(), &shape("tasks", &filter, &[&"x".repeat(4000)])) {
                    assert!(
                        (count < 4000 || is_list) && plan.selects.len() <= 33,
                        "{before}{middle}{after} {count} times"
                    );
                    let rows = [(plan.table.id, vec![sv_model::Row::default()])].into();
                    crate::model::Model::run(&plan, &params, &rows);
                }
            }
        }
    });
}

#[test]
fn a_word_that_postgres_does_not_reserve_can_name_a_column() {
    let words = "time timestamp date interval text zone at escape unknown precision character double varying without position trim substring extract type name value key top map";
    for word in words.split(' ') {
        let catalog = catalog([table(1, word, &["id int4", &format!("{word} int4")])]);
        for filter in [
            "# > '1' AND NOT # IS NULL",
            "1 = # OR # IN (1, 2) OR #.# BETWEEN # AND 2",
            "# IN (SELECT # FROM # WHERE # = 1)",
        ] {
            let planned = plan(&catalog, &shape(word, &filter.replace('#', word), &[]));
            assert_eq!(
                planned.map(|(plan, _)| plan.selects[0].reads.clone()),
                Ok(vec![1]),
                "{word} in {filter}"
            );
        }
    }
}
