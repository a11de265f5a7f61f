//! Hashes the [premises](Premise) of imported shapes, so that [the catalog](sv_model::Catalog::policies) shows when one has
//! changed.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use sv_model::{Catalog, Check, Policies, PolicyStamps, Premise, PremiseState};
use sv_ports::CatalogEvent;

use crate::client::Connection;
use crate::error::{Error, Result};
use crate::named_shapes::Canonical;
use crate::session::{SessionState, in_ascii};

const FIND: &str = include_str!("../sql/policies.sql");
/// Printing a policy locks the tables that it names.
const LOCK_TIMEOUT: &str = "20ms";
/// Each first hash stays in `facts`, where it outlasts the log. The decoder takes it for another history's event.
const FIRST_HASHES: &str = "SELECT coalesce(json_object_agg(message::json ->> 0, message::json ->> 1), '{}')
    FROM @name@.facts WHERE history = 'policies'";
const KEEP_FIRST_HASH: &str =
    "INSERT INTO @name@.facts SELECT 'policies', json_build_array($1::text, $2::text)";

#[derive(Deserialize)]
struct Found {
    stamp: String,
    /// What every database with the same schema and grants says in the same words.
    facts: String,
    /// The definitions, in SQL.
    printed: Vec<String>,
}

impl Found {
    /// Files of shapes have these hashes, so they must not change.
    fn state(self, premise: &Premise, canonical: Canonical) -> PremiseState {
        let hash = if premise.check == Check::EarlierPolicies || self.facts == Premise::PLAIN {
            self.facts
        } else {
            let printed = BTreeSet::from_iter(self.printed.iter().map(|it| canonical(it)));
            let all = serde_json::to_vec(&(self.facts, printed)).expect("plain data encodes");
            let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &all);
            format!("{:016x}", u64::from_be_bytes(*digest.as_ref().first_chunk().expect("32 bytes")))
        };
        PremiseState { hash, stamp: self.stamp, ..PremiseState::default() }
    }
}

fn in_json(premises: &[&Premise]) -> String {
    in_ascii(&serde_json::json!(premises))
}

/// The present state of each premise.
pub async fn find(
    connection: &mut Connection,
    premises: &[&Premise],
    canonical: Canonical,
) -> Result<Policies> {
    let found: Vec<Found> = connection.json(FIND, &[&in_json(premises), "true"]).await?;
    Ok(premises.iter().zip(found).map(|(it, found)| (it.key(), found.state(it, canonical))).collect())
}

fn stamps_of(premises: &[&Premise], found: Vec<Found>) -> PolicyStamps {
    premises.iter().zip(found).map(|(it, found)| (it.key(), found.stamp)).collect()
}

/// It is a call that the stream waits for.
pub async fn stamps(session: &SessionState, premises: &[&Premise]) -> Result<PolicyStamps> {
    Ok(stamps_of(premises, crate::catalog_check::call(session, FIND, &[&in_json(premises), "false"]).await?))
}

/// Brings the catalog up to date with the premises of each of these shapes. Returns false if it could not read them all. No
/// table's owner may stop the engine by a policy or a name that Postgres fails on, so only imported shapes are then refused.
pub async fn check(
    connection: &mut Connection,
    (session, catalog): (&SessionState, &Catalog),
    shapes: &[&[Premise]],
    canonical: Canonical,
) -> Result<bool> {
    let mut all = match read(connection, catalog, shapes, canonical).await {
        Err(error) if error.is_contention() => return Ok(false),
        Err(error @ Error::Server { .. }) => {
            tracing::debug!(%error, "cannot read the policies");
            shapes.iter().copied().flatten().map(|it| (it.key(), PremiseState::default())).collect()
        }
        all => all?,
    };
    add_first_hashes(connection, session, shapes, &mut all).await?;
    let is_complete = all.values().all(|it| !it.hash.is_empty());
    if all != *catalog.policies {
        session.announce(connection, CatalogEvent::PoliciesChanged(all.into())).await?;
    }
    Ok(is_complete)
}

/// It prints only what is not stored as it was.
async fn read(
    connection: &mut Connection,
    catalog: &Catalog,
    shapes: &[&[Premise]],
    canonical: Canonical,
) -> Result<Policies> {
    let by_key = BTreeMap::from_iter(shapes.iter().copied().flatten().map(|it| (it.key(), it)));
    let (premises, mut all) = (Vec::from_iter(by_key.values().copied()), Policies::new());
    if premises.is_empty() {
        return Ok(all);
    }
    let mut changed = Vec::new();
    for (key, stamp) in stamps_of(&premises, connection.json(FIND, &[&in_json(&premises), "false"]).await?) {
        let known = catalog.policies.get(&key).filter(|it| it.stamp == stamp);
        changed.extend(known.is_none().then(|| by_key[&key]));
        all.insert(key, known.cloned().unwrap_or_default());
    }
    // A part that fails is halved, so that only what is locked, or cannot be printed, stays in doubt.
    let mut parts = vec![&changed[..]];
    while let Some(part) = parts.pop().filter(|it| !it.is_empty()) {
        connection.set_next_lock_timeout(LOCK_TIMEOUT)?;
        match find(connection, part, canonical).await {
            Err(Error::Server { .. }) if part.len() == 1 => {}
            Err(Error::Server { .. }) => parts.extend(part.chunks(part.len().div_ceil(2))),
            found => all.extend(found?),
        }
    }
    Ok(all)
}

/// A first hash is taken only while the shape's other premises hold, since its migrations may have yet to run.
async fn add_first_hashes(
    connection: &mut Connection,
    session: &SessionState,
    shapes: &[&[Premise]],
    all: &mut Policies,
) -> Result<()> {
    if !shapes.iter().copied().flatten().any(|it| it.is_as_first_seen) {
        return Ok(());
    }
    let mut kept: BTreeMap<String, String> = connection.json(&session.target.sql(FIRST_HASHES), &[]).await?;
    for premises in shapes {
        let do_others_hold = premises.iter().all(|it| it.is_as_first_seen || it.holds(all));
        for key in premises.iter().filter(|it| it.is_as_first_seen).map(Premise::key) {
            let now = all.entry(key.clone()).or_default();
            if do_others_hold && !now.hash.is_empty() && !kept.contains_key(&key) {
                connection.execute(&session.target.sql(KEEP_FIRST_HASH), &[&key, &now.hash]).await?;
                kept.insert(key.clone(), now.hash.clone());
            }
            now.first_hash = kept.get(&key).cloned();
        }
    }
    Ok(())
}
