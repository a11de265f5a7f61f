//! Tokens that expire, as an application gets them for one user on one device.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Micros, now};

const SECOND: Micros = 1_000_000;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Token {
    pub text: String,
    pub expires_at: Micros,
    /// When the application replaces it, unless it waits for a 401.
    pub renew_at: Option<Micros>,
}

/// Its clones share the present token.
#[derive(Clone)]
pub struct Tokens {
    sign: Arc<dyn Fn(u64) -> String + Send + Sync>,
    lifetime: Duration,
    present: Arc<Mutex<Option<Token>>>,
}

impl Tokens {
    /// `sign` makes a token with that `exp`. Half are replaced halfway through their lifetime, and the others are used
    /// until a node refuses them.
    pub fn new(lifetime: Duration, sign: impl Fn(u64) -> String + Send + Sync + 'static) -> Self {
        Self { sign: Arc::new(sign), lifetime, present: Arc::default() }
    }

    pub(crate) fn present(&self) -> Token {
        let (mut present, lifetime) = (self.present.lock(), self.lifetime.as_micros() as Micros);
        present.take_if(|token| token.renew_at.is_some_and(|at| at <= now()));
        let issue = || {
            let (expiry, halfway) = ((now() + lifetime).div_ceil(SECOND), now() + lifetime / 2);
            let renew_at = rand::random::<bool>().then_some(halfway);
            Token { text: (self.sign)(expiry), expires_at: expiry * SECOND, renew_at }
        };
        present.get_or_insert_with(issue).clone()
    }

    pub(crate) fn note_refusal(&self, refused: &Token) {
        self.present.lock().take_if(|token| token == refused);
    }
}
