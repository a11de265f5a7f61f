//! What both versions of HTTP need of a connection.

use std::io;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use crate::server::api::Api;
use crate::transport::drain::Drain;
use crate::transport::socket::ClientSocket;

/// The limit on a request's line and headers, and also on what hyper queues for a slow reader.
pub const BUFFER_BYTES: usize = 96 << 10;

pub trait Transport: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    fn socket(&self) -> &ClientSocket;
}

impl Transport for ClientSocket {
    fn socket(&self) -> &ClientSocket {
        self
    }
}

/// Waits for a client's next request to begin. It fails after the request timeout, or at a drain.
pub async fn await_request<T>(
    api: &Api,
    drain: &Drain,
    arrival: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        arrived = timeout(api.gate.config.request_timeout, arrival) => arrived?,
        () = drain.begun() => Err(io::ErrorKind::Interrupted.into()),
    }
}
