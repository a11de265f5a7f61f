//! Somebody who has been let in again wants what came and went while they were shut out.

use std::time::Duration;

use jsonwebtoken::get_current_timestamp;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{KEY, SECRET, bearer, signed, world_with};
use crate::channel::{Channel, Transport, entry};
use crate::client::Page;
use crate::{World, ids};

const SHAPES: &str = "
    shapes.docs = { table = 'docs', where = 'org = $1', params = [{ claim = 'org' }] }
    shapes.all = { table = 'docs', require = { org = 'acme' } }
    shapes.own = { table = 'docs', where = 'owner = $1', params = [{ claim = 'sub' }] }
    [shapes.tasks]
    table = 'tasks'
    where = 'owner = $1'
    params = [{ claim = 'sub' }]
    relations.docs = { shape = 'docs', on = { owner = 'owner' } }";
const DOCS: &str = "CREATE TABLE docs (id int PRIMARY KEY, body text, org text DEFAULT 'acme', owner int DEFAULT 1);
    CREATE INDEX ON docs (org); CREATE INDEX ON docs (owner); INSERT INTO docs VALUES (1, 'welcome'), (3, 'agenda')";
const LIFETIME: u64 = 5;

fn token(issued: u64, lifetime: u64) -> String {
    signed(KEY.as_bytes(), json!({ "org": "acme", "iat": issued, "exp": issued + lifetime }))
}

/// Returns a position at which the complaint existed.
async fn complain_after_expiry(world: &World, issued: u64) -> String {
    sleep(Duration::from_secs((issued + LIFETIME + 6).saturating_sub(get_current_timestamp()))).await;
    world.sql("INSERT INTO docs VALUES (2, 'complaint')").await;
    let position = world.postgres.end_of_log().await.unwrap();
    world.sql("DELETE FROM docs WHERE id = 2; UPDATE docs SET body = 'welcome back' WHERE id = 1").await;
    position.to_string()
}

#[tokio::test]
async fn a_stream_resumes_after_a_lapse_unless_something_existed_only_then() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY]).await;
    let cases = [
        ("docs?", None),
        ("all?", None),
        ("tasks?include=%7B%22docs%22:%7B%7D%7D", None),
        ("docs?select=count(*)+AS+n", None),
        ("docs?where=id!=2", Some(vec![1, 3, 3])),
        ("own?", Some(vec![1, 2, 2, 3, 3])),
        ("docs?order_by=id&limit=1", Some(vec![1])),
    ]
    .map(|(path, resumed)| (format!("/v1/shapes/{path}"), resumed));
    for (path, _) in &cases {
        bearer(&world, &token(get_current_timestamp(), 3600)).get(&format!("{path}&offset=-1")).await;
    }
    let mut pages = Vec::new();
    for (path, _) in &cases {
        let member = bearer(&world, &token(get_current_timestamp(), LIFETIME));
        pages.push(member.get(&format!("{path}&offset=-1")).await);
    }
    world.sql("UPDATE docs SET body = 'while they had access' WHERE id = 3").await;
    let meanwhile = complain_after_expiry(&world, get_current_timestamp()).await;
    world.sql("DELETE FROM docs WHERE id = 3").await;

    for token in [token(get_current_timestamp(), 3600), signed(KEY.as_bytes(), json!({ "org": "acme" }))] {
        let returned = bearer(&world, &token);
        for ((path, resumed), page) in cases.iter().zip(&pages) {
            let next = returned.get(&format!("{path}&{}", page.place())).await;
            match resumed {
                Some(changed) => assert_eq!(ids(&next.messages()), *changed, "{path}"),
                None => assert_eq!(next.status, 409, "{path}"),
            }
        }
        let forged =
            format!("/v1/shapes/docs?handle={}&offset={meanwhile}_0", pages[0].header("electric-handle"));
        assert_eq!(returned.get(&forged).await.status, 409);
        assert!(!returned.get(&format!("{forged}&subset__where=true")).await.text().contains("complaint"));
        let resumed = returned.get(&format!("{}&{}", cases[6].0, pages[6].place())).await;
        for handle in [&pages[6], &resumed].map(|page| page.header("electric-handle")) {
            let place = format!("handle={handle}&offset={}", pages[6].header("electric-offset"));
            let larger = format!("/v1/shapes/docs?order_by=id&limit=3&grows_from=1&{place}");
            assert_eq!(returned.get(&larger).await.status, 409);
        }
        let open = json!({ "type": "open", "token": token, "shapes": [entry(0, &cases[0].0, &pages[0])] });
        let ended = Channel::open(&world.client, Transport::WebSocket, &[open]).await.end_of(0).await;
        assert_eq!(ended["headers"]["sharedview-refetch-reason"], "access_lapsed");
    }
}

async fn next_handle(channel: &mut Channel) -> String {
    for _ in 0..5 {
        if let Value::String(handle) = &channel.frame().await["joined"][0]["handle"] {
            return handle.clone();
        }
    }
    panic!("the channel gave no handle");
}

#[tokio::test]
async fn tokens_that_follow_each_other_leave_no_lapse() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY]).await;
    let path = "/v1/shapes/docs?";
    bearer(&world, &token(get_current_timestamp(), 3600)).get(&format!("{path}offset=-1")).await;
    let issued = get_current_timestamp();
    let [short, long] = [LIFETIME, 3600].map(|lifetime| token(issued, lifetime));
    let first = bearer(&world, &short).get(&format!("{path}offset=-1")).await;
    let open = json!({ "type": "open", "token": short, "shapes": [entry(0, path, &first)] });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    let unrenewed = next_handle(&mut channel).await;
    channel.send(json!({ "type": "token", "token": long })).await;
    let by_channel = next_handle(&mut channel).await;
    let by_http = bearer(&world, &long).get(&format!("{path}{}", first.place())).await;

    complain_after_expiry(&world, issued).await;
    let latest = token(get_current_timestamp(), 3600);
    for (handle, token) in
        [(&*by_channel, &latest), (by_http.header("electric-handle"), &latest), (&unrenewed, &long)]
    {
        let place = format!("handle={handle}&offset={}&live=true", first.header("electric-offset"));
        assert!(bearer(&world, token).get(&format!("{path}{place}")).await.text().contains("complaint"));
    }
}

/// Electric's client names the offer that its last stream had as its expired handle, however long ago that was.
#[tokio::test]
async fn a_new_stream_of_subsets_inherits_no_lapse() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY]).await;
    let path = "/v1/shapes/docs?log=changes_only";
    let subset = format!("{path}&subset__where=true&offset=now");
    bearer(&world, &token(get_current_timestamp(), 3600)).get(&subset).await;
    let former = bearer(&world, &token(get_current_timestamp(), LIFETIME)).get(&subset).await;
    complain_after_expiry(&world, get_current_timestamp()).await;

    let returned = bearer(&world, &signed(KEY.as_bytes(), json!({ "org": "acme" })));
    let answer = async |to: &Page, expired: &Page| {
        let [handle, expired] = [to, expired].map(|page| page.header("electric-handle"));
        returned.get(&format!("{subset}&handle={handle}&expired_handle={expired}")).await
    };
    let offer = returned.get(&format!("{subset}&expired_handle={}", former.header("electric-handle"))).await;
    let rows = answer(&answer(&offer, &former).await, &offer).await;
    let next = returned.get(&format!("{path}&{}", rows.place())).await;
    assert!(next.status == 200 && !next.text().contains("complaint"), "{next:?}");
}

/// The client asks for a token only when it has read a page. Each new attempt would end in the same way.
#[tokio::test]
#[should_panic(expected = "a first sync began again because a page outlasted its token")]
async fn known_issue_a_slow_page_of_busy_rows_counts_as_a_lapse() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY, "--page-bytes", "64KiB"]).await;
    world.sql("INSERT INTO docs SELECT n, repeat('x', 1000) FROM generate_series(10, 200) n").await;
    let get = async |place: &str, lifetime| {
        let member = bearer(&world, &token(get_current_timestamp(), lifetime));
        member.get(&format!("/v1/shapes/docs?{place}")).await
    };
    get("offset=-1", 3600).await;
    let first = get("offset=-1", LIFETIME).await;
    assert!(first.status == 200 && !first.text().contains("up-to-date"));
    complain_after_expiry(&world, get_current_timestamp()).await;
    assert!(
        get(&first.place(), 3600).await.status != 409,
        "a first sync began again because a page outlasted its token"
    );
}

/// A proxy's refusals never reach the engine, so to it the client has only been offline.
#[tokio::test]
#[should_panic(expected = "a proxy's client was sent what came and went while the proxy refused it")]
async fn known_issue_a_proxys_client_resumes_across_a_lapse() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY, "--ticket-lifetime", "5s"]).await;
    let query = format!("table=docs&where=org='acme'&secret={SECRET}&ticket_for=carol");
    let first = world.shape(&format!("{query}&offset=-1")).await;
    complain_after_expiry(&world, get_current_timestamp()).await;
    assert!(
        !world.poll(&query, &first).await.text().contains("complaint"),
        "a proxy's client was sent what came and went while the proxy refused it"
    );
}
