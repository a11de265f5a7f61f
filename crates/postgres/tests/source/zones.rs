//! Whose time zone counts, and what it costs to find out.

use anyhow::Result;
use serde_json::Value;
use sv_postgres::Describer;
use sv_testbed::{Postgres, PostgresOptions};
use tokio_postgres::SimpleQueryMessage;

use crate::follower::source_config;

on_each_version!(
    a_role_counts_however_it_may_write,
    the_work_grows_with_the_tenants_and_not_with_their_square
);

async fn a_role_counts_however_it_may_write(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options.set("timezone", "UTC")).await?;
    let schema = r#"CREATE TABLE t (id int); CREATE TABLE closed (); REVOKE ALL ON closed FROM postgres;
        CREATE ROLE team; CREATE ROLE staff; GRANT team TO staff; GRANT INSERT ON t TO team;
        CREATE ROLE "Ann" LOGIN NOINHERIT; GRANT SELECT, DELETE ON t TO "Ann"; ALTER ROLE "Ann" SET timezone = 'JST-9'"#;
    postgres.execute(schema).await?;
    let mut database = Describer::open(&source_config(postgres.url())).await?;
    for (give, take) in [
        (r#"GRANT staff TO "Ann""#, r#"REVOKE staff FROM "Ann""#),
        (r#"GRANT pg_write_all_data TO "Ann""#, r#"REVOKE pg_write_all_data FROM "Ann""#),
        (r#"ALTER ROLE "Ann" SUPERUSER"#, r#"ALTER ROLE "Ann" NOSUPERUSER"#),
        (r#"CREATE TABLE own (); ALTER TABLE own OWNER TO "Ann""#, "DROP TABLE own"),
        ("GRANT UPDATE (id) ON t TO PUBLIC", "REVOKE UPDATE (id) ON t FROM PUBLIC"),
        (r#"ALTER TABLE t ADD note text; GRANT UPDATE (note) ON t TO "Ann""#, "ALTER TABLE t DROP note"),
        (
            r#"GRANT INSERT ON t TO pg_database_owner; ALTER DATABASE postgres OWNER TO "Ann""#,
            "ALTER DATABASE postgres OWNER TO postgres",
        ),
    ] {
        postgres.execute(give).await?;
        let zone = database.zone().await?.unwrap_or_default();
        assert!(zone.starts_with(r#"JST-9 for the role "Ann","#), "{give}: {zone}");
        postgres.execute(take).await?;
        assert_eq!(database.zone().await?, None, "{take}");
    }
    Ok(())
}

/// The rows that a node of a plan, and all below it, have looked at.
fn rows_seen(node: &Value) -> f64 {
    let each = ["Actual Rows", "Rows Removed by Filter", "Rows Removed by Join Filter"];
    let own: f64 = each.iter().filter_map(|name| node[name].as_f64()).sum();
    let below: f64 = node["Plans"].as_array().into_iter().flatten().map(rows_seen).sum();
    own * node["Actual Loops"].as_f64().unwrap() + below
}

async fn the_work_grows_with_the_tenants_and_not_with_their_square(options: PostgresOptions) -> Result<()> {
    const TENANTS: usize = 600;
    let postgres = Postgres::start_with(options).await?;
    let tenant = |number| {
        format!(
            "CREATE ROLE r{number} LOGIN; ALTER ROLE r{number} SET timezone = 'UTC';
            CREATE TABLE t{number} (); ALTER TABLE t{number} OWNER TO r{number};"
        )
    };
    postgres.execute(&((0..TENANTS).map(tenant).collect::<String>() + "ANALYZE")).await?;
    let explain =
        format!("SET jit = off; EXPLAIN (ANALYZE, FORMAT JSON) {}", include_str!("../../sql/zones.sql"));
    let replies = postgres.connect().await?.simple_query(&explain).await?;
    let plan = replies.iter().find_map(|reply| match reply {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    let seen = rows_seen(&serde_json::from_str::<Value>(plan.unwrap())?[0]["Plan"]);
    assert!(seen < (100 * TENANTS) as f64, "{seen} rows");
    Ok(())
}
