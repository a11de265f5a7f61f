//! A TCP proxy that does to a link what a bad network does, without needing root.

use std::collections::HashMap;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::time::Duration;

use anyhow::{Result, ensure};
use socket2::{Socket, Type};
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

/// Asks sock_diag(7) for that one socket on the loopback. On a busy machine, reading the list of all sockets takes longer
/// than a node waits for a handshake.
fn inode_of([from, to]: [u16; 2]) -> Result<u32> {
    const AF_NETLINK: i32 = 16;
    const NETLINK_SOCK_DIAG: i32 = 4;
    const BY_FAMILY: [u8; 2] = 20u16.to_ne_bytes();
    const IPV4_TCP: [u8; 4] = [2, 6, 0, 0];
    let header = [&72u32.to_ne_bytes()[..], &BY_FAMILY, &1u16.to_ne_bytes(), &[0; 8]].concat();
    let (loopback, ports) =
        ([&[127, 0, 0, 1][..], &[0; 12]].concat(), [from, to].map(u16::to_be_bytes).concat());
    let (any_state, any_device, no_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    let request = [&header[..], &IPV4_TCP, &any_state, &ports, &loopback, &loopback, &any_device, &no_cookie];
    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&request.concat())?;
    // A header and an `inet_diag_msg`, which ends with the inode.
    let mut reply = [0; 88];
    ensure!(kernel.read(&mut reply)? == reply.len() && reply[4..6] == BY_FAMILY, "the client has gone");
    Ok(u32::from_ne_bytes(reply[84..].try_into()?))
}

/// Whether the process has the socket from the first of these ports to the second.
fn has_socket(pid: u32, ports: [u16; 2]) -> Result<bool> {
    let name = format!("socket:[{}]", inode_of(ports)?);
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
