//! The rules in `docs/architecture.md` that the compiler cannot see. Each test lists all that breaks its rule.

mod code;
mod documents;
mod known_issues;
mod planted;

use std::fs;
use std::path::{Path, PathBuf};

struct File {
    /// From the root of the repository.
    path: PathBuf,
    text: String,
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

/// The files under `folder` whose names end in `suffix`. There must be some, or a rule would hold of nothing.
fn files(folder: &str, suffix: &str) -> Vec<File> {
    let (mut folders, mut found) = (vec![PathBuf::from(folder)], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(root().join(&folder)).unwrap().map(Result::unwrap) {
            let name = entry.file_name().into_string().unwrap();
            let path = folder.join(&name);
            let is_build = name == "node_modules" || entry.path().join("CACHEDIR.TAG").exists();
            if name.starts_with('.') || name == "target" || is_build {
                continue;
            } else if entry.file_type().unwrap().is_dir() {
                folders.push(path);
            } else if name.ends_with(suffix) {
                found.push(File { path, text: fs::read_to_string(entry.path()).unwrap() });
            }
        }
    }
    assert!(!found.is_empty(), "there is no *{suffix} under {folder}");
    found
}

#[track_caller]
fn assert_none(rule: &str, breaches: impl IntoIterator<Item = String>) {
    let breaches = Vec::from_iter(breaches);
    assert!(breaches.is_empty(), "{rule}:\n  {}", breaches.join("\n  "));
}
