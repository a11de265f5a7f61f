//! Reads the HTTP request that asks for a channel, and chooses its transport.

use std::sync::Arc;

use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::{Method, StatusCode, Uri, Version};

use super::poll::Poll;
use super::post::Post;
use super::reception::{CHANNEL_BYTES, Reception};
use super::websocket::{Handshake, Upgrade};
use crate::access::gate::Gate;
use crate::link::orders::Encoding;
use crate::transport::callers::Caller;
use crate::transport::jitter::slightly_jittered;
use crate::transport::problem::Problem;
use crate::upstream::Upstream;

pub const PATH: &str = "/v1/channel";

/// What a request for a channel says in its headers.
pub struct Opening {
    /// Set if the request comes from a page of another origin than the node's own.
    foreign_origin: Option<HeaderValue>,
    /// Whether it has credentials that a browser adds by itself.
    has_credentials: bool,
    handshake: Option<Handshake>,
    poll: Result<Option<Poll>, Problem>,
}

pub enum Opened {
    Post(Box<Post>),
    WebSocket(Box<Upgrade>),
}

impl Opening {
    pub fn of(version: Version, uri: &Uri, headers: &HeaderMap) -> Opening {
        let host = uri.authority().map(|it| it.as_str()).or_else(|| headers.get(header::HOST)?.to_str().ok());
        let is_foreign = |origin: &&HeaderValue| {
            let origin = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
            origin.zip(host).is_none_or(|((_, origin), host)| !origin.eq_ignore_ascii_case(host))
        };
        Opening {
            foreign_origin: headers.get(header::ORIGIN).filter(is_foreign).cloned(),
            has_credentials: [header::COOKIE, header::AUTHORIZATION]
                .iter()
                .any(|it| headers.contains_key(it)),
            handshake: Handshake::of(headers).filter(|_| version == Version::HTTP_11),
            poll: Poll::of(uri.query()),
        }
    }

    /// Any page may fetch a shape, but CORS keeps it from doing so with its visitor's cookies. A WebSocket is
    /// exempt from CORS, so the node applies that rule itself, for the sake of a gateway that trusts cookies.
    pub fn check_origin(&self, allowed: &[String]) -> Result<(), Problem> {
        let is_allowed = match &self.foreign_origin {
            None => true,
            Some(_) if allowed.is_empty() => !self.has_credentials || self.handshake.is_none(),
            Some(origin) => allowed.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(origin.as_bytes())),
        };
        let advice = "a page of this origin may not open a channel unless it is in --channel-origin";
        is_allowed.then_some(()).ok_or_else(|| Problem::other(StatusCode::FORBIDDEN, advice))
    }

    pub fn open(
        self,
        node: (&Arc<Gate>, &Upstream),
        caller: Arc<Caller>,
        method: &Method,
        body: hyper::body::Incoming,
        accepts_gzip: bool,
    ) -> Result<Opened, Problem> {
        let config = &node.0.config;
        caller.charge(CHANNEL_BYTES);
        let reception =
            |encoding| Reception::new(node, caller, slightly_jittered(config.channel_heartbeat), encoding);
        match (method, self.handshake) {
            (&Method::GET, Some(handshake)) => {
                let deflates = config.compress && handshake.offers_deflate;
                let reception = reception((Encoding::WebSocket { deflates }, false))?;
                Ok(Opened::WebSocket(Box::new(Upgrade::new(handshake, deflates, reception))))
            }
            (&Method::POST, _) => {
                let (wants_gzip, poll) = (config.compress && accepts_gzip, self.poll?);
                let reception = reception((Encoding::Events, wants_gzip && poll.is_none()))?;
                Ok(Opened::Post(Box::new(Post { reception, body, wants_gzip, poll })))
            }
            _ => Err(Problem::other(
                StatusCode::BAD_REQUEST,
                "open a channel with a WebSocket of version 13, or with POST if a proxy cannot upgrade",
            )),
        }
    }
}
