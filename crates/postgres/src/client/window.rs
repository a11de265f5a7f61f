//! Keeps the stream's TCP window just too narrow.

use std::io;

use nix::libc::{self, IPPROTO_TCP, SO_BUF_LOCK, SO_RCVLOWAT, SOL_SOCKET, TCP_WINDOW_CLAMP};
use nix::sys::socket::setsockopt;
use nix::{setsockopt_impl, sockopt_impl};
use socket2::{SockRef, Socket};
use tokio::net::TcpSocket;
use tokio::time::Instant;

sockopt_impl!(BufferLocks, SetOnly, SOL_SOCKET, SO_BUF_LOCK, usize);
sockopt_impl!(LowWater, SetOnly, SOL_SOCKET, SO_RCVLOWAT, usize);
sockopt_impl!(Clamp, SetOnly, IPPROTO_TCP, TCP_WINDOW_CLAMP, usize);

const SEGMENT_BYTES: u32 = 4 << 10;

pub fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

pub struct Window {
    socket: Socket,
    origin: Instant,
    transit: f64,
    probed: f64,
    sent: f64,
    bytes: f64,
    seconds: f64,
    pub knobs: [f64; 7],
    pub size: std::sync::Arc<std::sync::atomic::AtomicUsize>,
    after: bool,
    excess: f64,
}

impl Window {
    pub fn new(socket: &TcpSocket) -> io::Result<Window> {
        let socket = SockRef::from(socket).try_clone()?;
        socket.set_tcp_mss(knob("MSS", SEGMENT_BYTES.into()) as u32)?;
        let knobs = [
            ("HOW", 0.0),
            ("GAIN", 0.5),
            ("LEAST", 16e3),
            ("MEMORY", 0.05),
            ("TRACE", 0.0),
            ("PROBE", 0.01),
            ("WAIT", 0.0),
        ];
        let knobs = knobs.map(|(name, default)| knob(name, default));
        if [2.0, 5.0, 6.0].contains(&knobs[0]) {
            socket.set_recv_buffer_size(4 << 20)?;
        }
        setsockopt(&socket, Clamp, &(knob("WIDEST", 4e6) as usize))?;
        if knob("SNDBUF", 0.0) > 0.0 {
            socket.set_send_buffer_size(4 << 20)?;
        }
        let origin = Instant::now();
        Ok(Window {
            socket,
            origin,
            transit: f64::INFINITY,
            probed: 0.0,
            sent: 0.0,
            bytes: 0.0,
            seconds: 0.0,
            knobs,
            excess: 0.0,
            size: Default::default(),
            after: knob("BEFORE", 0.0) != 1.0,
        })
    }

    pub fn observe(&mut self, bytes: usize, sent: f64) -> io::Result<()> {
        let [how, gain, least, memory, trace, probe, wait] = self.knobs;
        let now = self.origin.elapsed().as_secs_f64();
        let passed = (sent - std::mem::replace(&mut self.sent, sent)).clamp(0.0, memory);
        let kept = 1.0 - passed / memory;
        (self.bytes, self.seconds) = (self.bytes * kept + bytes as f64, self.seconds * kept + passed);
        let rate = self.bytes / self.seconds.max(0.001);
        if now > self.probed + 1.0 {
            (self.probed, self.transit) = (now, self.transit + 0.0005);
        }
        self.transit = self.transit.min(now - sent);
        let age = now - sent - self.transit;
        let extra = if now < self.probed + 0.005 { probe } else { 0.0 };
        let size = (rate * (gain * (age - wait) + extra)).clamp(least, 4e6) as usize;
        self.excess = (self.excess / 2.0).max(rate * (gain * (age - wait) + extra));
        if self.excess < 64.0 {
            self.excess = 2048.0;
        }
        let size = if how == 5.0 { (least + self.excess).min(4e6) as usize } else { size };
        if trace > 0.0 {
            eprintln!(
                "{:.1} got {bytes} age {:.1} rate {:.1} size {size} buffer {}",
                now * 1e3,
                age * 1e3,
                rate / 1e6,
                self.socket.recv_buffer_size()?
            );
        }
        self.size.store(size, std::sync::atomic::Ordering::Relaxed);
        if self.after {
            apply(&self.socket, how, if how == 6.0 { size - 1024 } else { size })?;
        }
        Ok(())
    }
}

pub fn apply(socket: &Socket, how: f64, size: usize) -> io::Result<()> {
    {
        match how as u8 {
            0 => {
                socket.set_recv_buffer_size(size / 2)?;
                setsockopt(socket, BufferLocks, &0)?;
                setsockopt(socket, LowWater, &size)?;
                setsockopt(socket, LowWater, &1)?;
            }
            1 => socket.set_recv_buffer_size(size * 2 / 3)?,
            2 | 5 | 6 => setsockopt(socket, Clamp, &size)?,
            3 => {
                socket.set_recv_buffer_size(size * 2 / 3)?;
                setsockopt(socket, BufferLocks, &0)?;
            }
            4 => {
                socket.set_recv_buffer_size(size / 2)?;
                setsockopt(socket, BufferLocks, &0)?;
                setsockopt(socket, LowWater, &size)?;
                setsockopt(socket, LowWater, &1)?;
                setsockopt(socket, Clamp, &size)?;
            }
            _ => {}
        }
        Ok(())
    }
}
