//! Makes calls to other nodes. There is a connection to each peer for each priority, so that a move never waits
//! behind bulk data.

use std::collections::HashMap;
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use http_body_util::Full;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use sv_ports::{NodeId, Priority};

use super::detours::Detours;
use super::handshake::PeerSocket;
use super::link;
use super::{CALL_WINDOW_BYTES, CONNECTION_WINDOW_BYTES, Credentials, HTTP2_FRAME_BYTES, describe, messages};
use crate::wire::{MAX_REPLY_BYTES, NodeReply, NodeRequest, frame};
use crate::{Announcement, PeerTransport, Replies, Roster, Unreachable};

/// A peer that has calls outstanding is pinged after this much silence.
const PING_AFTER: Duration = Duration::from_millis(150);
/// How long a peer may take over each step of connecting, or to answer a ping. Bulk work gets longer, because more is
/// wasted by giving up on it.
pub(super) const URGENT_PATIENCE: Duration = Duration::from_millis(600);
const BULK_PATIENCE: Duration = Duration::from_secs(3);

type PeerConnection = Shared<BoxFuture<'static, Result<SendRequest<Full<Bytes>>, String>>>;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Route {
    id: NodeId,
    address: String,
    priority: Priority,
}

pub struct Dialer {
    credentials: Credentials,
    connections: Arc<Mutex<HashMap<Route, PeerConnection>>>,
    detours: Option<Arc<Detours>>,
}

impl Dialer {
    pub fn new(credentials: Credentials) -> Dialer {
        Dialer { credentials, connections: Arc::default(), detours: None }
    }

    /// Has it go round a broken link, through another of the roster's nodes.
    pub fn with_detours(self, roster: Arc<Roster>) -> Dialer {
        Dialer { detours: Some(Arc::new(Detours::new(self.credentials.clone(), roster))), ..self }
    }

    /// The addresses of the nodes that it reaches only through another.
    pub fn broken_links(&self) -> Vec<String> {
        self.detours.iter().flat_map(|detours| detours.in_use()).collect()
    }

    fn dial(
        &self,
        (id, address): (NodeId, String),
        patience: Duration,
    ) -> impl Future<Output = io::Result<Box<dyn PeerSocket>>> + use<> {
        let (credentials, detours) = (self.credentials.clone(), self.detours.clone());
        async move {
            if let Some(detours) = &detours
                && let Some(socket) = detours.dial(&address, id, patience).await
            {
                return socket;
            }
            credentials.dial(&address, id, patience).await
        }
    }

    /// The result is to be called when a connection to the node has failed.
    fn mender(&self, id: NodeId) -> impl Fn() + use<> {
        let (detours, connections) = (self.detours.clone(), self.connections.clone());
        move || {
            let (Some(detours), connections) = (detours.clone(), connections.clone()) else { return };
            // Calls that are under way keep their connections.
            let changed = move || connections.lock().retain(|other, _| other.id != id);
            tokio::spawn(async move { detours.mend(id, changed).await });
        }
    }

    /// A task owns each connection, and takes it out of the map when it ends.
    fn connect(&self, route: Route) -> PeerConnection {
        let patience = if route.priority >= Priority::FirstSync { BULK_PATIENCE } else { URGENT_PATIENCE };
        let (socket, mend) = (self.dial((route.id, route.address.clone()), patience), self.mender(route.id));
        let (connections, (opened, connection)) = (self.connections.clone(), tokio::sync::oneshot::channel());
        tokio::spawn(async move {
            let open = async {
                let socket = socket.await.map_err(|error| error.to_string())?;
                let mut builder = Builder::new(TokioExecutor::new());
                builder.timer(TokioTimer::new()).keep_alive_interval(PING_AFTER).keep_alive_timeout(patience);
                builder.initial_stream_window_size(CALL_WINDOW_BYTES).max_frame_size(HTTP2_FRAME_BYTES);
                builder.initial_connection_window_size(CONNECTION_WINDOW_BYTES);
                builder.max_local_error_reset_streams(None).max_concurrent_reset_streams(4096);
                builder.handshake(TokioIo::new(socket)).await.map_err(describe)
            };
            let has_failed = match open.await {
                Ok((sender, running)) => {
                    opened.send(Ok(sender)).ok();
                    running.await.is_err()
                }
                Err(reason) => {
                    opened.send(Err(reason)).ok();
                    true
                }
            };
            connections.lock().remove(&route);
            if has_failed {
                mend();
            }
        });
        connection.unwrap_or_else(|_| Err("this node is stopping".to_owned())).boxed().shared()
    }
}

fn unreachable(address: &str, reason: impl Display) -> Unreachable {
    Unreachable(format!("cannot reach {address}: {reason}"))
}

impl PeerTransport for Dialer {
    fn call(&self, to: &Announcement, request: NodeRequest) -> Replies {
        let route = Route { id: to.id, address: to.address.clone(), priority: request.priority() };
        let connection = self
            .connections
            .lock()
            .entry(route)
            .or_insert_with_key(|route| self.connect(route.clone()))
            .clone();
        let address = to.address.clone();
        let (has_fallback, body) = (request.fallback().is_some(), frame(&request));
        let call = async move {
            let body = Full::new(body.map_err(|error| error.to_string())?);
            let request = hyper::Request::post("http://peer/").body(body).expect("the request is constant");
            let response = connection.await?.send_request(request).await.map_err(describe)?;
            Ok(messages(response.into_body(), MAX_REPLY_BYTES).map(move |reply| match reply? {
                NodeReply::Unreadable(reason) if !has_fallback => {
                    Err(format!("it cannot read the call: {reason}"))
                }
                reply => Ok(reply),
            }))
        };
        call.try_flatten_stream().map_err(move |reason: String| unreachable(&address, reason)).boxed()
    }

    fn link(&self, to: &Announcement, orders: BoxStream<'static, Bytes>) -> Replies {
        let (address, mend) = (to.address.clone(), self.mender(to.id));
        let messages =
            self.dial((to.id, address.clone()), link::PATIENCE).and_then(|it| link::open(it, orders));
        let failed = move |error| {
            mend();
            unreachable(&address, error)
        };
        messages.try_flatten_stream().map_ok(NodeReply::Relay).map_err(failed).boxed()
    }
}
