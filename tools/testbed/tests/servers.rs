use anyhow::Result;
use sv_testbed::{Postgres, PostgresOptions};

async fn count(postgres: &Postgres) -> Result<i64> {
    Ok(postgres.connect().await?.query_one("SELECT count(*) FROM kept", &[]).await?.get(0))
}

#[tokio::test]
async fn postgres_keeps_commits_through_a_crash_and_a_lagging_replica_loses_them() -> Result<()> {
    let options = PostgresOptions { version: 15, tls: true, ..Default::default() };
    let mut postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE TABLE kept AS SELECT 1 AS id").await?;
    let mut replica = postgres.replica().await?;
    replica.stop().await;
    postgres.execute("INSERT INTO kept VALUES (2)").await?;
    postgres.pause();
    postgres.crash();
    postgres.restart().await?;
    assert_eq!(count(&postgres).await?, 2);
    postgres.fail_over_to(replica).await?;
    assert_eq!(count(&postgres).await?, 1);
    postgres.execute("INSERT INTO kept VALUES (3)").await
}
