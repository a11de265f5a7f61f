//! Serves one connection: a TLS handshake if the node has a certificate, and then HTTP/1 or HTTP/2.

mod frames;
mod http1;
mod http2;
mod oversized;
mod shared;
mod tls;
mod turn;

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use self::shared::{Transport, await_request};
use self::tls::TlsSocket;
use self::turn::await_handshake;
use crate::server::api::Api;
use crate::transport::callers::Caller;
use crate::transport::socket::ClientSocket;
use crate::transport::socket::Tls;

/// What an anonymous connection is charged for the fixed buffers of each protocol.
const TLS_BYTES: usize = 12 << 10;
const HTTP1_BYTES: usize = 24 << 10;
const HTTP2_BYTES: usize = 40 << 10;

pub async fn serve(
    api: &Arc<Api>,
    tls: Option<Tls>,
    stream: TcpStream,
    caller: &Arc<Caller>,
) -> io::Result<()> {
    let mut start = [0; 3];
    Box::pin(await_request(api, &caller.drain, stream.peek(&mut start))).await?;
    let turn =
        if tls.is_some() { Some(Box::pin(await_handshake(api, &stream, caller)).await?) } else { None };
    let socket = ClientSocket::new(stream, caller.clone(), api.gate.config.lease);
    if let Some((tls, ticket)) = tls.zip(turn) {
        caller.charge(TLS_BYTES);
        let socket = Box::pin(timeout(api.gate.config.request_timeout, TlsSocket::accept(tls, socket)));
        let socket = Box::pin(ticket.begin(socket)).map(|socket| socket?).await?;
        let http2 = socket.is_http2();
        return serve_protocol(api, socket, http2).await;
    }
    serve_protocol(api, socket, start == *b"PRI").await
}

/// Each protocol's future is boxed, so that a connection takes memory only for the one that it uses.
async fn serve_protocol(api: &Arc<Api>, transport: impl Transport, http2: bool) -> io::Result<()> {
    transport.socket().caller().charge(if http2 { HTTP2_BYTES } else { HTTP1_BYTES });
    if http2 {
        Box::pin(http2::serve(api, transport)).await;
        return Ok(());
    }
    Box::pin(http1::serve(api, transport)).await
}
