//! Migrations as an owner who cannot make event triggers. `end_to_end/managed.rs` has what clients see of them.

use std::time::Duration;

use anyhow::Result;
use sv_model::{Catalog, Position};
use sv_ports::{IngestError, Source};
use sv_postgres::PostgresSource;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, is_end_of_history, name, source_config, until, url_as};

on_each_version!(
    a_migration_takes_effect_before_anything_that_follows_it,
    a_migration_that_is_undone_in_another_transaction_costs_its_table,
    a_migration_that_is_not_visible_yet_is_waited_for,
    every_leader_puts_a_migration_at_the_same_position,
    the_slot_does_not_pass_a_migration_that_no_transaction_has_carried,
    a_migration_that_commits_during_a_join_is_not_lost,
    the_engines_own_writes_to_the_catalog_are_passed_without_a_check,
    a_new_partition_costs_nothing_unless_it_has_had_rows,
    nothing_is_passed_on_of_a_partition_that_comes_and_goes,
    a_read_fails_if_it_saw_a_partition_that_no_check_has,
    a_table_that_another_publication_makes_unfit_stays_writable,
    a_stalled_reader_keeps_a_stream_with_notices,
    without_notices_a_migration_ends_the_history,
    a_new_partition_that_the_monitor_has_locked_costs_nothing,
);

const TABLES: &str = "SET ROLE app; DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;
    CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE pair AS (x int);
    CREATE TABLE t (id int PRIMARY KEY, v varchar(5), m mood, p pair[], z timestamp, a int NOT NULL);
    INSERT INTO t (id, a) VALUES (1, 1);
    CREATE TABLE parted (id int PRIMARY KEY, a int) PARTITION BY RANGE (id);
    CREATE TABLE leaf PARTITION OF parted FOR VALUES FROM (0) TO (10); INSERT INTO parted VALUES (1);
    CREATE TABLE loose (LIKE parted); INSERT INTO loose VALUES (10);
    CREATE TABLE witness (id int PRIMARY KEY)";
pub const WITNESS: &str = "INSERT INTO witness VALUES (7)";
pub const REWRITE: &str = "ALTER TABLE t ALTER a TYPE int USING 5";
const SWAP: &str = "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME z TO a; ALTER TABLE t RENAME x TO z";
const HIGH: &str = "CREATE TABLE high PARTITION OF parted DEFAULT";

pub struct Owner {
    pub postgres: Postgres,
    pub url: String,
}

impl Owner {
    /// An `ANALYZE` just before a migration would make that cost its whole table.
    pub async fn start(options: PostgresOptions) -> Result<Owner> {
        let postgres = Postgres::start_with(options.set("autovacuum", "off")).await?;
        let role =
            "CREATE ROLE app LOGIN REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO app";
        postgres.execute(role).await?;
        Ok(Owner { url: url_as(&postgres, "app"), postgres })
    }

    pub async fn run(&self, sql: &str) -> Result<()> {
        self.postgres.execute(&format!("SET ROLE app; SET search_path = s; SET timezone = UTC; {sql}")).await
    }

    /// Makes the tables anew, and follows them.
    pub async fn renew(&self, follower: &mut Follower) -> Result<()> {
        self.postgres.execute(TABLES).await?;
        follower.join_all(&self.postgres, &["s.t", "s.parted", "s.witness"]).await?;
        follower.acknowledge(&self.postgres, follower.position).await
    }

    pub async fn follow(&self) -> Result<Follower> {
        let mut follower = self.resume(Catalog::default()).await?;
        self.renew(&mut follower).await?;
        Ok(follower)
    }

    pub async fn resume(&self, catalog: Catalog) -> Result<Follower> {
        Follower::open(&self.url, catalog).await
    }

    /// Commits each step while there is no leader, so that all are checked together.
    pub async fn unattended(&self, follower: Follower, steps: &[&str]) -> Result<Follower> {
        let catalog = follower.catalog.clone();
        let identity = follower.stop(&self.postgres).await?;
        for step in steps {
            self.run(step).await?;
        }
        let follower = self.resume(catalog).await?;
        assert_eq!(follower.opened.identity, identity);
        Ok(follower)
    }
}

async fn a_migration_takes_effect_before_anything_that_follows_it(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.resume(Catalog::default()).await?;
    for (sql, expected) in [
        (
            "CREATE INDEX ON t (a); CLUSTER t USING t_pkey; COMMENT ON TABLE t IS ''; GRANT ALL ON SCHEMA s TO PUBLIC",
            "",
        ),
        ("ALTER TABLE t ALTER v TYPE varchar(9), ALTER a SET DEFAULT 1, ADD b text", "Columns([])"),
        ("ALTER TYPE mood ADD VALUE 'new'", "Columns([])"),
        ("DO $$ BEGIN ALTER TABLE t RENAME a TO b; EXCEPTION WHEN OTHERS THEN RAISE; END $$", "Columns([])"),
        (REWRITE, "Columns([5])"),
        ("ALTER TABLE t ALTER z TYPE timestamptz", "Columns([4])"),
        ("ALTER TABLE t ADD b int DEFAULT 1; ALTER TABLE t ALTER b DROP DEFAULT", "Columns([6])"),
        ("ALTER TABLE t ADD b float8 DEFAULT random()", "Columns([6])"),
        ("ALTER TABLE t ADD b int DEFAULT 1; CLUSTER t USING t_pkey", "Columns([6])"),
        ("ALTER TABLE parted ADD b int DEFAULT 1", "Columns([2])"),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "Columns([2])"),
        ("ALTER TYPE pair ADD ATTRIBUTE y int", "Columns([3])"),
        // These are undone in the same transaction.
        (&*format!("{SWAP}; {SWAP}"), "Columns([4, 5])"),
        (
            "ALTER TYPE mood RENAME VALUE 'ok' TO 'x'; ALTER TYPE mood RENAME VALUE 'x' TO 'ok'",
            "Columns([2])",
        ),
        ("ALTER TABLE t ADD b int; ALTER TABLE t DROP b", "left"),
        ("ALTER TABLE t RENAME TO old; ALTER TABLE old RENAME TO t", "left"),
        (
            "ALTER PUBLICATION sharedview DROP TABLE t; UPDATE t SET a = 2; ALTER PUBLICATION sharedview ADD TABLE t",
            "left",
        ),
        ("ALTER TABLE leaf SET UNLOGGED; UPDATE parted SET a = 2; ALTER TABLE leaf SET LOGGED", "left"),
        (
            "ALTER TABLE leaf DISABLE TRIGGER USER; TRUNCATE leaf; ALTER TABLE leaf ENABLE ALWAYS TRIGGER sharedview_truncated",
            "left",
        ),
        // These write rows too, which may be of any state in between.
        (
            "ALTER TABLE t ALTER a TYPE int8; UPDATE t SET a = 2",
            "Columns([5]), Columns([5]), 1|~|~|~|~|1 > 1|~|~|~|~|2",
        ),
        (
            "UPDATE t SET a = 2; ALTER TABLE t DROP a, ADD a int",
            "Columns([]), Columns([5, 6]), 1|~|~|~|~|~|1 > 1|~|~|~|~|~|2",
        ),
        ("UPDATE t SET a = 2; ALTER TABLE t ADD b int", "Columns([]), Columns([6]), left"),
        ("ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL)", "left"),
        ("DROP TABLE t", "left"),
        ("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a)", "left"),
        ("ALTER TABLE t REPLICA IDENTITY DEFAULT; UPDATE t SET a = 2", "left"),
        ("CREATE TABLE child () INHERITS (t); INSERT INTO child (id, a) VALUES (2, 2)", "left"),
        ("ALTER TABLE parted ATTACH PARTITION loose DEFAULT", "left"),
        ("ALTER TABLE parted DETACH PARTITION leaf", "left"),
        ("DROP TABLE leaf", "left"),
        ("ALTER TABLE parted ALTER a TYPE int USING 5", "left"),
    ] {
        owner.renew(&mut follower).await?;
        owner.run(sql).await?;
        owner.run(WITNESS).await?;
        assert_eq!(
            follower.news().await?.join(", "),
            format!("{expected}, > 7").trim_start_matches(", "),
            "{sql}"
        );
    }
    Ok(())
}

async fn a_migration_that_is_undone_in_another_transaction_costs_its_table(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.resume(Catalog::default()).await?;
    let and_more = format!("{SWAP}; ALTER TABLE t ALTER a SET DEFAULT 1, ALTER z SET DEFAULT now()");
    for (sql, undo) in [
        (SWAP, SWAP),
        (SWAP, &*and_more),
        (REWRITE, "ALTER TABLE t ALTER a TYPE int USING 1"),
        ("ALTER TABLE t RENAME TO old", "ALTER TABLE old RENAME TO t; GRANT USAGE ON TYPE t TO PUBLIC"),
        ("ALTER TABLE t SET SCHEMA public", "ALTER TABLE public.t SET SCHEMA s"),
        ("ALTER TABLE t ALTER a DROP NOT NULL", "ALTER TABLE t ALTER a SET NOT NULL"),
        ("ALTER TABLE t ALTER z TYPE timestamptz", "ALTER TABLE t ALTER z TYPE timestamp"),
        ("ALTER TABLE t ADD b int DEFAULT 1", "ALTER TABLE t DROP b"),
        ("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "ALTER TYPE mood RENAME VALUE 'fine' TO 'ok'"),
        ("ALTER TYPE mood ADD VALUE 'brief'", "ALTER TYPE mood RENAME VALUE 'brief' TO 'lasting'"),
        ("ALTER TYPE mood RENAME TO temper", "ALTER TYPE temper RENAME TO mood"),
        ("ALTER TYPE pair ADD ATTRIBUTE y int", "ALTER TYPE pair DROP ATTRIBUTE y"),
        ("ALTER PUBLICATION sharedview DROP TABLE t", "ALTER PUBLICATION sharedview ADD TABLE t"),
        ("ALTER TABLE leaf SET UNLOGGED", "ALTER TABLE leaf SET LOGGED"),
        (
            "ALTER TABLE parted DETACH PARTITION leaf",
            "ALTER TABLE parted ATTACH PARTITION leaf FOR VALUES FROM (0) TO (10)",
        ),
    ] {
        owner.renew(&mut follower).await?;
        follower = owner.unattended(follower, &[sql, WITNESS, undo]).await?;
        assert_eq!(follower.news().await?, ["left", "> 7"], "{sql}");
    }
    Ok(())
}

async fn a_migration_that_is_not_visible_yet_is_waited_for(options: PostgresOptions) -> Result<()> {
    let options = options.set("synchronous_standby_names", "absent").set("synchronous_commit", "local");
    let owner = Owner::start(options).await?;
    let (postgres, mut follower) = (&owner.postgres, owner.follow().await?);
    let migration = format!("SET synchronous_commit = on; {REWRITE}; {WITNESS}");
    let release = async {
        until(postgres, "SELECT bool_or(wait_event = 'SyncRep') FROM pg_stat_activity").await?;
        until(postgres, "SELECT sent_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication").await?;
        tokio::time::sleep(Duration::from_millis(500)).await;
        postgres
            .execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
            .await
    };
    let ((), (), news) = tokio::try_join!(owner.run(&migration), release, follower.next_news())?;
    assert_eq!(news, ["Columns([5])", "> 7"]);
    Ok(())
}

async fn every_leader_puts_a_migration_at_the_same_position(options: PostgresOptions) -> Result<()> {
    let mut owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    owner.postgres.execute("CHECKPOINT").await?;
    let catalog = follower.catalog.clone();
    follower.history.clear();
    for (id, sql) in
        (1..).zip([REWRITE, "ANALYZE", "ALTER TYPE mood ADD VALUE 'x'", HIGH, "DROP TABLE leaf", REWRITE])
    {
        owner.run(sql).await?;
        owner.run(&format!("INSERT INTO witness VALUES ({id})")).await?;
        follower.news().await?;
    }
    let (history, end) = (follower.history.clone(), follower.position);
    assert_eq!(history.len(), 10, "{history:?}");

    for crashes in [false, true] {
        follower.stop(&owner.postgres).await?;
        if crashes {
            owner.postgres.crash();
            owner.postgres.restart().await?;
        }
        follower = owner.resume(catalog.clone()).await?;
        follower.reach(end).await?;
        assert!(follower.history.ends_with(&history), "{:?}", follower.history);
    }

    // A leader that starts after them applies none again.
    follower.news().await?;
    follower.acknowledge(&owner.postgres, follower.position).await?;
    follower = owner.unattended(follower, &[WITNESS]).await?;
    assert_eq!(follower.news().await?, ["> 7"]);
    Ok(())
}

async fn the_slot_does_not_pass_a_migration_that_no_transaction_has_carried(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let follower = owner.follow().await?;
    let mut follower = owner.unattended(follower, &[REWRITE]).await?;
    while follower.history.is_empty() {
        let complete = follower.position;
        follower.step().await?;
        let recorded = "SELECT min((migration::json ->> 'after')::int8) FROM sharedview.inferred";
        let after: Option<i64> = owner.postgres.connect().await?.query_one(recorded, &[]).await?.get(0);
        assert!(after.is_none_or(|after| complete <= Position(after as u64)));
    }
    Ok(())
}

async fn a_migration_that_commits_during_a_join_is_not_lost(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    owner
        .run("CREATE TABLE late (id int PRIMARY KEY, p pair); CREATE TABLE unready (LIKE late INCLUDING ALL)")
        .await?;
    let joiner = sv_testbed::connect(&owner.url).await?;
    // A join has its own steps, so this test takes them itself. In the second round the stream is behind.
    for (round, table) in ["late", "unready"].into_iter().enumerate() {
        let prepare = format!(
            "ALTER TABLE {table} REPLICA IDENTITY FULL; ALTER PUBLICATION sharedview ADD TABLE {table}"
        );
        owner.run(&format!("{prepare}; SELECT sharedview.publish('s', '{table}')")).await?;
        follower.news().await?;
        let oid = format!("'s.{table}'::regclass");
        let announce = format!("sharedview.announce_join({oid}, sharedview.type_versions({oid}))");
        let join = format!("BEGIN; SELECT {announce} FROM sharedview.skip_check({oid})");
        let migrate = format!("ALTER TYPE pair ADD ATTRIBUTE y{round} int");
        if round == 0 {
            joiner.batch_execute(&join).await?;
            owner.run(&migrate).await?;
            follower.news().await?;
            joiner.batch_execute("COMMIT").await?;
        } else {
            follower.acknowledge(&owner.postgres, follower.position).await?;
            follower =
                owner.unattended(follower, &["ANALYZE loose", &format!("{join}; COMMIT"), &migrate]).await?;
        }
        follower.news().await?;
        assert!(follower.catalog.table_named(&name(&format!("s.{table}"))).is_none(), "{table}");
        follower.join(&format!("s.{table}")).await?;
    }
    Ok(())
}

async fn the_engines_own_writes_to_the_catalog_are_passed_without_a_check(
    options: PostgresOptions,
) -> Result<()> {
    let owner = Owner::start(options).await?;
    let follower = owner.follow().await?;
    // A check at the first of these would find the rewrite too early, and the table would leave.
    let prepare = "SELECT sharedview.prepare_or_refuse('loose'::regclass, 'loose'::regclass, '1s') FROM sharedview.skip_check()";
    let mut follower = owner.unattended(follower, &[prepare, WITNESS, REWRITE]).await?;
    assert_eq!(follower.news().await?, ["> 7", "Columns([5])"]);
    until(&owner.postgres, "SELECT NOT EXISTS (TABLE sharedview.harmless_writers)").await
}

async fn a_new_partition_costs_nothing_unless_it_has_had_rows(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let nested =
        "CREATE TABLE middle PARTITION OF parted FOR VALUES FROM (10) TO (20) PARTITION BY RANGE (id);
        CREATE TABLE inside PARTITION OF middle DEFAULT";
    let attached = "CREATE TABLE apart (LIKE parted); ALTER TABLE parted ATTACH PARTITION apart FOR VALUES FROM (20) TO (30)";
    for (sql, partition, id) in [(nested, "inside", 10), (attached, "apart", 20), (HIGH, "high", 30)] {
        owner.run(sql).await?;
        assert_eq!(follower.news().await?, [""; 0], "{sql}");
        follower.rechecked(&owner.postgres).await?;
        owner.run(&format!("INSERT INTO parted VALUES ({id}); UPDATE {partition} SET a = 1")).await?;
        assert_eq!(follower.news().await?, [format!("> {id}|~"), format!("{id}|~ > {id}|1")], "{sql}");
        owner.run(&format!("TRUNCATE {partition}")).await?;
        assert_ne!(follower.news().await?, [""; 0], "{sql}");
        follower.join("s.parted").await?;
    }

    let attach = "ALTER TABLE loose REPLICA IDENTITY FULL; ALTER TABLE parted ATTACH PARTITION loose DEFAULT";
    for steps in [
        &[HIGH, WITNESS, "INSERT INTO parted VALUES (10)"][..],
        &[attach, WITNESS, "TRUNCATE loose"],
        &[attach, WITNESS, "DELETE FROM loose"],
    ] {
        owner.renew(&mut follower).await?;
        follower = owner.unattended(follower, steps).await?;
        assert_eq!(follower.news().await?, ["left", "> 7"], "{steps:?}");
    }
    Ok(())
}

async fn nothing_is_passed_on_of_a_partition_that_comes_and_goes(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let attach = "ALTER TABLE loose REPLICA IDENTITY FULL; ALTER TABLE parted ATTACH PARTITION loose DEFAULT";
    // The second is large enough to be streamed while it is in progress.
    for (rows, removal) in [(1, "ALTER TABLE parted DETACH PARTITION loose"), (50_000, "DROP TABLE loose")] {
        let mut follower = owner.follow().await?;
        owner
            .run(&format!("{attach}; INSERT INTO parted SELECT generate_series(11, 10 + {rows}); {removal}"))
            .await?;
        assert_eq!(follower.news().await?, ["left"]);
        assert_eq!(follower.changes, []);
    }

    // A partition that was known when it was written to costs only its table, even if a later leader finds it gone.
    let mut follower = owner.follow().await?;
    let catalog = follower.catalog.clone();
    owner.run("UPDATE parted SET a = 1").await?;
    owner.run("DROP TABLE leaf").await?;
    assert_eq!(follower.news().await?, ["1|~ > 1|1", "left"]);
    follower.join("s.parted").await?;
    follower.stop(&owner.postgres).await?;
    assert_eq!(owner.resume(catalog).await?.news().await?, ["1|~ > 1|1", "left", "joined"]);
    Ok(())
}

async fn a_read_fails_if_it_saw_a_partition_that_no_check_has(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    // This lock keeps the check waiting until the partition has gone again.
    let holder = owner.postgres.connect().await?;
    holder.batch_execute("BEGIN; SELECT FROM sharedview.judged FOR UPDATE").await?;
    owner.run("ALTER TABLE parted ATTACH PARTITION loose DEFAULT").await?;
    let detach = async {
        let has_read =
            "SELECT bool_or(state = 'idle' AND query LIKE '%end_read%') IS TRUE FROM pg_stat_activity";
        until(&owner.postgres, has_read).await?;
        owner.run("ALTER TABLE parted DETACH PARTITION loose").await?;
        anyhow::Ok(holder.batch_execute("COMMIT").await?)
    };
    let (read, detached) = tokio::join!(follower.scan("s.parted"), detach);
    detached?;
    assert!(read.is_err(), "{read:?}");
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("s.parted").await?;
    assert_eq!(follower.scan("s.parted").await?, ["1|~"]);
    Ok(())
}

async fn a_table_that_another_publication_makes_unfit_stays_writable(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    // The table leaves for its new key, so it is no longer among those that the engine's catalog has.
    owner.run("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a); CREATE PUBLICATION other FOR TABLE t (a)").await?;
    assert_eq!(follower.news().await?, ["left"]);
    until(&owner.postgres, "SELECT relreplident = 'd' FROM pg_class WHERE relname = 't'").await?;
    owner.run("UPDATE t SET a = 2").await
}

async fn a_stalled_reader_keeps_a_stream_with_notices(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    owner.run("ALTER TABLE witness ADD filler text").await?;
    follower.news().await?;
    let fill = "DO $$ BEGIN FOR id IN 1..400 LOOP INSERT INTO s.witness VALUES (id, repeat('x', 200000)); COMMIT; END LOOP; END $$";
    owner.postgres.execute(fill).await?;
    // The walsender hears nothing while it is blocked. That lasts longer than a standby waits for a paused leader.
    let is_blocked =
        "SELECT wait_event = 'ClientWrite' FROM pg_stat_activity JOIN pg_stat_replication USING (pid)";
    until(&owner.postgres, is_blocked).await?;
    tokio::time::sleep(Duration::from_secs(16)).await;
    until(&owner.postgres, is_blocked).await?;
    let standby = PostgresSource::new(source_config(&owner.url))?;
    assert!(matches!(standby.open(false).await, Err(IngestError::NotLeader)));
    assert_eq!(follower.news().await?.len(), 400);
    Ok(())
}

async fn without_notices_a_migration_ends_the_history(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    // The engine uses notices only if it can test them.
    let (forbid, allow) =
        ("REVOKE ALL ON FUNCTION lo_create FROM PUBLIC", "GRANT ALL ON FUNCTION lo_create TO PUBLIC");
    for returns_with_notices in [false, true] {
        owner.postgres.execute(forbid).await?;
        let mut follower = owner.follow().await?;
        // This leader passes a write to a catalog that it does not check.
        owner.run("ANALYZE loose").await?;
        follower.news().await?;
        let catalog = follower.catalog.clone();
        let identity = follower.stop(&owner.postgres).await?;
        for step in [REWRITE, WITNESS] {
            owner.run(step).await?;
        }
        if returns_with_notices {
            owner.postgres.execute(allow).await?;
        }
        let mut follower = owner.resume(catalog).await?;
        let reason = follower.end().await?;
        assert!(is_end_of_history(&reason), "{reason}");
        assert_eq!(follower.changes, []);
        drop(follower);
        assert_ne!(owner.resume(Catalog::default()).await?.opened.identity, identity);
    }
    Ok(())
}

/// The check has to lock a new partition to adopt it, and gives up soon.
async fn a_new_partition_that_the_monitor_has_locked_costs_nothing(options: PostgresOptions) -> Result<()> {
    let owner = Owner::start(options).await?;
    let mut follower = owner.follow().await?;
    let (holder, monitor) = (owner.postgres.connect().await?, owner.postgres.connect().await?);
    // This holds a recheck just after it has locked the table.
    let held = "CREATE OR REPLACE FUNCTION sharedview.record_unannounced_migration(roots oid[]) RETURNS void
        LANGUAGE sql SET lock_timeout = 0 AS $$ SELECT pg_advisory_xact_lock(1) WHERE current_query() ~ 'paused' $$";
    holder
        .batch_execute("SELECT pg_advisory_lock(1); BEGIN; SELECT FROM sharedview.judged FOR UPDATE")
        .await?;
    owner.run(&format!("{held}; {HIGH}")).await?;
    let check = async {
        until(&owner.postgres, "SELECT bool_or(wait_event = 'advisory') IS TRUE FROM pg_stat_activity")
            .await?;
        holder.batch_execute("COMMIT").await?;
        let has_ended_or_waits = "SELECT EXISTS (TABLE sharedview.inferred) OR EXISTS (
            SELECT FROM pg_stat_activity checker, pg_stat_activity recheck WHERE recheck.wait_event = 'advisory'
                AND checker.wait_event = 'transactionid' AND recheck.pid = ANY (pg_blocking_pids(checker.pid)))";
        until(&owner.postgres, has_ended_or_waits).await?;
        anyhow::Ok(holder.batch_execute("SELECT pg_advisory_unlock(1)").await?)
    };
    // The recheck fails if it sees a partition that the check has yet to adopt.
    let recheck = monitor.batch_execute("SELECT sharedview.recheck('s.parted'::regclass) -- paused");
    tokio::join!(recheck, check).1?;
    assert_eq!(follower.news().await?, [""; 0]);
    Ok(())
}
