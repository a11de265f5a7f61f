//! The premises on which a shape that `import-rls` wrote says what its tables' policies do.

use std::collections::BTreeMap;

use sv_model::{Check, Policies, Premise, TableName};

use super::named::{NamedShape, Recorded};
use super::used_names::names_in;

/// `import-rls` writes a comment that begins so on the line before each shape.
pub(crate) const IMPORTED_MARK: &str = "# Policies: ";
/// A filter with none of these words means the same in every time zone.
const WORDS_OF_TIME: [&str; 9] = [
    "date",
    "time",
    "timestamp",
    "interval",
    "date_trunc",
    "date_part",
    "extract",
    "current_date",
    "localtimestamp",
];

/// Finds a key of the shape's that has slipped into its `policies`, as one does below `[shapes.NAME.policies]`.
fn stray_key(recorded: &Recorded) -> Option<&str> {
    match recorded {
        Recorded::Hashes(hashes) => hashes.keys().map(String::as_str).find(|it| !it.contains('.')),
        Recorded::Premises(premises) => {
            let has_stray =
                |it: &Premise| it.columns.is_some() && ![Check::Select, Check::Columns].contains(&it.check);
            premises.iter().any(has_stray).then_some("columns")
        }
    }
}

pub struct Imported {
    /// It is `None` if the shape has only the comment, so that nothing shows which policies it came from.
    pub premises: Option<Vec<Premise>>,
    pub stray_key: Option<String>,
}

impl Imported {
    pub fn new(shape: &NamedShape, recorded: Option<Recorded>) -> Imported {
        let stray_key = recorded.as_ref().and_then(stray_key).map(String::from);
        let premises = recorded.map(|it| match it {
            Recorded::Premises(premises) => premises,
            Recorded::Hashes(hashes) => premises_of_earlier_release(shape, &hashes),
        });
        Imported { premises, stray_key }
    }

    /// Says what no longer holds, if anything.
    pub fn staleness(&self, policies: &Policies) -> Option<String> {
        let Some(premises) = &self.premises else { return Some("it has no `policies`".into()) };
        premises.iter().find(|it| !it.holds(policies)).map(|it| format!("{} has changed", it.key()))
    }

    /// Whether the shape trusts the grants that the engine first saw.
    pub fn lacks_rights(&self) -> bool {
        self.premises.iter().flatten().any(|it| it.is_as_first_seen)
    }
}

fn premises_of_earlier_release(shape: &NamedShape, hashes: &BTreeMap<String, String>) -> Vec<Premise> {
    let (tables, example, role) = (shape.tables(), shape.example(), shape.required_role().map(String::from));
    let hashed = |TableName { schema, name }: &TableName| Premise {
        hash: hashes.get(&format!("{schema}.{name}")).cloned(),
        ..Premise::new(Check::EarlierPolicies, &[schema, name])
    };
    let names = Vec::from_iter(tables.iter().flat_map(|it| [&*it.schema, &it.name]));
    let columns = example.columns.as_deref().map(|it| names_in(it).collect());
    let mut of_role = vec![
        Premise::new(Check::Usage, &names[..1]),
        Premise { columns, ..Premise::new(Check::Select, &names[..2]) },
        Premise { is_as_first_seen: true, ..Premise::new(Check::EarlierRights, &names) },
    ];
    if example.filter.iter().flat_map(|it| names_in(it)).any(|it| WORDS_OF_TIME.contains(&&*it)) {
        of_role.push(Premise { is_as_first_seen: true, ..Premise::new(Check::Setting, &["TimeZone"]) });
    }
    tables
        .iter()
        .map(hashed)
        .chain(of_role.into_iter().map(|it| Premise { role: role.clone(), ..it }))
        .collect()
}
