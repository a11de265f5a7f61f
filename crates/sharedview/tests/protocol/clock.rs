//! The engine's catalog has a table for `now()`, which Postgres has not.

use anyhow::ensure;
use sv_testbed::{Engine, Postgres, PostgresOptions, eventually};

use crate::client::{Client, PATIENCE};
use crate::unusual_values::encoded;
use crate::{TASKS, World, ids, options};

const SHARES: &str =
    "CREATE TABLE shares (id int PRIMARY KEY, ends timestamptz); CREATE TABLE unsynced (id int)";
const UNEXPIRED: &str = "table=shares&where=ends%3Enow()";

/// Checks that a client of `now()` gets the change that follows these commands, and does not refetch.
async fn goes_on_after(sql: &str) {
    let initdb_arguments = vec!["--encoding=SQL_ASCII".into(), "--locale=C".into()];
    let postgres =
        Postgres::start_with(PostgresOptions { initdb_arguments, ..Default::default() }).await.unwrap();
    postgres.execute(&format!("{TASKS}; {SHARES}")).await.unwrap();
    let engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await.unwrap();
    let world = World { client: Client::new(engine.port()), engine, postgres };
    world.shape("table=tasks&offset=-1").await;
    let first = world.shape(&format!("{UNEXPIRED}&offset=-1")).await;
    world.sql(sql).await;
    world.sql("INSERT INTO shares VALUES (7, 'infinity')").await;
    let went_on = async || {
        let page = world.poll(UNEXPIRED, &first).await;
        assert_ne!(page.status, 409);
        ensure!(page.status == 200 && ids(&page.messages()) == [7], "{page:?}");
        Ok(())
    };
    eventually("the change", PATIENCE, went_on).await.unwrap();
}

#[tokio::test]
async fn the_clock_does_not_keep_a_value_that_cannot_be_streamed_from_being_skipped() {
    goes_on_after(r"INSERT INTO tasks VALUES (3, 1, E'\x81'); INSERT INTO unsynced VALUES (1)").await;
}

#[tokio::test]
async fn the_local_time_is_refused_unless_its_zone_is_named() {
    let postgres = Postgres::start().await.unwrap();
    let expired = "SET timezone = 'Asia/Tokyo';
        CREATE TABLE passes (id int PRIMARY KEY, at timestamptz, ends timestamp, day date);
        INSERT INTO passes SELECT n, at, at, at FROM generate_series(1, 2) n,
          LATERAL (SELECT now() + (2 * n - 3) * interval '1 hour' AS at) it";
    postgres.execute(expired).await.unwrap();
    let engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await.unwrap();
    let world = World { client: Client::new(engine.port()), engine, postgres };
    let get = async |filter: &str| {
        let filter = encoded(filter);
        world.shape(&format!("table=passes&offset=-1&where={filter}")).await
    };
    for filter in [
        "ends > now()",
        "now() - ends < interval '1 hour'",
        "coalesce(at, ends) > now()",
        "ends > localtimestamp",
        "ends > now()::timestamp",
        "day >= now()",
        "day >= current_date",
        "at::date = date(now())",
        "at > date_trunc('day', now())",
        "now() < date '2100-01-01'",
    ] {
        let page = get(filter).await;
        assert!(page.status == 400 && page.text().contains("name the zone"), "{filter}: {page:?}");
    }
    for filter in ["at > now()", "ends > now() AT TIME ZONE 'UTC' + interval '9 hours'"] {
        assert_eq!(ids(&get(filter).await.messages()), [2], "{filter}");
    }
}

#[tokio::test]
async fn a_filter_that_depends_on_the_zone_is_refused_for_as_long_as_the_database_is_not_in_utc() {
    let postgres = Postgres::start_with(PostgresOptions::default().set("timezone", "AEST-10")).await.unwrap();
    postgres.execute(&format!("{SHARES}; INSERT INTO shares VALUES (1, '2027-01-05 00:00Z')")).await.unwrap();
    let engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await.unwrap();
    let mut world = World { client: Client::new(engine.port()), engine, postgres };
    // The two have one plan.
    let [local, absolute] = ["2027-01-05", "2027-01-05 00:00Z"]
        .map(|time| format!("table=shares&where={}", encoded(&format!("ends >= '{time}'"))));
    let first = world.shape(&format!("{local}&offset=-1")).await;
    assert!(first.status == 400 && first.text().contains("AEST-10"), "{first:?}");
    let kept = world.shape(&format!("{absolute}&offset=-1")).await;
    assert_eq!(kept.messages()[0]["value"]["ends"], "2027-01-05 00:00:00+00");

    for (utc, other) in [
        ("'UTC'", "ALTER DATABASE postgres SET timezone = 'JST-9'"),
        ("0", "ALTER DATABASE postgres RESET timezone"),
        ("'GMT'", "ALTER ROLE postgres SET timezone = 'JST-9'"),
    ] {
        world.sql(&format!("ALTER DATABASE postgres SET timezone = {utc}")).await;
        // The engine's sessions then begin under that setting, which hides the server's from them.
        if other.contains("RESET") {
            world.engine.restart().await.unwrap();
        }
        let served = async || {
            let page = world.shape(&format!("{local}&offset=-1")).await;
            ensure!(page.status == 200 && ids(&page.messages()) == [1], "{page:?}");
            Ok(page)
        };
        let page = eventually("an answer", PATIENCE, served).await.unwrap();
        let mut events = world.client.events(&format!("/v1/shape?{local}"), &page).await;
        events.may_keep_alive = true;
        world.sql(other).await;
        events.rest().await;
        assert_eq!(world.poll(&local, &page).await.status, 400);
        assert_eq!(world.shape(&format!("{absolute}&{}", kept.place())).await.status, 200);
    }
}

#[tokio::test]
async fn the_zone_of_the_engines_role_or_url_is_never_taken_for_the_servers() {
    let (superuser, plain) =
        ("ALTER ROLE postgres SET timezone = 'UTC'", "ALTER ROLE plain SET timezone = 'UTC'");
    let named = format!("{plain}; ALTER DATABASE postgres SET timezone = 'UTC'");
    for ([zone, of_log], sql, url_options, refusal) in [
        (["JST-9", "UTC"], superuser, "", Some("JST-9")),
        (["JST-9", "JST-9"], "", "?options=-c%20TimeZone%3DUTC", Some("JST-9")),
        (["UTC", "JST-9"], superuser, "", None),
        (["JST-9", "UTC"], plain, "", Some("ALTER DATABASE")),
        (["JST-9", "UTC"], &named, "", None),
    ] {
        let settings = PostgresOptions::default().set("timezone", zone).set("log_timezone", of_log);
        let postgres = Postgres::start_with(settings).await.unwrap();
        postgres.execute(SHARES).await.unwrap();
        let url = if sql.contains("plain") { postgres.admit("plain").await.unwrap() } else { postgres.url() };
        postgres.execute(sql).await.unwrap();
        let engine = Engine::start_with(options(&["--database-url", &(url + url_options)])).await.unwrap();
        let world = World { client: Client::new(engine.port()), engine, postgres };
        let filter = encoded("ends >= '2027-01-05'");
        let page = world.shape(&format!("table=shares&offset=-1&where={filter}")).await;
        let is_right =
            refusal.map_or(page.status == 200, |it| page.status == 400 && page.text().contains(it));
        assert!(is_right, "{zone}, {sql}: {page:?}");
    }
}

#[tokio::test]
async fn the_zone_of_a_role_that_writes_counts_and_that_of_one_that_only_reads_does_not() {
    let roles = "CREATE ROLE app LOGIN; GRANT INSERT ON shares TO app; ALTER ROLE app SET timezone = 'AEST-10';
        CREATE ROLE analyst LOGIN; GRANT SELECT ON shares TO analyst; ALTER ROLE analyst SET timezone = 'JST-9'";
    let world = World::new(&format!("{SHARES}; {roles}"), &[]).await;
    let request = format!("table=shares&offset=-1&where={}", encoded("ends >= '2027-01-05'"));
    let first = world.shape(&request).await;
    let remedy = "ALTER ROLE app IN DATABASE postgres SET timezone = 'UTC'";
    assert!(first.status == 400 && first.text().contains("AEST-10 for the role app"), "{first:?}");
    assert!(first.text().contains(remedy), "{first:?}");
    for (sql, status) in [
        (remedy, 200),
        ("GRANT UPDATE (ends) ON shares TO analyst", 400),
        ("ALTER ROLE analyst NOLOGIN", 200),
    ] {
        world.sql(sql).await;
        let answered = async || {
            let page = world.shape(&request).await;
            ensure!(page.status == status, "{page:?}");
            Ok(())
        };
        eventually(sql, PATIENCE, answered).await.unwrap();
    }
}

#[tokio::test]
async fn a_filter_has_the_zone_of_a_new_session_whatever_another_connection_sets() {
    let world = World::new(SHARES, &[]).await;
    let application = world.postgres.connect().await.unwrap();
    application.batch_execute("SET timezone = 'JST-9'").await.unwrap();
    let rows = "INSERT INTO shares VALUES (1, '2027-01-05 01:00'), (2, '2027-01-05 10:00')";
    application.batch_execute(rows).await.unwrap();
    let filter = "ends >= '2027-01-05'";
    let select = format!("SELECT array_agg(id ORDER BY id)::text FROM shares WHERE {filter}");
    for (session, rows) in [(application, "{1,2}"), (world.postgres.connect().await.unwrap(), "{2}")] {
        assert_eq!(session.query_one(&select, &[]).await.unwrap().get::<_, &str>(0), rows);
    }
    let page = world.shape(&format!("table=shares&offset=-1&where={}", encoded(filter))).await;
    assert_eq!(ids(&page.messages()), [2]);
}

#[tokio::test]
async fn now_is_refused_with_a_table_for_as_long_as_replication_can_write_to_it() -> anyhow::Result<()> {
    use crate::shape_changes::{file_of, rows, user};

    let (publisher, postgres) = (Postgres::start().await?, Postgres::start().await?);
    let tables = "CREATE TABLE notes (id int PRIMARY KEY); CREATE TABLE copies (id int PRIMARY KEY);
        CREATE TABLE passes (id int PRIMARY KEY, until timestamptz); INSERT INTO passes VALUES (1, now() + '1 day')";
    publisher.execute(&format!("{tables}; CREATE PUBLICATION p FOR TABLE notes")).await?;
    let copying = "CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.copies VALUES (NEW.id); RETURN NEW; END';
        CREATE TRIGGER copy AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION copy(); ALTER TABLE notes ENABLE ALWAYS TRIGGER copy";
    postgres.execute(&format!("{tables}; {copying}")).await?;
    let guarded = |table| {
        format!(
            "shapes.{table} = {{ table = '{table}', where = 'id IN (SELECT p.id FROM passes p WHERE p.until > now())' }}\n"
        )
    };
    let (_file, flags) =
        file_of(&(["notes", "copies", "passes"].map(guarded).concat() + "shapes.all.table = 'notes'"))?;
    let mut engine = sv_testbed::Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    let answers = async |engine: &sv_testbed::Engine, shape: &str, status: u16| {
        sv_testbed::eventually(shape, crate::client::PATIENCE, async || {
            let page = user(engine).get(&format!("/v1/shapes/{shape}?offset=-1")).await;
            anyhow::ensure!(
                page.status == status && (status == 200 || page.text().contains("replication writes")),
                "{}",
                page.text()
            );
            Ok(page)
        })
        .await
    };
    let (notes, copies) = (answers(&engine, "notes", 200).await?, answers(&engine, "copies", 200).await?);
    let url = publisher.url();
    postgres
        .execute(&format!("CREATE SUBSCRIPTION s CONNECTION '{url}' PUBLICATION p WITH (copy_data = false)"))
        .await?;
    answers(&engine, "notes", 400).await?;

    // No list names the table that the trigger writes to, so only the write itself shows it.
    let mut events = user(&engine).events("/v1/shapes/copies?", &copies).await;
    publisher.execute("INSERT INTO notes VALUES (1)").await?;
    assert_eq!(events.rest().await, [0; 0]);
    for _ in 0..2 {
        answers(&engine, "copies", 400).await?;
        answers(&engine, "passes", 200).await?;
        assert_eq!((rows(&engine, "passes").await?, rows(&engine, "all").await?), (vec![1], vec![1]));
        engine.restart().await?;
    }

    postgres.execute("DROP SUBSCRIPTION s").await?;
    answers(&engine, "notes", 200).await?;
    assert_eq!(rows(&engine, "copies").await?, [1]);
    assert_eq!(user(&engine).get(&format!("/v1/shapes/notes?{}", notes.place())).await.status, 409);
    Ok(())
}
