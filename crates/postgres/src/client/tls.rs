//! `sslmode` and `sslrootcert`, with libpq's meanings.

use std::sync::Arc;

use ring::digest;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use super::Socket;
use super::paced::Paced;
use crate::error::{Error, Result};

pub struct Tls {
    required: bool,
    connector: TlsConnector,
}

impl Tls {
    pub fn new(mode: Option<&str>, roots: Option<&str>) -> Result<Option<Tls>> {
        let mode = mode.unwrap_or(if roots == Some("system") { "verify-full" } else { "prefer" });
        // Anybody can get a certificate from the system's authorities, so it proves nothing but its name.
        let check_name = mode == "verify-full" || roots.unwrap_or("system") == "system";
        let roots = match mode {
            "disable" => return Ok(None),
            "allow" | "prefer" | "require" => roots.map(load_roots).transpose()?,
            "verify-ca" | "verify-full" => Some(load_roots(roots.unwrap_or("system"))?),
            _ => {
                return Err(Error::Misconfigured(format!(
                    "sslmode={mode} is not one of disable, allow, prefer, require, verify-ca and verify-full"
                )));
            }
        };
        #[allow(deprecated, reason = "the other provider needs a long C build")]
        let provider = rustls::crypto::ring::default_provider();
        let algorithms = provider.signature_verification_algorithms;
        let verifier = Verifier { roots, check_name, algorithms };
        let config = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth();
        Ok(Some(Tls { required: !matches!(mode, "allow" | "prefer"), connector: Arc::new(config).into() }))
    }

    /// Also returns the data that binds a SCRAM exchange to this channel, if it is encrypted.
    pub async fn negotiate(
        &self,
        mut socket: Paced,
        host: &str,
    ) -> Result<(Box<dyn Socket>, Option<Vec<u8>>)> {
        let mut request = bytes::BytesMut::new();
        postgres_protocol::message::frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        match socket.read_u8().await? {
            b'S' => {}
            b'N' if !self.required => return Ok((Box::new(socket), None)),
            b'N' => {
                return Err(Error::Misconfigured(
                    "Postgres does not offer TLS: set ssl = on, or change sslmode".into(),
                ));
            }
            _ => return Err(Error::Protocol("no answer to the request for TLS".into())),
        }
        // A host that no certificate could name is still fine unless the name is checked.
        let name = ServerName::try_from(host.to_owned())
            .or_else(|_| "unnamed.invalid".try_into())
            .expect("a valid name");
        let socket = self.connector.connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(why)) => Error::Misconfigured(format!(
                    "Postgres's certificate is not trusted ({why}): check the host, sslmode and sslrootcert"
                )),
                _ => error.into(),
            }
        })?;
        let binding = socket.get_ref().1.peer_certificates().and_then(<[_]>::first).map(end_point);
        Ok((Box::new(socket), binding))
    }
}

/// RFC 5929: the certificate, hashed as its signature is, and with SHA-256 at the least.
fn end_point(certificate: &CertificateDer<'_>) -> Vec<u8> {
    const RSA: &[u8] = b"\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01";
    const ECDSA: &[u8] = b"\x06\x08\x2a\x86\x48\xce\x3d\x04\x03";
    // The signature's algorithm follows only the version and a serial number of 20 bytes at most.
    let head = &certificate[..certificate.len().min(56)];
    let has = |family: &[u8], last: u8| {
        head.windows(family.len() + 1).any(|oid| oid.split_last() == Some((&last, family)))
    };
    let algorithm = if has(RSA, 13) || has(ECDSA, 4) {
        &digest::SHA512
    } else if has(RSA, 12) || has(ECDSA, 3) {
        &digest::SHA384
    } else {
        &digest::SHA256
    };
    digest::digest(algorithm, certificate).as_ref().to_vec()
}

/// Older versions of OpenSSL sign X.509 version 1 certificates by default, which rustls parses only as roots.
fn public_key(certificate: &CertificateDer<'_>) -> Result<SubjectPublicKeyInfoDer<'static>, rustls::Error> {
    let mut store = RootCertStore::empty();
    store.add(certificate.clone())?;
    let contents = &store.roots[0].subject_public_key_info;
    let sequence = match (contents.len() as u16).to_be_bytes() {
        [0, short @ ..0x80] => vec![0x30, short],
        [0, low] => vec![0x30, 0x81, low],
        [high, low] => vec![0x30, 0x82, high, low],
    };
    Ok([&sequence, contents.as_ref()].concat().into())
}

fn load_roots(path: &str) -> Result<Vec<CertificateDer<'static>>> {
    if path == "system" {
        return Ok(rustls_native_certs::load_native_certs().certs);
    }
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    certificates.map_err(|error| Error::Misconfigured(format!("sslrootcert {path} cannot be read: {error}")))
}

#[derive(Debug)]
struct Verifier {
    /// Without any, the connection is encrypted but the server is not authenticated.
    roots: Option<Vec<CertificateDer<'static>>>,
    check_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Some(roots) = &self.roots {
            let parsed = ParsedCertificate::try_from(certificate)?;
            // A self-signed server certificate is commonly given as its own root.
            if !roots.contains(certificate) {
                let mut store = RootCertStore::empty();
                store.add_parsable_certificates(roots.iter().cloned());
                verify_server_cert_signed_by_trust_anchor(&parsed, &store, chain, now, self.algorithms.all)?;
            }
            if self.check_name {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature_with_raw_key(message, &public_key(certificate)?, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
