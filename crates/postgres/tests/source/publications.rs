//! The engine needs `REPLICA IDENTITY FULL`, under which a publication that leaves out a column makes Postgres
//! refuse every update and delete. The application's writes must go on, whoever else replicates its tables.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, doctor};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, name, refusal, remedy_for, start, url_as};

on_each_version!(
    a_table_is_refused_if_its_whole_rows_would_break_another_publication,
    a_table_leaves_when_a_later_command_would_break_its_writes,
    without_event_triggers_the_monitor_puts_the_identity_back,
);

const TABLES: &str = "CREATE SCHEMA s; CREATE TABLE t (id int PRIMARY KEY, a int, b int);
    CREATE TABLE p (id int PRIMARY KEY, a int, b int) PARTITION BY RANGE (id);
    CREATE TABLE s.part PARTITION OF p DEFAULT;
    INSERT INTO t VALUES (1, 1, 1); INSERT INTO p VALUES (1, 1, 1);
    CREATE PUBLICATION inserts FOR TABLE t (id) WITH (publish = 'insert');
    CREATE PUBLICATION harmless FOR TABLE t WHERE (id > 0) WITH (publish = 'truncate')";
const WRITES: &str = "UPDATE t SET a = a + 1; UPDATE p SET a = a + 1; DELETE FROM t WHERE id = 0";

/// Each table, and what makes the publication `other` leave out one of its columns.
fn conflicts(version: u32) -> Vec<(&'static str, String)> {
    let other = |tables: &str| format!("CREATE PUBLICATION other FOR {tables}");
    let add =
        |table: &str, kind: &str| format!("ALTER TABLE {table} ADD g int GENERATED ALWAYS AS (a) {kind}");
    let mut conflicts = vec![
        ("t", other("TABLE t (id, a)")),
        ("t", other("TABLE t") + "; ALTER PUBLICATION other SET TABLE t (id, a, b)"),
        ("p", other("TABLE s.part (id)")),
        ("p", other("TABLE p (id) WITH (publish_via_partition_root)")),
    ];
    if version >= 18 {
        conflicts.extend([
            ("t", format!("{}; {}", other("ALL TABLES"), add("t", "STORED"))),
            ("t", format!("{}; {}", add("t", "STORED"), other("TABLE t"))),
            ("p", format!("{}; {}", other("TABLES IN SCHEMA s"), add("p", "STORED"))),
        ]);
    }
    conflicts
}

async fn undo(postgres: &Postgres) -> Result<()> {
    let sql =
        "DROP PUBLICATION IF EXISTS other; ALTER TABLE t DROP IF EXISTS g; ALTER TABLE p DROP IF EXISTS g";
    postgres.execute(sql).await
}

async fn a_table_is_refused_if_its_whole_rows_would_break_another_publication(
    options: PostgresOptions,
) -> Result<()> {
    let conflicts = conflicts(options.version);
    let role = "CREATE ROLE engine LOGIN REPLICATION PASSWORD 'password'";
    let (postgres, follower) = start(options, &format!("{TABLES}; {role}")).await?;
    for (table, conflict) in conflicts {
        postgres.execute(&conflict).await?;
        let joined = follower.opened.session.join(name(table)).await;
        postgres.execute(WRITES).await?;
        assert!(refusal(joined).contains("the publication other"), "{conflict}");

        let findings = doctor(&Config::new(url_as(&postgres, "engine"))).await?;
        let harmful = format!("public.{table} REPLICA IDENTITY FULL");
        assert!(findings.iter().any(|found| found.problem.contains("the publication other")), "{conflict}");
        let is_warned = findings.iter().any(|found| found.problem.contains("subscriber"));
        assert_eq!(is_warned, conflict.contains("ALL TABLES"), "{conflict}");
        assert!(!findings.iter().any(|found| found.fix.contains(&harmful)), "{conflict}");
        undo(&postgres).await?;
    }
    Ok(())
}

async fn a_table_leaves_when_a_later_command_would_break_its_writes(options: PostgresOptions) -> Result<()> {
    let version = options.version;
    let (postgres, mut follower) = start(options, TABLES).await?;
    for (table, conflict) in conflicts(version) {
        follower.join("t").await?;
        follower.join("p").await?;
        // An `ALTER TABLE` holds the lock under which the trigger can change the identity.
        let is_refused = !conflict.ends_with("STORED");
        let remedy = if is_refused { remedy_for(&postgres, &conflict).await? } else { String::new() };
        postgres.execute(&format!("{remedy} {conflict}; {WRITES}")).await?;
        follower.news().await?;
        let remaining: Vec<_> = follower.catalog.tables.values().map(|table| &*table.name.name).collect();
        assert_eq!(remaining, [if table == "t" { "p" } else { "t" }], "{conflict}");
        undo(&postgres).await?;
    }
    if version >= 18 {
        // A new history begins with no table followed, and leaves them all in the publication.
        postgres.execute("SELECT sharedview.begin_new_history()").await?;
        postgres
            .execute(&format!("ALTER TABLE t ADD g int GENERATED ALWAYS AS (a) VIRTUAL; {WRITES}"))
            .await?;
    }
    Ok(())
}

async fn without_event_triggers_the_monitor_puts_the_identity_back(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let role = "CREATE ROLE engine LOGIN REPLICATION PASSWORD 'password';
        GRANT CREATE ON DATABASE postgres TO engine; ALTER TABLE t OWNER TO engine";
    postgres.execute(&format!("{TABLES}; {role}")).await?;
    let mut follower = Follower::open(&url_as(&postgres, "engine"), Catalog::default()).await?;
    follower.join("t").await?;
    postgres.execute("CREATE PUBLICATION other FOR TABLE t (id, a)").await?;
    assert_eq!(follower.next_news().await?, ["left"]);
    postgres.execute(WRITES).await
}
