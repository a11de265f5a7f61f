//! The commands for a file of named shapes, which need only the database.

use sv_testbed::Postgres;

use crate::program::run;

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('calm', 'cross');
    CREATE TABLE members (person uuid, team int, PRIMARY KEY (person, team));
    CREATE TABLE issues (id int PRIMARY KEY, team int, title text, mood mood, due date, points int);
    CREATE INDEX ON issues (team)";

const GOOD: &str = r#"
subqueries.my_teams = { sql = "SELECT team FROM members WHERE person = $1", params = [{ claim = "sub" }] }
shapes.everything = { table = "issues" }
shapes.pointed = { table = "issues", where = "points = $1", params = [{ claim = "n" }] }
shapes.split = { table = "issues", where = "team = split_part($1, '|', 2)::int", params = [{ claim = "sub" }] }
[shapes.mine]
table = "issues"
where = "team IN my_teams() AND mood = ANY($1) AND due < $2"
params = [{ claim = "moods" }, { request = "day" }]
"#;

/// Runs a command with this file of shapes.
fn with_file(postgres: &Postgres, shapes: &str, command: &[&str]) -> (bool, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, shapes).unwrap();
    run(&[command, &["--database-url", &postgres.url(), "--shapes", file.path().to_str().unwrap()]].concat())
}

#[tokio::test]
async fn the_check_names_the_line_of_each_mistake_and_each_scan() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(SCHEMA).await.unwrap();
    let (succeeded, said) = with_file(&postgres, GOOD, &["shapes", "check"]);
    assert!(succeeded && !said.contains("mine"), "{said}");
    for warning in [
        r#"line 3: everything: it scans all of "public"."issues""#,
        "line 4: pointed: Postgres scans a table for each new key. Fix: CREATE INDEX",
        "line 5: split: it cannot be checked",
    ] {
        assert!(said.contains(warning), "{said}");
    }

    let bad = r#"[shapes.a]
        table = "isues"
        [shapes.b]
        table = "issues"
        where = "teem IN my_teams()"
        [shapes.c]
        table = "issues"
        columns = "title"
        [shapes.d]
        table = "issues"
        order_by = "id"
        limit = 1001"#;
    let (succeeded, said) =
        with_file(&postgres, &format!("{GOOD}{bad}"), &["shapes", "check", "--refuse-scans"]);
    for error in [
        "line 3: everything: this shape would scan",
        "line 11: a: the table public.isues does not exist",
        r#"line 14: b: column "teem" does not exist"#,
        "line 17: c: the columns must include the primary key",
        "line 21: d: its limit is over 1000",
        "5 of 8 shapes",
    ] {
        assert!(!succeeded && said.contains(error), "{error}: {said}");
    }
}
