//! What the catalog knows of row-level security. The engine applies no policy, but it refuses a named shape that was
//! imported from policies once Postgres would give its role other rows.
//!
//! `import-rls` lists with each shape the [`Premise`]s of its translation. The leader keeps the present hash of each in the
//! catalog, and nodes compare the two.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Catalog;

/// The state of each premise, under its [key](Premise::key).
pub type Policies = BTreeMap<String, PremiseState>;

/// The [stamp](PremiseState::stamp) that each premise has in the database, under its key.
pub type PolicyStamps = BTreeMap<String, String>;

/// What a premise is about. Files of shapes have their hashes, so what each one covers must not change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// The policies by which the role reads a table, unless it is exempt from them.
    #[default]
    Policies,
    /// That the role may read a table's `columns`, or else all of them.
    Select,
    /// That the role may use a schema.
    Usage,
    /// A function's definition, and whether the role may call it.
    Function,
    /// What else the `search_path`, or else the role's, could make of a table's or a function's bare name.
    Name,
    /// The functions, operators and types, other than Postgres's own, that the same path finds for some names.
    Overloads,
    /// Which of the `columns` a table has, and their types. Postgres stops no change to those that a quoted body reads.
    Columns,
    /// The values with which the role's sessions may begin for a setting.
    Setting,
    /// The hash that earlier releases wrote, of all of a table's policies and of the functions that they may call.
    EarlierPolicies,
    /// The rights of the role, or else of every role, to some tables and those functions. Earlier releases wrote none.
    EarlierRights,
}

/// One fact about the database on which an imported shape depends. It names no owner and no oid, so it holds in every
/// database that has the same schema and grants.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Premise {
    pub check: Check,
    /// A schema, a setting or some names, or a table's schema and name, or those of a function and then its arguments' types.
    pub of: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<String>,
    /// In place of `role`, the `SECURITY DEFINER` function whose owner acts. It follows the path of `role` if both are given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner_of: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub columns: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search_path: Option<String>,
    /// Whether its hash was not recorded, so that it goes by [`PremiseState::first_hash`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_as_first_seen: bool,
    /// What the hash was at the import, unless that was [`Premise::PLAIN`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hash: Option<String>,
}

impl Premise {
    /// Stands in place of a hash if there is nothing to record, as for a privilege that the role has.
    pub const PLAIN: &str = "true";

    pub fn new(check: Check, of: &[&str]) -> Premise {
        Premise { check, of: of.iter().map(|it| it.to_string()).collect(), ..Premise::default() }
    }

    /// The premise without its hash, in JSON.
    pub fn key(&self) -> String {
        serde_json::to_string(&Premise { hash: None, ..self.clone() }).expect("plain data encodes")
    }

    /// It is false while the leader has yet to look.
    pub fn holds(&self, policies: &Policies) -> bool {
        policies.get(&self.key()).is_some_and(|now| match self.is_as_first_seen {
            true => now.first_hash.as_ref() == Some(&now.hash),
            false => self.hash.as_deref().unwrap_or(Premise::PLAIN) == now.hash && !now.hash.is_empty(),
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PremiseState {
    /// It is empty from a change until the leader has looked again.
    pub hash: String,
    /// It is always empty now, but earlier builds cannot read a catalog without it.
    pub objects: Vec<u32>,
    /// A hash of how this database stores the same facts. It takes no lock to read, and shows when `hash` may have changed.
    pub stamp: String,
    /// What `hash` was when the other premises of its shape first held. See [`Premise::is_as_first_seen`].
    pub first_hash: Option<String>,
}

impl PremiseState {
    /// Has its shapes refused until the leader has looked again.
    pub fn doubt(&mut self) {
        (self.hash, self.stamp) = Default::default();
    }
}

impl Catalog {
    /// Doubts every premise whose stamp is not among these.
    pub fn doubt_policies_unlike(&mut self, stamps: &PolicyStamps) {
        self.note_premise_stamps(stamps);
        let all = Arc::make_mut(&mut self.policies).iter_mut();
        all.filter(|(key, it)| stamps.get(*key) != Some(&it.stamp)).for_each(|(_, it)| it.doubt());
    }
}
