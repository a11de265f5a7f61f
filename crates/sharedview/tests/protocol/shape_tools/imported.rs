//! An imported policy gives each user, through the engine, the rows that Postgres gives them. Otherwise it is left out.

use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};
use sv_testbed::{Postgres, PostgresOptions};

use super::with_file;
use crate::client::Client;
use crate::mistakes::KEY;
use crate::program::run;
use crate::{edges, ids, options};

/// Between them, each claim is present, absent, null and empty.
fn users() -> Vec<Value> {
    let mut users = vec![
        json!({"email": "ann", "team": 1, "groups": ["ann", "é"], "app": {"team": 2, "role": "bob", "open": true}, "teams": "{1,2}"}),
        json!({"email": "", "rank": "high", "team": "3", "groups": [], "app": {"role": "", "score": 1.5}}),
        json!({}),
        json!({"email": null, "team": null, "groups": ["bob", null, 1], "app": null}),
        json!({"email": "BOB", "team": 2, "groups": ["a\"b\\"], "app": {"team": "4", "role": ["ann"], "open": false}}),
    ];
    for (number, user) in (1..).zip(&mut users) {
        user["sub"] = format!("00000000-0000-0000-0000-00000000000{number}").into();
        user["role"] = "authenticated".into();
        user["exp"] = (get_current_timestamp() + 7200).into();
    }
    users
}

/// A database with these functions, and a table for each policy.
pub async fn database(functions: &str, policies: &[(&str, &str)]) -> Postgres {
    let in_utc = PostgresOptions::default().set("timezone", "UTC");
    let postgres = Postgres::start_with(in_utc).await.unwrap();
    let tables = String::from_iter(
        policies.iter().map(|(name, policy)| format!("CALL guard('{name}', $p${policy}$p$);")),
    );
    postgres.execute(&format!("{} {functions}; {tables}", include_str!("application.sql"))).await.unwrap();
    postgres
}

fn import(url: &str) -> String {
    let (_, said) = run(&[
        "shapes",
        "import-rls",
        "--setting=app.team=team",
        "--setting=app.teams=teams",
        "--database-url",
        url,
    ]);
    said.split_once("Wrote shapes").expect(&said).0.into()
}

/// Serves what is imported, and compares it with Postgres. Returns the comments on the tables that are left out.
pub async fn assert_exact(postgres: &Postgres, policies: &[(&str, &str)]) -> Vec<String> {
    let (shapes, file) = (import(&postgres.url()), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, &shapes).unwrap();
    let flags =
        ["--secret", "sixteen-bytes-long", "--jwt-secret", KEY, "--shapes", file.path().to_str().unwrap()];
    let engine = edges::engine_or_edge(postgres, options(&flags)).await.unwrap();
    let mut differences = Vec::new();
    for user in users() {
        let token = jsonwebtoken::encode(
            &Header::default(),
            &user,
            &EncodingKey::from_secret(KEY.as_bytes()).unwrap(),
        );
        let client = Client::new(engine.port()).with("authorization", format!("Bearer {}", token.unwrap()));
        let session = postgres.connect().await.unwrap();
        let settings = format!(
            "SET request.jwt.claims = '{user}'; SET ROLE authenticated;
            SELECT set_config('app.' || key, value, false) FROM jsonb_each_text('{user}') WHERE value IS NOT NULL"
        );
        session.batch_execute(&settings).await.unwrap();
        for (table, policy) in policies {
            let Some(entry) = shapes.split("\n\n").find(|it| it.contains(&format!("[shapes.{table}]")))
            else {
                continue;
            };
            let wanted = session.query(&format!("SELECT id::oid FROM {table} ORDER BY id"), &[]).await;
            // Postgres's planner fails on a few comparisons of a claim with itself, and then there is nothing to compare with.
            let failure = wanted.as_ref().err().and_then(|it| it.as_db_error());
            if failure.is_some_and(|it| it.message() == "cannot cope with variable-free clause") {
                continue;
            }
            let wanted = wanted.map(|rows| Vec::from_iter(rows.iter().map(|row| row.get::<_, u32>(0))));
            let page = client.get(&format!("/v1/shapes/{table}?offset=-1")).await;
            let given = if page.status == 200 { Ok(ids(&page.messages())) } else { Err(page.text()) };
            if given.as_ref().ok() != wanted.as_ref().ok() {
                differences
                    .push(format!("{policy}\n{entry}\n{user} gets {given:?}, and from Postgres {wanted:?}"));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n\n"));
    shapes.lines().filter(|it| it.contains(" is left out: ")).map(String::from).collect()
}

/// Each case is a policy, and a part of the reason for leaving it out, which is empty if it must be imported.
async fn assert_cases(functions: &str, cases: &[(&str, &str)]) {
    let names = Vec::from_iter((0..cases.len()).map(|number| format!("t{number}")));
    let policies = Vec::from_iter(names.iter().zip(cases).map(|(name, (policy, _))| (&**name, *policy)));
    let comments = assert_exact(&database(functions, &policies).await, &policies).await;
    let wrong = names.iter().zip(cases).filter_map(|(name, (policy, reason))| {
        let comment = comments.iter().find(|it| it.contains(&format!("\"{name}\" is")));
        let is_right = comment.map_or(reason.is_empty(), |it| !reason.is_empty() && it.contains(reason));
        (!is_right).then(|| format!("{policy}: {comment:?}\n"))
    });
    let wrong = String::from_iter(wrong);
    assert!(wrong.is_empty(), "{wrong}");
}

#[tokio::test]
async fn a_claim_that_is_absent_empty_or_json_means_what_it_does_in_postgres() {
    let cases = [
        ("auth.email() IS NOT NULL", ""),
        ("name = auth.email()", ""),
        ("owner = auth.uid() OR auth.jwt() -> 'app' ->> 'role' = 'bob'", ""),
        ("team = ((auth.jwt() ->> 'app')::jsonb ->> 'team')::int", ""),
        ("(auth.jwt() ->> 'groups')::jsonb ? name", ""),
        ("auth.jwt() -> 'app' IS NULL", ""),
        ("name = auth.jwt() -> 'groups' ->> -1", ""),
        ("name NOT IN (SELECT jsonb_array_elements_text(auth.jwt() -> 'groups'))", ""),
        ("team = (SELECT team FROM users WHERE name = auth.email())", ""),
        ("open OR team = ANY (current_setting('app.teams', true)::int[])", ""),
        ("team = ANY ((auth.jwt() ->> 'teams')::int[])", ""),
        ("team IS DISTINCT FROM current_setting('app.team')::int", ""),
        ("owner = nullif(auth.jwt() ->> 'sub', '')::uuid", ""),
        ("owner = nullif(auth.jwt() ->> 'sub', '')::uuid AND label < 'b'", "citext"),
        (
            "team = CASE WHEN auth.jwt() ->> 'email' = '1' THEN (auth.jwt() ->> 'email')::int ELSE 1 END",
            "cast it first",
        ),
        ("auth.jwt() ? 'email'", "uses the token other than"),
        ("name = current_setting('app.other')", "--setting"),
        ("open OR rank <> (auth.jwt() ->> 'rank')::rank OR owner = (auth.jwt() ->> 'boss')::uuid", ""),
        ("open OR at > (auth.jwt() ->> 'since')::timestamptz OR name LIKE auth.jwt() ->> 'email'", ""),
        ("team < (auth.jwt() #>> '{app,score}')::numeric", ""),
    ];
    assert_cases(
        "CREATE TYPE rank AS ENUM ('low', 'high'); ALTER TABLE members ADD rank rank DEFAULT 'low'",
        &cases,
    )
    .await;
}

#[tokio::test]
async fn a_claim_that_is_read_as_json_is_not_printed_as_jsonb() {
    let cases = [
        (r#"token() ->> 'groups' <> '["ann","é"]'"#, ""),
        (r#"token() #>> '{app}' NOT LIKE '%"open":true%'"#, ""),
        (r#"token()::jsonb::json ->> 'groups' <> '["ann", "é"]'"#, ""),
        (r#"(token() -> 'groups')::text <> '["ann","é"]'"#, "not supported"),
        ("name = token() ->> 'email' OR team = (token() -> 'app' ->> 'team')::int", ""),
    ];
    let function = "CREATE FUNCTION token() RETURNS json RETURN current_setting('request.jwt.claims')::json";
    assert_cases(function, &cases).await;
}

#[tokio::test]
async fn a_test_whose_answer_depends_on_the_connections_past_is_left_out() {
    let cases = [
        ("current_setting('app.team', true) IS NULL OR open", "on a new connection"),
        ("my_team() IS NULL OR team = my_team()", "on a new connection"),
        ("team = coalesce(my_team(), team)", "on a new connection"),
        ("my_team() IS NOT NULL AND team = my_team()", ""),
        ("name = coalesce(current_setting('app.team', true), '')", ""),
        ("nullif(current_setting('app.team', true), '') IS NULL", ""),
    ];
    assert_cases(
        "CREATE FUNCTION my_team() RETURNS int RETURN current_setting('app.team', true)::int",
        &cases,
    )
    .await;
}

#[tokio::test]
async fn a_function_is_not_written_out_of_a_collation_that_ignores_case() {
    let functions = "CREATE COLLATION nocase (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        ALTER TABLE members ADD title text COLLATE nocase;
        CREATE FUNCTION differs(a text, b text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN a <> 'ann'; END $$;
        CREATE FUNCTION former(a text, b text) RETURNS text RETURN a";
    let cases = [
        ("differs(name, code)", ""),
        ("differs(name, title)", "change the collation"),
        ("former(name, title) <> 'ann'", "change the collation"),
    ];
    assert_cases(functions, &cases).await;
}

#[tokio::test]
async fn an_operator_that_postgres_does_not_print_is_kept() {
    let functions = "CREATE FUNCTION same(a citext, b citext) RETURNS bool RETURN a IS NOT DISTINCT FROM b;
        CREATE FUNCTION by_case(a public.citext, b public.citext) RETURNS bool LANGUAGE sql SET search_path = ''
          AS 'SELECT CASE a WHEN b THEN true ELSE false END';
        CREATE FUNCTION alike(varchar, varchar) RETURNS bool RETURN lower($1) = lower($2);
        CREATE OPERATOR = (leftarg = varchar, rightarg = varchar, function = alike)";
    let cases = [
        ("label IS DISTINCT FROM 'ann'", ""),
        ("label IS NOT DISTINCT FROM (auth.jwt() ->> 'email')::citext", ""),
        ("same(label, 'ANN')", ""),
        ("CASE label WHEN 'ann' THEN false ELSE true END", ""),
        ("nullif(label, 'ann') IS NOT NULL", ""),
        ("by_case(label, 'ann')", "other operators"),
        ("name::varchar IS DISTINCT FROM 'ann'::varchar", "not built in"),
    ];
    assert_cases(functions, &cases).await;
}

#[tokio::test]
async fn a_function_is_written_out_only_if_its_parameters_keep_their_meaning() {
    let functions = r#"CREATE FUNCTION is_before(at timestamptz, day date DEFAULT timestamp '2020-01-02 12:00') RETURNS bool RETURN at < day;
        CREATE FUNCTION is_me(label citext, who citext DEFAULT auth.jwt() ->> 'email') RETURNS bool RETURN label = who;
        CREATE FUNCTION out_first(OUT it int, low int, high int) RETURNS SETOF int LANGUAGE plpgsql
          AS 'BEGIN RETURN QUERY SELECT team FROM users WHERE team >= $2; END';
        CREATE FUNCTION out_last(low int, high int, OUT it int) RETURNS SETOF int LANGUAGE plpgsql
          AS 'BEGIN RETURN QUERY SELECT team FROM users WHERE team >= $1; END';
        CREATE FUNCTION teams() RETURNS TABLE (team int) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT team FROM users; END';
        CREATE FUNCTION lacks(found bool) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN NOT found; END';
        CREATE FUNCTION collated(it text) RETURNS text LANGUAGE sql AS 'SELECT it COLLATE "und-x-icu"';
        CREATE FUNCTION precedes(a text, b text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN a < ''B''; END';
        CREATE FUNCTION is_mine(it text) RETURNS bool RETURN it = auth.email();
        CREATE FUNCTION odd("true" bool) RETURNS bool RETURN "true" = true;
        CREATE FUNCTION first_group() RETURNS text LANGUAGE sql AS $$ SELECT jsonb_array_elements_text(auth.jwt() -> 'groups') $$"#;
    let cases = [
        ("is_before(at)", ""),
        ("NOT is_me(label)", ""),
        ("team IN (SELECT out_last(3, 1))", ""),
        ("team IN (SELECT out_first(3, 1))", "OUT parameter"),
        ("team IN (SELECT teams())", "both a parameter and a column"),
        ("lacks(open)", "FOUND"),
        ("collated(code) < 'B'", "change the collation"),
        (r#"precedes(name, name COLLATE "und-x-icu")"#, "change the collation"),
        ("is_mine(code)", ""),
        ("odd(open)", ""),
        ("name IN (SELECT first_group())", "jsonb_array_elements_text"),
    ];
    assert_cases(functions, &cases).await;
}

#[tokio::test]
async fn names_are_not_looked_up_past_a_schema_that_our_role_may_not_use() {
    let functions = "CREATE SCHEMA private CREATE TABLE users (id uuid PRIMARY KEY, team int);
        CREATE FUNCTION teams() RETURNS SETOF int LANGUAGE sql SECURITY DEFINER SET search_path = private, public AS 'SELECT team FROM users'";
    let postgres = database(functions, &[("plain", "true"), ("budgets", "team IN (SELECT teams())")]).await;
    let owned =
        ["plain", "budgets", "users", "private.users"].map(|it| format!("ALTER TABLE {it} OWNER TO engine;"));
    postgres
        .execute(&format!(
            "CREATE ROLE engine LOGIN REPLICATION BYPASSRLS PASSWORD 'engine'; {}",
            owned.concat()
        ))
        .await
        .unwrap();
    let url = format!("{}?user=engine&password=engine", postgres.url());
    let said = import(&url);
    assert!(
        said.contains("GRANT USAGE ON SCHEMA private TO engine") && !said.contains("[shapes.budgets]"),
        "{said}"
    );
    postgres.execute("GRANT USAGE ON SCHEMA private TO engine").await.unwrap();
    let said = import(&url);
    assert!(said.contains("FROM private.users"), "{said}");
}

#[tokio::test]
async fn the_check_against_policies_notices_columns_limits_refusals_and_zones() {
    let policies = [("staff", "owner = auth.uid()"), ("daily", "at::date = '2020-01-02'")];
    let postgres = database("ALTER ROLE authenticated SET timezone = 'Asia/Tokyo'", &policies).await;
    postgres.execute("REVOKE SELECT ON staff FROM authenticated; GRANT SELECT (id, name, team) ON staff TO authenticated").await.unwrap();
    let claims = format!("--claims={}", users()[0]);
    let mine = |name: &str, rest: &str| {
        format!(
            "shapes.{name} = {{ table = 'staff', where = 'owner = $1', params = [{{ claim = 'sub' }}], {rest} }}\n"
        )
    };
    let whole = mine("a", "columns = 'id,name,team'");
    for (shapes, difference) in [
        (whole.clone(), None),
        (
            mine("a", "columns = 'id,name'") + &mine("b", "columns = 'id,team', order_by = 'id', limit = 7"),
            None,
        ),
        (
            mine("a", "columns = 'id,name,team', queryable_columns = 'id,open'"),
            Some("its `queryable_columns`"),
        ),
        (
            mine("a", "columns = 'id,name,team', order_by = 'id DESC', limit = 6"),
            Some("the key (1), and 0 more"),
        ),
        (mine("a", "columns = 'id,name'"), Some(r#"may read "team""#)),
        (whole.replace("owner = $1", "owner = ANY($1)"), Some("must be a list")),
        (
            r#"shapes.a = { table = "daily", where = "at::date = '2020-01-02'", public = true }"#.into(),
            Some("the policies hide"),
        ),
    ] {
        let (succeeded, said) = with_file(&postgres, &shapes, &["shapes", "check", "--against-rls", &claims]);
        assert!(
            succeeded == difference.is_none() && said.contains(difference.unwrap_or("")),
            "{shapes}{said}"
        );
    }
}

#[tokio::test]
async fn outside_utc_the_check_matches_keys_that_have_a_time() {
    let postgres = database("ALTER DATABASE postgres SET timezone = 'JST-9'", &[("events", "id < 5")]).await;
    let key = "ALTER TABLE events ADD made timestamptz DEFAULT now(), DROP CONSTRAINT events_pkey, ADD PRIMARY KEY (id, made)";
    postgres.execute(key).await.unwrap();
    let claims = format!("--claims={}", users()[0]);
    for (filter, is_same) in [("id < 5", true), ("id < 6", false)] {
        let shapes = format!("shapes.a = {{ table = 'events', where = '{filter}', public = true }}");
        let (succeeded, said) = with_file(&postgres, &shapes, &["shapes", "check", "--against-rls", &claims]);
        assert_eq!(succeeded, is_same, "{said}");
    }
}

#[tokio::test]
async fn outside_utc_a_function_whose_time_has_an_offset_is_imported() {
    let function =
        "ALTER DATABASE postgres SET timezone = 'JST-9'; CREATE FUNCTION launch() RETURNS timestamptz
        LANGUAGE sql STABLE AS $$ SELECT timestamptz '2020-01-02 09:00+00' $$";
    let policies = [("early", "at < launch()")];
    assert_eq!(assert_exact(&database(function, &policies).await, &policies).await, [""; 0]);
}
