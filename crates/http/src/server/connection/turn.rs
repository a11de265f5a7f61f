//! A connection's wait for its TLS handshake, which costs as much as thirty writes to other clients.

use std::io;

use sv_serve::{Need, Ticket};
use tokio::net::TcpStream;

use super::shared::await_request;
use crate::server::api::Api;
use crate::transport::callers::Caller;

/// Fails as soon as the client has given up, so that no handshake is made for nobody.
pub async fn await_handshake(api: &Api, stream: &TcpStream, caller: &Caller) -> io::Result<Box<Ticket>> {
    let _uncounted = caller.wait_outside();
    let turn = async {
        tokio::select! {
            biased;
            () = hang_up(stream) => Err(io::ErrorKind::ConnectionAborted.into()),
            ticket = api.gate.arrivals.enter(Need::Opening, 1) => Ok(Box::new(ticket)),
        }
    };
    await_request(api, &caller.drain, turn).await
}

/// The socket is readable all along. The wait for urgent data also ends when the other side closes.
#[cfg(target_os = "linux")]
async fn hang_up(stream: &TcpStream) {
    _ = stream.ready(tokio::io::Interest::PRIORITY).await;
}

#[cfg(not(target_os = "linux"))]
async fn hang_up(_: &TcpStream) {
    std::future::pending().await
}
