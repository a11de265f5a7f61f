//! How one response leads to the next.

use anyhow::Context;
use sv_testbed::{Engine, Link, Postgres, Proxy, eventually};

use crate::client::{Client, Events, PATIENCE, Page};
use crate::{TASKS, World, ids, many_tasks, options, up_to_date};

const SHAPE: &str = "table=tasks&where=owner=1";
const PATH: &str = "/v1/shape?table=tasks&where=owner=1";

#[tokio::test]
async fn a_paged_first_sync_stays_at_one_position_through_writes_and_a_restart() {
    let mut world = World::new(&format!("{TASKS}; {}", many_tasks(3..=200)), &["--page-bytes", "4KiB"]).await;
    let mut page = world.shape(&format!("{SHAPE}&offset=-1")).await;
    let second = format!("{PATH}&{}", page.place());
    let tag = world.client.get(&second).await.header("etag").to_owned();
    world.sql("DELETE FROM tasks WHERE id > 100").await;
    world.engine.restart().await.unwrap();
    assert_eq!(world.client.with("if-none-match", tag).get(&second).await.status, 304);

    let mut rows = page.messages();
    while page.synced_through().is_none() {
        page = world.shape(&format!("{SHAPE}&{}", page.place())).await;
        assert_eq!(page.header("cache-control"), "public, max-age=60");
        assert!(!page.headers.contains_key("electric-up-to-date") && up_to_date(&page.messages()).is_none());
        rows.extend(page.messages());
    }
    assert!(ids(&rows).into_iter().eq((1..=200).filter(|id| *id != 2)));
    assert!(ids(&world.poll(SHAPE, &page).await.messages()).into_iter().eq(101..=200));
}

/// Electric's client would take it for a stale cache, and start again without dropping its rows.
#[tokio::test]
async fn a_later_page_does_not_have_the_handle_that_its_client_has_given_up() {
    let world = World::new(&format!("{TASKS}; {}", many_tasks(3..=200)), &["--page-bytes", "4KiB"]).await;
    let first = world.shape(&format!("{SHAPE}&offset=-1")).await;
    let expired = first.header("electric-handle");
    let second = world.shape(&format!("{SHAPE}&{}&expired_handle={expired}", first.place())).await;
    assert!(!second.messages().is_empty() && second.header("electric-handle") != expired);
}

#[tokio::test]
async fn no_response_ends_inside_a_transaction() {
    let world = World::new(TASKS, &["--page-bytes", "64KiB"]).await;
    let mut page = world.shape(&format!("{SHAPE}&offset=-1")).await;
    let mut events = world.client.events(PATH, &page).await;
    let transactions = [3..=3, 4..=20_000, 20_001..=20_001, 20_002..=22_000, 22_001..=22_001];
    for transaction in transactions.clone() {
        world.sql(&many_tasks(transaction)).await;
    }
    let check = |messages: &[serde_json::Value], next: &mut u32| {
        let (ids, changes) = (ids(messages), &messages[..messages.len() - 1]);
        let end = *ids.last().unwrap();
        assert!(ids.into_iter().eq(*next..=end) && transactions.iter().any(|ids| *ids.end() == end));
        for transaction in changes.chunk_by(|a, b| a["headers"]["lsn"] == b["headers"]["lsn"]) {
            let marks = transaction
                .iter()
                .map(|change| (change["headers"]["op_position"].clone(), change["headers"]["last"] == true));
            assert!(
                marks.eq((0..transaction.len()).map(|index| (index.into(), index + 1 == transaction.len())))
            );
        }
        *next = end + 1;
    };
    let (mut polled, mut streamed) = (3, 3);
    while streamed <= 22_001 {
        check(&events.changes().await, &mut streamed);
    }
    while polled <= 22_001 {
        page = world.poll(SHAPE, &page).await;
        assert_eq!(page.synced_through().unwrap(), up_to_date(&page.messages()).unwrap());
        check(&page.messages(), &mut polled);
    }
}

#[tokio::test]
async fn a_large_transaction_is_compressed_once_for_all_who_accept_gzip() {
    let world = World::new(TASKS, &["--allow-shape-deletion"]).await;
    let first = world.shape(&format!("{SHAPE}&offset=-1")).await;
    let accepting = world.client.with("accept-encoding", "gzip, deflate");
    let mut plain = world.client.events(PATH, &first).await;
    assert!(!plain.headers.contains_key("content-encoding") && plain.headers["vary"] == "accept-encoding");
    let mut streams = Vec::new();
    for http2 in [false, true].repeat(8) {
        streams.push(Client { http2, ..accepting.clone() }.events(PATH, &first).await);
    }
    let mut page = first;
    for (rows, large) in [(3..=3, false), (4..=100, true), (101..=101, false), (102..=2000, true)] {
        world.sql(&many_tasks(rows.clone())).await;
        let mut expected = plain.changes().await;
        expected.pop();
        assert!(ids(&expected).into_iter().eq(rows));
        for stream in &mut streams {
            assert_eq!(stream.headers["content-encoding"], "gzip");
            assert_eq!(stream.changes().await.split_last().unwrap().1, expected);
        }
        page = accepting.get(&format!("{PATH}&{}&live=true", page.place())).await;
        assert_eq!(page.headers.contains_key("content-encoding"), large);
        assert_eq!(page.header("vary"), "accept-encoding");
        assert_eq!(page.messages().split_last().unwrap().1, expected);
    }
    let bytes =
        async |how| world.engine.metric(&format!("sharedview_gzip_bytes_total{{how=\"{how}\"}}")).await;
    // Each thread may come to it first, and so may the long poll, whose text differs.
    assert!(bytes("shared").await.unwrap() > 2.0 * bytes("compressed").await.unwrap());
    world.client.request("DELETE", "/v1/shape?table=tasks", "").await;
    for stream in &mut streams {
        assert!(stream.rest().await.is_empty());
    }
}

#[tokio::test]
async fn idle_clients_are_sent_the_frontier() {
    let world = World::new(TASKS, &["--heartbeat", "200ms"]).await;
    let first = world.shape(&format!("{SHAPE}&offset=-1")).await;
    let start = up_to_date(&first.messages());
    let mut events = world.client.events(PATH, &first).await;
    assert_eq!(events.headers["electric-offset"], first.header("electric-offset"));
    assert!(events.headers.contains_key("electric-cursor"));
    world.sql("UPDATE tasks SET title = 'not ours' WHERE id = 2").await;
    while up_to_date(&events.next().await.unwrap()) == start {}
    assert_eq!(events.next().await.unwrap().len(), 1);

    // A cache answers a URL that it has seen, so an empty poll must never lead back to its own.
    let (mut place, mut seen) = (format!("{}&cursor=", first.place()), Vec::new());
    for _ in 0..5 {
        assert!(!seen.contains(&place));
        let page = world.shape(&format!("{SHAPE}&live=true&{place}")).await;
        assert!(page.messages().len() == 1 && up_to_date(&page.messages()) > start);
        seen.push(std::mem::replace(
            &mut place,
            format!("{}&cursor={}", page.place(), page.header("electric-cursor")),
        ));
    }
}

#[track_caller]
fn refetch<'a>(page: &'a Page, given: &str) -> &'a str {
    assert_eq!((page.status, page.text()), (409, r#"[{"headers":{"control":"must-refetch"}}]"#));
    assert_eq!((page.header("content-type"), page.header("cache-control")), ("application/json", "no-store"));
    assert_ne!(page.header("electric-handle"), given);
    page.header("electric-handle")
}

#[tokio::test]
async fn a_refetch_gives_another_handle_and_disturbs_nobody() {
    let world = World::new(TASKS, &[]).await;
    let first = world.shape(&format!("{SHAPE}&offset=-1")).await;
    let old = first.header("electric-handle");
    let refused = world.shape(&format!("{SHAPE}&handle={old}&offset=1_0")).await;
    let new = refetch(&refused, old);
    let again = world.shape(&format!("{SHAPE}&offset=-1&handle={new}&expired_handle={old}")).await;
    assert_eq!(again.header("electric-handle"), new);
    // A page that is loaded later remembers only which handle has expired.
    let reloaded = world.shape(&format!("{SHAPE}&offset=-1&expired_handle={old}")).await;
    assert_eq!(reloaded.header("electric-handle"), new);
    world.sql("UPDATE tasks SET title = 'new'").await;
    for page in [&first, &again] {
        assert_eq!(ids(&world.poll(SHAPE, page).await.messages()), [1]);
    }
    // Electric's streams share what has expired. One that is given that handle starts again and keeps its old rows.
    let neighbour = world.poll(&format!("{SHAPE}&expired_handle={old}"), &first).await;
    assert_eq!((neighbour.header("electric-handle"), ids(&neighbour.messages())), (new, vec![1]));
    refetch(&world.shape(&format!("{SHAPE}&handle=3833821-1721812114261&offset=0_inf")).await, "");
    refetch(&world.poll("table=tasks&where=owner=2", &first).await, old);
    assert_eq!(world.engine.metric("sharedview_refetches_total").await.unwrap(), 3.0);
}

#[tokio::test]
async fn deleting_by_handle_definition_or_table() {
    let world = World::new(TASKS, &["--allow-shape-deletion"]).await;
    let delete =
        async |query: &str| world.client.request("DELETE", &format!("/v1/shape?{query}"), "").await.status;
    let bystander = world.shape("table=tasks&where=owner=2&offset=-1").await;
    let stands =
        async || world.shape(&format!("table=tasks&where=owner=2&{}", bystander.place())).await.status == 200;
    for by in ["handle", SHAPE, "table=tasks"] {
        let page = world.shape(&format!("{SHAPE}&offset=-1")).await;
        let mut events = world.client.events(PATH, &page).await;
        let handle = page.header("electric-handle");
        assert_eq!(delete(&by.replace("handle", &format!("handle={handle}"))).await, 202);
        assert!(events.rest().await.is_empty());
        refetch(&world.poll(SHAPE, &page).await, handle);
        assert_eq!(stands().await, by != "table=tasks");
    }
    assert_eq!((delete("table=missing").await, delete("handle=nonsense").await), (404, 404));
}

#[tokio::test]
async fn deleting_by_table_spares_the_shapes_whose_subqueries_read_it() {
    let schema = format!("{TASKS}; CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1)");
    let world = World::new(&schema, &["--allow-shape-deletion"]).await;
    let shape = "table=tasks&where=owner+IN+(SELECT+id+FROM+owners)";
    let page = world.shape(&format!("{shape}&offset=-1")).await;
    assert_eq!(world.client.request("DELETE", "/v1/shape?table=owners", "").await.status, 202);
    let status = world.shape(&format!("{shape}&{}", page.place())).await.status;
    assert_eq!(status, 200, "a shape on another table must refetch");
    world.sql("DELETE FROM owners").await;
    assert_eq!(ids(&world.poll(shape, &page).await.messages()), [1]);
}

#[tokio::test]
async fn only_a_client_that_was_away_is_told_to_refetch_instead_of_replaying_a_hot_row() {
    let flags = ["--page-bytes", "4KiB", "--resume-bytes", "64KiB", "--resume-grace", "200ms"];
    let world = World::new(TASKS, &flags).await;
    let left = world.shape(&format!("{SHAPE}&offset=-1")).await;
    let edit = "UPDATE tasks SET title = n WHERE id = 1; COMMIT";
    world.sql(&format!("DO $$ BEGIN FOR n IN 1..1000 LOOP {edit}; END LOOP; END $$")).await;
    let resume = format!("{PATH}&{}", left.place());
    let refused = async {
        loop {
            let page = world.client.get(&resume).await;
            if page.status != 200 {
                return page;
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    let refusal = tokio::time::timeout(std::time::Duration::from_secs(60), refused).await.unwrap();
    assert_eq!(refusal.status, 409);
    assert_eq!(refusal.header("sharedview-refetch-reason"), "too_far_behind");
    for exempt in ["live=true", "log=changes_only"] {
        let page = world.client.get(&format!("{resume}&{exempt}")).await;
        assert_eq!(page.messages()[0]["value"]["title"], "1");
    }

    let handle = refusal.header("electric-handle");
    let again = world.shape(&format!("{SHAPE}&offset=-1&handle={handle}")).await;
    assert_eq!(again.messages()[0]["value"]["title"], "1000");
    assert!(up_to_date(&world.shape(&format!("{SHAPE}&{}", again.place())).await.messages()).is_some());
}

const IDLE: &str = "table=docs&where=id=1";

async fn behind_proxy() -> (World, Proxy) {
    let postgres = Postgres::start().await.unwrap();
    let schema = "CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs VALUES (1), (2)";
    postgres.execute(schema).await.unwrap();
    let proxy = Proxy::start(postgres.port()).unwrap();
    let url = postgres.url().replace(&format!(":{}/", postgres.port()), &format!(":{}/", proxy.port()));
    let engine =
        Engine::start_with(options(&["--database-url", &url, "--heartbeat", "300ms"])).await.unwrap();
    (World { client: Client::new(engine.port()), engine, postgres }, proxy)
}

/// Returns what [`fall_behind`] does, and a stream that was open throughout.
async fn lagging_leader() -> (World, Proxy, Page, Events) {
    let (world, proxy) = behind_proxy().await;
    let page = world.shape(&format!("{IDLE}&offset=-1")).await;
    let events = world.client.events(&format!("/v1/shape?{IDLE}"), &page).await;
    let page = fall_behind(&world, &proxy, page).await;
    (world, proxy, page, events)
}

/// Puts a change to [`IDLE`] behind a backlog of minutes, through which the log advances steadily. Returns once a long poll
/// has been refused, with the last page before that.
async fn fall_behind(world: &World, proxy: &Proxy, mut page: Page) -> Page {
    proxy.set(Link { bytes_per_second: Some(50_000), ..Link::default() });
    let write = "UPDATE docs SET body = repeat(md5(n::text), 30) WHERE id = 2";
    world.sql(&format!("DO $$ BEGIN FOR n IN 1..5000 LOOP {write}; COMMIT; END LOOP; END $$")).await;
    world.sql("UPDATE docs SET body = 'late' WHERE id = 1").await;
    let refused = async {
        loop {
            match world.poll(IDLE, &page).await {
                refusal if refusal.status == 503 && refusal.text().contains("held up") => break,
                next if next.status == 200 => page = next,
                _ => {}
            }
        }
    };
    tokio::time::timeout(PATIENCE, refused).await.expect("it is still told that it is up to date");
    page
}

#[tokio::test]
async fn an_idle_client_is_not_told_that_it_is_up_to_date_while_the_stream_from_postgres_is_behind() {
    let (world, proxy, page, mut events) = lagging_leader().await;
    tokio::time::timeout(PATIENCE, events.until_keep_alive()).await.expect("the stream is still up to date");
    // What the proxy has already taken would stay slow.
    proxy.set(Link::default());
    proxy.reset();
    events.may_keep_alive = true;
    assert_eq!(ids(&events.changes().await), [1]);
    assert_eq!(ids(&world.poll(IDLE, &page).await.messages()), [1]);
}

#[tokio::test]
async fn a_sync_does_not_end_up_to_date_while_the_stream_from_postgres_is_behind() {
    let (world, proxy, page, _) = lagging_leader().await;
    let resume = format!("{IDLE}&{}", page.place());
    let answered = async || Some(world.shape(&resume).await).filter(|it| it.status == 200).context("refused");
    let start = async |offset| world.shape(&format!("{IDLE}&offset={offset}")).await.status;
    let (page, first, now) =
        tokio::join!(eventually("an answer", PATIENCE, answered), start("-1"), start("now"));
    let page = page.unwrap();
    assert!(up_to_date(&page.messages()).is_none(), "it is up to date without the change");
    assert_eq!([first, now], [503; 2]);

    proxy.set(Link::default());
    proxy.reset();
    assert_eq!(ids(&sync_from(&world, &page).await), [1]);
}

/// The messages of the response that takes [`IDLE`] from a page to `up-to-date`.
async fn sync_from(world: &World, page: &Page) -> Vec<serde_json::Value> {
    let resume = format!("{IDLE}&{}", page.place());
    let synced = async || {
        let page = Some(world.shape(&resume).await).filter(|it| it.status == 200).context("refused")?;
        Some(page.messages()).filter(|it| up_to_date(it).is_some()).context("it is not up to date")
    };
    eventually("a sync", PATIENCE, synced).await.unwrap()
}

#[tokio::test]
async fn late_changes_end_with_an_up_to_date_at_which_the_rows_are_exact() {
    let (world, proxy) = behind_proxy().await;
    let busy = "table=docs&where=id=2";
    let page = world.shape(&format!("{busy}&offset=-1")).await;
    let idle = world.shape(&format!("{IDLE}&offset=-1")).await;
    fall_behind(&world, &proxy, idle).await;
    let page = world.poll(busy, &page).await;
    let messages = page.messages();
    let (position, changes) = (up_to_date(&messages).unwrap(), &messages[..messages.len() - 1]);
    assert!((1..5000).contains(&changes.len()), "the leader is not behind");

    // They are the first of the commits, and the next one is past that position.
    let after = eventually("the next commit", PATIENCE, async || {
        let next = Some(world.poll(busy, &page).await).filter(|it| it.status == 200).context("refused")?;
        next.messages().into_iter().find(|it| it["value"].is_object()).context("it has not come")
    });
    let after = after.await.unwrap();
    let postgres = world.postgres.connect().await.unwrap();
    let bodies = postgres.query("SELECT repeat(md5(n::text), 30) FROM generate_series(1, 5000) n", &[]).await;
    for (n, (change, body)) in changes.iter().chain([&after]).zip(bodies.unwrap()).enumerate() {
        assert_eq!(change["value"]["body"], body.get::<_, &str>(0));
        let lsn: u64 = change["headers"]["lsn"].as_str().unwrap().parse().unwrap();
        assert_eq!(lsn <= position, n < changes.len());
    }
}

#[tokio::test]
async fn a_stream_that_a_locked_table_holds_up_is_not_told_that_it_is_up_to_date() {
    let schema = "CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1);
        CREATE TABLE docs (id int PRIMARY KEY, team int); CREATE INDEX ON docs (team);
        INSERT INTO docs SELECT n, n FROM generate_series(1, 2000) n; ANALYZE";
    let world = World::new(schema, &["--heartbeat", "300ms"]).await;
    let shape = "table=docs&where=team+IN+(SELECT+id+FROM+teams)";
    let mut page = world.shape(&format!("{shape}&offset=-1")).await;
    let mut events = world.client.events(&format!("/v1/shape?{shape}"), &page).await;
    let migration = world.postgres.connect().await.unwrap();
    migration.batch_execute("BEGIN; LOCK docs").await.unwrap();
    world.sql("INSERT INTO teams VALUES (2)").await;
    let refused = async {
        loop {
            match world.poll(shape, &page).await {
                refusal if refusal.status == 503 && refusal.text().contains("held up") => break,
                next if next.status == 200 => page = next,
                _ => {}
            }
        }
        events.until_keep_alive().await;
    };
    tokio::time::timeout(PATIENCE, refused).await.expect("it is still told that it is up to date");
    migration.batch_execute("COMMIT").await.unwrap();
    events.may_keep_alive = true;
    assert_eq!(ids(&events.changes().await), [2]);
    assert_eq!(ids(&world.poll(shape, &page).await.messages()), [2]);
}
