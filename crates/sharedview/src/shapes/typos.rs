//! Finds the mistakes in a new file of shapes that are worth refusing to start for.
//!
//! An engine often starts before the migration that makes its tables. So a table that is missing counts only if its name
//! is nearly that of another. What depends on the node's flags or on the rules for permissions does not count either.

use anyhow::Result;
use sv_http::{ShapesFile, nearest_name};
use sv_model::{TableName, one_line};
use sv_query::{Permission, Query, QueryError, Shape};

use super::schema::Schema;

const TABLES: &str =
    "SELECT to_json(ARRAY(SELECT relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = $1::text AND relkind IN ('r', 'p')))";

pub async fn find(file: &ShapesFile, schema: &mut Schema) -> Result<Vec<String>> {
    let mut typos = Vec::new();
    for name in file.shapes.keys() {
        for mut shape in file.examples(name) {
            shape.permission = Permission::None;
            shape.relations.iter_mut().for_each(|related| related.shape.permission = Permission::None);
            if let Some(typo) = typo_in(&shape, schema).await? {
                typos.push(one_line(&file.about(name, typo.parameter, &typo.message)));
                break;
            }
        }
    }
    Ok(typos)
}

async fn typo_in(shape: &Shape, schema: &mut Schema) -> Result<Option<QueryError>> {
    let Err(error) = schema.plan(shape).await else { return Ok(None) };
    let error: QueryError = error.downcast()?;
    for table in Query::parse(shape)?.tables() {
        if schema.why_refused(table.clone()).await?.is_some() {
            let advise =
                |meant| QueryError { message: format!("{error}: did you mean \"{meant}\"?"), ..error };
            return Ok(meant(&table, schema).await?.map(advise));
        }
    }
    Ok(Some(error).filter(|it| !it.may_be_due_to_examples()))
}

async fn meant(table: &TableName, schema: &mut Schema) -> Result<Option<String>> {
    let names: Vec<String> = schema.database.json(TABLES, &[&table.schema]).await?;
    let meant = nearest_name(&table.name, names.iter().map(String::as_str));
    Ok(meant.filter(|_| !names.contains(&table.name)).map(String::from))
}
