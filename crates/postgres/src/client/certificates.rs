//! Decides whether Postgres's certificate is trusted, as libpq does.
//!
//! libpq leaves the chain to OpenSSL, and so do we. rustls's own verifier follows the web's rules, which refuse the
//! certificates of Postgres's manual. libpq matches the host's name itself, by rules that no library has.

use std::net::IpAddr;
use std::sync::Arc;

use openssl::error::ErrorStack;
use openssl::stack::Stack;
use openssl::x509::store::X509StoreBuilder;
use openssl::x509::verify::X509VerifyParam;
use openssl::x509::{X509, X509PurposeId, X509StoreContext, X509VerifyResult};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, OtherError, SignatureScheme};
use webpki::RawPublicKeyEntity;
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use crate::error::{Error, Result};

/// OpenSSL's default for TLS, which refuses SHA-1, and RSA keys of under 2,048 bits.
const SECURITY_LEVEL: i32 = 2;

/// `path` is a file in PEM, or `system`.
pub fn load_roots(path: &str) -> Result<Vec<X509>> {
    if path == "system" {
        let all = rustls_native_certs::load_native_certs().certs;
        return Ok(all.iter().filter_map(|it| X509::from_der(it).ok()).collect());
    }
    let problem = match std::fs::read(path).and_then(|pem| Ok(X509::stack_from_pem(&pem)?)) {
        Ok(roots) if !roots.is_empty() => return Ok(roots),
        Ok(_) => "it has no certificate in PEM: convert it with `openssl x509`".into(),
        Err(error) => error.to_string(),
    };
    Err(Error::Misconfigured(format!("sslrootcert {path} cannot be read: {problem}")))
}

/// rustls parses only X.509 version 3, and older versions of OpenSSL make version 1 by default.
pub fn parse<'a>(certificate: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>, CertificateError> {
    let (_, parsed) = parse_x509_certificate(certificate).map_err(|_| CertificateError::BadEncoding)?;
    Ok(parsed)
}

fn public_key<'a>(
    certificate: &'a CertificateDer<'_>,
) -> Result<SubjectPublicKeyInfoDer<'a>, CertificateError> {
    Ok(parse(certificate)?.tbs_certificate.subject_pki.raw.into())
}

fn verify_chain(
    certificate: &CertificateDer<'_>,
    chain: &[CertificateDer<'_>],
    roots: &[X509],
) -> Result<X509VerifyResult, ErrorStack> {
    let (mut store, mut rules, mut others) =
        (X509StoreBuilder::new()?, X509VerifyParam::new()?, Stack::new()?);
    rules.set_purpose(X509PurposeId::SSL_SERVER)?;
    rules.set_auth_level(SECURITY_LEVEL);
    store.set_param(&rules)?;
    roots.iter().try_for_each(|root| store.add_cert(root.clone()))?;
    chain.iter().try_for_each(|it| others.push(X509::from_der(it)?))?;
    X509StoreContext::new()?.init(&store.build(), &*X509::from_der(certificate)?, &others, |context| {
        match (context.verify_cert()?, context.error()) {
            (false, X509VerifyResult::OK) => Err(ErrorStack::get()),
            (_, verdict) => Ok(verdict),
        }
    })
}

/// Any alternative name counts, and so does the subject's first common name unless one of those is of the host's kind.
fn names_host(certificate: &X509Certificate<'_>, host: &str) -> bool {
    let address = host.parse().ok().map(|it| match it {
        IpAddr::V4(it) => it.octets().to_vec(),
        IpAddr::V6(it) => it.octets().to_vec(),
    });
    let is_host = |name: &str| {
        let domains = name.strip_prefix("*.").zip(host.split_once('.'));
        name.eq_ignore_ascii_case(host)
            || domains.is_some_and(|(named, (_, own))| !named.is_empty() && named.eq_ignore_ascii_case(own))
    };
    let Ok(alternatives) = certificate.subject_alternative_name() else { return false };
    let mut common_name = certificate.subject().iter_common_name().next().and_then(|it| it.as_str().ok());
    for name in alternatives.iter().flat_map(|it| &it.value.general_names) {
        match (name, &address) {
            (GeneralName::DNSName(name), _) if is_host(name) => return true,
            (GeneralName::IPAddress(named), Some(own)) if named == own => return true,
            (GeneralName::DNSName(_), None)
            | (GeneralName::IPAddress(_), Some(_))
            | (GeneralName::Invalid(..), _) => {
                common_name = None;
            }
            _ => {}
        }
    }
    common_name.is_some_and(is_host)
}

fn refusal(why: impl ToString) -> rustls::Error {
    CertificateError::Other(OtherError(Arc::new(std::io::Error::other(why.to_string())))).into()
}

#[derive(Debug)]
pub struct Verifier {
    /// The trusted certificates. With `None`, the connection is encrypted but the server is not authenticated.
    pub roots: Option<Vec<X509>>,
    /// The host that the certificate must name, if any.
    pub host: Option<String>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        match (verify_chain(certificate, chain, roots).map_err(refusal)?, &self.host) {
            (X509VerifyResult::OK, Some(host)) if !names_host(&parse(certificate)?, host) => {
                Err(refusal(format!("it does not name {host}")))
            }
            (X509VerifyResult::OK, _) => Ok(ServerCertVerified::assertion()),
            (verdict, _) => Err(refusal(verdict)),
        }
    }

    /// In TLS 1.2 a scheme does not say which curve the key has, so it stands for several algorithms.
    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = public_key(certificate)?;
        let key = RawPublicKeyEntity::try_from(&key).map_err(refusal)?;
        let named = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signature.scheme);
        let mut algorithms = named.flat_map(|(_, algorithms)| *algorithms);
        match algorithms.any(|it| key.verify_signature(*it, message, signature.signature()).is_ok()) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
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
            ("/CN=other", "subjectAltName=DNS:127.0.0.1", "127.0.0.1", true),
            ("/CN=other", "subjectAltName=IP:::1", "0::1", true),
            ("/CN=other", "subjectAltName=DNS:*.internal", "db.internal", true),
        ] {
            let made = std::process::Command::new("openssl")
                .args(["req", "-new", "-x509", "-nodes", "-newkey", "ed25519", "-keyout", "/dev/null"])
                .args(["-subj", subject, "-addext", extension])
                .output();
            let root = X509::from_pem(&made.unwrap().stdout).unwrap();
            let certificate = CertificateDer::from(root.to_der().unwrap());
            let algorithms = rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
            let verifier = Verifier { roots: Some(vec![root]), host: Some(host.into()), algorithms };
            let name = ServerName::try_from(host).unwrap();
            let verdict = verifier.verify_server_cert(&certificate, &[], &name, &[], UnixTime::now());
            assert_eq!(verdict.is_ok(), is_trusted, "{subject} {extension} {host}");
        }
    }
}
