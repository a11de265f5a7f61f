//! `buffer` on systems other than Linux, where the window is left to the kernel.

use std::io;

use socket2::Socket;

pub fn prepare(_: &Socket) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn round_trip(_: &Socket) -> io::Result<f64> {
    Ok(0.0)
}

pub fn resize(_: &Socket, _: usize) -> io::Result<()> {
    Ok(())
}
