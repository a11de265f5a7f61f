//! Turns a URL and its credentials into the shape that its caller may have, in either protocol.

use std::sync::Arc;
use std::time::Duration;

use hyper::{StatusCode, Uri};
use sv_serve::Arrivals;
use tokio::runtime::Handle;

use super::parameters::{NO_SUBSETS, Parameters};
use super::rules::{Access, Opened, Permit};
use super::term::Consent;
use super::tickets::Ticket;
use super::warrant::Warrant;
use crate::channel::names::ClientNames;
use crate::config::Config;
use crate::transport::callers::Caller;
use crate::transport::problem::Problem;

pub const NAMED_SHAPES: &str = "/v1/shapes/";

pub struct Gate {
    pub config: Config,
    pub access: Access,
    pub client_names: ClientNames,
    /// Handshakes and the opening frames of channels wait here for the threads that have the sockets.
    pub arrivals: Arrivals,
}

/// A shape that a caller may have. It has no permit if the caller has the secret.
pub type Authorized = (Warrant, Option<Permit>);

impl Gate {
    pub fn new(config: Config, access: Access) -> Arc<Gate> {
        Arc::new(Gate {
            config,
            access,
            client_names: ClientNames::default(),
            arrivals: Arrivals::new(Handle::try_current().map_or(1, |it| it.metrics().num_workers())),
        })
    }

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
    ) -> Result<(Parameters<'a>, Authorized), Problem> {
        self.check_path(uri.path())?;
        let Some(name) = uri.path().strip_prefix(NAMED_SHAPES) else {
            let mut parameters = self.with_secret(uri, caller).await?;
            let shape = self.access.shape_of_proxy(&mut parameters)?;
            self.access.check_tables(&shape)?;
            let holder = self.access.holder_behind_proxy(&shape, &parameters);
            return Ok((parameters, (Warrant { shape, holder, bearer: None }, None)));
        };
        let name = percent_encoding::percent_decode_str(name).decode_utf8_lossy();
        let token = Box::pin(self.access.verify_token(token)).await?;
        let parameters = Parameters::parse(uri.query().unwrap_or_default())?;
        let opened = Box::pin(self.access.open_named(&name, token, &parameters)).await?;
        Ok((parameters, self.let_in(opened, caller)?))
    }

    /// Applies the rules of HTTP to the URL and the token, or opens the ticket if there is no URL.
    pub async fn authorize_for_channel(
        &self,
        url: Option<&str>,
        token: Option<&str>,
        caller: &Caller,
    ) -> Result<Authorized, Problem> {
        // A channel tells a named shape by how its URL begins, so no scheme or host may come first.
        match (url.map(|url| url.parse::<Uri>().ok().filter(|_| url.starts_with('/'))), token) {
            (Some(Some(uri)), _) => match self.authorize(&uri, token, caller).await? {
                (parameters, _) if parameters.asks_for_subset => Err(Problem::invalid("subset", NO_SUBSETS)),
                (_, authorized) => Ok(authorized),
            },
            (Some(None), _) => Err(Problem::invalid("url", "send a path and an encoded query string")),
            (None, Some(ticket)) => {
                // A ticket stands for a request to `/v1/shape`, so it opens nothing that such a request could not.
                self.check_path("/v1/shape")?;
                self.ticket_lifetime()?;
                self.let_in(self.access.open_ticket(ticket).await?, caller)
            }
            (None, None) => Err(Problem::other(StatusCode::UNAUTHORIZED, "send a `url` or a ticket")),
        }
    }

    fn let_in(
        &self,
        Opened { warrant, permit, user }: Opened,
        caller: &Caller,
    ) -> Result<Authorized, Problem> {
        caller.authenticate(Some(&user.connections))?;
        self.access.check_tables(&warrant.shape)?;
        Ok((warrant, Some(permit)))
    }

    pub fn consent(&self) -> Consent {
        Consent::new(self.config.ticket_lifetime)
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
