//! Plans queries against the database's tables as they are now, whether or not the engine follows them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use sv_http::Upstream;
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{Catalog, Clock, SourceHistory, Table, TableId, TableName};
use sv_ports::{Ingest, IngestError};
use sv_postgres::{Config, Describer};
use sv_query::{
    CollationChoice, Collations, KnownCollations, Params, Partitions, Plan, Query, QueryError, Shape,
};
use sv_serve::TextOrderPolicy;

/// `pg_partition_tree` would wait for the tables' locks.
const PARTITIONS: &str = "
    WITH RECURSIVE tree (root, part) AS (
        SELECT oid, oid FROM pg_class WHERE relkind = 'p'
        UNION ALL SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = part
    ), named AS (
        SELECT c.oid, relkind, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    )
    SELECT coalesce(json_agg(json_build_array(nspname, relname, leaves)), '[]') FROM named JOIN (
        SELECT root, array_remove(array_agg(CASE relkind WHEN 'r' THEN format('%I.%I', nspname, relname) END ORDER BY part), NULL)
        FROM tree JOIN named ON oid = part GROUP BY root
    ) it (root, leaves) ON root = oid";

/// What can be asked about the database: a connection to it, or the leading ingester.
pub trait Database: Send {
    fn table(&mut self, name: &TableName) -> impl Future<Output = Result<Table, IngestError>> + Send;
    fn collation(
        &mut self,
        id: &CollationId,
    ) -> impl Future<Output = Result<CollationReport, IngestError>> + Send;
    fn zone(&mut self) -> impl Future<Output = Result<Option<String>, IngestError>> + Send;
    fn replicated(&mut self) -> impl Future<Output = Result<BTreeSet<TableId>, IngestError>> + Send;
}

impl Database for Describer {
    async fn table(&mut self, name: &TableName) -> Result<Table, IngestError> {
        Describer::table(self, name).await
    }

    async fn collation(&mut self, id: &CollationId) -> Result<CollationReport, IngestError> {
        Describer::collation(self, id).await
    }

    async fn zone(&mut self) -> Result<Option<String>, IngestError> {
        Describer::zone(self).await
    }

    async fn replicated(&mut self) -> Result<BTreeSet<TableId>, IngestError> {
        Describer::replicated(self).await
    }
}

/// [`sv_http::Node::serving`].
pub type Serving = (Upstream, Arc<dyn Ingest>);

impl Database for (Upstream, Arc<dyn Ingest + '_>) {
    async fn table(&mut self, name: &TableName) -> Result<Table, IngestError> {
        match self.0.catalog().table_named(name) {
            Some(table) => Ok((**table).clone()),
            None => self.1.describe(name.clone()).await,
        }
    }

    async fn collation(&mut self, id: &CollationId) -> Result<CollationReport, IngestError> {
        let (epoch, incarnation) = (self.0.epoch().unwrap_or_default(), self.0.catalog().lineage.current());
        self.1.collation(SourceHistory { epoch, incarnation }, id.clone()).await
    }

    async fn zone(&mut self) -> Result<Option<String>, IngestError> {
        Ok(self.0.catalog().zone.clone())
    }

    async fn replicated(&mut self) -> Result<BTreeSet<TableId>, IngestError> {
        Ok(self.0.catalog().replicated.clone())
    }
}

pub struct Schema<D = Describer> {
    pub database: D,
    text_order: TextOrderPolicy,
    /// The tables that have been asked about so far, and why any of them cannot be synced.
    pub catalog: Catalog,
    /// They are only for advice on indexes, which only the commands give.
    pub partitions: Partitions,
    refused: BTreeMap<TableName, String>,
    collations: KnownCollations,
}

impl Schema {
    pub async fn open(config: &Config, text_order: TextOrderPolicy) -> Result<Schema> {
        let mut database = Describer::open(config).await?;
        let found: Vec<(String, String, Vec<String>)> = database.json(PARTITIONS, &[]).await?;
        let partitions =
            found.into_iter().map(|(schema, name, all)| (TableName { schema, name }, all)).collect();
        Ok(Schema { partitions, ..Schema::of(database, text_order) })
    }
}

impl<D: Database> Schema<D> {
    pub fn of(database: D, text_order: TextOrderPolicy) -> Schema<D> {
        let catalog =
            Catalog { tables: [(Clock::TABLE, Clock::table().into())].into(), ..Catalog::default() };
        let (partitions, refused) = Default::default();
        Schema {
            database,
            text_order,
            catalog,
            partitions,
            refused,
            collations: sv_serve::unicode_collation(),
        }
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
        self.catalog.zone = self.database.zone().await?;
        self.catalog.replicated = self.database.replicated().await?;
        loop {
            let id = {
                let collations = Collations::new(self.collations.clone());
                let planned = query.plan(&self.catalog, &collations);
                let Some(CollationChoice::Source(id)) = collations.into_missing() else {
                    return Ok(planned?);
                };
                id
            };
            let found = match self.database.collation(&id).await {
                Err(IngestError::Invalid(message)) => {
                    return Err(QueryError { parameter: "where", message }.into());
                }
                report => self.text_order.apply(report?),
            };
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
