//! `sslmode` and `sslrootcert`, with libpq's meanings.

use std::sync::Arc;

use aws_lc_rs::digest;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;
use x509_parser::signature_algorithm::SignatureAlgorithm;

use super::Socket;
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
    fn connector(&self) -> Result<TlsConnector> {
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let verifier = Verifier {
            roots: self.roots.as_deref().map(load_roots).transpose()?,
            check_name: self.check_name,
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
        // A host that no certificate could name is still fine unless the name is checked.
        let name = ServerName::try_from(host.to_owned())
            .or_else(|_| "unnamed.invalid".try_into())
            .expect("a valid name");
        let socket = self.connector()?.connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(why)) => Error::Misconfigured(format!(
                    "Postgres's certificate is not trusted ({why}): check the host, sslmode and sslrootcert"
                )),
                _ => error.into(),
            }
        })?;
        let binding = socket.get_ref().1.peer_certificates().and_then(<[_]>::first).and_then(channel_binding);
        Ok((Box::new(socket), Peer { is_trusted: self.roots.is_some(), binding }))
    }
}

/// rustls parses only X.509 version 3, and older versions of OpenSSL make version 1 by default.
fn parse<'a>(certificate: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>, CertificateError> {
    let (_, parsed) = parse_x509_certificate(certificate).map_err(|_| CertificateError::BadEncoding)?;
    Ok(parsed)
}

/// libpq goes by the subject's first common name, unless the certificate has an alternative name of the host's kind.
fn has_common_name(certificate: &X509Certificate<'_>, host: &ServerName<'_>) -> bool {
    let Ok(alternatives) = certificate.subject_alternative_name() else { return false };
    let is_of_its_kind = |name: &GeneralName<'_>| match name {
        GeneralName::DNSName(_) => matches!(host, ServerName::DnsName(_)),
        GeneralName::IPAddress(_) => matches!(host, ServerName::IpAddress(_)),
        GeneralName::Invalid(..) => true,
        _ => false,
    };
    let name = certificate.subject().iter_common_name().next().and_then(|it| it.as_str().ok());
    let Some(name) =
        name.filter(|_| !alternatives.iter().flat_map(|it| &it.value.general_names).any(is_of_its_kind))
    else {
        return false;
    };
    let host = host.to_str();
    let domains = name.strip_prefix("*.").zip(host.split_once('.'));
    name.eq_ignore_ascii_case(&host)
        || domains.is_some_and(|(named, (_, own))| !named.is_empty() && named.eq_ignore_ascii_case(own))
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

fn load_roots(path: &str) -> Result<Vec<CertificateDer<'static>>> {
    if path == "system" {
        return Ok(rustls_native_certs::load_native_certs().certs);
    }
    let problem = match CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect::<std::result::Result<Vec<_>, _>>)
    {
        Ok(roots) if !roots.is_empty() => return Ok(roots),
        Ok(_) => "it has no certificate in PEM: convert it with `openssl x509`".into(),
        Err(error) => error.to_string(),
    };
    Err(Error::Misconfigured(format!("sslrootcert {path} cannot be read: {problem}")))
}

#[derive(Debug)]
struct Verifier {
    /// The trusted certificates. With `None`, the connection is encrypted but the server is not authenticated.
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
            let parsed = || ParsedCertificate::try_from(certificate);
            // A self-signed server certificate is commonly given as its own root.
            if !roots.contains(certificate) {
                let mut store = RootCertStore::empty();
                store.add_parsable_certificates(roots.iter().cloned());
                verify_server_cert_signed_by_trust_anchor(
                    &parsed()?,
                    &store,
                    chain,
                    now,
                    self.algorithms.all,
                )?;
            }
            // OpenSSL applies an authority's constraints on names to the common name too, and rustls does not.
            let is_unconstrained = |it| parse(it).is_ok_and(|it| matches!(it.name_constraints(), Ok(None)));
            if self.check_name
                && !(has_common_name(&parse(certificate)?, name)
                    && chain.iter().chain(roots).all(is_unconstrained))
            {
                verify_server_name(&parsed()?, name)?;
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
        let key = SubjectPublicKeyInfoDer::from(parse(certificate)?.tbs_certificate.subject_pki.raw);
        verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_common_name_counts_unless_an_alternative_name_has_the_hosts_kind() {
        for (subject, extension, host, is_trusted) in [
            ("/CN=DB.example", "keyUsage=digitalSignature", "db.example", true),
            ("/CN=db.example", "keyUsage=digitalSignature", "other.example", false),
            ("/CN=other.example/CN=db.example", "keyUsage=digitalSignature", "db.example", false),
            ("/CN=*.db.example", "keyUsage=digitalSignature", "a.db.example", true),
            ("/CN=*.db.example", "keyUsage=digitalSignature", "a.b.db.example", false),
            ("/CN=*.db.example", "keyUsage=digitalSignature", "db.example", false),
            ("/CN=db.example", "subjectAltName=DNS:other.example", "db.example", false),
            ("/CN=db.example", "subjectAltName=DNS:other.example", "other.example", true),
            ("/CN=db.example", "subjectAltName=IP:127.0.0.1", "db.example", true),
            ("/CN=127.0.0.1", "subjectAltName=DNS:db.example", "127.0.0.1", true),
            ("/CN=127.0.0.1", "subjectAltName=IP:127.0.0.2", "127.0.0.1", false),
        ] {
            let made = std::process::Command::new("openssl")
                .args(["req", "-new", "-x509", "-nodes", "-newkey", "ed25519", "-keyout", "/dev/null"])
                .args(["-subj", subject, "-addext", extension])
                .output();
            let certificate = CertificateDer::from_pem_slice(&made.unwrap().stdout).unwrap();
            let algorithms = rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
            let verifier = Verifier { roots: Some(vec![certificate.clone()]), check_name: true, algorithms };
            let name = ServerName::try_from(host).unwrap();
            let verdict = verifier.verify_server_cert(&certificate, &[], &name, &[], UnixTime::now());
            assert_eq!(verdict.is_ok(), is_trusted, "{subject} {extension} {host}");
        }
    }
}
