//! Queries that are accepted only because of a unique index.

use anyhow::ensure;
use sv_testbed::eventually;

use crate::client::PATIENCE;
use crate::unusual_values::encoded;
use crate::{World, ids};

#[tokio::test]
async fn an_open_stream_with_a_correlated_scalar_subquery_ends_when_its_key_is_no_longer_unique() {
    let schema = "CREATE TABLE members (id int PRIMARY KEY, team int, member int);
        CREATE UNIQUE INDEX by_member ON members (member);
        CREATE TABLE tasks (id int PRIMARY KEY, assignee int);
        INSERT INTO members VALUES (1, 1, 7), (2, 2, 8); INSERT INTO tasks VALUES (1, 7), (2, 8)";
    let world = World::new(schema, &["--statistics-interval", "100ms"]).await;
    let filter = "(SELECT team FROM members WHERE member = tasks.assignee) = 1";
    let shape = &format!("table=tasks&where={}", encoded(filter));
    let page = world.shape(&format!("{shape}&offset=-1")).await;
    assert_eq!(ids(&page.messages()), [1]);
    let mut events = world.client.events(&format!("/v1/shape?{shape}"), &page).await;
    events.may_keep_alive = true;
    world.sql("INSERT INTO tasks VALUES (3, 7)").await;
    assert_eq!(ids(&events.changes().await), [3]);

    world.sql("DROP INDEX by_member; INSERT INTO members VALUES (3, 3, 8)").await;
    assert!(events.rest().await.is_empty());
    let is_refused = async || {
        let next = world.poll(shape, &page).await;
        ensure!(next.status == 400 && next.text().contains("several rows"), "{next:?}");
        Ok(())
    };
    eventually("a refusal", PATIENCE, is_refused).await.unwrap();
}
