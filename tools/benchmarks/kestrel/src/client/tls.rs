//! TLS for a connection that does its own reads, so that it still has the kernel's time of their arrival.

use std::io::{BufRead, ErrorKind, Write};
use std::sync::Arc;

use anyhow::{Result, ensure};
pub use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConnection, RootCertStore};

/// The name in every node's certificate.
pub const SERVER_NAME: &str = "kestrel";

/// Trusts one certificate, in PEM. Every handshake is a full one, since thousands of clients share this.
pub fn trusting(certificate: &str) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(certificate.as_bytes())?)?;
    let config = ClientConfig::builder_with_provider(Arc::new(default_provider()));
    let mut config =
        config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

pub struct Tls(pub ClientConnection);

impl Tls {
    pub fn encrypt(&mut self, mut text: &[u8]) -> Result<Vec<u8>> {
        let mut records = Vec::new();
        while !text.is_empty() {
            text = &text[self.0.writer().write(text)?..];
            while self.0.write_tls(&mut records)? > 0 {}
        }
        Ok(records)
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
