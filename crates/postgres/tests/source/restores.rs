//! Dumps, restores and promotions, which carry the engine's own schema along with the application's.

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_postgres::{Config, PostgresSource, doctor};
use sv_testbed::{Postgres, PostgresOptions, Scratch, eventually};

use crate::follower::{Follower, LIMIT, admit, dumpable, source_config, start, until, url_as};

on_each_version!(
    restoring_data_fails_nothing_and_costs_no_refetch,
    rows_that_do_get_into_the_schema_are_diagnosed_and_removed,
    a_clean_restore_under_a_running_engine_succeeds,
    no_identity_is_put_back_during_a_restore,
    a_schema_that_is_incomplete_or_old_is_installed_again,
    an_administrator_upgrades_the_schema_in_place_unless_a_lesser_role_owns_it,
    the_owner_of_the_database_can_dump_it,
    a_promoted_standby_is_followed_without_a_restart,
);

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";

/// Servers whose engines run as a superuser and as a role that owns nothing, with the URL for each.
async fn with_each_role(options: PostgresOptions) -> Result<[(Postgres, String); 2]> {
    let (first, second) =
        tokio::try_join!(Postgres::start_with(options.clone()), Postgres::start_with(options))?;
    tokio::try_join!(first.execute(SCHEMA), second.execute(SCHEMA))?;
    let urls = (first.url(), admit(&second).await?);
    Ok([(first, urls.0), (second, urls.1)])
}

/// Opens sessions, as ingest would, until one has joined the table and streamed a change to it.
async fn follow(postgres: &Postgres, url: &str) -> Result<Follower> {
    // The source remembers that its slot cannot be decoded, and replaces it for the next session.
    let source = PostgresSource::new(source_config(url))?;
    eventually("a working session", LIMIT, async || {
        let mut follower = Follower::take(&source, Catalog::default()).await?;
        follower.opened.session.record_broadcast_limit().await?;
        follower.join("t").await?;
        postgres.execute("UPDATE t SET id = 1").await?;
        ensure!(follower.news().await? == ["1 > 1"] && follower.scan("t").await? == ["1"]);
        Ok(follower)
    })
    .await
}

async fn diagnosis(url: &str) -> Result<String> {
    let findings = doctor(&Config::new(url)).await?.into_iter().map(|finding| finding.problem);
    Ok(findings.filter(|problem| problem.contains("sharedview")).collect::<Vec<_>>().join("\n"))
}

async fn restoring_data_fails_nothing_and_costs_no_refetch(options: PostgresOptions) -> Result<()> {
    let options = dumpable(options);
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    follower.opened.session.begin_incarnation(Default::default(), follower.position).await?;
    for restore in [
        "pg_dump --data-only > dump && psql -c 'DELETE FROM t' && psql < dump",
        "pg_dump --data-only --inserts > dump && psql -c 'DELETE FROM t' && \
            PGOPTIONS=-csession_replication_role=replica psql < dump",
        "pg_dump -Fc > dump && psql -c 'DELETE FROM t' && pg_restore --data-only -j 3 -d postgres dump",
    ] {
        assert_eq!(postgres.shell(restore).await?, [""; 0], "{restore}");
        assert_eq!(follower.news().await?, ["1 >", "> 1"], "{restore}");
        assert_eq!(diagnosis(&postgres.url()).await?, "");
    }
    Ok(())
}

async fn rows_that_do_get_into_the_schema_are_diagnosed_and_removed(options: PostgresOptions) -> Result<()> {
    let options = dumpable(options);
    for (postgres, url) in with_each_role(options).await? {
        for script in [
            "pg_dump --data-only --disable-triggers -n sharedview | psql",
            "psql -c 'INSERT INTO sharedview.judged TABLE sharedview.judged'",
            "psql -c 'TRUNCATE sharedview.settings, sharedview.judged, sharedview.followed'",
        ] {
            let identity = follow(&postgres, &url).await?.stop(&postgres).await?;
            postgres.shell(script).await?;
            assert!(diagnosis(&url).await?.contains("a dump was restored"), "{script}");
            let mut follower = follow(&postgres, &url).await?;
            assert_ne!(follower.opened.identity, identity);
            assert_eq!(diagnosis(&url).await?, "");

            postgres.shell(script).await?;
            follower.end().await?;
        }
    }
    Ok(())
}

async fn a_clean_restore_under_a_running_engine_succeeds(options: PostgresOptions) -> Result<()> {
    let options = dumpable(options);
    for (postgres, url) in with_each_role(options).await? {
        // Its constraint makes the restore last long enough for the engine to notice it.
        let slow =
            "CREATE TABLE slow (id int CHECK (pg_sleep(0.5) IS NOT NULL)); INSERT INTO slow VALUES (1), (2)";
        postgres.execute(slow).await?;
        let mut follower = follow(&postgres, &url).await?;
        let identity = follower.opened.identity.clone();
        let resume = async {
            follower.end().await?;
            drop(follower);
            follow(&postgres, &url).await
        };
        let restore = postgres.shell("pg_dump -Fc > dump && pg_restore --clean -d postgres dump");
        let (errors, follower) = tokio::try_join!(restore, resume)?;
        assert_eq!(errors, [""; 0]);
        assert_ne!(follower.opened.identity, identity);
        assert_eq!(diagnosis(&url).await?, "");
    }
    Ok(())
}

async fn a_schema_that_is_incomplete_or_old_is_installed_again(options: PostgresOptions) -> Result<()> {
    let (postgres, follower) = start(options, SCHEMA).await?;
    drop(follower);
    // Early versions left no comment, had none of these functions, wrote other events, and let a restore add rows.
    let old = "COMMENT ON SCHEMA sharedview IS NULL;
        INSERT INTO sharedview.facts SELECT secret, '\"in an old format\"' FROM sharedview.settings;
        DROP FUNCTION sharedview.repair, sharedview.damage, sharedview.skip_row CASCADE";
    let previous = "COMMENT ON SCHEMA sharedview IS 'version 13, checksum 0'";
    let doubled = format!("{old}; INSERT INTO sharedview.settings TABLE sharedview.settings");
    for (sql, problem) in [
        (previous, ""),
        (old, ""),
        (&doubled, "a dump was restored"),
        ("DROP TABLE sharedview.followed", "incomplete"),
        ("DROP FUNCTION sharedview.event_trigger_versions", "incomplete"),
        ("ALTER TABLE sharedview.followed DROP CONSTRAINT followed_pkey", "incomplete"),
    ] {
        let identity = follow(&postgres, &postgres.url()).await?.stop(&postgres).await?;
        postgres.execute(sql).await?;
        assert!(diagnosis(&postgres.url()).await?.contains(problem), "{sql}");
        let follower = follow(&postgres, &postgres.url()).await?;
        assert_eq!(follower.opened.identity == identity, sql == previous, "{sql}");
        assert_eq!(diagnosis(&postgres.url()).await?, "");
    }
    Ok(())
}

async fn an_administrator_upgrades_the_schema_in_place_unless_a_lesser_role_owns_it(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(SCHEMA).await?;
    let url = admit(&postgres).await?;
    let identity = follow(&postgres, &url).await?.opened.identity.clone();
    postgres.execute("COMMENT ON SCHEMA sharedview IS 'version 13, checksum 0'").await?;
    let findings = doctor(&Config::new(&url)).await?;
    assert!(findings[0].problem.contains("may not upgrade"), "{findings:?}");

    let handed_over =
        format!("CREATE ROLE lesser; ALTER SCHEMA sharedview OWNER TO lesser; {}", findings[0].fix);
    let refusal = postgres.execute(&handed_over).await.unwrap_err();
    assert!(format!("{refusal:?}").contains("run this as the owner"), "{refusal:?}");
    // With this setting psql goes on after the refusal.
    let scratch = Scratch::new("upgrade")?;
    let script = scratch.join("upgrade.sql");
    std::fs::write(&script, handed_over + "\nALTER SCHEMA sharedview OWNER TO postgres")?;
    let errors = postgres.shell(&format!("psql -v ON_ERROR_ROLLBACK=on -f {}", script.display())).await?;
    assert!(errors[0].contains("run this as the owner"), "{errors:?}");
    assert!(diagnosis(&url).await?.contains("may not upgrade"), "the refused script was committed");

    postgres.execute(&findings[0].fix).await?;
    assert!(follow(&postgres, &url).await?.opened.identity == identity);
    assert_eq!(diagnosis(&url).await?, "");
    Ok(())
}

async fn the_owner_of_the_database_can_dump_it(options: PostgresOptions) -> Result<()> {
    let options = dumpable(options);
    let owner =
        "CREATE ROLE app LOGIN PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app; SET ROLE app";
    let (postgres, follower) = start(options, &format!("{owner}; {SCHEMA}")).await?;
    drop(follower);
    let follower = follow(&postgres, &postgres.url()).await?;
    let dump = format!("pg_dump {} > dump", url_as(&postgres, "app"));
    assert_eq!(postgres.shell(&dump).await?, [""; 0]);
    follower.stop(&postgres).await?;
    postgres.execute("REVOKE ALL ON sharedview.lives FROM pg_database_owner").await?;
    assert!(diagnosis(&postgres.url()).await?.contains("pg_dump fails"));
    Ok(())
}

async fn a_promoted_standby_is_followed_without_a_restart(options: PostgresOptions) -> Result<()> {
    for owns_nothing in [false, true] {
        let mut primary = Postgres::start_with(options.clone()).await?;
        primary.execute(SCHEMA).await?;
        // The engine's sequences are made after the standby's last restartpoint.
        let standby = primary.replica().await?;
        let url = if owns_nothing { admit(&primary).await? } else { primary.url() };
        follow(&primary, &url).await?;
        until(
            &primary,
            "SELECT bool_and(replay_lsn >= pg_current_wal_flush_lsn()) \
            FROM pg_stat_replication WHERE application_name <> 'sharedview'",
        )
        .await?;
        primary.crash();
        standby.execute("SELECT pg_promote()").await?;

        let url = url.replace(&primary.port().to_string(), &standby.port().to_string());
        let is_unreadable = standby.execute("SELECT setval('sharedview.vouched', 1, false)").await.is_err();
        assert_eq!(is_unreadable, options.version == 15);
        assert_eq!(diagnosis(&url).await?.contains("is unreadable"), is_unreadable);
        follow(&standby, &url).await?;
        assert_eq!(diagnosis(&url).await?, "");
    }
    Ok(())
}

/// `--clean` takes a table out of the publication, and then fails if the trigger that records its identity has gone.
async fn no_identity_is_put_back_during_a_restore(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    follower.stop(&postgres).await?;
    let restore = postgres.connect().await?;
    let clean = "SET application_name = pg_restore; ALTER PUBLICATION sharedview DROP TABLE t";
    restore.batch_execute(clean).await?;
    let put_back = "DELETE FROM sharedview.followed; SELECT sharedview.put_back_identities()";
    let trigger = "SELECT FROM pg_trigger WHERE tgname = 'sharedview_replica_identity'";
    for expected in [1, 0] {
        postgres.execute(put_back).await?;
        assert_eq!(restore.query(trigger, &[]).await?.len(), expected);
        restore.batch_execute("RESET application_name").await?;
    }
    Ok(())
}

/// Syncs a partitioned table, dumps the database with the flag, and returns the errors of restoring that into a new one.
async fn restore_part(flag: &str, restore: &str) -> Result<Vec<String>> {
    let schema =
        "CREATE SCHEMA shop; CREATE TABLE shop.t (id int PRIMARY KEY DEFERRABLE) PARTITION BY RANGE (id);
        CREATE TABLE shop.leaf PARTITION OF shop.t DEFAULT; INSERT INTO shop.t VALUES (1)";
    let (postgres, mut follower) = start(dumpable(PostgresOptions::default()), schema).await?;
    follower.join("shop.t").await?;
    postgres.execute("CREATE DATABASE copy").await?;
    let errors = postgres.shell(&format!("pg_dump -Fc {flag} > app.dump\n{restore}")).await?;
    if errors.is_empty() {
        let mut follower = Follower::open(&postgres.url_of("copy"), Catalog::default()).await?;
        follower.join("shop.t").await?;
        assert_eq!(follower.scan("shop.t").await?, ["1"]);
    }
    Ok(errors)
}

const WITHOUT_OUR_SCHEMA: [&str; 2] = ["--exclude-schema=sharedview", "--schema=shop"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_documented_commands_restore_a_dump_without_the_engines_schema() {
    let mut blocks = include_str!("../../../../docs/postgres.md").split("```");
    let restore =
        blocks.find_map(|block| block.strip_prefix("sh\n").filter(|it| it.starts_with("pg_restore")));
    for flag in WITHOUT_OUR_SCHEMA {
        assert_eq!(restore_part(flag, restore.unwrap().trim()).await.unwrap(), [""; 0], "{flag}");
    }
}
