//! Checks a token's signature with AWS-LC. Each key verifies only the algorithms of its own kind, so a token cannot choose a
//! weaker one.

use aws_lc_rs::hmac;
use aws_lc_rs::signature::{self, RsaPublicKeyComponents, UnparsedPublicKey, VerificationAlgorithm};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

#[derive(Clone, Copy, Deserialize)]
enum Algorithm {
    HS256,
    HS384,
    HS512,
    RS256,
    RS384,
    RS512,
    PS256,
    PS384,
    PS512,
    ES256,
    ES384,
    ES512,
    /// RFC 9864 gives it the curve's name.
    #[serde(alias = "EdDSA")]
    Ed25519,
}

pub(super) enum Key {
    Secret(Vec<u8>),
    Rsa(RsaPublicKeyComponents<Vec<u8>>),
    P256(Vec<u8>),
    P384(Vec<u8>),
    P521(Vec<u8>),
    Ed25519(Vec<u8>),
}

fn decode(text: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(text).ok()
}

impl Key {
    /// A member of a JWKS. A symmetric one is left out, since whoever read it could sign.
    pub fn published(jwk: &Value) -> Option<Key> {
        let bytes = |name: &str| decode(jwk[name].as_str()?);
        // Some issuers add a leading zero to a number, and some drop one.
        let number =
            |name: &str| Some(Vec::from_iter(bytes(name)?.into_iter().skip_while(|byte| *byte == 0)));
        let point = |width: usize| {
            let (x, y) = (number("x")?, number("y")?);
            let zeros = |number: &[u8]| Some(vec![0; width.checked_sub(number.len())?]);
            // SEC 1 begins an uncompressed point with 4.
            Some([vec![4], zeros(&x)?, x, zeros(&y)?, y].concat())
        };
        match (jwk["kty"].as_str()?, jwk["crv"].as_str()) {
            _ if jwk["use"] == "enc" => None,
            ("RSA", _) => Some(Key::Rsa(RsaPublicKeyComponents { n: number("n")?, e: number("e")? })),
            ("EC", Some("P-256")) => point(32).map(Key::P256),
            ("EC", Some("P-384")) => point(48).map(Key::P384),
            ("EC", Some("P-521")) => point(66).map(Key::P521),
            ("OKP", Some("Ed25519")) => bytes("x").map(Key::Ed25519),
            _ => None,
        }
    }

    fn verify(&self, algorithm: Algorithm, message: &[u8], proof: &[u8]) -> Option<()> {
        let mac = |hash, secret| hmac::verify(&hmac::Key::new(hash, secret), message, proof);
        let curve = |curve: &'static dyn VerificationAlgorithm, point| {
            UnparsedPublicKey::new(curve, point).verify(message, proof)
        };
        let rsa = |padding, key: &RsaPublicKeyComponents<Vec<u8>>| key.verify(padding, message, proof);
        let verdict = match (self, algorithm) {
            (Key::Secret(secret), Algorithm::HS256) => mac(hmac::HMAC_SHA256, secret),
            (Key::Secret(secret), Algorithm::HS384) => mac(hmac::HMAC_SHA384, secret),
            (Key::Secret(secret), Algorithm::HS512) => mac(hmac::HMAC_SHA512, secret),
            (Key::Rsa(key), Algorithm::RS256) => rsa(&signature::RSA_PKCS1_2048_8192_SHA256, key),
            (Key::Rsa(key), Algorithm::RS384) => rsa(&signature::RSA_PKCS1_2048_8192_SHA384, key),
            (Key::Rsa(key), Algorithm::RS512) => rsa(&signature::RSA_PKCS1_2048_8192_SHA512, key),
            (Key::Rsa(key), Algorithm::PS256) => rsa(&signature::RSA_PSS_2048_8192_SHA256, key),
            (Key::Rsa(key), Algorithm::PS384) => rsa(&signature::RSA_PSS_2048_8192_SHA384, key),
            (Key::Rsa(key), Algorithm::PS512) => rsa(&signature::RSA_PSS_2048_8192_SHA512, key),
            (Key::P256(point), Algorithm::ES256) => curve(&signature::ECDSA_P256_SHA256_FIXED, point),
            (Key::P384(point), Algorithm::ES384) => curve(&signature::ECDSA_P384_SHA384_FIXED, point),
            (Key::P521(point), Algorithm::ES512) => curve(&signature::ECDSA_P521_SHA512_FIXED, point),
            (Key::Ed25519(point), Algorithm::Ed25519) => curve(&signature::ED25519, point),
            _ => return None,
        };
        verdict.ok()
    }
}

#[derive(Deserialize)]
struct Header {
    alg: Algorithm,
    kid: Option<String>,
    /// The extensions that a reader must understand. We know none.
    crit: Option<IgnoredAny>,
    /// False means that the payload is not encoded (RFC 7797), so the issuer has signed other claims than we would read.
    b64: Option<bool>,
}

/// Reading a payload as this fails if it has one of these twice, and so could be understood in two ways.
#[derive(Deserialize)]
#[expect(dead_code)]
struct Unrepeated {
    sub: Option<IgnoredAny>,
    iss: Option<IgnoredAny>,
    aud: Option<IgnoredAny>,
    exp: Option<IgnoredAny>,
    nbf: Option<IgnoredAny>,
}

/// A token whose signature has yet to be checked.
pub(super) struct Unverified<'a> {
    pub key_id: Option<String>,
    algorithm: Algorithm,
    /// The header and the payload, which is what was signed.
    message: &'a str,
    payload: &'a str,
    proof: &'a str,
}

impl Unverified<'_> {
    pub fn parse(token: &str) -> Option<Unverified<'_>> {
        let (message, proof) = token.rsplit_once('.')?;
        let (header, payload) = message.split_once('.')?;
        let Header { alg, kid, crit, b64 } = serde_json::from_slice(&decode(header)?).ok()?;
        let is_plain = crit.is_none() && b64 != Some(false);
        is_plain.then_some(Unverified { key_id: kid, algorithm: alg, message, payload, proof })
    }

    /// The claims, if this key has signed them.
    pub fn claims(&self, key: &Key) -> Option<Value> {
        key.verify(self.algorithm, self.message.as_bytes(), &decode(self.proof)?)?;
        self.unchecked_claims()
    }

    /// Only for a token that has been verified before.
    pub fn unchecked_claims(&self) -> Option<Value> {
        let payload = decode(self.payload)?;
        serde_json::from_slice::<Unrepeated>(&payload).ok()?;
        serde_json::from_slice(&payload).ok()
    }
}
