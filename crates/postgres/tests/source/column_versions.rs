//! A change to a column that is undone with the triggers off, and then covered by a harmless write of the same catalog row.

use anyhow::Result;
use sv_testbed::PostgresOptions;
use tokio::time::timeout;

use crate::follower::{Follower, LIMIT};
use crate::switched_off::{WITNESS, World};

on_each_version!(
    a_vacuum_or_a_new_owner_does_not_hide_an_undoing,
    nor_if_the_monitor_has_not_seen_the_columns_privileges,
    a_vacuum_of_the_catalog_does_not_hide_it,
    versions_that_have_just_been_removed_do_not_hide_it,
    nor_do_they_once_the_row_has_another_index_entry,
    nor_if_it_got_that_while_its_table_had_left,
    a_vacuum_alone_costs_nothing,
    versions_on_both_sides_of_a_page_boundary_are_counted_exactly,
);

const DEFAULTED: &str = "ALTER TABLE s.t ADD b timestamp DEFAULT '2000-01-01'";
const GRANTED: &str = "ALTER TABLE s.t ADD b timestamp, OWNER TO other; GRANT SELECT (b) ON s.t TO PUBLIC";
const REASSIGN: &str = "REASSIGN OWNED BY other TO postgres";
const RENAMES: &str = "ALTER TABLE s.t RENAME b TO c; ALTER TABLE s.t RENAME c TO b";
const VACUUM: &str = "VACUUM (INDEX_CLEANUP ON) pg_attribute";

async fn start(options: PostgresOptions) -> Result<World> {
    let world = World::start(options.set("autovacuum", "off")).await?;
    world.postgres.execute("CREATE ROLE other").await?;
    Ok(world)
}

async fn follow_after(world: &World, migration: &str) -> Result<Follower> {
    let mut follower = world.follow().await?;
    world.postgres.execute(migration).await?;
    follower.news().await?;
    Ok(follower)
}

/// What is passed on of the steps, which commit while there is no leader.
async fn unattended(world: &World, follower: Follower, steps: &[&str]) -> Result<Vec<String>> {
    follower.acknowledge(&world.postgres, follower.position).await?;
    let catalog = follower.catalog.clone();
    follower.stop(&world.postgres).await?;
    for step in steps {
        world.postgres.execute(step).await?;
    }
    world.resume(catalog).await?.news().await
}

/// Changes the column's type and changes it back, between the steps `before` and `after`.
async fn assert_is_found(world: &World, follower: Follower, before: &[&str], after: &[&str]) -> Result<()> {
    let [away, back] = ["timestamptz", "timestamp"]
        .map(|to| world.switched_off(&format!("SET timezone = UTC; ALTER TABLE t ALTER b TYPE {to}")));
    let news = unattended(world, follower, &[before, &[&away, WITNESS, &back], after].concat()).await?;
    assert!(news[0] == "left" && news[1] == "> 1", "{before:?}, {after:?}: {news:?}");
    Ok(())
}

/// Lets the slot pass every version of a catalog row that has been replaced so far.
async fn release_old_versions(world: &World, follower: &mut Follower) -> Result<()> {
    let client = world.postgres.connect().await?;
    let now: String = client.query_one("SELECT pg_current_xact_id()::text", &[]).await?.get(0);
    let is_passed = format!("SELECT catalog_xmin::text::int8 > {now} FROM pg_replication_slots");
    let passing = async {
        while !client.query_one(&is_passed, &[]).await?.get::<_, bool>(0) {
            world.postgres.execute("CHECKPOINT").await?;
            follower.news().await?;
            follower.acknowledge(&world.postgres, follower.position).await?;
        }
        Ok(())
    };
    timeout(LIMIT, passing).await?
}

async fn a_vacuum_or_a_new_owner_does_not_hide_an_undoing(options: PostgresOptions) -> Result<()> {
    let world = start(options).await?;
    for (migration, after) in [
        (DEFAULTED, &["VACUUM FULL s.t"][..]),
        (DEFAULTED, &["VACUUM FULL s.t", "ALTER TABLE s.t ADD c int"]),
        (GRANTED, &[REASSIGN]),
    ] {
        assert_is_found(&world, follow_after(&world, migration).await?, &[], after).await?;
    }
    Ok(())
}

/// No trigger announces a grant that follows a migration of the column in one transaction.
async fn nor_if_the_monitor_has_not_seen_the_columns_privileges(options: PostgresOptions) -> Result<()> {
    let world = start(options).await?;
    assert_is_found(&world, world.follow().await?, &[GRANTED], &[REASSIGN]).await?;
    let altered =
        "ALTER TABLE s.t ALTER b SET STATISTICS 10, OWNER TO other; GRANT SELECT (b) ON s.t TO PUBLIC";
    let follower = follow_after(&world, "ALTER TABLE s.t ADD b timestamp").await?;
    assert_is_found(&world, follower, &[altered], &[REASSIGN]).await?;

    let news = unattended(&world, world.follow().await?, &[GRANTED, WITNESS]).await?;
    assert!(!news.contains(&"left".into()), "the grant alone: {news:?}");
    Ok(())
}

/// It moves the versions of the column's row, and removes those that the slot has passed.
async fn a_vacuum_of_the_catalog_does_not_hide_it(options: PostgresOptions) -> Result<()> {
    let world = start(options).await?;
    let catalog = "VACUUM FULL pg_attribute";
    for (migration, before, after) in [
        (DEFAULTED, &[][..], &["VACUUM FULL s.t", catalog][..]),
        (DEFAULTED, &[catalog], &["VACUUM FULL s.t"]),
        (GRANTED, &[], &[catalog, REASSIGN]),
    ] {
        for is_released in [false, true] {
            let mut follower = follow_after(&world, migration).await?;
            if is_released {
                release_old_versions(&world, &mut follower).await?;
            }
            assert_is_found(&world, follower, before, after).await?;
        }
    }
    Ok(())
}

async fn versions_that_have_just_been_removed_do_not_hide_it(options: PostgresOptions) -> Result<()> {
    take_the_places_of_removed_versions(options, &[]).await
}

/// A rename makes one, so that the place which the old entry led to can be used again.
async fn nor_do_they_once_the_row_has_another_index_entry(options: PostgresOptions) -> Result<()> {
    take_the_places_of_removed_versions(options, &[RENAMES]).await
}

/// The triggers record nothing in a transaction that may not read `followed`.
async fn nor_if_it_got_that_while_its_table_had_left(options: PostgresOptions) -> Result<()> {
    let unrecorded =
        format!("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL sharedview.access = none; {RENAMES}; COMMIT");
    take_the_places_of_removed_versions(options, &[&unrecorded, VACUUM]).await
}

async fn take_the_places_of_removed_versions(options: PostgresOptions, migrations: &[&str]) -> Result<()> {
    let world = start(options).await?;
    let mut follower = world.follow().await?;
    // This leaves the row in a page with room, in which only its own versions will be removed.
    world.postgres.execute(GRANTED).await?;
    release_old_versions(&world, &mut follower).await?;
    world.postgres.execute("VACUUM FULL pg_attribute").await?;
    follower.rechecked(&world.postgres).await?;
    for migration in migrations {
        world.postgres.execute(migration).await?;
        release_old_versions(&world, &mut follower).await?;
    }
    follower.join("s.t").await?;
    let (grant, revoke) = ("GRANT UPDATE (b) ON s.t TO PUBLIC", "REVOKE UPDATE (b) ON s.t FROM PUBLIC");
    let client = world.postgres.connect().await?;
    let has_two_reusable = "SELECT cardinality((column_versions -> '6' ->> 'others')::tid[]) = 2
        AND column_versions -> '6' -> 'moves' = '0' FROM sharedview.followed WHERE member = 's.t'::regclass";
    // The first version in a page keeps its place for the index, so it has to be removed beforehand.
    for round in 0.. {
        for step in [VACUUM, grant, revoke] {
            world.postgres.execute(step).await?;
        }
        release_old_versions(&world, &mut follower).await?;
        if round > 1 && client.query_one(has_two_reusable, &[]).await?.get(0) {
            break;
        }
        assert!(round < 20, "the row keeps moving");
    }
    assert_is_found(&world, follower, &[VACUUM], &[REASSIGN]).await
}

async fn a_vacuum_alone_costs_nothing(options: PostgresOptions) -> Result<()> {
    let world = start(options).await?;
    let migration = &format!("{DEFAULTED}; ALTER TABLE s.t ALTER b DROP DEFAULT");
    for vacuum in ["VACUUM FULL s.t, pg_attribute", "VACUUM FULL pg_attribute, s.t"] {
        let mut follower = follow_after(&world, migration).await?;
        release_old_versions(&world, &mut follower).await?;
        assert_eq!(unattended(&world, follower, &[vacuum, WITNESS]).await?, ["> 1"], "{vacuum}");
    }
    Ok(())
}

/// Fills the last page of `pg_attribute` until it has room for `#` more plain rows. Only a page that it has filled from
/// the start shows how many fit.
const LEAVE_ROOM: &str = "CREATE TABLE s.padding (); DO $$ DECLARE item int; previous int; capacity int; BEGIN
    FOR n IN 1..200 LOOP
      EXECUTE format('ALTER TABLE s.padding ADD c%s int', n);
      item := (SELECT (ctid::text::point)[1] FROM pg_attribute WHERE attrelid = 's.padding'::regclass AND attnum = n);
      IF item = 1 AND n > previous THEN capacity := previous; END IF;
      IF item = capacity - # THEN RETURN; END IF;
      previous := item;
    END LOOP;
    RAISE 'the page was not filled';
  END $$";

/// An undone rename leaves just two versions, so counting one old version too many would hide it.
async fn versions_on_both_sides_of_a_page_boundary_are_counted_exactly(
    options: PostgresOptions,
) -> Result<()> {
    let world = start(options).await?;
    let client = world.postgres.connect().await?;
    let has_moved = "SELECT sharedview.count_column_moves('s.t'::regclass, 6) > 0";
    for room in 1..=3 {
        let padding = LEAVE_ROOM.replace('#', &room.to_string());
        let migration = format!("{padding}; {DEFAULTED} NOT NULL; ALTER TABLE s.t ALTER b DROP DEFAULT");
        for hidden in ["", &world.switched_off(RENAMES)] {
            let follower = follow_after(&world, &migration).await?;
            assert!(client.query_one(has_moved, &[]).await?.get::<_, bool>(0), "room for {room}");
            let steps = [hidden, "VACUUM FULL pg_attribute, s.t", WITNESS];
            let news = unattended(&world, follower, &steps).await?;
            match hidden {
                "" => assert_eq!(news, ["> 1"], "room for {room}"),
                _ => assert!(news[0] == "left" && news[1] == "> 1", "room for {room}: {news:?}"),
            }
        }
    }
    Ok(())
}
