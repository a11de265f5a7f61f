//! When a late node gives up its clients, and how fast.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use sv_cluster::{Consent, Offers, Punctuality, Relief};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::placement::SECOND;

#[derive(Default)]
struct Board(Mutex<Vec<mpsc::UnboundedSender<Question>>>);
type Question = (usize, oneshot::Sender<Consent>);

#[async_trait]
impl Offers for Board {
    async fn offer(&self, agrees: &mut (dyn FnMut(usize) -> Consent + Send)) -> Infallible {
        let (sender, mut questions) = mpsc::unbounded_channel();
        self.0.lock().push(sender);
        loop {
            let (clients, reply) = questions.recv().await.unwrap();
            _ = reply.send(agrees(clients));
        }
    }

    async fn ask(&self, clients: usize) -> Option<Consent> {
        let (question, answer) = oneshot::channel();
        self.0.lock().iter().find(|offer| !offer.is_closed())?.send((clients, question)).ok()?;
        answer.await.ok()
    }
}

type Lag = fn(Duration) -> Duration;
const ON_TIME: Lag = |_| Duration::ZERO;
const SLIPPING: Lag = |time| 6 * SECOND + time / 2;

/// After 10 s: the shares that all the nodes have given up, and how many nodes know that they are outdone.
async fn outcome(lags: &[Lag], is_healthy: bool) -> (usize, usize) {
    outcome_after(10 * SECOND, lags, is_healthy, |_| true).await
}

async fn outcome_after(
    time: Duration,
    lags: &[Lag],
    is_healthy: bool,
    gets_clients: fn(Duration) -> bool,
) -> (usize, usize) {
    let (board, began) = (Arc::new(Board::default()), Instant::now());
    let start = |lag: &Lag| {
        let (relief, board, lag) = (Arc::new(Relief::default()), board.clone(), *lag);
        let running = relief.clone();
        tokio::spawn(async move {
            running
                .run(&*board, || Punctuality {
                    lag: lag(began.elapsed()),
                    is_healthy,
                    has_room: true,
                    edge_clients: 0,
                    last_arrival: gets_clients(began.elapsed()).then(Instant::now),
                })
                .await
        });
        relief
    };
    let nodes = Vec::from_iter(lags.iter().map(start));
    sleep(time + SECOND / 4).await;
    (
        nodes.iter().map(|node| node.take_shares_due()).sum(),
        nodes.iter().filter(|node| node.is_outdone()).count(),
    )
}

#[tokio::test(start_paused = true)]
async fn late_nodes_give_up_clients_only_as_fast_as_others_take_them() {
    assert_eq!(outcome(&[SLIPPING, ON_TIME], true).await, (19, 1));
    assert_eq!(outcome(&[SLIPPING, SLIPPING, SLIPPING, ON_TIME], true).await, (19, 3));
}

#[tokio::test(start_paused = true)]
async fn no_client_moves_unless_it_would_be_better_off() {
    assert_eq!(outcome(&[SLIPPING, SLIPPING, |_| 2 * SECOND], true).await, (0, 0));
    assert_eq!(outcome(&[SLIPPING, ON_TIME], false).await, (0, 0));
    assert_eq!(outcome(&[|_| 4 * SECOND, ON_TIME], true).await, (0, 0));
    assert_eq!(outcome(&[|time| (30 * SECOND).saturating_sub(time), ON_TIME], true).await, (0, 1));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_no_client_reaches_takes_only_a_few_shares_and_then_stops_offering() {
    let nodes = [SLIPPING, ON_TIME];
    assert_eq!(outcome_after(30 * SECOND, &nodes, true, |_| false).await, (4, 0));
    assert_eq!(outcome_after(90 * SECOND, &nodes, true, |_| false).await, (8, 0));
    // The last node of a rolling deployment has no client either, until the first share arrives.
    assert_eq!(outcome_after(10 * SECOND, &nodes, true, |time| time > 2 * SECOND).await, (19, 1));
}

/// The node that is on time gets a client of its own every other second, and none of those that are given up.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "shares went to nobody")]
async fn known_issue_a_node_outside_the_balancer_takes_few_shares_although_it_has_clients_of_its_own() {
    let (shares, _) =
        outcome_after(30 * SECOND, &[SLIPPING, ON_TIME], true, |time| time.as_secs() % 2 == 0).await;
    assert!(shares <= 4, "{shares} shares went to nobody");
}

/// An edge gives up clients in no other way. These fail their checks, so they get no new ones, and they still slip.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no edge gave up a client")]
async fn known_issue_edges_that_all_keep_slipping_give_up_some_clients() {
    let (shares, _) = outcome_after(180 * SECOND, &[SLIPPING, SLIPPING], false, |_| false).await;
    assert!(shares > 0, "no edge gave up a client");
}

#[tokio::test(start_paused = true)]
async fn clients_that_wait_move_only_to_a_node_that_has_many_on_time() {
    for (others_wait, expected) in [(None, (0, false)), (Some(Duration::ZERO), (19, true))] {
        let (board, [waiting, other]) = (Board::default(), <[Relief; 2]>::default());
        let node = |wait| on_time().of_clients(wait);
        tokio::select! {
            _ = waiting.run(&board, || node(Some(6 * SECOND))) => {}
            _ = other.run(&board, || node(others_wait)) => {}
            () = sleep(10 * SECOND + SECOND / 4) => {}
        }
        assert_eq!((waiting.take_shares_due(), waiting.is_outdone()), expected);
    }
}

fn on_time() -> Punctuality {
    Punctuality {
        lag: Duration::ZERO,
        is_healthy: true,
        has_room: true,
        edge_clients: 0,
        last_arrival: Some(Instant::now()),
    }
}

/// An edge that has just come back has no clients, and so is on time.
#[tokio::test(start_paused = true)]
async fn an_edge_that_is_3_s_late_gives_clients_to_one_that_is_on_time_unless_their_serve_nodes_are_late() {
    for (has_room, expected) in [(false, 0), (true, 19)] {
        let (board, [late, empty]) = (Board::default(), <[Relief; 2]>::default());
        tokio::select! {
            _ = late.run(&board, || Punctuality { lag: 3 * SECOND, edge_clients: 1000, ..on_time() }) => {}
            _ = empty.run(&board, || Punctuality { has_room, ..on_time() }) => {}
            () = sleep(10 * SECOND + SECOND / 4) => {}
        }
        assert_eq!(late.take_shares_due(), expected);
    }
}

/// The clients of an old node and of a new one after a minute, and how many were disconnected. The load balancer sends the
/// new node so many tenths of those.
async fn after_a_start(clients: usize, tenths: usize) -> ([usize; 2], usize) {
    let (board, counts) = (Board::default(), Mutex::new([clients, 0]));
    let ([old, new], mut closed) = (<[Relief; 2]>::default(), 0);
    let reconnect = async {
        for _ in 0..600 {
            sleep(SECOND / 10).await;
            let counts = &mut *counts.lock();
            let share = old.take_shares_due() * counts[0] / 32;
            (*counts, closed) =
                ([counts[0] - share * tenths / 10, counts[1] + share * tenths / 10], closed + share);
        }
    };
    tokio::select! {
        biased;
        never = old.even_out(&board, on_time, || counts.lock()[0]) => match never {},
        never = new.even_out(&board, on_time, || counts.lock()[1]) => match never {},
        () = reconnect => {}
    }
    (counts.into_inner(), closed)
}

#[tokio::test(start_paused = true)]
async fn a_new_node_gets_its_share_within_a_minute_unless_that_is_small_or_goes_elsewhere() {
    for tenths in [5, 10] {
        let ([old, new], _) = after_a_start(20_000, tenths).await;
        assert!(new > 9000 && old >= new, "{old} and {new}");
    }
    assert_eq!(after_a_start(200, 10).await, ([200, 0], 0));
    assert_eq!(after_a_start(32_000, 0).await, ([32_000, 0], 11_000));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_stopping_gives_up_its_clients_a_share_at_a_time_if_another_takes_them() {
    for (has_peer, expected) in [(true, (35, 19)), (false, (0, 2))] {
        let (board, [leaving, other], began) = (Board::default(), <[Relief; 2]>::default(), Instant::now());
        assert!(!leaving.hand_over(100));
        let wait = async {
            while leaving.hand_over(1000) {
                sleep(SECOND / 10).await;
            }
        };
        tokio::select! {
            biased;
            () = wait => {}
            never = leaving.run(&board, on_time) => match never {},
            never = other.run(&board, on_time), if has_peer => match never {},
        }
        assert!(leaving.take_shares_due() >= expected.0 && began.elapsed().as_secs() == expected.1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_stopping_waits_for_a_taker_that_is_busy_with_the_last_share() {
    let (board, [leaving, other], began) = (Board::default(), <[Relief; 2]>::default(), Instant::now());
    let is_busy = || (4..8).contains(&began.elapsed().as_secs());
    let taker = || Punctuality { lag: SECOND * 2 * u32::from(is_busy()), ..on_time() };
    let wait = async {
        while leaving.hand_over(1000) {
            sleep(SECOND / 10).await;
        }
    };
    tokio::select! {
        biased;
        () = wait => assert_eq!(began.elapsed().as_secs(), 19),
        never = leaving.run(&board, on_time) => match never {},
        never = other.run(&board, taker) => match never {},
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_fails_its_check_knows_whether_any_other_passes() {
    let (board, began) = (Arc::new(Board::default()), Instant::now());
    let nodes = [1, 3].map(|fails_at| {
        let (relief, board) = (Arc::new(Relief::default()), board.clone());
        let (running, is_healthy) = (relief.clone(), move || began.elapsed() < fails_at * SECOND);
        tokio::spawn(async move { running.compare_health(&*board, is_healthy).await });
        relief
    });
    for expected in [[true, false], [false, false]] {
        sleep(2 * SECOND).await;
        assert_eq!(nodes.each_ref().map(|it| it.is_another_healthy()), expected);
    }
}
