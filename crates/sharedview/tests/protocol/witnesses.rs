//! After a restore with RAM, a client's handle and position can be those of a client of the restored history. Only its
//! witness differs.

use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use sv_testbed::Scratch;

use crate::channel::{Channel, Transport};
use crate::client::{Events, Page};
use crate::{TASKS, World, ids, many_tasks, up_to_date};

const SHAPE: &str = "table=tasks";
const FLAGS: [&str; 3] = ["--insecure", "--page-bytes", "2000"];

/// All that clients can have saved of one position.
struct Saved {
    handle: String,
    /// A long poll's.
    offset: String,
    /// That of the first page of a first sync.
    page_offset: String,
    checkpoint: Value,
    /// That of an event stream's `up-to-date`.
    events_offset: String,
}

impl Saved {
    /// Commits enough rows for several pages, and follows them in every way.
    async fn after_a_commit(world: &World, first_id: u32) -> Saved {
        let start = world.shape(&format!("{SHAPE}&offset=now")).await;
        let mut stream = world.client.events(&format!("/v1/shape?{SHAPE}"), &start).await;
        world.sql(&many_tasks(first_id..=first_id + 29)).await;
        let events_offset =
            stream.changes().await.pop().unwrap()["headers"]["offset"].as_str().unwrap().to_owned();
        let polled = world.poll(SHAPE, &start).await;
        assert_eq!(ids(&polled.messages()).len(), 30);
        assert_eq!(polled.messages()[30]["headers"]["offset"], polled.header("electric-offset"));
        let page_offset =
            world.shape(&format!("{SHAPE}&offset=-1")).await.header("electric-offset").to_owned();
        assert!(page_offset.contains("_p"), "{page_offset}");
        let events = world.client.events(&format!("/v1/shape?{SHAPE}"), &polled).await;
        assert_eq!(events.headers["electric-offset"], polled.header("electric-offset"));
        let [handle, offset] = ["electric-handle", "electric-offset"].map(|it| polled.header(it).to_owned());
        let mut saved = Saved { handle, offset, page_offset, checkpoint: Value::Null, events_offset };
        saved.checkpoint = saved.join(world).await;
        assert!(
            saved.checkpoint["check"].as_u64().is_some_and(|check| check < 1 << 53),
            "{}",
            saved.checkpoint
        );
        saved
    }

    async fn get(&self, world: &World, offset: &str, more: &str) -> Page {
        world.shape(&format!("{SHAPE}&handle={}&offset={offset}{more}", self.handle)).await
    }

    async fn open(&self, world: &World, mut open: Value, offset: Option<&str>) -> Value {
        let url = format!("/v1/shape?{SHAPE}");
        open["shapes"] = json!([{ "id": 0, "url": url, "handle": self.handle, "offset": offset }]);
        let mut channel = Channel::open(&world.client, Transport::WebSocket, &[open]).await;
        loop {
            let frame = channel.frame().await;
            if frame["type"] == "checkpoint" || frame["type"] == "ended" {
                return frame;
            }
        }
    }

    async fn join(&self, world: &World) -> Value {
        self.open(world, json!({ "type": "open" }), Some(&self.offset)).await
    }

    async fn resume(&self, world: &World) -> Value {
        let last = &self.checkpoint;
        let open = json!({ "type": "open", "cursor": last["position"], "cursor_check": last["check"] });
        self.open(world, open, None).await
    }

    /// Why each kind of client is told to refetch, or `served`.
    async fn outcomes(&self, world: &World) -> [String; 6] {
        let of_response = |status: u16, headers: &hyper::HeaderMap| match status {
            200 => "served".to_owned(),
            409 => headers["sharedview-refetch-reason"].to_str().unwrap().to_owned(),
            status => panic!("{status} with {headers:?}"),
        };
        let of_page = |page: Page| of_response(page.status, &page.headers);
        let of_frame = |frame: Value| match frame["headers"]["sharedview-refetch-reason"].as_str() {
            None if frame["type"] == "checkpoint" => "served".to_owned(),
            reason => reason.unwrap_or_else(|| panic!("{frame}")).to_owned(),
        };
        let (handle, offset) = (&self.handle, &self.events_offset);
        let events = format!("/v1/shape?{SHAPE}&handle={handle}&offset={offset}&live=true&live_sse=true");
        let events = world.client.open("GET", &events, "").await;
        [
            of_page(self.get(world, &self.offset, "").await),
            of_page(self.get(world, &self.offset, "&live=true").await),
            of_page(self.get(world, &self.page_offset, "").await),
            of_frame(self.join(world).await),
            of_frame(self.resume(world).await),
            of_response(events.status().as_u16(), events.headers()),
        ]
    }
}

/// The query with which Electric's client goes on after it has had a new row on an event stream.
async fn place_of_electrics_client(world: &World, id: u32) -> String {
    let start = world.shape(&format!("{SHAPE}&offset=now")).await;
    let path = format!("/v1/shape?{SHAPE}&experimental_live_sse=true");
    // With two, a relay writes to them.
    let mut streams = [world.client.events(&path, &start).await, world.client.events(&path, &start).await];
    world.sql(&many_tasks(id..=id)).await;
    let position = position_after_a_change(&mut streams[1]).await.replace(' ', "+").replace('\t', "%09");
    format!("{SHAPE}&handle={}&offset={position}_0", start.header("electric-handle"))
}

async fn position_after_a_change(events: &mut Events) -> String {
    while events.event().await.unwrap()["key"].is_null() {}
    events.event().await.unwrap()["headers"]["global_last_seen_lsn"].as_str().unwrap().to_owned()
}

fn bare(offset: &str) -> String {
    format!("{}_0", offset.split_once('_').unwrap().0)
}

fn witness_in(offset: &str) -> &str {
    offset.split(['_', '.']).nth(1).unwrap().trim_start_matches('p')
}

fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-pR").arg(from).arg(to).status().unwrap().success());
}

/// No test can restore a machine's RAM. This one restores the disks, and then gives Postgres's unlogged sequence the value
/// by which a leader takes the restored history for one that had been broadcast all along.
#[tokio::test]
async fn a_restore_that_only_clients_remember_is_noticed_by_their_witnesses() {
    let mut world = World::new(TASKS, &FLAGS).await;
    let kept = place_of_electrics_client(&world, 99).await;
    let before = Saved::after_a_commit(&world, 100).await;
    let (snapshot, folders) =
        (Scratch::new("snapshot").unwrap(), [world.engine.data_dir(), world.postgres.data_dir().into()]);
    let copies = [snapshot.join("engine"), snapshot.join("postgres")];
    world.engine.stop().await.unwrap();
    world.postgres.pause();
    folders.iter().zip(&copies).for_each(|(folder, saved)| copy(folder, saved));
    world.postgres.resume();
    world.engine.restart().await.unwrap();
    let events = place_of_electrics_client(&world, 300).await;
    let undone = Saved::after_a_commit(&world, 200).await;
    assert_eq!(undone.handle, before.handle);

    world.engine.kill();
    world.postgres.crash();
    folders.iter().zip(&copies).for_each(|(folder, saved)| copy(saved, folder));
    world.postgres.restart().await.unwrap();
    world.sql(&many_tasks(1000..=3000)).await;
    world.sql("SELECT setval('sharedview.vouched', sharedview.head())").await;
    world.engine.restart().await.unwrap();
    // Nothing else has shown the restore.
    let refused = undone.get(&world, &bare(&undone.offset), "").await;
    assert_eq!(refused.header("sharedview-refetch-reason"), "bare_offset");
    for _ in 0..2 {
        assert_eq!(undone.outcomes(&world).await, ["restored"; 6]);
        assert_eq!(before.outcomes(&world).await, ["served"; 6]);
        assert_eq!(world.shape(&events).await.header("sharedview-refetch-reason"), "restored");
        let page = world.shape(&kept).await;
        assert_eq!(page.status, 200, "{page:?}");
        // The node had the restored history's commits in memory, and must now ask the store.
        world.engine.stop().await.unwrap();
        world.engine.restart().await.unwrap();
    }
}

#[tokio::test]
async fn a_false_witness_is_refused_after_a_restart_and_a_true_one_is_not() {
    let mut world = World::new(TASKS, &FLAGS).await;
    let mut saved = Saved::after_a_commit(&world, 100).await;
    Saved::after_a_commit(&world, 200).await;
    world.engine.stop().await.unwrap();
    world.engine.restart().await.unwrap();
    assert_eq!(saved.outcomes(&world).await, ["served"; 6]);
    assert!(world.engine.metric("sharedview_witness_reads_total").await.unwrap() >= 1.0);

    let falsify = |offset: &str| {
        let witness = witness_in(offset);
        offset.replace(witness, &(witness.parse::<u64>().unwrap() ^ 1).to_string())
    };
    (saved.offset, saved.page_offset) = (falsify(&saved.offset), falsify(&saved.page_offset));
    saved.checkpoint["check"] = json!(saved.checkpoint["check"].as_u64().unwrap() ^ 1);
    saved.events_offset = falsify(&saved.events_offset);
    assert_eq!(saved.outcomes(&world).await, ["restored"; 6]);
}

#[tokio::test]
async fn a_resume_without_a_witness_refetches_once() {
    let world = World::new(TASKS, &FLAGS).await;
    let mut saved = Saved::after_a_commit(&world, 100).await;
    (saved.offset, saved.events_offset) = (bare(&saved.offset), bare(&saved.events_offset));
    saved.page_offset = saved.page_offset.replace(&format!("{}.", witness_in(&saved.page_offset)), "");
    saved.checkpoint["check"] = Value::Null;
    let began = std::time::Instant::now();
    assert_eq!(saved.outcomes(&world).await, ["bare_offset"; 6]);
    assert!(began.elapsed().as_secs() >= 6, "a client that drops every witness would refetch at full speed");

    saved.handle = saved.get(&world, &saved.offset, "").await.header("electric-handle").to_owned();
    let mut page = saved.get(&world, "-1", "").await;
    while up_to_date(&page.messages()).is_none() {
        page = world.shape(&format!("{SHAPE}&{}", page.place())).await;
        assert_eq!(page.status, 200, "{page:?}");
    }
    let offset = page.messages().pop().unwrap()["headers"]["offset"].take();
    assert_eq!(saved.get(&world, offset.as_str().unwrap(), "").await.status, 200);
}
