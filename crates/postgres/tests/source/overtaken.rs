//! Migrations that commit in the middle of a look at the catalog. What the engine remembers must not be newer than what it
//! has examined, or the next look finds nothing new.

use anyhow::Result;
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, until};
use crate::inferred::{self, Owner, REWRITE};
use crate::switched_off::{self, World};

on_each_version!(a_migration_that_overtakes_a_check_is_inferred, an_unannounced_one_ends_the_history);

/// Commits the migration once a check has begun to look for changed buckets, and before it has read their digests.
async fn overtake_check(postgres: &Postgres, migration: &str) -> Result<()> {
    let holder = postgres.connect().await?;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
    // This write to the catalog is what calls for the check.
    let held = "CREATE OR REPLACE FUNCTION sharedview.is_large_schema() RETURNS bool
        LANGUAGE sql SET lock_timeout = 0 AS 'SELECT pg_advisory_xact_lock_shared(1); SELECT true'";
    postgres.execute(held).await?;
    until(postgres, "SELECT bool_or(wait_event = 'advisory') FROM pg_stat_activity").await?;
    postgres.execute(migration).await?;
    Ok(holder.batch_execute("SELECT pg_advisory_unlock(1)").await?)
}

/// Leaves the next check nothing to find, since it would examine a table that had any other change with a new snapshot.
async fn settle(postgres: &Postgres, follower: &mut Follower) -> Result<()> {
    follower.rechecked(postgres).await?;
    for _ in 0..2 {
        overtake_check(postgres, "").await?;
        assert_eq!(follower.news().await?, [""; 0]);
    }
    Ok(())
}

async fn a_migration_that_overtakes_a_check_is_inferred(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.resume(Catalog::default()).await?;
    for migration in [REWRITE, "ALTER TYPE pair ADD ATTRIBUTE y int"] {
        owner.renew(&mut follower).await?;
        settle(&owner.postgres, &mut follower).await?;
        overtake_check(&owner.postgres, &format!("SET search_path = s; {migration}")).await?;
        owner.run(inferred::WITNESS).await?;
        assert_eq!(follower.news().await?, ["left", "> 7"], "{migration}");
    }
    Ok(())
}

async fn an_unannounced_one_ends_the_history(options: PostgresOptions) -> Result<()> {
    let world = World::start_large(options).await?;
    let mut follower = world.follow().await?;
    settle(&world.postgres, &mut follower).await?;
    // The secret switches the triggers off in a way that no other check notices.
    let unannounced =
        format!("SET search_path = s; SELECT sharedview.run_without_triggers(ARRAY['{REWRITE}'])");
    overtake_check(&world.postgres, &format!("{unannounced}; {}", switched_off::WITNESS)).await?;
    world.assert_starts_over(follower, REWRITE).await
}
