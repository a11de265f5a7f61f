//! Changes to the operator's file of named shapes, which are in the catalog so that they apply at one position.
//!
//! The nodes of a cluster may have different files on purpose, as for customers and for staff. So the catalog does not
//! say which shapes there are. It says which files have been replaced, and by what.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Catalog;

/// How many earlier files a version remembers, besides those that its shapes are from.
const MAX_EARLIER_FILES: usize = 1024;
/// How many unrelated files can have changed. Beyond it, the one that changed longest ago is forgotten.
const MAX_VERSIONS: usize = 16;

/// A hash of a file's text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(u64);

impl FileId {
    pub fn of(text: &str) -> FileId {
        FileId(u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes")))
    }
}

/// A named shape as one file defines it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShapeName {
    pub name: String,
    pub file: FileId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShapesVersion {
    /// See [`ShapesVersion::is_after`]. It is zero for a file that has replaced none.
    pub number: u64,
    /// The file's own `revision`. Nothing else can tell a deploy that is late from one that is meant to go back.
    #[serde(rename = "!revision", default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    pub text: String,
    /// This file, and then those that it replaces, the latest first.
    pub files: Vec<FileId>,
    /// For each shape, the file since which it has not changed.
    pub defined_in: BTreeMap<String, FileId>,
}

impl ShapesVersion {
    pub fn is_related_to(&self, other: &ShapesVersion) -> bool {
        self.files.iter().any(|file| other.files.contains(file))
    }

    /// Which of two related versions is in force. A node that was away can propose a file that has been replaced meanwhile,
    /// and with a greater number. So the numbers decide only if the revisions and the lists of files do not.
    pub fn is_after(&self, other: &ShapesVersion) -> bool {
        if self.revision != other.revision {
            return self.revision > other.revision;
        }
        let has_overtaken =
            |a: &Self, b: &Self| a.files.contains(&b.files[0]) && !b.files.contains(&a.files[0]);
        has_overtaken(self, other) || !has_overtaken(other, self) && self.number > other.number
    }

    /// Whether going from one of its files to another only follows the changes that have been made.
    pub fn leads_from(&self, from: FileId, to: FileId) -> bool {
        self.files.iter().skip_while(|it| **it != to).any(|it| *it == from)
    }

    pub fn note_replaced(&mut self, earlier: &ShapesVersion) {
        for file in &earlier.files {
            let is_needed = self.files.len() <= MAX_EARLIER_FILES
                || *file == earlier.files[0]
                || self.defined_in.values().any(|it| it == file);
            if is_needed && !self.files.contains(file) {
                self.files.push(*file);
            }
        }
    }
}

impl Catalog {
    /// The version that is in force for the nodes that have this file, if it is part of any change.
    pub fn shapes_for(&self, file: FileId) -> Option<&Arc<ShapesVersion>> {
        self.named_shapes.iter().find(|version| version.files.contains(&file))
    }

    /// The version that a node must take in place of its own. If neither of two is after the other, the log decides.
    pub fn shapes_after(&self, own: &ShapesVersion) -> Option<&Arc<ShapesVersion>> {
        match self.shapes_for(own.files[0]) {
            Some(it) => {
                (it.is_after(own) || !own.is_after(it) && it.defined_in != own.defined_in).then_some(it)
            }
            None => self.named_shapes.iter().find(|it| it.revision > own.revision && it.is_related_to(own)),
        }
    }

    /// Whether the shape has been changed or removed since that file.
    pub fn has_withdrawn(&self, ShapeName { name, file }: &ShapeName) -> bool {
        self.shapes_for(*file).is_some_and(|version| version.defined_in.get(name) != Some(file))
    }

    /// Whether the catalog has yet to take this version, or to record that a later one replaces it.
    pub fn lacks_shapes(&self, new: &ShapesVersion) -> bool {
        self.shapes_for(new.files[0]).is_none_or(|old| new.is_after(old))
    }

    pub fn change_shapes(&mut self, mut new: ShapesVersion) {
        if self.lacks_shapes(&new) {
            for old in Vec::from_iter(self.named_shapes.extract_if(.., |old| old.is_related_to(&new))) {
                let mut old = Arc::unwrap_or_clone(old);
                if !new.is_after(&old) {
                    std::mem::swap(&mut new, &mut old);
                }
                new.note_replaced(&old);
            }
            self.named_shapes.insert(0, Arc::new(new));
            self.named_shapes.truncate(MAX_VERSIONS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(number: u64, files: &[&str]) -> ShapesVersion {
        ShapesVersion {
            number,
            revision: None,
            text: files[0].into(),
            files: files.iter().map(|it| FileId::of(it)).collect(),
            defined_in: [("tasks".into(), FileId::of(files[0]))].into(),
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
                assert_eq!(catalog.shapes_for(own.files[0]).unwrap().text, versions[highest].text);
            }
            assert_eq!(catalog.shapes_after(&version(0, &["unrelated"])), None);
        }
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
            |file| catalog.has_withdrawn(&ShapeName { name: "tasks".into(), file: FileId::of(file) });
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
            assert_eq!(catalog.shapes_for(FileId::of("a")).unwrap().text, in_force);
        }
    }
}
