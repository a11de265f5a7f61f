//! The engine's schema goes with its database to another major version of Postgres.

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_ports::{IngestError, Outage, Source};
use sv_postgres::{Config, PostgresSource, doctor, install_sql, uninstall};
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::follower::{
    Follower, LIMIT, ROLES, Role, dumpable, name, refusal, set_up, source_config, start, until, url_as,
};

on_each_version!(a_dump_is_followed_on_the_newest_version);

/// From 18, Postgres fails the updates of the last two if their whole rows are logged, and a publication leaves out `twice`.
const TABLES: &str = "CREATE TABLE plain (id int PRIMARY KEY, n int NOT NULL); INSERT INTO plain VALUES (1, 0);
    CREATE UNIQUE INDEX by_n ON plain (n); ALTER TABLE plain REPLICA IDENTITY USING INDEX by_n;
    CREATE TABLE unused (id int PRIMARY KEY);
    CREATE TABLE orders (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) STORED);
    CREATE TABLE shared (LIKE orders INCLUDING ALL); INSERT INTO orders VALUES (1, 0); INSERT INTO shared VALUES (1, 0);
    CREATE PUBLICATION theirs FOR TABLE shared";

const UPDATES: &str = "BEGIN; UPDATE orders SET n = 1; UPDATE shared SET n = 1; ROLLBACK";

/// Syncs the tables and stops, as `docs/postgres.md` says to before an upgrade. Returns the engine's URL and identity.
async fn sync_and_stop(postgres: &Postgres, role: Role) -> Result<(String, String)> {
    let url = set_up(postgres, role, TABLES).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("plain").await?;
    follower.join("orders").await?;
    // Postgres 18 has that rule already, so there the table is refused.
    _ = follower.opened.session.join(name("shared")).await;
    let identity = follower.stop(postgres).await?;
    postgres.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots").await?;
    Ok((url, identity))
}

async fn assert_all_is_well(postgres: &Postgres, url: &str, earlier: &str) -> Result<()> {
    postgres.execute("ALTER TABLE unused ADD n int").await?;
    let follower = Follower::open(url, Catalog::default()).await?;
    assert_ne!(follower.opened.identity, earlier);
    postgres.execute("UPDATE orders SET n = 1").await?;
    drop(follower);
    // The first session may only find that what was remembered is another server's.
    let follower = eventually("a working session", LIMIT, async || {
        let mut follower = Follower::open(url, Catalog::default()).await?;
        for table in ["plain", "orders", "unused"] {
            follower.join(table).await?;
        }
        postgres.execute("UPDATE shared SET n = 1; UPDATE plain SET n = 0; UPDATE orders SET n = 1").await?;
        let news = follower.news().await?;
        ensure!(news == ["1|0 > 1|0", "1|1|2 > 1|1|2"], "{news:?}");
        Ok(follower)
    });
    let mut follower = follower.await?;
    postgres.execute("ALTER TABLE unused RENAME n TO m").await?;
    assert_ne!(follower.news().await?, [""; 0]);
    follower.stop(postgres).await?;

    uninstall(&Config::new(postgres.url())).await?;
    let is_as_before = "SELECT to_regnamespace('sharedview') IS NULL AND array_agg(relreplident::text ORDER BY relname) = '{d,i,d,d}'
        FROM pg_class WHERE relname IN ('orders', 'plain', 'shared', 'unused')";
    until(postgres, is_as_before).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_database_is_followed_after_pg_upgrade() -> Result<()> {
    for role in ROLES {
        let old = Postgres::start_upgradable().await?;
        let (url, identity) = sync_and_stop(&old, role).await?;
        let owner = if role == Role::Owner { "app" } else { "postgres" };
        old.execute(&format!("SET ROLE {owner}; SELECT sharedview.prepare_for_pg_upgrade()")).await?;
        let new = old.upgrade().await?;
        new.execute(UPDATES).await?;
        assert_all_is_well(&new, &url, &identity).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pg_upgrade_refuses_while_it_would_make_updates_fail() -> Result<()> {
    let old = Postgres::start_upgradable().await?;
    sync_and_stop(&old, Role::Owner).await?;
    let refusal = old.upgrade().await.err().expect("the database was upgraded");
    assert!(format!("{refusal:?}").contains("reg* data types"), "{refusal:?}");
    Ok(())
}

const IS_GUARDED: &str = "SELECT to_regclass('sharedview_pg_upgrade.guard') IS NOT NULL";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_guard_against_pg_upgrade_comes_and_goes_with_the_need_for_it() -> Result<()> {
    let (add, remove) =
        ("ALTER TABLE plain ADD g int GENERATED ALWAYS AS (n) STORED", "ALTER TABLE plain DROP g");
    for role in ROLES {
        let postgres = Postgres::start_with(PostgresOptions { version: 15, ..Default::default() }).await?;
        let url = set_up(&postgres, role, TABLES).await?;
        let client = postgres.connect().await?;
        let is_guarded = async || anyhow::Ok(client.query_one(IS_GUARDED, &[]).await?.get::<_, bool>(0));
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("plain").await?;
        assert!(!is_guarded().await?);
        postgres.execute(add).await?;
        assert!(role == Role::Owner || is_guarded().await?);
        follower.news().await?;
        until(&postgres, IS_GUARDED).await?;
        postgres.execute(remove).await?;
        follower.news().await?;
        until(&postgres, &format!("SELECT NOT ({IS_GUARDED})")).await?;
        follower.join("orders").await?;
        assert!(is_guarded().await?);

        // It is neither damage nor a stranger's object.
        let findings = doctor(&source_config(&url)).await?;
        assert!(!findings.iter().any(|it| it.problem.contains("schema sharedview")), "{findings:?}");
        let identity = follower.stop(&postgres).await?;
        assert_eq!(Follower::open(&url, Catalog::default()).await?.stop(&postgres).await?, identity);
        uninstall(&Config::new(postgres.url())).await?;
        until(&postgres, "SELECT NOT EXISTS (SELECT FROM pg_namespace WHERE nspname ~ '^sharedview')")
            .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_the_schema_on_a_newer_version_can_be_fed_by_a_subscription() -> Result<()> {
    let [old, new] =
        [15, 19].map(|version| Postgres::start_with(PostgresOptions { version, ..Default::default() }));
    let (old, new) = tokio::try_join!(old, new)?;
    sync_and_stop(&old, Role::Superuser).await?;
    let copy = format!("pg_dump --schema-only --no-privileges --no-owner | psql -p {}", new.port());
    assert_eq!(old.shell(&copy).await?, [""; 0]);
    old.execute("CREATE PUBLICATION moving FOR TABLES IN SCHEMA public").await?;
    new.execute(&format!("CREATE SUBSCRIPTION moving CONNECTION '{}' PUBLICATION moving", old.url())).await?;
    let updates = "UPDATE orders SET n = 1; UPDATE shared SET n = 1";
    new.execute(&format!("BEGIN; {updates}; ROLLBACK")).await?;
    until(&new, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel").await?;
    old.execute(updates).await?;
    until(&new, "SELECT orders.twice + shared.twice = 4 FROM orders, shared").await
}

async fn a_dump_is_followed_on_the_newest_version(options: PostgresOptions) -> Result<()> {
    for role in ROLES {
        let newest = PostgresOptions { version: 19, ..options.clone() };
        let (old, new) =
            tokio::try_join!(Postgres::start_with(dumpable(options.clone())), Postgres::start_with(newest))?;
        let (url, identity) = sync_and_stop(&old, role).await?;
        // Every server has that role already.
        let restore = format!(
            "pg_dumpall | grep -vx 'CREATE ROLE postgres;' | psql -p {0} && psql -p {0} -c 'ALTER DATABASE postgres OWNER TO app'",
            new.port()
        );
        assert_eq!(old.shell(&restore).await?, [""; 0]);
        new.execute(UPDATES).await?;
        let url = url.replace(&format!(":{}/", old.port()), &format!(":{}/", new.port()));
        assert_all_is_well(&new, &url, &identity).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_version_is_given_the_same_sql() -> Result<()> {
    let mut scripts = Vec::new();
    for version in [15, 19] {
        let postgres = Postgres::start_with(PostgresOptions { version, ..Default::default() }).await?;
        scripts.push(install_sql(&Config::new(postgres.url())).await?);
    }
    assert!(scripts[0] == scripts[1]);
    Ok(())
}

/// An upgraded server has new configuration files.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_publication_is_repaired_even_if_the_engine_cannot_start() -> Result<()> {
    assert_repaired_before_refusal("").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_is_under_the_schema_of_an_earlier_release() -> Result<()> {
    assert_repaired_before_refusal("COMMENT ON SCHEMA sharedview IS 'version 35, checksum 0'").await
}

async fn assert_repaired_before_refusal(change: &str) -> Result<()> {
    let mut postgres = Postgres::start_with(PostgresOptions { version: 19, ..Default::default() }).await?;
    let (url, _) = sync_and_stop(&postgres, Role::Admitted).await?;
    postgres
        .execute(
            "SET event_triggers = off; ALTER PUBLICATION sharedview SET (publish_generated_columns = none)",
        )
        .await?;
    postgres.execute(&format!("SET event_triggers = off; {change}")).await?;
    assert!(postgres.execute("UPDATE orders SET n = 1").await.is_err());
    postgres.set("max_slot_wal_keep_size", -1);
    postgres.restart().await?;
    assert!(refusal(PostgresSource::new(source_config(url))?.open(false).await).contains("--unbounded-slot"));
    postgres.execute("UPDATE orders SET n = 1").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_publication_that_the_engine_may_not_repair_is_refused_with_the_fix() -> Result<()> {
    let postgres = Postgres::start().await?;
    set_up(&postgres, Role::Owner, TABLES).await?;
    postgres.execute("CREATE PUBLICATION sharedview WITH (publish = 'insert')").await?;
    let source = PostgresSource::new(source_config(url_as(&postgres, "app")))?;
    let message = refusal(source.open(false).await);
    postgres.execute(message.split_once("as its owner: ").unwrap().1).await?;
    Follower::take(&source, Catalog::default()).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_join_that_gets_nowhere_is_not_taken_for_a_lock_and_fails_health_while_nothing_syncs() -> Result<()>
{
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE stubborn (id int PRIMARY KEY);
        CREATE FUNCTION undo() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT relreplident FROM pg_class WHERE relname = 'stubborn') = 'f' THEN
            ALTER TABLE public.stubborn REPLICA IDENTITY DEFAULT;
          END IF;
        END $$;
        CREATE EVENT TRIGGER undo ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION undo()";
    let (postgres, follower) = start(PostgresOptions::default(), schema).await?;
    drop(follower);
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let mut follower = Follower::take(&source, Catalog::default()).await?;
    let joined = follower.opened.session.join(name("stubborn")).await;
    assert!(
        matches!(&joined, Err(IngestError::Unavailable(Outage::Source(it))) if it.contains("no lasting")),
        "{joined:?}"
    );
    assert!(source.health().reads.outage.is_some());
    follower.join("t").await?;
    let health = source.health().reads;
    assert!(health.outage.is_none() && health.warnings.len() == 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_a_join_that_is_only_slow() -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY);
        CREATE FUNCTION dawdle() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(60); END'";
    let (postgres, follower) = start(PostgresOptions::default(), schema).await?;
    let slow = "CREATE EVENT TRIGGER dawdle ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION dawdle()";
    postgres.execute(slow).await?;
    let joined = follower.opened.session.join(name("t")).await;
    assert!(matches!(joined, Err(IngestError::Unavailable(Outage::Delayed(_)))), "{joined:?}");
    Ok(())
}
