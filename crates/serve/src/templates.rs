//! The plans that have been made, each with a [`Recipe`] that binds it to other values.
//!
//! An application has some hundreds of texts, and its users send them with millions of values. A template stands for all
//! that the planner found out about one: the plan is the best that there is room for, its scans are allowed, its
//! arrangements have begun, its columns are leased, and the node has passed its statistics. All of that holds for as long
//! as the catalog and the leases last. After that the text is planned once more.

use std::sync::{Arc, Weak};
use std::time::Duration;

use sv_engine::Map;
use sv_limits::{Account, Charge, Class};
use sv_model::{Catalog, Epoch, Position, planted};
use sv_query::{Digest, Params, Plan, Recipe, Shape};
use tokio::time::Instant;

use crate::kept_shape::KeptShape;

/// The templates may take the account's limit divided by this.
const SHARES: usize = 128;
/// Finding what to evict takes a sort, so each time frees at least their bytes divided by this.
const EVICTION_STEPS: usize = 64;
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// A text has a template for each plan that its values have led to, and a query tries them in turn.
const MAX_PER_TEXT: usize = 16;

/// A query whose tables have joined, whose arrangements have begun, and whose columns are in the log.
pub(crate) struct Planned {
    pub plan: Arc<Plan>,
    pub params: Params,
    /// [`sv_query::Query::hash`].
    pub query: u64,
    /// The catalog that it was planned against. The node may have gone on to another since.
    pub catalog: Arc<Catalog>,
    /// The revision of statistics that chose its access paths.
    pub revised_at: Position,
}

struct Template {
    plan: Arc<Plan>,
    /// One for each plan that was tried, the chosen one last. Other values must lead to each of them.
    recipes: Vec<Recipe>,
    epoch: Epoch,
    catalog: Weak<Catalog>,
    revised_at: Position,
    leased_until: Instant,
    /// The [user](user_of) for whom it was made, until another has used it.
    only_user: Option<Vec<String>>,
    /// The number of the query that last used it. No two templates have the same.
    used: u64,
    charge: Charge,
}

/// What a template is judged by.
#[derive(Clone, Copy)]
struct Present<'a> {
    epoch: Epoch,
    catalog: &'a Arc<Catalog>,
    now: Instant,
}

impl Template {
    fn holds(&self, Present { epoch, catalog, now }: Present<'_>) -> bool {
        (self.catalog.as_ptr() == Arc::as_ptr(catalog) || planted!("template-outlives-its-catalog"))
            && self.epoch == epoch
            && now < self.leased_until
    }

    /// The least is evicted first. One user can send any number of texts, and so evicts only those that nobody shares.
    fn worth(&self, present: Present<'_>) -> (bool, bool, u64) {
        (self.holds(present), self.only_user.is_none(), self.used)
    }
}

fn bind(recipes: &[Recipe], shape: &Shape) -> Option<Params> {
    recipes.iter().try_fold(None, |_, recipe| recipe.params(shape).map(Some))?
}

/// The values that tell users apart: the claims, or all the parameters if there is no claim among them.
fn user_of(shape: &Shape) -> impl Iterator<Item = &String> {
    let has_claims = shape.has_claims();
    let is_claim = |number| shape.origins.get(number).is_some_and(|origin| origin.is_claim());
    shape.params.iter().filter(move |(number, _)| !has_claims || is_claim(*number)).map(|(_, value)| value)
}

pub(crate) struct Templates {
    by_text: Map<Digest, Vec<Template>>,
    account: Account,
    bytes: usize,
    queries: u64,
    next_eviction: Instant,
}

impl Templates {
    pub fn new(account: Account) -> Templates {
        Templates { by_text: Map::default(), account, bytes: 0, queries: 0, next_eviction: Instant::now() }
    }

    /// The epoch and the catalog are the node's present ones.
    pub fn bind(
        &mut self,
        (shape, kept): (&Shape, &KeptShape),
        epoch: Epoch,
        catalog: Arc<Catalog>,
    ) -> Option<Planned> {
        let present @ Present { now, .. } = Present { epoch, catalog: &catalog, now: Instant::now() };
        if now >= self.next_eviction {
            self.next_eviction = now + EVICTION_INTERVAL;
            self.evict(self.account.to_evict(self.bytes), present);
        }
        let (template, params) = (self.by_text.get_mut(&kept.text_digest())?.iter_mut())
            .filter(|it| it.holds(present))
            .find_map(|it| bind(&it.recipes, shape).map(|params| (it, params)))?;
        self.queries += 1;
        template.used = self.queries;
        template.only_user.take_if(|only| !user_of(shape).eq(&*only));
        let (plan, query) = (template.plan.clone(), template.recipes[0].query_hash(shape));
        Some(Planned { plan, params, query, catalog, revised_at: template.revised_at })
    }

    /// Keeps the plan if there is room. Its catalog must be the node's present one.
    pub fn add(
        &mut self,
        (shape, kept): (&Shape, &KeptShape),
        planned: &Planned,
        recipes: Vec<Recipe>,
        (epoch, leased_until): (Epoch, Instant),
    ) {
        // Only the very same shape could use it, and that finds its subscription without a plan.
        if shape.params.is_empty() && shape.narrowing.is_none() && shape.relations.is_empty() {
            return;
        }
        let (Planned { plan, catalog, revised_at, .. }, text) = (planned, kept.text_digest());
        let present = Present { epoch, catalog, now: Instant::now() };
        let only_user = Vec::from_iter(user_of(shape).cloned());
        let bytes = size_of::<Template>()
            + plan.bytes()
            + recipes.iter().map(Recipe::bytes).sum::<usize>()
            + only_user.iter().map(String::len).sum::<usize>();
        let limit = self.account.limit() / SHARES;
        // Values that are too large for their own recipe would add one each time. So would queries that were planned together.
        let is_known = |it: &Template| it.holds(present) && bind(&it.recipes, shape).is_some();
        if bytes > limit / MAX_PER_TEXT
            || bind(&recipes, shape).is_none()
            || self.by_text.get(&text).is_some_and(|all| all.iter().any(is_known))
        {
            return;
        }
        self.evict((self.bytes + bytes).saturating_sub(limit), present);
        let Ok(charge) = self.account.reserve(Class::Cache, bytes) else { return };
        let all = self.by_text.entry(text).or_default();
        all.sort_by_key(|it| std::cmp::Reverse(it.worth(present)));
        let kept = all.iter().take(MAX_PER_TEXT - 1).take_while(|it| it.holds(present)).count();
        self.bytes = self.bytes + bytes - all.drain(kept..).map(|it| it.charge.bytes()).sum::<usize>();
        self.queries += 1;
        all.push(Template {
            plan: plan.clone(),
            recipes,
            epoch,
            catalog: Arc::downgrade(catalog),
            revised_at: *revised_at,
            leased_until,
            only_user: Some(only_user),
            used: self.queries,
            charge,
        });
    }

    fn evict(&mut self, bytes: usize, present: Present<'_>) {
        if bytes == 0 {
            return;
        }
        let all = self.by_text.values().flatten();
        let mut all = Vec::from_iter(all.map(|it| (it.worth(present), it.charge.bytes())));
        all.sort_unstable();
        let wanted = self.bytes.saturating_sub(bytes.max(self.bytes / EVICTION_STEPS));
        let mut last_evicted = None;
        for (worth, bytes) in all {
            if self.bytes > wanted {
                (self.bytes, last_evicted) = (self.bytes - bytes, Some(worth));
            }
        }
        self.by_text.retain(|_, all| {
            all.retain(|it| Some(it.worth(present)) > last_evicted);
            !all.is_empty()
        });
    }
}

#[cfg(test)]
#[expect(dead_code, reason = "the query crate's tests use the rest")]
#[path = "../../query/tests/query/schema.rs"]
mod schema;

#[cfg(test)]
mod tests {
    use sv_query::{Collations, KeyChoice, Origin, Query};

    use super::*;

    const LEASE: Duration = Duration::from_secs(60);

    struct Node(Templates, Arc<Catalog>);

    impl Node {
        fn new(account: &Account) -> Node {
            Node(Templates::new(account.clone()), schema::kestrel().into())
        }

        /// Returns whether the query needed no planning.
        fn ask(&mut self, filter: &str, user: u32, value: &str) -> bool {
            let shape = schema::shape(
                "tasks",
                &format!("assignee_id = $1 AND {filter}"),
                &[&user.to_string(), value],
            );
            let shape = Shape { origins: [(1, Origin::Claim), (2, Origin::Client)].into(), ..shape };
            let kept = KeptShape::new(shape.clone());
            let (query, catalog) = (Query::parse(&shape).unwrap(), self.1.clone());
            let (plan, params, recipe) =
                query.plan_with_recipe(None, KeyChoice::Any, &catalog, &Collations::default()).unwrap();
            if let Some(bound) = self.0.bind((&shape, &kept), Epoch::default(), catalog.clone()) {
                assert!(
                    bound.plan.is_same_as(&plan) && (bound.params, bound.query) == (params, query.hash())
                );
                return true;
            }
            let planned = Planned { plan: plan.into(), params, query: 0, catalog, revised_at: Position(0) };
            self.0.add(
                (&shape, &kept),
                &planned,
                recipe.into_iter().collect(),
                (Epoch::default(), Instant::now() + LEASE),
            );
            false
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_text_is_planned_once_for_each_plan_catalog_and_lease() {
        let account = Account::new(1 << 30);
        let mut node = Node::new(&account);
        let round = |node: &mut Node| {
            [(1, "t"), (2, "f"), (3, "yes"), (4, "no")].map(|it| node.ask("done = $2", it.0, it.1))
        };
        assert_eq!(round(&mut node), [false, false, true, true]);
        let bytes = account.cached();
        node.1 = Arc::new(schema::kestrel());
        assert_eq!(round(&mut node), [false, false, true, true]);
        tokio::time::advance(LEASE).await;
        assert_eq!(round(&mut node), [false, false, true, true]);
        assert!(bytes > 0 && (node.0.bytes, account.cached()) == (bytes, bytes));
    }

    #[tokio::test(start_paused = true)]
    async fn one_users_odd_texts_and_values_evict_nobody_elses() {
        let account = Account::new(64 << 20);
        let (mut node, pinned) = (Node::new(&account), "left(title, $2) = 'a'");
        assert_eq!([1, 2].map(|user| node.ask(pinned, user, "1")), [false, true]);
        for number in 2..1000 {
            let odd = format!("project_id = $2 AND id <> {number}");
            assert_eq!(["1", "2"].map(|value| node.ask(&odd, 3, value)), [false, true]);
            assert!(!node.ask(pinned, 3, &number.to_string()));
            assert!(account.cached() == node.0.bytes && node.0.bytes <= account.limit() / SHARES);
        }
        assert!(node.0.by_text.len() < 200 && node.0.by_text.values().all(|it| it.len() <= MAX_PER_TEXT));
        assert!(node.ask(pinned, 4, "1"));
    }

    #[tokio::test(start_paused = true)]
    async fn templates_make_way_for_work() {
        let account = Account::new(1 << 30);
        let mut node = Node::new(&account);
        assert_eq!([1, 2].map(|user| node.ask("id = $2", user, "1")), [false, true]);
        let _work = account.reserve(Class::Work, account.limit() - account.used()).unwrap();
        tokio::time::advance(EVICTION_INTERVAL).await;
        assert_eq!([1, 2].map(|user| node.ask("id = $2", user, "1")), [false, false]);
        assert_eq!((node.0.by_text.len(), account.cached()), (0, 0));
    }
}
