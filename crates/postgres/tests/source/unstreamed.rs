//! A table that looks ordinary, and whose changes never reach the stream, would stay up to date for ever.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, doctor};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, ROLES, Role, is_end_of_history, name, refusal, set_up, start};

on_each_version!(
    a_table_whose_rows_an_extension_keeps_elsewhere_is_refused_or_leaves,
    a_lesser_roles_imitation_of_such_an_extension_is_not_read,
);

const TABLES: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE witness (id serial PRIMARY KEY);
    INSERT INTO t VALUES (1, 0)";
const WITNESS: &str = "INSERT INTO witness DEFAULT VALUES";

/// The columns of Citus's and TimescaleDB's catalogs that name a table. Neither extension is in the testbed.
const CATALOGS: &str = "SET allow_system_table_mods = on; CREATE TABLE pg_catalog.pg_dist_partition (logicalrelid regclass);
    CREATE SCHEMA _timescaledb_catalog; CREATE TABLE _timescaledb_catalog.hypertable (schema_name name, table_name name);
    GRANT USAGE ON SCHEMA _timescaledb_catalog TO PUBLIC;
    GRANT SELECT ON pg_dist_partition, _timescaledb_catalog.hypertable TO PUBLIC";

async fn follow(url: &str) -> Result<Follower> {
    let mut follower = Follower::open(url, Catalog::default()).await?;
    follower.join("t").await?;
    follower.join("witness").await.map(|()| follower)
}

async fn a_table_whose_rows_an_extension_keeps_elsewhere_is_refused_or_leaves(
    options: PostgresOptions,
) -> Result<()> {
    for role in ROLES {
        let postgres = Postgres::start_with(options.clone()).await?;
        let url = set_up(&postgres, role, TABLES).await?;
        postgres.execute(CATALOGS).await?;
        let mut follower = follow(&url).await?;
        for (keeper, catalog, row) in [
            ("Citus", "pg_dist_partition", "'t'"),
            ("TimescaleDB", "_timescaledb_catalog.hypertable", "'public', 't'"),
        ] {
            // Both make a trigger or an index as they take a table over, and so write to a system catalog.
            postgres.execute(&format!("INSERT INTO {catalog} VALUES ({row}); SELECT lo_create(0)")).await?;
            postgres.execute(WITNESS).await?;
            assert_eq!(follower.news().await?[0], "left", "{keeper}");
            assert!(refusal(follower.opened.session.join(name("t")).await).contains(keeper));
            postgres.execute(&format!("DELETE FROM {catalog}")).await?;
            follower.join("t").await?;
        }
        postgres.execute("INSERT INTO pg_dist_partition VALUES ('t')").await?;
        assert_eq!(follower.next_news().await?, ["left"]);
    }
    Ok(())
}

async fn a_lesser_roles_imitation_of_such_an_extension_is_not_read(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let imitation = "CREATE SCHEMA _timescaledb_catalog;
        CREATE FUNCTION planted() RETURNS name LANGUAGE plpgsql AS $$ BEGIN RAISE 'it ran'; END $$;
        CREATE VIEW _timescaledb_catalog.hypertable AS SELECT public.planted() AS schema_name, 't'::name AS table_name";
    follow(&set_up(&postgres, Role::Superuser, &format!("{TABLES}; {imitation}")).await?).await.map(drop)
}

fn on_19() -> PostgresOptions {
    PostgresOptions { version: 19, ..PostgresOptions::default() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_table_whose_partitions_would_not_be_heaps_is_refused() -> Result<()> {
    let schema = "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler;
        CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id) USING other";
    let (_postgres, follower) = start(on_19(), schema).await?;
    assert!(refusal(follower.opened.session.join(name("t")).await).contains("SET ACCESS METHOD heap"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_that_the_publication_excepts_is_refused_or_leaves() -> Result<()> {
    let (except, include) = (
        "ALTER PUBLICATION sharedview SET ALL TABLES EXCEPT (TABLE t)",
        "ALTER PUBLICATION sharedview SET ALL TABLES",
    );
    for (role, triggers) in [(Role::Superuser, "on"), (Role::Superuser, "off"), (Role::Owner, "on")] {
        let postgres = Postgres::start_with(on_19()).await?;
        let url = set_up(&postgres, role, TABLES).await?;
        let publication = "CREATE PUBLICATION sharedview FOR ALL TABLES EXCEPT (TABLE t)
            WITH (publish_via_partition_root, publish_generated_columns = stored)";
        postgres.execute(publication).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("witness").await?;
        assert!(refusal(follower.opened.session.join(name("t")).await).contains("EXCEPT"));
        assert!(format!("{:?}", doctor(&Config::new(&url)).await?).contains("excepts public.t"));
        postgres.execute(include).await?;

        // The first of these leaves no visible row in the catalog.
        for commands in [format!("{except}; UPDATE t SET n = 2; {include}"), except.into()] {
            follower.join("t").await?;
            postgres.execute("UPDATE t SET n = 0").await?;
            assert!(follower.news().await?[0].ends_with("> 1|0"));
            postgres.execute(&format!("SET event_triggers = {triggers}; {commands}")).await?;
            postgres.execute(WITNESS).await?;
            // As after any migration that changes a table's baseline behind the triggers' backs.
            if triggers == "off" && commands == except {
                assert!(is_end_of_history(&follower.end().await?) && follower.changes.len() == 3);
                break;
            }
            assert_eq!(follower.news().await?[0], "left", "{commands}");
            assert!(follower.catalog.table_named(&name("witness")).is_some());
        }
    }
    Ok(())
}

/// Postgres 18 fails a table's updates under a publication that leaves out its generated column.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_publications_exception_is_no_obstacle() -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED);
        INSERT INTO t VALUES (1); CREATE PUBLICATION other FOR ALL TABLES EXCEPT (TABLE t); CREATE SCHEMA sharedview";
    let (postgres, mut follower) = start(on_19(), schema).await?;
    follower.join("t").await?;
    postgres.execute("UPDATE t SET id = 2").await?;
    assert_eq!(follower.news().await?, ["1|2 > 2|4"]);
    postgres.execute("ALTER PUBLICATION other SET ALL TABLES; UPDATE t SET id = 3").await?;
    assert_eq!(follower.news().await?, ["left"]);
    Ok(())
}
