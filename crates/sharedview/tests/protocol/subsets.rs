//! Electric's subsets are refused, and a client that loaded some from an earlier release must refetch.

use serde_json::json;

use crate::channel::{Channel, Transport, entry};
use crate::{TASKS, World, ids};

const CHANGES: &str = "table=tasks&log=changes_only";

#[tokio::test]
async fn every_form_of_subset_is_refused_and_streams_go_on() {
    let world = World::new(TASKS, &[]).await;
    let (first, now) =
        (world.shape("table=tasks&offset=-1").await, world.shape(&format!("{CHANGES}&offset=now")).await);
    for place in ["offset=-1", "offset=now", &first.place(), &now.place()] {
        for shape in ["table=tasks", CHANGES] {
            let path = format!("/v1/shape?{shape}&{place}");
            let mut replies = vec![world.client.request("POST", &path, "{}").await];
            for part in ["where=true", "where=", "order_by=id", "where_expr=1", "params=[]"] {
                replies.push(world.client.get(&format!("{path}&subset__{part}")).await);
            }
            for reply in replies {
                assert_eq!(reply.status, 400, "{reply:?}");
                for words in ["miss changes", "eager", "@sharedview/client/tanstack"] {
                    assert!(reply.text().contains(words), "{reply:?}");
                }
                assert!(!reply.headers.contains_key("electric-handle"), "it would move the stream");
            }
        }
    }
    let shapes = [entry(0, "/v1/shape?table=tasks&subset__where=true", &first)];
    let open = json!({ "type": "open", "shapes": shapes });
    let ended = Channel::open(&world.client, Transport::WebSocket, &[open]).await.end_of(0).await;
    assert_eq!(ended["status"], 400, "{ended}");

    world.sql("UPDATE tasks SET title = 'new' WHERE id = 2").await;
    assert_eq!(ids(&world.poll("table=tasks", &first).await.messages()), [2]);
    assert_eq!(ids(&world.poll(CHANGES, &now).await.messages()), [2]);
}

/// Such a client may hold rows from beyond its offset, and lack others that an update names.
#[tokio::test]
async fn a_place_that_came_with_a_subset_refetches_and_other_saved_places_go_on() {
    let world = World::new(TASKS, &[]).await;
    let now = world.shape(&format!("{CHANGES}&offset=now")).await;
    let [handle, offset] = ["electric-handle", "electric-offset"].map(|name| now.header(name));
    let of_subset = format!("{}_sAAcAAP6kCx8", offset.split_once('_').unwrap().0);
    for (ending, offset, status) in [
        ("-upserts", offset, 409),
        (".ahead", offset, 409),
        (".from7.ahead", offset, 409),
        ("", &of_subset, 409),
        (".due", offset, 200),
    ] {
        let page = world.shape(&format!("{CHANGES}&handle={handle}{ending}&offset={offset}")).await;
        assert_eq!(page.status, status, "{ending} {offset}: {page:?}");
    }
}
