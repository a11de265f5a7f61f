//! Encrypts or signs what a client must carry and may not change, under a key that the secret gives every node.

use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::pbkdf2::{self, PBKDF2_HMAC_SHA256};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The rounds of key derivation. Anyone who has an offset can test guesses at the secret offline, so each guess
/// must be slow.
const ROUNDS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();

/// What is encrypted for one purpose does not decrypt for another.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// The cursor in a page's offset. A page can end at a row that the filter rejected, or at a value of a subquery,
    /// and the client may have no right to see either.
    Cursor,
    /// What a page's offset holds in place of a cursor that is too long.
    PageStart,
    Ticket,
}

impl Purpose {
    fn label(self) -> &'static [u8] {
        match self {
            Purpose::Cursor => b"",
            Purpose::PageStart => b"page start",
            Purpose::Ticket => b"ticket",
        }
    }
}

/// It crosses a link as its keys, with every request. Few of those use it, so the rest is made when it is needed.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Cipher(Arc<Expanded>);

type Keys = [[u8; 32]; 2];

#[derive(Default)]
struct Expanded {
    keys: Keys,
    cipher: OnceLock<Box<LessSafeKey>>,
    signing_key: OnceLock<[u8; 32]>,
}

impl TryFrom<Bytes> for Cipher {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Cipher, &'static str> {
        let (&[one, other], []) = bytes.as_chunks() else { return Err("a cipher has two keys") };
        Ok(Cipher(Arc::new(Expanded { keys: [one, other], ..Expanded::default() })))
    }
}

impl From<Cipher> for Bytes {
    fn from(cipher: Cipher) -> Bytes {
        Bytes::copy_from_slice(cipher.0.keys.as_flattened())
    }
}

impl Cipher {
    pub fn new(secret: &str) -> Cipher {
        let mut keys = Keys::default();
        let (purpose, output) = (b"sharedview page offsets", keys.as_flattened_mut());
        pbkdf2::derive(PBKDF2_HMAC_SHA256, ROUNDS, purpose, secret.as_bytes(), output);
        Cipher(Arc::new(Expanded { keys, ..Expanded::default() }))
    }

    fn cipher(&self) -> &LessSafeKey {
        let key = || UnboundKey::new(&CHACHA20_POLY1305, &self.0.keys[0]).expect("32 bytes");
        self.0.cipher.get_or_init(|| Box::new(LessSafeKey::new(key())))
    }

    pub fn sign(&self, content: &impl Serialize) -> [u8; 32] {
        let key =
            self.0.signing_key.get_or_init(|| blake3::derive_key("sharedview handles", &self.0.keys[1]));
        let content = postcard::to_extend(content, Vec::with_capacity(1024));
        blake3::keyed_hash(key, &content.expect("plain data encodes")).into()
    }

    /// The nonce is derived from the content. Every node so gives a page the same offset, and caches can share
    /// it.
    pub fn encrypt(&self, purpose: Purpose, content: &impl Serialize) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(content).expect("plain data encodes");
        let hash =
            blake3::Hasher::new_keyed(&self.0.keys[1]).update(purpose.label()).update(&bytes).finalize();
        let nonce: [u8; NONCE_LEN] = *hash.as_bytes().first_chunk().expect("32 bytes");
        self.cipher()
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(purpose.label()),
                &mut bytes,
            )
            .expect("it is short");
        [&nonce[..], &bytes].concat()
    }

    /// Returns `None` unless it was encrypted under the same secret.
    pub fn decrypt<T: DeserializeOwned>(&self, purpose: Purpose, encrypted: &[u8]) -> Option<T> {
        let (nonce, rest) = encrypted.split_first_chunk()?;
        let (nonce, mut rest) = (Nonce::assume_unique_for_key(*nonce), rest.to_vec());
        postcard::from_bytes(self.cipher().open_in_place(nonce, Aad::from(purpose.label()), &mut rest).ok()?)
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use sv_model::{ArrangementId, Cursor, Group, Key, Position};

    use super::*;

    #[test]
    fn nodes_with_one_secret_agree_and_no_other_can_open_it() {
        let group = Group { arrangement: ArrangementId(1), key: Key::default() };
        let cursor = Cursor { position: Position(7), group, primary_key: Key::new([Some(&b"42"[..])]) };
        let [one, same, other] = ["a", "a", "b"].map(Cipher::new);
        let encrypted = one.encrypt(Purpose::Cursor, &cursor);
        assert_eq!(same.encrypt(Purpose::Cursor, &cursor), encrypted);
        assert_eq!(same.decrypt(Purpose::Cursor, &encrypted), Some(cursor));
        assert_eq!(same.decrypt::<Cursor>(Purpose::Ticket, &encrypted), None);
        assert_eq!(other.decrypt::<Cursor>(Purpose::Cursor, &encrypted), None);
        assert_eq!(one.decrypt::<Cursor>(Purpose::Cursor, &[]), None);
    }
}
