//! Verifies JSON Web Tokens: keeps the issuer's keys, and checks the claims of a token that one of them has signed.

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hyper::{StatusCode, Uri};
use parking_lot::RwLock;
use serde_json::Value;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::error::AccessError;
use super::secret::spellings;
use super::signatures::{Key, Unverified};
use crate::transport::problem::Problem;

/// The least length of an HS256 key in RFC 7518. A shorter one can be guessed offline from any token.
const MIN_SECRET_BYTES: usize = 32;
/// How often the JWKS is read. A key that the issuer has withdrawn is accepted for at most this long, if the
/// issuer can be reached.
const REFRESH: Duration = Duration::from_secs(300);
/// The least time between two reads of the JWKS, however many tokens name unknown keys.
const MIN_REFRESH: Duration = Duration::from_secs(2);
/// Requests that may wait for the JWKS at once. Anyone can make one wait, and the rest are told to try again.
const MAX_WAITING: usize = 256;
const FETCH_TIME: Duration = Duration::from_secs(5);
/// When this many tokens are known to be good, all are forgotten.
const MAX_VERIFIED: usize = 100_000;
/// When the tokens whose claims are kept have had this much text, those claims are forgotten.
const CLAIMS_BYTES: usize = 1 << 20;
const MAX_KEY_ID_BYTES: usize = 1024;
const MAX_JWKS_BYTES: u64 = 1 << 20;
/// The leeway on `nbf`, for an issuer whose clock is ahead. There is none on `exp`.
const LEEWAY_SECONDS: f64 = 30.0;
const MAX_LIFETIME: Duration = Duration::from_secs(366 * 86_400);

struct VerifyingKey {
    id: Option<String>,
    key: Key,
}

#[derive(Clone, Default)]
struct KeySet {
    keys: Arc<[VerifyingKey]>,
    /// The last read of the JWKS failed, so the issuer may have other keys by now.
    is_outdated: bool,
}

impl KeySet {
    fn for_id(&self, id: Option<&String>) -> impl Iterator<Item = &VerifyingKey> {
        self.keys.iter().filter(move |key| key.id.is_none() || id.is_none() || key.id.as_ref() == id)
    }
}

pub struct Keys {
    /// Empty until a JWKS has first been read.
    current: watch::Receiver<KeySet>,
    /// Asks for the JWKS to be read again. It is `None` if the key is a shared secret.
    stale: Option<Arc<Notify>>,
    waiting: Semaphore,
    verified: RwLock<Verified>,
}

/// The hashes of the tokens that one set of keys has verified. A channel goes on adding queries with one for as long as it
/// lasts. A screen's queries come together, so the claims of the latest tokens are kept too.
#[derive(Default)]
struct Verified {
    keys: Arc<[VerifyingKey]>,
    /// Each with its [`Claims::first_seen`].
    tokens: HashMap<blake3::Hash, u32>,
    claims: HashMap<blake3::Hash, Arc<Claims>>,
    token_bytes: usize,
}

impl Keys {
    pub fn secret(secret: &str) -> Result<Keys, AccessError> {
        if spellings(secret).any(|it| it.len() < MIN_SECRET_BYTES) {
            return Err(AccessError(format!("a JWT secret needs {MIN_SECRET_BYTES} bytes or more")));
        }
        // Whoever has the public key could then sign tokens.
        if secret.contains("-----BEGIN") && !secret.contains("PRIVATE KEY") {
            return Err(AccessError(
                "--jwt-secret is a public key or a certificate: give --jwks-url for those".into(),
            ));
        }
        let key = |text: &str| VerifyingKey { id: None, key: Key::Secret(text.into()) };
        let keys = KeySet { keys: spellings(secret).map(key).collect(), is_outdated: false };
        Ok(Keys {
            current: watch::channel(keys).1,
            stale: None,
            waiting: Semaphore::new(0),
            verified: RwLock::default(),
        })
    }

    /// Spawns a task that reads the keys from a JWKS and refreshes them. The last good set is kept while the
    /// issuer is down.
    pub fn jwks(url: &str) -> Result<Keys, AccessError> {
        let local = |url: &Uri| matches!(url.host(), Some("localhost" | "127.0.0.1" | "[::1]"));
        let url = url.parse().ok().filter(|url: &Uri| url.scheme_str() == Some("https") || local(url));
        let url = url.ok_or(AccessError("a JWKS URL must be https, or on localhost".into()))?;
        let (sender, current) = watch::channel(KeySet::default());
        let stale = Arc::new(Notify::new());
        tokio::spawn(refresh(url, sender, stale.clone()));
        Ok(Keys {
            current,
            stale: Some(stale),
            waiting: Semaphore::new(MAX_WAITING),
            verified: RwLock::default(),
        })
    }

    /// A token is verified again whenever the JWKS has been read, since its key may have been withdrawn.
    fn known_claims(&self, token: &blake3::Hash) -> Option<Arc<Claims>> {
        let verified = self.verified.read();
        verified
            .claims
            .get(token)
            .filter(|_| Arc::ptr_eq(&verified.keys, &self.current.borrow().keys))
            .cloned()
    }

    fn has_verified(&self, KeySet { keys, .. }: &KeySet, token: &blake3::Hash) -> bool {
        let verified = self.verified.read();
        Arc::ptr_eq(&verified.keys, keys) && verified.tokens.contains_key(token)
    }

    fn remember(&self, KeySet { keys, .. }: &KeySet, token: &str, all: Value) -> Arc<Claims> {
        let hash = blake3::hash(token.as_bytes());
        let mut verified = self.verified.write();
        if !Arc::ptr_eq(&verified.keys, keys) || verified.tokens.len() >= MAX_VERIFIED {
            *verified = Verified { keys: keys.clone(), ..Verified::default() };
        } else if verified.token_bytes > CLAIMS_BYTES {
            (verified.claims, verified.token_bytes) = Default::default();
        }
        let claims =
            Arc::new(Claims { all, first_seen: *verified.tokens.entry(hash).or_insert(now() as u32) });
        verified.token_bytes += token.len();
        verified.claims.insert(hash, claims.clone());
        claims
    }

    /// Waits for the JWKS to be read again, if it has not been since `current` was last looked at. A shared secret
    /// gives `None`.
    async fn renewed(&self, mut current: watch::Receiver<KeySet>) -> Result<Option<KeySet>, Problem> {
        let Some(stale) = &self.stale else { return Ok(None) };
        stale.notify_one();
        let _waiting = self
            .waiting
            .try_acquire()
            .map_err(|_| Problem::Unavailable("the token's key is not known yet"))?;
        let is_late = timeout(MIN_REFRESH + FETCH_TIME, current.changed()).await.is_err();
        let keys = current.borrow().clone();
        Ok(Some(KeySet { is_outdated: keys.is_outdated || is_late, ..keys }))
    }
}

async fn refresh(url: Uri, keys: watch::Sender<KeySet>, stale: Arc<Notify>) {
    while !keys.is_closed() {
        let url = url.clone();
        match tokio::task::spawn_blocking(|| fetch(url)).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(fetched) => _ = keys.send_replace(KeySet { keys: fetched, is_outdated: false }),
            Err(error) => {
                tracing::warn!(%error, "cannot read the JWKS");
                keys.send_modify(|keys| keys.is_outdated = true);
            }
        }
        sleep(MIN_REFRESH).await;
        _ = timeout(REFRESH, stale.notified()).await;
    }
}

fn fetch(url: Uri) -> Result<Arc<[VerifyingKey]>, Box<dyn std::error::Error + Send + Sync>> {
    let config = ureq::Agent::config_builder()
        .https_only(url.scheme_str() == Some("https"))
        .timeout_global(Some(FETCH_TIME))
        .tls_config(crate::transport::socket::client_tls());
    let mut response = config.build().new_agent().get(url).call()?;
    let set: Value =
        serde_json::from_slice(&response.body_mut().with_config().limit(MAX_JWKS_BYTES).read_to_vec()?)?;
    let usable = |jwk: &Value| {
        Some(VerifyingKey { id: jwk["kid"].as_str().map(Into::into), key: Key::published(jwk)? })
    };
    Ok(set["keys"].as_array().ok_or("it has no `keys`")?.iter().filter_map(usable).collect())
}

pub struct Tokens {
    pub keys: Keys,
    pub issuer: Option<String>,
    pub audience: Option<String>,
    /// Whether the operator has said that the issuer never backdates `iat`.
    pub trusts_iat: bool,
}

pub struct Claims {
    all: Value,
    /// When this node first saw their token, in seconds since 1970.
    pub first_seen: u32,
}

impl Deref for Claims {
    type Target = Value;

    fn deref(&self) -> &Value {
        &self.all
    }
}

pub struct Token {
    pub user: String,
    pub expiry: Instant,
    pub claims: Arc<Claims>,
}

fn refused(reason: &str) -> Problem {
    Problem::other(StatusCode::UNAUTHORIZED, format!("the token {reason}"))
}

impl Tokens {
    pub(super) async fn verify(&self, token: &str) -> Result<Token, Problem> {
        let hash = blake3::hash(token.as_bytes());
        if let Some(claims) = self.keys.known_claims(&hash) {
            return read_claims(claims);
        }
        let unverified = Unverified::parse(token).ok_or_else(|| refused("is not a signed JWT"))?;
        let id = &unverified.key_id;
        if id.as_ref().is_some_and(|id| id.len() > MAX_KEY_ID_BYTES) {
            return Err(refused("is not signed with a known key"));
        }
        let mut current = self.keys.current.clone();
        let mut keys = current.borrow_and_update().clone();
        let signed = |keys: &KeySet| keys.for_id(id.as_ref()).find_map(|it| unverified.claims(&it.key));
        let mut claims =
            if self.keys.has_verified(&keys, &hash) { unverified.unchecked_claims() } else { signed(&keys) };
        // The issuer may have just rotated its keys, and need not have given the new one an id of its own.
        if claims.is_none()
            && let Some(renewed) = self.keys.renewed(current).await?
        {
            keys = renewed;
            claims = signed(&keys);
        }
        if let Some(claims) = claims {
            self.check(&claims)?;
            return read_claims(self.keys.remember(&keys, token, claims));
        } else if keys.keys.is_empty() {
            return Err(Problem::Unavailable("this node has no keys to check tokens with"));
        }
        // A 401 would end the client's stream, and applications often sign the user out for one.
        if keys.is_outdated && !keys.keys.iter().any(|key| id.is_some() && key.id == *id) {
            return Err(Problem::Unavailable(
                "the token's key is not known, and the issuer's keys cannot be read",
            ));
        }
        Err(refused("is not signed with a known key"))
    }

    /// Checks all that stays true once it is. The expiry is checked at each use.
    fn check(&self, claims: &Value) -> Result<(), Problem> {
        let required = [("exp", true), ("iss", self.issuer.is_some()), ("aud", self.audience.is_some())];
        if let Some((name, _)) =
            required.iter().find(|(name, is_required)| *is_required && claims[name].is_null())
        {
            return Err(refused(&format!("has no `{name}`")));
        }
        if claims.get("nbf").is_some_and(|nbf| nbf.as_f64().is_none_or(|nbf| nbf > now() + LEEWAY_SECONDS)) {
            return Err(refused("is not valid yet"));
        }
        if self.issuer.as_ref().is_some_and(|issuer| !names(&claims["iss"], issuer)) {
            return Err(refused("is not from --jwt-issuer"));
        }
        // One audience can be a URL with a comma in it, so the whole text counts too.
        let mut ours = self.audience.iter().flat_map(|all| all.split(',').map(str::trim).chain([&**all]));
        if !claims["aud"].is_null() && !ours.any(|audience| names(&claims["aud"], audience)) {
            return Err(refused("is not for --jwt-audience"));
        }
        Ok(())
    }
}

/// Whether a claim is this text, or a list of texts that has it.
fn names(claim: &Value, name: &str) -> bool {
    let texts = claim.as_array().filter(|all| all.iter().all(Value::is_string));
    claim == name || texts.is_some_and(|all| all.iter().any(|it| it == name))
}

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

fn read_claims(claims: Arc<Claims>) -> Result<Token, Problem> {
    let left = claims["exp"].as_f64().map(|expiry| expiry - now()).filter(|left| *left > 0.0);
    let left = left.ok_or_else(|| refused("has expired"))?.min(MAX_LIFETIME.as_secs_f64());
    let user = match &claims["sub"] {
        Value::String(user) => user.clone(),
        Value::Number(user) => user.to_string(),
        _ => return Err(refused("has no `sub`")),
    };
    Ok(Token { user, expiry: Instant::now() + Duration::from_secs_f64(left), claims })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const SECRETS: [&str; 2] =
        ["the-first-secret-of-thirty-two-bytes", "the-other-secret-of-thirty-two-bytes"];

    fn token(user: usize, secret: &str) -> String {
        let claims = json!({ "sub": user, "exp": u32::MAX, "padding": "x".repeat(CLAIMS_BYTES / 16) });
        let key = jsonwebtoken::EncodingKey::from_secret(secret.as_bytes()).unwrap();
        jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap()
    }

    #[tokio::test]
    async fn a_token_is_known_after_its_claims_have_gone_but_not_under_other_keys() {
        let mut tokens = Tokens {
            keys: Keys::secret(SECRETS[0]).unwrap(),
            issuer: None,
            audience: None,
            trusts_iat: false,
        };
        for user in 0..20 {
            assert!(tokens.verify(&token(user, SECRETS[0])).await.is_ok());
        }
        let (first, keys) = (token(0, SECRETS[0]), tokens.keys.current.borrow().clone());
        let hash = blake3::hash(first.as_bytes());
        assert!(tokens.keys.known_claims(&hash).is_none() && tokens.keys.has_verified(&keys, &hash));
        tokens.keys.verified.write().tokens.insert(hash, 7);
        assert!(tokens.verify(&first).await.is_ok_and(|token| token.user == "0"));
        assert_eq!(tokens.keys.known_claims(&hash).unwrap().first_seen, 7);
        for _ in 0..2 {
            assert!(tokens.verify(&token(0, SECRETS[1])).await.is_err());
        }
        tokens.keys.current = Keys::secret(SECRETS[1]).unwrap().current;
        for user in [0, 1] {
            assert!(tokens.verify(&token(user, SECRETS[0])).await.is_err());
        }
    }
}
