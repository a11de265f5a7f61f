//! What the history keeps of a wide value that an update leaves as it was.

use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use sv_store::Config;
use tokio::time::sleep;

use crate::database::*;
use crate::scenarios::alone;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "each update keeps the value twice")]
async fn known_issue_the_history_has_an_unchanged_value_in_both_the_old_row_and_the_new() {
    const UPDATES: u32 = 20;
    let (cluster, _) = alone(Config::default()).await;
    let value = Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(1), 100_000);
    let history_after = async |edits| {
        for edit in edits {
            cluster.database.write([((TABLES[0], 1), Some(row(1, 1, Some(edit), &value)))]);
        }
        cluster.settle(0).await;
        sleep(Duration::from_secs(3)).await;
        cluster.status(0).history_bytes as f64
    };
    let once = history_after(0..1).await;
    let copies = (history_after(1..1 + UPDATES).await - once) / once / f64::from(UPDATES);
    assert!(once >= 50_000.0, "the insertion took only {once} bytes");
    assert!(copies < 1.5, "each update keeps the value twice: {copies:.2} times {once} bytes");
}
