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
    fn is_blocked(&self) -> bool;
}

impl Transport for Leased {
    fn is_blocked(&self) -> bool {
        Leased::is_blocked(self)
    }
}

impl Transport for Box<TlsStream<Leased>> {
    fn is_blocked(&self) -> bool {
        self.get_ref().0.is_blocked()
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
    tokio::select! {
        peeked = Box::pin(timeout(patience, stream.peek(&mut start))) => peeked??,
        () = Box::pin(draining(api)) => return Ok(()),
    };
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

async fn draining(api: &Api) {
    _ = api.draining.subscribe().wait_for(|draining| *draining).await;
}
