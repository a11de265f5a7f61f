//! The engine must stop no subscription. A publication `FOR ALL TABLES` takes in the engine's own tables, and a subscriber
//! stops at a table that it lacks. In the engine's own database, a subscription finds rows by a table's replica identity.

use anyhow::Result;
use sv_model::{Catalog, Position};
use sv_ports::{Anchor, ReplicatedTime, Source};
use sv_postgres::{Describer, PostgresSource, Severity, doctor};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, ROLES, Role, dumpable, name, refusal, set_up, source_config, start, until};

on_each_version!(
    the_engine_stops_no_subscriber_unasked_and_the_documented_remedy_lasts,
    nor_one_that_reads_from_a_standby,
    an_upgrade_waits_until_subscribers_have_its_new_table_and_column,
    a_table_keeps_the_identity_by_which_a_subscription_finds_its_rows,
    a_later_subscription_gets_that_identity_back,
    a_replicated_transactions_time_is_kept_until_the_slot_has_passed_it,
    a_subscriber_that_began_from_a_full_dump_goes_on,
    so_does_one_from_an_earlier_releases_dump,
    a_publishers_engine_changes_none_of_a_subscribers_records_but_the_shapes,
    columns_with_no_equality_become_text_and_the_history_goes_on,
);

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

/// Makes the schema look like version 35, beside a publication of all tables.
const AS_RELEASED: &str = "COMMENT ON SCHEMA sharedview IS 'Installed by sharedview: version 35, checksum 0';
    DROP TABLE sharedview.key_choices CASCADE; ALTER TABLE sharedview.watched DROP key_indexes;
    CREATE PUBLICATION everything FOR ALL TABLES";

/// Runs the SQL with which the engine refuses to upgrade.
async fn prepare_for_upgrade(publisher: &Postgres, subscriber: &Postgres) -> Result<()> {
    let said = refusal(PostgresSource::new(source_config(publisher.url()))?.open(false).await);
    let statements_after = |words| said.split_once(words).unwrap().1.rsplit_once(';').unwrap().0;
    subscriber.execute(statements_after("subscriber, run: ").split_once("; --").unwrap().0).await?;
    publisher.execute(statements_after("run here: ")).await
}

/// The primary has no sign of such a subscriber, so the publication alone must make the engine ask.
async fn nor_one_that_reads_from_a_standby(options: PostgresOptions) -> Result<()> {
    if options.version < 16 {
        return Ok(());
    }
    let postgres = Postgres::start_with(options).await?;
    let is_refused = async |words| {
        let said = refusal(PostgresSource::new(source_config(postgres.url()))?.open(false).await);
        let findings = doctor(&source_config(postgres.url())).await?;
        anyhow::Ok(
            said.contains(words)
                && findings[0].severity == Severity::Error
                && findings[0].fix.contains(words),
        )
    };
    postgres.execute("CREATE PUBLICATION everything FOR ALL TABLES").await?;
    assert!(is_refused("CREATE SCHEMA sharedview").await?);
    postgres.execute("CREATE SCHEMA sharedview").await?;
    Follower::open(&postgres.url(), Catalog::default()).await?.stop(&postgres).await?;

    // Since version 38 no upgrade has added a table or a column.
    postgres
        .execute("COMMENT ON SCHEMA sharedview IS 'Installed by sharedview: version 38, checksum 0'")
        .await?;
    Follower::open(&postgres.url(), Catalog::default()).await?.stop(&postgres).await?;
    postgres.execute(&format!("DROP PUBLICATION everything; {AS_RELEASED}")).await?;
    assert!(is_refused("on each Postgres subscriber, run").await?);
    Ok(())
}

async fn an_upgrade_waits_until_subscribers_have_its_new_table_and_column(
    options: PostgresOptions,
) -> Result<()> {
    let ((publisher, mut follower), subscriber) =
        tokio::try_join!(start(options.clone(), TABLE), Postgres::start_with(options))?;
    follower.join("t").await?;
    follower.stop(&publisher).await?;
    publisher.execute(AS_RELEASED).await?;
    let tables: String = publisher.connect().await?.query_one(documented_query(), &[]).await?.get(0);
    subscriber.execute(&format!("{TABLE}; {tables}")).await?;
    let subscribe = format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION everything", publisher.url());
    subscriber.execute(&format!("{subscribe} WITH (copy_data = false)")).await?;

    prepare_for_upgrade(&publisher, &subscriber).await?;
    let mut follower = Follower::open(&publisher.url(), Catalog::default()).await?;
    publisher.execute("CREATE TABLE keyless (n int NOT NULL UNIQUE)").await?;
    follower.join("keyless").await?;
    until(&publisher, "SELECT EXISTS (TABLE sharedview.key_choices)").await?;
    publisher.execute("UPDATE sharedview.watched SET bucket = bucket; INSERT INTO t VALUES (1)").await?;
    until(&subscriber, "SELECT EXISTS (TABLE t)").await
}

/// Each table's identity is an index. Only in `covered` does that have the columns of a primary key, which can stand in for it.
const BY_INDEX: &str = "CREATE TABLE keyless (n int NOT NULL); CREATE TABLE keyed (n int NOT NULL, id serial PRIMARY KEY);
    CREATE TABLE covered (n int PRIMARY KEY);
    CREATE TABLE parted (n int NOT NULL, id serial PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF parted DEFAULT;
    DO $$ DECLARE t text; BEGIN FOREACH t IN ARRAY '{keyless,keyed,covered,leaf}'::text[] LOOP
      EXECUTE format('CREATE UNIQUE INDEX %1$s_n ON %1$s (n); ALTER TABLE %1$s REPLICA IDENTITY USING INDEX %1$s_n', t);
    END LOOP; END $$";
const NEED_THEIR_INDEX: [&str; 3] = ["keyless", "keyed", "parted"];

/// Returns the publisher, its future subscriber, and the engine's URL for the latter.
async fn start_pair(options: PostgresOptions, role: Role) -> Result<(Postgres, Postgres, String)> {
    let options = options.set("wal_retrieve_retry_interval", "100ms");
    let (publisher, subscriber) =
        tokio::try_join!(Postgres::start_with(options.clone()), Postgres::start_with(options))?;
    publisher.execute(&format!("{BY_INDEX}; CREATE PUBLICATION app FOR ALL TABLES")).await?;
    let url = set_up(&subscriber, role, BY_INDEX).await?;
    Ok((publisher, subscriber, url))
}

async fn subscribe(publisher: &Postgres, subscriber: &Postgres) -> Result<()> {
    subscriber
        .execute(&format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION app", publisher.url()))
        .await?;
    until(subscriber, "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel").await
}

async fn await_update(publisher: &Postgres, subscriber: &Postgres, table: &str) -> Result<()> {
    publisher.execute(&format!("INSERT INTO {table} VALUES (1); UPDATE {table} SET n = 2")).await?;
    until(subscriber, &format!("SELECT EXISTS (SELECT FROM {table} WHERE n = 2)")).await
}

async fn a_table_keeps_the_identity_by_which_a_subscription_finds_its_rows(
    options: PostgresOptions,
) -> Result<()> {
    let (publisher, subscriber, url) = start_pair(options, Role::Superuser).await?;
    subscribe(&publisher, &subscriber).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    for table in NEED_THEIR_INDEX {
        let explained = Describer::open(&source_config(&url)).await?.table(&name(table)).await;
        assert!(refusal(explained).contains("subscription"));
        assert!(refusal(follower.opened.session.join(name(table)).await).contains("subscription"));
        await_update(&publisher, &subscriber, table).await?;
    }
    let findings = doctor(&source_config(&url)).await?;
    assert_eq!(findings.iter().filter(|it| it.problem.contains("a subscription")).count(), 3, "{findings:?}");
    follower.join("covered").await?;
    await_update(&publisher, &subscriber, "covered").await?;
    // This is the fix that the refusal gives.
    subscriber.execute("ALTER TABLE keyless ADD PRIMARY KEY (n)").await?;
    follower.join("keyless").await?;
    publisher.execute("DELETE FROM keyless").await?;
    until(&subscriber, "SELECT NOT EXISTS (TABLE keyless)").await
}

async fn a_later_subscription_gets_that_identity_back(options: PostgresOptions) -> Result<()> {
    for role in ROLES {
        let (publisher, subscriber, url) = start_pair(options.clone(), role).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join_all(&subscriber, &NEED_THEIR_INDEX).await?;
        let catalog = follower.catalog.clone();
        // The event triggers need no engine.
        let running = Some(follower).filter(|_| role == Role::Owner);
        subscribe(&publisher, &subscriber).await?;
        let updates = async {
            for table in NEED_THEIR_INDEX {
                await_update(&publisher, &subscriber, table).await?;
            }
            Ok(())
        };
        match running {
            Some(follower) => drop(tokio::try_join!(updates, await_departures(follower))?),
            None => {
                updates.await?;
                await_departures(Follower::open(&url, catalog).await?).await?;
            }
        }
    }
    Ok(())
}

async fn await_departures(mut follower: Follower) -> Result<Follower> {
    while !follower.catalog.tables.is_empty() {
        follower.next_news().await?;
    }
    Ok(follower)
}

async fn a_replicated_transactions_time_is_kept_until_the_slot_has_passed_it(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, "").await?;
    let mut times = Vec::new();
    for logged in 0..3 {
        follower.news().await?;
        let sent = Anchor { position: follower.position, xid: 7, committed_at: 8 };
        times.push(ReplicatedTime { sent, logged, last_local: 9 });
        if logged == 2 {
            follower.acknowledge(&postgres, times[0].sent.position).await?;
        }
        assert!(follower.opened.session.keep_time(times[logged as usize]).await?);
    }
    let undone = Anchor { position: Position(1 << 60), ..times[0].sent };
    assert!(!follower.opened.session.keep_time(ReplicatedTime { sent: undone, ..times[0] }).await?);
    assert_eq!(follower.news().await?, [""; 0]);
    follower.stop(&postgres).await?;
    let follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    let mut kept = follower.opened.session.kept_times().await?;
    kept.sort_by_key(|it| it.logged);
    assert_eq!(kept, times[1..]);
    Ok(())
}

/// It has the rows of the engine's tables, and compares every column to find one that the publisher changes.
async fn a_subscriber_that_began_from_a_full_dump_goes_on(options: PostgresOptions) -> Result<()> {
    subscribe_from_a_full_dump(options, false).await
}

/// The copy has the types of SQL schema 35, and no engine runs there to upgrade them.
async fn so_does_one_from_an_earlier_releases_dump(options: PostgresOptions) -> Result<()> {
    subscribe_from_a_full_dump(options, true).await
}

const EARLIER_TYPES: &str =
    "ALTER TABLE sharedview.judged ALTER snapshot TYPE pg_snapshot USING snapshot::pg_snapshot;
    ALTER TABLE sharedview.inferred ALTER migration TYPE json USING migration::json;
    ALTER TABLE sharedview.facts ALTER message TYPE json USING message::json";

async fn subscribe_from_a_full_dump(options: PostgresOptions, is_upgraded: bool) -> Result<()> {
    let ((publisher, follower), subscriber) =
        tokio::try_join!(start(dumpable(options.clone()), TABLE), Postgres::start_with(options))?;
    follower.stop(&publisher).await?;
    let rows = "INSERT INTO sharedview.facts VALUES ('times', '{}'), ('shapes', '[]');
        INSERT INTO sharedview.inferred VALUES (1, '{}')";
    publisher.execute(rows).await?;
    match is_upgraded {
        true => publisher.execute(&format!("{EARLIER_TYPES}; {AS_RELEASED}")).await?,
        false => publisher.execute("CREATE PUBLICATION everything FOR ALL TABLES").await?,
    }
    let copy = format!("pg_dump --no-privileges --no-owner | psql -p {}", subscriber.port());
    assert_eq!(publisher.shell(&copy).await?, [""; 0]);
    let subscribe = format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION everything", publisher.url());
    subscriber.execute(&format!("{subscribe} WITH (copy_data = false, disable_on_error)")).await?;
    if is_upgraded {
        prepare_for_upgrade(&publisher, &subscriber).await?;
        Follower::open(&publisher.url(), Catalog::default()).await?;
    }

    let changes = "DELETE FROM sharedview.facts; DELETE FROM sharedview.inferred;
        UPDATE sharedview.judged SET timeline = NULL; INSERT INTO t VALUES (1)";
    publisher.execute(changes).await?;
    until(&subscriber, "SELECT EXISTS (TABLE t) OR NOT subenabled FROM pg_subscription").await?;
    let client = subscriber.connect().await?;
    assert_eq!(client.query("TABLE t", &[]).await?.len(), 1, "the subscription has stopped");

    let keyless = "SELECT oid::regclass::text FROM pg_class WHERE relnamespace = 'sharedview'::regnamespace
        AND relkind = 'r' AND relreplident = 'f'";
    for table in client.query(keyless, &[]).await? {
        let compare = format!("SELECT 1 FROM (TABLE {0} UNION TABLE {0}) rows", table.get::<_, &str>(0));
        client.execute(&compare, &[]).await?;
    }
    Ok(())
}

/// A copy has its publisher's rows in the engine's tables, where an engine of its own may rely on them.
async fn a_publishers_engine_changes_none_of_a_subscribers_records_but_the_shapes(
    options: PostgresOptions,
) -> Result<()> {
    let ((publisher, mut follower), subscriber) =
        tokio::try_join!(start(dumpable(options.clone()), TABLE), Postgres::start_with(options))?;
    follower.join("t").await?;
    follower.news().await?;
    follower.stop(&publisher).await?;
    let rows = "INSERT INTO sharedview.facts VALUES ('times', '{}'), ('shapes', '[]'); CREATE PUBLICATION everything FOR ALL TABLES";
    publisher.execute(rows).await?;
    let copy = format!("pg_dump --no-privileges --no-owner | psql -p {}", subscriber.port());
    assert_eq!(publisher.shell(&copy).await?, [""; 0]);
    let subscribe = format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION everything", publisher.url());
    subscriber.execute(&format!("{subscribe} WITH (copy_data = false)")).await?;
    let client = subscriber.connect().await?;
    let records = async || {
        let sql = "SELECT ARRAY(SELECT f::text FROM sharedview.followed f UNION ALL SELECT w::text FROM sharedview.watched w
            UNION ALL SELECT history FROM sharedview.facts ORDER BY 1)";
        anyhow::Ok(client.query_one(sql, &[]).await?.get::<_, Vec<String>>(0))
    };
    let mut expected = records().await?;
    expected.retain(|it| it != "shapes");
    assert!(expected.len() > 2, "{expected:?}");

    let changes = "UPDATE sharedview.followed SET premises = NULL; DELETE FROM sharedview.watched;
        DELETE FROM sharedview.facts; INSERT INTO t VALUES (1)";
    publisher.execute(changes).await?;
    until(&subscriber, "SELECT EXISTS (TABLE t)").await?;
    assert_eq!(records().await?, expected);
    Ok(())
}

async fn columns_with_no_equality_become_text_and_the_history_goes_on(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    follower.join("t").await?;
    let mut identity = follower.stop(&postgres).await?;
    for (written_by, is_copy) in [("pg_current_xact_id()::xid", false), ("'3'", true)] {
        let earlier = format!(
            "{EARLIER_TYPES};
            UPDATE sharedview.judged SET written_by = {written_by};
            COMMENT ON SCHEMA sharedview IS 'version 35, checksum 0'"
        );
        postgres.execute(&earlier).await?;
        let upgraded = Follower::open(&postgres.url(), Catalog::default()).await?.stop(&postgres).await?;
        assert_eq!(upgraded != identity, is_copy);
        identity = upgraded;
        let compare =
            ["judged", "inferred", "facts"].map(|it| format!("SELECT DISTINCT * FROM sharedview.{it}"));
        postgres.execute(&compare.join(";")).await?;
    }
    Ok(())
}
