//! A table that the operator has left out of the doctor's SQL stays out, whatever the doctor is run for later.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, doctor, install_sql};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, admit, name, obey_doctor, refusal, until, url_as};

on_each_version!(
    a_withheld_table_is_not_offered_again_but_a_new_one_is,
    an_upgrade_offers_no_table,
    an_upgrade_does_not_report_an_admitted_table_as_withheld,
    a_lost_schema_or_publication_changes_nothing_about_what_is_synced,
);

async fn a_withheld_table_is_not_offered_again_but_a_new_one_is(options: PostgresOptions) -> Result<()> {
    // Either of a table's two lines withholds it.
    for deleted in ["GRANT", "admit"] {
        let postgres = Postgres::start_with(options.clone()).await?;
        postgres.execute("CREATE ROLE engine LOGIN PASSWORD 'password'").await?;
        let config = Config::new(url_as(&postgres, "engine"));
        for round in 1..=2 {
            let tables = format!(
                "CREATE TABLE open{round} (id int PRIMARY KEY); CREATE TABLE salaries{round} (id int PRIMARY KEY)"
            );
            postgres.execute(&tables).await?;
            for finding in doctor(&config).await? {
                let kept = finding
                    .fix
                    .lines()
                    .filter(|it| !(it.contains(&format!("salaries{round}")) && it.contains(deleted)));
                postgres.execute(&Vec::from_iter(kept).join("\n")).await?;
            }
        }
        let outdated = "COMMENT ON SCHEMA sharedview IS 'version 35, checksum 0'; COMMENT ON TABLE sharedview.admitted IS NULL";
        for (change, role) in [
            ("", "engine"),
            (outdated, "engine"),
            ("CREATE ROLE second LOGIN PASSWORD 'password'", "second"),
            (&install_sql(&config).await?, "engine"),
        ] {
            postgres.execute(change).await?;
            let url = url_as(&postgres, role);
            obey_doctor(&postgres, &url).await?;
            obey_doctor(&postgres, &url).await?;
            let mut follower = Follower::open(&url, Catalog::default()).await?;
            for round in 1..=2 {
                follower.join(&format!("open{round}")).await?;
                let withheld = follower.opened.session.join(name(&format!("salaries{round}"))).await;
                assert!(refusal(withheld).contains("the engine may not"));
            }
            follower.stop(&postgres).await?;
        }
    }
    Ok(())
}

async fn an_upgrade_offers_no_table(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let url = admit(&postgres).await?;
    // Without the publication, this is a database on which the engine has yet to run.
    let changes = "CREATE TABLE salaries (id int PRIMARY KEY); DROP PUBLICATION sharedview;
        COMMENT ON SCHEMA sharedview IS 'version 35, checksum 0'";
    postgres.execute(changes).await?;
    obey_doctor(&postgres, &url).await?;
    obey_doctor(&postgres, &url).await?;
    let follower = Follower::open(&url, Catalog::default()).await?;
    assert!(refusal(follower.opened.session.join(name("salaries")).await).contains("may not read"));
    Ok(())
}

async fn an_upgrade_does_not_report_an_admitted_table_as_withheld(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE TABLE unused (id int PRIMARY KEY)").await?;
    let url = admit(&postgres).await?;
    let changes = "CREATE TABLE salaries (id int PRIMARY KEY);
        COMMENT ON SCHEMA sharedview IS 'version 35, checksum 0'";
    postgres.execute(changes).await?;
    let findings = doctor(&Config::new(url)).await?;
    let unpublished = findings.iter().find_map(|it| it.problem.strip_prefix("the engine may not publish "));
    assert_eq!(unpublished, Some("public.salaries"));
    Ok(())
}

async fn a_lost_schema_or_publication_changes_nothing_about_what_is_synced(
    options: PostgresOptions,
) -> Result<()> {
    let joins_after = async |loss: &str| {
        let postgres = Postgres::start_with(options.clone()).await?;
        let tables = "CREATE TABLE tasks (id int PRIMARY KEY); CREATE TABLE former (id int PRIMARY KEY);
            CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE part PARTITION OF events DEFAULT";
        postgres.execute(tables).await?;
        let url = admit(&postgres).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        for table in ["tasks", "events", "former"] {
            follower.join(table).await?;
        }
        let withhold = "CREATE TABLE salaries (id int PRIMARY KEY); SELECT sharedview.note_offered();
            ALTER PUBLICATION sharedview DROP TABLE former";
        postgres.execute(withhold).await?;
        until(&postgres, "SELECT relreplident = 'd' FROM pg_class WHERE relname = 'former'").await?;
        follower.stop(&postgres).await?;
        postgres.execute(loss).await?;
        obey_doctor(&postgres, &url).await?;
        let follower = Follower::open_after_lost_publication(&url).await?;
        let mut joined = Vec::new();
        for table in ["tasks", "events", "former", "salaries"] {
            joined.extend(follower.opened.session.join(name(table)).await.is_ok().then_some(table));
        }
        anyhow::Ok(joined)
    };
    let (schema, publication) = tokio::try_join!(
        joins_after("DROP SCHEMA sharedview CASCADE"),
        joins_after("DROP PUBLICATION sharedview")
    )?;
    assert_eq!([schema, publication], [["tasks", "events"]; 2]);
    Ok(())
}
