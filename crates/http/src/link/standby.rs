//! A conversation that sends nothing, and keeps live the subscriptions that another reads.
//!
//! It knows no narrowed query, only the named shape that they are derived from. So it costs nothing when a client opens or
//! closes one. To take the other's place it needs the queries, and it asks for them when its worker has room: first if its
//! subscriptions have changes that the client lacks, and otherwise when there is time to spare.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_all;
use sv_model::Position;
use sv_serve::{Expected, KeptShape, Need, Refusal, Serve, Subscription, Ticket};
use tokio::time::{Instant, sleep};

use super::line::Line;
use super::messages::{Key, Signal};
use super::orders::{Cause, Offer, Order};
use super::peer::Orders;

/// How often it looks for subscriptions that have ended.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
/// An attempt can load large views before it fails, so the pause between attempts doubles this often.
const MOST_DOUBLINGS: u32 = 6;
/// Making a subscription live is about as much work as admitting this many queries.
const HYDRATION_COST: usize = 8;

#[derive(Default)]
pub struct Standby {
    shapes: Vec<Kept>,
    _expected: Option<Expected>,
    offer: Option<Offer>,
    /// It is set once it has asked for the queries.
    ticket: Option<Box<Ticket>>,
}

struct Kept {
    key: Key,
    shape: KeptShape,
    subscription: Option<Subscription>,
    failures: u32,
    next_attempt: Instant,
}

impl Standby {
    /// Returns the order that ends the standing by.
    pub async fn run(&mut self, serve: &Serve, line: &Line, orders: &mut Orders) -> Option<Order> {
        loop {
            let is_idle = self.shapes.is_empty() && self.offer.is_none();
            let order = tokio::select! {
                biased;
                order = orders.next() => order?,
                never = self.stand_by(serve, line), if !is_idle => match never {},
            };
            match order {
                Order::Locate(..) | Order::Answer(_) | Order::Open(_) => return Some(order),
                Order::Keep(key, shape) => {
                    let next_attempt = Instant::now();
                    self.shapes.reserve_exact(1);
                    self.shapes.push(Kept { key, shape, subscription: None, failures: 0, next_attempt });
                }
                Order::Forget(key) => self.shapes.retain(|it| it.key != key),
                Order::Expect(queries) => self._expected = Some(serve.arrivals().expect(queries)),
                Order::Offer(offer) => self.offer = offer,
                // The client has asked for something. That is in its record, and so will be in the order to begin.
                _ => self.offer.take().into_iter().for_each(|_| line.signal(Signal::Ready)),
            }
            self.ticket = None;
        }
    }

    pub fn take_ticket(&mut self) -> Option<Box<Ticket>> {
        self.ticket.take()
    }

    /// It begins again after each order.
    async fn stand_by(&mut self, serve: &Serve, line: &Line) -> Infallible {
        if let Some(offer) = self.offer {
            let ticket = Box::pin(self.accept(serve, offer)).await;
            self.ticket.insert(ticket.into()).postpone();
            self.offer = None;
            line.signal(Signal::Ready);
            sleep(REVIEW_INTERVAL).await;
            self.ticket = None;
        }
        loop {
            self.keep_live(serve, Need::Balance).await;
            sleep(REVIEW_INTERVAL).await;
        }
    }

    async fn accept(&mut self, serve: &Serve, Offer { queries, cause, stuck_at }: Offer) -> Ticket {
        let [idle, urgent] = match cause {
            Cause::Loss => [Need::Nothing, Need::Takeover],
            // Its node is stopping, and does not wait for long.
            Cause::Relief if stuck_at.is_none() => [Need::Relief; 2],
            Cause::Relief | Cause::Balance => [Need::Balance, Need::Relief],
        };
        if stuck_at.is_none() {
            self.keep_live(serve, idle).await;
        }
        tokio::select! {
            biased;
            () = self.pass(stuck_at) => {}
            ticket = serve.arrivals().enter(idle, queries) => return ticket,
        }
        tokio::select! {
            biased;
            () = self.revocation(stuck_at.filter(|it| cause == Cause::Loss && it.0 > 0)) => {}
            ticket = serve.arrivals().enter(urgent, queries) => return ticket,
        }
        serve.arrivals().enter(Need::Revocation, queries).await
    }

    /// Returns once a client that is stuck at the position may have lost access to rows that it shows. Such clients are few, and
    /// have a queue of their own.
    async fn revocation(&self, stuck_at: Option<Position>) {
        let live = self.shapes.iter().filter_map(|it| it.subscription.as_ref().zip(stuck_at));
        let revocations = live.map(|(subscription, position)| subscription.revocation_after(position));
        match Vec::from_iter(revocations.map(Box::pin)) {
            all if all.is_empty() => pending().await,
            all => drop(select_all(all).await),
        }
    }

    /// Returns once a client that is stuck at the position may lack a change. That decides only how soon it is served.
    async fn pass(&self, stuck_at: Option<Position>) {
        let Some(position) = stuck_at else { return pending().await };
        let changes =
            self.shapes.iter().map(|it| Some(Box::pin(it.subscription.as_ref()?.change_after(position))));
        if let Some(changes) = changes.collect::<Option<Vec<_>>>().filter(|all| !all.is_empty()) {
            select_all(changes).await;
        }
    }

    async fn keep_live(&mut self, serve: &Serve, need: Need) {
        for kept in &mut self.shapes {
            if kept.subscription.as_ref().is_some_and(Subscription::is_live)
                || kept.next_attempt > Instant::now()
            {
                continue;
            }
            kept.subscription = Box::pin(make_live(serve, &kept.shape, need)).await.ok();
            kept.failures = if kept.subscription.is_some() { 0 } else { kept.failures + 1 };
            kept.next_attempt = Instant::now() + Duration::from_secs(1 << kept.failures.min(MOST_DOUBLINGS));
        }
    }
}

async fn make_live(serve: &Serve, shape: &KeptShape, need: Need) -> Result<Subscription, Refusal> {
    let live = async {
        let subscription = serve.subscribe(&shape.shape()).await?;
        subscription.hydrate().await.map(|()| subscription)
    };
    serve.arrivals().enter(need, HYDRATION_COST).await.run(live).await
}
