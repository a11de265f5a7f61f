//! A harmless write of the catalog that the slot passes before the engine has remembered it. Postgres then removes what it
//! replaced, and a hidden migration must not pass for that.

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions, eventually, free_port};

use crate::follower::{Follower, LIMIT};
use crate::switched_off::{WITNESS, World};

on_each_version!(
    a_standby_that_lacks_the_check_does_not_miss_an_undoing,
    nor_does_a_server_whose_monitor_is_behind,
    a_promotion_alone_costs_nothing,
    overlapping_serializable_migrations_cost_only_their_tables,
    a_dead_link_that_no_check_has_seen_does_not_hide_a_partition,
);

const REASSIGN: &str = "REASSIGN OWNED BY first TO second";

/// Makes the next version of a row of `pg_attribute` go to another page, unless it is in the last one that this fills.
fn fill_page(name: &str) -> String {
    let columns: Vec<_> = (0..50).map(|n| format!("c{n} int")).collect();
    format!("CREATE TABLE {name} ({})", columns.join(", "))
}

/// Follows a table with a column whose catalog row is written by `REASSIGN OWNED`, and is in a full page.
async fn start(options: PostgresOptions) -> Result<(World, Follower)> {
    let world = World::start(options.set("autovacuum", "off")).await?;
    let mut follower = world.follow().await?;
    let granted = "CREATE ROLE first; CREATE ROLE second;
        ALTER TABLE s.t ADD b timestamp, OWNER TO first; GRANT SELECT (b) ON s.t TO PUBLIC";
    for step in ["VACUUM FULL pg_attribute", granted, &fill_page("filler")] {
        world.postgres.execute(step).await?;
    }
    follower.rechecked(&world.postgres).await?;
    follower.news().await?;
    Ok((world, follower))
}

async fn stop(world: &World, follower: Follower) -> Result<Catalog> {
    let catalog = follower.catalog.clone();
    follower.stop(&world.postgres).await?;
    Ok(catalog)
}

/// Lets the slot pass everything so far, with no check.
async fn advance_slot(postgres: &Postgres) -> Result<()> {
    let client = postgres.connect().await?;
    let now: String = client.query_one("SELECT pg_current_xact_id()::text", &[]).await?.get(0);
    let is_passed = format!("SELECT catalog_xmin::text::int8 > {now} FROM pg_replication_slots");
    let advance =
        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots";
    eventually("the slot to pass", LIMIT, async || {
        for step in ["SELECT pg_current_xact_id()", "CHECKPOINT", advance] {
            postgres.execute(step).await?;
        }
        ensure!(client.query_one(&is_passed, &[]).await?.get::<_, bool>(0));
        Ok(())
    })
    .await
}

async fn promote(world: &mut World) -> Result<()> {
    let client = world.postgres.connect().await?;
    let slot: String =
        client.query_one("SELECT slot_name::text FROM pg_replication_slots", &[]).await?.get(0);
    let standby = world.postgres.standby(free_port()?, &[&slot]).await?;
    standby.promote().await?;
    world.postgres = standby;
    Ok(())
}

/// The change and its undoing stay in the page to which the unremembered write took the row, and the row then leaves it.
async fn assert_is_found(world: &World, catalog: Catalog) -> Result<()> {
    let [away, back] = ["timestamptz", "timestamp"]
        .map(|to| world.switched_off(&format!("SET timezone = UTC; ALTER TABLE t ALTER b TYPE {to}")));
    let fill = world.switched_off(&fill_page("more"));
    for step in [&away, WITNESS, &back, &fill, "REASSIGN OWNED BY second TO postgres"] {
        world.postgres.execute(step).await?;
    }
    world.assert_gives_up(catalog, "s.t").await
}

async fn a_standby_that_lacks_the_check_does_not_miss_an_undoing(options: PostgresOptions) -> Result<()> {
    let (mut world, follower) = start(options).await?;
    let catalog = stop(&world, follower).await?;
    world.postgres.execute(REASSIGN).await?;
    advance_slot(&world.postgres).await?;
    promote(&mut world).await?;
    assert_is_found(&world, catalog).await
}

async fn nor_does_a_server_whose_monitor_is_behind(options: PostgresOptions) -> Result<()> {
    let (world, mut follower) = start(options).await?;
    // An open migration of a type has such locks, for which neither the monitor nor the check waits.
    let holder = world.postgres.connect().await?;
    holder.batch_execute("BEGIN; LOCK sharedview.settings IN ROW EXCLUSIVE MODE; SELECT FROM sharedview.followed FOR UPDATE").await?;
    world.postgres.execute(REASSIGN).await?;
    assert_eq!(follower.news().await?, [""; 0]);
    let catalog = stop(&world, follower).await?;
    holder.batch_execute("COMMIT").await?;
    advance_slot(&world.postgres).await?;
    assert_is_found(&world, catalog).await
}

async fn a_promotion_alone_costs_nothing(options: PostgresOptions) -> Result<()> {
    let (mut world, follower) = start(options).await?;
    let catalog = stop(&world, follower).await?;
    advance_slot(&world.postgres).await?;
    promote(&mut world).await?;
    world.postgres.execute(&format!("GRANT SELECT ON s.t TO second; {WITNESS}")).await?;
    let mut follower = world.resume(catalog).await?;
    assert_eq!(follower.news().await?, ["> 1"]);
    // Nor does a harmless write, once the monitor has looked on the new primary.
    follower.rechecked(&world.postgres).await?;
    world.postgres.execute(&format!("{REASSIGN}; {WITNESS}")).await?;
    assert_eq!(follower.news().await?, ["> 2"]);
    Ok(())
}

/// Whether the history ends after two such migrations that no check has seen. The second may not look for a hidden one, so
/// its table is in doubt.
async fn serializable_migrations_end_the_history(
    options: PostgresOptions,
    is_promoted: bool,
) -> Result<bool> {
    let mut world = World::start(options).await?;
    let mut follower = world.follow().await?;
    follower.rechecked(&world.postgres).await?;
    follower.news().await?;
    let (identity, catalog) = (follower.opened.identity.clone(), stop(&world, follower).await?);
    let (first, begin) = (world.postgres.connect().await?, "BEGIN ISOLATION LEVEL SERIALIZABLE");
    first.batch_execute(&format!("{begin}; ALTER TABLE s.narrow ADD b int")).await?;
    world.postgres.execute(&format!("{begin}; ALTER TABLE s.t ALTER a TYPE int USING 5; COMMIT")).await?;
    first.batch_execute("COMMIT").await?;
    if is_promoted {
        promote(&mut world).await?;
    }
    let secret = "SELECT left(md5(secret), 16) FROM sharedview.settings";
    let news = Follower::open(&world.postgres.url(), catalog).await?.news().await;
    let secret: String = world.postgres.connect().await?.query_one(secret, &[]).await?.get(0);
    let has_ended = !identity.contains(&secret);
    ensure!(has_ended || news?.contains(&"left".into()));
    Ok(has_ended)
}

async fn overlapping_serializable_migrations_cost_only_their_tables(options: PostgresOptions) -> Result<()> {
    ensure!(!serializable_migrations_end_the_history(options, false).await?);
    Ok(())
}

/// The first check on a new timeline cannot say where a table left.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "one table's migration cost every client a refetch")]
async fn known_issue_overlapping_serializable_migrations_just_before_a_promotion_end_the_history() {
    let has_ended = serializable_migrations_end_the_history(PostgresOptions::default(), true).await.unwrap();
    assert!(!has_ended, "one table's migration cost every client a refetch");
}

async fn a_dead_link_that_no_check_has_seen_does_not_hide_a_partition(
    options: PostgresOptions,
) -> Result<()> {
    let world = World::start(options).await?;
    let catalog = world.follow_and_stop().await?;
    // This is as if the last check had listed the links just after Postgres removed the only dead one.
    let list = "UPDATE sharedview.followed SET links_listing = sharedview.list_unseen_links()
        WHERE member = 's.parted'::regclass";
    let middle = "CREATE TABLE s.middle (LIKE s.parted) PARTITION BY RANGE (id);
        CREATE TABLE s.inside PARTITION OF s.middle DEFAULT; DROP TABLE s.inside";
    for step in [list, middle, "ALTER TABLE s.parted ATTACH PARTITION s.middle FOR VALUES FROM (-9) TO (0)"] {
        world.postgres.execute(step).await?;
    }
    advance_slot(&world.postgres).await?;
    let [attach, detach] = ["ATTACH PARTITION loose DEFAULT", "DETACH PARTITION loose"]
        .map(|sql| world.switched_off(&format!("ALTER TABLE parted {sql}")));
    for step in [&attach, WITNESS, &detach] {
        world.postgres.execute(step).await?;
    }
    world.assert_gives_up(catalog, "s.parted").await
}
