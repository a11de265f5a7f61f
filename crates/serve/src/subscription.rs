//! What a client can ask of a subscription. All clients of one query share the subscription.

mod audit;

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use sv_engine::Identity;
use sv_model::{Cursor, Incarnation, Position, SourceHistory, Witness, planted};
use sv_ports::Tab;
use sv_query::{Plan, Shape};

use crate::client::Client;
use crate::commits::Commits;
use crate::feed::Feed;
use crate::kept_shape::KeptShape;
use crate::narrowed::Stop;
use crate::refusal::Refusal;
use crate::requests::{Request, SyncPage};
use crate::resume;
use crate::snapshot::Snapshot;
use crate::tail::Chunk;
use crate::witnesses::Purpose;

#[derive(Clone)]
pub struct Subscription(pub(crate) Client);

impl Subscription {
    pub(crate) fn new(client: Client) -> Subscription {
        Subscription(client)
    }

    pub fn plan(&self) -> &Arc<Plan> {
        self.0.plan()
    }

    pub fn identity(&self) -> Identity {
        self.0.identity()
    }

    /// A hash of the access paths, which decide the order of rows in a first sync and inside a transaction.
    pub fn paths(&self) -> u64 {
        self.0.narrowed.as_ref().map_or(self.0.shared.paths, |it| it.paths)
    }

    /// Whether all the arrangements that it reads have history from a position on.
    pub(crate) fn has_history_from(&self, position: Position) -> bool {
        self.history_start().is_some_and(|start| start <= position)
    }

    pub(crate) fn history_start(&self) -> Option<Position> {
        let catalog = self.0.front.catalog();
        match &self.0.narrowed {
            Some(_) => catalog.start_of_all(&self.plan().arrangements()),
            None => self.0.shared.history_start(&catalog),
        }
    }

    /// The position of the revision of statistics that chose its access paths.
    pub(crate) fn chosen_at(&self) -> Position {
        Position(
            self.0
                .narrowed
                .as_ref()
                .map_or(&self.0.shared.chosen_at, |it| &it.chosen_at)
                .load(Ordering::Relaxed),
        )
    }

    /// A client must bring this back along with any position that the subscription gives it.
    pub fn incarnation(&self) -> Incarnation {
        self.0.shared.lineage.current()
    }

    pub fn history(&self) -> SourceHistory {
        self.0.history()
    }

    /// Whether the client's history is part of the subscription's. If it saw what a restore has undone, it is not.
    pub fn continues(&self, incarnation: Incarnation, position: Position) -> bool {
        let position = if planted!("undone-offset-accepted") { Position(0) } else { position };
        self.0.shared.lineage.includes(incarnation, position)
    }

    /// What a client must be given with a position, and bring back. It is `None` for history from before the commits'
    /// times were kept. It waits for the store if the position is older than this node remembers.
    pub async fn witness(&self, position: Position) -> Result<Option<Witness>, Refusal> {
        self.0.find_witness(position, Purpose::Give).await
    }

    /// When the last commit up to the position was made, in microseconds since 1970, unless that has been forgotten.
    pub async fn commit_time(&self, position: Position) -> Result<Option<sv_model::CommitTime>, Refusal> {
        let commit = self.0.front.witnesses.find_commit(self.history(), position, Purpose::Compare).await?;
        self.0.is_open().map(|()| commit)
    }

    /// [`Subscription::witness`], if that needs no read.
    pub fn witness_in_memory(&self, position: Position) -> Option<Witness> {
        self.0.front.witnesses.in_memory(position)
    }

    /// Orders a refetch unless this history has the witness that the client brought with its offset, if it brought one.
    pub async fn confirm(&self, offset: Position, brought: Option<Witness>) -> Result<(), Refusal> {
        let Some(brought) = brought.filter(|_| !planted!("witness-not-compared")) else { return Ok(()) };
        match self.0.find_witness(offset, Purpose::Compare).await? {
            Some(own) if own == brought => Ok(()),
            Some(_) => Err(Refusal::Refetch("restored")),
            None => Err(Refusal::Refetch("retention")),
        }
    }

    /// The node's frontier, from which a first sync or `offset=now` can start.
    pub fn head(&self) -> Position {
        self.0.head()
    }

    /// Where a client that asked at `earliest` begins, and the transactions which that includes, unless the source has yet
    /// to give a snapshot. It is the head, or else just before a commit that cannot be claimed, which a change then names.
    pub fn start_with_snapshot(&self, earliest: Position) -> (Position, Option<Snapshot>) {
        // The lock keeps the driver from moving the two apart.
        let commits = self.0.front.commits.lock();
        let (head, is_ours) = (self.head(), self.0.front.epoch() == Some(self.identity().epoch));
        match &commits.committed.before_unclaimed {
            Some((at, snapshot)) if is_ours && (earliest..=head).contains(at) => {
                (*at, Some(snapshot.for_clients()))
            }
            _ => (head, self.snapshot_in(&commits, head)),
        }
    }

    fn snapshot_in(&self, commits: &Commits, position: Position) -> Option<Snapshot> {
        let current = Some(&commits.committed).filter(|committed| committed.newest <= position);
        let committed = current.or_else(|| commits.timeline.committed_by(position))?;
        committed.snapshot().filter(|_| self.0.front.epoch() == Some(self.identity().epoch))
    }

    /// Has the tab charged for what the source reads for [`Subscription::first_sync`] and [`Subscription::hydrate`], even
    /// after they have ended.
    pub fn charge_to(&mut self, tab: Tab) {
        self.0.tab = Some(tab);
    }

    /// Has the tab charged for the subscription's share of what the source reads for [its client's comparisons with the
    /// time](Plan::clients_times), until it ends or is given another tab.
    pub fn pay_for_ticks(&self, tab: &Tab) {
        if self.0.narrowed.is_some() {
            return;
        }
        let former = self.0.shared.payer.lock().replace(tab.clone());
        if former.is_none_or(|former| !former.is(tab)) {
            self.0.shared.request(Request::NewPayer);
        }
    }

    /// Has [`Subscription::first_sync`] take its time from this user's share of the engine. Any hash of the user will do.
    pub fn act_for(&mut self, user: u32) {
        self.0.user = user;
    }

    /// How much the source has read for this subscription's first syncs and views with no tab, since the last call. A derived
    /// query does not answer for its scope, which other users may have synced.
    pub fn take_source_bytes(&self) -> u64 {
        self.0.own_shared().map_or(0, |own| own.source_bytes.swap(0, Ordering::Relaxed))
    }

    /// Whether the source or a store has refused one of its reads. A filter that fails on a row is not that.
    pub fn has_unreadable_group(&self) -> bool {
        self.0.own_shared().is_some_and(|own| own.has_unreadable_group.load(Ordering::Relaxed))
    }

    /// One page of the rows at a position. The order depends only on the access paths, so any node can go on
    /// from `after`, which it treats as untrusted. A page may be empty and still have `more`. The first may be asked
    /// for at [`LATEST`](sv_engine::LATEST), which is the head or later.
    pub async fn first_sync(&self, at: Position, after: Option<Cursor>) -> Result<SyncPage, Refusal> {
        let audited = self.0.is_audited().then(|| Box::new(after.clone()));
        let page = self.0.first_sync(at, after).await?;
        audited.into_iter().for_each(|after| self.0.audit_page(*after, &page));
        Ok(page)
    }

    /// Loads its views, so that what they cost can be charged. A feed would load them in a
    /// cohort, whose reads are nobody's in particular.
    pub async fn hydrate(&self) -> Result<(), Refusal> {
        let outcome = self.hydrate_shared().await;
        match (outcome.clone().map_err(Stop::from), &self.0.narrowed) {
            (Err(Stop::GivesUp(reason)), Some(narrowed)) => {
                Box::pin(Subscription(self.0.own(narrowed, reason).await?).hydrate_shared()).await
            }
            _ => outcome,
        }
    }

    async fn hydrate_shared(&self) -> Result<(), Refusal> {
        self.0.reach(self.head()).await?;
        if self.is_live() {
            return Ok(());
        }
        self.0
            .answer(&mut self.0.ask(|reply| Request::Hydrate { tab: self.0.tab.clone(), reply }))
            .await
            .map(drop)
    }

    /// Must be called for a client that stays connected, so that a `PathChange` can plan its shape
    /// again. Other clients bring the shape with each request.
    pub fn keep_shape(&self, shape: &Shape) {
        if self.0.narrowed.is_none() {
            self.0.shared.shape.get_or_init(|| KeptShape::new(shape.clone()));
        }
    }

    pub(crate) fn kept_shape(&self) -> Shape {
        let kept = self.0.narrowed.as_ref().map(|it| &it.shape);
        kept.or(self.0.shared.shape.get()).expect("the shape was kept").shape()
    }

    /// Whether clients may be moved here from former paths. Statistics are of averages, so they can choose a key whose
    /// group is too large to read. The answer is kept until a read is refused, since finding it out takes a read.
    pub(crate) async fn is_usable(&self) -> Result<bool, Refusal> {
        let of_narrowed = OnceLock::new();
        let known = self.0.own_shared().map_or(&of_narrowed, |own| &own.is_usable);
        if self.has_unreadable_group() {
            return Ok(false);
        } else if let Some(is_usable) = known.get() {
            return Ok(*is_usable);
        }
        match self.0.try_start().await {
            Ok(()) => Ok(*known.get_or_init(|| true)),
            Err(Refusal::Invalid(_)) => Ok(*known.get_or_init(|| false)),
            Err(refusal) => Err(refusal),
        }
    }

    /// Whether it follows the log already, so that another client costs no read of its rows.
    pub fn is_live(&self) -> bool {
        self.0.is_live()
    }

    /// Returns once a client at the position may lack a change. It costs nothing until then, since it applies no lens.
    pub async fn change_after(&self, position: Position) {
        loop {
            let changed = self.0.shared.changed.notified();
            if !self.0.shared.tail.lock().has_nothing_after(position) {
                return;
            }
            changed.await;
        }
    }

    /// Returns once a client at the position is known to have rows that a move may have taken from it.
    pub async fn revocation_after(&self, mut position: Position) {
        loop {
            let changed = self.0.shared.changed.notified();
            {
                let tail = self.0.shared.tail.lock();
                if tail.has_revocation_after(position) {
                    return;
                }
                position = position.max(tail.position().unwrap_or_default());
            }
            changed.await;
        }
    }

    /// Makes a feed of the same shape go on from this subscription, if its tail has all that the feed lacks. The feed
    /// must also be where admission would let it move.
    pub(crate) fn take_over(&self, feed: &mut Feed) -> bool {
        let can_move = |position: &Position| {
            *position >= self.chosen_at()
                && self.has_history_from(*position)
                && self.0.shared.tail.lock().reaches_back_to(feed.progress())
        };
        let Some(position) = feed.live_position().filter(can_move) else { return false };
        feed.move_to(self.0.clone(), position);
        true
    }

    /// Whether a feed of the same shape reads what this one would. If so, it no longer counts as outdated.
    pub(crate) fn vouch_for(&self, feed: &Feed) -> bool {
        let theirs = Subscription(feed.client().clone());
        let is_same = self.paths() == theirs.paths() && Arc::ptr_eq(&self.0.shared, &theirs.0.shared);
        if let Some(narrowed) = theirs.0.narrowed.as_ref().filter(|_| is_same) {
            narrowed.chosen_at.fetch_max(self.chosen_at().0, Ordering::Relaxed);
        }
        is_same
    }

    /// The changes after a position.
    pub fn follow(&self, after: Position) -> Feed {
        Feed::new(self.0.clone(), after)
    }

    /// The same for a caller that only sends the events. A delete's row may have just the columns that its message needs.
    pub fn follow_to_send(&self, after: Position) -> Feed {
        self.follow(after).only_to_send()
    }

    /// Whether a client that has been away, and is about to be sent this chunk, should start again instead.
    pub async fn is_refetch_cheaper(&self, next: &Chunk) -> bool {
        resume::is_refetch_cheaper(&self.0, next).await
    }

    /// A pause between the slices of a long response, during which other clients' changes go first.
    pub async fn give_way(&self) {
        self.0.front.give_way().await;
    }
}
