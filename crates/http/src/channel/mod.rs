//! Channels: many shapes on one connection, at one position. `docs/channels.md` describes the protocol.
//!
//! The serve role's [`Channel`](sv_serve::Channel) decides what may be sent. Here `session` carries out the client's
//! `frames`, authorises each `member` as its HTTP request would be, and encodes the answers. Both transports,
//! `websocket` and `post`, only carry the session's frames.

pub mod frames;
mod member;
pub mod post;
mod session;
pub mod websocket;

use std::sync::Arc;

use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::{Method, StatusCode, Uri, Version};

use self::post::Post;
use self::session::Session;
use self::websocket::{Handshake, Upgrade};
use crate::server::api::{Api, Request, Routed};
use crate::transport::problem::Problem;

pub const PATH: &str = "/v1/channel";
/// What an anonymous connection is charged for each channel that it asks for.
const SESSION_BYTES: usize = 6 << 10;

/// What a request for a channel says in its headers.
pub struct Opening {
    /// Set if the request comes from a page of another origin than the node's own.
    foreign_origin: Option<HeaderValue>,
    /// Whether it has credentials that a browser adds by itself.
    has_credentials: bool,
    handshake: Option<Handshake>,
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
        }
    }

    /// Any page may fetch a shape, but CORS keeps it from doing so with its visitor's cookies. A WebSocket is
    /// exempt from CORS, so the node applies that rule itself, for the sake of a gateway that trusts cookies.
    fn check_origin(&self, allowed: &[String]) -> Result<(), Problem> {
        let is_allowed = match &self.foreign_origin {
            None => true,
            Some(_) if allowed.is_empty() => !self.has_credentials || self.handshake.is_none(),
            Some(origin) => allowed.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(origin.as_bytes())),
        };
        let advice = "a page of this origin may not open a channel unless it is in --channel-origin";
        is_allowed.then_some(()).ok_or_else(|| Problem::other(StatusCode::FORBIDDEN, advice))
    }
}

pub fn route(api: &Arc<Api>, request: Request, opening: Opening) -> Result<Routed, Problem> {
    opening.check_origin(&api.config.channel_origins)?;
    request.caller.charge(SESSION_BYTES);
    let session = || Session::new(api.clone(), request.caller.clone()).map(Box::new);
    match (&request.method, opening.handshake) {
        (&Method::GET, Some(handshake)) => {
            Ok(Routed::WebSocket(Box::new(Upgrade::new(handshake, api.config.compress, session()?))))
        }
        (&Method::POST, _) => {
            let (session, wants_gzip) = (session()?, api.config.compress && request.preferences.gzip);
            Ok(Routed::Post(Box::new(Post { session, body: request.body, wants_gzip })))
        }
        _ => Err(Problem::other(
            StatusCode::BAD_REQUEST,
            "open a channel with a WebSocket of version 13, or with POST if a proxy cannot upgrade",
        )),
    }
}
