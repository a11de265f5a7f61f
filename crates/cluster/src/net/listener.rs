//! The answering side.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{CALL_WINDOW_BYTES, CONNECTION_WINDOW_BYTES, Credentials, HTTP2_FRAME_BYTES, describe, messages};
use crate::Node;
use crate::wire::frame;

/// A caller that is silent for twice this long loses its calls, and with them any source connection.
const PATIENCE: Duration = Duration::from_secs(4);
/// More calls than this wait at the caller.
const CALLS_PER_CONNECTION: u32 = 8192;

/// Answers peers until it is dropped.
pub async fn listen(listener: TcpListener, credentials: Credentials, node: Arc<Node>) {
    let mut connections = JoinSet::new();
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
        let (credentials, node) = (credentials.clone(), node.clone());
        connections.spawn(async move {
            if let Err(reason) = converse(tcp, credentials, node).await {
                metrics::counter!("sharedview_peers_refused_total").increment(1);
                tracing::warn!(%from, reason, "refused a peer");
            }
        });
    }
}

async fn converse(tcp: TcpStream, credentials: Credentials, node: Arc<Node>) -> Result<(), String> {
    let admitted = timeout(PATIENCE, credentials.admit(tcp)).await.map_err(|_| "it said nothing")?;
    let socket = match admitted {
        // A probe of the port, or a caller that gave up while this node was paused.
        Err(error) if matches!(error.kind(), UnexpectedEof | BrokenPipe | ConnectionReset) => return Ok(()),
        admitted => admitted.map_err(|error| error.to_string())?,
    };
    let service = service_fn(move |call: hyper::Request<Incoming>| {
        let node = node.clone();
        async move {
            let request = pin!(messages(call.into_body())).next().await.ok_or("the call is empty")??;
            let replies = node.answer(request).map(|reply| frame(&reply).map(Frame::data));
            Ok::<_, String>(hyper::Response::new(StreamBody::new(replies)))
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.timer(TokioTimer::new()).keep_alive_interval(PATIENCE).keep_alive_timeout(PATIENCE);
    builder.initial_stream_window_size(CALL_WINDOW_BYTES).max_frame_size(HTTP2_FRAME_BYTES);
    builder.initial_connection_window_size(CONNECTION_WINDOW_BYTES).auto_date_header(false);
    builder.max_concurrent_streams(CALLS_PER_CONNECTION);
    // Hedging cancels calls in bursts, which the defaults take for an attack.
    builder
        .max_pending_accept_reset_streams(CALLS_PER_CONNECTION as usize)
        .max_local_error_reset_streams(None);
    if let Err(error) = builder.serve_connection(TokioIo::new(socket), service).await {
        tracing::debug!(reason = describe(error), "a peer hung up");
    }
    Ok(())
}
