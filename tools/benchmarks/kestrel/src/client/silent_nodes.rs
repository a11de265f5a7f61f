//! What a load balancer does about a node that answers no health check: it closes the connections to it, and opens no more.

use std::cell::RefCell;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use nix::sys::socket::{Shutdown, SockaddrStorage, getpeername, shutdown};

thread_local! {
    /// A worker has one thread.
    static SILENT: RefCell<Vec<SocketAddr>> = const { RefCell::new(Vec::new()) };
}

/// It looks through the process's sockets, so that clients pay nothing for being ready to be cut off.
pub fn give_up(nodes: Vec<SocketAddr>) -> Result<()> {
    let addresses = Vec::from_iter(nodes.iter().map(|node| SockaddrStorage::from(*node)));
    for entry in std::fs::read_dir("/proc/self/fd")? {
        let descriptor = entry?.file_name().to_string_lossy().parse()?;
        if getpeername(descriptor).is_ok_and(|peer| addresses.contains(&peer)) {
            _ = shutdown(descriptor, Shutdown::Both);
        }
    }
    SILENT.set(nodes);
    Ok(())
}

pub fn check(node: SocketAddr) -> Result<()> {
    ensure!(!SILENT.with_borrow(|silent| silent.contains(&node)), "the node answers no health check");
    Ok(())
}
