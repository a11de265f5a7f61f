//! Opens a TCP connection that cannot wait for ever on a host that has vanished.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

/// How long an address has to itself before the next is tried too, as in RFC 8305. One that drops packets, such as
/// an IPv6 address behind a firewall, would otherwise use up the time of every attempt to connect.
const HEAD_START: Duration = Duration::from_millis(250);
/// Some statements may be silent for any time, such as the one that creates the slot. Only the kernel's probes
/// show that their server is gone.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(5))
    .with_retries(4);

/// Connects to whichever address answers first. `prepare` is given each socket before it connects.
pub async fn any<T>(
    addresses: impl Iterator<Item = SocketAddr>,
    prepare: impl Fn(&SockRef<'_>) -> T,
) -> io::Result<(TcpStream, T)> {
    let connect = async |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        let prepared = prepare(&SockRef::from(&socket));
        Ok((socket.connect(address).await?, prepared))
    };
    let (mut addresses, mut attempts) = (addresses.peekable(), FuturesUnordered::new());
    let mut error = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        attempts.extend(addresses.next().map(&connect));
        tokio::select! {
            outcome = attempts.next() => match outcome {
                Some(Ok(connected)) => return Ok(connected),
                Some(Err(failure)) => error = failure,
                None => return Err(error),
            },
            () = sleep(HEAD_START), if addresses.peek().is_some() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // A listener whose queue is full drops further attempts to connect.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (silent, mut queued) = (silent.listen(1).unwrap(), Vec::new());
        let silent = silent.local_addr().unwrap();
        while let Ok(connected) = timeout(HEAD_START, TcpStream::connect(silent)).await {
            queued.push(connected);
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (refusing, good) = (SocketAddr::from(([127, 0, 0, 1], 1)), listener.local_addr().unwrap());

        let connected = timeout(Duration::from_secs(10), any([silent, refusing, good].into_iter(), |_| ()));
        let (stream, ()) = connected.await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), good);
        assert!(SockRef::from(&stream).keepalive().unwrap());
        let refused = any([refusing].into_iter(), |_| ()).await.unwrap_err();
        assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
    }
}
