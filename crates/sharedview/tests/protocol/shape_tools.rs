//! The commands for a file of named shapes, which need only the database.

mod changed_names;
pub mod changed_policies;
mod changed_rights;
mod imported;
mod random_policies;

use sv_testbed::{Postgres, PostgresOptions};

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

const ANN: &str = "00000000-0000-0000-0000-000000000001";

#[tokio::test]
async fn why_tests_each_condition_on_the_row() {
    let postgres = Postgres::start().await.unwrap();
    let rows = format!(
        "INSERT INTO members VALUES ('{ANN}', 1), ('{ANN}', 2);
        INSERT INTO issues VALUES (1, 1, 'a', 'calm', '2020-01-01', 1), (2, 3, 'b', 'calm', NULL, 2), (3, 2, 'c', 'calm', '2020-01-01', 3)"
    );
    postgres.execute(&format!("{SCHEMA}; {rows}")).await.unwrap();
    let claims = format!(r#"{{"sub": "{ANN}", "moods": ["calm"]}}"#);
    let why = |more: &[&str]| {
        let command = ["why", "--shape", "mine", "--claims", &claims, "--request", "day=2021-01-01", "--row"];
        with_file(&postgres, GOOD, &[&command, more].concat()).1
    };
    let expected = format!(
        r#"The row is not in the shape.
  false  all of
    false  team IN (SELECT team FROM members WHERE person = '{ANN}')
             team is '3'
             the subquery gives (1) (2)
    true   mood = ANY ('{{"calm"}}')
             mood is 'calm'
    NULL   due < '2021-01-01'
             due is NULL
"#
    );
    assert_eq!(why(&["id = 2"]), expected);
    assert!(why(&["id = 3"]).starts_with("The row is in the shape."));
    let said = why(&[
        "id = 3",
        "--where",
        "points BETWEEN 1 AND $1",
        "--param",
        "5",
        "--order-by",
        "points",
        "--limit",
        "1",
    ]);
    assert!(
        said.contains("true   points BETWEEN 1 AND '5'") && said.contains("false  it is number 2"),
        "{said}"
    );
    assert!(why(&["id = 9"]).contains("finds 0"));
}

#[tokio::test]
async fn why_follows_the_engines_guards_and_its_collation() {
    let postgres = Postgres::start().await.unwrap();
    let rows = "INSERT INTO issues (id, title, points) VALUES (1, 'a', 0), (2, 'B', 20)";
    postgres.execute(&format!("{SCHEMA}; {rows}")).await.unwrap();
    for (keys, verdict) in [
        ("where = '10 / points > 1 OR points = 0'", "The row is in the shape."),
        ("where = '10 / points > 1 AND points <> 0'", "The row is not in the shape."),
        ("where = 'NOT (10 / points > 1 AND points <> 0)'", "The row is in the shape."),
        ("where = '10 / points > 1'", "A condition fails on the row"),
        ("order_by = 'title COLLATE sharedview.unicode', limit = 1", "The row is in the shape."),
        ("where = '10 / points < 1 OR points = 0', order_by = 'id', limit = 1", "The row passes the filter"),
    ] {
        let shapes = format!("shapes.it = {{ table = 'issues', {keys} }}");
        let (succeeded, said) = with_file(&postgres, &shapes, &["why", "--shape", "it", "--row", "id = 1"]);
        assert!(succeeded && said.starts_with(verdict), "{keys}: {said}");
    }
}

#[tokio::test]
async fn postgres_accepts_the_indexes_that_are_suggested_for_a_partitioned_table() {
    let postgres = Postgres::start().await.unwrap();
    let tables = r#"CREATE TABLE logs (id int PRIMARY KEY, team int) PARTITION BY RANGE (id);
        CREATE TABLE "Old logs" PARTITION OF logs FOR VALUES FROM (0) TO (10);
        CREATE TABLE later PARTITION OF logs DEFAULT PARTITION BY HASH (id);
        CREATE TABLE latest PARTITION OF later FOR VALUES WITH (MODULUS 1, REMAINDER 0)"#;
    postgres.execute(tables).await.unwrap();
    let shapes = "shapes.it = { table = 'logs', where = 'team = 1' }";
    let suggested = |command: &[&str]| {
        let said = with_file(&postgres, shapes, command).1;
        let statements = said.split(';').filter_map(|it| Some(it[it.find("CREATE INDEX")?..].to_string()));
        Vec::from_iter(statements)
    };
    let statements = suggested(&["explain", "--shape", "it"]);
    assert_eq!((statements.len(), &statements), (3, &suggested(&["shapes", "check"])));
    // Postgres would take a line with several of them for one transaction.
    let said = with_file(&postgres, shapes, &["explain", "--shape", "it"]).1;
    assert!(said.lines().all(|line| line.matches("CREATE").count() <= 1), "{said}");
    for statement in statements {
        postgres.execute(&statement).await.unwrap();
    }
    assert_eq!(suggested(&["explain", "--shape", "it"]), [""; 0]);
}

#[tokio::test]
async fn explain_says_whether_a_narrowed_query_is_derived() {
    let postgres = Postgres::start().await.unwrap();
    let table = "CREATE TABLE logs (id int PRIMARY KEY, team int, level int, at timestamptz);
        CREATE INDEX ON logs (team); CREATE INDEX ON logs (at)";
    postgres.execute(table).await.unwrap();
    for (own, added, verdict) in [
        ("team = 1", "level > 2", "is derived from one subscription"),
        ("team = 1", "id = 7", "(own_key)"),
        ("team = 1", "at > now()", "of its own (time)"),
        ("level + 0 = 1", "level > 0", "of its own (scan)"),
    ] {
        let shapes = format!("shapes.it = {{ table = 'logs', where = '{own}' }}");
        let (succeeded, said) =
            with_file(&postgres, &shapes, &["explain", "--shape", "it", "--where", added]);
        assert!(succeeded && said.contains(verdict), "{added}: {said}");
    }
}

#[tokio::test]
async fn the_check_fails_a_shape_that_no_request_could_ask_for() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(SCHEMA).await.unwrap();
    let requesting = |name| format!("where = 'title = $1', params = [{{ request = '{name}' }}]");
    for (keys, refusal) in [
        (requesting("handle"), Some("`handle` is a parameter of the protocol")),
        (requesting("limit"), Some("`limit` is a parameter of the protocol")),
        (requesting("select"), None),
        (requesting("secret"), None),
        ("columns = 'id', queryable_columns = 'id,, team'".into(), Some("expected names")),
        ("columns = 'id', queryable_columns = 'id, team'".into(), None),
    ] {
        let shapes = format!("shapes.it = {{ table = 'issues', {keys} }}");
        let (succeeded, said) = with_file(&postgres, &shapes, &["shapes", "check"]);
        assert!(
            succeeded == refusal.is_none() && refusal.is_none_or(|it| said.contains(it)),
            "{keys}: {said}"
        );
    }
}

#[tokio::test]
async fn explain_takes_an_aggregate_and_related_rows() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(SCHEMA).await.unwrap();
    let shapes = format!("{GOOD}relations.alike = {{ shape = 'mine', on.title = 'title' }}");
    let claims = format!(r#"{{"sub": "{ANN}", "moods": ["calm"]}}"#);
    let command = ["explain", "--shape", "mine", "--claims", &claims, "--request", "day=2021-01-01"];
    for (more, expected) in [
        (["--group-by=team", "--select=sum(points)"], "folded into team, sum"),
        (["--select", "sum(title)"], "sum(text) is not supported"),
        (["--include", r#"{"alike": {}}"#], r#"by ("title") = the parent's ("title")"#),
        (["--include", r#"{"alike": {}}"#], r#"CREATE INDEX CONCURRENTLY ON "public"."issues" ("title")"#),
        (["--include", r#"{"others": {}}"#], "not among the shape's relations"),
    ] {
        let (_, said) = with_file(&postgres, &shapes, &[&command[..], &more].concat());
        assert!(said.contains(expected), "{said}");
    }
}

#[tokio::test]
async fn imported_policies_give_each_user_the_same_rows_and_drift_is_noticed() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(include_str!("policies.sql")).await.unwrap();
    let (succeeded, said) =
        run(&["shapes", "import-rls", "--setting", "app.org=/app/org", "--database-url", &postgres.url()]);
    assert!(succeeded, "{said}");
    let (shapes, _) = said.split_once("Wrote shapes").unwrap();
    println!("{shapes}");
    let left_out = Vec::from_iter(shapes.lines().filter_map(|line| line.strip_prefix(r#"# "public"."#)));
    let reasons = [
        ("ambiguous", "team is both a parameter and a column"),
        ("counted", "aggregate"),
        ("looping", "lead back to themselves"),
        ("outer_joined", "inner joins"),
        ("procedural", "not one SELECT"),
        ("rounded", "converted to integer"),
        ("sealed", "no policy lets"),
        ("uncalled", "may not call public.anybody()"),
        ("unclear", "differs with the search_path"),
        ("unread", "may not read profiles.team"),
        ("unsecured", "cannot bypass"),
    ];
    assert_eq!(left_out.len(), reasons.len());
    assert!(
        left_out
            .iter()
            .zip(reasons)
            .all(|(line, (table, reason))| line.contains(table) && line.contains(reason))
    );

    let users = (1..=4).map(|n| {
        let sub = ANN.replace('1', &n.to_string());
        format!(r#"--claims={{"sub": "{sub}", "role": "authenticated", "email": "R{n}", "app": {{"org": {n}, "team": "{sub}"}}, "regions": ["r{n}", "r0"]}}"#)
    });
    let command = Vec::from_iter(
        ["shapes", "check", "--against-rls", "--setting=app.org=/app/org"]
            .map(String::from)
            .into_iter()
            .chain(users),
    );
    let compare = || with_file(&postgres, shapes, &Vec::from_iter(command.iter().map(String::as_str)));
    let (succeeded, said) = compare();
    assert!(succeeded && !said.contains("none of the users"), "{said}");
    let writer = "CREATE ROLE clerk LOGIN; GRANT INSERT ON notes TO clerk; ALTER ROLE clerk SET timezone = 'Asia/Tokyo'";
    postgres.execute(writer).await.unwrap();
    let (succeeded, said) = compare();
    assert!(succeeded, "{said}");
    let drift = "DROP POLICY team ON documents; CREATE POLICY more ON notes USING (id = 2); REVOKE SELECT (name) ON profiles FROM authenticated";
    postgres.execute(drift).await.unwrap();
    let (succeeded, said) = compare();
    for difference in [
        "documents: it gives",
        "comments: it gives",
        "notes: the policies give",
        "permission denied for table profiles",
    ] {
        assert!(!succeeded && said.contains(difference), "{difference}: {said}");
    }
}

/// Postgres reads a body that is a string in each caller's session, but the import reads it only once.
#[tokio::test]
async fn a_constant_that_depends_on_the_session_or_the_clock_is_not_imported() {
    let postgres = Postgres::start().await.unwrap();
    let role = "CREATE ROLE authenticated; ALTER ROLE authenticated SET timezone = 'Asia/Tokyo'";
    postgres.execute(role).await.unwrap();
    let tables = [
        ("by_now", "at > 'now'", false),
        ("by_today", "day >= 'today'", false),
        ("by_midnight", "at < '2027-01-01'", false),
        ("by_style", "day < '01/02/2027'", false),
        (
            "unplanned",
            "day < timestamptz '2027-01-01 00:00+00' AND id = split_part(current_setting('app.user'), '|', 2)::int",
            false,
        ),
        ("by_offset", "at < '2027-01-01 00:00+09' AND day < '2027-02-01'", true),
        ("by_word", "at > now() AND id::text <> 'now'", true),
    ];
    for (table, body, _) in tables {
        let sql = format!(
            "CREATE TABLE {table} (id int PRIMARY KEY, at timestamptz, day date);
            CREATE FUNCTION may_{table}(id int, at timestamptz, day date) RETURNS bool LANGUAGE sql AS $$ SELECT {body} $$;
            GRANT SELECT ON {table} TO authenticated; ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON {table} USING (may_{table}(id, at, day)); ALTER TABLE {table} RENAME at TO ends"
        );
        postgres.execute(&sql).await.unwrap();
    }
    let said =
        run(&["shapes", "import-rls", "--database-url", &postgres.url(), "--setting", "app.user=sub"]).1;
    let imported = tables.map(|(table, ..)| (table, said.contains(&format!("[shapes.{table}]"))));
    assert_eq!(imported, tables.map(|(table, _, is_exact)| (table, is_exact)), "{said}");
}

#[tokio::test]
async fn an_expiry_in_local_time_is_imported_only_from_a_database_in_utc() {
    let zones = PostgresOptions::default().set("timezone", "UTC").set("log_timezone", "Europe/Paris");
    let mut postgres = Postgres::start_with(zones).await.unwrap();
    let schema =
        "CREATE ROLE authenticated; CREATE TABLE plain (id int PRIMARY KEY, day timestamp, at timestamptz);
        GRANT SELECT ON plain TO authenticated";
    postgres.execute(schema).await.unwrap();
    for (table, ty, policy) in [
        ("absolute", "timestamptz", "coalesce(ends, 'infinity') > now() - interval '1 hour'"),
        ("by_date", "date", "ends >= current_date"),
        ("by_month", "timestamptz", "ends > now() - interval '1 month'"),
        ("unzoned", "timestamp", "ends > now()"),
        ("local", "timestamp", "ends > localtimestamp"),
        ("zoned", "timestamp(3)", "ends > now() AT TIME ZONE 'UTC' - interval '1 day'"),
        ("zoned_by_call", "date", "ends >= timezone('utc', now())::date"),
        ("by_day", "timestamptz", "ends::date <= '2027-01-01'"),
        ("by_hour", "timestamptz", "extract(hour FROM ends) < 9"),
        ("by_midnight", "timestamptz", "ends < date '2027-01-01'"),
        ("matched", "timestamptz", "ends IN (SELECT day FROM plain)"),
        ("correlated", "timestamptz", "EXISTS (SELECT FROM plain WHERE day = ends)"),
        ("fixed", "timestamptz", "ends < '2027-01-01' AND id > 0"),
        ("in_utc", "timestamptz", "(ends AT TIME ZONE 'UTC')::date <= '2027-01-01'"),
        ("inherited", "timestamptz", "ends IN (SELECT at FROM plain WHERE plain.id = 1)"),
    ] {
        let sql = format!(
            "CREATE TABLE {table} (id int PRIMARY KEY, ends {ty}); GRANT SELECT ON {table} TO authenticated;
            ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {table} USING ({policy})"
        );
        postgres.execute(&sql).await.unwrap();
    }
    let url = postgres.url();
    let import = || run(&["shapes", "import-rls", "--database-url", &url]).1;
    let left_out = |said: &str, reason: &str| {
        let lines = said.lines().filter(|it| it.contains(reason));
        Vec::from_iter(lines.filter_map(|it| it.split('"').nth(3))).join(" ")
    };
    let said = import();
    assert!(said.contains("for 12 of the 15 tables"), "{said}");
    assert_eq!(left_out(&said, "name the zone"), "by_date local unzoned");
    postgres.execute("ALTER ROLE authenticated SET timezone = 'Asia/Tokyo'").await.unwrap();
    let said = import();
    assert!(said.contains("for 6 of the 15 tables"), "{said}");
    assert_eq!(left_out(&said, "name the zone"), "by_date local unzoned");
    assert_eq!(left_out(&said, "Asia/Tokyo"), "by_day by_hour by_midnight by_month correlated matched");

    postgres.execute("ALTER ROLE authenticated RESET timezone").await.unwrap();
    postgres.set("timezone", "Asia/Tokyo");
    postgres.restart().await.unwrap();
    let said = import();
    assert!(said.contains("for 6 of the 15 tables"), "{said}");
    assert_eq!(
        left_out(&said, "Asia/Tokyo"),
        "by_day by_hour by_midnight by_month correlated matched unzoned"
    );
}

/// A connection can choose its own `search_path`, and no catalog shows that.
#[tokio::test]
async fn a_function_whose_table_is_in_two_schemas_is_imported_only_with_its_own_path() {
    let postgres = Postgres::start().await.unwrap();
    let schema = "CREATE ROLE authenticated; CREATE TABLE open (id int PRIMARY KEY);
        CREATE SCHEMA tenant CREATE TABLE open (id int PRIMARY KEY); GRANT USAGE ON SCHEMA tenant TO authenticated;
        CREATE FUNCTION opened() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM open';
        CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes, open, tenant.open TO authenticated;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (id IN (SELECT opened()))";
    postgres.execute(schema).await.unwrap();
    let import = || run(&["shapes", "import-rls", "--database-url", &postgres.url()]).1;
    let said = import();
    assert!(said.contains("differs with the search_path"), "{said}");
    postgres.execute("ALTER FUNCTION opened SET search_path = tenant").await.unwrap();
    let said = import();
    assert!(said.contains("[shapes.notes]") && said.contains("tenant.open"), "{said}");

    // Each reading takes transaction ids, and a schema that has none of the function's names must not cost one.
    let others = "DROP TABLE tenant.open; ALTER FUNCTION opened RESET search_path; DO $$ BEGIN FOR n IN 1..100 LOOP
        EXECUTE format('CREATE SCHEMA t%s AUTHORIZATION authenticated CREATE TABLE other ()', n); END LOOP; END $$";
    postgres.execute(others).await.unwrap();
    let session = postgres.connect().await.unwrap();
    let next_id = async || session.query_one("SELECT txid_current()", &[]).await.unwrap().get::<_, i64>(0);
    let (before, said) = (next_id().await, import());
    assert!(said.contains("public.open") && next_id().await - before < 100, "{said}");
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
        limit = 1001
        [shapes.e]
        table = "issues"
        where = "id = 1"
        relations.others = { shape = "pointed", on = { id = "parnet" } }"#;
    let (succeeded, said) =
        with_file(&postgres, &format!("{GOOD}{bad}"), &["shapes", "check", "--refuse-scans"]);
    for error in [
        "line 3: everything: this shape would scan",
        "line 11: a: the table public.isues does not exist",
        r#"line 14: b: column "teem" does not exist"#,
        "line 17: c: the columns must include the primary key",
        "line 21: d: its limit is over 1000",
        "line 25: e: others: ",
        "6 of 9 shapes",
    ] {
        assert!(!succeeded && said.contains(error), "{error}: {said}");
    }

    postgres.execute(r#"CREATE TABLE "User" (id int PRIMARY KEY)"#).await.unwrap();
    let slips = "shapes.a.table = 'User'\nshapes.b = { table = 'issues', where = 'is_mine(team)' }";
    let (_, said) = with_file(&postgres, slips, &["shapes", "check"]);
    assert!(
        said.contains(r#"for "User", include the double quotes"#) && said.contains("[subqueries]"),
        "{said}"
    );

    let relations = r#"[shapes.mine.relations]
        good = { shape = "mine", on = { team = "team" } }
        misspelt = { shape = "mine", on = { teem = "team" } }
        slow = { shape = "mine", on = { title = "title" } }"#;
    let (succeeded, said) = with_file(&postgres, &format!("{GOOD}{relations}"), &["shapes", "check"]);
    for finding in ["mine: misspelt: the shape of", "mine: slow: Postgres scans a table for each new key"] {
        assert!(!succeeded && said.contains(finding) && !said.contains("good"), "{finding}: {said}");
    }
}

#[tokio::test]
#[should_panic(expected = "line 1: a: it cannot be checked")]
async fn known_issue_the_check_finds_a_misspelt_column_after_a_parameter_that_is_cast_to_bool() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(SCHEMA).await.unwrap();
    let shapes = r#"shapes.a = { table = "issues", where = "nullif($1, '')::bool AND teem = 1", params = [{ claim = "admin" }] }"#;
    let (succeeded, said) = with_file(&postgres, shapes, &["shapes", "check"]);
    assert!(!succeeded && said.contains(r#"column "teem" does not exist"#), "{said}");
}

#[tokio::test]
async fn a_time_with_a_capital_m_is_not_taken_for_months() {
    let postgres = Postgres::start().await.unwrap();
    postgres.execute(SCHEMA).await.unwrap();
    for (age, is_clear) in [("15m", true), ("1month", true), ("1M", false), ("1h 30 M", false)] {
        let (succeeded, said) =
            with_file(&postgres, &format!("limits.max_offset_age = '{age}'{GOOD}"), &["shapes", "check"]);
        assert_eq!((succeeded, said.contains("`m` for minutes")), (is_clear, !is_clear), "{said}");
    }
    assert!(run(&["serve", "--retention", "5M"]).1.contains("`m` for minutes"));
}

/// The client's own tests compile an app against that file.
#[tokio::test]
async fn the_types_are_those_that_the_client_is_tested_with() {
    let postgres = Postgres::start().await.unwrap();
    let schema = r#"CREATE TYPE mood AS ENUM ('calm', 'very cross');
        CREATE DOMAIN points AS int2;
        CREATE TABLE members (person uuid, team int8, PRIMARY KEY (person, team));
        CREATE TABLE issues (id int PRIMARY KEY, team int8 NOT NULL, title text NOT NULL, mood mood, due date,
            points points, cost numeric, "is done" bool, grid float8[][], boxes box[], details jsonb)"#;
    postgres.execute(schema).await.unwrap();
    let shapes = r#"
        shapes."by mood" = { table = "issues", columns = "id,mood", where = "mood = $1", params = [{ request = "mood" }] }
        shapes.members = { table = "members", relations.issue = { shape = "issues", on.team = "team", one = true } }
        shapes.issues = { table = "issues", relations.members = { shape = "members", on.team = "team" } }"#;
    let expected = include_str!("../../../../clients/typescript/test/types/shapes.ts");
    let arguments = ["types", "--parser", "date=Date", "--parser", "numeric=`${number}`"];
    assert_eq!(with_file(&postgres, shapes, &arguments), (true, expected.into()));

    // No column is an `int8`, but a count is.
    let moods = r#"shapes.moods = { table = "issues", columns = "id,mood" }"#;
    let (succeeded, said) = with_file(&postgres, moods, &["types", "--parser", "int8=number"]);
    assert!(succeeded && said.contains("count: number\n      sum: {\n        id: number\n"), "{said}");

    let (succeeded, said) = with_file(&postgres, shapes, &["types", "--parser", "integer=number"]);
    assert!(!succeeded && said.contains("no column has the type integer") && said.contains("int4"), "{said}");
    let (succeeded, said) = with_file(&postgres, &format!("{shapes}\nshapes.z.table = 'isues'"), &["types"]);
    assert!(!succeeded && said.contains("line 5: z: ") && !said.contains("interface"), "{said}");
}
