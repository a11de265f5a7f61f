//! Limits what one user, as named by a token's `sub`, may use on one node.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytesize::ByteSize;
use hyper::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, de};
use sv_ports::Tab;
use sv_query::Charge;
use sv_serve::{Refusal, Subscription};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::detached::detach;
use crate::transport::problem::Problem;

/// The period of the limits that are rates. It is about as long as a subscription outlives its last client.
const WINDOW: Duration = Duration::from_secs(60);
/// The most users that are tracked at once. At the bound, new ones are told to try again.
const MAX_USERS: usize = 1 << 20;
const NAME_BYTES: usize = 128;
/// A user may have this many more connections than requests, for those that are idle or closing.
const SPARE_CONNECTIONS: usize = 100;
/// The default of `requests_per_user`. It is enough for a dozen tabs with 80 queries each.
const REQUESTS: usize = 1000;
/// Those share a few channels, so by default a user may have far fewer connections.
const CONNECTIONS: usize = 200;
/// The default of `filter_bytes_per_user` is this part of `--view-bytes`, half of which is for all users' filters.
const FILTER_SHARE: usize = 32;
/// But it is always enough for a thousand short filters.
const LEAST_FILTER_BYTES: usize = 8 << 20;
/// A plan in which a client compares the time reads and holds a page at every tick, which no write has caused. Each counts as
/// this part of `filter_bytes_per_user`, which by default is a page.
const TIME_FILTER_SHARE: usize = 64;
/// What looking a row up by a unique key is charged, whether or not there is one.
const LOOKUP_BYTES: u64 = 1024;
/// How long a request that is over a limit waits for another to finish closing.
const CLOSING_TIME: Duration = Duration::from_secs(1);
/// The pages of first syncs that are read for one user at once.
const PAGE_READS: usize = 16;
/// The reads that count against a user's budget and may run at once. A read's cost is known when it ends, so the
/// user can overspend by this many.
const METERED_READS: usize = 2;
/// However large a read was, its user waits for at most this many minutes.
const MAX_BUDGETS_PER_READ: f64 = 60.0;
/// The source may have done much work for a read that is refused, even if it gave no rows.
const LEAST_BUDGETS_PER_REFUSAL: f64 = 2.0;

/// What a read is charged before it is made. It gets that back once every store node has reported what it really read,
/// and so not if one crashes or is cut off. It is small, since such a failure is seldom the user's doing.
const DEPOSIT_BUDGETS: f64 = 1.0 / 8.0;

/// The `[limits]` in the file of named shapes.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Requests that may be open at once.
    requests_per_user: Option<u32>,
    /// Different shapes or values in a minute, since each leaves a subscription behind.
    shapes_per_user: u32,
    /// What the source may read in a minute, for shapes in which the user chooses a value.
    #[serde(deserialize_with = "parsed")]
    source_bytes_per_user: ByteSize,
    /// The memory that may go to queries which the user has a part in writing.
    #[serde(deserialize_with = "some_size")]
    filter_bytes_per_user: Option<usize>,
    /// How old an offset may be.
    #[serde(deserialize_with = "some_duration")]
    pub max_offset_age: Option<Duration>,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            requests_per_user: None,
            shapes_per_user: 2000,
            source_bytes_per_user: ByteSize::mib(64),
            filter_bytes_per_user: None,
            max_offset_age: None,
        }
    }
}

/// The limits that a worker applies. The side with the socket applies the rest.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Budgets {
    source_bytes: u64,
    filter_bytes: Option<usize>,
    pub max_offset_age: Option<Duration>,
}

impl Limits {
    pub(super) fn budgets(&self) -> Budgets {
        let Limits { source_bytes_per_user, filter_bytes_per_user: filter_bytes, max_offset_age, .. } = *self;
        Budgets { source_bytes: source_bytes_per_user.as_u64(), filter_bytes, max_offset_age }
    }

    /// Fills in the default that depends on the size of the node.
    pub fn on_node_with(self, view_bytes: usize) -> Limits {
        let share = (view_bytes / FILTER_SHARE).max(LEAST_FILTER_BYTES);
        Limits { filter_bytes_per_user: self.filter_bytes_per_user.or(Some(share)), ..self }
    }

    /// The lower of each limit. Both must have been given [`Limits::on_node_with`].
    pub fn within(self, other: Limits) -> Limits {
        Limits {
            requests_per_user: std::cmp::min_by_key(self, other, Limits::requests).requests_per_user,
            shapes_per_user: self.shapes_per_user.min(other.shapes_per_user),
            source_bytes_per_user: self.source_bytes_per_user.min(other.source_bytes_per_user),
            filter_bytes_per_user: self.filter_bytes_per_user.min(other.filter_bytes_per_user),
            max_offset_age: self.max_offset_age.into_iter().chain(other.max_offset_age).min(),
        }
    }

    fn requests(&self) -> usize {
        self.requests_per_user.map_or(REQUESTS, |most| most as usize)
    }

    fn connections(&self) -> usize {
        self.requests_per_user.map_or(CONNECTIONS, |most| most as usize + SPARE_CONNECTIONS)
    }
}

fn parsed<'de, D: Deserializer<'de>, T: std::str::FromStr<Err: std::fmt::Display>>(
    from: D,
) -> Result<T, D::Error> {
    String::deserialize(from)?.parse().map_err(de::Error::custom)
}

fn some_size<'de, D: Deserializer<'de>>(from: D) -> Result<Option<usize>, D::Error> {
    parsed::<D, ByteSize>(from).map(|size| Some(size.as_u64() as usize))
}

fn some_duration<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    parsed::<D, humantime::Duration>(from).map(|duration| Some(duration.into()))
}

/// Reads a time such as `15m`, in a new file of shapes or in a flag.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    // `humantime` takes it for months.
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("the unit `M` is unclear: write `m` for minutes, or `months`".into());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

pub fn too_many(what: &str) -> Problem {
    Problem::other(StatusCode::TOO_MANY_REQUESTS, format!("there are too many {what}"))
}

/// A limit on the requests that are open at once.
pub struct RequestLimit {
    open: Arc<Semaphore>,
    /// When a request last waited in vain.
    refused_at: Mutex<Option<Instant>>,
}

impl RequestLimit {
    pub fn new(most: usize) -> RequestLimit {
        RequestLimit { open: Arc::new(Semaphore::new(most)), refused_at: Mutex::new(None) }
    }

    /// Counts a request until the result is dropped. A client can have its whole response, or have hung up, before the
    /// task that served it has noticed, so its next request waits for that. Nobody waits if the limit has just been
    /// found to be really reached.
    pub async fn enter(&self, what: &str) -> Result<OwnedSemaphorePermit, Problem> {
        if let Ok(permit) = self.open.clone().try_acquire_owned() {
            return Ok(permit);
        }
        if self.refused_at.lock().is_none_or(|at| at.elapsed() > CLOSING_TIME) {
            match Box::pin(timeout(CLOSING_TIME, self.open.clone().acquire_owned())).await {
                Ok(permit) => return Ok(permit.expect("it is never closed")),
                Err(_) => *self.refused_at.lock() = Some(Instant::now()),
            }
        }
        Err(too_many(what))
    }
}

pub struct Quotas {
    hasher: RandomState,
    users: Mutex<Users>,
}

struct Users {
    /// The key is a keyed hash of the user's name, which may be long.
    by_name: HashMap<u64, Arc<User>>,
    /// When inactive users were last removed.
    swept: Instant,
}

impl Quotas {
    pub fn new() -> Quotas {
        let users = Mutex::new(Users { by_name: HashMap::new(), swept: Instant::now() });
        Quotas { hasher: RandomState::new(), users }
    }

    /// `name` is [a secret hash](super::holder::Holder::user). A user's counts begin again when the limits change.
    pub fn user(&self, name: u64, limits: Limits) -> Result<Arc<User>, Problem> {
        let now = Instant::now();
        let Users { by_name, swept } = &mut *self.users.lock();
        if *swept + WINDOW < now {
            *swept = now;
            by_name.retain(|_, user| Arc::strong_count(user) > 1 || !user.has_left(now));
        }
        if by_name.len() >= MAX_USERS && !by_name.contains_key(&name) {
            return Err(Problem::Unavailable("this node has as many users as it can take"));
        }
        let new = || Arc::new(User::new((name >> 32) as u32, limits, now));
        let user = by_name.entry(name).or_insert_with(new);
        if user.limits != limits {
            *user = new();
        }
        Ok(user.clone())
    }

    pub fn names_of(&self, numbers: &BTreeSet<u32>) -> Vec<(u32, String)> {
        let users = self.users.lock();
        let found = users.by_name.iter().filter(|(name, _)| numbers.contains(&((**name >> 32) as u32)));
        found.filter_map(|(_, user)| Some((user.number, user.name.get()?.to_string()))).collect()
    }

    /// A worker's accounts of a user. Two edges may have different limits, and neither may make the other's begin again.
    pub fn user_with(&self, name: u64, budgets: Budgets) -> Result<Arc<User>, Problem> {
        let limits = Limits {
            source_bytes_per_user: ByteSize(budgets.source_bytes),
            filter_bytes_per_user: budgets.filter_bytes,
            ..Limits::default()
        };
        self.user(
            name ^ u64::from(self.hasher.hash_one((budgets.source_bytes, budgets.filter_bytes)) as u32),
            limits,
        )
    }
}

/// A keyed hash of a shape and its values.
#[derive(Clone, Copy, PartialEq)]
pub struct ShapeId(pub(super) u64);

/// What one user is using now, and has used lately.
pub struct User {
    /// A hash of the name, by which the engine shares out its time.
    pub number: u32,
    /// The start of the name, for `sharedview top`. Only the side with the sockets knows it.
    name: OnceLock<Box<str>>,
    pub connections: Arc<Semaphore>,
    pub page_reads: Arc<Semaphore>,
    /// Held while waiting for first-sync memory, so that each user has one request in that queue and users take
    /// turns.
    pub page_queue: tokio::sync::Mutex<()>,
    requests: RequestLimit,
    metered_reads: Arc<Semaphore>,
    limits: Limits,
    recent: Mutex<Recent>,
    /// It is charged what the source reads for the ticks of the user's time filters.
    ticks: OnceLock<Tab>,
}

struct Recent {
    shapes: Vec<RecentShape>,
    /// The shapes whose views a metered read has loaded.
    hydrated: Vec<RecentShape>,
    filters: Vec<HeldFilter>,
    /// A leaky bucket: the time at which all that the source has read for the user will have drained away.
    source_drained_at: Instant,
    /// The same for the part of it that was read for ticks.
    ticks_drained_at: Instant,
    /// The [`Account`]s to which a fill may still be charged. Each holds a deposit.
    open_accounts: usize,
}

struct RecentShape {
    id: ShapeId,
    requested: Instant,
}

/// A query that counts towards `filter_bytes_per_user`. It does while it is open, and while its subscription may linger.
struct HeldFilter {
    id: ShapeId,
    bytes: usize,
    holds: u32,
    /// When it was last known to be in use.
    used: Instant,
}

/// Each of a user's open requests for a query has one.
pub struct FilterHold(Arc<User>, ShapeId);

impl Drop for FilterHold {
    fn drop(&mut self) {
        if let Some(held) = self.0.recent.lock().filters.iter_mut().find(|it| it.id == self.1) {
            (held.holds, held.used) = (held.holds - 1, Instant::now());
        }
    }
}

impl User {
    pub fn note_name(&self, name: &str) {
        self.name.get_or_init(|| name[..name.floor_char_boundary(NAME_BYTES)].into());
    }

    fn new(number: u32, limits: Limits, now: Instant) -> User {
        User {
            number,
            name: OnceLock::new(),
            connections: Arc::new(Semaphore::new(limits.connections())),
            page_reads: Arc::new(Semaphore::new(PAGE_READS)),
            page_queue: Default::default(),
            requests: RequestLimit::new(limits.requests()),
            metered_reads: Arc::new(Semaphore::new(METERED_READS)),
            limits,
            ticks: OnceLock::new(),
            recent: Mutex::new(Recent {
                shapes: Vec::new(),
                hydrated: Vec::new(),
                filters: Vec::new(),
                source_drained_at: now,
                ticks_drained_at: now,
                open_accounts: 0,
            }),
        }
    }

    /// Whether the user counts towards no limit, so that removing them would reset none.
    fn has_left(&self, now: Instant) -> bool {
        let recent = self.recent.lock();
        self.requests.open.available_permits() == self.limits.requests()
            && self.connections.available_permits() == self.limits.connections()
            && self.metered_reads.available_permits() == METERED_READS
            && recent.source_drained_at <= now
            && recent.open_accounts == 0
            && recent.shapes.iter().chain(&recent.hydrated).all(|shape| shape.requested + WINDOW <= now)
            && recent.filters.iter().all(|filter| filter.used + WINDOW <= now)
    }

    /// Counts a request for the shape, until the result is dropped.
    pub async fn begin_request(&self, id: ShapeId) -> Result<OwnedSemaphorePermit, Problem> {
        self.count_shape(id)?;
        self.requests.enter("open requests from this user").await
    }

    fn count_shape(&self, id: ShapeId) -> Result<(), Problem> {
        let (shapes, now) = (&mut self.recent.lock().shapes, Instant::now());
        shapes.retain(|shape| shape.requested + WINDOW > now);
        if let Some(known) = shapes.iter_mut().find(|shape| shape.id == id) {
            known.requested = now;
        } else if shapes.len() < self.limits.shapes_per_user as usize {
            shapes.push(RecentShape { id, requested: now });
        } else {
            return Err(too_many("different shapes from this user"));
        }
        Ok(())
    }

    /// Charges a query's memory. The user can exceed the limit by one query, so none is too large to be served alone.
    pub fn hold_filter(
        self: &Arc<Self>,
        id: ShapeId,
        bytes: impl FnOnce() -> usize,
    ) -> Result<FilterHold, Problem> {
        let (filters, now) = (&mut self.recent.lock().filters, Instant::now());
        filters.retain(|it| it.holds > 0 || it.used + WINDOW > now);
        let place = filters.iter().position(|it| it.id == id).unwrap_or(filters.len());
        if place == filters.len() {
            let taken: usize = filters.iter().map(|it| it.bytes).sum();
            if self.limits.filter_bytes_per_user.is_some_and(|most| taken >= most) {
                return Err(too_many("long filters or time filters from this user (filter_bytes_per_user)"));
            }
            filters.push(HeldFilter { id, bytes: bytes(), holds: 0, used: now });
        }
        filters[place].holds += 1;
        Ok(FilterHold(self.clone(), id))
    }

    /// Makes the user pay for a subscription in which they compare the time. Queries that differ only in their other
    /// constants have one plan, and so count once.
    pub fn hold_time_filter(self: &Arc<Self>, subscription: &Subscription) -> Result<FilterHold, Problem> {
        let new = || {
            let user = Arc::downgrade(self);
            Tab::new(move |bytes| user.upgrade().into_iter().for_each(|user| user.charge_ticks(bytes)))
        };
        self.check_ticks()?;
        let plan = ShapeId(BuildHasherDefault::<DefaultHasher>::new().hash_one(subscription.plan().digest));
        let hold =
            self.hold_filter(plan, || self.limits.filter_bytes_per_user.unwrap_or(0) / TIME_FILTER_SHARE)?;
        subscription.pay_for_ticks(self.ticks.get_or_init(new));
        Ok(hold)
    }

    fn charge_ticks(&self, bytes: u64) {
        let budgets = bytes as f64 / self.limits.source_bytes_per_user.as_u64().max(1) as f64;
        let mut recent = self.recent.lock();
        recent.charge(budgets);
        recent.ticks_drained_at = drained_after(recent.ticks_drained_at, budgets);
    }

    /// Fails if the user's time filters have spent the budget by themselves, and so must end.
    pub fn check_ticks(&self) -> Result<(), Problem> {
        match self.recent.lock().ticks_drained_at > Instant::now() + WINDOW {
            true => Err(too_many("rows read from the database for this user's time filters")),
            false => Ok(()),
        }
    }

    pub fn has_hydrated(&self, id: ShapeId) -> bool {
        let (shapes, now) = (&mut self.recent.lock().hydrated, Instant::now());
        shapes.retain(|shape| shape.requested + WINDOW > now);
        shapes.iter_mut().find(|shape| shape.id == id).map(|shape| shape.requested = now).is_some()
    }

    /// Waits for one of the user's turns at the source, and then checks their budget.
    pub async fn begin_metered_read(self: &Arc<Self>, shape: ShapeId) -> Result<Meter, Problem> {
        let turn = self.metered_reads.clone().acquire_owned().await.expect("it is never closed");
        let meter = Some(Meter {
            user: self.clone(),
            shape,
            refused_budgets: Mutex::default(),
            turn: Some(turn).into(),
        });
        meter
            .filter(|meter| !meter.is_spent())
            .ok_or_else(|| too_many("rows read from the database for this user"))
    }
}

/// A turn at the source, for a shape in which the user chose a value.
pub struct Meter {
    user: Arc<User>,
    shape: ShapeId,
    /// What the reads that were refused have cost. It is charged when the turn ends, so that the request can try other
    /// access paths.
    refused_budgets: Mutex<f64>,
    turn: Mutex<Option<OwnedSemaphorePermit>>,
}

impl Recent {
    fn note_hydrated(&mut self, shape: ShapeId) {
        let now = Instant::now();
        self.hydrated.retain(|it| it.id != shape && it.requested + WINDOW > now);
        self.hydrated.push(RecentShape { id: shape, requested: now });
    }

    fn charge(&mut self, budgets: f64) {
        self.source_drained_at = drained_after(self.source_drained_at, budgets);
    }
}

/// When a leaky bucket will be empty, once so many budgets have been added to it.
fn drained_after(drained_at: Instant, budgets: f64) -> Instant {
    drained_at.max(Instant::now()) + WINDOW.mul_f64(budgets.min(MAX_BUDGETS_PER_READ))
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.user.recent.lock().charge(*self.refused_budgets.get_mut());
    }
}

/// What one read has cost. A fill can outlast the read that began it, so charges may come after the read has ended.
struct Account {
    user: Arc<User>,
    /// The budgets that have been spent, and whether the read has ended.
    state: Mutex<(f64, bool)>,
}

impl Account {
    fn open(user: Arc<User>) -> Account {
        user.recent.lock().open_accounts += 1;
        Account { user, state: Mutex::default() }
    }

    fn add(&self, bytes: u64) {
        let (spent, has_ended) = &mut *self.state.lock();
        let budget = self.user.limits.source_bytes_per_user.as_u64().max(1);
        let budgets = (bytes as f64 / budget as f64).min((MAX_BUDGETS_PER_READ - *spent).max(0.0));
        *spent += budgets;
        if *has_ended {
            self.user.recent.lock().charge(budgets);
        }
    }

    /// Returns the budgets that have been spent so far, which the caller must charge. Later ones are charged at once.
    fn end_read(&self) -> f64 {
        let (spent, has_ended) = &mut *self.state.lock();
        *has_ended = true;
        *spent
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.user.recent.lock().open_accounts -= 1;
    }
}

impl Meter {
    /// Whether the user has gone over their budget.
    pub fn is_spent(&self) -> bool {
        let recent = self.user.recent.lock();
        let deposits = WINDOW.mul_f64(DEPOSIT_BUDGETS * recent.open_accounts as f64);
        recent.source_drained_at.saturating_duration_since(Instant::now()) + deposits > WINDOW
    }

    /// Runs a read of the subscription, and charges the user for the fills that it puts on its tab. It has a task of its
    /// own, since a fill goes on when the client hangs up, and must still be paid for.
    pub async fn run<T: Send + 'static, Read: Future<Output = Result<T, Refusal>> + Send + 'static>(
        self: Arc<Self>,
        (subscription, charge): (Subscription, Charge),
        read: impl FnOnce(Option<Tab>) -> Read,
    ) -> Result<T, Refusal> {
        // A cost that is known beforehand is paid beforehand, and then needs no turn.
        if charge != Charge::Bytes {
            if let Charge::Lookups(keys) = charge {
                let budget = self.user.limits.source_bytes_per_user.as_u64().max(1);
                self.user.recent.lock().charge((u64::from(keys) * LOOKUP_BYTES) as f64 / budget as f64);
            }
            self.turn.lock().take();
            return read(None).await.inspect(|_| self.user.recent.lock().note_hydrated(self.shape));
        }
        let account = Arc::new(Account::open(self.user.clone()));
        let on_the_tab = account.clone();
        let deposit = self.user.limits.source_bytes_per_user.as_u64() as f64 * DEPOSIT_BUDGETS;
        let read = read(Some(Tab::with_deposit(deposit.ceil() as u64, move |bytes| on_the_tab.add(bytes))));
        let metered = detach(async move {
            let outcome = read.await;
            account.add(subscription.take_source_bytes());
            let mut budgets = account.end_read();
            let mut recent = self.user.recent.lock();
            match &outcome {
                Ok(_) => recent.note_hydrated(self.shape),
                Err(Refusal::Invalid(_) | Refusal::UnprovenOrder(_))
                    if subscription.has_unreadable_group() =>
                {
                    *self.refused_budgets.lock() +=
                        std::mem::take(&mut budgets).max(LEAST_BUDGETS_PER_REFUSAL)
                }
                Err(_) => {}
            }
            recent.charge(budgets);
            drop(recent);
            outcome
        });
        metered.outcome().await?
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_one_that_is_closing_and_not_for_one_that_stays_open() {
        let limit = RequestLimit::new(1);
        let closing = limit.enter("requests").await.ok();
        let close = async {
            sleep(CLOSING_TIME / 2).await;
            drop(closing);
        };
        let ((), staying) = tokio::join!(close, limit.enter("requests"));
        assert!(staying.is_ok());

        let began = Instant::now();
        for _ in 0..10 {
            assert!(limit.enter("requests").await.is_err());
        }
        assert_eq!(began.elapsed(), CLOSING_TIME);
    }

    #[tokio::test(start_paused = true)]
    async fn a_filter_counts_once_while_it_is_open_and_for_a_minute_afterwards() {
        let user = Quotas::new().user(1, Limits::default().on_node_with(0)).ok().unwrap();
        let hold = |id| user.hold_filter(ShapeId(id), || LEAST_FILTER_BYTES / 2).ok();
        let mut held = [1, 1, 1, 2].map(hold);
        sleep(2 * WINDOW).await;
        assert!(held.iter().all(Option::is_some) && hold(3).is_none() && hold(1).is_some());
        held[3] = None;
        assert!(hold(3).is_none());
        sleep(WINDOW).await;
        assert!(hold(3).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_nobody_has_reported_on_count_until_they_are_settled() {
        let user = Quotas::new().user(1, Limits::default()).ok().unwrap();
        let mut accounts = Vec::from_iter((0..9).map(|_| Account::open(user.clone())));
        assert!(user.begin_metered_read(ShapeId(1)).await.is_err());
        accounts.pop();
        assert!(user.begin_metered_read(ShapeId(1)).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_fill_that_ends_long_after_its_read_is_charged_to_the_same_user() {
        let quotas = Quotas::new();
        let user = || quotas.user(1, Limits::default()).ok().unwrap();
        let account = Account::open(user());
        assert_eq!(account.end_read(), 0.0);
        sleep(3 * WINDOW).await;
        assert!(user().begin_metered_read(ShapeId(1)).await.is_ok());
        account.add(65 << 20);
        assert!(user().begin_metered_read(ShapeId(1)).await.is_err());
    }
}
