//! Somebody who has just joined wants the rows that were deleted before that.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde_json::json;

use super::{KEY, SECRET, signed, user, world_with};
use crate::channel::{Channel, Transport, entry};
use crate::client::{Client, Page};
use crate::{World, ids};

const SHAPES: &str = "shapes.docs = { table = 'docs', where = 'org = $1', params = [{ claim = 'org' }] }";
const DOCS: &str = "CREATE TABLE docs (id int PRIMARY KEY, org text, body text); CREATE INDEX ON docs (org);
    INSERT INTO docs VALUES (1, 'acme', 'welcome'), (2, 'acme', 'salaries'), (3, 'acme', 'agenda')";
const FLAGS: [&str; 6] = ["--jwt-secret", KEY, "--ticket-lifetime", "5m", "--page-bytes", "1"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Token,
    Proxy,
    Ticket,
}

/// A member of the organisation.
struct Member {
    client: Client,
    url: String,
    token: Option<String>,
}

impl Member {
    fn new(world: &World, way: Way, name: &str) -> Member {
        let proxied =
            format!("/v1/shape?table=docs&where=org=$1&params[1]=acme&replica=full&secret={SECRET}");
        let claims = json!({ "sub": name, "org": "acme" });
        let (client, url) = match way {
            Way::Token => (user(world, claims.clone()), "/v1/shapes/docs?replica=full".into()),
            Way::Proxy => (world.client.clone(), proxied),
            Way::Ticket => (world.client.clone(), format!("{proxied}&ticket_for={name}")),
        };
        Member { client, url, token: (way == Way::Token).then(|| signed(KEY.as_bytes(), claims)) }
    }

    async fn get(&self, more: &str) -> Page {
        self.client.get(&format!("{}&{more}", self.url)).await
    }

    /// The last response of a first sync, which has a page for each row.
    async fn sync(&self) -> Page {
        let mut page = self.get("offset=-1").await;
        while !page.headers.contains_key("electric-up-to-date") {
            page = self.get(&page.place()).await;
        }
        page
    }

    /// A channel that resumes from a cursor if one is given, and otherwise joins where the page ends.
    async fn channel(&self, page: &Page, cursor: Option<&str>) -> Channel {
        let mut shape = entry(0, &self.url, page);
        let ticket = page.headers.get("sharedview-ticket").map(|it| it.to_str().unwrap().to_owned());
        shape.as_object_mut().unwrap().retain(|key, _| match &**key {
            "url" => ticket.is_none(),
            "offset" => cursor.is_none(),
            _ => true,
        });
        let open = json!({ "type": "open", "token": ticket.or(self.token.clone()), "cursor": cursor, "shapes": [shape] });
        Channel::open(&self.client, Transport::WebSocket, &[open]).await
    }
}

/// Returns the last response that an earlier member had before a row was deleted.
async fn delete_the_salaries(world: &World, way: Way) -> Page {
    let owner = Member::new(world, way, "owner");
    let before = owner.sync().await;
    world.sql("DELETE FROM docs WHERE id = 2").await;
    assert!(owner.get(&format!("{}&live=true", before.place())).await.text().contains("salaries"));
    before
}

fn edited(handle: &str, edit: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut bytes = BASE64_URL_SAFE_NO_PAD.decode(handle).unwrap();
    edit(&mut bytes);
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

#[tokio::test]
async fn no_feed_or_channel_goes_back_before_its_stream_began() {
    for way in [Way::Token, Way::Proxy, Way::Ticket] {
        let (world, _file) = world_with(SHAPES, DOCS, &FLAGS).await;
        let before = delete_the_salaries(&world, way).await;
        let (earlier, newcomer) = (before.header("electric-offset"), Member::new(&world, way, "newcomer"));
        let (position, mut page) = (earlier.split_once('_').unwrap().0, newcomer.sync().await);
        let own = page.header("electric-handle").to_owned();
        let mut handles = vec![
            (own.clone(), "too_old"),
            (edited(&own, |bytes| bytes.truncate(61)), "unknown_handle"),
            (edited(&own, |bytes| bytes[61..69].fill(0)), "unknown_handle"),
        ];
        // A proxy that names no user cannot tell its clients apart.
        handles.extend((way != Way::Proxy).then(|| (before.header("electric-handle").into(), "other_query")));
        for (handle, reason) in handles {
            let place = format!("handle={handle}&offset={earlier}");
            for mode in ["", "&live=true", "&live=true&live_sse=true", "&log=changes_only"] {
                let refused = newcomer.get(&format!("{place}{mode}")).await;
                assert_eq!(refused.header("sharedview-refetch-reason"), reason, "{way:?} {mode}");
            }
            page.headers.insert("electric-handle", handle.parse().unwrap());
            page.headers.insert("electric-offset", earlier.parse().unwrap());
            for cursor in [None, Some(position)] {
                let ended = newcomer.channel(&page, cursor).await.end_of(0).await;
                assert_eq!(ended["headers"]["sharedview-refetch-reason"], reason, "{way:?} {cursor:?}");
            }
        }
    }
}

#[tokio::test]
async fn nor_does_a_page() {
    let (world, _file) = world_with(SHAPES, DOCS, &FLAGS).await;
    let earlier_page = Member::new(&world, Way::Token, "owner").get("offset=-1").await;
    delete_the_salaries(&world, Way::Token).await;
    let newcomer = Member::new(&world, Way::Token, "newcomer");
    let now = newcomer.get("offset=now").await;
    let place =
        format!("handle={}&offset={}", now.header("electric-handle"), earlier_page.header("electric-offset"));
    assert_eq!(newcomer.get(&place).await.header("sharedview-refetch-reason"), "too_old");
}

#[tokio::test]
async fn a_member_resumes_across_a_restart_and_with_a_new_token_or_ticket() {
    for way in [Way::Token, Way::Proxy, Way::Ticket] {
        let (mut world, _file) = world_with(SHAPES, DOCS, &FLAGS).await;
        let before = delete_the_salaries(&world, way).await;
        world.engine.stop().await.unwrap();
        world.engine.restart().await.unwrap();
        let mut owner = Member::new(&world, way, "owner");
        owner.token =
            owner.token.map(|_| signed(KEY.as_bytes(), json!({ "sub": "owner", "org": "acme", "jti": 2 })));
        assert_eq!(ids(&owner.get(&before.place()).await.messages()), [2], "{way:?}");
        assert_eq!(owner.channel(&before, None).await.changes().await.rows(), [(0, vec![2])], "{way:?}");
    }
}

/// The node cannot hear of this delete, since it is visible long before Postgres flushes it.
#[tokio::test]
async fn a_stream_does_not_begin_within_its_nodes_lag() {
    let (world, _file) = world_with(SHAPES, DOCS, &FLAGS[..4]).await;
    world.sql("ALTER SYSTEM SET wal_writer_delay = '10s'").await;
    world.sql("SELECT pg_reload_conf()").await;
    let starts = ["offset=-1", "offset=now", "offset=-1&log=changes_only"];
    for way in [Way::Token, Way::Proxy, Way::Ticket] {
        for start in starts {
            world.sql("INSERT INTO docs VALUES (2, 'acme', 'salaries') ON CONFLICT DO NOTHING").await;
            let owner = Member::new(&world, Way::Proxy, "owner");
            while !owner.get("offset=-1").await.text().contains("salaries") {}
            world.sql("SET synchronous_commit = off; DELETE FROM docs WHERE id = 2").await;

            // The same user comes each time, with a token that is newer than the delete.
            let mut newcomer = Member::new(&world, way, "newcomer");
            if way == Way::Token {
                newcomer.client = user(&world, json!({ "sub": "newcomer", "org": "acme", "jti": start }));
            }
            let first = newcomer.get(start).await;
            let place = first.place();
            world.sql("UPDATE docs SET body = body || '!' WHERE id = 3").await;
            let changes = newcomer.get(&format!("{place}&live=true")).await;
            assert!(!first.text().contains("salaries"), "{way:?} {start}");
            assert_eq!(ids(&changes.messages()), [3], "{way:?} {start}");
        }
    }
}

/// The node has seen the token before, and cannot hear of the removal unless it asks Postgres.
#[tokio::test]
async fn nor_does_that_of_a_member_who_has_just_been_removed() {
    let shapes = "shapes.docs = { table = 'docs', where = 'org IN (SELECT org FROM members WHERE person = $1)', \
        params = [{ claim = 'sub' }] }";
    let members = format!("{DOCS}; CREATE TABLE members (person text PRIMARY KEY, org text)");
    let (world, _file) = world_with(shapes, &members, &FLAGS[..2]).await;
    world.sql("ALTER SYSTEM SET wal_writer_delay = '10s'").await;
    world.sql("SELECT pg_reload_conf()").await;
    let eve = user(&world, json!({ "sub": "eve" }));
    let rows = async || ids(&eve.get("/v1/shapes/docs?offset=-1").await.messages());
    assert_eq!(rows().await, [0; 0]);
    for _ in 0..5 {
        world.sql("INSERT INTO members VALUES ('eve', 'acme')").await;
        while rows().await.is_empty() {}
        world.sql("SET synchronous_commit = off; DELETE FROM members").await;
        assert_eq!(rows().await, [0; 0]);
    }
}

/// A shape's own limit is a permission, and this user has had only the smallest until now.
/// Each query of a channel waits for a reading that began after it was added, whatever its earlier queries have had.
#[tokio::test]
async fn nor_does_a_query_that_such_a_member_opens_on_their_channel() {
    let shapes = "shapes.docs = { table = 'docs', where = 'org IN (SELECT org FROM members WHERE person = $1)', \
        params = [{ claim = 'sub' }] }";
    let members = format!("{DOCS}; CREATE TABLE members (person text PRIMARY KEY, org text)");
    let (world, _file) = world_with(shapes, &members, &FLAGS[..2]).await;
    world.sql("ALTER SYSTEM SET wal_writer_delay = '10s'").await;
    world.sql("SELECT pg_reload_conf()").await;
    let open = json!({ "type": "open", "token": signed(KEY.as_bytes(), json!({ "sub": "eve" })) });
    let (mut channel, mut id) = (Channel::open(&world.client, Transport::WebSocket, &[open]).await, 0);
    let mut has_rows = async || {
        id += 1;
        let url = format!("/v1/shapes/docs?where=id%2B{id}%3E0");
        channel.send(json!({ "type": "add", "id": id, "url": url, "offset": "-1" })).await;
        loop {
            let frame = channel.frame().await;
            assert!(frame["type"] != "ended", "{frame}");
            if frame["type"] == "page" {
                break frame["messages"] != json!([]);
            }
        }
    };
    assert!(!has_rows().await);
    for _ in 0..5 {
        world.sql("INSERT INTO members VALUES ('eve', 'acme')").await;
        assert!(has_rows().await);
        world.sql("SET synchronous_commit = off; DELETE FROM members").await;
        assert!(!has_rows().await);
    }
}

#[tokio::test]
async fn a_named_window_does_not_grow_into_the_past_of_another_shape() {
    let docs = "table = 'docs', where = 'org = $1', params = [{ claim = 'org' }]";
    let shapes = format!(
        "shapes.free = {{ {docs}, order_by = 'id', limit = 1 }}
        shapes.more = {{ {docs}, order_by = 'id', limit = 3, require = {{ plan = 'paid' }} }}
        shapes.all = {{ {docs}, require = {{ plan = 'paid' }} }}"
    );
    let (world, _file) = world_with(&shapes, DOCS, &FLAGS[..2]).await;
    let [free, paid] =
        ["free", "paid"].map(|plan| user(&world, json!({ "sub": "1", "org": "acme", "plan": plan })));
    let place = free.get("/v1/shapes/free?offset=-1").await.place();
    world.sql("DELETE FROM docs WHERE id = 2").await;
    let mut statuses = Vec::new();
    for larger in ["more?", "all?order_by=id&limit=3&"] {
        statuses.push(paid.get(&format!("/v1/shapes/{larger}grows_from=1&{place}")).await.status);
    }
    assert_eq!(statuses, [409, 409]);
}

#[tokio::test]
async fn nor_does_a_proxys_window_grow_into_the_past_of_a_larger_one() {
    let (world, _file) = world_with(SHAPES, DOCS, &FLAGS[..4]).await;
    for way in [Way::Proxy, Way::Ticket] {
        let member = Member::new(&world, way, "owner");
        let place = member.get("order_by=id&limit=1&offset=-1").await.place();
        assert_eq!(
            member.get(&format!("order_by=id&limit=3&grows_from=1&{place}")).await.status,
            409,
            "{way:?}"
        );
    }
    let public = format!("table=docs&order_by=id&shared_cache_secret={SECRET}");
    let place = world.shape(&format!("{public}&limit=1&offset=-1")).await.place();
    assert_eq!(ids(&world.shape(&format!("{public}&limit=3&grows_from=1&{place}")).await.messages()), [2, 3]);
}

/// A subscription of an epoch that has ended gives its beginning as its head. Other nodes may still be in that epoch.
#[tokio::test]
async fn a_stream_whose_wait_is_ended_by_a_new_epoch_is_not_signed_for_the_old_one() {
    let (world, _file) = world_with(SHAPES, DOCS, &FLAGS[..4]).await;
    let before = delete_the_salaries(&world, Way::Proxy).await;
    let locker = world.postgres.connect().await.unwrap();
    // The stream stops at a write to a catalog, and its check meets this lock.
    locker.batch_execute("BEGIN; LOCK sharedview.watched").await.unwrap();
    world.sql("CREATE ROLE unused").await;
    let newcomer = Member::new(&world, Way::Proxy, "newcomer");
    let end_the_epoch = async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        let end = "SELECT pg_terminate_backend(active_pid, 60000), pg_drop_replication_slot(slot_name)
            FROM pg_replication_slots; COMMIT";
        locker.batch_execute(end).await.unwrap();
    };
    let (first, ()) = tokio::join!(newcomer.get("log=changes_only&offset=now"), end_the_epoch);
    if first.status != 503 {
        let number = |text: &str| text.split('_').next().unwrap().parse::<u64>().unwrap();
        let start = number(first.header("electric-offset"));
        assert!(start > number(before.header("electric-offset")), "{first:?}");
    }
}
