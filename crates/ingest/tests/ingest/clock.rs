use sv_model::*;
use sv_ports::Ingest;
use tokio::time::{Instant, sleep};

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
