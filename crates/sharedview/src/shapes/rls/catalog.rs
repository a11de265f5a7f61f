//! Reads policies and functions from the database.
//!
//! Postgres itself parses each of them, as the body of a temporary function, and prints it back. Every table and function
//! then has its schema, every column has its table, and every operator has its parentheses.

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use sv_model::TableName;
use sv_postgres::Describer;

use super::super::sql::{Item, literal, parse, print};

/// The name of the temporary function. Inside a subquery, Postgres prints it before each of the function's parameters.
pub const FUNCTION: &str = "sharedview_inlined";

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
    'language', lanname, 'source', coalesce(pg_get_function_sqlbody(p.oid), prosrc), 'is_strict', proisstrict,
    'is_variadic', provariadic <> 0, 'returns_rows', proretset, 'result', format_type(prorettype, NULL), 'settings', coalesce(proconfig, '{}'),
    'definer', CASE WHEN prosecdef THEN pg_get_userbyid(proowner) END,
    'parameters', ARRAY(SELECT ARRAY[name, format('%I %s', name, format_type(type, NULL)), pg_get_function_arg_default(p.oid, place::int)]
      FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames, proargmodes) WITH ORDINALITY it(type, given, mode, place),
        coalesce(nullif(given, ''), 'sharedview_' || place) name
      WHERE coalesce(mode, 'i') IN ('i', 'b') ORDER BY place))
  FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
  WHERE nspname = $1::text AND proname = $2::text
    AND (provariadic <> 0 OR $3::text::int BETWEEN pronargs - pronargdefaults AND pronargs)))";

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
    language: String,
    source: String,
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
        schema: &str,
        name: &str,
        arguments: usize,
    ) -> Result<Function> {
        let mut found: Vec<Function> =
            database.json(FUNCTIONS, &[schema, name, &arguments.to_string()]).await?;
        let function = found.pop().filter(|it| found.is_empty() && !it.is_variadic);
        function.context("it is overloaded or variadic")
    }

    /// Its body as one `SELECT`.
    pub async fn select(&self, database: &mut Describer) -> Result<Vec<Item>> {
        ensure!(!self.is_strict || self.parameters.is_empty(), "it is STRICT");
        let mut path = "public";
        for setting in &self.settings {
            path = setting.strip_prefix("search_path=").with_context(|| format!("it sets {setting}"))?;
        }
        let source =
            if matches!(&*self.language, "sql" | "plpgsql") { parse(&self.source)? } else { Vec::new() };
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

async fn reprint(database: &mut Describer, path: &str, parameters: &str, select: &str) -> Result<Vec<Item>> {
    let commands = [
        format!("SELECT set_config('search_path', {}, true)", literal(path)),
        format!(
            "CREATE FUNCTION pg_temp.{FUNCTION}({parameters}) RETURNS pg_catalog.void BEGIN ATOMIC {select}; END"
        ),
        "SET LOCAL search_path = pg_catalog".into(),
    ];
    let printed = "SELECT to_json(pg_get_function_sqlbody(oid)) FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND proname = $1::text";
    let body = parse(&database.json_after::<String>(&commands, printed, &[FUNCTION]).await?)?;
    Ok(body.into_iter().skip("BEGIN ATOMIC".split(' ').count()).take_while(|it| !it.is(";")).collect())
}
