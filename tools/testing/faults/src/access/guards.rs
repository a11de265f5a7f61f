//! Asks the round's own nodes for what they must refuse, whatever has failed.

use std::time::Duration;

use anyhow::{Context, Result};
use jsonwebtoken::get_current_timestamp;
use rand::seq::IndexedRandom;
use sv_checker::Kind;
use sv_testbed::eventually;
use tokio::task::JoinSet;

use super::{SECRET, TOKEN_KEY, TOKEN_SECONDS, http, signed_token, token};
use crate::violations::Violations;

const EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(120);
const NAMED: &str = "/v1/shapes/people?where=id<9";

#[derive(Clone)]
pub struct Guards {
    pub nodes: Vec<String>,
    /// An offset from before any stream that is begun here, as [`present_offset`] gives it.
    pub past: String,
    /// The parameter that has the secret. Only `secret` makes a stream signed.
    pub secret_name: &'static str,
    pub violations: Violations,
}

/// An offset that a node has issued. One that lacked its hash would be refused for that alone, and so would test no guard.
pub async fn present_offset(node: &str) -> Result<String> {
    let sync = async || {
        let synced = http()?.get(format!("{node}{NAMED}&offset=-1")).bearer_auth(token(0)).send().await?;
        Ok(synced
            .error_for_status()?
            .headers()
            .get("electric-offset")
            .context("no offset")?
            .to_str()?
            .to_owned())
    };
    eventually("an offset for the guards", PATIENCE, sync).await
}

impl Guards {
    /// Goes on until the result is dropped.
    pub fn watch(nodes: Vec<String>, past: String, violations: Violations) -> JoinSet<()> {
        let guards = Self { nodes, past, secret_name: "secret", violations };
        JoinSet::from_iter([async move {
            loop {
                tokio::time::sleep(EVERY).await;
                // A node that cannot answer has given nothing away.
                let _ = guards.try_each().await;
            }
        }])
    }

    pub(super) async fn try_each(&self) -> Result<()> {
        let http = http()?;
        let get = |path: &str, token: Option<String>| {
            let request =
                http.get(format!("{}{path}", self.nodes.choose(&mut rand::rng()).expect("there is one")));
            token.into_iter().fold(request, |request, token| request.bearer_auth(token))
        };
        let now = get_current_timestamp();
        let proxied = format!("/v1/shape?table=people&where=id<9&{}={SECRET}", self.secret_name);
        let forged = signed_token(0, &TOKEN_KEY.to_uppercase(), now + TOKEN_SECONDS);
        let first_syncs = [
            ("no token", NAMED, None),
            ("an expired token", NAMED, Some(signed_token(0, TOKEN_KEY, now - TOKEN_SECONDS))),
            ("a token under another key", NAMED, Some(forged)),
            ("a token in place of the secret", "/v1/shape?table=people", Some(token(0))),
        ];
        for (what, path, token) in first_syncs {
            self.expect_refusal(what, get(path, token).query(&[("offset", "-1")])).await?;
        }
        for (path, token_of_user) in [(NAMED, Some(token(0))), (&proxied, None)] {
            let synced = get(path, token_of_user.clone()).query(&[("offset", "-1")]).send().await?;
            let header = |name| synced.headers().get(name).and_then(|it| it.to_str().ok()).context(name);
            let (handle, offset) = (header("electric-handle")?, header("electric-offset")?);
            let resume =
                |token, offset: &str| get(path, token).query(&[("handle", handle), ("offset", offset)]);
            if token_of_user.is_some() {
                self.expect_refusal("another user's handle", resume(Some(token(1)), offset)).await?;
            }
            let early = resume(token_of_user, &self.past);
            self.expect_refusal("an offset from before its stream began", early).await?;
        }
        Ok(())
    }

    async fn expect_refusal(&self, what: &str, request: reqwest::RequestBuilder) -> Result<()> {
        let response = request.send().await?;
        let (status, node) = (response.status().as_u16(), response.url().origin().ascii_serialization());
        // A node looks at an offset's witness last, and a user can learn any position's from another stream.
        let reason = response.headers().get("sharedview-refetch-reason");
        match if reason.is_some_and(|it| it == "bare_offset") { 200 } else { status } {
            ..400 => self.violations.add(Kind::Leak, format!("{node} has answered a request with {what}")),
            500 => self.violations.add(Kind::Refused, format!("{node} has given a 500 for {what}")),
            _ => {}
        }
        Ok(())
    }
}
