//! Answers a request for a subset of a shape's rows.
//!
//! A client with `log=changes_only` pauses its stream, adds the reply's rows to its own, and goes on from the reply's
//! offset. It may have several requests open, and keeps the offset of whichever reply comes last. No reply's offset may
//! therefore be later than the rows of any other, or those rows would miss changes. Five rules follow, and
//! `journal/design/subsets.md` gives the reasons for each.
//!
//! 1. With an offset, read at that position, and leave the client there.
//! 2. With no offset yet, choose the stream's [start](crate::electric::start) before any of the client's subsets is read.
//! 3. A subset that may have been read ahead of the offset makes it *provisional* until the stream has answered. The mark
//!    is on the handle too, with that offset's position, and a reply that was read at the offset leaves the handle alone.
//! 4. Do not let the client drop changes that it takes for duplicates, and claim no transaction past the rows.
//! 5. Never answer a stale handle with 409. Return it, and let the stream refetch.

use std::future::ready;
use std::sync::Arc;

use async_stream::try_stream;
use hyper::header::HeaderValue;
use parking_lot::Mutex;
use sv_model::Position;
use sv_query::{QueryError, ReplicaMode, Shape};
use sv_serve::{Handle, Received, Refusal, Resumption, Seal, Subscription, SubsetReader, admit};
use tokio::time::{Instant, timeout_at};

use crate::access::holder::sealed;
use crate::access::quota::Meter;
use crate::access::rules::Grant;
use crate::admission::check_expiry;
use crate::electric::reply::SubsetReply;
use crate::electric::request::{Continuation, Due};
use crate::electric::shapes::Shapes;
use crate::electric::start::{NO_START, Start, Step};
use crate::electric::subset_request::{SubsetRequest, invalid};
use crate::pages::PageReader;
use crate::stream::framer::Framer;
use crate::stream::handle;
use crate::stream::offset::{Offset, ReadAhead, SubsetOffset};
use crate::transport::body::{Body, Pieces};
use crate::transport::problem::Problem;
use crate::transport::response::value;

/// Electric's client keeps its handle or its offset if the reply's is empty.
const UNCHANGED: HeaderValue = HeaderValue::from_static("");

/// One request that is being answered.
pub struct SubsetAnswer<'a> {
    pub shapes: &'a Shapes,
    pub shape: &'a Shape,
    pub request: &'a SubsetRequest,
    pub continuation: &'a Continuation,
    pub grant: Option<&'a Grant>,
    pub attempts: Mutex<Attempts>,
}

/// A subset is tried on other access paths if it meets a group that is too large, all in one of its user's turns.
#[derive(Default)]
pub struct Attempts {
    failed: Option<SubsetReader>,
    diverted: Option<SubsetReader>,
    meter: Option<Arc<Meter>>,
}

impl SubsetAnswer<'_> {
    pub async fn reply(self) -> Result<SubsetReply, Problem> {
        let deadline = Instant::now() + self.shapes.page_timeout;
        let outcome = timeout_at(deadline, async {
            let mut is_stale = false;
            loop {
                let in_place = if is_stale { None } else { Some(self.reply_in_place().await) };
                let outcome = match in_place {
                    None | Some(Err(Problem::Refetch(..))) => {
                        is_stale = true;
                        self.reply_to_stale_client().await
                    }
                    Some(outcome) => outcome,
                };
                let at = self.synced_at().filter(|_| !is_stale);
                if !matches!(outcome, Err(Problem::Invalid(..))) || !self.divert(at).await? {
                    return outcome;
                }
            }
        });
        let outcome = outcome.await;
        check_expiry(self.grant)?;
        match outcome {
            Ok(Ok(reply)) => Ok(SubsetReply { body: reply.body.until(deadline), ..reply }),
            Ok(Err(Problem::Refetch(..))) => Err(Refusal::overtaken().into()),
            Ok(Err(problem)) => Err(problem),
            Err(_) => Err(Problem::Unavailable("the subset took too long to read")),
        }
    }

    /// Returns whether the next attempt has other access paths to try. `at` is where it must be read, if that matters.
    async fn divert(&self, at: Option<Position>) -> Result<bool, Problem> {
        let Some(failed) = self.attempts.lock().failed.take() else { return Ok(false) };
        let other = failed.divert(&self.shapes.serve, self.shape, &self.request.subset, at).await;
        let attempts = &mut *self.attempts.lock();
        attempts.diverted = other.map_err(blame_subset)?;
        Ok(attempts.diverted.is_some())
    }

    /// Fails with [`Problem::Refetch`] if the client cannot go on from where it says that it is.
    async fn reply_in_place(&self) -> Result<SubsetReply, Problem> {
        let step = self.step();
        match step {
            Some(Step::Settle(handle, start)) => {
                let handle = self.reaching_back(handle, Position::default());
                return Err(Problem::RefetchWith(None, handle::text_with_note(handle, start)));
            }
            // Another request of this client may have been given a start by a node that is ahead of this one.
            Some(Step::ReadAhead(..) | Step::ReadLate | Step::ReadWithoutStart) => {
                self.shapes.serve.overtake_all_nodes().await?
            }
            None if self.continuation.has_no_start => self.shapes.serve.overtake_all_nodes().await?,
            _ => {}
        }
        let (client, ahead) = (self.place(), self.continuation.ahead.as_deref());
        let Resumption { received, handle: given, .. } = client;
        let admitted = |subscription, handle| ready(Ok((subscription, handle)));
        let (subscription, handle) = admit(&self.shapes.serve, self.shape, &client, admitted).await?;
        let (admission, holder) = (&self.shapes.admission, self.continuation.holder.as_ref());
        admission.earliest_offset(&subscription, self.grant);
        let synced_at = self.synced_at();
        let begins_stream = match self.continuation.wants_only_changes {
            true => !matches!((received, given), (Received::Through(_), Some(_))),
            false => synced_at.is_none(),
        };
        if begins_stream {
            admission.await_source(&subscription, holder).await?;
        }
        let reader = self.plan(&subscription, synced_at).await?;
        if step.is_some() {
            self.shapes.serve.await_snapshot(&subscription).await;
        }
        if !self.continuation.wants_only_changes {
            let at = synced_at.unwrap_or_else(|| subscription.head());
            let handle = match synced_at {
                Some(_) => {
                    admission
                        .check_offset(
                            &subscription,
                            (handle, &self.continuation.offset),
                            None,
                            (holder, self.grant),
                        )
                        .await?
                }
                None => sealed(holder, handle, at),
            };
            let at = at.max(reader.since());
            let (handle, offset) = (value(handle::text(handle)), value(Offset::Through(at)));
            return self.read(subscription, reader, at, [handle, offset]).await;
        }
        let (Received::Through(after), Some(given)) = (received, given) else {
            let head = subscription.head().max(reader.since());
            if let Some(Step::Offer { round, follows_another }) = step {
                let at = match follows_another {
                    true => self.rewound(&subscription, handle).await?,
                    false => subscription.head(),
                };
                admission.require_epoch(&subscription)?;
                let (handle, start) = (sealed(holder, handle, at), Start::Offered(at, round, rand::random()));
                return Err(Problem::RefetchWith(None, handle::text_with_note(handle, start)));
            }
            if step == Some(Step::ReadLate) {
                return self.read(subscription, reader, head, [UNCHANGED; 2]).await;
            }
            let offset = SubsetOffset::new(Position::default(), None, rand::random());
            return self.read(subscription, reader, head, [value(NO_START), value(offset)]).await;
        };
        let given = self.reaching_back(given, after);
        admission
            .check_offset(&subscription, (given, &Offset::Through(after)), ahead, (holder, self.grant))
            .await?;
        self.continuation.confirm(&subscription).await?;
        let at = match step {
            Some(Step::ReadAhead(..)) => subscription.head(),
            // The client may yet adopt another start, but none that is later than its first rows.
            _ => ahead.map_or(after, |ahead| ahead.position.max(after)),
        };
        let at = at.max(reader.since());
        let witness = subscription.witness(at).await?.map(|witness| (at, witness));
        // Any handle or mark in this reply would replace that of a reply which it overtakes.
        if (self.continuation.due, step, at) == (Due::Untold, None, after)
            && given.takes_upserts == self.takes_upserts()
            && Some(given) == client.handle
        {
            let offset =
                SubsetOffset::new(after, None, rand::random()).only_under(given).with_witness(witness);
            return self.read(subscription, reader, at, [UNCHANGED, value(offset)]).await;
        }
        // Another reply to the same request may have been read at any time since the handle was issued.
        let ahead = Some(ReadAhead { history: given.history(), position: at });
        let offset = SubsetOffset::new(after, ahead, rand::random()).with_witness(witness);
        self.read(subscription, reader, at, [self.handle_to_adopt(given), value(offset)]).await
    }

    /// A start that is some seconds back, but not before the expired handle shows that its client had this shape. That
    /// handle was issued before any of this stream's subsets was read, so its start is early enough.
    async fn rewound(&self, subscription: &Subscription, handle: Handle) -> Result<Position, Refusal> {
        if self.continuation.holder.is_none() {
            return subscription.await_position_ago(self.shapes.rewind()).await;
        }
        let head = subscription.head();
        Ok(match self.expired_seal(handle) {
            Some(seal) => {
                subscription.await_position_ago(self.shapes.rewind()).await?.max(seal.start.min(head))
            }
            None => head,
        })
    }

    /// The seal of the client's expired handle, if it is good for this one too and there has been no lapse since.
    fn expired_seal(&self, handle: Handle) -> Option<Seal> {
        let (holder, handle) =
            (self.continuation.holder?, Handle { seal: self.request.expired?.seal, ..handle });
        handle.seal.filter(|_| holder.start(handle).is_ok() && holder.lapse(handle).is_none())
    }

    /// An offer that comes late replaces the client's handle, and leaves it the earlier start of another offer. That
    /// offer is then its expired handle, whose seal this takes if its own begins after `needed`.
    fn reaching_back(&self, handle: Handle, needed: Position) -> Handle {
        let is_better = |other: &Seal| handle.seal.is_some_and(|own| own.start > needed.max(other.start));
        Handle { seal: self.expired_seal(handle).filter(is_better).or(handle.seal), ..handle }
    }

    /// A client that will have every row from its stream does not adopt this reply's offset. During a first sync it
    /// refuses two subsets that disagree about a row, so they are read where that sync is.
    fn synced_at(&self) -> Option<Position> {
        match self.place().received {
            Received::Pages { at, .. } | Received::Through(at) if !self.continuation.wants_only_changes => {
                Some(at)
            }
            _ => None,
        }
    }

    fn step(&self) -> Option<Step> {
        let Continuation { offset, wants_only_changes, .. } = self.continuation;
        (*offset == Offset::Now && *wants_only_changes).then_some(self.request.step)
    }

    /// Where the client is. One that has no offset is at its start, if that has been chosen.
    fn place(&self) -> Resumption {
        let client = self.continuation.resumption();
        match self.step() {
            Some(Step::ReadAhead(handle, start) | Step::ReadAt(handle, start)) => {
                Resumption { received: Received::Through(start), handle: Some(handle), ..client }
            }
            _ => client,
        }
    }

    /// Reads at the head, and leaves the client where it was. Its stream will then be told to refetch, or else will
    /// repeat the changes since its offset.
    async fn reply_to_stale_client(&self) -> Result<SubsetReply, Problem> {
        let subscription = self.shapes.serve.subscribe(self.shape).await?;
        self.shapes.admission.await_source(&subscription, self.continuation.holder.as_ref()).await?;
        let reader = self.plan(&subscription, None).await?;
        let head = subscription.head().max(reader.since());
        let (client, ahead) = (self.place(), self.continuation.ahead.as_deref());
        let offset = match client.received {
            Received::Through(through) => {
                let history = ahead.map(|ahead| ahead.history).or(client.handle.map(Handle::history));
                let history = history.unwrap_or(subscription.history());
                let position = ahead.map_or(head, |ahead| ahead.position.max(head));
                let ahead = Some(ReadAhead { history, position });
                // Its own witness may be the only sign that it is stale.
                let witness = self.continuation.witness.or(Some(head).zip(subscription.witness(head).await?));
                value(SubsetOffset::new(through, ahead, rand::random()).with_witness(witness))
            }
            // The read at the head was refused, so there is nothing else to try.
            Received::Nothing => return Err(Refusal::overtaken().into()),
            _ => self.request.offset.clone(),
        };
        let handle = client.handle.map(|given| self.handle_to_adopt(given));
        let handle = handle.or(self.request.handle.clone()).expect("an offset comes with a handle");
        self.read(subscription, reader, head, [handle, offset]).await
    }

    fn handle_to_adopt(&self, given: Handle) -> HeaderValue {
        let handle = Handle { takes_upserts: self.takes_upserts(), ..given };
        value(handle::provisional_text(handle, self.place().received.position()))
    }

    fn takes_upserts(&self) -> bool {
        self.continuation.wants_only_changes && self.shape.replica == ReplicaMode::Default
    }

    async fn plan(&self, subscription: &Subscription, at: Option<Position>) -> Result<SubsetReader, Problem> {
        if let Some(reader) = self.attempts.lock().diverted.clone() {
            let other = reader.subscription();
            let is_alike =
                (other.identity(), other.history()) == (subscription.identity(), subscription.history());
            return if is_alike { Ok(reader) } else { Err(Refusal::overtaken().into()) };
        }
        let planned = self.shapes.serve.plan_subset(self.shape, subscription, &self.request.subset, at).await;
        planned.map_err(blame_subset)
    }

    async fn read(
        &self,
        subscription: Subscription,
        reader: SubsetReader,
        at: Position,
        [handle, offset]: [HeaderValue; 2],
    ) -> Result<SubsetReply, Problem> {
        let metered = self.grant.filter(|grant| grant.metered.is_some() || reader.chooses_groups());
        let earlier = self.attempts.lock().meter.take();
        let meter = match (earlier, metered) {
            (None, Some(grant)) => Some(Arc::new(grant.user.begin_metered_read(grant.shape).await?)),
            (meter, _) => meter,
        };
        let (plan, subset) = (subscription.plan().clone(), &self.request.subset);
        let wanted = subset.limit.map_or(u64::MAX, |limit| limit.saturating_add(subset.offset));
        let pages = PageReader {
            subset: Some((reader.clone(), wanted)),
            ..self.shapes.admission.page_reader(&reader.subscription(), at, self.grant)
        };
        let body = Body::from_pieces(rows(pages, subset.offset, meter.clone())).await.map_err(|refusal| {
            let attempts = &mut *self.attempts.lock();
            (attempts.failed, attempts.meter) = (Some(reader), meter);
            blame_subset(refusal)
        })?;
        metrics::counter!("sharedview_subsets_total").increment(1);
        Ok(SubsetReply { plan, handle, offset, body })
    }
}

/// The reply is one JSON object, however many pages it takes. Only one of them is in memory at a time.
fn rows(mut pages: PageReader, mut skip: u64, meter: Option<Arc<Meter>>) -> Pieces {
    let snapshot = pages.subscription.snapshot_at(pages.at);
    let mut framer =
        Framer::of_subset(pages.subscription.plan(), pages.at, snapshot.as_ref(), rand::random());
    Box::pin(try_stream! {
        while pages.wants_rows() {
            if meter.as_ref().is_some_and(|meter| meter.is_spent()) {
                Err(Refusal::Unavailable("too many rows were read from the database for this user"))?;
            }
            let (rows, more) = pages.read(meter.clone()).await?;
            let count = rows.count() as u64;
            for await piece in pages.encode(rows, skip.min(count) as usize, &mut framer) {
                yield piece?;
            }
            skip = skip.saturating_sub(count);
            let Some(more) = more else { break };
            pages.advance(more, count);
        }
        yield framer.finish(None);
    })
}

/// The shape has been planned by now, so a 400 is about the subset.
fn blame_subset(refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Invalid(QueryError { parameter, message })
        | Refusal::UnprovenOrder(QueryError { parameter, message }) => invalid(parameter, &message),
        other => other.into(),
    }
}
