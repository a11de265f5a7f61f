//! The connection between the coordinator and the processes that join a run. It carries load and results.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::now;

const PINGS: usize = 20;
/// See [`Peer::watch_host`].
const SILENCE: Duration = Duration::from_secs(10);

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
    joined_at: i64,
}

/// How far a process's clock has fallen behind the coordinator's since it joined. Virtual machines that nobody keeps
/// in step drift by a millisecond a minute, at a steady rate.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Drift {
    from: i64,
    to: i64,
    pub micros: i64,
}

impl Drift {
    /// Corrects a time to which the process has already added its [`Peer::clock_offset`].
    pub fn correct(self, at: i64) -> i64 {
        at + (at - self.from) * self.micros / (self.to - self.from).max(1)
    }
}

impl Peer {
    fn new(stream: TcpStream) -> Result<Peer> {
        stream.set_nodelay(true)?;
        Ok(Peer { host: stream.peer_addr()?.ip(), stream, clock_offset: 0, clock_error: 0, joined_at: now() })
    }

    /// Makes the connection fail if the other machine stops acknowledging packets. A process that is only slow is waited for.
    pub fn watch_host(&self) -> Result<()> {
        let (socket, second) = (SockRef::from(&self.stream), Duration::from_secs(1));
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second))?;
        Ok(socket.set_tcp_user_timeout(Some(SILENCE))?)
    }

    /// Whether [`Peer::receive`] would find something, or fail.
    pub fn has_message(&self) -> bool {
        self.stream.peek(&mut [0]).now_or_never().is_some()
    }

    /// Waits for the coordinator, which may start later.
    pub async fn join(coordinator: &str, part: Part) -> Result<Peer> {
        let connect = || async { Ok(TcpStream::connect(coordinator).await?) };
        let stream = sv_testbed::eventually("the coordinator", Duration::from_secs(900), connect).await?;
        let mut peer = Peer::new(stream)?;
        peer.send(&part).await?;
        peer.tell_time().await?;
        peer.clock_offset = peer.receive().await?;
        Ok(peer)
    }

    pub async fn admit(listener: &TcpListener) -> Result<(Part, Peer)> {
        let mut peer = Peer::new(listener.accept().await?.0)?;
        let part = peer.receive().await?;
        let (error, offset) = peer.compare_clocks().await?;
        (peer.clock_error, peer.clock_offset) = (error, offset);
        peer.send(&offset).await?;
        Ok((part, peer))
    }

    /// The other end of `Peer::compare_clocks`.
    pub async fn tell_time(&mut self) -> Result<()> {
        for _ in 0..PINGS {
            self.receive::<()>().await?;
            self.send(&now()).await?;
        }
        Ok(())
    }

    /// Returns the clock's error and offset.
    async fn compare_clocks(&mut self) -> Result<(i64, i64)> {
        let mut best = (i64::MAX, 0);
        for _ in 0..PINGS {
            let sent = now();
            let theirs: i64 = self.ask(&()).await?;
            let half = (now() - sent) / 2;
            best = best.min((half, sent + half - theirs));
        }
        // On one machine there is one clock.
        Ok(if self.host.is_loopback() { (0, 0) } else { best })
    }

    /// Compares the clocks again. The other end must be in [`Peer::tell_time`].
    pub async fn measure_drift(&mut self) -> Result<Drift> {
        let (error, offset) = self.compare_clocks().await?;
        self.clock_error = self.clock_error.max(error);
        Ok(Drift { from: self.joined_at, to: now(), micros: offset - self.clock_offset })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drift_is_spread_evenly_over_the_run() {
        let drift = Drift { from: 1_000_000, to: 3_000_000, micros: -40 };
        assert_eq!(
            [1_000_000, 2_000_000, 3_000_000].map(|at| drift.correct(at)),
            [1_000_000, 1_999_980, 2_999_960]
        );
    }
}
