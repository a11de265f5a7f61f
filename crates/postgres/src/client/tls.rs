//! `sslmode` and `sslrootcert`, with libpq's meanings.

use std::sync::Arc;

use aws_lc_rs::digest;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{CertificateError, ClientConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;
use x509_parser::signature_algorithm::SignatureAlgorithm;

use super::Socket;
use super::certificates::{Verifier, load_roots, parse};
use super::paced::Paced;
use crate::error::{Error, Result};

/// What is known of the server before it asks for the password.
#[derive(Default)]
pub struct Peer {
    /// Whether it is on this machine, or has shown a certificate that leads to a trusted root.
    pub is_trusted: bool,
    /// SCRAM's channel binding data, if the connection is encrypted.
    pub binding: Option<Vec<u8>>,
}

pub struct Tls {
    /// Whether a server that offers no TLS is refused.
    required: bool,
    /// A file of trusted certificates, or `system`. Without any, the server is not authenticated.
    roots: Option<String>,
    check_name: bool,
}

impl Tls {
    /// Returns `None` for `sslmode=disable`.
    pub fn new(mode: Option<&str>, roots: Option<&str>) -> Result<Option<Tls>> {
        let mode = mode.unwrap_or(if roots == Some("system") { "verify-full" } else { "prefer" });
        // Anybody can get a certificate from the system's authorities, so it proves nothing but its name.
        let check_name = mode == "verify-full" || roots.unwrap_or("system") == "system";
        let roots = match mode {
            "disable" => return Ok(None),
            "allow" | "prefer" | "require" => roots,
            "verify-ca" | "verify-full" => roots.or(Some("system")),
            _ => {
                return Err(Error::Misconfigured(format!(
                    "sslmode={mode} is not one of disable, allow, prefer, require, verify-ca and verify-full"
                )));
            }
        };
        // An unreadable file is reported at startup, and not only at the first connection.
        roots.map(load_roots).transpose()?;
        Ok(Some(Tls {
            required: !matches!(mode, "allow" | "prefer"),
            roots: roots.map(str::to_owned),
            check_name,
        }))
    }

    /// The roots are read again for each connection, as in libpq, so that replacing them needs no restart.
    fn connector(&self, host: &str) -> Result<TlsConnector> {
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let verifier = Verifier {
            roots: self.roots.as_deref().map(load_roots).transpose()?,
            host: self.check_name.then(|| host.to_owned()),
            algorithms: provider.signature_verification_algorithms,
        };
        let config = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth();
        Ok(Arc::new(config).into())
    }

    /// Asks Postgres for TLS, and performs the handshake if it agrees.
    pub async fn negotiate(&self, mut socket: Paced, host: &str) -> Result<(Box<dyn Socket>, Peer)> {
        let mut request = bytes::BytesMut::new();
        postgres_protocol::message::frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        match socket.read_u8().await? {
            b'S' => {}
            b'N' if !self.required => return Ok((Box::new(socket), Peer::default())),
            b'N' => {
                return Err(Error::Misconfigured(
                    "Postgres does not offer TLS: set ssl = on, or change sslmode".into(),
                ));
            }
            _ => return Err(Error::Protocol("no answer to the request for TLS".into())),
        }
        // This is only sent to the server. The verifier has the host as it was written.
        let name = ServerName::try_from(host.to_owned())
            .or_else(|_| "unnamed.invalid".try_into())
            .expect("a valid name");
        let socket = self.connector(host)?.connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(CertificateError::Other(why))) => not_trusted(why),
                Some(rustls::Error::InvalidCertificate(why)) => not_trusted(why),
                _ => error.into(),
            }
        })?;
        let binding = socket.get_ref().1.peer_certificates().and_then(<[_]>::first).and_then(channel_binding);
        Ok((Box::new(socket), Peer { is_trusted: self.roots.is_some(), binding }))
    }
}

fn not_trusted(why: impl std::fmt::Display) -> Error {
    Error::Misconfigured(format!(
        "Postgres's certificate is not trusted ({why}): check the host, sslmode and sslrootcert"
    ))
}

/// The `tls-server-end-point` of RFC 5929: the certificate, hashed with the hash function of its own signature, or
/// with SHA-256 if that is weaker.
fn channel_binding(certificate: &CertificateDer<'_>) -> Option<Vec<u8>> {
    let signature = parse(certificate).ok()?.signature_algorithm;
    let oid = match SignatureAlgorithm::try_from(&signature) {
        Ok(SignatureAlgorithm::RSASSA_PSS(parameters)) => parameters.hash_algorithm_oid().to_id_string(),
        _ => signature.algorithm.to_id_string(),
    };
    // For each hash function: its own OID, and those of RSA and of ECDSA with it.
    let hash = match &*oid {
        "2.16.840.1.101.3.4.2.4" | "1.2.840.113549.1.1.14" | "1.2.840.10045.4.3.1" => &digest::SHA224,
        "2.16.840.1.101.3.4.2.2" | "1.2.840.113549.1.1.12" | "1.2.840.10045.4.3.3" => &digest::SHA384,
        "2.16.840.1.101.3.4.2.3" | "1.2.840.113549.1.1.13" | "1.2.840.10045.4.3.4" => &digest::SHA512,
        _ => &digest::SHA256,
    };
    Some(digest::digest(hash, certificate).as_ref().to_vec())
}
