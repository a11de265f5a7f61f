//! Servers that do nothing but send, and so show the least that a delivery can cost. A line of input starts a round.

use std::convert::Infallible;
use std::io::{BufRead, Write};

use anyhow::Result;
use bytes::Bytes;
use futures::StreamExt;
use tokio::net::TcpListener;
use tokio::sync::watch;

/// As long as the engine's.
fn message() -> String {
    format!(
        "data: {:360}\n\ndata: {{\"headers\":{{\"control\":\"up-to-date\",\"global_last_seen_lsn\":\"1\"}}}}\n\n",
        ""
    )
}

fn announce(port: u16) -> Result<()> {
    let mut output = std::io::stdout();
    Ok(output.write_all(&port.to_be_bytes()).and_then(|()| output.flush())?)
}

/// One thread, and nothing but a write to each socket.
pub fn bare(clients: u32) -> Result<()> {
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    announce(listener.local_addr()?.port())?;
    let (mut sockets, message) = (Vec::new(), message());
    for socket in listener.incoming().take(clients as usize) {
        let mut socket = socket?;
        socket.set_nodelay(true)?;
        socket.write_all(message.as_bytes())?;
        sockets.push(socket);
    }
    for _ in std::io::stdin().lock().lines() {
        sockets.iter_mut().try_for_each(|socket| socket.write_all(message.as_bytes()))?;
    }
    Ok(())
}

/// Every response is the same bytes again whenever it is told.
pub async fn hyper() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    announce(listener.local_addr()?.port())?;
    let (sender, mut rounds) = watch::channel(Bytes::from(message()));
    rounds.mark_changed();
    std::thread::spawn(move || {
        std::io::stdin().lock().lines().for_each(|_| sender.send_modify(|_| {}));
        std::process::exit(0)
    });
    loop {
        let ((socket, _), rounds) = (listener.accept().await?, rounds.clone());
        socket.set_nodelay(true)?;
        let service = hyper::service::service_fn(move |_| {
            let messages = futures::stream::unfold(rounds.clone(), async |mut rounds| {
                rounds.changed().await.ok()?;
                let message = rounds.borrow().clone();
                Some((message, rounds))
            });
            let frames = messages.map(|message| Ok::<_, Infallible>(hyper::body::Frame::data(message)));
            std::future::ready(Ok::<_, Infallible>(hyper::Response::new(http_body_util::StreamBody::new(
                frames,
            ))))
        });
        let socket = hyper_util::rt::TokioIo::new(socket);
        tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(socket, service));
    }
}
