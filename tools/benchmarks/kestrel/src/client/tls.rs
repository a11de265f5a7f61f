//! TLS for a connection that does its own reads, so that it still has the kernel's time of their arrival.

use std::io::{BufRead, ErrorKind, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
pub use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    CertificateError, ClientConnection, DigitallySignedStruct, Error, SignatureScheme,
};

/// The name in every node's certificate.
pub const SERVER_NAME: &str = "kestrel";

/// The node's signature is verified in one handshake of so many, beginning with the first.
const VERIFIED_ONE_IN: u64 = 64;

/// Trusts one certificate, in PEM. Every handshake is a full one, since thousands of clients share this.
pub fn trusting(certificate: &str) -> Result<Arc<ClientConfig>> {
    let provider = Arc::new(default_provider());
    let pinned = Pinned {
        certificate: CertificateDer::from_pem_slice(certificate.as_bytes())?,
        algorithms: provider.signature_verification_algorithms,
        handshakes: AtomicU64::new(0),
    };
    let config = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let mut config =
        config.dangerous().with_custom_certificate_verifier(Arc::new(pinned)).with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

/// Verifying signatures is most of a client's work in a handshake, and no part of the node's. Real clients each have a
/// processor for it. So the certificate is compared with the known one, and only a sample of the signatures is verified.
#[derive(Debug)]
struct Pinned {
    certificate: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
    handshakes: AtomicU64,
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        (*shown == self.certificate)
            .then(ServerCertVerified::assertion)
            .ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        if self.handshakes.fetch_add(1, Relaxed).is_multiple_of(VERIFIED_ONE_IN) {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        } else {
            Ok(HandshakeSignatureValid::assertion())
        }
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

pub struct Tls(ClientConnection);

impl Tls {
    /// Makes the keys and the first message of a handshake.
    pub fn new(config: &Arc<ClientConfig>) -> Result<Box<Tls>> {
        Ok(Box::new(Tls(ClientConnection::new(config.clone(), SERVER_NAME.try_into()?)?)))
    }

    pub fn is_handshaking(&self) -> bool {
        self.0.is_handshaking()
    }

    /// The records that follow from a text, after any that the handshake has left to send.
    pub fn encrypt(&mut self, mut text: &[u8]) -> Result<Vec<u8>> {
        let mut records = Vec::new();
        loop {
            while self.0.write_tls(&mut records)? > 0 {}
            if text.is_empty() {
                return Ok(records);
            }
            text = &text[self.0.writer().write(text)?..];
        }
    }

    pub fn decrypt(&mut self, mut records: &[u8], mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        ensure!(!records.is_empty(), "closed");
        while !records.is_empty() {
            ensure!(self.0.read_tls(&mut records)? > 0, "closed");
            self.0.process_new_packets()?;
            let mut reader = self.0.reader();
            loop {
                let length = match reader.fill_buf() {
                    Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error.into()),
                    Err(_) | Ok([]) => break,
                    Ok(text) => take(text).map(|()| text.len())?,
                };
                reader.consume(length);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio_rustls::rustls::pki_types::PrivateKeyDer;
    use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
    use tokio_rustls::rustls::{ServerConfig, ServerConnection};

    use super::*;

    #[test]
    fn a_node_must_show_the_certificate_and_have_its_key() {
        let [known, other] =
            [(); 2].map(|()| rcgen::generate_simple_self_signed([SERVER_NAME.into()]).unwrap());
        let shake_hands = |certificate: &rcgen::Certificate, key: &rcgen::KeyPair| {
            let (provider, key) = (default_provider(), PrivateKeyDer::try_from(key.serialize_der()).unwrap());
            let shown = CertifiedKey::new(
                vec![certificate.der().clone()],
                provider.key_provider.load_private_key(key)?,
            );
            let config =
                ServerConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
            let config =
                config.with_no_client_auth().with_cert_resolver(Arc::new(SingleCertAndKey::from(shown)));
            let (mut node, mut client) =
                (ServerConnection::new(config.into())?, Tls::new(&trusting(&known.cert.pem())?)?);
            let (hello, mut answer) = (client.encrypt(&[])?, Vec::new());
            node.read_tls(&mut &hello[..])?;
            node.process_new_packets()?;
            while node.write_tls(&mut answer)? > 0 {}
            client.decrypt(&answer, |_| Ok(())).map(|()| client.is_handshaking())
        };
        assert!(!shake_hands(&known.cert, &known.signing_key).unwrap());
        assert!(shake_hands(&other.cert, &other.signing_key).is_err());
        assert!(shake_hands(&known.cert, &other.signing_key).is_err());
    }
}
