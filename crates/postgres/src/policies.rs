//! Hashes each table's policies, so that [the catalog](sv_model::Catalog::policies) shows when one has changed.

use std::collections::BTreeMap;

use serde::Deserialize;
use sv_model::{Catalog, Policies, PolicyStamps, TableName, TablePolicies};
use sv_ports::CatalogEvent;

use crate::client::{Connection, array};
use crate::error::{Error, Result};
use crate::session::SessionState;

const STORED: &str = include_str!("../sql/policies.sql");
/// A hash of the policies for reading the table `$1`, and of the functions `$2`. Printing one locks the tables that it names.
/// Files of shapes have such hashes, so they must not change.
const HASH: &str = r#"SELECT to_json(left(encode(sha256(convert_to(
    coalesce(string_agg(it, chr(10) ORDER BY it COLLATE "C"), ''), 'UTF8')), 'hex'), 16)) FROM (
    SELECT concat_ws(' ', polpermissive, ARRAY(SELECT role::regrole::text COLLATE "C" FROM unnest(polroles) role ORDER BY 1),
      pg_get_expr(polqual, polrelid)) FROM pg_policy WHERE polrelid = $1::text::oid AND polcmd IN ('r', '*') AND polqual IS NOT NULL
    UNION ALL SELECT 'forced' FROM pg_class WHERE oid = $1::text::oid AND relforcerowsecurity
    UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid = ANY ($2::text::oid[])) printed (it)"#;
const LOCK_TIMEOUT: &str = "20ms";
/// Each table's first hash stays in `facts`, where it outlasts the log. The decoder takes it for another history's event.
const FIRST_HASHES: &str = "SELECT coalesce(json_object_agg(message::json ->> 0, message::json ->> 1), '{}')
    FROM @name@.facts WHERE history = 'policies'";
const KEEP_FIRST_HASH: &str =
    "INSERT INTO @name@.facts SELECT 'policies', json_build_array($1::text, $2::text)";

#[derive(Deserialize)]
struct Stored {
    id: u32,
    name: TableName,
    /// The functions that its policies may call.
    functions: Vec<u32>,
    stamp: String,
}

impl Stored {
    async fn hash(&self, connection: &mut Connection) -> Result<TablePolicies> {
        let (id, functions) = (self.id.to_string(), array(self.functions.iter().map(u32::to_string)));
        let (hash, objects) =
            (connection.json(HASH, &[&id, &functions]).await?, [&[self.id], &*self.functions].concat());
        Ok(TablePolicies { hash, objects, stamp: self.stamp.clone(), first_hash: None })
    }
}

pub async fn find(connection: &mut Connection) -> Result<Policies> {
    let mut all = Policies::new();
    for table in connection.json::<Vec<Stored>>(STORED, &[]).await? {
        all.insert(TablePolicies::key(&table.name), table.hash(connection).await?);
    }
    Ok(all)
}

/// It is a call that the stream waits for.
pub async fn stamps(session: &SessionState) -> Result<PolicyStamps> {
    let stored: Vec<Stored> = crate::catalog_check::call(session, STORED, &[]).await?;
    Ok(stored.into_iter().map(|table| (table.name, (table.id, table.stamp))).collect())
}

/// Brings the catalog's policies up to date. Returns false if it could not read them all. No table's owner may stop the engine
/// by a policy or a name that Postgres fails on, so only imported shapes are then refused.
pub async fn check(connection: &mut Connection, session: &SessionState) -> Result<bool> {
    let catalog = session.catalog.borrow().clone().unwrap_or_default();
    let (all, is_read) = match read(connection, session, &catalog).await {
        Err(error) if error.is_contention() => return Ok(false),
        Err(error @ Error::Server { .. }) => {
            tracing::debug!(%error, "cannot read the policies");
            let mut all = (*catalog.policies).clone();
            all.values_mut().for_each(TablePolicies::doubt);
            (all, false)
        }
        all => (all?, true),
    };
    let is_complete = is_read && all.values().all(|it| !it.hash.is_empty());
    if all != *catalog.policies {
        session.announce(connection, CatalogEvent::PoliciesChanged(all.into())).await?;
    }
    Ok(is_complete)
}

/// It hashes only the policies that are not stored as they were.
async fn read(connection: &mut Connection, session: &SessionState, catalog: &Catalog) -> Result<Policies> {
    let (stored, mut all) = (connection.json::<Vec<Stored>>(STORED, &[]).await?, Policies::new());
    let mut first_hashes: BTreeMap<String, String> = match stored.is_empty() {
        true => BTreeMap::new(),
        false => connection.json(&session.target.sql(FIRST_HASHES), &[]).await?,
    };
    for table in stored {
        let key = TablePolicies::key(&table.name);
        let known = catalog.policies.get(&key).cloned().unwrap_or_default();
        let mut now = known.clone();
        if known.stamp != table.stamp {
            connection.set_next_lock_timeout(LOCK_TIMEOUT)?;
            now = match table.hash(connection).await {
                Err(Error::Server { .. }) => TablePolicies::default(),
                hashed => hashed?,
            };
        }
        now.first_hash = first_hashes.remove(&key);
        let first = catalog.first_policies_hash(&table.name).unwrap_or_default();
        let earliest = [first, &known.hash, &now.hash].into_iter().find(|it| !it.is_empty());
        if let Some(hash) = earliest.filter(|_| now.first_hash.is_none())
            && catalog.table_named(&table.name).is_some()
        {
            connection.execute(&session.target.sql(KEEP_FIRST_HASH), &[&key, hash]).await?;
            now.first_hash = Some(hash.into());
        }
        all.insert(key, now);
    }
    Ok(all)
}
