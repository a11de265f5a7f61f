//! Turns a table's policies into one filter. Whatever it does not know it leaves as it is, for the planner to refuse.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use sv_model::{Check, Premise, TableName};
use sv_postgres::Describer;
use sv_query::Lexeme;

use super::super::sql::{Item, bare, is_select, parse, print, quoted};
use super::catalog::{self, Rights};
use super::function::{Function, SearchPath};
use super::names::Names;
use super::reading::{FUNCTION, Reading, Tree};
use super::session::ELEMENTS;
use super::syntax::{arguments, selected, selected_from_call};

/// The planner allows far less. These bounds end policies and functions that lead back to themselves.
const MAX_DEPTH: usize = 20;
const MAX_EXPANSIONS: usize = 500;

/// The body of each function that has been read, by its id, its search paths and the role that it runs as.
pub type Bodies = HashMap<(String, Vec<SearchPath>, String), Reading>;

/// What names mean where an expression stands.
#[derive(Clone, Default)]
struct Scope {
    /// How many policies and functions it is inside.
    depth: usize,
    /// Whose policies apply.
    role: String,
    /// The `SECURITY DEFINER` function whose owner that role is, if it is not the session's.
    owner_of: Option<Vec<String>>,
    /// Each `search_path` that may be in force.
    paths: Vec<SearchPath>,
    /// Whether Postgres looks up the names of tables and functions as that role.
    resolves_names: bool,
    names: Names,
    forbids_policies: bool,
    /// The columns that the role may read, unless those are all, for each table of a subquery. They come with the place of
    /// the premise that lists those which are read.
    readable: Vec<(String, Option<Vec<String>>, usize)>,
    /// The name that each table had, and the one that it has in the filter. The innermost is last.
    tables: Vec<(String, Item)>,
    /// The parameters of the function that is being written out, as Postgres prints them, with their translated values.
    arguments: Vec<(String, Item)>,
}

impl Scope {
    /// A premise about the role that acts here. An owner's name differs between databases, so its function stands for it.
    fn premise(&self, check: Check, of: &[&str]) -> Premise {
        let role = self.owner_of.is_none().then(|| self.role.clone());
        Premise { role, owner_of: self.owner_of.clone(), ..Premise::new(check, of) }
    }
}

pub struct Translator<'a> {
    database: &'a mut Describer,
    bodies: &'a mut Bodies,
    /// Those of all the policies, bodies and defaults that the filter is made of.
    trees: Vec<Tree>,
    /// A function that takes or returns text whose collation is not the database's.
    changes_collation: Option<String>,
    /// No two tables of the filter have one name, so nothing that is moved into a subquery can be captured there.
    aliases: BTreeSet<String>,
    expansions: usize,
    /// The role of the session.
    role: String,
    /// The schema of the shape's table.
    schema: String,
    /// All that the translation has learned from the database, and that could change who reads what.
    premises: Vec<Premise>,
    /// The premises about the names in quoted bodies, with the names that each is to list.
    listing: BTreeMap<Premise, BTreeSet<String>>,
}

fn enclosed(items: &[Item]) -> Item {
    match bare(items) {
        [only] => only.clone(),
        several => Item::Parentheses(several.to_vec()),
    }
}

fn joined(terms: &[Vec<Item>], junction: &str) -> Result<Vec<Item>> {
    parse(&Vec::from_iter(terms.iter().map(|term| print(&[enclosed(term)]))).join(junction))
}

/// Takes the parentheses off each column and claim.
pub fn tidied(items: &[Item]) -> Vec<Item> {
    let mut done: Vec<Item> = Vec::new();
    for (at, item) in items.iter().enumerate() {
        let Item::Parentheses(inner) = item else {
            done.push(item.clone());
            continue;
        };
        let are_syntax = done.last().is_some_and(|it| it.name().is_some() && !it.is_any("and or not where"));
        match &tidied(inner)[..] {
            simple @ [Item::Token(..), mark, _]
                if !are_syntax
                    && mark.is_any(". ::")
                    && !items.get(at + 1).is_some_and(|it| it.is_any(". [")) =>
            {
                done.extend_from_slice(simple);
            }
            inner => done.push(Item::Parentheses(inner.to_vec())),
        }
    }
    done
}

impl<'a> Translator<'a> {
    pub fn new(database: &'a mut Describer, bodies: &'a mut Bodies) -> Translator<'a> {
        Translator {
            database,
            bodies,
            trees: Vec::new(),
            changes_collation: None,
            aliases: BTreeSet::new(),
            expansions: 0,
            role: String::new(),
            schema: String::new(),
            premises: Vec::new(),
            listing: BTreeMap::new(),
        }
    }

    /// Returns the filter, which is `None` if the role may read every row, and its premises.
    pub async fn filter(
        mut self,
        table: &TableName,
        alias: Item,
        role: &str,
    ) -> Result<(Option<Vec<Item>>, BTreeSet<Premise>)> {
        (self.role, self.schema) = (role.into(), table.schema.clone());
        // PostgREST puts the table's own schema first.
        let configured =
            catalog::search_paths(self.database, role).await?.into_iter().map(SearchPath::Configured);
        let scope = Scope {
            role: role.into(),
            paths: configured.chain([SearchPath::Any]).collect(),
            ..Scope::default()
        };
        let rights = catalog::rights(self.database, table, role).await?;
        let columns = rights.columns.as_ref().map(|it| parse(&it.join(" "))).transpose()?;
        let columns = columns.map(|it| it.iter().filter_map(Item::name).map(String::from).collect());
        self.premises.push(scope.premise(Check::Usage, &[&table.schema]));
        self.premises
            .push(Premise { columns, ..scope.premise(Check::Select, &[&table.schema, &table.name]) });
        let filter = self.policies((table, &rights), alias, &scope).await?;
        // A call gives all its parameters and its result one collation. Once it is written out, each has its own.
        if let Some(function) = &self.changes_collation {
            for tree in &self.trees {
                ensure!(
                    !tree.may_mind_collation(self.database).await?,
                    "{function}() cannot be written out: that would change the collation of its arguments or its result"
                );
            }
        }
        let listed =
            self.listing.into_iter().filter(|(_, names)| !names.is_empty()).map(|(premise, names)| {
                match premise.check {
                    Check::Columns => Premise { columns: Some(Vec::from_iter(names)), ..premise },
                    _ => Premise { of: Vec::from_iter(names), ..premise },
                }
            });
        Ok((filter, self.premises.into_iter().chain(listed).collect()))
    }

    /// Notes what it takes for Postgres to find a table or a function here, if it looks that up by its name.
    fn note_lookup(&mut self, object: &[&str], scope: &Scope) {
        if !scope.resolves_names {
            return;
        }
        self.premises.push(scope.premise(Check::Usage, &object[..1]));
        let search = self.search(Check::Name, object, scope);
        let within = |schema: &str| Premise { search_path: Some(quoted(schema)), ..search.clone() };
        if scope.names.bare.contains(object[1]) {
            // PostgREST puts the shape's schema first, and Postgres's default has `public`.
            let may_be_first =
                search.search_path.is_none() && !["public", object[0]].contains(&&*self.schema);
            self.premises.extend(may_be_first.then(|| within(&self.schema)));
            self.premises.push(search);
        } else if let [schema, _, _types] = object {
            // A function that is given its schema can still be overloaded there.
            self.premises.push(within(schema));
        }
    }

    /// A premise about what the search path finds here.
    fn search(&self, check: Check, of: &[&str], scope: &Scope) -> Premise {
        let search_path = match &scope.paths[..] {
            [SearchPath::Configured(path)] => Some(path.clone()),
            _ => None,
        };
        Premise { role: Some(self.role.clone()), search_path, ..scope.premise(check, of) }
    }

    /// Notes names whose meaning goes by which columns the table has, and by their types.
    fn note_columns(&mut self, table: Vec<String>, names: impl IntoIterator<Item = String>) {
        let premise = Premise { check: Check::Columns, of: table, ..Premise::default() };
        self.listing.entry(premise).or_default().extend(names);
    }

    async fn policies(
        &mut self,
        (table, rights): (&TableName, &Rights),
        alias: Item,
        outer @ Scope { depth, role, owner_of, paths, resolves_names, forbids_policies, .. }: &Scope,
    ) -> Result<Option<Vec<Item>>> {
        self.note_lookup(&[&table.schema, &table.name], outer);
        self.premises.push(outer.premise(Check::Policies, &[&table.schema, &table.name]));
        self.aliases.extend(alias.name().map(String::from));
        ensure!(rights.columns.as_ref().is_none_or(|it| !it.is_empty()), "{role} may not read {table}");
        ensure!(rights.may_use_schema || !resolves_names, "{role} may not use the schema of {table}");
        if !rights.is_restricted {
            return Ok(None);
        }
        ensure!(
            !forbids_policies,
            "a function turns row_security off, but {role} cannot bypass it on {table}"
        );
        let scope = Scope {
            depth: self.deeper(*depth)?,
            role: role.clone(),
            owner_of: owner_of.clone(),
            paths: paths.clone(),
            tables: vec![(table.name.clone(), alias)],
            ..Scope::default()
        };
        let (mut permissive, mut all) = (Vec::new(), Vec::new());
        for policy in &rights.policies {
            let condition = policy.parsed(self.database, table).await?;
            self.trees.push(policy.tree.clone());
            let terms = if policy.is_permissive { &mut permissive } else { &mut all };
            terms.push(self.expression(&condition, &scope).await?);
        }
        all.insert(0, if permissive.is_empty() { parse("false")? } else { joined(&permissive, " OR ")? });
        all.retain(|term| !matches!(&term[..], [only] if only.is("true")));
        (!all.is_empty()).then(|| joined(&all, " AND ")).transpose()
    }

    fn deeper(&mut self, depth: usize) -> Result<usize> {
        self.expansions += 1;
        ensure!(
            depth < MAX_DEPTH && self.expansions <= MAX_EXPANSIONS,
            "its policies and functions lead back to themselves, or are too many"
        );
        Ok(depth + 1)
    }

    async fn expression(&mut self, mut rest: &[Item], scope: &Scope) -> Result<Vec<Item>> {
        let mut done = Vec::new();
        while !rest.is_empty() {
            let taken = Box::pin(self.next_part(rest, scope, &mut done)).await?;
            rest = &rest[taken..];
        }
        Ok(done)
    }

    /// Translates the first few items, and returns their number.
    async fn next_part(&mut self, items: &[Item], scope: &Scope, done: &mut Vec<Item>) -> Result<usize> {
        let follows = |words| done.last().is_some_and(|it| it.is_any(words));
        let wants_rows = follows("in any all exists array");
        let argument = |name: &Item| {
            let name = print(std::slice::from_ref(name));
            Some(scope.arguments.iter().find(|it| it.0 == name)?.1.clone())
        };
        let (taken, translated) = match items {
            [Item::Parentheses(select), ..]
                if let Some(value) = selected(select).or(selected_from_call(select)) =>
            {
                match value {
                    [function, _] if wants_rows && function.is_any(ELEMENTS) => {
                        (1, Item::Parentheses(self.expression(select, scope).await?))
                    }
                    _ if wants_rows && let Some(rows) = self.call(value, scope, true).await? => (1, rows),
                    _ if wants_rows && !follows("in") => bail!("`({})` is not supported here", print(select)),
                    _ => {
                        if wants_rows {
                            done.splice(done.len() - 1.., parse("=")?);
                        }
                        (1, enclosed(&self.expression(value, scope).await?))
                    }
                }
            }
            [Item::Parentheses(inner), ..] if is_select(inner) => {
                (1, Item::Parentheses(self.query(inner, scope).await?))
            }
            [Item::Parentheses(inner), ..] => match bare(&self.expression(inner, scope).await?) {
                [array, rows @ Item::Parentheses(_)] if array.is("array") && follows("any all") => {
                    (1, rows.clone())
                }
                // `ANY ((SELECT …))` would be about the subquery's rows, and not about the array that it gives.
                [Item::Parentheses(_)] if wants_rows => {
                    bail!("`{}` is not supported in a list", print(inner))
                }
                row if row.iter().any(|it| it.is(",")) && inner.len() == 1 => {
                    (1, Item::Parentheses(vec![enclosed(row)]))
                }
                inner => (1, Item::Parentheses(inner.to_vec())),
            },
            [_, dot, _, Item::Parentheses(_), ..] if dot.is(".") && !follows("::") => {
                let value = self.call(&items[..4], scope, false).await?;
                (
                    4,
                    value.with_context(|| {
                        format!("{} returns rows where one value is wanted", print(&items[..4]))
                    })?,
                )
            }
            [function, dot, name, ..] if function.is(FUNCTION) && dot.is(".") => {
                (3, argument(name).context("a function has an unknown parameter")?)
            }
            // Only `citext`'s get this far, and a filter finds those without their schema.
            [keyword, Item::Parentheses(name), ..]
                if keyword.is("operator")
                    && let [_, _, sign] = &name[..] =>
            {
                (2, sign.clone())
            }
            [Item::Token(Lexeme::Param(number), _), ..] => {
                (1, scope.arguments[*number as usize - 1].1.clone())
            }
            [table, dot, _, ..] if dot.is(".") && !follows(":: collate .") => {
                if let Some((_, readable, premise)) =
                    scope.readable.iter().rfind(|(name, ..)| Some(&**name) == table.name())
                {
                    ensure!(
                        readable.as_ref().is_none_or(|columns| columns.contains(&print(&items[2..3]))),
                        "{} may not read {}",
                        scope.role,
                        print(&items[..3])
                    );
                    let read = self.premises[*premise].columns.get_or_insert_default();
                    read.extend(items[2].name().map(String::from).filter(|it| !read.contains(it)));
                    let written = items[2].name().and_then(|it| scope.names.all.get(it));
                    self.note_columns(self.premises[*premise].of.clone(), written.cloned());
                }
                let renamed = scope.tables.iter().rfind(|(name, _)| Some(&**name) == table.name());
                (1, renamed.map_or(table, |(_, new)| new).clone())
            }
            [name, rest @ ..]
                if scope.tables.is_empty()
                    && !follows(":: collate . as")
                    && !matches!(rest, [Item::Parentheses(_), ..]) =>
            {
                (1, argument(name).unwrap_or(name.clone()))
            }
            _ => (1, items[0].clone()),
        };
        done.push(translated);
        Ok(taken)
    }

    /// Writes out a call of the application's function. It is `None` unless that returns rows just if they are wanted.
    async fn call(&mut self, call: &[Item], scope: &Scope, wants_rows: bool) -> Result<Option<Item>> {
        let [schema, _, name, Item::Parentheses(given)] = call else { return Ok(None) };
        let Some((schema, name)) = schema.name().zip(name.name()) else { return Ok(None) };
        let arguments = arguments(given);
        let failed = || format!("{schema}.{name}() cannot be written out");
        let function = Function::find(self.database, (schema, name), arguments.len(), &scope.role).await?;
        let function = function.context("it is overloaded or variadic").with_context(failed)?;
        ensure!(function.may_be_called, "{} may not call {schema}.{name}()", scope.role);
        if function.returns_rows != wants_rows {
            return Ok(None);
        }
        ensure!(
            function.may_use_schema || !scope.resolves_names,
            "{} may not use the schema {schema}",
            scope.role
        );
        let signature = Vec::from_iter(function.signature.iter().map(String::as_str));
        self.note_lookup(&signature, scope);
        self.premises.push(scope.premise(Check::Function, &signature));
        let role = function.definer.as_ref().unwrap_or(&scope.role).clone();
        let paths = function.search_paths(&scope.paths).with_context(failed)?;
        let key = (function.id.clone(), paths.clone(), role.clone());
        if !self.bodies.contains_key(&key) {
            let body = function.select(self.database, &paths, &role).await.with_context(failed)?;
            self.bodies.insert(key.clone(), body);
        }
        let names = function.names(&self.bodies[&key])?;
        let Reading { select, tree } = self.bodies[&key].clone();
        if function.has_text_result && tree.has_own_collation()
            || self.trees.iter().any(|it| it.passes_collation_to(&function.id))
        {
            self.changes_collation = Some(format!("{schema}.{name}"));
        }
        self.trees.push(tree);
        let mut inner = Scope {
            depth: self.deeper(scope.depth)?,
            role,
            owner_of: function
                .definer
                .as_ref()
                .map(|_| function.signature.clone())
                .or(scope.owner_of.clone()),
            names,
            paths,
            forbids_policies: scope.forbids_policies || function.forbids_policies(),
            resolves_names: function.tree.is_none(),
            ..Scope::default()
        };
        let overloads = self.search(Check::Overloads, &[], &inner);
        self.listing.entry(overloads).or_default().extend(inner.names.overloadable.clone());
        let mut values = Vec::new();
        for argument in &arguments {
            ensure!(!argument.iter().any(|it| it.is("=>")), "{}: it has a named argument", failed());
            values.push(enclosed(&self.expression(argument, scope).await?));
        }
        if values.len() < function.parameters.len() {
            // A default is evaluated by the caller, but its names were resolved when the function was made.
            let scope = Scope { depth: inner.depth, resolves_names: false, ..scope.clone() };
            let defaults = function.defaults(self.database).await.with_context(failed)?;
            for Reading { select, tree } in defaults.into_iter().skip(arguments.len()).flatten() {
                if tree.has_own_collation() {
                    self.changes_collation = Some(format!("{schema}.{name}"));
                }
                self.trees.push(tree);
                values
                    .push(enclosed(&self.expression(selected(&select).with_context(failed)?, &scope).await?));
            }
        }
        inner.arguments = function.parameters.into_iter().map(|it| it.name).zip(values).collect();
        Ok(Some(match selected(&select) {
            Some(value) if !wants_rows => enclosed(&self.expression(value, &inner).await?),
            _ => Item::Parentheses(self.query(&select, &inner).await?),
        }))
    }

    /// Gives each table of a subquery its own name, and adds that table's policies to the `WHERE`.
    async fn query(&mut self, query: &[Item], outer: &Scope) -> Result<Vec<Item>> {
        if let Some(at) = query.iter().position(|it| it.is("union")) {
            let (first, rest) = query.split_at(at);
            let (union, second) = rest.split_at(1 + usize::from(rest[1].is("all")));
            let first = Box::pin(self.query(first, outer)).await?;
            return Ok([first, union.to_vec(), Box::pin(self.query(second, outer)).await?].concat());
        }
        let is_from = |pair: &[Item]| pair[1].is("from") && !pair[0].is("distinct");
        let Some(from) = query.windows(2).position(is_from).map(|at| at + 2) else {
            return self.expression(query, outer).await;
        };
        let next = |words| {
            query.iter().skip(from).position(|it| it.is_any(words)).map_or(query.len(), |at| from + at)
        };
        let end = next("group having window order limit offset fetch for except intersect");
        let filter = next("where").min(end);
        let (mut scope, mut conditions) = (outer.clone(), Vec::new());
        let mut tables = self.tables(&query[from..filter], &mut scope, &mut conditions).await?;
        for item in tables.iter_mut().filter(|it| matches!(it, Item::Parentheses(_))) {
            *item = enclosed(&self.expression(std::slice::from_ref(item), &scope).await?);
        }
        if filter < end {
            conditions.insert(0, self.expression(&query[filter + 1..end], &scope).await?);
        }
        let keyword = parse(if conditions.is_empty() { "" } else { "WHERE" })?;
        let (output, condition) =
            (self.expression(&query[..from], &scope).await?, joined(&conditions, " AND ")?);
        Ok([
            output,
            tables,
            keyword,
            bare(&condition).to_vec(),
            self.expression(&query[end..], &scope).await?,
        ]
        .concat())
    }

    /// Renames the tables of a `FROM`, and finds their policies. The conditions of joins are left as they are.
    async fn tables(
        &mut self,
        from: &[Item],
        scope: &mut Scope,
        policies: &mut Vec<Vec<Item>>,
    ) -> Result<Vec<Item>> {
        let mut done = Vec::new();
        for part in from.split_inclusive(|it| it.is_any(", join")) {
            let (table, rest) =
                part.split_at(part.iter().position(|it| it.is_any(", join on")).unwrap_or(part.len()));
            let is_plain_join =
                rest.iter().all(|it| it.is_any(", join on") || matches!(it, Item::Parentheses(_)));
            match table {
                [Item::Parentheses(join)]
                    if is_plain_join && !done.last().is_some_and(|it: &Item| it.is("join")) =>
                {
                    done.extend(Box::pin(self.tables(join, scope, policies)).await?);
                }
                [schema, dot, name, alias @ ..]
                    if is_plain_join
                        && dot.is(".")
                        && alias.len() < 2
                        && !alias.iter().any(|it| it.is_any("left right full cross"))
                        && let (Some(schema_name), Some(table_name)) = (schema.name(), name.name())
                        && let Some(known_as) = alias.last().unwrap_or(name).name() =>
                {
                    let mut new = alias.last().unwrap_or(name).clone();
                    for number in 1.. {
                        if !self.aliases.contains(new.name().unwrap_or_default()) {
                            break;
                        }
                        new = Item::named(&format!("{known_as:.12}_{number}"));
                    }
                    let found = TableName { schema: schema_name.into(), name: table_name.into() };
                    let rights = catalog::rights(self.database, &found, &scope.role).await?;
                    policies.extend(Box::pin(self.policies((&found, &rights), new.clone(), scope)).await?);
                    scope.readable.push((known_as.into(), rights.columns, self.premises.len()));
                    let select = scope.premise(Check::Select, &[schema_name, table_name]);
                    self.note_columns(select.of.clone(), scope.names.values.clone());
                    self.premises.push(Premise { columns: Some(Vec::new()), ..select });
                    done.extend(
                        table[..3].iter().chain(Some(&new).filter(|it| it.name() != name.name())).cloned(),
                    );
                    scope.tables.push((known_as.into(), new));
                }
                _ => bail!("`FROM {}` has more than tables and inner joins", print(from)),
            }
            done.extend_from_slice(rest);
        }
        Ok(done)
    }
}
