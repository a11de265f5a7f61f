//! What a stream does with the provisional offset of a subset.

use anyhow::ensure;
use serde_json::json;
use sv_testbed::eventually;

use crate::channel::{Channel, Transport, entry};
use crate::client::{PATIENCE, Page};
use crate::subsets::{CARDS, write};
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
async fn a_channel_refuses_it() {
    let world = World::new(TASKS, &["--insecure"]).await;
    let shape = entry(0, &format!("/v1/shape?{CHANGES}"), &subset(&world).await);
    let open = json!({ "type": "open", "shapes": [shape] });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    let ended = channel.end_of(0).await;
    assert_eq!(ended["status"], 400);
    assert!(ended["body"]["errors"]["subset"][0].as_str().unwrap().contains("live HTTP requests"), "{ended}");
}

/// The reply that is read at the offset arrives last, with or without one before it that was read ahead.
#[tokio::test]
async fn a_restart_causes_a_refetch_only_after_a_subset_that_was_read_ahead() {
    let mut world = World::new(CARDS, &[]).await;
    let shape = "table=cards&log=changes_only&expired_handle=any";
    let ask =
        async |page: &Page, subset: &str| world.shape(&format!("{shape}&{}{subset}", page.place())).await;
    let start = world.shape(&format!("{shape}&offset=now")).await;
    let live = ask(&ask(&start, "&subset__where=id=1").await, "").await;
    let (last, ahead) =
        (ask(&live, "&subset__where=id=2").await, ask(&live, "&subset__where=rank=1500").await);
    assert_eq!((last.column("id"), last.header("electric-handle")), (vec!["2".into()], ""));

    world.postgres.crash();
    world.postgres.restart().await.unwrap();
    let go_on = async |earlier: &Page| {
        let (handle, offset) = (earlier.header("electric-handle"), last.header("electric-offset"));
        world.shape(&format!("{shape}&handle={handle}&offset={offset}")).await
    };
    let has_new_incarnation = || async {
        let page = go_on(&live).await;
        assert_ne!(page.status, 409);
        ensure!(page.status == 200 && page.header("electric-handle") != live.header("electric-handle"));
        Ok(())
    };
    eventually("the restart", PATIENCE, has_new_incarnation).await.unwrap();
    let refetch = go_on(&ahead).await;
    assert_eq!((refetch.status, refetch.header("sharedview-refetch-reason")), (409, "restored"));
}

/// A stream that runs two loops can be given a 409 while a subset's reply is on its way. It then has the new handle, and
/// that reply's rows and offset. Here the 409 is for another query, as when another user has signed in.
#[tokio::test]
async fn the_offset_of_a_reply_with_no_handle_is_refused_under_any_other() {
    let world = World::new(TASKS, &[]).await;
    let [ours, theirs] = [1, 2].map(|owner| format!("{CHANGES}&where=owner={owner}&expired_handle=any"));
    let go_live = async |shape: &str| {
        let mut page = world.shape(&format!("{shape}&offset=now")).await;
        for subset in ["&subset__where=true", ""] {
            page = world.shape(&format!("{shape}&{}{subset}", page.place())).await;
        }
        page
    };
    let (next, former) = (go_live(&ours).await, go_live(&theirs).await);
    let late = world.shape(&format!("{theirs}&{}&subset__where=true", former.place())).await;
    assert_eq!((late.column("owner"), late.header("electric-handle")), (vec!["2".into()], ""));

    let (handle, offset) = (next.header("electric-handle"), late.header("electric-offset"));
    let place = format!("handle={handle}&offset={offset}");
    assert_eq!(world.shape(&format!("{ours}&{place}")).await.status, 409);
    let another = world.shape(&format!("{ours}&{place}&subset__where=true")).await;
    assert_eq!(world.shape(&format!("{ours}&{}", another.place())).await.status, 409);
}

/// A subset pauses the stream, but the response that was on its way arrives all the same, and a second subset is asked
/// from there. That one's reply comes last. The client may ask for more subsets before its stream goes on.
async fn assert_a_late_response_is_repeated(world: &World, shape: &str, mut before: Page, live: &str) {
    let ask = async |place: &str, more: &str| world.shape(&format!("{shape}&{place}{more}")).await;
    let has_edit = |page: &Page| page.messages().iter().any(|it| it["value"]["title"] == "edited");
    write(world, "edited").await;
    let mut late = ask(&before.place(), live).await;
    if !has_edit(&late) {
        (late, before) = (ask(&late.place(), live).await, late);
    }
    let first = ask(&before.place(), "&subset__where=id=1").await;
    let second = ask(&late.place(), "&subset__where=id=2").await;
    assert!(has_edit(&late) && first.column("title") != ["edited"]);

    let handles = [&second, &first, &late].map(|it| it.header("electric-handle"));
    let handle = handles.iter().find(|it| !it.is_empty()).unwrap();
    let place = format!("handle={handle}&offset={}", second.header("electric-offset"));
    assert!(has_edit(&ask(&place, "").await), "the first subset's row missed a change");
    let third = ask(&place, "&subset__where=id=2").await;
    assert!(has_edit(&ask(&third.place(), "").await));
}

/// As Electric's client asks once it has had a 409.
const AFTER_A_409: &str = "table=tasks&log=changes_only&expired_handle=any";

/// The stream's response to a first subset.
async fn answered(world: &World, shape: &str) -> Page {
    world.shape(&format!("{shape}&{}", subset(world).await.place())).await
}

#[tokio::test]
async fn the_stream_goes_on_from_a_provisional_offset_that_a_later_one_has_replaced() {
    let world = World::new(TASKS, &[]).await;
    assert_a_late_response_is_repeated(&world, AFTER_A_409, subset(&world).await, "").await;
}

#[tokio::test]
async fn so_it_does_from_any_place_at_which_it_was_sent_changes() {
    for live in ["", "&live=true"] {
        let world = World::new(TASKS, &[]).await;
        assert_a_late_response_is_repeated(&world, AFTER_A_409, answered(&world, AFTER_A_409).await, live)
            .await;
    }
}

/// Subsets would otherwise be provisional for as long as a stream is idle.
#[tokio::test]
async fn a_stream_is_told_that_changes_are_due_only_if_they_are() {
    let world = World::new(TASKS, &[]).await;
    let next = async |page: &Page| world.shape(&format!("{AFTER_A_409}&{}", page.place())).await;
    let idle = next(&answered(&world, AFTER_A_409).await).await;
    write(&world, "edited").await;
    let due = next(&idle).await;
    assert!(due.messages().is_empty() && due.header("electric-offset") == idle.header("electric-offset"));
    let changed = next(&due).await;
    let is_due = [idle, due, changed].map(|it| it.header("electric-handle").ends_with(".due"));
    assert_eq!(is_due, [false, true, false]);
}

/// Each of its replies has a handle, so the second replaces all that the first left in the client.
#[tokio::test]
#[should_panic(expected = "the first subset's row missed a change")]
async fn known_issue_a_late_response_moves_a_client_that_names_no_expired_handle_past_a_subsets_rows() {
    let world = World::new(TASKS, &[]).await;
    assert_a_late_response_is_repeated(&world, CHANGES, answered(&world, CHANGES).await, "").await;
}

/// Electric's client does not abort a page that it has fetched ahead when a subset pauses its stream.
#[tokio::test]
async fn a_client_that_may_load_subsets_is_told_not_to_fetch_pages_ahead() {
    let world = World::new(TASKS, &["--page-bytes", "4KiB"]).await;
    let start = world.shape(&format!("{CHANGES}&offset=now")).await;
    let writer = world.postgres.connect().await.unwrap();
    for from in (10_000..20_000).step_by(500) {
        writer.batch_execute(&many_tasks(from..=from + 499)).await.unwrap();
    }
    let has_more_pages = || async {
        let page = world.shape(&format!("{CHANGES}&{}", start.place())).await;
        ensure!(page.status == 200 && !page.text().contains("up-to-date"));
        Ok(page)
    };
    let page = eventually("the writes", PATIENCE, has_more_pages).await.unwrap();
    assert_eq!(page.header("electric-snapshot"), "true");
}

/// Such a client may not know to keep its handle when a reply has none, so every reply must mark it.
#[tokio::test]
#[should_panic(expected = "a subset that was read at the offset made it provisional")]
async fn known_issue_every_subset_is_provisional_for_a_client_that_names_no_expired_handle() {
    let world = World::new(TASKS, &[]).await;
    let live = world.shape(&format!("{CHANGES}&{}", subset(&world).await.place())).await;
    let reply = world.shape(&format!("{CHANGES}&{}&subset__where=id=1", live.place())).await;
    assert_eq!(reply.column("id"), ["1"]);
    let is_provisional = reply.header("electric-handle").ends_with(".ahead");
    assert!(!is_provisional, "a subset that was read at the offset made it provisional");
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
async fn a_subset_that_would_need_a_new_arrangement_agrees_with_the_first_sync() {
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
