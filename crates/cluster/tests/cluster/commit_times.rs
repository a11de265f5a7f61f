//! Reads of the commits' times, which any store node can answer.

use sv_model::Position;
use sv_ports::{CommitsRead, Store, StoreError};
use tokio::time::Instant;

use crate::placement::{SECOND, World};

fn read() -> CommitsRead {
    CommitsRead { history: Default::default(), at: Position(1), through: Position(1), is_optional: false }
}

#[tokio::test(start_paused = true)]
async fn one_node_is_asked_and_a_paused_one_is_passed_over() {
    for paused in 0..3 {
        let (world, copies, cluster) = World::with_stores(3).await;
        cluster.commit_times(read()).await.unwrap();
        assert_eq!(copies.iter().map(|copy| copy.state.lock().reads).sum::<usize>(), 1);
        world.pause(&[paused]);
        let began = Instant::now();
        cluster.commit_times(read()).await.unwrap();
        assert!(began.elapsed() < SECOND / 5);
    }
}

#[tokio::test(start_paused = true)]
async fn the_times_are_too_old_only_if_every_node_says_so() {
    for last in 0..3 {
        let (world, copies, cluster) = World::with_stores(3).await;
        copies.iter().for_each(|copy| copy.state.lock().refusal = Some(StoreError::TooOld));
        assert_eq!(cluster.commit_times(read()).await, Err(StoreError::TooOld));
        copies[last].state.lock().refusal = Some(StoreError::Awaited);
        assert_eq!(cluster.commit_times(read()).await, Err(StoreError::Awaited));
        copies[last].state.lock().refusal = None;
        assert!(cluster.commit_times(read()).await.is_ok());
        world.pause(&[last as u64]);
        assert!(matches!(cluster.commit_times(read()).await, Err(StoreError::Unavailable(_))));
    }
}
