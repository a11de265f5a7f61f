//! A publication `FOR ALL TABLES` takes in the engine's own tables, and a subscriber stops at a table that it lacks.

use anyhow::Result;
use sv_model::Catalog;
use sv_ports::Source;
use sv_postgres::PostgresSource;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, refusal, source_config, until};

on_each_version!(the_engine_stops_no_subscriber_unasked_and_the_documented_remedy_lasts);

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY)";

/// The query in the documents that prints the subscriber's tables.
fn documented_query() -> &'static str {
    let mut blocks = include_str!("../../../../docs/postgres.md").split("```");
    blocks
        .find_map(|block| block.strip_prefix("sql\n-- On the publisher"))
        .unwrap()
        .split_once('\n')
        .unwrap()
        .1
}

async fn the_engine_stops_no_subscriber_unasked_and_the_documented_remedy_lasts(
    options: PostgresOptions,
) -> Result<()> {
    let options = options.set("wal_retrieve_retry_interval", "100ms");
    let (publisher, subscriber) =
        tokio::try_join!(Postgres::start_with(options.clone()), Postgres::start_with(options))?;
    publisher.execute(&format!("{TABLE}; CREATE PUBLICATION everything FOR ALL TABLES")).await?;
    subscriber.execute(TABLE).await?;
    let subscribe = format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION everything", publisher.url());
    subscriber.execute(&subscribe).await?;

    let said = refusal(PostgresSource::new(source_config(publisher.url()))?.open(false).await);
    publisher.execute(said.split_once("first run: ").unwrap().1).await?;
    let mut follower = Follower::open(&publisher.url(), Catalog::default()).await?;
    let tables: String = publisher.connect().await?.query_one(documented_query(), &[]).await?.get(0);
    subscriber.execute(&tables).await?;
    subscriber.execute("ALTER SUBSCRIPTION s REFRESH PUBLICATION").await?;
    until(&subscriber, "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel").await?;

    follower.join("t").await?;
    publisher.execute("ALTER TABLE t REPLICA IDENTITY DEFAULT").await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("t").await?;
    publisher.execute("INSERT INTO t VALUES (1)").await?;
    until(&subscriber, "SELECT EXISTS (TABLE t)").await
}
