//! Authorises the shapes of one of a client's frames, one after another.
//!
//! That can take seconds, as when an issuer is asked for a new key. The channel must pass on changes and heartbeats meanwhile.

use std::collections::HashMap;
use std::sync::Arc;
use std::vec;

use hyper::StatusCode;
use sv_model::Witness;
use sv_serve::ShapeId;

use super::frames::ShapeEntry;
use crate::access::gate::{Authorized, Gate, NAMED_SHAPES};
use crate::detached::{Detached, detach};
use crate::transport::callers::Caller;
use crate::transport::problem::Problem;

/// What is left to do of a frame.
#[derive(Default)]
pub struct Checks {
    pub added: vec::IntoIter<ShapeEntry>,
    pub renewed: vec::IntoIter<ShapeId>,
    /// For the shapes that have none of their own.
    pub token: Option<Box<str>>,
    pub cursor: Option<String>,
    pub cursor_check: Option<Witness>,
    /// Whether another `open` follows, if the frame is one.
    pub has_more: Option<bool>,
    /// The length of the refusals that were waiting to be sent when it came, and of its own.
    pub refusal_bytes: usize,
    /// Anyone can send a frame, so a bad token in it is verified once, and not for each of a thousand shapes.
    pub bad_tokens: HashMap<Box<str>, Problem>,
}

pub enum Request {
    Add(ShapeEntry),
    /// It has the URL that the shape was added with, unless that was a ticket.
    Renew(ShapeId, Option<Box<str>>),
}

pub struct Verdict {
    pub rest: Box<Checks>,
    pub request: Request,
    pub outcome: Result<Authorized, Problem>,
}

impl Checks {
    /// Other callers may wait for the same key or turn, and a channel's task stops while its socket is full. So a check
    /// that has to wait gets a task of its own.
    pub fn authorize(
        mut self: Box<Self>,
        request: Request,
        (gate, caller): (Arc<Gate>, Arc<Caller>),
    ) -> Detached<Box<Verdict>> {
        detach(async move {
            let (url, token) = match &request {
                Request::Add(entry) => (entry.url.as_deref(), entry.token.as_deref()),
                Request::Renew(_, url) => (url.as_deref(), None),
            };
            let token = token.or(self.token.as_deref());
            let needed = token.filter(|_| url.is_none_or(|url| url.starts_with(NAMED_SHAPES)));
            let outcome = match needed.and_then(|token| self.bad_tokens.get(token)) {
                Some(problem) => Err(problem.clone()),
                None => {
                    tokio::task::consume_budget().await;
                    gate.authorize_for_channel(url, token, &caller).await.inspect_err(|problem| {
                        if let Problem::Other(StatusCode::UNAUTHORIZED, _) | Problem::Unavailable(_) = problem
                        {
                            self.bad_tokens.extend(needed.map(|token| (token.into(), problem.clone())));
                        }
                    })
                }
            };
            Box::new(Verdict { rest: self, request, outcome })
        })
    }
}
