//! Long polls that follow one another, which a node answers from one stream.

use crate::client::{Client, Page};
use crate::{TASKS, World};

const PATH: &str = "/v1/shape?table=tasks";

async fn poll(client: &Client, path: &str, after: &Page) -> Page {
    client.get(&format!("{path}&{}&live=true", after.place())).await
}

fn ids(page: &Page) -> Vec<u32> {
    page.messages().iter().filter_map(|it| it["value"]["id"].as_str()?.parse().ok()).collect()
}

async fn streamed(world: &World) -> f64 {
    world.engine.metric("sharedview_streamed_polls_total").await.unwrap_or_default()
}

/// Polls until one is answered from a stream. A machine that is busy enough may forget the client in between.
async fn take_stream(world: &World, mut page: Page, id: &mut u32) -> Page {
    let before = streamed(world).await;
    while streamed(world).await == before {
        *id += 1;
        world.sql(&format!("INSERT INTO tasks VALUES ({id}, 1, 'a')")).await;
        page = poll(&world.client, PATH, &page).await;
        assert_eq!(ids(&page), [*id]);
    }
    page
}

/// Some polls find several transactions waiting, and some rows are too long for a stream to answer with.
#[tokio::test]
async fn a_client_gets_every_change_once_and_one_up_to_date_in_each_answer() {
    let world = World::new(TASKS, &["--heartbeat", "100ms"]).await;
    let client = world.client.with("accept-encoding", "gzip");
    let (mut page, mut seen) = (client.get(&format!("{PATH}&offset=-1")).await, vec![2]);
    for id in 3..=200 {
        let hashes = [1, 100, 1, 1, 1, 1, 3000][id as usize % 7];
        let title =
            format!("(SELECT string_agg(md5((n * {id})::text), '') FROM generate_series(1, {hashes}) n)");
        world.sql(&format!("INSERT INTO tasks VALUES ({id}, 1, {title})")).await;
        while id % 5 < 2 && seen.last() != Some(&id) {
            page = poll(&client, PATH, &page).await;
            let messages = page.messages();
            let ends = messages.iter().position(|it| it["headers"]["control"] == "up-to-date");
            assert_eq!(ends, Some(messages.len() - 1));
            assert_eq!(messages[messages.len() - 1]["headers"]["offset"], page.header("electric-offset"));
            seen.extend(ids(&page));
        }
    }
    assert_eq!(seen, Vec::from_iter(2..=200));
    assert!(streamed(&world).await > 0.0);
}

#[tokio::test]
async fn a_stream_answers_only_the_poll_that_it_was_kept_for() {
    let (world, mut id) = (World::new(TASKS, &[]).await, 2);
    let first = world.client.get(&format!("{PATH}&offset=-1")).await;
    let page = take_stream(&world, first, &mut id).await;
    assert_eq!(poll(&world.client, &format!("{PATH}&where=id=1"), &page).await.status, 409);

    // A client that lost an answer asks for it again.
    let earlier = take_stream(&world, page, &mut id).await;
    let (lost, page) = (id + 1, take_stream(&world, earlier.clone(), &mut id).await);
    assert_eq!(ids(&poll(&world.client, PATH, &earlier).await), Vec::from_iter(lost..=id));

    let page = take_stream(&world, page, &mut id).await;
    world.sql("TRUNCATE tasks").await;
    assert_eq!(poll(&world.client, PATH, &page).await.status, 409);
}
