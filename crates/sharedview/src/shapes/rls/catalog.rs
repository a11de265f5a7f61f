//! Reads from the database what a role may see of a table, and the settings that its sessions begin with.

use anyhow::{Context, Result};
use serde::Deserialize;
use sv_model::TableName;
use sv_postgres::Describer;

use super::super::sql::Item;
use super::reading::{Reading, Tree, check_operators};

const RESTRICTED_TABLES: &str =
    "SELECT to_json(ARRAY(SELECT ARRAY[nspname::text, relname::text, quote_ident(relname)]
    FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relrowsecurity AND NOT relispartition ORDER BY nspname <> 'public', nspname, relname))";

const TABLE: &str = "SELECT json_build_object(
    'is_restricted', relrowsecurity AND NOT rolsuper AND NOT rolbypassrls
      AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE')),
    'may_use_schema', has_schema_privilege(r.oid, relnamespace, 'USAGE'),
    'columns', CASE WHEN NOT has_table_privilege(r.oid, c.oid, 'SELECT') THEN ARRAY(SELECT quote_ident(attname) FROM pg_attribute
      WHERE attrelid = c.oid AND attnum > 0 AND has_column_privilege(r.oid, c.oid, attnum, 'SELECT') ORDER BY attnum) END,
    'policies', ARRAY(SELECT json_build_object('name', polname, 'is_permissive', polpermissive, 'condition', pg_get_expr(polqual, c.oid),
        'tree', polqual::text)
      FROM pg_policy WHERE polrelid = c.oid AND polcmd IN ('r', '*') AND polqual IS NOT NULL
        AND EXISTS (SELECT FROM unnest(polroles) it WHERE CASE WHEN it = 0 THEN true ELSE pg_has_role(r.oid, it, 'USAGE') END)
      ORDER BY polname))
  FROM pg_class c, pg_roles r WHERE c.oid = $1::text::regclass AND rolname = $2::text";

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

/// Each `search_path` that a session of the role may begin with, the likeliest first.
pub async fn search_paths(database: &mut Describer, role: &str) -> Result<Vec<String>> {
    Ok(database.json(SETTINGS, &[role, "search_path", r#""$user", public"#]).await?)
}

/// A time zone other than UTC that a session of the role may begin with, if one that sets none has `default`.
pub async fn other_zone(
    database: &mut Describer,
    role: &str,
    default: Option<String>,
) -> Result<Option<String>> {
    let of_server = default.unwrap_or("UTC".into());
    let zones: Vec<String> = database.json(SETTINGS, &[role, "TimeZone", &of_server]).await?;
    Ok(zones.into_iter().find(|zone| !UTC.iter().any(|it| it.eq_ignore_ascii_case(zone))))
}

/// The tables that have row-level security, each with its name as it is written in SQL.
pub async fn restricted_tables(database: &mut Describer) -> Result<Vec<(TableName, String)>> {
    let tables: Vec<[String; 3]> = database.json(RESTRICTED_TABLES, &[]).await?;
    Ok(tables.into_iter().map(|[schema, name, written]| (TableName { schema, name }, written)).collect())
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
    pub tree: Tree,
}

pub async fn rights(database: &mut Describer, table: &TableName, role: &str) -> Result<Rights> {
    let rights: Option<Rights> = database.json(TABLE, &[&table.to_string(), role]).await?;
    rights.with_context(|| format!("the role {role} does not exist"))
}

impl Policy {
    /// The condition, in which each column of the table has the table's name before it.
    pub async fn parsed(&self, database: &mut Describer, table: &TableName) -> Result<Vec<Item>> {
        let select = format!("SELECT FROM {table} WHERE {}", self.condition);
        let Reading { select, tree } = Reading::as_filter(database, "", &select).await?;
        check_operators(database, &self.tree, &tree.operators()).await?;
        Ok(select.into_iter().skip_while(|it| !it.is("where")).skip(1).collect())
    }
}
