//! Subsets on the wire: their rows against Postgres's, what they cost, and the offsets that they return.
//! `tests/clients/subset-rules.mjs` shows what goes wrong in TanStack DB if those offsets are any different.

use anyhow::ensure;
use serde_json::{Value, json};
use sv_testbed::eventually;

use crate::client::{Client, PATIENCE, Page};
use crate::{TASKS, World, ids, up_to_date};

/// It is large enough for a subset to take its own access paths. User 1 sees a third of it.
pub const CARDS: &str = "
    CREATE TABLE cards (id int PRIMARY KEY, project int, rank int, due date, tags int[], title text);
    CREATE INDEX ON cards (project); CREATE INDEX ON cards (rank); CREATE INDEX ON cards USING gin (tags);
    INSERT INTO cards SELECT n, n % 300, nullif(n * 7919 % 2500, 7), date '2030-01-01' + nullif(n % 40, 0),
        ARRAY[n % 500, n % 501], md5(n::text) FROM generate_series(1, 9000) n;
    CREATE TABLE members (person int, project int, PRIMARY KEY (person, project));
    INSERT INTO members SELECT 1, p FROM generate_series(0, 299, 3) p; ANALYZE";
const VISIBLE: &str = "project IN (SELECT project FROM members WHERE person = 1)";
const CHANGES: &str = "table=tasks&log=changes_only";

fn encoded(text: &str) -> String {
    text.bytes().map(|byte| format!("%{byte:02X}")).collect()
}

pub async fn post(client: &Client, path: &str, subset: &Value) -> Page {
    client.request("POST", path, &subset.to_string()).await
}

impl Page {
    #[track_caller]
    pub fn subset(&self) -> Value {
        assert_eq!((self.status, self.header("electric-snapshot")), (200, "true"), "{self:?}");
        serde_json::from_slice(&self.body).unwrap()
    }

    /// One column of a subset's rows, in their order.
    #[track_caller]
    pub fn column(&self, name: &str) -> Vec<String> {
        let text = |message: &Value| message["value"][name].as_str().unwrap().to_owned();
        self.subset()["data"].as_array().unwrap().iter().map(text).collect()
    }

    fn position(&self) -> u64 {
        self.header("electric-offset").split_once('_').unwrap().0.parse().unwrap()
    }
}

/// Commits, and waits until the node has applied that.
pub async fn write(world: &World, title: &str) -> String {
    let sql = format!("UPDATE tasks SET title = '{title}' WHERE id = 1 RETURNING pg_current_xact_id()::text");
    let xid = world.postgres.connect().await.unwrap().query_one(&sql, &[]).await.unwrap().get(0);
    let is_applied = || async {
        ensure!(world.shape("table=tasks&offset=-1").await.text().contains(title));
        Ok(())
    };
    eventually("the write", PATIENCE, is_applied).await.unwrap();
    xid
}

fn includes(page: &Page, xid: &str) -> bool {
    let metadata = &page.subset()["metadata"];
    let number = |text: &str| text.parse::<u64>().unwrap();
    number(xid) < number(metadata["xmax"].as_str().unwrap())
        && !metadata["xip_list"].as_array().unwrap().contains(&json!(xid))
}

async fn expected_ids(world: &World, shape: &str, subset: &Value) -> Vec<String> {
    let text = |name: &str, default| subset[name].as_str().unwrap_or(default).to_owned();
    let (filter, order) = (text("where", "true"), text("order_by", "id"));
    let (limit, offset) = (&subset["limit"], &subset["offset"]);
    let sql = format!(
        "SELECT id FROM cards WHERE ({shape}) AND ({filter}) ORDER BY {order}, id LIMIT {limit} OFFSET {offset}"
    );
    let rows = world.postgres.connect().await.unwrap().query(&sql, &[]).await.unwrap();
    rows.iter().map(|row| row.get::<_, i32>(0).to_string()).collect()
}

/// Each has an access path of its own, with any order.
const KEYED: [&str; 8] = [
    "id = 33",
    "id = ANY('{3,4,6,99,100,9000,9001}')",
    "project = 6",
    "project IN (5, 6, 12, 102, 201) AND rank > 1000",
    "project = 9 OR rank = 21 OR id = 9",
    "rank = 1500",
    "rank IN (3, 20, 100, 1000, NULL)",
    "tags && '{3,6}'",
];
const RANGES: [&str; 3] = ["rank < 300", "rank >= 2400 AND title > '8'", "rank BETWEEN 100 AND 130"];
const OTHERS: [&str; 4] = ["true = true", "false", "rank IS NULL", "due <= '2030-01-03' AND title LIKE 'a%'"];

async fn compare(world: &World, shape: &str, filters: &[&str], orders: &[Value]) {
    let path = format!("/v1/shape?table=cards&offset=-1&where={}", encoded(shape));
    for (filter, order) in filters.iter().flat_map(|filter| orders.iter().map(move |it| (filter, it))) {
        let mut subset = order.clone();
        subset["where"] = json!(filter);
        let mut found = post(&world.client, &path, &subset).await.column("id");
        if order["order_by"].is_null() {
            found.sort_by_key(|id| id.parse::<u32>().unwrap());
        }
        assert_eq!(found, expected_ids(world, shape, &subset).await, "{shape}: {subset}");
    }
}

fn orders() -> [Value; 6] {
    [
        json!({}),
        json!({ "order_by": "rank DESC NULLS LAST", "limit": 21 }),
        json!({ "order_by": "\"rank\" NULLS FIRST,title DESC", "limit": 700, "offset": 65 }),
        json!({ "order_by": "due DESC, id DESC", "limit": 3, "offset": 2 }),
        json!({ "order_by": "project DESC" }),
        json!({ "order_by": "id", "limit": 0 }),
    ]
}

/// Pages are small, so that most replies take several.
#[tokio::test]
async fn without_the_flag_every_form_of_subset_is_refused_and_streams_go_on() {
    let mut world = World::new(TASKS, &[]).await;
    world.engine.options.environment.retain(|(name, _)| name != "SHAREDVIEW_ELECTRIC_SUBSETS");
    world.engine.restart().await.unwrap();
    let (first, now) =
        (world.shape("table=tasks&offset=-1").await, world.shape(&format!("{CHANGES}&offset=now")).await);
    for place in ["offset=-1", "offset=now", &first.place(), &now.place()] {
        for shape in ["table=tasks", CHANGES] {
            let path = format!("/v1/shape?{shape}&{place}");
            let mut replies = vec![post(&world.client, &path, &json!({})).await];
            for part in ["where=true", "where=", "order_by=id", "where_expr=1", "params=[]"] {
                replies.push(world.client.get(&format!("{path}&subset__{part}")).await);
            }
            for reply in replies {
                assert_eq!(reply.status, 400, "{reply:?}");
                for words in ["--electric-subsets", "miss changes", "@sharedview/client/tanstack"] {
                    assert!(reply.text().contains(words), "{reply:?}");
                }
                assert!(!reply.headers.contains_key("electric-handle"), "it would move the stream");
            }
        }
    }
    world.sql("UPDATE tasks SET title = 'new' WHERE id = 2").await;
    assert_eq!(ids(&world.poll("table=tasks", &first).await.messages()), [2]);
    assert_eq!(ids(&world.poll(CHANGES, &now).await.messages()), [2]);
}

#[tokio::test]
async fn its_rows_are_those_that_postgres_gives_whether_or_not_the_shape_is_resident() {
    let world = World::new(CARDS, &["--page-bytes", "4KiB"]).await;
    let shapes = [VISIBLE, "rank < 2000 OR project = 9", "true", "project = 6"];
    for shape in shapes {
        compare(&world, shape, &KEYED, &orders()).await;
        compare(&world, shape, &RANGES, &orders()[..1]).await;
    }
    for shape in shapes {
        compare(&world, shape, &[&OTHERS[..], &RANGES, &KEYED].concat(), &orders()).await;
    }
}

#[tokio::test]
async fn the_source_reads_only_its_keys_and_nothing_once_the_shape_is_resident() {
    let world = World::new(CARDS, &[]).await;
    let groups_read = async || world.engine.metric("sharedview_source_groups_read_total").await.unwrap();
    for _ in 0..2 {
        compare(&world, "true", &["id = 1", "id IN (2, 3)", "project = 1"], &orders()).await;
        assert_eq!(groups_read().await, 4.0);
    }
    compare(&world, "true", &["true"], &orders()[1..2]).await;
    compare(
        &world,
        "true",
        &["id = 4", "id IN (5, 6)", "project = 2", "rank = 3", "rank < 9"],
        &orders()[..2],
    )
    .await;
    assert_eq!(groups_read().await, 5.0);
}

#[tokio::test]
async fn it_is_asked_for_by_get_or_by_post_and_a_mistake_is_a_400() {
    let world = World::new(TASKS, &[]).await;
    let path = "/v1/shape?table=tasks&where=id!=$1&params[1]=9&offset=-1";
    let parts = format!("subset__where=owner=$1&subset__params={}", encoded(r#"{"1":"2"}"#));
    let got = world.client.get(&format!("{path}&{parts}&subset__where_expr=ignored")).await;
    assert_eq!(
        (got.column("title"), got.header("cache-control")),
        (vec!["theirs".into()], "private, no-store")
    );
    assert!(got.header("electric-schema").contains("owner"));
    let reply = got.subset();
    assert_eq!(reply["data"][0]["headers"]["snapshot_mark"], reply["metadata"]["snapshot_mark"]);
    for body in [
        json!({ "where": "owner = $1", "params": { "1": "2" }, "where_expr": {} }),
        json!({ "subset": { "where": "owner = $1", "params": [2], "limit": null } }),
        json!({ "order_by": "id", "offset": 1 }),
    ] {
        assert_eq!(post(&world.client, path, &body).await.column("title"), ["theirs"], "{body}");
    }
    assert_eq!(post(&world.client, path, &json!({})).await.column("id").len(), 2);

    for (body, words) in [
        (json!({ "limit": 1 }), "order_by: a limit"),
        (json!({ "order_by": "id", "limit": -1 }), "limit: it must be a whole number"),
        (json!({ "order_by": "nope" }), "order_by: column"),
        (json!({ "where": "owner = $1" }), "params: the filter uses $1"),
        (json!({ "where": "true", "params": 7 }), "params: write them"),
        (json!({ "where": "id IN (SELECT id FROM tasks)" }), "cannot have a subquery"),
        (json!({ "where": "1 / (id - 1) = 1" }), "where: the filter fails on a row"),
        (json!({ "where": format!("title = '{}'", "x".repeat(300_000)) }), "the body must be under"),
        (json!([]), "a JSON object"),
    ] {
        let page = post(&world.client, path, &body).await;
        assert!(page.status == 400 && page.text().contains(words), "{words}: {page:?}");
    }
    let overriding = post(&world.client, &format!("{path}&{parts}"), &json!({ "where": "true" })).await;
    assert!(overriding.status == 400 && overriding.text().contains("twice"));
}

#[tokio::test]
async fn with_an_offset_it_is_read_there_and_claims_no_later_transaction() {
    let world = World::new(TASKS, &[]).await;
    world.shape("table=tasks&offset=-1").await;
    let earlier = write(&world, "earlier").await;
    let start = world.shape(&format!("{CHANGES}&offset=now")).await;
    let subset = format!("{CHANGES}&{}&subset__where=id=1", start.place());
    assert!(includes(&world.shape(&subset).await, &earlier));
    let later = write(&world, "later").await;

    let reply = world.shape(&subset).await;
    assert_eq!(reply.column("title"), ["earlier"]);
    assert_eq!(
        (reply.position(), reply.header("electric-handle")),
        (
            start.position(),
            &*format!("{}-upserts.from{}.ahead", start.header("electric-handle"), start.position())
        )
    );
    assert!(!includes(&reply, &later));
    assert_eq!(world.poll(CHANGES, &reply).await.messages()[0]["value"]["title"], "later");
}

/// The handle in the 409 that gives a start.
#[track_caller]
fn start_in(page: Page) -> String {
    assert_eq!((page.status, page.header("sharedview-refetch-reason")), (409, "subset_start"));
    page.header("electric-handle").to_owned()
}

/// The second request was sent with the first, and arrives after the first has been read. Its reply comes last.
#[tokio::test]
async fn without_one_it_is_read_at_the_head_and_the_stream_starts_before_every_reply() {
    let world = World::new(TASKS, &[]).await;
    let ask = async |place: &str| world.shape(&format!("{CHANGES}&{place}&subset__where=id=1")).await;
    for meanwhile in ["SELECT", "TRUNCATE tasks; INSERT INTO tasks VALUES (1, 1, 'new')"] {
        let offer = start_in(ask("offset=now").await);
        let confirmed = start_in(ask(&format!("offset=now&handle={offer}")).await);
        write(&world, "first").await;
        let first = ask(&format!("offset=now&handle={confirmed}&expired_handle={offer}")).await;
        assert_eq!(first.column("title"), ["first"]);

        world.sql(meanwhile).await;
        let xid = write(&world, "second").await;
        let late_offer = start_in(ask("offset=now").await);
        let late = start_in(ask(&format!("offset=now&handle={late_offer}&expired_handle={offer}")).await);
        let late = format!("offset=now&handle={late}&expired_handle={late_offer}");
        let second = ask(&late).await;
        assert_eq!(second.column("title"), ["second"]);
        assert_eq!([second.header("electric-handle"), second.header("electric-offset")], ["", ""]);
        assert!(includes(&second, &xid));
        // If it was another stream that made the offer late, no reply has given this one a start.
        start_in(world.shape(&format!("{CHANGES}&{late}")).await);
        let replay = world.shape(&format!("{CHANGES}&{}", first.place())).await;
        if meanwhile == "SELECT" {
            assert_eq!(ids(&replay.messages()), [1, 1]);
            assert!(up_to_date(&replay.messages()).is_some());
        } else {
            assert_eq!(replay.status, 409);
        }
    }
}

#[tokio::test]
async fn a_client_that_names_no_expired_handle_reads_again_where_its_stream_says() {
    let world = World::new(TASKS, &[]).await;
    let ask = async |place: &str| world.shape(&format!("{CHANGES}&{place}&subset__where=id=1")).await;
    let offer = start_in(ask("offset=now").await);
    let confirmed = start_in(ask(&format!("offset=now&handle={offer}")).await);
    write(&world, "first").await;
    let first = ask(&format!("offset=now&handle={confirmed}")).await;
    let next = ask(&first.place()).await;
    let handle = start_in(world.shape(&format!("{CHANGES}&{}", next.place())).await);

    write(&world, "second").await;
    let again = ask(&format!("offset=-1&handle={handle}")).await;
    assert_eq!([&first, &next, &again].map(|reply| reply.column("title")), [["first"]; 3]);
    let changes = world.shape(&format!("{CHANGES}&{}", again.place())).await.messages();
    assert_eq!((ids(&changes), &changes[0]["value"]["title"]), (vec![1], &json!("second")));
}

/// For all that the engine can tell, a restore has undone rows that another reply read ahead of the offset.
#[tokio::test]
async fn its_offset_does_not_outlast_the_incarnation_until_the_stream_has_answered() {
    let mut world = World::new(TASKS, &[]).await;
    let start = world.shape(&format!("{CHANGES}&offset=now")).await;
    let subset = format!("{CHANGES}&{}&subset__where=id=1", start.place());
    let reply = world.shape(&subset).await;
    let answered = world.shape(&format!("{CHANGES}&{}", reply.place())).await;
    world.postgres.crash();
    world.postgres.restart().await.unwrap();
    let has_new_incarnation = || async {
        let page = world.shape(&format!("{CHANGES}&{}", answered.place())).await;
        ensure!(page.status == 200 && page.header("electric-handle") != answered.header("electric-handle"));
        Ok(())
    };
    eventually("the restart", PATIENCE, has_new_incarnation).await.unwrap();
    for reply in [reply, world.shape(&subset).await] {
        let refetch = world.shape(&format!("{CHANGES}&{}", reply.place())).await;
        assert_eq!((refetch.status, refetch.header("sharedview-refetch-reason")), (409, "restored"));
    }
}

/// TanStack DB's progressive mode fails if two subsets disagree about a row.
#[tokio::test]
async fn during_a_first_sync_it_is_read_where_that_is() {
    let world = World::new(CARDS, &["--page-bytes", "4KiB"]).await;
    let page = world.shape("table=cards&offset=-1").await;
    let ask = async |place: &str| world.shape(&format!("table=cards&{place}&subset__where=id=1")).await;
    let before = ask(&page.place()).await.column("title");
    world.sql("UPDATE cards SET title = 'new' WHERE id = 1").await;
    let is_applied = || async {
        ensure!(ask("offset=-1").await.column("title") == ["new"]);
        Ok(())
    };
    eventually("the write", PATIENCE, is_applied).await.unwrap();
    assert_eq!(ask(&page.place()).await.column("title"), before);
}

#[tokio::test]
async fn a_stale_handle_is_given_back_for_the_stream_to_refetch() {
    let world = World::new(TASKS, &[]).await;
    let start = world.shape(&format!("{CHANGES}&offset=now")).await;
    world.sql("TRUNCATE tasks; INSERT INTO tasks VALUES (3, 3, 'new')").await;
    assert_eq!(world.poll(CHANGES, &start).await.status, 409);
    for place in [start.place(), "handle=123-456&offset=789_2".into()] {
        let reply = world.shape(&format!("{CHANGES}&{place}&subset__where=true")).await;
        assert_eq!(reply.column("title"), ["new"]);
        let ending = format!("-upserts.from{}.ahead", start.position());
        assert!(place.contains(reply.header("electric-handle").trim_end_matches(&ending)));
        // The handle in the stream's 409 is good for a subset at once.
        let refetch = world.shape(&format!("{CHANGES}&{}", reply.place())).await;
        assert_eq!(refetch.status, 409);
        let again =
            format!("{CHANGES}&offset=-1&handle={}&subset__where=true", refetch.header("electric-handle"));
        assert_eq!(world.shape(&again).await.column("title"), ["new"]);
    }
}

/// The arrangement on `rank` begins after the client's offset, so it cannot be read there.
#[tokio::test]
async fn a_new_arrangement_is_read_where_it_begins_and_the_stream_makes_up_the_difference() {
    let (world, shape) = (World::new(CARDS, &[]).await, "table=cards&log=changes_only");
    let start = world.shape(&format!("{shape}&offset=now")).await;
    world.sql("UPDATE cards SET rank = 9999 WHERE id = 1").await;
    let reply = world.shape(&format!("{shape}&{}&subset__where=rank=9999", start.place())).await;
    assert_eq!((reply.column("id"), reply.position()), (vec!["1".into()], start.position()));
    let read_at = reply.subset()["metadata"]["position"].as_str().unwrap().parse().unwrap();
    let replay = world.shape(&format!("{shape}&{}", reply.place())).await.messages();
    assert_eq!(ids(&replay), [1]);
    assert!(up_to_date(&replay) >= Some(read_at));
}

/// A plain offset before the rows that were read ahead would hide a restore that undid them.
#[tokio::test]
async fn no_response_ends_before_the_rows_that_were_read_ahead() {
    let (world, shape) = (World::new(CARDS, &["--page-bytes", "4KiB"]).await, "table=cards&log=changes_only");
    let start = world.shape(&format!("{shape}&offset=now")).await;
    let ask = async |filter| world.shape(&format!("{shape}&{}&subset__where={filter}", start.place())).await;
    let overtaken = ask("id=1").await;
    for round in 0..20 {
        world.sql(&format!("UPDATE cards SET title = '{round}' WHERE id <= 500")).await;
    }
    let ahead = ask("rank=1500").await;
    let read_at: u64 = ahead.subset()["metadata"]["position"].as_str().unwrap().parse().unwrap();
    assert!(read_at > start.position());
    for reply in [&ahead, &overtaken] {
        for live in ["", "&live=true"] {
            let page = world.shape(&format!("{shape}&{}{live}", reply.place())).await;
            assert!(page.position() >= read_at && ids(&page.messages()).len() == 10_000, "{live}");
        }
    }
}

/// The client may lack the row, and TanStack DB drops an update that it cannot complete.
#[tokio::test]
async fn after_a_subset_an_update_comes_as_the_whole_row() {
    let world = World::new(TASKS, &[]).await;
    let row = json!({ "id": "1", "owner": "1", "title": "new" });
    let mut places = Vec::new();
    for (shape, operation) in [(CHANGES.to_owned(), "insert"), (format!("{CHANGES}&replica=full"), "update")]
    {
        let start = world.shape(&format!("{shape}&offset=now")).await;
        let reply = world.shape(&format!("{shape}&{}&subset__where=title='new'", start.place())).await;
        places.push((world.shape(&format!("{shape}&{}", reply.place())).await, shape, operation));
    }
    let no_subsets = world.shape(&format!("{CHANGES}&offset=now")).await;
    write(&world, "new").await;
    for (page, shape, operation) in places {
        let polled = world.poll(&shape, &page).await.messages();
        let streamed = world.client.events(&format!("/v1/shape?{shape}"), &page).await.changes().await;
        for change in [&polled[0], &streamed[0]] {
            assert_eq!((&change["headers"]["operation"], &change["value"]), (&json!(operation), &row));
        }
    }
    assert_eq!(world.poll(CHANGES, &no_subsets).await.messages()[0]["headers"]["operation"], "update");
}
