//! Has Postgres parse SQL, as the body of a temporary function, and print it back. Every table and function then has its
//! schema, every column has its table, and every operator has its parentheses.
//!
//! Printing loses some things, such as which `=` is inside `NULLIF`, and which collation a call has. Those are read from the
//! tree that Postgres stores.

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use sv_postgres::Describer;

use super::super::sql::{Item, literal, parse, print};

/// The name of the temporary function. Inside a subquery, Postgres prints it before each of the function's parameters.
pub const FUNCTION: &str = "sharedview_inlined";

const PRINTED: &str = "SELECT json_build_array(pg_get_function_sqlbody(oid), prosqlbody::text)
  FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND proname = $1::text";

/// The `search_path` under which Postgres finds the operators that a filter has.
const PATH_OF_FILTERS: &str = "SELECT to_json(concat_ws(', ', 'pg_catalog',
  (SELECT extnamespace::regnamespace::text FROM pg_extension WHERE extname = 'citext')))";

/// One of the operators `$1` that is neither Postgres's own, as those with ids under 16384 are, nor `citext`'s.
const FOREIGN_OPERATOR: &str =
    "SELECT to_json(min(o::regoperator::text)) FROM unnest(string_to_array($1::text, ',')::oid[]) o
  WHERE o >= 16384 AND NOT EXISTS (SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
    WHERE classid = 'pg_operator'::regclass AND objid = o AND deptype = 'e' AND extname = 'citext')";

/// Whether any of the functions `$1` is not known to give the same result in every deterministic collation, or
/// any of the collations `$2` is not deterministic.
const MAY_MIND_COLLATION: &str = "SELECT to_json(EXISTS (
  SELECT FROM unnest(string_to_array($1::text, ',')::oid[]) id LEFT JOIN pg_proc p ON p.oid = id LEFT JOIN pg_language l ON l.oid = prolang
  WHERE (id >= 16384 AND lanname IN ('sql', 'plpgsql')
    OR proname ~ '^(text(eq|ne|cat|like|nlike)|citext_(eq|ne)|current_setting|jsonb?_.*)$') IS NOT TRUE)
  OR EXISTS (SELECT FROM pg_collation WHERE oid = ANY (string_to_array($2::text, ',')::oid[]) AND NOT collisdeterministic))";

/// The ids that stand for no collation, and for the database's.
const USUAL_COLLATIONS: [&str; 2] = ["0", "100"];

/// The text of a `pg_node_tree`, such as `{OPEXPR :opno 98 :args (…)}`. A space in a name has a backslash before it.
#[derive(Clone, Deserialize)]
pub struct Tree(String);

impl Tree {
    /// Each number, with the name of the field that has it or lists it.
    fn numbers(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.split(" :").filter_map(|field| field.split_once(' ')).flat_map(|(name, value)| {
            value.split([' ', '(', ')', '}']).filter(|it| it.parse::<u32>().is_ok()).map(move |it| (name, it))
        })
    }

    pub fn operators(&self) -> Vec<&str> {
        self.numbers().filter(|(name, _)| matches!(*name, "opno" | "opnos")).map(|(_, id)| id).collect()
    }

    /// Postgres's own have ids under 16384.
    pub fn has_operator_of_extension(&self) -> bool {
        self.operators().iter().any(|it| it.parse().is_ok_and(|id: u32| id >= 16384))
    }

    /// Each function that is given text, with the collation of that. The function is 0 for syntax such as `GREATEST`.
    fn calls_on_text(&self) -> Vec<(&str, &str)> {
        let (mut function, mut calls) = (None, Vec::new());
        for (name, id) in self.numbers() {
            match name {
                "funcid" | "opfuncid" => function = Some(id),
                "inputcollid" | "inputcollids" => calls.push((function.take().unwrap_or("0"), id)),
                _ => {}
            }
        }
        calls.retain(|(_, collation)| *collation != "0");
        calls
    }

    /// Whether it calls the function on text whose collation is not the database's.
    pub fn passes_collation_to(&self, function: &str) -> bool {
        self.calls_on_text()
            .iter()
            .any(|(id, collation)| *id == function && !USUAL_COLLATIONS.contains(collation))
    }

    fn own_collations(&self) -> Vec<&str> {
        let is_collation = |name: &str| name.ends_with("collid") || name == "collOid" || name == "collation";
        let own = self.numbers().filter(|(name, id)| is_collation(name) && !USUAL_COLLATIONS.contains(id));
        own.map(|(_, id)| id).collect()
    }

    pub fn has_own_collation(&self) -> bool {
        !self.own_collations().is_empty()
    }

    /// Whether it may order text, change its case, or take different texts to be equal.
    pub async fn may_mind_collation(&self, database: &mut Describer) -> Result<bool> {
        let functions = Vec::from_iter(self.calls_on_text().into_iter().map(|(function, _)| function));
        Ok(database
            .json(MAY_MIND_COLLATION, &[&functions.join(","), &self.own_collations().join(",")])
            .await?)
    }
}

/// A `SELECT`, as Postgres has understood it.
#[derive(Clone)]
pub struct Reading {
    pub select: Vec<Item>,
    pub tree: Tree,
}

impl Reading {
    /// The settings are in force while it is parsed, but not while it is printed.
    pub async fn under(
        database: &mut Describer,
        settings: &[(&str, &str)],
        parameters: &str,
        select: &str,
    ) -> Result<Reading> {
        let set = settings
            .iter()
            .map(|(name, value)| format!("SELECT pg_catalog.set_config('{name}', {}, true)", literal(value)));
        let create = format!(
            "CREATE FUNCTION pg_temp.{FUNCTION}({parameters}) RETURNS pg_catalog.void BEGIN ATOMIC {select}; END"
        );
        let reset = settings.iter().map(|(name, _)| match *name {
            // Its default is the database's zone, and not the session's.
            "TimeZone" => "SET LOCAL TimeZone = 'UTC'".into(),
            _ => format!("SET LOCAL {name} = DEFAULT"),
        });
        let commands = Vec::from_iter(set.chain([create]).chain(reset));
        let (body, tree): (String, Tree) = database.json_after(&commands, PRINTED, &[FUNCTION]).await?;
        let body = parse(&body)?.into_iter().skip("BEGIN ATOMIC".split(' ').count());
        Ok(Reading { select: body.take_while(|it| !it.is(";")).collect(), tree })
    }

    /// Reads printed SQL with the operators that a filter has.
    pub async fn as_filter(database: &mut Describer, parameters: &str, select: &str) -> Result<Reading> {
        let path: String = database.json(PATH_OF_FILTERS, &[]).await?;
        Reading::under(database, &[("search_path", &path)], parameters, select).await
    }

    /// Fails unless its text, in a filter, would mean what its tree does.
    pub async fn check_printing(&self, database: &mut Describer, parameters: &str) -> Result<()> {
        let again = Reading::as_filter(database, parameters, &print(&self.select)).await?;
        check_operators(database, &self.tree, &again.tree.operators()).await
    }
}

/// Fails unless a filter has all the operators of the tree, and they are those that were `found` in its text.
pub async fn check_operators(database: &mut Describer, tree: &Tree, found: &[&str]) -> Result<()> {
    let operators = tree.operators();
    if let Some(name) = database.json::<Option<String>>(FOREIGN_OPERATOR, &[&operators.join(",")]).await? {
        bail!("the operator {name} is not built in: cast its operands to text");
    }
    if operators != found {
        check_citext_is_usable(database).await?;
    }
    ensure!(
        operators == found,
        "a filter would choose other operators: cast both sides of each comparison to one type"
    );
    Ok(())
}

/// Without its schema, Postgres finds none of `citext`'s operators, and compares by case.
pub async fn check_citext_is_usable(database: &mut Describer) -> Result<()> {
    let schemas = "SELECT to_json(ARRAY(SELECT extnamespace::regnamespace::text FROM pg_extension WHERE extname = 'citext'))";
    let schemas: Vec<String> = database.json(schemas, &[]).await?;
    check_usable(database, &schemas).await
}

/// Postgres leaves out of a `search_path`, without a word, each schema that our own role may not use.
pub async fn check_usable(database: &mut Describer, schemas: &[String]) -> Result<()> {
    let grant = "SELECT to_json('GRANT USAGE ON SCHEMA ' || string_agg(name, ', ') || ' TO ' || quote_ident(current_user))
      FROM json_array_elements_text($1::text::json) name WHERE NOT has_schema_privilege(name::regnamespace, 'USAGE')";
    match database.json::<Option<String>>(grant, &[&serde_json::to_string(schemas)?]).await? {
        Some(grant) => {
            bail!("this command's role cannot look up all the names that the policies use. Fix: {grant}")
        }
        None => Ok(()),
    }
}
