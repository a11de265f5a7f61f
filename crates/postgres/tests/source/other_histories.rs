//! What the engine's schema, a slot or a snapshot still holds of another history, or of a time that is long past.

use std::sync::Arc;

use anyhow::Result;
use sv_model::Catalog;
use sv_ports::Source;
use sv_postgres::PostgresSource;
use sv_testbed::{PostgresOptions, eventually};

use crate::follower::{Follower, LIMIT, dumpable, source_config, start};
use crate::inferred::{Owner, REWRITE, WITNESS};

on_each_version!(
    migrations_are_noticed_in_a_copy_on_a_younger_server,
    a_truncation_counts_although_its_snapshot_is_of_an_earlier_history,
    a_slot_that_is_far_behind_does_not_bring_back_an_old_definition,
);

async fn migrations_are_noticed_in_a_copy_on_a_younger_server(options: PostgresOptions) -> Result<()> {
    let options = dumpable(options);
    let (old, young) = tokio::try_join!(Owner::start(options.clone()), Owner::start(options))?;
    let age = "DO $$ BEGIN SET synchronous_commit = off;
        FOR n IN 1..5000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$";
    old.postgres.execute(age).await?;
    old.follow().await?.stop(&old.postgres).await?;
    assert_eq!(old.postgres.shell(&format!("pg_dump | psql {}", young.postgres.url())).await?, [""; 0]);

    let mut follower = young.follow().await?;
    young.run(REWRITE).await?;
    young.run(WITNESS).await?;
    assert_eq!(follower.news().await?, ["Columns([5])", "> 7"]);
    Ok(())
}

async fn a_truncation_counts_although_its_snapshot_is_of_an_earlier_history(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)";
    let (postgres, follower) = start(options, schema).await?;
    let job = postgres.connect().await?;
    job.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await?;
    follower.stop(&postgres).await?;
    postgres.execute("SELECT sharedview.begin_new_history()").await?;

    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("t").await?;
    job.batch_execute("TRUNCATE leaf; COMMIT").await?;
    assert_eq!(follower.news().await?, ["truncated"]);
    Ok(())
}

/// A former primary keeps its slot where it was, while the present one deletes the records that its own slot has passed.
async fn a_slot_that_is_far_behind_does_not_bring_back_an_old_definition(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    owner.run("CREATE TABLE notes (id int PRIMARY KEY, body text)").await?;
    follower.join("s.notes").await?;
    owner.run("ALTER TABLE notes DROP body, ADD body text").await?;
    assert_eq!(follower.news().await?, ["Columns([])"]);
    let (catalog, position) = (follower.catalog.clone(), follower.position);
    follower.stop(&owner.postgres).await?;
    owner.run("DELETE FROM sharedview.inferred; INSERT INTO notes VALUES (1, 'new')").await?;

    let source = PostgresSource::new(source_config(&owner.url))?;
    let opened = eventually("the slot", LIMIT, async || Ok(source.open(false).await?)).await?;
    opened.session.resume(Arc::new(catalog.clone()), position);
    let mut follower = Follower::of(opened, catalog);
    assert_eq!(follower.news().await?.last().unwrap(), "> 1|~|new");
    Ok(())
}
