//! Gives a socket a receive window of a chosen width, without dropping data that the sender was already allowed to send.
//!
//! A clamp limits what is in flight, which is enough across a millisecond or more. Nearer than that,
//! acknowledgements come back too soon, and the window closes only when the buffer is full. So both are set.

use std::io;

use nix::libc::{self, IPPROTO_TCP, SO_BUF_LOCK, SO_RCVLOWAT, SOL_SOCKET, TCP_INFO, TCP_WINDOW_CLAMP};
use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use socket2::Socket;

use super::window::WIDEST_BYTES;

sockopt_impl!(BufferLocks, Both, SOL_SOCKET, SO_BUF_LOCK, usize);
sockopt_impl!(LowWater, SetOnly, SOL_SOCKET, SO_RCVLOWAT, usize);
sockopt_impl!(WindowClamp, SetOnly, IPPROTO_TCP, TCP_WINDOW_CLAMP, usize);
// As far as `tcpi_min_rtt`. Later kernels have more, and cut it to fit.
sockopt_impl!(Info, GetOnly, IPPROTO_TCP, TCP_INFO, [u32; 38]);

/// A window smaller than a segment reopens only on a timer, and some networks have very large segments.
const SEGMENT_BYTES: u32 = 4 << 10;
/// During a read, Linux drops what arrives beyond twice the receive buffer plus this, which it allows by default.
const SEND_BYTES: usize = 208 << 10;

/// Prepares a socket that has yet to connect. Before Linux 5.15 this fails, and changes nothing.
pub fn prepare(socket: &Socket) -> io::Result<()> {
    getsockopt(socket, BufferLocks)?;
    socket.set_tcp_mss(SEGMENT_BYTES)?;
    socket.set_send_buffer_size(SEND_BYTES)?;
    // This makes the window's unit 32 bytes. Each acknowledgement rounds the window up to a whole one.
    Ok(setsockopt(socket, WindowClamp, &WIDEST_BYTES)?)
}

/// The shortest round trip of the last few minutes, in seconds.
pub fn round_trip(socket: &Socket) -> io::Result<f64> {
    let [.., micros] = getsockopt(socket, Info)?;
    Ok(f64::from(micros) / 1e6)
}

/// Sets the window's width. Call it just before a read, since that is when the kernel advertises a new window.
pub fn resize(socket: &Socket, bytes: usize) -> io::Result<()> {
    let current = socket.recv_buffer_size()?;
    // The buffer may be full, so it shrinks by little more than half at a time: see `SEND_BYTES`.
    let wanted = (bytes + bytes / 4).max((current / 2).saturating_sub(SEND_BYTES / 4));
    if wanted < current {
        // Linux doubles this, and locks it. But a small packet is charged several times its length,
        // and a locked buffer drops what overflows, whereas an unlocked one stretches.
        socket.set_recv_buffer_size(wanted / 2)?;
        setsockopt(socket, BufferLocks, &0)?;
    }
    // A low-water mark grows the buffer to hold it, even beyond `net.core.rmem_max`.
    setsockopt(socket, LowWater, &bytes)?;
    setsockopt(socket, LowWater, &1)?;
    Ok(setsockopt(socket, WindowClamp, &bytes)?)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use socket2::{Domain, Type};

    use super::*;

    #[test]
    fn small_messages_wait_at_the_sender_while_the_reader_rests() -> io::Result<()> {
        const BYTES: usize = 60_000;
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let mut reader = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        if prepare(&reader).is_err() {
            return Ok(());
        }
        reader.connect(&listener.local_addr()?.into())?;
        let mut sender = Socket::from(listener.accept()?.0);
        sender.set_tcp_nodelay(true)?;
        sender.set_send_buffer_size(SEND_BYTES)?;
        let (mut input, mut largest) = (vec![0; BYTES], 0);
        for round in 0..10 {
            (0..BYTES / 200).try_for_each(|_| sender.write_all(&[0; 200]))?;
            let mut unread = BYTES;
            while unread > 0 {
                resize(&reader, 16_000)?;
                let count = reader.read(&mut input)?;
                unread -= count;
                // At first the window is as wide as the handshake promised.
                largest = if round < 5 { 0 } else { largest.max(count) };
            }
        }
        assert!(largest < BYTES / 2, "{largest} bytes came at once");
        assert!((1e-6..0.1).contains(&round_trip(&reader)?));
        Ok(())
    }
}
