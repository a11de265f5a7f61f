//! Gives a socket a receive window of a chosen width, on Linux 5.15 or later.

use std::io;

use nix::libc::{self, IPPROTO_TCP, SO_BUF_LOCK, SO_RCVLOWAT, SOL_SOCKET, TCP_WINDOW_CLAMP};
use nix::sys::socket::setsockopt;
use nix::{setsockopt_impl, sockopt_impl};
use socket2::Socket;

use super::window::WIDEST_BYTES;

pub fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

sockopt_impl!(BufferLocks, SetOnly, SOL_SOCKET, SO_BUF_LOCK, usize);
sockopt_impl!(LowWater, SetOnly, SOL_SOCKET, SO_RCVLOWAT, usize);
sockopt_impl!(WindowClamp, SetOnly, IPPROTO_TCP, TCP_WINDOW_CLAMP, usize);

/// A window smaller than a segment reopens only on a timer, and some networks have very large segments.
const SEGMENT_BYTES: u32 = 4 << 10;
/// Half of the send buffer is added to the room for packets that arrive while a read is under way.
/// Linux allows this much by default.
const SEND_BYTES: usize = 208 << 10;

/// For a socket that has yet to connect. It fails, with nothing changed, on an older kernel.
pub fn prepare(socket: &Socket) -> io::Result<()> {
    setsockopt(socket, BufferLocks, &0)?;
    socket.set_tcp_mss(SEGMENT_BYTES)?;
    socket.set_send_buffer_size(SEND_BYTES)?;
    // This fixes the window's unit at 64 bytes. Each acknowledgement rounds the window up to a whole unit,
    // so with the usual 1 KB small messages would never close it.
    Ok(setsockopt(socket, WindowClamp, &WIDEST_BYTES)?)
}

/// Takes effect with the next read.
pub fn resize(socket: &Socket, bytes: usize, after: bool) -> io::Result<()> {
    // The window closes once the buffer is full. This is the only way to shrink that, and Linux doubles it.
    let current = socket.recv_buffer_size()?;
    let mode = knob("MODE", 0.0);
    if after && mode == 0.0 {
        return Ok(());
    }
    let least = (current / 2).saturating_sub(SEND_BYTES / 4);
    let room = (bytes as f64 * knob("SLACK", 1.25)) as usize;
    let size = if mode == 0.0 {
        room.max(least)
    } else if after {
        room
    } else if mode == 1.0 && current > 3 * bytes {
        room.max(least).max(current / 4)
    } else {
        current
    };
    if size < current {
        socket.set_recv_buffer_size(size / 2)?;
        setsockopt(socket, BufferLocks, &0)?;
    }
    // A low-water mark makes the buffer large enough to hold it, even beyond `net.core.rmem_max`.
    setsockopt(socket, LowWater, &((bytes as f64 * knob("ROOM", 1.0)) as usize))?;
    setsockopt(socket, LowWater, &1)?;
    // A buffer that has stretched must not widen the window.
    Ok(setsockopt(socket, WindowClamp, &bytes)?)
}
