//! The engine's own transactions must not wait for a lock while they hold another: see `sql/locks.sql`.
//!
//! Each test makes the engine's call by hand, with a long `lock_timeout`, so that the application certainly meets it.

use anyhow::{Context, Result, ensure};
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, Role, set_up, until};

on_each_version!(
    preparing_a_table_cancels_no_migration,
    putting_identities_back_cancels_no_migration,
    keeping_tables_writable_cancels_no_migration,
);

/// Returns a database whose engine has joined the tables and stopped.
async fn stopped_engine(options: PostgresOptions, role: Role, joined: &[&str]) -> Result<Postgres> {
    let postgres = Postgres::start_with(options).await?;
    let tables = "CREATE TABLE s (id int PRIMARY KEY, n int); CREATE TABLE t (LIKE s INCLUDING ALL)";
    let mut follower = Follower::open(&set_up(&postgres, role, tables).await?, Catalog::default()).await?;
    follower.join_all(&postgres, joined).await?;
    follower.news().await?;
    follower.stop(&postgres).await?;
    Ok(postgres)
}

/// A migration writes to `t`, the engine's call comes to wait for it, and the migration then alters both tables.
async fn migrate_during(postgres: &Postgres, call: &str) -> Result<()> {
    let (migration, engine) = (postgres.connect().await?, postgres.connect().await?);
    engine.batch_execute("SET deadlock_timeout = '1min'").await?;
    migration.batch_execute("SET deadlock_timeout = '10ms'; BEGIN; INSERT INTO t VALUES (1)").await?;
    let migrate = async {
        until(postgres, "SELECT bool_or(NOT granted) FROM pg_locks").await?;
        let alter = "ALTER TABLE t SET (fillfactor = 90); ALTER TABLE s SET (fillfactor = 90); COMMIT";
        migration.batch_execute(alter).await.context("the migration failed")
    };
    // As the monitor does, it calls again for what the first call has left.
    let calls = async {
        engine.batch_execute(call).await?;
        Ok(engine.batch_execute(call).await?)
    };
    tokio::try_join!(migrate, calls).map(drop)
}

async fn expect_identities(postgres: &Postgres, expected: &str) -> Result<()> {
    let sql = "SELECT string_agg(relreplident::text, '' ORDER BY relname) FROM pg_class WHERE relname IN ('s', 't')";
    let found: String = postgres.connect().await?.query_one(sql, &[]).await?.get(0);
    ensure!(found == expected, "the identities are {found}");
    Ok(())
}

async fn preparing_a_table_cancels_no_migration(options: PostgresOptions) -> Result<()> {
    let postgres = stopped_engine(options, Role::Superuser, &[]).await?;
    migrate_during(&postgres, "SELECT sharedview.prepare('t'::regclass, 't'::regclass, '1min')").await?;
    expect_identities(&postgres, "df").await
}

async fn putting_identities_back_cancels_no_migration(options: PostgresOptions) -> Result<()> {
    // The tables are taken in a random order.
    for seed in [0.0, 0.5, 1.0] {
        let postgres = stopped_engine(options.clone(), Role::Superuser, &["s", "t"]).await?;
        postgres
            .execute("ALTER PUBLICATION sharedview DROP TABLE s, t; DELETE FROM sharedview.followed")
            .await?;
        postgres.execute("ALTER FUNCTION sharedview.put_back_identities SET lock_timeout = '1min'").await?;
        migrate_during(&postgres, &format!("SELECT setseed({seed}), sharedview.put_back_identities()"))
            .await?;
        expect_identities(&postgres, "dd").await?;
    }
    Ok(())
}

async fn keeping_tables_writable_cancels_no_migration(options: PostgresOptions) -> Result<()> {
    for (listed, identities) in [("t (id)", "fd"), ("s (id), t (id)", "dd")] {
        let postgres = stopped_engine(options.clone(), Role::Owner, &["s", "t"]).await?;
        postgres.execute(&format!("CREATE PUBLICATION other FOR TABLE {listed}")).await?;
        migrate_during(&postgres, "SET ROLE app; SELECT sharedview.keep_all_writable(NULL, true)").await?;
        expect_identities(&postgres, identities).await?;
    }
    Ok(())
}
