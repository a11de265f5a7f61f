//! Connecting, joining, being refused, running with few rights, and leaving no trace.

use std::time::Duration;

use anyhow::Result;
use sv_model::Catalog;
use sv_ports::Source;
use sv_postgres::{Config, PostgresSource, Severity, doctor, install_sql, uninstall};
use sv_testbed::{Postgres, PostgresOptions, connect};

use crate::follower::{Follower, admit, name, refusal, source_config, start, until, url_as};

on_each_version!(
    tls_modes,
    a_misconfigured_server_is_refused_with_the_fix,
    unfit_tables_are_refused_with_the_fix,
    a_join_waits_for_writers_without_blocking_the_application,
    a_role_that_owns_nothing_works_after_the_doctors_sql,
    a_table_that_was_admitted_comes_back_after_any_migration,
    an_owner_on_a_hosted_server_is_told_only_what_it_can_run,
    row_level_security_fails_a_read_rather_than_filter_it,
    uninstall_leaves_nothing,
);

async fn refused_to_open(url: &str) -> String {
    refusal(async { PostgresSource::new(source_config(url))?.open(false).await }.await)
}

async fn tls_modes(options: PostgresOptions) -> Result<()> {
    let mut postgres = Postgres::start_with(PostgresOptions { tls: true, ..options }).await?;
    let root = postgres.root_certificate().display().to_string();
    let trusting = |mode: &str| format!("{}?sslmode={mode}&sslrootcert={root}", postgres.url());
    // The resolver takes this for 127.0.0.1, but it is not a name in the certificate.
    let misnamed = |url: String| url + "&host=0x7f.0.0.0x1";
    for (url, encrypted) in [
        (postgres.url(), true),
        (trusting("disable"), false),
        (trusting("verify-full") + "&channel_binding=require", true),
        (misnamed(trusting("verify-ca")), true),
    ] {
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.news().await?;
        let all = "FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name = 'sharedview'";
        until(&postgres, &format!("SELECT bool_and(ssl = {encrypted}) {all}")).await?;
    }
    until(&postgres, "SELECT NOT active FROM pg_replication_slots").await?;
    assert!(refused_to_open(&misnamed(trusting("verify-full"))).await.contains("not trusted"));
    assert!(refused_to_open(&(postgres.url() + "?sslmode=verify-ca")).await.contains("not trusted"));

    // With no extensions, which before OpenSSL 3.2 makes it version 1.
    let plain = "openssl req -new -key server.key -subj /CN=x | openssl x509 -req -signkey server.key -out server.crt";
    let folder = postgres.root_certificate().with_file_name("");
    assert!(
        std::process::Command::new("sh").args(["-c", plain]).current_dir(folder).output()?.status.success()
    );
    postgres.restart().await?;
    Follower::open(&(postgres.url() + "?sslmode=require"), Catalog::default()).await.map(drop)
}

async fn a_misconfigured_server_is_refused_with_the_fix(options: PostgresOptions) -> Result<()> {
    let options = options.set("wal_level", "replica").set("max_replication_slots", 0);
    let options = options.set("synchronous_standby_names", "*").set("synchronous_commit", "local");
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE ROLE weak LOGIN PASSWORD 'password'").await?;
    let message = refused_to_open(&url_as(&postgres, "weak")).await;
    for fix in ["wal_level = logical", "weak REPLICATION", "max_replication_slots", "without *", "doctor"] {
        assert!(message.contains(fix), "{message}");
    }
    // Whoever owns the schema could have us run anything.
    postgres.execute("CREATE SCHEMA sharedview AUTHORIZATION weak").await?;
    assert!(refused_to_open(&postgres.url()).await.contains("fewer rights"));
    assert!(refused_to_open(&postgres.url().replace("password", "wrong")).await.contains("authentication"));
    assert!(refused_to_open(&postgres.url_of("missing")).await.contains("does not exist"));
    assert!(refused_to_open(&(postgres.url() + "?sslmode=require")).await.contains("TLS"));
    Ok(())
}

async fn unfit_tables_are_refused_with_the_fix(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE keyless (id int); CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY);
        CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler;
        CREATE TABLE exotic (id int PRIMARY KEY) USING other;
        CREATE VIEW view AS SELECT 1; CREATE MATERIALIZED VIEW stored AS SELECT 1;
        CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent)";
    let (postgres, mut follower) = start(options, schema).await?;
    for (table, fix) in [
        ("missing", "does not exist"),
        ("x\"; DROP TABLE keyless; --", "does not exist"),
        ("zero\0", "does not exist"),
        ("keyless", "ADD PRIMARY KEY"),
        ("unlogged", "SET LOGGED"),
        ("exotic", "SET ACCESS METHOD heap"),
        ("view", "not an ordinary table"),
        ("stored", "not an ordinary table"),
        ("parent", "each child"),
        ("pg_catalog.pg_authid", "system table"),
        ("information_schema.sql_features", "system table"),
        ("sharedview.settings", "system table"),
        ("sharedview.followed", "system table"),
    ] {
        let message = refusal(follower.opened.session.join(name(table)).await);
        assert!(message.contains(fix), "{message}");
    }
    follower.join("child").await?;
    postgres.execute("ALTER TABLE parent ADD a int DEFAULT 1; INSERT INTO child VALUES (1)").await?;
    assert_eq!(follower.news().await?, ["Columns([1])", "> 1|1"]);
    Ok(())
}

async fn a_join_waits_for_writers_without_blocking_the_application(options: PostgresOptions) -> Result<()> {
    // Publishing the second needs no lock that a writer conflicts with.
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY);
        ALTER TABLE u REPLICA IDENTITY FULL";
    let (postgres, mut follower) = start(options, schema).await?;
    for table in ["t", "u"] {
        let writer = postgres.connect().await?;
        writer.batch_execute(&format!("BEGIN; INSERT INTO {table} VALUES (1)")).await?;
        let session = follower.opened.session.clone();
        let joining = tokio::spawn(async move { while session.join(name(table)).await.is_err() {} });
        for id in 2..6 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            postgres.execute(&format!("INSERT INTO {table} VALUES ({id})")).await?;
        }
        assert!(!joining.is_finished());
        writer.batch_execute("COMMIT").await?;
        joining.await?;
        postgres.execute(&format!("INSERT INTO {table} VALUES (6)")).await?;
        assert_eq!(follower.news().await?, ["joined", "> 6"]);
        assert_eq!(follower.scan(table).await?.len(), 6);
    }
    Ok(())
}

async fn a_role_that_owns_nothing_works_after_the_doctors_sql(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE ROLE reader LOGIN PASSWORD 'password'; CREATE TABLE t (id int PRIMARY KEY, a int);
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; INSERT INTO t VALUES (1, 1)";
    postgres.execute(schema).await?;
    let config = Config::new(url_as(&postgres, "reader"));
    let findings = doctor(&config).await?;
    assert_eq!(findings.iter().filter(|finding| finding.severity == Severity::Error).count(), 3);
    for finding in &findings {
        postgres.execute(&finding.fix).await?;
    }
    assert_eq!(format!("{:?}", doctor(&config).await?), "[]");

    let mut follower = Follower::open(&config.url, Catalog::default()).await?;
    follower.join("t").await?;
    postgres.execute("UPDATE t SET a = 2; ALTER TABLE t ALTER a TYPE int USING 3").await?;
    assert_eq!(follower.news().await?, ["1|1 > 1|2", "Columns([1])"]);
    assert_eq!(follower.scan("t").await?, ["1|3"]);

    for (sql, fix) in [
        ("ALTER ROLE reader NOBYPASSRLS", "ALTER ROLE reader BYPASSRLS"),
        ("REVOKE ALL ON t FROM reader", "GRANT SELECT ON public.t TO reader"),
    ] {
        let table = follower.table("t");
        postgres.execute(sql).await?;
        assert!(follower.read_keys(table, Default::default(), vec![Default::default()]).await.is_err());
        assert_eq!(follower.next_news().await?, ["left"]);
        assert!(refusal(follower.opened.session.join(name("t")).await).contains(fix));
        postgres.execute(fix).await?;
        follower.join("t").await?;
    }

    let later = "CREATE TABLE u (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE v PARTITION OF u DEFAULT; GRANT SELECT ON u TO reader";
    postgres.execute(later).await?;
    let message = refusal(follower.opened.session.join(name("u")).await);
    postgres.execute(message.split_once("as a superuser: ").unwrap().1).await?;
    follower.join("u").await
}

async fn a_table_that_was_admitted_comes_back_after_any_migration(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1, 1);
        CREATE TABLE plain (LIKE t INCLUDING ALL); INSERT INTO plain VALUES (1, 1)";
    postgres.execute(schema).await?;
    let url = admit(&postgres).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    let rekey = "ALTER TABLE # DROP CONSTRAINT #_pkey; ALTER TABLE # ADD PRIMARY KEY (id, a)";
    for (table, sql) in [
        ("plain", rekey),
        ("t", rekey),
        ("plain", "BEGIN; ALTER TABLE # DROP CONSTRAINT #_pkey; END; ALTER TABLE # ADD PRIMARY KEY (id)"),
        ("plain", "ALTER TABLE # REPLICA IDENTITY NOTHING; UPDATE # SET a = 1"),
        ("plain", "CREATE TABLE child () INHERITS (#); DROP TABLE child"),
        // As Rails does around its fixtures. The partition is made while the table is not followed.
        (
            "t",
            "ALTER TABLE leaf DISABLE TRIGGER ALL; ALTER TABLE leaf ENABLE TRIGGER ALL;
            CREATE TABLE other PARTITION OF # DEFAULT",
        ),
    ] {
        follower.join(table).await?;
        postgres.execute(&sql.replace('#', table)).await?;
        assert!(follower.news().await?.contains(&"left".into()), "{sql}");
        follower.join(table).await?;
        postgres.execute(&format!("UPDATE {table} SET a = 1")).await?;
        assert_eq!(follower.news().await?, ["1|1 > 1|1"], "{sql}");
    }

    // The engine cannot admit a table itself, and an administrator can take one back.
    postgres.execute("ALTER PUBLICATION sharedview DROP TABLE plain").await?;
    let engine = connect(&url).await?;
    for sql in [
        "INSERT INTO sharedview.withdrawn VALUES ('plain')",
        "SELECT sharedview.prepare_admitted('plain'::regclass, NULL, '1s')",
        "SELECT sharedview.prepare_admitted('t'::regclass, 'plain'::regclass, '1s')",
    ] {
        assert!(engine.batch_execute(sql).await.is_err(), "{sql}");
    }
    assert!(refusal(follower.opened.session.join(name("plain")).await).contains("may not publish"));
    assert!(format!("{:?}", doctor(&Config::new(url)).await?).contains("may not publish public.plain"));
    Ok(())
}

async fn an_owner_on_a_hosted_server_is_told_only_what_it_can_run(options: PostgresOptions) -> Result<()> {
    let mut postgres = Postgres::start_with(options.set("max_slot_wal_keep_size", -1)).await?;
    let roles = "CREATE ROLE rds_superuser; CREATE ROLE app LOGIN REPLICATION PASSWORD 'password';
        CREATE ROLE other LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app;
        SET ROLE app; CREATE TABLE t (id int PRIMARY KEY)";
    postgres.execute(roles).await?;
    let config = Config::new(url_as(&postgres, "app"));
    let fixes: Vec<_> = doctor(&config).await?.into_iter().map(|finding| finding.fix).collect();
    assert!(fixes.join("\n").lines().count() < 10 && fixes.concat().contains("console"), "{fixes:?}");
    connect(&config.url).await?.batch_execute(&fixes.join("\n")).await?;
    postgres.set("max_slot_wal_keep_size", "1GB");
    postgres.restart().await?;
    Follower::open(&config.url, Catalog::default()).await?.stop(&postgres).await?;

    // The owner of a database is often its application, which must not choose the code that another engine runs.
    postgres.execute("GRANT USAGE ON SCHEMA sharedview TO other").await?;
    assert!(refused_to_open(&url_as(&postgres, "other")).await.contains("fewer rights"));

    postgres.execute(&install_sql(&config).await?).await?;
    assert!(!format!("{:?}", doctor(&config).await?).contains("event triggers"));
    Follower::open(&config.url, Catalog::default()).await?.join("t").await
}

async fn row_level_security_fails_a_read_rather_than_filter_it(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema =
        "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER ROLE app SET row_security = on;
        ALTER DATABASE postgres OWNER TO app; SET ROLE app; CREATE TABLE t (id int PRIMARY KEY);
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON t USING (id = 1)";
    postgres.execute(schema).await?;
    let url = url_as(&postgres, "app") + "?options=-crow_security%3Don";
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    let table = follower.table("t");
    postgres.execute("INSERT INTO t VALUES (1), (2)").await?;
    assert_eq!(follower.scan("t").await?, ["1", "2"]);

    postgres.execute("ALTER TABLE t FORCE ROW LEVEL SECURITY; INSERT INTO t VALUES (3)").await?;
    let read = follower.read_keys(table, Default::default(), vec![Default::default()]).await;
    assert!(read.err().unwrap().to_string().contains("row-level security"));
    while !follower.catalog.tables.is_empty() {
        follower.step().await?;
    }
    assert_eq!(follower.news().await?, ["> 1", "> 2", "> 3", "left"]);
    assert!(refusal(follower.opened.session.join(name("t")).await).contains("BYPASSRLS"));
    Ok(())
}

async fn uninstall_leaves_nothing(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF t DEFAULT";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    follower.scan("t").await?;
    let config = Config::new(postgres.url());
    assert!(refusal(uninstall(&config).await).contains("stop it first"));
    drop(follower);
    until(&postgres, "SELECT NOT active FROM pg_replication_slots").await?;
    uninstall(&config).await?;
    uninstall(&config).await?;
    let nothing = "SELECT to_regnamespace('sharedview') IS NULL AND NOT EXISTS (
        SELECT FROM pg_replication_slots UNION ALL SELECT FROM pg_publication
        UNION ALL SELECT FROM pg_event_trigger UNION ALL SELECT FROM pg_trigger
        UNION ALL SELECT FROM pg_roles WHERE rolname ~ 'sharedview')";
    until(&postgres, nothing).await
}

/// It stands for the triggers of many other engines, or of one that follows many tables. The limit was once 10 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_installation_outlasts_somebody_elses_slow_event_trigger() -> Result<()> {
    let postgres = Postgres::start().await?;
    let schema = "CREATE TABLE t (id int PRIMARY KEY);
        CREATE FUNCTION dawdle() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(11); END';
        CREATE EVENT TRIGGER dawdle ON ddl_command_end WHEN TAG IN ('CREATE SCHEMA') EXECUTE FUNCTION dawdle()";
    postgres.execute(schema).await?;
    let opened = PostgresSource::new(source_config(postgres.url()))?.open(false).await?;
    Follower::of(opened, Catalog::default()).join("t").await
}
