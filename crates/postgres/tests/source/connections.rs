//! What an operator can do to the engine's connections: settings, limits, credentials and certificates.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use sv_model::Catalog;
use sv_ports::Source;
use sv_postgres::{Config, PostgresSource, doctor};
use sv_testbed::{Postgres, PostgresOptions};
use tokio::time::sleep;

use crate::follower::{Follower, refusal, source_config, until, url_as};

on_each_version!(
    no_setting_of_the_role_breaks_a_session,
    the_engine_works_within_a_connection_limit_and_the_doctor_reports_it,
    channel_binding_works_with_every_signature_algorithm,
    a_replaced_root_certificate_is_used_without_a_restart,
    a_certificate_is_trusted_just_if_libpq_trusts_it,
);

/// Gives the role the least usual value of every setting that a user may change, so that the settings of a future
/// release are tried too. Timeouts become 300 ms.
const HOSTILE_SETTINGS: &str = "DO $$ DECLARE s record; BEGIN
    FOR s IN SELECT name, CASE
        WHEN name LIKE '%timeout' THEN '300'
        WHEN vartype = 'bool' THEN (NOT setting::bool)::text
        WHEN vartype = 'enum' THEN (SELECT e FROM unnest(enumvals) e WHERE e <> setting LIMIT 1)
        WHEN name LIKE 'plpgsql.extra%' THEN 'all'
        ELSE min_val END AS value
      FROM pg_settings WHERE context = 'user' AND name NOT LIKE 'debug_print%' AND name NOT LIKE 'trace%'
    LOOP
      CONTINUE WHEN s.value IS NULL;
      BEGIN
        EXECUTE format('ALTER ROLE sync SET %s = %L', s.name, s.value);
      EXCEPTION WHEN OTHERS THEN RAISE NOTICE 'Postgres refuses % = %', s.name, s.value;
      END;
    END LOOP; END $$";

async fn no_setting_of_the_role_breaks_a_session(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE ROLE sync LOGIN SUPERUSER PASSWORD 'password';
        CREATE TABLE t (id int PRIMARY KEY, tags text[], note text); INSERT INTO t VALUES (1, '{NULL}', 'a')";
    postgres.execute(&format!("{schema}; {HOSTILE_SETTINGS}")).await?;
    let mut follower = Follower::open(&url_as(&postgres, "sync"), Catalog::default()).await?;
    follower.join("t").await?;
    // The invalid key raises an error, which the session must survive.
    assert_eq!(follower.read("t", &[0], &["1", "x"]).await?.shown(), ["1|{NULL}|a"]);
    assert_eq!(follower.read("t", &[1], &["{NULL}"]).await?.shown(), ["1|{NULL}|a"]);

    // The walsender decodes a transaction inside one of its own, which lasts for as long as it is not read.
    // The engine reads ahead up to the next large commit, so it takes two committed ones in front to stop it.
    for ids in ["2, 20001", "20002, 40001", "40002, 80001"] {
        postgres
            .execute(&format!(
                "INSERT INTO t SELECT n, NULL, repeat('x', 1000) FROM generate_series({ids}) n"
            ))
            .await?;
    }
    sleep(Duration::from_millis(1000)).await;
    let findings = format!("{:?}", doctor(&Config::new(url_as(&postgres, "sync"))).await?);
    assert!(findings.contains("held up") && findings.contains("idle_session_timeout=300"), "{findings}");
    assert_eq!(follower.news().await?.len(), 80_000);
    assert!(!postgres.log().contains("terminating connection"), "{}", postgres.log());
    Ok(())
}

async fn the_engine_works_within_a_connection_limit_and_the_doctor_reports_it(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password' CONNECTION LIMIT 5;
        ALTER ROLE app SET statement_timeout = '1s'; ALTER DATABASE postgres OWNER TO app;
        DO $$ BEGIN EXECUTE format('ALTER ROLE app VALID UNTIL %L', now() + interval '1 day'); END $$;
        SET ROLE app; CREATE TABLE t (id int PRIMARY KEY)";
    postgres.execute(schema).await?;
    let config = Config::new(url_as(&postgres, "app"));
    let findings = format!("{:?}", doctor(&config).await?);
    for expected in ["ALTER ROLE app CONNECTION LIMIT", "password of app expires", "statement_timeout=1s"] {
        assert!(findings.contains(expected), "{findings}");
    }
    let follower = Follower::open(&config.url, Catalog::default()).await?;
    // The gate and the monitor must have their connections before the pool takes the rest.
    until(&postgres, "SELECT count(*) = 3 FROM pg_stat_activity WHERE usename = 'app'").await?;
    try_join_all((0..100).map(|_| follower.opened.session.head())).await?;
    Ok(())
}

fn openssl(postgres: &Postgres, arguments: &str) -> Result<()> {
    let folder = postgres.root_certificate().with_file_name("");
    let output =
        Command::new("sh").args(["-c", &format!("openssl {arguments}")]).current_dir(folder).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

async fn channel_binding_works_with_every_signature_algorithm(options: PostgresOptions) -> Result<()> {
    let mut postgres = Postgres::start_with(PostgresOptions { tls: true, ..options }).await?;
    for algorithm in ["-sha512", "-sha224", "-sha384 -sigopt rsa_padding_mode:pss"] {
        openssl(&postgres, &format!("req -x509 -key server.key -subj /CN=x {algorithm} -out server.crt"))?;
        postgres.restart().await?;
        let url = postgres.url() + "?sslmode=require&channel_binding=require";
        PostgresSource::new(source_config(url))?.open(false).await?;
    }
    Ok(())
}

async fn a_replaced_root_certificate_is_used_without_a_restart(options: PostgresOptions) -> Result<()> {
    let mut postgres = Postgres::start_with(PostgresOptions { tls: true, ..options }).await?;
    let root = postgres.root_certificate();
    let url = format!("{}?sslmode=verify-ca&sslrootcert={}", postgres.url(), root.display());
    let source = PostgresSource::new(source_config(url))?;
    openssl(&postgres, "req -x509 -key server.key -subj /CN=rotated -out server.crt")?;
    postgres.restart().await?;
    assert!(refusal(source.open(false).await).contains("not trusted"));
    std::fs::copy(root.with_file_name("server.crt"), &root)?;
    source.open(false).await?;
    Ok(())
}

/// The verdicts are those of `psql` with the same certificates.
async fn a_certificate_is_trusted_just_if_libpq_trusts_it(options: PostgresOptions) -> Result<()> {
    const SIGNED: &str = "-CA ca.crt -CAkey ca.key -CAcreateserial";
    const SELF_SIGNED: &str = "-signkey server.key";
    let mut postgres = Postgres::start_with(PostgresOptions { tls: true, ..options }).await?;
    openssl(&postgres, "req -x509 -nodes -newkey rsa:2048 -keyout ca.key -subj /CN=ca -out ca.crt")?;
    openssl(&postgres, "req -new -key server.key -subj /CN=127.0.0.1 -out request")?;
    // With no extensions, a certificate has version 1 before OpenSSL 3.2.
    for (signing, extensions, root, version, refused_as) in [
        (format!("{SIGNED} -days 9"), "", "ca", "TLSv1.2", None),
        (format!("{SIGNED} -days 9"), "", "ca", "TLSv1.3", None),
        (format!("{SIGNED} -days 9"), "basicConstraints=CA:TRUE", "ca", "TLSv1.3", None),
        (format!("{SIGNED} -days 9"), "extendedKeyUsage=clientAuth", "ca", "TLSv1.3", Some("purpose")),
        (format!("{SIGNED} -days 9"), "", "server", "TLSv1.3", Some("issuer")),
        (format!("{SELF_SIGNED} -days 9"), "subjectAltName=DNS:127.0.0.1", "server", "TLSv1.2", None),
        (format!("{SELF_SIGNED} -days -1"), "", "server", "TLSv1.3", Some("expired")),
    ] {
        std::fs::write(postgres.root_certificate().with_file_name("extensions"), extensions)?;
        let listed = if extensions.is_empty() { "" } else { "-extfile extensions" };
        openssl(&postgres, &format!("x509 -req -in request {signing} {listed} -out server.crt"))?;
        postgres.execute(&format!("ALTER SYSTEM SET ssl_max_protocol_version = '{version}'")).await?;
        postgres.restart().await?;
        let root = postgres.root_certificate().with_file_name(format!("{root}.crt"));
        let url = format!("{}?sslmode=verify-full&sslrootcert={}", postgres.url(), root.display());
        let opened = PostgresSource::new(source_config(url))?.open(false).await;
        match refused_as {
            Some(reason) => assert!(refusal(opened).contains(reason), "{signing} {extensions}"),
            None => drop(opened?),
        }
    }
    Ok(())
}
