//! The client's side of SCRAM-SHA-256, as in RFC 5802 and RFC 7677.
//!
//! Salting a password is meant to be slow, and takes a millisecond. The engine opens a connection whenever a new user signs in, to
//! [confirm the primary](crate::promotion::confirm_primary). So it keeps the salted password, which `postgres_protocol` cannot do.

use std::num::NonZeroU32;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hmac::{self, HMAC_SHA256, Key};
use aws_lc_rs::pbkdf2::{self, PBKDF2_HMAC_SHA256};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use parking_lot::Mutex;

use crate::error::{Error, Result};

/// A server that asks for more could keep a thread busy for as long as it liked.
const MOST_ITERATIONS: u32 = 100_000;

#[derive(PartialEq)]
struct Salting {
    salt: Vec<u8>,
    iterations: NonZeroU32,
}

/// One password, as the server last asked to have it salted.
#[derive(Default)]
pub struct SaltedPassword(Mutex<Option<(Salting, [u8; 32])>>);

impl SaltedPassword {
    fn key(&self, password: &str, salting: Salting) -> Key {
        let known =
            self.0.lock().as_ref().filter(|(former, _)| *former == salting).map(|(_, salted)| *salted);
        let salted = known.unwrap_or_else(|| {
            // Postgres takes a password that SASLprep refuses as it is.
            let (password, mut salted) = (stringprep::saslprep(password).unwrap_or(password.into()), [0; 32]);
            pbkdf2::derive(
                PBKDF2_HMAC_SHA256,
                salting.iterations,
                &salting.salt,
                password.as_bytes(),
                &mut salted,
            );
            *self.0.lock() = Some((salting, salted));
            salted
        });
        Key::new(HMAC_SHA256, &salted)
    }
}

pub struct Exchange {
    /// The hash of the server's certificate, if the exchange is bound to it.
    binding: Option<Vec<u8>>,
    /// Postgres takes the user's name from the startup message, so only the RFC's example has one.
    user: &'static str,
    nonce: String,
}

/// What shows that the server knows the password too.
pub struct Expected {
    key: Key,
    transcript: String,
}

fn malformed() -> Error {
    Error::Protocol("a malformed SCRAM message".into())
}

impl Exchange {
    pub fn begin(binding: Option<Vec<u8>>) -> Exchange {
        let mut random = [0; 18];
        aws_lc_rs::rand::fill(&mut random).expect("the system gives random bytes");
        Exchange { binding, user: "", nonce: STANDARD.encode(random) }
    }

    fn header(&self) -> &'static str {
        if self.binding.is_some() { "p=tls-server-end-point,," } else { "n,," }
    }

    pub fn first_message(&self) -> String {
        format!("{}n={},r={}", self.header(), self.user, self.nonce)
    }

    /// Returns the client's last message.
    pub fn answer(
        self,
        challenge: &[u8],
        password: &str,
        salted: &SaltedPassword,
    ) -> Result<(String, Expected)> {
        let challenge = str::from_utf8(challenge).map_err(|_| malformed())?;
        let mut fields = challenge.split(',');
        let mut field = |name: &str| fields.next().and_then(|it| it.strip_prefix(name)).ok_or_else(malformed);
        let (nonce, salt, iterations) = (field("r=")?, field("s=")?, field("i=")?);
        let (salt, iterations) =
            STANDARD.decode(salt).ok().zip(iterations.parse().ok()).ok_or_else(malformed)?;
        let salting = Salting { salt, iterations };
        if !nonce.starts_with(&self.nonce) {
            return Err(Error::Protocol("a SCRAM message of another exchange".into()));
        } else if salting.iterations.get() > MOST_ITERATIONS {
            return Err(Error::Protocol(format!("over {MOST_ITERATIONS} iterations of SCRAM")));
        }
        let salted = salted.key(password, salting);
        let binding = [self.header().as_bytes(), self.binding.as_deref().unwrap_or_default()].concat();
        let unproved = format!("c={},r={nonce}", STANDARD.encode(binding));
        let transcript = format!("{},{challenge},{unproved}", &self.first_message()[self.header().len()..]);
        let client_key = hmac::sign(&salted, b"Client Key");
        let stored_key = Key::new(HMAC_SHA256, digest(&SHA256, client_key.as_ref()).as_ref());
        let signature = hmac::sign(&stored_key, transcript.as_bytes());
        let proof = Vec::from_iter(client_key.as_ref().iter().zip(signature.as_ref()).map(|(a, b)| a ^ b));
        let key = Key::new(HMAC_SHA256, hmac::sign(&salted, b"Server Key").as_ref());
        Ok((format!("{unproved},p={}", STANDARD.encode(proof)), Expected { key, transcript }))
    }
}

impl Expected {
    pub fn verify(self, message: &[u8]) -> Result<()> {
        let signature =
            message.strip_prefix(b"v=").and_then(|it| STANDARD.decode(it).ok()).ok_or_else(malformed)?;
        hmac::verify(&self.key, self.transcript.as_bytes(), &signature)
            .map_err(|_| Error::Protocol("a SCRAM signature from a server that lacks the password".into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: &str = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    const SALTING: &str = "s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096";
    const PROOF: &str = "dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
    const SIGNATURE: &[u8] = b"v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=";

    fn answer(challenge: &str, password: &str, salted: &SaltedPassword) -> Result<(String, Expected)> {
        let exchange = Exchange { binding: None, user: "user", nonce: NONCE[..20].into() };
        exchange.answer(challenge.as_bytes(), password, salted)
    }

    #[test]
    fn the_example_of_rfc_7677_is_answered_and_its_password_is_salted_once_for_each_salt() {
        let (challenge, salted) = (format!("r={NONCE},{SALTING}"), SaltedPassword::default());
        for password in ["pencil", "this is not looked at"] {
            let (message, expected) = answer(&challenge, password, &salted).unwrap();
            assert_eq!(message, format!("c=biws,r={NONCE},p={PROOF}"));
            expected.verify(SIGNATURE).unwrap();
        }
        for other in ["s=AAAA,i=4096", "s=W22ZaJ0SNY7soEsUEjb6gQ==,i=1"] {
            answer(&format!("r={NONCE},{other}"), "pen", &salted).unwrap();
            assert!(answer(&challenge, "pencil", &salted).unwrap().0.ends_with(PROOF));
        }
    }

    #[test]
    fn a_server_is_refused_if_it_lacks_the_password_or_breaks_the_exchange() {
        let answer = |challenge: &str, password| answer(challenge, password, &SaltedPassword::default());
        let challenge = format!("r={NONCE},{SALTING}");
        assert!(answer(&challenge, "pen").unwrap().1.verify(SIGNATURE).is_err());
        for message in [&b""[..], b"v=", b"e=invalid-proof", &SIGNATURE[..42]] {
            assert!(answer(&challenge, "pencil").unwrap().1.verify(message).is_err());
        }
        for rest in ["", "s=AAAA", "s=!,i=1", "s=AAAA,i=0", "s=AAAA,i=100001"] {
            assert!(answer(&format!("r={NONCE},{rest}"), "pencil").is_err(), "{rest}");
        }
        assert!(answer(&format!("r=other,{SALTING}"), "pencil").is_err());
    }
}
