//! One shape of a channel, with the right to follow it.

use std::sync::Arc;

use futures::future::BoxFuture;
use hyper::{StatusCode, Uri};
use sv_model::{Position, SourceHistory};
use sv_query::Shape;
use sv_serve::{Admitted, ChannelShape, Refusal, Resumption, Serve};
use tokio::time::Instant;

use super::frames::ShapeEntry;
use crate::access::Grant;
use crate::electric::request::{Continuation, Parameters};
use crate::server::api::{Api, Authorized};
use crate::stream::cursor::Check;
use crate::stream::framer::{Dialect, Framer};
use crate::stream::handle;
use crate::stream::lift::Lift;
use crate::stream::offset::{Offset, ReadAhead};
use crate::transport::callers::Caller;
use crate::transport::problem::Problem;

pub struct Member {
    api: Arc<Api>,
    shape: Shape,
    /// It is `None` for a shape that the secret opened.
    grant: Option<Arc<Grant>>,
    /// The URL of a named shape, which is authorised anew with each token.
    named_url: Option<Box<str>>,
    wants_only_changes: bool,
    /// Set if its offset is provisional.
    pub ahead: Option<Box<ReadAhead>>,
    /// A checkpoint of an earlier connection, before which it may not join.
    pub not_before: Option<Arc<LastCheckpoint>>,
    /// The checkpoint that it resumes from, if the client has its check value.
    pub check: Option<(Position, Check)>,
    /// It exists from the shape's first change until a checkpoint ends the last transaction.
    pub framer: Option<Box<Framer>>,
    pub has_joined: bool,
    pub dialect: Dialect,
}

impl Member {
    /// Applies the rules of HTTP to the URL and the token, or opens the ticket if there is no URL.
    pub async fn authorize(
        api: &Arc<Api>,
        caller: &Caller,
        url: Option<&str>,
        token: Option<&str>,
    ) -> Result<Member, Problem> {
        let mut wants_only_changes = false;
        // The session tells a named shape by how its URL begins, so no scheme or host may come first.
        let uri = url.map(|url| url.parse::<Uri>().ok().filter(|_| url.starts_with('/')));
        let (shape, grant) = match (uri, token) {
            (Some(Some(uri)), _) => {
                let Authorized { parameters, shape, grant } = api.authorize(&uri, token, caller).await?;
                wants_only_changes = parameters.wants_only_changes();
                if parameters.into_subset(None)?.is_some() {
                    return Err(Problem::invalid("subset", "ask for a subset over HTTP"));
                }
                (shape, grant)
            }
            (Some(None), _) => {
                return Err(Problem::invalid("url", "send a path and an encoded query string"));
            }
            (None, Some(ticket)) => {
                api.redeem(ticket, caller).await.map(|(shape, grant)| (shape, Some(grant)))?
            }
            (None, None) => return Err(Problem::other(StatusCode::UNAUTHORIZED, "send a `url` or a ticket")),
        };
        let named_url = url.filter(|_| grant.is_some()).map(Box::from);
        let grant = grant.map(Arc::new);
        Ok(Member {
            api: api.clone(),
            shape,
            grant,
            named_url,
            wants_only_changes,
            ahead: None,
            not_before: None,
            check: None,
            framer: None,
            has_joined: false,
            dialect: Dialect::default(),
        })
    }

    pub fn going_on_from(
        mut self,
        entry: &ShapeEntry,
        cursor: Option<&str>,
    ) -> Result<(Member, Continuation), Problem> {
        let continuation = continuation(entry, cursor)?;
        // A channel's positions are the true ones, so those of a lifted shape would go back.
        if !continuation.lift.is_none() && !entry.lifts {
            let next = continuation.handle.map(|handle| handle.after([Some(handle)]));
            return Err(Problem::Refetch("restored", next));
        }
        self.dialect = continuation.dialect();
        Ok((self, continuation))
    }

    pub fn expiry(&self) -> Option<Instant> {
        self.grant.as_ref().map(|grant| grant.expiry)
    }

    pub fn is_named(&self) -> bool {
        self.named_url.is_some()
    }

    /// Authorises the shape with another token. If its claims make it another shape, that is returned instead.
    pub async fn renew(&mut self, caller: &Caller, token: &str) -> Result<Option<Member>, Problem> {
        // The old grant goes first, so that a user who is at the limit on requests can still renew.
        if self.grant.take().is_none() {
            return Ok(None);
        }
        let renewed = Member::authorize(&self.api, caller, self.named_url.as_deref(), Some(token)).await?;
        if renewed.shape != self.shape {
            return Ok(Some(renewed));
        }
        self.grant = renewed.grant;
        Ok(None)
    }
}

impl ChannelShape for Member {
    type Error = Problem;

    fn admit(&self, client: Resumption) -> BoxFuture<'static, Result<Admitted, Problem>> {
        let (api, shape, grant) = (self.api.clone(), self.shape.clone(), self.grant.clone());
        let subsets = (self.ahead.as_deref().copied().filter(|_| !self.has_joined), self.wants_only_changes);
        // It may be admitted again when it has gone further.
        let check = self.check.filter(|(position, _)| client.received.position() == Some(*position));
        let place = (self.dialect.lift, check.map(|(_, check)| check));
        let not_before = self.not_before.clone().filter(|_| !self.has_joined);
        Box::pin(async move {
            let shapes = api.shapes()?;
            let earliest = match not_before {
                Some(checkpoint) => checkpoint.reach(&shapes.serve).await?,
                None => Position::default(),
            };
            let admit = || shapes.admit_to_channel(&shape, client, subsets, place, grant.as_deref());
            Ok(shapes.serve.replanning(admit).await?.joining_from(earliest))
        })
    }
}

/// The checkpoint that a client had last, perhaps from a node that is ahead of this one.
pub struct LastCheckpoint {
    history: SourceHistory,
    position: Position,
}

impl LastCheckpoint {
    pub fn parse(cursor: Option<&str>, handle: Option<&str>) -> Option<Arc<LastCheckpoint>> {
        let (history, position) = (handle::parse(handle?)?.history(), Position(cursor?.parse().ok()?));
        Some(Arc::new(LastCheckpoint { history, position }))
    }

    /// Waits until the node has come as far, and returns the least position that the next checkpoint may have. Any
    /// will do if the database no longer has this one, since the positions of two histories cannot be compared.
    async fn reach(&self, serve: &Serve) -> Result<Position, Refusal> {
        let LastCheckpoint { history: SourceHistory { epoch, incarnation }, position } = *self;
        match serve.retrace(epoch, incarnation, position).await {
            Ok(()) if serve.catalog().lineage.includes(incarnation, position) => Ok(position),
            Err(refusal @ Refusal::Unavailable(_)) => Err(refusal),
            _ => Ok(Position::default()),
        }
    }
}

/// Reads the entry's handle and offset as those of a live request.
fn continuation(entry: &ShapeEntry, cursor: Option<&str>) -> Result<Continuation, Problem> {
    let offset = entry.offset.clone().or(cursor.map(|cursor| format!("{cursor}_0")));
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs([("live", "true"), ("handle", &entry.handle)])
        .extend_pairs(offset.iter().map(|offset| ("offset", offset)))
        .extend_pairs(entry.expired_handle.iter().map(|handle| ("expired_handle", handle)))
        .finish();
    let mut continuation = Parameters::parse(&query)?.continuation()?;
    // A cursor is a true position, whatever the shape is shown.
    if let (None, Some(Ok(position))) = (&entry.offset, cursor.map(str::parse)) {
        (continuation.offset, continuation.lift) =
            (Offset::Through(Position(position)), Lift::in_handle(&entry.handle));
    }
    Ok(continuation)
}
