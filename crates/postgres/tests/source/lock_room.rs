//! The whole server shares one table of locks, and a read locks every partition and index that it cannot skip.

use anyhow::Result;
use futures::TryStreamExt;
use sv_model::{Arrangement, Catalog, Key, KeyForm, KeySpec};
use sv_ports::{Fill, FillPart, Priority};
use sv_postgres::{Severity, doctor};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, LIMIT, name, refusal, show, source_config, start, until};

on_each_version!(
    reads_of_every_priority_together_leave_half_of_the_locks,
    slices_have_each_row_once_however_the_table_is_partitioned,
    a_read_that_cannot_be_sliced_is_refused_until_the_doctors_setting_is_made,
    a_commit_between_two_slices_is_not_vouched_for,
);

/// The table then has room for about 12 times 40 locks.
fn with_little_room(options: PostgresOptions) -> PostgresOptions {
    let options = options.set("max_locks_per_transaction", 12).set("max_connections", 25);
    let options = options.set("max_prepared_transactions", 0).set("max_worker_processes", 2);
    options.set("max_wal_senders", 10).set("autovacuum", "off")
}
const ROOM: i64 = 12 * 40;

/// Makes the partitions of `t`, in a transaction each. `bound` is an expression of `n`, which counts from 0.
async fn partition(postgres: &Postgres, count: usize, bound: &str) -> Result<()> {
    let sql = format!(
        "DO $$ BEGIN FOR n IN 0..{count} - 1 LOOP
          EXECUTE format('CREATE TABLE t_%s PARTITION OF t FOR VALUES %s', n, {bound}); COMMIT;
        END LOOP; END $$"
    );
    postgres.execute(&sql).await
}

const INDEXES: &str =
    "CREATE INDEX ON t (owner); CREATE INDEX ON t (owner, id); CREATE INDEX ON t (id, owner)";

/// 100 partitions with 4 indexes each, and a row in each. A read stops at `t_50` while somebody has the advisory lock.
async fn start_with_ranges(options: PostgresOptions) -> Result<(Postgres, Follower)> {
    let postgres = Postgres::start_with(with_little_room(options)).await?;
    postgres
        .execute(&format!(
            "CREATE TABLE t (id int PRIMARY KEY, owner int) PARTITION BY RANGE (id); {INDEXES}"
        ))
        .await?;
    partition(&postgres, 100, "format('FROM (%s) TO (%s)', n, n + 1)").await?;
    postgres.execute("INSERT INTO t SELECT n, n % 2 FROM generate_series(0, 99) n").await?;
    let pause = "CREATE FUNCTION pause() RETURNS int LANGUAGE plpgsql IMMUTABLE SET lock_timeout = 0
          AS 'BEGIN PERFORM pg_advisory_lock_shared(1); PERFORM pg_advisory_unlock_shared(1); RETURN 0; END';
        CREATE STATISTICS pausing ON (id + pause()) FROM t_50";
    postgres.execute(pause).await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("t").await?;
    Ok((postgres, follower))
}

/// Reads the rows that have this owner.
fn begin_read(
    follower: &Follower,
    table: &str,
    owner: &str,
    priority: Priority,
) -> impl Future<Output = Result<Fill>> + use<> {
    let (session, table) = (follower.opened.session.clone(), follower.table(table));
    let key = Key::new([Some(owner.as_bytes())]);
    let arrangement =
        Arrangement { table: table.id, by: KeySpec([(1, KeyForm::Verbatim)].into_iter().collect()) };
    async move { Ok(session.read(table, arrangement, Box::new(|| Ok(vec![key])), priority).await?) }
}

const PAUSED: &str = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";

async fn reads_of_every_priority_together_leave_half_of_the_locks(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start_with_ranges(options).await?;
    postgres
        .execute("CREATE TABLE small (id int PRIMARY KEY, owner int); INSERT INTO small VALUES (1, 1)")
        .await?;
    follower.join("small").await?;
    let holder = postgres.connect().await?;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
    let read = |priority| {
        let fill = begin_read(&follower, "t", "1", priority);
        tokio::spawn(async { anyhow::Ok(fill.await?.try_collect::<Vec<_>>().await?) })
    };
    let mut fills = Vec::from_iter([Priority::FirstSync; 4].into_iter().chain([Priority::Scan]).map(read));
    until(&postgres, &format!("SELECT ({PAUSED}) >= 2")).await?;
    // The others have left room for a move, and a connection for an ordinary table, which needs no room.
    fills.extend([Priority::Move; 4].map(read));
    until(&postgres, &format!("SELECT ({PAUSED}) >= 3")).await?;
    for priority in [Priority::Move, Priority::FirstSync] {
        let fill = tokio::time::timeout(LIMIT, begin_read(&follower, "small", "1", priority)).await??;
        assert_eq!(follower.read_to_end(fill).await?.shown(), ["1|1"]);
    }
    let held = "SELECT count(*) FROM pg_locks WHERE relation::regclass::text ~ '^t_'";
    let held: i64 = holder.query_one(held, &[]).await?.get(0);
    assert!(held <= ROOM / 2, "{held} locks");
    assert_eq!(holder.query_one(PAUSED, &[]).await?.get::<_, i64>(0), 3);

    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    for fill in fills {
        while !fill.is_finished() {
            follower.news().await?;
        }
        let parts = fill.await??;
        let rows = parts.iter().map(|part| if let FillPart::Rows(rows) = part { rows.len() } else { 0 });
        assert_eq!(rows.sum::<usize>(), 50);
    }
    let findings = doctor(&source_config(postgres.url())).await?;
    assert!(
        findings
            .iter()
            .any(|it| it.severity == Severity::Note && it.fix.contains("max_locks_per_transaction"))
    );
    Ok(())
}

async fn a_commit_between_two_slices_is_not_vouched_for(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start_with_ranges(options).await?;
    let holder = postgres.connect().await?;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
    let fill = begin_read(&follower, "t", "7", Priority::Move).await?;
    until(&postgres, &format!("SELECT ({PAUSED}) = 1")).await?;
    postgres.execute("UPDATE t SET owner = 7 WHERE id IN (0, 99)").await?;
    follower.news().await?;
    holder.batch_execute("SELECT pg_advisory_unlock(1)").await?;
    let filled = follower.read_to_end(fill).await?;
    assert_eq!(filled.shown(), ["99|7"]);
    let commit = follower.changes[0].0.position;
    assert!(filled.visible_through < commit && commit < filled.watermark);
    Ok(())
}

async fn slices_have_each_row_once_however_the_table_is_partitioned(options: PostgresOptions) -> Result<()> {
    let as_text = "concat(chr(65 + n % 26 + n / 26 % 2 * 32), ''', (', n)";
    let listed = format!("format('IN (%L, %L)', {as_text}, 'z' || n)");
    let by_day = "format('FROM (%L) TO (%L)', date '2023-01-01' + 2 * n, date '2023-01-02' + 2 * n)";
    let pairs = "format('FROM (%s, %s) TO (%s, %s)', n / 3 - 9, n % 3, (n + 1) / 3 - 9, (n + 1) % 3)";
    let open_ended = "format('FROM (%s) TO (%s)', coalesce(nullif(n, 0)::text, 'MINVALUE'), n + 1)";
    let with_policy =
        "CREATE ROLE app; ALTER TABLE t OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY";
    for (id, key, method, bound, value, last) in [
        (
            "text",
            "(id)",
            "LIST (id)",
            &*listed,
            &*format!("CASE n % 3 WHEN 0 THEN {as_text} ELSE 'z' || n END"),
            "",
        ),
        ("date", "(id)", "RANGE (id)", by_day, "date '2022-12-25' + n", with_policy),
        ("int", "(id, owner)", "RANGE (id, owner)", pairs, "n / 3 - 12", ""),
        ("numeric", "(id) DEFERRABLE", "RANGE (id)", open_ended, "n * 0.75 - 5", ""),
    ] {
        println!("by {method} of {id}");
        let postgres = Postgres::start_with(with_little_room(options.clone())).await?;
        let table = format!("CREATE TABLE t (id {id}, owner int, PRIMARY KEY {key}) PARTITION BY {method}");
        postgres
            .execute(&format!("{table}; {INDEXES}; CREATE TABLE t_rest PARTITION OF t DEFAULT; {last}"))
            .await?;
        partition(&postgres, 100, bound).await?;
        postgres
            .execute(&format!("INSERT INTO t SELECT {value}, n % 3 FROM generate_series(0, 219) n"))
            .await?;
        // Planning fails if it has locked more than a slice.
        let guard = format!(
            "CREATE FUNCTION guard() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
              RETURN 1 / (count(*) <= {ROOM} / 6 OR current_setting('application_name') <> 'sharedview')::int FROM pg_catalog.pg_locks
                WHERE pid = pg_backend_pid() AND relation::regclass::text ~ '^public.t_' AND relation <> ALL (
                  SELECT inhrelid FROM pg_inherits WHERE inhparent = 'public.t'::regclass); END $$;
            DO $$ BEGIN FOR n IN 0..99 LOOP
              EXECUTE format('CREATE STATISTICS guard_%s ON (owner + guard()) FROM t_%1$s', n);
            END LOOP; END $$"
        );
        postgres.execute(&guard).await?;
        let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
        follower.join("t").await?;
        let all = "SELECT ARRAY(SELECT concat(id, '|', owner) COLLATE \"C\" FROM t ORDER BY 1)";
        let all: Vec<String> = postgres.connect().await?.query_one(all, &[]).await?.get(0);
        assert_eq!(follower.scan("t").await?, all);
        let ids = Vec::from_iter(all.iter().map(|row| row.split_once('|').unwrap().0));
        assert_eq!(follower.read("t", &[0], &ids).await?.shown(), all);

        let table = follower.table("t");
        let by_owner =
            Arrangement { table: table.id, by: KeySpec([(1, KeyForm::Verbatim)].into_iter().collect()) };
        let scan = follower.opened.session.scan_keys(table, by_owner).await?;
        let mut owners = Vec::from_iter(follower.read_to_end(scan).await?.rows.iter().map(show));
        owners.sort();
        assert_eq!(owners, ["~|0", "~|1", "~|2"]);
    }
    Ok(())
}

async fn a_read_that_cannot_be_sliced_is_refused_until_the_doctors_setting_is_made(
    options: PostgresOptions,
) -> Result<()> {
    let table = format!("CREATE TABLE t (id int PRIMARY KEY, owner int) PARTITION BY HASH (id); {INDEXES}");
    let (mut postgres, mut follower) = start(with_little_room(options), &table).await?;
    follower.join("t").await?;
    assert_eq!(follower.scan("t").await?, [""; 0]);
    // The table outgrows the room while it is followed.
    partition(&postgres, 80, "format('WITH (MODULUS 80, REMAINDER %s)', n)").await?;
    postgres.execute("INSERT INTO t VALUES (1, 1)").await?;
    follower.news().await?;
    follower.opened.session.join(name("t")).await?;
    follower.news().await?;
    // The engine may go by its earlier count for a second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let said = refusal(follower.scan("t").await.map_err(|error| error.downcast().unwrap()));
    assert!(said.contains("can take 405 locks") && said.contains("max_locks_per_transaction = 64"), "{said}");
    assert_eq!(follower.read("t", &[0], &["1"]).await?.shown(), ["1|1"]);

    let findings = doctor(&source_config(postgres.url())).await?;
    let finding = findings.iter().find(|it| it.problem.contains("405 locks")).unwrap();
    assert!(finding.severity == Severity::Warning && said.ends_with(&finding.fix));
    follower.stop(&postgres).await?;
    postgres.set("max_locks_per_transaction", 64);
    postgres.restart().await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("t").await?;
    assert_eq!(follower.scan("t").await?, ["1|1"]);
    Ok(())
}
