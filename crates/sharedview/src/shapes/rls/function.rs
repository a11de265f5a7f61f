//! Reads a function of the application's as one `SELECT`, or says why that would not mean the same.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use sv_ports::IngestError;
use sv_postgres::Describer;
use sv_query::Lexeme;

use super::super::sql::{Item, parse, print};
use super::names::Names;
use super::reading::{FUNCTION, Reading, Tree, check_operators, check_usable};
use super::syntax::has_any;

/// With this setting Postgres fails where it would have applied a policy.
const NO_POLICIES: &str = "row_security=off";
/// A session that reads a constant differently from ours if any can. Its clock is over a day ahead, so even `'today'` differs.
const OTHER_SESSION: [(&str, &str); 3] =
    [("TimeZone", "25"), ("DateStyle", "ISO, YMD"), ("IntervalStyle", "sql_standard")];

const FUNCTIONS: &str = "SELECT to_json(ARRAY(SELECT json_build_object(
    'id', p.oid::text, 'may_use_schema', has_schema_privilege($4::text, n.oid, 'USAGE'), 'defaults', proargdefaults::text,
    'variables', coalesce(proargnames, '{}'), 'has_output_first', coalesce(array_to_string(proargmodes, '') ~ 'o[ib]', false),
    'has_text_result', (SELECT typcollation <> 0 FROM pg_type WHERE oid = prorettype),
    'signature', ARRAY[nspname::text, proname::text, oidvectortypes(proargtypes)], 'name', proname, 'language', lanname, 'source', coalesce(pg_get_function_sqlbody(p.oid), prosrc), 'is_strict', proisstrict,
    'tree', prosqlbody::text, 'may_be_called', has_function_privilege($4::text, p.oid, 'EXECUTE'),
    'is_variadic', provariadic <> 0, 'returns_rows', proretset, 'result', format_type(prorettype, -1), 'settings', coalesce(proconfig, '{}'),
    'definer', CASE WHEN prosecdef THEN pg_get_userbyid(proowner) END,
    'parameters', ARRAY(SELECT json_build_object('name', quote_ident(name), 'ty', format_type(type, -1),
        'default', pg_get_function_arg_default(p.oid, place::int))
      FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames, proargmodes) WITH ORDINALITY it(type, given, mode, place),
        coalesce(nullif(given, ''), 'sharedview_' || place) name
      WHERE coalesce(mode, 'i') IN ('i', 'b') ORDER BY place))
  FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
  WHERE nspname = $1::text AND proname = $2::text
    AND (provariadic <> 0 OR $3::text::int BETWEEN pronargs - pronargdefaults AND pronargs)))";

/// The schemas that Postgres searches, given the path `$1` and the role `$2`.
const SEARCHED_SCHEMAS: &str = r#"SELECT to_json(coalesce(array_agg(quote_ident(nspname) ORDER BY place), '{}'))
  FROM (SELECT nspname, min(place) AS place FROM regexp_matches($1::text, '"(?:[^"]|"")*"|[^\s,]+', 'g') WITH ORDINALITY it(item, place)
    JOIN pg_namespace n ON nspname = CASE WHEN item[1] IN ('"$user"', '$user') THEN $2::text WHEN item[1] <> '""' THEN (parse_ident(item[1]))[1] END
  WHERE has_schema_privilege($2::text, n.oid, 'USAGE') GROUP BY nspname) searched"#;

/// The schemas that could supply a name in the SQL `$1`. An operator always could, since `IN` and `LIKE` stand for some.
const SUPPLYING_SCHEMAS: &str = r#"SELECT to_json(ARRAY(SELECT quote_ident(nspname) FROM pg_namespace
  WHERE nspname !~ '^pg_' AND nspname <> 'information_schema' AND oid IN (
    SELECT oprnamespace FROM pg_operator UNION SELECT schema FROM (
      SELECT relnamespace, relname FROM pg_class UNION ALL SELECT typnamespace, typname FROM pg_type UNION ALL
      SELECT pronamespace, proname FROM pg_proc UNION ALL SELECT collnamespace, collname FROM pg_collation) it(schema, name)
    WHERE regexp_split_to_array(lower(name), '[^0-9a-z_]+')
      <@ (SELECT regexp_split_to_array(' ' || lower($1::text COLLATE "C"), '[^0-9a-z_]+')))
  ORDER BY nspname <> 'public', nspname))"#;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum SearchPath {
    Configured(String),
    /// Whichever a connection sets for itself, which no catalog shows.
    Any,
}

#[derive(Deserialize)]
pub struct Function {
    pub id: String,
    pub may_use_schema: bool,
    /// Its schema, its name and the types of its arguments.
    pub signature: Vec<String>,
    name: String,
    language: String,
    source: String,
    /// It has one if its names were resolved when it was made, as those after `BEGIN ATOMIC` are.
    pub tree: Option<Tree>,
    pub may_be_called: bool,
    is_strict: bool,
    pub returns_rows: bool,
    result: String,
    settings: Vec<String>,
    /// The role that it runs as, if that is not its caller's.
    pub definer: Option<String>,
    is_variadic: bool,
    /// Those that a caller gives.
    pub parameters: Vec<Parameter>,
    defaults: Option<Tree>,
    /// The names of all its parameters, with those after `OUT` and `RETURNS TABLE`.
    variables: Vec<String>,
    /// Whether an `OUT` parameter comes before one that a caller gives.
    has_output_first: bool,
    pub has_text_result: bool,
}

#[derive(Deserialize)]
pub struct Parameter {
    /// It is quoted as Postgres prints it.
    pub name: String,
    ty: String,
    default: Option<String>,
}

impl Function {
    pub async fn find(
        database: &mut Describer,
        (schema, name): (&str, &str),
        arguments: usize,
        role: &str,
    ) -> Result<Option<Function>> {
        let mut found: Vec<Function> =
            database.json(FUNCTIONS, &[schema, name, &arguments.to_string(), role]).await?;
        Ok(found.pop().filter(|it| found.is_empty() && !it.is_variadic))
    }

    /// It is empty if the function is in another language.
    fn body(&self) -> Result<Vec<Item>> {
        if matches!(&*self.language, "sql" | "plpgsql") { parse(&self.source) } else { Ok(Vec::new()) }
    }

    /// The names that Postgres looks up whenever it runs, given what it made of them.
    pub fn names(&self, reading: &Reading) -> Result<Names> {
        Ok(match self.tree {
            Some(_) => Names::default(),
            None => Names::of(&self.body()?, reading, &self.variables),
        })
    }

    /// The search paths that it may run with, given those of its caller.
    pub fn search_paths(&self, callers: &[SearchPath]) -> Result<Vec<SearchPath>> {
        let mut paths = callers.to_vec();
        for setting in self.settings.iter().filter(|it| *it != NO_POLICIES) {
            let path = setting.strip_prefix("search_path=").with_context(|| format!("it sets {setting}"))?;
            paths = vec![SearchPath::Configured(path.into())];
        }
        Ok(paths)
    }

    pub fn forbids_policies(&self) -> bool {
        self.settings.iter().any(|it| it == NO_POLICIES)
    }

    /// For each parameter that has a default, a `SELECT` of that. Postgres prints one without its cast to the parameter's type.
    pub async fn defaults(&self, database: &mut Describer) -> Result<Vec<Option<Reading>>> {
        let mut readings = Vec::new();
        for Parameter { ty, default, .. } in &self.parameters {
            readings.push(match default {
                Some(value) => {
                    Some(Reading::as_filter(database, "", &format!("SELECT ({value})::{ty}")).await?)
                }
                None => None,
            });
        }
        if let Some(defaults) = &self.defaults {
            let found = Vec::from_iter(readings.iter().flatten().flat_map(|it| it.tree.operators()));
            check_operators(database, defaults, &found).await?;
        }
        Ok(readings)
    }

    /// Its body as one `SELECT`.
    pub async fn select(
        &self,
        database: &mut Describer,
        paths: &[SearchPath],
        role: &str,
    ) -> Result<Reading> {
        ensure!(!self.is_strict || self.parameters.is_empty(), "it is STRICT");
        let (select, parameters) = (self.statement()?, self.declarations());
        let (path, reading) = self.only_reading(database, &select, paths, role).await?;
        if self.tree.is_none() {
            let settings = [&OTHER_SESSION[..], &[("search_path", &path)]].concat();
            let elsewhere = Reading::under(database, &settings, &parameters, &select).await;
            // Both readings are in one transaction, where `'now'` is one instant.
            let (here, now): (_, String) =
                (print(&reading.select), database.json("SELECT to_json(now()::text)", &[]).await?);
            ensure!(
                elsewhere.is_ok_and(|it| print(&it.select) == here) && !here.contains(&now),
                "one of its constants depends on the caller's clock, time zone or date style: write now() for 'now', \
                and a time as in '2027-01-31 09:00+00'"
            );
        }
        reading.check_printing(database, &parameters).await?;
        // Arrays can be compared only if their types are the same.
        let texts = ["text", "character varying"];
        for ty in if texts.contains(&&*self.result) { texts.to_vec() } else { vec![&*self.result] } {
            let compared = format!("SELECT ARRAY({}) = ARRAY[NULL::{ty}]", print(&reading.select));
            if Reading::as_filter(database, &parameters, &compared).await.is_ok() {
                return Ok(reading);
            }
        }
        bail!("its result is converted to {}", self.result)
    }

    fn declarations(&self) -> String {
        Vec::from_iter(self.parameters.iter().map(|it| format!("{} {}", it.name, it.ty))).join(", ")
    }

    /// It must mean the same under each of the paths with which it can run at all. One of those is returned too.
    async fn only_reading(
        &self,
        database: &mut Describer,
        select: &str,
        paths: &[SearchPath],
        role: &str,
    ) -> Result<(String, Reading)> {
        let parameters = self.declarations();
        if let Some(tree) = &self.tree {
            let reading = Reading::as_filter(database, &parameters, select).await?;
            check_operators(database, tree, &reading.tree.operators()).await?;
            return Ok((String::new(), reading));
        }
        let supplying: Vec<String> = database.json(SUPPLYING_SCHEMAS, &[&self.source]).await?;
        let (mut tried, mut first, mut failure) = (HashSet::new(), None, None);
        for path in paths_to_try(paths, &supplying) {
            let mut schemas: Vec<String> = database.json(SEARCHED_SCHEMAS, &[&path, role]).await?;
            let path = schemas.join(", ");
            if !tried.insert(path.clone()) {
                continue;
            }
            schemas.retain(|it| supplying.contains(it));
            check_usable(database, &schemas).await?;
            match Reading::under(database, &[("search_path", &path)], &parameters, select).await {
                Ok(reading) => {
                    if self.language == "plpgsql" {
                        self.check_variables(&parse(select)?, &reading.select)?;
                    }
                    let (other, first) = first.get_or_insert_with(|| (path.clone(), reading.clone()));
                    ensure!(
                        print(&first.select) == print(&reading.select)
                            && first.tree.operators() == reading.tree.operators(),
                        "it differs with the search_path ({other}, or {path}): give it one by SET search_path"
                    );
                }
                Err(error) if matches!(error.downcast_ref(), Some(IngestError::Invalid(_))) => {
                    failure.get_or_insert(error);
                }
                Err(error) => return Err(error),
            }
        }
        first.ok_or_else(|| failure.expect("there is a path"))
    }

    /// The body is parsed as SQL, so this refuses each name that PL/pgSQL would take for something else.
    fn check_variables(&self, written: &[Item], printed: &[Item]) -> Result<()> {
        let has_number = has_any(written, &|it| matches!(it[0], Item::Token(Lexeme::Param(_), _)));
        ensure!(
            !(self.has_output_first && has_number),
            "its $1, $2 and so on count an OUT parameter: use their names"
        );
        ensure!(
            self.variables.iter().all(|it| it != "found"),
            "PL/pgSQL's own FOUND hides its parameter of that name"
        );
        // Where a name is both a variable's and a column's, SQL takes the column. PL/pgSQL fails, or goes by a setting.
        for name in self.variables.iter().map(String::as_str).chain(["found"]) {
            ensure!(
                uses_as_column(printed, name, FUNCTION) <= uses_as_column(written, name, &self.name),
                "{name} is both a parameter and a column"
            );
        }
        Ok(())
    }

    /// Gives the temporary function's name to each `function.parameter`. It is `None` if a table may have the same name.
    fn requalified(&self, items: &[Item]) -> Option<Vec<Item>> {
        let rewrite = |at: usize| match &items[at..] {
            [Item::Parentheses(inner), ..] => self.requalified(inner).map(Item::Parentheses),
            [name, rest @ ..] if name.name() == Some(&self.name) => {
                rest.first()?.is(".").then(|| Item::named(FUNCTION))
            }
            _ => Some(items[at].clone()),
        };
        (0..items.len()).map(rewrite).collect()
    }

    /// The text of its one statement, as a `SELECT`.
    fn statement(&self) -> Result<String> {
        let source = self.body()?;
        let source = self.requalified(&source).unwrap_or(source);
        let statements = Vec::from_iter(source.split(|it| it.is(";")).filter(|it| !it.is_empty()));
        let statement = match statements[..] {
            [[begin, atomic, only @ ..], [end]]
                if begin.is("begin") && atomic.is("atomic") && end.is("end") =>
            {
                only
            }
            [[begin, only @ ..], [end]] if begin.is("begin") && end.is("end") => only,
            [only] => only,
            _ => &[],
        };
        Ok(match statement {
            [first, query, select @ ..] if first.is("return") && query.is("query") => print(select),
            [first, value @ ..] if first.is("return") => format!("SELECT {}", print(value)),
            [first, ..] if first.is("select") && self.language == "sql" => print(statement),
            _ => bail!("its body is not one SELECT or RETURN"),
        })
    }
}

/// To stand for any path, each schema that could supply a name leads one. A name that two have then gets two readings.
fn paths_to_try(paths: &[SearchPath], supplying: &[String]) -> Vec<String> {
    let written = |path: &SearchPath| match path {
        SearchPath::Configured(path) => vec![path.clone()],
        SearchPath::Any => {
            supplying.iter().map(|first| format!("{first}, {}", supplying.join(", "))).collect()
        }
    };
    paths.iter().flat_map(written).collect()
}

/// How often the name follows that of a table, and not that of the function.
fn uses_as_column(items: &[Item], name: &str, function: &str) -> usize {
    let uses = |end: usize| match &items[..=end] {
        [.., Item::Parentheses(inner)] => uses_as_column(inner, name, function),
        [.., table, dot, last] => usize::from(
            dot.is(".")
                && ![Some(FUNCTION), Some(function)].contains(&table.name())
                && last.name() == Some(name),
        ),
        _ => 0,
    };
    (0..items.len()).map(uses).sum()
}
