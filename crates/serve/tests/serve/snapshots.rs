//! The transactions that a first sync claims, on which `awaitTxId` relies.

use std::time::Duration;

use sv_model::{Incarnation, Position, Xid};
use sv_ports::SourceSnapshot;
use sv_serve::{Config, Serve};
use tokio::time::sleep;

use crate::stories::kestrel;
use crate::world::shape;

const MOMENT: Duration = Duration::from_millis(10);

/// Where a first sync is read, and whether it claims the transaction.
async fn first_sync(serve: &Serve, xid: Xid) -> (Position, bool) {
    let subscription = serve.subscribe(&shape("tasks", "project = 1")).await.unwrap();
    let earliest = subscription.head();
    serve.await_snapshot(&subscription).await;
    let (at, snapshot) = subscription.start_with_snapshot(earliest);
    (at, snapshot.is_some_and(|it| xid < it.next && !it.running.contains(&xid)))
}

async fn first_sync_claims(serve: &Serve, xid: Xid) -> bool {
    first_sync(serve, xid).await.1
}

#[tokio::test(start_paused = true)]
async fn a_write_is_claimed_however_many_unsynced_transactions_came_just_before() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    for unnamed in [0, 100, 600, 100_000] {
        let written = world.0.lock().commit_after(unnamed);
        sleep(MOMENT).await;
        assert!(first_sync_claims(&serve, written.0 as Xid).await, "{unnamed}");
    }
}

/// A crash loses the WAL that was not flushed, and its positions and transaction ids are then used again.
#[tokio::test(start_paused = true)]
async fn a_snapshot_from_before_a_crash_claims_nothing_after_it() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    serve.subscribe(&shape("tasks", "project = 1")).await.unwrap();
    let flushed = world.commit([]);
    let (reused, position) = (flushed.0 as Xid + 100, Position(flushed.0 + 5));
    world.0.lock().snapshot =
        Some(SourceSnapshot { next: reused + 1, wraparounds: None, running: Vec::new(), position });
    let crash = async {
        sleep(MOMENT).await;
        world.0.lock().begin_incarnation(Incarnation(1));
        world.0.lock().commit_after(10)
    };
    let (_, written) = tokio::join!(first_sync_claims(&serve, reused), crash);
    assert!(first_sync_claims(&serve, written.0 as Xid).await);
    assert!(!first_sync_claims(&serve, reused).await);
}

/// No change names a write that is in the first sync's rows, so `awaitTxId` would time out.
#[tokio::test(start_paused = true)]
async fn such_a_write_is_left_to_the_stream_if_it_commits_while_the_first_sync_waits() {
    let world = kestrel();
    let serve = world.serve(Config::default()).await;
    assert!(first_sync_claims(&serve, world.commit([]).0 as Xid).await);
    let earlier = world.0.lock().commit_after(600);
    let (next, position) = (earlier.0 as Xid + 1, Position(earlier.0 + 5));
    world.0.lock().snapshot = Some(SourceSnapshot { next, wraparounds: None, running: Vec::new(), position });
    sleep(MOMENT).await;
    let write = async {
        sleep(MOMENT).await;
        world.0.lock().commit_after(600)
    };
    let ((at, is_claimed), written) = tokio::join!(first_sync(&serve, next + 600), write);
    assert_eq!(written.0 as Xid, next + 600);
    assert!(at >= earlier);
    assert_eq!(is_claimed, at >= written, "it must be claimed exactly if it is in the rows");
}
