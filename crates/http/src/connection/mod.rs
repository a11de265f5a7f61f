//! One connection: TLS or not, then HTTP/1.1 or HTTP/2.

mod http1;
mod http2;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

use crate::Tls;
use crate::api::Api;
use crate::socket::Leased;

/// Bounds both a request's head and what hyper queues for a slow reader.
const BUFFER_BYTES: usize = 96 << 10;
/// All that a connection beyond the limit gets, which is time for a 503 or a health check.
const CROWDED_TIME: Duration = Duration::from_secs(2);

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

/// Errors are the client's own business, and are not logged: they can hold a URL, and so the secret.
pub async fn serve(api: Arc<Api>, tls: Option<Tls>, stream: TcpStream, crowded: bool) {
    if crowded {
        _ = Box::pin(timeout(CROWDED_TIME, negotiate(&api, tls, stream, true))).await;
    } else {
        _ = negotiate(&api, tls, stream, false).await;
    }
}

async fn negotiate(api: &Arc<Api>, tls: Option<Tls>, stream: TcpStream, crowded: bool) -> io::Result<()> {
    let (patience, lease) = (api.config.request_timeout, api.config.lease);
    if let Some(Tls(acceptor)) = tls {
        let stream = Box::pin(timeout(patience, acceptor.accept(Leased::new(stream, lease))));
        let stream = stream.map(|stream| stream?.map(Box::new)).await?;
        let http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        return speak(api, stream, http2, crowded).await;
    }
    let mut start = [0; 3];
    Box::pin(patiently(api, stream.peek(&mut start))).await?;
    speak(api, Leased::new(stream, lease), start == *b"PRI", crowded).await
}

/// Each stage is boxed, so that a connection pays only for the one that it is in.
async fn speak(api: &Arc<Api>, transport: impl Transport, http2: bool, crowded: bool) -> io::Result<()> {
    if http2 {
        Box::pin(http2::speak(api, transport, crowded)).await;
        return Ok(());
    }
    Box::pin(http1::speak(api, transport, crowded)).await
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
