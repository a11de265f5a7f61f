//! One connection: TLS or not, then HTTP/1.1 or HTTP/2.

mod frames;
mod http1;
mod http2;

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

use crate::Tls;
use crate::api::Api;
use crate::callers::Caller;
use crate::socket::Leased;

/// Bounds both a request's head and what hyper queues for a slow reader.
const BUFFER_BYTES: usize = 96 << 10;
/// What an anonymous connection is charged for the fixed buffers of each protocol.
const TLS_BYTES: usize = 12 << 10;
const HTTP1_BYTES: usize = 24 << 10;
const HTTP2_BYTES: usize = 40 << 10;

trait Transport: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    fn socket(&self) -> &Leased;
}

impl Transport for Leased {
    fn socket(&self) -> &Leased {
        self
    }
}

impl Transport for Box<TlsStream<Leased>> {
    fn socket(&self) -> &Leased {
        self.get_ref().0
    }
}

pub async fn serve(
    api: &Arc<Api>,
    tls: Option<Tls>,
    stream: TcpStream,
    caller: &Arc<Caller>,
) -> io::Result<()> {
    let mut start = [0; 3];
    Box::pin(patiently(api, stream.peek(&mut start))).await?;
    let socket = Leased::new(stream, caller.clone(), api.config.lease);
    if let Some(Tls(acceptor)) = tls {
        caller.charge(TLS_BYTES);
        let stream = Box::pin(timeout(api.config.request_timeout, acceptor.accept(socket)));
        let stream = stream.map(|stream| stream?.map(Box::new)).await?;
        let http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        return speak(api, stream, http2).await;
    }
    speak(api, socket, start == *b"PRI").await
}

/// Each stage is boxed, so that a connection pays only for the one that it is in.
async fn speak(api: &Arc<Api>, transport: impl Transport, http2: bool) -> io::Result<()> {
    transport.socket().caller().charge(if http2 { HTTP2_BYTES } else { HTTP1_BYTES });
    if http2 {
        Box::pin(http2::speak(api, transport)).await;
        return Ok(());
    }
    Box::pin(http1::speak(api, transport)).await
}

/// Waits for a client that is between requests, though not for ever, nor through a drain.
async fn patiently<T>(api: &Api, arrival: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::select! {
        biased;
        arrived = timeout(api.config.request_timeout, arrival) => arrived?,
        () = draining(api) => Err(io::ErrorKind::Interrupted.into()),
    }
}

async fn draining(api: &Api) {
    _ = api.draining.subscribe().wait_for(|draining| *draining).await;
}
