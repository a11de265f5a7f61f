//! Changes to the operator's file of named shapes, which are in the catalog so that they apply at one position.
//!
//! The nodes of a cluster may have different files on purpose, as for customers and for staff. So the catalog does not
//! say which shapes there are. It says which files have been replaced, and by what.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Position};

/// How many earlier files a version remembers.
const MAX_EARLIER_FILES: usize = 1024;
/// How many unrelated files with no pool can have changed. Beyond it, the one that changed longest ago is forgotten.
const MAX_VERSIONS: usize = 16;

/// A hash of a file's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(u64);

impl FileId {
    pub fn of(text: &str) -> FileId {
        FileId(u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes")))
    }

    /// Tells a definition from the same one in an earlier [time in force](crate::AccessStarts).
    pub fn since(self, start: Position) -> FileId {
        if start == Position::default() { self } else { FileId::of(&format!("{} since {}", self.0, start.0)) }
    }

    fn of_revision_alone(text: &str) -> FileId {
        FileId::of(&format!("revision {text}"))
    }

    fn as_hearsay(self) -> FileId {
        FileId::of(&format!("hearsay {}", self.0))
    }
}

/// A named shape as one file defines it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShapeName {
    pub name: String,
    pub file: FileId,
    /// Whether it was asked for by an edge. The edge decides whether to serve it, since their files may differ.
    pub is_relayed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShapesVersion {
    /// See [`ShapesVersion::is_after`]. It is zero for a file that has not been proposed to the log.
    pub number: u64,
    /// The file's own `revision`. Nothing else can tell a deploy that is late from one that is meant to go back.
    #[serde(rename = "!revision", default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    /// The `pool` of this file, or of one that it replaces. Files with one pool are versions of each other, and files with
    /// different pools never are.
    #[serde(rename = "!pool", default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    pub text: String,
    /// This file, and then those that it replaces, the latest first.
    pub files: Vec<FileId>,
    /// For each shape, the file since which it has not changed.
    pub defined_in: BTreeMap<String, FileId>,
    /// For each shape, a hash of all in its definition that decides who may read what. Earlier releases wrote none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub access: BTreeMap<String, FileId>,
    /// The database for which a leader took it. Dumps and data directories carry versions to other deployments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub database: Option<String>,
    /// Whether it may be meant for other nodes, as when it came from another database. No node serves it, and it only
    /// [contests](ShapesVersion::may_replace) the files that it would replace.
    #[serde(rename = "!is_hearsay", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_hearsay: bool,
    /// Whether the operator meant the file even if it had been replaced, as with any signal. Only its date then orders it.
    #[serde(rename = "is_repeated", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_deliberate: bool,
}

impl ShapesVersion {
    pub fn is_related_to(&self, other: &ShapesVersion) -> bool {
        self.is_hearsay == other.is_hearsay && self.is_for_same_nodes(other)
    }

    pub fn is_for_same_nodes(&self, other: &ShapesVersion) -> bool {
        match (&self.pool, &other.pool) {
            (Some(ours), Some(theirs)) => ours == theirs,
            _ => self.files.iter().any(|file| other.files.contains(file)),
        }
    }

    /// Whether this may be a later version of the other, although no node has seen it replace that. Nodes that keep no
    /// data directory never do. It may equally be the file of other nodes, so neither is served in place of the other.
    pub fn may_replace(&self, other: &ShapesVersion) -> bool {
        if self.is_hearsay || other.is_hearsay {
            return !other.is_hearsay
                && (self.is_for_same_nodes(other) || self.has_parted_from(other))
                && self.is_after(other)
                && !other.settles(self);
        }
        self.revision > other.revision && self.may_be_for_nodes_of(other)
    }

    /// Whether this may be a later version of the other that has brought a pool. Nodes that were running with the other
    /// meanwhile show that it is still wanted, but one that starts with it and with no directory may be late.
    pub fn may_have_pooled(&self, other: &ShapesVersion) -> bool {
        (self.pool.is_some() && other.pool.is_none() && self.revision > other.revision)
            && !(self.is_hearsay || self.is_related_to(other) || self.may_replace(other))
            && self.shares_a_shape_with(other)
    }

    /// Whether the other may be a change of this file that has not raised its revision. In a cluster, a file gives way to
    /// any such rival in the log until it is logged itself, and then to those that were logged later.
    pub fn rivals(&self, other: &ShapesVersion) -> bool {
        (self.revision == other.revision && self.number > other.number)
            && !(self.is_hearsay || other.is_hearsay)
            && self.may_be_for_nodes_of(other)
    }

    /// A first file needs no pool or revision, so the change that follows it may bring both.
    fn may_be_for_nodes_of(&self, other: &ShapesVersion) -> bool {
        let may_follow = self.pool.is_none() || self.revision.is_some() && other.revision.is_none();
        may_follow && other.pool.is_none() && self.shares_a_shape_with(other) && !self.is_related_to(other)
    }

    /// Whether this is hearsay against a version that an earlier node left for one of the other's files. With no pool,
    /// that node may still be a fellow of the one that left later.
    fn has_parted_from(&self, other: &ShapesVersion) -> bool {
        other.pool.is_none() && other.files.iter().any(|file| self.files[1..].contains(&file.as_hearsay()))
    }

    /// Whether the other is hearsay that this version confirms or replaces. Not all hearsay lists its own file.
    fn settles(&self, other: &ShapesVersion) -> bool {
        let has_replaced = || self.files[1..].contains(&FileId::of(&other.text));
        (other.is_hearsay && !self.is_hearsay && self.is_for_same_nodes(other))
            && (self.number >= other.number && (self.files.contains(&other.files[0]) || has_replaced()))
    }

    /// Whether the catalog needs no entry for the other beside this one. Each deploy would otherwise leave one behind.
    fn stands_for(&self, other: &ShapesVersion) -> bool {
        // Another deployment's revision must not hide this one's deploys from each other.
        let is_ours = || !self.is_hearsay && self.files[0] != FileId::of_revision_alone(&self.text);
        self.settles(other) || other.files.len() == 1 && self.may_replace(other) && is_ours()
    }

    /// Which of two related versions is in force. The revisions decide, and then the dates. But a node that was away can
    /// start late, with a file that has been replaced meanwhile, so the date of a mere start yields to the lists of files.
    pub fn is_after(&self, other: &ShapesVersion) -> bool {
        if self.revision != other.revision {
            return self.revision > other.revision;
        }
        let has_overtaken = |a: &Self, b: &Self| {
            !b.is_deliberate && a.files.contains(&b.files[0]) && !b.files.contains(&a.files[0])
        };
        has_overtaken(self, other) || !has_overtaken(other, self) && self.number > other.number
    }

    /// Whether going from one of its files to another only follows the changes that have been made.
    pub fn leads_from(&self, from: FileId, to: FileId) -> bool {
        self.files.iter().skip_while(|it| **it != to).any(|it| *it == from)
    }

    /// What to log when a node has left `former` for this file at that date, and may or may not have been meant to bring
    /// its fellows along. It lists neither this file nor its pool, so settling it never joins two sets of nodes.
    pub fn as_hearsay_against(&self, former: &ShapesVersion, number: u64) -> ShapesVersion {
        let files = vec![self.files[0].as_hearsay()];
        let mut hearsay = ShapesVersion { number, files, pool: None, is_hearsay: true, ..self.clone() };
        hearsay.note_replaced(former);
        hearsay
    }

    /// What is safe to keep of a version that may be another deployment's, if it has a revision and no pool. It lists no
    /// node's file, so it is never served, but it still [contests](ShapesVersion::may_replace) lower revisions.
    pub fn revision_alone(&self) -> Option<ShapesVersion> {
        let files = vec![FileId::of_revision_alone(&self.text)];
        (self.revision.is_some() && self.pool.is_none() && !self.is_hearsay)
            .then(|| ShapesVersion { files, ..self.clone() })
    }

    /// Whether both have the shape, and are known to let the same users read the same by it.
    pub(crate) fn gives_access_of(&self, other: &ShapesVersion, name: &str) -> bool {
        let agree = |ours: &BTreeMap<String, FileId>, theirs: &BTreeMap<String, FileId>| {
            ours.get(name).is_some_and(|it| theirs.get(name) == Some(it))
        };
        self.text == other.text
            || agree(&self.defined_in, &other.defined_in)
            || agree(&self.access, &other.access)
    }

    pub fn shares_a_shape_with(&self, other: &ShapesVersion) -> bool {
        self.defined_in.keys().any(|name| other.defined_in.contains_key(name))
    }

    pub fn note_replaced(&mut self, earlier: &ShapesVersion) {
        self.pool = self.pool.take().or_else(|| earlier.pool.clone());
        for file in &earlier.files {
            let is_needed = self.files.len() <= MAX_EARLIER_FILES || *file == earlier.files[0];
            if is_needed && !self.files.contains(file) {
                self.files.push(*file);
            }
        }
    }
}

impl Catalog {
    /// The version that the log has for the nodes with this one, which may be earlier or later.
    pub fn shapes_for(&self, own: &ShapesVersion) -> Option<&Arc<ShapesVersion>> {
        let related = || self.named_shapes.iter().filter(|version| version.is_related_to(own));
        related().find(|version| version.pool == own.pool).or_else(|| related().next())
    }

    /// The version that a node must take in place of its own. If neither of two is after the other, the log decides.
    pub fn shapes_after(&self, own: &ShapesVersion) -> Option<&Arc<ShapesVersion>> {
        self.shapes_for(own).filter(|it| ***it != *own && (own.number == 0 || !own.is_after(it)))
    }

    /// Whether the catalog has yet to take this version, to record that a later one replaces it, or to name its database.
    pub fn lacks_shapes(&self, new: &ShapesVersion) -> bool {
        match self.shapes_for(new) {
            Some(old) if old.database.is_none() && new.database.is_some() => true,
            Some(old) => new.is_after(old) || !old.files.contains(&new.files[0]),
            None => !self.named_shapes.iter().any(|it| it.stands_for(new)),
        }
    }

    pub fn change_shapes(&mut self, mut new: ShapesVersion) {
        if self.lacks_shapes(&new) {
            // A file from before two pools were named may be in the past of both, and must not join them.
            new.pool = new.pool.clone().or_else(|| self.shapes_for(&new)?.pool.clone());
            for old in Vec::from_iter(self.named_shapes.extract_if(.., |old| old.is_related_to(&new))) {
                let mut old = Arc::unwrap_or_clone(old);
                if !new.is_after(&old) {
                    std::mem::swap(&mut new, &mut old);
                }
                new.note_replaced(&old);
                new.database = new.database.or(old.database);
            }
            let needless = Vec::from_iter(self.named_shapes.extract_if(.., |old| new.stands_for(old)));
            needless.iter().filter(|old| old.is_hearsay).for_each(|old| new.note_replaced(old));
            self.named_shapes.insert(0, Arc::new(new));
            let mut room = 0..MAX_VERSIONS;
            self.named_shapes.retain(|it| it.pool.is_some() || room.next().is_some());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(number: u64, files: &[&str]) -> ShapesVersion {
        ShapesVersion {
            number,
            text: files[0].into(),
            files: files.iter().map(|it| FileId::of(it)).collect(),
            defined_in: [("tasks".into(), FileId::of(files[0]))].into(),
            ..ShapesVersion::default()
        }
    }

    #[test]
    fn the_highest_revision_wins_in_any_order_even_before_a_lower_one_is_logged() {
        let versions = [(9, "b", None), (8, "c", Some(1)), (7, "d", Some(2))]
            .map(|(number, file, revision)| ShapesVersion { revision, ..version(number, &[file, "a"]) });
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let (mut catalog, mut highest) = (Catalog::default(), 0);
            for index in order {
                let own = &versions[index];
                highest = highest.max(index);
                assert_eq!(catalog.shapes_after(own).map_or(own, |it| it).text, versions[highest].text);
                catalog.change_shapes(own.clone());
                assert_eq!(catalog.shapes_for(own).unwrap().text, versions[highest].text);
            }
            assert_eq!(catalog.shapes_after(&version(0, &["unrelated"])), None);
        }
    }

    #[test]
    fn deploys_that_keep_no_directory_leave_one_entry_and_never_join_two_pools() {
        let mut catalog = Catalog::default();
        let deploy = |revision: u64, pool: Option<&str>| ShapesVersion {
            revision: Some(revision),
            pool: pool.map(String::from),
            ..version(revision, &[&format!("{revision} {pool:?}")])
        };
        let pools = [Some("staff"), Some("customers"), None];
        for revision in (1..=40).chain([7]) {
            pools.iter().for_each(|pool| catalog.change_shapes(deploy(revision, *pool)));
        }
        assert_eq!(catalog.named_shapes.len(), 3);
        for pool in pools {
            assert!(!catalog.lacks_shapes(&deploy(7, pool)));
            let taken = catalog.shapes_after(&deploy(7, pool)).map(|it| it.text.clone());
            assert_eq!(taken, pool.map(|_| deploy(40, pool).text));
            assert_eq!(
                catalog.named_shapes.iter().any(|it| it.may_replace(&deploy(7, pool))),
                pool.is_none()
            );
        }
    }

    #[test]
    fn another_deployments_revision_hides_no_deploy_from_an_earlier_one() {
        let [first, second, foreign] =
            [1, 2, 9].map(|it| ShapesVersion { revision: Some(it), ..version(it, &[&it.to_string()]) });
        let mut catalog = Catalog::default();
        for it in [foreign.revision_alone().unwrap(), first.clone(), second] {
            catalog.change_shapes(it);
        }
        let contesting = catalog.named_shapes.iter().filter(|it| it.may_replace(&first));
        assert_eq!(Vec::from_iter(contesting.map(|it| &*it.text)), ["2", "9"]);
    }

    #[test]
    fn a_repeated_file_withdraws_an_earlier_change_in_either_order() {
        let (change, repeated) =
            (version(1, &["b", "a"]), ShapesVersion { is_deliberate: true, ..version(2, &["a"]) });
        for order in [[&change, &repeated], [&repeated, &change]] {
            let mut catalog = Catalog::default();
            order.into_iter().for_each(|it| catalog.change_shapes(it.clone()));
            assert_eq!(catalog.shapes_for(&change).unwrap().text, "a");
        }
    }

    #[test]
    fn a_version_of_the_last_release_is_given_its_database_once() {
        let (mut catalog, old) = (Catalog::default(), version(1, &["b", "a"]));
        let named = ShapesVersion { database: Some("here".into()), ..old.clone() };
        for it in [&old, &named, &old] {
            catalog.change_shapes(it.clone());
        }
        assert_eq!(catalog.shapes_after(&old).map(|it| &**it), Some(&named));
        assert!(!catalog.lacks_shapes(&named));
    }

    #[test]
    fn no_pool_is_forgotten_however_many_other_files_there_are() {
        let file = |pool: Option<u64>, text: &str| ShapesVersion {
            pool: pool.map(|it| it.to_string()),
            ..version(1, &[text])
        };
        let pools = Vec::from_iter((0..40).map(|it| file(Some(it), &format!("pool {it}"))));
        let mut catalog = Catalog::default();
        pools.iter().for_each(|it| catalog.change_shapes(it.clone()));
        (0..40).for_each(|it| catalog.change_shapes(file(None, &format!("other {it}"))));
        assert!(pools.iter().all(|it| !catalog.lacks_shapes(it)));
        assert_eq!(catalog.named_shapes.len(), pools.len() + MAX_VERSIONS);
    }

    #[test]
    fn a_change_reaches_the_files_that_it_replaces_and_a_late_one_undoes_nothing() {
        let mut catalog = Catalog::default();
        for (number, files) in [
            (1, ["b", "a"]),
            (3, ["c", "a"]),
            (2, ["b", "a"]),
            (4, ["b", "a"]),
            (3, ["d", "a"]),
            (1, ["y", "x"]),
        ] {
            catalog.change_shapes(version(number, &files));
            assert!(!catalog.lacks_shapes(&version(number, &files)));
        }
        let is_withdrawn =
            |file| catalog.shapes_after(&version(0, &[file])).is_some_and(|it| it.text != file);
        assert_eq!(
            ["a", "b", "c", "d", "x", "y", "z"].map(is_withdrawn),
            [true, true, false, true, true, false, false]
        );

        // A slow clock does not stop a change, nor does a fast one bring back what that change has replaced.
        for (number, files, in_force) in [
            (3, &["e", "c"][..], "e"),
            (9, &["c", "a"], "e"),
            (4, &["c", "e", "a"], "c"),
            (3, &["e", "c"], "c"),
        ] {
            catalog.change_shapes(version(number, files));
            assert_eq!(catalog.shapes_for(&version(0, &["a"])).unwrap().text, in_force);
        }
    }
}
