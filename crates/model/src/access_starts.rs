//! Since when each named shape has given the access that it gives now.
//!
//! An operator can shut users out by a shape's definition or by a policy, and later undo that. The query is then what it was,
//! so only these positions keep a client from resuming across the time between. A position is zero if the epoch has seen no
//! change.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, FileId, PolicyStamps, Position, Premise, ShapesVersion, TableName};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessStarts {
    /// For each file in the catalog, where its shapes last changed. It leaves out those that never have.
    shapes: BTreeMap<FileId, BTreeMap<String, Position>>,
    /// Each premise, under a hash of its key.
    premises: BTreeMap<FileId, PremiseStart>,
    /// Where each table last lost row-level security, which refuses the shapes with no claim. It is under its name as SQL.
    unsecured: BTreeMap<String, Position>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PremiseStart {
    since: Position,
    /// Its last hash that was known.
    hash: FileId,
    /// Its last stamp, which may be later than that hash.
    stamp: FileId,
    /// How often the stamp has changed since that hash, up to two. After two, nobody knows what it meant in between.
    restamps: u8,
}

impl PremiseStart {
    fn note_stamp(&mut self, stamp: &str) {
        let stamp = FileId::of(stamp);
        if std::mem::replace(&mut self.stamp, stamp) != stamp {
            self.restamps = (self.restamps + 1).min(2);
        }
    }
}

impl AccessStarts {
    pub fn is_empty(&self) -> bool {
        self.shapes.is_empty() && self.premises.is_empty() && self.unsecured.is_empty()
    }

    pub fn note_unsecured(&mut self, table: &TableName, at: Position) {
        self.unsecured.insert(table.to_string(), at);
    }

    /// The start that a shape with no claim has from the tables that it reads.
    pub fn of_tables(&self, tables: &[TableName]) -> Position {
        tables.iter().filter_map(|it| self.unsecured.get(&it.to_string()).copied()).max().unwrap_or_default()
    }

    fn of_shape(&self, version: &ShapesVersion, name: &str) -> Position {
        self.shapes.get(&version.files[0]).and_then(|it| it.get(name).copied()).unwrap_or_default()
    }

    pub fn of_premise(&self, premise: &Premise) -> Position {
        self.premises.get(&FileId::of(&premise.key())).map(|it| it.since).unwrap_or_default()
    }

    /// The start that a shape keeps if it follows these versions. It is `None` if one of them gave other access.
    fn kept(&self, version: &ShapesVersion, name: &str, earlier: &[&ShapesVersion]) -> Option<Position> {
        earlier.iter().try_fold(Position::default(), |latest, it| {
            it.gives_access_of(version, name).then(|| latest.max(self.of_shape(it, name)))
        })
    }
}

/// The versions that the nodes of this one have had last. It may itself be among them.
fn predecessors<'a>(version: &ShapesVersion, all: &'a [Arc<ShapesVersion>]) -> Vec<&'a ShapesVersion> {
    let all = all.iter().map(|it| &**it).filter(|it| !it.is_hearsay);
    let is_first = all.clone().all(|it| !it.is_related_to(version));
    let mut found = Vec::from_iter(all.filter(|it| {
        it.is_related_to(version)
            || version.may_replace(it)
            || is_first && (version.may_have_pooled(it) || version.number == 0 && it.rivals(version))
    }));
    let highest = found.iter().map(|it| it.revision).max();
    found.retain(|it| Some(it.revision) == highest);
    found
}

impl Catalog {
    /// Where the definition of one of a version's shapes last changed. It is `None` for a change that the log has yet to take.
    pub fn start_of_shape(&self, version: &ShapesVersion, name: &str) -> Option<Position> {
        // Nodes that have fallen behind a deploy must agree with those that have its file.
        let later = self.named_shapes.iter().filter(|it| !it.is_hearsay && it.may_replace(version));
        match later.map(|it| self.access_starts.of_shape(it, name)).max() {
            Some(start) => Some(start.max(self.access_starts.of_shape(version, name))),
            None => self.access_starts.kept(version, name, &predecessors(version, &self.named_shapes)),
        }
    }

    /// Call it once the transaction that commits at `at` has changed the versions from `former`.
    pub fn note_shape_starts(&mut self, former: &[Arc<ShapesVersion>], at: Position) {
        let settled = former.iter().filter(|it| it.is_hearsay && !self.named_shapes.contains(it));
        let starts_of = |version: &Arc<ShapesVersion>| {
            let mut earlier = predecessors(version, former);
            earlier.extend(settled.clone().filter(|it| it.is_for_same_nodes(version)).map(|it| &**it));
            let start = |name: &String| self.access_starts.kept(version, name, &earlier).unwrap_or(at);
            let starts = version.defined_in.keys().map(|name| (name.clone(), start(name)));
            (version.files[0], BTreeMap::from_iter(starts.filter(|(_, it)| *it != Position::default())))
        };
        let versions = self.named_shapes.iter().filter(|it| !it.is_hearsay);
        let shapes = versions.map(starts_of).filter(|(_, starts)| !starts.is_empty()).collect();
        Arc::make_mut(&mut self.access_starts).shapes = shapes;
    }

    /// Call it once the transaction that commits at `at` has changed the premises' hashes.
    pub fn note_premise_starts(&mut self, at: Position) {
        let premises = &mut Arc::make_mut(&mut self.access_starts).premises;
        let mut former = std::mem::take(premises);
        for (key, state) in self.policies.iter() {
            let (key, hash, stamp) = (FileId::of(key), FileId::of(&state.hash), FileId::of(&state.stamp));
            let mut known = former.remove(&key);
            if !state.hash.is_empty() {
                let since = known.map_or(Position::default(), |mut known| {
                    known.note_stamp(&state.stamp);
                    if known.hash == hash && known.restamps < 2 { known.since } else { at }
                });
                known = Some(PremiseStart { since, hash, stamp, restamps: 0 });
            }
            premises.extend(known.map(|it| (key, it)));
        }
    }

    pub(crate) fn note_premise_stamps(&mut self, stamps: &PolicyStamps) {
        let premises = &mut Arc::make_mut(&mut self.access_starts).premises;
        for key in self.policies.keys() {
            if let Some(known) = premises.get_mut(&FileId::of(key)) {
                known.note_stamp(stamps.get(key).map_or("", String::as_str));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PremiseState;

    /// A deploy that keeps no data directory, so that it knows nothing of the files before it.
    fn deploy(revision: u64, pool: Option<&str>, tasks: &str) -> ShapesVersion {
        let text = format!("{revision} {pool:?} {tasks}");
        let file = FileId::of(&text);
        ShapesVersion {
            number: revision,
            revision: Some(revision),
            pool: pool.map(String::from),
            text,
            files: vec![file],
            defined_in: [("tasks".into(), file), ("kept".into(), file)].into(),
            access: [("tasks".into(), FileId::of(tasks)), ("kept".into(), FileId::of(""))].into(),
            ..ShapesVersion::default()
        }
    }

    fn log(catalog: &mut Catalog, version: &ShapesVersion) {
        let former = catalog.named_shapes.clone();
        catalog.change_shapes(version.clone());
        catalog.note_shape_starts(&former, Position(version.number));
    }

    #[test]
    fn only_a_changed_shape_starts_again_and_not_before_the_log_has_it() {
        let mut catalog = Catalog::default();
        let all = [(1, "open"), (2, "shut"), (3, "open"), (4, "open")].map(|(n, it)| deploy(n, None, it));
        all[..2].iter().for_each(|it| log(&mut catalog, it));
        assert_eq!(catalog.start_of_shape(&all[2], "tasks"), None);
        assert_eq!(catalog.start_of_shape(&all[2], "kept"), Some(Position(0)));
        all[2..].iter().for_each(|it| log(&mut catalog, it));
        for version in [&all[0], &all[2], &all[3]] {
            assert_eq!(catalog.start_of_shape(version, "tasks"), Some(Position(3)));
            assert_eq!(catalog.start_of_shape(version, "kept"), Some(Position(0)));
        }
    }

    #[test]
    fn one_pools_change_leaves_another_alone() {
        let (mut catalog, staff) = (Catalog::default(), deploy(1, Some("staff"), "open"));
        log(&mut catalog, &staff);
        let all = [(2, "open"), (3, "shut"), (4, "open")].map(|(n, it)| deploy(n, Some("customers"), it));
        all.iter().for_each(|it| log(&mut catalog, it));
        assert_eq!(catalog.start_of_shape(&all[2], "tasks"), Some(Position(4)));
        assert_eq!(catalog.start_of_shape(&staff, "tasks"), Some(Position(0)));
    }

    #[test]
    fn a_premise_starts_again_unless_it_is_known_to_have_meant_the_same_throughout() {
        let (mut catalog, premise) = (Catalog::default(), Premise::default());
        for (at, stamps, hash, start) in [
            (1, &["a"][..], "open", 0),
            (2, &["reformatted"], "open", 0),
            (3, &["b"], "shut", 3),
            (4, &["a"], "open", 4),
            (5, &["never hashed", "a"], "open", 5),
            (6, &["a"], "open", 5),
        ] {
            for stamp in stamps {
                catalog.doubt_policies_unlike(&[(premise.key(), stamp.to_string())].into());
            }
            let stamp = stamps[stamps.len() - 1].into();
            let state = PremiseState { hash: hash.into(), stamp, ..PremiseState::default() };
            catalog.policies = Arc::new([(premise.key(), state)].into());
            catalog.note_premise_starts(Position(at));
            assert_eq!(catalog.access_starts.of_premise(&premise), Position(start), "{at}");
        }
    }
}
