//! One shape in a channel: its feed, and the events that it has read and may not send yet.

use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use sv_engine::{Event, Progress};
use sv_model::{Position, planted};
use sv_query::{Plan, Shape};

use crate::admission::{Handle, Received, Resumption};
use crate::feed::Feed;
use crate::kept_shape::KeptShape;
use crate::ledger::{self, Phase, Subject};
use crate::listeners::Wakeup;
use crate::path_change::PathChange;
use crate::refusal::Refusal;
use crate::resume;
use crate::serve::Serve;
use crate::shared::Listener;
use crate::subscription::Subscription;
use crate::tail::Chunk;

/// The client's name for a shape in its channel.
pub type ShapeId = u32;

/// A shape as the protocol knows it, with whatever the protocol needs to keep beside it.
pub trait ChannelShape {
    type Error: From<Refusal> + Send + 'static;

    /// Passes the client through [`admit`](crate::admission::admit), as for any live request, and answers with [`Admitted::new`].
    /// It is called again if the subscription ends, to find either another or the reason for a refetch.
    fn admit(&self, client: Resumption) -> BoxFuture<'static, Result<Admitted, Self::Error>>;

    /// The handle with which the client is to resume, in place of one that has been admitted.
    fn prolong(&self, handle: Handle) -> Handle {
        handle
    }

    /// Its user's number and its query, for `sharedview top`.
    fn subject(&self) -> Option<(u32, &KeptShape)> {
        None
    }

    /// The channel is about to drop the shape for this reason.
    fn note_end(&self, _: &Self::Error) {}
}

pub struct Admitted {
    handle: Handle,
    feed: Feed,
    first: Chunk,
    earliest: Position,
}

impl Admitted {
    /// Reads the first chunk too, so that an offset whose history is gone is refused with a new handle.
    pub async fn new(
        subscription: Subscription,
        shape: &Shape,
        handle: Handle,
        offset: Position,
    ) -> Result<Self, Refusal> {
        subscription.keep_shape(shape);
        let mut feed = subscription.follow_to_send(offset);
        Ok(Admitted { handle, first: feed.first().await?, feed, earliest: offset })
    }

    /// For a shape that is to join, and whose first chunk passes over positions at which its rows will not be exact.
    pub fn leaping(subscription: Subscription, shape: &Shape, handle: Handle, leap: Chunk) -> Admitted {
        subscription.keep_shape(shape);
        let end = leap.through.expect("a leap is whole");
        Admitted { handle, first: leap, feed: subscription.follow_to_send(end), earliest: end }
    }

    /// Orders a refetch if the client has been away for [`Config::resume_grace`](crate::config::Config::resume_grace), and has
    /// missed more changes than this. It reads no further than it must, and a failure leaves the client to resume.
    pub async fn unless_missed(self, most: usize) -> Result<Admitted, Refusal> {
        let (mut feed, mut chunk, mut missed) = (self.feed.fork(), self.first.clone(), 0);
        let is_old = |position| self.feed.client().front.recent.is_old(position);
        while missed > 0
            || is_old(chunk.events.first().map_or(feed.progress().complete(), |it| it.candidate.position))
        {
            missed += chunk.events.len();
            if missed > most {
                return Err(Refusal::Refetch("too_far_behind"));
            } else if chunk.current {
                break;
            }
            let Ok(next) = feed.next().await else { break };
            chunk = next;
        }
        Ok(self)
    }

    /// The same for an aggregate, or a window whose limit does not say how large it is because it has related rows.
    pub async fn unless_outweighed(self) -> Result<Admitted, Refusal> {
        match resume::is_reopening_cheaper(self.feed.client(), self.earliest, &self.first).await {
            true => Err(Refusal::Refetch("too_far_behind")),
            false => Ok(self),
        }
    }

    /// Keeps the shape from joining before a position.
    pub fn joining_from(self, position: Position) -> Admitted {
        Admitted { earliest: self.earliest.max(position), ..self }
    }

    /// Goes on from inside the transaction that follows its offset. The rest of that must come in the same order as
    /// the start did, and so on the same access paths.
    async fn inside(
        mut self,
        serve: &Serve,
        former: Handle,
        progress: Progress,
    ) -> Result<Admitted, Refusal> {
        let mut subscription = Subscription::new(self.feed.client().clone());
        // A lens moves by whole transactions.
        if self.handle.paths != former.paths || subscription.0.narrowed.is_some() {
            let shape = subscription.kept_shape();
            let is_alike = |it: &Subscription| {
                (it.identity(), it.incarnation()) == (self.handle.identity, self.handle.incarnation)
                    && it.has_history_from(progress.complete())
            };
            let found = serve.subscribe_on(former.paths, &shape).await?.filter(is_alike);
            subscription = found.ok_or(Refusal::unavailable("the subscription has ended"))?;
            subscription.keep_shape(&shape);
            self.handle = former;
        }
        let first = Chunk { events: Arc::default(), through: None, current: false };
        Ok(Admitted { feed: Feed::at(subscription.0, progress), first, ..self })
    }
}

/// Some events of one shape. There is at least one.
#[derive(Clone)]
pub struct Changes {
    pub id: ShapeId,
    pub plan: Arc<Plan>,
    /// Whether a checkpoint of this channel has told the client that the shape is a member.
    pub has_joined: bool,
    chunk: Arc<[Event]>,
    range: Range<usize>,
}

impl Changes {
    fn of(id: ShapeId, feed: &Feed, chunk: Arc<[Event]>) -> Option<Box<Changes>> {
        let all = 0..chunk.len();
        (!all.is_empty()).then(|| Changes::among(chunk, all, (id, feed.plan().clone())).into())
    }

    /// The chunk may have other shapes' events too.
    pub(super) fn among(
        chunk: Arc<[Event]>,
        range: Range<usize>,
        (id, plan): (ShapeId, Arc<Plan>),
    ) -> Changes {
        Changes { id, plan, has_joined: false, chunk, range }
    }

    pub fn events(&self) -> &[Event] {
        &self.chunk[self.range.clone()]
    }

    pub(super) fn first_position(&self) -> Position {
        self.chunk[self.range.start].candidate.position
    }

    pub(super) fn last_position(&self) -> Position {
        self.chunk[self.range.end - 1].candidate.position
    }

    /// Takes its events up to a position, if it has any. It must have later ones too.
    pub(super) fn split_through(&mut self, position: Position) -> Option<Changes> {
        let (start, count) =
            (self.range.start, self.events().partition_point(|event| event.candidate.position <= position));
        self.range.start += count;
        (count > 0).then(|| Changes { range: start..start + count, ..self.clone() })
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// It holds no checkpoint back.
    Joining,
    /// It is a member, and the next checkpoint must tell the client so, along with its handle.
    Unannounced,
    /// It is a member with a new handle, which the client is given at the first checkpoint from [`Slot::earliest`] on.
    Renewed,
    Member,
}

#[allow(clippy::large_enum_variant, reason = "nearly every slot has its feed")]
enum Source<Error> {
    Admission(BoxFuture<'static, Result<Admitted, Error>>),
    /// The flag is set if the shape is current, and its lens is only working on the latest changes.
    CatchUp(BoxFuture<'static, (Feed, Result<Chunk, Refusal>)>, bool),
    Feed(Feed),
    /// The channel has yet to hear of it.
    Failed(Option<Error>),
}

pub(super) struct Slot<S: ChannelShape> {
    pub id: ShapeId,
    pub shape: S,
    pub standing: Standing,
    /// The earliest position at which it can join, which is usually the one that the client brought.
    pub earliest: Position,
    pub handle: Option<Handle>,
    /// The handle that the client must not be given again.
    expired_handle: Option<Box<Handle>>,
    /// Whether it reads its scope's subscription, and has none of its own.
    pub is_derived: bool,
    source: Source<S::Error>,
    listener: Option<Listener>,
    path_change: PathChange,
    /// How far it has read. It reads no further while it has unsent events, so it holds at most one chunk.
    progress: Progress,
    /// It is boxed, since most slots rest and have none.
    unsent: Option<Box<Changes>>,
    /// Whether the subscription had nothing beyond `progress`, the last time that the channel read its shapes.
    is_drained: bool,
}

impl<S: ChannelShape> Slot<S> {
    pub fn new(id: ShapeId, shape: S, client: Resumption, standing: Standing) -> Slot<S> {
        let offset = client.received.position().unwrap_or_default();
        Slot {
            id,
            source: Source::Admission(shape.admit(client)),
            shape,
            standing,
            earliest: offset,
            handle: client.handle,
            expired_handle: client.expired_handle.map(Box::new),
            is_derived: false,
            listener: None,
            path_change: PathChange::default(),
            progress: Progress::Through(offset),
            unsent: None,
            is_drained: false,
        }
    }

    /// Is ready when an admission or a catch-up has ended, and says whether it may now read another subscription. An error ends
    /// the shape.
    pub fn poll(
        &mut self,
        serve: &Serve,
        context: &mut Context<'_>,
        wakeup: &Arc<Wakeup>,
    ) -> Poll<Result<bool, S::Error>> {
        let _entered = ledger::enter(|| {
            self.shape.subject().filter(|_| !self.has_feed()).map(|(user, shape)| Subject::query(user, shape))
        });
        match &mut self.source {
            Source::Feed(_) => return Poll::Pending,
            Source::Failed(error) => {
                return Poll::Ready(Err(error.take().expect("a shape that has failed leaves its channel")));
            }
            Source::Admission(admission) => {
                let Admitted { handle, feed, first, earliest } = ready!(admission.poll_unpin(context))?;
                let handle = self.shape.prolong(handle);
                let former = self.handle.replace(handle);
                if self.standing == Standing::Joining {
                    self.earliest = earliest;
                } else if former != Some(handle) {
                    self.note_new_handle();
                    // The client's handle is not good beyond its incarnation, so no checkpoint may come without this one.
                    if former.is_some_and(|it| it.incarnation != handle.incarnation) {
                        self.standing = Standing::Unannounced;
                    }
                }
                self.listener = Some(feed.listen(wakeup));
                self.keep(feed, first);
            }
            Source::CatchUp(page, _) => match ready!(page.poll_unpin(context)) {
                (feed, Ok(chunk)) => {
                    let is_other = !self.listener.as_ref().is_some_and(|it| it.is_on(&feed.client().shared));
                    if is_other {
                        self.listener = Some(feed.listen(wakeup));
                    }
                    self.keep(feed, chunk);
                    return Poll::Ready(Ok(is_other));
                }
                (feed, Err(refusal @ Refusal::Unavailable(_))) if feed.is_open() => {
                    self.refuse(refusal.into())
                }
                // Admission reads only the transaction's first page, so it would not meet this failure again. It is
                // needed only to give the client its next handle.
                (feed, Err(refusal))
                    if feed.is_open()
                        && (feed.is_hopeless() || matches!(self.progress, Progress::Within(_))) =>
                {
                    let reason = if let Refusal::Refetch(reason) = refusal { reason } else { "unreadable" };
                    self.source = Source::Admission(self.admission(Received::Unfinishable(reason)));
                }
                (_, Err(_)) => self.admit_again(serve),
            },
        }
        Poll::Ready(Ok(true))
    }

    /// Has the next poll end the shape.
    pub fn refuse(&mut self, error: S::Error) {
        self.source = Source::Failed(Some(error));
    }

    /// Whether it has an admission or a catch-up under way.
    pub fn is_working(&self) -> bool {
        matches!(self.source, Source::Admission(_) | Source::CatchUp(..))
    }

    pub fn expired_handle(&self) -> Option<Handle> {
        self.expired_handle.as_deref().copied()
    }

    /// A handle that is being admitted is prolonged when that ends.
    pub fn prolong(&mut self) {
        if let Some(handle) = self.handle.filter(|_| !matches!(self.source, Source::Admission(_))) {
            self.handle = Some(self.shape.prolong(handle));
            if self.handle != Some(handle) && self.standing == Standing::Member {
                self.standing = Standing::Renewed;
            }
        }
    }

    pub fn advance_path_change(&mut self, serve: &Serve, wakeup: &Arc<Wakeup>) {
        let expired_handle = self.expired_handle();
        if let (Source::Feed(feed), Some(handle), None) = (&mut self.source, &mut self.handle, &self.unsent)
            && self.standing == Standing::Member
            && self.path_change.advance(serve, feed, handle, expired_handle)
        {
            (self.listener, self.is_derived) = (Some(feed.listen(wakeup)), feed.is_narrowed());
            self.note_new_handle();
            wakeup.set();
        }
    }

    pub fn has_best_paths(&self) -> bool {
        self.path_change.is_idle()
            && matches!(&self.source, Source::Feed(feed) if !feed.client().is_outdated())
    }

    /// The handle's access paths may have no history from before where the shape is, and the channel can be behind that.
    fn note_new_handle(&mut self) {
        self.earliest = self.earliest.max(self.complete());
        if self.standing == Standing::Member {
            self.standing = Standing::Renewed;
        }
    }

    fn keep(&mut self, feed: Feed, chunk: Chunk) {
        self.is_derived = feed.client().narrowed.is_some();
        self.unsent = Changes::of(self.id, &feed, chunk.events);
        (self.progress, self.source) = (feed.progress().clone(), Source::Feed(feed));
    }

    /// The other members wait meanwhile, since the shape usually needs nothing but a new subscription.
    /// It goes on where it was, so the events that the client has kept aside stay good.
    fn admit_again(&mut self, serve: &Serve) {
        self.path_change = PathChange::default();
        let admission = self.admission(Received::Through(self.complete()));
        self.source = Source::Admission(match self.progress.clone() {
            Progress::Through(_) => admission,
            progress => {
                let (serve, former) = (serve.clone(), self.handle.expect("it has been admitted"));
                Box::pin(async move {
                    let admitted = admission.await?;
                    Ok(admitted.inside(&serve, former, progress).await?)
                })
            }
        });
    }

    fn admission(&self, received: Received) -> BoxFuture<'static, Result<Admitted, S::Error>> {
        let (handle, expired_handle) = (self.handle, self.expired_handle());
        self.shape.admit(Resumption { received, handle, expired_handle })
    }

    /// Reads what live delivery has for it, or begins a catch-up if that does not reach back far enough.
    pub fn read(&mut self, serve: &Serve) {
        self.is_drained = false;
        let (Source::Feed(feed), None) = (&mut self.source, &self.unsent) else { return };
        if !feed.is_open() {
            return self.admit_again(serve);
        }
        let Some((events, is_newest)) = feed.take_live() else {
            let is_current = feed.is_narrowing_live_changes();
            return self.source = Source::CatchUp(Box::pin(feed.next_page()), is_current);
        };
        self.unsent = Changes::of(self.id, feed, events);
        (self.progress, self.is_drained) = (feed.progress().clone(), is_newest);
    }

    /// Its feed, if it is a member that has sent all that its subscription had.
    pub fn idle_feed(&self) -> Option<&Feed> {
        let Source::Feed(feed) = &self.source else { return None };
        let is_idle = self.is_drained && self.unsent.is_none() && self.path_change.is_idle();
        (is_idle && self.standing == Standing::Member).then_some(feed)
    }

    pub fn park(&mut self, serve: &Serve) {
        if let Source::Feed(feed) = &mut self.source {
            serve.park(feed);
        }
    }

    /// The feed of a slot that rests.
    pub fn resting_feed(&mut self) -> &mut Feed {
        let Source::Feed(feed) = &mut self.source else { unreachable!("an idle slot has its feed") };
        feed
    }

    /// Ends a rest, in which it has had no events up to the position but those that are unsent.
    pub fn wake(&mut self, position: Position, unsent: Option<Changes>) {
        let feed = self.resting_feed();
        feed.pass_over(position);
        (self.progress, self.unsent) = (feed.progress().clone(), unsent.map(Box::new));
    }

    pub fn take_through(&mut self, position: Position) -> Option<Changes> {
        let all = self.unsent.take_if(|unsent| unsent.last_position() <= position);
        all.map(|all| *all).or_else(|| self.unsent.as_mut()?.split_through(position))
    }

    /// Makes the shape a member at a checkpoint, if it can be one. Returns what the client has yet to be told.
    pub fn pass_checkpoint(&mut self, position: Position) -> Option<(ShapeId, Handle)> {
        self.can_join_at(position).then(|| {
            self.standing = Standing::Member;
            (self.id, self.handle.expect("it has been admitted"))
        })
    }

    pub fn can_join_at(&self, position: Position) -> bool {
        self.standing != Standing::Member
            && self.is_admitted()
            && (self.earliest <= position || planted!("shape-joins-ahead"))
            && position <= self.complete()
    }

    pub fn complete(&self) -> Position {
        self.progress.complete()
    }

    pub fn begun(&self) -> Position {
        self.progress.begun()
    }

    pub fn has_events_through(&self, position: Position) -> bool {
        self.unsent.as_ref().is_some_and(|unsent| unsent.first_position() <= position)
    }

    pub fn is_admitted(&self) -> bool {
        matches!(self.source, Source::Feed(_) | Source::CatchUp(..))
    }

    pub fn feed(&self) -> Option<&Feed> {
        if let Source::Feed(feed) = &self.source { Some(feed) } else { None }
    }

    pub fn has_feed(&self) -> bool {
        matches!(self.source, Source::Feed(_))
    }

    pub fn phase(&self) -> Phase {
        match &self.source {
            Source::Feed(feed) if feed.is_current() => Phase::Following,
            Source::Feed(_) | Source::CatchUp(..) => Phase::CatchingUp,
            Source::Admission(_) | Source::Failed(_) => Phase::Opening,
        }
    }

    /// Whether it has caught up with the node.
    pub fn is_current(&self) -> bool {
        match &self.source {
            Source::Feed(feed) => feed.is_current(),
            Source::CatchUp(_, is_current) => *is_current,
            Source::Admission(_) | Source::Failed(_) => false,
        }
    }

    /// Whether it should be read again, even if its subscription does not wake the channel.
    pub fn may_have_more(&self) -> bool {
        self.has_feed() && !self.is_drained
    }

    pub fn is_waiting_for_others(&self) -> bool {
        self.unsent.is_some() || self.standing != Standing::Member && self.has_feed()
    }

    /// Its feed, if its subscription is all that keeps it from the frontier.
    pub fn live_short_of(&self, frontier: Position) -> Option<&Feed> {
        let Source::Feed(feed) = &self.source else { return None };
        (self.unsent.is_none() && self.complete() < frontier).then_some(feed)
    }
}
