//! Orders as they cross from an edge to a serve node. A message costs both ends more than most orders do, so they go in
//! batches.

use std::pin::pin;
use std::time::Duration;

use async_stream::stream;
use bytes::Bytes;
use futures::channel::mpsc::UnboundedReceiver;
use futures::{FutureExt, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use sv_model::format;
use tokio::time::{Instant, sleep_until};

use super::orders::{Order, Up};
use super::pace::{INTERVAL, OPENING_INTERVAL, Pace};

const MOST_ORDERS: usize = 512;
/// How long an order for which no client waits may wait for another.
const IDLE_DELAY: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// The link's age when the edge encoded this, from which the node can tell how long it has been on its way.
    pub age: Duration,
    pub messages: Vec<Up>,
}

pub fn batches(mut orders: UnboundedReceiver<Up>, began: Instant) -> impl Stream<Item = Bytes> {
    stream! {
        let mut paces = [INTERVAL, OPENING_INTERVAL].map(Pace::new);
        while let Some(first) = orders.next().await {
            let (mut messages, mut due) = (Vec::new(), Instant::now() + IDLE_DELAY);
            let (mut next, mut timer) = (Some(first), pin!(sleep_until(due)));
            while let Some(up) = next.take() {
                due = due.min(match up {
                    // It would otherwise limit how fast a page is sent.
                    Up::Credit { is_awaited: true, .. } => began,
                    Up::Credit { .. } | Up::Order(_, Order::Add(_)) => paces[1].pause_until().unwrap_or(began),
                    _ if up.awaited_by().is_some() => paces[0].pause_until().unwrap_or(began),
                    _ => due,
                });
                messages.push(up);
                next = (messages.len() < MOST_ORDERS).then(|| orders.next().now_or_never()).flatten().flatten();
                if next.is_none() && messages.len() < MOST_ORDERS && Instant::now() < due {
                    if due < timer.deadline() {
                        timer.as_mut().reset(due);
                    }
                    tokio::select! {
                        biased;
                        () = &mut timer => {}
                        up = orders.next() => next = up,
                    }
                }
            }
            paces.iter_mut().for_each(|pace| pace.count_message(messages.iter().filter_map(Up::awaited_by)));
            yield format::encode(&Batch { age: began.elapsed(), messages }).into();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_order_goes_at_once_and_a_stream_of_them_in_few_batches() {
    let (sender, orders) = futures::channel::mpsc::unbounded();
    let sent = tokio::spawn(
        batches(orders, Instant::now()).map(|it| format::decode::<Batch>(&it).unwrap()).collect::<Vec<_>>(),
    );
    let detaches = [(Up::Detach(0), 5), (Up::Order(0, Order::Drain), 95), (Up::Detach(0), 100)];
    let flood = (0..1000).map(|id| (Up::Order(id, Order::Drain), u64::from(id % 10 == 9)));
    for (up, pause) in detaches.into_iter().chain(flood) {
        sender.unbounded_send(up).unwrap();
        tokio::task::yield_now().await;
        tokio::time::advance(Duration::from_millis(pause)).await;
    }
    drop(sender);
    let sent = Vec::from_iter(sent.await.unwrap().iter().map(|it| (it.age.as_millis(), it.messages.len())));
    assert_eq!((sent[0], sent[1].1), ((5, 2), 1));
    assert!(sent.len() < 130 && sent.iter().map(|it| it.1).sum::<usize>() == 1003, "{sent:?}");
}

#[tokio::test(start_paused = true)]
async fn credit_is_gathered_unless_the_rest_of_a_page_waits_for_it() {
    for (is_awaited, expected) in [(true, 200..=200), (false, 25..=32)] {
        let (sender, orders) = futures::channel::mpsc::unbounded();
        let sent = tokio::spawn(batches(orders, Instant::now()).count());
        for id in 0..200 {
            sender.unbounded_send(Up::Credit { id, bytes: 1, is_awaited }).unwrap();
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        drop(sender);
        let sent = sent.await.unwrap();
        assert!(expected.contains(&sent), "{sent}");
    }
}
