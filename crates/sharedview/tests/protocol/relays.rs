//! Many event streams of one shape, which a relay writes to in a loop.

use futures::future::join_all;

use crate::client::Events;
use crate::{TASKS, World};

const LAST: u32 = 300;

/// Reads until the row `last`. Each row from `first` on must come once, in order.
async fn expect(events: &mut Events, first: u32, last: u32) {
    let mut seen = Vec::new();
    while seen.last() < Some(&last) {
        let messages = events.changes().await;
        seen.extend(
            messages.iter().filter_map(|message| message["value"]["id"].as_str()?.parse::<u32>().ok()),
        );
    }
    assert_eq!(seen, Vec::from_iter(first..=last));
}

/// Heartbeats take streams from their seats, some rows are too long for a relay, and the sockets of some fill up.
#[tokio::test]
async fn each_stream_gets_every_change_once_however_it_comes_and_goes() {
    let mut world = World::new(TASKS, &["--heartbeat", "100ms", "--lease", "10m"]).await;
    let (mut narrow, mut wide) = (Vec::new(), Vec::new());
    for (streams, columns, count) in [(&mut narrow, "id", 70), (&mut wide, "id,title", 4)] {
        let path = format!("/v1/shape?table=tasks&columns={columns}");
        let first = world.client.get(&format!("{path}&offset=-1")).await;
        for coding in ["gzip", "identity"].iter().cycle().take(count) {
            let mut events = world.client.with("accept-encoding", coding).events(&path, &first).await;
            events.may_keep_alive = true;
            streams.push(events);
        }
    }
    let (pacer, others) = narrow.split_first_mut().unwrap();
    let write = async {
        for id in 3..=LAST {
            let hashes = if id % 50 == 1 { 3000 } else { 600 };
            let title =
                format!("(SELECT string_agg(md5((n * {id})::text), '') FROM generate_series(1, {hashes}) n)");
            world.sql(&format!("INSERT INTO tasks VALUES ({id}, 1, {title})")).await;
            expect(pacer, id, id).await;
        }
    };
    tokio::join!(write, join_all(others.iter_mut().map(|events| expect(events, 3, LAST))));
    join_all(wide.iter_mut().map(|events| expect(events, 3, LAST))).await;
    assert!(world.engine.metric("sharedview_relayed_writes_total").await.unwrap() > 70.0);
    // A clean end has gzip's checksum of all that was sent.
    let ends = join_all(narrow.iter_mut().chain(&mut wide).map(Events::rest));
    let (stopped, ends) = tokio::join!(world.engine.stop(), ends);
    assert!(stopped.unwrap().success() && ends.iter().all(Vec::is_empty));
}
