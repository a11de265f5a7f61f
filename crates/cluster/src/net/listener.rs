//! Accepts connections from other nodes, and answers their calls.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use sv_ports::{Priority, Reserved, Room};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::handshake::PeerSocket;
use super::{CALL_WINDOW_BYTES, CONNECTION_WINDOW_BYTES, Credentials, HTTP2_FRAME_BYTES, describe, messages};
use super::{detours, link};
use crate::wire::{MAX_FRAME_BYTES, MAX_REPLY_BYTES, NodeReply, NodeRequest, WireError, frame, frame_within};
use crate::{ClusterNode, charges};

/// A caller that is silent for twice this long has its calls cancelled, which frees any connection to the source that
/// they hold.
const PATIENCE: Duration = Duration::from_secs(4);
/// Further calls on one connection wait at the caller.
const CALLS_PER_CONNECTION: u32 = 8192;
/// The descriptors that callers can take from this node without knowing the peer secret.
const MAX_HANDSHAKES: usize = 256;
/// How long a caller is safe from being displaced by newer ones, which meanwhile wait in the kernel's backlog.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: Duration = Duration::from_secs(1);
/// A row or a store's message of more than this is large.
const LARGE_BYTES: usize = 4 << 20;
/// The memory for each priority's large replies, until they have been sent. That bounds what callers are receiving too.
const LARGE_REPLIES_BYTES: usize = 256 << 20;

/// One for each priority.
type Rooms = Arc<[Room; Priority::ALL.len()]>;

/// Answers peers until it is dropped.
pub async fn listen(listener: TcpListener, credentials: Credentials, node: Arc<ClusterNode>) {
    let (mut connections, mut handshakes) = (JoinSet::new(), Handshakes::default());
    let complained = Arc::new(Mutex::new(None::<Instant>));
    let rooms = Arc::new(Priority::ALL.map(|_| Room::new(LARGE_REPLIES_BYTES)));
    loop {
        let (tcp, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let place = handshakes.begin().await;
        let (credentials, node, complained) = (credentials.clone(), node.clone(), complained.clone());
        let rooms = rooms.clone();
        connections.spawn(async move {
            match authenticate(tcp, &credentials, place).await {
                Ok(Some(socket)) => answer(socket, node, rooms).await,
                Ok(None) => {}
                Err(reason) => {
                    metrics::counter!("sharedview_peers_refused_total").increment(1);
                    let mut complained = complained.lock();
                    if complained.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) {
                        *complained = Some(Instant::now());
                        tracing::warn!(%from, reason, "refused a peer");
                    }
                }
            }
        });
    }
}

/// The callers that have not yet proved that they are peers, oldest first. Each holds a receiver until it has, and
/// gives up when the sender is dropped.
#[derive(Default)]
struct Handshakes(VecDeque<(Instant, oneshot::Sender<Infallible>)>);

impl Handshakes {
    /// Waits until there is room for another handshake, ending the oldest one if it has outlasted its grace.
    async fn begin(&mut self) -> oneshot::Receiver<Infallible> {
        loop {
            self.0.retain(|(_, place)| !place.is_closed());
            match self.0.front() {
                _ if self.0.len() < MAX_HANDSHAKES => break,
                Some((began, _)) if began.elapsed() >= HANDSHAKE_GRACE => drop(self.0.pop_front()),
                _ => sleep(Duration::from_millis(5)).await,
            }
        }
        let (place, held) = oneshot::channel();
        self.0.push_back((Instant::now(), place));
        held
    }
}

/// Gives `None` for a probe of the port, or a caller that gave up while this node was paused.
async fn authenticate(
    tcp: TcpStream,
    credentials: &Credentials,
    mut place: oneshot::Receiver<Infallible>,
) -> Result<Option<Box<dyn PeerSocket>>, String> {
    let outcome = tokio::select! {
        biased;
        outcome = timeout(PATIENCE, credentials.admit(tcp)) => outcome.map_err(|_| "it said nothing")?,
        _ = &mut place => return Err("too many callers have not finished the handshake".into()),
    };
    match outcome {
        Ok(socket) => Ok(Some(socket)),
        Err(error) if matches!(error.kind(), UnexpectedEof | BrokenPipe | ConnectionReset) => Ok(None),
        Err(error) => {
            // The socket is closed, but counting it for a while longer limits how fast the secret can be guessed.
            sleep(HANDSHAKE_GRACE).await;
            Err(error.to_string())
        }
    }
}

async fn answer(socket: Box<dyn PeerSocket>, node: Arc<ClusterNode>, rooms: Rooms) {
    let mut socket = BufReader::with_capacity(1, socket);
    match timeout(2 * PATIENCE, socket.fill_buf()).await {
        Ok(Ok([link::PREFACE])) => return link::answer(socket.into_inner(), &node).await,
        Ok(Ok(_)) => {}
        _ => return,
    }
    let service = service_fn(move |call: hyper::Request<Incoming>| {
        let (node, rooms) = (node.clone(), rooms.clone());
        async move {
            let frames = if call.method() == hyper::Method::CONNECT {
                tokio::spawn(detours::carry(call, node.roster.clone()));
                stream::empty().boxed()
            } else {
                match messages(call.into_body(), MAX_FRAME_BYTES)
                    .boxed()
                    .next()
                    .await
                    .ok_or("the call is empty")?
                {
                    Ok(request) => frames(node, request, rooms),
                    Err(reason) => stream::iter([frame(&NodeReply::Unreadable(reason))]).boxed(),
                }
            };
            Ok::<_, String>(hyper::Response::new(StreamBody::new(frames.map_ok(Frame::data))))
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.timer(TokioTimer::new()).keep_alive_interval(PATIENCE).keep_alive_timeout(PATIENCE);
    builder.initial_stream_window_size(CALL_WINDOW_BYTES).max_frame_size(HTTP2_FRAME_BYTES);
    builder.initial_connection_window_size(CONNECTION_WINDOW_BYTES).auto_date_header(false);
    builder.max_concurrent_streams(CALLS_PER_CONNECTION);
    // Hedged reads cancel calls in bursts, which hyper's default limits would treat as an attack.
    builder
        .max_pending_accept_reset_streams(CALLS_PER_CONNECTION as usize)
        .max_local_error_reset_streams(None);
    if let Err(error) = builder.serve_connection(TokioIo::new(socket), service).await {
        tracing::debug!(reason = describe(error), "a peer hung up");
    }
}

/// The encoded replies to a request.
fn frames(
    node: Arc<ClusterNode>,
    request: NodeRequest,
    rooms: Rooms,
) -> BoxStream<'static, Result<Bytes, WireError>> {
    let substitute = request.reply_if_too_large();
    let limit = if substitute.is_some() { MAX_FRAME_BYTES } else { MAX_REPLY_BYTES };
    let encode = move |reply: NodeReply| {
        frame_within(&reply, limit).or_else(|error| frame(substitute.as_ref().ok_or(error)?))
    };
    // Only what a store is asked can be asked twice. The pool of connections to the source bounds the fills.
    if !matches!(request, NodeRequest::Read(_) | NodeRequest::ReadResident(_) | NodeRequest::Copy { .. }) {
        return node.answer(request).map(encode).boxed();
    }
    let large_bytes = |reply: &NodeReply| match reply {
        NodeReply::Page(page) => page.bytes_of_rows_over(LARGE_BYTES),
        NodeReply::Copy(message) if message.len() > LARGE_BYTES => message.len(),
        _ => 0,
    };
    let reply = move |request: NodeRequest| async move {
        let (room, answer) =
            (&rooms[request.priority() as usize], || node.answer_once(request.clone()).map(Ok));
        // The groups are resident when they are read again, but the caller must still be charged for them.
        let filled_bytes = AtomicU64::new(0);
        let discard = |reply| {
            if let NodeReply::Page(page) = reply {
                filled_bytes.fetch_add(page.filled_bytes, Relaxed);
            }
        };
        let (mut reply, room) =
            room.fit(answer, large_bytes, discard, |reserving| reserving.map(Ok::<_, WireError>)).await?;
        if let NodeReply::Page(page) = &mut reply {
            page.filled_bytes += filled_bytes.into_inner();
        }
        Ok(Bytes::from_owner(Sending { frame: encode(reply)?, _room: room }))
    };
    charges::with_answer(request, reply, |charge| frame(&charge))
}

/// A frame, which keeps its room until the connection has written or abandoned it.
struct Sending {
    frame: Bytes,
    _room: Reserved,
}

impl AsRef<[u8]> for Sending {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}
