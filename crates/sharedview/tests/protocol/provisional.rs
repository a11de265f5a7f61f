//! What a stream does with the provisional offset of a subset.

use anyhow::ensure;
use serde_json::json;
use sv_testbed::eventually;

use crate::channel::{Channel, Transport, entry};
use crate::client::{PATIENCE, Page};
use crate::subsets::CARDS;
use crate::{TASKS, World, ids, many_tasks};

const CHANGES: &str = "table=tasks&log=changes_only";

async fn subset(world: &World) -> Page {
    let start = world.shape(&format!("{CHANGES}&offset=now")).await;
    world.shape(&format!("{CHANGES}&{}&subset__where=id=1", start.place())).await
}

/// A reply that this one overtook may have come from a node that had all these commits. The offset does not say so, and
/// the stream's node has yet to receive them, or has more of them than fit in a page.
#[tokio::test]
async fn the_next_response_has_all_that_any_node_may_have_read() {
    let world = World::new(TASKS, &["--page-bytes", "4KiB"]).await;
    for (round, live) in (1..).zip(["", "&live=true"]) {
        let reply = subset(&world).await;
        let (writer, first) = (world.postgres.connect().await.unwrap(), round * 10_000);
        for from in (first..first + 10_000).step_by(500) {
            writer.batch_execute(&many_tasks(from..=from + 499)).await.unwrap();
        }
        let page = world.shape(&format!("{CHANGES}&{}{live}", reply.place())).await;
        assert_eq!(ids(&page.messages()).len(), 10_000, "{live}");
    }
}

#[tokio::test]
async fn a_shape_that_joins_a_channel_with_it_is_sent_whole_rows() {
    let world = World::new(TASKS, &["--insecure"]).await;
    let shape = entry(0, &format!("/v1/shape?{CHANGES}"), &subset(&world).await);
    let open = json!({ "type": "open", "shapes": [shape] });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    channel.until(|channel, _| channel.members.contains(&0).then_some(())).await;

    world.sql("UPDATE tasks SET title = 'new' WHERE id = 2").await;
    let change = &channel.changes().await.changes[&0][0];
    assert_eq!(change["headers"]["operation"], "insert");
    assert_eq!(change["value"], json!({ "id": "2", "owner": "2", "title": "new" }));
}

/// An offset from before the handle began stands for any refetch that leaves the shape as it is.
#[tokio::test]
async fn after_a_refetch_a_subset_does_not_give_back_the_expired_handle() {
    let world = World::new(TASKS, &[]).await;
    let expired = subset(&world).await.header("electric-handle").to_owned();
    let refetch = world.shape(&format!("{CHANGES}&handle={expired}&offset=1_0")).await;
    assert_eq!(refetch.status, 409);
    let place = format!("offset=-1&handle={}&expired_handle={expired}", refetch.header("electric-handle"));
    let reply = world.shape(&format!("{CHANGES}&{place}&subset__where=id=1")).await;
    assert_eq!(reply.column("id"), ["1"]);
    assert_ne!(reply.header("electric-handle"), expired);
}

/// TanStack DB's progressive mode fails with a duplicate key if two subsets disagree about a row.
async fn assert_agreement(world: &World, shape: &str, place: &str, second_filter: &str) {
    let ask = async |place: &str, filter: &str| {
        world.shape(&format!("{shape}&{place}&subset__where={filter}")).await.column("title")
    };
    let before = ask(place, "id=297").await;
    world.sql("UPDATE cards SET title = 'new' WHERE id = 297").await;
    let is_applied = || async {
        ensure!(ask("offset=-1", "id=297").await == ["new"]);
        Ok(())
    };
    eventually("the write", PATIENCE, is_applied).await.unwrap();
    assert!(ask(place, second_filter).await == before, "two subsets disagree about a row");
}

#[tokio::test]
#[should_panic(expected = "two subsets disagree about a row")]
async fn known_issue_subsets_before_the_first_page_disagree() {
    assert_agreement(&World::new(CARDS, &[]).await, "table=cards", "offset=-1", "id=297").await;
}

#[tokio::test]
#[should_panic(expected = "two subsets disagree about a row")]
async fn known_issue_a_subset_that_needs_a_new_arrangement_disagrees_with_the_first_sync() {
    // A shape of so many keys is never searched for a subset that has an index of its own.
    let schema = format!(
        "{CARDS}; UPDATE cards SET rank = 9999 WHERE id = 297;
         INSERT INTO members SELECT 2, generate_series(0, 299); ANALYZE"
    );
    let world = World::new(&schema, &["--page-bytes", "4KiB"]).await;
    let shape = "table=cards&where=project+IN+(SELECT+project+FROM+members+WHERE+person=2)";
    let page = world.shape(&format!("{shape}&offset=-1")).await;
    assert_agreement(&world, shape, &page.place(), "rank=9999").await;
}
