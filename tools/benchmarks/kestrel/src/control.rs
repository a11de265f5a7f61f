//! The connection between the coordinator and the processes that join a run. It carries load and results.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::now;

const PINGS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    Worker,
    Meter,
    Producer,
}

pub struct Peer {
    stream: TcpStream,
    pub host: IpAddr,
    /// What to add to the joining process's clock to get the coordinator's.
    pub clock_offset: i64,
    /// The most by which that can be wrong: half of the best round trip.
    pub clock_error: i64,
}

impl Peer {
    fn new(stream: TcpStream) -> Result<Peer> {
        stream.set_nodelay(true)?;
        Ok(Peer { host: stream.peer_addr()?.ip(), stream, clock_offset: 0, clock_error: i64::MAX })
    }

    /// Waits for the coordinator, which may start later.
    pub async fn join(coordinator: &str, part: Part) -> Result<Peer> {
        let connect = || async { Ok(TcpStream::connect(coordinator).await?) };
        let stream = sv_testbed::eventually("the coordinator", Duration::from_secs(900), connect).await?;
        let mut peer = Peer::new(stream)?;
        peer.send(&part).await?;
        for _ in 0..PINGS {
            peer.receive::<()>().await?;
            peer.send(&now()).await?;
        }
        peer.clock_offset = peer.receive().await?;
        Ok(peer)
    }

    pub async fn admit(listener: &TcpListener) -> Result<(Part, Peer)> {
        let mut peer = Peer::new(listener.accept().await?.0)?;
        let part = peer.receive().await?;
        for _ in 0..PINGS {
            let sent = now();
            let theirs: i64 = peer.ask(&()).await?;
            let half = (now() - sent) / 2;
            if half < peer.clock_error {
                (peer.clock_error, peer.clock_offset) = (half, sent + half - theirs);
            }
        }
        // On one machine there is one clock.
        if peer.host.is_loopback() {
            (peer.clock_error, peer.clock_offset) = (0, 0);
        }
        let offset = peer.clock_offset;
        peer.send(&offset).await?;
        Ok((part, peer))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; 4])?;
        let length = u32::try_from(frame.len() - 4)?;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        Ok(self.stream.write_all(&frame).await?)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let length = self.stream.read_u32().await.context("a process left the run")?;
        let mut frame = Vec::new();
        (&mut self.stream).take(length.into()).read_to_end(&mut frame).await?;
        postcard::from_bytes(&frame).context("every process of a run must be of the same build")
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<T> {
        self.send(request).await?;
        self.receive().await
    }
}

/// Sends a request to every peer at once, and returns their answers in order.
pub async fn ask_all<T: DeserializeOwned>(peers: &mut [Peer], request: &impl Serialize) -> Result<Vec<T>> {
    futures::future::try_join_all(peers.iter_mut().map(|peer| peer.ask(request))).await
}
