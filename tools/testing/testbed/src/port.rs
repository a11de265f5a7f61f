use std::fs::File;
use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, bail};
use tokio::net::TcpSocket;

use crate::install;

/// A loopback port that stays reserved for this process until it exits.
///
/// It lies below the kernel's ephemeral range and is locked against other test processes, so that a server
/// which is killed finds its port still free when it restarts.
pub fn free_port() -> Result<u16> {
    let locks = install::cache_dir()?.join("ports");
    std::fs::create_dir_all(&locks)?;
    let random = RandomState::new();
    for attempt in 0..10_000 {
        let port = 12_000 + (random.hash_one(attempt) % 18_000) as u16;
        let lock = File::create(locks.join(port.to_string()))?;
        if lock.try_lock().is_ok() && is_free(port)? {
            std::mem::forget(lock);
            return Ok(port);
        }
    }
    bail!("no free port on loopback")
}

/// It binds but does not listen. A child that another thread is starting has a copy of the socket for a
/// moment, and one that listened would keep the port's server from starting.
fn is_free(port: u16) -> Result<bool> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    Ok(socket.bind(([127, 0, 0, 1], port).into()).is_ok())
}
