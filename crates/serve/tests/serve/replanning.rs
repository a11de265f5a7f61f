//! A request that a migration overtakes is answered again, but only by a node whose catalog has changed.

use std::cell::Cell;

use sv_model::TableId;
use sv_ports::Outage;
use sv_serve::{Config, Refusal};

use crate::stories::{TASKS, kestrel};

/// How the request ends, and after how many attempts, if that many `fail` with this outage and that many `migrate`.
async fn outcome(outage: Outage, fail: u32, migrate: u32) -> (Result<(), Refusal>, u32) {
    let world = kestrel();
    let (serve, attempts) = (world.serve(Config::default()).await, Cell::new(0));
    let answer = || async {
        let attempt = attempts.replace(attempts.get() + 1);
        if attempt < migrate {
            // The node has yet to hear of it when the attempt fails.
            world.0.lock().set_omitted((TableId(TASKS), 2), attempt % 2 == 0);
        }
        if attempt < fail { Err(outage.clone().into()) } else { Ok(()) }
    };
    (serve.replanning(answer).await, attempts.get())
}

#[tokio::test(start_paused = true)]
async fn a_request_is_repeated_once_for_each_migration_that_overtakes_it() {
    assert_eq!(outcome(Outage::Stale, 3, 3).await, (Ok(()), 4));
}

#[tokio::test(start_paused = true)]
async fn but_not_for_ever_nor_with_the_same_catalog_nor_after_a_failure() {
    assert_eq!(outcome(Outage::Stale, u32::MAX, u32::MAX).await, (Err(Refusal::overtaken()), 16));
    assert_eq!(outcome(Outage::Stale, 1, 0).await, (Err(Refusal::overtaken()), 1));
    assert_eq!(outcome(Outage::NoLeader, 1, 1).await, (Err(Outage::NoLeader.into()), 1));
}
