//! Turns a URL and its credentials into the shape that its caller may have, in either protocol.

use std::time::Duration;

use hyper::{StatusCode, Uri};
use sv_query::Shape;
use sv_serve::{Handle, Seal, Serve};

use super::holder::Holder;
use super::parameters::Parameters;
use super::rules::{Access, Grant};
use super::term::{Consent, Lapse};
use super::tickets::Ticket;
use crate::config::Config;
use crate::transport::callers::Caller;
use crate::transport::problem::Problem;

pub const NAMED_SHAPES: &str = "/v1/shapes/";

pub struct Gate {
    pub config: Config,
    pub access: Access,
}

/// A shape that a caller may have.
pub struct Authorized<'a> {
    pub parameters: Parameters<'a>,
    pub shape: Shape,
    /// It is `None` if the caller has the secret.
    pub grant: Option<Grant>,
    /// It is `None` if anybody may have the shape.
    pub holder: Option<Holder>,
}

fn names_a_user(seal: Seal) -> bool {
    seal.user != 0
}

impl Gate {
    pub fn check_path(&self, path: &str) -> Result<(), Problem> {
        let advice = match path {
            "/v1/shape" if self.config.named_shapes_only => "this node has only named shapes",
            _ if path == "/v1/shape" || path.starts_with(NAMED_SHAPES) => return Ok(()),
            _ => "try GET /v1/shape, /v1/health, /metrics or /status",
        };
        Err(Problem::other(StatusCode::NOT_FOUND, advice))
    }

    /// Parses the query string of a request that must have the secret in it.
    pub async fn with_secret<'a>(&self, uri: &'a Uri, caller: &Caller) -> Result<Parameters<'a>, Problem> {
        let attempt = self.access.secret.attempt(caller).await;
        let parameters = Parameters::parse(uri.query().unwrap_or_default())?;
        attempt.check(parameters.secret.as_deref())?;
        caller.authenticate(None)?;
        Ok(parameters)
    }

    /// Decides whether a caller may have the shape that a URL names, by HTTP and on a channel alike.
    pub async fn authorize<'a>(
        &self,
        uri: &'a Uri,
        token: Option<&str>,
        caller: &Caller,
    ) -> Result<Authorized<'a>, Problem> {
        self.check_path(uri.path())?;
        let (parameters, shape, grant) = match uri.path().strip_prefix(NAMED_SHAPES) {
            Some(name) => {
                let name = percent_encoding::percent_decode_str(name).decode_utf8_lossy();
                let token = Box::pin(self.access.verify_token(token)).await?;
                let parameters = Parameters::parse(uri.query().unwrap_or_default())?;
                let (shape, grant) = Box::pin(self.access.open_named(&name, token, &parameters)).await?;
                caller.authenticate(Some(&grant.user.connections))?;
                (parameters, shape, Some(grant))
            }
            None => {
                let mut parameters = self.with_secret(uri, caller).await?;
                let shape = self.access.shape_of_proxy(&mut parameters)?;
                (parameters, shape, None)
            }
        };
        self.access.check_tables(&shape)?;
        let holder = match &grant {
            Some(grant) => Some(grant.holder),
            None => self.access.holder_behind_proxy(&shape, &parameters),
        };
        Ok(Authorized { parameters, shape, grant, holder })
    }

    /// A ticket stands for a request to `/v1/shape`, so it opens nothing that such a request could not.
    pub async fn redeem(&self, ticket: &str, caller: &Caller) -> Result<(Shape, Grant), Problem> {
        self.check_path("/v1/shape")?;
        let (shape, grant) = self.access.open_ticket(ticket, self.ticket_lifetime()?).await?;
        caller.authenticate(Some(&grant.user.connections))?;
        self.access.check_tables(&shape)?;
        Ok((shape, grant))
    }

    pub fn consent(&self) -> Consent {
        Consent::new(self.config.ticket_lifetime)
    }

    /// The holder as it is now, for the stream of this handle. One with no grant has the secret, and so a proxy's consent.
    pub fn vouching(&self, holder: Holder, grant: Option<&Grant>, handle: Option<Handle>) -> Holder {
        let holder = if grant.is_none() { holder.during(Some(self.consent().term(handle))) } else { holder };
        // Two users' unnamed streams can have one handle, and one's requests must not vouch for the other.
        holder.recalling(&self.access.terms, handle.filter(|it| it.seal.is_some_and(names_a_user)))
    }

    /// [`Holder::lapse`]. A proxy's handle from a release that gave no terms has one that began at the upgrade.
    pub fn lapse(&self, holder: &Holder, mut handle: Handle, serve: &Serve) -> Option<Lapse> {
        if let Some(seal) = handle.seal.as_mut().filter(|seal| seal.until == 0 && !names_a_user(**seal)) {
            seal.until = self.consent().end_after(serve.catalog().terms_since?);
        }
        holder.lapse(handle)
    }

    pub fn issue_ticket(&self, user: &str, uri: &Uri) -> Result<String, Problem> {
        let query = uri.query().unwrap_or_default();
        Ticket::issue(&self.access.cipher, user, query, self.ticket_lifetime()?)
    }

    fn ticket_lifetime(&self) -> Result<Duration, Problem> {
        let advice = "tickets are off: start the engine with --ticket-lifetime";
        self.config.ticket_lifetime.ok_or_else(|| Problem::other(StatusCode::FORBIDDEN, advice))
    }
}
