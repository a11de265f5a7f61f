//! The listener. It accepts connections, and lets them finish when the node shuts down.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::Abortable;
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{coop, spawn_blocking, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::access::rules::Access;
use crate::config::Config;
use crate::server::api::Api;
use crate::server::api::Node;
use crate::server::connection;
use crate::transport::callers::Callers;
use crate::transport::drain::DRAIN_GROUPS;
use crate::transport::socket;
use crate::transport::socket::Tls;

/// Descriptors beyond `max_connections`, so that a full node can still say so, and answer health checks.
const SPARE_CONNECTIONS: usize = 128;
/// When descriptors run out, a connection still gets this long to authenticate. Newer ones wait in the kernel.
const ANONYMOUS_GRACE: Duration = Duration::from_millis(250);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// When another node fails, its clients arrive together. Their first requests are taken this many at a time, so that
/// the deliveries to the clients who are already here do not queue behind all of them.
const ACCEPTS_AT_ONCE: u64 = 16;
/// A node that is so busy that this would be slower takes more at a time. Otherwise every connection in a full backlog
/// would have been given up by its client before its turn, and the node would never gain another client.
const ACCEPTS_PER_SECOND: f64 = 3000.0;
/// While it has many connections that have yet to authenticate, it takes only this many more, so that a rush waits in the
/// backlog and not in memory. It does not stop, since anybody could then keep clients out.
const CROWDED_ACCEPTS_PER_SECOND: f64 = 1000.0;
/// Health checks wait in the backlog too, and a load balancer cuts off all the clients of a node that does not answer them.
const LONGEST_TURN_OF_OTHERS: Duration = Duration::from_millis(100);
/// How long responses that are under way get to finish.
const DRAIN_TIME: Duration = Duration::from_secs(10);
const SHARES_INTERVAL: Duration = Duration::from_millis(250);

pub struct Server {
    listener: TcpListener,
    tls: Option<Tls>,
    api: Arc<Api>,
}

impl Server {
    /// The listener comes from [`listen`](crate::listen).
    pub fn new(
        listener: TcpListener,
        tls: Option<Tls>,
        config: Config,
        access: Access,
        node: Arc<dyn Node>,
    ) -> Server {
        // Prometheus shows no increase for a counter whose first sample is 1, so this one starts at 0.
        socket::stalled().increment(0);
        Server { listener, tls, api: Arc::new(Api::new(config, access, node)) }
    }

    /// Serves until `stop` resolves with a notice period. During that period the health check fails, and all
    /// else works as usual. So it does while other nodes take over its clients. Then the listener closes, and every response ends at its next transaction boundary.
    pub async fn run(self, stop: impl Future<Output = Duration>) {
        let descriptors = self.api.gate.config.max_connections + SPARE_CONNECTIONS;
        let free = Arc::new(Semaphore::new(descriptors));
        let callers = Callers::new(&self.api.gate.config);
        let notice = async {
            let notice = stop.await;
            self.api.leaving.store(true, Ordering::Relaxed);
            sleep(notice).await;
            while !notice.is_zero() && self.api.node.hand_over() {
                sleep(SHARES_INTERVAL).await;
            }
        };
        // What another thread spawns waits behind all the deliveries that the engine has woken, and a health check must not.
        // So this runs on a worker. It keeps its own pace.
        let accepting = accept(self.listener, self.tls, self.api.clone(), free.clone(), callers.clone());
        let accepting = AbortOnDropHandle::new(tokio::spawn(coop::unconstrained(accepting)));
        tokio::select! {
            () = give_up_clients(&self.api, &callers) => {}
            () = self.api.track_offset_ages() => {}
            () = notice => {}
        }
        accepting.abort();
        _ = accepting.await;
        callers.drains.lock().drain(DRAIN_GROUPS);
        if timeout(DRAIN_TIME, free.acquire_many(descriptors as u32)).await.is_err() {
            tracing::warn!(
                connections = descriptors - free.available_permits(),
                "cutting off slow connections"
            );
        }
    }
}

async fn give_up_clients(api: &Api, callers: &Callers) {
    loop {
        sleep(SHARES_INTERVAL).await;
        let shares = api.node.take_shares_to_drain();
        metrics::counter!("sharedview_drained_shares_total").increment(shares as u64);
        callers.drains.lock().drain(shares);
    }
}

async fn accept(
    listener: TcpListener,
    tls: Option<Tls>,
    api: Arc<Api>,
    free: Arc<Semaphore>,
    callers: Arc<Callers>,
) {
    let mut left = ACCEPTS_AT_ONCE;
    loop {
        if left == 0 {
            let began = Instant::now();
            let_others_run().await;
            let mut rate = ACCEPTS_PER_SECOND;
            if callers.is_crowded() {
                rate = CROWDED_ACCEPTS_PER_SECOND;
                sleep_until(began + Duration::from_secs_f64(ACCEPTS_AT_ONCE as f64 / rate)).await;
            }
            left = ACCEPTS_AT_ONCE.max((began.elapsed().as_secs_f64() * rate) as u64);
        }
        left -= 1;
        match listener.accept().await {
            Ok((stream, from)) => {
                let descriptor = make_room(&free, &callers).await;
                let (caller, eviction) = callers.add(from.ip());
                let (api, tls) = (api.clone(), tls.clone());
                let connections = metrics::gauge!("sharedview_connections");
                tokio::spawn(async move {
                    connections.increment(1);
                    // Errors are the client's own business. They are not logged, since they can hold a URL.
                    _ = Abortable::new(connection::serve(&api, tls, stream, &caller), eviction).await;
                    connections.decrement(1);
                    drop((caller, descriptor));
                });
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept connections");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn let_others_run() {
    let behind_all = tokio::spawn(async {
        // The first goes behind the tasks that other threads have woken, and the second behind this worker's own.
        _ = spawn_blocking(|| ()).await;
        yield_now().await;
    });
    _ = timeout(LONGEST_TURN_OF_OTHERS, behind_all).await;
}

/// Takes a descriptor for a new connection, from the oldest anonymous one if none is free.
async fn make_room(free: &Arc<Semaphore>, callers: &Callers) -> OwnedSemaphorePermit {
    loop {
        if free.available_permits() == 0 {
            callers.evict_oldest(ANONYMOUS_GRACE);
        }
        if let Ok(Ok(descriptor)) = timeout(ANONYMOUS_GRACE / 8, free.clone().acquire_owned()).await {
            return descriptor;
        }
    }
}
