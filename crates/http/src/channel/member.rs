//! One shape of a channel, with the right to follow it.

use std::sync::Arc;

use futures::future::BoxFuture;
use sv_limits::{Charge, Class};
use sv_model::{Position, SourceHistory, Witness};
use sv_serve::{
    Admitted, Asked, ChannelShape, FirstSync, Handle, KeptShape, Received, Refusal, Resumption, Serve,
    Subscription,
};
use tokio::time::Instant;

use super::first_page::FirstPage;
use super::queueing::open_in_turn;
use crate::access::holder::Holder;
use crate::access::newcomers::Asking;
use crate::access::warrant::{Grant, Warrant};
use crate::admission::{Admission, confirm, with_payer};
use crate::stream::offset::Offset;
use crate::transport::problem::Problem;
use crate::transport::request_log;

/// What a shape takes in its worker's channel, beside its subscription.
const MEMBER_BYTES: usize = 1024;

pub struct Member {
    _memory: Charge,
    admission: Arc<Admission>,
    shape: KeptShape,
    /// It is `None` for a shape that the secret opened.
    grant: Option<Arc<Grant>>,
    holder: Option<Holder>,
    /// A checkpoint of an earlier connection, before which it may not join.
    pub not_before: Option<Arc<LastCheckpoint>>,
    /// The checkpoint or the offset that it starts from, and any witness that the client has brought.
    pub witness: Option<(Position, Option<Witness>)>,
    /// It is set while the client waits for its first rows.
    pub first_page: Option<Arc<FirstPage>>,
    /// Whether it was a member at the cursor, so that no checkpoint may pass it by.
    pub is_resumed: bool,
    pub has_joined: bool,
    pub refetches_window: bool,
}

impl Member {
    pub fn new(admission: &Arc<Admission>, warrant: Warrant<KeptShape>) -> Result<Member, Problem> {
        Member::with(admission, warrant, admission.serve.account().reserve(Class::Work, MEMBER_BYTES)?)
    }

    fn with(
        admission: &Arc<Admission>,
        warrant: Warrant<KeptShape>,
        memory: Charge,
    ) -> Result<Member, Problem> {
        Ok(Member {
            _memory: memory,
            grant: warrant.grant(&admission.node.quotas)?.map(Arc::new),
            admission: admission.clone(),
            shape: warrant.shape,
            holder: warrant.holder,
            not_before: None,
            witness: None,
            first_page: None,
            is_resumed: false,
            has_joined: false,
            refetches_window: false,
        })
    }

    /// Lifts the bound on the age of its offset.
    pub fn accept_any_age(&mut self) {
        self.grant.iter_mut().flat_map(Arc::get_mut).for_each(|grant| grant.max_offset_age = None);
    }

    fn holder_of(&self, handle: Option<Handle>) -> Option<Holder> {
        let vouched = |it: Holder| {
            if self.grant.is_none() { it.during(Some(self.admission.consent.term(handle))) } else { it }
        };
        self.holder.map(|holder| self.admission.recalling(vouched(holder), handle))
    }

    pub fn expiry(&self) -> Option<Instant> {
        self.grant.as_ref().map(|grant| grant.expiry)
    }

    /// Whether it has the secret and a signed handle, whose term goes on for as long as the channel does.
    pub fn has_consent(&self) -> bool {
        self.grant.is_none() && self.holder.is_some()
    }

    /// [`Grant::check_ticks`].
    pub fn check_ticks(&self) -> Result<(), Problem> {
        self.grant.as_ref().map_or(Ok(()), |grant| grant.check_ticks())
    }

    /// Takes the terms of another token. If those make it another shape or another user's, that is returned instead.
    pub fn renew(&mut self, warrant: Warrant<KeptShape>) -> Result<Option<Member>, Problem> {
        // A node that is full keeps the shapes that it has.
        let mut memory = self.admission.serve.account().open(Class::Work);
        memory.record(MEMBER_BYTES);
        let renewed = Member::with(&self.admission, warrant, memory)?;
        if renewed.shape != self.shape || !Holder::are_alike(renewed.holder, self.holder) {
            return Ok(Some(renewed));
        }
        let time_filter = self.grant.as_ref().and_then(|grant| grant.time_filter.get().cloned());
        if let Some((grant, hold)) = renewed.grant.as_ref().zip(time_filter) {
            _ = grant.time_filter.set(hold);
        }
        (self.grant, self.holder) = (renewed.grant, renewed.holder);
        Ok(None)
    }
}

impl ChannelShape for Member {
    type Error = Problem;

    fn subject(&self) -> Option<(u32, &KeptShape)> {
        Some((self.holder.as_ref().map_or(0, Holder::number), &self.shape))
    }

    fn note_end(&self, problem: &Problem) {
        request_log::refused(request_log::Subject::Shape(&self.shape.shape()), problem);
    }

    /// A member ends when its token does, so it has had no lapse since it was admitted.
    fn prolong(&self, handle: Handle) -> Handle {
        self.holder_of(Some(handle))
            .map_or(handle, |holder| holder.syncing(holder.prolong(handle), FirstSync::Over))
    }

    fn admit(&self, client: Resumption) -> BoxFuture<'static, Result<Admitted, Problem>> {
        let (admission, grant) = (self.admission.clone(), self.grant.clone());
        let kept = self.shape.clone();
        // It may be admitted again when it has gone further.
        let witness = self.witness.filter(|(position, _)| client.received.position() == Some(*position));
        let holder = self.holder_of(client.handle);
        let can_leap = !self.is_resumed && !self.has_joined;
        let may_refetch = self.refetches_window && !self.has_joined;
        let not_before = self.not_before.clone().filter(|_| !self.has_joined);
        let first_page = self.first_page.clone().filter(|_| client.received == Received::Nothing);
        Box::pin(async move {
            let earliest = match not_before {
                Some(checkpoint) => checkpoint.reach(&admission.serve).await?,
                None => Position::default(),
            };
            if let Some(page) = first_page {
                let open = || async {
                    let asking =
                        admission.await_source_first(holder.as_ref(), Asking::since(page.asked)).await?;
                    let shape = kept.shape();
                    let asked = Asked::kept_as(&admission.serve, &shape, kept.clone());
                    let read = || {
                        page.read(&admission, (&asked, &client, asking), (holder.as_ref(), grant.as_deref()))
                    };
                    let began = Instant::now();
                    let admitted = open_in_turn(&admission.serve, || admission.serve.replanning(read)).await;
                    request_log::answered(&shape, began.elapsed());
                    admitted
                };
                // A client that was refused would ask again over HTTP, all through the outage.
                let opening =
                    admission.serve.through_outages(open, |it| matches!(it, Problem::Unavailable(_)));
                return Ok(opening.await?.joining_from(earliest));
            }
            let shape = kept.shape();
            let asked = Asked::kept_as(&admission.serve, &shape, kept);
            let attempt = || {
                admit_once(
                    &admission,
                    &asked,
                    client,
                    (witness.map(|it| it.1), may_refetch, can_leap),
                    (holder.as_ref(), grant.as_deref()),
                )
            };
            Ok(admission.serve.replanning(attempt).await?.joining_from(earliest))
        })
    }
}

/// Admits a shape by the rules of a live request. A window or an aggregate may be told to refetch because that is cheaper.
/// `witness` is what the client brought, unless the shape has got further on this channel since.
async fn admit_once(
    admission: &Admission,
    asked @ Asked { shape, .. }: &Asked<'_>,
    client: Resumption,
    (witness, may_refetch, can_leap): (Option<Option<Witness>>, bool, bool),
    (holder, grant): (Option<&Holder>, Option<&Grant>),
) -> Result<Admitted, Problem> {
    let offset = client.received.position().unwrap_or_default();
    if let Some(grant) = grant {
        admission.meter(asked, Offset::Through(offset), grant).await?;
    }
    let respond = |subscription: Subscription, handle| async move {
        let subscription = with_payer(subscription, grant);
        let place = (handle, &Offset::Through(offset));
        let (handle, leap) = admission.check_or_leap(&subscription, place, (holder, grant), can_leap).await?;
        if let Some(brought) = witness {
            confirm(&subscription, offset, brought).await?;
        }
        if let Some(leap) = leap {
            return Ok(Admitted::leaping(subscription, shape, handle, leap));
        }
        let admitted = Admitted::new(subscription, shape, handle, offset).await?.joining_from(offset);
        match shape.window.as_ref().filter(|_| shape.relations.is_empty()) {
            _ if !may_refetch => Ok(admitted),
            Some(window) => Box::pin(admitted.unless_missed(2 * window.limit.get() as usize)).await,
            None => Box::pin(admitted.unless_outweighed()).await,
        }
    };
    Ok(asked.admit(&client, respond).await?)
}

/// The checkpoint that a client had last, perhaps from a node that is ahead of this one.
pub struct LastCheckpoint {
    history: SourceHistory,
    position: Position,
}

impl LastCheckpoint {
    pub fn new(position: Position, handle: Handle) -> Arc<LastCheckpoint> {
        Arc::new(LastCheckpoint { history: handle.history(), position })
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
