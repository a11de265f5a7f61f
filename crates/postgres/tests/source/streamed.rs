//! Large transactions, which Postgres sends while they are in progress. Each history is read twice, once in blocks and
//! once whole, and the two must give the same events, once the changes of each whole transaction are sorted.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sv_model::{Catalog, Change, Key, Position, Slot, TableId};
use sv_ports::{CatalogEvent, SourceEvent};
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, name, show, source_config, until};

on_each_version!(
    aborts_savepoints_and_prepared_transactions,
    migrations_inside_and_beside,
    a_key_that_is_known_only_at_the_commit,
    a_reconnect_in_the_middle,
    a_commit_that_is_not_visible_yet,
    a_rolled_back_write_that_is_only_announced_makes_no_other_table_leave,
    a_rolled_back_write_that_is_only_announced_is_not_taken_for_the_next,
    a_table_that_joins_during_a_rolled_back_savepoint_loses_no_change,
    a_label_that_is_renamed_during_a_rolled_back_savepoint_is_not_printed,
    a_file_that_is_made_during_a_rolled_back_savepoint_does_not_cost_the_slot,
    a_replicated_transaction_is_marked_however_it_comes,
    only_what_a_subscription_can_have_written_is_asked_for_whole,
    random_interleavings,
    postgres_keeps_what_the_spool_cannot
);

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('sad', 'ok');
    CREATE TABLE t (id int PRIMARY KEY, a text); ALTER TABLE t ALTER a SET STORAGE EXTERNAL;
    CREATE TABLE u (id int PRIMARY KEY, m mood); CREATE TABLE unsynced (id int)";
/// Enough to have everything that its transaction has written so far sent in blocks.
const PADDING: &str = "INSERT INTO unsynced SELECT generate_series(1, 2000)";

fn insert(from: i32, to: i32) -> String {
    format!("INSERT INTO t SELECT n, 'x' FROM generate_series({from}, {to}) n")
}

fn inserted(ids: impl IntoIterator<Item = i32>) -> Vec<String> {
    ids.into_iter().map(|id| format!("> {id}|x")).collect()
}

async fn start(mut options: PostgresOptions) -> Result<(Postgres, Follower)> {
    options.settings.push(("max_prepared_transactions".into(), "8".into()));
    options.settings.push(("logical_decoding_work_mem".into(), "64kB".into()));
    let (postgres, mut follower) = crate::follower::start(options, SCHEMA).await?;
    follower.join("t").await?;
    follower.join("u").await?;
    Ok((postgres, follower))
}

/// A source that has found that it has no room for blocks, and so asks for whole transactions.
async fn source_without_room(postgres: &Postgres) -> Result<PostgresSource> {
    let source = PostgresSource::new(Config { spool_bytes: 1000, ..source_config(postgres.url()) })?;
    let error = Follower::take(&source, Catalog::default()).await?.end().await?;
    ensure!(error.contains("cannot keep the transactions"), "{error}");
    Ok(source)
}

/// Sorts a whole transaction's changes as the source must sort those of one that it gets in blocks.
fn sorted(changes: Vec<Change>, primary_keys: &BTreeMap<TableId, Vec<Slot>>) -> Vec<Change> {
    let key = |change: &Change| {
        let row = change.rows().next().unwrap();
        (change.table, Key::new(primary_keys[&change.table].iter().map(|slot| row.cell(*slot))))
    };
    let split = |change: Change| {
        let halves = [Change { new: None, ..change.clone() }, Change { old: None, ..change.clone() }];
        let moves = change.rows().count() == 2 && key(&halves[0]) != key(&halves[1]);
        if moves { halves.to_vec() } else { vec![change] }
    };
    let mut changes: Vec<_> = changes.into_iter().flat_map(split).collect();
    changes.sort_by_key(key);
    changes
}

/// Every event but progress, from the slot's start up to the first commit at or after `end`. Each transaction's
/// changes come last, and sorted. It also returns how many transactions the source sorted.
async fn events(source: &PostgresSource, catalog: &Catalog, end: Position) -> Result<(Vec<String>, usize)> {
    let mut opened = Follower::take(source, catalog.clone()).await?.opened;
    let (mut seen, mut position, mut sorted_count) = (Vec::new(), Position::default(), 0);
    let mut primary_keys: BTreeMap<_, _> =
        catalog.tables.iter().map(|(id, it)| (*id, it.primary_key.clone())).collect();
    let (mut first_writes, mut unsorted, mut presorted) = (BTreeMap::new(), Vec::new(), Vec::new());
    loop {
        for event in opened.events.next().await.unwrap()? {
            match event {
                SourceEvent::Progress(_) | SourceEvent::Clock(_) | SourceEvent::Found(_) => {}
                SourceEvent::Replicated => seen.push("replicated".into()),
                SourceEvent::Begin(anchor) => {
                    position = anchor.position;
                    seen.push(format!("{anchor:?}"));
                }
                SourceEvent::CatalogEvent(event) => {
                    if let CatalogEvent::Joined(table) | CatalogEvent::Altered(table, _) = &event {
                        primary_keys.insert(table.id, table.primary_key.clone());
                    }
                    seen.push(format!("{event:?}"));
                }
                SourceEvent::Change(change, written_at) => {
                    first_writes.entry(change.table).or_insert(written_at);
                    unsorted.push(change);
                }
                SourceEvent::Sorted(changes) => {
                    (first_writes, sorted_count) = (changes.first_writes().clone(), sorted_count + 1);
                    presorted = changes.read().try_concat().await?;
                }
                SourceEvent::Commit if position >= end => return Ok((seen, sorted_count)),
                SourceEvent::Commit => {
                    let changes = sorted(std::mem::take(&mut unsorted), &primary_keys);
                    seen.extend(
                        changes.into_iter().chain(presorted.drain(..)).map(|change| format!("{change:?}")),
                    );
                    seen.push(format!("commit {:?}", std::mem::take(&mut first_writes)));
                }
            }
        }
    }
}

/// Reads the whole history again in both ways. It fails if nothing in it is sent in blocks.
async fn compare(postgres: &Postgres, follower: Follower) -> Result<()> {
    compare_from(&Catalog::default(), postgres, follower).await
}

/// The same, if the slot has moved on to where this was the catalog.
async fn compare_from(catalog: &Catalog, postgres: &Postgres, follower: Follower) -> Result<()> {
    let end = follower.opened.session.head().await?;
    follower.opened.session.emit(None).await?;
    follower.stop(postgres).await?;
    let (in_blocks, sorted_count) =
        events(&PostgresSource::new(source_config(postgres.url()))?, catalog, end).await?;
    let (whole, _) = events(&source_without_room(postgres).await?, catalog, end).await?;
    assert!(sorted_count > 0, "no transaction was sorted before its commit");
    let difference = in_blocks.iter().zip(&whole).find(|(in_blocks, whole)| in_blocks != whole);
    assert_eq!((difference, in_blocks.len()), (None, whole.len()));
    Ok(())
}

async fn aborts_savepoints_and_prepared_transactions(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    let (writer, [a, b, c]) = (postgres.connect().await?, [0, 1000, 2000].map(|n| insert(n + 1, n + 1000)));
    let each_in_a_savepoint = "DO $$ BEGIN FOR n IN 1..3000 LOOP BEGIN
        INSERT INTO t VALUES (n, 'x'); PERFORM 1 / (n % 3); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$";
    // Each step is streamed before the next is written.
    for (steps, news) in [
        (vec![&*a, "COMMIT"], inserted(1..=1000)),
        (vec![&a, "ROLLBACK"], vec![]),
        (vec![PADDING, "COMMIT"], vec![]),
        (vec!["SAVEPOINT s", &a, "ROLLBACK TO s", "COMMIT"], vec![]),
        (vec![&a, "SAVEPOINT s", &c, "ROLLBACK TO s", &b, "COMMIT"], inserted(1..=2000)),
        (
            vec!["SAVEPOINT s; SAVEPOINT z", &b, "RELEASE z", &c, "ROLLBACK TO s", &a, "RELEASE s", "COMMIT"],
            inserted(1..=1000),
        ),
        (vec![each_in_a_savepoint, "COMMIT"], inserted((1..=3000).filter(|n| n % 3 != 0))),
        (vec![&a, "PREPARE TRANSACTION 'p'", "ROLLBACK PREPARED 'p'"], vec![]),
        (
            vec![&a, "SAVEPOINT s", &b, "ROLLBACK TO s; PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"],
            inserted(1..=1000),
        ),
    ] {
        writer.batch_execute("BEGIN").await?;
        for step in &steps {
            assert_eq!(follower.news().await?, [""; 0], "before {step}");
            writer.batch_execute(step).await?;
        }
        assert!(follower.news().await? == news, "{steps:?}");
        postgres.execute("TRUNCATE t").await?;
        follower.news().await?;
    }
    compare(&postgres, follower).await
}

async fn migrations_inside_and_beside(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    let (large, small) = (postgres.connect().await?, postgres.connect().await?);
    for (writer, sql, news) in [
        // A migration that is rolled back.
        (&large, "BEGIN; ALTER TABLE t ADD b int; INSERT INTO t VALUES (1, 'x', 1)", vec![]),
        (&large, PADDING, vec![]),
        (&large, "ROLLBACK", vec![]),
        (&small, "INSERT INTO t VALUES (1, 'x')", vec!["> 1|x"]),
        // One that is rolled back to a savepoint, and one that commits.
        (&large, "BEGIN; SAVEPOINT s; ALTER TABLE t DROP a; INSERT INTO t VALUES (2)", vec![]),
        (&large, PADDING, vec![]),
        (&large, "ROLLBACK TO s; INSERT INTO t VALUES (2, 'x'); ALTER TABLE t ADD b int", vec![]),
        (&large, "INSERT INTO t VALUES (3, 'x', 3)", vec![]),
        (&large, PADDING, vec![]),
        (&large, "COMMIT", vec!["Columns([])", "> 2|x", "> 3|x|3"]),
        (&small, "INSERT INTO t VALUES (4, 'x', 4)", vec!["> 4|x|4"]),
        // The table is altered after a block has announced it.
        (&large, "BEGIN; INSERT INTO u VALUES (1); SAVEPOINT s; INSERT INTO t VALUES (5)", vec![]),
        (&large, PADDING, vec![]),
        (&large, "ROLLBACK TO s", vec![]),
        (&small, "ALTER TABLE t ADD c int", vec!["Columns([])"]),
        (&small, "INSERT INTO t VALUES (5, 'x', 5, 5)", vec!["> 5|x|5|5"]),
        (&large, "COMMIT", vec!["> 1|~"]),
        (&small, "INSERT INTO t VALUES (6, 'x', 6, 6)", vec!["> 6|x|6|6"]),
        // A block is printed with the labels of its own time, and must not leave them in the walsender's cache.
        (&large, "BEGIN; INSERT INTO u VALUES (2, 'sad')", vec![]),
        (&small, "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", vec!["Columns([1])"]),
        (&large, PADDING, vec![]),
        (&small, "INSERT INTO u VALUES (3, 'blue')", vec!["> 3|blue"]),
        (&large, "ROLLBACK", vec![]),
        (
            &large,
            "BEGIN; ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'; INSERT INTO u VALUES (4, 'fine')",
            vec![],
        ),
        (&large, PADDING, vec![]),
        (&small, "INSERT INTO u VALUES (5, 'ok')", vec!["> 5|ok"]),
        (&large, "ROLLBACK", vec![]),
        (&large, "BEGIN; SAVEPOINT s; TRUNCATE t", vec![]),
        (&large, PADDING, vec![]),
        (&large, "ROLLBACK TO s; DELETE FROM t WHERE id = 6; COMMIT", vec!["6|x|6|6 >"]),
    ] {
        writer.batch_execute(sql).await?;
        assert_eq!(follower.news().await?, news, "{sql}");
    }
    compare(&postgres, follower).await
}

/// Changes are sorted as they arrive. These transactions first move their primary key, and then rename it.
async fn a_key_that_is_known_only_at_the_commit(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    postgres.execute("CREATE TABLE v (gone int, a int, id int PRIMARY KEY)").await?;
    follower.join("v").await?;
    let writer = postgres.connect().await?;
    let write = |id: &str| {
        format!(
            "INSERT INTO v (a, {id}) VALUES (1, 9), (2, 8); UPDATE v SET {id} = 7 WHERE a = 1; {PADDING}; \
             UPDATE v SET a = 3 WHERE a = 2; DELETE FROM v; {PADDING}"
        )
    };
    let expected = ["> ~|1|7", "~|1|7 >", "> ~|2|8", "~|2|8 > ~|3|8", "~|3|8 >", "> ~|1|9", "~|1|9 >"];
    for (migration, id) in [("ALTER TABLE v DROP gone", "id"), ("ALTER TABLE v RENAME id TO key", "key")] {
        writer.batch_execute(&format!("BEGIN; {migration}; {}", write(id))).await?;
        assert_eq!(follower.news().await?, [""; 0]);
        writer.batch_execute("COMMIT").await?;
        assert_eq!(follower.news().await?.last_chunk(), Some(&expected.map(String::from)), "{migration}");
    }
    compare(&postgres, follower).await
}

/// The new walsender spills what was written before the acknowledged position, and streams it only later. It then
/// sends no abort for the inner savepoint.
async fn a_reconnect_in_the_middle(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    let writer = postgres.connect().await?;
    let [kept, inner, outer] = [insert(1, 1000), insert(10_001, 20_000), insert(20_001, 22_000)];
    writer.batch_execute(&format!("BEGIN; {kept}; SAVEPOINT s; SAVEPOINT z; {inner}; RELEASE z")).await?;
    assert_eq!(follower.news().await?, [""; 0]);
    follower.acknowledge(&postgres, follower.position).await?;
    let catalog = follower.catalog.clone();
    follower.stop(&postgres).await?;

    let mut follower = Follower::open(&postgres.url(), catalog.clone()).await?;
    writer.batch_execute(&outer).await?;
    assert_eq!(follower.news().await?, [""; 0]);
    writer.batch_execute(&format!("ROLLBACK TO s; {}; COMMIT", insert(1001, 1002))).await?;
    let news = follower.news().await?;
    assert!(news == inserted(1..=1002), "{} changes", news.len());
    compare_from(&catalog, &postgres, follower).await
}

/// While a commit waits for a synchronous standby, its savepoints are still in progress in the commit log. There are
/// more of them than Postgres keeps in shared memory.
async fn a_commit_that_is_not_visible_yet(mut options: PostgresOptions) -> Result<()> {
    options.settings.push(("synchronous_standby_names".into(), "absent".into()));
    options.settings.push(("synchronous_commit".into(), "local".into()));
    let (postgres, mut follower) = start(options).await?;
    let writer = postgres.connect().await?;
    let savepoint = |n: i32| {
        let ending = if n % 2 == 0 { "" } else { "ROLLBACK TO s;" };
        format!("SAVEPOINT s; {}; {ending} RELEASE s;", insert(n, n))
    };
    let savepoints: String = (1..=200).map(savepoint).collect();
    writer.batch_execute(&format!("SET synchronous_commit = on; BEGIN; {savepoints} {PADDING}")).await?;
    let commit = tokio::spawn(async move { writer.batch_execute("COMMIT").await });
    until(&postgres, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'").await?;
    assert_eq!(follower.news().await?, inserted((1..=100).map(|n| 2 * n)));
    assert!(!commit.is_finished());
    Ok(())
}

/// Postgres cuts the block short at the savepoint's first write, and so forgets what others have committed since. It then
/// decodes `last_write` as if they had not.
async fn news_of_cut_block(
    options: PostgresOptions,
    meanwhile: impl AsyncFnOnce(&Postgres, &Catalog) -> Result<()>,
    last_write: &str,
) -> Result<Vec<String>> {
    let (postgres, mut follower) = start(options).await?;
    postgres.execute("CREATE TABLE w (id int PRIMARY KEY)").await?;
    follower.news().await?;
    let (catalog, writer) = (follower.catalog.clone(), postgres.connect().await?);
    follower.acknowledge(&postgres, follower.position).await?;
    follower.stop(&postgres).await?;
    writer.batch_execute("BEGIN; SAVEPOINT s; INSERT INTO u VALUES (1, 'sad')").await?;
    meanwhile(&postgres, &catalog).await?;
    writer.batch_execute(&format!("{PADDING}; ROLLBACK TO s; {last_write}; COMMIT")).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let first = Follower::take(&source, catalog.clone()).await?.news().await;
    if first.is_ok() { first } else { Follower::take(&source, catalog).await?.news().await }
}

async fn a_table_that_joins_during_a_rolled_back_savepoint_loses_no_change(
    options: PostgresOptions,
) -> Result<()> {
    let join = async |postgres: &Postgres, catalog: &Catalog| {
        let follower = Follower::open(&postgres.url(), catalog.clone()).await?;
        follower.opened.session.join(name("w")).await?;
        follower.stop(postgres).await.map(drop)
    };
    assert_eq!(news_of_cut_block(options, join, "INSERT INTO w VALUES (7)").await?, ["joined", "> 7"]);
    Ok(())
}

async fn a_label_that_is_renamed_during_a_rolled_back_savepoint_is_not_printed(
    options: PostgresOptions,
) -> Result<()> {
    let rename = async |postgres: &Postgres, _: &Catalog| {
        postgres.execute("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'").await
    };
    let news = news_of_cut_block(options, rename, "INSERT INTO u VALUES (2, 'fine')").await?;
    assert_eq!(news, ["Columns([1])", "> 2|fine"]);
    Ok(())
}

async fn a_file_that_is_made_during_a_rolled_back_savepoint_does_not_cost_the_slot(
    options: PostgresOptions,
) -> Result<()> {
    let truncate = async |postgres: &Postgres, _: &Catalog| postgres.execute("TRUNCATE w").await;
    let writes = format!("INSERT INTO w VALUES (1); {}", insert(1, 1));
    assert_eq!(news_of_cut_block(options, truncate, &writes).await?, inserted([1]));
    Ok(())
}

/// Postgres ends a block when it finds that it is decoding a savepoint that has been rolled back. It looks only when it
/// reads the catalog, as for a label that it has yet to print, which is after it has announced the table.
async fn news_of_backlog(postgres: &Postgres, follower: Follower, rolled_back: &str) -> Result<Vec<String>> {
    let catalog = follower.catalog.clone();
    follower.acknowledge(postgres, follower.position).await?;
    follower.stop(postgres).await?;
    let warming = "INSERT INTO v VALUES (1, 'sad', repeat('x', 10000)); INSERT INTO unsynced VALUES (1)";
    postgres.execute(warming).await?;
    let [before, after] = [1, 2].map(|id| insert(id, id));
    postgres
        .execute(&format!("BEGIN; {before}; SAVEPOINT s; {rolled_back}; ROLLBACK TO s; {after}; COMMIT"))
        .await?;
    let mut news = Follower::open(&postgres.url(), catalog).await?.news().await?;
    news.retain(|it| !it.contains("sad"));
    Ok(news)
}

/// Under a publication `FOR ALL TABLES`, every table that is not synced is like `v`.
async fn a_rolled_back_write_that_is_only_announced_makes_no_other_table_leave(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    postgres
        .execute(
            "CREATE TABLE v (id int PRIMARY KEY, m mood, a text); ALTER PUBLICATION sharedview ADD TABLE v",
        )
        .await?;
    follower.news().await?;
    let rolled_back = format!("INSERT INTO v VALUES (2, 'ok'); {PADDING}");
    assert_eq!(news_of_backlog(&postgres, follower, &rolled_back).await?, inserted(1..=2));
    Ok(())
}

/// Postgres spills the wide value, and so reports no abort, and does not announce `t` again.
async fn a_rolled_back_write_that_is_only_announced_is_not_taken_for_the_next(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    let parted = "CREATE TABLE v (id int PRIMARY KEY, m mood, a text) PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF v DEFAULT; ALTER TABLE v ALTER a SET STORAGE EXTERNAL";
    postgres.execute(parted).await?;
    follower.join("v").await?;
    let rolled_back = "INSERT INTO v VALUES (2, 'ok', repeat('x', 10000000))";
    assert_eq!(news_of_backlog(&postgres, follower, rolled_back).await?, inserted(1..=2));
    Ok(())
}

async fn random_interleavings(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    let mut writers = Vec::new();
    for _ in 0..4 {
        writers.push(postgres.connect().await?);
        writers[writers.len() - 1].batch_execute("BEGIN; SAVEPOINT s").await?;
    }
    let mut generator = StdRng::seed_from_u64(1);
    for step in 0..400 {
        let random = generator.random::<u64>();
        let (index, rows) = (random % 4, 1 << (random / 4 % 11));
        let (first, own) = (step * 10_000 + index, format!("id % 4 = {index} AND id % 7 = {}", step % 7));
        let insert = |value: &str, rows: u64| {
            format!("INSERT INTO t SELECT {first} + 4 * n, {value} FROM generate_series(1, {rows}) n")
        };
        let sql = match random / 44 % 12 {
            0 | 1 => insert("'x'", rows),
            // Postgres cannot stream a transaction in the middle of either of these, and spills it instead.
            2 => insert("repeat('y', 30000)", rows.min(4)),
            3 => insert("'z'", rows) + " ON CONFLICT (id) DO NOTHING",
            4 => format!("UPDATE t SET a = '{step}' WHERE {own}"),
            5 => format!("DELETE FROM t WHERE {own}"),
            6 => "SAVEPOINT s".into(),
            7 => "ROLLBACK TO s".into(),
            8 => "RELEASE s; SAVEPOINT s".into(),
            9 => PADDING.into(),
            10 => "COMMIT; BEGIN; SAVEPOINT s".into(),
            _ => format!("{}; BEGIN; SAVEPOINT s", if step % 2 == 0 { "COMMIT" } else { "ROLLBACK" }),
        };
        writers[index as usize].batch_execute(&sql).await?;
        if step % 4 == 0 {
            follower.news().await?;
        }
    }
    drop(writers);
    follower.news().await?;
    let mut rows = std::collections::BTreeSet::new();
    for (_, change) in &follower.changes {
        assert!(change.old.iter().all(|old| rows.remove(&show(old))));
        assert!(change.new.iter().all(|new| rows.insert(show(new))));
    }
    assert!(rows.len() > 1000 && Vec::from_iter(rows) == follower.scan("t").await?);
    compare(&postgres, follower).await
}

async fn postgres_keeps_what_the_spool_cannot(options: PostgresOptions) -> Result<()> {
    let (postgres, follower) = start(options).await?;
    let catalog = follower.catalog.clone();
    follower.acknowledge(&postgres, follower.position).await?;
    follower.stop(&postgres).await?;

    // Ten of these do not fit together, so this shows that a commit and an abort both give their room back.
    let source = PostgresSource::new(Config { spool_bytes: 100_000, ..source_config(postgres.url()) })?;
    let (mut follower, writer) = (Follower::take(&source, catalog.clone()).await?, postgres.connect().await?);
    for ending in ["ROLLBACK", "TRUNCATE t; COMMIT"].repeat(10) {
        writer.batch_execute(&format!("BEGIN; {}", insert(1, 1000))).await?;
        follower.news().await?;
        writer.batch_execute(ending).await?;
    }
    follower.news().await?;
    follower.acknowledge(&postgres, follower.position).await?;

    postgres.execute(&insert(1, 10_000)).await?;
    assert!(follower.end().await?.contains("over 100000 bytes"));
    drop(follower);
    assert!(Follower::take(&source, catalog).await?.news().await? == inserted(1..=10_000));
    Ok(())
}

async fn a_replicated_transaction_is_marked_however_it_comes(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    let applier = postgres.connect().await?;
    applier.batch_execute("SELECT pg_replication_origin_create('publisher')").await?;
    applier.batch_execute("SELECT pg_replication_origin_session_setup('publisher')").await?;
    for (first, last) in [(1, 1), (1001, 3000)] {
        applier.batch_execute(&insert(first, last)).await?;
        postgres.execute(&insert(-last, -first)).await?;
    }
    follower.news().await?;
    let before_reload = follower.opened.session.head().await?;
    follower.news().await?;
    follower.stop(&postgres).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let marked = async |end| {
        let (seen, sorted_count) = events(&source, &Catalog::default(), end).await?;
        anyhow::Ok((seen.iter().filter(|event| *event == "replicated").count(), sorted_count))
    };
    assert_eq!(marked(before_reload).await?, (2, 2));

    // The first block of this one names no origin, since it begins with a change to the catalog.
    applier.batch_execute(&format!("TRUNCATE unsynced; {}", insert(4001, 6000))).await?;
    let end = Position(postgres.end_of_log().await?);
    postgres.execute(&insert(2, 2)).await?;
    let error = marked(end).await.unwrap_err().to_string();
    assert!(error.contains("may have been replicated"), "{error}");
    assert_eq!(marked(end).await?, (3, 0));
    Ok(())
}

async fn only_what_a_subscription_can_have_written_is_asked_for_whole(
    options: PostgresOptions,
) -> Result<()> {
    let publisher = Postgres::start().await?;
    publisher.execute(&format!("{SCHEMA}; CREATE PUBLICATION p FOR TABLE u")).await?;
    let (postgres, mut follower) = start(options).await?;
    let url = publisher.url();
    postgres
        .execute(&format!("CREATE SUBSCRIPTION s CONNECTION '{url}' PUBLICATION p WITH (copy_data = false)"))
        .await?;
    follower.news().await?;
    follower.stop(&postgres).await?;
    let read_after = async |rows: &str, mark| {
        postgres.execute(&format!("{PADDING}; {rows}")).await?;
        let end = Position(postgres.end_of_log().await?);
        postgres.execute(&insert(mark, mark)).await?;
        events(&PostgresSource::new(source_config(postgres.url()))?, &Catalog::default(), end).await
    };
    let is_doubt = |error: anyhow::Error| error.to_string().contains("may have been replicated");

    let (seen, sorted_count) = read_after(&format!("INSERT INTO u VALUES (1); {}", insert(1, 1)), 2).await?;
    assert!(sorted_count == 1 && !seen.iter().any(|event| event == "replicated"));

    let trigger = "CREATE TRIGGER own BEFORE UPDATE ON u FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
        ALTER TABLE u ENABLE REPLICA TRIGGER own";
    postgres.execute(trigger).await?;
    assert!(read_after(&insert(3, 3), 4).await.is_err_and(is_doubt));
    postgres.execute("DROP TRIGGER own ON u").await?;
    read_after(&insert(5, 5), 6).await?;
    assert!(read_after("INSERT INTO u VALUES (2)", 7).await.is_err_and(is_doubt));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "may have been replicated")]
async fn known_issue_a_local_transaction_is_decoded_once_beside_another_tools_origin() {
    let (postgres, follower) = start(PostgresOptions::default()).await.unwrap();
    follower.stop(&postgres).await.unwrap();
    postgres.execute("SELECT pg_replication_origin_create('pglogical')").await.unwrap();
    postgres.execute(&format!("{PADDING}; {}", insert(1, 1))).await.unwrap();
    let end = Position(postgres.end_of_log().await.unwrap());
    postgres.execute(&insert(2, 2)).await.unwrap();
    let source = PostgresSource::new(source_config(postgres.url())).unwrap();
    events(&source, &Catalog::default(), end).await.unwrap();
}
