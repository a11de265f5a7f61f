//! The secrets, tokens and named shapes of a round's nodes.

pub mod guards;
pub mod library;
#[cfg(test)]
mod planted;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use jsonwebtoken::{EncodingKey, get_current_timestamp};
use serde_json::json;
use sv_checker::{Nodes, Query, Recorder, Tokens};
use sv_testbed::{EngineOptions, Scratch};

const SECRET: &str = "the-secret-of-the-campaign";
const TOKEN_KEY: &str = "the-key-that-signs-the-tokens-of-the-campaign";
/// Longer than any round, and than any jump of a node's clock.
const TOKEN_SECONDS: u64 = 40 * 86_400;
/// Other tokens last only this long. Half of it is more than the time in which a node must take a new one.
const SHORT_LIFETIME: Duration = Duration::from_secs(6);

/// The file of shapes that every node is given.
pub struct Shapes {
    text: String,
    revision: usize,
    scratch: Scratch,
}

impl Shapes {
    pub fn new() -> Result<Self> {
        Self::of(include_str!("shapes.toml").to_owned())
    }

    fn of(text: String) -> Result<Self> {
        let shapes = Self { text, revision: 0, scratch: Scratch::new("shapes")? };
        shapes.save()?;
        Ok(shapes)
    }

    fn path(&self) -> PathBuf {
        self.scratch.join("shapes.toml")
    }

    /// A node that starts meanwhile reads one whole file or the other.
    fn save(&self) -> Result<()> {
        let draft = self.scratch.join("draft");
        fs::write(&draft, self.text.replace(Query::REVISION, &self.revision.to_string()))?;
        Ok(fs::rename(draft, self.path())?)
    }

    /// Saves the next revision, of which no node has been told.
    pub fn revise(&mut self) -> Result<()> {
        self.revision += 1;
        self.save()
    }

    /// Fails unless the node serves the last revision.
    pub async fn ensure_in_force(&self, node: &str) -> Result<()> {
        let request = http()?.get(format!("{node}/v1/shapes/revision?offset=-1")).bearer_auth(token(0));
        let body = request.send().await?.text().await?;
        let (revision, id) = (self.revision, 100 + self.revision);
        ensure!(body.contains(&format!(r#""id":"{id}""#)), "{node} lacks revision {revision}: {body:.300}");
        Ok(())
    }

    pub fn given_to(&self, options: EngineOptions) -> EngineOptions {
        options
            .flag("--secret", SECRET)
            .flag("--jwt-secret", TOKEN_KEY)
            .switch("--jwt-trust-iat")
            .flag("--shapes", self.path().display())
    }

    pub fn given_to_a_peer(&self, options: EngineOptions) -> EngineOptions {
        self.given_to(options).flag("--peer-secret", "the-secret-of-the-nodes")
    }
}

pub fn nodes(urls: Vec<String>, recorder: Recorder) -> Result<Nodes> {
    Ok(Nodes::new(urls, recorder)?.with_secret(SECRET))
}

fn http() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(10)).build()?)
}

/// A user's deputy is the next user.
fn token(user: u32) -> String {
    signed_token(user, TOKEN_KEY, get_current_timestamp() + TOKEN_SECONDS)
}

fn short_tokens(user: u32) -> Tokens {
    Tokens::new(SHORT_LIFETIME, move |expiry| signed_token(user, TOKEN_KEY, expiry))
}

/// Each vouches for all the time before it, so no stream has a lapse of access, for which the judge has no rules.
fn signed_token(user: u32, key: &str, expiry: u64) -> String {
    let claims =
        json!({ "sub": user.to_string(), "office": { "deputy": user + 1 }, "iat": 1, "exp": expiry });
    let key = EncodingKey::from_secret(key.as_bytes()).expect("it is long enough");
    jsonwebtoken::encode(&Default::default(), &claims, &key).expect("the claims are JSON")
}
