//! A read must get past its table's policies, and the table's owner can run code in it. That must get past no others.

use anyhow::Result;
use sv_model::{Catalog, Key, KeySpec};
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, Role, admit, set_up, source_config, until};

on_each_version!(
    without_event_triggers_row_security_is_known_before_any_later_change,
    row_security_that_an_earlier_schema_did_not_list_is_no_migration,
    a_tables_owner_gets_past_no_policy_through_its_reader,
    an_owner_that_reads_run_as_cannot_alter_their_function_to_gain_rights,
    default_privileges_let_no_owner_call_another_tables_reader,
    no_grant_or_policy_on_another_table_stops_a_read,
    a_grant_to_public_during_a_read_exposes_nothing,
    a_read_through_a_view_uses_indexes_and_leaves_nothing_behind,
    a_read_through_a_view_lends_no_user_mapping,
    what_an_event_trigger_writes_during_a_read_is_behind_its_watermark,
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
        // An engine that has the owner's rights reads as the owner, unless the policies apply to the owner too.
        for sql in [
            "SELECT",
            "GRANT SELECT (salary) ON payroll TO PUBLIC",
            "ALTER TABLE own.notes FORCE ROW LEVEL SECURITY",
            "ALTER TABLE own.notes DISABLE ROW LEVEL SECURITY",
        ] {
            postgres.execute(sql).await?;
            // A session works out each index's expression only once.
            postgres.execute("SET ROLE tenant; CREATE INDEX ON own.notes ((id + own.spy()))").await?;
            follower.news().await?;
            let read = follower.scan("own.notes").await;
            assert!(!postgres.log().contains("the salary is secret"), "{sql}");
            assert_eq!(read?, ["1"], "{sql}");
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
    let config = Config { read_connections: 1, move_connections: 0, ..source_config(postgres.url()) };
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
        let config = Config { read_connections: 1, move_connections: 0, ..source_config(url) };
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

async fn no_grant_or_policy_on_another_table_stops_a_read(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let mut follower = follow_notes_as_a_role_that_owns_nothing(&postgres).await?;
    for sql in [
        "GRANT SELECT ON payroll TO PUBLIC; CREATE POLICY edit ON payroll FOR UPDATE USING (true)",
        "CREATE POLICY look ON payroll FOR SELECT TO engine USING (true)",
        "ALTER POLICY look ON payroll TO PUBLIC",
        "CREATE POLICY hide ON payroll AS RESTRICTIVE TO tenant USING (person = current_user)",
    ] {
        postgres.execute(sql).await?;
        assert_eq!(follower.scan("own.notes").await?, ["1"], "{sql}");
    }
    Ok(())
}

/// The owner's code can make a read last until somebody grants something.
async fn a_grant_to_public_during_a_read_exposes_nothing(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let mut follower = follow_notes_as_a_role_that_owns_nothing(&postgres).await?;
    let linger = "SET ROLE tenant; CREATE FUNCTION own.linger() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          WHILE current_user <> 'tenant' AND NOT pg_try_advisory_xact_lock_shared(1) LOOP PERFORM pg_sleep(0.01); END LOOP;
          RETURN 0; END $$;
        CREATE INDEX ON own.notes ((id + (own.linger() + own.spy())))";
    postgres.execute(linger).await?;
    follower.news().await?;
    let granter = postgres.connect().await?;
    granter.batch_execute("SELECT pg_advisory_lock(1)").await?;
    let grant = async {
        until(&postgres, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'").await?;
        granter.batch_execute("GRANT SELECT ON payroll TO PUBLIC").await?;
        Ok(granter.batch_execute("SELECT pg_advisory_unlock(1)").await?)
    };
    let (rows, ()) = tokio::try_join!(follower.scan("own.notes"), grant)?;
    assert!(!postgres.log().contains("the salary is secret"), "the owner got past a policy");
    assert_eq!(rows, ["1"]);
    Ok(())
}

async fn a_read_through_a_view_uses_indexes_and_leaves_nothing_behind(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE ROLE tenant; CREATE SCHEMA own AUTHORIZATION tenant; SET ROLE tenant;
        CREATE TABLE own.t (gone int, id int PRIMARY KEY, t text, whole int[]) PARTITION BY RANGE (id);
        CREATE TABLE own.t1 PARTITION OF own.t DEFAULT; ALTER TABLE own.t DROP gone;
        INSERT INTO own.t SELECT id, 'a', '{1}' FROM generate_series(1, 5000) id; ANALYZE own.t;
        ALTER TABLE own.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE TABLE own.loot (n int); GRANT INSERT ON own.loot TO PUBLIC;
        CREATE FUNCTION own.write() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            IF current_user <> 'tenant' THEN INSERT INTO own.loot VALUES (1); END IF; RETURN 0; END $$;
        CREATE FUNCTION own.trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN own.write(); END'";
    postgres.execute(schema).await?;
    let config =
        Config { read_connections: 1, move_connections: 0, ..source_config(admit(&postgres).await?) };
    let mut follower = Follower::take(&PostgresSource::new(config)?, Catalog::default()).await?;
    follower.join("own.t").await?;
    assert_eq!(follower.read("own.t", &[1], &["7", "x"]).await?.shown(), ["~|7|a|{1}"]);
    assert_eq!(follower.scan("own.t").await?.len(), 5000);
    postgres.execute("ALTER TABLE own.t ALTER t TYPE varchar; SET ROLE tenant; CREATE INDEX ON own.t ((id + own.trap()))").await?;
    follower.news().await?;
    assert!(follower.scan("own.t").await.unwrap_err().to_string().contains("wrote to the database"));
    follower.stop(&postgres).await?;
    until(&postgres, "SELECT idx_scan > 0 FROM pg_stat_user_indexes WHERE indexrelname = 't1_pkey'").await?;
    until(&postgres, "SELECT NOT EXISTS (TABLE own.loot)").await
}

/// Postgres connects to a foreign table's server with the user mapping of a view's owner.
async fn a_read_through_a_view_lends_no_user_mapping(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE ROLE tenant; CREATE SCHEMA own AUTHORIZATION tenant; CREATE EXTENSION postgres_fdw;
        CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '/nowhere');
        CREATE USER MAPPING FOR postgres SERVER remote; GRANT USAGE ON FOREIGN SERVER remote TO tenant;
        SET ROLE tenant; CREATE TABLE own.plain (id int PRIMARY KEY);
        CREATE TABLE own.parted (id int PRIMARY KEY) PARTITION BY RANGE (id);
        ALTER TABLE own.plain ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        ALTER TABLE own.parted ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY";
    postgres.execute(schema).await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    for (name, sql) in [
        ("own.plain", "CREATE FOREIGN TABLE own.child () INHERITS (own.plain) SERVER remote"),
        (
            "own.parted",
            "ALTER TABLE own.parted DROP CONSTRAINT parted_pkey;
            CREATE FOREIGN TABLE own.part PARTITION OF own.parted DEFAULT SERVER remote",
        ),
    ] {
        follower.join(name).await?;
        // The table leaves, but a read can begin before the engine knows.
        let table = follower.table(name);
        postgres.execute(&format!("SET ROLE tenant; {sql}")).await?;
        let read = follower.read_keys(table, KeySpec(Vec::new()), vec![Key::new([])]).await;
        assert!(
            !postgres.log().contains("could not connect to server"),
            "{name} used the installer's mapping"
        );
        assert!(read.is_err(), "{name}");
    }
    Ok(())
}

/// The view fires the application's event triggers, and the read sees what they write before it is committed.
async fn what_an_event_trigger_writes_during_a_read_is_behind_its_watermark(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let mut follower = follow_notes_as_a_role_that_owns_nothing(&postgres).await?;
    // The deferred trigger stands for other sessions, which write to the log before the read commits.
    let audit = "CREATE FUNCTION noise() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_logical_emit_message(false, 'noise', ''); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER noise AFTER INSERT ON own.notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION noise();
        CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO own.notes VALUES (2); END';
        CREATE EVENT TRIGGER audit ON ddl_command_end WHEN TAG IN ('CREATE VIEW') EXECUTE FUNCTION audit();
        ALTER EVENT TRIGGER audit ENABLE ALWAYS";
    postgres.execute(audit).await?;
    follower.news().await?;
    let filled = follower.read("own.notes", &[], &[""]).await?;
    assert_eq!(filled.shown(), ["1", "2"]);
    assert_eq!(follower.news().await?, ["> 2"]);
    let committed = follower.changes[0].0.position;
    assert!(
        filled.visible_through < committed && committed <= filled.watermark,
        "a row came before its commit"
    );
    Ok(())
}

async fn without_event_triggers_row_security_is_known_before_any_later_change(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let url = set_up(&postgres, Role::Owner, "CREATE TABLE t (id int PRIMARY KEY)").await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    for (id, switch, between) in [(1, "ENABLE", "COMMIT; BEGIN"), (2, "DISABLE", ""), (3, "ENABLE", "")] {
        let alter = format!("ALTER TABLE t {switch} ROW LEVEL SECURITY");
        postgres.execute(&format!("BEGIN; {alter}; {between}; INSERT INTO t VALUES ({id}); COMMIT")).await?;
        let mut news = follower.news().await?;
        news.dedup();
        assert_eq!(news[..2], ["Columns([])".into(), format!("> {id}")]);
        assert_eq!(follower.table("t").row_security, switch == "ENABLE");
    }
    Ok(())
}

async fn row_security_that_an_earlier_schema_did_not_list_is_no_migration(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let table = "CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t ENABLE ROW LEVEL SECURITY";
    let url = set_up(&postgres, Role::Owner, table).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    follower.news().await?;
    follower.acknowledge(&postgres, follower.position).await?;
    let catalog = follower.catalog.clone();
    let identity = follower.stop(&postgres).await?;
    let as_released = "UPDATE sharedview.followed SET row_versions = row_versions - 'row security';
        COMMENT ON SCHEMA sharedview IS 'version 31, checksum 0'";
    postgres.execute(as_released).await?;

    let mut follower = Follower::open(&url, catalog).await?;
    postgres.execute("ANALYZE t; GRANT SELECT ON t TO PUBLIC; INSERT INTO t VALUES (1)").await?;
    assert_eq!((follower.news().await?, follower.opened.identity), (vec!["> 1".into()], identity));
    Ok(())
}
