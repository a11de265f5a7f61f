//! Scans are visible, and an operator can refuse them.

use anyhow::ensure;
use sv_testbed::eventually;

use crate::client::PATIENCE;
use crate::program::run;
use crate::{TASKS, World, ids, many_tasks};

const LABELS: &str =
    "CREATE TABLE labels (id int PRIMARY KEY, name text); INSERT INTO labels VALUES (1, 'red')";
const SCAN: &str = "length(title) > 4";

fn first_sync(table: &str, filter: &str) -> String {
    let encoded: String = filter.bytes().map(|byte| format!("%{byte:02X}")).collect();
    format!("table={table}&where={encoded}&offset=-1")
}

async fn comes_to(world: &World, series: &str, is_wanted: impl Fn(f64) -> bool) {
    let check = async || {
        let value = world.engine.metric(series).await?;
        ensure!(is_wanted(value), "it is {value}");
        Ok(())
    };
    eventually(series, PATIENCE, check).await.unwrap()
}

#[tokio::test]
async fn explain_and_the_metrics_name_the_tables_that_are_scanned() {
    let world = World::new(&format!("{TASKS}; {LABELS}; {}", many_tasks(3..=500)), &[]).await;
    let explain = |filter: &str| {
        run(&["explain", "--database-url", &world.postgres.url(), "--table", "tasks", "--where", filter]).1
    };
    let by_labels = "id IN (SELECT id FROM labels WHERE length(name) = 3)";
    assert!(explain(SCAN).contains(r#"this query scans "public"."tasks""#), "{}", explain(SCAN));
    assert!(explain(by_labels).contains(r#"this query scans "public"."labels""#), "{}", explain(by_labels));
    assert!(!explain("id = 1").contains("this query scans"));

    for filter in ["id = 1", "false", SCAN, "length(title) > 5", by_labels] {
        assert_eq!(world.shape(&first_sync("tasks", filter)).await.status, 200, "{filter}");
    }
    let of = |name: &str, table: &str| format!(r#"sharedview_scan_{name}{{table="public.{table}"}}"#);
    comes_to(&world, &of("subscriptions", "labels"), |count| count == 1.0).await;
    assert_eq!(world.engine.metric(&of("subscriptions", "tasks")).await.unwrap(), 2.0);
    comes_to(&world, &of("work_microseconds_total", "tasks"), |work| work > 0.0).await;

    // This ends every subscription to the table.
    world.sql("TRUNCATE tasks").await;
    comes_to(&world, "sharedview_scan_subscriptions", |count| count == 0.0).await;
}

/// To find the rows that come due, the source reads the table by that column.
#[tokio::test]
async fn a_time_filter_on_an_unindexed_column_is_refused_as_a_scan() {
    let tables = ["bare", "allowed", "indexed"]
        .map(|name| format!("CREATE TABLE {name} (id int PRIMARY KEY, due timestamptz)"));
    let schema = format!("{}; CREATE INDEX ON indexed (due)", tables.join("; "));
    let world = World::new(&schema, &["--refuse-scans", "--allow-scan", "allowed"]).await;
    let due = |table| first_sync(table, "id = 1 AND due < now()");
    let refusal = world.shape(&due("bare")).await;
    assert!(refusal.status == 400 && refusal.text().contains("would scan all of"), "{refusal:?}");
    for table in ["allowed", "indexed"] {
        assert_eq!(world.shape(&due(table)).await.status, 200, "{table}");
    }
}

#[tokio::test]
async fn an_operator_can_refuse_scans_except_of_chosen_tables() {
    let world =
        World::new(&format!("{TASKS}; {LABELS}"), &["--refuse-scans", "--allow-scan", "labels"]).await;
    for shape in [
        "table=tasks&offset=-1".to_owned(),
        first_sync("tasks", SCAN),
        first_sync("tasks", &format!("id = 1 OR {SCAN}")),
        first_sync("labels", &format!("id IN (SELECT id FROM tasks WHERE {SCAN})")),
    ] {
        let refusal = world.shape(&shape).await;
        assert!(refusal.status == 400 && refusal.text().contains("would scan all of"), "{refusal:?}");
    }
    assert_eq!(world.engine.metric("sharedview_source_reads_total").await.unwrap(), 0.0);

    for (shape, wanted) in [
        ("table=labels&offset=-1".to_owned(), &[1][..]),
        (first_sync("tasks", &format!("id IN (1, 2) AND {SCAN}")), &[2]),
        (first_sync("tasks", "id IN (SELECT id FROM labels)"), &[1]),
        (first_sync("tasks", "false"), &[]),
    ] {
        assert_eq!(ids(&world.shape(&shape).await.messages()), wanted, "{shape}");
    }
}
