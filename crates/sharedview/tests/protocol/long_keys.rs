//! First syncs whose pages end at primary keys and lookup values that would not fit in a header. Postgres compresses
//! such a key, so it fits in an index.

use std::collections::HashSet;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde_json::Value;

use crate::client::Page;
use crate::{World, up_to_date};

const SMALL_PAGES: &[&str] = &["--page-bytes", "4KiB"];
const ROWS_READ: &str = "sharedview_first_sync_rows_total";

/// `id` and `topic` are expressions of `n`.
fn notes(count: u32, id: &str, topic: &str) -> String {
    format!(
        "CREATE TABLE notes (id text PRIMARY KEY, n int, topic text);
         INSERT INTO notes SELECT {id}, n, {topic} FROM generate_series(1, {count}) n;
         CREATE INDEX ON notes USING hash (topic);
         CREATE TABLE follows (id serial PRIMARY KEY, reader int, topic text);
         CREATE INDEX ON follows (reader);
         INSERT INTO follows (reader, topic) SELECT DISTINCT 1, topic FROM notes;
         ANALYZE"
    )
}

struct Sync {
    shape: &'static str,
    page: Option<Page>,
    offsets: HashSet<String>,
    numbers: Vec<u32>,
}

impl Sync {
    fn of(shape: &'static str) -> Sync {
        Sync { shape, page: None, offsets: HashSet::new(), numbers: Vec::new() }
    }

    /// Returns false after the last page.
    async fn step(&mut self, world: &World) -> bool {
        let place = self.page.as_ref().map_or("offset=-1".to_owned(), Page::place);
        let page = world.shape(&format!("{}&{place}", self.shape)).await;
        let offset = page.header("electric-offset").to_owned();
        assert!(offset.len() < 1600, "an offset of {} bytes", offset.len());
        assert!(self.offsets.insert(offset.clone()), "an offset came twice");
        assert!(self.page.is_none() || !page.headers.contains_key("electric-up-to-date"));
        let number = |message: &Value| message["value"]["n"].as_str()?.parse::<u32>().ok();
        self.numbers.extend(page.messages().iter().filter_map(number));
        self.page = Some(page);
        offset.contains("_p")
    }

    async fn finish(mut self, world: &World) -> Vec<u32> {
        while self.step(world).await {}
        self.numbers.sort();
        self.numbers
    }
}

#[tokio::test]
async fn thousands_of_keys_with_a_long_prefix_are_each_read_once() {
    let world = World::new(&notes(2000, "repeat('a', 3000) || n", "''"), &["--page-bytes", "16KiB"]).await;
    assert!(Sync::of("table=notes").finish(&world).await.into_iter().eq(1..=2000));
    assert_eq!(world.engine.metric(ROWS_READ).await.unwrap(), 2000.0);
}

#[tokio::test]
async fn every_kind_of_first_sync_gets_past_long_keys_and_long_lookup_values() {
    let id = "repeat('a', (ARRAY[1, 1019, 1020, 5000, 60000])[1 + n % 5]) || n";
    let world = World::new(&notes(120, id, "repeat('t', n % 4 / 2 * 150000) || n % 4"), SMALL_PAGES).await;
    let followed = "table=notes&where=topic+IN+(SELECT+topic+FROM+follows+WHERE+reader=1)";
    for shape in ["table=notes", followed, "table=notes&order_by=n+DESC&limit=200"] {
        assert!(Sync::of(shape).finish(&world).await.into_iter().eq(1..=120), "{shape}");
    }
    let some = Sync::of("table=notes&where=n%2B0%3E110").finish(&world).await;
    assert!(some.into_iter().eq(111..=120));
}

#[tokio::test]
async fn a_node_that_remembers_nothing_goes_on_at_the_same_position() {
    let mut world = World::new(&notes(40, "repeat('a', 5000) || n + 100", "''"), SMALL_PAGES).await;
    let mut syncs = ["table=notes", "table=notes&order_by=n+DESC&limit=200"].map(Sync::of);
    for sync in &mut syncs {
        while sync.numbers.len() < 20 {
            assert!(sync.step(&world).await);
        }
    }
    world.sql("DELETE FROM notes WHERE n % 3 = 0; UPDATE notes SET id = 'A' || id WHERE n % 3 = 1").await;
    // The first two requests give up before they have passed over 20 pages.
    for _ in 0..3 {
        world.engine.restart().await.unwrap();
        for sync in &mut syncs {
            assert!(sync.step(&world).await);
        }
    }
    for sync in syncs {
        assert!(sync.numbers.len() > 20, "it got no further");
        assert!(sync.finish(&world).await.into_iter().eq(1..=40));
    }
}

#[tokio::test]
async fn first_syncs_of_other_rows_do_not_go_on_from_each_others_cursors() {
    let world = World::new(&notes(30, "repeat('a', 5000) || n + 100", "''"), SMALL_PAGES).await;
    let mut syncs = vec![(Sync::of("table=notes"), 1), (Sync::of("table=notes&where=n%2B0%3E5"), 6)];
    for (sync, _) in &mut syncs {
        sync.step(&world).await;
    }
    let live = world.shape("table=notes&offset=now").await;
    world.sql("DELETE FROM notes WHERE n <= 2").await;
    while world.poll("table=notes", &live).await.messages().len() < 2 {}
    syncs.push((Sync::of("table=notes"), 3));
    for _ in 0..10 {
        for (sync, _) in &mut syncs {
            assert!(sync.step(&world).await);
        }
    }
    for (sync, first) in syncs {
        assert!(sync.finish(&world).await.into_iter().eq(first..=30));
    }
}

#[tokio::test]
async fn an_offset_that_is_forged_to_count_more_rows_than_there_are_gets_a_refetch() {
    let world = World::new(&notes(10, "repeat('a', 5000) || n + 100", "''"), SMALL_PAGES).await;
    let mut sync = Sync::of("table=notes");
    while sync.numbers.len() < 8 {
        assert!(sync.step(&world).await);
    }
    let live = world.shape("table=notes&offset=now").await;
    world.sql("DELETE FROM notes WHERE n <= 5").await;
    let later = loop {
        let messages = world.poll("table=notes", &live).await.messages();
        if messages.len() > 1 {
            break up_to_date(&messages).unwrap();
        }
    };
    let page = sync.page.as_ref().unwrap();
    // The forgery has no witness, or that would be the reason for the refetch.
    let mut token =
        BASE64_URL_SAFE_NO_PAD.decode(page.header("electric-offset").split_once('.').unwrap().1).unwrap();
    token.truncate(token.len() - 4);
    let checksum = blake3::Hasher::new().update(&later.to_le_bytes()).update(&token).finalize();
    token.extend(&checksum.as_bytes()[..4]);
    let (handle, token) = (page.header("electric-handle"), BASE64_URL_SAFE_NO_PAD.encode(token));
    assert_eq!(
        world.shape(&format!("table=notes&handle={handle}&offset={later}_p{token}")).await.status,
        409
    );
    assert!(Sync::of("table=notes").finish(&world).await.into_iter().eq(6..=10));
    assert!(sync.finish(&world).await.into_iter().eq(1..=10));
}
