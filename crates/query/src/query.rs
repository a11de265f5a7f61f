//! The stages of a request: a [`Shape`] as the client sent it, a parsed [`Query`], and the step to a
//! [`Plan`].

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_expr::Expr;
use sv_model::{Catalog, Clock, Order, Position, Revision, Slot, Table, TableName};

use crate::bind::{Binding, ZoneUse};
use crate::dependencies::Dependencies;
use crate::joins::{self, Side};
use crate::narrowing::ClientsFilter;
use crate::parse::{self, AggregateSyntax, Checked, Node};
use crate::recipe::{self, Recipe, Recorder};
use crate::value::Allowance;
use crate::{
    Aggregate, Collations, Grouping, Narrowing, OrderBy, Origin, Params, Permission, Plan, bind, narrowing,
    planner,
};
use crate::{Joined, Link, Related, relations};

/// Working out a filter's constants and keys may take this many steps, and so many more for each byte of its text and
/// parameters.
const PLANNING_STEPS: usize = 16 << 20;
const PLANNING_STEPS_PER_BYTE: usize = 256;

/// Some rows and columns of a table, as the client's request describes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    pub table: String,
    pub filter: Option<String>,
    /// The values of `$1`, `$2` and so on.
    pub params: BTreeMap<u32, String>,
    /// Who chose each of those values. One that is missing here counts as part of the filter's text.
    pub origins: BTreeMap<u32, Origin>,
    /// The columns to return, separated by commas. `None` means all of them.
    pub columns: Option<String>,
    pub replica: ReplicaMode,
    pub window: Option<Window>,
    /// If it is set, the result is an aggregate of the rows, which may name only `columns`.
    pub grouping: Option<Box<Grouping>>,
    /// It can only get the shape refused, so it is no part of [`Query::hash`].
    pub permission: Permission,
    /// It is set if a client has given a named shape a filter or a window.
    pub narrowing: Option<Box<Narrowing>>,
    /// The columns by which a client's values may look rows up, even other users'. They affect only cost.
    pub lookup_columns: Option<Box<str>>,
    /// The named shape that it was made from. Its streams end if that changes. It is no part of [`Query::hash`].
    pub name: Option<Arc<sv_model::ShapeName>>,
    /// The related rows that it includes.
    pub relations: Vec<Related>,
    /// Whether it is the [scope](Shape::scope) of narrowed queries, whose stream no client is sent. Its access paths are chosen
    /// as if a client had added a filter.
    pub is_scope: bool,
}

fn filter_bytes(filter: Option<&str>, params: &BTreeMap<u32, String>) -> usize {
    filter.map_or(0, str::len) + params.values().map(String::len).sum::<usize>()
}

impl Shape {
    /// The size of its filters and their parameters.
    pub fn filter_bytes(&self) -> usize {
        let of_client =
            self.narrowing.as_ref().map_or(0, |it| filter_bytes(it.filter.as_deref(), &it.params));
        let related = self.relations.iter().map(|it| &it.shape).chain(self.joined().map(|(_, it)| &it.shape));
        let related = related.map(Shape::filter_bytes);
        filter_bytes(self.filter.as_deref(), &self.params)
            + self.grouping.as_ref().map_or(0, |it| it.bytes())
            + of_client
            + related.sum::<usize>()
    }

    fn trimmed_filter(&self) -> Option<&str> {
        self.filter.as_deref().map(str::trim_ascii).filter(|text| !text.is_empty())
    }

    /// Whether one of its values is a claim of a token.
    pub fn has_claims(&self) -> bool {
        self.origins.values().any(|origin| origin.is_claim())
    }
}

/// The parts of a shape that are parsed before they are hashed.
pub(crate) struct Names {
    table: TableName,
    columns: Option<BTreeSet<String>>,
}

impl Names {
    /// Makes [`Query::hash`], given that of each relation.
    pub fn hash(&self, shape: &Shape, relations: impl Iterator<Item = u64>) -> u64 {
        let is_full = shape.replica == ReplicaMode::Full;
        let digest =
            crate::digest(&(&self.table, shape.trimmed_filter(), &shape.params, &self.columns, is_full));
        // A window is hashed only if there is one, so that the handles of other shapes stay as they were.
        let digest =
            shape.window.as_ref().map_or(digest, |it| crate::digest(&(digest, &it.order_by, it.limit)));
        let of_client = shape.narrowing.as_ref().filter(|it| it.filter.is_some());
        let digest =
            of_client.map_or(digest, |it| crate::digest(&("narrowed", digest, &it.filter, &it.params)));
        let digest = shape.joined().fold(digest, |all, (name, Joined { shape, .. })| {
            crate::digest(&("joined", all, name, &shape.table, shape.trimmed_filter(), &shape.params))
        });
        let relations = shape.relations.iter().zip(relations);
        let digest = relations.fold(digest, |all, (it, hash)| crate::digest(&(all, &it.link, hash)));
        let digest = (shape.grouping.as_ref())
            .map_or(digest, |it| crate::digest(&("grouped", digest, &it.group_by, &it.select)));
        u64::from_le_bytes(*digest.first_chunk().expect("16 bytes"))
    }

    pub fn bytes(&self) -> usize {
        let columns = self.columns.iter().flatten().map(|name| 2 * size_of::<String>() + name.len());
        size_of::<Names>() + columns.sum::<usize>()
    }
}

/// Narrows a shape to its first rows in an order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The text that would follow `ORDER BY`.
    pub order_by: String,
    pub limit: NonZeroU32,
}

impl Window {
    /// Makes the window, if any, that a request's or a named shape's `order_by` and `limit` describe.
    pub fn new(order_by: Option<String>, limit: Option<&str>) -> Result<Option<Window>, QueryError> {
        let (parameter, message) = match (order_by, limit.map(str::parse)) {
            (None, None) => return Ok(None),
            (Some(order_by), Some(Ok(limit))) => return Ok(Some(Window { order_by, limit })),
            (Some(_), None) => (
                "limit",
                "`order_by` needs a `limit`. Without one a shape is a set of rows: sort them in the client"
                    .into(),
            ),
            (None, Some(_)) => ("order_by", "`limit` needs an `order_by`, such as `created_at DESC`".into()),
            (Some(_), Some(Err(_))) => {
                ("limit", format!("it must be a whole number of at least 1. {HOW_TO_PAGE}"))
            }
        };
        Err(QueryError { parameter, message })
    }
}

/// What to tell a client that wants an `OFFSET`, or more rows than a window may have.
pub const HOW_TO_PAGE: &str = "For a further page, filter by the last row of the one before: with \
    order_by=at DESC, id DESC, add (at, id) < ($1, $2) to `where`";

/// Which keys a plan's access paths may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyChoice {
    Any,
    /// No composite or derived keys. A table has few columns, but the keys that can be made of them are countless.
    OneColumn,
    /// Others than the best, if there are any. Statistics are of averages, so the best can have a group that is too large.
    Other,
}

/// Electric's `replica` parameter, which says how much of a row an update or a delete carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaMode {
    /// An update carries the primary key and the columns that changed, and a delete only the primary key.
    #[default]
    Default,
    /// Every message carries all the returned columns.
    Full,
}

/// A shape that cannot be served. The message says what to change.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{message}")]
pub struct QueryError {
    /// The request parameter at fault: `table`, `where`, `params`, `columns`, `order_by` or `limit`.
    pub parameter: &'static str,
    pub message: String,
}

impl QueryError {
    /// These words are in each refusal that a unique index could lift.
    pub(crate) const SEVERAL_ROWS: &str = "several rows";

    pub fn may_lack_unique_key(&self) -> bool {
        self.message.contains(QueryError::SEVERAL_ROWS)
    }

    /// Returns a function that blames a message on one request parameter.
    pub(crate) fn about(parameter: &'static str) -> impl Fn(String) -> QueryError {
        // The message may quote the client's text. It is cut short, so that a client cannot fill a log with
        // it.
        move |message| QueryError { parameter, message: message.chars().take(500).collect() }
    }
}

/// A shape that has been parsed, but not yet checked against the catalog.
#[derive(Clone, Debug)]
pub struct Query(Arc<Parsed>);

#[derive(Debug)]
struct Parsed {
    /// The outer table first.
    tables: Vec<TableName>,
    reads_clock: bool,
    filter: Node,
    filter_bytes: usize,
    max_constant_bytes: Option<usize>,
    columns: Option<BTreeSet<String>>,
    replica: ReplicaMode,
    window: Option<(OrderBy, NonZeroU32)>,
    aggregate: Option<AggregateSyntax>,
    hash: u64,
    has_client_params: bool,
    is_scope: bool,
    permission: Permission,
    narrowing: Option<ParsedNarrowing>,
    lookup_columns: BTreeSet<String>,
    relations: Vec<(Link, Query)>,
}

#[derive(Debug)]
struct ParsedNarrowing {
    filter: Option<ClientsFilter>,
    queryable_columns: Option<String>,
}

impl Query {
    pub fn parse(shape: &Shape) -> Result<Query, QueryError> {
        let table = parse::table(&shape.table).map_err(QueryError::about("table"))?;
        let columns =
            shape.columns.as_deref().map(parse::columns).transpose().map_err(QueryError::about("columns"))?;
        let of_client = shape.narrowing.as_deref().map(Narrowing::parse).transpose()?.flatten();
        let client_reads_clock = (of_client.as_ref())
            .is_some_and(|it| it.reads_clock || it.joined.iter().any(|(.., query)| query.0.reads_clock));
        let lookup_columns = shape.lookup_columns.as_deref().map(parse::columns).transpose();
        let window =
            shape.window.as_ref().map(|it| Ok((OrderBy::parse(&it.order_by)?, it.limit))).transpose()?;
        let relations = relations::parse(&shape.relations)?;
        if shape.grouping.is_some() && window.is_some() {
            let message = "an aggregate takes no `order_by` or `limit`: sort its groups in the client".into();
            return Err(QueryError { parameter: "limit", message });
        } else if shape.grouping.is_some() && !relations.is_empty() {
            let message = "an aggregate has no related rows: ask for those in a query of their own".into();
            return Err(QueryError { parameter: "include", message });
        }
        let names = Names { table, columns };
        let hash = names.hash(shape, relations.iter().map(|(_, query)| query.hash()));
        let mut tables = vec![names.table];
        let (filter, reads_clock) =
            parse::filter(shape.trimmed_filter().unwrap_or("true"), shape, &mut tables)?;
        let has_client_params = shape.origins.values().any(|origin| *origin == Origin::Client);
        Ok(Query(Arc::new(Parsed {
            tables,
            reads_clock: reads_clock || client_reads_clock,
            filter,
            filter_bytes: shape.filter_bytes(),
            max_constant_bytes: shape.max_constant_bytes(),
            columns: names.columns,
            replica: shape.replica,
            window,
            aggregate: shape.grouping.as_deref().map(parse::aggregate).transpose()?,
            hash,
            has_client_params,
            is_scope: shape.is_scope,
            permission: shape.permission,
            narrowing: (shape.narrowing.as_ref()).map(|it| ParsedNarrowing {
                filter: of_client,
                queryable_columns: it.queryable_columns.clone(),
            }),
            lookup_columns: lookup_columns.map_err(QueryError::about("lookup_columns"))?.unwrap_or_default(),
            relations,
        })))
    }

    /// Every table that the query names, the outer one first. The engine must follow them all before it can
    /// plan.
    pub fn tables(&self) -> Vec<TableName> {
        let mut tables = self.0.tables.clone();
        let others = self.0.relations.iter().map(|(_, query)| query).chain(self.joined());
        for table in others.flat_map(|query| &query.0.tables) {
            tables.extend((!tables.contains(table)).then(|| table.clone()));
        }
        tables
    }

    fn clients_filter(&self) -> Option<&ClientsFilter> {
        self.0.narrowing.as_ref()?.filter.as_ref()
    }

    /// The shapes that its client's subqueries name.
    fn joined(&self) -> impl Iterator<Item = &Query> {
        self.clients_filter().into_iter().flat_map(|it| &it.joined).map(|(.., query)| query)
    }

    /// The same, and then the [clock](Clock)'s if it uses `now()`.
    pub fn tables_with_clock(&self) -> Vec<TableName> {
        let reads_clock = self.0.reads_clock || self.0.relations.iter().any(|(_, query)| query.0.reads_clock);
        self.tables().into_iter().chain(reads_clock.then(Clock::name)).collect()
    }

    /// A hash of the shape's text and parameters, which does not depend on the catalog. Handles carry it, so
    /// it must be the same on every node and in every build.
    pub fn hash(&self) -> u64 {
        self.0.hash
    }

    pub(crate) fn max_constant_bytes(&self) -> Option<usize> {
        self.0.max_constant_bytes
    }

    pub(crate) fn is_named(&self) -> bool {
        matches!(self.0.permission, Permission::Named | Permission::NamedWithoutClaim)
    }

    pub(crate) fn has_client_params(&self) -> bool {
        self.0.has_client_params
    }

    pub(crate) fn is_scope(&self) -> bool {
        self.0.is_scope
    }

    pub(crate) fn lookup_columns(&self, table: &Table) -> Result<Vec<Slot>, String> {
        let slot = |name: &String| {
            let missing = || format!("`lookup_columns` names a column that {} does not have", table.name);
            table.column_named(name).map(|column| column.slot).ok_or_else(missing)
        };
        self.0.lookup_columns.iter().map(slot).collect()
    }

    pub(crate) fn replica(&self) -> ReplicaMode {
        self.0.replica
    }

    pub(crate) fn limit(&self) -> Option<NonZeroU32> {
        self.0.window.as_ref().map(|(_, limit)| *limit)
    }

    pub(crate) fn lists_columns(&self) -> bool {
        self.0.columns.is_some()
    }

    /// Binds and plans the query. The result depends only on the query, the catalog's tables and the orders of
    /// text, so every node that has those makes the same plan.
    pub fn plan(&self, catalog: &Catalog, collations: &Collations) -> Result<(Plan, Params), QueryError> {
        self.plan_recorded(catalog, collations, &Rc::default())
    }

    fn plan_recorded(
        &self,
        catalog: &Catalog,
        collations: &Collations,
        recorder: &Rc<Recorder>,
    ) -> Result<(Plan, Params), QueryError> {
        let mut own = self.plan_own_rows(catalog, collations, recorder)?;
        if own.0.had_wrong_rows {
            own.0.version = crate::digest(&(own.0.version, "rival keys"));
        }
        own.0.check_clients_times().map_err(QueryError::about("where"))?;
        let planned = relations::plan(own, &self.0.relations, catalog, collations, recorder)?;
        match planned.0.replicated_table_beside_clock(catalog) {
            Some(table) => Err(QueryError::about("where")(format!(
                "now() cannot be used with {}, since replication writes to it and those commits have no time by this \
                database's clock: sync from the publisher, or have a job change the rows when they are due",
                table.name
            ))),
            None => Ok(planned),
        }
    }

    pub(crate) fn plan_own_rows(
        &self,
        catalog: &Catalog,
        collations: &Collations,
        recorder: &Rc<Recorder>,
    ) -> Result<(Plan, Params), QueryError> {
        let tables = self.find_tables(catalog)?;
        let joined = self.joined().map(|query| query.find_tables(catalog)).collect::<Result<Vec<_>, _>>()?;
        if self.joined().next().is_some() {
            recorder.give_up();
        }
        let allowed = self.returned(&tables[0]).map_err(QueryError::about("columns"))?;
        let mut columns = allowed.clone();

        let mut dependencies = Dependencies::new(&[&tables[..], &joined.concat()].concat());
        let aggregate =
            self.bind_aggregate(&tables[0], &mut columns, collations, &mut dependencies, recorder)?;
        let outer = dependencies.on(tables[0].id);
        outer.returned.extend(&columns);
        outer.returns_all = !self.lists_columns() && aggregate.is_none();
        self.0.columns.iter().flatten().for_each(|name| outer.note_column_name(name));
        let visible = match &self.0.narrowing {
            Some(it) => {
                Arc::new(narrowing::visible_part(&tables[0], &allowed, it.queryable_columns.as_deref())?)
            }
            None => tables[0].clone(),
        };
        let order = self
            .0
            .window
            .as_ref()
            .map(|(order_by, _)| order_by.bind_noting(&visible, collations, &mut dependencies));
        let order = order.transpose()?;
        // Otherwise a client could learn about a column that a proxy hides from it.
        if let Some(hidden) = order.iter().flat_map(Order::slots).find(|slot| !columns.contains(slot)) {
            let name = &tables[0].column(hidden).expect("it was just bound").name;
            let message =
                format!("a window must return the columns of its order: add \"{name}\" to `columns`");
            return Err(QueryError { parameter: "order_by", message });
        }
        let allowance =
            Rc::new(Allowance::new(PLANNING_STEPS + PLANNING_STEPS_PER_BYTE * self.0.filter_bytes));
        let (steps, binding) = (allowance.left(), |is_clients| {
            Binding::recorded(allowance.clone(), recorder.clone(), is_clients)
        });
        bind::filter(&self.0.filter, &tables, collations, &mut dependencies, binding(false))
            .and_then(|filter| {
                let bind = |node: &Node, tables: &[Arc<Table>], is_clients| {
                    bind::filter(node, tables, collations, &mut dependencies, binding(is_clients))
                };
                let of_client = self.bind_clients_filter((&tables[0], visible, &filter), &joined, bind)?;
                if let Some((zone, advice)) =
                    catalog.zone.as_ref().zip(dependencies.zone_use().and_then(ZoneUse::advice))
                {
                    return Err(format!(
                        "the database's time zone is {zone}, the engine's is UTC, and {advice}"
                    ));
                }
                let (table, used_report) = (tables[0].clone(), collations.used_report());
                planner::plan(
                    self,
                    (table, tables.last().filter(|_| self.0.reads_clock)),
                    (columns, order),
                    (filter, of_client),
                    dependencies,
                    used_report,
                    (&allowance, recorder),
                )
            })
            .inspect(|_| {
                // Other values may add all that a recipe spends on them, and must not use up the allowance either.
                if steps - allowance.left() + recipe::MAX_STEPS >= PLANNING_STEPS {
                    recorder.give_up();
                }
            })
            .map(|(plan, params)| (plan.aggregated(aggregate), params))
            .map_err(QueryError::about("where"))
    }

    /// Those that its own filter names, and then the clock's if it needs that. It also checks the rules for a permission.
    fn find_tables(&self, catalog: &Catalog) -> Result<Vec<Arc<Table>>, QueryError> {
        let find = |(place, name): (usize, &TableName)| {
            let missing = QueryError::about(if place == 0 { "table" } else { "where" });
            catalog.table_named(name).cloned().ok_or_else(|| missing(format!("table {name} does not exist")))
        };
        let clock = self.0.reads_clock.then(Clock::name);
        let tables =
            self.0.tables.iter().chain(&clock).enumerate().map(find).collect::<Result<Vec<_>, _>>()?;
        self.0.permission.check(&self.0.filter, &tables)?;
        Ok(tables)
    }

    /// `joined` has the tables of each shape that the filter names. `bind` is told whether a filter is the client's.
    fn bind_clients_filter(
        &self,
        (table, visible, permission): (&Arc<Table>, Arc<Table>, &Expr),
        joined: &[Vec<Arc<Table>>],
        mut bind: impl FnMut(&Node, &[Arc<Table>], bool) -> Checked<Expr>,
    ) -> Checked<Option<Expr>> {
        let Some(of_client) = self.clients_filter() else { return Ok(None) };
        let (mut sides, mut tables) = (Vec::new(), vec![visible.clone()]);
        if !joined.is_empty() {
            let (visible, permission) =
                (joins::renamed(Table::clone(&visible), &of_client.own_name), permission.clone());
            sides.push(Side {
                table: table.clone(),
                visible,
                permission,
                lookup_columns: Vec::new(),
                relations: &[],
            });
            for ((name, Joined { queryable_columns, relations, .. }, query), tables) in
                of_client.joined.iter().zip(joined)
            {
                let visible = narrowing::visible_part(
                    &tables[0],
                    &query.returned(&tables[0])?,
                    queryable_columns.as_deref(),
                );
                sides.push(Side {
                    table: tables[0].clone(),
                    visible: joins::renamed(visible.map_err(|error| error.message)?, name),
                    permission: bind(&query.0.filter, tables, false)?,
                    lookup_columns: query.lookup_columns(&tables[0])?,
                    relations,
                });
            }
            tables = sides.iter().map(|side| side.visible.clone()).collect();
        }
        let mut filter = bind(&of_client.syntax, &tables, true)?;
        if filter.size() + joins::permit(&mut filter, &sides, 0, true)? > narrowing::MAX_NODES {
            return Err("the filter is too large: pass a long list as an array, as in id = ANY($1)".into());
        }
        Ok(Some(filter))
    }

    /// An aggregate may name only the shape's `columns`, and leaves of those the primary key and the ones that it reads.
    fn bind_aggregate(
        &self,
        table: &Table,
        columns: &mut Vec<Slot>,
        collations: &Collations,
        dependencies: &mut Dependencies,
        recorder: &Recorder,
    ) -> Result<Option<Aggregate>, QueryError> {
        let Some(syntax) = &self.0.aggregate else { return Ok(None) };
        let visible = Arc::new(narrowing::visible_part(table, columns, None)?);
        let allowance = Allowance::new(PLANNING_STEPS).into();
        let mut aggregate = bind::aggregate(syntax, &visible, collations, dependencies, allowance)?;
        let list_bytes: usize = aggregate.parts().0.iter().map(|it| it.list_bytes()).sum();
        if self.0.max_constant_bytes.is_some_and(|most| list_bytes > most) {
            return Err(QueryError { parameter: "select", message: crate::footprint::OUTGROWN.into() });
        }
        recorder.note_constant_bytes(list_bytes);
        columns.retain(|slot| aggregate.reads.contains(slot) || table.primary_key.contains(slot));
        Ok(Some(aggregate))
    }

    /// Plans the query with the statistics that were in force just before a position, or with the present ones.
    pub fn plan_before(
        &self,
        position: Option<Position>,
        keys: KeyChoice,
        catalog: &Catalog,
        collations: &Collations,
    ) -> Result<(Plan, Params), QueryError> {
        self.plan_before_recorded((position, keys), catalog, collations, &Rc::default())
    }

    /// The same, with a recipe for other values if it can make one.
    pub fn plan_with_recipe(
        &self,
        position: Option<Position>,
        keys: KeyChoice,
        catalog: &Catalog,
        collations: &Collations,
    ) -> Result<(Plan, Params, Option<Recipe>), QueryError> {
        // Which keys are other than the best depends on a second plan.
        let recorder =
            Rc::new(if keys == KeyChoice::Other { Recorder::default() } else { Recorder::start() });
        let (plan, params) = self.plan_before_recorded((position, keys), catalog, collations, &recorder)?;
        let queries = [self].into_iter().chain(self.0.relations.iter().map(|(_, query)| query));
        let names =
            queries.map(|Query(it)| Names { table: it.tables[0].clone(), columns: it.columns.clone() });
        Ok((plan, params, recorder.finish(names.collect())))
    }

    fn plan_before_recorded(
        &self,
        (position, keys): (Option<Position>, KeyChoice),
        catalog: &Catalog,
        collations: &Collations,
        recorder: &Rc<Recorder>,
    ) -> Result<(Plan, Params), QueryError> {
        if (position, keys) == (None, KeyChoice::Any) {
            return self.plan_recorded(catalog, collations, recorder);
        }
        let mut avoided = Vec::new();
        if keys == KeyChoice::Other {
            for select in self.plan_before(position, KeyChoice::Any, catalog, collations)?.0.selects {
                let parts = select.paths.iter().flat_map(|path| &path.index.by.0);
                avoided.extend(parts.map(|(slot, _)| (select.table, *slot)));
            }
        }
        let tables = self.tables_with_clock().into_iter().filter_map(|name| catalog.table_named(&name));
        let tables = tables.map(|table| {
            let mut table = Revision::undo_from(position.unwrap_or(Position(u64::MAX)), table);
            for column in table.columns.iter_mut().filter(|_| keys == KeyChoice::OneColumn) {
                column.hints.operators.clear();
                column.hints.expressions.clear();
            }
            let id = table.id;
            for column in table.columns.iter_mut().filter(|it| avoided.contains(&(id, it.slot))) {
                (column.distinct, column.indexed) = (Some(1), false);
            }
            (id, Arc::new(table))
        });
        self.plan_recorded(
            &Catalog {
                tables: tables.collect(),
                zone: catalog.zone.clone(),
                replicated: catalog.replicated.clone(),
                ..Catalog::default()
            },
            collations,
            recorder,
        )
    }

    fn returned(&self, table: &Table) -> Result<Vec<Slot>, String> {
        let is_column = |name: &&String| table.column_named(name).is_some();
        if let Some(name) = self.0.columns.iter().flatten().find(|name| !is_column(name)) {
            return Err(format!("column \"{name}\" does not exist in {}", table.name));
        }
        let mut slots = Vec::new();
        for column in &table.columns {
            let name = &column.name;
            if self.0.columns.as_ref().is_none_or(|wanted| wanted.contains(name)) {
                if let Some(reason) = column.refusal().filter(|_| self.0.aggregate.is_none()) {
                    return Err(format!(
                        "column \"{name}\" cannot be synced ({reason}): list `columns` without it"
                    ));
                }
                slots.push(column.slot);
            } else if table.primary_key.contains(&column.slot) {
                return Err(format!("the columns must include the primary key: add \"{name}\""));
            }
        }
        Ok(slots)
    }
}
