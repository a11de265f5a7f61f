//! HTTP/2, which lets a browser follow more than six shapes.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_stream::try_stream;
use futures::StreamExt;
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use sv_serve::Refusal;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{BUFFER_BYTES, Transport, draining};
use crate::api::{Api, Request, Routed};
use crate::body::Pieces;
use crate::socket::count_stalled;

const MAX_STREAMS: u32 = 256;

pub async fn speak(api: &Arc<Api>, transport: impl Transport, crowded: bool) {
    // Each request holds a clone until its body is done, so that an idle connection can be told.
    let requests = Arc::new(());
    let (shared, counted) = (api.clone(), Arc::downgrade(&requests));
    let service = service_fn(move |request: Request| {
        let (api, request_guard) = (shared.clone(), counted.upgrade());
        async move {
            let response = match Box::pin(api.route(request, crowded)).await {
                Routed::Asked(asked) => api.answer(asked).await,
                Routed::Answered(response) => response,
            };
            let lease = |pieces| leased(pieces, api.config.lease);
            Ok::<_, Infallible>(response.map(|body| body.holding(request_guard).map_pieces(lease)))
        }
    });
    let connection = Builder::new(TokioExecutor::new())
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(BUFFER_BYTES as u32)
        .max_send_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(transport), service);
    let mut connection = pin!(connection);
    let idle = || async {
        // Twice in a row, so that the gap between two long polls is not mistaken for idleness.
        let mut idle_checks = 0;
        while idle_checks < 2 {
            sleep(api.config.request_timeout / 2).await;
            idle_checks = if Arc::strong_count(&requests) == 1 { idle_checks + 1 } else { 0 };
        }
    };
    tokio::select! {
        _ = &mut connection => return,
        () = draining(api) => {}
        () = idle() => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = connection => {}
        () = idle() => {}
    }
}

/// In HTTP/2 a client can stall one stream while its socket flows. Then nothing polls that body, so a
/// task of its own makes the pieces and watches the lease.
fn leased(mut pieces: Pieces, lease: Duration) -> Pieces {
    let (sender, mut receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        loop {
            let piece = tokio::select! {
                piece = pieces.next() => piece,
                () = sender.closed() => return,
            };
            let last = piece.is_none();
            match sender.send_timeout(piece, lease).await {
                Ok(()) if !last => {}
                Err(mpsc::error::SendTimeoutError::Timeout(_)) => return count_stalled(),
                _ => return,
            }
        }
    });
    let stalled = || Refusal::Unavailable("the client stopped reading".into());
    Box::pin(try_stream! {
        while let Some(piece) = receiver.recv().await.ok_or_else(stalled)? {
            yield piece?;
        }
    })
}
