use sv_model::*;
use sv_ports::Ingest;
use tokio::time::{Instant, sleep};

use crate::database::by;
use crate::world::*;

#[tokio::test(start_paused = true)]
async fn the_clock_ticks_while_it_is_used_and_starts_again_if_the_source_is_put_far_back() {
    let (world, leader, reader) =
        World::running(sv_ingest::Config { retention: seconds(160), ..config() }).await;
    world.database.set(|state| (state.clock, state.clock_runs_from) = (seconds(1000), Some(Instant::now())));
    leader.join(Clock::name()).await.unwrap();
    let by = KeySpec(vec![(Clock::ID, KeyForm::Verbatim)]);
    let began = leader.arrange(vec![Arrangement { table: Clock::TABLE, by }]).await.unwrap();
    let ticks_in = async |time| {
        let count = || reader.seen().transactions.iter().flat_map(|it| &it.changes).count();
        let before = count();
        sleep(time).await;
        (
            count() - before,
            reader.seen().catalog.tables.get(&Clock::TABLE).map(|it| it.schema_version > began),
        )
    };
    ticks_in(millis(2500)).await;
    assert_eq!(ticks_in(seconds(10)).await, (10, Some(false)));

    world.database.set(|state| state.clock -= seconds(5));
    assert_eq!(ticks_in(seconds(10)).await, (5, Some(false)));
    world.database.set(|state| state.clock -= seconds(500));
    ticks_in(seconds(5)).await;
    assert_eq!(ticks_in(seconds(10)).await, (10, Some(true)));

    ticks_in(seconds(300)).await;
    assert_eq!(ticks_in(seconds(10)).await, (0, None));
}

#[tokio::test(start_paused = true)]
async fn an_idle_source_ticks_at_the_start_of_each_second_and_only_once() {
    let (world, leader, reader) = World::running(config()).await;
    world.database.set(|state| state.clock_runs_from = Some(Instant::now()));
    leader.join(Clock::name()).await.unwrap();
    leader.arrange(vec![Arrangement { table: Clock::TABLE, ..by(&[Clock::ID]) }]).await.unwrap();
    sleep(seconds(5)).await;
    let (earlier, commits) = (reader.seen().transactions.len(), world.database.calls("commit"));
    sleep(seconds(1200)).await;
    let delays = Vec::from_iter(
        (reader.seen().transactions[earlier..].iter())
            .filter(|it| !it.changes.is_empty())
            .map(|tick| tick.committed_at % Clock::STEP_MICROS),
    );
    let worst = delays.iter().max().unwrap();
    assert!(delays.len() == 1200 && *worst < 50_000, "{} ticks, up to {worst} µs late", delays.len());

    // No commit makes it tick while it waits for a source whose time has been put back.
    world.database.set(|state| state.clock_runs_from = state.clock_runs_from.map(|it| it + seconds(30)));
    sleep(seconds(30)).await;
    let commits = world.database.calls("commit") - commits;
    assert!(commits < 1300, "{commits} commits");
}
