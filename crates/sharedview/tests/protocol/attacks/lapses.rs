//! Somebody who has been let in again wants what came and went while they were shut out.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use jsonwebtoken::get_current_timestamp;
use serde_json::{Value, json};
use sv_testbed::eventually;
use tokio::time::sleep;

use super::{KEY, SECRET, bearer, signed, world_with};
use crate::channel::{Channel, Transport, entry};
use crate::client::{Client, PATIENCE, Page};
use crate::{World, ids};

const SHAPES: &str = "
    shapes.docs = { table = 'docs', where = 'org = $1', params = [{ claim = 'org' }] }
    shapes.all = { table = 'docs', require = { org = 'acme' } }
    shapes.own = { table = 'docs', where = 'owner = $1', params = [{ claim = 'sub' }] }
    shapes.moved = { table = 'docs', where = 'org = $1 AND owner IN (SELECT owner FROM tasks WHERE id = 1)', params = [{ claim = 'org' }] }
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
        assert_eq!(returned.get(&forged).await.header("sharedview-refetch-reason"), "access_lapsed");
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

/// Resumes with a token that no node has seen, and whose `iat` is this many seconds before that of the expired one.
async fn resume_with_backdated_tokens(flags: &[&str], backdatings: &[u64]) -> Vec<Page> {
    let (world, _file) = world_with(SHAPES, DOCS, &[&["--jwt-secret", KEY], flags].concat()).await;
    bearer(&world, &token(get_current_timestamp(), 3600)).get("/v1/shapes/docs?offset=-1").await;
    let first = eventually("rows", PATIENCE, async || {
        let issued = get_current_timestamp();
        let page = bearer(&world, &token(issued, LIFETIME)).get("/v1/shapes/docs?offset=-1").await;
        ensure!(page.status == 200);
        Ok((issued, page))
    });
    let (issued, page) = first.await.unwrap();
    complain_after_expiry(&world, issued).await;
    let resume = async |backdating: &u64| {
        let returned = bearer(&world, &token(issued - backdating, backdating + 7200));
        returned.get(&format!("/v1/shapes/docs?{}&live=true", page.place())).await
    };
    join_all(backdatings.iter().map(resume)).await
}

#[tokio::test]
async fn a_backdated_token_does_not_vouch_for_a_time_before_it_was_issued() {
    for next in resume_with_backdated_tokens(&[], &[0, 300, 86_400]).await {
        assert_eq!(next.status, 409, "the lapse is revealed");
    }
}

#[tokio::test]
async fn a_trusted_issuers_token_counts_from_its_iat_however_late_it_is_shown() {
    let next = resume_with_backdated_tokens(&["--jwt-trust-iat"], &[0]).await;
    assert!(next[0].text().contains("complaint"), "{next:?}");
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

/// A client's rows, by their relation and key.
#[derive(Clone, Debug, Default, PartialEq)]
struct Rows(BTreeMap<String, Value>);

impl Rows {
    fn apply(&mut self, messages: &[Value]) {
        for message in messages.iter().filter(|it| it["value"].is_object()) {
            let (headers, value) = (&message["headers"], &message["value"]);
            assert_ne!(value["body"], "complaint");
            let key = format!("{} {}", headers["related"], message["key"]);
            match headers["operation"].as_str().unwrap() {
                "insert" => assert!(self.0.insert(key, value.clone()).is_none()),
                "delete" => assert!(self.0.remove(&key).is_some()),
                _ => (self.0.get_mut(&key).unwrap().as_object_mut().unwrap())
                    .extend(value.as_object().unwrap().clone()),
            }
        }
    }

    /// Takes this page and the following ones, through the first that `is_last`.
    async fn follow(
        &mut self,
        client: &Client,
        path: &str,
        mut page: Page,
        is_last: fn(&Page) -> bool,
    ) -> Page {
        loop {
            self.apply(&page.messages());
            if is_last(&page) {
                return page;
            }
            page = client.get(&format!("{path}&{}", page.place())).await;
        }
    }
}

fn is_up_to_date(page: &Page) -> bool {
    page.headers.contains_key("electric-up-to-date")
}

/// The client asks for a token only when it has read a page. Each new attempt would end in the same way.
#[tokio::test]
async fn a_first_sync_whose_page_outlasts_its_token_is_sent_the_net_change() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY, "--page-bytes", "64KiB"]).await;
    world.sql("INSERT INTO docs SELECT n, repeat('x', 1000) FROM generate_series(10, 200) n").await;
    let paths = [
        "docs?",
        "docs?order_by=id&limit=150",
        "docs?replica=full",
        "moved?",
        "tasks?include=%7B%22docs%22:%7B%22order_by%22:%22id%22,%22limit%22:100%7D%7D",
        "tasks?include=%7B%22docs%22:%7B%7D%7D",
    ]
    .map(|path| format!("/v1/shapes/{path}"));
    let member = |lifetime| bearer(&world, &token(get_current_timestamp(), lifetime));
    for path in &paths {
        member(3600).get(&format!("{path}&offset=-1")).await;
    }
    let mut firsts = Vec::new();
    for path in &paths {
        firsts.push(member(LIFETIME).get(&format!("{path}&offset=-1")).await);
    }
    world.sql("UPDATE docs SET body = 'while they had access' WHERE id IN (10, 11)").await;
    let meanwhile = complain_after_expiry(&world, get_current_timestamp()).await;
    for change in [
        "UPDATE docs SET body = 'complaint' WHERE id IN (11, 12, 13, 14)",
        "UPDATE docs SET body = repeat('x', 1000) WHERE id = 12; DELETE FROM docs WHERE id IN (11, 15)",
        "UPDATE docs SET org = 'other' WHERE id = 13; UPDATE docs SET id = 4, body = 'moved' WHERE id = 14",
        "INSERT INTO docs VALUES (15, 'back'), (5, 'complaint')",
        "UPDATE tasks SET owner = 7 WHERE id = 1",
        "UPDATE docs SET body = 'new' WHERE id = 5; UPDATE docs SET owner = 7 WHERE id = 16",
        "UPDATE tasks SET owner = 1 WHERE id = 1",
    ] {
        world.sql(change).await;
    }

    let latest = token(get_current_timestamp(), 3600);
    let returned = bearer(&world, &latest);
    for (path, first) in paths.iter().zip(firsts) {
        let (mut expected, mut rows) = (Rows::default(), Rows::default());
        expected
            .follow(&returned, path, returned.get(&format!("{path}&offset=-1")).await, is_up_to_date)
            .await;
        assert!(first.synced_through().is_none(), "{path} has only one page");
        let last = rows.follow(&returned, path, first, |page| page.synced_through().is_some()).await;

        let open = json!({ "type": "open", "token": latest, "shapes": [entry(0, path, &last)] });
        let joined = Channel::open(&world.client, Transport::WebSocket, &[open]).await.changes().await;
        let mut by_channel = rows.clone();
        by_channel.apply(&joined.changes[&0]);
        let leap = returned.get(&format!("{path}&{}", last.place())).await;
        let leap = rows.follow(&returned, path, leap, is_up_to_date).await;
        assert!(rows == expected && by_channel == expected, "{path}");
        for offset in [last.header("electric-offset"), &format!("{meanwhile}_0")] {
            let back = format!("{path}&handle={}&offset={offset}", leap.header("electric-handle"));
            assert_eq!(returned.get(&back).await.header("sharedview-refetch-reason"), "too_old");
        }
    }
}

/// Each net change is larger than a socket's buffers, so the node holds it while its client does not read.
#[tokio::test]
async fn one_user_holds_few_large_net_changes_at_once() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY, "--page-bytes", "64KiB"]).await;
    let add = |ids| format!("INSERT INTO docs SELECT n, repeat('x', 10000) FROM generate_series({ids}) n");
    world.sql(&add("10, 30")).await;
    let member = |user: &str, lifetime| {
        let now = get_current_timestamp();
        let claims = json!({ "sub": user, "org": "acme", "iat": now, "exp": now + lifetime });
        bearer(&world, &signed(KEY.as_bytes(), claims))
    };
    let begin = async |user, lifetime| {
        let first = member(user, lifetime).get("/v1/shapes/docs?offset=-1").await;
        let (position, page) = first.header("electric-offset").split_once("_p").unwrap();
        let (witness, _) = page.split_once('.').unwrap();
        format!("/v1/shapes/docs?handle={}&offset={position}_{witness}", first.header("electric-handle"))
    };
    begin("early", 3600).await;
    let paths = [begin("greedy", LIFETIME).await, begin("other", LIFETIME).await];
    complain_after_expiry(&world, get_current_timestamp()).await;
    world.sql(&add("100, 1500")).await;

    let [greedy, other] = ["greedy", "other"].map(|user| member(user, 3600));
    let leap = async |client: &Client, path| {
        let attempt = async || {
            let response = client.open("GET", path, "").await;
            ensure!(response.status() == 200, "{response:?}");
            Ok(response)
        };
        eventually("a net change", PATIENCE, attempt).await.unwrap()
    };
    let unread = leap(&greedy, &paths[0]).await;
    let further = join_all([(); 4].map(|()| greedy.open("GET", &paths[0], ""))).await;
    assert_eq!(Vec::from_iter(further.iter().map(|it| it.status().as_u16())), [503; 4]);
    leap(&other, &paths[1]).await;
    drop(unread);
    leap(&greedy, &paths[0]).await;
}

/// A program that never asks for a live response must not be netted for ever. One that goes live next may have been slow.
#[tokio::test]
async fn a_first_sync_is_over_once_its_client_has_been_up_to_date() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY, "--page-bytes", "64KiB"]).await;
    world.sql("INSERT INTO docs SELECT n, repeat('x', 1000) FROM generate_series(10, 200) n").await;
    let get = async |place: &str, lifetime| {
        let member = bearer(&world, &token(get_current_timestamp(), lifetime));
        member.get(&format!("/v1/shapes/docs?{place}")).await
    };
    get("offset=-1", 3600).await;
    let mut first = get("offset=-1", LIFETIME).await;
    assert!(first.status == 200 && !is_up_to_date(&first), "{first:?}");
    while !is_up_to_date(&first) {
        first = get(&first.place(), LIFETIME).await;
    }
    let second = get(&first.place(), LIFETIME).await;
    complain_after_expiry(&world, get_current_timestamp()).await;

    let live = |page: &Page| format!("{}&live=true", page.place());
    for place in [first.place(), second.place(), live(&second)] {
        let next = get(&place, 3600).await;
        assert!(next.status == 409, "it was sent a net change");
        assert_eq!(next.header("sharedview-refetch-reason"), "access_lapsed");
    }
    assert_eq!(ids(&get(&live(&first), 3600).await.messages()), [1]);
}

/// The same holds for a net change that is too large to keep.
#[tokio::test]
#[should_panic(expected = "an aggregate's first sync began again because a page outlasted its token")]
async fn known_issue_a_slow_page_of_an_aggregate_counts_as_a_lapse() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY, "--page-bytes", "64KiB"]).await;
    world.sql("INSERT INTO docs SELECT n, n || repeat('x', 1000) FROM generate_series(10, 200) n").await;
    let get = async |place: &str, lifetime| {
        let member = bearer(&world, &token(get_current_timestamp(), lifetime));
        member.get(&format!("/v1/shapes/docs?group_by=body&select=count(*)+AS+n&{place}")).await
    };
    get("offset=-1", 3600).await;
    let mut page = get("offset=-1", LIFETIME).await;
    assert!(page.status == 200 && !is_up_to_date(&page), "{page:?}");
    complain_after_expiry(&world, get_current_timestamp()).await;
    while !is_up_to_date(&page) {
        page = get(&page.place(), 3600).await;
        assert!(
            page.status != 409,
            "an aggregate's first sync began again because a page outlasted its token"
        );
    }
}

/// No response brings the client a handle, as when a lock holds its shape up.
#[tokio::test]
async fn tokens_count_though_their_requests_get_nowhere() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY]).await;
    let member = |issued, lifetime| bearer(&world, &token(issued, lifetime));
    member(get_current_timestamp(), 3600).get("/v1/shapes/docs?offset=-1").await;
    let issued = get_current_timestamp();
    let place = member(issued, LIFETIME).get("/v1/shapes/docs?offset=-1").await.place();
    member(issued, 3600).get(&format!("/v1/shapes/docs?{place}")).await;
    complain_after_expiry(&world, issued).await;
    let next = member(get_current_timestamp(), 3600).get(&format!("/v1/shapes/docs?{place}&live=true")).await;
    assert!(next.text().contains("complaint"), "{next:?}");
}

#[tokio::test]
async fn a_window_grows_after_a_lapse() {
    let (world, _file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY]).await;
    let (path, larger) =
        ("/v1/shapes/docs?order_by=id&limit=1", "/v1/shapes/docs?order_by=id&limit=3&grows_from=1");
    let member = |lifetime| bearer(&world, &token(get_current_timestamp(), lifetime));
    member(3600).get(&format!("{path}&offset=-1")).await;
    let first = member(LIFETIME).get(&format!("{path}&offset=-1")).await;
    complain_after_expiry(&world, get_current_timestamp()).await;
    let mut resumed = member(3600).get(&format!("{path}&{}", first.place())).await;
    while !is_up_to_date(&resumed) {
        resumed = member(3600).get(&format!("{path}&{}", resumed.place())).await;
    }
    assert_eq!(ids(&member(3600).get(&format!("{larger}&{}", resumed.place())).await.messages()), [3]);
}

#[tokio::test]
async fn a_window_that_grows_twice_still_cannot_read_its_lapse() {
    let rows = format!("{DOCS}; INSERT INTO docs VALUES (-2, 'first'), (-1, 'second')");
    let (world, _file) = world_with(SHAPES, &rows, &["--jwt-secret", KEY]).await;
    let window = async |lifetime, query: &str| {
        let member = bearer(&world, &token(get_current_timestamp(), lifetime));
        member.get(&format!("/v1/shapes/docs?order_by=id&{query}")).await
    };
    window(3600, "limit=1&offset=-1").await;
    let first = window(LIFETIME, "limit=1&offset=-1").await;
    complain_after_expiry(&world, get_current_timestamp()).await;
    let grow = async || {
        let second = window(3600, &format!("limit=2&grows_from=1&{}", first.place())).await;
        ensure!(second.status == 200, "{second:?}");
        Ok(second)
    };
    let second = eventually("the first growth", PATIENCE, grow).await.unwrap();
    assert_eq!(second.header("electric-offset"), first.header("electric-offset"));
    let third = window(3600, &format!("limit=9&grows_from=2&{}", second.place())).await;
    assert_eq!(third.status, 409, "{third:?}");
    assert_eq!(third.header("sharedview-refetch-reason"), "access_lapsed");
}

#[tokio::test]
async fn a_token_that_is_shown_to_another_shape_vouches_for_nothing() {
    let shapes = "shapes.docs = { table = 'docs', require = { org = 'acme' } }
        shapes.tasks = { table = 'tasks', require = { org = 'other' } }";
    let (world, _file) = world_with(shapes, DOCS, &["--jwt-secret", KEY]).await;
    let member = |lifetime| bearer(&world, &token(get_current_timestamp(), lifetime));
    member(3600).get("/v1/shapes/docs?offset=-1").await;
    let issued = get_current_timestamp();
    let first = member(LIFETIME).get("/v1/shapes/docs?offset=-1").await;
    let outsider = bearer(&world, &signed(KEY.as_bytes(), json!({ "org": "other", "iat": issued })));
    assert_eq!(outsider.get(&format!("/v1/shapes/tasks?{}", first.place())).await.status, 409);
    complain_after_expiry(&world, get_current_timestamp()).await;
    let returned = member(3600).get(&format!("/v1/shapes/docs?{}", first.place())).await;
    assert_eq!(returned.status, 409, "{returned:?}");
}

/// A search of 2,000 rows, none of which matches it.
const SEARCHED: &str = "INSERT INTO docs SELECT n, repeat(md5(n::text), 8) FROM generate_series(10, 2009) n";

/// So many tokens in a row may be too short for even one page, on a busy machine.
const MOST_FRUITLESS: u32 = 10;

fn search(shape: &str) -> String {
    let words = Vec::from_iter((0..100).map(|n| format!("body+ILIKE+'%25word_{n}_%25'")));
    format!("/v1/shapes/{shape}?where={}", words.join("+OR+"))
}

/// Makes a history that takes the search some seconds to pass, once its subscription has ended. Only the last row matches.
/// Returns where each of the other transactions ends.
async fn write_history(world: &World) -> Vec<u64> {
    let has_ended = async || {
        ensure!(world.engine.metric("sharedview_subscriptions").await? == 0.0);
        Ok(())
    };
    eventually("the subscription's end", PATIENCE, has_ended).await.unwrap();
    // Progress is kept only between transactions, so each must fit a token even on a busy machine.
    let mut ends = Vec::new();
    for part in (0..20).cycle().take(200) {
        world.sql(&format!("UPDATE docs SET body = repeat(md5(body), 8) WHERE id % 20 = {part}")).await;
        ends.push(world.postgres.end_of_log().await.unwrap());
    }
    world.sql("INSERT INTO docs VALUES (0, 'word 1 ')").await;
    ends
}

/// The first answer comes too late for the token that asked.
#[tokio::test]
async fn a_resume_after_a_lapse_keeps_its_progress_from_token_to_token() {
    let flags = ["--jwt-secret", KEY, "--linger", "1s", "--page-bytes", "64KiB"];
    let (world, _file) = world_with(SHAPES, &format!("{DOCS}; {SEARCHED}"), &flags).await;
    let (path, member) =
        (search("docs"), |lifetime| bearer(&world, &token(get_current_timestamp(), lifetime)));
    member(3600).get(&format!("{path}&offset=-1")).await;
    let first = member(LIFETIME).get(&format!("{path}&offset=-1")).await;
    let issued = get_current_timestamp();
    write_history(&world).await;
    complain_after_expiry(&world, issued).await;
    let (mut place, mut fruitless) = (first.place(), 0);
    loop {
        let page = member(2).get(&format!("{path}&{place}")).await;
        match page.status {
            200 if page.text().contains("word 1") => break,
            200 => (place, fruitless) = (page.place(), 0),
            401 => fruitless += 1,
            _ => panic!("{page:?}"),
        }
        assert!(fruitless < MOST_FRUITLESS, "it gets no further");
    }
}

#[tokio::test]
async fn a_catch_up_by_post_keeps_its_progress_from_token_to_token() {
    let flags = ["--jwt-secret", KEY, "--linger", "1s", "--page-bytes", "64KiB"];
    let (world, _file) = world_with(SHAPES, &format!("{DOCS}; {SEARCHED}"), &flags).await;
    let path = search("own");
    let first = bearer(&world, &token(get_current_timestamp(), 3600)).get(&format!("{path}&offset=-1")).await;
    let ends = write_history(&world).await;
    let shapes = json!([{ "id": 0, "url": path, "handle": first.header("electric-handle") }]);
    let (mut cursor, mut fruitless) = (first.synced_through().unwrap(), 0);
    let mut check = first.check();
    loop {
        let token = token(get_current_timestamp(), 2);
        let open = json!({ "type": "open", "token": token, "cursor": cursor.to_string(), "cursor_check": check, "shapes": shapes });
        let (mut channel, from) = (Channel::open(&world.client, Transport::Post, &[open]).await, cursor);
        while channel.ended.is_empty() {
            let Some(checkpoint) = channel.step().await else { continue };
            (cursor, check) = (checkpoint.position, checkpoint.check);
            if !checkpoint.changes.is_empty() {
                return assert_eq!(checkpoint.rows(), [(0, vec![0])]);
            }
        }
        assert_eq!(channel.ended[&0]["status"], 401);
        // The first page always has a checkpoint, so its transaction proves nothing.
        let passed = ends.iter().filter(|end| (from..cursor).contains(end)).count();
        fruitless = if passed > 2 { 0 } else { fruitless + 1 };
        assert!(fruitless < MOST_FRUITLESS, "it gets no further");
    }
}

async fn proxied_world() -> (World, tempfile::NamedTempFile, String) {
    let (world, file) = world_with(SHAPES, DOCS, &["--jwt-secret", KEY, "--ticket-lifetime", "5s"]).await;
    (world, file, format!("table=docs&where=org='acme'&secret={SECRET}"))
}

#[tokio::test]
async fn a_ticket_vouches_only_for_its_lifetime() {
    let (world, _file, unnamed) = proxied_world().await;
    let named = format!("{unnamed}&ticket_for=carol");
    let quiet = named.replace("org=", "id=3+AND+org=");
    let [first, first_quiet] =
        [world.shape(&format!("{named}&offset=-1")).await, world.shape(&format!("{quiet}&offset=-1")).await];
    complain_after_expiry(&world, get_current_timestamp()).await;
    for query in [&named, &unnamed] {
        let refused = world.shape(&format!("{query}&{}", first.place())).await;
        assert_eq!(refused.header("sharedview-refetch-reason"), "access_lapsed");
    }
    assert_eq!(world.shape(&format!("{quiet}&{}", first_quiet.place())).await.status, 200);

    let mut shape = entry(0, "", &first);
    shape["url"].take();
    shape["token"] = world.shape(&format!("{named}&offset=now")).await.header("sharedview-ticket").into();
    let open = json!({ "type": "open", "shapes": [shape] });
    let ended = Channel::open(&world.client, Transport::WebSocket, &[open]).await.end_of(0).await;
    assert_eq!(ended["headers"]["sharedview-refetch-reason"], "access_lapsed");
}

#[tokio::test]
async fn a_longer_lifetime_does_not_make_an_earlier_ticket_vouch_for_more() {
    let (mut world, _file, query) = proxied_world().await;
    let query = format!("{query}&ticket_for=carol");
    let first = world.shape(&format!("{query}&offset=-1")).await;
    complain_after_expiry(&world, get_current_timestamp()).await;
    let mut restart_with = async |lifetime: &str| {
        let arguments = &mut world.engine.options.arguments;
        let flag = arguments.iter().position(|it| it == "--ticket-lifetime").unwrap();
        arguments[flag + 1] = lifetime.into();
        world.engine.stop().await.unwrap();
        world.engine.restart().await.unwrap();
        world.shape(&format!("{query}&offset=now")).await
    };
    let mut shape = entry(0, "", &first);
    shape["url"].take();
    shape["token"] = restart_with("10m").await.header("sharedview-ticket").into();
    restart_with("1h").await;
    let open = json!({ "type": "open", "shapes": [shape] });
    let ended = Channel::open(&world.client, Transport::WebSocket, &[open]).await.end_of(0).await;
    assert_eq!(ended["headers"]["sharedview-refetch-reason"], "access_lapsed");
}

/// A proxy's refusals never reach the engine, so each of its requests vouches for as long as a ticket would.
#[tokio::test]
async fn so_does_the_request_of_a_proxy_that_asks_for_no_tickets() {
    let (world, _file, query) = proxied_world().await;
    let (quiet, public) =
        (query.replace("org=", "id=3+AND+org="), query.replace("&secret=", "&shared_cache_secret="));
    let sync = async |query: &str| world.shape(&format!("{query}&offset=-1")).await;
    let [first, first_quiet, first_public] = [sync(&query).await, sync(&quiet).await, sync(&public).await];
    complain_after_expiry(&world, get_current_timestamp()).await;
    for mode in ["", "&live=true", "&live=true&live_sse=true", "&log=changes_only"] {
        let refused = world.shape(&format!("{query}&{}{mode}", first.place())).await;
        assert_eq!(refused.header("sharedview-refetch-reason"), "access_lapsed", "{mode}");
    }
    let open = json!({ "type": "open", "shapes": [entry(0, &format!("/v1/shape?{query}"), &first)] });
    let ended = Channel::open(&world.client, Transport::WebSocket, &[open]).await.end_of(0).await;
    assert_eq!(ended["headers"]["sharedview-refetch-reason"], "access_lapsed");

    assert_eq!(world.shape(&format!("{quiet}&{}", first_quiet.place())).await.status, 200);
    assert!(world.shape(&format!("{public}&{}", first_public.place())).await.text().contains("complaint"));
}

/// With no user named, two streams of one query that begin at one position have the same handle.
#[tokio::test]
async fn one_client_of_a_proxy_does_not_vouch_for_another() {
    let (world, _file, query) = proxied_world().await;
    let first = world.shape(&format!("{query}&offset=-1")).await;
    let mut place = first.place();
    let stay = async {
        loop {
            sleep(Duration::from_millis(500)).await;
            place = world.shape(&format!("{query}&{place}")).await.place();
        }
    };
    tokio::select! {
        _ = complain_after_expiry(&world, get_current_timestamp()) => {}
        never = stay => never,
    }
    let refused = world.shape(&format!("{query}&{}", first.place())).await;
    assert!(!refused.text().contains("complaint"), "the lapse is revealed");
    assert_eq!(refused.header("sharedview-refetch-reason"), "access_lapsed");
}

#[tokio::test]
async fn a_channel_with_the_secret_has_no_lapse_while_it_is_open() {
    let (world, _file, query) = proxied_world().await;
    let first = world.shape(&format!("{query}&offset=-1")).await;
    let open = json!({ "type": "open", "shapes": [entry(0, &format!("/v1/shape?{query}"), &first)] });
    let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
    let (mut handle, end) = (Value::Null, get_current_timestamp() + LIFETIME + 8);
    let last = loop {
        world.sql("UPDATE docs SET body = md5(body) WHERE id = 1").await;
        let frame = channel.frame().await;
        handle = frame["joined"][0].get("handle").cloned().unwrap_or(handle);
        if frame["type"] == "checkpoint" && get_current_timestamp() > end {
            break frame;
        }
    };
    let (handle, position) = (handle.as_str().unwrap(), last["position"].as_str().unwrap());
    let resumed = world.shape(&format!("{query}&handle={handle}&offset={position}_{}", last["check"])).await;
    assert_eq!(resumed.status, 200, "{resumed:?}");
}
