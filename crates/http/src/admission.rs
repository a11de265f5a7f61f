//! Decides whether a client may go on from where it says that it is, in either protocol.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use sv_model::{Position, Witness};
use sv_serve::{Asked, Chunk, FirstSync, Handle, Received, Refusal, Resumption, Seal, Serve, Subscription};
use tokio::time::{Instant, sleep};

use crate::access::crossing::{Crossings, check_outside};
use crate::access::holder::Holder;
use crate::access::newcomers::{Asking, PrimaryConfirmed};
use crate::access::offset_age::OffsetAges;
use crate::access::quota::{Meter, Quotas};
use crate::access::term::{Consent, Lapse, Terms};
use crate::access::warrant::Grant;
use crate::config::Config;
use crate::pages::{PageMemory, PageReader};
use crate::stream::offset::Offset;
use crate::transport::problem::Problem;

/// A long poll ends when its token expires. This is the time that it then has to make its answer.
const EXPIRY_GRACE: Duration = Duration::from_secs(1);
/// A client that makes every offset itself is refused after each first sync, and must not repeat those at full speed.
const BARE_OFFSET_PAUSE: Duration = Duration::from_secs(1);

/// All that one conversation needs of its worker.
pub struct Admission {
    pub serve: Serve,
    pub node: Arc<NodeMemory>,
    /// That of the node which has authorised the client.
    pub consent: Consent,
    /// Each worker has its own, since it may hear of a promotion later than another.
    pub primary_confirmed: Arc<PrimaryConfirmed>,
}

/// What the workers of a node share.
pub struct NodeMemory {
    pub offset_ages: OffsetAges,
    pub quotas: Quotas,
    pub began: Instant,
    terms: Terms,
    crossings: Crossings,
    pages: Arc<PageMemory>,
}

impl NodeMemory {
    pub fn new(config: &Config) -> Arc<NodeMemory> {
        let offset_ages = OffsetAges::open(config.offset_ages_file.clone());
        let pages = PageMemory::new(config);
        let (quotas, terms, crossings) = (Quotas::new(), Terms::default(), Crossings::default());
        Arc::new(NodeMemory { offset_ages, quotas, began: Instant::now(), terms, crossings, pages })
    }
}

fn names_a_user(seal: Seal) -> bool {
    seal.user != 0
}

impl Admission {
    /// [`Holder::recalling`]. Two users' unnamed streams can have one handle, and one's requests must not vouch for the other.
    pub fn recalling(&self, holder: Holder, handle: Option<Handle>) -> Holder {
        holder.recalling(&self.node.terms, handle.filter(|it| it.seal.is_some_and(names_a_user)))
    }

    /// [`Holder::lapse`]. A proxy's handle from a release that gave no terms has one that began at the upgrade.
    fn lapse(&self, holder: &Holder, mut handle: Handle) -> Option<Lapse> {
        if let Some(seal) = handle.seal.as_mut().filter(|seal| seal.until == 0 && !names_a_user(**seal)) {
            seal.until = self.consent.end_after(self.serve.catalog().terms_since?);
        }
        holder.lapse(handle)
    }

    pub fn page_reader(
        &self,
        subscription: &Subscription,
        at: Position,
        grant: Option<&Grant>,
    ) -> PageReader {
        let (memory, user) = (self.node.pages.clone(), grant.map(|grant| grant.user.clone()));
        PageReader { memory, subscription: subscription.clone(), at, after: None, user }
    }

    /// The earliest offset that a token may bring, if there is a bound. Call it before giving a client its first offset
    /// too, so that the offset will be accepted.
    pub fn earliest_offset(&self, subscription: &Subscription, grant: Option<&Grant>) -> Option<Position> {
        let max_age = grant?.max_offset_age?;
        self.node.offset_ages.note_bound(max_age);
        Some(self.node.offset_ages.earliest(max_age, subscription.identity().epoch, subscription.head()))
    }

    /// Call it before choosing the position at which a new stream's handle is sealed. A node is behind Postgres, so its
    /// own position may be from before the client was let in, or from before it was shut out.
    pub async fn await_source(
        &self,
        subscription: &Subscription,
        holder: Option<&Holder>,
        asked: Asking,
    ) -> Result<(), Refusal> {
        let (Some(holder), epoch) = (holder, subscription.identity().epoch) else { return Ok(()) };
        Box::pin(self.primary_confirmed.pass_source(&self.serve, epoch, (holder.issued_at, asked)))
            .await
            .map(drop)
    }

    /// Has the wait of [`Admission::await_source`] before the shape is looked up, while the client holds no turn. That call
    /// is still needed, but waits again only if the source's history has changed since.
    pub async fn await_source_first(
        &self,
        holder: Option<&Holder>,
        asked: Asking,
    ) -> Result<Asking, Refusal> {
        let Some((holder, epoch)) = holder.zip(self.serve.epoch()) else { return Ok(asked) };
        self.serve.health()?;
        match self.primary_confirmed.pass_source(&self.serve, epoch, (holder.issued_at, asked)).await {
            Err(refusal) if refusal == Refusal::overtaken() => Ok(asked),
            outcome => outcome,
        }
    }

    /// The checks of an offset that admission leaves out: its handle's seal, its age, and any lapse of access.
    /// Nothing may be read at a position that a client chose without them. Returns the handle to go on with.
    pub async fn check_offset(
        &self,
        subscription: &Subscription,
        place: (Handle, &Offset),
        access: (Option<&Holder>, Option<&Grant>),
    ) -> Result<Handle, Refusal> {
        Ok(self.check_or_leap(subscription, place, access, false).await?.0)
    }

    /// [`Admission::check_offset`] for a caller who, if `can_leap`, sends any [leap](crate::access::crossing) that this
    /// returns, and goes on from its end.
    pub async fn check_or_leap(
        &self,
        subscription: &Subscription,
        (handle, place): (Handle, &Offset),
        (holder, grant): (Option<&Holder>, Option<&Grant>),
        can_leap: bool,
    ) -> Result<(Handle, Option<Chunk>), Refusal> {
        let (&Offset::Through(offset) | &Offset::Within(offset, _)) = place else {
            return Err(Refusal::Refetch("unknown_handle"));
        };
        let mut handle = match holder {
            Some(holder) => holder.check(handle, offset)?,
            None => Handle { seal: None, ..handle },
        };
        let is_recent = |(holder, age): (&Holder, _)| holder.was_given_within(age, handle, place);
        if self.earliest_offset(subscription, grant).is_some_and(|earliest| offset < earliest)
            && !holder.zip(grant.and_then(|it| it.max_offset_age)).is_some_and(is_recent)
        {
            return Err(Refusal::Refetch("offset_age"));
        }
        let mut leap = None;
        if let Some(holder) = holder {
            (handle, leap) = match self.lapse(holder, handle) {
                None => (holder.prolong(handle), None),
                Some(lapse) => {
                    Box::pin(async {
                        let lapse =
                            &lapse.by_source_clock(&self.serve, subscription.identity().epoch).await?;
                        check_outside(subscription, offset, lapse).await?;
                        // A page has no changes. Its handle keeps the lapse for those that follow.
                        if matches!(place, Offset::Within(..)) {
                            return Ok::<_, Refusal>((handle, None));
                        }
                        let may_leap =
                            can_leap && handle.seal.is_some_and(|seal| seal.first_sync != FirstSync::Over);
                        let (node, from) = ((&self.serve, subscription), (holder.stream(handle), offset));
                        let user = handle.seal.unwrap_or_default().user;
                        let crossing = self.node.crossings.cross(node, from, (user, lapse), may_leap).await?;
                        Ok((holder.seal_across(handle, offset, &crossing), crossing.leap))
                    })
                    .await?
                }
            };
        }
        Ok((handle, leap))
    }

    /// A filter in which the client compares the time goes on reading at every tick, so its user pays for as long as it lasts.
    /// Returns whether the shape is live.
    async fn charge_time_filter(&self, asked: &Asked<'_>, grant: &Grant) -> Result<bool, Problem> {
        let subscription = match asked.look_up().await {
            Ok(subscription) => subscription,
            Err(refusal @ Refusal::Unavailable(_)) => return Err(refusal.into()),
            // Admission gives any other refusal, in the form that the client's place calls for.
            Err(_) => return Ok(false),
        };
        if subscription.plan().has_clients_time() {
            _ = grant.time_filter.set(grant.user.hold_time_filter(&subscription)?.into());
        }
        Ok(subscription.is_live())
    }

    /// Holds a request to its user's budget for reading the source. A page is read under the meter that this
    /// returns. A request for changes may wait for hours, so the views that it needs are loaded here beforehand.
    pub async fn meter(
        &self,
        asked: &Asked<'_>,
        offset: Offset,
        grant: &Grant,
    ) -> Result<Option<Arc<Meter>>, Problem> {
        let (user, is_page) = (&grant.user, matches!(offset, Offset::Start | Offset::Within(..)));
        let meter = match grant.metered {
            Some(id) if is_page => Some(Arc::new(user.begin_metered_read(id).await?)),
            _ => None,
        };
        let is_clients = grant.metered.is_some() || !asked.shape.relations.is_empty();
        let is_live = is_clients && self.charge_time_filter(asked, grant).await?;
        let Some(id) = grant
            .metered
            .filter(|id| matches!(offset, Offset::Through(_)) && !is_live && !user.has_hydrated(*id))
        else {
            return Ok(meter);
        };
        // It is admitted as a new client, so that any other access paths are tried under the meter too.
        let client = Resumption { received: Received::Nothing, handle: None, expired_handle: None };
        let meter = match user.begin_metered_read(id).await {
            Ok(meter) => Arc::new(meter),
            // A budget that is spent stops only what would have to be read.
            Err(spent) => {
                let is_live = |subscription: Subscription, _| ready(Ok(subscription.is_live()));
                let is_free = matches!(asked.admit(&client, is_live).await, Ok(true));
                return is_free.then_some(None).ok_or(spent);
            }
        };
        let hydrate = |mut subscription: Subscription, _| {
            meter.clone().run((subscription.clone(), subscription.plan().charge), |tab| async move {
                tab.into_iter().for_each(|tab| subscription.charge_to(tab));
                subscription.hydrate().await
            })
        };
        match asked.admit(&client, hydrate).await.map_err(|rejection| rejection.refusal) {
            // Admission orders a refetch itself, along with the next handle.
            Ok(()) | Err(Refusal::Refetch(_)) => Ok(None),
            Err(refusal) => Err(refusal.into()),
        }
    }
}

/// Has a query's related rows count towards its user's share of memory, however its client begins.
pub fn with_payer(mut subscription: Subscription, grant: Option<&Grant>) -> Subscription {
    if let Some(grant) = grant.filter(|_| !subscription.plan().relations.is_empty()) {
        subscription.act_for(grant.user.number);
    }
    subscription
}

/// Orders a refetch unless the witness shows that the client's position is one of this history. A restore from a memory
/// snapshot reuses positions, and nothing else tells its clients apart. Only where the node would give no witness may a
/// client lack one, so no refetch leads to another for a client that keeps its offsets.
pub async fn confirm(
    subscription: &Subscription,
    at: Position,
    brought: Option<Witness>,
) -> Result<(), Refusal> {
    if brought.is_none() && subscription.witness(at).await?.is_some() {
        sleep(BARE_OFFSET_PAUSE).await;
        return Err(Refusal::Refetch("bare_offset"));
    }
    subscription.confirm(at, brought).await
}

/// A request may wait for the store or the source, so its answer may hold what came after the token's end.
pub fn check_expiry(grant: Option<&Grant>) -> Result<(), Problem> {
    match grant.is_some_and(|grant| grant.expiry + EXPIRY_GRACE < Instant::now()) {
        true => Err(Problem::other(StatusCode::UNAUTHORIZED, "the token has expired")),
        false => Ok(()),
    }
}
