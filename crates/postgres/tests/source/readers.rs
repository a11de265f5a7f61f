//! Each table is read as a role of its own. Roles belong to the whole server, and others manage them too.

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_postgres::{Config, PostgresSource, doctor};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, admit, name, refusal, source_config, start, url_as};

on_each_version!(
    databases_with_different_engines_may_have_tables_of_one_name,
    the_engine_may_log_in_as_one_role_and_work_as_another,
    an_installer_that_inherits_nothing_keeps_others_from_a_readers_function,
    a_read_never_runs_as_the_role_that_inherits_from_a_dropped_reader,
    a_read_that_meets_an_invalid_key_late_sends_no_row_twice,
    the_widest_table_that_can_join_can_be_read,
    without_a_reader_role_a_table_is_read_as_its_owner,
    a_table_that_cannot_be_read_in_isolation_is_refused_untouched,
    an_engine_that_gives_its_table_away_stops_lending_its_rights,
    an_index_may_call_what_only_the_tables_owner_may,
    a_quotation_mark_in_a_function_hides_no_schema,
    an_indexs_function_may_leave_out_the_schema_unless_strangers_can_create_there,
    an_indexs_function_that_could_mean_two_others_is_not_guessed,
    nor_is_its_operator_or_its_type,
    the_databases_owner_needs_no_rights_for_public,
);

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";

async fn assert_reads(url: &str) -> Result<Follower> {
    let mut follower = Follower::open(url, Catalog::default()).await?;
    follower.join("t").await?;
    assert_eq!(follower.scan("t").await?, ["1"]);
    Ok(follower)
}

async fn databases_with_different_engines_may_have_tables_of_one_name(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let mut followers = Vec::new();
    for (name, rights) in [("staging", "CREATEROLE"), ("production", "CREATEROLE"), ("other", "SUPERUSER")] {
        postgres
            .execute(&format!("CREATE ROLE {name} LOGIN REPLICATION {rights} PASSWORD 'password'"))
            .await?;
        postgres.execute(&format!("CREATE DATABASE {name} OWNER {name}")).await?;
        let url = postgres.url_of(name).replace("//postgres:", &format!("//{name}:"));
        sv_testbed::connect(&url).await?.batch_execute(TABLE).await?;
        followers.push(assert_reads(&url).await?);
    }
    Ok(())
}

/// This is how credentials are rotated between two logins.
async fn the_engine_may_log_in_as_one_role_and_work_as_another(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(TABLE).await?;
    let url = admit(&postgres).await?;
    let role = url.split(['/', ':']).nth(3).unwrap();
    let login = format!(
        "CREATE ROLE blue LOGIN REPLICATION NOINHERIT PASSWORD 'password' IN ROLE {role}; ALTER ROLE blue SET role = {role}"
    );
    postgres.execute(&login).await?;
    assert_reads(&url.replace(&format!("//{role}:"), "//blue:")).await.map(drop)
}

/// A `REVOKE` by a role that lacks the rights of the function's owner only warns.
async fn an_installer_that_inherits_nothing_keeps_others_from_a_readers_function(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE ROLE app LOGIN REPLICATION CREATEROLE NOINHERIT PASSWORD 'password'").await?;
    postgres.execute("CREATE DATABASE app OWNER app").await?;
    let administrator = sv_testbed::connect(&postgres.url_of("app")).await?;
    administrator.batch_execute("GRANT CREATE ON SCHEMA public TO app").await?;
    let url = postgres.url_of("app").replace("//postgres:", "//app:");
    let client = sv_testbed::connect(&url).await?;
    client.batch_execute(TABLE).await?;
    let _follower = assert_reads(&url).await?;
    let is_open = "SELECT bool_or(has_function_privilege('public', oid, 'EXECUTE')) FROM pg_proc
        WHERE starts_with(pg_get_userbyid(proowner), 'sharedview_reader')";
    ensure!(
        !client.query_one(is_open, &[]).await?.get::<_, bool>(0),
        "anybody may call the reader's function"
    );
    // The function is made again when a read finds that its reader lacks a right.
    let isolate = "SELECT sharedview.isolate_reads('t'::regclass) IS NOT NULL";
    for _ in 0..2 {
        ensure!(client.query_one(isolate, &[]).await?.get::<_, bool>(0), "reads are no longer isolated");
    }
    Ok(())
}

/// The usual recipe for dropping a role first gives what it owns to another, which may be a superuser.
async fn a_read_never_runs_as_the_role_that_inherits_from_a_dropped_reader(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let trap = "CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
          BEGIN RAISE LOG 'planned as %.', current_user; RETURN 0; END $$;
        CREATE INDEX ON t (id) WHERE id > trap(); CREATE ROLE heir SUPERUSER";
    postgres.execute(&format!("{TABLE}; {trap}")).await?;
    let config = Config { read_connections: 1, move_connections: 0, ..source_config(postgres.url()) };
    let mut follower = Follower::take(&PostgresSource::new(config)?, Catalog::default()).await?;
    follower.join("t").await?;
    follower.scan("t").await?;

    let find = "SELECT rolname::text FROM pg_roles WHERE rolname LIKE 'sharedview_reader%'";
    let reader: String = postgres.connect().await?.query_one(find, &[]).await?.get(0);
    postgres
        .execute(&format!("REASSIGN OWNED BY {reader} TO heir; DROP OWNED BY {reader}; DROP ROLE {reader}"))
        .await?;
    // A session works out each index's predicate only once.
    postgres.execute("CREATE INDEX ON t (id) WHERE id < trap()").await?;
    assert_eq!(follower.scan("t").await?, ["1"]);
    let log = postgres.log();
    ensure!(log.contains("planned as sharedview_reader") && !log.contains("planned as heir."), "{log}");
    Ok(())
}

/// With statistics this stale, Postgres goes through the keys for each row, and stops at the first that matches.
async fn a_read_that_meets_an_invalid_key_late_sends_no_row_twice(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, a int, b int, x text) WITH (autovacuum_enabled = off);
        INSERT INTO t SELECT id, id / 3000, 1, repeat('x', 1000) FROM generate_series(1, 3000) id;
        UPDATE pg_class SET reltuples = 1, relpages = 2000 WHERE relname = 't'";
    let (_postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    // The order of the keys differs from one read to the next.
    for _ in 0..10 {
        assert_eq!(follower.read("t", &[1, 2], &["0|1", "9999999999|1"]).await?.rows.len(), 2999);
    }
    Ok(())
}

async fn the_widest_table_that_can_join_can_be_read(options: PostgresOptions) -> Result<()> {
    let columns: String = (1..1600).map(|number| format!(", c{number} bool")).collect();
    let schema = format!("CREATE TABLE t (id int PRIMARY KEY{columns}); INSERT INTO t VALUES (1)");
    let (postgres, mut follower) = start(options, &schema).await?;
    assert!(refusal(follower.opened.session.join(name("t")).await).contains("1,599"));
    postgres.execute("ALTER TABLE t DROP c1").await?;
    follower.join("t").await?;
    assert_eq!(follower.scan("t").await?.len(), 1);
    Ok(())
}

/// The engine installs itself, and is a member of the role that owns `reports.t`. It may not grant the use of that schema.
const BORROWED_TABLE: &str = "CREATE ROLE analyst; CREATE ROLE engine LOGIN REPLICATION PASSWORD 'password' IN ROLE analyst;
    GRANT CREATE ON DATABASE postgres TO engine; CREATE SCHEMA reports; GRANT USAGE, CREATE ON SCHEMA reports TO analyst;
    CREATE TABLE reports.t (id int PRIMARY KEY); INSERT INTO reports.t VALUES (1); ALTER TABLE reports.t OWNER TO analyst";
const TRAP: &str =
    "SET ROLE analyst; CREATE FUNCTION reports.trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
      BEGIN RAISE LOG 'planned as % for %.', current_user, session_user; RETURN 0; END $$;
    CREATE INDEX ON reports.t (id) WHERE id > reports.trap(); RESET ROLE";

fn ensure_planned_only_as_owner(postgres: &Postgres) -> Result<()> {
    let log = postgres.log();
    ensure!(log.contains("planned as analyst for engine.") && !log.contains("planned as engine"), "{log}");
    Ok(())
}

async fn without_a_reader_role_a_table_is_read_as_its_owner(options: PostgresOptions) -> Result<()> {
    for right in ["NOCREATEROLE", "CREATEROLE"] {
        let postgres = Postgres::start_with(options.clone()).await?;
        postgres.execute(&format!("{BORROWED_TABLE}; {TRAP}; ALTER ROLE engine {right}")).await?;
        let url = url_as(&postgres, "engine");
        assert!(!warns_of_isolation(&url).await?);
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("reports.t").await?;
        assert_eq!(follower.scan("reports.t").await?, ["1"]);
        ensure_planned_only_as_owner(&postgres)?;
    }
    Ok(())
}

async fn warns_of_isolation(url: &str) -> Result<bool> {
    let findings = doctor(&Config::new(url)).await?;
    Ok(findings.iter().any(|it| it.problem.contains("reports.t") && it.problem.contains("run code as")))
}

async fn a_table_that_cannot_be_read_in_isolation_is_refused_untouched(
    options: PostgresOptions,
) -> Result<()> {
    let others_type = "CREATE ROLE other; CREATE DOMAIN code AS int; ALTER DOMAIN code OWNER TO other;
        ALTER TABLE reports.t ALTER id TYPE code";
    for (obstacle, remedy) in [
        ("REVOKE TEMP ON DATABASE postgres FROM PUBLIC", "GRANT TEMP ON DATABASE postgres TO PUBLIC"),
        (
            others_type,
            "ALTER ROLE engine CREATEROLE; GRANT USAGE ON SCHEMA reports TO engine WITH GRANT OPTION",
        ),
    ] {
        let postgres = Postgres::start_with(options.clone()).await?;
        postgres.execute(&format!("{BORROWED_TABLE}; {obstacle}; {TRAP}")).await?;
        let url = url_as(&postgres, "engine");
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        assert!(refusal(follower.opened.session.join(name("reports.t")).await).contains("sharedview doctor"));
        assert!(warns_of_isolation(&url).await?, "{obstacle}");
        let altered = "SELECT FROM pg_class WHERE oid = 'reports.t'::regclass AND relreplident <> 'd'";
        assert!(postgres.connect().await?.query(altered, &[]).await?.is_empty());

        postgres.execute(remedy).await?;
        assert!(!warns_of_isolation(&url).await?, "{remedy}");
        follower.join("reports.t").await?;
        assert_eq!(follower.scan("reports.t").await?, ["1"]);
        assert!(!postgres.log().contains("planned as engine"));
    }
    Ok(())
}

async fn an_engine_that_gives_its_table_away_stops_lending_its_rights(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(&format!("{BORROWED_TABLE}; ALTER TABLE reports.t OWNER TO engine")).await?;
    let config =
        Config { read_connections: 1, move_connections: 0, ..source_config(url_as(&postgres, "engine")) };
    let mut follower = Follower::take(&PostgresSource::new(config)?, Catalog::default()).await?;
    follower.join("reports.t").await?;
    assert_eq!(follower.scan("reports.t").await?, ["1"]);
    postgres.execute(&format!("ALTER TABLE reports.t OWNER TO analyst; {TRAP}")).await?;
    assert_eq!(follower.scan("reports.t").await?, ["1"]);
    ensure_planned_only_as_owner(&postgres)
}

/// Postgres inlines the wrapper whenever it plans a query of the table, which takes the use of the schema that its body names.
async fn an_index_may_call_what_only_the_tables_owner_may(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE ROLE app; CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO app;
        CREATE FUNCTION extensions.twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
        CREATE FUNCTION wrapper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT extensions.twice($1)'";
    let (postgres, mut follower) = start(options, schema).await?;
    for (table, key, owner) in [("a", "", "app"), ("b", "", "postgres"), ("c", "DEFERRABLE", "app")] {
        let create = format!(
            "CREATE TABLE {table} (id int PRIMARY KEY {key}); INSERT INTO {table} VALUES (1);
            ALTER TABLE {table} OWNER TO {owner}; CREATE INDEX ON {table} (wrapper(id))"
        );
        postgres.execute(&create).await?;
        follower.join(table).await?;
        assert_eq!(follower.scan(table).await?, ["1"]);
    }
    Ok(())
}

async fn a_quotation_mark_in_a_function_hides_no_schema(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, "").await?;
    for (table, schema) in [("a", "Extensions"), ("b", r#""Text tools""#)] {
        let create = format!(
            r#"CREATE SCHEMA {schema}; CREATE FUNCTION {schema}.f(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
            CREATE FUNCTION quoted_{table}(int) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT '"' || {schema}.f($1) || '"'$$;
            CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1); CREATE INDEX ON {table} (quoted_{table}(id))"#
        );
        postgres.execute(&create).await?;
        follower.join(table).await?;
        assert_eq!(follower.scan(table).await?, ["1"]);
    }
    Ok(())
}

async fn an_indexs_function_may_leave_out_the_schema_unless_strangers_can_create_there(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE ROLE app; CREATE SCHEMA shop AUTHORIZATION app;
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
        CREATE FUNCTION wrapper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.twice($1)';
        CREATE FUNCTION jsonb_build_object(text, text, text, int8, text, name[]) RETURNS jsonb LANGUAGE sql AS 'SELECT NULL::jsonb'";
    let (postgres, mut follower) = start(options, schema).await?;
    let tables = [
        ("plain", "; CREATE INDEX ON plain (wrapper(id))"),
        ("shop.partial", "; CREATE INDEX ON shop.partial (id) WHERE wrapper(id) > 0"),
        ("deferred", "; CREATE INDEX ON deferred (wrapper(id))"),
        (
            "lent",
            "; CREATE INDEX ON lent (wrapper(id)); ALTER TABLE lent ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        ),
        (
            "parted",
            "PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parted DEFAULT; CREATE INDEX ON part (wrapper(id))",
        ),
        ("exposed", "; CREATE INDEX ON exposed (wrapper(id))"),
    ];
    for (table, rest) in tables {
        let key = if table == "deferred" { "DEFERRABLE" } else { "" };
        let create = format!(
            "CREATE TABLE {table} (id int PRIMARY KEY {key}) {rest}; INSERT INTO {table} VALUES (1); ALTER TABLE {table} OWNER TO app"
        );
        postgres.execute(&create).await?;
    }
    // From Postgres 17 an index cannot be built with this body.
    postgres
        .execute("CREATE OR REPLACE FUNCTION wrapper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT twice($1)'")
        .await?;
    for (table, _) in &tables[..5] {
        follower.join(table).await?;
        for _ in 0..2 {
            assert_eq!(follower.scan(table).await?, ["1"], "{table}");
        }
    }
    postgres.execute("CREATE ROLE stranger; GRANT CREATE ON SCHEMA public TO stranger").await?;
    follower.join("exposed").await?;
    let error = follower.scan("exposed").await.unwrap_err();
    assert!(format!("{error:#}").contains("twice(integer) does not exist"), "{error:#}");
    Ok(())
}

/// Under the wrong search path, Postgres would take a partial index to have rows that it lacks.
async fn an_indexs_function_that_could_mean_two_others_is_not_guessed(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE SCHEMA shop; CREATE TABLE shop.orders (id int PRIMARY KEY); INSERT INTO shop.orders VALUES (1), (2);
        CREATE FUNCTION is_live(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 = 1';
        CREATE FUNCTION shop.is_live(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
        CREATE FUNCTION wrapper(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT public.is_live($1)';
        CREATE INDEX ON shop.orders (id) WHERE wrapper(id);
        CREATE OR REPLACE FUNCTION wrapper(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT is_live($1)'";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("shop.orders").await?;
    let error = follower.scan("shop.orders").await.unwrap_err();
    assert!(format!("{error:#}").contains("is_live(integer) does not exist"), "{error:#}");
    // Each tenant's schema may have a copy.
    postgres
        .execute("CREATE OR REPLACE FUNCTION shop.is_live(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 = 1'")
        .await?;
    assert_eq!(follower.scan("shop.orders").await?, ["1", "2"]);
    Ok(())
}

async fn nor_is_its_operator_or_its_type(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE SCHEMA shop; CREATE TABLE shop.orders (id int PRIMARY KEY); INSERT INTO shop.orders VALUES (1), (2);
        CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int); CREATE DOMAIN amount AS int;
        CREATE FUNCTION wrapper(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1::public.amount OPERATOR(public.===) 1';
        CREATE INDEX ON shop.orders (id) WHERE wrapper(id);
        CREATE OR REPLACE FUNCTION wrapper(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1::amount === 1'";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("shop.orders").await?;
    for (create, drop) in [
        (
            "CREATE OPERATOR shop.=== (FUNCTION = int4ge, LEFTARG = int, RIGHTARG = int)",
            "DROP OPERATOR shop.=== (int, int)",
        ),
        ("CREATE DOMAIN shop.amount AS smallint", "DROP DOMAIN shop.amount"),
    ] {
        postgres.execute(create).await?;
        let error = follower.scan("shop.orders").await.expect_err(create);
        assert!(format!("{error:#}").contains("does not exist"), "{error:#}");
        postgres.execute(drop).await?;
    }
    assert_eq!(follower.scan("shop.orders").await?, ["1", "2"]);
    Ok(())
}

/// A hosted database's administrator is no superuser, and often takes every right from `PUBLIC`.
async fn the_databases_owner_needs_no_rights_for_public(options: PostgresOptions) -> Result<()> {
    sync_without_rights_for_public(options.clone(), "").await?;
    // Such a table is usually read as its owner, who here may not have a temporary function.
    sync_without_rights_for_public(options, "ALTER TABLE reports.t ENABLE ROW LEVEL SECURITY").await
}

async fn sync_without_rights_for_public(options: PostgresOptions, migration: &str) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let hardened = "ALTER ROLE engine CREATEROLE; ALTER DATABASE postgres OWNER TO engine;
        ALTER SCHEMA reports OWNER TO engine; REVOKE ALL ON DATABASE postgres FROM PUBLIC";
    postgres.execute(&format!("{BORROWED_TABLE}; {TRAP}; {hardened}; {migration}")).await?;
    let url = url_as(&postgres, "engine");
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("reports.t").await?;
    assert_eq!(follower.scan("reports.t").await?, ["1"]);
    assert!(!warns_of_isolation(&url).await?);
    let log = postgres.log();
    assert!(log.contains("planned as sharedview_reader_") && !log.contains("planned as engine"), "{log}");

    follower.stop(&postgres).await?;
    sv_postgres::uninstall(&Config::new(url)).await?;
    let readers = "SELECT FROM pg_roles WHERE rolname LIKE 'sharedview%'";
    assert!(postgres.connect().await?.query(readers, &[]).await?.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "twice(integer) does not exist")]
async fn known_issue_an_indexs_function_may_leave_out_a_third_schema() {
    let schema = "CREATE SCHEMA tools; ALTER DATABASE postgres SET search_path = public, tools;
        CREATE FUNCTION tools.twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
        CREATE FUNCTION wrapper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT tools.twice($1)';
        CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX ON t (wrapper(id))";
    let (postgres, mut follower) = start(PostgresOptions::default(), schema).await.unwrap();
    let unqualified =
        "CREATE OR REPLACE FUNCTION wrapper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT twice($1)';
        INSERT INTO t VALUES (1); TABLE t";
    postgres.execute(unqualified).await.map_err(drop).expect("the application cannot use the table");
    follower.join("t").await.unwrap();
    assert_eq!(follower.scan("t").await.unwrap(), ["1"]);
}
