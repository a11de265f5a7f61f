//! The doctor tells a schema that must be installed from one that the role only lacks the rights to.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, Severity, doctor};
use sv_testbed::{Postgres, PostgresOptions, eventually};

use crate::follower::{Follower, LIMIT, Role, dumpable, obey_doctor, set_up, start, url_as};

on_each_version!(
    a_second_role_is_prepared_beside_the_running_engine,
    the_doctor_does_not_drop_the_schema_of_a_running_engine,
    the_doctors_sql_is_enough_after_a_restore_without_privileges,
    the_tables_made_for_a_subscriber_are_replaced_once_nothing_feeds_them,
);

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE unused (id int PRIMARY KEY)";

async fn a_second_role_is_prepared_beside_the_running_engine(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let url = set_up(&postgres, Role::Admitted, TABLES).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.join("t").await?;
    postgres.execute("CREATE ROLE second LOGIN PASSWORD 'password'").await?;
    let url = url_as(&postgres, "second");
    obey_doctor(&postgres, &url).await?;
    postgres.execute("INSERT INTO t VALUES (1)").await?;
    assert_eq!(follower.news().await?, ["> 1"]);
    let identity = follower.stop(&postgres).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    assert_eq!(follower.opened.identity, identity);
    follower.join("unused").await?;
    follower.join("t").await?;
    assert_eq!(follower.scan("t").await?, ["1"]);
    Ok(())
}

async fn the_doctor_does_not_drop_the_schema_of_a_running_engine(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let url = set_up(&postgres, Role::Owner, TABLES).await?;
    let follower = Follower::open(&url, Catalog::default()).await?;
    let finding = doctor(&Config::new(postgres.url())).await?.remove(0);
    assert!(finding.severity == Severity::Error && !finding.fix.contains("DROP SCHEMA"));
    follower.stop(&postgres).await?;
    let finding = doctor(&Config::new(postgres.url())).await?.remove(0);
    assert!(finding.problem.contains("every client refetches") && finding.fix.contains("DROP SCHEMA"));
    Ok(())
}

async fn the_doctors_sql_is_enough_after_a_restore_without_privileges(
    options: PostgresOptions,
) -> Result<()> {
    let old = Postgres::start_with(dumpable(options.clone())).await?;
    let url = set_up(&old, Role::Admitted, TABLES).await?;
    Follower::open(&url, Catalog::default()).await?.join("t").await?;
    for rights in ["IN ROLE pg_read_all_data", ""] {
        let new = Postgres::start_with(dumpable(options.clone())).await?;
        new.execute(&format!("CREATE ROLE app; CREATE ROLE engine LOGIN PASSWORD 'password' {rights}"))
            .await?;
        assert_eq!(old.shell(&format!("pg_dump --no-privileges | psql -p {}", new.port())).await?, [""; 0]);
        let url = url_as(&new, "engine");
        obey_doctor(&new, &url).await?;
        // The first session only finds that the schema is another database's.
        eventually("a working session", LIMIT, async || {
            Follower::open(&url, Catalog::default()).await?.join("t").await
        })
        .await?;
    }
    Ok(())
}

async fn the_tables_made_for_a_subscriber_are_replaced_once_nothing_feeds_them(
    options: PostgresOptions,
) -> Result<()> {
    let ((old, _follower), new) =
        tokio::try_join!(start(options.clone(), TABLES), Postgres::start_with(options))?;
    let mut blocks = include_str!("../../../../docs/postgres.md").split("```");
    let documented = blocks.find_map(|block| block.strip_prefix("sql\n-- On the publisher:")).unwrap();
    let stand_ins: String = old.connect().await?.query_one(documented, &[]).await?.get(0);
    new.execute(&format!("{TABLES}; {stand_ins}")).await?;
    new.execute("CREATE TABLE labels (name text NOT NULL UNIQUE)").await?;
    let labels = sv_postgres::Describer::open(&Config::new(new.url()))
        .await?
        .table(&crate::follower::name("labels"))
        .await?;
    assert_eq!(labels.primary_key, [0]);
    old.execute("CREATE PUBLICATION moving FOR ALL TABLES").await?;
    new.execute(&format!(
        "CREATE SUBSCRIPTION moving CONNECTION '{}' PUBLICATION moving WITH (copy_data = false)",
        old.url()
    ))
    .await?;
    let findings = doctor(&Config::new(new.url())).await?;
    assert!(
        findings.iter().any(|it| it.severity == Severity::Error && it.problem.contains("subscription")),
        "{findings:?}"
    );
    assert!(Follower::open(&new.url(), Catalog::default()).await.is_err());
    new.execute("DROP SUBSCRIPTION moving").await?;
    Follower::open(&new.url(), Catalog::default()).await?.join("t").await
}
