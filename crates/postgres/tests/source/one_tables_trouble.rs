//! A table whose definition cannot be had or cannot be read leaves, and the stream goes on for every other.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, start, url_as};

on_each_version!(
    an_event_with_an_unreadable_definition_makes_only_its_table_leave,
    a_definition_that_an_inference_cannot_get_makes_only_its_table_leave,
    a_histogram_of_any_shape_is_described,
);

const TABLES: &str = "CREATE TABLE good (id int PRIMARY KEY); CREATE TABLE bad (id int PRIMARY KEY, n int)";

/// As `pg_get_expr` once left it for a table that was dropped meanwhile.
fn spoilt(definition: &str) -> String {
    format!("jsonb_set({definition}::jsonb, '{{columns,0,hints,expressions}}', '[null]')::json")
}

async fn assert_only_bad_left(postgres: &Postgres, follower: &mut Follower) -> Result<()> {
    postgres.execute("INSERT INTO good VALUES (1); DELETE FROM good").await?;
    assert_eq!(follower.news().await?, ["left", "> 1", "1 >"]);
    Ok(())
}

async fn an_event_with_an_unreadable_definition_makes_only_its_table_leave(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("good").await?;
    let sound = "sharedview.describe('bad'::regclass)";
    let migrated = |table: &str, repartitioned: &str| {
        format!(
            "'Migrated', json_build_object('table', {table}, 'repartitioned', {repartitioned}, \
                'rewritten', '[]'::json, 'defaulted', '[]'::json)"
        )
    };
    for event in [
        migrated(&spoilt(sound), "false"),
        migrated(sound, "NULL"),
        format!("'Checked', {}", spoilt(sound)),
        format!("'Fact', json_build_object('Joined', {})", spoilt(sound)),
        "'Rewriting', json_build_array('bad'::regclass::oid::int8, '[null]'::json)".into(),
    ] {
        follower.join("bad").await?;
        postgres.execute(&format!("SELECT sharedview.emit(json_build_object({event}))")).await?;
        assert_only_bad_left(&postgres, &mut follower).await?;
    }

    // This one does not say which table it is of.
    let event = migrated("NULL", "false");
    postgres.execute(&format!("SELECT sharedview.emit(json_build_object({event}))")).await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("good").await
}

async fn a_definition_that_an_inference_cannot_get_makes_only_its_table_leave(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let owner = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
    postgres.execute(&format!("{owner}; SET ROLE app; {TABLES}")).await?;
    let mut follower = Follower::open(&url_as(&postgres, "app"), Catalog::default()).await?;
    follower.join("good").await?;
    postgres.execute("ALTER FUNCTION sharedview.describe RENAME TO sound").await?;
    for trouble in [spoilt("sharedview.sound(root)"), "to_json(1 / (SELECT 0))".into()] {
        let sabotage = format!(
            "SET ROLE app; CREATE OR REPLACE FUNCTION sharedview.describe(root oid) RETURNS json STABLE LANGUAGE sql AS $$
                SELECT CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attname = 'cursed')
                THEN {trouble} ELSE sharedview.sound(root) END $$"
        );
        postgres.execute(&sabotage).await?;
        follower.join("bad").await?;
        postgres.execute("ALTER TABLE bad ADD cursed int").await?;
        assert_only_bad_left(&postgres, &mut follower).await?;
        postgres.execute("ALTER TABLE bad DROP cursed").await?;
        follower.news().await?;
    }
    Ok(())
}

/// From Postgres 18 a table's owner can set its statistics.
async fn a_histogram_of_any_shape_is_described(options: PostgresOptions) -> Result<()> {
    if options.version < 18 {
        return Ok(());
    }
    let (postgres, mut follower) = start(options, TABLES).await?;
    follower.join("bad").await?;
    for histogram in ["[0:1]={1,9}", "{{1,2},{3,4}}", "{}"] {
        let sql = format!(
            "SELECT pg_restore_relation_stats('schemaname', 'public', 'relname', 'bad', 'reltuples', 3e38::real);
            SELECT pg_restore_attribute_stats('schemaname', 'public', 'relname', 'bad', 'attname', 'n',
                'inherited', false, 'n_distinct', -1::real, 'histogram_bounds', '{histogram}'::text);
            ALTER TABLE bad ALTER n SET DEFAULT 1"
        );
        postgres.execute(&sql).await?;
        assert_eq!(follower.news().await?, ["Columns([])"], "{histogram}");
    }
    Ok(())
}
