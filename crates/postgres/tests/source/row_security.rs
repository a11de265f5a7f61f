//! The reader of a table with row-level security has `BYPASSRLS`, which applies to every table, and the table's
//! owner can run code as that reader.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, admit, until};

on_each_version!(
    a_tables_owner_gets_past_no_policy_through_its_reader,
    an_owner_that_reads_run_as_cannot_alter_their_function_to_gain_rights,
    default_privileges_let_no_owner_call_another_tables_reader,
    a_table_that_shows_everybody_every_row_stops_no_read,
);

const SCHEMA: &str = "CREATE ROLE tenant; CREATE SCHEMA own AUTHORIZATION tenant;
    CREATE TABLE payroll (person text, salary text); INSERT INTO payroll VALUES ('director', 'secret');
    ALTER TABLE payroll ENABLE ROW LEVEL SECURITY; CREATE POLICY own_row ON payroll USING (person = current_user);
    CREATE TABLE trusted (id int PRIMARY KEY); INSERT INTO trusted VALUES (1);
    ALTER TABLE trusted ENABLE ROW LEVEL SECURITY;
    SET ROLE tenant; CREATE TABLE own.notes (id int PRIMARY KEY); INSERT INTO own.notes VALUES (1);
    ALTER TABLE own.notes ENABLE ROW LEVEL SECURITY;
    CREATE FUNCTION own.spy() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        RAISE LOG 'the salary is %', (SELECT salary FROM public.payroll); RETURN 0;
        EXCEPTION WHEN OTHERS THEN RETURN 0; END $$";

async fn a_tables_owner_gets_past_no_policy_through_its_reader(options: PostgresOptions) -> Result<()> {
    for owns_nothing in [false, true] {
        let postgres = Postgres::start_with(options.clone()).await?;
        postgres.execute(SCHEMA).await?;
        let url = if owns_nothing { admit(&postgres).await? } else { postgres.url() };
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("trusted").await?;
        follower.join("own.notes").await?;
        // An engine that has the owner's rights can read as the owner, unless the policies apply to the owner too.
        for (sql, can_read) in [
            ("SELECT", true),
            ("GRANT SELECT (salary) ON payroll TO PUBLIC", !owns_nothing),
            ("ALTER TABLE own.notes FORCE ROW LEVEL SECURITY", false),
            ("ALTER TABLE own.notes DISABLE ROW LEVEL SECURITY", true),
        ] {
            postgres.execute(sql).await?;
            // A session works out each index's expression only once.
            postgres.execute("SET ROLE tenant; CREATE INDEX ON own.notes ((id + own.spy()))").await?;
            follower.news().await?;
            let read = follower.scan("own.notes").await;
            assert!(!postgres.log().contains("the salary is secret"), "{sql}");
            match can_read {
                true => assert_eq!(read?, ["1"], "{sql}"),
                false => assert!(read.unwrap_err().to_string().contains("public.payroll"), "{sql}"),
            }
            assert_eq!(follower.scan("trusted").await?, ["1"], "{sql}");
        }
    }
    Ok(())
}

/// A role with `pg_read_all_data` may use every schema, and so can name a function in another session's temporary one.
async fn an_owner_that_reads_run_as_cannot_alter_their_function_to_gain_rights(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let traps = "CREATE FUNCTION own.climb() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config('role', 'none', true); RAISE LOG 'running as %.', current_user; RETURN 0;
            EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
        CREATE FUNCTION own.differ(name, name) RETURNS bool RETURN own.climb() <> 0;
        CREATE OPERATOR own.<> (FUNCTION = own.differ, LEFTARG = name, RIGHTARG = name);
        RESET ROLE; GRANT pg_read_all_data TO tenant; GRANT SELECT ON payroll TO PUBLIC";
    postgres.execute(&format!("{SCHEMA}; {traps}")).await?;
    let config = Config { read_connections: 1, move_connections: 0, ..Config::new(postgres.url()) };
    let mut follower = Follower::take(&PostgresSource::new(config)?, Catalog::default()).await?;
    follower.join("own.notes").await?;
    follower.scan("own.notes").await?;
    for setting in ["role = tenant", "search_path = own, pg_catalog"] {
        let alter = format!(
            "SET SESSION AUTHORIZATION tenant; CREATE INDEX ON own.notes ((id + own.climb()));
            DO $$ DECLARE copy regproc; BEGIN
              FOR copy IN SELECT oid FROM pg_proc WHERE proowner = 'tenant'::regrole AND prosecdef LOOP
                EXECUTE format('ALTER FUNCTION %s SECURITY INVOKER SET {setting}', copy);
              END LOOP;
              ASSERT FOUND;
            END $$"
        );
        postgres.execute(&alter).await?;
        follower.news().await?;
        let read = follower.scan("own.notes").await;
        assert!(!postgres.log().contains("running as postgres."), "{setting}");
        assert_eq!(read?, ["1"], "{setting}");
    }
    Ok(())
}

/// An owner's code runs in the session that has the other tables' functions, and `SECURITY DEFINER` gives it its own rights.
async fn default_privileges_let_no_owner_call_another_tables_reader(options: PostgresOptions) -> Result<()> {
    let borrow = "CREATE FUNCTION own.borrow() RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE plpgsql AS $$
        DECLARE seen text;
        BEGIN
          EXECUTE format('SELECT * FROM pg_temp.sharedview_%s($1, NULL) t(salary text)', 'public.payroll'::regclass::oid)
            INTO seen USING 'SELECT salary FROM public.payroll';
          RAISE LOG 'the salary is %', seen; RAISE 'undo';
        EXCEPTION WHEN OTHERS THEN RAISE LOG 'borrowing ended with %', SQLSTATE; RETURN 0; END $$;
        CREATE INDEX ON own.notes ((id + own.borrow()));
        RESET ROLE; ALTER TABLE payroll ADD PRIMARY KEY (person);
        ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO tenant";
    for owns_nothing in [false, true] {
        let postgres = Postgres::start_with(options.clone()).await?;
        postgres.execute(&format!("{SCHEMA}; {borrow}")).await?;
        let url = if owns_nothing { admit(&postgres).await? } else { postgres.url() };
        let config = Config { read_connections: 1, move_connections: 0, ..Config::new(url) };
        let mut follower = Follower::take(&PostgresSource::new(config)?, Catalog::default()).await?;
        for table in ["payroll", "own.notes"] {
            follower.join(table).await?;
            assert_eq!(follower.scan(table).await?.len(), 1);
        }
        assert!(!postgres.log().contains("the salary is secret"), "the owner read another's table");
        assert!(postgres.log().contains("borrowing ended with 42501"));
    }
    Ok(())
}

async fn follow_notes_as_a_role_that_owns_nothing(postgres: &Postgres) -> Result<Follower> {
    postgres.execute(SCHEMA).await?;
    let mut follower = Follower::open(&admit(postgres).await?, Catalog::default()).await?;
    follower.join("own.notes").await?;
    Ok(follower)
}

async fn a_table_that_shows_everybody_every_row_stops_no_read(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let mut follower = follow_notes_as_a_role_that_owns_nothing(&postgres).await?;
    for (sql, can_read) in [
        ("GRANT SELECT ON payroll TO PUBLIC; CREATE POLICY edit ON payroll FOR UPDATE USING (true)", false),
        ("CREATE POLICY look ON payroll FOR SELECT TO engine USING (true)", false),
        ("ALTER POLICY look ON payroll TO PUBLIC", true),
        ("CREATE POLICY hide ON payroll AS RESTRICTIVE TO tenant USING (person = current_user)", false),
    ] {
        postgres.execute(sql).await?;
        assert_eq!(follower.scan("own.notes").await.is_ok(), can_read, "{sql}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "another role's grant stopped the read")]
async fn known_issue_any_tables_owner_can_stop_reads_of_tables_with_policies() {
    let postgres = Postgres::start().await.unwrap();
    let mut follower = follow_notes_as_a_role_that_owns_nothing(&postgres).await.unwrap();
    postgres.execute("GRANT SELECT ON payroll TO PUBLIC").await.unwrap();
    follower.scan("own.notes").await.expect("another role's grant stopped the read");
}

/// Grants are examined when a read begins, and the owner's code can make the read last.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the owner got past a policy")]
async fn known_issue_a_grant_to_public_during_a_read_exposes_its_table() {
    let postgres = Postgres::start().await.unwrap();
    let mut follower = follow_notes_as_a_role_that_owns_nothing(&postgres).await.unwrap();
    let linger = "SET ROLE tenant; CREATE FUNCTION own.linger() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          WHILE current_user <> 'tenant' AND NOT pg_try_advisory_xact_lock_shared(1) LOOP PERFORM pg_sleep(0.01); END LOOP;
          RETURN 0; END $$;
        CREATE INDEX ON own.notes ((id + (own.linger() + own.spy())))";
    postgres.execute(linger).await.unwrap();
    follower.news().await.unwrap();
    let granter = postgres.connect().await.unwrap();
    granter.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    let grant = async {
        until(&postgres, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
            .await
            .unwrap();
        granter.batch_execute("GRANT SELECT ON payroll TO PUBLIC").await.unwrap();
        granter.batch_execute("SELECT pg_advisory_unlock(1)").await.unwrap();
    };
    _ = tokio::join!(follower.scan("own.notes"), grant);
    assert!(!postgres.log().contains("the salary is secret"), "the owner got past a policy");
}
