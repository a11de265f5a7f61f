//! A conversation that sends nothing, and keeps another's shapes live. It takes that one's place without planning or
//! reading, and without being sent the shapes again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use sv_serve::{KeptShape, Refusal, Serve, Subscription};
use tokio::time::{Instant, sleep};

use super::line::Line;
use super::messages::{Key, Signal};
use super::orders::Order;
use super::peer::Orders;
use crate::access::warrant::Warrant;

/// How often it looks for subscriptions that have ended.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
/// An attempt can load large views before it fails, so the pause between attempts doubles this often.
const MOST_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub struct Standby {
    shapes: BTreeMap<Key, Box<Kept>>,
    is_ready: bool,
}

struct Kept {
    warrant: Warrant<KeptShape>,
    subscription: Option<Subscription>,
    failures: u32,
    next_attempt: Instant,
}

impl Standby {
    /// Returns the order that ends the standing by.
    pub async fn run(&mut self, serve: &Serve, line: &Line, orders: &mut Orders) -> Option<Order> {
        loop {
            let order = tokio::select! {
                biased;
                order = orders.next() => order?,
                never = Box::pin(self.keep_live(serve, line)), if !self.shapes.is_empty() => match never {},
            };
            match order {
                Order::Keep(key, warrant) => {
                    let (warrant, next_attempt) = (warrant.map(|shape| serve.keep(&shape)), Instant::now());
                    self.shapes.insert(
                        key,
                        Box::new(Kept { warrant, subscription: None, failures: 0, next_attempt }),
                    );
                }
                Order::Forget(key) => _ = self.shapes.remove(&key),
                order => return Some(order),
            }
        }
    }

    pub fn take(&mut self, key: Key) -> Option<Warrant<KeptShape>> {
        Some(self.shapes.remove(&key)?.warrant)
    }

    async fn keep_live(&mut self, serve: &Serve, line: &Line) -> Infallible {
        loop {
            for kept in self.shapes.values_mut() {
                if kept.subscription.as_ref().is_some_and(Subscription::is_live)
                    || kept.next_attempt > Instant::now()
                {
                    continue;
                }
                kept.subscription = Box::pin(make_live(serve, &kept.warrant.shape)).await.ok();
                kept.failures = if kept.subscription.is_some() { 0 } else { kept.failures + 1 };
                kept.next_attempt =
                    Instant::now() + Duration::from_secs(1 << kept.failures.min(MOST_DOUBLINGS));
            }
            if !std::mem::replace(&mut self.is_ready, true) {
                line.signal(Signal::Ready);
            }
            sleep(REVIEW_INTERVAL).await;
        }
    }
}

async fn make_live(serve: &Serve, shape: &KeptShape) -> Result<Subscription, Refusal> {
    let subscription = serve.subscribe(&shape.shape()).await?;
    subscription.hydrate().await.map(|()| subscription)
}
