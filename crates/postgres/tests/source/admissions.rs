//! The doctor's script lets a role that owns nothing sync tables, and leaves those tables alone until it does.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, doctor, install_sql};
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::follower::{Follower, LIMIT, admit, dumpable, name, refusal, until, url_as};

on_each_version!(
    the_doctors_script_neither_locks_nor_alters_a_table,
    installing_again_gives_way_to_the_application,
    an_admission_follows_its_table_and_fails_no_restore,
    the_doctor_makes_room_to_skip_a_value,
);

const TABLES: &str =
    "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF t DEFAULT;
    CREATE TABLE unsynced (id int PRIMARY KEY DEFERRABLE); INSERT INTO unsynced VALUES (1)";

async fn the_doctors_script_neither_locks_nor_alters_a_table(options: PostgresOptions) -> Result<()> {
    // The second role could install the schema itself.
    for rights in ["", "GRANT CREATE ON DATABASE postgres TO engine"] {
        let postgres = Postgres::start_with(options.clone()).await?;
        postgres
            .execute(&format!("{TABLES}; CREATE ROLE engine LOGIN PASSWORD 'password'; {rights}"))
            .await?;
        let (config, application) = (Config::new(url_as(&postgres, "engine")), postgres.connect().await?);
        // This conflicts with every lock but a reader's.
        application.batch_execute("BEGIN; LOCK t, unsynced IN EXCLUSIVE MODE").await?;
        for finding in doctor(&config).await? {
            postgres.execute(&format!("SET statement_timeout = '60s'; {}", finding.fix)).await?;
        }
        application.batch_execute("COMMIT").await?;
        assert!(!format!("{:?}", doctor(&config).await?).contains("may not"));

        Follower::open(&config.url, Catalog::default()).await?.join("t").await?;
        until(&postgres, "SELECT relreplident = 'd' AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgname ~ 'sharedview' AND tgrelid = c.oid)
            FROM pg_class c WHERE relname = 'unsynced'").await?;
        postgres.execute("UPDATE unsynced SET id = 2; ALTER TABLE unsynced SET UNLOGGED").await?;
    }
    Ok(())
}

/// It drops the triggers of the partitions, for which it needs their locks.
async fn installing_again_gives_way_to_the_application(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(TABLES).await?;
    let config = Config::new(admit(&postgres).await?);
    Follower::open(&config.url, Catalog::default()).await?.join("t").await?;
    let reader = postgres.connect().await?;
    reader.batch_execute("BEGIN; TABLE t").await?;
    let script = format!("SET statement_timeout = '60s'; {}", install_sql(&config).await?);
    assert!(
        format!("{:#}", postgres.execute(&script).await.unwrap_err().root_cause()).contains("lock timeout")
    );
    Ok(())
}

async fn an_admission_follows_its_table_and_fails_no_restore(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(dumpable(options)).await?;
    postgres.execute(TABLES).await?;
    let url = admit(&postgres).await?;
    postgres.execute("CREATE TABLE later (id int PRIMARY KEY); GRANT SELECT ON later TO engine").await?;
    assert_eq!(postgres.shell("createdb copy && pg_dump -T unsynced | psql copy").await?, [""; 0]);
    let copy = url.strip_suffix("postgres").unwrap().to_owned() + "copy";
    // The first session only finds that the schema is another database's.
    let copy = eventually("a working session", LIMIT, async || {
        let mut follower = Follower::open(&copy, Catalog::default()).await?;
        follower.join("t").await.map(|()| follower)
    });
    assert!(
        refusal(copy.await?.opened.session.join(name("later")).await).contains("admit(NULL::public.later)")
    );

    postgres.execute("ALTER TABLE unsynced RENAME TO renamed; ALTER TABLE later RENAME TO unsynced").await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    assert!(refusal(follower.opened.session.join(name("unsynced")).await).contains("may not publish"));
    follower.join("renamed").await
}

async fn the_doctor_makes_room_to_skip_a_value(options: PostgresOptions) -> Result<()> {
    let postgres =
        Postgres::start_with(options.set("max_replication_slots", 1).set("max_wal_senders", 2)).await?;
    let fixes = String::from_iter(doctor(&Config::new(postgres.url())).await?.into_iter().map(|it| it.fix));
    assert!(fixes.contains("max_replication_slots = 5") && fixes.contains("max_wal_senders = 6"), "{fixes}");
    Ok(())
}
