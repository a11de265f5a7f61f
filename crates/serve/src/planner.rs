//! From a client's shape to a subscription in the engine. Tables join and arrangements begin on the way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use sv_model::{Catalog, ColumnId, Epoch, SourceHistory};
use sv_ports::{IngestError, Outage};
use sv_query::{
    CollationChoice, Collations, Digest, HOW_TO_PAGE, KeyChoice, Params, Plan, Query, QueryError, Recipe,
    Shape,
};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::front::PATIENCE;
use crate::kept_shape::KeptShape;
use crate::node::Node;
use crate::refusal::Refusal;
use crate::shared::Shared;
use crate::state::State;
pub(crate) use crate::templates::Planned;
use crate::templates::Templates;

const SHORT_FILTER_BYTES: usize = 1024;
/// With more shapes than this being planned, each waits for a turn. The runtime takes its tasks in order, so the log and the
/// store's answers would otherwise wait behind a whole wave of them.
const WAVE: usize = 32;
/// Planning starts again when it has changed the catalog, or when a migration has.
const ATTEMPTS: usize = 8;
/// Bounds the planning that a forged handle can cause.
const MAX_EARLIER_PLANS: usize = 32;
/// Composite and derived keys may bring a table up to this many arrangements. The rest of its limit is kept for
/// keys of one column, so that shapes that combine filters in many ways are slower, and not refused.
const MOST_ARRANGEMENTS_FOR_ANY_KEY: usize = 32;
/// Bounds the work that one request can cause the source by naming collations.
const MAX_NEW_COLLATIONS: usize = 8;
const SHUTTING_DOWN: Refusal = Refusal::Unavailable("this node is shutting down");

/// The ways to plan one query, from the best on. All but the first are for a table that is short of arrangements, or
/// for a client that is still on former access paths.
#[derive(Clone, Copy)]
enum Way {
    Best,
    /// With no composite or derived keys.
    OneColumn,
    /// Either of those, under the statistics from before a revision.
    Earlier,
    /// By other columns than the best, for a shape whose best paths have a group that is too large.
    Other,
}

/// How well a plan would do, from the best on.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Fit {
    Good,
    Scan,
    /// Trying to use it gives the error for the client.
    Refused,
}

struct Parsed {
    query: Query,
    /// The size of the filter and its parameters.
    filter_bytes: usize,
    _under_way: Arc<()>,
}

struct Found {
    plan: Plan,
    params: Params,
    /// Values that all of these accept lead to the same plans, up to and including this one.
    recipes: Option<Vec<Recipe>>,
}

pub(crate) struct Planner {
    templates: Mutex<Templates>,
    node: Arc<Node>,
    /// Each shape that is being planned has a clone.
    under_way: Arc<()>,
    plans_from_templates: metrics::Counter,
}

impl Planner {
    pub fn new(node: Arc<Node>) -> Planner {
        let templates = Mutex::new(Templates::new(node.config.account.clone()));
        let plans_from_templates = metrics::counter!("sharedview_plans_total", "from" => "template");
        Planner { templates, node, under_way: Arc::default(), plans_from_templates }
    }

    /// Subscribes on the best access paths whose hash is not among the `unreadable`.
    pub async fn subscribe(&self, kept: &KeptShape, unreadable: &[u64]) -> Result<Arc<Shared>, Refusal> {
        let (shape, name) = (&kept.shape(), kept.name());
        for _ in 0..ATTEMPTS {
            let Planned { plan, params, query, catalog, revised_at } =
                self.plan((shape, kept), unreadable).await?;
            if let Some(shared) = self.enter((name, query, shape.is_scope), (plan, params), catalog).await? {
                shared.chosen_at.store(revised_at.0, Relaxed);
                return Ok(shared);
            }
        }
        Err(Refusal::overtaken())
    }

    /// The same plan, with no subscription. Queries that differ only in their values share it.
    pub async fn plan(
        &self,
        (shape, kept): (&Shape, &KeptShape),
        unreadable: &[u64],
    ) -> Result<Planned, Refusal> {
        self.check_limit(shape)?;
        let (epoch, catalog) = self.epoch_and_catalog();
        let bound = if unreadable.is_empty() {
            self.templates.lock().bind((shape, kept), epoch, catalog)
        } else {
            None
        };
        let Some(planned) = bound else {
            metrics::counter!("sharedview_plans_total", "from" => "planner").increment(1);
            return Box::pin(self.plan_afresh((shape, kept), unreadable)).await;
        };
        self.plans_from_templates.increment(1);
        if cfg!(debug_assertions) {
            Box::pin(self.compare_with_planning(shape, epoch, &planned)).await;
        }
        Ok(planned)
    }

    async fn plan_afresh(
        &self,
        (shape, kept): (&Shape, &KeptShape),
        unreadable: &[u64],
    ) -> Result<Planned, Refusal> {
        let parsed = self.parse(shape).await?;
        for _ in 0..ATTEMPTS {
            let (epoch, catalog) = self.epoch_and_catalog();
            let Some(Found { plan, params, recipes }) =
                self.prepare(&parsed, unreadable, epoch, &catalog).await?
            else {
                continue;
            };
            if !self.has_columns(epoch, &catalog, plan.used_columns().collect()).await? {
                continue;
            }
            let leased_until = self.node.column_leases.expiry(plan.used_columns());
            // A first sync must not start before the revision, or a node that lacks it could get the next page.
            let revised_at = plan.revised_at(&catalog);
            self.node.pass(epoch, revised_at).await?;
            let planned =
                Planned { plan: Arc::new(plan), params, query: parsed.query.hash(), catalog, revised_at };
            if let Some((recipes, leased_until)) = recipes.zip(leased_until)
                && unreadable.is_empty()
                && Arc::ptr_eq(&self.node.catalog(), &planned.catalog)
            {
                self.templates.lock().add((shape, kept), &planned, recipes, (epoch, leased_until));
            }
            return Ok(planned);
        }
        Err(Refusal::overtaken())
    }

    /// Debug builds check every use of a template.
    async fn compare_with_planning(&self, shape: &Shape, epoch: Epoch, bound: &Planned) {
        let afresh = async {
            let parsed = self.parse(shape).await?;
            Ok((parsed.query.hash(), self.plan_or_arrange(&parsed, &[], epoch, &bound.catalog).await?))
        };
        match afresh.await {
            Ok((query, Some(Found { plan, params, .. }))) => {
                assert!(plan.is_same_as(&bound.plan), "a template has another plan than {shape:?}");
                assert_eq!((query, &params), (bound.query, &bound.params), "{shape:?}");
            }
            Ok((_, None)) | Err(Refusal::Invalid(_)) => {
                panic!("a template accepts {shape:?}, and planning does not")
            }
            Err(_) => {}
        }
    }

    /// Subscribes on the access paths with this hash, if earlier statistics chose them and they are still usable.
    pub async fn subscribe_on(&self, paths: u64, kept: &KeptShape) -> Result<Option<Arc<Shared>>, Refusal> {
        let (shape, name) = (&kept.shape(), kept.name());
        self.check_limit(shape)?;
        let parsed = self.parse(shape).await?;
        for _ in 0..ATTEMPTS {
            let (epoch, catalog) = self.epoch_and_catalog();
            let judge = |plan: &Plan, params: &Params, _| {
                let is_usable = is_arranged(plan, &catalog)
                    && plan.holds_in(&catalog)
                    && self.node.config.scans.check(plan, params).is_ok();
                (is_usable && plan.paths_hash(params) == paths).then_some(Fit::Good)
            };
            let Found { plan, params, .. } = match self.search(&parsed, epoch, &catalog, judge).await {
                Ok(Some(found)) => found,
                Ok(None) | Err(Refusal::Invalid(_) | Refusal::UnprovenOrder(_)) => return Ok(None),
                Err(refusal) => return Err(refusal),
            };
            if let Some(shared) = self
                .enter((name, parsed.query.hash(), shape.is_scope), (Arc::new(plan), params), catalog)
                .await?
            {
                return Ok(Some(shared));
            }
        }
        Err(Refusal::overtaken())
    }

    /// Gives the plan to the engine, unless that has gone on to another catalog.
    async fn enter(
        &self,
        (name, query, is_scope): (Digest, u64, bool),
        (plan, params): (Arc<Plan>, Params),
        catalog: Arc<Catalog>,
    ) -> Result<Option<Arc<Shared>>, Refusal> {
        let subscribe = move |state: &mut State| {
            let is_current = Arc::ptr_eq(state.engine.catalog(), &catalog);
            is_current.then(|| state.subscribe((name, is_scope), query, plan, params)).transpose()
        };
        self.node.with_state(subscribe).await
    }

    /// Whether the columns are in the log as of this catalog, and will stay there. Otherwise it is worth planning again.
    async fn has_columns(
        &self,
        epoch: Epoch,
        catalog: &Arc<Catalog>,
        columns: BTreeSet<ColumnId>,
    ) -> Result<bool, Refusal> {
        let is_omitted = columns.iter().any(|id| catalog.column(*id).is_some_and(|column| column.is_omitted));
        if is_omitted || !self.node.column_leases.cover((epoch, catalog), &columns, self.node.frontier()) {
            self.node.lease_columns(epoch, catalog, columns).await?;
        }
        Ok(!is_omitted && Arc::ptr_eq(&self.node.catalog(), catalog))
    }

    fn epoch_and_catalog(&self) -> (Epoch, Arc<Catalog>) {
        let registry = self.node.registry.read();
        (registry.epoch, registry.catalog.clone())
    }

    fn check_limit(&self, shape: &Shape) -> Result<(), Refusal> {
        let most = self.node.config.max_window_rows;
        if shape.window.as_ref().is_some_and(|window| window.limit.get() > most) {
            let message = format!("this engine allows at most {most} (--max-window-rows). {HOW_TO_PAGE}");
            return Err(Refusal::invalid("limit", message));
        }
        Ok(())
    }

    async fn parse(&self, shape: &Shape) -> Result<Parsed, Refusal> {
        let filter_bytes = shape.filter_bytes() + shape.window.as_ref().map_or(0, |it| it.order_by.len());
        let (shape, _under_way) = (shape.clone(), self.under_way.clone());
        let query = self.compute(filter_bytes, move || Query::parse(&shape)).await??;
        Ok(Parsed { query, filter_bytes, _under_way })
    }

    /// Plans the query, or else brings the catalog closer to what it needs and returns `None`.
    async fn prepare(
        &self,
        parsed: &Parsed,
        unreadable: &[u64],
        epoch: Epoch,
        catalog: &Arc<Catalog>,
    ) -> Result<Option<Found>, Refusal> {
        let absent =
            parsed.query.tables_with_clock().into_iter().filter(|name| catalog.table_named(name).is_none());
        let joined = match try_join_all(absent.map(|name| self.node.ingest.join(name))).await {
            // A migration has undone a join, so it is tried again like any attempt that one overtakes.
            Err(IngestError::Unavailable(Outage::Stale)) => return Ok(None),
            joined => joined?,
        };
        if let Some(position) = joined.into_iter().max() {
            return self.node.pass(epoch, position).await.map(|()| None);
        }
        let outcome = self.plan_or_arrange(parsed, unreadable, epoch, catalog).await;
        // Nothing announces a new index, and a shape is often deployed right after its own.
        if matches!(&outcome, Err(Refusal::Invalid(error)) if error.may_lack_unique_key()) {
            let joins = parsed.query.tables().into_iter().map(|name| self.node.ingest.join(name));
            self.node.pass(epoch, try_join_all(joins).await?.into_iter().max().unwrap_or_default()).await?;
        }
        match outcome {
            Err(Refusal::Invalid(_) | Refusal::UnprovenOrder(_)) if self.catalog_moves_on(catalog).await => {
                Ok(None)
            }
            outcome => outcome,
        }
    }

    /// Returns the best plan that there is room for, or else begins its arrangements and returns `None`.
    async fn plan_or_arrange(
        &self,
        parsed: &Parsed,
        unreadable: &[u64],
        epoch: Epoch,
        catalog: &Arc<Catalog>,
    ) -> Result<Option<Found>, Refusal> {
        let scans = &self.node.config.scans;
        let judge = |plan: &Plan, params: &Params, way| {
            let has_room = |limit| catalog.table_over(limit, &plan.arrangements()).is_none();
            let fit = |has_room: bool| match plan.scanned_tables().next() {
                _ if !has_room || scans.check(plan, params).is_err() => Fit::Refused,
                Some(_) => Fit::Scan,
                None => Fit::Good,
            };
            match way {
                _ if !unreadable.is_empty() => {
                    let is_good = fit(has_room(MOST_ARRANGEMENTS_FOR_ANY_KEY)) == Fit::Good;
                    (is_good && !unreadable.contains(&plan.paths_hash(params))).then_some(Fit::Good)
                }
                Way::Other => None,
                Way::Best => (has_room(MOST_ARRANGEMENTS_FOR_ANY_KEY) && scans.check(plan, params).is_ok())
                    .then_some(Fit::Good),
                Way::OneColumn => Some(fit(has_room(Catalog::MAX_ARRANGEMENTS_PER_TABLE))),
                // A revision of the statistics must not refuse a shape that was served, or make it a scan.
                Way::Earlier => Some(fit(is_arranged(plan, catalog))),
            }
        };
        let found = self.search(parsed, epoch, catalog, judge).await?;
        let found = found.ok_or_else(|| Refusal::invalid("where", "no access paths can be read"))?;
        scans.check(&found.plan, &found.params)?;
        if is_arranged(&found.plan, catalog) {
            return Ok(Some(found));
        }
        let begun = self.node.ingest.arrange(found.plan.arrangements()).await?;
        self.node.pass(epoch, begun).await.map(|()| None)
    }

    /// Plans the query in each [`Way`] in turn, and returns the first plan with the best fit. One to which `judge`
    /// gives no fit is passed over.
    async fn search(
        &self,
        Parsed { query, filter_bytes, .. }: &Parsed,
        epoch: Epoch,
        catalog: &Arc<Catalog>,
        judge: impl Fn(&Plan, &Params, Way) -> Option<Fit>,
    ) -> Result<Option<Found>, Refusal> {
        let history = SourceHistory { epoch, incarnation: catalog.lineage.current() };
        let (mut best, mut revision, mut recipes) = (None, None, Some(Vec::new()));
        for _ in 0..=MAX_EARLIER_PLANS {
            let before = revision;
            let way = |way| if before.is_some() { Way::Earlier } else { way };
            for (keys, way) in [
                (KeyChoice::Any, way(Way::Best)),
                (KeyChoice::OneColumn, way(Way::OneColumn)),
                (KeyChoice::Other, Way::Other),
            ] {
                let (query, against) = (query.clone(), catalog.clone());
                let plan =
                    move |collations: &Collations| query.plan_with_recipe(before, keys, &against, collations);
                let (plan, params, recipe) = match self.bind(*filter_bytes, history, plan).await {
                    // The query can depend on a unique index that earlier statistics lack.
                    Err(Refusal::Invalid(_)) if before.is_some() => return Ok(best.map(|(_, found)| found)),
                    Err(Refusal::Invalid(_)) if keys == KeyChoice::Other => {
                        recipes = None;
                        continue;
                    }
                    planned => planned?,
                };
                recipes = recipes
                    .zip(recipe)
                    .map(|(earlier, recipe)| earlier.into_iter().chain([recipe]).collect());
                revision =
                    plan.revisions(catalog).filter(|at| before.is_none_or(|before| *at < before)).max();
                match judge(&plan, &params, way) {
                    Some(Fit::Good) => return Ok(Some(Found { plan, params, recipes })),
                    Some(fit) if best.as_ref().is_none_or(|(best, _)| fit < *best) => {
                        best = Some((fit, Found { plan, params, recipes: None }))
                    }
                    _ => {}
                }
            }
            if revision.is_none() {
                break;
            }
        }
        Ok(best.map(|(_, found)| found))
    }

    /// Runs something that binds SQL, and runs it again after looking up each collation that it finds missing.
    async fn bind<T: Send + 'static>(
        &self,
        sql_bytes: usize,
        history: SourceHistory,
        bind: impl Fn(&Collations) -> Result<T, QueryError> + Clone + Send + 'static,
    ) -> Result<T, Refusal> {
        let mut known = self.node.collations.known(history);
        for _ in 0..=MAX_NEW_COLLATIONS {
            let (bind, collations) = (bind.clone(), Collations::new(known.clone()));
            let (bound, collations) =
                self.compute(sql_bytes, move || (bind(&collations), collations)).await?;
            let is_unproven = collations.met_unproven_order();
            let Some(CollationChoice::Source(id)) = collations.into_missing() else {
                return bound.map_err(if is_unproven { Refusal::UnprovenOrder } else { Refusal::Invalid });
            };
            let found = self.node.collations.look_up(history, id.clone()).await?;
            Arc::make_mut(&mut known).insert(CollationChoice::Source(id), found);
        }
        Err(Refusal::unavailable("the query's collations are still being looked up"))
    }

    /// A long filter can take a tenth of a second to parse or plan, so it does that on another thread.
    async fn compute<T: Send + 'static>(
        &self,
        filter_bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        if filter_bytes <= SHORT_FILTER_BYTES {
            if Arc::strong_count(&self.under_way) > WAVE {
                self.node.give_way().await;
            }
            return Ok(work());
        }
        let turn = timeout(PATIENCE, self.node.long_filters.clone().acquire_owned()).await;
        let turn = turn.map_err(|_| Refusal::unavailable("too many long filters are being planned"))?;
        // The work cannot be aborted, so it keeps the turn until it is done.
        let work = spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        work.await.map_err(|_| SHUTTING_DOWN)
    }

    /// A 400 stops a client for good, so it must not come from a migration that is still on its way here.
    async fn catalog_moves_on(&self, catalog: &Arc<Catalog>) -> bool {
        if let Ok(head) = self.node.ingest.head().await {
            let _ = self.node.wait(Duration::from_secs(1), |_, mark| mark.frontier() >= head.before()).await;
        }
        !Arc::ptr_eq(&self.node.catalog(), catalog)
    }
}

fn is_arranged(plan: &Plan, catalog: &Catalog) -> bool {
    catalog.start_of_all(&plan.arrangements()).is_some()
}
