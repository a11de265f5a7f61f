//! How two nodes agree on a version, and prove to each other that they know the secret without sending it.
//!
//! Each sends a hello with a fresh nonce, and then a keyed hash of both hellos. The caller proves itself first, so an
//! attacker who connects learns nothing from which to guess the secret. Under TLS the proofs also cover the session's
//! keys, so they cannot be relayed.

use std::io::{self, Error, ErrorKind};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use sv_ports::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::wire::{Secret, VERSION};

const MAGIC: &[u8; 6] = b"svpeer";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-sharedview-peer";
const TWIN_PATIENCE: Duration = Duration::from_secs(2);
/// Every nonce of this process ends with these bytes, so that it can tell when it has called itself.
static NONCE_END: LazyLock<[u8; 4]> = LazyLock::new(rand::random);

/// `MAGIC`, the oldest and the newest version that the sender speaks, its id and a nonce. This layout must never
/// change.
type Hello = [u8; 6 + 2 + 8 + 16];
/// Keying material that ties the proofs to a TLS session. It is all zeros without TLS.
type Binding = [u8; 32];

pub(super) trait PeerSocket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> PeerSocket for T {}

#[derive(Clone)]
pub struct PeerTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl PeerTls {
    /// Loads PEM files. A node's certificate must name the host that it advertises.
    pub fn load(certificate: &Path, key: &Path, authority: &Path) -> io::Result<PeerTls> {
        let unreadable =
            |path: &Path, error: String| Error::other(format!("cannot read {}: {error}", path.display()));
        let certificates = |path: &Path| {
            let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            let all =
                Some(all.map_err(|error| unreadable(path, error.to_string()))?).filter(|all| !all.is_empty());
            all.ok_or_else(|| {
                unreadable(path, "it holds no certificate in PEM: convert it with `openssl x509`".into())
            })
        };
        let key = PrivateKeyDer::from_pem_file(key).map_err(|error| {
            unreadable(
                key,
                format!("{error}. It must be in PEM with no password: convert it with `openssl pkey`"),
            )
        })?;
        let mut roots = RootCertStore::empty();
        if roots.add_parsable_certificates(certificates(authority)?).0 == 0 {
            return Err(Error::other(format!("{} holds no certificate", authority.display())));
        }
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let server =
            ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
        let server = server.map_err(Error::other)?.with_no_client_auth();
        let server = server.with_single_cert(certificates(certificate)?, key).map_err(Error::other)?;
        let client = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let client = client.map_err(Error::other)?.with_root_certificates(roots).with_no_client_auth();
        Ok(PeerTls { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }
}

pub(super) async fn within<T>(
    patience: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    timeout(patience, step).await.map_err(|_| Error::new(ErrorKind::TimedOut, "connecting timed out"))?
}

pub(super) async fn connect(address: &str, patience: Duration) -> io::Result<TcpStream> {
    let tcp = within(patience, TcpStream::connect(address)).await?;
    tcp.set_nodelay(true)?;
    Ok(tcp)
}

fn hung_up(guess: &str) -> Error {
    Error::new(ErrorKind::UnexpectedEof, format!("it hung up, and {guess}"))
}

/// Who this node is, and how it proves that it belongs.
#[derive(Clone)]
pub struct Credentials {
    pub id: NodeId,
    pub secret: Secret,
    pub tls: Option<PeerTls>,
}

impl Credentials {
    /// It takes up to four round trips, and `patience` is for each.
    pub(super) async fn dial(
        &self,
        address: &str,
        expected: NodeId,
        patience: Duration,
    ) -> io::Result<Box<dyn PeerSocket>> {
        Ok(self.call(address, expected, patience).await?.0)
    }

    /// Whether another process answers with this node's id. A node's former address may still lead to the node itself.
    pub async fn finds_twin(&self, address: &str) -> bool {
        self.call(address, self.id, TWIN_PATIENCE).await.is_ok_and(|(_, hello)| !hello.ends_with(&*NONCE_END))
    }

    async fn call(
        &self,
        address: &str,
        expected: NodeId,
        patience: Duration,
    ) -> io::Result<(Box<dyn PeerSocket>, Hello)> {
        self.introduce(connect(address, patience).await?, address, expected, patience).await
    }

    /// The caller's side of the handshake, over any connection to that address.
    pub(super) async fn introduce(
        &self,
        tcp: impl PeerSocket + 'static,
        address: &str,
        expected: NodeId,
        patience: Duration,
    ) -> io::Result<(Box<dyn PeerSocket>, Hello)> {
        let (mut socket, binding): (Box<dyn PeerSocket>, _) = match &self.tls {
            None => (Box::new(tcp), Binding::default()),
            Some(tls) => {
                let host =
                    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
                let name = ServerName::try_from(host.to_owned()).map_err(Error::other)?;
                let stream = within(patience, tls.connector.connect(name, tcp)).await?;
                let binding = stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None);
                (Box::new(stream), binding.map_err(Error::other)?)
            }
        };
        let (id, hellos) = within(patience, self.greet(&mut socket)).await?;
        if id != expected {
            return Err(Error::other("another node now listens at that address"));
        }
        let transcript = [&hellos[0][..], &hellos[1], &binding].concat();
        self.prove(&mut socket, b"caller", &transcript).await?;
        within(patience, self.check(&mut socket, b"callee", &transcript)).await?;
        Ok((socket, hellos[1]))
    }

    pub(super) async fn admit(&self, tcp: TcpStream) -> io::Result<Box<dyn PeerSocket>> {
        tcp.set_nodelay(true)?;
        let (mut socket, binding): (Box<dyn PeerSocket>, _) = match &self.tls {
            None => (Box::new(tcp), Binding::default()),
            Some(tls) => {
                let stream = tls.acceptor.accept(tcp).await?;
                let binding = stream.get_ref().1.export_keying_material([0; 32], EXPORTER_LABEL, None);
                (Box::new(stream), binding.map_err(Error::other)?)
            }
        };
        let (_, hellos) = self.greet(&mut socket).await?;
        let transcript = [&hellos[1][..], &hellos[0], &binding].concat();
        self.check(&mut socket, b"caller", &transcript).await?;
        self.prove(&mut socket, b"callee", &transcript).await?;
        Ok(socket)
    }

    /// Exchanges hellos. Returns the other node's id, and this node's hello followed by the other's.
    async fn greet(&self, socket: &mut dyn PeerSocket) -> io::Result<(NodeId, [Hello; 2])> {
        let nonce = [&rand::random::<[u8; 12]>()[..], &*NONCE_END].concat();
        let ours = [&MAGIC[..], &[VERSION; 2], &self.id.0.to_le_bytes(), &nonce].concat();
        socket.write_all(&ours).await?;
        socket.flush().await?;
        let mut theirs = Hello::default();
        socket.read_exact(&mut theirs).await.map_err(|_| hung_up("may differ in using TLS"))?;
        if !theirs.starts_with(MAGIC) {
            return Err(Error::other("it is not a sharedview node, or differs in using TLS"));
        }
        let (oldest, newest) = (theirs[6], theirs[7]);
        if !(oldest..=newest).contains(&VERSION) {
            return Err(Error::other(format!(
                "it speaks peer versions {oldest} to {newest}, and this node {VERSION}: \
                 upgrade the older one"
            )));
        }
        let id = NodeId(u64::from_le_bytes(*theirs[8..].first_chunk().expect("a hello has an id")));
        Ok((id, [ours.try_into().expect("the size of a hello"), theirs]))
    }

    async fn prove(&self, socket: &mut dyn PeerSocket, side: &[u8], transcript: &[u8]) -> io::Result<()> {
        socket.write_all(self.secret.sign(side, transcript).as_bytes()).await?;
        socket.flush().await
    }

    async fn check(&self, socket: &mut dyn PeerSocket, side: &[u8], transcript: &[u8]) -> io::Result<()> {
        let mut proof = [0; 32];
        socket.read_exact(&mut proof).await.map_err(|_| hung_up("may not have the same peer secret"))?;
        // Hashes compare in constant time.
        if self.secret.sign(side, transcript) != proof {
            return Err(Error::other("it does not have the same peer secret"));
        }
        Ok(())
    }
}
