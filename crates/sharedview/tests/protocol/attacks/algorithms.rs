//! A token passes in each algorithm of its key, and in no other.

use std::sync::{Arc, Mutex};

use aws_lc_rs::hmac;
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::KeySize;
use aws_lc_rs::signature::{
    self, EcdsaKeyPair, EcdsaSigningAlgorithm, Ed25519KeyPair, KeyPair, RsaEncoding, RsaKeyPair,
    RsaPublicKeyComponents,
};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::future::join_all;
use jsonwebtoken::get_current_timestamp;
use serde_json::{Value, json};

use super::{KEY, bearer, claims, issuer, status, user, world};

type Signer<'a> = Box<dyn Fn(&[u8]) -> Vec<u8> + 'a>;

fn text(bytes: impl AsRef<[u8]>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

fn token(header: Value, sign: &Signer) -> String {
    let message = format!("{}.{}", text(header.to_string()), text(claims(json!({})).to_string()));
    format!("{message}.{}", text(sign(message.as_bytes())))
}

fn ecdsa(curve: &str, algorithm: &'static EcdsaSigningAlgorithm) -> (Value, Signer<'static>) {
    let pair = EcdsaKeyPair::generate(algorithm).unwrap();
    let point = &pair.public_key().as_ref()[1..];
    let (x, y) = point.split_at(point.len() / 2);
    let jwk = json!({ "kty": "EC", "crv": curve, "x": text(x), "y": text(y) });
    (jwk, Box::new(move |message| pair.sign(&SystemRandom::new(), message).unwrap().as_ref().into()))
}

fn rsa<'a>(pair: &'a RsaKeyPair, padding: &'static dyn RsaEncoding) -> (Value, Signer<'a>) {
    let RsaPublicKeyComponents::<Vec<u8>> { n, e } = pair.public_key().into();
    let sign = move |message: &[u8]| {
        let mut proof = vec![0; pair.public_modulus_len()];
        pair.sign(padding, &SystemRandom::new(), message, &mut proof).unwrap();
        proof
    };
    (json!({ "kty": "RSA", "n": text(n), "e": text(e) }), Box::new(sign))
}

fn ed25519() -> (Value, Signer<'static>) {
    let pair = Ed25519KeyPair::generate().unwrap();
    let jwk = json!({ "kty": "OKP", "crv": "Ed25519", "x": text(pair.public_key()) });
    (jwk, Box::new(move |message| pair.sign(message).as_ref().into()))
}

#[tokio::test]
async fn each_kind_of_published_key_admits_what_it_has_signed_and_nothing_else() {
    let pair = RsaKeyPair::generate(KeySize::Rsa2048).unwrap();
    let kinds = [
        ("RS256", rsa(&pair, &signature::RSA_PKCS1_SHA256)),
        ("RS384", rsa(&pair, &signature::RSA_PKCS1_SHA384)),
        ("RS512", rsa(&pair, &signature::RSA_PKCS1_SHA512)),
        ("PS256", rsa(&pair, &signature::RSA_PSS_SHA256)),
        ("PS384", rsa(&pair, &signature::RSA_PSS_SHA384)),
        ("PS512", rsa(&pair, &signature::RSA_PSS_SHA512)),
        ("ES256", ecdsa("P-256", &signature::ECDSA_P256_SHA256_FIXED_SIGNING)),
        ("ES384", ecdsa("P-384", &signature::ECDSA_P384_SHA384_FIXED_SIGNING)),
        ("ES512", ecdsa("P-521", &signature::ECDSA_P521_SHA512_FIXED_SIGNING)),
        ("EdDSA", ed25519()),
        ("Ed25519", ed25519()),
    ];
    let (mut for_encryption, encrypter) = ed25519();
    for_encryption["use"] = "enc".into();
    let keys = kinds.iter().map(|(_, (jwk, _))| jwk.clone()).chain([for_encryption]).collect();
    let world = world(&["--jwks-url", &issuer(Arc::new(Mutex::new(keys))).await]).await;

    let mut forged = vec![token(json!({ "alg": "EdDSA" }), &encrypter)];
    for (place, (name, (_, sign))) in kinds.iter().enumerate() {
        let good = token(json!({ "alg": name }), sign);
        assert_eq!(status(&bearer(&world, &good)).await, 200, "{name}");
        let [header, _, proof] = good.split('.').collect::<Vec<_>>()[..] else { panic!() };
        forged.extend([
            format!("{header}.{}.{proof}", text(claims(json!({ "sub": "2" })).to_string())),
            token(json!({ "alg": kinds[(place + 2) % kinds.len()].0 }), sign),
            token(json!({ "alg": "none" }), sign),
            token(json!({ "alg": name, "crit": ["new"], "new": true }), sign),
        ]);
    }
    // Each waits for the keys to be read again, so they go together.
    let refused = async |token: &String| assert_eq!(status(&bearer(&world, token)).await, 401, "{token}");
    join_all(forged.iter().map(refused)).await;
}

#[tokio::test]
async fn a_secret_admits_each_hash_and_only_tokens_that_are_for_nobody_else() {
    let world = world(&["--jwt-secret", KEY, "--jwt-issuer", "us"]).await;
    for (name, hash) in
        [("HS256", hmac::HMAC_SHA256), ("HS384", hmac::HMAC_SHA384), ("HS512", hmac::HMAC_SHA512)]
    {
        let payload = text(claims(json!({ "iss": "us" })).to_string());
        let message = format!("{}.{payload}", text(json!({ "alg": name }).to_string()));
        let proof = hmac::sign(&hmac::Key::new(hash, KEY.as_bytes()), message.as_bytes());
        assert_eq!(status(&bearer(&world, &format!("{message}.{}", text(proof)))).await, 200, "{name}");
    }
    for (changes, expected) in [
        (json!({ "iss": ["them", "us"] }), 200),
        (json!({ "iss": "us", "nbf": get_current_timestamp() + 20 }), 200),
        (json!({ "iss": "us", "aud": "billing" }), 401),
    ] {
        assert_eq!(status(&user(&world, changes.clone())).await, expected, "{changes}");
    }
}

#[tokio::test]
async fn a_signed_token_that_can_be_read_in_two_ways_is_refused() {
    let world = world(&["--jwt-secret", KEY, "--jwt-issuer", "us"]).await;
    let key = hmac::Key::new(hmac::HMAC_SHA256, KEY.as_bytes());
    let (mut statuses, expiry) = (Vec::new(), get_current_timestamp() + 3000);
    for (header, rest) in [
        (r#""b64": true"#, r#""iss": "us""#),
        (r#""b64": false"#, r#""iss": "us""#),
        (r#""typ": "JWT""#, r#""iss": "us", "sub": "2""#),
        (r#""typ": "JWT""#, r#""iss": "them", "iss": "us""#),
        (r#""typ": "JWT""#, r#""iss": ["us", 1]"#),
    ] {
        let header = text(format!(r#"{{ "alg": "HS256", {header} }}"#));
        let message = format!("{header}.{}", text(format!(r#"{{ "sub": "1", "exp": {expiry}, {rest} }}"#)));
        let token = format!("{message}.{}", text(hmac::sign(&key, message.as_bytes())));
        statuses.push(status(&bearer(&world, &token)).await);
    }
    assert_eq!(statuses, [200, 401, 401, 401, 401]);
}
