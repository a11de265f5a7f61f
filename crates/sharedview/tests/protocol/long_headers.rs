//! The two headers that grow with a query: its schema and its ticket.

use serde_json::Value;

use crate::{TASKS, World};

#[tokio::test]
async fn a_long_schema_goes_in_the_body_only_for_a_client_that_asks() {
    let columns: String = (1..250).map(|n| format!(", customer_billing_field_{n} varchar(255)")).collect();
    let schema = format!(
        "{TASKS}; CREATE TABLE wide (id int PRIMARY KEY{columns}); INSERT INTO wide SELECT generate_series(1, 50)"
    );
    let world = World::new(&schema, &[]).await;
    // The first body is streamed, and the second is whole.
    for (offset, rows) in [("-1", 50), ("now", 0)] {
        let plain = world.shape(&format!("table=wide&offset={offset}")).await;
        let page = world.shape(&format!("table=wide&offset={offset}&schema_in_body=true")).await;
        assert!(!page.headers.contains_key("electric-schema"));
        let wrapped: Value = serde_json::from_str(page.text()).unwrap();
        assert_eq!(
            wrapped["schema"],
            serde_json::from_str::<Value>(plain.header("electric-schema")).unwrap()
        );
        assert_eq!(
            wrapped["body"].as_array().unwrap().iter().filter(|it| it["key"].is_string()).count(),
            rows
        );
    }
    let narrow = world.shape("table=tasks&offset=-1&schema_in_body=true").await;
    assert!(narrow.headers.contains_key("electric-schema"));
}

#[tokio::test]
async fn a_long_ticket_goes_in_the_body_only_for_a_client_that_asks() {
    let world = World::new(TASKS, &["--secret", "sixteen-bytes-long", "--ticket-lifetime", "5m"]).await;
    for (bytes, asks, is_in_body) in [(12_000, true, true), (12_000, false, false), (10, true, false)] {
        for offset in ["-1", "now"] {
            let shape = format!("table=tasks&offset={offset}&where=title=$1&params[1]={}", "x".repeat(bytes));
            let url = format!("{shape}&secret=sixteen-bytes-long&ticket_for=ada&schema_in_body={asks}");
            let page = world.shape(&url).await;
            let body: Value = serde_json::from_str(page.text()).unwrap();
            let has_ticket = body["ticket"].as_str().is_some_and(|ticket| ticket.starts_with("300000."));
            assert_eq!((has_ticket, body["body"].is_array()), (is_in_body, is_in_body));
            assert_eq!(page.headers.contains_key("sharedview-ticket"), !is_in_body);
        }
    }
}

#[tokio::test]
async fn no_ticket_is_too_long_for_a_frame() {
    let world = World::new(TASKS, &["--secret", "sixteen-bytes-long", "--ticket-lifetime", "5m"]).await;
    for (kib, status) in [(52, 200), (55, 400)] {
        let shape = format!("table=tasks&offset=-1&where=title=$1&params[1]={}", "x".repeat(kib << 10));
        let page = world.shape(&format!("{shape}&secret=sixteen-bytes-long&ticket_for=ada")).await;
        assert_eq!((page.status, page.text().contains("52 KiB")), (status, status == 400), "{}", page.text());
    }
}
