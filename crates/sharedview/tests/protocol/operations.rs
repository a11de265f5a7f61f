//! What an operator uses: metrics, the status page, and the commands that work on a database.

use anyhow::ensure;
use base64::prelude::{BASE64_STANDARD, Engine as _};
use sv_testbed::{Engine, Postgres, PostgresOptions, eventually};

use crate::client::{Client, PATIENCE};
use crate::program::run;
use crate::{TASKS, World, ids, options};

/// Postgres keeps the empty temporary schemas of past sessions for reuse. A function in one would be counted.
const LEFT_BEHIND: &str =
    "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)
    + (SELECT count(*) FROM pg_event_trigger) + (SELECT count(*) FROM pg_proc WHERE oid >= 16384)
    + (SELECT count(*) FROM pg_namespace WHERE oid >= 16384 AND nspname !~ '^pg_(toast_)?temp_')
    + (SELECT count(*) FROM pg_roles WHERE rolname ~ '^sharedview')";

async fn left_behind(postgres: &Postgres) -> i64 {
    postgres.connect().await.unwrap().query_one(LEFT_BEHIND, &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn the_status_page_needs_the_secret_and_the_documented_metrics_exist() {
    let world = World::new(TASKS, &["--secret", "sixteen:bytes:long"]).await;
    let asked = world.client.get("/status?secret=sixteen:bytes:long").await;
    assert!(asked.status == 401 && asked.header("www-authenticate").starts_with("Basic"), "{asked:?}");
    for (pair, status) in [("me:", 401), ("me:sixteen", 401), ("me:sixteen:bytes:long", 200)] {
        let client = world.client.with("authorization", format!("Basic {}", BASE64_STANDARD.encode(pair)));
        assert_eq!(client.get("/status").await.status, status, "{pair}");
    }
    let shape = "table=tasks&secret=sixteen:bytes:long";
    let mut page = world.shape(&format!("{shape}&offset=-1")).await;
    // The first poll may find the change in the store, which is a catch-up and not a delivery.
    for title in ["caught up", "delivered"] {
        world.sql(&format!("UPDATE tasks SET title = '{title}'")).await;
        page = world.poll(shape, &page).await;
    }
    world.sql("TRUNCATE tasks").await;
    assert_eq!(world.poll(shape, &page).await.status, 409);

    let document = include_str!("../../../../docs/configuration.md");
    let always = document.split("\n### ").find(|part| part.starts_with("On the status page")).unwrap();
    let names: Vec<_> = always.split(['`', '{']).filter(|word| word.starts_with("sharedview_")).collect();
    assert!(names.len() > 12);
    let exported = async || {
        let (_, text) = world.engine.get("/metrics").await?;
        for name in &names {
            ensure!(text.contains(&format!("# TYPE {name} ")), "no {name}");
        }
        Ok(())
    };
    eventually("the metrics", PATIENCE, exported).await.unwrap();
    let delivery =
        async |part| world.engine.metric(&format!("sharedview_delivery_seconds_{part}")).await.unwrap();
    let mean = delivery("sum").await / delivery("count").await;
    assert!(0.0 < mean && mean < PATIENCE.as_secs_f64(), "{mean}");
}

#[tokio::test]
async fn explain_needs_no_engine_and_leaves_nothing_behind() {
    let postgres = Postgres::start().await.unwrap();
    let schema = "CREATE TYPE rank AS ENUM ('low', 'high'); CREATE TABLE keyless (id int);
        CREATE TABLE reports (boss int, person int, rank rank, PRIMARY KEY (boss, person)) PARTITION BY HASH (boss)";
    postgres.execute(&format!("{TASKS}; {schema}")).await.unwrap();
    let url = postgres.url();
    let explain = |more: &[&str]| run(&[&["explain", "--database-url", &url, "--table"], more].concat());

    let filter = "owner IN (SELECT person FROM reports WHERE boss = $1 AND rank > 'low')";
    let (succeeded, said) = explain(&["tasks", "--where", filter, "--param", "7"]);
    println!("{said}");
    assert!(succeeded && said.contains("(\"boss\") = 7") && said.contains("through view"));
    let index = said.lines().find(|line| line.contains("CREATE INDEX")).unwrap();
    postgres.execute(index).await.unwrap();
    assert!(!explain(&["tasks", "--where", filter, "--param", "7"]).1.contains("CREATE INDEX"));
    for (arguments, advice) in [
        (&["missing"][..], "does not exist"),
        (&["keyless"], "ADD PRIMARY KEY"),
        (&["tasks", "--where", "colour = 1"], "colour"),
    ] {
        let (succeeded, said) = explain(arguments);
        assert!(!succeeded && said.contains(advice), "{said}");
    }
    assert_eq!(left_behind(&postgres).await, 0);
}

#[tokio::test]
async fn a_role_that_owns_nothing_syncs_after_the_printed_sql_and_uninstall_removes_it_all() {
    let postgres = Postgres::start().await.unwrap();
    let role = "CREATE ROLE reader LOGIN PASSWORD 'p'; GRANT SELECT ON tasks TO reader";
    postgres.execute(&format!("{TASKS}; {role}")).await.unwrap();
    let url = format!("postgres://reader:p@{}", postgres.url().split_once('@').unwrap().1);
    let doctor = || run(&["doctor", "--database-url", &url]);
    let (ready, said) = doctor();
    assert!(!ready);
    let folder = tempfile::tempdir().unwrap();
    let installer = folder.path().join("installer.sql").display().to_string();
    let short = run(&["doctor", "--database-url", &url, "--installer", &installer]).1;
    assert!(
        short.contains(&format!("\n\\include '{installer}'\n")) && short.contains("--   GRANT USAGE"),
        "{short}"
    );
    assert!(short.lines().count() < 100 && said.contains(&std::fs::read_to_string(&installer).unwrap()));
    // As psql would, but for ALTER SYSTEM, which cannot share a string with anything else.
    let sql = said.lines().filter(|line| !line.starts_with("error:") && !line.starts_with("ALTER SYSTEM"));
    postgres.execute(&sql.collect::<Vec<_>>().join("\n")).await.unwrap();
    assert!(doctor().0, "{}", doctor().1);

    let mut engine = Engine::start_with(options(&["--database-url", &url])).await.unwrap();
    let client = Client::new(engine.port());
    assert_eq!(ids(&client.get("/v1/shape?table=tasks&offset=-1").await.messages()), [1, 2]);
    // A table that the doctor did not see.
    postgres
        .execute("CREATE TABLE later (id int PRIMARY KEY); GRANT SELECT ON later TO reader")
        .await
        .unwrap();
    let sync = || client.get("/v1/shape?table=later&offset=-1");
    let refusal: serde_json::Value = serde_json::from_str(sync().await.text()).unwrap();
    let (_, fix) = refusal["errors"]["table"][0].as_str().unwrap().split_once("as a superuser:").unwrap();
    postgres.execute(fix).await.unwrap();
    let page = sync().await;
    postgres.execute("INSERT INTO later VALUES (3)").await.unwrap();
    let news = client.get(&format!("/v1/shape?table=later&live=true&{}", page.place())).await;
    assert_eq!(ids(&news.messages()), [3]);

    let uninstall = || run(&["uninstall", "--database-url", &postgres.url()]);
    assert!(uninstall().1.contains("stop it first"));
    engine.stop().await.unwrap();
    let removed = async || {
        let (succeeded, said) = uninstall();
        ensure!(succeeded, said);
        Ok(())
    };
    eventually("the slot to be free", PATIENCE, removed).await.unwrap();
    assert_eq!(left_behind(&postgres).await, 0);
    postgres
        .execute("UPDATE tasks SET title = 'still writable'; ALTER TABLE tasks ADD more int")
        .await
        .unwrap();
}

/// The walsender fails on it at every attempt, even after the row has been deleted.
#[tokio::test]
async fn a_value_that_postgres_cannot_stream_costs_a_refetch_and_not_the_engine() {
    for encoding in ["SQL_ASCII", "WIN1252"] {
        let initdb_arguments = vec![format!("--encoding={encoding}"), "--locale=C".into()];
        let postgres =
            Postgres::start_with(PostgresOptions { initdb_arguments, ..Default::default() }).await.unwrap();
        postgres.execute(TASKS).await.unwrap();
        let engine = Engine::start_with(options(&["--database-url", &postgres.url()])).await.unwrap();
        let world = World { client: Client::new(engine.port()), engine, postgres };
        world.sql("CREATE TABLE other (id int PRIMARY KEY)").await;
        let first = world.shape("table=tasks&offset=-1").await;
        let bystander = world.shape("table=other&offset=-1").await;
        world.sql(r"INSERT INTO other VALUES (7); INSERT INTO tasks VALUES (3, 1, E'\x81')").await;
        world.sql("DELETE FROM tasks WHERE id > 1").await;
        let refetched = async || {
            ensure!(world.poll("table=tasks", &first).await.status == 409, "{encoding}");
            let again = world.shape("table=tasks&offset=-1").await;
            ensure!(again.status == 200 && ids(&again.messages()) == [1], "{again:?}");
            Ok(())
        };
        eventually("a refetch", PATIENCE, refetched).await.unwrap();
        let went_on = async || {
            let page = world.poll("table=other", &bystander).await;
            assert_ne!(page.status, 409, "another table's client refetches");
            ensure!(page.status == 200 && ids(&page.messages()) == [7], "{page:?}");
            Ok(())
        };
        eventually("the other table's change", PATIENCE, went_on).await.unwrap();
    }
}
