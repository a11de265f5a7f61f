//! When a user is known to have had access.
//!
//! The log records when a table lets a user in or shuts them out, but not when a claim or a proxy does. All that a node
//! can know is that a user had access during the [`Term`] of each token or ticket that their stream has shown, and of
//! each request that a proxy has let through. Between two terms lies a [`Lapse`], in which they may have been offline or
//! shut out. [`crossing`](super::crossing) gets a stream over one.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use serde::{Deserialize, Serialize};
use sv_model::{Catalog, CommitTime, Epoch, LEAST_SKEW_SECONDS};
use sv_serve::{Handle, Refusal, Serve};

use super::tokens::Claims;

/// It covers the renewal of a token that has just expired, and small differences between clocks.
const GRACE_SECONDS: u32 = 5;
/// How long a proxy's consent lasts if there is no `--ticket-lifetime`.
const CONSENT: Duration = Duration::from_secs(300);
const MOST_STREAMS: usize = 1 << 17;

/// A secret hash of a stream's user, query and start.
pub type StreamId = [u8; 16];

pub fn seconds_since_1970() -> u32 {
    seconds_of(SystemTime::now())
}

fn seconds_of(time: SystemTime) -> u32 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |it| it.as_secs().try_into().unwrap_or(u32::MAX))
}

/// The time for which a token vouches, in seconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Term {
    since: u32,
    pub until: u32,
}

impl Term {
    /// Many issuers backdate `iat`, so a token is known to have existed only since the node first saw it.
    pub fn of(claims: &Claims, trusts_iat: bool) -> Term {
        let time = |name: &str| claims[name].as_f64().map_or(claims.first_seen, |seconds| seconds as u32);
        let since = if trusts_iat { time("iat").min(claims.first_seen) } else { claims.first_seen };
        Term { since: since.min(seconds_since_1970()), until: time("exp") }
    }

    pub fn between(issued: SystemTime, expiry: SystemTime) -> Term {
        Term { since: seconds_of(issued).min(seconds_since_1970()), until: seconds_of(expiry) }
    }

    pub fn lapse_after(self, earlier_end: u32) -> Option<Lapse> {
        let [from, to] = [earlier_end, self.since].map(|time| time.saturating_add(GRACE_SECONDS));
        (self.since > from).then_some(Lapse { from, to })
    }
}

/// How long a request that has the secret vouches for its client. A proxy's refusals never reach the engine, so a stream
/// that has been silent for longer may have been shut out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Consent(Duration);

impl Consent {
    pub fn new(ticket_lifetime: Option<Duration>) -> Consent {
        Consent(ticket_lifetime.unwrap_or(CONSENT))
    }

    /// A term is at least this long. It may fall short by a tenth, so that a handle does not change with every request.
    pub fn least(self) -> Duration {
        self.0 - self.0 / 10
    }

    /// When the term of a request that was made at that time ends.
    pub fn end_after(self, time: u32) -> u32 {
        time.saturating_add(self.0.as_secs().try_into().unwrap_or(u32::MAX))
    }

    /// The term of a request that is made now.
    pub fn term(self, handle: Option<Handle>) -> Term {
        let now = SystemTime::now();
        let (term, least) = (Term::between(now, now + self.0), seconds_of(now + self.least()));
        let kept = handle
            .and_then(|it| it.seal)
            .map(|seal| seal.until)
            .filter(|it| (least..term.until).contains(it));
        Term { until: kept.unwrap_or(term.until), ..term }
    }
}

/// A time for which none of a stream's tokens vouches, in seconds since 1970.
#[derive(Clone, Copy)]
pub struct Lapse {
    pub from: u32,
    pub to: u32,
}

impl Lapse {
    /// The commit times that may lie in the lapse. Those are by the source's clock, and tokens are judged by this node's.
    /// It returns once the node has all that the source had committed.
    pub async fn by_source_clock(self, serve: &Serve, epoch: Epoch) -> Result<SourceLapse, Refusal> {
        let asked = seconds_since_1970();
        let age = Duration::from_secs(asked.saturating_sub(self.from).into());
        let range = serve.source_clock_range(age).await?;
        let answered = seconds_since_1970();
        serve.pass_source(epoch).await?;
        // Only the catalog has what earlier leaders saw.
        let catalog = serve.catalog();
        let Some(range) = range else { return Ok(SourceLapse { times: self, catalog }) };
        let [earliest, latest] = range.map(whole_seconds);
        let behind = catalog.skews.since(self.from)[0].max(answered.saturating_sub(earliest));
        // A commit from before the lapse must not seem to be from after it, so every skew counts that there has ever been.
        let ahead = catalog.skews.since(0)[1].max(latest.saturating_sub(asked));
        Ok(SourceLapse { times: self.widened(behind, ahead), catalog })
    }

    /// The skews are rounded up, since a [crossing](super::crossing) keeps its progress only while the lapse begins at one time.
    fn widened(self, behind: u32, ahead: u32) -> Lapse {
        let [behind, ahead] = [behind, ahead].map(|skew| match skew {
            ..LEAST_SKEW_SECONDS => 0,
            _ => skew.checked_next_power_of_two().unwrap_or(u32::MAX),
        });
        Lapse { from: self.from.saturating_sub(behind), to: self.to.saturating_add(ahead) }
    }
}

/// A [`Lapse`] as the source's commits are dated.
pub struct SourceLapse {
    pub times: Lapse,
    catalog: Arc<Catalog>,
}

impl SourceLapse {
    /// The time of a commit. If that cannot be trusted, the commit counts as within the lapse, unless it must have come before.
    pub fn seconds_of(&self, commit: CommitTime) -> u32 {
        let (own, from) = (whole_seconds(commit.micros), self.times.from);
        match self.catalog.skews.unwatched_until(commit.position) {
            Some(until) => own.max(until).min(from),
            None => own,
        }
    }
}

fn whole_seconds(micros: i64) -> u32 {
    (micros / 1_000_000).clamp(0, u32::MAX.into()) as u32
}

/// The latest unbroken run of tokens that each stream has shown to this node. A handle records a token only if its request
/// succeeds, and none may for a long time, as while a table is locked. Forgetting one can cost only a refetch.
pub struct Terms(Mutex<Cache<StreamId, Term>>);

impl Default for Terms {
    fn default() -> Terms {
        Terms(Mutex::new(Cache::new(MOST_STREAMS)))
    }
}

impl Terms {
    /// Notes a term, and returns it with the beginning of its run.
    pub fn join(&self, stream: StreamId, term: Term) -> Term {
        let mut runs = self.0.lock();
        let run = *runs.get(&stream).filter(|run| term.lapse_after(run.until).is_none()).unwrap_or(&term);
        let since = run.since.min(term.since);
        runs.insert(stream, Term { since, until: run.until.max(term.until) });
        Term { since, ..term }
    }
}
