use anyhow::Result;
use sv_testbed::{Nats, NatsOptions, Postgres, PostgresOptions};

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

#[tokio::test]
async fn three_nats_servers_regain_a_quorum_through_proxies() -> Result<()> {
    let mut nats = Nats::start_with(3, NatsOptions { proxy_routes: true, ..Default::default() }).await?;
    nats.wipe(1)?;
    nats.restart(1).await?;
    nats.wait_until_ready().await
}
