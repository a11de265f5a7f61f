//! Keeps the catalog up to date with what the files of named shapes take for granted: the [premises](crate::policies) of
//! imported shapes, and the [meanings](Meanings) of names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sv_model::{
    Catalog, Definition, FileId, Meanings, NamesSeen, Premise, Slot, TableId, TableName, TableSeen,
};
use sv_ports::CatalogEvent;

use crate::client::Connection;
use crate::error::{Error, Result};
use crate::policies;
use crate::session::{SessionState, in_ascii};

/// The highest oid of a table, and the oid and the columns of each of the tables `$1`.
const NAMES: &str = "SELECT json_build_array(
  (SELECT max(oid)::int8 FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND NOT relispartition),
  ARRAY(SELECT json_build_array(c.oid::int8, (SELECT coalesce(json_object_agg(attname, attnum - 1), '{}') FROM pg_attribute
      WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
    FROM json_array_elements($1::text::json) WITH ORDINALITY it (name, place)
      LEFT JOIN pg_namespace n ON nspname = (name ->> 'schema')::name
      LEFT JOIN pg_class c ON relname = (name ->> 'name')::name AND relnamespace = n.oid AND relkind IN ('r', 'p')
    ORDER BY place))";
/// The meanings stay in `facts`, where they outlast the log. The decoder takes them for another history's event. They come
/// with whether they were kept in this very table of the database `$1`, and not in one that was dumped.
const KEPT: &str = "SELECT coalesce((SELECT json_build_array(message::json -> 0,
    message::json ->> 1 = concat($1::text, ' ', tableoid)) FROM @name@.facts WHERE history = 'names' LIMIT 1), 'null')";
const KEEP: &str =
    "WITH former AS (DELETE FROM @name@.facts WHERE history = 'names') INSERT INTO @name@.facts
    SELECT 'names', json_build_array($2::text::json, concat($1::text, ' ', '@name@.facts'::regclass::oid))";

/// Rewrites printed SQL, so that the ways in which Postgres may print one definition give one text.
pub type Canonical = fn(&str) -> String;

/// What a file of shapes takes for granted.
#[derive(Default)]
pub struct Assumptions {
    /// Those of each imported shape.
    pub premises: Vec<Vec<Premise>>,
    /// Each shape, with each table whose names it uses.
    pub readers: Vec<(Definition, TableName)>,
}

/// How the source reads the files of shapes that are in the catalog. Without one, nodes refuse every imported shape.
#[derive(Clone)]
pub struct ShapesReader {
    pub read: fn(&str) -> Assumptions,
    pub canonical: Canonical,
}

#[derive(Default)]
pub struct ShapesWatch {
    files: BTreeMap<FileId, Assumptions>,
    /// What Postgres keeps, once that has been read.
    kept: Option<Arc<Meanings>>,
}

impl ShapesWatch {
    /// Returns false if a lock kept it from reading everything.
    pub async fn check(&mut self, connection: &mut Connection, session: &SessionState) -> Result<bool> {
        let Some(reader) = &session.target.shapes else { return Ok(true) };
        let catalog = session.catalog.borrow().clone().unwrap_or_default();
        let texts =
            BTreeMap::from_iter(catalog.named_shapes.iter().map(|it| (FileId::of(&it.text), &it.text)));
        self.files.retain(|id, _| texts.contains_key(id));
        for (id, text) in texts {
            self.files.entry(id).or_insert_with(|| (reader.read)(text));
        }
        // No table's owner may stop the engine by a name that Postgres fails on.
        let has_names = match self.check_names(connection, session, &catalog).await {
            Err(error @ Error::Server { .. }) => {
                tracing::debug!(%error, "cannot read the names of the shapes' tables");
                false
            }
            checked => checked.map(|()| true)?,
        };
        let imported = Vec::from_iter(self.files.values().flat_map(|it| &it.premises).map(Vec::as_slice));
        Ok(policies::check(connection, (session, &catalog), &imported, reader.canonical).await? && has_names)
    }

    async fn check_names(
        &mut self,
        connection: &mut Connection,
        session: &SessionState,
        catalog: &Catalog,
    ) -> Result<()> {
        let known = self.keep(connection, session, &catalog.meanings).await?;
        let mut readers = BTreeMap::from_iter(known.tables.values().map(|it| (&it.name, BTreeSet::new())));
        for (definition, table) in self.files.values().flat_map(|it| &it.readers) {
            readers.entry(table).or_default().insert(definition.clone());
        }
        if readers.is_empty() {
            return Ok(());
        }
        type Found = (Option<TableId>, BTreeMap<String, Slot>);
        let names = in_ascii(&serde_json::json!(Vec::from_iter(readers.keys())));
        let (newest_table, found): (u32, Vec<Found>) = connection.json(NAMES, &[&names]).await?;
        let table = |((name, readers), (id, columns)): ((&TableName, _), Found)| TableSeen {
            name: name.clone(),
            id,
            columns,
            readers,
        };
        let seen = NamesSeen {
            remembered: catalog.meanings.is_empty().then(|| (*known).clone()),
            tables: readers.into_iter().zip(found).map(table).collect(),
            newest_table,
        };
        let mut after = catalog.clone();
        after.note_names_seen(seen.clone());
        if after.meanings != catalog.meanings {
            session.announce(connection, CatalogEvent::NamesSeen(seen)).await?;
            // The process may end before the event comes back.
            self.keep(connection, session, &after.meanings).await?;
        }
        Ok(())
    }

    /// Has Postgres keep the meanings unless they are empty, and returns what it then has.
    async fn keep(
        &mut self,
        connection: &mut Connection,
        session: &SessionState,
        meanings: &Arc<Meanings>,
    ) -> Result<Arc<Meanings>> {
        let database = sv_ports::database_of(&session.acquired.identity);
        if !meanings.is_empty() && self.kept.as_ref() != Some(meanings) {
            connection
                .execute(&session.target.sql(KEEP), &[database, &in_ascii(&serde_json::json!(meanings))])
                .await?;
            self.kept = Some(meanings.clone());
        } else if self.kept.is_none() {
            let kept: Option<(Meanings, bool)> =
                connection.json(&session.target.sql(KEPT), &[database]).await?;
            let kept = kept.map(|(it, is_from_here)| if is_from_here { it } else { it.without_numbers() });
            self.kept = Some(Arc::new(kept.unwrap_or_default()));
        }
        Ok(self.kept.clone().unwrap_or_default())
    }
}
