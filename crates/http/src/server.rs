//! The listener: admits connections, lets clients go when the node is cut off, and drains.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sv_serve::Refusal;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::api::Api;
use crate::{Access, Config, Node, Tls, connection, socket};

/// Connections beyond the limit that are still accepted, to be told so or to check health.
const CROWD: usize = 128;
const HEALTH_INTERVAL: Duration = Duration::from_millis(250);
/// How long responses that are under way get to finish.
const DRAIN_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Serving,
    /// The log has gone silent here, and clients may do better elsewhere.
    CutOff,
    Draining,
}

impl Phase {
    pub fn cut_off() -> Refusal {
        Refusal::Unavailable("this node is cut off from the log".into())
    }
}

pub struct Server {
    listener: TcpListener,
    tls: Option<Tls>,
    api: Arc<Api>,
}

impl Server {
    pub fn bind(
        address: SocketAddr,
        tls: Option<Tls>,
        config: Config,
        access: Access,
        node: Arc<dyn Node>,
    ) -> io::Result<Server> {
        let listener = socket::listen(address, config.lease)?;
        Ok(Server { listener, tls, api: Arc::new(Api::new(config, access, node)) })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves until `stop` gives a notice period. For that long only the health check fails. Then the
    /// listener closes, and every response ends at its next transaction boundary.
    pub async fn run(self, stop: impl Future<Output = Duration>) {
        let places = self.api.config.max_connections + CROWD;
        let free = Arc::new(Semaphore::new(places));
        let notice = async {
            let notice = stop.await;
            self.api.leaving.store(true, Ordering::Relaxed);
            sleep(notice).await;
        };
        tokio::select! {
            () = self.accept(&free) => {}
            () = self.watch(|| places - free.available_permits()) => {}
            () = notice => {}
        }
        drop(self.listener);
        self.api.phase.send_replace(Phase::Draining);
        if timeout(DRAIN_TIME, free.acquire_many(places as u32)).await.is_err() {
            tracing::warn!(connections = places - free.available_permits(), "cutting off slow connections");
        }
    }

    async fn accept(&self, free: &Arc<Semaphore>) {
        while let Ok(place) = free.clone().acquire_owned().await {
            match self.listener.accept().await {
                Ok((stream, _)) => {
                    let (api, tls) = (self.api.clone(), self.tls.clone());
                    let crowded = free.available_permits() < CROWD;
                    tokio::spawn(async move {
                        connection::serve(api, tls, stream, crowded).await;
                        drop(place);
                    });
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept connections");
                    sleep(HEALTH_INTERVAL).await;
                }
            }
        }
    }

    async fn watch(&self, places_taken: impl Fn() -> usize) {
        loop {
            sleep(HEALTH_INTERVAL).await;
            let now = if self.api.is_cut_off() { Phase::CutOff } else { Phase::Serving };
            self.api.phase.send_if_modified(|phase| std::mem::replace(phase, now) != now);
            // One place is taken for the connection that is yet to come.
            metrics::gauge!("sharedview_connections").set(places_taken().saturating_sub(1) as f64);
        }
    }
}
