//! Serves one connection: a TLS handshake if the node has a certificate, and then HTTP/1 or HTTP/2.

mod frames;
mod http1;
mod http2;
mod tls;

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;

use self::tls::TlsSocket;
use crate::Tls;
use crate::server::api::Api;
use crate::transport::callers::Caller;
use crate::transport::socket::ClientSocket;

/// The limit on a request's line and headers, and also on what hyper queues for a slow reader.
const BUFFER_BYTES: usize = 96 << 10;
/// What an anonymous connection is charged for the fixed buffers of each protocol.
const TLS_BYTES: usize = 12 << 10;
const HTTP1_BYTES: usize = 24 << 10;
const HTTP2_BYTES: usize = 40 << 10;

trait Transport: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    fn socket(&self) -> &ClientSocket;
}

impl Transport for ClientSocket {
    fn socket(&self) -> &ClientSocket {
        self
    }
}

pub async fn serve(
    api: &Arc<Api>,
    tls: Option<Tls>,
    stream: TcpStream,
    caller: &Arc<Caller>,
) -> io::Result<()> {
    let mut start = [0; 3];
    Box::pin(await_request(api, stream.peek(&mut start))).await?;
    let socket = ClientSocket::new(stream, caller.clone(), api.config.lease);
    if let Some(Tls(acceptor)) = tls {
        caller.charge(TLS_BYTES);
        let stream = Box::pin(timeout(api.config.request_timeout, acceptor.accept(socket)));
        let stream = stream.map(|stream| stream?.map(Box::new)).await?;
        let http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        return serve_protocol(api, TlsSocket(stream), http2).await;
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

/// Waits for a client's next request to begin. It fails after the request timeout, or when the node drains.
async fn await_request<T>(api: &Api, arrival: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::select! {
        biased;
        arrived = timeout(api.config.request_timeout, arrival) => arrived?,
        () = draining(api) => Err(io::ErrorKind::Interrupted.into()),
    }
}

async fn draining(api: &Api) {
    _ = api.draining.subscribe().wait_for(|draining| *draining).await;
}
