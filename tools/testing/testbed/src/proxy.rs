//! A TCP proxy that does to a link what a bad network does, without needing root.

use std::collections::HashMap;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

use crate::free_port;

/// The shortest time after which Linux sends a lost segment again.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// The default is a healthy link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    /// Nothing reaches the server, not even a close. It all arrives once the link heals.
    pub block_to_server: bool,
    pub block_to_client: bool,
    /// The delay that is added in each direction.
    pub delay: Duration,
    /// The share of writes that wait for a retransmission, which is how programs meet loss through TCP.
    pub loss_percent: u8,
    /// The most that each connection carries in each direction.
    pub bytes_per_second: Option<u32>,
    /// Cuts only the connections that the process with this id has made.
    pub cut_client: Option<u32>,
}

impl Link {
    pub const CUT: Self = Self {
        block_to_server: true,
        block_to_client: true,
        delay: Duration::ZERO,
        loss_percent: 0,
        bytes_per_second: None,
        cut_client: None,
    };
}

/// Forwards a loopback port of its own to another, on the runtime that started it.
pub struct Proxy {
    port: u16,
    server_port: watch::Sender<u16>,
    link: watch::Sender<Link>,
    resets: watch::Sender<()>,
    task: JoinHandle<()>,
}

impl Proxy {
    pub fn start(server_port: u16) -> Result<Self> {
        let port = free_port()?;
        let listener = std::net::TcpListener::bind(("127.0.0.1", port))?;
        listener.set_nonblocking(true)?;
        let (link, resets) = (watch::Sender::default(), watch::Sender::default());
        let server_port = watch::Sender::new(server_port);
        let accepting = accept(
            TcpListener::from_std(listener)?,
            server_port.subscribe(),
            link.subscribe(),
            resets.subscribe(),
        );
        Ok(Self { port, server_port, link, resets, task: tokio::spawn(accepting) })
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    pub fn set(&self, link: Link) {
        self.link.send_replace(link);
    }

    /// Sends new connections to another server, as a change of DNS does. Those that are open stay where they are.
    pub fn redirect(&self, server_port: u16) {
        self.server_port.send_replace(server_port);
    }

    /// Closes every connection, losing what was on its way.
    pub fn reset(&self) {
        self.resets.send_replace(());
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept(
    listener: TcpListener,
    port: watch::Receiver<u16>,
    link: watch::Receiver<Link>,
    mut resets: watch::Receiver<()>,
) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Ok((client, _)) = listener.accept() => drop(connections.spawn(forward(client, *port.borrow(), link.clone()))),
            Ok(()) = resets.changed() => connections.abort_all(),
            Some(_) = connections.join_next() => {}
            else => {}
        }
    }
}

async fn forward(mut client: TcpStream, port: u16, mut link: watch::Receiver<Link>) -> Result<()> {
    link.wait_for(|link| !link.block_to_server && !link.block_to_client).await?;
    let mut server = TcpStream::connect(("127.0.0.1", port)).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ports = [client.peer_addr()?.port(), client.local_addr()?.port()];
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    tokio::try_join!(
        pump(from_client, to_server, link.clone(), ports, |link| link.block_to_server),
        pump(from_server, to_client, link, ports, |link| link.block_to_client),
    )?;
    Ok(())
}

/// Whether the process has the socket from the first of these ports to the second.
fn has_socket(pid: u32, ports: [u16; 2]) -> Result<bool> {
    let ([from, to], sockets) =
        (ports.map(|port| format!(":{port:04X}")), fs::read_to_string("/proc/net/tcp")?);
    let mut sockets = sockets
        .lines()
        .filter(|line| line.contains(&from))
        .map(|line| Vec::from_iter(line.split_whitespace()));
    let socket = sockets.find(|fields| fields[1].ends_with(&from) && fields[2].ends_with(&to));
    let name = format!("socket:[{}]", socket.context("the client has gone")?[9]);
    let mut files = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    Ok(files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target.as_os_str() == &*name)))
}

async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut link: watch::Receiver<Link>,
    ports: [u16; 2],
    blocked: fn(&Link) -> bool,
) -> Result<()> {
    let (sender, mut in_flight) = mpsc::channel(256);
    let conditions = link.clone();
    let read = async move {
        let (mut buffer, random) = (vec![0; 32 << 10], RandomState::new());
        let mut free_at = Instant::now();
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let (link, now) = (*conditions.borrow(), Instant::now());
            let lost = random.hash_one(now) % 100 < link.loss_percent.into();
            free_at = link
                .bytes_per_second
                .map_or(now, |rate| free_at.max(now) + Duration::from_secs(length as u64) / rate);
            let due = free_at + link.delay + if lost { RETRANSMISSION } else { Duration::ZERO };
            sender.send((due, buffer[..length].to_vec())).await?;
        }
        anyhow::Ok(())
    };
    let write = async move {
        let mut owners = HashMap::new();
        while let Some((due, bytes)) = in_flight.recv().await {
            if due > Instant::now() {
                tokio::time::sleep_until(due).await;
            }
            link.wait_for(|link| !blocked(link)).await?;
            while let Some(pid) = { link.borrow_and_update().cut_client } {
                let is_cut = match owners.get(&pid) {
                    Some(is_owner) => *is_owner,
                    None => tokio::task::spawn_blocking(move || has_socket(pid, ports)).await??,
                };
                owners.insert(pid, is_cut);
                if !is_cut {
                    break;
                }
                link.changed().await?;
            }
            to.write_all(&bytes).await?;
        }
        link.wait_for(|link| !blocked(link)).await?;
        Ok(to.shutdown().await?)
    };
    tokio::try_join!(read, write).map(drop)
}
