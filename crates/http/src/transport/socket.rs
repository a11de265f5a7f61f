//! Sockets and TLS. A client that stops reading holds little memory, and is soon disconnected.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Sleep, sleep};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use ureq::tls::{RootCerts, TlsConfig};

use crate::transport::callers::Caller;

/// The backlog has room for all the clients of a node that has just failed. The kernel caps it at `somaxconn`.
const BACKLOG: i32 = 32_768;
/// The kernel keeps 8 bytes for every descriptor below the listener's.
const HIGHEST_DESCRIPTOR: u64 = 1 << 18;
/// An anonymous connection is read this much at a time. Hyper reads a body ahead of whoever handles it, and the caller
/// would be closed for the memory that longer reads take while its credentials are being checked.
pub const ANONYMOUS_READ_BYTES: usize = 4096;

/// Binds the listener. Accepted sockets inherit its options.
pub fn listen(address: SocketAddr, lease: Duration) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // Linux closes a killed process's files from the highest down. If the listener went last, the clients that were cut off
    // first would fill its backlog again, and wait a second for an answer that never comes.
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(HIGHEST_DESCRIPTOR);
    let socket = Socket::from(fcntl_dupfd_cloexec(socket, (limit - limit / 64) as i32)?);
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_nonblocking(true)?;
    // By default the kernel queues megabytes for a stalled client before a write blocks, and keeps them for
    // many minutes. These options only tune that: `ClientSocket` enforces the lease on systems that lack them.
    #[cfg(target_os = "linux")]
    {
        _ = socket.set_tcp_notsent_lowat(128 << 10);
        _ = socket.set_tcp_user_timeout(Some(lease));
    }
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    TcpListener::from_std(socket.into())
}

pub fn stalled() -> metrics::Counter {
    metrics::counter!("sharedview_evictions_total", "reason" => "stalled")
}

/// A socket whose writes fail once they have been blocked for a lease. It charges its caller for what it reads.
pub struct ClientSocket {
    stream: TcpStream,
    caller: Arc<Caller>,
    lease: Duration,
    /// Only a blocked socket has a timer.
    blocked: Option<Pin<Box<Sleep>>>,
}

impl ClientSocket {
    pub fn new(stream: TcpStream, caller: Arc<Caller>, lease: Duration) -> ClientSocket {
        ClientSocket { stream, caller, lease, blocked: None }
    }

    pub fn stream(&self) -> &TcpStream {
        &self.stream
    }

    pub fn caller(&self) -> &Arc<Caller> {
        &self.caller
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked.is_some()
    }

    /// Chooses whether closing the socket resets the connection, or sends what is queued and ends it cleanly.
    pub fn reset_on_close(&self, reset: bool) -> io::Result<()> {
        socket2::SockRef::from(&self.stream).set_linger(reset.then_some(Duration::ZERO))
    }

    fn watch(&mut self, cx: &mut Context<'_>, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if written.is_ready() {
            // An anonymous HTTP/2 connection is not read while it is blocked, and can now be read again.
            if self.blocked.take().is_some() && self.caller.is_anonymous() {
                cx.waker().wake_by_ref();
            }
            return written.map_err(count_stall);
        }
        ready!(self.blocked.get_or_insert_with(|| Box::pin(sleep(self.lease))).as_mut().poll(cx));
        // A reset frees what the kernel has queued.
        _ = self.reset_on_close(true);
        Poll::Ready(Err(count_stall(io::ErrorKind::TimedOut.into())))
    }
}

/// Counts a stalled client. The kernel's own timeout may fire before ours, and then fails a read or a write.
fn count_stall(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::TimedOut {
        stalled().increment(1);
    }
    error
}

impl AsyncRead for ClientSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.caller.is_anonymous() {
            return Pin::new(&mut self.stream).poll_read(cx, into).map_err(count_stall);
        }
        let mut part = ReadBuf::new(into.initialize_unfilled_to(into.remaining().min(ANONYMOUS_READ_BYTES)));
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut part)).map_err(count_stall)?;
        let length = part.filled().len();
        into.advance(length);
        self.caller.charge_for_input(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.watch(cx, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // `send` skips the kernel's checks for files, which `writev` makes.
        let written = match slices {
            [only] => Pin::new(&mut self.stream).poll_write(cx, only),
            _ => Pin::new(&mut self.stream).poll_write_vectored(cx, slices),
        };
        self.watch(cx, written)
    }

    /// Otherwise hyper would copy bodies into a buffer of its own, which it never shrinks.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

/// For the requests that the engine makes itself. They trust the system's authorities.
pub fn client_tls() -> TlsConfig {
    let config = TlsConfig::builder().root_certs(RootCerts::PlatformVerifier);
    config.unversioned_rustls_crypto_provider(crypto()).build()
}

fn crypto() -> Arc<crypto::CryptoProvider> {
    Arc::new(crypto::aws_lc_rs::default_provider())
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use {path} for TLS: {reason}")]
pub struct TlsError {
    path: String,
    reason: String,
}

#[derive(Clone)]
pub struct Tls(pub(crate) Arc<ServerConfig>);

impl Tls {
    /// Loads a certificate chain and its private key, both in PEM.
    pub fn load(certificate: &Path, key: &Path) -> Result<Tls, TlsError> {
        fn about<E: ToString>(path: &Path) -> impl Fn(E) -> TlsError {
            |error| TlsError { path: path.display().to_string(), reason: error.to_string() }
        }
        let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
        let chain: Vec<_> = chain.map_err(about(certificate))?;
        if chain.is_empty() {
            return Err(about(certificate)("it has no certificate in PEM: convert it with `openssl x509`"));
        }
        let advice = |error| {
            format!(
                "{error}. It must be a private key in PEM with no password: convert it with `openssl pkey`"
            )
        };
        let private_key = PrivateKeyDer::from_pem_file(key).map_err(advice).map_err(about(key))?;
        let mut config = ServerConfig::builder_with_provider(crypto())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private_key))
            .map_err(about(certificate))?;
        // By default only the last 256 sessions can be resumed.
        config.ticketer = crypto::aws_lc_rs::Ticketer::new().map_err(about(certificate))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Tls(Arc::new(config)))
    }
}

#[tokio::test]
async fn the_listener_has_a_higher_descriptor_than_its_connections() {
    use std::os::fd::AsRawFd;

    let listener = listen(([127, 0, 0, 1], 0).into(), Duration::from_secs(60)).unwrap();
    let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    assert!(listener.accept().await.unwrap().0.as_raw_fd() < listener.as_raw_fd());
}
