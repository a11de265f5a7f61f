//! Queries that are accepted only because of a unique index.

use anyhow::ensure;
use sv_testbed::eventually;

use crate::client::PATIENCE;
use crate::unusual_values::encoded;
use crate::{World, ids};

#[tokio::test]
async fn an_open_query_with_a_correlated_scalar_subquery_ends_when_its_key_is_no_longer_unique() {
    let schema = "CREATE TABLE members (id int PRIMARY KEY, team int, member int, badge int);
        CREATE UNIQUE INDEX by_member ON members (member); CREATE UNIQUE INDEX by_badge ON members (badge);
        CREATE TABLE tasks (id int PRIMARY KEY, assignee int);
        INSERT INTO members VALUES (1, 1, 7), (2, 2, 8); INSERT INTO tasks VALUES (1, 7), (2, 8)";
    let world = World::new(schema, &["--statistics-interval", "100ms", "--heartbeat", "300ms"]).await;
    let shape = |key: &str| {
        let filter = format!("(SELECT team FROM members WHERE {key} = tasks.assignee) = 1");
        format!("table=tasks&where={}", encoded(&filter))
    };
    let page = world.shape(&format!("{}&offset=-1", shape("member"))).await;
    assert_eq!(ids(&page.messages()), [1]);
    let _keeps_it_open = world.client.events(&format!("/v1/shape?{}", shape("member")), &page).await;

    world.sql("DROP INDEX by_badge").await;
    let is_revised = async || {
        // A filter that has been accepted would be answered from its subscription.
        let fresh = format!("{}+AND+id%3C{}&offset=-1", shape("badge"), rand::random::<u32>());
        ensure!(world.shape(&fresh).await.status == 400);
        Ok(())
    };
    eventually("the other index to go", PATIENCE, is_revised).await.unwrap();
    world.sql("INSERT INTO tasks VALUES (3, 7)").await;
    let goes_on = async || {
        let next = world.poll(&shape("member"), &page).await;
        ensure!(next.status == 200 && ids(&next.messages()) == [3], "{next:?}");
        Ok(())
    };
    eventually("the change", PATIENCE, goes_on).await.unwrap();

    world.sql("DROP INDEX by_member; INSERT INTO members VALUES (3, 3, 8)").await;
    let is_refused = async || {
        let next = world.poll(&shape("member"), &page).await;
        ensure!(next.status == 400 && next.text().contains("several rows"), "{next:?}");
        Ok(())
    };
    eventually("a refusal", PATIENCE, is_refused).await.unwrap();
}
