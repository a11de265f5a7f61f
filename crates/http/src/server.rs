//! The listener: admits connections, and drains.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::api::Api;
use crate::{Access, Config, Node, Tls, connection, socket};

/// Connections beyond the limit that are still accepted, to be told so or to check health.
const CROWD: usize = 128;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How long responses that are under way get to finish.
const DRAIN_TIME: Duration = Duration::from_secs(10);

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
        // A series that first appears at one shows no increase.
        socket::stalled().increment(0);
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
            () = notice => {}
        }
        drop(self.listener);
        self.api.draining.send_replace(true);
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
                    let connections = metrics::gauge!("sharedview_connections");
                    tokio::spawn(async move {
                        connections.increment(1);
                        connection::serve(api, tls, stream, crowded).await;
                        connections.decrement(1);
                        drop(place);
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
}
