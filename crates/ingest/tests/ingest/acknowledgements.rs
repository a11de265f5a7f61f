//! A source may fold into a transaction something that happened before its commit, as Postgres does with a migration
//! that no trigger announced. It can do that again only if the slot has not moved into the stretch before the commit.

use sv_ingest::Config;
use tokio::time::sleep;

use crate::database::*;
use crate::world::*;

#[tokio::test(start_paused = true)]
async fn the_slot_stays_where_the_source_left_off_while_a_transaction_is_partly_saved() {
    let (world, _leader, reader) = World::running(Config { backlog_bytes: 2000, ..tiny() }).await;
    sleep(seconds(1)).await;
    let reported = world.database.state().head;
    let position = world.database.commit((0..2000).map(|key| write("", &format!("{key} a"))));
    reader.until(|seen| (500..2000).contains(&seen.place.unwrap().1.changes)).await;
    assert!(world.database.state().slot <= reported, "the slot has passed the start of the transaction");

    // The saved log may yet lose its end, so this holds until the slot passes the whole transaction.
    reader.reach(position).await;
    sleep(seconds(1)).await;
    assert_eq!(world.database.state().slot, reported);
    reader.reach(world.database.commit([])).await;
    sleep(seconds(1)).await;
    assert!(world.database.state().slot >= position);
}
