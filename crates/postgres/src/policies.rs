//! Hashes each table's policies, so that [the catalog](sv_model::Catalog::policies) shows when one has changed.

use std::collections::BTreeMap;

use serde::Deserialize;
use sv_model::{Policies, TableName, TablePolicies};
use sv_ports::CatalogEvent;
use xxhash_rust::xxh3::xxh3_64;

use crate::client::Connection;
use crate::error::Result;
use crate::session::SessionState;

const STORED: &str = include_str!("../sql/policies.sql");
/// The policies for reading the table `$1`, and the functions `$2`. Printing one locks the tables that it names. Files of
/// shapes have hashes of this text, so it must not change.
const PRINTED: &str = r#"SELECT to_json(ARRAY(SELECT it FROM (
    SELECT concat_ws(' ', polpermissive, ARRAY(SELECT role::regrole::text COLLATE "C" FROM unnest(polroles) role ORDER BY 1),
      pg_get_expr(polqual, polrelid)) FROM pg_policy WHERE polrelid = $1::text::oid AND polcmd IN ('r', '*') AND polqual IS NOT NULL
    UNION ALL SELECT 'forced' FROM pg_class WHERE oid = $1::text::oid AND relforcerowsecurity
    UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid = ANY ($2::text::oid[])) printed (it) ORDER BY it COLLATE "C"))"#;
const LOCK_TIMEOUT: &str = "20ms";
/// Each table's first hash stays in `facts`, where it outlasts the log. The decoder takes it for another history's event.
const FIRST_HASHES: &str = "SELECT coalesce(json_object_agg(message::json ->> 0, message::json ->> 1), '{}')
    FROM @name@.facts WHERE history = 'policies'";
const KEEP_FIRST_HASH: &str =
    "INSERT INTO @name@.facts SELECT 'policies', json_build_array($1::text, $2::text)";

#[derive(Deserialize)]
struct Stored {
    id: String,
    name: TableName,
    /// The array of the ids of the functions that its policies may call.
    functions: String,
    stamp: String,
}

impl Stored {
    async fn hash(&self, connection: &mut Connection) -> Result<TablePolicies> {
        let printed: Vec<String> = connection.json(PRINTED, &[&self.id, &self.functions]).await?;
        let hash = format!("{:016x}", xxh3_64(printed.join("\0").as_bytes()));
        Ok(TablePolicies { hash, stamp: self.stamp.clone(), first_hash: None })
    }
}

pub async fn find(connection: &mut Connection) -> Result<Policies> {
    let mut all = Policies::new();
    for table in connection.json::<Vec<Stored>>(STORED, &[]).await? {
        all.insert(TablePolicies::key(&table.name), table.hash(connection).await?);
    }
    Ok(all)
}

/// Brings the catalog's policies up to date. Returns false if a lock kept it from reading some, whose shapes are refused meanwhile.
pub async fn check(connection: &mut Connection, session: &SessionState) -> Result<bool> {
    let catalog = session.catalog.borrow().clone().unwrap_or_default();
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
                Err(error) if error.is_contention() => TablePolicies::default(),
                hashed => hashed?,
            };
        }
        now.first_hash = first_hashes.remove(&key);
        let earliest = [&known.hash, &now.hash].into_iter().find(|it| !it.is_empty());
        if let Some(hash) = earliest.filter(|_| now.first_hash.is_none())
            && catalog.table_named(&table.name).is_some()
        {
            connection.execute(&session.target.sql(KEEP_FIRST_HASH), &[&key, hash]).await?;
            now.first_hash = Some(hash.clone());
        }
        all.insert(key, now);
    }
    let is_complete = all.values().all(|it| !it.hash.is_empty());
    if all != *catalog.policies {
        session.announce(connection, CatalogEvent::PoliciesChanged(all.into())).await?;
    }
    Ok(is_complete)
}
