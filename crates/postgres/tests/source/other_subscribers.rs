//! A column list needs `REPLICA IDENTITY FULL` to be taken away first, which a trigger cannot do without harm.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, Role, remedy_for, set_up, start, until};

on_each_version!(
    a_column_list_is_refused_at_once_and_disturbs_nobody,
    the_tables_owner_can_run_the_remedy,
    an_update_that_waits_for_the_remedy_keeps_its_old_key,
    so_do_the_migrations_own_updates,
    a_publication_that_was_unfit_already_makes_no_other_command_fail,
);

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1);
    ALTER TABLE t ALTER body SET STORAGE EXTERNAL; CREATE PUBLICATION other FOR TABLE t";
const SUBSCRIBE: &str = "SELECT pg_create_logical_replication_slot('other', 'pgoutput')";
const COLUMN_LIST: &str = "ALTER PUBLICATION other SET TABLE t (id)";
/// Opening the TOAST table makes Postgres read the table's definition again, in the middle of the update.
const MOVE: &str = "UPDATE t SET id = id + 1, body = repeat('x', 10000)";

/// For each update that the subscriber has yet to receive, whether it says which row it replaces.
async fn have_old_keys(postgres: &Postgres) -> Result<Vec<bool>> {
    let updates = "SELECT chr(get_byte(data, 5)) IN ('K', 'O')
        FROM pg_logical_slot_get_binary_changes('other', NULL, NULL, 'proto_version', '1', 'publication_names', 'other')
        WHERE chr(get_byte(data, 0)) = 'U'";
    Ok(postgres.connect().await?.query(updates, &[]).await?.iter().map(|row| row.get(0)).collect())
}

/// No slot shows that anybody subscribes, as when a subscriber's standby is away.
async fn a_column_list_is_refused_at_once_and_disturbs_nobody(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    let writer = postgres.connect().await?;
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (7)").await?;
    let quiet = "ALTER PUBLICATION other SET (publish = 'insert')";
    for command in [
        COLUMN_LIST,
        "DROP PUBLICATION other; CREATE PUBLICATION first FOR TABLE t (id)",
        "ALTER PUBLICATION other DROP TABLE t; ALTER PUBLICATION other ADD TABLE t (id, body)",
        &format!("{quiet}; {COLUMN_LIST}; ALTER PUBLICATION other SET (publish = 'delete')"),
        &format!("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; {COLUMN_LIST}"),
        &format!("SET session_replication_role = replica; DO 'BEGIN {COLUMN_LIST}; END'"),
    ] {
        assert_eq!(remedy_for(&postgres, command).await?, "ALTER TABLE public.t REPLICA IDENTITY DEFAULT;");
    }
    postgres.execute("UPDATE t SET body = 'x'").await?;
    assert_eq!(follower.news().await?, ["1|~ > 1|x"]);
    // A publication of inserts needs no identity.
    postgres.execute(&format!("{quiet}; {COLUMN_LIST}; UPDATE t SET body = 'y'")).await?;
    assert_eq!(follower.news().await?, ["1|x > 1|y"]);
    Ok(())
}

/// It owns neither the engine's publication nor its schema.
async fn the_tables_owner_can_run_the_remedy(options: PostgresOptions) -> Result<()> {
    for role in [Role::Superuser, Role::Admitted] {
        let postgres = Postgres::start_with(options.clone()).await?;
        let mut follower =
            Follower::open(&set_up(&postgres, role, SCHEMA).await?, Catalog::default()).await?;
        follower.join("t").await?;
        let remedy = remedy_for(&postgres, &format!("SET ROLE app; {COLUMN_LIST}")).await?;
        postgres.execute(&format!("SET ROLE app; {remedy} {COLUMN_LIST}; {MOVE}")).await?;
        assert_eq!(follower.news().await?, ["left"]);
        postgres.execute(&format!("{MOVE}; DROP PUBLICATION other")).await?;
        follower.join("t").await?;
    }
    Ok(())
}

async fn an_update_that_waits_for_the_remedy_keeps_its_old_key(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    postgres.execute(SUBSCRIBE).await?;
    let (remedy, migration) = (remedy_for(&postgres, COLUMN_LIST).await?, postgres.connect().await?);
    migration.batch_execute(&format!("BEGIN; {remedy} {COLUMN_LIST}")).await?;
    let commit = async {
        until(&postgres, "SELECT bool_or(wait_event_type = 'Lock') IS TRUE FROM pg_stat_activity WHERE query ^@ 'UPDATE t'")
            .await?;
        Ok(migration.batch_execute("COMMIT").await?)
    };
    tokio::try_join!(postgres.execute(MOVE), commit)?;
    assert_eq!(have_old_keys(&postgres).await?, [true]);
    Ok(())
}

async fn so_do_the_migrations_own_updates(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options.set("max_prepared_transactions", 1), SCHEMA).await?;
    postgres.execute(SUBSCRIBE).await?;
    let migration = postgres.connect().await?;
    for level in ["READ COMMITTED", "SERIALIZABLE"] {
        for end in [&["COMMIT"][..], &["PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"]] {
            follower.join("t").await?;
            let listed = remedy_for(&postgres, COLUMN_LIST).await? + COLUMN_LIST;
            let undone = format!("SAVEPOINT s; {listed}; {MOVE}; ROLLBACK TO s");
            let steps = format!("BEGIN ISOLATION LEVEL {level}; {MOVE}; {undone}; {MOVE}; {listed}; {MOVE}");
            migration.batch_execute(&steps).await?;
            for step in end {
                migration.batch_execute(step).await?;
            }
            postgres.execute(MOVE).await?;
            assert_eq!(have_old_keys(&postgres).await?, [true; 4], "{level}, {end:?}");
            assert!(follower.news().await?.contains(&"left".into()));
            postgres.execute("ALTER PUBLICATION other SET TABLE t").await?;
        }
    }
    Ok(())
}

async fn a_publication_that_was_unfit_already_makes_no_other_command_fail(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    follower.stop(&postgres).await?;
    let unseen = format!(
        "ALTER EVENT TRIGGER sharedview_altered DISABLE; ALTER EVENT TRIGGER sharedview_dropped DISABLE; {COLUMN_LIST};
        ALTER EVENT TRIGGER sharedview_altered ENABLE ALWAYS; ALTER EVENT TRIGGER sharedview_dropped ENABLE ALWAYS"
    );
    postgres.execute(&unseen).await?;
    assert!(postgres.execute(MOVE).await.is_err());
    postgres.execute(&format!("CREATE PUBLICATION third; {MOVE}")).await
}
