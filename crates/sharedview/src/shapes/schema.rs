//! Plans queries against the database's tables as they are now, whether or not the engine follows them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use sv_model::{Catalog, TableName};
use sv_ports::IngestError;
use sv_postgres::{Config, Describer};
use sv_query::{CollationChoice, Collations, KnownCollations, Params, Plan, Query, QueryError, Shape};
use sv_serve::TextOrderPolicy;

pub struct Schema {
    pub database: Describer,
    text_order: TextOrderPolicy,
    /// The tables that have been asked about so far, and why any of them cannot be synced.
    catalog: Catalog,
    refused: BTreeMap<TableName, String>,
    collations: KnownCollations,
}

impl Schema {
    pub async fn open(config: &Config, text_order: TextOrderPolicy) -> Result<Schema> {
        let (catalog, refused) = Default::default();
        let (database, collations) = (Describer::open(config).await?, sv_serve::unicode_collation());
        Ok(Schema { database, text_order, catalog, refused, collations })
    }

    /// If the shape is at fault, the error is a [`QueryError`].
    pub async fn plan(&mut self, shape: &Shape) -> Result<(Plan, Params)> {
        let query = Query::parse(shape)?;
        for (place, name) in query.tables().into_iter().enumerate() {
            if let Some(message) = self.why_refused(name).await? {
                return Err(
                    QueryError { parameter: if place == 0 { "table" } else { "where" }, message }.into()
                );
            }
        }
        loop {
            let id = {
                let collations = Collations::new(self.collations.clone());
                let planned = query.plan(&self.catalog, &collations);
                let Some(CollationChoice::Source(id)) = collations.into_missing() else {
                    return Ok(planned?);
                };
                id
            };
            let found = self.text_order.apply(self.database.collation(&id).await?);
            Arc::make_mut(&mut self.collations).insert(CollationChoice::Source(id), found);
        }
    }

    pub async fn why_refused(&mut self, name: TableName) -> Result<Option<String>> {
        if self.catalog.table_named(&name).is_none() && !self.refused.contains_key(&name) {
            match self.database.table(&name).await {
                Ok(table) => _ = self.catalog.tables.insert(table.id, table.into()),
                Err(IngestError::Invalid(reason)) => _ = self.refused.insert(name.clone(), reason),
                Err(outage) => return Err(outage.into()),
            }
        }
        Ok(self.refused.get(&name).cloned())
    }
}
