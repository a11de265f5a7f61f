//! Chooses whether a narrowed query is derived from its scope, or gets a subscription of its own.
//!
//! A scope hears of every change to the rows that its user may see, and each of those is tested for all its clients. That is far less
//! than a subscription for each of a user's queries would cost. It is more if the query has a selective key of its own, if
//! thousands of clients would share that subscription, or if [many colleagues](crate::narrowed::Teams) hear of the same rows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sv_engine::{Tuning, identity};
use sv_lens::Lens;
use sv_limits::Class;
use sv_query::{AccessPath, Digest, Params, Plan, Shape};

use crate::client::Client;
use crate::feed::Feed;
use crate::kept_shape::KeptShape;
use crate::narrowed::{Host, LARGE_TEAM, Narrowed, Stop, count, label};
use crate::planner::Planned;
use crate::refusal::{NO_MEMORY, Refusal};
use crate::registry::Paths;
use crate::serve::Serve;
use crate::subscription::Subscription;

/// A scope with more clients' queries than this is shared by many users, as one that is named by their organization is.
const CROWD: usize = 256;
/// Planning the scope can change the catalog, and the query is then planned again.
const ATTEMPTS: usize = 3;

/// Fails if the query cannot be derived from any scope. The reason is a label for a metric.
fn check(shape: &Shape, plan: &Plan) -> Result<(), &'static str> {
    if !shape.narrows_by_row(plan) {
        Err(if shape.joined().next().is_some() { "subquery" } else { "time" })
    } else if plan.outer().paths.iter().any(AccessPath::is_scan) {
        Err("scan")
    } else {
        Ok(())
    }
}

/// Says for `sharedview explain` whether a narrowed query is derived, given its plan and that of its scope.
pub fn explain_narrowing(shape: &Shape, (plan, params): (Plan, Params), scope: Plan) -> String {
    let (has_own_key, lists_groups) = (shape.has_own_key(&plan), Lens::lists_groups(&plan));
    let bound =
        check(shape, &plan).and_then(|()| Lens::bind(plan.into(), params, scope.into()).map_err(label));
    if let Err(reason) = bound {
        let why = match reason {
            "subquery" => "it filters by a related row",
            "time" => "a filter uses now(), or can never be true",
            "scan" => "it or its named shape scans the table",
            _ => "it finds its rows by other keys than its named shape does",
        };
        return format!(
            "this query is not derived, and gets a subscription of its own ({reason}):\n  {why}\n"
        );
    }
    let [most, repeated] = [Tuning::default().groups_per_turn.get(), Tuning::default().repeated_rows.get()];
    let conditions = [
        has_own_key.then(|| {
            "has no other query of the shape open, since this one has a key of its own (own_key)".to_owned()
        }),
        (!lists_groups).then(|| format!("reaches over {most} keys through the shape (many_groups)")),
        Some(format!(
            "has rows that, times the other users online who see them, exceed {repeated} ({LARGE_TEAM})"
        )),
        Some(format!(
            "shares the shape's values with over {CROWD} queries, and several are this one (popular)"
        )),
    ];
    let conditions = String::from_iter(conditions.iter().flatten().map(|it| format!("  {it}\n")));
    format!("this query is derived from one subscription to its named shape, unless its user\n{conditions}")
}

impl Serve {
    /// It is `None` if the shape is to have a subscription of its own.
    pub(crate) async fn narrow(
        &self,
        host: &Arc<Host>,
        shape: &Shape,
        kept: &KeptShape,
    ) -> Result<Option<Subscription>, Refusal> {
        let (front, name) = (self.front(), kept.name());
        if front.registry.read().find_on(name, &Paths::Best).is_some() {
            return Ok(None);
        }
        self.health()?;
        front.refuse_withdrawn(shape)?;
        if let Some(client) = self.unpark(name) {
            return Ok(Some(Subscription::new(client)));
        }
        let (Some(scope), mut way) = (kept.scope(), "overtaken") else { return Ok(None) };
        for _ in 0..ATTEMPTS {
            match self.derive(host, (shape, name, kept), &scope).await {
                Ok(None) => continue,
                Ok(Some(client)) => {
                    count("derived");
                    return Ok(Some(Subscription::new(client)));
                }
                Err(Stop::Refused(refusal)) => return Err(refusal),
                Err(Stop::GivesUp(reason)) => way = reason,
            }
            break;
        }
        count(way);
        Ok(None)
    }

    /// Lets a feed's query linger, if it is derived. The feed can go on, though it has forgotten its window.
    pub fn park(&self, feed: &mut Feed) {
        feed.park(self.parked());
    }

    fn unpark(&self, name: Digest) -> Option<Client> {
        let (narrowed, scope) =
            self.parked().take(name).filter(|(narrowed, _)| narrowed.own.get().is_none())?;
        let client = Client::new(self.front().clone(), scope).narrowed_by(narrowed);
        self.front().has_arrival.store(true, Relaxed);
        (client.is_open().is_ok() && !client.is_outdated()).then_some(client)
    }

    /// It is `None` if the catalog has changed meanwhile.
    async fn derive(
        &self,
        host: &Arc<Host>,
        (shape, name, kept): (&Shape, Digest, &KeptShape),
        scope: &KeptShape,
    ) -> Result<Option<Client>, Stop> {
        let (front, scope_name) = (self.front(), scope.name());
        let planned = front.hearing.unless_let_go(host.planner.plan((shape, kept), &[])).await;
        let Planned { plan, params, query, catalog, revised_at } = planned.map_err(Stop::Refused)?;
        check(shape, &plan).map_err(Stop::GivesUp)?;
        let largeness = host.audiences.largeness(scope_name);
        if let Some(reason) = largeness.filter(|it| *it == LARGE_TEAM || !Lens::lists_groups(&plan)) {
            return Err(Stop::GivesUp(reason));
        } else if shape.has_own_key(&plan) && !(1..=CROWD).contains(&self.clients_of(host, scope_name).await?)
        {
            return Err(Stop::GivesUp("own_key"));
        }
        let Some(Subscription(scope)) = self.find((scope, scope_name), Paths::Best).await? else {
            return Ok(None);
        };
        if scope.shared.team.is_large() {
            return Err(Stop::GivesUp(LARGE_TEAM));
        }
        let seat = match scope.shared.clients.load(Relaxed) > CROWD {
            true => Some(host.audiences.take_seat(name).ok_or(Stop::GivesUp("popular"))?),
            false => None,
        };
        let form = front.forms.share(plan);
        if !Arc::ptr_eq(&front.catalog(), &catalog) || scope.shared.is_open().is_err() {
            return Ok(None);
        }
        let charge =
            front.config.account.reserve(Class::Work, size_of::<Narrowed>() + params.bytes() + kept.bytes());
        let narrowed = Narrowed {
            _charge: charge.map_err(|_| NO_MEMORY)?,
            _seat: seat,
            host: host.clone(),
            identity: identity(scope.shared.identity.epoch, &catalog, query, &form.plan),
            paths: form.plan.paths_hash(&params),
            lens: Lens::bind(form.plan.clone(), params, scope.shared.plan.clone())?,
            form,
            shape: kept.clone(),
            name,
            scope_name,
            chosen_at: revised_at.0.into(),
            weights: Default::default(),
            paths_checked: u64::MAX.into(),
            left: Default::default(),
            own: Default::default(),
        };
        Ok(Some(scope.narrowed_by(Arc::new(narrowed))))
    }

    /// A resumed channel's queries come together, so one that has no key may have just asked the driver for the scope.
    async fn clients_of(&self, host: &Host, scope: Digest) -> Result<usize, Refusal> {
        let count = || {
            let shared = self.front().registry.read().find_on(scope, &Paths::Best)?;
            Some(shared.clients.load(Relaxed).max(1))
        };
        match count() {
            Some(count) => Ok(count),
            None => host.node.with_state(|_| Ok(())).await.map(|()| count().unwrap_or_default()),
        }
    }
}
