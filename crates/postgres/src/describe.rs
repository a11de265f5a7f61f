//! Describes tables as they would be if they joined, and collations, so that a query can be planned with no engine running.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{Policies, Premise, Table, TableId, TableName};
use sv_ports::IngestError;

use crate::client::Connection;
use crate::collations;
use crate::config::Config;
use crate::error::Error;
use crate::installation::FORMER_IDENTITIES;
use crate::named_shapes::Canonical;

const FUNCTION: &str = "CREATE OR REPLACE FUNCTION";
const DESCRIBE: &str = "SELECT coalesce((
    SELECT CASE WHEN problem IS NULL THEN json_build_object('Ok', pg_temp.describe(c.oid))
      ELSE json_build_object('Err', problem) END
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
      coalesce(pg_temp.why_unsupported(c.oid), pg_temp.why_unreadable(c.oid)) AS problem
    WHERE nspname = $1::text AND relname = $2::text
  ), json_build_object('Err', format('the table %I.%I does not exist%s', $1::text, $2::text, (
    SELECT min(format(': for %I, include the double quotes', relname)) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = $1::text AND lower(relname) = $2::text))))";

/// Whether the engine's `key_choices` can be read. Reading a relation can run its owner's code, so that role must have our rights.
/// A subscriber may have only a stand-in, whose columns are text.
const HAS_KEY_CHOICES: &str = "SELECT to_json(count(*) > 0) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = '@name@' AND relname = 'key_choices' AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
      AND pg_has_role(relowner, current_user, 'USAGE') AND pg_has_role(nspowner, current_user, 'USAGE')
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'relation' AND atttypid = 'oid'::regtype)";
const NO_KEY_CHOICES: &str = "(SELECT * FROM json_to_recordset('[]')
    none_yet(rank int, relation oid, key_numbers int2[], schema_name name, table_name name, key_names name[]))";

/// The table, or why it cannot be synced. The engine's functions are in the schema `functions`.
pub async fn table(
    connection: &mut Connection,
    functions: &str,
    TableName { schema, name }: &TableName,
) -> Result<Result<Table, String>, Error> {
    connection.json(&DESCRIBE.replace("pg_temp", functions), &[schema, name]).await
}

/// A session that leaves the database unchanged. It has temporary copies of the engine's functions, in a transaction
/// that it never commits.
pub struct Describer(Connection);

impl Describer {
    pub async fn open(config: &Config) -> Result<Describer, IngestError> {
        let target = config.validate()?;
        let schema = concat!(
            include_str!("../sql/schema.sql"),
            include_str!("../sql/publications.sql"),
            include_str!("../sql/identity.sql"),
            include_str!("../sql/temporary.sql")
        )
        .replace("@former_identities@", FORMER_IDENTITIES);
        let functions = schema[schema.find(FUNCTION).unwrap_or_default()..].replace("@name@.", "pg_temp.");
        let mut connection = target.connect().await?;
        let has_choices = connection.json(&target.sql(HAS_KEY_CHOICES), &[]).await?;
        let choices = if has_choices { "@name@.key_choices" } else { NO_KEY_CHOICES };
        let functions = functions.replace("pg_temp.key_choices", choices);
        let begin = "BEGIN; SET LOCAL check_function_bodies = off";
        connection.script(&target.sql(&format!("{begin}; {functions}"))).await?;
        Ok(Describer(connection))
    }

    /// A session that only reads, from one snapshot, and cannot describe. Names mean what they do in a filter.
    pub async fn read_only(config: &Config) -> Result<Describer, IngestError> {
        let mut connection = config.validate()?.connect().await?;
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT set_config('search_path', concat_ws(', ', 'pg_catalog',
            'public', (SELECT string_agg(DISTINCT extnamespace::regnamespace::text, ', ') FROM pg_extension)), true)";
        connection.script(begin).await?;
        Ok(Describer(connection))
    }

    pub async fn table(&mut self, name: &TableName) -> Result<Table, IngestError> {
        table(&mut self.0, "pg_temp", name).await?.map_err(IngestError::Invalid)
    }

    /// Runs a statement whose one value is JSON. If Postgres refuses it, the session can still be used.
    pub async fn json<T: DeserializeOwned>(&mut self, sql: &str, values: &[&str]) -> Result<T, IngestError> {
        self.json_after(&[], sql, values).await
    }

    /// The same after some commands, which are then undone. Postgres refuses one that is several statements.
    pub async fn json_after<T: DeserializeOwned>(
        &mut self,
        commands: &[String],
        sql: &str,
        values: &[&str],
    ) -> Result<T, IngestError> {
        self.0.script("SAVEPOINT asking").await?;
        let answer = async {
            for command in commands {
                self.0.execute(command, &[]).await?;
            }
            self.0.json(sql, values).await
        };
        let answer = answer.await;
        self.0.script("ROLLBACK TO asking; RELEASE asking").await?;
        answer.map_err(|error| match error {
            Error::Server { message, .. } => IngestError::Invalid(message),
            other => other.into(),
        })
    }

    /// The zone of a session whose role has none of its own, unless that is UTC.
    pub async fn default_zone(&mut self) -> Result<Option<String>, IngestError> {
        Ok(crate::zone::find_default(&mut self.0).await?)
    }

    /// What is known of [`sv_model::Catalog::replicated`] without reading the log.
    pub async fn replicated(&mut self) -> Result<BTreeSet<TableId>, IngestError> {
        Ok(crate::origins::subscribed(&mut self.0).await?.unwrap_or_default())
    }

    /// See [`sv_model::Catalog::policies`].
    pub async fn policies(
        &mut self,
        premises: &[&Premise],
        canonical: Canonical,
    ) -> Result<Policies, IngestError> {
        Ok(crate::policies::find(&mut self.0, premises, canonical).await?)
    }

    /// See [`sv_model::Catalog::zone`].
    pub async fn zone(&mut self) -> Result<Option<String>, IngestError> {
        Ok(crate::zone::find(&mut self.0).await?)
    }

    pub async fn collation(&mut self, id: &CollationId) -> Result<CollationReport, IngestError> {
        collations::report(&mut self.0, "pg_temp", id).await
    }
}
