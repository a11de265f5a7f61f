//! Encrypts the cursor in a page's offset. A page can end at a row that the filter rejected, or at a value of
//! a subquery, and the client may have no right to see either.

use std::num::NonZeroU32;
use std::sync::Arc;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::pbkdf2::{self, PBKDF2_HMAC_SHA256};
use sv_ports::Cursor;

/// The rounds of key derivation. Anyone who has an offset can test guesses at the secret offline, so each guess
/// must be slow.
const ROUNDS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();

#[derive(Clone)]
pub struct CursorCipher {
    cipher: Arc<LessSafeKey>,
    nonce_key: [u8; 32],
}

impl CursorCipher {
    pub fn new(secret: &str) -> CursorCipher {
        let mut keys = [[0; 32]; 2];
        let (purpose, output) = (b"sharedview page offsets", keys.as_flattened_mut());
        pbkdf2::derive(PBKDF2_HMAC_SHA256, ROUNDS, purpose, secret.as_bytes(), output);
        let cipher = UnboundKey::new(&CHACHA20_POLY1305, &keys[0]).expect("32 bytes");
        CursorCipher { cipher: Arc::new(LessSafeKey::new(cipher)), nonce_key: keys[1] }
    }

    /// The nonce is derived from the cursor. Every node so gives a page the same offset, and caches can share
    /// it.
    pub fn encrypt(&self, cursor: &Cursor) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(cursor).expect("plain data encodes");
        let hash = blake3::keyed_hash(&self.nonce_key, &bytes);
        let nonce: [u8; NONCE_LEN] = *hash.as_bytes().first_chunk().expect("32 bytes");
        self.cipher
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a cursor is short");
        [&nonce[..], &bytes].concat()
    }

    /// Returns `None` unless the cursor was encrypted under the same secret.
    pub fn decrypt(&self, encrypted: &[u8]) -> Option<Cursor> {
        let (nonce, rest) = encrypted.split_first_chunk()?;
        let (nonce, mut rest) = (Nonce::assume_unique_for_key(*nonce), rest.to_vec());
        postcard::from_bytes(self.cipher.open_in_place(nonce, Aad::empty(), &mut rest).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use sv_model::{ArrangementId, Group, Key, Position};

    use super::*;

    #[test]
    fn nodes_with_one_secret_agree_and_no_other_can_open_it() {
        let group = Group { arrangement: ArrangementId(1), key: Key::default() };
        let cursor = Cursor { position: Position(7), group, primary_key: Key::new([Some(&b"42"[..])]) };
        let [one, same, other] = ["a", "a", "b"].map(CursorCipher::new);
        let encrypted = one.encrypt(&cursor);
        assert_eq!(same.encrypt(&cursor), encrypted);
        assert_eq!(
            (same.decrypt(&encrypted), other.decrypt(&encrypted), one.decrypt(&[])),
            (Some(cursor), None, None)
        );
    }
}
