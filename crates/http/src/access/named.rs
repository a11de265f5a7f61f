//! Named shapes: the operator writes the SQL, and a token or a request gives values. A request may narrow the result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use hyper::StatusCode;
use serde::Deserialize;
use serde_json::Value;
use sv_model::{Premise, TableName};
use sv_query::{Lexeme, Narrowing, Origin, Permission, Query, QueryError, ReplicaMode, Shape, Window};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::claims::{self, Param, Unusable};
use super::error::AccessError;
use super::parameters::{Parameters, is_reserved, refuse_blank};
use super::quota::RequestLimit;
use super::subqueries::{Subqueries, unused_claim};
use super::used_names::{UsedNames, names_in};
use crate::transport::problem::Problem;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Definition {
    table: String,
    #[serde(rename = "where")]
    filter: Option<String>,
    columns: Option<String>,
    /// The columns that a client's filter may name, besides those that the shape returns. It is the default of `columns`.
    queryable_columns: Option<String>,
    /// The columns by which a client's values may look rows up, although that reads other users' rows too.
    lookup_columns: Option<String>,
    order_by: Option<String>,
    limit: Option<u32>,
    /// Where the values of `$1`, `$2` and so on come from.
    #[serde(default)]
    params: Vec<Param>,
    /// Claims that must have these values, or be lists that hold them.
    #[serde(default)]
    require: BTreeMap<String, Value>,
    /// The requests that may be open on a node at once, from all users together.
    max_requests: Option<u32>,
    /// Every holder of a token is meant to get the same rows, even from a table with row-level security.
    #[serde(default)]
    public: bool,
    #[serde(default)]
    relations: BTreeMap<String, Relation>,
    /// What `import-rls` went by when it wrote the shape.
    pub(crate) policies: Option<Recorded>,
}

/// A shape's `policies`.
#[derive(Deserialize)]
#[serde(untagged, expecting = "`policies` must be as `import-rls` wrote it")]
pub enum Recorded {
    Premises(Vec<Premise>),
    /// An earlier release wrote a hash for each table with row-level security, and nothing about the role.
    Hashes(BTreeMap<String, String>),
}

/// One entry of `[shapes.NAME.relations]`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relation {
    pub shape: String,
    /// From a column of this shape to the column of the other that must equal it.
    pub on: BTreeMap<String, String>,
    #[serde(default)]
    pub one: bool,
}

pub struct NamedShape {
    definition: Definition,
    window: Option<Window>,
    requests: RequestLimit,
    clients: OnceLock<metrics::Gauge>,
    unguarded_tables: OnceLock<Vec<TableName>>,
}

/// Counts a request, or a query on a channel, among the clients of its shape until it is dropped.
pub(crate) struct CountedClient(metrics::Gauge);

impl Drop for CountedClient {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}

impl NamedShape {
    pub(crate) fn new(mut definition: Definition, subqueries: &Subqueries) -> Result<NamedShape, QueryError> {
        if let Some(filter) = &mut definition.filter {
            let expanded = subqueries.expand(filter, &mut definition.params);
            *filter = expanded.map_err(|message| QueryError { parameter: "where", message })?;
        }
        let requests = definition.max_requests.map_or(Semaphore::MAX_PERMITS, |most| most as usize);
        let window =
            Window::new(definition.order_by.clone(), definition.limit.map(|it| it.to_string()).as_deref())?;
        let named = NamedShape {
            definition,
            window,
            requests: RequestLimit::new(requests),
            clients: OnceLock::new(),
            unguarded_tables: OnceLock::new(),
        };
        named.check()?;
        Ok(named)
    }

    /// Refuses the slips that would open more rows or columns than were meant.
    fn check(&self) -> Result<(), QueryError> {
        let Definition { filter, columns, queryable_columns, params, .. } = &self.definition;
        for (key, text) in [("where", filter), ("columns", columns), ("queryable_columns", queryable_columns)]
        {
            refuse_blank(key, text.as_deref())?;
        }
        let shape = self.example();
        Query::parse(&shape)?;
        for (number, param) in (1..).zip(params) {
            let mut without = shape.clone();
            without.origins.remove(&number);
            if let (Param::Claim(claim), Ok(_)) = (param, Query::parse(&without)) {
                return Err(QueryError {
                    parameter: "params",
                    message: unused_claim("where", number, &claim.name),
                });
            }
        }
        Ok(())
    }

    /// It compares the filters with their subqueries written out.
    pub(crate) fn has_filter_of(&self, NamedShape { definition: other, .. }: &NamedShape) -> bool {
        (&self.definition.filter, &self.definition.params) == (&other.filter, &other.params)
    }

    /// The shape without its values. It is planned with examples in their place.
    pub fn example(&self) -> Shape {
        let origin = |param: &Param| if let Param::Claim(_) = param { Origin::Claim } else { Origin::Client };
        let values = self.definition.params.iter().map(|param| Some((String::new(), origin(param))));
        Shape { params: BTreeMap::new(), ..self.with(values.collect(), ReplicaMode::Default) }
    }

    /// Its own table, and then those of its subqueries.
    pub(crate) fn tables(&self) -> Vec<TableName> {
        Query::parse(&self.example()).expect("it was parsed when the file was read").tables()
    }

    /// The names that it may use for each table's columns. Its filter is not bound here, so all its words count for every table.
    pub(crate) fn used_names(&self) -> Vec<(TableName, UsedNames)> {
        let Definition { filter, columns, queryable_columns, lookup_columns, order_by, relations, .. } =
            &self.definition;
        let names = |texts: &[&Option<String>]| {
            BTreeSet::from_iter(texts.iter().copied().flatten().flat_map(|it| names_in(it)))
        };
        let in_filter = || UsedNames { deciding: names(&[filter]), ..UsedNames::default() };
        let mut all = Vec::from_iter(self.tables().into_iter().map(|table| (table, in_filter())));
        let own = &mut all[0].1;
        own.deciding.extend(names(&[order_by]));
        own.deciding
            .extend(relations.values().flat_map(|it| it.on.keys()).flat_map(|it| UsedNames::spellings(it)));
        own.revealing = names(&[columns, queryable_columns, lookup_columns]);
        own.sent = columns.as_ref().or(queryable_columns.as_ref()).map(|it| names_in(it).collect());
        all
    }

    /// The role that `import-rls` has the token name, if it can be told from the other required claims.
    pub(crate) fn required_role(&self) -> Option<&str> {
        let require = &self.definition.require;
        require.get("role").or(require.values().next().filter(|_| require.len() == 1))?.as_str()
    }

    /// The example as a client would narrow it, if that reads more of the definition.
    pub fn narrowed_example(&self) -> Option<Shape> {
        self.definition.queryable_columns.as_ref()?;
        self.narrowed(self.example(), Shape { filter: Some("true".into()), ..Shape::default() }).ok()
    }

    /// The shape that a request would get. `values` are those of all its `params`, claims too, and `added` has the
    /// client's filter and window.
    pub fn with_values(&self, values: &[String], added: Shape) -> Result<Shape, AccessError> {
        let params = &self.definition.params;
        if values.len() != params.len() {
            let count = params.len();
            return Err(AccessError(format!(
                "give --claims, or --shape-param for each of its {count} `params`"
            )));
        }
        let values = params.iter().zip(values).map(|(param, text)| match param {
            Param::Request(_) => Some((text.clone(), Origin::Client)),
            Param::Claim(claim) => Some((text.clone(), claim.origin_of(text))),
        });
        let shape = self.with(values.collect(), ReplicaMode::Default);
        self.narrowed(shape, added).map_err(|error| AccessError(error.message))
    }

    /// The tables whose row-level security would get it refused.
    pub(crate) fn unguarded_tables(&self) -> &[TableName] {
        self.unguarded_tables.get_or_init(|| match self.permission() {
            Permission::NamedWithoutClaim => self.tables(),
            _ => Vec::new(),
        })
    }

    fn permission(&self) -> Permission {
        let Definition { params, require, public, .. } = &self.definition;
        let has_claim = params.iter().any(|param| matches!(param, Param::Claim(_))) || !require.is_empty();
        if has_claim || *public { Permission::Named } else { Permission::NamedWithoutClaim }
    }

    /// The claims in its `params`, its subqueries and its `require`, as the file spells them.
    pub(crate) fn claims(&self) -> impl Iterator<Item = &str> {
        let Definition { params, require, .. } = &self.definition;
        let used = params
            .iter()
            .filter_map(|it| if let Param::Claim(claim) = it { Some(&claim.name) } else { None });
        used.chain(require.keys()).map(String::as_str)
    }

    /// Whether a user can lose it and regain it with no trace in the log. Nobody loses their `sub`.
    pub(crate) fn rests_on_a_claim(&self) -> bool {
        self.claims().any(|name| !["sub", "/sub"].contains(&name))
    }

    pub fn queryable_columns(&self) -> Option<String> {
        self.definition.queryable_columns.clone()
    }

    pub(crate) async fn enter(&self) -> Result<OwnedSemaphorePermit, Problem> {
        self.requests.enter("requests for this shape").await
    }

    pub(crate) fn count_client(&self, name: &str) -> CountedClient {
        let clients = self
            .clients
            .get_or_init(|| metrics::gauge!("sharedview_shape_clients", "shape" => name.to_owned()));
        clients.increment(1);
        CountedClient(clients.clone())
    }

    pub fn relations(&self) -> &BTreeMap<String, Relation> {
        &self.definition.relations
    }

    pub(crate) fn has_limit(&self) -> bool {
        self.window.is_some()
    }

    /// The names of the parameters that it takes from the URL.
    pub fn requested(&self) -> impl Iterator<Item = &str> {
        let params = self.definition.params.iter();
        params.filter_map(|param| if let Param::Request(name) = param { Some(&**name) } else { None })
    }

    /// One of those names that the protocol has taken, so that no client can give its value.
    pub fn reserved_request(&self) -> Option<&str> {
        self.requested().find(|name| is_reserved(name))
    }

    /// The shape with the values of a token and a request, before the request narrows it.
    pub(crate) fn whole(&self, claims: &Value, parameters: &Parameters) -> Result<Shape, Problem> {
        let forbidden =
            |name| Problem::other(StatusCode::FORBIDDEN, format!("the token's `{name}` will not do"));
        for (name, wanted) in &self.definition.require {
            let holds =
                |found: &Value| found == wanted || found.as_array().is_some_and(|all| all.contains(wanted));
            claims::find(claims, name).filter(|found| holds(found)).ok_or_else(|| forbidden(name))?;
        }
        let values = self.definition.params.iter().map(|param| match param {
            Param::Claim(claim) => claim.read(claims).map_err(|Unusable| forbidden(&claim.name)),
            Param::Request(name) => Ok(Some((parameters.other(name)?, Origin::Client))),
        });
        Ok(self.with(values.collect::<Result<_, _>>()?, parameters.replica()?))
    }

    pub(crate) fn shape(&self, claims: &Value, parameters: &Parameters) -> Result<Shape, Problem> {
        // Ignoring `columns` would be safe too, but the application would assume that it had been applied.
        if let Some(parameter) = parameters.defines_a_shape() {
            return Err(Problem::invalid(parameter, "a named shape has its own: leave it out"));
        }
        let is_declared = |name: &str| self.requested().any(|own| own == name);
        parameters.check_spelling(is_declared)?;
        let shape = self.whole(claims, parameters)?;
        let explain =
            |error: QueryError| if self.window.is_some() { has_own_limit(error.parameter) } else { error };
        Ok(self.narrowed(shape, parameters.narrowing(is_declared).map_err(explain)?)?)
    }

    pub(crate) fn narrowed(
        &self,
        shape: Shape,
        Shape { filter, params, window, grouping, .. }: Shape,
    ) -> Result<Shape, QueryError> {
        if filter.is_none() && window.is_none() && grouping.is_none() {
            return Ok(shape);
        }
        if shape.window.is_some() {
            return Err(has_own_limit(if filter.is_some() {
                "where"
            } else {
                grouping.map_or("limit", |_| "select")
            }));
        }
        let narrowing =
            Narrowing { filter, params, queryable_columns: self.queryable_columns(), joins: None };
        Ok(Shape { narrowing: Some(Box::new(narrowing)), window, grouping, ..shape })
    }

    /// A value is `None` if it is NULL.
    fn with(&self, values: Vec<Option<(String, Origin)>>, replica: ReplicaMode) -> Shape {
        let Definition { table, filter, columns, queryable_columns, .. } = &self.definition;
        let filter = filter.as_deref().map(|filter| with_nulls(filter, &values));
        let numbered = (1..).zip(values).filter_map(|(number, value)| Some((number, value?)));
        let (params, origins) =
            numbered.map(|(number, (value, origin))| ((number, value), (number, origin))).unzip();
        Shape {
            table: table.clone(),
            filter,
            params,
            origins,
            columns: columns.clone().or_else(|| queryable_columns.clone()),
            replica,
            window: self.window.clone(),
            permission: self.permission(),
            grouping: None,
            narrowing: None,
            name: None,
            lookup_columns: self.definition.lookup_columns.as_deref().map(Box::from),
            is_scope: false,
            relations: Vec::new(),
        }
    }
}

/// A filter comes before a limit, so it would reach rows that the shape's limit keeps back.
fn has_own_limit(parameter: &'static str) -> QueryError {
    QueryError {
        parameter,
        message: "a named shape has its own limit here, and so cannot be narrowed".into(),
    }
}

/// Writes `NULL` in place of each parameter that has no value, since a shape's parameters are all texts.
fn with_nulls(filter: &str, values: &[Option<(String, Origin)>]) -> String {
    let mut written = filter.to_string();
    if values.contains(&None) {
        for (place, token) in
            Lexeme::split(filter).expect("it was split when the file was read").into_iter().rev()
        {
            if matches!(token, Lexeme::Param(number) if values[number as usize - 1].is_none()) {
                written.replace_range(place, " NULL ");
            }
        }
    }
    written
}
