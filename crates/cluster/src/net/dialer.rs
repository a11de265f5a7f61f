//! Makes calls to other nodes. There is a connection to each peer for each priority, so that a move never waits
//! behind bulk data.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use sv_ports::{NodeId, Priority};

use super::detours::Detours;
use super::{CALL_WINDOW_BYTES, CONNECTION_WINDOW_BYTES, Credentials, HTTP2_FRAME_BYTES, describe, messages};
use crate::wire::{MAX_REPLY_BYTES, NodeReply, NodeRequest, WireError, frame};
use crate::{Announcement, PeerTransport, Replies, Roster, Unreachable};

/// A peer that has calls outstanding is pinged after this much silence.
const PING_AFTER: Duration = Duration::from_millis(150);
/// How long a peer may take over each step of connecting, or to answer a ping. Bulk work gets longer, because more is
/// wasted by giving up on it.
pub(super) const URGENT_PATIENCE: Duration = Duration::from_millis(600);
const BULK_PATIENCE: Duration = Duration::from_secs(3);
/// An edge turns to another serve node by itself, and much sooner. Ending its link would only make it lose its
/// standbys after a pause.
const RELAY_PATIENCE: Duration = Duration::from_secs(8);

type Body = UnsyncBoxBody<Bytes, WireError>;
type PeerConnection = Shared<BoxFuture<'static, Result<SendRequest<Body>, String>>>;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Route {
    id: NodeId,
    address: String,
    priority: Priority,
    patience: Duration,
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

    /// A task owns each connection, and takes it out of the map when it ends.
    fn connect(&self, route: Route) -> PeerConnection {
        let (credentials, connections) = (self.credentials.clone(), self.connections.clone());
        let (opened, connection) = tokio::sync::oneshot::channel();
        let detours = self.detours.clone();
        tokio::spawn(async move {
            let patience = route.patience;
            let open = async {
                let socket = if let Some(detours) = &detours
                    && let Some(socket) = detours.dial(&route.address, route.id, patience).await
                {
                    socket
                } else {
                    credentials.dial(&route.address, route.id, patience).await
                };
                let socket = socket.map_err(|error| error.to_string())?;
                let mut builder = Builder::new(TokioExecutor::new());
                // A link has its own reports, which come more often than this.
                let ping_after = if patience == RELAY_PATIENCE { URGENT_PATIENCE } else { PING_AFTER };
                builder.timer(TokioTimer::new()).keep_alive_interval(ping_after).keep_alive_timeout(patience);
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
            if let Some(detours) = detours.filter(|_| has_failed) {
                // Calls that are under way keep their connections.
                detours.mend(route.id, || connections.lock().retain(|other, _| other.id != route.id)).await;
            }
        });
        connection.unwrap_or_else(|_| Err("this node is stopping".to_owned())).boxed().shared()
    }

    fn send(
        &self,
        to: &Announcement,
        request: &NodeRequest,
        patience: Duration,
        body: Result<Body, WireError>,
    ) -> Replies {
        let route = Route { id: to.id, address: to.address.clone(), priority: request.priority(), patience };
        let connection = self
            .connections
            .lock()
            .entry(route)
            .or_insert_with_key(|route| self.connect(route.clone()))
            .clone();
        let address = to.address.clone();
        let has_fallback = request.fallback().is_some();
        let call = async move {
            let body = body.map_err(|error| error.to_string())?;
            let request = hyper::Request::post("http://peer/").body(body).expect("the request is constant");
            let response = connection.await?.send_request(request).await.map_err(describe)?;
            Ok(messages(response.into_body(), MAX_REPLY_BYTES).map(move |reply| match reply? {
                NodeReply::Unreadable(reason) if !has_fallback => {
                    Err(format!("it cannot read the call: {reason}"))
                }
                reply => Ok(reply),
            }))
        };
        let unreachable = move |reason: String| Unreachable(format!("cannot reach {address}: {reason}"));
        call.try_flatten_stream().map_err(unreachable).boxed()
    }
}

impl PeerTransport for Dialer {
    fn call(&self, to: &Announcement, request: NodeRequest) -> Replies {
        let patience =
            if request.priority() >= Priority::FirstSync { BULK_PATIENCE } else { URGENT_PATIENCE };
        let body = frame(&request).map(|it| Full::new(it).map_err(|never| match never {}).boxed_unsync());
        self.send(to, &request, patience, body)
    }

    fn link(&self, to: &Announcement, orders: BoxStream<'static, Bytes>) -> Replies {
        let requests = stream::iter([NodeRequest::FollowRelay]).chain(orders.map(NodeRequest::ToRelay));
        let body = StreamBody::new(requests.map(|request| frame(&request).map(Frame::data)));
        self.send(to, &NodeRequest::FollowRelay, RELAY_PATIENCE, Ok(body.boxed_unsync()))
    }
}
