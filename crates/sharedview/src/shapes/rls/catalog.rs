//! Reads policies and functions from the database.
//!
//! Postgres itself parses each of them, as the body of a temporary function, and prints it back. Every table and function
//! then has its schema, every column has its table, and every operator has its parentheses.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use sv_model::TableName;
use sv_postgres::Describer;

use super::super::sql::{Item, literal, parse, print};

/// The name of the temporary function. Inside a subquery, Postgres prints it before each of the function's parameters.
pub const FUNCTION: &str = "sharedview_inlined";
/// With this setting Postgres fails where it would have applied a policy.
const NO_POLICIES: &str = "row_security=off";
/// A session that reads a constant differently from ours if any can. Its clock is over a day ahead, so even `'today'` differs.
const OTHER_SESSION: [(&str, &str); 3] =
    [("TimeZone", "25"), ("DateStyle", "ISO, YMD"), ("IntervalStyle", "sql_standard")];

const TABLE: &str = "SELECT json_build_object(
    'is_restricted', relrowsecurity AND NOT rolsuper AND NOT rolbypassrls
      AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE')),
    'may_use_schema', has_schema_privilege(r.oid, relnamespace, 'USAGE'),
    'columns', CASE WHEN NOT has_table_privilege(r.oid, c.oid, 'SELECT') THEN ARRAY(SELECT quote_ident(attname) FROM pg_attribute
      WHERE attrelid = c.oid AND attnum > 0 AND has_column_privilege(r.oid, c.oid, attnum, 'SELECT') ORDER BY attnum) END,
    'policies', ARRAY(SELECT json_build_object('name', polname, 'is_permissive', polpermissive, 'condition', pg_get_expr(polqual, c.oid))
      FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', '*') AND polqual IS NOT NULL
        AND EXISTS (SELECT FROM unnest(polroles) it WHERE CASE WHEN it = 0 THEN true ELSE pg_has_role(r.oid, it, 'USAGE') END)
      ORDER BY polname))
  FROM pg_class c, pg_roles r WHERE c.oid = $1::text::regclass AND rolname = $2::text";

const FUNCTIONS: &str = "SELECT to_json(ARRAY(SELECT json_build_object(
    'name', proname, 'language', lanname, 'source', coalesce(pg_get_function_sqlbody(p.oid), prosrc), 'is_strict', proisstrict,
    'is_parsed', prosqlbody IS NOT NULL, 'may_be_called', has_function_privilege($4::text, p.oid, 'EXECUTE'),
    'is_variadic', provariadic <> 0, 'returns_rows', proretset, 'result', format_type(prorettype, NULL), 'settings', coalesce(proconfig, '{}'),
    'definer', CASE WHEN prosecdef THEN pg_get_userbyid(proowner) END,
    'parameters', ARRAY(SELECT ARRAY[name, format('%I %s', name, format_type(type, NULL)), pg_get_function_arg_default(p.oid, place::int)]
      FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames, proargmodes) WITH ORDINALITY it(type, given, mode, place),
        coalesce(nullif(given, ''), 'sharedview_' || place) name
      WHERE coalesce(mode, 'i') IN ('i', 'b') ORDER BY place))
  FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
  WHERE nspname = $1::text AND proname = $2::text
    AND (provariadic <> 0 OR $3::text::int BETWEEN pronargs - pronargdefaults AND pronargs)))";

/// The values of the setting `$2`: those of the role `$1`, of the database, the default `$3`, and those of each other role that
/// can act as `$1`.
const SETTINGS: &str = "SELECT json_agg(value ORDER BY rank, setdatabase DESC) FROM (
    SELECT substr(setting, length($2::text) + 2), CASE WHEN rolname = $1::text THEN 1 WHEN setrole = 0 THEN 2 ELSE 4 END, setdatabase
    FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) setting
    WHERE starts_with(setting, $2::text || '=') AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      AND (setrole = 0 OR NOT rolsuper AND pg_has_role(r.oid, $1::text, 'MEMBER'))
  UNION ALL SELECT $3::text, 3, 0) it(value, rank, setdatabase)";

/// The names that a server in UTC usually has for its zone.
const UTC: [&str; 4] = ["UTC", "Etc/UTC", "GMT", "Etc/GMT"];

/// The schemas that Postgres searches, given the path `$1` and the role `$2`.
const SEARCHED_SCHEMAS: &str = r#"SELECT to_json(coalesce(string_agg(quote_ident(nspname), ', ' ORDER BY place), ''))
  FROM (SELECT nspname, min(place) AS place FROM regexp_matches($1::text, '"(?:[^"]|"")*"|[^\s,]+', 'g') WITH ORDINALITY it(item, place)
    JOIN pg_namespace n ON nspname = CASE WHEN item[1] IN ('"$user"', '$user') THEN $2::text WHEN item[1] <> '""' THEN (parse_ident(item[1]))[1] END
  WHERE has_schema_privilege($2::text, n.oid, 'USAGE') GROUP BY nspname) searched"#;

const IS_OF_CITEXT: &str = "SELECT to_json(bool_and(EXISTS (SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
    WHERE classid = 'pg_operator'::regclass AND objid = o.oid AND deptype = 'e' AND extname = 'citext')) IS TRUE)
  FROM pg_operator o JOIN pg_namespace n ON n.oid = oprnamespace WHERE nspname = $1::text AND oprname = $2::text";

/// The schemas that could supply a name in the SQL `$1`. An operator always could, since `IN` and `LIKE` stand for some.
const SUPPLYING_SCHEMAS: &str = r#"SELECT to_json(ARRAY(SELECT quote_ident(nspname) FROM pg_namespace
  WHERE nspname !~ '^pg_' AND nspname <> 'information_schema' AND oid IN (
    SELECT oprnamespace FROM pg_operator UNION SELECT schema FROM (
      SELECT relnamespace, relname FROM pg_class UNION ALL SELECT typnamespace, typname FROM pg_type UNION ALL
      SELECT pronamespace, proname FROM pg_proc UNION ALL SELECT collnamespace, collname FROM pg_collation) it(schema, name)
    WHERE regexp_split_to_array(lower(name), '[^0-9a-z_]+')
      <@ (SELECT regexp_split_to_array(' ' || lower($1::text COLLATE "C"), '[^0-9a-z_]+')))
  ORDER BY nspname <> 'public', nspname))"#;

#[derive(Clone)]
pub enum SearchPath {
    Configured(String),
    /// Whichever a connection sets for itself, which no catalog shows.
    Any,
}

/// Each `search_path` that a session of the role may begin with, the likeliest first.
pub async fn search_paths(database: &mut Describer, role: &str) -> Result<Vec<String>> {
    Ok(database.json(SETTINGS, &[role, "search_path", r#""$user", public"#]).await?)
}

/// A time zone other than UTC that a session of the role may begin with. Our own setting hides the server's, so that of
/// its log stands for it: `initdb` sets the two alike.
pub async fn other_zone(database: &mut Describer, role: &str) -> Result<Option<String>> {
    let of_server: String = database.json("SELECT to_json(current_setting('log_timezone'))", &[]).await?;
    let zones: Vec<String> = database.json(SETTINGS, &[role, "TimeZone", &of_server]).await?;
    Ok(zones.into_iter().find(|zone| !UTC.iter().any(|it| it.eq_ignore_ascii_case(zone))))
}

/// Whether every operator of this name in the schema is `citext`'s, so that a filter can leave out the schema.
pub async fn is_of_citext(database: &mut Describer, schema: &Item, operator: &Item) -> Result<bool> {
    let operator = print(std::slice::from_ref(operator));
    Ok(database.json(IS_OF_CITEXT, &[schema.name().unwrap_or_default(), &operator]).await?)
}

/// What one role may read of a table.
#[derive(Deserialize)]
pub struct Rights {
    /// Whether the policies apply to the role.
    pub is_restricted: bool,
    pub may_use_schema: bool,
    /// It is `None` if the role may read them all.
    pub columns: Option<Vec<String>>,
    pub policies: Vec<Policy>,
}

#[derive(Deserialize)]
pub struct Policy {
    pub name: String,
    pub is_permissive: bool,
    condition: String,
}

pub async fn rights(database: &mut Describer, table: &TableName, role: &str) -> Result<Rights> {
    let rights: Option<Rights> = database.json(TABLE, &[&table.to_string(), role]).await?;
    rights.with_context(|| format!("the role {role} does not exist"))
}

impl Policy {
    /// The condition, in which each column of the table has the table's name before it.
    pub async fn parsed(&self, database: &mut Describer, table: &TableName) -> Result<Vec<Item>> {
        let select = format!("SELECT FROM {table} WHERE {}", self.condition);
        let select = reprint(database, "pg_catalog", "", &select).await?;
        Ok(select.into_iter().skip_while(|it| !it.is("where")).skip(1).collect())
    }
}

#[derive(Deserialize)]
pub struct Function {
    name: String,
    language: String,
    source: String,
    /// Whether its names were resolved when it was made, as those after `BEGIN ATOMIC` are.
    pub is_parsed: bool,
    pub may_be_called: bool,
    is_strict: bool,
    pub returns_rows: bool,
    result: String,
    settings: Vec<String>,
    /// The role that it runs as, if that is not its caller's.
    pub definer: Option<String>,
    is_variadic: bool,
    /// The name, the declaration and the default of each.
    pub parameters: Vec<(String, String, Option<String>)>,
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
    pub fn body(&self) -> Result<Vec<Item>> {
        if matches!(&*self.language, "sql" | "plpgsql") { parse(&self.source) } else { Ok(Vec::new()) }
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

    /// Its body as one `SELECT`. That must mean the same under each of the paths with which it can run at all.
    pub async fn select(
        &self,
        database: &mut Describer,
        paths: &[SearchPath],
        role: &str,
    ) -> Result<Vec<Item>> {
        let (mut tried, mut first, mut failure) = (HashSet::new(), None, None);
        for path in &self.paths_to_try(database, paths).await? {
            let schemas: String = database.json(SEARCHED_SCHEMAS, &[path, role]).await?;
            if !tried.insert(schemas.clone()) {
                continue;
            }
            match self.select_within(database, &schemas).await {
                Ok(reading) => {
                    let (others, first) = first.get_or_insert_with(|| (schemas.clone(), reading.clone()));
                    ensure!(
                        print(first) == print(&reading),
                        "it differs with the search_path ({others}, or {schemas}): give it one by SET search_path"
                    );
                }
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        first.map(|(_, reading)| reading).ok_or_else(|| failure.expect("there is a path"))
    }

    /// To stand for any path, each schema that has one of its names leads one. A name that two have then gets two readings.
    async fn paths_to_try(&self, database: &mut Describer, paths: &[SearchPath]) -> Result<Vec<String>> {
        if self.is_parsed {
            return Ok(vec![String::new()]);
        }
        let mut written = Vec::new();
        for path in paths {
            match path {
                SearchPath::Configured(path) => written.push(path.clone()),
                SearchPath::Any => {
                    let schemas: Vec<String> = database.json(SUPPLYING_SCHEMAS, &[&self.source]).await?;
                    let rest = schemas.join(", ");
                    written.extend(schemas.iter().map(|first| format!("{first}, {rest}")));
                }
            }
        }
        Ok(written)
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

    async fn select_within(&self, database: &mut Describer, path: &str) -> Result<Vec<Item>> {
        ensure!(!self.is_strict || self.parameters.is_empty(), "it is STRICT");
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
        let select = match statement {
            [first, query, select @ ..] if first.is("return") && query.is("query") => print(select),
            [first, value @ ..] if first.is("return") => format!("SELECT {}", print(value)),
            [first, ..] if first.is("select") && self.language == "sql" => print(statement),
            _ => bail!("its body is not one SELECT or RETURN"),
        };
        let parameters =
            Vec::from_iter(self.parameters.iter().map(|(_, declaration, _)| &**declaration)).join(", ");
        let printed = reprint(database, path, &parameters, &select).await?;
        if !self.is_parsed {
            let elsewhere = reprint_under(database, &OTHER_SESSION, path, &parameters, &select).await;
            // Both readings are in one transaction, where `'now'` is one instant.
            let (here, now): (_, String) =
                (print(&printed), database.json("SELECT to_json(now()::text)", &[]).await?);
            ensure!(
                elsewhere.is_ok_and(|it| print(&it) == here) && !here.contains(&now),
                "one of its constants depends on the caller's clock, time zone or date style: write now() for 'now', \
                and a time as in '2027-01-31 09:00+00'"
            );
        }
        // Where a name is both a parameter's and a column's, SQL takes the column. PL/pgSQL fails, or goes by a setting.
        for (name, ..) in self.parameters.iter().filter(|_| self.language == "plpgsql") {
            ensure!(
                uses_as_column(&printed, name) <= uses_as_column(statement, name),
                "{name} is both a parameter and a column"
            );
        }
        // Arrays can be compared only if their types are the same.
        for ty in [&*self.result].into_iter().chain((self.result == "text").then_some("varchar")) {
            if reprint(database, path, &parameters, &format!("SELECT ARRAY({select}) = ARRAY[NULL::{ty}]"))
                .await
                .is_ok()
            {
                return Ok(printed);
            }
        }
        bail!("its result is converted to {}", self.result)
    }
}

/// How often the name follows that of a table.
fn uses_as_column(items: &[Item], name: &str) -> usize {
    let uses = |end: usize| match &items[..=end] {
        [.., Item::Parentheses(inner)] => uses_as_column(inner, name),
        [.., table, dot, last] => {
            usize::from(dot.is(".") && !table.is(FUNCTION) && last.name() == Some(name))
        }
        _ => 0,
    };
    (0..items.len()).map(uses).sum()
}

async fn reprint(database: &mut Describer, path: &str, parameters: &str, select: &str) -> Result<Vec<Item>> {
    reprint_under(database, &[], path, parameters, select).await
}

/// The settings are in force while it is parsed, but not while it is printed.
async fn reprint_under(
    database: &mut Describer,
    settings: &[(&str, &str)],
    path: &str,
    parameters: &str,
    select: &str,
) -> Result<Vec<Item>> {
    let set = settings.iter().map(|(name, value)| format!("SET LOCAL {name} = {}", literal(value)));
    let reset = settings.iter().map(|(name, _)| format!("SET LOCAL {name} = DEFAULT"));
    let create = [
        format!("SELECT set_config('search_path', {}, true)", literal(path)),
        format!(
            "CREATE FUNCTION pg_temp.{FUNCTION}({parameters}) RETURNS pg_catalog.void BEGIN ATOMIC {select}; END"
        ),
        "SET LOCAL search_path = pg_catalog".into(),
    ];
    let commands = Vec::from_iter(set.chain(create).chain(reset));
    let printed = "SELECT to_json(pg_get_function_sqlbody(oid)) FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND proname = $1::text";
    let body = parse(&database.json_after::<String>(&commands, printed, &[FUNCTION]).await?)?;
    Ok(body.into_iter().skip("BEGIN ATOMIC".split(' ').count()).take_while(|it| !it.is(";")).collect())
}
